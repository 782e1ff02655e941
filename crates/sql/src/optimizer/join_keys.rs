//! Keys for joins whose condition has no plain equality, and which would otherwise compare every pair of rows.
//!
//! | Condition | Plan |
//! |---|---|
//! | `a = x OR b = y`, `a IN (x, y)` | A join for each branch, without the matches of earlier branches |
//! | `((a, b) = (x, y)) IS NULL`, from `NOT IN` | The same, for the branches "`a` or `b` is NULL" and "`x` or `y` is NULL" |
//! | `a = ANY (array)` | A join with the distinct elements of the array |
//! | `a < x` in a semi or anti join, from `ANY` and `ALL` | A join with `max(x)` |

use std::ops::Range;

use tidemark_expr::{
    AggregateExpr, AggregateKind, Comparison, Function, JoinKey, JoinKind, RelationExpr, ScalarExpr, TableFunction,
    find_side, split_comparison,
};

use super::barrier::{can_distinguish_equal_values, is_single_scan};
use super::bindings::NewBindings;
use super::joins::{BinaryJoin, extract_key, swap_key};
use super::movement::{Movement, can_move, can_move_all};
use super::predicates::Pushdown;
use super::scalar::{normalize_conjuncts, reads_only, remap_columns};
use crate::logical::gate::has_scalar;

/// In a dataflow, each branch stores both inputs again.
const MAX_BRANCH_COUNT: usize = 8;

/// Returns the operands of `subject = ANY (array)`.
fn as_array_search(predicate: &ScalarExpr) -> Option<[&ScalarExpr; 2]> {
    let ScalarExpr::Call { function: Function::Any(operator), arguments } = predicate else { return None };
    (**operator == Function::Compare(Comparison::Eq)).then_some([arguments.first()?, arguments.get(1)?])
}

/// Returns the side whose array `predicate` searches for a value of the other side.
fn find_array_side(predicate: &ScalarExpr, left_arity: usize) -> Option<usize> {
    let [subject_side, array_side] = as_array_search(predicate)?.map(|operand| find_side(operand, left_arity));
    (subject_side? != array_side?).then_some(array_side?)
}

/// Returns the alternatives of `predicate`, if each has a key or reads one side, and at least one has a key.
fn list_keyed_branches(predicate: &ScalarExpr, left_arity: usize) -> Option<Vec<ScalarExpr>> {
    let branches = match (predicate, as_array_search(predicate)) {
        (ScalarExpr::Or(operands), _) if operands.len() <= MAX_BRANCH_COUNT => operands.clone(),
        (_, Some([subject, ScalarExpr::Call { function: Function::MakeArray, arguments }]))
            if arguments.len() <= MAX_BRANCH_COUNT =>
        {
            arguments.iter().map(|element| ScalarExpr::new_equality(subject.clone(), element.clone())).collect()
        }
        _ => return None,
    };
    let is_key = |conjunct: &ScalarExpr| {
        extract_key(conjunct, left_arity).is_some() || find_array_side(conjunct, left_arity).is_some()
    };
    let has_key = |branch: &ScalarExpr| normalize_conjuncts(vec![branch.clone()]).iter().any(is_key);
    let is_usable = |branch: &ScalarExpr| has_key(branch) || find_side(branch, left_arity).is_some();
    (branches.iter().any(has_key) && branches.iter().all(is_usable)).then_some(branches)
}

/// If `predicate` tests whether a comparison of rows is NULL, returns for each side the test that it has a NULL operand.
fn list_null_branches(predicate: &ScalarExpr, left_arity: usize) -> Option<Vec<ScalarExpr>> {
    let ScalarExpr::Call { function: Function::IsNull, arguments } = predicate else { return None };
    let (mut pending, mut tests) = (Vec::from_iter(arguments), [Vec::new(), Vec::new()]);
    while let Some(expression) = pending.pop() {
        if let ScalarExpr::And(operands) | ScalarExpr::Or(operands) = expression {
            pending.extend(operands);
            continue;
        }
        let (_, first, second) = expression.as_comparison()?;
        for operand in [first, second] {
            let side = if reads_only(operand, &(0..left_arity)) { 0 } else { find_side(operand, left_arity)? };
            tests[side].push(ScalarExpr::new_is_null(operand.clone()));
        }
    }
    Some(tests.map(ScalarExpr::Or).into())
}

fn select_columns(plan: RelationExpr, ranges: impl IntoIterator<Item = Range<usize>>) -> RelationExpr {
    plan.project(ranges.into_iter().flatten().collect())
}

impl Pushdown<'_> {
    /// Returns a plan for `join`, whose inputs are optimized.
    pub(super) fn build_join(&mut self, mut join: BinaryJoin) -> RelationExpr {
        if self.should_look_up_left_rows(&join) {
            return look_up_left_rows(join);
        }
        // A query with few left rows still gains lookups in the indexes of the right input.
        let is_cheap = || match self.is_maintained {
            true => self.list_unique_sides(&join).contains(&true),
            false => !join.keys.is_empty() || self.list_unique_sides(&join)[1],
        };
        if join.residual.is_empty()
            || join.kind == JoinKind::Full
            || self.keeps_barriers
            || !can_move_all(&join.residual, Movement::IntoState)
            || is_cheap()
        {
            return join.into();
        }
        if let Some(branches) = self.extract_branches(&mut join) {
            self.is_splitting_join = true;
            let plan = self.split_join(join, &branches);
            self.is_splitting_join = false;
            return plan;
        }
        // Another condition could guard the search, and so could another row that satisfies `EXISTS`.
        let is_unguarded = join.keys.len() + join.residual.len() == 1 && join.kind.has_right_columns();
        let movement = if is_unguarded { Movement::IntoState } else { Movement::Speculation };
        let left_arity = join.sides[0].get_arity();
        let is_search =
            |predicate: &_| find_array_side(predicate, left_arity).is_some() && can_move(predicate, movement);
        match join.residual.iter().position(is_search) {
            Some(index) => self.join_array_elements(join, index),
            None => compare_with_extremes(join).into(),
        }
    }

    /// Returns whether `join` is that of `column IN (subquery)` in a query, with an index on the column and a small subquery.
    fn should_look_up_left_rows(&self, join: &BinaryJoin) -> bool {
        let columns = join.keys.iter().filter_map(|key| key.left.as_column());
        !self.is_maintained
            && join.kind == JoinKind::Semi
            && join.residual.is_empty()
            && can_move_all(join.keys.iter().flat_map(|key| [&key.left, &key.right]), Movement::Speculation)
            && self.analyzer.estimate_lookup_count(&join.sides[0], columns, &join.sides[1]).is_some()
            && !has_scalar(&join.sides[1], |scalar| !can_move(scalar, Movement::Reordering))
    }

    /// Returns for each side of `join` whether a row of the other side has at most one match in it.
    pub(super) fn list_unique_sides(&self, join: &BinaryJoin) -> [bool; 2] {
        let swapped_keys = Vec::from_iter(join.keys.iter().cloned().map(swap_key));
        [
            self.analyzer.has_one_match(&join.sides[0], &swapped_keys),
            self.analyzer.has_one_match(&join.sides[1], &join.keys),
        ]
    }

    /// Returns predicates of which one holds for each match, and removes their disjunction from the condition of `join`.
    fn extract_branches(&self, join: &mut BinaryJoin) -> Option<Vec<ScalarExpr>> {
        // A match in a later branch would suppress the error of an earlier one.
        if self.is_splitting_join
            || !(join.kind == JoinKind::Inner || can_move_all(&join.residual, Movement::Speculation))
        {
            return None;
        }
        let left_arity = join.sides[0].get_arity();
        let movable =
            join.residual.iter().enumerate().filter(|(_, predicate)| can_move(predicate, Movement::Speculation));
        let (index, branches) = movable.into_iter().find_map(|(index, predicate)| {
            let keyed = list_keyed_branches(predicate, left_arity).map(|branches| (Some(index), branches));
            keyed.or_else(|| Some((None, list_null_branches(predicate, left_arity)?)))
        })?;
        let conditions = join.keys.iter().flat_map(|key| [&key.left, &key.right]).chain(&join.residual);
        self.budget.charge_nodes(2 * branches.len() * crate::binder::count_nodes(conditions))?;
        index.into_iter().for_each(|index| drop(join.residual.remove(index)));
        Some(branches)
    }

    fn split_join(&mut self, mut join: BinaryJoin, branches: &[ScalarExpr]) -> RelationExpr {
        let mut bindings = NewBindings::default();
        for side in &mut join.sides {
            // Each copy of a scan can use another index.
            let is_copied = !self.is_maintained
                && is_single_scan(side)
                && self.budget.charge_nodes(2 * branches.len() * crate::binder::count_plan_nodes(side)).is_some();
            if !is_copied {
                *side = self.bind_plan(side.take(), &mut bindings);
            }
        }
        let mut inputs = Vec::new();
        for (index, branch) in branches.iter().enumerate().filter(|_| join.kind.has_right_columns()) {
            let mut part = BinaryJoin { kind: JoinKind::Inner, ..join.clone() };
            let earlier =
                branches[..index].iter().map(|other| ScalarExpr::new_call(Function::IsTrue, vec![other.clone()]));
            part.residual.extend(earlier.map(ScalarExpr::new_not).chain([branch.clone()]));
            inputs.push(self.push_predicates(part.into(), Vec::new()));
        }
        let kind = join.kind;
        // The left side becomes the rows without a match in the branches so far.
        for branch in branches.iter().filter(|_| kind != JoinKind::Inner) {
            if kind == JoinKind::Semi {
                inputs.push(self.test_branch(join.clone(), branch));
            }
            let unmatched = self.test_branch(BinaryJoin { kind: JoinKind::Anti, ..join.clone() }, branch);
            join.sides[0] = self.bind_plan(unmatched, &mut bindings);
        }
        let [unmatched, right] = join.sides;
        match kind {
            JoinKind::Anti => inputs.push(unmatched),
            JoinKind::Left => inputs.push(unmatched.map(vec![ScalarExpr::new_null(); right.get_arity()])),
            _ => {}
        }
        bindings.wrap_plan(RelationExpr::Union { inputs })
    }

    /// Adds `branch` to the semi or anti `join`. A test of the left row becomes a key, which other rows do not match.
    fn test_branch(&mut self, mut join: BinaryJoin, branch: &ScalarExpr) -> RelationExpr {
        if find_side(branch, join.sides[0].get_arity()) == Some(0) {
            join.keys.push(JoinKey { left: branch.clone(), right: ScalarExpr::new_literal(true), nulls_equal: false });
        } else {
            join.residual.push(branch.clone());
        }
        self.join_right_input(join)
    }

    /// Replaces the array search at `index` of the residual with a key.
    fn join_array_elements(&mut self, mut join: BinaryJoin, index: usize) -> RelationExpr {
        let [left_arity, right_arity] = join.sides.each_ref().map(RelationExpr::get_arity);
        let side = find_array_side(&join.residual[index], left_arity).expect("the caller has found the search");
        if side == 0 && join.kind != JoinKind::Inner {
            return self.join_through_domain(join);
        }
        let search =
            remap_columns(join.residual.remove(index), |column| column.checked_sub(left_arity).unwrap_or(column));
        let [subject, array] = as_array_search(&search).expect("the caller has found the search").map(Clone::clone);
        let element = ScalarExpr::Column([left_arity, right_arity][side]);
        let key = JoinKey { left: subject, right: element, nulls_equal: false };
        join.keys.push(if side == 0 { swap_key(key) } else { key });
        let (input, function) = (Box::new(join.sides[side].take()), TableFunction::DistinctElements);
        join.sides[side] = RelationExpr::FlatMap { input, function, arguments: vec![array], with_ordinality: false };
        let right_start = join.sides[0].get_arity();
        for predicate in &mut join.residual {
            predicate
                .map_columns(|column| column.checked_sub(left_arity).map_or(column, |offset| right_start + offset));
        }
        let right_end = right_start + if join.kind.has_right_columns() { right_arity } else { 0 };
        select_columns(join.into(), [0..left_arity, right_start..right_end])
    }

    /// Finds the matches of `join` by an inner join with the distinct values of the left columns that its condition reads.
    fn join_through_domain(&mut self, mut join: BinaryJoin) -> RelationExpr {
        let [left_arity, right_arity] = join.sides.each_ref().map(RelationExpr::get_arity);
        let conditions = || join.keys.iter().map(|key| &key.left).chain(&join.residual);
        if conditions().any(|condition| condition.contains(can_distinguish_equal_values))
            || (conditions().count() > 1 && !can_move_all(conditions(), Movement::Speculation))
        {
            return join.into();
        }
        let read_columns = std::collections::BTreeSet::from_iter(conditions().flat_map(ScalarExpr::list_columns));
        let columns = Vec::from_iter(read_columns.range(..left_arity).copied());
        for condition in join.keys.iter_mut().map(|key| &mut key.left).chain(&mut join.residual) {
            condition.map_columns(|column| {
                columns.partition_point(|read| *read < column) + column.saturating_sub(left_arity)
            });
        }
        let mut bindings = NewBindings::default();
        let left = self.bind_plan(join.sides[0].take(), &mut bindings);
        join.sides[0] = left.clone().project(columns.clone()).distinct();
        let kind = std::mem::replace(&mut join.kind, JoinKind::Inner);
        let right_start = left_arity + columns.len();
        let right_end = right_start + if kind.has_right_columns() { right_arity } else { 0 };
        let joined = BinaryJoin::new_lookup(kind, [left, self.build_join(join)], &columns);
        bindings.wrap_plan(select_columns(joined.into(), [0..left_arity, right_start..right_end]))
    }

    /// Turns the optimized `input` of a `Distinct` into a semi join, if it selects one side of a join by an inequality.
    /// That is the plan of `ANY` and `ALL` outside of `WHERE`.
    pub(super) fn remove_repeated_matches(&mut self, input: &mut RelationExpr) {
        let RelationExpr::Project { input: plan, columns } = input else { return };
        let RelationExpr::BinaryJoin { kind: JoinKind::Inner, left, residual, .. } = &**plan else { return };
        let left_arity = left.get_arity();
        let selects_side = |side| columns.iter().all(|column| usize::from(*column >= left_arity) == side);
        let Some(side) = [0, 1].into_iter().find(|side| selects_side(*side)) else { return };
        if matches!(&residual[..], [predicate] if predicate.as_comparison().is_some() && can_move(predicate, Movement::IntoState))
            && let Some(join) = BinaryJoin::take_from(plan)
        {
            columns.iter_mut().for_each(|column| *column -= side * left_arity);
            let join = if side == 0 { join } else { join.swap_sides() };
            **plan = self.build_join(BinaryJoin { kind: JoinKind::Semi, ..join });
        }
    }
}

/// Turns the semi `join` into an inner join that starts with the distinct keys of its right side.
fn look_up_left_rows(mut join: BinaryJoin) -> RelationExpr {
    let left_columns = (join.keys.len()..).take(join.sides[0].get_arity()).collect();
    let group_key = extract_right_keys(&mut join);
    join.sides[1] = RelationExpr::Reduce { input: Box::new(join.sides[1].take()), group_key, aggregates: Vec::new() };
    RelationExpr::from(BinaryJoin { kind: JoinKind::Inner, ..join.swap_sides() }).project(left_columns)
}

/// Returns the right operands of the keys of `join`, and replaces them with the first right columns.
fn extract_right_keys(join: &mut BinaryJoin) -> Vec<ScalarExpr> {
    join.keys
        .iter_mut()
        .zip(0..)
        .map(|(key, index)| std::mem::replace(&mut key.right, ScalarExpr::Column(index)))
        .collect()
}

/// If only one comparison decides a semi or anti `join` within a key, keeps only the extremes of its right operand.
fn compare_with_extremes(mut join: BinaryJoin) -> BinaryJoin {
    let left_arity = join.sides[0].get_arity();
    let (false, [predicate]) = (join.kind.has_right_columns(), &join.residual[..]) else { return join };
    let Some((comparison, [left, right])) = split_comparison(predicate, left_arity) else { return join };
    let kinds: &[AggregateKind] = match comparison {
        _ if !can_move(&right, Movement::Speculation) => return join,
        Comparison::Eq => return join,
        Comparison::Lt | Comparison::LtEq => &[AggregateKind::Max],
        Comparison::Gt | Comparison::GtEq => &[AggregateKind::Min],
        // The groups of a key are usually small, and their extremes then take more state than their rows.
        Comparison::NotEq if !join.keys.is_empty() => return join,
        Comparison::NotEq => &[AggregateKind::Min, AggregateKind::Max],
    };
    let aggregates = kinds.iter().map(|kind| AggregateExpr {
        function: (*kind).into(),
        arguments: vec![right.clone()],
        is_distinct: false,
        filter: None,
    });
    let mut group_key = extract_right_keys(&mut join);
    // An empty input must give no row, for which the left operand could fail.
    group_key.extend(group_key.is_empty().then(|| ScalarExpr::new_literal(true)));
    let extremes = (left_arity + group_key.len()..).take(kinds.len()).map(ScalarExpr::Column);
    let comparisons = extremes.map(|extreme| ScalarExpr::new_comparison(comparison, left.clone(), extreme));
    join.residual = normalize_conjuncts(vec![ScalarExpr::Or(comparisons.collect())]);
    let input = Box::new(join.sides[1].take());
    join.sides[1] = RelationExpr::Reduce { input, group_key, aggregates: aggregates.collect() };
    join
}
