//! Consolidation of a step's updates by hashing.
//!
//! Consumers need one entry per row but no order, and most outputs have no duplicate at all. One
//! pass over a hash table finds that out at a fraction of the cost of a sort.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use tidemark_repr::hash::RandomState;
use tidemark_repr::work::{charge_rows, charge_sort};
use tidemark_repr::{Diff, RowBatch, RowBatchBuilder, RowRef};

/// From this many updates, the table of a consolidation no longer fits the cache.
const MIN_PRECHECKED_COUNT: usize = 1 << 16;

/// Returns true only if all rows differ. Sorting their hashes reads memory sequentially, and needs a
/// fifth of the memory of the table.
fn has_distinct_hashes(updates: &RowBatchBuilder) -> bool {
    charge_sort(updates.len());
    let hasher = RandomState::default();
    let mut hashes = Vec::with_capacity(updates.len());
    hashes.extend(updates.iter().map(|(row, _)| hasher.hash_one(row)));
    hashes.sort_unstable();
    hashes.is_sorted_by(|left, right| left < right)
}

/// Empties `updates`, none of which has a zero diff. Returns one entry per row whose diffs do not
/// sum to zero, in the order of first occurrence.
pub(crate) fn take_consolidated(updates: &mut RowBatchBuilder) -> RowBatch {
    if updates.is_empty() {
        return RowBatch::default();
    }
    if updates.len() == 1 || updates.len() >= MIN_PRECHECKED_COUNT && has_distinct_hashes(updates) {
        return updates.finish();
    }
    let hasher = RandomState::default();
    let mut entries: Vec<(&RowRef, Diff)> = Vec::with_capacity(updates.len());
    let mut indexes = HashTable::<usize>::with_capacity(updates.len());
    for (row, diff) in updates.iter() {
        charge_rows(1);
        let is_equal = |index: &usize| entries[*index].0 == row;
        match indexes.entry(hasher.hash_one(row), is_equal, |index| hasher.hash_one(entries[*index].0)) {
            Entry::Occupied(entry) => entries[*entry.get()].1 += diff,
            Entry::Vacant(entry) => {
                entry.insert(entries.len());
                entries.push((row, diff));
            }
        }
    }
    if entries.len() == updates.len() {
        return updates.finish();
    }
    let batch = entries.into_iter().filter(|(_, diff)| *diff != 0).collect();
    updates.clear();
    batch
}
