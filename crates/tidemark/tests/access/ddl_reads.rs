//! DDL reveals no more rows than a query of the same role.

use tokio_postgres::Client;

use crate::common::*;

async fn start_with_analyst() -> (TestCluster, Client, Client) {
    let cluster = TestCluster::start_small();
    let (admin, analyst) = (cluster.connect(0).await, cluster.connect(0).await);
    let setup = "CREATE ROLE analyst; CREATE SCHEMA analyst AUTHORIZATION analyst; \
                 CREATE TABLE cards (number text); INSERT INTO cards VALUES ('confidential'); GRANT SELECT ON cards TO analyst";
    query_rows(&admin, setup).await;
    query_rows(&analyst, "SET ROLE analyst").await;
    (cluster, admin, analyst)
}

#[tokio::test]
async fn the_error_of_a_refresh_or_a_replacement_omits_hidden_values() {
    let (_cluster, admin, analyst) = start_with_analyst().await;
    let views = "CREATE MATERIALIZED VIEW analyst.numbers AS SELECT number::int FROM cards; \
                 CREATE VIEW analyst.switch AS SELECT false AS is_enabled";
    query_rows(&analyst, views).await;
    let refresh = "REFRESH MATERIALIZED VIEW analyst.numbers";
    assert!(query_error(&analyst, refresh).await.1.contains("confidential"));
    query_rows(&admin, "REVOKE SELECT ON cards FROM analyst").await;
    let dependent = "SELECT CASE WHEN is_enabled THEN number::int END FROM cards, analyst.switch";
    query_rows(&admin, &format!("CREATE MATERIALIZED VIEW report AS {dependent}")).await;
    for sql in [refresh, "CREATE OR REPLACE VIEW analyst.switch AS SELECT true AS is_enabled"] {
        assert_eq!(query_error(&analyst, sql).await, ("22P02".into(), "invalid input syntax".into()), "{sql}");
    }
}

#[tokio::test]
async fn ddl_in_an_open_transaction_reads_no_row_after_a_revocation() {
    let (_cluster, admin, analyst) = start_with_analyst().await;
    query_rows(&analyst, "CREATE TABLE analyst.own AS TABLE cards").await;
    query_rows(&analyst, "BEGIN; SELECT mz_now(); SAVEPOINT start").await;
    query_rows(&admin, "REVOKE SELECT ON cards FROM analyst; ALTER TABLE analyst.own OWNER TO postgres").await;
    for sql in [
        "CREATE TABLE analyst.copied AS SELECT number::int FROM cards",
        "ALTER TABLE analyst.own ADD CHECK (number::int > 0)",
    ] {
        let (state, message) = query_error(&analyst, &format!("ROLLBACK TO start; {sql}")).await;
        assert!(["42501", "40001"].contains(&&*state), "{sql}: {message}");
    }
}
