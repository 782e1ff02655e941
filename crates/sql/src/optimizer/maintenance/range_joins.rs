//! Chooses the joins that keep the rows of each key in order, and marks their [conditions](RangeCondition).
//!
//! Ordered state is several times as large as that of a hash join, so a join by a unique key stays one, unless it compares
//! with an aggregate. That changes with nearly every row, and a hash join would then visit all rows of the key.

use tidemark_expr::{Function, JoinKind, RangeCondition, RelationExpr, ScalarExpr};

use super::skip_projections;
use crate::optimizer::bindings::NewBindings;
use crate::optimizer::joins::BinaryJoin;
use crate::optimizer::movement::{Movement, can_move, can_move_all};
use crate::optimizer::predicates::Pushdown;

fn mark_condition(predicate: &mut ScalarExpr) {
    *predicate = ScalarExpr::new_call(Function::RangeCondition, vec![predicate.take()]);
}

impl Pushdown<'_> {
    pub(super) fn choose_range_conditions(&mut self, plan: &mut RelationExpr) {
        let Some(mut join) = BinaryJoin::take_from(plan) else { return };
        let left_arity = join.sides[0].get_arity();
        let find_condition = |low_side| {
            join.residual.iter().enumerate().find_map(|(index, predicate)| {
                let condition = RangeCondition::new(predicate, left_arity)?;
                (condition.low_side == low_side).then_some((index, condition.accepts_null.contains(&true)))
            })
        };
        match [0, 1].map(find_condition) {
            [None, None] => {}
            _ if !can_move_all(&join.residual, Movement::IntoState) => {}
            [Some((first, _)), Some((second, _))] if self.list_unique_sides(&join) == [false; 2] => {
                [first, second].into_iter().for_each(|index| mark_condition(&mut join.residual[index]));
            }
            [Some((index, false)), None] | [None, Some((index, false))] if self.has_threshold(&mut join, index) => {
                mark_condition(&mut join.residual[index]);
                return *plan = self.convert_to_inner_join(join);
            }
            _ => {}
        }
        *plan = join.into();
    }

    /// Returns whether the comparison at `index` of the residual should find the rows between an old and a new value.
    fn has_threshold(&self, join: &mut BinaryJoin, index: usize) -> bool {
        let unique_side = match (self.list_unique_sides(join), join.kind) {
            ([true, false], JoinKind::Inner) => 0,
            ([false, true], JoinKind::Inner | JoinKind::Semi | JoinKind::Anti) => 1,
            _ => return false,
        };
        let is_aggregate = matches!(skip_projections(&mut join.sides[unique_side]).0, RelationExpr::Reduce { .. });
        // The comparison runs before the other predicates, which then cannot suppress its errors.
        (is_aggregate || join.keys.is_empty())
            && (join.residual.len() == 1 || can_move(&join.residual[index], Movement::Speculation))
    }

    /// The right side of a semi or anti `join` must have at most one match.
    fn convert_to_inner_join(&mut self, mut join: BinaryJoin) -> RelationExpr {
        let left_columns = Vec::from_iter(0..join.sides[0].get_arity());
        match std::mem::replace(&mut join.kind, JoinKind::Inner) {
            JoinKind::Semi => RelationExpr::from(join).project(left_columns),
            JoinKind::Anti => {
                let mut bindings = NewBindings::default();
                let rows = self.bind_plan(join.sides[0].take(), &mut bindings);
                join.sides[0] = rows.clone();
                let input = Box::new(RelationExpr::from(join).project(left_columns));
                bindings.wrap_plan(RelationExpr::Union { inputs: vec![rows, RelationExpr::Negate { input }] })
            }
            _ => join.into(),
        }
    }
}
