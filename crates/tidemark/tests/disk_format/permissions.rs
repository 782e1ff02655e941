//! The modes of data directories.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, BufReader};

use crate::common::{TestCluster, get_binary_path, query_rows, reserve_address};
use crate::disk_format::format_1::{TOPOLOGY, extract_directory};

#[tokio::test]
async fn only_the_owner_can_read_the_replicas_in_an_existing_directory() {
    let cluster = TestCluster::start_in(extract_directory("data"), &TOPOLOGY);
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 3").await;
    query_rows(&client, "INSERT INTO t SELECT n FROM stops, generate_series(1, 50) n WHERE id = 1").await;
    for replica in ["coordinator-0/coordinator", "ingest-0/logs/0", "ingest-0/logs/3"] {
        let directory = cluster.get_directory().join(replica);
        let files = ["wal", "snapshot"].map(|extension| crate::disk_format::list_files(&directory, extension)).concat();
        assert!(!files.is_empty());
        for path in files.iter().chain([&directory]) {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
        }
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_coordinator_starts_under_a_parent_that_it_cannot_list() {
    let parent = tempfile::tempdir().unwrap();
    let data_directory = parent.path().join("data");
    fs::create_dir(&data_directory).unwrap();
    fs::set_permissions(parent.path(), Permissions::from_mode(0o111)).unwrap();
    let (address, _reserved_port) = reserve_address();

    let mut command = tokio::process::Command::new("setpriv");
    if parent.path().read_dir().is_ok() {
        // The superuser ignores modes unless it lacks these capabilities.
        command.args(["--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search"]);
    }
    command.arg(get_binary_path()).args([
        "node",
        "--role=coordinator",
        "--name=c",
        "--initialize",
        "--http-listen=127.0.0.1:0",
    ]);
    command
        .args([format!("--listen={address}"), format!("--coordinators={address}")])
        .arg("--data-dir")
        .arg(data_directory);
    let mut node = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let (mut output, mut log) = (BufReader::new(node.stderr.take().unwrap()), String::new());
    while !log.contains("leading the coordinators") {
        let byte_count = output.read_line(&mut log).await.unwrap();
        assert!(byte_count > 0, "the coordinator exited: {log}");
    }
    node.kill().await.unwrap();
    fs::set_permissions(parent.path(), Permissions::from_mode(0o700)).unwrap();
}
