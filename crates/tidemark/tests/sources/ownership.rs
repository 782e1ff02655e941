//! Copies of a deployment and of an upstream: which deployment may use or drop a slot, and whether its history is still the same.

use std::path::Path;

use super::*;
use crate::common::{query_error, restore_backup};

const STATUS: &str = "SELECT status FROM tidemark.sources";

fn copy_directory(source: &Path, target: &Path) {
    assert!(std::process::Command::new("cp").arg("-a").arg(source.join(".")).arg(target).status().unwrap().success());
}

/// Writes upstream, and waits until the slot of `fixture` has confirmed that.
async fn advance_slot(fixture: &Fixture) {
    let position = fixture
        .upstream
        .query_rows("UPDATE docks SET load = load + 1; SELECT pg_current_wal_insert_lsn()")
        .await
        .remove(0);
    let sql = format!("SELECT bool_and(confirmed_flush_lsn > '{position}') FROM pg_replication_slots");
    wait_until_rows(&fixture.upstream.connect().await, &sql, &["t"]).await;
}

/// Refreshes and drops the source of `client`, which does not own the only slot, and checks that `owner` still follows that.
async fn check_slot_is_kept(client: &Client, owner: &Fixture) {
    let slots = owner.upstream.query_rows(LIST_SLOTS).await;
    query_rows(client, "ALTER SOURCE tms REFRESH; COMMIT; TABLE docks").await;
    query_rows(client, "DROP SOURCE tms").await;
    let others = format!("{LIST_SLOTS} WHERE slot_name <> '{}'", slots[0]);
    wait_until_rows(&owner.upstream.connect().await, &others, &[]).await;
    assert_eq!(owner.upstream.query_rows(LIST_SLOTS).await, slots);
    owner.check_change("UPDATE docks SET load = load + 1", "TABLE docks").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_failed_takeover_leaves_the_slot_and_the_session_of_the_original() {
    let (original, restored) = (Fixture::start(&[DOCKS, PUBLISH_ALL]).await, TestCluster::start_small());
    restore_backup(&original.cluster, &restored);
    advance_slot(&original).await;
    let client = connect_with_recency(&restored).await;
    query_rows(&client, "ALTER SOURCE tms RESUME").await;
    wait_until_rows(&client, STATUS, &["stopped"]).await;
    check_slot_is_kept(&client, &original).await;
    assert_eq!(original.count_failures().await, 0.0);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_copy_without_an_offset_takes_its_own_slot() {
    let original =
        Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &[DOCKS, PUBLISH_ALL]).await;
    let (writer, restored) = (original.upstream.connect().await, TestCluster::start_small());
    query_rows(&writer, "BEGIN; SELECT pg_current_xact_id()").await;
    query_rows(&original.client, CREATE_SOURCE).await;
    wait_until_rows(&writer, "SELECT count(*) FROM pg_replication_slots", &["1"]).await;
    restore_backup(&original.cluster, &restored);
    query_rows(&writer, "COMMIT").await;
    original.check_change("", "TABLE docks").await;
    query_rows(&connect_with_recency(&restored).await, "ALTER SOURCE tms RESUME; COMMIT; TABLE docks").await;
    assert_eq!(original.upstream.query_rows(LIST_SLOTS).await.len(), 2);
    original.check_change("DELETE FROM docks", "TABLE docks").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_takeover_moves_the_right_to_drop_the_slot() {
    let (mut fixture, restored) = (Fixture::start(&[DOCKS, PUBLISH_ALL]).await, TestCluster::start_small());
    fixture.upstream.query_rows("ALTER TABLE docks RENAME TO moved").await;
    fixture.wait_for_error("stopped", &[]).await;
    restore_backup(&fixture.cluster, &restored);
    fixture.upstream.query_rows("ALTER TABLE moved RENAME TO docks").await;
    let original_client = std::mem::replace(&mut fixture.client, connect_with_recency(&restored).await);
    let _original = std::mem::replace(&mut fixture.cluster, restored);
    query_rows(&fixture.client, "ALTER SOURCE tms RESUME").await;
    advance_slot(&fixture).await;
    query_rows(&original_client, "ALTER SOURCE tms RESUME").await;
    wait_until_rows(&original_client, STATUS, &["stopped"]).await;
    check_slot_is_kept(&original_client, &fixture).await;
    query_rows(&fixture.client, "DROP SOURCE tms").await;
    wait_until_rows(&fixture.upstream.connect().await, LIST_SLOTS, &[]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_clone_of_all_directories_leaves_the_slot_of_the_original() {
    let (original, directory) = (Fixture::start(&[DOCKS, PUBLISH_ALL]).await, tempfile::tempdir().unwrap());
    let nodes = original.cluster.list_nodes();
    nodes.iter().for_each(|node| node.send_signal(libc::SIGSTOP));
    for node in &nodes {
        let read_states = || {
            std::fs::read_dir(format!("/proc/{}/task", node.pid))
                .unwrap()
                .flatten()
                .flat_map(|task| std::fs::read_to_string(task.path().join("status")))
        };
        wait_until(async || {
            read_states().all(|status| status.contains("T (stopped)")).then_some(()).ok_or("a thread runs".into())
        })
        .await;
    }
    copy_directory(original.cluster.get_directory(), directory.path());
    nodes.iter().for_each(|node| node.send_signal(libc::SIGCONT));
    std::fs::remove_file(directory.path().join("cluster.json")).unwrap();
    let clone = TestCluster::start_in(directory, &[]);
    let client = connect_with_recency(&clone).await;
    assert!(
        query_rows(&client, "SELECT status, error FROM tidemark.sources").await[0]
            .starts_with("stopped|the source was copied")
    );
    assert!(String::from_utf8(clone.run_tool(&["status"]).stdout).unwrap().contains("Stopped sources\n"));
    assert_eq!(clone.get_node("coordinator-0").fetch_metric("tidemark_source_stopped{source=\"tms\"}").await, 1.0);
    check_slot_is_kept(&client, &original).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn an_upstream_that_returns_from_a_copy_stops_the_source() {
    let tables = [DOCKS, "CREATE TABLE jobs (id int)", "CREATE PUBLICATION feed FOR TABLE docks"];
    let (fixture, copy) = (Fixture::start(&tables).await, tempfile::tempdir().unwrap());
    let (upstream, data_directory) = (&fixture.upstream, fixture.upstream.get_data_directory());
    upstream.run_control(&["stop"]);
    copy_directory(&data_directory, copy.path());
    upstream.run_control(&["start"]);
    fixture.check_change("INSERT INTO docks VALUES (3, 30)", "TABLE docks").await;
    let return_from_copy = async {
        upstream.run_control(&["stop", "--mode=immediate"]);
        std::fs::remove_dir_all(&data_directory).unwrap();
        copy_directory(copy.path(), &data_directory);
        upstream.run_control(&["start"]);
        upstream.query_rows("INSERT INTO jobs SELECT generate_series(1, 20000)").await;
    };
    fixture.run_while_paused(return_from_copy).await;
    assert_eq!(query_error(&fixture.client, "TABLE docks").await.0, "55000");
    fixture.wait_for_error("stopped", &["other transactions", "REFRESH"]).await;
    query_rows(&fixture.client, "ALTER SOURCE tms RESUME").await;
    assert_eq!(query_error(&fixture.client, "TABLE docks").await.0, "55000");
    query_rows(&fixture.client, "ALTER SOURCE tms REFRESH").await;
    fixture.check_change("", "TABLE docks").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_slot_that_was_abandoned_with_outdated_credentials_is_dropped() {
    let fixture = Fixture::start(&[DOCKS, "CREATE USER successor SUPERUSER", PUBLISH_ALL]).await;
    let (slot, session) = (fixture.upstream.query_rows(LIST_SLOTS).await.remove(0), fixture.upstream.connect().await);
    query_rows(&session, "ALTER USER postgres NOLOGIN").await;
    query_rows(&fixture.client, "ALTER SOURCE tms REFRESH").await;
    let options = format!(
        "HOST '127.0.0.1', PORT {}, USER 'successor', DATABASE 'postgres', SSL MODE 'disable'",
        fixture.upstream.port
    );
    query_rows(&fixture.client, &format!("ALTER CONNECTION tms TO POSTGRES ({options})")).await;
    wait_until_rows(&session, &format!("SELECT slot_name = '{slot}' FROM pg_replication_slots"), &["f"]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_slot_is_dropped_on_the_server_that_its_connection_has_left() {
    let (fixture, successor) = (Fixture::start(&[DOCKS, PUBLISH_ALL]).await, Upstream::start(""));
    successor.query_rows(&format!("{DOCKS}; {PUBLISH_ALL}")).await;
    let options =
        format!("HOST '127.0.0.1', PORT {}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'", successor.port);
    query_rows(&fixture.client, &format!("ALTER CONNECTION tms TO POSTGRES ({options})")).await;
    fixture.wait_for_error("stopped", &["REFRESH"]).await;
    query_rows(&fixture.client, "ALTER SOURCE tms REFRESH; COMMIT; TABLE docks").await;
    wait_until_rows(&fixture.upstream.connect().await, LIST_SLOTS, &[]).await;
    assert_eq!(successor.query_rows(LIST_SLOTS).await.len(), 1);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_transaction_that_overlaps_a_change_of_the_publication_does_not_stop_the_next_stream() {
    let scripts = [DOCKS, "CREATE TABLE scans (id int PRIMARY KEY)", "CREATE PUBLICATION feed FOR TABLE docks"];
    let fixture = Fixture::start(&scripts).await;
    let (writer, session) = (fixture.upstream.connect().await, fixture.upstream.connect().await);
    query_rows(&writer, "BEGIN; INSERT INTO scans VALUES (1)").await;
    query_rows(&session, "ALTER PUBLICATION feed ADD TABLE scans; COMMIT; INSERT INTO scans VALUES (2)").await;
    advance_slot(&fixture).await;
    let slot = query_rows(&session, LIST_SLOTS).await.remove(0);
    query_rows(&session, &format!("SELECT pg_copy_logical_replication_slot('{slot}', 'earlier')")).await;
    let writer_id = query_rows(&writer, "SELECT pg_current_xact_id(); COMMIT").await.remove(0);
    let progress = fixture.cluster.connect(0).await;
    wait_until_rows(&progress, "SELECT split_part(last_transaction, ' ', 2) FROM tms_progress", &[&writer_id]).await;
    // This is the state of the slot if the connection ends before the next feedback.
    let revert_slot = format!(
        "SELECT pg_drop_replication_slot('{slot}'); SELECT pg_copy_logical_replication_slot('earlier', '{slot}')"
    );
    fixture.commit_during_outage(&[&revert_slot]).await;
    fixture.check_change("DELETE FROM docks WHERE id = 1", "TABLE docks").await;
}
