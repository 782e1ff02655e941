//! Initialization, appends, failover and membership.

use bytes::Bytes;
use tidemark_consensus::{Error, MAX_ENTRY_BYTES, Term};
use tidemark_repr::NodeId;

use crate::cluster::{Cluster, run_with_timeout, sleep_briefly, to_node_ids, wait_for_value, wait_until};

#[tokio::test]
async fn restart_of_all_members_keeps_entries_and_starts_a_new_term() {
    for member_count in [1, 3] {
        let mut cluster = Cluster::start(member_count).await;
        let committed = cluster.commit_entries(50).await;
        let old_term = cluster.wait_for_leader().await;
        cluster.stop_all().await;
        cluster.start_members().await;
        let term = cluster.wait_for_leader().await;
        assert!(term.to_u64() > old_term.to_u64());
        assert!(cluster.groups[&term.leader.0].get_committed() > Some(committed[49].0));
        cluster.assert_replicated(&committed).await;
    }
}

#[tokio::test]
async fn group_is_created_only_on_request() {
    let mut cluster = Cluster::new(3);
    cluster.may_initialize = false;
    cluster.start_members().await;
    cluster.assert_no_leader().await;
    cluster.stop_node(1).await;
    cluster.may_initialize = true;
    cluster.start_node(1).await.unwrap();
    cluster.assert_replicated(&cluster.commit_entries(1).await).await;
}

#[tokio::test]
async fn appends_keep_call_order_and_are_fenced_by_term() {
    let cluster = Cluster::start(1).await;
    let (term, group) = (cluster.wait_for_leader().await, &cluster.groups[&1]);
    let appends = (0..500).map(|_| group.append(term, Bytes::new()));
    let positions = futures::future::try_join_all(appends).await.unwrap();
    assert!(positions.is_sorted());
    let other_term = Term { number: term.number + 1, ..term };
    assert!(matches!(group.append(other_term, Bytes::new()).await, Err(Error::NotLeader { .. })));
    let oversized = vec![0; MAX_ENTRY_BYTES as usize + 1].into();
    assert!(matches!(group.append(term, oversized).await, Err(Error::EntryTooLarge { .. })));
    group.close().await;
    assert!(group.append(term, Bytes::new()).await.is_err());
    assert_eq!(group.get_status().leading_term, None);
}

#[tokio::test]
async fn followers_take_over_from_a_stopped_leader() {
    let mut cluster = Cluster::start(3).await;
    let mut committed = cluster.commit_entries(20).await;
    cluster.assert_replicated(&committed).await;
    let leader = cluster.wait_for_leader().await.leader.0;
    cluster.stop_node(leader).await;
    committed.extend(cluster.commit_entries(20).await);
    cluster.start_node(leader).await.unwrap();
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn isolated_leader_neither_commits_nor_confirms() {
    let mut cluster = Cluster::new(3);
    cluster.options.pending_bytes = 1000;
    cluster.start_members().await;
    let mut committed = cluster.commit_entries(5).await;
    // A member that has not rejoined yet would wait for the isolated leader's report.
    cluster.assert_replicated(&committed).await;
    let old_term = cluster.wait_for_leader().await;
    let old_leader = &cluster.groups[&old_term.leader.0];
    cluster.isolate_node(old_term.leader.0);
    let lost = old_leader.append(old_term, vec![0; 800].into());
    let refused = old_leader.append(old_term, vec![0; 800].into()).await;
    assert!(matches!(refused, Err(Error::Overloaded { .. } | Error::NotLeader { .. })));

    wait_until("a new leader", || cluster.find_leading_term() > Some(old_term)).await;
    committed.extend(cluster.commit_entries(5).await);
    assert!(old_leader.confirm_committed().await.is_err());
    cluster.unblock_requests();
    cluster.assert_replicated(&committed).await;
    assert!(run_with_timeout("the lost append", lost).await.is_err());

    let confirming = async {
        loop {
            match old_leader.confirm_committed().await {
                Ok(position) => break position,
                Err(_) => sleep_briefly().await,
            }
        }
    };
    assert!(run_with_timeout("a confirmation", confirming).await >= committed[9].0);
}

#[tokio::test]
async fn leadership_is_transferred_to_the_target() {
    let cluster = Cluster::start(3).await;
    let committed = cluster.commit_entries(5).await;
    cluster.assert_replicated(&committed).await;
    let [target, _] = cluster.get_followers(cluster.wait_for_leader().await);
    let transferring = async {
        while let term = cluster.wait_for_leader().await
            && term.leader.0 != target
        {
            cluster.groups[&term.leader.0].transfer_leadership(NodeId(target)).await.ok();
            wait_for_value("a new term", || cluster.find_leading_term().filter(|new| *new > term)).await;
        }
    };
    run_with_timeout("the transfer", transferring).await;
    assert!(cluster.groups[&target].get_committed() > Some(committed[4].0));
}

#[tokio::test]
async fn leadership_goes_only_to_a_follower_that_holds_the_committed_entries() {
    let cluster = Cluster::start(3).await;
    cluster.assert_replicated(&cluster.commit_entries(5).await).await;
    let [isolated, connected] = cluster.get_followers(cluster.wait_for_leader().await);
    cluster.isolate_node(isolated);
    cluster.commit_entries(1).await;
    let leader = cluster.wait_for_leader().await.leader.0;
    assert!(cluster.groups[&leader].transfer_leadership(NodeId(isolated)).await.is_err());

    let requesting = async {
        while cluster.wait_for_leader().await.leader.0 != connected {
            cluster.groups[&connected].request_leadership();
            sleep_briefly().await;
        }
    };
    run_with_timeout("the requested transfer", requesting).await;
}

#[tokio::test]
async fn dead_member_is_replaced() {
    let mut cluster = Cluster::start(3).await;
    let mut committed = cluster.commit_entries(30).await;
    cluster.assert_replicated(&committed).await;
    cluster.stop_node(1).await;
    cluster.set_members(&[4, 2, 3]);
    let replacement = cluster.start_node(4).await.unwrap();
    wait_until("the new voters", || replacement.get_status().voters == to_node_ids(&[2, 3, 4])).await;
    committed.extend(cluster.commit_entries(5).await);

    // The restart needs no report from the dead member, and the replacement is part of the quorum.
    cluster.stop_all().await;
    cluster.start_members().await;
    cluster.assert_replicated(&cluster.commit_entries(1).await).await;
    cluster.stop_node(2).await;
    committed.extend(cluster.commit_entries(5).await);
    cluster.assert_replicated(&committed).await;
}

#[tokio::test]
async fn group_of_one_grows_and_removes_its_leader() {
    let mut cluster = Cluster::start(1).await;
    let mut committed = cluster.commit_entries(10).await;
    for members in [[1, 2, 3], [2, 3, 4]] {
        cluster.set_members(&members);
        for node in members {
            if !cluster.groups.contains_key(&node) {
                cluster.start_node(node).await.unwrap();
            }
        }
        let has_members = |node| cluster.groups[node].get_status().voters == to_node_ids(&members);
        wait_until("the new voters", || members.iter().all(has_members)).await;
    }
    wait_until("another leader", || cluster.find_leading_term().is_some_and(|term| term.leader.0 != 1)).await;
    cluster.stop_node(1).await;
    committed.extend(cluster.commit_entries(5).await);
    cluster.assert_replicated(&committed).await;
}
