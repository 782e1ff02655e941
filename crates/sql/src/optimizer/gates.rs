//! Narrows the [gates](crate::logical::gate) of a dataflow to the rows that fail.
//!
//! A semi join stores its left input, so a gate would keep a copy of every row of its subquery. But the result of a
//! subquery is irrelevant while its gate is closed, so a row that raises no error can bypass the gate.

use std::collections::HashSet;

use tidemark_expr::{JoinKind, LocalId, RelationExpr, ScalarExpr, TableFunction};

use super::predicates::inline_expressions;
use super::scalar::{is_temporal, remap_columns};
use crate::logical::gate::{is_gate, join_gate};

/// Each checked expression is copied through every map below it. With more of them, a gate keeps all rows.
const MAX_CHECK_COUNT: usize = 256;

/// How the consumers of a plan can fail for its rows while a gate is closed.
#[derive(Clone)]
enum Failures {
    /// The plan is not in the scope of a gate.
    Ungated,
    /// The plan is the join of a gated subquery with its outer query, or above that join.
    AboveJoin,
    /// Only by evaluating one of these expressions.
    Checks(Vec<ScalarExpr>),
    Unknown,
}

impl Failures {
    /// Rewrites each check for an input. `rewrite` returns `None` if it cannot.
    fn rewrite_checks(self, rewrite: impl FnMut(ScalarExpr) -> Option<ScalarExpr>) -> Self {
        match self {
            Self::Checks(checks) => {
                checks.into_iter().map(rewrite).collect::<Option<_>>().map_or(Self::Unknown, Self::Checks)
            }
            other => other,
        }
    }

    fn add_checks<'a>(self, expressions: impl IntoIterator<Item = &'a ScalarExpr>) -> Self {
        let Self::Checks(mut checks) = self else { return self };
        expressions.into_iter().for_each(|expression| collect_checks(expression, &mut checks));
        if checks.len() > MAX_CHECK_COUNT { Self::Unknown } else { Self::Checks(checks) }
    }

    fn discard_checks_if(self, condition: bool) -> Self {
        if condition && matches!(self, Self::Checks(_)) { Self::Unknown } else { self }
    }

    /// Returns the failures for the input of `plan` at `input_index`, given those of `plan`.
    fn derive_for_input(self, plan: &RelationExpr, input_index: usize) -> Self {
        let inherited = match plan {
            RelationExpr::Project { columns, .. } => {
                self.rewrite_checks(|check| Some(remap_columns(check, |column| columns[column])))
            }
            RelationExpr::Map { input, expressions } => {
                let arity = input.get_arity();
                return self
                    .add_checks(expressions)
                    .rewrite_checks(|check| inline_expressions(&check, arity, expressions));
            }
            RelationExpr::Let { .. } if input_index == 1 => self,
            RelationExpr::Filter { .. } | RelationExpr::Union { .. } => self,
            RelationExpr::BinaryJoin { keys, residual, .. } => {
                let inherited = match self {
                    Self::AboveJoin => Self::Checks(Vec::new()),
                    other => other.add_checks(residual).rewrite_checks(|_| None),
                };
                return inherited.add_checks(keys.iter().map(|key| [&key.left, &key.right][input_index]));
            }
            RelationExpr::FlatMap { function, .. } => {
                self.rewrite_checks(|_| None).discard_checks_if(!matches!(function, TableFunction::Unnest))
            }
            RelationExpr::Reduce { aggregates, .. } => self
                .rewrite_checks(|_| None)
                .discard_checks_if(aggregates.iter().any(|aggregate| aggregate.function.kind.rejects_null_key())),
            _ => self.rewrite_checks(|_| None),
        };
        inherited.add_checks(plan.list_scalars())
    }
}

/// Appends the largest parts of `expression` that can fail and do not read `mz_now()`, which has no value in a dataflow.
fn collect_checks(expression: &ScalarExpr, checks: &mut Vec<ScalarExpr>) {
    if is_temporal(expression) {
        expression.visit_children(|operand| collect_checks(operand, checks));
    } else if expression.can_fail() {
        checks.push(expression.clone());
    }
}

/// Returns the bindings of the unoptimized `plan` that are gates.
pub(super) fn find_gates(plan: &RelationExpr) -> HashSet<LocalId> {
    let mut gates = HashSet::new();
    plan.visit(&mut |operator| {
        if let RelationExpr::Let { id, value, body } = operator
            && value.get_arity() == 0
            && is_gate(*id, body)
        {
            gates.insert(*id);
        }
    });
    gates
}

/// Makes the rows that cannot fail bypass the `gates` of the optimized `plan`.
pub(super) fn narrow_gates(plan: &mut RelationExpr, gates: &HashSet<LocalId>) {
    let next_id = crate::logical::gate::find_unused_id(plan);
    Narrowing { gates, next_id }.narrow_plan(plan, Failures::Ungated, Vec::new());
}

struct Narrowing<'a> {
    gates: &'a HashSet<LocalId>,
    next_id: u32,
}

impl Narrowing<'_> {
    /// Returns the gate that the root of `plan` reads.
    fn find_root_gate(&self, plan: &RelationExpr) -> Option<LocalId> {
        let RelationExpr::BinaryJoin { kind: JoinKind::Semi, right, .. } = plan else { return None };
        let RelationExpr::LocalGet { id, .. } = **right else { return None };
        self.gates.contains(&id).then_some(id)
    }

    /// Returns whether only maps, filters and projections are between `plan` and a gate.
    fn reaches_gate(&self, plan: &RelationExpr) -> bool {
        match plan {
            RelationExpr::Map { input, .. }
            | RelationExpr::Filter { input, .. }
            | RelationExpr::Project { input, .. } => self.reaches_gate(input),
            _ => self.find_root_gate(plan).is_some(),
        }
    }

    /// `moved_gates` were removed above `plan`, and are merged into the gate that it reaches.
    fn narrow_plan(&mut self, plan: &mut RelationExpr, mut failures: Failures, mut moved_gates: Vec<LocalId>) {
        if let Some(gate) = self.find_root_gate(plan) {
            *plan = plan.list_inputs_mut().swap_remove(0).take();
            if !moved_gates.contains(&gate) {
                moved_gates.push(gate);
            }
            if self.reaches_gate(plan) {
                return self.narrow_plan(plan, failures, moved_gates);
            }
            self.narrow_plan(plan, Failures::Checks(Vec::new()), Vec::new());
            *plan = self.attach_gates(plan.take(), failures, moved_gates);
            return;
        }
        let binds_gate = matches!(plan, RelationExpr::Let { id, .. } if self.gates.contains(id));
        let mut input_failures = Vec::new();
        for index in 0..plan.list_inputs().len() {
            if binds_gate && index == 1 && matches!(failures, Failures::Ungated) {
                failures = Failures::AboveJoin;
            }
            input_failures.push(failures.clone().derive_for_input(plan, index));
        }
        for (input, failures) in plan.list_inputs_mut().into_iter().zip(input_failures) {
            self.narrow_plan(input, failures, std::mem::take(&mut moved_gates));
        }
    }

    /// Returns the rows of `input`, but those that can cause one of `failures` only while all `gates` are open.
    fn attach_gates(&mut self, input: RelationExpr, failures: Failures, gates: Vec<LocalId>) -> RelationExpr {
        let Failures::Checks(checks) = failures else { return gates.into_iter().fold(input, join_gate) };
        if checks.is_empty() {
            return input;
        }
        // The result of `IS NULL` is never NULL, so this is TRUE only by an error.
        let test_failure =
            |check| ScalarExpr::TrueOnError(Box::new(ScalarExpr::new_is_null(ScalarExpr::new_is_null(check))));
        let is_failing = ScalarExpr::Or(checks.into_iter().map(test_failure).collect());
        let id = LocalId(self.next_id);
        self.next_id += 1;
        let rows = RelationExpr::LocalGet { id, arity: input.get_arity() };
        let failing_rows = gates.into_iter().fold(rows.clone().filter(vec![is_failing.clone()]), join_gate);
        let inputs = vec![rows.filter(vec![ScalarExpr::new_not(is_failing)]), failing_rows];
        RelationExpr::Let { id, value: Box::new(input), body: Box::new(RelationExpr::Union { inputs }) }
    }
}
