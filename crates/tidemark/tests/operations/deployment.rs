//! A deployment as an operator runs it: one `tidemark node` per TOML file, with certificates and passwords.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::time::Duration;

use tidemark_checker::workload::{Connection, Frontends, Workload};
use tokio::net::TcpSocket;
use tokio::process::{Child, Command};
use tokio::sync::{Mutex, MutexGuard};

use crate::common::http::HttpClient;
use crate::common::{TIMEOUT, get_binary_path};
use crate::operations::{expect_success, wait_until};

pub const PASSWORD: &str = "correct: horse";
pub const FRONTEND_COUNT: usize = 2;

/// One deployment at a time keeps two cores responsive.
static DEPLOYMENT_LOCK: Mutex<()> = Mutex::const_new(());

struct Node {
    process: Option<Child>,
    http_address: String,
}

/// Three coordinators, three ingest workers, two clusters of two workers, and two frontends.
pub struct SecureDeployment {
    nodes: BTreeMap<String, Node>,
    pub coordinator_addresses: Vec<String>,
    pub sql_addresses: Vec<String>,
    /// Bound sockets that keep the nodes' ports from other tests.
    reserved_ports: Vec<TcpSocket>,
    directory: tempfile::TempDir,
    _lock: MutexGuard<'static, ()>,
}

impl SecureDeployment {
    pub async fn start() -> Self {
        let mut deployment = Self {
            _lock: DEPLOYMENT_LOCK.lock().await,
            nodes: BTreeMap::new(),
            coordinator_addresses: Vec::new(),
            sql_addresses: Vec::new(),
            reserved_ports: Vec::new(),
            directory: tempfile::tempdir().unwrap(),
        };
        expect_success(deployment.build_command().args(["certificates", "certificates"]).output().await.unwrap());
        std::fs::write(deployment.get_path("password"), PASSWORD).unwrap();
        deployment.coordinator_addresses = (0..3).map(|_| deployment.reserve_address()).collect();
        deployment.sql_addresses = (0..FRONTEND_COUNT).map(|_| deployment.reserve_address()).collect();
        let common = format!("coordinators = {:?}\n", deployment.coordinator_addresses);
        for (index, address) in deployment.coordinator_addresses.clone().iter().enumerate() {
            let settings = format!("{common}listen = '{address}'");
            deployment.add_node(&format!("coordinator-{index}"), &settings, &["--initialize"]);
            deployment.add_node(&format!("ingest-{index}"), &common, &[]);
        }
        for index in 0..4 {
            let settings = format!("{common}cluster = 'cluster_{}'\nreplication_factor = {}", index % 2, 2 - index % 2);
            deployment.add_node(&format!("compute-{index}"), &settings, &[]);
        }
        for (index, address) in deployment.sql_addresses.clone().iter().enumerate() {
            let settings = format!("{common}sql_listen = '{address}'\nsuperuser_password_file = 'password'");
            deployment.add_node(&format!("frontend-{index}"), &settings, &[]);
        }
        deployment.wait_until_all_ready().await;
        deployment
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn list_names(&self) -> Vec<String> {
        self.nodes.keys().cloned().collect()
    }

    fn reserve_address(&mut self) -> String {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        self.reserved_ports.extend(cfg!(target_os = "linux").then_some(socket));
        address
    }

    pub fn build_command(&self) -> Command {
        let mut command = Command::new(get_binary_path());
        command.current_dir(self.directory.path()).kill_on_drop(true);
        command
    }

    /// Writes the configuration of a node, whose name starts with its role, and starts it.
    pub fn add_node(&mut self, name: &str, settings: &str, flags: &[&str]) {
        let (role, http_address) = (name.split('-').next().unwrap(), self.reserve_address());
        let configuration = format!(
            "role = '{role}'\nname = '{name}'\ndata_dir = '{name}'\ncertificates_dir = 'certificates'\n\
             http_listen = '{http_address}'\nthreads = 2\nlog_json = true\nexit_with_stdin = true\n{settings}"
        );
        std::fs::write(self.get_path(&format!("{name}.toml")), configuration).unwrap();
        self.nodes.insert(name.into(), Node { process: None, http_address });
        self.start_node(name, flags);
    }

    pub fn start_node(&mut self, name: &str, flags: &[&str]) {
        let log = File::options().create(true).append(true).open(self.get_path(&format!("{name}.log"))).unwrap();
        let mut command = self.build_command();
        command.args(["node", "--config", &format!("{name}.toml")]).args(flags).stdin(Stdio::piped()).stderr(log);
        self.nodes.get_mut(name).unwrap().process = Some(command.spawn().unwrap());
    }

    /// Sends SIGTERM and waits for a successful exit.
    pub async fn stop_node(&mut self, name: &str) {
        let mut process = self.nodes.get_mut(name).unwrap().process.take().unwrap();
        let _stdin = process.stdin.take();
        // SAFETY: `kill` has no memory preconditions.
        unsafe { libc::kill(process.id().unwrap() as i32, libc::SIGTERM) };
        let status = tokio::time::timeout(TIMEOUT, process.wait()).await.unwrap().unwrap();
        assert!(status.success(), "{name} exited with {status}");
    }

    /// Stops a node and deletes its data directory.
    pub async fn destroy_node(&mut self, name: &str) {
        self.stop_node(name).await;
        std::fs::remove_dir_all(self.get_path(name)).unwrap();
    }

    pub fn get_http_client(&self, name: &str) -> HttpClient {
        let mut client = HttpClient::new(&self.nodes[name].http_address);
        client.root_certificate = Some(self.get_path("certificates/ca.crt"));
        client
    }

    /// Waits for `/readyz` of every running node.
    pub async fn wait_until_all_ready(&self) {
        for (name, _) in self.nodes.iter().filter(|(_, node)| node.process.is_some()) {
            self.get_http_client(name).wait_for_response("/readyz", 200, "ready").await;
        }
    }

    /// Runs a subcommand such as `status`, as from another machine.
    pub async fn run_tool(&self, arguments: &[&str]) -> Output {
        let target = ["--certificates-dir=certificates", "--address", &self.coordinator_addresses[0]];
        self.build_command().args(arguments).args(target).output().await.unwrap()
    }

    pub fn get_frontends(&self, password: &str) -> Frontends {
        Frontends::new(&self.sql_addresses, Some(password), Some(&self.get_path("certificates/ca.crt"))).unwrap()
    }

    pub async fn connect(&self, frontend_index: usize) -> Connection {
        let frontends = self.get_frontends(PASSWORD);
        let timeout = Duration::from_secs(60);
        wait_until(async || {
            frontends.connect(frontend_index, "public", timeout).await.map_err(|error| error.to_string())
        })
        .await
    }

    /// Starts the history checker's sessions.
    pub async fn start_workload(&self) -> Workload {
        Workload::start(self.get_frontends(PASSWORD), 1, 10_000).await.unwrap()
    }
}

impl Drop for SecureDeployment {
    fn drop(&mut self) {
        for name in self.nodes.keys().filter(|_| std::thread::panicking()) {
            let text = std::fs::read_to_string(self.get_path(&format!("{name}.log"))).unwrap_or_default();
            text.lines().rev().take(6).for_each(|line| eprintln!("{name}: {line}"));
        }
    }
}
