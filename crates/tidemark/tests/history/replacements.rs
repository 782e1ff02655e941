//! A replica leaves, and a worker is ready, only when the remaining copies have every retained time.

use std::collections::BTreeSet;

use crate::*;

#[tokio::test]
async fn an_archived_time_is_readable_while_a_split_generation_remains() {
    let (cluster, client) = start_cluster(1, &["--restart-delay=100ms"]).await;
    let schema = "CREATE TABLE scans (id int PRIMARY KEY, dock int);
        INSERT INTO scans SELECT id, id % 10 FROM generate_series(1, 50) id;
        CREATE MATERIALIZED VIEW loads WITH (PARTITIONS = 3) AS SELECT dock, count(*) FROM scans GROUP BY dock";
    query_rows(&client, schema).await;
    let transaction = connect_client(&cluster).await;
    query_rows(&transaction, "BEGIN; SELECT * FROM loads").await;
    query_rows(&client, "ALTER MATERIALIZED VIEW loads SET (RETAIN HISTORY FOR '1h')").await;
    let mut reads = RecordedReads::new(&["SELECT * FROM loads ORDER BY dock", "SELECT * FROM loads WHERE dock = 4"]);
    let timestamp = reads.record_results(&client).await;
    query_rows(&client, "DELETE FROM scans WHERE id > 20").await;
    let deleted_at = query_integer(&client, "SHOW last_commit_timestamp").await;
    wait_until_compacted(&client, "scans", deleted_at).await;
    let compute_worker = cluster.list_nodes().into_iter().find(|node| node.role == "compute").unwrap();
    compute_worker.send_signal(libc::SIGKILL);
    reads.assert_retained(&client).await;
    let changes = query_rows(&client, &format!("SUBSCRIBE loads AS OF {timestamp} UP TO {}", deleted_at + 1)).await;
    let expected = (0..10).flat_map(|dock| {
        [(timestamp, 1, 5), (deleted_at, -1, 5), (deleted_at, 1, 2)]
            .map(|(time, diff, count)| format!("{time}|{diff}|{dock}|{count}"))
    });
    assert_eq!(BTreeSet::from_iter(changes), expected.collect());
}
