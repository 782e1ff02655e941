//! The step of an output partition from one definition of its view to the next.
//!
//! # Invariant
//!
//! At every time, the sum of a partition's changes is its range of the view under the definition of that time. So before the
//! replacement at `T`, a partition of the new generation emits the rows of the earlier definition, and at `T` it emits
//! `new(T) - old(T - 1)`. Its consumers need no knowledge of replacements.
//!
//! | The pipeline starts | Earlier rows come from | The next definition starts |
//! |---|---|---|
//! | While the definition is staged | The stream of the serving generation | At once, so the difference is ready at `T` |
//! | As a replay, while the definition is staged | The same stream | With a snapshot at its start |
//! | Before a known `T`, while an earlier generation remains | The same stream. A replay uses it only if that is split | With a snapshot at `T` |
//! | As any other replay before `T` | A dataflow of the former definition | With a snapshot at `T` |
//!
//! The present never waits for a former definition, which may be why the view was replaced. If no earlier generation
//! delivers the rows, the partition starts at `T`, and a replay computes the change at `T` for those who hold it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{Catalog, CatalogOp, Item, StagedView, StagingOp};
use tidemark_client::StreamError;
use tidemark_expr::{Function, Mfp, MfpEvaluator, RelationExpr, ScalarExpr};
use tidemark_repr::hash::HashMap;
use tidemark_repr::memory::{MemoryClass, MemoryPool, SMALL_RESERVATION_BYTES};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Diff, Row, RowBatchBuilder, SqlError, SqlResult, Stage, Timestamp, UpdateBatch, planted};
use tidemark_runtime::pool::{self, Priority, Task, TaskControl};
use tokio::sync::watch;

use crate::definition_gate::{DefinitionGate, UNKNOWN_END};
use crate::pipeline::{Pipeline, Purpose};
use crate::view::View;

/// A staged partition reports that it waits for the serving generation after this long.
const WAIT_REPORT_DELAY: Duration = Duration::from_secs(2);
/// A partition starts at the replacement if an earlier generation has not reached that after this long.
const SWITCH_TIMEOUT_MS: u64 = 10_000;
/// The length and the diff of a row in a batch seldom take more.
const ENTRY_HEADER_BYTES: usize = 6;

/// A definition that precedes the one of a partition's generation.
pub(crate) struct EarlierDefinition {
    pub item: Arc<Item>,
    /// Whether its rows are read from the serving generations instead of computed.
    pub is_serving: bool,
    /// Whether the replacement has yet to commit.
    is_staged: bool,
}

impl View {
    /// Returns the definition of `as_of`, unless it is that of the generation. If it is compacted, the result is a later one.
    pub fn find_earlier_definition(
        &self,
        metadata: &Metadata,
        as_of: Timestamp,
        purpose: Purpose,
    ) -> Option<EarlierDefinition> {
        let (partition, catalog) = (self.get_partition_id(), &metadata.catalog);
        let generation = metadata.get_generation(partition).filter(|_| partition.stage == Stage::Output)?;
        let item = catalog.find_definition_at(self.item.id, as_of)?.1.clone();
        if generation.is_staged() {
            return Some(EarlierDefinition { item, is_serving: true, is_staged: true });
        }
        let is_earlier = as_of < catalog.find_generation_definition(self.item.id, generation)?.1.revision.defined_at;
        let source = metadata.layouts.get(&self.item.id)?.find_generation(as_of);
        let is_serving = source.id != generation.id && (purpose == Purpose::Maintenance || source.plan.is_some());
        (is_earlier && !planted::is_active("replay-latest-plan")).then_some(EarlierDefinition {
            item,
            is_serving,
            is_staged: false,
        })
    }

    /// Returns the time at which the definition of the partition's generation took effect, once it has.
    pub fn find_definition_start(&self) -> Option<Timestamp> {
        let metadata = self.worker.control.get_metadata();
        let generation =
            metadata.get_generation(self.get_partition_id()).filter(|generation| !generation.is_staged())?;
        Some(metadata.catalog.find_generation_definition(self.item.id, generation)?.1.revision.defined_at)
    }

    /// Returns `as_of`, or the start of the definition if a build at `as_of` would have to compute a former one.
    pub fn skip_former_definitions(&self, as_of: Timestamp) -> Timestamp {
        let earlier = self.find_earlier_definition(&self.worker.control.get_metadata(), as_of, Purpose::Maintenance);
        let start = earlier.filter(|earlier| !earlier.is_serving).and_then(|_| self.find_definition_start());
        start.unwrap_or(as_of)
    }

    /// Returns the filter that gives this partition its share of rows with `arity` columns.
    fn build_range_filter(&self, arity: usize) -> Vec<ScalarExpr> {
        let plan = self.generation.as_ref().and_then(|generation| generation.plan.as_ref());
        let Some((plan, range)) = plan.filter(|plan| plan.output.is_split).zip(self.get_range()) else {
            return Vec::new();
        };
        let columns = plan.columns.clone().unwrap_or_else(|| (0..arity).collect());
        let read_column = |column| if column < arity { ScalarExpr::Column(column) } else { ScalarExpr::new_null() };
        vec![ScalarExpr::new_call(Function::IsInRange(range, None), columns.into_iter().map(read_column).collect())]
    }

    /// Tells the session that has staged this partition's definition that it has failed.
    pub async fn report_staging_failure(&self, error: SqlError) {
        let id = self.item.id;
        self.report_staging(|token| StagingOp::SetOutcome { token, id, outcome: Err(error) }).await;
    }

    /// Tells the leader that the staged definition is hydrated here, and that the serving generation has sent no rows.
    async fn report_waiting_output(&self) {
        let (id, index) = (self.item.id, self.get_partition_id().index);
        let is_reported = |staged: &StagedView| staged.waiting_outputs.contains(&index);
        if !self.worker.control.get_metadata().catalog.get_staged_view(id).is_some_and(is_reported) {
            self.report_staging(|token| StagingOp::AddWaitingOutput { token, id, index }).await;
        }
    }

    async fn report_staging(&self, build_operation: impl FnOnce(u64) -> StagingOp) {
        let (control, metadata) = (&self.worker.control, self.worker.control.get_metadata());
        let generation = metadata.get_generation(self.get_partition_id()).filter(|generation| generation.is_staged());
        if let Some(token) = generation.and_then(|generation| generation.staging_token) {
            // The caller, or the next build, repeats a report that is lost.
            control.execute_ddl(vec![CatalogOp::Staging(build_operation(token))]).await.ok();
        }
    }

    /// Returns whether the generation that answers before `end` has not reached it within [`SWITCH_TIMEOUT_MS`].
    fn is_switch_overdue(&self, end: Timestamp) -> bool {
        let control = &self.worker.control;
        if control.get_published().timestamp < end.saturating_add(SWITCH_TIMEOUT_MS) {
            return false;
        }
        let (metadata, summary) = (control.get_metadata(), control.get_summary());
        metadata.resolve_partition(self.get_partition_id().get_logical_id(), end.saturating_sub(1)).any(|source| {
            let mut uppers = metadata.get_replicas(source).iter().map(|node| summary.get_lagging_upper(source, *node));
            uppers.all(|upper| upper.is_some_and(|upper| upper < end))
        })
    }
}

impl EarlierDefinition {
    /// Returns the optimized plan for the partition `view`, and a catalog with its inputs.
    pub fn build_plan(&self, view: &View, metadata: &Metadata) -> (RelationExpr, Catalog) {
        let mut catalog = metadata.catalog.extract_inputs(&self.item);
        catalog.insert_items(Vec::from_iter(metadata.catalog.get_stored_item(self.item.id).cloned()));
        let plan = match self.item.as_materialized_view().filter(|_| !self.is_serving) {
            Some(former) => tidemark_sql::optimizer::optimize_dataflow(former.plan.clone(), &catalog),
            None => self.item.build_get().filter(view.build_range_filter(self.item.get_columns().len())),
        };
        (plan, catalog)
    }
}

/// The result of the next definition minus what the partition has emitted.
#[derive(Default)]
struct Difference {
    rows: HashMap<Row, Diff>,
    errors: BTreeMap<SqlError, Diff>,
    row_bytes: usize,
}

impl Difference {
    fn add_batch(&mut self, batch: &UpdateBatch, sign: Diff) {
        for (row, diff) in &batch.rows {
            match self.rows.get_mut(row) {
                Some(count) if *count + sign * diff != 0 => *count += sign * diff,
                Some(_) => {
                    self.rows.remove(row);
                    self.row_bytes -= row.as_bytes().len();
                }
                None => {
                    self.rows.insert(row.to_row(), sign * diff);
                    self.row_bytes += row.as_bytes().len();
                }
            }
        }
        batch.errors.iter().for_each(|(error, diff)| *self.errors.entry(error.clone()).or_default() += sign * diff);
        self.errors.retain(|_, count| *count != 0);
    }

    fn into_batch(self, timestamp: Timestamp) -> UpdateBatch {
        // The rows are freed before `finish` copies the buffer.
        let mut rows = RowBatchBuilder::with_capacity(self.row_bytes + ENTRY_HEADER_BYTES * self.rows.len());
        self.rows.into_iter().for_each(|(row, diff)| rows.push(&row, diff));
        UpdateBatch { errors: self.errors.into_iter().collect(), ..UpdateBatch::new(timestamp, rows.finish()) }
    }
}

/// What the task of the next definition shares with the pipeline of the earlier one.
struct SharedState {
    view: Weak<View>,
    /// That of the earlier definition.
    gate: Arc<DefinitionGate>,
    difference: Mutex<Difference>,
    /// The upper of the next definition's pipeline, and the size of its state.
    progress: watch::Sender<(Timestamp, usize)>,
}

impl SharedState {
    fn add_batch(&self, batch: &UpdateBatch, sign: Diff) {
        // A charge can wait, so it is outside the lock.
        charge_rows(batch.rows.len());
        self.difference.lock().add_batch(batch, sign);
    }

    /// Adds the output of `pipeline` through the time of the replacement to the difference.
    async fn run_successor(
        &self,
        view: &View,
        mut pipeline: Pipeline,
        task_control: TaskControl,
    ) -> Result<Pipeline, StreamError> {
        let (control, mut is_hydrated) = (&view.worker.control, false);
        loop {
            let mut advance = pipeline.receive_advance().await?;
            if !std::mem::replace(&mut is_hydrated, true) {
                let snapshot = pipeline.compute_snapshot(&mut advance).await.map_err(StreamError::Failed)?;
                let refuses_errors = self.gate.get_end() == Timestamp::MAX
                    && control
                        .get_metadata()
                        .catalog
                        .get_staged_view(view.item.id)
                        .is_some_and(|staged| staged.refuses_errors);
                if let Some((error, _)) = snapshot.errors.first().filter(|_| refuses_errors) {
                    return Err(StreamError::Failed(error.clone()));
                }
                self.add_batch(&snapshot, 1);
            }
            let end = self.gate.get_end();
            pipeline.split_advance(&mut advance, end.max(pipeline.as_of).saturating_add(1));
            let upper = advance.upper;
            pipeline.apply_advance(advance, |batch| self.add_batch(&batch, 1)).map_err(StreamError::Failed)?;
            self.progress.send_replace((upper, pipeline.get_state_bytes()));
            if upper > end {
                return Ok(pipeline);
            } else if upper > control.get_pace().overdue {
                task_control.set_priority(Priority::Foreground);
            }
        }
    }
}

/// The state of a pipeline whose definition precedes that of its generation.
pub(crate) struct Transition {
    shared: Arc<SharedState>,
    purpose: Purpose,
    is_serving: bool,
    is_staged: bool,
    /// Selects the partition's rows of a former definition. Inside the plan, it would hide the errors of other ranges.
    range_filter: Option<MfpEvaluator>,
    /// Dropping it cancels the task.
    successor: Option<futures::future::MaybeDone<Task<Result<Pipeline, StreamError>>>>,
}

impl Transition {
    pub fn new(view: &View, earlier: &EarlierDefinition, gate: Arc<DefinitionGate>, purpose: Purpose) -> Self {
        let arity = earlier.item.get_columns().len();
        let predicates =
            Some(view.build_range_filter(arity)).filter(|filter| !filter.is_empty() && !earlier.is_serving);
        let shared = SharedState {
            view: view.weak_self.clone(),
            gate,
            difference: Mutex::default(),
            progress: watch::Sender::default(),
        };
        Self {
            shared: Arc::new(shared),
            purpose,
            is_serving: earlier.is_serving,
            is_staged: earlier.is_staged,
            range_filter: predicates.map(|predicates| MfpEvaluator::new(Mfp::new(arity).filter(predicates))),
            successor: None,
        }
    }

    /// Restricts `batch`, which the pipeline is about to emit, to the partition, and subtracts it from the difference.
    pub fn record_output(&mut self, batch: &mut UpdateBatch) {
        if let Some(filter) = &mut self.range_filter {
            batch.rows = batch.rows.iter().filter(|(row, _)| matches!(filter.evaluate(row), Ok(Some(_)))).collect();
        }
        if !planted::is_active("no-retraction-at-switch") {
            self.shared.add_batch(batch, -1);
        }
    }

    /// Returns the memory of the difference and of the next definition's operators.
    pub fn get_state_bytes(&self) -> usize {
        let difference = self.shared.difference.lock();
        difference.row_bytes + difference.rows.capacity() * size_of::<(Row, Diff)>() + self.shared.progress.borrow().1
    }

    /// Fails with 53200 unless the worker has memory for the switch to a staged definition, which cannot be refused after the
    /// commit. The changelog then copies the difference, and the store its insertions. They may take one step beyond the reserve for cuts.
    pub fn check_switch_memory(&self) -> SqlResult<()> {
        let difference = self.shared.difference.lock();
        if !self.runs_staged_definition() || difference.row_bytes <= SMALL_RESERVATION_BYTES {
            return Ok(());
        }
        let insertions = difference.rows.iter().filter(|(_, diff)| **diff > 0);
        let byte_count = difference.row_bytes + insertions.map(|(row, _)| row.as_bytes().len()).sum::<usize>();
        let pool = MemoryPool::get_current();
        pool.check_allocation(MemoryClass::Cut, byte_count.saturating_sub(pool.get_step_bytes()))
    }

    /// Returns whether the staged definition runs beside this one. A replay ends before it takes over.
    fn runs_staged_definition(&self) -> bool {
        self.is_staged && self.purpose == Purpose::Maintenance
    }

    fn get_view(&self) -> Arc<View> {
        self.shared.view.upgrade().expect("the owner of a pipeline has its view")
    }

    /// Starts the next definition at `as_of`, unless it has started.
    fn start_successor(
        &mut self,
        as_of: Timestamp,
    ) -> &mut futures::future::MaybeDone<Task<Result<Pipeline, StreamError>>> {
        let (view, shared, purpose, is_staged) =
            (self.get_view(), self.shared.clone(), self.purpose, self.runs_staged_definition());
        self.successor.get_or_insert_with(|| {
            let task_control = TaskControl::new_batched(Priority::Background);
            let own_control = task_control.clone();
            let run: BoxFuture<'static, _> = Box::pin(async move {
                let pipeline =
                    Pipeline::open_successor(&view, as_of, purpose, is_staged).map_err(StreamError::Failed)?;
                match shared.run_successor(&view, pipeline, own_control).await {
                    Err(StreamError::Failed(error)) if is_staged => {
                        view.report_staging_failure(error.clone()).await;
                        Err(StreamError::Failed(error))
                    }
                    result => result,
                }
            });
            futures::future::maybe_done(pool::spawn_task(task_control, run))
        })
    }

    /// Runs `receive`, unless the definition ends first. Returns the greatest upper that the pipeline may reach. Cancel safe.
    pub async fn receive_input(
        &mut self,
        receive: impl Future<Output = Result<(), StreamError>>,
    ) -> Result<Timestamp, StreamError> {
        let limit = self.wait_for_limit().await?;
        let waiting_view = self.runs_staged_definition().then(|| self.get_view());
        let report_wait = async {
            while let Some(view) = &waiting_view {
                tokio::time::sleep(WAIT_REPORT_DELAY).await;
                view.report_waiting_output().await;
            }
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            result = receive => result,
            result = report_wait => result,
            result = self.wait_for_end() => result,
        };
        match result {
            Ok(()) => Ok(limit),
            Err(error) => Err(self.handle_input_error(error).await),
        }
    }

    /// Returns the greatest upper that the pipeline may reach, once that exceeds its upper. A staged partition is only as far
    /// as its new definition, so that its reports tell when that has caught up. Cancel safe.
    async fn wait_for_limit(&mut self) -> Result<Timestamp, StreamError> {
        if !self.runs_staged_definition() {
            return Ok(Timestamp::MAX);
        }
        let (upper, mut progress) = (self.shared.gate.get_upper(), self.shared.progress.subscribe());
        let mut successor = std::pin::Pin::new(self.start_successor(upper));
        tokio::select! {
            biased;
            Ok(limit) = async { progress.wait_for(|(limit, _)| *limit > upper).await.map(|value| value.0) } => Ok(limit),
            () = &mut successor => match successor.output_mut() {
                Some(Err(error)) => Err(error.clone()),
                _ => Ok(Timestamp::MAX),
            },
        }
    }

    /// Returns once the pipeline needs no further input, or fails once the generation that it reads is removed or overdue.
    async fn wait_for_end(&mut self) -> Result<(), StreamError> {
        let (view, gate) = (self.get_view(), self.shared.gate.clone());
        let (partition, is_serving) = (view.get_partition_id(), self.is_serving);
        let has_lost_source = || {
            let metadata = view.worker.control.get_metadata();
            let layout = metadata.layouts.get(&partition.collection).filter(|_| is_serving);
            layout.is_some_and(|layout| layout.list_generations()[0].id == partition.generation)
        };
        let is_overdue = || self.purpose == Purpose::Maintenance && view.is_switch_overdue(gate.get_end());
        gate.wait_until(|| gate.has_ended() || has_lost_source() || is_overdue()).await;
        match gate.has_ended() {
            true => Ok(()),
            false => Err(self.build_compacted_error(if is_overdue() { gate.get_end() } else { 0 })),
        }
    }

    fn build_compacted_error(&self, since: Timestamp) -> StreamError {
        let timestamp = self.shared.gate.get_upper();
        StreamError::Compacted { collection: self.get_view().item.id, timestamp, since }
    }

    /// Returns what the `error` of an input of the earlier definition means for the partition.
    async fn handle_input_error(&mut self, error: StreamError) -> StreamError {
        match error {
            StreamError::Dropped { .. } if !self.is_serving => self.build_compacted_error(self.shared.gate.get_end()),
            // The leader knows whether the serving generation has stopped. A lack of memory for its rows is this partition's.
            StreamError::Failed(ref cause)
                if self.runs_staged_definition() && !MemoryPool::is_exhaustion_error(cause) =>
            {
                self.get_view().report_waiting_output().await;
                // The error is not this partition's, whose next build follows the commit or finds the view running again.
                let gate = self.shared.gate.clone();
                tokio::time::timeout(WAIT_REPORT_DELAY, gate.wait_until(|| gate.get_end() != Timestamp::MAX))
                    .await
                    .ok();
                self.build_compacted_error(Some(gate.get_end()).filter(|end| *end != Timestamp::MAX).unwrap_or(0))
            }
            _ => error,
        }
    }

    /// Returns the pipeline of the next definition and the change at the time of the replacement. Cancel safe.
    pub async fn finish_transition(&mut self) -> Result<(Pipeline, UpdateBatch), StreamError> {
        let end = self.shared.gate.get_end();
        if end == UNKNOWN_END || end != self.shared.gate.get_upper() {
            return Err(self.build_compacted_error(end));
        }
        let mut successor = std::pin::Pin::new(self.start_successor(end));
        (&mut successor).await;
        let pipeline = successor.take_output().expect("a pipeline is not used after an error")?;
        if self.shared.progress.borrow().0 != end + 1 {
            return Err(self.build_compacted_error(end));
        }
        let difference = std::mem::take(&mut *self.shared.difference.lock());
        metrics::counter!("tidemark_view_definition_switches_total").increment(1);
        Ok((pipeline, difference.into_batch(end)))
    }
}
