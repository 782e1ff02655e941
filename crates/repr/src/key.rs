//! Keys: canonical, order-preserving encodings of datum sequences.
//!
//! Two keys compare bytewise exactly as their datums compare, so SQL-equal values have equal
//! bytes. No datum's encoding is a prefix of another's, so the key of the leading columns is a
//! byte prefix of the whole key. Keys are not decodable.

use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::encoding::write_prefix;
use crate::short_bytes::append_bytes;
use crate::small_bytes::{SmallBytes, compare_through_deref};
use crate::{Datum, RowRef, jsonb};

const SEQUENCE_END: u8 = 0;
/// The tag of the integer 0. Other integers add or subtract their length in bytes.
const INT_ZERO: u8 = 0x20;
const NULL_FIRST: u8 = 0x01;
const NULL_LAST: u8 = 0xfe;
/// Greater than the first byte of every datum.
const PREFIX_END: u8 = 0xff;

/// An owned key. It dereferences to its bytes, and maps can look it up by `&[u8]`.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Key(SmallBytes);

impl Key {
    /// The key without columns, which precedes all others.
    pub const EMPTY: Key = Key(SmallBytes::EMPTY);

    /// Encodes `datums`. In a loop, a reused [`KeyPacker`] saves an allocation per key.
    pub fn pack<'a>(datums: impl IntoIterator<Item = Datum<'a>>) -> Key {
        Key::from_bytes(KeyPacker(Vec::with_capacity(32)).pack(datums))
    }

    /// Encodes the given `columns` of `row`.
    pub fn from_columns(row: &RowRef, columns: &[usize]) -> Key {
        Key::from_bytes(KeyPacker(Vec::with_capacity(32)).pack_columns(row, columns))
    }

    /// Copies `bytes` that a [`KeyPacker`] produced.
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Key {
        Key(SmallBytes::new(bytes))
    }

    /// Returns the encoded bytes.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_slice()
    }

    /// Returns the exclusive upper bound of the keys whose leading columns equal this key.
    pub fn to_prefix_end(&self) -> Key {
        Key::from_bytes(&[self.as_bytes(), &[PREFIX_END]].concat())
    }

    /// Returns the number of heap bytes that the key references.
    #[inline]
    pub fn get_heap_size(&self) -> usize {
        self.0.get_heap_size()
    }
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.as_bytes()
    }
}

impl Borrow<[u8]> for Key {
    #[inline]
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl From<&[u8]> for Key {
    #[inline]
    fn from(bytes: &[u8]) -> Key {
        Key::from_bytes(bytes)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Key({:02x?})", self.as_bytes())
    }
}

compare_through_deref!(Key);

/// A reusable buffer in which keys are encoded.
#[derive(Clone, Debug, Default)]
pub struct KeyPacker(Vec<u8>);

impl KeyPacker {
    /// Creates an empty packer.
    pub fn new() -> Self {
        Self::default()
    }

    /// Removes all columns.
    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Appends a column in ascending order with NULL last.
    #[inline(always)]
    pub fn push(&mut self, datum: Datum<'_>) {
        write_key(datum, &mut self.0);
    }

    /// Appends a column with the direction and NULL position of an `ORDER BY` item.
    pub fn push_ordered(&mut self, datum: Datum<'_>, is_descending: bool, is_nulls_first: bool) {
        if datum.is_null() {
            let tag = if is_nulls_first { NULL_FIRST } else { NULL_LAST };
            return self.0.push(tag);
        }
        let start = self.0.len();
        self.push(datum);
        if is_descending {
            invert_bytes(&mut self.0[start..]);
        }
    }

    /// Appends bytes that are already encoded.
    #[inline]
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        append_bytes(bytes, &mut self.0);
    }

    /// Replaces the contents with `datums` and returns the bytes.
    #[inline]
    pub fn pack<'a>(&mut self, datums: impl IntoIterator<Item = Datum<'a>>) -> &[u8] {
        self.clear();
        for datum in datums {
            self.push(datum);
        }
        &self.0
    }

    /// Replaces the contents with the given `columns` of `row` and returns the bytes.
    /// A column beyond the end of `row` is NULL.
    #[inline]
    pub fn pack_columns(&mut self, row: &RowRef, columns: &[usize]) -> &[u8] {
        self.clear();
        let mut datums = row.iter();
        let mut next_column = 0;
        for &column in columns {
            if column < next_column {
                (datums, next_column) = (row.iter(), 0);
            }
            self.push(datums.nth(column - next_column).unwrap_or_default());
            next_column = column + 1;
        }
        &self.0
    }

    /// Returns the bytes appended so far.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the key and clears the packer.
    #[inline]
    pub fn finish(&mut self) -> Key {
        let key = Key::from_bytes(&self.0);
        self.clear();
        key
    }
}

/// Returns the tag that orders the variant of `datum` among the others.
#[inline]
pub(crate) fn get_type_tag(datum: &Datum<'_>) -> u8 {
    match datum {
        Datum::Bool(_) => 0x10,
        Datum::Int(_) => INT_ZERO,
        Datum::Float(_) => 0x30,
        Datum::Numeric(_) => 0x31,
        Datum::Text(_) | Datum::PaddedText(_) => 0x32,
        Datum::Date(_) => 0x33,
        Datum::Time(_) => 0x34,
        Datum::Timestamp(_) => 0x35,
        Datum::TimestampTz(_) => 0x36,
        Datum::Interval(_) => 0x37,
        Datum::Uuid(_) => 0x38,
        Datum::Jsonb(_) | Datum::Json(_) => 0x39,
        Datum::Bytes(_) => 0x3a,
        Datum::Array(_) => 0x3b,
        Datum::Null => NULL_LAST,
    }
}

fn invert_bytes(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

#[inline]
pub(crate) fn write_integer(value: i64, output: &mut Vec<u8>) {
    let length = (71 - value.unsigned_abs().leading_zeros()) / 8;
    let tag = i64::from(INT_ZERO) + value.signum() * i64::from(length);
    let bits = if value < 0 { !value.unsigned_abs() } else { value as u64 };
    // With one store, the loads that hash the key need not wait for it to reach the cache.
    let bytes = (tag as u128) << 120 | u128::from(bits.wrapping_shl(64 - 8 * length)) << 56;
    write_prefix(bytes.to_be_bytes(), 1 + length as usize, output);
}

/// Writes a terminated byte string. The bytes 0 and 1 are escaped as (1, 1) and (1, 2).
pub(crate) fn write_string(bytes: &[u8], output: &mut Vec<u8>) {
    if bytes.iter().all(|byte| *byte > 1) {
        output.extend_from_slice(bytes);
    } else {
        for &byte in bytes {
            match byte {
                0 | 1 => output.extend_from_slice(&[1, byte + 1]),
                _ => output.push(byte),
            }
        }
    }
    output.push(SEQUENCE_END);
}

/// Writes the number whose ASCII `digits` (without leading zeros) are divided by `10^scale`.
pub(crate) fn write_decimal(is_negative: bool, digits: &str, scale: i64, output: &mut Vec<u8>) {
    let significant_digits = digits.trim_end_matches('0');
    if significant_digits.is_empty() {
        return output.push(2);
    }
    output.push(if is_negative { 1 } else { 3 });
    let start = output.len();
    write_integer(digits.len() as i64 - scale, output);
    write_string(significant_digits.as_bytes(), output);
    if is_negative {
        invert_bytes(&mut output[start..]);
    }
}

#[inline(always)]
fn write_key(datum: Datum<'_>, output: &mut Vec<u8>) {
    match datum {
        Datum::Int(value) => write_integer(value, output),
        _ => write_tagged_key(datum, output),
    }
}

fn write_tagged_key(datum: Datum<'_>, output: &mut Vec<u8>) {
    output.push(get_type_tag(&datum));
    match datum {
        Datum::Null => {}
        Datum::Bool(value) => output.push(u8::from(value)),
        Datum::Float(value) => {
            // Adding zero turns negative zero into positive zero.
            let value = if value.is_nan() { f64::NAN } else { value + 0.0 };
            let bits = value.to_bits() as i64;
            output.extend_from_slice(&(bits ^ (bits >> 63 | i64::MIN)).to_be_bytes());
        }
        Datum::Numeric(value) if value.is_nan() => output.push(4),
        Datum::Numeric(value) => {
            value
                .inspect_digits(|digits| write_decimal(value.get_sign() < 0, digits, value.get_scale().into(), output));
        }
        Datum::Text(value) => write_string(value.as_bytes(), output),
        Datum::PaddedText(value) => write_string(value.trim_end_matches(' ').as_bytes(), output),
        Datum::Date(value) => write_integer(value.into(), output),
        Datum::Int(value) | Datum::Time(value) | Datum::Timestamp(value) | Datum::TimestampTz(value) => {
            write_integer(value, output)
        }
        Datum::Interval(value) => {
            output.extend_from_slice(&(value.to_total_microseconds() ^ i128::MIN).to_be_bytes());
        }
        Datum::Uuid(value) => output.extend_from_slice(&value),
        Datum::Jsonb(value) => jsonb::write_key(value, output),
        Datum::Json(value) => jsonb::write_json_key(value, output),
        Datum::Bytes(value) => write_string(value, output),
        Datum::Array(elements) => {
            elements.iter().for_each(|datum| write_key(datum, output));
            output.push(SEQUENCE_END);
        }
    }
}

/// The finalizer of splitmix64.
#[inline]
pub(crate) fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Returns the partition, below `partition_count`, of a row whose partition columns are `datums`.
///
/// For a single integer this is the splitmix64 finalizer of its two's complement (without the
/// generator's increment) modulo `partition_count`, so that feeds can compute it. Stored data
/// depends on this function.
#[inline]
pub fn compute_partition<'a>(datums: impl IntoIterator<Item = Datum<'a>>, partition_count: u32) -> u32 {
    let hash = datums.into_iter().fold(0, |hash, datum| match datum {
        Datum::Int(value) => mix_bits(hash ^ value as u64),
        other => Key::pack([other]).iter().fold(hash, |hash, byte| mix_bits(hash ^ u64::from(*byte))),
    });
    (hash % u64::from(partition_count.max(1))) as u32
}

/// Returns the integer at the start of the encoded `key`, if there is one, and the bytes after it.
#[inline]
fn split_integer(key: &[u8]) -> Option<(i64, &[u8])> {
    let (tag, rest) = key.split_first()?;
    let length = Some(usize::from(tag.abs_diff(INT_ZERO))).filter(|length| *length <= size_of::<i64>())?;
    let (bytes, rest) = rest.split_at_checked(length)?;
    let is_negative = *tag < INT_ZERO;
    let bits = bytes.iter().fold(-i64::from(is_negative), |bits, byte| bits << 8 | i64::from(*byte));
    Some((bits.wrapping_add(i64::from(is_negative)), rest))
}

/// Returns a hash of the encoded `key`. It is that of [`compute_partition`], unless an integer follows another type.
#[inline]
pub(crate) fn hash_encoded_key(mut key: &[u8]) -> u64 {
    let mut hash = 0;
    while let Some((value, rest)) = split_integer(key) {
        (hash, key) = (mix_bits(hash ^ value as u64), rest);
    }
    key.iter().fold(hash, |hash, byte| mix_bits(hash ^ u64::from(*byte)))
}
