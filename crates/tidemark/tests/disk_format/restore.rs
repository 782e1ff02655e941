//! Restores that are disturbed, or whose target has been used.

use std::path::Path;

use tokio::process::{Child, Command};

use crate::common::{TestCluster, get_binary_path, query_error, query_rows, wait_until, wait_until_rows};
use crate::disk_format::format_1::{check_deployment, connect_as, extract_directory};

fn spawn_restore(cluster: &TestCluster, backup_directory: &Path) -> Child {
    let mut command = Command::new(get_binary_path());
    command.arg("restore").arg(backup_directory).arg("--data-dir").arg(cluster.get_directory());
    command.stdout(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

fn start_with_two_ingest_workers() -> TestCluster {
    TestCluster::start(&[
        "--coordinators=1",
        "--frontends=1",
        "--ingest-workers=2",
        "--clusters=1",
        "--workers-per-cluster=1",
    ])
}

/// Pauses one of two ingest workers, and returns a restore that has created the tables and cannot load their rows.
async fn start_blocked_restore(cluster: &TestCluster, backup_directory: &Path) -> Child {
    // DDL needs the two other witnesses.
    wait_until(async || {
        let text = String::from_utf8(cluster.run_tool(&["status"]).stdout).unwrap();
        let is_settled =
            text.lines().any(|line| line.starts_with("Witnesses") && line.ends_with(", ingest-0, ingest-1"));
        is_settled.then_some(()).ok_or(text)
    })
    .await;
    cluster.get_node("ingest-0").send_signal(libc::SIGSTOP);
    let restore = spawn_restore(cluster, backup_directory);
    wait_until_rows(&cluster.connect(0).await, "SELECT count(*) FROM pg_tables WHERE tablename = 'scans'", &["1"])
        .await;
    restore
}

#[tokio::test]
async fn a_restore_succeeds_while_a_cluster_is_created() {
    let (cluster, backup) = (start_with_two_ingest_workers(), extract_directory("backup"));
    let mut restore = start_blocked_restore(&cluster, backup.path()).await;
    // The registration of a cluster's first worker has the same effect.
    query_rows(&cluster.connect(0).await, "CREATE CLUSTER late").await;
    cluster.get_node("ingest-0").send_signal(libc::SIGCONT);
    assert!(restore.wait().await.unwrap().success());
    check_deployment(&cluster).await;
}

#[tokio::test]
async fn an_interrupted_restore_serves_nothing_and_is_resumed() {
    let (mut cluster, backup) = (start_with_two_ingest_workers(), extract_directory("backup"));
    start_blocked_restore(&cluster, backup.path()).await.kill().await.unwrap();
    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    for sql in ["SELECT count(*) FROM scans", "INSERT INTO routes VALUES (9)", "DROP TABLE events", "CREATE ROLE other"]
    {
        assert_eq!(query_error(&client, sql).await.0, "55000", "{sql}");
    }
    let output = cluster.run_tool(&["backup", cluster.get_directory().join("partial").to_str().unwrap()]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("is incomplete"), "{output:?}");

    assert!(spawn_restore(&cluster, backup.path()).wait().await.unwrap().success());
    check_deployment(&cluster).await;
}

#[tokio::test]
async fn a_restore_into_an_emptied_deployment_keeps_object_identifiers() {
    let (mut cluster, backup) = (TestCluster::start_small(), extract_directory("backup"));
    let client = cluster.connect(0).await;
    // `dashboard` gets the object identifier that it has in the backup, and `old` the identifier of `typed`.
    for sql in [
        "CREATE SCHEMA a",
        "CREATE SCHEMA b",
        "CREATE USER dashboard",
        "CREATE TABLE a.old (id int PRIMARY KEY)",
        "INSERT INTO a.old VALUES (9)",
    ] {
        query_rows(&client, sql).await;
    }
    let old_session = connect_as(&cluster, "dashboard", "").await.unwrap();
    query_rows(&client, "DROP SCHEMA a, b CASCADE; DROP ROLE dashboard").await;

    assert!(spawn_restore(&cluster, backup.path()).wait().await.unwrap().success());
    assert_eq!(query_rows(&client, "SELECT 'typed'::regclass::oid").await, ["16388"]);
    assert_eq!(query_error(&old_session, "TABLE stops").await.0, "42501");
    cluster.crash_and_restart();
    check_deployment(&cluster).await;
}

#[tokio::test]
async fn a_paused_restore_writes_nothing_after_another_has_finished() {
    let (cluster, backup) = (start_with_two_ingest_workers(), extract_directory("backup"));
    let mut paused = start_blocked_restore(&cluster, backup.path()).await;
    let pid = paused.id().unwrap() as i32;
    // SAFETY: `kill` has no memory preconditions.
    let send_signal = |signal| unsafe { libc::kill(pid, signal) };
    send_signal(libc::SIGSTOP);
    cluster.get_node("ingest-0").send_signal(libc::SIGCONT);
    assert!(spawn_restore(&cluster, backup.path()).wait().await.unwrap().success());
    let client = cluster.connect(0).await;
    query_rows(&client, "DELETE FROM scans; DELETE FROM typed").await;

    send_signal(libc::SIGCONT);
    assert!(!paused.wait().await.unwrap().success());
    assert_eq!(query_rows(&client, "SELECT (SELECT count(*) FROM scans), (SELECT count(*) FROM typed)").await, ["0|0"]);
}
