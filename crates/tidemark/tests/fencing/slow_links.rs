//! A round trip that exceeds the fixed timers of Raft.

use std::time::Duration;

use crate::common::wait_until;
use crate::fencing::deployment::{Deployment, insert_and_check_items};

#[tokio::test]
async fn writes_commit_at_a_round_trip_of_400_ms() {
    let deployment = Deployment::start(3, 3).await;
    let client = deployment.connect("frontend-0").await;
    for name in deployment.list_nodes("") {
        deployment.get_proxy(&name).set_round_trip(Duration::from_millis(400));
    }
    // The first write can precede the expiry of the leases, and the second can span the elections.
    for id in [21, 22] {
        let sql = format!("INSERT INTO items VALUES ({id}) ON CONFLICT DO NOTHING");
        wait_until(async || client.batch_execute(&sql).await.map_err(|error| format!("{error:?}"))).await;
    }
    insert_and_check_items(&client, 23).await;
}
