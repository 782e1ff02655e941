//! Typed, framed TCP connections between nodes.
//!
//! A node has one listening port. Each connection belongs to one [`Service`], so bulk traffic of one
//! service never queues in front of another's. A frame is a 32-bit little-endian length followed by
//! a protocol version and a `postcard` message; an empty frame is a heartbeat. Messages of one connection arrive in order,
//! and a connection that loses a message is closed.

mod handshake;
mod network;
mod receive_buffer;
mod receiver;
mod request;
mod sender;
mod tls;
mod tunnel;
mod turns;
mod version;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use handshake::{RESULTS_VERSION, format_results_version};
pub use network::{Connection, KnownEpochs, Listener, Network, NetworkConfig, TrustedUsers};
pub use receiver::Receiver;
pub use request::{RpcClient, RpcPool, serve_requests};
pub use sender::{DeferredWrites, Frame, Sender, batch_writes};
pub use tls::{NodeCredentials, create_crypto_provider};
#[cfg(feature = "next-protocol")]
pub use version::enable_next_protocol;
pub use version::{
    AddedIn, MIN_PROTOCOL_VERSION, PROTOCOL_VERSION, VersionRange, get_cluster_version, record_cluster_version,
};

/// The largest frame, and the most bytes that may wait to be written to one connection.
const MAX_FRAME_BYTES: usize = 1 << 30;
const FRAME_HEADER_BYTES: usize = size_of::<u32>();

/// A value that can be sent over a connection.
pub trait Message: Serialize + DeserializeOwned + Send + 'static {}

impl<T: Serialize + DeserializeOwned + Send + 'static> Message for T {}

/// A protocol that a node serves on its port. The handshake names it by index, so variants are only appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    /// Raft votes and log replication.
    Raft,
    /// Raft snapshot transfer.
    RaftSnapshot,
    /// Requests to the coordinator.
    Control,
    /// The coordinator's broadcast, and the reports that answer it.
    Feed,
    /// The timestamp oracle's registers.
    Oracle,
    /// Reads of a partition at one timestamp.
    Peek,
    /// Peeks that may return many rows.
    Scan,
    /// Update streams.
    Stream,
    /// Writes to a log.
    Write,
    /// Checkpoint transfer between the replicas of a log.
    Checkpoint,
    /// Requests between frontends.
    Frontend,
    /// Introspection of one node.
    Introspection,
    /// Operator commands to one node.
    Admin,
    /// Tells a joining node or a tool the deployment's identifier and coordinators.
    Discovery,
    /// A node's readiness and latencies, for the web page.
    Health,
    /// Tells a starting node a coordinator's [`DeploymentIdentity`](crate::DeploymentIdentity).
    Identity,
    /// Reads and copies of history.
    History,
    /// The usage of a node's memory accounts.
    Memory,
    /// The admission of snapshots whose timestamp is not chosen yet.
    SnapshotAdmission,
    /// [`Service::Feed`] through a coordinator, for a node that cannot reach the leader.
    FeedDetour,
    /// The same for [`Service::Control`].
    ControlDetour,
    /// The probes by which coordinators measure their delays.
    CoordinatorProbe,
    /// Peeks whose result is read a page at a time.
    PagedPeek,
    /// The memory that an ingest worker sets aside for the writes that another one admits.
    MemoryGrant,
    /// A connection to a service of another node, which the dialer cannot reach directly.
    Tunnel,
}

/// A failure of a connection or of a request.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RpcError {
    /// The message never left this node.
    #[error("cannot reach the peer: {0}")]
    NotSent(String),
    /// The connection ended. The peer may have received earlier messages.
    #[error("the connection was lost: {0}")]
    Disconnected(String),
}

#[cfg(test)]
mod tests;
