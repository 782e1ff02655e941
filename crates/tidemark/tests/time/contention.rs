//! Transactions that keep conflicting commit, and do not stop other writers.

use std::cell::Cell;

use futures::future::join_all;
use tokio_postgres::error::SqlState;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until};

/// Runs `action` while `session_count` sessions repeat the statements of `format_sql`, which gets a unique number.
/// Returns how many of those have committed.
async fn run_beside_writers(
    cluster: &TestCluster,
    session_count: usize,
    format_sql: impl Fn(i64) -> String,
    action: impl Future<Output = ()>,
) -> i64 {
    let (is_finished, statement_count) = (Cell::new(false), Cell::new(0));
    let run_writer = async |_| {
        let writer = cluster.connect(0).await;
        while !is_finished.get() {
            query_rows(&writer, &format_sql(statement_count.replace(statement_count.get() + 1))).await;
            // Otherwise all sessions would commit in the same cut, and none would be prepared after it.
            tokio::time::sleep(std::time::Duration::from_millis(rand::random_range(0..session_count as u64))).await;
        }
    };
    let run_action = async {
        let min_count = 3 * session_count as i64;
        wait_until(async || (statement_count.get() > min_count).then_some(()).ok_or("too few writes".into())).await;
        action.await;
        is_finished.set(true);
    };
    tokio::join!(run_action, join_all((0..session_count).map(run_writer)));
    statement_count.get()
}

#[tokio::test]
async fn an_update_commits_beside_prepared_readers_of_its_rows() {
    let cluster = TestCluster::start(&["--frontends=1", "--clusters=1", "--workers-per-cluster=1"]);
    let client = cluster.connect(0).await;
    for options in ["", "PARTITION BY HASH (id) PARTITIONS 2"] {
        let schema = format!(
            "DROP TABLE IF EXISTS fees, invoices; CREATE TABLE fees (id int PRIMARY KEY, amount int) {options};
             INSERT INTO fees SELECT generate_series(1, 8), 0; SET statement_timeout = '20s';
             CREATE TABLE invoices (id int PRIMARY KEY, amount int) PARTITION BY HASH (id) PARTITIONS 3"
        );
        query_rows(&client, &schema).await;
        let raise_fees = async {
            for amount in 0..3 {
                let sql = "UPDATE fees SET amount = amount + 1";
                query_rows(&client, sql).await;
                // No invoice with the old fee may commit after the update.
                let count_invoices = format!("SELECT count(*) FROM invoices WHERE amount = {}", 8 * amount);
                let invoice_count = query_integer(&client, &count_invoices).await;
                query_rows(&client, &format!("INSERT INTO invoices VALUES (-1 - {amount}, -1)")).await;
                assert_eq!(query_integer(&client, &count_invoices).await, invoice_count);
            }
        };
        run_beside_writers(
            &cluster,
            64,
            |id| format!("INSERT INTO invoices SELECT {id}, sum(amount) FROM fees"),
            raise_fees,
        )
        .await;
        assert_eq!(query_integer(&client, "SELECT sum(amount) FROM fees").await, 24);
    }
}

#[tokio::test]
async fn a_block_that_its_client_retries_commits_beside_updates_of_single_rows() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for options in ["", "PARTITION BY HASH (id) PARTITIONS 2"] {
        let schema = format!(
            "DROP TABLE IF EXISTS loads; CREATE TABLE loads (id int PRIMARY KEY, weight int) {options};
             INSERT INTO loads SELECT generate_series(0, 29999), 0"
        );
        query_rows(&client, &schema).await;
        let retry_block = async {
            for _ in 0..40 {
                query_rows(&client, "SELECT 1").await;
                query_rows(&client, "BEGIN; SELECT max(weight) FROM loads").await;
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                query_rows(&client, "UPDATE loads SET weight = weight + 1").await;
                let Err(error) = client.batch_execute("COMMIT").await else { return };
                assert_eq!(error.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
            }
            panic!("no attempt has committed");
        };
        let format_update = |number| format!("UPDATE loads SET weight = weight + 1 WHERE id = {}", number % 30_000);
        let update_count = run_beside_writers(&cluster, 4, format_update, retry_block).await;
        assert_eq!(query_integer(&client, "SELECT sum(weight) FROM loads").await, 30_000 + update_count);
    }
}

/// Returns a table in which one row expires in each millisecond of the next minute.
fn format_leases(options: &str) -> String {
    format!(
        "DROP TABLE IF EXISTS leases CASCADE; CREATE TABLE leases (id int PRIMARY KEY, expires_at bigint) {options};
         INSERT INTO leases SELECT id, mz_now()::bigint + id FROM generate_series(-10, 60000) id"
    )
}

fn format_feed(number: i64) -> String {
    let id = 100_000 + 2 * number;
    format!(
        "INSERT INTO leases VALUES ({id}, 1e15), ({id} + 1, 1e15) ON CONFLICT (id) DO UPDATE SET expires_at = excluded.expires_at"
    )
}

#[tokio::test]
async fn a_delete_by_the_clock_removes_exactly_the_rows_that_expire_before_its_commit() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "SET statement_timeout = '20s'").await;
    for options in ["", "PARTITION BY HASH (id) PARTITIONS 2"] {
        query_rows(&client, &format_leases(options)).await;
        let delete_leases = async {
            let deleted =
                query_rows(&client, "DELETE FROM leases WHERE expires_at <= mz_now() RETURNING expires_at").await;
            let commit_timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
            assert_eq!(deleted.into_iter().max(), Some((commit_timestamp - 1).to_string()));
            assert_eq!(query_integer(&client, "SELECT min(expires_at) FROM leases").await, commit_timestamp);
        };
        run_beside_writers(&cluster, 2, format_feed, delete_leases).await;
    }
}

#[tokio::test]
async fn a_statement_that_keeps_failing_lets_the_feed_commit() {
    let cluster = TestCluster::start_small();
    let (client, feed) = (cluster.connect(0).await, cluster.connect(0).await);
    let process_id = query_integer(&client, "CREATE TABLE totals (total bigint); SELECT pg_backend_pid()").await;
    query_rows(&feed, "SET statement_timeout = '15s'").await;
    for options in ["", "PARTITION BY HASH (id) PARTITIONS 2"] {
        query_rows(&client, &format_leases(options)).await;
        query_rows(&client, "CREATE MATERIALIZED VIEW live AS SELECT count(*) FROM leases WHERE mz_now() < expires_at")
            .await;
        query_rows(&client, "SELECT * FROM live").await;
        let run_feed = async {
            for number in 0..15 {
                query_rows(&feed, &format_feed(number)).await;
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
            query_rows(&feed, &format!("SELECT pg_cancel_backend({process_id})")).await;
        };
        // The count changes before any commit, also a scheduled one.
        let ((state, message), ()) =
            tokio::join!(query_error(&client, "INSERT INTO totals SELECT * FROM live"), run_feed);
        assert!(message.contains("user request"), "{state}: {message}");
    }
    assert_eq!(query_integer(&client, "SELECT count(*) FROM totals").await, 0);
}

#[tokio::test]
async fn overlapping_reservations_of_failing_blocks_let_the_feed_commit() {
    let cluster = TestCluster::start_small();
    let feed = cluster.connect(0).await;
    query_rows(&feed, &format_leases("PARTITION BY HASH (id) PARTITIONS 2")).await;
    query_rows(&feed, "CREATE TABLE totals (total bigint); SET statement_timeout = '15s'").await;
    let (is_finished, attempt_count) = (Cell::new(false), Cell::new(0));
    let retry_block = async |index: u64| {
        let client = cluster.connect(0).await;
        while !is_finished.get() {
            query_rows(&client, "BEGIN; SELECT count(*) FROM leases WHERE mz_now() < expires_at").await;
            tokio::time::sleep(std::time::Duration::from_millis(400 + 23 * index)).await;
            if let Err(error) = client.batch_execute("INSERT INTO totals VALUES (1); COMMIT").await {
                assert_eq!(error.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
            }
            attempt_count.set(attempt_count.get() + 1);
        }
    };
    let run_feed = async {
        wait_until(async || (attempt_count.get() > 80).then_some(()).ok_or("too few attempts".into())).await;
        for number in 0..15 {
            query_rows(&feed, &format_feed(number)).await;
        }
        is_finished.set(true);
    };
    tokio::join!(run_feed, join_all((0..20).map(retry_block)));
    assert_eq!(query_integer(&feed, "SELECT count(*) FROM leases WHERE id >= 100000").await, 30);
}
