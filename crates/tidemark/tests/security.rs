//! Passwords, TLS and privileges of SQL clients.

mod common;

use std::process::Command;

use common::{BINARY, TestCluster, query_error, query_rows};
use tokio_postgres::{Client, NoTls};

/// Connects with `credentials`, which are `user` or `user:password`. A refusal is its SQLSTATE.
async fn connect_as(cluster: &TestCluster, credentials: &str) -> Result<Client, String> {
    let url = cluster.get_url(0).replace("postgres@", &format!("{credentials}@"));
    let result = tokio_postgres::connect(&url, NoTls).await;
    let (client, connection) = result.map_err(|error| error.code().map_or("none", |code| code.code()).to_owned())?;
    tokio::spawn(connection);
    Ok(client)
}

#[tokio::test]
async fn roles_authenticate_and_have_only_their_privileges() {
    let cluster = TestCluster::start_small();
    let owner = cluster.connect(0).await;
    let sql = "CREATE TABLE docks (id int PRIMARY KEY); CREATE ROLE readers; GRANT SELECT ON docks TO readers;
        CREATE ROLE feed LOGIN PASSWORD 'other'; GRANT INSERT ON docks TO feed;
        CREATE ROLE analyst LOGIN PASSWORD 'secret'; GRANT readers TO analyst";
    query_rows(&owner, sql).await;
    assert_eq!(connect_as(&cluster, "analyst:wrong").await.unwrap_err(), "28P01");
    assert_eq!(connect_as(&cluster, "readers").await.unwrap_err(), "28000");
    let analyst = connect_as(&cluster, "analyst:secret").await.unwrap();
    let feed = connect_as(&cluster, "feed:other").await.unwrap();

    query_rows(&feed, "INSERT INTO docks VALUES (1)").await;
    let scan = analyst.prepare("SELECT * FROM docks").await.unwrap();
    assert_eq!(analyst.query(&scan, &[]).await.unwrap().len(), 1);
    let refused = [
        (&feed, "SELECT * FROM docks"),
        (&feed, "SUBSCRIBE docks"),
        (&feed, "COPY docks FROM STDIN WITH (CHANGES)"),
        (&analyst, "DELETE FROM docks"),
        (&analyst, "DROP TABLE docks"),
        (&analyst, "ALTER ROLE analyst SUPERUSER"),
        (&analyst, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'feed'"),
    ];
    for (client, sql) in refused {
        assert_eq!(query_error(client, sql).await.0, "42501", "{sql}");
    }
    let activity_sql = "SELECT query FROM pg_stat_activity WHERE usename = 'feed'";
    assert_eq!(query_rows(&analyst, activity_sql).await, ["<insufficient privilege>"]);
    query_rows(&feed, "ALTER ROLE feed PASSWORD 'changed'").await;
    assert_eq!(query_rows(&owner, activity_sql).await, ["ALTER ROLE"]);
    assert!(connect_as(&cluster, "feed:changed").await.is_ok());

    query_rows(&owner, "REVOKE readers FROM analyst").await;
    assert_eq!(analyst.query(&scan, &[]).await.unwrap_err().code().unwrap().code(), "42501");
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn psql_verifies_the_certificate_and_proves_the_superuser_password() {
    let directory = tempfile::tempdir().unwrap();
    let format_path = |name: &str| directory.path().join(name).display().to_string();
    assert!(Command::new(BINARY).args(["certificates", &format_path("")]).output().unwrap().status.success());
    std::fs::write(format_path("password"), "secret\n").unwrap();
    let cluster = TestCluster::start(&[
        "--coordinators=1",
        "--frontends=1",
        &format!("--set=frontend.sql-tls-certificate={}", format_path("server.crt")),
        &format!("--set=frontend.sql-tls-key={}", format_path("server.key")),
        &format!("--set=frontend.superuser-password-file={}", format_path("password")),
    ]);
    let url = format!("{}?sslmode=verify-full&sslrootcert={}", cluster.get_url(0), format_path("ca.crt"));
    let sql = "CREATE ROLE passwordless LOGIN; SELECT count(*) FROM generate_series(1, 3)";
    let output = Command::new("psql").args([&url, "-XAtqwc", sql]).env("PGPASSWORD", "secret").output().unwrap();
    assert_eq!(output.stdout, b"3\n", "{}", String::from_utf8_lossy(&output.stderr));
    for credentials in ["postgres:wrong", "passwordless:secret", "missing:secret"] {
        assert_eq!(connect_as(&cluster, credentials).await.unwrap_err(), "28P01");
    }
}
