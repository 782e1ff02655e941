//! Restarts after which only a member that cannot lead holds the floor.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use tidemark_repr::NodeId;

use crate::blocked_syncs::block_syncs;
use crate::cluster::{Cluster, to_node_ids, wait_until};

#[tokio::test]
async fn the_entries_of_an_unwritable_member_are_copied_before_an_election() {
    assert_election_after_disk_fault(Cluster::fail_next_segment).await;
}

#[tokio::test]
async fn the_entries_of_a_member_whose_write_blocks_are_copied_before_an_election() {
    assert_election_after_disk_fault(|cluster, node| block_syncs(&cluster.get_directory(node))).await;
}

/// The expected failure of C125: another member should lead while the disk fails.
#[tokio::test]
async fn an_unwritable_member_blocks_the_election_after_an_unfinished_one() {
    let mut cluster = Cluster::new(3);
    let election_timeout = std::mem::replace(&mut cluster.options.election_timeout, Duration::from_secs(2));
    cluster.start_members().await;
    let mut committed = cluster.commit_entries(5).await;
    cluster.assert_replicated(&committed).await;
    let [holder, lagging] = cluster.get_followers(cluster.wait_for_leader().await);
    cluster.stop_node(lagging).await;
    committed.extend(cluster.commit_entries(5).await);
    let emptied = (1..=3).find(|node| ![holder, lagging].contains(node)).unwrap();
    // The holder votes for itself in a later term, in which it cannot win.
    cluster.block_requests(holder, emptied);
    cluster.block_requests(holder, lagging);
    while cluster.groups[&holder].get_status().leader.is_some_and(|leader| leader.0 == emptied) {
        cluster.groups[&emptied].transfer_leadership(NodeId(holder)).await.ok();
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    cluster.stop_all().await;
    cluster.roll_back_disk(emptied);

    cluster.options.election_timeout = election_timeout;
    cluster.start_members().await;
    let fault_path = cluster.fail_next_segment(holder);
    wait_until("the rejoin", || !cluster.groups[&lagging].get_status().voters.is_empty()).await;
    cluster.unblock_requests();
    let term = tokio::time::timeout(Duration::from_secs(5), cluster.wait_for_leader()).await.ok();
    assert_eq!(term, None, "if C125 is fixed, remove it from issues.toml and expect this leader");
    fs::remove_file(fault_path).unwrap();
    committed.extend(cluster.commit_entries(1).await);
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn a_leader_whose_write_blocks_hands_over() {
    let cluster = Cluster::start(3).await;
    let mut committed = cluster.commit_entries(1).await;
    let term = cluster.wait_for_leader().await;
    let marker_path = block_syncs(&cluster.get_directory(term.leader.0));
    let _append = cluster.groups[&term.leader.0].append(term, "unsynced".into());
    wait_until("another leader", || cluster.find_leading_term().is_some_and(|next| next.leader != term.leader)).await;
    committed.extend(cluster.commit_entries(5).await);
    fs::remove_file(marker_path).unwrap();
    cluster.assert_replicated(&committed).await;
}

/// `inject_fault` stops the writes of the floor's holder until the path that it returns is removed.
async fn assert_election_after_disk_fault(inject_fault: fn(&Cluster, u32) -> PathBuf) {
    let mut cluster = Cluster::new(3);
    let election_timeout = std::mem::replace(&mut cluster.options.election_timeout, Duration::from_secs(2));
    cluster.start_members().await;
    let mut committed = cluster.commit_entries(5).await;
    cluster.assert_replicated(&committed).await;
    let old_term = cluster.wait_for_leader().await;
    let diverged = old_term.leader.0;
    cluster.isolate_node(diverged);
    let _appends: Vec<_> = (0..7).map(|_| cluster.groups[&diverged].append(old_term, "uncommitted".into())).collect();
    wait_until("a new leader", || cluster.find_leading_term() > Some(old_term)).await;
    committed.extend(cluster.commit_entries(20).await);
    let holder = cluster.wait_for_leader().await.leader.0;
    let emptied = (1..=3).find(|node| ![diverged, holder].contains(node)).unwrap();
    cluster.isolate_node(holder);
    cluster.stop_all().await;
    cluster.roll_back_disk(emptied);

    cluster.unblock_requests();
    cluster.options.election_timeout = election_timeout;
    cluster.block_requests(holder, diverged);
    cluster.block_requests(holder, emptied);
    cluster.start_members().await;
    let fault_path = inject_fault(&cluster, holder);
    wait_until("the rejoin", || !cluster.groups[&diverged].get_status().voters.is_empty()).await;
    wait_until("the adopted term", || !cluster.list_files(emptied, "wal").is_empty()).await;
    cluster.unblock_requests();
    // The member with conflicting entries must copy the log.
    cluster.block_requests(emptied, holder);
    assert_ne!(cluster.wait_for_leader().await.leader.0, holder);
    // `stop_node` joins the writer thread.
    fs::remove_file(fault_path).unwrap();
    cluster.stop_node(holder).await;
    committed.extend(cluster.commit_entries(1).await);
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn members_below_the_floor_await_its_dead_holder_until_an_override() {
    let mut cluster = Cluster::start(3).await;
    let mut committed = cluster.commit_entries(5).await;
    cluster.assert_replicated(&committed).await;
    cluster.stop_all().await;
    (2..=3).for_each(|node| cluster.back_up_disk(node));
    cluster.start_members().await;
    cluster.assert_replicated(&cluster.commit_entries(1).await).await;
    // With node 3 stopped, a commit shows that node 1 has fsynced the entry.
    cluster.stop_node(3).await;
    cluster.commit_entries(1).await;
    cluster.stop_all().await;
    for node in 2..=3 {
        cluster.roll_back_disk(node);
        cluster.block_requests(1, node);
    }
    cluster.start_members().await;
    let groups = [2, 3].map(|node| cluster.groups[&node].clone());
    wait_until("the rejoins", || groups.iter().all(|group| !group.get_status().voters.is_empty())).await;
    cluster.stop_node(1).await;

    let are_awaited = |nodes: &[u32]| groups.iter().all(|group| group.get_status().awaited_peers == to_node_ids(nodes));
    wait_until("the awaited peer", || are_awaited(&[1])).await;
    cluster.assert_no_leader().await;
    groups.iter().for_each(|group| group.force_rejoin());
    committed.extend(cluster.commit_entries(1).await);
    cluster.assert_replicated(&committed).await;
    wait_until("the end of the wait", || are_awaited(&[])).await;
}
