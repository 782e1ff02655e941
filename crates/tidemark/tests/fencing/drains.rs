//! Drains of ingest workers that are silent or dead.

use crate::common::{query_rows, reserve_address, wait_until};
use crate::fencing::deployment::{Deployment, insert_and_check_items};

async fn require_tool(deployment: &Deployment, arguments: &[&str]) -> String {
    let output = deployment.run_tool("frontend-0", arguments).await;
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

async fn wait_until_removed(deployment: &Deployment, name: &str) {
    wait_until(async || {
        let text = require_tool(deployment, &["status"]).await;
        (!text.contains(name)).then_some(()).ok_or(text)
    })
    .await;
}

/// Starts a spare that no leader reaches, so it never joins a log. The result reserves the target of its proxy.
async fn start_unreachable_worker(deployment: &mut Deployment, name: &str) -> tokio::net::TcpSocket {
    deployment.start_process(name, &[]).await;
    deployment.wait_until_ready(name).await;
    let (closed_address, socket) = reserve_address();
    deployment.get_proxy(name).set_target(&closed_address);
    socket
}

#[tokio::test]
async fn an_excluded_worker_that_was_removed_does_not_register_again() {
    let mut deployment = Deployment::start(1, 3).await;
    deployment.send_signal("ingest-0", libc::SIGSTOP);
    deployment.kill_processes("ingest-2").await;
    deployment.start_nodes("ingest-2").await;
    deployment.wait_for_log_line("coordinator-0", "excluding a member").await;
    deployment.start_process("ingest-3", &[]).await;
    deployment.wait_until_ready("ingest-3").await;
    require_tool(&deployment, &["drain", "ingest-0"]).await;
    wait_until_removed(&deployment, "ingest-0").await;
    deployment.send_signal("ingest-0", libc::SIGCONT);
    deployment.wait_for_failure("ingest-0", "was removed from the deployment").await;
    assert!(!require_tool(&deployment, &["status"]).await.contains("ingest-0"));
}

#[tokio::test]
async fn a_replacement_ends_although_two_retiring_members_are_dead() {
    let mut deployment = Deployment::start(1, 3).await;
    let client = deployment.connect("frontend-0").await;
    query_rows(&client, "ALTER TABLE items SET (RETAIN HISTORY FOR '1h')").await;
    let _socket = start_unreachable_worker(&mut deployment, "ingest-3").await;
    deployment.kill_processes("ingest-0").await;
    deployment.run_tool("frontend-0", &["drain", "ingest-0", "--timeout=1ms"]).await;
    deployment.wait_for_log_line("ingest-3", "started a log replica").await;
    deployment.kill_processes("ingest-3").await;
    deployment.start_process("ingest-4", &[]).await;
    deployment.wait_until_ready("ingest-4").await;
    require_tool(&deployment, &["drain", "ingest-3", "--timeout=60s"]).await;
    wait_until_removed(&deployment, "ingest-0").await;
    deployment.wait_until_all_ready().await;
    insert_and_check_items(&client, 21).await;
}

#[tokio::test]
async fn a_copy_without_a_gap_is_complete_although_two_lost_members_were_not_drained() {
    let mut deployment = Deployment::start(1, 3).await;
    deployment.kill_processes("coordinator-0").await;
    deployment.start_process("coordinator-0", &["--node-timeout=5s"]).await;
    let client = deployment.connect("frontend-0").await;
    insert_and_check_items(&client, 21).await;
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY) WITH (RETAIN HISTORY FOR '1h')").await;
    let _socket = start_unreachable_worker(&mut deployment, "ingest-3").await;
    deployment.kill_processes("ingest-0").await;
    deployment.wait_for_log_line("ingest-3", "started a log replica").await;
    deployment.kill_processes("ingest-3").await;
    deployment.start_process("ingest-4", &[]).await;
    deployment.wait_for_log_line("ingest-4", "started a log replica").await;
    deployment.wait_until_all_ready().await;
    insert_and_check_items(&client, 22).await;
}
