//! The accumulators of a group, and their updates from columns.

use std::ops::Range;

use tidemark_columnar::{Column, ColumnType};
use tidemark_expr::{Accumulator, AggregateExpr, AggregateKind, Mfp, ScalarExpr};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Datum, Diff, Row, SqlResult};

use crate::operator::operands::Updates;
use crate::state::{EntryId, Group, KeyTable};

pub(super) type Groups = KeyTable<Group, Cell>;

/// A part of the state of a group. Its accumulators come first.
#[derive(Clone)]
pub(crate) enum Cell {
    Accumulator(Accumulator),
    /// The last result of an aggregate that is slow to finish, as a row of one column.
    Result(SqlResult<Row>),
}

impl Cell {
    #[inline(always)]
    pub(super) fn as_accumulator(&mut self) -> &mut Accumulator {
        let Self::Accumulator(accumulator) = self else { unreachable!("the cell has a result") };
        accumulator
    }

    pub(super) fn as_result(&mut self) -> &mut SqlResult<Row> {
        let Self::Result(result) = self else { unreachable!("the cell has an accumulator") };
        result
    }
}

/// Appends the operands of `aggregate` to the output of `mfp`: its filter if it has one, and its arguments.
pub(super) fn append_operands(mut mfp: Mfp, aggregate: &AggregateExpr) -> Mfp {
    let filter = ScalarExpr::Column(mfp.get_output_arity());
    let guard_argument = |argument: &ScalarExpr| match argument {
        // A row that the filter rejects must not fail.
        _ if aggregate.filter.is_some() && argument.as_column().is_none() => {
            ScalarExpr::new_if(filter.clone(), argument.clone(), ScalarExpr::new_null())
        }
        _ => argument.clone(),
    };
    for operand in aggregate.filter.iter().cloned().chain(aggregate.arguments.iter().map(guard_argument)) {
        let can_share = operand.as_column().is_none() && !operand.is_volatile();
        mfp = mfp.map([operand]);
        if can_share
            && let Some((last, earlier)) = mfp.expressions.split_last()
            && let Some(index) = earlier.iter().position(|expression| expression == last)
        {
            mfp.expressions.pop();
            mfp.projection.pop();
            mfp.projection.push(mfp.input_arity + index);
        }
    }
    mfp
}

/// The operands of one accumulator.
pub(super) struct AccumulatorInput {
    filter: Option<usize>,
    pub arguments: Range<usize>,
    /// Whether an update reads only the accumulator itself.
    is_inline: bool,
}

impl AccumulatorInput {
    /// The operands of `aggregate` start at the index `first_operand`.
    pub fn new(aggregate: &AggregateExpr, first_operand: usize) -> Self {
        use AggregateKind::{Avg, Count, Sum};
        let start = first_operand + usize::from(aggregate.filter.is_some());
        Self {
            filter: aggregate.filter.as_ref().map(|_| first_operand),
            arguments: start..start + aggregate.arguments.len(),
            is_inline: !aggregate.is_distinct && matches!(aggregate.function.kind, Count | Sum(_) | Avg(_)),
        }
    }

    /// Starts loading the memory outside the cells that [`Self::apply_updates`] reads.
    pub fn prefetch_updates(&self, updates: Updates, entries: &[EntryId], groups: &mut Groups, cell_index: usize) {
        if !self.is_inline
            && let [column] = updates.columns[self.arguments.clone()]
            && column.get_type().has_integer_order()
        {
            let filter = self.filter.map(|operand| updates.columns[operand]);
            Targets { groups, cell_index, entries, diffs: updates.diffs, filter }
                .visit_rows(|accumulator, row, _| accumulator.prefetch_update(column.get_datum(row)));
        }
    }

    /// Adds `updates`, whose groups are `entries`, to the accumulator at `cell_index`.
    pub fn apply_updates(&self, updates: Updates, entries: &[EntryId], groups: &mut Groups, cell_index: usize) {
        let filter = self.filter.map(|operand| updates.columns[operand]);
        let mut targets = Targets { groups, cell_index, entries, diffs: updates.diffs, filter };
        match updates.columns[self.arguments.clone()] {
            [] => targets.visit_rows(|accumulator, _, diff| accumulator.update(&[], diff)),
            [column]
                if self.is_inline
                    && let Some((words, scale)) = get_decimals(column) =>
            {
                targets.visit_rows(|accumulator, row, diff| {
                    if !column.is_null(row) {
                        accumulator.update_decimal(words[row], scale, diff);
                    }
                });
            }
            [column] => {
                charge_rows(entries.len());
                let mut argument = [Datum::Null];
                targets.visit_rows(|accumulator, row, diff| {
                    column.load_datum(row, &mut argument[0]);
                    accumulator.update(&argument, diff);
                });
            }
            ref columns => {
                charge_rows(entries.len());
                let mut arguments = vec![Datum::Null; columns.len()];
                targets.visit_rows(|accumulator, row, diff| {
                    columns.iter().zip(&mut arguments).for_each(|(column, argument)| column.load_datum(row, argument));
                    accumulator.update(&arguments, diff);
                });
            }
        }
    }
}

/// Returns the coefficients and the scale of a column of integers or of 64-bit numerics.
fn get_decimals(column: &Column) -> Option<(&[i64], u8)> {
    match column.get_type() {
        ColumnType::Int => Some((column.as_fixed64()?, 0)),
        ColumnType::Numeric64(scale) => Some((column.as_fixed64()?, scale)),
        _ => None,
    }
}

/// One accumulator of the group of each update.
struct Targets<'a> {
    groups: &'a mut Groups,
    cell_index: usize,
    entries: &'a [EntryId],
    diffs: &'a [Diff],
    filter: Option<&'a Column>,
}

impl Targets<'_> {
    /// Calls `visit` with the accumulator, the index and the diff of each update that passes the filter.
    #[inline(always)]
    fn visit_rows(&mut self, mut visit: impl FnMut(&mut Accumulator, usize, Diff)) {
        for (row, (entry, diff)) in self.entries.iter().zip(self.diffs).enumerate() {
            if self.filter.is_none_or(|filter| filter.is_true(row)) {
                visit(self.groups.get_cells_mut(*entry)[self.cell_index].as_accumulator(), row, *diff);
            }
        }
    }
}
