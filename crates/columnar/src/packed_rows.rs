//! Encoded rows in one buffer, with access by index.
//!
//! Each row gets room for its longest encoding, so that columns are encoded one at a time, in loops without dispatch in
//! which no row waits for the length of the previous one.

use std::ops::Range;

use tidemark_repr::short_bytes::{append_bytes, copy_bytes};
use tidemark_repr::{EncodedNumber, RowPacker, RowRef};

use crate::column_type::Layout;
use crate::{Column, ColumnType};

/// The size of the longest encoding of a fixed-width value, which is a numeric.
pub(crate) const MAX_FIXED_VALUE_BYTES: usize = 18;

/// A sequence of rows.
///
/// ```
/// use tidemark_columnar::{Column, PackedRows};
/// use tidemark_repr::{Datum, Row};
///
/// let (ids, names) = (Column::from_iter([7, 8].map(Datum::Int)), Column::from_iter(["a", "b"].map(Datum::Text)));
/// let rows = PackedRows::pack_columns(&[&names, &ids], 2);
/// assert_eq!(*rows.get_row(1), *Row::pack([Datum::Text("b"), Datum::Int(8)]));
/// ```
#[derive(Debug, Default)]
pub struct PackedRows {
    buffer: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

impl PackedRows {
    /// Creates an empty sequence with room for `row_count` rows of `byte_count` bytes in all.
    pub fn with_capacity(row_count: usize, byte_count: usize) -> Self {
        Self { buffer: Vec::with_capacity(byte_count), ranges: Vec::with_capacity(row_count) }
    }

    /// Encodes the `row_count` rows of `columns`. A missing value becomes NULL.
    #[expect(clippy::slow_vector_initialization, reason = "a zeroed allocation bypasses the block cache")]
    pub fn pack_columns(columns: &[&Column], row_count: usize) -> Self {
        let get_fixed_bytes = |column: &&Column| match column.get_type().get_layout() {
            Layout::Encoded => 0,
            Layout::Null | Layout::Fixed64 => EncodedNumber::MAX_BYTES,
            Layout::Fixed128 => MAX_FIXED_VALUE_BYTES,
        };
        let fixed_bytes: usize = columns.iter().map(get_fixed_bytes).sum();
        let mut ranges = Vec::from_iter((0..row_count + 1).map(|row| row * fixed_bytes..row * fixed_bytes));
        for column in columns.iter().filter(|column| column.get_type() == ColumnType::Encoded) {
            for (range, offset) in ranges[1..].iter_mut().zip(&column.words) {
                *range = range.start + *offset as usize..range.end + *offset as usize;
            }
        }
        let mut buffer = Vec::new();
        buffer.resize(ranges.pop().map_or(0, |range| range.end), 0);
        columns.iter().for_each(|column| append_column(column, &mut ranges, &mut buffer));
        Self { buffer, ranges }
    }

    /// Appends the row that has the columns of `head` and then those of `tail`.
    #[inline(always)]
    pub fn push_concatenation(&mut self, head: &RowRef, tail: Option<&RowRef>) {
        let start = self.buffer.len();
        append_bytes(head.as_bytes(), &mut self.buffer);
        if let Some(tail) = tail {
            append_bytes(tail.as_bytes(), &mut self.buffer);
        }
        self.ranges.push(start..self.buffer.len());
    }

    /// Returns an upper bound for the total size of the rows.
    #[inline(always)]
    pub fn get_byte_size(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the row at `index`.
    #[inline(always)]
    pub fn get_row(&self, index: usize) -> &RowRef {
        RowRef::from_bytes(&self.buffer[self.ranges[index].clone()])
    }

    /// Returns the rows in order.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &RowRef> {
        let buffer = &self.buffer[..];
        self.ranges.iter().map(move |range| RowRef::from_bytes(&buffer[range.clone()]))
    }
}

/// Appends each value of `column` to its row, which has one of `ranges` in `buffer`.
#[inline(never)]
fn append_column(column: &Column, ranges: &mut [Range<usize>], buffer: &mut [u8]) {
    let mut append_value = |range: &mut Range<usize>, value: &RowRef| {
        let start = range.end;
        range.end += value.as_bytes().len();
        copy_bytes(value.as_bytes(), &mut buffer[start..range.end]);
    };
    match column.get_type() {
        ColumnType::Int => append_numbers(column, ranges, buffer, EncodedNumber::from_integer),
        ColumnType::Numeric64(scale) => {
            append_numbers(column, ranges, buffer, |word| EncodedNumber::from_decimal(word, scale))
        }
        column_type @ (ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz) => {
            append_numbers(column, ranges, buffer, |word| {
                EncodedNumber::from_datetime(column_type.build_datum(word.into()))
            });
        }
        ColumnType::Null => {
            ranges.iter_mut().for_each(|range| range.end += EncodedNumber::NULL.write_to(&mut buffer[range.end..]))
        }
        ColumnType::Encoded => {
            ranges.iter_mut().enumerate().for_each(|(row, range)| append_value(range, column.get_encoded(row)))
        }
        _ => {
            let mut packer = RowPacker::new();
            ranges
                .iter_mut()
                .enumerate()
                .for_each(|(row, range)| append_value(range, packer.pack([column.get_datum(row)])));
        }
    }
}

#[inline(always)]
fn append_numbers(
    column: &Column,
    ranges: &mut [Range<usize>],
    buffer: &mut [u8],
    encode: impl Fn(i64) -> EncodedNumber,
) {
    let rows = ranges.iter_mut().zip(&column.words);
    if column.nulls.is_empty() {
        return rows.for_each(|(range, word)| range.end += encode(*word).write_to(&mut buffer[range.end..]));
    }
    for (row, (range, word)) in rows.enumerate() {
        let value = if column.nulls.contains(row) { EncodedNumber::NULL } else { encode(*word) };
        range.end += value.write_to(&mut buffer[range.end..]);
    }
}
