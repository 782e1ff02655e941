//! A read by key of a lagging view succeeds only if the view will succeed at that timestamp.

use tokio_postgres::Client;

use crate::common::{Node, TestCluster, query_error, query_rows, wait_until};
use crate::view_consistency::run_statements;

/// Returns the worker of `cluster_0` too. `rates` is on another worker.
async fn start_cluster() -> (TestCluster, Client, Node) {
    start_cluster_with_flags(&[]).await
}

async fn start_cluster_with_flags(flags: &[&str]) -> (TestCluster, Client, Node) {
    let topology = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&topology, flags].concat());
    let client = cluster.connect(0).await;
    let statements = [
        "CREATE TABLE scans (id int PRIMARY KEY, dock int, weight bigint)",
        "CREATE INDEX ON scans (dock)",
        "CREATE TABLE docks (id int PRIMARY KEY, width int)",
        "INSERT INTO scans VALUES (1, 1, 5), (2, 2, 10)",
        "INSERT INTO docks VALUES (1, 5), (2, 5), (3, 5)",
        "CREATE MATERIALIZED VIEW rates IN CLUSTER cluster_1 AS SELECT id, 100 / weight AS rate FROM scans",
        "CREATE MATERIALIZED VIEW row_rates IN CLUSTER cluster_0 AS SELECT dock, sum(100 / weight) FROM scans GROUP BY 1",
        "CREATE MATERIALIZED VIEW group_rates IN CLUSTER cluster_0 AS SELECT dock, 100 / min(weight) FROM scans GROUP BY 1",
        "CREATE MATERIALIZED VIEW stacked_rates IN CLUSTER cluster_0 AS SELECT * FROM row_rates",
        "CREATE MATERIALIZED VIEW joined_rates IN CLUSTER cluster_0 AS
            SELECT dock, max(rate) FROM scans LEFT JOIN rates USING (id) GROUP BY 1",
        "CREATE MATERIALIZED VIEW dock_rates IN CLUSTER cluster_0 AS SELECT dock, max(rate)
            FROM scans LEFT JOIN (SELECT id, max(100 / width) rate FROM docks GROUP BY id) d ON d.id = dock GROUP BY 1",
        "CREATE MATERIALIZED VIEW loads IN CLUSTER cluster_0 AS SELECT dock, sum(weight) FROM scans GROUP BY 1",
        "SELECT FROM stacked_rates, group_rates, joined_rates, dock_rates, loads",
    ];
    run_statements(&client, &statements).await;
    let workers = query_rows(&client, "SELECT node FROM tidemark.placements WHERE name LIKE '%row_rates'").await;
    let worker = cluster.get_node(&workers[0]);
    (cluster, client, worker)
}

const FALLIBLE_VIEWS: [&str; 5] = ["row_rates", "group_rates", "stacked_rates", "joined_rates", "dock_rates"];

/// Repeats `sql` while it times out, because a recomputation can exceed its time budget on a busy machine.
async fn wait_for_answer(client: &Client, sql: &str) -> String {
    query_rows(client, "SET statement_timeout = '2s'").await;
    wait_until(async || client.query_one(sql, &[]).await.map_err(|error| format!("{sql}: {error:?}"))).await.get(0)
}

#[tokio::test]
async fn a_lookup_never_succeeds_while_another_key_fails_the_lagging_view() {
    let (_cluster, client, worker) = start_cluster().await;
    worker.send_signal(libc::SIGSTOP);
    query_rows(&client, "UPDATE scans SET weight = 0 WHERE id = 2; UPDATE docks SET width = 0 WHERE id = 3").await;
    // Dock 9 has no scan, so its recomputation reads no other input.
    let lookups = FALLIBLE_VIEWS.map(|view| [1, 9].map(|dock| format!("SELECT * FROM {view} WHERE dock = {dock}")));
    query_rows(&client, "SET statement_timeout = '300ms'").await;
    for sql in lookups.as_flattened() {
        let (state, message) = query_error(&client, sql).await;
        assert!(state == "57014" || state == "22012", "{sql}: {message}");
    }
    worker.send_signal(libc::SIGCONT);
    query_rows(&client, "SET statement_timeout = '100s'").await;
    for sql in lookups.as_flattened() {
        assert_eq!(query_error(&client, sql).await.0, "22012", "{sql}");
    }
}

#[tokio::test]
async fn a_lagging_view_that_could_fail_and_does_not_is_recomputed() {
    let (_cluster, client, worker) = start_cluster().await;
    worker.send_signal(libc::SIGSTOP);
    query_rows(&client, "UPDATE scans SET weight = 4 WHERE id = 1; UPDATE docks SET width = 4 WHERE id = 1").await;
    for view in FALLIBLE_VIEWS {
        let sql = format!("SELECT rate::text FROM {view} v (dock, rate) WHERE dock = 1");
        assert_eq!(wait_for_answer(&client, &sql).await, "25", "{view}");
    }
}

#[tokio::test]
async fn a_lagging_view_that_cannot_fail_is_recomputed_from_a_large_input() {
    let (_cluster, client, worker) = start_cluster().await;
    worker.send_signal(libc::SIGSTOP);
    query_rows(&client, "SET statement_timeout = '100s'").await;
    query_rows(&client, "INSERT INTO scans SELECT n, n / 2, n FROM generate_series(10, 150000) n").await;
    assert_eq!(wait_for_answer(&client, "SELECT sum::text FROM loads WHERE dock = 50").await, "201");
}

#[tokio::test]
async fn many_keys_of_stacked_lagging_views_are_recomputed() {
    // With a cached input, a key would finish without waiting.
    let (_cluster, client, worker) = start_cluster_with_flags(&["--set=frontend.cache-bytes=0"]).await;
    let statements = [
        "CREATE MATERIALIZED VIEW max_loads IN CLUSTER cluster_0 AS SELECT dock, max(sum) FROM loads GROUP BY 1",
        "CREATE MATERIALIZED VIEW top_loads IN CLUSTER cluster_0 AS SELECT dock, min(max) FROM max_loads GROUP BY 1",
        "TABLE top_loads",
    ];
    run_statements(&client, &statements).await;
    worker.send_signal(libc::SIGSTOP);
    query_rows(&client, "INSERT INTO scans SELECT n, n, 1 FROM generate_series(3, 600) n").await;
    // Whether the permits run out depends on a race, so one lookup would not always show a deadlock.
    for first_dock in [3, 150, 300, 450] {
        let docks = Vec::from_iter((first_dock..first_dock + 128).map(|dock| dock.to_string())).join(", ");
        let sql = format!("SELECT sum(min)::text FROM top_loads WHERE dock IN ({docks})");
        assert_eq!(wait_for_answer(&client, &sql).await, "128");
    }
}

#[tokio::test]
async fn a_rolled_back_drop_of_an_index_leaves_no_plan_behind() {
    let (_cluster, client, worker) = start_cluster().await;
    query_rows(&client, "CREATE INDEX ON loads (dock)").await;
    worker.send_signal(libc::SIGSTOP);
    query_rows(&client, "UPDATE scans SET weight = 8 WHERE id = 1; SET statement_timeout = '500ms'").await;
    let sql = "SELECT sum::text FROM loads WHERE dock = 1";
    query_rows(&client, "BEGIN; DROP INDEX scans_dock_idx").await;
    assert_eq!(query_error(&client, sql).await.0, "57014");
    run_statements(&client, &["ROLLBACK", "SET statement_timeout = 0", "CREATE SCHEMA unrelated"]).await;
    assert_eq!(wait_for_answer(&client, sql).await, "8");
}
