//! Connections between nodes, and the client of the coordinator.

pub mod control;
mod identity;
mod thread_priority;
mod transport;
pub mod write;

use std::path::PathBuf;

pub use control::{
    CommitDecision, CommitOutcome, ControlClient, Cut, CutHistory, LogAdvance, LogDescriptor, LogHead, LogStatus,
    Metadata, NodeDescriptor, NodeStatus, ReadCoordinator, ReadSnapshot, Role, TransactionId,
};
pub use identity::{DeploymentIdentity, Incarnation, Superseded};
pub use thread_priority::ThreadPriority;
pub use transport::{
    Connection, DeferredWrites, Frame, Listener, Message, Network, NetworkConfig, NodeCredentials, Receiver, RpcClient,
    RpcError, RpcPool, Sender, Service, batch_writes, create_crypto_provider, serve_requests,
};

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
