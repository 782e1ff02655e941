//! Answers to peeks of a materialized view that come from its definition instead of its stored rows.
//!
//! A view at a time equals its definition applied to its inputs at that time. The programs here select all
//! columns of the view, so each top-k and window keeps the same columns as in the dataflow and breaks ties in
//! the same way.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_dataplane::Reducer;
use tidemark_expr::{ContextValue, Finishing, Mfp, MfpEvaluator, RelationExpr, ScalarExpr};
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{CollectionId, Datum, PartitionId, Row, RowBatch, SqlError, SqlResult};
use tidemark_sql::optimizer::optimize_subset;
use tidemark_store::Selection;

use crate::executor::{LoweringMode, Program, execute_program, lower_query};
use crate::hidden_rows::HiddenRows;
use crate::{KeyedPeek, ReadSource, StatementContext, Transaction};

/// Returns the unoptimized plan of `collection` if it is a materialized view.
pub(crate) fn find_definition(catalog: &Catalog, collection: CollectionId) -> Option<&RelationExpr> {
    Some(&catalog.get_item(collection)?.as_materialized_view()?.plan)
}

/// Plans the rows of `definition` that pass `predicates`, which compare its columns with constants.
pub(crate) fn plan_definition(
    definition: &RelationExpr,
    predicates: Vec<ScalarExpr>,
    catalog: &Catalog,
    mode: LoweringMode,
) -> SqlResult<Arc<Program>> {
    // The timestamp can precede a constraint of `catalog`, and the lowering uses constraints too.
    let catalog = &catalog.without_changed_constraints(definition.list_collections());
    let plan = optimize_subset(definition.clone(), predicates, catalog);
    lower_query(plan, Finishing::new_identity(definition.get_arity()), catalog, mode, &HiddenRows::default())
        .map(Arc::new)
}

/// Runs a program of [`plan_definition`] with the parameters of `context` and the writes of `transaction`.
pub(crate) async fn evaluate_definition(
    program: &Arc<Program>,
    transaction: &Transaction,
    context: &StatementContext<'_>,
    source: &impl ReadSource,
) -> SqlResult<RowBatch> {
    let timestamp = context.timestamp;
    let values = |value: &ContextValue| match value {
        ContextValue::MzNow => Ok(Row::pack([Datum::Int(timestamp as i64)])),
        _ => Err(SqlError::internal(format!("a materialized view reads {value:?}"))),
    };
    let rows = execute_program(program, transaction, &StatementContext { values: &values, ..*context }, source).await?;
    Ok(rows.iter().map(|row| (&**row, 1)).collect())
}

/// Returns peeks that have the errors of `views` and no rows.
pub(crate) fn build_probes(views: impl IntoIterator<Item = CollectionId>) -> Vec<Peek> {
    let plan = Arc::new(PeekPlan { mfp: Mfp::new(0), reduction: Reduction::Limit(0) });
    let build_peek = |collection| Peek {
        partition: PartitionId::new(collection, 0),
        unchanged_since: None,
        selection: Selection::All,
        plan: Some(plan.clone()),
        max_bytes: 0,
        max_state_bytes: None,
    };
    views.into_iter().map(build_peek).collect()
}

/// Fails as a read of one of the stored `views` would, and transfers no row.
pub(crate) async fn probe_views(
    views: impl Iterator<Item = CollectionId>,
    context: &StatementContext<'_>,
    source: &impl ReadSource,
) -> SqlResult<()> {
    let peeks = build_probes(views);
    // As lookups of no key, the peeks need not wait for a lagging view.
    let to_lookup = |peek: &Peek| KeyedPeek { peek: peek.clone(), lookup: Some(Default::default()) };
    let rebuild_peeks = || Some(peeks.iter().map(to_lookup).collect());
    source.peek_all(context, peeks.clone(), &rebuild_peeks).await.map(drop)
}

/// Does what the view's worker would do with the `rows` that `peek` selects, except that a limit is ignored.
pub(crate) fn apply_peek_plan(peek: &Peek, rows: RowBatch) -> SqlResult<RowBatch> {
    let Some(plan) = &peek.plan else { return Ok(rows) };
    let mut evaluator = MfpEvaluator::new(plan.mfp.clone());
    // The rows are not in the order of a range, so they cannot be cut off.
    let mut reducer = Reducer::new(match &plan.reduction {
        Reduction::Limit(_) => Reduction::None,
        other => other.clone(),
    });
    for (row, diff) in &rows {
        charge_rows(1);
        if let Some(row) = evaluator.evaluate(row)? {
            reducer.push_row(row, diff)?;
        }
    }
    reducer.finish()
}
