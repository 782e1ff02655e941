//! Empty, rolled-back, corrupt, foreign and unwritable disks.

use std::fs;

use tidemark_consensus::Error;
use tidemark_repr::NodeId;

use crate::cluster::{Cluster, to_node_ids, wait_until};

#[tokio::test]
async fn every_member_in_turn_recovers_from_an_empty_disk() {
    let mut cluster = Cluster::start(3).await;
    let committed = cluster.commit_entries(50).await;
    cluster.assert_replicated(&committed).await;
    for node in 1..=3 {
        cluster.stop_node(node).await;
        cluster.roll_back_disk(node);
        let group = cluster.start_node(node).await.unwrap();
        cluster.assert_replicated(&committed).await;
        wait_until("the catch-up", || group.get_status().is_caught_up).await;
    }
}

#[tokio::test]
async fn member_with_an_empty_disk_rejoins_a_leader_that_nobody_can_dial() {
    let mut cluster = Cluster::start(3).await;
    let committed = cluster.commit_entries(5).await;
    cluster.assert_replicated(&committed).await;
    let term = cluster.wait_for_leader().await;
    let (leader, [emptied, other]) = (term.leader.0, cluster.get_followers(term));
    cluster.stop_node(emptied).await;
    cluster.roll_back_disk(emptied);
    cluster.block_requests(emptied, leader);
    cluster.block_requests(other, leader);
    let group = cluster.start_node(emptied).await.unwrap();
    wait_until("the catch-up", || group.get_status().is_caught_up).await;

    cluster.stop_node(leader).await;
    cluster.assert_replicated(&[committed, cluster.commit_entries(1).await].concat()).await;
}

#[tokio::test]
async fn rolled_back_member_elects_no_leader_that_lacks_a_committed_entry() {
    let mut cluster = Cluster::start(3).await;
    cluster.assert_replicated(&cluster.commit_entries(5).await).await;
    cluster.stop_all().await;
    (1..=3).for_each(|node| cluster.back_up_disk(node));
    cluster.start_members().await;
    cluster.assert_replicated(&cluster.commit_entries(1).await).await;
    let term = cluster.wait_for_leader().await;
    let (leader, [rolled_back, lagging]) = (term.leader.0, cluster.get_followers(term));
    cluster.isolate_node(lagging);
    let committed = cluster.commit_entries(5).await;

    // Only `leader` still holds the entries. It reports them, but cannot replicate them.
    cluster.stop_node(rolled_back).await;
    cluster.roll_back_disk(rolled_back);
    cluster.block_requests(leader, rolled_back);
    cluster.unblock_link(rolled_back, lagging);
    let group = cluster.start_node(rolled_back).await.unwrap();
    wait_until("the rejoin", || !group.get_status().voters.is_empty()).await;
    cluster.stop_node(leader).await;
    cluster.assert_no_leader().await;
    assert!(!group.get_status().is_caught_up);

    cluster.unblock_requests();
    cluster.start_node(leader).await.unwrap();
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn rolled_back_member_does_not_follow_a_deposed_leader() {
    let mut cluster = Cluster::start(3).await;
    cluster.assert_replicated(&cluster.commit_entries(5).await).await;
    let old_term = cluster.wait_for_leader().await;
    let deposed = old_term.leader.0;
    cluster.isolate_node(deposed);
    let lost = cluster.groups[&deposed].append(old_term, "lost".into());
    wait_until("a new leader", || cluster.find_leading_term() > Some(old_term)).await;
    let committed = cluster.commit_entries(5).await;
    let leader = cluster.wait_for_leader().await.leader.0;
    let rolled_back = (1..=3).find(|node| ![deposed, leader].contains(node)).unwrap();

    // The member forgets its vote, and then receives requests from the deposed leader only.
    cluster.stop_node(rolled_back).await;
    cluster.roll_back_disk(rolled_back);
    cluster.block_requests(leader, rolled_back);
    cluster.unblock_link(deposed, rolled_back);
    cluster.start_node(rolled_back).await.unwrap();
    wait_until("the step-down", || cluster.groups[&deposed].get_status().leading_term.is_none()).await;

    cluster.unblock_requests();
    cluster.assert_replicated(&committed).await;
    assert!(lost.await.is_err());
}

#[tokio::test]
async fn restarted_member_waits_for_both_peers_unless_forced() {
    let mut cluster = Cluster::start(3).await;
    let mut committed = cluster.commit_entries(5).await;
    cluster.assert_replicated(&committed).await;
    cluster.stop_all().await;
    let groups = [cluster.start_node(1).await.unwrap(), cluster.start_node(2).await.unwrap()];
    for group in &groups {
        wait_until("the awaited peer", || group.get_status().awaited_peers == to_node_ids(&[3])).await;
    }
    cluster.assert_no_leader().await;
    groups.iter().for_each(|group| group.force_rejoin());
    committed.extend(cluster.commit_entries(5).await);
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn corrupt_log_is_recovered_from_peers() {
    let mut cluster = Cluster::start(3).await;
    let mut committed = cluster.commit_entries(50).await;
    for (node, is_tail) in [(1, true), (2, false)] {
        cluster.assert_replicated(&committed).await;
        cluster.stop_node(node).await;
        let segments = cluster.list_files(node, "wal");
        let path = if is_tail { segments.last() } else { segments.first() }.unwrap();
        let mut bytes = fs::read(path).unwrap();
        let offset = bytes.iter().rposition(|byte| *byte != 0).unwrap();
        bytes[offset] ^= 0xff;
        fs::write(path, bytes).unwrap();
        cluster.start_node(node).await.unwrap();
        committed.extend(cluster.commit_entries(5).await);
    }
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn a_sole_member_keeps_its_corrupt_log_while_it_is_being_replaced() {
    let mut cluster = Cluster::start(1).await;
    cluster.commit_entries(50).await;
    cluster.stop_node(1).await;
    let segments = cluster.list_files(1, "wal");
    let mut bytes = fs::read(&segments[0]).unwrap();
    *bytes.iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 0xff;
    fs::write(&segments[0], &bytes).unwrap();
    cluster.former_members = std::mem::replace(&mut cluster.members, vec![2]);
    let error = cluster.start_node(1).await.err().expect("the member started").to_string();
    assert!(error.contains("repair the file"), "{error}");
    assert_eq!((cluster.list_files(1, "wal"), fs::read(&segments[0]).unwrap()), (segments, bytes));
}

#[tokio::test]
async fn locked_and_foreign_directories_are_refused() {
    let mut cluster = Cluster::start(1).await;
    let committed = cluster.commit_entries(1).await;
    let error = cluster.start_node(1).await.err().unwrap().to_string();
    assert!(error.contains("cannot lock the directory"), "{error}");
    cluster.stop_all().await;
    cluster.deployment_id = "other";
    let error = cluster.start_node(1).await.err().unwrap().to_string();
    assert!(error.contains(r#"belong to group coordinator of deployment "test""#), "{error}");
    cluster.deployment_id = "test";
    cluster.start_members().await;
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn leader_with_an_unwritable_disk_steps_down_and_resumes_later() {
    let mut cluster = Cluster::start(3).await;
    cluster.assert_replicated(&cluster.commit_entries(1).await).await;
    let leader = cluster.wait_for_leader().await.leader.0;
    let mark_path = cluster.fail_next_segment(leader);
    let mut committed = cluster.commit_entries(50).await;
    wait_until("the error", || cluster.groups[&leader].get_status().storage_error.is_some()).await;
    wait_until("another leader", || cluster.find_leading_term().is_some_and(|term| term.leader != NodeId(leader)))
        .await;
    wait_until("the step-down", || cluster.groups[&leader].get_status().leading_term.is_none()).await;
    committed.extend(cluster.commit_entries(5).await);

    fs::remove_file(mark_path).unwrap();
    wait_until("the recovery", || cluster.groups[&leader].get_status().storage_error.is_none()).await;
    cluster.assert_replicated(&committed).await;
    cluster.stop_all().await;
    cluster.start_members().await;
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn reading_an_entry_that_the_group_has_replaced_fails() {
    let mut cluster = Cluster::start(1).await;
    cluster.commit_entries(1).await;
    cluster.stop_all().await;
    cluster.back_up_disk(1);
    cluster.start_members().await;
    cluster.commit_entries(1).await;
    // The second restart makes the lost entry's term higher than that of its replacement.
    cluster.stop_all().await;
    cluster.start_members().await;
    let (lost, _) = cluster.commit_entries(1).await[0];
    cluster.stop_all().await;
    cluster.roll_back_disk(1);

    cluster.known_committed = Some(lost);
    let group = cluster.start_node(1).await.unwrap();
    wait_until("the refusal", || group.get_status().storage_error.is_some()).await;
    cluster.stop_all().await;

    cluster.known_committed = None;
    let group = cluster.start_node(1).await.unwrap();
    cluster.commit_entries(5).await;
    assert!(matches!(group.read_entries(lost.index, lost).await, Err(Error::Diverged { .. })));
}
