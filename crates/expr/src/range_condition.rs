//! The inequalities by which a join can search the rows of a key.

use crate::{Comparison, Function, ScalarExpr};

/// A predicate which says that a value of one side of a join is below one of the other side. Side 0 is the left input.
#[derive(Clone, Debug)]
pub struct RangeCondition {
    /// The compared value of each side, over the columns of that side alone.
    pub bounds: [ScalarExpr; 2],
    /// The side with the lower value.
    pub low_side: usize,
    /// Whether equal values fail the condition.
    pub is_strict: bool,
    /// For each side, whether its NULL passes, as in `valid_to IS NULL OR at < valid_to`.
    pub accepts_null: [bool; 2],
}

/// Returns the only side whose columns `expression` reads. The columns from `left_arity` on belong to side 1.
pub fn find_side(expression: &ScalarExpr, left_arity: usize) -> Option<usize> {
    let columns = expression.list_columns();
    let [first, last] = [columns.first()?, columns.last()?].map(|column| usize::from(*column >= left_arity));
    (first == last).then_some(first)
}

/// Returns `predicate` as a comparison of a left value with a right one, each over the columns of its side alone.
pub fn split_comparison(predicate: &ScalarExpr, left_arity: usize) -> Option<(Comparison, [ScalarExpr; 2])> {
    let (comparison, first, second) = predicate.as_comparison()?;
    let (comparison, left, mut right) = match (find_side(first, left_arity)?, find_side(second, left_arity)?) {
        (0, 1) => (comparison, first.clone(), second.clone()),
        (1, 0) => (comparison.commute(), second.clone(), first.clone()),
        _ => return None,
    };
    right.map_columns(|column| column - left_arity);
    Some((comparison, [left, right]))
}

impl RangeCondition {
    /// Recognizes `predicate`, which reads `left_arity` left columns followed by the right ones.
    pub fn new(predicate: &ScalarExpr, left_arity: usize) -> Option<Self> {
        let operands =
            if let ScalarExpr::Or(operands) = predicate { operands } else { std::slice::from_ref(predicate) };
        let inequality = operands.iter().find(|operand| operand.as_comparison().is_some())?;
        let ((_, first, second), mut accepts_null) = (inequality.as_comparison()?, [false; 2]);
        for operand in operands.iter().filter(|operand| *operand != inequality) {
            let bound =
                [first, second].into_iter().find(|bound| *operand == ScalarExpr::new_is_null((*bound).clone()))?;
            accepts_null[find_side(bound, left_arity)?] = true;
        }
        let (comparison, bounds) = split_comparison(inequality, left_arity)?;
        let low_side = match comparison {
            Comparison::Lt | Comparison::LtEq => 0,
            Comparison::Gt | Comparison::GtEq => 1,
            Comparison::Eq | Comparison::NotEq => return None,
        };
        Some(Self { bounds, low_side, is_strict: matches!(comparison, Comparison::Lt | Comparison::Gt), accepts_null })
    }

    /// Like [`Self::new`], but only for the argument of a [`Function::RangeCondition`].
    pub fn from_marked(predicate: &ScalarExpr, left_arity: usize) -> Option<Self> {
        let ScalarExpr::Call { function: Function::RangeCondition, arguments } = predicate else { return None };
        Self::new(arguments.first()?, left_arity)
    }
}
