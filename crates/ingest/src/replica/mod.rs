//! One replica of a log. It runs on a thread of its own, so a large cut delays neither other logs
//! nor the node's network tasks.

mod checkpoint_policy;
mod checkpointer;
mod cut_reader;
mod leadership;
mod membership;
mod served_tables;
mod takeover;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use futures::StreamExt;
use parking_lot::Mutex;
use tidemark_consensus::{Group, Term};
use tidemark_protocol::write::{LogReplicaStatus, WriteOperation, WriteResponse};
use tidemark_repr::{LogId, NodeId, Timestamp};
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use self::checkpointer::Checkpointer;
use self::cut_reader::{CutReader, CutStep, ReplicaInput};
use self::leadership::Leadership;
use self::served_tables::ServedTables;
use crate::protocol::LogState;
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
    checkpoint_timestamp: watch::Sender<Timestamp>,
}

/// The worker's handle to a running replica. Dropping it stops the replica's thread.
pub struct ReplicaHandle {
    context: Arc<ReplicaContext>,
    /// Bounded by the transport, which limits the open requests of each connection.
    requests: mpsc::UnboundedSender<(WriteOperation, Responder)>,
    /// Resolves when the thread has ended.
    stopped: oneshot::Receiver<()>,
}

impl ReplicaHandle {
    /// Starts the replica of `log`, which was empty at the cut `created_at`.
    pub fn start(worker: Arc<WorkerContext>, log: LogId, created_at: Timestamp, group: Group) -> anyhow::Result<Self> {
        let context = Arc::new(ReplicaContext {
            worker,
            log,
            group,
            serving_term: Mutex::default(),
            applied_timestamp: AtomicU64::new(0),
            checkpoint_timestamp: watch::Sender::new(0),
        });
        let (requests, request_receiver) = mpsc::unbounded_channel();
        let (stop_guard, stopped) = oneshot::channel();
        let (runtime, thread_context) = (tidemark_runtime::task::Handle::current(), context.clone());
        let run_thread = move || {
            thread_context.worker.config.log_thread_priority.apply_to_current_thread();
            let failures = thread_context.worker.failures.clone();
            let result = runtime.block_on(Replica::new(thread_context, created_at).run(request_receiver));
            if let Err(error) = result {
                failures.try_send(error.context(format!("the replica of log {log} failed"))).ok();
            }
            drop::<oneshot::Sender<()>>(stop_guard);
        };
        tidemark_runtime::thread::Builder::new()
            .name(format!("log-{log}"))
            .spawn(run_thread)
            .context("cannot start a thread")?;
        Ok(Self { context, requests, stopped })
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
            checkpoint_timestamp: *context.checkpoint_timestamp.borrow(),
            storage_error: status.storage_error,
        }
    }

    /// Ends the replica's wait for its peers if all of them are in `lost_nodes`. Returns whether it did.
    pub fn force_rejoin(&self, lost_nodes: &[NodeId]) -> bool {
        let awaited_peers = self.context.group.get_status().awaited_peers;
        let is_forced = !awaited_peers.is_empty() && awaited_peers.iter().all(|peer| lost_nodes.contains(peer));
        if is_forced {
            self.context.group.force_rejoin();
        }
        is_forced
    }

    /// Stops the replica and releases its files.
    pub async fn stop(self) {
        drop(self.requests);
        self.stopped.await.ok();
        self.context.group.close().await;
    }
}

struct Replica {
    context: Arc<ReplicaContext>,
    state: LogState,
    tables: ServedTables,
    leadership: Leadership,
    checkpointer: Checkpointer,
    applied_changes: metrics::Counter,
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
            applied_changes: metrics::counter!("tidemark_log_applied_changes_total", &labels),
            apply_seconds: metrics::histogram!("tidemark_log_cut_apply_seconds", &labels),
            context,
        }
    }

    async fn run(mut self, mut requests: mpsc::UnboundedReceiver<(WriteOperation, Responder)>) -> anyhow::Result<()> {
        let mut inputs = pin!(CutReader::new(self.context.clone(), self.state.get_timestamp()).into_stream());
        let group = self.context.group.clone();
        let (mut status, mut closed) = (group.watch_status(), pin!(group.wait_until_closed()));
        let mut background_tasks = tidemark_runtime::task::JoinSet::new();
        background_tasks.spawn(membership::follow_membership(self.context.clone()));
        let mut request_batch = Vec::new();
        let mut checkpoint_timer = tokio::time::interval(BACKGROUND_INTERVAL);
        checkpoint_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(input) = inputs.next() => {
                    self.apply_input(input?)?;
                    self.follow_term();
                }
                Ok(()) = status.changed() => self.follow_term(),
                _ = checkpoint_timer.tick(), if self.tables.is_served() => {
                    self.checkpointer.start_if_due(&self.state, self.tables.get_tables());
                }
                () = &mut closed => {
                    let cause = group.get_status().storage_error.unwrap_or_default();
                    anyhow::bail!("its Raft group has stopped: {cause}");
                }
                event = self.leadership.wait_for_event() => {
                    self.leadership.handle_event(event, &self.state).await?;
                }
                count = requests.recv_many(&mut request_batch, MAX_REQUESTS_PER_ITERATION) => {
                    if count == 0 {
                        return Ok(());
                    }
                    for (operation, responder) in request_batch.drain(..) {
                        self.leadership.handle_operation(operation, responder, &self.state);
                    }
                }
            }
            self.leadership.append_submissions(&self.state, self.tables.get_tables())?;
        }
    }

    /// A replica that is still replaying cuts could not validate reads, so it does not start to lead.
    fn follow_term(&mut self) {
        let term = self.context.group.watch_status().borrow().leading_term;
        self.leadership.set_term(term.filter(|_| self.tables.is_served()));
    }

    fn apply_input(&mut self, input: ReplicaInput) -> anyhow::Result<()> {
        match input {
            ReplicaInput::Cut(step) => self.apply_cut(step),
            ReplicaInput::Checkpoint(checkpoint) => {
                // The sequencer would never see the outcomes of the skipped cuts.
                self.leadership.set_term(None);
                self.checkpointer.record_restore(&checkpoint);
                self.state = checkpoint.header.state;
                self.tables.replace_tables(checkpoint.tables);
                Ok(())
            }
        }
    }

    fn apply_cut(&mut self, step: CutStep) -> anyhow::Result<()> {
        let start = Instant::now();
        let CutStep { timestamp, head, records, commits, min_catalog_version, byte_size, is_latest } = step;
        let effects = self.state.apply_cut(timestamp, head, records, commits, min_catalog_version)?;
        self.tables.apply_writes(timestamp, &effects.writes);
        self.tables.advance_upper(self.state.get_upper(), is_latest);
        self.leadership.record_cut(&effects.outcomes);
        self.context.applied_timestamp.store(timestamp, Ordering::Relaxed);
        if head.is_some() {
            let writes = effects.writes.values().flatten();
            self.applied_changes.increment(writes.map(|writes| writes.changes.len() as u64).sum());
            self.apply_seconds.record(start.elapsed());
            self.checkpointer.record_advance(byte_size);
        }
        if is_latest {
            self.checkpointer.start_if_due(&self.state, self.tables.get_tables());
        }
        Ok(())
    }
}
