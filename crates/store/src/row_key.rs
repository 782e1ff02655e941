//! Hashes and compares the primary keys of rows. No key is stored beside its row.

use std::hash::{BuildHasher, Hasher};

use tidemark_repr::RowRef;
use tidemark_repr::hash::RandomState;

use crate::hash_index::spread_bits;
use crate::selection::{Columns, extract_key, inspect_key};
use crate::version::Version;

pub(crate) struct PrimaryKey {
    /// Empty for a keyless collection.
    pub columns: Columns,
    /// The number of leading columns that contain the key.
    prefix_column_count: usize,
    /// Clients choose the keys, so the seed is secret. No order and no size depends on it.
    hasher: RandomState,
}

impl PrimaryKey {
    pub fn new(columns: &[usize]) -> Self {
        let prefix_column_count = columns.iter().max().map_or(0, |column| column + 1);
        Self { columns: columns.into(), prefix_column_count, hasher: RandomState::default() }
    }

    #[inline]
    pub fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(bytes);
        spread_bits(hasher.finish())
    }

    /// Returns the hash of the key of `row`, or of all of it in a keyless collection.
    #[inline]
    pub fn hash_row_key(&self, row: &RowRef) -> u64 {
        if self.columns.is_empty() {
            return self.hash_bytes(row.as_bytes());
        }
        inspect_key(row, &self.columns, |key| self.hash_bytes(key))
    }

    /// Returns the hash under which the primary index has the current `version`.
    #[inline]
    pub fn hash_version(&self, version: &Version<'_>) -> u64 {
        if version.is_hashed_by_row { self.hash_bytes(version.row.as_bytes()) } else { self.hash_row_key(version.row) }
    }

    /// Returns the shortest prefix of `row` that has the same key.
    #[inline]
    pub fn get_key_prefix<'a>(&self, row: &'a RowRef) -> &'a RowRef {
        row.split_at(self.prefix_column_count).0
    }

    #[inline]
    pub fn has_key(&self, row: &RowRef, key: &[u8]) -> bool {
        inspect_key(row, &self.columns, |row_key| row_key == key)
    }

    #[inline]
    pub fn have_equal_keys(&self, row: &RowRef, other: &RowRef) -> bool {
        have_equal_prefixes(row, other, self.prefix_column_count) || self.have_equal_encoded_keys(row, other)
    }

    #[cold]
    fn have_equal_encoded_keys(&self, row: &RowRef, other: &RowRef) -> bool {
        self.has_key(row, &extract_key(other, &self.columns))
    }
}

/// Returns whether the first `column_count` columns of both rows have the same bytes.
#[inline]
pub(crate) fn have_equal_prefixes(row: &RowRef, other: &RowRef, column_count: usize) -> bool {
    match row.split_at(column_count) {
        // The row may lack some of the columns.
        (_, rest) if rest.is_empty() => row == other,
        (prefix, _) => other.as_bytes().starts_with(prefix.as_bytes()),
    }
}
