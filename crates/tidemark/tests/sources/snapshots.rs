//! Faults at the start of a snapshot, and the memory of its commit.

use super::*;

/// Opens an upstream transaction, runs `sql` in it, and returns its session.
async fn begin_transaction(upstream: &Upstream, sql: &str) -> Client {
    let session = upstream.connect().await;
    query_rows(&session, &format!("BEGIN; {sql}")).await;
    session
}

/// Waits until an upstream session waits for the transaction of `blocker`, and returns its process identifier.
async fn wait_for_blocked_session(blocker: &Client) -> String {
    let sql = "SELECT pid FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";
    wait_until(async || query_rows(blocker, sql).await.pop().ok_or(format!("no rows in {sql}"))).await
}

/// A source whose first snapshot is exported, and waits for a lock until `lock_holder` commits.
struct BlockedSnapshot {
    fixture: Fixture,
    lock_holder: Client,
    /// An idle upstream session.
    session: Client,
    /// The process identifier of the exporting connection.
    exporter_id: String,
}

impl BlockedSnapshot {
    /// Runs `sql` in `session`, and lets the snapshot continue once that waits for its lock of `table`.
    async fn resume_before_statement(&self, sql: &str, table: &str) {
        let count_waits = format!("SELECT count(*) FROM pg_locks WHERE relation = '{table}'::regclass AND NOT granted");
        tokio::join!(query_rows(&self.session, sql), async {
            wait_until_rows(&self.lock_holder, &count_waits, &["1"]).await;
            query_rows(&self.lock_holder, "COMMIT").await
        });
    }
}

/// A lock of `pg_database` blocks only new connections, so the snapshot waits after it has locked and checked all its tables.
async fn start_blocked_snapshot(scripts: &[&str], locked_table: &str) -> BlockedSnapshot {
    let fixture =
        Fixture::connect_systems(TestCluster::start_small(), Upstream::start("autovacuum = off"), scripts).await;
    let upstream = &fixture.upstream;
    // A new slot waits for two generations of writers. The third delays the snapshot's readers with its lock.
    let first_writer = begin_transaction(upstream, "SELECT pg_current_xact_id()").await;
    query_rows(&fixture.client, CREATE_SOURCE).await;
    wait_for_blocked_session(&first_writer).await;
    let second_writer = begin_transaction(upstream, "SELECT pg_current_xact_id()").await;
    query_rows(&first_writer, "COMMIT").await;
    let exporter_id = wait_for_blocked_session(&second_writer).await;
    let lock_holder = begin_transaction(upstream, &format!("LOCK {locked_table}")).await;
    query_rows(&second_writer, "COMMIT").await;
    assert_ne!(wait_for_blocked_session(&lock_holder).await, exporter_id);
    BlockedSnapshot { fixture, lock_holder, session: first_writer, exporter_id }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_snapshot_has_no_rows_of_a_table_that_briefly_took_the_name_or_became_a_partition() {
    let setup = "CREATE SCHEMA live; CREATE SCHEMA staging; CREATE TABLE scans (id int PRIMARY KEY);
        CREATE TABLE live.loads (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE staging.loads (id int PRIMARY KEY);
        CREATE TABLE early_loads PARTITION OF live.loads FOR VALUES FROM (0) TO (100);
        INSERT INTO live.loads VALUES (1); INSERT INTO staging.loads VALUES (101);
        CREATE PUBLICATION feed FOR TABLE live.loads, scans WITH (publish_via_partition_root)";
    let swap =
        "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA staging RENAME TO live; ALTER SCHEMA old RENAME TO staging";
    let attach = "ALTER TABLE live.loads ATTACH PARTITION staging.loads FOR VALUES FROM (100) TO (200)";
    for (change, reversal) in [(swap, swap), (attach, "ALTER TABLE live.loads DETACH PARTITION staging.loads")] {
        let snapshot = start_blocked_snapshot(&[setup], "pg_database").await;
        let BlockedSnapshot { fixture, session: catalog_holder, .. } = &snapshot;
        query_rows(catalog_holder, change).await;
        // This lock is granted when the snapshot ends, and delays the next check of the catalog.
        snapshot.resume_before_statement("BEGIN; LOCK pg_enum", "pg_enum").await;
        wait_for_blocked_session(catalog_holder).await;
        query_rows(catalog_holder, &format!("{reversal}; COMMIT")).await;
        assert_eq!(query_rows(&fixture.client, "TABLE loads").await, ["1"], "after {change}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_snapshot_starts_again_if_its_exporting_connection_ends() {
    let scripts = [DOCKS, "CREATE TABLE scans (id int PRIMARY KEY)", PUBLISH_ALL];
    let BlockedSnapshot { fixture, lock_holder, exporter_id, .. } = start_blocked_snapshot(&scripts, "scans").await;
    let upstream = &fixture.upstream;
    assert_eq!(upstream.query_rows(&format!("SELECT pg_terminate_backend({exporter_id}, 60000)")).await, ["t"]);
    query_rows(&lock_holder, "COMMIT").await;
    fixture.check_change("UPDATE docks SET load = load + 1", "TABLE docks").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_rewrite_waits_for_a_snapshot_and_does_not_fail_it() {
    let scans = "CREATE TABLE scans AS SELECT generate_series(1, 3) AS id; CREATE TABLE gates AS TABLE scans";
    // The first lock delays the description of the tables, and the second the connections that read them.
    for (locked_table, rewrite) in
        [("pg_enum", "TRUNCATE docks"), ("pg_database", "ALTER TABLE docks ALTER load TYPE bigint")]
    {
        let snapshot = start_blocked_snapshot(&[DOCKS, scans, PUBLISH_ALL], locked_table).await;
        snapshot.resume_before_statement(rewrite, "docks").await;
        let fixture = &snapshot.fixture;
        fixture.check_change("INSERT INTO docks VALUES (3, 30)", "TABLE docks; TABLE scans; TABLE gates").await;
        assert_eq!(fixture.count_failures().await, 0.0, "with {rewrite}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_snapshot_commits_the_rows_of_a_table_that_ddl_waits_for() {
    let scans = "CREATE TABLE scans AS SELECT generate_series(1, 3) AS id";
    let snapshot = start_blocked_snapshot(&[DOCKS, scans, PUBLISH_ALL], "pg_database").await;
    snapshot.resume_before_statement("ALTER TABLE docks ALTER load SET DEFAULT 0", "docks").await;
    let fixture = &snapshot.fixture;
    fixture.check_change("", "TABLE docks; TABLE scans").await;
    assert_eq!((fixture.count_table_snapshots().await, fixture.count_failures().await), (2.0, 0.0));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_snapshot_needs_no_memory_for_a_second_copy_of_unchanged_rows() {
    let flags = [
        "--coordinators=1",
        "--frontends=1",
        "--ingest-workers=1",
        "--clusters=1",
        "--set=coordinator.default-history=2s",
        "--set=ingest.memory-limit-bytes=268435456",
    ];
    let tables = "CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE TABLE scans (LIKE notes);
        ALTER TABLE scans REPLICA IDENTITY FULL";
    let fixture =
        Fixture::connect_systems(TestCluster::start(&flags), Upstream::start(""), &[tables, PUBLISH_ALL]).await;
    fixture.create_source().await;
    let query = "SELECT count(*), sum(id), sum(id * ascii(body)) FROM notes
        UNION ALL SELECT count(*), sum(id), sum(id * ascii(body)) FROM scans";
    for start in [0, 1000, 2000, 3000] {
        for (table, id) in [("notes", format!("{start} + n")), ("scans", "n".into())] {
            let insert =
                format!("INSERT INTO {table} SELECT {id}, repeat('x', 10000) FROM generate_series(1, 1000) AS n");
            fixture.check_change(&insert, &format!("SELECT count(*) FROM {table}")).await;
        }
    }
    // Only a snapshot can bring these changes.
    let changes = "DELETE FROM notes WHERE id < 5; UPDATE notes SET body = 'y' WHERE id < 9; INSERT INTO notes VALUES (0, 'z');
        DELETE FROM scans WHERE id = 1 OR ctid = (SELECT min(ctid) FROM scans WHERE id = 2); INSERT INTO scans SELECT * FROM scans WHERE id = 3";
    fixture
        .commit_during_outage(&["SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots", changes])
        .await;
    fixture.wait_for_error("stopped", &["REFRESH"]).await;
    query_rows(&fixture.client, "ALTER SOURCE tms REFRESH").await;
    fixture.check_change("", query).await;
    fixture.check_change("DELETE FROM scans WHERE id < 5", query).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn snapshots_commit_while_steady_ddl_outdates_each_one() {
    let tables = "CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE fields (type regtype, relation regclass);
        INSERT INTO fields VALUES ('integer', 'pg_class')";
    let fixture = Fixture::start(&[tables, PUBLISH_ALL]).await;
    let ddl = "CREATE TEMPORARY TABLE cart (); CREATE UNLOGGED TABLE batch ()";
    let endless_ddl = format!(
        "DO $$ BEGIN LOOP DROP TABLE IF EXISTS cart, batch; {ddl}; INSERT INTO orders DEFAULT VALUES; COMMIT; PERFORM pg_sleep(0.002);
        END LOOP; END $$"
    );
    let (session, client) = (fixture.upstream.connect().await, fixture.cluster.connect(0).await);
    let follow_orders = async {
        wait_until_rows(&client, "SELECT count(*) > 100 FROM orders", &["t"]).await;
        let change = "ALTER TABLE orders ADD priority int DEFAULT 1; INSERT INTO orders VALUES (0, 2)";
        fixture.upstream.query_rows(change).await;
        wait_until_rows(&client, "SELECT * FROM orders WHERE id <= 1 ORDER BY id", &["0|2", "1|1"]).await;
    };
    tokio::select! {
        result = session.batch_execute(&endless_ddl) => panic!("the DDL has ended with {result:?}"),
        () = follow_orders => {}
    }
    fixture.check_change("", "TABLE fields").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_source_reports_that_steady_ddl_invalidates_its_snapshots() {
    let table =
        "CREATE TYPE state AS ENUM ('open'); CREATE TABLE loads (state state); INSERT INTO loads VALUES ('open')";
    let fixture = Fixture::start(&[table, PUBLISH_ALL]).await;
    let renames = "DO $$ BEGIN LOOP ALTER TYPE state RENAME VALUE 'open' TO 'ajar'; ALTER TYPE state RENAME VALUE 'ajar' TO 'open';
        COMMIT; PERFORM pg_sleep(0.002); END LOOP; END $$";
    let session = fixture.upstream.connect().await;
    tokio::select! {
        result = session.batch_execute(renames) => panic!("the renames have ended with {result:?}"),
        () = fixture.wait_for_error("stalled", &["consecutive snapshots"]) => {}
    }
    fixture.upstream.query_rows("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'DO%'").await;
    fixture.check_change("", "TABLE loads").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn only_a_later_snapshot_scans_the_stored_rows() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    let frontend = fixture.cluster.get_node("frontend-0");
    assert_eq!(frontend.fetch_metric("tidemark_paged_scans_total").await, 0.0);
    fixture.check_change("VACUUM FULL docks", "SELECT load FROM docks WHERE id = 1").await;
    assert_eq!(frontend.fetch_metric("tidemark_paged_scans_total").await, 1.0);
}
