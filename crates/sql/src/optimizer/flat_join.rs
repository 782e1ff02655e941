//! A tree of joins as a list of inputs and predicates, in which the order of the query text has no meaning.
//!
//! The right input of a left, semi or anti join is a *dependent input*. Such a join handles each left row by itself, so it
//! commutes with the inner joins and the filters of its left side, once the columns that its condition reads are present.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_expr::{JoinKey, JoinKind, RelationExpr, ScalarExpr};

use super::joins::list_conditions;
use super::movement::{Movement, can_move, can_move_all};
use super::scalar::remap_columns;
use crate::logical::gate::has_scalar;

/// How a dependent input is joined.
pub(super) struct DependentJoin {
    pub kind: JoinKind,
    /// Their left expressions read the concatenated columns of all inputs.
    pub keys: Vec<JoinKey>,
    /// Over the concatenated columns of all inputs.
    pub residual: Vec<ScalarExpr>,
    /// The inputs that its left side must contain, in ascending order. It is never empty, and all precede this input.
    pub required_inputs: Vec<usize>,
}

/// The leaves of a tree of joins, and its predicates over their concatenated columns.
#[derive(Default)]
pub(super) struct FlatJoin {
    pub inputs: Vec<RelationExpr>,
    pub ranges: Vec<Range<usize>>,
    pub predicates: Vec<ScalarExpr>,
    /// By the index of the input.
    pub dependent_joins: BTreeMap<usize, DependentJoin>,
}

impl FlatJoin {
    /// Adds the leaves and predicates of `plan` and returns the position of each of its columns.
    pub fn add_plan(&mut self, plan: RelationExpr) -> Vec<usize> {
        let (columns, predicates): (Vec<usize>, _) = match plan {
            leaf if !is_reorderable_join(&leaf) => return self.add_leaf(leaf).collect(),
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
                let predicates = list_conditions(keys, residual, columns.len());
                columns.extend(self.add_plan(*right));
                (columns, predicates)
            }
            RelationExpr::BinaryJoin { kind, left, right, keys, residual } => {
                let join = DependentJoin { kind, keys, residual, required_inputs: Vec::new() };
                return self.add_dependent_join(*left, *right, join);
            }
            RelationExpr::Filter { input, predicates } => (self.add_plan(*input), predicates),
            RelationExpr::Project { input, columns } => {
                let positions = self.add_plan(*input);
                return columns.into_iter().map(|column| positions[column]).collect();
            }
            _ => unreachable!("is_reorderable_join accepts no other operator"),
        };
        self.add_predicates(predicates, &columns);
        columns
    }

    fn add_leaf(&mut self, leaf: RelationExpr) -> Range<usize> {
        let start = self.ranges.last().map_or(0, |range| range.end);
        let range = start..start + leaf.get_arity();
        self.inputs.push(leaf);
        self.ranges.push(range.clone());
        range
    }

    /// The expressions of `join` still read the columns of `left` and `right`.
    fn add_dependent_join(&mut self, left: RelationExpr, right: RelationExpr, mut join: DependentJoin) -> Vec<usize> {
        let first_index = self.inputs.len();
        let mut columns = self.add_plan(left);
        let (index, left_arity) = (self.inputs.len(), columns.len());
        // A query evaluates `right` only for the keys of the left rows.
        let conditions = join.keys.iter().flat_map(|key| [&key.left, &key.right]).chain(&join.residual);
        let can_run_earlier = can_move_all(conditions, Movement::Speculation)
            && !has_scalar(&right, |scalar| !can_move(scalar, Movement::Reordering));
        columns.extend(self.add_leaf(right));
        for expression in join.keys.iter_mut().map(|key| &mut key.left).chain(&mut join.residual) {
            expression.map_columns(|column| columns[column]);
            join.required_inputs.extend(list_read_inputs(&self.ranges, expression));
        }
        let is_read = |input: &usize| join.required_inputs.contains(input);
        let requires_all = !can_run_earlier || !(first_index..index).any(|input| is_read(&input));
        join.required_inputs = (first_index..index).filter(|input| requires_all || is_read(input)).collect();
        if !join.kind.has_right_columns() {
            columns.truncate(left_arity);
        }
        self.dependent_joins.insert(index, join);
        columns
    }

    /// Adds `predicates`, whose columns are at `positions`.
    pub fn add_predicates(&mut self, predicates: Vec<ScalarExpr>, positions: &[usize]) {
        let remapped = predicates.into_iter().map(|predicate| remap_columns(predicate, |column| positions[column]));
        self.predicates.extend(remapped);
    }
}

/// Returns the indexes of the column `ranges` that `expression` reads, in ascending order.
pub(super) fn list_read_inputs(ranges: &[Range<usize>], expression: &ScalarExpr) -> Vec<usize> {
    let columns = expression.list_columns().into_iter();
    let mut inputs = Vec::from_iter(columns.map(|column| ranges.partition_point(|range| range.end <= column)));
    inputs.dedup();
    inputs
}

/// Returns whether [`FlatJoin::add_plan`] takes `plan` apart. A gate has no condition, and stays where it is.
pub(super) fn is_reorderable_join(plan: &RelationExpr) -> bool {
    match plan {
        RelationExpr::Join { .. } | RelationExpr::BinaryJoin { kind: JoinKind::Inner, .. } => true,
        RelationExpr::BinaryJoin { kind: JoinKind::Full, .. } => false,
        RelationExpr::BinaryJoin { .. } => {
            let conditions = plan.list_scalars();
            !conditions.is_empty() && can_move_all(conditions, Movement::IntoState)
        }
        RelationExpr::Filter { input, predicates } => {
            can_move_all(predicates, Movement::Pushdown) && is_reorderable_join(input)
        }
        RelationExpr::Project { input, .. } => is_reorderable_join(input),
        _ => false,
    }
}
