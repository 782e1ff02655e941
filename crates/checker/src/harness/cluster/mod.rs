//! The processes of a cluster whose traffic passes through a [`Network`].

mod shared_host;

use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;

use super::RunOptions;
use super::network::{HTTP_PORT, Link, NODE_PORT, Network, PROXY_PORT, SQL_PORT};
use crate::workload::{Frontends, RECOVERY_TIMEOUT};

pub const COORDINATORS: Range<usize> = 0..3;
/// One more than a log has replicas, so that a dead replica can be replaced.
pub const INGEST_WORKERS: Range<usize> = 3..7;
/// Two in each lane. Their lanes alternate.
pub const REPLICATED_WORKERS: Range<usize> = 7..11;
pub const UNREPLICATED_WORKERS: Range<usize> = 11..13;
pub const FRONTENDS: Range<usize> = 13..15;
/// Two in each lane, so that a range can move within its lane. They are last, because a run may omit them.
pub const SERVING_WORKERS: Range<usize> = 15..19;
pub const LANE_COUNT: usize = 2;
const SHARED_HOST_PORT: u16 = 7404;

/// About half of what [`Workload::retain_bulk_history`](crate::workload::Workload::retain_bulk_history) retains.
const SMALL_HISTORY_BUDGET_BYTES: usize = 24 << 20;

fn get_role(node: usize) -> (&'static str, usize) {
    let roles = [
        ("serving", SERVING_WORKERS),
        ("frontend", FRONTENDS),
        ("compute", REPLICATED_WORKERS),
        ("ingest", INGEST_WORKERS),
    ];
    let role = roles.into_iter().find(|(_, nodes)| node >= nodes.start);
    role.map_or(("coordinator", node), |(role, nodes)| (role, node - nodes.start))
}

pub fn get_node_name(node: usize) -> String {
    let (role, index) = get_role(node);
    format!("{role}-{index}")
}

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
}

/// Dropping it kills every node.
pub struct Cluster {
    options: RunOptions,
    directory: PathBuf,
    processes: Vec<Mutex<Option<Child>>>,
    clock_offsets_ms: Mutex<[i64; COORDINATORS.end]>,
    host_forwarders: JoinSet<()>,
    pub network: Network,
}

impl Cluster {
    /// Starts all nodes, with their data and logs under `directory`, and waits until they are up.
    pub async fn start(options: &RunOptions, directory: &Path, has_serving_workers: bool) -> anyhow::Result<Self> {
        ensure!(options.binary.is_file(), "the executable {} does not exist", options.binary.display());
        let node_count = if has_serving_workers { SERVING_WORKERS.end } else { SERVING_WORKERS.start };
        let mut cluster = Self {
            host_forwarders: JoinSet::new(),
            options: options.clone(),
            directory: directory.into(),
            processes: (0..node_count).map(|_| Mutex::default()).collect(),
            clock_offsets_ms: Mutex::default(),
            network: Network::start(node_count).await?,
        };
        for node in REPLICATED_WORKERS {
            let (address, proxy_address) =
                (cluster.get_advertised_address(node, PROXY_PORT), cluster.network.get_address(node, PROXY_PORT));
            if address != proxy_address {
                cluster
                    .host_forwarders
                    .spawn(shared_host::forward_to_proxy(TcpListener::bind(address).await?, proxy_address));
            }
        }
        for node in cluster.list_nodes() {
            let process_options =
                ProcessOptions { should_initialize: COORDINATORS.contains(&node), ..cluster.get_process_options(node) };
            *cluster.processes[node].lock() = Some(cluster.spawn_process(node, &process_options)?);
        }
        cluster.wait_until_all_up().await?;
        Ok(cluster)
    }

    /// Starts another deployment with the same flags and names but no serving workers, in `directory`.
    pub async fn start_other_deployment(&self, directory: &Path) -> anyhow::Result<Self> {
        Self::start(&self.options, directory, false).await
    }

    pub fn list_nodes(&self) -> Range<usize> {
        0..self.processes.len()
    }

    pub fn has_serving_workers(&self) -> bool {
        self.list_nodes().contains(&SERVING_WORKERS.start)
    }

    pub fn get_frontends(&self) -> anyhow::Result<Frontends> {
        let addresses: Vec<_> = FRONTENDS.map(|node| self.network.get_address(node, SQL_PORT).to_string()).collect();
        Frontends::new(&addresses, None, None)
    }

    pub fn get_data_directory(&self, node: usize) -> PathBuf {
        self.directory.join(get_node_name(node))
    }

    pub fn get_log_path(&self, node: usize) -> PathBuf {
        self.get_data_directory(node).with_extension("log")
    }

    fn get_clock_path(&self, node: usize) -> PathBuf {
        self.get_data_directory(node).with_extension("clock")
    }

    pub fn get_process_options(&self, node: usize) -> ProcessOptions {
        let data_directory = self.get_data_directory(node);
        ProcessOptions { data_directory, port_offset: 0, advertised_port: PROXY_PORT, should_initialize: false }
    }

    /// The second replicated worker of each lane advertises the host of the first.
    fn get_advertised_address(&self, node: usize, port: u16) -> SocketAddr {
        if port == PROXY_PORT && REPLICATED_WORKERS.skip(LANE_COUNT).any(|worker| worker == node) {
            return self.network.get_address(node - LANE_COUNT, SHARED_HOST_PORT);
        }
        self.network.get_address(node, port)
    }

    fn list_arguments(&self, node: usize, options: &ProcessOptions) -> Vec<String> {
        let get_listen_address = |port: u16| self.network.get_address(node, port + options.port_offset);
        let get_proxy = |node| self.network.get_address(node, PROXY_PORT).to_string();
        let role = get_role(node).0;
        let mut arguments = vec![
            format!("--role={role}"),
            format!("--name={}", get_node_name(node)),
            format!("--data-dir={}", options.data_directory.display()),
            format!("--coordinators={}", COORDINATORS.map(get_proxy).collect::<Vec<_>>().join(",")),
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
            _ if REPLICATED_WORKERS.contains(&node) => {
                vec!["--cluster=replicated".into(), "--replication-factor=2".into()]
            }
            _ => vec!["--cluster=unreplicated".into(), "--replication-factor=1".into()],
        });
        arguments.extend((role == "compute").then(|| "--threads=2".into()));
        // A frontend's cache would answer most of the lookups that are meant for serving workers.
        if self.has_serving_workers() && node == FRONTENDS.end - 1 {
            arguments.push("--cache-bytes=0".into());
        }
        if role == "ingest" && self.options.exceeds_history_budget {
            arguments.push(format!("--history-budget-bytes={SMALL_HISTORY_BUDGET_BYTES}"));
        }
        arguments
    }

    /// Dropping the result kills the process.
    pub fn spawn_process(&self, node: usize, options: &ProcessOptions) -> anyhow::Result<Child> {
        // SAFETY: ignoring a signal has no preconditions. The node inherits it, so a full disk gives it errors.
        unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
        // In the caller's process group, a paused node would get SIGHUP when the shell exits. Both wrappers keep the
        // process id. A `pre_exec` hook would need `fork`, which stalls all sessions while it maps a large history.
        let mut command = Command::new("setsid");
        command.args(["setpriv", "--pdeathsig=KILL", "--"]).arg(&self.options.binary);
        command
            .arg("node")
            .args(self.list_arguments(node, options))
            .args(options.should_initialize.then_some("--initialize"));
        command.envs(self.options.planted_bug.map(|name| ("TIDEMARK_PLANTED_BUG", name)));
        let child =
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn();
        let mut child = child.context("cannot start setsid, which is part of util-linux")?;
        // Through a pipe, the log is exempt from the node's file size limit.
        let mut output = child.stderr.take().context("the node has no stderr")?;
        let log = std::fs::File::options().create(true).append(true).open(self.get_log_path(node))?;
        tokio::spawn(async move { tokio::io::copy(&mut output, &mut tokio::fs::File::from_std(log)).await });
        Ok(child)
    }

    pub fn start_node(&self, node: usize) -> anyhow::Result<()> {
        *self.processes[node].lock() = Some(self.spawn_process(node, &self.get_process_options(node))?);
        Ok(())
    }

    /// Waits until the node exits by itself. If it does not, this kills it and returns `None`.
    pub async fn wait_for_exit(&self, node: usize) -> anyhow::Result<Option<ExitStatus>> {
        let mut child = self.processes[node].lock().take().context("the node is not running")?;
        let Ok(status) = tokio::time::timeout(RECOVERY_TIMEOUT, child.wait()).await else {
            child.kill().await?;
            return Ok(None);
        };
        Ok(Some(status?))
    }

    /// Sends SIGKILL and waits for the exit.
    pub async fn kill_node(&self, node: usize) -> anyhow::Result<()> {
        self.check_running(node)?;
        let child = self.processes[node].lock().take();
        Ok(child.context("the node was killed twice")?.kill().await?)
    }

    fn check_running(&self, node: usize) -> anyhow::Result<()> {
        let status = self.processes[node].lock().as_mut().map(Child::try_wait).transpose()?.flatten();
        status.map_or(Ok(()), |status| Err(anyhow::anyhow!("{} exited by itself ({status})", get_node_name(node))))
    }

    pub fn get_pid(&self, node: usize) -> anyhow::Result<libc::pid_t> {
        self.check_running(node)?;
        let pid = self.processes[node].lock().as_ref().and_then(Child::id);
        Ok(pid.with_context(|| format!("{} is not running", get_node_name(node)))?.try_into()?)
    }

    pub fn resume_node(&self, node: usize) -> anyhow::Result<()> {
        // SAFETY: `kill` has no memory preconditions.
        ensure!(unsafe { libc::kill(self.get_pid(node)?, libc::SIGCONT) } == 0, std::io::Error::last_os_error());
        Ok(())
    }

    /// Sends SIGSTOP and waits until all threads have stopped.
    pub async fn pause_node(&self, node: usize) -> anyhow::Result<()> {
        let pid = self.get_pid(node)?;
        let wait_for_stop = move || {
            // SAFETY: `information` outlives the call, and all-zero bytes are a valid `siginfo_t`.
            unsafe {
                let mut information = std::mem::zeroed();
                libc::kill(pid, libc::SIGSTOP);
                libc::waitid(libc::P_PID, pid as _, &mut information, libc::WSTOPPED | libc::WEXITED | libc::WNOWAIT)
            }
        };
        tokio::task::spawn_blocking(wait_for_stop).await?;
        Ok(())
    }

    /// Makes every write to a file fail, or ends that.
    pub fn set_disk_full(&self, node: usize, is_full: bool) -> anyhow::Result<()> {
        let limit =
            libc::rlimit { rlim_cur: if is_full { 0 } else { libc::RLIM_INFINITY }, rlim_max: libc::RLIM_INFINITY };
        // SAFETY: `limit` outlives the call, and the old limit is not requested.
        let result = unsafe { libc::prlimit(self.get_pid(node)?, libc::RLIMIT_FSIZE, &limit, std::ptr::null_mut()) };
        ensure!(result == 0, std::io::Error::last_os_error());
        Ok(())
    }

    /// Moves the wall clock of a coordinator. No other role derives timestamps from its clock.
    pub fn shift_clock(&self, node: usize, shift_ms: i64) -> anyhow::Result<()> {
        let mut offsets_ms = self.clock_offsets_ms.lock();
        offsets_ms[node] += shift_ms;
        let temporary_path = self.directory.join("clock.new");
        std::fs::write(&temporary_path, offsets_ms[node].to_string())?;
        Ok(std::fs::rename(temporary_path, self.get_clock_path(node))?)
    }

    /// Returns the nodes whose names `sql` returns on the frontend `frontend_index`.
    pub async fn query_nodes(&self, frontend_index: usize, sql: &str) -> anyhow::Result<Vec<usize>> {
        let connection = self.get_frontends()?.connect(frontend_index, "public", Duration::from_secs(1)).await?;
        let names = connection.query_text(sql).await?.concat();
        Ok(self.list_nodes().filter(|node| names.contains(&get_node_name(*node))).collect())
    }

    /// Waits until every frontend lists every node as up. Fails if a node has exited by itself.
    pub async fn wait_until_all_up(&self) -> anyhow::Result<()> {
        let started_at = Instant::now();
        for frontend_index in 0..FRONTENDS.len() {
            loop {
                self.list_nodes().try_for_each(|node| self.check_running(node))?;
                let nodes =
                    self.query_nodes(frontend_index, "SELECT name FROM tidemark.nodes WHERE status = 'up'").await;
                if nodes.as_ref().is_ok_and(|nodes| nodes.len() == self.list_nodes().len()) {
                    break;
                }
                ensure!(started_at.elapsed() < RECOVERY_TIMEOUT, "the nodes that are up are only {nodes:?}");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        Ok(())
    }
}
