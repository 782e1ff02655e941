//! Builds the tree of binary joins for a list of steps. Each predicate goes to the first join that has its columns.

use tidemark_expr::{JoinKey, JoinKind, RelationExpr, ScalarExpr};

use super::{JoinGraph, JoinStep};
use crate::optimizer::flat_join::DependentJoin;
use crate::optimizer::joins::{BinaryJoin, extract_key};
use crate::optimizer::movement::{Movement, can_move};
use crate::optimizer::predicates::Pushdown;
use crate::optimizer::scalar::remap_columns;

struct TreeBuilder {
    graph: JoinGraph,
    /// The plan of each subtree, at the index of its leftmost input.
    subtrees: Vec<RelationExpr>,
    /// The subtree of each input.
    owners: Vec<usize>,
    /// For each of the concatenated columns, its position in its subtree.
    positions: Vec<usize>,
    /// The predicates that wait for the whole tree.
    deferred: Vec<ScalarExpr>,
}

impl JoinGraph {
    /// Joins `inputs`, applies the `deferred` predicates, and selects `columns`. Only dependent inputs are not optimized yet.
    pub(in crate::optimizer) fn build_tree(
        self,
        inputs: Vec<RelationExpr>,
        deferred: Vec<ScalarExpr>,
        columns: &[usize],
        pushdown: &mut Pushdown<'_>,
    ) -> RelationExpr {
        let steps = self.choose_steps(&inputs, pushdown);
        let last_inner_step = steps.iter().rposition(|[_, right]| !self.is_dependent(*right));
        let positions = self.ranges.iter().flat_map(|range| 0..range.len()).collect();
        let owners = (0..inputs.len()).collect();
        let mut builder = TreeBuilder { graph: self, subtrees: inputs, owners, positions, deferred };
        for (index, step) in steps.into_iter().enumerate() {
            builder.subtrees[step[0]] = match builder.graph.dependent_joins.remove(&step[1]) {
                Some(join) => builder.build_dependent_join(step, join, pushdown),
                None => builder.build_inner_join(step, Some(index) == last_inner_step, pushdown),
            };
        }
        let tree = builder.owners.first().map_or_else(RelationExpr::new_unit, |root| builder.subtrees[*root].take());
        let deferred = std::mem::take(&mut builder.deferred);
        tree.filter(builder.remap_all(deferred))
            .project(columns.iter().map(|column| builder.positions[*column]).collect())
    }
}

impl TreeBuilder {
    fn remap_expression(&self, expression: ScalarExpr) -> ScalarExpr {
        remap_columns(expression, |column| self.positions[column])
    }

    fn remap_all(&self, expressions: Vec<ScalarExpr>) -> Vec<ScalarExpr> {
        expressions.into_iter().map(|expression| self.remap_expression(expression)).collect()
    }

    /// Appends the columns of `right` to those of `left`. Returns both plans, and the predicates that now have their columns.
    fn merge_subtrees(&mut self, [left, right]: JoinStep) -> ([RelationExpr; 2], Vec<ScalarExpr>) {
        let left_arity = self.subtrees[left].get_arity();
        for (owner, range) in self.owners.iter_mut().zip(&self.graph.ranges).filter(|(owner, _)| **owner == right) {
            *owner = left;
            self.positions[range.clone()].iter_mut().for_each(|position| *position += left_arity);
        }
        let ready =
            self.graph.residuals.extract_if(.., |(_, inputs)| inputs.iter().all(|input| self.owners[*input] == left));
        ([left, right].map(|index| self.subtrees[index].take()), ready.map(|(predicate, _)| predicate).collect())
    }

    /// Returns a key for each class with members on both sides. The leftmost member of a side represents it.
    fn list_class_keys(&self, step: JoinStep) -> Vec<JoinKey> {
        let keys = self.graph.classes.iter().filter_map(|class| {
            let [left, right] = step.map(|side| {
                let members = class.members.iter().filter(|member| self.owners[member.input] == side);
                members.min_by_key(|member| self.positions[self.graph.ranges[member.input].start])
            });
            let [left, right] = [left?, right?].map(|member| self.remap_expression(member.expression.clone()));
            Some(JoinKey { left, right, nulls_equal: false })
        });
        keys.collect()
    }

    fn build_inner_join(&mut self, step: JoinStep, is_last: bool, pushdown: &mut Pushdown<'_>) -> RelationExpr {
        let (mut keys, mut residual, mut temporal) = (self.list_class_keys(step), Vec::new(), Vec::new());
        let ([left, right], predicates) = self.merge_subtrees(step);
        let left_arity = left.get_arity();
        for original in predicates {
            let predicate = self.remap_expression(original.clone());
            if let Some(key) = extract_key(&predicate, left_arity) {
                keys.push(key);
            } else if !can_move(&predicate, Movement::IntoState) {
                temporal.push(predicate);
            } else if is_last || can_move(&predicate, Movement::Reordering) {
                residual.push(predicate);
            } else {
                // Only a row of the whole join raises the error, whatever the order is.
                residual.push(predicate.ignore_errors());
                self.deferred.push(original);
            }
        }
        pushdown.build_join(BinaryJoin { kind: JoinKind::Inner, sides: [left, right], keys, residual }).filter(temporal)
    }

    fn build_dependent_join(
        &mut self,
        step: JoinStep,
        join: DependentJoin,
        pushdown: &mut Pushdown<'_>,
    ) -> RelationExpr {
        let DependentJoin { kind, mut keys, residual, .. } = join;
        let (sides, predicates) = self.merge_subtrees(step);
        keys.iter_mut().for_each(|key| key.left = self.remap_expression(key.left.take()));
        pushdown
            .join_right_input(BinaryJoin { kind, sides, keys, residual: self.remap_all(residual) })
            .filter(self.remap_all(predicates))
    }
}
