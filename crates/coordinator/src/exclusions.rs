//! Ends the wait of a restarted replica for a peer: a dead worker is excluded, and a voter without a replica gets one.
//! `tidemark_consensus` has the argument.

use tidemark_catalog::metadata::{LogDescriptor, Metadata, MetadataChange, NodeDescriptor, has_majority};
use tidemark_repr::{Exclusion, LogId, LogPosition, NodeId};

use crate::node_monitor::NodeMonitor;
use crate::placement::is_up;

/// Returns the change that makes a live worker a retiring member of `id` again, if all target members run without a leader
/// and one waits for that worker. Earlier releases could retire a member that was still a voter. It returns like one with
/// an empty disk, and the leader then removes it.
fn readmit_awaited_voter(metadata: &Metadata, monitor: &NodeMonitor, id: LogId) -> Option<MetadataChange> {
    let log = &metadata.logs[&id];
    let get_status = |member: &NodeId| monitor.get_log_status(*member, id).filter(|_| is_up(metadata, *member));
    let statuses = log.replicas.iter().filter_map(get_status);
    let mut awaited = statuses.clone().flat_map(|status| status.awaited_peers.iter().copied());
    let voter = awaited.find(|node| log.list_members().all(|member| member != *node) && is_up(metadata, *node))?;
    if statuses.filter(|status| !status.is_leader).count() < log.replicas.len() {
        return None;
    }
    tracing::warn!(log = %id, %voter, "readmitting a retired member that is still a voter");
    let mut log = log.clone();
    log.retiring.push(voter);
    log.membership_version += 1;
    Some(MetadataChange::SetLog(id, log))
}

/// Returns the changes that exclude the one member of `id` that is down, if another waits for it.
/// `metadata` is the next version, and `position` is the log's in the cut of that version, or the default if no cut
/// has named the log. An awaited voter that is up and has no replica is readmitted instead.
pub(crate) fn exclude_awaited_member(
    metadata: &Metadata,
    monitor: &NodeMonitor,
    id: LogId,
    position: LogPosition,
) -> Option<Vec<MetadataChange>> {
    if let Some(change) = readmit_awaited_voter(metadata, monitor, id) {
        return Some(vec![change]);
    }
    let log = &metadata.logs[&id];
    let (remaining, down): (Vec<_>, Vec<_>) = log.list_members().partition(|node| is_up(metadata, *node));
    let [node] = down[..] else { return None };
    let mut statuses = remaining.iter().filter_map(|member| monitor.get_log_status(*member, id));
    let is_awaited = statuses.any(|status| status.awaited_peers.contains(&node));
    let is_excluded = metadata
        .find_exclusion(id)
        .is_some_and(|exclusion| (exclusion.node, &exclusion.remaining) == (node, &remaining));
    let has_quorum =
        [&log.replicas, &log.list_previous_voters()].iter().all(|voters| has_majority(voters, |voter| voter != node));
    if !is_awaited || is_excluded || !has_quorum {
        return None;
    }
    let previous_term = log.exclusion.as_ref().map_or(0, |exclusion| exclusion.min_term);
    let min_term = previous_term.max(position.term) + Exclusion::TERM_GAP;
    // With all terms used, the replicas wait for the node or for an operator.
    u32::try_from(min_term + Exclusion::TERM_GAP / 2).ok()?;
    // A second incarnation would end the node's exclusion from its other logs.
    let mut exclusions = metadata.logs.keys().filter_map(|log| metadata.find_exclusion(*log));
    let earlier = exclusions.find(|exclusion| exclusion.node == node);
    let incarnation = earlier.map_or(metadata.version, |exclusion| exclusion.incarnation);
    let descriptor = NodeDescriptor { incarnation, ..metadata.get_node(node)?.clone() };
    tracing::warn!(log = %id, node = descriptor.name, "excluding a member that is down, so that another can rejoin");
    let exclusion = Some(Exclusion { node, incarnation, remaining, position, min_term });
    Some(vec![
        MetadataChange::SetNode(descriptor),
        MetadataChange::SetLog(id, LogDescriptor { exclusion, ..log.clone() }),
    ])
}
