//! Turns the advances of a subscription's inputs into the changes of its result.

use tidemark_catalog::Catalog;
use tidemark_client::StreamAdvance;
use tidemark_dataflow::{Dataflow, Limits, Source};
use tidemark_expr::{ContextValue, RelationExpr, ScalarExpr};
use tidemark_protocol::stream::StreamStart;
use tidemark_repr::work::run_without_waiting;
use tidemark_repr::{RowBatch, SqlError, SqlResult, SqlState, Timestamp, UpdateBatch, planted};
use tidemark_sql::optimizer::{can_operator_fail, find_unique_key};
use tidemark_sql::plan::SubscribePlan;

use super::failures::{Failure, FailureTracker};
use super::sequencer::Sequencer;
use super::steps::SteppedDataflow;
use super::upsert::UpsertState;

/// The state of a subscription's query.
pub struct Evaluation {
    dataflow: SteppedDataflow,
    failures: FailureTracker,
    /// `None` without `ENVELOPE UPSERT`, or if its key is known to be unique in the rows that the client has and gets.
    upsert_state: Option<UpsertState>,
    /// With `ENVELOPE UPSERT`, the number of its key columns if they are unique in this plan.
    unique_key_count: Option<usize>,
    as_of: Timestamp,
    with_snapshot: bool,
    /// Whether the rows of the inputs at `as_of` are needed.
    needs_input_rows: bool,
    limit_bytes: usize,
    /// See [`Self::get_snapshot_limit_bytes`].
    is_stateless: bool,
    has_distinct_rows: bool,
    /// The retractions of the result of an earlier plan, until the snapshot has them.
    retractions: Option<RowBatch>,
    /// The first time at which the client lacks the result of that plan, until a span covers it.
    pending_lower: Option<Timestamp>,
}

impl Evaluation {
    /// Evaluates `relation`, the bound query of `plan`, with at most `limit_bytes` of state. See
    /// [`FailureTracker`] for `first_live_time`.
    pub fn new(
        relation: &RelationExpr,
        plan: &SubscribePlan,
        catalog: &Catalog,
        as_of: Timestamp,
        first_live_time: Timestamp,
        limit_bytes: usize,
    ) -> SqlResult<Self> {
        let is_unique = |key_count: usize| {
            find_unique_key(relation, catalog).is_some_and(|key| key.iter().all(|column| *column < key_count))
        };
        let unique_key_count = plan.upsert_key_count.filter(|key_count| is_unique(*key_count));
        let upsert_state = plan.upsert_key_count.filter(|_| unique_key_count.is_none()).map(UpsertState::new);
        let limits = Limits::new(limit_bytes);
        let mut dataflow = Dataflow::new(relation)?.with_limits(limits);
        if dataflow.get_sources().iter().all(|source| has_consolidated_batches(source, catalog)) {
            dataflow.skip_consolidation_of_single_batches();
        }
        Ok(Self {
            dataflow: SteppedDataflow::new(dataflow, as_of, runs_on_worker(relation)),
            failures: FailureTracker::new(as_of, first_live_time),
            needs_input_rows: plan.with_snapshot || upsert_state.is_some() || depends_on_old_rows(relation, catalog),
            is_stateless: runs_on_worker(relation) && upsert_state.is_none(),
            has_distinct_rows: find_unique_key(relation, catalog).is_some(),
            upsert_state,
            unique_key_count,
            as_of,
            with_snapshot: plan.with_snapshot,
            limit_bytes,
            retractions: None,
            pending_lower: None,
        })
    }

    /// Makes the snapshot a change from `rows`, which the client has for the time before `lower`.
    pub fn continue_from(&mut self, rows: &RowBatch, lower: Timestamp, first_live_time: Timestamp) -> SqlResult<()> {
        // The key need not be unique in `rows`.
        self.upsert_state = self.upsert_state.take().or(self.unique_key_count.map(UpsertState::new));
        self.upsert_state.as_mut().map(|state| state.apply_changes(rows)).transpose()?;
        self.failures = FailureTracker::new(lower - 1, first_live_time);
        (self.retractions, self.pending_lower) =
            (Some(rows.iter().map(|(row, diff)| (row, -diff)).collect()), Some(lower));
        Ok(())
    }

    pub fn get_sources(&self) -> &[Source] {
        self.dataflow.get_dataflow().get_sources()
    }

    /// Returns the size above which the snapshot is [paged](super::paged_snapshot), if it can be. Pages are consolidated only
    /// one by one, so a snapshot that can have equal rows is paged only if it would fail otherwise.
    pub fn get_snapshot_limit_bytes(&self, max_buffered_bytes: usize) -> Option<usize> {
        let limit_bytes = self.limit_bytes.min(if self.has_distinct_rows { max_buffered_bytes } else { usize::MAX });
        (self.is_stateless && self.with_snapshot).then_some(limit_bytes)
    }

    /// Returns where the stream of the sources must begin.
    pub fn get_stream_start(&self) -> StreamStart {
        if self.needs_input_rows {
            return StreamStart::Snapshot { as_of: self.as_of };
        }
        if planted::is_active("missed-existing-error") {
            return StreamStart::After { time: self.as_of };
        }
        StreamStart::Errors { as_of: self.as_of + Timestamp::from(planted::is_active("resume-off-by-one")) }
    }

    /// Returns the error that follows the changes so far, once it is certain.
    pub fn get_failure(&self) -> Option<&Failure> {
        self.failures.get_failure()
    }

    /// Returns the least upper of the input that can give a change or a failure without any update.
    pub fn get_due_time(&self) -> Timestamp {
        let times = self.dataflow.get_dataflow().get_next_wakeup().into_iter().chain(self.failures.find_failure_time());
        times.min().map_or(Timestamp::MAX, |time| time.saturating_add(1))
    }

    pub fn get_state_bytes(&self) -> usize {
        let upsert_bytes = self.upsert_state.as_ref().map_or(0, UpsertState::get_byte_size);
        self.dataflow.get_dataflow().get_state_bytes() + self.failures.get_byte_size() + upsert_bytes
    }

    /// See [`SteppedDataflow::take_backlog`].
    pub fn take_backlog(&mut self) -> Option<StreamAdvance> {
        self.dataflow.take_backlog()
    }

    pub fn get_backlog_bytes(&self) -> usize {
        self.dataflow.get_backlog_bytes()
    }

    /// Starts to process `advance`. `sequencer` has the result after the next [`Self::wait_for_step`] at the latest, and
    /// no other method may be called before that has returned.
    pub fn start_step(&mut self, advance: StreamAdvance, sequencer: &mut Sequencer) -> SqlResult<()> {
        let result = self.dataflow.start_step(advance).transpose()?;
        result.map_or(Ok(()), |(outputs, upper)| self.process_outputs(outputs, upper, sequencer))
    }

    /// Waits until no step is in progress. Cancel safe.
    pub async fn wait_for_step(&mut self, sequencer: &mut Sequencer) -> SqlResult<()> {
        let result = self.dataflow.wait_for_step().await.transpose()?;
        result.map_or(Ok(()), |(outputs, upper)| self.process_outputs(outputs, upper, sequencer))
    }

    fn process_outputs(
        &mut self,
        outputs: Vec<UpdateBatch>,
        upper: Timestamp,
        sequencer: &mut Sequencer,
    ) -> SqlResult<()> {
        for batch in outputs {
            // An interruption here would lose the remaining outputs.
            run_without_waiting(|| self.process_output(batch, sequencer))?;
        }
        sequencer.advance_upper(self.failures.advance_upper(upper).min(self.pending_lower.unwrap_or(upper)));
        Ok(())
    }

    fn process_output(&mut self, mut batch: UpdateBatch, sequencer: &mut Sequencer) -> SqlResult<()> {
        if let Some(retractions) = self.retractions.take() {
            batch.rows = RowBatch::from_iter(retractions.iter().chain(&batch.rows)).consolidate();
        }
        let span = self.failures.push_batch(batch)?;
        if let Some(mut span) = span {
            span.lower = self.pending_lower.take().unwrap_or(span.lower);
            if let Some(state) = &mut self.upsert_state {
                span.rows = state.apply_changes(&span.rows)?;
            }
            self.upsert_state.take_if(|_| self.unique_key_count.is_some());
            if self.with_snapshot || span.timestamp > self.as_of {
                sequencer.push_span(span);
            }
        }
        self.check_state_size()
    }

    fn check_state_size(&self) -> SqlResult<()> {
        if self.get_state_bytes() <= self.limit_bytes {
            return Ok(());
        }
        let message = format!("the state of the subscription exceeds the memory limit of {} bytes", self.limit_bytes);
        let hint = match self.upsert_state {
            Some(_) => {
                "ENVELOPE UPSERT keeps every row unless its key contains a primary key or the GROUP BY columns. \
                 Use such a key, or raise --max-result-bytes."
            }
            None => {
                "Subscribe with a snapshot at a time at which the query does not fail, or raise --max-result-bytes."
            }
        };
        Err(SqlError::new(SqlState::OUT_OF_MEMORY, message).with_hint(hint))
    }
}

/// Returns whether no batch of `source` has a row twice. That holds for whole rows of a view, whose dataflow consolidates them.
fn has_consolidated_batches(Source { collection, mfp }: &Source, catalog: &Catalog) -> bool {
    let view = catalog.get_current().get_item(*collection).and_then(|item| item.as_materialized_view());
    view.is_some_and(|view| {
        (0..view.columns.len()).all(|column| column < mfp.input_arity && mfp.projection.contains(&column))
    })
}

/// Returns whether the frontend needs the earlier rows of the inputs of `relation`, to compute its changes or to
/// find its errors.
fn depends_on_old_rows(relation: &RelationExpr, catalog: &Catalog) -> bool {
    use RelationExpr::{Filter, FlatMap, Map, Project, Union};
    if runs_on_worker(relation) {
        return false;
    }
    !matches!(relation, Map { .. } | Filter { .. } | Project { .. } | FlatMap { .. } | Union { .. })
        || reads_timestamp(relation)
        || can_operator_fail(relation, catalog)
        || relation.list_inputs().into_iter().any(|input| depends_on_old_rows(input, catalog))
}

/// Returns whether all of `relation` is part of one source. Its worker reports the errors of the earlier rows.
fn runs_on_worker(relation: &RelationExpr) -> bool {
    use RelationExpr::{Filter, Get, Map, Project};
    match relation {
        Get { .. } => true,
        Map { input, .. } | Filter { input, .. } | Project { input, .. } => {
            !reads_timestamp(relation) && runs_on_worker(input)
        }
        _ => false,
    }
}

fn reads_timestamp(operator: &RelationExpr) -> bool {
    let is_mz_now = |operand: &ScalarExpr| *operand == ScalarExpr::Context(ContextValue::MzNow);
    operator.list_scalars().into_iter().any(|scalar| scalar.contains(is_mz_now))
}
