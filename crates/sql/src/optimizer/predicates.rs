//! Predicate pushdown.
//!
//! A row that any predicate of a `Filter` rejects raises no error, so merging `1 / x > 0` with the
//! guard `x <> 0` of a subquery is safe. Volatile predicates never move.

use std::collections::HashSet;

use tidemark_catalog::Catalog;
use tidemark_expr::{Comparison, Function, JoinKind, LocalId, RelationExpr, ScalarExpr, WindowExpr};

use super::barrier::BarrierPushdown;
use super::growth::{CopyBudget, MAX_ADDED_NODE_COUNT, measure_height, substitute_definitions};
use super::properties::Analyzer;
use super::scalar::{Constraint, count_nodes, is_constant, normalize_conjuncts, reads_only, remap_columns};
use crate::binder;
use crate::limits::MAX_PLAN_DEPTH;

/// A predicate is not moved below a `Map` if inlining the mapped expressions makes it larger than this.
const MAX_INLINED_NODE_COUNT: usize = 256;
/// The most nodes, about 128 MB, that pushdown adds to a plan. It allows a list of 100,000 keys on each of 100 inputs
/// of a union. Further predicates stay where they are.
const MAX_PUSHED_NODE_COUNT: usize = 2_000_000;

/// The state of the pass that pushes predicates down and orders joins.
pub(super) struct Pushdown<'a> {
    pub(super) analyzer: Analyzer<'a>,
    /// The bindings that may take the predicates on their columns, which are the first of their body.
    pub(super) correlated_inputs: &'a HashSet<LocalId>,
    pub(super) budget: CopyBudget,
    /// Whether each `Barrier` remains, with the comparisons of `mz_now()` that were above it.
    pub(super) keeps_barriers: bool,
    pub(super) barrier_pushdown: BarrierPushdown,
    /// Whether a `Barrier` over a temporal filter remains.
    pub(super) keeps_temporal_barriers: bool,
}

/// Returns whether `expression` has a cast or a function of a column, which can tell `1.0` from `1.00`.
pub(super) fn has_conversion(expression: &ScalarExpr) -> bool {
    expression.contains(|node| {
        matches!(node, ScalarExpr::Call { function: Function::Cast(_) | Function::Builtin(_), .. })
            && !is_constant(node)
    })
}

impl<'a> Pushdown<'a> {
    pub(super) fn new(catalog: &'a Catalog, correlated_inputs: &'a HashSet<LocalId>) -> Self {
        let budget = CopyBudget::new(MAX_PUSHED_NODE_COUNT);
        Self {
            analyzer: Analyzer::new(catalog),
            correlated_inputs,
            budget,
            keeps_barriers: false,
            barrier_pushdown: BarrierPushdown::Leakproof,
            keeps_temporal_barriers: false,
        }
    }

    /// Returns a plan for the rows of `plan` that pass `predicates`.
    pub(super) fn push_predicates(&mut self, plan: RelationExpr, predicates: Vec<ScalarExpr>) -> RelationExpr {
        let (volatile, predicates): (Vec<_>, Vec<_>) =
            normalize_conjuncts(predicates).into_iter().partition(ScalarExpr::is_volatile);
        let plan = match plan {
            RelationExpr::Filter { input, predicates: mut own } => {
                own.extend(predicates);
                self.push_predicates(*input, own)
            }
            RelationExpr::Join { .. } | RelationExpr::BinaryJoin { kind: JoinKind::Inner, .. } => {
                self.push_into_inner_join(plan, predicates)
            }
            RelationExpr::BinaryJoin { .. } => self.push_into_outer_join(plan, predicates),
            RelationExpr::Barrier { input, is_leakproof } => self.push_into_barrier(*input, is_leakproof, predicates),
            RelationExpr::Threshold { .. } => self.push_into_threshold(plan, predicates),
            other => self.push_into_operator(other, predicates),
        };
        plan.filter(volatile)
    }

    /// As in PostgreSQL, `EXCEPT` hides the rows that it removes.
    fn push_into_threshold(&mut self, plan: RelationExpr, predicates: Vec<ScalarExpr>) -> RelationExpr {
        // A conversion would keep only one of two rows that cancel.
        let (remaining, comparisons) = predicates.into_iter().partition(has_conversion);
        self.push_through_barrier(plan, false, comparisons, Self::push_into_operator).filter(remaining)
    }

    fn push_into_operator(&mut self, mut plan: RelationExpr, mut predicates: Vec<ScalarExpr>) -> RelationExpr {
        match &mut plan {
            RelationExpr::Let { id, value, body } => {
                let (takes_predicates, columns) = (self.correlated_inputs.contains(id), 0..value.get_arity());
                let pushed = predicates.extract_if(.., |predicate| takes_predicates && reads_only(predicate, &columns));
                **value = self.push_predicates(value.take(), pushed.collect());
                self.analyzer.add_binding(*id, value);
                **body = self.push_predicates(body.take(), predicates);
                return plan;
            }
            RelationExpr::Distinct { input } => {
                **input = self.push_predicates(input.take(), predicates);
                let is_redundant = self.analyzer.find_unique_key(input).is_some();
                return if is_redundant { input.take() } else { plan };
            }
            RelationExpr::Window { .. } => limit_row_number(&mut plan, &mut predicates),
            _ => {}
        }
        let mut pushed = Vec::new();
        let input_count = plan.list_inputs().len();
        predicates.retain(|predicate| {
            let Some(rewritten) = rewrite_for_input(&plan, predicate) else { return true };
            let pushed_count = input_count * binder::count_nodes([&rewritten]);
            let is_pushed =
                self.budget.charge_nodes(pushed_count.saturating_sub(binder::count_nodes([predicate]))).is_some();
            pushed.extend(is_pushed.then_some(rewritten));
            !is_pushed
        });
        if matches!(&plan, RelationExpr::Reduce { group_key, .. } if group_key.is_empty()) {
            // The aggregate has a row even without input, so a condition on parameters also stays above it.
            let conditions = predicates.iter().filter(|predicate| is_constant(predicate) && !predicate.can_fail());
            let has_parameter = |node: &ScalarExpr| matches!(node, ScalarExpr::Parameter(_));
            let conditions = conditions.filter(|predicate| predicate.contains(has_parameter));
            pushed
                .extend(conditions.filter(|predicate| self.budget.charge_expressions([*predicate]).is_some()).cloned());
        }
        for input in plan.list_inputs_mut() {
            *input = self.push_predicates(input.take(), pushed.clone());
        }
        plan.filter(predicates)
    }
}

/// Returns the predicate on the inputs of `plan` that has the effect of `predicate` on its output.
fn rewrite_for_input(plan: &RelationExpr, predicate: &ScalarExpr) -> Option<ScalarExpr> {
    let reads_only_columns = |columns: &[usize]| predicate.list_columns().iter().all(|column| columns.contains(column));
    let is_unchanged = match plan {
        RelationExpr::Project { columns, .. } => {
            return Some(remap_columns(predicate.clone(), |column| columns[column]));
        }
        RelationExpr::Map { input, expressions } => {
            return inline_expressions(predicate, input.get_arity(), expressions);
        }
        RelationExpr::Reduce { group_key, .. }
            if !group_key.is_empty() && reads_only(predicate, &(0..group_key.len())) =>
        {
            let mut rewritten = predicate.clone();
            let budget = CopyBudget::new(MAX_ADDED_NODE_COUNT);
            substitute_definitions(&mut rewritten, |column| Some(&group_key[column]), &budget)?;
            let is_too_high = measure_height(&rewritten) > MAX_PLAN_DEPTH.max(measure_height(predicate));
            return (!rewritten.is_volatile() && !is_too_high).then_some(rewritten);
        }
        RelationExpr::FlatMap { input, .. } => reads_only(predicate, &(0..input.get_arity())),
        RelationExpr::TopK { group_key: columns, .. } | RelationExpr::Window { partition_key: columns, .. } => {
            reads_only_columns(columns)
        }
        RelationExpr::Union { .. } | RelationExpr::Negate { .. } | RelationExpr::Threshold { .. } => true,
        _ => false,
    };
    is_unchanged.then(|| predicate.clone())
}

/// Replaces the columns from `input_arity` on with the `expressions` that compute them.
pub(super) fn inline_expressions(
    predicate: &ScalarExpr,
    input_arity: usize,
    expressions: &[ScalarExpr],
) -> Option<ScalarExpr> {
    let (mut predicate, budget) = (predicate.clone(), CopyBudget::new(MAX_ADDED_NODE_COUNT));
    while !reads_only(&predicate, &(0..input_arity)) {
        substitute_definitions(&mut predicate, |column| Some(&expressions[column.checked_sub(input_arity)?]), &budget)?;
        if predicate.is_volatile() || count_nodes(&predicate) > MAX_INLINED_NODE_COUNT {
            return None;
        }
    }
    Some(predicate)
}

/// Turns an upper bound on `row_number()` into a `TopK` below the `Window`, which column pruning
/// then removes unless the number itself is selected.
fn limit_row_number(plan: &mut RelationExpr, predicates: &mut Vec<ScalarExpr>) {
    let RelationExpr::Window { input, partition_key, order, peer_order, functions } = plan else {
        return;
    };
    if !functions.iter().all(|function| matches!(function, WindowExpr::RowNumber | WindowExpr::Position)) {
        return;
    }
    let input_arity = input.get_arity();
    let find_limit = |predicate: &ScalarExpr| {
        let (subject, Constraint::Compare(comparison, value)) = Constraint::from_predicate(predicate)? else {
            return None;
        };
        let value = value.as_literal()?.as_int().filter(|_| subject.as_column() >= Some(input_arity))?;
        match comparison {
            Comparison::LtEq => Some((value, true)),
            Comparison::Lt => Some((value.saturating_sub(1), true)),
            Comparison::Eq => Some((value, value <= 1)),
            _ => None,
        }
    };
    let limits = predicates.iter().enumerate().filter_map(|(index, predicate)| Some((find_limit(predicate)?, index)));
    if let Some(((limit, is_exact), index)) = limits.min() {
        **input = RelationExpr::TopK {
            input: Box::new(input.take()),
            group_key: partition_key.clone(),
            order: [&order[..], peer_order].concat(),
            limit: Some(ScalarExpr::new_literal(limit.max(0))),
            offset: None,
        };
        if is_exact {
            predicates.remove(index);
        }
    }
}
