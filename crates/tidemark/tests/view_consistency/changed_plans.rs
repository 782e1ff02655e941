//! Statements whose plan DDL changes after they were prepared or started.

use futures::SinkExt;
use tokio_postgres::NoTls;

use crate::common::proxied_frontend::ProxiedFrontend;
use crate::common::{query_error, query_rows};
use crate::view_consistency::start_with_statements;

#[tokio::test]
async fn a_running_copy_keeps_its_table_and_its_columns() {
    let (cluster, operator) = start_with_statements(&[]).await;
    let loader = cluster.connect(0).await;
    let create = |columns| format!("DROP TABLE IF EXISTS sizes; CREATE TABLE sizes (id int PRIMARY KEY, {columns})");
    for (options, input) in [("", "1\t20\t30\n"), ("WITH (CHANGES)", "U\t1\t20\t30\n")] {
        for (migration, expected) in [
            (create("height int, width int"), Err("42P01".to_owned())),
            ("ALTER TABLE sizes ADD depth int DEFAULT 4".to_owned(), Ok(vec!["1|20|30|4".to_owned()])),
        ] {
            query_rows(&operator, &create("length int")).await;
            let statement = loader.prepare(&format!("COPY sizes FROM STDIN {options}")).await.unwrap();
            // DDL between the preparation and the start does apply.
            query_rows(&operator, &create("width int, height int")).await;
            let mut sink = std::pin::pin!(loader.copy_in(&statement).await.unwrap());
            sink.send(input.as_bytes()).await.unwrap();
            query_rows(&operator, &migration).await;
            let result = match sink.finish().await {
                Ok(_) => Ok(query_rows(&operator, "TABLE sizes").await),
                Err(error) => Err(error.code().unwrap().code().to_owned()),
            };
            assert_eq!(result, expected, "{migration} {options}");
        }
    }
}

#[tokio::test]
async fn a_prepared_query_follows_its_name_between_user_and_system_relations() {
    let statements = ["CREATE TABLE tables (table_name text)", "INSERT INTO tables VALUES ('tables'), ('tables')"];
    let (_cluster, client) = start_with_statements(&statements).await;
    let paths = ["public", "information_schema"];
    for first_path in paths {
        query_rows(&client, &format!("SET search_path = {first_path}")).await;
        let statement = client.prepare("SELECT count(*) FROM tables WHERE table_name = 'tables'").await.unwrap();
        for path in [paths, paths].concat() {
            query_rows(&client, &format!("SET search_path = {path}")).await;
            let expected = query_rows(&client, "SELECT count(*) FROM tables WHERE table_name = 'tables'").await;
            assert_eq!([client.query_one(&statement, &[]).await.unwrap().get::<_, i64>(0).to_string()], *expected);
        }
    }
}

#[tokio::test]
async fn a_query_that_is_folded_from_the_catalog_waits_for_acknowledged_ddl() {
    let (cluster, operator) = start_with_statements(&["CREATE SCHEMA retired"]).await;
    let frontend = ProxiedFrontend::start(&cluster).await;
    let (client, connection) = tokio_postgres::connect(&frontend.url, NoTls).await.unwrap();
    tokio::spawn(connection);
    query_rows(&client, "SET search_path = added, public").await;
    frontend.set_link_blocked(0, true);
    query_rows(&operator, "CREATE SCHEMA added; DROP SCHEMA retired").await;
    assert_eq!(query_rows(&client, "SELECT 1").await, ["1"]);
    query_rows(&client, "SET statement_timeout = '200ms'").await;
    for sql in
        ["SELECT current_schemas(false)", "SELECT 'retired'::regnamespace::oid > 0", "SELECT pg_cancel_backend(0)"]
    {
        assert_eq!(query_error(&client, sql).await.0, "57014", "{sql}");
    }
}

#[tokio::test]
async fn a_copy_that_starts_without_the_oracle_follows_acknowledged_ddl() {
    let (cluster, operator) = start_with_statements(&[]).await;
    let frontend = ProxiedFrontend::start(&cluster).await;
    let (loader, connection) = tokio_postgres::connect(&frontend.url, NoTls).await.unwrap();
    tokio::spawn(connection);
    let create = |columns| format!("DROP TABLE IF EXISTS sizes; CREATE TABLE sizes ({columns})");
    for (migration, input, expected) in [
        ("ALTER TABLE sizes ADD depth int".to_owned(), "1\t2\t3\n", Ok(vec!["1|2|3".to_owned()])),
        (create("width int, height bigint"), "1\t2\n", Ok(vec!["1|2".to_owned()])),
        (create("height int, width int"), "1\t2\n", Err("40001".to_owned())),
    ] {
        query_rows(&loader, &create("width int, height int")).await;
        let statement = loader.prepare("COPY sizes FROM STDIN").await.unwrap();
        frontend.set_link_blocked(0, true);
        query_rows(&operator, &migration).await;
        let mut sink = std::pin::pin!(loader.copy_in(&statement).await.unwrap());
        frontend.set_link_blocked(0, false);
        sink.send(input.as_bytes()).await.unwrap();
        let result = match sink.finish().await {
            Ok(_) => Ok(query_rows(&operator, "TABLE sizes").await),
            Err(error) => Err(error.code().unwrap().code().to_owned()),
        };
        assert_eq!(result, expected, "{migration}");
    }
}
