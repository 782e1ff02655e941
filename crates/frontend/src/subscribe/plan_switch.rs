//! Starts the dataflows of a subscription: the first one, and one at each [`PlanChange`].
//!
//! The client has the result of the old plan through the time before the change. The new dataflow starts with a snapshot at
//! the change, from which a snapshot of the old plan is subtracted, so the client receives exactly the difference.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_expr::{Context, RelationExpr};
use tidemark_repr::{Row, RowBatch, SqlError, SqlResult, Timestamp};
use tidemark_sql::plan::SubscribePlan;
use tidemark_timeline::{JoinedInputsHold, SubscriptionHold};

use super::definition::{PlanChange, SubscribedQuery};
use super::evaluation::Evaluation;
use super::input::InputStream;
use super::sequencer::Sequencer;
use super::shared::SubscriptionInput;
use crate::server::Frontend;
use crate::statement::Action;

/// One dataflow with its stream and its holds.
pub struct RunningPlan {
    pub catalog: Arc<Catalog>,
    pub stream: SubscriptionInput,
    pub evaluation: Evaluation,
    pub holds: Vec<SubscriptionHold>,
    pub joined_inputs_hold: Option<JoinedInputsHold>,
}

/// What all dataflows of one subscription have in common.
pub struct PlanStarter {
    pub frontend: Arc<Frontend>,
    pub parameters: Row,
    /// The values that the session had at the start.
    pub context: Box<dyn Context + Send + Sync>,
    /// See [`super::failures::FailureTracker`].
    pub first_live_time: Timestamp,
    /// The number of result columns that the client expects.
    pub column_count: usize,
}

impl PlanStarter {
    /// Builds the dataflow of `plan` and opens its streams at `as_of`. With `may_page`, the caller reads a large snapshot in pages.
    pub fn start_plan(
        &self,
        plan: &SubscribePlan,
        catalog: Arc<Catalog>,
        as_of: Timestamp,
        may_page: bool,
    ) -> SqlResult<RunningPlan> {
        let (frontend, limit_bytes) = (&self.frontend, self.frontend.config.max_result_bytes);
        let mut relation: RelationExpr =
            super::bind_relation(&plan.relation, &self.parameters.unpack(), &*self.context);
        if relation.get_arity() > self.column_count {
            relation = relation.project((0..self.column_count).collect());
        }
        let evaluation = Evaluation::new(&relation, plan, &catalog, as_of, self.first_live_time, limit_bytes)?;
        let collections: Arc<[_]> = plan.relation.list_collections().into_iter().collect();
        let holds = collections.iter().map(|collection| frontend.reads.hold_subscription(*collection)).collect();
        let (client, start) = (&frontend.streams.client, evaluation.get_stream_start());
        let paging_bytes =
            evaluation.get_snapshot_limit_bytes(frontend.config.max_buffered_result_bytes).filter(|_| may_page);
        let open_stream =
            |sources| client.open_with_snapshot_limit(sources, start, paging_bytes.unwrap_or(limit_bytes));
        let stream = InputStream::open(&frontend.streams, &catalog, evaluation.get_sources(), open_stream)?;
        let stream = SubscriptionInput::new(stream, &frontend.subscriber_groups);
        let joined_inputs_hold = (collections.len() > 1).then(|| frontend.reads.hold_joined_inputs(collections));
        Ok(RunningPlan { catalog, stream, evaluation, holds, joined_inputs_hold })
    }

    /// Returns what follows `query`, whose dataflow has `catalog` and has completed the times before `lower`.
    pub async fn start_next_plan(
        self: Arc<Self>,
        query: SubscribedQuery,
        catalog: Arc<Catalog>,
        change: PlanChange,
        lower: Timestamp,
    ) -> SqlResult<(SubscribedQuery, RunningPlan)> {
        let next_query = query.apply_change(&change)?;
        let next_plan = SubscribePlan { with_snapshot: change.has_new_plan, ..get_plan(&next_query)?.clone() };
        if !change.has_new_plan {
            return Ok((next_query, self.start_plan(&next_plan, change.catalog, lower - 1, false)?));
        }
        let mut next = self.start_plan(&next_plan, change.catalog, change.timestamp, false)?;
        let plan = SubscribePlan { with_snapshot: true, upsert_key_count: None, ..get_plan(&query)?.clone() };
        let rows = compute_snapshot(self.start_plan(&plan, catalog, lower - 1, false)?, lower - 1).await?;
        next.evaluation.continue_from(&rows, lower, self.first_live_time)?;
        Ok((next_query, next))
    }
}

fn get_plan(query: &SubscribedQuery) -> SqlResult<&SubscribePlan> {
    match &query.compiled.get_row_source().action {
        Action::Subscribe(plan) => Ok(plan),
        _ => Err(SqlError::internal("SUBSCRIBE was compiled to another statement")),
    }
}

async fn compute_snapshot(mut plan: RunningPlan, as_of: Timestamp) -> SqlResult<RowBatch> {
    let mut advance =
        plan.stream.receive_advance(as_of + 1).await.map_err(|error| error.to_sql_error(&plan.catalog))?;
    advance.updates.retain(|update| update.batch.timestamp <= as_of);
    advance.upper = as_of + 1;
    let mut sequencer = Sequencer::new(false, as_of, None);
    plan.evaluation.start_step(advance, &mut sequencer)?;
    plan.evaluation.wait_for_step(&mut sequencer).await?;
    plan.evaluation.get_failure().map_or_else(|| Ok(sequencer.into_snapshot()), |failure| Err(failure.error.clone()))
}
