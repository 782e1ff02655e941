//! Descriptors, memory and disk space stay bounded however long a node runs.
#![cfg(target_os = "linux")]

mod accounts;
mod checkpoints;
mod descriptors;
mod disks;
mod large_cuts;
mod large_values;
mod memory;
mod node_totals;
mod recovery_memory;
mod scan_copies;
mod session_objects;
mod statements;
mod values;
mod view_totals;
mod write_memory;

use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::common::{TestCluster, wait_until};

/// Returns the flags of a cluster with one node of each role except ingest, followed by `extra_flags`.
fn build_flags<'a>(extra_flags: &[&'a str]) -> Vec<&'a str> {
    [&["--coordinators=1", "--frontends=1", "--clusters=1", "--workers-per-cluster=1"], extra_flags].concat()
}

/// Returns the number after `field` in the kernel's status of process `pid`.
fn read_process_status(pid: i32, field: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    value.unwrap().parse().unwrap()
}

/// Returns the flags of a cluster with one ingest worker, whose limit is `limit_mib`.
fn build_limit_flags(limit_mib: u64, extra_flags: &[&str]) -> Vec<String> {
    let limit_flag = format!("--set=ingest.memory-limit-bytes={}", limit_mib << 20);
    let flags = build_flags(&[&["--ingest-workers=1", &limit_flag], extra_flags].concat());
    flags.into_iter().map(str::to_owned).collect()
}

fn start_with_ingest_limit(limit_mib: u64, extra_flags: &[&str]) -> TestCluster {
    TestCluster::start(&Vec::from_iter(build_limit_flags(limit_mib, extra_flags).iter().map(String::as_str)))
}

fn restart_with_ingest_limit(cluster: &mut TestCluster, limit_mib: u64, extra_flags: &[&str]) {
    cluster
        .crash_and_restart_with(&Vec::from_iter(build_limit_flags(limit_mib, extra_flags).iter().map(String::as_str)));
}

/// Asserts that the process of the node `name` has never exceeded the documented cap above `limit_mib`.
#[track_caller]
fn assert_peak_within_cap(cluster: &TestCluster, name: &str, limit_mib: u64) {
    let peak_mib = read_process_status(cluster.get_node(name).pid, "VmHWM:") >> 10;
    println!("{name} took {peak_mib} MiB");
    assert!(peak_mib <= limit_mib * 5 / 4, "{name} took {peak_mib} MiB with a limit of {limit_mib} MiB");
}

/// Returns whether `sql` has succeeded. It may fail only with 53200.
async fn try_statement(client: &Client, sql: &str) -> bool {
    let result = client.simple_query(sql).await;
    result.inspect_err(|error| assert_eq!(error.code(), Some(&SqlState::OUT_OF_MEMORY), "{sql}: {error:?}")).is_ok()
}

/// Inserts `row_count` rows of 100 kB from the id 1 into `table`, in transactions of 2 MB that wait for memory.
async fn insert_documents(client: &Client, table: &str, row_count: usize) {
    for first_id in (1..=row_count).step_by(20) {
        let ids = format!("generate_series({first_id}, {}) id", row_count.min(first_id + 19));
        let sql = format!("INSERT INTO {table} SELECT id, repeat(md5(id::text), 3125) FROM {ids}");
        wait_until(async || try_statement(client, &sql).await.then_some(()).ok_or(format!("{sql} is refused"))).await;
    }
}

async fn restart_node(cluster: &TestCluster, name: &str) {
    let node = cluster.get_node(name);
    node.send_signal(libc::SIGKILL);
    wait_until(async || (cluster.get_node(name).pid != node.pid).then_some(()).ok_or(format!("{name} is not running")))
        .await;
    crate::common::http::HttpClient::new(&cluster.get_node(name).http_address)
        .wait_for_response("/readyz", 200, "")
        .await;
}
