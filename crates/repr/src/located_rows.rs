//! A chunk of a batch with the positions of its columns, from which many projections are copied.
//!
//! Each projection runs over its rows in a loop of its own. The branches of that loop are predictable and its output
//! stays in the cache, which neither would if each row visited all projections in turn.

use std::ops::Range;

use crate::encoding::{split_datum, write_prefix};
use crate::{Datum, Diff, RowBatch, RowBatchIter, RowRef, SummingWriter};

/// The offsets of one chunk, which take 64 KiB. With 15 columns, a filter that passes 5 % gets 25 rows at a time.
const MAX_OFFSET_COUNT: usize = 8192;
/// Columns up to this size are copied with one load and one store, whatever their length.
const BLOCK_BYTES: usize = 16;

/// The index of a row in [`LocatedRows`].
pub type RowIndex = u16;

/// Consecutive entries of a batch.
pub struct LocatedRows<'a> {
    /// The whole batch.
    bytes: &'a [u8],
    remaining_entries: RowBatchIter<'a>,
    column_count: usize,
    entries: Vec<(&'a RowRef, Diff)>,
    /// For each entry, where its first `column_count` columns start in `bytes`, and where the last of them ends.
    /// A column that the row lacks is empty.
    offsets: Vec<usize>,
}

impl<'a> LocatedRows<'a> {
    /// Prepares to locate the first `column_count` columns of the rows of `batch`. The first chunk is not loaded yet.
    pub fn new(batch: &'a RowBatch, column_count: usize) -> Self {
        let chunk_length = batch.len().min(MAX_OFFSET_COUNT / (column_count + 1)).max(1);
        Self {
            bytes: batch.as_bytes(),
            remaining_entries: batch.iter(),
            column_count,
            entries: Vec::with_capacity(chunk_length),
            offsets: vec![0; chunk_length * (column_count + 1)],
        }
    }

    /// Replaces the chunk by the next one, and returns its indexes. Returns `None` at the end of the batch.
    pub fn load_chunk(&mut self) -> Option<Range<RowIndex>> {
        self.entries.clear();
        for (offsets, (row, diff)) in
            self.offsets.chunks_exact_mut(self.column_count + 1).zip(&mut self.remaining_entries)
        {
            let mut rest = row.as_bytes();
            let get_offset = |rest: &[u8]| rest.as_ptr().addr() - self.bytes.as_ptr().addr();
            offsets[0] = get_offset(rest);
            for end in &mut offsets[1..] {
                split_datum(&mut rest);
                *end = get_offset(rest);
            }
            self.entries.push((row, diff));
        }
        Some(0..self.entries.len() as RowIndex).filter(|indexes| !indexes.is_empty())
    }

    /// Returns the entry at `index`.
    #[inline]
    pub fn get_entry(&self, index: RowIndex) -> (&'a RowRef, Diff) {
        self.entries[usize::from(index)]
    }

    #[inline]
    fn get_offsets(&self, index: RowIndex) -> &[usize] {
        &self.offsets[usize::from(index) * (self.column_count + 1)..][..self.column_count + 1]
    }

    /// Decodes a located `column` of the row at `index`. It is NULL if the row is shorter.
    #[inline(always)]
    pub fn get_datum(&self, index: RowIndex, column: usize) -> Datum<'a> {
        let offsets = self.get_offsets(index);
        RowRef::from_bytes(&self.bytes[offsets[column]..offsets[column + 1]]).iter().next().unwrap_or_default()
    }

    /// Writes the `runs` of located columns of the entry at `index`.
    #[inline(always)]
    pub fn project_entry(&self, index: RowIndex, runs: &[Range<usize>], writer: &mut SummingWriter<'_>) {
        let offsets = self.get_offsets(index);
        let parts = runs.iter().map(|run| offsets[run.start]..offsets[run.end]);
        let length = parts.clone().map(|part| part.end - part.start).sum();
        writer.push_with(length, self.get_entry(index).1, |output| {
            for part in parts {
                match self.bytes[part.start..].first_chunk::<BLOCK_BYTES>() {
                    Some(block) if part.len() <= BLOCK_BYTES => write_prefix(*block, part.len(), output),
                    _ => output.extend_from_slice(&self.bytes[part]),
                }
            }
        });
    }
}
