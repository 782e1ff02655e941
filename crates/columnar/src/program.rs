//! Optimistic evaluation of the predicates and map expressions of an [`Mfp`], a column at a time.
//!
//! **Invariant:** a successful evaluation has the results of the row evaluator. Like that, it computes a mapped column
//! before the first predicate that reads it, for the rows that the earlier predicates have accepted.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tidemark_expr::{Mfp, ScalarExpr};
use tidemark_repr::WorkingSet;

use crate::expression::{ByteBudget, Expression};
use crate::{Column, Selection};

/// Bounds the depth of the recursion and the memory for intermediate results, of which each node has one column.
const MAX_NODE_COUNT: usize = 256;

#[derive(Debug)]
enum Instruction {
    /// Computes the column at this index.
    Map(usize, Expression),
    Filter(Expression),
}

/// The instructions that compute the projected columns of an [`Mfp`].
#[derive(Debug)]
pub(crate) struct ColumnProgram {
    input_columns: Vec<usize>,
    column_count: usize,
    instructions: Vec<Instruction>,
    projection: Vec<usize>,
    /// Set when the values were too large, because those of later rows would most likely be too.
    is_disabled: bool,
}

impl ColumnProgram {
    /// Returns `None` if `mfp` is volatile or too large.
    pub(crate) fn compile_mfp(mfp: &Mfp) -> Option<Self> {
        let (mut node_count, column_count) = (0, mfp.input_arity + mfp.expressions.len());
        mfp.list_scalars().for_each(|scalar| scalar.visit(&mut |_| node_count += 1));
        if node_count > MAX_NODE_COUNT || mfp.list_scalars().any(ScalarExpr::is_volatile) {
            return None;
        }
        let (mut instructions, mut mapped_columns) = (Vec::new(), BTreeSet::new());
        for predicate in mfp.predicates.iter().map(Some).chain([None]) {
            let columns = predicate.map_or_else(|| mfp.projection.iter().copied().collect(), ScalarExpr::list_columns);
            for &column in mfp.add_dependencies(columns).range(mfp.input_arity..) {
                if mapped_columns.insert(column) {
                    let scalar = mfp.expressions.get(column - mfp.input_arity)?;
                    instructions.push(Instruction::Map(column, Expression::compile_scalar(scalar)));
                }
            }
            instructions.extend(predicate.map(Expression::compile_scalar).map(Instruction::Filter));
        }
        let (input_columns, projection) = (Vec::from_iter(mfp.list_input_columns()), mfp.projection.clone());
        Some(Self { input_columns, column_count, instructions, projection, is_disabled: false })
    }

    pub(crate) fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_buffer(&self.input_columns);
        working_set.add_buffer(&self.projection);
        working_set.add_value(&self.instructions[..]);
        for Instruction::Map(_, expression) | Instruction::Filter(expression) in &self.instructions {
            expression.list_working_set(working_set);
        }
    }

    /// Removes the rejected ones from the strictly ascending `rows`, and appends the projected columns of the others to
    /// `output`. Returns `false`, and changes neither, if the rows need the row evaluator.
    pub(crate) fn try_evaluate_rows<'a>(
        &mut self,
        input: &[Column],
        rows: &mut Vec<u32>,
        output: impl Iterator<Item = &'a mut Column>,
    ) -> bool {
        let mut budget = ByteBudget::default();
        let result = if self.is_disabled { None } else { self.run_instructions(input, rows, &mut budget) };
        self.is_disabled |= budget.is_exhausted();
        let Some(columns) = result else { return false };
        for (column, index) in output.zip(&self.projection) {
            column.extend_from(&columns[*index], (0..rows.len()).into());
        }
        true
    }

    /// Returns the input and mapped columns of the accepted rows, and only then changes `rows` to those.
    fn run_instructions<'a>(
        &self,
        input: &'a [Column],
        rows: &mut Vec<u32>,
        budget: &mut ByteBudget,
    ) -> Option<Vec<Cow<'a, Column>>> {
        let mut columns = Vec::from_iter((0..self.column_count).map(|_| Cow::Owned(Column::default())));
        for &index in &self.input_columns {
            columns[index] = match input[index].len() == rows.len() {
                true => Cow::Borrowed(&input[index]),
                false => Cow::Owned(input[index].gather_rows(Selection::Indexes(rows))),
            };
        }
        let mut accepted_rows = Cow::Borrowed(&rows[..]);
        for instruction in &self.instructions {
            let all_rows = Selection::from(0..accepted_rows.len());
            match instruction {
                Instruction::Map(index, expression) => {
                    let values = expression.try_evaluate(&columns, all_rows, budget)?;
                    budget.charge_bytes(values.get_encoded_size())?;
                    columns[*index] = Cow::Owned(values.into_owned());
                }
                Instruction::Filter(predicate) => {
                    let truths = predicate.try_evaluate(&columns, all_rows, budget)?;
                    let positions =
                        Vec::from_iter(all_rows.iter().filter(|row| truths.is_true(*row)).map(|row| row as u32));
                    if positions.len() < all_rows.len() {
                        accepted_rows = positions.iter().map(|position| accepted_rows[*position as usize]).collect();
                        for column in columns.iter_mut().filter(|column| !column.is_empty()) {
                            *column = Cow::Owned(column.gather_rows(Selection::Indexes(&positions)));
                        }
                    }
                }
            }
        }
        budget.charge_bytes(self.projection.iter().map(|index| columns[*index].get_encoded_size()).sum())?;
        if let Cow::Owned(accepted_rows) = accepted_rows {
            *rows = accepted_rows;
        }
        Some(columns)
    }
}
