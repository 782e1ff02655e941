//! Serving copies.

use std::time::Duration;

use futures::future::join_all;
use tokio_postgres::{Client, Statement};

use crate::common::{Node, TestCluster, query_rows, wait_until};
use crate::serving::start_without_cache;

const KEY_COUNT: i32 = 16;
/// `scans` has no index on `dock`, so no lookup of `dock_load` is recomputed.
const SCHEMA: &str = "CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int);
    INSERT INTO scans SELECT n, n % 16, 1 FROM generate_series(0, 159) n;
    CREATE MATERIALIZED VIEW dock_load AS SELECT dock, sum(100 / weight) AS total FROM scans GROUP BY dock";

pub async fn start_cluster() -> (TestCluster, Client, Vec<Node>) {
    let cluster = start_without_cache(&["--serving-workers=4"]);
    let client = cluster.connect(0).await;
    query_rows(&client, SCHEMA).await;
    let workers = cluster.list_nodes().into_iter().filter(|node| node.role == "serving").collect();
    (cluster, client, workers)
}

/// Looks up every key with `statement`, which must return `expected`.
pub async fn check_lookups(client: &Client, statement: &Statement, expected: i64) {
    for key in 0..KEY_COUNT {
        assert_eq!(client.query_one(statement, &[&key]).await.unwrap().get::<_, i64>(0), expected, "key {key}");
    }
}

/// Repeats the lookups until each is answered from `copy_count` copies among `workers`, without a second request.
pub async fn wait_until_served(cluster: &TestCluster, workers: &[Node], copy_count: i32, look_up_keys: impl AsyncFn()) {
    let frontend = cluster.get_node("frontend-0");
    let count_requests = async || {
        let mut counts = vec![frontend.fetch_metric("tidemark_prefetched_reads_total{outcome=\"hit\"}").await];
        for worker in workers {
            counts.push(worker.fetch_metric("tidemark_immediate_lookups_total").await);
        }
        counts
    };
    wait_until(async || {
        let before = count_requests().await;
        look_up_keys().await;
        let counts: Vec<i32> =
            count_requests().await.iter().zip(before).map(|(after, before)| (after - before) as i32).collect();
        let is_served =
            counts[0] == KEY_COUNT && counts[1..].iter().sum::<i32>() == copy_count * KEY_COUNT && !counts.contains(&0);
        is_served.then_some(()).ok_or(format!("hits and lookups by worker: {counts:?}"))
    })
    .await;
}

#[tokio::test]
async fn ranges_move_when_serving_workers_leave_and_return() {
    let (cluster, client, workers) = start_cluster().await;
    let statement = client.prepare("SELECT total FROM dock_load WHERE dock = $1").await.unwrap();
    // Workers 0 and 2 are one lane. With three paused, the last one has the only copy of every key.
    for (paused_count, copy_count, weight) in [(0, 2, 2), (1, 2, 4), (3, 1, 5), (4, 0, 10), (0, 2, 20)] {
        workers[..paused_count].iter().for_each(|worker| worker.send_signal(libc::SIGSTOP));
        workers[paused_count..].iter().for_each(|worker| worker.send_signal(libc::SIGCONT));
        query_rows(&client, &format!("UPDATE scans SET weight = {weight}")).await;
        let look_up_keys = async || check_lookups(&client, &statement, 1000 / weight).await;
        wait_until_served(&cluster, &workers[paused_count..], copy_count, look_up_keys).await;
    }
}

#[tokio::test]
async fn a_failing_row_fails_the_lookups_of_every_range() {
    let (cluster, client, workers) = start_cluster().await;
    let statement = client.prepare("SELECT total FROM dock_load WHERE dock = $1").await.unwrap();
    wait_until_served(&cluster, &workers, 2, async || check_lookups(&client, &statement, 1000).await).await;
    query_rows(&client, "UPDATE scans SET weight = 0 WHERE id = 0").await;
    for key in 0..KEY_COUNT {
        assert_eq!(client.query(&statement, &[&key]).await.unwrap_err().code().unwrap().code(), "22012");
    }
}

#[tokio::test]
async fn the_copy_of_a_table_gets_an_added_column() {
    let (cluster, client, workers) = start_cluster().await;
    let statement = client.prepare("SELECT weight::bigint FROM scans WHERE id = $1").await.unwrap();
    wait_until_served(&cluster, &workers, 2, async || check_lookups(&client, &statement, 1).await).await;
    query_rows(&client, "ALTER TABLE scans ADD COLUMN volume bigint").await;
    query_rows(&client, "UPDATE scans SET volume = 7").await;
    let statement = client.prepare("SELECT volume FROM scans WHERE id = $1").await.unwrap();
    wait_until_served(&cluster, &workers, 2, async || check_lookups(&client, &statement, 7).await).await;
}

#[tokio::test]
async fn a_list_is_copied_by_the_column_that_is_looked_up() {
    let (cluster, client, workers) = start_cluster().await;
    query_rows(&client, "CREATE INDEX ON scans (dock)").await;
    let sql = "SELECT count(*) FROM (SELECT id FROM scans WHERE dock = $1 ORDER BY weight, id LIMIT 50) list";
    let statement = client.prepare(sql).await.unwrap();
    wait_until_served(&cluster, &workers, 2, async || check_lookups(&client, &statement, 10).await).await;
}

#[tokio::test]
async fn a_partitioned_table_is_copied_whether_or_not_its_key_determines_the_partition() {
    let (cluster, client, workers) = start_cluster().await;
    for (table, sql, expected) in [
        ("by_id", "SELECT weight FROM by_id WHERE id = $1", 3),
        ("by_dock", "SELECT sum(weight)::bigint FROM by_dock WHERE dock = $1", 30),
        (
            "in_order",
            "SELECT sum(id / 16) FROM (SELECT id FROM in_order WHERE dock = $1 ORDER BY id DESC LIMIT 3) list",
            24,
        ),
    ] {
        for statement in [
            format!(
                "CREATE TABLE {table} (id int PRIMARY KEY, dock int, weight bigint) PARTITION BY HASH (id) PARTITIONS 3"
            ),
            format!("CREATE INDEX ON {table} (dock, id)"),
            format!("INSERT INTO {table} SELECT id, dock, 3 FROM scans"),
        ] {
            query_rows(&client, &statement).await;
        }
        let statement = client.prepare(sql).await.unwrap();
        wait_until_served(&cluster, &workers, 2, async || check_lookups(&client, &statement, expected).await).await;
    }
}

#[tokio::test]
async fn a_copy_builds_the_index_for_a_prefix_of_its_key() {
    let (cluster, client, workers) = start_cluster().await;
    let query = "SELECT dock, slot, count(*) FROM scans, generate_series(1, 400) slot GROUP BY dock, slot";
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW slots AS {query}")).await;
    let statement = client.prepare("SELECT count(*) FROM slots WHERE dock = $1").await.unwrap();
    wait_until_served(&cluster, &workers, 2, async || check_lookups(&client, &statement, 400).await).await;
}

#[tokio::test]
async fn concurrent_lookups_of_one_key_share_their_requests() {
    const SESSION_COUNT: usize = 20;
    // A prefetch stays in flight for one tick.
    let cluster = start_without_cache(&["--set=coordinator.tick=500ms"]);
    let clients = join_all((0..SESSION_COUNT).map(|_| cluster.connect(0))).await;
    query_rows(&clients[0], "CREATE TABLE docks (id int PRIMARY KEY, load int); INSERT INTO docks VALUES (1, 0)").await;
    let (frontend, worker) = (cluster.get_node("frontend-0"), cluster.get_node("ingest-0"));
    wait_until(async || {
        let expected = query_rows(&clients[0], "UPDATE docks SET load = load + 1 RETURNING load").await;
        let earlier_count = worker.fetch_metric("tidemark_immediate_lookups_total").await;
        let reads = join_all(clients.iter().map(|client| query_rows(client, "SELECT load FROM docks WHERE id = 1")));
        let resume_worker = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            worker.send_signal(libc::SIGCONT);
        };
        worker.send_signal(libc::SIGSTOP);
        assert_eq!(tokio::join!(reads, resume_worker).0, vec![expected; SESSION_COUNT]);
        let lookup_count = worker.fetch_metric("tidemark_immediate_lookups_total").await - earlier_count;
        (lookup_count == 2.0).then_some(()).ok_or(format!("the worker received {lookup_count} lookups"))
    })
    .await;
    assert!(frontend.fetch_metric("tidemark_shared_prefetches_total").await >= (SESSION_COUNT - 2) as f64);
}

#[tokio::test]
async fn a_copy_is_dropped_when_it_outgrows_its_worker() {
    let cluster = start_without_cache(&["--serving-workers=1", "--set=serving.copy-bytes=1000000"]);
    let (client, workers) = (cluster.connect(0).await, [cluster.get_node("serving-0")]);
    query_rows(&client, SCHEMA).await;
    let statement = client.prepare("SELECT weight::bigint FROM scans WHERE id = $1").await.unwrap();
    let look_up_keys = async || check_lookups(&client, &statement, 1).await;
    wait_until_served(&cluster, &workers, 1, look_up_keys).await;
    query_rows(&client, "INSERT INTO scans SELECT n, 0, 1 FROM generate_series(1000, 100000) n").await;
    wait_until(async || {
        look_up_keys().await;
        let copy_count = workers[0].fetch_metric("tidemark_compute_views").await;
        (copy_count == 0.0).then_some(()).ok_or(format!("the worker has {copy_count} copies"))
    })
    .await;
    look_up_keys().await;
}
