//! Progress and admission, which the simulation's safety checks do not cover.

use std::sync::Arc;

use tidemark_expr::{Mfp, ScalarExpr};
use tidemark_protocol::write::{
    CommitRequest, PartitionReads, PartitionWrites, ReservationId, StageId, StageStep, Submission, SubmissionKind,
    UPSERT, WriteResponse,
};
use tidemark_repr::{CollectionId, Datum, Key, LogPosition, PartitionId, Row, SqlState};
use tidemark_timeline::TransactionId;

use super::validation::has_filter_conflict;
use super::{AdmissionLimits, LogState, Record, Sequencer};
use crate::tables::Tables;

const PARTITION: PartitionId = PartitionId::new(CollectionId(1), 0);
const STAGE: StageId = 1;
const DEADLINE: u64 = 1_000;
const PREPARE: SubmissionKind = SubmissionKind::Prepare { is_blind: false };
/// Two small transactions fit in the log's uncut part, and three in the queue.
const LIMITS: AdmissionLimits = AdmissionLimits { batch_bytes: 1 << 20, uncut_bytes: 1_000, queued_bytes: 1_500 };

fn build_id(number: u128) -> TransactionId {
    TransactionId { deadline: DEADLINE, nonce: number }
}

/// A leader whose responders are the numbers of the transactions.
struct Leader {
    state: LogState,
    tables: Tables,
    sequencer: Sequencer<u128>,
    uncut_records: Vec<Record>,
    /// The priority of the next submission.
    reservation: Option<ReservationId>,
}

impl Leader {
    fn new() -> Self {
        let state = LogState::new(10);
        let sequencer = Sequencer::new(LIMITS, &state, &[], LogPosition::default());
        let mut tables = Tables::default();
        tables.ensure_table(PARTITION, &[0]);
        Self { state, tables, sequencer, uncut_records: Vec::new(), reservation: None }
    }

    fn submit(&mut self, number: u128, kind: SubmissionKind, read_key: Option<i64>, written_key: i64) {
        let read_set =
            |key| PartitionReads { keys: vec![Key::pack([Datum::Int(key)])], ..PartitionReads::new(PARTITION) };
        let changes = [(Row::pack([Datum::Int(written_key)]), UPSERT)].into_iter().collect();
        let writes =
            vec![PartitionWrites { partition: PARTITION, key_columns: vec![0], changes, kept_columns: Vec::new() }];
        let request = CommitRequest {
            read_timestamp: 11,
            reservation: self.reservation.take(),
            reads: read_key.map(read_set).into_iter().collect(),
            writes,
            ..CommitRequest::default()
        };
        self.sequencer.submit(
            Submission { id: build_id(number), kind, request: Arc::new(request) },
            number,
            &self.state,
        );
    }

    /// Stages a chunk that reads and writes `key`, as the transaction 1.
    fn stage_chunk(&mut self, key: i64) {
        let (keys, changes) = (vec![Key::pack([Datum::Int(key)])], vec![(Row::pack([Datum::Int(key)]), UPSERT)]);
        self.submit_stage_step(1, SubmissionKind::Commit, StageStep::Append(0), keys, changes);
        assert_eq!(self.append_batch(), [1]);
        self.apply_cut(20);
        self.take_responses();
    }

    fn prepare_stage(&mut self, number: u128) {
        self.submit_stage_step(number, PREPARE, StageStep::Commit(1), Vec::new(), Vec::new());
    }

    fn submit_stage_step(
        &mut self,
        number: u128,
        kind: SubmissionKind,
        step: StageStep,
        keys: Vec<Key>,
        changes: Vec<(Row, i64)>,
    ) {
        let changes = changes.into_iter().collect();
        let request = CommitRequest {
            read_timestamp: 11,
            reads: vec![PartitionReads { keys, ..PartitionReads::new(PARTITION) }],
            writes: vec![PartitionWrites {
                partition: PARTITION,
                key_columns: vec![0],
                changes,
                kept_columns: Vec::new(),
            }],
            stage: Some((STAGE, step)),
            ..CommitRequest::default()
        };
        self.sequencer.submit(
            Submission { id: build_id(number), kind, request: Arc::new(request) },
            number,
            &self.state,
        );
    }

    /// Returns the numbers of the appended transactions.
    fn append_batch(&mut self) -> Vec<u128> {
        let records = self.sequencer.take_batch(&self.state, &self.tables);
        self.uncut_records.extend(records.clone());
        records.iter().map(|record| record.id.nonce).collect()
    }

    fn apply_cut(&mut self, timestamp: u64) {
        let effects = self.state.apply_cut(timestamp, None, std::mem::take(&mut self.uncut_records), [], 0).unwrap();
        self.sequencer.record_cut(&effects.outcomes);
    }

    fn start_new_term(&mut self) {
        self.sequencer = Sequencer::new(LIMITS, &self.state, &self.uncut_records, LogPosition::default());
    }

    fn take_responses(&mut self) -> Vec<(u128, WriteResponse)> {
        self.sequencer.drain_responses().collect()
    }
}

#[test]
fn a_blind_write_waits_for_a_protected_read_and_later_readers_conflict_with_it() {
    let mut leader = Leader::new();
    leader.submit(1, PREPARE, Some(7), 8);
    assert_eq!(leader.append_batch(), [1]);
    leader.start_new_term();
    leader.submit(2, SubmissionKind::Commit, None, 7);
    leader.submit(3, SubmissionKind::Commit, None, 9);
    leader.submit(4, PREPARE, Some(7), 10);
    assert_eq!(leader.append_batch(), [3]);
    assert_eq!(leader.take_responses(), [(4, WriteResponse::Conflict)]);
    leader.apply_cut(DEADLINE);
    assert_eq!(leader.append_batch(), []);
    leader.apply_cut(DEADLINE + 2);
    leader.append_batch();
    assert_eq!(leader.take_responses(), [(3, WriteResponse::Committed(DEADLINE)), (2, WriteResponse::Aborted)]);
}

#[test]
fn a_write_with_reads_waits_for_a_protected_read_unless_that_can_deadlock() {
    let build_priority = |created_at| Some(ReservationId { created_at, nonce: 0 });
    for (kind, priority, may_wait) in [
        (SubmissionKind::Commit, None, true),
        (PREPARE, build_priority(4), true),
        (PREPARE, build_priority(6), false),
        (PREPARE, None, false),
    ] {
        let mut leader = Leader { reservation: build_priority(5), ..Leader::new() };
        leader.submit(1, PREPARE, Some(7), 8);
        leader.append_batch();
        leader.sequencer.record_commit(&[build_id(1)], LogPosition::default());
        leader.take_responses();
        leader.reservation = priority;
        leader.submit(2, kind, Some(7), 7);
        leader.submit(3, PREPARE, Some(7), 9);
        assert_eq!(leader.append_batch().is_empty(), may_wait);
        assert_eq!(leader.take_responses(), [(if may_wait { 3 } else { 2 }, WriteResponse::Conflict)]);
        leader.sequencer.abort_prepare(build_id(1), 1);
        assert_eq!(leader.append_batch().contains(&2), may_wait);
    }
}

#[test]
fn a_write_that_has_waited_is_validated_again() {
    let mut leader = Leader::new();
    leader.submit(1, PREPARE, Some(7), 8);
    leader.append_batch();
    leader.start_new_term();
    leader.submit(2, SubmissionKind::Commit, Some(6), 7);
    leader.submit(3, SubmissionKind::Commit, None, 6);
    assert_eq!((leader.append_batch(), leader.take_responses()), (vec![3], Vec::new()));
    leader.sequencer.abort_prepare(build_id(1), 1);
    assert_eq!((leader.append_batch(), leader.take_responses()), (vec![1], vec![(2, WriteResponse::Conflict)]));
}

#[test]
fn an_aborted_prepare_does_not_block_writes_under_a_later_leader() {
    for is_abort_cut in [false, true] {
        let mut leader = Leader::new();
        leader.submit(1, PREPARE, Some(7), 8);
        leader.append_batch();
        leader.apply_cut(20);
        leader.sequencer.abort_prepare(build_id(1), 1);
        leader.append_batch();
        assert_eq!(leader.take_responses(), []);
        if is_abort_cut {
            leader.apply_cut(30);
            assert_eq!(leader.take_responses(), [(1, WriteResponse::Aborted), (1, WriteResponse::Aborted)]);
        }
        leader.start_new_term();
        leader.submit(2, SubmissionKind::Commit, Some(8), 7);
        assert_eq!(leader.append_batch(), [2]);
    }
}

#[test]
fn a_prepare_that_its_abort_has_overtaken_does_not_conflict_with_the_next_attempt() {
    let mut leader = Leader::new();
    leader.sequencer.abort_prepare(build_id(1), 1);
    leader.submit(1, PREPARE, Some(7), 7);
    leader.submit(2, PREPARE, Some(7), 7);
    assert_eq!(leader.append_batch(), [2]);
    assert_eq!(leader.take_responses(), [(1, WriteResponse::Aborted), (1, WriteResponse::Aborted)]);
}

#[test]
fn overload_delays_writers_first_and_then_refuses_them() {
    let mut leader = Leader::new();
    for number in 1..=6 {
        leader.submit(number, SubmissionKind::Commit, None, 0);
        assert_eq!(leader.append_batch().is_empty(), number > 2);
    }
    let responses = leader.take_responses();
    let [(6, WriteResponse::Refused(error))] = &responses[..] else { panic!("{responses:?}") };
    assert_eq!(error.state, SqlState::INSUFFICIENT_RESOURCES);
    leader.apply_cut(20);
    assert_eq!(leader.append_batch(), [3, 4]);
}

#[test]
fn an_upsert_conflicts_with_a_filter_on_a_column_that_it_keeps() {
    let changes = [(Row::pack([1, 0, 0].map(Datum::Int)), UPSERT)].into_iter().collect();
    let writes = PartitionWrites { partition: PARTITION, key_columns: vec![0], changes, kept_columns: vec![2] };
    let has_conflict = |column| {
        let predicate = ScalarExpr::new_equality(ScalarExpr::Column(column), ScalarExpr::new_literal(Datum::Int(5)));
        let filters = super::filter_index::FilterIndex::new(&[Mfp::new(3).filter([predicate]).project([])]);
        has_filter_conflict(&filters, &writes, &Leader::new().tables)
    };
    assert_eq!([1, 2].map(has_conflict), [false, true]);
}

#[test]
fn a_row_from_before_an_added_column_conflicts_only_with_filters_that_it_may_pass() {
    let changes = [(Row::pack([1, 4].map(Datum::Int)), UPSERT)].into_iter().collect();
    let writes = PartitionWrites { partition: PARTITION, key_columns: vec![0], changes, kept_columns: Vec::new() };
    let has_conflict = |(column, value)| {
        let predicate =
            ScalarExpr::new_equality(ScalarExpr::Column(column), ScalarExpr::new_literal(Datum::Int(value)));
        let filters = super::filter_index::FilterIndex::new(&[Mfp::new(3).filter([predicate]).project([])]);
        has_filter_conflict(&filters, &writes, &Leader::new().tables)
    };
    assert_eq!([(1, 5), (1, 4), (2, 5)].map(has_conflict), [false, true, true]);
}

#[test]
fn a_reservation_waits_for_pending_writes_and_delays_later_ones_until_its_deadline() {
    let mut leader = Leader::new();
    leader.submit(1, SubmissionKind::Commit, None, 7);
    assert_eq!(leader.append_batch(), [1]);
    let request = CommitRequest {
        reservation: Some(tidemark_protocol::write::ReservationId { created_at: 10, nonce: 0 }),
        reads: vec![PartitionReads { keys: vec![Key::pack([Datum::Int(7)])], ..PartitionReads::new(PARTITION) }],
        ..CommitRequest::default()
    };
    let id = TransactionId { deadline: 30, nonce: 2 };
    leader.sequencer.submit(
        Submission { id, kind: SubmissionKind::Reserve, request: Arc::new(request) },
        2,
        &leader.state,
    );
    leader.submit(3, SubmissionKind::Commit, None, 7);
    leader.submit(4, PREPARE, None, 7);
    leader.submit(5, SubmissionKind::Commit, None, 8);
    assert_eq!(leader.append_batch(), [5]);
    assert_eq!(leader.take_responses(), [(4, WriteResponse::Aborted)]);
    leader.apply_cut(20);
    assert_eq!(leader.append_batch(), []);
    assert_eq!(leader.take_responses().pop(), Some((2, WriteResponse::Reserved(20))));
    leader.apply_cut(40);
    assert_eq!(leader.append_batch(), [3]);
}

#[test]
fn a_stage_conflicts_only_with_a_prepare_that_has_read_its_keys() {
    for (read_key, expected) in [(8, &[2, 3][..]), (7, &[2])] {
        let mut leader = Leader::new();
        leader.sequencer = Sequencer::new(
            AdmissionLimits { uncut_bytes: 1 << 20, ..LIMITS },
            &leader.state,
            &[],
            LogPosition::default(),
        );
        leader.stage_chunk(7);
        leader.submit(2, PREPARE, Some(read_key), 9);
        leader.prepare_stage(3);
        assert_eq!(leader.append_batch(), expected, "read key {read_key}");
    }
}

#[test]
fn a_prepared_stage_protects_only_its_keys_until_the_term_ends() {
    for (written_key, has_new_term, expected) in [(8, false, &[3][..]), (7, false, &[]), (8, true, &[])] {
        let mut leader = Leader::new();
        leader.stage_chunk(7);
        leader.prepare_stage(2);
        assert_eq!(leader.append_batch(), [2]);
        if has_new_term {
            leader.start_new_term();
        }
        leader.submit(3, PREPARE, None, written_key);
        assert_eq!(leader.append_batch(), expected, "written key {written_key}, new term: {has_new_term}");
    }
}
