//! Nothing is published without a majority of the witnesses, and the set follows the workers.

use tokio_postgres::Client;

use crate::common::{query_error, query_rows, wait_until};
use crate::fencing::deployment::{Deployment, insert_and_check_items};
use crate::fencing::old_directories::{LOST_CUTS, copy_directories};

pub const WAITING_FOR_WITNESSES: &str = "nothing is published until a majority of the witnesses";

pub async fn wait_for_status(deployment: &Deployment, expected: &str) {
    wait_until(async || {
        let text = String::from_utf8(deployment.run_tool("compute-0", &["status"]).await.stdout).unwrap();
        text.contains(expected).then_some(()).ok_or(text)
    })
    .await;
}

/// Returns a session whose statements time out after twice the node timeout.
async fn connect_with_timeout(deployment: &Deployment, frontend: &str) -> Client {
    let client = deployment.connect(frontend).await;
    query_rows(&client, "SET statement_timeout = '4s'").await;
    client
}

async fn start_with_three_witnesses() -> Deployment {
    let deployment = Deployment::start(1, 3).await;
    // A build without a stored set prints no such line, and runs on to the assertions.
    wait_until(async || {
        let text = String::from_utf8(deployment.run_tool("compute-0", &["status"]).await.stdout).unwrap();
        let is_settled = !text.contains("Witnesses") || text.contains("Witnesses: ingest-0, ingest-1, ingest-2\n");
        is_settled.then_some(()).ok_or(text)
    })
    .await;
    deployment
}

/// Resets the witnesses as soon as publications have stalled.
pub async fn reset_witnesses(deployment: &Deployment) {
    wait_until(async || {
        let output = deployment.run_tool("compute-0", &["reset-witnesses"]).await;
        output.status.success().then_some(()).ok_or(format!("{output:?}"))
    })
    .await;
}

fn erase_directory(deployment: &Deployment, name: &str) {
    std::fs::remove_dir_all(deployment.get_path(name)).unwrap();
}

#[tokio::test]
async fn a_revoke_is_not_acknowledged_while_most_witnesses_are_down() {
    let mut deployment = start_with_three_witnesses().await;
    query_rows(&deployment.connect("frontend-0").await, "CREATE ROLE r; GRANT SELECT ON items TO r").await;
    let client = connect_with_timeout(&deployment, "frontend-0").await;
    for name in ["ingest-0", "ingest-1"] {
        deployment.kill_processes(name).await;
    }
    assert_eq!(query_error(&client, "REVOKE SELECT ON items FROM r").await.0, "40003");
    wait_for_status(&deployment, "Writes wait for the witnesses ingest-0, ingest-1.").await;
    deployment.wait_for_metric("coordinator-0", "tidemark_awaited_witnesses 2").await;

    deployment.start_nodes("ingest-1").await;
    deployment.wait_for_metric("coordinator-0", "tidemark_awaited_witnesses 0").await;
    query_rows(&deployment.connect("frontend-0").await, "DROP ROLE r").await;
}

#[tokio::test]
async fn a_frontend_that_missed_the_lost_cuts_does_not_recover_the_oracle() {
    let mut deployment = Deployment::start(3, 1).await;
    deployment.start_process("frontend-1", &[]).await;
    let reader = connect_with_timeout(&deployment, "frontend-1").await;
    let count_tables = "SELECT count(*) FROM pg_tables WHERE tablename = 'items'";
    assert_eq!(query_rows(&deployment.connect("frontend-1").await, count_tables).await, ["1"]);
    deployment.kill_processes("coordinator").await;
    deployment.send_signal("frontend-1", libc::SIGSTOP);
    copy_directories(&deployment, "coordinator", "", ".old");
    deployment.start_nodes("coordinator").await;
    query_rows(&deployment.connect("frontend-0").await, "DROP TABLE items").await;
    for prefix in ["coordinator", "ingest", "frontend-0", "compute"] {
        deployment.kill_processes(prefix).await;
    }

    copy_directories(&deployment, "coordinator", ".old", "");
    deployment.start_nodes("coordinator").await;
    deployment.send_signal("frontend-1", libc::SIGCONT);
    deployment.wait_for_leader("coordinator").await;
    assert_eq!(query_error(&reader, count_tables).await.0, "57014");
    deployment.start_nodes("ingest").await;
    deployment.wait_for_failure("frontend-1", LOST_CUTS).await;
}

#[tokio::test]
async fn an_empty_disk_and_a_lagging_witness_do_not_confirm_restored_coordinators() {
    let mut deployment = start_with_three_witnesses().await;
    deployment.kill_processes("ingest-2").await;
    deployment.kill_processes("coordinator").await;
    copy_directories(&deployment, "coordinator", "", ".old");
    deployment.start_nodes("coordinator").await;
    query_rows(&deployment.connect("frontend-0").await, "DROP TABLE items").await;
    deployment.kill_processes("").await;

    copy_directories(&deployment, "coordinator", ".old", "");
    erase_directory(&deployment, "ingest-1");
    // The second start would find whatever the empty disk has stored during the first.
    for _ in 0..2 {
        deployment.kill_processes("").await;
        for name in ["coordinator-0", "ingest-1", "ingest-2", "frontend-1"] {
            deployment.start_process(name, &[]).await;
        }
        deployment.wait_for_log_line("ingest-1", "registered").await;
        tokio::select! {
            _ = deployment.connect("frontend-1") => panic!("a session has started on the old catalog"),
            () = deployment.wait_for_log_line("coordinator-0", WAITING_FOR_WITNESSES) => {}
        }
    }
    wait_for_status(&deployment, "Writes wait for the witnesses ingest-0, ingest-1.").await;
    deployment.start_nodes("ingest-0").await;
    deployment.wait_for_failure("frontend-1", LOST_CUTS).await;
    let output = deployment.run_tool("compute-0", &["reset-witnesses"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("which the coordinators lack"), "{output:?}");
}

#[tokio::test]
async fn a_reset_resumes_writes_after_the_loss_of_most_disks() {
    let mut deployment = start_with_three_witnesses().await;
    let output = deployment.run_tool("compute-0", &["reset-witnesses"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("no cut waits for them"), "{output:?}");
    let survivor = deployment.wait_for_leader("ingest").await;
    deployment.kill_processes("").await;
    let lost = Vec::from_iter(deployment.list_nodes("ingest").into_iter().filter(|name| *name != survivor));
    lost.iter().for_each(|name| erase_directory(&deployment, name));
    deployment.start_nodes("").await;
    for name in deployment.list_nodes("ingest") {
        deployment.wait_until_unready(&name, "waiting for a publication").await;
    }
    wait_for_status(&deployment, &format!("Writes wait for the witnesses {}.", lost.join(", "))).await;
    let output = deployment.run_tool("compute-0", &["backup", "backup"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("reset-witnesses"), "{output:?}");

    let output = deployment.run_tool("compute-0", &["reset-witnesses"]).await;
    assert!(output.status.success(), "{output:?}");
    insert_and_check_items(&deployment.connect("frontend-0").await, 21).await;
    wait_for_status(&deployment, "Witnesses: ingest-0, ingest-1, ingest-2\n").await;
}

#[tokio::test]
async fn writes_continue_while_all_ingest_workers_are_lost_and_replaced_in_turn() {
    let mut deployment = start_with_three_witnesses().await;
    let client = deployment.connect("frontend-0").await;
    for index in 0..3 {
        deployment.kill_processes(&format!("ingest-{index}")).await;
        deployment.kill_processes("coordinator").await;
        deployment.start_process("coordinator-0", &["--log-replacement-timeout=2s"]).await;
        insert_and_check_items(&client, 21 + index).await;
        let replacement = format!("ingest-{}", index + 3);
        deployment.start_process(&replacement, &[]).await;
        let names = Vec::from_iter((index + 1..index + 4).map(|index| format!("ingest-{index}")));
        wait_for_status(&deployment, &format!("Witnesses: {}\n", names.join(", "))).await;
        let output = deployment.run_tool("compute-0", &["drain", &format!("ingest-{index}")]).await;
        assert!(output.status.success(), "{output:?}");
        deployment.wait_until_ready(&replacement).await;
    }
    insert_and_check_items(&client, 24).await;
}

#[tokio::test]
async fn a_compute_worker_breaks_the_tie_between_two_ingest_workers() {
    let mut deployment = Deployment::start(1, 2).await;
    wait_for_status(&deployment, "Witnesses: compute-0, ingest-0, ingest-1\n").await;
    deployment.kill_processes("ingest-0").await;
    query_rows(&deployment.connect("frontend-0").await, "CREATE ROLE r").await;
    deployment.kill_processes("").await;
    for prefix in ["coordinator", "ingest-1", "compute", "frontend"] {
        deployment.start_nodes(prefix).await;
    }
    query_rows(&deployment.connect("frontend-0").await, "DROP ROLE r").await;
}

const WAITING_FOR_FIRST_WORKER: &str = "waiting for the first ingest worker";

#[tokio::test]
async fn no_frontend_serves_the_empty_deployment_of_coordinators_that_initialize_again() {
    let mut deployment = Deployment::start(1, 1).await;
    for name in ["coordinator-0", "frontend-0"] {
        deployment.kill_processes(name).await;
        erase_directory(&deployment, name);
    }
    deployment.start_process("coordinator-0", &["--initialize"]).await;
    deployment.start_nodes("frontend").await;
    deployment.wait_until_ready("coordinator-0").await;
    deployment.wait_until_unready("frontend-0", WAITING_FOR_FIRST_WORKER).await;
    assert!(!deployment.accepts_sql_connections("frontend-0"));
    let output = deployment.run_tool("frontend-0", &["backup", "empty", "--timeout=1s"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("no ingest worker has joined"), "{output:?}");
}

#[tokio::test]
async fn no_ddl_is_possible_without_a_witness() {
    let mut deployment = Deployment::create(1, 1).await;
    // One worker then gets no log, which would refuse its drain too.
    deployment.log_replica_count = 3;
    deployment.start_process("coordinator-0", &["--initialize"]).await;
    deployment.start_nodes("frontend").await;
    deployment.wait_until_ready("coordinator-0").await;
    deployment.wait_until_unready("frontend-0", WAITING_FOR_FIRST_WORKER).await;
    assert!(!deployment.accepts_sql_connections("frontend-0"));
    deployment.start_nodes("ingest").await;
    query_rows(&deployment.connect("frontend-0").await, "CREATE ROLE auditor").await;
    let output = deployment.run_tool("frontend-0", &["drain", "ingest-0"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("its role as a witness"), "{output:?}");
}
