//! The memory of an ingest worker that replays a short log of changes to wide rows.

use std::pin::pin;

use futures::SinkExt;
use tokio_postgres::Client;

use super::assert_peak_below;
use crate::common::{TestCluster, query_integer, query_rows, wait_until, wait_until_rows};
use crate::resource_limits::{build_flags, restart_node};

/// Each batch takes 1 KB of the log, and 3 MB as changes and row versions.
const BATCH_COUNT: usize = 160;
const MAX_PEAK_MIB: u64 = 250;
const TOTALS: &str = "SELECT count(*), sum(revision), sum(length(body)) FROM documents";

/// Returns a timestamp after the first batch.
async fn write_revisions(client: &Client) -> i64 {
    query_rows(client, "CREATE TABLE documents (id int PRIMARY KEY, revision int, body text)").await;
    query_rows(client, "INSERT INTO documents SELECT id, 0, repeat('d', 20000) FROM generate_series(1, 50) id").await;
    let mut first_timestamp = 0;
    for revision in 1..=BATCH_COUNT {
        let sql = "COPY documents (id, revision) FROM STDIN WITH (CHANGES, FORMAT csv)";
        let mut sink = pin!(client.copy_in(sql).await.unwrap());
        let lines: String = (1..=50).map(|id| format!("U,{id},{revision}\n")).collect();
        sink.send(bytes::Bytes::from(lines)).await.unwrap();
        sink.finish().await.unwrap();
        if revision == 1 {
            first_timestamp = query_integer(client, "SELECT mz_now() FROM documents LIMIT 1").await;
        }
    }
    first_timestamp
}

async fn check_replay(cluster: &TestCluster) {
    wait_until_rows(&cluster.connect(0).await, TOTALS, &[&format!("50|{}|1000000", 50 * BATCH_COUNT)]).await;
    assert_peak_below(cluster, "ingest-0", MAX_PEAK_MIB);
}

#[tokio::test]
async fn a_replay_waits_for_the_holds_and_keeps_no_expired_history() {
    let mut cluster = TestCluster::start(&build_flags(&["--ingest-workers=1", "--set=coordinator.default-history=1s"]));
    write_revisions(&cluster.connect(0).await).await;
    wait_until(async || {
        let history_bytes = cluster.get_node("ingest-0").fetch_metric("tidemark_history_bytes").await;
        (history_bytes < 1e6).then_some(()).ok_or(format!("{history_bytes} bytes of history are left"))
    })
    .await;
    cluster.crash_and_restart();
    check_replay(&cluster).await;
}

#[tokio::test]
async fn a_replay_keeps_held_changes_above_the_budget_on_disk() {
    let flags =
        ["--ingest-workers=1", "--set=coordinator.default-history=1h", "--set=ingest.history-budget-bytes=16000000"];
    let cluster = TestCluster::start(&build_flags(&flags));
    let client = cluster.connect(0).await;
    let first_timestamp = write_revisions(&client).await;
    // The last 2 s always stay in memory.
    wait_until(async || {
        let history_bytes = cluster.get_node("ingest-0").fetch_metric("tidemark_history_bytes").await;
        (history_bytes < 32e6).then_some(()).ok_or(format!("{history_bytes} bytes of history are in memory"))
    })
    .await;
    restart_node(&cluster, "ingest-0").await;
    check_replay(&cluster).await;
    assert_eq!(query_rows(&client, &format!("{TOTALS} AS OF {first_timestamp}")).await, ["50|50|1000000"]);
}
