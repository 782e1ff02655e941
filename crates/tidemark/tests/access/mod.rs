//! Who may read what, and how a session's settings affect stored definitions and other sessions.

mod catalog_versions;
mod concurrent_ddl;
mod connections;
mod ddl_reads;
mod ddl_transactions;
mod hidden_rows;
mod identifiers;
mod ownership;
mod passwords;
mod replaced_views;
mod revocation;
mod roles;
mod session_roles;
mod settings;
mod statistics;
mod stored_definitions;
mod table_definitions;
mod view_privileges;

use crate::common::{TestCluster, query_error};
use tokio_postgres::{Client, NoTls};

/// Connects to the first frontend as the role `user`, which has no password.
async fn connect_as(cluster: &TestCluster, user: &str) -> Client {
    connect_to(&cluster.get_url(0).replace("postgres@", &format!("{user}@"))).await
}

async fn connect_to(url: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

/// Asserts that each of `statements` fails with 42501.
async fn assert_denied(client: &Client, statements: &[&str]) {
    for sql in statements {
        assert_eq!(query_error(client, sql).await.0, "42501", "{sql}");
    }
}

/// Runs `statements` through the simple protocol, and asserts that each gives the same rows or SQLSTATE on both servers.
/// Exactly those that end with `-- fails` must fail.
async fn assert_same_results(tidemark: &Client, postgres: &Client, statements: &[&str]) {
    for sql in statements {
        let expected = fetch_result(postgres, sql).await;
        assert_eq!(expected.is_err(), sql.ends_with("-- fails"), "{sql}: {expected:?}");
        assert_eq!(fetch_result(tidemark, sql).await, expected, "{sql}");
    }
}

async fn fetch_result(client: &Client, sql: &str) -> Result<Vec<String>, String> {
    match client.simple_query(sql).await {
        Ok(messages) => Ok(crate::common::format_rows(&messages)),
        Err(error) => Err(error.code().unwrap().code().to_owned()),
    }
}
