//! What this node knows about the deployment, and the errors that name parts of it.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_catalog::Item;
use tidemark_catalog::metadata::{Metadata, NodeStatus};
use tidemark_protocol::replica::Refusal;
use tidemark_repr::{CollectionId, NodeId, PartitionId, SqlError, SqlState, Stage, Timestamp};
use tidemark_runtime::Network;
use tidemark_timeline::{Compaction, FallbackBudget, FrontierSummary, Lane, OracleValue, Pace};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{ControlClient, NodeContext};

/// The parts of a [`NodeContext`] that hosts and clients use. Tests build one without a coordinator.
#[derive(Clone)]
pub struct ClusterView {
    /// This node.
    pub node_id: NodeId,
    /// This node's port.
    pub network: Network,
    /// The catalog and the placements.
    pub metadata: watch::Receiver<Arc<Metadata>>,
    /// The published timestamp.
    pub published: watch::Receiver<OracleValue>,
    /// How far partitions may compact.
    pub compaction: watch::Receiver<Arc<Compaction>>,
    /// The replicas that are hydrating or lagging.
    pub summary: watch::Receiver<Arc<FrontierSummary>>,
    /// What lags, and the timeouts.
    pub pace: watch::Receiver<Pace>,
    /// The budget of the fallbacks of this view's clients.
    pub fallbacks: Arc<Fallbacks>,
    /// The first cut of this build's results version, or 0 without an earlier one. No process outlives an upgrade.
    pub upgraded_at: Timestamp,
}

/// A [`FallbackBudget`] with its clock.
pub struct Fallbacks {
    budget: Mutex<FallbackBudget>,
    started_at: Instant,
}

impl Default for Fallbacks {
    fn default() -> Self {
        Self { budget: Mutex::default(), started_at: Instant::now() }
    }
}

/// What the choice of a replica depends on.
#[derive(Clone)]
pub(crate) struct Routing {
    pub metadata: Arc<Metadata>,
    pub summary: Arc<FrontierSummary>,
    pub pace: Pace,
    /// The lane to prefer.
    pub lane: Option<Lane>,
}

impl Routing {
    pub fn are_all_replicas_lagging(&self, partition: PartitionId) -> bool {
        let is_lagging = |part| {
            self.metadata.list_readable_replicas(part).all(|node| self.summary.get_lagging_upper(part, node).is_some())
        };
        !self.summary.is_empty() && self.metadata.resolve_partition(partition, Timestamp::MAX).all(is_lagging)
    }
}

impl From<&NodeContext> for ClusterView {
    fn from(context: &NodeContext) -> Self {
        Self::new(&context.network, &context.control)
    }
}

impl ClusterView {
    /// Returns the view of a node or a tool.
    pub fn new(network: &Network, control: &ControlClient) -> Self {
        Self {
            node_id: control.get_node_id(),
            network: network.clone(),
            metadata: control.watch_metadata(),
            published: control.watch_published(),
            compaction: control.watch_compaction(),
            summary: control.watch_summary(),
            pace: control.watch_pace(),
            fallbacks: Arc::default(),
            upgraded_at: control.watch_lineage().borrow().list_upgrades().last().copied().unwrap_or(0),
        }
    }

    /// Returns whether an earlier build can have archived other rows of `collection` at `timestamp` than this one computes.
    pub fn may_have_earlier_results(&self, collection: CollectionId, timestamp: Timestamp) -> bool {
        let is_archived_view = |item: &Arc<Item>| item.as_table().is_none() && item.get_retain_history_ms() > 0;
        timestamp < self.upgraded_at && self.get_metadata().catalog.get_item(collection).is_some_and(is_archived_view)
    }

    /// Returns the latest metadata.
    pub fn get_metadata(&self) -> Arc<Metadata> {
        self.metadata.borrow().clone()
    }

    pub(crate) fn get_pace(&self) -> Pace {
        *self.pace.borrow()
    }

    /// Returns the routing that prefers the published lane.
    pub(crate) fn load_routing(&self) -> Routing {
        let (summary, pace) = (self.summary.borrow().clone(), self.get_pace());
        Routing { metadata: self.get_metadata(), summary, pace, lane: Some(pace.lane) }
    }

    pub(crate) fn try_spend_fallback(&self) -> bool {
        let is_allowed = self.fallbacks.budget.lock().try_spend(self.fallbacks.started_at.elapsed().as_micros() as u64);
        metrics::counter!("tidemark_denied_fallbacks_total").increment(u64::from(!is_allowed));
        is_allowed
    }

    /// Returns the latest timestamp that is known to be published.
    pub fn get_published_timestamp(&self) -> Timestamp {
        self.published.borrow().timestamp
    }
}

pub(crate) fn is_node_down(metadata: &Metadata, node: NodeId) -> bool {
    metadata.get_node(node).is_none_or(|node| node.status == NodeStatus::Down)
}

/// Returns whether `partition` belongs to a table, and the workers that are down may alone have a time of it.
pub(crate) fn is_log_majority_down(metadata: &Metadata, partition: PartitionId) -> bool {
    let down_nodes = metadata.list_readable_replicas(partition).filter(|node| is_node_down(metadata, *node));
    partition.stage == Stage::Output
        && metadata.get_log(partition).is_some()
        && metadata.is_history_majority(partition, &Vec::from_iter(down_nodes))
}

/// Returns why retrying is pointless, if every replica of `partition` that is not down has refused a
/// request as compacted or failed: the least since, or else the error.
pub(crate) fn find_final_refusal<'a>(
    metadata: &Metadata,
    partition: PartitionId,
    refusals: &'a [(NodeId, Refusal)],
) -> Option<&'a Refusal> {
    let find_refusal = |node: NodeId| {
        let mut refusals = refusals.iter().filter(|(refuser, _)| *refuser == node).map(|(_, refusal)| refusal);
        refusals.find(|refusal| **refusal != Refusal::Unavailable)
    };
    let replicas = metadata.list_readable_replicas(partition);
    let is_final = replicas.clone().all(|node| find_refusal(node).is_some() || is_node_down(metadata, node));
    replicas.filter_map(find_refusal).min().filter(|_| is_final)
}

fn describe_collection(catalog: &Catalog, collection: CollectionId) -> String {
    match catalog.get_item(collection) {
        Some(item) => format!("\"{}\"", item.name.item),
        None => format!("relation {collection}"),
    }
}

pub(crate) fn build_compacted_error(
    catalog: &Catalog,
    collection: CollectionId,
    timestamp: Timestamp,
    since: Timestamp,
) -> SqlError {
    let name = describe_collection(catalog, collection);
    SqlError::new(
        SqlState::SNAPSHOT_TOO_OLD,
        format!("timestamp {timestamp} is no longer readable in {name}, whose since is {since}"),
    )
    .with_detail("The history was compacted, or its hold expired or was revoked.")
    .with_hint("Start again at a newer timestamp, or keep more history with RETAIN HISTORY.")
}

pub(crate) fn build_dropped_error(catalog: &Catalog, collection: CollectionId) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("{} was dropped", describe_collection(catalog, collection)))
}
