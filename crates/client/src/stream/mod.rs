//! The client of [update streams](tidemark_protocol::stream).

mod admission;
mod chunk_budget;
mod client;
mod consumer;
mod generations;
mod idle;
mod merger;
mod route;

use tidemark_catalog::Catalog;
use tidemark_repr::{CollectionId, SqlError, SqlState, Timestamp, UpdateBatch};

pub use admission::SnapshotAdmission;
pub use client::{StreamClient, StreamOptions, UpdateStream};
pub use idle::IdleReader;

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
