//! Outages of the coordinators while the timeline is ahead of the wall clock.

use std::time::Duration;

use tokio_postgres::Client;

use crate::common::{query_integer, wait_until};
use crate::fencing::deployment::Deployment;

const OUTAGE_MS: i64 = 3000;
/// Exceeds the precision of the replicated clock lead.
const TOLERANCE_MS: i64 = 200;

async fn fetch_timestamp(client: &Client) -> i64 {
    client.batch_execute("INSERT INTO items SELECT max(id) + 1 FROM items").await.unwrap();
    query_integer(client, "SELECT mz_now()").await
}

async fn wait_for_stored_lead(deployment: &Deployment, coordinator: &str, expected_ms: i64) {
    wait_until(async || {
        let content = std::fs::read(deployment.get_path(coordinator).join("clock-lead")).unwrap_or_default();
        let lead_ms = content.first_chunk().copied().map(i64::from_le_bytes);
        let is_expected = |lead_ms: &i64| (lead_ms - expected_ms).abs() < TOLERANCE_MS;
        lead_ms.filter(is_expected).ok_or(format!("{coordinator} has stored the lead {lead_ms:?}"))
    })
    .await;
}

#[tokio::test]
async fn an_outage_takes_time_on_a_timeline_that_is_ahead_of_the_wall_clock() {
    let mut deployment = Deployment::start(1, 1).await;
    let client = deployment.connect("frontend-0").await;
    let min_timestamp = fetch_timestamp(&client).await + 86_400_000;
    deployment.kill_processes("coordinator").await;
    deployment.start_process("coordinator-0", &[&format!("--min-timestamp={min_timestamp}")]).await;
    deployment.wait_until_all_ready().await;
    let before = fetch_timestamp(&client).await;
    assert!(before >= min_timestamp);

    deployment.kill_processes("coordinator").await;
    tokio::time::sleep(Duration::from_millis(OUTAGE_MS as u64)).await;
    deployment.start_nodes("coordinator").await;
    deployment.wait_until_all_ready().await;
    let elapsed_ms = fetch_timestamp(&client).await - before;
    assert!(elapsed_ms >= OUTAGE_MS - TOLERANCE_MS, "the timeline advanced by {elapsed_ms} ms");
}

#[tokio::test]
async fn a_restarted_follower_with_a_slow_clock_measures_the_whole_outage() {
    let mut deployment = Deployment::start(3, 1).await;
    let leader = deployment.wait_for_leader("coordinator").await;
    let mut followers = deployment.list_nodes("coordinator");
    followers.retain(|name| *name != leader);
    std::fs::write(deployment.get_path("offset"), (-OUTAGE_MS).to_string()).unwrap();
    for follower in &followers {
        deployment.kill_processes(follower).await;
        deployment.start_process(follower, &["--clock-offset-file=offset"]).await;
        deployment.wait_until_all_ready().await;
        wait_for_stored_lead(&deployment, follower, OUTAGE_MS).await;
    }
    let client = deployment.connect("frontend-0").await;
    let before = fetch_timestamp(&client).await;

    deployment.kill_processes("coordinator").await;
    tokio::time::sleep(Duration::from_millis(OUTAGE_MS as u64)).await;
    for follower in &followers {
        deployment.start_process(follower, &["--clock-offset-file=offset", "--force-coordinator-rejoin"]).await;
    }
    deployment.wait_until_all_ready().await;
    let elapsed_ms = fetch_timestamp(&client).await - before;
    assert!(elapsed_ms >= OUTAGE_MS - TOLERANCE_MS, "the timeline advanced by {elapsed_ms} ms");
}

#[tokio::test]
async fn a_coordinator_runs_with_a_corrupt_and_unwritable_clock_lead_file() {
    let mut deployment = Deployment::start(1, 1).await;
    deployment.kill_processes("coordinator").await;
    let temporary_path = deployment.get_path("coordinator-0/clock-lead.new");
    std::fs::write(deployment.get_path("coordinator-0/clock-lead"), [1; 16]).unwrap();
    std::fs::remove_file(&temporary_path).ok();
    std::fs::create_dir(&temporary_path).unwrap();
    deployment.start_nodes("coordinator").await;
    deployment.wait_for_log_line("coordinator-0", "clock-lead").await;
    fetch_timestamp(&deployment.connect("frontend-0").await).await;

    std::fs::remove_dir(&temporary_path).unwrap();
    wait_for_stored_lead(&deployment, "coordinator-0", 0).await;
}
