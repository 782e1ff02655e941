//! Finds the views and `VALUES` whose volatile calls compute only unread columns, and so need no evaluation for each outer row.

use std::collections::BTreeMap;

use tidemark_expr::{JoinKind, RelationExpr, ScalarExpr};

use super::gate::has_scalar;
use super::{ColumnId, ColumnSet, Node, Operator};
use crate::optimizer::prune_columns;

impl Node {
    /// Sets `has_only_unread_calls` in the leaves, for a consumer that reads `columns` of this node.
    pub fn mark_unread_calls(&mut self, columns: &[ColumnId]) {
        if self.has_leaf_scalar(ScalarExpr::is_volatile) {
            let read_columns = list_read_columns(self, columns);
            mark_leaves(self, &read_columns);
        }
    }
}

/// Returns a superset of the columns on which `outputs` and the number of rows of `root` depend.
fn list_read_columns(root: &Node, outputs: &[ColumnId]) -> ColumnSet {
    let (mut pending, mut operands) = (outputs.to_vec(), BTreeMap::<ColumnId, Vec<ColumnId>>::new());
    root.visit(&mut |node| match node {
        Node::Unary { operator: Operator::Map(list), .. } => {
            list.iter().for_each(|(id, value)| operands.entry(*id).or_default().extend(value.list_columns()))
        }
        Node::Union { inputs, columns } => {
            for (id, source) in inputs.iter().flat_map(|(_, sources)| columns.iter().zip(sources)) {
                operands.entry(*id).or_default().push(*source);
            }
        }
        _ => {
            pending.extend(node.list_scalars().into_iter().flat_map(ScalarExpr::list_columns));
            pending.extend(list_column_operands(node));
        }
    });
    let mut read_columns = ColumnSet::new();
    while let Some(id) = pending.pop() {
        read_columns.insert(id);
        pending.extend(operands.remove(&id).unwrap_or_default());
    }
    read_columns
}

/// Returns the input columns that `node` reads other than through its scalar expressions.
fn list_column_operands(node: &Node) -> Vec<ColumnId> {
    match node {
        Node::Leaf { .. } | Node::Join { .. } | Node::Union { .. } => Vec::new(),
        Node::Recursive(recursive) => recursive.terms.iter().flat_map(|(_, columns)| columns).copied().collect(),
        Node::Unary { input, operator } => match operator {
            Operator::Distinct(columns) | Operator::NumberCopies { columns, .. } => columns.clone(),
            Operator::TopK(top_k) => {
                top_k.order.iter().map(|item| item.column).chain(top_k.group_key.clone()).collect()
            }
            Operator::Window(window) => window.peer_order.iter().map(|item| item.column).collect(),
            Operator::Negate | Operator::Threshold => input.list_columns(),
            Operator::Map(_)
            | Operator::Filter(_)
            | Operator::FlatMap { .. }
            | Operator::Reduce { .. }
            | Operator::Barrier
            | Operator::Shared(_)
            | Operator::Order(_) => Vec::new(),
        },
    }
}

fn mark_leaves(node: &mut Node, read_columns: &ColumnSet) {
    node.list_inputs_mut().into_iter().for_each(|input| mark_leaves(input, read_columns));
    if let Node::Leaf { plan, columns, has_only_unread_calls, .. } = node
        && has_scalar(plan, ScalarExpr::is_volatile)
    {
        let positions = (0..columns.len()).filter(|position| read_columns.contains(&columns[*position]));
        let mut projected = plan.as_ref().clone().project(positions.collect());
        projected.visit_mut(&mut convert_to_binary_joins);
        *has_only_unread_calls = !has_scalar(&prune_columns(projected), ScalarExpr::is_volatile);
    }
}

/// [`prune_columns`] keeps all columns of a product with any number of inputs.
fn convert_to_binary_joins(plan: &mut RelationExpr) {
    if let RelationExpr::Join { inputs, equivalences } = plan
        && equivalences.is_empty()
    {
        let product = inputs.drain(..).reduce(|left, right| RelationExpr::BinaryJoin {
            kind: JoinKind::Inner,
            left: Box::new(left),
            right: Box::new(right),
            keys: Vec::new(),
            residual: Vec::new(),
        });
        *plan = product.unwrap_or_else(RelationExpr::new_unit);
    }
}
