//! What each node has reported of its cores, of the memory of its host and of the sizes of its partitions.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::{Metadata, NodeStatus};
use tidemark_protocol::load::{NodeCapacity, PartitionSize};
use tidemark_repr::{NodeId, PartitionId};

use crate::loads::Period;

/// The time constant of the recent use of cores. A rise counts at once, so that no split precedes the load that asks for it.
const RECENT_PERIOD_MS: f64 = 2_000.0;
/// The time constant of sustained values, which a burst or a bulk load hardly changes.
const SUSTAINED_PERIOD_MS: f64 = 20_000.0;
/// A node that reports its capacity less often than this has been down.
const MAX_REPORT_GAP_MS: u64 = 3_000;

/// Moves the exponential moving `average` with the time constant `period_ms` toward `value`, which has held for `elapsed_ms`.
fn update_average(average: f64, value: f64, elapsed_ms: u64, period_ms: f64) -> f64 {
    average + (value - average) * (elapsed_ms as f64 / period_ms).min(1.0)
}

struct CapacityRecord {
    latest: NodeCapacity,
    recent_millicores: f64,
    sustained_millicores: f64,
    reported_at_ms: u64,
    /// The first report after the last gap.
    started_at_ms: u64,
}

impl CapacityRecord {
    fn get_used_millicores(&self, period: Period) -> f64 {
        match period {
            Period::Recent => self.recent_millicores,
            Period::Sustained => self.sustained_millicores,
        }
    }
}

/// The cores of one node, with what all nodes of the deployment use of them. Other processes show only as lag.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct CoreUsage {
    /// The first node of the same host.
    pub host: NodeId,
    /// The first node with the same cores.
    pub core_group: NodeId,
    pub max_millicores: u64,
    pub used_millicores: u64,
}

impl CoreUsage {
    pub(crate) fn get_used_percent(self) -> u64 {
        100 * self.used_millicores / self.max_millicores.max(1)
    }
}

fn count_shared_cores(left_mask: &[u64], right_mask: &[u64]) -> f64 {
    left_mask.iter().zip(right_mask).map(|(left, right)| f64::from((left & right).count_ones())).sum()
}

/// The leader's knowledge of capacities and sizes. It is volatile.
#[derive(Default)]
pub(crate) struct NodeLoads {
    capacities: BTreeMap<NodeId, CapacityRecord>,
    /// The last sizes of each worker with the time of that report. A rate rises slowly and falls at once.
    sizes: BTreeMap<NodeId, (BTreeMap<PartitionId, PartitionSize>, u64)>,
}

impl NodeLoads {
    pub(crate) fn record_capacity(&mut self, node: NodeId, latest: NodeCapacity, now_ms: u64) {
        let (used_millicores, previous) = (f64::from(latest.used_millicores), self.capacities.get(&node));
        let compute_average = |period, period_ms| {
            previous.map_or(used_millicores, |record| {
                let elapsed_ms = now_ms - record.reported_at_ms;
                update_average(record.get_used_millicores(period), used_millicores, elapsed_ms, period_ms)
            })
        };
        let record = CapacityRecord {
            latest,
            recent_millicores: compute_average(Period::Recent, RECENT_PERIOD_MS).max(used_millicores),
            sustained_millicores: compute_average(Period::Sustained, SUSTAINED_PERIOD_MS),
            reported_at_ms: now_ms,
            started_at_ms: now_ms - self.get_uptime_ms(node, now_ms),
        };
        self.capacities.insert(node, record);
    }

    pub(crate) fn record_sizes(&mut self, node: NodeId, mut sizes: BTreeMap<PartitionId, PartitionSize>, now_ms: u64) {
        if let Some((previous_sizes, reported_at_ms)) = self.sizes.get(&node) {
            for (partition, PartitionSize { change_bytes_per_second: rate, .. }) in &mut sizes {
                let previous_rate = previous_sizes.get(partition).map_or(0, |size| size.change_bytes_per_second) as f64;
                let average = update_average(previous_rate, *rate as f64, now_ms - reported_at_ms, SUSTAINED_PERIOD_MS);
                *rate = u64::min(*rate, average as u64);
            }
        }
        self.sizes.insert(node, (sizes, now_ms));
    }

    pub(crate) fn remove_node(&mut self, node: NodeId) {
        self.capacities.remove(&node);
        self.sizes.remove(&node);
    }

    /// Returns for how long `node` has reported to this leader without a gap.
    pub(crate) fn get_uptime_ms(&self, node: NodeId, now_ms: u64) -> u64 {
        let record = self.capacities.get(&node).filter(|record| now_ms - record.reported_at_ms <= MAX_REPORT_GAP_MS);
        record.map_or(0, |record| now_ms - record.started_at_ms)
    }

    pub(crate) fn has_sizes(&self, node: NodeId) -> bool {
        self.sizes.contains_key(&node)
    }

    /// Returns the size of the largest replica of `partition`.
    pub(crate) fn get_size(&self, metadata: &Metadata, partition: PartitionId) -> PartitionSize {
        let find_size = |node| self.sizes.get(&node)?.0.get(&partition).copied();
        metadata.list_readable_replicas(partition).filter_map(find_size).max().unwrap_or_default()
    }

    /// Returns the further memory that the host and the cgroups of `node` can provide.
    pub(crate) fn find_available_bytes(&self, node: NodeId) -> Option<u64> {
        Some(self.capacities.get(&node)?.latest.available_bytes)
    }

    /// Returns the usage of the cores of each node that is up and has reported. A node loads all its cores equally.
    pub(crate) fn compute_core_usage(&self, metadata: &Metadata, period: Period) -> BTreeMap<NodeId, CoreUsage> {
        let nodes = metadata.nodes.values().filter(|node| node.status == NodeStatus::Up);
        let records = nodes.filter_map(|node| Some((node, self.capacities.get(&node.id)?)));
        // The first node of each host, and the first node and the used millicores of each of its core masks.
        let mut hosts = BTreeMap::<&str, (NodeId, BTreeMap<&[u64], (NodeId, f64)>)>::new();
        for (node, record) in records.clone() {
            let (_, groups) = hosts.entry(node.get_host()).or_insert((node.id, BTreeMap::new()));
            groups.entry(&record.latest.core_mask).or_insert((node.id, 0.0)).1 += record.get_used_millicores(period);
        }
        let usages = records.map(|(node, record)| {
            let ((host, groups), own_mask) = (&hosts[node.get_host()], &record.latest.core_mask[..]);
            let shares = groups.iter().map(|(mask, (_, millicores))| match *mask == own_mask {
                true => *millicores,
                false => millicores * count_shared_cores(mask, own_mask) / count_shared_cores(mask, mask).max(1.0),
            });
            let max_millicores = f64::from(record.latest.max_millicores);
            // The other nodes first use the cores beyond this node's quota.
            let extra_millicores = (1e3 * count_shared_cores(own_mask, own_mask) - max_millicores).max(0.0);
            let used_millicores = (shares.sum::<f64>() - extra_millicores).max(record.get_used_millicores(period));
            let (max_millicores, used_millicores) = (max_millicores as u64, used_millicores as u64);
            (node.id, CoreUsage { host: *host, core_group: groups[own_mask].0, max_millicores, used_millicores })
        });
        usages.collect()
    }
}
