//! One replica of a log. It is a task of the CPU pool, so a large cut delays neither other logs
//! nor the node's network tasks. A bulk write is applied by another job, and delays only its own partitions.
//!
//! A replica applies no cut while its worker has used up the reserve for cuts. If that lasts, it stops as after an error
//! of its disk, which frees its tables.

mod checkpoint_policy;
mod checkpointer;
mod cut_reader;
mod discarded_cuts;
mod disk_replay;
mod input_sizes;
mod leadership;
mod membership;
mod memory_bounds;
mod row_peaks;
mod served_tables;
mod stalled_writer;
mod takeover;
mod write_admission;

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::StreamExt;
use parking_lot::Mutex;
use tidemark_consensus::{Error as ConsensusError, Group, Term};
use tidemark_protocol::write::{LogReplicaStatus, WriteOperation, WriteResponse};
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tidemark_repr::{LogId, NodeId, SqlError, Timestamp};
use tidemark_runtime::pool::{self, Priority, Task, TaskControl};
use tidemark_runtime::timing::{BACKGROUND_INTERVAL, RETRY_INTERVAL};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use self::checkpointer::Checkpointer;
use self::cut_reader::{CutReader, CutStep, ReplicaInput};
use self::disk_replay::DiskReplay;
use self::input_sizes::InputSizes;
use self::leadership::Leadership;
pub use self::row_peaks::RowPeaks;
use self::served_tables::ServedTables;
use self::stalled_writer::StalledWriter;
use crate::protocol::{CutRecorder, LogState};
use crate::sequential_recovery::RecoveryState;
use crate::tables::Tables;
use crate::worker::WorkerContext;

/// The most requests that are taken in before the next log entry is assembled.
const MAX_REQUESTS_PER_ITERATION: usize = 1024;

type Responder = oneshot::Sender<WriteResponse>;

/// What the parts of one replica share.
struct ReplicaContext {
    worker: Arc<WorkerContext>,
    log: LogId,
    group: Group,
    /// The term in which the replica accepts submissions.
    serving_term: Mutex<Option<Term>>,
    /// The timestamp of the last applied cut.
    applied_timestamp: AtomicU64,
    /// The cut timestamp of the latest durable checkpoint.
    checkpoint_timestamp: AtomicU64,
    /// The replica needs no cut through this time from the coordinators, even after a restart.
    recoverable_timestamp: watch::Sender<Timestamp>,
    /// The coordinators are known to have discarded the cuts through this time.
    discarded_timestamp: AtomicU64,
    input_sizes: InputSizes,
    /// Where a [`DiskReplay`] keeps the rows, until it has ended.
    replay_directory: Mutex<Option<PathBuf>>,
    /// Whether an earlier replica of the log has stopped in this process.
    is_restart: bool,
    /// `None` until the tables have been served.
    recovery_state: Mutex<Option<RecoveryState>>,
}

impl ReplicaContext {
    /// Returns whether a restart would need the checkpoint of a peer.
    fn lacks_discarded_cuts(&self) -> bool {
        *self.recoverable_timestamp.borrow() < self.discarded_timestamp.load(Ordering::Relaxed)
    }
}

/// The worker's handle to a running replica. Dropping it stops the replica's task.
pub struct ReplicaHandle {
    context: Arc<ReplicaContext>,
    /// Bounded by the transport, which limits the open requests of each connection.
    requests: mpsc::UnboundedSender<(WriteOperation, Responder)>,
    task: Task<()>,
}

impl ReplicaHandle {
    /// Starts the replica of `log`, which was empty at the cut `created_at`. With a `replay_directory`, it keeps its rows there
    /// until it has reached the latest cut.
    pub fn start(
        worker: Arc<WorkerContext>,
        log: LogId,
        created_at: Timestamp,
        group: Group,
        replay_directory: Option<PathBuf>,
        is_restart: bool,
    ) -> Self {
        let context = Arc::new(ReplicaContext {
            worker,
            log,
            group,
            serving_term: Mutex::default(),
            applied_timestamp: AtomicU64::new(0),
            checkpoint_timestamp: AtomicU64::new(0),
            recoverable_timestamp: watch::Sender::new(0),
            discarded_timestamp: AtomicU64::new(0),
            input_sizes: InputSizes::default(),
            replay_directory: Mutex::new(replay_directory),
            is_restart,
            recovery_state: Mutex::default(),
        });
        let (requests, request_receiver) = mpsc::unbounded_channel();
        let (replica, worker) = (Replica::new(context.clone(), created_at), context.worker.clone());
        // A cut wakes all replicas of a worker at once.
        let task = pool::spawn_task(TaskControl::new_batched(Priority::Foreground), async move {
            match replica.run(request_receiver).await {
                Ok(()) => {}
                Err(error) if is_storage_failure(&error) || is_memory_failure(&error) => {
                    _ = worker.storage_failures.send((log, error))
                }
                Err(error) => _ = worker.failures.try_send(error.context(format!("the replica of log {log} failed"))),
            }
        });
        Self { context, requests, task }
    }

    /// Hands `operation` to the replica. A probe for the leader is answered at once.
    pub fn send_operation(&self, operation: WriteOperation) -> oneshot::Receiver<WriteResponse> {
        let (responder, response) = oneshot::channel();
        if let WriteOperation::GetLeadingTerm = operation {
            let term = *self.context.serving_term.lock();
            responder.send(term.map_or(WriteResponse::NotLeader, |term| WriteResponse::Leading(term.to_u64()))).ok();
        } else {
            self.requests.send((operation, responder)).ok();
        }
        response
    }

    /// Returns the replica's state for an operator.
    pub fn get_status(&self) -> LogReplicaStatus {
        let context = &self.context;
        let status = context.group.get_status();
        LogReplicaStatus {
            log: context.log,
            is_leader: context.serving_term.lock().is_some(),
            is_voter: status.voters.contains(&context.worker.control.get_node_id()),
            awaited_peers: status.awaited_peers,
            applied_timestamp: context.applied_timestamp.load(Ordering::Relaxed),
            checkpoint_timestamp: context.checkpoint_timestamp.load(Ordering::Relaxed),
            storage_error: status.storage_error.or_else(|| context.group.get_write_error()),
            has_complete_history: context.worker.host.has_complete_history(context.log),
            node: context.worker.control.get_node_id(),
            is_recoverable: status.is_caught_up && !context.lacks_discarded_cuts(),
        }
    }

    /// Returns how far the replica has come since its start.
    pub fn get_recovery_state(&self) -> RecoveryState {
        let applied_timestamp = self.context.applied_timestamp.load(Ordering::Relaxed);
        let progress = applied_timestamp + self.context.input_sizes.get_progress();
        self.context.recovery_state.lock().unwrap_or(RecoveryState::Loading { progress })
    }

    /// Estimates the memory that the replica needs at most, if its files have `file_bytes`.
    pub fn estimate_memory_bytes(&self, file_bytes: u64) -> u64 {
        self.context.input_sizes.estimate_memory_bytes(file_bytes)
    }

    /// Ends the replica's wait for its peers if all of them are in `lost_nodes`, and the other members are a majority.
    /// Returns whether it did.
    pub fn force_rejoin(&self, lost_nodes: &[NodeId]) -> bool {
        let awaited_peers = self.context.group.get_status().awaited_peers;
        let metadata = self.context.worker.control.get_metadata();
        let log = metadata.logs.get(&self.context.log);
        let has_quorum = log.is_some_and(|log| log.may_have_quorum(|member| !lost_nodes.contains(&member)));
        let is_forced =
            has_quorum && !awaited_peers.is_empty() && awaited_peers.iter().all(|peer| lost_nodes.contains(peer));
        if is_forced {
            self.context.group.force_rejoin();
        }
        is_forced
    }

    /// Stops the replica and releases its files.
    pub async fn stop(self) {
        drop(self.requests);
        self.task.await;
        self.context.group.close().await;
    }
}

/// Returns whether `error` comes from the replica's files, and not from a violated invariant of the cuts.
fn is_storage_failure(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        matches!(cause.downcast_ref(), Some(ConsensusError::Storage(_) | ConsensusError::Closed))
            || cause.downcast_ref().and_then(std::io::Error::raw_os_error).is_some()
    })
}

/// Returns whether `error` says that the tables of the replica do not fit the memory.
pub fn is_memory_failure(error: &anyhow::Error) -> bool {
    error.downcast_ref::<SqlError>().is_some_and(MemoryPool::is_exhaustion_error)
}

struct Replica {
    context: Arc<ReplicaContext>,
    state: LogState,
    tables: ServedTables,
    leadership: Leadership,
    checkpointer: Checkpointer,
    cuts: CutRecorder,
    created_at: Timestamp,
    /// False while earlier cuts are replayed.
    is_at_latest_cut: bool,
    /// Since when the worker has had no memory for cuts.
    exhausted_since: Option<Instant>,
    applied_changes: metrics::Counter,
    staged_bytes: metrics::Gauge,
    apply_seconds: metrics::Histogram,
}

impl Replica {
    fn new(context: Arc<ReplicaContext>, created_at: Timestamp) -> Self {
        let labels = [("log", context.log.to_string())];
        Self {
            state: LogState::new(created_at),
            tables: ServedTables::new(context.clone()),
            leadership: Leadership::new(context.clone()),
            checkpointer: Checkpointer::new(context.clone()),
            cuts: CutRecorder::new(created_at),
            created_at,
            is_at_latest_cut: false,
            exhausted_since: None,
            applied_changes: metrics::counter!("tidemark_log_applied_changes_total", &labels),
            staged_bytes: metrics::gauge!("tidemark_log_staged_bytes", &labels),
            apply_seconds: metrics::histogram!("tidemark_log_cut_apply_seconds", &labels),
            context,
        }
    }

    async fn run(mut self, mut requests: mpsc::UnboundedReceiver<(WriteOperation, Responder)>) -> anyhow::Result<()> {
        self.tables.replace_tables(Tables::default(), DiskReplay::start_if_required(&self.context)?, 0);
        let mut inputs = pin!(CutReader::new(self.context.clone(), self.state.get_timestamp()).into_stream());
        let group = self.context.group.clone();
        let (mut status, mut closed) = (group.watch_status(), pin!(group.wait_until_closed()));
        let mut background_tasks = tidemark_runtime::task::JoinSet::new();
        background_tasks.spawn(membership::follow_membership(self.context.clone()));
        background_tasks.spawn(discarded_cuts::follow_discarded_cuts(self.context.clone()));
        let (mut request_batch, mut stalled_writer) = (Vec::new(), StalledWriter::default());
        let mut checkpoint_timer = tokio::time::interval(BACKGROUND_INTERVAL);
        checkpoint_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let has_memory = self.check_memory()?;
            let is_waiting = !has_memory || self.leadership.has_delayed_writes();
            tokio::select! {
                () = async { tokio::time::sleep(RETRY_INTERVAL / 2).await }, if is_waiting => {}
                Some(input) = inputs.next(), if has_memory && self.tables.can_apply_cut() => {
                    self.apply_input(input?).await?;
                    stalled_writer.record_input();
                    self.tables.compact_if_due().await;
                    self.follow_term();
                }
                applied = self.tables.wait_for_bulk_write() => {
                    self.tables.finish_bulk_write(applied)?;
                    // This releases the submissions that have waited for the partitions.
                    self.leadership.record_cut(&[]);
                    self.review_checkpoint();
                }
                Ok(()) = status.changed() => self.follow_term(),
                _ = checkpoint_timer.tick() => {
                    self.checkpointer.measure_rows(&self.state, self.tables.get_tables());
                    self.review_checkpoint();
                    self.record_recovery_state();
                    stalled_writer.check_progress(&self.context, &self.state, self.tables.get_tables()).await?;
                }
                () = &mut closed => {
                    let cause = group.get_status().storage_error.unwrap_or_default();
                    return Err(anyhow::Error::new(ConsensusError::Closed).context(cause));
                }
                event = self.leadership.wait_for_event() => {
                    self.leadership.handle_event(event, &self.state, self.tables.get_tables()).await?;
                }
                count = requests.recv_many(&mut request_batch, MAX_REQUESTS_PER_ITERATION) => {
                    if count == 0 {
                        return Ok(());
                    }
                    for (operation, responder) in request_batch.drain(..) {
                        self.leadership.handle_operation(operation, responder, &self.state, self.tables.get_tables());
                    }
                }
            }
            self.leadership.append_submissions(&self.state, self.tables.get_tables())?;
            pool::yield_if_quota_used().await;
        }
    }

    /// Returns whether the worker has memory for the next cut. Fails after a timeout without.
    fn check_memory(&mut self) -> anyhow::Result<bool> {
        let Err(error) = MemoryPool::get_current().check_allocation(MemoryClass::Cut, 0) else {
            self.exhausted_since = None;
            return Ok(true);
        };
        let timeout = memory_bounds::get_memory_timeout(self.tables.is_served());
        if self.exhausted_since.get_or_insert_with(Instant::now).elapsed() >= timeout {
            return Err(error.into());
        }
        Ok(false)
    }

    /// Reports what the replica can recover by itself, and starts a checkpoint if one is due.
    fn review_checkpoint(&mut self) {
        let checkpoint_timestamp = self.context.checkpoint_timestamp.load(Ordering::Relaxed).max(self.created_at);
        let recoverable = self.cuts.find_recoverable_timestamp(checkpoint_timestamp);
        let timestamp = recoverable.unwrap_or(checkpoint_timestamp);
        if timestamp > *self.context.recoverable_timestamp.borrow() {
            self.context.recoverable_timestamp.send_replace(timestamp);
        }
        if self.tables.can_checkpoint() {
            self.checkpointer.record_drops(self.tables.take_dropped_bytes());
            // During a replay, a later entry may still have the discarded cuts.
            let has_applied_discarded_cuts = self.is_at_latest_cut
                && self.state.get_timestamp() >= self.context.discarded_timestamp.load(Ordering::Relaxed);
            let is_required =
                recoverable.is_none() || (has_applied_discarded_cuts && self.context.lacks_discarded_cuts());
            self.checkpointer.start_if_due(&self.state, self.tables.get_tables(), is_required);
        }
    }

    fn record_recovery_state(&self) {
        if self.tables.is_served() {
            let state =
                if self.checkpointer.is_idle() { RecoveryState::Complete } else { RecoveryState::Checkpointing };
            *self.context.recovery_state.lock() = Some(state);
        }
    }

    /// A replica that is still replaying cuts could not validate reads, so it does not start to lead.
    fn follow_term(&mut self) {
        let term = self.context.group.watch_status().borrow().leading_term;
        self.leadership.set_term(term.filter(|_| self.tables.is_served()));
    }

    async fn apply_input(&mut self, input: ReplicaInput) -> anyhow::Result<()> {
        match input {
            ReplicaInput::Cut(step) => self.apply_cut(step).await,
            ReplicaInput::Checkpoint(checkpoint) => {
                // The sequencer would never see the outcomes of the skipped cuts.
                self.leadership.set_term(None);
                self.checkpointer.record_restore(&checkpoint);
                self.state = checkpoint.header.state;
                self.cuts = CutRecorder::new(self.state.get_timestamp());
                self.tables.replace_tables(checkpoint.tables, checkpoint.disk_replay, checkpoint.dropped_bytes);
                Ok(())
            }
        }
    }

    async fn apply_cut(&mut self, step: CutStep) -> anyhow::Result<()> {
        let start = Instant::now();
        let CutStep { timestamp, cut, entries, is_latest } = step;
        let inputs = entries.records.iter().flat_map(|record| &record.writes);
        inputs.for_each(|writes| self.context.input_sizes.record_rows(&writes.changes));
        let head = cut.as_ref().map(|cut| cut.position);
        let commits = cut.iter().flat_map(|cut| &cut.commits).copied();
        let min_catalog_version = cut.as_ref().map_or(0, |cut| cut.min_catalog_version);
        let effects = self.state.apply_cut(timestamp, head, entries.records, commits, min_catalog_version)?;
        let change_count = effects.writes.values().flatten().map(|writes| writes.changes.len() as u64).sum();
        self.tables.apply_writes(timestamp, effects.writes).await?;
        if is_latest && self.tables.finish_disk_replay(self.state.get_upper() - 1)? {
            // The next start then needs no disk for its rows.
            self.checkpointer.request_checkpoint();
        }
        self.tables.advance_upper(self.state.get_upper(), is_latest);
        self.leadership.record_cut(&effects.outcomes);
        self.context.applied_timestamp.store(timestamp, Ordering::Relaxed);
        self.staged_bytes.set(self.state.stages.get_byte_size() as f64);
        if let Some(cut) = cut {
            self.applied_changes.increment(change_count);
            self.apply_seconds.record(start.elapsed());
            self.checkpointer.record_advance(entries.byte_size, &self.state, self.tables.get_tables());
            self.cuts.record_cut(timestamp, cut, entries.cut_times);
            self.leadership.append_cuts(&mut self.cuts)?;
        }
        self.is_at_latest_cut = is_latest;
        if is_latest {
            self.review_checkpoint();
        }
        Ok(())
    }
}
