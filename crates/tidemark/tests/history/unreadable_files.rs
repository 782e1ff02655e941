//! A history file that the disk cannot read is replaced, unless it is the only copy.

use crate::history::backups::{assert_backup_waits, restart_without_directories};
use crate::history::*;

/// Returns a read that only the archives of `worker_count` workers can answer.
async fn archive_view(worker_count: usize) -> (TestCluster, Client, RecordedReads) {
    let (cluster, client) = start_cluster(worker_count, &["--restart-delay=100ms"]).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1);
        CREATE MATERIALIZED VIEW total WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM notes";
    query_rows(&client, schema).await;
    let mut reads = RecordedReads::new(&["SELECT * FROM total"]);
    let timestamp = reads.record_results(&client).await;
    wait_until_archived(&client, "total", timestamp, worker_count).await;
    wait_until_compacted(&client, "notes", timestamp).await;
    restart_without_directories(&cluster, "compute-0", &[]).await;
    (cluster, client, reads)
}

/// Restarts `ingest-0` with a link to a directory in place of its snapshot, whose reads fail. Returns that path.
async fn make_snapshot_unreadable(cluster: &TestCluster) -> PathBuf {
    let is_snapshot = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().split('-').nth(2) == Some("0");
    let path = list_history_files(cluster, "ingest-0").into_iter().filter(is_snapshot).min().unwrap();
    // The path must exist throughout, because a missing file is discarded at once.
    std::fs::hard_link(&path, path.with_extension("saved")).unwrap();
    std::os::unix::fs::symlink(".", path.with_extension("link")).unwrap();
    std::fs::rename(path.with_extension("link"), &path).unwrap();
    restart_without_directories(cluster, "ingest-0", &[]).await;
    path
}

fn pause_worker_and_repair_file(cluster: &TestCluster, path: &std::path::Path) {
    cluster.get_node("ingest-0").send_signal(libc::SIGSTOP);
    std::fs::rename(path.with_extension("saved"), path).unwrap();
}

#[tokio::test]
async fn an_unreadable_file_is_copied_from_a_peer() {
    let (cluster, client, reads) = archive_view(3).await;
    let path = make_snapshot_unreadable(&cluster).await;
    let prefix = path.to_str().unwrap().rsplit_once('-').unwrap().0;
    wait_until(async || {
        let paths = list_history_files(&cluster, "ingest-0");
        let is_replacement = |other: &PathBuf| *other != path && other.to_str().unwrap().starts_with(prefix);
        paths.iter().any(is_replacement).then_some(()).ok_or(format!("{paths:?}"))
    })
    .await;
    reads.assert_retained(&client).await;
}

#[tokio::test]
async fn the_only_copy_of_an_unreadable_file_stays() {
    let (cluster, client, reads) = archive_view(1).await;
    let path = make_snapshot_unreadable(&cluster).await;
    wait_until_archived(&client, "total", query_integer(&client, "SELECT mz_now()").await, 1).await;
    pause_worker_and_repair_file(&cluster, &path);
    cluster.get_node("ingest-0").send_signal(libc::SIGCONT);
    reads.assert_retained(&client).await;
}

#[tokio::test]
async fn voters_that_have_lost_their_files_prove_no_time_gone() {
    let (cluster, client, reads) = archive_view(3).await;
    let voters = ["ingest-1", "ingest-2"];
    voters.iter().for_each(|name| cluster.get_node(name).send_signal(libc::SIGSTOP));
    // They rejoin the log, but cannot copy the archive.
    let path = make_snapshot_unreadable(&cluster).await;
    for name in voters {
        restart_without_directories(&cluster, name, &["history"]).await;
    }
    wait_until(async || {
        let listing = String::from_utf8(cluster.run_tool(&["logs"]).stdout).unwrap();
        (listing.contains("leader") && listing.matches("follower").count() == 2).then_some(()).ok_or(listing)
    })
    .await;
    pause_worker_and_repair_file(&cluster, &path);
    wait_until_archived(&client, "total", query_integer(&client, "SELECT mz_now()").await, 2).await;
    assert_backup_waits(cluster, &client, "ingest-0", &reads).await;
}
