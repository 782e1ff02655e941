//! Decides which collections are worth a copy. The coordinator uses it for the serving workers, and a frontend for its cache.
//!
//! A copy costs the application of its changes, and saves an exchange with a worker for each lookup. Both are expressed
//! in bytes of changes. A copy is created when it saves more than it costs. It is dropped once it has cost more than
//! building it again would, so a pause of its dashboards does not drop it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_repr::CollectionId;

/// The value of a lookup. A dashboard's lookups share their exchanges, so each is valued as the last one, which saves the
/// whole round trip. `journal/decisions/partition-cache.md` derives it.
const BYTES_PER_LOOKUP: f64 = 60_000.0;
/// The cost of following the upper of a collection that does not change.
const PROGRESS_BYTES_PER_SECOND: f64 = 60_000.0;
/// An unused copy of a small collection that does not change is dropped after this time.
pub const COPY_IDLE_TIMEOUT_MS: u64 = 600_000;
/// A copy is split by other columns once those are looked up this many times as often. That rebuilds it.
pub const KEY_CHANGE_FACTOR: f32 = 2.0;
/// An existing copy counts as this much more valuable, so that noise does not replace it.
const RETENTION_FACTOR: f64 = 1.5;

/// The measurements that decide about the copy of one collection.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CopyDemand {
    /// The columns by which it is mostly looked up.
    pub columns: Vec<usize>,
    /// The rate of its lookups.
    pub lookups_per_second: f32,
    /// The size of its current rows.
    pub live_bytes: usize,
    /// The rate of its changes.
    pub change_bytes_per_second: usize,
}

/// The demand for each collection that has been looked up recently.
pub type CopyDemands = BTreeMap<CollectionId, CopyDemand>;

impl CopyDemand {
    /// Returns what a copy saves less what it costs.
    fn compute_gain_bytes_per_second(&self) -> f64 {
        let cost = PROGRESS_BYTES_PER_SECOND + self.change_bytes_per_second as f64;
        f64::from(self.lookups_per_second) * BYTES_PER_LOOKUP - cost
    }

    /// Returns the loss at which a copy is dropped.
    fn compute_max_loss_bytes(&self) -> f64 {
        self.live_bytes as f64 + PROGRESS_BYTES_PER_SECOND * (COPY_IDLE_TIMEOUT_MS / 1000) as f64
    }
}

/// What the selected copies may use together.
#[derive(Clone, Copy, Debug)]
pub struct CopyLimits {
    /// The size of their current rows.
    pub live_bytes: usize,
    /// The rate of their changes.
    pub change_bytes_per_second: usize,
}

/// The choice of copies over time.
#[derive(Default)]
pub struct CopySelector {
    /// What each existing copy has cost beyond its savings, since it last paid for itself.
    loss_bytes: BTreeMap<CollectionId, f64>,
    selected_at_ms: u64,
}

impl CopySelector {
    /// Returns the collections of `demands` that should have a copy, by descending lookups per byte.
    pub fn select_copies(
        &mut self,
        demands: &CopyDemands,
        has_copy: impl Fn(CollectionId) -> bool,
        mut limits: CopyLimits,
        now_ms: u64,
    ) -> Vec<CollectionId> {
        let elapsed_seconds = (now_ms - self.selected_at_ms) as f64 / 1000.0;
        let compute_loss = |(collection, demand): (&CollectionId, &CopyDemand)| {
            let gain_bytes = demand.compute_gain_bytes_per_second() * elapsed_seconds;
            (*collection, self.loss_bytes.get(collection).map_or(0.0, |loss_bytes| (loss_bytes - gain_bytes).max(0.0)))
        };
        self.loss_bytes = demands.iter().filter(|(collection, _)| has_copy(**collection)).map(compute_loss).collect();
        self.selected_at_ms = now_ms;

        let mut candidates: Vec<_> = (demands.iter())
            .filter_map(|(collection, demand)| Some((self.compute_priority(*collection, demand)?, *collection, demand)))
            .collect();
        candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
        let mut selected = Vec::new();
        for (_, collection, demand) in candidates {
            if demand.live_bytes <= limits.live_bytes
                && demand.change_bytes_per_second <= limits.change_bytes_per_second
            {
                limits.live_bytes -= demand.live_bytes;
                limits.change_bytes_per_second -= demand.change_bytes_per_second;
                selected.push(collection);
            }
        }
        selected
    }

    /// Returns `None` if `collection` is not worth a copy.
    fn compute_priority(&self, collection: CollectionId, demand: &CopyDemand) -> Option<f64> {
        let lookups_per_byte = f64::from(demand.lookups_per_second) / demand.live_bytes.max(1) as f64;
        match self.loss_bytes.get(&collection) {
            Some(loss_bytes) => {
                (*loss_bytes < demand.compute_max_loss_bytes()).then_some(lookups_per_byte * RETENTION_FACTOR)
            }
            None => (demand.compute_gain_bytes_per_second() >= 0.0).then_some(lookups_per_byte),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: CopyLimits = CopyLimits { live_bytes: 3000, change_bytes_per_second: 10_000_000 };

    /// A selector whose selection takes effect at once.
    #[derive(Default)]
    struct Holder {
        selector: CopySelector,
        copies: Vec<CollectionId>,
        now_ms: u64,
    }

    impl Holder {
        /// Selects once per second for `second_count` seconds. Each input is a lookup rate, a size and a change rate.
        fn select_for(&mut self, second_count: u64, inputs: &[(f32, usize, usize)]) -> Vec<u32> {
            let build_demand = |&(lookups_per_second, live_bytes, change_bytes_per_second)| CopyDemand {
                columns: vec![0],
                lookups_per_second,
                live_bytes,
                change_bytes_per_second,
            };
            let demands = (0..).map(CollectionId).zip(inputs.iter().map(build_demand)).collect();
            for _ in 0..second_count {
                self.now_ms += 1000;
                let has_copy = |collection| self.copies.contains(&collection);
                self.copies = self.selector.select_copies(&demands, has_copy, LIMITS, self.now_ms);
            }
            self.copies.iter().map(|collection| collection.0).collect()
        }
    }

    #[test]
    fn a_collection_gets_a_copy_only_if_its_lookups_outweigh_its_changes() {
        assert_eq!(Holder::default().select_for(1, &[(0.5, 1, 0), (10.0, 1, 0), (10.0, 1, 900_000)]), [1]);
    }

    #[test]
    fn an_unused_copy_is_dropped_sooner_if_it_changes_more() {
        let mut holder = Holder::default();
        assert_eq!(holder.select_for(5, &[(100.0, 1, 0), (100.0, 1, 3_540_000)]), [0, 1]);
        let unused = [(0.0, 1, 0), (0.0, 1, 3_540_000)];
        assert_eq!(holder.select_for(9, &unused), [0, 1]);
        assert_eq!(holder.select_for(2, &unused), [0]);
        assert_eq!(holder.select_for(580, &unused), [0]);
        assert_eq!(holder.select_for(10, &[(100.0, 1, 0)]), [0]);
        assert_eq!(holder.select_for(590, &unused), [0]);
        assert_eq!(holder.select_for(20, &unused), [0; 0]);
    }

    #[test]
    fn the_limits_exclude_the_fewest_lookups_per_byte() {
        assert_eq!(Holder::default().select_for(1, &[(900.0, 1, 6_000_000), (990.0, 1, 6_000_000)]), [1]);
        let mut holder = Holder::default();
        assert_eq!(holder.select_for(1, &[(1e6, 3001, 0), (100.0, 2000, 0), (90.0, 2000, 0), (2.0, 1000, 0)]), [1, 3]);
        assert_eq!(holder.select_for(1, &[(1e6, 3001, 0), (100.0, 2000, 0), (140.0, 2000, 0), (2.0, 1001, 0)]), [1]);
        assert_eq!(holder.select_for(1, &[(1e6, 3001, 0), (100.0, 2000, 0), (160.0, 2000, 0)]), [2]);
    }
}
