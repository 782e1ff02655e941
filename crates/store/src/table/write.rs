//! Applies diffs and upserts.
//!
//! A write has two phases. The first changes cells, and saves each to the undo log before its first change. The second seals
//! those records: it derives the net change of each slot, and applies it to the ordered indexes. Garbage collection stops at
//! the first unsealed record. A new slot of the initial contents skips both phases, because no earlier time is read from it.

use smallvec::SmallVec;
use tidemark_repr::{Diff, RowBatchBuilder, RowRef, Timestamp};

use super::Table;
use crate::current_rows::Location;
use crate::item_tree::Lifetime;
use crate::version::{HEADER_BYTES, Version};

/// The most records that one call seals. A mask of 64 bits covers them.
pub(crate) const SEALED_RECORD_COUNT: usize = u64::BITS as usize;

impl Table {
    /// Gives the following changes `timestamp`.
    pub fn begin_write(&mut self, timestamp: Timestamp) {
        self.written_timestamp = timestamp;
        self.undo_log.begin_write(timestamp);
    }

    /// Stores `row` in a new slot. `count` is not zero.
    fn insert_row(&mut self, hash: u64, is_hashed_by_row: bool, row: &RowRef, count: Diff) {
        let is_initial = self.written_timestamp == self.as_of;
        let begin = if is_initial { 0 } else { self.undo_log.get_live_range().end };
        let mut version = Version { slot: 0, begin, count, is_hashed_by_row, row };
        self.rows.insert_version(hash, &mut version);
        self.unsealed_bytes += version.get_encoded_bytes();
        if is_initial {
            let duplicates = (is_hashed_by_row && !self.rows.key.columns.is_empty()).then_some(&mut self.duplicates);
            self.indexes.iter_mut().chain(duplicates).for_each(|index| index.add_version(&version, Lifetime::NO_END));
        } else {
            let mut record = [0; HEADER_BYTES];
            Version { begin: 0, count: 0, row: row.split_at(0).0, ..version }.encode(&mut record);
            self.undo_log.push_record(&record);
        }
    }

    /// Gives the slot at `location` `count` copies of `row`, which has the slot's hash.
    #[inline]
    fn replace_row(&mut self, location: Location, row: &RowRef, count: Diff) {
        let cell = self.rows.get_cell(location.address);
        let Version { slot, mut begin, is_hashed_by_row, .. } = Version::decode(cell);
        if begin < self.first_unsealed {
            if !self.indexes.is_empty() {
                self.rows.get_slots().prefetch_address(slot);
            }
            begin = self.undo_log.push_record(cell);
            self.unsealed_bytes += cell.len() + if count == 0 { 0 } else { row.as_bytes().len() };
        } else {
            self.unsealed_bytes += row.as_bytes().len().saturating_sub(cell.len());
        }
        if count == 0 {
            self.undo_log.mark_for_cleanup(begin);
        }
        let row = if count == 0 && !is_hashed_by_row { self.rows.key.get_key_prefix(row) } else { row };
        self.rows.replace_version(location, &Version { slot, begin, count, is_hashed_by_row, row });
    }

    /// Adds `diff` copies of `row`, whose [`hash_row_key`](crate::row_key::PrimaryKey::hash_row_key) is `hash`.
    pub fn apply_diff(&mut self, hash: u64, row: &RowRef, diff: Diff) {
        if self.rows.key.columns.is_empty() {
            return match self.rows.find_by_row(hash, row) {
                Some((location, version)) => self.replace_row(location, row, version.count + diff),
                None => self.insert_row(hash, true, row, diff),
            };
        }
        let first = self.rows.find_by_row_key(hash, row);
        if let Some((location, version)) = first.filter(|(_, version)| version.get_present_row() == Some(row)) {
            return self.replace_row(location, row, version.count + diff);
        }
        let hash_row = || self.rows.key.hash_bytes(row.as_bytes());
        let duplicate = if self.has_duplicates() { self.rows.find_by_row(hash_row(), row) } else { None };
        match (duplicate, first) {
            (Some((location, version)), _) => self.replace_row(location, row, version.count + diff),
            (None, None) => self.insert_row(hash, false, row, diff),
            (None, Some((location, Version { count: 0, .. }))) => self.replace_row(location, row, diff),
            (None, Some(_)) => self.insert_row(hash_row(), true, row, diff),
        }
    }

    /// Retracts `count` copies of `old_row` and inserts as many of `new_row`. Their common key has `hash`.
    pub fn apply_replacement(&mut self, hash: u64, old_row: &RowRef, new_row: &RowRef, count: Diff) {
        match self.rows.find_copies(hash, old_row, count) {
            Some(location) if !self.has_duplicates() => self.replace_row(location, new_row, count),
            _ => {
                self.apply_diff(hash, old_row, -count);
                self.apply_diff(hash, new_row, count);
            }
        }
    }

    /// Makes `row` the row of its key, which has `hash`. A table that takes upserts has one slot per key.
    pub fn upsert_row(&mut self, hash: u64, row: &RowRef) {
        match self.rows.find_by_row_key(hash, row) {
            Some((location, version)) => {
                // Sealing finds the new row through its slot.
                self.rows.get_slots().prefetch_address(version.slot);
                self.replace_row(location, row, 1);
            }
            None => self.insert_row(hash, false, row, 1),
        }
    }

    /// Returns the row with the key of `row`, with the changes of the write in progress.
    pub fn get_latest_row(&self, hash: u64, row: &RowRef) -> Option<&RowRef> {
        self.rows.find_by_row_key(hash, row)?.1.get_present_row()
    }

    pub fn delete_key(&mut self, hash: u64, key: &[u8]) {
        if let Some((location, version)) = self.rows.find_by_key(hash, key).filter(|(_, version)| version.count != 0) {
            let key_prefix = self.rows.key.get_key_prefix(version.row).to_row();
            self.replace_row(location, &key_prefix, 0);
        }
    }

    /// Seals some records of the write in progress, and appends their net changes to `diffs`. Returns whether
    /// any are left. It stops once `diffs` has `limit_bytes`.
    pub fn seal_changes(&mut self, mut diffs: Option<&mut RowBatchBuilder>, limit_bytes: usize) -> bool {
        let end = self.undo_log.get_live_range().end;
        let mut unsealed = self.first_unsealed..end.min(self.first_unsealed + SEALED_RECORD_COUNT as u64);
        let has_indexes = !self.indexes.is_empty() || self.has_duplicates();
        if diffs.is_none() && !has_indexes {
            (self.first_unsealed, self.unsealed_bytes) = (end, 0);
            return false;
        }
        let mut changes = SmallVec::<[_; SEALED_RECORD_COUNT]>::new();
        for sequence in unsealed.clone() {
            if diffs.as_ref().is_some_and(|diffs| diffs.get_byte_size() >= limit_bytes) {
                unsealed.end = sequence;
                break;
            }
            let old = Version::decode(self.undo_log.get_record(sequence));
            let address = self.rows.get_slots().find_address(old.slot).expect("a slot outlives its records");
            let new = self.rows.get_version(address);
            if old.count == new.count && old.get_present_row() == new.get_present_row() {
                continue;
            }
            if let Some(diffs) = &mut diffs {
                if old.count != 0 {
                    diffs.push(old.row, -old.count);
                }
                if new.count != 0 {
                    diffs.push(new.row, new.count);
                }
            }
            changes.extend(has_indexes.then_some((sequence, [old, new])));
        }
        let (key_columns, mut ended_mask) = (&self.rows.key.columns, 0u64);
        let duplicates = self.has_duplicates().then_some((&mut self.duplicates, false));
        for (index, has_all_slots) in self.indexes.iter_mut().map(|index| (index, true)).chain(duplicates) {
            // A slot keeps its key, so an update does not move it in an index on the key.
            let is_on_key = *index.columns == **key_columns;
            let changes = changes.iter().filter(|(_, [old, new])| {
                (has_all_slots || new.is_hashed_by_row) && !(is_on_key && old.count != 0 && new.count != 0)
            });
            index.apply_changes(changes, |sequence| ended_mask |= 1 << (sequence - unsealed.start));
        }
        drop(changes);
        for sequence in unsealed.clone().filter(|sequence| ended_mask >> (sequence - unsealed.start) & 1 != 0) {
            self.undo_log.mark_for_cleanup(sequence);
        }
        self.first_unsealed = unsealed.end;
        self.unsealed_bytes = if unsealed.end < end { self.unsealed_bytes } else { 0 };
        unsealed.end < end
    }
}
