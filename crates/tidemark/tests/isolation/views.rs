//! Views whose snapshots and steps are practically endless.

use crate::common::{TestCluster, query_integer, query_rows};
use crate::isolation::{check_other_work, run_with_timeout, start_cluster, wait_until_computing, wait_until_idle};

#[tokio::test]
async fn more_endless_views_than_cores_stop_no_other_view_and_end_when_dropped() {
    let (cluster, client) = start_cluster(&[]).await;
    query_rows(&client, "CREATE TABLE points (id int PRIMARY KEY)").await;
    let definitions = [
        "SELECT count(*) FROM points a JOIN points b ON a.id + b.id < 0 WHERE a.id <> b.id",
        "SELECT count(*) FROM points a, points b, points c WHERE a.id + b.id + c.id < 0",
        "SELECT id, bit_or(id) OVER (ORDER BY id) FROM points",
        "SELECT repeat('a', 20 * count(*)::int) LIKE '%' || repeat('a', 500000) || 'b' FROM points",
    ];
    let view_count = std::thread::available_parallelism().unwrap().get() + definitions.len();
    for (index, definition) in definitions.iter().cycle().take(view_count).enumerate() {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW endless_{index} AS {definition}")).await;
    }
    query_rows(&client, "INSERT INTO points SELECT generate_series(1, 50000)").await;
    let worker = cluster.get_node("compute-0");
    wait_until_computing(&worker, "the views").await;
    check_other_work(&client, "the views").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW point_count AS SELECT count(*) FROM points").await;
    assert_eq!(run_with_timeout("a new view", query_integer(&client, "SELECT * FROM point_count")).await, 50_000);

    query_rows(&client, "DROP TABLE points CASCADE").await;
    wait_until_idle(&worker, "the dropped views").await;
}

/// The source needs seconds for its first chunk, far longer than a worker may be silent.
#[tokio::test]
async fn a_slow_snapshot_is_not_abandoned_for_another_replica() {
    let cluster = TestCluster::start(&["--coordinators=1", "--frontends=1", "--clusters=1", "--workers-per-cluster=1"]);
    let client = cluster.connect(0).await;
    let schema = "SET statement_timeout = 0;
        CREATE TABLE sizes (id int PRIMARY KEY, size int);
        INSERT INTO sizes SELECT generate_series(1, 200), 5000000";
    query_rows(&client, schema).await;
    let definition = "SELECT count(*) FROM sizes WHERE md5(repeat('a', size + id)) <> ''";
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW hashed AS {definition}")).await;
    assert_eq!(run_with_timeout("the snapshot", query_integer(&client, "SELECT * FROM hashed")).await, 200);
}
