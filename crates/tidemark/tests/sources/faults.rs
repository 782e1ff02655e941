//! Faults of either side, and the lifetime of replication slots.

use std::process::Stdio;

use super::*;
use crate::common::{format_rows, query_error, restore_backup};

const BALANCES: &str = "SELECT (SELECT count(*) FROM pgbench_history) AS transaction_count, (SELECT coalesce(sum(delta), 0) FROM pgbench_history) AS history,
    (SELECT sum(abalance) FROM pgbench_accounts) AS accounts, (SELECT sum(tbalance) FROM pgbench_tellers) AS tellers,
    (SELECT sum(bbalance) FROM pgbench_branches) AS branches";

/// Checks the balances until the source has applied further transactions. Reads may fail, but none may be unbalanced.
async fn check_balances_during_progress(cluster: &TestCluster, count: &mut i64) {
    let (mut advance_count, mut last_count, url) = (0, *count, cluster.get_url(0));
    wait_until(async || {
        let (client, connection) =
            tokio_postgres::connect(&url, tokio_postgres::NoTls).await.map_err(|error| error.to_string())?;
        tokio::spawn(connection);
        let result = client.simple_query(&format!("SET statement_timeout = '10s'; TABLE balances; {BALANCES}")).await;
        let rows = format_rows(&result.map_err(|error| format!("{error:?}"))?);
        let values = Vec::from_iter(rows[0].split('|').map(|value| value.parse::<i64>().unwrap()));
        assert!(
            rows[0] == rows[1] && values[1..] == [values[1]; 4] && values[0] >= last_count,
            "{rows:?} after {last_count}"
        );
        advance_count += usize::from(std::mem::replace(&mut last_count, values[0]) < values[0]);
        (advance_count >= 5).then_some(()).ok_or(format!("the source is at {rows:?}"))
    })
    .await;
    *count = last_count;
}

fn start_pgbench(upstream: &Upstream) -> tokio::process::Child {
    let mut command = tokio::process::Command::from(upstream.build_command("pgbench"));
    command.args(["--no-vacuum", "--client=3", "--rate=200", "--time=600"]).stdout(Stdio::null()).stderr(Stdio::null());
    command.kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn pgbench_stays_balanced_while_nodes_and_the_upstream_are_killed() {
    let cluster = TestCluster::start(&["--frontends=2", "--clusters=1", "--set=frontend.write-buffer-bytes=1000000"]);
    let mut fixture = Fixture::connect_systems(cluster, Upstream::start(""), &[PUBLISH_ALL]).await;
    assert!(fixture.upstream.build_command("pgbench").arg("--initialize").output().unwrap().status.success());
    let (mut pgbench, mut count) = (start_pgbench(&fixture.upstream), 0);
    query_rows(&fixture.client, &format!("{CREATE_SOURCE}; CREATE MATERIALIZED VIEW balances AS {BALANCES}")).await;
    // The first round interrupts the snapshot.
    wait_until(async || fixture.upstream.query_rows(LIST_SLOTS).await.pop().ok_or("there is no slot".into())).await;
    for names in [
        "frontend-0 frontend-1",
        "ingest-0 coordinator-0",
        "frontend-0",
        "ingest-1 ingest-2",
        "frontend-1 coordinator-1",
    ] {
        names.split(' ').for_each(|name| fixture.cluster.get_node(name).send_signal(libc::SIGKILL));
        check_balances_during_progress(&fixture.cluster, &mut count).await;
    }
    for mode in ["--mode=immediate", "--mode=fast"] {
        fixture.upstream.run_control(&["restart", mode]);
        pgbench = start_pgbench(&fixture.upstream);
        check_balances_during_progress(&fixture.cluster, &mut count).await;
    }
    fixture.cluster.crash_and_restart();
    check_balances_during_progress(&fixture.cluster, &mut count).await;
    pgbench.kill().await.unwrap();
    let upstream = fixture.upstream.connect().await;
    wait_until_rows(&upstream, "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'", &["0"])
        .await;
    fixture.client = connect_with_recency(&fixture.cluster).await;
    for table in ["accounts", "branches", "tellers", "history"] {
        fixture.check_change("", &format!("TABLE pgbench_{table}")).await;
    }
    assert_eq!(query_rows(&upstream, LIST_SLOTS).await.len(), 1);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_slot_that_is_dropped_or_advanced_by_another_client_stops_the_source() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    for (call, cause) in [
        ("pg_replication_slot_advance(slot_name, pg_current_wal_lsn())", "past the source's offset"),
        ("pg_drop_replication_slot(slot_name)", "does not exist"),
    ] {
        let lose_change = async {
            fixture.upstream.query_rows("UPDATE docks SET id = id + 2").await;
            fixture.upstream.query_rows(&format!("SELECT {call} FROM pg_replication_slots")).await
        };
        fixture.run_while_paused(lose_change).await;
        fixture.wait_for_error("stopped", &[cause, "REFRESH"]).await;
        query_rows(&fixture.client, "ALTER SOURCE tms REFRESH").await;
        fixture.check_change("", "TABLE docks").await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_promoted_upstream_stops_the_source() {
    let fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    fixture.upstream.write_file("standby.signal", "");
    fixture.upstream.run_control(&["restart"]);
    fixture.upstream.run_control(&["promote"]);
    fixture.wait_for_error("stopped", &["timeline 2", "REFRESH"]).await;
    query_rows(&fixture.client, "ALTER SOURCE tms REFRESH").await;
    fixture.check_change("DELETE FROM docks WHERE id = 1", "TABLE docks").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_rewrite_between_the_export_and_the_read_of_a_snapshot_loses_no_row() {
    let tables = [DOCKS, "CREATE TABLE blocker (id int)", "CREATE PUBLICATION feed FOR TABLE docks"];
    let fixture = Fixture::connect_systems(TestCluster::start_small(), Upstream::start(""), &tables).await;
    let (upstream, writer) = (fixture.upstream.connect().await, fixture.upstream.connect().await);
    query_rows(&writer, "BEGIN; INSERT INTO blocker VALUES (1)").await;
    query_rows(&fixture.client, CREATE_SOURCE).await;
    query_rows(&fixture.client, "SET real_time_recency = off; SET statement_timeout = '200ms'").await;
    assert_eq!(query_error(&fixture.client, "TABLE docks").await.0, "57014");
    let find_wait = "SELECT wait_event FROM pg_stat_activity WHERE query LIKE 'CREATE_REPLICATION_SLOT%'";
    wait_until_rows(&upstream, find_wait, &["transactionid"]).await;
    let (frontend, reader) = (fixture.cluster.get_node("frontend-0"), fixture.cluster.connect(0).await);
    frontend.send_signal(libc::SIGSTOP);
    query_rows(&writer, "COMMIT").await;
    wait_until_rows(&upstream, find_wait, &["ClientRead"]).await;
    query_rows(&writer, "ALTER TABLE docks ALTER load TYPE int USING load + 1").await;
    frontend.send_signal(libc::SIGCONT);
    assert_eq!(query_rows(&reader, "SELECT sum(load) FROM docks").await, ["32"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn an_idle_source_releases_the_log_and_a_dropped_one_its_slot() {
    let (upstream, scripts) =
        (Upstream::start("wal_sender_timeout = 3s"), [DOCKS, "CREATE PUBLICATION feed FOR TABLE docks"]);
    let fixture = Fixture::connect_systems(TestCluster::start_small(), upstream, &scripts).await;
    fixture.create_source().await;
    fixture.upstream.query_rows("CREATE TABLE unpublished AS SELECT generate_series(1, 1000)").await;
    let position = fixture.upstream.query_rows("SELECT pg_current_wal_lsn()").await.remove(0);
    let is_confirmed = format!("SELECT confirmed_flush_lsn >= '{position}' FROM pg_replication_slots");
    wait_until_rows(&fixture.upstream.connect().await, &is_confirmed, &["t"]).await;
    fixture.upstream.run_control(&["stop"]);
    fixture.wait_for_error("stalled", &["connection to the upstream"]).await;
    query_rows(&fixture.client, "DROP SOURCE tms; DROP CONNECTION tms").await;
    assert_eq!(query_error(&fixture.client, "TABLE docks").await.0, "42P01");
    fixture.upstream.run_control(&["start"]);
    wait_until_rows(&fixture.upstream.connect().await, LIST_SLOTS, &[]).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn a_restored_source_uses_the_slot_of_the_original_only_on_request() {
    let mut fixture = Fixture::start(&[DOCKS, PUBLISH_ALL]).await;
    let slots = fixture.upstream.query_rows(LIST_SLOTS).await;
    let restored = TestCluster::start_small();
    let client = connect_with_recency(&restored).await;
    for statement in ["SELECT 1", "ALTER SOURCE tms REFRESH; COMMIT; TABLE docks"] {
        restore_backup(&fixture.cluster, &restored);
        let status = query_rows(&client, "SELECT status, \"offset\" IS NOT NULL FROM tidemark.sources").await;
        assert_eq!(status, ["stopped|t"]);
        query_rows(&client, statement).await;
        query_rows(&client, "DROP CONNECTION tms CASCADE").await;
        wait_until_rows(&fixture.upstream.connect().await, LIST_SLOTS, &[&slots[0]]).await;
        fixture.check_change("UPDATE docks SET load = load + 1", "TABLE docks").await;
    }
    // The original stops confirming before the backup.
    fixture.upstream.query_rows("ALTER TABLE docks RENAME TO moved").await;
    fixture.wait_for_error("stopped", &[]).await;
    restore_backup(&fixture.cluster, &restored);
    fixture.upstream.query_rows("ALTER TABLE moved RENAME TO docks; DELETE FROM docks WHERE id = 1").await;
    query_rows(&client, "ALTER SOURCE tms RESUME").await;
    (fixture.cluster, fixture.client) = (restored, client);
    fixture.check_change("", "TABLE docks").await;
    // The only snapshot is that of the REFRESH above.
    assert_eq!((fixture.count_table_snapshots().await, fixture.upstream.query_rows(LIST_SLOTS).await), (1.0, slots));
}
