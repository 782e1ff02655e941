//! A backup has every retained time of its deployment, and needs only a majority of the workers for that.

use std::path::Path;
use std::time::Duration;

use crate::history::*;

/// Kills `name` and waits for its next process, which has neither logs nor history.
async fn replace_disk(cluster: &TestCluster, name: &str) {
    restart_without_directories(cluster, name, &["history", "logs"]).await;
}

pub async fn restart_without_directories(cluster: &TestCluster, name: &str, directories: &[&str]) {
    let node = cluster.get_node(name);
    node.send_signal(libc::SIGSTOP);
    for directory in directories {
        std::fs::rename(node.data_dir.join(directory), node.data_dir.join(format!("{directory}.lost"))).unwrap();
    }
    node.send_signal(libc::SIGKILL);
    wait_until(async || (cluster.get_node(name).pid != node.pid).then_some(()).ok_or("not restarted".into())).await;
}

pub async fn wait_for_status(client: &Client, node: &str, expected: &str) {
    wait_until_true(client, &format!("SELECT status = '{expected}' FROM tidemark.nodes WHERE name = '{node}'")).await;
}

async fn assert_restored(backup_directory: &Path, reads: &RecordedReads) {
    let (target, client) = start_cluster(1, &[]).await;
    let output = target.run_tool(&["restore", backup_directory.to_str().unwrap()]);
    assert!(output.status.success(), "{output:?}");
    reads.assert_retained(&client).await;
}

/// One worker with the view's archive is paused, and the other `replica_count - 1` have lost it.
async fn check_backup_during_outage(replica_count: usize) {
    let replicas = format!("--set=coordinator.log-replicas={replica_count}");
    let (cluster, client) = start_cluster(2 * replica_count, &[&replicas, "--restart-delay=100ms"]).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, version int) PARTITION BY HASH (id) PARTITIONS 1;
        CREATE MATERIALIZED VIEW latest WITH (RETAIN HISTORY FOR '1h') AS SELECT max(version) FROM notes";
    query_rows(&client, schema).await;
    let mut reads = RecordedReads::new(&["SELECT * FROM latest"]);
    for version in 0..3 {
        query_rows(&client, &format!("INSERT INTO notes VALUES ({version}, {version})")).await;
        reads.record_results(&client).await;
    }
    let last_timestamp = reads.record_results(&client).await;
    wait_until_archived(&client, "latest", last_timestamp, replica_count).await;
    wait_until_compacted(&client, "notes", last_timestamp).await;
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    query_rows(&client, "INSERT INTO notes VALUES (9, 9)").await;
    reads.record_results(&client).await;
    let archivers = query_rows(&client, "SELECT node FROM tidemark.archives").await;
    cluster.get_node(&archivers[0]).send_signal(libc::SIGSTOP);
    for name in &archivers[1..] {
        replace_disk(&cluster, name).await;
        wait_for_metric(&cluster, name, "tidemark_history_file_bytes", |byte_count| byte_count > 0.0).await;
    }
    assert_backup_waits(cluster, &client, &archivers[0], &reads).await;
}

/// Checks that a backup that starts while `paused_worker` is down has `reads`.
pub async fn assert_backup_waits(cluster: TestCluster, client: &Client, paused_worker: &str, reads: &RecordedReads) {
    wait_for_status(client, paused_worker, "down").await;
    let directory = tempfile::tempdir().unwrap();
    let mut command = tokio::process::Command::new(crate::common::get_binary_path());
    command.arg("backup").arg(directory.path()).arg("--data-dir").arg(cluster.get_directory());
    let mut backup = command.kill_on_drop(true).spawn().unwrap();
    // A backup that does not wait for the worker ends within this time.
    drop(tokio::time::timeout(Duration::from_secs(3), backup.wait()).await);
    cluster.get_node(paused_worker).send_signal(libc::SIGCONT);
    assert!(backup.wait().await.unwrap().success());
    drop(cluster);
    assert_restored(directory.path(), reads).await;
}

#[tokio::test]
async fn a_backup_waits_for_the_only_copy_of_an_archive() {
    check_backup_during_outage(1).await;
}

#[tokio::test]
async fn a_replaced_disk_proves_no_time_gone() {
    check_backup_during_outage(2).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_backup_needs_no_answer_from_a_replica_that_catches_up() {
    // SAFETY: ignoring a signal has no preconditions. The nodes inherit it, so a file size limit gives them errors.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let (cluster, client) = start_cluster(3, &["--restart-delay=100ms"]).await;
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY, body text)").await;
    query_rows(&client, "INSERT INTO notes VALUES (1, repeat('x', 500000))").await;
    wait_until_compacted(&client, "notes", query_integer(&client, "SELECT mz_now()").await).await;
    query_rows(&client, "ALTER TABLE notes SET (RETAIN HISTORY FOR '1h')").await;
    let mut reads = RecordedReads::new(&["SELECT count(*) FROM notes"]);
    wait_until_archived(&client, "notes", 0, 3).await;
    reads.record_results(&client).await;

    // The new process cannot start its catch-up before the limit, nor finish it afterwards.
    cluster.get_node("ingest-1").send_signal(libc::SIGSTOP);
    wait_for_status(&client, "ingest-1", "down").await;
    let coordinator = cluster.get_node("coordinator-0");
    coordinator.send_signal(libc::SIGSTOP);
    replace_disk(&cluster, "ingest-1").await;
    let limit = Some((100_000, rlimit::INFINITY));
    rlimit::prlimit(cluster.get_node("ingest-1").pid, rlimit::Resource::FSIZE, limit, None).unwrap();
    coordinator.send_signal(libc::SIGCONT);
    wait_for_status(&client, "ingest-1", "up").await;
    query_rows(&client, "INSERT INTO notes VALUES (2, '')").await;
    reads.record_results(&client).await;

    let directory = tempfile::tempdir().unwrap();
    let output = cluster.run_tool(&["backup", directory.path().to_str().unwrap()]);
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    drop(cluster);
    assert_restored(directory.path(), &reads).await;
}

/// Pauses all ingest workers but the last of three, and writes a backup.
async fn back_up_from_last_worker(cluster: TestCluster, client: &Client) -> tempfile::TempDir {
    for name in ["ingest-0", "ingest-1"] {
        cluster.get_node(name).send_signal(libc::SIGSTOP);
        wait_for_status(client, name, "down").await;
    }
    let directory = tempfile::tempdir().unwrap();
    let output = cluster.run_tool(&["backup", directory.path().to_str().unwrap()]);
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    directory
}

#[tokio::test]
async fn the_last_worker_suffices_for_a_history_that_an_alter_or_a_restore_has_started() {
    let (cluster, client) = start_cluster(3, &[]).await;
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY)").await;
    wait_until_compacted(&client, "notes", query_integer(&client, "SELECT mz_now()").await).await;
    query_rows(&client, "ALTER TABLE notes SET (RETAIN HISTORY FOR '2h')").await;
    let mut reads = RecordedReads::new(&["SELECT count(*) FROM notes"]);
    for id in 0..3 {
        reads.record_results(&client).await;
        query_rows(&client, &format!("INSERT INTO notes VALUES ({id})")).await;
    }
    wait_until_archived(&client, "notes", 0, 3).await;
    wait_until_applied(&cluster, &client).await;
    let first_backup = back_up_from_last_worker(cluster, &client).await;

    let (cluster, client) = start_cluster(3, &[]).await;
    let output = cluster.run_tool(&["restore", first_backup.path().to_str().unwrap()]);
    assert!(output.status.success(), "{output:?}");
    reads.record_results(&client).await;
    let created_at = query_integer(&client, "SELECT created_at FROM tidemark.objects WHERE name = 'notes'").await;
    wait_until_archived(&client, "notes", created_at, 3).await;
    wait_until_applied(&cluster, &client).await;
    assert_restored(back_up_from_last_worker(cluster, &client).await.path(), &reads).await;
}

/// Waits until `ingest-2` has applied all earlier writes, which it could not fetch without the others.
async fn wait_until_applied(cluster: &TestCluster, client: &Client) {
    let timestamp = query_integer(client, "SELECT mz_now()").await;
    wait_until(async || {
        let elapsed_ms = query_integer(client, "SELECT mz_now()").await - timestamp;
        let listing = String::from_utf8(cluster.run_tool(&["logs"]).stdout).unwrap();
        let line = listing.lines().find(|line| line.contains("ingest-2"));
        let lag_ms = line.and_then(|line| line.split_whitespace().nth(2)?.parse::<i64>().ok());
        lag_ms.is_some_and(|lag_ms| lag_ms < elapsed_ms).then_some(()).ok_or(listing)
    })
    .await;
}

#[tokio::test]
async fn a_gap_in_an_archive_that_began_during_an_outage_needs_no_third_worker() {
    let flags = ["--set=compute.view-memory-limit-bytes=2000000", "--set=compute.rebuild-lookback=100ms"];
    let (cluster, client) = start_cluster(3, &flags).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, body text);
        INSERT INTO notes SELECT id, rpad(id::text, 2000, 'x') FROM generate_series(1, 2000) id";
    query_rows(&client, schema).await;
    cluster.get_node("ingest-1").send_signal(libc::SIGSTOP);
    wait_for_status(&client, "ingest-1", "down").await;
    for name in ["ingest-0", "ingest-2"] {
        replacements::wait_until_ready(&cluster, name).await;
    }
    let query = "SELECT count(DISTINCT body) FROM notes";
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW bodies WITH (RETAIN HISTORY FOR '1h') AS {query}")).await;
    query_rows(&client, "DELETE FROM notes WHERE id > 3").await;
    wait_until_archived(&client, "bodies", 0, 2).await;
    let mut reads = RecordedReads::new(&["SELECT * FROM bodies"]);
    reads.record_results(&client).await;
    let directory = tempfile::tempdir().unwrap();
    let output = cluster.run_tool(&["backup", directory.path().to_str().unwrap()]);
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    drop(cluster);
    assert_restored(directory.path(), &reads).await;
}

#[tokio::test]
async fn a_backup_without_the_history_of_a_stopped_view_needs_a_flag_and_says_so() {
    let (cluster, client) = start_cluster(1, &[]).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW total WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM notes";
    query_rows(&client, schema).await;
    let mut reads = RecordedReads::new(&["SELECT * FROM total"]);
    wait_until_archived(&client, "total", reads.record_results(&client).await, 1).await;
    cluster.get_node("compute-0").send_signal(libc::SIGSTOP);
    wait_for_status(&client, "compute-0", "down").await;
    query_rows(&client, "INSERT INTO notes VALUES (1)").await;
    let [refused_path, path] =
        ["refused", "allowed"].map(|name| cluster.get_directory().join(name).display().to_string());
    let (refusal, backup) = std::thread::scope(|scope| {
        let refusal = scope.spawn(|| cluster.run_tool(&["backup", &refused_path]));
        let backup = cluster.run_tool(&["backup", &path, "--allow-missing-history"]);
        (refusal.join().unwrap(), backup)
    });
    let has_text = |bytes: &[u8], text: &str| String::from_utf8_lossy(bytes).contains(text);
    assert!(!refusal.status.success() && has_text(&refusal.stderr, "--allow-missing-history"), "{refusal:?}");
    assert!(!cluster.run_tool(&["restore", &refused_path, "--verify-only"]).status.success());

    let upper = query_integer(&client, "SELECT upper FROM tidemark.archives").await;
    let warning = format!("lacks the retained history of public.total from timestamp {upper} on");
    let (target, client) = start_cluster(1, &[]).await;
    for output in [backup, target.run_tool(&["restore", &path, "--verify-only"]), target.run_tool(&["restore", &path])]
    {
        assert!(
            output.status.success() && has_text(&output.stderr, &warning) && !has_text(&output.stdout, "intact"),
            "{output:?}"
        );
    }
    reads.assert_retained(&client).await;
    assert_eq!(query_integer(&client, "SELECT * FROM total").await, 1);
}
