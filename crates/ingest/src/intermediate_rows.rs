//! Keeps the intermediate versions of rows out of the spill of one cut.
//!
//! A cut that lacks memory seals after every slice, so a row that it updates many times has many versions. Once they exceed any
//! net change of the table, the new versions of large rows are *deferred*: only their keys are kept, and the latest rows are added at the end.
//!
//! # Invariant
//!
//! The filtered changes and the latest rows of the deferred keys add up to the sealed changes.

use std::collections::BTreeSet;

use tidemark_repr::{Key, RowBatch, RowBatchBuilder};
use tidemark_store::Partition;

use crate::table_writer::SLICE_BYTES;

/// A deferred row is this many times larger than its entry, which bounds the memory of the entries.
const MIN_ROW_SIZE_FACTOR: usize = 4;

/// Filters the sealed changes of one table at one timestamp.
#[derive(Default)]
pub struct IntermediateRowFilter {
    passed_bytes: usize,
    /// The largest size of the table so far.
    max_live_bytes: usize,
    deferred_keys: BTreeSet<Key>,
}

impl IntermediateRowFilter {
    /// Returns the part of `changes` that must be written now. They are the next sealed changes of `store`.
    pub fn filter_changes(&mut self, store: &Partition, changes: RowBatch) -> RowBatch {
        self.max_live_bytes = self.max_live_bytes.max(store.get_stats().live_bytes);
        if self.deferred_keys.is_empty() && self.passed_bytes <= 2 * self.max_live_bytes {
            self.passed_bytes += changes.get_byte_size();
            return changes;
        }
        let mut passed = RowBatchBuilder::new();
        for (row, diff) in &changes {
            let key = Key::from_columns(row, store.get_key_columns());
            if diff < 0 && self.deferred_keys.remove(&key) {
                continue;
            }
            if diff > 0 && row.as_bytes().len() >= MIN_ROW_SIZE_FACTOR * (size_of::<Key>() + key.get_heap_size()) {
                assert!(self.deferred_keys.insert(key), "a row is inserted before the retraction of its key");
            } else {
                passed.push(row, diff);
            }
        }
        passed.finish()
    }

    /// Returns a slice of the deferred insertions, or `None` after the last one. All changes must be sealed and filtered.
    pub fn take_deferred_rows(&mut self, store: &Partition) -> Option<RowBatch> {
        let mut rows = RowBatchBuilder::new();
        while rows.get_byte_size() < SLICE_BYTES
            && let Some(key) = self.deferred_keys.pop_first()
        {
            rows.push(&store.get_latest_row(&key).expect("a deferred row has no retraction"), 1);
        }
        (!rows.is_empty()).then(|| rows.finish())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::{Datum, Row};
    use tidemark_store::Change;

    use super::*;

    #[test]
    fn many_versions_add_up_to_the_net_change_in_a_few_times_its_size() {
        for seed in 0..20 {
            let (mut random, store) = (StdRng::seed_from_u64(seed), Partition::new(vec![0], 0));
            let pack_row = |id, version, length| {
                Row::pack([Datum::Int(id), Datum::Int(version), Datum::Text(&"d".repeat(length))])
            };
            let initial_rows = Vec::from_iter((0..30).map(|id| pack_row(id, 0, 50_000)));
            store.apply_upserts(1, initial_rows.iter().map(|row| Change::Upsert(row)));
            store.advance_upper(2);

            let (mut filter, mut spill) = (IntermediateRowFilter::default(), RowBatchBuilder::new());
            for version in 1..1000 {
                let id = random.random_range(0..40);
                let (key, row) = (
                    Key::pack([Datum::Int(id)]),
                    pack_row(id, version, [1, 50_000, 50_000][id as usize * version as usize % 3]),
                );
                store.apply_slice(
                    2,
                    [if random.random_bool(0.1) { Change::Delete(&key) } else { Change::Upsert(&row) }],
                    usize::MAX,
                );
                if random.random_bool(0.3) {
                    store.seal_slice(2, random.random_range(1..300_000));
                    store
                        .take_open_changes(2)
                        .for_each(|batch| spill.push_batch(&filter.filter_changes(&store, batch.rows)));
                }
            }
            store.seal_slice(2, usize::MAX);
            store.take_open_changes(2).for_each(|batch| spill.push_batch(&filter.filter_changes(&store, batch.rows)));
            while let Some(rows) = filter.take_deferred_rows(&store) {
                spill.push_batch(&rows);
            }

            assert!(spill.get_byte_size() < 5 * 40 * 50_000, "seed {seed} spills {} bytes", spill.get_byte_size());
            initial_rows.iter().for_each(|row| spill.push(row, 1));
            let latest_rows = (0..40).filter_map(|id| store.get_latest_row(&Key::pack([Datum::Int(id)])));
            latest_rows.for_each(|row| spill.push(&row, -1));
            assert!(spill.finish_consolidated().is_empty(), "seed {seed} differs from the net change");
        }
    }
}
