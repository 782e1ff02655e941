//! `tidemark backup` and `tidemark restore`.

use std::cell::Cell;
use std::path::Path;
use std::process::Output;

use tokio_postgres::{Client, NoTls};

use crate::common::{TestCluster, get_binary_path, query_error, query_rows, wait_until_rows};
use crate::operations::{SMALL_CLUSTER, expect_failure, expect_success};

const SCHEMA: &[&str] = &[
    "CREATE TABLE dropped (a int)",
    "DROP TABLE dropped",
    "CREATE ROLE readers",
    "CREATE ROLE analyst LOGIN PASSWORD 'secret'",
    "GRANT readers TO analyst",
    "CREATE SCHEMA \"Freight Ops\"",
    "CREATE TABLE \"Freight Ops\".loads (region text, id int, weight numeric CHECK (weight > 0), tags jsonb, \
     PRIMARY KEY (region, id)) PARTITION BY HASH (region) PARTITIONS 3",
    "INSERT INTO \"Freight Ops\".loads SELECT 'r' || id % 7, id, id * 1.50, '{\"a\": [1, null]}' \
     FROM generate_series(1, 5000) id",
    "CREATE VIEW heavy AS SELECT * FROM \"Freight Ops\".loads WHERE weight > 100",
    "CREATE MATERIALIZED VIEW totals IN CLUSTER cluster_1 WITH (RETAIN HISTORY FOR '1h') AS \
     SELECT region, sum(weight) AS weight FROM heavy GROUP BY region",
    "CREATE TABLE notes (body text)",
    "INSERT INTO notes VALUES ('same'), ('same'), (NULL), (E'tab\\t\\u00e9')",
    "CREATE MATERIALIZED VIEW old_notes AS SELECT * FROM notes",
    "ALTER TABLE notes ADD COLUMN priority int DEFAULT 5",
    "INSERT INTO notes VALUES ('new', 1)",
    "CREATE TABLE empty (a int PRIMARY KEY)",
    "CREATE MATERIALIZED VIEW combined AS SELECT count(*) FROM totals, old_notes",
    "CREATE INDEX ON totals (weight)",
    "ALTER CLUSTER cluster_1 SET (REPLICATION FACTOR 2)",
    "GRANT SELECT ON totals TO readers",
];
const QUERIES: &[&str] = &[
    "SELECT * FROM \"Freight Ops\".loads ORDER BY id",
    "SELECT * FROM \"Freight Ops\".loads WHERE region = 'r3' AND id = 10",
    "SELECT count(*) FROM heavy",
    "SELECT * FROM totals ORDER BY 1",
    "SELECT * FROM notes ORDER BY 1, 2",
    "SELECT * FROM old_notes ORDER BY 1",
    "SELECT * FROM empty",
    "SELECT * FROM combined",
    "SHOW CREATE MATERIALIZED VIEW totals",
    "SELECT indexname FROM pg_indexes ORDER BY 1",
    "SELECT rolname, rolcanlogin, rolsuper FROM pg_roles ORDER BY 1",
    "SELECT count(*) FROM tidemark.placements WHERE name = 'totals'",
];
const DAY_MS: u64 = 86_400_000;

async fn read_timestamp(client: &Client) -> u64 {
    query_rows(client, "SELECT mz_now()").await[0].parse().unwrap()
}

async fn run_on_backup(cluster: &TestCluster, arguments: &[&str], directory: &Path) -> Output {
    let mut command = tokio::process::Command::new(get_binary_path());
    command.args(arguments).arg(directory).arg("--data-dir").arg(cluster.get_directory()).output().await.unwrap()
}

#[tokio::test]
async fn a_restore_recreates_everything_after_the_backups_timestamp() {
    // The source's clock is a year ahead of the target's.
    let future_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 365 * DAY_MS;
    let source =
        TestCluster::start(&[&SMALL_CLUSTER[..3], &[&format!("--set=coordinator.min-timestamp={future_ms}")]].concat());
    let (client, directory) = (source.connect(0).await, tempfile::tempdir().unwrap());
    for sql in SCHEMA {
        query_rows(&client, sql).await;
    }
    let mut expected_results = Vec::new();
    for sql in QUERIES {
        expected_results.push(query_rows(&client, sql).await);
    }
    let source_timestamp = read_timestamp(&client).await;
    // Partitions of `loads` exceed this limit and are read in pages.
    expect_success(run_on_backup(&source, &["backup", "--max-read-bytes=10000"], directory.path()).await);
    wait_until_rows(&client, "SELECT name FROM tidemark.nodes WHERE role = 'frontend'", &["frontend-0"]).await;
    drop(source);

    let mut target = TestCluster::start(&["--coordinators=1", "--frontends=1"]);
    let output = expect_success(run_on_backup(&target, &["restore"], directory.path()).await);
    assert!(output.contains("Restored 5005 rows"), "{output}");
    assert!(read_timestamp(&target.connect(0).await).await > source_timestamp);
    target.crash_and_restart();
    let client = target.connect(0).await;
    assert!(read_timestamp(&client).await > source_timestamp);
    for (sql, expected) in QUERIES.iter().zip(expected_results) {
        assert_eq!(query_rows(&client, sql).await, expected, "{sql}");
    }
    assert_eq!(query_error(&client, "INSERT INTO \"Freight Ops\".loads VALUES ('r1', 1, 1)").await.0, "23505");
    assert_eq!(query_error(&client, "INSERT INTO \"Freight Ops\".loads VALUES ('r1', 0, -1)").await.0, "23514");
    query_rows(&client, "INSERT INTO notes (body) VALUES ('later')").await;
    assert_eq!(query_rows(&client, "SELECT * FROM combined").await, ["42"]);

    let get_url = |password| target.get_url(0).replace("postgres@", &format!("analyst:{password}@"));
    assert!(tokio_postgres::connect(&get_url("wrong"), NoTls).await.is_err());
    let (analyst, connection) = tokio_postgres::connect(&get_url("secret"), NoTls).await.unwrap();
    tokio::spawn(connection);
    assert_eq!(query_rows(&analyst, "SELECT count(*) FROM totals").await, ["7"]);
    assert_eq!(query_error(&analyst, "SELECT * FROM notes").await.0, "42501");
}

#[tokio::test]
async fn a_backup_under_load_has_one_timestamp() {
    let source = TestCluster::start(&[&SMALL_CLUSTER[..], &["--set=coordinator.default-history=1ms"]].concat());
    let (client, directory) = (source.connect(0).await, tempfile::tempdir().unwrap());
    for table in ["debits", "credits"] {
        let partitioning = "PARTITION BY HASH (id) PARTITIONS 4";
        query_rows(&client, &format!("CREATE TABLE {table} (id int PRIMARY KEY, version int) {partitioning}")).await;
        query_rows(&client, &format!("INSERT INTO {table} SELECT id, 0 FROM generate_series(1, 2000) id")).await;
    }
    // Every transaction changes every row, so the rows of one timestamp have one version.
    let (is_done, version) = (Cell::new(false), Cell::new(0));
    let write_version = async || {
        query_rows(&client, "UPDATE debits SET version = version + 1; UPDATE credits SET version = version + 1").await;
        version.set(version.get() + 1);
    };
    write_version().await;
    let backup = async {
        expect_success(run_on_backup(&source, &["backup", "--max-read-bytes=100"], directory.path()).await);
        is_done.set(true);
    };
    tokio::join!(backup, async {
        while !is_done.get() {
            write_version().await;
        }
    });
    drop(source);

    let target = TestCluster::start_small();
    expect_success(run_on_backup(&target, &["restore"], directory.path()).await);
    let sql = "SELECT count(*), min(version) = max(version), min(version) > 0 \
               FROM (SELECT * FROM debits UNION ALL SELECT * FROM credits) entries";
    assert_eq!(query_rows(&target.connect(0).await, sql).await, ["4000|t|t"]);
}

#[tokio::test]
async fn a_backup_survives_the_ddl_that_ends_a_table_or_a_history() {
    let source = TestCluster::start_small();
    let client = source.connect(0).await;
    let schema = "CREATE TABLE staging (id int PRIMARY KEY);
        CREATE TABLE loads (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2;
        CREATE MATERIALIZED VIEW load_count WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM loads;
        INSERT INTO staging VALUES (0); INSERT INTO loads SELECT generate_series(1, 1000)";
    query_rows(&client, schema).await;
    let statements = [
        "INSERT INTO loads SELECT * FROM staging; DROP TABLE staging",
        "CREATE OR REPLACE MATERIALIZED VIEW load_count WITH (RETAIN HISTORY FOR '1h') AS SELECT count(id) FROM loads",
    ];
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for (sql, directory) in statements.iter().zip(&directories) {
        // Pages of a few rows keep the backup running until the statement has committed.
        let backup = run_on_backup(&source, &["backup", "--max-read-bytes=10"], directory.path());
        let (output, _) = tokio::join!(backup, async {
            while !directory.path().join("catalog.bin").exists() {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            query_rows(&client, sql).await
        });
        assert!(expect_success(output).contains("Backed up 1001 rows"));
    }
    drop(source);

    let target = TestCluster::start_small();
    expect_success(run_on_backup(&target, &["restore"], directories[1].path()).await);
    assert_eq!(query_rows(&target.connect(0).await, "TABLE load_count").await, ["1001"]);
}

#[tokio::test]
async fn a_restore_keeps_the_default_cluster() {
    let flags = [&SMALL_CLUSTER[..3], &["--workers-per-cluster=1"]].concat();
    let (source, directory) = (TestCluster::start(&flags), tempfile::tempdir().unwrap());
    let definition = "CREATE OR REPLACE MATERIALIZED VIEW answer AS SELECT 42";
    let get_oid =
        async |client: &Client| query_rows(client, &format!("{definition}; SELECT 'answer'::regclass::oid")).await;
    let client = source.connect(0).await;
    query_rows(&client, "DROP CLUSTER cluster_0").await;
    let expected = get_oid(&client).await;
    expect_success(run_on_backup(&source, &["backup"], directory.path()).await);
    drop(source);

    let target = TestCluster::start(&flags);
    expect_success(run_on_backup(&target, &["restore"], directory.path()).await);
    assert_eq!(get_oid(&target.connect(0).await).await, expected);
}

#[tokio::test]
async fn a_restore_refuses_a_damaged_backup_and_a_used_deployment() {
    let (cluster, directory) = (TestCluster::start_small(), tempfile::tempdir().unwrap());
    let (client, backup) = (cluster.connect(0).await, directory.path());
    expect_failure(run_on_backup(&cluster, &["restore"], backup).await, "is not a complete backup");
    query_rows(&client, "CREATE TABLE t (a int PRIMARY KEY)").await;
    query_rows(&client, "INSERT INTO t VALUES (1)").await;
    expect_success(run_on_backup(&cluster, &["backup"], backup).await);
    expect_failure(run_on_backup(&cluster, &["backup"], backup).await, "is not empty");
    expect_success(run_on_backup(&cluster, &["restore", "--verify-only"], backup).await);
    expect_failure(run_on_backup(&cluster, &["restore"], backup).await, "this one has table public.t");
    query_rows(&client, "DROP TABLE t").await;

    let rows_path = backup.join("1-0.rows");
    let intact = std::fs::read(&rows_path).unwrap();
    let flipped = intact.iter().map(|byte| byte ^ 1).collect();
    for damaged in [flipped, Vec::new()] {
        std::fs::write(&rows_path, damaged).unwrap();
        expect_failure(run_on_backup(&cluster, &["restore"], backup).await, "1-0.rows is corrupt");
    }
    std::fs::write(&rows_path, intact).unwrap();
    let manifest_path = backup.join("manifest.json");
    let intact = std::fs::read_to_string(&manifest_path).unwrap();
    std::fs::write(&manifest_path, intact.replace("\"timestamp\": 1", "\"timestamp\": 5")).unwrap();
    expect_failure(run_on_backup(&cluster, &["restore"], backup).await, "manifest.json is corrupt");
    std::fs::write(&manifest_path, intact).unwrap();
    let flag = format!("--min-timestamp={}", u64::MAX);
    expect_failure(run_on_backup(&cluster, &["restore", &flag], backup).await, "exceeds the maximum");
    assert_eq!(query_error(&client, "SELECT * FROM t").await.0, "42P01");

    let min_timestamp = read_timestamp(&client).await + DAY_MS;
    expect_success(run_on_backup(&cluster, &["restore", &format!("--min-timestamp={min_timestamp}")], backup).await);
    assert!(read_timestamp(&client).await > min_timestamp);
    assert_eq!(query_rows(&client, "SELECT * FROM t").await, ["1"]);
}
