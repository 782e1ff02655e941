//! Excludes a dead ingest worker that a restarted replica waits for. `tidemark_consensus` has the argument.

use tidemark_catalog::metadata::{LogDescriptor, Metadata, MetadataChange, NodeDescriptor, NodeStatus};
use tidemark_repr::{Exclusion, LogId, LogPosition, NodeId};

use crate::node_monitor::NodeMonitor;

/// Returns the changes that exclude the one member of `id` that is down, if another waits for it.
/// `metadata` is the next version, and `position` is the log's in the cut of that version.
pub(crate) fn exclude_awaited_member(
    metadata: &Metadata,
    monitor: &NodeMonitor,
    id: LogId,
    position: LogPosition,
) -> Option<[MetadataChange; 2]> {
    let log = &metadata.logs[&id];
    let is_up = |node: &NodeId| metadata.get_node(*node).is_some_and(|node| node.status == NodeStatus::Up);
    let (remaining, down): (Vec<_>, Vec<_>) = log.replicas.iter().chain(&log.retiring).copied().partition(is_up);
    let [node] = down[..] else { return None };
    let mut statuses = remaining.iter().filter_map(|member| monitor.get_log_status(*member, id));
    let is_awaited = statuses.any(|status| status.awaited_peers.contains(&node));
    let is_excluded = metadata
        .find_exclusion(id)
        .is_some_and(|exclusion| (exclusion.node, &exclusion.remaining) == (node, &remaining));
    if !is_awaited || is_excluded || remaining.len() <= log.replicas.len() / 2 {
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
    Some([MetadataChange::SetNode(descriptor), MetadataChange::SetLog(id, LogDescriptor { exclusion, ..log.clone() })])
}
