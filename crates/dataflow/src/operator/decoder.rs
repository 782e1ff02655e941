//! Decoding of only those columns that an operator's expressions read.

use std::collections::BTreeSet;

use tidemark_expr::ScalarExpr;
use tidemark_repr::{Arena, Datum, DatumBuffer, RowRef};

/// Decodes rows for a fixed set of expressions, without allocating.
pub(super) struct RowDecoder {
    /// For each column up to the last one that is read, whether it is read.
    is_read: Vec<bool>,
    buffer: DatumBuffer,
    arena: Arena,
}

impl RowDecoder {
    pub fn new<'a>(expressions: impl IntoIterator<Item = &'a ScalarExpr>) -> Self {
        let columns: BTreeSet<usize> = (expressions.into_iter()).flat_map(ScalarExpr::list_columns).collect();
        let column_count = columns.last().map_or(0, |column| column + 1);
        Self {
            is_read: (0..column_count).map(|column| columns.contains(&column)).collect(),
            buffer: DatumBuffer::default(),
            arena: Arena::new(),
        }
    }

    /// Decodes `row`. Columns that no expression reads are NULL.
    #[inline]
    pub fn decode_row<'a>(&'a mut self, row: &'a RowRef) -> DecodedRow<'a> {
        self.arena.reset();
        let mut columns = self.buffer.take();
        let mut datums = row.iter();
        for is_read in &self.is_read {
            columns.push(match is_read {
                true => datums.next().unwrap_or_default(),
                false => {
                    datums.skip_columns(1);
                    Datum::Null
                }
            });
        }
        DecodedRow { columns, arena: &self.arena, buffer: &mut self.buffer }
    }
}

/// The columns of one row. Dropping it returns its allocation to the decoder.
pub(super) struct DecodedRow<'a> {
    /// The decoded columns. The user may append further datums.
    pub columns: Vec<Datum<'a>>,
    pub arena: &'a Arena,
    buffer: &'a mut DatumBuffer,
}

impl<'a> DecodedRow<'a> {
    #[inline]
    pub fn evaluate(&self, expression: &'a ScalarExpr) -> tidemark_repr::SqlResult<Datum<'a>> {
        expression.evaluate(&self.columns, self.arena)
    }
}

impl Drop for DecodedRow<'_> {
    #[inline]
    fn drop(&mut self) {
        self.buffer.restore(std::mem::take(&mut self.columns));
    }
}
