//! Joins whose right input raises no error while no left row needs it.
//!
//! A *gate* is a relation without columns, which has one row while some left row does. Each operator of the right input
//! that can fail reads its leaves through a semi join with the gate. A barrier keeps its expressions above that join, so
//! they no longer run on the workers. That cost is why a one-shot query has gates only after it has failed. A dataflow
//! cannot run again, so it has them from the start, and the optimizer narrows them to the rows that fail.

use std::collections::{HashMap, HashSet};

use tidemark_expr::{JoinKind, LocalId, RelationExpr, ScalarExpr};

use crate::optimizer::scalar::{is_temporal, reads_only};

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
///
/// An input that reads the binding `domain` has no rows without a left row, and gets no gate. Returns whether any got one.
pub(super) fn add_gate(
    join: &mut RelationExpr,
    [left_id, gate_id]: [LocalId; 2],
    can_fail: fn(&ScalarExpr) -> bool,
    domain: Option<LocalId>,
) -> bool {
    let RelationExpr::BinaryJoin { right, keys, .. } = join else { return false };
    let has_fallible_key = keys.iter().any(|key| can_fail(&key.right));
    GatePlacement { gate_id, can_fail, domain, bindings: HashMap::new() }.gate_plan(right, has_fallible_key);
    let is_used = reads_binding(right, gate_id);
    if is_used {
        bind_gate(join, [left_id, gate_id]);
    }
    is_used
}

/// Wraps `join` in the bindings of its left input and of the gate that its right input reads.
pub(crate) fn bind_gate(join: &mut RelationExpr, [left_id, gate_id]: [LocalId; 2]) {
    let RelationExpr::BinaryJoin { left, residual, .. } = join else { unreachable!("only a binary join has a gate") };
    let arity = left.get_arity();
    let shared_left = RelationExpr::LocalGet { id: left_id, arity };
    let left_value = std::mem::replace(left, Box::new(shared_left.clone()));
    let guards =
        residual.iter().filter(|predicate| predicate.as_column().is_some() && reads_only(predicate, &(0..arity)));
    let gate = shared_left.filter(guards.cloned().collect()).project(Vec::new()).distinct();
    let body = RelationExpr::Let { id: gate_id, value: Box::new(gate), body: Box::new(join.take()) };
    *join = RelationExpr::Let { id: left_id, value: left_value, body: Box::new(body) };
}

pub(super) fn reads_binding(plan: &RelationExpr, id: LocalId) -> bool {
    matches!(plan, RelationExpr::LocalGet { id: other, .. } if *other == id)
        || plan.list_inputs().into_iter().any(|input| reads_binding(input, id))
}

/// Places one gate at the leaves below the operators that can fail. Any higher, its barrier would separate a partial
/// function from the filter or the join that guards it.
struct GatePlacement {
    gate_id: LocalId,
    can_fail: fn(&ScalarExpr) -> bool,
    domain: Option<LocalId>,
    /// For each binding inside the subquery, whether a reader needs it to be empty.
    bindings: HashMap<LocalId, bool>,
}

impl GatePlacement {
    /// `must_be_empty` says that `plan` must have no rows while the gate is closed.
    fn gate_plan(&mut self, plan: &mut RelationExpr, must_be_empty: bool) {
        // The filter above a product moves to its inputs, of which only one is the domain.
        let must_be_empty = must_be_empty
            && (matches!(plan, RelationExpr::Join { .. })
                || !self.domain.is_some_and(|domain| reads_binding(plan, domain)));
        let inheriting_input_count = match plan {
            RelationExpr::Let { id, value, body } => {
                self.bindings.insert(*id, false);
                self.gate_plan(body, must_be_empty);
                return self.gate_plan(value, self.bindings[id]);
            }
            RelationExpr::LocalGet { id, .. } if let Some(is_required) = self.bindings.get_mut(id) => {
                return *is_required |= must_be_empty;
            }
            // These can have rows without any input.
            RelationExpr::Reduce { group_key, .. } if group_key.is_empty() => 0,
            RelationExpr::Recursive { .. } => 0,
            RelationExpr::BinaryJoin { kind: JoinKind::Semi | JoinKind::Anti, .. } => 1,
            _ => plan.list_inputs().len(),
        };
        let can_fail = plan.list_scalars().into_iter().any(self.can_fail);
        for (index, input) in plan.list_inputs_mut().into_iter().enumerate() {
            self.gate_plan(input, can_fail || (must_be_empty && index < inheriting_input_count));
        }
        if must_be_empty && inheriting_input_count == 0 {
            *plan = join_gate(plan.take(), self.gate_id).add_barrier();
        }
    }
}

/// Returns the rows of `plan` while the gate `gate_id` has a row, and else none.
pub(crate) fn join_gate(plan: RelationExpr, gate_id: LocalId) -> RelationExpr {
    let (left, right) = (Box::new(plan), Box::new(RelationExpr::LocalGet { id: gate_id, arity: 0 }));
    RelationExpr::BinaryJoin { kind: JoinKind::Semi, left, right, keys: Vec::new(), residual: Vec::new() }
}

/// Returns whether `plan` reads the binding `id` as a gate. A subquery without columns is instead read through a
/// `Distinct`, or with a condition.
pub(crate) fn is_gate(id: LocalId, plan: &RelationExpr) -> bool {
    let is_reference = |plan: &RelationExpr| matches!(plan, RelationExpr::LocalGet { id: other, .. } if *other == id);
    let (mut reference_count, mut gate_count) = (0, 0);
    plan.visit(&mut |operator| {
        reference_count += usize::from(is_reference(operator));
        if let RelationExpr::Barrier { input, .. } = operator
            && let RelationExpr::BinaryJoin { kind: JoinKind::Semi, right, keys, residual, .. } = &**input
        {
            gate_count += usize::from(is_reference(right) && keys.is_empty() && residual.is_empty());
        }
    });
    gate_count > 0 && gate_count == reference_count
}

/// Returns a number above the identifiers of all bindings of `plan`.
pub(crate) fn find_unused_id(plan: &RelationExpr) -> u32 {
    let mut unused_id = 0;
    plan.visit(&mut |operator| {
        if let RelationExpr::Let { id, .. } | RelationExpr::Recursive { id, .. } = operator {
            unused_id = unused_id.max(id.0 + 1);
        }
    });
    unused_id
}

/// Returns the unoptimized `plan` with a gate for every subquery that can fail, if it has one. The rows are the same.
pub fn gate_subqueries(plan: &RelationExpr) -> Option<RelationExpr> {
    build_gated_plan(plan, false)
}

/// Like [`gate_subqueries`], for the plan of a materialized view or a subscription.
pub(crate) fn gate_maintained_subqueries(plan: RelationExpr) -> RelationExpr {
    build_gated_plan(&plan, true).unwrap_or(plan)
}

fn build_gated_plan(plan: &RelationExpr, is_maintained: bool) -> Option<RelationExpr> {
    let mut has_subquery = false;
    plan.visit(&mut |operator| {
        has_subquery |= matches!(operator, RelationExpr::BinaryJoin { kind, .. } if can_have_gate(*kind))
    });
    if !has_subquery || !has_scalar(plan, ScalarExpr::can_fail_for_row) {
        return None;
    }
    let (mut gated, first_id, mut outer_bindings) = (plan.clone(), find_unused_id(plan), HashSet::new());
    if is_maintained {
        collect_outer_bindings(plan, &mut outer_bindings);
    }
    let mut gating = Gating { is_maintained, outer_bindings, bindings: Vec::new(), next_id: first_id };
    gating.add_all_gates(&mut gated, None);
    (gating.next_id > first_id && crate::binder::check_plan_size(&gated).is_ok()).then_some(gated)
}

fn can_have_gate(kind: JoinKind) -> bool {
    matches!(kind, JoinKind::Left | JoinKind::Semi | JoinKind::Anti)
}

/// Adds the bindings that `plan` reads outside of its subqueries to `ids`.
fn collect_outer_bindings(plan: &RelationExpr, ids: &mut HashSet<LocalId>) {
    match plan {
        RelationExpr::LocalGet { id, .. } => _ = ids.insert(*id),
        RelationExpr::Let { id, value, body } => {
            collect_outer_bindings(body, ids);
            if ids.contains(id) {
                collect_outer_bindings(value, ids);
            }
        }
        RelationExpr::BinaryJoin { kind, left, .. } if can_have_gate(*kind) => collect_outer_bindings(left, ids),
        _ => plan.list_inputs().into_iter().for_each(|input| collect_outer_bindings(input, ids)),
    }
}

/// The bound of a temporal filter overflows only near the year 294246, which does not justify a gate.
fn needs_maintained_gate(expression: &ScalarExpr) -> bool {
    if is_temporal(expression) { expression.can_reject_row() } else { expression.can_fail_for_row() }
}

struct Gating {
    /// Whether the plan becomes a dataflow, which pays for its gates also while nothing fails.
    is_maintained: bool,
    /// The bindings that are evaluated whether or not a subquery is. A copy would only add state.
    outer_bindings: HashSet<LocalId>,
    /// The enclosing bindings that a subquery may copy.
    bindings: Vec<(LocalId, RelationExpr)>,
    next_id: u32,
}

impl Gating {
    /// `innermost_id` is the nearest binding whose body contains `plan`. For a decorrelated join, that is its domain.
    fn add_all_gates(&mut self, plan: &mut RelationExpr, innermost_id: Option<LocalId>) {
        if let RelationExpr::Let { id, value, body } = plan {
            let binding_count = self.bindings.len();
            let is_domain_input = self.is_maintained && crate::optimizer::is_correlated_input(*id, body);
            if !is_domain_input && !self.outer_bindings.contains(id) {
                self.bindings.push((*id, (**value).clone()));
            }
            self.add_all_gates(value, innermost_id);
            self.add_all_gates(body, Some(*id));
            return self.bindings.truncate(binding_count);
        }
        plan.list_inputs_mut().into_iter().for_each(|input| self.add_all_gates(input, innermost_id));
        let RelationExpr::BinaryJoin { kind, left, right, keys, .. } = plan else { return };
        if !can_have_gate(*kind) {
            return;
        }
        let ids = [LocalId(self.next_id), LocalId(self.next_id + 1)];
        let is_added = if self.is_maintained {
            let domain = innermost_id.filter(|_| keys.first().is_some_and(|key| key.nulls_equal));
            // This join pads the aggregates of a subquery, whose own gate suffices.
            let is_padding = matches!(**left, RelationExpr::LocalGet { id, .. } if Some(id) == domain);
            // As in PostgreSQL, a plain join does not guard its inputs.
            if is_padding || (*kind == JoinKind::Left && !keys.is_empty() && domain.is_none()) {
                return;
            }
            copy_fallible_bindings(right, &self.bindings, ScalarExpr::can_reject_row);
            add_gate(plan, ids, needs_maintained_gate, domain)
        } else {
            copy_fallible_bindings(right, &self.bindings, ScalarExpr::can_fail_for_row);
            add_gate(plan, ids, ScalarExpr::can_fail_for_row, None)
        };
        self.next_id += 2 * u32::from(is_added);
    }
}
