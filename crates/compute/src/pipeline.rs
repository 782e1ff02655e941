//! A dataflow together with the stream of its inputs.

use std::sync::{Arc, Weak};
use std::vec::Drain;

use futures::future::BoxFuture;
use tidemark_client::{SourceUpdate, StreamAdvance, StreamError, UpdateStream};
use tidemark_dataflow::{Dataflow, Limits};
use tidemark_dataplane::HostedPartition;
use tidemark_expr::RelationExpr;
use tidemark_repr::memory::{MemoryClass, MemoryPool, SMALL_RESERVATION_BYTES};
use tidemark_repr::{CollectionId, PartitionId, SqlError, SqlResult, SqlState, Timestamp, UpdateBatch, planted};
use tidemark_store::Partition;
use tokio::sync::OwnedSemaphorePermit;

use crate::definition_gate::DefinitionGate;
use crate::error_set::ErrorSet;
use crate::hydration::snapshot_budget::{ReceivedSnapshot, expire_slot};
use crate::hydration::snapshot_start::SnapshotStart;
use crate::hydration::{PoolExecutor, SnapshotWriter, append_batch};
use crate::idle::IdleView;
use crate::load::{LoadMeter, RoutedKey, find_routed_key};
use crate::transition::{EarlierDefinition, Transition};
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

/// What a [`Pipeline`] computes, which decides its budgets.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    Maintenance,
    Replay,
    Transaction,
}

type ProgressHandler = Box<dyn FnMut(Timestamp) + Send>;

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
    gate: Arc<DefinitionGate>,
    /// The view, if this pipeline reports its upper.
    maintained_view: Weak<View>,
    /// Present while the definition precedes that of the generation.
    transition: Option<Box<Transition>>,
    /// The change at the time at which this definition took over, until it is emitted.
    switch_output: Option<UpdateBatch>,
    /// The argument of [`Pipeline::set_progress_handler`], until the last definition has taken over.
    deferred_handler: Option<ProgressHandler>,
    /// Likewise for [`Pipeline::set_idle_reader`].
    deferred_idle_view: Option<(Arc<View>, Arc<HostedPartition>)>,
}

/// Fails with 53200 if `output` is large, and `class` has no memory for `copy_count` copies of it.
fn check_output(output: &UpdateBatch, class: MemoryClass, copy_count: usize) -> SqlResult<()> {
    match output.get_byte_size() {
        ..=SMALL_RESERVATION_BYTES => Ok(()),
        byte_count => MemoryPool::get_current().check_allocation(class, copy_count * byte_count),
    }
}

impl Pipeline {
    /// Plans `view`. The first receive opens its inputs.
    pub fn open(view: &View, start: SnapshotStart) -> SqlResult<Self> {
        Self::open_for_purpose(view, start, Purpose::Maintenance)
    }

    /// Like [`Pipeline::open`] for a replay of history.
    pub fn open_replay(view: &View, as_of: Timestamp) -> SqlResult<Self> {
        Self::open_for_purpose(view, SnapshotStart::new_fixed(as_of), Purpose::Replay)
    }

    /// Like [`Pipeline::open_replay`] for the snapshot of a transaction. Unlike history, that can fail without a loss.
    pub fn open_for_transaction(view: &View, as_of: Timestamp) -> SqlResult<Self> {
        Self::open_for_purpose(view, SnapshotStart::new_fixed(as_of), Purpose::Transaction)
    }

    /// Opens the definition that follows an earlier one: the one that `is_staged`, or else that of `as_of`.
    pub fn open_successor(view: &View, as_of: Timestamp, purpose: Purpose, is_staged: bool) -> SqlResult<Self> {
        let start = SnapshotStart::new_fixed(as_of);
        if is_staged {
            Self::open_definition(view, start, purpose, None)
        } else {
            Self::open_for_purpose(view, start, purpose)
        }
    }

    fn open_for_purpose(view: &View, start: SnapshotStart, purpose: Purpose) -> SqlResult<Self> {
        match view.find_earlier_definition(&view.worker.control.get_metadata(), start.as_of, purpose) {
            None => Self::open_definition(view, start, purpose, None),
            earlier => Self::open_definition(view, SnapshotStart::new_fixed(start.as_of), purpose, earlier.as_ref()),
        }
    }

    fn open_definition(
        view: &View,
        start: SnapshotStart,
        purpose: Purpose,
        earlier: Option<&EarlierDefinition>,
    ) -> SqlResult<Self> {
        let (metadata, partition, as_of) = (view.worker.control.get_metadata(), view.get_partition_id(), start.as_of);
        let (mut plan, catalog) = match earlier {
            Some(earlier) => earlier.build_plan(view, &metadata),
            None => (view.build_plan()?, view.catalog.clone()),
        };
        // Every replica gets the same error from the same definition, so it becomes the view's contents.
        let dataflow = Dataflow::new(&plan).or_else(|error| {
            tracing::error!(view = %view.item.name, %error, "the view cannot be planned");
            plan = tidemark_catalog::build_failing_plan(plan.get_arity(), error);
            Dataflow::new(&plan)
        })?;
        let memory_class =
            if matches!(purpose, Purpose::Maintenance) { MemoryClass::Release } else { MemoryClass::Query };
        let limits = Limits { memory_class, ..Limits::new(view.worker.config.view_memory_limit_bytes) };
        let dataflow = dataflow.with_limits(limits.clone());
        dataflow.set_collection(view.item.id);
        let (mut sources, mut source_indexes) = (Vec::new(), Vec::new());
        let since = earlier.map(|earlier| earlier.item.revision.defined_at).filter(|since| as_of < *since);
        let mut failure =
            since.map(|since| StreamError::Compacted { collection: view.item.id, timestamp: as_of, since });
        for (source_index, source) in dataflow.get_sources().iter().enumerate() {
            match view.list_streams(source, &catalog) {
                Some(streams) => sources.extend(streams),
                None => drop(failure.get_or_insert(StreamError::Dropped { collection: source.collection })),
            }
            source_indexes.resize(sources.len(), source_index);
        }
        let inputs = sources.iter().map(|source| source.partition).collect();
        let budget =
            if purpose == Purpose::Maintenance { &view.worker.view_snapshots } else { &view.worker.replay_snapshots };
        let snapshot = budget.clone().receive_snapshot(sources, start);
        let gate = DefinitionGate::new(&view.worker.control, partition, earlier.map(|earlier| &*earlier.item), as_of);
        Ok(Self {
            collection: view.item.id,
            routed_keys: dataflow.get_sources().iter().map(|source| find_routed_key(&source.mfp)).collect(),
            dataflow,
            as_of,
            input: Input::Opening(match failure {
                Some(error) => Box::pin(std::future::ready(Err(error))),
                None => Box::pin(snapshot),
            }),
            snapshot_slot: None,
            inputs,
            errors: ErrorSet::new(view.get_range()),
            source_indexes,
            remainder: None,
            is_copy: view.get_partition_id().is_copy(),
            has_total_limit: purpose != Purpose::Replay && !partition.is_copy(),
            plan,
            limits,
            worker: view.worker.clone(),
            maintained_view: if purpose == Purpose::Maintenance { view.weak_self.clone() } else { Weak::new() },
            transition: earlier.map(|earlier| Box::new(Transition::new(view, earlier, gate.clone(), purpose))),
            gate,
            switch_output: None,
            deferred_handler: None,
            deferred_idle_view: None,
        })
    }

    /// From now on, [`Pipeline::receive_advance`] passes the uppers that need no step to `handle_progress`.
    /// See [`UpdateStream::set_inline_handler`].
    pub fn set_progress_handler(&mut self, mut handle_progress: impl FnMut(Timestamp) + Send + 'static) {
        if self.transition.is_some() {
            self.deferred_handler = Some(Box::new(handle_progress));
            return;
        }
        let gate = self.gate.clone();
        self.input.get_stream().set_inline_handler(move |advance| {
            if !advance.updates.is_empty()
                || advance.upper > gate.get_limit() && !planted::is_active("idle-path-ungated")
            {
                return Some(advance);
            }
            gate.set_upper(advance.upper);
            handle_progress(advance.upper);
            None
        });
    }

    /// See [`UpdateStream::set_idle_reader`].
    pub fn set_idle_reader(&mut self, view: Arc<View>, partition: Arc<HostedPartition>) {
        if self.transition.is_some() {
            self.deferred_idle_view = Some((view, partition));
            return;
        }
        self.input.get_stream().set_idle_reader(Arc::new(IdleView { view, partition, gate: self.gate.clone() }));
    }

    /// Returns the next time at which a temporal filter or a replacement changes the output without any input.
    pub fn get_next_wakeup(&self) -> Option<Timestamp> {
        self.switch_output.as_ref().map(|batch| batch.timestamp).or(self.dataflow.get_next_wakeup())
    }

    /// Waits for the next complete timestamps of all inputs. Cancel safe. It must not be called after an error.
    pub async fn receive_advance(&mut self) -> Result<StreamAdvance, StreamError> {
        let wakeup = self.get_next_wakeup().unwrap_or(Timestamp::MAX);
        loop {
            // A definition that ends before the snapshot has no rows to continue from, and opening its input says so.
            if self.gate.has_ended() && (self.transition.is_none() || matches!(self.input, Input::Open(_))) {
                return Box::pin(self.end_definition()).await;
            }
            let mut limit = wakeup.saturating_add(MAX_TEMPORAL_ADVANCE_MS);
            let Self { input, remainder, gate, snapshot_slot, as_of, transition, .. } = self;
            let receive_input = async {
                match input {
                    _ if remainder.is_some() => {}
                    Input::Open(stream) => *remainder = Some(stream.recv_unhandled(wakeup).await?),
                    Input::Opening(snapshot) => {
                        let received = snapshot.await?;
                        (*input, *remainder) = (Input::Open(received.stream), Some(received.advance));
                        (*snapshot_slot, *as_of) = (received.slot, received.as_of);
                        gate.set_upper(received.as_of);
                    }
                }
                Ok(())
            };
            match transition {
                None => receive_input.await?,
                Some(transition) => limit = limit.min(Box::pin(transition.receive_input(receive_input)).await?),
            }
            let gate = &self.gate;
            gate.wait_until(|| gate.get_limit() > gate.get_upper() || gate.has_ended()).await;
            let limit = limit.min(gate.get_limit());
            if let Some(mut advance) = self.remainder.take_if(|_| limit > gate.get_upper()) {
                gate.set_upper(advance.upper);
                self.split_advance(&mut advance, limit);
                return Ok(advance);
            } else if matches!(self.input, Input::Opening(_)) {
                return Err(StreamError::Compacted {
                    collection: self.collection,
                    timestamp: self.as_of,
                    since: gate.get_end(),
                });
            }
        }
    }

    /// Continues with the next definition. After that of its generation, a partition completes no further time.
    async fn end_definition(&mut self) -> Result<StreamAdvance, StreamError> {
        let Some(transition) = &mut self.transition else {
            (self.input, self.remainder) = (Input::Opening(Box::pin(std::future::pending())), None);
            let error = StreamError::Compacted {
                collection: self.collection,
                timestamp: self.gate.get_upper(),
                since: Timestamp::MAX,
            };
            // Nobody waits for this partition any more.
            self.maintained_view.upgrade().ok_or(error)?.report_upper(Timestamp::MAX);
            return std::future::pending().await;
        };
        let (successor, output) = transition.finish_transition().await?;
        let (upper, handler) = (output.timestamp + 1, self.deferred_handler.take());
        let idle_view = self.deferred_idle_view.take();
        *self = Self { as_of: self.as_of, switch_output: Some(output), ..successor };
        idle_view.into_iter().for_each(|(view, partition)| self.set_idle_reader(view, partition));
        handler.into_iter().for_each(|handler| self.set_progress_handler(handler));
        Ok(StreamAdvance { updates: Vec::new(), upper })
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
            self.gate.set_upper(limit);
        }
    }

    /// Removes the snapshot from `advance`, which must be the first one, and steps through it once it is
    /// admitted. The result is added to `store`, or discarded if there is none.
    pub async fn load_snapshot(
        &mut self,
        advance: &mut StreamAdvance,
        store: Option<&Arc<Partition>>,
    ) -> SqlResult<()> {
        let rest = self.process_snapshot(advance, store, self.transition.is_some()).await?;
        store.inspect(|store| append_batch(store, rest));
        Ok(())
    }

    /// Like [`Pipeline::load_snapshot`], and returns the result.
    pub async fn compute_snapshot(&mut self, advance: &mut StreamAdvance) -> SqlResult<UpdateBatch> {
        self.process_snapshot(advance, None, true).await
    }

    /// Returns the output that it has not added to `store` or discarded, which with `returns_all` is the whole output.
    async fn process_snapshot(
        &mut self,
        advance: &mut StreamAdvance,
        store: Option<&Arc<Partition>>,
        returns_all: bool,
    ) -> SqlResult<UpdateBatch> {
        let as_of = self.as_of;
        let chunk_count = advance.updates.partition_point(|update| update.batch.timestamp <= as_of);
        let inputs = advance.updates.drain(..chunk_count);
        let input_bytes: usize = inputs.as_slice().iter().map(|update| update.batch.get_byte_size()).sum();
        let worker = self.worker.clone();
        let _admission = worker.hydration_queue.wait_for_admission(input_bytes).await;
        let _slot = self.snapshot_slot.take().map(expire_slot);
        let parallel_slot = store.and_then(|_| worker.hydration_queue.try_acquire_parallel_slot(input_bytes));
        let granted_bytes = if self.has_total_limit { worker.view_memory.get_build_limit_bytes() } else { usize::MAX };
        let snapshot_limits = Limits::new(self.limits.memory_limit_bytes.min(granted_bytes));
        self.dataflow.set_limits(snapshot_limits.clone());
        let rest = match store {
            _ if returns_all => self.step_snapshot(inputs),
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
        check_output(&rest, MemoryClass::Query, 1)?;
        self.transition.as_deref().map_or(Ok(()), Transition::check_switch_memory)?;
        self.dataflow.set_limits(self.limits.clone());
        self.input.get_stream().release_snapshot_budget();
        if self.is_copy {
            // The changes of a view stay consolidated, and no consumer expects that of a table's.
            self.dataflow.skip_consolidation_of_single_batches();
        }
        Ok(rest)
    }

    fn step_snapshot(&mut self, inputs: Drain<SourceUpdate>) -> SqlResult<UpdateBatch> {
        // Later sources are the right inputs of joins. With those first, an outer join pads no
        // row that it would retract later. Each chunk is freed as soon as it is processed.
        for update in inputs.rev() {
            self.dataflow.push(self.source_indexes[update.source], &update.batch)?;
        }
        let mut output = self.dataflow.step(self.as_of)?;
        self.errors.normalize_errors(&mut output);
        self.transition.iter_mut().for_each(|transition| transition.record_output(&mut output));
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

    /// Returns whether another definition is still to take over.
    pub fn has_earlier_definition(&self) -> bool {
        self.transition.is_some()
    }

    /// Returns the time at which the definition was replaced, or [`Timestamp::MAX`].
    pub fn get_definition_end(&self) -> Timestamp {
        self.gate.get_end().max(self.as_of + 1)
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
        self.dataflow.get_state_bytes() + self.transition.as_ref().map_or(0, |transition| transition.get_state_bytes())
    }

    /// Gives `meter` the size of the state and the current error.
    pub fn record_state(&self, meter: &mut LoadMeter) {
        meter.record_state(self.get_state_bytes(), self.errors.get_first_error());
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
        self.switch_output.take().into_iter().filter(|batch| !batch.is_empty()).for_each(&mut emit);
        let updates = updates.iter().map(|update| (self.source_indexes[update.source], &update.batch));
        // A step that hardly grows continues, so that a shortage stops the largest view and not every active one.
        let exempt_bytes = self.dataflow.get_state_bytes() + SMALL_RESERVATION_BYTES;
        self.dataflow.set_limits(Limits { exempt_bytes, ..self.limits });
        let mut failure = None;
        self.dataflow.advance_to(upper, updates, |mut output| {
            // The changelog and the rows each copy the output.
            failure = failure.take().or_else(|| check_output(&output, self.limits.memory_class, 2).err());
            if failure.is_none() {
                self.errors.normalize_errors(&mut output);
                self.transition.iter_mut().for_each(|transition| transition.record_output(&mut output));
                emit(output);
            }
        })?;
        failure.map_or(Ok(()), Err)
    }
}
