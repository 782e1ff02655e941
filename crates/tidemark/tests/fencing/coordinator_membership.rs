//! Coordinators that leave the voters, return, and are added.

use crate::fencing::deployment::{Deployment, insert_and_check_items};

async fn restart_processes(deployment: &mut Deployment, names: &[&str], flags: &[&str]) {
    for name in names {
        deployment.kill_processes(name).await;
    }
    for name in names {
        deployment.start_process(name, flags).await;
    }
    for name in names {
        deployment.wait_until_ready(name).await;
    }
}

#[tokio::test]
async fn two_coordinators_restart_without_the_third_and_readmit_its_paused_process() {
    let mut deployment = Deployment::start(3, 1).await;
    let (client, survivors) = (deployment.connect("frontend-0").await, ["coordinator-1", "coordinator-2"]);
    for (count, flags) in [(21, &[][..]), (22, &["--force-coordinator-rejoin"])] {
        // Afterwards, only the paused process remembers these incarnations.
        for name in survivors {
            restart_processes(&mut deployment, &[name], &[]).await;
        }
        deployment.send_signal("coordinator-0", libc::SIGSTOP);
        if flags.is_empty() {
            deployment.wait_for_metric(survivors[0], "\ntidemark_coordinator_voters 2").await;
        }
        restart_processes(&mut deployment, &survivors, flags).await;
        insert_and_check_items(&client, count).await;
        deployment.send_signal("coordinator-0", libc::SIGCONT);
        deployment.wait_for_metric(survivors[0], "\ntidemark_coordinator_voters 3").await;
        deployment.wait_until_all_ready().await;
    }
}

#[tokio::test]
async fn three_coordinators_become_five_and_survive_two_failures() {
    let mut deployment = Deployment::start(3, 1).await;
    let client = deployment.connect("frontend-0").await;
    deployment.append_coordinator_addresses(5).await;
    for index in 0..5 {
        restart_processes(&mut deployment, &[&format!("coordinator-{index}")], &[]).await;
        insert_and_check_items(&client, 21 + index).await;
    }
    deployment.kill_processes("coordinator-0").await;
    deployment.kill_processes("coordinator-1").await;
    insert_and_check_items(&client, 26).await;

    // The first list still suffices for a node of another role, but not for a coordinator.
    deployment.coordinator_addresses.truncate(3);
    deployment.start_process("frontend-1", &[]).await;
    insert_and_check_items(&deployment.connect("frontend-1").await, 27).await;
    deployment.start_process("coordinator-0", &[]).await;
    deployment.wait_for_failure("coordinator-0", "list all coordinators").await;
}

#[tokio::test]
async fn one_coordinator_becomes_three() {
    let mut deployment = Deployment::start(1, 1).await;
    deployment.append_coordinator_addresses(3).await;
    restart_processes(&mut deployment, &["coordinator-0", "coordinator-1", "coordinator-2"], &[]).await;
    let client = deployment.connect("frontend-0").await;
    insert_and_check_items(&client, 21).await;
    deployment.kill_processes("coordinator-0").await;
    insert_and_check_items(&client, 22).await;
}

#[tokio::test]
async fn three_coordinators_tolerate_a_failure_while_a_fourth_is_added() {
    let mut deployment = Deployment::start(3, 1).await;
    let (client, founders) = (deployment.connect("frontend-0").await, deployment.list_nodes("coordinator"));
    deployment.append_coordinator_addresses(4).await;
    for name in &founders {
        restart_processes(&mut deployment, &[name], &[]).await;
    }
    deployment.wait_for_metric("coordinator-0", "\ntidemark_coordinator_voters 3").await;
    insert_and_check_items(&client, 21).await;
    // While DDL waits for the witness, the leader publishes nothing, so the added coordinator stays a learner.
    let operator = deployment.connect("frontend-0").await;
    deployment.send_signal("ingest-0", libc::SIGSTOP);
    tokio::spawn(async move { operator.batch_execute("CREATE SCHEMA unpublished").await.ok() });
    deployment.wait_for_metric("coordinator-0", "\ntidemark_awaited_witnesses 1").await;
    deployment.start_process("coordinator-3", &[]).await;
    deployment.wait_for_metric("coordinator-3", "\ntidemark_coordinator_voters 3").await;
    deployment.kill_processes("coordinator-1").await;
    deployment.send_signal("ingest-0", libc::SIGCONT);
    insert_and_check_items(&client, 22).await;

    deployment.start_process("coordinator-1", &[]).await;
    deployment.wait_for_metric("coordinator-0", "\ntidemark_coordinator_voters 4").await;
    deployment.wait_until_all_ready().await;
    insert_and_check_items(&client, 23).await;
}
