//! Starts the processes of a local cluster and restarts those that exit.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Context;
use tidemark_catalog::metadata::Role;
use tokio::process::{Child, Command};
use tokio::sync::{SetOnce, watch};
use tokio::task::JoinSet;

use super::topology::NodeProcess;

/// A larger log file is replaced when its node starts.
const MAX_LOG_BYTES: u64 = 64 << 20;

struct Shared {
    directory: PathBuf,
    restart_delay: Duration,
    nodes: Mutex<Vec<NodeProcess>>,
    /// Set once SQL is served. From then on coordinators start without `--initialize`.
    is_serving: watch::Sender<bool>,
    may_initialize: bool,
    /// Set once the first compute worker has registered.
    has_default_cluster: Arc<SetOnce<()>>,
    is_stopping: watch::Sender<bool>,
}

/// Owns the node processes. They exit when it is dropped or its process is killed.
pub struct Supervisor {
    shared: Arc<Shared>,
    tasks: JoinSet<anyhow::Result<()>>,
}

impl Supervisor {
    /// Starts every node.
    pub fn start(directory: &Path, nodes: Vec<NodeProcess>, restart_delay: Duration, may_initialize: bool) -> Self {
        let node_count = nodes.len();
        let shared = Arc::new(Shared {
            directory: directory.into(),
            restart_delay,
            nodes: Mutex::new(nodes),
            is_serving: watch::Sender::new(false),
            may_initialize,
            has_default_cluster: Arc::default(),
            is_stopping: watch::Sender::new(false),
        });
        Self { tasks: (0..node_count).map(|index| shared.clone().supervise_node(index)).collect(), shared }
    }

    /// Returns the event to set once a cluster exists. In a new deployment only the first compute worker starts before
    /// it, because a worker's registration creates its cluster and the oldest cluster is the default one.
    pub fn get_default_cluster_event(&self) -> Arc<SetOnce<()>> {
        self.shared.has_default_cluster.clone()
    }

    /// Writes `cluster.json`, and from now on rewrites it after each restart.
    pub fn mark_serving(&self) -> anyhow::Result<()> {
        self.shared.is_serving.send_replace(true);
        self.shared.write_manifest()
    }

    /// Returns when a node cannot be started, or rejects its options before SQL is served.
    pub async fn wait_for_failure(&mut self) -> anyhow::Error {
        match self.tasks.join_next().await {
            Some(Ok(Err(error))) => error,
            other => anyhow::anyhow!("a node's supervision ended: {other:?}"),
        }
    }

    /// Kills every node and waits for it.
    pub async fn stop(&mut self) {
        self.shared.is_stopping.send_replace(true);
        while self.tasks.join_next().await.is_some() {}
        std::fs::remove_file(get_manifest_path(&self.shared.directory)).ok();
    }
}

/// Returns the path of `cluster.json`.
pub fn get_manifest_path(directory: &Path) -> PathBuf {
    directory.join("cluster.json")
}

impl Shared {
    fn lock_nodes(&self) -> std::sync::MutexGuard<'_, Vec<NodeProcess>> {
        self.nodes.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    fn write_manifest(&self) -> anyhow::Result<()> {
        let nodes = self.lock_nodes();
        crate::files::write_json(&get_manifest_path(&self.directory), &serde_json::json!({ "nodes": *nodes }))
    }

    fn spawn_process(&self, node: &NodeProcess, log_path: &Path) -> anyhow::Result<Child> {
        tidemark_runtime::fs::create_private_directory(&self.directory.join("logs"))?;
        if log_path.metadata().is_ok_and(|metadata| metadata.len() > MAX_LOG_BYTES) {
            std::fs::rename(log_path, log_path.with_extension("log.old"))?;
        }
        let log = File::options().create(true).append(true).mode(0o600).open(log_path)?;
        let initialize = node.role == Role::Coordinator && self.may_initialize && !*self.is_serving.borrow();
        let mut command = Command::from(crate::build_own_command()?);
        command.arg("node").args(&node.arguments).args(initialize.then_some("--initialize"));
        // In a group of its own, a node gets no SIGINT from the terminal and so is not restarted by it.
        Ok(command
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .kill_on_drop(true)
            .spawn()?)
    }

    async fn supervise_node(self: Arc<Self>, index: usize) -> anyhow::Result<()> {
        let node = self.lock_nodes()[index].clone();
        let log_path = self.directory.join("logs").join(format!("{}.log", node.name));
        let mut is_stopping = self.is_stopping.subscribe();
        let is_first_of_role = self.lock_nodes()[..index].iter().all(|earlier| earlier.role != node.role);
        if self.may_initialize && node.role == Role::Compute && !is_first_of_role {
            tokio::select! {
                _ = self.has_default_cluster.wait() => {}
                _ = is_stopping.wait_for(|is_stopping| *is_stopping) => return Ok(()),
            }
        }
        for attempt in 0.. {
            let mut child =
                self.spawn_process(&node, &log_path).with_context(|| format!("cannot start {}", node.name))?;
            self.lock_nodes()[index].pid = child.id().unwrap_or(0);
            if *self.is_serving.borrow()
                && let Err(error) = self.write_manifest()
            {
                eprintln!("{error:#}");
            }
            // `wait` would close the pipe whose end tells the node to exit.
            let _stdin = child.stdin.take();
            let status = tokio::select! {
                status = child.wait() => status?,
                () = async { drop(is_stopping.wait_for(|is_stopping| *is_stopping).await) } => return Ok(child.kill().await?),
            };
            if !*self.is_serving.borrow() && status.code().is_some() && attempt >= 2 {
                let log = std::fs::read_to_string(&log_path).unwrap_or_default();
                let cause = log.lines().rfind(|line| line.starts_with("error")).unwrap_or_default();
                anyhow::bail!("{} cannot start ({status}); see {}\n{cause}", node.name, log_path.display());
            }
            eprintln!("{} exited ({status}); restarting it in {:?}", node.name, self.restart_delay);
            if tokio::time::timeout(self.restart_delay, is_stopping.wait_for(|is_stopping| *is_stopping)).await.is_ok()
            {
                break;
            }
        }
        Ok(())
    }
}
