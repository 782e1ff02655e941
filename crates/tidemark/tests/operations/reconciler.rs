//! A replica that fits on no worker is not placed, and operators learn of it.

use crate::common::http::HttpClient;
use crate::common::{TestCluster, query_rows, wait_until, wait_until_rows};
use crate::operations::{SMALL_CLUSTER, expect_success};

#[tokio::test]
async fn a_replica_without_memory_is_reported_until_it_fits() {
    let flags = ["--workers-per-cluster=4", "--replication-factor=2", "--restart-delay=1h"];
    // Each worker has memory for two of the views.
    let limit_flag = "--set=compute.total-view-memory-limit-bytes=11000000";
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..4], &flags, &[limit_flag]].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY)").await;
    for index in 0..4 {
        let query = "SELECT id, repeat(id::text, 5000) FROM pages";
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW texts_{index} WITH (PARTITIONS = 1) AS {query}")).await;
    }
    query_rows(&client, "INSERT INTO pages SELECT generate_series(1000, 1199)").await;
    let sql = "SELECT count(*) FROM tidemark.view_statistics WHERE state_bytes > 4000000";
    wait_until_rows(&client, sql, &["4"]).await;

    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    let operations = "SELECT kind || ', ' || reason || ', ' || state || ', ' || waits_for FROM tidemark.operations";
    wait_until_rows(&client, operations, &["rebuild, lost redundancy, waiting, memory"; 2]).await;
    let replicas = "SELECT count(*) FROM tidemark.placements WHERE name LIKE 'texts%'";
    wait_until_rows(&client, replicas, &["6"]).await;
    let http = HttpClient::new(&cluster.get_node("coordinator-0").http_address);
    http.wait_for_response("/metrics", 200, "\ntidemark_unplaceable_replicas 2\n").await;
    let status = expect_success(cluster.run_tool(&["status"]));
    assert!(status.contains("Replicas that fit on no worker\n") && status.contains("waits for memory on"), "{status}");
    let procedures = include_str!("../../../../docs/operations/procedures.md");
    let documented_check = procedures.lines().find(|line| line.ends_with("-- 0 when done")).unwrap();
    wait_until_rows(&client, documented_check, &["2"]).await;

    query_rows(&client, "DELETE FROM pages WHERE id > 1000").await;
    wait_until_rows(&client, &format!("{replicas} AND is_hydrated"), &["8"]).await;
    http.wait_for_response("/metrics", 200, "\ntidemark_unplaceable_replicas 0\n").await;
    wait_until_rows(&client, documented_check, &["0"]).await;
}

#[tokio::test]
async fn a_new_leader_lists_operations_only_once_the_workers_have_reported() {
    let flags = ["--workers-per-cluster=1", "--restart-delay=100ms", "--set=coordinator.node-timeout=120s"];
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..4], &flags].concat());
    let client = cluster.connect(0).await;
    let query = "SELECT sum(a * b) FROM sizes, generate_series(1, size) a, generate_series(a, size) b";
    query_rows(&client, "CREATE TABLE sizes AS SELECT 1000000::bigint AS size").await;
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW endless WITH (PARTITIONS = 1) AS {query}")).await;
    let sql = "SELECT count(*) FROM tidemark.operations WHERE kind IN ('build', 'rebuild', 'replicate')";
    wait_until_rows(&client, sql, &["1"]).await;

    let (worker, coordinator) = (cluster.get_node("compute-0"), cluster.get_node("coordinator-0"));
    worker.send_signal(libc::SIGSTOP);
    coordinator.send_signal(libc::SIGKILL);
    wait_until(async || (cluster.get_node("coordinator-0").pid != coordinator.pid).then_some(()).ok_or("down".into()))
        .await;
    wait_until(async || client.simple_query("TABLE tidemark.throttles").await.map_err(|error| error.to_string())).await;
    let resume_worker = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        worker.send_signal(libc::SIGCONT);
    };
    assert_eq!(tokio::join!(query_rows(&client, sql), resume_worker).0, ["1"]);
}
