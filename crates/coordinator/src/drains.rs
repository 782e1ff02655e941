//! Refuses a drain that no worker can take, because a drain cannot be cancelled.

use std::collections::BTreeSet;

use tidemark_catalog::metadata::{Metadata, MetadataChange, NodeDescriptor, Role};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::placement::is_eligible;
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
        Role::Ingest => find_blocked_log(&drained, node),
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
