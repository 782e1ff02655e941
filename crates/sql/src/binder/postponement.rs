//! Postponement of the correlated subqueries of a select list that can reject a value.
//!
//! PostgreSQL evaluates one only for the rows that the limits, joins and filters above its select list keep. Here it is
//! a left join with at most one match, which can move above each such operator that does not read its result.

use tidemark_expr::{Function, JoinKind, ScalarExpr};
use tidemark_repr::{ScalarType, SqlResult};

use super::Binder;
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

impl Binder<'_> {
    /// Computes the `jsonb` fields that the postponed `steps` read below the joins of `node`. Otherwise each joined row
    /// would carry the whole document into the domain of a subquery.
    pub(super) fn extract_document_fields(&mut self, node: &mut Node, steps: &mut [Step]) -> SqlResult<()> {
        let mut scalars = steps.iter_mut().flat_map(Step::list_scalars_mut);
        scalars.try_for_each(|scalar| self.replace_document_fields(node, scalar))
    }

    fn replace_document_fields(&mut self, node: &mut Node, scalar: &mut ScalarExpr) -> SqlResult<()> {
        if let Some(field_type) = find_field_type(scalar)
            && has_columns(node, &scalar.list_columns())
        {
            let id = self.allocate_column(true);
            let field = std::mem::replace(scalar, self.read_column(id, field_type)?.expression);
            define_below_joins(node, id, field);
            return Ok(());
        }
        let mut result = Ok(());
        scalar.visit_children_mut(|operand| {
            if result.is_ok() {
                result = self.replace_document_fields(node, operand);
            }
        });
        result
    }
}

/// Returns the type of `scalar` if it reads a field of a `jsonb` column and cannot fail.
fn find_field_type(scalar: &ScalarExpr) -> Option<ScalarType> {
    let ScalarExpr::Call { function: Function::Builtin(builtin), arguments } = scalar else { return None };
    let field_type = match builtin.get_name() {
        "->" => ScalarType::Jsonb,
        "->>" => ScalarType::Text,
        _ => return None,
    };
    let [document, key] = &arguments[..] else { return None };
    let reads_column = document.as_column().is_some() || find_field_type(document).is_some();
    (reads_column && key.as_literal().is_some() && !scalar.can_fail()).then_some(field_type)
}

fn has_columns(node: &Node, columns: &ColumnSet) -> bool {
    columns.is_subset(&node.list_columns().into_iter().collect())
}

/// Adds the column `id` to the lowest input of `node` that has the operands of `value`.
fn define_below_joins(node: &mut Node, id: ColumnId, value: ScalarExpr) {
    let operands = value.list_columns();
    match node {
        Node::Unary { input, operator: Operator::Filter(_) | Operator::Map(_) | Operator::Order(_) }
        | Node::Join {
            kind: JoinKind::Inner | JoinKind::Left | JoinKind::Semi | JoinKind::Anti, left: input, ..
        }
        | Node::Join { kind: JoinKind::Inner, right: input, .. }
            if has_columns(input, &operands) =>
        {
            define_below_joins(input, id, value)
        }
        _ => *node = std::mem::replace(node, Node::new_unit()).map(vec![(id, value)]),
    }
}
