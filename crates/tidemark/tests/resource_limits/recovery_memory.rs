//! An ingest worker starts under any limit that fits its rows, and otherwise names the limit that it needs.

use std::path::Path;

use crate::common::{TestCluster, query_integer, query_rows, wait_until, wait_until_rows};
use crate::resource_limits::{
    assert_peak_within_cap, insert_documents, read_process_status, restart_with_ingest_limit, start_with_ingest_limit,
    try_statement,
};

const NO_CHECKPOINTS: &str = "--set=ingest.checkpoint-bytes=10000000000";
const LONG_HISTORY: &str = "--set=coordinator.default-history=1h";
const REQUIRED_LIMIT_PREFIX: &str = "needs up to --memory-limit-bytes=";

/// Returns the size of the current checkpoint of log 0, unless it has none or is replacing it.
fn find_checkpoint_bytes(cluster: &TestCluster) -> Option<u64> {
    let directory = cluster.get_node("ingest-0").data_dir.join("logs/0");
    let is_checkpoint = |path: &Path| path.extension().is_some_and(|extension| extension == "snapshot");
    let paths = std::fs::read_dir(&directory).unwrap().filter_map(|entry| Some(entry.ok()?.path()));
    let [path] = &Vec::from_iter(paths.filter(|path| is_checkpoint(path)))[..] else { return None };
    Some(path.metadata().ok()?.len()).filter(|_| directory.join("snapshot.manifest").exists())
}

/// Returns the output of `tidemark logs` once a replica has stopped for lack of memory.
async fn wait_for_memory_failure(cluster: &TestCluster) -> String {
    wait_until(async || {
        let report = String::from_utf8(cluster.run_tool(&["logs"]).stdout).unwrap();
        if report.contains(REQUIRED_LIMIT_PREFIX) { Ok(report) } else { Err(report) }
    })
    .await
}

#[tokio::test]
async fn a_checkpoint_whose_history_exceeds_the_limit_loads_with_all_of_it() {
    let mut cluster = start_with_ingest_limit(2048, &[LONG_HISTORY, "--set=ingest.checkpoint-bytes=70000000"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text, version int DEFAULT 0)").await;
    insert_documents(&client, "documents", 20).await;
    let (timestamp, mut version) = (query_integer(&client, "SELECT mz_now()").await, 0);
    // Each update has 4 MB of history, and a checkpoint follows at most 105 MB of the log.
    while version < 35 || (find_checkpoint_bytes(&cluster).is_none() && version < 60) {
        query_rows(&client, "UPDATE documents SET version = version + 1").await;
        version += 1;
    }
    wait_until(async || {
        find_checkpoint_bytes(&cluster).filter(|size| *size > 130_000_000).ok_or("no large checkpoint".into())
    })
    .await;
    restart_with_ingest_limit(&mut cluster, 128, &[LONG_HISTORY, NO_CHECKPOINTS]);
    let client = cluster.connect(0).await;
    assert_eq!(query_integer(&client, "SELECT sum(version) FROM documents").await, 20 * version);
    wait_until_rows(&client, &format!("SELECT version FROM documents WHERE id = 3 AS OF {timestamp}"), &["0"]).await;
    assert_peak_within_cap(&cluster, "ingest-0", 128);
}

#[tokio::test]
async fn a_log_whose_rows_were_deleted_starts_beside_the_logs_that_took_their_memory() {
    let flags = [NO_CHECKPOINTS, "--set=coordinator.default-history=1s"];
    // Under the limit of the restart, the last rows would be near the threshold for writes.
    let mut cluster = start_with_ingest_limit(256, &flags);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE staging (id int PRIMARY KEY, body text)").await;
    query_rows(&client, "CREATE TABLE shipments (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 2")
        .await;
    insert_documents(&client, "staging", 1000).await;
    for remainder in 0..25 {
        query_rows(&client, &format!("DELETE FROM staging WHERE id % 25 = {remainder}")).await;
    }
    insert_documents(&client, "shipments", 1000).await;
    wait_until(async || find_checkpoint_bytes(&cluster).ok_or("the deletions have caused no checkpoint".into())).await;
    restart_with_ingest_limit(&mut cluster, 192, &flags);
    let client = cluster.connect(0).await;
    wait_until_rows(&client, "SELECT (SELECT count(*) FROM staging), count(*) FROM shipments", &["0|1000"]).await;
    assert_peak_within_cap(&cluster, "ingest-0", 192);
}

#[tokio::test]
async fn logs_that_fit_one_after_the_other_need_no_disk_for_their_replay() {
    let flags = [NO_CHECKPOINTS, "--set=ingest.history-quota-bytes=1000000"];
    let mut cluster = start_with_ingest_limit(2048, &flags);
    let client = cluster.connect(0).await;
    for (name, partition_count) in [("staging", 1), ("shipments", 2)] {
        let partitioning = format!("PARTITION BY HASH (id) PARTITIONS {partition_count}");
        query_rows(&client, &format!("CREATE TABLE {name} (id int PRIMARY KEY, body text) {partitioning}")).await;
    }
    insert_documents(&client, "staging", 2500).await;
    for first_id in (1350..2500).step_by(50).rev() {
        query_rows(&client, &format!("DELETE FROM staging WHERE id > {first_id}")).await;
    }
    insert_documents(&client, "shipments", 1000).await;
    restart_with_ingest_limit(&mut cluster, 300, &flags);
    let client = cluster.connect(0).await;
    let sql = "SELECT (SELECT count(*) FROM staging), count(*) FROM shipments";
    query_rows(&client, "SET statement_timeout = '120s'").await;
    wait_until(async || try_statement(&client, sql).await.then_some(()).ok_or("the read is refused".into())).await;
    assert_eq!(query_rows(&client, sql).await, ["1350|1000"]);
}

#[tokio::test]
async fn a_log_whose_earlier_rows_exceed_the_limit_starts_with_its_current_rows_and_its_history() {
    // A checkpoint has a part of the rows, and the deletions free too little for another.
    let mut cluster = start_with_ingest_limit(2048, &["--set=ingest.checkpoint-bytes=60000000"]);
    let client = cluster.connect(0).await;
    let options = "PARTITION BY HASH (id) PARTITIONS 1 WITH (RETAIN HISTORY FOR '1h')";
    query_rows(&client, &format!("CREATE TABLE documents (id int PRIMARY KEY, body text) {options}")).await;
    insert_documents(&client, "documents", 1900).await;
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    query_rows(&client, "DELETE FROM documents WHERE id % 9 < 4; UPDATE documents SET body = 'new' WHERE id = 5").await;
    let digest = "SELECT count(*), sum(id), sum(length(body) * ascii(body)) FROM documents";
    let old_digest = format!("{digest} AS OF {timestamp}");
    let expected = [query_rows(&client, digest).await, query_rows(&client, &old_digest).await];
    restart_with_ingest_limit(&mut cluster, 184, &[]);
    let client = cluster.connect(0).await;
    query_rows(&client, "SET statement_timeout = '120s'").await;
    wait_until(async || try_statement(&client, digest).await.then_some(()).ok_or("the read is refused".into())).await;
    assert_eq!(query_rows(&client, "SELECT count(*) FROM documents").await, ["1055"]);
    assert_peak_within_cap(&cluster, "ingest-0", 184);
    // The rows of the earlier time need more memory.
    restart_with_ingest_limit(&mut cluster, 2048, &[]);
    let client = cluster.connect(0).await;
    wait_until_rows(&client, digest, &[&expected[0][0]]).await;
    wait_until_rows(&client, &old_digest, &[&expected[1][0]]).await;
}

#[tokio::test]
async fn a_large_commit_is_replayed_in_the_memory_of_its_rows_or_names_the_limit_that_it_needs() {
    let mut cluster = start_with_ingest_limit(2048, &[NO_CHECKPOINTS]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE pages (id bigint PRIMARY KEY)").await;
    query_rows(&client, "INSERT INTO pages SELECT generate_series(1, 4500000)").await;
    restart_with_ingest_limit(&mut cluster, 128, &[NO_CHECKPOINTS]);
    let report = wait_for_memory_failure(&cluster).await;
    assert_peak_within_cap(&cluster, "ingest-0", 128);
    let digits: String =
        report.split(REQUIRED_LIMIT_PREFIX).nth(1).unwrap().chars().take_while(char::is_ascii_digit).collect();
    let named_limit_mib = digits.parse::<u64>().unwrap() >> 20;
    assert!((224..600).contains(&named_limit_mib), "{report}");
    restart_with_ingest_limit(&mut cluster, 224, &[NO_CHECKPOINTS]);
    assert_eq!(query_integer(&cluster.connect(0).await, "SELECT count(*) FROM pages").await, 4_500_000);
    assert_peak_within_cap(&cluster, "ingest-0", 224);
}

#[tokio::test]
async fn a_checkpoint_that_exceeds_the_limit_leaves_memory_for_an_election() {
    const LIMIT_MIB: u64 = 128;
    let mut cluster = start_with_ingest_limit(2048, &["--set=ingest.checkpoint-bytes=155000000"]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text)").await;
    insert_documents(&client, "documents", 2400).await;
    wait_until(async || {
        find_checkpoint_bytes(&cluster).filter(|size| *size > 152_000_000).ok_or("no large checkpoint".into())
    })
    .await;
    restart_with_ingest_limit(&mut cluster, LIMIT_MIB, &[]);
    wait_for_memory_failure(&cluster).await;
    // The worker has no peers, so the memory for their entries has stayed unused.
    let peak_mib = read_process_status(cluster.get_node("ingest-0").pid, "VmHWM:") >> 10;
    assert!(peak_mib <= LIMIT_MIB, "the worker took {peak_mib} MiB");
}

#[tokio::test]
async fn many_long_logs_are_opened_within_the_limit() {
    let mut cluster = start_with_ingest_limit(2048, &[]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 8").await;
    // Each statement writes 4 MB. The rows never change, so they leave no history.
    let upsert = "INSERT INTO pages SELECT id, repeat('x', 16000) FROM generate_series(1, 256) id \
        ON CONFLICT (id) DO UPDATE SET body = excluded.body";
    for _ in 0..70 {
        query_rows(&client, upsert).await;
    }
    restart_with_ingest_limit(&mut cluster, 128, &[]);
    wait_until_rows(&cluster.connect(0).await, "SELECT count(*) FROM pages", &["256"]).await;
    assert_peak_within_cap(&cluster, "ingest-0", 128);
}

#[tokio::test]
async fn a_replay_of_small_commits_starts_no_resize_that_exceeds_the_cap() {
    let mut cluster = start_with_ingest_limit(2048, &[NO_CHECKPOINTS]);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY)").await;
    for first_id in (0..4_500_000).step_by(8000) {
        query_rows(&client, &format!("INSERT INTO pages SELECT generate_series({first_id}, {first_id} + 7999)")).await;
    }
    restart_with_ingest_limit(&mut cluster, 128, &[NO_CHECKPOINTS]);
    wait_for_memory_failure(&cluster).await;
    assert_peak_within_cap(&cluster, "ingest-0", 128);
}
