//! The order in which the executor produces rows. It saves the sort by a column that only numbers them, and lets a
//! limit end a long series or an endless recursion early.

use tidemark_expr::{ColumnOrder, JoinKind, RelationExpr};

/// Returns whether the rows of the optimized `plan` are produced in `order`.
pub(crate) fn is_produced_in_order(plan: &RelationExpr, order: &[ColumnOrder]) -> bool {
    matches!(order, [item] if !item.descending && is_ascending(plan, item.column))
}

fn is_ascending(plan: &RelationExpr, column: usize) -> bool {
    match plan {
        RelationExpr::Values { rows, .. } => are_ascending(rows.iter().map(|row| row[column].as_literal()?.as_int())),
        RelationExpr::Project { input, columns } => is_ascending(input, columns[column]),
        RelationExpr::FlatMap { input, with_ordinality: true, .. } if column + 1 == plan.get_arity() => {
            has_at_most_one_row(input)
        }
        RelationExpr::Recursive { with_ordinality, .. } => *with_ordinality && column + 1 == plan.get_arity(),
        // A union that cancels rows also sorts them.
        RelationExpr::Union { inputs } => {
            !contains_negation(plan) && are_ascending(inputs.iter().map(|input| find_constant(input, column)))
        }
        RelationExpr::BinaryJoin { kind: JoinKind::Full, .. } => false,
        RelationExpr::BinaryJoin { left: input, .. }
        | RelationExpr::Let { body: input, .. }
        | RelationExpr::Filter { input, .. }
        | RelationExpr::Map { input, .. }
        | RelationExpr::FlatMap { input, .. } => column < input.get_arity() && is_ascending(input, column),
        _ => false,
    }
}

pub(super) fn contains_negation(plan: &RelationExpr) -> bool {
    matches!(plan, RelationExpr::Negate { .. }) || plan.list_inputs().into_iter().any(contains_negation)
}

fn are_ascending(values: impl Iterator<Item = Option<i64>>) -> bool {
    values.collect::<Option<Vec<_>>>().is_some_and(|values| values.is_sorted())
}

fn has_at_most_one_row(plan: &RelationExpr) -> bool {
    match plan {
        RelationExpr::Values { rows, .. } => rows.len() <= 1,
        RelationExpr::Filter { input, .. } | RelationExpr::Map { input, .. } | RelationExpr::Project { input, .. } => {
            has_at_most_one_row(input)
        }
        _ => false,
    }
}

/// Returns the integer that `column` has in every row.
fn find_constant(plan: &RelationExpr, column: usize) -> Option<i64> {
    match plan {
        RelationExpr::Project { input, columns } => find_constant(input, columns[column]),
        RelationExpr::Map { input, expressions } => {
            expressions[column.checked_sub(input.get_arity())?].as_literal()?.as_int()
        }
        _ => None,
    }
}
