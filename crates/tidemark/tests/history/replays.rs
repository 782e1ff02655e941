//! A rebuilt view restores every time that its inputs have and at which it does not fail.

use tokio_postgres::Client;

use crate::common::http::HttpClient;
use crate::common::{Node, query_error};
use crate::history::*;

const LOOKBACK_FLAG: &str = "--set=compute.rebuild-lookback=100ms";
const RESUME_FLAG: &str = "--set=coordinator.resume-history=1h";
const LONG_HISTORY_FLAGS: [&str; 6] = [
    "--coordinators=1",
    "--frontends=1",
    "--ingest-workers=1",
    "--clusters=1",
    "--workers-per-cluster=1",
    "--set=coordinator.default-history=1h",
];

fn list_compute_workers(cluster: &TestCluster) -> Vec<Node> {
    cluster.list_nodes().into_iter().filter(|node| node.role == "compute").collect()
}

/// Kills `worker` once a rebuild starts after `timestamp`.
async fn kill_worker_after(client: &Client, worker: &Node, timestamp: i64) {
    wait_until_true(client, &format!("SELECT mz_now() > {timestamp} + 500")).await;
    worker.send_signal(libc::SIGKILL);
}

/// Subscribes to `name` briefly, and waits until the leader has the hold.
async fn hold_resume_history(client: &Client, name: &str) {
    query_rows(client, &format!("SUBSCRIBE {name} WITH (PROGRESS) UP TO mz_now() + 300")).await;
    wait_until_true(client, "SELECT count(*) > 0 FROM tidemark.holds WHERE kind = 'subscription'").await;
}

#[tokio::test]
async fn the_output_of_a_replay_does_not_count_toward_the_memory_limit() {
    let (cluster, client) = start_cluster(1, &[LOOKBACK_FLAG, "--set=compute.view-memory-limit-bytes=24000000"]).await;
    let schema = "CREATE TABLE rates (id int PRIMARY KEY, rate int); INSERT INTO rates VALUES (1, 0);
        CREATE MATERIALIZED VIEW prices WITH (RETAIN HISTORY FOR '1h') AS
            SELECT item, rate, repeat('x', 1000 + id) FROM rates, generate_series(1, 1000 * id) item";
    query_rows(&client, schema).await;
    query_rows(&client, "SELECT count(*) FROM prices").await;
    let (worker, mut timestamps) = (&list_compute_workers(&cluster)[0], Vec::new());
    worker.send_signal(libc::SIGSTOP);
    for _ in 0..30 {
        timestamps.push(commit_statement(&client, "UPDATE rates SET rate = rate + 1").await);
    }
    kill_worker_after(&client, worker, timestamps[29]).await;
    for (rate, timestamp) in (1..).zip(timestamps) {
        let sql = format!("SELECT rate FROM prices WHERE item = 7 AS OF {timestamp}");
        assert_eq!(query_integer(&client, &sql).await, rate);
    }
}

#[tokio::test]
async fn exactly_the_times_above_the_memory_limit_are_archived_as_an_error() {
    check_error_intervals("", "SELECT count(DISTINCT body) FROM notes").await;
}

#[tokio::test]
async fn the_errors_of_an_earlier_stage_are_archived() {
    check_error_intervals(", PARTITIONS = 2", "SELECT count(*) FROM (SELECT DISTINCT body FROM notes) texts").await;
}

#[tokio::test]
async fn a_short_recovery_of_a_temporal_filter_over_an_aggregate_is_archived() {
    check_error_intervals("", "SELECT count(DISTINCT body) FROM notes HAVING mz_now() > count(*)").await;
}

/// Replays two failures of a view of `query` with further `options`, and of a view that reads it.
async fn check_error_intervals(options: &str, query: &str) {
    let (mut cluster, client) =
        start_cluster(1, &[LOOKBACK_FLAG, "--set=compute.view-memory-limit-bytes=2000000"]).await;
    let schema = format!(
        "CREATE TABLE notes (id int PRIMARY KEY, body text);
        CREATE MATERIALIZED VIEW bodies WITH (RETAIN HISTORY FOR '1h'{options}) AS {query}"
    );
    let reader = "CREATE MATERIALIZED VIEW doubled WITH (RETAIN HISTORY FOR '1h') AS SELECT 2 * count FROM bodies";
    query_rows(&client, &format!("{schema}; {reader}")).await;
    query_rows(&client, "SELECT * FROM doubled").await;
    let (worker, mut expected, mut failing_times) = (&list_compute_workers(&cluster)[0], Vec::new(), Vec::new());
    worker.send_signal(libc::SIGSTOP);
    for id in 1..=6 {
        let timestamp = commit_statement(&client, &format!("INSERT INTO notes VALUES ({id}, '{id}')")).await;
        expected.push((timestamp, id));
        if id == 2 || id == 4 {
            let insertion = "INSERT INTO notes SELECT id, rpad(id::text, 3000, 'x') FROM generate_series(10, 2000) id";
            failing_times.push(commit_statement(&client, insertion).await);
            // The recovery between the two failures is much shorter than either.
            wait_until_true(&client, &format!("SELECT mz_now() > {} + 1500", failing_times.last().unwrap())).await;
            let timestamp = commit_statement(&client, "DELETE FROM notes WHERE id >= 10").await;
            expected.push((timestamp, id));
        }
    }
    let last_timestamp = expected.last().unwrap().0;
    kill_worker_after(&client, worker, last_timestamp).await;
    wait_until_archived(&client, "bodies", last_timestamp, 1).await;
    wait_until_compacted(&client, "notes", last_timestamp).await;
    cluster.crash_and_restart();
    let client = connect_client(&cluster).await;
    for (timestamp, count) in expected {
        let rows = query_rows(&client, &format!("SELECT * FROM bodies, doubled AS OF {timestamp}")).await;
        assert_eq!(rows, [format!("{count}|{}", 2 * count)]);
    }
    for timestamp in failing_times {
        for view in ["bodies", "doubled"] {
            assert_eq!(
                query_error(&client, &format!("SELECT * FROM {view} AS OF {timestamp}")).await.0,
                "53200",
                "{view}"
            );
        }
    }
    crate::common::wait_until_rows(&client, "SELECT gap_count FROM tidemark.archives", &["0", "0"]).await;
}

#[tokio::test]
async fn a_replay_of_several_stages_starts_exactly_at_the_since_of_its_input() {
    let (cluster, client) = start_cluster(1, &[LOOKBACK_FLAG, RESUME_FLAG]).await;
    let schema = "CREATE TABLE scans (id int PRIMARY KEY, dock int); INSERT INTO scans VALUES (1, 1), (2, 1), (3, 2);
        CREATE MATERIALIZED VIEW histogram WITH (PARTITIONS = 2) AS
            SELECT total, count(*) FROM (SELECT count(*) total FROM scans GROUP BY dock) docks GROUP BY total";
    query_rows(&client, schema).await;
    wait_until_compacted(&client, "scans", query_integer(&client, "SELECT mz_now() FROM histogram").await).await;
    hold_resume_history(&client, "histogram").await;
    let timestamp = commit_statement(&client, "DELETE FROM scans WHERE id = 3").await;
    kill_worker_after(&client, &list_compute_workers(&cluster)[0], timestamp).await;
    let since = query_integer(&client, "SELECT max(since) FROM tidemark.frontiers WHERE name = 'scans'").await;
    let sql = format!("SELECT * FROM histogram ORDER BY total AS OF {since}");
    assert_eq!(query_rows(&client, &sql).await, ["1|1", "2|1"]);
}

#[tokio::test]
async fn a_subscriber_does_not_wait_for_the_replay_of_earlier_times() {
    let (cluster, client) = start_cluster(1, &[LOOKBACK_FLAG, RESUME_FLAG]).await;
    let schema = "CREATE TABLE jobs (id int PRIMARY KEY, size int); INSERT INTO jobs VALUES (1, 1);
        CREATE MATERIALIZED VIEW work AS
            SELECT count(*) FROM jobs, generate_series(1, size) step WHERE md5(repeat(step::text, 1000)) <> ''";
    query_rows(&client, schema).await;
    hold_resume_history(&client, "work").await;
    let worker = &list_compute_workers(&cluster)[0];
    worker.send_signal(libc::SIGSTOP);
    // Their replay takes longer than the statement timeout.
    for size in 50_000..50_300 {
        query_rows(&client, &format!("UPDATE jobs SET size = {size}")).await;
    }
    let position = commit_statement(&client, "UPDATE jobs SET size = 2").await + 1000;
    wait_until_true(&client, &format!("SELECT mz_now() > {position}")).await;
    let timestamp = commit_statement(&client, "UPDATE jobs SET size = 3").await;
    kill_worker_after(&client, worker, timestamp).await;
    let sql = format!("SUBSCRIBE work WITH (SNAPSHOT = false) AS OF {position} UP TO {timestamp} + 1");
    let mut changes = query_rows(&client, &sql).await;
    changes.sort_unstable();
    assert_eq!(changes, [format!("{timestamp}|-1|2"), format!("{timestamp}|1|3")]);
}

#[tokio::test]
async fn replays_whose_input_has_stopped_do_not_block_another_one() {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=2", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(
        &[&topology[..], &[LOOKBACK_FLAG, RESUME_FLAG, "--set=coordinator.default-history=1h"]].concat(),
    );
    let (client, workers) = (connect_client(&cluster).await, list_compute_workers(&cluster));
    let (input_cluster, reader_cluster) = ("cluster_0", "cluster_1");
    let mut schema = format!(
        "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes SELECT generate_series(1, 50), '';
        CREATE MATERIALIZED VIEW pages IN CLUSTER {input_cluster} AS SELECT * FROM notes;
        CREATE MATERIALIZED VIEW unrelated IN CLUSTER {reader_cluster} AS SELECT max(length(body)) FROM notes;"
    );
    for name in ["first_reader", "second_reader"] {
        schema += &format!(
            "CREATE MATERIALIZED VIEW {name} IN CLUSTER {reader_cluster} WITH (RETAIN HISTORY FOR '1h') AS
                SELECT count(*) FROM pages, generate_series(1, least(length(body), 200)) step WHERE md5(body || step) <> '';"
        );
    }
    query_rows(&client, &schema).await;
    query_rows(&client, "SELECT * FROM first_reader, second_reader, unrelated").await;
    workers[1].send_signal(libc::SIGSTOP);
    for version in 0..100 {
        query_rows(&client, &format!("UPDATE notes SET body = rpad('{version}', 2000, 'x')")).await;
    }
    let timestamp = commit_statement(&client, "UPDATE notes SET body = 'final'").await;
    kill_worker_after(&client, &workers[1], timestamp).await;
    // A read of `unrelated` would take a hold, which starts its replay.
    let rebuilt_at = query_integer(&client, "SELECT mz_now() FROM first_reader, second_reader").await;
    wait_until_true(&client, &format!("SELECT mz_now() > {rebuilt_at} + 1000 FROM first_reader, second_reader")).await;
    workers[0].send_signal(libc::SIGSTOP);

    hold_resume_history(&client, "unrelated").await;
    wait_until_true(&client, &format!("SELECT since <= {timestamp} FROM tidemark.frontiers WHERE name = 'unrelated'"))
        .await;
    assert_eq!(query_rows(&client, &format!("SELECT * FROM unrelated AS OF {timestamp}")).await, ["5"]);
    workers[0].send_signal(libc::SIGCONT);
}

#[tokio::test]
async fn a_subscription_from_before_a_repartitioning_resumes_after_the_old_generation_has_left() {
    let cluster = TestCluster::start_small();
    let client = connect_client(&cluster).await;
    let schema = "CREATE TABLE visits (id int PRIMARY KEY, site int);
        CREATE MATERIALIZED VIEW sites AS SELECT site, count(*) FROM visits GROUP BY site";
    query_rows(&client, schema).await;
    let position = query_integer(&client, "SELECT mz_now() FROM (SELECT count(*) FROM sites) counted").await;
    let timestamp = commit_statement(&client, "INSERT INTO visits VALUES (1, 4)").await;
    query_rows(&client, "ALTER MATERIALIZED VIEW sites SET (PARTITIONS = 3)").await;
    wait_until_true(&client, "SELECT count(*) = 3 FROM tidemark.placements WHERE name = 'sites'").await;
    let resume = format!("SUBSCRIBE sites WITH (SNAPSHOT = false) AS OF {position} UP TO {timestamp} + 1");
    assert_eq!(query_rows(&client, &resume).await, [format!("{timestamp}|1|4|1")]);
    wait_for_metric(&cluster, "compute-0", "tidemark_compute_views", |count| count == 3.0).await;
    assert_eq!(query_rows(&client, &resume).await, [format!("{timestamp}|1|4|1")]);
}

/// Creates the view `total` and rebuilds it. Returns the earlier times at which it was 1, 2 and 3.
async fn create_rebuilt_view(cluster: &TestCluster, client: &Client) -> Vec<i64> {
    query_rows(client, "CREATE TABLE scans (id int); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans")
        .await;
    let mut timestamps = Vec::new();
    for _ in 0..3 {
        timestamps.push(commit_statement(client, "INSERT INTO scans VALUES (1)").await);
    }
    let worker = cluster.get_node("compute-0");
    kill_worker_after(client, &worker, timestamps[2] + 2000).await;
    // A read that waited for the rebuild would start a replay.
    wait_until(async || (cluster.get_node("compute-0").pid != worker.pid).then_some(()).ok_or("no restart".into()))
        .await;
    HttpClient::new(&worker.http_address).wait_for_response("/readyz", 200, "").await;
    // A second later the worker has received the holds, and has found that none needs a replay.
    let rebuilt_at = query_integer(client, "SELECT mz_now()").await;
    wait_until_true(client, &format!("SELECT mz_now() > {rebuilt_at} + 1000")).await;
    timestamps
}

#[tokio::test]
async fn a_view_that_starts_to_be_retained_archives_the_times_before_its_rebuild() {
    let cluster = TestCluster::start(&[&LONG_HISTORY_FLAGS[..], &[LOOKBACK_FLAG]].concat());
    let client = connect_client(&cluster).await;
    let timestamps = create_rebuilt_view(&cluster, &client).await;
    query_rows(&client, "ALTER MATERIALIZED VIEW total SET (RETAIN HISTORY FOR '1h')").await;
    wait_until_archived(&client, "total", timestamps[2], 1).await;
    // This precedes the reads, whose holds would start a replay too.
    let sql = format!("SELECT since <= {}, gap_count FROM tidemark.archives", timestamps[0]);
    assert_eq!(query_rows(&client, &sql).await, ["t|0"]);
    for (count, timestamp) in (1..).zip(timestamps) {
        assert_eq!(query_integer(&client, &format!("SELECT * FROM total AS OF {timestamp}")).await, count);
    }
}

/// A spill of later changes frees all earlier ones from memory, also those that a replay has added since its start.
#[tokio::test]
async fn replayed_changes_are_in_a_file_before_they_are_readable() {
    let cluster = TestCluster::start(&[&LONG_HISTORY_FLAGS[..], &[LOOKBACK_FLAG, RESUME_FLAG]].concat());
    let client = connect_client(&cluster).await;
    let timestamps = create_rebuilt_view(&cluster, &client).await;
    hold_resume_history(&client, "total").await;
    let sql = format!("SUBSCRIBE total WITH (SNAPSHOT = false) AS OF {} UP TO {} + 1", timestamps[0], timestamps[2]);
    assert_eq!(query_rows(&client, &sql).await.len(), 4);
    // The name of a file is `collection-index-lower-upper-nonce`, and the lower of a snapshot is 0.
    let paths = list_history_files(&cluster, "compute-0");
    let mut lowers = paths.iter().filter_map(|path| path.file_name()?.to_str()?.split('-').nth(2)?.parse().ok());
    assert!(lowers.any(|lower| (1..=timestamps[1]).contains(&lower)), "{paths:?}");
}

#[tokio::test]
async fn a_replay_continues_at_the_first_time_after_a_gap_of_its_input() {
    let (cluster, client) = start_cluster(1, &[LOOKBACK_FLAG, "--set=compute.view-memory-limit-bytes=2000000"]).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, body text);
        CREATE MATERIALIZED VIEW bodies WITH (RETAIN HISTORY FOR '1h') AS SELECT count(DISTINCT body) FROM notes;
        CREATE MATERIALIZED VIEW doubled WITH (RETAIN HISTORY FOR '1h') AS SELECT 2 * count FROM bodies";
    query_rows(&client, schema).await;
    query_rows(&client, "SELECT * FROM doubled").await;
    let worker = cluster.get_node("compute-0");
    worker.send_signal(libc::SIGSTOP);
    query_rows(&client, "INSERT INTO notes SELECT id, rpad(id::text, 2000, 'x') FROM generate_series(1, 2000) id")
        .await;
    let recovered_at = commit_statement(&client, "DELETE FROM notes WHERE id > 3").await;
    kill_worker_after(&client, &worker, recovered_at).await;
    wait_until_archived(&client, "doubled", recovered_at, 1).await;
    wait_until_compacted(&client, "notes", recovered_at).await;
    assert_eq!(query_integer(&client, &format!("SELECT * FROM doubled AS OF {recovered_at}")).await, 6);
}

#[tokio::test]
async fn a_replay_waits_for_a_disk_that_refuses_its_files() {
    let flags = [LOOKBACK_FLAG, "--set=compute.history-quota-bytes=100000", "--set=compute.history-budget-bytes=1"];
    let (cluster, client) = start_cluster(1, &flags).await;
    let schema = "CREATE TABLE notes (version int); INSERT INTO notes VALUES (0);
        CREATE MATERIALIZED VIEW pages WITH (RETAIN HISTORY FOR '1h') AS
            SELECT version, rpad(version::text, 100000, 'x') FROM notes";
    query_rows(&client, schema).await;
    let worker = cluster.get_node("compute-0");
    let archived_at = query_integer(&client, "SELECT mz_now() FROM pages").await;
    wait_until_archived(&client, "pages", archived_at + 1, 1).await;
    worker.send_signal(libc::SIGSTOP);
    let mut timestamp = 0;
    for _ in 0..30 {
        timestamp = commit_statement(&client, "UPDATE notes SET version = version + 1").await;
    }
    kill_worker_after(&client, &worker, timestamp).await;
    assert_eq!(query_integer(&client, "SELECT version FROM pages").await, 30);
    assert_eq!(query_integer(&client, &format!("SELECT version FROM pages AS OF {archived_at}")).await, 0);
    let sql = format!("SELECT upper <= {timestamp}, gap_count FROM tidemark.archives");
    assert_eq!(query_rows(&client, &sql).await, ["t|0"]);
}
