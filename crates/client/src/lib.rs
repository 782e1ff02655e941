//! The clients of the coordinator, the oracle, the logs, peeks and update streams.
//!
//! They own connections and timers; the rules of timestamps are in `tidemark-timeline`. Every replica gives the same
//! answer or none, so a client is free to choose, retry and switch replicas on stale metadata and on timeouts. A bad
//! choice costs time and nothing else.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod cluster;
mod control;
mod history;
mod introspection;
mod link;
mod lookups;
mod peek;
mod stream;
mod write;

use std::path::PathBuf;

use tidemark_runtime::{DeploymentIdentity, Network};

pub use admission::{WriteAdmission, WritePermit};
pub use cluster::{ClusterView, Fallbacks};
pub use control::{
    ControlClient, ControlConfig, CoordinatorAddresses, FeedHub, OracleClient, ReadCoordinator, ReadSnapshot,
};
pub use history::{HistoryClient, HistorySource, RemoteScan};
pub use introspection::IntrospectionClient;
pub use lookups::LookupMonitor;
pub use peek::{
    MAX_PREFETCH_PEEK_COUNT, PagedScan, PeekCall, PeekClient, PeekGateway, Prefetch, ResponseBatch, concatenate_batches,
};
pub use stream::{
    IdleReader, SnapshotAdmission, SourceUpdate, StreamAdvance, StreamClient, StreamError, StreamOptions, UpdateStream,
};
pub use write::{CommitGate, ReadReservation, WriteClient};

/// What a role needs from its process.
#[derive(Clone)]
pub struct NodeContext {
    /// The node's name, which is unique in the deployment.
    pub name: String,
    /// An existing directory for this node alone.
    pub data_directory: PathBuf,
    /// The operator's name for the deployment, in files and handshakes. It need not be unique.
    pub deployment_id: String,
    /// The deployment's random identity.
    pub deployment_identity: DeploymentIdentity,
    /// The node's port.
    pub network: Network,
    /// The registered connection to the coordinators.
    pub control: ControlClient,
}
