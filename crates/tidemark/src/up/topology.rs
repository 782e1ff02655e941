//! The nodes of a local cluster and their command lines.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tidemark_catalog::metadata::Role;
use tidemark_protocol::node::Deployment;
use tokio::net::TcpSocket;

use super::UpOptions;
use super::memory_shares::divide_memory;

/// The number of nodes of each role. A restart keeps the counts that it does not name.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct Topology {
    /// The number of coordinators, 1 or 3 [default: 3].
    #[arg(long)]
    pub coordinators: Option<usize>,
    /// The number of frontends [default: 2].
    #[arg(long)]
    pub frontends: Option<usize>,
    /// The number of ingest workers [default: 3].
    #[arg(long)]
    pub ingest_workers: Option<usize>,
    /// The number of workers that hold serving copies [default: 0].
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=64))]
    pub serving_workers: Option<u8>,
    /// The number of compute clusters [default: 2].
    #[arg(long)]
    pub clusters: Option<usize>,
    /// The number of compute workers in each cluster [default: 2].
    #[arg(long)]
    pub workers_per_cluster: Option<usize>,
    /// The number of replicas of each view in a new cluster [default: 1].
    #[arg(long)]
    pub replication_factor: Option<usize>,
}

/// A [`Topology`] with every count decided.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeCounts {
    pub coordinators: usize,
    frontends: usize,
    ingest_workers: usize,
    #[serde(default)]
    serving_workers: u8,
    pub(super) clusters: usize,
    workers_per_cluster: usize,
    replication_factor: usize,
}

impl NodeCounts {
    const DEFAULT: Self = Self {
        coordinators: 3,
        frontends: 2,
        ingest_workers: 3,
        serving_workers: 0,
        clusters: 2,
        workers_per_cluster: 2,
        replication_factor: 1,
    };

    /// Takes each count from `flags`, else from the `stored` counts of an earlier run.
    pub fn resolve(flags: &Topology, stored: Option<Self>) -> anyhow::Result<Self> {
        let base = stored.unwrap_or(Self::DEFAULT);
        let choose = |flag: &str, value: Option<usize>, base: usize| {
            ensure!(value.is_none_or(|count| (1..=1024).contains(&count)), "--{flag} must be between 1 and 1024");
            Ok(value.unwrap_or(base))
        };
        let counts = Self {
            coordinators: choose("coordinators", flags.coordinators, base.coordinators)?,
            frontends: choose("frontends", flags.frontends, base.frontends)?,
            serving_workers: flags.serving_workers.unwrap_or(base.serving_workers),
            ingest_workers: choose("ingest-workers", flags.ingest_workers, base.ingest_workers)?,
            clusters: choose("clusters", flags.clusters, base.clusters)?,
            workers_per_cluster: choose("workers-per-cluster", flags.workers_per_cluster, base.workers_per_cluster)?,
            replication_factor: choose("replication-factor", flags.replication_factor, base.replication_factor)?,
        };
        ensure!([1, 3].contains(&counts.coordinators), "--coordinators must be 1 or 3, not {}", counts.coordinators);
        ensure!(
            counts.replication_factor <= counts.workers_per_cluster,
            "--replication-factor {} exceeds --workers-per-cluster {}",
            counts.replication_factor,
            counts.workers_per_cluster
        );
        if let Some(Self { coordinators, ingest_workers, clusters, .. }) = stored {
            ensure!(counts.coordinators == coordinators, "this data directory has {coordinators} coordinators");
            ensure!(
                counts.ingest_workers >= ingest_workers,
                "this data directory has data on {ingest_workers} ingest workers"
            );
            ensure!(
                counts.clusters >= clusters,
                "--clusters {} would leave views without workers: this data directory has {clusters} clusters",
                counts.clusters
            );
        }
        Ok(counts)
    }
}

/// One node of a local cluster, as `cluster.json` lists it.
#[derive(Clone, Debug, Serialize)]
pub struct NodeProcess {
    pub name: String,
    #[serde(serialize_with = "serialize_role")]
    pub role: Role,
    pub pid: u32,
    pub data_dir: PathBuf,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sql_address: Option<String>,
    pub http_address: String,
    #[serde(skip)]
    pub arguments: Vec<String>,
}

fn serialize_role<S: serde::Serializer>(role: &Role, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(role)
}

/// Chooses loopback ports that stay the same when a node restarts.
///
/// On Linux it keeps each port bound without listening. A node can then listen on it, and the kernel
/// gives it to no other socket that asks for a free port.
#[derive(Default)]
pub struct PortAllocator(Vec<TcpSocket>);

impl PortAllocator {
    /// Returns the address of the port `first_port + offset`, or of a free port if `first_port` is 0.
    pub fn allocate_address(&mut self, first_port: u16, offset: usize) -> anyhow::Result<String> {
        let port = if first_port == 0 { 0 } else { usize::from(first_port) + offset };
        let port = u16::try_from(port).with_context(|| format!("port {port} exceeds {}", u16::MAX))?;
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(([127, 0, 0, 1], port).into()).with_context(|| format!("cannot listen on port {port}"))?;
        let address = socket.local_addr()?.to_string();
        if cfg!(target_os = "linux") {
            self.0.push(socket);
        }
        Ok(address)
    }
}

/// Lists the nodes with their flags.
pub fn list_nodes(
    counts: NodeCounts,
    deployment: &Deployment,
    directory: &Path,
    options: &UpOptions,
    ports: &mut PortAllocator,
) -> anyhow::Result<Vec<NodeProcess>> {
    let build_node = |role: Role, index: usize, flags: &[String]| {
        let name = format!("{role}-{index}");
        let data_dir = directory.join(&name);
        let common = [
            format!("--role={role}"),
            format!("--name={name}"),
            format!("--data-dir={}", data_dir.display()),
            format!("--deployment-id={}", deployment.deployment_id),
            format!("--coordinators={}", deployment.coordinator_addresses.join(",")),
            "--exit-with-stdin".into(),
        ];
        let arguments = [&common, flags].concat();
        NodeProcess { name, role, pid: 0, data_dir, sql_address: None, http_address: String::new(), arguments }
    };
    // The nodes share this machine, so each role gets a part of its cores.
    let core_count = std::thread::available_parallelism()?.get();
    let share_threads = |divisor: usize| format!("--threads={}", (core_count / divisor).max(1));
    let mut nodes = Vec::new();
    for (index, address) in deployment.coordinator_addresses.iter().enumerate() {
        let flags = [
            format!("--listen={address}"),
            format!("--log-replicas={}", counts.ingest_workers.min(3)),
            format!("--location={}", directory.canonicalize()?.display()),
        ];
        nodes.push(build_node(Role::Coordinator, index, &flags));
    }
    for index in 0..counts.ingest_workers {
        nodes.push(build_node(Role::Ingest, index, &[share_threads(3 * counts.ingest_workers)]));
    }
    let worker_count = counts.clusters * counts.workers_per_cluster;
    for index in 0..worker_count {
        let flags = [
            format!("--cluster=cluster_{}", index % counts.clusters),
            format!("--replication-factor={}", counts.replication_factor),
            share_threads(4 * worker_count),
        ];
        nodes.push(build_node(Role::Compute, index, &flags));
    }
    for index in 0..counts.serving_workers.into() {
        nodes.push(build_node(Role::Serving, index, &[share_threads(4 * usize::from(counts.serving_workers))]));
    }
    for index in 0..counts.frontends {
        let address = ports.allocate_address(options.port, index).context("choose another --port")?;
        let node = build_node(
            Role::Frontend,
            index,
            &[format!("--sql-listen={address}"), share_threads(4 * counts.frontends)],
        );
        nodes.push(NodeProcess { sql_address: Some(address), ..node });
    }
    let roles: Vec<Role> = nodes.iter().map(|node| node.role).collect();
    let limits = divide_memory(options.memory_limit_bytes, &roles)?;
    for (node, limit_bytes) in nodes.iter_mut().zip(&limits) {
        node.arguments.push(format!("--memory-limit-bytes={limit_bytes}"));
        // The shares follow the rows, but every node has the catalog, and only their sum has a cap.
        if !options.list_node_flags(node.role).any(|flag| flag.starts_with("--memory-limit-bytes")) {
            node.arguments.push(format!("--catalog-memory-bytes={}", limits.iter().sum::<usize>() / limits.len()));
        }
    }
    let (frontends, others): (Vec<_>, Vec<_>) = nodes.iter_mut().partition(|node| node.role == Role::Frontend);
    for (index, node) in frontends.into_iter().chain(others).enumerate() {
        node.http_address = ports.allocate_address(options.http_port, index).context("choose another --http-port")?;
        node.arguments.push(format!("--http-listen={}", node.http_address));
        node.arguments.extend(options.list_node_flags(node.role));
    }
    Ok(nodes)
}
