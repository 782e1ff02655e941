//! The queries of a string run concurrently, but each has its own timeout, memory and error.

use std::time::Instant;

use futures::StreamExt;
use tokio_postgres::Client;

use crate::common::{TIMEOUT, format_rows, query_rows};
use crate::serving::start_without_cache;

/// Runs `sql`, which must fail, and returns the rows before the error, its SQLSTATE and its message.
async fn query_until_error(client: &Client, sql: &str) -> (Vec<String>, String, String) {
    let (mut responses, mut messages) = (std::pin::pin!(client.simple_query_raw(sql).await.unwrap()), Vec::new());
    loop {
        match responses.next().await.expect("the string succeeded") {
            Ok(message) => messages.push(message),
            Err(error) => {
                let error = error.as_db_error().unwrap();
                return (format_rows(&messages), error.code().code().into(), error.message().into());
            }
        }
    }
}

#[tokio::test]
async fn each_statement_of_a_string_has_its_own_timeout() {
    let cluster = start_without_cache(&[]);
    let client = cluster.connect(0).await;
    let endless_query = "SELECT max(md5((a + b)::text)) FROM generate_series(1, 50000) a, generate_series(1, 50000) b";
    query_rows(&client, "CREATE TABLE docks (id int); SET statement_timeout = '1s'").await;
    let (rows, state, _) = query_until_error(&client, &format!("SELECT 1; SELECT 2; {endless_query}; SELECT 3")).await;
    assert_eq!((rows.join(","), &*state), ("1,2".into(), "57014"));

    let (query, start) = ("SELECT max(length(md5(g::text))) FROM generate_series(1, 40000) g;", Instant::now());
    query_rows(&client, &format!("RESET statement_timeout; {}", query.repeat(16))).await;
    query_rows(&client, &format!("SET statement_timeout = {}", start.elapsed().as_millis())).await;
    let script = format!("BEGIN; {} INSERT INTO docks VALUES (32) RETURNING id; ROLLBACK", query.repeat(48));
    assert_eq!(query_rows(&client, &script).await, ["32"; 49]);
}

#[tokio::test]
async fn results_that_fit_the_memory_one_at_a_time_are_sent() {
    let cluster = start_without_cache(&["--set=frontend.max-memory-bytes=50000000"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY, body text)").await;
    query_rows(&client, "INSERT INTO notes SELECT g, repeat('n', 10000) FROM generate_series(1, 400) g").await;
    assert_eq!(query_rows(&client, &"SELECT * FROM notes;".repeat(16)).await.len(), 16 * 400);
}

#[tokio::test]
async fn a_query_does_not_wait_for_a_later_read_of_a_lagging_view() {
    let cluster = start_without_cache(&[]);
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE docks (id int PRIMARY KEY); CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM docks";
    query_rows(&client, schema).await;
    query_rows(&client, "SELECT * FROM total").await;
    cluster.list_nodes().iter().find(|node| node.role == "compute").unwrap().send_signal(libc::SIGSTOP);
    query_rows(&client, "INSERT INTO docks VALUES (40000)").await;

    let script = "SELECT id FROM docks; SELECT max(id)::int2 FROM docks; SELECT * FROM total";
    let (rows, state, _) = tokio::time::timeout(TIMEOUT, query_until_error(&client, script)).await.unwrap();
    assert_eq!((rows.join(","), &*state), ("40000".into(), "22003"));

    query_rows(&client, "SET statement_timeout = '1500ms'").await;
    let (rows, state, message) =
        query_until_error(&client, "SELECT id FROM docks; SELECT * FROM total; SELECT 1").await;
    assert_eq!((rows.join(","), &*state), ("40000".into(), "57014"));
    assert!(message.contains("total"), "{message}");
}
