//! Every way to read a source's table waits for its first snapshot, and with `real_time_recency` for its upstream.

use super::upstream::Upstream;
use super::{CREATE_SOURCE, DOCKS, Fixture, PUBLISH_ALL};
use crate::common::*;

/// Creates the source, whose snapshot waits until the returned upstream session commits.
async fn start_with_blocked_snapshot() -> (Fixture, tokio_postgres::Client) {
    let fixture =
        Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &[DOCKS, PUBLISH_ALL]).await;
    let writer = fixture.upstream.connect().await;
    query_rows(&writer, "BEGIN; UPDATE docks SET load = load").await;
    query_rows(&fixture.client, CREATE_SOURCE).await;
    (fixture, writer)
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn nothing_reads_a_table_before_its_first_snapshot() {
    let (fixture, writer) = start_with_blocked_snapshot().await;
    let mut client = fixture.cluster.connect(0).await;
    query_rows(&client, "CREATE MATERIALIZED VIEW loads AS SELECT 10 AS load").await;
    let empty_time = query_integer(&client, "SELECT mz_now()").await;
    query_rows(&client, "SET statement_timeout = '300ms'").await;
    let statements =
        ["CREATE TABLE copied AS TABLE docks", "CREATE OR REPLACE MATERIALIZED VIEW loads AS SELECT load FROM docks"];
    for sql in statements {
        assert_eq!(query_error(&client, sql).await.0, "57014", "{sql}");
    }
    query_rows(&client, "RESET statement_timeout").await;
    let transaction = client.transaction().await.unwrap();
    let statement = transaction.prepare("SELECT count(*) FROM docks").await.unwrap();
    let (portal, _) = tokio::join!(transaction.bind(&statement, &[]), query_rows(&writer, "COMMIT"));
    assert_eq!(transaction.query_portal(&portal.unwrap(), 0).await.unwrap()[0].get::<_, i64>(0), 2);
    transaction.commit().await.unwrap();
    for sql in statements {
        query_rows(&client, sql).await;
    }
    assert_eq!(query_rows(&client, "SELECT count(*) FROM copied, loads").await, ["4"]);
    for read in ["TABLE docks", "SUBSCRIBE docks"] {
        let (state, message) = query_error(&client, &format!("{read} AS OF {empty_time}")).await;
        assert!(state == "72000" && message.contains("first snapshot"), "{read}: {message}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn recency_covers_the_name_of_an_added_column() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    for index in 0..3 {
        let change = format!("ALTER TABLE docks ADD gate_{index} int DEFAULT {index}");
        fixture.check_change(&change, &format!("SELECT gate_{index} FROM Docks WHERE id = 1")).await;
    }
    fixture.upstream.query_rows("ALTER TABLE docks ADD note text").await;
    assert_eq!(fixture.client.query("SELECT note FROM docks", &[]).await.unwrap().len(), 2);
    assert_eq!(query_error(&fixture.client, "SELECT missing FROM docks").await.0, "42703");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn recency_covers_the_number_of_columns() {
    let fixture =
        Fixture::start(&["CREATE TABLE gates (id int PRIMARY KEY); INSERT INTO gates VALUES (1)", PUBLISH_ALL]).await;
    query_rows(&fixture.client, "TABLE gates").await;
    fixture.check_change("ALTER TABLE gates ADD width int DEFAULT 2", "SELECT * FROM gates ORDER BY 2").await;
    fixture.check_change("ALTER TABLE gates ADD height int DEFAULT 3", "TABLE gates UNION SELECT 1, 2, 3").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn recency_covers_a_transaction_that_begins_with_any_statement() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    let writer = fixture.upstream.connect().await;
    query_rows(&fixture.client, "CREATE TABLE notes (id int)").await;
    let scripts = [
        "CREATE TABLE copied AS TABLE docks; SELECT sum(load) FROM copied; DROP TABLE copied",
        "BEGIN; COMMENT ON TABLE notes IS 'x'; SELECT sum(load) FROM docks; COMMIT",
        "BEGIN; SELECT FROM pg_class WHERE relname = ''; SELECT sum(load) FROM docks; COMMIT",
        "BEGIN; LOCK TABLE notes IN ACCESS SHARE MODE; SELECT sum(load) FROM docks; COMMIT",
    ];
    for (load, script) in (100..).zip(scripts.repeat(3)) {
        query_rows(&writer, &format!("UPDATE docks SET load = {load}")).await;
        assert_eq!(query_integer(&fixture.client, script).await, 2 * load, "{script}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_later_statement_does_not_read_a_source_that_was_not_awaited() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    let client = fixture.cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE notes (id int)").await;
    assert_eq!(query_error(&client, "BEGIN; TABLE notes; SET real_time_recency = on; TABLE docks").await.0, "25001");
    fixture.upstream.query_rows("ALTER TABLE docks DROP COLUMN load; INSERT INTO docks VALUES (3)").await;
    fixture.wait_for_error("stopped", &[]).await;
    assert_eq!(query_error(&fixture.client, "BEGIN; TABLE notes; TABLE docks").await.0, "55000");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_plan_that_changes_to_a_new_source_waits_for_its_snapshot() {
    let fixture =
        Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &[DOCKS, PUBLISH_ALL]).await;
    let (client, writer) = (fixture.cluster.connect(0).await, fixture.upstream.connect().await);
    query_rows(&writer, "BEGIN; UPDATE docks SET load = load").await;
    query_rows(&client, "CREATE TABLE docks (id int); PREPARE count_docks AS SELECT count(*) FROM docks").await;
    query_rows(&client, &format!("DROP TABLE docks; {CREATE_SOURCE}")).await;
    assert_eq!(query_error(&client, "SET statement_timeout = '300ms'; EXECUTE count_docks").await.0, "57014");
    let observer = fixture.cluster.connect(0).await;
    let replace_source = async {
        query_rows(&observer, &format!("DROP SOURCE tms; {CREATE_SOURCE}")).await;
        query_rows(&writer, "COMMIT").await;
    };
    assert_eq!(tokio::join!(query_rows(&client, "TABLE docks"), replace_source).0.len(), 2);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_subscription_needs_the_first_snapshots_of_the_definitions_at_its_start() {
    let fixture =
        Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &[DOCKS, PUBLISH_ALL]).await;
    let (client, writer) = (fixture.cluster.connect(0).await, fixture.upstream.connect().await);
    let define_view = |name: &str, input: &str| {
        format!("CREATE OR REPLACE MATERIALIZED VIEW {name} WITH (RETAIN HISTORY FOR '1h') AS SELECT id FROM {input}")
    };
    query_rows(&writer, "BEGIN; UPDATE docks SET load = load").await;
    query_rows(&client, CREATE_SOURCE).await;
    query_rows(&client, "CREATE TABLE local AS SELECT 1 AS id").await;
    for (name, input) in [("first", "local"), ("second", "docks"), ("above_first", "first"), ("above_second", "second")]
    {
        query_rows(&client, &define_view(name, input)).await;
    }
    let start = query_integer(&client, "SELECT mz_now()").await;
    query_rows(&writer, "COMMIT").await;
    for (name, input) in [("first", "docks"), ("second", "local")] {
        query_rows(&client, &define_view(name, input)).await;
    }
    let subscribe_to = |name| format!("SUBSCRIBE {name} AS OF {start} UP TO mz_now() + 1");
    assert_eq!(query_rows(&client, &subscribe_to("above_first")).await.len(), 2);
    assert_eq!(query_error(&client, &subscribe_to("above_second")).await.0, "72000");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_restored_table_is_not_readable_before_its_first_snapshot() {
    let ((fixture, writer), restored) = (start_with_blocked_snapshot().await, TestCluster::start_small());
    let client = fixture.cluster.connect(0).await;
    query_rows(&client, "ALTER TABLE docks SET (RETAIN HISTORY FOR '1h')").await;
    let timestamp = crate::common::query_integer(&client, "SELECT mz_now()").await;
    query_rows(&writer, "COMMIT").await;
    fixture.check_change("", "TABLE docks").await;
    crate::common::restore_backup(&fixture.cluster, &restored);
    let (read, restored_client) = (format!("SELECT count(*) FROM docks AS OF {timestamp}"), restored.connect(0).await);
    assert_eq!(query_error(&restored_client, &read).await, query_error(&client, &read).await);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn literals_and_parameters_have_the_types_of_an_earlier_widening() {
    let table = "CREATE TABLE rates (id int PRIMARY KEY, code int, size int, rate real)";
    let fixture = Fixture::start(&[table, PUBLISH_ALL]).await;
    query_rows(&fixture.client, "CREATE VIEW sizes AS SELECT size FROM rates").await;
    // After each read, the next periodic check is a second away.
    fixture.check_change("INSERT INTO rates VALUES (1, 7)", "TABLE rates").await;
    fixture.check_change("ALTER TABLE rates ALTER code TYPE bigint", "SELECT id FROM rates WHERE code = '7'").await;
    fixture.upstream.query_rows("ALTER TABLE rates ALTER size TYPE bigint USING 5000000000").await;
    assert_eq!(query_rows(&fixture.client, "SELECT count(*) FROM sizes WHERE size = '5000000000'").await, ["1"]);
    fixture.upstream.query_rows("ALTER TABLE rates ALTER rate TYPE double precision USING 0.7").await;
    let row = fixture.client.query_one("SELECT count(*) FROM rates WHERE rate = $1", &[&0.7_f64]).await.unwrap();
    assert_eq!(row.get::<_, i64>(0), 1);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_wait_for_an_upstream_outlasts_the_holds_of_its_frontend() {
    let flags = [
        "--coordinators=1",
        "--frontends=2",
        "--ingest-workers=1",
        "--clusters=1",
        "--set=coordinator.default-history=1s",
    ];
    let fixture =
        Fixture::connect_systems(TestCluster::start(&flags), Upstream::start(""), &[DOCKS, PUBLISH_ALL]).await;
    fixture.create_source().await;
    let (frontend, ingest) = (fixture.cluster.get_node("frontend-0"), fixture.cluster.get_node("ingest-0"));
    let (observer, upstream) = (fixture.cluster.connect(1).await, fixture.upstream.connect().await);
    ingest.send_signal(libc::SIGSTOP);
    let expire_holds = async {
        let count_markers =
            "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle' AND query LIKE '%pg_logical_emit_message%'";
        wait_until_rows(&upstream, count_markers, &["1"]).await;
        // The delay only makes it likely that the read of the progress table has started.
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        frontend.send_signal(libc::SIGSTOP);
        ingest.send_signal(libc::SIGKILL);
        let timestamp = query_integer(&observer, "SELECT mz_now()").await;
        let is_compacted = format!("SELECT since > {timestamp} FROM tidemark.frontiers WHERE name = 'tms_progress'");
        wait_until_rows(&observer, &is_compacted, &["t"]).await;
        frontend.send_signal(libc::SIGCONT);
    };
    assert_eq!(tokio::join!(query_rows(&fixture.client, "SELECT count(*) FROM docks"), expire_holds).0, ["2"]);
}
