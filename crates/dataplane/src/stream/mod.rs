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

use tidemark_catalog::Catalog;
use tidemark_repr::{CollectionId, SqlError, SqlState, Timestamp, UpdateBatch};

pub(crate) use catch_up::CatchUpQueue;
pub use client::{StreamClient, StreamOptions, UpdateStream};
pub(crate) use fanout::{Fanout, LiveStream};
pub(crate) use server::serve_connection;

use crate::cluster::{build_compacted_error, build_dropped_error};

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
