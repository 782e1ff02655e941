//! Nodes that all reach the coordinators, but not all of each other.

use crate::common::{query_integer, query_rows};
use crate::fencing::deployment::{Deployment, insert_and_check_items};

#[tokio::test]
async fn a_view_that_is_cut_off_from_its_input_uses_a_tunnel_until_the_link_returns() {
    let deployment = Deployment::start(1, 1).await;
    let client = deployment.connect("frontend-0").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW item_count AS SELECT count(*) FROM items").await;
    deployment.wait_for_log_line("compute-0", "hydrated").await;
    let insert_and_check_view = async |count: usize| {
        insert_and_check_items(&client, count).await;
        let timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
        // A query could be computed from the table instead.
        let rows = query_rows(&client, &format!("SUBSCRIBE item_count AS OF {timestamp} UP TO {timestamp} + 1")).await;
        assert_eq!(rows, [format!("{timestamp}|1|{count}")]);
    };
    query_rows(&client, "SET statement_timeout = '40s'").await;
    deployment.get_proxy("ingest-0").set_blocked_dialers(&["compute-0"]);
    insert_and_check_view(21).await;

    deployment.get_proxy("ingest-0").set_blocked_dialers(&[]);
    deployment.wait_for_log_line("compute-0", "the peer is reachable without a tunnel again").await;
    insert_and_check_view(22).await;
}

#[tokio::test]
async fn frontends_without_a_common_replica_write_the_same_log() {
    let mut deployment = Deployment::start(1, 3).await;
    deployment.start_process("frontend-1", &[]).await;
    let clients = [deployment.connect("frontend-0").await, deployment.connect("frontend-1").await];
    for client in &clients {
        query_rows(client, "SET statement_timeout = '40s'").await;
    }
    deployment.get_proxy("ingest-0").set_blocked_dialers(&["frontend-0", "frontend-1"]);
    deployment.get_proxy("ingest-1").set_blocked_dialers(&["frontend-0", "frontend-1"]);
    deployment.get_proxy("ingest-2").set_blocked_dialers(&["frontend-1"]);
    for (client, count) in clients.iter().cycle().zip(21..27) {
        insert_and_check_items(client, count).await;
    }
}

#[tokio::test]
async fn the_first_signal_passes_a_broken_link_between_frontends() {
    let mut deployment = Deployment::start(1, 1).await;
    deployment.get_proxy("frontend-0").set_blocked_dialers(&["frontend-1"]);
    deployment.start_process("frontend-1", &[]).await;
    let (target, operator) = (deployment.connect("frontend-0").await, deployment.connect("frontend-1").await);
    let process_id = query_integer(&target, "SELECT pg_backend_pid()").await;
    deployment.wait_for_log_line("frontend-1", "the peer is reachable only through a tunnel").await;
    assert_eq!(query_rows(&operator, &format!("SELECT pg_cancel_backend({process_id})")).await, ["t"]);
}
