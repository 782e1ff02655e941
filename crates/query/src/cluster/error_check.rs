//! Shows that a materialized view has no error at a timestamp, without its worker.
//!
//! One failing row fails every read of a view, so the rows of a key are an answer only together with this check.
//! A definition that cannot fail has just the errors of the views that it reads. Any other must be evaluated on
//! all its input. That uses the view's own dataflow, because a one-shot query skips rows that no join needs.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_dataflow::{Dataflow, Limits};
use tidemark_expr::{MfpEvaluator, RelationExpr};
use tidemark_protocol::peek::Peek;
use tidemark_repr::{CollectionId, PartitionId, RowBatch, SqlError, SqlResult, Timestamp, UpdateBatch};
use tidemark_sql::optimizer::{can_plan_fail, optimize_dataflow};
use tidemark_store::Selection;

use crate::executor::run_dataflow_on_pool;
use crate::view_definition::{find_definition, probe_views};
use crate::{ReadSource, StatementContext};

/// The largest size of all inputs of an evaluation. It is about 30,000 short rows, which take the time between
/// two cuts to evaluate. The inputs are read unfiltered, so that this also bounds the scans on their workers.
const MAX_INPUT_BYTES: usize = 1 << 20;

/// What shows that one view has no error.
pub(super) enum ErrorCheck {
    /// None of these views, which the definition reads, fails.
    InputViews(Vec<CollectionId>),
    /// This optimized plan raises no error on its inputs.
    Evaluation(Arc<RelationExpr>),
}

impl ErrorCheck {
    pub(super) fn new(definition: &RelationExpr, catalog: &Catalog) -> Self {
        let plan = optimize_dataflow(definition.clone(), catalog);
        if can_plan_fail(&plan, catalog) || Dataflow::new(&plan).is_err() {
            return Self::Evaluation(Arc::new(plan));
        }
        let inputs = plan.list_collections().into_iter();
        Self::InputViews(inputs.filter(|input| find_definition(catalog, *input).is_some()).collect())
    }

    /// Succeeds only if the view has no error at the timestamp of `context`.
    pub(super) async fn run_check(&self, context: &StatementContext<'_>, source: &impl ReadSource) -> SqlResult<()> {
        let plan = match self {
            Self::InputViews(views) => return probe_views(views.clone().into_iter(), context, source).await,
            Self::Evaluation(plan) => plan.clone(),
        };
        let inputs = fetch_inputs(&plan, context, source).await?;
        let input_bytes = inputs.iter().map(|(_, rows)| rows.get_byte_size()).sum();
        let timestamp = context.timestamp;
        let evaluate = move |limits| check_evaluation(&plan, &inputs, timestamp, limits);
        run_dataflow_on_pool(input_bytes, context.memory_limit_bytes, evaluate).await
    }
}

/// Returns the rows of every partition that `plan` reads.
async fn fetch_inputs(
    plan: &RelationExpr,
    context: &StatementContext<'_>,
    source: &impl ReadSource,
) -> SqlResult<Vec<(PartitionId, RowBatch)>> {
    let mut partitions = Vec::new();
    for collection in plan.list_collections() {
        let item = context.catalog.get_item(collection);
        let item = item.ok_or_else(|| SqlError::internal(format!("collection {collection} is not in the catalog")))?;
        partitions.extend((0..item.get_partition_count()).map(|index| PartitionId::new(collection, index)));
    }
    let max_bytes = MAX_INPUT_BYTES / partitions.len().max(1);
    let build_peek = |partition: &PartitionId| Peek {
        partition: *partition,
        unchanged_since: None,
        selection: Selection::All,
        plan: None,
        max_bytes,
        max_state_bytes: None,
    };
    let peeks = partitions.iter().map(build_peek).collect();
    let batches = source.peek_all(context, peeks, &|| None).await?;
    Ok(partitions.into_iter().zip(batches).collect())
}

/// Fails with an error that the dataflow of `plan` has for `inputs` at `timestamp`.
fn check_evaluation(
    plan: &RelationExpr,
    inputs: &[(PartitionId, RowBatch)],
    timestamp: Timestamp,
    limits: Limits,
) -> SqlResult<()> {
    let mut dataflow = Dataflow::new(plan)?.with_limits(limits);
    dataflow.stream_next_step(drop);
    let sources = dataflow.get_sources().to_vec();
    for (source_index, source) in sources.into_iter().enumerate() {
        let mut evaluator = MfpEvaluator::new(source.mfp);
        for (_, rows) in inputs.iter().filter(|(partition, _)| partition.collection == source.collection) {
            dataflow.push(source_index, &evaluator.evaluate_batch(&UpdateBatch::new(timestamp, rows.clone())))?;
        }
    }
    match dataflow.step(timestamp)?.errors.into_iter().next() {
        Some((error, _)) => Err(error),
        None => Ok(()),
    }
}
