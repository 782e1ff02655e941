//! A failing view and its row are named wherever an operator looks, and only to those who may read them.

use tokio_postgres::Client;

use crate::common::http::HttpClient;
use crate::common::{TestCluster, query_rows, wait_until, wait_until_rows};
use crate::operations::{SMALL_CLUSTER, expect_success};

pub(super) const SCHEMA: &str = "
    CREATE TABLE events (id text PRIMARY KEY, weight text) PARTITION BY HASH (id) PARTITIONS 3;
    INSERT INTO events SELECT 'key-' || id, id FROM generate_series(1, 2000) id;
    CREATE MATERIALIZED VIEW weights AS SELECT id, weight::int AS grams FROM events;
    CREATE MATERIALIZED VIEW heavy AS SELECT count(*) FROM weights WHERE grams > 1234";
pub(super) const FAILING_UPDATE: &str = "UPDATE events SET weight = '<i>secret' WHERE id = 'key-7'";
pub(super) const CAUSE: &str = "Materialized view public.weights fails on the row (id)=(key-7) of public.events.";

/// Returns the message and the detail of the error of `sql`.
async fn fetch_error_text(client: &Client, sql: &str) -> String {
    client.query(sql, &[]).await.unwrap_err().as_db_error().unwrap().to_string()
}

/// Returns the identifier by which the page selects the collection `name`.
pub(super) async fn fetch_collection_id(http: &HttpClient, name: &str) -> u64 {
    let overview = http.wait_for_response("/overview.json", 200, &format!("\"name\":\"{name}\"")).await;
    let overview: serde_json::Value = serde_json::from_str(&overview).unwrap();
    overview["collections"].as_array().unwrap().iter().find(|item| item["name"] == name).unwrap()["id"]
        .as_u64()
        .unwrap()
}

/// An error does not wait for a slow search.
async fn wait_for_error_text(client: &Client, sql: &str, expected: &str) -> String {
    wait_until(async || {
        let text = fetch_error_text(client, sql).await;
        if text.contains(expected) { Ok(text) } else { Err(text) }
    })
    .await
}

#[tokio::test]
async fn the_error_the_status_and_the_metrics_name_the_first_failing_view_until_its_rows_are_corrected() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let (client, http) = (cluster.connect(0).await, HttpClient::new(&cluster.get_node("coordinator-0").http_address));
    query_rows(&client, SCHEMA).await;
    query_rows(&client, "CREATE TABLE counts (value int8)").await;
    query_rows(&client, FAILING_UPDATE).await;
    for sql in ["TABLE heavy", "SELECT * FROM weights WHERE id = 'key-1'", "INSERT INTO counts TABLE heavy"] {
        wait_for_error_text(&client, sql, CAUSE).await;
    }
    wait_until_rows(&client, "SELECT error_detail FROM tidemark.view_statistics", &[CAUSE; 2]).await;
    let series = "tidemark_view_failing{view=\"public.heavy\",origin=\"public.weights\",sqlstate=\"22P02\"} 1";
    let metrics = http.wait_for_response("/metrics", 200, series).await;
    assert!(!metrics.contains("secret") && !metrics.contains("key-7"), "{metrics}");
    wait_until(async || {
        let status = expect_success(cluster.run_tool(&["status"]));
        (status.contains(CAUSE) && status.contains("public.heavy")).then_some(()).ok_or(status)
    })
    .await;

    let move_error = "UPDATE events SET weight = CASE id WHEN 'key-8' THEN '<i>secret' ELSE '1' END";
    query_rows(&client, move_error).await;
    wait_for_error_text(&client, "TABLE heavy", "(id)=(key-8)").await;
    query_rows(&client, "DELETE FROM events WHERE id = 'key-8'").await;
    http.wait_for_response("/metrics", 200, "tidemark_failing_views 0").await;
}

#[tokio::test]
async fn a_row_is_named_in_a_keyless_table_and_in_a_view_but_not_after_a_join() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE loads (dock int, size int); INSERT INTO loads VALUES (1, 5), (2, 0)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW docks AS SELECT dock, sum(size) FROM loads GROUP BY dock").await;
    for (query, expected) in [
        ("SELECT sum(10 / size) FROM loads", "fails on the row (dock, size)=(2, 0) of public.loads."),
        ("SELECT 10 / sum FROM docks", "fails on the row (dock)=(2) of public.docks."),
        ("SELECT a.size / b.size FROM loads a JOIN loads b USING (dock)", "view public.ratios fails."),
    ] {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW ratios AS {query}")).await;
        wait_for_error_text(&client, "TABLE ratios", expected).await;
        query_rows(&client, "DROP MATERIALIZED VIEW ratios").await;
    }
    assert_eq!(fetch_error_text(&client, "SELECT 10 / sum FROM docks").await, "ERROR: division by zero");
}

#[tokio::test]
async fn a_replaced_view_with_the_same_error_names_no_row_of_its_former_input() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let client = cluster.connect(0).await;
    for table in ["salaries", "rates"] {
        query_rows(&client, &format!("CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1)"))
            .await;
        query_rows(&client, &format!("CREATE OR REPLACE MATERIALIZED VIEW ratios AS SELECT 1 / id FROM {table}")).await;
        query_rows(&client, &format!("INSERT INTO {table} VALUES (0)")).await;
        wait_for_error_text(&client, "TABLE ratios", &format!("(id)=(0) of public.{table}.")).await;
    }
}

#[tokio::test]
async fn a_role_learns_no_key_value_or_query_that_it_may_not_read() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let client = cluster.connect(0).await;
    query_rows(&client, SCHEMA).await;
    query_rows(&client, FAILING_UPDATE).await;
    query_rows(&client, "CREATE ROLE viewer LOGIN PASSWORD 'p'; GRANT SELECT ON heavy TO viewer").await;
    let mut config: tokio_postgres::Config = cluster.get_url(0).parse().unwrap();
    let (viewer, connection) = config.user("viewer").password("p").connect(tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    query_rows(&client, "ALTER ROLE postgres PASSWORD 'other'").await;
    wait_until_rows(&client, "SELECT error_detail FROM tidemark.view_statistics", &[CAUSE; 2]).await;

    let http = HttpClient::new(&cluster.get_node("frontend-0").http_address).with_password("viewer", "p");
    let mut texts = query_rows(&viewer, "TABLE tidemark.view_statistics").await;
    texts.push(wait_for_error_text(&viewer, "TABLE heavy", "Materialized view public.heavy fails.").await);
    for (name, expected) in [("weights", "\"sql\":null"), ("heavy", "grams > 1234")] {
        let path = format!("/overview.json?selected={}", fetch_collection_id(&http, name).await);
        texts.push(http.wait_for_response(&path, 200, expected).await);
    }
    for hidden in ["secret", "key-7", "AS grams", "read_p99_ms"] {
        assert!(!texts.concat().contains(hidden), "{hidden} is in {texts:?}");
    }
    query_rows(&client, "GRANT SELECT ON events TO viewer").await;
    wait_for_error_text(&viewer, "TABLE heavy", CAUSE).await;
    http.wait_for_response("/overview.json", 200, CAUSE).await;

    query_rows(&client, "UPDATE events SET weight = '0' WHERE id = 'key-7'").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW ratios AS SELECT 1 / grams FROM weights").await;
    query_rows(&client, "GRANT SELECT ON ratios TO viewer").await;
    wait_for_error_text(&client, "TABLE ratios", "of public.weights.").await;
    let expected = "Materialized view public.ratios fails.";
    assert!(fetch_error_text(&viewer, "TABLE ratios").await.ends_with(expected));
    wait_until_rows(&viewer, "SELECT error_detail FROM tidemark.view_statistics WHERE name = 'ratios'", &[expected])
        .await;
}

#[tokio::test]
async fn the_cpu_time_of_a_view_includes_a_filter_at_its_input_that_rejects_every_row() {
    let cluster = TestCluster::start(&SMALL_CLUSTER);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE events (id int PRIMARY KEY)").await;
    for (name, condition) in [("cheap", "id < 0"), ("costly", "md5(repeat(id::text, 5000)) = ''")] {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW {name} AS SELECT id FROM events WHERE {condition}"))
            .await;
        query_rows(&client, &format!("TABLE {name}")).await;
    }
    query_rows(&client, "INSERT INTO events SELECT generate_series(1000, 3000)").await;
    // No processor hashes 40 MB within 10 ms.
    let sql = "SELECT name FROM tidemark.view_statistics WHERE source_cpu_seconds BETWEEN 0.01 AND cpu_seconds";
    wait_until_rows(&client, sql, &["costly"]).await;
}
