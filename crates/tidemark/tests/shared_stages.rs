//! Views of one cluster that compute an equal join once.

use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until, wait_until_rows};

const JOIN: &str = "shipments s JOIN scans e ON e.shipment = s.id AND 100 / e.weight > 0";
const STAGE_COUNT: &str = "SELECT count(DISTINCT name) FROM tidemark.memory WHERE schema = 'tidemark'";
const LARGE_VIEW_COUNT: &str =
    "SELECT count(*) FROM tidemark.memory WHERE kind = 'view_state' AND schema = 'public' AND bytes > 100000";

fn format_query(index: usize) -> String {
    let column = if index < 5 { "customer" } else { "carrier" };
    format!("SELECT {column} % {} AS class, sum(weight) FROM {JOIN} GROUP BY 1", index + 1)
}

async fn create_view(client: &Client, index: usize) {
    let options = "WITH (RETAIN HISTORY FOR '1h')";
    query_rows(client, &format!("CREATE MATERIALIZED VIEW v{index} {options} AS {}", format_query(index))).await;
}

async fn check_views(client: &Client, indexes: std::ops::Range<usize>) {
    query_rows(client, "UPDATE scans SET weight = 1 + (weight + id) % 7 WHERE id % 9 = 0").await;
    for index in indexes {
        let expected = query_rows(client, &format!("{} ORDER BY 1", format_query(index))).await;
        assert_eq!(query_rows(client, &format!("TABLE v{index} ORDER BY 1")).await, expected);
    }
}

/// Waits until there are `stage_count` stages, and `private_count` views have a join of their own.
async fn wait_for_counts(client: &Client, stage_count: usize, private_count: usize) {
    let sql = format!("SELECT ({STAGE_COUNT}), ({LARGE_VIEW_COUNT})");
    wait_until_rows(client, &sql, &[&format!("{stage_count}|{private_count}")]).await;
}

async fn start_cluster(flags: &[&str]) -> (TestCluster, Client) {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let settings = ["--set=coordinator.min-shared-view-bytes=0", "--set=coordinator.default-history=1s"];
    let cluster = TestCluster::start(&[&topology[..], &settings, flags].concat());
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE shipments (id int PRIMARY KEY, customer int, carrier int)",
        "CREATE TABLE scans (id int PRIMARY KEY, shipment int, weight int, t0 text, t1 text, t2 text, t3 text)",
        "INSERT INTO shipments SELECT id, id % 10, id % 11 FROM generate_series(0, 2999) id",
        "INSERT INTO scans SELECT id, id, 1 + id % 7 FROM generate_series(0, 2999) id",
    ] {
        query_rows(&client, sql).await;
    }
    (cluster, client)
}

#[tokio::test]
async fn views_that_share_a_join_keep_their_errors_history_and_ddl() {
    let (mut cluster, client) = start_cluster(&[]).await;
    create_view(&client, 0).await;
    let old_query = format!("TABLE v0 AS OF {}", query_integer(&client, "SELECT mz_now()").await);
    let old_rows = query_rows(&client, &old_query).await;
    for index in 1..5 {
        create_view(&client, index).await;
    }
    wait_for_counts(&client, 1, 0).await;
    let sql = "SELECT count(*), min(state_bytes) > 100000 FROM tidemark.view_statistics WHERE schema = 'public'";
    wait_until_rows(&client, sql, &["5|t"]).await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM pg_class WHERE relkind = 'm'").await, 5);
    query_rows(&client, "CREATE ROLE reader; GRANT SELECT ON v1, shipments, scans TO reader").await;
    query_rows(&client, "SET ROLE reader").await;
    let sql = "SELECT count(*) FROM tidemark.view_statistics WHERE schema = 'tidemark'";
    assert_eq!(query_rows(&client, &format!("SELECT ({STAGE_COUNT}), ({sql}), count(*) FROM v1")).await, ["0|0|2"]);
    assert_eq!(query_error(&client, "TABLE v0").await.0, "42501");
    query_rows(&client, "RESET ROLE; UPDATE scans SET weight = 0 WHERE id = 0").await;
    assert_eq!(query_error(&client, "TABLE v2").await.0, "22012");
    check_views(&client, 0..5).await;

    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    assert_eq!(query_rows(&client, &old_query).await, old_rows);
    query_rows(&client, "DROP MATERIALIZED VIEW v0").await;
    query_rows(&client, "CREATE OR REPLACE MATERIALIZED VIEW v1 AS SELECT 1 AS class, 2::bigint AS sum").await;
    create_view(&client, 5).await;
    check_views(&client, 2..6).await;
    wait_for_counts(&client, 1, 0).await;
    check_views(&client, 2..6).await;
    assert_eq!(query_rows(&client, "TABLE v1").await, ["1|2"]);
    query_rows(&client, "DROP MATERIALIZED VIEW v2, v3, v4, v5; DROP TABLE shipments").await;
    wait_for_counts(&client, 0, 0).await;
}

#[tokio::test]
async fn views_become_private_again_if_only_their_stage_exceeds_the_memory_limit() {
    let (_cluster, client) = start_cluster(&["--set=compute.view-memory-limit-bytes=3000000"]).await;
    for index in 0..4 {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW v{index} AS SELECT count(t{index}) FROM {JOIN}")).await;
    }
    wait_for_counts(&client, 1, 0).await;
    for residue in 0..10 {
        let values = "t0 = padding, t1 = padding, t2 = padding, t3 = padding FROM repeat('x', 300) padding";
        query_rows(&client, &format!("UPDATE scans SET {values} WHERE id % 10 = {residue}")).await;
    }
    wait_for_counts(&client, 0, 4).await;
    let sql = "SELECT * FROM v0, v1, v2, v3";
    wait_until(async || client.simple_query(sql).await.map_err(|error| format!("{error:?}"))).await;
    assert_eq!(query_rows(&client, sql).await, ["3000|3000|3000|3000"]);
}
