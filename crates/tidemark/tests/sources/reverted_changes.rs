//! Upstream DDL that a comparison of the catalog before and after it does not show, or shows at another position than the stream.

use super::*;
use crate::common::query_error;

const SCANS: &str = "CREATE TABLE scans (id int PRIMARY KEY, weight int) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF scans FOR VALUES FROM (0) TO (10); INSERT INTO scans VALUES (1, 1), (2, 2)";
const PUBLISH_ROOTS: &str = "CREATE PUBLICATION feed FOR ALL TABLES WITH (publish_via_partition_root)";
const HIGH_RANGE: &str = "FOR VALUES FROM (10) TO (20)";

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn writes_to_a_partition_between_its_detach_and_attach_arrive() {
    let change = "ALTER TABLE scans DETACH PARTITION low; DELETE FROM low WHERE id = 1; UPDATE low SET weight = 9;
        ALTER TABLE scans ATTACH PARTITION low FOR VALUES FROM (0) TO (10)";
    for (publication, query) in
        [(PUBLISH_ROOTS, "TABLE scans"), ("CREATE PUBLICATION feed FOR TABLE scans", "TABLE low")]
    {
        Fixture::start(&[SCANS, publication]).await.check_change(change, query).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_partition_that_existed_only_between_two_checks_leaves_no_rows() {
    let fixture = Fixture::start(&[SCANS, "CREATE TABLE spare (LIKE scans INCLUDING ALL)", PUBLISH_ROOTS]).await;
    let creation = format!("CREATE TABLE high PARTITION OF scans {HIGH_RANGE}");
    fixture.commit_during_outage(&[&creation, "INSERT INTO scans VALUES (11, 1)", "DROP TABLE high"]).await;
    fixture.check_change("", "TABLE scans").await;
    // The stream sends the row as one of the root.
    let change = format!(
        "ALTER TABLE scans ATTACH PARTITION spare {HIGH_RANGE}; INSERT INTO scans VALUES (12, 1); ALTER TABLE scans DETACH PARTITION spare"
    );
    fixture.check_change(&change, "TABLE scans").await;
    fixture.check_change("", "TABLE spare").await;
    let snapshot_count = fixture.count_table_snapshots().await;
    fixture.check_change("ANALYZE scans; INSERT INTO scans VALUES (3, 3)", "TABLE scans").await;
    assert_eq!(fixture.count_table_snapshots().await, snapshot_count);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn values_have_the_current_labels_of_their_enums() {
    let tables =
        "CREATE TYPE state AS ENUM ('open'); CREATE TYPE step AS (state state); CREATE TABLE events (steps step[]);
        ALTER TABLE events REPLICA IDENTITY FULL";
    let fixture = Fixture::start(&[tables, DOCKS, PUBLISH_ALL]).await;
    let insert = "INSERT INTO events VALUES ('{(canceled)}')";
    fixture
        .commit_during_outage(&[
            "ALTER TYPE state ADD VALUE 'canceled'",
            insert,
            "ALTER TYPE state RENAME VALUE 'canceled' TO 'cancelled'",
        ])
        .await;
    fixture.check_change("", "TABLE events").await;
    let (rename, revert) = (
        "ALTER TYPE state RENAME VALUE 'cancelled' TO 'canceled'",
        "ALTER TYPE state RENAME VALUE 'canceled' TO 'cancelled'",
    );
    fixture.check_change(&format!("{rename}; {insert}; {revert}"), "TABLE events").await;
    fixture.check_change("DELETE FROM events", "TABLE events").await;
    // The table `docks` has needed only its first snapshot.
    assert_eq!(fixture.count_table_snapshots().await, 2.0 + 2.0);
    let addition = "CREATE TYPE size AS ENUM ('s'); ALTER TABLE docks ADD size size; UPDATE docks SET size = 's'; ALTER TYPE size RENAME VALUE 's' TO 'small'";
    fixture.check_change(addition, "TABLE docks").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_later_change_of_a_column_does_not_hide_its_rewrite_after_a_truncate() {
    let fixture = Fixture::start(&[DOCKS, "CREATE PUBLICATION feed FOR TABLE docks"]).await;
    // After each read, the next periodic check is a second away.
    fixture.check_change("", "TABLE docks").await;
    let change = "BEGIN; TRUNCATE docks; INSERT INTO docks VALUES (3, 30); ALTER TABLE docks ALTER load TYPE int USING load * 100; COMMIT;
        ALTER TABLE docks ALTER load SET DEFAULT 1";
    fixture.check_change(change, "TABLE docks").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn columns_that_exchange_their_names_keep_their_values() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    let exchange = "ALTER TABLE docks RENAME x TO z; ALTER TABLE docks RENAME y TO x; ALTER TABLE docks RENAME z TO y";
    for change in [
        format!("ALTER TABLE docks ADD x int, ADD y int; UPDATE docks SET x = 1, y = 2; {exchange}"),
        format!("{exchange}; UPDATE docks SET x = 3, y = 4; {exchange}"),
    ] {
        fixture.check_change(&change, "SELECT to_jsonb(docks)::text FROM docks").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_table_without_a_key_follows_an_added_key_and_column() {
    let table =
        "CREATE TABLE bills (id int); ALTER TABLE bills REPLICA IDENTITY FULL; INSERT INTO bills VALUES (1), (2)";
    let fixture = Fixture::start(&[table, PUBLISH_ALL]).await;
    for change in
        ["ALTER TABLE bills ADD PRIMARY KEY (id)", "ALTER TABLE bills ADD note text", "DELETE FROM bills WHERE id = 1"]
    {
        fixture.check_change(change, "TABLE bills").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn no_row_that_follows_a_changed_key_is_committed() {
    let fixture = Fixture::start(&[DOCKS, "ALTER TABLE docks REPLICA IDENTITY FULL", PUBLISH_ALL]).await;
    // After this read, the next periodic check is a second away.
    fixture.check_change("", "TABLE docks").await;
    fixture.upstream.query_rows("ALTER TABLE docks DROP CONSTRAINT docks_pkey, ADD PRIMARY KEY (id, load); INSERT INTO docks VALUES (1, 11)").await;
    fixture.wait_for_error("stopped", &["primary key"]).await;
    assert_eq!(query_rows(&fixture.cluster.connect(0).await, "TABLE docks ORDER BY id").await, ["1|10", "2|20"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn an_added_column_does_not_precede_its_transaction() {
    let fixture = Fixture::start(&[DOCKS, "CREATE TABLE backlog (id int PRIMARY KEY)", PUBLISH_ALL]).await;
    let migration = "ALTER TABLE docks ADD is_open bool DEFAULT false; UPDATE docks SET is_open = true;
        INSERT INTO backlog SELECT generate_series(20001, 100000)";
    let reader = fixture.cluster.connect(0).await;
    fixture.commit_during_outage(&["INSERT INTO backlog SELECT generate_series(1, 20000)", migration]).await;
    let started_at = std::time::Instant::now();
    let messages = loop {
        match reader.simple_query("SELECT is_open FROM docks").await {
            Ok(messages) => break messages,
            Err(error) => assert!(
                error.code().unwrap().code() == "42703" && started_at.elapsed() < crate::common::TIMEOUT,
                "{error:?}"
            ),
        }
    };
    assert_eq!(crate::common::format_rows(&messages), ["t", "t"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn an_unlogged_partition_is_refused_or_stops_the_source() {
    let fixture = Fixture::start(&[SCANS, PUBLISH_ROOTS]).await;
    fixture
        .upstream
        .query_rows(&format!(
            "CREATE UNLOGGED TABLE high PARTITION OF scans {HIGH_RANGE}; INSERT INTO scans VALUES (11, 1)"
        ))
        .await;
    fixture.wait_for_error("stopped", &["\"high\"", "SET LOGGED"]).await;
    let creation = "CREATE SOURCE other FROM POSTGRES CONNECTION tms (PUBLICATION 'feed') FOR TABLES (scans AS copy)";
    assert!(query_error(&fixture.client, creation).await.1.contains("unlogged"));
    fixture.upstream.query_rows("ALTER TABLE high SET LOGGED").await;
    query_rows(&fixture.client, "ALTER SOURCE tms RESUME").await;
    fixture.check_change("", "TABLE scans").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_partition_whose_detach_is_pending_has_left_its_root() {
    let fixture =
        Fixture::start(&[SCANS, "CREATE PUBLICATION feed FOR TABLE scans WITH (publish_via_partition_root)"]).await;
    let (reader, owner) = (fixture.upstream.connect().await, fixture.upstream.connect().await);
    query_rows(&reader, "BEGIN; TABLE scans").await;
    let cancel_detach = async {
        let sql = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'virtualxid' AND query LIKE 'ALTER TABLE%'";
        wait_until_rows(&fixture.upstream.connect().await, sql, &["t"]).await;
    };
    tokio::join!(query_error(&owner, "ALTER TABLE scans DETACH PARTITION low CONCURRENTLY"), cancel_detach);
    query_rows(&reader, "COMMIT").await;
    fixture.check_change("", "TABLE scans").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_view_that_cannot_follow_a_wider_column_stops_the_source_with_its_remedy() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    query_rows(&fixture.client, "CREATE VIEW arrivals AS SELECT date '2024-01-01' + load AS day FROM docks").await;
    fixture.upstream.query_rows("ALTER TABLE docks ALTER load TYPE bigint").await;
    fixture.wait_for_error("stopped", &["view", "RESUME"]).await;
    query_rows(&fixture.client, "DROP VIEW arrivals; ALTER SOURCE tms RESUME").await;
    fixture.check_change("UPDATE docks SET load = 5000000000", "TABLE docks").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_foreign_partition_is_refused() {
    let partition = format!(
        "CREATE TABLE scans (id int) PARTITION BY RANGE (id); CREATE FOREIGN DATA WRAPPER archive;
        CREATE SERVER archive FOREIGN DATA WRAPPER archive; CREATE FOREIGN TABLE high PARTITION OF scans {HIGH_RANGE} SERVER archive"
    );
    let fixture =
        Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &[&partition, PUBLISH_ROOTS]).await;
    assert!(query_error(&fixture.client, CREATE_SOURCE).await.1.contains("\"high\", an unlogged or foreign part"));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn types_inside_ranges_domains_and_arrays_are_followed() {
    let table = "CREATE TYPE size AS (width int); CREATE TYPE sizes AS RANGE (subtype = size); CREATE DOMAIN link AS regclass;
        CREATE TABLE old (); CREATE TABLE parcels (sizes sizes, links link[]); ALTER TABLE parcels REPLICA IDENTITY FULL;
        INSERT INTO parcels VALUES (sizes(ROW(1), ROW(2)), '{old}'); CREATE PUBLICATION feed FOR TABLE parcels";
    let fixture = Fixture::start(&[table]).await;
    for change in ["ALTER TYPE size ADD ATTRIBUTE height int", "ALTER TABLE old RENAME TO moved", "DELETE FROM parcels"]
    {
        fixture.check_change(change, "SELECT sizes, replace(links::text, 'public.', '') FROM parcels").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_recent_read_sees_silent_ddl_beside_another_writer() {
    let fixture = Fixture::start(&[DOCKS, "CREATE TABLE ticks (id int)", PUBLISH_ALL]).await;
    let writer = fixture.upstream.connect().await;
    let write_forever = writer.simple_query("DO 'BEGIN LOOP INSERT INTO ticks VALUES (1); COMMIT; PERFORM pg_sleep(0.001) WHERE random() < 0.25; END LOOP; END'");
    let check_rewrites = async {
        for _ in 0..25 {
            fixture.check_change("ALTER TABLE docks ALTER load TYPE int USING load + 1", "TABLE docks").await;
        }
    };
    tokio::select! {
        result = write_forever => panic!("{result:?}"),
        () = check_rewrites => {}
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn wider_characters_arrays_and_intervals_are_followed() {
    let table = "CREATE TABLE loads (id int PRIMARY KEY, code char(3), zones int[], span interval(3)); INSERT INTO loads VALUES (1, 'a', '{1}', '1.5 s')";
    let view = "VIEW summary AS SELECT id, code = 'a' AS is_first, octet_length(code) AS length, zones[1] AS zone, span * 2 AS span FROM loads";
    let fixture = Fixture::start(&[table, &format!("CREATE {view}"), PUBLISH_ALL]).await;
    query_rows(&fixture.client, &format!("CREATE MATERIALIZED {view}; CREATE INDEX ON loads (code)")).await;
    for change in [
        "ALTER TABLE loads ALTER code TYPE char(5); INSERT INTO loads VALUES (2, 'abcde')",
        "ALTER TABLE loads ALTER code TYPE text; INSERT INTO loads VALUES (3, 'a ')",
        "ALTER TABLE loads ALTER zones TYPE bigint[]; UPDATE loads SET zones = '{5000000000}' WHERE id = 2",
        "ALTER TABLE loads ALTER span TYPE interval(5); UPDATE loads SET span = '0.12345 s' WHERE id = 3",
    ] {
        fixture.check_change(&format!("DROP VIEW summary; {change}; CREATE {view}"), "TABLE loads").await;
        fixture.check_change("", "TABLE summary; SELECT id FROM loads WHERE code = 'a'").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_value_does_not_keep_the_name_of_a_short_lived_object() {
    let table = "CREATE TABLE audit (relations regclass[], callee regproc); ALTER TABLE audit REPLICA IDENTITY FULL";
    let fixture = Fixture::start(&[table, "CREATE PUBLICATION feed FOR TABLE audit"]).await;
    fixture.check_change("INSERT INTO audit VALUES ('{pg_class}', 'abs(int4)'::regprocedure)", "TABLE audit").await;
    assert_eq!(fixture.count_table_snapshots().await, 1.0);
    fixture
        .check_change("CREATE TABLE stage (); INSERT INTO audit VALUES ('{stage}'); DROP TABLE stage", "TABLE audit")
        .await;
    fixture.check_change("DELETE FROM audit", "TABLE audit").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_value_does_not_keep_the_name_of_a_temporary_or_toast_relation() {
    let tables = "CREATE TABLE audit (id serial PRIMARY KEY, relations regclass[]); CREATE TABLE notes (body text)";
    let fixture = Fixture::start(&[tables, "CREATE PUBLICATION feed FOR TABLE audit"]).await;
    let session = fixture.upstream.connect().await;
    query_rows(&session, "CREATE TEMPORARY TABLE imports ()").await;
    fixture.check_change("", "TABLE audit").await;
    assert_eq!(fixture.count_table_snapshots().await, 1.0);
    for change in [
        "INSERT INTO audit (relations) VALUES ('{pg_class,imports}')",
        "ALTER TABLE imports RENAME TO exports",
        "INSERT INTO audit (relations) VALUES ('{exports}'); DROP TABLE exports; CREATE TEMPORARY TABLE exports ()",
        "INSERT INTO audit (relations) VALUES ('{exports}')",
        "DROP TABLE exports",
        "INSERT INTO audit (relations) SELECT ARRAY[reltoastrelid] FROM pg_class WHERE relname = 'notes'",
        "ALTER TABLE notes ALTER body TYPE text USING body || ''",
    ] {
        query_rows(&session, change).await;
        fixture.check_change("", "TABLE audit").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_value_does_not_keep_the_name_of_a_short_lived_object_in_a_schema_without_usage() {
    let setup =
        "CREATE TABLE audit (id int PRIMARY KEY, relation regclass, relations regclass[]); CREATE SCHEMA hidden;
        CREATE TABLE hidden.\"Old notes\" (); CREATE ROLE reader LOGIN REPLICATION; GRANT SELECT ON audit TO reader;
        CREATE PUBLICATION feed FOR TABLE audit";
    let fixture = Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &[setup]).await;
    let options = format!("HOST '127.0.0.1', PORT {}, USER 'reader', DATABASE 'postgres'", fixture.upstream.port);
    query_rows(&fixture.client, &format!("ALTER CONNECTION tms TO POSTGRES ({options}, SSL MODE 'disable')")).await;
    fixture.create_source().await;
    let name = "'hidden.\"Old notes\"'";
    let insert = format!("INSERT INTO audit VALUES (1, {name}, ARRAY[{name}, 'pg_class', NULL, '0', '7']::regclass[])");
    fixture.check_change(&insert, "TABLE audit").await;
    assert_eq!(fixture.count_table_snapshots().await, 1.0);
    for values in ["2, 'hidden.stage'", "3, NULL, '{hidden.stage}'"] {
        let change =
            format!("CREATE TABLE hidden.stage (); INSERT INTO audit VALUES ({values}); DROP TABLE hidden.stage");
        fixture.check_change(&change, "TABLE audit").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn writes_arrive_that_the_row_filter_of_a_temporary_parent_has_hidden() {
    let setup = "CREATE TABLE scans (id int PRIMARY KEY, note varchar(5)) PARTITION BY RANGE (id);
        CREATE TABLE old_scans (LIKE scans INCLUDING ALL); INSERT INTO old_scans VALUES (1);
        CREATE PUBLICATION feed FOR TABLE old_scans, scans WHERE (id >= 100) WITH (publish_via_partition_root)";
    let fixture = Fixture::start(&[setup]).await;
    let harmless_ddl = "GRANT SELECT ON old_scans TO PUBLIC; ALTER TABLE old_scans ALTER note SET DEFAULT 'new'";
    fixture.check_change(harmless_ddl, "TABLE old_scans").await;
    assert_eq!(fixture.count_table_snapshots().await, 2.0);
    let change = "ALTER TABLE scans ATTACH PARTITION old_scans FOR VALUES FROM (0) TO (100); UPDATE scans SET id = 2;
        ALTER TABLE scans DETACH PARTITION old_scans";
    fixture.check_change(change, "TABLE old_scans").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn writes_arrive_while_a_partition_briefly_has_another_replica_identity() {
    let setup = "CREATE TABLE scans (id int PRIMARY KEY, label text NOT NULL) PARTITION BY RANGE (id);
        CREATE TABLE early_scans PARTITION OF scans DEFAULT; CREATE UNIQUE INDEX by_label ON early_scans (label);
        INSERT INTO scans VALUES (1, 'a'), (2, 'b'), (3, 'c');
        CREATE PUBLICATION feed FOR TABLE scans WITH (publish_via_partition_root)";
    let fixture = Fixture::start(&[setup]).await;
    for identity in ["DEFAULT", "USING INDEX $table_pkey"] {
        let set_identity =
            |table| format!("ALTER TABLE {table} REPLICA IDENTITY {}", identity.replace("$table", table));
        fixture.check_change(&["scans", "early_scans"].map(set_identity).join(";"), "TABLE scans").await;
        for write in ["UPDATE scans SET id = id + 10", "DELETE FROM scans WHERE id = (SELECT min(id) FROM scans)"] {
            let reversal = set_identity("early_scans");
            let change = format!("ALTER TABLE early_scans REPLICA IDENTITY USING INDEX by_label; {write}; {reversal}");
            fixture.check_change(&change, "TABLE scans").await;
        }
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn no_row_is_wrong_after_another_published_object_has_briefly_changed_its_filter() {
    let setup = "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE old_scans PARTITION OF scans DEFAULT; CREATE SCHEMA archive; CREATE SCHEMA staging;
        CREATE PUBLICATION feed FOR TABLE orders WHERE (id >= 100), old_scans, TABLES IN SCHEMA archive WITH (publish_via_partition_root)";
    let scripts = [setup, "CREATE ROLE reader LOGIN REPLICATION IN ROLE pg_read_all_data"];
    let fixture =
        Fixture::connect_systems(TestCluster::start_small(), Upstream::start("track_counts = off"), &scripts).await;
    let options = format!("HOST '127.0.0.1', PORT {}, USER 'reader', DATABASE 'postgres'", fixture.upstream.port);
    query_rows(&fixture.client, &format!("ALTER CONNECTION tms TO POSTGRES ({options}, SSL MODE 'disable')")).await;
    fixture.create_source().await;
    let publish_briefly = |object: &str, filter: &str, sql: &str| {
        format!("ALTER PUBLICATION feed ADD {object} {filter}; {sql}; ALTER PUBLICATION feed DROP {object}")
    };
    let insert_in_schema = |schema| {
        format!(
            "ALTER TABLE orders SET SCHEMA {schema}; INSERT INTO {schema}.orders SELECT count(*) FROM {schema}.orders;
            ALTER TABLE {schema}.orders SET SCHEMA public"
        )
    };
    let hidden_insert =
        publish_briefly("TABLE ONLY scans", "WHERE (id >= 100)", "INSERT INTO scans SELECT count(*) FROM scans");
    for change in [
        &hidden_insert,
        &hidden_insert,
        &insert_in_schema("archive"),
        &publish_briefly("TABLES IN SCHEMA staging", "", &insert_in_schema("staging")),
        &publish_briefly("TABLES IN SCHEMA public", "", "INSERT INTO orders VALUES (50)"),
    ] {
        fixture.check_change(change, "TABLE old_scans").await;
        assert_eq!(query_rows(&fixture.client, "TABLE orders").await, [""; 0], "after {change}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_slot_keeps_the_trace_of_a_brief_row_filter_until_a_check() {
    let fixture = Fixture::start(&[SCANS, DOCKS, "CREATE PUBLICATION feed FOR TABLE scans, docks"]).await;
    let upstream = fixture.upstream.connect().await;
    let hidden_update = "ALTER PUBLICATION feed ADD TABLE low WHERE (id > 5); UPDATE low SET weight = weight + 1;
        ALTER PUBLICATION feed DROP TABLE low";
    // Its snapshot keeps the deleted row after the slot has released it.
    let reader = fixture.upstream.connect().await;
    query_rows(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    // After this read, the next periodic check is a second away.
    fixture.check_change("", "TABLE low").await;
    // The message ends a batch. A change of a table would also cause a check, through its `Relation` message.
    let sql = format!("{hidden_update}; SELECT pg_logical_emit_message(true, 'other', ''), xid(pg_current_xact_id())");
    let row = query_rows(&upstream, &sql).await.remove(0);
    let (position, id) = row.split_once('|').unwrap();
    wait_until_rows(
        &upstream,
        &format!("SELECT bool_and(confirmed_flush_lsn > '{position}') FROM pg_replication_slots"),
        &["t"],
    )
    .await;
    assert!(fixture.count_table_snapshots().await > 2.0, "the slot has passed {position} before a check");
    fixture.check_change("", "TABLE low").await;
    let is_released =
        format!("CHECKPOINT; SELECT bool_and(age(catalog_xmin) < age('{id}'::xid)) FROM pg_replication_slots");
    wait_until_rows(&upstream, &format!("UPDATE docks SET load = 2; COMMIT; {is_released}"), &["t"]).await;
    // The number of deleted rows stays the same.
    let replace_row = async {
        query_rows(&reader, "COMMIT").await;
        query_rows(&upstream, "VACUUM (INDEX_CLEANUP on) pg_publication_rel").await;
        query_rows(&upstream, hidden_update).await;
    };
    fixture.run_while_paused(replace_row).await;
    fixture.check_change("", "TABLE low").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn commands_that_change_no_filter_and_no_identity_cause_no_snapshot() {
    let setup = "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE loads (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE old_loads PARTITION OF loads DEFAULT; CREATE TABLE spare (); CREATE SCHEMA archive;
        ALTER TABLE scans REPLICA IDENTITY USING INDEX scans_pkey; ALTER TABLE low REPLICA IDENTITY USING INDEX low_pkey;
        CREATE PUBLICATION feed FOR TABLE orders WHERE (id >= 100), old_loads, scans WITH (publish_via_partition_root);
        CREATE PUBLICATION other FOR TABLE loads, TABLES IN SCHEMA public";
    let fixture = Fixture::start(&[SCANS, setup]).await;
    for command in [
        "GRANT SELECT (id, weight) ON scans TO PUBLIC; GRANT SELECT ON scans TO PUBLIC",
        "ALTER TABLE orders ALTER id SET STATISTICS 10",
        "ALTER TABLE low CLUSTER ON low_pkey; UPDATE scans SET id = id + 2",
        "ALTER PUBLICATION other DROP TABLE ONLY loads, TABLES IN SCHEMA public",
        "ALTER PUBLICATION feed ADD TABLE spare, TABLES IN SCHEMA archive",
        "ALTER PUBLICATION feed DROP TABLE spare, TABLES IN SCHEMA archive",
        "SELECT pg_stat_reset()",
    ] {
        fixture.check_change(command, "TABLE scans").await;
        assert_eq!(fixture.count_table_snapshots().await, 3.0, "after {command}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_materialized_view_follows_a_wider_column_that_it_selects() {
    let table = "CREATE TABLE loads (id int PRIMARY KEY, code char(2), codes char(2)[], span interval(1));
        INSERT INTO loads VALUES (1, 'a', '{a}', '1.5 s')";
    let view = "VIEW summary AS SELECT code, codes, span, count(*) FROM loads GROUP BY 1, 2, 3";
    let fixture = Fixture::start(&[table, &format!("CREATE {view}"), PUBLISH_ALL]).await;
    query_rows(&fixture.client, &format!("CREATE MATERIALIZED {view}; CREATE INDEX ON summary (code)")).await;
    for change in [
        "ALTER code TYPE char(4); INSERT INTO loads VALUES (2, 'abcd')",
        "ALTER code TYPE text, ALTER codes TYPE text[]; INSERT INTO loads VALUES (3, 'a ', '{abc}')",
        "ALTER span TYPE interval(4); UPDATE loads SET span = '0.1234 s' WHERE id = 3",
    ] {
        let change = format!("DROP VIEW summary; ALTER TABLE loads {change}; CREATE {view}");
        fixture.check_change(&change, "TABLE summary; SELECT count FROM summary WHERE code = 'a'").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_synchronous_standby_commits_no_row_that_follows_a_changed_key() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    let upstream = fixture.upstream.connect().await;
    query_rows(&upstream, "ALTER SYSTEM SET synchronous_standby_names = 'FIRST 1 (tidemark, pg_receivewal)'").await;
    fixture.upstream.run_control(&["reload"]);
    let list_states =
        "SELECT sync_state FROM pg_stat_replication WHERE flush_lsn IS NOT NULL ORDER BY application_name";
    wait_until_rows(&upstream, list_states, &["sync"]).await;
    // This commit waits for the source, although it has a `Relation` message.
    fixture.check_change("UPDATE docks SET load = load + 1", "TABLE docks").await;
    let mut command = tokio::process::Command::from(fixture.upstream.build_command("pg_receivewal"));
    let _standby = command.args(["--directory=.", "--synchronous", "--no-loop"]).kill_on_drop(true).spawn().unwrap();
    wait_until_rows(&upstream, list_states, &["potential", "sync"]).await;
    fixture
        .check_change("ALTER TABLE docks ALTER load SET DEFAULT 0; UPDATE docks SET load = load + 1", "TABLE docks")
        .await;
    assert_eq!(fixture.count_failures().await, 0.0);
    query_rows(
        &upstream,
        "ALTER TABLE docks DROP CONSTRAINT docks_pkey, ADD PRIMARY KEY (id, load); INSERT INTO docks VALUES (1, 0)",
    )
    .await;
    fixture.wait_for_error("stopped", &["primary key"]).await;
    assert_eq!(query_rows(&fixture.cluster.connect(0).await, "TABLE docks ORDER BY id").await, ["1|12", "2|22"]);
}

/// Makes the source of `fixture` the only synchronous standby, and returns an upstream session.
pub async fn make_source_synchronous(fixture: &Fixture) -> Client {
    let upstream = fixture.upstream.connect().await;
    query_rows(&upstream, "ALTER SYSTEM SET synchronous_standby_names = '*'").await;
    fixture.upstream.run_control(&["reload"]);
    wait_until_rows(&upstream, "SELECT sync_state FROM pg_stat_replication WHERE flush_lsn IS NOT NULL", &["sync"])
        .await;
    upstream
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_only_synchronous_standby_confirms_a_commit_that_has_only_locked_its_table() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    let upstream = make_source_synchronous(&fixture).await;
    // The first change of a table has a `Relation` message.
    let commit = query_rows(&upstream, "LOCK docks; INSERT INTO docks VALUES (3, 30)");
    tokio::time::timeout(crate::common::TIMEOUT, commit).await.expect("the source has not confirmed the commit");
    fixture.check_change("", "TABLE docks").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_only_synchronous_standby_stays_stalled_before_a_commit_with_ddl() {
    let table = "CREATE TABLE docks (id int PRIMARY KEY, load int NOT NULL); ALTER TABLE docks REPLICA IDENTITY FULL";
    for ddl in [
        "ALTER TABLE docks DROP CONSTRAINT docks_pkey",
        "SAVEPOINT renaming; ALTER TABLE docks RENAME load TO weight; RELEASE renaming",
        "TRUNCATE docks",
    ] {
        let fixture = Fixture::start(&[table, PUBLISH_ALL]).await;
        let (upstream, reader) = (make_source_synchronous(&fixture).await, fixture.cluster.connect(0).await);
        let check_status = async {
            // Only a check that waits for a commit runs this query.
            let sessions =
                "FROM pg_stat_activity WHERE application_name = 'tidemark' AND query LIKE '%pg_current_xact_id%'";
            let (observer, count_sessions) = (fixture.upstream.connect().await, format!("SELECT count(*) {sessions}"));
            // The second failure is at the offset that precedes the commit.
            for _ in 0..2 {
                wait_until_rows(&observer, &format!("SELECT pg_terminate_backend(pid, 60000) {sessions}"), &["t"])
                    .await;
            }
            wait_until_rows(&observer, &count_sessions, &["1"]).await;
            for _ in 0..10 {
                let actual = query_rows(&reader, "SELECT status FROM tidemark.sources; TABLE docks").await;
                assert_eq!(actual, ["stalled"], "after {ddl}");
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        };
        let commit = format!("BEGIN; {ddl}; INSERT INTO docks VALUES (1, 1); COMMIT");
        tokio::select! {
            result = upstream.batch_execute(&commit) => panic!("the commit of {ddl} has ended with {result:?}"),
            () = check_status => {}
        }
    }
}
