//! A seeded simulation of the real sequencer, cut application, tables and checkpoints.
//!
//! Raft, the coordinator, the network and the clients are models. Messages are lost, duplicated and
//! reordered; leaders change and lose their uncommitted entries; transactions are staged; replicas lag, detach bulk writes,
//! compact and restart from checkpoints; the clock jumps. A serial reference checks that
//!
//! - every committed transaction reads at its commit what it read at its read timestamp;
//! - no transaction is applied twice, and every response is true;
//! - every replica's table equals the reference after every cut.

mod model;

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_protocol::write::{
    CommitRequest, PartitionReads, StageStep, Submission, SubmissionKind, WriteOperation, WriteResponse,
};
use tidemark_repr::{LogPosition, Timestamp};
use tidemark_store::{Retention, Selection};
use tidemark_timeline::{TransactionId, get_closed_timestamp};

use self::model::{Database, LOG_COUNT, Program, get_partition, pack_row};
use super::{AdmissionLimits, BatchDecoder, LogState, Record, Sequencer, encode_batch};
use crate::checkpoint::{CheckpointHeader, CheckpointReader, PinnedCheckpoint, UnboundedLoader};
use crate::tables::{BulkWrite, Tables, UnboundedWriter};

const STEP_COUNT: usize = 6_000;
const LIFETIME_MS: u64 = 150;
const LIMITS: AdmissionLimits = AdmissionLimits { batch_bytes: 1_500, uncut_bytes: 4_000, queued_bytes: 3_000 };

/// The transaction and the term of a request.
type Responder = (TransactionId, u64);

enum Message {
    Request(usize, WriteOperation),
    Response(usize, Responder, WriteResponse),
    Decision(TransactionId),
}

struct SimulatedCut {
    timestamp: Timestamp,
    /// The number of entries of each log that this and earlier cuts cover.
    entry_counts: [usize; LOG_COUNT],
    commits: Vec<TransactionId>,
    database: Database,
}

#[derive(Default)]
struct Replica {
    state: LogState,
    tables: Tables,
    applied_cut_count: usize,
    bulk_write: Option<BulkWrite>,
}

impl Replica {
    fn finish_bulk_write(&mut self) {
        if let Some(bulk_write) = self.bulk_write.take() {
            let applied = bulk_write.apply_writes(&mut UnboundedWriter).unwrap();
            self.tables.attach_partitions(applied, &mut UnboundedWriter).unwrap();
            self.tables.advance_upper(self.tables.get_upper());
        }
    }
}

#[derive(Default)]
struct Log {
    /// One element per batch, with its fragments.
    entries: Vec<Vec<bytes::Bytes>>,
    committed_count: usize,
    term: u64,
    replicas: [Replica; 2],
    /// The index of the leading replica, and its sequencer.
    leader: Option<(usize, Sequencer<Responder>)>,
}

impl Log {
    fn read_records(&self, range: std::ops::Range<usize>) -> Vec<Record> {
        let mut decoder = BatchDecoder::default();
        self.entries[range].iter().flatten().flat_map(|payload| decoder.decode_entry(payload).unwrap()).collect()
    }
}

fn get_position(entry_count: usize) -> LogPosition {
    LogPosition { index: entry_count as u64 - 1, ..LogPosition::default() }
}

struct Client {
    program: Program,
    is_staged: bool,
    /// The parts that have no final response.
    open_parts: BTreeMap<usize, Submission>,
    logs: Vec<usize>,
    /// The terms of the copies that have no response.
    unanswered_terms: Vec<u64>,
}

#[derive(Debug, Default)]
struct Statistics {
    validated_commit_count: usize,
    cross_log_commit_count: usize,
    conflict_count: usize,
    expiry_count: usize,
    staged_commit_count: usize,
}

struct Simulation {
    random: StdRng,
    /// Whether clients send their read sets. Without them the checks must fail.
    sends_reads: bool,
    logs: [Log; LOG_COUNT],
    cuts: Vec<SimulatedCut>,
    decisions: Vec<TransactionId>,
    network: Vec<Message>,
    clients: BTreeMap<TransactionId, Client>,
    /// The transactions that wait for their chunks, with the identifiers of those.
    staging: Vec<(Vec<TransactionId>, Program, BTreeMap<usize, CommitRequest>)>,
    commit_timestamps: BTreeMap<TransactionId, Timestamp>,
    /// The transactions whose client was told that they did not happen.
    rejected: Vec<TransactionId>,
    statistics: Statistics,
}

impl Simulation {
    fn run(seed: u64, sends_reads: bool) -> Result<Statistics, String> {
        let first_cut =
            SimulatedCut { timestamp: 10, entry_counts: [0; LOG_COUNT], commits: vec![], database: Default::default() };
        let mut simulation = Self {
            random: StdRng::seed_from_u64(seed),
            sends_reads,
            logs: Default::default(),
            cuts: vec![first_cut],
            decisions: Vec::new(),
            network: Vec::new(),
            clients: BTreeMap::new(),
            staging: Vec::new(),
            commit_timestamps: BTreeMap::new(),
            rejected: Vec::new(),
            statistics: Statistics::default(),
        };
        (0..LOG_COUNT).for_each(|log| simulation.change_leader(log));
        for step in 0..STEP_COUNT {
            simulation.take_step().map_err(|violation| format!("seed {seed}, step {step}: {violation}"))?;
        }
        match simulation.rejected.iter().find(|id| simulation.commit_timestamps.contains_key(id)) {
            Some(id) => Err(format!("seed {seed}: {id:?} committed although it was reported as rejected")),
            None => Ok(simulation.statistics),
        }
    }

    fn take_step(&mut self) -> Result<(), String> {
        let log = self.random.random_range(0..LOG_COUNT);
        let replica = self.random.random_range(0..2);
        match self.random.random_range(0..1000) {
            0..50 => self.start_transaction(),
            50..70 => self.commit_complete_stages(),
            70..110 => self.resend_submission(),
            110..410 => self.deliver_message()?,
            410..560 => self.append_batch(log),
            560..700 => self.commit_entry(log),
            700..730 => self.commit_cut()?,
            730..980 => self.apply_cut(log, replica)?,
            980..986 => self.change_leader(log),
            986..990 => self.restart_replica(log, replica),
            _ => self.compact_replica(log, replica),
        }
        if let Some((_, sequencer)) = &mut self.logs[log].leader {
            let responses = sequencer.drain_responses();
            self.network.extend(responses.map(|(responder, response)| Message::Response(log, responder, response)));
        }
        Ok(())
    }

    fn start_transaction(&mut self) {
        let read_cut = &self.cuts[self.cuts.len().saturating_sub(self.random.random_range(1..4))];
        let program = Program::generate(&mut self.random, get_closed_timestamp(read_cut.timestamp));
        let (start, mut requests) = (read_cut.timestamp, program.build_requests());
        if self.random.random_bool(0.85) {
            self.submit_requests(program, requests, start);
            return;
        }
        let (stage, mut chunk_ids) = (self.random.random(), Vec::new());
        for (&log, request) in &mut requests {
            let take_keys = |reads: &mut PartitionReads| PartitionReads {
                keys: std::mem::take(&mut reads.keys),
                ..PartitionReads::new(reads.partition)
            };
            let reads = request.reads.iter_mut().map(take_keys).collect();
            let chunk = CommitRequest { reads, stage: Some((stage, StageStep::Append(0))), ..request.clone() };
            request.writes.iter_mut().for_each(|writes| writes.changes = Default::default());
            request.stage = Some((stage, StageStep::Commit(1)));
            let empty_program = Program { reads: Vec::new(), writes: Vec::new(), ..program };
            chunk_ids.push(self.submit_requests(empty_program, [(log, chunk)].into(), start));
        }
        self.staging.push((chunk_ids, program, requests));
    }

    fn commit_complete_stages(&mut self) {
        let is_complete = |ids: &[TransactionId]| ids.iter().all(|id| self.commit_timestamps.contains_key(id));
        for (_, program, requests) in Vec::from_iter(self.staging.extract_if(.., |(ids, ..)| is_complete(ids))) {
            self.submit_requests(program, requests, self.cuts.last().unwrap().timestamp);
        }
    }

    fn submit_requests(
        &mut self,
        program: Program,
        requests: BTreeMap<usize, CommitRequest>,
        start: Timestamp,
    ) -> TransactionId {
        let id = TransactionId { deadline: start + LIFETIME_MS, nonce: self.random.random() };
        let is_staged = requests.values().any(|request| request.stage.is_some());
        let is_blind = program.reads.is_empty();
        let kind = if requests.len() == 1 { SubmissionKind::Commit } else { SubmissionKind::Prepare { is_blind } };
        let logs: Vec<usize> = requests.keys().copied().collect();
        let parts = requests.into_iter().map(|(log, mut request)| {
            request.reads.retain(|_| self.sends_reads);
            (log, Submission { id, kind, request: Arc::new(request) })
        });
        self.clients
            .insert(id, Client { program, is_staged, open_parts: parts.collect(), logs, unanswered_terms: Vec::new() });
        self.send_open_parts(id);
        id
    }

    /// Sends again whether or not earlier copies are still under way.
    fn resend_submission(&mut self) {
        let open = self.clients.iter().filter(|(_, client)| !client.open_parts.is_empty());
        let ids: Vec<TransactionId> = open.map(|(&id, _)| id).collect();
        if !ids.is_empty() {
            let id = ids[self.random.random_range(0..ids.len())];
            self.send_open_parts(id);
        }
    }

    fn send_open_parts(&mut self, id: TransactionId) {
        let client = self.clients.get_mut(&id).unwrap();
        for (&log, submission) in &client.open_parts {
            let term = self.logs[log].term;
            client.unanswered_terms.push(term);
            self.network.push(Message::Request(log, WriteOperation::Submit { term, submission: submission.clone() }));
        }
    }

    fn deliver_message(&mut self) -> Result<(), String> {
        if self.network.is_empty() {
            return Ok(());
        }
        let message = self.network.swap_remove(self.random.random_range(0..self.network.len()));
        match message {
            _ if self.random.random_bool(0.03) => {}
            Message::Request(log, operation) => self.handle_request(log, operation),
            Message::Response(log, responder, response) => self.handle_response(log, responder, response)?,
            Message::Decision(id) => self.decisions.push(id),
        }
        Ok(())
    }

    fn handle_request(&mut self, log: usize, operation: WriteOperation) {
        let Log { leader, replicas, term: current_term, .. } = &mut self.logs[log];
        let (replica, sequencer) = leader.as_mut().unwrap();
        match operation {
            WriteOperation::Submit { term, submission } if term == *current_term => {
                let responder = (submission.id, term);
                sequencer.submit(submission, responder, &replicas[*replica].state);
            }
            WriteOperation::Abort(id) => sequencer.abort_prepare(id, (id, *current_term)),
            _ => {}
        }
    }

    fn handle_response(&mut self, log: usize, (id, term): Responder, response: WriteResponse) -> Result<(), String> {
        let client = self.clients.get_mut(&id).unwrap();
        if !client.open_parts.contains_key(&log) || response == WriteResponse::Interrupted {
            return Ok(());
        }
        if let Some(index) = client.unanswered_terms.iter().position(|&unanswered| unanswered == term) {
            client.unanswered_terms.remove(index);
        }
        let is_final = match response {
            WriteResponse::NotLeader => return Ok(()),
            WriteResponse::Committed(timestamp) => {
                client.open_parts.clear();
                let is_true = self.commit_timestamps.get(&id) == Some(&timestamp);
                return is_true.then_some(()).ok_or(format!("{id:?} did not commit at {timestamp}"));
            }
            WriteResponse::Prepared(position) => {
                client.open_parts.remove(&log);
                self.network.extend(client.open_parts.is_empty().then_some(Message::Decision(id)));
                let records =
                    self.logs[log].read_records(0..self.logs[log].committed_count.min(position.index as usize + 1));
                let is_true = records.iter().any(|record| record.id == id);
                return is_true.then_some(()).ok_or(format!("{id:?} is not prepared at {position:?}"));
            }
            WriteResponse::Aborted => true,
            WriteResponse::Forgotten => false,
            _ => client.unanswered_terms.iter().all(|&unanswered| unanswered < term),
        };
        self.statistics.conflict_count += usize::from(response == WriteResponse::Conflict);
        self.statistics.expiry_count += usize::from(response == WriteResponse::Aborted);
        self.rejected.extend(is_final.then_some(id));
        client.open_parts.clear();
        if client.logs.len() > 1 {
            self.network.extend(client.logs.iter().map(|&log| Message::Request(log, WriteOperation::Abort(id))));
        }
        Ok(())
    }

    fn append_batch(&mut self, log: usize) {
        let Log { leader, replicas, entries, .. } = &mut self.logs[log];
        let (replica, sequencer) = leader.as_mut().unwrap();
        let records = sequencer.take_batch(&replicas[*replica].state, &replicas[*replica].tables);
        if self.random.random_bool(0.02) {
            let ids: Vec<_> = records.iter().map(|record| record.id).collect();
            sequencer.record_refusal(&ids, tidemark_repr::SqlError::internal("simulated append failure"));
        } else if !records.is_empty() {
            entries.push(encode_batch(&records, 1, 64).unwrap());
        }
    }

    fn commit_entry(&mut self, log: usize) {
        let log = &mut self.logs[log];
        if log.committed_count < log.entries.len() {
            log.committed_count += 1;
            let records = log.read_records(log.committed_count - 1..log.committed_count);
            let ids: Vec<_> = records.iter().map(|record| record.id).collect();
            log.leader.as_mut().unwrap().1.record_commit(&ids, get_position(log.committed_count));
        }
    }

    fn change_leader(&mut self, index: usize) {
        let log = &mut self.logs[index];
        if let Some((_, sequencer)) = log.leader.take().filter(|_| self.random.random_bool(0.5)) {
            let responses = sequencer.resign().into_iter();
            self.network.extend(responses.map(|(responder, response)| Message::Response(index, responder, response)));
        }
        log.entries.truncate(self.random.random_range(log.committed_count..=log.entries.len()));
        log.entries.push(encode_batch(&[], 0, 64).unwrap());
        log.committed_count = log.entries.len();
        log.term += 1;
        let replica = self.random.random_range(0..2);
        let state = &log.replicas[replica].state;
        let uncut_records = log.read_records(state.get_next_index() as usize..log.entries.len());
        log.leader = Some((replica, Sequencer::new(LIMITS, state, &uncut_records, get_position(log.entries.len()))));
    }

    /// Makes a cut, and executes its transactions serially on the reference.
    fn commit_cut(&mut self) -> Result<(), String> {
        let previous = self.cuts.last().unwrap();
        let timestamp = previous.timestamp + if self.random.random_bool(0.01) { 20_000 } else { 10 };
        let mut commits = std::mem::take(&mut self.decisions);
        commits.retain(|id| timestamp <= id.deadline);
        let (mut entry_counts, mut database) = (previous.entry_counts, previous.database.clone());
        let mut serial_order = Vec::new();
        for (index, log) in self.logs.iter().enumerate() {
            let has_prepare = commits.iter().any(|id| self.clients[id].logs.contains(&index));
            let least_count = if has_prepare { log.committed_count } else { entry_counts[index] };
            entry_counts[index] = self.random.random_range(least_count..=log.committed_count);
            let records = log.read_records(previous.entry_counts[index]..entry_counts[index]).into_iter();
            let ids = records.map(|record| record.id);
            serial_order.extend(ids.filter(|id| self.clients[id].logs.len() == 1 && timestamp <= id.deadline));
        }
        for &id in serial_order.iter().chain(&commits) {
            self.execute_transaction(id, timestamp, &mut database)?;
        }
        self.cuts.push(SimulatedCut { timestamp, entry_counts, commits, database });
        Ok(())
    }

    fn execute_transaction(
        &mut self,
        id: TransactionId,
        timestamp: Timestamp,
        database: &mut Database,
    ) -> Result<(), String> {
        let Client { program, logs, is_staged, .. } = &self.clients[&id];
        if self.commit_timestamps.insert(id, timestamp).is_some() {
            return Err(format!("{id:?} is in the log twice"));
        }
        let read_cut = self.cuts.iter().rfind(|cut| cut.timestamp <= program.read_timestamp).unwrap();
        if program.evaluate_reads(&read_cut.database) != program.evaluate_reads(database) {
            return Err(format!("{program:?} is not serializable at {timestamp}"));
        }
        program.apply_writes(database);
        self.statistics.validated_commit_count += usize::from(!program.reads.is_empty());
        self.statistics.staged_commit_count += usize::from(*is_staged && !program.reads.is_empty());
        self.statistics.cross_log_commit_count += usize::from(logs.len() > 1);
        Ok(())
    }

    fn apply_cut(&mut self, index: usize, replica_index: usize) -> Result<(), String> {
        let log = &mut self.logs[index];
        let is_bulk_write_complete = self.random.random_bool(0.2);
        if is_bulk_write_complete {
            log.replicas[replica_index].finish_bulk_write();
        }
        let Some(cut) = self.cuts.get(log.replicas[replica_index].applied_cut_count) else {
            return Ok(());
        };
        let entry_count = cut.entry_counts[index];
        let records = log.read_records(log.replicas[replica_index].state.get_next_index() as usize..entry_count);
        let Replica { state, tables, applied_cut_count, bulk_write } = &mut log.replicas[replica_index];
        let head = (entry_count > 0).then(|| get_position(entry_count));
        let commits = cut.commits.iter().copied().filter(|id| self.clients[id].logs.contains(&index));
        let effects = state.apply_cut(cut.timestamp, head, records, commits, 0).map_err(|error| error.to_string())?;
        let store = tables.ensure_table(get_partition(index), &[0]).store.clone();
        let is_bulk = self.random.random_bool(0.1);
        if is_bulk && bulk_write.is_none() {
            *bulk_write = Some(tables.detach_partitions(cut.timestamp, effects.writes));
        } else {
            for (partition, writes) in effects.writes {
                tables.apply_writes(partition, cut.timestamp, writes, &mut UnboundedWriter).unwrap();
            }
        }
        tables.advance_upper(state.get_upper());
        *applied_cut_count += 1;
        if let Some((_, sequencer)) = log.leader.as_mut().filter(|(leader, _)| *leader == replica_index) {
            sequencer.record_cut(&effects.outcomes);
        }
        assert!(bulk_write.is_some() || store.get_upper() == state.get_upper());
        let complete_cuts = self.cuts[..*applied_cut_count].iter().filter(|cut| cut.timestamp < store.get_upper());
        let retained_cuts = complete_cuts.rev().take(3);
        for cut in retained_cuts.filter(|cut| get_closed_timestamp(cut.timestamp) >= store.get_since()) {
            let mut rows = Vec::new();
            store.read(get_closed_timestamp(cut.timestamp), &Selection::All, |row, _| rows.push(row.to_row())).unwrap();
            rows.sort_by_key(|row| tidemark_repr::Key::from_columns(row, &[0]));
            if !rows.iter().cloned().eq(cut.database[index].iter().map(|(&key, &value)| pack_row(key, value))) {
                return Err(format!("log {index} has {rows:?} at {}, not {:?}", cut.timestamp, cut.database[index]));
            }
        }
        Ok(())
    }

    fn restart_replica(&mut self, log: usize, replica_index: usize) {
        let replica = &mut self.logs[log].replicas[replica_index];
        replica.finish_bulk_write();
        let header = CheckpointHeader { metadata_version: 0, state: replica.state.clone() };
        let mut file = Vec::new();
        PinnedCheckpoint::new(header, &replica.tables)
            .unwrap()
            .write_to(&mut file, &Default::default(), u64::MAX)
            .unwrap();
        let (header, tables) =
            CheckpointReader::open(file.as_slice()).unwrap().load_tables(&mut UnboundedLoader).unwrap();
        (replica.state, replica.tables) = (header.state, tables);
        self.change_leader(log);
    }

    /// Compacts everything but one held snapshot, so validation runs without the changelog.
    fn compact_replica(&mut self, log: usize, replica: usize) {
        let tables = &self.logs[log].replicas[replica].tables;
        let snapshots =
            self.cuts.iter().rev().nth(1).map(|cut| get_closed_timestamp(cut.timestamp)).into_iter().collect();
        let retention = Retention { since: tables.get_upper(), index_since: tables.get_upper(), snapshots };
        tables.iter().for_each(|(_, table)| table.store.compact(&retention));
    }
}

/// `TIDEMARK_SIMULATION_SEEDS` selects a longer run.
#[test]
fn transactions_are_serializable_and_applied_once_under_faults() {
    let seed_count = std::env::var("TIDEMARK_SIMULATION_SEEDS").map_or(100, |count| count.parse().unwrap());
    let mut total = Statistics::default();
    for seed in 0..seed_count {
        let statistics = Simulation::run(seed, true).unwrap();
        total.validated_commit_count += statistics.validated_commit_count;
        total.cross_log_commit_count += statistics.cross_log_commit_count;
        total.conflict_count += statistics.conflict_count;
        total.staged_commit_count += statistics.staged_commit_count;
        total.expiry_count += statistics.expiry_count;
    }
    println!("{total:?}");
    assert!(2 * total.staged_commit_count as u64 >= seed_count, "too few stages with reads have committed: {total:?}");
    let counts = [total.validated_commit_count, total.cross_log_commit_count, total.conflict_count, total.expiry_count];
    assert!(counts.iter().all(|&count| count as u64 >= 5 * seed_count), "too little was exercised: {total:?}");
}

#[test]
fn the_reference_detects_unvalidated_reads() {
    let violation = Simulation::run(0, false).unwrap_err();
    assert!(violation.contains("is not serializable"), "{violation}");
}
