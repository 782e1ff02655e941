//! Changes to materialized views that fail, stall or are near a memory limit.

use crate::common::*;

#[tokio::test]
async fn a_failing_row_blocks_only_another_query() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let schema =
        "CREATE CLUSTER other; CREATE TABLE loads (id int PRIMARY KEY, pallets int); INSERT INTO loads VALUES (1, 0);
        CREATE VIEW counts AS SELECT pallets FROM loads;
        CREATE MATERIALIZED VIEW shares AS SELECT 100 / pallets AS share FROM counts";
    query_rows(&client, schema).await;
    let replacement = "CREATE OR REPLACE VIEW counts AS SELECT pallets * 2 AS pallets FROM loads";
    assert_eq!(query_error(&client, replacement).await.0, "22012");
    query_rows(&client, "ALTER MATERIALIZED VIEW shares SET CLUSTER other").await;
    query_rows(&client, "ALTER MATERIALIZED VIEW shares RENAME share TO percent").await;
    query_rows(&client, "ALTER TABLE loads ALTER pallets TYPE bigint").await;
    query_rows(&client, "UPDATE loads SET pallets = 4").await;
    assert_eq!(query_rows(&client, "SELECT percent FROM shares").await, ["25"]);
}
