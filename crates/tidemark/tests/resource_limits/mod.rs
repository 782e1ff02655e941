//! Descriptors, memory and disk space stay bounded however long a node runs.
#![cfg(target_os = "linux")]

mod accounts;
mod checkpoints;
mod descriptors;
mod disks;
mod memory;
mod node_totals;
mod statements;
mod values;
mod view_totals;
mod write_memory;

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

async fn restart_node(cluster: &TestCluster, name: &str) {
    let node = cluster.get_node(name);
    node.send_signal(libc::SIGKILL);
    wait_until(async || (cluster.get_node(name).pid != node.pid).then_some(()).ok_or(format!("{name} is not running")))
        .await;
    crate::common::http::HttpClient::new(&cluster.get_node(name).http_address)
        .wait_for_response("/readyz", 200, "")
        .await;
}
