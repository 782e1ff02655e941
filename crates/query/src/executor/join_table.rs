//! A hash table over the rows of a join's right input. It stores references and no keys.
//!
//! A lookup reads a bucket, an entry and a row. In a table that exceeds the cache, [`JoinTable::prefetch_candidates`]
//! loads each of those levels for many keys at once, so that the misses overlap.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::fast::FoldHasher;
use tidemark_repr::hash::{RandomState, shorten_hash};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Datum, Diff, RowRef, SqlResult, prefetch_value};

const NO_ENTRY: u32 = u32::MAX;

/// A table with fewer rows stays in the second-level cache.
const MIN_PREFETCHED_ROW_COUNT: usize = 16_384;

/// The number of keys whose cache misses overlap.
pub(super) const PREFETCHED_KEY_COUNT: usize = 128;

struct Entry<'a> {
    hash: u32,
    /// The index of the previously inserted entry with `hash`.
    next_index: u32,
    row: &'a RowRef,
    diff: Diff,
}

/// The last entry with one hash.
#[derive(Clone, Copy)]
struct Bucket {
    hash: u32,
    entry_index: u32,
}

/// Rows chained by the hash of their key. The caller compares the keys of the candidates.
pub(super) struct JoinTable<'a> {
    hasher: RandomState,
    /// Probed linearly. More than half are empty.
    buckets: Vec<Bucket>,
    entries: Vec<Entry<'a>>,
}

impl<'a> JoinTable<'a> {
    /// The most rows of a table.
    pub(super) const MAX_ROW_COUNT: usize = NO_ENTRY as usize / 2;

    /// Returns the size of a table with `row_count` rows.
    pub(super) fn estimate_bytes(row_count: usize) -> usize {
        row_count * (size_of::<Entry<'_>>() + 2 * size_of::<Bucket>())
    }

    pub(super) fn with_capacity(row_count: usize) -> Self {
        Self { hasher: RandomState::default(), buckets: Vec::new(), entries: Vec::with_capacity(row_count) }
    }

    /// Hashes the datums of a key.
    #[inline]
    pub(super) fn hash_key<'d>(&self, key: impl Iterator<Item = SqlResult<Datum<'d>>>) -> SqlResult<u32> {
        let mut hasher: FoldHasher<'_> = self.hasher.build_hasher();
        for datum in key {
            datum?.hash(&mut hasher);
        }
        Ok(shorten_hash(hasher.finish()))
    }

    pub(super) fn push_row(&mut self, hash: u32, row: &'a RowRef, diff: Diff) {
        self.entries.push(Entry { hash, next_index: NO_ENTRY, row, diff });
    }

    /// Must be called between the last [`Self::push_row`] and the first lookup.
    pub(super) fn build_buckets(&mut self) {
        self.buckets = vec![Bucket { hash: 0, entry_index: NO_ENTRY }; 2 * self.entries.len() + 1];
        for start in (0..self.entries.len()).step_by(PREFETCHED_KEY_COUNT) {
            let indexes = start..self.entries.len().min(start + PREFETCHED_KEY_COUNT);
            charge_rows(indexes.len() / 4);
            self.entries[indexes.clone()].iter().for_each(|entry| self.prefetch_bucket(entry.hash));
            for index in indexes {
                let bucket = Bucket { hash: self.entries[index].hash, entry_index: index as u32 };
                let position = self.find_bucket(bucket.hash);
                self.entries[index].next_index = std::mem::replace(&mut self.buckets[position], bucket).entry_index;
            }
        }
    }

    #[inline]
    fn get_home_position(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.buckets.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn prefetch_bucket(&self, hash: u32) {
        prefetch_value(&self.buckets[self.get_home_position(hash)]);
    }

    /// Returns the position of the bucket that has `hash`, or of the empty one that would.
    #[inline]
    fn find_bucket(&self, hash: u32) -> usize {
        let mut position = self.get_home_position(hash);
        while self.buckets[position].hash != hash && self.buckets[position].entry_index != NO_ENTRY {
            position = if position + 1 == self.buckets.len() { 0 } else { position + 1 };
        }
        position
    }

    #[inline]
    fn find_first_entry(&self, hash: u32) -> Option<&Entry<'a>> {
        self.entries.get(self.buckets[self.find_bucket(hash)].entry_index as usize)
    }

    pub(super) fn exceeds_cache(&self) -> bool {
        self.entries.len() >= MIN_PREFETCHED_ROW_COUNT
    }

    /// Starts loading the first candidate of each of `hashes`.
    pub(super) fn prefetch_candidates(&self, hashes: &[u32]) {
        hashes.iter().for_each(|hash| self.prefetch_bucket(*hash));
        let entries = hashes.iter().filter_map(|hash| self.find_first_entry(*hash));
        let entries = Vec::from_iter(entries.inspect(|entry| prefetch_value(*entry)));
        entries.iter().for_each(|entry| prefetch_value(entry.row));
    }

    /// Returns the rows whose key has the given `hash`.
    #[inline]
    pub(super) fn list_candidates(&self, hash: u32) -> impl Iterator<Item = (&'a RowRef, Diff)> {
        std::iter::successors(self.find_first_entry(hash), |entry| self.entries.get(entry.next_index as usize))
            .map(|entry| (entry.row, entry.diff))
    }
}
