//! Decoding of only those columns that an operator's expressions read.

use std::collections::BTreeSet;

use tidemark_expr::ScalarExpr;
use tidemark_repr::limits::ValueTotal;
use tidemark_repr::{Arena, Datum, DatumBuffer, RowRef, SqlResult, WorkingSet};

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

    /// Returns the number of columns of a decoded row.
    pub fn get_column_count(&self) -> usize {
        self.is_read.len()
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_buffer(&self.is_read);
        self.buffer.list_working_set(working_set);
    }

    /// Decodes `row`. Columns that no expression reads are NULL.
    #[inline(always)]
    pub fn decode_row<'a>(&'a mut self, row: &'a RowRef) -> DecodedRow<'a> {
        self.arena.reset();
        let mut columns = self.buffer.take();
        let mut datums = row.iter();
        columns.resize_with(self.is_read.len(), Datum::default);
        for (column, is_read) in columns.iter_mut().zip(&self.is_read) {
            if *is_read { datums.decode_into(column) } else { datums.skip_columns(1) }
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
    pub fn evaluate(&self, expression: &'a ScalarExpr) -> SqlResult<Datum<'a>> {
        expression.evaluate(&self.columns, self.arena)
    }
}

impl Drop for DecodedRow<'_> {
    #[inline]
    fn drop(&mut self) {
        self.buffer.restore(std::mem::take(&mut self.columns));
    }
}

/// Evaluates the key of an operator on its rows.
pub(super) struct KeyEvaluator {
    expressions: Vec<ScalarExpr>,
    /// Set if every expression is a column and they ascend, so that one pass over a row finds them.
    column_gaps: Option<Vec<usize>>,
    decoder: RowDecoder,
}

impl KeyEvaluator {
    pub fn new(expressions: Vec<ScalarExpr>) -> Self {
        let mut next_column = 0;
        let find_gap = |expression: &ScalarExpr| {
            let column = expression.as_column()?;
            column.checked_sub(std::mem::replace(&mut next_column, column + 1))
        };
        Self {
            column_gaps: expressions.iter().map(find_gap).collect(),
            decoder: RowDecoder::new(&expressions),
            expressions,
        }
    }

    pub fn list_working_set(&self, working_set: &mut WorkingSet) {
        match &self.column_gaps {
            Some(gaps) => working_set.add_buffer(gaps),
            None => {
                self.decoder.list_working_set(working_set);
                self.expressions.iter().for_each(|expression| expression.list_working_set(working_set));
            }
        }
    }

    /// Calls `visit` with each part of the key of `row`, in order.
    #[inline]
    pub fn visit_key(&mut self, row: &RowRef, mut visit: impl FnMut(Datum)) -> SqlResult<()> {
        if let Some(gaps) = &self.column_gaps {
            let mut datums = row.iter();
            gaps.iter().for_each(|gap| visit(datums.nth(*gap).unwrap_or_default()));
            return Ok(());
        }
        let decoded = self.decoder.decode_row(row);
        let mut total = ValueTotal::default();
        self.expressions.iter().try_for_each(|expression| {
            let datum = decoded.evaluate(expression)?;
            total.add_value(&datum).map(|()| visit(datum))
        })
    }
}
