//! `CREATE OR REPLACE` keeps a view whose meaning is unchanged.

use tokio_postgres::Client;

use crate::common::{TestCluster, query_integer, query_rows};

/// Returns the creation time of the view `v` after `sql`.
async fn run_and_get_definition_time(client: &Client, sql: &str) -> i64 {
    query_rows(client, sql).await;
    query_integer(client, "SELECT coalesce(replaced_at, created_at) FROM tidemark.objects WHERE name = 'v'").await
}

#[tokio::test]
async fn a_repeated_definition_replaces_a_view_only_if_its_meaning_has_changed() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE SCHEMA s").await;
    let (add_column, set_zone) = ("ALTER TABLE trips ADD fare int DEFAULT 3", "SET TimeZone = 'Asia/Tokyo'");
    for kind in ["VIEW", "MATERIALIZED VIEW"] {
        for (query, change, is_kept) in [
            ("SELECT a.id, count(*) FROM trips a JOIN trips b ON a.id < b.id GROUP BY 1", add_column, true),
            ("SELECT id FROM (SELECT * FROM trips) t WHERE id > 1", add_column, true),
            ("SELECT * FROM trips", add_column, false),
            ("SELECT count(*) FROM (SELECT DISTINCT * FROM trips) t", add_column, false),
            ("SELECT max(at) FROM trips", set_zone, true),
            ("SELECT abs(id % 7) AS a, upper(id::text) || id AS b FROM trips", set_zone, true),
            ("SELECT concat(id, at) FROM trips", set_zone, kind == "VIEW"),
            ("SELECT to_jsonb(trips) FROM trips", set_zone, kind == "VIEW"),
            ("SELECT date_trunc('day', at) FROM trips", set_zone, kind == "VIEW"),
            ("SELECT id FROM trips WHERE id = 's'::regnamespace::oid", "DROP SCHEMA s; CREATE SCHEMA s", false),
            ("SELECT id FROM trips WHERE id = 's'::regnamespace::oid", add_column, true),
            ("SELECT id FROM trips WHERE at > '2020-01-01'", set_zone, false),
            ("SELECT at::date FROM trips", set_zone, kind == "VIEW"),
        ] {
            let definition = format!("CREATE OR REPLACE {kind} v AS {query}");
            query_rows(&client, "SET TimeZone = 'UTC'; CREATE TABLE trips (id int, at timestamptz)").await;
            let created_at = run_and_get_definition_time(&client, &definition).await;
            query_rows(&client, change).await;
            // A materialized view keeps its zone unless the statement names one.
            let definition = match kind != "VIEW" && change == set_zone {
                true => {
                    assert_eq!(run_and_get_definition_time(&client, &definition).await, created_at, "{definition}");
                    format!("CREATE OR REPLACE {kind} v WITH (TIME ZONE 'Asia/Tokyo') AS {query}")
                }
                false => definition,
            };
            assert_eq!(run_and_get_definition_time(&client, &definition).await == created_at, is_kept, "{definition}");
            query_rows(&client, "DROP TABLE trips CASCADE").await;
        }
    }
}

#[tokio::test]
async fn other_options_alter_a_materialized_view_in_place() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let define = |options| format!("CREATE OR REPLACE MATERIALIZED VIEW v {options} AS SELECT count(*) FROM trips");
    query_rows(&client, "CREATE TABLE trips (id int)").await;
    let created_at = run_and_get_definition_time(&client, &define("")).await;
    query_rows(&client, "ALTER MATERIALIZED VIEW v SET (RETAIN HISTORY FOR '1s')").await;
    for (options, retention_ms) in
        [("", 1000), ("WITH (RETAIN HISTORY FOR '2s')", 2000), ("WITH (RETAIN HISTORY FOR '0s')", 0)]
    {
        assert_eq!(run_and_get_definition_time(&client, &define(options)).await, created_at);
        let sql = "SELECT retain_history_ms FROM tidemark.objects WHERE name = 'v'";
        assert_eq!(query_integer(&client, sql).await, retention_ms);
    }
}

#[tokio::test]
async fn another_zone_replaces_only_the_materialized_views_whose_rows_depend_on_it() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE trips (id int, at timestamptz, due timestamptz); CREATE TABLE fares (id int)")
        .await;
    for (query, is_kept) in [
        ("SELECT g FROM trips, generate_series(0, id, 2) g", true),
        ("SELECT g FROM trips, generate_series(at, at + '2 hours', '1 hour') g", true),
        ("SELECT g FROM trips, generate_series(at, at + '99 hours', '1 day') g", false),
        ("SELECT jsonb_object_agg(id, id) FROM trips", true),
        ("SELECT jsonb_agg(id) OVER (PARTITION BY at) FROM trips", true),
        ("SELECT json_agg(f)::text FROM fares f", true),
        ("SELECT json_agg(t)::text FROM trips t", false),
        ("SELECT jsonb_agg(due) FROM trips", false),
        ("SELECT due::date FROM trips", false),
        ("SELECT jsonb_object_agg(at, id) FROM trips", false),
        ("SELECT jsonb_agg((id, id)), max(at) FROM trips", true),
        ("SELECT jsonb_agg((id, ARRAY[at])) FROM trips", false),
        ("SELECT (id, (id, due))::text FROM trips", false),
        ("SELECT id FROM trips WHERE mz_now() < at + INTERVAL '15 minutes'", true),
        ("SELECT id FROM trips WHERE mz_now() < at + INTERVAL '1 month'", false),
        ("SELECT extract(epoch FROM at), at AT TIME ZONE 'UTC', at - due AS error FROM trips", true),
        ("SELECT extract(hour FROM at) FROM trips", false),
        (
            "SELECT date_bin('1 hour', at, '2020-01-01Z'), date_trunc('day', at, 'UTC'), to_timestamp(id) FROM trips",
            true,
        ),
        ("SELECT (array_agg(at ORDER BY id))[1] FROM trips", true),
    ] {
        let define = |zone| format!("CREATE OR REPLACE MATERIALIZED VIEW v WITH (TIME ZONE '{zone}') AS {query}");
        let created_at = run_and_get_definition_time(&client, &define("Europe/Paris")).await;
        let later_created_at = run_and_get_definition_time(&client, &define("America/Denver")).await;
        assert_eq!(later_created_at == created_at, is_kept, "{query}");
    }
}
