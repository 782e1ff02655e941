//! Selects the rows of a source by the hash of a key, with filters directly on its inputs.

use std::collections::BTreeSet;

use tidemark_expr::{Function, RelationExpr, RouteId, ScalarExpr};
use tidemark_repr::HashRange;

use super::{Planner, to_expressions};
use crate::optimizer::growth::substitute_definitions;
use crate::optimizer::scalar::{count_nodes, reads_only};

/// Replacing mapped columns by their expressions can double a key at each level.
const MAX_KEY_NODE_COUNT: usize = 4096;

pub(super) fn contains_operator(plan: &RelationExpr, predicate: fn(&RelationExpr) -> bool) -> bool {
    predicate(plan) || plan.list_inputs().into_iter().any(|input| contains_operator(input, predicate))
}

fn build_range_test(key: Vec<ScalarExpr>, route: Option<RouteId>) -> ScalarExpr {
    ScalarExpr::new_call(Function::IsInRange(HashRange::ALL, route), key)
}

/// Returns whether the test of `key` applies directly to the rows of `source`.
///
/// A computed key can be slow, so it must not see the rows that a view hides. Its test follows the other predicates of a
/// collection, and stays above a barrier.
fn is_leaf(source: &RelationExpr, key: &[ScalarExpr]) -> bool {
    let is_computed = || key.iter().any(|part| part.as_column().is_none());
    match source {
        RelationExpr::Get { .. } | RelationExpr::Values { .. } => true,
        RelationExpr::Filter { input, .. } => matches!(**input, RelationExpr::Get { .. }) && is_computed(),
        RelationExpr::Barrier { .. } => is_computed(),
        _ => false,
    }
}

impl Planner<'_> {
    /// Calls `visitor` with each leaf of `source`, and with `key` in terms of that leaf. Fails if one part of the key
    /// gets too large, or all its copies exceed the budget.
    fn visit_leaves(
        &self,
        source: &mut RelationExpr,
        mut key: Vec<ScalarExpr>,
        visitor: &mut impl FnMut(&mut RelationExpr, Vec<ScalarExpr>),
    ) -> Option<()> {
        self.budget.charge_expressions(&key)?;
        if is_leaf(source, &key) {
            visitor(source, key);
            return Some(());
        }
        match source {
            RelationExpr::Project { columns, .. } => {
                key.iter_mut().for_each(|part| part.map_columns(|column| columns[column]));
            }
            RelationExpr::Map { input, expressions } => {
                let input_arity = input.get_arity();
                key.iter_mut().try_for_each(|part| self.inline_columns(part, input_arity, expressions))?;
            }
            _ => {}
        }
        source.list_inputs_mut().into_iter().try_for_each(|input| self.visit_leaves(input, key.clone(), visitor))
    }

    /// Replaces the columns of `part` from `input_arity` on with the `expressions` that compute them.
    fn inline_columns(&self, part: &mut ScalarExpr, input_arity: usize, expressions: &[ScalarExpr]) -> Option<()> {
        while !reads_only(part, &(0..input_arity)) {
            self.budget.charge_expressions([&*part])?;
            substitute_definitions(part, |column| Some(&expressions[column.checked_sub(input_arity)?]), &self.budget)?;
            if count_nodes(part) > MAX_KEY_NODE_COUNT {
                return None;
            }
        }
        Some(())
    }

    /// Returns whether `key` consists of stored columns, which the worker of an input hashes once for all consumers.
    pub(super) fn is_stored_key(&self, source: &RelationExpr, key: &[ScalarExpr]) -> bool {
        let mut is_stored = true;
        let mut check_key = |_: &mut RelationExpr, key: Vec<ScalarExpr>| {
            is_stored &= key.iter().all(|part| part.as_column().is_some());
        };
        let is_complete = self.visit_leaves(&mut source.clone(), key.to_vec(), &mut check_key).is_some();
        is_complete && is_stored
    }

    /// Keeps the rows whose `key` passes the test that `build_test` returns for it. A row whose key fails passes, and
    /// then raises the same error as in the original plan.
    fn select_rows(
        &self,
        mut source: RelationExpr,
        key: &[ScalarExpr],
        build_test: impl Fn(Vec<ScalarExpr>) -> ScalarExpr,
    ) -> Option<RelationExpr> {
        self.visit_leaves(&mut source, key.to_vec(), &mut |leaf, key| {
            let test = build_test(key);
            let test = test.ignore_errors();
            *leaf = leaf.take().filter(vec![test]);
        })?;
        Some(source)
    }

    /// Keeps the rows whose `key` is in the partition's range. Workers look for hot keys only if there is a `route`.
    pub(super) fn select_range(
        &self,
        source: RelationExpr,
        key: &[ScalarExpr],
        route: Option<RouteId>,
    ) -> Option<RelationExpr> {
        self.select_rows(source, key, |key| build_range_test(key, route))
    }

    /// Returns the rows whose `key` has one of `hashes`, and the others.
    pub(super) fn separate_hot_rows(
        &self,
        source: RelationExpr,
        key: &[ScalarExpr],
        hashes: &BTreeSet<u16>,
    ) -> Option<(RelationExpr, RelationExpr)> {
        self.budget.charge_plan(&source)?;
        let build_test = |key| ScalarExpr::new_call(Function::HasHash(hashes.iter().copied().collect()), key);
        let hot_rows = self.select_rows(source.clone(), key, build_test)?;
        Some((hot_rows, self.select_rows(source, key, |key| ScalarExpr::new_not(build_test(key)))?))
    }

    /// Gives each partition an even share of `source`. Each input is split by its own key, so that a partition reads
    /// only the aligned partitions of a table. Rows that cancel each other must meet, however.
    pub(super) fn select_share(&self, mut source: RelationExpr) -> Option<RelationExpr> {
        if contains_operator(&source, |plan| matches!(plan, RelationExpr::Negate { .. })) {
            let key = to_expressions(0..source.get_arity());
            return self.select_range(source, &key, None);
        }
        self.visit_leaves(&mut source, Vec::new(), &mut |leaf, _| {
            let test = build_range_test(to_expressions(self.list_leaf_key(leaf)), None);
            *leaf = leaf.take().filter(vec![test]);
        })?;
        self.budget.charge_plan(&source)?;
        Some(source)
    }
}
