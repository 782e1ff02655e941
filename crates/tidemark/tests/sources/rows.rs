//! Every kind of row and of change arrives as it is upstream.

use super::*;
use crate::common::query_error;

/// A value that is stored out of line.
const LARGE_TEXT: &str = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) AS n)";

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn values_do_not_depend_on_the_defaults_of_the_upstream() {
    let table = "CREATE TYPE mood AS ENUM ('calm'); CREATE DOMAIN price AS numeric(6, 2);
        CREATE TABLE samples (id int PRIMARY KEY, ratio float8, day date, at timestamptz(3), span interval, data bytea, mood mood,
            price price, tags text[], document jsonb, address inet, code char(3), hundreds numeric(4, -2), class regclass)";
    let values = r"0.1::float8 + 0.2, '2024-02-01', '2024-02-01 10:00+03', '-1 day -2 hours', '\x00ff', 'calm', 1.5, '{a,NULL}', '[1]', '10.0.0.1', 'a', 1200, 'pg_class'";
    let defaults = "ALTER ROLE postgres SET extra_float_digits = 0; ALTER ROLE postgres SET DateStyle = 'SQL, DMY';
        ALTER ROLE postgres SET IntervalStyle = sql_standard; ALTER ROLE postgres SET bytea_output = escape";
    let fixture =
        Fixture::start(&[table, &format!("INSERT INTO samples VALUES (1, {values})"), defaults, PUBLISH_ALL]).await;
    fixture
        .check_change(
            &format!("INSERT INTO samples VALUES (2, {values}); ALTER ROLE postgres RESET ALL"),
            "TABLE samples",
        )
        .await;
    let types = query_rows(&fixture.client, "SELECT pg_typeof(mood), pg_typeof(price) FROM samples WHERE id = 1").await;
    assert_eq!(types, ["text|numeric"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn unchanged_toast_values_survive_under_every_replica_identity() {
    let tables = "CREATE TABLE by_key (id int PRIMARY KEY, code int NOT NULL, body text);
        CREATE TABLE by_row (LIKE by_key INCLUDING ALL); ALTER TABLE by_row REPLICA IDENTITY FULL;
        CREATE TABLE by_index (LIKE by_key INCLUDING ALL); CREATE UNIQUE INDEX codes ON by_index (code);
        ALTER TABLE by_index REPLICA IDENTITY USING INDEX codes;
        CREATE TABLE keyless (LIKE by_key); ALTER TABLE keyless REPLICA IDENTITY FULL";
    let fixture = Fixture::start(&[tables, PUBLISH_ALL]).await;
    for table in ["by_key", "by_row", "by_index", "keyless"] {
        for change in [
            "INSERT INTO $table VALUES (1, 1, $text)",
            "UPDATE $table SET code = 2",
            "UPDATE $table SET id = 3",
            "INSERT INTO $table VALUES (4, 4, $text || 'x'); UPDATE $table SET id = id + 10; UPDATE $table SET code = code + 10",
            "DELETE FROM $table WHERE id = 13",
            "UPDATE $table SET body = NULL",
        ] {
            let change = change.replace("$table", table).replace("$text", LARGE_TEXT);
            fixture.check_change(&change, &format!("SELECT id, code, md5(body) FROM {table}")).await;
        }
    }
    assert_eq!(fixture.count_table_snapshots().await, 4.0);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_key_can_be_an_unchanged_toast_value() {
    let table =
        "CREATE TABLE notes (name text PRIMARY KEY, version int); ALTER TABLE notes ALTER name SET STORAGE EXTERNAL;
        INSERT INTO notes VALUES (repeat('n', 2500), 1)";
    let fixture = Fixture::start(&[table, PUBLISH_ALL]).await;
    fixture.check_change("UPDATE notes SET version = 2", "SELECT md5(name), version FROM notes").await;
    assert_eq!(fixture.count_table_snapshots().await, 1.0);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn equal_rows_and_swapped_deferrable_keys_are_kept() {
    let tables = "CREATE TABLE scans (dock int); INSERT INTO scans VALUES (1), (1), (1), (NULL), (NULL);
        CREATE TABLE gates (id int PRIMARY KEY DEFERRABLE, name text); INSERT INTO gates VALUES (1, 'a'), (2, 'b');
        ALTER TABLE scans REPLICA IDENTITY FULL; ALTER TABLE gates REPLICA IDENTITY FULL";
    let fixture = Fixture::start(&[tables, PUBLISH_ALL]).await;
    fixture.check_change("UPDATE gates SET id = 3 - id", "TABLE gates").await;
    fixture.check_change("DELETE FROM scans WHERE ctid IN ('(0,1)', '(0,4)')", "TABLE scans").await;
    fixture.check_change("UPDATE scans SET dock = 1", "TABLE scans").await;
    assert_eq!(fixture.count_table_snapshots().await, 2.0);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn truncate_takes_effect_at_its_position_in_a_transaction() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    query_rows(&fixture.client, "CREATE MATERIALIZED VIEW total AS SELECT sum(load) FROM docks").await;
    fixture
        .check_change(
            "INSERT INTO docks VALUES (3, 30); TRUNCATE docks; INSERT INTO docks VALUES (2, 21), (4, 40)",
            "TABLE docks",
        )
        .await;
    assert_eq!(query_rows(&fixture.client, "TABLE total").await, ["61"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_snapshot_has_only_what_the_stream_would_send() {
    let tables = format!(
        "CREATE TABLE parent (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (2 * id) STORED);
        CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent); INSERT INTO parent VALUES (1); INSERT INTO child VALUES (2);
        CREATE TABLE orders (id int PRIMARY KEY, hidden text, body text); INSERT INTO orders VALUES (1, 'h', {LARGE_TEXT}), (20, 'h', 'b');
        CREATE PUBLICATION feed FOR TABLE parent, orders (id, body) WHERE (id > 10)"
    );
    let fixture = Fixture::start(&[&tables]).await;
    assert_eq!(query_rows(&fixture.client, "TABLE parent; TABLE child; TABLE orders").await, ["1", "2", "20|b"]);
    // The stream omits the TOAST value of a row that enters the filter.
    fixture
        .check_change(
            "UPDATE orders SET id = CASE id WHEN 1 THEN 30 ELSE 2 END",
            "SELECT id, md5(body) FROM orders WHERE id > 10",
        )
        .await;
    assert_eq!(query_rows(&fixture.client, "SELECT id FROM orders").await, ["30"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_transaction_above_the_write_buffer_appears_at_one_timestamp() {
    let flags = [
        "--coordinators=1",
        "--frontends=1",
        "--ingest-workers=1",
        "--clusters=1",
        "--set=frontend.write-buffer-bytes=20000",
    ];
    let fixture =
        Fixture::connect_systems(TestCluster::start(&flags), Upstream::start(""), &[DOCKS, PUBLISH_ALL]).await;
    fixture.create_source().await;
    fixture
        .upstream
        .query_rows("INSERT INTO docks SELECT generate_series(3, 100000), 0; DELETE FROM docks WHERE id % 2 = 0")
        .await;
    let reader = fixture.cluster.connect(0).await;
    while let [count] = &query_rows(&reader, "SELECT count(*) FROM docks HAVING count(*) <> 50000").await[..] {
        assert_eq!(count, "2");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn real_time_recency_covers_asynchronous_commits() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    for _ in 0..10 {
        fixture.check_change("SET synchronous_commit = off; UPDATE docks SET load = load + 1", "TABLE docks").await;
    }
    query_rows(&fixture.client, "CREATE TABLE own (id int)").await;
    fixture.upstream.query_rows("DELETE FROM docks").await;
    assert_eq!(query_rows(&fixture.client, "BEGIN; TABLE own; SELECT count(*) FROM docks; COMMIT").await, ["0"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_value_without_an_equivalent_stops_the_source_before_its_transaction() {
    let fixture = Fixture::start(&["CREATE TABLE grids (id int PRIMARY KEY, cells int[])", PUBLISH_ALL]).await;
    fixture.upstream.query_rows("INSERT INTO grids VALUES (1, '{1}'), (2, '{{1},{2}}')").await;
    fixture.wait_for_error("stopped", &["\"cells\"", "REFRESH"]).await;
    assert_eq!(query_error(&fixture.client, "TABLE grids").await.0, "55000");
    assert_eq!(query_rows(&fixture.cluster.connect(0).await, "SELECT count(*) FROM grids").await, ["0"]);
    fixture.upstream.query_rows("DELETE FROM grids WHERE id = 2").await;
    query_rows(&fixture.client, "ALTER SOURCE tms REFRESH").await;
    fixture.check_change("", "TABLE grids").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_spilled_transaction_over_rows_with_and_without_toast_values_is_applied() {
    let flags = [
        "--coordinators=1",
        "--frontends=1",
        "--ingest-workers=1",
        "--clusters=1",
        "--set=frontend.write-buffer-bytes=200000",
    ];
    let table = format!(
        "CREATE TABLE notes (id int PRIMARY KEY, version int, body text);
        INSERT INTO notes SELECT id, 0, CASE WHEN id % 2 = 0 THEN {LARGE_TEXT} END FROM generate_series(1, 500) AS id"
    );
    let fixture =
        Fixture::connect_systems(TestCluster::start(&flags), Upstream::start(""), &[&table, PUBLISH_ALL]).await;
    fixture.create_source().await;
    fixture
        .check_change(&"UPDATE notes SET version = version + id;".repeat(8), "SELECT id, version, md5(body) FROM notes")
        .await;
}
