//! Views that cannot keep up come to count as lagging, and writes continue. `timeline/tests/overload.rs` checks how
//! soon, in simulated time.

use crate::common::{TestCluster, query_integer, query_rows, wait_until_rows};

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
