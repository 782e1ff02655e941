//! Conversion between rows and columns.
//!
//! **Invariant:** rows that are converted to columns and back have the same bytes. Each value has one encoding and a
//! column preserves it, and a row from before an `ADD COLUMN` is marked as missing in the columns that it lacks.

use tidemark_repr::{Datums, Diff, RowBatch, RowBatchBuilder, RowPacker, RowRef};

use crate::{Column, ColumnBatch, ColumnType, Selection};

impl ColumnBatch {
    /// Decodes all columns of `rows`. In a loop, [`decode_rows`](Self::decode_rows) saves a pass and the allocations.
    pub fn from_rows(rows: &RowBatch) -> Self {
        let arity = rows.iter().map(|(row, _)| row.count_columns()).max().unwrap_or(0);
        let mut batch = Self::default();
        batch.decode_rows(rows, &vec![true; arity]);
        batch
    }

    /// Appends `rows` in one pass, and decodes column `i` only if `is_needed[i]`. The other columns keep their indexes,
    /// so plans need no change. They are NULL, which takes no memory per row.
    ///
    /// ```
    /// use tidemark_columnar::{ColumnBatch, ColumnType};
    /// use tidemark_repr::{Datum, Row};
    ///
    /// let row = Row::pack([Datum::Text("unread"), Datum::Int(5)]);
    /// let mut batch = ColumnBatch::default();
    /// batch.decode_rows([(&*row, 1)], &[false, true]);
    /// assert_eq!(batch.get_columns()[0].get_type(), ColumnType::Null);
    /// assert_eq!(batch.get_columns()[1].get_datum(0), Datum::Int(5));
    /// ```
    pub fn decode_rows<'a>(&mut self, rows: impl IntoIterator<Item = (&'a RowRef, Diff)>, is_needed: &[bool]) {
        let decoded_arity = is_needed.iter().rposition(|is_needed| *is_needed).map_or(0, |index| index + 1);
        self.extend_with(is_needed.len(), |columns, diffs| {
            for (row, diff) in rows {
                let mut cursor = row.iter();
                for (column, is_needed) in columns.iter_mut().zip(&is_needed[..decoded_arity]) {
                    if *is_needed { decode_value(&mut cursor, column) } else { cursor.skip_columns(1) }
                }
                diffs.push(diff);
            }
            for column in columns.iter_mut().filter(|column| column.len() < diffs.len()) {
                column.push_nulls(diffs.len() - column.len());
            }
        });
    }

    /// Encodes all rows, without the errors.
    pub fn to_rows(&self) -> RowBatch {
        let mut builder = RowBatchBuilder::new();
        self.write_rows(self.select_all(), &mut RowPacker::new(), &mut builder);
        builder.finish()
    }

    /// Appends the selected rows and their diffs to `output`. `packer` is scratch space.
    pub fn write_rows(&self, selection: Selection<'_>, packer: &mut RowPacker, output: &mut RowBatchBuilder) {
        for row in selection.iter() {
            output.push(self.pack_row(row, packer), self.get_diffs()[row]);
        }
    }

    /// Replaces the contents of `packer` with the row at index `row`, without its trailing missing values.
    #[inline]
    pub fn pack_row<'p>(&self, row: usize, packer: &'p mut RowPacker) -> &'p RowRef {
        let columns = self.get_columns();
        let arity = columns.iter().rposition(|column| !column.missing.contains(row)).map_or(0, |index| index + 1);
        packer.clear();
        for column in &columns[..arity] {
            column.write_value(row, packer);
        }
        packer.as_row()
    }
}

/// Moves the next value of `cursor` to `column`.
#[inline(always)]
pub(crate) fn decode_value(cursor: &mut Datums<'_>, column: &mut Column) {
    if column.column_type == ColumnType::Encoded {
        match cursor.next_encoded() {
            Some(value) => column.push_encoded(value),
            None => column.push_missing(1),
        }
    } else {
        match cursor.next() {
            Some(datum) => column.push(datum),
            None => column.push_missing(1),
        }
    }
}
