//! Reads of any size, in chunks that hold the partition's lock briefly.

use std::ops::Deref;
use std::sync::Arc;

use tidemark_repr::hash::HashMap;
use tidemark_repr::{Diff, Key, Row, RowBatch, RowBatchBuilder, RowRef, SqlError, Timestamp, UpdateBatch};

use crate::change_block::{ChangeBlock, hash_key};
use crate::cursor::{Cursor, ReadStep, STEP_BYTES};
use crate::error_history::add_error;
use crate::partition::{Partition, ReadError};
use crate::selection::{ScanOrder, Selection, extract_key};
use crate::version::Sequence;

/// The entries that [`Iterator::next`] examines under one acquisition of the read lock.
const CHUNK_ENTRY_COUNT: usize = 512;
/// The key hashes that one chunk compares when it undoes a lookup.
const CHUNK_HASH_COUNT: usize = 1 << 16;
/// Visiting a batch costs as much as comparing this many hashes.
const BATCH_COST_HASH_COUNT: usize = 256;

/// A read in progress. It yields chunks of `(row, multiplicity)`, some of them empty, in which each
/// row appears once.
///
/// The scan pins its timestamp, so it completes whatever is written or compacted meanwhile.
pub struct Scan<P: Deref<Target = Partition> = Arc<Partition>> {
    partition: P,
    timestamp: Timestamp,
    /// The pinned time at which the indexes are read.
    index_timestamp: Timestamp,
    horizon: Sequence,
    entry_cost: usize,
    selection: Selection,
    errors: Vec<(SqlError, Diff)>,
    /// The batches between the requested time and `index_timestamp` that are not in `corrections` yet.
    undo_blocks: Vec<Arc<ChangeBlock>>,
    /// The hash of the selection's key, if it is one primary key and there are batches to undo.
    key_hash: Option<u32>,
    /// What to add to a row's multiplicity in the index.
    corrections: HashMap<Row, Diff>,
    /// `None` once the index is exhausted.
    cursor: Option<Cursor>,
    /// Whether the order is requested and not provided by the cursor.
    needs_sort: bool,
    /// Rows that are returned after the index is exhausted, from the back.
    deferred_rows: Vec<(Key, Row, Diff)>,
}

impl<P: Deref<Target = Partition>> Scan<P> {
    pub(crate) fn start(partition: P, timestamp: Timestamp, mut selection: Selection) -> Result<Self, ReadError> {
        selection.sort_keys();
        let state = partition.state.read();
        let index_timestamp = partition.check_readable(&state, timestamp)?;
        partition.pins.lock().push(index_timestamp);
        let horizon = state.table.find_horizon(index_timestamp);
        let cursor = Cursor::new(&state.table, &selection);
        let undo_blocks: Vec<_> = state.changelog.iter_between(timestamp, index_timestamp + 1).cloned().collect();
        let mut errors = state.errors.get_errors(index_timestamp);
        let entry_cost = state.table.get_entry_cost(index_timestamp);
        drop(state);
        for (error, diff) in undo_blocks.iter().flat_map(|block| block.get_errors()) {
            add_error(&mut errors, error, -diff);
        }
        let is_cursor_ordered = !cursor.is_sequential() && undo_blocks.is_empty();
        let key_hash = match (&cursor, &selection) {
            (Cursor::Primary { .. }, Selection::Keys { keys, .. }) if keys.len() == 1 && !undo_blocks.is_empty() => {
                Some(hash_key(&keys[0]))
            }
            _ => None,
        };
        Ok(Self {
            key_hash,
            entry_cost,
            partition,
            timestamp,
            index_timestamp,
            horizon,
            needs_sort: selection.get_order() != ScanOrder::Any && !is_cursor_ordered,
            selection,
            errors: errors.into_iter().collect(),
            undo_blocks,
            corrections: HashMap::default(),
            cursor: Some(cursor),
            deferred_rows: Vec::new(),
        })
    }

    /// Returns another scan with the same result and the same cost, however far the partition is compacted by now. No
    /// chunk may have been read.
    pub fn duplicate_unread(&self) -> Self
    where
        P: Clone,
    {
        let state = self.partition.state.read();
        self.partition.pins.lock().push(self.index_timestamp);
        Self {
            partition: self.partition.clone(),
            selection: self.selection.clone(),
            errors: self.errors.clone(),
            undo_blocks: self.undo_blocks.clone(),
            corrections: self.corrections.clone(),
            cursor: Some(Cursor::new(&state.table, &self.selection)),
            deferred_rows: Vec::new(),
            ..*self
        }
    }

    /// Returns the number of changes that the scan has yet to undo, because its time is older than the indexes.
    pub fn count_undo_rows(&self) -> usize {
        self.undo_blocks.iter().map(|block| block.get_row_count()).sum()
    }

    /// Adds `sign` times the selected rows and the errors of `batch` to the result, which no chunk may have been read
    /// of. This extends a scan to times whose changes are outside the partition.
    pub fn add_changes(&mut self, batch: &UpdateBatch, sign: Diff) {
        self.needs_sort = self.selection.get_order() != ScanOrder::Any;
        for (row, diff) in &batch.rows {
            add_correction(&mut self.corrections, &self.selection, row, sign * diff);
        }
        if !batch.errors.is_empty() {
            self.errors.extend(batch.errors.iter().map(|(error, diff)| (error.clone(), sign * diff)));
            tidemark_repr::consolidate(&mut self.errors);
        }
    }

    /// Returns the partition's evaluation errors at the scan's timestamp, in ascending order.
    pub fn get_errors(&self) -> &[(SqlError, Diff)] {
        &self.errors
    }

    /// Returns whether the scan has yet to undo more changes than one chunk takes, because its time is
    /// older than the indexes.
    pub fn needs_long_undo(&self) -> bool {
        self.count_quick_blocks() < self.undo_blocks.len()
    }

    /// Returns how many of the next batches can be undone together, because their keys are hashed.
    fn count_quick_blocks(&self) -> usize {
        let mut remaining_count = self.key_hash.map_or(0, |_| CHUNK_HASH_COUNT);
        let hash_counts =
            self.undo_blocks.iter().rev().map_while(|block| block.count_quickly_searched_rows(self.key_hash?));
        let fits_chunk = |hash_count: &usize| {
            remaining_count = remaining_count.saturating_sub(hash_count + BATCH_COST_HASH_COUNT);
            remaining_count > 0
        };
        hash_counts.take_while(fits_chunk).count()
    }

    /// Returns whether the scan visits every row of the partition, because no index applies.
    pub fn is_sequential(&self) -> bool {
        self.cursor.as_ref().is_some_and(Cursor::is_sequential)
    }

    /// Estimates the size of the rows that the scan has copied to sort or to correct them, from a sample.
    pub fn estimate_copied_bytes(&self) -> usize {
        const SAMPLE_ROW_COUNT: usize = 64;
        let step = self.deferred_rows.len() / SAMPLE_ROW_COUNT + 1;
        let deferred_rows = self.deferred_rows.iter().step_by(step).map(|(_, row, _)| row);
        let sample = deferred_rows.chain(self.corrections.keys().take(SAMPLE_ROW_COUNT));
        let mean_bytes = sample.clone().map(Row::get_heap_size).sum::<usize>() / sample.count().max(1);
        (self.deferred_rows.len() + self.corrections.len()) * (size_of::<(Key, Row, Diff)>() + mean_bytes)
    }

    /// Returns whether every row has been returned.
    pub fn is_exhausted(&self) -> bool {
        self.cursor.is_none() && self.deferred_rows.is_empty()
    }

    /// Returns the next chunk, which comes from at most `entry_limit` entries and has about 256 KiB at most, or `None` at the end.
    pub fn read_chunk(&mut self, entry_limit: usize) -> Option<RowBatch> {
        let entry_limit = entry_limit.max(1);
        let mut rows = RowBatchBuilder::default();
        if !self.undo_blocks.is_empty() {
            let remaining_count = self.undo_blocks.len() - self.count_quick_blocks().max(1);
            self.undo_blocks.split_off(remaining_count).iter().for_each(|block| self.undo_block(block));
        } else if self.cursor.is_some() {
            self.read_index(entry_limit.div_ceil(self.entry_cost), &mut rows);
        } else if self.deferred_rows.is_empty() {
            return None;
        } else {
            let start = self.deferred_rows.len().saturating_sub(entry_limit);
            self.deferred_rows.drain(start..).rev().for_each(|(_, row, count)| rows.push(&row, count));
        }
        Some(rows.finish())
    }

    fn undo_block(&mut self, block: &ChangeBlock) {
        let Self { selection, corrections, .. } = self;
        let key = self.key_hash.map(|hash| (selection.get_columns(), hash));
        let undo_update = |row: &RowRef, diff: Diff| add_correction(corrections, selection, row, -diff);
        block.visit_rows(self.timestamp + 1..=self.index_timestamp, key, undo_update);
    }

    fn read_index(&mut self, entry_budget: usize, rows: &mut RowBatchBuilder) {
        let Self { selection, corrections, deferred_rows, needs_sort, cursor: Some(cursor), .. } = self else {
            return;
        };
        let visit = |row: &RowRef, mut count: Diff| {
            if !corrections.is_empty() {
                count += corrections.remove(row).unwrap_or(0);
            }
            if count != 0 && *needs_sort {
                deferred_rows.push((extract_key(row, selection.get_columns()), row.to_owned(), count));
            } else if count != 0 {
                rows.push(row, count);
            }
        };
        let state = self.partition.state.read();
        let mut step =
            ReadStep { table: &state.table, horizon: self.horizon, entry_budget, byte_budget: STEP_BYTES, visit };
        let is_exhausted = cursor.advance(selection, &mut step);
        drop(state);
        if is_exhausted {
            self.cursor = None;
            self.prepare_deferred_rows();
        }
    }

    /// Adds the rows that exist at the requested time but not in the index, and sorts if needed.
    fn prepare_deferred_rows(&mut self) {
        let columns = self.selection.get_columns();
        let removed_rows = std::mem::take(&mut self.corrections).into_iter().filter(|(_, count)| *count != 0);
        self.deferred_rows.extend(removed_rows.map(|(row, count)| (extract_key(&row, columns), row, count)));
        match self.selection.get_order() {
            ScanOrder::Any => {}
            ScanOrder::Ascending => self.deferred_rows.sort_unstable_by(|left, right| right.0.cmp(&left.0)),
            ScanOrder::Descending => self.deferred_rows.sort_unstable_by(|left, right| left.0.cmp(&right.0)),
        }
    }
}

impl Partition {
    /// Returns the number of distinct timestamps that scans pin.
    pub fn count_pinned_times(&self) -> usize {
        std::collections::BTreeSet::from_iter(self.pins.lock().iter()).len()
    }
}

fn add_correction(corrections: &mut HashMap<Row, Diff>, selection: &Selection, row: &RowRef, diff: Diff) {
    if selection.matches_row(row) {
        match corrections.get_mut(row) {
            Some(correction) if *correction == -diff => drop(corrections.remove(row)),
            Some(correction) => *correction += diff,
            None => drop(corrections.insert(row.to_owned(), diff)),
        }
    }
}

impl<P: Deref<Target = Partition>> Iterator for Scan<P> {
    type Item = RowBatch;

    fn next(&mut self) -> Option<RowBatch> {
        self.read_chunk(CHUNK_ENTRY_COUNT)
    }
}

impl<P: Deref<Target = Partition>> Drop for Scan<P> {
    fn drop(&mut self) {
        let mut pins = self.partition.pins.lock();
        if let Some(position) = pins.iter().position(|pin| *pin == self.index_timestamp) {
            pins.swap_remove(position);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::Datum;

    use super::*;
    use crate::{Change, Retention};

    #[test]
    fn a_scan_that_waits_and_its_duplicates_have_nothing_to_undo() {
        let partition = Arc::new(Partition::new(vec![0], 1));
        let pack_row = |timestamp| Row::pack([Datum::Int(0), Datum::Int(timestamp as i64)]);
        let write_row = |timestamp| {
            partition.apply_upserts(timestamp, [Change::Upsert(&pack_row(timestamp))]);
            partition.advance_upper(timestamp + 1);
            partition.compact(&Retention { since: 1, index_since: timestamp, snapshots: Vec::new() });
        };
        write_row(1);
        let waiting = partition.scan(1, Selection::All).unwrap();
        (2..=50).for_each(write_row);
        let duplicate = waiting.duplicate_unread();
        assert_eq!(partition.count_pinned_times(), 1);
        drop(waiting);
        (51..=101).for_each(write_row);
        for (scan, expected_undo_count) in [(duplicate, 0), (partition.scan(1, Selection::All).unwrap(), 200)] {
            assert_eq!(scan.count_undo_rows(), expected_undo_count);
            assert!(scan.filter(|chunk| !chunk.is_empty()).eq([RowBatch::from_iter([(pack_row(1), 1)])]));
        }
        assert_eq!(partition.count_pinned_times(), 0);
    }
}
