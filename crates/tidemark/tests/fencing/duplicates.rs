//! Two processes that run as one node.

use crate::fencing::deployment::{Deployment, insert_and_check_items};

const SUPERSEDED: &str = "was superseded";

#[tokio::test]
async fn a_resumed_follower_that_was_replaced_exits_instead_of_winning_an_election() {
    let mut deployment = Deployment::start(1, 3).await;
    let leader = deployment.wait_for_leader("ingest").await;
    let mut followers = deployment.list_nodes("ingest");
    followers.retain(|name| *name != leader);
    let [replaced, lagging] = &followers[..] else { panic!("expected two followers: {followers:?}") };
    let duplicate = format!("{replaced}.duplicate");
    deployment.send_signal(replaced, libc::SIGSTOP);
    deployment.start_process(&duplicate, &[]).await;
    deployment.wait_until_ready(&duplicate).await;
    deployment.send_signal(lagging, libc::SIGSTOP);
    let client = deployment.connect("frontend-0").await;
    for count in 21..=30 {
        insert_and_check_items(&client, count).await;
    }

    // Only the two processes without the inserts run, and no coordinator tells the old one of its successor.
    deployment.kill_processes(&duplicate).await;
    deployment.send_signal("", libc::SIGSTOP);
    deployment.send_signal(lagging, libc::SIGCONT);
    deployment.send_signal(replaced, libc::SIGCONT);
    deployment.wait_for_failure(replaced, SUPERSEDED).await;
    deployment.send_signal("", libc::SIGCONT);
    insert_and_check_items(&client, 31).await;
}

#[tokio::test]
async fn a_second_process_of_any_role_supersedes_the_first() {
    let mut deployment = Deployment::start(3, 3).await;
    let leaders = [deployment.wait_for_leader("coordinator").await, deployment.wait_for_leader("ingest").await];
    for (index, name) in ["frontend-0", "compute-0", &leaders[0], &leaders[1]].into_iter().enumerate() {
        deployment.start_process(&format!("{name}.duplicate"), &[]).await;
        deployment.wait_for_failure(name, SUPERSEDED).await;
        deployment.wait_until_all_ready().await;
        insert_and_check_items(&deployment.connect("frontend-0.duplicate").await, 21 + index).await;
    }
}

#[tokio::test]
async fn a_superseded_worker_that_is_restarted_stands_by_until_its_successor_is_down() {
    let mut deployment = Deployment::start(1, 3).await;
    deployment.start_process("ingest-0.duplicate", &[]).await;
    deployment.wait_for_failure("ingest-0", SUPERSEDED).await;
    deployment.start_process("ingest-0", &[]).await;
    deployment.wait_for_log_line("ingest-0", "standing by").await;
    let client = deployment.connect("frontend-0").await;
    insert_and_check_items(&client, 21).await;
    deployment.wait_until_ready("ingest-0.duplicate").await;

    deployment.kill_processes("ingest-0.duplicate").await;
    deployment.wait_until_ready("ingest-0").await;
    deployment.kill_processes("ingest-1").await;
    insert_and_check_items(&client, 22).await;
}

#[tokio::test]
async fn an_excluded_worker_returns_without_a_service_manager() {
    let mut deployment = Deployment::start(1, 3).await;
    let client = deployment.connect("frontend-0").await;
    deployment.send_signal("ingest-2", libc::SIGSTOP);
    deployment.kill_processes("ingest-1").await;
    deployment.start_nodes("ingest-1").await;
    deployment.wait_for_log_line("coordinator-0", "excluding a member").await;
    deployment.send_signal("ingest-2", libc::SIGCONT);
    deployment.wait_for_log_line("ingest-2", "restarting").await;
    deployment.wait_until_all_ready().await;
    // The log now needs the worker that has returned.
    deployment.kill_processes("ingest-0").await;
    insert_and_check_items(&client, 21).await;
}
