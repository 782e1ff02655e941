//! One row order for the collecting aggregates of a `Reduce`.

use tidemark_expr::{AggregateExpr, ColumnOrder, RelationExpr, ScalarExpr};

/// Makes the aggregates that have the same sort keys break ties in the same way, so that their elements correspond.
/// On its own, each would break ties by its own arguments.
///
/// It runs before column pruning, so that the order does not depend on which aggregates an outer query selects.
pub(super) fn align_collecting_aggregates(plan: &mut RelationExpr) {
    let RelationExpr::Reduce { aggregates, .. } = plan else { return };
    let mut pending: Vec<&mut AggregateExpr> =
        aggregates.iter_mut().filter(|call| call.follows_input_order()).collect();
    while let Some(first) = pending.first() {
        let (keys, directions) = (first.get_sort_keys().to_vec(), first.function.order.clone());
        let is_sibling =
            |call: &mut &mut AggregateExpr| call.get_sort_keys() == keys && call.function.order == directions;
        let siblings: Vec<_> = pending.extract_if(.., is_sibling).collect();
        if siblings.len() > 1 {
            let columns = siblings.iter().flat_map(|call| call.list_scalars()).flat_map(ScalarExpr::list_columns);
            let order: Vec<_> = columns.map(ColumnOrder::new_ascending).collect();
            siblings.into_iter().for_each(|call| call.extend_order(&order));
        }
    }
}
