//! Upstream transactions that write a table, and also change its rows through DDL for which the stream has no message.

use super::reverted_changes::make_source_synchronous;
use super::*;
use crate::common::query_integer;

/// Each transaction of these tests leaves 10 published rows.
const RATES: &str = "CREATE TABLE rates (version int, lane int, PRIMARY KEY (version, lane)) PARTITION BY LIST (version);
    CREATE TABLE rates_1 PARTITION OF rates FOR VALUES IN (1); INSERT INTO rates SELECT 1, generate_series(1, 10);
    CREATE TABLE rates_2 PARTITION OF rates FOR VALUES IN (2); CREATE TABLE rates_3 PARTITION OF rates FOR VALUES IN (3);
    CREATE TABLE rates_4 PARTITION OF rates FOR VALUES IN (4);
    CREATE TABLE later_rates PARTITION OF rates FOR VALUES IN (5, 6) PARTITION BY LIST (version);
    CREATE PUBLICATION feed FOR TABLE rates WITH (publish_via_partition_root)";

async fn start_with_history() -> Fixture {
    let fixture = Fixture::start(&[RATES]).await;
    query_rows(&fixture.client, "ALTER TABLE rates SET (RETAIN HISTORY FOR '1h')").await;
    fixture
}

/// Commits `change` upstream, and checks that `rates` has 10 rows at each timestamp until it has arrived.
async fn check_row_counts(fixture: &Fixture, change: &str) {
    // After this read, the next periodic check is a second away.
    let start = query_rows(&fixture.client, "SELECT mz_now() FROM rates LIMIT 1").await.remove(0);
    fixture.upstream.query_rows(change).await;
    // A read with `real_time_recency` would cause a check.
    let (reader, query) = (fixture.cluster.connect(0).await, "TABLE rates ORDER BY version, lane");
    let expected =
        query_rows(&fixture.upstream.connect().await, "SELECT * FROM rates WHERE lane > 0 ORDER BY 1, 2").await;
    wait_until_rows(&reader, query, &Vec::from_iter(expected.iter().map(String::as_str))).await;
    let end = query_rows(&reader, "SELECT mz_now() FROM rates LIMIT 1").await[0].parse::<u64>().unwrap() + 1;
    let counts =
        query_rows(&reader, &format!("SUBSCRIBE (SELECT count(*) FROM rates) AS OF {start} UP TO {end}")).await;
    assert_eq!(counts, [format!("{start}|1|10")], "after {change}");
}

/// Starts the standby that the guide requires, which takes over while the source reports no position.
async fn start_second_standby(fixture: &Fixture) -> tokio::process::Child {
    let upstream = make_source_synchronous(fixture).await;
    query_rows(&upstream, "ALTER SYSTEM SET synchronous_standby_names = 'FIRST 1 (tidemark, pg_receivewal)'").await;
    fixture.upstream.run_control(&["reload"]);
    let mut command = tokio::process::Command::from(fixture.upstream.build_command("pg_receivewal"));
    command.args(["--directory=.", "--synchronous", "--no-loop"]).kill_on_drop(true).spawn().unwrap()
}

async fn wait_until_source_is_synchronous(fixture: &Fixture) {
    let sql = "SELECT sync_state FROM pg_stat_replication WHERE flush_lsn IS NOT NULL ORDER BY application_name";
    wait_until_rows(&fixture.upstream.connect().await, sql, &["potential", "sync"]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_removed_partition_and_a_write_to_another_have_one_timestamp() {
    let fixture = start_with_history().await;
    for (removal, version) in
        [("TRUNCATE rates_1", 2), ("ALTER TABLE rates DETACH PARTITION rates_2", 3), ("DROP TABLE rates_3", 4)]
    {
        // Only the first change of a partition has a `Relation` message.
        let first_change = format!("INSERT INTO rates VALUES ({version}, 1); DELETE FROM rates_{version}");
        fixture.check_change(&first_change, "TABLE rates").await;
        check_row_counts(&fixture, &format!("{removal}; INSERT INTO rates SELECT {version}, generate_series(1, 10)"))
            .await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_write_and_a_later_attached_partition_have_one_timestamp() {
    let fixture = start_with_history().await;
    for (removal, version) in [("TRUNCATE rates", 7), ("DELETE FROM rates", 8)] {
        // The first removal has the `Relation` messages.
        let first_change = format!("{removal}; INSERT INTO rates SELECT 1, generate_series(1, 10)");
        fixture.check_change(&first_change, "TABLE rates").await;
        fixture.check_change("UPDATE rates SET lane = lane", "TABLE rates").await;
        let change = format!(
            "{removal}; CREATE TABLE rates_{version} (LIKE rates); INSERT INTO rates_{version} SELECT {version}, generate_series(1, 10);
            ALTER TABLE rates ATTACH PARTITION rates_{version} FOR VALUES IN ({version})"
        );
        check_row_counts(&fixture, &change).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_synchronous_standby_gives_an_attached_partition_and_a_write_one_timestamp() {
    let fixture = start_with_history().await;
    let _standby = start_second_standby(&fixture).await;
    let create_table = |version| {
        format!(
            "CREATE TABLE rates_{version} (LIKE rates INCLUDING ALL); INSERT INTO rates_{version} SELECT {version}, generate_series(1, 10)"
        )
    };
    fixture.upstream.query_rows(&create_table(7)).await;
    let new_parent = "CREATE TABLE last_rates PARTITION OF rates FOR VALUES IN (8) PARTITION BY LIST (version)";
    for (preparation, parent, version) in [
        (String::new(), "rates", 7),
        (create_table(5), "later_rates", 5),
        (format!("{}; {new_parent}", create_table(8)), "last_rates", 8),
    ] {
        wait_until_source_is_synchronous(&fixture).await;
        let attachment = format!("ALTER TABLE {parent} ATTACH PARTITION rates_{version} FOR VALUES IN ({version})");
        check_row_counts(&fixture, &format!("DELETE FROM rates; {preparation}; {attachment}")).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_synchronous_standby_gives_an_altered_publication_and_a_write_one_timestamp() {
    let fixture = start_with_history().await;
    let _standby = start_second_standby(&fixture).await;
    let set_actions = |actions| format!("SAVEPOINT s; ALTER PUBLICATION feed SET (publish = '{actions}'); RELEASE s");
    let (omission, reversal) = (set_actions("insert"), set_actions("insert, update, delete, truncate"));
    for change in [
        format!(
            "BEGIN; INSERT INTO rates SELECT 2, generate_series(1, 10); {omission}; DELETE FROM rates_1; {reversal}; COMMIT"
        ),
        "UPDATE rates SET lane = -lane; INSERT INTO rates SELECT 3, generate_series(1, 10);
        ALTER PUBLICATION feed SET TABLE rates WHERE (lane > 0)"
            .into(),
    ] {
        wait_until_source_is_synchronous(&fixture).await;
        check_row_counts(&fixture, &change).await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_only_synchronous_standby_confirms_writes_to_partitions_beside_harmless_locks() {
    let fixture = Fixture::start(&[RATES, "CREATE PUBLICATION other"]).await;
    let (upstream, owner) = (make_source_synchronous(&fixture).await, fixture.upstream.connect().await);
    let commit_write = async |statement| {
        let sql = format!("BEGIN; {statement}; UPDATE rates SET lane = lane + 10; COMMIT");
        let result = tokio::time::timeout(crate::common::TIMEOUT, query_rows(&upstream, &sql)).await;
        result.unwrap_or_else(|_| panic!("the source has not confirmed {sql}"));
    };
    for statement in [
        "ANALYZE rates",
        "LOCK rates; CREATE TEMPORARY TABLE imports () ON COMMIT DROP",
        "ALTER PUBLICATION other SET (publish = 'insert')",
        "CREATE TYPE unused AS ENUM ('open')",
        "ALTER TYPE unused RENAME VALUE 'open' TO 'free'",
    ] {
        commit_write(statement).await;
    }
    // The writer is older than another transaction that has altered the publication.
    query_rows(&upstream, "BEGIN; SELECT pg_current_xact_id()").await;
    query_rows(&owner, "BEGIN; ALTER PUBLICATION feed SET (publish_via_partition_root)").await;
    commit_write("").await;
    query_rows(&owner, "ROLLBACK").await;
    commit_write("").await;
    fixture.check_change("", "TABLE rates").await;
    assert_eq!((fixture.count_table_snapshots().await, fixture.count_failures().await), (1.0, 0.0));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_only_synchronous_standby_confirms_writes_after_maintenance_and_aborted_ddl() {
    let fixture = Fixture::start(&[DOCKS, RATES, "ALTER PUBLICATION feed ADD TABLE docks"]).await;
    let (upstream, owner) = (make_source_synchronous(&fixture).await, fixture.upstream.connect().await);
    query_rows(&owner, "SET synchronous_commit = local").await;
    for statement in [
        "VACUUM docks",
        "ANALYZE docks",
        "BEGIN; ALTER TABLE docks ALTER load TYPE bigint; ROLLBACK",
        "BEGIN; ALTER TABLE rates DETACH PARTITION rates_2; ROLLBACK",
        "BEGIN; ALTER PUBLICATION feed SET (publish = 'insert'); ROLLBACK",
    ] {
        for lock in ["", "LOCK docks"] {
            query_rows(&upstream, "BEGIN; SELECT pg_current_xact_id()").await;
            query_rows(&owner, statement).await;
            let sql = format!("{lock}; UPDATE docks SET load = load + 1; COMMIT");
            let result = tokio::time::timeout(crate::common::TIMEOUT, query_rows(&upstream, &sql)).await;
            result.unwrap_or_else(|_| panic!("the source has not confirmed {sql} after {statement}"));
        }
    }
    fixture.check_change("", "TABLE docks").await;
    assert_eq!(fixture.count_failures().await, 0.0);
}

/// Commits `ddl` after a write to the unpartitioned table `docks`, and checks that `query` has no row at any timestamp.
async fn check_write_with_ddl(ddl: &str, query: &str) {
    let tables =
        "CREATE TYPE state AS ENUM ('open'); CREATE TABLE gates (state state); INSERT INTO gates VALUES ('open');
        ALTER PUBLICATION feed ADD TABLE docks, gates";
    let fixture = Fixture::start(&[DOCKS, RATES, tables]).await;
    for table in ["docks", "gates", "rates"] {
        query_rows(&fixture.client, &format!("ALTER TABLE {table} SET (RETAIN HISTORY FOR '1h')")).await;
    }
    // Only the first change has a `Relation` message.
    fixture.check_change("UPDATE docks SET load = load", "TABLE docks").await;
    let start = query_rows(&fixture.client, "SELECT mz_now() FROM docks LIMIT 1").await.remove(0);
    fixture.upstream.query_rows(&format!("INSERT INTO docks VALUES (3, 30); {ddl}")).await;
    // A read with `real_time_recency` would cause a check.
    let reader = fixture.cluster.connect(0).await;
    wait_until_rows(&reader, "SELECT id FROM docks WHERE id = 3", &["3"]).await;
    let end = query_rows(&reader, "SELECT mz_now() FROM docks LIMIT 1").await[0].parse::<u64>().unwrap() + 1;
    let rows = query_rows(&reader, &format!("SUBSCRIBE ({query}) AS OF {start} UP TO {end}")).await;
    assert!(rows.is_empty(), "{query} has {rows:?} after {ddl}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_write_and_later_ddl_on_its_table_have_one_timestamp() {
    let query = "SELECT id FROM docks WHERE load = 30 AND EXISTS (SELECT FROM docks WHERE load = 10)";
    check_write_with_ddl("ALTER TABLE docks ALTER load TYPE int USING load + 1", query).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_write_and_a_later_row_filter_have_one_timestamp() {
    let query = "SELECT id FROM docks WHERE id = 3 AND EXISTS (SELECT FROM docks WHERE id = 1)";
    check_write_with_ddl("ALTER PUBLICATION feed SET TABLE rates, gates, docks WHERE (id > 1)", query).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_write_and_a_renamed_enum_label_have_one_timestamp() {
    let query = "SELECT id FROM docks, gates WHERE id = 3 AND state::text = 'open'";
    check_write_with_ddl("ALTER TYPE state RENAME VALUE 'open' TO 'free'", query).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_write_and_a_removed_partition_of_another_table_have_one_timestamp() {
    for ddl in ["TRUNCATE rates_1", "ALTER TABLE rates DETACH PARTITION rates_1"] {
        check_write_with_ddl(ddl, "SELECT id FROM docks, rates WHERE id = 3").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_synchronous_standby_gives_an_altered_type_and_a_write_one_timestamp() {
    let types = "CREATE TYPE state AS ENUM ('open'); CREATE TYPE gate AS (state state); CREATE TABLE gates (gate gate);
        INSERT INTO gates VALUES ('(open)')";
    let fixture = Fixture::start(&[DOCKS, types, PUBLISH_ALL]).await;
    for table in ["docks", "gates"] {
        query_rows(&fixture.client, &format!("ALTER TABLE {table} SET (RETAIN HISTORY FOR '1h')")).await;
    }
    let (_standby, reader) = (start_second_standby(&fixture).await, fixture.cluster.connect(0).await);
    for (id, ddl, earlier_text) in [
        (3, "ALTER TYPE state RENAME VALUE 'open' TO 'free'", "(open)"),
        (4, "ALTER TYPE gate ADD ATTRIBUTE lane int", "(free)"),
    ] {
        wait_until_source_is_synchronous(&fixture).await;
        let start = query_integer(&reader, "SELECT mz_now() FROM docks LIMIT 1").await;
        fixture.upstream.query_rows(&format!("INSERT INTO docks VALUES ({id}, 30); {ddl}")).await;
        wait_until_rows(&reader, &format!("SELECT count(*) FROM docks WHERE id = {id}"), &["1"]).await;
        let end = query_integer(&reader, "SELECT mz_now() FROM docks LIMIT 1").await + 1;
        let query = format!("SELECT id FROM docks, gates WHERE id = {id} AND gate::text = '{earlier_text}'");
        let rows = query_rows(&reader, &format!("SUBSCRIBE ({query}) AS OF {start} UP TO {end}")).await;
        assert!(rows.is_empty(), "{rows:?} after {ddl}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_partitioned_table_advances_under_steady_writes() {
    let fixture = Fixture::start(&[RATES]).await;
    let (writer, reader) = (fixture.upstream.connect().await, fixture.cluster.connect(0).await);
    let write_forever = writer.simple_query(
        "DO 'BEGIN FOR lane IN 1..2000000000 LOOP
            INSERT INTO rates VALUES (2, lane); COMMIT; PERFORM pg_sleep(0.001) WHERE lane % 4 = 0;
        END LOOP; END'",
    );
    let check_progress = async {
        for _ in 0..5 {
            let row_count = fixture.upstream.query_rows("SELECT count(*) FROM rates").await.remove(0);
            wait_until_rows(&reader, &format!("SELECT count(*) > {row_count} FROM rates"), &["t"]).await;
        }
    };
    tokio::select! {
        result = write_forever => panic!("{result:?}"),
        () = check_progress => {}
    }
    assert_eq!(fixture.count_table_snapshots().await, 1.0);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_truncation_beside_steady_writes_needs_no_snapshot() {
    let tables = "CREATE TABLE scans (id int PRIMARY KEY); CREATE PUBLICATION feed FOR TABLE docks, scans";
    let fixture = Fixture::start(&[DOCKS, tables]).await;
    let (writer, reader) = (fixture.upstream.connect().await, fixture.cluster.connect(0).await);
    let write_forever = writer.simple_query(
        "DO 'BEGIN FOR id IN 1..2000000000 LOOP INSERT INTO scans VALUES (id); COMMIT; PERFORM pg_sleep(0.005); END LOOP; END'",
    );
    let truncate_repeatedly = async {
        for id in 3..13 {
            fixture.upstream.query_rows(&format!("TRUNCATE docks; INSERT INTO docks VALUES ({id}, 0)")).await;
            wait_until_rows(&reader, "SELECT id FROM docks", &[&id.to_string()]).await;
        }
    };
    tokio::select! {
        result = write_forever => panic!("{result:?}"),
        () = truncate_repeatedly => {}
    }
    assert_eq!(fixture.count_table_snapshots().await, 2.0);
}
