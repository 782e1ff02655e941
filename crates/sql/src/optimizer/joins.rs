//! Predicate pushdown into joins.
//!
//! Besides moving predicates, this transfers constraints across join keys: if one input's key is
//! known to equal `$1`, so must the other's, and both can be read from an index in the same round.

use std::ops::Range;

use tidemark_expr::{Comparison, Function, JoinKey, JoinKind, RelationExpr, ScalarExpr};

use super::join_order::JoinGraph;
use super::predicates::Pushdown;
use super::scalar::{
    Constraint, as_join_equality, is_constant, is_temporal, normalize_conjuncts, propagates_null, reads_only,
    rejects_null, remap_columns,
};

/// The leaves of a tree of inner joins, and its predicates over their concatenated columns.
#[derive(Default)]
struct FlatJoin {
    inputs: Vec<RelationExpr>,
    ranges: Vec<Range<usize>>,
    predicates: Vec<ScalarExpr>,
}

impl FlatJoin {
    /// Adds the leaves and predicates of `plan` and returns the position of each of its columns.
    fn add_plan(&mut self, plan: RelationExpr) -> Vec<usize> {
        let (columns, predicates): (Vec<usize>, _) = match plan {
            RelationExpr::Join { inputs, equivalences } => {
                let pairs = equivalences
                    .iter()
                    .flat_map(|class| class.iter().zip(class.iter().cycle().skip(1)).take(class.len().max(2) - 1));
                let predicates =
                    pairs.map(|(left, right)| ScalarExpr::new_equality(left.clone(), right.clone())).collect();
                (inputs.into_iter().flat_map(|input| self.add_plan(input)).collect(), predicates)
            }
            RelationExpr::BinaryJoin { kind: JoinKind::Inner, left, right, keys, residual } => {
                let mut columns = self.add_plan(*left);
                let predicates = keys.into_iter().map(|key| convert_key(key, columns.len())).chain(residual).collect();
                columns.extend(self.add_plan(*right));
                (columns, predicates)
            }
            RelationExpr::Filter { input, predicates }
                if is_inner_join(&input) && !predicates.iter().any(ScalarExpr::is_volatile) =>
            {
                (self.add_plan(*input), predicates)
            }
            RelationExpr::Project { input, columns } if is_inner_join(&input) => {
                let positions = self.add_plan(*input);
                return columns.into_iter().map(|column| positions[column]).collect();
            }
            leaf => {
                let start = self.ranges.last().map_or(0, |range| range.end);
                let range = start..start + leaf.get_arity();
                self.inputs.push(leaf);
                self.ranges.push(range.clone());
                return range.collect();
            }
        };
        self.add_predicates(predicates, &columns);
        columns
    }

    fn add_predicates(&mut self, predicates: Vec<ScalarExpr>, positions: &[usize]) {
        let remapped = predicates.into_iter().map(|predicate| remap_columns(predicate, |column| positions[column]));
        self.predicates.extend(remapped);
    }
}

fn is_inner_join(plan: &RelationExpr) -> bool {
    match plan {
        RelationExpr::Join { .. } | RelationExpr::BinaryJoin { kind: JoinKind::Inner, .. } => true,
        RelationExpr::Filter { input, .. } | RelationExpr::Project { input, .. } => is_inner_join(input),
        _ => false,
    }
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
    /// Flattens a tree of inner joins, optimizes its leaves and joins them in a good order.
    pub(super) fn push_into_inner_join(&mut self, plan: RelationExpr, predicates: Vec<ScalarExpr>) -> RelationExpr {
        let mut join = FlatJoin::default();
        let positions = join.add_plan(plan);
        join.add_predicates(predicates, &positions);
        let FlatJoin { mut inputs, ranges, predicates } = join;

        let mut graph = JoinGraph::new(ranges.clone());
        let mut local_predicates = vec![Vec::new(); inputs.len()];
        let mut deferred = Vec::new();
        for mut predicate in normalize_conjuncts(predicates) {
            self.strengthen_equality(&mut predicate, &inputs, &ranges);
            match ranges.iter().position(|range| reads_only(&predicate, range)) {
                _ if predicate.is_volatile() => deferred.push(predicate),
                Some(index) => local_predicates[index].push(predicate),
                None if is_temporal(&predicate) || inputs.is_empty() => deferred.push(predicate),
                None => graph.add_predicate(predicate),
            }
        }
        self.copy_constant_guards(&mut local_predicates);
        for (subject, constraint) in local_predicates.iter().flatten().filter_map(Constraint::from_predicate) {
            graph.add_facts(subject, vec![constraint]);
        }
        for (input, range) in inputs.iter().zip(&ranges) {
            self.collect_facts(input, range, &mut graph);
        }
        for ((input, range), predicates) in inputs.iter_mut().zip(&ranges).zip(local_predicates) {
            let shift = |predicate| remap_columns(predicate, |column| column - range.start);
            // A key is evaluated only on the rows of its input, so what it implies goes no deeper if that could show.
            let (remaining, implied): (Vec<_>, Vec<_>) =
                (graph.list_implied_predicates(range, &self.budget).into_iter())
                    .map(shift)
                    .partition(|predicate| predicate.can_fail_for_row() || self.must_stay_above(input, predicate));
            let guards = remaining.iter().filter_map(|predicate| self.copy_as_guard(input, predicate));
            let pushed = predicates.into_iter().map(shift).chain(implied).chain(guards).collect();
            *input = self.push_predicates(input.take(), pushed).filter(remaining);
            self.collect_facts(input, range, &mut graph);
        }
        graph.build_tree(inputs, &self.analyzer).filter(deferred).project(positions)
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

    /// Pushes `predicates` into a left, full, semi or anti join.
    pub(super) fn push_into_outer_join(&mut self, plan: RelationExpr, predicates: Vec<ScalarExpr>) -> RelationExpr {
        let RelationExpr::BinaryJoin { mut kind, left, right, mut keys, residual } = plan else {
            return plan.filter(predicates);
        };
        let left_columns = 0..left.get_arity();
        let right_columns = left_columns.end..left_columns.end + right.get_arity();
        let rejects = |columns| predicates.iter().any(|predicate| rejects_null(predicate, columns));
        if kind == JoinKind::Full && rejects(&left_columns) {
            kind = JoinKind::Left;
        }
        if kind.has_right_columns() && rejects(&right_columns) {
            let join = match kind {
                JoinKind::Full => build_right_join(*left, *right, keys, residual),
                _ => RelationExpr::BinaryJoin { kind: JoinKind::Inner, left, right, keys, residual },
            };
            return self.push_predicates(join, predicates);
        }

        let (mut left_predicates, mut right_predicates, mut conditions) = (Vec::new(), Vec::new(), Vec::new());
        for predicate in normalize_conjuncts(residual) {
            let is_movable = kind != JoinKind::Full && !predicate.is_volatile();
            if is_movable && reads_only(&predicate, &right_columns) {
                right_predicates.push(remap_columns(predicate, |column| column - right_columns.start));
            } else if is_movable && kind == JoinKind::Semi && reads_only(&predicate, &left_columns) {
                left_predicates.push(predicate);
            } else if let Some(key) = extract_key(&predicate, left_columns.end) {
                keys.push(key);
            } else {
                conditions.push(predicate);
            }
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

        let left = self.push_predicates(*left, left_predicates);
        let mut final_predicates = Vec::new();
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
        let right = self.push_predicates(*right, right_predicates).filter(final_predicates);
        RelationExpr::BinaryJoin { kind, left: Box::new(left), right: Box::new(right), keys, residual: conditions }
            .filter(remaining)
    }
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

/// Builds `left RIGHT JOIN right` as a left join with the inputs swapped.
fn build_right_join(
    left: RelationExpr,
    right: RelationExpr,
    keys: Vec<JoinKey>,
    residual: Vec<ScalarExpr>,
) -> RelationExpr {
    let (left_arity, right_arity) = (left.get_arity(), right.get_arity());
    let positions: Vec<usize> = (right_arity..right_arity + left_arity).chain(0..right_arity).collect();
    RelationExpr::BinaryJoin {
        kind: JoinKind::Left,
        left: Box::new(right),
        right: Box::new(left),
        keys: keys.into_iter().map(swap_key).collect(),
        residual: residual.into_iter().map(|predicate| remap_columns(predicate, |column| positions[column])).collect(),
    }
    .project(positions)
}
