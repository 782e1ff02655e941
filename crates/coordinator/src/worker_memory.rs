//! The memory that workers have left for replicas, and what the ranges of views are known to require.

use std::collections::BTreeMap;

use tidemark_protocol::load::PartitionLoad;
use tidemark_repr::{CollectionId, NodeId, PartitionId};

/// A range that did not fit requires this fraction more than it had, so that noise does not move it between workers.
const SHORTAGE_MARGIN_DIVISOR: u64 = 32;
/// A shortage is forgotten after this time, because views also shrink. It is several times the longest delay of a
/// rebuild, so moves that fail add few snapshots to those.
const SHORTAGE_LIFETIME_MS: u64 = 300_000;

/// A view, one of its generations, and the index of a hash range.
pub(crate) type RangeId = (CollectionId, u32, usize);

fn get_range_id(partition: PartitionId) -> RangeId {
    (partition.collection, partition.generation, partition.index as usize)
}

/// A lower bound of the size of a range, from a worker where it did not fit.
struct Shortage {
    required_bytes: u64,
    recorded_at_ms: u64,
}

struct MemoryReport {
    free_bytes: u64,
    /// The size of each range, without its partitions that exceed the total limit.
    range_bytes: BTreeMap<RangeId, u64>,
}

/// The leader's knowledge of memory. It is volatile.
#[derive(Default)]
pub(crate) struct WorkerMemory {
    reports: BTreeMap<NodeId, MemoryReport>,
    /// A bound outlives its replica and only rises, so a range that fits nowhere stops moving.
    shortages: BTreeMap<RangeId, Shortage>,
}

impl WorkerMemory {
    /// Replaces the report of `node`.
    pub(crate) fn record_loads(&mut self, node: NodeId, loads: &[PartitionLoad], free_bytes: u64, now_ms: u64) {
        let mut range_bytes = BTreeMap::<_, u64>::new();
        for load in loads.iter().filter(|load| !load.exceeds_total_limit) {
            let total_bytes = range_bytes.entry(get_range_id(load.partition)).or_default();
            *total_bytes = total_bytes.saturating_add(load.statistics.state_bytes);
        }
        self.shortages.retain(|_, shortage| now_ms < shortage.recorded_at_ms + SHORTAGE_LIFETIME_MS);
        for range in loads.iter().filter(|load| load.exceeds_total_limit).map(|load| get_range_id(load.partition)) {
            let usable_bytes = free_bytes.saturating_add(range_bytes.get(&range).copied().unwrap_or(0));
            let required_bytes = usable_bytes.saturating_add(usable_bytes / SHORTAGE_MARGIN_DIVISOR + 1);
            if self.shortages.get(&range).is_none_or(|shortage| shortage.required_bytes < required_bytes) {
                self.shortages.insert(range, Shortage { required_bytes, recorded_at_ms: now_ms });
            }
        }
        self.reports.insert(node, MemoryReport { free_bytes, range_bytes });
    }

    pub(crate) fn remove_node(&mut self, node: NodeId) {
        self.reports.remove(&node);
    }

    /// Returns what `node` has left of its own limit, if it has reported that.
    pub(crate) fn find_free_bytes(&self, node: NodeId) -> Option<u64> {
        Some(self.reports.get(&node)?.free_bytes)
    }

    /// Returns the share of its limit that the views of `node` use, if it has reported that.
    pub(crate) fn find_used_percent(&self, node: NodeId) -> Option<u64> {
        let report = self.reports.get(&node)?;
        let used_bytes: u64 = report.range_bytes.values().sum();
        (100 * used_bytes).checked_div(used_bytes.saturating_add(report.free_bytes))
    }

    /// Returns whether `range` has recently exceeded the total limit of any worker.
    pub(crate) fn has_shortage(&self, range: RangeId) -> bool {
        self.shortages.contains_key(&range)
    }

    /// Returns the least that a new replica of `range` requires, given the last reports of its `replicas`.
    pub(crate) fn get_required_bytes(&self, range: RangeId, replicas: &[NodeId]) -> u64 {
        let sizes = replicas.iter().filter_map(|node| self.reports.get(node)?.range_bytes.get(&range).copied());
        sizes.chain(self.shortages.get(&range).map(|shortage| shortage.required_bytes)).max().unwrap_or(0)
    }
}
