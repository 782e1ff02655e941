//! A hash table whose bucket for a hash can be prefetched without reading the table.
//!
//! A lookup in a boxed [`HashTable`] is a chain of three cache misses: the header, the control bytes and the bucket.
//! This wrapper keeps the position of the buckets beside the pointer, so all three loads start together. It relies on
//! the layout of `hashbrown`, which a test checks. Another layout would cost time, and change no result.

use std::hash::{BuildHasher, Hash};
use std::ops::Deref;
use std::sync::LazyLock;

use hashbrown::HashTable;

use crate::hash::RandomState;
use crate::prefetch::{prefetch_range, prefetch_value};

/// The widths of the lower fields of [`PrefetchableTable::layout`].
const SALT_BITS: u32 = 10;
const EXPONENT_BITS: u32 = 6;
/// The control bytes that one probe compares.
const GROUP_BYTES: usize = 16;

/// An entry of a [`PrefetchableTable`].
pub trait TableEntry {
    /// What identifies an entry.
    type Key: Hash + Eq + ?Sized;

    /// Returns the key.
    fn get_key(&self) -> &Self::Key;
}

/// An element with its count.
impl<T: Hash + Eq> TableEntry for (T, crate::Diff) {
    type Key = T;

    #[inline]
    fn get_key(&self) -> &T {
        &self.0
    }
}

/// A [`HashTable`] in 16 bytes, whose capacity follows its length.
#[derive(Debug)]
pub struct PrefetchableTable<T> {
    table: Box<HashTable<T>>,
    /// From the highest bits: the address of the first control byte, the binary logarithm of the bucket count, and a salt.
    /// Without the salt, filling one table in the order of another would take quadratic time.
    layout: u64,
}

#[inline]
fn hash_key(salt: u64, key: &(impl Hash + ?Sized)) -> u64 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    // Without this second folded multiplication, 4 % of the seeds crowd consecutive integers into few buckets.
    let product = u128::from(HASHER.hash_one(key)) * 0x9e37_79b9_7f4a_7c15;
    // An odd factor permutes the buckets.
    (product as u64 ^ (product >> 64) as u64).wrapping_mul((2 * salt + 1).pow(5))
}

impl<T: TableEntry> PrefetchableTable<T> {
    /// Creates a table of `entries`, which are distinct.
    pub fn from_entries(entries: impl ExactSizeIterator<Item = T>) -> Self {
        let salt = RandomState::default().hash_one(0) % (1 << SALT_BITS);
        let mut table = Self { table: Box::new(HashTable::with_capacity(entries.len())), layout: salt };
        entries.for_each(|entry| table.insert_entry(entry));
        table
    }

    #[inline]
    fn get_salt(&self) -> u64 {
        self.layout % (1 << SALT_BITS)
    }

    /// Returns the addresses of the first control byte and the first bucket that `hash` probes. The buckets precede
    /// the control bytes in reverse order.
    #[inline]
    fn predict_addresses(&self, hash: u64) -> (usize, usize) {
        let controls = (self.layout >> (SALT_BITS + EXPONENT_BITS)) as usize;
        let exponent = (self.layout >> SALT_BITS) % (1 << EXPONENT_BITS);
        let index = hash as usize & ((1 << exponent) - 1);
        (controls + index, controls.wrapping_sub((index + 1) * size_of::<T>()))
    }

    /// Starts loading what a lookup most likely reads: its own bucket and the next one. `key` must hash like the entry's key.
    #[inline]
    pub fn prefetch_entry(&self, key: &(impl Hash + ?Sized)) {
        let (control, bucket) = self.predict_addresses(hash_key(self.get_salt(), key));
        prefetch_value(&*self.table);
        prefetch_range(control, GROUP_BYTES);
        prefetch_range(bucket.wrapping_sub(size_of::<T>()), 2 * size_of::<T>());
    }

    /// Derives `layout` from the occupied bucket at `index`.
    #[inline]
    fn record_layout(&mut self, index: usize) {
        let bucket = self.table.get_bucket(index).map_or(0, |entry| std::ptr::from_ref(entry).addr());
        let controls = bucket + (index + 1) * size_of::<T>();
        let position = (controls as u64) << EXPONENT_BITS | u64::from(self.table.num_buckets().ilog2());
        self.layout = position << SALT_BITS | self.get_salt();
    }

    /// Adds `entry`, whose key is not in the table.
    #[inline]
    pub fn insert_entry(&mut self, entry: T) {
        let salt = self.get_salt();
        let hash_entry = |entry: &T| hash_key(salt, entry.get_key());
        let index = self.table.insert_unique(hash_entry(&entry), entry, hash_entry).bucket_index();
        self.record_layout(index);
    }

    /// Calls `update` with the entry of `key`, and removes the entry if that returns false. Returns whether there was one.
    #[inline]
    pub fn update_entry(&mut self, key: &T::Key, update: impl FnOnce(&mut T) -> bool) -> bool {
        let entry = self.table.find_entry(hash_key(self.get_salt(), key), |entry| entry.get_key() == key);
        let Ok(mut entry) = entry else { return false };
        let is_kept = update(entry.get_mut());
        if !is_kept {
            entry.remove();
            // Iteration costs the capacity, so the capacity must follow the length.
            if self.table.len() * 8 < self.table.capacity() {
                self.shrink_table();
            }
        }
        true
    }

    #[cold]
    fn shrink_table(&mut self) {
        *self = Self::from_entries(self.take_entries());
    }

    /// Removes all entries.
    pub fn take_entries(&mut self) -> impl ExactSizeIterator<Item = T> + use<T> {
        std::mem::take(&mut *self.table).into_iter()
    }
}

impl<T: TableEntry + Clone> Clone for PrefetchableTable<T> {
    fn clone(&self) -> Self {
        Self::from_entries(self.table.iter().cloned())
    }
}

impl<T> Deref for PrefetchableTable<T> {
    type Target = HashTable<T>;

    #[inline]
    fn deref(&self) -> &HashTable<T> {
        &self.table
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_entries_are_in_their_predicted_bucket_after_growing_and_shrinking() {
        let mut table = PrefetchableTable::<(u32, i64)>::from_entries(std::iter::empty());
        (0..100_000).for_each(|element| table.insert_entry((element, 1)));
        for removed_elements in [0..0, 1_000..100_000] {
            for element in removed_elements {
                assert!(table.update_entry(&element, |_| false));
            }
            let is_predicted = |entry: &&(u32, i64)| {
                table.predict_addresses(hash_key(table.get_salt(), &entry.0)).1 == std::ptr::from_ref(*entry).addr()
            };
            // Linear probing at a load of 0.76 leaves 62 % of the entries in their first bucket.
            assert!(2 * table.iter().filter(is_predicted).count() > table.len());
        }
    }
}
