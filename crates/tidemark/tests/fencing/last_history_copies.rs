//! A worker that is down stays in its log, and the others stay unready, while it may have the last copy of a retained time.

use tokio_postgres::Client;

use crate::common::directories::wait_for_size;
use crate::common::{evict_catalog_history, query_integer, query_rows, wait_until_rows};
use crate::fencing::deployment::Deployment;

const COPYING_REASON: &str = "copying history";

async fn wait_until_archived(client: &Client, timestamp: i64, copy_count: usize) {
    let sql = format!("SELECT count(*) >= {copy_count} FROM tidemark.archives WHERE upper > {timestamp}");
    wait_until_rows(client, &sql, &["t"]).await;
}

async fn wait_until_up(client: &Client, name: &str) {
    wait_until_rows(client, &format!("SELECT status FROM tidemark.nodes WHERE name = '{name}'"), &["up"]).await;
}

/// Starts three ingest workers with short holds, and archives `pages`, which has `page_count` rows of 100 kB.
async fn start_with_archive(page_count: usize) -> (Deployment, Client) {
    let mut deployment = Deployment::start(1, 3).await;
    deployment.kill_processes("coordinator-0").await;
    deployment.start_process("coordinator-0", &["--default-history=1s", "--resume-history=1s"]).await;
    deployment.wait_until_all_ready().await;
    let client = deployment.connect("frontend-0").await;
    let view = format!(
        "CREATE MATERIALIZED VIEW pages WITH (RETAIN HISTORY FOR '1h') AS
         SELECT page, total, repeat('x', 100000) || total AS body
         FROM (SELECT count(*) AS total FROM items) totals, generate_series(1, {page_count}) page"
    );
    query_rows(&client, &view).await;
    wait_until_archived(&client, 0, 3).await;
    (deployment, client)
}

/// Inserts `row_count` items while `ingest-2` archives nothing. Returns a time at which there were 21, and which only the
/// archives of the other two workers have.
async fn write_unshared_history(deployment: &mut Deployment, client: &Client, row_count: i64) -> i64 {
    query_rows(client, "INSERT INTO items VALUES (21)").await;
    let timestamp = query_integer(client, "SHOW last_commit_timestamp").await;
    for id in 22..=20 + row_count {
        query_rows(client, &format!("INSERT INTO items VALUES ({id})")).await;
    }
    let last_timestamp = query_integer(client, "SHOW last_commit_timestamp").await;
    wait_until_archived(client, last_timestamp + 2000, 2).await;
    let sql = format!("SELECT since > {last_timestamp} FROM tidemark.frontiers WHERE name = 'items'");
    wait_until_rows(client, &sql, &["t"]).await;
    deployment.kill_processes("compute-0").await;
    deployment.start_nodes("compute-0").await;
    query_rows(client, "SELECT count(*) FROM pages").await;
    timestamp
}

/// Makes `workers` take a checkpoint and delete their segments. A restarted worker otherwise replays its log, from which
/// the view can compute earlier times again.
async fn truncate_log(deployment: &Deployment, client: &Client, workers: &[&str]) {
    query_rows(client, "CREATE TABLE padding (id int PRIMARY KEY, body text)").await;
    query_rows(client, "INSERT INTO padding SELECT id, repeat('x', 10000) FROM generate_series(1, 1000) id").await;
    for name in workers {
        wait_for_size(&deployment.get_path(name), 10_000_000..u64::MAX).await;
    }
    query_rows(client, "DROP TABLE padding").await;
    for name in workers {
        wait_for_size(&deployment.get_path(name), 0..2_000_000).await;
    }
}

/// Checks that a drain of the dead `ingest-1` waits, and that `timestamp` is readable once that worker has returned.
async fn assert_drain_waits(deployment: &mut Deployment, client: &Client, timestamp: i64) {
    let output = deployment.run_tool("frontend-0", &["drain", "ingest-1", "--timeout=10s"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("--discard-history"), "{output:?}");
    deployment.start_nodes("ingest-1").await;
    let output = deployment.run_tool("frontend-0", &["drain", "ingest-1", "--timeout=100s"]).await;
    assert!(output.status.success(), "{output:?}");
    assert_eq!(query_integer(client, &format!("SELECT max(total) FROM pages AS OF {timestamp}")).await, 21);
}

#[tokio::test]
async fn an_empty_disk_and_a_stale_one_do_not_prove_a_time_gone() {
    let (mut deployment, client) = start_with_archive(1).await;
    deployment.kill_processes("ingest-2").await;
    let timestamp = write_unshared_history(&mut deployment, &client, 2).await;
    truncate_log(&deployment, &client, &["ingest-0", "ingest-1"]).await;
    deployment.kill_processes("ingest").await;
    std::fs::remove_dir_all(deployment.get_path("ingest-0/history")).unwrap();
    for name in ["ingest-0", "ingest-2", "ingest-3"] {
        deployment.start_process(name, &[]).await;
    }
    wait_until_up(&client, "ingest-3").await;
    assert_drain_waits(&mut deployment, &client, timestamp).await;
}

#[tokio::test]
async fn a_drain_of_two_dead_workers_keeps_the_times_that_only_they_have() {
    const FULL_DISK: [&str; 1] = ["--history-quota-bytes=1"];
    let (mut deployment, client) = start_with_archive(1).await;
    deployment.kill_processes("ingest-2").await;
    deployment.start_process("ingest-2", &FULL_DISK).await;
    let timestamp = write_unshared_history(&mut deployment, &client, 2).await;
    truncate_log(&deployment, &client, &["ingest-0", "ingest-1", "ingest-2"]).await;
    for (dead_worker, successor) in [("ingest-0", "ingest-3"), ("ingest-1", "ingest-4")] {
        deployment.start_process(successor, &FULL_DISK).await;
        wait_until_up(&client, successor).await;
        deployment.kill_processes(dead_worker).await;
        deployment.run_tool("frontend-0", &["drain", dead_worker, "--timeout=1ms"]).await;
        deployment.wait_until_unready(successor, COPYING_REASON).await;
    }
    for name in ["ingest-2", "ingest-3", "ingest-4"] {
        deployment.kill_processes(name).await;
        deployment.start_process(name, &[]).await;
    }
    assert_drain_waits(&mut deployment, &client, timestamp).await;
}

#[tokio::test]
async fn a_paused_worker_is_ready_only_with_the_history_that_it_has_missed() {
    let (mut deployment, client) = start_with_archive(10).await;
    deployment.wait_until_all_ready().await;
    deployment.send_signal("ingest-2", libc::SIGSTOP);
    write_unshared_history(&mut deployment, &client, 30).await;
    deployment.send_signal("ingest-2", libc::SIGCONT);
    wait_until_up(&client, "ingest-2").await;
    deployment.wait_until_ready("ingest-2").await;
    let files = std::fs::read_dir(deployment.get_path("ingest-2/history")).unwrap();
    let byte_count: u64 = files.filter_map(|file| file.ok()?.metadata().ok()).map(|file| file.len()).sum();
    assert!(byte_count >= 60_000_000, "ingest-2 is ready with {byte_count} bytes of history");
}

#[tokio::test]
async fn a_stopped_view_does_not_delay_the_replacement_of_a_dead_worker() {
    let (mut deployment, client) = start_with_archive(1).await;
    deployment.kill_processes("compute-0").await;
    query_rows(&client, "INSERT INTO items VALUES (21)").await;
    let timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
    deployment.kill_processes("ingest").await;
    for name in ["ingest-0", "ingest-2", "ingest-3"] {
        deployment.start_process(name, &[]).await;
    }
    wait_until_up(&client, "ingest-3").await;
    let output = deployment.run_tool("frontend-0", &["drain", "ingest-1", "--timeout=60s"]).await;
    assert!(output.status.success(), "{output:?}");
    deployment.wait_until_all_ready().await;
    deployment.start_nodes("compute-0").await;
    wait_until_archived(&client, timestamp, 3).await;
    assert_eq!(query_integer(&client, &format!("SELECT total FROM pages AS OF {timestamp}")).await, 21);
    assert_eq!(query_rows(&client, "SELECT sum(gap_count) FROM tidemark.archives").await, ["0"]);
}

/// Restores a view into three ingest workers. Returns a time before the backup at which it counted 20 rows.
async fn start_with_restored_archive() -> (Deployment, Client, i64) {
    let original = Deployment::start(1, 1).await;
    let client = original.connect("frontend-0").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW totals WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM items")
        .await;
    let timestamp = query_integer(&client, "SELECT mz_now() FROM totals").await;
    query_rows(&client, "INSERT INTO items VALUES (21)").await;
    let backup_path = original.get_path("backup").display().to_string();
    assert!(original.run_tool("frontend-0", &["backup", &backup_path]).await.status.success());
    let mut deployment = Deployment::create(1, 3).await;
    deployment.start_process("coordinator-0", &["--initialize"]).await;
    for role in ["ingest", "compute", "frontend"] {
        deployment.start_nodes(role).await;
    }
    deployment.wait_until_all_ready().await;
    let output = deployment.run_tool("frontend-0", &["restore", &backup_path]).await;
    assert!(output.status.success(), "{output:?}");
    deployment.wait_until_all_ready().await;
    let client = deployment.connect("frontend-0").await;
    (deployment, client, timestamp)
}

#[tokio::test]
async fn a_worker_that_is_down_keeps_the_last_copy_of_restored_times_also_after_an_eviction() {
    let (mut deployment, client, timestamp) = start_with_restored_archive().await;
    deployment.kill_processes("ingest").await;
    for name in ["ingest-0", "ingest-2"] {
        std::fs::remove_dir_all(deployment.get_path(&format!("{name}/history"))).unwrap();
        deployment.start_process(name, &[]).await;
    }
    wait_until_rows(&client, "SELECT gap_count FROM tidemark.archives WHERE node = 'ingest-0' AND upper > 0", &["1"])
        .await;
    evict_catalog_history(&client).await;
    deployment.start_process("ingest-3", &[]).await;
    wait_until_up(&client, "ingest-3").await;
    let output = deployment.run_tool("frontend-0", &["drain", "ingest-1", "--timeout=8s"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("still holds"), "{output:?}");
    deployment.start_nodes("ingest-1").await;
    let output = deployment.run_tool("frontend-0", &["drain", "ingest-1", "--timeout=100s"]).await;
    assert!(output.status.success(), "{output:?}");
    assert_eq!(query_integer(&client, &format!("TABLE public.totals AS OF {timestamp}")).await, 20);
}
