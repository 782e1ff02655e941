//! Update streams: the changes of partitions, in timestamp order, exactly once.
//!
//! A stream has a frontier `f`: it has delivered every update below `f` and none at or above it. Each
//! advance completes whole timestamps and has the new frontier, so a stream can be reopened on any replica
//! that has the changes after `f - 1`. A snapshot or a large timestamp is sent in chunks; the client keeps
//! them back until an advance completes their time, and discards them when it switches replicas.
//! It checks that each message starts at its frontier, and fails the stream otherwise.
//!
//! Flow control is by credit in bytes, per stream. A stream without credit costs its worker no memory:
//! it is only a position in the changelog, which may be inside a timestamp. The client returns the credit of
//! chunks once it has the memory for their whole timestamp.
//!
//! # Idle streams
//!
//! A worker adds a stream that has had no update for a while to an *idle set* of its connection. One message advances all
//! members of a set, and names none of them. A stream leaves its set before the set passes the stream's next update.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidemark_expr::Mfp;
use tidemark_repr::{PartitionId, Timestamp, UpdateBatch};

use crate::replica::Refusal;

/// The most credit that a stream has.
pub const WINDOW_BYTES: i64 = 1 << 20;

/// One input of an update stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamSource {
    /// The partition.
    pub partition: PartitionId,
    /// Applied by the worker that holds the partition. Evaluation errors become error updates, and the
    /// output is not consolidated.
    pub mfp: Option<Arc<Mfp>>,
}

/// Where a stream begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamStart {
    /// The contents at `as_of`, as updates at that time, and then every later change.
    Snapshot {
        /// The time of the snapshot.
        as_of: Timestamp,
    },
    /// Like `Snapshot` without its rows, for a consumer that must know whether its input fails. The worker
    /// scans the partition only if the source's transformation can fail.
    Errors {
        /// The time of the errors.
        as_of: Timestamp,
    },
    /// Every change after `time`. It can retract errors, so the consumer must have those at `time`.
    After {
        /// The last time that the consumer already has.
        time: Timestamp,
    },
}

impl StreamStart {
    /// Returns the time after which the stream needs every change.
    pub fn get_since(self) -> Timestamp {
        match self {
            Self::Snapshot { as_of: time } | Self::Errors { as_of: time } | Self::After { time } => time,
        }
    }
}

/// What a consumer sends to a worker.
#[derive(Serialize, Deserialize)]
pub enum StreamRequest {
    /// Starts a stream.
    Open {
        /// The stream, among those of the connection.
        id: u64,
        /// The partition and its transformation.
        source: StreamSource,
        /// Where the stream begins.
        start: StreamStart,
        /// The bytes that are added to the stream's credit.
        credit_bytes: i64,
        /// The stream is refused instead of receiving a larger timestamp or chunk of a snapshot.
        max_message_bytes: usize,
        /// Whether the stream starts as after [`StreamRequest::Promote`].
        is_serving: bool,
        /// Whether the times of a view before an upgrade may come from its archive. An earlier build can have written other
        /// rows there, and no change leads from those to the rows of the replica. All streams of a connection agree in it.
        accepts_earlier_results: bool,
    },
    /// The consumers of this connection need nothing before it is published, so writes may wait for
    /// `delay`, or until the worker reports its upper.
    AllowDelay {
        /// The longest wait.
        delay: Duration,
    },
    /// Allows a stream to send more.
    Grant {
        /// The stream, among those of the connection.
        id: u64,
        /// The bytes that are added to the stream's credit.
        credit_bytes: i64,
    },
    /// Always answered, which shows that the worker responds again.
    Close {
        /// The stream, among those of the connection.
        id: u64,
    },
    /// The consumer has been current, so reads depend on it. While it is behind, it goes before snapshots and replays.
    Promote {
        /// The stream, among those of the connection.
        id: u64,
    },
}

/// What a worker sends to its consumers.
#[derive(Serialize, Deserialize)]
pub enum StreamResponse {
    /// A part of the snapshot, possibly empty. The next `Advance` completes it.
    SnapshotChunk {
        /// The stream, among those of the connection.
        id: u64,
        /// The rows and errors.
        batch: UpdateBatch,
    },
    /// Moves the frontier of streams of one partition from `lower` to `upper`.
    Advance {
        /// The previous frontier.
        lower: Timestamp,
        /// The new frontier.
        upper: Timestamp,
        /// The streams with their updates.
        groups: SmallVec<[StreamGroup; 1]>,
    },
    /// Ends the stream.
    Refused {
        /// The stream, among those of the connection.
        id: u64,
        /// The reason.
        refusal: Refusal,
    },
    /// A part of the changes at the frontier of some streams. Their next `Advance` completes that time.
    Chunk {
        /// The streams with their updates. See [`measure_chunk_credit_bytes`] for a chunk without any.
        group: StreamGroup,
        /// An estimate of the size of the timestamp's later updates.
        remaining_bytes: usize,
    },
    /// Adds a stream to an idle set. No other message names it until it leaves.
    JoinIdleSet {
        /// The stream, among those of the connection.
        id: u64,
        /// The set. It is a random number, and so unique among those of all workers.
        set_id: u64,
        /// The stream's previous frontier.
        lower: Timestamp,
        /// The frontier of all members. The stream has no update from `lower` to it.
        upper: Timestamp,
    },
    /// Moves the frontier of all members of an idle set, without updates.
    AdvanceIdleSet {
        /// The set.
        set_id: u64,
        /// The new frontier.
        upper: Timestamp,
    },
    /// Removes a stream from its idle set.
    LeaveIdleSet {
        /// The stream, among those of the connection.
        id: u64,
        /// Its frontier.
        upper: Timestamp,
    },
}

/// What a consumer sends on a connection of `Service::SnapshotAdmission`, in this order. Closing it ends the admission.
#[derive(Serialize, Deserialize)]
pub enum AdmissionRequest {
    /// Answered once the worker has hydrated these partitions.
    Prepare(Vec<PartitionId>),
    /// Answered once it has admitted their snapshots.
    Acquire,
}

/// The answer to each [`AdmissionRequest`]: the latest time at which one of the partitions starts on that worker.
pub type AdmissionResponse = Result<Timestamp, Refusal>;

/// Streams that receive the same batches.
#[derive(Serialize, Deserialize)]
pub struct StreamGroup {
    /// The streams.
    pub ids: SmallVec<[u64; 2]>,
    /// The updates, in timestamp order.
    pub batches: SmallVec<[UpdateBatch; 1]>,
}

/// Returns the credit that `batches` consume. Both ends compute it.
pub fn measure_credit_bytes(batches: &[UpdateBatch]) -> i64 {
    batches.iter().map(|batch| batch.get_byte_size() as i64).sum()
}

/// Returns the credit that a [`StreamResponse::Chunk`] with `batches` consumes. An empty one takes the whole window, for a
/// worker that must not read a timestamp from disk before the client has the memory for it.
pub fn measure_chunk_credit_bytes(batches: &[UpdateBatch]) -> i64 {
    if batches.is_empty() { WINDOW_BYTES } else { measure_credit_bytes(batches) }
}
