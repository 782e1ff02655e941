//! Only a statement that says so discards retained history.

use crate::common::{TestCluster, query_error, query_rows};

#[tokio::test]
async fn a_replacement_does_not_discard_retained_history() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let definition = "CREATE OR REPLACE MATERIALIZED VIEW loads AS SELECT s.*, 'north' AS site FROM scans s";
    query_rows(&client, &format!("CREATE TABLE scans (id int); INSERT INTO scans VALUES (1); {definition}")).await;
    query_rows(&client, "ALTER MATERIALIZED VIEW loads SET (RETAIN HISTORY FOR '1h')").await;
    let timestamp = query_rows(&client, "SELECT mz_now() FROM loads").await.concat();
    query_rows(&client, "ALTER TABLE scans ADD note text").await;
    for statement in [
        definition,
        "CREATE OR REPLACE MATERIALIZED VIEW loads AS SELECT id FROM scans",
        "CREATE OR REPLACE MATERIALIZED VIEW loads AS SELECT id::bigint, 'north' AS site FROM scans",
    ] {
        assert_eq!(query_error(&client, statement).await.0, "42P16", "{statement}");
    }
    assert_eq!(query_rows(&client, &format!("SELECT * FROM loads AS OF {timestamp}")).await, ["1|north"]);
    query_rows(&client, "ALTER MATERIALIZED VIEW loads RESET (RETAIN HISTORY)").await;
    query_rows(&client, definition).await;
    assert_eq!(query_rows(&client, "SELECT id, note IS NULL, site FROM loads").await, ["1|t|north"]);
}
