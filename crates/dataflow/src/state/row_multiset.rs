//! An unordered multiset of encoded rows, with constant-time updates.
//!
//! A small one is one packed list. A large one is a hash table whose buckets are such lists, so an update of a short row
//! reads one cache line. No stored multiplicity is zero. One is negative while a retraction precedes its insertion
//! within a step.

use std::hash::BuildHasher;
use std::sync::LazyLock;

use tidemark_repr::hash::RandomState;
use tidemark_repr::short_bytes::are_bytes_equal;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Diff, RowRef, prefetch_value};

use super::packed_entries::{INLINE_BYTES, MAX_ENTRY_COUNT, PackedEntries, PackedEntry};
use super::shorten_hash;

/// How many buckets ahead a scan prefetches.
const SCAN_PREFETCH_DISTANCE: usize = 8;

/// The rows of one join input that share a key.
pub(crate) enum RowMultiset {
    List(PackedEntries),
    Table(Table),
}

/// It has between an eighth of a row and one row per bucket, or two short ones.
/// It is packed to leave room for the tag of its enum.
#[repr(C, packed(4))]
pub(crate) struct Table {
    row_count: u32,
    buckets: Box<[PackedEntries]>,
}

impl Table {
    #[inline(always)]
    fn get_buckets(&self) -> &[PackedEntries] {
        &(*self.buckets)[..]
    }

    #[inline(always)]
    fn get_buckets_mut(&mut self) -> &mut [PackedEntries] {
        &mut (*self.buckets)[..]
    }
}

const _: () = assert!(size_of::<RowMultiset>() == 24);

impl Default for RowMultiset {
    #[inline]
    fn default() -> Self {
        Self::List(PackedEntries::default())
    }
}

/// The hash includes `bucket_count`. Otherwise the first rows of a scan would crowd a smaller table that they fill.
#[inline(always)]
fn find_bucket(row: &[u8], bucket_count: usize) -> usize {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    (shorten_hash(HASHER.hash_one((RowRef::from_bytes(row), bucket_count))) as usize * bucket_count) >> u32::BITS
}

/// Applies `update` to `entries`, and returns the change in their number.
#[inline(always)]
fn update_list(entries: &mut PackedEntries, update: PackedEntry<'_>) -> i32 {
    for (range, stored) in entries.iter() {
        if are_bytes_equal(stored.bytes, update.bytes) {
            let (multiplicity, match_count) = (stored.multiplicity + update.multiplicity, stored.match_count);
            entries.replace_entry(range, PackedEntry { multiplicity, match_count, ..update });
            return -i32::from(multiplicity == 0);
        }
    }
    entries.push_entry(update);
    1
}

impl RowMultiset {
    /// Returns the number of distinct rows.
    #[inline(always)]
    pub fn get_row_count(&self) -> usize {
        match self {
            Self::List(entries) => entries.get_entry_count(),
            Self::Table(table) => table.row_count as usize,
        }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.get_row_count() == 0
    }

    /// Starts loading the list or the bucket of `row`, and returns the index of that bucket.
    #[inline(always)]
    pub fn prefetch_row(&self, row: &RowRef) -> usize {
        let Self::Table(table) = self else {
            self.prefetch_all_rows();
            return 0;
        };
        let bucket_index = find_bucket(row.as_bytes(), table.get_buckets().len());
        prefetch_value(&table.get_buckets()[bucket_index]);
        bucket_index
    }

    /// Starts loading the entries of a bucket that is in the cache.
    #[inline(always)]
    pub fn prefetch_bucket_entries(&self, bucket_index: usize) {
        if let Self::Table(table) = self {
            table.get_buckets().get(bucket_index).inspect(|bucket| bucket.prefetch_entries());
        }
    }

    /// Starts loading the rows of a small multiset.
    #[inline(always)]
    pub fn prefetch_all_rows(&self) {
        if let Self::List(entries) = self {
            entries.prefetch_entries();
        }
    }

    /// Adds `diff`, which is not zero, to the multiplicity of `row`. A new row starts with `match_count`.
    #[inline]
    pub fn update_row(&mut self, row: &RowRef, diff: Diff, match_count: Diff) {
        let update = PackedEntry { bytes: row.as_bytes(), multiplicity: diff, match_count };
        let max_load = if update.bytes.len() < INLINE_BYTES / 3 { 2 } else { 1 };
        let needs_resize = match self {
            Self::List(entries) => update_list(entries, update) > 0 && entries.is_too_long(),
            Self::Table(table) => {
                let (bucket_count, buckets) = (table.get_buckets().len(), table.get_buckets_mut());
                let change = update_list(&mut buckets[find_bucket(update.bytes, bucket_count)], update);
                table.row_count =
                    table.row_count.checked_add_signed(change).expect("a key has fewer than u32::MAX rows");
                !(bucket_count.div_ceil(8)..=max_load * bucket_count).contains(&(table.row_count as usize))
            }
        };
        if needs_resize {
            self.resize_table(max_load);
        }
    }

    /// Chooses the number of buckets that gives a third of `max_load` rows per bucket.
    #[cold]
    fn resize_table(&mut self, max_load: usize) {
        let (mut previous, row_count);
        (row_count, previous) = (self.get_row_count(), std::mem::take(self));
        if row_count > MAX_ENTRY_COUNT / 4 || matches!(previous, Self::List(_)) {
            let buckets = (0..row_count * 3 / max_load).map(|_| PackedEntries::default()).collect();
            *self = Self::Table(Table { row_count: row_count as u32, buckets });
        }
        let (sources, targets) = (previous.get_buckets_mut(), self.get_buckets_mut());
        let is_shrinking = targets.len() < sources.len();
        for sources in sources.chunks_mut(2 * SCAN_PREFETCH_DISTANCE) {
            charge_rows(sources.len());
            sources.iter().for_each(PackedEntries::prefetch_entries);
            for (_, entry) in sources.iter().flat_map(PackedEntries::iter) {
                prefetch_value(&targets[find_bucket(entry.bytes, targets.len())]);
            }
            for source in sources.iter_mut().map(std::mem::take) {
                let only_entry = source.iter().next().filter(|_| source.get_entry_count() == 1);
                match only_entry.map(|(_, entry)| find_bucket(entry.bytes, targets.len())) {
                    Some(index) if targets[index].get_entry_count() == 0 => targets[index] = source,
                    _ => source
                        .iter()
                        .for_each(|(_, entry)| targets[find_bucket(entry.bytes, targets.len())].push_entry(entry)),
                }
            }
        }
        if is_shrinking {
            for targets in targets.chunks_mut(2 * SCAN_PREFETCH_DISTANCE) {
                charge_rows(targets.len());
                targets.iter_mut().for_each(PackedEntries::relocate_small_buffer);
            }
        }
    }

    fn get_buckets_mut(&mut self) -> &mut [PackedEntries] {
        match self {
            Self::List(entries) => std::slice::from_mut(entries),
            Self::Table(table) => table.get_buckets_mut(),
        }
    }

    /// Calls `visit` with each distinct row and its multiplicity until it fails.
    #[inline(always)]
    pub fn visit_rows<E>(&self, mut visit: impl FnMut(&RowRef, Diff) -> Result<(), E>) -> Result<(), E> {
        let buckets = match self {
            Self::List(entries) => std::slice::from_ref(entries),
            Self::Table(table) => table.get_buckets(),
        };
        for (index, entries) in buckets.iter().enumerate() {
            buckets.get(index + SCAN_PREFETCH_DISTANCE).inspect(|later| later.prefetch_entries());
            for (_, entry) in entries.iter() {
                visit(RowRef::from_bytes(entry.bytes), entry.multiplicity)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::visit_rows`], but `visit` can also change the match count of each row.
    pub fn update_match_counts<E>(
        &mut self,
        mut visit: impl FnMut(&RowRef, Diff, &mut Diff) -> Result<(), E>,
    ) -> Result<(), E> {
        for entries in self.get_buckets_mut() {
            let mut offset = 0;
            while let Some((range, entry)) = entries.iter_from(offset).next() {
                let PackedEntry { bytes, multiplicity, mut match_count } = entry;
                visit(RowRef::from_bytes(bytes), multiplicity, &mut match_count)?;
                offset = if match_count == entry.match_count {
                    range.end
                } else {
                    let row = RowRef::from_bytes(bytes).to_row();
                    entries.replace_entry(range, PackedEntry { bytes: row.as_bytes(), multiplicity, match_count })
                };
            }
        }
        Ok(())
    }
}
