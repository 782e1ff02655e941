//! One view that cannot keep up comes to count as lagging, and writes continue. Several such views throttle their table.
//! `timeline/tests/overload.rs` and `coordinator/src/backpressure/tests.rs` check how soon, in simulated time.

use std::cell::Cell;

use crate::common::{TestCluster, query_integer, query_rows, wait_until, wait_until_rows};

const PEER_COUNT: usize = 30;
const SCHEMA: &str = "SET statement_timeout = '120s';
    CREATE TABLE scans (dock int, cost int);
    CREATE TABLE docks (dock int PRIMARY KEY, region int);
    INSERT INTO docks VALUES (1, 1);
    CREATE MATERIALIZED VIEW slow AS SELECT dock, region, sum(cost) AS cost
        FROM scans JOIN docks USING (dock), generate_series(0, cost) step WHERE step = cost GROUP BY 1, 2";
/// `slow` generates 10^11 rows for these, which outlasts every timeout of the test.
const OVERLOAD: &str = "INSERT INTO scans SELECT 1, 1000000 - n FROM generate_series(1, 100000) n";

/// Overloads `slow`, beside `peer_count` views of `peer_input`, and expects `lagging_count` views to lag.
async fn check_overload(peer_input: &str, peer_count: usize, lagging_count: usize) {
    let cluster = TestCluster::start(&["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1"]);
    let client = cluster.connect(0).await;
    query_rows(&client, SCHEMA).await;
    for index in 0..peer_count {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW peer_{index} AS SELECT count(*) FROM {peer_input}"))
            .await;
    }
    let lagging = "SELECT count(DISTINCT name), bool_or(name = 'slow') FROM tidemark.frontiers WHERE is_lagging";
    wait_until_rows(&client, lagging, &["0|NULL"]).await;

    query_rows(&client, OVERLOAD).await;
    let overloaded_at = query_integer(&client, "SELECT mz_now()").await;
    wait_until_rows(&client, lagging, &[&format!("{lagging_count}|t")]).await;
    let reader = if lagging_count > peer_count { "SELECT count(*) FROM scans" } else { "SELECT * FROM peer_0" };
    for write_count in 1..=200 {
        query_rows(&client, "INSERT INTO scans VALUES (1, 0)").await;
        assert_eq!(query_integer(&client, reader).await, 100_000 + write_count);
    }
    let upper = query_integer(&client, "SELECT max(upper) FROM tidemark.frontiers WHERE name = 'slow'").await;
    assert!(upper <= overloaded_at, "the upper of slow is {upper}, so it has passed the overload at {overloaded_at}");
}

#[tokio::test]
async fn writes_continue_past_the_only_view() {
    check_overload("scans", 0, 1).await;
}

#[tokio::test]
async fn writes_continue_past_one_view_among_healthy_ones() {
    check_overload("scans", PEER_COUNT, 1).await;
}

#[tokio::test]
async fn writes_continue_past_thirty_views_behind_one_join() {
    check_overload("slow", PEER_COUNT, PEER_COUNT + 1).await;
}

#[tokio::test]
async fn views_that_are_behind_together_throttle_only_their_table() {
    let cluster = TestCluster::start(&["--coordinators=1", "--frontends=2", "--ingest-workers=1", "--clusters=1"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE scans (cost int); CREATE TABLE docks (cost int)").await;
    for (view, table) in [("first", "scans"), ("second", "scans"), ("third", "docks"), ("fourth", "docks")] {
        let query = format!("SELECT count(*) FROM {table}, generate_series(0, cost) step WHERE step = cost");
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW {view}_view AS {query}")).await;
    }
    wait_until_rows(&client, "SELECT count(*) FROM tidemark.frontiers WHERE is_lagging", &["0"]).await;
    let (is_stopped, commit_count) = (Cell::new(false), Cell::new(0));
    let write_scans = async |index: usize| {
        let writer = cluster.connect(index % 2).await;
        while !is_stopped.get() {
            query_rows(&writer, "INSERT INTO scans VALUES (300000)").await;
            commit_count.set(commit_count.get() + 1);
        }
    };
    let throttles = "SELECT name, view_name FROM tidemark.throttles ORDER BY 2";
    let observe_throttle = async {
        wait_until_rows(&client, throttles, &["scans|first_view", "scans|second_view"]).await;
        query_rows(&client, "INSERT INTO docks VALUES (0)").await;
        let writer = cluster.connect(0).await;
        wait_until(async || {
            let result =
                writer.batch_execute("BEGIN; SET LOCAL statement_timeout = 20; INSERT INTO scans VALUES (0)").await;
            query_rows(&writer, "ROLLBACK").await;
            let error = result.as_ref().err().and_then(|error| error.as_db_error());
            let error = error.filter(|error| error.detail().is_some_and(|detail| detail.contains("scans are behind")));
            error.map(|error| assert_eq!(error.code().code(), "57014")).ok_or(format!("the write gives {result:?}"))
        })
        .await;
        wait_until(async || {
            let status = String::from_utf8(cluster.run_tool(&["status"]).stdout).unwrap();
            let is_listed = status.lines().any(|line| line.contains("rows/s") && line.contains("first_view"));
            is_listed.then_some(()).ok_or(status)
        })
        .await;
        let duration = "SELECT coalesce(max(duration_ms), 0) FROM tidemark.throttles";
        wait_until_rows(&client, &format!("SELECT ({duration}) > 3000"), &["t"]).await;
        let worker = cluster.get_node("compute-0");
        worker.send_signal(libc::SIGSTOP);
        wait_until_rows(&client, "SELECT status FROM tidemark.nodes WHERE name = 'compute-0'", &["down"]).await;
        let duration_ms = query_integer(&client, duration).await;
        worker.send_signal(libc::SIGCONT);
        assert!(duration_ms > 3000, "the pause of the worker has ended the limit");
        is_stopped.set(true);
    };
    tokio::join!(futures::future::join_all((0..16).map(write_scans)), observe_throttle);
    wait_until_rows(&client, throttles, &[]).await;
    assert_eq!(query_integer(&client, "TABLE first_view").await, commit_count.get());
}
