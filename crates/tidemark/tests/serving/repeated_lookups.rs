//! A transaction that looks up one key twice, in a table with a serving copy.

use crate::common::{query_rows, wait_until};
use crate::serving::start_without_cache;

#[tokio::test]
async fn a_repeated_lookup_returns_each_row_once() {
    const LOOKUP: &str = "SELECT id FROM shipments WHERE carrier = 7";
    let cluster = start_without_cache(&["--serving-workers=1"]);
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE carriers (id bigint PRIMARY KEY); INSERT INTO carriers VALUES (7);
        CREATE TABLE shipments (id bigint PRIMARY KEY, carrier bigint) PARTITION BY HASH (id) PARTITIONS 32;
        CREATE INDEX ON shipments (carrier); INSERT INTO shipments SELECT n, n % 10 FROM generate_series(1, 200) n";
    query_rows(&client, schema).await;
    let worker = cluster.get_node("serving-0");
    wait_until(async || {
        let earlier_count = worker.fetch_metric("tidemark_immediate_lookups_total").await;
        for _ in 0..50 {
            query_rows(&client, "BEGIN READ ONLY").await;
            query_rows(&client, "SELECT id FROM carriers WHERE id = 7").await;
            for sql in [LOOKUP, &format!("{LOOKUP} ORDER BY id")] {
                assert_eq!(query_rows(&client, sql).await.len(), 20, "{sql}");
            }
            query_rows(&client, "COMMIT").await;
        }
        let lookup_count = worker.fetch_metric("tidemark_immediate_lookups_total").await - earlier_count;
        (lookup_count >= 100.0).then_some(()).ok_or(format!("the copies answered {lookup_count} lookups"))
    })
    .await;
}
