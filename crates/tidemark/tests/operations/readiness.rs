//! `/readyz` of a node that runs but cannot do its work.

use std::process::Stdio;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, JoinSet};

use crate::common::http::HttpClient;
use crate::common::{TestCluster, get_binary_path, reserve_address, wait_until_rows};
use crate::{SMALL_CLUSTER, expect_success};

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_coordinator_that_cannot_write_is_not_ready() {
    // SAFETY: ignoring a signal has no preconditions. The nodes inherit it, so a file size limit gives them errors.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let cluster = TestCluster::start(&SMALL_CLUSTER[1..]);
    let node = cluster.get_node("coordinator-2");
    let http = HttpClient::new(&node.http_address);
    let limit_file_size = |limit_bytes| {
        rlimit::prlimit(node.pid, rlimit::Resource::FSIZE, Some((limit_bytes, rlimit::INFINITY)), None).unwrap();
    };
    http.wait_for_response("/readyz", 200, "").await;
    limit_file_size(0);
    http.wait_for_response("/readyz", 503, "cannot write to the disk").await;
    limit_file_size(rlimit::INFINITY);
    http.wait_for_response("/readyz", 200, "").await;
}

/// Returns an address that forwards to `target` until the returned task is aborted.
async fn start_proxy(target: String) -> (String, JoinHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let forward_connections = async move {
        let mut connections = JoinSet::new();
        while let Ok((mut client, _)) = listener.accept().await {
            let target = target.clone();
            connections.spawn(async move {
                tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(target).await?).await
            });
        }
    };
    (address, tokio::spawn(forward_connections))
}

#[tokio::test]
async fn a_frontend_that_is_cut_off_from_the_leader_is_not_ready() {
    let cluster = TestCluster::start(&SMALL_CLUSTER[1..]);
    let deployment = std::fs::read(cluster.get_directory().join("deployment.json")).unwrap();
    let deployment: serde_json::Value = serde_json::from_slice(&deployment).unwrap();
    let targets: Vec<String> = serde_json::from_value(deployment["coordinator_addresses"].clone()).unwrap();
    let proxies = futures::future::join_all(targets.into_iter().map(start_proxy)).await;
    let (addresses, proxy_tasks): (Vec<_>, Vec<_>) = proxies.into_iter().unzip();
    let ((sql_address, _sql_port), (http_address, _http_port)) = (reserve_address(), reserve_address());
    let mut command = tokio::process::Command::new(get_binary_path());
    command.args(["node", "--role=frontend", "--name=isolated", "--threads=1", "--data-dir=isolated"]);
    command.args([
        "--deployment-id",
        deployment["deployment_id"].as_str().unwrap(),
        "--coordinators",
        &addresses.join(","),
    ]);
    command.args(["--sql-listen", &sql_address, "--http-listen", &http_address]);
    let _frontend =
        command.current_dir(cluster.get_directory()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let http = HttpClient::new(&http_address);
    http.wait_for_response("/readyz", 200, "").await;

    let status = expect_success(cluster.run_tool(&["status"]));
    let mut coordinator_lines = status.lines().filter(|line| line.contains("coordinator-"));
    proxy_tasks[coordinator_lines.position(|line| line.ends_with("coordinators")).unwrap()].abort();
    wait_until_rows(&cluster.connect(0).await, "SELECT status FROM tidemark.nodes WHERE name = 'isolated'", &["down"])
        .await;

    // Each attempt to connect gets a new read timestamp from the other coordinators, and then waits for its catalog.
    let mut attempts = JoinSet::new();
    for _ in 0..4 {
        let url = format!("postgres://postgres@{sql_address}/postgres");
        attempts.spawn(async move { tokio_postgres::connect(&url, tokio_postgres::NoTls).await.is_ok() });
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert_eq!(http.fetch_path("/readyz").await.0, 503);
    }
}
