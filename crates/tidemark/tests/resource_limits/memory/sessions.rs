//! Many sessions that each stay within their own limits.

use super::assert_peak_below;
use crate::common::{TestCluster, query_integer, query_rows};
use crate::resource_limits::build_flags;

#[tokio::test]
async fn idle_subscribers_leave_memory_to_others_and_lose_no_change() {
    const ROW_COUNT: usize = 8000;
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1", "--set=frontend.max-memory-bytes=64000000"]));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE events (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 8")
        .await;
    let mut subscribers = Vec::new();
    for _ in 0..80 {
        let subscriber = cluster.connect(0).await;
        let declaration = "DECLARE changes CURSOR FOR SUBSCRIBE events WITH (SNAPSHOT = false, PROGRESS)";
        query_rows(&subscriber, &format!("BEGIN; {declaration}; FETCH 1 changes")).await;
        subscribers.push(subscriber);
    }
    for first in (0..ROW_COUNT).step_by(100) {
        let ids = format!("generate_series({first}, {first} + 99) id");
        query_rows(&client, &format!("INSERT INTO events SELECT id, repeat('e', 1000) FROM {ids}")).await;
    }
    assert_eq!(query_rows(&client, "TABLE events").await.len(), ROW_COUNT);
    let mut ids = Vec::new();
    while ids.len() < ROW_COUNT {
        let rows = query_rows(&subscribers[0], "FETCH 1000 changes").await;
        ids.extend(rows.iter().filter_map(|row| row.rsplit('|').nth(1)?.parse::<usize>().ok()));
    }
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(0..ROW_COUNT));
    assert_peak_below(&cluster, "frontend-0", 300);
}

#[tokio::test]
async fn concurrent_large_aggregations_take_turns_on_their_worker() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE labels (id int PRIMARY KEY, code text)").await;
    query_rows(&client, "INSERT INTO labels SELECT id, repeat('c', 200) || id FROM generate_series(1, 80000) id").await;
    let run_query = async |_| {
        let sql = "SELECT count(*) FROM labels GROUP BY code ORDER BY 1 DESC LIMIT 1";
        assert_eq!(query_integer(&cluster.connect(0).await, sql).await, 1);
    };
    futures::future::join_all((0..48).map(run_query)).await;
    assert_peak_below(&cluster, "ingest-0", 1600);
}
