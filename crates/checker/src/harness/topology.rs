//! The nodes of a cluster, which are numbered by role.

use std::ops::Range;

/// The workers of the replicated cluster and the serving workers alternate between this many lanes.
pub const LANE_COUNT: usize = 2;
/// A smaller Raft group cannot lose a member or a disk.
pub const MIN_REDUNDANT_COUNT: usize = 3;

/// The number of nodes of each kind.
#[derive(Clone, Copy, Debug)]
pub struct Topology {
    /// An odd number.
    pub coordinator_count: usize,
    /// With more than a log has replicas, a dead replica can be replaced.
    pub ingest_count: usize,
    /// The compute workers of the cluster with replication factor 2.
    pub replicated_count: usize,
    /// The compute workers of the cluster with replication factor 1.
    pub unreplicated_count: usize,
    /// Compute workers without views. In a large deployment, workers relay the feed.
    pub spare_count: usize,
    /// At least two.
    pub frontend_count: usize,
    /// With two in each lane, a range can move within its lane.
    pub serving_count: usize,
    /// Whether the nodes have a `--zone`. A schedule that loses a zone sets it.
    pub has_zones: bool,
}

impl Topology {
    /// The smallest cluster without serving workers to which every other fault applies.
    pub const DEFAULT: Self = Self {
        coordinator_count: 3,
        ingest_count: 4,
        replicated_count: 4,
        unreplicated_count: 2,
        spare_count: 0,
        frontend_count: 2,
        serving_count: 0,
        has_zones: false,
    };
    /// The same with serving workers.
    pub const WITH_SERVING: Self = Self { serving_count: 4, ..Self::DEFAULT };

    /// Returns the coordinators.
    pub fn list_coordinators(self) -> Range<usize> {
        0..self.coordinator_count
    }

    /// Returns the ingest workers.
    pub fn list_ingest_workers(self) -> Range<usize> {
        build_next_range(self.list_coordinators(), self.ingest_count)
    }

    /// Returns the workers of the replicated cluster.
    pub fn list_replicated_workers(self) -> Range<usize> {
        build_next_range(self.list_ingest_workers(), self.replicated_count)
    }

    /// Returns the workers of the unreplicated cluster.
    pub fn list_unreplicated_workers(self) -> Range<usize> {
        build_next_range(self.list_replicated_workers(), self.unreplicated_count)
    }

    /// Returns the frontends.
    pub fn list_frontends(self) -> Range<usize> {
        build_next_range(build_next_range(self.list_unreplicated_workers(), self.spare_count), self.frontend_count)
    }

    /// Returns the serving workers.
    pub fn list_serving_workers(self) -> Range<usize> {
        build_next_range(self.list_frontends(), self.serving_count)
    }

    /// Returns all nodes.
    pub fn list_nodes(self) -> Range<usize> {
        0..self.list_serving_workers().end
    }

    /// Returns the `--role` of `node`, and its index among the nodes of that role.
    pub fn get_role(self, node: usize) -> (&'static str, usize) {
        let roles = [
            ("serving", self.list_serving_workers()),
            ("frontend", self.list_frontends()),
            ("compute", self.list_replicated_workers()),
            ("ingest", self.list_ingest_workers()),
        ];
        let role = roles.into_iter().find(|(_, nodes)| node >= nodes.start);
        role.map_or(("coordinator", node), |(role, nodes)| (role, node - nodes.start))
    }

    /// Returns the index of the zone of `node`. Replicated workers that advertise one host share one.
    pub fn get_zone(self, node: usize) -> usize {
        let zone_count = if self.list_replicated_workers().contains(&node) { LANE_COUNT } else { MIN_REDUNDANT_COUNT };
        self.get_role(node).1 % zone_count
    }

    /// Returns the `--name` of `node`.
    pub fn get_node_name(self, node: usize) -> String {
        let (role, index) = self.get_role(node);
        format!("{role}-{index}")
    }
}

fn build_next_range(previous: Range<usize>, length: usize) -> Range<usize> {
    previous.end..previous.end + length
}
