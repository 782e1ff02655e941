//! Changes to the set of nodes, over TLS, while the history checker runs.

use std::time::Duration;

use futures::future::join_all;
use tidemark_checker::gaps::format_gap_table;
use tidemark_checker::workload::{Connection, Workload};
use tokio::sync::watch;

use crate::operations::deployment::{FRONTEND_COUNT, SecureDeployment};
use crate::operations::{expect_failure, expect_success, wait_until};

/// Waits until every session has succeeded again, and prints the longest gaps since `start`.
async fn finish_step(workload: &Workload, label: &str, start: Duration) -> Duration {
    workload.wait_until_recovered().await.unwrap_or_else(|error| panic!("{label}: {error:#}"));
    let table = format_gap_table("", [(label.to_owned(), workload.measure_gaps(start))]);
    println!("{}", table.lines().last().unwrap());
    workload.get_elapsed()
}

async fn check_history(workload: Workload) {
    let report = workload.finish_run().await;
    assert!(report.violations.is_empty(), "{report}");
    println!("{report}");
}

async fn wait_until_count(connection: &Connection, source: &str, expected: i64) {
    wait_until(async || match connection.query_integer(&format!("SELECT count(*) FROM {source}")).await {
        Ok(count) if count == expected => Ok(()),
        result => Err(format!("{source} has {result:?} rows, expected {expected}")),
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_join_drain_and_are_replaced() {
    let mut deployment = SecureDeployment::start().await;
    let (workload, connection) = (deployment.start_workload().await, deployment.connect(0).await);
    let mut start = workload.get_elapsed();

    let join = format!("join = '{}'\n", deployment.coordinator_addresses[1]);
    deployment.add_node("ingest-3", &join, &[]);
    deployment.add_node("compute-4", &format!("{join}cluster = 'cluster_0'"), &[]);
    deployment.wait_until_all_ready().await;
    start = finish_step(&workload, "join", start).await;

    for (name, successor) in [("ingest-0", "ingest-3"), ("compute-0", "compute-4")] {
        expect_success(deployment.run_tool(&["drain", name]).await);
        deployment.destroy_node(name).await;
        wait_until_count(&connection, &format!("tidemark.nodes WHERE name = '{name}'"), 0).await;
        let replicas = format!("SELECT count(*) FROM tidemark.placements WHERE node = '{successor}'");
        assert!(connection.query_integer(&replicas).await.unwrap() > 0);
        start = finish_step(&workload, &format!("drain {name}"), start).await;
    }

    for factor in [2, 1] {
        connection.execute_sql(&format!("ALTER CLUSTER cluster_1 SET (REPLICATION FACTOR {factor})")).await.unwrap();
        let mismatched = format!(
            "(SELECT name FROM tidemark.placements WHERE node IN ('compute-1', 'compute-3') GROUP BY name \
             HAVING count(*) <> {factor} OR NOT bool_and(is_hydrated)) views"
        );
        wait_until_count(&connection, &mismatched, 0).await;
        start = finish_step(&workload, &format!("replication factor {factor}"), start).await;
    }

    deployment.destroy_node("compute-3").await;
    expect_success(deployment.run_tool(&["drain", "compute-3"]).await);
    wait_until_count(&connection, "tidemark.nodes WHERE name = 'compute-3'", 0).await;
    start = finish_step(&workload, "remove the lost compute-3", start).await;

    // After the last replacement, no disk of the original group is left.
    for name in ["coordinator-0", "coordinator-1", "coordinator-2"] {
        deployment.destroy_node(name).await;
        deployment.start_node(name, &[]);
        deployment.wait_until_all_ready().await;
        start = finish_step(&workload, &format!("replace {name}"), start).await;
    }
    check_history(workload).await;
}

/// Reads until `is_done`, and panics on the first error.
async fn read_continuously(connection: Connection, is_done: watch::Receiver<bool>) {
    let sql = "SELECT (SELECT sum(id) FROM loads), * FROM replicated_total, unreplicated_total";
    loop {
        let is_last = *is_done.borrow();
        assert_eq!(connection.query_integers(sql).await.unwrap(), [[5050, 5050, 5050]]);
        if is_last {
            return;
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_restart_fails_no_read_on_the_surviving_frontends() {
    let mut deployment = SecureDeployment::start().await;
    let connection = deployment.connect(0).await;
    for sql in [
        "CREATE TABLE loads (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2",
        "INSERT INTO loads SELECT generate_series(1, 100)",
        "CREATE MATERIALIZED VIEW replicated_total IN CLUSTER cluster_0 AS SELECT sum(id) FROM loads",
        "CREATE MATERIALIZED VIEW unreplicated_total IN CLUSTER cluster_1 AS SELECT sum(id) FROM loads",
    ] {
        connection.execute_sql(sql).await.unwrap();
    }
    let workload = deployment.start_workload().await;
    let mut start = workload.get_elapsed();
    for name in deployment.list_names() {
        let survivors = (0..FRONTEND_COUNT).filter(|index| name != format!("frontend-{index}"));
        let connections = join_all(survivors.map(|index| deployment.connect(index))).await;
        let is_done = watch::Sender::new(false);
        let readers = join_all(connections.into_iter().map(|each| read_continuously(each, is_done.subscribe())));
        let restart = async {
            deployment.stop_node(&name).await;
            deployment.start_node(&name, &[]);
            deployment.wait_until_all_ready().await;
            start = finish_step(&workload, &format!("restart {name}"), start).await;
            is_done.send_replace(true);
        };
        tokio::join!(readers, restart);
    }
    check_history(workload).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn groups_that_wait_for_a_lost_member_resume() {
    let mut deployment = SecureDeployment::start().await;
    let workload = deployment.start_workload().await;
    let mut start = workload.get_elapsed();

    deployment.destroy_node("coordinator-2").await;
    deployment.stop_node("coordinator-1").await;
    deployment.start_node("coordinator-1", &[]);
    deployment.get_http_client("frontend-0").wait_for_response("/readyz", 503, "has not advanced").await;
    deployment.get_http_client("coordinator-1").wait_for_response("/readyz", 503, "waiting to register").await;
    deployment.stop_node("coordinator-1").await;
    deployment.start_node("coordinator-1", &["--force-coordinator-rejoin"]);
    deployment.wait_until_all_ready().await;
    start = finish_step(&workload, "coordinator override", start).await;

    expect_failure(deployment.run_tool(&["force-rejoin", "--without=ingest-2"]).await, "ingest-2 is up");
    deployment.destroy_node("ingest-2").await;
    deployment.stop_node("ingest-1").await;
    deployment.start_node("ingest-1", &[]);
    wait_until_count(&deployment.connect(0).await, "tidemark.nodes WHERE name = 'ingest-2' AND status = 'down'", 1)
        .await;
    deployment.wait_until_all_ready().await;
    finish_step(&workload, "log exclusion", start).await;
    check_history(workload).await;
}
