//! Durability and availability of the logs: restarts, bad disks, membership changes and limits.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::common::{TIMEOUT, TestCluster, query_error, query_rows};
use tokio::task::JoinHandle;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

const WRITER_COUNT: u64 = 4;

/// Damages a node's log directory.
type DiskFault<'a> = &'a dyn Fn(&Path);

/// Starts a cluster whose logs take a checkpoint after a few kilobytes. Every read goes to a log's replica.
fn start_cluster(extra_flags: &[&str]) -> TestCluster {
    let flags = ["--coordinators=1", "--frontends=1", "--clusters=1", "--workers-per-cluster=1"];
    let settings = ["--set=ingest.checkpoint-bytes=4096", "--set=frontend.cache-bytes=0"];
    TestCluster::start(&[&flags[..], &settings, extra_flags].concat())
}

async fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < TIMEOUT, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Returns the node and the state of each reachable replica of log 0.
fn list_replicas(cluster: &TestCluster) -> Vec<(String, String)> {
    let output = String::from_utf8(cluster.run_tool(&["logs"]).stdout).unwrap();
    let rows = output.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    rows.filter(|row| row.first() == Some(&"0")).map(|row| (row[1].into(), row[row.len() - 1].into())).collect()
}

/// Waits until log 0 has a leader and two followers, and returns their nodes, the leader first.
async fn wait_until_replicated(cluster: &TestCluster) -> Vec<String> {
    let mut replicas = Vec::new();
    wait_until("log 0 has three voters", || {
        replicas = list_replicas(cluster);
        replicas.sort_by_key(|(_, state)| state != "leader");
        replicas.iter().map(|(_, state)| state).eq(["leader", "follower", "follower"])
    })
    .await;
    replicas.into_iter().map(|(node, _)| node).collect()
}

/// Kills the node `name` after `change_disk` has run on its frozen log directory.
async fn restart_node(cluster: &TestCluster, name: &str, change_disk: impl FnOnce(&Path)) {
    let node = cluster.get_node(name);
    node.send_signal(libc::SIGSTOP);
    tokio::time::sleep(Duration::from_millis(50)).await;
    change_disk(&node.data_dir.join("logs"));
    node.send_signal(libc::SIGKILL);
    wait_until("the node has restarted", || cluster.get_node(name).pid != node.pid).await;
}

/// Starts the ingest worker `name`, which is a member of no log, and pauses it once it is up.
async fn add_paused_worker(cluster: &TestCluster, name: &str) -> tokio::process::Child {
    let client = cluster.connect(0).await;
    let address = &query_rows(&client, "SELECT address FROM tidemark.nodes WHERE name = 'coordinator-0'").await[0];
    let mut command = tokio::process::Command::new(crate::common::get_binary_path());
    command.args(["node", "--role=ingest", "--threads=1", "--http-listen=127.0.0.1:0"]);
    command.args(["--name", name, "--data-dir", name, "--join", address]);
    let process =
        command.current_dir(cluster.get_directory()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    crate::common::wait_until_rows(
        &client,
        &format!("SELECT status FROM tidemark.nodes WHERE name = '{name}'"),
        &["up"],
    )
    .await;
    // SAFETY: `kill` has no memory preconditions.
    unsafe { libc::kill(process.id().unwrap() as i32, libc::SIGSTOP) };
    process
}

fn copy_directory(source: &Path, target: &Path) {
    std::fs::remove_dir_all(target).ok();
    assert!(std::process::Command::new("cp").arg("-r").arg(source).arg(target).status().unwrap().success());
}

/// Flips one byte in the middle of every file of log 0 that has `extension`.
fn corrupt_files(log_directory: &Path, extension: &str) {
    let paths = std::fs::read_dir(log_directory.join("0")).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_some_and(|found| found == extension)) {
        let mut bytes = std::fs::read(&path).unwrap();
        let middle = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) / 2;
        bytes.get_mut(middle).into_iter().for_each(|byte| *byte ^= 0xff);
        std::fs::write(path, bytes).unwrap();
    }
}

/// Writers whose transactions each add one to their counter in log 0, and to a counter in another log
/// if the writer's number is odd. A lost or repeated transaction changes the sums.
struct Workload {
    acknowledged_count: Arc<AtomicU64>,
    is_stopping: Arc<AtomicBool>,
    /// Each yields its numbers of acknowledged and of unknown commits.
    writers: Vec<JoinHandle<(u64, u64)>>,
}

impl Workload {
    async fn start(cluster: &TestCluster) -> Self {
        let schema = "CREATE TABLE counters (id bigint PRIMARY KEY, value bigint);
            CREATE TABLE mirrors (id bigint PRIMARY KEY, value bigint) PARTITION BY HASH (id) PARTITIONS 2;
            INSERT INTO counters VALUES (0, 0), (1, 0), (2, 0), (3, 0);
            INSERT INTO mirrors VALUES (1, 0), (3, 0)";
        let client = cluster.connect(0).await;
        for statement in schema.split(';') {
            query_rows(&client, statement).await;
        }
        let mut workload = Self { acknowledged_count: Arc::default(), is_stopping: Arc::default(), writers: vec![] };
        for id in 0..WRITER_COUNT {
            let (total, is_stopping) = (workload.acknowledged_count.clone(), workload.is_stopping.clone());
            workload.writers.push(tokio::spawn(run_writer(cluster.connect(0).await, id, total, is_stopping)));
        }
        workload.wait_for_commits().await;
        workload
    }

    /// Waits for enough commits to cause a checkpoint.
    async fn wait_for_commits(&self) {
        let target = self.acknowledged_count.load(Ordering::Relaxed) + 150;
        wait_until("writes are acknowledged", || self.acknowledged_count.load(Ordering::Relaxed) >= target).await;
    }

    async fn stop_and_verify(self, cluster: &TestCluster) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let client = cluster.connect(0).await;
        for (id, writer) in self.writers.into_iter().enumerate() {
            let (acknowledged, unknown) = writer.await.unwrap();
            let value = query_rows(&client, &format!("SELECT value FROM counters WHERE id = {id}")).await;
            let value: u64 = value[0].parse().unwrap();
            assert!((acknowledged..=acknowledged + unknown).contains(&value), "{value} of {acknowledged} + {unknown}");
        }
        let equal_mirrors = "SELECT count(*) FROM counters JOIN mirrors USING (id, value)";
        assert_eq!(query_rows(&client, equal_mirrors).await, ["2"]);
    }
}

async fn run_writer(client: Client, id: u64, total: Arc<AtomicU64>, is_stopping: Arc<AtomicBool>) -> (u64, u64) {
    let increment = |table| format!("UPDATE {table} SET value = value + 1 WHERE id = {id};");
    let mirror = if id % 2 == 1 { increment("mirrors") } else { String::new() };
    let transaction = format!("BEGIN; {} {mirror} COMMIT", increment("counters"));
    let (mut acknowledged, mut unknown) = (0, 0);
    while !is_stopping.load(Ordering::Relaxed) {
        match client.simple_query(&transaction).await {
            Ok(_) => {
                acknowledged += 1;
                total.fetch_add(1, Ordering::Relaxed);
            }
            Err(error) => {
                unknown +=
                    u64::from(error.code().is_none_or(|code| *code == SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN));
                if client.simple_query("ROLLBACK").await.is_err() {
                    break;
                }
            }
        }
    }
    (acknowledged, unknown)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_crash_keeps_acknowledged_writes_and_retained_history() {
    let mut cluster = start_cluster(&["--set=coordinator.default-history=0s"]);
    let workload = Workload::start(&cluster).await;
    let client = cluster.connect(0).await;
    query_rows(&client, "ALTER TABLE counters SET (RETAIN HISTORY FOR '1h')").await;
    let past = query_rows(&client, "SELECT mz_now(), sum(value) FROM counters").await.remove(0);
    let (past_timestamp, past_sum) = past.split_once('|').unwrap();
    workload.wait_for_commits().await;
    workload.wait_for_commits().await;
    cluster.crash_and_restart();
    workload.stop_and_verify(&cluster).await;
    let read_past = format!("SELECT sum(value) FROM counters AS OF {past_timestamp}");
    assert_eq!(query_rows(&cluster.connect(0).await, &read_past).await, [past_sum]);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_replica_in_turn_recovers_from_a_bad_disk() {
    let cluster = start_cluster(&["--restart-delay=100ms"]);
    let workload = Workload::start(&cluster).await;
    let old_disk = cluster.get_directory().join("old-disk");
    restart_node(&cluster, "ingest-1", |logs| copy_directory(logs, &old_disk)).await;
    let faults: [(&str, DiskFault); 4] = [
        ("ingest-0", &|logs| std::fs::remove_dir_all(logs).unwrap()),
        ("ingest-1", &|logs| copy_directory(&old_disk, logs)),
        ("ingest-2", &|logs| corrupt_files(logs, "snapshot")),
        ("ingest-0", &|logs| corrupt_files(logs, "wal")),
    ];
    for (name, change_disk) in faults {
        wait_until_replicated(&cluster).await;
        workload.wait_for_commits().await;
        restart_node(&cluster, name, change_disk).await;
    }
    workload.wait_for_commits().await;
    workload.stop_and_verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_leader_is_replaced_and_its_writes_are_applied_once() {
    let cluster = start_cluster(&[]);
    let workload = Workload::start(&cluster).await;
    for _ in 0..2 {
        let leader = cluster.get_node(&wait_until_replicated(&cluster).await[0]);
        leader.send_signal(libc::SIGSTOP);
        workload.wait_for_commits().await;
        leader.send_signal(libc::SIGCONT);
    }
    workload.stop_and_verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_move_off_a_dead_and_off_a_drained_worker() {
    let flags = ["--ingest-workers=5", "--restart-delay=1h", "--set=coordinator.log-replacement-timeout=2s"];
    let cluster = start_cluster(&flags);
    let workload = Workload::start(&cluster).await;
    let original = wait_until_replicated(&cluster).await;
    cluster.get_node(&original[0]).send_signal(libc::SIGKILL);
    workload.wait_for_commits().await;
    assert!(!wait_until_replicated(&cluster).await.contains(&original[0]));

    let drained = cluster.get_node(&original[1]);
    assert!(cluster.run_tool(&["drain", &drained.name]).status.success());
    wait_until("the drained worker has no files", || drained.data_dir.join("logs").read_dir().unwrap().count() == 0)
        .await;
    drained.send_signal(libc::SIGKILL);
    workload.wait_for_commits().await;
    // Only the two replacements remain of log 0.
    cluster.get_node(&original[2]).send_signal(libc::SIGKILL);
    workload.wait_for_commits().await;
    workload.stop_and_verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_replica_waits_for_two_lost_peers_until_the_override() {
    // The lost peers are a retiring member and its replacement, so a majority is left, and no exclusion applies.
    let cluster = start_cluster(&["--restart-delay=100ms", "--set=coordinator.node-timeout=5s"]);
    let workload = Workload::start(&cluster).await;
    let members = wait_until_replicated(&cluster).await;
    let (restarted, drained) = (&members[1], &members[2]);
    let _spare = add_paused_worker(&cluster, "ingest-3").await;
    cluster.get_node(drained).send_signal(libc::SIGSTOP);
    let drain = cluster.run_tool(&["drain", drained, "--timeout=1ms"]);
    assert!(String::from_utf8_lossy(&drain.stderr).contains("still holds"), "{drain:?}");
    restart_node(&cluster, restarted, |_| {}).await;
    let is_waiting = |(node, state): &(String, String)| node == restarted && state.starts_with("ingest-");
    wait_until("the replica waits for a peer", || list_replicas(&cluster).iter().any(is_waiting)).await;
    crate::common::http::HttpClient::new(&cluster.get_node(restarted).http_address)
        .wait_for_response("/readyz", 503, "")
        .await;
    let arguments = ["force-rejoin", "--without", drained, "--without", "ingest-3"];
    wait_until("the override succeeds", || cluster.run_tool(&arguments).status.success()).await;
    wait_until("the replica has rejoined", || !list_replicas(&cluster).iter().any(is_waiting)).await;
    // Both peers stay paused, so only the override restores the writes.
    workload.wait_for_commits().await;
    workload.stop_and_verify(&cluster).await;
    query_rows(&cluster.connect(0).await, "INSERT INTO mirrors SELECT generate_series(10, 30), 0").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_survives_a_silent_member_and_the_restart_of_another() {
    let cluster = start_cluster(&["--restart-delay=100ms"]);
    let workload = Workload::start(&cluster).await;
    let refusal = cluster.run_tool(&["force-rejoin", "--without=ingest-2"]);
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("ingest-2 is up"));

    cluster.get_node("ingest-2").send_signal(libc::SIGSTOP);
    restart_node(&cluster, "ingest-1", |_| {}).await;
    workload.wait_for_commits().await;
    restart_node(&cluster, "ingest-0", |_| {}).await;
    workload.wait_for_commits().await;

    let excluded = cluster.get_node("ingest-2");
    excluded.send_signal(libc::SIGCONT);
    // The resumed process can answer a probe before it reads its exclusion.
    let read_log = || std::fs::read_to_string(cluster.get_directory().join("logs/ingest-2.log")).unwrap();
    wait_until("the excluded process restarts", || read_log().contains("while it was silent; restarting")).await;
    crate::common::http::HttpClient::new(&excluded.http_address).wait_for_response("/readyz", 200, "ready").await;
    wait_until_replicated(&cluster).await;
    assert_eq!(cluster.get_node("ingest-2").pid, excluded.pid, "the excluded worker has exited");
    workload.stop_and_verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_blind_upsert_keeps_a_column_that_was_added_during_its_transaction() {
    let cluster = TestCluster::start_small();
    let (first, second) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&first, "CREATE TABLE items (id int PRIMARY KEY, weight int)").await;
    query_rows(&first, "INSERT INTO items VALUES (1, 10)").await;
    query_rows(&first, "BEGIN").await;
    query_rows(&first, "INSERT INTO items VALUES (1, 11) ON CONFLICT (id) DO UPDATE SET weight = excluded.weight")
        .await;
    query_rows(&second, "ALTER TABLE items ADD COLUMN dock int").await;
    query_rows(&second, "UPDATE items SET dock = 9").await;
    query_rows(&first, "COMMIT").await;
    assert_eq!(query_rows(&second, "SELECT * FROM items").await, ["1|11|9"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_read_a_dropped_table_does_not_commit() {
    let cluster = TestCluster::start_small();
    let (first, second) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&first, "CREATE TABLE source (id int PRIMARY KEY)").await;
    query_rows(&first, "CREATE TABLE target (id int PRIMARY KEY)").await;
    query_rows(&first, "BEGIN").await;
    query_rows(&first, "INSERT INTO target SELECT count(*) FROM source").await;
    query_rows(&second, "INSERT INTO source VALUES (1)").await;
    query_rows(&second, "DROP TABLE source").await;
    assert!(["40001", "42P01"].contains(&query_error(&first, "COMMIT").await.0.as_str()));
    assert_eq!(query_rows(&second, "SELECT count(*) FROM target").await, ["0"]);
}
