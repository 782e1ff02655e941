//! A password of a release that did not store `PASSWORD NULL` admits nobody until it is confirmed or set again.

use crate::common::{TestCluster, query_rows};
use crate::disk_format::format_1::{TOPOLOGY, connect_as, extract_archive_directory};
use crate::disk_format::{format_2, format_2_extended};

/// Returns whether the roles `dashboard` and `feed` can log in with their stored password.
async fn try_logins(cluster: &TestCluster) -> [bool; 2] {
    [connect_as(cluster, "dashboard", "fixture").await.is_ok(), connect_as(cluster, "feed", "fixture").await.is_ok()]
}

async fn check_confirmation(mut cluster: TestCluster) {
    assert_eq!(try_logins(&cluster).await, [false, false]);
    assert!(connect_as(&cluster, "feed", "").await.is_err());
    assert!(!cluster.run_tool(&["confirm-passwords", "feed", "unknown"]).status.success());
    let output = cluster.run_tool(&["confirm-passwords", "dashboard"]);
    let stdout = String::from_utf8_lossy(&output.stdout);
    // Only the fixture of a32ec70 has the readers.
    let lines = Vec::from_iter(stdout.lines().filter(|line| !line.ends_with("_reader")));
    assert_eq!(lines, ["confirmed: dashboard", "suspended: feed"], "{output:?}");
    cluster.crash_and_restart();
    assert_eq!(try_logins(&cluster).await, [true, false]);
    query_rows(&cluster.connect(0).await, "ALTER ROLE feed PASSWORD 'fixture'").await;
    assert_eq!(try_logins(&cluster).await, [true, true]);
}

async fn check_upgrade(archive: &str) {
    check_confirmation(TestCluster::start_in(extract_archive_directory(archive, "data"), &TOPOLOGY)).await;
}

async fn check_restore(archive: &str) {
    let (cluster, directory) = (TestCluster::start(&TOPOLOGY), extract_archive_directory(archive, "backup"));
    let output = cluster.run_tool(&["restore", directory.path().to_str().unwrap()]);
    assert!(output.status.success(), "{output:?}");
    check_confirmation(cluster).await;
}

#[tokio::test]
async fn an_upgrade_suspends_passwords_once() {
    check_upgrade(format_2::ARCHIVE).await;
}

#[tokio::test]
async fn a_restore_suspends_passwords_once() {
    check_restore(format_2::ARCHIVE).await;
}

#[tokio::test]
async fn passwords_that_the_last_release_can_have_restored_are_suspended() {
    check_upgrade(format_2_extended::ARCHIVE).await;
    check_restore(format_2_extended::ARCHIVE).await;
}
