//! The workers that can take the replicas of a cluster's views.

use std::collections::BTreeSet;

use tidemark_catalog::metadata::{Metadata, NodeDescriptor, Role};
use tidemark_catalog::{Cluster, MaterializedView};
use tidemark_repr::{ClusterId, NodeId, PartitionId};
use tidemark_timeline::{FrontierSummary, Lane};

use crate::placement::{is_eligible, is_up};

/// Counts the running ranges of views that lack a replica, or a second zone, which `node` could provide. The restart of
/// another worker can stop such a range. The reconciler may take long to place them, or wait for memory.
pub fn count_awaited_replicas(metadata: &Metadata, summary: &FrontierSummary, node: NodeId) -> usize {
    let mut awaited_count = 0;
    for cluster in metadata.catalog.list_clusters() {
        let workers = ClusterWorkers::new(metadata, cluster);
        let is_awaited = |(partition, replicas): &(PartitionId, &[NodeId])| {
            let live = Vec::from_iter(replicas.iter().copied().filter(|replica| is_up(metadata, *replica)));
            let adds_zone = workers.lacks_zone(metadata, &live) && metadata.count_zone_peers(&live, node) == 0;
            !live.contains(&node)
                && (live.len() < workers.replica_count || adds_zone)
                && metadata.has_hydrated_replica(summary, *partition)
        };
        let is_local = |view: &MaterializedView| view.cluster == cluster.id && workers.nodes.contains(&node);
        let views = metadata.catalog.list_items().filter(|item| item.as_materialized_view().is_some_and(is_local));
        let partitions = views.flat_map(|view| metadata.list_partitions(view.id));
        awaited_count += partitions.map(|id| (id, metadata.get_replicas(id))).filter(is_awaited).count();
    }
    awaited_count
}

/// The eligible workers of one cluster.
pub(crate) struct ClusterWorkers {
    pub(super) nodes: Vec<NodeId>,
    pub replica_count: usize,
    /// Whether each range needs a replica in both lanes.
    pub(super) has_lanes: bool,
    /// Whether each range needs replicas in two zones. Workers that span both lanes and two zones include a pair that
    /// differs in both, so the two requirements never conflict.
    has_zones: bool,
}

impl ClusterWorkers {
    /// A cluster without workers of its own, or with only draining ones, shares all compute workers.
    pub(crate) fn new(metadata: &Metadata, cluster: &Cluster) -> Self {
        let is_member = |node: &NodeDescriptor| node.cluster.as_ref() == Some(&cluster.name) && !node.is_draining;
        let workers = metadata.list_nodes(Role::Compute);
        let is_shared = !workers.clone().any(is_member);
        let nodes: Vec<_> =
            workers.filter(|node| is_shared || is_member(node)).filter(is_eligible).map(|node| node.id).collect();
        let replica_count = (cluster.replication_factor as usize).min(nodes.len().max(1));
        let has_zones = replica_count > 1 && metadata.spans_zones(&nodes);
        Self { has_lanes: replica_count > 1 && spans_lanes(metadata, &nodes), has_zones, nodes, replica_count }
    }

    /// The former definitions of a dropped cluster share all compute workers, with one replica.
    pub(super) fn for_cluster_id(metadata: &Metadata, id: ClusterId) -> Self {
        let dropped = Cluster { id, name: String::new(), replication_factor: 1 };
        Self::new(metadata, metadata.catalog.get_cluster(id).unwrap_or(&dropped))
    }

    pub(crate) fn for_view(metadata: &Metadata, view: &MaterializedView) -> Option<Self> {
        Some(Self::new(metadata, metadata.catalog.get_cluster(view.cluster)?))
    }

    /// Lists the lanes that new replicas on `nodes` disturb. Without a replica in each lane, pacing has no choice anyway.
    pub(super) fn list_lanes(&self, metadata: &Metadata, nodes: &[NodeId]) -> BTreeSet<Lane> {
        nodes.iter().filter(|_| self.has_lanes).filter_map(|node| metadata.get_lane(*node)).collect()
    }

    /// Returns the most ranges of one view that have all their replicas on different workers.
    pub(crate) fn count_workers_per_replica(&self) -> u32 {
        (self.nodes.len() / self.replica_count.max(1)) as u32
    }

    /// Lists the sets of workers among which a replica can move.
    pub(super) fn list_groups(&self, metadata: &Metadata) -> Vec<Vec<NodeId>> {
        let list_members =
            |lane| self.nodes.iter().copied().filter(|node| metadata.get_lane(*node) == Some(lane)).collect();
        if self.has_lanes { Lane::ALL.map(list_members).into() } else { vec![self.nodes.clone()] }
    }

    pub(super) fn is_satisfied_by(&self, metadata: &Metadata, replicas: &[NodeId]) -> bool {
        replicas.len() >= self.replica_count
            && (!self.has_lanes || spans_lanes(metadata, replicas))
            && !self.lacks_zone(metadata, replicas)
    }

    /// Returns whether `replicas` are in one zone, and the workers are not.
    pub(super) fn lacks_zone(&self, metadata: &Metadata, replicas: &[NodeId]) -> bool {
        self.has_zones && !metadata.spans_zones(replicas)
    }
}

/// Returns whether `nodes` include both lanes.
fn spans_lanes(metadata: &Metadata, nodes: &[NodeId]) -> bool {
    Lane::ALL.iter().all(|lane| nodes.iter().any(|node| metadata.get_lane(*node) == Some(*lane)))
}
