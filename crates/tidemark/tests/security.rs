//! Passwords, TLS and privileges of SQL clients.

use std::process::Command;
use std::sync::Arc;

use crate::common::{TIMEOUT, TestCluster, get_binary_path, query_error, query_rows};
use tokio_postgres::{Client, NoTls};
use tokio_rustls::rustls::crypto::ring::kx_group;
use tokio_rustls::rustls::{HandshakeKind, NamedGroup};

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

/// Fetches from the cursor `changes` until it fails, and returns the rows' last columns and the SQLSTATE.
async fn fetch_until_error(client: &Client) -> (Vec<String>, String) {
    let mut values = Vec::new();
    loop {
        match client.query("FETCH ALL changes", &[]).await {
            Ok(rows) => values.extend(rows.iter().map(|row| row.get::<_, String>(row.len() - 1))),
            Err(error) => return (values, error.code().unwrap().code().into()),
        }
        assert!(values.iter().all(|value| value != "after"), "a change after the revocation was delivered");
    }
}

#[tokio::test]
async fn a_subscription_ends_when_its_role_loses_a_privilege() {
    let cluster = TestCluster::start_small();
    let owner = cluster.connect(0).await;
    let cases = [
        ("GRANT SELECT ON $s.recent TO $u", "REVOKE SELECT ON $s.recent FROM $u", "42501"),
        ("GRANT SELECT ON $s.recent TO PUBLIC", "REVOKE SELECT ON $s.recent FROM PUBLIC", "42501"),
        ("GRANT SELECT ON $s.recent TO $u", "REVOKE USAGE ON SCHEMA $s FROM PUBLIC", "42501"),
        ("GRANT pg_read_all_data TO $u", "REVOKE pg_read_all_data FROM $u", "42501"),
        ("ALTER ROLE $u SUPERUSER", "ALTER ROLE $u NOSUPERUSER", "42501"),
        ("GRANT SELECT ON $s.recent TO PUBLIC", "DROP ROLE $u", "42501"),
        ("GRANT SELECT ON $s.recent TO PUBLIC", "DROP ROLE $u; CREATE ROLE $u", "42501"),
        ("GRANT SELECT ON $s.recent TO $u", "DROP VIEW $s.recent", "42P01"),
    ];
    for (index, (grant, revoke, expected_state)) in cases.into_iter().enumerate() {
        let expand_names =
            |sql: &str| sql.replace("$s", &format!("site{index}")).replace("$u", &format!("user{index}"));
        let schema = "CREATE SCHEMA $s; GRANT USAGE ON SCHEMA $s TO PUBLIC; CREATE ROLE $u LOGIN;
            CREATE TABLE $s.notes (body text PRIMARY KEY); CREATE VIEW $s.recent AS SELECT * FROM $s.notes";
        for sql in [schema, grant, "INSERT INTO $s.notes VALUES ('before')"] {
            query_rows(&owner, &expand_names(sql)).await;
        }
        let mut subscribers = Vec::new();
        for _ in 0..2 {
            let client = connect_as(&cluster, &expand_names("$u")).await.unwrap();
            query_rows(&client, &expand_names("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE $s.recent")).await;
            assert!(query_rows(&client, "FETCH 1 changes").await[0].ends_with("|1|before"));
            subscribers.push(client);
        }
        // An unrelated change to the catalog ends nothing.
        query_rows(&owner, &expand_names("GRANT INSERT ON $s.notes TO PUBLIC")).await;
        query_rows(&owner, &expand_names("INSERT INTO $s.notes VALUES ('between')")).await;
        for client in &subscribers {
            assert!(query_rows(client, "FETCH 1 changes").await[0].ends_with("|1|between"));
        }

        // The first subscriber waits for a row that never comes. The second one fetches after a write.
        let expected = (Vec::new(), expected_state.to_owned());
        let revoke = expand_names(revoke);
        let waiting = tokio::time::timeout(TIMEOUT / 4, fetch_until_error(&subscribers[0]));
        assert_eq!(tokio::join!(waiting, query_rows(&owner, &revoke)).0.as_ref(), Ok(&expected), "{revoke}");
        query_rows(&owner, &expand_names("INSERT INTO $s.notes VALUES ('after')")).await;
        assert_eq!(fetch_until_error(&subscribers[1]).await, expected, "{revoke}");
    }
}

#[tokio::test]
async fn a_subscription_ends_although_its_privilege_is_granted_again_before_the_next_fetch() {
    let cluster = TestCluster::start_small();
    let owner = cluster.connect(0).await;
    query_rows(&owner, "CREATE ROLE analyst LOGIN; CREATE TABLE notes (body text); GRANT SELECT ON notes TO analyst")
        .await;
    query_rows(&owner, "INSERT INTO notes VALUES ('before')").await;
    let analyst = connect_as(&cluster, "analyst").await.unwrap();
    query_rows(&analyst, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE notes").await;
    assert!(query_rows(&analyst, "FETCH 1 changes").await[0].ends_with("|1|before"));
    for sql in [
        "REVOKE SELECT ON notes FROM analyst",
        "INSERT INTO notes VALUES ('between')",
        "GRANT SELECT ON notes TO analyst",
    ] {
        query_rows(&owner, sql).await;
    }
    assert_eq!(query_error(&analyst, "FETCH 1 changes").await.0, "42501");
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn psql_verifies_the_certificate_and_proves_the_superuser_password() {
    let directory = tempfile::tempdir().unwrap();
    let format_path = |name: &str| directory.path().join(name).display().to_string();
    assert!(
        Command::new(get_binary_path()).args(["certificates", &format_path("")]).output().unwrap().status.success()
    );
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

#[tokio::test]
async fn tls_handshake_accepts_the_x25519_share_of_a_client_that_also_supports_p384() {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        Command::new(get_binary_path()).arg("certificates").arg(directory.path()).output().unwrap().status.success()
    );
    let [root_path, certificate_path, key_path] =
        ["ca.crt", "server.crt", "server.key"].map(|name| directory.path().join(name));
    let acceptor = tidemark_frontend::load_acceptor(&certificate_path, &key_path).unwrap();
    let mut provider = Arc::unwrap_or_clone(tidemark_runtime::create_crypto_provider());
    provider.kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    let connector = crate::common::http::create_connector(&root_path, Arc::new(provider)).unwrap();
    let (client, server) = tokio::io::duplex(1 << 16);
    let (client, _server) =
        tokio::try_join!(connector.connect("localhost".try_into().unwrap(), client), acceptor.accept(server)).unwrap();
    let connection = client.get_ref().1;
    assert_eq!(connection.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
    assert_eq!(connection.handshake_kind(), Some(HandshakeKind::Full));
}
