//! Reduction of outer joins whose padded rows a filter or another join discards anyway.

use std::collections::BTreeSet;

use tidemark_expr::{JoinKind, RelationExpr, ScalarExpr};

use super::joins::{BinaryJoin, list_conditions};
use super::movement::{Movement, can_move};
use super::scalar::rejects_null;

type Columns = BTreeSet<usize>;

/// Reduces the outer joins in the join tree `plan`, whose consumer keeps only the rows that pass `predicates`.
pub(super) fn reduce_outer_joins(plan: &mut RelationExpr, predicates: &[ScalarExpr]) {
    reduce_tree(plan, &|columns| has_null_rejection(predicates, columns));
}

fn has_null_rejection(predicates: &[ScalarExpr], columns: &Columns) -> bool {
    predicates.iter().any(|predicate| rejects_null(predicate, columns) && can_move(predicate, Movement::Pushdown))
}

fn shift_columns(columns: &Columns, offset: usize) -> Columns {
    columns.iter().map(|column| column + offset).collect()
}

/// `is_discarded` tells whether a row of `plan` has no effect if it is NULL in all the given columns.
fn reduce_tree(plan: &mut RelationExpr, is_discarded: &dyn Fn(&Columns) -> bool) {
    match plan {
        RelationExpr::Filter { input, predicates } => {
            reduce_tree(input, &|columns| has_null_rejection(predicates, columns) || is_discarded(columns))
        }
        RelationExpr::Project { input, columns: sources } => reduce_tree(input, &|columns| {
            is_discarded(&(0..sources.len()).filter(|output| columns.contains(&sources[*output])).collect())
        }),
        RelationExpr::Join { inputs, .. } => {
            let mut offset = 0;
            for input in inputs {
                reduce_tree(input, &|columns| is_discarded(&shift_columns(columns, offset)));
                offset += input.get_arity();
            }
        }
        RelationExpr::BinaryJoin { kind, left, right, keys, residual } => {
            let left_arity = left.get_arity();
            let right_columns = (left_arity..left_arity + right.get_arity()).collect();
            // Whether the unmatched rows of each input reach the result.
            let keeps_left = match kind {
                JoinKind::Left | JoinKind::Full => !is_discarded(&right_columns),
                _ => *kind == JoinKind::Anti,
            };
            let keeps_right = *kind == JoinKind::Full && !is_discarded(&(0..left_arity).collect());
            let conditions = list_conditions(keys.clone(), residual.clone(), left_arity);
            reduce_tree(left, &|columns| {
                (!keeps_left && has_null_rejection(&conditions, columns)) || (!keeps_right && is_discarded(columns))
            });
            reduce_tree(right, &|columns| {
                let columns = &shift_columns(columns, left_arity);
                (!keeps_right && has_null_rejection(&conditions, columns))
                    || (!keeps_left && kind.has_right_columns() && is_discarded(columns))
            });
            match (keeps_left, keeps_right) {
                _ if !kind.has_right_columns() => {}
                (true, true) => {}
                (true, false) => *kind = JoinKind::Left,
                (false, false) => *kind = JoinKind::Inner,
                (false, true) => {
                    let (keys, residual) = (std::mem::take(keys), std::mem::take(residual));
                    let join = BinaryJoin { kind: JoinKind::Left, sides: [left.take(), right.take()], keys, residual };
                    let positions = (right_columns.len()..).take(left_arity).chain(0..right_columns.len());
                    *plan = RelationExpr::from(join.swap_sides()).project(positions.collect());
                }
            }
        }
        _ => {}
    }
}
