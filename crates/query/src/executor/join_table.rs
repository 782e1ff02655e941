//! A hash table over the rows of a join's right input. It stores references and no keys.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::fast::FoldHasher;
use tidemark_repr::hash::RandomState;
use tidemark_repr::{Datum, Diff, RowRef, SqlResult};

const END_OF_CHAIN: usize = usize::MAX;

struct Entry<'a> {
    hash: u64,
    next: usize,
    row: &'a RowRef,
    diff: Diff,
}

/// Rows chained by the hash of their key. The caller compares the keys of the candidates.
pub(super) struct JoinTable<'a> {
    hasher: RandomState,
    /// The first entry of each chain. The length is a power of two.
    heads: Vec<usize>,
    entries: Vec<Entry<'a>>,
}

impl<'a> JoinTable<'a> {
    /// Returns the size of a table with `row_count` rows.
    pub(super) fn estimate_bytes(row_count: usize) -> usize {
        row_count * size_of::<Entry<'_>>() + row_count.next_power_of_two() * size_of::<usize>()
    }

    pub(super) fn with_capacity(row_count: usize) -> Self {
        Self {
            hasher: RandomState::default(),
            heads: vec![END_OF_CHAIN; row_count.next_power_of_two()],
            entries: Vec::with_capacity(row_count),
        }
    }

    /// Hashes the datums of a key.
    #[inline]
    pub(super) fn hash_key<'d>(&self, key: impl Iterator<Item = SqlResult<Datum<'d>>>) -> SqlResult<u64> {
        let mut hasher: FoldHasher<'_> = self.hasher.build_hasher();
        for datum in key {
            datum?.hash(&mut hasher);
        }
        Ok(hasher.finish())
    }

    pub(super) fn insert_row(&mut self, hash: u64, row: &'a RowRef, diff: Diff) {
        let bucket = hash as usize & (self.heads.len() - 1);
        let next = std::mem::replace(&mut self.heads[bucket], self.entries.len());
        self.entries.push(Entry { hash, next, row, diff });
    }

    /// Returns the rows whose key has the given `hash`.
    #[inline]
    pub(super) fn list_candidates(&self, hash: u64) -> impl Iterator<Item = (&'a RowRef, Diff)> {
        let first = self.entries.get(self.heads[hash as usize & (self.heads.len() - 1)]);
        std::iter::successors(first, |entry| self.entries.get(entry.next))
            .filter(move |entry| entry.hash == hash)
            .map(|entry| (entry.row, entry.diff))
    }
}
