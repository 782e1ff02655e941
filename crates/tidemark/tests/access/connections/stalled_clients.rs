//! Clients that stall or vanish keep no hold, and block no other client.

use base64::prelude::{BASE64_STANDARD, Engine};
use tidemark_runtime::timing::{LONG_CALL_TIMEOUT, OPERATION_TIMEOUT};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_postgres::Client;

use super::{connect_and_send, encode_frame, encode_query, encode_startup};
use crate::common::http::HttpClient;
use crate::common::{TestCluster, query_rows, wait_until_rows};

const COUNT_HOLDS: &str = "SELECT count(*) FROM tidemark.holds WHERE kind = 'snapshot'";

/// Returns whether the server has neither answered on `stream` nor closed it.
fn is_waiting(stream: &TcpStream) -> bool {
    stream.try_read(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
}

/// Asserts that the two sessions besides `observer` have no snapshot hold.
async fn assert_no_hold(cluster: &TestCluster, observer: &Client) {
    wait_until_rows(observer, "SELECT count(*) FROM pg_stat_activity", &["3"]).await;
    // A frontend reports a hold only once it is older than the standing hold. A later transaction measures that age.
    query_rows(observer, "CREATE TABLE later_timestamp (id int)").await;
    let reader = cluster.connect(0).await;
    let process_id = &query_rows(&reader, "BEGIN; SELECT * FROM docks; SELECT pg_backend_pid()").await[0];
    wait_until_rows(observer, &format!("{COUNT_HOLDS} AND pid = {process_id} AND age_ms > 4000"), &["1"]).await;
    assert_eq!(query_rows(observer, COUNT_HOLDS).await, ["1"]);
}

#[tokio::test]
async fn a_read_that_awaits_a_future_timestamp_has_no_hold() {
    let cluster = TestCluster::start_small();
    let observer = cluster.connect(0).await;
    let future = &query_rows(&observer, "CREATE TABLE docks (id int); SELECT mz_now()::bigint + 900000").await[0];
    let mut streams = Vec::new();
    for sql in [format!("SELECT * FROM docks AS OF {future}"), format!("SET min_timestamp = {future}; TABLE docks")] {
        streams.push(connect_and_send(&cluster, 0, &[encode_startup("postgres"), encode_query(&sql)].concat()).await);
    }
    assert_no_hold(&cluster, &observer).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_disconnect_behind_a_long_pipeline_ends_the_session() {
    let cluster = TestCluster::start_small();
    let observer = cluster.connect(0).await;
    query_rows(&observer, "CREATE TABLE docks (id int PRIMARY KEY)").await;
    let fetch = encode_query("BEGIN; SELECT * FROM docks; DECLARE changes CURSOR FOR SUBSCRIBE docks; FETCH changes");
    let request = [encode_startup("postgres"), fetch, encode_query("SELECT 1").repeat(3000)].concat();
    let mut stream = connect_and_send(&cluster, 0, &request).await;
    let count_sessions = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'FETCH%'";
    wait_until_rows(&observer, count_sessions, &["1"]).await;
    stream.shutdown().await.unwrap();
    wait_until_rows(&observer, count_sessions, &["0"]).await;
    wait_until_rows(&observer, COUNT_HOLDS, &["0"]).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_disconnect_behind_full_socket_buffers_ends_the_session() {
    let cluster = TestCluster::start_small();
    let observer = cluster.connect(0).await;
    query_rows(&observer, "CREATE TABLE docks (id int PRIMARY KEY)").await;
    let declare = encode_query("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE docks");
    let request = [encode_startup("postgres"), declare, encode_query("FETCH changes")].concat();
    let stream = connect_and_send(&cluster, 0, &request).await;
    let count_sessions = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'FETCH%'";
    wait_until_rows(&observer, count_sessions, &["1"]).await;
    // A close with unread input would reset the connection by itself.
    stream.readable().await.unwrap();
    while stream.try_read(&mut [0; 4096]).is_ok() {}
    let pipeline = encode_query("SELECT 1").repeat(10_000);
    while tokio::time::timeout(std::time::Duration::from_millis(500), stream.writable()).await.is_ok() {
        stream.try_write(&pipeline).ok();
    }
    drop(stream);
    wait_until_rows(&observer, count_sessions, &["0"]).await;
}

#[tokio::test]
async fn a_write_or_ddl_that_awaits_its_sync_has_no_hold() {
    let cluster = TestCluster::start_small();
    let observer = cluster.connect(0).await;
    query_rows(&observer, "CREATE TABLE docks (id int PRIMARY KEY)").await;
    let encode_message = |tag: u8, body: &[u8]| [vec![tag], encode_frame(body)].concat();
    let mut streams = Vec::new();
    for sql in ["INSERT INTO docks SELECT count(*) + 4 FROM docks", "CREATE VIEW all_docks AS SELECT * FROM docks"] {
        let parse = encode_message(b'P', format!("\0{sql}\0\0\0").as_bytes());
        let request = [encode_startup("postgres"), parse, encode_message(b'B', &[0; 8]), encode_message(b'E', &[0; 5])];
        streams.push(connect_and_send(&cluster, 0, &request.concat()).await);
    }
    assert_no_hold(&cluster, &observer).await;

    for stream in &mut streams {
        stream.write_all(&encode_message(b'S', &[])).await.unwrap();
    }
    wait_until_rows(&observer, "SELECT id FROM docks, pg_class WHERE relname = 'all_docks'", &["4"]).await;
}

/// Without eviction, the login would wait for the timeout of the first handshake.
#[tokio::test]
async fn silent_sockets_are_evicted_for_a_login() {
    assert!(rlimit::increase_nofile_limit(6000).unwrap() >= 6000);
    let cluster = TestCluster::start_small();
    let mut streams = Vec::new();
    for _ in 0..4150 {
        streams.push(connect_and_send(&cluster, 0, &[0, 0]).await);
    }
    let client = tokio::time::timeout(OPERATION_TIMEOUT * 2 / 3, cluster.connect(0)).await.unwrap();
    assert_eq!(query_rows(&client, "SELECT 1").await, ["1"]);
}

/// Without eviction, the connections before the request would take three timeouts to leave the listen backlog.
#[tokio::test]
async fn incomplete_requests_are_evicted_for_a_readiness_probe() {
    assert!(rlimit::increase_nofile_limit(6000).unwrap() >= 6000);
    let cluster = TestCluster::start_small();
    let (address, mut streams) = (cluster.get_node("frontend-0").http_address, Vec::new());
    let http = HttpClient::new(&address);
    let probe = async {
        for _ in 0..800 {
            let mut stream = TcpStream::connect(&address).await.unwrap();
            stream.write_all(b"GET /rea").await.unwrap();
            streams.push(stream);
        }
        http.wait_for_response("/readyz", 200, "ready").await
    };
    tokio::time::timeout(2 * LONG_CALL_TIMEOUT, probe).await.unwrap();
}

#[tokio::test]
async fn expensive_web_logins_block_neither_sessions_nor_other_roles() {
    let cluster = TestCluster::start_small();
    let (client, key) = (cluster.connect(0).await, BASE64_STANDARD.encode([7; 32]));
    let schema = format!(
        "CREATE TABLE docks (id int); CREATE ROLE clerk LOGIN PASSWORD 'secret';
         CREATE ROLE auditor LOGIN PASSWORD 'SCRAM-SHA-256$900000:BBBB${key}:{key}'"
    );
    query_rows(&client, &schema).await;
    let (address, mut streams) = (cluster.get_node("frontend-0").http_address, Vec::new());
    let credentials = BASE64_STANDARD.encode("auditor:guess");
    let request = format!("GET / HTTP/1.1\r\nHost: frontend\r\nAuthorization: Basic {credentials}\r\n\r\n");
    for _ in 0..200 {
        let mut stream = TcpStream::connect(&address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        streams.push(stream);
    }
    query_rows(&client, "INSERT INTO docks VALUES (1)").await;
    let mut http = HttpClient::new(&address).with_password("clerk", "secret");
    http.host = "frontend".into();
    assert_eq!(http.fetch_path("/").await.0, 200);
    let waiting_count = streams.iter().filter(|stream| is_waiting(stream)).count();
    assert!(waiting_count > streams.len() / 2, "the other clients overtook only {waiting_count} expensive logins");
}
