//! Predicate pushdown into a plan whose discarded rows must not cause errors.
//!
//! Invariant: whether a statement fails, and with which error, does not depend on how a predicate above the barrier
//! evaluates on a row that is discarded below it.

use tidemark_expr::{Function, JoinKind, RelationExpr, ScalarExpr};

use super::predicates::Pushdown;
use super::properties::trace_column;
use super::scalar::Constraint;

impl Pushdown<'_> {
    /// Passes the `predicates` that cannot fail to `push`, and applies the others to the rows of `plan`.
    pub(super) fn push_through_barrier(
        &mut self,
        plan: RelationExpr,
        predicates: Vec<ScalarExpr>,
        push: fn(&mut Self, RelationExpr, Vec<ScalarExpr>) -> RelationExpr,
    ) -> RelationExpr {
        // All predicates end in one `Filter`, in which a rejected row raises no error.
        if is_single_scan(&plan) {
            return push(self, plan, predicates);
        }
        let (mut pushed, mut remaining, mut constants) = (Vec::new(), Vec::new(), Vec::new());
        for predicate in predicates {
            let (row_part, constant) = match Constraint::from_predicate(&predicate) {
                Some((subject, Constraint::Compare(_, value) | Constraint::InArray(value))) => (subject, Some(value)),
                None => (&predicate, None),
            };
            if self.can_fail_when_inlined(&plan, row_part) {
                remaining.push(predicate);
            } else {
                constants.extend(constant.filter(ScalarExpr::can_fail));
                pushed.push(predicate);
            }
        }
        force_evaluation(push(self, plan, pushed), constants).filter(remaining)
    }

    /// Returns whether `expression` can fail once its columns are replaced with their definitions in `plan`.
    fn can_fail_when_inlined(&self, plan: &RelationExpr, expression: &ScalarExpr) -> bool {
        expression.can_fail() || self.has_fallible_definition(plan, Vec::from_iter(expression.list_columns()))
    }

    fn has_fallible_definition(&self, plan: &RelationExpr, mut columns: Vec<usize>) -> bool {
        columns.sort_unstable();
        columns.dedup();
        match plan {
            _ if columns.is_empty() => false,
            RelationExpr::Map { input, expressions } => {
                let input_arity = input.get_arity();
                for (index, expression) in expressions.iter().enumerate().rev() {
                    if !columns.contains(&(input_arity + index)) {
                        continue;
                    }
                    if expression.can_fail() {
                        return true;
                    }
                    columns.extend(expression.list_columns());
                }
                columns.retain(|column| *column < input_arity);
                self.has_fallible_definition(input, columns)
            }
            RelationExpr::Reduce { input, group_key, .. } => {
                let keys = columns.iter().filter_map(|column| group_key.get(*column));
                keys.clone().any(ScalarExpr::can_fail)
                    || self.has_fallible_definition(input, keys.flat_map(ScalarExpr::list_columns).collect())
            }
            RelationExpr::Let { id, value, body } if self.correlated_inputs.contains(id) => {
                let (value_columns, body_columns) = columns.iter().partition(|column| **column < value.get_arity());
                self.has_fallible_definition(value, value_columns) || self.has_fallible_definition(body, body_columns)
            }
            RelationExpr::Join { inputs, .. } => {
                let mut start = 0;
                for input in inputs {
                    let range = start..start + input.get_arity();
                    let own_columns = columns.iter().filter(|column| range.contains(column));
                    if self.has_fallible_definition(input, own_columns.map(|column| column - start).collect()) {
                        return true;
                    }
                    start = range.end;
                }
                false
            }
            RelationExpr::Union { .. } | RelationExpr::Negate { .. } | RelationExpr::Threshold { .. } => {
                plan.list_inputs().into_iter().any(|input| self.has_fallible_definition(input, columns.clone()))
            }
            _ => plan.list_inputs().into_iter().any(|input| {
                let origins = columns.iter().filter_map(|column| trace_column(plan, *column));
                let origins = origins.filter(|origin| std::ptr::eq(origin.input, input));
                self.has_fallible_definition(input, origins.map(|origin| origin.column).collect())
            }),
        }
    }
}

/// Returns whether `plan` only filters one collection, and then maps and projects its rows.
fn is_single_scan(plan: &RelationExpr) -> bool {
    match plan {
        RelationExpr::Map { input, .. } | RelationExpr::Project { input, .. } => is_single_scan(input),
        _ => is_filtered_collection(plan),
    }
}

fn is_filtered_collection(plan: &RelationExpr) -> bool {
    match plan {
        RelationExpr::Get { .. } => true,
        RelationExpr::Filter { input, predicates } => {
            !predicates.iter().any(ScalarExpr::is_volatile) && is_filtered_collection(input)
        }
        RelationExpr::Project { input, .. } | RelationExpr::Barrier { input } => is_filtered_collection(input),
        _ => false,
    }
}

/// Returns `plan` with a step that evaluates `constants` whatever its rows are. A constant such as `$1::int` can
/// then select an index range, although it can fail.
fn force_evaluation(plan: RelationExpr, constants: Vec<ScalarExpr>) -> RelationExpr {
    if constants.is_empty() {
        return plan;
    }
    let checks = constants.into_iter().map(|constant| ScalarExpr::new_call(Function::IsNotDistinct, vec![constant; 2]));
    let right = Box::new(RelationExpr::new_unit().filter(checks.collect()).distinct());
    RelationExpr::BinaryJoin {
        kind: JoinKind::Left,
        left: Box::new(plan),
        right,
        keys: Vec::new(),
        residual: Vec::new(),
    }
}
