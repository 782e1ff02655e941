//! Reads of a view whose backlog outlasts the test. They can succeed only by skipping it.

use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until, wait_until_rows};

const COSTS: &str = "SELECT dock, sum(100 / weight) AS total FROM scans, generate_series(0, cost) step \
    WHERE step = cost GROUP BY dock";
const EXPECTED: &str = "SELECT dock, sum(100 / weight) FROM scans GROUP BY dock ORDER BY 1";

/// Starts the view `costs` with `partition_count` partitions, and its dependent `total`.
async fn start_views(partition_count: u32, flags: &[&str]) -> (TestCluster, Client) {
    let cluster = TestCluster::start(
        &[&["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1"], flags].concat(),
    );
    let client = cluster.connect(0).await;
    for sql in [
        "SET statement_timeout = '120s'",
        "CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int, cost int)",
        "INSERT INTO scans SELECT id, id % 4, id, 0 FROM generate_series(1, 20) id",
        &format!("CREATE MATERIALIZED VIEW costs WITH (PARTITIONS = {partition_count}) AS {COSTS}"),
        "CREATE INDEX ON costs (total)",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(total) FROM costs",
        "TABLE total",
    ] {
        query_rows(&client, sql).await;
    }
    (cluster, client)
}

/// Gives `costs` two million rows to generate for each of `row_count`, and leaves its input as it was.
async fn add_backlog(client: &Client, row_count: u32) {
    query_rows(
        client,
        &format!("INSERT INTO scans SELECT -n, n % 4, 1, 1000000 - n FROM generate_series(1, {row_count}) n"),
    )
    .await;
    query_rows(client, "DELETE FROM scans WHERE id < 0").await;
}

async fn check_reads_beyond_the_upper(partition_count: u32) {
    let (_cluster, client) = start_views(partition_count, &[]).await;
    add_backlog(&client, 20_000).await;
    for weight in 1..=3 {
        query_rows(&client, &format!("UPDATE scans SET weight = {weight} WHERE id % 3 = {weight} - 1")).await;
        assert_eq!(query_rows(&client, "TABLE costs ORDER BY 1").await, query_rows(&client, EXPECTED).await);
        let comparison = "SELECT (TABLE total) = (SELECT sum(100 / weight) FROM scans), \
            (SELECT total FROM costs ORDER BY total DESC LIMIT 1) = (SELECT max(total + 0) FROM costs)";
        assert_eq!(query_rows(&client, comparison).await, ["t|t"]);
    }
    let (earlier, timestamp) = (query_rows(&client, EXPECTED).await, query_integer(&client, "SELECT mz_now()").await);
    query_rows(&client, "UPDATE scans SET weight = 0 WHERE id = 1").await;
    assert_eq!(query_error(&client, "TABLE total").await.0, "22012");
    query_rows(&client, "DELETE FROM scans WHERE id = 1").await;
    assert_eq!(query_rows(&client, "TABLE costs ORDER BY 1").await, query_rows(&client, EXPECTED).await);
    assert_eq!(query_rows(&client, &format!("SELECT * FROM costs ORDER BY 1 AS OF {timestamp}")).await, earlier);
}

#[tokio::test]
async fn a_view_and_its_dependent_answer_beyond_their_uppers() {
    check_reads_beyond_the_upper(1).await;
}

#[tokio::test]
async fn all_stages_of_a_partitioned_view_skip() {
    check_reads_beyond_the_upper(2).await;
}

#[tokio::test]
async fn a_later_statement_keeps_the_timestamp_of_its_transaction() {
    let (cluster, client) = start_views(1, &[]).await;
    add_backlog(&client, 20_000).await;
    let expected = query_rows(&client, &format!("BEGIN; {EXPECTED}")).await;
    query_rows(&cluster.connect(0).await, "UPDATE scans SET weight = 1").await;
    assert_eq!(query_rows(&client, "TABLE costs ORDER BY 1").await, expected);
}

#[tokio::test]
async fn a_subscriber_and_the_history_have_the_timestamps_that_reads_have_skipped() {
    let (cluster, client) = start_views(1, &[]).await;
    query_rows(&client, "ALTER MATERIALIZED VIEW total SET (RETAIN HISTORY FOR '1h')").await;
    let (start, worker) = (query_integer(&client, "SELECT mz_now()").await, cluster.get_node("compute-0"));
    let total = query_integer(&client, "TABLE total").await;
    let (mut expected, mut row_count) = (vec![total], 1);
    // The backlog that makes the view skip depends on the machine.
    while worker.fetch_metric("tidemark_view_skips_total{outcome=\"recomputed\"}").await == 0.0 {
        add_backlog(&client, row_count).await;
        assert_eq!(query_integer(&client, "TABLE total").await, total);
        expected.extend([total + 100 * i64::from(row_count), total]);
        row_count *= 2;
    }
    let end = query_integer(&client, "SELECT mz_now()").await;
    let updates = query_rows(&client, &format!("SUBSCRIBE total AS OF {start} UP TO {end}")).await;
    let insertions = updates.iter().filter_map(|update| update.split_once("|1|")?.1.parse::<i64>().ok());
    assert_eq!(Vec::from_iter(insertions), expected);
}

#[tokio::test]
async fn an_endless_step_is_abandoned_once_no_hold_needs_it() {
    let (_cluster, client) =
        start_views(1, &["--set=coordinator.resume-history=1s", "--set=coordinator.default-history=1s"]).await;
    add_backlog(&client, 20_000).await;
    let sql =
        format!("SELECT min(upper) > {} FROM tidemark.frontiers", query_integer(&client, "SELECT mz_now()").await);
    wait_until(async || {
        assert_eq!(query_rows(&client, "TABLE costs ORDER BY 1").await, query_rows(&client, EXPECTED).await);
        (query_rows(&client, &sql).await == ["t"]).then_some(()).ok_or("the view is still in its backlog".into())
    })
    .await;
    wait_until_rows(&client, "SELECT count(*) FROM tidemark.frontiers WHERE is_lagging", &["0"]).await;
}

#[tokio::test]
async fn a_replaced_view_skips_with_the_inputs_of_its_new_definition() {
    let (_cluster, client) = start_views(1, &[]).await;
    for query in ["SELECT sum(weight::bigint) FROM scans", "SELECT sum(total) FROM costs"] {
        query_rows(&client, &format!("CREATE OR REPLACE MATERIALIZED VIEW replaced AS {query}")).await;
        query_rows(&client, "TABLE replaced").await;
    }
    add_backlog(&client, 20_000).await;
    for id in 1..=3 {
        query_rows(&client, &format!("UPDATE scans SET weight = 50 WHERE id = {id}")).await;
        assert_eq!(query_rows(&client, "SELECT (TABLE replaced) = sum(100 / weight) FROM scans").await, ["t"]);
    }
}

#[tokio::test]
async fn the_skips_of_a_temporal_view_leave_no_running_thread() {
    let (cluster, client) = start_views(1, &["--workers-per-cluster=1"]).await;
    let (start, worker) = (query_integer(&client, "SELECT mz_now()").await, cluster.get_node("compute-0"));
    for sql in [
        "DROP MATERIALIZED VIEW costs CASCADE; CREATE TABLE leases (ends_at bigint)",
        &format!("INSERT INTO leases SELECT {start} + 50 * n FROM generate_series(1, 4000) n"),
        &format!(
            "CREATE MATERIALIZED VIEW leased AS SELECT (SELECT sum(total) FROM ({COSTS}) c), count(*) FROM leases WHERE mz_now() < ends_at"
        ),
        "TABLE leased",
    ] {
        query_rows(&client, sql).await;
    }
    add_backlog(&client, 20_000).await;
    let comparison = "SELECT count = (SELECT count(*) FROM leases WHERE mz_now() < ends_at) FROM leased";
    for _ in 0..4 {
        assert_eq!(query_rows(&client, comparison).await, ["t"]);
        // Two skips must be further apart than one advance of a temporal view.
        let next_read = query_integer(&client, "SELECT mz_now()").await + 400;
        wait_until_rows(&client, &format!("SELECT mz_now() > {next_read}"), &["t"]).await;
    }
    wait_until(async || {
        let threads = std::fs::read_dir(format!("/proc/{}/task", worker.pid)).unwrap().flatten();
        let states = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("stat")).ok());
        let running = Vec::from_iter(states.filter(|state| state.contains(") R ")));
        // One thread works on the backlog, until the view abandons it.
        let sql = "SELECT count(*) FROM tidemark.frontiers WHERE name LIKE '%leased' AND is_lagging";
        if running.len() <= usize::from(query_integer(&client, sql).await > 0) {
            Ok(())
        } else {
            Err(format!("these threads still run: {running:?}"))
        }
    })
    .await;
}
