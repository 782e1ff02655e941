//! Tables cannot exhaust the memory of an ingest worker.

use tokio_postgres::error::SqlState;

use crate::common::{TestCluster, query_integer, query_rows};
use crate::resource_limits::build_flags;

#[tokio::test]
async fn a_full_ingest_worker_refuses_insertions_and_accepts_deletions() {
    let flags = ["--ingest-workers=1", "--set=ingest.write-memory-limit-bytes=200000000"];
    let cluster = TestCluster::start(&build_flags(&flags));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE images (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 2")
        .await;
    let mut row_count = 0;
    let error = loop {
        assert!(row_count < 6_000, "the worker has accepted three times its limit");
        let rows = format!("SELECT {row_count} + id, repeat('i', 100000) FROM generate_series(1, 20) id");
        match client.simple_query(&format!("INSERT INTO images {rows}")).await {
            Ok(_) => row_count += 20,
            Err(error) => break error,
        }
    };
    assert_eq!(error.code(), Some(&SqlState::OUT_OF_MEMORY), "{error:?}");
    assert_eq!(query_integer(&client, "SELECT count(*) FROM images").await, row_count);
    query_rows(&client, "DELETE FROM images WHERE id % 10 = 0").await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM images").await, row_count / 10 * 9);
}
