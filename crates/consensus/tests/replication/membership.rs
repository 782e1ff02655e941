//! One group per log: its creation, and the moves during which the target members are empty.

use tidemark_repr::LogPosition;

use crate::cluster::{Cluster, run_with_timeout, to_node_ids, wait_until};

#[tokio::test]
async fn empty_target_members_get_the_entries_of_the_former_members() {
    for member_count in [1, 3] {
        let mut cluster = Cluster::start(member_count).await;
        let committed = cluster.commit_entries(10).await;
        cluster.assert_replicated(&committed).await;
        cluster.stop_all().await;
        let target: Vec<u32> = (11..11 + member_count).collect();
        cluster.former_members = std::mem::replace(&mut cluster.members, target.clone());
        // `may_initialize` is still set, so only the wait for the former members prevents a second group.
        cluster.start_members().await;
        let (group, expected_peers) = (cluster.groups[&11].clone(), to_node_ids(&cluster.former_members));
        wait_until("the wait for the former members", || group.get_status().awaited_peers == expected_peers).await;
        for node in cluster.former_members.clone() {
            cluster.start_node(node).await.unwrap();
        }
        wait_until("a new leader", || cluster.find_leading_term().is_some_and(|term| term.leader.0 > 10)).await;
        for node in cluster.former_members.clone() {
            cluster.stop_node(node).await;
        }
        cluster.assert_replicated(&committed).await;
    }
}

#[tokio::test]
async fn a_majority_of_founders_starts_the_group_that_the_first_member_joins() {
    let mut cluster = Cluster::new(3);
    cluster.is_founder = true;
    cluster.isolate_node(1);
    cluster.start_members().await;
    let mut committed = cluster.commit_entries(5).await;
    cluster.unblock_requests();
    cluster.assert_replicated(&committed).await;
    cluster.stop_node(3).await;
    committed.extend(cluster.commit_entries(5).await);
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn a_replica_keeps_its_committed_entries_against_the_leader_of_another_group() {
    let mut cluster = Cluster::start(1).await;
    let committed = cluster.commit_entries(5).await;
    // Node 2 creates a second group, in a term that compares greater, and adds node 1 as a learner.
    cluster.members = vec![2];
    let intruder = cluster.start_node(2).await.unwrap();
    wait_until("the second group", || intruder.get_status().leading_term.is_some()).await;
    cluster.commit_entries(10).await;
    intruder.set_members(to_node_ids(&[2, 1]), Vec::new());
    tokio::time::sleep(cluster.options.election_timeout * 4).await;
    let status = cluster.groups[&1].get_status();
    assert_eq!((status.voters, status.storage_error), (to_node_ids(&[1]), None));
    cluster.stop_node(2).await;
    cluster.commit_entries(1).await;
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn only_a_leader_with_a_quorum_confirms_the_committed_target() {
    let mut cluster = Cluster::start(3).await;
    let term = cluster.wait_for_leader().await;
    let (leader, [staying, leaving]) = (cluster.groups[&term.leader.0].clone(), cluster.get_followers(term));
    cluster.former_members = vec![leaving];
    cluster.set_members(&[term.leader.0, staying, 4]);
    assert!(!leader.confirm_members().await.unwrap());
    cluster.start_node(4).await.unwrap();
    let confirmation = async {
        loop {
            let leader = cluster.wait_for_leader().await.leader.0;
            if cluster.groups[&leader].confirm_members().await.unwrap_or(false) {
                return leader;
            }
            crate::cluster::sleep_briefly().await;
        }
    };
    let leader = run_with_timeout("the confirmation", confirmation).await;
    cluster.isolate_node(leader);
    let leader = &cluster.groups[&leader];
    wait_until("the loss of the quorum", || !leader.is_leading_quorum()).await;
    assert!(leader.confirm_members().await.is_err());
}

#[tokio::test]
async fn an_overwritten_entry_is_read_from_its_segment() {
    let mut cluster = Cluster::start(3).await;
    cluster.assert_replicated(&cluster.commit_entries(3).await).await;
    // The entry of an isolated leader is truncated, as a second group could do to a committed one.
    let term = cluster.wait_for_leader().await;
    let group = cluster.groups[&term.leader.0].clone();
    let committed = group.get_committed().unwrap();
    let overwritten = LogPosition { index: committed.index + 1, ..committed };
    cluster.isolate_node(term.leader.0);
    drop(group.append(term, "overwritten".into()));
    run_with_timeout("the local entry", group.read_entries(overwritten.index, overwritten)).await.unwrap();
    wait_until("another leader", || cluster.find_leading_term() > Some(term)).await;
    let later = cluster.commit_entries(3).await;
    cluster.unblock_requests();
    cluster.assert_replicated(&later).await;
    cluster.stop_node(term.leader.0).await;

    let group = cluster.start_node(term.leader.0).await.unwrap();
    let entries = run_with_timeout("the read", group.read_entries(committed.index, overwritten)).await.unwrap();
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.position)), [committed, overwritten]);
    assert_eq!(entries[1].payload, Some("overwritten".into()));
    assert!(group.is_snapshot_requested());
}
