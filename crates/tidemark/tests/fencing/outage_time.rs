//! Outages of the coordinators while the timeline is ahead of the wall clock.

use std::time::Duration;

use crate::common::query_integer;
use crate::deployment::Deployment;

const OUTAGE_MS: i64 = 3000;
/// Exceeds the precision of the replicated clock lead.
const TOLERANCE_MS: i64 = 200;

#[tokio::test]
async fn an_outage_takes_time_on_a_timeline_that_is_ahead_of_the_wall_clock() {
    let mut deployment = Deployment::start(1, 1).await;
    let client = deployment.connect("frontend-0").await;
    let fetch_timestamp = async || {
        client.batch_execute("INSERT INTO items SELECT max(id) + 1 FROM items").await.unwrap();
        query_integer(&client, "SELECT mz_now()").await
    };
    let min_timestamp = fetch_timestamp().await + 86_400_000;
    deployment.kill_processes("coordinator").await;
    deployment.start_process("coordinator-0", &[&format!("--min-timestamp={min_timestamp}")]).await;
    deployment.wait_until_all_ready().await;
    let before = fetch_timestamp().await;
    assert!(before >= min_timestamp);

    deployment.kill_processes("coordinator").await;
    tokio::time::sleep(Duration::from_millis(OUTAGE_MS as u64)).await;
    deployment.start_nodes("coordinator").await;
    deployment.wait_until_all_ready().await;
    let elapsed_ms = fetch_timestamp().await - before;
    assert!(elapsed_ms >= OUTAGE_MS - TOLERANCE_MS, "the timeline advanced by {elapsed_ms} ms");
}
