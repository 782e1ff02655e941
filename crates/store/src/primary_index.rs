//! The hash index from primary key to slot.
//!
//! It uses linear probing over one array, so a lookup has one cache miss, at an address that a writer
//! can prefetch. Buckets keep their hash, so neither a resize nor a removal reads an entry.

use tidemark_repr::prefetch_value;

use crate::entry::Slot;

const EMPTY: Bucket = Bucket { hash: 0, slot: Slot::MAX };
const MIN_BUCKET_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Bucket {
    hash: u32,
    slot: Slot,
}

/// At most 5/8 of the buckets are used, and their number is a power of two.
pub(crate) struct PrimaryIndex {
    buckets: Vec<Bucket>,
    used_count: usize,
}

impl Default for PrimaryIndex {
    fn default() -> Self {
        Self { buckets: vec![EMPTY; MIN_BUCKET_COUNT], used_count: 0 }
    }
}

impl PrimaryIndex {
    /// The memory per slot just after a resize, when 5/16 of the buckets are used.
    pub const BYTES_PER_SLOT: usize = size_of::<Bucket>() * 16 / 5;

    #[inline]
    fn wrap_position(&self, position: usize) -> usize {
        position & (self.buckets.len() - 1)
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u32) {
        prefetch_value(&self.buckets[self.wrap_position(hash as usize)]);
    }

    pub fn get_slot_count(&self) -> usize {
        self.used_count
    }

    /// Iterates over the positions that a probe for `hash` visits, without end.
    #[inline]
    fn iter_positions(&self, hash: u32) -> impl Iterator<Item = usize> {
        (hash as usize..).map(|position| self.wrap_position(position))
    }

    /// Iterates over the slots that were inserted with `hash`.
    #[inline]
    pub fn iter_slots(&self, hash: u32) -> impl Iterator<Item = Slot> {
        let run =
            self.iter_positions(hash).map(|position| self.buckets[position]).take_while(|bucket| *bucket != EMPTY);
        run.filter(move |bucket| bucket.hash == hash).map(|bucket| bucket.slot)
    }

    /// Returns the position of `bucket`, or else of the empty one that ends its probe.
    fn find_position(&self, bucket: Bucket) -> usize {
        let position =
            self.iter_positions(bucket.hash).find(|position| [bucket, EMPTY].contains(&self.buckets[*position]));
        position.expect("some buckets are empty")
    }

    pub fn insert_slot(&mut self, hash: u32, slot: Slot) {
        self.used_count += 1;
        if self.used_count * 8 > self.buckets.len() * 5 {
            let larger = vec![EMPTY; 2 * self.buckets.len()];
            let previous = std::mem::replace(&mut self.buckets, larger);
            previous.into_iter().filter(|bucket| *bucket != EMPTY).for_each(|bucket| self.place_bucket(bucket));
        }
        self.place_bucket(Bucket { hash, slot });
    }

    fn place_bucket(&mut self, bucket: Bucket) {
        let position = self.find_position(bucket);
        self.buckets[position] = bucket;
    }

    /// Returns whether `slot` was present.
    pub fn remove_slot(&mut self, hash: u32, slot: Slot) -> bool {
        let mut hole = self.find_position(Bucket { hash, slot });
        if self.buckets[hole] == EMPTY {
            return false;
        }
        let mut position = self.wrap_position(hole + 1);
        // Moves back every later bucket of the run whose probe passes the hole.
        while self.buckets[position] != EMPTY {
            let probe_length = self.wrap_position(position.wrapping_sub(self.buckets[position].hash as usize));
            if probe_length >= self.wrap_position(position.wrapping_sub(hole)) {
                self.buckets[hole] = self.buckets[position];
                hole = position;
            }
            position = self.wrap_position(position + 1);
        }
        self.buckets[hole] = EMPTY;
        self.used_count -= 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The hashes collide and cluster around the end of the array, where probes wrap.
    #[test]
    fn lookups_match_a_set_under_collisions() {
        let compute_hash = |slot: Slot| (slot % 37).wrapping_sub(20);
        let mut random = StdRng::seed_from_u64(0);
        let (mut index, mut expected) = (PrimaryIndex::default(), BTreeSet::new());
        for _ in 0..3000 {
            let slot = random.random_range(0..120);
            if random.random_bool(0.5) {
                assert_eq!(index.remove_slot(compute_hash(slot), slot), expected.remove(&slot));
            } else if expected.insert(slot) {
                index.insert_slot(compute_hash(slot), slot);
            }
            let actual =
                (0..120).filter_map(|slot| index.iter_slots(compute_hash(slot)).find(|candidate| *candidate == slot));
            assert_eq!(BTreeSet::from_iter(actual), expected);
        }
    }
}
