//! The versioned rows of a partition, their indexes and their garbage collection.
//!
//! An entry has at most one visible version at any time: its current one, one in the undo log, or a
//! pinned one. Rows that share a key at the same time have separate entries.
//!
//! A write has two phases. The first changes entries, and saves each to the undo log before its first
//! change. The second seals those records: it derives the net change of each entry, and applies it to
//! the ordered indexes. Garbage collection stops at the first unsealed record. A new entry of the initial
//! contents skips both phases, because no earlier time is read from the indexes.

use std::hash::BuildHasher;

use tidemark_repr::hash::RandomState;
use tidemark_repr::{Diff, Key, RowRef, Timestamp, prefetch_value};

use crate::chain_shortcuts::ChainShortcuts;
use crate::entry::{Entry, EntrySizes, Slab, Slot};
use crate::ordered_index::{LIVE, OrderedIndex};
use crate::pinned_versions::{PinnedVersion, PinnedVersions, find_pinning_snapshot};
use crate::primary_index::PrimaryIndex;
use crate::selection::{Columns, extract_key};
use crate::undo_log::{Sequence, UndoLog};

/// A primary key with its hash.
#[derive(Clone)]
pub(crate) struct HashedKey {
    key: Key,
    hash: u32,
}

/// The parameters and the progress of one compaction.
pub(crate) struct GarbageCollection {
    index_since: Timestamp,
    /// The times below `index_since` that stay readable, sorted.
    snapshots: Vec<Timestamp>,
    released_snapshots: Vec<Timestamp>,
}

#[derive(Default)]
pub(crate) struct Table {
    /// Empty for a keyless collection, whose entries are keyed by a hash of the row.
    pub key_columns: Columns,
    /// The time of the initial contents.
    as_of: Timestamp,
    pub entries: Slab,
    pub indexes: Vec<OrderedIndex>,
    primary: PrimaryIndex,
    hasher: RandomState,
    undo_log: UndoLog,
    shortcuts: ChainShortcuts,
    /// The first record of the write in progress, or the end of the undo log.
    first_unsealed: Sequence,
    /// Every version that ended through this time has left the undo log.
    expired_time: Timestamp,
    pinned: PinnedVersions,
    pub sizes: EntrySizes,
}

impl Table {
    pub fn new(key_columns: &[usize], as_of: Timestamp) -> Self {
        let first_unsealed = UndoLog::default().get_live_range().end;
        Self { key_columns: key_columns.into(), as_of, first_unsealed, ..Self::default() }
    }

    /// Returns the memory that exists only for versions that are no longer current.
    pub fn get_version_bytes(&self) -> usize {
        let deleted_count = self.primary.get_slot_count() - self.sizes.live_row_count;
        let entry_bytes = self.sizes.deleted_bytes + deleted_count * PrimaryIndex::BYTES_PER_SLOT;
        let index_bytes: usize = self.indexes.iter().map(OrderedIndex::get_version_bytes).sum();
        self.undo_log.get_byte_count() + self.pinned.get_byte_count() + entry_bytes + index_bytes
    }

    fn compute_hash(&self, key: &Key) -> u32 {
        self.hasher.hash_one(key.as_bytes()) as u32
    }

    /// Hashes `key`, and starts loading its bucket.
    pub fn hash_key(&self, key: Key) -> HashedKey {
        let hash = self.compute_hash(&key);
        self.primary.prefetch_bucket(hash);
        HashedKey { key, hash }
    }

    pub fn hash_row_key(&self, row: &RowRef) -> HashedKey {
        self.hash_key(if self.key_columns.is_empty() {
            Key::from_bytes(&self.hasher.hash_one(row.as_bytes()).to_le_bytes())
        } else {
            extract_key(row, &self.key_columns)
        })
    }

    /// Loads the entries and rows of `keys`, one level at a time so that the misses overlap.
    pub fn prefetch_entries<'a>(&self, keys: impl Iterator<Item = &'a HashedKey> + Clone) {
        self.undo_log.prefetch_end();
        let slots = keys.filter_map(|key| self.primary.iter_slots(key.hash).next());
        slots.clone().for_each(|slot| prefetch_value(&self.entries[slot]));
        slots.for_each(|slot| self.entries[slot].prefetch_row());
    }

    fn iter_slots_with_hash(&self, key: &Key, hash: u32) -> impl Iterator<Item = Slot> {
        self.primary.iter_slots(hash).filter(move |slot| self.entries[*slot].key == *key)
    }

    /// Iterates over the entries that have or had `key`.
    pub fn iter_slots(&self, key: &Key) -> impl Iterator<Item = Slot> {
        self.iter_slots_with_hash(key, self.compute_hash(key))
    }

    /// Returns the row of `slot` and its multiplicity at `timestamp`, which must be readable.
    #[inline]
    pub fn find_version(&self, slot: Slot, timestamp: Timestamp) -> Option<(&RowRef, Diff)> {
        let entry = &self.entries[slot];
        let version = if entry.begin <= timestamp {
            Some((entry.get_row(), entry.count))
        } else {
            self.find_old_version(slot, timestamp)
        };
        version.filter(|(_, count)| *count != 0)
    }

    /// Returns the first time after `timestamp` at which the entry of `slot` changed. `timestamp` must be at
    /// least the index's since.
    pub fn find_next_change(&self, slot: Slot, timestamp: Timestamp) -> Option<Timestamp> {
        let entry = Some(&self.entries[slot]).filter(|entry| entry.begin > timestamp)?;
        let changes = self.undo_log.iter_chain(entry.previous).map(|(record, _)| record.end);
        changes.take_while(|change| *change > timestamp).last()
    }

    fn find_old_version(&self, slot: Slot, timestamp: Timestamp) -> Option<(&RowRef, Diff)> {
        // The chain of a hot key is long, so a time that is older than most of it tries the pins first.
        let find_pinned = || self.pinned.find_version(slot, timestamp).map(|version| (version.row, version.count));
        let find_in_chain = || {
            let version = self.shortcuts.find_record(&self.undo_log, (slot, &self.entries[slot]), timestamp);
            version.map(|(record, row)| (row, record.count))
        };
        if timestamp < self.expired_time {
            find_pinned().or_else(find_in_chain)
        } else {
            find_in_chain().or_else(find_pinned)
        }
    }

    /// Stores `row` in a new entry. `count` is not zero.
    fn insert_row(&mut self, HashedKey { key, hash }: HashedKey, row: &RowRef, timestamp: Timestamp, count: Diff) {
        let slot = self.entries.allocate(key);
        self.primary.insert_slot(hash, slot);
        if timestamp > self.as_of {
            self.sizes.add_entry(&self.entries[slot]);
            return self.replace_row(slot, row, timestamp, count);
        }
        let entry = &mut self.entries[slot];
        entry.set_row(row);
        (entry.begin, entry.count) = (timestamp, count);
        self.sizes.add_entry(entry);
        self.indexes.iter_mut().for_each(|index| index.apply_change(slot, None, Some(row), timestamp));
    }

    fn update_entry(&mut self, slot: Slot, timestamp: Timestamp, change: impl FnOnce(&mut Entry)) {
        let entry = &mut self.entries[slot];
        if entry.previous < self.first_unsealed {
            entry.previous = self.undo_log.push_version(slot, entry, timestamp);
            entry.begin = timestamp;
        }
        self.sizes.remove_entry(entry);
        change(entry);
        self.sizes.add_entry(entry);
    }

    fn replace_row(&mut self, slot: Slot, row: &RowRef, timestamp: Timestamp, count: Diff) {
        self.update_entry(slot, timestamp, |entry| {
            entry.set_row(row);
            entry.count = count;
        });
    }

    pub fn apply_diff(&mut self, key: HashedKey, row: &RowRef, timestamp: Timestamp, diff: Diff) {
        let (mut equal_slot, mut vacant_slot) = (None, None);
        for slot in self.iter_slots_with_hash(&key.key, key.hash) {
            match &self.entries[slot] {
                entry if entry.count == 0 => vacant_slot = Some(slot),
                entry if entry.get_row() == row => equal_slot = Some(slot),
                _ => {}
            }
        }
        match (equal_slot, vacant_slot) {
            (Some(slot), _) => self.update_entry(slot, timestamp, |entry| entry.count += diff),
            (None, Some(slot)) => self.replace_row(slot, row, timestamp, diff),
            (None, None) => self.insert_row(key, row, timestamp, diff),
        }
    }

    /// Retracts `count` copies of the first of `rows` and inserts as many of the second. Both have `key`.
    pub fn apply_replacement(&mut self, key: HashedKey, rows: (&RowRef, &RowRef), timestamp: Timestamp, count: Diff) {
        let mut slots = self.iter_slots_with_hash(&key.key, key.hash);
        let only_slot = slots.next().filter(|_| slots.next().is_none());
        drop(slots);
        match only_slot.filter(|slot| self.entries[*slot].count == count && self.entries[*slot].get_row() == rows.0) {
            Some(slot) => self.replace_row(slot, rows.1, timestamp, count),
            None => {
                self.apply_diff(key.clone(), rows.0, timestamp, -count);
                self.apply_diff(key, rows.1, timestamp, count);
            }
        }
    }

    /// Makes `row` the row of its key. A table that takes upserts has one entry per key.
    pub fn upsert_row(&mut self, key: HashedKey, row: &RowRef, timestamp: Timestamp) {
        let slot = self.iter_slots_with_hash(&key.key, key.hash).next();
        match slot {
            Some(slot) => self.replace_row(slot, row, timestamp, 1),
            None => self.insert_row(key, row, timestamp, 1),
        }
    }

    /// Returns the row of `key`, with the changes of the write in progress.
    pub fn get_latest_row(&self, key: &HashedKey) -> Option<&RowRef> {
        let mut entries = self.iter_slots_with_hash(&key.key, key.hash).map(|slot| &self.entries[slot]);
        entries.find(|entry| entry.count != 0).map(|entry| entry.get_row())
    }

    pub fn delete_key(&mut self, key: HashedKey, timestamp: Timestamp) {
        let slot = self.iter_slots_with_hash(&key.key, key.hash).find(|slot| self.entries[*slot].count != 0);
        if let Some(slot) = slot {
            self.update_entry(slot, timestamp, |entry| entry.count = 0);
        }
    }

    /// Seals up to `record_limit` records of the write in progress, and calls `emit_diff` with their net
    /// changes. Returns whether any are left.
    pub fn seal_changes(&mut self, record_limit: usize, mut emit_diff: impl FnMut(&RowRef, Diff)) -> bool {
        for _ in 0..record_limit {
            let Some((record, old_row)) = self.undo_log.get_record(self.first_unsealed) else { return false };
            let entry = &self.entries[record.slot];
            let old = (record.count != 0).then_some((old_row, record.count));
            let new = (entry.count != 0).then_some((entry.get_row(), entry.count));
            if old != new {
                old.into_iter().for_each(|(row, count)| emit_diff(row, -count));
                new.into_iter().for_each(|(row, count)| emit_diff(row, count));
                // An entry keeps its key, so an update does not move it in an index on the key.
                let is_update = old.is_some() && new.is_some();
                for index in self.indexes.iter_mut().filter(|index| !is_update || *index.columns != *self.key_columns) {
                    index.apply_change(record.slot, old.map(|(row, _)| row), new.map(|(row, _)| row), record.end);
                }
            }
            if new.is_none() {
                self.undo_log.mark_deletion(self.first_unsealed);
            }
            self.first_unsealed += 1;
        }
        true
    }

    /// Indexes up to `slot_limit` more entries for an incomplete index. Returns false if there is none.
    pub fn continue_index_build(&mut self, slot_limit: Slot) -> bool {
        let Some(index) = self.indexes.iter_mut().find(|index| !index.is_complete()) else { return false };
        let (start, slot_count) = (index.build_position.unwrap_or(0), self.entries.get_slot_count());
        let end = slot_count.min(start.saturating_add(slot_limit));
        for slot in start..end {
            let entry = &self.entries[slot];
            let chain = self.undo_log.iter_chain(entry.previous).map(|(record, row)| (row, record.count, record.end));
            let pinned = self.pinned.iter_versions(slot).map(|version| (version.row, version.count, version.end));
            let mut versions = [(entry.get_row(), entry.count, LIVE)].into_iter().chain(chain).chain(pinned);
            // Sealing will apply an unsealed change, so until then the saved version counts as current.
            let current = versions.nth(usize::from(entry.previous >= self.first_unsealed));
            for (row, count, end) in current.map(|(row, count, _)| (row, count, LIVE)).into_iter().chain(versions) {
                if count != 0 {
                    index.add_version(slot, row, end);
                }
            }
        }
        index.build_position = (end < slot_count).then_some(end);
        true
    }

    /// Prepares to remove the versions that no time from `index_since` onwards and none of the sorted
    /// `snapshots` can see.
    pub fn start_collection(&self, index_since: Timestamp, snapshots: Vec<Timestamp>) -> GarbageCollection {
        GarbageCollection {
            index_since,
            released_snapshots: self.pinned.find_released_snapshots(&snapshots),
            snapshots,
        }
    }

    /// Does up to `step_limit` steps of `collection`, and returns whether there may be more.
    pub fn collect_garbage(&mut self, collection: &mut GarbageCollection, step_limit: usize) -> bool {
        (0..step_limit).all(|_| {
            self.expire_record(collection)
                || self.release_pinned_version(collection)
                || self.indexes.iter_mut().any(|index| index.collect_item(self.expired_time, &self.pinned))
        })
    }

    fn expire_record(&mut self, collection: &GarbageCollection) -> bool {
        let sequence = self.undo_log.get_live_range().start;
        let first = self.undo_log.get_record(sequence).filter(|_| sequence < self.first_unsealed);
        let Some((record, row)) = first.filter(|(record, _)| record.end <= collection.index_since) else {
            self.expired_time = self.expired_time.max(collection.index_since);
            return false;
        };
        let (slot, is_deletion) = (record.slot, record.is_deletion);
        if record.count != 0
            && let Some(snapshot) = find_pinning_snapshot(&collection.snapshots, record.begin, record.end)
        {
            let version = PinnedVersion { row, begin: record.begin, end: record.end, count: record.count };
            self.pinned.add_version(slot, version, snapshot);
        }
        self.undo_log.expire_first();
        if is_deletion {
            self.release_slot_if_unused(slot);
        }
        true
    }

    fn release_pinned_version(&mut self, collection: &mut GarbageCollection) -> bool {
        let Some(&released) = collection.released_snapshots.last() else { return false };
        let Some(slot) = self.pinned.pop_slot(released) else { return collection.released_snapshots.pop().is_some() };
        let extract_keys =
            |row: &RowRef| Vec::from_iter(self.indexes.iter().map(|index| extract_key(row, &index.columns)));
        if let Some(keys) = self.pinned.release_version(slot, released, &collection.snapshots, extract_keys) {
            for (index, key) in self.indexes.iter_mut().zip(keys) {
                index.remove_item_if_unused((key, slot), self.expired_time, &self.pinned);
            }
            self.release_slot_if_unused(slot);
        }
        true
    }

    fn release_slot_if_unused(&mut self, slot: Slot) {
        let entry = &self.entries[slot];
        if entry.count == 0 && self.undo_log.get_record(entry.previous).is_none() && !self.pinned.has_versions(slot) {
            self.primary.remove_slot(self.compute_hash(&entry.key), slot);
            self.sizes.remove_entry(entry);
            self.entries.release(slot);
        }
    }

    /// Returns the number of items in the primary index and in the ordered indexes.
    pub fn count_index_items(&self) -> usize {
        self.primary.get_slot_count() + self.indexes.iter().map(|index| index.tree.len()).sum::<usize>()
    }
}
