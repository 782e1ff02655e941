//! The memory accounts against the resident memory of real processes.

use tokio_postgres::Client;

use crate::common::{TestCluster, query_integer, query_rows, wait_until, wait_until_rows};
use crate::resource_limits::{build_flags, read_process_status};

const ROW_COUNT: usize = 1_000_000;
const STATEMENT_ROW_COUNT: usize = 20_000;

/// Starts a cluster whose table and view each have about 230 MB of rows. Returns it with its workers.
async fn start_loaded_cluster() -> (TestCluster, Client, Vec<String>) {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=1", "--set=coordinator.default-history=1s"]));
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks SELECT generate_series(0, 99);
        CREATE TABLE parcels (id int PRIMARY KEY, dock int, label text);
        CREATE MATERIALIZED VIEW docked AS SELECT parcels.* FROM parcels JOIN docks ON dock = docks.id";
    query_rows(&client, schema).await;
    for first_id in (0..ROW_COUNT).step_by(STATEMENT_ROW_COUNT) {
        let ids = format!("generate_series({first_id}, {})", first_id + STATEMENT_ROW_COUNT - 1);
        query_rows(&client, &format!("INSERT INTO parcels SELECT id, id % 100, repeat('x', 200) FROM {ids} id")).await;
    }
    assert_eq!(query_integer(&client, "SELECT count(*) FROM docked").await, ROW_COUNT as i64);
    let workers = query_rows(&client, "SELECT name FROM tidemark.nodes WHERE role IN ('ingest', 'compute')").await;
    assert_eq!(workers.len(), 2);
    (cluster, client, workers)
}

fn read_heap_bytes(cluster: &TestCluster, node: &str) -> i64 {
    read_process_status(cluster.get_node(node).pid, "RssAnon:") as i64 * 1024
}

#[tokio::test]
async fn the_accounts_explain_the_memory_of_workers_and_name_its_owners() {
    let (cluster, client, workers) = start_loaded_cluster().await;
    for worker in &workers {
        let total_sql = format!("SELECT coalesce(sum(bytes), 0)::int8 FROM tidemark.memory WHERE node = '{worker}'");
        wait_until(async || {
            let percent = 100 * query_integer(&client, &total_sql).await / read_heap_bytes(&cluster, worker);
            (85..=105).contains(&percent).then_some(()).ok_or(format!("the accounts explain {percent} % of {worker}"))
        })
        .await;
        let metric = cluster.get_node(worker).fetch_metric("tidemark_memory_bytes{kind=\"collection\"}").await;
        assert!((208e6..312e6).contains(&metric), "208 MB of rows take {metric} bytes");
    }
    let owners = "SELECT name, kind FROM tidemark.memory WHERE bytes > 2e8 ORDER BY 1, 2";
    wait_until_rows(&client, owners, &["docked|collection", "docked|view_state", "parcels|collection"]).await;
}

#[tokio::test]
async fn workers_return_the_memory_of_deleted_rows() {
    let (cluster, client, workers) = start_loaded_cluster().await;
    for remainder in 0..10 {
        query_rows(&client, &format!("DELETE FROM parcels WHERE id % 10 = {remainder} AND id % 1000 <> 0")).await;
    }
    assert_eq!(query_integer(&client, "SELECT count(*) FROM docked").await, 1000);
    for worker in &workers {
        let mappings = std::fs::read_to_string(format!("/proc/{}/smaps", cluster.get_node(worker).pid)).unwrap();
        let allows_huge_pages = mappings.lines().any(|line| line.starts_with("THPeligible:") && !line.ends_with('0'));
        assert!(!allows_huge_pages, "khugepaged would make the memory that {worker} returns resident again");
        wait_until(async || {
            let heap_mib = read_heap_bytes(&cluster, worker) >> 20;
            // The logs may cache 32 MiB.
            (heap_mib < 100).then_some(()).ok_or(format!("{worker} keeps {heap_mib} MiB for 1,000 rows"))
        })
        .await;
    }
}
