//! Kernels for arithmetic and casts on columns of 64-bit integers and numerics.
//!
//! **Invariant:** a result equals that of [`Function::apply`] for each row. A kernel gives no result if any row leaves
//! its 64 bits or its type's range, so it has no errors of its own.

use tidemark_expr::{Cast, Function};
use tidemark_repr::{Numeric, ScalarType};

use crate::{Column, ColumnType};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

/// The typed form of a function.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Kernel {
    /// The operands and the result have this many bits.
    Integer(Operation, u32),
    Numeric(Operation),
    /// A cast that keeps the words of a column of the first type.
    Relabel(ColumnType, ColumnType),
}

impl Kernel {
    pub(crate) fn find_for_function(function: &Function) -> Option<Self> {
        match function {
            Function::Cast(Cast { to: ScalarType::Numeric(None), .. }) => {
                Some(Self::Relabel(ColumnType::Int, ColumnType::Numeric64(0)))
            }
            Function::Cast(Cast { to: ScalarType::Int8, .. }) => {
                Some(Self::Relabel(ColumnType::Numeric64(0), ColumnType::Int))
            }
            Function::Builtin(builtin) => {
                let operation = match builtin.get_name() {
                    "+" => Operation::Add,
                    "-" => Operation::Subtract,
                    "*" => Operation::Multiply,
                    "/" => Operation::Divide,
                    "%" | "mod" => Operation::Remainder,
                    _ => return None,
                };
                match builtin.list_argument_types()[..] {
                    [ScalarType::Int2, ScalarType::Int2] => Some(Self::Integer(operation, i16::BITS)),
                    [ScalarType::Int4, ScalarType::Int4] => Some(Self::Integer(operation, i32::BITS)),
                    [ScalarType::Int8, ScalarType::Int8] => Some(Self::Integer(operation, i64::BITS)),
                    [ScalarType::Numeric(_), ScalarType::Numeric(_)] => Some(Self::Numeric(operation)),
                    _ => None,
                }
            }
            _ => None,
        }
    }

    /// Returns the result for each row of `operands`, or `None` if some row needs the function itself.
    pub(crate) fn try_apply(self, operands: &[&Column]) -> Option<Column> {
        let (left, right) = (*operands.first()?, *operands.last()?);
        let (result_type, words) = match (self, left.get_type(), right.get_type()) {
            (Self::Relabel(source_type, result_type), actual_type, _) if actual_type == source_type => {
                (result_type, left.words.clone())
            }
            (Self::Integer(operation, bit_count), ColumnType::Int, ColumnType::Int) => {
                let (words, shift) = (combine_integers(operation, &left.words, &right.words)?, i64::BITS - bit_count);
                words.iter().all(|word| word << shift >> shift == *word).then_some((ColumnType::Int, words))?
            }
            (Self::Numeric(operation), ColumnType::Numeric64(left_scale), ColumnType::Numeric64(right_scale)) => {
                let (scale, words) =
                    combine_decimals(operation, (&left.words, left_scale), (&right.words, right_scale))?;
                Numeric::from_parts(1, scale).map(|_| (ColumnType::Numeric64(scale), words))?
            }
            _ => return None,
        };
        let mut result = Column::from_words(result_type, words);
        for operand in operands {
            operand.nulls.visit_selected((0..operand.len()).into(), |row| {
                result.nulls.insert(row);
                result.words[row] = 0;
            });
        }
        Some(result)
    }
}

#[inline(always)]
fn combine_words(left: &[i64], right: &[i64], combine: impl Fn(i64, i64) -> Option<i64>) -> Option<Vec<i64>> {
    let mut words = left.to_vec();
    for (word, right) in words.iter_mut().zip(right) {
        *word = combine(*word, *right)?;
    }
    Some(words)
}

fn combine_integers(operation: Operation, left: &[i64], right: &[i64]) -> Option<Vec<i64>> {
    match operation {
        Operation::Add => combine_words(left, right, i64::checked_add),
        Operation::Subtract => combine_words(left, right, i64::checked_sub),
        Operation::Multiply => combine_words(left, right, i64::checked_mul),
        Operation::Divide => combine_words(left, right, i64::checked_div),
        Operation::Remainder => combine_words(left, right, i64::checked_rem),
    }
}

/// Returns the scale and the coefficients of the results.
fn combine_decimals(
    operation: Operation,
    (left, left_scale): (&[i64], u8),
    (right, right_scale): (&[i64], u8),
) -> Option<(u8, Vec<i64>)> {
    let sign = match operation {
        Operation::Add => 1,
        Operation::Subtract => -1,
        Operation::Multiply => {
            return left_scale.checked_add(right_scale).zip(combine_integers(operation, left, right));
        }
        Operation::Divide | Operation::Remainder => return None,
    };
    let scale = left_scale.max(right_scale);
    let left_factor = 10i64.checked_pow((scale - left_scale).into())?;
    let right_factor = sign * 10i64.checked_pow((scale - right_scale).into())?;
    let add_aligned =
        |left: i64, right: i64| left.checked_mul(left_factor)?.checked_add(right.checked_mul(right_factor)?);
    Some((scale, combine_words(left, right, add_aligned)?))
}
