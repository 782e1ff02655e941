//! Connects the sequencer of a leading replica to the Raft group and to the coordinator.
//!
//! A term starts with an empty barrier entry. Once that is committed, the log before it is final, and
//! every later entry of the term comes from the sequencer that is built from that log. Frontends learn of the
//! term only once a cut names the barrier. Until then an exclusion could undo it, and with it the term's rejections.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use tidemark_consensus::{Error as ConsensusError, Term};
use tidemark_protocol::write::{WriteOperation, WriteResponse};
use tidemark_repr::{CollectionId, LogPosition, SqlError, SqlState};
use tidemark_runtime::task::JoinSet;
use tidemark_timeline::{LogHead, TransactionId};
use tokio::sync::mpsc;

use super::cut_reader::{DecodedEntries, read_records};
use super::write_admission::{Decision, WriteAdmission};
use super::{ReplicaContext, Responder};
use crate::protocol::{AdmissionLimits, CutRecorder, LogState, Outcome, Record, Sequencer, encode_batch};
use crate::tables::Tables;

/// The most batches that await their commit. Submissions that arrive meanwhile share the next batch.
const MAX_BATCHES_IN_FLIGHT: usize = 3;
/// The size of a log entry. A batch is one entry, unless one transaction is larger.
const MAX_ENTRY_BYTES: usize = 1 << 20;

/// Resolves to the position of a batch's last entry once all its entries are committed.
type BatchCommit = BoxFuture<'static, Result<LogPosition, ConsensusError>>;

/// A batch on its way to a majority.
struct AppendedBatch {
    commit: BatchCommit,
    ids: Vec<TransactionId>,
    tables: Vec<CollectionId>,
    /// The first index that no applied cut covered when the batch was appended.
    uncut_index: u64,
}

/// The result of one append.
pub(super) struct AppendEvent {
    ids: Vec<TransactionId>,
    result: Result<LogPosition, ConsensusError>,
}

struct ActiveTerm {
    term: Term,
    /// The index of the barrier, until an applied cut covers it.
    uncut_barrier: Option<u64>,
    admission: WriteAdmission,
    sequencer: Sequencer<Responder>,
    batches: mpsc::UnboundedSender<AppendedBatch>,
    events: mpsc::UnboundedReceiver<AppendEvent>,
    in_flight_count: usize,
    /// Aborts the reporting of heads when it is dropped.
    _reporter: JoinSet<()>,
}

impl ActiveTerm {
    /// An earlier copy of a refused submission may commit, so that one is not refused.
    fn apply_decision(
        &mut self,
        (submission, responder, result): Decision,
        state: &LogState,
        refusal_count: &metrics::Counter,
    ) {
        match result {
            Err(error) if !self.sequencer.has_transaction(submission.id, state) => {
                refusal_count.increment(1);
                responder.send(WriteResponse::Refused(error)).ok();
            }
            _ => self.sequencer.submit(submission, responder, state),
        }
    }
}

enum Phase {
    Following,
    Starting { term: Term, barrier: BatchCommit },
    Leading(Box<ActiveTerm>),
}

pub(super) struct Leadership {
    context: Arc<ReplicaContext>,
    phase: Phase,
    next_batch_id: u32,
    queued_bytes: metrics::Gauge,
    conflict_count: metrics::Counter,
    refusal_count: metrics::Counter,
}

impl Leadership {
    pub fn new(context: Arc<ReplicaContext>) -> Self {
        let labels = [("log", context.log.to_string())];
        Self {
            context,
            phase: Phase::Following,
            next_batch_id: 0,
            queued_bytes: metrics::gauge!("tidemark_log_queued_write_bytes", &labels),
            conflict_count: metrics::counter!("tidemark_log_conflicts_total", &labels),
            refusal_count: metrics::counter!("tidemark_log_refused_writes_total", &labels),
        }
    }

    /// Starts to lead in `term`, or stops leading.
    pub fn set_term(&mut self, term: Option<Term>) {
        let current_term = match &self.phase {
            Phase::Following => None,
            Phase::Starting { term, .. } => Some(*term),
            Phase::Leading(active) => Some(active.term),
        };
        if term == current_term {
            return;
        }
        *self.context.serving_term.lock() = None;
        if let Phase::Leading(mut active) = std::mem::replace(&mut self.phase, Phase::Following) {
            tracing::info!(log = %self.context.log, term = active.term.number, "stopped leading");
            for responder in active.admission.remove_writes(|_| true) {
                responder.send(WriteResponse::NotLeader).ok();
            }
            for (responder, response) in active.sequencer.resign() {
                responder.send(response).ok();
            }
            self.queued_bytes.set(0);
        }
        if let Some(term) = term
            && let Ok(barrier) = append_batch(&self.context, term, &[], &mut self.next_batch_id)
        {
            self.phase = Phase::Starting { term, barrier };
        }
    }

    /// Waits for the result of the oldest append. Cancel safe.
    pub async fn wait_for_event(&mut self) -> AppendEvent {
        let event = match &mut self.phase {
            Phase::Following => None,
            Phase::Starting { barrier, .. } => Some(AppendEvent { ids: Vec::new(), result: barrier.await }),
            Phase::Leading(active) => active.events.recv().await,
        };
        match event {
            Some(event) => event,
            None => std::future::pending().await,
        }
    }

    /// Handles the result of [`Leadership::wait_for_event`]. After a failure that ends the leadership,
    /// the next call of [`Leadership::set_term`] starts over.
    pub async fn handle_event(&mut self, event: AppendEvent, state: &LogState, tables: &Tables) -> anyhow::Result<()> {
        match (&mut self.phase, event.result) {
            (Phase::Starting { term, .. }, Ok(barrier)) => {
                let term = *term;
                self.start_sequencer(term, barrier, state, tables).await?;
            }
            (Phase::Leading(active), Ok(position)) => {
                active.in_flight_count -= 1;
                active.sequencer.record_commit(&event.ids, position);
            }
            (Phase::Leading(active), Err(error)) if let Some(error) = to_refusal(&error) => {
                active.in_flight_count -= 1;
                active.sequencer.record_refusal(&event.ids, error);
            }
            _ => self.set_term(None),
        }
        Ok(())
    }

    async fn start_sequencer(
        &mut self,
        term: Term,
        barrier: LogPosition,
        state: &LogState,
        tables: &Tables,
    ) -> anyhow::Result<()> {
        self.phase = Phase::Following;
        let context = &self.context;
        let Some(DecodedEntries { records, .. }) =
            read_records(&context.group, state.get_next_index(), barrier).await?
        else {
            return Ok(());
        };
        let limits = AdmissionLimits {
            batch_bytes: MAX_ENTRY_BYTES,
            uncut_bytes: context.worker.config.max_uncut_bytes.max(1),
            queued_bytes: context.worker.config.max_queued_write_bytes.max(1),
        };
        let mut heads = HeadReporter { context: context.clone(), last_writes: BTreeMap::new() };
        heads.report_head(barrier, list_written_tables(&records), 0);
        let (batches, batch_receiver) = mpsc::unbounded_channel();
        let (event_sender, events) = mpsc::unbounded_channel();
        let mut reporter = JoinSet::new();
        reporter.spawn(heads.follow_commits(batch_receiver, event_sender));
        let sequencer = Sequencer::new(limits, state, &records, barrier);
        let mut admission = WriteAdmission::new(context.clone());
        admission.inherit_records(state.get_prepared().chain(&records), state, tables);
        let active = ActiveTerm {
            term,
            uncut_barrier: Some(barrier.index),
            admission,
            sequencer,
            batches,
            events,
            in_flight_count: 0,
            _reporter: reporter,
        };
        tracing::info!(log = %context.log, term = term.number, "started leading");
        self.phase = Phase::Leading(Box::new(active));
        Ok(())
    }

    pub fn handle_operation(
        &mut self,
        operation: WriteOperation,
        responder: Responder,
        state: &LogState,
        tables: &Tables,
    ) {
        match (&mut self.phase, operation) {
            (Phase::Leading(active), WriteOperation::Submit { term, submission }) if term == active.term.to_u64() => {
                let collections = submission.request.writes.iter().map(|writes| writes.partition.collection);
                let result = self.context.worker.host.check_history_space(collections);
                let decision = match result.is_err() || active.sequencer.has_transaction(submission.id, state) {
                    true => Some((submission, responder, result)),
                    false => active.admission.admit_write(submission, responder, state, tables),
                };
                if let Some(decision) = decision {
                    active.apply_decision(decision, state, &self.refusal_count);
                }
            }
            (Phase::Leading(active), WriteOperation::Abort(id)) => {
                for delayed in active.admission.remove_writes(|delayed_id| delayed_id == id) {
                    delayed.send(WriteResponse::Aborted).ok();
                }
                active.sequencer.abort_prepare(id, responder);
            }
            _ => drop(responder.send(WriteResponse::NotLeader)),
        }
    }

    /// Returns whether writes wait for memory. [`Leadership::append_submissions`] reviews them.
    pub fn has_delayed_writes(&self) -> bool {
        matches!(&self.phase, Phase::Leading(active) if active.admission.has_delayed_writes())
    }

    /// Records the `outcomes` of a cut that has been applied to the tables.
    pub fn record_cut(&mut self, outcomes: &[(TransactionId, Outcome)]) {
        if let Phase::Leading(active) = &mut self.phase {
            active.sequencer.record_cut(outcomes);
            active.admission.release_charges(|id| active.sequencer.is_undecided(id));
        }
    }

    /// Appends the cuts that the log lacks, if that is due. The head of the next batch covers the entry.
    pub fn append_cuts(&self, recorder: &mut CutRecorder) -> std::io::Result<()> {
        let Phase::Leading(active) = &self.phase else { return Ok(()) };
        let entry = recorder.take_entry();
        if let Some(entry) = entry {
            drop(self.context.group.append(active.term, entry.encode_payload()?));
        }
        Ok(())
    }

    /// Appends the submissions that are admitted and valid, and sends the responses that are ready.
    pub fn append_submissions(&mut self, state: &LogState, tables: &Tables) -> anyhow::Result<()> {
        let Phase::Leading(active) = &mut self.phase else {
            return Ok(());
        };
        if active.uncut_barrier.is_some_and(|index| index < state.get_next_index()) {
            active.uncut_barrier = None;
            *self.context.serving_term.lock() = Some(active.term);
        }
        for decision in active.admission.take_decisions() {
            active.apply_decision(decision, state, &self.refusal_count);
        }
        while active.in_flight_count < MAX_BATCHES_IN_FLIGHT {
            let records = active.sequencer.take_batch(state, tables);
            if records.is_empty() {
                break;
            }
            let batch = AppendedBatch {
                commit: append_batch(&self.context, active.term, &records, &mut self.next_batch_id)?,
                ids: records.iter().map(|record| record.id).collect(),
                tables: list_written_tables(&records),
                uncut_index: state.get_next_index(),
            };
            active.in_flight_count += 1;
            active.batches.send(batch).ok();
        }
        for (responder, response) in active.sequencer.drain_responses() {
            match response {
                WriteResponse::Conflict => self.conflict_count.increment(1),
                WriteResponse::Refused(_) => self.refusal_count.increment(1),
                _ => {}
            }
            responder.send(response).ok();
        }
        self.queued_bytes.set(active.sequencer.get_queued_bytes() as f64);
        Ok(())
    }
}

/// Reports each commit to the coordinator from a task of its own, so that no report waits for the
/// replica to apply a cut.
struct HeadReporter {
    context: Arc<ReplicaContext>,
    /// The index of the last write to each table, unless an applied cut covers it.
    last_writes: BTreeMap<CollectionId, u64>,
}

impl HeadReporter {
    async fn follow_commits(
        mut self,
        mut batches: mpsc::UnboundedReceiver<AppendedBatch>,
        events: mpsc::UnboundedSender<AppendEvent>,
    ) {
        while let Some(batch) = batches.recv().await {
            let result = batch.commit.await;
            if let Ok(position) = result {
                self.report_head(position, batch.tables, batch.uncut_index);
            }
            // A later head would omit the tables of a batch whose outcome is unknown.
            let is_last = result.as_ref().is_err_and(|error| to_refusal(error).is_none());
            if events.send(AppendEvent { ids: batch.ids, result }).is_err() || is_last {
                return;
            }
        }
    }

    fn report_head(&mut self, position: LogPosition, tables: Vec<CollectionId>, uncut_index: u64) {
        self.last_writes.retain(|_, index| *index >= uncut_index);
        self.last_writes.extend(tables.into_iter().map(|table| (table, position.index)));
        let tables = self.last_writes.iter().map(|(&table, &index)| (table, index)).collect();
        self.context.worker.control.report_log_head(LogHead { log: self.context.log, position, tables });
    }
}

fn append_batch(
    context: &ReplicaContext,
    term: Term,
    records: &[Record],
    next_batch_id: &mut u32,
) -> anyhow::Result<BatchCommit> {
    *next_batch_id = next_batch_id.wrapping_add(1);
    let payloads = encode_batch(records, *next_batch_id, MAX_ENTRY_BYTES)?;
    let commits: Vec<_> = payloads.into_iter().map(|payload| context.group.append(term, payload)).collect();
    Ok(Box::pin(async move {
        let mut position = LogPosition::default();
        for commit in commits {
            position = commit.await?;
        }
        Ok(position)
    }))
}

fn list_written_tables(records: &[Record]) -> Vec<CollectionId> {
    let writes = records.iter().flat_map(Record::get_effective_writes);
    let mut tables: Vec<_> = writes.map(|writes| writes.partition.collection).collect();
    tables.sort_unstable();
    tables.dedup();
    tables
}

/// Returns the client's error if `error` proves that an entry was left out of a log that is still led.
fn to_refusal(error: &ConsensusError) -> Option<SqlError> {
    let state = match error {
        ConsensusError::Overloaded { .. } => SqlState::INSUFFICIENT_RESOURCES,
        ConsensusError::EntryTooLarge { .. } => SqlState::PROGRAM_LIMIT_EXCEEDED,
        ConsensusError::Storage(error) if error.kind() == std::io::ErrorKind::StorageFull => SqlState::DISK_FULL,
        _ => return None,
    };
    Some(SqlError::new(state, format!("cannot append to the log: {error}")))
}
