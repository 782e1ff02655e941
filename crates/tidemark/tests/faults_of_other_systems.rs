//! Defects that other streaming databases shipped. docs/internals/fault-testing.md maps each to its test.

use std::time::{Duration, Instant};

use crate::common::{TIMEOUT, TestCluster, query_error, query_integer, query_rows, wait_until_rows};
use tokio_postgres::{Client, NoTls};

const SHORT_HISTORY: [&str; 2] = ["--set=coordinator.default-history=500ms", "--set=coordinator.resume-history=1s"];
const TOTAL_SQL: &str = "SELECT sum(pallets) AS pallets FROM docks";
const INCREMENT_SQL: &str = "UPDATE docks SET pallets = pallets + 1 WHERE id = 1";

/// Starts a cluster with the table `docks`, whose view `total` is 1.
async fn start_with_schema(flags: &[&str]) -> (TestCluster, Client) {
    let topology =
        ["--coordinators=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=2", "--restart-delay=50ms"];
    let cluster = TestCluster::start(&[&topology, flags].concat());
    let client = cluster.connect(0).await;
    let sql = format!(
        "CREATE TABLE docks (id int PRIMARY KEY, pallets int, note text);
         INSERT INTO docks VALUES (1, 1, '');
         CREATE MATERIALIZED VIEW total AS {TOTAL_SQL}"
    );
    query_rows(&client, &sql).await;
    (cluster, client)
}

/// Waits until the sinces of `docks` and `total` have passed the present.
async fn wait_until_compacted(client: &Client) {
    let timestamp = query_integer(client, "SELECT mz_now()").await;
    let sql = format!("SELECT name FROM tidemark.frontiers WHERE since > {timestamp} ORDER BY name");
    wait_until_rows(client, &sql, &["docks", "total"]).await;
}

/// Run it with `--nocapture` for the latencies.
#[tokio::test]
async fn a_write_is_readable_through_ten_stacked_views() {
    let (_cluster, client) = start_with_schema(&[]).await;
    let (mut input, mut pallets) = ("docks".to_owned(), 1);
    for depth in 1..=10 {
        let name = format!("depth_{depth}");
        let sql = format!("CREATE MATERIALIZED VIEW {name} AS SELECT max(pallets) + 1 AS pallets FROM {input}");
        query_rows(&client, &sql).await;
        let mut latencies = Vec::new();
        for _ in 0..11 {
            let started_at = Instant::now();
            query_rows(&client, INCREMENT_SQL).await;
            pallets += 1;
            assert_eq!(query_integer(&client, &format!("SELECT * FROM {name}")).await, pallets + depth);
            latencies.push(started_at.elapsed());
        }
        latencies.sort();
        println!("depth {depth}: median write-to-read latency {:?}", latencies[5]);
        input = name;
    }
}

#[tokio::test]
async fn a_catalog_lookup_keeps_the_transaction_and_its_snapshot() {
    let (cluster, client) = start_with_schema(&[]).await;
    assert_eq!(query_rows(&client, "BEGIN; SELECT * FROM total").await, ["1"]);
    query_rows(&cluster.connect(1).await, INCREMENT_SQL).await;
    assert_eq!(query_rows(&client, "SELECT typname FROM pg_catalog.pg_type WHERE oid = 23").await, ["int4"]);
    let sql = "SELECT count(*) FROM information_schema.columns WHERE table_name = 'docks'";
    assert_eq!(query_rows(&client, sql).await, ["3"]);
    assert_eq!(query_rows(&client, "SELECT pallets FROM docks; SELECT * FROM total; COMMIT").await, ["1", "1"]);
}

#[tokio::test]
async fn inputs_are_compacted_while_a_cluster_crashes_in_a_loop() {
    let (cluster, client) = start_with_schema(&SHORT_HISTORY).await;
    let (timestamp, started_at) = (query_integer(&client, "SELECT mz_now()").await, Instant::now());
    let mut pallets = 1;
    while query_integer(&client, "SELECT since FROM tidemark.frontiers WHERE name = 'docks'").await < timestamp + 2000 {
        assert!(started_at.elapsed() < TIMEOUT, "the since of docks does not advance");
        ["compute-0", "compute-1"].iter().for_each(|name| cluster.get_node(name).send_signal(libc::SIGKILL));
        query_rows(&client, INCREMENT_SQL).await;
        pallets += 1;
    }
    assert_eq!(query_integer(&client, "SELECT * FROM total").await, pallets);
}

#[tokio::test]
async fn cancels_and_disconnects_at_any_stage_leak_no_hold() {
    let (cluster, operator) = start_with_schema(&SHORT_HISTORY).await;
    let statements = [
        "BEGIN; SELECT * FROM total; SELECT * FROM docks",
        "BEGIN; UPDATE docks SET pallets = 1",
        "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE total; FETCH ALL changes; FETCH ALL changes",
        "SUBSCRIBE (SELECT * FROM docks JOIN total USING (pallets))",
        "SELECT * FROM total AS OF 9000000000000000",
    ];
    for (sql, stage) in statements.iter().flat_map(|sql| (0..12).map(move |stage| (sql, stage))) {
        let (client, connection) = tokio_postgres::connect(&cluster.get_url(1), NoTls).await.unwrap();
        let connection = tokio::spawn(connection);
        tokio::time::timeout(Duration::from_millis(stage / 2), client.batch_execute(sql)).await.ok();
        if stage % 2 == 0 {
            client.cancel_token().cancel_query(NoTls).await.unwrap();
        }
        connection.abort();
    }
    wait_until_rows(&operator, "SELECT count(*) FROM pg_stat_activity", &["1"]).await;
    let timestamp = query_integer(&operator, "SELECT mz_now()").await;
    let sql = format!("SELECT * FROM tidemark.holds WHERE kind = 'subscription' OR timestamp <= {timestamp}");
    wait_until_compacted(&operator).await;
    wait_until_rows(&operator, &sql, &[]).await;
}

#[tokio::test]
async fn every_since_advances_after_each_node_restarts() {
    let (cluster, _) = start_with_schema(&[SHORT_HISTORY[0], SHORT_HISTORY[1], "--replication-factor=2"]).await;
    let client = cluster.connect(1).await;
    for name in ["compute-0", "ingest-0", "frontend-0", "coordinator-0"] {
        cluster.get_node(name).send_signal(libc::SIGKILL);
        wait_until_compacted(&client).await;
    }
}

#[tokio::test]
async fn a_replica_that_was_paused_past_the_history_serves_again() {
    let (cluster, client) = start_with_schema(&[SHORT_HISTORY[0], SHORT_HISTORY[1], "--replication-factor=2"]).await;
    let (paused, other) = (cluster.get_node("compute-0"), cluster.get_node("compute-1"));
    let hydrated_sql = "SELECT count(*) FROM tidemark.placements WHERE name = 'total' AND is_hydrated";
    wait_until_rows(&client, hydrated_sql, &["2"]).await;
    paused.send_signal(libc::SIGSTOP);
    query_rows(&client, INCREMENT_SQL).await;
    wait_until_compacted(&client).await;
    paused.send_signal(libc::SIGCONT);
    other.send_signal(libc::SIGSTOP);
    query_rows(&client, INCREMENT_SQL).await;
    assert_eq!(query_rows(&client, "SELECT * FROM total").await, ["3"]);
    assert_eq!(cluster.get_node("compute-0").pid, paused.pid, "the paused replica crashed");
}

#[tokio::test]
async fn a_new_view_is_complete_at_once_in_every_mode() {
    let (cluster, client) = start_with_schema(&[]).await;
    for (index, level) in ["strict serializable", "serializable", "bounded staleness 1h"].repeat(5).iter().enumerate() {
        let set_sql = format!("SET transaction_isolation = '{level}'");
        query_rows(&client, &format!("{set_sql}; CREATE MATERIALIZED VIEW new_{index} AS {TOTAL_SQL}")).await;
        let (other, sql) = (cluster.connect(1).await, format!("SELECT * FROM new_{index}"));
        query_rows(&other, &set_sql).await;
        let (own_rows, other_rows) = tokio::join!(query_rows(&client, &sql), query_rows(&other, &sql));
        assert_eq!([own_rows, other_rows], [["1"], ["1"]], "{level}");
    }
}

#[tokio::test]
async fn ddl_that_a_crash_interrupts_is_complete_or_absent() {
    let (mut cluster, mut client) = start_with_schema(&[]).await;
    for delay_ms in [0, 1, 2, 4, 8, 16, 64] {
        let before = query_integer(&client, "SELECT mz_now()").await;
        let name = format!("view_{delay_ms}");
        let sql = format!(
            "BEGIN; CREATE MATERIALIZED VIEW {name} AS {TOTAL_SQL}; CREATE INDEX ON {name} (pallets);
             ALTER TABLE docks ADD COLUMN {name} int; COMMIT"
        );
        let result = tokio::time::timeout(Duration::from_millis(delay_ms), client.batch_execute(&sql)).await;
        let is_acknowledged = result.map(Result::unwrap).is_ok();
        cluster.crash_and_restart();
        client = cluster.connect(0).await;
        query_rows(&client, INCREMENT_SQL).await;
        let sql = format!("SELECT 1 FROM information_schema.columns WHERE column_name = '{name}'");
        let view_sql = format!("SELECT * FROM {name}");
        if is_acknowledged || !query_rows(&client, &sql).await.is_empty() {
            assert_eq!(query_rows(&client, &view_sql).await, query_rows(&client, TOTAL_SQL).await);
            assert_eq!(query_error(&client, &format!("{view_sql} AS OF {before}")).await.0, "72000");
        } else {
            assert_eq!(query_error(&client, &view_sql).await.0, "42P01");
        }
    }
}

#[tokio::test]
async fn a_subscriber_that_stops_reading_gets_an_error_and_uses_bounded_memory() {
    const WRITTEN_BYTES: i64 = 256 << 20;
    const NOTE_BYTES: i64 = 1 << 20;
    let budget = "--set=ingest.history-budget-bytes=8000000";
    let (cluster, writer) = start_with_schema(&[SHORT_HISTORY[0], SHORT_HISTORY[1], budget]).await;
    let subscriber = cluster.connect(1).await;
    query_rows(&subscriber, "SET idle_in_transaction_session_timeout = 0").await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE docks; FETCH 1 changes").await;
    let memory_sql = "SELECT memory_bytes FROM tidemark.nodes WHERE name = 'frontend-1'";
    let initial_bytes = query_integer(&writer, memory_sql).await;
    for index in 0..WRITTEN_BYTES / NOTE_BYTES {
        query_rows(&writer, &format!("UPDATE docks SET pallets = {index}, note = repeat('x', {NOTE_BYTES})")).await;
    }
    wait_until_compacted(&writer).await;
    let growth_bytes = query_integer(&writer, memory_sql).await - initial_bytes;
    assert!(growth_bytes < WRITTEN_BYTES / 2, "the frontend grew by {growth_bytes} bytes");
    let error = loop {
        match subscriber.simple_query("FETCH ALL changes WITH (timeout = '60s')").await {
            Ok(messages) => assert!(messages.len() > 2, "the subscription ended without an error"),
            Err(error) => break error,
        }
    };
    assert_eq!(error.code().map(|state| state.code()), Some("72000"), "{error:?}");
}

#[tokio::test]
async fn writes_commit_while_thousands_of_reads_wait_or_run() {
    let (cluster, writer) = start_with_schema(&[]).await;
    let mut readers = tokio::task::JoinSet::new();
    for index in 0..200 {
        let sql = if index % 4 == 0 { "SELECT * FROM total" } else { "SELECT * FROM total AS OF 9000000000000000" };
        let client = cluster.connect(0).await;
        readers.spawn(async move {
            loop {
                futures::future::join_all((0..20).map(|_| query_rows(&client, sql))).await;
            }
        });
    }
    let write_rows = async {
        for pallets in 2..20 {
            query_rows(&writer, INCREMENT_SQL).await;
            assert_eq!(query_integer(&writer, "SELECT * FROM total").await, pallets);
        }
    };
    tokio::time::timeout(TIMEOUT, write_rows).await.expect("reads starve writes");
    assert!(readers.try_join_next().is_none(), "a reader failed");
}

#[tokio::test]
async fn other_views_stay_fresh_while_a_new_view_hydrates() {
    let (_cluster, client) = start_with_schema(&[]).await;
    for index in 0..2 {
        let definition = "SELECT count(*) FROM docks, generate_series(1, id * 1000000000000000)";
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW large_{index} AS {definition}")).await;
    }
    for pallets in 2..30 {
        query_rows(&client, INCREMENT_SQL).await;
        assert_eq!(query_integer(&client, "SELECT * FROM total").await, pallets);
    }
    let sql = "SELECT count(*) FROM tidemark.placements WHERE name LIKE 'large%' AND NOT is_hydrated";
    wait_until_rows(&client, sql, &["2"]).await;
    wait_until_rows(&client, "SELECT is_lagging FROM tidemark.frontiers WHERE name = 'total'", &["f"]).await;
}
