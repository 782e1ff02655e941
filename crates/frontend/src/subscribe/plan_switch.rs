//! Starts the dataflows of a subscription: the first one, and one at each [`PlanChange`].
//!
//! The client has the last result before the change. That is one of an even earlier plan if the old one has only failed. The
//! new dataflow starts with a snapshot at the change, from which that result is subtracted, so the client receives exactly
//! the difference.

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

/// A plan whose dataflow has been replaced.
#[derive(Clone)]
pub struct FormerPlan {
    pub query: SubscribedQuery,
    pub catalog: Arc<Catalog>,
    /// The first time of the next plan.
    pub end: Timestamp,
}

/// What all dataflows of one subscription have in common.
pub struct PlanStarter {
    pub frontend: Arc<Frontend>,
    pub parameters: Row,
    /// The values that the session had at the start.
    pub context: Box<dyn Context + Send + Sync>,
    /// See [`super::failures::FailureTracker`].
    pub first_live_time: Timestamp,
}

impl PlanStarter {
    /// Builds the dataflow of the columns `projection` of `plan`, and opens its streams at `as_of`. With `may_page`, the caller
    /// reads a large snapshot in pages.
    pub fn start_plan(
        &self,
        plan: &SubscribePlan,
        projection: &[usize],
        catalog: Arc<Catalog>,
        as_of: Timestamp,
        may_page: bool,
    ) -> SqlResult<RunningPlan> {
        let (frontend, limit_bytes) = (&self.frontend, self.frontend.config.max_result_bytes);
        let mut relation: RelationExpr =
            super::bind_relation(&plan.relation, &self.parameters.unpack(), &*self.context);
        if !projection.iter().copied().eq(0..relation.get_arity()) {
            relation = relation.project(projection.to_vec());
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

    /// Returns what follows `query` from `change` on. The client will have the result of `former` at the time before `lower`.
    pub async fn start_next_plan(
        self: Arc<Self>,
        query: SubscribedQuery,
        change: PlanChange,
        former: FormerPlan,
        lower: Timestamp,
    ) -> SqlResult<(SubscribedQuery, RunningPlan)> {
        let next_query = query.apply_change(&change)?;
        let latest = self.frontend.node.control.get_metadata().catalog.clone();
        next_query.compiled.get_row_source().source_inputs.check_loaded_at(&latest, change.timestamp)?;
        let has_other_rows = change.has_other_rows || former.end < change.timestamp;
        let next_plan = SubscribePlan { with_snapshot: has_other_rows, ..get_plan(&next_query)?.clone() };
        let as_of = if has_other_rows { change.timestamp } else { lower - 1 };
        let mut next = self.start_plan(&next_plan, &next_query.projection, change.catalog, as_of, false)?;
        if has_other_rows {
            let plan =
                SubscribePlan { with_snapshot: true, upsert_key_count: None, ..get_plan(&former.query)?.clone() };
            let former = self.start_plan(&plan, &former.query.projection, former.catalog, lower - 1, false)?;
            next.evaluation.continue_from(&compute_snapshot(former, lower - 1).await?, lower, self.first_live_time)?;
        }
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
