//! The catalog, the nodes and the placement of data. Every node holds a copy.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, Exclusion, LogId, NodeId, PartitionId, SqlResult, Stage, Timestamp};
use tidemark_timeline::Lane;

pub use crate::copies::{CopyDescriptor, CopyRoutes, ServingRange, ServingRanges};
pub use crate::layout::{Generation, Layout, LayoutChange};
pub use crate::terminations::{Termination, Terminations};
pub use crate::witness_set::WitnessSet;
use crate::{Catalog, CatalogOp};

/// The job of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename = "NodeRole")]
pub enum Role {
    /// Keeps the metadata, commits cuts and holds an oracle register.
    Coordinator,
    /// Serves SQL.
    Frontend,
    /// Holds log replicas and their tables.
    Ingest,
    /// Maintains materialized views.
    Compute,
    /// Holds copies of the collections that dashboards look up.
    Serving,
}

impl Role {
    /// Returns whether nodes with this role hold partitions and report their frontiers.
    pub fn is_worker(self) -> bool {
        matches!(self, Self::Ingest | Self::Compute | Self::Serving)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Coordinator => "coordinator",
            Self::Frontend => "frontend",
            Self::Ingest => "ingest",
            Self::Compute => "compute",
            Self::Serving => "serving",
        })
    }
}

/// Whether the coordinator hears from a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeStatus {
    /// The node reports.
    Up,
    /// The node has been silent for the node timeout.
    Down,
}

/// A registered node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    /// The identifier. A coordinator's is its index in the list of coordinator addresses.
    pub id: NodeId,
    /// The unique name.
    pub name: String,
    /// The role.
    pub role: Role,
    /// The `host:port` of its node port. It can change when the node restarts.
    pub address: String,
    /// The name of a compute worker's cluster.
    pub cluster: Option<String>,
    /// The metadata version at which the current process registered.
    pub incarnation: u64,
    /// Whether the node reports.
    pub status: NodeStatus,
    /// Whether its logs and views are being moved away.
    pub is_draining: bool,
    /// A worker's lane, once it has been assigned.
    #[serde(default)]
    pub lane: Option<Lane>,
    /// False if the node last registered under a release whose data directories have no deployment identity.
    #[serde(default)]
    pub has_stored_identity: bool,
    /// A cut that this ingest worker has seen and that the coordinators lack. Its next registration clears it.
    #[serde(default)]
    pub lost_cut: Option<Timestamp>,
    /// The index of a frontend's range of process identifiers, which no other node has. Its registration assigns it.
    #[serde(default)]
    pub process_id_range: Option<u32>,
    /// Its `--zone`. It can change when the node restarts.
    #[serde(default)]
    pub zone: Option<String>,
    /// The latest protocol version of its process, or 0 if that is below 4.
    #[serde(default)]
    pub max_protocol_version: u32,
    /// The limit against which [large DDL](crate::CatalogMemory) is checked. It can change when the node restarts.
    #[serde(default)]
    pub memory_limit_bytes: Option<u64>,
}

/// Each frontend owns a range of this many process identifiers.
pub const PROCESS_ID_RANGE: i32 = 1_000_000;

/// `tidemark backup` registers as a draining frontend whose name starts with this.
pub const BACKUP_NAME_PREFIX: &str = "backup-";

impl NodeDescriptor {
    /// Returns whether the node is a running `tidemark backup`, which only takes holds.
    pub fn is_backup(&self) -> bool {
        self.role == Role::Frontend && self.is_draining && self.name.starts_with(BACKUP_NAME_PREFIX)
    }

    /// Returns whether the node belongs to a deployment on one machine.
    pub fn has_loopback_address(&self) -> bool {
        self.address.parse::<std::net::SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
    }

    /// Returns the host of the node's address.
    pub fn get_host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }

    /// Returns the status as `tidemark.nodes` shows it: `up`, `down` or `draining`.
    pub fn get_status_name(&self) -> &'static str {
        match self.status {
            NodeStatus::Down => "down",
            NodeStatus::Up if self.is_draining => "draining",
            NodeStatus::Up => "up",
        }
    }
}

/// The placement of a log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogDescriptor {
    /// The target membership. The first member is the preferred leader. It does not change before `is_initialized`.
    /// While a member retires, the last one is its replacement.
    pub replicas: Vec<NodeId>,
    /// Former members. They keep running until the log's leader confirms `replicas` as its committed voters. The first
    /// is the voter that the last of `replicas` replaces.
    pub retiring: Vec<NodeId>,
    /// The timestamp of the cut that created the log. The log is empty at that time.
    pub created_at: Timestamp,
    /// Whether a cut has named an entry of the log. From then on the group is never created again.
    pub is_initialized: bool,
    /// The members that should not lead, because writes would be much slower than with another one.
    #[serde(default)]
    pub avoided_leaders: Vec<NodeId>,
    /// The latest exclusion. It holds until its node registers again.
    #[serde(default)]
    pub exclusion: Option<Exclusion>,
    /// Increases with each replacement of a member, so that a confirmation of an earlier, equal target does not count.
    #[serde(default)]
    pub membership_version: u64,
}

impl LogDescriptor {
    /// Lists the nodes that run a replica: the target members, and then the retiring ones.
    pub fn list_members(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.replicas.iter().chain(&self.retiring).copied()
    }

    /// Returns the voters before the pending replacement, or `replicas` if there is none. They have the data and the
    /// quorum until the replacement is committed.
    pub fn list_previous_voters(&self) -> Vec<NodeId> {
        match (self.replicas.split_last(), self.retiring.first()) {
            (Some((_, staying)), Some(leaving)) => [staying, &[*leaving]].concat(),
            _ => self.replicas.clone(),
        }
    }

    /// Returns whether the members that `is_available` selects are a majority before or after the pending replacement.
    pub fn may_have_quorum(&self, is_available: impl Fn(NodeId) -> bool) -> bool {
        has_majority(&self.replicas, &is_available) || has_majority(&self.list_previous_voters(), &is_available)
    }
}

/// Returns whether `is_available` selects more than half of `voters`.
pub fn has_majority(voters: &[NodeId], is_available: impl Fn(NodeId) -> bool) -> bool {
    voters.iter().filter(|voter| is_available(**voter)).count() > voters.len() / 2
}

/// One version of the metadata. A clone shares most of its memory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metadata {
    /// Increases by one with each cut that changes anything here.
    pub version: u64,
    /// The timestamp of that cut.
    pub timestamp: Timestamp,
    /// The SQL objects. The pointer changes only when they do.
    pub catalog: Arc<Catalog>,
    /// The nodes.
    pub nodes: Arc<BTreeMap<NodeId, Arc<NodeDescriptor>>>,
    /// The logs. One is absent until enough ingest workers have registered.
    pub logs: Arc<BTreeMap<LogId, LogDescriptor>>,
    /// The partitions of each materialized view.
    #[serde(default)]
    pub layouts: Arc<BTreeMap<CollectionId, Layout>>,
    /// The serving copies.
    #[serde(default)]
    pub copies: Arc<BTreeMap<CollectionId, CopyDescriptor>>,
    /// How the serving workers split every copy.
    #[serde(default)]
    pub serving_ranges: Arc<ServingRanges>,
    /// The highest generation that a view or a copy has had.
    #[serde(default)]
    pub last_generation: u32,
    /// The nodes of which a majority stores a cut before its publication.
    #[serde(default)]
    pub witnesses: Arc<WitnessSet>,
    /// The number of coordinators, voters or not. It only grows, and the first cut of this format sets it.
    #[serde(default)]
    pub coordinator_count: usize,
    /// The protocol version that every node speaks. No record, plan or message of a later one may be stored or broadcast.
    /// The first cut of this format sets it.
    #[serde(default)]
    pub cluster_version: u32,
    /// The recent terminations of sessions.
    #[serde(default)]
    pub terminations: Arc<Terminations>,
}

/// One change to the [`Metadata`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MetadataChange {
    /// Applies catalog operations atomically. Only commands of earlier releases drop or replace items with it.
    Catalog(Vec<CatalogOp>),
    /// Adds or replaces a node.
    SetNode(NodeDescriptor),
    /// Removes a node.
    RemoveNode(NodeId),
    /// Adds or replaces a log.
    SetLog(LogId, LogDescriptor),
    /// Places a view as one partition, as commands of format 1 do. An empty list removes its layout.
    SetPlacement(CollectionId, Vec<NodeId>),
    /// Has no effect. Only commands of format 1 have it.
    SetThrottles(NodeId, Vec<CollectionId>),
    /// Adds, replaces or removes the serving copy of a collection.
    SetCopy(CollectionId, Option<CopyDescriptor>),
    /// Replaces the ranges of the serving workers.
    SetServingRanges(ServingRanges),
    /// Changes the generations of a view.
    ChangeLayout(CollectionId, LayoutChange),
    /// Begins or ends a change of the witnesses.
    SetWitnesses(WitnessSet),
    /// Records the first coordinators, or adds one.
    SetCoordinatorCount(usize),
    /// Raises the cluster version.
    SetClusterVersion(u32),
    /// See [`Catalog::commit_operations`].
    Ddl(Vec<CatalogOp>),
    /// Adds a termination.
    RecordTermination(Termination),
}

/// The changes that lead from the previous metadata version to `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MetadataUpdate {
    /// The resulting version.
    pub version: u64,
    /// The timestamp of the cut that made the changes.
    pub timestamp: Timestamp,
    /// The changes, in order.
    pub changes: Vec<MetadataChange>,
}

impl Metadata {
    /// The log of all unpartitioned tables.
    pub const DEFAULT_LOG: LogId = LogId(0);

    /// Applies `change` at `timestamp`. On an error nothing changes.
    pub fn apply_change(&mut self, change: &MetadataChange, timestamp: Timestamp) -> SqlResult<()> {
        match change {
            MetadataChange::Catalog(operations) => {
                Arc::make_mut(&mut self.catalog).apply_all(operations, timestamp)?;
            }
            MetadataChange::Ddl(operations) => {
                Arc::make_mut(&mut self.catalog).commit_operations(operations, timestamp)?;
            }
            MetadataChange::SetNode(node) => {
                Arc::make_mut(&mut self.nodes).insert(node.id, Arc::new(node.clone()));
            }
            MetadataChange::RemoveNode(node) => {
                Arc::make_mut(&mut self.nodes).remove(node);
            }
            MetadataChange::SetCopy(collection, Some(copy)) => {
                self.last_generation = self.last_generation.max(copy.generation);
                Arc::make_mut(&mut self.copies).insert(*collection, copy.clone());
            }
            MetadataChange::SetCopy(collection, None) => {
                Arc::make_mut(&mut self.copies).remove(collection);
            }
            MetadataChange::SetServingRanges(ranges) => self.serving_ranges = Arc::new(ranges.clone()),
            MetadataChange::SetCoordinatorCount(count) => self.coordinator_count = *count,
            MetadataChange::SetClusterVersion(version) => self.cluster_version = *version,
            MetadataChange::SetWitnesses(set) => self.witnesses = Arc::new(set.clone()),
            MetadataChange::SetLog(log, descriptor) => {
                Arc::make_mut(&mut self.logs).insert(*log, descriptor.clone());
            }
            MetadataChange::SetPlacement(view, nodes) => self.set_placement(*view, nodes),
            MetadataChange::ChangeLayout(view, change) => self.change_layout(*view, change, timestamp),
            MetadataChange::RecordTermination(termination) => {
                Arc::make_mut(&mut self.terminations).insert(termination, timestamp);
            }
            MetadataChange::SetThrottles(..) => {}
        }
        Ok(())
    }

    /// Returns the version that follows this one.
    pub fn apply_update(&self, update: &MetadataUpdate) -> SqlResult<Self> {
        let mut next = Self { version: update.version, timestamp: update.timestamp, ..self.clone() };
        for change in &update.changes {
            next.apply_change(change, update.timestamp)?;
        }
        Ok(next)
    }

    /// Returns the node `id`.
    pub fn get_node(&self, id: NodeId) -> Option<&NodeDescriptor> {
        self.nodes.get(&id).map(Arc::as_ref)
    }

    /// Returns the lane of the node `id`, if it is a worker with one.
    pub fn get_lane(&self, id: NodeId) -> Option<Lane> {
        self.get_node(id)?.lane
    }

    /// Returns the node called `name`.
    pub fn find_node(&self, name: &str) -> Option<&NodeDescriptor> {
        self.nodes.values().map(Arc::as_ref).find(|node| node.name == name)
    }

    /// Lists the nodes with `role`.
    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &NodeDescriptor> + Clone {
        self.nodes.values().map(Arc::as_ref).filter(move |node| node.role == role)
    }

    /// Returns the log of a table partition, or `None` if the collection is no [stored](Catalog::get_stored_item) table.
    pub fn get_log(&self, partition: PartitionId) -> Option<LogId> {
        self.catalog.get_stored_item(partition.collection)?.get_log(partition.index)
    }

    /// Lists the partitions with the current rows of `collection`; none if it is not stored.
    pub fn list_partitions(&self, collection: CollectionId) -> impl Iterator<Item = PartitionId> + use<> {
        let (generation, count) = match self.layouts.get(&collection).map(Layout::get_current) {
            Some(current) => (current.id, current.count_partitions(Stage::Output)),
            None => (0, self.catalog.get_stored_item(collection).map_or(0, |item| item.get_partition_count())),
        };
        (0..count).map(move |index| PartitionId { collection, generation, stage: Stage::Output, index })
    }

    /// Returns the nodes that hold `partition`; none if it is dropped, retired or not placed yet.
    pub fn get_replicas(&self, partition: PartitionId) -> &[NodeId] {
        if let Some(replicas) = self.find_copy_replicas(partition) {
            return replicas;
        }
        let view = self.get_generation(partition).and_then(|view| view.replicas.get(partition.index as usize));
        let replicas = view.or_else(|| Some(&self.logs.get(&self.get_log(partition)?)?.replicas));
        replicas.map_or(&[], Vec::as_slice)
    }

    /// Returns the nodes that still serve the table `partition` while their replacements in [`Self::get_replicas`] catch up.
    pub fn get_retiring_replicas(&self, partition: PartitionId) -> &[NodeId] {
        let log =
            self.get_log(partition).filter(|_| partition.stage == Stage::Output).and_then(|log| self.logs.get(&log));
        log.map_or(&[], |log| &log.retiring)
    }

    /// Lists the nodes that may answer a read of `partition`: its replicas, and then the retiring ones.
    pub fn list_readable_replicas(&self, partition: PartitionId) -> impl Iterator<Item = NodeId> + Clone {
        self.get_replicas(partition).iter().chain(self.get_retiring_replicas(partition)).copied()
    }

    /// Returns the number of view replicas, log replicas and serving ranges on `node`, retiring ones included.
    pub fn count_replicas(&self, node: NodeId) -> usize {
        let logs = self.logs.values().flat_map(|log| log.replicas.iter().chain(&log.retiring));
        let views = self.list_view_partitions().flat_map(|(_, nodes)| nodes);
        let serving_workers = self.serving_ranges.iter().map(|range| &range.node);
        logs.chain(views).chain(serving_workers).filter(|replica| **replica == node).count()
    }

    /// Returns the exclusion of `log` unless its node has registered since.
    pub fn find_exclusion(&self, log: LogId) -> Option<&Exclusion> {
        let exclusion = self.logs.get(&log)?.exclusion.as_ref()?;
        (self.get_node(exclusion.node)?.incarnation == exclusion.incarnation).then_some(exclusion)
    }

    /// Returns the node that relays the feed and the reports of `node`, if it has a relay.
    ///
    /// Above 64 nodes, the workers form groups by identifier and lane, and the first live worker of a group
    /// serves the others. A slow relay therefore delays only its own lane.
    pub fn find_relay(&self, node: NodeId) -> Option<&NodeDescriptor> {
        const MAX_DIRECT_NODES: usize = 64;
        // About 32 workers in each lane.
        const GROUP_SIZE: u32 = 64;
        let is_worker = |node: &&NodeDescriptor| matches!(node.role, Role::Ingest | Role::Compute);
        let lane = self.get_node(node).filter(is_worker).filter(|_| self.nodes.len() > MAX_DIRECT_NODES)?.lane;
        let predecessors = self.nodes.range(NodeId(node.0 - node.0 % GROUP_SIZE)..node);
        let mut workers = predecessors.map(|(_, node)| node.as_ref()).filter(is_worker);
        workers.find(|node| node.status == NodeStatus::Up && node.lane == lane)
    }
}
