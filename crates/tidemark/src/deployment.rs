//! How nodes and tools find a deployment.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use tidemark_catalog::metadata::Role;
use tidemark_client::{ControlClient, ControlConfig, NodeContext};
use tidemark_protocol::control::Registration;
use tidemark_protocol::node::Deployment;
use tidemark_runtime::{
    DeploymentIdentity, KnownEpochs, Network, NetworkConfig, NodeCredentials, RpcClient, Service, TrustedUsers,
};

use crate::node::{fetch_identity, read_stored_identity, share_epochs};

/// How long a tool waits for witnesses that may be starting.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(10);
/// The default data directory of `tidemark up`.
pub const DEFAULT_DATA_DIRECTORY: &str = "tidemark-data";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const CERTIFICATES_HINT: &str = "a deployment with certificates requires --certificates-dir";

/// Returns the path of the stored [`Deployment`] in `data_directory`.
pub fn get_deployment_path(data_directory: &Path) -> PathBuf {
    data_directory.join("deployment.json")
}

/// Asks the node at `address` for its deployment.
pub async fn discover_deployment(
    address: &str,
    credentials: Option<NodeCredentials>,
    trusted_users: TrustedUsers,
) -> anyhow::Result<Deployment> {
    let network =
        Network::bind(NetworkConfig { credentials, trusted_users, ..NetworkConfig::for_loopback("discovery", "") })
            .await?;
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
    #[arg(skip)]
    transfers_rows: bool,
}

impl TargetOptions {
    /// Returns these options for a tool that sends or stores rows. With `--address`, it trusts no other Unix user.
    pub fn for_row_transfer(&self) -> Self {
        Self { transfers_rows: true, ..self.clone() }
    }

    #[expect(
        clippy::disallowed_methods,
        reason = "a simulated file has no owner, and no simulated connection checks one"
    )]
    fn find_trusted_users(&self) -> TrustedUsers {
        match self.address {
            Some(_) if self.transfers_rows => TrustedUsers::Own,
            Some(_) => TrustedUsers::All,
            None => std::fs::metadata(&self.data_dir)
                .map_or(TrustedUsers::Own, |metadata| TrustedUsers::Other(metadata.uid())),
        }
    }

    /// Finds the deployment, and opens a loopback port from which a tool can call its nodes and no others.
    async fn bind_network(&self) -> anyhow::Result<(Network, Deployment, DeploymentIdentity)> {
        let credentials = self.certificates_dir.as_deref().map(NodeCredentials::load).transpose()?;
        let trusted_users = self.find_trusted_users();
        let deployment = match &self.address {
            Some(address) => discover_deployment(address, credentials.clone(), trusted_users).await?,
            None => crate::files::read_json(&get_deployment_path(&self.data_dir))
                .context("no deployment found; pass --data-dir or --address")?,
        };
        let config = NetworkConfig {
            credentials,
            trusted_users,
            ..NetworkConfig::for_loopback("tool", &deployment.deployment_id)
        };
        let network = Network::bind(config).await?;
        let addresses = &deployment.coordinator_addresses;
        let identity = wait_for_coordinators(addresses, fetch_identity(&network, addresses)).await?;
        network.set_deployment_identity(identity);
        self.check_identity(&network, identity).await?;
        Ok((network, deployment, identity))
    }

    /// Fails if the coordinators of the deployment `identity` have only taken over the addresses of the selected one's.
    async fn check_identity(&self, network: &Network, identity: DeploymentIdentity) -> anyhow::Result<()> {
        if let Some(address) = &self.address {
            network.connect::<(), ()>(address, Service::Health).await?;
        } else if let Some(stored) = read_stored_identity(&self.data_dir)? {
            ensure!(
                stored == identity,
                "{} belongs to deployment {stored}, but the coordinators at its addresses run deployment {identity}",
                self.data_dir.display()
            );
        }
        Ok(())
    }

    /// Connects to the coordinators without registering a node.
    pub async fn connect(&self) -> anyhow::Result<(Network, ControlClient)> {
        let (network, deployment, _) = self.bind_network().await?;
        let control = start_control(&network, &deployment.coordinator_addresses, None).await?;
        Ok((network, control))
    }

    /// Registers a draining frontend, which can take holds and is removed once this process has ended.
    pub async fn register_tool(&self, name: &str) -> anyhow::Result<NodeContext> {
        let (network, Deployment { deployment_id, coordinator_addresses }, deployment_identity) =
            self.bind_network().await?;
        let registration =
            Registration { is_draining: true, ..Registration::new(name, Role::Frontend, network.get_address()) };
        let control = start_control(&network, &coordinator_addresses, Some(registration)).await?;
        // A new process has no catalog of an earlier cut, so it could read nothing before the next publication.
        let deadline = tokio::time::Instant::now() + WITNESS_TIMEOUT;
        while let Some(message) = crate::witnesses::describe_wait(&control.describe_cluster().await?) {
            anyhow::ensure!(tokio::time::Instant::now() < deadline, "no read timestamp is being published. {message}");
            tokio::time::sleep(WITNESS_TIMEOUT / 100).await;
        }
        let data_directory = self.data_dir.clone();
        Ok(NodeContext { name: name.into(), data_directory, deployment_id, deployment_identity, network, control })
    }
}

/// Follows the coordinators at `addresses`, and shows their epoch to every worker that `network` dials.
async fn start_control(
    network: &Network,
    addresses: &[String],
    registration: Option<Registration>,
) -> anyhow::Result<ControlClient> {
    let start = async {
        let config = ControlConfig { coordinator_addresses: addresses.into(), registration };
        let control = ControlClient::start(network, config).await?;
        control.wait_for_current_metadata().await;
        let mut lineage = control.watch_lineage();
        let epochs = lineage.wait_for(|lineage| lineage.get_epoch().is_some()).await?.list_epochs();
        // The task may first run after the tool has dialed a worker.
        network.set_epochs(KnownEpochs { epochs, refuses_others: true });
        tidemark_runtime::spawn(share_epochs(network.clone(), Role::Frontend, lineage));
        Ok(control)
    };
    wait_for_coordinators(addresses, start).await
}

async fn wait_for_coordinators<T>(
    addresses: &[String],
    answer: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::time::timeout(CONNECT_TIMEOUT, answer).await.with_context(|| {
        let addresses = addresses.join(", ");
        format!("no coordinator leader answered at {addresses} within {CONNECT_TIMEOUT:?}; {CERTIFICATES_HINT}")
    })?
}
