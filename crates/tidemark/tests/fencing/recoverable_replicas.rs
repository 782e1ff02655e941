//! Replicas that have loaded a peer's checkpoint, and cannot recover from their own disk yet.

use std::fs;

use crate::common::{compile_preloaded_library, query_rows, wait_until};
use crate::fencing::deployment::{Deployment, insert_and_check_items};

/// Each is one cut. Together they are too few for an entry with cuts, and more than elections add.
const INSERT_COUNT: usize = 40;
const NEXT_ID: usize = 21 + INSERT_COUNT;

/// Starts a deployment whose log has all its entries, and whose cuts are only in checkpoints. The checkpoints of all
/// later processes fail until the file `fail-checkpoints` is removed.
async fn start_with_discarded_cuts(replica_count: usize) -> Deployment {
    let mut deployment = Deployment::start(1, replica_count).await;
    let client = deployment.connect("frontend-0").await;
    for id in 21..NEXT_ID {
        query_rows(&client, &format!("INSERT INTO items VALUES ({id})")).await;
    }
    deployment.kill_processes("ingest").await;
    for name in deployment.list_nodes("ingest") {
        deployment.start_process(&name, &["--checkpoint-bytes=1"]).await;
    }
    deployment.wait_until_all_ready().await;
    wait_until(async || {
        // The first checkpoint can precede the end of the replay, and the next one needs growth.
        query_rows(&client, "INSERT INTO items SELECT generate_series(1000, 9000)").await;
        query_rows(&client, "DELETE FROM items WHERE id >= 1000").await;
        let count = deployment.fetch_metric("coordinator-0", "tidemark_retained_cuts").await;
        (count < INSERT_COUNT as f64).then_some(()).ok_or(format!("{count} cuts are retained"))
    })
    .await;
    let library = compile_preloaded_library("fencing/failed_checkpoints.c", &deployment.get_path(""));
    deployment.environment.push(("LD_PRELOAD", library));
    fs::write(deployment.get_path("fail-checkpoints"), "").unwrap();
    deployment
}

#[tokio::test]
async fn a_drain_ends_only_after_the_checkpoint_of_the_successor() {
    let mut deployment = start_with_discarded_cuts(1).await;
    deployment.start_process("ingest-1", &[]).await;
    deployment.wait_until_ready("ingest-1").await;
    // The drain is refused while a busy machine makes the successor count as down.
    wait_until(async || {
        let output = deployment.run_tool("frontend-0", &["drain", "ingest-0", "--timeout=4s"]).await;
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("still holds").then_some(()).ok_or(format!("{output:?}"))
    })
    .await;
    deployment.wait_for_log_line("ingest-1", "cannot write a checkpoint").await;

    deployment.kill_processes("ingest-1").await;
    fs::remove_file(deployment.get_path("fail-checkpoints")).unwrap();
    deployment.start_process("ingest-1", &[]).await;
    deployment.wait_until_ready("ingest-1").await;
    let output = deployment.run_tool("frontend-0", &["drain", "ingest-0", "--timeout=60s"]).await;
    assert!(output.status.success(), "{output:?}");
    deployment.kill_processes("ingest").await;
    deployment.start_process("ingest-1", &[]).await;
    deployment.wait_until_ready("ingest-1").await;
    insert_and_check_items(&deployment.connect("frontend-0").await, NEXT_ID).await;
}

#[tokio::test]
async fn an_emptied_replica_is_ready_only_after_its_checkpoint() {
    let mut deployment = start_with_discarded_cuts(3).await;
    deployment.kill_processes("ingest-2").await;
    fs::remove_dir_all(deployment.get_path("ingest-2")).unwrap();
    deployment.start_nodes("ingest-2").await;
    deployment.wait_for_log_line("ingest-2", "cannot write a checkpoint").await;
    deployment.wait_until_unready("ingest-2", "log 0 cannot recover from this worker's disk yet").await;

    fs::remove_file(deployment.get_path("fail-checkpoints")).unwrap();
    deployment.wait_until_all_ready().await;
    insert_and_check_items(&deployment.connect("frontend-0").await, NEXT_ID).await;
}
