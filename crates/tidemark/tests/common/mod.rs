//! A real local cluster for end-to-end tests.

pub mod directories;
pub mod http;
pub mod proxied_frontend;

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use serde::Deserialize;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// Generous, because it only bounds a failing test.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the path of the server under test. `TIDEMARK_TEST_BINARY` selects another build, such as a release on
/// which a regression test must fail.
pub fn get_binary_path() -> PathBuf {
    std::env::var_os("TIDEMARK_TEST_BINARY").unwrap_or_else(|| env!("CARGO_BIN_EXE_tidemark").into()).into()
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: i32,
    pub data_dir: PathBuf,
    pub sql_address: Option<String>,
    pub http_address: String,
}

impl Node {
    pub fn send_signal(&self, signal: i32) {
        // SAFETY: `kill` has no memory preconditions.
        unsafe { libc::kill(self.pid, signal) };
    }

    /// Returns the value of `series`, a metric's name with its labels. A series that is absent counts as 0.
    pub async fn fetch_metric(&self, series: &str) -> f64 {
        http::HttpClient::new(&self.http_address).fetch_metric(series).await
    }
}

/// `tidemark up` in a temporary directory. Dropping it stops every node.
pub struct TestCluster {
    supervisor: Child,
    directory: tempfile::TempDir,
    flags: Vec<String>,
}

impl TestCluster {
    /// Starts the default topology, changed by `flags` of `tidemark up`.
    pub fn start(flags: &[&str]) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), flags)
    }

    /// Starts one node of each role, for tests of SQL.
    pub fn start_small() -> Self {
        Self::start(&[
            "--coordinators=1",
            "--frontends=1",
            "--ingest-workers=1",
            "--clusters=1",
            "--workers-per-cluster=1",
        ])
    }

    pub fn start_in(directory: tempfile::TempDir, flags: &[&str]) -> Self {
        let flags: Vec<String> = flags.iter().map(|flag| flag.to_string()).collect();
        let mut cluster = Self { supervisor: spawn_supervisor(directory.path(), &flags), directory, flags };
        cluster.wait_until_serving();
        cluster
    }

    fn wait_until_serving(&mut self) {
        let started_at = Instant::now();
        while !self.get_directory().join("cluster.json").exists() {
            assert!(self.supervisor.try_wait().unwrap().is_none(), "tidemark up exited");
            assert!(started_at.elapsed() < TIMEOUT, "tidemark up did not start");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn list_nodes(&self) -> Vec<Node> {
        let manifest = std::fs::read(self.get_directory().join("cluster.json")).unwrap();
        let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
        serde_json::from_value(manifest["nodes"].clone()).unwrap()
    }

    pub fn get_node(&self, name: &str) -> Node {
        self.list_nodes().into_iter().find(|node| node.name == name).unwrap()
    }

    pub fn get_url(&self, frontend_index: usize) -> String {
        let address = self.get_node(&format!("frontend-{frontend_index}")).sql_address.unwrap();
        format!("postgres://postgres@{address}/postgres")
    }

    pub async fn connect(&self, frontend_index: usize) -> Client {
        let (client, connection) = tokio_postgres::connect(&self.get_url(frontend_index), NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    }

    /// Runs a subcommand such as `status` against this cluster.
    pub fn run_tool(&self, arguments: &[&str]) -> Output {
        Command::new(get_binary_path()).args(arguments).arg("--data-dir").arg(self.get_directory()).output().unwrap()
    }

    /// Kills the supervisor and every node with SIGKILL, and runs `tidemark up` again.
    pub fn crash_and_restart(&mut self) {
        self.kill_processes();
        // A killed process holds the lock on its directory until its last thread has exited.
        self.list_nodes().iter().for_each(|node| std::fs::File::open(&node.data_dir).unwrap().lock().unwrap());
        std::fs::remove_file(self.get_directory().join("cluster.json")).unwrap();
        self.supervisor = spawn_supervisor(self.directory.path(), &self.flags);
        self.wait_until_serving();
    }

    /// Like [`Self::crash_and_restart`], with other `flags` of `tidemark up`.
    pub fn crash_and_restart_with(&mut self, flags: &[&str]) {
        self.flags = flags.iter().map(|flag| flag.to_string()).collect();
        self.crash_and_restart();
    }

    fn kill_processes(&mut self) {
        if self.get_directory().join("cluster.json").exists() {
            self.list_nodes().iter().for_each(|node| node.send_signal(libc::SIGKILL));
        }
        self.supervisor.kill().ok();
        self.supervisor.wait().ok();
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.kill_processes();
        let logs = std::fs::read_dir(self.get_directory().join("logs")).into_iter().flatten().flatten();
        for log in logs.filter(|_| std::thread::panicking()) {
            let text = std::fs::read_to_string(log.path()).unwrap_or_default();
            let lines: Vec<&str> = text.lines().filter(|line| !line.contains(" INFO ")).collect();
            lines.iter().take(20).for_each(|line| eprintln!("{}: {line}", log.file_name().display()));
        }
    }
}

fn spawn_supervisor(directory: &Path, flags: &[String]) -> Child {
    let mut command = Command::new(get_binary_path());
    command.args(["up", "--port=0", "--data-dir"]).arg(directory).args(flags).stdout(Stdio::null()).spawn().unwrap()
}

/// Restores a new backup of `original` into `restored`.
pub fn restore_backup(original: &TestCluster, restored: &TestCluster) {
    let directory = tempfile::tempdir().unwrap();
    let backup_path = directory.path().join("backup");
    for (cluster, command) in [(original, "backup"), (restored, "restore")] {
        let output = cluster.run_tool(&[command, backup_path.to_str().unwrap()]);
        assert!(output.status.success(), "{output:?}");
    }
}

/// Runs `sql` through the simple protocol and returns each row as its values joined by `|`.
pub async fn query_rows(client: &Client, sql: &str) -> Vec<String> {
    format_rows(&client.simple_query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}")))
}

/// Returns each row among `messages` as its values joined by `|`.
pub fn format_rows(messages: &[SimpleQueryMessage]) -> Vec<String> {
    let rows = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(row),
        _ => None,
    });
    rows.map(|row| (0..row.len()).map(|index| row.get(index).unwrap_or("NULL")).collect::<Vec<_>>().join("|")).collect()
}

/// Makes the catalog evict all its earlier versions, by exceeding their 8 MiB.
pub async fn evict_catalog_history(client: &Client) {
    for _ in 0..14 {
        query_rows(client, &format!("CREATE VIEW filler AS SELECT '{}'::text", "x".repeat(400_000))).await;
        query_rows(client, "DROP VIEW filler").await;
    }
}

/// Runs `sql`, which must fail, and returns its SQLSTATE and message.
pub async fn query_error(client: &Client, sql: &str) -> (String, String) {
    let error = client.simple_query(sql).await.err().unwrap_or_else(|| panic!("{sql} succeeded"));
    let error = error.as_db_error().unwrap_or_else(|| panic!("{sql}: {error:?}"));
    (error.code().code().into(), error.message().into())
}

/// Runs `sql` and returns its only value.
pub async fn query_integer(client: &Client, sql: &str) -> i64 {
    query_rows(client, sql).await[0].parse().unwrap()
}

/// Calls `check` until it succeeds, and panics with its last error after the timeout.
pub async fn wait_until<T>(mut check: impl AsyncFnMut() -> Result<T, String>) -> T {
    let started_at = Instant::now();
    loop {
        match check().await {
            Ok(value) => return value,
            Err(error) => assert!(started_at.elapsed() < TIMEOUT, "timeout: {error}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Repeats `sql` until it returns `expected`.
pub async fn wait_until_rows(client: &Client, sql: &str, expected: &[&str]) {
    wait_until(async || {
        let rows = query_rows(client, sql).await;
        if rows == expected { Ok(()) } else { Err(format!("{sql} returned {rows:?}, expected {expected:?}")) }
    })
    .await;
}

/// Returns an address on which a node can listen, and the socket that keeps it from other tests.
pub fn reserve_address() -> (String, tokio::net::TcpSocket) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    (socket.local_addr().unwrap().to_string(), socket)
}

/// Compiles the C file `source`, relative to the tests, to a library in `output_directory`, and returns its path.
pub fn compile_preloaded_library(source: &str, output_directory: &Path) -> PathBuf {
    let (source, library) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(source), output_directory.join("preloaded.so"));
    let status = Command::new("cc").args(["-shared", "-fPIC"]).arg(source).args(["-ldl", "-o"]).arg(&library).status();
    assert!(status.unwrap().success());
    library
}
