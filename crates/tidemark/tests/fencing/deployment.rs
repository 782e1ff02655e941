//! `tidemark node` processes with the default `--deployment-id` and without a supervisor.
//!
//! A process is known by the name of its data directory. That is the node's name, which starts with its
//! role, and for a duplicate a suffix after a dot: `ingest-1.duplicate` runs as `ingest-1`.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};

use tokio::net::TcpSocket;
use tokio::process::{Child, Command};
use tokio_postgres::{Client, NoTls};

use crate::common::http::HttpClient;
use crate::common::{get_binary_path, query_rows, wait_until};
use crate::fencing::proxy::Proxy;

struct Process {
    child: Child,
    http_address: String,
    sql_address: String,
}

pub struct Deployment {
    /// The value of `--coordinators` for the processes that start from now on.
    pub coordinator_addresses: Vec<String>,
    /// Further flags of those processes.
    pub flags: Vec<String>,
    /// Their environment variables.
    pub environment: Vec<(&'static str, PathBuf)>,
    /// Their value of `--log-replicas`.
    pub log_replica_count: usize,
    processes: BTreeMap<String, Process>,
    proxies: BTreeMap<String, Proxy>,
    node_names: Vec<String>,
    /// Bound sockets that keep the nodes' ports from other tests.
    reserved_ports: Vec<TcpSocket>,
    directory: tempfile::TempDir,
}

impl Deployment {
    /// Describes a deployment that also has one compute worker and one frontend, and starts nothing.
    pub async fn create(coordinator_count: usize, ingest_count: usize) -> Self {
        let counts = [("coordinator", coordinator_count), ("ingest", ingest_count), ("compute", 1), ("frontend", 1)];
        let list_names = |(role, count)| (0..count).map(move |index| format!("{role}-{index}"));
        let mut deployment = Self {
            coordinator_addresses: Vec::new(),
            flags: Vec::new(),
            environment: Vec::new(),
            log_replica_count: ingest_count,
            processes: BTreeMap::new(),
            proxies: BTreeMap::new(),
            node_names: counts.into_iter().flat_map(list_names).collect(),
            reserved_ports: Vec::new(),
            directory: tempfile::tempdir().unwrap(),
        };
        deployment.append_coordinator_addresses(coordinator_count).await;
        deployment
    }

    /// Extends `coordinator_addresses` to `coordinator_count` addresses.
    pub async fn append_coordinator_addresses(&mut self, coordinator_count: usize) {
        for index in self.coordinator_addresses.len()..coordinator_count {
            let proxy = Proxy::start().await;
            self.coordinator_addresses.push(proxy.address.clone());
            self.proxies.insert(format!("coordinator-{index}"), proxy);
        }
    }

    /// Starts a deployment with a table `items` that has the ids 1 to 20.
    pub async fn start(coordinator_count: usize, ingest_count: usize) -> Self {
        let mut deployment = Self::create(coordinator_count, ingest_count).await;
        deployment.initialize_nodes().await;
        deployment
    }

    /// Starts all nodes for the first time, and creates `items`.
    pub async fn initialize_nodes(&mut self) {
        for name in self.list_nodes("") {
            self.start_process(&name, name.starts_with("coordinator").then_some("--initialize").as_slice()).await;
        }
        let client = self.connect("frontend-0").await;
        query_rows(&client, "CREATE TABLE items (id int PRIMARY KEY)").await;
        query_rows(&client, "INSERT INTO items SELECT generate_series(1, 20)").await;
        self.wait_until_all_ready().await;
    }

    /// Lists the nodes whose names start with `prefix`.
    pub fn list_nodes(&self, prefix: &str) -> Vec<String> {
        self.node_names.iter().filter(|name| name.starts_with(prefix)).cloned().collect()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_proxy(&self, process: &str) -> &Proxy {
        &self.proxies[process]
    }

    fn reserve_address(&mut self) -> String {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        self.reserved_ports.extend(cfg!(target_os = "linux").then_some(socket));
        address
    }

    /// Starts `process` with a new log file. A coordinator takes over the advertised address of its node.
    pub async fn start_process(&mut self, process: &str, flags: &[&str]) {
        let name = process.split('.').next().unwrap();
        let role = name.split('-').next().unwrap();
        let [listen_address, http_address, sql_address] = [(); 3].map(|()| self.reserve_address());
        let proxy = match role {
            "coordinator" => &self.proxies[name],
            _ => self.proxies.entry(process.into()).or_insert(Proxy::start().await),
        };
        proxy.set_target(&listen_address);
        let mut command = Command::new(get_binary_path());
        command.args(["node", "--role", role, "--name", name, "--data-dir", process, "--advertise", &proxy.address]);
        command.args(["--listen", &listen_address, "--http-listen", &http_address, "--threads=1", "--exit-with-stdin"]);
        command.args(["--coordinators", &self.coordinator_addresses.join(",")]).args(&self.flags).args(flags);
        command.args(match role {
            "coordinator" => Some(format!("--log-replicas={}", self.log_replica_count)),
            "frontend" => Some(format!("--sql-listen={sql_address}")),
            _ => None,
        });
        command.envs(self.environment.clone()).current_dir(self.directory.path()).kill_on_drop(true);
        let log = File::create(self.get_path(&format!("{process}.log"))).unwrap();
        let child = command.stdin(Stdio::piped()).stderr(log).spawn().unwrap();
        self.processes.insert(process.into(), Process { child, http_address, sql_address });
    }

    pub async fn start_nodes(&mut self, prefix: &str) {
        for name in self.list_nodes(prefix) {
            self.start_process(&name, &[]).await;
        }
    }

    /// Sends SIGKILL to the processes whose names start with `prefix`, and waits for them.
    pub async fn kill_processes(&mut self, prefix: &str) {
        self.send_signal(prefix, libc::SIGKILL);
        for (_, mut process) in self.processes.extract_if(.., |name, _| name.starts_with(prefix)) {
            process.child.wait().await.unwrap();
        }
    }

    /// Sends `signal` to the processes whose names start with `prefix`.
    pub fn send_signal(&self, prefix: &str, signal: i32) {
        for (_, process) in self.processes.iter().filter(|(name, _)| name.starts_with(prefix)) {
            // SAFETY: `kill` has no memory preconditions.
            unsafe { libc::kill(process.child.id().unwrap() as i32, signal) };
        }
    }

    /// Replaces the directory `name` with a copy of `source`.
    pub fn replace_directory(&self, name: &str, source: &Path) {
        std::fs::remove_dir_all(self.get_path(name)).ok();
        let status = std::process::Command::new("cp").arg("-R").arg(source).arg(self.get_path(name)).status();
        assert!(status.unwrap().success());
    }

    fn read_log(&self, process: &str) -> String {
        std::fs::read_to_string(self.get_path(&format!("{process}.log"))).unwrap()
    }

    /// Returns how often `text` occurs in the logs of the nodes whose names start with `prefix`.
    pub fn count_log_lines(&self, prefix: &str, text: &str) -> usize {
        self.list_nodes(prefix).iter().map(|name| self.read_log(name).matches(text).count()).sum()
    }

    pub async fn wait_for_log_line(&self, process: &str, expected: &str) {
        let error = format!("{process} has not logged {expected:?}");
        wait_until(async || self.read_log(process).contains(expected).then_some(()).ok_or(error.clone())).await;
    }

    /// Waits until `process` exits, which must be with an error that contains `expected`.
    pub async fn wait_for_failure(&mut self, process: &str, expected: &str) {
        let child = &mut self.processes.get_mut(process).unwrap().child;
        let status = wait_until(async || child.try_wait().unwrap().ok_or(format!("{process} is still running"))).await;
        let log = self.read_log(process);
        let has_error = log.lines().any(|line| line.starts_with("error: ") && line.contains(expected));
        assert!(status.code() == Some(1) && has_error, "{process} ended with {status}, expected {expected:?}:\n{log}");
        self.processes.remove(process);
    }

    fn get_http_client(&self, process: &str) -> HttpClient {
        HttpClient::new(&self.processes[process].http_address)
    }

    pub async fn wait_until_ready(&self, process: &str) {
        self.get_http_client(process).wait_for_response("/readyz", 200, "ready").await;
    }

    pub async fn wait_until_unready(&self, process: &str, expected_reason: &str) {
        self.get_http_client(process).wait_for_response("/readyz", 503, expected_reason).await;
    }

    pub async fn wait_until_all_ready(&self) {
        for process in self.processes.keys() {
            self.wait_until_ready(process).await;
        }
    }

    /// Waits until the metrics of `process` contain `expected`.
    pub async fn wait_for_metric(&self, process: &str, expected: &str) {
        self.get_http_client(process).wait_for_response("/metrics", 200, expected).await;
    }

    pub async fn fetch_metric(&self, process: &str, series: &str) -> f64 {
        self.get_http_client(process).fetch_metric(series).await
    }

    pub fn accepts_sql_connections(&self, frontend: &str) -> bool {
        std::net::TcpStream::connect(&self.processes[frontend].sql_address).is_ok()
    }

    pub async fn connect(&self, frontend: &str) -> Client {
        let url = format!("postgres://postgres@{}/postgres", self.processes[frontend].sql_address);
        let (client, connection) =
            wait_until(async || tokio_postgres::connect(&url, NoTls).await.map_err(|error| error.to_string())).await;
        tokio::spawn(connection);
        client
    }

    /// Runs a subcommand against the deployment that the directory of `process` names.
    pub async fn run_tool(&self, process: &str, arguments: &[&str]) -> Output {
        let mut command = Command::new(get_binary_path());
        command.args(arguments).args(["--data-dir", process]).current_dir(self.directory.path()).output().await.unwrap()
    }

    /// Returns the leader of the coordinators or of the only log, depending on `role`.
    pub async fn wait_for_leader(&self, role: &str) -> String {
        let group = if role == "ingest" { "log-0" } else { "coordinators" };
        wait_until(async || {
            let text = String::from_utf8(self.run_tool("frontend-0", &["status"]).await.stdout).unwrap();
            let is_leader = |name: &String| text.lines().any(|line| line.contains(name) && line.contains(group));
            self.list_nodes(role).into_iter().find(is_leader).ok_or(text)
        })
        .await
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for name in self.processes.keys().filter(|_| std::thread::panicking()) {
            self.read_log(name).lines().rev().take(6).for_each(|line| eprintln!("{name}: {line}"));
        }
    }
}

/// Inserts the id `count`, and asserts that `items` then has exactly the ids 1 to `count`.
pub async fn insert_and_check_items(client: &Client, count: usize) {
    query_rows(client, &format!("INSERT INTO items VALUES ({count})")).await;
    let expected: Vec<String> = (1..=count).map(|id| id.to_string()).collect();
    assert_eq!(query_rows(client, "SELECT id FROM items ORDER BY id").await, expected);
}
