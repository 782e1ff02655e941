//! Optimistic evaluation of map expressions that consist of function calls, one call at a time for all rows.
//!
//! **Invariant:** a successful evaluation has the results of the row evaluator. Both apply the same functions to the same
//! arguments. This one gives up as soon as a call fails or builds a variable-length value, so it never has to choose a
//! row's first error or to total its computed values.

use tidemark_expr::{Function, Mfp, ScalarExpr};
use tidemark_repr::{Arena, Datum, Row};

use crate::{Column, ColumnType, Selection};

const MAX_ARGUMENT_COUNT: usize = 3;
/// Bounds the memory for intermediate results, of which each call has one column.
const MAX_CALL_COUNT: usize = 64;

#[derive(Clone, Debug)]
enum Operand {
    Input(usize),
    /// The result of the call at this index.
    Result(usize),
    Literal(Row),
}

/// The calls that compute the projected columns of an [`Mfp`], each after those of its arguments.
#[derive(Debug, Default)]
pub(crate) struct CallProgram {
    calls: Vec<(Function, Vec<Operand>)>,
    /// The index of the call for each projected column.
    projection: Vec<usize>,
    results: Vec<Column>,
    /// Set by the first variable-length value, because later rows would most likely have them too.
    is_disabled: bool,
}

impl CallProgram {
    /// Returns `None` unless `mfp` has no predicates, and projects only calls of deterministic functions and casts.
    pub(crate) fn compile_mfp(mfp: &Mfp) -> Option<Self> {
        let mut program = Self::default();
        let mut columns = Vec::from_iter((0..mfp.input_arity).map(|index| Some(Operand::Input(index))));
        let mut is_needed = vec![false; mfp.input_arity + mfp.expressions.len()];
        mfp.projection.iter().try_for_each(|index| is_needed.get_mut(*index).map(|flag| *flag = true))?;
        for (index, expression) in mfp.expressions.iter().enumerate().rev() {
            if is_needed[mfp.input_arity + index] {
                expression
                    .list_columns()
                    .iter()
                    .try_for_each(|index| is_needed.get_mut(*index).map(|flag| *flag = true))?;
            }
        }
        for (expression, is_needed) in mfp.expressions.iter().zip(&is_needed[mfp.input_arity..]) {
            columns.push(if *is_needed { Some(program.compile_expression(expression, &columns)?) } else { None });
        }
        for index in &mfp.projection {
            let Some(Operand::Result(call_index)) = columns[*index] else { return None };
            program.projection.push(call_index);
        }
        program.results.resize_with(program.calls.len(), Column::default);
        (mfp.predicates.is_empty() && program.calls.len() <= MAX_CALL_COUNT).then_some(program)
    }

    fn compile_expression(&mut self, expression: &ScalarExpr, columns: &[Option<Operand>]) -> Option<Operand> {
        match expression {
            ScalarExpr::Column(index) => columns.get(*index)?.clone(),
            ScalarExpr::Literal(value) => Some(Operand::Literal(value.clone())),
            ScalarExpr::Call { function: function @ (Function::Builtin(_) | Function::Cast(_)), arguments }
                if !function.is_volatile() && arguments.len() <= MAX_ARGUMENT_COUNT =>
            {
                let operands = arguments.iter().map(|argument| self.compile_expression(argument, columns));
                let operands = operands.collect::<Option<_>>()?;
                self.calls.push((function.clone(), operands));
                Some(Operand::Result(self.calls.len() - 1))
            }
            _ => None,
        }
    }

    /// Appends the projected columns of the selected rows to `output`. Returns `false`, and appends nothing, if the rows
    /// need the row evaluator.
    pub(crate) fn try_evaluate_rows<'a>(
        &mut self,
        input: &[Column],
        rows: &[u32],
        output: impl Iterator<Item = &'a mut Column>,
    ) -> bool {
        if self.is_disabled || !(0..self.calls.len()).all(|index| self.try_evaluate_call(index, input, rows)) {
            return false;
        }
        for (column, call_index) in output.zip(&self.projection) {
            column.extend_from(&self.results[*call_index], Selection::from(0..rows.len()));
        }
        true
    }

    fn try_evaluate_call(&mut self, call_index: usize, input: &[Column], rows: &[u32]) -> bool {
        let (function, operands) = &self.calls[call_index];
        let (earlier_results, later_results) = self.results.split_at_mut(call_index);
        let (result, arena, mut storage) = (&mut later_results[0], Arena::new(), [Datum::Null; MAX_ARGUMENT_COUNT]);
        let arguments = &mut storage[..operands.len()];
        for (argument, operand) in arguments.iter_mut().zip(operands) {
            if let Operand::Literal(value) = operand {
                value.iter().decode_into(argument);
            }
        }
        result.clear();
        for (position, row) in rows.iter().enumerate() {
            for (argument, operand) in arguments.iter_mut().zip(operands) {
                match operand {
                    Operand::Input(index) => input[*index].load_datum(*row as usize, argument),
                    Operand::Result(index) => earlier_results[*index].load_datum(position, argument),
                    Operand::Literal(_) => {}
                }
            }
            let Ok(datum) = function.apply(arguments, &arena) else { return false };
            if arena.get_row_bytes() > 0 || ColumnType::split_datum(datum).0 == ColumnType::Encoded {
                self.is_disabled = true;
                return false;
            }
            result.push(datum);
        }
        true
    }
}
