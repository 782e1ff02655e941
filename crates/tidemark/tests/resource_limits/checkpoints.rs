//! A checkpoint is taken only when it frees disk space.

use crate::common::directories::wait_for_size;
use crate::common::{TestCluster, query_integer, query_rows, wait_until};
use crate::resource_limits::build_flags;

/// Runs `cut_count` cuts of tiny writes beside a checkpoint that is much larger, and then replays them without the coordinators'
/// copies, also on a replica that has lost its disk.
async fn check_small_writes(cut_count: f64) {
    let flags = [
        "--ingest-workers=3",
        "--set=coordinator.tick=2ms",
        "--set=coordinator.default-history=1h",
        &format!("--set=ingest.checkpoint-bytes={}", 1000 * cut_count as u64),
    ];
    let mut cluster = TestCluster::start(&build_flags(&flags));
    let client = cluster.connect(0).await;
    query_rows(
        &client,
        "CREATE TABLE pages (id int PRIMARY KEY, body text); CREATE TABLE ticks (id int PRIMARY KEY, value int)",
    )
    .await;
    let row_count = cut_count as u64 / 50;
    query_rows(
        &client,
        &format!("INSERT INTO pages SELECT id, repeat('x', 100000) FROM generate_series(1, {row_count}) id"),
    )
    .await;
    let manifest_path = cluster.get_node("ingest-0").data_dir.join("logs/0/snapshot.manifest");
    let manifest = wait_until(async || std::fs::read(&manifest_path).map_err(|error| error.to_string())).await;
    let first_timestamp = query_integer(&client, "SELECT mz_now()").await;

    let worker = cluster.get_node("ingest-0");
    let write_ticks = async |id: usize| {
        let (client, mut value) = (cluster.connect(0).await, 0);
        while worker.fetch_metric("tidemark_log_cut_apply_seconds_count{log=\"0\"}").await < cut_count {
            for _ in 0..100 {
                value += 1;
                let sql = format!(
                    "INSERT INTO ticks VALUES ({id}, {value}) ON CONFLICT (id) DO UPDATE SET value = excluded.value"
                );
                query_rows(&client, &sql).await;
            }
        }
    };
    futures::future::join_all((0..4).map(write_ticks)).await;
    assert!(std::fs::read(&manifest_path).unwrap() == manifest, "small writes rewrote a large checkpoint");
    wait_until(async || {
        let retained_count = cluster.get_node("coordinator-0").fetch_metric("tidemark_retained_cuts").await;
        (1.0..600.0).contains(&retained_count).then_some(()).ok_or(format!("{retained_count} cuts are retained"))
    })
    .await;

    let last_timestamp = query_integer(&client, "SELECT mz_now()").await;
    let subscription = format!("SUBSCRIBE ticks AS OF {first_timestamp} UP TO {last_timestamp}");
    let mut expected = query_rows(&client, &subscription).await;
    expected.sort_unstable();
    worker.send_signal(libc::SIGSTOP);
    std::fs::remove_dir_all(worker.data_dir.join("logs")).unwrap();
    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    let mut changes = query_rows(&client, &subscription).await;
    changes.sort_unstable();
    assert!(changes == expected, "the replayed cuts give other changes or timestamps");
    for worker in cluster.list_nodes().iter().filter(|node| node.role == "ingest") {
        wait_until(async || {
            let count = worker.fetch_metric("tidemark_log_recovered_cuts_total").await;
            (count > cut_count / 2.0).then_some(()).ok_or(format!("{} has read {count} cuts from its log", worker.name))
        })
        .await;
    }
}

#[tokio::test]
async fn the_coordinators_discard_cuts_without_a_checkpoint() {
    check_small_writes(1_500.0).await;
}

#[tokio::test]
#[ignore = "31,000 cuts take several minutes"]
async fn updates_of_one_row_do_not_rewrite_a_large_table() {
    check_small_writes(31_000.0).await;
}

#[tokio::test]
async fn a_dropped_table_leaves_the_disk_and_its_logs_stay_usable() {
    let mut cluster = TestCluster::start(&build_flags(&["--ingest-workers=3"]));
    let client = cluster.connect(0).await;
    let definition = "CREATE TABLE pages (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 4";
    query_rows(&client, definition).await;
    query_rows(&client, "INSERT INTO pages SELECT id, repeat('x', 10000) FROM generate_series(1, 2000) id").await;
    let directory = cluster.get_node("ingest-0").data_dir;
    wait_for_size(&directory, 20_000_000..u64::MAX).await;
    query_rows(&client, "DROP TABLE pages").await;
    wait_for_size(&directory, 0..2_000_000).await;

    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    query_rows(&client, definition).await;
    query_rows(&client, "INSERT INTO pages SELECT id, 'new' FROM generate_series(1, 100) id").await;
    assert_eq!(query_rows(&client, "SELECT count(*), max(body) FROM pages").await, ["100|new"]);
}

#[tokio::test]
async fn the_drop_of_the_last_table_frees_the_entries_that_it_has_not_counted() {
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=3"]));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 1").await;
    // Like a bulk write that is not yet applied, these entries add neither rows nor history to the table.
    let upsert =
        "INSERT INTO pages VALUES (1, repeat('x', 250000)) ON CONFLICT (id) DO UPDATE SET body = excluded.body";
    for _ in 0..40 {
        query_rows(&client, upsert).await;
    }
    let workers = ["ingest-0", "ingest-1", "ingest-2"].map(|name| cluster.get_node(name));
    for worker in &workers {
        wait_for_size(&worker.data_dir, 10_000_000..u64::MAX).await;
    }
    // This replica misses an entry, so it continues from the checkpoint of a peer.
    workers[0].send_signal(libc::SIGSTOP);
    query_rows(&client, upsert).await;
    query_rows(&client, "DROP TABLE pages").await;
    for worker in &workers[1..] {
        wait_for_size(&worker.data_dir, 0..2_000_000).await;
    }
    workers[0].send_signal(libc::SIGKILL);
    wait_for_size(&workers[0].data_dir, 0..2_000_000).await;
}
