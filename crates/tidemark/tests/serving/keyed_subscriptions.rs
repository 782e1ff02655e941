//! Subscriptions whose filter lists the keys of an index.

use tokio_postgres::Client;

use crate::common::{Node, query_integer, query_rows, wait_until};
use crate::serving::start_without_cache;

/// Returns the snapshot of `query` at `as_of`, sorted, without the columns of the subscription.
async fn fetch_snapshot(client: &Client, query: &str, as_of: i64) -> Vec<String> {
    let rows = query_rows(client, &format!("SUBSCRIBE ({query}) AS OF {as_of} UP TO {as_of} + 1")).await;
    let prefix = format!("{as_of}|1|");
    let mut rows: Vec<_> = rows.iter().map(|row| row.strip_prefix(&prefix).unwrap().to_owned()).collect();
    rows.sort();
    rows
}

/// Checks that the snapshot of `query` is its result, and returns the number of scans that it cost `worker`.
async fn count_snapshot_scans(client: &Client, worker: &Node, query: &str, as_of: i64) -> f64 {
    let mut expected = query_rows(client, &format!("{query} AS OF {as_of}")).await;
    expected.sort();
    assert!(!expected.is_empty(), "{query}");
    let scan_count = worker.fetch_metric("tidemark_snapshot_scans_total").await;
    assert_eq!(fetch_snapshot(client, query, as_of).await, expected, "{query}");
    worker.fetch_metric("tidemark_snapshot_scans_total").await - scan_count
}

#[tokio::test]
async fn a_snapshot_of_listed_keys_reads_an_index() {
    let cluster = start_without_cache(&[]);
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE scans (id int PRIMARY KEY, dock int, price numeric) WITH (RETAIN HISTORY FOR '1h')",
        "INSERT INTO scans SELECT n, n % 10, n % 7 + 0.50 FROM generate_series(1, 1000) n",
        "CREATE INDEX ON scans (dock, price)",
        "CREATE MATERIALIZED VIEW prices WITH (RETAIN HISTORY FOR '1h') AS SELECT price, count(*) FROM scans GROUP BY 1",
        "ALTER TABLE scans ADD COLUMN zone int DEFAULT 3",
        "CREATE INDEX ON scans (zone)",
    ] {
        query_rows(&client, sql).await;
    }
    let as_of = query_integer(&client, "SELECT mz_now()").await;
    query_rows(&client, "UPDATE scans SET dock = dock + 1, price = price + 1 WHERE id < 500").await;
    let (ingest, compute) = (cluster.get_node("ingest-0"), cluster.get_node("compute-0"));
    for (worker, query) in [
        (&ingest, "SELECT * FROM scans WHERE id = 17"),
        (&ingest, "SELECT id, 100 / dock FROM scans WHERE id IN (1, 2, 2, NULL, 5000)"),
        (&ingest, "SELECT id FROM scans WHERE dock = 3"),
        (&ingest, "SELECT id FROM scans WHERE dock IN (3, 4) AND price = 2.5 AND id > 100"),
        (&compute, "SELECT * FROM prices WHERE price = 2.500"),
    ] {
        // An index is used once its build is complete.
        wait_until(async || {
            let scan_count = count_snapshot_scans(&client, worker, query, as_of).await;
            (scan_count == 0.0).then_some(()).ok_or(format!("{query} scans"))
        })
        .await;
    }
    // No index starts with `price`, and the rows do not store the default of `zone`.
    for query in ["SELECT id FROM scans WHERE price = 2.5", "SELECT id FROM scans WHERE zone = 3"] {
        assert_eq!(count_snapshot_scans(&client, &ingest, query, as_of).await, 1.0, "{query}");
    }
}

#[tokio::test]
async fn the_changes_of_a_key_are_consolidated_with_and_without_a_projection() {
    let cluster = start_without_cache(&[]);
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE scans (id int PRIMARY KEY, dock int) PARTITION BY HASH (id) PARTITIONS 3",
        "CREATE MATERIALIZED VIEW docks WITH (RETAIN HISTORY FOR '1h') AS SELECT dock, id % 2 AS side FROM scans",
    ] {
        query_rows(&client, sql).await;
    }
    query_rows(&client, "INSERT INTO scans SELECT n, 1 FROM generate_series(1, 10) n").await;
    let time = query_integer(&client, "SHOW last_commit_timestamp").await;
    for (query, expected) in [
        ("SELECT * FROM docks WHERE dock = 1", &["5|1|0", "5|1|1"][..]),
        ("SELECT dock FROM docks WHERE dock = 1", &["10|1"]),
        ("SELECT id % 2 FROM scans WHERE dock = 1", &["5|0", "5|1"]),
        ("SELECT * FROM scans WHERE id = 4", &["1|4|1"]),
        ("SELECT * FROM scans WHERE id IN (4, 5, 6)", &["1|4|1", "1|5|1", "1|6|1"]),
    ] {
        let mut rows = query_rows(&client, &format!("SUBSCRIBE ({query}) AS OF {time} - 1 UP TO {time} + 1")).await;
        rows.sort();
        assert_eq!(rows, Vec::from_iter(expected.iter().map(|change| format!("{time}|{change}"))), "{query}");
    }
}
