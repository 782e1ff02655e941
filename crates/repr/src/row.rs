//! Rows: sequences of self-describing datums.
//!
//! Rows compare and hash by their bytes. That is identity, which retractions need: `1.0` and
//! `1.00` are different rows. Use [`Key`](crate::Key) or the datums for SQL equality and order.
//! The concatenation of the bytes of two rows is a row.

use std::borrow::Borrow;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::encoding::{
    EncodedNumber, is_text_tag, read_datum, read_datum_into, read_decimal, read_integer, split_datum, write_datum,
};
use crate::limits::{MAX_ROW_BYTES, check_size};
use crate::short_bytes::{append_bytes, are_bytes_equal};
use crate::small_bytes::{SmallBytes, compare_through_deref};
use crate::{Datum, SqlError, SqlResult};

/// A borrowed row.
#[derive(Eq, PartialOrd, Ord)]
#[repr(transparent)]
pub struct RowRef([u8]);

impl RowRef {
    /// Wraps `bytes` without checking them. Iteration ends at the first malformed datum.
    #[inline]
    pub const fn from_bytes(bytes: &[u8]) -> &RowRef {
        // SAFETY: `RowRef` is a transparent wrapper of `[u8]`.
        unsafe { &*(bytes as *const [u8] as *const RowRef) }
    }

    /// Returns the encoded bytes.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns whether the row has no columns.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Decodes the columns in order.
    #[inline]
    pub fn iter(&self) -> Datums<'_> {
        Datums(&self.0)
    }

    /// Decodes all columns.
    pub fn unpack(&self) -> Vec<Datum<'_>> {
        self.iter().collect()
    }

    /// Decodes the column at `index`, or returns NULL if the row is shorter.
    #[inline]
    pub fn get_datum(&self, index: usize) -> Datum<'_> {
        self.iter().nth(index).unwrap_or_default()
    }

    /// Counts the columns without decoding them.
    #[inline]
    pub fn count_columns(&self) -> usize {
        self.iter().count()
    }

    /// Splits the row after `column_count` columns, or at its end if it is shorter.
    #[inline]
    pub fn split_at(&self, column_count: usize) -> (&RowRef, &RowRef) {
        let mut datums = self.iter();
        datums.skip_columns(column_count);
        let (head, tail) = self.0.split_at(self.0.len() - datums.0.len());
        (RowRef::from_bytes(head), RowRef::from_bytes(tail))
    }

    /// Copies the row.
    #[inline]
    pub fn to_row(&self) -> Row {
        Row(SmallBytes::new(&self.0))
    }

    /// Checks that every top-level column decodes.
    pub fn validate(&self) -> SqlResult<()> {
        let mut input = &self.0;
        while !input.is_empty() {
            let offset = self.0.len() - input.len();
            read_datum(&mut input)
                .ok_or_else(|| SqlError::internal(format!("malformed datum at row offset {offset}")))?;
        }
        Ok(())
    }
}

impl PartialEq for RowRef {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        are_bytes_equal(&self.0, &other.0)
    }
}

impl Hash for RowRef {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl fmt::Debug for RowRef {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self).finish()
    }
}

impl ToOwned for RowRef {
    type Owned = Row;

    #[inline]
    fn to_owned(&self) -> Row {
        self.to_row()
    }
}

impl<'a> IntoIterator for &'a RowRef {
    type Item = Datum<'a>;
    type IntoIter = Datums<'a>;

    #[inline]
    fn into_iter(self) -> Datums<'a> {
        self.iter()
    }
}

/// An iterator over the columns of a row. `nth` and `count` skip columns without decoding them.
#[derive(Clone, Debug)]
pub struct Datums<'a>(&'a [u8]);

impl<'a> Datums<'a> {
    /// Consumes the next column only if it is an integer.
    #[inline(always)]
    pub fn next_integer(&mut self) -> Option<i64> {
        read_integer(&mut self.0)
    }

    /// Consumes the next column only if it is a numeric with `scale` and a 64-bit coefficient, which it returns.
    #[inline(always)]
    pub fn next_decimal(&mut self, scale: u8) -> Option<i64> {
        read_decimal(&mut self.0, scale)
    }

    /// Returns whether the next column is a [`Datum::Text`]. Two such values are equal only if their bytes are.
    #[inline(always)]
    pub fn is_next_text(&self) -> bool {
        self.0.first().is_some_and(|tag| is_text_tag(*tag))
    }

    /// Skips up to `column_count` columns.
    #[inline]
    pub fn skip_columns(&mut self, column_count: usize) {
        for _ in 0..column_count {
            if split_datum(&mut self.0).is_none() {
                break;
            }
        }
    }

    /// Decodes the next column into `target`, which stays unchanged at the end of the row. In a loop this is faster than
    /// assigning the result of `next`.
    #[inline(always)]
    pub fn decode_into(&mut self, target: &mut Datum<'a>) {
        read_datum_into(&mut self.0, target);
    }

    /// Consumes the next column and returns it undecoded, as a row of one column.
    #[inline]
    pub fn next_encoded(&mut self) -> Option<&'a RowRef> {
        let start = self.0;
        split_datum(&mut self.0)?;
        Some(RowRef::from_bytes(&start[..start.len() - self.0.len()]))
    }

    /// Returns the columns that are not consumed yet.
    #[inline]
    pub fn as_row(&self) -> &'a RowRef {
        RowRef::from_bytes(self.0)
    }
}

impl<'a> Iterator for Datums<'a> {
    type Item = Datum<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Datum<'a>> {
        read_datum(&mut self.0)
    }

    #[inline(always)]
    fn nth(&mut self, index: usize) -> Option<Datum<'a>> {
        self.skip_columns(index);
        self.next()
    }

    #[inline]
    fn count(mut self) -> usize {
        std::iter::from_fn(|| split_datum(&mut self.0)).count()
    }
}

/// An owned row of 24 bytes. Up to 23 encoded bytes are inline; a clone never allocates.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Row(SmallBytes);

impl Row {
    /// The row without columns.
    pub const EMPTY: Row = Row(SmallBytes::EMPTY);

    /// Encodes `datums`. In a loop, a reused [`RowPacker`] saves an allocation per row.
    pub fn pack<'a>(datums: impl IntoIterator<Item = Datum<'a>>) -> Row {
        let mut packer = RowPacker(Vec::with_capacity(64));
        packer.extend(datums);
        packer.finish()
    }

    /// Encodes computed `datums`. It stops at the first error, and as soon as the row is too large.
    pub fn try_pack<'a>(datums: impl IntoIterator<Item = SqlResult<Datum<'a>>>) -> SqlResult<Row> {
        let mut packer = RowPacker(Vec::with_capacity(64));
        datums.into_iter().try_for_each(|datum| packer.try_extend([datum?]))?;
        Ok(packer.finish())
    }

    /// Returns the number of heap bytes that the row references.
    #[inline]
    pub fn get_heap_size(&self) -> usize {
        self.0.get_heap_size()
    }
}

impl Deref for Row {
    type Target = RowRef;

    #[inline]
    fn deref(&self) -> &RowRef {
        RowRef::from_bytes(self.0.as_slice())
    }
}

impl Borrow<RowRef> for Row {
    #[inline]
    fn borrow(&self) -> &RowRef {
        self
    }
}

impl From<&RowRef> for Row {
    #[inline]
    fn from(row: &RowRef) -> Row {
        row.to_row()
    }
}

impl<'a> FromIterator<Datum<'a>> for Row {
    fn from_iter<I: IntoIterator<Item = Datum<'a>>>(datums: I) -> Row {
        Row::pack(datums)
    }
}

impl fmt::Debug for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

compare_through_deref!(Row);

/// A reusable buffer in which rows are encoded.
#[derive(Clone, Debug, Default)]
pub struct RowPacker(Vec<u8>);

impl RowPacker {
    /// Makes room for `byte_count` more bytes.
    #[inline]
    pub fn reserve_bytes(&mut self, byte_count: usize) {
        self.0.reserve(byte_count);
    }

    /// Appends the numeric whose [parts](crate::Numeric::to_parts) are `coefficient` and `scale`.
    #[inline(always)]
    pub fn push_decimal(&mut self, coefficient: i64, scale: u8) {
        EncodedNumber::from_decimal(coefficient, scale).append_to(&mut self.0);
    }

    /// Creates an empty packer.
    pub fn new() -> Self {
        Self::default()
    }

    /// Removes all columns.
    #[inline]
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Appends one column.
    #[inline(always)]
    pub fn push(&mut self, datum: Datum<'_>) {
        write_datum(datum, &mut self.0);
    }

    /// Appends several columns.
    #[inline]
    pub fn extend<'a>(&mut self, datums: impl IntoIterator<Item = Datum<'a>>) {
        for datum in datums {
            self.push(datum);
        }
    }

    /// Appends computed columns, which can repeat a large value, and stops as soon as the row is too large.
    #[inline]
    pub fn try_extend<'a>(&mut self, datums: impl IntoIterator<Item = Datum<'a>>) -> SqlResult<()> {
        for datum in datums {
            self.push(datum);
            self.check_size()?;
        }
        Ok(())
    }

    /// Fails with 54000 if the row exceeds [`MAX_ROW_BYTES`].
    #[inline]
    pub fn check_size(&self) -> SqlResult<()> {
        check_size("row", self.0.len(), MAX_ROW_BYTES).inspect(|()| crate::memory::check_growth(self.0.len()))
    }

    /// Appends all columns of `row` by copying its bytes.
    #[inline]
    pub fn push_row(&mut self, row: &RowRef) {
        append_bytes(row.as_bytes(), &mut self.0);
    }

    /// Returns the columns appended so far.
    #[inline]
    pub fn as_row(&self) -> &RowRef {
        RowRef::from_bytes(&self.0)
    }

    /// Replaces the contents with `datums` and returns them as a row.
    #[inline]
    pub fn pack<'a>(&mut self, datums: impl IntoIterator<Item = Datum<'a>>) -> &RowRef {
        self.clear();
        self.extend(datums);
        self.as_row()
    }

    /// Replaces the contents with the result of the upsert `row`, which leaves the ascending `kept_columns` of `old_row`
    /// unchanged. `old_row` is empty if the key has no row.
    ///
    /// Either row can predate an `ADD COLUMN`. The columns that `row` lacks are kept. A kept column that `old_row` lacks
    /// has that column's constant default, which is also its value in `row`.
    pub fn merge_upsert(&mut self, row: &RowRef, old_row: &RowRef, kept_columns: &[usize]) -> &RowRef {
        self.clear();
        let (mut new_values, mut old_values) = (row.iter(), old_row.iter());
        for (column, new_value) in std::iter::from_fn(|| new_values.next_encoded()).enumerate() {
            let kept_value = old_values.next_encoded().filter(|_| kept_columns.binary_search(&column).is_ok());
            self.push_row(kept_value.unwrap_or(new_value));
        }
        self.push_row(old_values.as_row());
        self.as_row()
    }

    /// Returns the row and clears the packer.
    #[inline]
    pub fn finish(&mut self) -> Row {
        let row = self.as_row().to_row();
        self.clear();
        row
    }
}
