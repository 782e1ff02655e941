//! `RENAME`, `SET SCHEMA`, `OWNER TO` and `ALTER SCHEMA`.

use super::{Subscriber, commit_sql};
use crate::common::*;

#[tokio::test]
async fn show_create_recreates_a_view_after_its_inputs_are_renamed() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let query = "WITH docks AS (TABLE docks) SELECT public.scans.id, d.name, to_jsonb(scans) AS document, \
                 'scans'::regclass::oid > 0 AS has_oid FROM scans JOIN docks d USING (dock)";
    let setup = format!(
        "CREATE SCHEMA archive; CREATE TABLE scans (id int, dock int); CREATE TABLE docks (dock int, name text); \
         CREATE INDEX by_dock ON scans (dock); INSERT INTO scans VALUES (1, 7); INSERT INTO docks VALUES (7, 'north'); \
         CREATE MATERIALIZED VIEW joined AS {query}"
    );
    let created_at = commit_sql(&client, &setup).await;
    let subscriber = Subscriber::start(&cluster, "scans").await;
    for action in
        ["scans RENAME dock TO gate", "scans RENAME TO events", "events SET SCHEMA archive", "docks RENAME TO gates"]
    {
        query_rows(&client, &format!("ALTER TABLE {action}")).await;
    }
    let expected = [r#"1|north|{"id": 1, "gate": 7}|t"#];
    assert_eq!(query_rows(&client, "TABLE joined").await, expected);
    let definitions =
        query_rows(&client, "SELECT create_sql FROM tidemark.objects WHERE name IN ('joined', 'by_dock')").await;
    query_rows(
        &client,
        &format!("DROP MATERIALIZED VIEW joined; DROP INDEX archive.by_dock; {}", definitions.join("; ")),
    )
    .await;
    assert_eq!(query_rows(&client, "TABLE joined").await, expected);
    assert_eq!(query_rows(&client, &format!("SELECT dock FROM scans AS OF {created_at}")).await, ["7"]);
    let timestamp = commit_sql(&client, "INSERT INTO archive.events VALUES (2, 8)").await;
    assert_eq!(subscriber.fetch_changes(timestamp).await, ["1|2|8"]);
}

#[tokio::test]
async fn a_subscriber_follows_its_name_through_a_swap_of_schemas() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for (schema, value) in [("live", 1), ("next", 2)] {
        query_rows(&client, &format!("CREATE SCHEMA {schema}; CREATE TABLE {schema}.rates AS VALUES (0), ({value})"))
            .await;
    }
    query_rows(&client, "CREATE VIEW first_rates AS SELECT * FROM live.rates").await;
    let subscriber = Subscriber::start(&cluster, "live.rates").await;
    let timestamp = commit_sql(&client, "ALTER SCHEMA live SWAP WITH next").await;
    assert_eq!(subscriber.fetch_changes(timestamp).await, ["-1|1", "1|2"]);
    for (source, expected) in
        [("live.rates", 2), ("first_rates", 1), (&format!("live.rates AS OF {}", timestamp - 1), 1)]
    {
        assert_eq!(query_integer(&client, &format!("SELECT sum(column1) FROM {source}")).await, expected, "{source}");
    }
}
