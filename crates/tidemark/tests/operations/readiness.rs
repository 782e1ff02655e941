//! `/readyz` of a node that runs but cannot do its work.

use crate::common::http::HttpClient;
use crate::common::proxied_frontend::ProxiedFrontend;
use crate::common::{TestCluster, query_rows, wait_until, wait_until_rows};
use crate::operations::deployment::SecureDeployment;
use crate::operations::{SMALL_CLUSTER, expect_success};

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_coordinator_that_cannot_write_is_not_ready() {
    let cluster = TestCluster::start(&SMALL_CLUSTER[1..]);
    let node = cluster.get_node("coordinator-2");
    let http = HttpClient::new(&node.http_address);
    let limit_file_size = |limit_bytes| {
        rlimit::prlimit(node.pid, rlimit::Resource::FSIZE, Some((limit_bytes, rlimit::INFINITY)), None).unwrap();
    };
    http.wait_for_response("/readyz", 200, "").await;
    limit_file_size(0);
    http.wait_for_response("/readyz", 503, "cannot write to the disk").await;
    limit_file_size(rlimit::INFINITY);
    http.wait_for_response("/readyz", 200, "").await;
}

#[tokio::test]
async fn a_frontend_is_ready_on_a_detour_but_not_without_any_coordinator() {
    let cluster = TestCluster::start(&SMALL_CLUSTER[1..]);
    let frontend = ProxiedFrontend::start(&cluster).await;
    let operator = cluster.connect(0).await;
    (0..3).for_each(|index| frontend.set_link_blocked(index, true));
    wait_until_rows(&operator, "SELECT status FROM tidemark.nodes WHERE name = 'proxied'", &["down"]).await;
    assert_eq!(frontend.http.fetch_path("/readyz").await.0, 503);

    // After an election the frontend needs no detour, so only an attempt under one leader counts.
    wait_until(async || {
        let leader_index = fetch_leader_index(&cluster)?;
        (0..3).for_each(|index| frontend.set_link_blocked(index, index == leader_index));
        frontend.http.wait_for_response("/readyz", 200, "ready").await;
        let (client, connection) = tokio_postgres::connect(&frontend.url, tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        query_rows(&client, "DROP TABLE IF EXISTS items").await;
        assert_eq!(
            query_rows(&client, "CREATE TABLE items (id int); INSERT INTO items VALUES (1); TABLE items").await,
            ["1"]
        );
        let has_detour = frontend.http.fetch_path("/metrics").await.1.contains("\ntidemark_leader_detour 1");
        let is_valid = has_detour && fetch_leader_index(&cluster)? == leader_index;
        is_valid.then_some(()).ok_or(format!("coordinator-{leader_index} no longer leads, or there is no detour"))
    })
    .await;
}

#[tokio::test]
async fn a_worker_is_not_ready_while_a_view_has_stopped_only_there() {
    let mut deployment = SecureDeployment::start().await;
    let connection = deployment.connect(0).await;
    for sql in [
        "CREATE TABLE items (id int PRIMARY KEY, value int)",
        "INSERT INTO items SELECT i, i FROM generate_series(1, 20000) AS i",
        "CREATE MATERIALIZED VIEW whole IN CLUSTER cluster_0 AS SELECT count(DISTINCT value) FROM items",
        "CREATE MATERIALIZED VIEW split IN CLUSTER cluster_0 WITH (PARTITIONS = 2) AS
            SELECT value % 7 AS remainder, count(DISTINCT value) FROM items GROUP BY 1",
        "TABLE whole; TABLE split",
    ] {
        connection.execute_sql(sql).await.unwrap();
    }
    let token = std::fs::read_to_string(deployment.get_path("certificates/metrics.token")).unwrap();
    let coordinator =
        deployment.get_http_client("coordinator-0").with_authorization(format!("Bearer {}", token.trim()));
    let format_series = |count| format!("tidemark_underreplicated_views{{cluster=\"cluster_0\"}} {count}");
    deployment.stop_node("compute-2").await;
    deployment.start_node("compute-2", &["--view-memory-limit-bytes=50000"]);
    deployment.get_http_client("compute-2").wait_for_response("/readyz", 503, "2 views have stopped").await;
    coordinator.wait_for_response("/metrics", 200, &format_series(2)).await;
    wait_until(async || {
        let status = expect_success(deployment.run_tool(&["status"]).await);
        let is_listed = |view| status.lines().any(|line| line.contains(view) && line.contains("compute-2"));
        (is_listed("public.whole") && is_listed("public.split")).then_some(()).ok_or(status)
    })
    .await;
    deployment.stop_node("compute-2").await;
    deployment.start_node("compute-2", &[]);
    deployment.wait_until_all_ready().await;
    coordinator.wait_for_response("/metrics", 200, &format_series(0)).await;
}

#[tokio::test]
async fn a_worker_is_not_ready_before_its_replicas_are_placed() {
    let mut deployment = SecureDeployment::start().await;
    let connection = deployment.connect(0).await;
    for sql in [
        "CREATE TABLE pages (id int PRIMARY KEY)",
        "CREATE MATERIALIZED VIEW texts IN CLUSTER cluster_0 WITH (PARTITIONS = 1) AS
            SELECT id, repeat(id::text, 5000) FROM pages",
        "INSERT INTO pages SELECT generate_series(1000, 1199)",
    ] {
        connection.execute_sql(sql).await.unwrap();
    }
    let wait_for_count = async |source: &str| {
        wait_until(async || {
            let row_count = connection.query_integer(&format!("SELECT count(*) FROM {source}")).await.unwrap();
            (row_count == 1).then_some(()).ok_or(format!("{source} has {row_count} rows"))
        })
        .await
    };
    wait_for_count("tidemark.view_statistics WHERE state_bytes > 4000000").await;
    deployment.stop_node("compute-2").await;
    wait_for_count("tidemark.placements WHERE name = 'texts'").await;
    deployment.start_node("compute-2", &["--total-view-memory-limit-bytes=1000000"]);
    wait_for_count("tidemark.operations WHERE waits_for = 'memory'").await;
    deployment.get_http_client("compute-2").wait_for_response("/readyz", 503, "1 replicas are not placed").await;
    connection.execute_sql("DROP MATERIALIZED VIEW texts").await.unwrap();
    deployment.wait_until_all_ready().await;
}

/// Returns the index of the coordinator leader, or the output of `tidemark status` if it names none.
fn fetch_leader_index(cluster: &TestCluster) -> Result<usize, String> {
    let output = cluster.run_tool(&["status"]);
    let status = String::from_utf8_lossy(&output.stdout);
    let leader_line = status.lines().find(|line| line.ends_with("coordinators")).unwrap_or_default();
    (0..3).find(|index| leader_line.contains(&format!("coordinator-{index}"))).ok_or_else(|| format!("{output:?}"))
}
