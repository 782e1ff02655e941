//! Bounds on the copies that rewrites make. The binder limits a plan, but substitutions can multiply its size and height.
//!
//! A copy is measured before it is made. Sizes are in the binder's nodes, in which a long literal counts by its bytes.

use std::cell::Cell;

use tidemark_expr::{RelationExpr, ScalarExpr};

use crate::binder::{count_nodes, count_plan_nodes};

/// The most nodes that one substitution adds to an expression. It is far above a handwritten group key, and it turns
/// the doubling of an expression at each level into linear growth.
pub(super) const MAX_ADDED_NODE_COUNT: usize = 4096;

/// The number of nodes that a pass may still copy.
pub(super) struct CopyBudget(Cell<usize>);

impl CopyBudget {
    pub(super) fn new(node_count: usize) -> Self {
        Self(Cell::new(node_count))
    }

    /// Subtracts `node_count`, or returns `None` if the budget is smaller.
    pub(super) fn charge_nodes(&self, node_count: usize) -> Option<()> {
        self.0.get().checked_sub(node_count).map(|remainder| self.0.set(remainder))
    }

    /// Charges one copy of `expressions`.
    pub(super) fn charge_expressions<'a>(&self, expressions: impl IntoIterator<Item = &'a ScalarExpr>) -> Option<()> {
        self.charge_nodes(count_nodes(expressions))
    }

    /// Charges one copy of `plan`.
    pub(super) fn charge_plan(&self, plan: &RelationExpr) -> Option<()> {
        self.charge_nodes(count_plan_nodes(plan))
    }
}

/// Replaces the columns of `expression` for which `find_definition` returns one, and charges the added nodes to `budget`.
/// If they exceed it, `expression` is unchanged.
pub(super) fn substitute_definitions<'a>(
    expression: &mut ScalarExpr,
    find_definition: impl Fn(usize) -> Option<&'a ScalarExpr>,
    budget: &CopyBudget,
) -> Option<()> {
    let mut result = Some(());
    expression.visit(&mut |node| {
        if let Some(definition) = result.and(node.as_column()).and_then(&find_definition) {
            result = budget.charge_nodes(count_nodes([definition]) - 1);
        }
    });
    result?;
    expression.replace_columns(|column| find_definition(column).cloned().unwrap_or(ScalarExpr::Column(column)));
    Some(())
}

/// Returns the number of nodes on the longest path from the root of `expression`.
pub(super) fn measure_height(expression: &ScalarExpr) -> usize {
    let mut max_child_height = 0;
    expression.visit_children(|child| max_child_height = max_child_height.max(measure_height(child)));
    1 + max_child_height
}

/// Returns the number of operators on the longest path from the root of `plan`.
pub(super) fn measure_plan_height(plan: &RelationExpr) -> usize {
    1 + plan.list_inputs().into_iter().map(measure_plan_height).max().unwrap_or(0)
}
