//! Restored history is readable from the end of the restore for one retention, whenever that restore started.

use std::process::Output;

use crate::common::query_error;
use crate::history::*;

fn run_successful_tool(cluster: &TestCluster, arguments: &[&str]) -> Output {
    let output = cluster.run_tool(arguments);
    assert!(output.status.success(), "{output:?}");
    output
}

fn find_backup_file(backup_path: &str, is_match: impl Fn(&str) -> bool) -> PathBuf {
    let mut paths = std::fs::read_dir(backup_path).unwrap().map(|entry| entry.unwrap().path());
    paths.find(|path| is_match(path.file_name().unwrap().to_str().unwrap())).unwrap()
}

/// A restore that has created the table `notes`. A file of its rows is a pipe, which has served the verification and now
/// blocks the load.
struct BlockedRestore {
    process: tokio::process::Child,
    pipe_path: PathBuf,
    rows: Vec<u8>,
}

async fn start_blocked_restore(target: &TestCluster, client: &Client, backup_path: &str) -> BlockedRestore {
    let pipe_path = find_backup_file(backup_path, |name| name.ends_with(".rows"));
    let rows = std::fs::read(&pipe_path).unwrap();
    std::fs::remove_file(&pipe_path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    let mut command = tokio::process::Command::new(crate::common::get_binary_path());
    command.args(["restore", backup_path, "--data-dir"]).arg(target.get_directory());
    let process = command.kill_on_drop(true).spawn().unwrap();
    std::fs::write(&pipe_path, &rows).unwrap();
    wait_until_true(client, "SELECT count(*) = 1 FROM pg_class WHERE relname = 'notes'").await;
    BlockedRestore { process, pipe_path, rows }
}

async fn interrupt_restore(target: &TestCluster, client: &Client, backup_path: &str) {
    let mut restore = start_blocked_restore(target, client, backup_path).await;
    restore.process.kill().await.unwrap();
    std::fs::remove_file(&restore.pipe_path).unwrap();
    std::fs::write(&restore.pipe_path, &restore.rows).unwrap();
    assert_eq!(query_error(client, "TABLE notes").await.0, "55000");
}

async fn wait_for_running_time(client: &Client, duration_ms: i64) {
    let start = query_integer(client, "SELECT mz_now()").await;
    wait_until_true(client, &format!("SELECT mz_now() > {}", start + duration_ms)).await;
}

#[tokio::test]
async fn a_slow_restore_keeps_the_earlier_definitions() {
    let (source, client) = start_cluster(1, &[]).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, weight int) WITH (RETAIN HISTORY FOR '1h');
        CREATE VIEW heavy AS SELECT id FROM notes WHERE weight > 10;
        INSERT INTO notes VALUES (1, 5), (2, 15), (3, 25)";
    query_rows(&client, schema).await;
    let mut reads = RecordedReads::new(&["SELECT * FROM notes ORDER BY id", "SELECT * FROM heavy ORDER BY id"]);
    reads.record_results(&client).await;
    query_rows(&client, "ALTER TABLE notes ALTER weight TYPE bigint").await;
    query_rows(&client, "CREATE OR REPLACE VIEW heavy AS SELECT id FROM notes WHERE weight > 20").await;
    // The earlier definitions exceed the size from which they are evicted.
    for version in 0..3 {
        let text = "x".repeat(100_000);
        query_rows(&client, &format!("CREATE OR REPLACE VIEW padding AS SELECT '{version}{text}' AS text")).await;
    }
    let backup_path = source.get_directory().join("backup").display().to_string();
    run_successful_tool(&source, &["backup", &backup_path]);

    let (target, client) = start_cluster(1, &[]).await;
    interrupt_restore(&target, &client, &backup_path).await;
    wait_for_running_time(&client, 2000).await;
    run_successful_tool(&target, &["restore", &backup_path]);
    reads.assert_retained(&client).await;
}

#[tokio::test]
async fn restored_history_expires_one_retention_after_the_last_step() {
    let (source, client) = start_cluster(1, &[]).await;
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY) WITH (RETAIN HISTORY FOR '3s')").await;
    query_rows(&client, "INSERT INTO notes VALUES (1)").await;
    let backup_path = source.get_directory().join("backup").display().to_string();
    run_successful_tool(&source, &["backup", &backup_path]);

    let (target, client) = start_cluster(1, &[]).await;
    interrupt_restore(&target, &client, &backup_path).await;
    wait_for_running_time(&client, 4000).await;
    let resumed_at = query_integer(&client, "SELECT mz_now()").await;
    run_successful_tool(&target, &["restore", &backup_path]);
    let manifest = std::fs::read(format!("{backup_path}/manifest.json")).unwrap();
    let timestamp = &serde_json::from_slice::<serde_json::Value>(&manifest).unwrap()["timestamp"];
    let sql = format!("SELECT * FROM notes AS OF {timestamp}");
    wait_until(async || client.simple_query(&sql).await.err().ok_or("the time is readable".into())).await;
    let expired_at = query_integer(&client, "SELECT mz_now()").await;
    assert_eq!(query_error(&client, &sql).await.0, "72000");
    assert!(expired_at >= resumed_at + 3000, "the history expired {} ms after the resume", expired_at - resumed_at);
}

#[tokio::test]
async fn restored_history_is_readable_before_the_holds_name_its_relation() {
    let (source, client) = start_cluster(1, &[]).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY) WITH (RETAIN HISTORY FOR '1h');
        CREATE MATERIALIZED VIEW total WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM notes";
    query_rows(&client, schema).await;
    query_rows(&client, "INSERT INTO notes VALUES (1)").await;
    let mut reads = RecordedReads::new(&["SELECT * FROM notes", "SELECT * FROM total"]);
    reads.record_results(&client).await;

    // The leader sends no holds until each frontend has reported to it, or its lease has expired.
    let flags = ["--coordinators=1", "--frontends=2", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let settings =
        ["--set=coordinator.default-history=1s", "--set=coordinator.hold-lease=120s", "--restart-delay=100ms"];
    let target = TestCluster::start(&[&flags[..], &settings].concat());
    let client = connect_client(&target).await;
    wait_for_running_time(&client, 2000).await;
    target.get_node("frontend-1").send_signal(libc::SIGSTOP);
    let coordinator = target.get_node("coordinator-0");
    coordinator.send_signal(libc::SIGKILL);
    wait_until(async || (target.get_node("coordinator-0").pid != coordinator.pid).then_some(()).ok_or("down".into()))
        .await;
    wait_for_running_time(&client, 1).await;
    crate::common::restore_backup(&source, &target);
    reads.assert_retained(&client).await;
    target.get_node("frontend-1").send_signal(libc::SIGCONT);
}

#[tokio::test]
async fn a_restored_index_is_printed_with_the_present_names() {
    let (source, client) = start_cluster(1, &[]).await;
    query_rows(&client, "CREATE TABLE scans (id int, origin int); CREATE INDEX by_dock ON scans (origin)").await;
    query_rows(&client, "ALTER TABLE scans RENAME origin TO dock; ALTER TABLE scans RENAME TO loads").await;
    let (target, restored_client) = start_cluster(1, &[]).await;
    crate::common::restore_backup(&source, &target);
    for client in [client, restored_client] {
        let definition = query_rows(&client, "SHOW CREATE INDEX by_dock").await.concat();
        assert!(definition.ends_with("CREATE INDEX by_dock ON public.loads (dock)"), "{definition}");
    }
}

#[tokio::test]
async fn a_backup_reports_the_times_that_its_deployment_has_lost() {
    let (source, client) = start_cluster(1, &[]).await;
    let table = "CREATE TABLE notes (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 1";
    query_rows(&client, &format!("{table} WITH (RETAIN HISTORY FOR '1h')")).await;
    wait_until_archived(&client, "notes", 0, 1).await;
    let lost_timestamp = commit_statement(&client, "INSERT INTO notes VALUES (1)").await;
    query_rows(&client, "INSERT INTO notes VALUES (2)").await;
    let source_path = source.get_directory().join("backup").display().to_string();
    run_successful_tool(&source, &["backup", &source_path]);
    // A deployment can compute erased changes again from its logs. One that is restored without them cannot.
    let manifest_path = format!("{source_path}/manifest.json");
    let mut manifest: serde_json::Value = serde_json::from_slice(&std::fs::read(&manifest_path).unwrap()).unwrap();
    manifest["files"]
        .as_object_mut()
        .unwrap()
        .retain(|name, _| name.split('-').nth(2).is_none_or(|lower| lower == "0"));
    manifest.as_object_mut().unwrap().remove("checksum");
    std::fs::write(manifest_path, manifest.to_string()).unwrap();
    let (cluster, client) = start_cluster(1, &[]).await;
    run_successful_tool(&cluster, &["restore", &source_path]);
    assert_eq!(query_error(&client, &format!("SELECT * FROM notes AS OF {lost_timestamp}")).await.0, "72000");
    let mut reads = RecordedReads::new(&["SELECT * FROM notes ORDER BY id"]);
    reads.record_results(&client).await;
    query_rows(&client, "DELETE FROM notes").await;
    wait_until_true(&client, "SELECT gap_count = 1 FROM tidemark.archives").await;

    let [path, allowed_path] =
        ["failed", "allowed"].map(|name| cluster.get_directory().join(name).display().to_string());
    let failure = cluster.run_tool(&["backup", &path]);
    assert!(!failure.status.success(), "{failure:?}");
    let allowed = run_successful_tool(&cluster, &["backup", &allowed_path, "--allow-missing-history"]);
    let (target, target_client) = start_cluster(1, &[]).await;
    let warning = format!("through {}, which its deployment had lost", manifest["timestamp"]);
    for output in [failure, allowed, run_successful_tool(&target, &["restore", &path])] {
        assert!(String::from_utf8_lossy(&output.stderr).contains(&warning), "{output:?}");
    }
    reads.assert_retained(&target_client).await;
}

#[tokio::test]
async fn times_that_expired_under_a_shorter_retention_are_not_lost() {
    let (cluster, client) = start_cluster(1, &[]).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, body text);
        CREATE MATERIALIZED VIEW latest WITH (RETAIN HISTORY FOR '1s') AS SELECT max(body) FROM notes";
    let created_at = commit_statement(&client, schema).await;
    wait_until(async || {
        let body = "repeat(md5(random()::text), 200)";
        query_rows(&client, &format!("DELETE FROM notes; INSERT INTO notes VALUES (1, {body})")).await;
        let since = query_integer(&client, "SELECT coalesce(max(since), 0) FROM tidemark.archives").await;
        (since > created_at).then_some(()).ok_or(format!("the archive starts at {since}"))
    })
    .await;
    query_rows(&client, "ALTER MATERIALIZED VIEW latest SET (RETAIN HISTORY FOR '1h')").await;
    let path = cluster.get_directory().join("backup").display().to_string();
    wait_for_running_time(&client, 500).await;
    assert!(run_successful_tool(&cluster, &["backup", &path]).stderr.is_empty());
}

#[tokio::test]
async fn a_restore_uploads_again_what_its_workers_have_lost_meanwhile() {
    let (source, client) = start_cluster(1, &[]).await;
    let table = "CREATE TABLE notes (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 1";
    query_rows(&client, &format!("{table} WITH (RETAIN HISTORY FOR '1h')")).await;
    query_rows(&client, "INSERT INTO notes VALUES (1)").await;
    let mut reads = RecordedReads::new(&["SELECT * FROM notes"]);
    reads.record_results(&client).await;
    query_rows(&client, "DELETE FROM notes").await;
    let backup_path = source.get_directory().join("backup").display().to_string();
    run_successful_tool(&source, &["backup", &backup_path]);

    let (target, client) = start_cluster(1, &["--restart-delay=100ms"]).await;
    let mut restore = start_blocked_restore(&target, &client, &backup_path).await;
    // The upload of the snapshot is retried while its file is empty.
    let get_lower = |name: &str| name.split('-').nth(2).map(str::to_owned);
    let snapshot_path = find_backup_file(&backup_path, |name| get_lower(name).is_some_and(|lower| lower == "0"));
    let changes_path = find_backup_file(&backup_path, |name| get_lower(name).is_some_and(|lower| lower != "0"));
    let snapshot = std::fs::read(&snapshot_path).unwrap();
    std::fs::write(&snapshot_path, []).unwrap();
    std::fs::write(&restore.pipe_path, &restore.rows).unwrap();
    let get_file_lower = |path: &PathBuf| get_lower(path.file_name().unwrap().to_str().unwrap());
    wait_until(async || {
        let files = list_history_files(&target, "ingest-0");
        let is_uploaded = files.iter().any(|path| get_file_lower(path) == get_file_lower(&changes_path));
        is_uploaded.then_some(()).ok_or(format!("the worker has {files:?}"))
    })
    .await;
    backups::restart_without_directories(&target, "ingest-0", &["history"]).await;
    std::fs::write(&snapshot_path, snapshot).unwrap();
    assert!(restore.process.wait().await.unwrap().success());
    reads.assert_retained(&client).await;
}
