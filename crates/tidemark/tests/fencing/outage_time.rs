//! Outages of the coordinators during which their wall clocks change.

use std::time::UNIX_EPOCH;

use crate::common::query_integer;
use crate::fencing::deployment::{Deployment, insert_and_check_items};

#[tokio::test]
async fn a_slow_clock_that_is_corrected_during_an_outage_leaves_the_timeline_at_the_true_time() {
    let mut deployment = Deployment::start(1, 1).await;
    let (client, mut item_count) = (deployment.connect("frontend-0").await, 20);
    for offset_ms in ["-120000", "0"] {
        deployment.kill_processes("coordinator").await;
        std::fs::write(deployment.get_path("offset"), offset_ms).unwrap();
        deployment.start_process("coordinator-0", &["--clock-offset-file=offset"]).await;
        deployment.wait_until_all_ready().await;
        item_count += 1;
        insert_and_check_items(&client, item_count).await;
    }
    let lead_ms = query_integer(&client, "SELECT mz_now()").await - UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    assert!(lead_ms < 1000, "the timeline is {lead_ms} ms ahead of the wall clock");
}
