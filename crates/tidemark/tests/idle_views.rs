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
