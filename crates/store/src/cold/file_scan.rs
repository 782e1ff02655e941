//! Reads a selection from the runs of a base.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tidemark_repr::{Key, RowBatchBuilder, RowRef};

use crate::cursor::STEP_BYTES;
use crate::run::{RowFinder, Run, list_row_files};
use crate::sorted_file::{MergeCursor, SortedFile};
use crate::version::Sequence;
use crate::{ScanOrder, Selection};

/// An item of an index takes a lookup, which costs as much as this many entries in sequence.
const INDEX_ITEM_COST: usize = 8;

pub(super) struct FileScan {
    cursor: MergeCursor,
    /// The files of an ascending scan without a lower bound, until it has found a visible row.
    prefix_files: Vec<Arc<SortedFile>>,
    /// The keys at which such a scan starts in each file.
    start_keys: Vec<Key>,
    /// Present if `cursor` reads an index.
    finder: Option<RowFinder>,
    /// The ranges of the cursor's keys that are left. The last one is the current one.
    ranges: Vec<Range<Key>>,
    is_in_range: bool,
    is_descending: bool,
    /// Whether no file has the order of the selection, so that it is a filter of all rows.
    pub is_sequential: bool,
}

/// Returns the files of an index that starts with `columns`, if all `runs` have the same one.
fn find_index_files(runs: &[Run], columns: &[usize]) -> Option<Vec<Arc<SortedFile>>> {
    let mut candidates = runs.first()?.indexes.iter().filter(|(index_columns, _)| index_columns.starts_with(columns));
    candidates.find_map(|(index_columns, _)| runs.iter().map(|run| run.find_index(index_columns).cloned()).collect())
}

impl FileScan {
    /// It reads nothing yet. The keys of `selection` must be sorted.
    pub fn new(runs: &[Run], key_columns: &[usize], selection: &Selection) -> Self {
        let columns = selection.get_columns();
        let is_on_key = key_columns.starts_with(columns);
        let index_files = if is_on_key { None } else { find_index_files(runs, columns) };
        let is_sequential = columns.is_empty() || !(is_on_key || index_files.is_some());
        let ranges = match selection {
            Selection::Keys { keys, .. } if !is_sequential => {
                keys.iter().rev().map(|key| key.clone()..key.to_prefix_end()).collect()
            }
            Selection::Range(range) if !is_sequential => {
                let (lower, upper) = range.to_half_open_bounds();
                vec![lower..upper]
            }
            _ => vec![Key::EMPTY..Key::EMPTY.to_prefix_end()],
        };
        let is_descending = !is_sequential && selection.get_order() == ScanOrder::Descending;
        let finder = index_files.is_some().then(|| RowFinder::new(runs));
        let files = index_files.unwrap_or_else(|| list_row_files(runs));
        let starts_at_first_key =
            !is_sequential && !is_descending && matches!(&ranges[..], [range] if range.start.is_empty());
        let prefix_files = if starts_at_first_key { files.clone() } else { Vec::new() };
        Self {
            cursor: MergeCursor::new(files, is_descending),
            prefix_files,
            start_keys: Vec::new(),
            finder,
            ranges,
            is_in_range: false,
            is_descending,
            is_sequential,
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Skips what earlier scans have found to be outdated at `horizon`. A queue or a TTL would otherwise read all its deleted
    /// rows again each time, until the next merge.
    pub fn skip_outdated_prefix(&mut self, horizon: Sequence) {
        if !self.start_keys.is_empty() {
            return;
        }
        for file in self.prefix_files.iter().rev() {
            let (first_horizon, key) = file.outdated_prefix.lock().clone();
            let key = if first_horizon <= horizon { key } else { Key::EMPTY };
            // A tombstone must not be skipped unless the older files skip its key too.
            self.start_keys.push(self.start_keys.last().map_or(&key, |older| older.min(&key)).clone());
        }
        self.start_keys.reverse();
    }

    /// Records whether `horizon` sees any row of the last [`Self::read_rows`].
    pub fn record_visibility(&mut self, horizon: Sequence, has_visible_row: bool) {
        if has_visible_row {
            self.prefix_files.clear();
        }
        for file in &self.prefix_files {
            let next_key = self.cursor.get_entry().map_or(Key::EMPTY.to_prefix_end(), |(_, (key, _))| key.into());
            let mut prefix = file.outdated_prefix.lock();
            if next_key > prefix.1 {
                *prefix = (horizon, next_key);
            }
        }
    }

    /// Returns the selected rows among the next `entry_budget` entries. Blocks.
    pub fn read_rows(&mut self, selection: &Selection, mut entry_budget: usize) -> io::Result<RowBatchBuilder> {
        let (mut rows, mut read_bytes) = (RowBatchBuilder::new(), 0);
        while let Some(range) = self.ranges.last().filter(|_| entry_budget > 0 && read_bytes < STEP_BYTES) {
            entry_budget = entry_budget.saturating_sub(if self.finder.is_some() { INDEX_ITEM_COST } else { 1 });
            if !std::mem::replace(&mut self.is_in_range, true) {
                let bound = if self.is_descending { &range.end } else { &range.start };
                self.cursor.seek_bounds(|index| self.start_keys.get(index).unwrap_or(bound))?;
            }
            let contains_key = |key: &[u8]| if self.is_descending { *key >= *range.start } else { *key < *range.end };
            let Some((run_index, (_, value))) = self.cursor.get_entry().filter(|(_, (key, _))| contains_key(key))
            else {
                self.ranges.pop();
                self.is_in_range = false;
                continue;
            };
            let row = match (value, &mut self.finder) {
                (Some(primary_key), Some(finder)) => {
                    finder.find_row(primary_key)?.filter(|(index, _)| *index == run_index).map(|(_, row)| row)
                }
                _ => value.map(RowRef::from_bytes),
            };
            read_bytes += row.map_or(0, |row| row.as_bytes().len());
            if let Some(row) = row.filter(|row| !self.is_sequential || selection.matches_row(row)) {
                rows.push(row, 1);
            }
            self.cursor.skip_entry()?;
        }
        Ok(rows)
    }
}
