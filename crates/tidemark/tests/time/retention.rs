//! `RETAIN HISTORY` keeps what it states, and holds stay within the history budget.

use std::time::Duration;

use tokio_postgres::Client;

use crate::common::{Node, TestCluster, query_error, query_integer, query_rows, wait_until};

/// Waits until the timeline has advanced by `duration_ms`, during which the workers compact.
async fn wait_for_cuts(client: &Client, duration_ms: i64) {
    query_rows(client, "INSERT INTO ticks VALUES (1)").await;
    let now = query_integer(client, "SELECT mz_now()").await;
    query_rows(client, &format!("SELECT count(*) FROM ticks AS OF {}", now + duration_ms)).await;
}

/// Pauses the nodes that `select_nodes` returns for longer than the retention, and reads from before that.
async fn check_history_after_outage(flags: &[&str], select_nodes: impl AsyncFn(&TestCluster) -> Vec<Node>) {
    let common_flags = ["--frontends=1", "--ingest-workers=1", "--clusters=1", "--set=coordinator.default-history=2s"];
    let cluster = TestCluster::start(&[&common_flags, flags].concat());
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE ticks (id int);
        CREATE TABLE notes (id int PRIMARY KEY, body text) WITH (RETAIN HISTORY FOR '15s')";
    query_rows(&client, schema).await;
    query_rows(&client, "INSERT INTO notes VALUES (1, 'old')").await;
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    query_rows(&client, "UPDATE notes SET body = repeat('new', 1000000)").await;

    let nodes = select_nodes(&cluster).await;
    nodes.iter().for_each(|node| node.send_signal(libc::SIGSTOP));
    tokio::time::sleep(Duration::from_secs(18)).await;
    nodes.iter().for_each(|node| node.send_signal(libc::SIGCONT));
    wait_for_cuts(&client, 3_000).await;
    assert_eq!(query_rows(&client, &format!("SELECT body FROM notes AS OF {timestamp}")).await, ["old"]);
}

#[tokio::test]
async fn history_survives_the_loss_of_the_coordinator_quorum() {
    let select_followers = async |cluster: &TestCluster| {
        let mut followers = Vec::new();
        for node in cluster.list_nodes().into_iter().filter(|node| node.role == "coordinator") {
            followers.push((node.fetch_metric("tidemark_cuts_total").await as u64, node));
        }
        followers.sort_by_key(|(cut_count, _)| *cut_count);
        followers.into_iter().take(2).map(|(_, node)| node).collect()
    };
    check_history_after_outage(&[], select_followers).await;
}

#[tokio::test]
async fn history_survives_an_outage_of_all_frontends() {
    check_history_after_outage(&["--coordinators=1"], async |cluster| vec![cluster.get_node("frontend-0")]).await;
}

#[tokio::test]
async fn history_above_the_budget_survives_an_outage_of_every_node() {
    let restart_coordinator = async |cluster: &TestCluster| {
        let previous = cluster.get_node("coordinator-0");
        previous.send_signal(libc::SIGKILL);
        let is_restarted = || cluster.get_node("coordinator-0").pid != previous.pid;
        wait_until(async || is_restarted().then_some(()).ok_or("the coordinator has not restarted".to_owned())).await;
        cluster.list_nodes()
    };
    let flags = ["--coordinators=1", "--set=ingest.history-budget-bytes=1000000"];
    check_history_after_outage(&flags, restart_coordinator).await;
}

#[tokio::test]
async fn years_and_months_of_retention_are_never_shorter_than_in_the_calendar() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE notes (id int)").await;
    for (duration, day_count) in [("7 years", 2557), ("1 year", 366), ("2 months 1 day", 63), ("30 days", 30)] {
        query_rows(&client, &format!("ALTER TABLE notes SET (RETAIN HISTORY FOR '{duration}')")).await;
        let sql = "SELECT retain_history_ms / 86400000 FROM tidemark.objects WHERE name = 'notes'";
        assert_eq!(query_integer(&client, sql).await, day_count, "{duration}");
    }
}

#[tokio::test]
async fn deleted_rows_that_a_transaction_holds_count_against_the_budget() {
    // The deleted rows take under 4 MB, and over 9 MB with their slots and index items.
    let cluster = TestCluster::start(&[
        "--coordinators=1",
        "--frontends=1",
        "--ingest-workers=1",
        "--clusters=1",
        "--set=coordinator.default-history=1s",
        "--set=ingest.history-budget-bytes=7000000",
    ]);
    let (writer, reader) = (cluster.connect(0).await, cluster.connect(0).await);
    let schema = "CREATE TABLE ticks (id int); CREATE TABLE queue (id int PRIMARY KEY, dock int, carrier int);
        CREATE INDEX ON queue (dock); CREATE INDEX ON queue (carrier)";
    query_rows(&writer, schema).await;
    query_rows(&writer, "INSERT INTO queue SELECT n, n, n FROM generate_series(1, 80000) n").await;
    wait_for_cuts(&writer, 2_000).await;
    assert_eq!(query_rows(&reader, "BEGIN READ ONLY; SELECT count(*) FROM queue").await, ["80000"]);
    query_rows(&writer, "DELETE FROM queue").await;
    wait_until(async || match reader.simple_query("SAVEPOINT s; SELECT * FROM queue WHERE id = 1").await {
        Ok(_) => Err("the hold is not revoked".to_owned()),
        Err(_) => Ok(()),
    })
    .await;
    assert_eq!(query_error(&reader, "ROLLBACK TO s; SELECT * FROM queue WHERE id = 1").await.0, "72000");
}

#[tokio::test]
async fn replacing_a_view_with_the_same_definition_keeps_its_history() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE notes (id int) WITH (RETAIN HISTORY FOR '1h')").await;
    let definitions = "CREATE OR REPLACE VIEW plain AS SELECT count(*) FROM notes;
        CREATE OR REPLACE MATERIALIZED VIEW stored WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM notes";
    query_rows(&client, definitions).await;
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    query_rows(&client, "INSERT INTO notes VALUES (1)").await;
    query_rows(&client, definitions).await;
    assert_eq!(query_rows(&client, &format!("SELECT * FROM plain, stored AS OF {timestamp}")).await, ["0|0"]);
}
