//! The series of the alerts, and `tidemark logs`, describe only what exists.

use std::process::Stdio;

use crate::common::http::HttpClient;
use crate::common::{TestCluster, get_binary_path, query_rows, wait_until, wait_until_rows};
use crate::operations::{SMALL_CLUSTER, expect_success};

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

#[tokio::test]
async fn the_counter_of_revocations_starts_at_zero() {
    let cluster = TestCluster::start_small();
    for name in ["ingest-0", "compute-0"] {
        let http = HttpClient::new(&cluster.get_node(name).http_address);
        http.wait_for_response("/metrics", 200, "\ntidemark_hold_revocations_total 0").await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_removed_log_replica_reports_no_storage_error() {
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

#[tokio::test]
async fn a_dead_worker_does_not_list_the_replicas_of_the_worker_at_its_address() {
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..2], &SMALL_CLUSTER[3..], &["--restart-delay=1h"]].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)").await;
    let sql = "SELECT address FROM tidemark.nodes WHERE name IN ('coordinator-0', 'ingest-2') ORDER BY name";
    let addresses = query_rows(&client, sql).await;
    cluster.get_node("ingest-2").send_signal(libc::SIGKILL);
    wait_until_rows(&client, "SELECT status FROM tidemark.nodes WHERE name = 'ingest-2'", &["down"]).await;
    let mut command = tokio::process::Command::new(get_binary_path());
    command.args(["node", "--role=ingest", "--name=successor", "--data-dir=successor", "--http-listen=127.0.0.1:0"]);
    command.args(["--join", &addresses[0], "--listen", &addresses[1]]);
    let _process =
        command.current_dir(cluster.get_directory()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let listing = wait_until(async || {
        let listing = expect_success(cluster.run_tool(&["logs"]));
        if listing.contains("successor") { Ok(listing) } else { Err(listing) }
    })
    .await;
    assert!(!listing.contains("ingest-2") && listing.matches("successor").count() == 1, "{listing}");
}
