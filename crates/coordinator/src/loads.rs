//! The latest measurements that the workers have reported of their views.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::{Generation, Metadata};
use tidemark_expr::RouteId;
use tidemark_protocol::load::{PartitionLoad, ViewStatistics};
use tidemark_repr::{CollectionId, NodeId, PartitionId};

use crate::node_loads::NodeLoads;
use crate::worker_memory::WorkerMemory;

/// The weight of each report in the sustained load. Workers report the start of a burst up to a second apart, which
/// must not look like an uneven load.
const REPORT_WEIGHT: f64 = 1.0 / 16.0;

/// The time over which a cost is measured.
#[derive(Clone, Copy)]
pub(crate) enum Period {
    /// The last few seconds.
    Recent,
    /// A moving average of those.
    Sustained,
}

/// What a partition, or a set of them, needs from a worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cost {
    pub millicores: u64,
    pub state_bytes: u64,
}

impl Cost {
    /// Returns how often `unit` fits into the scarcer resource.
    pub(crate) fn divide_by(self, unit: Self) -> f64 {
        f64::max(self.millicores as f64 / unit.millicores as f64, self.state_bytes as f64 / unit.state_bytes as f64)
    }
}

impl std::iter::Sum for Cost {
    fn sum<Costs: Iterator<Item = Self>>(costs: Costs) -> Self {
        costs.fold(Self::default(), |total, cost| Self {
            millicores: total.millicores + cost.millicores,
            state_bytes: total.state_bytes + cost.state_bytes,
        })
    }
}

struct ReplicaLoad {
    latest: PartitionLoad,
    sustained_millicores: Option<f64>,
}

impl ReplicaLoad {
    fn find_cost(&self, period: Period) -> Option<Cost> {
        let millicores = match period {
            Period::Recent => self.latest.millicores?.into(),
            Period::Sustained => self.sustained_millicores?.round() as u64,
        };
        Some(Cost { millicores, state_bytes: self.latest.statistics.state_bytes })
    }
}

/// A new leader starts without any, and has all within a second.
#[derive(Default)]
pub(crate) struct ViewLoads {
    replicas: BTreeMap<NodeId, BTreeMap<PartitionId, ReplicaLoad>>,
    utilizations: BTreeMap<NodeId, BTreeMap<PartitionId, u8>>,
    pub memory: WorkerMemory,
    pub nodes: NodeLoads,
}

impl ViewLoads {
    /// Replaces the measurements of `node`.
    pub(crate) fn record_loads(&mut self, node: NodeId, loads: Vec<PartitionLoad>, free_bytes: u64, now_ms: u64) {
        self.memory.record_loads(node, &loads, free_bytes, now_ms);
        let previous = self.replicas.remove(&node).unwrap_or_default();
        let update_replica = |latest: PartitionLoad| {
            let average = previous.get(&latest.partition).and_then(|replica| replica.sustained_millicores);
            let update_average =
                |recent: f64| average.map_or(recent, |average| average + REPORT_WEIGHT * (recent - average));
            let sustained_millicores = latest.millicores.map(f64::from).map(update_average);
            (latest.partition, ReplicaLoad { latest, sustained_millicores })
        };
        self.replicas.insert(node, loads.into_iter().map(update_replica).collect());
    }

    pub(crate) fn record_utilizations(&mut self, node: NodeId, percents: BTreeMap<PartitionId, u8>) {
        self.utilizations.insert(node, percents);
    }

    /// Returns the utilization of the busiest partition of `generation`, on the least busy replica that `is_counted`.
    pub(crate) fn get_utilization_percent(
        &self,
        view: CollectionId,
        generation: &Generation,
        is_counted: impl Fn(PartitionId, NodeId) -> bool,
    ) -> u8 {
        let percents = generation.list_partitions(view).filter_map(|(partition, nodes)| {
            let get_percent =
                |node| self.utilizations.get(node).and_then(|percents| percents.get(&partition).copied()).unwrap_or(0);
            nodes.iter().filter(|node| is_counted(partition, **node)).map(get_percent).min()
        });
        percents.max().unwrap_or(0)
    }

    pub(crate) fn remove_node(&mut self, node: NodeId) {
        self.replicas.remove(&node);
        self.utilizations.remove(&node);
        self.memory.remove_node(node);
        self.nodes.remove_node(node);
    }

    /// Returns what the views of `node` need to keep up, with at most one thread for each partition.
    pub(crate) fn sum_required_millicores(&self, node: NodeId) -> u64 {
        let replicas = self.replicas.get(&node).into_iter().flat_map(BTreeMap::values);
        replicas.filter_map(|replica| replica.latest.millicores).map(|millicores| u64::from(millicores.min(1000))).sum()
    }

    fn list_replicas(&self, partition: PartitionId, nodes: &[NodeId]) -> impl Iterator<Item = &ReplicaLoad> {
        nodes.iter().filter_map(move |node| self.replicas.get(node)?.get(&partition))
    }

    /// Returns whether `partition` has stopped on `node` because it does not fit beside that worker's other views.
    pub(crate) fn exceeds_total_limit(&self, partition: PartitionId, node: NodeId) -> bool {
        self.list_replicas(partition, &[node]).any(|replica| replica.latest.exceeds_total_limit)
    }

    /// Lists the hot keys that any replica of `generation` has reported.
    pub(crate) fn list_hot_keys(
        &self,
        view: CollectionId,
        generation: &Generation,
    ) -> impl Iterator<Item = &(RouteId, u16)> {
        let replicas =
            generation.list_partitions(view).flat_map(|(partition, nodes)| self.list_replicas(partition, nodes));
        replicas.flat_map(|replica| &replica.latest.hot_keys)
    }

    /// Returns the cost of each range of `generation` in the partitions that satisfy `is_counted`, if all are measured.
    /// The cheapest replica of each counts, so that a slow machine does not make a view look expensive.
    pub(crate) fn find_range_costs(
        &self,
        view: CollectionId,
        generation: &Generation,
        period: Period,
        is_counted: impl Fn(PartitionId) -> bool,
    ) -> Option<Vec<Cost>> {
        let mut costs = vec![Cost::default(); generation.replicas.len()];
        for (partition, nodes) in generation.list_partitions(view).filter(|(partition, _)| is_counted(*partition)) {
            let replicas = self.list_replicas(partition, nodes).filter_map(|replica| replica.find_cost(period));
            let range_cost = &mut costs[partition.index as usize];
            *range_cost = [*range_cost, replicas.min_by_key(|cost| cost.millicores)?].into_iter().sum();
        }
        Some(costs)
    }

    /// Returns the size of one replica of `generation`, if all its partitions are measured.
    pub(crate) fn find_state_bytes(&self, view: CollectionId, generation: &Generation) -> Option<u64> {
        let find_bytes = |(partition, nodes)| {
            self.list_replicas(partition, nodes).map(|replica| replica.latest.statistics.state_bytes).max()
        };
        generation.list_partitions(view).map(find_bytes).sum()
    }

    /// Returns the sums over the partitions of each view's current generation, with the oldest replica of each.
    pub(crate) fn sum_statistics(&self, metadata: &Metadata) -> BTreeMap<CollectionId, ViewStatistics> {
        let mut totals = BTreeMap::<_, ViewStatistics>::new();
        for (view, layout) in metadata.layouts.iter() {
            let total = totals.entry(*view).or_default();
            for (partition, nodes) in layout.get_current().list_partitions(*view) {
                let Some(replica) = self.list_replicas(partition, nodes).next() else { continue };
                let statistics = &replica.latest.statistics;
                total.state_bytes += statistics.state_bytes;
                total.cpu_us += statistics.cpu_us;
                total.input_change_count += statistics.input_change_count;
                // The partitions step at the same time.
                total.paced_us = total.paced_us.max(statistics.paced_us);
                total.error = total.error.take().or_else(|| statistics.error.clone());
            }
        }
        totals
    }
}
