//! A statement whose intermediate values, plan or answers do not fit a node gives 53200, and the node stays within its cap.

use futures::future::join_all;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until};
use crate::resource_limits::{assert_peak_within_cap, build_flags, insert_documents, restart_node, try_statement};

const LIMIT_MIB: u64 = 128;
/// Each needs more than the cap for a `size` of 1,000,000.
const EXPRESSIONS: [&str; 5] = [
    "length(least(repeat('0', 60 * size), repeat('1', 60 * size), repeat('2', 60 * size)))",
    "length(('{' || repeat('\"a\":0,', 3 * size) || '\"b\":0}')::jsonb::text)",
    "length(replace(repeat('a', size), 'a', repeat('b', 60)))",
    "length(lpad('a', 60 * size, 'b'))",
    "length(to_char(timestamp '2020-01-01', repeat('MI', 10 * size)))",
];

fn start_limited_cluster(roles: &[&str], extra_flags: &[&str]) -> TestCluster {
    let flags = Vec::from_iter(roles.iter().map(|role| format!("--set={role}.memory-limit-bytes={}", LIMIT_MIB << 20)));
    TestCluster::start(&build_flags(&Vec::from_iter(
        flags.iter().map(String::as_str).chain(extra_flags.iter().copied()),
    )))
}

#[tokio::test]
async fn large_values_of_scans_constants_and_views_are_refused() {
    let cluster = start_limited_cluster(&["ingest", "compute", "frontend"], &["--ingest-workers=1"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE jobs (size int); INSERT INTO jobs VALUES (1000000)").await;
    for expression in EXPRESSIONS {
        assert!(!try_statement(&client, &format!("SELECT count(*) FROM jobs WHERE {expression} > 0")).await);
        assert!(!try_statement(&client, &format!("SELECT {}", expression.replace("size", "1000000"))).await);
    }
    // The ingest worker evaluates the first view, and the compute worker the second.
    for (name, input) in [("streamed", "jobs"), ("computed", "(SELECT max(size) AS size FROM jobs) largest")] {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW {name} AS SELECT {} FROM {input}", EXPRESSIONS[0]))
            .await;
        assert!(!try_statement(&client, &format!("SELECT * FROM {name}")).await);
    }
    // The shortage is no row of the views, and values that fit are still computed.
    query_rows(&client, "UPDATE jobs SET size = 100000").await;
    let sql = "SELECT * FROM streamed UNION ALL SELECT * FROM computed";
    wait_until(async || try_statement(&client, sql).await.then_some(()).ok_or("the views have stopped".into())).await;
    assert_eq!(query_rows(&client, sql).await, ["6000000", "6000000"]);
    let sql = "SELECT jsonb_array_length(('[' || repeat('0,', 20 * size) || '0]')::jsonb) FROM jobs";
    assert_eq!(query_integer(&client, sql).await, 2_000_001);
    let sql = "SELECT count(*) FROM jobs WHERE length(repeat('x', 200 * size)) > 0";
    join_all((0..20).map(async |_| try_statement(&cluster.connect(0).await, sql).await)).await;
    for name in ["ingest-0", "compute-0", "frontend-0"] {
        assert_peak_within_cap(&cluster, name, LIMIT_MIB);
    }
}

#[tokio::test]
async fn a_statement_that_is_too_large_to_parse_or_to_plan_is_refused() {
    let cluster = start_limited_cluster(&["frontend"], &["--ingest-workers=1"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE jobs (size int); INSERT INTO jobs VALUES (7)").await;
    let build_query = |row_count: usize| {
        let rows = Vec::from_iter((0..row_count).map(|size| format!("({size})"))).join(",");
        format!("SELECT count(*) FROM jobs JOIN (VALUES {rows}) sizes (size) USING (size)")
    };
    assert!(!try_statement(&client, &build_query(450_000)).await);
    let sql = build_query(60_000);
    join_all((0..8).map(async |_| try_statement(&cluster.connect(0).await, &sql).await)).await;
    assert_eq!(query_integer(&client, &build_query(10_000)).await, 1);
    assert_peak_within_cap(&cluster, "frontend-0", LIMIT_MIB);
}

#[tokio::test]
async fn an_answer_that_the_frontend_cannot_keep_is_not_sent() {
    let cluster = start_limited_cluster(&["frontend"], &["--ingest-workers=1"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1")
        .await;
    insert_documents(&client, "documents", 1800).await;
    assert!(
        !try_statement(&client, "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY body) r FROM documents) ranks").await
    );
    assert_peak_within_cap(&cluster, "frontend-0", LIMIT_MIB);
}

#[tokio::test]
async fn a_small_worker_compiles_the_patterns_of_a_scan_once() {
    let cluster = crate::resource_limits::start_with_ingest_limit(256, &[]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE users AS SELECT 'user' || id AS name FROM generate_series(1, 100000) id").await;
    // With a compilation for each row, the scan takes many minutes.
    query_rows(&client, "SET statement_timeout = '120s'").await;
    let sql =
        r"SELECT count(*) FILTER (WHERE name ~ '^\w{1,255}$'), count(*) FILTER (WHERE name ~ '^[0-9]+') FROM users";
    assert_eq!(query_rows(&client, sql).await, ["100000|0"]);
}

#[tokio::test]
async fn the_state_of_a_distinct_aggregate_needs_no_memory_of_the_frontend() {
    let limit_flag = format!("--set=frontend.memory-limit-bytes={}", LIMIT_MIB << 20);
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1", &limit_flag]));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1")
        .await;
    insert_documents(&client, "documents", 600).await;
    assert_eq!(query_integer(&client, "SELECT count(DISTINCT body) FROM documents").await, 600);
    assert_eq!(
        query_integer(&client, "SELECT length(mode() WITHIN GROUP (ORDER BY body)) FROM documents").await,
        100_000
    );
    let sql = "SELECT length(mode() WITHIN GROUP (ORDER BY body)) FROM documents GROUP BY id < 0";
    assert_eq!(query_integer(&client, sql).await, 100_000);
    // The candidates of this top-k take 64 MB, and its answer 1 MB.
    let sql = "SELECT length(repeated) FROM (SELECT repeat(body, 10) AS repeated FROM documents ORDER BY id % 2, id LIMIT 1) top";
    assert_eq!(query_integer(&client, sql).await, 1_000_000);
    for first_id in (601..2000).step_by(100) {
        let ids = format!("generate_series({first_id}, {first_id} + 99) id");
        query_rows(&client, &format!("INSERT INTO documents SELECT id, repeat(md5(id::text), 3125) FROM {ids}")).await;
    }
    assert!(!try_statement(&client, "SELECT body, count(DISTINCT id % 7) FROM documents GROUP BY 1").await);
    assert_peak_within_cap(&cluster, "frontend-0", LIMIT_MIB);
}

#[tokio::test]
async fn a_grouped_state_that_does_not_fit_the_worker_is_refused() {
    let cluster = start_limited_cluster(&["ingest"], &["--ingest-workers=1"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1")
        .await;
    query_rows(&client, "INSERT INTO documents SELECT id, md5(id::text) FROM generate_series(1, 2000) id").await;
    for sql in [
        "SELECT length(mode() WITHIN GROUP (ORDER BY repeat(body, 3125))) FROM documents GROUP BY id < 0",
        "SELECT repeat(body, 3125), count(DISTINCT id) FROM documents GROUP BY 1",
    ] {
        assert!(!try_statement(&client, sql).await);
    }
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
}

#[tokio::test]
async fn large_definitions_that_do_not_fit_a_node_are_refused() {
    let define_view = |index: usize| format!("CREATE VIEW label_{index} AS SELECT '{}'", "x".repeat(1_000_000));
    for role in ["coordinator", "ingest"] {
        let cluster = start_limited_cluster(&[role], &["--ingest-workers=1"]);
        let (client, name) = (cluster.connect(0).await, format!("{role}-0"));
        query_rows(&client, "CREATE TABLE jobs (size int)").await;
        let mut view_count = 0;
        while try_statement(&client, &define_view(view_count)).await {
            assert_peak_within_cap(&cluster, &name, LIMIT_MIB);
            view_count += 1;
        }
        assert!(view_count > 0);
        let sql = format!("INSERT INTO jobs VALUES (1); {}", define_view(view_count));
        let (state, message) = query_error(&client, &sql).await;
        assert!(state == "53200" && message.contains(&name), "{state}: {message}");
        query_rows(&client, "CREATE VIEW sizes AS SELECT size FROM jobs").await;
        restart_node(&cluster, &name).await;
        assert_eq!(query_integer(&client, "SELECT count(*) FROM sizes").await, 0);
        assert_peak_within_cap(&cluster, &name, LIMIT_MIB);
    }
}

#[tokio::test]
async fn concurrent_transactions_whose_definitions_do_not_fit_together_name_the_limit() {
    let cluster = start_limited_cluster(&["coordinator"], &["--ingest-workers=1"]);
    query_rows(&cluster.connect(0).await, "CREATE TABLE jobs (size int)").await;
    let mut clients = Vec::new();
    for index in 0..6 {
        let client = cluster.connect(0).await;
        let definition = format!("CREATE VIEW label_{index} AS SELECT '{}'", "x".repeat(900_000));
        query_rows(&client, &format!("BEGIN; INSERT INTO jobs VALUES (1); {definition}")).await;
        clients.push(client);
    }
    let outcomes = join_all(clients.iter().map(|client| try_statement(client, "COMMIT"))).await;
    let commit_count = outcomes.iter().filter(|is_committed| **is_committed).count();
    assert!((1..clients.len()).contains(&commit_count), "{outcomes:?}");
    assert_eq!(query_integer(&clients[0], "SELECT count(*) FROM jobs").await, commit_count as i64);
}
