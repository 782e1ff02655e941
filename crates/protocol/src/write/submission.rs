//! The messages between a frontend and the leader of a log.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{LogId, LogPosition, SqlError, Timestamp};
use tidemark_timeline::TransactionId;

use super::CommitRequest;

/// The most bytes of rows and keys in one submission.
pub const MAX_SUBMISSION_BYTES: usize = 250 << 20;

/// What a log is asked to do with its part of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubmissionKind {
    /// The transaction touches no other log, so the next cut commits it.
    Commit,
    /// The transaction spans logs, so it commits only if a cut names it.
    Prepare {
        /// Whether it reads nothing in any log.
        is_blind: bool,
    },
    /// Nothing is appended. Until the deadline, the leader delays the writes that would change the reads, except for those of
    /// the same or an older reservation. It replaces the reads of the same reservation, so one without reads is a release.
    Reserve,
}

/// One log's part of a transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// The transaction. A log applies each identifier at most once.
    pub id: TransactionId,
    /// Whether this part is the whole transaction.
    pub kind: SubmissionKind,
    /// The reads and writes of this log's partitions.
    pub request: Arc<CommitRequest>,
}

impl Submission {
    /// Returns whether the whole transaction reads nothing.
    pub fn is_blind(&self) -> bool {
        match self.kind {
            SubmissionKind::Commit | SubmissionKind::Reserve => self.request.reads.is_empty(),
            SubmissionKind::Prepare { is_blind } => is_blind,
        }
    }
}

/// A request to one replica of a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteRequest {
    /// The log.
    pub log: LogId,
    /// What the replica is asked to do.
    pub operation: WriteOperation,
}

/// The operations of a [`WriteRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WriteOperation {
    /// Asks whether the replica leads. The response is `Leading` or `NotLeader`.
    GetLeadingTerm,
    /// Validates and appends a submission, or reports what became of an earlier copy.
    Submit {
        /// The only term in which this copy may be appended.
        term: u64,
        /// The submission.
        submission: Submission,
    },
    /// Releases a prepared transaction that the coordinator will never be asked to commit. The
    /// response is `Aborted` once later leaders would release it too.
    Abort(TransactionId),
}

/// The answer to a [`WriteRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteResponse {
    /// The replica accepts submissions in this term.
    Leading(u64),
    /// The cut with this timestamp committed the transaction.
    Committed(Timestamp),
    /// The prepare is committed at or before this position.
    Prepared(LogPosition),
    /// This copy failed validation and was not appended.
    Conflict,
    /// This copy was not appended, for the given reason.
    Refused(SqlError),
    /// This copy was not appended, because the replica does not lead in the requested term.
    NotLeader,
    /// Leadership ended after the submission was appended. A later leader knows the outcome.
    Interrupted,
    /// The transaction has not committed and never will.
    Aborted,
    /// Like `Aborted`, because a relation was dropped after the request's `catalog_version`.
    CatalogChanged,
    /// The deadline passed so long ago that the log has discarded the outcome.
    Forgotten,
    /// The cuts through this timestamp have decided all earlier writes to the reserved reads.
    Reserved(Timestamp),
    /// This copy was not appended, because its stage has expired or must be validated again.
    StageLost,
}
