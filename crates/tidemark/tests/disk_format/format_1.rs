//! A data directory and a backup of format 1 must open whole.
//!
//! `fixtures/format-1/generate.py` wrote both with the last build of that format. They never change: if a test fails,
//! a stored type has changed incompatibly. `expected.tsv` has the name and the rows of each view. Edit a line of it
//! only when a view's answer is corrected on purpose.

use std::path::Path;
use std::process::{Command, Stdio};

use tokio_postgres::{Client, NoTls};

use crate::common::{TestCluster, get_binary_path, query_error, query_rows, wait_until};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1");
pub const TOPOLOGY: [&str; 5] =
    ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];

/// Extracts the archive's directory `name`, which is `data` or `backup`.
pub fn extract_directory(name: &str) -> tempfile::TempDir {
    extract_archive_directory("files.tar.gz", name)
}

pub fn extract_archive_directory(archive_name: &str, name: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("tar");
    command.arg("-xzf").arg(Path::new(FIXTURE_DIRECTORY).join(archive_name)).args(["--strip-components=1", name]);
    assert!(command.current_dir(directory.path()).status().unwrap().success());
    directory
}

pub async fn connect_as(cluster: &TestCluster, user: &str, password: &str) -> Result<Client, tokio_postgres::Error> {
    let url = cluster.get_url(0).replacen("postgres@", &format!("{user}:{password}@"), 1);
    let (client, connection) = tokio_postgres::connect(&url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn check_views(client: &Client, expected_file: &str) {
    let mut mismatches = Vec::new();
    for line in std::fs::read_to_string(Path::new(FIXTURE_DIRECTORY).join(expected_file)).unwrap().lines() {
        let (name, expected_rows) = line.split_once('\t').expect("every view has a row");
        let mut rows = query_rows(client, &format!("TABLE {name}")).await;
        rows.sort();
        let actual_rows = rows.join("\t").replace('\n', "\\n");
        if actual_rows != expected_rows {
            mismatches.push(format!("{name} returned {actual_rows:?}, expected {expected_rows:?}"));
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}

async fn check_tables(client: &Client) {
    // `check_views` has compared `plan_get` with the expected rows.
    assert_eq!(
        query_rows(client, "TABLE typed ORDER BY id").await,
        query_rows(client, "TABLE plan_get ORDER BY id").await
    );
    assert_eq!(query_rows(client, "SELECT id, length(memo) FROM billing.invoices").await, ["1|8000"]);
    assert_eq!(query_rows(client, "SELECT note, author FROM events").await, ["twice|postgres", "twice|postgres"]);
    // A lookup by key depends on the key encoding and on the partition hash.
    for id in 5..9 {
        let lookup = format!("SELECT weight FROM scans WHERE dock = 'dock {}' AND id = {id}", id % 4);
        assert_eq!(query_rows(client, &lookup).await, [id.to_string()]);
    }
    for (code, name) in [("ab", "short"), ("abcde", "full"), ("de", "padded"), ("fg   ", "logged")] {
        assert_eq!(query_rows(client, &format!("SELECT name FROM ports WHERE code = '{code}'")).await, [name]);
        assert_eq!(query_error(client, &format!("INSERT INTO ports VALUES ('{code}')")).await.0, "23505");
    }
    assert_eq!(query_rows(client, "SELECT id FROM scans WHERE weight = 17").await, ["17"]);
    assert_eq!(query_error(client, "TABLE scratch.dropped").await.0, "42P01");
}

async fn check_writes(client: &Client) {
    assert_eq!(query_error(client, "INSERT INTO typed (id, price) VALUES (3, 0)").await.0, "23514");
    assert_eq!(query_error(client, "INSERT INTO scans VALUES ('dock 0', 1000)").await.0, "23502");
    assert_eq!(query_rows(client, "INSERT INTO typed (id) VALUES (3) RETURNING a_text, a_bpchar").await, ["none|z   "]);
    assert_eq!(query_rows(client, "INSERT INTO routes (id) VALUES (5) RETURNING toll").await, ["7"]);
    query_rows(client, "INSERT INTO scans VALUES ('dock 0', 1000, 4)").await;
    assert_eq!(
        query_rows(client, "SELECT * FROM dock_load ORDER BY dock").await,
        ["DOCK 0|100|20200", "DOCK 1|99|19899", "DOCK 2|99|19998", "DOCK 3|99|20097"]
    );
}

async fn check_roles(cluster: &TestCluster) {
    assert!(cluster.run_tool(&["confirm-passwords", "--all"]).status.success());
    let dashboard = connect_as(cluster, "dashboard", "fixture").await.unwrap();
    assert_eq!(query_rows(&dashboard, "SELECT count(*) FROM stops, billing.invoices").await, ["4"]);
    assert_eq!(query_error(&dashboard, "TABLE events").await.0, "42501");
    let feed = connect_as(cluster, "feed", "fixture").await.unwrap();
    let insert = "INSERT INTO events (note) SELECT 'new' FROM stops WHERE id = 1 RETURNING author, created_at = now()";
    assert_eq!(query_rows(&feed, insert).await, ["feed|t"]);
    assert_eq!(query_error(&feed, "TABLE routes").await.0, "42501");
    assert_eq!(query_error(&feed, "TABLE billing.invoices").await.0, "42501");
    assert!(connect_as(cluster, "feed", "incorrect").await.is_err());
}

pub async fn check_deployment(cluster: &TestCluster) {
    check_objects(cluster, "expected.tsv").await;
}

/// Checks the objects of a fixture, whose views have the rows in `expected_file`.
pub async fn check_objects(cluster: &TestCluster, expected_file: &str) {
    let client = cluster.connect(0).await;
    check_views(&client, expected_file).await;
    check_tables(&client).await;
    check_writes(&client).await;
    check_roles(cluster).await;
}

#[tokio::test]
async fn a_data_directory_opens_whole() {
    let mut cluster = TestCluster::start_in(extract_directory("data"), &TOPOLOGY);
    check_deployment(&cluster).await;
    cluster.crash_and_restart();
    assert_eq!(query_rows(&cluster.connect(0).await, "SELECT sum(count) FROM dock_load").await, ["397"]);
}

#[tokio::test]
async fn a_backup_restores_whole() {
    let backup_directory = extract_directory("backup");
    let cluster = TestCluster::start(&TOPOLOGY);
    let output = cluster.run_tool(&["restore", backup_directory.path().to_str().unwrap()]);
    // It warns about each stored function or plan node that no longer loads.
    assert!(output.status.success() && output.stderr.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    check_deployment(&cluster).await;
}

#[tokio::test]
async fn a_data_directory_opens_whole_after_crashes_during_the_upgrade() {
    let directory = extract_directory("data");
    for replica in ["coordinator-0/coordinator", "ingest-0/logs/0", "ingest-0/logs/2"] {
        let mut command = tokio::process::Command::new(get_binary_path());
        command.args(["up", "--port=0", "--data-dir"]).arg(directory.path()).stdout(Stdio::null()).kill_on_drop(true);
        let mut supervisor = command.spawn().unwrap();
        let new_segment = directory.path().join(replica).join("000000000002.wal");
        wait_until(async || new_segment.metadata().map_err(|error| format!("{replica}: {error}"))).await;
        // The nodes then exit without any cleanup.
        supervisor.kill().await.unwrap();
    }
    std::fs::remove_file(directory.path().join("cluster.json")).ok();
    check_deployment(&TestCluster::start_in(directory, &TOPOLOGY)).await;
}
