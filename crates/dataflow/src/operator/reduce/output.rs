//! Turns the old and the new rows of some changed groups into updates.

use std::collections::BTreeMap;

use tidemark_columnar::{Column, ColumnBatch, Selection};
use tidemark_repr::limits::{MAX_ROW_BYTES, check_size};
use tidemark_repr::{RowPacker, SqlError, SqlResult};

use super::results::Values;
use crate::graph::Output;

/// The rows that some groups had at the start of the step, followed by those that they have now.
pub(super) struct GroupRows {
    /// For each group, the indexes of its old and its new row.
    pub row_indexes: Vec<[Option<u32>; 2]>,
    pub columns: Vec<Column>,
    /// The first error of each row that has one.
    pub errors: BTreeMap<usize, SqlError>,
}

impl GroupRows {
    pub fn push_column(&mut self, Values { column, errors }: Values) {
        self.columns.push(column);
        for (row, error) in errors {
            self.errors.entry(row).or_insert(error);
        }
    }

    /// Emits the retraction and then the insertion of each group whose row has changed.
    pub fn emit_changes(mut self, output: &mut Output) -> SqlResult<()> {
        if self.columns.iter().map(Column::get_encoded_size).sum::<usize>() > MAX_ROW_BYTES / 2 {
            self.check_row_sizes();
        }
        let capacity = 2 * self.row_indexes.len();
        let (mut rows, mut diffs) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        for &[previous, current] in &self.row_indexes {
            if let (Some(previous), Some(current)) = (previous, current)
                && self.are_rows_identical(previous as usize, current as usize)
            {
                continue;
            }
            for (row, diff) in [(previous, -1), (current, 1)] {
                let Some(row) = row else { continue };
                if let Some(error) = self.errors.get(&(row as usize)) {
                    output.emit_error(error.clone(), diff)?;
                } else {
                    rows.push(row);
                    diffs.push(diff);
                }
            }
        }
        for column in &mut self.columns {
            *column = column.gather_rows(Selection::Indexes(&rows));
        }
        output.emit_batch(&ColumnBatch::from_columns(self.columns, diffs))
    }

    #[inline(always)]
    fn are_rows_identical(&self, left: usize, right: usize) -> bool {
        // The key comes first, and almost never differs.
        self.columns.iter().rev().all(|column| column.are_values_identical(left, right))
            && self.errors.get(&left) == self.errors.get(&right)
    }

    #[cold]
    fn check_row_sizes(&mut self) {
        let mut packer = RowPacker::new();
        for row in 0..self.columns[0].len() {
            let measure_value = |column: &Column| {
                packer.clear();
                column.write_value(row, &mut packer);
                packer.as_row().as_bytes().len()
            };
            if let Err(error) = check_size("row", self.columns.iter().map(measure_value).sum(), MAX_ROW_BYTES) {
                self.errors.entry(row).or_insert(error);
            }
        }
    }
}
