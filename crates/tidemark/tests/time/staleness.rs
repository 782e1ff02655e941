//! The bound of `bounded staleness` is elapsed time.

use std::time::Duration;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until_rows};

#[tokio::test]
async fn the_bound_holds_while_the_timeline_does_not_advance() {
    // Without writes, this timeline stands still while the oracle answers, as it does without a coordinator leader.
    let cluster = TestCluster::start(&[
        "--coordinators=1",
        "--frontends=1",
        "--ingest-workers=1",
        "--workers-per-cluster=1",
        "--set=coordinator.idle-tick=1h",
        "--set=coordinator.node-timeout=1h",
    ]);
    let (writer, reader) = (cluster.connect(0).await, cluster.connect(0).await);
    let schema = "CREATE TABLE scans (id int);
        CREATE MATERIALIZED VIEW copied IN CLUSTER cluster_0 AS SELECT id FROM scans;
        CREATE MATERIALIZED VIEW total IN CLUSTER cluster_1 AS SELECT count(*) FROM copied";
    query_rows(&writer, schema).await;
    let start = query_integer(&writer, "SELECT mz_now() FROM total").await;
    let worker = query_rows(&writer, "SELECT node FROM tidemark.placements WHERE name = 'copied'").await;
    cluster.get_node(&worker[0]).send_signal(libc::SIGSTOP);
    // The inserts keep the timeline moving until the lag is known.
    let sql = "INSERT INTO scans VALUES (1); SELECT is_lagging FROM tidemark.frontiers WHERE name = 'total'";
    wait_until_rows(&writer, sql, &["t"]).await;

    let bound_ms = query_integer(&writer, "SELECT mz_now()").await - start + 3_000;
    query_rows(&reader, &format!("SET transaction_isolation = 'bounded staleness {bound_ms}ms'")).await;
    tokio::time::sleep(Duration::from_millis(bound_ms as u64 + 1)).await;
    assert_eq!(query_error(&reader, "SELECT * FROM total").await.0, "40001");
    query_rows(&reader, "SET transaction_isolation = 'bounded staleness 1h'").await;
    assert_eq!(query_rows(&reader, "SELECT * FROM total").await, ["0"]);
}
