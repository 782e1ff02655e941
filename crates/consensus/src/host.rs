//! The per-node owner of all groups.
#![allow(unused_variables)]

use std::sync::Arc;

use tidemark_repr::NodeId;

use crate::{Group, GroupConfig, Result};

/// Returns the current RPC address of a node. It is called for every request, so it must be cheap.
pub type AddressResolver = Arc<dyn Fn(NodeId) -> Option<String> + Send + Sync>;

/// The parameters of [`RaftHost::start`].
pub struct HostConfig {
    /// This node.
    pub node_id: NodeId,
    /// Written into every file. A replica refuses the files of another deployment.
    pub deployment_id: String,
    /// The node's port.
    pub network: tidemark_rpc::Network,
    /// Maps peers to addresses.
    pub resolve_address: AddressResolver,
}

/// Runs the groups of one node. Clones share the host.
#[derive(Clone)]
pub struct RaftHost {}

impl RaftHost {
    /// Starts serving Raft requests.
    pub fn start(config: HostConfig) -> Result<Self> {
        todo!()
    }

    /// Opens the local replica of a group. It returns once the files are read; the replica rejoins
    /// its peers in the background.
    pub async fn open_group(&self, config: GroupConfig) -> Result<Group> {
        todo!()
    }
}
