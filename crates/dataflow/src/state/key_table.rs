//! A hash map from keys to state, which is probed a batch at a time.
//!
//! State is far larger than the cache, and reaching it takes dependent loads: the bucket, the slot, and what the slot
//! points to. Each level is prefetched for the whole batch before the next one is read, so that the cache misses overlap.
//! Buckets use linear probing, so the address of a key's bucket follows from its hash alone. Slots are dense and have
//! stable indexes, so an operator can list its changed groups without a second lookup.
//!
//! Keys are equal as in `GROUP BY`. A slot stores the first encoding of its key as a row, and operators decode their
//! output from that. Hashes do not depend on the encoding or on the type of a column.
//!
//! **Invariant:** no empty bucket lies between a bucket and the home position of its hash.

use tidemark_columnar::{Column, KeyHasher, PackedRows};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Row, RowRef, WorkingSet, prefetch_value};

use super::paged_vec::PagedVec;

/// Tables with fewer slots than this are never compacted.
const MIN_COMPACTED_SLOT_COUNT: usize = 1024;

const MIN_BUCKET_COUNT: usize = 8;

/// Identifies an entry of a [`KeyTable`] until that is removed or the table is compacted. It is also a bucket's contents.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct EntryId {
    /// Stored so that probing and growing read no slot.
    hash: u32,
    slot_index: u32,
}

impl EntryId {
    const EMPTY: Self = Self { hash: 0, slot_index: u32::MAX };

    #[inline(always)]
    fn is_empty(self) -> bool {
        self.slot_index == u32::MAX
    }
}

/// The entries of a batch of keys.
pub(crate) struct Lookups {
    pub entries: Vec<EntryId>,
    pub keys: PackedRows,
    /// Whether any of `keys` has another encoding than that of its entry, as `1.00` for `1.0`.
    pub has_other_encodings: bool,
}

#[derive(Default)]
pub(crate) struct Slot<V> {
    pub key: Row,
    pub value: V,
}

/// A map from keys to a `V`, and to a number of cells `C` that is fixed when the table is created.
pub(crate) struct KeyTable<V, C = ()> {
    hasher: KeyHasher,
    /// A power of two of them, at most half in use.
    buckets: Vec<EntryId>,
    slots: PagedVec<Slot<V>>,
    /// One record for each slot.
    cells: PagedVec<C>,
    empty_cells: Vec<C>,
    free_slots: Vec<u32>,
}

/// Without this further multiplication, some seeds crowd consecutive integers into few buckets.
#[inline(always)]
pub(crate) fn shorten_hash(hash: u64) -> u32 {
    (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

impl<V: Default, C: Clone> KeyTable<V, C> {
    /// Creates a table whose new entries have a copy of `empty_cells`.
    pub fn new(empty_cells: Vec<C>) -> Self {
        Self {
            hasher: KeyHasher::default(),
            buckets: vec![EntryId::EMPTY; MIN_BUCKET_COUNT],
            slots: PagedVec::new(1),
            cells: PagedVec::new(empty_cells.len()),
            empty_cells,
            free_slots: Vec::new(),
        }
    }

    /// Returns an empty table with the same hash function.
    pub fn create_shard(&self) -> Self {
        Self { hasher: self.hasher.clone(), ..Self::new(self.empty_cells.clone()) }
    }

    /// Moves the entries of `shards`, which come from [`Self::create_shard`], here. No key is in two tables.
    pub fn merge_shards(&mut self, shards: Vec<Self>) {
        self.resize_buckets(self.get_entry_count() + shards.iter().map(Self::get_entry_count).sum::<usize>());
        for shard in shards {
            let first_unused = self.slots.get_next_index();
            let offset = self.slots.append_pages(shard.slots, |_| Slot::default());
            self.cells.append_pages(shard.cells, |index| self.empty_cells[index].clone());
            self.free_slots.extend(first_unused..offset.saturating_sub(1));
            self.insert_buckets(shard.buckets, offset);
            self.free_slots.extend(shard.free_slots.iter().map(|slot_index| slot_index + offset));
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.slots.len() - self.free_slots.len()
    }

    #[inline(always)]
    fn wrap_position(&self, position: usize) -> usize {
        position & (self.buckets.len() - 1)
    }

    /// Returns the position of the first bucket for `hash` that is empty or satisfies `is_match`.
    #[inline(always)]
    fn probe_buckets(&self, hash: u32, mut is_match: impl FnMut(EntryId) -> bool) -> usize {
        let mut position = self.wrap_position(hash as usize);
        while !self.buckets[position].is_empty() && !is_match(self.buckets[position]) {
            position = self.wrap_position(position + 1);
        }
        position
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.slots.list_working_set(working_set);
        self.cells.list_working_set(working_set);
    }

    /// Returns the entry of each of the `row_count` keys in `columns`. That of a new key has the default value.
    pub fn find_or_insert_keys(&mut self, columns: &[&Column], row_count: usize) -> Lookups {
        let hashes = self.hasher.hash_columns(columns, row_count);
        for hash in &hashes {
            prefetch_value(&self.buckets[self.wrap_position(shorten_hash(*hash) as usize)]);
        }
        let keys = PackedRows::pack_columns(columns, row_count);
        let mut entries = Vec::from_iter(hashes.iter().map(|hash| self.prefetch_candidate(shorten_hash(*hash))));
        let mut has_other_encodings = false;
        for (entry, key) in entries.iter_mut().zip(keys.iter()) {
            if entry.is_empty() || *self.get_slot(*entry).key != *key {
                *entry = self.find_or_insert_key(entry.hash, key, &mut has_other_encodings);
            }
        }
        Lookups { entries, keys, has_other_encodings }
    }

    /// Starts loading the first entry with `hash`. The result is empty if there is none.
    #[inline(always)]
    fn prefetch_candidate(&self, hash: u32) -> EntryId {
        let bucket = self.buckets[self.probe_buckets(hash, |bucket| bucket.hash == hash)];
        if !bucket.is_empty() {
            self.prefetch_entry(bucket);
        }
        EntryId { hash, ..bucket }
    }

    /// Starts loading the slot and the cells of `entry`.
    #[inline(always)]
    pub fn prefetch_entry(&self, entry: EntryId) {
        prefetch_value(self.get_slot(entry));
        if size_of::<C>() > 0 {
            prefetch_value(self.get_cells(entry));
        }
    }

    fn find_or_insert_key(&mut self, hash: u32, key: &RowRef, has_other_encodings: &mut bool) -> EntryId {
        let mut is_equal = |stored: &RowRef| {
            stored == key || {
                *has_other_encodings = true;
                stored.iter().eq(key)
            }
        };
        let position = self.probe_buckets(hash, |bucket| bucket.hash == hash && is_equal(&self.get_slot(bucket).key));
        if !self.buckets[position].is_empty() {
            return self.buckets[position];
        }
        let slot_index = self.free_slots.pop().unwrap_or_else(|| {
            let slot_index = self.slots.get_next_index();
            self.slots.push_record(|_| Slot::default());
            self.cells.push_record(|index| self.empty_cells[index].clone());
            slot_index
        });
        let entry = EntryId { hash, slot_index };
        self.get_slot_mut(entry).key = key.to_row();
        self.buckets[position] = entry;
        if self.get_entry_count() * 2 > self.buckets.len() {
            self.resize_buckets(self.get_entry_count());
        }
        entry
    }

    #[cold]
    fn resize_buckets(&mut self, entry_count: usize) {
        let bucket_count = (entry_count * 2).next_power_of_two().max(MIN_BUCKET_COUNT);
        let buckets = std::mem::replace(&mut self.buckets, vec![EntryId::EMPTY; bucket_count]);
        self.insert_buckets(buckets, 0);
    }

    /// Inserts the used `buckets`, with `slot_offset` added to their slot indexes.
    fn insert_buckets(&mut self, buckets: Vec<EntryId>, slot_offset: u32) {
        for buckets in buckets.chunks(1 << 14) {
            // Moving a bucket costs about a quarter of an operator, and half of them are used.
            charge_rows(buckets.len() / 8);
            for bucket in buckets.iter().filter(|bucket| !bucket.is_empty()) {
                let position = self.probe_buckets(bucket.hash, |_| false);
                self.buckets[position] = EntryId { slot_index: bucket.slot_index + slot_offset, ..*bucket };
            }
        }
    }

    #[inline(always)]
    pub fn get_slot(&self, entry: EntryId) -> &Slot<V> {
        self.slots.get_element(entry.slot_index)
    }

    /// The caller must not change the key.
    #[inline(always)]
    pub fn get_slot_mut(&mut self, entry: EntryId) -> &mut Slot<V> {
        self.slots.get_element_mut(entry.slot_index)
    }

    #[inline(always)]
    pub fn get_cells(&self, entry: EntryId) -> &[C] {
        self.cells.get_record(entry.slot_index)
    }

    #[inline(always)]
    pub fn get_cells_mut(&mut self, entry: EntryId) -> &mut [C] {
        self.cells.get_record_mut(entry.slot_index)
    }

    /// Removes `entry`. It may be removed again, to no effect, until the next insertion.
    pub fn remove_entry(&mut self, entry: EntryId) {
        let mut gap = self.probe_buckets(entry.hash, |bucket| bucket == entry);
        if self.buckets[gap].is_empty() {
            return;
        }
        *self.get_slot_mut(entry) = Slot::default();
        if size_of::<C>() > 0 {
            self.cells.get_record_mut(entry.slot_index).clone_from_slice(&self.empty_cells);
        }
        self.free_slots.push(entry.slot_index);
        let mut position = self.wrap_position(gap + 1);
        // Later buckets move into the gap unless that would put them before their home position.
        while !self.buckets[position].is_empty() {
            let measure_distance = |from: usize| self.wrap_position(position.wrapping_sub(from));
            if measure_distance(self.buckets[position].hash as usize) >= measure_distance(gap) {
                self.buckets[gap] = self.buckets[position];
                gap = position;
            }
            position = self.wrap_position(position + 1);
        }
        self.buckets[gap] = EntryId::EMPTY;
    }

    /// Removes those of `entries` whose value `is_unused`.
    #[inline]
    pub fn remove_unused(&mut self, entries: &[EntryId], is_unused: impl Fn(&V) -> bool) {
        for entry in entries {
            if is_unused(&self.get_slot(*entry).value) {
                self.remove_entry(*entry);
            }
        }
    }

    /// Releases memory if at least three quarters of the slots are free, which invalidates all entry identifiers. The
    /// cost is amortized over the removals.
    pub fn compact_if_sparse(&mut self) {
        if self.slots.len() < MIN_COMPACTED_SLOT_COUNT || self.get_entry_count() * 4 > self.slots.len() {
            return;
        }
        let (mut slots, mut cells) = (PagedVec::new(1), PagedVec::new(self.empty_cells.len()));
        for bucket in self.buckets.iter_mut().filter(|bucket| !bucket.is_empty()) {
            charge_rows(1);
            let old_cells = self.cells.get_record_mut(bucket.slot_index);
            cells.push_record(|index| std::mem::replace(&mut old_cells[index], self.empty_cells[index].clone()));
            let old_index = std::mem::replace(&mut bucket.slot_index, slots.get_next_index());
            slots.push_record(|_| std::mem::take(self.slots.get_element_mut(old_index)));
        }
        (self.slots, self.cells, self.free_slots) = (slots, cells, Vec::new());
        self.resize_buckets(self.get_entry_count());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::Numeric;

    use super::*;

    #[test]
    fn the_table_matches_a_map_while_it_grows_and_shrinks_and_its_key_column_changes_type() {
        let mut random = SmallRng::seed_from_u64(0);
        let (mut table, mut expected) = (KeyTable::<u32, u32>::new(vec![0, 7]), BTreeMap::<i128, u32>::new());
        for removal_probability in [0.1, 0.5, 0.95, 0.2, 1.0] {
            for batch_index in 0..2_000 {
                let keys = Vec::from_iter((0..50).map(|_| random.random_range(0..5000)));
                let column = Column::from_iter(keys.iter().map(|key| {
                    let scale = [0, 2, 20, random.random_range(0..3)][batch_index % 4];
                    Numeric::from_parts(key * 10_i128.pow(scale), scale as u8).into()
                }));
                let entries = table.find_or_insert_keys(&[&column], keys.len()).entries;
                for (key, entry) in keys.iter().zip(&entries) {
                    let count = expected.entry(*key).or_default();
                    assert_eq!((table.get_slot(*entry).value, table.get_cells(*entry)), (*count, &[*count, 7][..]));
                    *count = if random.random_bool(removal_probability) { 0 } else { *count + 1 };
                    table.get_slot_mut(*entry).value = *count;
                    table.get_cells_mut(*entry)[0] = *count;
                }
                table.remove_unused(&entries, |count| *count == 0);
                table.compact_if_sparse();
            }
        }
        assert!(table.get_entry_count() == 0 && table.slots.len() < MIN_COMPACTED_SLOT_COUNT);
    }
}
