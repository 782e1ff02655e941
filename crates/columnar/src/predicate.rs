//! Kernels for the predicates that cannot fail: comparisons of input columns and literals, and logic over them.
//!
//! A truth value is a byte with FALSE < NULL < TRUE, so `AND` is the minimum, `OR` the maximum and `NOT` a subtraction.

use std::borrow::Borrow;

use tidemark_expr::{Comparison, Function, ScalarExpr};
use tidemark_repr::work::{COMPARISON_WORK, Work, charge_work};
use tidemark_repr::{Datum, Row, WorkingSet};

use crate::{Column, ColumnType, Selection};

const FALSE: u8 = 0;
pub(crate) const NULL: u8 = 1;
pub(crate) const TRUE: u8 = 2;

/// A predicate that is evaluated a column at a time. Each `usize` is the index of an input column.
#[derive(Debug)]
pub(crate) enum Predicate {
    Column(usize),
    IsNull(usize),
    CompareLiteral(Comparison, usize, Row),
    CompareColumns(Comparison, usize, usize),
    /// `NOT`, `IS TRUE` or `IS FALSE`, as the result for each truth value of the operand.
    Unary([u8; 3], Box<Predicate>),
    And(Vec<Predicate>),
    Or(Vec<Predicate>),
}

impl Predicate {
    /// Returns `None` unless every node of `expression` has a kernel, and every column is below `input_arity`.
    pub(crate) fn compile_expression(expression: &ScalarExpr, input_arity: usize) -> Option<Self> {
        let get_input = |operand: &ScalarExpr| operand.as_column().filter(|column| *column < input_arity);
        let compile_operand = |operand| Self::compile_expression(operand, input_arity);
        let compile_unary = |results, operand| Some(Self::Unary(results, Box::new(compile_operand(operand)?)));
        let compile_comparison = |function: &Function, left: &ScalarExpr, right: &ScalarExpr| {
            let Function::Compare(comparison) = *function else { return None };
            Some(match (left, right) {
                (_, ScalarExpr::Literal(value)) => Self::CompareLiteral(comparison, get_input(left)?, value.clone()),
                (ScalarExpr::Literal(value), _) => {
                    Self::CompareLiteral(comparison.commute(), get_input(right)?, value.clone())
                }
                _ => Self::CompareColumns(comparison, get_input(left)?, get_input(right)?),
            })
        };
        match expression {
            ScalarExpr::And(operands) => operands.iter().map(compile_operand).collect::<Option<_>>().map(Self::And),
            ScalarExpr::Or(operands) => operands.iter().map(compile_operand).collect::<Option<_>>().map(Self::Or),
            ScalarExpr::Call { function, arguments } => match (function, &arguments[..]) {
                (Function::IsNull, [operand]) => get_input(operand).map(Self::IsNull),
                (Function::Not, [operand]) => compile_unary([TRUE, NULL, FALSE], operand),
                (Function::IsTrue, [operand]) => compile_unary([FALSE, FALSE, TRUE], operand),
                (Function::IsFalse, [operand]) => compile_unary([TRUE, FALSE, FALSE], operand),
                (
                    Function::Any(operator) | Function::All(operator),
                    [value, ScalarExpr::Call { function: Function::MakeArray, arguments: elements }],
                ) => {
                    // The value is evaluated, and can fail, even if the list is empty.
                    get_input(value)?;
                    let operands = elements.iter().map(|element| compile_comparison(operator, value, element));
                    let connective = if matches!(function, Function::Any(_)) { Self::Or } else { Self::And };
                    operands.collect::<Option<_>>().map(connective)
                }
                (_, [left, right]) => compile_comparison(function, left, right),
                _ => None,
            },
            _ => get_input(expression).map(Self::Column),
        }
    }

    pub(crate) fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(self);
        match self {
            Self::Unary(_, operand) => operand.list_working_set(working_set),
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().for_each(|operand| operand.list_working_set(working_set))
            }
            _ => {}
        }
    }

    /// Appends the truth value of each selected row to `stack`, whose end also holds the values of operands meanwhile.
    pub(crate) fn evaluate_rows(&self, columns: &[impl Borrow<Column>], selection: Selection<'_>, stack: &mut Vec<u8>) {
        charge_work(COMPARISON_WORK * selection.len() as Work);
        let (start, rows) = (stack.len(), selection.iter());
        match self {
            Self::Column(index) => stack.extend(rows.map(|row| convert_datum(columns[*index].borrow().get_datum(row)))),
            Self::IsNull(index) => stack.extend(rows.map(|row| convert_bool(columns[*index].borrow().is_null(row)))),
            Self::CompareLiteral(comparison, index, literal) => {
                compare_literal(*comparison, columns[*index].borrow(), literal, selection, stack);
                columns[*index].borrow().nulls.visit_selected(selection, |position| stack[start + position] = NULL);
            }
            Self::CompareColumns(comparison, left, right) => {
                compare_columns(*comparison, columns[*left].borrow(), columns[*right].borrow(), selection, stack);
                for index in [left, right] {
                    columns[*index].borrow().nulls.visit_selected(selection, |position| stack[start + position] = NULL);
                }
            }
            Self::Unary(results, operand) => {
                operand.evaluate_rows(columns, selection, stack);
                stack[start..].iter_mut().for_each(|truth| *truth = results[usize::from(*truth)]);
            }
            Self::And(operands) => fold_operands(operands, TRUE, u8::min, columns, selection, stack),
            Self::Or(operands) => fold_operands(operands, FALSE, u8::max, columns, selection, stack),
        }
    }
}

fn fold_operands(
    operands: &[Predicate],
    identity: u8,
    combine: impl Fn(u8, u8) -> u8,
    columns: &[impl Borrow<Column>],
    selection: Selection<'_>,
    stack: &mut Vec<u8>,
) {
    let (start, end) = (stack.len(), stack.len() + selection.len());
    stack.resize(end, identity);
    for operand in operands {
        operand.evaluate_rows(columns, selection, stack);
        let (results, truths) = stack[start..].split_at_mut(selection.len());
        results.iter_mut().zip(truths).for_each(|(result, truth)| *result = combine(*result, *truth));
        stack.truncate(end);
    }
}

#[inline(always)]
fn convert_bool(value: bool) -> u8 {
    u8::from(value) * TRUE
}

#[inline(always)]
fn convert_datum(datum: Datum<'_>) -> u8 {
    datum.as_bool().map_or(NULL, convert_bool)
}

/// Returns the word that is SQL-equal to `literal` in a column of `column_type`, if that type has the order of integers.
#[inline]
fn convert_literal(literal: Datum<'_>, column_type: ColumnType) -> Option<i64> {
    match (ColumnType::split_datum(literal), column_type) {
        ((ColumnType::Numeric64(literal_scale), bits), ColumnType::Numeric64(scale)) => {
            10i64.checked_pow(scale.checked_sub(literal_scale)?.into())?.checked_mul(bits as i64)
        }
        ((literal_type, bits), _) => {
            (literal_type == column_type && column_type.has_integer_order()).then_some(bits as i64)
        }
    }
}

/// Appends one truth value per row. The caller overwrites those of the rows in the bitmap of NULLs.
fn compare_literal(
    comparison: Comparison,
    column: &Column,
    literal: &Row,
    selection: Selection<'_>,
    output: &mut Vec<u8>,
) {
    let datum = literal.get_datum(0);
    let Some(bound) = convert_literal(datum, column.get_type()) else {
        let mut value = Datum::Null;
        let is_text_equality = matches!(comparison, Comparison::Eq | Comparison::NotEq)
            && matches!((datum, column.get_type()), (Datum::Text(_), ColumnType::Encoded));
        return output.extend(selection.iter().map(|row| {
            if is_text_equality && column.get_encoded(row).iter().is_next_text() {
                return convert_bool((*column.get_encoded(row) == **literal) == (comparison == Comparison::Eq));
            }
            column.load_datum(row, &mut value);
            convert_datum(comparison.apply(&value, &datum))
        }));
    };
    let words = &column.words;
    match comparison {
        Comparison::Eq => selection.map_values(words, output, |word| convert_bool(word == bound)),
        Comparison::NotEq => selection.map_values(words, output, |word| convert_bool(word != bound)),
        Comparison::Lt => selection.map_values(words, output, |word| convert_bool(word < bound)),
        Comparison::LtEq => selection.map_values(words, output, |word| convert_bool(word <= bound)),
        Comparison::Gt => selection.map_values(words, output, |word| convert_bool(word > bound)),
        Comparison::GtEq => selection.map_values(words, output, |word| convert_bool(word >= bound)),
    }
}

/// Appends one truth value per row. The caller overwrites those of the rows in either bitmap of NULLs.
fn compare_columns(
    comparison: Comparison,
    left: &Column,
    right: &Column,
    selection: Selection<'_>,
    output: &mut Vec<u8>,
) {
    let rows = selection.iter();
    if left.get_type() == right.get_type() && left.get_type().has_integer_order() {
        output.extend(rows.map(|row| convert_bool(comparison.accepts(left.words[row].cmp(&right.words[row])))));
    } else {
        output.extend(rows.map(|row| convert_datum(comparison.apply(&left.get_datum(row), &right.get_datum(row)))));
    }
}
