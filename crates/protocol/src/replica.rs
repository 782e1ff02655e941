//! What a worker says about its replica of a partition.

use serde::{Deserialize, Serialize};
use tidemark_repr::{NodeId, PartitionId, SqlError, Timestamp};

/// Why a replica does not serve a request. Another replica may.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The partition is not here, or not ready for this request.
    #[error("the worker is unreachable or does not serve the partition at present")]
    Unavailable,
    /// The requested time is below `since`.
    #[error("the timestamp is below the since {since}")]
    Compacted {
        /// The first readable time.
        since: Timestamp,
    },
    /// The worker cannot compute the partition until its next attempt.
    #[error(transparent)]
    Failed(SqlError),
}

/// The state of one replica of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionStatus {
    /// The partition.
    pub partition: PartitionId,
    /// The worker.
    pub node: NodeId,
    /// The first readable time.
    pub since: Timestamp,
    /// The first incomplete time.
    pub upper: Timestamp,
    /// The number of distinct current rows.
    pub row_count: usize,
    /// The bytes of the current rows.
    pub live_bytes: usize,
    /// The bytes of superseded versions and of the changelog.
    pub history_bytes: usize,
    /// The size of the changes of the last second before the upper.
    pub change_bytes_per_second: usize,
}
