//! The series of the alerts, and `tidemark logs`, describe only what exists.

use crate::common::http::HttpClient;
use crate::common::{TestCluster, query_rows, wait_until_rows};
use crate::{SMALL_CLUSTER, expect_success};

#[tokio::test]
async fn a_coordinator_without_a_leader_reports_no_node_as_up() {
    let cluster = TestCluster::start(&SMALL_CLUSTER[1..]);
    let http = HttpClient::new(&cluster.get_node("coordinator-1").http_address);
    http.wait_for_response("/metrics", 200, "\ntidemark_node_up{").await;
    let peers = ["coordinator-0", "coordinator-2"].map(|name| cluster.get_node(name));
    peers.iter().for_each(|peer| peer.send_signal(libc::SIGSTOP));
    http.wait_for_response("/readyz", 503, "has not advanced").await;
    let metrics = http.wait_for_response("/metrics", 200, "\ntidemark_timeline_stall_seconds").await;
    assert!(!metrics.contains("tidemark_node_up") && !metrics.contains("tidemark_underreplicated_views"), "{metrics}");
    peers.iter().for_each(|peer| peer.send_signal(libc::SIGCONT));
    http.wait_for_response("/metrics", 200, "\ntidemark_node_up{").await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_removed_log_replica_reports_no_storage_error() {
    // SAFETY: ignoring a signal has no preconditions. The nodes inherit it, so a file size limit gives them errors.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..2], &SMALL_CLUSTER[3..], &["--ingest-workers=4"]].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE items (id int PRIMARY KEY)").await;
    let members = "FROM tidemark.placements WHERE name = 'items' AND is_hydrated";
    wait_until_rows(&client, &format!("SELECT count(*) {members}"), &["3"]).await;
    let node = cluster.get_node(&query_rows(&client, &format!("SELECT node {members} AND replica = 2")).await[0]);
    let http = HttpClient::new(&node.http_address);
    http.wait_for_response("/readyz", 200, "ready").await;
    rlimit::prlimit(node.pid, rlimit::Resource::FSIZE, Some((0, rlimit::INFINITY)), None).unwrap();
    query_rows(&client, "INSERT INTO items VALUES (1)").await;
    http.wait_for_response("/metrics", 200, "tidemark_raft_storage_error{group=\"log-0\"} 1").await;
    expect_success(cluster.run_tool(&["drain", &node.name, "--timeout=100s"]));
    http.wait_for_response("/metrics", 200, "tidemark_raft_storage_error{group=\"log-0\"} 0").await;
}
