//! Checkpoints on small and full disks.

use std::path::{Path, PathBuf};
use std::process::Command;

use tokio_postgres::Client;

use crate::common::{TestCluster, query_integer, query_rows, wait_until};
use crate::resource_limits::{build_flags, restart_node};

const NAMESPACE_VARIABLE: &str = "TIDEMARK_TEST_IN_MOUNT_NAMESPACE";

/// Returns true if this process may mount. Otherwise it runs the current test in a process that may, and returns false.
fn enter_mount_namespace() -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return true;
    }
    let thread = std::thread::current();
    let test_name = thread.name().unwrap();
    let executable = std::env::current_exe().unwrap();
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount"]).env(NAMESPACE_VARIABLE, "1");
    let output = command.arg(executable).args(["--ignored", "--exact", test_name]).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && report.contains("1 passed"),
        "{report}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    false
}

/// Starts a cluster in which the logs of `ingest-0` are on a file system of `size_mib`. Returns that directory too.
async fn start_with_small_disk(size_mib: u64, flags: &[&str]) -> (TestCluster, Client, PathBuf) {
    start_with_mount("ingest-0/logs", size_mib, flags).await
}

async fn start_with_mount(path: &str, size_mib: u64, flags: &[&str]) -> (TestCluster, Client, PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    let mount_point = directory.path().join(path);
    mount_disk(&mount_point, size_mib);
    let cluster = TestCluster::start_in(directory, &build_flags(flags));
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE pages (id int PRIMARY KEY, body text)").await;
    (cluster, client, mount_point)
}

/// Replaces the only row by `body`, an SQL expression, retrying while the log is unavailable.
async fn replace_row(client: &Client, body: &str) {
    let sql = format!("INSERT INTO pages VALUES (1, {body}) ON CONFLICT (id) DO UPDATE SET body = excluded.body");
    wait_until(async || client.batch_execute(&sql).await.map_err(|error| format!("{error:?}"))).await;
}

/// Writes `size_mb` of log that leaves one row and no history.
async fn write_obsolete_entries(client: &Client, size_mb: usize) {
    for _ in 0..4 * size_mb {
        replace_row(client, "repeat('x', 250000)").await;
    }
}

/// Writes `marker` and waits until a file of log 0 under `mount_point` contains it.
async fn wait_until_stored(client: &Client, mount_point: &Path, marker: &str) {
    replace_row(client, &format!("'{marker}'")).await;
    wait_until(async || {
        let status = Command::new("grep").args(["-rqsF", marker]).arg(mount_point.join("0")).status().unwrap();
        status.success().then_some(()).ok_or(format!("the replica has not stored {marker:?}"))
    })
    .await;
}

fn mount_disk(mount_point: &Path, size_mib: u64) {
    std::fs::create_dir_all(mount_point).unwrap();
    let options = format!("size={size_mib}m");
    assert!(
        Command::new("mount")
            .args(["-t", "tmpfs", "-o", &options, "tmpfs"])
            .arg(mount_point)
            .status()
            .unwrap()
            .success()
    );
}

fn resize_disk(mount_point: &Path, size_mib: u64) {
    let options = format!("remount,size={size_mib}m");
    assert!(Command::new("mount").args(["-o", &options]).arg(mount_point).status().unwrap().success());
}

fn fill_disk(mount_point: &Path) {
    let mut file = std::fs::File::options().create(true).append(true).open(mount_point.join("filler")).unwrap();
    let error = std::io::copy(&mut std::io::repeat(1), &mut file).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
}

fn unmount_disk(mount_point: &Path) {
    assert!(Command::new("umount").arg("--lazy").arg(mount_point).status().unwrap().success());
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn a_log_takes_a_checkpoint_before_it_fills_its_disk() {
    if !enter_mount_namespace() {
        return;
    }
    let (_cluster, client, mount_point) = start_with_small_disk(40, &["--ingest-workers=1"]).await;
    write_obsolete_entries(&client, 60).await;
    // These leave history, so the first attempts at a checkpoint do not fit.
    for index in 0..160 {
        replace_row(&client, &format!("repeat('x', 250000) || '{index}'")).await;
    }
    wait_until_stored(&client, &mount_point, "after 100 MB").await;
    unmount_disk(&mount_point);
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn a_coordinator_commits_cuts_while_its_disk_has_over_half_of_the_reserve() {
    if !enter_mount_namespace() {
        return;
    }
    let (_cluster, client, mount_point) = start_with_mount("coordinator-0", 40, &["--ingest-workers=1"]).await;
    let free_bytes = tidemark_runtime::fs::measure_free_bytes(&mount_point).unwrap();
    std::fs::write(mount_point.join("filler"), vec![1; free_bytes as usize - (7 << 20)]).unwrap();
    query_rows(&client, "SET statement_timeout = '60s'").await;
    // Only writes beyond the log's padding of 256 KiB need free space.
    for id in 0..10 {
        query_rows(&client, &format!("COMMENT ON TABLE pages IS '{}'", id.to_string().repeat(40_000))).await;
        query_rows(&client, &format!("INSERT INTO pages VALUES ({id}, '')")).await;
    }
    unmount_disk(&mount_point);
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn a_replica_on_a_full_disk_deletes_the_segments_below_its_checkpoint() {
    if !enter_mount_namespace() {
        return;
    }
    for is_restarted in [false, true] {
        let flags = ["--ingest-workers=3", "--set=ingest.checkpoint-bytes=2000000"];
        let (cluster, client, mount_point) = start_with_small_disk(300, &flags).await;
        write_obsolete_entries(&client, 45).await;
        wait_until_stored(&client, &mount_point, "before the disk is full").await;
        let worker = cluster.get_node("ingest-0");
        worker.send_signal(libc::SIGSTOP);
        fill_disk(&mount_point);
        if is_restarted {
            restart_node(&cluster, "ingest-0").await;
        } else {
            worker.send_signal(libc::SIGCONT);
        }
        write_obsolete_entries(&client, 5).await;
        wait_until_stored(&client, &mount_point, "after the disk was full").await;
        unmount_disk(&mount_point);
    }
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn a_follower_that_a_table_has_filled_continues_once_that_is_dropped() {
    if !enter_mount_namespace() {
        return;
    }
    let (cluster, client, mount_point) = start_with_mount("ingest-2/logs", 40, &["--ingest-workers=3"]).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text)").await;
    for first_id in (0..600).step_by(10) {
        let ids = format!("generate_series({first_id}, {first_id} + 9) id");
        let sql = format!("INSERT INTO documents SELECT id, repeat('x', 100000) FROM {ids} ON CONFLICT DO NOTHING");
        wait_until(async || client.batch_execute(&sql).await.map_err(|error| format!("{error:?}"))).await;
    }
    let follower = crate::common::http::HttpClient::new(&cluster.get_node("ingest-2").http_address);
    follower.wait_for_response("/readyz", 503, "").await;
    query_rows(&client, "DROP TABLE documents").await;
    wait_until_stored(&client, &mount_point, "after the drop").await;
    follower.wait_for_response("/readyz", 200, "").await;
    unmount_disk(&mount_point);
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn a_full_follower_gets_the_checkpoint_in_place_of_retained_entries() {
    if !enter_mount_namespace() {
        return;
    }
    let (cluster, client, mount_point) = start_with_mount("ingest-2/logs", 24, &["--ingest-workers=3"]).await;
    query_rows(&client, "CREATE TABLE documents (id int PRIMARY KEY, body text)").await;
    for first_id in (0..400).step_by(10) {
        let ids = format!("generate_series({first_id}, {first_id} + 9) id");
        let sql = format!("INSERT INTO documents SELECT id, repeat('x', 100000) FROM {ids} ON CONFLICT DO NOTHING");
        wait_until(async || client.batch_execute(&sql).await.map_err(|error| format!("{error:?}"))).await;
    }
    let follower = crate::common::http::HttpClient::new(&cluster.get_node("ingest-2").http_address);
    follower.wait_for_response("/readyz", 503, "").await;
    // Unlike a drop of `documents`, this keeps the entries below the peers' next checkpoints.
    query_rows(&client, "DELETE FROM documents").await;
    wait_until_stored(&client, &mount_point, "after the deletion").await;
    follower.wait_for_response("/readyz", 200, "").await;
    unmount_disk(&mount_point);
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn a_small_archive_is_written_to_a_small_disk() {
    if !enter_mount_namespace() {
        return;
    }
    let (_cluster, client, mount_point) = start_with_mount("ingest-0", 24, &["--ingest-workers=1"]).await;
    query_rows(&client, "ALTER TABLE pages SET (RETAIN HISTORY FOR '1h')").await;
    replace_row(&client, "'retained'").await;
    crate::common::wait_until_rows(&client, "SELECT file_bytes > 0 FROM tidemark.archives", &["t"]).await;
    unmount_disk(&mount_point);
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn an_archive_may_take_half_of_a_small_disk() {
    if !enter_mount_namespace() {
        return;
    }
    let flags = ["--ingest-workers=3"];
    let (_cluster, client, mount_point) = start_with_mount("ingest-0", 40, &flags).await;
    let query = "SELECT repeat(body, 1000000) FROM pages";
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW wide WITH (RETAIN HISTORY FOR '1h') AS {query}")).await;
    for version in 0..10 {
        replace_row(&client, &format!("'{version}'")).await;
    }
    crate::common::wait_until_rows(
        &client,
        "SELECT file_bytes >= 19000000 FROM tidemark.archives WHERE node = 'ingest-0'",
        &["t"],
    )
    .await;
    replace_row(&client, "''").await;
    unmount_disk(&mount_point);
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn the_history_of_a_view_fills_a_small_disk_and_stops_only_its_own_writers() {
    let view = "CREATE MATERIALIZED VIEW retained WITH (RETAIN HISTORY FOR '1h') AS
        SELECT version, rpad(body, 500000, 'x') FROM notes";
    check_full_history_disk(view, "retained", "UPDATE notes SET version = version + 1, body = version").await;
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn the_history_of_a_table_fills_a_small_disk_and_stops_only_its_own_writers() {
    let update = "UPDATE notes SET version = version + 1, body = repeat('x', 500000)";
    check_full_history_disk("ALTER TABLE notes SET (RETAIN HISTORY FOR '1h')", "notes", update).await;
}

/// Runs `retention_ddl` with default flags, and repeats `update`, which adds 1 MB to the history of `relation`.
async fn check_full_history_disk(retention_ddl: &str, relation: &str, update: &str) {
    if !enter_mount_namespace() {
        return;
    }
    let (mut cluster, client, mount_point) = start_with_mount("ingest-0", 80, &["--ingest-workers=1"]).await;
    let schema = "CREATE TABLE notes (version int, body text); INSERT INTO notes VALUES (0, '')";
    query_rows(&client, &format!("{schema}; {retention_ddl}")).await;
    let mut timestamps = Vec::new();
    // Earlier refusals end once the archive has the accepted changes.
    wait_until(async || {
        let Err(error) = client.batch_execute(update).await else {
            timestamps.push(query_integer(&client, "SHOW last_commit_timestamp").await);
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            return Err(format!("{} updates were accepted", timestamps.len()));
        };
        let error = error.as_db_error().unwrap();
        assert!(error.code().code() == "53100" && error.message().contains("retained history"), "{error:?}");
        let file_bytes = query_integer(&client, "SELECT sum(file_bytes)::int8 FROM tidemark.archives").await;
        (file_bytes > 30 << 20).then_some(()).ok_or(format!("updates are refused at {file_bytes} bytes"))
    })
    .await;
    // Retained history, with its snapshots, may take seven eighths of what exceeds the reserve of 8 MiB.
    let file_bytes = query_integer(&client, "SELECT sum(file_bytes)::int8 FROM tidemark.archives").await;
    assert!(file_bytes <= 63 << 20, "the archive has {file_bytes} bytes");
    for id in 0..50 {
        query_rows(&client, &format!("INSERT INTO pages VALUES ({id}, repeat('x', 20000))")).await;
    }
    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    replace_row(&client, "'after the restart'").await;
    for (version, timestamp) in (1..).zip(timestamps) {
        assert_eq!(query_integer(&client, &format!("SELECT version FROM {relation} AS OF {timestamp}")).await, version);
    }
    resize_disk(&mount_point, 400);
    wait_until(async || client.batch_execute(update).await.map_err(|error| format!("{error:?}"))).await;
    unmount_disk(&mount_point);
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn full_followers_stop_only_the_writers_of_a_retained_view_that_is_down() {
    if !enter_mount_namespace() {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let disks = ["ingest-0", "ingest-1", "ingest-2"].map(|name| (name, directory.path().join(name)));
    disks.iter().for_each(|(_, mount_point)| mount_disk(mount_point, 64));
    let cluster = TestCluster::start_in(directory, &build_flags(&["--ingest-workers=3"]));
    let client = cluster.connect(0).await;
    let schema =
        "CREATE TABLE pages (id int); CREATE TABLE notes (version int, body text); INSERT INTO notes VALUES (0, '');
        CREATE MATERIALIZED VIEW retained WITH (RETAIN HISTORY FOR '1h') AS SELECT version FROM notes";
    query_rows(&client, schema).await;
    query_rows(&client, "SELECT * FROM retained").await;
    let (_, leader_disk) = wait_until(async || {
        let listing = String::from_utf8(cluster.run_tool(&["logs"]).stdout).unwrap();
        let is_leader = |name| listing.lines().any(|line| line.contains(name) && line.ends_with("leader"));
        disks.iter().find(|(name, _)| is_leader(name)).ok_or(listing.clone())
    })
    .await;
    resize_disk(leader_disk, 1000);
    cluster.get_node("compute-0").send_signal(libc::SIGSTOP);
    let (update, mut timestamps) = ("UPDATE notes SET version = version + 1, body = repeat('x', 500000)", Vec::new());
    let error = loop {
        if let Err(error) = client.batch_execute(update).await {
            break error;
        }
        timestamps.push(query_integer(&client, "SHOW last_commit_timestamp").await);
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    };
    let error = error.as_db_error().unwrap();
    assert!(error.code().code() == "53100" && error.message().contains("retained history"), "{error:?}");
    query_rows(&client, "INSERT INTO pages VALUES (1)").await;
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    wait_until(async || client.batch_execute(update).await.map_err(|error| format!("{error:?}"))).await;
    for (version, timestamp) in (1..).zip(timestamps) {
        assert_eq!(query_integer(&client, &format!("SELECT version FROM retained AS OF {timestamp}")).await, version);
    }
    disks.iter().for_each(|(_, mount_point)| unmount_disk(mount_point));
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn a_table_on_a_small_disk_is_archived_between_comparisons() {
    if !enter_mount_namespace() {
        return;
    }
    let (_cluster, client, mount_point) = start_with_mount("ingest-0", 64, &["--ingest-workers=1"]).await;
    query_rows(&client, "ALTER TABLE pages SET (RETAIN HISTORY FOR '1h')").await;
    let sql = "SELECT coalesce(max(upper), 0) FROM tidemark.archives";
    let previous_upper = std::cell::Cell::new(0);
    // The first comparisons follow each other within about a second, and the later ones after 30 s.
    wait_until(async || {
        let upper = crate::common::query_integer(&client, sql).await;
        let advance_ms = upper - previous_upper.replace(upper);
        (4_000..25_000).contains(&advance_ms).then_some(()).ok_or(format!("the upper is {upper}"))
    })
    .await;
    unmount_disk(&mount_point);
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn the_open_segments_of_many_logs_do_not_fill_a_small_disk() {
    if !enter_mount_namespace() {
        return;
    }
    let (_cluster, client, mount_point) = start_with_small_disk(11, &["--ingest-workers=1"]).await;
    query_rows(&client, "CREATE TABLE notes (id int PRIMARY KEY, body text) PARTITION BY HASH (id) PARTITIONS 16")
        .await;
    let sql = "INSERT INTO notes SELECT id, repeat('x', 1000) FROM generate_series(1, 200) id
        ON CONFLICT (id) DO UPDATE SET body = excluded.body";
    for _ in 0..30 {
        wait_until(async || client.batch_execute(sql).await.map_err(|error| format!("{error:?}"))).await;
    }
    assert_eq!(query_rows(&client, "SELECT count(*) FROM notes").await, ["200"]);
    unmount_disk(&mount_point);
}

#[tokio::test]
#[ignore = "needs user namespaces"]
async fn a_joining_replica_on_a_full_disk_is_replaced() {
    if !enter_mount_namespace() {
        return;
    }
    let cluster = TestCluster::start(&build_flags(&["--ingest-workers=5"]));
    query_rows(&cluster.connect(0).await, "CREATE TABLE pages (id int PRIMARY KEY, body text)").await;
    replace_row(&cluster.connect(0).await, "'initial'").await;
    let list_replicas = || String::from_utf8(cluster.run_tool(&["logs"]).stdout).unwrap();
    let (members, spares) = wait_until(async || {
        let (text, names) = (list_replicas(), (0..5).map(|index| format!("ingest-{index}")));
        let (members, spares): (Vec<_>, Vec<_>) = names.partition(|name| text.contains(name));
        (members.len() == 3).then_some((members, spares)).ok_or(text)
    })
    .await;
    let get_mount_point = |name: &str| cluster.get_directory().join(name).join("logs");
    for name in &spares {
        mount_disk(&get_mount_point(name), 8);
        fill_disk(&get_mount_point(name));
    }
    let wait_for_spare = async |state: &str| {
        wait_until(async || {
            let text = list_replicas();
            let has_state = |name: &String| text.lines().any(|line| line.contains(name) && line.contains(state));
            spares.iter().position(has_state).ok_or(text)
        })
        .await
    };
    cluster.get_node(&members[0]).send_signal(libc::SIGSTOP);
    let full_index = wait_for_spare("No space left").await;
    unmount_disk(&get_mount_point(&spares[1 - full_index]));
    assert_eq!(wait_for_spare("follower").await, 1 - full_index);
    cluster.get_node(&members[0]).send_signal(libc::SIGCONT);
    unmount_disk(&get_mount_point(&spares[full_index]));
}
