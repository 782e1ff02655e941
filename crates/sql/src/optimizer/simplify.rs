//! Rewrites that look at one operator and its direct inputs.

use tidemark_expr::{JoinKind, RelationExpr, ScalarExpr};

use super::scalar::is_never_true;

/// Evaluates the constant subexpressions of one operator.
pub(super) fn fold_scalars(plan: &mut RelationExpr) {
    plan.list_scalars_mut().into_iter().for_each(ScalarExpr::fold);
}

/// Merges an operator with its input, or removes it if it has no effect. Inputs come first.
pub(super) fn simplify_operator(plan: &mut RelationExpr) {
    if produces_no_rows(plan) {
        *plan = RelationExpr::new_empty(plan.get_arity());
        return;
    }
    *plan = match plan.take() {
        RelationExpr::Project { input, columns } => input.project(columns),
        RelationExpr::Map { input, expressions } => input.map(expressions),
        RelationExpr::Filter { input, predicates } => input.filter(predicates),
        RelationExpr::Union { inputs } => flatten_union(inputs),
        RelationExpr::BinaryJoin { kind: JoinKind::Anti, left, right, .. } if is_empty(&right) => *left,
        RelationExpr::BinaryJoin { kind: JoinKind::Left, left, right, .. } if is_empty(&right) => {
            left.map(vec![ScalarExpr::new_null(); right.get_arity()])
        }
        RelationExpr::BinaryJoin { kind: JoinKind::Inner, left, right, keys, residual }
            if keys.is_empty() && (is_unit(&left) || is_unit(&right)) =>
        {
            let input = if is_unit(&left) { right } else { left };
            input.filter(residual)
        }
        other => other,
    };
}

fn flatten_union(inputs: Vec<RelationExpr>) -> RelationExpr {
    let mut flattened = Vec::new();
    for input in inputs {
        match input {
            RelationExpr::Union { inputs } => flattened.extend(inputs),
            _ if is_empty(&input) => {}
            _ => flattened.push(input),
        }
    }
    match flattened.as_mut_slice() {
        [only] => only.take(),
        _ => RelationExpr::Union { inputs: flattened },
    }
}

fn is_empty(plan: &RelationExpr) -> bool {
    matches!(plan, RelationExpr::Values { rows, .. } if rows.is_empty())
}

fn is_unit(plan: &RelationExpr) -> bool {
    matches!(plan, RelationExpr::Values { rows, arity: 0 } if rows.len() == 1)
}

fn produces_no_rows(plan: &RelationExpr) -> bool {
    match plan {
        RelationExpr::Filter { input, predicates } => is_empty(input) || predicates.iter().any(is_never_true),
        RelationExpr::Reduce { input, group_key, .. } => is_empty(input) && !group_key.is_empty(),
        RelationExpr::BinaryJoin { kind, left, right, .. } => match kind {
            JoinKind::Inner | JoinKind::Semi => is_empty(left) || is_empty(right),
            JoinKind::Left | JoinKind::Anti => is_empty(left),
            JoinKind::Full => is_empty(left) && is_empty(right),
        },
        RelationExpr::Union { inputs } => inputs.iter().all(is_empty),
        RelationExpr::Let { body: input, .. }
        | RelationExpr::Map { input, .. }
        | RelationExpr::Project { input, .. }
        | RelationExpr::FlatMap { input, .. }
        | RelationExpr::Distinct { input }
        | RelationExpr::TopK { input, .. }
        | RelationExpr::Window { input, .. }
        | RelationExpr::Negate { input }
        | RelationExpr::Threshold { input } => is_empty(input),
        _ => false,
    }
}
