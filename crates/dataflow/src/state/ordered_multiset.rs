//! A multiset of [sort entries](super::sort_entry) that knows its first and its last one.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use smallvec::SmallVec;
use tidemark_expr::ExtremeMultiset;
use tidemark_repr::short_bytes::{are_bytes_equal, compare_bytes};
use tidemark_repr::{Diff, RowRef};

use super::split_sort_entry;

/// It fits a sort key and a row of a few numbers, so comparing them follows no pointer.
const INLINE_ENTRY_BYTES: usize = 40;

/// An owned sort entry.
#[derive(Eq)]
pub(crate) struct SortEntry(SmallVec<[u8; INLINE_ENTRY_BYTES]>);

impl SortEntry {
    #[inline]
    pub fn new(entry: &[u8]) -> Self {
        Self(SmallVec::from_slice(entry))
    }

    #[inline]
    pub fn get_row(&self) -> &RowRef {
        split_sort_entry(&self.0).1
    }
}

/// A derived implementation would copy byte by byte.
impl Clone for SortEntry {
    #[inline]
    fn clone(&self) -> Self {
        Self::new(&self.0)
    }
}

impl PartialEq for SortEntry {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        are_bytes_equal(&self.0, &other.0)
    }
}

impl Ord for SortEntry {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        compare_bytes(&self.0, &other.0)
    }
}

impl PartialOrd for SortEntry {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The row determines the entry, so its bucket can be prefetched before the sort key is encoded.
impl Hash for SortEntry {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get_row().hash(state);
    }
}

/// Every stored multiplicity is positive.
#[derive(Default)]
pub(crate) struct OrderedMultiset {
    entries: ExtremeMultiset<SortEntry>,
    total: Diff,
}

impl OrderedMultiset {
    /// Returns the sum of all multiplicities.
    pub fn get_total(&self) -> Diff {
        self.total
    }

    /// Starts loading what an update of `row` reads.
    #[inline]
    pub fn prefetch_row(&self, row: &RowRef) {
        self.entries.prefetch_element(row);
    }

    /// Returns the smallest entry and its multiplicity.
    pub fn get_first(&self) -> Option<(&SortEntry, Diff)> {
        self.entries.get_end(false)
    }

    /// Returns the largest entry and its multiplicity.
    pub fn get_last(&self) -> Option<(&SortEntry, Diff)> {
        self.entries.get_end(true)
    }

    /// Adds `count` copies of `entry`. `count` must be positive.
    pub fn insert_copies(&mut self, entry: &SortEntry, count: Diff) {
        self.entries.replace_count(entry, |old_count| old_count + count);
        self.total += count;
    }

    /// Removes up to `count` copies of `entry` and returns how many were removed.
    pub fn remove_copies(&mut self, entry: &SortEntry, count: Diff) -> Diff {
        let removed_count = count.min(self.entries.replace_count(entry, |old_count| (old_count - count).max(0)));
        self.total -= removed_count;
        removed_count
    }
}
