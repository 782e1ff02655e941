//! Writes whose connection to the log or to the client fails.

use std::time::Duration;

use futures::future::join_all;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until, wait_until_rows};
use crate::fencing::deployment::Deployment;

#[tokio::test]
async fn a_write_that_timed_out_starts_no_further_attempt() {
    let deployment = Deployment::start(1, 1).await;
    let (client, proxy) = (deployment.connect("frontend-0").await, deployment.get_proxy("ingest-0"));
    query_rows(&client, "CREATE TABLE scans (dock int PRIMARY KEY) PARTITION BY HASH (dock) PARTITIONS 3").await;
    query_rows(&client, "INSERT INTO scans SELECT generate_series(1, 30)").await;
    let writer = deployment.connect("frontend-0").await;
    query_rows(&writer, "BEGIN; INSERT INTO scans SELECT generate_series(-30, -1); SET statement_timeout = 500").await;
    let target = proxy.get_target();
    proxy.refuse_connections();
    proxy.close_open_connections();
    assert_eq!(query_error(&writer, "COMMIT").await.0, "40003");

    let deadline = query_integer(&client, "SELECT mz_now()").await + 2_100;
    wait_until(async || {
        let now = query_integer(&client, "SELECT mz_now()").await;
        (now > deadline).then_some(()).ok_or(format!("{now} is not after {deadline}"))
    })
    .await;
    proxy.set_target(&target);
    // These writes take the same route, so another attempt would commit among them.
    for _ in 0..20 {
        query_rows(&client, "UPDATE scans SET dock = dock + 30 WHERE dock > 0").await;
    }
    assert_eq!(query_integer(&client, "SELECT count(*) FROM scans WHERE dock < 0").await, 0);
}

#[tokio::test]
async fn a_reset_connection_only_delays_conflicting_writes() {
    let deployment = Deployment::start(1, 1).await;
    let operator = deployment.connect("frontend-0").await;
    query_rows(&operator, "CREATE TABLE stock (id int PRIMARY KEY, count int); INSERT INTO stock VALUES (7, 0)").await;
    let clients = join_all((0..12).map(|_| deployment.connect("frontend-0"))).await;
    let is_resetting = std::cell::Cell::new(true);
    let writers = clients.iter().map(async |client| {
        let mut update_count = 0;
        while is_resetting.get() {
            query_rows(client, "UPDATE stock SET count = count + 1 WHERE id = 7").await;
            update_count += 1;
        }
        update_count
    });
    let reset_connections = async {
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(130)).await;
            deployment.get_proxy("ingest-0").close_open_connections();
        }
        is_resetting.set(false);
    };
    let (update_counts, ()) = tokio::join!(join_all(writers), reset_connections);
    assert_eq!(query_integer(&operator, "SELECT count FROM stock").await, update_counts.iter().sum::<i64>());
}

#[tokio::test]
async fn a_statement_is_not_retried_after_its_client_has_gone() {
    let cluster = TestCluster::start_small();
    let (operator, frontend) = (cluster.connect(0).await, cluster.get_node("frontend-0"));
    query_rows(&operator, "CREATE TABLE slots (starts_at bigint); CREATE TABLE tallies (count bigint)").await;
    let now = query_integer(&operator, "SELECT mz_now()").await;
    query_rows(&operator, &format!("INSERT INTO slots SELECT generate_series({now}, {now} + 20000)")).await;
    query_rows(&operator, "CREATE MATERIALIZED VIEW started AS SELECT count(*) FROM slots WHERE mz_now() >= starts_at")
        .await;
    let (writer, connection) = tokio_postgres::connect(&cluster.get_url(0), tokio_postgres::NoTls).await.unwrap();
    let wait_for_retry = wait_until(async || {
        let retry_count = frontend.fetch_metric("tidemark_sql_commit_retries_total").await;
        (retry_count > 0.0).then_some(()).ok_or("no statement has conflicted".into())
    });
    // What it reads changes every millisecond, so each attempt conflicts until the last slot has started. It reads
    // a view, because a comparison of its own would let it schedule its commit.
    let write = query_rows(&writer, "INSERT INTO tallies SELECT * FROM started");
    tokio::select! {
        _ = write => panic!("the write has committed"),
        result = connection => panic!("the connection has ended: {result:?}"),
        () = wait_for_retry => {}
    }
    wait_until_rows(&operator, "SELECT count(*) FROM pg_stat_activity", &["1"]).await;
    assert_eq!(query_integer(&operator, "SELECT count(*) FROM tallies").await, 0);
}

#[tokio::test]
async fn a_commit_does_not_conflict_with_its_own_expired_attempt() {
    let deployment = Deployment::start(1, 3).await;
    let operator = deployment.connect("frontend-0").await;
    query_rows(&operator, "CREATE TABLE events (id bigint PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 6").await;
    let clients = join_all((0..16).map(|_| deployment.connect("frontend-0"))).await;
    let (row_count, is_pausing) = (std::cell::Cell::new(0), std::cell::Cell::new(true));
    let writers = clients.iter().map(async |client| {
        while is_pausing.get() {
            let first_id = row_count.replace(row_count.get() + 20);
            let insert = format!("INSERT INTO events SELECT generate_series({first_id}, {first_id} + 19)");
            query_rows(client, &format!("BEGIN; {insert}; COMMIT")).await;
        }
    });
    let pause_workers = async {
        for _ in 0..3 {
            let expected_count = row_count.get() + 2_000;
            wait_until(async || (row_count.get() > expected_count).then_some(()).ok_or("too few commits".into())).await;
            let send_signal = |signal| ["ingest-1", "ingest-2"].map(|name| deployment.send_signal(name, signal));
            send_signal(libc::SIGSTOP);
            // The first attempt of a commit in several logs lasts 2 s.
            tokio::time::sleep(Duration::from_millis(2_300)).await;
            send_signal(libc::SIGCONT);
        }
        is_pausing.set(false);
    };
    tokio::join!(join_all(writers), pause_workers);
    assert_eq!(query_integer(&operator, "SELECT count(*) FROM events").await, row_count.get());
}
