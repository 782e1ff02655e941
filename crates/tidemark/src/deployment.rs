//! How nodes and tools find a deployment.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use tidemark_catalog::metadata::Role;
use tidemark_client::{ControlClient, ControlConfig, NodeContext};
use tidemark_protocol::control::Registration;
use tidemark_protocol::node::Deployment;
use tidemark_runtime::{Network, NetworkConfig, NodeCredentials, RpcClient, Service};

/// The default data directory of `tidemark up`.
pub const DEFAULT_DATA_DIRECTORY: &str = "tidemark-data";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const CERTIFICATES_HINT: &str = "a deployment with certificates requires --certificates-dir";

/// Returns the path of the stored [`Deployment`] in `data_directory`.
pub fn get_deployment_path(data_directory: &Path) -> PathBuf {
    data_directory.join("deployment.json")
}

/// Asks the node at `address` for its deployment.
pub async fn discover_deployment(address: &str, credentials: Option<NodeCredentials>) -> anyhow::Result<Deployment> {
    let network = Network::bind(NetworkConfig { credentials, ..NetworkConfig::for_loopback("discovery", "") }).await?;
    let client = RpcClient::<(), Deployment>::new(&network, address, Service::Discovery);
    let result = tokio::time::timeout(CONNECT_TIMEOUT, client.call(())).await.context("discovery timed out")?;
    result.with_context(|| format!("no node answered at {address}; {CERTIFICATES_HINT}"))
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
    #[arg(long, env = "TIDEMARK_CERTIFICATES_DIR")]
    certificates_dir: Option<PathBuf>,
}

impl TargetOptions {
    /// Finds the deployment, and opens a loopback port from which a tool can call its nodes.
    pub async fn bind_network(&self) -> anyhow::Result<(Network, Deployment)> {
        let credentials = self.certificates_dir.as_deref().map(NodeCredentials::load).transpose()?;
        let deployment = match &self.address {
            Some(address) => discover_deployment(address, credentials.clone()).await?,
            None => crate::files::read_json(&get_deployment_path(&self.data_dir))
                .context("no deployment found; pass --data-dir or --address")?,
        };
        let config = NetworkConfig { credentials, ..NetworkConfig::for_loopback("tool", &deployment.deployment_id) };
        Ok((Network::bind(config).await?, deployment))
    }

    /// Connects to the coordinators without registering a node.
    pub async fn connect(&self) -> anyhow::Result<(Network, ControlClient)> {
        let (network, deployment) = self.bind_network().await?;
        let control = start_control(&network, deployment.coordinator_addresses, None).await?;
        Ok((network, control))
    }

    /// Registers a draining frontend, which can take holds and is removed once this process has ended.
    pub async fn register_tool(&self, name: &str) -> anyhow::Result<NodeContext> {
        let (network, Deployment { deployment_id, coordinator_addresses }) = self.bind_network().await?;
        let address = network.get_address().into();
        let registration =
            Registration { name: name.into(), role: Role::Frontend, address, coordinator_index: None, cluster: None };
        let control = start_control(&network, coordinator_addresses, Some(registration)).await?;
        control.drain_node(name).await?;
        let deployment_identity = crate::node::fetch_identity(&network, control.get_coordinator_addresses()).await?;
        network.set_deployment_identity(deployment_identity);
        let data_directory = self.data_dir.clone();
        Ok(NodeContext { name: name.into(), data_directory, deployment_id, deployment_identity, network, control })
    }
}

async fn start_control(
    network: &Network,
    coordinator_addresses: Vec<String>,
    registration: Option<Registration>,
) -> anyhow::Result<ControlClient> {
    let addresses = coordinator_addresses.join(", ");
    let start = async {
        let control = ControlClient::start(network, ControlConfig { coordinator_addresses, registration }).await?;
        control.wait_until_published(1).await;
        Ok(control)
    };
    tokio::time::timeout(CONNECT_TIMEOUT, start).await.with_context(|| {
        format!("no coordinator leader answered at {addresses} within {CONNECT_TIMEOUT:?}; {CERTIFICATES_HINT}")
    })?
}
