//! Copies of the rows and the operator state of a view's partition, on `Service::ViewState`.
//!
//! A connection carries one request. Its responses are `Start`, any `History`, then `Rows` and `Operators` in any order,
//! any `Changes`, and `End`. An error ends it at any point.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_repr::{Diff, PartitionId, SqlError, Timestamp, UpdateBatch};

/// Asks a replica for its state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateRequest {
    /// A partition of the receiver.
    pub partition: PartitionId,
    /// A hash of the plan and of the layout of its state. The receiver refuses any other than its own.
    pub fingerprint: u64,
    /// Selects one hash range of the partition. The encoding belongs to the layout.
    pub selection: Option<Bytes>,
    /// The earliest time for the snapshot of the rows.
    pub min_as_of: Timestamp,
    /// The time after which the sender needs the changes before that snapshot, if it needs any.
    pub history_since: Option<Timestamp>,
}

/// The first response to a [`StateRequest`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StateHeader {
    /// The time of the snapshot of the rows.
    pub as_of: Timestamp,
    /// The present number of distinct rows of the whole partition.
    pub row_count: u64,
    /// The duration of the last computation of the partition from its inputs.
    pub recomputation_ms: u64,
}

/// A part of the answer to a [`StateRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StatePart {
    /// The export is admitted.
    Start(StateHeader),
    /// All changes after the first time and below the second, none of them after the snapshot.
    History(Timestamp, Timestamp, Vec<UpdateBatch>),
    /// Some rows and errors of the snapshot.
    Rows(UpdateBatch),
    /// The next chunk of the operators' state.
    Operators(Bytes),
    /// The next changes after the snapshot.
    Changes(Vec<UpdateBatch>),
    /// The rows and the operators are complete.
    End {
        /// The first time that neither has.
        upper: Timestamp,
        /// How often the dataflow has raised each current error.
        error_counts: Vec<(SqlError, Diff)>,
    },
}

/// A message from the replica.
pub type StateResponse = Result<StatePart, SqlError>;
