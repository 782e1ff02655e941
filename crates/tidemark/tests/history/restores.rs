//! A restore keeps the history of its backup on a target with little space.

use crate::history::*;

/// Starts a deployment with a retained table of 4 MB, whose archive is one snapshot.
async fn start_with_archived_table(flags: &[&str]) -> (TestCluster, RecordedReads) {
    let (cluster, client) = start_cluster(1, flags).await;
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1").await;
    query_rows(&client, "INSERT INTO notes SELECT id, repeat('x', 1000) FROM generate_series(1, 4000) id").await;
    wait_until_compacted(&client, "notes", query_integer(&client, "SELECT mz_now()").await).await;
    query_rows(&client, "ALTER TABLE notes SET (RETAIN HISTORY FOR '1h')").await;
    wait_until_archived(&client, "notes", 0, 1).await;
    let mut reads = RecordedReads::new(&["SELECT count(*) FROM notes"]);
    reads.record_results(&client).await;
    (cluster, reads)
}

#[tokio::test]
async fn restored_history_is_kept_with_the_quota_of_its_source() {
    // Each restore adds a copy of the rows to the archive, so the quota is reached.
    let flags = ["--set=ingest.history-quota-bytes=9000000"];
    let (mut source, mut reads) = start_with_archived_table(&flags).await;
    for restore_count in 1..=2 {
        let (target, client) = start_cluster(1, &flags).await;
        crate::common::restore_backup(&source, &target);
        let is_expected = |byte_count| (8e6..f64::from(restore_count + 1) * 4e6 + 1e6).contains(&byte_count);
        wait_for_metric(&target, "ingest-0", "tidemark_history_file_bytes", is_expected).await;
        reads.record_results(&client).await;
        reads.assert_retained(&client).await;
        source = target;
        source.crash_and_restart();
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_restore_needs_space_on_only_a_majority_of_the_workers() {
    // SAFETY: ignoring a signal has no preconditions. The nodes inherit it, so a file size limit gives them errors.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let (source, reads) = start_with_archived_table(&[]).await;
    query_rows(&connect_client(&source).await, "DELETE FROM notes").await;
    let (target, client) = start_cluster(3, &[]).await;
    let limit = Some((3_000_000, rlimit::INFINITY));
    rlimit::prlimit(target.get_node("ingest-1").pid, rlimit::Resource::FSIZE, limit, None).unwrap();
    crate::common::restore_backup(&source, &target);
    reads.assert_retained(&client).await;
}
