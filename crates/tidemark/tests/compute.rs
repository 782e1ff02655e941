//! Views on compute workers: maintenance, temporal filters, rebuilds and isolation.

use std::time::Duration;

use crate::common::{TestCluster, query_error, query_rows, wait_until_rows};
use tokio_postgres::Client;

const SINGLE_NODE_FLAGS: [&str; 4] =
    ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--workers-per-cluster=1"];

const SCHEMA: &str = "
    CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int) PARTITION BY HASH (id) PARTITIONS 2;
    CREATE TABLE docks (dock int PRIMARY KEY, region text);
    INSERT INTO docks VALUES (0, 'north'), (1, 'north'), (2, 'south')";

/// Each view with its definition. Later views read earlier ones.
const VIEWS: [(&str, &str); 6] = [
    ("loads", "SELECT dock, count(*) AS scans, sum(weight) AS total, max(weight) AS top FROM scans GROUP BY dock"),
    ("regions", "SELECT region, sum(total) AS total FROM loads LEFT JOIN docks USING (dock) GROUP BY region"),
    ("heaviest", "SELECT DISTINCT ON (dock) dock, id FROM scans ORDER BY dock, weight DESC, id"),
    ("gaps", "SELECT id, weight - lag(weight) OVER (PARTITION BY dock ORDER BY id) AS gap FROM scans"),
    ("unknown_docks", "SELECT dock FROM loads WHERE dock NOT IN (SELECT dock FROM docks)"),
    ("ranking", "SELECT region, n, rank() OVER (ORDER BY total) FROM regions, generate_series(1, 2) AS n"),
];

fn start_cluster(flags: &[&str]) -> TestCluster {
    TestCluster::start(&[&SINGLE_NODE_FLAGS, flags].concat())
}

async fn execute_statements(client: &Client, statements: &str) {
    for statement in statements.split(';') {
        query_rows(client, statement).await;
    }
}

async fn get_timestamp(client: &Client) -> u64 {
    query_rows(client, "SELECT mz_now()").await[0].parse().unwrap()
}

async fn query_sorted_rows(client: &Client, sql: &str) -> Vec<String> {
    let mut rows = query_rows(client, sql).await;
    rows.sort();
    rows
}

async fn create_views(client: &Client, options: &str) {
    execute_statements(client, SCHEMA).await;
    for (index, (name, query)) in VIEWS.iter().enumerate() {
        let cluster = index % 2;
        query_rows(
            client,
            &format!("CREATE MATERIALIZED VIEW {name} IN CLUSTER cluster_{cluster} {options} AS {query}"),
        )
        .await;
    }
}

async fn change_scans(client: &Client, round: u32) {
    let statements = format!(
        "INSERT INTO scans SELECT i, (i + {round}) % 5, i * 37 % 101 FROM generate_series({round} * 10, {round} * 10 + 19) AS i
         ON CONFLICT (id) DO UPDATE SET dock = excluded.dock;
         DELETE FROM scans WHERE id % 7 = {round} % 7"
    );
    execute_statements(client, &statements).await;
}

async fn check_views(client: &Client) {
    query_rows(client, "BEGIN READ ONLY").await;
    for (name, query) in VIEWS {
        let expected = query_sorted_rows(client, query).await;
        assert!(!expected.is_empty(), "{name} is empty");
        assert_eq!(query_sorted_rows(client, &format!("SELECT * FROM {name}")).await, expected, "{name}");
    }
    query_rows(client, "COMMIT").await;
}

#[tokio::test]
async fn stacked_views_are_rebuilt_after_each_worker_is_killed() {
    let cluster = start_cluster(&["--restart-delay=100ms"]);
    let client = cluster.connect(0).await;
    create_views(&client, "").await;
    for (round, victims) in [&[][..], &["compute-0"], &["compute-1"], &["compute-0", "compute-1"]].iter().enumerate() {
        victims.iter().for_each(|name| cluster.get_node(name).send_signal(libc::SIGKILL));
        change_scans(&client, round as u32).await;
        check_views(&client).await;
    }
}

/// The inputs are above the size from which a snapshot uses shards and a writer thread.
#[tokio::test]
async fn a_view_from_a_large_snapshot_is_maintained() {
    const DEFINITION: &str = "SELECT label, region, count(*) OVER (PARTITION BY weight) FROM labels
        LEFT JOIN docks USING (dock)";
    let cluster = start_cluster(&["--set=compute.snapshot-threads=2"]);
    let client = cluster.connect(0).await;
    execute_statements(&client, SCHEMA).await;
    query_rows(&client, "INSERT INTO scans SELECT i, i % 5, i % 1000 FROM generate_series(1, 60000) AS i").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW labels AS SELECT repeat('x', 50) || id AS label, * FROM scans").await;
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW large AS {DEFINITION}")).await;
    for round in 0..2 {
        let expected = query_sorted_rows(&client, DEFINITION).await;
        assert!(query_sorted_rows(&client, "SELECT * FROM large").await == expected, "round {round}");
        change_scans(&client, round).await;
    }
}

#[tokio::test]
async fn a_rebuild_restores_the_same_retained_history() {
    let cluster = start_cluster(&["--restart-delay=100ms", "--set=compute.rebuild-lookback=0s"]);
    let client = cluster.connect(0).await;
    create_views(&client, "WITH (RETAIN HISTORY FOR '1h')").await;
    let mut reads = Vec::new();
    for round in 0..4 {
        change_scans(&client, round).await;
        let timestamp = get_timestamp(&client).await;
        for (name, _) in VIEWS {
            let sql = format!("SELECT * FROM {name} AS OF {timestamp}");
            reads.push((query_sorted_rows(&client, &sql).await, sql));
        }
    }
    for name in ["compute-0", "compute-1"] {
        cluster.get_node(name).send_signal(libc::SIGKILL);
    }
    change_scans(&client, 4).await;
    for (expected, sql) in reads {
        assert_eq!(query_sorted_rows(&client, &sql).await, expected, "{sql}");
    }
    check_views(&client).await;
}

#[tokio::test]
async fn a_temporal_filter_changes_at_its_exact_timestamps() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let statements = "
        CREATE TABLE events (id int PRIMARY KEY, at timestamptz);
        CREATE MATERIALIZED VIEW recent WITH (RETAIN HISTORY FOR '1h') AS
            SELECT count(*) FROM events WHERE mz_now() >= at AND mz_now() < at + INTERVAL '200 milliseconds'";
    execute_statements(&client, statements).await;
    // The insertion must commit before the interval starts, however slow the machine is.
    let mut margin_ms = 250;
    let start = loop {
        let start = get_timestamp(&client).await + margin_ms;
        let value = format!("TIMESTAMPTZ '1970-01-01 00:00Z' + {start} * INTERVAL '1 millisecond'");
        query_rows(
            &client,
            &format!("INSERT INTO events VALUES (1, {value}) ON CONFLICT (id) DO UPDATE SET at = excluded.at"),
        )
        .await;
        if get_timestamp(&client).await < start {
            break start;
        }
        margin_ms *= 2;
    };
    for (timestamp, expected) in [(start - 1, "0"), (start, "1"), (start + 199, "1"), (start + 200, "0")] {
        assert_eq!(query_rows(&client, &format!("SELECT * FROM recent AS OF {timestamp}")).await, [expected]);
    }
}

#[tokio::test]
async fn a_view_without_inputs_follows_the_clock() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let now = get_timestamp(&client).await;
    let expiries = format!("VALUES ({now} + 500), ({now} + 86400000)");
    let statements = format!(
        "CREATE MATERIALIZED VIEW live AS SELECT * FROM ({expiries}) AS v (expiry) WHERE mz_now() < expiry;
         CREATE MATERIALIZED VIEW live_count AS SELECT count(*) FROM live"
    );
    execute_statements(&client, &statements).await;
    wait_until_rows(&client, "SELECT * FROM live_count", &["1"]).await;
    assert_eq!(query_rows(&client, "SELECT * FROM live").await, [(now + 86_400_000).to_string()]);
    assert_eq!(
        query_rows(&client, "SELECT count(*) FROM tidemark.frontiers WHERE name LIKE '%live%' AND NOT is_lagging")
            .await,
        ["2"]
    );
}

#[tokio::test]
async fn an_evaluation_error_lasts_until_its_row_is_deleted() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let statements = "
        CREATE TABLE divisors (value int PRIMARY KEY);
        CREATE MATERIALIZED VIEW quotients AS SELECT 12 / value AS quotient FROM divisors;
        CREATE MATERIALIZED VIEW total AS SELECT sum(quotient) FROM quotients;
        INSERT INTO divisors VALUES (0), (3), (4)";
    execute_statements(&client, statements).await;
    assert_eq!(query_error(&client, "SELECT * FROM total").await.0, "22012");
    query_rows(&client, "DELETE FROM divisors WHERE value = 0").await;
    assert_eq!(query_rows(&client, "SELECT * FROM total").await, ["7"]);
}

#[tokio::test]
async fn an_endless_step_blocks_neither_other_views_nor_its_own_drop() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let statements = "
        CREATE TABLE lengths (length bigint PRIMARY KEY);
        CREATE MATERIALIZED VIEW endless AS SELECT count(*) FROM lengths, generate_series(1, length);
        CREATE MATERIALIZED VIEW cheap AS SELECT count(*) FROM lengths;
        INSERT INTO lengths VALUES (1000000000000000)";
    execute_statements(&client, statements).await;
    for count in 2..20 {
        query_rows(&client, &format!("INSERT INTO lengths VALUES ({count})")).await;
        assert_eq!(query_rows(&client, "SELECT * FROM cheap").await, [count.to_string()]);
    }
    execute_statements(&client, "DROP MATERIALIZED VIEW endless").await;
    let stat_path = format!("/proc/{}/task", cluster.get_node("compute-0").pid);
    // The thread of the step ends after it has been idle for a while, or sleeps until then.
    let is_running = |task: std::fs::DirEntry| {
        std::fs::read_to_string(task.path().join("stat"))
            .is_ok_and(|stat| stat.contains("(view") && stat.contains(") R "))
    };
    let wait_until_idle = async {
        while std::fs::read_dir(&stat_path).into_iter().flatten().flatten().any(is_running) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(crate::common::TIMEOUT, wait_until_idle)
        .await
        .expect("the step of the dropped view still runs");
}

#[tokio::test]
async fn a_view_over_the_memory_limit_refuses_reads_and_recovers() {
    let flags = ["--clusters=1", "--set=compute.view-memory-limit-bytes=100000", "--set=compute.rebuild-lookback=0s"];
    let cluster = start_cluster(&flags);
    let client = cluster.connect(0).await;
    let statements = "
        CREATE TABLE items (id int PRIMARY KEY, value int);
        CREATE MATERIALIZED VIEW value_count AS SELECT count(DISTINCT value) FROM items;
        CREATE MATERIALIZED VIEW doubled AS SELECT 2 * count FROM value_count;
        INSERT INTO items SELECT i, i FROM generate_series(1, 20000) AS i";
    execute_statements(&client, statements).await;
    for sql in ["SELECT * FROM value_count", "SELECT * FROM doubled"] {
        let (state, message) = query_error(&client, sql).await;
        assert!(
            state == "53200" && message.contains("value_count") && message.contains("100000"),
            "{state}: {message}"
        );
    }
    query_rows(&client, "DELETE FROM items WHERE id > 3").await;
    let wait_until_rebuilt = async {
        while client.simple_query("SELECT * FROM doubled").await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(crate::common::TIMEOUT, wait_until_rebuilt).await.expect("the views are not rebuilt");
    assert_eq!(query_rows(&client, "SELECT * FROM doubled").await, ["6"]);
}
