//! The output of `pg_dump` loads into PostgreSQL and Tidemark, where every relation has the rows of the original.

use std::process::Command;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio_postgres::{Client, NoTls};

use crate::common::{TestCluster, query_rows};

const SCHEMA_COUNT: u64 = 12;
const STATEMENT_COUNT: usize = 45;
/// Few names are reused often, so that renames exchange them and added columns collide.
const RELATION_NAMES: [&str; 14] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "a_pkey"];
const COLUMN_NAMES: [&str; 6] = ["id", "dock", "weight", "site", "\"Load\"", "size"];
/// `$R` and `$S` are relations, `$k` is the first column of `$R`, `$x` another one, and `$y` a column of `$S`.
const QUERIES: [&str; 14] = [
    "SELECT * FROM $R WHERE $x > 1",
    "TABLE $R",
    "SELECT r.*, s.$y AS other FROM $R r JOIN $S s ON r.$x = s.$y",
    "SELECT * FROM $R r NATURAL JOIN $S s",
    "SELECT $k, to_jsonb(r)::text AS document FROM $R r",
    "SELECT *, to_jsonb($R.*)::text AS document FROM $R",
    "SELECT *, to_jsonb(r)::text AS document FROM $R r NATURAL JOIN $S s",
    "SELECT $x, (SELECT count(*) FROM $S s WHERE s.$y <= $k AND to_jsonb(s) ? 'site')::int AS total FROM $R",
    "SELECT r.$k, r.$x AS dependent, count(*)::int AS total FROM $R r, $S s GROUP BY r.$k",
    "SELECT r.*, sum(s.$y)::int AS total FROM $R r LEFT JOIN $S s ON s.$y < r.$x GROUP BY 1",
    "WITH rows AS (SELECT * FROM $R GROUP BY $k) SELECT * FROM rows UNION ALL TABLE $R",
    "SELECT $x, count(*)::int AS total FROM $R GROUP BY $x",
    "SELECT $x FROM $R WHERE EXISTS (SELECT * FROM $S s WHERE s.$y = $k)",
    "SELECT $k, to_jsonb(r)::text AS document FROM $R r GROUP BY $k",
];
const DEFINITIONS: [&str; 12] = [
    "CREATE VIEW $N AS $Q",
    "CREATE VIEW $N AS $Q",
    "CREATE MATERIALIZED VIEW $N AS $Q",
    "CREATE MATERIALIZED VIEW $N AS $Q",
    "CREATE TABLE $N (id int PRIMARY KEY, dock int); INSERT INTO $N VALUES (1, 2), (2, 2), (3, NULL)",
    "ALTER TABLE $R ADD $c int DEFAULT 3",
    "ALTER TABLE $R ADD $c int",
    "ALTER TABLE $R RENAME $x TO $c",
    "ALTER TABLE $R RENAME TO $N",
    "ALTER TABLE $R DROP $x",
    "CREATE INDEX ON $R ($x)",
    "ALTER TABLE $R ADD PRIMARY KEY ($k)",
];

/// Lists the relations of the schemas that match `pattern`.
async fn list_relations(client: &Client, pattern: &str, name: &str) -> Vec<String> {
    let relations = "pg_class JOIN pg_namespace n ON n.oid = relnamespace";
    let condition = format!("nspname LIKE '{pattern}' AND relkind IN ('r', 'v', 'm')");
    query_rows(client, &format!("SELECT {name} FROM {relations} WHERE {condition} ORDER BY nspname, relname")).await
}

async fn list_columns(client: &Client, relation: &str, condition: &str) -> Vec<String> {
    let condition = format!("attrelid = '{relation}'::regclass AND attnum > 0 AND {condition}");
    query_rows(client, &format!("SELECT quote_ident(attname) FROM pg_attribute WHERE {condition} ORDER BY attnum"))
        .await
}

/// Runs random DDL in a new schema, and returns the statements that have succeeded.
async fn create_random_schema(client: &Client, seed: u64) -> Vec<String> {
    let (mut random, schema) = (StdRng::seed_from_u64(seed), format!("seed_{seed}"));
    let mut statements = vec![format!(
        "CREATE SCHEMA {schema}; SET search_path = {schema};
         CREATE TABLE a (id int PRIMARY KEY, weight int); INSERT INTO a VALUES (1, 2), (2, 3), (4, 3);
         CREATE TABLE b (dock int, id int); INSERT INTO b VALUES (1, 1), (2, 4), (3, 4)"
    )];
    query_rows(client, &statements[0]).await;
    for _ in 0..STATEMENT_COUNT {
        let relations = list_relations(client, &schema, "relname").await;
        let tables =
            query_rows(client, &format!("SELECT tablename FROM pg_tables WHERE schemaname = '{schema}' ORDER BY 1"))
                .await;
        let [first, second] = [0.7, 0.5].map(|probability| {
            if random.random_bool(probability) { &tables } else { &relations }.choose(&mut random).unwrap()
        });
        let first_columns = list_columns(client, first, "atttypid = 23").await;
        let second_columns = list_columns(client, second, "atttypid = 23").await;
        let statement = (DEFINITIONS.choose(&mut random).unwrap())
            .replace("$Q", QUERIES.choose(&mut random).unwrap())
            .replace("$N", RELATION_NAMES.choose(&mut random).unwrap())
            .replace("$c", COLUMN_NAMES.choose(&mut random).unwrap())
            .replace("$R", first)
            .replace("$S", second)
            .replace("$k", first_columns.first().map_or("id", String::as_str))
            .replace("$x", first_columns.choose(&mut random).map_or("id", String::as_str))
            .replace("$y", second_columns.choose(&mut random).map_or("id", String::as_str));
        match client.simple_query(&statement).await {
            Ok(_) => statements.push(statement),
            Err(error) => assert_ne!(error.code().unwrap().code(), "XX000", "{statement}: {error:?}"),
        }
    }
    statements
}

/// Returns the columns, the constraints and the sorted rows of `relation`.
async fn describe_relation(client: &Client, relation: &str) -> Vec<String> {
    let constraints = format!("SELECT conname FROM pg_constraint WHERE conrelid = '{relation}'::regclass ORDER BY 1");
    let mut rows = query_rows(client, &format!("TABLE {relation}")).await;
    rows.sort();
    [list_columns(client, relation, "true").await, query_rows(client, &constraints).await, rows].concat()
}

fn run_program(program: &str, arguments: &[&str]) -> Result<(), String> {
    let output = Command::new(program).args(arguments).output().unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8_lossy(&output.stderr).into_owned())
}

/// `DUMP_TEST_FIRST_SEED` selects other schemas.
#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn dumps_of_random_schemas_load_with_the_same_rows() {
    let (source, target) = (TestCluster::start_small(), TestCluster::start_small());
    let postgres = tidemark_conformance::ScratchPostgres::start().unwrap();
    let client = source.connect(0).await;
    let first_seed = std::env::var("DUMP_TEST_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    for seed in first_seed..first_seed + SCHEMA_COUNT {
        let statements = create_random_schema(&client, seed).await;
        assert!(statements.len() > STATEMENT_COUNT / 5, "seed {seed} has only {statements:?}");
        let (schema, context) = (format!("seed_{seed}"), format!("seed {seed}:\n{};\n", statements.join(";\n")));
        let path = source.get_directory().join("dump.sql").display().to_string();
        run_program("pg_dump", &[&source.get_url(0), "-f", &path]).unwrap();
        for url in [postgres.get_url(), target.get_url(0)] {
            let load = run_program("psql", &[&url, "-Xqb", "-v", "ON_ERROR_STOP=1", "-f", &path]);
            load.unwrap_or_else(|error| panic!("{context}{url}: {error}"));
            let (loaded, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
            tokio::spawn(connection);
            for relation in list_relations(&client, &schema, "nspname || '.' || relname").await {
                let expected = describe_relation(&client, &relation).await;
                assert_eq!(describe_relation(&loaded, &relation).await, expected, "{context}{url}: {relation}");
            }
        }
        query_rows(&client, &format!("DROP SCHEMA {schema} CASCADE")).await;
    }
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn a_dump_keeps_the_instants_of_literals_in_another_time_zone() {
    let (source, target) = (TestCluster::start_small(), TestCluster::start_small());
    let postgres = tidemark_conformance::ScratchPostgres::start().unwrap();
    let client = source.connect(0).await;
    let schema = "SET TIME ZONE 'Asia/Tokyo';
        CREATE TABLE scans (id int, at timestamptz DEFAULT '2020-01-01 01:00' CHECK (at >= '2020-01-01'), day date, note text);
        INSERT INTO scans VALUES (1, '2020-01-01 08:00', '2020-01-01', '2020-01-01'), (2, '2021-01-01', NULL, NULL);
        CREATE VIEW by_day AS SELECT id FROM scans WHERE at >= '2020-01-01' AND day = '2020-01-01';
        CREATE VIEW by_note AS SELECT id FROM scans WHERE at >= '2020-01-01' AND note = '2020-01-01';
        CREATE VIEW by_notes AS SELECT id FROM scans WHERE at >= '2020-01-01' AND note IN ('2020-01-01', '2020-02-01');
        CREATE VIEW by_list AS SELECT id FROM scans WHERE at IN ('2020-01-01 08:00', '2020-01-02');
        CREATE VIEW by_union AS SELECT count(*) FROM (SELECT at FROM scans INTERSECT SELECT '2020-01-01 08:00') AS times;
        CREATE VIEW by_greatest AS SELECT id FROM scans WHERE id = 1
            AND at >= greatest(timestamptz '2020-01-01 06:00', timestamptz '2020-01-01');
        CREATE VIEW by_constants AS SELECT 1 AS id
            WHERE timestamptz '2020-01-01' = '2019-12-31 15:00Z' AND timestamptz '2020-01-02' = '2020-01-01 15:00Z';
        CREATE VIEW by_cast AS SELECT id FROM scans WHERE at::date = '2020-01-01 08:00'::timestamptz::date;
        CREATE VIEW by_between AS SELECT id FROM scans WHERE '2020-01-01 08:00' BETWEEN note AND at;
        CREATE VIEW by_items AS SELECT id FROM scans WHERE '2020-01-01 08:00' IN (note, at, '2019-01-01', to_timestamp(0));
        CREATE MATERIALIZED VIEW listed AS SELECT id FROM scans WHERE at = ANY ('{2020-01-01 08:00}')";
    query_rows(&client, schema).await;
    let path = source.get_directory().join("dump.sql").display().to_string();
    run_program("pg_dump", &[&source.get_url(0), "-f", &path]).unwrap();
    for url in [postgres.get_url(), target.get_url(0)] {
        run_program("psql", &[&url, "-Xqb", "-v", "ON_ERROR_STOP=1", "-f", &path]).unwrap();
        let (loaded, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
        tokio::spawn(connection);
        for view in [
            "by_day",
            "by_note",
            "by_notes",
            "by_list",
            "by_union",
            "by_greatest",
            "by_constants",
            "by_cast",
            "by_between",
            "by_items",
            "listed",
        ] {
            assert_eq!(
                query_rows(&loaded, &format!("SET TIME ZONE 'UTC'; TABLE {view}")).await,
                ["1"],
                "{url}: {view}"
            );
        }
        let insert = "INSERT INTO scans VALUES (3) RETURNING at";
        assert_eq!(query_rows(&loaded, insert).await, ["2019-12-31 16:00:00+00"], "{url}");
    }
}

#[tokio::test]
#[ignore = "needs tests/clients/run"]
async fn a_dump_has_the_grammar_of_postgresql_and_the_types_of_the_original() {
    let (source, target) = (TestCluster::start_small(), TestCluster::start_small());
    let postgres = tidemark_conformance::ScratchPostgres::start().unwrap();
    let client = source.connect(0).await;
    for statement in [
        "CREATE TABLE docks (id int, at timestamp DEFAULT timestamptz '2020-01-01 00:00Z' AT TIME ZONE 'utc',
            a bool DEFAULT 1 BETWEEN 0 AND 2, b bool DEFAULT 1 IN (1, 2), c bool DEFAULT 'a' NOT LIKE 'b',
            d bool DEFAULT 1 = ANY ('{1}'), e bool DEFAULT NOT true, f int DEFAULT ARRAY[1, 2][2],
            CHECK (string_to_array(id::text, ',')[1] <> ''))",
        "CREATE TABLE markers (id int); CREATE TABLE loads (dock int, weight int)",
        "INSERT INTO docks VALUES (1); INSERT INTO markers VALUES (1), (2); INSERT INTO loads VALUES (1, 2), (1, 3), (2, 9)",
        "CREATE VIEW aliases AS SELECT dock year, subquery_1.*, (weight)day, column1 of, ARRAY[dock, weight][2] over_all
            FROM (TABLE loads), (VALUES (1))CROSS JOIN (SELECT 2 AS two) subquery_1",
        "CREATE MATERIALIZED VIEW totals AS SELECT dock, sum(weight) w, count(*) n FROM loads GROUP BY dock",
        "CREATE VIEW averages AS SELECT w / n FROM totals",
        "ALTER TABLE loads ALTER weight TYPE bigint",
        "ALTER TABLE markers DROP id",
    ] {
        query_rows(&client, statement).await;
    }
    let path = source.get_directory().join("dump.sql").display().to_string();
    for options in [&[][..], &["--quote-all-identifiers"]] {
        run_program("pg_dump", &[&[&source.get_url(0), "-f", &path], options].concat()).unwrap();
        for url in [postgres.get_url(), target.get_url(0)] {
            run_program("psql", &[&url, "-Xqb", "-v", "ON_ERROR_STOP=1", "-f", &path]).unwrap();
            let (loaded, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
            tokio::spawn(connection);
            assert_eq!(query_rows(&loaded, "SELECT count(*) FROM markers").await, ["2"], "{url}");
            for relation in ["docks", "aliases", "totals", "averages"] {
                let expected = describe_relation(&client, relation).await;
                assert_eq!(describe_relation(&loaded, relation).await, expected, "{url}: {relation}");
            }
            let defaults = query_rows(&loaded, "INSERT INTO docks VALUES (1) RETURNING *").await;
            assert_eq!(defaults, query_rows(&client, "TABLE docks").await, "{url}");
            query_rows(&loaded, "DROP TABLE docks, markers, loads CASCADE").await;
        }
    }
}
