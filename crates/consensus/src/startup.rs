//! Collects the reports that a starting replica needs, and applies the rule of [`crate::rejoin`] to them.
//!
//! The first entry is a function of the first members alone. So whichever replicas write it, they start one group, and
//! Raft elects its leader. A replica writes it only if it cannot have forgotten an earlier one: because it is a founder, or
//! because the reports show that the group has no entry.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_repr::{LogPosition, NodeId, planted};
use tidemark_runtime::timing::{BACKGROUND_INTERVAL, RETRY_INTERVAL, WARNING_INTERVAL};
use tokio::time::{Instant, sleep};

use crate::raft::copy_unwritable_log;
use crate::rejoin::{
    Decision, Members, Report, Reports, decide_rejoin, find_unreported_nodes, get_floor, get_highest_term,
    is_covered_by_exclusion,
};
use crate::replica::{Replica, get_excluded_position};
use crate::transport::{Request, Response};
use crate::wal::{Body, LogEntry, Membership, Vote};
use crate::{Result, Term};

/// The result of [`rejoin_group`].
pub struct Rejoin {
    /// Whether this replica has created the group, and campaigns at once.
    pub is_creator: bool,
    /// The nodes that have recorded this process as the current one, or will before their readmission.
    pub informed_nodes: BTreeSet<NodeId>,
}

/// Waits until the replica may run Raft.
pub async fn rejoin_group(replica: &Replica) -> Result<Rejoin> {
    if planted::is_active("stale-disk-vote") && replica.build_report().last.is_some() {
        return Ok(Rejoin { is_creator: false, informed_nodes: [replica.node_id].into() });
    }
    if let Some(members) = &replica.founding_members
        && replica.build_report().last.is_none()
    {
        return found_group(replica, members).await;
    }
    let mut warning_time = Instant::now() + WARNING_INTERVAL;
    let mut must_raise_number = replica.options.has_variable_voters;
    loop {
        let members = replica.members.lock().clone();
        let incarnation = replica.transport.incarnations.get_own();
        let (decision, reports) = collect_reports(replica, &members, || Request::Announce).await;
        let is_forced = replica.is_rejoin_forced.load(Ordering::Relaxed);
        if let Some(floor) = get_floor(&reports).filter(|_| decision == Decision::Rejoin || is_forced)
            && std::mem::take(&mut must_raise_number)
        {
            replica.transport.incarnations.raise_own_number(floor.index + 1);
        }
        if replica.transport.incarnations.get_own() != incarnation {
            continue;
        }
        let excluded = replica.exclusion.lock().as_ref().map(|exclusion| exclusion.node);
        let creator = members.target.iter().copied().find(|member| Some(*member) != excluded);
        let may_create = replica.may_initialize.load(Ordering::Relaxed) && creator == Some(replica.node_id);
        let is_creator = decision == Decision::Uninitialized && may_create;
        let awaited_peers = if let Decision::Wait(peers) = &decision { peers.clone() } else { Vec::new() };
        let loss = describe_lost_entries(replica, &reports).filter(|_| awaited_peers.is_empty() || is_forced);
        if loss.is_none() && (is_creator || decision == Decision::Rejoin || is_forced) {
            if !awaited_peers.is_empty() {
                tracing::warn!(group = %replica.id, peers = ?awaited_peers, "forced rejoin without these peers");
            }
            replica.has_rejoined.set(()).ok();
            adopt_reports(replica, &reports).await?;
            if is_creator {
                create_group(replica, &members.target).await?;
            }
            replica.update_status(|status| status.awaited_peers.clear());
            let removed =
                members.list_nodes().filter(|node| members.has_variable_voters && !awaited_peers.contains(node));
            return Ok(Rejoin { is_creator, informed_nodes: reports.into_keys().chain(removed).collect() });
        }
        if Instant::now() >= warning_time {
            match &loss {
                Some(loss) => tracing::error!(group = %replica.id, "{loss}"),
                None => tracing::warn!(group = %replica.id, ?decision, "the replica cannot rejoin yet"),
            }
            warning_time = Instant::now() + WARNING_INTERVAL;
        }
        replica.update_status(|status| (status.awaited_peers, status.storage_error) = (awaited_peers, loss));
        sleep(RETRY_INTERVAL).await;
    }
}

/// Starts a founder, which needs no report.
async fn found_group(replica: &Replica, members: &[NodeId]) -> Result<Rejoin> {
    replica.has_rejoined.set(()).ok();
    create_group(replica, members).await?;
    let is_creator = members.first() == Some(&replica.node_id);
    if is_creator {
        // An election before the peers have opened their replicas would fail, and cost an election timeout.
        let peers = members.iter().filter(|member| **member != replica.node_id);
        let mut answers: FuturesUnordered<_> = peers.map(|peer| wait_for_replica(replica, *peer)).collect();
        let majority = answers.by_ref().take(members.len() / 2).count();
        tokio::time::timeout(replica.options.election_timeout, majority).await.ok();
    }
    Ok(Rejoin { is_creator, informed_nodes: [replica.node_id].into() })
}

/// Waits until `peer` has opened its replica, and this process is announced there.
async fn wait_for_replica(replica: &Replica, peer: NodeId) {
    while replica.call_peer(peer, Request::Announce).await.is_err() {
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns the last entry that `replica` or a reporter with unreadable files knows to be committed.
fn get_required_position(replica: &Replica, reports: &Reports) -> Option<LogPosition> {
    reports.values().filter_map(|report| report.unreadable_through).max().max(replica.get_known_committed())
}

/// Returns the error of a group in whose `reports` an entry is missing that is known to be committed.
fn describe_lost_entries(replica: &Replica, reports: &Reports) -> Option<String> {
    let last = get_floor(reports);
    let committed = get_required_position(replica, reports).filter(|committed| last < Some(*committed))?;
    Some(format!(
        "{} is behind its cuts: they cover {} entries, and the most recent replica has {}; start one of its \
         workers on a current data directory, or restore a backup into a new deployment",
        replica.id,
        committed.index + 1,
        last.map_or(0, |last| last.index + 1)
    ))
}

/// Asks each relevant peer once, and returns as soon as the reports suffice.
async fn collect_reports(replica: &Replica, members: &Members, build_request: fn() -> Request) -> (Decision, Reports) {
    let exclusion = replica.exclusion.lock().clone();
    let remaining = exclusion.iter().flat_map(|exclusion| exclusion.remaining.iter().copied());
    let relevant_nodes: Vec<_> = members.list_nodes().chain(remaining).collect();
    let mut reports = Reports::new();
    let mut asked_peers = BTreeSet::new();
    let mut calls = FuturesUnordered::new();
    let first_incarnation = replica.transport.incarnations.get_own();
    loop {
        // Built anew, because a reporter may have been superseded meanwhile.
        reports.insert(replica.node_id, replica.build_report());
        let decision = decide_rejoin(replica.node_id, members, &reports);
        let Decision::Wait(awaited) = &decision else { return (decision, reports) };
        // The caller announces the raised incarnation at once, instead of waiting for an unreachable peer.
        if replica.transport.incarnations.get_own() != first_incarnation {
            return (decision, reports);
        }
        if let Some(exclusion) = &exclusion
            && is_covered_by_exclusion(exclusion, awaited, &reports)
            && let floor = get_floor(&reports)
            && floor >= replica.known_committed.max(get_excluded_position(exclusion))
            // Otherwise the excluded node may have a first entry with other voters.
            && (floor.is_some() || members.former.is_empty())
        {
            let term = Some(Term { number: exclusion.min_term, leader: NodeId(0) });
            reports.insert(exclusion.node, Report { term, ..Report::default() });
            return (if floor.is_some() { Decision::Rejoin } else { Decision::Uninitialized }, reports);
        }
        for peer in find_unreported_nodes(&relevant_nodes, &reports) {
            if asked_peers.insert(peer) {
                calls.push(async move { (peer, replica.call_peer(peer, build_request()).await) });
            }
        }
        match calls.next().await {
            Some((peer, Ok(Response::Report(report)))) => _ = reports.insert(peer, report),
            Some((peer, _)) if !replica.has_rejoined.initialized() => {
                let incarnation = replica.transport.incarnations.get_own();
                let offered = replica.offered_reports.lock().find_report(peer, replica.node_id, incarnation);
                reports.extend(offered.map(|report| (peer, report)));
            }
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
/// this one has if it has adopted the term of an earlier, lost attempt. The entry is durable before any later vote or entry.
async fn create_group(replica: &Replica, members: &[NodeId]) -> Result<()> {
    tracing::info!(group = %replica.id, ?members, "creating the group");
    let voter_sets = vec![members.iter().copied().collect()];
    let body = Body::Membership(Membership { voter_sets, learners: BTreeSet::new() });
    let position = LogPosition { term: 0, leader: members[0], index: 0 };
    Ok(replica.wal.append_entries(vec![LogEntry { position, body }], || ()).await?)
}

pub fn has_reached_floor(replica: &Replica) -> bool {
    let last = replica.wal.lock_index().get_last();
    last.is_some() && last >= *replica.floor.lock()
}

/// Repeats the rejoin query while the log is below the floor, which can name an uncommitted entry of one peer and then
/// blocks all other candidates.
///
/// If that peer has lost the entry, the floor falls. If it cannot write, its entries are copied. If it does not answer, it
/// is awaited as in a rejoin, until an exclusion or an override.
pub async fn refresh_floor(replica: &Replica) -> anyhow::Result<()> {
    let lacks_leader = || replica.liveness.lock().may_campaign(Instant::now()) && !has_reached_floor(replica);
    let (mut awaited_peers, mut forced_peers) = (Vec::new(), Vec::new());
    loop {
        sleep(BACKGROUND_INTERVAL).await;
        let previous_peers = std::mem::take(&mut awaited_peers);
        // An override applies to the peers that were awaited when it was given, and ends with that wait.
        if replica.is_rejoin_forced.swap(false, Ordering::Relaxed) || previous_peers.is_empty() {
            forced_peers.clone_from(&previous_peers);
        }
        if !has_reached_floor(replica) {
            let members = replica.members.lock().clone();
            let (decision, reports) = collect_reports(replica, &members, || Request::GetReport).await;
            match decision {
                Decision::Rejoin => lower_floor(replica, &reports),
                Decision::Wait(peers) if peers.iter().all(|peer| forced_peers.contains(peer)) => {
                    tracing::warn!(group = %replica.id, ?peers, "forced rejoin without these peers");
                    lower_floor(replica, &reports);
                }
                Decision::Wait(peers) if lacks_leader() => awaited_peers = peers,
                Decision::Wait(_) | Decision::Uninitialized => {}
            }
            let floor = *replica.floor.lock();
            let holders = reports.iter().filter(|(node, report)| **node != replica.node_id && report.last >= floor);
            for (&holder, _) in holders {
                if lacks_leader()
                    && let Err(error) = copy_unwritable_log(replica, holder).await
                {
                    tracing::warn!(group = %replica.id, %holder, "cannot copy the entries of a peer: {error:#}");
                }
            }
        }
        if !awaited_peers.is_empty() && awaited_peers != previous_peers {
            tracing::warn!(group = %replica.id, ?awaited_peers, "the replica lacks reported entries, and has no leader");
        }
        replica.update_status(|status| status.awaited_peers.clone_from(&awaited_peers));
    }
}

fn lower_floor(replica: &Replica, reports: &Reports) {
    let mut floor = replica.floor.lock();
    *floor = get_floor(reports).min(*floor).max(get_required_position(replica, reports));
}

/// Announces this process to the voters that its rejoin did not wait for, as a new member or by an override.
pub async fn announce_to_voters(replica: &Replica, mut informed_nodes: BTreeSet<NodeId>) -> anyhow::Result<()> {
    loop {
        let voters = replica.status.borrow().voters.clone();
        for voter in voters {
            if !informed_nodes.contains(&voter) {
                let result = replica.call_peer(voter, Request::Announce).await;
                informed_nodes.extend(result.is_ok().then_some(voter));
            }
        }
        sleep(BACKGROUND_INTERVAL).await;
    }
}
