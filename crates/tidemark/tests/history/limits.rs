//! History above the memory budget moves to disk, and a full quota stops no write.

use tokio_postgres::Client;

use crate::common::query_error;
use crate::history::*;

const BUDGET_BYTES: f64 = 1e6;
const BUDGET_FLAGS: [&str; 2] =
    ["--set=ingest.history-budget-bytes=1000000", "--set=compute.history-budget-bytes=1000000"];

/// Gives the ten rows of `notes` the `versions` in turn. Each adds 400 kB of changes, and deletes or inserts a row.
async fn write_versions(client: &Client, versions: std::ops::Range<usize>, reads: &mut RecordedReads) {
    for version in versions {
        let sql = format!(
            "INSERT INTO notes SELECT id, rpad('{version}', 20000, 'x') FROM generate_series(0, 10) id
                ON CONFLICT (id) DO UPDATE SET body = excluded.body;
            DELETE FROM notes WHERE id = {version} % 10"
        );
        query_rows(client, &sql).await;
        reads.record_results(client).await;
    }
}

#[tokio::test]
async fn held_changes_above_the_budget_are_read_from_disk() {
    let (mut cluster, client) =
        start_cluster(1, &[&BUDGET_FLAGS[..], &["--set=coordinator.resume-history=1h"]].concat()).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, body text);
        CREATE MATERIALIZED VIEW pages AS SELECT id, -id AS rank, body FROM notes; CREATE INDEX ON pages (rank)";
    query_rows(&client, schema).await;
    let subscriber = connect_client(&cluster).await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE pages WITH (PROGRESS); FETCH 1 changes").await;
    wait_until_true(&client, "SELECT count(*) > 0 FROM tidemark.holds WHERE kind = 'subscription'").await;
    query_rows(&subscriber, "COMMIT").await;
    let mut reads = RecordedReads::new(&[
        "SELECT id, md5(body) FROM notes ORDER BY id",
        "SELECT md5(body) FROM pages WHERE id = 3",
        "SELECT id FROM pages WHERE rank < 0 ORDER BY rank LIMIT 6",
    ]);
    write_versions(&client, 0..40, &mut reads).await;
    for node in cluster.list_nodes().iter().filter(|node| ["ingest", "compute"].contains(&node.role.as_str())) {
        wait_for_metric(&cluster, &node.name, "tidemark_history_file_bytes", |bytes| bytes > 10.0 * BUDGET_BYTES).await;
        wait_for_metric(&cluster, &node.name, "tidemark_history_bytes", |bytes| bytes <= BUDGET_BYTES).await;
    }
    reads.assert_retained(&client).await;
    let (first_timestamp, last_timestamp) = (reads.results[0].0, reads.results[39].0);
    let subscription = format!(
        "SUBSCRIBE (SELECT rtrim(body, 'x') FROM pages WHERE id = 10) AS OF {first_timestamp} UP TO {last_timestamp}"
    );
    let changes = query_rows(&client, &subscription).await;
    let insertions = changes.iter().filter_map(|change| change.split_once("|1|")?.1.parse::<usize>().ok());
    assert!(insertions.eq(0..40), "{changes:?}");

    // The rebuilt view replays the table's files into files of its own.
    wait_until_true(&client, &format!("SELECT mz_now() > {last_timestamp} + 6000")).await;
    cluster.crash_and_restart();
    reads.assert_retained(&connect_client(&cluster).await).await;
}

#[tokio::test]
async fn a_full_quota_drops_the_oldest_history_of_the_largest_collection_and_stops_no_write() {
    let (cluster, client) =
        start_cluster(1, &[&BUDGET_FLAGS[..], &["--set=ingest.history-quota-bytes=16000000"]].concat()).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, body text);
        CREATE MATERIALIZED VIEW pages WITH (RETAIN HISTORY FOR '1h') AS SELECT * FROM notes;
        CREATE MATERIALIZED VIEW summary WITH (RETAIN HISTORY FOR '1h') AS SELECT sum(id) FROM notes";
    query_rows(&client, schema).await;
    let mut small_reads = RecordedReads::new(&["SELECT * FROM summary"]);
    for round in 0..4 {
        write_versions(&client, 15 * round..15 * (round + 1), &mut small_reads).await;
        wait_until_compacted(&client, "notes", small_reads.record_results(&client).await).await;
    }
    let first_timestamp = small_reads.results[0].0;
    wait_until_compacted(&client, "pages", first_timestamp).await;
    assert_eq!(query_error(&client, &format!("SELECT id FROM pages AS OF {first_timestamp}")).await.0, "72000");
    small_reads.assert_retained(&client).await;
    let archives =
        "SELECT name, is_truncated, gap_count FROM tidemark.archives WHERE file_bytes < 16000000 ORDER BY name";
    crate::common::wait_until_rows(&client, archives, &["pages|t|0", "summary|f|0"]).await;
    assert!(cluster.get_node("ingest-0").fetch_metric("tidemark_archive_truncations_total").await > 0.0);
    let since = query_integer(&client, "SELECT since FROM tidemark.frontiers WHERE name = 'pages'").await;
    assert_eq!(query_rows(&client, &format!("SELECT count(*) FROM pages AS OF {since}")).await, ["10"]);
}

#[tokio::test]
async fn an_outage_that_exceeds_the_quota_loses_only_its_own_times() {
    let flags = ["--set=ingest.history-quota-bytes=10000000", "--set=coordinator.resume-history=2s"];
    let (mut cluster, client) = start_cluster(1, &[BUDGET_FLAGS, flags].concat()).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, body text);
        CREATE MATERIALIZED VIEW summary WITH (RETAIN HISTORY FOR '1h') AS SELECT sum(id) FROM notes";
    query_rows(&client, schema).await;
    let mut reads = RecordedReads::new(&["SELECT * FROM summary"]);
    write_versions(&client, 0..1, &mut reads).await;
    wait_until_archived(&client, "summary", reads.results[0].0, 1).await;

    let worker = cluster.list_nodes().into_iter().find(|node| node.role == "compute").unwrap();
    worker.send_signal(libc::SIGSTOP);
    let mut lost_reads = RecordedReads::new(&[]);
    write_versions(&client, 1..50, &mut lost_reads).await;
    let lost_timestamp = lost_reads.results[5].0;
    wait_until_compacted(&client, "notes", lost_timestamp).await;
    worker.send_signal(libc::SIGKILL);
    write_versions(&client, 50..51, &mut reads).await;
    wait_until_archived(&client, "summary", reads.results[1].0, 1).await;

    assert_eq!(query_rows(&client, "SELECT gap_count FROM tidemark.archives").await, ["1"]);
    assert_eq!(query_error(&client, &format!("SELECT * FROM summary AS OF {lost_timestamp}")).await.0, "72000");
    cluster.crash_and_restart();
    reads.assert_retained(&connect_client(&cluster).await).await;
}

#[tokio::test]
async fn an_outage_whose_changes_fit_the_memory_but_no_file_loses_no_time() {
    let flags = ["--set=ingest.history-quota-bytes=100000", "--set=coordinator.resume-history=2s"];
    let (mut cluster, client) = start_cluster(1, &[BUDGET_FLAGS, flags].concat()).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE TABLE drafts (id int);
        CREATE MATERIALIZED VIEW summary WITH (RETAIN HISTORY FOR '1h') AS SELECT sum(id) FROM notes";
    query_rows(&client, schema).await;
    let mut reads = RecordedReads::new(&["SELECT sum(id) FROM notes"]);
    write_versions(&client, 0..1, &mut reads).await;
    wait_until_archived(&client, "summary", reads.results[0].0, 1).await;

    let worker = cluster.get_node("compute-0");
    worker.send_signal(libc::SIGSTOP);
    write_versions(&client, 1..20, &mut reads).await;
    wait_for_metric(&cluster, "ingest-0", "tidemark_history_write_failures_total", |count| count > 0.0).await;
    wait_until_compacted(&client, "drafts", reads.results[19].0).await;
    worker.send_signal(libc::SIGKILL);
    write_versions(&client, 20..21, &mut reads).await;
    wait_until_archived(&client, "summary", reads.results[20].0, 1).await;

    assert_eq!(query_rows(&client, "SELECT gap_count FROM tidemark.archives").await, ["0"]);
    cluster.crash_and_restart();
    reads.queries = &["SELECT * FROM summary"];
    reads.assert_retained(&connect_client(&cluster).await).await;
}

#[tokio::test]
async fn writes_are_refused_before_retained_changes_that_fit_no_file_are_dropped() {
    let flags = ["--set=ingest.history-quota-bytes=100000", "--set=ingest.checkpoint-bytes=10000000000"];
    let (_cluster, client) = start_cluster(1, &[BUDGET_FLAGS, flags].concat()).await;
    let schema = "CREATE TABLE pages (id int PRIMARY KEY, version int, body text) WITH (RETAIN HISTORY FOR '1h');
        CREATE TABLE drafts (id int PRIMARY KEY); INSERT INTO pages VALUES (1, 0, '')";
    query_rows(&client, schema).await;
    let (update, mut timestamps) = ("UPDATE pages SET version = version + 1, body = repeat('x', 4 << 20)", Vec::new());
    let error = loop {
        match client.batch_execute(update).await {
            Ok(()) => timestamps.push(query_integer(&client, "SHOW last_commit_timestamp").await),
            Err(error) => break error,
        }
        assert!(timestamps.len() < 120, "960 MiB of changes were accepted");
    };
    assert_eq!(error.code().map(|state| state.code()), Some("53100"), "{error:?}");
    query_rows(&client, "INSERT INTO drafts VALUES (1)").await;
    assert_eq!(query_integer(&client, "SELECT version FROM pages").await, timestamps.len() as i64);
    assert_eq!(
        query_integer(&client, &format!("SELECT version FROM pages WHERE id = 1 AS OF {}", timestamps[0])).await,
        1
    );
    query_rows(&client, "ALTER TABLE pages RESET (RETAIN HISTORY)").await;
    wait_until(async || client.batch_execute(update).await.map_err(|error| error.to_string())).await;
}
