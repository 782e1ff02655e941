//! The assignment of workers to lanes.
//!
//! All workers of a machine are in one lane, and each cluster and each other role has about as many workers in each.
//! A worker keeps its lane, because a change would move its views. So compute workers get theirs only once a view exists,
//! when most of a new deployment has registered.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::{Metadata, MetadataChange, NodeDescriptor, Role};
use tidemark_timeline::Lane;

/// Returns what identifies the machine of `node`. Each compute or serving worker of a local deployment stands for a machine, so that
/// a replicated cluster has two lanes there too.
fn get_machine(node: &NodeDescriptor) -> &str {
    if node.has_loopback_address() && node.role != Role::Ingest { &node.name } else { node.get_host() }
}

/// Returns the changes that give a lane to each worker that needs one.
pub(crate) fn assign_lanes(metadata: &Metadata) -> Vec<MetadataChange> {
    let has_views = metadata.catalog.list_items().any(|item| item.as_materialized_view().is_some());
    let workers = metadata
        .list_nodes(Role::Ingest)
        .chain(metadata.list_nodes(Role::Compute).filter(|_| has_views))
        .chain(metadata.list_nodes(Role::Serving));
    if workers.clone().all(|worker| worker.lane.is_some()) {
        return Vec::new();
    }
    let mut machines = BTreeMap::<&str, Vec<&NodeDescriptor>>::new();
    let mut worker_counts = BTreeMap::<(Role, Option<&str>, Option<Lane>), usize>::new();
    for worker in workers {
        machines.entry(get_machine(worker)).or_default().push(worker);
        *worker_counts.entry((worker.role, worker.cluster.as_deref(), worker.lane)).or_default() +=
            usize::from(!worker.is_draining);
    }
    let mut changes = Vec::new();
    for workers in machines.into_values() {
        let count_peers = |lane: Lane| -> usize {
            workers
                .iter()
                .filter_map(|worker| worker_counts.get(&(worker.role, worker.cluster.as_deref(), Some(lane))))
                .sum()
        };
        let smaller_lane =
            if count_peers(Lane::Second) < count_peers(Lane::First) { Lane::Second } else { Lane::First };
        let lane = workers.iter().find_map(|worker| worker.lane).or(Some(smaller_lane));
        for worker in workers.into_iter().filter(|worker| worker.lane.is_none()) {
            *worker_counts.entry((worker.role, worker.cluster.as_deref(), lane)).or_default() += 1;
            changes.push(MetadataChange::SetNode(NodeDescriptor { lane, ..worker.clone() }));
        }
    }
    changes
}
