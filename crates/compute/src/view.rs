//! The life of one view on one worker: hydration, maintenance and rebuilding.
//!
//! A view starts from a snapshot of its inputs shortly before the present, so that current reads
//! come back first. The lookback covers the consumers that were live when an earlier replica
//! failed. Older history is restored separately (see [`crate::history`]). A view that is served elsewhere needs no
//! lookback, and [starts at the present](crate::hydration::snapshot_start).
//!
//! A view's task runs only when it has a step to do. While it waits, the network thread advances its upper.
//! The task runs in the background of the pool until the view has caught up, so hydration delays no current view.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_catalog::metadata::{Generation, Metadata, NodeStatus};
use tidemark_catalog::{Catalog, Item};
use tidemark_client::{StreamAdvance, StreamError};
use tidemark_dataplane::HostedPartition;
use tidemark_protocol::load::PartitionLoad;
use tidemark_protocol::replica::PartitionStatus;
use tidemark_repr::memory::MemoryPool;
use tidemark_repr::work::{QUOTA, Work};
use tidemark_repr::{
    NodeId, PartitionId, SqlError, SqlResult, SqlState, Stage, Timestamp, UpdateBatch, WorkingSet, planted,
};
use tidemark_runtime::pool::{self, Priority, TaskControl};
use tidemark_runtime::timing::MAINTENANCE_INTERVAL;
use tidemark_timeline::{Backoff, HoldKind, WorkerFrontiers, get_cut_upper};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::backlog::BacklogTimer;
use crate::history::{repair_damaged_files, restore_history};
use crate::hydration::append_batch;
use crate::hydration::snapshot_start::SnapshotStart;
use crate::load::LoadMeter;
use crate::pipeline::{Pipeline, PipelineError};
use crate::skipping::Skipper;
use crate::transaction_snapshots::serve_snapshot_requests;
use crate::view_memory::{PendingBuild, Registration, Usage};
use crate::worker::Worker;

/// The delays before a view that exceeded a limit is rebuilt.
const REBUILD_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

/// The delay before a view whose input was compacted is rebuilt.
pub(crate) const COMPACTED_RETRY_DELAY: Duration = Duration::from_millis(20);

/// How often a view that waits for its snapshot checks the sinces of the views that it reads.
const INPUT_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// A build starts this much after the since of its inputs, which keeps moving until the hold of the build arrives.
const INPUT_SINCE_MARGIN_MS: u64 = 1000;

/// The workers of a new view learn of it within this time, and then all start at its creation.
const NEW_VIEW_WINDOW_MS: u64 = 5000;

/// A view that works through a backlog reports its upper after this much work.
const PROGRESS_REPORT_WORK: Work = 5 * QUOTA;

/// One partition of a materialized view or of a serving copy that is placed on this worker.
pub(crate) struct View {
    pub worker: Arc<Worker>,
    pub weak_self: Weak<Self>,
    partition: PartitionId,
    pub item: Arc<Item>,
    /// The inputs at the time of the placement. A whole catalog per view would take memory quadratic in their number.
    pub catalog: Catalog,
    /// The generation of the partition, unless it belongs to a copy.
    pub generation: Option<Generation>,
    /// Set, under the lock of the frontiers, when the placement is removed.
    pub is_cancelled: Arc<AtomicBool>,
    pub task_control: TaskControl,
    /// Notified at each publication that the view is far enough behind to [skip](crate::skipping).
    pub has_fallen_behind: Notify,
    /// Notified with `has_fallen_behind` once the definition of the generation is replaced.
    pub may_have_ended: Notify,
    /// Whether the latest build has yet to choose the time of its snapshot.
    pub is_awaiting_admission: AtomicBool,
    /// The time of the snapshot of the latest build.
    as_of: AtomicU64,
    /// The since of that build at the last sample. It precedes `as_of` once history is restored.
    sampled_since: AtomicU64,
    /// The `as_of` of the last build whose restoration has ended. What that lacks, its inputs lack too.
    restored_as_of: AtomicU64,
    meter: Mutex<LoadMeter>,
    /// The size of the rows before the advance that is being applied, if any. By its size in the middle of a step, the
    /// view that causes an excess could look smaller than another one, which would stop instead.
    row_bytes_before_step: Mutex<Option<usize>>,
}

impl View {
    pub fn new(worker: Arc<Worker>, partition: PartitionId, item: Arc<Item>, metadata: &Metadata) -> Arc<Self> {
        let generation = metadata.get_generation(partition).cloned();
        let staged = generation
            .as_ref()
            .filter(|generation| generation.is_staged())
            .and(metadata.catalog.get_staged_view(item.id));
        let catalog =
            staged.map_or_else(|| metadata.catalog.extract_inputs(&item), |staged| staged.build_input_catalog());
        Arc::new_cyclic(|weak_self| Self {
            weak_self: weak_self.clone(),
            worker,
            partition,
            item,
            catalog,
            generation,
            is_cancelled: Arc::default(),
            has_fallen_behind: Notify::new(),
            may_have_ended: Notify::new(),
            is_awaiting_admission: AtomicBool::new(false),
            as_of: AtomicU64::new(0),
            sampled_since: AtomicU64::new(0),
            restored_as_of: AtomicU64::new(0),
            meter: Mutex::default(),
            row_bytes_before_step: Mutex::default(),
            task_control: TaskControl::new_batched(Priority::Background),
        })
    }

    pub fn get_partition_id(&self) -> PartitionId {
        self.partition
    }

    /// Returns the first time at which the view should be readable.
    pub fn get_required_since(&self) -> Timestamp {
        // Only the output has the times of earlier definitions.
        let defined_at = match (&self.generation, self.partition.stage) {
            (Some(generation), Stage::Exchange(_)) if generation.staging_token.is_some() => generation.created_at,
            (_, Stage::Exchange(_)) => self.item.revision.defined_at,
            _ => 0,
        };
        self.worker
            .control
            .get_compaction()
            .get_partition_since(self.partition)
            .max(self.item.created_at)
            .max(defined_at)
    }

    /// Returns the time of the snapshot for a build that starts now, at least `min_as_of`.
    pub fn select_as_of(&self, min_as_of: Timestamp) -> Timestamp {
        let lookback_ms = self.worker.config.rebuild_lookback.as_millis() as u64;
        let published = self.worker.control.get_published().timestamp;
        // The previous generation serves the earlier times, and all stages of a new one start at the same time.
        let created_at = self.generation.as_ref().map_or(0, |generation| generation.created_at);
        let recent = published.saturating_sub(lookback_ms);
        // After an input has refused a time, the build must not race its since again.
        let start = self.find_start_before_transactions(recent).filter(|_| min_as_of == 0).unwrap_or(recent);
        start.max(created_at).max(self.get_required_since()).max(min_as_of)
    }

    /// Like [`View::select_as_of`], for the first build on this worker. A later build follows a failure, which an
    /// earlier start would repeat. `is_new` says that no worker has had the partition before.
    pub fn select_first_as_of(&self, is_new: bool) -> Timestamp {
        let (usual, created_at) = (self.select_as_of(0), self.get_created_at());
        let earliest = created_at.max(self.get_required_since());
        // Otherwise a stage that starts before one that it reads would be rebuilt.
        if is_new && self.worker.control.get_published().timestamp < created_at + NEW_VIEW_WINDOW_MS {
            return if earliest == created_at { created_at } else { usual };
        }
        // Current reads wait for the longer catch-up, so it is bounded as the wait for a transaction is.
        let max_distance_ms = self.worker.config.hold_wait_timeout.as_millis() as u64;
        let start = self.find_default_start().unwrap_or(usual).max(earliest).max(usual.saturating_sub(max_distance_ms));
        self.worker.control.get_compaction().find_first_snapshot(start..usual).unwrap_or(usual)
    }

    /// Returns the first time of the partition. The previous generation serves the earlier ones.
    fn get_created_at(&self) -> Timestamp {
        self.generation.as_ref().map_or(0, |generation| generation.created_at).max(self.item.created_at)
    }

    /// Returns the earliest start that the default history of the inputs allows.
    fn find_default_start(&self) -> Option<Timestamp> {
        let compaction = self.worker.control.get_compaction();
        let default_hold = compaction.list_holds(self.partition).find(|hold| hold.kind == HoldKind::Default)?;
        Some(default_hold.timestamp + INPUT_SINCE_MARGIN_MS)
    }

    /// Returns the start of the default history if a transaction has a time between it and `recent`. A build from there
    /// need not wait for that transaction, and its longer catch-up delays no read while another replica serves.
    fn find_start_before_transactions(&self, recent: Timestamp) -> Option<Timestamp> {
        let (compaction, start) = (self.worker.control.get_compaction(), self.find_default_start()?);
        (self.has_other_replica() && compaction.has_snapshot_within(start..recent)).then_some(start)
    }

    fn has_other_replica(&self) -> bool {
        !self.partition.is_copy() && self.worker.control.get_metadata().get_replicas(self.partition).len() > 1
    }

    /// Returns whether the previous generation or another replica is known to serve the present.
    pub fn is_served_elsewhere(&self) -> bool {
        let control = &self.worker.control;
        let (metadata, summary) = (control.get_metadata(), control.get_summary());
        let is_serving = |node: &NodeId| {
            *node != control.get_node_id()
                && metadata.get_node(*node).is_some_and(|node| node.status == NodeStatus::Up)
                && !summary.lagging_nodes.contains_key(node)
                && !summary.is_hydrating(self.partition, *node)
        };
        // The other replicas of a new view may not have reported their hydration yet.
        let is_new = control.get_published().timestamp < self.get_created_at() + NEW_VIEW_WINDOW_MS;
        !self.partition.is_copy()
            && (self.is_pending() || !is_new && metadata.get_replicas(self.partition).iter().any(is_serving))
    }

    pub fn update_frontiers(&self, update: impl FnOnce(&mut WorkerFrontiers, PartitionId)) {
        self.worker.reporter.update_frontiers(|frontiers| {
            if !self.is_cancelled.load(Ordering::Relaxed) {
                update(frontiers, self.get_partition_id());
            }
        });
    }

    pub fn report_hydrating(&self, as_of: Timestamp) {
        self.update_frontiers(|frontiers, id| {
            self.as_of.store(as_of, Ordering::Relaxed);
            self.sampled_since.store(as_of, Ordering::Relaxed);
            self.restored_as_of.store(0, Ordering::Relaxed);
            frontiers.insert_partition(id, as_of + 1);
            frontiers.set_incomplete(id, self.is_incomplete());
        });
    }

    /// Returns whether a held time precedes this replica, so that another one has to stay. An idle transaction must not
    /// block moves and restarts for good, so that ends after `--hold-wait-timeout`. The earlier times of a pending
    /// generation belong to the previous one.
    fn is_incomplete(&self) -> bool {
        let (control, as_of) = (&self.worker.control, self.as_of.load(Ordering::Relaxed));
        let age = Duration::from_millis(control.get_published().timestamp.saturating_sub(as_of));
        let created_at = self.get_created_at();
        let lacks_changes = self.restored_as_of.load(Ordering::Relaxed) != as_of
            && self.get_required_since().max(created_at) < self.sampled_since.load(Ordering::Relaxed).min(as_of);
        // Restored changes expire with their own holds, so they keep no snapshot.
        let lacks_held_time = lacks_changes || control.get_compaction().has_snapshot_within(created_at..as_of);
        lacks_held_time && age < self.worker.config.hold_wait_timeout && self.has_other_replica() && !self.is_pending()
    }

    /// Tells the leader once the latest build is no longer incomplete.
    async fn report_completion(self: Arc<Self>) {
        let mut compaction_watch = self.worker.control.watch_compaction();
        let mut is_incomplete = true;
        while is_incomplete && !self.is_cancelled.load(Ordering::Relaxed) {
            // The lock orders this check with the start of the next build.
            self.update_frontiers(|frontiers, id| {
                is_incomplete = self.is_incomplete();
                frontiers.set_incomplete(id, is_incomplete);
            });
            is_incomplete = is_incomplete && compaction_watch.changed().await.is_ok();
        }
    }

    fn advance_upper(&self, partition: &HostedPartition, upper: Timestamp) {
        self.assert_upper_advances(partition, upper);
        partition.advance_upper(upper);
        self.report_upper(upper);
    }

    /// The view's task and the network thread take turns to advance the upper. If they did so out of order, a
    /// time would have been readable before its updates.
    fn assert_upper_advances(&self, partition: &HostedPartition, upper: Timestamp) {
        let current_upper = partition.get_store().get_upper();
        assert!(upper > current_upper, "the upper of {} moves from {current_upper} to {upper}", self.item.name);
    }

    pub fn report_upper(&self, upper: Timestamp) {
        self.update_frontiers(|frontiers, id| frontiers.advance_partition(id, upper));
    }

    /// Moves the task to the foreground if `upper` does not lag. `is_promoted` saves later calls the check.
    fn promote_if_current(&self, upper: Timestamp, is_promoted: &mut bool) {
        if !*is_promoted && upper > self.worker.control.get_pace().overdue {
            self.task_control.set_priority(Priority::Foreground);
            *is_promoted = true;
        }
    }

    /// Builds the view at `as_of`, and rebuilds it after each failure. Returns once the view is cancelled.
    pub async fn maintain_view(self: Arc<Self>, mut as_of: Timestamp) {
        let name = &self.item.name;
        let mut min_as_of = 0;
        let mut backoff = REBUILD_BACKOFF;
        loop {
            let Err(error) = self.run_build(as_of).await;
            if self.is_cancelled.load(Ordering::Relaxed) {
                return;
            }
            metrics::counter!("tidemark_view_rebuilds_total").increment(1);
            let error = match error {
                // The snapshot of an input does not fit, so a retry is as expensive as after a failed evaluation.
                PipelineError::Input(StreamError::Failed(cause)) if MemoryPool::is_exhaustion_error(&cause) => {
                    cause.into()
                }
                error => error,
            };
            let error = self.handle_transition_error(error, min_as_of).await;
            let is_too_large =
                matches!(&error, PipelineError::Evaluation(cause) if cause.state == SqlState::OUT_OF_MEMORY);
            let memory = &self.worker.view_memory;
            let exceeds_total_limit = matches!(&error, PipelineError::Evaluation(cause) if *cause == memory.build_error() || MemoryPool::is_exhaustion_error(cause));
            let limit_bytes = self.worker.config.view_memory_limit_bytes.min(memory.get_limit_bytes());
            let required_bytes = if is_too_large { limit_bytes } else { 0 };
            let (delay, failure) = match error {
                PipelineError::Input(StreamError::Compacted { since, .. }) => {
                    tracing::info!(view = %name, %error, "rebuilding the view from a newer snapshot");
                    min_as_of = since.max(min_as_of);
                    (COMPACTED_RETRY_DELAY, None)
                }
                PipelineError::Backlog => {
                    tracing::info!(view = %name, %error, "rebuilding the view from a newer snapshot");
                    // Neither the lookback nor a transaction may lead back into the backlog.
                    min_as_of = self.worker.control.get_published().timestamp;
                    (Duration::ZERO, None)
                }
                PipelineError::Input(StreamError::Failed(cause)) => {
                    (REBUILD_BACKOFF.get_delay(), Some(Arc::new(cause)))
                }
                // The view is dropped with its input, so its cancellation follows.
                PipelineError::Input(_) => (REBUILD_BACKOFF.get_delay(), None),
                PipelineError::Evaluation(cause) => {
                    let retry_delay = backoff.record_failure();
                    tracing::error!(view = %name, error = %cause, ?retry_delay, "the view has stopped");
                    (retry_delay, Some(Arc::new(self.describe_failure(&cause, retry_delay))))
                }
            };
            if let Some(failure) = &failure {
                self.worker.host.record_failure(self.get_partition_id(), failure);
                let mut meter = self.meter.lock();
                meter.record_state(required_bytes, Some(failure));
                if exceeds_total_limit {
                    meter.mark_total_limit_exceeded();
                }
            }
            self.report_hydrating(self.select_as_of(min_as_of));
            if failure.is_some() {
                self.update_frontiers(WorkerFrontiers::mark_stopped);
            }
            self.task_control.set_priority(Priority::Background);
            tokio::time::sleep(delay).await;
            as_of = self.select_as_of(min_as_of);
        }
    }

    /// Reports an `error` of a staged definition. One of a build that began with the rows of an earlier definition need
    /// not be the view's, so the next build starts after the replacement.
    async fn handle_transition_error(&self, error: PipelineError, min_as_of: Timestamp) -> PipelineError {
        let timestamp = self.as_of.load(Ordering::Relaxed);
        match (self.find_definition_start(), error) {
            (Some(since), PipelineError::Evaluation(_) | PipelineError::Input(StreamError::Failed(_)))
                if timestamp.max(min_as_of) < since =>
            {
                StreamError::Compacted { collection: self.item.id, timestamp, since }.into()
            }
            (_, PipelineError::Evaluation(cause)) => {
                self.report_staging_failure(cause.clone()).await;
                cause.into()
            }
            (_, error) => error,
        }
    }

    fn describe_failure(&self, cause: &SqlError, retry_delay: Duration) -> SqlError {
        let message = format!("materialized view \"{}\" has stopped: {}", self.item.name.item, cause.message);
        let default_hint = "Change the view or its inputs, or raise --view-memory-limit-bytes on the compute workers.";
        SqlError::new(cause.state, message)
            .with_detail(format!("It is rebuilt from its current inputs within {retry_delay:?}."))
            .with_hint(cause.hint.as_deref().unwrap_or(default_hint))
    }

    /// Loads the snapshot at `as_of`, or later if the view is served elsewhere, and follows the inputs until something fails.
    async fn run_build(self: &Arc<Self>, as_of: Timestamp) -> Result<Infallible, PipelineError> {
        let (started_at, end) = (Instant::now(), self.find_definition_end());
        let as_of = self.skip_former_definitions(end.map_or(as_of, |end| as_of.min(end - 1)));
        self.report_hydrating(as_of);
        // The output of a staged generation has a fixed time, which its other stages must have too.
        let is_staged =
            self.worker.control.get_metadata().get_generation(self.partition).is_some_and(Generation::is_staged);
        let movable_view = (end.is_none() && !is_staged && self.is_served_elsewhere()).then(|| self.clone());
        // Reads park at a partition that is registered, which needs its time.
        let fixed_partition = movable_view.is_none().then(|| self.register_partition(as_of));
        let get_partition = |as_of| Arc::new(fixed_partition.unwrap_or_else(|| self.register_partition(as_of)));
        let pending_build = self.is_pending().then(|| self.worker.view_memory.register_pending_build());
        let mut pipeline = Pipeline::open(self, SnapshotStart { as_of, movable_view })?;
        let inputs = pipeline.inputs.clone();
        // The snapshot of an input view can need a replay, which must not wait for this build.
        let transfer_guard = inputs.iter().all(|id| self.is_table(id)).then(|| self.worker.hydrating_views.subscribe());
        let mut advance = tokio::select! {
            advance = pipeline.receive_advance() => advance?,
            error = self.wait_for_newer_input(inputs) => return Err(error.into()),
            error = self.wait_for_build_shortage(pending_build.as_ref()) => return Err(error.into()),
        };
        let hydration_guard = transfer_guard.unwrap_or_else(|| self.worker.hydrating_views.subscribe());
        let as_of = if planted::is_active("start-before-snapshot") { as_of } else { pipeline.as_of };
        let partition = get_partition(as_of);
        let transfer_ms = started_at.elapsed().as_millis();
        pipeline.load_snapshot(&mut advance, Some(partition.get_store())).await?;
        pipeline.record_state(&mut self.meter.lock());
        let mut memory = self.register_memory(&partition)?;
        drop(pending_build);
        let mut backlog_timer = BacklogTimer::new(started_at.elapsed());
        let total_ms = started_at.elapsed().as_millis();
        tracing::info!(view = %self.item.name, partition = self.partition.index, as_of, transfer_ms, total_ms, "hydrated the view");
        let (monitor, _skip_task) = Skipper::spawn_task(self, &partition, pipeline.inputs.clone(), total_ms as u64);
        // The snapshot is readable before the next step, which can take any time.
        pipeline.split_advance(&mut advance, pipeline.as_of + 1);
        self.apply_advance(&mut pipeline, advance, &partition, &mut backlog_timer)?;
        drop(hydration_guard);

        let _history_task = self.spawn_history_task(&partition, as_of);
        let requests = serve_snapshot_requests(self.clone(), partition.get_snapshot_requests());
        let _snapshot_task = pool::spawn_task(TaskControl::new_batched(Priority::Background), requests);
        let _completion_task =
            pool::spawn_task(TaskControl::new_batched(Priority::Background), self.clone().report_completion());
        let mut is_promoted = false;
        self.promote_if_current(partition.get_store().get_upper(), &mut is_promoted);
        pipeline.set_idle_reader(self.clone(), partition.clone());
        let (view, idle_partition) = (self.clone(), partition.clone());
        let (mut idle_working_set, mut step_working_set) = (WorkingSet::default(), WorkingSet::default());
        pipeline.set_progress_handler(move |upper| {
            idle_working_set.prefetch_memory(|working_set| view.list_working_set(&idle_partition, working_set));
            view.advance_upper(&idle_partition, upper);
            view.promote_if_current(upper, &mut is_promoted);
        });
        let mut is_before_replacement = true;
        loop {
            if is_before_replacement && !pipeline.has_earlier_definition() {
                is_before_replacement = false;
                monitor.add_inputs(&pipeline.inputs);
            }
            // The inputs keep their changes meanwhile.
            let is_blocked = self.worker.host.is_history_backlog_full(&partition);
            let advance = tokio::select! {
                biased;
                error = memory.wait_for_stop() => return Err(error.into()),
                () = async { tokio::time::sleep(MAINTENANCE_INTERVAL).await }, if is_blocked => continue,
                advance = run_in_later_poll(pipeline.receive_advance()), if !is_blocked => advance?,
                () = self.wait_for_definition_end(&partition), if !is_before_replacement => continue,
            };
            self.promote_if_current(advance.upper, &mut is_promoted);
            step_working_set.prefetch_memory(|working_set| {
                partition.get_store().list_write_working_set(working_set);
                self.list_working_set(&partition, working_set);
            });
            *self.row_bytes_before_step.lock() = Some(partition.get_store().get_stats().live_bytes);
            let result = monitor.run_steps(advance, |advance| {
                self.apply_advance(&mut pipeline, advance, &partition, &mut backlog_timer)
            });
            *self.row_bytes_before_step.lock() = None;
            result?;
        }
    }

    /// Restores the history before `as_of`, and that of damaged files, until the result is dropped.
    fn spawn_history_task(self: &Arc<Self>, partition: &Arc<HostedPartition>, as_of: Timestamp) -> pool::Task<()> {
        let (view, partition) = (self.clone(), Arc::downgrade(partition));
        pool::spawn_task(TaskControl::new_batched(Priority::Background), async move {
            let restoration = async {
                restore_history(&view, &partition, as_of).await;
                view.restored_as_of.store(as_of, Ordering::Relaxed);
            };
            futures::future::join(restoration, repair_damaged_files(&view, &partition)).await;
        })
    }

    /// Adds the memory that [`View::advance_upper`] uses to `working_set`.
    fn list_working_set(&self, partition: &HostedPartition, working_set: &mut WorkingSet) {
        working_set.add_value(self);
        working_set.add_value(&self.item.id);
        working_set.add_value(&*self.is_cancelled);
        partition.list_working_set(working_set);
    }

    fn register_partition(&self, as_of: Timestamp) -> HostedPartition {
        let key_columns = self.list_key_columns();
        let partition = self.worker.host.create_restoring_partition(self.get_partition_id(), key_columns, as_of);
        partition.set_restoring_history(self.get_required_since() < as_of);
        partition
    }

    /// Counts the build against the worker's total limit. Copies are bounded by `--copy-bytes` instead.
    fn register_memory(self: &Arc<Self>, partition: &HostedPartition) -> SqlResult<Registration<'_>> {
        let (view, store) = (self.clone(), partition.get_store().clone());
        self.worker.view_memory.register_view(self.partition, move || match view.partition.is_copy() {
            true => Usage::default(),
            false => {
                let row_bytes = view.row_bytes_before_step.lock().unwrap_or_else(|| store.get_stats().live_bytes);
                let byte_count = row_bytes + view.meter.lock().get_state_bytes();
                Usage { is_pending: view.is_pending(), byte_count }
            }
        })
    }

    /// Returns once `build` must stop for lack of memory.
    async fn wait_for_build_shortage(&self, build: Option<&PendingBuild<'_>>) -> SqlError {
        match build {
            Some(build) => build.wait_for_shortage().await,
            None => std::future::pending().await,
        }
    }

    /// Returns whether the partition's generation has not taken over yet or has ended, and no archive needs its changes.
    fn is_pending(&self) -> bool {
        let metadata = self.worker.control.get_metadata();
        let current_id = metadata.layouts.get(&self.item.id).map(|layout| layout.get_current().id);
        metadata.get_generation(self.partition).is_some_and(|generation| {
            generation.is_staged()
                || Some(generation.id) != current_id
                    && metadata.catalog.get_item(self.item.id).is_some_and(|item| item.get_retain_history_ms() == 0)
        })
    }

    fn apply_advance(
        &self,
        pipeline: &mut Pipeline,
        mut advance: StreamAdvance,
        partition: &HostedPartition,
        backlog_timer: &mut BacklogTimer,
    ) -> Result<(), PipelineError> {
        let (upper, has_input) = (advance.upper, !advance.updates.is_empty());
        let started_at = Instant::now();
        let mut reported_work = self.task_control.get_used_work();
        let mut emit = |batch: UpdateBatch| {
            let timestamp = batch.timestamp;
            append_batch(partition.get_store(), batch);
            let used_work = self.task_control.get_used_work();
            if get_cut_upper(timestamp) < upper && used_work - reported_work > PROGRESS_REPORT_WORK {
                self.advance_upper(partition, timestamp + 1);
                reported_work = used_work;
            }
        };
        let (mut remaining, mut step_started_at) = (&advance.updates[..], started_at);
        loop {
            let updates = remaining
                .chunk_by(|left, right| left.batch.timestamp == right.batch.timestamp)
                .next()
                .unwrap_or_default();
            remaining = &remaining[updates.len()..];
            let step_upper = remaining.first().map_or(upper, |next| next.batch.timestamp);
            pipeline.apply_updates(updates, step_upper, &mut emit)?;
            let now = Instant::now();
            if backlog_timer.record_step(now - std::mem::replace(&mut step_started_at, now)) {
                // No hold names a copy, and its readers do not wait for it.
                let is_held = self.partition.is_copy() || self.get_required_since() < step_upper;
                let state_bytes = pipeline.get_state_bytes() + partition.get_store().get_stats().live_bytes;
                let must_continue = is_held || self.is_lag_caused_by_inputs(&pipeline.inputs, step_upper);
                if backlog_timer.is_rebuild_due(must_continue, state_bytes) {
                    return Err(PipelineError::Backlog);
                }
            }
            if remaining.is_empty() || self.worker.host.is_history_backlog_full(partition) {
                break;
            }
        }
        let upper = remaining.first().map_or(upper, |next| next.batch.timestamp);
        pipeline.split_advance(&mut advance, upper);
        pipeline.record_inputs(&advance, &mut self.meter.lock());
        drop(advance);
        self.assert_upper_advances(partition, upper);
        let is_paced = self.worker.control.get_published().timestamp + 1 < upper;
        // The views that one cut wakes share their system calls.
        pool::defer_writes(|| partition.advance_upper(upper));
        self.report_upper(upper);
        let (duration, mut meter) = (started_at.elapsed(), self.meter.lock());
        pipeline.record_state(&mut meter);
        if has_input {
            self.worker.step_histogram.record(duration);
            meter.record_paced_step(if is_paced { duration } else { Duration::ZERO });
        }
        Ok(())
    }

    /// Returns whether one of `inputs` has at least half the lag of this view at `upper`. A rebuild starts at the
    /// published time, so it would wait for more of that input's time than it skips.
    fn is_lag_caused_by_inputs(&self, inputs: &[PartitionId], upper: Timestamp) -> bool {
        let control = &self.worker.control;
        let (metadata, summary) = (control.get_metadata(), control.get_summary());
        let midpoint = upper.midpoint(control.get_published().timestamp);
        inputs.iter().flat_map(|id| metadata.resolve_partition(*id, midpoint)).any(|input| {
            let mut uppers = metadata.get_replicas(input).iter().map(|node| summary.get_lagging_upper(input, *node));
            uppers.len() > 0 && uppers.all(|upper| upper.is_some_and(|upper| upper <= midpoint))
        })
    }

    /// See [`LoadMeter::sample_utilization`].
    pub fn sample_utilization(&self, elapsed: Duration) -> Option<u8> {
        self.meter.lock().sample_utilization(self.task_control.get_busy_time(), elapsed)
    }

    /// Ends an interval of the measurements. `status` is that of the view's partition, if it is registered.
    pub fn sample_load(&self, status: Option<&PartitionStatus>) -> PartitionLoad {
        status.inspect(|status| self.sampled_since.store(status.since, Ordering::Relaxed));
        let upper = status.filter(|status| status.since < status.upper).map(|status| status.upper);
        let mut load = self.meter.lock().take_sample(self.partition, self.task_control.get_cpu_time(), upper);
        load.statistics.state_bytes += status.map_or(0, |status| status.live_bytes as u64);
        load
    }

    /// Returns the time at which the definition of the partition's generation was replaced.
    pub fn find_definition_end(&self) -> Option<Timestamp> {
        let metadata = self.worker.control.get_metadata();
        metadata.catalog.find_generation_definition(self.item.id, metadata.get_generation(self.partition)?)?.0
    }

    /// Returns once `partition` has every time of a replaced definition. An earlier stage sends nothing after those, so a
    /// pipeline whose last advance needed no step would keep waiting instead of reporting its end.
    async fn wait_for_definition_end(&self, partition: &HostedPartition) {
        loop {
            self.may_have_ended.notified().await;
            if self.find_definition_end().is_some_and(|end| partition.get_store().get_upper() >= end) {
                return;
            }
        }
    }

    fn is_table(&self, input: &PartitionId) -> bool {
        self.catalog.get_item(input.collection).is_some_and(|item| item.as_table().is_some())
    }

    /// Returns when all replicas of an input view start after the snapshot. Such a replica was rebuilt
    /// at about the same time, and would serve that time only after restoring its whole history.
    async fn wait_for_newer_input(&self, inputs: Vec<PartitionId>) -> StreamError {
        let is_view =
            |id: &PartitionId| self.catalog.get_item(id.collection).is_some_and(|item| item.as_table().is_none());
        let input_views: Vec<_> = inputs.into_iter().filter(is_view).collect();
        if input_views.is_empty() {
            return std::future::pending().await;
        }
        loop {
            tokio::time::sleep(INPUT_CHECK_INTERVAL).await;
            if self.is_awaiting_admission.load(Ordering::Relaxed) {
                continue;
            }
            let as_of = self.as_of.load(Ordering::Relaxed);
            let metadata = self.worker.control.get_metadata();
            let partitions: Vec<_> = input_views.iter().flat_map(|id| metadata.resolve_partition(*id, as_of)).collect();
            let newer_input = self.worker.input_sinces.find_newer_input(&partitions, as_of, INPUT_CHECK_INTERVAL);
            if let Some((collection, since)) = newer_input.await {
                return StreamError::Compacted { collection, timestamp: as_of, since };
            }
        }
    }
}

/// Waits for `future`, and yields if it is ready at once. With one step per poll, the pool flushes a
/// view's writes and sets its priority between any two steps, even if the view never catches up.
async fn run_in_later_poll<T>(future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    let mut poll_count = 0;
    let result = std::future::poll_fn(|context| {
        poll_count += 1;
        future.as_mut().poll(context)
    })
    .await;
    if poll_count == 1 {
        futures_lite::future::yield_now().await;
    }
    result
}
