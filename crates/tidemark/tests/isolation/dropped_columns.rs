//! A dropped column does not make a blind write read its rows.

use crate::common::*;

#[tokio::test]
async fn an_upsert_of_all_remaining_columns_does_not_conflict() {
    let cluster = TestCluster::start_small();
    let (client, other) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(
        &client,
        "CREATE TABLE docks (id int PRIMARY KEY, note text, load int); INSERT INTO docks VALUES (1, 'a', 1)",
    )
    .await;
    query_rows(&client, "ALTER TABLE docks DROP COLUMN note").await;
    query_rows(&client, "BEGIN; INSERT INTO docks VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET load = excluded.load")
        .await;
    query_rows(&other, "UPDATE docks SET load = 3").await;
    query_rows(&client, "COMMIT").await;
    assert_eq!(query_rows(&client, "TABLE docks").await, ["1|2"]);
}
