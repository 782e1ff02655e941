//! The inputs of a replaced definition stay until the view's archive has passed the replacement.

use crate::history::*;

const SCHEMA: &str = "CREATE TABLE scans (id int PRIMARY KEY); CREATE TABLE clock (id int);
    CREATE CLUSTER staging (REPLICATION FACTOR 1);
    CREATE VIEW plain_scans AS TABLE scans;
    CREATE MATERIALIZED VIEW copied_scans IN CLUSTER staging AS TABLE scans";
const DEFINITION: &str =
    "CREATE OR REPLACE MATERIALIZED VIEW total WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM";

/// Commits `change`, which makes `total` read `loads` instead of `input`, while its only worker is down.
async fn assert_history_survives(input: &str, change: &str) -> (TestCluster, Client) {
    let (cluster, client) = start_cluster(1, &["--restart-delay=100ms"]).await;
    query_rows(&client, &format!("{SCHEMA}; {DEFINITION} {input}")).await;
    query_rows(&client, "TABLE total").await;
    cluster.get_node("compute-0").send_signal(libc::SIGSTOP);
    let mut reads = RecordedReads::new(&["TABLE total"]);
    for id in 1..=5 {
        let timestamp = commit_statement(&client, &format!("INSERT INTO scans VALUES ({id})")).await;
        reads.results.push((timestamp, vec![vec![id.to_string()]]));
    }
    // A query over a table of the same transaction commits without a worker. The statement then waits until it serves.
    let (migration, change) = (connect_client(&cluster).await, format!("CREATE TABLE loads (id int); {change}"));
    let restart_worker = async {
        wait_until_true(&client, "SELECT count(*) = 1 FROM pg_tables WHERE tablename = 'loads'").await;
        let timestamp = commit_statement(&client, "INSERT INTO loads VALUES (0)").await;
        wait_until_compacted(&client, "clock", timestamp + 1000).await;
        cluster.get_node("compute-0").send_signal(libc::SIGKILL);
        timestamp
    };
    let (_, timestamp) = tokio::join!(query_rows(&migration, &change), restart_worker);
    reads.results.push((timestamp, vec![vec!["1".into()]]));
    wait_until_archived(&client, "total", timestamp, 1).await;
    reads.assert_retained(&client).await;
    assert_eq!(query_rows(&client, "SELECT gap_count FROM tidemark.archives").await, ["0"]);
    (cluster, client)
}

#[tokio::test]
async fn a_replaced_plain_view_keeps_its_former_table_held() {
    // The lag of another view would hold the table too.
    let change = "CREATE OR REPLACE VIEW plain_scans AS TABLE loads; DROP MATERIALIZED VIEW copied_scans";
    assert_history_survives("plain_scans", change).await;
}

#[tokio::test]
async fn a_dropped_table_loses_its_name_at_once_and_keeps_its_rows_for_the_archive() {
    let change = format!("{DEFINITION} loads; DROP TABLE scans CASCADE");
    let (_cluster, client) = assert_history_survives("scans", &change).await;
    assert_eq!(query_error(&client, "TABLE scans").await.0, "42P01");
    assert_eq!(query_rows(&client, "CREATE TABLE scans (id int); SELECT count(*) FROM scans").await, ["0"]);
}

#[tokio::test]
async fn a_dropped_view_and_its_dropped_table_and_cluster_serve_the_archive_and_are_then_freed() {
    let change = format!("{DEFINITION} loads; DROP TABLE scans CASCADE; DROP CLUSTER staging");
    let (cluster, _) = assert_history_survives("copied_scans", &change).await;
    wait_for_metric(&cluster, "compute-0", "tidemark_compute_views", |view_count| view_count == 1.0).await;
}

#[tokio::test]
async fn a_view_that_has_moved_to_a_source_keeps_its_earlier_times_after_an_eviction() {
    let (_cluster, client) = start_cluster(1, &[]).await;
    let schema = "CREATE TABLE loads AS SELECT generate_series(1, 2) AS id;
        CREATE MATERIALIZED VIEW totals WITH (RETAIN HISTORY FOR '1d') AS SELECT count(*) FROM loads;
        CREATE MATERIALIZED VIEW dependent WITH (RETAIN HISTORY FOR '1d') AS TABLE totals";
    let timestamp = commit_statement(&client, schema).await;
    query_rows(&client, "CREATE SOURCE feed FROM LOAD GENERATOR COUNTER FOR ALL TABLES").await;
    query_rows(&client, "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT count(*) FROM counter").await;
    crate::common::evict_catalog_history(&client).await;
    assert_eq!(query_rows(&client, &format!("SELECT * FROM totals, dependent AS OF {timestamp}")).await, ["2|2"]);
}
