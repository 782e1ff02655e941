//! The four steps for a strict read of a lagging view. A paused worker makes its views lag without bound,
//! so a read that returns at all did not wait for them.

mod common;

use common::{Node, TestCluster, query_error, query_rows};
use tokio_postgres::Client;

const SCHEMA: [&str; 6] = [
    "SET statement_timeout = '60s'",
    "CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int) PARTITION BY HASH (id) PARTITIONS 2",
    "CREATE INDEX ON scans (dock)",
    "INSERT INTO scans SELECT n, n % 4, n FROM generate_series(1, 100) AS n",
    "CREATE MATERIALIZED VIEW dock_load IN CLUSTER cluster_0 AS SELECT dock, sum(weight) AS total FROM scans GROUP BY dock",
    "CREATE MATERIALIZED VIEW heavy IN CLUSTER cluster_1 AS SELECT dock, total FROM dock_load WHERE total > 1260",
];

async fn start_cluster(flags: &[&str]) -> (TestCluster, Client) {
    let cluster = TestCluster::start(&[&["--coordinators=1", "--frontends=1", "--ingest-workers=1"], flags].concat());
    let client = cluster.connect(0).await;
    for sql in SCHEMA {
        query_rows(&client, sql).await;
    }
    assert_eq!(query_rows(&client, "SELECT * FROM heavy ORDER BY 1").await, ["0|1300", "3|1275"]);
    (cluster, client)
}

async fn pause_first_replica(cluster: &TestCluster, client: &Client, view: &str) -> Node {
    let nodes =
        query_rows(client, &format!("SELECT node FROM tidemark.placements WHERE name LIKE '%{view}' ORDER BY replica"))
            .await;
    let node = cluster.get_node(&nodes[0]);
    node.send_signal(libc::SIGSTOP);
    node
}

#[tokio::test]
async fn a_view_whose_base_tables_are_unchanged_answers_from_its_upper() {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=1"]).await;
    query_rows(&client, "CREATE TABLE unrelated (id int)").await;
    query_rows(&client, "SELECT * FROM heavy").await;
    pause_first_replica(&cluster, &client, "dock_load").await;
    for _ in 0..20 {
        query_rows(&client, "INSERT INTO unrelated VALUES (1)").await;
        assert_eq!(query_rows(&client, "SELECT * FROM heavy ORDER BY 1").await, ["0|1300", "3|1275"]);
    }
}

#[tokio::test]
async fn another_replica_answers_any_read() {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=2", "--replication-factor=2"]).await;
    pause_first_replica(&cluster, &client, "dock_load").await;
    query_rows(&client, "DELETE FROM scans WHERE id = 100").await;
    assert_eq!(query_rows(&client, "SELECT sum(total) FROM dock_load").await, ["4950"]);
}

#[tokio::test]
async fn a_read_by_key_is_recomputed_from_the_inputs() {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=1"]).await;
    pause_first_replica(&cluster, &client, "dock_load").await;
    for round in 1..=20 {
        query_rows(&client, "UPDATE scans SET weight = weight + 10 WHERE id = 2").await;
        let total = 1250 + 10 * round;
        assert_eq!(query_rows(&client, "SELECT total FROM dock_load WHERE dock = 2").await, [total.to_string()]);
        // `heavy` lags because its input does, and is recomputed through it.
        let dashboard = "SELECT d.total, h.total FROM scans s JOIN dock_load d USING (dock) LEFT JOIN heavy h USING (dock) WHERE s.id = 2";
        let heavy_total = if total > 1260 { total.to_string() } else { "NULL".to_owned() };
        assert_eq!(query_rows(&client, dashboard).await, [format!("{total}|{heavy_total}")]);
        let several_keys = "SELECT count(*), max(total) FROM dock_load WHERE dock IN (1, 2, 9)";
        assert_eq!(query_rows(&client, several_keys).await, [format!("2|{total}")]);
    }
}

#[tokio::test]
async fn any_other_read_waits_and_its_timeout_names_the_view() {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=1"]).await;
    let worker = pause_first_replica(&cluster, &client, "dock_load").await;
    query_rows(&client, "DELETE FROM scans WHERE id = 100").await;
    query_rows(&client, "SET statement_timeout = '1s'").await;
    let (state, message) = query_error(&client, "SELECT sum(total) FROM dock_load").await;
    assert_eq!(state, "57014");
    assert!(["dock_load", " ms", &worker.name].iter().all(|part| message.contains(part)), "{message}");

    query_rows(&client, "SET statement_timeout = '60s'").await;
    let resume = async { worker.send_signal(libc::SIGCONT) };
    let (rows, ()) = tokio::join!(query_rows(&client, "SELECT sum(total) FROM dock_load"), resume);
    assert_eq!(rows, ["4950"]);
}
