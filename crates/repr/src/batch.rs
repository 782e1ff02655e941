//! Batches of row updates in one flat buffer.
//!
//! An entry is a zigzag varint diff, a varint row length and the row. Cloning a batch shares the
//! buffer, serializing it is one copy, and a decoded one is a [slice of its message](crate::shared_bytes).

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::{read_varint, write_varint};
use crate::shared_bytes::deserialize_shared;
use crate::short_bytes::{append_bytes, are_bytes_equal};
use crate::{Diff, Row, RowRef, SqlError, Timestamp};

/// An immutable sequence of `(row, diff)` entries.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowBatch {
    entry_count: usize,
    #[serde(deserialize_with = "deserialize_shared")]
    bytes: Bytes,
}

impl RowBatch {
    /// Reassembles the result of [`RowBatch::into_parts`].
    pub fn from_parts((entry_count, bytes): (usize, Bytes)) -> Self {
        Self { entry_count, bytes }
    }

    /// Returns the number of entries and the buffer.
    pub fn into_parts(self) -> (usize, Bytes) {
        (self.entry_count, self.bytes)
    }

    /// Returns the number of entries.
    #[inline]
    pub fn len(&self) -> usize {
        self.entry_count
    }

    /// Returns whether there are no entries.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    /// Returns the size of the buffer in bytes.
    #[inline]
    pub fn get_byte_size(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the entries in the order in which they were pushed.
    #[inline]
    pub fn iter(&self) -> RowBatchIter<'_> {
        RowBatchIter(&self.bytes)
    }

    /// Removes and returns the first entries that reach `byte_size`, or all if there are fewer. Both parts share the buffer.
    pub fn split_prefix(&mut self, byte_size: usize) -> RowBatch {
        let (mut entries, mut entry_count) = (self.iter(), 0);
        while self.bytes.len() - entries.0.len() < byte_size && entries.next().is_some() {
            entry_count += 1;
        }
        let prefix_bytes = self.bytes.len() - entries.0.len();
        self.entry_count -= entry_count;
        Self { entry_count, bytes: self.bytes.split_to(prefix_bytes) }
    }

    /// Removes the first `entry_count` entries in constant time. They must have exactly `byte_size`, as those that
    /// [`RowBatch::split_prefix`] has returned for an equal batch.
    pub fn skip_prefix(&mut self, entry_count: usize, byte_size: usize) {
        self.entry_count -= entry_count;
        self.bytes = self.bytes.slice(byte_size..);
    }

    /// Removes the first `entry_count` entries, which must exist.
    pub fn skip_entries(&mut self, entry_count: usize) {
        let mut entries = self.iter();
        entries.by_ref().take(entry_count).for_each(drop);
        self.skip_prefix(entry_count, self.bytes.len() - entries.0.len());
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns a copy that keeps no larger buffer allocated, as a decoded batch may.
    #[must_use]
    pub fn copy_unshared(&self) -> RowBatch {
        Self { entry_count: self.entry_count, bytes: Bytes::copy_from_slice(&self.bytes) }
    }

    /// Returns a batch with one entry per distinct row, in byte order, without zero diffs.
    #[must_use]
    pub fn consolidate(&self) -> RowBatch {
        consolidate_entries(self.iter(), self.entry_count, self.bytes.len())
    }
}

fn consolidate_entries(input: RowBatchIter<'_>, entry_count: usize, byte_size: usize) -> RowBatch {
    let mut entries = Vec::with_capacity(entry_count.min(byte_size));
    entries.extend(input);
    consolidate(&mut entries);
    let mut builder = RowBatchBuilder::with_capacity(byte_size);
    builder.extend(entries);
    builder.into_batch()
}

/// Sorts `updates`, sums the diffs of equal values and removes the values whose sum is zero.
pub fn consolidate<T: Ord>(updates: &mut Vec<(T, Diff)>) {
    updates.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    updates.dedup_by(|duplicate, kept| {
        let is_duplicate = duplicate.0 == kept.0;
        if is_duplicate {
            kept.1 = kept.1.wrapping_add(duplicate.1);
        }
        is_duplicate
    });
    updates.retain(|(_, diff)| *diff != 0);
}

impl fmt::Debug for RowBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self).finish()
    }
}

impl<'a> IntoIterator for &'a RowBatch {
    type Item = (&'a RowRef, Diff);
    type IntoIter = RowBatchIter<'a>;

    #[inline]
    fn into_iter(self) -> RowBatchIter<'a> {
        self.iter()
    }
}

impl<'a> FromIterator<(&'a RowRef, Diff)> for RowBatch {
    fn from_iter<I: IntoIterator<Item = (&'a RowRef, Diff)>>(entries: I) -> Self {
        let mut builder = RowBatchBuilder::new();
        builder.extend(entries);
        builder.into_batch()
    }
}

impl FromIterator<(Row, Diff)> for RowBatch {
    fn from_iter<I: IntoIterator<Item = (Row, Diff)>>(entries: I) -> Self {
        let mut builder = RowBatchBuilder::new();
        for (row, diff) in entries {
            builder.push(&row, diff);
        }
        builder.into_batch()
    }
}

/// An iterator over the entries of a [`RowBatch`].
#[derive(Clone, Debug)]
pub struct RowBatchIter<'a>(&'a [u8]);

impl<'a> Iterator for RowBatchIter<'a> {
    type Item = (&'a RowRef, Diff);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let zigzag = read_varint(&mut self.0)?;
        let length = usize::try_from(read_varint(&mut self.0)?).ok()?;
        let row = RowRef::from_bytes(self.0.split_off(..length)?);
        Some((row, (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)))
    }
}

/// A reusable buffer in which a [`RowBatch`] is built.
#[derive(Clone, Debug, Default)]
pub struct RowBatchBuilder {
    entry_count: usize,
    bytes: Vec<u8>,
}

impl RowBatchBuilder {
    /// Creates an empty builder.
    pub fn new() -> Self {
        Self::default()
    }

    /// Creates an empty builder with room for `byte_size` bytes.
    pub fn with_capacity(byte_size: usize) -> Self {
        Self { entry_count: 0, bytes: Vec::with_capacity(byte_size) }
    }

    /// Returns the number of entries.
    #[inline]
    pub fn len(&self) -> usize {
        self.entry_count
    }

    /// Returns whether there are no entries.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    /// Returns the size of the entries in bytes.
    #[inline]
    pub fn get_byte_size(&self) -> usize {
        self.bytes.len()
    }

    /// Appends one entry.
    #[inline]
    pub fn push(&mut self, row: &RowRef, diff: Diff) {
        self.push_header(row.as_bytes().len(), diff);
        append_bytes(row.as_bytes(), &mut self.bytes);
    }

    /// Starts an entry whose row has `length` bytes.
    #[inline(always)]
    fn push_header(&mut self, length: usize, diff: Diff) {
        let (zigzag, length) = ((diff << 1 ^ diff >> 63) as u64, length as u64);
        if zigzag | length < 0x80 {
            self.bytes.extend_from_slice(&[zigzag as u8, length as u8]);
        } else {
            write_varint(zigzag, &mut self.bytes);
            write_varint(length, &mut self.bytes);
        }
        self.entry_count += 1;
    }

    /// Replaces the two entries from the offset `start`, whose rows are the same `length` bytes, by one with `diff`.
    /// Returns `start`, the offset of its row and `diff`, unless `diff` is zero and no entry remains.
    fn merge_last_entries(&mut self, start: usize, length: usize, diff: Diff) -> Option<(usize, usize, Diff)> {
        let end = self.bytes.len();
        self.entry_count -= 2;
        if diff != 0 {
            self.push_header(length, diff);
            self.bytes.extend_from_within(end - length..end);
        }
        self.bytes.drain(start..end);
        (diff != 0).then(|| (start, self.bytes.len() - length, diff))
    }

    /// Appends several entries.
    pub fn extend<'a>(&mut self, entries: impl IntoIterator<Item = (&'a RowRef, Diff)>) {
        for (row, diff) in entries {
            self.push(row, diff);
        }
    }

    /// Appends all entries of `batch` with one copy.
    pub fn push_batch(&mut self, batch: &RowBatch) {
        self.bytes.extend_from_slice(&batch.bytes);
        self.entry_count += batch.entry_count;
    }

    /// Returns the entries appended so far.
    #[inline]
    pub fn iter(&self) -> RowBatchIter<'_> {
        RowBatchIter(&self.bytes)
    }

    /// Removes all entries. A buffer above 1 MiB is freed, so one large batch pins no memory.
    pub fn clear(&mut self) {
        self.entry_count = 0;
        self.bytes.clear();
        if self.bytes.capacity() > MAX_RETAINED_BYTES {
            self.bytes = Vec::new();
        }
    }

    /// Copies the entries to an allocation of their exact size.
    pub fn to_batch(&self) -> RowBatch {
        RowBatch { entry_count: self.entry_count, bytes: Bytes::copy_from_slice(&self.bytes) }
    }

    /// Returns the entries in an allocation of their exact size, and clears the builder.
    pub fn finish(&mut self) -> RowBatch {
        if self.bytes.capacity() > MAX_RETAINED_BYTES {
            return std::mem::take(self).into_batch();
        }
        let batch = self.to_batch();
        self.clear();
        batch
    }

    /// Returns the entries as [`RowBatch::consolidate`] does, and clears the builder.
    pub fn finish_consolidated(&mut self) -> RowBatch {
        let batch = consolidate_entries(self.iter(), self.entry_count, self.bytes.len());
        self.clear();
        batch
    }

    fn into_batch(self) -> RowBatch {
        RowBatch { entry_count: self.entry_count, bytes: self.bytes.into_boxed_slice().into() }
    }
}

const MAX_RETAINED_BYTES: usize = 1 << 20;

/// Appends entries to a builder, and sums the diffs of adjacent equal rows.
pub struct SummingWriter<'a> {
    builder: &'a mut RowBatchBuilder,
    /// The offsets of the last entry and of its row, and its diff. `None` unless this writer has just appended it.
    last_entry: Option<(usize, usize, Diff)>,
}

impl<'a> SummingWriter<'a> {
    /// Creates a writer that leaves the present entries of `builder` unchanged.
    pub fn new(builder: &'a mut RowBatchBuilder) -> Self {
        Self { builder, last_entry: None }
    }

    /// Returns the size of all entries of the builder in bytes.
    #[inline]
    pub fn get_byte_size(&self) -> usize {
        self.builder.get_byte_size()
    }

    /// Appends one entry.
    #[inline]
    pub fn push_row(&mut self, row: &RowRef, diff: Diff) {
        self.push_with(row.as_bytes().len(), diff, |output| append_bytes(row.as_bytes(), output));
    }

    /// Appends one entry. `write_row` must append the `length` bytes of its row.
    #[inline(always)]
    pub(crate) fn push_with(&mut self, length: usize, diff: Diff, write_row: impl FnOnce(&mut Vec<u8>)) {
        let start = self.get_byte_size();
        self.builder.push_header(length, diff);
        let row_start = self.get_byte_size();
        write_row(&mut self.builder.bytes);
        let bytes = &self.builder.bytes;
        self.last_entry = match self.last_entry {
            Some((last_start, last_row_start, last_diff))
                if are_bytes_equal(&bytes[last_row_start..start], &bytes[row_start..]) =>
            {
                self.builder.merge_last_entries(last_start, length, last_diff + diff)
            }
            _ => Some((start, row_start, diff)),
        };
    }
}

/// The changes of one collection partition at one timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateBatch {
    /// The time at which the changes take effect.
    pub timestamp: Timestamp,
    /// The changes to the rows.
    pub rows: RowBatch,
    /// The changes to the errors. A collection with an error is unreadable until it is retracted.
    pub errors: Vec<(SqlError, Diff)>,
}

impl UpdateBatch {
    /// Creates a batch without errors.
    pub fn new(timestamp: Timestamp, rows: RowBatch) -> Self {
        Self { timestamp, rows, errors: Vec::new() }
    }

    /// Returns whether the batch changes neither rows nor errors.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.errors.is_empty()
    }

    /// Returns the approximate memory size of the batch in bytes.
    pub fn get_byte_size(&self) -> usize {
        let errors = self.errors.iter();
        let error_bytes: usize =
            errors.map(|(error, _)| size_of::<crate::SqlErrorFields>() + error.message.len()).sum();
        size_of::<Self>() + self.rows.get_byte_size() + error_bytes
    }
}
