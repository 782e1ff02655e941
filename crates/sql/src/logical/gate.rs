//! Joins whose right input raises no error while no left row needs it.
//!
//! A *gate* is a relation without columns, which has one row while some left row does. Each operator of the right input
//! that can fail reads its inputs through a semi join with the gate. A barrier keeps its expressions above that join, so
//! they no longer run on the workers, and a dataflow stores their input. That cost is why gates are not the default.

use tidemark_expr::{JoinKind, LocalId, RelationExpr, ScalarExpr};

use crate::optimizer::scalar::reads_only;

/// Each copy of a binding can contain further references, so the number of copies needs a bound.
const MAX_COPY_COUNT: usize = 16;

/// Returns whether an expression of `plan` or of any input satisfies `predicate`.
pub(crate) fn has_scalar(plan: &RelationExpr, predicate: fn(&ScalarExpr) -> bool) -> bool {
    plan.list_scalars().into_iter().any(predicate)
        || plan.list_inputs().into_iter().any(|input| has_scalar(input, predicate))
}

/// Replaces references to `bindings` with their values if those satisfy `can_fail`, because a gate cannot reach outside `plan`.
pub(crate) fn copy_fallible_bindings(
    plan: &mut RelationExpr,
    bindings: &[(LocalId, RelationExpr)],
    can_fail: fn(&ScalarExpr) -> bool,
) {
    copy_bindings(plan, bindings, can_fail, &mut 0);
}

fn copy_bindings(
    plan: &mut RelationExpr,
    bindings: &[(LocalId, RelationExpr)],
    can_fail: fn(&ScalarExpr) -> bool,
    copy_count: &mut usize,
) {
    plan.visit_mut(&mut |operator| {
        let RelationExpr::LocalGet { id, .. } = operator else { return };
        let value = bindings.iter().find(|(bound_id, _)| bound_id == id).filter(|_| *copy_count < MAX_COPY_COUNT);
        let Some(mut value) = value.map(|(_, value)| value.clone()) else { return };
        *copy_count += 1;
        copy_bindings(&mut value, bindings, can_fail, copy_count);
        if has_scalar(&value, can_fail) && !has_scalar(&value, ScalarExpr::is_volatile) {
            *operator = value;
        }
    });
}

/// Adds a gate to `join`, a left, semi or anti join, for the expressions that satisfy `can_fail`. It binds the unused `ids`.
pub(super) fn add_gate(join: &mut RelationExpr, ids: [LocalId; 2], can_fail: fn(&ScalarExpr) -> bool) {
    let RelationExpr::BinaryJoin { left, right, residual, .. } = join else { return };
    let ([left_id, gate_id], arity) = (ids, left.get_arity());
    let shared_left = RelationExpr::LocalGet { id: left_id, arity };
    let left_value = std::mem::replace(left, Box::new(shared_left.clone()));
    let guards =
        residual.iter().filter(|predicate| predicate.as_column().is_some() && reads_only(predicate, &(0..arity)));
    let gate = shared_left.filter(guards.cloned().collect()).project(Vec::new()).distinct();
    right.visit_mut(&mut |operator| {
        if operator.list_scalars().into_iter().any(can_fail) {
            operator.list_inputs_mut().into_iter().for_each(|input| read_through_gate(input, gate_id));
        }
    });
    let body = RelationExpr::Let { id: gate_id, value: Box::new(gate), body: Box::new(join.take()) };
    *join = RelationExpr::Let { id: left_id, value: left_value, body: Box::new(body) };
}

fn read_through_gate(plan: &mut RelationExpr, gate_id: LocalId) {
    match plan {
        // The filter above a product has its join keys, which a barrier in between would turn into a nested loop.
        RelationExpr::Join { inputs, .. } => inputs.iter_mut().for_each(|input| read_through_gate(input, gate_id)),
        _ => {
            let (left, right) = (Box::new(plan.take()), Box::new(RelationExpr::LocalGet { id: gate_id, arity: 0 }));
            let (keys, residual) = (Vec::new(), Vec::new());
            *plan = RelationExpr::BinaryJoin { kind: JoinKind::Semi, left, right, keys, residual }.add_barrier();
        }
    }
}

/// Returns whether `plan` reads the binding `id` as a gate. A subquery without columns is instead read through a
/// `Distinct`, or with a condition.
pub(crate) fn is_gate(id: LocalId, plan: &RelationExpr) -> bool {
    let is_reference = |plan: &RelationExpr| matches!(plan, RelationExpr::LocalGet { id: other, .. } if *other == id);
    let (mut reference_count, mut gate_count) = (0, 0);
    plan.visit(&mut |operator| {
        reference_count += usize::from(is_reference(operator));
        if let RelationExpr::Barrier { input } = operator
            && let RelationExpr::BinaryJoin { kind: JoinKind::Semi, right, keys, residual, .. } = &**input
        {
            gate_count += usize::from(is_reference(right) && keys.is_empty() && residual.is_empty());
        }
    });
    gate_count > 0 && gate_count == reference_count
}

/// Returns the unoptimized `plan` with a gate for every subquery that can fail, if it has one. The rows are the same.
pub fn gate_subqueries(plan: &RelationExpr) -> Option<RelationExpr> {
    let (mut first_id, mut has_subquery) = (0, false);
    plan.visit(&mut |operator| match operator {
        RelationExpr::Let { id, .. } | RelationExpr::Recursive { id, .. } => first_id = first_id.max(id.0 + 1),
        RelationExpr::BinaryJoin { kind, .. } => has_subquery |= can_have_gate(*kind),
        _ => {}
    });
    if !has_subquery || !has_scalar(plan, ScalarExpr::can_fail_for_row) {
        return None;
    }
    let (mut gated, mut next_id) = (plan.clone(), first_id);
    add_all_gates(&mut gated, &mut Vec::new(), &mut next_id);
    (next_id > first_id && crate::binder::check_plan_size(&gated).is_ok()).then_some(gated)
}

fn can_have_gate(kind: JoinKind) -> bool {
    matches!(kind, JoinKind::Left | JoinKind::Semi | JoinKind::Anti)
}

fn add_all_gates(plan: &mut RelationExpr, bindings: &mut Vec<(LocalId, RelationExpr)>, next_id: &mut u32) {
    if let RelationExpr::Let { id, value, body } = plan {
        bindings.push((*id, (**value).clone()));
        [value, body].into_iter().for_each(|input| add_all_gates(input, bindings, next_id));
        bindings.pop();
        return;
    }
    plan.list_inputs_mut().into_iter().for_each(|input| add_all_gates(input, bindings, next_id));
    if let RelationExpr::BinaryJoin { kind, right, .. } = plan
        && can_have_gate(*kind)
    {
        copy_fallible_bindings(right, bindings, ScalarExpr::can_fail_for_row);
        if has_scalar(right, ScalarExpr::can_fail_for_row) {
            add_gate(plan, [LocalId(*next_id), LocalId(*next_id + 1)], ScalarExpr::can_fail_for_row);
            *next_id += 2;
        }
    }
}
