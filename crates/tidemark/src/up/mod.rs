//! `tidemark up`: a local cluster with one process per node.

mod memory_shares;
mod supervisor;
mod topology;

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tidemark_catalog::metadata::{Metadata, Role};
use tidemark_client::{ControlClient, ControlConfig};
use tidemark_runtime::{Network, NetworkConfig, NodeCredentials, Service, StopSignals};
use tokio::sync::SetOnce;

use self::supervisor::Supervisor;
pub use self::topology::Topology;
use crate::deployment::get_deployment_path;
use tidemark_protocol::node::Deployment;

use self::topology::{NodeCounts, NodeProcess, PortAllocator};
use crate::deployment::DEFAULT_DATA_DIRECTORY;
use crate::files;

const SLOW_START_NOTICE: Duration = Duration::from_secs(15);
/// Short against the start of a process.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The options of `tidemark up`.
#[derive(Clone, Debug, clap::Parser)]
pub struct UpOptions {
    /// The directory of the nodes' data and logs.
    #[arg(long, default_value = DEFAULT_DATA_DIRECTORY)]
    pub data_dir: PathBuf,
    /// The SQL port of the first frontend; further frontends follow it. 0 picks free ports.
    #[arg(long, default_value_t = 6875)]
    pub port: u16,
    /// The HTTP port of the first frontend; the other frontends and then all other nodes follow it. 0 picks free ports.
    #[arg(long, default_value_t = 0)]
    pub http_port: u16,
    /// The directory that `tidemark certificates` created. Enables mutual TLS between nodes, HTTPS and TLS for SQL.
    #[arg(long, env = "TIDEMARK_CERTIFICATES_DIR")]
    pub certificates_dir: Option<PathBuf>,
    #[command(flatten)]
    pub topology: Topology,
    /// The memory of all nodes together [default: the memory of the cgroup or machine, less a margin of at most a fifth].
    #[arg(long, value_parser = crate::node::parse_memory_limit)]
    pub memory_limit_bytes: Option<usize>,
    /// The delay before a node that exited is started again.
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    pub restart_delay: Duration,
    /// Pass a flag of `tidemark node` to all nodes of a role, as in `coordinator.tick=5ms`.
    #[arg(long = "set", value_name = "ROLE.FLAG[=VALUE]", value_parser = parse_node_flag)]
    pub node_flags: Vec<(Role, String)>,
}

impl UpOptions {
    /// Returns the flags that these options add to each node of `role`.
    fn list_node_flags(&self, role: Role) -> impl Iterator<Item = String> {
        let certificates = self.certificates_dir.iter().map(|path| format!("--certificates-dir={}", path.display()));
        certificates.chain(self.node_flags.iter().filter(move |flag| flag.0 == role).map(|flag| flag.1.clone()))
    }
}

fn parse_node_flag(text: &str) -> Result<(Role, String), String> {
    let (role, flag) = text.split_once('.').ok_or("expected ROLE.FLAG[=VALUE]")?;
    Ok((crate::node::parse_role(role)?, format!("--{flag}")))
}

/// What `up` remembers between runs.
#[derive(Serialize, Deserialize)]
struct StoredCluster {
    #[serde(flatten)]
    deployment: Deployment,
    counts: NodeCounts,
    /// Once set, losing all coordinators' data stops the cluster instead of resetting it.
    is_initialized: bool,
}

/// A signal ended the start of a cluster.
#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
struct Interrupted;

/// A local cluster that serves SQL.
pub struct LocalCluster {
    supervisor: Supervisor,
    signals: StopSignals,
    /// The SQL address of each frontend.
    pub sql_addresses: Vec<String>,
    page_url: String,
    _ports: PortAllocator,
    _directory_lock: tidemark_runtime::fs::File,
}

impl LocalCluster {
    /// Starts the nodes and waits until all have registered and every frontend listens. On an error or
    /// a signal it stops them first.
    pub async fn start(options: &UpOptions) -> anyhow::Result<Self> {
        let mut signals = StopSignals::install()?;
        let directory = std::path::absolute(&options.data_dir)?;
        let directory_lock = files::lock_directory(&directory)?;
        std::fs::remove_file(supervisor::get_manifest_path(&directory)).ok();
        let path = get_deployment_path(&directory);
        let mut ports = PortAllocator::default();
        let previous: Option<StoredCluster> = path.exists().then(|| files::read_json(&path)).transpose()?;
        let previous_counts = previous.as_ref().map(|stored| stored.counts);
        let stored = prepare_deployment(previous, &options.topology, &mut ports)?;
        let nodes = topology::list_nodes(stored.counts, &stored.deployment, &directory, options, &mut ports)?;
        let credentials = options.certificates_dir.as_deref().map(NodeCredentials::load).transpose()?;
        let scheme = if credentials.is_some() { "https" } else { "http" };
        // The number of clusters cannot decrease, so a start that fails does not raise it.
        let mut counts = stored.counts;
        counts.clusters = previous_counts.unwrap_or(counts).clusters;
        files::write_json(&path, &StoredCluster { counts, deployment: stored.deployment.clone(), ..stored })?;

        let mut supervisor =
            Supervisor::start(&directory, nodes.clone(), options.restart_delay, !stored.is_initialized);
        let has_default_cluster = supervisor.get_default_cluster_event();
        let serving = wait_until_serving(stored.deployment.clone(), credentials, nodes.clone(), has_default_cluster);
        let result = tokio::select! {
            result = serving => result,
            error = supervisor.wait_for_failure() => Err(error),
            () = signals.wait_for_signal() => Err(Interrupted.into()),
            never = report_slow_start(&directory) => match never {},
        };
        let result = result.and_then(|()| files::write_json(&path, &StoredCluster { is_initialized: true, ..stored }));
        if let Err(error) = result.and_then(|()| supervisor.mark_serving()) {
            supervisor.stop().await;
            return Err(error);
        }
        let frontend = nodes.iter().find(|node| node.role == Role::Frontend).context("the cluster has no frontend")?;
        let page_url = format!("{scheme}://{}/", frontend.http_address);
        let sql_addresses = nodes.into_iter().filter_map(|node| node.sql_address).collect();
        Ok(Self { supervisor, signals, sql_addresses, page_url, _ports: ports, _directory_lock: directory_lock })
    }

    /// Waits for SIGINT or SIGTERM, which no longer end the process by themselves. Cancel safe.
    pub async fn wait_for_signal(&mut self) {
        self.signals.wait_for_signal().await;
    }

    /// Prints how to connect, supervises until SIGINT or SIGTERM, and stops every node.
    pub async fn serve_until_signal(mut self) -> anyhow::Result<()> {
        println!("Tidemark is serving. Press Ctrl-C to stop it.");
        for address in &self.sql_addresses {
            println!("  psql postgres://postgres@{address}/postgres");
        }
        println!("  Web page: {}", self.page_url);
        let result = tokio::select! {
            () = self.signals.wait_for_signal() => Ok(()),
            error = self.supervisor.wait_for_failure() => Err(error),
        };
        self.stop().await;
        result
    }

    /// Stops every node and waits for it.
    pub async fn stop(mut self) {
        self.supervisor.stop().await;
    }
}

/// Keeps or creates the deployment's identity, and adds this run's node counts and addresses.
fn prepare_deployment(
    previous: Option<StoredCluster>,
    topology: &Topology,
    ports: &mut PortAllocator,
) -> anyhow::Result<StoredCluster> {
    let counts = NodeCounts::resolve(topology, previous.as_ref().map(|stored| stored.counts))?;
    let coordinator_addresses =
        (0..counts.coordinators).map(|_| ports.allocate_address(0, 0)).collect::<Result<_, _>>()?;
    let (deployment_id, is_initialized) = match previous {
        Some(stored) => (stored.deployment.deployment_id, stored.is_initialized),
        None => (format!("{:016x}", rand::random::<u64>()), false),
    };
    Ok(StoredCluster { deployment: Deployment { deployment_id, coordinator_addresses }, counts, is_initialized })
}

async fn report_slow_start(directory: &Path) -> Infallible {
    tokio::time::sleep(SLOW_START_NOTICE).await;
    eprintln!("still starting; the nodes' logs are in {}", directory.join("logs").display());
    std::future::pending().await
}

async fn wait_until_serving(
    deployment: Deployment,
    credentials: Option<NodeCredentials>,
    nodes: Vec<NodeProcess>,
    has_default_cluster: Arc<SetOnce<()>>,
) -> anyhow::Result<()> {
    // The client's background tasks end with this runtime, instead of following the feed for ever.
    let runtime = crate::runtime::build_runtime(
        "start-probe",
        Some(NonZeroUsize::MIN),
        tidemark_runtime::ThreadPriority::Normal,
    )?;
    let probe = runtime.spawn(wait_for_nodes(deployment, credentials, nodes, has_default_cluster));
    probe.await?
}

async fn wait_for_nodes(
    Deployment { deployment_id, coordinator_addresses }: Deployment,
    credentials: Option<NodeCredentials>,
    nodes: Vec<NodeProcess>,
    has_default_cluster: Arc<SetOnce<()>>,
) -> anyhow::Result<()> {
    let config = NetworkConfig { credentials, ..NetworkConfig::for_loopback("supervisor", &deployment_id) };
    let network = Network::bind(config).await?;
    network.set_deployment_identity(crate::node::fetch_identity(&network, &coordinator_addresses).await?);
    let control = ControlClient::start(&network, ControlConfig { coordinator_addresses, registration: None }).await?;
    control.watch_metadata().wait_for(|metadata| metadata.catalog.list_clusters().next().is_some()).await?;
    has_default_cluster.set(())?;
    let is_complete = |metadata: &Arc<Metadata>| {
        let has_log = metadata.logs.get(&Metadata::DEFAULT_LOG).is_some();
        has_log && nodes.iter().all(|node| metadata.find_node(&node.name).is_some())
    };
    control.watch_metadata().wait_for(is_complete).await?;
    while !has_running_nodes(&network, &control.get_metadata(), &nodes).await {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    // A statement uses the metadata of the published cut, which can be older than the committed metadata.
    let version = control.get_metadata().version;
    control.watch_published().wait_for(|published| published.metadata_version >= version).await?;
    for address in nodes.iter().filter_map(|node| node.sql_address.as_ref()) {
        while tokio::net::TcpStream::connect(address).await.is_err() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Returns whether at least half of the `nodes` of each role answer at their registered addresses. After a restart,
/// `metadata` also has the registrations of the previous run, and one node that cannot start must not stop the others.
async fn has_running_nodes(network: &Network, metadata: &Metadata, nodes: &[NodeProcess]) -> bool {
    for peers in nodes.chunk_by(|left, right| left.role == right.role) {
        let registered = peers.iter().filter_map(|node| metadata.find_node(&node.name));
        let probes = registered.map(|node| network.connect::<(), ()>(&node.address, Service::Health));
        if 2 * futures::future::join_all(probes).await.iter().flatten().count() < peers.len() {
            return false;
        }
    }
    true
}

/// Runs a local cluster in the foreground.
pub async fn run_cluster(options: UpOptions) -> anyhow::Result<()> {
    match LocalCluster::start(&options).await {
        Err(error) if error.is::<Interrupted>() => Ok(()),
        cluster => cluster?.serve_until_signal().await,
    }
}
