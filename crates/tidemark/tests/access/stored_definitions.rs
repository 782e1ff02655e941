//! Views, defaults and constraints in another session than the one that created them.

use tidemark_conformance::ScratchPostgres;

use crate::access::{assert_same_results, connect_to};
use crate::common::{TestCluster, query_rows};

const SCANS: &str = "CREATE TABLE scans (id int PRIMARY KEY, at timestamptz);
    INSERT INTO scans VALUES (1, '2024-09-30 20:00Z'), (2, '2024-10-01 02:00Z'), (4, '2024-10-15 12:00Z')";

async fn compare_with_postgresql(statements: &[&str]) {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    assert_same_results(&cluster.connect(0).await, &connect_to(&postgres.get_url()).await, statements).await;
}

#[tokio::test]
async fn a_plain_view_converts_constants_in_the_time_zone_of_its_reader() {
    let read_views = "TABLE october; TABLE after_literal; TABLE constants; TABLE nested";
    compare_with_postgresql(&[
        SCANS,
        "CREATE VIEW october AS SELECT sum(id) FROM scans WHERE date_trunc('month', at) = DATE '2024-10-01'",
        "CREATE VIEW after_literal AS SELECT sum(id) FROM scans WHERE at >= '2024-10-01'",
        "SET TimeZone = 'Asia/Tokyo'",
        "CREATE VIEW constants (a, b, c, d, e) AS SELECT TIMESTAMPTZ '2024-10-01 02:00Z'::date,
            TIMESTAMPTZ '2024-10-01 02:00'::text, '2024-10-01'::text::timestamptz, '{2024-10-01}'::timestamptz[],
            (SELECT count(*) FROM scans WHERE at IN (TIMESTAMP '2024-09-30 22:00', '2024-10-15 21:00'::timestamptz))",
        "CREATE VIEW nested AS SELECT a, sum, c < '2024-10-01 10:00' FROM constants, october",
        read_views,
        "SET TimeZone = 'America/New_York'",
        read_views,
        "CREATE MATERIALIZED VIEW stored AS TABLE october",
        "SET TimeZone = 'UTC'",
        "TABLE stored",
    ])
    .await;
}

#[tokio::test]
async fn defaults_and_checks_use_the_time_zone_of_the_writer() {
    compare_with_postgresql(&[
        "CREATE TABLE slots (
            at timestamptz CHECK (extract(hour FROM at) >= 8) CHECK (at < TIMESTAMP '2030-01-01 12:00'),
            local_start timestamptz DEFAULT DATE '2030-01-01', fixed_start timestamptz DEFAULT '2030-01-01')",
        "SET TimeZone = 'America/New_York'",
        "INSERT INTO slots VALUES ('2024-10-01 07:00') -- fails",
        "INSERT INTO slots VALUES ('2024-10-01 22:00'), ('2030-01-01 11:00')",
        "ALTER TABLE slots ADD added_start timestamptz DEFAULT DATE '2030-01-01'",
        "SET TimeZone = 'Asia/Tokyo'",
        "INSERT INTO slots VALUES ('2024-11-01 10:00')",
        "UPDATE slots SET local_start = DEFAULT WHERE at < '2024-10-05'",
        "UPDATE slots SET at = '2024-10-01 07:00' -- fails",
        "SELECT * FROM slots ORDER BY at",
    ])
    .await;
}

#[tokio::test]
async fn only_a_whole_row_reference_gains_an_added_column() {
    compare_with_postgresql(&[
        "CREATE TABLE docks (id int); CREATE TABLE sites (id int PRIMARY KEY, site text)",
        "INSERT INTO docks VALUES (1); INSERT INTO sites VALUES (1, 'north')",
        "CREATE VIEW documents AS SELECT to_jsonb(docks), docks.* FROM docks",
        "CREATE VIEW joined AS SELECT *, to_jsonb(d.*) FROM docks d NATURAL JOIN sites",
        "CREATE VIEW unambiguous AS SELECT site, (SELECT site FROM docks) AS outer_site FROM docks, sites",
        "CREATE VIEW nested AS SELECT jsonb_agg(documents) FROM documents",
        "PREPARE scan AS TABLE nested; EXECUTE scan",
        "ALTER TABLE docks ADD site text DEFAULT 'south'",
        "TABLE documents; TABLE joined; TABLE unambiguous; EXECUTE scan",
    ])
    .await;
}

#[tokio::test]
async fn a_view_keeps_its_relations_in_another_search_path() {
    compare_with_postgresql(&[
        "CREATE SCHEMA a; CREATE SCHEMA b; CREATE SCHEMA c; CREATE VIEW b.t AS SELECT 'b' AS x; CREATE VIEW c.t AS SELECT 'c' AS y",
        "SET search_path = a, c, b",
        "CREATE VIEW public.v AS SELECT *, current_schema, 't'::regclass::text FROM t, b.t AS other",
        "CREATE VIEW a.t AS SELECT 'a' AS z; TABLE public.v",
        "SET search_path = b",
        "TABLE public.v",
    ])
    .await;
}

#[tokio::test]
async fn an_added_column_reaches_a_materialized_view_of_whole_rows() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let views = "CREATE VIEW documents AS SELECT to_jsonb(scans) FROM scans; CREATE MATERIALIZED VIEW stored AS TABLE documents";
    query_rows(&client, &format!("{SCANS}; {views}")).await;
    query_rows(&client, "ALTER TABLE scans ADD dock int DEFAULT 7").await;
    assert_eq!(query_rows(&client, "SELECT DISTINCT to_jsonb ->> 'dock' FROM stored").await, ["7"]);
}

#[tokio::test]
async fn the_text_of_show_create_gives_the_rows_of_the_view_in_any_session() {
    let cluster = TestCluster::start_small();
    let (creator, other) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&creator, &format!("CREATE SCHEMA site; SET search_path = site; {SCANS}")).await;
    query_rows(&other, "SET TimeZone = 'America/New_York'; CREATE TABLE scans (id int, at timestamptz)").await;
    let cases = [("MATERIALIZED VIEW", "UTC"), ("MATERIALIZED VIEW", "Asia/Tokyo"), ("VIEW", "5.5")];
    for (index, (kind, time_zone)) in cases.into_iter().enumerate() {
        let query = "SELECT *, at::date AS day FROM scans WHERE at >= '2024-10-01'";
        query_rows(&creator, &format!("SET TimeZone = '{time_zone}'; CREATE {kind} public.days AS {query}")).await;
        query_rows(&creator, &format!("ALTER TABLE scans ADD added{index} int")).await;
        let rows_sql = "SELECT * FROM days ORDER BY id";
        let expected = query_rows(&other, rows_sql).await;
        let definition = query_rows(&other, &format!("SHOW CREATE {kind} days")).await.remove(0);
        query_rows(&other, &format!("DROP {kind} days; {}", definition.split_once('|').unwrap().1)).await;
        assert_eq!(query_rows(&other, rows_sql).await, expected, "{definition}");
        query_rows(&other, &format!("DROP {kind} days")).await;
    }
}
