//! Orders the rows of a scan that no index orders, in bounded memory.
//!
//! Each *pass* sees all rows, and keeps the first of those that no earlier pass has returned. A scan with a small `LIMIT` needs
//! one pass. The window grows with each further one, up to a share of the node's memory.

use std::cmp::Ordering;

use tidemark_repr::memory::MemoryPart;
use tidemark_repr::{Diff, Key, Row, RowRef};

const INITIAL_LIMIT_BYTES: usize = 1 << 20;
const GROWTH_FACTOR: usize = 16;

/// A row with its sort key and its multiplicity.
pub(crate) type SortedRow = (Key, Row, Diff);

/// Returns the memory of a copy of `row`, without the heap of its key.
pub(crate) fn measure_copy(row: &RowRef) -> usize {
    size_of::<SortedRow>() + row.as_bytes().len()
}

pub(crate) struct SortWindow {
    is_descending: bool,
    limit_bytes: usize,
    /// The last row of the previous pass.
    lower_bound: Option<SortedRow>,
    /// The last row that this pass keeps, once it has discarded a later one.
    upper_bound: Option<SortedRow>,
    rows: Vec<SortedRow>,
    byte_count: usize,
}

/// The row decides between equal keys, so that a pass can end between them.
fn compare_rows(is_descending: bool, (key, row): (&Key, &RowRef), other: &SortedRow) -> Ordering {
    let ordering = key.cmp(&other.0).then_with(|| row.as_bytes().cmp(other.1.as_bytes()));
    if is_descending { ordering.reverse() } else { ordering }
}

impl SortWindow {
    pub fn new(is_descending: bool) -> Self {
        let limit_bytes = INITIAL_LIMIT_BYTES;
        Self { is_descending, limit_bytes, lower_bound: None, upper_bound: None, rows: Vec::new(), byte_count: 0 }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether a finished pass has left rows to a further one.
    pub fn needs_pass(&self) -> bool {
        self.lower_bound.is_some()
    }

    /// Adds `count` copies of `row`, if it belongs to this pass.
    pub fn push_row(&mut self, key: Key, row: &RowRef, count: Diff) {
        let compare_bound = |bound| compare_rows(self.is_descending, (&key, row), bound);
        if self.lower_bound.as_ref().is_none_or(|bound| compare_bound(bound).is_gt())
            && self.upper_bound.as_ref().is_none_or(|bound| compare_bound(bound).is_le())
        {
            self.byte_count += measure_copy(row) + key.len();
            self.rows.push((key, row.to_row(), count));
        }
    }

    /// Discards the later half of the rows if they exceed the limit.
    pub fn enforce_limit(&mut self) {
        if self.byte_count <= self.limit_bytes {
            return;
        }
        self.sort_rows();
        let (mut kept_count, mut kept_bytes) = (0, 0);
        while let Some((key, row, _)) = self.rows.get(kept_count).filter(|_| kept_bytes < self.limit_bytes / 2) {
            (kept_count, kept_bytes) = (kept_count + 1, kept_bytes + measure_copy(row) + key.len());
        }
        if kept_count < self.rows.len() {
            self.rows.truncate(kept_count);
            self.upper_bound = self.rows.last().cloned();
        }
        self.byte_count = kept_bytes;
    }

    fn sort_rows(&mut self) {
        self.rows.sort_unstable_by(|left, right| compare_rows(self.is_descending, (&left.0, &left.1), right));
        self.rows.dedup_by(|duplicate, kept| {
            let is_duplicate = duplicate.1 == kept.1;
            kept.2 += if is_duplicate { duplicate.2 } else { 0 };
            is_duplicate
        });
    }

    /// Ends a pass, and returns its rows from the last to the first.
    pub fn finish_pass(&mut self) -> Vec<SortedRow> {
        self.sort_rows();
        (self.lower_bound, self.byte_count) = (self.upper_bound.take(), 0);
        self.limit_bytes =
            MemoryPart::SortWindow.bound_bytes(self.limit_bytes * GROWTH_FACTOR).max(INITIAL_LIMIT_BYTES);
        let mut rows = std::mem::take(&mut self.rows);
        rows.retain(|(.., count)| *count != 0);
        rows.reverse();
        rows
    }
}
