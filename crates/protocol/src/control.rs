//! The messages between nodes and the coordinator.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_catalog::copy_selection::CopyDemands;
use tidemark_catalog::metadata::{Metadata, MetadataUpdate, Role, Termination};
use tidemark_catalog::{CatalogDependencies, CatalogOp};
use tidemark_repr::{CollectionId, LogId, NodeId, PartitionId, SqlResult, Timestamp};
use tidemark_runtime::VersionRange;
use tidemark_timeline::{
    ChangeTracker, Compaction, Cut, CutHistory, FeedItem, FeedOrigin, FrontierReport, FrontierSummary, Hold, Lineage,
    LogHead, OracleValue, Pace,
};

use crate::backpressure::{ThrottleDescription, WriteLimits, WriteUsage};
use crate::history::ArchiveStatus;
use crate::load::{NodeCapacity, PartitionLoad, PartitionSize, ViewStatistics};
use crate::operation::OperationDescription;

/// One item of the leader's broadcast.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedEvent {
    /// The history that the leader continues. It precedes the term's other events on every connection.
    Lineage(Arc<Lineage>),
    /// The whole metadata, for a node that missed an update.
    Snapshot(Arc<Metadata>),
    /// The next metadata version.
    Update(Arc<MetadataUpdate>),
    /// A committed cut.
    Cut(Arc<Cut>),
    /// A majority of the oracle's registers hold this value.
    Published(OracleValue),
    /// What lags, and the timeouts.
    Pace(Pace),
    /// How far workers may compact.
    Compaction(Arc<Compaction>),
    /// The replicas that are not healthy.
    Summary(Arc<FrontierSummary>),
}

impl FeedEvent {
    /// Returns the part of the event that determines its order.
    pub fn as_item(&self) -> FeedItem<'_> {
        match self {
            Self::Lineage(lineage) => FeedItem::Lineage(lineage),
            Self::Snapshot(metadata) => FeedItem::Snapshot(metadata.version),
            Self::Update(update) => FeedItem::Update(update.version),
            Self::Cut(cut) => FeedItem::Cut(cut),
            Self::Published(_) => FeedItem::Published,
            Self::Pace(_) => FeedItem::Pace,
            Self::Compaction(_) => FeedItem::Compaction,
            Self::Summary(_) => FeedItem::Summary,
        }
    }
}

/// An event with its origin. Nodes follow only the latest term whose lineage they have adopted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedMessage {
    /// The leader's term.
    pub term: u64,
    /// The leader.
    pub leader: NodeId,
    /// Increases with each message of the term.
    pub sequence: u64,
    /// The content.
    pub event: FeedEvent,
}

impl FeedMessage {
    /// Returns the term, the leader and the sequence number.
    pub fn get_origin(&self) -> FeedOrigin {
        FeedOrigin { term: self.term, leader: self.leader, sequence: self.sequence }
    }
}

/// What a node sends to the leader or to its relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedRequest {
    /// Starts the feed, with a snapshot if the receiver has later metadata.
    Subscribe {
        /// The sender's metadata version.
        metadata_version: u64,
    },
    /// Stops the feed.
    Unsubscribe,
    /// Reports of the sender, and of the nodes that it relays.
    Reports(Vec<NodeReport>),
    /// The report of a witness or an ingest worker. It bypasses the relay, and is sent also before the node has registered.
    Witness(WitnessReport),
    /// Asks whether reports on this connection reach the leader. Otherwise it gets no answer.
    Ping,
}

/// States that a node follows a leader, and how much of that leader's lineage the node's disk proves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessReport {
    /// The node's name.
    pub name: String,
    /// The epoch of that leader.
    pub epoch: u64,
    /// The last cut of `epoch` that this process has fsynced, or zero.
    pub stored_cut: Timestamp,
}

/// A report with its origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    /// The reporting node.
    pub node: NodeId,
    /// The node's incarnation and a counter. A report that is overtaken by a later one is discarded.
    pub sequence: (u64, u64),
    /// The content.
    pub report: Report,
}

/// One part of a node's state. Each report replaces the previous one of its kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    /// The node is alive.
    Heartbeat {
        /// The resident memory of its process.
        memory_bytes: u64,
        /// Whether it reaches the leader only through another coordinator.
        has_detour: bool,
    },
    /// A worker's frontiers.
    Frontiers(FrontierReport),
    /// A new upper of a worker's healthy partitions, between two `Frontiers` reports.
    Upper(Timestamp),
    /// A log has committed entries.
    LogHead(LogHead),
    /// The state of a log replica.
    LogStatus(LogStatus),
    /// A frontend's holds.
    Holds(Vec<Hold>),
    /// An ingest worker's copies of archives.
    Archives {
        /// The state of each copy.
        statuses: BTreeMap<PartitionId, ArchiveStatus>,
        /// Whether the worker has no space for further changes that retained history depends on.
        is_history_full: bool,
    },
    /// The milliseconds in which slow ingest workers answer a frontend; `u32::MAX` for no answer.
    RoundTrips(BTreeMap<NodeId, u32>),
    /// The collections that a frontend looks up on workers.
    Lookups(CopyDemands),
    /// The bytes of rows that a serving worker has memory for.
    CopyCapacity(usize),
    /// A worker's measurements of its views and of its memory.
    Loads {
        /// One for each partition of a view.
        loads: Vec<PartitionLoad>,
        /// What is left of the worker's total memory limit for views, or of an ingest worker's limit for writes.
        free_bytes: u64,
    },
    /// The logs whose archives and held changes an ingest worker has, as far as their other members have them.
    CompleteHistories(Vec<LogId>),
    /// Whether an ingest worker fails to delete the directory of a log that it is no member of.
    RemovalFailure(bool),
    /// What the node can use of its host, and what it uses.
    Capacity(NodeCapacity),
    /// The sizes of a worker's partitions.
    Sizes(BTreeMap<PartitionId, PartitionSize>),
    /// The recent percentage of the time in which each partition of a view had input to process, unless that is low.
    Utilizations(BTreeMap<PartitionId, u8>),
    /// The free space of the file system that holds an ingest worker's logs.
    FreeDiskBytes(u64),
}

/// A starting node's description of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registration {
    /// The unique name.
    pub name: String,
    /// The role.
    pub role: Role,
    /// The `host:port` of its node port.
    pub address: String,
    /// A coordinator's index in the list of coordinator addresses.
    pub coordinator_index: Option<u32>,
    /// A compute worker's cluster, and the replication factor with which it is created if it is new.
    pub cluster: Option<(String, u32)>,
    /// Whether the node drains from the start, and so leaves the deployment once its process has ended.
    pub is_draining: bool,
    /// The failure domain above its host.
    pub zone: Option<String>,
    /// The protocol versions of its process.
    pub versions: VersionRange,
    /// The memory within which it must hold the catalog, if that is limited.
    pub memory_limit_bytes: Option<u64>,
}

impl Registration {
    /// Returns the registration of a node without any of the optional properties.
    pub fn new(name: impl Into<String>, role: Role, address: impl Into<String>) -> Self {
        let (name, address) = (name.into(), address.into());
        Self {
            name,
            role,
            address,
            coordinator_index: None,
            cluster: None,
            is_draining: false,
            zone: None,
            versions: VersionRange::get_own(),
            memory_limit_bytes: None,
        }
    }
}

/// Identifies one attempt to change the metadata. At most one cut applies it, however often it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId {
    /// A random number.
    pub nonce: u128,
    /// A time that the timeline had reached before the first copy was sent, so only a later cut can have applied it.
    pub created_at: Timestamp,
    /// No later cut applies it.
    pub deadline: Timestamp,
}

impl RequestId {
    /// The time from `created_at` to the deadline. It covers a change of leader, and bounds how long after its sender has
    /// gone a request can take effect.
    pub const LIFETIME_MS: u64 = 10_000;

    /// Returns the identifier of an attempt with the usual lifetime.
    pub fn new(nonce: u128, created_at: Timestamp) -> Self {
        Self { nonce, created_at, deadline: created_at + Self::LIFETIME_MS }
    }
}

/// A request to the coordinator leader. Every request may be repeated.
///
/// It is sent with the sender's [epoch](Lineage::get_epoch), so that only a leader whose history the sender has
/// checked answers it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Adds or updates a node. A name keeps its identifier.
    Register {
        /// Identifies the request among its retries.
        request_id: RequestId,
        /// The node.
        registration: Registration,
    },
    /// Changes the catalog.
    ExecuteDdl {
        /// Identifies the request among its retries.
        request_id: RequestId,
        /// The operations, which apply atomically.
        operations: Vec<CatalogOp>,
    },
    /// Starts moving a node's logs and views away, and removes it once it is empty and down.
    Drain {
        /// Identifies the request among its retries.
        request_id: RequestId,
        /// The node's name.
        name: String,
    },
    /// Records that an ingest worker refuses the leader's history. It alone is answered in any epoch.
    ReportLostCut {
        /// The worker's name.
        name: String,
        /// The timestamp of the cut.
        seen: Timestamp,
        /// Whether the sender is the registered process of `name`.
        is_registered: bool,
    },
    /// Commits a transaction that spans logs.
    Commit(CommitDecision),
    /// Returns the cuts of `log` after the cut at `after`.
    FetchCuts {
        /// The log.
        log: LogId,
        /// The timestamp of the last cut that the caller has applied.
        after: Timestamp,
    },
    /// Returns the leader's view of all nodes and holds.
    Describe,
    /// Publishes a cut with a greater timestamp than this one, whatever the wall clock says. It needs no identifier,
    /// because a late or repeated copy changes nothing that the first would not.
    AdvanceTimeline(Timestamp),
    /// Returns what the workers have reported of each view.
    FetchViewStatistics,
    /// Asks the leader to dial this node address.
    ProbeAddress(String),
    /// Removes a drained ingest worker that is down from its logs, although it may alone have retained history.
    DiscardHistory {
        /// Identifies the request among its retries.
        request_id: RequestId,
        /// The node's name.
        name: String,
    },
    /// Replaces the witnesses without a majority of them.
    ResetWitnesses(RequestId),
    /// Reports a node's writes, and returns its limits.
    FetchWriteLimits(WriteUsage),
    /// Raises the cluster version.
    ActivateVersion {
        /// Identifies the request among its retries.
        request_id: RequestId,
        /// The new version.
        version: u32,
    },
    /// Plans the stages that these operations will need, for at most a second. It changes nothing.
    PlanStages(Vec<CatalogOp>),
    /// Returns when each table last changed.
    FetchLastChanges,
    /// Records calls of `pg_terminate_backend`.
    RecordTerminations {
        /// Identifies the request among its retries.
        request_id: RequestId,
        /// The calls.
        terminations: Vec<Termination>,
    },
}

/// The answer to a [`ControlRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlResponse {
    /// The receiver does not lead, or lost leadership before it knew the result.
    NotLeader,
    /// The result of a metadata change: the value that publishes its cut.
    Changed(SqlResult<OracleValue>),
    /// The result of a commit.
    Commit(CommitOutcome),
    /// The requested cuts.
    Cuts(CutHistory),
    /// The description.
    Description(Box<ClusterDescription>),
    /// The statistics of each view.
    ViewStatistics(BTreeMap<CollectionId, ViewStatistics>),
    /// This copy of a metadata change was not applied, and no later cut applies its identifier.
    Expired {
        /// The timestamp of the latest cut, from which another attempt can start.
        last_cut: Timestamp,
        /// Whether an earlier copy may have been applied, and its result discarded.
        is_forgotten: bool,
    },
    /// The name of the node at the probed address, or why none has answered.
    Probed(Result<String, String>),
    /// The limits of the requesting node.
    WriteLimits(WriteLimits),
    /// Whether a further [`ControlRequest::PlanStages`] would plan nothing more.
    StagesPlanned(bool),
    /// The last changes in the cuts that the leader's process has applied.
    LastChanges(ChangeTracker),
}

/// The leader's view of a deployment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterDescription {
    /// The coordinator leader.
    pub leader: NodeId,
    /// Its term.
    pub term: u64,
    /// The last published timestamp.
    pub published: Timestamp,
    /// Every registered node.
    pub nodes: Vec<NodeDescription>,
    /// The holds that the leader knows, before they are propagated to inputs.
    pub holds: Vec<HoldDescription>,
    /// The running operations, and then the waiting ones.
    pub operations: Vec<OperationDescription>,
    /// False until this leader has derived `operations` from a report of every worker that is up.
    pub are_operations_known: bool,
    /// While publications have stalled for lack of a majority of the witnesses, those that have not stored the next cut.
    pub awaited_witnesses: Vec<String>,
    /// The tables whose writers are limited.
    pub throttles: Vec<ThrottleDescription>,
}

/// The last reports of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeDescription {
    /// The node.
    pub id: NodeId,
    /// The resident memory of its process.
    pub memory_bytes: u64,
    /// The logs that it leads.
    pub led_logs: Vec<LogId>,
    /// A worker's frontiers.
    pub frontiers: Option<FrontierReport>,
    /// An ingest worker's copies of archives.
    pub archives: BTreeMap<PartitionId, ArchiveStatus>,
}

/// One reason why history is kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldDescription {
    /// The name of the node or the collection that holds.
    pub owner: String,
    /// The name of a [`HoldKind`](tidemark_timeline::HoldKind).
    pub kind: String,
    /// The held collection; `None` for all of them.
    pub collection: Option<CollectionId>,
    /// The held time.
    pub timestamp: Timestamp,
}

/// A replica's report of its slowly changing state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogStatus {
    /// The log.
    pub log: LogId,
    /// Its checkpoint and its log hold every cut through this time.
    pub recoverable_timestamp: Timestamp,
    /// Whether this replica leads, and a majority answers it.
    pub is_leader: bool,
    /// The last `membership_version` of the log whose target this replica, as the leader, has confirmed as committed.
    pub confirmed_version: Option<u64>,
    /// The peers without which this replica cannot rejoin.
    pub awaited_peers: Vec<NodeId>,
    /// Whether an error of its disk keeps the replica closed, or from installing a checkpoint.
    pub has_failed: bool,
}

/// The request to commit a transaction that is prepared in all its logs.
pub type CommitDecision = tidemark_timeline::CommitDecision<CatalogDependencies>;

/// The final result of a [`CommitDecision`]. Repeating the request repeats the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitOutcome {
    /// The cut with this timestamp committed the transaction.
    Committed(Timestamp),
    /// The deadline passed first; the transaction never commits.
    Expired,
    /// No leader answered in time, or the result is no longer recorded.
    Unknown,
    /// The cut with this timestamp found that the dependencies do not hold; the transaction never commits.
    Refused(Timestamp),
}
