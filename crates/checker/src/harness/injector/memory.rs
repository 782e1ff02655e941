//! Fills the memory of a follower and of a compute worker. It runs on a second deployment, because it refuses all writes.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::time::{sleep, timeout};

use super::Injector;
use super::rollback::connect_with_retry;
use crate::harness::cluster::Cluster;
use crate::harness::topology::Topology;
use crate::workload::{Connection, RECOVERY_TIMEOUT};

/// A simulated process occupies 100 MiB without any rows, so this leaves 12 MiB to tables and 28 MiB to views.
const LIMIT_BYTES: usize = 128 << 20;
const BATCH_ROW_COUNT: i64 = 100;
/// The rows have 5 kB, so these take twice the memory for tables.
const MAX_ROW_COUNT: i64 = 5_000;
const OUT_OF_MEMORY: &str = "53200";
const POLL_INTERVAL: Duration = Duration::from_millis(200);

async fn restart_with_limit(cluster: &Cluster, node: usize) -> anyhow::Result<()> {
    cluster.kill_node(node).await?;
    let mut options = cluster.get_process_options(node);
    options.memory_limit_bytes = Some(LIMIT_BYTES);
    cluster.start_node_with_options(node, &options)
}

/// Repeats `sql`, which must be idempotent, until its last statement returns `expected`.
async fn wait_for_integer(connection: &Connection, sql: &str, expected: i64) -> anyhow::Result<()> {
    let mut last_result = None;
    let poll_result = async {
        while !last_result.insert(connection.query_integer(sql).await).as_ref().is_ok_and(|value| *value == expected) {
            sleep(POLL_INTERVAL).await;
        }
    };
    let result = timeout(RECOVERY_TIMEOUT, poll_result).await;
    result.with_context(|| format!("{sql} gives {last_result:?}, expected {expected}"))
}

/// Inserts rows until a write gets 53200, and returns their number.
async fn fill_table(connection: &Connection) -> anyhow::Result<i64> {
    let mut row_count = 0;
    while row_count < MAX_ROW_COUNT {
        let rows = format!("SELECT {row_count} + id, repeat('p', 5000) FROM generate_series(1, {BATCH_ROW_COUNT}) id");
        match connection.execute_sql(&format!("INSERT INTO pages {rows}")).await {
            Err(failure) if failure.code == OUT_OF_MEMORY => return Ok(row_count),
            result => result?,
        }
        row_count += BATCH_ROW_COUNT;
    }
    bail!("{row_count} rows were admitted, which is twice the memory of a follower")
}

/// Returns an error once one of `nodes` has 1.25 times its limit.
async fn enforce_cap(cluster: &Cluster, nodes: [usize; 2]) -> anyhow::Result<()> {
    let sql = format!("SELECT name FROM tidemark.nodes WHERE memory_bytes > {}", LIMIT_BYTES / 4 * 5);
    loop {
        let exceeding = cluster.query_nodes(0, &sql).await.unwrap_or_default();
        ensure!(!nodes.iter().any(|node| exceeding.contains(node)), "one of the nodes {nodes:?} exceeds its memory");
        sleep(POLL_INTERVAL).await;
    }
}

impl Injector<'_> {
    /// Checks that loads, an index, a growing view and a restart stay within the limit, that a refused write has no
    /// effect, and that deletions end the shortage.
    pub(super) async fn fill_memory(&self) -> anyhow::Result<()> {
        let name = format!("memory-{}", self.workload.get_elapsed().as_micros());
        let directory = self.cluster.get_data_directory(self.node).with_file_name(name);
        let topology = Topology { ingest_count: 3, replicated_count: 0, unreplicated_count: 1, ..Topology::DEFAULT };
        let cluster = &self.cluster.start_deployment_with_topology(&directory, topology).await?;
        let connection = &timeout(RECOVERY_TIMEOUT, connect_with_retry(cluster, 0)).await??;
        connection.execute_sql("CREATE TABLE pages (id int PRIMARY KEY, body text)").await?;
        connection.execute_sql("INSERT INTO pages VALUES (0, '')").await?;
        connection.execute_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM pages").await?;
        connection.execute_sql("CREATE MATERIALIZED VIEW copies AS SELECT id, repeat(body, 8) FROM pages").await?;
        sleep(Duration::from_secs(1)).await;
        let followers =
            cluster.query_nodes(0, "SELECT name FROM tidemark.nodes WHERE role = 'ingest' AND NOT is_leader");
        let nodes = [followers.await?.pop().context("no follower")?, topology.list_unreplicated_workers().start];
        let exhaust_and_free_memory = async {
            futures::future::try_join_all(nodes.map(|node| restart_with_limit(cluster, node))).await?;
            // A worker limits writes once it has answered a request for a grant.
            sleep(Duration::from_secs(5)).await;
            cluster.wait_until_all_up().await?;
            let row_count = fill_table(connection).await? + 1;
            ensure!(row_count > MAX_ROW_COUNT / 10, "only {row_count} rows were admitted");
            connection.execute_sql("CREATE INDEX ON pages (body)").await?;
            restart_with_limit(cluster, nodes[0]).await?;
            wait_for_integer(connection, "TABLE total", row_count).await?;
            for remainder in 1..10 {
                connection.execute_sql(&format!("DELETE FROM pages WHERE id % 10 = {remainder}")).await?;
            }
            let upsert = "INSERT INTO pages VALUES (0, 'p') ON CONFLICT (id) DO UPDATE SET body = 'p' RETURNING id";
            wait_for_integer(connection, upsert, 0).await?;
            wait_for_integer(connection, "SELECT count(*) FROM copies", row_count / 10 + 1).await
        };
        tokio::select! {
            biased;
            result = enforce_cap(cluster, nodes) => result,
            result = exhaust_and_free_memory => result,
        }
    }
}
