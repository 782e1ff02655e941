//! Every way to read a materialized view gives the same rows or the same error.

mod catalog_history;
mod catalog_snapshots;
mod changed_meanings;
mod changed_plans;
mod definition_times;
mod earlier_definitions;
mod historical_catalogs;
mod lagging_views;
mod own_writes;
mod parameter_types;
mod restored_deployments;
mod result_columns;
mod rollback;
mod subscriptions;
mod temporal_filters;
mod upsert_envelope;

use crate::common::{TestCluster, query_integer, query_rows};
use tokio_postgres::Client;

/// Starts one node of each role and runs `statements`.
async fn start_with_statements(statements: &[&str]) -> (TestCluster, Client) {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    run_statements(&client, &["SET statement_timeout = '100s'"]).await;
    run_statements(&client, statements).await;
    (cluster, client)
}

async fn run_statements(client: &Client, statements: &[&str]) {
    for sql in statements {
        query_rows(client, sql).await;
    }
}

async fn query_sorted_rows(client: &Client, sql: &str) -> Vec<String> {
    let mut rows = query_rows(client, sql).await;
    rows.sort();
    rows
}

/// Runs a write and returns its timestamp.
async fn commit_write(client: &Client, sql: &str) -> i64 {
    query_rows(client, sql).await;
    query_integer(client, "SHOW last_commit_timestamp").await
}

/// Drops more definitions than the history of the catalog keeps.
async fn evict_catalog_history(client: &Client) {
    for _ in 0..3 {
        let definition = format!("CREATE VIEW filler AS SELECT '{}' AS text", "x".repeat(1_000_000));
        run_statements(client, &[&definition, "DROP VIEW filler"]).await;
    }
}
