//! The latest measurements that the workers have reported of their views.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::{Generation, Metadata};
use tidemark_protocol::load::{PartitionLoad, ViewStatistics};
use tidemark_repr::{CollectionId, NodeId, PartitionId};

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

/// A new leader starts without any, and has all within a second.
#[derive(Default)]
pub(crate) struct ViewLoads(BTreeMap<NodeId, BTreeMap<PartitionId, PartitionLoad>>);

impl ViewLoads {
    /// Replaces the measurements of `node`.
    pub(crate) fn record_loads(&mut self, node: NodeId, loads: Vec<PartitionLoad>) {
        self.0.insert(node, loads.into_iter().map(|load| (load.partition, load)).collect());
    }

    pub(crate) fn remove_node(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    /// Lists the partitions of `generation`, each with the measurements of one replica. That is the one with the least
    /// load, so that a slow machine does not make a view look expensive.
    pub(crate) fn list_loads(
        &self,
        view: CollectionId,
        generation: &Generation,
    ) -> impl Iterator<Item = (PartitionId, Option<&PartitionLoad>)> {
        generation.list_partitions(view).map(|(partition, nodes)| {
            (partition, self.list_replicas(partition, nodes).min_by_key(|load| load.millicores.unwrap_or(u32::MAX)))
        })
    }

    fn list_replicas(&self, partition: PartitionId, nodes: &[NodeId]) -> impl Iterator<Item = &PartitionLoad> {
        nodes.iter().filter_map(move |node| self.0.get(node)?.get(&partition))
    }

    /// Returns the cost of each range of `generation` in the partitions that satisfy `is_counted`, if all are measured.
    pub(crate) fn find_range_costs(
        &self,
        view: CollectionId,
        generation: &Generation,
        is_counted: impl Fn(PartitionId) -> bool,
    ) -> Option<Vec<Cost>> {
        let mut costs = vec![Cost::default(); generation.replicas.len()];
        for (partition, load) in self.list_loads(view, generation).filter(|(partition, _)| is_counted(*partition)) {
            let cost = &mut costs[partition.index as usize];
            cost.millicores += u64::from(load?.millicores?);
            cost.state_bytes += load?.statistics.state_bytes;
        }
        Some(costs)
    }

    /// Returns the sums over the partitions of each view's current generation, with the oldest replica of each.
    pub(crate) fn sum_statistics(&self, metadata: &Metadata) -> BTreeMap<CollectionId, ViewStatistics> {
        let mut totals = BTreeMap::<_, ViewStatistics>::new();
        for (view, layout) in metadata.layouts.iter() {
            let total = totals.entry(*view).or_default();
            for (partition, nodes) in layout.get_current().list_partitions(*view) {
                let Some(PartitionLoad { statistics, .. }) = self.list_replicas(partition, nodes).next() else {
                    continue;
                };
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
