//! The [work](tidemark_repr::work) of scalar functions.
//!
//! Every call is charged for the size of its arguments before it starts, which covers a function that reads them once or
//! twice. One that is slower per byte, is not linear, or builds a larger result charges more as it proceeds.

use tidemark_repr::Datum;
use tidemark_repr::work::{Work, charge_work};

/// The work of a call with arguments of fixed size.
pub(crate) const CALL_WORK: Work = 16;
/// The work of parsing, searching or hashing one byte.
const BYTE_WORK: Work = 2;
/// The work of decoding, mapping and encoding one character.
const CHARACTER_WORK: Work = 8;
/// Converting a wide `numeric` of `n` digits to binary and back takes about `n * n` divided by this.
const NUMERIC_WORK_DIVISOR: usize = 64;

/// Accounts for one call with `arguments`.
#[inline]
pub(crate) fn charge_call(arguments: &[Datum<'_>]) {
    charge_work(CALL_WORK + BYTE_WORK * arguments.iter().map(measure_argument).sum::<usize>() as Work);
}

/// Returns the number of bytes whose reading costs as much as using `argument`.
#[inline]
fn measure_argument(argument: &Datum<'_>) -> usize {
    match argument {
        Datum::Text(text) | Datum::PaddedText(text) | Datum::Json(text) | Datum::Jsonb(text) => text.len(),
        Datum::Bytes(bytes) => bytes.len(),
        Datum::Array(elements) => elements.as_bytes().len(),
        Datum::Numeric(value) => value.get_wide_length() * (1 + value.get_wide_length() / NUMERIC_WORK_DIVISOR),
        _ => 0,
    }
}

/// Accounts for one more pass over `byte_count` bytes.
#[inline]
pub(crate) fn charge_bytes(byte_count: usize) {
    charge_work(BYTE_WORK * byte_count as Work);
}

/// Iterates over the characters of `text`, and charges for each.
pub(crate) fn list_charged_characters(text: &str) -> impl DoubleEndedIterator<Item = char> + Clone {
    text.chars().inspect(|_| charge_work(CHARACTER_WORK))
}
