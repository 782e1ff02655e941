//! Limits on what the expressions of one row may build, and on the number of rows.
//!
//! Each check of a size or a depth depends on one row alone, so the retraction of a row fails as its insertion did, and cancels that error.

use crate::memory::check_growth;
use crate::{Datum, Diff, RowRef, SqlError, SqlResult, SqlState};

/// The greatest size of a value that a function builds.
pub const MAX_VALUE_BYTES: usize = 64 << 20;

/// The size of the values built for one row from which no further function is called. It holds four of the largest.
pub const MAX_EVALUATION_BYTES: usize = 4 * MAX_VALUE_BYTES;

/// The greatest size of a computed row. It holds eight of the largest values, or 32 of the largest stored rows.
pub const MAX_ROW_BYTES: usize = 512 << 20;

/// The most arrays and records inside each other. Their output and comparison are recursive. A level of a statement's
/// text adds at most three, and a statement has at most 200 levels.
pub const MAX_VALUE_DEPTH: usize = 1_000;

/// The text of a date or a number is at most this many times as long as its encoding, unless it is mostly zeros.
const OUTPUT_GROWTH_FACTOR: usize = 8;

/// Fails with 54000 if `byte_count` exceeds `limit_bytes`. The message starts with `subject`.
#[inline]
pub fn check_size(subject: &str, byte_count: usize, limit_bytes: usize) -> SqlResult<()> {
    if byte_count <= limit_bytes { Ok(()) } else { Err(report_excessive_size(subject, byte_count, limit_bytes)) }
}

#[cold]
fn report_excessive_size(subject: &str, byte_count: usize, limit_bytes: usize) -> SqlError {
    let message = format!("{subject} of {byte_count} bytes exceeds the limit of {limit_bytes} bytes");
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}

/// Checks the size of a value that a function builds, and that the node has [memory](check_growth) for a further copy.
#[inline]
pub fn check_value_size(byte_count: usize) -> SqlResult<()> {
    check_size("value", byte_count, MAX_VALUE_BYTES).inspect(|()| check_growth(byte_count))
}

/// The size of the values that become a key or the arguments of aggregates. They can all borrow from one large value.
#[derive(Default)]
pub struct ValueTotal(usize);

impl ValueTotal {
    /// Adds `datum`, or fails with 54000 above [`MAX_ROW_BYTES`].
    #[inline]
    pub fn add_value(&mut self, datum: &Datum<'_>) -> SqlResult<()> {
        self.0 += match datum {
            Datum::Text(text) | Datum::PaddedText(text) | Datum::Json(text) | Datum::Jsonb(text) => text.len(),
            Datum::Bytes(bytes) => bytes.len(),
            Datum::Array(elements) => elements.as_bytes().len(),
            _ => return Ok(()),
        };
        check_size("row", self.0, MAX_ROW_BYTES).inspect(|()| check_growth(self.0))
    }

    /// Adds each of `datums`.
    #[inline]
    pub fn add_values(&mut self, datums: &[Datum<'_>]) -> SqlResult<()> {
        datums.iter().try_for_each(|datum| self.add_value(datum))
    }
}

/// Checks that `byte_count` bytes of output are acceptable for `source`, which is a row, an array or a record. The limit
/// grows with `source`, so that every stored row can be read, and stays within the 32-bit length of a message.
#[inline]
pub fn check_output_size(byte_count: usize, source: &RowRef) -> SqlResult<()> {
    let limit_bytes = MAX_VALUE_BYTES + OUTPUT_GROWTH_FACTOR * source.as_bytes().len();
    check_size("output", byte_count, limit_bytes.min(i32::MAX as usize - size_of::<i32>()))
        .inspect(|()| check_growth(byte_count))
}

/// Fails with 54001 if the array or record with `elements` has more than [`MAX_VALUE_DEPTH`] levels.
pub fn check_value_depth(elements: &RowRef) -> SqlResult<()> {
    if exceeds_depth(elements, MAX_VALUE_DEPTH) {
        let message = format!("a record or array exceeds the limit of {MAX_VALUE_DEPTH} levels");
        return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
    }
    Ok(())
}

fn exceeds_depth(elements: &RowRef, max_depth: usize) -> bool {
    // Each inner level needs a tag and a length.
    elements.as_bytes().len() >= 2 * max_depth
        && (max_depth == 0 || crate::encoding::list_arrays(elements).any(|inner| exceeds_depth(inner, max_depth - 1)))
}

/// The most rows, counting copies, in the input of an operator or in a view's partition. It leaves room to add the
/// results of over a hundred shards or partitions.
pub const MAX_ROW_COUNT: u64 = 1 << 56;

/// The sum of the diffs that one consumer has received. While it is bounded, so is the multiplicity of each row.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowCount(Diff);

impl RowCount {
    /// Adds `diff`, or fails with 54000. That error belongs to no row, so it must end the whole evaluation.
    #[inline]
    pub fn add_diff(&mut self, diff: Diff) -> SqlResult<()> {
        self.0 = self.0.saturating_add(diff);
        if self.0.unsigned_abs() <= MAX_ROW_COUNT { Ok(()) } else { Err(report_excessive_row_count()) }
    }
}

#[cold]
fn report_excessive_row_count() -> SqlError {
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("a step of the query has more than {MAX_ROW_COUNT} rows"))
}
