//! The values of one column.
//!
//! **Invariant:** a value that is read has the same encoding as the value that was appended. A value that does not fit
//! the column's type is never rounded or rescaled: the column changes to a wider type. That happens at most three times
//! (NULL, 64 bits, 128 bits, encoded), so appending takes amortized constant time.

use std::convert::identity;

use tidemark_repr::{Datum, Numeric, RowPacker, RowRef};

use crate::column_type::{Layout, join_words};
use crate::{Bitmap, ColumnType, Selection};

/// A sequence of values.
///
/// ```
/// use tidemark_columnar::{Column, ColumnType};
/// use tidemark_repr::{Datum, Numeric};
///
/// let mut prices = Column::from_iter([Numeric::from_parts(150, 2).into(), Datum::Null]);
/// assert_eq!(prices.get_type(), ColumnType::Numeric64(2));
/// assert_eq!(prices.as_fixed64(), Some(&[150, 0][..]));
/// assert!(prices.is_null(1));
///
/// prices.push(Numeric::NAN.into());
/// assert_eq!(prices.get_type(), ColumnType::Encoded);
/// assert_eq!(prices.get_datum(0).to_string(), "1.50");
/// ```
#[derive(Clone, Debug, Default)]
pub struct Column {
    pub(crate) column_type: ColumnType,
    pub(crate) row_count: usize,
    /// One or two words per fixed-width value, which are zero for NULL, or the end offset of each encoded value.
    pub(crate) words: Vec<i64>,
    pub(crate) encoded: RowPacker,
    /// Empty for [`ColumnType::Null`].
    pub(crate) nulls: Bitmap,
    /// The rows that ended before this column. Their values are NULL.
    pub(crate) missing: Bitmap,
}

impl Column {
    /// Creates a column of `row_count` NULLs, which needs no memory.
    #[inline]
    pub fn new_null(row_count: usize) -> Self {
        Self { row_count, ..Self::default() }
    }

    /// Creates a column without NULLs from the values of the 64-bit `column_type`.
    #[inline]
    pub fn from_words(column_type: ColumnType, words: Vec<i64>) -> Self {
        assert!(column_type.get_layout() == Layout::Fixed64, "{column_type:?} does not have 64 bits");
        Self { column_type, row_count: words.len(), words, ..Self::default() }
    }

    /// Returns a copy of the selected values.
    #[inline]
    #[must_use]
    pub fn gather_rows(&self, selection: Selection<'_>) -> Self {
        let mut column = Self::default();
        column.extend_from(self, selection);
        column
    }

    /// Makes room for `row_count` more values of 64 bits.
    #[inline]
    pub fn reserve_rows(&mut self, row_count: usize) {
        self.words.reserve(row_count);
    }

    /// Returns whether any value is NULL.
    #[inline]
    pub fn has_nulls(&self) -> bool {
        self.get_nulls().map_or(self.row_count > 0, |nulls| !nulls.is_empty())
    }

    /// Returns whether the values of two rows have the same encoding, unlike `1.0` and `1.00`.
    #[inline(always)]
    pub fn are_values_identical(&self, left_row: usize, right_row: usize) -> bool {
        let are_nulls_equal = self.nulls.contains(left_row) == self.nulls.contains(right_row);
        are_nulls_equal
            && match self.column_type.get_layout() {
                Layout::Null => true,
                Layout::Fixed64 => self.words[left_row] == self.words[right_row],
                Layout::Fixed128 => self.words.as_chunks::<2>().0[left_row] == self.words.as_chunks().0[right_row],
                Layout::Encoded => self.get_encoded(left_row) == self.get_encoded(right_row),
            }
    }

    /// Returns the number of values.
    #[inline]
    pub fn len(&self) -> usize {
        self.row_count
    }

    /// Returns whether there are no values.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.row_count == 0
    }

    /// Returns the physical type. Appending can change it.
    #[inline]
    pub fn get_type(&self) -> ColumnType {
        self.column_type
    }

    /// Returns the values of a 64-bit type. The element of a NULL is zero.
    #[inline]
    pub fn as_fixed64(&self) -> Option<&[i64]> {
        (self.column_type.get_layout() == Layout::Fixed64).then_some(&self.words)
    }

    /// Returns the low and high words of the values of a 128-bit type. Those of a NULL are zero.
    #[inline]
    pub fn as_fixed128(&self) -> Option<&[[i64; 2]]> {
        (self.column_type.get_layout() == Layout::Fixed128).then_some(self.words.as_chunks().0)
    }

    /// Returns the NULL rows, or `None` for [`ColumnType::Null`], in which all rows are.
    #[inline]
    pub fn get_nulls(&self) -> Option<&Bitmap> {
        (self.column_type != ColumnType::Null).then_some(&self.nulls)
    }

    /// Returns the rows that were written before this column was added. They read as NULL, and
    /// [`BatchEvaluator`](crate::BatchEvaluator) replaces them by the column's default.
    #[inline]
    pub fn get_missing_rows(&self) -> &Bitmap {
        &self.missing
    }

    /// Returns whether the value of `row` is NULL.
    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.get_nulls().is_none_or(|nulls| nulls.contains(row))
    }

    /// Returns whether the value of `row` is TRUE.
    #[inline(always)]
    pub fn is_true(&self, row: usize) -> bool {
        match self.column_type {
            ColumnType::Bool => self.words[row] != 0,
            ColumnType::Encoded => self.get_encoded(row).get_datum(0).is_true(),
            _ => false,
        }
    }

    /// Returns the value of `row`.
    #[inline(always)]
    pub fn get_datum(&self, row: usize) -> Datum<'_> {
        match self.column_type.get_layout() {
            Layout::Encoded => self.get_encoded(row).iter().next().unwrap_or_default(),
            Layout::Null => Datum::Null,
            _ if self.nulls.contains(row) => Datum::Null,
            Layout::Fixed64 => self.column_type.build_datum(self.words[row].into()),
            Layout::Fixed128 => self.column_type.build_datum(join_words(self.words.as_chunks().0[row])),
        }
    }

    /// Like [`get_datum`](Self::get_datum), but stores the fields of the frequent types directly in `target`. Copying a
    /// datum that was just built stalls until its fields have reached the cache.
    #[inline(always)]
    pub fn load_datum<'a>(&'a self, row: usize, target: &mut Datum<'a>) {
        match self.column_type {
            ColumnType::Int if !self.nulls.contains(row) => *target = Datum::Int(self.words[row]),
            ColumnType::Numeric64(scale) if let Some(value) = self.get_numeric64(row, scale) => {
                *target = Datum::Numeric(value);
            }
            ColumnType::Encoded => {
                *target = Datum::Null;
                self.get_encoded(row).iter().decode_into(target);
            }
            _ => *target = self.get_datum(row),
        }
    }

    #[inline(always)]
    fn get_numeric64(&self, row: usize, scale: u8) -> Option<Numeric<'static>> {
        if self.nulls.contains(row) { None } else { Numeric::from_parts(self.words[row].into(), scale) }
    }

    /// Appends the value of `row` to `packer`. An encoded value is copied without being decoded.
    #[inline(always)]
    pub fn write_value(&self, row: usize, packer: &mut RowPacker) {
        match self.column_type {
            ColumnType::Encoded => packer.push_row(self.get_encoded(row)),
            ColumnType::Int if !self.nulls.contains(row) => packer.push(Datum::Int(self.words[row])),
            ColumnType::Numeric64(scale) if !self.nulls.contains(row) => packer.push_decimal(self.words[row], scale),
            _ => packer.push(self.get_datum(row)),
        }
    }

    /// Returns the value of `row` in an encoded column.
    #[inline(always)]
    pub fn get_encoded(&self, row: usize) -> &RowRef {
        self.slice_encoded(row, row + 1)
    }

    /// Returns the values of the rows `start..end` in an encoded column.
    #[inline(always)]
    pub(crate) fn slice_encoded(&self, start: usize, end: usize) -> &RowRef {
        RowRef::from_bytes(&self.encoded.as_row().as_bytes()[self.get_offset(start)..self.get_offset(end)])
    }

    #[inline(always)]
    fn get_offset(&self, row: usize) -> usize {
        row.checked_sub(1).map_or(0, |previous_row| self.words[previous_row] as usize)
    }

    /// Returns the total size of the encoded values.
    #[inline(always)]
    pub fn get_encoded_size(&self) -> usize {
        self.encoded.as_row().as_bytes().len()
    }

    /// Returns the number of heap bytes in use. Arrays count with their capacity, and encoded values with their length.
    pub fn get_heap_size(&self) -> usize {
        let bitmap_bytes = self.nulls.get_heap_size() + self.missing.get_heap_size();
        self.words.capacity() * size_of::<i64>() + self.get_encoded_size() + bitmap_bytes
    }

    /// Removes all values and keeps the buffers.
    #[inline]
    pub fn clear(&mut self) {
        (self.column_type, self.row_count) = (ColumnType::Null, 0);
        self.words.clear();
        self.encoded.clear();
        self.nulls.clear();
        self.missing.clear();
    }

    /// Appends `datum`.
    #[inline(always)]
    pub fn push(&mut self, datum: Datum<'_>) {
        let (datum_type, bits) = ColumnType::split_datum(datum);
        if datum_type.get_layout() == Layout::Fixed64 && (datum_type == self.column_type || self.row_count == 0) {
            self.column_type = datum_type;
            self.words.push(bits as i64);
            self.row_count += 1;
        } else {
            self.push_any_datum(datum);
        }
    }

    /// Appends the value of the 64-bit `column_type` whose bits are `word`.
    #[inline(always)]
    pub fn push_word(&mut self, column_type: ColumnType, word: i64) {
        if column_type == self.column_type {
            self.words.push(word);
            self.row_count += 1;
        } else {
            self.push_any_datum(column_type.build_datum(word.into()));
        }
    }

    fn push_any_datum(&mut self, datum: Datum<'_>) {
        if datum.is_null() {
            return self.push_nulls(1);
        }
        let (datum_type, bits) = ColumnType::split_datum(datum);
        self.widen_type(datum_type);
        match self.column_type.get_layout() {
            Layout::Fixed64 => self.words.push(bits as i64),
            Layout::Fixed128 => self.words.extend([bits as i64, (bits >> 64) as i64]),
            Layout::Null | Layout::Encoded => {
                self.encoded.push(datum);
                self.words.push(self.get_encoded_size() as i64);
            }
        }
        self.row_count += 1;
    }

    /// Appends `value`, which is one datum, to an encoded column.
    #[inline(always)]
    pub(crate) fn push_encoded(&mut self, value: &RowRef) {
        if value.as_bytes().len() == 1 && value.get_datum(0).is_null() {
            self.nulls.insert(self.row_count);
        }
        self.encoded.push_row(value);
        self.words.push(self.get_encoded_size() as i64);
        self.row_count += 1;
    }

    /// Appends `row_count` NULLs.
    #[inline]
    pub fn push_nulls(&mut self, row_count: usize) {
        let rows = self.row_count..self.row_count + row_count;
        self.row_count = rows.end;
        match self.column_type.get_layout() {
            Layout::Null => return,
            Layout::Fixed64 => self.words.resize(rows.end, 0),
            Layout::Fixed128 => self.words.resize(2 * rows.end, 0),
            Layout::Encoded => rows.clone().for_each(|_| {
                self.encoded.push(Datum::Null);
                self.words.push(self.get_encoded_size() as i64);
            }),
        }
        rows.for_each(|row| self.nulls.insert(row));
    }

    /// Appends `row_count` rows that end before this column.
    pub(crate) fn push_missing(&mut self, row_count: usize) {
        (self.row_count..self.row_count + row_count).for_each(|row| self.missing.insert(row));
        self.push_nulls(row_count);
    }

    /// Changes to a type that also holds values of `other_type`.
    #[inline]
    fn widen_type(&mut self, other_type: ColumnType) {
        let column_type = self.column_type.find_common_type(other_type);
        if self.row_count == 0 {
            self.column_type = column_type;
        } else if column_type != self.column_type {
            self.convert_values(column_type);
        }
    }

    /// Appends the values again, so that the buffers keep their capacity.
    #[cold]
    fn convert_values(&mut self, column_type: ColumnType) {
        let previous = self.clone();
        self.clear();
        self.column_type = column_type;
        self.extend_from(&previous, (0..previous.row_count).into());
    }

    /// Appends the selected values of `source`.
    pub fn extend_from(&mut self, source: &Column, selection: Selection<'_>) {
        if selection.is_empty() {
            return;
        }
        self.widen_type(source.column_type);
        let first_row = self.row_count;
        source.missing.visit_selected(selection, |position| self.missing.insert(first_row + position));
        match (source.column_type.get_layout(), selection) {
            (Layout::Null, _) => return self.push_nulls(selection.len()),
            _ if self.column_type != source.column_type => {
                return selection.iter().for_each(|row| self.push_any_datum(source.get_datum(row)));
            }
            (Layout::Fixed64, _) => selection.map_values(&source.words, &mut self.words, identity),
            (Layout::Fixed128, _) => {
                self.words.extend(selection.iter().flat_map(|row| source.words.as_chunks::<2>().0[row]));
            }
            (Layout::Encoded, Selection::Range { start, end }) => {
                let shift = self.get_encoded_size() as i64 - source.get_offset(start) as i64;
                selection.map_values(&source.words, &mut self.words, |offset| offset + shift);
                self.encoded.push_row(source.slice_encoded(start, end));
            }
            (Layout::Encoded, Selection::Indexes(_)) => {
                let measure_value = |row| source.get_offset(row + 1) - source.get_offset(row);
                self.encoded.reserve_bytes(selection.iter().map(measure_value).sum());
                self.words.extend(selection.iter().map(|row| {
                    self.encoded.push_row(source.get_encoded(row));
                    self.encoded.as_row().as_bytes().len() as i64
                }));
            }
        }
        source.nulls.visit_selected(selection, |position| self.nulls.insert(first_row + position));
        self.row_count += selection.len();
    }
}

impl<'a> FromIterator<Datum<'a>> for Column {
    fn from_iter<I: IntoIterator<Item = Datum<'a>>>(datums: I) -> Self {
        let mut column = Self::default();
        datums.into_iter().for_each(|datum| column.push(datum));
        column
    }
}
