//! Conversion between rows and columns.
//!
//! **Invariant:** rows that are converted to columns and back have the same bytes. Each value has one encoding and a
//! column preserves it, and a row from before an `ADD COLUMN` is marked as missing in the columns that it lacks.

use tidemark_repr::{Datums, Diff, RowBatch, RowBatchBuilder, RowPacker, RowRef};

use crate::{Column, ColumnBatch, ColumnType, Selection};

/// The rows that are decoded together, a column at a time. The offset of a value depends on the tag before it, so only
/// the values of different rows can overlap in the processor.
const MAX_CURSOR_COUNT: usize = 60;

/// The first value of an encoded column is the estimate for the others, up to this size.
const MAX_RESERVED_VALUE_BYTES: usize = 128;

impl Column {
    /// Consumes the next value of each of `cursors`. One that has ended gives NULL.
    pub fn decode_values(cursors: &mut [Datums<'_>]) -> Self {
        let mut column = Self::default();
        decode_column(cursors, &mut column, Self::push_nulls);
        column
    }
}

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
        let (mut rows, mut cursors) = (rows.into_iter().peekable(), Vec::with_capacity(MAX_CURSOR_COUNT));
        self.extend_with(is_needed.len(), |columns, diffs| {
            while rows.peek().is_some() {
                let mut group_diffs = [0; MAX_CURSOR_COUNT];
                cursors.clear();
                for (target, (row, diff)) in group_diffs.iter_mut().zip(&mut rows) {
                    cursors.push(row.iter());
                    *target = diff;
                }
                diffs.extend_from_slice(&group_diffs[..cursors.len()]);
                for (column, is_needed) in columns.iter_mut().zip(&is_needed[..decoded_arity]) {
                    if *is_needed {
                        decode_column(&mut cursors, column, Column::push_missing);
                    } else {
                        cursors.iter_mut().for_each(|cursor| cursor.skip_columns(1));
                    }
                }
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

/// Moves the next value of each of `cursors` to `column`, and calls `pad_column` for one that has ended.
fn decode_column(mut cursors: &mut [Datums<'_>], column: &mut Column, pad_column: fn(&mut Column, usize)) {
    column.reserve_rows(cursors.len());
    while let Some((cursor, rest)) = cursors.split_first_mut() {
        if cursor.as_row().is_empty() {
            pad_column(column, 1);
        } else {
            decode_value(cursor, column);
        }
        let decoded_count = match column.column_type {
            ColumnType::Int => decode_words(rest, column, Datums::next_integer),
            ColumnType::Numeric64(scale) => decode_words(rest, column, |cursor| cursor.next_decimal(scale)),
            ColumnType::Encoded if column.len() == 1 => {
                column.encoded.reserve_bytes(
                    column.get_encoded_size().min(MAX_RESERVED_VALUE_BYTES) * (rest.len() + rest.len() / 4),
                );
                0
            }
            _ => 0,
        };
        cursors = &mut rest[decoded_count..];
    }
}

/// Appends words until `read_word` refuses a value, and returns their number.
#[inline(always)]
fn decode_words<'a>(
    cursors: &mut [Datums<'a>],
    column: &mut Column,
    read_word: impl Fn(&mut Datums<'a>) -> Option<i64>,
) -> usize {
    // The length of a local vector stays in a register.
    let mut words = std::mem::take(&mut column.words);
    for cursor in cursors {
        let Some(word) = read_word(cursor) else { break };
        words.push(word);
    }
    column.words = words;
    column.words.len() - std::mem::replace(&mut column.row_count, column.words.len())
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
