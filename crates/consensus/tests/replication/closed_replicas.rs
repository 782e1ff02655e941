//! A replica that an error keeps closed has the only copy of a committed entry.

use std::fs;

use crate::cluster::{Cluster, Committed};

/// Returns the leader and its committed entries, the last of which neither follower has: one lags, and one is stopped
/// with an empty disk. The leader is cut off from both.
async fn commit_on_one_remaining_disk(cluster: &mut Cluster) -> (u32, u32, Committed) {
    let mut committed = cluster.commit_entries(5).await;
    cluster.assert_replicated(&committed).await;
    let term = cluster.wait_for_leader().await;
    let (leader, [lagging, emptied]) = (term.leader.0, cluster.get_followers(term));
    cluster.isolate_node(lagging);
    committed.extend(cluster.commit_entries(1).await);
    let leader = if committed[5].0.leader.0 == leader { leader } else { emptied };
    let emptied = (1..=3).find(|node| ![leader, lagging].contains(node)).unwrap();
    cluster.isolate_node(leader);
    cluster.stop_node(emptied).await;
    cluster.roll_back_disk(emptied);
    (leader, emptied, committed)
}

#[tokio::test]
async fn an_empty_disk_waits_for_the_entries_of_a_closed_replica() {
    let mut cluster = Cluster::start(3).await;
    let (holder, emptied, committed) = commit_on_one_remaining_disk(&mut cluster).await;
    cluster.fail_replica(holder).await;
    cluster.unblock_requests();
    cluster.start_node(emptied).await.unwrap();
    cluster.assert_no_leader().await;
    cluster.open_replica(holder).await.unwrap();
    cluster.commit_entries(1).await;
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn an_empty_disk_waits_for_the_entries_of_a_replica_that_does_not_open() {
    let mut cluster = Cluster::start(3).await;
    let (holder, emptied, committed) = commit_on_one_remaining_disk(&mut cluster).await;
    cluster.stop_node(holder).await;
    cluster.unblock_requests();
    // It starts before the cut that names the last entry.
    cluster.start_node(emptied).await.unwrap();
    let lock_path = cluster.get_directory(holder).join("lock");
    fs::remove_file(&lock_path).unwrap();
    fs::create_dir(&lock_path).unwrap();
    cluster.known_committed = Some(committed[5].0);
    assert!(cluster.start_node(holder).await.is_err());
    cluster.fail_replica(holder).await;
    cluster.assert_no_leader().await;
    fs::remove_dir(lock_path).unwrap();
    cluster.open_replica(holder).await.unwrap();
    cluster.commit_entries(1).await;
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn a_restart_does_not_wait_for_a_closed_replica_whose_entries_another_has() {
    let mut cluster = Cluster::start(3).await;
    let committed = cluster.commit_entries(5).await;
    cluster.assert_replicated(&committed).await;
    cluster.fail_replica(1).await;
    cluster.commit_entries(1).await;
    cluster.stop_node(2).await;
    cluster.start_node(2).await.unwrap();
    cluster.commit_entries(1).await;
    cluster.assert_replicated(&committed).await;
}
