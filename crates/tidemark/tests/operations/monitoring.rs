//! `/readyz`, `/metrics` and the diagnosis of lag.

use crate::common::http::HttpClient;
use crate::common::{TestCluster, query_rows};
use crate::operations::{SMALL_CLUSTER, expect_success};

#[tokio::test]
async fn every_node_is_ready_and_exports_the_metrics_of_the_alerts() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE t (a int PRIMARY KEY)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t").await;
    query_rows(&client, "INSERT INTO t VALUES (1)").await;
    query_rows(&client, "SELECT * FROM v").await;
    for node in cluster.list_nodes() {
        let mut http = HttpClient::new(&node.http_address);
        http.wait_for_response("/readyz", 200, "ready").await;
        let role_metrics: &[&str] = match node.role.as_str() {
            "coordinator" => &[
                "tidemark_node_up{node=\"compute-0\",role=\"compute\"} 1",
                "tidemark_log_has_leader{log=\"0\"} 1",
                "tidemark_log_missing_replicas{log=\"0\"} 0",
                "tidemark_underreplicated_views{cluster=\"cluster_0\"} 0",
                "tidemark_oldest_hold_age_seconds{kind=\"standing\"}",
                "tidemark_coordinator_is_leader 1",
                "tidemark_collections 2",
                "tidemark_raft_storage_error{",
            ],
            "frontend" => {
                &["tidemark_sql_sessions 1", "tidemark_sql_read_seconds_bucket{", "tidemark_sql_commit_seconds_count"]
            }
            "ingest" => {
                &["tidemark_wal_write_seconds_bucket{", "tidemark_raft_awaited_peers{", "tidemark_history_budget_bytes"]
            }
            _ => &["tidemark_compute_views 1", "tidemark_view_step_seconds_bucket{", "tidemark_history_bytes"],
        };
        let process_metrics = ["tidemark_ready 1", "process_resident_memory_bytes", "tidemark_disk_available_bytes"];
        for expected in role_metrics.iter().chain(&process_metrics) {
            http.wait_for_response("/metrics", 200, &format!("\n{expected}")).await;
        }
        assert_eq!(http.fetch_path("/absent").await.0, 404);
        http.method = "POST";
        assert_eq!(http.fetch_path("/metrics").await.0, 405);
    }
}

#[tokio::test]
async fn a_lag_is_reported_with_its_cause_until_it_ends() {
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..3], &["--workers-per-cluster=1"]].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE t (a int PRIMARY KEY)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW upstream IN CLUSTER cluster_0 AS SELECT a FROM t").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW downstream IN CLUSTER cluster_1 AS SELECT count(*) FROM upstream")
        .await;
    query_rows(&client, "SELECT * FROM downstream").await;

    cluster.get_node("compute-0").send_signal(libc::SIGSTOP);
    let coordinator = HttpClient::new(&cluster.get_node("coordinator-0").http_address);
    for expected in [
        "tidemark_collection_lag_seconds{collection=\"public.upstream\",cause=\"worker_down\"}",
        "tidemark_collection_lag_seconds{collection=\"public.downstream\",cause=\"input\"}",
        "tidemark_underreplicated_views{cluster=\"cluster_0\"} 1",
    ] {
        coordinator.wait_for_response("/metrics", 200, expected).await;
    }
    let status = expect_success(cluster.run_tool(&["status"]));
    assert!(status.contains("compute-0 is down") && status.contains("waits for its input public.upstream"), "{status}");
    // A view that waits for another worker leaves its own worker ready.
    HttpClient::new(&cluster.get_node("compute-1").http_address).wait_for_response("/readyz", 200, "ready").await;

    cluster.get_node("compute-0").send_signal(libc::SIGCONT);
    let metrics = coordinator.wait_for_response("/metrics", 200, "tidemark_lagging_collections 0").await;
    assert!(!metrics.contains("tidemark_collection_lag_seconds"), "{metrics}");
}

#[tokio::test]
async fn the_http_port_answers_without_a_coordinator() {
    let cluster = TestCluster::start_small();
    let frontend = HttpClient::new(&cluster.get_node("frontend-0").http_address);
    cluster.get_node("coordinator-0").send_signal(libc::SIGSTOP);
    frontend.wait_for_response("/readyz", 503, "the read timestamp has not advanced").await;
    frontend.wait_for_response("/metrics", 200, "tidemark_ready 0").await;
    frontend.wait_for_response("/overview.json", 200, "\"has_leader\":false").await;
    cluster.get_node("coordinator-0").send_signal(libc::SIGCONT);
    frontend.wait_for_response("/readyz", 200, "ready").await;
}
