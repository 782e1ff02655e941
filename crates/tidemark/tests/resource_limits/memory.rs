//! Caches, and memory that grows with a log or with the number of views, reads or subscribers.

mod replays;
mod sessions;
mod views;

use crate::common::{TestCluster, query_rows, wait_until};
use crate::resource_limits::read_process_status;

fn read_heap_mib(pid: i32) -> u64 {
    read_process_status(pid, "RssAnon:") >> 10
}

/// Checks the most resident memory that the current process of the node `name` has had.
#[track_caller]
fn assert_peak_below(cluster: &TestCluster, name: &str, limit_mib: u64) {
    let peak_mib = read_process_status(cluster.get_node(name).pid, "VmHWM:") >> 10;
    println!("{name} took {peak_mib} MiB of {limit_mib} MiB");
    assert!(peak_mib < limit_mib, "{name} took {peak_mib} MiB, expected less than {limit_mib} MiB");
}

#[tokio::test]
async fn short_queries_of_a_large_view_keep_bounded_plans() {
    let cluster = TestCluster::start_small();
    let (client, pid) = (cluster.connect(0).await, cluster.get_node("frontend-0").pid);
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY, size int)").await;
    let columns: Vec<_> = (0..500).map(|index| format!("size * {index} + id AS column_{index}")).collect();
    query_rows(&client, &format!("CREATE VIEW wide AS SELECT {} FROM pages", columns.join(", "))).await;
    let start_mib = read_heap_mib(pid);
    for index in 0..1500 {
        client.prepare(&format!("SELECT * FROM wide AS alias_{index}")).await.unwrap();
    }
    let growth_mib = read_heap_mib(pid).saturating_sub(start_mib);
    assert!(growth_mib < 256, "the frontend grew by {growth_mib} MiB, and its plans may take 128 MiB");
}

#[tokio::test]
async fn the_logs_of_a_worker_share_one_cache() {
    let cluster = TestCluster::start_small();
    let (client, pid) = (cluster.connect(0).await, cluster.get_node("ingest-0").pid);
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 16")
        .await;
    // Each statement writes 4 MB. The rows never change, so they leave no history.
    let upsert = "INSERT INTO pages SELECT id, repeat('x', 16000) FROM generate_series(1, 256) id \
        ON CONFLICT (id) DO UPDATE SET body = excluded.body";
    query_rows(&client, upsert).await;
    let start_mib = read_heap_mib(pid);
    for _ in 0..100 {
        query_rows(&client, upsert).await;
    }
    wait_until(async || {
        let growth_mib = read_heap_mib(pid).saturating_sub(start_mib);
        (growth_mib < 200).then_some(()).ok_or(format!("400 MB of log grew the worker by {growth_mib} MiB"))
    })
    .await;
}
