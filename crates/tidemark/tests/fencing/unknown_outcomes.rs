//! The checks by which a client learns the outcome of a commit after 40003 or a lost connection.

use std::time::Duration;

use futures::future::join_all;
use tokio_postgres::Client;

use crate::common::{query_error, query_integer, query_rows, wait_until};
use crate::fencing::deployment::Deployment;
use crate::fencing::witnesses::wait_for_status;

/// The documented lifetime of an attempt of up to 5 MB.
const LIFETIME: Duration = Duration::from_secs(11);

/// Returns a session whose open transaction has run `sql`, and whose statements then time out.
async fn begin_write(deployment: &Deployment, sql: &str) -> Client {
    let client = deployment.connect("frontend-0").await;
    query_rows(&client, &format!("BEGIN; {sql}; SET LOCAL statement_timeout = 2000")).await;
    client
}

/// Runs a `COMMIT` that must fail with 40003, and returns the deadline in the message.
async fn commit_with_unknown_outcome(client: &Client) -> Option<i64> {
    let (state, message) = query_error(client, "COMMIT").await;
    assert_eq!(state, "40003", "{message}");
    message.split_once("until timestamp ")?.1.split_once(':')?.0.parse().ok()
}

/// Asserts that `sql` waits until its statement timeout.
async fn assert_waits(client: &Client, sql: &str) {
    query_rows(client, "SET statement_timeout = 500").await;
    assert_eq!(query_error(client, sql).await.0, "57014", "{sql}");
    query_rows(client, "RESET statement_timeout").await;
}

#[tokio::test]
async fn a_committed_cut_that_is_published_after_the_lifetime_is_not_missed() {
    let mut deployment = Deployment::start(1, 1).await;
    deployment.kill_processes("coordinator").await;
    deployment.start_process("coordinator-0", &["--node-timeout=1h"]).await;
    deployment.wait_until_all_ready().await;
    let observer = deployment.connect("frontend-0").await;
    query_rows(&observer, "INSERT INTO items VALUES (21)").await;
    let writer = begin_write(&deployment, "CREATE SCHEMA staging").await;
    // The coordinator commits the cut, and cannot publish it without its only witness.
    deployment.send_signal("ingest", libc::SIGSTOP);
    let deadline = commit_with_unknown_outcome(&writer).await;
    tokio::time::sleep(LIFETIME).await;

    let check = "SELECT count(*) FROM pg_namespace WHERE nspname = 'staging'";
    assert_eq!(query_integer(&observer, check).await, 0);
    assert_waits(&writer, check).await;
    assert_waits(&writer, "CREATE SCHEMA staging").await;
    assert_waits(&observer, &format!("SELECT mz_now() AS OF {}", deadline.unwrap())).await;
    deployment.send_signal("ingest", libc::SIGCONT);
    assert_eq!(query_integer(&writer, check).await, 1);
}

#[tokio::test]
async fn rows_of_a_cut_that_a_later_leader_publishes_after_the_lifetime_are_not_missed() {
    let mut deployment = Deployment::create(3, 3).await;
    deployment.log_replica_count = 1;
    deployment.initialize_nodes().await;
    wait_for_status(&deployment, "Witnesses: ingest-0, ingest-1, ingest-2\n").await;
    let observer = deployment.connect("frontend-0").await;
    let log_worker = deployment.wait_for_leader("ingest").await;
    let leader = deployment.wait_for_leader("coordinator").await;
    let writer = begin_write(&deployment, "INSERT INTO items VALUES (21)").await;
    // The log stores the row and the coordinators commit its cut, but only one of three witnesses stores that.
    for name in deployment.list_nodes("ingest").iter().filter(|name| **name != log_worker) {
        deployment.send_signal(name, libc::SIGSTOP);
    }
    let deadline = commit_with_unknown_outcome(&writer).await.unwrap();
    wait_for_status(&deployment, "Writes wait for the witnesses").await;
    deployment.kill_processes(&leader).await;
    tokio::time::sleep(LIFETIME).await;

    let check = "SELECT count(*) FROM items WHERE id = 21";
    let historical_check = format!("{check} AS OF {deadline}");
    assert_eq!(query_integer(&observer, check).await, 0);
    assert_waits(&writer, check).await;
    assert_waits(&observer, &historical_check).await;
    assert_waits(&observer, &format!("{check} AS OF mz_now() + {}", LIFETIME.as_millis())).await;
    deployment.send_signal("ingest", libc::SIGCONT);
    assert_eq!(query_integer(&writer, check).await, 1);
}

#[tokio::test]
async fn a_check_at_the_deadline_resolves_the_names_that_the_commit_creates() {
    let deployment = Deployment::start(1, 1).await;
    let ddl = "CREATE SCHEMA staging; CREATE VIEW staging.constant AS SELECT 1; ALTER TABLE items ADD weight int";
    let writer = begin_write(&deployment, ddl).await;
    let checks = ["TABLE staging.constant", "SELECT weight FROM items WHERE id = 1"];
    let observers = join_all(checks.map(|_| deployment.connect("frontend-0"))).await;
    deployment.send_signal("ingest", libc::SIGSTOP);
    let deadline = commit_with_unknown_outcome(&writer).await.unwrap();
    for (observer, check) in observers.iter().zip(checks) {
        assert_waits(observer, &format!("{check} AS OF {deadline}")).await;
        assert_waits(observer, &format!("COPY ({check} AS OF mz_now() + 11000) TO STDOUT")).await;
    }
    assert_eq!(query_error(&observers[0], "TABLE staging.constant AS OF mz_now()").await.0, "42P01");
    let row_counts = join_all(
        observers
            .iter()
            .zip(checks)
            .map(async |(observer, check)| query_rows(observer, &format!("{check} AS OF {deadline}")).await.len()),
    );
    let (row_counts, ()) = tokio::join!(row_counts, async {
        assert_waits(&writer, "SELECT mz_now()").await;
        deployment.send_signal("ingest", libc::SIGCONT);
    });
    assert_eq!(row_counts, [1, 1]);
    assert_eq!(query_error(&writer, "TABLE missing AS OF mz_now() + 100").await.0, "42P01");
}

#[tokio::test]
async fn every_kind_of_statement_follows_an_unknown_outcome() {
    let deployment = Deployment::start(1, 1).await;
    let statements = [
        "SELECT mz_now()",
        "SET transaction_isolation = 'serializable'; SELECT mz_now()",
        "INSERT INTO events VALUES (0)",
        "COPY events FROM STDIN",
    ];
    query_rows(&deployment.connect("frontend-0").await, "CREATE TABLE events (id int)").await;
    let writers = join_all(statements.map(|_| begin_write(&deployment, "INSERT INTO events VALUES (1)"))).await;
    // The log is unreachable, and the timeline continues.
    let proxy = deployment.get_proxy("ingest-0");
    let target = proxy.get_target();
    proxy.refuse_connections();
    proxy.close_open_connections();
    let deadlines = join_all(writers.iter().zip(statements).map(async |(writer, sql)| {
        let deadline = commit_with_unknown_outcome(writer).await;
        assert_waits(writer, sql).await;
        deadline.unwrap()
    }));
    let deadline = deadlines.await.into_iter().max().unwrap();
    proxy.set_target(&target);
    join_all(writers.iter().map(|writer| query_rows(writer, "SELECT mz_now()"))).await;
    let rows = query_rows(&writers[0], "TABLE events").await;
    assert_eq!(query_rows(&writers[0], &format!("TABLE events AS OF {deadline}")).await, rows);
    assert!(rows.iter().all(|id| id == "1"), "{rows:?}");
}

#[tokio::test]
async fn an_outage_that_takes_no_time_on_the_timeline_expires_no_deadline() {
    let mut deployment = Deployment::start(1, 1).await;
    let writer = begin_write(&deployment, "INSERT INTO items VALUES (21)").await;
    deployment.kill_processes("coordinator").await;
    deployment.get_proxy("ingest-0").refuse_connections();
    deployment.get_proxy("ingest-0").close_open_connections();
    let deadline = commit_with_unknown_outcome(&writer).await.unwrap();
    std::fs::write(deployment.get_path("offset"), "-3600000").unwrap();
    deployment.start_process("coordinator-0", &["--clock-offset-file=offset"]).await;
    assert!(query_integer(&writer, "SELECT mz_now()").await >= deadline);
}

#[tokio::test]
async fn a_session_of_a_paused_frontend_is_terminated_only_once_it_cannot_commit() {
    let mut deployment = Deployment::start(1, 1).await;
    deployment.start_process("frontend-1", &[]).await;
    let (client, writer) = (deployment.connect("frontend-0").await, deployment.connect("frontend-1").await);
    let terminate = format!("SELECT pg_terminate_backend({})", query_integer(&writer, "SELECT pg_backend_pid()").await);
    query_rows(&writer, "CREATE TABLE events (id int); SET idle_in_transaction_session_timeout = 0").await;
    query_rows(&writer, "BEGIN; INSERT INTO events VALUES (1)").await;
    deployment.send_signal("frontend-1", libc::SIGSTOP);
    let check_outcome = async {
        wait_until(async || {
            let rows = query_rows(&client, "SELECT status FROM tidemark.nodes WHERE name = 'frontend-1'").await;
            (rows != ["up"]).then_some(()).ok_or("frontend-1 is up".into())
        })
        .await;
        assert_eq!(query_error(&client, &terminate).await.0, "57P03");
        assert!(deployment.run_tool("frontend-0", &["drain", "frontend-1"]).await.status.success());
        wait_until(async || client.batch_execute(&terminate).await.map_err(|error| format!("{error:?}"))).await;
        deployment.send_signal("frontend-1", libc::SIGCONT);
        query_rows(&client, &format!("TABLE events AS OF mz_now() + {}", LIFETIME.as_millis())).await
    };
    let (result, rows) = tokio::join!(writer.batch_execute("COMMIT"), check_outcome);
    assert_eq!(rows.len(), usize::from(result.is_ok()), "{result:?}");
    for sql in ["INSERT INTO events VALUES (2)", "DROP TABLE events"] {
        let (state, message) = query_error(&writer, &format!("SELECT mz_now(); {sql}")).await;
        assert!(state == "57P03" && message.contains("has left the deployment"), "{sql}: {message}");
    }
    assert_eq!(query_rows(&client, "TABLE events").await, rows);
}
