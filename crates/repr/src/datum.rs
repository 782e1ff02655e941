//! Borrowed SQL values and their total order.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use crate::limits::{MAX_EVALUATION_BYTES, check_size};
use crate::memory::guard::{LARGE_VALUE_BYTES, check_growth};
use crate::{Interval, Numeric, RowPacker, RowRef, SqlResult, jsonb, key};

/// One SQL value, borrowed from a row or an [`Arena`].
///
/// `Eq`, `Ord` and `Hash` follow `GROUP BY` and `ORDER BY`: NULL equals NULL and sorts last,
/// `1.0` equals `1.00`, and NaN equals NaN and exceeds every number. Values of different
/// types are never equal, so operands are cast to one type before they are compared.
#[derive(Clone, Copy, Debug, Default)]
pub enum Datum<'a> {
    /// NULL of any type.
    #[default]
    Null,
    /// `boolean`.
    Bool(bool),
    /// Every integer width, `oid` and the `reg*` types.
    Int(i64),
    /// `double precision`, or a `real` widened without loss.
    Float(f64),
    /// `numeric`.
    Numeric(Numeric<'a>),
    /// Every character type. `character(n)` is stored without its padding.
    Text(&'a str),
    /// A `bpchar` with trailing spaces, whose type has no length from which to restore them. It equals the `Text`
    /// without them.
    PaddedText(&'a str),
    /// Days since 1970-01-01. `i32::MIN` and `i32::MAX` are the infinities.
    Date(i32),
    /// Microseconds since midnight.
    Time(i64),
    /// Microseconds since 1970-01-01 00:00. `i64::MIN` and `i64::MAX` are the infinities.
    Timestamp(i64),
    /// Microseconds since the Unix epoch. `i64::MIN` and `i64::MAX` are the infinities.
    TimestampTz(i64),
    /// `interval`.
    Interval(Interval),
    /// `uuid`.
    Uuid([u8; 16]),
    /// `jsonb`, as normalized text (see [`jsonb`]). Format 1 also stored `json` this way.
    Jsonb(&'a str),
    /// `json`, as its original text. It equals its normalized form, and is normalized where it is read as `jsonb`,
    /// because the plans of format 1 have no cast between the two types.
    Json(&'a str),
    /// `bytea`.
    Bytes(&'a [u8]),
    /// The elements of a one-dimensional array, or the fields of a record.
    Array(&'a RowRef),
}

impl<'a> Datum<'a> {
    /// Returns whether this is NULL.
    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Datum::Null)
    }

    /// Returns whether this is TRUE, the only value that passes a filter.
    #[inline]
    pub fn is_true(&self) -> bool {
        matches!(self, Datum::Bool(true))
    }

    /// Returns the value of a `Bool`.
    #[inline]
    pub fn as_bool(&self) -> Option<bool> {
        match self {
            Datum::Bool(value) => Some(*value),
            _ => None,
        }
    }

    /// Returns the value of an `Int`.
    #[inline]
    pub fn as_int(&self) -> Option<i64> {
        match self {
            Datum::Int(value) => Some(*value),
            _ => None,
        }
    }

    /// Returns the value of a `Text`, or that of a `PaddedText` without its padding.
    #[inline]
    pub fn as_text(&self) -> Option<&'a str> {
        match self {
            Datum::Text(value) => Some(value),
            Datum::PaddedText(value) => Some(value.trim_end_matches(' ')),
            _ => None,
        }
    }

    /// Returns the elements of an `Array`.
    #[inline]
    pub fn as_array(&self) -> Option<&'a RowRef> {
        match self {
            Datum::Array(elements) => Some(elements),
            _ => None,
        }
    }
}

/// Orders floats as PostgreSQL does: the zeros are equal and NaN is the greatest value.
#[inline]
pub(crate) fn compare_floats(left: f64, right: f64) -> Ordering {
    left.partial_cmp(&right).unwrap_or_else(|| left.is_nan().cmp(&right.is_nan()))
}

impl Ord for Datum<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Datum::Int(left), Datum::Int(right)) => left.cmp(right),
            (Datum::Text(left), Datum::Text(right)) => left.cmp(right),
            _ => compare_other_datums(self, other),
        }
    }
}

fn compare_other_datums(left: &Datum<'_>, right: &Datum<'_>) -> Ordering {
    use Datum::*;
    match (left, right) {
        (Bool(left), Bool(right)) => left.cmp(right),
        (Float(left), Float(right)) => compare_floats(*left, *right),
        (Numeric(left), Numeric(right)) => left.cmp(right),
        (Date(left), Date(right)) => left.cmp(right),
        (Time(left), Time(right)) | (Timestamp(left), Timestamp(right)) | (TimestampTz(left), TimestampTz(right)) => {
            left.cmp(right)
        }
        (Interval(left), Interval(right)) => left.cmp(right),
        (Uuid(left), Uuid(right)) => left.cmp(right),
        (Jsonb(left), Jsonb(right)) => jsonb::compare_documents(left, right),
        (Json(left), Json(right)) if left == right => Ordering::Equal,
        (Json(_) | Jsonb(_), Json(_) | Jsonb(_)) => crate::Key::pack([*left]).cmp(&crate::Key::pack([*right])),
        (Text(_) | PaddedText(_), Text(_) | PaddedText(_)) => left.as_text().cmp(&right.as_text()),
        (Bytes(left), Bytes(right)) => left.cmp(right),
        (Array(left), Array(right)) => left.iter().cmp(right.iter()),
        _ => key::get_type_tag(left).cmp(&key::get_type_tag(right)),
    }
}

impl PartialOrd for Datum<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Datum<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Datum<'_> {}

impl Hash for Datum<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Datum::Int(value) => value.hash(state),
            Datum::Text(value) => value.hash(state),
            Datum::PaddedText(value) => value.trim_end_matches(' ').hash(state),
            other => crate::Key::pack([*other]).hash(state),
        }
    }
}

/// Formats the value as PostgreSQL's text output in UTC, and NULL as `null`.
impl fmt::Display for Datum<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_null() {
            return formatter.write_str("null");
        }
        let zone = crate::TimeZone::UTC;
        formatter.write_str(&crate::to_text(*self, crate::ScalarType::Unknown, zone))
    }
}

macro_rules! convert_into_datum {
    ($($source:ty => $variant:ident,)*) => {$(
        impl<'a> From<$source> for Datum<'a> {
            #[inline]
            fn from(value: $source) -> Self {
                Datum::$variant(value.into())
            }
        }
    )*};
}

convert_into_datum! {
    bool => Bool,
    i16 => Int,
    i32 => Int,
    u32 => Int,
    i64 => Int,
    f64 => Float,
    Numeric<'a> => Numeric,
    Interval => Interval,
    &'a str => Text,
}

impl<'a, T: Into<Datum<'a>>> From<Option<T>> for Datum<'a> {
    #[inline]
    fn from(value: Option<T>) -> Self {
        value.map_or(Datum::Null, Into::into)
    }
}

/// Storage for the variable-length values that evaluation creates. An empty arena owns no memory.
#[derive(Debug, Default)]
pub struct Arena {
    chunks: bumpalo::Bump,
    /// The values of at least [`LARGE_VALUE_BYTES`]. Each would double the size of the next chunk, which a reset keeps.
    large_values: RefCell<Vec<Vec<u8>>>,
    /// The size of `large_values`.
    large_bytes: Cell<usize>,
    /// The size of the current row's values. Unlike that of `chunks`, it does not depend on earlier rows.
    row_bytes: Cell<usize>,
}

impl Arena {
    /// Creates an empty arena.
    pub fn new() -> Self {
        Self::default()
    }

    /// Frees all values and keeps the largest chunk for reuse.
    #[inline]
    pub fn reset(&mut self) {
        self.chunks.reset();
        if self.large_bytes.take() > 0 {
            self.large_values.get_mut().clear();
        }
        self.start_row();
    }

    /// Starts the evaluation of another row, and keeps the values of earlier ones. The caller bounds their total.
    #[inline]
    pub fn start_row(&self) {
        self.row_bytes.set(0);
    }

    /// Returns the size of the values of the current row.
    pub fn get_row_bytes(&self) -> usize {
        self.row_bytes.get()
    }

    /// Fails with 54000 if the values of the current row exceed [`MAX_EVALUATION_BYTES`].
    #[inline]
    pub fn check_row_bytes(&self) -> SqlResult<()> {
        check_size("one row's total of computed values", self.row_bytes.get(), MAX_EVALUATION_BYTES)
    }

    /// Returns the number of bytes that the arena holds.
    pub fn get_allocated_bytes(&self) -> usize {
        self.chunks.allocated_bytes() + self.large_bytes.get()
    }

    /// Copies `text` into the arena.
    #[inline]
    pub fn store_text(&self, text: &str) -> &str {
        // SAFETY: the bytes are a copy of `text`.
        unsafe { str::from_utf8_unchecked(self.store_bytes(text.as_bytes())) }
    }

    /// Copies `bytes` into the arena.
    #[inline]
    pub fn store_bytes(&self, bytes: &[u8]) -> &[u8] {
        self.row_bytes.update(|row_bytes| row_bytes + bytes.len());
        if bytes.len() < LARGE_VALUE_BYTES {
            self.chunks.alloc_slice_copy(bytes)
        } else {
            self.store_large_value(bytes)
        }
    }

    #[cold]
    fn store_large_value(&self, bytes: &[u8]) -> &[u8] {
        check_growth(bytes.len());
        let copy = bytes.to_vec();
        let pointer = copy.as_ptr();
        self.large_values.borrow_mut().push(copy);
        self.large_bytes.update(|large_bytes| large_bytes + bytes.len());
        // SAFETY: moving `copy` does not move its buffer, which only a method with `&mut self` changes or frees.
        unsafe { std::slice::from_raw_parts(pointer, bytes.len()) }
    }

    /// Copies `row` into the arena.
    #[inline]
    pub fn store_row(&self, row: &RowRef) -> &RowRef {
        RowRef::from_bytes(self.store_bytes(row.as_bytes()))
    }

    /// Builds an array of `elements` in the arena.
    pub fn store_array<'b>(&self, elements: impl IntoIterator<Item = Datum<'b>>) -> Datum<'_> {
        let mut packer = RowPacker::new();
        for element in elements {
            packer.push(element);
            check_growth(packer.as_row().as_bytes().len());
        }
        Datum::Array(self.store_row(packer.as_row()))
    }

    /// Copies whatever `datum` borrows into the arena.
    pub fn store_datum(&self, datum: Datum<'_>) -> Datum<'_> {
        match datum {
            Datum::Null => Datum::Null,
            Datum::Bool(value) => Datum::Bool(value),
            Datum::Int(value) => Datum::Int(value),
            Datum::Float(value) => Datum::Float(value),
            Datum::Numeric(value) => Datum::Numeric(value.copy_into(self)),
            Datum::Text(value) => Datum::Text(self.store_text(value)),
            Datum::Date(value) => Datum::Date(value),
            Datum::Time(value) => Datum::Time(value),
            Datum::Timestamp(value) => Datum::Timestamp(value),
            Datum::TimestampTz(value) => Datum::TimestampTz(value),
            Datum::Interval(value) => Datum::Interval(value),
            Datum::Uuid(value) => Datum::Uuid(value),
            Datum::Jsonb(value) => Datum::Jsonb(self.store_text(value)),
            Datum::Json(value) => Datum::Json(self.store_text(value)),
            Datum::PaddedText(value) => Datum::PaddedText(self.store_text(value)),
            Datum::Bytes(value) => Datum::Bytes(self.store_bytes(value)),
            Datum::Array(value) => Datum::Array(self.store_row(value)),
        }
    }
}

/// A reusable allocation for datum vectors whose lifetime differs from one row to the next.
#[derive(Debug, Default)]
pub struct DatumBuffer(Vec<Datum<'static>>);

impl DatumBuffer {
    /// Takes the allocation as an empty vector.
    #[inline]
    pub fn take<'a>(&mut self) -> Vec<Datum<'a>> {
        std::mem::take(&mut self.0)
    }

    /// Keeps the allocation of `datums` for the next [`take`](Self::take).
    #[inline]
    pub fn restore(&mut self, mut datums: Vec<Datum<'_>>) {
        datums.clear();
        // Collecting a vector's own iterator reuses its allocation.
        self.0 = datums.into_iter().map(|_| Datum::Null).collect();
    }
}
