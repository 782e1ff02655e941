//! Expressions that would run for many minutes, wherever a statement can put them.

use tokio_postgres::{Client, NoTls};

use crate::common::{TestCluster, format_rows, query_error, query_integer, query_rows};
use crate::isolation::{check_other_work, run_with_timeout, start_cluster, wait_until_computing, wait_until_idle};

/// Returns a test of `text`, which must be a million letters `a`, that takes 10^11 steps.
fn build_endless_like(text: &str) -> String {
    format!("{text} LIKE '%' || repeat('a', 500000) || 'b'")
}

/// Runs `sql`, which computes on `node_name`, beside other work, and ends it by a cancel request and then by a timeout.
async fn check_statement(cluster: &TestCluster, other_client: &Client, node_name: &str, sql: &str) {
    let (client, node) = (cluster.connect(0).await, cluster.get_node(node_name));
    // The first request of a session does not run on its session thread.
    query_rows(&client, "SET statement_timeout = 0").await;
    let cancel_after_other_work = async {
        check_other_work(other_client, sql).await;
        wait_until_computing(&node, sql).await;
        check_other_work(other_client, sql).await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let statement = futures::future::join(query_error(&client, sql), cancel_after_other_work);
    let ((state, message), ()) = run_with_timeout(sql, statement).await;
    assert!(state == "57014" && message.contains("user request"), "{sql}: {state} {message}");
    wait_until_idle(&node, sql).await;

    query_rows(&client, "SET statement_timeout = 100").await;
    let (state, message) = run_with_timeout(sql, query_error(&client, sql)).await;
    assert!(state == "57014" && message.contains("statement timeout"), "{sql}: {state} {message}");
    wait_until_idle(&node, sql).await;
}

#[tokio::test]
async fn an_expensive_filter_leaves_the_network_thread_of_its_worker() {
    let (cluster, client) = start_cluster(&[]).await;
    query_rows(&client, "CREATE TABLE sizes (id int PRIMARY KEY, size int)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW size_copies AS SELECT * FROM sizes").await;
    query_rows(&client, "INSERT INTO sizes SELECT id, 1000000 FROM generate_series(1, 5000) id").await;
    let like = build_endless_like("repeat('a', size)");
    for (node_name, sql) in [
        ("ingest-0", format!("SELECT id FROM sizes WHERE id < 3 AND {like}")),
        ("ingest-0", "SELECT id FROM sizes WHERE md5(repeat(id::text, 10 * size)) = ''".to_owned()),
        ("compute-0", format!("SELECT id FROM size_copies WHERE {like}")),
        ("ingest-0", format!("SUBSCRIBE (SELECT id FROM sizes WHERE {like})")),
    ] {
        check_statement(&cluster, &client, node_name, &sql).await;
    }
}

#[tokio::test]
async fn an_expensive_expression_leaves_its_session_thread() {
    let (cluster, client) = start_cluster(&[]).await;
    let (constant, of_size) = (build_endless_like("repeat('a', 1000000)"), build_endless_like("repeat('a', size)"));
    let check = "CHECK (repeat('a', size) LIKE '%' || repeat('a', size / 2) || 'b')";
    query_rows(&client, &format!("CREATE TABLE checked (size int {check}); CREATE TABLE sizes (size int)")).await;
    let numbers = "(SELECT array_agg(n) AS numbers FROM generate_series(1, 300000) n) list";
    let bits = "(SELECT translate(string_agg(md5(n::text), ''), '23456789abcdef', '01010101010101') AS bits \
        FROM generate_series(1, 100000) n) text";
    for sql in [
        format!("SELECT {constant}"),
        format!("SELECT {of_size} FROM generate_series(1000000, 1000001) size"),
        format!("SELECT value FROM counter WHERE id = ({constant})::int"),
        format!("DEALLOCATE ALL; PREPARE test (bool) AS SELECT $1; EXECUTE test ({constant})"),
        "INSERT INTO checked VALUES (1000000)".to_owned(),
        format!("INSERT INTO sizes VALUES (1000000) RETURNING {of_size}"),
        "SUBSCRIBE (SELECT count(*) FROM counter, generate_series(value, 1000000000000))".to_owned(),
        format!("SELECT numbers @> numbers FROM {numbers}"),
        format!("SELECT to_jsonb(numbers) @> to_jsonb(numbers) FROM {numbers}"),
        format!("SELECT bits ~ '1([01]{{250}}){{60}}2' FROM {bits}"),
    ] {
        check_statement(&cluster, &client, "frontend-0", &sql).await;
    }
    assert_eq!(query_integer(&client, "SELECT count(*) FROM sizes").await, 0);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_filter_frees_its_values_after_each_row() {
    let (cluster, client) = start_cluster(&[]).await;
    let sql = "SELECT count(*) FROM generate_series(100, 249) n WHERE length(repeat(n::text, 3000000)) < n";
    assert_eq!(query_integer(&client, sql).await, 0);
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.get_node("frontend-0").pid)).unwrap();
    let peak_text = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")).unwrap();
    // The values of all rows have 1,350 MB.
    assert!(peak_text.parse::<usize>().unwrap() < 500_000, "the frontend's peak is {peak_text} kB");
}

#[tokio::test]
async fn a_fetch_that_times_out_during_a_step_loses_no_row() {
    let (_cluster, client) = start_cluster(&[]).await;
    let query = "SELECT count(*) FROM counter, generate_series(value + 1, 20000000)";
    query_rows(&client, &format!("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE ({query}); SAVEPOINT opened")).await;
    let mut timeout_count = 0;
    let fetch_with_retries = async {
        loop {
            match client.simple_query("SET LOCAL statement_timeout = 10; FETCH 1 changes").await {
                Ok(messages) => return format_rows(&messages),
                Err(error) => assert_eq!(error.code().map(|state| state.code()), Some("57014"), "{error:?}"),
            }
            timeout_count += 1;
            query_rows(&client, "ROLLBACK TO opened").await;
        }
    };
    let rows = run_with_timeout(query, fetch_with_retries).await;
    assert!(rows[0].ends_with("|1|20000000") && timeout_count > 0, "{rows:?} after {timeout_count} timeouts");
}
