//! Hash ranges of a collection, and the partitions that hold them.

use serde::{Deserialize, Serialize};

use crate::key::mix_bits;
use crate::{CollectionId, PartitionId};

const INDEX_BITS: u32 = 6;

/// One of `count` equal ranges of key hashes. The ranges are the same for every collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shard {
    /// The position of the range, below `count`.
    pub index: u8,
    /// The number of ranges, from 1 to [`Shard::MAX_COUNT`].
    pub count: u8,
}

impl Shard {
    /// The most ranges.
    pub const MAX_COUNT: usize = (1 << INDEX_BITS) - 1;

    /// Returns the one of `count` ranges that contains the [`Key`](crate::Key) with the bytes `key`.
    pub fn for_key(key: &[u8], count: u8) -> Self {
        let words = key.chunks(8).map(|chunk| chunk.iter().fold(0, |word, byte| word << 8 | u64::from(*byte)));
        let hash = words.fold(0, |hash, word| mix_bits(hash ^ word));
        Self { index: (((hash >> 32) * u64::from(count)) >> 32) as u8, count }
    }

    /// Returns the partition that holds this range of `collection` in `generation`. The identifier determines its rows,
    /// so a worker that has another range or generation does not have the partition.
    pub fn get_partition(self, collection: CollectionId, generation: u32) -> PartitionId {
        let range = u32::from(self.count) << INDEX_BITS | u32::from(self.index);
        PartitionId { collection, index: generation << (2 * INDEX_BITS) | range }
    }
}

impl PartitionId {
    /// Returns whether the partition holds a [`Shard`]. The partitions of a table have smaller indexes.
    pub fn is_shard(self) -> bool {
        self.index >> INDEX_BITS != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Datum, Key};

    #[test]
    fn consecutive_keys_spread_evenly_and_ranges_nest() {
        let mut key_counts = [0; 4];
        for value in 0..4_000 {
            let key = Key::pack([Datum::Int(value)]);
            let [half, quarter] = [2, 4].map(|count| Shard::for_key(key.as_bytes(), count));
            assert!(quarter.index / 2 == half.index && half.get_partition(CollectionId(1), 0).is_shard());
            key_counts[usize::from(quarter.index)] += 1;
        }
        assert!(key_counts.iter().all(|count| (900..1_100).contains(count)), "{key_counts:?}");
    }
}
