//! DDL in one transaction with other statements.

use tidemark_conformance::ScratchPostgres;

use crate::access::{assert_same_results, connect_as, connect_to};
use crate::common::{TestCluster, query_error, query_integer, query_rows};

const LIST_TABLES: &str = "SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1";

#[tokio::test]
async fn a_string_that_fails_commits_neither_its_ddl_nor_its_rows() {
    let (cluster, server) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let (tidemark, postgres) = (cluster.connect(0).await, connect_to(&server.get_url()).await);
    assert_same_results(&tidemark, &postgres, &["CREATE TABLE events (id int); INSERT INTO events VALUES (0)"]).await;
    for sql in [
        "DROP TABLE events; SELECT 1 / count(*) FROM pg_tables WHERE tablename = 'events' -- fails",
        "CREATE TABLE a (id int); INSERT INTO a TABLE events; CREATE TABLE b (id int);
            INSERT INTO b SELECT 1 / id FROM a -- fails",
        "DELETE FROM events; CREATE TABLE events (id int) -- fails",
        "DELETE FROM events; CREATE TABLE added (id int); DROP TABLE missing -- fails",
        "DELETE FROM events; CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1);
            INSERT INTO added VALUES (1) -- fails",
        "ALTER TABLE events ADD divisor int DEFAULT 0; UPDATE events SET id = 1 / divisor -- fails",
        "DROP TABLE events; CREATE TABLE added (id int); INSERT INTO added VALUES (1); ROLLBACK",
        "CREATE TABLE added (id int); BEGIN; INSERT INTO added VALUES (1); ROLLBACK",
    ] {
        assert_same_results(&tidemark, &postgres, &[sql, "TABLE events", LIST_TABLES]).await;
    }
}

#[tokio::test]
async fn the_statements_of_a_block_see_its_ddl() {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let statements = [
        "CREATE TABLE docks (id int PRIMARY KEY, site text); INSERT INTO docks VALUES (1, 'north'), (2, 'south')",
        "CREATE TABLE staging (id int); INSERT INTO staging VALUES (7)",
        "BEGIN; INSERT INTO docks VALUES (3, 'east'); ALTER TABLE docks ADD pallets int NOT NULL DEFAULT 5",
        "UPDATE docks SET pallets = pallets + id WHERE site = 'south'",
        "INSERT INTO docks VALUES (3) ON CONFLICT (id) DO UPDATE SET pallets = docks.pallets * 2",
        "CREATE INDEX ON staging (id); SELECT * FROM staging WHERE id > 1 ORDER BY id LIMIT 1",
        "CREATE TABLE archive (id int PRIMARY KEY, pallets int); CREATE VIEW total AS SELECT sum(pallets) FROM archive",
        "TABLE total; SELECT count(*) FROM archive",
        "INSERT INTO archive SELECT id, pallets FROM docks UNION ALL SELECT id, 0 FROM staging; TABLE total",
        "SAVEPOINT s; DROP TABLE archive CASCADE; CREATE TABLE archive (note text); INSERT INTO archive VALUES ('a')",
        "TABLE archive; ROLLBACK TO s; TABLE total",
        "INSERT INTO staging VALUES (8); DROP TABLE staging; CREATE TABLE staging (note text)",
        "INSERT INTO staging VALUES ('new')",
        "CREATE TABLE scratch (id int); INSERT INTO scratch VALUES (1); DROP TABLE scratch; COMMIT",
        "TABLE docks ORDER BY id; TABLE archive ORDER BY id; TABLE total; TABLE staging",
        LIST_TABLES,
    ];
    assert_same_results(&cluster.connect(0).await, &connect_to(&postgres.get_url()).await, &statements).await;
}

#[tokio::test]
async fn a_table_and_its_view_have_their_first_rows_from_their_creation_on() {
    let mut cluster = TestCluster::start_small();
    let (client, observer) = (cluster.connect(0).await, cluster.connect(0).await);
    let script = "BEGIN;
        CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 3;
        INSERT INTO scans SELECT generate_series(1, 100);
        CREATE MATERIALIZED VIEW parities WITH (RETAIN HISTORY FOR '1h') AS
            SELECT id % 2 AS parity, sum(id) FROM scans GROUP BY 1;
        SELECT sum FROM parities WHERE parity = 1";
    assert_eq!(query_rows(&client, script).await, ["2500"]);
    assert_eq!(query_error(&observer, "TABLE scans").await.0, "42P01");
    assert_eq!(query_error(&client, "SAVEPOINT s; SUBSCRIBE parities").await.0, "25001");
    let timestamp = query_integer(&client, "ROLLBACK TO s; COMMIT; SHOW last_commit_timestamp").await;
    assert_eq!(
        query_rows(&observer, "SELECT DISTINCT created_at FROM tidemark.objects").await,
        [timestamp.to_string()]
    );
    assert_eq!(query_integer(&observer, &format!("SELECT sum(sum) FROM parities AS OF {timestamp}")).await, 5050);
    cluster.crash_and_restart();
    assert_eq!(query_integer(&cluster.connect(0).await, "SELECT sum(sum) FROM parities").await, 5050);
}

#[tokio::test]
async fn a_block_that_saw_a_table_empty_does_not_drop_it_with_a_later_row() {
    let cluster = TestCluster::start_small();
    let (client, writer) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&writer, "CREATE TABLE events (id int); CREATE MATERIALIZED VIEW copied AS TABLE events").await;
    for read in [
        "SELECT count(*) FROM events",
        "TABLE copied",
        "DECLARE scan CURSOR FOR TABLE events; FETCH ALL scan; CLOSE scan",
        "SAVEPOINT s; TABLE events; ROLLBACK TO s",
        "SAVEPOINT s; DELETE FROM events RETURNING id; ROLLBACK TO s",
        "CREATE TABLE archive (id int); INSERT INTO archive TABLE events",
    ] {
        query_rows(&client, &format!("BEGIN; {read}")).await;
        query_rows(&writer, "INSERT INTO events VALUES (1)").await;
        assert_eq!(query_error(&client, "DROP TABLE events CASCADE; COMMIT").await.0, "40001", "{read}");
        assert_eq!(query_rows(&client, "DELETE FROM events RETURNING id; SHOW TABLES").await, ["1", "events"]);
    }

    // A transaction that only adds objects loses no row, so a concurrent write does not fail it.
    query_rows(&client, "BEGIN; CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events; TABLE total").await;
    query_rows(&writer, "INSERT INTO events VALUES (1)").await;
    assert_eq!(query_rows(&client, "COMMIT; BEGIN; TABLE total; DROP TABLE events CASCADE; COMMIT").await, ["1"]);
    assert_eq!(query_error(&writer, "TABLE events").await.0, "42P01");
}

#[tokio::test]
async fn a_block_fails_if_concurrent_ddl_changes_its_effect() {
    let cluster = TestCluster::start_small();
    let operator = cluster.connect(0).await;
    query_rows(&operator, "CREATE ROLE migrator LOGIN SUPERUSER").await;
    let client = connect_as(&cluster, "migrator").await;
    let (add_column, create_view) =
        ("ALTER TABLE docks ADD note text", "CREATE MATERIALIZED VIEW v AS SELECT to_jsonb(docks) FROM docks");
    for (statements, concurrent_ddl, expected_state) in [
        ("INSERT INTO archive SELECT to_jsonb(docks) FROM docks", add_column, "40001"),
        ("ALTER TABLE docks ADD pallets int; UPDATE docks SET pallets = 1", add_column, "40001"),
        (create_view, add_column, "40001"),
        (add_column, create_view, "40001"),
        ("CREATE TABLE IF NOT EXISTS t (id int); INSERT INTO t VALUES (1)", "CREATE TABLE t (note text)", "40001"),
        ("CREATE TABLE t (id int)", "CREATE TABLE t (note text)", "42P07"),
        ("CREATE INDEX ON docks (id)", "DROP TABLE docks; CREATE TABLE docks (id int)", "40001"),
        ("CREATE ROLE other SUPERUSER", "ALTER ROLE migrator NOSUPERUSER", "42501"),
    ] {
        query_rows(&operator, "CREATE TABLE docks (id int); INSERT INTO docks VALUES (1)").await;
        query_rows(&operator, "CREATE TABLE archive (dock jsonb)").await;
        query_rows(&client, &format!("BEGIN; INSERT INTO archive VALUES ('1'); {statements}")).await;
        query_rows(&operator, concurrent_ddl).await;
        assert_eq!(query_error(&client, "COMMIT").await.0, expected_state, "{statements}");
        assert_eq!(query_integer(&operator, "SELECT count(*) FROM archive").await, 0, "{statements}");
        query_rows(&operator, "DROP TABLE IF EXISTS docks, archive, t CASCADE").await;
    }
}

#[tokio::test]
async fn concurrent_transactions_with_unrelated_ddl_all_commit_with_the_identifiers_that_they_saw() {
    let cluster = TestCluster::start_small();
    let sessions = (0..8).map(async |index: u32| {
        let client = cluster.connect(0).await;
        let oids = format!("SELECT 'v'::regclass::oid, oid FROM pg_namespace WHERE nspname = 's{index}'");
        let script = format!(
            "BEGIN; CREATE SCHEMA s{index}; SET search_path = s{index}; CREATE ROLE r{index} PASSWORD 'secret';
            CREATE TABLE t (relation oid, namespace oid); CREATE CLUSTER c{index};
            CREATE MATERIALIZED VIEW v IN CLUSTER c{index} AS TABLE t; INSERT INTO t {oids}; COMMIT"
        );
        query_rows(&client, &script).await;
        assert_eq!(query_rows(&client, "TABLE v").await, query_rows(&client, &oids).await);
        let shared = "RESET search_path; CREATE TABLE IF NOT EXISTS t (id int); CREATE INDEX IF NOT EXISTS i ON t (id)";
        query_rows(&client, shared).await;
    });
    futures::future::join_all(sessions).await;
}

#[tokio::test]
async fn own_rows_get_the_default_of_a_column_that_is_added_after_them() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for constraint in ["PRIMARY KEY", ""] {
        query_rows(&client, &format!("CREATE TABLE t (id int {constraint}, v int); INSERT INTO t VALUES (1, 1)")).await;
        query_rows(&client, "BEGIN; INSERT INTO t VALUES (2, 1); ALTER TABLE t ADD x int NOT NULL DEFAULT 7").await;
        assert_eq!(query_integer(&client, "SELECT x FROM t WHERE id = 2").await, 7);
        assert_eq!(query_integer(&client, "SELECT count(*) FROM t a JOIN t b USING (x) WHERE x = 7").await, 4);
        query_rows(&client, "UPDATE t SET v = 2; COMMIT").await;
        assert_eq!(query_integer(&client, "SELECT sum(v * x) FROM t").await, 28);
        query_rows(&client, "DROP TABLE t").await;
    }
}

#[tokio::test]
async fn create_table_as_does_not_list_its_own_table() {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let statements = [
        "BEGIN; CREATE TABLE docks (id int)",
        "CREATE TABLE inventory AS SELECT table_name::text, to_regclass('inventory')::text AS own_name, \
         (SELECT count(*) FROM pg_class WHERE relname = 'inventory') FROM information_schema.tables WHERE table_schema = 'public'",
        "TABLE inventory",
        "INSERT INTO inventory SELECT relname FROM pg_class WHERE relname = 'inventory' RETURNING table_name",
    ];
    assert_same_results(&cluster.connect(0).await, &connect_to(&postgres.get_url()).await, &statements).await;
}
