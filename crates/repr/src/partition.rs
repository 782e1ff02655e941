//! The one model of partitions: a collection, a generation, a stage and a range of key hashes.
//!
//! An identifier determines its rows at every timestamp and is never reused. A request that outdated metadata has
//! routed therefore gets the right rows or a refusal.

use serde::{Deserialize, Serialize};

use crate::CollectionId;
use crate::key::hash_encoded_key;

/// One partition of a table, of a view or of a serving copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionId {
    /// The collection.
    pub collection: CollectionId,
    /// Tells apart the ways in which the collection has been split. Generation 0 is the one that the catalog
    /// describes, in which a view has one partition.
    pub generation: u32,
    /// Which rows of the collection's plan the partition holds.
    pub stage: Stage,
    /// The zero-based position of its hash range among those of the stage.
    pub index: u32,
}

/// A part of a collection's plan whose rows are split by one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// The rows of the collection.
    Output,
    /// The intermediate result with this index in a view's physical plan. Only later stages read it.
    Exchange(u16),
    /// The rows of the collection whose lookup key is in this range.
    Copy(HashRange),
}

impl PartitionId {
    /// Returns the partition at `index` of generation 0. That of a view stands for the whole view.
    pub const fn new(collection: CollectionId, index: u32) -> Self {
        Self { collection, generation: 0, stage: Stage::Output, index }
    }

    /// Returns the partition of a serving copy that holds `range`.
    pub const fn new_copy(collection: CollectionId, generation: u32, range: HashRange) -> Self {
        Self { collection, generation, stage: Stage::Copy(range), index: 0 }
    }

    /// Returns the partition of generation 0 under which readers know the rows of this one.
    pub fn get_logical_id(self) -> Self {
        Self::new(self.collection, if self.generation == 0 { self.index } else { 0 })
    }

    /// Returns whether the partition belongs to a serving copy.
    pub fn is_copy(self) -> bool {
        matches!(self.stage, Stage::Copy(_))
    }
}

/// Returns the hash, below [`HashRange::SIZE`], of the [`Key`](crate::Key) with the bytes `key`.
///
/// It is the low bits of the hash of [`compute_partition`](crate::compute_partition) in reverse order, so that each
/// partition of a table with a power of two of them is one range. Stored plans depend on this function.
#[inline]
pub fn hash_key(key: &[u8]) -> u16 {
    (hash_encoded_key(key) as u16).reverse_bits() >> 1
}

/// The keys whose [`hash_key`] is in `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HashRange {
    /// The first hash.
    pub start: u16,
    /// The first hash after the range.
    pub end: u16,
}

impl HashRange {
    /// The number of hashes.
    pub const SIZE: u16 = 1 << 15;
    /// The range of all keys.
    pub const ALL: Self = Self { start: 0, end: Self::SIZE };

    /// Returns the range at `index` of `count` equal ranges.
    pub fn split_evenly(index: u32, count: u32) -> Self {
        let compute_start = |index: u32| (index * u32::from(Self::SIZE)).div_ceil(count) as u16;
        Self { start: compute_start(index), end: compute_start(index + 1) }
    }

    /// Returns the index of the one of `count` equal ranges that contains `hash`.
    pub fn compute_index(hash: u16, count: u32) -> u32 {
        u32::from(hash) * count / u32::from(Self::SIZE)
    }

    /// Returns the smallest range with all keys of the partition at `index` of a table with `count` partitions. The key
    /// must not have an integer after a column of another type.
    pub fn cover_table_partition(index: u32, count: u32) -> Self {
        let width = Self::SIZE >> count.trailing_zeros();
        let start = ((index as u16).reverse_bits() >> 1) / width * width;
        Self { start, end: start + width }
    }

    /// Returns the number of hashes in the range.
    pub fn get_width(self) -> u16 {
        self.end - self.start
    }

    /// Returns whether `hash` is in the range.
    #[inline]
    pub fn contains(self, hash: u16) -> bool {
        (self.start..self.end).contains(&hash)
    }

    /// Returns whether a hash is in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        self.start.max(other.start) < self.end.min(other.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Datum, Key, compute_partition};

    #[test]
    fn consecutive_keys_spread_evenly() {
        let mut key_counts = [0; 4];
        for value in 0..4_000 {
            key_counts[HashRange::compute_index(hash_key(&Key::pack([Datum::Int(value)])), 4) as usize] += 1;
        }
        assert!(key_counts.iter().all(|count| (900..1_100).contains(count)), "{key_counts:?}");
    }

    #[test]
    fn each_hash_is_in_exactly_the_range_of_its_index() {
        for count in [1, 3, 7, 40, 64] {
            for hash in 0..HashRange::SIZE {
                let indexes = (0..count).filter(|index| HashRange::split_evenly(*index, count).contains(hash));
                assert!(indexes.eq([HashRange::compute_index(hash, count)]), "hash {hash} of {count} ranges");
            }
        }
    }

    #[test]
    fn a_range_covers_each_partition_of_a_table() {
        for value in (-300..300).chain([i64::MIN, i64::MAX, 1 << 40, -(1 << 32)]) {
            let (integer, text) = (Datum::Int(value), value.to_string());
            for key in [&[integer][..], &[Datum::Text(&text)], &[integer, Datum::Int(7), Datum::Text(&text)]] {
                for count in [1, 2, 3, 12, 16, 64] {
                    let range = HashRange::cover_table_partition(compute_partition(key.iter().copied(), count), count);
                    assert!(range.contains(hash_key(&Key::pack(key.iter().copied()))), "{key:?} of {count}");
                    assert!(!count.is_power_of_two() || range.get_width() == HashRange::SIZE / count as u16);
                }
            }
        }
    }
}
