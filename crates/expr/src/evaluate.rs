//! Evaluation of scalar expressions. It allocates only for variable-length results.

use smallvec::SmallVec;
use tidemark_repr::short_bytes::are_bytes_equal;
use tidemark_repr::work::{COMPARISON_WORK, charge_work};
use tidemark_repr::{Arena, Datum, SqlError, SqlResult, SqlState};

use crate::{Comparison, Function, ScalarExpr};

impl ScalarExpr {
    /// Evaluates the expression on a row's `columns`.
    #[inline]
    pub fn evaluate<'a>(&'a self, columns: &[Datum<'a>], arena: &'a Arena) -> SqlResult<Datum<'a>> {
        self.evaluate_with_parameters(columns, &[], arena)
    }

    /// Returns whether the expression is TRUE for a row's `columns`.
    #[inline]
    pub fn evaluate_predicate<'a>(&'a self, columns: &[Datum<'a>], arena: &'a Arena) -> SqlResult<bool> {
        Scope { columns, parameters: &[], arena }.evaluate_predicate(self)
    }

    /// Evaluates an expression that still refers to `parameters`, without copying it.
    #[inline]
    pub fn evaluate_with_parameters<'a>(
        &'a self,
        columns: &[Datum<'a>],
        parameters: &[Datum<'a>],
        arena: &'a Arena,
    ) -> SqlResult<Datum<'a>> {
        Scope { columns, parameters, arena }.evaluate(self)
    }
}

pub(crate) fn get_parameter<'a>(parameters: &[Datum<'a>], index: usize) -> SqlResult<Datum<'a>> {
    parameters.get(index).copied().ok_or_else(|| {
        let message = format!("there is no parameter ${}", index + 1);
        SqlError::new(SqlState::UNDEFINED_PARAMETER, message)
    })
}

struct Scope<'a, 's> {
    columns: &'s [Datum<'a>],
    parameters: &'s [Datum<'a>],
    arena: &'a Arena,
}

impl<'a> Scope<'a, '_> {
    /// Reads a column without a function call, because columns are the most frequent operands.
    #[inline(always)]
    fn evaluate(&self, expression: &'a ScalarExpr) -> SqlResult<Datum<'a>> {
        if let ScalarExpr::Column(index) = expression
            && let Some(datum) = self.columns.get(*index)
        {
            return Ok(*datum);
        }
        if let ScalarExpr::Literal(row) = expression {
            return Ok(row.iter().next().unwrap_or_default());
        }
        self.evaluate_compound(expression)
    }

    /// Like `evaluate`, but decodes a literal directly into `target`, which must be NULL.
    #[inline(always)]
    fn evaluate_into(&self, expression: &'a ScalarExpr, target: &mut Datum<'a>) -> SqlResult<()> {
        match expression {
            ScalarExpr::Column(index) if *index < self.columns.len() => *target = self.columns[*index],
            ScalarExpr::Literal(row) => row.iter().decode_into(target),
            _ => *target = self.evaluate_compound(expression)?,
        }
        Ok(())
    }

    /// Returns the column that `expression` is, or else `storage` with its value.
    #[inline(always)]
    fn borrow_operand<'o>(
        &'o self,
        expression: &'a ScalarExpr,
        storage: &'o mut Datum<'a>,
    ) -> SqlResult<&'o Datum<'a>> {
        match expression {
            ScalarExpr::Column(index) if *index < self.columns.len() => Ok(&self.columns[*index]),
            _ => self.evaluate_into(expression, storage).map(|()| &*storage),
        }
    }

    /// Most predicates are comparisons, which this evaluates without copying a datum.
    fn evaluate_predicate(&self, predicate: &'a ScalarExpr) -> SqlResult<bool> {
        let Some((comparison, left, right)) = predicate.as_comparison() else {
            return Ok(self.evaluate_operand(predicate)?.is_true());
        };
        let [left_storage, right_storage] = &mut [Datum::Null; 2];
        let operands = (self.borrow_operand(left, left_storage)?, self.borrow_operand(right, right_storage)?);
        Ok(match (comparison, operands) {
            (Comparison::Eq | Comparison::NotEq, (Datum::Text(left), Datum::Text(right))) => {
                are_bytes_equal(left.as_bytes(), right.as_bytes()) == (comparison == Comparison::Eq)
            }
            (_, (left, right)) => comparison.apply(left, right).is_true(),
        })
    }

    fn evaluate_compound(&self, expression: &'a ScalarExpr) -> SqlResult<Datum<'a>> {
        match expression {
            ScalarExpr::Call { function, arguments } => match arguments.as_slice() {
                [operand] => {
                    function.apply(std::slice::from_ref(self.borrow_operand(operand, &mut Datum::Null)?), self.arena)
                }
                [value, _] if let Some(elements) = expression.get_quantified_list() => {
                    self.evaluate_quantified_list(function, value, elements)
                }
                [left, right] => {
                    let mut operands = [Datum::Null; 2];
                    self.evaluate_into(left, &mut operands[0])?;
                    self.evaluate_into(right, &mut operands[1])?;
                    match function {
                        Function::Compare(comparison) => Ok(comparison.apply(&operands[0], &operands[1])),
                        Function::Builtin(builtin) => builtin.apply(&operands, self.arena),
                        _ => function.apply(&operands, self.arena),
                    }
                }
                _ => self.evaluate_call(function, arguments),
            },
            ScalarExpr::If { condition, then, otherwise } => {
                let is_true = self.evaluate_predicate(condition)?;
                self.evaluate_operand(if is_true { then } else { otherwise })
            }
            ScalarExpr::And(operands) => self.evaluate_connective(operands, false),
            ScalarExpr::Or(operands) => self.evaluate_connective(operands, true),
            ScalarExpr::Coalesce(operands) => {
                let mut results = operands.iter().map(|operand| self.evaluate_operand(operand));
                results.find(|result| !matches!(result, Ok(Datum::Null))).unwrap_or(Ok(Datum::Null))
            }
            ScalarExpr::TrueOnError(predicate) => self.evaluate_operand(predicate).or(Ok(Datum::Bool(true))),
            ScalarExpr::Parameter(index) => get_parameter(self.parameters, *index),
            ScalarExpr::Error(error) => Err(error.clone()),
            _ => Err(self.report_unbound(expression)),
        }
    }

    /// The out-of-line form of `evaluate`, which keeps the frame of `evaluate_compound` small.
    #[inline(never)]
    fn evaluate_operand(&self, expression: &'a ScalarExpr) -> SqlResult<Datum<'a>> {
        self.evaluate(expression)
    }

    #[cold]
    fn report_unbound(&self, expression: &ScalarExpr) -> SqlError {
        let column_count = self.columns.len();
        SqlError::internal(format!("{expression} has no value in a row of {column_count} columns"))
    }

    #[inline(never)]
    fn evaluate_call(&self, function: &Function, arguments: &'a [ScalarExpr]) -> SqlResult<Datum<'a>> {
        let mut operands = SmallVec::<[Datum<'a>; 4]>::new();
        for argument in arguments {
            operands.push(self.evaluate(argument)?);
        }
        function.apply(&operands, self.arena)
    }

    /// Builds no array, so that the size of the list cannot make the comparison fail.
    #[inline(never)]
    fn evaluate_quantified_list(
        &self,
        function: &Function,
        value: &'a ScalarExpr,
        elements: &'a [ScalarExpr],
    ) -> SqlResult<Datum<'a>> {
        let value = self.evaluate(value)?;
        charge_work(COMPARISON_WORK * elements.len() as u64);
        let elements: SqlResult<SmallVec<[Datum<'a>; 4]>> =
            elements.iter().map(|element| self.evaluate(element)).collect();
        function.apply_quantified(value, elements?.into_iter(), self.arena)
    }

    #[inline(never)]
    fn evaluate_connective(&self, operands: &'a [ScalarExpr], absorbing: bool) -> SqlResult<Datum<'a>> {
        charge_work(COMPARISON_WORK * operands.len() as u64);
        let mut result = Ok(Datum::Bool(!absorbing));
        for operand in operands {
            match self.evaluate(operand) {
                Ok(Datum::Bool(value)) if value == absorbing => return Ok(Datum::Bool(value)),
                Ok(Datum::Bool(_)) => {}
                null_or_error if result.is_ok() => result = null_or_error,
                _ => {}
            }
        }
        result
    }
}
