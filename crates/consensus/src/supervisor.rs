//! The background task of a replica: it rejoins the peers, starts Raft, and then keeps the status,
//! the membership and the compaction of the log up to date until the replica is closed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EmptyNode, LogIdOptionExt};
use tidemark_repr::{LogPosition, NodeId, planted};
use tokio::time::{Instant, sleep};

use crate::raft::{Raft, RaftMetrics, start_raft, to_position, to_term};
use crate::rejoin::{Decision, Reports, decide_rejoin, find_unreported_nodes, get_floor, get_highest_term};
use crate::replica::{Replica, run_blocking};
use crate::transport::{Request, Response};
use crate::wal::{Body, LogEntry, Membership, Vote};
use crate::{Result, Term};

const REPORT_INTERVAL: Duration = Duration::from_millis(25);
const REJOIN_WARNING_INTERVAL: Duration = Duration::from_secs(5);
const FLOOR_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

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
    tokio::task::spawn_blocking(release_directory).await.ok();
}

async fn run_replica(replica: &Arc<Replica>) -> anyhow::Result<()> {
    let is_creator = rejoin_group(replica).await?;
    let raft = start_raft(replica).await?;
    replica.raft.send_replace(Some(raft.clone()));
    if is_creator {
        raft.trigger().elect(false).await?;
    }
    tokio::try_join!(
        publish_status(replica, &raft),
        refresh_floor(replica),
        maintain_membership(replica, &raft),
        compact_log(replica, &raft),
    )?;
    Ok(())
}

/// Applies the rule of [`crate::rejoin`]. Returns whether this replica has created the group.
async fn rejoin_group(replica: &Replica) -> Result<bool> {
    if planted::is_active("stale-disk-vote") && replica.build_report().last.is_some() {
        return Ok(false);
    }
    let mut warning_time = Instant::now() + REJOIN_WARNING_INTERVAL;
    loop {
        let members = replica.members.lock().clone();
        let (decision, reports) = collect_reports(replica, &members).await;
        let may_create = replica.may_initialize && members.first() == Some(&replica.node_id);
        let is_creator = decision == Decision::Uninitialized && may_create;
        if is_creator || decision == Decision::Rejoin || replica.is_rejoin_forced.initialized() {
            if let Decision::Wait(peers) = &decision {
                tracing::warn!(group = %replica.id, ?peers, "forced rejoin without these peers");
            }
            adopt_reports(replica, &reports).await?;
            if is_creator {
                create_group(replica, &members).await?;
            }
            replica.update_status(|status| status.awaited_peers.clear());
            return Ok(is_creator);
        }
        if Instant::now() >= warning_time {
            tracing::warn!(group = %replica.id, ?decision, "the replica cannot rejoin yet");
            warning_time = Instant::now() + REJOIN_WARNING_INTERVAL;
        }
        let peers = if let Decision::Wait(peers) = decision { peers } else { Vec::new() };
        replica.update_status(|status| status.awaited_peers = peers);
        sleep(REPORT_INTERVAL).await;
    }
}

/// Asks each relevant peer once, and returns as soon as the reports suffice.
async fn collect_reports(replica: &Replica, members: &[NodeId]) -> (Decision, Reports) {
    let mut reports = Reports::from([(replica.node_id, replica.build_report())]);
    let mut asked_peers = BTreeSet::new();
    let mut calls = FuturesUnordered::new();
    loop {
        let decision = decide_rejoin(replica.node_id, members, &reports);
        if !matches!(decision, Decision::Wait(_)) {
            return (decision, reports);
        }
        for peer in find_unreported_nodes(members, &reports) {
            if asked_peers.insert(peer) {
                calls.push(async move { (peer, replica.call_peer(peer, Request::GetReport).await) });
            }
        }
        match calls.next().await {
            Some((peer, Ok(Response::Report(report)))) => _ = reports.insert(peer, report),
            Some(_) => {}
            None => return (decision, reports),
        }
    }
}

async fn adopt_reports(replica: &Replica, reports: &Reports) -> Result<()> {
    *replica.floor.lock() = get_floor(reports);
    let stored_term = replica.wal.lock_index().vote.map(|vote| vote.term);
    if let Some(term) = get_highest_term(reports).filter(|term| Some(*term) > stored_term) {
        replica.wal.save_vote(Vote { term, is_committed: false }).await?;
    }
    Ok(())
}

/// Writes the first entry. `openraft`'s own initialization refuses a replica that has a vote, which
/// this one has if it has adopted the term of an earlier, lost attempt.
async fn create_group(replica: &Replica, members: &[NodeId]) -> Result<()> {
    tracing::info!(group = %replica.id, ?members, "creating the group");
    let voter_sets = vec![members.iter().copied().collect()];
    let body = Body::Membership(Membership { voter_sets, learners: BTreeSet::new() });
    let position = LogPosition { term: 0, leader: replica.node_id, index: 0 };
    replica.wal.append_entries(vec![LogEntry { position, body }], || ()).await?;
    Ok(replica.wal.flush_records().await?)
}

fn has_reached_floor(replica: &Replica) -> bool {
    let last = replica.wal.lock_index().get_last();
    last.is_some() && last >= *replica.floor.lock()
}

/// Repeats the rejoin query while the log is below the floor. The floor can name an entry that was
/// never fsynced or committed and that its holder has since lost, which would block all elections.
async fn refresh_floor(replica: &Replica) -> anyhow::Result<()> {
    loop {
        sleep(FLOOR_REFRESH_INTERVAL).await;
        let members = replica.members.lock().clone();
        if !has_reached_floor(replica)
            && let (Decision::Rejoin, reports) = collect_reports(replica, &members).await
        {
            let mut floor = replica.floor.lock();
            *floor = get_floor(&reports).min(*floor);
        }
    }
}

async fn publish_status(replica: &Replica, raft: &Raft) -> anyhow::Result<()> {
    let mut server_metrics = raft.server_metrics();
    let mut committed = replica.committed.subscribe();
    let mut snapshots = replica.snapshots.watch_current();
    let mut interval = tokio::time::interval(MAINTENANCE_INTERVAL);
    interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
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
        // Vote requests are checked against the floor, but a sole voter elects itself without one.
        let may_campaign = is_caught_up && storage_error.is_none();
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
            status.storage_error = storage_error.or_else(|| replica.snapshots.get_corruption());
        });
        tokio::select! {
            result = server_metrics.changed() => if result.is_err() {
                raft.metrics().borrow_watched().running_state.clone()?;
                anyhow::bail!("the Raft core has terminated");
            },
            _ = committed.changed(), if is_leader && leading_term.is_none() => {}
            _ = snapshots.changed() => {}
            _ = interval.tick() => {}
        }
    }
}

/// On the leader, moves the membership toward the target and gives up leadership on a failing disk.
async fn maintain_membership(replica: &Replica, raft: &Raft) -> anyhow::Result<()> {
    let mut previous_applied = None;
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        if replica.status.borrow().leading_term.is_none() {
            continue;
        }
        let metrics = raft.metrics().borrow_watched().clone();
        // A learner that holds what was committed one interval ago has caught up.
        let required = std::mem::replace(&mut previous_applied, metrics.last_applied);
        let members = replica.members.lock().iter().copied().collect();
        if replica.wal.get_error().is_some() {
            if let Some(successor) = find_successor(&metrics) {
                raft.trigger().transfer_leader(successor).await?;
            }
        } else if let Some(change) = plan_membership_change(&metrics, members, required.next_index()) {
            tracing::info!(group = %replica.id, ?change, "changing the membership");
            if let Err(error) = raft.change_membership(change, false).await {
                tracing::warn!(group = %replica.id, %error, "the membership change failed; retrying");
            }
        }
    }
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

/// Tells Raft about registered snapshots, purges the log below them and deletes its segments.
async fn compact_log(replica: &Replica, raft: &Raft) -> anyhow::Result<()> {
    let mut compacted_snapshot = None;
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        replica.snapshots.transfers.expire_transfers();
        let snapshot = replica.snapshots.get_position();
        if let Some(position) = snapshot.filter(|_| snapshot != compacted_snapshot) {
            let raft_snapshot = raft.metrics().borrow_watched().snapshot.map(to_position);
            if raft_snapshot < snapshot {
                raft.trigger().snapshot().await?;
                continue;
            }
            let retained_bytes = replica.options.retained_bytes;
            let purge_index = replica.wal.lock_index().find_purge_index(position.index, retained_bytes);
            if let Some(index) = purge_index {
                raft.trigger().purge_log(index).await?;
            }
            compacted_snapshot = snapshot;
        }
        if replica.wal.find_obsolete_segment().is_some() {
            let wal = replica.wal.clone();
            if let Err(error) = run_blocking(move || wal.delete_obsolete_segments()).await {
                tracing::warn!(group = %replica.id, %error, "cannot delete a log segment; retrying");
            }
        }
    }
}
