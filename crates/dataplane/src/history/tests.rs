use tidemark_client::ClusterView;
use tidemark_protocol::history::{Extent, HistoryOperation, HistoryReply, HistoryRequest};
use tidemark_repr::{CollectionId, Datum, NodeId, PartitionId, Row, SqlError, SqlState, UpdateBatch};
use tidemark_runtime::{Network, NetworkConfig};
use tidemark_store::{Changes, Selection};
use tokio::sync::watch;

use super::*;
use crate::{HostConfig, PartitionHost};

const PARTITION: PartitionId = PartitionId::new(CollectionId(1), 0);

/// Returns a batch with `diff` times one error and a row of 1 MB for each of `keys`.
fn build_batch(timestamp: u64, keys: std::ops::Range<i64>, diff: i64) -> UpdateBatch {
    let text = "x".repeat(1_000_000);
    let rows = keys.map(|key| (Row::pack([Datum::Int(key), Datum::Text(&text)]), diff)).collect();
    UpdateBatch { timestamp, rows, errors: vec![(SqlError::internal("e"), diff)] }
}

/// Returns the keys in the snapshot at `timestamp`, and its number of errors.
async fn read_snapshot(host: &PartitionHost, timestamp: u64) -> (Vec<i64>, i64) {
    let (mut keys, mut error_count, mut next) = (Vec::new(), 0, Some(HistoryOperation::OpenSnapshot(timestamp)));
    while let Some(operation) = next {
        let request = HistoryRequest { partition: PARTITION, process_nonce: None, operation };
        let reply = HistoryServer::handle_request(host.state.clone(), request).await.unwrap();
        let HistoryReply::Rows(batch, cursor) = reply else { panic!("unexpected reply {reply:?}") };
        assert_eq!(batch.timestamp, timestamp);
        keys.extend(batch.rows.iter().map(|(row, diff)| (row.iter().next().unwrap().as_int().unwrap(), diff)));
        error_count += batch.errors.iter().map(|(_, diff)| diff).sum::<i64>();
        next = cursor.map(HistoryOperation::ContinueScan);
    }
    tidemark_repr::consolidate(&mut keys);
    assert!(keys.iter().all(|(_, diff)| *diff == 1), "{keys:?}");
    (keys.into_iter().map(|(key, _)| key).collect(), error_count)
}

#[tokio::test]
async fn a_large_snapshot_is_served_without_the_memory_of_reads() {
    let cluster = ClusterView {
        node_id: NodeId(1),
        network: Network::bind(NetworkConfig::for_loopback("node", "test")).await.unwrap(),
        metadata: watch::Sender::default().subscribe(),
        published: watch::Sender::default().subscribe(),
        compaction: watch::Sender::default().subscribe(),
        summary: watch::Sender::default().subscribe(),
        pace: watch::Sender::default().subscribe(),
        fallbacks: Default::default(),
        upgraded_at: 0,
    };
    let directory = tempfile::tempdir().unwrap();
    let host = PartitionHost::start(cluster, HostConfig::default(), directory.path()).unwrap();
    let files = &host.state.history;
    let writer = files.write_batches(None, vec![build_batch(10, 0..34, 1)], FilePurpose::Spill).await.unwrap();
    files.finish_file(writer, PARTITION, Extent::new_snapshot(10)).await.unwrap();
    let batches = vec![build_batch(12, 0..2, -1), build_batch(14, 34..36, 1), build_batch(16, 2..3, -1)];
    files.write_changes(PARTITION, 10, Changes { batches, upper: 20 }, FilePurpose::Spill).await.unwrap();
    let node = tidemark_repr::memory::NodeMemory::create();
    node.get_pool().set_limit_bytes(1 << 30);
    node.get_pool().record_sample(1 << 30);
    let _full_node = node.enter();
    let refusal =
        host.state.open_local_scan(PARTITION, None, 15, &Selection::All, tidemark_store::RowClass::ALL).await.err();
    assert!(
        matches!(refusal, Some(tidemark_protocol::replica::Refusal::Failed(error)) if error.state == SqlState::OUT_OF_MEMORY)
    );
    assert_eq!(read_snapshot(&host, 15).await, (Vec::from_iter(2..36), 1));

    // Before a replica's since and without a snapshot file, the spilled changes are undone.
    let batches = vec![build_batch(32, 0..36, -1), build_batch(34, 50..51, 1)];
    files.write_changes(PARTITION, 30, Changes { batches, upper: 41 }, FilePurpose::Spill).await.unwrap();
    let hosted = host.create_partition(PARTITION, vec![0], 40);
    hosted.append(build_batch(40, 50..52, 1));
    hosted.advance_upper(41);
    assert_eq!(read_snapshot(&host, 31).await, (Vec::from_iter((0..36).chain([51])), 1));
}

#[tokio::test(start_paused = true)]
async fn the_wait_after_a_failed_copy_ends_early_only_when_a_full_disk_gets_space() {
    use std::time::Duration;
    let path = tempfile::tempdir().unwrap();
    let directory = HistoryDirectory::open(path.path().into(), false, u64::MAX).unwrap();
    for (was_full, freed_after_ms, expected_seconds) in [(true, 2_500, 3), (true, 90_000, 80), (false, 0, 80)] {
        directory.set_reserve_bytes(u64::MAX);
        let started_at = tokio::time::Instant::now();
        let wait = async {
            archiver::wait_for_next_copy(&directory, Duration::from_secs(80), was_full.then_some(0)).await;
            started_at.elapsed().as_secs()
        };
        let free_space = async {
            tokio::time::sleep(Duration::from_millis(freed_after_ms)).await;
            directory.set_reserve_bytes(0);
        };
        assert_eq!(tokio::join!(wait, free_space).0, expected_seconds);
    }
}

#[tokio::test]
async fn a_verification_cannot_open_a_file_whose_deletion_has_started() {
    let path = tempfile::tempdir().unwrap();
    let directory = HistoryDirectory::open(path.path().into(), false, u64::MAX).unwrap();
    for timestamp in 1..=200 {
        let writer = directory.write_batches(None, Vec::new(), FilePurpose::Spill).await.unwrap();
        directory.finish_file(writer, PARTITION, Extent::new_snapshot(timestamp)).await.unwrap();
    }
    let listed_files = directory.get_files(PARTITION).list_weak_files();
    let open_file = listed_files[0].upgrade().unwrap();
    directory.expire_files(|_| FileRetention { since: u64::MAX, is_archive: false, is_revocable: true });
    let count_readable_files = async { listed_files.iter().filter_map(std::sync::Weak::upgrade).count() };
    assert_eq!(tokio::join!(biased; directory.delete_obsolete_files(), count_readable_files).1, 1);
    assert_eq!(tidemark_runtime::fs::list_directory(path.path()).unwrap(), std::slice::from_ref(&open_file.path));
}

#[tokio::test(start_paused = true)]
async fn failures_without_progress_count_as_a_stall() {
    let mut progress = archiver::CopyProgress::default();
    let attempts = [(10, false, false), (10, true, false), (10, false, true), (20, false, false), (20, false, false)];
    for (upper, is_success, is_stalled) in attempts {
        assert_eq!(progress.record_attempt(upper, is_success), is_stalled);
        tokio::time::sleep(std::time::Duration::from_secs(31)).await;
    }
}
