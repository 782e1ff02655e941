//! Narrows the [gates](crate::logical::gate) of a dataflow to the rows that fail.
//!
//! A semi join stores its left input, so a gate would keep a copy of every row of its subquery. But the result of a
//! subquery is irrelevant while its gate is closed, so a row that raises no error can bypass the gate.
//! This pass removes the gates from the leaves, and adds narrow ones directly below the expressions that can fail.

use std::collections::{BTreeSet, HashMap, HashSet};

use tidemark_expr::{JoinKind, LocalId, RelationExpr, ScalarExpr, TableFunction};

use super::predicates::inline_expressions;
use super::scalar::{is_temporal, remap_columns};
use crate::logical::gate::{is_gate, join_gate};

/// Each checked expression is copied through every map below it. With more of them, a gate keeps all rows.
const MAX_CHECK_COUNT: usize = 256;

type GateSet = BTreeSet<LocalId>;

/// The expressions by which the consumer of a plan can fail for one of its rows, or `None` if they are unknown.
type Checks = Option<Vec<ScalarExpr>>;

/// Returns the checks for the input of `plan` at `input_index`, including the `inherited` ones on the output of `plan`.
fn derive_input_checks(plan: &RelationExpr, input_index: usize, inherited: Checks) -> Checks {
    let mut checks = inherited.filter(|checks| checks.len() <= MAX_CHECK_COUNT)?;
    let scalars = match plan {
        RelationExpr::BinaryJoin { residual, .. } if residual.iter().any(ScalarExpr::can_fail) => return None,
        RelationExpr::BinaryJoin { keys, .. } => keys.iter().map(|key| [&key.left, &key.right][input_index]).collect(),
        RelationExpr::FlatMap { function, .. } if !matches!(function, TableFunction::Unnest) => return None,
        RelationExpr::Reduce { aggregates, .. }
            if aggregates.iter().any(|call| call.function.kind.rejects_null_key()) =>
        {
            return None;
        }
        _ => plan.list_scalars(),
    };
    scalars.into_iter().for_each(|scalar| collect_checks(scalar, &mut checks));
    let rewrite_check = |check| match plan {
        RelationExpr::Project { columns, .. } => Some(remap_columns(check, |column| columns[column])),
        RelationExpr::Map { input, expressions } => inline_expressions(&check, input.get_arity(), expressions),
        _ => Some(check),
    };
    checks.into_iter().map(rewrite_check).collect()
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
    let mut narrowing = Narrowing { gates, binding_gates: HashMap::new(), next_id };
    narrowing.narrow_plan(plan, Some(Vec::new()), None);
}

struct Narrowing<'a> {
    gates: &'a HashSet<LocalId>,
    /// The result of [`Self::narrow_plan`] for the value of each binding.
    binding_gates: HashMap<LocalId, GateSet>,
    next_id: u32,
}

impl Narrowing<'_> {
    /// Returns the gates of which each, while it was closed, left the original `plan` without rows.
    ///
    /// With a `root_gate`, the topmost join of `plan` is that of this gate's subquery with its outer query.
    fn narrow_plan(&mut self, plan: &mut RelationExpr, checks: Checks, root_gate: Option<LocalId>) -> GateSet {
        if matches!(plan, RelationExpr::Map { .. } | RelationExpr::Filter { .. } | RelationExpr::Project { .. }) {
            let checks = derive_input_checks(plan, 0, checks);
            return self.narrow_plan(plan.list_inputs_mut().swap_remove(0), checks, root_gate);
        }
        let mut gates = GateSet::new();
        while let RelationExpr::BinaryJoin { kind: JoinKind::Semi, left, right, .. } = plan
            && let RelationExpr::LocalGet { id, .. } = **right
            && self.gates.contains(&id)
        {
            gates.insert(id);
            *plan = left.take();
        }
        gates.extend(self.narrow_inputs(plan, root_gate));
        *plan = self.attach_gates(plan.take(), checks, &gates);
        gates
    }

    /// Like [`Self::narrow_plan`], but adds no gate above `plan`.
    fn narrow_inputs(&mut self, plan: &mut RelationExpr, root_gate: Option<LocalId>) -> GateSet {
        if let RelationExpr::Let { id, value, body } = plan {
            let value_gates = self.narrow_plan(value, Some(Vec::new()), None);
            self.binding_gates.insert(*id, value_gates);
            let mut gates = self.narrow_plan(body, Some(Vec::new()), self.gates.get(id).copied());
            gates.remove(id);
            return gates;
        }
        let input_checks: Vec<_> =
            (0..plan.list_inputs().len()).map(|index| derive_input_checks(plan, index, Some(Vec::new()))).collect();
        let inputs = plan.list_inputs_mut().into_iter().zip(input_checks);
        let mut input_gates: Vec<_> = inputs.map(|(input, checks)| self.narrow_plan(input, checks, None)).collect();
        match plan {
            RelationExpr::LocalGet { id, .. } => self.binding_gates.get(id).cloned().unwrap_or_default(),
            RelationExpr::Reduce { group_key, .. } if group_key.is_empty() => GateSet::new(),
            RelationExpr::BinaryJoin { kind: JoinKind::Inner | JoinKind::Semi, .. } => {
                input_gates.into_iter().flatten().filter(|gate| Some(*gate) != root_gate).collect()
            }
            RelationExpr::BinaryJoin { kind: JoinKind::Left | JoinKind::Anti, .. } => input_gates.swap_remove(0),
            _ => input_gates.into_iter().reduce(|common, gates| &common & &gates).unwrap_or_default(),
        }
    }

    /// Returns the rows of `input`, but those that can fail one of `checks` only while all `gates` are open.
    fn attach_gates(&mut self, input: RelationExpr, checks: Checks, gates: &GateSet) -> RelationExpr {
        let Some(checks) = checks.filter(|_| !gates.is_empty()) else {
            return gates.iter().copied().fold(input, join_gate);
        };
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
        let failing_rows = gates.iter().copied().fold(rows.clone().filter(vec![is_failing.clone()]), join_gate);
        let inputs = vec![rows.filter(vec![ScalarExpr::new_not(is_failing)]), failing_rows];
        RelationExpr::Let { id, value: Box::new(input), body: Box::new(RelationExpr::Union { inputs }) }
    }
}
