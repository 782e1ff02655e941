//! No work takes a node beyond 1.25 times its `--memory-limit-bytes`.

use futures::future::join_all;
use tokio_postgres::Client;

use crate::common::{TestCluster, query_integer, query_rows, wait_until, wait_until_rows};
use crate::resource_limits::{assert_peak_within_cap, build_flags, restart_node, try_statement};

const LIMIT_MIB: u64 = 256;

fn start_cluster(limited_roles: &[&str]) -> TestCluster {
    let flags = limited_roles.iter().map(|role| format!("--set={role}.memory-limit-bytes={}", LIMIT_MIB << 20));
    let flags: Vec<String> = flags.chain(["--ingest-workers=1".into()]).collect();
    TestCluster::start(&build_flags(&Vec::from_iter(flags.iter().map(String::as_str))))
}

async fn create_pages(client: &Client) {
    query_rows(client, "CREATE TABLE pages (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 6").await;
}

/// Inserts 2 MB in 2,000 rows, and returns whether they were admitted.
async fn insert_pages(client: &Client, batch_index: usize) -> bool {
    let ids = format!("generate_series({0}, {0} + 1999) id", 1_000_000 + batch_index * 2_000);
    try_statement(client, &format!("INSERT INTO pages SELECT id, repeat(id::text, 143) FROM {ids}")).await
}

/// Deletes a tenth of the rows for each of `remainders`. A full worker must accept that without a retry.
async fn delete_pages(client: &Client, remainders: std::ops::Range<usize>) {
    for remainder in remainders {
        query_rows(client, &format!("DELETE FROM pages WHERE id % 10 = {remainder}")).await;
    }
}

async fn wait_for_metric(cluster: &TestCluster, name: &str, series: &str, is_expected: fn(f64) -> bool) {
    wait_until(async || {
        let value = cluster.get_node(name).fetch_metric(series).await;
        is_expected(value).then_some(()).ok_or(format!("{series} is {value}"))
    })
    .await;
}

#[tokio::test]
async fn an_ingest_worker_that_concurrent_loads_have_filled_restarts_and_deletes() {
    let cluster = start_cluster(&["ingest"]);
    let client = cluster.connect(0).await;
    create_pages(&client).await;
    let load_until_refused = async |writer_index: usize| {
        let (client, mut batch_count) = (cluster.connect(0).await, 0);
        while batch_count < 50 && insert_pages(&client, 50 * writer_index + batch_count).await {
            batch_count += 1;
        }
        2_000 * batch_count as i64
    };
    let row_count: i64 = join_all((0..4).map(load_until_refused)).await.into_iter().sum();
    assert!(row_count > 80_000, "only {row_count} rows of 1 kB were admitted");
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
    restart_node(&cluster, "ingest-0").await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM pages").await, row_count);
    assert!(!try_statement(&client, "UPDATE pages SET body = body || 'x'").await);
    delete_pages(&client, 0..5).await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM pages").await, row_count / 2);
    wait_until(async || insert_pages(&client, 200).await.then_some(()).ok_or("the worker is full".into())).await;
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
}

#[tokio::test]
async fn an_index_that_does_not_fit_is_built_once_it_does() {
    let cluster = start_cluster(&["ingest"]);
    let client = cluster.connect(0).await;
    create_pages(&client).await;
    for batch_index in 0..40 {
        assert!(insert_pages(&client, batch_index).await);
    }
    let indexes = ["body", "body, id", "id, body"].map(|columns| format!("CREATE INDEX ON pages ({columns})"));
    query_rows(&client, &indexes.join(";")).await;
    wait_for_metric(&cluster, "ingest-0", "tidemark_suspended_index_builds", |count| count > 0.0).await;
    let lookup = "SELECT id FROM pages WHERE body = repeat('1000020', 143)";
    assert_eq!(query_integer(&client, lookup).await, 1_000_020);
    assert!(insert_pages(&client, 40).await);
    delete_pages(&client, 1..10).await;
    wait_for_metric(&cluster, "ingest-0", "tidemark_suspended_index_builds", |count| count == 0.0).await;
    assert_eq!(query_integer(&client, lookup).await, 1_000_020);
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
}

#[tokio::test]
async fn concurrent_scans_and_leaked_transactions_fail_before_their_nodes_do() {
    let cluster = start_cluster(&["ingest", "frontend"]);
    let client = cluster.connect(0).await;
    create_pages(&client).await;
    for batch_index in 0..15 {
        assert!(insert_pages(&client, batch_index).await);
    }
    let mut sessions = Vec::new();
    for _ in 0..8 {
        sessions.push(cluster.connect(0).await);
        let sql = "SET idle_in_transaction_session_timeout = 0; BEGIN; SELECT count(*) FROM pages";
        query_rows(sessions.last().unwrap(), sql).await;
        for remainder in 0..10 {
            let sql = format!("UPDATE pages SET body = body || 'x' WHERE id % 10 = {remainder}");
            wait_until(async || try_statement(&client, &sql).await.then_some(()).ok_or("no memory".into())).await;
        }
    }
    let sort_pages =
        async |_| try_statement(&cluster.connect(0).await, "SELECT * FROM pages ORDER BY body OFFSET 29999").await;
    join_all((0..16).map(sort_pages)).await;
    assert_eq!(query_integer(&client, "SELECT sum(length(body)) FROM pages").await, 30_000 * 1_009);
    assert_peak_within_cap(&cluster, "ingest-0", LIMIT_MIB);
    assert_peak_within_cap(&cluster, "frontend-0", LIMIT_MIB);
}

#[tokio::test]
async fn views_that_grow_gradually_or_at_once_stop_while_a_small_one_serves() {
    let cluster = start_cluster(&["compute"]);
    let client = cluster.connect(0).await;
    create_pages(&client).await;
    let views = [
        ("total", "SELECT count(*) FROM pages"),
        ("pairs", "SELECT a.id, b.body FROM pages a, pages b"),
        ("copies", "SELECT id, repeat(body, 4) FROM pages"),
    ];
    for (name, query) in views {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW {name} AS {query}")).await;
        query_rows(&client, &format!("TABLE {name}")).await;
    }
    for batch_index in 0..35 {
        assert!(insert_pages(&client, batch_index).await);
        wait_until_rows(&client, "TABLE total", &[&(2_000 * (batch_index + 1)).to_string()]).await;
    }
    for name in ["pairs", "copies"] {
        let sql = format!("SELECT count(*) FROM {name}");
        wait_until(async || (!try_statement(&client, &sql).await).then_some(()).ok_or(format!("{name} serves"))).await;
    }
    assert_peak_within_cap(&cluster, "compute-0", LIMIT_MIB);
}
