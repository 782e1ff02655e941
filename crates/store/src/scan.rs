//! Reads of any size, in chunks that hold the partition's lock briefly.

use std::ops::Deref;
use std::sync::Arc;

use tidemark_repr::hash::HashMap;
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tidemark_repr::{Diff, Key, Row, RowBatch, RowBatchBuilder, RowRef, SqlError, SqlResult, Timestamp, UpdateBatch};

use crate::change_block::{ChangeBlock, hash_key};
use crate::cursor::{Cursor, ReadStep, STEP_BYTES};
use crate::error_history::add_error;
use crate::partition::{Partition, ReadError};
use crate::row_class::RowClass;
use crate::selection::{ScanOrder, Selection, extract_key};
use crate::sort_window::{SortWindow, SortedRow, measure_copy};
use crate::version::Sequence;

/// The entries that [`Iterator::next`] examines under one acquisition of the read lock.
const CHUNK_ENTRY_COUNT: usize = 512;
/// The key hashes that one chunk compares when it undoes a lookup.
const CHUNK_HASH_COUNT: usize = 1 << 16;
/// Visiting a batch costs as much as comparing this many hashes.
const BATCH_COST_HASH_COUNT: usize = 256;
/// A scan that has copied less does not ask the pool.
const UNCHECKED_COPY_BYTES: usize = 1 << 20;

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
    row_class: RowClass,
    errors: Vec<(SqlError, Diff)>,
    /// The batches between the requested time and `index_timestamp` that are not in `corrections` yet.
    undo_blocks: Vec<Arc<ChangeBlock>>,
    /// The hash of the selection's key, if it is one primary key and there are batches to undo.
    key_hash: Option<u32>,
    /// What to add to a row's multiplicity in the index.
    corrections: HashMap<Row, Diff>,
    /// `None` once the index is exhausted.
    cursor: Option<Cursor>,
    /// It exists if the order is requested and not provided by the cursor.
    sort_window: Option<Box<SortWindow>>,
    /// Rows that are returned after the index is exhausted, from the back.
    deferred_rows: Vec<SortedRow>,
    /// The memory of `corrections` and `deferred_rows`.
    copied_bytes: usize,
}

fn create_sort_window(selection: &Selection) -> Option<Box<SortWindow>> {
    let order = selection.get_order();
    (order != ScanOrder::Any).then(|| Box::new(SortWindow::new(order == ScanOrder::Descending)))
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
            sort_window: if is_cursor_ordered { None } else { create_sort_window(&selection) },
            copied_bytes: 0,
            row_class: RowClass::ALL,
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
            sort_window: self.sort_window.as_ref().and_then(|_| create_sort_window(&self.selection)),
            deferred_rows: Vec::new(),
            ..*self
        }
    }

    /// Omits the rows outside `row_class`. No chunk may have been read, and no change added.
    pub fn restrict_rows(&mut self, row_class: RowClass) {
        assert!(self.corrections.is_empty(), "a scan is restricted after its first correction");
        self.row_class = row_class;
    }

    /// Returns the number of changes that the scan has yet to undo, because its time is older than the indexes.
    pub fn count_undo_rows(&self) -> usize {
        self.undo_blocks.iter().map(|block| block.get_row_count()).sum()
    }

    /// Adds `sign` times the selected rows and the errors of `batch` to the result, which no chunk may have been read
    /// of. This extends a scan to times whose changes are outside the partition.
    pub fn add_changes(&mut self, batch: &UpdateBatch, sign: Diff) {
        self.sort_window = create_sort_window(&self.selection);
        for (row, diff) in batch.rows.iter().filter(|(row, _)| self.row_class.has_row(row)) {
            add_correction(&mut self.corrections, &mut self.copied_bytes, &self.selection, row, sign * diff);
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

    /// Estimates the memory of the rows that the scan has copied to sort or to correct them, with the next batch that it will copy whole.
    pub fn estimate_copied_bytes(&self) -> usize {
        let next_block = self.undo_blocks.last().filter(|_| self.selection == Selection::All);
        let next_bytes =
            next_block.map_or(0, |block| block.get_batch_bytes() + block.get_row_count() * size_of::<SortedRow>());
        self.copied_bytes + next_bytes + self.sort_window.as_ref().map_or(0, |window| window.get_byte_count())
    }

    /// Fails with 53200 if the node has no memory for the copies of the next chunk. Their table grows in large increments.
    pub fn check_memory(&self) -> SqlResult<()> {
        let byte_count = self.estimate_copied_bytes();
        if byte_count <= UNCHECKED_COPY_BYTES || (self.undo_blocks.is_empty() && self.sort_window.is_none()) {
            return Ok(());
        }
        let growth_bytes = (self.copied_bytes / 2).min(2 * self.corrections.len() * size_of::<SortedRow>());
        MemoryPool::get_current().check_allocation(MemoryClass::Query, byte_count - self.copied_bytes + growth_bytes)
    }

    fn needs_pass(&self) -> bool {
        self.sort_window.as_ref().is_some_and(|window| window.needs_pass())
    }

    /// Returns whether every row has been returned.
    pub fn is_exhausted(&self) -> bool {
        self.cursor.is_none() && self.deferred_rows.is_empty() && !self.needs_pass()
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
        } else if !self.deferred_rows.is_empty() {
            while rows.len() < entry_limit
                && rows.get_byte_size() < STEP_BYTES
                && let Some((_, row, count)) = self.deferred_rows.pop()
            {
                self.copied_bytes -= measure_copy(&row);
                rows.push(&row, count);
            }
        } else if self.needs_pass() {
            self.deferred_rows = Vec::new();
            self.cursor = Some(Cursor::new(&self.partition.state.read().table, &self.selection));
        } else {
            return None;
        }
        Some(rows.finish())
    }

    fn undo_block(&mut self, block: &ChangeBlock) {
        let Self { selection, row_class, corrections, copied_bytes, .. } = self;
        let key = self.key_hash.map(|hash| (selection.get_columns(), hash));
        let undo_update = |row: &RowRef, diff: Diff| {
            if row_class.has_row(row) {
                add_correction(corrections, copied_bytes, selection, row, -diff);
            }
        };
        block.visit_rows(self.timestamp + 1..=self.index_timestamp, key, undo_update);
    }

    fn read_index(&mut self, entry_budget: usize, rows: &mut RowBatchBuilder) {
        let Self { selection, row_class, corrections, copied_bytes, sort_window, cursor: Some(cursor), .. } = self
        else {
            return;
        };
        let visit = |row: &RowRef, mut count: Diff| {
            if !row_class.has_row(row) {
                return;
            }
            // Each pass needs all corrections, and adds them at its end.
            if let Some(window) = sort_window {
                return window.push_row(extract_key(row, selection.get_columns()), row, count);
            }
            if !corrections.is_empty()
                && let Some(correction) = corrections.remove(row)
            {
                *copied_bytes -= measure_copy(row);
                count += correction;
            }
            if count != 0 {
                rows.push(row, count);
            }
        };
        let state = self.partition.state.read();
        let mut step =
            ReadStep { table: &state.table, horizon: self.horizon, entry_budget, byte_budget: STEP_BYTES, visit };
        let is_exhausted = cursor.advance(selection, &mut step);
        drop(state);
        self.sort_window.iter_mut().for_each(|window| window.enforce_limit());
        if is_exhausted {
            self.cursor = None;
            self.prepare_deferred_rows();
        }
    }

    /// Adds the rows that exist at the requested time but not in the index, and sorts if needed.
    fn prepare_deferred_rows(&mut self) {
        let Some(window) = &mut self.sort_window else {
            let corrections = std::mem::take(&mut self.corrections).into_iter();
            self.deferred_rows = corrections.map(|(row, count)| (Key::default(), row, count)).collect();
            return;
        };
        for (row, count) in &self.corrections {
            window.push_row(extract_key(row, self.selection.get_columns()), row, *count);
            window.enforce_limit();
        }
        self.deferred_rows = window.finish_pass();
        if !window.needs_pass() {
            (self.corrections, self.copied_bytes) = Default::default();
        }
        self.copied_bytes += self.deferred_rows.iter().map(|(_, row, _)| measure_copy(row)).sum::<usize>();
    }
}

impl Partition {
    /// Returns the number of distinct timestamps that scans pin.
    pub fn count_pinned_times(&self) -> usize {
        std::collections::BTreeSet::from_iter(self.pins.lock().iter()).len()
    }
}

/// No correction is zero.
fn add_correction(
    corrections: &mut HashMap<Row, Diff>,
    byte_count: &mut usize,
    selection: &Selection,
    row: &RowRef,
    diff: Diff,
) {
    if diff != 0 && selection.matches_row(row) {
        match corrections.get_mut(row) {
            Some(correction) if *correction == -diff => {
                corrections.remove(row);
                *byte_count -= measure_copy(row);
            }
            Some(correction) => *correction += diff,
            None => {
                corrections.insert(row.to_owned(), diff);
                *byte_count += measure_copy(row);
            }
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
