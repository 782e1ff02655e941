//! The processes of a cluster whose traffic passes through a [`Network`].

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::RunOptions;
use super::network::{HTTP_PORT, Link, NODE_PORT, PROXY_PORT, SQL_PORT};
use super::platform::{NEXT_BUILD_FLAG, Network, Platform, Process, ProcessSpec};
use super::topology::{LANE_COUNT, Topology};
use crate::workload::{Frontends, RECOVERY_TIMEOUT};

const SHARED_HOST_PORT: u16 = 7404;

/// Nearly all changes move to disk as soon as they may.
const SMALL_HISTORY_BUDGET_BYTES: usize = 64 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the links from `node` to each other node of `peers`, and those back.
pub fn list_links(node: usize, peers: impl IntoIterator<Item = usize>) -> [Vec<Link>; 2] {
    peers.into_iter().filter(|peer| *peer != node).map(|peer| ((node, peer), (peer, node))).unzip().into()
}

/// Returns the links between all pairs of `nodes`.
pub fn list_links_among(nodes: impl Iterator<Item = usize> + Clone) -> Vec<Link> {
    nodes.clone().flat_map(|node| list_links(node, nodes.clone().filter(|peer| *peer > node)).concat()).collect()
}

/// What differs between the processes of one node.
pub struct ProcessOptions {
    pub data_directory: PathBuf,
    /// Added to each port on which it listens.
    pub port_offset: u16,
    pub advertised_port: u16,
    pub should_initialize: bool,
    pub memory_limit_bytes: Option<usize>,
    pub history_budget_bytes: Option<usize>,
    pub history_quota_bytes: Option<usize>,
}

/// Dropping it kills every node.
pub struct Cluster {
    options: RunOptions,
    directory: PathBuf,
    processes: Vec<Mutex<Option<Arc<dyn Process>>>>,
    clock_offsets_ms: Mutex<Vec<i64>>,
    /// The coordinators that started first. The nodes of other roles never list more.
    founder_count: usize,
    /// Whether the coordinators list all of `topology`.
    has_grown: AtomicBool,
    /// Whether each node starts with the next build.
    upgraded_nodes: Mutex<Vec<bool>>,
    pub topology: Topology,
    pub platform: Arc<dyn Platform>,
    pub network: Box<dyn Network>,
}

impl Cluster {
    /// Starts all nodes, with their data and logs under `directory`, and waits until they are up.
    pub async fn start(options: &RunOptions, directory: &Path, topology: Topology) -> anyhow::Result<Self> {
        Self::start_with_founders(options, directory, topology, topology.coordinator_count).await
    }

    /// Like [`Self::start`], with only the first `founder_count` coordinators.
    pub async fn start_with_founders(
        options: &RunOptions,
        directory: &Path,
        topology: Topology,
        founder_count: usize,
    ) -> anyhow::Result<Self> {
        let mut cluster = Self {
            founder_count,
            has_grown: AtomicBool::new(false),
            upgraded_nodes: Mutex::new(vec![options.starts_upgraded; topology.list_nodes().len()]),
            options: options.clone(),
            directory: directory.into(),
            processes: topology.list_nodes().map(|_| Mutex::default()).collect(),
            clock_offsets_ms: Mutex::new(vec![0; topology.coordinator_count]),
            topology,
            platform: options.platform.clone(),
            network: options.platform.start_network(topology.list_nodes().len()).await?,
        };
        for node in topology.list_replicated_workers().skip(LANE_COUNT) {
            let address = cluster.get_advertised_address(node, PROXY_PORT);
            cluster.network.add_alias(address, node)?;
        }
        for node in cluster.list_nodes().filter(|node| !cluster.list_future_coordinators().contains(node)) {
            let is_new = options.platform.list_files(&cluster.get_data_directory(node))?.is_empty();
            let process_options = ProcessOptions {
                should_initialize: is_new && topology.list_coordinators().contains(&node),
                ..cluster.get_process_options(node)
            };
            *cluster.processes[node].lock() = Some(cluster.spawn_process(node, &process_options)?);
        }
        cluster.wait_until_all_up().await?;
        Ok(cluster)
    }

    /// Starts another deployment with the same flags and names but no serving and spare workers, in `directory`.
    pub async fn start_other_deployment(&self, directory: &Path) -> anyhow::Result<Self> {
        Self::start(&self.options, directory, Topology { serving_count: 0, spare_count: 0, ..self.topology }).await
    }

    /// Starts a copy of all data directories in `directory`. Only in the simulator is that copy atomic.
    pub async fn start_fork(&self, directory: &Path) -> anyhow::Result<Self> {
        for node in self.list_nodes() {
            let copy = directory.join(self.topology.get_node_name(node));
            self.platform.copy_directory(&self.get_data_directory(node), &copy)?;
        }
        Self::start(
            &RunOptions { starts_upgraded: self.has_upgraded_node(), ..self.options.clone() },
            directory,
            self.topology,
        )
        .await
    }

    /// Starts another deployment with the same flags, in `directory`.
    pub async fn start_deployment_with_topology(&self, directory: &Path, topology: Topology) -> anyhow::Result<Self> {
        Self::start(&self.options, directory, topology).await
    }

    pub fn list_nodes(&self) -> Range<usize> {
        0..self.processes.len()
    }

    /// Lists the coordinators that no node has in its `--coordinators` yet.
    pub fn list_future_coordinators(&self) -> Range<usize> {
        let count = self.topology.coordinator_count;
        if self.has_grown.load(Ordering::Relaxed) { count..count } else { self.founder_count..count }
    }

    /// Appends them to the `--coordinators` of each coordinator that starts from now on.
    pub fn append_future_coordinators(&self) {
        self.has_grown.store(true, Ordering::Relaxed);
    }

    /// Selects the build of the next processes of `node`.
    pub fn set_upgraded(&self, node: usize, is_upgraded: bool) {
        self.upgraded_nodes.lock()[node] = is_upgraded;
    }

    pub fn is_upgraded(&self, node: usize) -> bool {
        self.upgraded_nodes.lock()[node]
    }

    pub fn has_upgraded_node(&self) -> bool {
        self.upgraded_nodes.lock().contains(&true)
    }

    pub fn get_frontends(&self) -> anyhow::Result<Frontends> {
        let addresses: Vec<_> =
            self.topology.list_frontends().map(|node| self.network.get_address(node, SQL_PORT).to_string()).collect();
        Ok(Frontends::new(&addresses, None, None)?.with_dialer(self.platform.clone()))
    }

    pub fn has_space_for_archives(&self) -> bool {
        self.options.has_space_for_archives
    }

    pub fn exceeds_history_budget(&self) -> bool {
        self.options.exceeds_history_budget
    }

    pub fn get_data_directory(&self, node: usize) -> PathBuf {
        self.directory.join(self.topology.get_node_name(node))
    }

    pub fn get_log_path(&self, node: usize) -> PathBuf {
        self.get_data_directory(node).with_extension("log")
    }

    fn get_clock_path(&self, node: usize) -> PathBuf {
        self.get_data_directory(node).with_extension("clock")
    }

    pub fn get_process_options(&self, node: usize) -> ProcessOptions {
        let data_directory = self.get_data_directory(node);
        ProcessOptions {
            data_directory,
            port_offset: 0,
            advertised_port: PROXY_PORT,
            should_initialize: false,
            memory_limit_bytes: None,
            history_budget_bytes: self.options.exceeds_history_budget.then_some(SMALL_HISTORY_BUDGET_BYTES),
            history_quota_bytes: None,
        }
    }

    /// The second replicated worker of each lane advertises the host of the first.
    fn get_advertised_address(&self, node: usize, port: u16) -> SocketAddr {
        if port == PROXY_PORT && self.topology.list_replicated_workers().skip(LANE_COUNT).any(|worker| worker == node) {
            return self.network.get_address(node - LANE_COUNT, SHARED_HOST_PORT);
        }
        self.network.get_address(node, port)
    }

    fn list_arguments(&self, node: usize, options: &ProcessOptions) -> Vec<String> {
        let get_listen_address = |port: u16| self.network.get_address(node, port + options.port_offset);
        let get_proxy = |node| self.network.get_address(node, PROXY_PORT).to_string();
        let role = self.topology.get_role(node).0;
        let listed_count =
            if role == "coordinator" { self.list_future_coordinators().start } else { self.founder_count };
        let mut arguments = vec![
            "node".into(),
            format!("--role={role}"),
            format!("--name={}", self.topology.get_node_name(node)),
            format!("--data-dir={}", options.data_directory.display()),
            format!("--coordinators={}", (0..listed_count).map(get_proxy).collect::<Vec<_>>().join(",")),
            format!("--listen={}", get_listen_address(NODE_PORT)),
            format!("--advertise={}", self.get_advertised_address(node, options.advertised_port)),
            format!("--http-listen={}", get_listen_address(HTTP_PORT)),
        ];
        // Short history and small checkpoints make faults coincide with compaction and checkpoints.
        arguments.extend(match role {
            "coordinator" => {
                vec![
                    format!("--clock-offset-file={}", self.get_clock_path(node).display()),
                    "--default-history=3s".into(),
                ]
            }
            "ingest" => vec!["--checkpoint-bytes=16384".into(), "--threads=2".into()],
            "frontend" => vec![format!("--sql-listen={}", get_listen_address(SQL_PORT)), "--threads=2".into()],
            "serving" => vec!["--threads=1".into()],
            _ if self.topology.list_replicated_workers().contains(&node) => {
                vec!["--cluster=replicated".into(), "--replication-factor=2".into()]
            }
            _ if self.topology.list_unreplicated_workers().contains(&node) => {
                vec!["--cluster=unreplicated".into(), "--replication-factor=1".into()]
            }
            _ => vec!["--cluster=spare".into()],
        });
        arguments.extend(self.topology.has_zones.then(|| format!("--zone=zone-{}", self.topology.get_zone(node))));
        arguments.extend((role == "compute").then(|| "--threads=2".into()));
        arguments.extend(self.options.node_flags.iter().filter(|flag| flag.0 == role).map(|flag| flag.1.clone()));
        // A frontend's cache would answer most of the lookups that are meant for serving workers.
        if self.topology.serving_count > 0 && node == self.topology.list_frontends().end - 1 {
            arguments.push("--cache-bytes=0".into());
        }
        if matches!(role, "ingest" | "compute") {
            arguments.extend(options.memory_limit_bytes.map(|limit| format!("--memory-limit-bytes={limit}")));
            arguments.extend(options.history_budget_bytes.map(|limit| format!("--history-budget-bytes={limit}")));
            arguments.extend(options.history_quota_bytes.map(|limit| format!("--history-quota-bytes={limit}")));
        }
        arguments.extend(self.is_upgraded(node).then(|| NEXT_BUILD_FLAG.into()));
        arguments.extend(options.should_initialize.then(|| "--initialize".into()));
        arguments
    }

    /// Dropping the result kills the process.
    pub fn spawn_process(&self, node: usize, options: &ProcessOptions) -> anyhow::Result<Arc<dyn Process>> {
        self.platform.spawn_process(ProcessSpec {
            name: self.topology.get_node_name(node),
            ip: self.network.get_address(node, NODE_PORT).ip(),
            arguments: self.list_arguments(node, options),
            log_path: self.get_log_path(node),
        })
    }

    /// Runs the subcommand `arguments` against this deployment. It fails unless that succeeds.
    pub async fn run_tool(&self, arguments: &[&str]) -> anyhow::Result<()> {
        let address = format!("--address={}", self.network.get_address(0, PROXY_PORT));
        let log_path = self.directory.join("tools.log");
        let process = self.platform.spawn_process(ProcessSpec {
            name: arguments[0].into(),
            ip: Ipv4Addr::LOCALHOST.into(),
            arguments: arguments
                .iter()
                .map(|argument| (*argument).into())
                .chain([address])
                .chain(self.has_upgraded_node().then(|| NEXT_BUILD_FLAG.into()))
                .collect(),
            log_path: log_path.clone(),
        })?;
        let status = tokio::time::timeout(RECOVERY_TIMEOUT, process.wait_for_exit()).await;
        if status != Ok(Some(0)) {
            // The error reaches the log through a pipe, possibly after the exit.
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let log = self.platform.read_file(&log_path).unwrap_or_default();
        ensure!(status == Ok(Some(0)), "{arguments:?} ended with {status:?}: {}", String::from_utf8_lossy(&log));
        Ok(())
    }

    pub fn start_node(&self, node: usize) -> anyhow::Result<()> {
        self.start_node_with_options(node, &self.get_process_options(node))
    }

    pub fn start_node_with_options(&self, node: usize, options: &ProcessOptions) -> anyhow::Result<()> {
        *self.processes[node].lock() = Some(self.spawn_process(node, options)?);
        Ok(())
    }

    /// Waits for the status with which the node exits by itself. If it does not, this kills it and returns `None`.
    pub async fn wait_for_exit(&self, node: usize) -> anyhow::Result<Option<i32>> {
        let process = self.processes[node].lock().take().context("the node is not running")?;
        match tokio::time::timeout(RECOVERY_TIMEOUT, process.wait_for_exit()).await {
            Ok(status) => Ok(status),
            Err(_) => process.kill().await.map(|()| None),
        }
    }

    /// Sends SIGKILL and waits for the exit.
    pub async fn kill_node(&self, node: usize) -> anyhow::Result<()> {
        let process = self.get_process(node)?;
        *self.processes[node].lock() = None;
        process.kill().await
    }

    /// Like [`Self::kill_node`], for a node that may have exited by itself.
    pub async fn stop_node(&self, node: usize) -> anyhow::Result<()> {
        let process = self.processes[node].lock().take().context("the node is not running")?;
        if process.wait_for_exit().now_or_never().is_some() { Ok(()) } else { process.kill().await }
    }

    fn ensure_running(&self, node: usize) -> anyhow::Result<()> {
        let status = self.processes[node].lock().as_ref().and_then(|process| process.wait_for_exit().now_or_never());
        let Some(status) = status else { return Ok(()) };
        let (name, log) = (self.topology.get_node_name(node), self.read_log(node));
        anyhow::bail!("{name} exited by itself with {status:?}: {}", log.lines().last().unwrap_or_default())
    }

    pub fn log_event(&self, event: &str) -> anyhow::Result<()> {
        Ok(self.platform.log_event(&self.directory, event)?)
    }

    pub fn read_log(&self, node: usize) -> String {
        String::from_utf8_lossy(&self.platform.read_file(&self.get_log_path(node)).unwrap_or_default()).into()
    }

    /// Returns the process of `node`, which must be running.
    pub fn get_process(&self, node: usize) -> anyhow::Result<Arc<dyn Process>> {
        self.ensure_running(node)?;
        self.processes[node]
            .lock()
            .clone()
            .with_context(|| format!("{} is not running", self.topology.get_node_name(node)))
    }

    pub fn resume_node(&self, node: usize) -> anyhow::Result<()> {
        self.get_process(node)?.resume()
    }

    pub async fn pause_node(&self, node: usize) -> anyhow::Result<()> {
        self.get_process(node)?.pause().await
    }

    /// Moves the wall clock of a coordinator. No other role derives timestamps from its clock.
    pub fn shift_clock(&self, node: usize, shift_ms: i64) -> anyhow::Result<()> {
        let mut offsets_ms = self.clock_offsets_ms.lock();
        offsets_ms[node] += shift_ms;
        let temporary_path = self.directory.join("clock.new");
        self.platform.write_file(&temporary_path, offsets_ms[node].to_string().as_bytes())?;
        Ok(self.platform.rename_path(&temporary_path, &self.get_clock_path(node))?)
    }

    /// Returns the nodes whose names `sql` returns on the frontend `frontend_index`.
    pub async fn query_nodes(&self, frontend_index: usize, sql: &str) -> anyhow::Result<Vec<usize>> {
        let connection = self.get_frontends()?.connect(frontend_index, "public", Duration::from_secs(1)).await?;
        let names = connection.query_text(sql).await?.concat();
        Ok(self.list_nodes().filter(|node| names.contains(&self.topology.get_node_name(*node))).collect())
    }

    /// Waits until the nodes whose names `sql` returns meet `condition`.
    pub async fn wait_for_nodes(&self, sql: &str, condition: impl Fn(&[usize]) -> bool) -> anyhow::Result<()> {
        let started_at = Instant::now();
        loop {
            let result = self.query_nodes(0, sql).await;
            if result.as_deref().is_ok_and(&condition) {
                return Ok(());
            }
            ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "{sql} still returns the nodes {result:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until every frontend lists every node as up. Fails if a node has exited by itself.
    pub async fn wait_until_all_up(&self) -> anyhow::Result<()> {
        let started_at = Instant::now();
        for frontend_index in 0..self.topology.list_frontends().len() {
            loop {
                self.list_nodes().try_for_each(|node| self.ensure_running(node))?;
                let nodes =
                    self.query_nodes(frontend_index, "SELECT name FROM tidemark.nodes WHERE status = 'up'").await;
                if nodes
                    .as_ref()
                    .is_ok_and(|nodes| nodes.len() + self.list_future_coordinators().len() == self.list_nodes().len())
                {
                    break;
                }
                ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "the nodes that are up are only {nodes:?}");
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}
