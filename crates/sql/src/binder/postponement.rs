//! Postponement of the correlated subqueries of a select list that can reject a value.
//!
//! PostgreSQL evaluates one only for the rows that the limits, joins and filters above its select list keep. Here it is
//! a left join with at most one match, which can move above each such operator that does not read its result.

use tidemark_expr::{JoinKind, ScalarExpr};

use super::scope::Step;
use crate::logical::{ColumnId, ColumnSet, Node, Operator, reads_any};

/// Subqueries and the expressions that read them, which have been removed from a node.
#[derive(Default)]
pub(super) struct Postponement {
    pub steps: Vec<Step>,
    /// The columns that `steps` define.
    pub defined_columns: ColumnSet,
    /// The columns that `steps` read.
    pub read_columns: ColumnSet,
    /// The columns that an operator reads which cannot move.
    fixed_columns: ColumnSet,
}

fn can_reject_outer_row(subquery: &Node) -> bool {
    (subquery.has_scalar(ScalarExpr::can_reject_row) || subquery.has_leaf_scalar(ScalarExpr::can_reject_row))
        && subquery.is_correlated()
}

impl Postponement {
    /// Removes the subqueries below the joins and filters of `node`.
    pub fn extract_below_filters(node: &mut Node) -> Self {
        Self::default().extract_from(node, false)
    }

    /// Removes the subqueries of `node`, which is the input of a limit that sorts by `sort_columns`.
    pub fn extract_below_limit(node: &mut Node, sort_columns: impl Iterator<Item = ColumnId>) -> Self {
        Self { fixed_columns: sort_columns.collect(), ..Self::default() }.extract_from(node, true)
    }

    /// Returns false only if nothing can be removed from `node`.
    pub fn has_candidate(node: &Node) -> bool {
        let mut is_found = false;
        node.visit(&mut |node| {
            is_found = is_found
                || matches!(node, Node::Join { kind: JoinKind::Left, right, .. } if can_reject_outer_row(right))
        });
        is_found
    }

    fn extract_from(mut self, node: &mut Node, is_filtered: bool) -> Self {
        if Self::has_candidate(node) {
            self.extract_steps(node, is_filtered);
        }
        self
    }

    /// `is_filtered` says that an operator above `node` can remove rows.
    fn extract_steps(&mut self, node: &mut Node, is_filtered: bool) {
        match node {
            Node::Unary { input, operator: Operator::Filter(predicates) } => {
                self.fixed_columns.extend(predicates.iter().flat_map(ScalarExpr::list_columns));
                self.extract_steps(input, true);
            }
            Node::Unary { input, operator: Operator::Order(order) } => {
                self.fixed_columns.extend(order.columns.iter().map(|item| item.column));
                self.extract_steps(input, is_filtered);
            }
            Node::Unary { input, operator: Operator::Map(list) } => {
                for (id, value) in list.iter().rev() {
                    if self.fixed_columns.contains(id) || value.is_volatile() {
                        self.fixed_columns.extend(value.list_columns());
                    }
                }
                self.extract_steps(input, is_filtered);
                for (id, value) in std::mem::take(list) {
                    if reads_any(&value, &self.defined_columns) {
                        self.defined_columns.insert(id);
                        self.read_columns.extend(value.list_columns());
                        self.steps.push(Step::Value(id, value));
                    } else {
                        list.push((id, value));
                    }
                }
            }
            _ => self.extract_from_join(node, is_filtered),
        }
    }

    fn extract_from_join(&mut self, node: &mut Node, is_filtered: bool) {
        let Node::Join { kind, left, right, on } = node else { return };
        if *kind == JoinKind::Full {
            return;
        }
        let mut read_columns = right.list_free_columns();
        read_columns.extend(on.iter().flat_map(ScalarExpr::list_columns));
        let guards = Vec::from_iter(on.iter().filter_map(ScalarExpr::as_column));
        let is_subquery = *kind == JoinKind::Left && guards.len() == on.len() && right.find_key(&[]).is_some();
        let right_columns = right.list_columns();
        if !is_subquery || right.is_volatile() || right_columns.iter().any(|id| self.fixed_columns.contains(id)) {
            self.fixed_columns.extend(read_columns);
            self.extract_steps(left, is_filtered || *kind != JoinKind::Left);
            if *kind == JoinKind::Inner {
                self.extract_steps(right, true);
            }
            return;
        }
        self.extract_steps(left, is_filtered);
        if (is_filtered && can_reject_outer_row(right)) || !read_columns.is_disjoint(&self.defined_columns) {
            self.defined_columns.extend(right_columns);
            self.read_columns.extend(read_columns);
            self.steps.push(Step::Subquery(std::mem::replace(right, Node::new_unit()), guards));
            *node = std::mem::replace(left, Node::new_unit());
        }
    }
}
