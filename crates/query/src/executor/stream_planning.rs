//! Chooses the program with which a query is streamed.
//!
//! That of the whole execution is lowered for a small result. If it cannot be streamed, a slower one may be.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_expr::{ColumnOrder, Finishing, RelationExpr, ScalarExpr};
use tidemark_repr::SqlResult;

use super::linearity::StreamPlan;
use super::lower::{LoweringMode, has_volatile_scalar, lower_query};
use super::program::Program;
use crate::hidden_rows::HiddenRows;

/// Returns the stream plan of the optimized `plan` and its `finishing`, whose whole execution runs `program`.
pub(crate) fn plan_stream(
    plan: &RelationExpr,
    finishing: &Finishing,
    program: &Arc<Program>,
    catalog: &Catalog,
    hidden_rows: &HiddenRows,
) -> SqlResult<Option<StreamPlan>> {
    if program.has_hidden_rows || program.list_fetches().next().is_none() {
        return Ok(None);
    }
    let lower_stream = |plan: RelationExpr, mut finishing: Finishing, mode| {
        // Only a limit makes the lowering choose an index for the order.
        if !finishing.order.is_empty() {
            finishing.limit.get_or_insert_with(ScalarExpr::new_null);
        }
        lower_query(plan, finishing, catalog, mode, hidden_rows).map(|program| StreamPlan::new(&Arc::new(program)))
    };
    let mut is_volatile = false;
    plan.visit(&mut |operator| is_volatile |= has_volatile_scalar(operator));
    let stream_plan = match is_volatile || (!finishing.order.is_empty() && finishing.limit.is_none()) {
        true => lower_stream(plan.clone(), finishing.clone(), LoweringMode::Streamed)?,
        false => StreamPlan::new(program),
    };
    if stream_plan.is_some() || program.list_fetches().all(|(_, fetch)| fetch.is_unique_lookup()) {
        return Ok(stream_plan);
    }
    let (mut plan, mut finishing) = (plan.clone(), finishing.clone());
    if finishing.limit.is_none() && finishing.offset.is_none() {
        move_limit_to_finishing(&mut plan, finishing.order.clone(), &mut finishing);
    }
    lower_stream(plan, finishing, LoweringMode::SingleScans)
}

/// Moves a `TopK` in `order` that guards the select list of `plan` to `finishing`. A stream raises no error of a row
/// after its limit, so it needs no such operator.
fn move_limit_to_finishing(plan: &mut RelationExpr, mut order: Vec<ColumnOrder>, finishing: &mut Finishing) {
    match plan {
        RelationExpr::Project { input, columns } => {
            order.iter_mut().for_each(|item| item.column = columns[item.column]);
            move_limit_to_finishing(input, order, finishing);
        }
        RelationExpr::Map { input, .. } if order.iter().all(|item| item.column < input.get_arity()) => {
            move_limit_to_finishing(input, order, finishing)
        }
        RelationExpr::TopK { input, group_key, order: limit_order, limit, offset }
            if group_key.is_empty() && *limit_order == order =>
        {
            (finishing.limit, finishing.offset) = (limit.take(), offset.take());
            *plan = input.take();
        }
        _ => {}
    }
}
