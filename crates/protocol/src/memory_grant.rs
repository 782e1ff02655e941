//! The memory that the replicas of a log set aside for the writes that its leader admits.

use serde::{Deserialize, Serialize};

/// A number of bytes for each kind of write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteBytes {
    /// For writes that insert or update a row.
    pub upsert_bytes: usize,
    /// For writes that only delete rows.
    pub delete_bytes: usize,
}

/// Asks an ingest worker for a grant, which replaces the previous one. The response is the granted [`WriteBytes`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GrantRequest {
    /// The worker that admits the writes.
    pub leader: tidemark_repr::NodeId,
    /// The cost of admitted writes that the receiver may not have applied yet.
    pub in_flight_bytes: usize,
    /// The cost of the largest writes that wait for the grant.
    pub required: WriteBytes,
}
