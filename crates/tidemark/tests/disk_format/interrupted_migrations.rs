//! The data directory of each release must open whole after its first start was killed at any file operation.
//!
//! `KILL_OPERATION_STRIDE=1` tries every operation instead of a sample.

use std::path::Path;
use std::process::Stdio;

use crate::common::{TestCluster, compile_preloaded_library, get_binary_path, wait_until};
use crate::disk_format::format_1::{self, TOPOLOGY, check_objects, extract_archive_directory};
use crate::disk_format::{format_2, format_2_extended};

const DEFAULT_STRIDE: usize = 41;
/// A bound on the operations before `tidemark up` serves a fixture.
const MAX_OPERATION_COUNT: usize = 200;

fn list_kill_operations() -> impl Iterator<Item = usize> {
    let stride = std::env::var("KILL_OPERATION_STRIDE").map_or(DEFAULT_STRIDE, |text| text.parse().unwrap());
    (stride..=MAX_OPERATION_COUNT).step_by(stride)
}

/// Runs `tidemark up` on `data_directory` until `kill_operation`, and waits for the exit of all its processes.
/// A deployment that serves before that operation is killed then.
async fn run_until_killed(data_directory: &Path, flags: &[&str], kill_operation: usize) {
    let library_directory = tempfile::tempdir().unwrap();
    let counter = tempfile::NamedTempFile::new().unwrap();
    let manifest_path = data_directory.join("cluster.json");
    let mut command = tokio::process::Command::new(get_binary_path());
    command.env("LD_PRELOAD", compile_preloaded_library("disk_format/kill_at_operation.c", library_directory.path()));
    command.env("OPERATION_COUNTER_PATH", counter.path()).env("KILL_OPERATION", kill_operation.to_string());
    command.args(["up", "--port=0", "--data-dir"]).arg(data_directory).args(flags);
    let mut supervisor = command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let operation_count = wait_until(async || {
        let operation_count = counter.as_file().metadata().unwrap().len() as usize;
        let is_finished = operation_count >= kill_operation || manifest_path.exists();
        is_finished.then_some(operation_count).ok_or(format!("{operation_count} of {kill_operation} operations"))
    })
    .await;
    assert!(operation_count > 0, "the preloaded library intercepted no operation");
    println!("killed after {operation_count} operations, with KILL_OPERATION={kill_operation}");
    supervisor.kill().await.unwrap();
    wait_until(async || counter.as_file().try_lock().map_err(|error| format!("a node still runs: {error}"))).await;
    std::fs::remove_file(manifest_path).ok();
}

/// Starts the data of `archive` after two killed starts, so that the recovery from the first is interrupted too.
async fn start_after_kills(archive: &str, flags: &[&str], kill_operation: usize) -> TestCluster {
    let directory = extract_archive_directory(archive, "data");
    for operation in [kill_operation, kill_operation.div_ceil(2)] {
        run_until_killed(directory.path(), flags, operation).await;
    }
    TestCluster::start_in(directory, flags)
}

#[tokio::test]
async fn format_1_opens_whole_after_a_killed_migration() {
    for kill_operation in list_kill_operations() {
        format_1::check_deployment(&start_after_kills("files.tar.gz", &TOPOLOGY, kill_operation).await).await;
    }
}

#[tokio::test]
async fn format_2_opens_whole_after_a_killed_migration() {
    for kill_operation in list_kill_operations() {
        let cluster = start_after_kills(format_2::ARCHIVE, &TOPOLOGY, kill_operation).await;
        format_2::check_history(&cluster).await;
        check_objects(&cluster, format_2::EXPECTED_FILE).await;
    }
}

#[tokio::test]
async fn extended_format_2_opens_whole_after_a_killed_migration() {
    let topology = [&TOPOLOGY[..], &["--serving-workers=1"]].concat();
    for kill_operation in list_kill_operations() {
        let cluster = start_after_kills(format_2_extended::ARCHIVE, &topology, kill_operation).await;
        format_2_extended::check_deployment(&cluster).await;
        check_objects(&cluster, format_2_extended::EXPECTED_FILE).await;
    }
}
