//! A hash map from encoded keys to state, with stable slot indexes and a prefetchable layout.
//!
//! An operator hashes a key once per update and records the slot index, so that emitting the
//! changed groups at the end of a step needs no second lookup.
//!
//! Buckets use linear probing, so the address of a key's bucket follows from its hash alone.
//! Invariant: no empty bucket lies between a bucket and the home position of its hash.

use std::hash::BuildHasher;

use tidemark_repr::hash::RandomState;
use tidemark_repr::short_bytes::are_bytes_equal;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Key, WorkingSet, prefetch_value};

use super::paged_vec::PagedVec;

/// The index of an entry in a [`KeyTable`]. It is valid until the entry is removed or the table is
/// compacted.
pub(crate) type SlotIndex = u32;

/// Tables with fewer slots than this are never compacted.
const MIN_COMPACTED_SLOT_COUNT: usize = 1024;

const MIN_BUCKET_COUNT: usize = 8;

#[derive(Clone, Copy)]
struct Bucket {
    /// Stored so that probing and growing read no slot.
    hash: u32,
    slot_index: SlotIndex,
}

impl Bucket {
    const EMPTY: Self = Self { hash: 0, slot_index: SlotIndex::MAX };

    #[inline]
    fn is_empty(self) -> bool {
        self.slot_index == SlotIndex::MAX
    }
}

#[derive(Default)]
struct Slot<V> {
    key: Key,
    value: V,
}

/// A map from byte strings to `V`.
pub(crate) struct KeyTable<V> {
    hasher: RandomState,
    /// A power of two of them, at most half in use.
    buckets: Vec<Bucket>,
    slots: PagedVec<Slot<V>>,
    free_slots: Vec<SlotIndex>,
}

impl<V: Default> KeyTable<V> {
    pub fn new() -> Self {
        Self {
            hasher: RandomState::default(),
            buckets: vec![Bucket::EMPTY; MIN_BUCKET_COUNT],
            slots: PagedVec::default(),
            free_slots: Vec::new(),
        }
    }

    /// Returns an empty table with the same hash function.
    pub fn create_shard(&self) -> Self {
        Self { hasher: self.hasher.clone(), ..Self::new() }
    }

    /// Moves the entries of `shards`, which come from [`Self::create_shard`], here. No key is in two tables.
    pub fn merge_shards(&mut self, shards: Vec<Self>) {
        self.resize_buckets(self.get_entry_count() + shards.iter().map(Self::get_entry_count).sum::<usize>());
        for shard in shards {
            let old_length = self.slots.len() as SlotIndex;
            let offset = self.slots.append_pages(shard.slots) as SlotIndex;
            self.free_slots.extend(old_length..offset);
            self.insert_buckets(shard.buckets, offset);
            self.free_slots.extend(shard.free_slots.iter().map(|slot_index| slot_index + offset));
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.slots.len() - self.free_slots.len()
    }

    #[inline]
    pub fn hash_key(&self, key: &[u8]) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    #[inline]
    fn wrap_position(&self, position: usize) -> usize {
        position & (self.buckets.len() - 1)
    }

    /// Returns the position of the first bucket for `hash` that is empty or satisfies `is_match`.
    #[inline]
    fn probe_buckets(&self, hash: u32, is_match: impl Fn(Bucket) -> bool) -> usize {
        let mut position = self.wrap_position(hash as usize);
        while !self.buckets[position].is_empty() && !is_match(self.buckets[position]) {
            position = self.wrap_position(position + 1);
        }
        position
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.slots.list_working_set(working_set);
    }

    /// Starts loading the bucket of `hash` into the cache.
    #[inline]
    pub fn prefetch_bucket(&self, hash: u32) {
        prefetch_value(&self.buckets[self.wrap_position(hash as usize)]);
    }

    /// Starts loading the entry that most likely has the key with `hash`, and returns its value.
    #[inline]
    pub fn prefetch_entry(&self, hash: u32) -> Option<&V> {
        let bucket = self.buckets[self.probe_buckets(hash, |bucket| bucket.hash == hash)];
        let slot = self.slots.get(bucket.slot_index as usize)?;
        prefetch_value(slot);
        Some(&slot.value)
    }

    /// Returns the slot of `key`, whose hash is `hash`. It holds the default value if the key is new.
    #[inline]
    pub fn find_or_insert(&mut self, hash: u32, key: &[u8]) -> SlotIndex {
        let is_match =
            |bucket: Bucket| bucket.hash == hash && are_bytes_equal(&self.slots[bucket.slot_index as usize].key, key);
        let position = self.probe_buckets(hash, is_match);
        match self.buckets[position] {
            bucket if bucket.is_empty() => self.insert_key(position, hash, key),
            bucket => bucket.slot_index,
        }
    }

    fn insert_key(&mut self, position: usize, hash: u32, key: &[u8]) -> SlotIndex {
        let slot_index = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            (self.slots.len() - 1) as SlotIndex
        });
        self.slots[slot_index as usize].key = Key::from_bytes(key);
        self.buckets[position] = Bucket { hash, slot_index };
        if self.get_entry_count() * 2 > self.buckets.len() {
            self.resize_buckets(self.get_entry_count());
        }
        slot_index
    }

    fn resize_buckets(&mut self, entry_count: usize) {
        // Moving a bucket costs about a quarter of an operator.
        charge_rows(entry_count / 4);
        let bucket_count = (entry_count * 2).next_power_of_two().max(MIN_BUCKET_COUNT);
        let buckets = std::mem::replace(&mut self.buckets, vec![Bucket::EMPTY; bucket_count]);
        self.insert_buckets(buckets, 0);
    }

    /// Inserts the used `buckets`, with `slot_offset` added to their slot indexes.
    fn insert_buckets(&mut self, buckets: Vec<Bucket>, slot_offset: SlotIndex) {
        for bucket in buckets.into_iter().filter(|bucket| !bucket.is_empty()) {
            let position = self.probe_buckets(bucket.hash, |_| false);
            self.buckets[position] = Bucket { slot_index: bucket.slot_index + slot_offset, ..bucket };
        }
    }

    /// Returns the value in the slot `slot_index`.
    #[inline]
    pub fn get_value(&mut self, slot_index: SlotIndex) -> &mut V {
        &mut self.slots[slot_index as usize].value
    }

    /// Removes the entry in the slot `slot_index`. Other slot indexes stay valid.
    pub fn remove_entry(&mut self, slot_index: SlotIndex) {
        let slot = std::mem::take(&mut self.slots[slot_index as usize]);
        self.free_slots.push(slot_index);
        let mut gap = self.probe_buckets(self.hash_key(&slot.key), |bucket| bucket.slot_index == slot_index);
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
        self.buckets[gap] = Bucket::EMPTY;
    }

    /// Releases memory if at least three quarters of the slots are free, which invalidates all
    /// slot indexes. The cost is amortized over the removals.
    pub fn compact_if_sparse(&mut self) {
        if self.slots.len() < MIN_COMPACTED_SLOT_COUNT || self.get_entry_count() * 4 > self.slots.len() {
            return;
        }
        let mut slots = PagedVec::default();
        for bucket in self.buckets.iter_mut().filter(|bucket| !bucket.is_empty()) {
            slots.push(std::mem::take(&mut self.slots[bucket.slot_index as usize]));
            bucket.slot_index = (slots.len() - 1) as SlotIndex;
        }
        self.slots = slots;
        self.free_slots = Vec::new();
        self.resize_buckets(self.get_entry_count());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_table_matches_a_map_while_it_grows_and_shrinks() {
        let mut random = SmallRng::seed_from_u64(0);
        let (mut table, mut expected) = (KeyTable::<u32>::new(), BTreeMap::<u32, u32>::new());
        for removal_probability in [0.1, 0.5, 0.95, 0.2, 1.0] {
            for _ in 0..100_000 {
                let key = random.random_range(0..5000_u32);
                let slot_index = table.find_or_insert(table.hash_key(&key.to_le_bytes()), &key.to_le_bytes());
                assert_eq!(*table.get_value(slot_index), expected.get(&key).copied().unwrap_or(0));
                if random.random_bool(removal_probability) {
                    table.remove_entry(slot_index);
                    expected.remove(&key);
                } else {
                    *table.get_value(slot_index) += 1;
                    *expected.entry(key).or_default() += 1;
                }
                table.compact_if_sparse();
            }
        }
        assert!(table.get_entry_count() == 0 && table.slots.len() < MIN_COMPACTED_SLOT_COUNT);
    }
}
