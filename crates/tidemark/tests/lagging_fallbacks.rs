//! The fallbacks for a lagging view apply to every reader, and give the rows of its timestamp.

use tokio_postgres::Client;

use crate::common::proxied_frontend::ProxiedFrontend;
use crate::common::{Node, TestCluster, query_error, query_integer, query_rows, wait_until};

/// Runs `statements`, and returns the worker of `cluster_0` too.
async fn start_cluster(flags: &[&str], statements: &[&str]) -> (TestCluster, Client, Node) {
    let topology = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&topology, flags, &["--set=frontend.cache-bytes=0"]].concat());
    let client = cluster.connect(0).await;
    let schema = [
        "SET statement_timeout = '100s'",
        "CREATE TABLE scans (id int PRIMARY KEY, dock int NOT NULL, weight int); CREATE INDEX ON scans (dock)",
        "CREATE MATERIALIZED VIEW all_scans IN CLUSTER cluster_0 AS TABLE scans",
    ];
    for sql in [&schema, statements].concat() {
        query_rows(&client, sql).await;
    }
    let workers = query_rows(&client, "SELECT node FROM tidemark.placements WHERE name LIKE '%all_scans'").await;
    let worker = cluster.get_node(&workers[0]);
    (cluster, client, worker)
}

#[tokio::test]
async fn a_recomputation_does_not_rely_on_a_later_not_null() {
    let statements = [
        "INSERT INTO scans VALUES (1, 1, 10), (2, 1, NULL)",
        "CREATE MATERIALIZED VIEW ranks IN CLUSTER cluster_0 AS SELECT id, dock, (SELECT count(*) FROM scans other
            WHERE other.dock = scans.dock AND other.weight > coalesce(scans.weight, 0)) AS heavier_count FROM scans",
        "CREATE INDEX ON ranks (dock)",
        "TABLE ranks",
    ];
    let (cluster, client, worker) = start_cluster(&[], &statements).await;
    let reader = cluster.connect(0).await;
    query_rows(&reader, "SET transaction_isolation = 'serializable'; SET statement_timeout = '100s'").await;
    worker.send_signal(libc::SIGSTOP);
    // The write raises the reader's floor beyond the view's upper.
    query_rows(&reader, "INSERT INTO scans VALUES (3, 1, NULL)").await;
    let is_lagging = "SELECT FROM tidemark.frontiers WHERE name LIKE '%ranks' AND is_lagging";
    wait_until(async || query_rows(&client, is_lagging).await.pop().ok_or("the view does not lag".into())).await;
    query_rows(&client, "UPDATE scans SET weight = 0 WHERE weight IS NULL").await;
    query_rows(&client, "ALTER TABLE scans ALTER COLUMN weight SET NOT NULL").await;
    let sql = "SELECT id, heavier_count FROM ranks WHERE dock = 1 ORDER BY id";
    assert_eq!(query_rows(&reader, sql).await, ["1|0", "2|1", "3|1"]);
}

#[tokio::test]
async fn a_failed_recomputation_does_not_block_a_later_lookup() {
    let statements = [
        "INSERT INTO scans VALUES (1, 1, 10), (2, 2, 5)",
        "CREATE MATERIALIZED VIEW rates IN CLUSTER cluster_0 AS SELECT dock, sum(100 / weight) FROM scans GROUP BY 1",
        "TABLE rates",
    ];
    let (cluster, client, worker) = start_cluster(&[], &statements).await;
    let (frontend, reader, sql) =
        (cluster.get_node("frontend-0"), cluster.connect(0).await, "SELECT sum FROM rates WHERE dock = 1");
    worker.send_signal(libc::SIGSTOP);
    query_rows(&client, "UPDATE scans SET weight = 0 WHERE id = 2").await;
    let series = "tidemark_view_recomputations_total{outcome=\"failed\"}";
    let wait_for_failure = wait_until(async || {
        if frontend.fetch_metric(series).await > 0.0 { Ok(()) } else { Err("no recomputation has failed".into()) }
    });
    tokio::select! {
        result = reader.simple_query(sql) => panic!("the lookup in a failing view returned {result:?}"),
        () = wait_for_failure => {}
    }
    query_rows(&client, "UPDATE scans SET weight = 5").await;
    assert_eq!(query_rows(&client, sql).await, ["20"]);
}

/// `heavy_scans` lags once the returned worker, which has its input, is paused.
async fn start_stacked_views() -> (TestCluster, Client, Node) {
    let statements = [
        "INSERT INTO scans SELECT n, n, n FROM generate_series(1, 2000) n",
        "CREATE MATERIALIZED VIEW heavy_scans IN CLUSTER cluster_1 AS SELECT * FROM all_scans WHERE weight > 0",
        "CREATE TABLE unrelated (id int)",
        "TABLE heavy_scans",
    ];
    start_cluster(&["--set=frontend.max-buffered-result-bytes=10000"], &statements).await
}

/// Pauses `worker`, and waits until the present is beyond the upper of `heavy_scans`.
async fn make_views_lag(client: &Client, worker: &Node) {
    worker.send_signal(libc::SIGSTOP);
    wait_until(async || {
        query_rows(client, "INSERT INTO unrelated VALUES (1)").await;
        let sql = "SELECT count(*) FROM tidemark.frontiers WHERE name LIKE '%heavy_scans' AND is_lagging";
        if query_integer(client, sql).await > 0 { Ok(()) } else { Err("the view does not lag".into()) }
    })
    .await;
}

#[tokio::test]
async fn a_streamed_read_of_an_unchanged_view_does_not_wait() {
    let (_cluster, client, worker) = start_stacked_views().await;
    make_views_lag(&client, &worker).await;
    assert_eq!(query_rows(&client, "TABLE heavy_scans").await.len(), 2000);
    assert_eq!(query_rows(&client, "BEGIN; DECLARE c CURSOR FOR TABLE heavy_scans; FETCH 10 c").await.len(), 10);
}

#[tokio::test]
async fn the_timeout_of_a_streamed_read_names_the_view() {
    let (cluster, client, _) = start_stacked_views().await;
    let workers = query_rows(&client, "SELECT node FROM tidemark.placements WHERE name LIKE '%heavy_scans'").await;
    query_rows(&client, "BEGIN; DECLARE c CURSOR FOR TABLE heavy_scans; SET statement_timeout = '2s'").await;
    cluster.get_node(&workers[0]).send_signal(libc::SIGSTOP);
    let (state, message) = query_error(&client, "FETCH 2000 c").await;
    assert!(state == "57014" && message.contains("heavy_scans"), "{state}: {message}");
}

#[tokio::test]
async fn a_new_frontend_knows_which_tables_of_a_lagging_view_are_unchanged() {
    let (cluster, client, worker) = start_stacked_views().await;
    make_views_lag(&client, &worker).await;
    let count_rows = async |timeout: &str| {
        let frontend = ProxiedFrontend::start(&cluster).await;
        let (reader, connection) = tokio_postgres::connect(&frontend.url, tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        query_rows(&reader, &format!("SET statement_timeout = '{timeout}'")).await;
        let result = reader.query_one("SELECT count(*) FROM heavy_scans", &[]).await;
        result.map(|row| row.get::<_, i64>(0)).map_err(|error| error.code().unwrap().code().to_owned())
    };
    assert_eq!(count_rows("100s").await, Ok(2000));
    query_rows(&client, "DELETE FROM scans WHERE id = 1").await;
    assert_eq!(count_rows("1s").await, Err("57014".into()));
}
