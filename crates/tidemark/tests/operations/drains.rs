//! Drains of stopped views, of dead workers and of frontends.

use std::process::Stdio;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::common::http::HttpClient;
use crate::common::{
    TestCluster, get_binary_path, query_error, query_integer, query_rows, wait_until, wait_until_rows,
};
use crate::operations::{SMALL_CLUSTER, expect_success};

#[tokio::test]
async fn a_stopped_view_is_reported_and_blocks_neither_readiness_nor_a_drain() {
    let flags = ["--workers-per-cluster=3", "--replication-factor=2", "--set=compute.view-memory-limit-bytes=100000"];
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..4], &flags].concat());
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE items (id int PRIMARY KEY, value int)",
        "INSERT INTO items SELECT i, i FROM generate_series(1, 20000) AS i",
        "CREATE MATERIALIZED VIEW large AS SELECT count(DISTINCT value) FROM items",
        "CREATE MATERIALIZED VIEW doubled AS SELECT 2 * count FROM large",
    ] {
        query_rows(&client, sql).await;
    }
    assert_eq!(query_error(&client, "TABLE doubled").await.0, "53200");
    let drained = query_rows(&client, "SELECT node FROM tidemark.placements WHERE name = 'large'").await.remove(0);
    expect_success(cluster.run_tool(&["drain", &drained, "--timeout=45s"]));
    for node in cluster.list_nodes() {
        HttpClient::new(&node.http_address).wait_for_response("/readyz", 200, "ready").await;
    }
    let coordinator = HttpClient::new(&cluster.get_node("coordinator-0").http_address);
    for expected in ["\"public.large\",cause=\"stopped\"", "\"public.doubled\",cause=\"input\""] {
        coordinator.wait_for_response("/metrics", 200, expected).await;
    }
}

#[tokio::test]
async fn the_views_of_a_cluster_whose_last_worker_is_drained_use_the_other_workers() {
    let cluster =
        TestCluster::start(&[&SMALL_CLUSTER[..3], &["--workers-per-cluster=1", "--restart-delay=1h"]].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (6)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW total IN CLUSTER cluster_0 AS SELECT sum(id) FROM items").await;
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    wait_until_rows(&client, "SELECT status FROM tidemark.nodes WHERE name = 'compute-0'", &["down"]).await;
    expect_success(cluster.run_tool(&["drain", "compute-0", "--timeout=45s"]));
    assert_eq!(query_rows(&client, "TABLE total").await, ["6"]);
    wait_until_rows(&client, "SELECT name FROM tidemark.nodes WHERE role = 'compute'", &["compute-1"]).await;
}

#[tokio::test]
async fn a_draining_frontend_that_was_removed_during_a_pause_has_holds_again() {
    let flags = ["--coordinators=1", "--set=coordinator.default-history=2s", "--set=frontend.cache-bytes=0"];
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[2..], &flags, &["--set=coordinator.hold-lease=3s"]].concat());
    let (client, frontend) = (cluster.connect(0).await, cluster.get_node("frontend-1"));
    query_rows(&client, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (6)").await;
    expect_success(cluster.run_tool(&["drain", &frontend.name]));
    frontend.send_signal(libc::SIGSTOP);
    wait_until_rows(&client, "SELECT name FROM tidemark.nodes WHERE role = 'frontend'", &["frontend-0"]).await;
    frontend.send_signal(libc::SIGCONT);
    let has_standing_hold = "SELECT count(*) FROM tidemark.holds WHERE owner = 'a removed frontend'";
    wait_until_rows(&client, has_standing_hold, &["1"]).await;

    let transaction = cluster.connect(1).await;
    let timestamp = query_integer(&transaction, "BEGIN; SELECT mz_now() FROM items").await;
    query_rows(&client, "DELETE FROM items").await;
    let is_compacted = format!("SELECT min(since) > {timestamp} FROM tidemark.frontiers WHERE name = 'items'");
    wait_until_rows(&client, &is_compacted, &["t"]).await;
    assert_eq!(query_rows(&transaction, "TABLE items").await, ["6"]);
}

/// Copies `source` to `target`, with a delay before each write.
async fn forward_with_delay(mut source: ReadHalf<'_>, mut target: WriteHalf<'_>) -> std::io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    while let byte_count @ 1.. = source.read(&mut buffer).await? {
        tokio::time::sleep(Duration::from_millis(100)).await;
        target.write_all(&buffer[..byte_count]).await?;
    }
    target.shutdown().await
}

/// Returns a data directory from which a command reaches the only coordinator of `cluster` with a long round trip.
async fn create_distant_directory(cluster: &TestCluster) -> tempfile::TempDir {
    let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let deployment = std::fs::read(cluster.get_directory().join("deployment.json")).unwrap();
    let mut deployment: serde_json::Value = serde_json::from_slice(&deployment).unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string().into();
    let address = std::mem::replace(&mut deployment["coordinator_addresses"][0], proxy_address);
    std::fs::write(directory.path().join("deployment.json"), deployment.to_string()).unwrap();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect(address.as_str().unwrap()).await.unwrap();
            tokio::spawn(async move {
                let (client, server) = (client.split(), server.split());
                tokio::try_join!(forward_with_delay(client.0, server.1), forward_with_delay(server.0, client.1))
            });
        }
    });
    directory
}

#[tokio::test]
async fn a_backup_is_draining_from_its_registration() {
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..], &["--set=coordinator.hold-lease=2s"]].concat());
    let (client, directory) = (cluster.connect(0).await, create_distant_directory(&cluster).await);
    let mut command = tokio::process::Command::new(get_binary_path());
    command.args(["backup", "backup", "--data-dir=."]).current_dir(directory.path());
    let backup = command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let sql = "SELECT status FROM tidemark.nodes WHERE name LIKE 'backup%'";
    let first_status = wait_until(async || query_rows(&client, sql).await.pop().ok_or("not registered".into())).await;
    drop(backup);
    assert_ne!(first_status, "up");
    wait_until_rows(&client, sql, &[]).await;
}
