//! Restarts of a local cluster and of its nodes after its executable or its flags have changed.

use std::path::Path;
use std::process::Stdio;

use tokio::process::{Child, Command};

use crate::common::{Node, TIMEOUT, get_binary_path};
use crate::operations::{expect_failure, wait_until};

fn build_up_command(executable: &Path, directory: &Path, cluster_count: usize) -> Command {
    let mut command = Command::new(executable);
    command.args(["up", "--port=0", "--coordinators=1", "--frontends=1", "--ingest-workers=1"]);
    command.args(["--workers-per-cluster=1", &format!("--clusters={cluster_count}"), "--data-dir"]).arg(directory);
    command.stdout(Stdio::null()).kill_on_drop(true);
    command
}

/// Waits until `cluster.json` lists a process of the node `name` other than `previous`.
async fn wait_for_node(name: &str, supervisor: &mut Child, directory: &Path, previous: Option<&Node>) -> Node {
    wait_until(async || {
        assert_eq!(supervisor.try_wait().unwrap(), None, "tidemark up exited");
        let manifest = std::fs::read(directory.join("cluster.json")).map_err(|error| error.to_string())?;
        let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
        let nodes: Vec<Node> = serde_json::from_value(manifest["nodes"].clone()).unwrap();
        let is_new = |node: &Node| node.name == name && previous.is_none_or(|previous| previous.pid != node.pid);
        nodes.into_iter().find(is_new).ok_or(format!("{name} has not restarted"))
    })
    .await
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_restarts_after_the_executable_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let [executable, data_directory] = ["tidemark", "data"].map(|name| directory.path().join(name));
    // A descriptor for writing in this process could be inherited by another test's child, and give ETXTBSY.
    assert!(Command::new("cp").arg(get_binary_path()).arg(&executable).status().await.unwrap().success());
    let mut supervisor = build_up_command(&executable, &data_directory, 1).spawn().unwrap();
    let worker = wait_for_node("compute-0", &mut supervisor, &data_directory, None).await;
    std::fs::remove_file(executable).unwrap();
    worker.send_signal(libc::SIGKILL);
    wait_for_node("compute-0", &mut supervisor, &data_directory, Some(&worker)).await;
}

#[tokio::test]
async fn a_restart_with_fewer_clusters_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let mut supervisor = build_up_command(&get_binary_path(), directory.path(), 3).spawn().unwrap();
    wait_for_node("compute-0", &mut supervisor, directory.path(), None).await;
    // SAFETY: `kill` has no memory preconditions.
    unsafe { libc::kill(supervisor.id().unwrap() as i32, libc::SIGTERM) };
    supervisor.wait().await.unwrap();
    let failed_start =
        build_up_command(&get_binary_path(), directory.path(), 4).arg("--set=compute.unknown=1").output();
    assert!(!failed_start.await.unwrap().status.success());
    let output = tokio::time::timeout(TIMEOUT, build_up_command(&get_binary_path(), directory.path(), 2).output());
    expect_failure(
        output.await.unwrap().unwrap(),
        "--clusters 2 would leave views without workers: this data directory has 3",
    );
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_first_statement_finds_the_default_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let library = crate::common::compile_preloaded_library("operations/late_publication.c", directory.path());
    let mut command = build_up_command(&get_binary_path(), directory.path(), 1);
    let mut supervisor = command.env("LD_PRELOAD", library).current_dir(&directory).spawn().unwrap();
    let frontend = wait_for_node("frontend-0", &mut supervisor, directory.path(), None).await;
    let url = format!("postgres://postgres@{}/postgres", frontend.sql_address.unwrap());
    let (client, connection) = tokio_postgres::connect(&url, tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute("CREATE MATERIALIZED VIEW one AS SELECT 1").await.unwrap();
}
