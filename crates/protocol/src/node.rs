//! What a node says about itself and its deployment.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_runtime::DeploymentIdentity;
use tidemark_timeline::Lineage;

/// The name and the coordinators of a deployment. Every node serves it and stores it in its data directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deployment {
    /// The value of `--deployment-id`.
    pub deployment_id: String,
    /// The addresses of all coordinators, in a fixed order.
    pub coordinator_addresses: Vec<String>,
}

/// What a coordinator's data directory says about its deployment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectoryState {
    /// It has neither a log nor an identity.
    Empty,
    /// It has a log from a release without identities.
    Unidentified,
    /// Other coordinators may not have stored this identity yet.
    Adopted(DeploymentIdentity),
    /// The coordinator has run Raft under this identity.
    Established(DeploymentIdentity),
}

impl DirectoryState {
    /// Returns the stored identity, if there is one.
    pub fn get_identity(self) -> Option<DeploymentIdentity> {
        match self {
            Self::Empty | Self::Unidentified => None,
            Self::Adopted(identity) | Self::Established(identity) => Some(identity),
        }
    }
}

/// The part of a coordinator's response that changes while it starts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct IdentityStatus {
    /// The state of the coordinator's data directory.
    pub state: DirectoryState,
    /// Set once this process has seen its identity on a majority.
    pub confirmed: Option<DeploymentIdentity>,
    /// A random number of this process.
    pub process_nonce: u64,
}

/// A request for an [`IdentityResponse`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum IdentityQuery {
    /// The response includes the lineage.
    WithLineage,
    /// The response has an empty lineage.
    WithoutLineage,
}

/// A coordinator's answer on `Service::Identity`.
#[derive(Serialize, Deserialize)]
pub struct IdentityResponse {
    /// The progress of its start.
    pub status: IdentityStatus,
    /// Its list of coordinators.
    pub list: CoordinatorList,
    /// The cuts that its directory has seen, or an empty lineage.
    pub lineage: Lineage,
    /// The coordinators' addresses before the deployment got an identity, if its directory knows them.
    pub former_addresses: Vec<String>,
    /// The cluster version as far as it knows. A build that does not speak it could not decode the feed.
    pub cluster_version: Option<u32>,
}

/// The list of a coordinator, with its own index.
#[derive(Clone, Serialize, Deserialize)]
pub struct CoordinatorList {
    /// The value of `--coordinators`.
    pub addresses: Vec<String>,
    /// The coordinator's index in `addresses`.
    pub index: usize,
}

/// A node's answer on `Service::Health`.
#[derive(Serialize, Deserialize)]
pub struct NodeHealth {
    /// The name of the node that answers.
    pub name: String,
    /// Why the node is not ready, if it is not.
    pub unready_reason: Option<String>,
    /// The bucket counts of each latency histogram, by name.
    pub histograms: BTreeMap<String, Vec<u64>>,
}
