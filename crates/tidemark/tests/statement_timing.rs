//! `EXPLAIN ANALYZE`, `pg_stat_statements` and the log of slow statements.

use crate::common::*;

const SCHEMA: &str = "
    CREATE TABLE scans (id int PRIMARY KEY, dock int, label text);
    INSERT INTO scans SELECT n, n % 3, 'secret' FROM generate_series(1, 30) n;
    CREATE MATERIALIZED VIEW loads AS SELECT dock, count(*) FROM scans GROUP BY dock;
    CREATE VIEW first_dock AS SELECT id FROM scans WHERE dock = 1;
    CREATE ROLE viewer; GRANT SELECT ON first_dock, loads TO viewer";

#[tokio::test]
async fn explain_names_columns_and_measures_the_reads_that_a_role_may_see() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, SCHEMA).await;
    let query = "SELECT a.dock, max(b.id) FROM scans a JOIN scans b ON b.id = a.dock WHERE a.label <> '#0' GROUP BY 1 ORDER BY 2";
    let plan = query_rows(&client, &format!("EXPLAIN {query}")).await.join("\n");
    for expected in ["scans_1.", ".label <> '#0'", ".id) AS column1", "Finish order (column1)"] {
        assert!(plan.contains(expected) && plan.matches('#').count() == 1, "{expected}: {plan}");
    }
    let rows =
        client.query("EXPLAIN (ANALYZE, BUFFERS) SELECT * FROM first_dock WHERE id > $1", &[&10i32]).await.unwrap();
    let analysis = Vec::from_iter(rows.iter().map(|row| row.get::<_, &str>(0))).join("\n");
    for expected in ["Read public.scans: time=", " rows=6 ", "Result Rows: 6", "Execution Time: "] {
        assert!(analysis.contains(expected), "{expected}: {analysis}");
    }
    let analysis = query_rows(&client, "SET ROLE viewer; EXPLAIN ANALYZE TABLE first_dock").await.join("\n");
    assert!(analysis.contains("Result Rows: 10") && !analysis.contains("Read public"), "{analysis}");
    assert_eq!(query_error(&client, "EXPLAIN ANALYZE TABLE scans").await.0, "42501");
}

#[tokio::test]
async fn statements_are_counted_across_frontends_and_logged_without_their_literals() {
    let cluster = TestCluster::start(&[
        "--coordinators=1",
        "--ingest-workers=1",
        "--clusters=1",
        "--workers-per-cluster=1",
        "--frontends=2",
    ]);
    let clients = [cluster.connect(0).await, cluster.connect(1).await];
    query_rows(&clients[0], SCHEMA).await;
    query_rows(&clients[0], "CREATE EXTENSION IF NOT EXISTS pg_stat_statements; SET log_min_duration_statement = 0")
        .await;
    query_rows(&clients[0], "SELECT id FROM scans WHERE id <= 2; SELECT id FROM scans WHERE id <= 3").await;
    clients[1].query("select  id from scans where id <= $1", &[&4i32]).await.unwrap();
    query_rows(&clients[0], "UPDATE scans SET label = 'secret' WHERE dock = 1").await;
    let counts = "SELECT lower(query), calls, rows, min_exec_time <= mean_exec_time AND max_exec_time > 0
        FROM pg_stat_statements WHERE query ILIKE ANY (ARRAY['select id%', 'update%']) ORDER BY 1";
    let expected = ["select id from scans where id <= $1|3|9|t", "update scans set label = $1 where dock = $2|1|10|t"];
    wait_until_rows(&clients[1], counts, &expected).await;
    wait_until(async || {
        let log = std::fs::read_to_string(cluster.get_directory().join("logs/frontend-0.log")).unwrap();
        assert!(!log.contains("secret"), "{log}");
        log.contains("statement=\"UPDATE scans SET label = $1").then_some(()).ok_or(log)
    })
    .await;

    assert!(query_rows(&clients[1], &format!("SET ROLE viewer; {counts}")).await.is_empty());
    assert_eq!(query_error(&clients[1], "SELECT pg_stat_statements_reset()").await.0, "42501");
    query_rows(&clients[0], "SELECT pg_stat_statements_reset()").await;
    wait_until_rows(&clients[0], counts, &[]).await;
}

#[tokio::test]
async fn statistics_name_the_view_that_a_statement_has_waited_for() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, &format!("{SCHEMA}; COMMIT; SELECT count(*) FROM loads")).await;
    let worker = cluster.get_node("compute-0");
    wait_until(async || {
        worker.send_signal(libc::SIGSTOP);
        query_rows(&client, "UPDATE scans SET dock = dock + 1").await;
        tokio::join!(query_rows(&client, "TABLE loads"), async {
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
            worker.send_signal(libc::SIGCONT);
        });
        let waits = "SELECT slowest_relation, read_wait_time > 0 FROM pg_stat_statements WHERE query = 'TABLE loads'";
        let rows = query_rows(&client, waits).await;
        (rows == ["loads|t"]).then_some(()).ok_or(format!("{rows:?}"))
    })
    .await;
}

#[tokio::test]
async fn the_profile_of_a_view_divides_its_memory_and_time_among_its_operators() {
    let cluster = TestCluster::start_small();
    let (client, writer) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(
        &client,
        &format!("{SCHEMA}; INSERT INTO scans SELECT n, n % 3, md5(n::text) FROM generate_series(31, 100000) n"),
    )
    .await;
    let query = "SELECT b.id, count(*) FILTER (WHERE a.label < b.label) FROM scans a JOIN scans b ON b.id = a.dock + 1 GROUP BY 1";
    query_rows(
        &client,
        &format!("CREATE MATERIALIZED VIEW ranks WITH (PARTITIONS = 1) AS {query}; COMMIT; TABLE ranks"),
    )
    .await;
    let write_rows = async {
        loop {
            query_rows(&writer, "UPDATE scans SET label = md5(label) WHERE id = 99").await;
        }
    };
    let read_profile = wait_until(async || {
        let lines = query_rows(&client, "EXPLAIN ANALYZE MATERIALIZED VIEW ranks").await;
        let parse_values = |name: &str| {
            let values =
                lines.iter().find(|line| line.contains(name))?.split(' ').filter_map(|word| word.split_once('='));
            <[f64; 3]>::try_from(Vec::from_iter(values.map(|(_, value)| value.parse().unwrap()))).ok()
        };
        let total = "SELECT coalesce(max(state_bytes), 0) FROM tidemark.view_statistics WHERE name = 'ranks'";
        let total_bytes = query_integer(&client, total).await as f64;
        let is_expected = |&([_, join_bytes, join_time], [_, reduce_bytes, _]): &([f64; 3], [f64; 3])| {
            join_time > 0.0 && (0.8..1.2).contains(&(join_bytes / total_bytes)) && reduce_bytes < total_bytes / 10.0
        };
        parse_values("Join of")
            .zip(parse_values("Reduce of"))
            .filter(is_expected)
            .ok_or(format!("{total_bytes}: {lines:?}"))
    });
    let ([join_rows, ..], [reduce_rows, ..]) = tokio::select! {
        values = read_profile => values,
        values = write_rows => values,
    };
    assert_eq!((join_rows, reduce_rows), (100_000.0, 3.0));
    assert_eq!(query_error(&client, "SET ROLE viewer; EXPLAIN ANALYZE MATERIALIZED VIEW loads").await.0, "42501");
}
