//! The messages that carry rows.

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use smallvec::smallvec;
use tidemark_expr::{AggregateExpr, AggregateKind, ColumnOrder, Mfp, ScalarExpr};
use tidemark_protocol::memory_grant::{GrantRequest, WriteBytes};
use tidemark_protocol::paging::*;
use tidemark_protocol::peek::*;
use tidemark_protocol::replica::*;
use tidemark_protocol::stream::*;
use tidemark_protocol::write::*;
use tidemark_repr::memory::{MemoryKind, MemoryUsage};
use tidemark_repr::{Datum, Key, LogId, UpdateBatch};
use tidemark_store::{KeyRange, ScanOrder, Selection};
use tidemark_timeline::Versions;

use crate::{Encodings, NODE, PARTITION, POSITION, TRANSACTION, build_error, build_rows};

fn build_key() -> Key {
    Key::pack([Datum::Int(7), Datum::from("key")])
}

fn build_mfp() -> Mfp {
    let predicate = ScalarExpr::new_equality(ScalarExpr::Column(1), ScalarExpr::new_literal(Datum::Int(7)));
    Mfp::new(3).map([ScalarExpr::new_is_null(ScalarExpr::Column(2))]).filter([predicate]).project([3, 0])
}

fn list_peeks() -> Vec<Peek> {
    let range = KeyRange {
        columns: smallvec![2],
        lower: Bound::Included(build_key()),
        upper: Bound::Unbounded,
        order: ScanOrder::Descending,
    };
    let count = AggregateExpr {
        function: AggregateKind::Count.into(),
        arguments: vec![ScalarExpr::Column(0)],
        is_distinct: true,
        filter: None,
    };
    let parts = [
        (Selection::Keys { columns: smallvec![2], keys: smallvec![build_key()] }, Reduction::None),
        (Selection::Range(Box::new(range)), Reduction::Limit(5)),
        (Selection::All, Reduction::TopK { order: vec![ColumnOrder::new_ascending(1)], limit: 5 }),
        (Selection::All, Reduction::Aggregate { group_key: vec![ScalarExpr::Column(1)], aggregates: vec![count] }),
    ];
    let build_peek = |(selection, reduction)| {
        let plan = Some(Arc::new(PeekPlan { mfp: build_mfp(), reduction }));
        Peek { partition: PARTITION, unchanged_since: Some(2), selection, plan, max_bytes: 3, max_state_bytes: Some(4) }
    };
    parts.map(build_peek).into()
}

#[test]
fn paging_messages_keep_their_bytes() {
    let open = PageRequest::Open { id: 1, timestamp: 9, peek: list_peeks().remove(0), page_bytes: 5 };
    let mut encodings = Encodings::default();
    encodings
        .add_messages("PageRequest", [open, PageRequest::Next { id: 1, page_bytes: 6 }, PageRequest::Close { id: 2 }]);
    encodings
        .add_messages("PageResponse", [PageResponse { id: 2, outcome: Outcome::Rows(build_rows()), is_last: true }]);
    encodings.assert_pinned("paging");
}

#[test]
fn peek_messages_keep_their_bytes() {
    let reads = [ReadMode::Wait, ReadMode::Try, ReadMode::Prefetch].map(|mode| {
        let indexes = if mode == ReadMode::Wait { smallvec![1, 2, 3] } else { smallvec![0] };
        let peeks = PeekList::Selected { peeks: Arc::new(list_peeks()), indexes, copies: Vec::new() };
        PeekRequest::Read { id: 1, node: NODE, timestamp: 9, mode, peeks }
    });
    let mut versions = Versions::new(5);
    versions.push_result(build_rows(), 8);
    let outcomes = [
        Outcome::Rows(build_rows()),
        Outcome::Versions(versions),
        Outcome::Failed(build_error()),
        Outcome::Refused(Refusal::Unavailable),
        Outcome::Refused(Refusal::Compacted { since: 2 }),
        Outcome::Refused(Refusal::Failed(build_error())),
        Outcome::Running,
    ];
    let status = PartitionStatus {
        partition: PARTITION,
        node: NODE,
        since: 1,
        upper: 2,
        row_count: 3,
        live_bytes: 4,
        history_bytes: 5,
        change_bytes_per_second: 6,
    };
    let mut encodings = Encodings::default();
    encodings.add_messages("PeekRequest", reads);
    encodings.add_messages("PeekRequest", [PeekRequest::Cancel { id: 2 }]);
    encodings
        .add_messages("PeekResponse", outcomes.map(|outcome| PeekResponse { id: 9, outcomes: vec![(8, outcome)] }));
    encodings.add_messages("PartitionStatus", [status]);
    let build_usage = |kind| MemoryUsage { kind, collection: Some(PARTITION.collection), byte_count: 9 };
    encodings.add_messages("MemoryUsage", MemoryKind::ALL.map(build_usage));
    encodings.assert_pinned("peek");
}

#[test]
fn stream_messages_keep_their_bytes() {
    let starts = [StreamStart::Snapshot { as_of: 5 }, StreamStart::Errors { as_of: 5 }, StreamStart::After { time: 5 }];
    let opens = starts.map(|start| {
        let source = StreamSource { partition: PARTITION, mfp: Some(Arc::new(build_mfp())) };
        StreamRequest::Open {
            id: 1,
            source,
            start,
            credit_bytes: 2,
            max_message_bytes: 3,
            is_serving: true,
            accepts_earlier_results: false,
        }
    });
    let requests = [
        StreamRequest::AllowDelay { delay: Duration::from_millis(2) },
        StreamRequest::Grant { id: 1, credit_bytes: 2 },
        StreamRequest::Close { id: 1 },
        StreamRequest::Promote { id: 1 },
    ];
    let batch = UpdateBatch { timestamp: 5, rows: build_rows(), errors: vec![(build_error(), 1)] };
    let build_group = || StreamGroup { ids: smallvec![1, 2], batches: smallvec![batch.clone()] };
    let responses = [
        StreamResponse::SnapshotChunk { id: 1, batch: batch.clone() },
        StreamResponse::Advance { lower: 4, upper: 7, groups: smallvec![build_group()] },
        StreamResponse::Refused { id: 1, refusal: Refusal::Unavailable },
        StreamResponse::Chunk { group: build_group(), remaining_bytes: 3 },
        StreamResponse::JoinIdleSet { id: 1, set_id: 2, lower: 4, upper: 7 },
        StreamResponse::AdvanceIdleSet { set_id: 2, upper: 7 },
        StreamResponse::LeaveIdleSet { id: 1, upper: 7 },
    ];
    let mut encodings = Encodings::default();
    encodings.add_messages("StreamRequest", opens.into_iter().chain(requests));
    encodings.add_messages("StreamResponse", responses);
    encodings.add_messages("AdmissionRequest", [AdmissionRequest::Prepare(vec![PARTITION]), AdmissionRequest::Acquire]);
    encodings.add_messages::<AdmissionResponse>("AdmissionResponse", [Ok(5), Err(Refusal::Unavailable)]);
    encodings.assert_pinned("stream");
}

#[test]
fn write_messages_keep_their_bytes() {
    let reads = vec![PartitionReads {
        indexes: vec![vec![1]],
        partition: PARTITION,
        keys: vec![build_key()],
        filters: vec![build_mfp()],
        is_whole: true,
    }];
    let writes = vec![PartitionWrites {
        partition: PARTITION,
        key_columns: vec![0],
        changes: build_rows(),
        kept_columns: vec![2],
    }];
    let request = Arc::new(CommitRequest {
        read_timestamp: 2,
        catalog_version: 3,
        reservation: Some(tidemark_protocol::write::ReservationId { created_at: 4, nonce: 5 }),
        reads,
        writes,
        stage: Some((6, tidemark_protocol::write::StageStep::Commit(7))),
        ..CommitRequest::default()
    });
    let build_submission = |kind| Submission { id: TRANSACTION, kind, request: request.clone() };
    let operations = [
        WriteOperation::GetLeadingTerm,
        WriteOperation::Submit { term: 2, submission: build_submission(SubmissionKind::Commit) },
        WriteOperation::Submit { term: 2, submission: build_submission(SubmissionKind::Prepare { is_blind: true }) },
        WriteOperation::Abort(TRANSACTION),
        WriteOperation::Submit { term: 2, submission: build_submission(SubmissionKind::Reserve) },
    ];
    let responses = [
        WriteResponse::Leading(2),
        WriteResponse::Committed(2),
        WriteResponse::Prepared(POSITION),
        WriteResponse::Conflict,
        WriteResponse::StageLost,
        WriteResponse::Refused(build_error()),
        WriteResponse::NotLeader,
        WriteResponse::Interrupted,
        WriteResponse::Aborted,
        WriteResponse::CatalogChanged,
        WriteResponse::Forgotten,
        WriteResponse::Reserved(2),
    ];
    let admin_requests = [LogAdminRequest::ListReplicas, LogAdminRequest::ForceRejoin { lost_nodes: vec![NODE] }];
    let status = LogReplicaStatus {
        log: LogId(2),
        is_leader: false,
        is_voter: true,
        awaited_peers: vec![NODE],
        applied_timestamp: 3,
        checkpoint_timestamp: 4,
        storage_error: Some("e".into()),
        has_complete_history: true,
        is_recoverable: false,
        node: NODE,
    };
    let mut encodings = Encodings::default();
    encodings.add_messages("WriteRequest", operations.map(|operation| WriteRequest { log: LogId(9), operation }));
    encodings.add_messages("WriteResponse", responses);
    encodings.add_messages("LogAdminRequest", admin_requests);
    encodings.add_messages("LogReplicaStatus", [status]);
    let granted = WriteBytes { upsert_bytes: 1, delete_bytes: 2 };
    encodings.add_messages("GrantRequest", [GrantRequest { leader: NODE, in_flight_bytes: 3, required: granted }]);
    encodings.add_messages("WriteBytes", [granted]);
    encodings.assert_pinned("write");
}
