//! A hash map from encoded keys to state, with stable slot indexes.
//!
//! An operator hashes a key once per update and records the slot index, so that emitting the
//! changed groups at the end of a step needs no second lookup.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use tidemark_repr::Key;

/// The index of an entry in a [`KeyTable`]. It is valid until the entry is removed or the table is
/// compacted.
pub(crate) type SlotIndex = u32;

/// Tables with fewer slots than this are never compacted.
const MIN_COMPACTED_SLOT_COUNT: usize = 1024;

#[derive(Clone, Copy)]
struct Bucket {
    /// Stored so that growing the table reads no slot.
    hash: u32,
    slot_index: SlotIndex,
}

#[derive(Default)]
struct Slot<V> {
    key: Key,
    value: V,
}

/// A map from byte strings to `V`.
#[derive(Default)]
pub(crate) struct KeyTable<V> {
    hasher: RandomState,
    buckets: HashTable<Bucket>,
    slots: Vec<Slot<V>>,
    free_slots: Vec<SlotIndex>,
    key_bytes: usize,
}

/// `hashbrown` uses the low bits for the position and the top seven for its control byte.
#[inline]
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl<V: Default> KeyTable<V> {
    /// Returns the slot of `key`, which holds the default value if the key is new.
    #[inline]
    pub fn find_or_insert(&mut self, key: &[u8]) -> SlotIndex {
        let hash = self.hasher.hash_one(key) as u32;
        let found = self.buckets.find(widen_hash(hash), |bucket| {
            bucket.hash == hash && self.slots[bucket.slot_index as usize].key[..] == *key
        });
        match found {
            Some(bucket) => bucket.slot_index,
            None => self.insert_key(hash, key),
        }
    }

    fn insert_key(&mut self, hash: u32, key: &[u8]) -> SlotIndex {
        let slot_index = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            (self.slots.len() - 1) as SlotIndex
        });
        self.key_bytes += key.len();
        self.slots[slot_index as usize].key = Key::from_bytes(key);
        self.buckets.insert_unique(widen_hash(hash), Bucket { hash, slot_index }, |bucket| widen_hash(bucket.hash));
        slot_index
    }

    /// Returns the value in the slot `slot_index`.
    #[inline]
    pub fn get_value(&mut self, slot_index: SlotIndex) -> &mut V {
        &mut self.slots[slot_index as usize].value
    }

    /// Removes the entry in the slot `slot_index`. Other slot indexes stay valid.
    pub fn remove_entry(&mut self, slot_index: SlotIndex) {
        let slot = std::mem::take(&mut self.slots[slot_index as usize]);
        let hash = widen_hash(self.hasher.hash_one(&slot.key[..]) as u32);
        let entry = self.buckets.find_entry(hash, |bucket| bucket.slot_index == slot_index);
        if let Ok(entry) = entry {
            entry.remove();
            self.key_bytes -= slot.key.len();
            self.free_slots.push(slot_index);
        }
    }

    /// Releases memory if at least three quarters of the slots are free, which invalidates all
    /// slot indexes. The cost is amortized over the removals.
    pub fn compact_if_sparse(&mut self) {
        if self.slots.len() < MIN_COMPACTED_SLOT_COUNT || self.buckets.len() * 4 > self.slots.len() {
            return;
        }
        let mut slots = Vec::with_capacity(self.buckets.len());
        for bucket in &mut self.buckets {
            slots.push(std::mem::take(&mut self.slots[bucket.slot_index as usize]));
            bucket.slot_index = (slots.len() - 1) as SlotIndex;
        }
        self.slots = slots;
        self.free_slots = Vec::new();
        self.buckets.shrink_to_fit(|bucket| widen_hash(bucket.hash));
    }

    /// Returns the approximate size of the entries, without the heap memory of the values.
    pub fn get_byte_size(&self) -> usize {
        self.buckets.len() * (size_of::<Slot<V>>() + size_of::<Bucket>()) + self.key_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compaction_keeps_entries_and_releases_slots() {
        let mut table = KeyTable::<u32>::default();
        for value in 0..10_000u32 {
            let slot_index = table.find_or_insert(&value.to_le_bytes());
            *table.get_value(slot_index) = value + 1;
        }
        for value in (0..10_000u32).filter(|value| value % 10 != 0) {
            let slot_index = table.find_or_insert(&value.to_le_bytes());
            table.remove_entry(slot_index);
        }
        table.compact_if_sparse();
        assert_eq!(table.slots.len(), 1000);
        for value in 0..10_000u32 {
            let slot_index = table.find_or_insert(&value.to_le_bytes());
            let expected = if value % 10 == 0 { value + 1 } else { 0 };
            assert_eq!(*table.get_value(slot_index), expected);
        }
    }
}
