//! Keeps a log's Raft group in line with its descriptor, and reports the replica's status.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidemark_catalog::metadata::{Metadata, NodeStatus};
use tidemark_consensus::GroupStatus;
use tidemark_protocol::control::LogStatus;
use tidemark_repr::NodeId;
use tidemark_timeline::Backoff;
use tokio::time::{Instant, MissedTickBehavior};

use super::ReplicaContext;
use super::takeover::{Takeover, list_successors};
use crate::worker::list_tables;

/// How often a leader considers handing over, and a follower taking over.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long a successor must have been healthy before the first handover. It doubles with each
/// recent attempt, so a preferred leader that keeps failing causes few interruptions.
const HANDOVER_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(120));

/// Runs until it is aborted.
pub(super) async fn follow_membership(context: Arc<ReplicaContext>) {
    let control = &context.worker.control;
    let mut metadata_updates = control.watch_metadata();
    let mut status_updates = context.group.watch_status();
    let mut recoverable_updates = context.recoverable_timestamp.subscribe();
    let mut handover = Handover { candidate: None, backoff: HANDOVER_BACKOFF, attempted_at: Instant::now() };
    let (mut confirmed_version, mut reported) = (None, None);
    let (mut takeover, mut applied_timestamp) = (Takeover::default(), 0);
    // Unlike a sleep in the loop, an interval is not postponed by frequent changes to the metadata.
    let mut checks = tokio::time::interval(CHECK_INTERVAL);
    checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let metadata = metadata_updates.borrow_and_update().clone();
        let status = status_updates.borrow_and_update().clone();
        if let Some(log) = metadata.logs.get(&context.log) {
            if log.is_initialized {
                context.group.mark_initialized();
            }
            context.group.set_members(log.replicas.clone(), log.retiring.clone());
            let is_pending = !log.retiring.is_empty() && confirmed_version != Some(log.membership_version);
            if is_pending && status.leading_term.is_some() && context.group.confirm_members().await.unwrap_or(false) {
                confirmed_version = Some(log.membership_version);
            }
        }
        context.group.set_exclusion(metadata.find_exclusion(context.log).cloned());
        let awaited_peers = status.awaited_peers.clone();
        let cannot_join = !status.voters.contains(&control.get_node_id()) && context.group.get_write_error().is_some();
        let report = LogStatus {
            log: context.log,
            recoverable_timestamp: *recoverable_updates.borrow_and_update(),
            is_leader: context.group.is_leading_quorum(),
            confirmed_version,
            awaited_peers,
            has_failed: cannot_join || context.group.is_installation_failing(),
        };
        if reported.as_ref() != Some(&report) {
            control.report_log_status(reported.insert(report).clone());
        }
        if let Some(successor) = handover.observe_candidate(find_successor(&context, &metadata, &status)) {
            let result = context.group.transfer_leadership(successor).await;
            tracing::info!(log = %context.log, %successor, ?result, "handing over the leadership");
        }
        tokio::select! {
            Ok(()) = metadata_updates.changed() => {}
            Ok(()) = status_updates.changed() => {}
            Ok(()) = recoverable_updates.changed() => {}
            _ = checks.tick() => {
                let previous = std::mem::replace(&mut applied_timestamp, context.applied_timestamp.load(Ordering::Relaxed));
                // Without new cuts, the metadata of this replica may be the stale one.
                let rank = find_takeover_rank(&context, &metadata, &status).filter(|_| applied_timestamp > previous);
                if takeover.record_check(rank) {
                    context.group.request_leadership();
                    tracing::info!(log = %context.log, "taking over from a slow or unreachable leader");
                }
            }
        }
    }
}

/// Returns this replica's index among the voters that should replace the leader.
fn find_takeover_rank(context: &ReplicaContext, metadata: &Metadata, status: &GroupStatus) -> Option<usize> {
    let is_up = |node: NodeId| metadata.get_node(node).is_some_and(|node| node.status == NodeStatus::Up);
    let successors = list_successors(metadata.logs.get(&context.log)?, status.leader?, is_up);
    let mut voters = successors.into_iter().filter(|node| status.voters.contains(node));
    voters.position(|node| node == context.worker.control.get_node_id())
}

/// Returns the most preferred member that is fit to lead, if this replica leads and is less preferred.
fn find_successor(context: &ReplicaContext, metadata: &Metadata, status: &GroupStatus) -> Option<NodeId> {
    status.leading_term?;
    let control = &context.worker.control;
    let summary = control.get_summary();
    let log = metadata.logs.get(&context.log)?;
    let is_fit = |node: NodeId| {
        status.voters.contains(&node)
            && !log.avoided_leaders.contains(&node)
            && metadata.get_node(node).is_some_and(|node| node.status == NodeStatus::Up && !node.is_draining)
            && list_tables(metadata, context.log)
                .all(|(partition, _)| summary.get_lagging_upper(partition, node).is_none())
    };
    let members = log.replicas.iter().copied();
    members.take_while(|&member| member != control.get_node_id()).find(|&member| is_fit(member))
}

struct Handover {
    /// The successor, and since when it has been fit.
    candidate: Option<(NodeId, Instant)>,
    backoff: Backoff,
    attempted_at: Instant,
}

impl Handover {
    /// Returns `successor` once it has been the same for the current delay.
    fn observe_candidate(&mut self, successor: Option<NodeId>) -> Option<NodeId> {
        if self.attempted_at.elapsed() > 2 * HANDOVER_BACKOFF.get_max_delay() {
            self.backoff = HANDOVER_BACKOFF;
        }
        match self.candidate.filter(|(candidate, _)| Some(*candidate) == successor) {
            Some((_, since)) if since.elapsed() >= self.backoff.get_delay() => {
                (self.candidate, self.attempted_at) = (None, Instant::now());
                self.backoff.record_failure();
                return successor;
            }
            Some(_) => {}
            None => self.candidate = successor.map(|successor| (successor, Instant::now())),
        }
        None
    }
}
