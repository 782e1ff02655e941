//! Moves, restarts and compaction leave held times readable.

use tokio_postgres::Client;

use crate::common::http::HttpClient;
use crate::common::{TestCluster, query_integer, query_rows, wait_until, wait_until_rows};
use crate::operations::{SMALL_CLUSTER, expect_failure, expect_success};

/// Starts two compute workers whose rebuilds start at the present, and creates the view `total`.
async fn start_cluster(default_history: &str, flags: &[&str]) -> (TestCluster, Client) {
    let default_history = format!("--set=coordinator.default-history={default_history}");
    let settings = [
        &default_history,
        "--workers-per-cluster=2",
        "--restart-delay=100ms",
        "--set=frontend.cache-bytes=0",
        "--set=compute.rebuild-lookback=0s",
    ];
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..4], &settings, flags].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE parcels (id int PRIMARY KEY); INSERT INTO parcels VALUES (3), (4)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM parcels").await;
    (cluster, client)
}

/// Returns a transaction in which `total` is 7, and then changes that.
async fn begin_transaction(cluster: &TestCluster, client: &Client) -> Client {
    let transaction = cluster.connect(0).await;
    query_rows(&transaction, "SET idle_in_transaction_session_timeout = 0").await;
    assert_eq!(query_rows(&transaction, "BEGIN; TABLE total").await, ["7"]);
    query_rows(client, "INSERT INTO parcels VALUES (5)").await;
    transaction
}

async fn fetch_worker(client: &Client) -> String {
    query_rows(client, "SELECT node FROM tidemark.placements WHERE name = 'total'").await.remove(0)
}

async fn restart_node(cluster: &TestCluster, name: &str) -> HttpClient {
    let node = cluster.get_node(name);
    node.send_signal(libc::SIGKILL);
    wait_until(async || (cluster.get_node(name).pid != node.pid).then_some(()).ok_or("not restarted".into())).await;
    HttpClient::new(&node.http_address)
}

/// Waits until the read timestamp has advanced by `duration_ms`.
async fn wait_for_timeline(client: &Client, duration_ms: i64) {
    let timestamp = query_integer(client, "SELECT mz_now()").await + duration_ms;
    wait_until_rows(client, &format!("SELECT mz_now() > {timestamp}"), &["t"]).await;
}

#[tokio::test]
async fn a_replica_stays_until_the_transactions_that_precede_its_successor_end() {
    let (cluster, client) = start_cluster("1s", &[]).await;
    let (transaction, drained) = (begin_transaction(&cluster, &client).await, fetch_worker(&client).await);
    expect_failure(cluster.run_tool(&["drain", &drained, "--timeout=1ms"]), "still holds");
    wait_until_rows(&client, "SELECT bool_and(is_hydrated) FROM tidemark.placements", &["t"]).await;
    wait_for_timeline(&client, 2500).await;
    assert_eq!(query_rows(&transaction, "TABLE total").await, ["7"]);
    wait_until(async || {
        let error = String::from_utf8(cluster.run_tool(&["drain", &drained, "--timeout=1ms"]).stderr).unwrap();
        if error.contains("start after a held time") { Ok(()) } else { Err(error) }
    })
    .await;
    query_rows(&transaction, "COMMIT").await;
    expect_success(cluster.run_tool(&["drain", &drained, "--timeout=45s"]));
    assert_eq!(query_rows(&client, "TABLE total").await, ["12"]);
}

#[tokio::test]
async fn an_idle_transaction_delays_a_drain_only_until_the_timeout() {
    let (cluster, client) = start_cluster("1s", &["--set=compute.hold-wait-timeout=2s"]).await;
    let transaction = begin_transaction(&cluster, &client).await;
    wait_for_timeline(&client, 1000).await;
    expect_success(cluster.run_tool(&["drain", &fetch_worker(&client).await, "--timeout=45s"]));
    assert_eq!(query_rows(&transaction, "TABLE total").await, ["7"]);
}

#[tokio::test]
async fn rebuilt_views_compute_the_time_of_a_transaction_that_precedes_all_history() {
    let (cluster, client) = start_cluster("1s", &[]).await;
    let schema = "CREATE TABLE weights (id int PRIMARY KEY, grams int) PARTITION BY HASH (id) PARTITIONS 2;
        INSERT INTO weights SELECT id, 10 * id FROM generate_series(1, 50000) id;
        CREATE MATERIALIZED VIEW loads WITH (PARTITIONS = 3) AS
            SELECT id % 2 AS dock, sum(grams) AS grams FROM parcels JOIN weights USING (id) GROUP BY 1;
        CREATE MATERIALIZED VIEW report AS SELECT max(grams) + max(sum) FROM loads, total";
    for sql in schema.split(';') {
        query_rows(&client, sql).await;
    }
    assert_eq!(query_rows(&client, "TABLE report").await, ["47"]);
    let transaction = begin_transaction(&cluster, &client).await;
    wait_for_timeline(&client, 2500).await;
    for name in ["compute-0", "compute-1"] {
        restart_node(&cluster, name).await;
    }
    assert_eq!(query_rows(&client, "TABLE report").await, ["92"]);
    assert_eq!(query_rows(&transaction, "TABLE report").await, ["47"]);
    // The files outlive their expiry, which runs every second.
    wait_for_timeline(&client, 2500).await;
    assert_eq!(query_rows(&transaction, "SELECT grams FROM loads WHERE dock = 1").await, ["30"]);
    assert_eq!(query_rows(&transaction, "TABLE total; COMMIT").await, ["7"]);
    wait_until(async || {
        let byte_count = cluster.get_node("compute-0").fetch_metric("tidemark_history_file_bytes").await;
        (byte_count == 0.0).then_some(()).ok_or(format!("{byte_count} bytes of snapshots remain"))
    })
    .await;
}

#[tokio::test]
async fn a_new_view_is_not_rebuilt_if_one_worker_learns_of_it_late() {
    let (cluster, client) = start_cluster("100s", &["--set=coordinator.node-timeout=60s"]).await;
    query_rows(&client, "TABLE total").await;
    let workers = ["compute-0", "compute-1"].map(|name| cluster.get_node(name));
    workers[1].send_signal(libc::SIGSTOP);
    let definition = "CREATE MATERIALIZED VIEW histogram WITH (PARTITIONS = 2) AS
        SELECT size, count(*) FROM (SELECT count(*) size FROM parcels GROUP BY id % 5) groups GROUP BY size";
    query_rows(&client, definition).await;
    wait_for_timeline(&client, 300).await;
    workers[1].send_signal(libc::SIGCONT);
    assert_eq!(query_rows(&client, "TABLE histogram").await, ["1|2"]);
    for worker in workers {
        assert_eq!(worker.fetch_metric("tidemark_view_rebuilds_total").await, 0.0);
    }
}

#[tokio::test]
async fn a_restarted_worker_is_not_ready_while_only_its_peer_has_a_held_time() {
    let (cluster, client) = start_cluster("1s", &["--replication-factor=2"]).await;
    let hydrated_count = "SELECT count(*) FROM tidemark.placements WHERE name = 'total' AND is_hydrated";
    wait_until_rows(&client, hydrated_count, &["2"]).await;
    let transaction = begin_transaction(&cluster, &client).await;
    let http = restart_node(&cluster, "compute-1").await;
    wait_for_timeline(&client, 2500).await;
    assert_eq!(http.fetch_path("/readyz").await.0, 503);
    http.wait_for_response("/readyz", 503, "1 replicas start after a held time").await;
    assert_eq!(query_rows(&transaction, "TABLE total; COMMIT").await, ["7"]);
    http.wait_for_response("/readyz", 200, "ready").await;
}

#[tokio::test]
async fn a_transaction_within_the_default_history_survives_a_rolling_restart() {
    let (cluster, client) =
        start_cluster("1h", &["--replication-factor=2", "--set=compute.hold-wait-timeout=1h"]).await;
    let transaction = begin_transaction(&cluster, &client).await;
    // A replica of a younger view starts at its creation, not at the present.
    wait_for_timeline(&client, 6000).await;
    for name in ["compute-0", "compute-1"] {
        restart_node(&cluster, name).await.wait_for_response("/readyz", 200, "ready").await;
    }
    assert_eq!(query_rows(&transaction, "TABLE total").await, ["7"]);
}

#[tokio::test]
async fn a_transaction_within_the_default_history_survives_the_loss_of_the_only_replica() {
    let (cluster, client) = start_cluster("100s", &[]).await;
    let transaction = begin_transaction(&cluster, &client).await;
    wait_for_timeline(&client, 2000).await;
    restart_node(&cluster, &fetch_worker(&client).await).await;
    assert_eq!(query_rows(&client, "TABLE total").await, ["12"]);
    assert_eq!(query_rows(&transaction, "TABLE total").await, ["7"]);
}

#[tokio::test]
async fn a_restarted_worker_does_not_wait_for_times_before_the_first_subscriber() {
    let flags = ["--replication-factor=2", "--set=coordinator.resume-history=1h", "--set=compute.hold-wait-timeout=1h"];
    let (cluster, client) = start_cluster("1s", &flags).await;
    let timestamp = query_integer(&client, "SELECT mz_now() FROM total").await;
    wait_until_rows(&client, &format!("SELECT min(since) > {timestamp} FROM tidemark.frontiers"), &["t"]).await;
    query_rows(&client, "SUBSCRIBE total WITH (PROGRESS) UP TO mz_now() + 300").await;
    restart_node(&cluster, "compute-1").await.wait_for_response("/readyz", 200, "ready").await;
}

#[tokio::test]
async fn a_restarted_ingest_worker_is_not_ready_while_only_its_peers_have_a_held_time() {
    let flags = [
        "--coordinators=1",
        "--frontends=1",
        "--clusters=1",
        "--workers-per-cluster=1",
        "--restart-delay=100ms",
        "--set=coordinator.default-history=1s",
        "--set=ingest.checkpoint-bytes=100000",
    ];
    let cluster = TestCluster::start(&flags);
    let (client, transaction) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'old')")
        .await;
    query_rows(&transaction, "BEGIN; TABLE notes").await;
    for length in 60_000..60_020 {
        query_rows(&client, &format!("UPDATE notes SET body = repeat('x', {length})")).await;
        wait_for_timeline(&client, 100).await;
    }
    let http = restart_node(&cluster, "ingest-1").await;
    wait_for_timeline(&client, 4000).await;
    assert_eq!(http.fetch_path("/readyz").await.0, 503);
    http.wait_for_response("/readyz", 503, "waits for a transaction").await;
    assert_eq!(query_rows(&transaction, "SELECT body FROM notes; COMMIT").await, ["old"]);
    http.wait_for_response("/readyz", 200, "ready").await;
}

#[tokio::test]
async fn a_new_leader_waits_for_the_holds_of_a_frontend_that_is_down_within_its_lease() {
    let flags = [
        "--coordinators=1",
        "--frontends=2",
        "--ingest-workers=1",
        "--clusters=1",
        "--workers-per-cluster=1",
        "--restart-delay=100ms",
        "--set=coordinator.default-history=1s",
        "--set=coordinator.hold-lease=1h",
    ];
    let cluster = TestCluster::start(&flags);
    let (client, transaction) = (cluster.connect(0).await, cluster.connect(1).await);
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'old')")
        .await;
    query_rows(&transaction, "BEGIN; SELECT mz_now()").await;
    query_rows(&client, "UPDATE notes SET body = 'new'").await;
    let frontend = cluster.get_node("frontend-1");
    frontend.send_signal(libc::SIGSTOP);
    wait_until_rows(&client, "SELECT status FROM tidemark.nodes WHERE name = 'frontend-1'", &["down"]).await;
    restart_node(&cluster, "coordinator-0").await;
    query_rows(&client, "UPDATE notes SET body = 'newer'").await;
    wait_for_timeline(&client, 2500).await;
    frontend.send_signal(libc::SIGCONT);
    assert_eq!(query_rows(&transaction, "SELECT body FROM notes").await, ["old"]);
}

#[tokio::test]
async fn a_view_whose_input_is_down_delays_neither_readiness_nor_a_drain() {
    let flags = ["--clusters=2", "--workers-per-cluster=2", "--restart-delay=100ms"];
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..3], &flags].concat());
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE parcels (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW even IN CLUSTER cluster_0 AS SELECT id FROM parcels WHERE id % 2 = 0;
        CREATE MATERIALIZED VIEW small IN CLUSTER cluster_1 AS SELECT id FROM even WHERE id < 9;
        CREATE MATERIALIZED VIEW total IN CLUSTER cluster_1 AS SELECT count(*) FROM small";
    query_rows(&client, schema).await;
    query_rows(&client, "TABLE total").await;
    let input_workers = ["compute-0", "compute-2"].map(|name| cluster.get_node(name));
    input_workers.iter().for_each(|worker| worker.send_signal(libc::SIGSTOP));
    let worker = fetch_worker(&client).await;
    let http = restart_node(&cluster, &worker).await;
    wait_until_rows(&client, "SELECT is_hydrated FROM tidemark.placements WHERE name = 'total'", &["f"]).await;
    http.wait_for_response("/readyz", 200, "ready").await;
    expect_success(cluster.run_tool(&["drain", &worker, "--timeout=45s"]));
    input_workers.iter().for_each(|worker| worker.send_signal(libc::SIGCONT));
    assert_eq!(query_rows(&client, "TABLE total").await, ["0"]);
}

#[tokio::test]
async fn compaction_does_not_pass_a_running_historical_read() {
    let flags = ["--set=coordinator.default-history=5s", "--set=frontend.cache-bytes=0"];
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..], &flags].concat());
    let (client, reader) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&client, "CREATE TABLE parcels (id int PRIMARY KEY, dock int); INSERT INTO parcels VALUES (1, 8)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW first AS SELECT min(id) AS id FROM parcels").await;
    let timestamp = query_integer(&client, "SELECT mz_now() FROM first").await;
    query_rows(&client, "UPDATE parcels SET dock = 9").await;
    // The indexes pass the timestamp. The lookup in `parcels` then has to wait for the paused worker's answer.
    wait_for_timeline(&client, 1200).await;
    let worker = cluster.get_node("compute-0");
    worker.send_signal(libc::SIGSTOP);
    let sql = format!("SELECT dock FROM first LEFT JOIN parcels USING (id) AS OF {timestamp}");
    let (rows, ()) = tokio::join!(query_rows(&reader, &sql), async {
        wait_for_timeline(&client, 4500).await;
        worker.send_signal(libc::SIGCONT);
    });
    assert_eq!(rows, ["8"]);
    let is_compacted = format!("SELECT min(since) > {timestamp} FROM tidemark.frontiers WHERE name = 'parcels'");
    wait_until_rows(&client, &is_compacted, &["t"]).await;
}

#[tokio::test]
async fn a_worker_whose_input_is_down_is_not_ready_while_only_a_peer_is_hydrated() {
    let flags = ["--clusters=2", "--workers-per-cluster=2", "--restart-delay=100ms", "--replication-factor=2"];
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..3], &flags].concat());
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE parcels (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW even IN CLUSTER cluster_0 AS SELECT id FROM parcels WHERE id % 2 = 0;
        CREATE MATERIALIZED VIEW total IN CLUSTER cluster_1 AS SELECT count(*) FROM even";
    query_rows(&client, schema).await;
    query_rows(&client, "TABLE total").await;
    let hydration = "SELECT is_hydrated FROM tidemark.placements WHERE name = 'total' ORDER BY 1";
    wait_until_rows(&client, hydration, &["t", "t"]).await;
    let input_workers = ["compute-0", "compute-2"].map(|name| cluster.get_node(name));
    input_workers.iter().for_each(|worker| worker.send_signal(libc::SIGSTOP));
    let http = restart_node(&cluster, "compute-1").await;
    wait_until_rows(&client, hydration, &["f", "t"]).await;
    wait_until_rows(&client, "SELECT count(*) FROM tidemark.nodes WHERE status = 'down'", &["2"]).await;
    wait_for_timeline(&client, 1000).await;
    assert_eq!(http.fetch_path("/readyz").await.0, 503);
    input_workers.iter().for_each(|worker| worker.send_signal(libc::SIGCONT));
    http.wait_for_response("/readyz", 200, "ready").await;
}

#[tokio::test]
async fn an_ingest_worker_stays_ready_beside_a_transaction_at_a_time_that_it_has_compacted() {
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..2], &["--clusters=2", "--workers-per-cluster=1"]].concat());
    let (client, transaction) = (cluster.connect(0).await, cluster.connect(0).await);
    let schema = "CREATE TABLE parcels (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW even IN CLUSTER cluster_0 AS SELECT id FROM parcels WHERE id % 2 = 0;
        CREATE MATERIALIZED VIEW total IN CLUSTER cluster_1 AS SELECT count(*) FROM even";
    query_rows(&client, schema).await;
    query_rows(&client, "TABLE total").await;
    let http = HttpClient::new(&cluster.get_node("ingest-1").http_address);
    wait_for_timeline(&client, 1000).await;
    cluster.get_node("compute-0").send_signal(libc::SIGSTOP);
    wait_for_timeline(&client, 3000).await;
    http.wait_for_response("/readyz", 200, "ready").await;
    query_rows(&transaction, "SET transaction_isolation = 'serializable'").await;
    assert_eq!(query_rows(&transaction, "BEGIN READ ONLY; TABLE total").await, ["0"]);
    cluster.get_node("compute-0").send_signal(libc::SIGCONT);
    wait_for_timeline(&client, 3000).await;
    let (_, body) = http.fetch_path("/readyz").await;
    assert!(!body.contains("waits for a transaction"), "{body}");
}

#[tokio::test]
async fn a_moved_replica_starts_without_the_lookback() {
    let flags =
        ["--workers-per-cluster=2", "--set=compute.rebuild-lookback=1h", "--set=coordinator.default-history=1h"];
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..4], &flags].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE parcels (id int PRIMARY KEY); INSERT INTO parcels VALUES (3), (4)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM parcels").await;
    // All replicas of a younger view start at its creation.
    wait_for_timeline(&client, 4500).await;
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    wait_for_timeline(&client, 1000).await;
    expect_failure(cluster.run_tool(&["drain", &fetch_worker(&client).await, "--timeout=1ms"]), "still holds");
    wait_until_rows(&client, "SELECT count(*) FROM tidemark.placements WHERE name = 'total' AND is_hydrated", &["2"])
        .await;
    let read_log = |index| std::fs::read_to_string(cluster.get_directory().join(format!("logs/compute-{index}.log")));
    let logs: String = (0..2).map(|index| read_log(index).unwrap()).collect();
    let starts = logs.split_whitespace().filter_map(|word| word.strip_prefix("as_of=")?.parse().ok());
    assert!(starts.max() > Some(timestamp), "{logs}");
    assert_eq!(query_rows(&client, &format!("SELECT * FROM total AS OF {timestamp}")).await, ["7"]);
}
