//! Predicate pushdown into joins.
//!
//! Besides moving predicates, this transfers constraints across join keys: if one input's key is
//! known to equal `$1`, so must the other's, and both can be read from an index in the same round.

use std::ops::Range;

use tidemark_expr::{Comparison, Function, JoinKey, JoinKind, RelationExpr, ScalarExpr};

use super::flat_join::{FlatJoin, is_reorderable_join};
use super::join_order::JoinGraph;
use super::movement::{Movement, can_move};
use super::outer_joins::reduce_outer_joins;
use super::predicates::Pushdown;
use super::scalar::{
    Constraint, as_join_equality, derive_local_predicate, is_constant, normalize_conjuncts, propagates_null,
    reads_only, remap_columns,
};

/// The parts of a [`RelationExpr::BinaryJoin`].
#[derive(Clone)]
pub(super) struct BinaryJoin {
    pub kind: JoinKind,
    /// The left and the right input.
    pub sides: [RelationExpr; 2],
    pub keys: Vec<JoinKey>,
    pub residual: Vec<ScalarExpr>,
}

impl BinaryJoin {
    /// Creates the join in which the `left_columns` are not distinct from the first right columns.
    pub fn new_lookup(kind: JoinKind, sides: [RelationExpr; 2], left_columns: &[usize]) -> Self {
        let build_key = |(right, left): (usize, &usize)| JoinKey {
            left: ScalarExpr::Column(*left),
            right: ScalarExpr::Column(right),
            nulls_equal: true,
        };
        Self { kind, sides, keys: left_columns.iter().enumerate().map(build_key).collect(), residual: Vec::new() }
    }

    /// Moves the parts out of `plan` if it is a binary join. The caller must then replace `plan`.
    pub fn take_from(plan: &mut RelationExpr) -> Option<Self> {
        let RelationExpr::BinaryJoin { kind, left, right, keys, residual } = plan else { return None };
        let sides = [left.take(), right.take()];
        Some(Self { kind: *kind, sides, keys: std::mem::take(keys), residual: std::mem::take(residual) })
    }

    /// Exchanges the inputs, and keeps the condition and the kind.
    pub fn swap_sides(mut self) -> Self {
        let [left_arity, right_arity] = self.sides.each_ref().map(RelationExpr::get_arity);
        for predicate in &mut self.residual {
            predicate.map_columns(|column| column.checked_sub(left_arity).unwrap_or(right_arity + column));
        }
        self.sides.reverse();
        Self { keys: self.keys.into_iter().map(swap_key).collect(), ..self }
    }
}

impl From<BinaryJoin> for RelationExpr {
    fn from(BinaryJoin { kind, sides, keys, residual }: BinaryJoin) -> Self {
        let [left, right] = sides.map(Box::new);
        Self::BinaryJoin { kind, left, right, keys, residual }
    }
}

/// Returns the whole condition of a join as predicates over the left row followed by the right row.
pub(super) fn list_conditions(keys: Vec<JoinKey>, residual: Vec<ScalarExpr>, left_arity: usize) -> Vec<ScalarExpr> {
    keys.into_iter().map(|key| convert_key(key, left_arity)).chain(residual).collect()
}

/// Returns `key` as a predicate over the left row followed by the right row.
fn convert_key(key: JoinKey, left_arity: usize) -> ScalarExpr {
    let right = remap_columns(key.right, |column| column + left_arity);
    if key.nulls_equal {
        ScalarExpr::new_call(Function::IsNotDistinct, vec![key.left, right])
    } else {
        ScalarExpr::new_equality(key.left, right)
    }
}

/// Returns `predicate` as a key if it equates an expression of each side.
pub(super) fn extract_key(predicate: &ScalarExpr, left_arity: usize) -> Option<JoinKey> {
    let (first, second, nulls_equal) = as_join_equality(predicate)?;
    let is_left = |side: &ScalarExpr| side.list_columns().last().is_some_and(|last| *last < left_arity);
    let is_right = |side: &ScalarExpr| side.list_columns().first().is_some_and(|first| *first >= left_arity);
    let (left, right) = if is_left(first) { (first, second) } else { (second, first) };
    (is_left(left) && is_right(right)).then(|| JoinKey {
        left: left.clone(),
        right: remap_columns(right.clone(), |column| column - left_arity),
        nulls_equal,
    })
}

impl Pushdown<'_> {
    /// Returns a plan for the rows of the join `plan` that pass `predicates`.
    pub(super) fn push_into_join(&mut self, mut plan: RelationExpr, predicates: Vec<ScalarExpr>) -> RelationExpr {
        reduce_outer_joins(&mut plan, &predicates);
        match plan {
            _ if is_reorderable_join(&plan) => self.push_into_join_tree(plan, predicates),
            RelationExpr::BinaryJoin { kind, left, right, keys, residual } => {
                self.push_into_fixed_join(BinaryJoin { kind, sides: [*left, *right], keys, residual }, predicates)
            }
            other => self.push_predicates(other, predicates),
        }
    }

    /// Flattens a tree of joins, optimizes its leaves and joins them in a good order.
    fn push_into_join_tree(&mut self, plan: RelationExpr, predicates: Vec<ScalarExpr>) -> RelationExpr {
        let mut join = FlatJoin::default();
        let columns = join.add_plan(plan);
        join.add_predicates(predicates, &columns);
        let FlatJoin { mut inputs, ranges, mut predicates, mut dependent_joins } = join;
        for (index, join) in dependent_joins.iter_mut().filter(|(_, join)| join.kind == JoinKind::Semi) {
            predicates.extend(extract_local_predicates(&mut join.residual, &(0..ranges[*index].start)));
        }

        let has_dependent_joins = !dependent_joins.is_empty();
        let mut graph = JoinGraph::new(ranges.clone(), dependent_joins);
        let mut local_predicates = vec![Vec::new(); inputs.len()];
        let mut deferred = Vec::new();
        for mut predicate in normalize_conjuncts(predicates) {
            if !graph.reads_dependent_input(&predicate) {
                self.strengthen_equality(&mut predicate, &inputs, &ranges);
            }
            match ranges.iter().position(|range| reads_only(&predicate, range)) {
                _ if !can_move(&predicate, Movement::Pushdown) || inputs.is_empty() => deferred.push(predicate),
                Some(index) if !graph.is_dependent(index) => local_predicates[index].push(predicate),
                _ if !can_move(&predicate, Movement::IntoState) && !has_dependent_joins => deferred.push(predicate),
                _ => graph.add_predicate(predicate),
            }
        }
        self.copy_constant_guards(&mut local_predicates);
        for (subject, constraint) in local_predicates.iter().flatten().filter_map(Constraint::from_predicate) {
            graph.add_facts(subject, vec![constraint]);
        }
        for (input, range) in inputs.iter().zip(&ranges) {
            self.collect_facts(input, range, &mut graph);
        }
        for (index, (input, predicates)) in inputs.iter_mut().zip(local_predicates).enumerate() {
            if graph.is_dependent(index) {
                continue;
            }
            let range = &ranges[index];
            let shift = |predicate| remap_columns(predicate, |column| column - range.start);
            // A key is evaluated only on the rows of its input, so what it implies goes no deeper if that could show.
            let (remaining, implied): (Vec<_>, Vec<_>) =
                (graph.list_implied_predicates(index, &self.budget).into_iter())
                    .map(shift)
                    .partition(|predicate| predicate.can_fail_for_row() || self.must_stay_above(input, predicate));
            let guards = remaining.iter().filter_map(|predicate| self.copy_as_guard(input, predicate));
            let pushed = predicates.into_iter().map(shift).chain(implied).chain(guards).collect();
            *input = self.push_predicates(input.take(), pushed).filter(remaining);
            self.collect_facts(input, range, &mut graph);
        }
        graph.build_tree(inputs, deferred, &columns, self)
    }

    /// Gives every input the predicates without columns, which the first one has, so that `$1 <> 0` guards `a / $1 > 0`.
    fn copy_constant_guards(&self, local_predicates: &mut [Vec<ScalarExpr>]) {
        let can_fail = local_predicates.iter().flatten().any(ScalarExpr::can_fail);
        let Some((first, others)) = local_predicates.split_first_mut().filter(|_| can_fail) else { return };
        for guard in first.iter().filter(|predicate| is_constant(predicate)) {
            for predicates in &mut *others {
                predicates.extend(self.budget.charge_expressions([guard]).map(|()| guard.clone()));
            }
        }
    }

    /// Turns `a IS NOT DISTINCT FROM b` into `a = b` if one side is never NULL, so that it joins a class.
    fn strengthen_equality(&self, predicate: &mut ScalarExpr, inputs: &[RelationExpr], ranges: &[Range<usize>]) {
        let is_non_null = |column: usize| {
            let index = ranges.partition_point(|range| range.end <= column);
            self.analyzer.is_non_null(&inputs[index], column - ranges[index].start)
        };
        if let ScalarExpr::Call { function: function @ Function::IsNotDistinct, arguments } = predicate
            && arguments.iter().filter_map(ScalarExpr::as_column).any(is_non_null)
        {
            *function = Function::Compare(Comparison::Eq);
        }
    }

    fn collect_facts(&self, input: &RelationExpr, range: &Range<usize>, graph: &mut JoinGraph) {
        for column in graph.list_joined_columns(range) {
            graph.add_facts(&ScalarExpr::Column(column), self.analyzer.list_facts(input, column - range.start));
        }
    }

    /// Pushes `predicates` into a left, full, semi or anti join that keeps its position.
    fn push_into_fixed_join(&mut self, join: BinaryJoin, predicates: Vec<ScalarExpr>) -> RelationExpr {
        let BinaryJoin { kind, sides: [left, right], keys, mut residual } = join;
        let left_columns = 0..left.get_arity();
        let (mut left_predicates, mut right_predicates) = (Vec::new(), Vec::new());
        if kind == JoinKind::Semi {
            left_predicates = extract_local_predicates(&mut residual, &left_columns);
        }
        let mut remaining = Vec::new();
        for predicate in predicates {
            if kind != JoinKind::Full && reads_only(&predicate, &left_columns) {
                left_predicates.push(predicate);
            } else if let Some((key, constraint)) = find_merged_key_constraint(&predicate, &keys, left_columns.end) {
                left_predicates.push(constraint.to_predicate(key.left.clone()));
                right_predicates.push(constraint.to_predicate(key.right.clone()));
                remaining.push(predicate);
            } else {
                remaining.push(predicate);
            }
        }

        let left = self.push_predicates(left, left_predicates);
        self.join_right_input(BinaryJoin { kind, sides: [left, right.filter(right_predicates)], keys, residual })
            .filter(remaining)
    }

    /// Builds a left, full, semi or anti `join`. Its left side is optimized already, and its right side is optimized here.
    pub(super) fn join_right_input(&mut self, join: BinaryJoin) -> RelationExpr {
        let BinaryJoin { kind, sides: [left, right], mut keys, residual } = join;
        let left_arity = left.get_arity();
        let right_columns = left_arity..left_arity + right.get_arity();
        let shift = |predicate| remap_columns(predicate, |column| column - left_arity);
        let (mut right_predicates, mut final_predicates, mut conditions) = (Vec::new(), Vec::new(), Vec::new());
        for predicate in normalize_conjuncts(residual) {
            let is_movable = kind != JoinKind::Full && can_move(&predicate, Movement::Pushdown);
            if is_movable && reads_only(&predicate, &right_columns) {
                right_predicates.push(shift(predicate));
            } else if let Some(key) = extract_key(&predicate, left_arity) {
                keys.push(key);
            } else {
                let derived = derive_local_predicate(&predicate, &right_columns, &self.budget);
                if let Some(derived) = derived.filter(|_| is_movable).map(shift) {
                    let is_final = self.must_stay_above(&right, &derived);
                    if is_final { &mut final_predicates } else { &mut right_predicates }.push(derived);
                }
                conditions.push(predicate);
            }
        }
        for key in keys.iter_mut().filter(|_| kind != JoinKind::Full) {
            let Some(column) = key.left.as_column() else { continue };
            key.nulls_equal &= !self.analyzer.is_non_null(&left, column);
            if !key.nulls_equal {
                let facts = self.analyzer.list_facts(&left, column);
                let is_final = key.right.can_fail() || self.must_stay_above(&right, &key.right);
                let target = if is_final { &mut final_predicates } else { &mut right_predicates };
                target.extend(facts.iter().filter_map(|fact| fact.copy_predicate(&key.right, &self.budget)));
            }
        }
        right_predicates.extend(final_predicates.iter().filter_map(|predicate| self.copy_as_guard(&right, predicate)));
        let right = self.push_predicates(right, right_predicates).filter(final_predicates);
        self.build_join(BinaryJoin { kind, sides: [left, right], keys, residual: conditions })
    }
}

/// Removes the conjuncts of `residual` that can filter the input with `columns` instead.
fn extract_local_predicates(residual: &mut Vec<ScalarExpr>, columns: &Range<usize>) -> Vec<ScalarExpr> {
    *residual = normalize_conjuncts(std::mem::take(residual));
    residual
        .extract_if(.., |predicate| reads_only(predicate, columns) && can_move(predicate, Movement::Pushdown))
        .collect()
}

/// Recognizes a constraint on `coalesce(left key, right key)`, the column of `FULL JOIN ... USING`.
/// Only rows whose own key satisfies it contribute to an output row that does.
fn find_merged_key_constraint<'a>(
    predicate: &ScalarExpr,
    keys: &'a [JoinKey],
    left_arity: usize,
) -> Option<(&'a JoinKey, Constraint)> {
    let (ScalarExpr::Coalesce(operands), constraint) = Constraint::from_predicate(predicate)? else {
        return None;
    };
    let is_merged = |key: &&JoinKey| {
        key.right.as_column().is_some_and(|column| {
            let is_left_strict = propagates_null(&key.left, &(0..left_arity));
            is_left_strict && *operands == [key.left.clone(), ScalarExpr::Column(column + left_arity)]
        })
    };
    Some((keys.iter().find(is_merged)?, constraint))
}

/// Returns `key` for the join with its inputs swapped.
pub fn swap_key(key: JoinKey) -> JoinKey {
    JoinKey { left: key.right, right: key.left, nulls_equal: key.nulls_equal }
}
