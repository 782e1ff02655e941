//! DDL in one transaction with other statements.

use crate::common::{TestCluster, query_error, query_rows};

#[tokio::test]
async fn a_block_that_saw_a_table_empty_does_not_drop_it_with_a_later_row() {
    let cluster = TestCluster::start_small();
    let (client, writer) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&writer, "CREATE TABLE events (id int)").await;
    for read in [
        "SELECT count(*) FROM events",
        "DECLARE scan CURSOR FOR TABLE events; FETCH ALL scan; CLOSE scan",
        "SAVEPOINT s; TABLE events; ROLLBACK TO s",
        "SAVEPOINT s; DELETE FROM events RETURNING id; ROLLBACK TO s",
    ] {
        query_rows(&client, &format!("BEGIN; {read}")).await;
        query_rows(&writer, "INSERT INTO events VALUES (1)").await;
        assert_eq!(query_error(&client, "DROP TABLE events; COMMIT").await.0, "25001", "{read}");
        assert_eq!(query_rows(&client, "ROLLBACK; DELETE FROM events RETURNING id").await, ["1"]);
    }
    let lookup = "SELECT relname FROM pg_class WHERE oid = 'events'::regclass";
    assert_eq!(query_rows(&client, &format!("BEGIN; {lookup}; DROP TABLE events; COMMIT")).await, ["events"]);
    assert_eq!(query_error(&writer, "TABLE events").await.0, "42P01");
}

#[tokio::test]
async fn a_string_that_fails_commits_neither_its_ddl_nor_rows_of_existing_tables() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE events (id int); INSERT INTO events VALUES (1)").await;
    for (sql, expected_state) in [
        ("DELETE FROM events; CREATE TABLE events (id int)", "42P07"),
        ("DELETE FROM events; CREATE TABLE added (id int); DROP TABLE missing", "42P01"),
        ("DELETE FROM events; CREATE TABLE added (id int NOT NULL); INSERT INTO added VALUES (NULL)", "0A000"),
        ("DROP TABLE events; CREATE TABLE added (id int); SET search_path = ''; CREATE TABLE other (id int)", "3F000"),
        ("DROP TABLE events; INSERT INTO missing VALUES (1)", "42P01"),
    ] {
        assert_eq!(query_error(&client, sql).await.0, expected_state, "{sql}");
        assert_eq!(query_rows(&client, "TABLE events; SHOW TABLES").await, ["1", "events"], "{sql}");
    }
    query_rows(&client, "DROP TABLE events; ROLLBACK").await;
    query_rows(&client, "UPDATE events SET id = 2; ALTER TABLE events ADD note text DEFAULT 'none'").await;
    assert_eq!(query_rows(&client, "TABLE events").await, ["2|none"]);
}

#[tokio::test]
async fn an_error_reports_the_tables_that_its_string_has_committed() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let script = "CREATE TABLE a (id int); INSERT INTO a VALUES (0); CREATE TABLE b (id int); INSERT INTO b SELECT 1 / id FROM a";
    let error = client.batch_execute(script).await.unwrap_err();
    assert!(
        error.as_db_error().unwrap().detail().is_some_and(|detail| detail.contains("stays committed")),
        "{error:?}"
    );
    assert_eq!(query_rows(&client, "TABLE a; TABLE b").await, ["0"]);
}

#[tokio::test]
async fn concurrent_strings_of_ddl_all_commit() {
    let cluster = TestCluster::start_small();
    let sessions = (0..8).map(async |index: u32| {
        let client = cluster.connect(0).await;
        let script = format!(
            "CREATE SCHEMA s{index}; SET search_path = s{index}; CREATE TABLE t (id int); CREATE VIEW v AS TABLE t;
            RESET search_path; INSERT INTO s{index}.t VALUES ({index}); TABLE s{index}.v"
        );
        assert_eq!(query_rows(&client, &script).await, [index.to_string()]);
    });
    futures::future::join_all(sessions).await;
}
