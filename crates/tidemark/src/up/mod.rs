//! `tidemark up`: a local cluster with one process per node.

mod supervisor;
mod topology;

use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tidemark_rpc::control::ControlConfig;
use tidemark_rpc::{ControlClient, Metadata, Network, NetworkConfig, Role};
use tokio::signal::unix::{SignalKind, signal};

use self::supervisor::Supervisor;
pub use self::topology::Topology;
use self::topology::{NodeCounts, NodeProcess, PortAllocator};
use crate::deployment::{DEFAULT_DATA_DIRECTORY, Deployment};
use crate::files;

const SLOW_START_NOTICE: Duration = Duration::from_secs(15);

/// The options of `tidemark up`.
#[derive(Clone, Debug, clap::Parser)]
pub struct UpOptions {
    /// The directory of the nodes' data and logs.
    #[arg(long, default_value = DEFAULT_DATA_DIRECTORY)]
    pub data_dir: PathBuf,
    /// The SQL port of the first frontend; further frontends follow it. 0 picks free ports.
    #[arg(long, default_value_t = 6875)]
    pub port: u16,
    #[command(flatten)]
    pub topology: Topology,
    /// The delay before a node that exited is started again.
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    pub restart_delay: Duration,
    /// Pass a flag of `tidemark node` to all nodes of a role, as in `coordinator.tick=5ms`.
    #[arg(long = "set", value_name = "ROLE.FLAG[=VALUE]", value_parser = parse_node_flag)]
    pub node_flags: Vec<(Role, String)>,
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

/// A local cluster that serves SQL.
pub struct LocalCluster {
    supervisor: Supervisor,
    /// The SQL address of each frontend.
    pub sql_addresses: Vec<String>,
    _directory_lock: File,
}

impl LocalCluster {
    /// Starts the nodes and waits until all have registered and every frontend listens.
    pub async fn start(options: &UpOptions) -> anyhow::Result<Self> {
        let directory = std::path::absolute(&options.data_dir)?;
        let directory_lock = files::lock_directory(&directory)?;
        std::fs::remove_file(supervisor::get_manifest_path(&directory)).ok();
        let path = Deployment::get_path(&directory);
        let previous: Option<StoredCluster> = path.exists().then(|| files::read_json(&path)).transpose()?;
        let counts = NodeCounts::resolve(&options.topology, previous.as_ref().map(|stored| stored.counts))?;
        let mut ports = PortAllocator::default();
        let coordinator_addresses =
            (0..counts.coordinators).map(|_| ports.allocate_address(0)).collect::<Result<_, _>>()?;
        let (deployment_id, is_initialized) = match previous {
            Some(stored) => (stored.deployment.deployment_id, stored.is_initialized),
            None => (format!("{:016x}", rand::random::<u64>()), false),
        };
        let deployment = Deployment { deployment_id, coordinator_addresses };
        let mut nodes = topology::list_nodes(counts, &deployment, &directory, options.port, &mut ports)?;
        for node in &mut nodes {
            let flags = options.node_flags.iter().filter(|(role, _)| *role == node.role);
            node.arguments.extend(flags.map(|(_, flag)| flag.clone()));
        }
        let stored = StoredCluster { deployment, counts, is_initialized };
        files::write_json(&path, &stored)?;

        let mut supervisor = Supervisor::start(&directory, nodes.clone(), options.restart_delay, !is_initialized);
        let report_slow_start = async {
            tokio::time::sleep(SLOW_START_NOTICE).await;
            eprintln!("still starting; the nodes' logs are in {}", directory.join("logs").display());
            std::future::pending().await
        };
        tokio::select! {
            result = wait_until_serving(stored.deployment.clone(), nodes.clone()) => result?,
            error = supervisor.wait_for_failure() => return Err(error),
            () = report_slow_start => {}
        }
        files::write_json(&path, &StoredCluster { is_initialized: true, ..stored })?;
        supervisor.mark_serving()?;
        let sql_addresses = nodes.into_iter().filter_map(|node| node.sql_address).collect();
        Ok(Self { supervisor, sql_addresses, _directory_lock: directory_lock })
    }

    /// Prints how to connect, supervises until SIGINT or SIGTERM, and stops every node.
    pub async fn serve_until_signal(mut self) -> anyhow::Result<()> {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        println!("Tidemark is serving. Press Ctrl-C to stop it.");
        for address in &self.sql_addresses {
            println!("  psql postgres://postgres@{address}/postgres");
        }
        let result = tokio::select! {
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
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

async fn wait_until_serving(deployment: Deployment, nodes: Vec<NodeProcess>) -> anyhow::Result<()> {
    // The client's background tasks end with this runtime, instead of following the feed for ever.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || sender.send(runtime.block_on(wait_for_nodes(deployment, &nodes))));
    receiver.await.context("the readiness check ended")?
}

async fn wait_for_nodes(deployment: Deployment, nodes: &[NodeProcess]) -> anyhow::Result<()> {
    let Deployment { deployment_id, coordinator_addresses } = deployment;
    let network = Network::bind(NetworkConfig::for_loopback("supervisor", &deployment_id)).await?;
    let control = ControlClient::start(&network, ControlConfig { coordinator_addresses, registration: None }).await?;
    let is_complete = |metadata: &std::sync::Arc<Metadata>| {
        let has_log = metadata.logs.get(&Metadata::DEFAULT_LOG).is_some();
        has_log && nodes.iter().all(|node| metadata.find_node(&node.name).is_some())
    };
    control.watch_metadata().wait_for(is_complete).await?;
    for address in nodes.iter().filter_map(|node| node.sql_address.as_ref()) {
        while tokio::net::TcpStream::connect(address).await.is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    Ok(())
}

/// Runs a local cluster in the foreground.
pub async fn run_cluster(options: UpOptions) -> anyhow::Result<()> {
    LocalCluster::start(&options).await?.serve_until_signal().await
}
