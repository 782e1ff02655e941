//! The four steps for a strict read of a lagging view, and the holds of reads behind one. A paused worker makes
//! its views lag without bound, so a read that returns at all did not wait for them. The partition cache is off,
//! because it would answer some of these reads.

use crate::common::{Node, TestCluster, query_error, query_integer, query_rows, wait_until, wait_until_rows};
use tokio_postgres::Client;

const SCHEMA: [&str; 6] = [
    "SET statement_timeout = '60s'",
    "CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int) PARTITION BY HASH (id) PARTITIONS 2",
    "CREATE INDEX ON scans (dock)",
    "INSERT INTO scans SELECT n, n % 4, n FROM generate_series(1, 100) AS n",
    "CREATE MATERIALIZED VIEW dock_load IN CLUSTER cluster_0 AS SELECT dock, sum(weight) AS total FROM scans GROUP BY dock",
    "CREATE MATERIALIZED VIEW heavy IN CLUSTER cluster_1 AS SELECT dock, total FROM dock_load WHERE total > 1260",
];

async fn start_cluster(flags: &[&str]) -> (TestCluster, Client) {
    let common_flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--set=frontend.cache-bytes=0"];
    let cluster = TestCluster::start(&[&common_flags, flags].concat());
    let client = cluster.connect(0).await;
    for sql in SCHEMA {
        query_rows(&client, sql).await;
    }
    assert_eq!(query_rows(&client, "SELECT * FROM heavy ORDER BY 1").await, ["0|1300", "3|1275"]);
    (cluster, client)
}

async fn pause_first_replica(cluster: &TestCluster, client: &Client, view: &str) -> Node {
    let nodes =
        query_rows(client, &format!("SELECT node FROM tidemark.placements WHERE name LIKE '%{view}' ORDER BY replica"))
            .await;
    let node = cluster.get_node(&nodes[0]);
    node.send_signal(libc::SIGSTOP);
    node
}

#[tokio::test]
async fn a_view_whose_base_tables_are_unchanged_answers_from_its_upper() {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=1"]).await;
    query_rows(&client, "CREATE TABLE unrelated (id int)").await;
    query_rows(&client, "SELECT * FROM heavy").await;
    pause_first_replica(&cluster, &client, "dock_load").await;
    for _ in 0..20 {
        query_rows(&client, "INSERT INTO unrelated VALUES (1)").await;
        assert_eq!(query_rows(&client, "SELECT * FROM heavy ORDER BY 1").await, ["0|1300", "3|1275"]);
    }
}

#[tokio::test]
async fn another_replica_answers_any_read() {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=2", "--replication-factor=2"]).await;
    pause_first_replica(&cluster, &client, "dock_load").await;
    query_rows(&client, "DELETE FROM scans WHERE id = 100").await;
    assert_eq!(query_rows(&client, "SELECT sum(total) FROM dock_load").await, ["4950"]);
}

#[tokio::test]
async fn a_read_by_key_is_recomputed_from_the_inputs() {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=1"]).await;
    pause_first_replica(&cluster, &client, "dock_load").await;
    for round in 1..=20 {
        query_rows(&client, "UPDATE scans SET weight = weight + 10 WHERE id = 2").await;
        let total = 1250 + 10 * round;
        assert_eq!(query_rows(&client, "SELECT total FROM dock_load WHERE dock = 2").await, [total.to_string()]);
        // `heavy` lags because its input does, and is recomputed through it.
        let dashboard = "SELECT d.total, h.total FROM scans s JOIN dock_load d USING (dock) LEFT JOIN heavy h USING (dock) WHERE s.id = 2";
        let heavy_total = if total > 1260 { total.to_string() } else { "NULL".to_owned() };
        assert_eq!(query_rows(&client, dashboard).await, [format!("{total}|{heavy_total}")]);
        let several_keys = "SELECT count(*), max(total) FROM dock_load WHERE dock IN (1, 2, 9)";
        assert_eq!(query_rows(&client, several_keys).await, [format!("2|{total}")]);
    }
}

#[tokio::test]
async fn the_clock_in_an_argument_of_execute_is_the_time_of_a_stale_read() {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=1"]).await;
    let reader = cluster.connect(0).await;
    query_rows(&reader, "SET transaction_isolation = 'serializable'").await;
    query_rows(&reader, "PREPARE read_time(bigint) AS SELECT $1 - mz_now() FROM dock_load WHERE dock = 2").await;
    pause_first_replica(&cluster, &client, "dock_load").await;
    for _ in 0..20 {
        query_rows(&client, "UPDATE scans SET weight = weight + 1 WHERE id = 2").await;
        assert_eq!(query_rows(&reader, "EXECUTE read_time(mz_now())").await, ["0"]);
    }
}

#[tokio::test]
async fn any_other_read_waits_and_its_timeout_names_the_view() {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=1"]).await;
    let worker = pause_first_replica(&cluster, &client, "dock_load").await;
    query_rows(&client, "DELETE FROM scans WHERE id = 100").await;
    query_rows(&client, "SET statement_timeout = '1s'").await;
    let (state, message) = query_error(&client, "SELECT sum(total) FROM dock_load").await;
    assert_eq!(state, "57014");
    assert!(["dock_load", " ms", &worker.name].iter().all(|part| message.contains(part)), "{message}");

    query_rows(&client, "SET statement_timeout = '60s'").await;
    let resume = async { worker.send_signal(libc::SIGCONT) };
    let (rows, ()) = tokio::join!(query_rows(&client, "SELECT sum(total) FROM dock_load"), resume);
    assert_eq!(rows, ["4950"]);
}

/// Starts a cluster with a short default history. `docks` and `unread` are no inputs of a view that will lag.
async fn start_with_short_history() -> (TestCluster, Client) {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=1", "--set=coordinator.default-history=4s"]).await;
    for sql in [
        "CREATE TABLE unread (id int); CREATE TABLE docks (id int PRIMARY KEY, name text)",
        "INSERT INTO docks SELECT n, 'old' FROM generate_series(0, 3) AS n",
        "CREATE MATERIALIZED VIEW dock_names IN CLUSTER cluster_1 AS SELECT id, upper(name) AS name FROM docks",
        "SELECT * FROM dock_names",
    ] {
        query_rows(&client, sql).await;
    }
    (cluster, client)
}

/// Pauses the worker of `dock_load`, and removes dock 0 from the view `heavy`, which then lags.
async fn make_views_lag(cluster: &TestCluster, client: &Client) -> Node {
    let worker = pause_first_replica(cluster, client, "dock_load").await;
    query_rows(client, "DELETE FROM scans WHERE id = 100").await;
    let sql = "SELECT name FROM tidemark.frontiers WHERE is_lagging AND lag_ms > 500 ORDER BY name";
    wait_until_rows(client, sql, &["dock_load", "heavy"]).await;
    worker
}

/// Renames the docks, and returns a query for whether the default history no longer has their old names.
async fn rename_docks(client: &Client) -> String {
    query_rows(client, "UPDATE docks SET name = 'new'").await;
    let timestamp = query_integer(client, "SHOW last_commit_timestamp").await;
    format!("SELECT since > {timestamp} + 1000 FROM tidemark.frontiers WHERE name = 'unread'")
}

const READ_HOLDS_SQL: &str = "SELECT collection FROM tidemark.holds WHERE kind = 'read' ORDER BY collection";

#[tokio::test]
async fn a_parked_statement_holds_its_inputs_past_the_default_history() {
    let (cluster, client) = start_with_short_history().await;
    let worker = make_views_lag(&cluster, &client).await;
    let reader = cluster.connect(0).await;
    // The key of the lookup in `docks` is known only once `dock_load` has answered.
    let sql = "SELECT id, name FROM docks WHERE id = (SELECT dock FROM dock_load ORDER BY total DESC LIMIT 1)";
    let resume = async {
        wait_until_rows(&client, READ_HOLDS_SQL, &["dock_load", "docks"]).await;
        wait_until_rows(&client, &rename_docks(&client).await, &["t"]).await;
        worker.send_signal(libc::SIGCONT);
    };
    assert_eq!(tokio::join!(query_rows(&reader, sql), resume).0, ["3|old"]);
    wait_until_rows(&client, READ_HOLDS_SQL, &[]).await;
}

#[tokio::test]
async fn stale_reads_keep_a_healthy_view_readable_at_the_upper_of_a_lagging_one() {
    let (cluster, client) = start_with_short_history().await;
    let reader = cluster.connect(0).await;
    query_rows(&reader, "SET transaction_isolation = 'serializable'; SET statement_timeout = '60s'").await;
    let sql = "SELECT dock, name FROM heavy JOIN dock_names ON id = dock ORDER BY dock";
    let floor = query_integer(&reader, "SELECT mz_now()").await;
    wait_until_rows(&client, &format!("SELECT upper > {floor} FROM tidemark.frontiers WHERE name = 'heavy'"), &["t"])
        .await;
    let worker = make_views_lag(&cluster, &client).await;
    assert_eq!(query_rows(&reader, sql).await, ["0|OLD", "3|OLD"]);

    let is_compacted_sql = rename_docks(&client).await;
    wait_until(async || {
        let is_compacted = query_rows(&client, &is_compacted_sql).await == ["t"];
        assert_eq!(query_rows(&reader, sql).await, ["0|OLD", "3|OLD"]);
        is_compacted.then_some(()).ok_or_else(|| format!("{is_compacted_sql} is false"))
    })
    .await;
    assert_eq!(query_rows(&client, READ_HOLDS_SQL).await, ["dock_names", "heavy"]);

    worker.send_signal(libc::SIGCONT);
    wait_until_rows(&reader, sql, &["3|NEW"]).await;
    wait_until_rows(&client, READ_HOLDS_SQL, &[]).await;
}

/// Definitions for which SQL allows several answers. The first column is the key.
const AMBIGUOUS_VIEWS: [&str; 9] = [
    "SELECT DISTINCT ON (dock) dock, note, id FROM loads ORDER BY dock, rank",
    "SELECT dock, id FROM (SELECT *, row_number() OVER (PARTITION BY dock ORDER BY rank) AS n FROM loads) l WHERE n <= 3",
    "SELECT dock, id, lag(note) OVER (PARTITION BY dock ORDER BY rank) FROM loads",
    "SELECT dock, string_agg(note, ','), array_agg(id), sum(1 / id::float8), min(amount), max(amount) FROM loads GROUP BY dock",
    "SELECT dock, amount, count(*) FROM loads GROUP BY dock, amount",
    "SELECT dock, amount FROM loads WHERE rank = 0 UNION SELECT dock, amount FROM loads WHERE rank = 1",
    "SELECT d.id AS dock, l.note FROM loads d, LATERAL (SELECT * FROM loads WHERE dock = d.id ORDER BY rank LIMIT 2) l",
    "SELECT l.dock, count(o.id) FROM loads l LEFT JOIN loads o ON o.id = l.id * 3 AND o.rank = 1 GROUP BY l.dock",
    "SELECT dock, count(*) FROM loads WHERE mz_now() < TIMESTAMPTZ '2200-01-01' - id * INTERVAL '5 years' GROUP BY dock",
];

#[tokio::test]
async fn a_recomputed_answer_equals_the_view_also_where_sql_allows_several() {
    let (cluster, client) = start_cluster(&["--workers-per-cluster=1"]).await;
    query_rows(&client, "CREATE TABLE loads (id int PRIMARY KEY, dock int, rank int, amount numeric, note text)").await;
    query_rows(&client, "CREATE INDEX ON loads (dock)").await;
    for (index, definition) in AMBIGUOUS_VIEWS.iter().enumerate() {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW v{index} IN CLUSTER cluster_0 AS {definition}")).await;
        query_rows(&client, &format!("SELECT * FROM v{index}")).await;
        query_rows(&client, &format!("CREATE INDEX ON v{index} (dock)")).await;
    }
    let worker = pause_first_replica(&cluster, &client, "v0").await;
    let insert = "INSERT INTO loads SELECT n, n % 3, n % 2, round(1, n % 5), 'note ' || n * 7 % 11 FROM generate_series(1, 90) n";
    query_rows(&client, insert).await;
    let mut recomputed = Vec::new();
    for index in 0..AMBIGUOUS_VIEWS.len() {
        recomputed.push(query_rows(&client, &format!("SELECT * FROM v{index} WHERE dock = 1")).await);
    }
    worker.send_signal(libc::SIGCONT);
    for (index, mut actual) in recomputed.into_iter().enumerate() {
        // The expression makes this a scan, which only the view can answer.
        let mut expected = query_rows(&client, &format!("SELECT * FROM v{index} WHERE dock + 0 = 1")).await;
        expected.sort();
        actual.sort();
        assert!(!expected.is_empty());
        assert_eq!(actual, expected, "{}", AMBIGUOUS_VIEWS[index]);
    }
}

#[tokio::test]
async fn a_first_statement_outlives_a_rebuild_that_starts_after_its_timestamp() {
    let flags =
        ["--workers-per-cluster=1", "--set=compute.rebuild-lookback=0s", "--set=coordinator.default-history=1s"];
    let (cluster, client) = start_cluster(&flags).await;
    query_rows(&client, "CREATE TABLE totals (total bigint)").await;
    let node = pause_first_replica(&cluster, &client, "dock_load").await;
    query_rows(&client, "DELETE FROM scans WHERE id = 100").await;
    let mut reads = Vec::new();
    for sql in [
        "SELECT sum(total) FROM dock_load",
        "BEGIN; SELECT sum(total) FROM dock_load; COMMIT",
        "INSERT INTO totals SELECT sum(total) FROM dock_load RETURNING total",
    ] {
        let reader = cluster.connect(0).await;
        reads.push(tokio::spawn(async move { query_rows(&reader, sql).await }));
    }
    let reader = cluster.connect(0).await;
    reads.push(tokio::spawn(async move {
        vec![reader.query_one("SELECT sum(total)::text FROM dock_load", &[]).await.unwrap().get(0)]
    }));
    let parked_sql =
        "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE '%FROM dock' || '_load%'";
    wait_until_rows(&client, parked_sql, &["4"]).await;
    node.send_signal(libc::SIGKILL);
    for read in reads {
        assert_eq!(read.await.unwrap(), ["4950"]);
    }
    assert_eq!(query_rows(&client, "TABLE totals").await, ["4950"]);
}
