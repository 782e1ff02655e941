//! `RETAIN HISTORY` within the history budgets of ingest and compute workers.

mod common;

use std::time::{Duration, Instant};

use common::{TIMEOUT, TestCluster, query_error, query_rows, wait_until_rows};
use tokio_postgres::Client;

const BUDGET_BYTES: u64 = 1_000_000;

/// Starts one node of each role. The worker with `role` has a budget of [`BUDGET_BYTES`].
async fn start_cluster(role: &str) -> (TestCluster, Client) {
    let budget = format!("--set={role}.history-budget-bytes={BUDGET_BYTES}");
    let flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&flags[..], &[budget.as_str()]].concat());
    let client = cluster.connect(0).await;
    let sql = "CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE TABLE unrelated (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW unrelated_count WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM unrelated;
        CREATE TABLE unretained (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW unretained_count AS SELECT count(*) FROM unretained";
    query_rows(&client, sql).await;
    (cluster, client)
}

async fn query_number(client: &Client, sql: &str) -> u64 {
    query_rows(client, sql).await[0].parse().unwrap()
}

async fn query_history_bytes(client: &Client, name: &str) -> u64 {
    query_number(
        client,
        &format!("SELECT coalesce(max(history_bytes), 0) FROM tidemark.frontiers WHERE name = '{name}'"),
    )
    .await
}

/// Rewrites a row of `notes` until the history of `retained` throttles that table and no other, and
/// then releases the history with `release_sql`.
async fn check_throttling(client: &Client, retained: &str, body_bytes: usize, release_sql: &str) {
    let count_sql = format!("SELECT count(*) FROM {retained}");
    let empty_timestamp = query_number(client, "SELECT mz_now()").await;
    for version in 0.. {
        assert!(version < 200, "writes are not throttled");
        let upsert = format!(
            "INSERT INTO notes VALUES (1, rpad('{version}', {body_bytes}, 'x')) \
             ON CONFLICT (id) DO UPDATE SET body = excluded.body"
        );
        if let Err(error) = client.simple_query(&upsert).await {
            let error = error.as_db_error().unwrap();
            assert_eq!(error.code().code(), "53200", "{error}");
            assert!(error.detail().is_some_and(|detail| detail.contains(retained)), "{error}");
            break;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    query_rows(client, "INSERT INTO unrelated VALUES (1)").await;
    assert_eq!(query_rows(client, "SELECT * FROM unrelated_count").await, ["1"]);
    assert_eq!(query_rows(client, &format!("{count_sql} AS OF {empty_timestamp}")).await, ["0"]);

    query_rows(client, release_sql).await;
    let started_at = Instant::now();
    while client.simple_query("INSERT INTO notes VALUES (2, 'accepted')").await.is_err() {
        assert!(started_at.elapsed() < TIMEOUT, "writes are still throttled");
    }
    wait_until_rows(client, &count_sql, &["2"]).await;
}

#[tokio::test]
async fn the_retained_history_of_a_table_throttles_only_that_table() {
    let (_cluster, client) = start_cluster("ingest").await;
    query_rows(&client, "ALTER TABLE notes SET (RETAIN HISTORY FOR '1h')").await;
    check_throttling(&client, "notes", 20_000, "ALTER TABLE notes SET (RETAIN HISTORY FOR '0s')").await;
}

#[tokio::test]
async fn the_retained_history_of_a_view_throttles_only_its_base_tables() {
    let (_cluster, client) = start_cluster("compute").await;
    let sql = "CREATE MATERIALIZED VIEW bodies AS SELECT * FROM notes;
        CREATE MATERIALIZED VIEW pages WITH (RETAIN HISTORY FOR '1h') AS SELECT id, repeat(body, 1000) FROM bodies";
    query_rows(&client, sql).await;
    check_throttling(&client, "pages", 20, "ALTER MATERIALIZED VIEW pages SET (RETAIN HISTORY FOR '0s')").await;
}

#[tokio::test]
async fn a_view_whose_history_grows_without_writes_pauses_and_resumes() {
    let (cluster, client) = start_cluster("compute").await;
    // Every 50 ms for 15 s, one row of 50 kB replaces another: 30 MB of history.
    let sql = "CREATE TABLE shifts (id int PRIMARY KEY, starts_at bigint);
        INSERT INTO shifts SELECT id, mz_now()::bigint + 1000 + 50 * id FROM generate_series(1, 300) id";
    for statement in sql.split(';') {
        query_rows(&client, statement).await;
    }
    let sql = "CREATE MATERIALIZED VIEW rota WITH (RETAIN HISTORY FOR '1h') AS
        SELECT max(id) AS id, rpad(max(id)::text, 50000, 'x') FROM shifts WHERE mz_now() >= starts_at";
    query_rows(&client, sql).await;
    let first_timestamp = query_number(&client, "SELECT mz_now()").await;
    let first_sql = format!("SELECT id FROM rota AS OF {first_timestamp}");
    let first_rows = query_rows(&client, &first_sql).await;
    wait_until_rows(&client, "SELECT mz_now() > max(starts_at) FROM shifts", &["t"]).await;

    let history_bytes = query_history_bytes(&client, "rota").await;
    assert!(history_bytes < 10 * BUDGET_BYTES, "the view keeps {history_bytes} bytes of history");
    assert_eq!(query_rows(&client, &first_sql).await, first_rows);
    query_rows(&client, "INSERT INTO unrelated VALUES (1)").await;
    assert_eq!(query_rows(&client, "SELECT * FROM unrelated_count").await, ["1"]);
    let reader = cluster.connect(0).await;
    query_rows(&reader, "SET statement_timeout = '200ms'").await;
    assert_eq!(query_error(&reader, "SELECT id FROM rota").await.0, "57014");

    query_rows(&client, "ALTER MATERIALIZED VIEW rota SET (RETAIN HISTORY FOR '0s')").await;
    assert_eq!(query_rows(&client, "SELECT id FROM rota").await, ["300"]);
}

#[tokio::test]
async fn a_rebuilt_view_restores_only_the_history_that_fits() {
    let (cluster, client) = start_cluster("compute").await;
    // The table keeps 200 small versions, from which the view derives 8 MB of history.
    let sql = "ALTER TABLE notes SET (RETAIN HISTORY FOR '1h');
        CREATE MATERIALIZED VIEW pages AS SELECT id, body, repeat(body, 1000) FROM notes";
    query_rows(&client, sql).await;
    query_rows(&client, "INSERT INTO notes VALUES (1, '')").await;
    let mut timestamps = Vec::new();
    for version in 0..200 {
        query_rows(&client, &format!("UPDATE notes SET body = rpad('{version}', 20, 'x')")).await;
        timestamps.push(query_number(&client, "SHOW last_commit_timestamp").await);
    }
    // The stopped worker learns of the setting only when it rebuilds the view. A rebuild starts 5 s before
    // the present, and replays only what is older.
    let worker = cluster.list_nodes().into_iter().find(|node| node.role == "compute").unwrap();
    worker.send_signal(libc::SIGSTOP);
    query_rows(&client, "ALTER MATERIALIZED VIEW pages SET (RETAIN HISTORY FOR '1h')").await;
    wait_until_rows(&client, &format!("SELECT mz_now() > {}", timestamps[199] + 6000), &["t"]).await;
    worker.send_signal(libc::SIGKILL);

    let format_read = |version: usize| format!("SELECT rtrim(body, 'x') FROM pages AS OF {}", timestamps[version]);
    assert_eq!(query_rows(&client, &format_read(190)).await, ["190"]);
    assert_eq!(query_error(&client, &format_read(0)).await.0, "72000");
    assert!(query_history_bytes(&client, "pages").await < 2 * BUDGET_BYTES);
}
