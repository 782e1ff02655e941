//! The versioned rows of a partition, their indexes and their garbage collection.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use tidemark_repr::{Diff, Key, Row, RowBatchBuilder, RowRef, Timestamp};

use crate::entry::{LIVE, Slab, Slot, Version};
use crate::ordered_index::OrderedIndex;
use crate::prefetch::prefetch_value;
use crate::primary_index::PrimaryIndex;
use crate::selection::{Columns, extract_key};

/// How many entries ahead a loop starts each dependent load.
pub(crate) const PREFETCH_DISTANCE: usize = 6;

/// Names the versions in `slot` that were superseded at `end`.
#[derive(Clone, Copy)]
struct Garbage {
    end: Timestamp,
    slot: Slot,
}

/// A primary key with its hash.
pub(crate) struct HashedKey {
    key: Key,
    hash: u32,
}

#[derive(Default)]
pub(crate) struct Table {
    /// Empty for a keyless collection, whose entries are keyed by a hash of the row.
    pub key_columns: Columns,
    pub entries: Slab,
    pub indexes: Vec<OrderedIndex>,
    primary: PrimaryIndex,
    hasher: RandomState,
    /// Superseded versions in the order of `end`.
    garbage: VecDeque<Garbage>,
    /// Superseded versions below the index's since, under the latest snapshot that sees them.
    pinned_garbage: BTreeMap<Timestamp, Vec<Garbage>>,
    pub live_row_count: usize,
    pub live_bytes: usize,
    pub superseded_bytes: usize,
}

impl Table {
    pub fn new(key_columns: &[usize]) -> Self {
        Self { key_columns: key_columns.into(), ..Self::default() }
    }

    /// Returns a slight overestimate of the mean size of an encoded row.
    pub fn get_mean_row_bytes(&self) -> usize {
        (self.live_bytes / self.live_row_count.max(1)).saturating_sub(size_of::<Version>() - size_of::<Row>())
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

    /// Loads the entries and latest versions of `keys`, one level at a time so that the misses overlap.
    pub fn prefetch_entries<'a>(&self, keys: impl Iterator<Item = &'a HashedKey> + Clone) {
        let slots = keys.filter_map(|key| self.primary.find_slot(key.hash, |_| true));
        slots.clone().for_each(|slot| prefetch_value(&self.entries[slot]));
        slots.for_each(|slot| self.entries[slot].prefetch_latest());
    }

    fn find_slot_with_hash(&self, key: &Key, hash: u32) -> Option<Slot> {
        self.primary.find_slot(hash, |slot| self.entries[slot].key == *key)
    }

    pub fn find_slot(&self, key: &Key) -> Option<Slot> {
        self.find_slot_with_hash(key, self.compute_hash(key))
    }

    fn find_or_create_slot(&mut self, HashedKey { key, hash }: HashedKey) -> Slot {
        self.find_slot_with_hash(&key, hash).unwrap_or_else(|| {
            let slot = self.entries.allocate(key);
            self.primary.insert_slot(hash, slot);
            slot
        })
    }

    /// Frees `slot` if it has no versions. A slot that is already free is left alone.
    fn release_slot_if_empty(&mut self, slot: Slot) {
        let entry = &self.entries[slot];
        if entry.versions.is_empty() && self.primary.remove_slot(self.compute_hash(&entry.key), slot) {
            self.entries.release(slot);
        }
    }

    fn push_version(&mut self, slot: Slot, row: &RowRef, begin: Timestamp, count: Diff) {
        let entry = &mut self.entries[slot];
        for index in &mut self.indexes {
            index.add_row(slot, entry, row);
        }
        let version = Version { row: row.to_owned(), begin, end: LIVE, count };
        self.live_row_count += 1;
        self.live_bytes += version.get_byte_count();
        entry.versions.push(version);
    }

    fn remove_version(&mut self, slot: Slot, position: usize) {
        let entry = &mut self.entries[slot];
        let version = entry.versions.remove(position);
        if version.end == LIVE {
            self.live_row_count -= 1;
            self.live_bytes -= version.get_byte_count();
        } else {
            self.superseded_bytes -= version.get_byte_count();
        }
        for index in &mut self.indexes {
            index.remove_row(slot, entry, &version.row);
        }
    }

    /// Ends the live version at `position`. One that began at `timestamp` was never visible.
    fn end_version(&mut self, slot: Slot, position: usize, timestamp: Timestamp) {
        let entry = &mut self.entries[slot];
        if entry.versions[position].begin == timestamp {
            return self.remove_version(slot, position);
        }
        let live_start = entry.find_live_start();
        entry.versions.swap(position, live_start);
        let version = &mut entry.versions[live_start];
        version.end = timestamp;
        self.live_row_count -= 1;
        self.live_bytes -= version.get_byte_count();
        self.superseded_bytes += version.get_byte_count();
        self.garbage.push_back(Garbage { end: timestamp, slot });
    }

    pub fn apply_diff(&mut self, key: HashedKey, row: &RowRef, timestamp: Timestamp, diff: Diff) {
        let slot = self.find_or_create_slot(key);
        let entry = &self.entries[slot];
        let mut count = diff;
        let mut live_positions = entry.find_live_start()..entry.versions.len();
        if let Some(position) = live_positions.find(|&index| *entry.versions[index].row == *row) {
            count += entry.versions[position].count;
            self.end_version(slot, position, timestamp);
        }
        if count == 0 {
            self.release_slot_if_empty(slot);
        } else {
            self.push_version(slot, row, timestamp, count);
        }
    }

    /// Makes `row` the only row of its key. Returns the slot for [`Table::finish_upsert`].
    pub fn upsert_row(&mut self, key: HashedKey, row: &RowRef, timestamp: Timestamp) -> Slot {
        let slot = self.find_or_create_slot(key);
        self.end_last_version(slot, timestamp);
        self.push_version(slot, row, timestamp, 1);
        slot
    }

    /// Deletes the row with `key`. Returns the slot for [`Table::finish_upsert`].
    pub fn delete_key(&mut self, key: HashedKey, timestamp: Timestamp) -> Option<Slot> {
        let slot = self.find_slot_with_hash(&key.key, key.hash)?;
        self.end_last_version(slot, timestamp);
        Some(slot)
    }

    fn end_last_version(&mut self, slot: Slot, timestamp: Timestamp) {
        let versions = &self.entries[slot].versions;
        if versions.last().is_some_and(|last| last.end == LIVE) {
            self.end_version(slot, versions.len() - 1, timestamp);
        }
    }

    /// Adds the net change of `slot` at `timestamp` to `diffs`.
    pub fn finish_upsert(&mut self, slot: Slot, timestamp: Timestamp, diffs: &mut RowBatchBuilder) {
        let mut newest_first = self.entries[slot].versions.iter().rev().peekable();
        let new = newest_first.next_if(|version| version.begin == timestamp);
        let old = newest_first.next_if(|version| version.end == timestamp);
        if old.map(|version| &version.row) != new.map(|version| &version.row) {
            if let Some(old) = old {
                diffs.push(&old.row, -1);
            }
            if let Some(new) = new {
                diffs.push(&new.row, 1);
            }
        }
        self.release_slot_if_empty(slot);
    }

    /// Removes versions that no time from `index_since` onwards and none of the sorted `snapshots`
    /// can see. Examines at most `work_limit` entries, and returns whether there may be more.
    pub fn collect_garbage(
        &mut self,
        index_since: Timestamp,
        snapshots: &[Timestamp],
        released_snapshots: &mut Vec<Timestamp>,
        work_limit: usize,
    ) -> bool {
        for _ in 0..work_limit {
            let Some(garbage) = self.pop_garbage(index_since, released_snapshots) else {
                if self.garbage.capacity() > 4 * self.garbage.len().max(1024) {
                    self.garbage.shrink_to(2 * self.garbage.len());
                }
                return false;
            };
            self.collect_versions(garbage, snapshots);
        }
        true
    }

    /// Returns the snapshots that pin versions and are not among the sorted `snapshots`.
    pub fn find_released_snapshots(&self, snapshots: &[Timestamp]) -> Vec<Timestamp> {
        let is_released = |snapshot: &Timestamp| snapshots.binary_search(snapshot).is_err();
        self.pinned_garbage.keys().copied().filter(is_released).collect()
    }

    fn pop_garbage(&mut self, index_since: Timestamp, released_snapshots: &mut Vec<Timestamp>) -> Option<Garbage> {
        while let Some(snapshot) = released_snapshots.last() {
            if let Some(garbage) = self.pinned_garbage.get_mut(snapshot).and_then(Vec::pop) {
                return Some(garbage);
            }
            self.pinned_garbage.remove(snapshot);
            released_snapshots.pop();
        }
        self.prefetch_garbage();
        self.garbage.pop_front_if(|garbage| garbage.end <= index_since)
    }

    fn prefetch_garbage(&self) {
        let get_entry = |level: usize| Some(&self.entries[self.garbage.get(level * PREFETCH_DISTANCE)?.slot]);
        get_entry(3).into_iter().for_each(prefetch_value);
        get_entry(2).and_then(|entry| entry.versions.first()).into_iter().for_each(prefetch_value);
        get_entry(1).and_then(|entry| entry.versions.first()).into_iter().for_each(Version::prefetch_row);
    }

    fn collect_versions(&mut self, garbage: Garbage, snapshots: &[Timestamp]) {
        let Garbage { end, slot } = garbage;
        let latest_snapshot = snapshots[..snapshots.partition_point(|time| *time < end)].last();
        let mut position = self.entries[slot].versions.partition_point(|version| version.end < end);
        let mut pinning_snapshot = None;
        while let Some(version) = self.entries[slot].versions.get(position)
            && version.end == end
        {
            match latest_snapshot {
                Some(&snapshot) if version.begin <= snapshot => {
                    pinning_snapshot = Some(snapshot);
                    position += 1;
                }
                _ => self.remove_version(slot, position),
            }
        }
        if let Some(snapshot) = pinning_snapshot {
            self.pinned_garbage.entry(snapshot).or_default().push(garbage);
        }
        let versions = &mut self.entries[slot].versions;
        if versions.spilled() && (versions.len() == 1 || versions.len() * 4 < versions.capacity()) {
            versions.shrink_to_fit();
        }
        self.release_slot_if_empty(slot);
    }
}
