//! Reads chunks.
//!
//! **Invariant:** any bytes give an error or a batch that satisfies the invariants of [`Column`]. The checksum detects
//! damage, but nothing relies on it. A few bytes can describe many rows, so memory is charged before it is allocated.

use serde::Deserialize;
use tidemark_repr::{Diff, RowRef};

use super::{HAS_MISSING_ROWS, HAS_NULLS, get_scale, list_types};
use crate::batch::{get_array_width, get_error_size};
use crate::column_type::{Layout, join_words};
use crate::{Column, ColumnBatch, ColumnType};

/// Why a chunk was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes differ from those that were encoded.
    #[error("the checksum of the column chunk does not match its contents")]
    ChecksumMismatch,
    /// The checksum matches, but no encoder writes the named part like this.
    #[error("the column chunk has an invalid {0}")]
    Malformed(&'static str),
    /// The batch would need more memory than the caller allows.
    #[error("the decoded column chunk exceeds max_bytes ({max_bytes})")]
    TooLarge {
        /// The limit that was passed to [`decode_chunk`].
        max_bytes: usize,
    },
}

/// Replaces `output` with the contents of `chunk`. After an error `output` is empty.
///
/// `max_bytes` limits the decoded size: that of [`ColumnBatch::split_by_bytes`], plus the errors, plus a header and up
/// to two bits per row for each column. Encoded values are checked as by [`RowRef::validate`], which does not look inside
/// arrays and JSON.
pub fn decode_chunk(chunk: &[u8], max_bytes: usize, output: &mut ColumnBatch) -> Result<(), DecodeError> {
    output.clear();
    match chunk.split_last_chunk() {
        Some((input, checksum)) if crc32fast::hash(input) == u32::from_le_bytes(*checksum) => {
            Reader { input, max_bytes, available_bytes: max_bytes }.read_batch(output).inspect_err(|_| output.clear())
        }
        _ => Err(DecodeError::ChecksumMismatch),
    }
}

struct Reader<'a> {
    input: &'a [u8],
    max_bytes: usize,
    available_bytes: usize,
}

#[inline]
fn check_part(is_valid: bool, part: &'static str) -> Result<(), DecodeError> {
    if is_valid { Ok(()) } else { Err(DecodeError::Malformed(part)) }
}

impl<'a> Reader<'a> {
    #[inline]
    fn charge_memory(&mut self, count: usize, element_bytes: usize) -> Result<(), DecodeError> {
        let remainder = count.checked_mul(element_bytes).and_then(|bytes| self.available_bytes.checked_sub(bytes));
        self.available_bytes = remainder.ok_or(DecodeError::TooLarge { max_bytes: self.max_bytes })?;
        Ok(())
    }

    #[inline]
    fn read_value<T: Deserialize<'a>>(&mut self, part: &'static str) -> Result<T, DecodeError> {
        let value;
        (value, self.input) = postcard::take_from_bytes(self.input).map_err(|_| DecodeError::Malformed(part))?;
        Ok(value)
    }

    #[inline]
    fn read_bytes(&mut self, byte_count: usize, part: &'static str) -> Result<&'a [u8], DecodeError> {
        self.input.split_off(..byte_count).ok_or(DecodeError::Malformed(part))
    }

    fn read_batch(&mut self, output: &mut ColumnBatch) -> Result<(), DecodeError> {
        let (row_count, arity, error_count): (u32, usize, usize) = self.read_value("header")?;
        let row_count = row_count as usize;
        check_part(arity <= self.input.len(), "column count")?;
        self.charge_memory(row_count, size_of::<Diff>())?;
        self.charge_memory(arity, size_of::<Column>())?;
        output.extend_with(arity, |columns, diffs| {
            let result = self.read_array(row_count, diffs);
            let result =
                result.and_then(|()| columns.iter_mut().try_for_each(|column| self.read_column(row_count, column)));
            result.inspect_err(|_| {
                columns.iter_mut().for_each(|column| *column = Column::default());
                diffs.clear();
            })
        })?;
        for _ in 0..error_count {
            // The text of an error is no longer than the input.
            let (error, diff) = self.read_value("error")?;
            self.charge_memory(1, get_error_size(&error))?;
            output.push_error(error, diff);
        }
        check_part(self.input.is_empty(), "length")
    }

    fn read_column(&mut self, row_count: usize, column: &mut Column) -> Result<(), DecodeError> {
        let tag: u8 = self.read_value("column tag")?;
        let type_index = usize::from(tag & !(HAS_NULLS | HAS_MISSING_ROWS));
        column.column_type = *list_types(0).get(type_index).ok_or(DecodeError::Malformed("column tag"))?;
        if get_scale(column.column_type).is_some() {
            column.column_type = list_types(self.read_value("scale")?)[type_index];
            check_part(is_value_valid(column.column_type, 0), "scale")?;
        }
        let layout = column.column_type.get_layout();
        let nulls = self.read_bitmap(tag & HAS_NULLS != 0, row_count)?;
        let missing_rows = self.read_bitmap(tag & HAS_MISSING_ROWS != 0, row_count)?;
        self.charge_memory(row_count, get_array_width(column.column_type))?;
        match layout {
            Layout::Null => {}
            Layout::Fixed64 => self.read_array(row_count, &mut column.words)?,
            Layout::Fixed128 => {
                let mut halves = Vec::with_capacity(2 * row_count);
                (0..2).try_for_each(|_| self.read_array(row_count, &mut halves))?;
                column.words.extend((0..row_count).flat_map(|row| [halves[row], halves[row_count + row]]));
            }
            Layout::Encoded => self.read_encoded_values(row_count, column)?,
        }
        column.row_count = row_count;
        check_part(are_values_valid(column), "fixed-width value")?;
        for row in list_set_bits(nulls) {
            let is_zero = column.as_fixed64().is_some_and(|words| words.get(row) == Some(&0))
                || column.as_fixed128().is_some_and(|words| words.get(row) == Some(&[0, 0]));
            check_part(is_zero, "bitmap of NULLs")?;
            column.nulls.insert(row);
        }
        for row in list_set_bits(missing_rows) {
            check_part(row < row_count && column.is_null(row), "bitmap of missing rows")?;
            column.missing.insert(row);
        }
        Ok(())
    }

    #[inline]
    fn read_bitmap(&mut self, is_present: bool, row_count: usize) -> Result<&'a [u8], DecodeError> {
        if !is_present {
            return Ok(&[]);
        }
        self.charge_memory(row_count.div_ceil(8), 1)?;
        self.read_bytes(row_count.div_ceil(8), "bitmap")
    }

    fn read_encoded_values(&mut self, row_count: usize, column: &mut Column) -> Result<(), DecodeError> {
        let (mut datums, mut byte_count) = (RowRef::from_bytes(self.input).iter(), 0);
        for row in 0..row_count {
            if datums.next().ok_or(DecodeError::Malformed("encoded value"))?.is_null() {
                column.nulls.insert(row);
            }
            byte_count = self.input.len() - datums.as_row().as_bytes().len();
            column.words.push(byte_count as i64);
        }
        self.charge_memory(byte_count, 1)?;
        column.encoded.push_row(RowRef::from_bytes(self.read_bytes(byte_count, "encoded value")?));
        Ok(())
    }

    #[inline]
    fn read_array(&mut self, row_count: usize, words: &mut Vec<i64>) -> Result<(), DecodeError> {
        match row_count {
            0 => {}
            1 => words.push(self.read_value("array")?),
            _ => match self.read_value::<(i64, u8)>("array")? {
                (minimum, 0) => words.resize(words.len() + row_count, minimum),
                (minimum, width @ ..=8) => {
                    let bytes = self.read_bytes(row_count * usize::from(width), "array")?;
                    dispatch_width!(width, unpack_words(bytes, minimum, words));
                }
                _ => return Err(DecodeError::Malformed("array width")),
            },
        }
        Ok(())
    }
}

fn unpack_words<const WIDTH: usize>(bytes: &[u8], minimum: i64, words: &mut Vec<i64>) {
    words.extend(bytes.as_chunks::<WIDTH>().0.iter().map(|difference| {
        let mut word = [0; 8];
        word[..WIDTH].copy_from_slice(difference);
        minimum.wrapping_add(i64::from_le_bytes(word))
    }));
}

fn list_set_bits(bitmap: &[u8]) -> impl Iterator<Item = usize> {
    (0..8 * bitmap.len()).filter(|index| bitmap[index / 8] >> (index % 8) & 1 == 1)
}

/// Returns whether appending some datum to a column of `column_type` stores `bits`.
#[inline]
fn is_value_valid(column_type: ColumnType, bits: i128) -> bool {
    let (datum_type, datum_bits) = ColumnType::split_datum(column_type.build_datum(bits));
    datum_bits == bits && !matches!(datum_type, ColumnType::Null | ColumnType::Encoded)
}

fn are_values_valid(column: &Column) -> bool {
    let is_valid = |bits| is_value_valid(column.column_type, bits);
    match column.column_type {
        ColumnType::Bool | ColumnType::Date | ColumnType::Float => {
            column.words.iter().all(|word| is_valid((*word).into()))
        }
        ColumnType::Numeric128(_) => column.words.as_chunks().0.iter().all(|words| is_valid(join_words(*words))),
        _ => true,
    }
}
