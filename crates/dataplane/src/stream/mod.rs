//! Update streams: the changes of partitions, in timestamp order, exactly once.
//!
//! A stream has a frontier `f`: it has delivered every update below `f` and none at or above it. Each
//! message carries whole timestamps and the new frontier, so a stream can be reopened on any replica
//! that has the changes after `f - 1`. A snapshot counts as the updates at its time; the client keeps
//! it back until it is complete, and discards a partial one when it switches replicas.
//! It checks that each message starts at its frontier, and fails the stream otherwise.
//!
//! Flow control is by credit in bytes, per stream. A stream without credit costs its worker no memory:
//! it is only a position in the changelog.

mod catch_up;
mod client;
mod consumer;
mod fanout;
mod merger;
mod predicate_index;
mod route;
mod server;
mod snapshot;
mod transformation;
mod transformer;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidemark_catalog::Catalog;
use tidemark_expr::Mfp;
use tidemark_repr::{CollectionId, PartitionId, SqlError, SqlState, Timestamp, UpdateBatch};

pub(crate) use catch_up::CatchUpQueue;
pub use client::{StreamClient, StreamOptions, UpdateStream};
pub(crate) use fanout::{Fanout, LiveStream};
pub(crate) use server::serve_connection;

use crate::cluster::{build_compacted_error, build_dropped_error};
use crate::host::Refusal;

/// One input of an [`UpdateStream`].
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
    fn get_since(self) -> Timestamp {
        match self {
            Self::Snapshot { as_of: time } | Self::Errors { as_of: time } | Self::After { time } => time,
        }
    }
}

/// The changes of one source at one timestamp. A timestamp may have several.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SourceUpdate {
    /// The index of the source in the list given to [`StreamClient::open`].
    pub source: usize,
    /// The changes.
    pub batch: UpdateBatch,
}

/// All updates of all sources from the previous advance's upper to this one's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamAdvance {
    /// The updates, ordered by timestamp and then by source.
    pub updates: Vec<SourceUpdate>,
    /// The first incomplete time. It can be ahead of the published timestamp.
    pub upper: Timestamp,
}

/// Why a stream cannot continue.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    /// No replica has the history that the stream needs.
    #[error("collection {collection} is compacted to {since}, past timestamp {timestamp}")]
    Compacted {
        /// The collection.
        collection: CollectionId,
        /// The time after which the stream needs the changes.
        timestamp: Timestamp,
        /// The least since among the replicas.
        since: Timestamp,
    },
    /// The snapshot exceeds the limit of [`StreamClient::open_with_snapshot_limit`].
    #[error("the snapshot of the subscription exceeds the memory limit of {limit_bytes} bytes")]
    SnapshotTooLarge {
        /// The limit.
        limit_bytes: usize,
    },
    /// No replica can compute the collection at present.
    #[error(transparent)]
    Failed(SqlError),
    /// The collection no longer exists.
    #[error("collection {collection} was dropped")]
    Dropped {
        /// The collection.
        collection: CollectionId,
    },
}

impl StreamError {
    /// Returns the error for a SQL client, with the collection's name in `catalog`.
    pub fn to_sql_error(self, catalog: &Catalog) -> SqlError {
        match self {
            Self::Compacted { collection, timestamp, since } => {
                build_compacted_error(catalog, collection, timestamp, since)
            }
            Self::SnapshotTooLarge { .. } => SqlError::new(SqlState::OUT_OF_MEMORY, self.to_string())
                .with_hint("Add a filter, use WITH (SNAPSHOT = false), or raise --max-result-bytes."),
            Self::Failed(error) => error,
            Self::Dropped { collection } => build_dropped_error(catalog, collection),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum StreamRequest {
    Open {
        id: u64,
        source: StreamSource,
        start: StreamStart,
        credit_bytes: i64,
        /// The stream is refused instead of receiving a larger message.
        max_message_bytes: usize,
    },
    /// The consumers of this connection need nothing before it is published, so writes may wait for
    /// `delay`, or until the worker reports its upper.
    AllowDelay {
        delay: Duration,
    },
    Grant {
        id: u64,
        credit_bytes: i64,
    },
    /// Always answered, which shows that the worker responds again.
    Close {
        id: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum StreamResponse {
    /// A part of the snapshot, possibly empty. The next `Advance` completes it.
    SnapshotChunk { id: u64, batch: UpdateBatch },
    /// Moves the frontier of streams of one partition from `lower` to `upper`.
    Advance { lower: Timestamp, upper: Timestamp, groups: SmallVec<[StreamGroup; 1]> },
    /// Ends the stream.
    Refused { id: u64, refusal: Refusal },
}

/// Streams that receive the same batches.
#[derive(Serialize, Deserialize)]
pub(crate) struct StreamGroup {
    ids: SmallVec<[u64; 2]>,
    batches: SmallVec<[UpdateBatch; 1]>,
}

/// Returns the credit that `batches` consume. Both ends compute it.
fn measure_credit_bytes(batches: &[UpdateBatch]) -> i64 {
    batches.iter().map(|batch| batch.get_byte_size() as i64).sum()
}
