//! Rewrites the uses of the clock in a materialized view or a subscription to temporal filters.

use tidemark_expr::clock::uses_mz_now;
use tidemark_expr::{CastContext, ContextValue, Function, RelationExpr, ScalarExpr, TableFunction};
use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState, TimeZone};

/// Each temporal `FILTER` adds two levels to the plan.
const MAX_TEMPORAL_FILTER_COUNT: usize = 32;

/// Makes `now()` in the unoptimized `plan` the dataflow's timestamp, and moves the clock out of `FILTER` clauses and tie breakers.
pub(crate) fn rewrite_clock_uses(plan: &mut RelationExpr) -> SqlResult<()> {
    let clock = ScalarExpr::Context(ContextValue::MzNow);
    let now = clock.cast(ScalarType::MzTimestamp, ScalarType::TimestampTz, CastContext::Explicit, TimeZone::UTC)?;
    rewrite_operator(plan, &now).map(|()| super::ties::remove_temporal_tie_breakers(plan))
}

fn rewrite_operator(plan: &mut RelationExpr, now: &ScalarExpr) -> SqlResult<()> {
    plan.list_inputs_mut().into_iter().try_for_each(|input| rewrite_operator(input, now))?;
    for scalar in plan.list_scalars_mut() {
        scalar.visit_mut(&mut |node| {
            if matches!(node, ScalarExpr::Context(ContextValue::Now | ContextValue::StatementTimestamp)) {
                *node = now.clone();
            }
        });
    }
    let RelationExpr::Reduce { input, aggregates, .. } = plan else { return Ok(()) };
    let mut conditions = Vec::new();
    for filter in aggregates.iter_mut().flat_map(|aggregate| &mut aggregate.filter).filter(|filter| uses_mz_now(filter))
    {
        let index = conditions.iter().position(|condition| condition == filter).unwrap_or_else(|| {
            conditions.push(filter.clone());
            conditions.len() - 1
        });
        *filter = ScalarExpr::Column(input.get_arity() + index);
    }
    if conditions.len() > MAX_TEMPORAL_FILTER_COUNT {
        let message =
            format!("a query has more than {MAX_TEMPORAL_FILTER_COUNT} different FILTER clauses that read the clock");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    **input = conditions.into_iter().fold(input.take(), append_condition_column);
    Ok(())
}

/// Appends `condition IS TRUE`. Each row gets a copy for both values, and a temporal filter passes the right one.
fn append_condition_column(input: RelationExpr, condition: ScalarExpr) -> RelationExpr {
    let (flag, is_true) =
        (ScalarExpr::Column(input.get_arity()), ScalarExpr::new_call(Function::IsTrue, vec![condition]));
    let arguments = vec![ScalarExpr::new_call(Function::MakeArray, [false, true].map(ScalarExpr::new_literal).into())];
    let copies = RelationExpr::FlatMap {
        input: Box::new(input),
        function: TableFunction::Unnest,
        arguments,
        with_ordinality: false,
    };
    copies.filter(vec![ScalarExpr::new_if(flag, is_true.clone(), ScalarExpr::new_call(Function::Not, vec![is_true]))])
}
