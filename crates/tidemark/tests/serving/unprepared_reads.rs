//! Queries that are parsed in the request that runs them.

use tidemark_bench::{Connection, Target};

use crate::common::proxied_frontend::ProxiedFrontend;
use crate::common::{Node, TestCluster, query_rows, wait_until};
use crate::serving::start_without_cache;

const SCHEMA: &str = "CREATE TABLE scans (id int PRIMARY KEY, dock int, label text);
    CREATE INDEX ON scans (dock);
    INSERT INTO scans SELECT n, n % 4, 'scan ' || n FROM generate_series(1, 12) n";
const LOOKUP_SQL: &str = "SELECT label FROM scans WHERE id = 3";
const LIST_SQL: &str = "SELECT id FROM scans WHERE dock = 1 ORDER BY id DESC LIMIT 2";

async fn start_cluster() -> TestCluster {
    let cluster = start_without_cache(&[]);
    query_rows(&cluster.connect(0).await, SCHEMA).await;
    cluster
}

async fn connect_to_address(address: &str) -> Connection {
    Target { addresses: vec![address.to_owned()], password: None, tls: None }.connect(0).await.unwrap()
}

/// Ends the queued pipeline, and returns its rows with `|` between the columns.
async fn finish_pipeline(connection: &mut Connection) -> anyhow::Result<Vec<String>> {
    let mut rows = Vec::new();
    connection.queue_sync();
    let response = connection.read_response(|_, row| {
        rows.push(row.list_values().map(String::from_utf8_lossy).collect::<Vec<_>>().join("|"));
        Ok(())
    });
    let result = response.await;
    if result.is_err() {
        // `ReadyForQuery` follows the error.
        connection.read_response(|_, _| Ok(())).await?;
    }
    result.map(|()| rows)
}

async fn run_unprepared(connection: &mut Connection, statements: &[&str]) -> anyhow::Result<Vec<String>> {
    statements.iter().try_for_each(|sql| connection.queue_unprepared(sql))?;
    finish_pipeline(connection).await
}

async fn count_rounds(frontend: &Node, outcome: &str) -> f64 {
    frontend.fetch_metric(&format!("tidemark_prefetched_reads_total{{outcome=\"{outcome}\"}}")).await
}

/// Repeats `run_request` until a prefetch answers all of its peeks.
async fn wait_until_prefetched(frontend: &Node, mut run_request: impl AsyncFnMut()) {
    wait_until(async || {
        let (hit_count, miss_count) = (count_rounds(frontend, "hit").await, count_rounds(frontend, "miss").await);
        run_request().await;
        let counts =
            (count_rounds(frontend, "hit").await - hit_count, count_rounds(frontend, "miss").await - miss_count);
        (counts == (1.0, 0.0)).then_some(()).ok_or(format!("hits and misses: {counts:?}"))
    })
    .await;
}

#[tokio::test]
async fn every_form_of_an_unprepared_query_is_prefetched() {
    let cluster = start_cluster().await;
    let frontend = cluster.get_node("frontend-0");
    let (client, mut connection) =
        (cluster.connect(0).await, connect_to_address(frontend.sql_address.as_ref().unwrap()).await);
    let expected = ["scan 3", "9", "5"];
    for statements in [&[LOOKUP_SQL, LIST_SQL][..], &["BEGIN", LOOKUP_SQL, LIST_SQL, "COMMIT"]] {
        let run_pipeline = async || assert_eq!(run_unprepared(&mut connection, statements).await.unwrap(), expected);
        wait_until_prefetched(&frontend, run_pipeline).await;
        let run_simple_query = async || assert_eq!(query_rows(&client, &statements.join(";")).await, expected);
        wait_until_prefetched(&frontend, run_simple_query).await;
    }
    connection.queue_prepare("lookup", LOOKUP_SQL).unwrap();
    let run_with_parameter = async || {
        connection.queue_execute("lookup", []).unwrap();
        connection.queue_prepare("", &LIST_SQL.replace("= 1", "= $1")).unwrap();
        connection.queue_execute("", [1]).unwrap();
        assert_eq!(finish_pipeline(&mut connection).await.unwrap(), expected);
    };
    wait_until_prefetched(&frontend, run_with_parameter).await;
}

#[tokio::test]
async fn the_unnamed_statement_keeps_the_meaning_of_its_literals() {
    let cluster = start_cluster().await;
    let connection = &mut connect_to_address(&cluster.get_node("frontend-0").sql_address.unwrap()).await;
    // With two parameters, the result column would differ from the group key.
    let grouped_sql = "SELECT dock = 1, count(*) FROM scans GROUP BY dock = 1 ORDER BY 1";
    assert_eq!(run_unprepared(connection, &[grouped_sql]).await.unwrap(), ["f|9", "t|3"]);
    let error = run_unprepared(connection, &["SELECT id FROM scans WHERE id = 'x'"]).await.unwrap_err();
    assert!(error.to_string().contains("22P02"), "{error}");

    connection.queue_prepare("", LOOKUP_SQL).unwrap();
    connection.queue_execute("", [4]).unwrap();
    let error = finish_pipeline(connection).await.unwrap_err();
    assert!(error.to_string().contains("requires 0"), "{error}");
    for _ in 0..2 {
        connection.queue_execute("", []).unwrap();
        assert_eq!(finish_pipeline(connection).await.unwrap(), ["scan 3"]);
    }
}

#[tokio::test]
async fn a_guess_from_an_outdated_catalog_changes_no_answer() {
    let cluster = start_cluster().await;
    let (operator, frontend) = (cluster.connect(0).await, ProxiedFrontend::start(&cluster).await);
    let mut connection = connect_to_address(frontend.url.split(['@', '/']).nth(3).unwrap()).await;
    let (worker, sql) = (cluster.get_node("ingest-0"), ["SELECT * FROM scans WHERE id = 3"]);
    frontend.set_link_blocked(0, true);
    query_rows(&operator, "ALTER TABLE scans ADD COLUMN weight int DEFAULT 7").await;
    let unblock_after_prefetch = async {
        wait_until(async || {
            let lookup_count = worker.fetch_metric("tidemark_immediate_lookups_total").await;
            (lookup_count > 0.0).then_some(()).ok_or("no lookup was prefetched".into())
        })
        .await;
        frontend.set_link_blocked(0, false);
    };
    let (rows, ()) = tokio::join!(run_unprepared(&mut connection, &sql), unblock_after_prefetch);
    assert_eq!(rows.unwrap(), ["3|3|scan 3|7"]);
}

#[tokio::test]
async fn an_interactive_transaction_waits_for_workers_once_per_key() {
    let cluster = start_cluster().await;
    let (frontend, client) = (cluster.get_node("frontend-0"), cluster.connect(0).await);
    query_rows(&client, "CREATE MATERIALIZED VIEW docks AS SELECT dock, max(id) FROM scans GROUP BY dock").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW squares AS SELECT id, id * id AS square FROM scans").await;
    let (dock_sql, square_sql) = ("SELECT max FROM docks WHERE dock = 1", "SELECT square FROM squares WHERE id = 3");
    wait_until(async || {
        let (earlier_hit_count, mut rows) = (count_rounds(&frontend, "hit").await, Vec::new());
        for sql in ["BEGIN", dock_sql, LOOKUP_SQL, LIST_SQL, square_sql, "COMMIT"] {
            rows.extend(query_rows(&client, sql).await);
        }
        assert_eq!(rows, ["9", "scan 3", "9", "5", "9"]);
        // Only the first lookup of the second key is not prefetched.
        let hit_count = count_rounds(&frontend, "hit").await - earlier_hit_count;
        (hit_count == 3.0).then_some(()).ok_or(format!("{hit_count} statements were prefetched"))
    })
    .await;
}
