//! How nodes and tools find a deployment.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tidemark_rpc::control::ControlConfig;
use tidemark_rpc::{ControlClient, Network, NetworkConfig, NodeCredentials, RpcClient, Service};

/// The default data directory of `tidemark up`.
pub const DEFAULT_DATA_DIRECTORY: &str = "tidemark-data";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// The identity of a deployment. Every node serves it and stores it in its data directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deployment {
    /// Keeps the nodes and files of different deployments apart.
    pub deployment_id: String,
    /// The addresses of all coordinators, in a fixed order.
    pub coordinator_addresses: Vec<String>,
}

impl Deployment {
    /// Returns the path of the copy in `data_directory`.
    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("deployment.json")
    }

    /// Asks the node at `address`.
    pub async fn discover(address: &str, credentials: Option<NodeCredentials>) -> anyhow::Result<Self> {
        let network =
            Network::bind(NetworkConfig { credentials, ..NetworkConfig::for_loopback("discovery", "") }).await?;
        let client = RpcClient::<(), Self>::new(&network, address, Service::Discovery);
        Ok(tokio::time::timeout(CONNECT_TIMEOUT, client.call(())).await.context("discovery timed out")??)
    }
}

/// Selects the deployment that a tool acts on.
#[derive(Clone, Debug, clap::Args)]
pub struct TargetOptions {
    /// The data directory of `tidemark up` or of a node.
    #[arg(long, default_value = DEFAULT_DATA_DIRECTORY)]
    data_dir: PathBuf,
    /// The node port of any node, instead of a data directory.
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// The directory that `tidemark certificates` created.
    #[arg(long)]
    certificates_dir: Option<PathBuf>,
}

impl TargetOptions {
    /// Connects to the coordinators without registering a node.
    pub async fn connect(&self) -> anyhow::Result<ControlClient> {
        let credentials = self.certificates_dir.as_deref().map(NodeCredentials::load).transpose()?;
        let Deployment { deployment_id, coordinator_addresses } = match &self.address {
            Some(address) => Deployment::discover(address, credentials.clone()).await?,
            None => crate::files::read_json(&Deployment::get_path(&self.data_dir))
                .context("no deployment found; pass --data-dir or --address")?,
        };
        let addresses = coordinator_addresses.join(", ");
        let network =
            Network::bind(NetworkConfig { credentials, ..NetworkConfig::for_loopback("tool", &deployment_id) }).await?;
        let start = ControlClient::start(&network, ControlConfig { coordinator_addresses, registration: None });
        let result = tokio::time::timeout(CONNECT_TIMEOUT, start).await;
        result.with_context(|| format!("no coordinator leader answered at {addresses} within {CONNECT_TIMEOUT:?}"))?
    }
}
