//! All rows of a copy, hashed by one list of columns.
//!
//! # Invariant
//!
//! The entries of a key that is not excluded sum to all its diffs so far, and the chain of its bucket has each of those
//! diffs after the since. Subtracting the chain's later diffs from the entries therefore gives the key's rows at any
//! readable time. A key is excluded when a diff of it does not fit, and stays so until it has no row at any such time.

use tidemark_repr::{Diff, Key, RowBatchBuilder, RowRef, Timestamp, consolidate, planted, prefetch_whole_value};

use super::CopyIndex;
use super::bucket::{Bucket, Entry, INLINE_BYTES};
use super::bucket_array::BucketArray;
use super::diff_log::{DiffLog, LogPosition};
use super::key_set::KeySet;
use crate::row_key::PrimaryKey;
use crate::selection::{extract_key, inspect_key};
use crate::update_pairs::PairedDiff;

/// The table grows while the mean load of its buckets is higher. About one bucket in six then needs an allocation.
const MAX_MEAN_LOAD_BYTES: usize = INLINE_BYTES * 9 / 16;
/// It shrinks while the mean load is lower.
const MIN_MEAN_LOAD_BYTES: usize = MAX_MEAN_LOAD_BYTES / 2;
/// A read that would undo more diffs of one bucket is not answered.
const MAX_UNDONE_DIFF_COUNT: usize = 1024;

#[inline(always)]
fn extract_tag(hash: u32) -> u8 {
    hash.to_be_bytes()[0]
}

pub(super) struct KeyedTable {
    pub key: PrimaryKey,
    buckets: BucketArray,
    pub log: DiffLog,
    /// The keys whose rows are not stored.
    excluded_keys: KeySet,
    /// All keys, if the table answers ranges.
    pub ordered_keys: Option<Box<KeySet>>,
    /// The sum of the loads of the buckets.
    load_bytes: usize,
    /// The sum of the negative counts of the entries. They exist only until the rest of their timestamp arrives.
    negative_count: Diff,
    /// The sum of all diffs.
    row_count: Diff,
}

/// The timestamp of a write.
#[derive(Clone, Copy)]
pub(super) struct WriteTime {
    pub timestamp: Timestamp,
    /// False for the initial contents, before which nothing is read.
    pub is_change: bool,
}

impl KeyedTable {
    pub fn new(index: &CopyIndex, log: DiffLog) -> Self {
        Self {
            key: PrimaryKey::new(&index.columns),
            buckets: BucketArray::new(),
            log,
            excluded_keys: KeySet::default(),
            ordered_keys: index.is_ordered.then(Box::default),
            load_bytes: 0,
            negative_count: 0,
            row_count: 0,
        }
    }

    #[inline(always)]
    pub fn hash_row(&self, row: &RowRef) -> u32 {
        (self.key.hash_row_key(row) >> u32::BITS) as u32
    }

    #[inline(always)]
    pub fn hash_key(&self, key: &[u8]) -> u32 {
        (self.key.hash_bytes(key) >> u32::BITS) as u32
    }

    #[inline(always)]
    fn get_bucket(&self, hash: u32) -> &Bucket {
        &self.buckets[self.buckets.find_index(hash)]
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: u32) {
        prefetch_whole_value(self.get_bucket(hash));
    }

    /// Starts loading what the bucket of `hash` refers to: its allocation, and its last diff if that is from `horizon` on.
    #[inline(always)]
    pub fn prefetch_rows(&self, hash: u32, horizon: LogPosition) {
        let bucket = self.get_bucket(hash);
        bucket.prefetch_allocation();
        if bucket.last_change >= horizon {
            self.log.prefetch_record(bucket.last_change);
        }
    }

    /// Applies `update`, whose key has `hash`.
    #[inline(always)]
    pub fn apply_update(&mut self, hash: u32, update: PairedDiff<'_>, time: WriteTime) {
        let PairedDiff { row, diff, replacement } = update;
        let added_count = if replacement.is_some() { 0 } else { diff };
        self.row_count = self.row_count.wrapping_add(added_count);
        if added_count != 0
            && let Some(keys) = &mut self.ordered_keys
        {
            keys.add_rows(extract_key(row, &self.key.columns), added_count, time.timestamp);
        }
        let index = self.buckets.find_index(hash);
        let bucket = &mut self.buckets[index];
        let is_excluded = !self.excluded_keys.is_empty()
            && inspect_key(row, &self.key.columns, |key| self.excluded_keys.contains_key(key));
        let has_room = bucket.has_room(row) && replacement.is_none_or(|new_row| bucket.has_room(new_row));
        let Some(count) = i8::try_from(diff).ok().filter(|count| *count != i8::MIN && has_room && !is_excluded) else {
            return self.exclude_key(hash, extract_key(row, &self.key.columns), added_count, time.timestamp);
        };
        let entry = Entry { tag: extract_tag(hash), count, row };
        let new_entry = replacement.map(|row| Entry { count: -count, row, ..entry });
        if time.is_change {
            self.log.push_record(&mut bucket.last_change, hash, entry);
            if let Some(new_entry) = new_entry {
                self.log.push_record(&mut bucket.last_change, hash, new_entry);
            }
        }
        if replacement.is_none_or(|new_row| {
            self.negative_count != 0 || !bucket.try_overwrite_row(Entry { count: -count, ..entry }, new_row)
        }) {
            self.add_entries(index, entry, new_entry);
        }
    }

    fn add_entries(&mut self, index: usize, first: Entry<'_>, second: Option<Entry<'_>>) {
        let bucket = &mut self.buckets[index];
        self.load_bytes -= bucket.get_load_bytes();
        for entry in [Some(first), second].into_iter().flatten() {
            // An insertion can cancel only a negative entry, so it normally needs no search.
            let count =
                if entry.count < 0 || self.negative_count != 0 { bucket.cancel_entries(entry) } else { entry.count };
            self.negative_count += Diff::from(if entry.count < 0 { count } else { entry.count - count });
            if count != 0 {
                bucket.push_entry(Entry { count, ..entry });
            }
        }
        bucket.release_capacity();
        self.load_bytes += bucket.get_load_bytes();
        while self.load_bytes > self.buckets.get_length() * MAX_MEAN_LOAD_BYTES {
            self.split_bucket();
        }
    }

    /// Removes the entries of `key`, and from then on only counts its rows, starting with `added_count` further ones.
    #[cold]
    fn exclude_key(&mut self, hash: u32, key: Key, mut added_count: Diff, timestamp: Timestamp) {
        if !self.excluded_keys.contains_key(&key) {
            let index = self.buckets.find_index(hash);
            for (_, entry) in self.take_entries(index).iter_entries() {
                if self.key.has_key(entry.row, &key) {
                    added_count = added_count.wrapping_add(entry.count.into());
                    self.negative_count -= Diff::from(entry.count.min(0));
                } else {
                    self.restore_entry(index, entry);
                }
            }
        }
        self.excluded_keys.add_rows(key, added_count, timestamp);
    }

    /// Empties the bucket at `index`, which keeps its chain.
    fn take_entries(&mut self, index: usize) -> Bucket {
        let entries = std::mem::take(&mut self.buckets[index]);
        self.buckets[index].last_change = entries.last_change;
        self.load_bytes -= entries.get_load_bytes();
        entries
    }

    /// Moves `entry`, which is from [`Self::take_entries`], to the bucket at `index`.
    fn restore_entry(&mut self, index: usize, entry: Entry<'_>) {
        let bucket = &mut self.buckets[index];
        self.load_bytes -= bucket.get_load_bytes();
        bucket.push_entry(entry);
        self.load_bytes += bucket.get_load_bytes();
    }

    /// Adds a bucket. It shares the chain so far with its parent, and readers skip the diffs of the other's keys.
    fn split_bucket(&mut self) {
        let entries = self.take_entries(BucketArray::find_parent(self.buckets.get_length()));
        let mut bucket = Bucket::default();
        bucket.last_change = entries.last_change;
        self.buckets.push_bucket(bucket);
        for (_, entry) in entries.iter_entries() {
            self.restore_entry(self.buckets.find_index(self.hash_row(entry.row)), entry);
        }
    }

    /// Frees what only the times before `since` need.
    pub fn compact_to(&mut self, since: Timestamp) {
        self.log.truncate_through(since);
        self.excluded_keys.remove_empty_keys(since);
        self.ordered_keys.iter_mut().for_each(|keys| keys.remove_empty_keys(since));
    }

    /// Merges the last bucket into its parent, if the table is sparse and at most one of them has a chain.
    pub fn try_merge_bucket(&mut self) -> bool {
        let index = self.buckets.get_length() - 1;
        if self.load_bytes >= index * MIN_MEAN_LOAD_BYTES {
            return false;
        }
        let parent_index = BucketArray::find_parent(index);
        let [last_change, parent_change] = [index, parent_index].map(|index| self.buckets[index].last_change);
        if !self.log.is_expired(last_change.min(parent_change)) {
            return false;
        }
        self.buckets[parent_index].last_change = last_change.max(parent_change);
        self.take_entries(index).iter_entries().for_each(|(_, entry)| self.restore_entry(parent_index, entry));
        self.buckets.pop_bucket();
        true
    }

    /// Appends the rows of `key`, which has `hash`, before `horizon`. Returns `None` if they are not available.
    #[inline]
    pub fn read_key(&self, hash: u32, key: &[u8], horizon: LogPosition, output: &mut RowBatchBuilder) -> Option<()> {
        if !self.excluded_keys.is_empty() && self.excluded_keys.contains_key(key) {
            return None;
        }
        // The rows of a key mostly start with the same bytes, which saves encoding the key of each.
        let mut key_prefix: Option<&[u8]> = None;
        let has_key = |Entry { tag, row, .. }| {
            tag == extract_tag(hash)
                && (key_prefix.is_some_and(|prefix| row.as_bytes().starts_with(prefix))
                    || self.key.has_key(row, key) && {
                        // A row that ends with its key may lack some of those columns.
                        let prefix = self.key.get_key_prefix(row).as_bytes();
                        key_prefix = (prefix.len() < row.as_bytes().len()).then_some(prefix);
                        true
                    })
        };
        self.read_bucket(self.get_bucket(hash), horizon, |other_hash| other_hash == hash, has_key, output)
    }

    /// Returns whether the table has at most `row_limit` rows, and no more buckets than those can need.
    pub fn is_small(&self, row_limit: usize) -> bool {
        self.row_count.unsigned_abs() <= row_limit as u64
            && self.buckets.get_length() * MIN_MEAN_LOAD_BYTES <= row_limit * INLINE_BYTES
    }

    /// Appends all rows before `horizon`. Returns `None` if they are not available.
    pub fn read_all(&self, horizon: LogPosition, output: &mut RowBatchBuilder, max_bytes: usize) -> Option<()> {
        self.excluded_keys.is_empty().then_some(())?;
        (0..self.buckets.get_length()).try_for_each(|index| {
            let has_hash = |hash| self.buckets.find_index(hash) == index;
            self.read_bucket(&self.buckets[index], horizon, has_hash, |_| true, output)?;
            (output.get_byte_size() <= max_bytes).then_some(())
        })
    }

    /// Appends the entries of `bucket` that pass `is_selected`, less its diffs from `horizon` on that also pass `has_hash`.
    #[inline(always)]
    fn read_bucket<'a>(
        &'a self,
        bucket: &'a Bucket,
        horizon: LogPosition,
        has_hash: impl Fn(u32) -> bool,
        mut is_selected: impl FnMut(Entry<'a>) -> bool,
        output: &mut RowBatchBuilder,
    ) -> Option<()> {
        let entries = bucket.iter_entries().map(|(_, entry)| entry).filter(|entry| is_selected(*entry));
        let current_rows = entries.map(|entry| (entry.row, Diff::from(entry.count)));
        if bucket.last_change < horizon || planted::is_active("copy-keeps-later-diffs") {
            output.extend(current_rows);
            return Some(());
        }
        let mut rows = Vec::with_capacity(16);
        rows.extend(current_rows);
        let mut chain = self.log.iter_chain(bucket.last_change, horizon);
        for (hash, entry) in chain.by_ref().take(MAX_UNDONE_DIFF_COUNT) {
            if has_hash(hash) && is_selected(entry) {
                // The chain of a unique key alternately removes and restores the last row.
                let undone = (entry.row, Diff::from(entry.count));
                if rows.pop_if(|last| *last == undone).is_none() {
                    rows.push((undone.0, -undone.1));
                }
            }
        }
        consolidate(&mut rows);
        output.extend(rows);
        chain.next().is_none().then_some(())
    }
}
