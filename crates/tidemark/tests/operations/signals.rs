//! Stopping a frontend and a local cluster.

use std::process::Stdio;

use tokio::process::Command;

use crate::common::http::HttpClient;
use crate::common::{TIMEOUT, TestCluster, get_binary_path, query_rows};
use crate::operations::{SMALL_CLUSTER, wait_until};

#[tokio::test]
async fn a_frontend_lets_an_open_transaction_commit_after_sigterm() {
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..], &["--set=frontend.shutdown-timeout=10min"]].concat());
    let (writer, idle) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&writer, "CREATE TABLE t (a int PRIMARY KEY)").await;
    query_rows(&writer, "BEGIN; INSERT INTO t VALUES (1)").await;
    let frontend = cluster.get_node("frontend-0");
    frontend.send_signal(libc::SIGTERM);
    let http = HttpClient::new(&frontend.http_address);
    http.wait_for_response("/readyz", 503, "stopping").await;
    wait_until(async || idle.is_closed().then_some(()).ok_or("the idle session is open".into())).await;
    query_rows(&writer, "INSERT INTO t VALUES (2)").await;
    query_rows(&writer, "COMMIT").await;

    // The supervisor restarts the frontend once it has exited.
    http.wait_for_response("/readyz", 200, "ready").await;
    assert_ne!(cluster.get_node("frontend-0").pid, frontend.pid);
    assert_eq!(query_rows(&cluster.connect(0).await, "SELECT sum(a) FROM t").await, ["3"]);
}

#[tokio::test]
async fn a_signal_during_start_up_stops_every_node() {
    for signal in [libc::SIGINT, libc::SIGTERM] {
        let directory = tempfile::tempdir().unwrap();
        // The default log never gets its three replicas, so the start cannot finish.
        let mut command = Command::new(get_binary_path());
        command.args(["up", "--port=0", "--set=coordinator.log-replicas=3"]).args(SMALL_CLUSTER);
        command.arg("--data-dir").arg(directory.path()).stdout(Stdio::null()).kill_on_drop(true);
        let mut supervisor = command.spawn().unwrap();
        let node_directories =
            ["coordinator-0", "frontend-0", "ingest-0", "compute-0"].map(|name| directory.path().join(name));
        let have_started = || node_directories.iter().all(|path| path.join("deployment.json").exists());
        wait_until(async || have_started().then_some(()).ok_or("a node has not started".into())).await;

        // SAFETY: `kill` has no memory preconditions.
        unsafe { libc::kill(supervisor.id().unwrap() as i32, signal) };
        assert!(tokio::time::timeout(TIMEOUT, supervisor.wait()).await.unwrap().unwrap().success());
        assert!(!directory.path().join("cluster.json").exists());
        for path in node_directories {
            assert!(std::fs::File::open(&path).unwrap().try_lock().is_ok(), "a node still locks {path:?}");
        }
    }
}
