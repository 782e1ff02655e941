//! Addresses, handshakes and ports that accept nothing.

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::common::{query_rows, wait_until, wait_until_rows};
use crate::fencing::deployment::{Deployment, insert_and_check_items};

#[tokio::test]
async fn a_log_leader_that_accepts_no_connection_is_replaced() {
    check_unreachable_leader("ingest").await;
}

#[tokio::test]
async fn a_coordinator_leader_that_accepts_no_connection_is_replaced() {
    check_unreachable_leader("coordinator").await;
}

async fn check_unreachable_leader(role: &str) {
    let mut deployment = Deployment::start(3, 3).await;
    let leader = deployment.wait_for_leader(role).await;
    deployment.get_proxy(&leader).refuse_connections();
    // The harder case differs: an open connection lets a follower ask a log's leader to yield, and
    // keeps the coordinators' leader from noticing that it is isolated.
    if role == "ingest" {
        deployment.get_proxy(&leader).close_open_connections();
    }
    // A new frontend has no connection to the leader yet.
    deployment.start_process("frontend-1", &[]).await;
    let client = deployment.connect("frontend-1").await;
    query_rows(&client, "CREATE TABLE other (id int PRIMARY KEY)").await;
    insert_and_check_items(&client, 21).await;
    let follower = deployment.list_nodes(role).into_iter().find(|name| *name != leader).unwrap();
    deployment.wait_for_metric(&follower, "\ntidemark_raft_unreachable_peers 1").await;
}

#[tokio::test]
async fn a_node_with_another_list_of_coordinators_is_refused() {
    let mut deployment = Deployment::start(3, 1).await;
    deployment.coordinator_addresses.swap(1, 2);
    deployment.kill_processes("coordinator-2").await;
    for process in ["coordinator-2", "coordinator-2.empty", "frontend-1"] {
        deployment.start_process(process, &[]).await;
        deployment.wait_for_failure(process, "list all coordinators").await;
    }
    // This frontend would take one register for a majority.
    deployment.coordinator_addresses.truncate(1);
    deployment.start_process("frontend-1", &[]).await;
    deployment.wait_for_failure("frontend-1", "list all coordinators").await;
}

#[tokio::test]
async fn a_peer_of_protocol_version_1_is_told_both_versions() {
    let deployment = Deployment::start(1, 1).await;
    let mut stream = tokio::net::TcpStream::connect(&deployment.coordinator_addresses[0]).await.unwrap();
    // The length, the version, the deployment id, the node's name and the service.
    stream.write_all(b"\x00\x0f\x01\x08tidemark\x03old\x02").await.unwrap();
    let mut answer = vec![0; stream.read_u16().await.unwrap().into()];
    stream.read_exact(&mut answer).await.unwrap();
    let answer = String::from_utf8_lossy(&answer);
    assert!(answer.contains("coordinator-0 speaks protocol version 5, and old speaks version 1"), "{answer:?}");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_host_is_reached_at_its_second_address() {
    let mut deployment = Deployment::start(1, 1).await;
    let library = crate::common::compile_preloaded_library("fencing/dual_stack.c", &deployment.get_path(""));
    deployment.environment.push(("LD_PRELOAD", library));
    deployment.coordinator_addresses[0] = deployment.coordinator_addresses[0].replace("127.0.0.1", "dual-stack.test");
    deployment.start_process("frontend-1", &[]).await;
    insert_and_check_items(&deployment.connect("frontend-1").await, 21).await;
}

#[tokio::test]
async fn a_worker_joins_only_once_its_address_is_reachable() {
    let mut deployment = Deployment::start(1, 1).await;
    let forwarder = crate::fencing::proxy::Proxy::start().await;
    forwarder.refuse_connections();
    deployment.start_process("compute-1", &["--advertise", &forwarder.address]).await;
    deployment.wait_for_log_line("compute-1", "check --advertise").await;
    forwarder.set_target(&deployment.get_proxy("compute-0").get_target());
    deployment.wait_for_log_line("compute-1", "the address leads to compute-0").await;
    let client = deployment.connect("frontend-0").await;
    assert_eq!(query_rows(&client, "SELECT name FROM tidemark.nodes WHERE role = 'compute'").await, ["compute-0"]);
    forwarder.set_target(&deployment.get_proxy("compute-1").get_target());
    deployment.wait_until_ready("compute-1").await;
}

#[tokio::test]
async fn a_cancel_reaches_a_frontend_that_is_cut_off_from_the_coordinators() {
    let mut deployment = Deployment::start(1, 1).await;
    let forwarder = crate::fencing::proxy::Proxy::start().await;
    forwarder.set_target(&deployment.get_proxy("coordinator-0").get_target());
    deployment.coordinator_addresses[0] = forwarder.address.clone();
    deployment.start_process("frontend-1", &[]).await;
    let (operator, client) = (deployment.connect("frontend-0").await, deployment.connect("frontend-1").await);
    let process_id = query_rows(&client, "SELECT pg_backend_pid()").await.remove(0);
    query_rows(&client, "SET statement_timeout = 0").await;
    forwarder.refuse_connections();
    forwarder.close_open_connections();
    wait_until_rows(&operator, "SELECT status FROM tidemark.nodes WHERE name = 'frontend-1'", &["down"]).await;
    let listed_pid = format!("SELECT pid FROM pg_stat_activity WHERE pid = {process_id}");
    wait_until_rows(&operator, &listed_pid, &[&process_id]).await;

    let statement = tokio::spawn(async move { client.batch_execute("SELECT count(*) FROM items").await });
    wait_until(async || {
        query_rows(&operator, &format!("SELECT pg_cancel_backend({process_id})")).await;
        statement.is_finished().then_some(()).ok_or("the statement is still running".to_owned())
    })
    .await;
    assert_eq!(statement.await.unwrap().unwrap_err().code().unwrap().code(), "57014");
}
