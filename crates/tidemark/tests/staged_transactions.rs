//! Transactions that exceed `--write-buffer-bytes` behave like small ones.

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::Client;

use crate::common::{TestCluster, query_rows, wait_until, wait_until_rows};

const SCHEMA: &str = "CREATE TABLE scans (id int PRIMARY KEY, note text) PARTITION BY HASH (id) PARTITIONS 2;
    CREATE MATERIALIZED VIEW totals AS SELECT count(*), sum(id) FROM scans";

async fn start_cluster(flags: &[&str]) -> (TestCluster, Client) {
    let common_flags = ["--coordinators=1", "--frontends=1", "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&common_flags, flags].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, SCHEMA).await;
    (cluster, client)
}

async fn start_with_small_buffer() -> (TestCluster, Client) {
    start_cluster(&["--ingest-workers=1", "--set=frontend.write-buffer-bytes=4096"]).await
}

/// Returns the row count or the SQLSTATE.
async fn copy_lines(client: &Client, sql: &str, lines: impl Iterator<Item = String>) -> Result<u64, String> {
    let mut sink = std::pin::pin!(client.copy_in(sql).await.unwrap());
    for line in lines {
        sink.feed(Bytes::from(line + "\n")).await.unwrap();
    }
    sink.finish().await.map_err(|error| error.code().unwrap().code().to_owned())
}

async fn copy_scans(client: &Client, ids: impl Iterator<Item = i32>) -> Result<u64, String> {
    copy_lines(client, "COPY scans FROM STDIN (FORMAT csv)", ids.map(|id| format!("{id},\"two\nlines\""))).await
}

#[tokio::test]
async fn a_copy_an_insert_and_a_delete_may_exceed_the_memory_of_their_frontend() {
    let flags =
        ["--ingest-workers=1", "--set=frontend.write-buffer-bytes=1000000", "--set=frontend.max-memory-bytes=16000000"];
    let (_cluster, client) = start_cluster(&flags).await;
    let lines = (1..=20_000).map(|id| format!("{id}\t{}", "n".repeat(2000)));
    assert_eq!(copy_lines(&client, "COPY scans FROM STDIN", lines).await, Ok(20_000));
    assert_eq!(query_rows(&client, "TABLE totals").await, ["20000|200010000"]);
    let repeating_insert = "INSERT INTO scans SELECT -1 - id % 19999, note FROM scans";
    assert_eq!(crate::common::query_error(&client, repeating_insert).await.0, "23505");
    query_rows(&client, "INSERT INTO scans SELECT -id, note FROM scans").await;
    assert_eq!(query_rows(&client, "TABLE totals").await, ["40000|0"]);
    query_rows(&client, "DELETE FROM scans WHERE id <> 7").await;
    assert_eq!(query_rows(&client, "TABLE totals").await, ["1|7"]);
}

#[tokio::test]
async fn a_repeated_or_existing_key_fails_the_whole_copy() {
    let (_cluster, client) = start_with_small_buffer().await;
    assert_eq!(copy_scans(&client, (1..3000).chain([7])).await, Err("23505".into()));
    query_rows(&client, "INSERT INTO scans VALUES (2000)").await;
    assert_eq!(copy_scans(&client, 1..3000).await, Err("23505".into()));
    assert_eq!(query_rows(&client, "TABLE totals").await, ["1|2000"]);
}

#[tokio::test]
async fn a_copy_conflicts_only_with_writes_of_its_keys() {
    let (cluster, client) = start_with_small_buffer().await;
    let other = cluster.connect(0).await;
    for (ids, other_ids, expected) in [(1..3000, 2999..6000, Some("40001")), (1..2999, 6000..9001, None)] {
        query_rows(&client, "BEGIN").await;
        copy_scans(&client, ids).await.unwrap();
        copy_scans(&other, other_ids).await.unwrap();
        let error = client.simple_query("COMMIT").await.err();
        assert_eq!(error.as_ref().map(|error| error.code().unwrap().code()), expected);
    }
    assert_eq!(query_rows(&client, "TABLE totals").await, ["9000|40504500"]);
}

#[tokio::test]
async fn a_transaction_reads_and_rolls_back_its_spilled_writes() {
    let (_cluster, client) = start_with_small_buffer().await;
    query_rows(&client, "INSERT INTO scans VALUES (5000, 'kept')").await;
    query_rows(&client, "BEGIN").await;
    copy_scans(&client, 1..=2000).await.unwrap();
    let upserts = (2001..=5000).map(|id| format!("U\t{id}"));
    copy_lines(&client, "COPY scans (id) FROM STDIN (CHANGES)", upserts).await.unwrap();
    let count = "SELECT count(*), count(note) FROM scans";
    assert_eq!(query_rows(&client, count).await, ["5000|2001"]);
    query_rows(&client, "SAVEPOINT loaded; UPDATE scans SET note = 'changed'; DELETE FROM scans WHERE id > 10").await;
    assert_eq!(query_rows(&client, "TABLE totals").await, ["10|55"]);
    query_rows(&client, "ROLLBACK TO loaded; DELETE FROM scans WHERE id = 1; COMMIT").await;
    assert_eq!(query_rows(&client, count).await, ["4999|2000"]);
}

#[tokio::test]
async fn a_copy_is_atomic_although_ingest_workers_die_while_it_is_staged() {
    let flags = ["--ingest-workers=3", "--set=frontend.write-buffer-bytes=256", "--set=ingest.checkpoint-bytes=4096"];
    let (cluster, client) = start_cluster(&flags).await;
    let reader = cluster.connect(0).await;
    let copy = tokio::spawn(async move { copy_scans(&client, 1..=60_000).await });
    for node in cluster.list_nodes().into_iter().filter(|node| node.role == "ingest") {
        wait_until(async || {
            let totals = query_rows(&reader, "TABLE totals").await;
            assert!(totals[0].starts_with("0|") || totals == ["60000|1800030000"], "{totals:?}");
            let is_staging =
                copy.is_finished() || node.fetch_metric("tidemark_log_staged_bytes{log=\"1\"}").await > 0.0;
            is_staging.then_some(()).ok_or("nothing is staged".into())
        })
        .await;
        node.send_signal(libc::SIGKILL);
    }
    assert_eq!(copy.await.unwrap(), Ok(60_000));
    wait_until_rows(&reader, "TABLE totals", &["60000|1800030000"]).await;
}
