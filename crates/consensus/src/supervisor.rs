//! The background task of a replica: it rejoins the peers, starts Raft, and then keeps the status,
//! the membership and the compaction of the log up to date until the replica is closed.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EmptyNode, LogIdOptionExt};
use tidemark_repr::NodeId;
use tidemark_runtime::timing::{MAINTENANCE_INTERVAL, sleep_until_tick};

use crate::Term;
use crate::compaction::{compact_log, reclaim_disk_space};
use crate::raft::{Raft, RaftMetrics, start_raft, to_position, to_term};
use crate::readmission::{Agreement, list_stable_voters};
use crate::replica::Replica;
use crate::startup::{Rejoin, announce_to_voters, has_reached_floor, refresh_floor, rejoin_group};
use crate::succession::choose_successor;
use crate::unreadable::discard_unreadable_entries;

/// Runs `replica` until it is closed, and then releases its directory.
pub async fn supervise_replica(replica: Arc<Replica>) {
    if let Ok(Err(error)) = replica.run_until_closed(run_replica(&replica)).await {
        replica.fail(format!("{error:#}"));
    }
    replica.update_status(|status| (status.leader, status.leading_term) = (None, None));
    // The log closes first, because the Raft core may be waiting for a write that cannot succeed.
    replica.wal.close();
    if let Some(raft) = replica.raft.send_replace(None) {
        raft.shutdown().await.ok();
    }
    let release_directory = move || {
        replica.wal.wait_until_stopped();
        replica.snapshots.close();
        replica.lock_file.unlock().ok();
        replica.is_closed.set(()).ok();
    };
    tidemark_runtime::task::spawn_blocking(release_directory).await.ok();
}

async fn run_replica(replica: &Arc<Replica>) -> anyhow::Result<()> {
    let Rejoin { is_creator, informed_nodes } = tokio::select! {
        rejoin = rejoin_group(replica) => rejoin?,
        never = reclaim_disk_space(replica) => match never {},
    };
    let raft = start_raft(replica).await?;
    replica.raft.send_replace(Some(raft.clone()));
    if is_creator {
        raft.trigger().elect(false).await?;
    }
    tokio::try_join!(
        publish_status(replica, &raft),
        refresh_floor(replica),
        announce_to_voters(replica, informed_nodes),
        follow_advice(replica),
        maintain_membership(replica, &raft),
        compact_log(replica, &raft),
        discard_unreadable_entries(replica),
        reclaim_disk_space(replica).map(|_| Ok(())),
    )?;
    Ok(())
}

async fn publish_status(replica: &Replica, raft: &Raft) -> anyhow::Result<()> {
    let mut server_metrics = raft.server_metrics();
    let mut committed = replica.committed.subscribe();
    let mut snapshots = replica.snapshots.watch_current();
    loop {
        raft.metrics().borrow_watched().running_state.clone()?;
        let metrics = server_metrics.borrow_watched().clone();
        let term = to_term(metrics.vote.leader_id);
        // The metrics are stale while Raft waits for a later vote to reach the disk.
        let is_current = replica.wal.lock_index().vote.is_none_or(|vote| vote.term <= term);
        let is_leader = is_current && metrics.state.is_leader();
        let leader = metrics.current_leader.filter(|_| is_current);
        let committed_term = committed.borrow_and_update().map(Term::from_position);
        let leading_term = (is_leader && committed_term == Some(term)).then_some(term);
        let is_caught_up = has_reached_floor(replica);
        let storage_error = replica.wal.get_error();
        // A leader would try to replicate entries that `reclaim_disk_space` has purged without Raft.
        let purged = replica.wal.lock_index().purged;
        let knows_purge = raft.metrics().borrow_watched().purged.map(to_position) >= purged;
        // Vote requests are checked against the floor, but a sole voter elects itself without one.
        let may_campaign = is_caught_up && knows_purge && storage_error.is_none();
        if raft.runtime_config().is_elect_enabled() != may_campaign {
            raft.runtime_config().elect(may_campaign);
        }
        replica.update_status(|status| {
            if leader.is_some() && status.leader != leader {
                tracing::info!(group = %replica.id, ?term, "new leader");
                metrics::counter!("tidemark_raft_leader_changes_total").increment(1);
            }
            status.leader = leader;
            status.leading_term = leading_term;
            status.voters = metrics.membership_config.voter_ids().collect();
            status.is_caught_up |= is_caught_up;
            status.snapshot = replica.snapshots.get_position();
            status.storage_error = storage_error
                .or_else(|| replica.snapshots.get_error())
                .or_else(|| replica.get_failed_read().map(|read| read.cause));
        });
        tokio::select! {
            result = server_metrics.changed() => if result.is_err() {
                raft.metrics().borrow_watched().running_state.clone()?;
                anyhow::bail!("the Raft core has terminated");
            },
            _ = committed.changed(), if is_leader && leading_term.is_none() => {}
            _ = snapshots.changed() => {}
            () = sleep_until_tick(MAINTENANCE_INTERVAL) => {}
        }
    }
}

/// On the leader, moves the membership toward the target and gives up leadership on a failing disk.
async fn maintain_membership(replica: &Replica, raft: &Raft) -> anyhow::Result<()> {
    let (mut previous_applied, mut agreement) = (None, Agreement::default());
    loop {
        sleep_until_tick(MAINTENANCE_INTERVAL).await;
        let Some(term) = replica.status.borrow().leading_term else { continue };
        let metrics = raft.metrics().borrow_watched().clone();
        // A learner that holds what was committed one interval ago has caught up.
        let required = std::mem::replace(&mut previous_applied, metrics.last_applied);
        let choice = replica.voter_choice.lock().clone().filter(|choice| {
            choice.term == term && choice.previous_voters == metrics.membership_config.voter_ids().collect()
        });
        let members = match replica.options.has_variable_voters {
            true => choice.iter().flat_map(|choice| choice.voters.clone()).collect(),
            false => replica.members.lock().target.iter().copied().collect(),
        };
        if replica.wal.get_error().is_some() || replica.wal.is_unwritable() && has_faster_follower(&metrics) {
            if let Some(successor) = find_successor(&metrics) {
                raft.trigger().transfer_leader(successor).await?;
            }
            continue;
        }
        // A joint membership with this target has had its agreement. Its completion must not wait for a failed voter.
        let is_promoted = metrics.membership_config.membership().get_joint_config().last() == Some(&members);
        let readmission =
            choice.filter(|choice| !is_promoted && !choice.voters.is_subset(&list_stable_voters(replica)));
        let change = plan_membership_change(&metrics, members, required.next_index());
        // A learner that has missed this leader's announcement needs the incarnations before it can catch up.
        match readmission.filter(|_| matches!(change, None | Some(ChangeMembers::ReplaceAllVoters(_)))) {
            Some(choice) if !agreement.prepare_promotion(replica, &choice).await => continue,
            Some(_) => {}
            None => agreement = Agreement::default(),
        }
        if let Some(change) = change {
            tracing::info!(group = %replica.id, ?change, "changing the membership");
            if let Err(error) = raft.change_membership(change, false).await {
                tracing::warn!(group = %replica.id, %error, "the membership change failed; retrying");
            }
        }
    }
}

/// On the leader, hands over when the followers' advice calls for it.
async fn follow_advice(replica: &Replica) -> anyhow::Result<()> {
    loop {
        sleep_until_tick(MAINTENANCE_INTERVAL).await;
        let advice = std::mem::take(&mut *replica.advice.lock());
        let successor = choose_successor(&replica.status.borrow().voters, &advice);
        if let Some(successor) = successor {
            let result = replica.transfer_leadership(successor).await;
            tracing::warn!(group = %replica.id, %successor, ?advice, ?result, "yielding the leadership");
        }
    }
}

/// Returns whether another voter has fsynced more entries than this leader. If all disks are slow, a handover gains nothing.
fn has_faster_follower(metrics: &RaftMetrics) -> bool {
    let find_matched = |node| *metrics.replication.as_ref()?.get(&node)?;
    find_successor(metrics).and_then(find_matched) > find_matched(metrics.id)
}

/// Returns the other voter with the most advanced log.
fn find_successor(metrics: &RaftMetrics) -> Option<NodeId> {
    let replication = metrics.replication.as_ref()?;
    let voters = metrics.membership_config.voter_ids().filter(|voter| *voter != metrics.id);
    voters.max_by_key(|voter| replication.get(voter).copied().flatten())
}

/// Returns the next step toward the voters `members`. A new voter needs `required_entry_count`
/// entries first.
fn plan_membership_change(
    metrics: &RaftMetrics,
    members: BTreeSet<NodeId>,
    required_entry_count: u64,
) -> Option<ChangeMembers<NodeId, EmptyNode>> {
    let current = metrics.membership_config.membership();
    let replication = metrics.replication.as_ref()?;
    let nodes: BTreeSet<_> = current.nodes().map(|(node, _)| *node).collect();
    let obsolete_learners: BTreeSet<_> = current.non_write_voter_ids().filter(|node| !members.contains(node)).collect();
    let is_caught_up =
        |learner| replication.get(&learner).copied().flatten().next_index() >= required_entry_count.max(1);
    if members.is_empty() {
        None
    } else if !obsolete_learners.is_empty() {
        Some(ChangeMembers::RemoveNodes(obsolete_learners))
    } else if !members.is_subset(&nodes) {
        Some(ChangeMembers::AddNodes(members.difference(&nodes).map(|node| (*node, EmptyNode {})).collect()))
    } else if current.get_joint_config()[..] != [members.clone()] && current.non_write_voter_ids().all(is_caught_up) {
        Some(ChangeMembers::ReplaceAllVoters(members))
    } else {
        None
    }
}
