//! What is acknowledged has left fsynced evidence, and nothing is served before that evidence is checked.

use std::fs;
use std::path::Path;

use crate::common::{compile_preloaded_library, query_rows};
use crate::fencing::deployment::{Deployment, insert_and_check_items};
use crate::fencing::old_directories::LOST_CUTS;
use crate::fencing::witnesses::{WAITING_FOR_WITNESSES, reset_witnesses};

/// Starts one coordinator and `ingest_count` workers. The nodes of `role` record their fsyncs.
async fn start_with_observed_syncs(ingest_count: usize, role: &str) -> Deployment {
    let mut deployment = Deployment::start(1, ingest_count).await;
    deployment.kill_processes(role).await;
    let library = compile_preloaded_library("fencing/synced_copies.c", &deployment.get_path(""));
    deployment.environment.push(("LD_PRELOAD", library));
    deployment.start_nodes(role).await;
    deployment.environment.clear();
    deployment.wait_until_all_ready().await;
    deployment
}

fn discard_unsynced_contents(path: &Path) {
    fs::write(path, fs::read(path.with_added_extension("durable")).unwrap_or_default()).unwrap();
}

fn copy_running_directory(deployment: &Deployment, name: &str) {
    deployment.send_signal(name, libc::SIGSTOP);
    deployment.replace_directory("copy", &deployment.get_path(name));
    deployment.send_signal(name, libc::SIGCONT);
}

#[tokio::test]
async fn a_coordinator_copy_from_just_before_a_power_loss_is_refused() {
    for statement in ["DROP TABLE items", "DELETE FROM items WHERE id = 7"] {
        let mut deployment = start_with_observed_syncs(1, "ingest").await;
        let client = deployment.connect("frontend-0").await;
        let directory = deployment.get_path("ingest-0");
        let lagging_lineage = fs::read(directory.join("lineage.json")).unwrap();
        copy_running_directory(&deployment, "coordinator-0");
        query_rows(&client, statement).await;
        deployment.kill_processes("").await;

        fs::write(directory.join("lineage.json"), lagging_lineage).unwrap();
        discard_unsynced_contents(&directory.join("lineage.last"));
        deployment.replace_directory("coordinator-0", &deployment.get_path("copy"));
        deployment.start_nodes("").await;
        deployment.wait_for_failure("ingest-0", LOST_CUTS).await;
    }
}

#[tokio::test]
async fn a_sole_coordinator_refuses_a_destroyed_last_batch_after_a_power_loss() {
    const NAME: &str = "last_acknowledged_schema";
    let mut deployment = start_with_observed_syncs(1, "coordinator").await;
    query_rows(&deployment.connect("frontend-0").await, &format!("CREATE SCHEMA {NAME}")).await;
    deployment.kill_processes("").await;

    let directory = deployment.get_path("coordinator-0").join("coordinator");
    discard_unsynced_contents(&directory.join("wal.synced"));
    let path = crate::fencing::power_loss::find_file(&directory, "wal").unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(NAME.len()).position(|window| window == NAME.as_bytes()).unwrap();
    bytes[offset..].fill(0);
    fs::write(path, bytes).unwrap();
    deployment.start_nodes("coordinator").await;
    deployment.wait_for_failure("coordinator-0", "the log is corrupt").await;
}

#[tokio::test]
async fn a_forced_rejoin_on_an_old_disk_serves_nothing() {
    let mut deployment = Deployment::start(3, 3).await;
    deployment.kill_processes("coordinator-2").await;
    copy_running_directory(&deployment, "coordinator-1");
    insert_and_check_items(&deployment.connect("frontend-0").await, 21).await;
    deployment.kill_processes("").await;

    deployment.replace_directory("coordinator-1", &deployment.get_path("copy"));
    for name in ["coordinator-1", "coordinator-2"] {
        deployment.start_process(name, &["--force-coordinator-rejoin"]).await;
    }
    // This frontend has no evidence of its own.
    deployment.start_process("frontend-1", &[]).await;
    let wait_for_warning = |name| deployment.wait_for_log_line(name, WAITING_FOR_WITNESSES);
    tokio::select! {
        _ = deployment.connect("frontend-1") => panic!("a session has started before any ingest worker"),
        () = wait_for_warning("coordinator-1") => {}
        () = wait_for_warning("coordinator-2") => {}
    }
    deployment.start_nodes("ingest").await;
    deployment.wait_for_failure("frontend-1", LOST_CUTS).await;

    deployment.kill_processes("").await;
    for name in ["coordinator-1", "coordinator-2"] {
        fs::remove_dir_all(deployment.get_path(name)).unwrap();
    }
    // A worker that had not stored the last cut may have followed the old disks.
    for name in deployment.list_nodes("ingest") {
        fs::remove_file(deployment.get_path(&name).join("lineage.json")).unwrap();
    }
    deployment.start_nodes("").await;
    reset_witnesses(&deployment).await;
    insert_and_check_items(&deployment.connect("frontend-0").await, 22).await;
}
