//! Authentication, and the end of a connection.

mod stalled_clients;

use std::process::Command;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::common::http::create_connector;
use crate::common::{TestCluster, get_binary_path, query_error, query_rows, wait_until, wait_until_rows};

/// Prefixes `body` with its length, as in every message after its type byte.
fn encode_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

fn encode_startup(user: &str) -> Vec<u8> {
    encode_frame(format!("\0\x03\0\0user\0{user}\0\0").as_bytes())
}

fn encode_query(sql: &str) -> Vec<u8> {
    [b"Q".to_vec(), encode_frame(format!("{sql}\0").as_bytes())].concat()
}

/// Connects to a frontend and sends `request`.
async fn connect_and_send(cluster: &TestCluster, frontend_index: usize, request: &[u8]) -> TcpStream {
    let address = cluster.get_node(&format!("frontend-{frontend_index}")).sql_address.unwrap();
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request).await.unwrap();
    stream
}

#[tokio::test]
async fn a_tls_connection_ends_with_close_notify() {
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(get_binary_path()).arg("certificates").arg(directory.path()).output().unwrap();
    assert!(output.status.success());
    let cluster = TestCluster::start(&[
        "--coordinators=1",
        "--frontends=1",
        &format!("--set=frontend.sql-tls-certificate={}/server.crt", directory.path().display()),
        &format!("--set=frontend.sql-tls-key={}/server.key", directory.path().display()),
    ]);
    let connector =
        create_connector(&directory.path().join("ca.crt"), tidemark_runtime::create_crypto_provider()).unwrap();
    let tls_request = encode_frame(&80_877_103u32.to_be_bytes());
    let cancel_request = encode_frame(&[80_877_102u32, 1, 1].map(u32::to_be_bytes).concat());
    let termination = [encode_startup("postgres"), encode_query("SELECT pg_terminate_backend(pg_backend_pid())")];
    for request in [cancel_request, encode_startup("missing"), termination.concat()] {
        let mut stream = connect_and_send(&cluster, 0, &tls_request).await;
        assert_eq!(stream.read_u8().await.unwrap(), b'S');
        let mut stream = connector.connect("localhost".try_into().unwrap(), stream).await.unwrap();
        stream.write_all(&request).await.unwrap();
        let result = stream.read_to_end(&mut Vec::new()).await;
        assert!(result.is_ok(), "{}: {result:?}", request.escape_ascii());
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_subscriber_that_accepts_no_data_is_disconnected() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    assert_eq!(query_rows(&superuser, "SHOW tcp_user_timeout").await, ["1min"]);
    query_rows(&superuser, "CREATE USER subscriber SUPERUSER; CREATE TABLE notes (id int, body text)").await;
    let request =
        [encode_startup("subscriber"), encode_query("SET tcp_user_timeout = '1s'"), encode_query("SUBSCRIBE notes")];
    let _unread_stream = connect_and_send(&cluster, 0, &request.concat()).await;
    let sql = "SELECT query FROM pg_stat_activity WHERE usename = 'subscriber'";
    wait_until_rows(&superuser, sql, &["SUBSCRIBE notes"]).await;
    // 10 MB exceed the receive buffer.
    query_rows(&superuser, "INSERT INTO notes SELECT generate_series(1, 1000), repeat('x', 10000)").await;
    wait_until_rows(&superuser, sql, &[]).await;
}

#[tokio::test]
async fn an_md5_hash_is_not_taken_as_the_password() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let sql = "CREATE USER feed PASSWORD 'md50123456789abcdef0123456789abcdef'";
    assert_eq!(query_error(&client, sql).await.0, "0A000");
    query_rows(&client, "CREATE USER feed PASSWORD 'md5 is only a prefix'").await;
}

#[tokio::test]
async fn a_user_name_adds_no_line_to_the_log() {
    let cluster = TestCluster::start_small();
    let _stream = connect_and_send(&cluster, 0, &encode_startup("first half\nsecond half")).await;
    let line = wait_until(async || {
        let log = std::fs::read_to_string(cluster.get_directory().join("logs/frontend-0.log")).unwrap();
        log.lines().find(|line| line.contains("second half")).map(str::to_owned).ok_or(log)
    });
    let line = line.await;
    assert!(line.contains("first half"), "{line}");
}

/// Returns the salt that a frontend sends to a client that names `user`.
async fn fetch_salt(cluster: &TestCluster, frontend_index: usize, user: &str) -> String {
    let client_first = b"n,,n=,r=nonce";
    let response = [b"SCRAM-SHA-256\0", &(client_first.len() as u32).to_be_bytes()[..], client_first].concat();
    let request = [encode_startup(user), b"p".to_vec(), encode_frame(&response)].concat();
    let mut stream = connect_and_send(cluster, frontend_index, &request).await;
    stream.shutdown().await.unwrap();
    let mut output = Vec::new();
    stream.read_to_end(&mut output).await.unwrap();
    let output = String::from_utf8_lossy(&output);
    output.split(',').find_map(|field| field.strip_prefix("s=")).unwrap_or_else(|| panic!("{output:?}")).to_owned()
}

#[tokio::test]
async fn the_salt_of_a_missing_role_is_as_stable_as_that_of_a_real_one() {
    let password_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&password_file, "secret").unwrap();
    let password_flag = format!("--set=frontend.superuser-password-file={}", password_file.path().display());
    let mut cluster = TestCluster::start(&["--coordinators=1", "--frontends=2", &password_flag]);
    let salt = fetch_salt(&cluster, 0, "missing").await;
    assert_ne!(fetch_salt(&cluster, 0, "other").await, salt);
    assert_eq!(fetch_salt(&cluster, 1, "missing").await, salt);
    cluster.crash_and_restart();
    assert_eq!(fetch_salt(&cluster, 0, "missing").await, salt);
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn psql_proves_passwords_that_normalization_changes() {
    let cluster = TestCluster::start_small();
    let superuser = cluster.connect(0).await;
    query_rows(&superuser, "CREATE USER feed").await;
    let url = cluster.get_url(0).replace("postgres@", "feed@");
    for password in
        ["a\u{2150}", "a\u{340}", "a\u{2135}", "\u{ad}", "\u{5d0}\u{2122}\u{5d0}", "\u{2168}\u{a0}\u{200b}x"]
    {
        query_rows(&superuser, &format!("ALTER ROLE feed PASSWORD '{password}'")).await;
        let output =
            Command::new("psql").args([&url, "-XAtwc", "SELECT 1"]).env("PGPASSWORD", password).output().unwrap();
        assert_eq!(output.stdout, b"1\n", "{password:?}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[tokio::test]
async fn a_view_name_adds_no_line_to_the_log() {
    let cluster = TestCluster::start_small();
    query_rows(&cluster.connect(0).await, "CREATE MATERIALIZED VIEW \"first half\nsecond half\" AS SELECT 1").await;
    let worker = cluster.list_nodes().into_iter().find(|node| node.role == "compute").unwrap();
    let line = wait_until(async || {
        let log = std::fs::read_to_string(cluster.get_directory().join(format!("logs/{}.log", worker.name))).unwrap();
        log.lines().find(|line| line.contains("second half")).map(str::to_owned).ok_or(log)
    });
    let line = line.await;
    assert!(line.contains("first half"), "{line}");
}
