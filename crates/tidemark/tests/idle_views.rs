//! Views that sleep on a shared upper stay readable, and wake for their changes.

use crate::common::{TestCluster, query_integer, query_rows, wait_until};

async fn wait_for_idle_views(cluster: &TestCluster, expected_count: f64) {
    wait_until(async || {
        let count = cluster.get_node("compute-0").fetch_metric("tidemark_compute_idle_views").await;
        if count == expected_count { Ok(()) } else { Err(format!("{count} views are idle")) }
    })
    .await;
}

#[tokio::test]
async fn a_chain_of_views_sleeps_between_changes() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE loads (id int PRIMARY KEY, dock int) PARTITION BY HASH (id) PARTITIONS 2;
        CREATE MATERIALIZED VIEW first_dock AS SELECT id FROM loads WHERE dock = 1;
        CREATE MATERIALIZED VIEW second_dock AS SELECT id FROM loads WHERE dock = 2;
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM first_dock";
    query_rows(&client, schema).await;
    for id in 1..=2 {
        wait_for_idle_views(&cluster, 3.0).await;
        let later = query_integer(&client, "SELECT mz_now()::bigint + 300 FROM total").await;
        assert_eq!(query_integer(&client, &format!("TABLE total AS OF {later}")).await, id - 1);
        query_rows(&client, &format!("INSERT INTO loads VALUES ({id}, 1)")).await;
        assert_eq!(query_integer(&client, "TABLE total").await, id);
    }
    query_rows(&client, "DROP TABLE loads CASCADE").await;
    wait_for_idle_views(&cluster, 0.0).await;
}

#[tokio::test]
async fn a_temporal_view_sleeps_until_its_next_change() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE loads (due_ms bigint PRIMARY KEY);
        INSERT INTO loads VALUES (9000000000000);
        CREATE MATERIALIZED VIEW pending AS SELECT count(*) FROM loads WHERE mz_now() < due_ms;
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM loads";
    query_rows(&client, schema).await;
    wait_for_idle_views(&cluster, 2.0).await;
    let due_ms = query_integer(&client, "SELECT mz_now()::bigint + 4000 FROM total").await;
    query_rows(&client, &format!("INSERT INTO loads VALUES ({due_ms})")).await;
    let inserted_at = query_integer(&client, "SHOW last_commit_timestamp").await;
    for timestamp in [due_ms - 1, due_ms, due_ms + 200] {
        let total = 1 + i64::from(inserted_at <= timestamp);
        let expected = format!("{}|{total}", if timestamp < due_ms { total } else { 1 });
        assert_eq!(query_rows(&client, &format!("SELECT * FROM pending, total AS OF {timestamp}")).await, [expected]);
    }
}
