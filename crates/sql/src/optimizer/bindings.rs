//! Renaming and inlining of `Let` bindings.

use std::collections::{HashMap, HashSet};

use tidemark_expr::{JoinKind, LocalId, RelationExpr, ScalarExpr};

use super::growth::{MAX_ADDED_NODE_COUNT, measure_plan_height};
use crate::binder::count_plan_nodes;
use crate::limits::MAX_PLAN_DEPTH;
use crate::logical::gate::is_gate;

/// Gives every binding a unique identifier. Inlined views reuse identifiers.
pub(super) fn rename_bindings(plan: &mut RelationExpr) {
    rename_in_scope(plan, &mut Vec::new(), &mut 0);
}

fn rename_in_scope(plan: &mut RelationExpr, scope: &mut Vec<(LocalId, LocalId)>, count: &mut u32) {
    match plan {
        RelationExpr::Let { id, value, body } | RelationExpr::Recursive { id, initial: value, step: body, .. } => {
            rename_in_scope(value, scope, count);
            scope.push((*id, LocalId(*count)));
            *id = LocalId(*count);
            *count += 1;
            rename_in_scope(body, scope, count);
            scope.pop();
        }
        RelationExpr::LocalGet { id, .. } => {
            if let Some((_, renamed)) = scope.iter().rfind(|(original, _)| original == id) {
                *id = *renamed;
            }
        }
        _ => {
            for input in plan.list_inputs_mut() {
                rename_in_scope(input, scope, count);
            }
        }
    }
}

/// Returns the bindings that hold the left input of a decorrelated join.
///
/// The binder computes the right input once for each distinct value of some left columns, and joins it back
/// on those values with keys in which NULLs are equal. It creates such keys for nothing else. Removing left
/// rows therefore changes no result for the remaining ones, although the binding is read twice. The same holds for a
/// gate, which is a domain without columns.
pub(super) fn find_correlated_inputs(plan: &RelationExpr) -> HashSet<LocalId> {
    let mut ids = HashSet::new();
    plan.visit(&mut |operator| {
        if let RelationExpr::Let { id, body, .. } = operator
            && is_correlated_input(*id, body)
        {
            ids.insert(*id);
        }
    });
    ids
}

/// Returns whether the binding `id` with `body` is one of [`find_correlated_inputs`].
pub(crate) fn is_correlated_input(id: LocalId, body: &RelationExpr) -> bool {
    find_domain_join(id, body).is_some()
}

/// Returns the join of the binding `id` with an input that is computed for the domain that `body` binds.
fn find_domain_join(id: LocalId, body: &RelationExpr) -> Option<&RelationExpr> {
    let RelationExpr::Let { id: domain_id, value: domain, body } = body else { return None };
    let (left, join) = match &**body {
        RelationExpr::BinaryJoin { left, .. } => (left, &**body),
        // A further gate binds the left input a second time.
        RelationExpr::Let { id: inner_id, value, body } => (value, find_domain_join(*inner_id, body)?),
        _ => return None,
    };
    let RelationExpr::BinaryJoin { kind, right, keys, .. } = join else { return None };
    let is_domain_join = matches!(**domain, RelationExpr::Distinct { .. })
        && matches!(**left, RelationExpr::LocalGet { id: left_id, .. } if left_id == id)
        && *kind != JoinKind::Full
        && (keys.first().is_some_and(|key| key.nulls_equal) || is_gate(*domain_id, right));
    is_domain_join.then_some(join)
}

/// Removes the bindings that are unused, used once, or, unless `kept`, no more expensive than a reference.
///
/// A value that is higher than [`MAX_PLAN_DEPTH`] stays, because the heights in a chain of bindings add up. So does
/// each of `gates` that is used.
pub(super) fn inline_bindings(plan: &mut RelationExpr, kept: &HashSet<LocalId>, gates: &HashSet<LocalId>) {
    let mut reference_counts = HashMap::new();
    count_references(plan, &mut reference_counts);
    // A gate is never trivial, so it stays if it counts as shared.
    reference_counts.iter_mut().filter(|(id, _)| gates.contains(id)).for_each(|(_, count)| *count *= 2);
    if !reference_counts.is_empty() {
        inline_in_scope(plan, &reference_counts, kept, &mut HashMap::new());
    }
}

/// Counts the references to each binding, except those in the values of unused bindings.
fn count_references(plan: &RelationExpr, counts: &mut HashMap<LocalId, usize>) {
    match plan {
        RelationExpr::LocalGet { id, .. } => *counts.entry(*id).or_default() += 1,
        RelationExpr::Let { id, value, body } => {
            count_references(body, counts);
            if *counts.entry(*id).or_default() > 0 {
                count_references(value, counts);
            }
        }
        _ => {
            for input in plan.list_inputs() {
                count_references(input, counts);
            }
        }
    }
}

fn inline_in_scope(
    plan: &mut RelationExpr,
    counts: &HashMap<LocalId, usize>,
    kept: &HashSet<LocalId>,
    values: &mut HashMap<LocalId, RelationExpr>,
) {
    match plan {
        RelationExpr::Let { id, value, body } => {
            let count = counts.get(id).copied().unwrap_or(0);
            if count > 0 {
                inline_in_scope(value, counts, kept, values);
            }
            let is_cheap = is_trivial(value) && !kept.contains(id) && count_plan_nodes(value) <= MAX_ADDED_NODE_COUNT;
            let is_worthwhile = is_cheap || (count == 1 && !has_volatile(value));
            let is_inlined = count == 0 || (is_worthwhile && measure_plan_height(value) <= MAX_PLAN_DEPTH);
            if is_inlined {
                values.insert(*id, value.take());
            }
            inline_in_scope(body, counts, kept, values);
            if is_inlined {
                *plan = body.take();
            }
        }
        RelationExpr::LocalGet { id, .. } => {
            let is_last_reference = counts.get(id) == Some(&1);
            if let Some(value) = values.get_mut(id) {
                *plan = if is_last_reference { value.take() } else { value.clone() };
            }
        }
        _ => {
            for input in plan.list_inputs_mut() {
                inline_in_scope(input, counts, kept, values);
            }
        }
    }
}

fn is_trivial(plan: &RelationExpr) -> bool {
    match plan {
        RelationExpr::Get { .. } | RelationExpr::LocalGet { .. } => true,
        RelationExpr::Values { rows, .. } => rows.len() <= 1 && !has_volatile(plan),
        RelationExpr::Project { input, .. } | RelationExpr::Map { input, .. } => {
            let is_projection = matches!(plan, RelationExpr::Project { .. });
            let is_single_row = matches!(**input, RelationExpr::Values { .. });
            is_trivial(input) && (is_projection || (is_single_row && !has_volatile(plan)))
        }
        _ => false,
    }
}

fn has_volatile(plan: &RelationExpr) -> bool {
    plan.list_scalars().into_iter().any(ScalarExpr::is_volatile) || plan.list_inputs().into_iter().any(has_volatile)
}
