//! Nodes whose files are damaged.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use crate::common::http::HttpClient;
use crate::common::{TestCluster, query_rows, wait_until};
use crate::disk_format::list_files;

/// Pauses the node `name`, calls `change_files`, and waits until another process has replaced the node's.
async fn restart_node(cluster: &TestCluster, name: &str, change_files: impl FnOnce()) {
    let node = cluster.get_node(name);
    node.send_signal(libc::SIGSTOP);
    change_files();
    node.send_signal(libc::SIGKILL);
    wait_until(async || {
        (cluster.get_node(name).pid != node.pid).then_some(()).ok_or(format!("{name} did not restart"))
    })
    .await;
}

fn read_log(cluster: &TestCluster, name: &str) -> String {
    fs::read_to_string(cluster.get_directory().join(format!("logs/{name}.log"))).unwrap()
}

#[tokio::test]
async fn a_sole_coordinator_refuses_a_zeroed_sector_and_starts_after_its_repair() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE t (id int PRIMARY KEY)").await;
    for id in 0..100 {
        query_rows(&client, &format!("INSERT INTO t VALUES ({id})")).await;
    }
    let path = list_files(&cluster.get_node("coordinator-0").data_dir.join("coordinator"), "wal").remove(0);
    let used_bytes = fs::read(&path).unwrap().iter().rposition(|byte| *byte != 0).unwrap() as u64;
    let (offset, mut sector) = ((used_bytes / 2).next_multiple_of(512), [0; 512]);
    let file = File::options().read(true).write(true).open(&path).unwrap();
    file.read_exact_at(&mut sector, offset).unwrap();

    restart_node(&cluster, "coordinator-0", || file.write_all_at(&[0; 512], offset).unwrap()).await;
    let line = wait_until(async || {
        let log = read_log(&cluster, "coordinator-0");
        log.lines().find(|line| line.contains(path.to_str().unwrap())).map(String::from).ok_or(log.clone())
    })
    .await;
    assert!(line.contains("is corrupt") && line.contains("restore a backup"), "{line}");

    file.write_all_at(&sector, offset).unwrap();
    HttpClient::new(&cluster.get_node("coordinator-0").http_address).wait_for_response("/readyz", 200, "").await;
    assert_eq!(query_rows(&client, "SELECT count(*) FROM t").await, ["100"]);
}

#[tokio::test]
async fn a_replica_replaces_a_checkpoint_that_is_corrupt_when_it_is_sent() {
    let flags = [
        "--coordinators=1",
        "--frontends=1",
        "--clusters=1",
        "--workers-per-cluster=1",
        "--set=ingest.checkpoint-bytes=1000",
    ];
    let cluster = TestCluster::start(&flags);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE t (id int PRIMARY KEY)").await;
    query_rows(&client, "INSERT INTO t SELECT generate_series(1, 2000)").await;
    let get_log_directory = |name| cluster.get_node(name).data_dir.join("logs/0");
    let senders = ["ingest-0", "ingest-1"];
    for directory in senders.map(get_log_directory) {
        let path = wait_until(async || list_files(&directory, "snapshot").pop().ok_or("no checkpoint".into())).await;
        let mut bytes = fs::read(&path).unwrap();
        bytes[1000] ^= 1;
        fs::write(path, bytes).unwrap();
    }

    // An empty replica needs a checkpoint only once the coordinator has discarded the cuts that it covers.
    let sender = wait_until(async || {
        let discard_files = || fs::remove_dir_all(get_log_directory("ingest-2")).unwrap();
        restart_node(&cluster, "ingest-2", discard_files).await;
        HttpClient::new(&cluster.get_node("ingest-2").http_address).wait_for_response("/readyz", 200, "").await;
        let has_copy = |name: &&'static str| !list_files(&get_log_directory(name), "corrupt").is_empty();
        senders.into_iter().find(has_copy).ok_or("no replica has sent its checkpoint".into())
    })
    .await;
    assert!(read_log(&cluster, sender).contains("is corrupt: its checksum does not match"));
    senders.iter().for_each(|name| cluster.get_node(name).send_signal(libc::SIGSTOP));
    assert_eq!(query_rows(&client, "SELECT sum(id) FROM t").await, ["2001000"]);
}
