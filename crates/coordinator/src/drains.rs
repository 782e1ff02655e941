//! Refuses a drain that no worker can take, because a drain cannot be cancelled, and ends one whose history is lost.

use std::collections::BTreeSet;

use tidemark_catalog::metadata::{LogDescriptor, Metadata, MetadataChange, NodeDescriptor, NodeStatus, Role};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::metadata_draft::ChangeRequest;
use crate::node_monitor::NodeMonitor;
use crate::placement::is_eligible;
use crate::state::State;
use crate::view_placement::ClusterWorkers;

/// Fails if the workers that are up could not take the replicas of `node`, besides those of earlier drains.
pub(crate) fn check_drain(metadata: &Metadata, node: &NodeDescriptor) -> SqlResult<()> {
    if node.is_draining {
        return Ok(());
    }
    let mut drained = metadata.clone();
    let change = MetadataChange::SetNode(NodeDescriptor { is_draining: true, ..node.clone() });
    drained.apply_change(&change, metadata.timestamp)?;
    let blocked = match node.role {
        Role::Ingest => find_blocked_log(&drained, node).or_else(|| {
            // Without a witness, a rollback of the coordinators would lose acknowledged DDL undetected.
            drained.list_nodes(Role::Ingest).all(|worker| worker.is_draining).then(|| "its role as a witness".into())
        }),
        Role::Compute => find_blocked_cluster(&drained, node),
        // Serving copies are optional.
        Role::Coordinator | Role::Frontend | Role::Serving => None,
    };
    let Some(blocked) = blocked else { return Ok(()) };
    let NodeDescriptor { name, role, .. } = node;
    let message =
        format!("cannot drain node \"{name}\": no other {role} worker can take {blocked}; add or start one first");
    Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message))
}

/// Returns the changes that remove `node` from the logs that it is leaving. Their replicas then wait for none of its history.
pub(crate) fn discard_history(metadata: &Metadata, node: &NodeDescriptor) -> SqlResult<Vec<MetadataChange>> {
    if node.status != NodeStatus::Down {
        let message = format!("node \"{}\" is up, so its history is copied and not discarded", node.name);
        return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
    }
    let logs = metadata.logs.iter().filter(|(_, log)| log.retiring.contains(&node.id));
    let changes = logs.map(|(id, log)| {
        let retiring = log.retiring.iter().copied().filter(|member| *member != node.id).collect();
        MetadataChange::SetLog(*id, LogDescriptor { retiring, ..log.clone() })
    });
    Ok(changes.collect())
}

/// Fails if `request` discards the history of a node that a log still needs for its entries.
pub(crate) fn check_successors(
    request: &ChangeRequest,
    metadata: &Metadata,
    state: &State,
    monitor: &NodeMonitor,
) -> SqlResult<()> {
    let ChangeRequest::DiscardHistory(name) = request else { return Ok(()) };
    let node = metadata.find_node(name).map(|node| node.id);
    for (&id, log) in metadata.logs.iter().filter(|(_, log)| log.list_members().any(|member| Some(member) == node)) {
        let is_retiring = node.is_some_and(|node| log.retiring.contains(&node));
        if !(is_retiring
            && monitor.is_membership_confirmed(id, log)
            && monitor.are_replicas_recoverable(state, id, log))
        {
            let message = format!("no other worker has taken over the rows of log {id} from node \"{name}\"");
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
    }
    Ok(())
}

/// Describes a log that would have more draining members than spare workers, with `node` as one or the other.
fn find_blocked_log(drained: &Metadata, node: &NodeDescriptor) -> Option<String> {
    drained.logs.iter().find_map(|(id, log)| {
        let workers = drained.list_nodes(Role::Ingest);
        let (members, others): (Vec<_>, Vec<_>) = workers.partition(|worker| log.replicas.contains(&worker.id));
        let leaving_count = members.iter().filter(|member| member.is_draining).count();
        let is_involved = log.replicas.contains(&node.id) || is_eligible(&node);
        (is_involved && leaving_count > others.into_iter().filter(is_eligible).count()).then(|| format!("log {id}"))
    })
}

/// Describes a cluster that has a view on `node` and would have no other worker.
fn find_blocked_cluster(drained: &Metadata, node: &NodeDescriptor) -> Option<String> {
    let catalog = &drained.catalog;
    let partitions = drained.list_view_partitions().filter(|(_, nodes)| nodes.contains(&node.id));
    let views = partitions.filter_map(|(partition, _)| catalog.get_item(partition.collection)?.as_materialized_view());
    let cluster_ids: BTreeSet<_> = views.map(|view| view.cluster).collect();
    let mut clusters = catalog.list_clusters().filter(|cluster| cluster_ids.contains(&cluster.id));
    let blocked = clusters.find(|cluster| ClusterWorkers::new(drained, cluster).count_workers_per_replica() == 0)?;
    Some(format!("the views of cluster \"{}\"", blocked.name))
}
