//! The administrative requests that an ingest worker serves.

use serde::{Deserialize, Serialize};
use tidemark_repr::{LogId, NodeId, Timestamp};

/// An operator's request. The response is a `Vec<LogReplicaStatus>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogAdminRequest {
    /// Lists all replicas of the worker.
    ListReplicas,
    /// Starts the replicas that wait only for peers in `lost_nodes`, and lists those replicas.
    ForceRejoin {
        /// The workers that the operator declares lost.
        lost_nodes: Vec<NodeId>,
    },
}

/// The state of one replica of a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogReplicaStatus {
    /// The log.
    pub log: LogId,
    /// Whether the replica accepts writes.
    pub is_leader: bool,
    /// Whether it is a voter in its own latest membership.
    pub is_voter: bool,
    /// The peers that must answer before it takes part in the log again.
    pub awaited_peers: Vec<NodeId>,
    /// The last cut that it has applied, or 0.
    pub applied_timestamp: Timestamp,
    /// The cut of its latest checkpoint, or 0.
    pub checkpoint_timestamp: Timestamp,
    /// The error that blocks its disk writes.
    pub storage_error: Option<String>,
    /// Whether its worker has the log's archives and held changes, as far as the other members have them.
    pub has_complete_history: bool,
    /// The worker that answers, which may have taken over the address of another one.
    pub node: NodeId,
    /// Whether its own disk has the entries that its peers had at its start, and the cuts that the coordinators lack.
    pub is_recoverable: bool,
}
