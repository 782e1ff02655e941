//! A file that cannot be read affects only its own replica.

use std::fs;

use crate::common::{query_rows, wait_until};
use crate::fencing::deployment::{Deployment, insert_and_check_items};
use crate::fencing::power_loss::find_file;

const SCHEMA: &str = "CREATE TABLE parts (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 2";

#[tokio::test]
async fn a_worker_serves_its_other_logs_until_a_segment_is_readable_again() {
    let mut deployment = Deployment::start(1, 1).await;
    let client = deployment.connect("frontend-0").await;
    query_rows(&client, SCHEMA).await;
    query_rows(&client, "INSERT INTO parts SELECT generate_series(1, 30)").await;
    deployment.kill_processes("ingest").await;
    let path = find_file(&deployment.get_path("ingest-0").join("logs/1"), "wal").unwrap();
    let moved_path = deployment.get_path("segment");
    fs::rename(&path, &moved_path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();

    deployment.start_nodes("ingest").await;
    deployment.wait_until_unready("ingest-0", "log 1 has a storage error").await;
    insert_and_check_items(&client, 21).await;
    fs::rename(moved_path, path).unwrap();
    deployment.wait_until_all_ready().await;
    assert_eq!(query_rows(&client, "SELECT count(*) FROM parts").await, ["30"]);
}

/// Commits 400 rows to `notes`, and truncates the first segment of `ingest-2` between their append and their cut. Returns
/// false, and truncates nothing, if a term ends during the append: the frontend cannot reach the next one without cuts.
async fn commit_and_damage_segment(deployment: &mut Deployment) -> bool {
    /// Exceeds the cache of a log.
    const WRITTEN_BYTES: u64 = 40_000_000;
    // The chunks of a staged transaction would wait for cuts.
    deployment.kill_processes("frontend-0").await;
    deployment.start_process("frontend-0", &[&format!("--write-buffer-bytes={}", 2 * WRITTEN_BYTES)]).await;
    let client = deployment.connect("frontend-0").await;
    query_rows(&client, "CREATE TABLE notes (body text)").await;
    let earlier_term_count = deployment.count_log_lines("ingest", "stopped leading");
    insert_and_check_items(&client, 21).await;
    let insert =
        format!("INSERT INTO notes SELECT repeat('x', {}) || i FROM generate_series(1, 400) i", WRITTEN_BYTES / 400);
    query_rows(&client, &format!("BEGIN; {insert}")).await;
    let directory = deployment.get_path("ingest-2").join("logs/0");
    let first_segment = find_file(&directory, "wal").unwrap();

    // Without cuts, the entries are written but not applied.
    deployment.send_signal("coordinator", libc::SIGSTOP);
    let damage_segment = async {
        let is_written = wait_until(async || {
            let lengths = directory.read_dir().unwrap().filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()));
            let has_term_ended = deployment.count_log_lines("ingest", "stopped leading") > earlier_term_count;
            let is_done = has_term_ended || lengths.sum::<u64>() >= WRITTEN_BYTES;
            is_done.then_some(!has_term_ended).ok_or("the entries are not written".into())
        })
        .await;
        if is_written {
            fs::File::options().write(true).open(first_segment).unwrap().set_len(1 << 20).unwrap();
        }
        deployment.send_signal("coordinator", libc::SIGCONT);
        is_written
    };
    tokio::join!(query_rows(&client, "COMMIT"), damage_segment).1
}

#[tokio::test]
async fn a_replica_that_cannot_read_an_entry_to_apply_recovers_from_its_peers() {
    const MAX_ATTEMPT_COUNT: usize = 8;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let mut deployment = Deployment::start(1, 3).await;
        let is_damaged = commit_and_damage_segment(&mut deployment).await;
        let client = deployment.connect("frontend-0").await;
        if is_damaged {
            deployment.wait_for_log_line("ingest-2", "recovering the rest from peers").await;
            deployment.wait_until_all_ready().await;
            for name in ["ingest-0", "ingest-1"] {
                deployment.kill_processes(name).await;
            }
        }
        assert_eq!(query_rows(&client, "SELECT count(*) FROM notes").await, ["400"]);
        if is_damaged {
            return;
        }
    }
    panic!("the log's leader changed during each of {MAX_ATTEMPT_COUNT} commits");
}

#[tokio::test]
async fn a_replica_that_stays_closed_blocks_no_restart_and_is_replaced() {
    let mut deployment = Deployment::start(1, 3).await;
    let client = deployment.connect("frontend-0").await;
    query_rows(&client, "ALTER TABLE items SET (RETAIN HISTORY FOR '1h')").await;
    deployment.kill_processes("ingest-1").await;
    let directory = deployment.get_path("ingest-1").join("logs/0");
    fs::remove_file(directory.join("lock")).unwrap();
    fs::create_dir(directory.join("lock")).unwrap();
    deployment.start_nodes("ingest-1").await;
    deployment.wait_until_unready("ingest-1", "log 0 has a storage error").await;

    deployment.kill_processes("ingest-2").await;
    deployment.start_nodes("ingest-2").await;
    insert_and_check_items(&client, 21).await;

    deployment.start_process("ingest-3", &[]).await;
    deployment.wait_for_log_line("ingest-1", "removed a log replica").await;
    deployment.wait_until_all_ready().await;
    deployment.kill_processes("ingest-0").await;
    insert_and_check_items(&client, 22).await;
}

/// Restarts `name` with a `logs` directory in which every operation fails, and returns its path.
async fn restart_with_failed_disk(deployment: &mut Deployment, name: &str) -> std::path::PathBuf {
    deployment.kill_processes(name).await;
    let directory = deployment.get_path(name).join("logs");
    fs::remove_dir_all(&directory).ok();
    std::os::unix::fs::symlink(&directory, &directory).unwrap();
    deployment.start_process(name, &[]).await;
    deployment.wait_until_unready(name, "log 0 has a storage error").await;
    directory
}

#[tokio::test]
async fn spare_workers_with_failed_disks_are_unready_and_get_no_new_logs() {
    let mut deployment = Deployment::start(1, 3).await;
    let client = deployment.connect("frontend-0").await;
    let mut directories = Vec::new();
    for name in ["ingest-3", "ingest-4"] {
        deployment.start_process(name, &[]).await;
        deployment.wait_until_ready(name).await;
        directories.push(restart_with_failed_disk(&mut deployment, name).await);
    }
    insert_and_check_items(&client, 21).await;
    query_rows(&client, SCHEMA).await;
    query_rows(&client, "INSERT INTO parts SELECT generate_series(1, 30)").await;
    assert_eq!(query_rows(&client, "SELECT count(*) FROM parts").await, ["30"]);
    for directory in directories {
        fs::remove_file(directory).unwrap();
    }
    deployment.wait_until_all_ready().await;
}

#[tokio::test]
async fn the_peers_of_a_closed_replica_start_an_archive() {
    let mut deployment = Deployment::start(1, 3).await;
    deployment.kill_processes("coordinator-0").await;
    deployment.start_process("coordinator-0", &["--default-history=1s", "--resume-history=1s"]).await;
    let client = deployment.connect("frontend-0").await;
    let timestamp = query_rows(&client, "SELECT mz_now() FROM items LIMIT 1").await.remove(0);
    restart_with_failed_disk(&mut deployment, "ingest-1").await;
    // The archive must start after the table's creation, because only skipping a time needs the other replicas.
    let (old_read, mut row_count) = (format!("SELECT count(*) FROM items AS OF {timestamp}"), 20);
    wait_until(async || {
        row_count += 1;
        insert_and_check_items(&client, row_count).await;
        client.simple_query(&old_read).await.err().ok_or(format!("{timestamp} is not compacted"))
    })
    .await;
    query_rows(&client, "ALTER TABLE items SET (RETAIN HISTORY FOR '1h')").await;
    wait_until(async || {
        let copy_count = query_rows(&client, "SELECT 1 FROM tidemark.archives").await.len();
        (copy_count >= 2).then_some(()).ok_or(format!("{copy_count} archive copies"))
    })
    .await;
    deployment.kill_processes("ingest-2").await;
    deployment.start_nodes("ingest-2").await;
    deployment.wait_until_ready("ingest-2").await;
}
