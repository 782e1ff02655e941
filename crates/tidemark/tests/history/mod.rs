//! History on disk: spilled changes, archives, their quota, and backups.

mod archives;
mod backups;
mod changed_inputs;
mod damaged_spills;
mod discarded_history;
mod former_inputs;
mod limits;
mod replacements;
mod replays;
mod restored_history;
mod restores;
mod resumes;
mod slow_views;
mod unreadable_files;
mod view_limits;

use std::path::PathBuf;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until};
use tokio_postgres::Client;

/// Starts one node of each role, or as `flags` say, with a short default history.
async fn start_cluster(ingest_worker_count: usize, flags: &[&str]) -> (TestCluster, Client) {
    let ingest_workers = format!("--ingest-workers={ingest_worker_count}");
    let topology = ["--coordinators=1", "--frontends=1", &ingest_workers, "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&topology, flags, &["--set=coordinator.default-history=1s"]].concat());
    let client = connect_client(&cluster).await;
    (cluster, client)
}

async fn connect_client(cluster: &TestCluster) -> Client {
    let client = cluster.connect(0).await;
    query_rows(&client, "SET statement_timeout = '120s'").await;
    client
}

/// The results of some queries at the times at which they were recorded.
struct RecordedReads {
    queries: &'static [&'static str],
    results: Vec<(i64, Vec<Vec<String>>)>,
}

impl RecordedReads {
    fn new(queries: &'static [&'static str]) -> Self {
        Self { queries, results: Vec::new() }
    }

    /// Runs the queries at the current timestamp, and returns that.
    async fn record_results(&mut self, client: &Client) -> i64 {
        let timestamp = query_integer(client, "BEGIN READ ONLY; SELECT mz_now()").await;
        let mut results = Vec::new();
        for query in self.queries {
            results.push(query_rows(client, query).await);
        }
        query_rows(client, "COMMIT").await;
        self.results.push((timestamp, results));
        timestamp
    }

    async fn assert_retained(&self, client: &Client) {
        for (timestamp, results) in &self.results {
            for (query, expected) in self.queries.iter().zip(results) {
                let sql = format!("{query} AS OF {timestamp}");
                assert!(query_rows(client, &sql).await == *expected, "{sql} differs from the recorded result");
            }
        }
    }
}

async fn commit_statement(client: &Client, sql: &str) -> i64 {
    query_rows(client, sql).await;
    query_integer(client, "SHOW last_commit_timestamp").await
}

async fn wait_until_true(client: &Client, sql: &str) {
    crate::common::wait_until_rows(client, sql, &["t"]).await;
}

/// Waits until `copy_count` copies of the archive of `name` have all times through `timestamp`.
async fn wait_until_archived(client: &Client, name: &str, timestamp: i64, copy_count: usize) {
    let copies = format!("SELECT count(*) FROM tidemark.archives WHERE name = '{name}' AND upper > {timestamp}");
    wait_until_true(client, &format!("SELECT ({copies}) >= {copy_count}")).await;
}

async fn wait_until_compacted(client: &Client, name: &str, timestamp: i64) {
    wait_until_true(client, &format!("SELECT since > {timestamp} FROM tidemark.frontiers WHERE name = '{name}'")).await;
}

fn list_history_files(cluster: &TestCluster, node: &str) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(cluster.get_node(node).data_dir.join("history")).into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension().unwrap() == "history").collect()
}

async fn wait_for_metric(cluster: &TestCluster, node: &str, series: &str, is_expected: impl Fn(f64) -> bool) {
    wait_until(async || {
        let value = cluster.get_node(node).fetch_metric(series).await;
        is_expected(value).then_some(()).ok_or(format!("{series} of {node} is {value}"))
    })
    .await;
}
