//! The byte encoding of datums in rows. It is stored on disk, so a tag never changes its meaning.
//!
//! A datum is one tag and a little-endian payload. Integers use the fewest bytes, so identical
//! values have identical bytes. Decoding checks every length and never panics.
//!
//! | Tag | Datum | Payload |
//! |---|---|---|
//! | 0, 1, 2 | NULL, FALSE, TRUE | none |
//! | 3 | float | 8 bytes |
//! | 4 | date | 4 bytes |
//! | 5, 6, 7 | time, timestamp, timestamptz | 8 bytes |
//! | 8 | interval | months (4), days (4), microseconds (8) |
//! | 9 | uuid | 16 bytes |
//! | 10 to 15 | text, jsonb, bytea, array, json, padded text | varint length, contents |
//! | 16 to 23 | integer | 1 to 8 bytes |
//! | 32 to 47 | narrow numeric | scale (1), coefficient (1 to 16) |
//! | 48 | wide numeric | varint length, decimal text |
//! | 64 to 127 | text | 0 to 63 bytes |
//! | 128 to 255 | integer 0 to 127 | none |

use std::hint::select_unpredictable;

use crate::short_bytes::{append_bytes, load_word};
use crate::{Datum, Interval, Numeric, RowRef};

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const FLOAT: u8 = 3;
const DATE: u8 = 4;
const TIME: u8 = 5;
const TIMESTAMP: u8 = 6;
const TIMESTAMP_TZ: u8 = 7;
const INTERVAL: u8 = 8;
const UUID: u8 = 9;
const TEXT: u8 = 10;
const JSONB: u8 = 11;
const BYTES: u8 = 12;
const ARRAY: u8 = 13;
const JSON: u8 = 14;
const PADDED_TEXT: u8 = 15;
const INT: u8 = 16;
const INT_LAST: u8 = 23;
const NUMERIC: u8 = 32;
const NUMERIC_LAST: u8 = 47;
const WIDE_NUMERIC: u8 = 48;
const SHORT_TEXT: u8 = 64;
const SHORT_TEXT_LAST: u8 = 127;
const SMALL_INT: u8 = 128;

/// Marks a tag whose payload starts with its length, or an unassigned tag.
const VARIABLE_LENGTH: u8 = u8::MAX;

const PAYLOAD_LENGTHS: [u8; 256] = {
    let mut lengths = [0; 256];
    let mut tag = 0;
    while tag < SMALL_INT {
        lengths[tag as usize] = match tag {
            NULL | FALSE | TRUE => 0,
            DATE => 4,
            FLOAT | TIME | TIMESTAMP | TIMESTAMP_TZ => 8,
            INTERVAL | UUID => 16,
            INT..=INT_LAST => tag - INT + 1,
            NUMERIC..=NUMERIC_LAST => tag - NUMERIC + 2,
            SHORT_TEXT..=SHORT_TEXT_LAST => tag - SHORT_TEXT,
            _ => VARIABLE_LENGTH,
        };
        tag += 1;
    }
    lengths
};

#[inline]
pub(crate) fn write_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline(always)]
pub(crate) fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let (value, rest) = match input {
        [byte @ ..0x80, rest @ ..] => (u64::from(*byte), rest),
        _ => split_long_varint(input)?,
    };
    *input = rest;
    Some(value)
}

/// It takes `input` by value, so that the caller's cursor stays in registers.
#[inline(never)]
fn split_long_varint(mut input: &[u8]) -> Option<(u64, &[u8])> {
    let mut value = 0;
    let mut shift = 0;
    while shift < u64::BITS {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((value, input));
        }
        shift += 7;
    }
    None
}

/// Appends the first `length` of `bytes`. A fixed-size copy and a truncation avoid a `memcpy` call.
#[inline]
pub(crate) fn write_prefix<const N: usize>(bytes: [u8; N], length: usize, output: &mut Vec<u8>) {
    let end = output.len() + length;
    output.extend_from_slice(&bytes);
    output.truncate(end);
}

#[inline]
fn write_fixed<const N: usize>(tag: u8, payload: [u8; N], output: &mut Vec<u8>) {
    output.push(tag);
    output.extend_from_slice(&payload);
}

fn write_variable(tag: u8, payload: &[u8], output: &mut Vec<u8>) {
    output.push(tag);
    write_varint(payload.len() as u64, output);
    output.extend_from_slice(payload);
}

#[cold]
fn write_wide_numeric(value: Numeric<'_>, output: &mut Vec<u8>) {
    write_variable(WIDE_NUMERIC, value.to_string().as_bytes(), output);
}

/// The encoding in a row of an integer, a date, a timestamp, or a numeric with a 64-bit coefficient.
#[derive(Clone, Copy, Debug)]
pub struct EncodedNumber {
    /// Little-endian, with arbitrary bytes from `length` on.
    bits: u128,
    length: u8,
}

impl EncodedNumber {
    /// The size of the longest encoding.
    pub const MAX_BYTES: usize = 10;
    /// The encoding of NULL.
    pub const NULL: Self = Self { bits: NULL as u128, length: 1 };

    /// Encodes [`Datum::Int`].
    #[inline(always)]
    pub fn from_integer(value: i64) -> Self {
        let long_length = count_signed_bytes(value);
        // A column often has integers of both forms, so a branch would be mispredicted.
        let short_form = (SMALL_INT | value as u8, 0);
        let (tag, length) =
            select_unpredictable((0..=127).contains(&value), short_form, (INT + long_length - 1, long_length));
        Self { bits: u128::from(value as u64) << 8 | u128::from(tag), length: 1 + length }
    }

    /// Encodes the numeric whose [parts](Numeric::to_parts) are `coefficient` and `scale`.
    #[inline(always)]
    pub fn from_decimal(coefficient: i64, scale: u8) -> Self {
        let length = count_signed_bytes(coefficient);
        let header = u16::from_le_bytes([NUMERIC + length - 1, scale]);
        Self { bits: u128::from(coefficient as u64) << 16 | u128::from(header), length: 2 + length }
    }

    /// Encodes a date or a timestamp.
    ///
    /// # Panics
    ///
    /// For any other `datum`.
    #[inline(always)]
    pub fn from_datetime(datum: Datum<'_>) -> Self {
        let (tag, value) = match datum {
            Datum::Date(value) => (DATE, value.into()),
            Datum::Timestamp(value) => (TIMESTAMP, value),
            Datum::TimestampTz(value) => (TIMESTAMP_TZ, value),
            _ => panic!("the datum is neither a date nor a timestamp"),
        };
        Self { bits: u128::from(value as u64) << 8 | u128::from(tag), length: 1 + PAYLOAD_LENGTHS[usize::from(tag)] }
    }

    /// Overwrites the first [`MAX_BYTES`](Self::MAX_BYTES) of `target`, and returns how many are the encoding.
    #[inline(always)]
    pub fn write_to(self, target: &mut [u8]) -> usize {
        target[..Self::MAX_BYTES].copy_from_slice(&self.bits.to_le_bytes()[..Self::MAX_BYTES]);
        self.length.into()
    }

    #[inline(always)]
    pub(crate) fn append_to(self, output: &mut Vec<u8>) {
        write_prefix(self.bits.to_le_bytes(), self.length.into(), output);
    }
}

#[inline(always)]
fn count_signed_bytes(value: i64) -> u8 {
    ((value ^ (value << 1)) as u64 | 1).ilog2() as u8 / 8 + 1
}

#[inline(always)]
fn write_numeric(value: Numeric<'_>, output: &mut Vec<u8>) {
    let Some((coefficient, scale)) = value.to_parts() else { return write_wide_numeric(value, output) };
    if let Ok(coefficient) = i64::try_from(coefficient) {
        return EncodedNumber::from_decimal(coefficient, scale).append_to(output);
    }
    let length = (136 - (coefficient ^ (coefficient >> 127)).leading_zeros()) as usize / 8;
    output.extend_from_slice(&[NUMERIC + length as u8 - 1, scale]);
    write_prefix(coefficient.to_le_bytes(), length, output);
}

/// Appends the encoding of `datum`. A number is encoded in the caller, where it is still in registers.
#[inline(always)]
pub(crate) fn write_datum(datum: Datum<'_>, output: &mut Vec<u8>) {
    match datum {
        Datum::Int(value) => EncodedNumber::from_integer(value).append_to(output),
        Datum::Numeric(value) => write_numeric(value, output),
        _ => write_any_datum(datum, output),
    }
}

fn write_any_datum(datum: Datum<'_>, output: &mut Vec<u8>) {
    match datum {
        Datum::Null => output.push(NULL),
        Datum::Bool(value) => output.push(FALSE + u8::from(value)),
        Datum::Int(value) => EncodedNumber::from_integer(value).append_to(output),
        Datum::Float(value) => {
            let value = if value.is_nan() { f64::NAN } else { value };
            write_fixed(FLOAT, value.to_le_bytes(), output);
        }
        Datum::Numeric(value) => write_numeric(value, output),
        Datum::Text(value) if value.len() <= usize::from(SHORT_TEXT_LAST - SHORT_TEXT) => {
            output.push(SHORT_TEXT + value.len() as u8);
            append_bytes(value.as_bytes(), output);
        }
        Datum::Text(value) => write_variable(TEXT, value.as_bytes(), output),
        Datum::Date(value) => write_fixed(DATE, value.to_le_bytes(), output),
        Datum::Time(value) => write_fixed(TIME, value.to_le_bytes(), output),
        Datum::Timestamp(value) => write_fixed(TIMESTAMP, value.to_le_bytes(), output),
        Datum::TimestampTz(value) => write_fixed(TIMESTAMP_TZ, value.to_le_bytes(), output),
        Datum::Interval(value) => {
            write_fixed(INTERVAL, value.months.to_le_bytes(), output);
            output.extend_from_slice(&value.days.to_le_bytes());
            output.extend_from_slice(&value.microseconds.to_le_bytes());
        }
        Datum::Uuid(value) => write_fixed(UUID, value, output),
        Datum::Jsonb(value) => write_variable(JSONB, value.as_bytes(), output),
        Datum::Json(value) => write_variable(JSON, value.as_bytes(), output),
        Datum::PaddedText(value) => write_variable(PADDED_TEXT, value.as_bytes(), output),
        Datum::Bytes(value) => write_variable(BYTES, value, output),
        Datum::Array(value) => write_variable(ARRAY, value.as_bytes(), output),
    }
}

/// Consumes one datum without decoding it, and returns its tag and payload.
#[inline(always)]
pub(crate) fn split_datum<'a>(input: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let (&tag, mut rest) = input.split_first()?;
    let length = match PAYLOAD_LENGTHS[usize::from(tag)] {
        VARIABLE_LENGTH => usize::try_from(read_varint(&mut rest)?).ok()?,
        length => usize::from(length),
    };
    let (payload, rest) = rest.split_at_checked(length)?;
    *input = rest;
    Some((tag, payload))
}

/// Lists the columns of `row` that are arrays or records, without decoding the others.
pub(crate) fn list_arrays(row: &RowRef) -> impl Iterator<Item = &RowRef> {
    let mut input = row.as_bytes();
    std::iter::from_fn(move || split_datum(&mut input))
        .filter_map(|(tag, payload)| (tag == ARRAY).then_some(RowRef::from_bytes(payload)))
}

/// Sign-extends 1 to 8 little-endian bytes with at most three loads.
#[inline(always)]
fn read_signed(payload: &[u8]) -> Option<i64> {
    let length = payload.len();
    let bits = if let (Some(low), Some(high)) = (payload.first_chunk(), payload.last_chunk()) {
        let high = u64::from(u32::from_le_bytes(*high)) << (8 * (length - 4));
        u64::from(u32::from_le_bytes(*low)) | high
    } else {
        let load = |index: usize| Some(u64::from(*payload.get(index)?) << (8 * index));
        load(0)? | load(length / 2)? | load(length - 1)?
    };
    let shift = 64 - 8 * length;
    Some(((bits << shift) as i64) >> shift)
}

/// Sign-extends the first `length` of `bytes`, without a branch on `length`. Zero gives an arbitrary value.
#[inline(always)]
fn read_signed_prefix(bytes: &[u8], length: u8) -> i64 {
    let shift = 64 - 8 * u32::from(length);
    (load_word(bytes).wrapping_shl(shift) as i64).wrapping_shr(shift)
}

/// Consumes the first datum if it is an integer.
#[inline(always)]
pub(crate) fn read_integer(input: &mut &[u8]) -> Option<i64> {
    let (&tag, rest) = input.split_first()?;
    let is_small = tag >= SMALL_INT;
    let length_code = select_unpredictable(is_small, 0, tag.wrapping_sub(INT));
    if length_code > INT_LAST - INT {
        return None;
    }
    let length = length_code + u8::from(!is_small);
    *input = rest.get(length.into()..)?;
    Some(select_unpredictable(is_small, i64::from(tag & !SMALL_INT), read_signed_prefix(rest, length)))
}

/// Consumes the first datum if it is a numeric with `scale` whose coefficient has at most 64 bits.
#[inline(always)]
pub(crate) fn read_decimal(input: &mut &[u8], scale: u8) -> Option<i64> {
    let (&[tag, actual_scale], rest) = input.split_first_chunk()?;
    let length = tag.wrapping_sub(NUMERIC - 1);
    if !(1..=8).contains(&length) || actual_scale != scale {
        return None;
    }
    *input = rest.get(length.into()..)?;
    Some(read_signed_prefix(rest, length))
}

/// Returns whether `tag` is that of text without padding.
#[inline(always)]
pub(crate) fn is_text_tag(tag: u8) -> bool {
    matches!(tag, TEXT | SHORT_TEXT..=SHORT_TEXT_LAST)
}

#[inline(always)]
fn read_numeric(payload: &[u8]) -> Option<Numeric<'static>> {
    let (&scale, bytes) = payload.split_first()?;
    let coefficient = match bytes.split_first_chunk::<8>() {
        Some((low, high)) if !high.is_empty() => {
            i128::from(read_signed(high)?) << 64 | i128::from(u64::from_le_bytes(*low))
        }
        _ => i128::from(read_signed(bytes)?),
    };
    Numeric::from_parts(coefficient, scale)
}

#[inline(always)]
fn read_text(payload: &[u8]) -> Option<&str> {
    const HIGH_BITS: u64 = u64::from_le_bytes([0x80; 8]);
    let is_ascii = match payload.len() {
        // The standard library tests a short string byte by byte.
        length @ ..=16 => (load_word(payload) | load_word(&payload[length.saturating_sub(8)..])) & HIGH_BITS == 0,
        _ => payload.is_ascii(),
    };
    if is_ascii {
        // SAFETY: every ASCII string is valid UTF-8.
        return Some(unsafe { std::str::from_utf8_unchecked(payload) });
    }
    std::str::from_utf8(payload).ok()
}

/// Consumes and decodes one datum. Returns `None` at the end of `input` or for malformed bytes.
#[inline(always)]
pub(crate) fn read_datum<'a>(input: &mut &'a [u8]) -> Option<Datum<'a>> {
    let mut datum = Datum::Null;
    read_datum_into(input, &mut datum).map(|()| datum)
}

/// Like [`read_datum`], but stores the fields of the frequent types directly in `target`. A datum that is built elsewhere
/// and then copied makes the copy wait until those fields have reached the cache.
#[inline(always)]
pub(crate) fn read_datum_into<'a>(input: &mut &'a [u8], target: &mut Datum<'a>) -> Option<()> {
    let (tag, payload) = split_datum(input)?;
    match tag {
        SMALL_INT.. => *target = Datum::Int(i64::from(tag - SMALL_INT)),
        INT..=INT_LAST => *target = Datum::Int(read_signed(payload)?),
        SHORT_TEXT..=SHORT_TEXT_LAST => *target = Datum::Text(read_text(payload)?),
        NUMERIC..=NUMERIC_LAST => *target = Datum::Numeric(read_numeric(payload)?),
        _ => *target = decode_other_datum(tag, payload)?,
    }
    Some(())
}

fn decode_other_datum(tag: u8, payload: &[u8]) -> Option<Datum<'_>> {
    let read_word = || Some(i64::from_le_bytes(*payload.last_chunk()?));
    Some(match tag {
        TEXT => Datum::Text(read_text(payload)?),
        WIDE_NUMERIC => Datum::Numeric(Numeric::from_wide_text(read_text(payload)?)?),
        NULL => Datum::Null,
        FALSE | TRUE => Datum::Bool(tag == TRUE),
        FLOAT => Datum::Float(f64::from_bits(read_word()? as u64)),
        DATE => Datum::Date(i32::from_le_bytes(*payload.first_chunk()?)),
        TIME => Datum::Time(read_word()?),
        TIMESTAMP => Datum::Timestamp(read_word()?),
        TIMESTAMP_TZ => Datum::TimestampTz(read_word()?),
        INTERVAL => Datum::Interval(Interval {
            months: i32::from_le_bytes(*payload.first_chunk()?),
            days: i32::from_le_bytes(*payload.get(4..)?.first_chunk()?),
            microseconds: read_word()?,
        }),
        UUID => Datum::Uuid(*payload.first_chunk()?),
        JSONB => Datum::Jsonb(read_text(payload)?),
        JSON => Datum::Json(read_text(payload)?),
        PADDED_TEXT => Datum::PaddedText(read_text(payload)?),
        BYTES => Datum::Bytes(payload),
        ARRAY => Datum::Array(RowRef::from_bytes(payload)),
        _ => return None,
    })
}
