//! The section "Results that depend on the plan" of docs/reference/sql.md.

use crate::common::{TestCluster, query_error, query_rows};

/// Dock 7 has load 1, and no dock has any other load.
const CREATE_TABLES: &str = "
    CREATE TABLE loads (id int PRIMARY KEY, pallets int); INSERT INTO loads VALUES (1, 2);
    CREATE TABLE docks (dock int PRIMARY KEY, load_id int); INSERT INTO docks VALUES (7, 1)";

#[tokio::test]
async fn a_view_fails_on_an_unjoined_row_unless_case_guards_the_expression() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let join = "SELECT dock FROM docks JOIN loads ON loads.id = load_id WHERE dock = 7";
    let unguarded_query = format!("{join} AND 100 / pallets > 10");
    let guarded_query = format!("{join} AND CASE WHEN pallets <> 0 THEN 100 / pallets > 10 END");
    query_rows(&client, CREATE_TABLES).await;
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW unguarded AS {unguarded_query}")).await;
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW guarded AS {guarded_query}")).await;

    query_rows(&client, "INSERT INTO loads VALUES (2, 0)").await;
    assert_eq!(query_rows(&client, &unguarded_query).await, ["7"]);
    assert_eq!(query_error(&client, "TABLE unguarded").await.0, "22012");
    assert_eq!(query_rows(&client, "TABLE guarded").await, ["7"]);

    query_rows(&client, "DELETE FROM loads WHERE id = 2").await;
    assert_eq!(query_rows(&client, "TABLE unguarded").await, ["7"]);
}

#[tokio::test]
async fn the_error_of_an_unjoined_group_appears_at_the_commit() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let create_view = "CREATE MATERIALIZED VIEW dock_totals AS SELECT total FROM docks LEFT JOIN
        (SELECT id, sum(pallets) total FROM loads GROUP BY id HAVING 100 / sum(pallets) > 1) totals ON id = load_id";
    query_rows(&client, CREATE_TABLES).await;
    query_rows(&client, create_view).await;

    query_rows(&client, "BEGIN; INSERT INTO loads VALUES (2, 0)").await;
    assert_eq!(query_rows(&client, "TABLE dock_totals").await, ["2"]);
    query_rows(&client, "COMMIT").await;
    assert_eq!(query_error(&client, "TABLE dock_totals").await.0, "22012");
}
