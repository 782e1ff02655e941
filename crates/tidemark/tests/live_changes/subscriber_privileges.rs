//! What a subscriber may receive from replaced definitions and swapped relations.

use tokio_postgres::Client;

use super::commit_sql;
use super::result_copy::{ResultCopy, connect_with_role, try_query};
use crate::common::*;

async fn start_with_contracts() -> (TestCluster, Client) {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let setup = "CREATE ROLE analyst; CREATE TABLE contracts (id int PRIMARY KEY, terms text); \
                 INSERT INTO contracts VALUES (1, '1')";
    query_rows(&client, setup).await;
    (cluster, client)
}

#[tokio::test]
async fn a_resume_does_not_pass_a_definition_that_the_role_could_not_read() {
    let (cluster, client) = start_with_contracts().await;
    for (kind, name, id) in [("MATERIALIZED VIEW", "stored", 2), ("VIEW", "plain", 3)] {
        let define_view =
            |condition| format!("CREATE OR REPLACE {kind} {name} AS SELECT terms FROM contracts WHERE {condition}");
        query_rows(&client, &format!("{}; GRANT SELECT ON {name} TO analyst", define_view(format!("id IN (1, {id})"))))
            .await;
        let mut copy = ResultCopy::start(&cluster, "analyst", name).await;
        for sql in [
            format!("REVOKE SELECT ON {name} FROM analyst"),
            format!("INSERT INTO contracts VALUES ({id}, 'confidential')"),
            define_view("id = 1".into()),
            format!("GRANT SELECT ON {name} TO analyst"),
        ] {
            query_rows(&client, &sql).await;
        }
        let result = async { copy.resume(name).await.and(copy.fetch_current_rows(&client).await) }.await;
        assert_eq!(result.unwrap_err().0, "72000", "{kind}");
        assert_eq!(copy.list_rows(), ["1"]);
    }
}

#[tokio::test]
async fn a_subscriber_behind_a_swap_ends_at_a_revocation_on_the_new_relation() {
    let (cluster, client) = start_with_contracts().await;
    for schema in ["live", "next"] {
        let grants = format!("GRANT USAGE ON SCHEMA {schema} TO analyst; GRANT SELECT ON {schema}.notes TO analyst");
        query_rows(&client, &format!("CREATE SCHEMA {schema}; CREATE TABLE {schema}.notes (note text); {grants}"))
            .await;
    }
    let mut copy = ResultCopy::start(&cluster, "analyst", "live.notes").await;
    for _ in 0..40 {
        query_rows(&client, "INSERT INTO live.notes VALUES (repeat('x', 200000))").await;
    }
    query_rows(&client, "ALTER SCHEMA live SWAP WITH next").await;
    while copy.fetch_row().await.unwrap().is_some() {}
    query_rows(&client, "REVOKE SELECT ON live.notes FROM analyst").await;
    query_rows(&client, "INSERT INTO live.notes VALUES ('confidential')").await;
    assert_eq!(copy.fetch_current_rows(&client).await.map(|rows| rows.len()).unwrap_err().0, "42501");
    assert!(!copy.list_rows().contains(&"confidential".to_owned()));
}

#[tokio::test]
async fn the_error_of_a_former_definition_omits_hidden_values() {
    let (cluster, client) = start_with_contracts().await;
    let setup = "CREATE TABLE prices (rate int); CREATE MATERIALIZED VIEW rates AS SELECT terms::int AS rate FROM contracts; \
                 GRANT SELECT ON rates, prices TO analyst";
    query_rows(&client, setup).await;
    let mut copy = ResultCopy::start(&cluster, "analyst", "rates").await;
    let failing_time = commit_sql(&client, "INSERT INTO contracts VALUES (2, 'confidential')").await;
    query_rows(&client, "CREATE OR REPLACE MATERIALIZED VIEW rates AS SELECT rate FROM prices").await;
    let expected = Err(("22P02".to_owned(), "invalid input syntax".to_owned()));
    assert_eq!(copy.fetch_current_rows(&client).await, expected);
    let analyst = connect_with_role(&cluster, "analyst").await;
    assert_eq!(try_query(&analyst, &format!("SUBSCRIBE rates AS OF {failing_time}")).await, expected);
}

#[tokio::test]
async fn a_subscriber_that_has_passed_a_replacement_does_not_need_the_former_input() {
    let (cluster, client) = start_with_contracts().await;
    let setup = "CREATE TABLE prices AS SELECT '2' AS terms; GRANT SELECT ON contracts, prices TO analyst; \
                 CREATE SCHEMA reports AUTHORIZATION analyst";
    query_rows(&client, setup).await;
    let analyst = connect_with_role(&cluster, "analyst").await;
    query_rows(&analyst, "CREATE MATERIALIZED VIEW reports.rates AS SELECT terms FROM contracts").await;
    let mut copy = ResultCopy::start(&cluster, "analyst", "reports.rates").await;
    query_rows(&analyst, "CREATE OR REPLACE MATERIALIZED VIEW reports.rates AS SELECT terms FROM prices").await;
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["2"]);
    for sql in ["REVOKE SELECT ON contracts FROM analyst", "DROP TABLE contracts"] {
        query_rows(&client, sql).await;
        assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["2"]);
    }
}

#[tokio::test]
async fn the_error_of_an_intermediate_definition_omits_hidden_values() {
    let (cluster, client) = start_with_contracts().await;
    let define_rates = |query| format!("CREATE OR REPLACE MATERIALIZED VIEW rates AS {query}");
    let readable = define_rates("SELECT rate FROM prices");
    let start = commit_sql(
        &client,
        &format!("CREATE TABLE prices (rate int); {readable}; GRANT SELECT ON rates, prices TO analyst"),
    )
    .await;
    query_rows(&client, &define_rates("SELECT terms::int AS rate FROM contracts")).await;
    let failing_time = commit_sql(&client, "INSERT INTO contracts VALUES (2, 'confidential')").await;
    query_rows(&client, &readable).await;
    let analyst = connect_with_role(&cluster, "analyst").await;
    let result = try_query(&analyst, &format!("SUBSCRIBE rates AS OF {start} UP TO {failing_time} + 1")).await;
    assert_eq!(result, Err(("22P02".to_owned(), "invalid input syntax".to_owned())));
}

#[tokio::test]
async fn a_stale_report_quotes_no_value_of_an_evicted_definition() {
    let flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=2", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&flags);
    let client = cluster.connect(0).await;
    let cluster_sql = "SELECT cluster FROM tidemark.nodes WHERE role = 'compute' ORDER BY name";
    let cluster_names = query_rows(&client, cluster_sql).await;
    let define_rates = |table| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW rates IN CLUSTER \"{}\" AS SELECT rate::int FROM {table}",
            cluster_names[0]
        )
    };
    let setup = format!(
        "CREATE ROLE analyst; CREATE TABLE contracts (rate text); CREATE TABLE prices (rate text); {};
         CREATE MATERIALIZED VIEW report IN CLUSTER \"{}\" AS TABLE rates; GRANT SELECT ON prices, rates, report TO analyst",
        define_rates("contracts"),
        cluster_names[1]
    );
    query_rows(&client, &setup).await;
    query_rows(&client, "INSERT INTO contracts VALUES ('confidential')").await;
    let quotes_value = "SELECT error LIKE '%confidential%' FROM tidemark.view_statistics WHERE name = 'report'";
    wait_until_rows(&client, quotes_value, &["t"]).await;
    cluster.get_node("compute-1").send_signal(libc::SIGSTOP);
    query_rows(&client, &define_rates("prices")).await;
    evict_catalog_history(&client).await;
    assert_ne!(query_rows(&connect_with_role(&cluster, "analyst").await, quotes_value).await, ["t"]);
    assert_eq!(query_rows(&client, quotes_value).await, ["t"]);
    cluster.get_node("compute-1").send_signal(libc::SIGCONT);
}
