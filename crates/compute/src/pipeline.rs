//! A dataflow together with the stream of its inputs.

use std::sync::Arc;
use std::vec::Drain;

use futures::future::BoxFuture;
use tidemark_client::{SourceUpdate, StreamAdvance, StreamError, UpdateStream};
use tidemark_dataflow::{Dataflow, Limits};
use tidemark_expr::RelationExpr;
use tidemark_repr::{CollectionId, PartitionId, SqlError, SqlResult, SqlState, Timestamp, UpdateBatch};
use tidemark_store::Partition;
use tokio::sync::OwnedSemaphorePermit;

use crate::error_set::ErrorSet;
use crate::hydration::snapshot_budget::{ReceivedSnapshot, SnapshotBudget};
use crate::hydration::snapshot_start::SnapshotStart;
use crate::hydration::{PoolExecutor, SnapshotWriter, append_batch};
use crate::idle::IdleView;
use crate::load::{LoadMeter, RoutedKey, find_routed_key};
use crate::view::View;
use crate::worker::Worker;

/// One advance covers at most this much time after the next change of a temporal filter. Such changes
/// need no input, so the stream's credit does not bound them.
const MAX_TEMPORAL_ADVANCE_MS: u64 = 250;

/// Why a [`Pipeline`] cannot continue.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PipelineError {
    /// An input is compacted or dropped.
    #[error(transparent)]
    Input(#[from] StreamError),
    /// The dataflow has exceeded a limit.
    #[error(transparent)]
    Evaluation(#[from] SqlError),
    /// See [`crate::backlog`].
    #[error("the view lags beyond its hold, and a rebuild is estimated to be faster than its backlog")]
    Backlog,
}

enum Input {
    /// The snapshot has not arrived yet.
    Opening(BoxFuture<'static, Result<ReceivedSnapshot, StreamError>>),
    Open(UpdateStream),
}

impl Input {
    fn get_stream(&mut self) -> &mut UpdateStream {
        match self {
            Self::Opening(_) => panic!("the pipeline has not received its snapshot"),
            Self::Open(stream) => stream,
        }
    }
}

/// Computes a view's contents at `as_of`, and then its changes.
pub(crate) struct Pipeline {
    collection: CollectionId,
    dataflow: Dataflow,
    input: Input,
    /// Held until the snapshot is computed, if it did not fit the budget.
    snapshot_slot: Option<OwnedSemaphorePermit>,
    /// The sources of the stream.
    pub inputs: Vec<PartitionId>,
    errors: ErrorSet,
    /// The key of each source of the dataflow that is sampled for hot keys.
    routed_keys: Vec<Option<RoutedKey>>,
    /// For each source of the stream, which is one partition, the source of the dataflow.
    source_indexes: Vec<usize>,
    /// The time of the snapshot. It is final once that has arrived.
    pub as_of: Timestamp,
    /// The later part of an advance that was split.
    remainder: Option<StreamAdvance>,
    is_copy: bool,
    /// Whether the snapshot must fit beside the worker's other views. Copies and replays have their own budgets.
    has_total_limit: bool,
    plan: RelationExpr,
    limits: Limits,
    worker: Arc<Worker>,
}

impl Pipeline {
    /// Plans `view`. The first receive opens its inputs. An error depends only on the view's definition.
    pub fn open(view: &View, start: SnapshotStart) -> SqlResult<Self> {
        let pipeline = Self::open_with_budget(view, start, &view.worker.view_snapshots)?;
        Ok(Self { has_total_limit: !pipeline.is_copy, ..pipeline })
    }

    /// Like [`Pipeline::open`] for a replay of history.
    pub fn open_replay(view: &View, as_of: Timestamp) -> SqlResult<Self> {
        Self::open_with_budget(view, SnapshotStart::new_fixed(as_of), &view.worker.replay_snapshots)
    }

    /// Like [`Pipeline::open_replay`] for the snapshot of a transaction. Unlike history, that can fail without a loss.
    pub fn open_for_transaction(view: &View, as_of: Timestamp) -> SqlResult<Self> {
        let pipeline = Self::open_replay(view, as_of)?;
        Ok(Self { has_total_limit: !pipeline.is_copy, ..pipeline })
    }

    fn open_with_budget(view: &View, start: SnapshotStart, budget: &SnapshotBudget) -> SqlResult<Self> {
        let plan = view.build_plan()?;
        let limits = Limits { memory_limit_bytes: view.worker.config.view_memory_limit_bytes };
        let dataflow = Dataflow::new(&plan)?.with_limits(limits.clone());
        dataflow.set_collection(view.item.id);
        let (mut sources, mut source_indexes) = (Vec::new(), Vec::new());
        for (source_index, source) in dataflow.get_sources().iter().enumerate() {
            sources.extend(view.list_streams(source)?);
            source_indexes.resize(sources.len(), source_index);
        }
        let inputs = sources.iter().map(|source| source.partition).collect();
        Ok(Self {
            collection: view.item.id,
            routed_keys: dataflow.get_sources().iter().map(|source| find_routed_key(&source.mfp)).collect(),
            dataflow,
            as_of: start.as_of,
            input: Input::Opening(Box::pin(budget.clone().receive_snapshot(sources, start))),
            snapshot_slot: None,
            inputs,
            errors: ErrorSet::new(view.get_range()),
            source_indexes,
            remainder: None,
            is_copy: view.get_partition_id().is_copy(),
            has_total_limit: false,
            plan,
            limits,
            worker: view.worker.clone(),
        })
    }

    /// From now on, [`Pipeline::receive_advance`] passes the uppers that need no step to `handle_progress`.
    /// See [`UpdateStream::set_inline_handler`].
    pub fn set_progress_handler(&mut self, mut handle_progress: impl FnMut(Timestamp) + Send + 'static) {
        self.input.get_stream().set_inline_handler(move |advance| {
            if !advance.updates.is_empty() {
                return Some(advance);
            }
            handle_progress(advance.upper);
            None
        });
    }

    /// See [`UpdateStream::set_idle_reader`].
    pub fn set_idle_reader(&mut self, reader: IdleView) {
        self.input.get_stream().set_idle_reader(Arc::new(reader));
    }

    /// Returns the next time at which a temporal filter changes the output without any input.
    pub fn get_next_wakeup(&self) -> Option<Timestamp> {
        self.dataflow.get_next_wakeup()
    }

    /// Waits for the next complete timestamps of all inputs. Cancel safe. It must not be called after an error.
    pub async fn receive_advance(&mut self) -> Result<StreamAdvance, StreamError> {
        let wakeup = self.get_next_wakeup().unwrap_or(Timestamp::MAX);
        let mut advance = match (self.remainder.take(), &mut self.input) {
            (Some(advance), _) => advance,
            (None, Input::Open(stream)) => stream.recv_unhandled(wakeup).await?,
            (None, Input::Opening(snapshot)) => {
                let ReceivedSnapshot { stream, advance, slot, as_of } = snapshot.await?;
                (self.input, self.snapshot_slot, self.as_of) = (Input::Open(stream), slot, as_of);
                advance
            }
        };
        self.split_advance(&mut advance, wakeup.saturating_add(MAX_TEMPORAL_ADVANCE_MS));
        Ok(advance)
    }

    /// Leaves the times of `advance` from `limit` on to the next receive. It must be the last one that was received.
    pub fn split_advance(&mut self, advance: &mut StreamAdvance, limit: Timestamp) {
        if limit < advance.upper {
            let update_count = advance.updates.partition_point(|update| update.batch.timestamp < limit);
            let mut updates = advance.updates.split_off(update_count);
            let mut upper = std::mem::replace(&mut advance.upper, limit);
            if let Some(later) = self.remainder.take() {
                updates.extend(later.updates);
                upper = later.upper;
            }
            self.remainder = Some(StreamAdvance { updates, upper });
        }
    }

    /// Removes the snapshot from `advance`, which must be the first one, and steps through it once it is
    /// admitted. The result is added to `store`, or discarded if there is none.
    pub async fn load_snapshot(
        &mut self,
        advance: &mut StreamAdvance,
        store: Option<&Arc<Partition>>,
    ) -> SqlResult<()> {
        let as_of = self.as_of;
        let chunk_count = advance.updates.partition_point(|update| update.batch.timestamp <= as_of);
        let inputs = advance.updates.drain(..chunk_count);
        let input_bytes: usize = inputs.as_slice().iter().map(|update| update.batch.get_byte_size()).sum();
        let worker = self.worker.clone();
        let _admission = worker.hydration_queue.wait_for_admission(input_bytes).await;
        let parallel_slot = store.and_then(|_| worker.hydration_queue.try_acquire_parallel_slot(input_bytes));
        let grant = self.has_total_limit.then(|| worker.view_memory.grant_snapshot());
        let granted_bytes = grant.as_ref().map_or(usize::MAX, |grant| grant.limit_bytes);
        let snapshot_limits = Limits { memory_limit_bytes: self.limits.memory_limit_bytes.min(granted_bytes) };
        self.dataflow.set_limits(snapshot_limits.clone());
        let rest = match store {
            Some(store) if parallel_slot.is_some() => {
                let dataflow = Dataflow::new_sharded(&self.plan, worker.config.snapshot_threads, &PoolExecutor)?;
                dataflow.set_collection(self.collection);
                self.dataflow = dataflow.with_limits(snapshot_limits);
                self.step_snapshot_with_writer(inputs, store)
            }
            Some(_) => self.step_snapshot(inputs),
            None => {
                self.dataflow.stream_next_step(drop);
                self.step_snapshot(inputs)
            }
        };
        let rest = rest.map_err(|error| {
            let exceeds_total =
                error.state == SqlState::OUT_OF_MEMORY && granted_bytes < self.limits.memory_limit_bytes;
            if exceeds_total { worker.view_memory.build_error() } else { error }
        })?;
        self.dataflow.set_limits(self.limits.clone());
        if let Some(store) = store {
            append_batch(store, rest);
        }
        self.input.get_stream().release_snapshot_budget();
        self.snapshot_slot = None;
        if self.is_copy {
            // The changes of a view stay consolidated, and no consumer expects that of a table's.
            self.dataflow.skip_consolidation_of_single_batches();
        }
        Ok(())
    }

    fn step_snapshot(&mut self, inputs: Drain<SourceUpdate>) -> SqlResult<UpdateBatch> {
        // Later sources are the right inputs of joins. With those first, an outer join pads no
        // row that it would retract later. Each chunk is freed as soon as it is processed.
        for update in inputs.rev() {
            self.dataflow.push(self.source_indexes[update.source], &update.batch)?;
        }
        let mut output = self.dataflow.step(self.as_of)?;
        self.errors.normalize_errors(&mut output);
        Ok(output)
    }

    /// Lets another job add the output to `store` while it is computed, and returns the rest.
    fn step_snapshot_with_writer(
        &mut self,
        inputs: Drain<SourceUpdate>,
        store: &Arc<Partition>,
    ) -> SqlResult<UpdateBatch> {
        let writer = SnapshotWriter::start(store.clone(), self.as_of);
        self.dataflow.stream_next_step(writer.create_sink());
        let rest = self.step_snapshot(inputs);
        writer.wait_until_written();
        rest
    }

    /// Counts the updates of `advance` in `meter`.
    pub fn record_inputs(&self, advance: &StreamAdvance, meter: &mut LoadMeter) {
        for update in &advance.updates {
            meter.record_input(&update.batch.rows, self.routed_keys[self.source_indexes[update.source]].as_ref());
        }
    }

    /// Frees the dataflow, and returns the stream if it continues after the last received advance.
    pub fn into_stream(self) -> Option<UpdateStream> {
        match (self.input, self.remainder) {
            (Input::Open(stream), None) => Some(stream),
            _ => None,
        }
    }

    /// Returns the size of the operators' state.
    pub fn get_state_bytes(&self) -> usize {
        self.dataflow.get_state_bytes()
    }

    /// Gives `meter` the size of the state and the current error.
    pub fn record_state(&self, meter: &mut LoadMeter) {
        meter.record_state(self.dataflow.get_state_bytes(), self.errors.get_first_error());
    }

    /// Steps through `advance`, which has no snapshot, and calls `emit` with each output, which
    /// completes its timestamp.
    pub fn apply_advance(&mut self, advance: StreamAdvance, emit: impl FnMut(UpdateBatch)) -> SqlResult<()> {
        self.apply_updates(&advance.updates, advance.upper, emit)
    }

    /// Like [`Pipeline::apply_advance`], for all remaining `updates` below `upper`.
    pub fn apply_updates(
        &mut self,
        updates: &[SourceUpdate],
        upper: Timestamp,
        mut emit: impl FnMut(UpdateBatch),
    ) -> SqlResult<()> {
        let updates = updates.iter().map(|update| (self.source_indexes[update.source], &update.batch));
        self.dataflow.advance_to(upper, updates, |mut output| {
            self.errors.normalize_errors(&mut output);
            emit(output);
        })
    }
}
