//! Which collections lag, and why. `tidemark status`, the metrics and the web page share this diagnosis.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::Item;
use tidemark_catalog::metadata::{Metadata, NodeStatus};
use tidemark_client::ControlClient;
use tidemark_repr::{CollectionId, NodeId, PartitionId, Timestamp};
use tidemark_timeline::FrontierSummary;

/// A smaller lag is ordinary scheduling delay, and a smaller difference between two uppers is none.
const MIN_LAG_MS: u64 = 100;

/// Why no replica of a collection has reached the read timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LagCause {
    /// No worker can take the collection.
    Unplaced,
    /// The worker of its most advanced replica is down.
    WorkerDown(NodeId),
    /// It is as current as this input, which lags.
    Input(CollectionId),
    /// The replica on this worker is loading its snapshot.
    Hydrating(NodeId),
    /// The replica on this worker has failed, as above its memory limit, and no rebuild has succeeded.
    Stopped(NodeId),
    /// This worker is behind on all its collections.
    WorkerBehind(NodeId),
    /// Its inputs are current, and its own maintenance on this worker is too slow.
    SlowMaintenance(NodeId),
}

impl LagCause {
    /// Returns the cause as a label of a metric.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Unplaced => "unplaced",
            Self::WorkerDown(_) => "worker_down",
            Self::Input(_) => "input",
            Self::Hydrating(_) => "hydrating",
            Self::Stopped(_) => "stopped",
            Self::WorkerBehind(_) => "worker_behind",
            Self::SlowMaintenance(_) => "slow_maintenance",
        }
    }

    /// Returns the cause as a phrase that names the worker or the input.
    pub fn format_description(self, metadata: &Metadata) -> String {
        let get_name = |node| metadata.get_node(node).map_or("a removed worker", |node| node.name.as_str());
        match self {
            Self::Unplaced => "no live worker can take it".into(),
            Self::WorkerDown(node) => format!("{} is down", get_name(node)),
            Self::Input(input) => match metadata.catalog.get_item(input) {
                Some(item) => format!("waits for its input {}", item.name),
                None => "waits for a dropped input".into(),
            },
            Self::Hydrating(node) => format!("hydrating on {}", get_name(node)),
            Self::Stopped(node) => format!("stopped on {}; a read of it gives the error", get_name(node)),
            Self::WorkerBehind(node) => format!("{} is behind as a whole", get_name(node)),
            Self::SlowMaintenance(node) => format!("too slow to maintain on {}", get_name(node)),
        }
    }
}

/// A collection that is behind the read timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lag {
    /// The distance from its upper to the read timestamp.
    pub lag_ms: u64,
    /// The direct cause.
    pub cause: LagCause,
}

/// Returns the collections that the plan of a materialized view reads; none for other items.
pub fn list_inputs(item: &Item) -> BTreeSet<CollectionId> {
    item.as_materialized_view().map(|view| view.plan.list_collections()).unwrap_or_default()
}

/// Returns the lagging collections of `metadata`, according to the coordinator's last broadcast.
pub fn find_lags(control: &ControlClient, metadata: &Metadata) -> BTreeMap<CollectionId, Lag> {
    let diagnosis =
        Diagnosis { metadata, summary: &control.get_summary(), published: control.get_published().timestamp };
    diagnosis.find_lags()
}

/// Lists the replicas that have stopped although their view runs on other workers. Such a view does not lag.
pub fn list_stopped_replicas(metadata: &Metadata, summary: &FrontierSummary) -> BTreeSet<(CollectionId, NodeId)> {
    let is_running = |partition, node: NodeId| {
        metadata.get_node(node).is_some_and(|node| node.status == NodeStatus::Up)
            && !summary.is_hydrating(partition, node)
    };
    let stopped = summary.exceptions.iter().filter(|(_, exception)| exception.is_stopped).map(|(replica, _)| *replica);
    let has_running_view = |(partition, node): &(PartitionId, NodeId)| {
        let Some(layout) = metadata.layouts.get(&partition.collection) else { return false };
        let mut current = layout.get_current().list_partitions(partition.collection);
        current.clone().any(|(id, nodes)| id == *partition && nodes.contains(node))
            && current.all(|(id, nodes)| nodes.iter().any(|other| is_running(id, *other)))
    };
    stopped.filter(has_running_view).map(|(partition, node)| (partition.collection, node)).collect()
}

struct Diagnosis<'a> {
    metadata: &'a Metadata,
    summary: &'a FrontierSummary,
    published: Timestamp,
}

impl Diagnosis<'_> {
    fn find_lags(&self) -> BTreeMap<CollectionId, Lag> {
        let mut lags = BTreeMap::<CollectionId, Lag>::new();
        let mut stopped = BTreeSet::new();
        for item in self.metadata.catalog.list_items_in_dependency_order().filter(|item| item.is_collection()) {
            let partitions = self.metadata.list_partitions(item.id);
            let slowest = partitions.filter_map(|id| self.find_partition_lag(item, id)).max_by_key(|lag| lag.lag_ms);
            let Some(mut lag) = slowest.filter(|lag| lag.lag_ms >= MIN_LAG_MS) else { continue };
            if let LagCause::Stopped(_) = lag.cause {
                lag.cause =
                    list_inputs(item).intersection(&stopped).next().map_or(lag.cause, |id| LagCause::Input(*id));
                stopped.insert(item.id);
            } else if !matches!(lag.cause, LagCause::Unplaced | LagCause::WorkerDown(_)) {
                let inputs = list_inputs(item).into_iter().filter_map(|id| Some((lags.get(&id)?.lag_ms, id)));
                let blocking = inputs.max().filter(|(input_lag_ms, _)| input_lag_ms + MIN_LAG_MS > lag.lag_ms);
                lag.cause = blocking.map_or(lag.cause, |(_, input)| LagCause::Input(input));
            }
            lags.insert(item.id, lag);
        }
        lags
    }

    /// Returns the lag of the most advanced replica, or `None` if a replica is current.
    fn find_partition_lag(&self, item: &Item, partition: PartitionId) -> Option<Lag> {
        let replicas = self.metadata.get_replicas(partition).iter();
        let uppers = replicas.map(|&node| Some((self.summary.get_lagging_upper(partition, node)?, node)));
        let (upper, cause) = match uppers.collect::<Option<Vec<_>>>()?.into_iter().max() {
            None => (0, LagCause::Unplaced),
            Some((upper, node)) => (upper, self.find_local_cause(partition, node)),
        };
        Some(Lag { lag_ms: self.published.saturating_sub(upper.max(item.created_at)), cause })
    }

    fn find_local_cause(&self, partition: PartitionId, node: NodeId) -> LagCause {
        if self.metadata.get_node(node).is_none_or(|node| node.status == NodeStatus::Down) {
            return LagCause::WorkerDown(node);
        }
        match self.summary.exceptions.get(&(partition, node)) {
            None => LagCause::WorkerBehind(node),
            Some(exception) if exception.is_hydrated => LagCause::SlowMaintenance(node),
            Some(exception) if exception.is_stopped => LagCause::Stopped(node),
            Some(_) => LagCause::Hydrating(node),
        }
    }
}
