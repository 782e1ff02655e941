//! No committed cut takes an ingest worker above its cap, and no admitted write fails to fit.

use futures::SinkExt;
use tokio_postgres::Client;

use crate::common::{TestCluster, query_integer, query_rows, wait_until_rows};
use crate::resource_limits::{
    assert_peak_within_cap, build_flags, insert_documents, restart_node, start_with_ingest_limit, try_statement,
};

const LIMIT_MIB: u64 = 192;

#[tokio::test]
async fn a_deletion_of_the_largest_rows_keeps_its_history_and_fits_the_memory() {
    let cluster = start_with_ingest_limit(LIMIT_MIB, &[]);
    let client = cluster.connect(0).await;
    let statements = [
        "CREATE TABLE documents (id int PRIMARY KEY, body text) WITH (RETAIN HISTORY FOR '1h')",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(length(body)) FROM documents",
        // They make the average row small.
        "INSERT INTO documents SELECT -id, 'e' FROM generate_series(1, 50000) id",
    ];
    for sql in statements {
        query_rows(&client, sql).await;
    }
    insert_documents(&client, "documents", 900).await;
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    query_rows(&client, "DELETE FROM documents WHERE id > 0").await;
    let old_row = format!("SELECT body = repeat(md5('7'), 3125) FROM documents WHERE id = 7 AS OF {timestamp}");
    for is_restarted in [false, true] {
        if is_restarted {
            restart_node(&cluster, "ingest-0").await;
        }
        assert_eq!(query_integer(&client, "SELECT count(*) FROM documents").await, 50_000);
        wait_until_rows(&client, "TABLE total", &["50000|50000"]).await;
        assert_eq!(query_rows(&client, &old_row).await, ["t"]);
        assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
    }
}

/// Runs `statements`, the last of which inserts `row_count` rows into `scans` or fails with 53200.
async fn check_large_insertion(statements: &[&str], row_count: i64) {
    let cluster = start_with_ingest_limit(LIMIT_MIB, &[]);
    let (client, (insertion, definitions)) = (cluster.connect(0).await, statements.split_last().unwrap());
    for sql in definitions {
        query_rows(&client, sql).await;
    }
    // The worker has the indexes once it has this row.
    query_rows(&client, "INSERT INTO scans (id) VALUES (0)").await;
    let inserted_count = if try_statement(&client, insertion).await { row_count } else { 0 };
    assert_eq!(query_integer(&client, "SELECT count(*) FROM scans").await, 1 + inserted_count);
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
}

#[tokio::test]
async fn the_parts_of_a_commit_in_many_logs_share_the_free_memory() {
    let table = "CREATE TABLE scans (id bigint PRIMARY KEY, note text) PARTITION BY HASH (id) PARTITIONS 16";
    check_large_insertion(
        &[table, "INSERT INTO scans SELECT id, 'dock-017' FROM generate_series(1, 2500000) id"],
        2_500_000,
    )
    .await;
}

#[tokio::test]
async fn the_indexes_of_a_table_count_for_its_writes() {
    let table = "CREATE TABLE scans (id int PRIMARY KEY, code text, a int, b int, c int, d int)";
    let suffixes = ["a", "b", "c", "d", "a, b", "a, c", "a, d", "b, c", "b, d", "c, d", "d, a", "d, b"];
    let indexes = suffixes.map(|columns| format!("CREATE INDEX ON scans (code, {columns})")).join(";");
    let insertion =
        "INSERT INTO scans SELECT id, repeat(md5(id::text), 30), 1, 2, 3, 4 FROM generate_series(1, 20000) id";
    check_large_insertion(&[table, &indexes, insertion], 20_000).await;
}

#[tokio::test]
async fn a_staged_transaction_counts_as_three_times_its_rows() {
    let cluster = start_with_ingest_limit(448, &[]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY, body text)").await;
    query_rows(&client, "INSERT INTO pages SELECT id, repeat('p', 1000) FROM generate_series(1, 90000) id").await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM pages").await, 90_000);
}

#[tokio::test]
async fn the_history_of_a_bulk_deletion_refuses_no_write_to_a_retained_table() {
    let cluster = start_with_ingest_limit(256, &["--set=ingest.history-budget-bytes=4000000"]);
    let client = cluster.connect(0).await;
    for table in ["documents (id int PRIMARY KEY, body text)", "readings (value int)"] {
        query_rows(&client, &format!("CREATE TABLE {table} WITH (RETAIN HISTORY FOR '1h')")).await;
    }
    insert_documents(&client, "documents", 700).await;
    query_rows(&client, "DELETE FROM documents").await;
    let worker = cluster.get_node("ingest-0");
    crate::common::wait_until(async || {
        query_rows(&client, "INSERT INTO readings VALUES (1)").await;
        let [file_bytes, history_bytes] = ["tidemark_history_file_bytes", "tidemark_history_bytes"];
        let (file_bytes, history_bytes) =
            (worker.fetch_metric(file_bytes).await, worker.fetch_metric(history_bytes).await);
        let has_spilled = file_bytes > 1.3e8 && history_bytes < 1e7;
        has_spilled
            .then_some(())
            .ok_or(format!("{history_bytes} bytes of history are in memory, and {file_bytes} in files"))
    })
    .await;
}

#[tokio::test]
async fn a_change_feed_that_updates_the_same_rows_repeatedly_fits_the_memory() {
    let cluster = start_with_ingest_limit(LIMIT_MIB, &[]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE shipments (id int PRIMARY KEY, scan_count int, route text)").await;
    query_rows(&client, "INSERT INTO shipments SELECT id, 0, repeat('r', 1000) FROM generate_series(0, 9999) id").await;
    let lines: String = (0..200_000).map(|index| format!("U\t{}\t{}\n", index % 10_000, 1 + index / 10_000)).collect();
    copy_lines(&client, "COPY shipments (id, scan_count) FROM STDIN WITH (CHANGES)", lines).await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM shipments WHERE scan_count = 20").await, 10_000);
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
}

#[tokio::test]
async fn repeated_updates_that_spill_write_a_few_times_their_net_change() {
    let cluster = start_with_ingest_limit(LIMIT_MIB, &[]);
    let client = cluster.connect(0).await;
    let statements = [
        "CREATE TABLE documents (id int PRIMARY KEY, body text, version int DEFAULT 0) WITH (RETAIN HISTORY FOR '1h')",
        "CREATE MATERIALIZED VIEW versions AS SELECT version, count(*) FROM documents WHERE id > 0 GROUP BY 1",
        // They make the average row small.
        "INSERT INTO documents SELECT -id, 'e' FROM generate_series(1, 100000) id",
    ];
    for sql in statements {
        query_rows(&client, sql).await;
    }
    insert_documents(&client, "documents", 800).await;
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    let lines: String = (0..8 * 800).map(|index| format!("U\t{}\t{}\n", 1 + index % 800, 1 + index / 800)).collect();
    let result = try_copy_lines(&client, "COPY documents (id, version) FROM STDIN WITH (CHANGES)", lines).await;
    // On busy cores, the spill can outlast the wait for the log's answer. The next query shows the outcome.
    assert!(
        result.as_ref().err().is_none_or(|error| error.code().is_some_and(|state| state.code() == "40003")),
        "{result:?}"
    );
    wait_until_rows(&client, "TABLE versions", &["8|800"]).await;
    let old_row =
        format!("SELECT version, body = repeat(md5('7'), 3125) FROM documents WHERE id = 7 AS OF {timestamp}");
    assert_eq!(query_rows(&client, &old_row).await, ["0|t"]);
    let node = cluster.get_node("ingest-0");
    assert!(node.fetch_metric("tidemark_log_spilled_writes_total").await >= 1.0, "the cut has fitted the memory");
    // The rows have 80 MB, and all their versions 1,280 MB.
    let history_bytes = node.fetch_metric("tidemark_history_written_bytes_total").await;
    assert!(history_bytes < 800e6, "the history has {history_bytes} bytes");
}

#[tokio::test]
async fn a_copy_of_narrow_rows_needs_only_a_few_write_buffers_of_its_frontend() {
    let flags =
        ["--ingest-workers=1", "--set=frontend.write-buffer-bytes=2000000", "--set=frontend.max-memory-bytes=16000000"];
    let cluster = TestCluster::start(&build_flags(&flags));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE scans (id int PRIMARY KEY, note text)").await;
    copy_lines(&client, "COPY scans (id) FROM STDIN", (0..600_000).map(|id| format!("{id}\n")).collect()).await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM scans").await, 600_000);
}

async fn copy_lines(client: &Client, sql: &str, lines: String) {
    try_copy_lines(client, sql, lines).await.unwrap();
}

async fn try_copy_lines(client: &Client, sql: &str, lines: String) -> Result<u64, tokio_postgres::Error> {
    let mut sink = std::pin::pin!(client.copy_in(sql).await.unwrap());
    for chunk in lines.as_bytes().chunks(1 << 16) {
        sink.send(bytes::Bytes::copy_from_slice(chunk)).await.unwrap();
    }
    sink.finish().await
}
