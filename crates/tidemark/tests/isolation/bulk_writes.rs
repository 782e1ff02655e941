//! Writes that take far longer to apply than the interval between cuts.

use std::cell::Cell;

use tokio_postgres::Client;

use crate::common::{query_integer, query_rows};
use crate::isolation::{run_with_timeout, start_cluster};

const ROW_COUNT: i64 = 500_000;

async fn upsert_rows(client: &Client, query: &str) {
    query_rows(client, &format!("INSERT INTO bulk {query} ON CONFLICT (id) DO UPDATE SET value = excluded.value"))
        .await;
}

/// Returns once `counter` has passed two more cuts while `bulk`, a table of the same log, has passed none.
async fn wait_until_overtaken(client: &Client) {
    let sql = "SELECT upper FROM tidemark.frontiers WHERE name IN ('bulk', 'counter') ORDER BY name";
    let mut previous_uppers = Vec::new();
    loop {
        let uppers: Vec<u64> = query_rows(client, sql).await.iter().map(|upper| upper.parse().unwrap()).collect();
        if let (&[previous_bulk, previous_counter], &[bulk, counter]) = (&previous_uppers[..], &uppers[..])
            && previous_bulk == bulk
            && (bulk + 1..counter).contains(&previous_counter)
        {
            return;
        }
        previous_uppers = uppers;
    }
}

#[tokio::test]
async fn other_tables_of_the_log_advance_during_a_bulk_write() {
    let (mut cluster, client) = start_cluster(&["--set=ingest.checkpoint-bytes=1000000"]).await;
    query_rows(&client, "SET statement_timeout = 0; CREATE TABLE bulk (id int PRIMARY KEY, value int)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW bulk_total AS SELECT count(*), sum(value) FROM bulk").await;
    let (observer, small_writer, is_overtaken) = (cluster.connect(0).await, cluster.connect(0).await, Cell::new(false));
    let observe = async {
        wait_until_overtaken(&observer).await;
        is_overtaken.set(true);
    };
    let write_in_bulk = async {
        let mut update_count = 0;
        while update_count == 0 || !is_overtaken.get() {
            update_count += 1;
            upsert_rows(&client, &format!("SELECT generate_series(1, {ROW_COUNT}), {update_count}")).await;
        }
        update_count
    };
    // Some of these are in the log before the bulk write is applied, and must follow it.
    let write_single_rows = async {
        let mut row_count = 0;
        while !is_overtaken.get() {
            row_count += 1;
            upsert_rows(&small_writer, &format!("VALUES (-{row_count}, 1)")).await;
        }
        row_count
    };
    let writers = futures::future::join3(observe, write_in_bulk, write_single_rows);
    let ((), update_count, single_count) = run_with_timeout("a table overtakes a bulk write", writers).await;

    let expected = [format!("{}|{}", ROW_COUNT + single_count, update_count * ROW_COUNT + single_count)];
    assert_eq!(query_rows(&client, "SELECT * FROM bulk_total").await, expected);
    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    query_rows(&client, "SET statement_timeout = '120s'").await;
    assert_eq!(query_rows(&client, "SELECT count(*), sum(value) FROM bulk").await, expected);
    assert_eq!(query_integer(&client, "SELECT * FROM counter_total").await, 0);
}

#[tokio::test]
async fn the_load_of_a_table_that_its_transaction_creates_is_a_bulk_write() {
    let (mut cluster, client) = start_cluster(&[]).await;
    query_rows(&client, "SET statement_timeout = 0").await;
    let load = format!("INSERT INTO bulk SELECT generate_series(1, {ROW_COUNT}), 1");
    query_rows(&client, &format!("BEGIN; CREATE TABLE bulk (id int PRIMARY KEY, value int); {load}; COMMIT")).await;
    upsert_rows(&client, "VALUES (1, 2), (0, 1)").await;
    let (totals, expected) =
        ("SELECT count(*), sum(value) FROM bulk", [format!("{}|{}", ROW_COUNT + 1, ROW_COUNT + 2)]);
    assert_eq!(query_rows(&client, totals).await, expected);
    let mut bulk_write_count = 0.0;
    for node in cluster.list_nodes().iter().filter(|node| node.name.starts_with("ingest")) {
        bulk_write_count += node.fetch_metric("tidemark_log_bulk_writes_total").await;
    }
    assert!(bulk_write_count > 0.0, "the load has run in the task of the replica");

    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    query_rows(&client, "SET statement_timeout = '120s'").await;
    assert_eq!(query_rows(&client, totals).await, expected);
}
