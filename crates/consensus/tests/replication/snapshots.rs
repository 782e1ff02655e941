//! Registration, installation and download of snapshots.

use std::fs;
use std::io::{Read, Write};

use tidemark_consensus::{Error, Group, Snapshot};
use tidemark_repr::{LogPosition, NodeId};

use crate::cluster::{Cluster, wait_until};

async fn register_snapshot(group: &Group, position: LogPosition, contents: &[u8]) {
    let mut file = group.create_snapshot_file().await.unwrap();
    file.write_all(contents).unwrap();
    group.register_snapshot(position, file).await.unwrap();
}

fn assert_snapshot(snapshot: Option<Snapshot>, position: LogPosition, expected: &[u8]) {
    let (mut snapshot, mut contents) = (snapshot.unwrap(), Vec::new());
    snapshot.file.read_to_end(&mut contents).unwrap();
    assert_eq!(snapshot.position, position);
    assert!(contents == expected, "the snapshot's contents differ");
}

#[tokio::test]
async fn snapshot_compacts_the_log_and_survives_a_restart() {
    let mut cluster = Cluster::start(1).await;
    let committed = cluster.commit_entries(100).await;
    let (group, position) = (&cluster.groups[&1], committed[89].0);
    register_snapshot(group, position, b"first").await;
    register_snapshot(group, position, b"same position").await;
    register_snapshot(group, committed[10].0, b"older").await;
    wait_until("the deletion of segments", || cluster.list_files(1, "wal").len() <= 2).await;
    assert!(matches!(group.read_entries(0, position).await, Err(Error::Compacted { .. })));
    assert_eq!(cluster.list_files(1, "snapshot").len(), 1);

    cluster.stop_all().await;
    let group = cluster.start_node(1).await.unwrap();
    assert_snapshot(group.open_snapshot().await.unwrap(), position, b"same position");
    cluster.assert_replicated(&committed[90..]).await;
    cluster.assert_replicated(&cluster.commit_entries(1).await).await;
}

#[tokio::test]
async fn lagging_and_corrupt_members_install_the_leaders_snapshot() {
    let mut cluster = Cluster::start(3).await;
    cluster.assert_replicated(&cluster.commit_entries(5).await).await;
    cluster.stop_node(3).await;
    let committed = cluster.commit_entries(60).await;
    let position = committed[54].0;
    let contents: Vec<u8> = (0..2_500_000u32).map(|offset| (offset % 251) as u8).collect();
    for (&node, group) in &cluster.groups {
        register_snapshot(group, position, &contents).await;
        wait_until("the deletion of segments", || cluster.list_files(node, "wal").len() <= 2).await;
    }
    for _ in 0..2 {
        let group = cluster.start_node(3).await.unwrap();
        cluster.assert_replicated(&committed[55..]).await;
        assert!(matches!(group.read_entries(0, position).await, Err(Error::Compacted { .. })));
        assert_snapshot(group.open_snapshot().await.unwrap(), position, &contents);
        assert_snapshot(group.download_snapshot(NodeId(1)).await.unwrap(), position, &contents);
        cluster.stop_node(3).await;
        fs::write(&cluster.list_files(3, "snapshot")[0], b"corrupt").unwrap();
    }
}

#[tokio::test]
async fn leader_replaces_unreadable_entries_with_a_snapshot() {
    let trace_file = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().with_max_level(tracing::Level::WARN);
    // The nodes run on other threads, so the subscriber is global.
    subscriber.with_writer(trace_file.reopen().unwrap()).init();
    let mut cluster = Cluster::start(3).await;
    cluster.assert_replicated(&cluster.commit_entries(5).await).await;
    cluster.stop_node(3).await;
    let committed = cluster.commit_entries(100).await;
    cluster.assert_replicated(&committed).await;
    for node in [1, 2] {
        fs::write(&cluster.list_files(node, "wal")[1], b"").unwrap();
    }
    let lagging = cluster.start_node(3).await.unwrap();
    let groups = [&cluster.groups[&1], &cluster.groups[&2]];
    let has_error = |group: &Group| group.get_status().storage_error.is_some();
    wait_until("the request", || groups.iter().any(|group| has_error(group) && group.is_snapshot_requested())).await;
    for group in groups {
        register_snapshot(group, committed[99].0, b"state").await;
    }
    cluster.assert_replicated(&cluster.commit_entries(1).await).await;
    assert_snapshot(lagging.open_snapshot().await.unwrap(), committed[99].0, b"state");
    wait_until("the recovery", || !groups.into_iter().any(has_error)).await;
    let trace = fs::read_to_string(trace_file).unwrap();
    assert!(trace.contains("cannot read the entries") && !trace.contains("violates the API contract"), "{trace}");
}

#[tokio::test]
async fn installation_waits_until_the_manifest_can_be_written() {
    let cluster = Cluster::start(3).await;
    cluster.assert_replicated(&cluster.commit_entries(5).await).await;
    let [lagging, _] = cluster.get_followers(cluster.wait_for_leader().await);
    cluster.isolate_node(lagging);
    let position = cluster.commit_entries(60).await[59].0;
    for (&node, group) in cluster.groups.iter().filter(|(node, _)| **node != lagging) {
        register_snapshot(group, position, b"state").await;
        wait_until("the deletion of segments", || cluster.list_files(node, "wal").len() <= 2).await;
    }
    let manifest_path = cluster.get_directory(lagging).join("snapshot.manifest");
    fs::create_dir(&manifest_path).unwrap();
    cluster.unblock_requests();
    let group = &cluster.groups[&lagging];
    wait_until("the error", || group.get_status().storage_error.is_some()).await;

    fs::remove_dir(manifest_path).unwrap();
    cluster.assert_replicated(&cluster.commit_entries(1).await).await;
    assert_snapshot(group.open_snapshot().await.unwrap(), position, b"state");
    wait_until("the recovery", || group.get_status().storage_error.is_none()).await;
}

#[tokio::test]
async fn failed_registration_leaves_no_data_file() {
    let cluster = Cluster::start(1).await;
    let (group, position) = (&cluster.groups[&1], cluster.commit_entries(1).await[0].0);
    fs::create_dir(cluster.get_directory(1).join("snapshot.manifest")).unwrap();
    assert!(group.register_snapshot(position, group.create_snapshot_file().await.unwrap()).await.is_err());
    assert_eq!(cluster.list_files(1, "snapshot").len() + cluster.list_files(1, "tmp").len(), 0);
}
