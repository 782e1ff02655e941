//! The write protocol between frontends and logs.
//!
//! A transaction that touches one log is one submission to that log's leader. One that touches
//! several is prepared in each and then committed by the coordinator in a cut. Either way it commits
//! at most once per [`TransactionId`](tidemark_timeline::TransactionId), and never after that identifier's
//! deadline, which is what makes retries safe.
//!
//! A large transaction first sends its rows and read keys as the chunks of a *stage*, each a submission of its own. Its
//! commit then only names the stage, so its deadline does not depend on its size.

mod admin;
mod request;
mod spill;
mod submission;

pub use admin::{LogAdminRequest, LogReplicaStatus};
pub use request::{
    ADD_COPY, CLEAR, CommitError, CommitRequest, DELETE, MOVE, PartitionReads, PartitionWrites, REMOVE_COPY,
    ReservationId, StageId, StageStep, UPSERT,
};
pub use spill::{
    DEFAULT_WRITE_BUFFER_BYTES, Extent, SpillFile, SpilledKeys, SpilledWrites, enable_spills, get_write_buffer_bytes,
};
pub use submission::{MAX_SUBMISSION_BYTES, Submission, SubmissionKind, WriteOperation, WriteRequest, WriteResponse};
