//! The clients of the coordinator, the oracle and the logs: the connections and timers around the state machines of
//! `tidemark-timeline`.

mod control;
mod write;

use std::path::PathBuf;

use tidemark_runtime::{DeploymentIdentity, Network};

pub use control::{ControlClient, ControlConfig, FeedHub, OracleClient, ReadCoordinator, ReadSnapshot};
pub use write::WriteClient;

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
