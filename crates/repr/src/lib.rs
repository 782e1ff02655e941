//! Timestamps, identifiers, datums, rows and updates.

mod error;
mod id;
pub mod planted;

pub use error::{SqlError, SqlErrorFields, SqlResult, SqlState};
pub use id::{ClusterId, CollectionId, LogId, LogPosition, NodeId, PartitionId};

/// Milliseconds on the single timeline of a deployment.
pub type Timestamp = u64;

/// A change in the multiplicity of a row.
pub type Diff = i64;
