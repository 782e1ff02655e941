//! The write protocol between frontends and logs.
//!
//! A transaction that touches one log is one submission to that log's leader. One that touches
//! several is prepared in each and then committed by the coordinator in a cut. Either way it commits
//! at most once per [`TransactionId`](tidemark_timeline::TransactionId), and never after that identifier's
//! deadline, which is what makes retries safe.

mod admin;
mod request;
mod submission;

pub use admin::{LogAdminRequest, LogReplicaStatus};
pub use request::{CommitError, CommitRequest, DELETE, PartitionReads, PartitionWrites, ReservationId, UPSERT};
pub use submission::{MAX_SUBMISSION_BYTES, Submission, SubmissionKind, WriteOperation, WriteRequest, WriteResponse};
