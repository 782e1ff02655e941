//! A replica leaves, and a worker is ready, only when the remaining copies have every retained time.

use std::collections::BTreeSet;

use crate::common::http::HttpClient;
use crate::history::*;

const SPILL_FLAGS: [&str; 2] = ["--set=ingest.history-budget-bytes=200000", "--set=ingest.checkpoint-bytes=200000"];

pub async fn wait_until_ready(cluster: &TestCluster, node: &str) {
    HttpClient::new(&cluster.get_node(node).http_address).wait_for_response("/readyz", 200, "").await;
}

fn count_history_bytes(cluster: &TestCluster, node: &str) -> u64 {
    list_history_files(cluster, node).iter().filter_map(|path| path.metadata().ok()).map(|file| file.len()).sum()
}

#[tokio::test]
async fn a_drain_moves_the_spilled_changes_that_a_stopped_view_needs() {
    let flags = ["--set=coordinator.log-replicas=2", "--set=coordinator.resume-history=1s"];
    let (cluster, client) = start_cluster(4, &[SPILL_FLAGS, flags].concat()).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY, version int, body text);
        CREATE TABLE padding (body text);
        INSERT INTO notes SELECT id, 0, repeat('x', 10000) FROM generate_series(1, 5) id;
        CREATE MATERIALIZED VIEW summary WITH (RETAIN HISTORY FOR '1h') AS SELECT sum(version) FROM notes";
    query_rows(&client, schema).await;
    wait_until_archived(&client, "summary", query_integer(&client, "SELECT mz_now()").await, 2).await;
    let compute_worker = cluster.list_nodes().into_iter().find(|node| node.role == "compute").unwrap();
    compute_worker.send_signal(libc::SIGSTOP);
    let mut reads = RecordedReads::new(&["SELECT * FROM summary"]);
    for version in 1..=30 {
        query_rows(&client, &format!("UPDATE notes SET version = {version}")).await;
        let timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
        reads.results.push((timestamp, vec![vec![(5 * version).to_string()]]));
    }
    let old_workers = query_rows(&client, "SELECT node FROM tidemark.placements WHERE name = 'notes'").await;
    for node in &old_workers {
        wait_for_metric(&cluster, node, "tidemark_history_file_bytes", |byte_count| byte_count > 2e6).await;
    }
    // The checkpoints that follow lack the spilled changes.
    for _ in 0..15 {
        query_rows(&client, "INSERT INTO padding VALUES (repeat('x', 300000)); DELETE FROM padding").await;
        query_rows(&client, "INSERT INTO padding VALUES (repeat('x', 300000))").await;
    }
    for node in &old_workers {
        let output = cluster.run_tool(&["drain", node]);
        assert!(output.status.success(), "{output:?}");
    }
    compute_worker.send_signal(libc::SIGKILL);
    reads.assert_retained(&client).await;
}

#[tokio::test]
async fn empty_disks_in_turn_lose_no_retained_time() {
    let (cluster, client) = start_cluster(3, &["--restart-delay=100ms"]).await;
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY, version int); INSERT INTO notes VALUES (1, 0)").await;
    let view = "CREATE MATERIALIZED VIEW pages WITH (RETAIN HISTORY FOR '1h') AS
        SELECT page, version, repeat('x', 100000) || version FROM notes, generate_series(1, 10) page";
    query_rows(&client, view).await;
    let mut reads = RecordedReads::new(&["SELECT sum(version) FROM pages"]);
    for _ in 0..30 {
        query_rows(&client, "UPDATE notes SET version = version + 1").await;
        reads.record_results(&client).await;
    }
    let last_timestamp = reads.record_results(&client).await;
    wait_until_archived(&client, "pages", last_timestamp, 3).await;
    for name in ["ingest-0", "ingest-1", "ingest-2"] {
        let (node, byte_count) = (cluster.get_node(name), count_history_bytes(&cluster, name));
        node.send_signal(libc::SIGSTOP);
        for directory in ["history", "logs"] {
            std::fs::remove_dir_all(node.data_dir.join(directory)).unwrap();
        }
        node.send_signal(libc::SIGKILL);
        wait_until(async || (cluster.get_node(name).pid != node.pid).then_some(()).ok_or("not restarted".into())).await;
        wait_until_ready(&cluster, name).await;
        let copied_bytes = count_history_bytes(&cluster, name);
        assert!(copied_bytes >= 60_000_000, "{name} is ready with {copied_bytes} of {byte_count} bytes");
    }
    cluster.list_nodes().into_iter().find(|node| node.role == "compute").unwrap().send_signal(libc::SIGKILL);
    reads.assert_retained(&client).await;
}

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

#[tokio::test]
async fn a_drain_discards_the_history_of_a_dead_sole_replica_only_on_request() {
    let (cluster, client) = start_cluster(2, &["--set=coordinator.log-replicas=1"]).await;
    let schema = "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1);
        CREATE MATERIALIZED VIEW total WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM notes";
    query_rows(&client, schema).await;
    wait_until_archived(&client, "total", query_integer(&client, "SELECT mz_now() FROM total").await, 1).await;
    let retiring_worker = query_rows(&client, "SELECT node FROM tidemark.archives").await.remove(0);
    let successor = if retiring_worker == "ingest-0" { "ingest-1" } else { "ingest-0" };
    let history_directory = cluster.get_node(successor).data_dir.join("history");
    std::fs::remove_dir(&history_directory).unwrap();
    // A running view would give the successor an archive without a gap.
    cluster.get_node("compute-0").send_signal(libc::SIGSTOP);
    let assert_drain_waits = |flags: &[&str], expected: &str| {
        let output = cluster.run_tool(&[&["drain", &retiring_worker], flags].concat());
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    };
    assert_drain_waits(&["--timeout=5s", "--discard-history"], "still holds");
    wait_until(async || {
        let listing = String::from_utf8(cluster.run_tool(&["logs"]).stdout).unwrap();
        let has_vote =
            |line: &str| line.contains(&retiring_worker) && (line.contains("leader") || line.contains("follower"));
        (!listing.lines().any(has_vote)).then_some(()).ok_or(listing)
    })
    .await;
    cluster.get_node(&retiring_worker).send_signal(libc::SIGSTOP);
    std::fs::create_dir(&history_directory).unwrap();
    backups::wait_for_status(&client, &retiring_worker, "down").await;
    query_rows(&client, "INSERT INTO notes VALUES (2)").await;
    assert_drain_waits(&["--timeout=3s"], "--discard-history");
    let output = cluster.run_tool(&["drain", &retiring_worker, "--discard-history", "--timeout=60s"]);
    assert!(output.status.success(), "{output:?}");
    cluster.get_node("compute-0").send_signal(libc::SIGCONT);
    wait_until_ready(&cluster, successor).await;
    assert_eq!(query_integer(&client, "SELECT * FROM total").await, 2);
}

#[tokio::test]
async fn discarding_history_does_not_discard_the_only_replica_of_a_log() {
    let (cluster, client) = start_cluster(2, &["--set=coordinator.log-replicas=1"]).await;
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)").await;
    let worker = query_rows(&client, "SELECT node FROM tidemark.placements WHERE name = 'notes'").await.remove(0);
    cluster.get_node(&worker).send_signal(libc::SIGSTOP);
    backups::wait_for_status(&client, &worker, "down").await;
    let output = cluster.run_tool(&["drain", &worker, "--discard-history", "--timeout=5s"]);
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("still holds"), "{output:?}");
    cluster.get_node(&worker).send_signal(libc::SIGCONT);
    assert!(cluster.run_tool(&["drain", &worker]).status.success());
    assert_eq!(query_integer(&client, "SELECT id FROM notes").await, 1);
}
