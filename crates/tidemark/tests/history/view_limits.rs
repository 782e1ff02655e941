//! A view at a limit loses no retained time that it can compute.

use crate::common::query_error;
use crate::history::*;

#[tokio::test]
async fn a_temporal_view_restores_a_few_milliseconds_between_two_failures() {
    let (cluster, client) =
        start_cluster(1, &["--set=compute.rebuild-lookback=100ms", "--set=compute.view-memory-limit-bytes=2000000"])
            .await;
    let schema = "CREATE TABLE jobs (start_ms int8 PRIMARY KEY, size int);
        CREATE MATERIALIZED VIEW steps WITH (RETAIN HISTORY FOR '1h') AS
            SELECT count(DISTINCT rpad(step::text, 2000, 'x'))
            FROM (SELECT size FROM jobs WHERE mz_now() >= start_ms AND mz_now() < start_ms + 1500) running,
                generate_series(1, size) step";
    query_rows(&client, schema).await;
    query_rows(&client, "SELECT * FROM steps").await;
    let worker = cluster.get_node("compute-0");
    worker.send_signal(libc::SIGSTOP);
    let recovery = wait_until(async || {
        let recovery = query_integer(&client, "SELECT mz_now()").await + 1500;
        let sql =
            format!("DELETE FROM jobs; INSERT INTO jobs VALUES ({recovery} - 1500, 2000), ({recovery} + 5, 2000)");
        query_rows(&client, &sql).await;
        (query_integer(&client, "SHOW last_commit_timestamp").await < recovery)
            .then_some(recovery)
            .ok_or("the commit is late".into())
    })
    .await;
    wait_until_true(&client, &format!("SELECT mz_now() > {recovery} + 2000")).await;
    worker.send_signal(libc::SIGKILL);
    assert_eq!(query_integer(&client, &format!("SELECT * FROM steps AS OF {recovery} + 1505")).await, 0);
    wait_until_archived(&client, "steps", recovery + 1505, 1).await;
    assert_eq!(query_integer(&client, &format!("SELECT * FROM steps AS OF {recovery}")).await, 0);
    assert_eq!(query_error(&client, &format!("SELECT * FROM steps AS OF {recovery} + 5")).await.0, "53200");
}

#[tokio::test]
async fn a_view_waits_before_retained_changes_that_fit_no_file_are_dropped() {
    let flags = [
        "--set=compute.history-budget-bytes=1000000",
        "--set=ingest.history-quota-bytes=100000",
        "--set=compute.history-quota-bytes=100000",
    ];
    let (cluster, client) = start_cluster(1, &flags).await;
    let schema = "CREATE TABLE pages (id int PRIMARY KEY, version int); INSERT INTO pages VALUES (1, 0);
        CREATE MATERIALIZED VIEW bodies WITH (RETAIN HISTORY FOR '1h') AS
            SELECT id, version, repeat('x', id << 22) FROM pages;
        CREATE MATERIALIZED VIEW versions WITH (RETAIN HISTORY FOR '1h') AS SELECT version FROM pages";
    query_rows(&client, schema).await;
    let timestamp = query_integer(&client, "SELECT mz_now() FROM bodies").await;
    for version in 1..=150 {
        query_rows(&client, &format!("UPDATE pages SET version = {version}")).await;
        // The worker must measure its first 512 MiB before it has computed the second.
        if version == 70 {
            wait_for_metric(&cluster, "compute-0", "tidemark_history_bytes", |byte_count| byte_count > 537e6).await;
        }
    }
    assert_eq!(query_integer(&client, "SELECT version FROM versions").await, 150);
    let fetch_upper = || query_rows(&client, "SELECT upper FROM tidemark.frontiers WHERE name = 'bodies'");
    wait_until(async || {
        let upper = fetch_upper().await;
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        (fetch_upper().await == upper).then_some(()).ok_or("the view advances".into())
    })
    .await;
    assert_eq!(query_integer(&client, &format!("SELECT version FROM bodies AS OF {timestamp}")).await, 0);
    query_rows(&client, "ALTER MATERIALIZED VIEW bodies RESET (RETAIN HISTORY)").await;
    assert_eq!(query_integer(&client, "SELECT version FROM bodies").await, 150);
}
