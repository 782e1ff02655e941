//! The transactions of tools such as dbt commit beside a feed and beside each other, although they never retry.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::common::{TestCluster, query_error, query_integer, query_rows};

const SCHEMA: &str = "CREATE TABLE scans (id int PRIMARY KEY); INSERT INTO scans SELECT generate_series(1, 100)";

fn format_replacement(index: usize, excluded_id: usize) -> String {
    format!("CREATE OR REPLACE VIEW staging_{index} AS SELECT id FROM scans WHERE id <> {excluded_id}")
}

#[tokio::test]
async fn blocks_replace_different_views_below_one_materialized_view() {
    let cluster = TestCluster::start_small();
    let mut clients = Vec::new();
    for _ in 0..4 {
        clients.push(cluster.connect(0).await);
    }
    let views = Vec::from_iter((0..4).map(|index| format_replacement(index, 0))).join("; ");
    let joins = String::from_iter((0..4).map(|index| format!(" JOIN staging_{index} USING (id)")));
    let mart = format!("CREATE MATERIALIZED VIEW mart AS SELECT count(*) FROM scans {joins}");
    query_rows(&clients[0], &format!("{SCHEMA}; {views}; {mart}")).await;
    for (index, client) in clients.iter().enumerate() {
        let comment = format!("COMMENT ON VIEW staging_{index} IS 'changed'");
        query_rows(client, &format!("BEGIN; {}; {comment}", format_replacement(index, index + 1))).await;
    }
    futures::future::join_all(clients.iter().map(|client| query_rows(client, "COMMIT"))).await;
    assert_eq!(query_integer(&clients[0], "TABLE mart").await, 96);
    assert_eq!(query_integer(&clients[0], "SELECT count(*) FROM pg_description").await, 4);

    // A block still conflicts if it has replaced the same view, or has read the view above.
    for (index, query) in [(0, "SELECT"), (1, "TABLE mart")] {
        query_rows(&clients[0], &format!("BEGIN; {}; {query}", format_replacement(index, 50))).await;
        query_rows(&clients[1], &format_replacement(0, 60 + index)).await;
        assert_eq!(query_error(&clients[0], "COMMIT").await.0, "40001", "{query}");
    }
}

#[tokio::test]
async fn a_table_is_created_from_one_that_a_feed_writes() {
    let cluster = TestCluster::start_small();
    let (client, feed) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&client, SCHEMA).await;
    let is_finished = AtomicBool::new(false);
    let write_rows = async {
        for id in (101..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
            query_rows(&feed, &format!("INSERT INTO scans VALUES ({id})")).await;
        }
    };
    let create_tables = async {
        // A reservation can expire on a busy machine. Without one, every block conflicts.
        let mut has_committed = false;
        for _ in 0..10 {
            let client = cluster.connect(0).await;
            query_rows(&client, "BEGIN; CREATE TABLE copy AS TABLE scans").await;
            // Unless the feed is delayed, it commits several times meanwhile.
            let timestamp = query_integer(&client, "SELECT mz_now()").await;
            let probe = cluster.connect(0).await;
            query_rows(&probe, &format!("SET min_timestamp = {}; SELECT mz_now()", timestamp + 200)).await;
            has_committed = client.simple_query("COMMIT").await.is_ok();
            if has_committed {
                let timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
                let count_rows = async |name: &str, timestamp: i64| {
                    query_integer(&client, &format!("SELECT count(*) FROM {name} AS OF {timestamp}")).await
                };
                assert_eq!(count_rows("copy", timestamp).await, count_rows("scans", timestamp - 1).await);
                break;
            }
        }
        query_rows(&client, "CREATE TABLE other_copy AS SELECT id FROM scans, generate_series(1, 100)").await;
        is_finished.store(true, Ordering::Relaxed);
        assert!(has_committed);
    };
    tokio::join!(write_rows, create_tables);
}
