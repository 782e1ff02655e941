//! Upstream DDL, above all the kinds that change rows without sending anything.

use super::*;

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn added_and_widened_columns_need_no_snapshot() {
    let table = "CREATE TABLE fares (id int PRIMARY KEY, amount numeric(4, 2) NOT NULL, code varchar(2)); INSERT INTO fares VALUES (1, 1, 'a')";
    let fixture = Fixture::start(&[table, PUBLISH_ALL]).await;
    for change in [
        "ALTER TABLE fares ADD note text",
        "INSERT INTO fares VALUES (2, 2); ALTER TABLE fares ADD zones int[] DEFAULT '{7,8}'; INSERT INTO fares VALUES (3, 3, 'c', 'n', '{}')",
        "ALTER TABLE fares ALTER amount DROP NOT NULL; UPDATE fares SET amount = NULL WHERE id = 1",
        "ALTER TABLE fares ALTER amount TYPE numeric(9, 2), ALTER code TYPE text; INSERT INTO fares VALUES (4, 123456.78, 'long')",
    ] {
        fixture.check_change(change, "TABLE fares").await;
    }
    assert_eq!(fixture.count_table_snapshots().await, 1.0);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn rewrites_and_renamed_labels_reach_the_tables_and_their_views() {
    let table = "CREATE TYPE state AS ENUM ('open'); CREATE TABLE fares (id int PRIMARY KEY, state state, seats int, amount numeric(4, 2));
        INSERT INTO fares VALUES (1, 'open', 1, 1.25), (2, 'open', 2, 2.5)";
    let view = "VIEW totals AS SELECT id, seats + 1 AS seats, amount * 2 AS amount FROM fares";
    let fixture = Fixture::start(&[DOCKS, table, &format!("CREATE {view}"), PUBLISH_ALL]).await;
    query_rows(&fixture.client, &format!("CREATE MATERIALIZED {view}")).await;
    for change in [
        "ALTER TABLE fares ALTER seats TYPE int USING seats + 100",
        "ALTER TABLE fares ALTER seats TYPE bigint, ALTER id TYPE bigint; INSERT INTO fares VALUES (5000000000, 'open', 5000000000, 3)",
        "ALTER TABLE fares ALTER amount TYPE numeric(8, 4); UPDATE fares SET amount = 1.2345 WHERE id = 1",
        "ALTER TYPE state RENAME VALUE 'open' TO 'booked'",
        "ALTER TABLE fares ADD token float8 DEFAULT random()",
        "ALTER TABLE fares DROP token, ADD token float8",
        "ALTER TABLE fares SET UNLOGGED; DELETE FROM fares WHERE id = 2; ALTER TABLE fares SET LOGGED",
    ] {
        fixture
            .check_change(
                &format!("DROP VIEW totals; UPDATE docks SET load = load + 1; {change}; CREATE {view}"),
                "TABLE fares",
            )
            .await;
        fixture.check_change("", "TABLE totals; TABLE docks").await;
    }
    assert_eq!(fixture.count_table_snapshots().await, 2.0 + 7.0);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_char_column_that_loses_its_length_keeps_its_padding() {
    let table = "CREATE TABLE bays (id int PRIMARY KEY, code char(4)); INSERT INTO bays VALUES (1, 'a')";
    let fixture = Fixture::start(&[table, PUBLISH_ALL]).await;
    let change = "ALTER TABLE bays ALTER code TYPE bpchar; INSERT INTO bays VALUES (2, 'b ')";
    fixture.check_change(change, "SELECT id, code, code LIKE 'a' FROM bays").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_truncate_does_not_hide_a_rewrite_in_its_transaction() {
    let fixture = Fixture::start(&[DOCKS, "CREATE PUBLICATION feed FOR TABLE docks"]).await;
    let reload = "TRUNCATE docks; INSERT INTO docks VALUES (3, 30)";
    fixture
        .check_change(&format!("{reload}; ALTER TABLE docks ALTER load TYPE int USING load + 1"), "TABLE docks")
        .await;
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    let unlogged_write =
        "ALTER TABLE docks SET UNLOGGED; INSERT INTO docks VALUES (4, 40); ALTER TABLE docks SET LOGGED";
    fixture.check_change(&format!("{reload}; {unlogged_write}"), "TABLE docks").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn changed_attributes_of_a_composite_type_reach_the_stored_rows() {
    let table = "CREATE TYPE size AS (width int, height int); CREATE TABLE parcels (id int PRIMARY KEY, sizes size[]);
        INSERT INTO parcels VALUES (1, ARRAY[(1, 2)::size])";
    let fixture = Fixture::start(&[table, PUBLISH_ALL]).await;
    fixture.check_change("ALTER TYPE size ADD ATTRIBUTE depth int", "TABLE parcels").await;
    fixture.check_change("ALTER TYPE size DROP ATTRIBUTE height", "TABLE parcels").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn values_that_print_the_name_of_an_object_follow_its_rename_and_drop() {
    let tables = "CREATE TABLE old (); CREATE ROLE clerk; CREATE TABLE audit (relation regclass, roles regrole[]);
        ALTER TABLE audit REPLICA IDENTITY FULL; INSERT INTO audit VALUES ('old', '{clerk}'); CREATE PUBLICATION feed FOR TABLE audit";
    let fixture = Fixture::start(&[tables]).await;
    for change in
        ["ALTER TABLE old RENAME TO moved", "ALTER ROLE clerk RENAME TO agent", "DROP TABLE moved", "DELETE FROM audit"]
    {
        fixture.check_change(change, "SELECT replace(relation::text, 'public.', ''), roles FROM audit").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn writes_that_the_publication_omitted_for_a_moment_are_recovered() {
    let fixture = Fixture::start(&[DOCKS, "CREATE PUBLICATION feed FOR TABLE docks"]).await;
    for (before, after) in [
        ("DROP TABLE docks", "ADD TABLE docks"),
        ("SET (publish = 'insert')", "SET (publish = 'insert, update, delete, truncate')"),
        ("SET TABLE docks WHERE (id > 5)", "SET TABLE docks"),
    ] {
        let change = format!(
            "ALTER PUBLICATION feed {before}; UPDATE docks SET load = load + 1; ALTER PUBLICATION feed {after}"
        );
        fixture.check_change(&change, "TABLE docks").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn attached_detached_and_truncated_partitions_reach_their_root() {
    let tables = "CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF scans FOR VALUES FROM (0) TO (10);
        CREATE TABLE high (id int PRIMARY KEY); INSERT INTO low VALUES (1), (2); INSERT INTO high VALUES (11);
        CREATE PUBLICATION feed FOR TABLE scans WITH (publish_via_partition_root)";
    let fixture = Fixture::start(&[tables]).await;
    for change in [
        "ALTER TABLE scans ATTACH PARTITION high FOR VALUES FROM (10) TO (20)",
        "UPDATE scans SET id = 12 WHERE id = 2",
        "TRUNCATE low",
        "ALTER TABLE scans DETACH PARTITION high",
    ] {
        fixture.check_change(change, "TABLE scans").await;
    }
    fixture.upstream.query_rows("ALTER TABLE scans REPLICA IDENTITY FULL").await;
    fixture.wait_for_error("stopped", &["partitions differ", "REPLICA IDENTITY"]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn an_incompatible_change_stops_the_source_until_its_remedy() {
    let fixture = Fixture::start(&[DOCKS, "CREATE TABLE spare (id int)", PUBLISH_ALL]).await;
    let (resume, replace) = ("ALTER SOURCE tms RESUME", "DROP TABLE docks; ALTER SOURCE tms ADD TABLES (public.docks)");
    for (change, cause, upstream_remedy, remedy) in [
        (
            "ALTER TABLE docks RENAME load TO weight",
            "\"load\" was dropped",
            "ALTER TABLE docks RENAME weight TO load",
            resume,
        ),
        ("ALTER TABLE docks ALTER load TYPE smallint", "from integer to smallint", "", replace),
        ("ALTER TABLE docks DROP CONSTRAINT docks_pkey, ADD PRIMARY KEY (id, load)", "primary key", "", replace),
        ("DROP TABLE spare", "public.spare was dropped", "", "DROP TABLE spare; ALTER SOURCE tms RESUME"),
        (
            "ALTER PUBLICATION feed SET (publish = 'insert')",
            "omits",
            "ALTER PUBLICATION feed SET (publish = 'insert, update, delete, truncate')",
            resume,
        ),
        ("DROP PUBLICATION feed", "REFRESH", PUBLISH_ALL, "ALTER SOURCE tms REFRESH"),
    ] {
        fixture.upstream.query_rows(&format!("{change}; UPDATE docks SET id = id + 2")).await;
        fixture.wait_for_error("stopped", &[cause, "ALTER SOURCE"]).await;
        fixture.upstream.query_rows(upstream_remedy).await;
        query_rows(&fixture.client, remedy).await;
        fixture.check_change("UPDATE docks SET load = load + 1", "TABLE docks").await;
    }
}
