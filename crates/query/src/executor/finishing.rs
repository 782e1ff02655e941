//! The final sort, offset, limit and projection of a query.

use tidemark_expr::{ColumnOrder, Finishing, ScalarExpr};
use tidemark_protocol::peek::Reduction;
use tidemark_repr::limits::MAX_ROW_COUNT;
use tidemark_repr::work::{charge_rows, sort_with_charges};
use tidemark_repr::{Arena, Datum, Diff, KeyPacker, Row, RowBatch, RowPacker, RowRef, SqlError, SqlResult, SqlState};

use super::budget::MemoryAccount;

const INVALID_ROW_COUNT_IN_LIMIT: SqlState = SqlState(*b"2201W");
const INVALID_ROW_COUNT_IN_OFFSET: SqlState = SqlState(*b"2201X");

/// Only the first rows in `order` are needed.
#[derive(Clone, Debug)]
pub(super) struct RowLimit {
    pub(super) order: Vec<ColumnOrder>,
    pub(super) limit: Option<ScalarExpr>,
    pub(super) offset: Option<ScalarExpr>,
}

impl RowLimit {
    /// Returns the reduction that keeps the needed rows. `is_sorted` says that they arrive in order.
    pub(super) fn build_reduction(&self, parameters: &[Datum<'_>], is_sorted: bool) -> SqlResult<Reduction> {
        Ok(match RowWindow::evaluate(&self.limit, &self.offset, parameters)?.get_end() {
            usize::MAX => Reduction::None,
            limit if is_sorted || self.order.is_empty() => Reduction::Limit(limit),
            limit => Reduction::TopK { order: self.order.clone(), limit },
        })
    }
}

/// The values of the `LIMIT` and `OFFSET` of a query or of a `TopK`.
#[derive(Clone, Copy)]
pub(super) struct RowWindow {
    offset: usize,
    limit: usize,
}

impl RowWindow {
    pub(super) fn evaluate(
        limit: &Option<ScalarExpr>,
        offset: &Option<ScalarExpr>,
        parameters: &[Datum<'_>],
    ) -> SqlResult<Self> {
        let evaluate_count = |expression: &Option<ScalarExpr>, clause: &str, state: SqlState| {
            let Some(expression) = expression else { return Ok(None) };
            let count = expression.evaluate_with_parameters(&[], parameters, &Arena::new())?.as_int();
            let count = count.map(usize::try_from).transpose();
            count.map_err(|_| SqlError::new(state, format!("{clause} must not be negative")))
        };
        Ok(Self {
            offset: evaluate_count(offset, "OFFSET", INVALID_ROW_COUNT_IN_OFFSET)?.unwrap_or(0),
            limit: evaluate_count(limit, "LIMIT", INVALID_ROW_COUNT_IN_LIMIT)?.unwrap_or(usize::MAX),
        })
    }

    /// Returns whether the window contains every row of `batch`, in whatever order.
    pub(super) fn keeps_all_rows(&self, batch: &RowBatch) -> bool {
        let add_count = |total: usize, (_, diff): (&RowRef, Diff)| total.checked_add(usize::try_from(diff).ok()?);
        let limit = self.limit.min(MAX_ROW_COUNT as usize);
        self.offset == 0 && batch.iter().try_fold(0, add_count).is_some_and(|row_count| row_count <= limit)
    }

    /// Returns whether the window has an end.
    pub(super) fn has_limit(&self) -> bool {
        self.limit != usize::MAX
    }

    /// Returns whether the window has no row.
    pub(super) fn is_exhausted(&self) -> bool {
        self.limit == 0
    }

    /// Makes it the window of the rows that follow `batch`.
    pub(super) fn skip_rows(&mut self, batch: &RowBatch) {
        let row_count = batch.iter().map(|(_, diff)| diff as usize).fold(0, usize::saturating_add);
        if self.has_limit() {
            self.limit = self.limit.saturating_sub(row_count.saturating_sub(self.offset));
        }
        self.offset = self.offset.saturating_sub(row_count);
    }

    /// Returns the number of leading rows that determine the result, or `usize::MAX` for all.
    fn get_end(&self) -> usize {
        self.offset.saturating_add(self.limit)
    }
}

/// Applies `finishing` to `batch`. Without a sort order, `batch` is already projected.
pub(super) fn finish_rows(
    finishing: &Finishing,
    window: RowWindow,
    batch: &RowBatch,
    mut memory: MemoryAccount<'_>,
) -> SqlResult<Vec<Row>> {
    if finishing.order.is_empty() {
        return expand_rows(batch.iter(), window, |row| Ok(row.to_row()), memory);
    }
    let mut packer = KeyPacker::new();
    let mut entries = Vec::with_capacity(batch.len());
    for (row, diff) in batch {
        for item in &finishing.order {
            packer.push_ordered(row.get_datum(item.column), item.descending, item.nulls_first);
        }
        charge_rows(1);
        let entry = (packer.finish(), row, diff);
        memory.charge_bytes(size_of_val(&entry) + entry.0.get_heap_size())?;
        entries.push(entry);
    }
    if window.get_end() < entries.len() {
        entries.select_nth_unstable(window.get_end());
        entries.truncate(window.get_end());
    }
    sort_with_charges(&mut entries);
    let (mut packer, mut columns) = (RowPacker::new(), Vec::new());
    let project = |row| {
        let mut datums = RowRef::iter(row);
        columns.clear();
        columns.extend(std::iter::from_fn(|| datums.next_encoded()));
        for column in &finishing.project {
            packer.push_row(columns[*column]);
            packer.check_size()?;
        }
        Ok(packer.finish())
    };
    expand_rows(entries.into_iter().map(|(_, row, diff)| (row, diff)), window, project, memory)
}

/// Repeats each row as often as its diff says, and keeps those in `window`.
fn expand_rows<'a>(
    entries: impl Iterator<Item = (&'a RowRef, Diff)>,
    RowWindow { mut offset, limit }: RowWindow,
    mut project: impl FnMut(&'a RowRef) -> SqlResult<Row>,
    mut memory: MemoryAccount<'_>,
) -> SqlResult<Vec<Row>> {
    let mut rows = Vec::new();
    for (row, diff) in entries {
        let count = usize::try_from(diff)
            .map_err(|_| SqlError::internal(format!("a result row has the multiplicity {diff}")))?;
        let skipped_count = count.min(offset);
        offset -= skipped_count;
        let count = (count - skipped_count).min(limit - rows.len());
        charge_rows(count.max(1));
        if count > 0 {
            let row = project(row)?;
            memory.charge_bytes(count.saturating_mul(size_of::<Row>() + row.get_heap_size()))?;
            rows.extend(std::iter::repeat_n(row, count));
        }
    }
    Ok(rows)
}
