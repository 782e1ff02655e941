//! The size and height of plans and expressions, and the limits on them.

use tidemark_catalog::{CatalogOp, ItemKind};
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::limits::{MAX_CONJUNCT_COUNT, MAX_DEFINITION_BYTES, MAX_PLAN_DEPTH, build_limit_error};

/// The approximate size of one node of a plan or an expression.
const NODE_BYTES: usize = 64;

/// Fails if the complete `plan` of a statement is too high or has too many conditions.
pub(crate) fn check_plan_size(plan: &RelationExpr) -> SqlResult<()> {
    check_plan_height(plan, MAX_PLAN_DEPTH)?;
    let mut conjunct_count = 0;
    plan.visit(&mut |operator| {
        if let RelationExpr::Filter { .. } | RelationExpr::BinaryJoin { .. } = operator {
            for predicate in operator.list_scalars() {
                conjunct_count += if let ScalarExpr::And(operands) = predicate { operands.len() } else { 1 };
            }
        }
    });
    if conjunct_count > MAX_CONJUNCT_COUNT {
        return Err(build_limit_error(SqlState::STATEMENT_TOO_COMPLEX, MAX_CONJUNCT_COUNT, "conditions joined by AND"));
    }
    Ok(())
}

/// Fails if `operations`, whose statement is `text`, add too much to the catalog. Constants count as folded.
pub(super) fn check_definition_size(operations: &[CatalogOp], text: &str) -> SqlResult<()> {
    let count_table_nodes = |table: &tidemark_catalog::Table| {
        let checks = table.checks.iter().map(|check| &check.predicate);
        count_nodes(table.defaults.iter().flatten().chain(checks).map(|stored| &stored.expression))
    };
    let count_stored_nodes = |operation: &CatalogOp| match operation {
        CatalogOp::CreateItem { kind, .. }
        | CatalogOp::ReplaceView { kind, .. }
        | CatalogOp::ReplaceDefinition { kind, .. } => match &**kind {
            ItemKind::Table(table) => count_table_nodes(table),
            ItemKind::MaterializedView(view) => count_plan_nodes(&view.plan),
            ItemKind::View(view) => count_plan_nodes(&view.plan),
            ItemKind::Index(_) => 0,
        },
        CatalogOp::AlterTable { table, .. } => count_table_nodes(table),
        CatalogOp::AddColumn { default, .. } => count_nodes(default.iter().map(|stored| &stored.expression)),
        _ => 0,
    };
    // The dependents that a statement plans again are separate definitions.
    let (replacements, others): (Vec<_>, Vec<_>) =
        operations.iter().partition(|operation| matches!(operation, CatalogOp::ReplaceDefinition { .. }));
    let node_count = replacements
        .into_iter()
        .map(count_stored_nodes)
        .fold(others.into_iter().map(count_stored_nodes).sum(), usize::max);
    if node_count * NODE_BYTES + text.len() > MAX_DEFINITION_BYTES {
        return Err(build_limit_error(SqlState::PROGRAM_LIMIT_EXCEEDED, MAX_DEFINITION_BYTES, "bytes of definition"));
    }
    Ok(())
}

/// Returns the size of `expressions`. A long literal counts as one node for every [`NODE_BYTES`].
pub(crate) fn count_nodes<'a>(expressions: impl IntoIterator<Item = &'a ScalarExpr>) -> usize {
    let mut node_count = 0;
    for expression in expressions {
        expression.visit(&mut |node| match node {
            ScalarExpr::Literal(row) => node_count += 1 + row.as_bytes().len() / NODE_BYTES,
            _ => node_count += 1,
        });
    }
    node_count
}

pub(crate) fn count_plan_nodes(plan: &RelationExpr) -> usize {
    let mut node_count = 0;
    plan.visit(&mut |operator| node_count += 1 + count_nodes(operator.list_scalars()));
    node_count
}

fn build_height_error() -> SqlError {
    build_limit_error(SqlState::STATEMENT_TOO_COMPLEX, MAX_PLAN_DEPTH, "levels of nesting in its plan")
}

/// Fails if `plan` is higher than `max_height`, or one of its expressions is higher than [`MAX_PLAN_DEPTH`].
fn check_plan_height(plan: &RelationExpr, max_height: usize) -> SqlResult<()> {
    let max_input_height = max_height.checked_sub(1).ok_or_else(build_height_error)?;
    plan.list_scalars().into_iter().try_for_each(check_expression_height)?;
    plan.list_inputs().into_iter().try_for_each(|input| check_plan_height(input, max_input_height))
}

pub(super) fn check_expression_height(expression: &ScalarExpr) -> SqlResult<()> {
    fn is_within_height(expression: &ScalarExpr, max_height: usize) -> bool {
        let mut is_within = max_height > 0;
        expression.visit_children(|child| is_within = is_within && is_within_height(child, max_height - 1));
        is_within
    }
    if is_within_height(expression, MAX_PLAN_DEPTH) { Ok(()) } else { Err(build_height_error()) }
}
