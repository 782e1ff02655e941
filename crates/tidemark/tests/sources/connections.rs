//! The timeouts, the number and the memory of the connections to an upstream.

use futures::future::join_all;

use super::*;
use crate::common::query_error;

const SESSIONS: &str = "FROM pg_stat_activity WHERE application_name = 'tidemark'";

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_snapshot_waits_for_a_long_writer_under_any_timeouts_of_the_upstream() {
    let scripts = [DOCKS, PUBLISH_ALL];
    let fixture =
        Fixture::connect_systems(TestCluster::start_small(), Upstream::start("wal_sender_timeout = 10ms"), &scripts)
            .await;
    let (writer, observer) = (fixture.upstream.connect().await, fixture.upstream.connect().await);
    query_rows(&observer, "ALTER DATABASE postgres SET idle_session_timeout = '100ms'").await;
    query_rows(&writer, "BEGIN; INSERT INTO docks VALUES (3, 30)").await;
    query_rows(&fixture.client, CREATE_SOURCE).await;
    // This exceeds the timeout of the other waits for a lock.
    let is_waiting = format!("SELECT now() - query_start > '11 s' {SESSIONS} AND wait_event = 'transactionid'");
    wait_until_rows(&observer, &is_waiting, &["t"]).await;
    query_rows(&writer, "COMMIT").await;
    assert_eq!(query_rows(&fixture.client, "SELECT count(*) FROM docks").await, ["3"]);
    let is_streaming = format!("SELECT now() - query_start > '2 s' {SESSIONS} AND query LIKE 'START_REPLICATION%'");
    wait_until_rows(&observer, &is_streaming, &["t"]).await;
    assert_eq!(fixture.count_failures().await, 0.0);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn concurrent_readers_share_one_connection_that_is_closed_when_idle() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    let readers = join_all((0..12).map(|_| connect_with_recency(&fixture.cluster))).await;
    let observer = fixture.upstream.connect().await;
    let count_sessions = format!("SELECT count(*) {SESSIONS} AND query LIKE '%pg_logical_emit_message%'");
    for load in 0..5 {
        query_rows(&observer, &format!("UPDATE docks SET load = {load}")).await;
        let results = join_all(readers.iter().map(|reader| query_rows(reader, "SELECT max(load) FROM docks"))).await;
        assert_eq!(results.concat(), vec![load.to_string(); readers.len()]);
    }
    assert!(crate::common::query_integer(&observer, &count_sessions).await <= 1);
    wait_until_rows(&observer, &count_sessions, &["0"]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_read_does_not_wait_forever_for_a_connection_that_has_stopped_answering() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    let find_process = format!("SELECT pid {SESSIONS} AND query LIKE '%pg_logical_emit_message%' AND state = 'idle'");
    let process_id: i32 = wait_until(async || {
        query_rows(&fixture.client, "TABLE docks").await;
        fixture
            .upstream
            .query_rows(&find_process)
            .await
            .pop()
            .map(|text| text.parse().unwrap())
            .ok_or("there is no session".into())
    })
    .await;
    // SAFETY: `kill` has no memory preconditions.
    let send_signal = |signal| unsafe { libc::kill(process_id, signal) };
    send_signal(libc::SIGSTOP);
    let result = fixture.client.simple_query("TABLE docks").await;
    send_signal(libc::SIGCONT);
    result.unwrap();
}

/// Follows the table `notes` with a frontend that cannot receive a row of 60 MB.
async fn start_with_small_frontend() -> Fixture {
    let flags = [
        "--coordinators=1",
        "--frontends=1",
        "--ingest-workers=1",
        "--clusters=1",
        "--set=frontend.memory-limit-bytes=400000000",
    ];
    let scripts = ["CREATE TABLE notes (id int PRIMARY KEY, body text)", PUBLISH_ALL];
    let fixture = Fixture::connect_systems(TestCluster::start(&flags), Upstream::start(""), &scripts).await;
    fixture.create_source().await;
    fixture
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_row_of_any_size_is_ignored_in_a_table_that_the_source_does_not_follow() {
    let fixture = start_with_small_frontend().await;
    let changes = "CREATE TABLE files (body text); ALTER TABLE files REPLICA IDENTITY FULL;
        INSERT INTO files VALUES (repeat('x', 60000000)); INSERT INTO notes VALUES (1, repeat('x', 2000000));
        UPDATE files SET body = repeat('y', 60000000); DELETE FROM files; INSERT INTO notes VALUES (2, 'last')";
    fixture.check_change(changes, "SELECT id, md5(body) FROM notes").await;
    assert_eq!((fixture.count_failures().await, fixture.count_table_snapshots().await), (0.0, 1.0));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_row_that_does_not_fit_the_frontend_stops_the_source_and_a_foreign_message_does_not() {
    let fixture = start_with_small_frontend().await;
    let (message, query) =
        ("SELECT pg_logical_emit_message(true, 'other', repeat('x', 60000000))", "SELECT id, md5(body) FROM notes");
    fixture.check_change(&format!("{message}; INSERT INTO notes VALUES (1, repeat('x', 5000000))"), query).await;
    fixture.upstream.query_rows("INSERT INTO notes VALUES (2, repeat('x', 60000000))").await;
    for _ in ["stream", "snapshot"] {
        assert_eq!(query_error(&fixture.client, query).await.0, "55000");
        fixture.wait_for_error("stopped", &["--memory-limit-bytes", "REFRESH"]).await;
        query_rows(&fixture.client, "ALTER SOURCE tms REFRESH").await;
    }
    fixture.wait_for_error("stopped", &[]).await;
    fixture.upstream.query_rows("DELETE FROM notes WHERE id = 2").await;
    query_rows(&fixture.client, "ALTER SOURCE tms REFRESH").await;
    fixture.check_change("", query).await;
}
