//! Batches of updates, stored by column.
//!
//! **Invariant:** every column has one value for each diff, and a row index fits a `u32`. Callers change columns only
//! inside [`ColumnBatch::extend_with`], which asserts both.

use std::convert::identity;

use tidemark_repr::{Diff, SqlError, SqlErrorFields};

use crate::column_type::Layout;
use crate::{Column, ColumnType, Selection};

/// The heap size above which [`ColumnBatch::clear`] frees the buffers, so that one large batch pins no memory.
const MAX_RETAINED_BYTES: usize = 4 << 20;

/// The changes to the rows and errors of a collection. Rows are neither sorted nor consolidated.
#[derive(Clone, Debug, Default)]
pub struct ColumnBatch {
    /// The columns from index `arity` are empty, and are kept for their buffers.
    columns: Vec<Column>,
    arity: usize,
    diffs: Vec<Diff>,
    errors: Vec<(SqlError, Diff)>,
}

impl ColumnBatch {
    /// Creates a batch without errors.
    ///
    /// # Panics
    ///
    /// If a column does not have one value for each of `diffs`.
    #[inline]
    pub fn from_columns(columns: Vec<Column>, diffs: Vec<Diff>) -> Self {
        let mut batch = Self { arity: columns.len(), columns, diffs, errors: Vec::new() };
        batch.extend_with(0, |_, _| {});
        batch
    }

    /// Inserts a column of NULLs before the column at `index`.
    pub fn insert_null_column(&mut self, index: usize) {
        self.columns.insert(index, Column::new_null(self.diffs.len()));
        self.arity += 1;
    }

    /// Returns the total size of the values in encoded columns.
    #[inline]
    pub fn count_encoded_bytes(&self) -> usize {
        self.get_columns().iter().map(Column::get_encoded_size).sum()
    }

    /// Returns the number of rows.
    #[inline]
    pub fn get_row_count(&self) -> usize {
        self.diffs.len()
    }

    /// Returns whether the batch has neither rows nor errors.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.diffs.is_empty() && self.errors.is_empty()
    }

    /// Returns the columns.
    #[inline]
    pub fn get_columns(&self) -> &[Column] {
        &self.columns[..self.arity]
    }

    /// Returns the diff of each row.
    #[inline]
    pub fn get_diffs(&self) -> &[Diff] {
        &self.diffs
    }

    /// Returns the error and the diff of each row whose evaluation failed. Those rows are not in the columns.
    #[inline]
    pub fn get_errors(&self) -> &[(SqlError, Diff)] {
        &self.errors
    }

    /// Returns the selection of all rows.
    #[inline]
    pub fn select_all(&self) -> Selection<'static> {
        (0..self.diffs.len()).into()
    }

    /// Returns the approximate number of heap bytes in use. See [`Column::get_heap_size`].
    pub fn get_heap_size(&self) -> usize {
        self.columns.capacity() * size_of::<Column>()
            + self.columns.iter().map(Column::get_heap_size).sum::<usize>()
            + self.diffs.capacity() * size_of::<Diff>()
            + self.errors.iter().map(|(error, _)| get_error_size(error)).sum::<usize>()
    }

    /// Removes all rows, columns and errors. It keeps the buffers unless the heap size exceeds 4 MiB.
    pub fn clear(&mut self) {
        if self.get_heap_size() > MAX_RETAINED_BYTES {
            *self = Self::default();
        }
        self.columns[..self.arity].iter_mut().for_each(Column::clear);
        self.arity = 0;
        self.diffs.clear();
        self.errors.clear();
    }

    /// Appends the `error` of a row with `diff`.
    pub fn push_error(&mut self, error: SqlError, diff: Diff) {
        self.errors.push((error, diff));
    }

    /// Lets `append_rows` append to the columns, of which there are at least `arity`, and to the diffs. Earlier rows are
    /// [missing](Column::get_missing_rows) in the columns that this adds.
    ///
    /// # Panics
    ///
    /// If the lengths of the columns and the diffs differ afterwards, or exceed `u32::MAX`.
    ///
    /// ```
    /// use tidemark_columnar::{Column, ColumnBatch, Selection};
    /// use tidemark_repr::Datum;
    ///
    /// // The output of a join in which one left row matches two right rows.
    /// let (left, right) = (Column::from_iter([Datum::Int(1)]), Column::from_iter(["a", "b"].map(Datum::Text)));
    /// let mut output = ColumnBatch::default();
    /// output.extend_with(2, |columns, diffs| {
    ///     columns[0].extend_from(&left, Selection::Indexes(&[0, 0]));
    ///     columns[1].extend_from(&right, Selection::Indexes(&[0, 1]));
    ///     diffs.extend([1, 1]);
    /// });
    /// assert_eq!(output.get_columns()[0].as_fixed64(), Some(&[1, 1][..]));
    /// ```
    #[inline]
    pub fn extend_with<T>(&mut self, arity: usize, append_rows: impl FnOnce(&mut [Column], &mut Vec<Diff>) -> T) -> T {
        if self.columns.len() < arity {
            self.columns.resize_with(arity, Column::default);
        }
        if self.arity < arity && !self.diffs.is_empty() {
            self.columns[self.arity..arity].iter_mut().for_each(|column| column.push_missing(self.diffs.len()));
        }
        self.arity = self.arity.max(arity);
        let result = append_rows(&mut self.columns[..self.arity], &mut self.diffs);
        let row_count = self.diffs.len();
        assert!(u32::try_from(row_count).is_ok(), "row count {row_count} exceeds u32::MAX");
        assert!(self.get_columns().iter().all(|column| column.len() == row_count), "a column lacks {row_count} values");
        result
    }

    /// Appends the selected rows of `source`, without its errors.
    pub fn extend_from(&mut self, source: &ColumnBatch, selection: Selection<'_>) {
        self.extend_with(source.arity, |columns, diffs| {
            for (index, column) in columns.iter_mut().enumerate() {
                match source.get_columns().get(index) {
                    Some(source_column) => column.extend_from(source_column, selection),
                    None => column.push_missing(selection.len()),
                }
            }
            selection.map_values(&source.diffs, diffs, identity);
        });
    }

    /// Appends all rows and errors of `source`.
    pub fn push_batch(&mut self, source: &ColumnBatch) {
        self.extend_from(source, source.select_all());
        self.errors.extend_from_slice(&source.errors);
    }

    /// Splits `selection` into the longest parts whose values and diffs have at most `max_bytes` in memory. A larger row
    /// is a part by itself.
    ///
    /// ```
    /// use tidemark_columnar::ColumnBatch;
    /// use tidemark_repr::{Datum, Row};
    ///
    /// let batch = ColumnBatch::from_rows(&(0..5).map(|id| (Row::pack([Datum::Int(id)]), 1)).collect());
    /// assert!(batch.split_by_bytes(batch.select_all(), 32).map(|part| part.len()).eq([2, 2, 1]));
    /// ```
    pub fn split_by_bytes<'s>(
        &self,
        mut selection: Selection<'s>,
        max_bytes: usize,
    ) -> impl Iterator<Item = Selection<'s>> {
        let columns = self.get_columns().iter();
        let fixed_bytes =
            size_of::<Diff>() + columns.clone().map(|column| get_array_width(column.get_type())).sum::<usize>();
        let encoded_bytes: usize = columns.clone().map(Column::get_encoded_size).sum();
        std::iter::from_fn(move || {
            let mut row_count = selection.len().min(max_bytes / fixed_bytes);
            let may_repeat_values = encoded_bytes > 0 && matches!(selection, Selection::Indexes(_));
            if may_repeat_values || row_count * fixed_bytes + encoded_bytes > max_bytes {
                let encoded = Vec::from_iter(columns.clone().filter(|column| column.get_type() == ColumnType::Encoded));
                let mut total_bytes = 0;
                let fitting_rows = selection.iter().take_while(|row| {
                    let value_sizes = encoded.iter().map(|column| column.get_encoded(*row).as_bytes().len());
                    total_bytes += fixed_bytes + value_sizes.sum::<usize>();
                    total_bytes <= max_bytes
                });
                row_count = fitting_rows.count();
            }
            let part;
            (part, selection) = selection.split_at(row_count.max(1));
            (!part.is_empty()).then_some(part)
        })
    }
}

/// Returns the bytes per row in the array of values or offsets.
pub(crate) fn get_array_width(column_type: ColumnType) -> usize {
    match column_type.get_layout() {
        Layout::Null => 0,
        Layout::Fixed64 | Layout::Encoded => size_of::<i64>(),
        Layout::Fixed128 => size_of::<i128>(),
    }
}

pub(crate) fn get_error_size(error: &SqlError) -> usize {
    let text_bytes: usize = error.detail.iter().chain(&error.hint).chain([&error.message]).map(String::len).sum();
    size_of::<(SqlError, Diff)>() + size_of::<SqlErrorFields>() + text_bytes
}
