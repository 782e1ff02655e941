//! Deletes many rows without a second copy of them.
//!
//! An ordinary deletion has its row three times until it expires: in its cell, in the undo log and in the changelog. Here
//! the row moves from its cell to a batch of the changelog, and its undo record points into that batch.
//!
//! # Invariant
//!
//! [`MovedRows`] keeps a batch while a record can point into it. A record is in the undo log until it expires. After that
//! it is pinned only for a snapshot whose horizon is above the record's `begin` and not above its deletion.

use std::collections::{BTreeMap, VecDeque};

use tidemark_repr::hash::HashSet;
use tidemark_repr::memory::MemoryAccount;
use tidemark_repr::{Key, RowBatch, RowBatchBuilder, UpdateBatch};

use super::Table;
use crate::cell_heap::compute_page_bytes;
use crate::changelog::{ChangelogEntry, create_entry};
use crate::pinned_versions::PinnedVersions;
use crate::undo_log::release_capacity;
use crate::version::{Sequence, Version};

/// The index is prefetched this many keys ahead, and the cell half as far.
const PREFETCH_DISTANCE: usize = 16;

struct MovedBatch {
    rows: RowBatch,
    /// The least `begin` of the rows.
    first_begin: Sequence,
    last_deletion: Sequence,
}

/// The batches that records point into.
#[derive(Default)]
pub(crate) struct MovedRows {
    /// Those with a record in the undo log, in its order.
    unexpired: VecDeque<MovedBatch>,
    /// The others, by the horizon of the latest snapshot that may see one of their rows, with the sum of their sizes.
    pinned: BTreeMap<Sequence, (Vec<MovedBatch>, usize)>,
    byte_count: usize,
}

impl MovedRows {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the size of the batches that no snapshot after `horizon` keeps.
    pub fn get_pinned_bytes(&self, horizon: Sequence) -> usize {
        self.pinned.get(&horizon).map_or(0, |(_, byte_count)| *byte_count)
    }

    /// Frees or pins one batch whose records have expired or whose snapshot is released. Returns false if there is none.
    /// `versions` must have removed the records of all released snapshots.
    pub fn release_batch(&mut self, first_live: Sequence, versions: &PinnedVersions) -> bool {
        let expired = self.unexpired.pop_front_if(|batch| batch.last_deletion < first_live);
        let Some(batch) = expired.or_else(|| self.take_released_batch(versions)) else { return false };
        release_capacity(&mut self.unexpired);
        match versions.find_latest_horizon(batch.last_deletion).filter(|horizon| batch.first_begin < *horizon) {
            Some(horizon) => {
                let (batches, byte_count) = self.pinned.entry(horizon).or_default();
                *byte_count += batch.rows.get_byte_size();
                batches.push(batch);
            }
            None => self.byte_count -= batch.rows.get_byte_size(),
        }
        true
    }

    fn take_released_batch(&mut self, versions: &PinnedVersions) -> Option<MovedBatch> {
        let is_released = |horizon: Sequence| versions.find_latest_horizon(horizon) != Some(horizon);
        let (&horizon, (batches, byte_count)) = self.pinned.iter_mut().find(|(horizon, _)| is_released(**horizon))?;
        let batch = batches.pop().expect("no list of batches is empty");
        *byte_count -= batch.rows.get_byte_size();
        if batches.is_empty() {
            self.pinned.remove(&horizon);
        }
        if self.pinned.is_empty() {
            self.pinned = BTreeMap::new();
        }
        Some(batch)
    }
}

impl Table {
    /// Deletes the rows of a prefix of `keys`, which are paired with their hashes, and removes that prefix. Returns the
    /// retractions, if there are any. All earlier changes must be sealed.
    ///
    /// The batch has the size of a page of cells, so that the allocator can reuse the pages that the deletion frees.
    pub fn move_rows(&mut self, keys: &mut &[(u64, &Key)], changelog_memory: &MemoryAccount) -> Option<ChangelogEntry> {
        assert_eq!(self.first_unsealed, self.undo_log.get_live_range().end, "a change is not sealed");
        let (mut retractions, mut locations, mut slots) = (RowBatchBuilder::new(), Vec::new(), HashSet::default());
        let mut page_bytes = None;
        while let Some(&(hash, key)) = keys.first() {
            keys.get(PREFETCH_DISTANCE).inspect(|(hash, _)| self.rows.prefetch_group(*hash));
            keys.get(PREFETCH_DISTANCE / 2).inspect(|(hash, _)| self.rows.prefetch_candidate(*hash));
            if let Some((location, version)) = self.rows.find_by_key(hash, key)
                && version.count != 0
                && slots.insert(version.slot)
            {
                let cell_bytes = self.rows.get_cell(location.address).len();
                let page_bytes = *page_bytes.get_or_insert_with(|| compute_page_bytes(cell_bytes));
                if retractions.get_byte_size() + cell_bytes > page_bytes {
                    break;
                }
                retractions.push(version.row, -version.count);
                locations.push(location);
            }
            *keys = &keys[1..];
        }
        if locations.is_empty() {
            return None;
        }
        let entry = create_entry(changelog_memory, || UpdateBatch::new(self.written_timestamp, retractions.to_batch()));
        let rows = entry.2.get_plain_batch().expect("the block is new").rows.clone();
        let (mut first_begin, mut last_deletion) = (Sequence::MAX, 0);
        for (location, (row, _)) in locations.into_iter().zip(&rows) {
            let Version { slot, begin, count, is_hashed_by_row, .. } = self.rows.get_version(location.address);
            let version = Version { slot, begin, count, is_hashed_by_row, row };
            first_begin = first_begin.min(begin);
            // SAFETY: `row` is in `rows`, which `moved_rows` keeps for as long as the record or a copy of it exists.
            last_deletion = self.undo_log.push_record(&unsafe { version.encode_reference() });
            self.undo_log.mark_for_cleanup(last_deletion);
            let row = self.rows.key.get_key_prefix(row);
            self.rows.replace_version(location, &Version { begin: last_deletion, count: 0, row, ..version });
            self.rows.shrink_deletion(location.address);
        }
        let _scope = self.undo_log.memory.enter();
        self.moved_rows.byte_count += rows.get_byte_size();
        self.moved_rows.unexpired.push_back(MovedBatch { rows, first_begin, last_deletion });
        Some(entry)
    }
}
