//! The leader of one term: admission, validation, deduplication and responses.
//!
//! # Invariant
//!
//! Every record of the log that no applied cut has decided is in `transactions` and in `pending`,
//! except for prepares that their client has aborted. The caller must append the batches in the
//! order in which they are taken, and only in the term for which the sequencer was created.
//!
//! A write can wait for a protected read set. Blind and single-log transactions protect nothing meanwhile, and any other
//! waits only for readers of lower priority, so waiting cannot deadlock. A new leader does not know the priority of inherited
//! prepares; a cycle through one ends at its deadline. Only single-log transactions that are not in `pending` wait for a
//! reservation.

use std::cell::LazyCell;
use std::collections::{BTreeSet, VecDeque};

use smallvec::{SmallVec, smallvec};
use tidemark_protocol::write::{
    CommitRequest, PartitionReads, PartitionWrites, ReservationId, StageId, StageStep, Submission, SubmissionKind,
    WriteResponse,
};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{LogPosition, SqlError, SqlState, planted};
use tidemark_timeline::TransactionId;

use super::pending::PendingIndex;
use super::record::{RecordKind, StoredReads, is_staging};
use super::reservations::Reservations;
use super::staged_keys::StagedKeys;
use super::stages::Stages;
use super::validation::{extract_keys, has_applied_conflict};
use super::{LogState, Outcome, Record, TableReader};

/// The memory that a transaction is charged in addition to its rows and keys.
const TRANSACTION_OVERHEAD_BYTES: usize = 512;
/// Applying a change costs as much as this many more bytes in its row would.
const CHANGE_COST_BYTES: usize = 64;
/// The most copies of one submission that wait for a response. Older ones are interrupted.
const MAX_RESPONDERS: usize = 4;
/// The most aborts that are remembered. A late copy of another prepare is appended, and ends at its deadline.
const MAX_ABORTED_IDS: usize = 1 << 14;

/// Bounds on the work that a leader accepts. One transaction may exceed each of them.
#[derive(Clone, Copy, Debug)]
pub struct AdmissionLimits {
    /// The size of one batch.
    pub batch_bytes: usize,
    /// Submissions wait while this much is appended and not yet covered by an applied cut.
    pub uncut_bytes: usize,
    /// Submissions are refused while this much is waiting.
    pub queued_bytes: usize,
}

/// Returns whether `writes` are so large that the other partitions of their log should not wait for them. With the
/// default `uncut_bytes`, smaller ones take at most a few intervals between cuts to apply.
pub fn is_bulk_write<'a>(writes: impl IntoIterator<Item = &'a PartitionWrites>, uncut_bytes: usize) -> bool {
    let mut byte_count = 0;
    writes.into_iter().any(|writes| {
        byte_count += writes.changes.get_byte_size() + CHANGE_COST_BYTES * writes.changes.len();
        byte_count > uncut_bytes / 2 || writes.may_change_any_row()
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Not in the log.
    Queued,
    /// Handed to the log.
    Appended,
    /// A prepare that is committed at or before this position.
    Prepared(LogPosition),
    /// A prepare that is released, and whose abort record no applied cut covers.
    Aborting,
}

struct Transaction<Responder> {
    phase: Phase,
    is_prepare: bool,
    /// Its priority.
    reservation: Option<ReservationId>,
    /// The stage that it commits.
    stage: Option<StageId>,
    byte_size: usize,
    responders: SmallVec<[Responder; 1]>,
}

impl<Responder> Transaction<Responder> {
    fn add_responder(&mut self, responder: Responder, responses: &mut Vec<(Responder, WriteResponse)>) {
        if self.responders.len() == MAX_RESPONDERS {
            responses.push((self.responders.remove(0), WriteResponse::Interrupted));
        }
        self.responders.push(responder);
    }
}

enum Verdict {
    Append,
    Wait,
    Reject(WriteResponse),
}

/// Orders the submissions of one log. A `Responder` identifies a request that awaits its response.
pub struct Sequencer<Responder> {
    limits: AdmissionLimits,
    transactions: HashMap<TransactionId, Transaction<Responder>>,
    pending: PendingIndex,
    staged_keys: StagedKeys,
    reservations: Reservations<Responder>,
    /// Queued submissions that have not been examined since the last cut or abort.
    ready: VecDeque<Submission>,
    /// Queued submissions that wait for a cut or an abort.
    blocked: Vec<Submission>,
    /// The aborted prepares whose abort record goes into the next batch.
    aborts: Vec<TransactionId>,
    /// The aborted prepares with the latest deadlines. An abort can overtake a copy of its prepare on another connection.
    aborted_ids: BTreeSet<TransactionId>,
    /// The size of the transactions in [`Phase::Queued`].
    queued_bytes: usize,
    /// The size of the transactions in [`Phase::Appended`].
    appended_bytes: usize,
    responses: Vec<(Responder, WriteResponse)>,
}

impl<Responder> Sequencer<Responder> {
    /// Starts a term. `last_position` is committed and is the end of the log; `uncut_records` are
    /// the records after the position of `state`.
    pub fn new(
        limits: AdmissionLimits,
        state: &LogState,
        uncut_records: &[Record],
        last_position: LogPosition,
    ) -> Self {
        let mut sequencer = Self {
            limits,
            transactions: HashMap::default(),
            pending: PendingIndex::default(),
            staged_keys: StagedKeys::default(),
            reservations: Reservations::new(),
            ready: VecDeque::new(),
            blocked: Vec::new(),
            aborts: Vec::new(),
            aborted_ids: BTreeSet::new(),
            queued_bytes: 0,
            appended_bytes: 0,
            responses: Vec::new(),
        };
        for record in state.get_prepared().chain(uncut_records) {
            if state.get_outcome(record.id).is_none() {
                sequencer.inherit_record(record, last_position);
            }
        }
        sequencer
    }

    fn inherit_record(&mut self, record: &Record, last_position: LogPosition) {
        let (reads, is_prepare) = match &record.kind {
            RecordKind::Commit => (Vec::new(), false),
            RecordKind::Prepare(reads) => (reads.iter().map(StoredReads::to_reads).collect(), true),
            RecordKind::Abort => return self.finish_transaction(record.id, &WriteResponse::Aborted),
        };
        self.pending.insert_transaction(record.id, &reads, record.get_effective_writes());
        let transaction = Transaction {
            phase: if is_prepare { Phase::Prepared(last_position) } else { Phase::Appended },
            is_prepare,
            reservation: None,
            stage: None,
            byte_size: 0,
            responders: SmallVec::new(),
        };
        self.transactions.insert(record.id, transaction);
    }

    /// Queues `submission`, or attaches `responder` to an earlier copy of it.
    pub fn submit(&mut self, submission: Submission, responder: Responder, state: &LogState) {
        if submission.kind == SubmissionKind::Reserve {
            return self.reservations.replace_reservation(submission, responder, &mut self.responses);
        }
        if let Some(outcome) = state.get_outcome(submission.id) {
            return self.responses.push((responder, to_response(outcome)));
        }
        if let Some(transaction) = self.transactions.get_mut(&submission.id) {
            if let Phase::Prepared(position) = transaction.phase {
                return self.responses.push((responder, WriteResponse::Prepared(position)));
            }
            return transaction.add_responder(responder, &mut self.responses);
        }
        if submission.kind != SubmissionKind::Commit && self.aborted_ids.contains(&submission.id) {
            return self.responses.push((responder, WriteResponse::Aborted));
        }
        if self.queued_bytes >= self.limits.queued_bytes {
            return self.responses.push((responder, self.build_overload_response()));
        }
        let transaction = Transaction {
            phase: Phase::Queued,
            is_prepare: submission.kind != SubmissionKind::Commit,
            reservation: submission.request.reservation,
            stage: submission.request.stage.filter(|stage| !is_staging(Some(*stage))).map(|(id, _)| id),
            byte_size: submission.request.get_byte_size() + TRANSACTION_OVERHEAD_BYTES,
            responders: smallvec![responder],
        };
        self.queued_bytes += transaction.byte_size;
        self.transactions.insert(submission.id, transaction);
        self.ready.push_back(submission);
    }

    /// Returns whether the transaction `id` was submitted before, so that it may commit whatever a resend is told.
    pub fn has_transaction(&self, id: TransactionId, state: &LogState) -> bool {
        state.get_outcome(id).is_some() || self.transactions.contains_key(&id)
    }

    /// Returns whether a future cut may still apply the transaction `id`.
    pub fn is_undecided(&self, id: TransactionId) -> bool {
        self.transactions.get(&id).is_some_and(|transaction| transaction.phase != Phase::Aborting)
    }

    fn build_overload_response(&self) -> WriteResponse {
        let message = format!(
            "the log is overloaded: {} bytes of writes are queued and the limit is {} bytes",
            self.queued_bytes, self.limits.queued_bytes
        );
        let error = SqlError::new(SqlState::INSUFFICIENT_RESOURCES, message);
        WriteResponse::Refused(error.with_hint("Retry later, or partition the table."))
    }

    /// Releases the prepare `id` at once. `responder` is answered when later leaders would release it too.
    pub fn abort_prepare(&mut self, id: TransactionId, responder: Responder) {
        self.aborted_ids.insert(id);
        if self.aborted_ids.len() > MAX_ABORTED_IDS {
            self.aborted_ids.pop_first();
        }
        let Some(transaction) = self.transactions.get_mut(&id).filter(|found| found.is_prepare) else {
            return self.responses.push((responder, WriteResponse::Aborted));
        };
        transaction.add_responder(responder, &mut self.responses);
        match transaction.phase {
            Phase::Aborting => return,
            Phase::Queued => {
                self.ready.retain(|submission| submission.id != id);
                self.blocked.retain(|submission| submission.id != id);
                self.finish_transaction(id, &WriteResponse::Aborted);
            }
            Phase::Appended | Phase::Prepared(_) => {
                self.set_phase(id, Phase::Aborting);
                self.pending.remove_transaction(id);
                self.aborts.push(id);
            }
        }
        self.unblock_submissions();
    }

    /// Validates queued submissions and returns the records of the next batch, if any.
    pub fn take_batch(&mut self, state: &LogState, tables: &impl TableReader) -> Vec<Record> {
        self.reservations.expire_and_confirm(state.get_timestamp(), &mut self.pending, tables, &mut self.responses);
        self.staged_keys.expire_stages(state.get_timestamp());
        while self.aborted_ids.first().is_some_and(|id| id.deadline < state.get_timestamp()) {
            self.aborted_ids.pop_first();
        }
        let mut records: Vec<_> = self.aborts.drain(..).map(Record::new_abort).collect();
        let mut batch_bytes = 0;
        while self.appended_bytes < self.limits.uncut_bytes
            && let Some(submission) = self.ready.pop_front()
        {
            let id = submission.id;
            let Some(byte_size) = self.transactions.get(&id).map(|found| found.byte_size) else {
                continue;
            };
            if batch_bytes > 0 && batch_bytes + byte_size > self.limits.batch_bytes {
                self.ready.push_front(submission);
                break;
            }
            match self.validate_submission(&submission, state, tables) {
                Verdict::Reject(response) => self.finish_transaction(id, &response),
                Verdict::Wait => self.blocked.push(submission),
                Verdict::Append => {
                    self.register_submission(&submission);
                    self.set_phase(id, Phase::Appended);
                    records.push(Record::from_submission(&submission));
                    batch_bytes += byte_size;
                }
            }
        }
        if let Some(first) = records.first_mut() {
            first.observed_cut = state.named_at;
        }
        records
    }

    fn validate_submission(&mut self, submission: &Submission, state: &LogState, tables: &impl TableReader) -> Verdict {
        let request = &submission.request;
        if let Some(outcome) = state.get_outcome(submission.id) {
            return Verdict::Reject(to_response(outcome));
        }
        if self.must_wait_for_bulk_write(submission, tables) {
            return Verdict::Wait;
        }
        if let Some((stage, StageStep::Commit(chunk_count))) = request.stage
            && !state.stages.is_complete(stage, chunk_count, submission.id.deadline)
        {
            return Verdict::Reject(WriteResponse::StageLost);
        }
        if planted::is_active("skipped-validation") {
            return Verdict::Append;
        }
        if !request.reads.is_empty() && request.read_timestamp >= state.get_upper() {
            // Writes that the transaction has seen still look pending.
            return Verdict::Wait;
        }
        let may_be_delayed = !self.pending.has_transaction(submission.id) && !is_staging(request.stage);
        if self.pending.has_staged_write(submission.id, &request.reads)
            || (may_be_delayed && self.reservations.delay_request(request, state.get_timestamp(), tables))
        {
            // Its prepares in other logs could deadlock. The client aborts them, and retries with a new identifier.
            return if submission.kind == SubmissionKind::Commit {
                Verdict::Wait
            } else {
                Verdict::Reject(WriteResponse::Aborted)
            };
        }
        if !request.reads.is_empty() {
            // The writes that it has registered for a wait are no conflict with its own reads.
            self.pending.remove_transaction(submission.id);
        }
        let is_stale = request.reads.iter().any(|reads| {
            has_applied_conflict(reads, request.read_timestamp, tables)
                || self.pending.has_conflicting_write(reads, tables)
        });
        if is_stale {
            return Verdict::Reject(WriteResponse::Conflict);
        }
        if let Some(response) = self.validate_staged_keys(submission, tables) {
            return Verdict::Reject(response);
        }
        if is_staging(request.stage) || !self.has_conflicting_read(request, tables, |_| true) {
            Verdict::Append
        } else if self.may_wait_for_readers(submission, tables) {
            // Later readers now conflict with these writes, so they cannot prolong the wait.
            self.pending.insert_transaction(submission.id, &[], &request.writes);
            Verdict::Wait
        } else {
            Verdict::Reject(WriteResponse::Conflict)
        }
    }

    /// Returns the rejection of `submission`, if it commits a stage whose read keys may have changed.
    fn validate_staged_keys(&mut self, submission: &Submission, tables: &impl TableReader) -> Option<WriteResponse> {
        let request = &submission.request;
        let Some((stage, StageStep::Commit(chunk_count))) = request.stage else { return None };
        if self.staged_keys.is_indexed(stage, chunk_count) {
            let has_conflict = self.staged_keys.has_conflict(stage) && !planted::is_active("unwatched-staged-keys");
            return has_conflict.then_some(WriteResponse::Conflict);
        }
        // An earlier leader has validated some chunks, so any change to their partitions counts.
        let may_have_changed = request.reads.iter().any(|reads| {
            let reads = widen_reads(reads);
            has_applied_conflict(&reads, request.read_timestamp, tables)
                || self.pending.has_conflicting_write(&reads, tables)
        });
        may_have_changed.then_some(WriteResponse::StageLost)
    }

    /// Returns whether `submission` can wait for the prepares that have read its rows, without a risk of deadlock.
    fn may_wait_for_readers(&self, submission: &Submission, tables: &impl TableReader) -> bool {
        if submission.is_blind() || submission.kind == SubmissionKind::Commit {
            return true;
        }
        let Some(own) = submission.request.reservation else { return false };
        let has_priority =
            |id| self.transactions.get(&id).and_then(|reader| reader.reservation).is_some_and(|other| other <= own);
        !self.has_conflicting_read(&submission.request, tables, has_priority)
    }

    /// Returns whether `request` may change the reads of a prepared transaction for which `is_relevant` holds. The keys of
    /// a stage on either side are in `staged_keys`.
    fn has_conflicting_read(
        &self,
        request: &CommitRequest,
        tables: &impl TableReader,
        is_relevant: impl Fn(TransactionId) -> bool,
    ) -> bool {
        request.writes.iter().any(|writes| {
            let (partition, keys) = (writes.partition, LazyCell::new(|| Vec::from_iter(extract_keys(writes))));
            let mut readers = self.pending.list_protected_reads(partition).filter(|(id, _)| is_relevant(*id));
            readers.any(|(id, reads)| {
                match (self.transactions.get(&id).and_then(|reader| reader.stage), request.stage) {
                    (Some(stage), _) => {
                        reads.is_changed_by(writes, &keys, tables)
                            || self.staged_keys.may_have_read(stage, partition, &keys)
                    }
                    (None, Some((stage, StageStep::Commit(chunk_count)))) if writes.changes.is_empty() => reads
                        .as_keys()
                        .is_none_or(|keys| self.staged_keys.may_write((stage, chunk_count), partition, keys)),
                    (None, _) => reads.is_changed_by(writes, &keys, tables),
                }
            })
        })
    }

    /// A detached partition cannot be validated. Writes wait too, because a replica
    /// defers few of them. The wait ends without any other transaction.
    fn must_wait_for_bulk_write(&self, submission: &Submission, tables: &impl TableReader) -> bool {
        let request = &submission.request;
        let writes = if is_staging(request.stage) { &[][..] } else { &request.writes };
        tables.has_detached_partitions()
            && (request.reads.iter().any(|reads| tables.is_detached(reads.partition))
                || writes.iter().any(|writes| tables.is_detached(writes.partition))
                || (tables.is_draining() && is_bulk_write(writes, self.limits.uncut_bytes)))
    }

    fn register_submission(&mut self, submission: &Submission) {
        let (id, request) = (submission.id, &submission.request);
        let protected_reads = match submission.kind {
            SubmissionKind::Commit | SubmissionKind::Reserve => &[][..],
            SubmissionKind::Prepare { .. } => &request.reads,
        };
        match request.stage {
            None => {
                self.staged_keys.record_writes(&request.writes);
                self.pending.insert_transaction(id, protected_reads, &request.writes);
            }
            Some((stage, StageStep::Commit(chunk_count))) => {
                self.staged_keys.record_stage_commit(stage, chunk_count, &request.writes);
                self.pending.insert_transaction(id, protected_reads, &request.writes);
            }
            Some((stage, step)) => {
                if let StageStep::Append(index) = step {
                    self.staged_keys.record_chunk(stage, index, request);
                }
                self.staged_keys.renew_lease(stage, Stages::compute_lease_end(id.deadline));
            }
        }
    }

    /// Records that the batch with the transactions `ids` is committed at `position`.
    pub fn record_commit(&mut self, ids: &[TransactionId], position: LogPosition) {
        for &id in ids {
            if let Some(transaction) = self.transactions.get_mut(&id)
                && transaction.is_prepare
                && transaction.phase == Phase::Appended
            {
                let responders = transaction.responders.drain(..);
                self.responses.extend(responders.map(|responder| (responder, WriteResponse::Prepared(position))));
                self.set_phase(id, Phase::Prepared(position));
            }
        }
    }

    /// Records that the batch with the transactions `ids` is certainly not in the log.
    pub fn record_refusal(&mut self, ids: &[TransactionId], error: SqlError) {
        let response = WriteResponse::Refused(error);
        for &id in ids {
            // A late copy of an aborted prepare may have been queued since.
            if self.transactions.get(&id).is_some_and(|found| found.phase != Phase::Queued) {
                self.finish_transaction(id, &response);
            }
        }
    }

    /// Records the `outcomes` of a cut that has been applied to the tables.
    pub fn record_cut(&mut self, outcomes: &[(TransactionId, Outcome)]) {
        for &(id, outcome) in outcomes {
            self.finish_transaction(id, &to_response(outcome));
        }
        self.unblock_submissions();
    }

    /// Removes the responses that are ready to be sent.
    pub fn drain_responses(&mut self) -> impl Iterator<Item = (Responder, WriteResponse)> {
        self.responses.drain(..)
    }

    /// Returns the size of the submissions that wait to be appended.
    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Ends the term and returns a response for every open request.
    pub fn resign(mut self) -> Vec<(Responder, WriteResponse)> {
        self.responses
            .extend(self.reservations.into_responders().map(|responder| (responder, WriteResponse::NotLeader)));
        for transaction in self.transactions.into_values() {
            let response = match transaction.phase {
                Phase::Queued => WriteResponse::NotLeader,
                _ => WriteResponse::Interrupted,
            };
            let responders = transaction.responders.into_iter();
            self.responses.extend(responders.map(|responder| (responder, response.clone())));
        }
        self.responses
    }

    fn unblock_submissions(&mut self) {
        for submission in self.blocked.drain(..).rev() {
            self.ready.push_front(submission);
        }
    }

    fn set_phase(&mut self, id: TransactionId, phase: Phase) {
        if let Some(transaction) = self.transactions.get_mut(&id) {
            let previous_phase = std::mem::replace(&mut transaction.phase, phase);
            let byte_size = transaction.byte_size;
            self.release_bytes(previous_phase, byte_size);
            if phase == Phase::Appended {
                self.appended_bytes += byte_size;
            }
        }
    }

    fn release_bytes(&mut self, phase: Phase, byte_size: usize) {
        match phase {
            Phase::Queued => self.queued_bytes -= byte_size,
            Phase::Appended => self.appended_bytes -= byte_size,
            // Counting these would let prepares in two logs wait for each other.
            Phase::Prepared(_) | Phase::Aborting => {}
        }
    }

    fn finish_transaction(&mut self, id: TransactionId, response: &WriteResponse) {
        if let Some(transaction) = self.transactions.remove(&id) {
            self.pending.remove_transaction(id);
            // The client then commits the same stage under another identifier.
            let is_retried = matches!(response, WriteResponse::Aborted | WriteResponse::CatalogChanged);
            if let Some(stage) = transaction.stage.filter(|_| !is_retried) {
                self.staged_keys.remove_stage(stage);
            }
            self.release_bytes(transaction.phase, transaction.byte_size);
            let responders = transaction.responders.into_iter();
            self.responses.extend(responders.map(|responder| (responder, response.clone())));
        }
    }
}

fn widen_reads(reads: &PartitionReads) -> PartitionReads {
    PartitionReads { is_whole: true, ..PartitionReads::new(reads.partition) }
}

fn to_response(outcome: Outcome) -> WriteResponse {
    match outcome {
        Outcome::Committed(timestamp) => WriteResponse::Committed(timestamp),
        Outcome::Aborted => WriteResponse::Aborted,
        Outcome::CatalogChanged => WriteResponse::CatalogChanged,
        Outcome::Forgotten => WriteResponse::Forgotten,
    }
}
