//! An upper bound on `rank()` or `dense_rank()` keeps the other rows out of the window.
//!
//! A row has a rank of at most `k` exactly if one of the first `k` rows is its peer, and such a dense rank if its sort key is
//! among the first `k` distinct ones. A top-k finds those keys, and a semi join their rows.

use tidemark_expr::{ColumnOrder, FrameBound, JoinKind, RelationExpr, ScalarExpr, WindowExpr};

use super::skip_projections;
use crate::optimizer::bindings::NewBindings;
use crate::optimizer::joins::BinaryJoin;
use crate::optimizer::predicates::{Pushdown, find_upper_bound};

/// Returns whether `function` reads no row after the peers of the current one.
fn ignores_later_rows(function: &WindowExpr) -> bool {
    match function {
        WindowExpr::RowNumber | WindowExpr::Position | WindowExpr::Rank | WindowExpr::DenseRank => true,
        WindowExpr::FirstValue(_, frame) | WindowExpr::LastValue(_, frame) | WindowExpr::Aggregate(_, frame) => {
            matches!(frame.end, FrameBound::Peers | FrameBound::Rows(..=0))
        }
        WindowExpr::Shift { is_lead, offset, .. } => {
            !is_lead && offset.as_literal().and_then(|offset| offset.as_int()) >= Some(0)
        }
        _ => false,
    }
}

impl Pushdown<'_> {
    /// Restricts the input of the window below `plan`, if that is a filter with a bound on a rank.
    pub(super) fn limit_ranks(&mut self, plan: &mut RelationExpr) -> Option<()> {
        let RelationExpr::Filter { input, predicates } = plan else { return None };
        let (RelationExpr::Window { input, partition_key, order, functions, .. }, origins) = skip_projections(input)
        else {
            return None;
        };
        let input_arity = input.get_arity();
        let bounds = predicates.iter().filter_map(find_upper_bound).filter_map(|(column, limit, _)| {
            match functions[origins[column]?.checked_sub(input_arity)?] {
                WindowExpr::DenseRank => Some((limit, true)),
                WindowExpr::Rank => Some((limit, false)),
                // It is at least the rank. Alone in its window, it has become a top-k already.
                WindowExpr::RowNumber if !matches!(**input, RelationExpr::TopK { .. }) => Some((limit, false)),
                _ => None,
            }
        });
        let (limit, is_dense) = bounds.min().filter(|_| functions.iter().all(ignores_later_rows))?;
        let columns = Vec::from_iter(partition_key.iter().copied().chain(order.iter().map(|item| item.column)));
        let mut bindings = NewBindings::default();
        let rows = self.bind_plan(input.take(), &mut bindings);
        let sort_keys = rows.clone().project(columns.clone());
        let first_keys = RelationExpr::TopK {
            input: Box::new(if is_dense { sort_keys.distinct() } else { sort_keys }),
            group_key: (0..partition_key.len()).collect(),
            order: order
                .iter()
                .zip(partition_key.len()..)
                .map(|(item, column)| ColumnOrder { column, ..*item })
                .collect(),
            limit: Some(ScalarExpr::new_literal(limit.max(0))),
            offset: None,
        };
        **input = bindings.wrap_plan(BinaryJoin::new_lookup(JoinKind::Semi, [rows, first_keys], &columns).into());
        Some(())
    }
}
