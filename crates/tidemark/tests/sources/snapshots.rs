//! Faults at the start of a snapshot.

use super::*;

/// Opens an upstream transaction, runs `sql` in it, and returns its session.
async fn begin_transaction(upstream: &Upstream, sql: &str) -> Client {
    let session = upstream.connect().await;
    query_rows(&session, &format!("BEGIN; {sql}")).await;
    session
}

/// Waits until an upstream session waits for the transaction of `blocker`, and returns its process identifier.
async fn wait_for_blocked_session(upstream: &Upstream, blocker: &Client) -> String {
    let blocker_id = query_rows(blocker, "SELECT pg_backend_pid()").await.remove(0);
    let sql = format!("SELECT pid FROM pg_stat_activity WHERE {blocker_id} = ANY (pg_blocking_pids(pid))");
    wait_until(async || upstream.query_rows(&sql).await.pop().ok_or(format!("no rows in {sql}"))).await
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_snapshot_starts_again_if_its_exporting_connection_ends() {
    let scripts = [DOCKS, "CREATE TABLE scans (id int PRIMARY KEY)", PUBLISH_ALL];
    let fixture = Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &scripts).await;
    let upstream = &fixture.upstream;
    // A new slot waits for two generations of writers. The third delays the snapshot's readers with its lock.
    let first_writer = begin_transaction(upstream, "SELECT pg_current_xact_id()").await;
    query_rows(&fixture.client, CREATE_SOURCE).await;
    wait_for_blocked_session(upstream, &first_writer).await;
    let second_writer = begin_transaction(upstream, "SELECT pg_current_xact_id()").await;
    query_rows(&first_writer, "COMMIT").await;
    let exporter_id = wait_for_blocked_session(upstream, &second_writer).await;
    let lock_holder = begin_transaction(upstream, "LOCK scans").await;
    query_rows(&second_writer, "COMMIT").await;
    assert_ne!(wait_for_blocked_session(upstream, &lock_holder).await, exporter_id);
    assert_eq!(upstream.query_rows(&format!("SELECT pg_terminate_backend({exporter_id}, 60000)")).await, ["t"]);
    query_rows(&lock_holder, "COMMIT").await;
    fixture.check_change("UPDATE docks SET load = load + 1", "TABLE docks").await;
}
