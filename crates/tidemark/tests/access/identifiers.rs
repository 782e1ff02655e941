//! The identifiers that uncommitted DDL uses up.

use crate::common::{TestCluster, query_integer, query_rows};

#[tokio::test]
async fn rolled_back_ddl_uses_about_one_identifier_for_each_object() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, &format!("BEGIN; {} SAVEPOINT padded", "DROP VIEW IF EXISTS missing;".repeat(500))).await;
    for _ in 0..40 {
        query_rows(&client, "CREATE VIEW discarded AS SELECT 1 AS n; ROLLBACK TO padded").await;
    }
    query_rows(&client, "CREATE TABLE kept (n int); CREATE VIEW reader AS TABLE kept; COMMIT").await;
    query_rows(&client, "CREATE TABLE later (n int)").await;
    let id = query_integer(&client, "SELECT id FROM tidemark.objects WHERE name = 'later'").await;
    assert!(id < 100, "{id}");
}
