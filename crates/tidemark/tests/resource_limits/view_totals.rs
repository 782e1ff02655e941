//! The views of a compute worker share a memory limit.

use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::build_flags;
use crate::common::{TestCluster, query_integer, query_rows, wait_until};

async fn wait_until_stopped(client: &Client, view: &str) {
    wait_until(async || {
        let error = client.simple_query(&format!("SELECT count(*) FROM {view}")).await.err().ok_or("it serves")?;
        let error = error.as_db_error().unwrap();
        assert_eq!(error.code(), &SqlState::OUT_OF_MEMORY);
        assert!(error.message().contains(view) && error.message().contains("limit-bytes=30000000"), "{error}");
        Ok(())
    })
    .await;
}

async fn wait_for_row_count(client: &Client, view: &str, expected: i64) {
    let sql = format!("SELECT count(*) FROM {view}");
    let row = wait_until(async || client.query_one(&sql, &[]).await.map_err(|error| format!("{error:?}"))).await;
    assert_eq!(row.get::<_, i64>(0), expected);
}

#[tokio::test]
async fn a_view_past_the_total_limit_stops_while_the_others_serve() {
    let flags = ["--set=compute.total-view-memory-limit-bytes=30000000", "--set=compute.rebuild-lookback=0s"];
    let cluster = TestCluster::start(&build_flags(&flags));
    let client = cluster.connect(0).await;
    let create_view = async |name: &str, row_bytes: usize| {
        let query = format!("SELECT id, repeat(id::text, {}) FROM pages", row_bytes / 4);
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW {name} AS {query}")).await;
    };
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY); INSERT INTO pages VALUES (1000)").await;
    for (name, row_bytes) in [("small", 4_000), ("large", 20_000), ("medium", 12_000)] {
        create_view(name, row_bytes).await;
        wait_for_row_count(&client, name, 1).await;
    }
    query_rows(&client, "INSERT INTO pages SELECT generate_series(1001, 1999)").await;
    wait_until_stopped(&client, "large").await;
    create_view("late", 16_000).await;
    wait_until_stopped(&client, "late").await;
    query_rows(&client, "INSERT INTO pages VALUES (2000)").await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM small JOIN medium USING (id)").await, 1001);

    query_rows(&client, "DELETE FROM pages WHERE id >= 1300").await;
    wait_for_row_count(&client, "large", 300).await;
    wait_for_row_count(&client, "late", 300).await;
    // The bytes that were free at its build do not limit a view afterwards.
    query_rows(&client, "DROP MATERIALIZED VIEW small, medium, late").await;
    query_rows(&client, "DELETE FROM pages").await;
    query_rows(&client, "INSERT INTO pages SELECT generate_series(1000, 2299)").await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM large").await, 1300);
}
