//! Snapshots and bulk writes, of which each view of a table gets a copy.

use tokio_postgres::Client;

use super::assert_peak_below;
use crate::common::{TestCluster, query_rows, wait_until_rows};
use crate::resource_limits::{build_flags, insert_documents, restart_node};

/// 40 MB, which all views receive.
const INSERT: &str = "INSERT INTO parcels SELECT id, id % 1000, repeat('a', 1000) FROM generate_series(1, 40000) id";
const VIEW_COUNT: usize = 36;

async fn create_table(cluster: &TestCluster, partition_count: usize) -> Client {
    let client = cluster.connect(0).await;
    let table = "parcels (id int PRIMARY KEY, route int, address text)";
    query_rows(&client, &format!("CREATE TABLE {table} PARTITION BY HASH (id) PARTITIONS {partition_count}")).await;
    client
}

async fn create_views(client: &Client) {
    for index in 0..VIEW_COUNT {
        let query =
            format!("SELECT address, count(*) AS total, sum(id) FROM parcels WHERE route <> {index} GROUP BY address");
        query_rows(client, &format!("CREATE MATERIALIZED VIEW totals_{index} AS {query}")).await;
    }
}

async fn wait_for_totals(client: &Client, expected: &[&str]) {
    for index in 0..VIEW_COUNT {
        wait_until_rows(client, &format!("SELECT total FROM totals_{index}"), expected).await;
    }
}

#[tokio::test]
async fn a_restart_holds_the_snapshots_of_a_few_views_at_a_time() {
    // Without a lookback all views restart at one time, as older ones do, and so share their scans.
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1", "--set=compute.rebuild-lookback=0ms"]));
    let client = create_table(&cluster, 4).await;
    query_rows(&client, INSERT).await;
    create_views(&client).await;
    // These overflow the budget with the table's rows, and must not keep a slot from the views that they read.
    for index in 0..4 {
        let query = format!(
            "SELECT address, count(*) AS total, sum(id) FROM \
            (SELECT address, id FROM parcels UNION ALL SELECT address, 0 FROM totals_{}) AS addresses GROUP BY address",
            VIEW_COUNT - 1 - index
        );
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW combined_{index} AS {query}")).await;
    }
    restart_node(&cluster, "compute-0").await;
    wait_for_totals(&client, &["39960"]).await;
    for index in 0..4 {
        wait_until_rows(&client, &format!("SELECT total FROM combined_{index}"), &["40001"]).await;
    }
    assert_peak_below(&cluster, "compute-0", 900);
}

#[tokio::test]
async fn a_bulk_write_is_copied_for_a_few_views_at_a_time() {
    let cluster = TestCluster::start_small();
    let client = create_table(&cluster, 4).await;
    create_views(&client).await;
    wait_for_totals(&client, &[]).await;
    query_rows(&client, INSERT).await;
    wait_for_totals(&client, &["39960"]).await;
    assert_peak_below(&cluster, "ingest-0", 1100);
    assert_peak_below(&cluster, "compute-0", 900);
}

#[tokio::test]
async fn a_restart_scans_few_of_many_small_partitions_at_a_time() {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1", "--set=compute.rebuild-lookback=0ms"]));
    let client = create_table(&cluster, 32).await;
    query_rows(&client, INSERT).await;
    create_views(&client).await;
    restart_node(&cluster, "compute-0").await;
    wait_for_totals(&client, &["39960"]).await;
    assert_peak_below(&cluster, "ingest-0", 1000);
}

#[tokio::test]
async fn endless_snapshots_in_all_slots_do_not_block_another_one() {
    // The budget for snapshots is 64 MiB, and the table has 70 MB.
    let cluster =
        TestCluster::start(&build_flags(&["--ingest-workers=1", "--set=compute.memory-limit-bytes=536870912"]));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1")
        .await;
    insert_documents(&client, "documents", 700).await;
    let endless =
        "SELECT max(body) FROM documents, generate_series(1, length(body)) step WHERE md5(body || step) < '0001'";
    let count_snapshots =
        "SELECT sum(bytes)::bigint / 69000000 FROM tidemark.memory WHERE node = 'compute-0' AND kind = 'buffer'";
    for count in ["1", "2"] {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW endless_{count} WITH (PARTITIONS = 1) AS {endless}"))
            .await;
        wait_until_rows(&client, count_snapshots, &[count]).await;
    }
    let query = "SELECT length(max(body)) FROM documents";
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW last_body WITH (PARTITIONS = 1) AS {query}")).await;
    assert_eq!(query_rows(&client, "SET statement_timeout = '120s'; TABLE last_body").await, ["100000"]);
}
