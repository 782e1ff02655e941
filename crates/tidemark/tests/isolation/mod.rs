//! One client's expensive work stops no other client, and ends when it is cancelled. `benchmarks/isolation.py` measures
//! the delays. Here the work is practically endless, so that no assertion depends on time.

mod bulk_writes;
mod dropped_columns;
mod expressions;
mod views;

use std::time::Duration;

use crate::common::{Node, TIMEOUT, TestCluster, query_integer, query_rows, wait_until};
use tokio_postgres::Client;

/// Starts one node of each role, with one network thread and one session thread each, and creates the table `counter`.
async fn start_cluster(flags: &[&str]) -> (TestCluster, Client) {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let threads = ["--set=frontend.threads=1", "--set=ingest.threads=1", "--set=compute.threads=1"];
    let cluster = TestCluster::start(&[&topology[..], &threads, flags].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE counter (id int PRIMARY KEY, value int)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW counter_total AS SELECT sum(value) FROM counter").await;
    query_rows(&client, "INSERT INTO counter VALUES (1, 0)").await;
    (cluster, client)
}

async fn run_with_timeout<T>(description: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.unwrap_or_else(|_| panic!("timeout: {description}"))
}

/// Writes `counter` and reads it and its view a few times, which needs every node.
async fn check_other_work(client: &Client, blocker: &str) {
    let write_and_read = async {
        for _ in 0..3 {
            let value =
                query_integer(client, "UPDATE counter SET value = value + 1 WHERE id = 1 RETURNING value").await;
            assert_eq!(query_integer(client, "SELECT value FROM counter WHERE id = 1").await, value);
            assert_eq!(query_integer(client, "SELECT * FROM counter_total").await, value);
        }
    };
    run_with_timeout(&format!("other work beside {blocker}"), write_and_read).await;
}

async fn fetch_quota_count(node: &Node) -> f64 {
    node.fetch_metric("tidemark_pool_quotas_total").await
}

/// Waits until a long computation runs on the pool of `node`.
async fn wait_until_computing(node: &Node, description: &str) {
    let start_count = fetch_quota_count(node).await;
    wait_until(async || match fetch_quota_count(node).await - start_count {
        30.0.. => Ok(()),
        count => Err(format!("{} has used only {count} quotas for {description}", node.name)),
    })
    .await;
}

/// Waits until no long computation runs on the pool of `node`.
async fn wait_until_idle(node: &Node, description: &str) {
    wait_until(async || {
        let start_count = fetch_quota_count(node).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        match fetch_quota_count(node).await - start_count {
            0.0 => Ok(()),
            count => Err(format!("{} has used {count} more quotas for {description}", node.name)),
        }
    })
    .await;
}
