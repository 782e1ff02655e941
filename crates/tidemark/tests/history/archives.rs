//! `RETAIN HISTORY` costs a view its own changes, and survives the loss of any process or disk.

use tokio_postgres::Client;

use crate::common::query_error;
use crate::history::*;

const QUERIES: &[&str] = &[
    "SELECT * FROM totals ORDER BY dock",
    "SELECT total FROM totals WHERE dock = 7",
    "SELECT * FROM totals WHERE dock > 40 ORDER BY dock DESC LIMIT 3",
    "SELECT * FROM rounds ORDER BY id",
];

/// Creates a view of 100 rows and a partitioned table that retain their history, and changes both.
async fn write_history(client: &Client, view_options: &str) -> RecordedReads {
    let schema = format!(
        "CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int);
        CREATE TABLE rounds (id int PRIMARY KEY, version int) PARTITION BY HASH (id) PARTITIONS 2
            WITH (RETAIN HISTORY FOR '400 days');
        CREATE MATERIALIZED VIEW weights AS SELECT * FROM scans WHERE weight >= 0;
        CREATE MATERIALIZED VIEW totals WITH (RETAIN HISTORY FOR '400 days'{view_options}) AS
            SELECT dock, sum(weight) AS total FROM weights GROUP BY dock"
    );
    query_rows(client, &schema).await;
    let mut reads = RecordedReads::new(QUERIES);
    reads.record_results(client).await;
    query_rows(client, "INSERT INTO scans SELECT id, id % 100, id FROM generate_series(1, 10000) id").await;
    query_rows(client, "INSERT INTO rounds SELECT id, 0 FROM generate_series(1, 8) id").await;
    for _ in 0..15 {
        change_inputs(client).await;
        reads.record_results(client).await;
    }
    reads
}

async fn change_inputs(client: &Client) {
    query_rows(client, "UPDATE scans SET weight = weight + dock; UPDATE rounds SET version = version + id").await;
}

async fn subscribe_between(client: &Client, first_timestamp: i64, last_timestamp: i64) -> Vec<String> {
    let mut rows =
        query_rows(client, &format!("SUBSCRIBE totals AS OF {first_timestamp} UP TO {last_timestamp}")).await;
    rows.sort_unstable();
    rows
}

#[tokio::test]
async fn a_view_retains_its_history_without_that_of_its_inputs() {
    let flags = ["--set=ingest.history-budget-bytes=1000000", "--set=compute.history-budget-bytes=1000000"];
    let (mut cluster, client) = start_cluster(3, &flags).await;
    let mut reads = write_history(&client, "").await;
    let (first_timestamp, timestamp) = (reads.results[0].0, reads.record_results(&client).await);
    wait_until_compacted(&client, "scans", timestamp).await;
    wait_until_compacted(&client, "weights", timestamp).await;
    reads.assert_retained(&client).await;

    // No archive has the last change when every process dies, and one machine loses its disk.
    change_inputs(&client).await;
    let last_timestamp = reads.record_results(&client).await;
    let expected_changes = subscribe_between(&client, first_timestamp, last_timestamp).await;
    cluster.list_nodes().iter().for_each(|node| node.send_signal(libc::SIGSTOP));
    for directory in ["ingest-0/history", "ingest-0/logs"] {
        std::fs::remove_dir_all(cluster.get_directory().join(directory)).unwrap();
    }
    cluster.crash_and_restart();
    let client = connect_client(&cluster).await;
    reads.assert_retained(&client).await;
    assert!(subscribe_between(&client, first_timestamp, last_timestamp).await == expected_changes);
    let timestamp = reads.record_results(&client).await;
    let condition = format!("since <= {first_timestamp} AND gap_count = 0 AND upper > {timestamp}");
    wait_until_true(
        &client,
        &format!("SELECT count(*) = 3 FROM tidemark.archives WHERE name = 'totals' AND {condition}"),
    )
    .await;

    query_rows(&client, "DROP TABLE scans CASCADE; ALTER TABLE rounds RESET (RETAIN HISTORY)").await;
    wait_until(async || match &list_history_files(&cluster, "ingest-1")[..] {
        [] => Ok(()),
        files => Err(format!("{files:?} remain")),
    })
    .await;
}

#[tokio::test]
async fn a_restore_serves_the_retained_history_of_its_backup() {
    let (mut source, mut client) = start_cluster(1, &[]).await;
    let mut reads = write_history(&client, "").await;
    // The second backup has the history of both earlier deployments.
    for _ in 0..2 {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_str().unwrap();
        let output = source.run_tool(&["backup", path]);
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        let lost_timestamp = query_integer(&client, "SELECT mz_now() + 1").await;
        (source, client) = start_cluster(1, &[]).await;
        query_rows(&client, "CREATE TABLE shifts_identifiers (id int)").await;
        query_rows(&client, "DROP TABLE shifts_identifiers").await;
        let output = source.run_tool(&["restore", path]);
        assert!(output.status.success(), "{output:?}");
        reads.assert_retained(&client).await;
        for query in QUERIES {
            assert_eq!(query_error(&client, &format!("{query} AS OF {lost_timestamp}")).await.0, "72000");
        }
        query_rows(&client, "ALTER MATERIALIZED VIEW totals SET (PARTITIONS = 2)").await;
        wait_until_true(&client, "SELECT partitions = 2 FROM tidemark.view_statistics WHERE name = 'totals'").await;
        change_inputs(&client).await;
        reads.record_results(&client).await;
    }
}

#[tokio::test]
async fn archives_move_with_their_log_and_a_damaged_file_is_copied_again() {
    let (mut cluster, client) = start_cluster(4, &["--set=coordinator.log-replicas=2"]).await;
    let mut reads = write_history(&client, ", PARTITIONS = 2").await;
    let (first_timestamp, timestamp) = (reads.results[0].0, reads.record_results(&client).await);
    wait_until_compacted(&client, "scans", timestamp).await;
    let archivers = format!("SELECT node FROM tidemark.archives WHERE name = 'totals' AND since <= {first_timestamp}");
    for node in query_rows(&client, &archivers).await {
        let output = cluster.run_tool(&["drain", &node]);
        assert!(output.status.success(), "{output:?}");
        wait_for_metric(&cluster, &node, "tidemark_history_file_bytes", |byte_count| byte_count == 0.0).await;
    }
    let first_replica = "SELECT node FROM tidemark.placements WHERE name = 'scans' AND replica = 0";
    wait_until_archived(&client, "totals", reads.record_results(&client).await + 5000, 2).await;
    cluster.crash_and_restart();
    let client = connect_client(&cluster).await;
    reads.assert_retained(&client).await;

    let node = query_rows(&client, first_replica).await.remove(0);
    for path in list_history_files(&cluster, &node) {
        // A merge may have replaced the file.
        if let Ok(file) = std::fs::File::options().write(true).open(path) {
            std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 0).unwrap();
        }
    }
    reads.assert_retained(&client).await;
    wait_for_metric(&cluster, &node, "tidemark_history_corrupt_files_total", |count| count > 0.0).await;
    wait_until_archived(&client, "totals", reads.record_results(&client).await, 2).await;
    wait_until_true(&client, &format!("SELECT count(*) = 2 FROM ({archivers} AND gap_count = 0) copies")).await;
}

#[tokio::test]
async fn an_archive_has_errors_and_the_changes_of_temporal_filters() {
    let (mut cluster, client) = start_cluster(1, &["--set=compute.rebuild-lookback=0s"]).await;
    let schema = "CREATE TABLE divisors (id int PRIMARY KEY, value int);
        CREATE MATERIALIZED VIEW quotients WITH (RETAIN HISTORY FOR '1h') AS SELECT id, 10 / value FROM divisors;
        CREATE TABLE shifts (ends_at bigint);
        CREATE MATERIALIZED VIEW open_shifts WITH (RETAIN HISTORY FOR '1h') AS
            SELECT * FROM shifts WHERE mz_now() < ends_at";
    query_rows(&client, schema).await;
    query_rows(&client, "INSERT INTO divisors VALUES (1, 0), (2, 5)").await;
    let failed_timestamp = query_integer(&client, "SELECT mz_now()").await;
    query_rows(&client, "UPDATE divisors SET value = 2 WHERE id = 1").await;
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    let ends_at = query_integer(&client, "INSERT INTO shifts VALUES (mz_now()::bigint + 3000) RETURNING ends_at").await;
    let inserted_at = query_integer(&client, "SHOW last_commit_timestamp").await;
    wait_until_compacted(&client, "shifts", ends_at).await;
    wait_until_compacted(&client, "divisors", timestamp).await;
    cluster.crash_and_restart();
    let client = connect_client(&cluster).await;
    let lookup = "SELECT * FROM quotients WHERE id = 2 AS OF";
    assert_eq!(query_error(&client, &format!("{lookup} {failed_timestamp}")).await.0, "22012");
    assert_eq!(query_rows(&client, &format!("{lookup} {timestamp}")).await, ["2|2"]);
    for timestamp in [inserted_at - 1, inserted_at, ends_at - 1, ends_at] {
        let count = query_integer(&client, &format!("SELECT count(*) FROM open_shifts AS OF {timestamp}")).await;
        assert_eq!(count == 1, (inserted_at..ends_at).contains(&timestamp), "timestamp {timestamp}");
    }
}

#[tokio::test]
async fn the_archived_times_of_a_stopped_view_stay_readable() {
    let (_cluster, client) = start_cluster(1, &["--set=compute.view-memory-limit-bytes=1000000"]).await;
    query_rows(&client, "CREATE TABLE tags (name text)").await;
    let query = "SELECT name, count(*) FROM tags GROUP BY name";
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW counts WITH (RETAIN HISTORY FOR '1h') AS {query}")).await;
    query_rows(&client, "INSERT INTO tags VALUES ('red'), ('red'), ('blue')").await;
    let mut reads = RecordedReads::new(&["TABLE counts ORDER BY name", "SELECT count FROM counts WHERE name = 'red'"]);
    let timestamp = reads.record_results(&client).await;
    wait_until_archived(&client, "counts", timestamp, 1).await;
    query_rows(&client, "INSERT INTO tags SELECT repeat(id::text, 250) FROM generate_series(1000, 4999) id").await;
    for _ in 0..3 {
        assert_eq!(query_error(&client, "TABLE counts").await.0, "53200");
        reads.assert_retained(&client).await;
    }
}
