//! Optimistic evaluation of a scalar expression, one node at a time for all rows.
//!
//! **Invariant:** a result has the values of [`ScalarExpr::evaluate`]. Each node is evaluated for exactly the rows for
//! which that evaluates it. The first error ends the evaluation, and so do computed values whose total is far below the
//! limit for a single row. So it never has to choose a row's first error or to total a row's values.

use std::borrow::Cow;

use tidemark_expr::{Function, ScalarExpr};
use tidemark_repr::work::{Work, charge_rows, charge_work};
use tidemark_repr::{Arena, Datum, Row, SqlResult, WorkingSet};

use crate::arithmetic::Kernel;
use crate::column_type::Layout;
use crate::predicate::{NULL, Predicate, TRUE};
use crate::{Column, ColumnType, Selection};

/// The most bytes of variable-length values that the nodes of one evaluation may build or copy.
pub(crate) const MAX_COMPUTED_BYTES: usize = 4 << 20;

/// A compiled expression.
#[derive(Debug)]
pub(crate) enum Expression {
    Column(usize),
    Literal(Row),
    Predicate(Predicate),
    /// A predicate whose columns are the values of these operands.
    Comparison(Predicate, Box<[Expression; 2]>),
    Call(Kernel, Function, Vec<Expression>),
    /// The condition and the two branches.
    If(Box<[Expression; 3]>),
    Coalesce(Box<[Expression; 2]>),
    /// An expression without a kernel, and the columns that it reads.
    Scalar(ScalarExpr, Vec<usize>),
}

impl Expression {
    pub(crate) fn compile_scalar(scalar: &ScalarExpr) -> Self {
        if let Some(index) = scalar.as_column() {
            return Self::Column(index);
        }
        if let Some(predicate) = Predicate::compile_expression(scalar, usize::MAX) {
            return Self::Predicate(predicate);
        }
        match scalar {
            ScalarExpr::Literal(value) => Self::Literal(value.clone()),
            _ if let Some((comparison, left, right)) = scalar.as_comparison() => {
                let operands = Box::new([left, right].map(Self::compile_scalar));
                Self::Comparison(Predicate::CompareColumns(comparison, 0, 1), operands)
            }
            ScalarExpr::Call { function, arguments } if let Some(kernel) = Kernel::find_for_function(function) => {
                Self::Call(kernel, function.clone(), arguments.iter().map(Self::compile_scalar).collect())
            }
            ScalarExpr::If { condition, then, otherwise } => {
                Self::If(Box::new([&**condition, then, otherwise].map(Self::compile_scalar)))
            }
            ScalarExpr::Coalesce(operands) if let [first, second] = &operands[..] => {
                Self::Coalesce(Box::new([first, second].map(Self::compile_scalar)))
            }
            _ => Self::Scalar(scalar.clone(), Vec::from_iter(scalar.list_columns())),
        }
    }

    pub(crate) fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(self);
        let operands: &[Self] = match self {
            Self::Column(_) | Self::Literal(_) => &[],
            Self::Predicate(predicate) => return predicate.list_working_set(working_set),
            Self::Scalar(scalar, indexes) => {
                working_set.add_buffer(indexes);
                return scalar.list_working_set(working_set);
            }
            Self::Comparison(_, operands) | Self::Coalesce(operands) => &operands[..],
            Self::Call(.., operands) => operands,
            Self::If(operands) => &operands[..],
        };
        operands.iter().for_each(|operand| operand.list_working_set(working_set));
    }

    /// Returns the value for each of the `rows` of `columns`, or `None` if they need the row evaluator.
    pub(crate) fn try_evaluate<'a>(
        &self,
        columns: &'a [Cow<'_, Column>],
        rows: Selection<'_>,
        budget: &mut ByteBudget,
    ) -> Option<Cow<'a, Column>> {
        charge_work(rows.len() as Work);
        Some(Cow::Owned(match self {
            _ if rows.is_empty() => Column::default(),
            // The rows ascend strictly, so these are all of them.
            Self::Column(index) if columns[*index].len() == rows.len() => return Some(Cow::Borrowed(&columns[*index])),
            Self::Column(index) => {
                let values = columns[*index].gather_rows(rows);
                budget.charge_bytes(values.get_encoded_size()).map(|()| values)?
            }
            Self::Literal(value) => match ColumnType::split_datum(value.get_datum(0)) {
                (column_type, bits) if column_type.get_layout() == Layout::Fixed64 => {
                    Column::from_words(column_type, vec![bits as i64; rows.len()])
                }
                _ => {
                    budget.charge_bytes(value.as_bytes().len() * rows.len())?;
                    Column::from_iter(value.iter()).gather_rows(Selection::Indexes(&vec![0; rows.len()]))
                }
            },
            Self::Predicate(predicate) => evaluate_predicate(predicate, columns, rows),
            Self::Comparison(predicate, operands) => {
                let [left, right] = &**operands;
                let operands = [left.try_evaluate(columns, rows, budget)?, right.try_evaluate(columns, rows, budget)?];
                evaluate_predicate(predicate, &operands, (0..rows.len()).into())
            }
            Self::Call(kernel, function, arguments) => {
                evaluate_call(*kernel, function, arguments, columns, rows, budget)?
            }
            Self::If(operands) => {
                let [condition, then, otherwise] = &**operands;
                let condition = condition.try_evaluate(columns, rows, budget)?;
                let branches = Branches::split_rows(rows, |position| condition.is_true(position));
                let then = then.try_evaluate(columns, Selection::Indexes(&branches.rows[0]), budget)?;
                let otherwise = otherwise.try_evaluate(columns, Selection::Indexes(&branches.rows[1]), budget)?;
                return Some(branches.merge_values(then, otherwise));
            }
            Self::Coalesce(operands) => {
                let values = operands[0].try_evaluate(columns, rows, budget)?;
                if !values.has_nulls() {
                    return Some(values);
                }
                let branches = Branches::split_rows(rows, |position| !values.is_null(position));
                let defaults = operands[1].try_evaluate(columns, Selection::Indexes(&branches.rows[1]), budget)?;
                let positions = Vec::from_iter((0..rows.len() as u32).filter(|row| !values.is_null(*row as usize)));
                budget.charge_bytes(values.get_encoded_size())?;
                return Some(
                    branches.merge_values(Cow::Owned(values.gather_rows(Selection::Indexes(&positions))), defaults),
                );
            }
            Self::Scalar(scalar, indexes) => evaluate_scalar(scalar, indexes, columns, rows, budget)?,
        }))
    }
}

/// The size of the values that one evaluation has built or copied.
#[derive(Default)]
pub(crate) struct ByteBudget(usize);

impl ByteBudget {
    /// Returns `None` if that exhausts the budget.
    #[inline]
    pub(crate) fn charge_bytes(&mut self, byte_count: usize) -> Option<()> {
        self.0 += byte_count;
        (!self.is_exhausted()).then_some(())
    }

    #[inline]
    pub(crate) fn is_exhausted(&self) -> bool {
        self.0 > MAX_COMPUTED_BYTES
    }
}

/// The rows of each of two branches.
struct Branches {
    rows: [Vec<u32>; 2],
    /// The index of each row's result in the concatenated results of the branches.
    result_indexes: Vec<u32>,
}

impl Branches {
    /// It has no jump that depends on `is_first`, because that would be mispredicted.
    fn split_rows(rows: Selection<'_>, is_first: impl Fn(usize) -> bool) -> Self {
        let first_count = (0..rows.len()).filter(|position| is_first(*position)).count();
        let (mut ordered_rows, mut next_indexes) = (vec![0; rows.len()], (0, first_count));
        let result_indexes = Vec::from_iter((0..rows.len()).map(|position| {
            let is_first = is_first(position);
            let index = std::hint::select_unpredictable(is_first, next_indexes.0, next_indexes.1);
            next_indexes = (next_indexes.0 + usize::from(is_first), next_indexes.1 + usize::from(!is_first));
            ordered_rows[index] = rows.get_row(position) as u32;
            index as u32
        }));
        let second_rows = ordered_rows.split_off(first_count);
        Self { rows: [ordered_rows, second_rows], result_indexes }
    }

    fn merge_values<'a>(&self, first: Cow<'a, Column>, second: Cow<'a, Column>) -> Cow<'a, Column> {
        if first.is_empty() || second.is_empty() {
            return if first.is_empty() { second } else { first };
        }
        let mut values = first.into_owned();
        values.extend_from(&second, (0..second.len()).into());
        Cow::Owned(values.gather_rows(Selection::Indexes(&self.result_indexes)))
    }
}

fn evaluate_predicate(predicate: &Predicate, columns: &[Cow<'_, Column>], rows: Selection<'_>) -> Column {
    let mut truths = Vec::with_capacity(rows.len());
    predicate.evaluate_rows(columns, rows, &mut truths);
    let mut result =
        Column::from_words(ColumnType::Bool, truths.iter().map(|truth| i64::from(*truth == TRUE)).collect());
    (0..truths.len()).filter(|row| truths[*row] == NULL).for_each(|row| result.nulls.insert(row));
    result
}

fn evaluate_call(
    kernel: Kernel,
    function: &Function,
    arguments: &[Expression],
    columns: &[Cow<'_, Column>],
    rows: Selection<'_>,
    budget: &mut ByteBudget,
) -> Option<Column> {
    let first = arguments.first()?.try_evaluate(columns, rows, budget)?;
    match arguments {
        [_] => apply_function(kernel, function, &[&first], budget),
        [_, second] => {
            apply_function(kernel, function, &[&first, &*second.try_evaluate(columns, rows, budget)?], budget)
        }
        _ => None,
    }
}

#[inline(never)]
fn apply_function(
    kernel: Kernel,
    function: &Function,
    operands: &[&Column],
    budget: &mut ByteBudget,
) -> Option<Column> {
    kernel.try_apply(operands).or_else(|| {
        let (arena, mut datums) = (Arena::new(), [Datum::Null; 2]);
        collect_values(operands[0].len(), &arena, budget, |row| {
            operands.iter().zip(&mut datums).for_each(|(operand, datum)| operand.load_datum(row, datum));
            function.apply(&datums[..operands.len()], &arena)
        })
    })
}

#[inline(never)]
fn evaluate_scalar(
    scalar: &ScalarExpr,
    indexes: &[usize],
    columns: &[Cow<'_, Column>],
    rows: Selection<'_>,
    budget: &mut ByteBudget,
) -> Option<Column> {
    let (arena, mut datums) = (Arena::new(), vec![Datum::Null; indexes.last().map_or(0, |index| index + 1)]);
    collect_values(rows.len(), &arena, budget, |position| {
        charge_rows(1);
        indexes.iter().for_each(|index| columns[*index].load_datum(rows.get_row(position), &mut datums[*index]));
        scalar.evaluate(&datums, &arena)
    })
}

#[inline(always)]
fn collect_values<'a>(
    row_count: usize,
    arena: &'a Arena,
    budget: &mut ByteBudget,
    mut compute_value: impl FnMut(usize) -> SqlResult<Datum<'a>>,
) -> Option<Column> {
    let mut values = Column::default();
    values.reserve_rows(row_count);
    for position in 0..row_count {
        let previous_bytes = values.get_encoded_size();
        arena.start_row();
        values.push(compute_value(position).ok()?);
        budget.charge_bytes(arena.get_row_bytes() + values.get_encoded_size() - previous_bytes)?;
    }
    Some(values)
}
