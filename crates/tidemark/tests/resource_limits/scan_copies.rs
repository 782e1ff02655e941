//! The rows that a scan copies to sort or to correct them stay within the worker's memory.

use futures::future::join_all;

use crate::common::{query_integer, query_rows, wait_until};
use crate::resource_limits::{assert_peak_within_cap, insert_documents, start_with_ingest_limit, try_statement};

const LIMIT_MIB: u64 = 192;

#[tokio::test]
async fn ordered_and_old_reads_without_an_index_copy_a_bounded_part_of_their_table() {
    let cluster = start_with_ingest_limit(LIMIT_MIB, &["--set=coordinator.default-history=1h"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text)").await;
    insert_documents(&client, "documents", 600).await;
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    let read_last_ids = async |suffix: &str| {
        let sql = format!("SELECT id FROM documents ORDER BY id DESC LIMIT 3 {suffix}");
        assert_eq!(query_rows(&cluster.connect(0).await, &sql).await, ["600", "599", "598"]);
    };
    join_all((0..8).map(|_| read_last_ids(""))).await;
    query_rows(&client, "DELETE FROM documents WHERE id = 599").await;
    let suffix = format!("AS OF {timestamp}");
    join_all((0..8).map(|_| read_last_ids(&suffix))).await;
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
}

#[tokio::test]
async fn reads_that_undo_a_bulk_update_wait_or_fail_within_the_limit() {
    let cluster = start_with_ingest_limit(LIMIT_MIB, &["--set=coordinator.default-history=1h"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text)").await;
    insert_documents(&client, "documents", 160).await;
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    for remainder in 0..4 {
        query_rows(&client, &format!("UPDATE documents SET body = body || 'x' WHERE id % 4 = {remainder}")).await;
    }
    let sql = format!("SELECT sum(length(body)) FROM documents AS OF {timestamp}");
    // Only then do the reads copy the changes.
    wait_until(async || {
        let now = query_integer(&client, "SELECT mz_now()").await;
        (now > timestamp + 3000).then_some(()).ok_or("the indexes may still have the old rows".into())
    })
    .await;
    join_all((0..8).map(async |_| try_statement(&cluster.connect(0).await, &sql).await)).await;
    assert_eq!(query_integer(&client, &sql).await, 160 * 100_000);
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
}

#[tokio::test]
async fn an_ordered_read_of_deleted_rows_needs_no_pause_with_its_copies() {
    let cluster = start_with_ingest_limit(512, &["--set=coordinator.default-history=1s"]);
    let client = cluster.connect(0).await;
    let table =
        "CREATE TABLE documents (id int PRIMARY KEY, body text, dock int DEFAULT 0) PARTITION BY HASH (id) PARTITIONS 1
        WITH (RETAIN HISTORY FOR '1h'); CREATE INDEX ON documents (dock, id)";
    query_rows(&client, table).await;
    // They exceed the quarter of the limit that paused scans may keep.
    insert_documents(&client, "documents", 1500).await;
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    for remainder in 0..15 {
        query_rows(&client, &format!("DELETE FROM documents WHERE id % 15 = {remainder}")).await;
    }
    // Only then do the reads copy the changes.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    let sql = format!("SELECT id FROM documents ORDER BY dock, id AS OF {timestamp}");
    assert!(query_rows(&client, &sql).await == Vec::from_iter((1..=1500).map(|id| id.to_string())));
    assert_peak_within_cap(&cluster, "ingest-0", 512);
}

#[tokio::test]
async fn a_retained_view_is_replayed_from_before_a_rewrite_that_exceeds_the_memory() {
    let cluster = start_with_ingest_limit(LIMIT_MIB, &["--set=coordinator.default-history=1s"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text, cost int DEFAULT 0)").await;
    insert_documents(&client, "documents", 600).await;
    let view = "CREATE MATERIALIZED VIEW total WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*), sum(id), sum(cost) AS cost FROM documents";
    query_rows(&client, view).await;
    assert_eq!(query_rows(&client, "TABLE total").await, ["600|180300|0"]);
    let worker = cluster.get_node("compute-0");
    worker.send_signal(libc::SIGSTOP);
    let mut timestamps = Vec::new();
    for index in 0..20 {
        let sql = format!("UPDATE documents SET cost = 1 WHERE id BETWEEN {} AND {}", 30 * index + 1, 30 * index + 30);
        wait_until(async || try_statement(&client, &sql).await.then_some(()).ok_or(format!("{sql} is refused"))).await;
        timestamps.push(query_integer(&client, "SELECT mz_now()").await);
    }
    // The rebuild then starts after the updates.
    tokio::time::sleep(std::time::Duration::from_secs(6)).await;
    worker.send_signal(libc::SIGKILL);
    query_rows(&client, "SET statement_timeout = '60s'").await;
    for index in [0, 10] {
        let rows = query_rows(&client, &format!("TABLE total AS OF {}", timestamps[index])).await;
        assert_eq!(rows, [format!("600|180300|{}", 30 * (index + 1))]);
    }
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
}

#[tokio::test]
async fn a_backup_of_a_table_that_fills_half_of_its_worker_stays_within_the_limit() {
    let cluster = start_with_ingest_limit(LIMIT_MIB, &[]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text)").await;
    insert_documents(&client, "documents", 900).await;
    let restored = crate::common::TestCluster::start_small();
    let backup_directory = tempfile::tempdir().unwrap();
    let path = backup_directory.path().to_str().unwrap();
    for output in
        [cluster.run_tool(&["backup", path, "--max-read-bytes=8000000"]), restored.run_tool(&["restore", path])]
    {
        assert!(output.status.success(), "{output:?}");
    }
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
    let sql = "SELECT count(*) FROM documents WHERE body = repeat(md5(id::text), 3125)";
    assert_eq!(query_integer(&restored.connect(0).await, sql).await, 900);
}

/// Without memory for an ordered index, each read of a key range scans the whole partition.
#[tokio::test]
async fn a_backup_scans_a_large_partition_once() {
    let (cluster, restored) = (start_with_ingest_limit(LIMIT_MIB, &[]), crate::common::TestCluster::start_small());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1")
        .await;
    query_rows(&client, "INSERT INTO documents SELECT id, repeat(md5(id::text), 20) FROM generate_series(1, 12000) id")
        .await;
    let backup_directory = tempfile::tempdir().unwrap();
    let (path, worker) = (backup_directory.path().to_str().unwrap(), cluster.get_node("ingest-0"));
    let earlier_count = worker.fetch_metric("tidemark_deferred_peeks_total").await;
    for output in
        [cluster.run_tool(&["backup", path, "--max-read-bytes=4000000"]), restored.run_tool(&["restore", path])]
    {
        assert!(output.status.success(), "{output:?}");
    }
    // Only the refused read of the whole partition is a peek, which can be sent again. Pages in key order took 11 more.
    let peek_count = worker.fetch_metric("tidemark_deferred_peeks_total").await - earlier_count;
    assert!(peek_count <= 4.0, "the backup sent {peek_count} peeks");
    let sql = "SELECT count(*) FROM documents WHERE body = repeat(md5(id::text), 20)";
    assert_eq!(query_integer(&restored.connect(0).await, sql).await, 12000);
}
