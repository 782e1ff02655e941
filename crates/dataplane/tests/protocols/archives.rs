//! Copies of archives, and streams that reach a compacted time.

use std::path::Path;
use std::sync::Arc;

use tidemark_catalog::{Catalog, CatalogOp, RestoreStep};
use tidemark_client::{HistoryClient, HistorySource, StreamClient, StreamError, StreamOptions};
use tidemark_dataplane::{ArchiveCopier, HistoryDirectory, HistoryFile, HostConfig, upload_file};
use tidemark_protocol::history::Extent;
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::{Datum, Diff, NodeId, Row, Timestamp, UpdateBatch};
use tidemark_store::Changes;

use crate::fixture::*;

fn list_files(directory: &Path) -> impl Iterator<Item = std::path::PathBuf> {
    std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path())
}

/// The name of a file is `collection-index-lower-upper-nonce`, and the lower of a snapshot is 0.
fn count_snapshots(directory: &Path) -> usize {
    list_files(directory)
        .filter(|path| path.file_name().unwrap().to_str().unwrap().split('-').nth(2) == Some("0"))
        .count()
}

#[tokio::test]
async fn comparisons_of_an_archive_that_starts_after_its_since_add_no_snapshot() {
    let deployment = Deployment::start().await;
    let (worker, _archiver) = (deployment.start_worker(1).await, deployment.start_worker(2).await);
    let view = deployment.create_view("totals", &[1]);
    deployment.retain_history(view, &[2], AS_OF);
    let hosted = worker.host.create_partition(view, vec![0], 150);
    (150..=160).for_each(|timestamp| rewrite_rows(&hosted, timestamp, 5));
    let (client, directory) = (HistoryClient::new(deployment.client_view.clone()), tempfile::tempdir().unwrap());
    let files = HistoryDirectory::open(directory.path().into(), false, u64::MAX).unwrap();
    let mut copier = ArchiveCopier::new(client.clone(), files.clone(), view);
    assert!(copier.copy_missing_times(AS_OF..161).await.unwrap());
    for path in list_files(directory.path()) {
        let file = Arc::new(HistoryFile::load_description(path).unwrap().unwrap());
        upload_file(&client, HistorySource::new(NodeId(2), view), file).await.unwrap();
    }
    for timestamp in 161..165 {
        rewrite_rows(&hosted, timestamp, 5);
        assert!(copier.copy_missing_times(AS_OF..timestamp + 1).await.unwrap());
        assert_eq!((copier.get_upper(), count_snapshots(directory.path())), (timestamp + 1, 1));
    }
}

#[tokio::test]
async fn no_file_is_uploaded_after_a_restore_has_finished() {
    let deployment = Deployment::start().await;
    for step in [Catalog::default().build_restore_start(), RestoreStep::Finish] {
        deployment.apply_operation(CatalogOp::Restore { backup_timestamp: 1, step });
    }
    let (worker, _archiver) = (deployment.start_worker(1).await, deployment.start_worker(2).await);
    let view = deployment.create_view("totals", &[1]);
    deployment.retain_history(view, &[2], AS_OF);
    let hosted = worker.host.create_partition(view, vec![0], 150);
    rewrite_rows(&hosted, 150, 5);
    let (client, directory) = (HistoryClient::new(deployment.client_view.clone()), tempfile::tempdir().unwrap());
    let files = HistoryDirectory::open(directory.path().into(), false, u64::MAX).unwrap();
    assert!(ArchiveCopier::new(client.clone(), files, view).copy_missing_times(AS_OF..151).await.unwrap());
    let path = list_files(directory.path()).next().unwrap();
    let file = Arc::new(HistoryFile::load_description(path).unwrap().unwrap());
    let error = upload_file(&client, HistorySource::new(NodeId(2), view), file).await.unwrap_err();
    assert!(format!("{error:#}").contains("has finished the restore"), "{error:#}");
}

#[tokio::test]
async fn another_source_adds_a_snapshot_only_if_its_contents_differ() {
    let deployment = Deployment::start().await;
    let _archiver = deployment.start_worker(2).await;
    let view = deployment.create_view("totals", &[1]);
    deployment.retain_history(view, &[2], AS_OF);
    let directory = tempfile::tempdir().unwrap();
    let files = HistoryDirectory::open(directory.path().into(), false, u64::MAX).unwrap();
    for (upper, row_count, expected_count) in [(110, 5, 1), (120, 5, 1), (130, 6, 2), (140, 6, 2)] {
        let worker = deployment.start_worker(1).await;
        let hosted = worker.host.create_partition(view, vec![0], AS_OF);
        (AS_OF..upper).for_each(|timestamp| rewrite_rows(&hosted, timestamp, row_count));
        let mut copier = ArchiveCopier::new(HistoryClient::new(deployment.client_view.clone()), files.clone(), view);
        copier.copy_missing_times(AS_OF..upper).await.unwrap();
        assert_eq!((copier.get_upper(), count_snapshots(directory.path())), (upper, expected_count));
    }
}

/// Returns a batch with `diff` times a row of 1 MB for each of `keys`.
fn build_wide_batch(timestamp: Timestamp, keys: std::ops::Range<i64>, diff: Diff) -> UpdateBatch {
    let text = "x".repeat(1_000_000);
    UpdateBatch::new(timestamp, keys.map(|key| (Row::pack([Datum::Int(key), Datum::Text(&text)]), diff)).collect())
}

#[tokio::test]
async fn a_copied_snapshot_omits_the_expired_changes() {
    let deployment = Deployment::start().await;
    let _archiver = deployment.start_worker(2).await;
    let view = deployment.create_view("totals", &[]);
    deployment.retain_history(view, &[2], 150);
    let (client, target) = (HistoryClient::new(deployment.client_view.clone()), HistorySource::new(NodeId(2), view));
    let snapshot = vec![build_wide_batch(110, 0..14, 1)];
    client.write_file(target, None, snapshot, Some(Extent::new_snapshot(110))).await.unwrap();
    let cursor = client.write_file(target, None, vec![build_wide_batch(120, 0..12, -1)], None).await.unwrap();
    let extent = Some(Extent::new_changes(111..160));
    client.write_file(target, cursor, vec![build_wide_batch(122, 20..32, 1)], extent).await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let files = HistoryDirectory::open(directory.path().into(), false, u64::MAX).unwrap();
    ArchiveCopier::new(client, files, view).copy_missing_times(150..160).await.unwrap();
    let byte_count: u64 = list_files(directory.path()).map(|path| path.metadata().unwrap().len()).sum();
    assert_eq!(byte_count / 1_000_000, 14);
}

#[tokio::test]
async fn a_snapshot_may_take_the_whole_quota() {
    let deployment = Deployment::start().await;
    let config = HostConfig { history_quota_bytes: Some(9_000_000), ..HostConfig::default() };
    let _archiver = deployment.start_worker_with_config(2, config).await;
    let view = deployment.create_view("totals", &[]);
    deployment.retain_history(view, &[2], 150);
    let (client, target) = (HistoryClient::new(deployment.client_view.clone()), HistorySource::new(NodeId(2), view));
    let mut cursor = None;
    for (keys, diff) in [(0..3, 1), (0..2, -1), (3..5, 1)] {
        cursor = client.write_file(target, cursor, vec![build_wide_batch(150, keys, diff)], None).await.unwrap();
    }
    client.write_file(target, cursor, vec![build_wide_batch(150, 5..8, 1)], None).await.unwrap_err();
    client.write_file(target, None, vec![build_wide_batch(150, 0..10, 1)], None).await.unwrap_err();
}

#[tokio::test]
async fn a_stream_delivers_all_times_before_the_gap_of_its_fastest_source() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let [fast_view, slow_view] = ["fast", "slow"].map(|name| deployment.create_view(name, &[1]));
    let fast = worker.host.create_partition(fast_view, vec![0], 200);
    rewrite_rows(&fast, 200, 1);
    let changes = Changes { batches: vec![build_batch(110, &[(0, 110, 1)])], upper: 120 };
    worker.host.spill_changes(fast_view, AS_OF, changes).await.unwrap();
    let slow = load_partition(&worker, slow_view, 1);
    let sources = [fast_view, slow_view].map(|partition| StreamSource { partition, mfp: None });
    let mut stream =
        StreamClient::new(deployment.client_view.clone()).open(sources.into(), StreamStart::After { time: AS_OF });
    for timestamp in 101..120 {
        assert_pending(stream.recv()).await;
        rewrite_rows(&slow, timestamp, 1);
        assert_eq!(run_with_timeout(stream.recv()).await.unwrap().upper, timestamp + 1);
    }
    let expected = StreamError::Compacted { collection: fast_view.collection, timestamp: 119, since: 200 };
    assert_eq!(run_with_timeout(stream.recv()).await, Err(expected));
}

#[tokio::test]
async fn a_stream_reads_the_archive_of_an_earlier_build_only_if_it_accepts_earlier_results() {
    let mut deployment = Deployment::start().await;
    deployment.client_view.upgraded_at = 150;
    let (worker, _archiver) = (deployment.start_worker(1).await, deployment.start_worker(2).await);
    let view = deployment.create_view("totals", &[1]);
    deployment.retain_history(view, &[2], AS_OF);
    let hosted = worker.host.create_partition(view, vec![0], 200);
    rewrite_rows(&hosted, 200, 1);
    let (client, target) = (HistoryClient::new(deployment.client_view.clone()), HistorySource::new(NodeId(2), view));
    for (batch, extent) in [
        (build_batch(AS_OF, &[(7, 7, 1)]), Extent::new_snapshot(AS_OF)),
        (build_batch(160, &[(8, 8, 1)]), Extent::new_changes(AS_OF + 1..201)),
    ] {
        client.write_file(target, None, vec![batch], Some(extent)).await.unwrap();
    }
    for (accepts_earlier_results, timestamp, is_served) in [(false, 149, false), (false, 150, true), (true, 149, true)]
    {
        let options = StreamOptions { accepts_earlier_results, ..StreamOptions::default() };
        let streams = StreamClient::with_options(deployment.client_view.clone(), options);
        for start in [StreamStart::Snapshot { as_of: timestamp }, StreamStart::After { time: timestamp }] {
            let mut stream = streams.open(vec![StreamSource { partition: view, mfp: None }], start);
            let refusal = StreamError::Compacted { collection: view.collection, timestamp, since: 200 };
            let expected = (!is_served).then_some(refusal);
            assert_eq!(run_with_timeout(stream.recv()).await.err(), expected, "{start:?}, {options:?}");
        }
    }
}

#[tokio::test]
async fn a_stream_reads_times_that_the_replica_cannot_replay_from_an_archive_that_leads_to_its_rows() {
    // The replica starts with the row (0, 200) at 200. It has replayed the times from `replayed_since` without success.
    for (archived_value, replayed_since, is_served) in [(200, 120, true), (201, 120, false), (200, 121, false)] {
        let mut deployment = Deployment::start().await;
        deployment.client_view.upgraded_at = 300;
        let (worker, _archiver) = (deployment.start_worker(1).await, deployment.start_worker(2).await);
        let view = deployment.create_view("totals", &[1]);
        deployment.retain_history(view, &[2], AS_OF);
        let hosted = worker.host.create_partition(view, vec![0], 200);
        rewrite_rows(&hosted, 200, 1);
        rewrite_rows(&hosted, 210, 1);
        hosted.finish_history_replay(replayed_since);
        let client = HistoryClient::new(deployment.client_view.clone());
        // The builds differ after 200, so the stream must leave the archive there.
        let changes = vec![
            build_batch(160, &[(0, 7, -1), (0, archived_value, 1)]),
            build_batch(205, &[(0, archived_value, -1), (0, 9, 1)]),
        ];
        for (batches, extent) in [
            (vec![build_batch(AS_OF, &[(0, 7, 1)])], Extent::new_snapshot(AS_OF)),
            (changes, Extent::new_changes(AS_OF + 1..208)),
        ] {
            client.write_file(HistorySource::new(NodeId(2), view), None, batches, Some(extent)).await.unwrap();
        }
        let streams = StreamClient::new(deployment.client_view.clone());
        let sources = vec![StreamSource { partition: view, mfp: None }];
        let mut stream = streams.open(sources, StreamStart::Snapshot { as_of: 120 });
        if !is_served {
            let refusal = StreamError::Compacted { collection: view.collection, timestamp: 120, since: 200 };
            assert_eq!(run_with_timeout(stream.recv()).await.err(), Some(refusal));
            continue;
        }
        let (mut updates, mut upper) = (Vec::new(), 0);
        while upper <= 210 {
            let advance = run_with_timeout(stream.recv()).await.unwrap();
            for update in advance.updates {
                let rows = unpack_rows(&update.batch.rows).into_iter();
                updates.extend(rows.map(|(row, diff)| (update.batch.timestamp, row[1], diff)));
            }
            upper = advance.upper;
        }
        updates.sort_unstable();
        assert_eq!(updates, [(120, 7, 1), (160, 7, -1), (160, 200, 1), (210, 200, -1), (210, 210, 1)]);
    }
}

#[tokio::test]
async fn the_files_of_a_replica_prove_no_time_gone_while_another_replica_is_silent() {
    let deployment = Deployment::start().await;
    let (rebuilt, silent) = (deployment.start_worker(1).await, deployment.start_worker(2).await);
    let _archiver = deployment.start_worker(3).await;
    let view = deployment.create_view("totals", &[1, 2]);
    deployment.retain_history(view, &[3], AS_OF);
    let hosted = rebuilt.host.create_partition(view, vec![0], 200);
    rewrite_rows(&hosted, 200, 1);
    let replayed = Arc::new(tidemark_store::Partition::new(vec![0], 150));
    replayed.advance_upper(151);
    rebuilt.host.spill_snapshot(view, &replayed, 150).await.unwrap();
    let changes = Changes { batches: vec![build_batch(155, &[(0, 155, 1)])], upper: 160 };
    rebuilt.host.spill_changes(view, 150, changes).await.unwrap();
    let (client, directory) = (HistoryClient::new(deployment.client_view.clone()), tempfile::tempdir().unwrap());
    let span = client.fetch_span(HistorySource::new(NodeId(1), view), AS_OF).await.unwrap().unwrap();
    assert_eq!((span.since, span.is_live), (150, false));

    let files = HistoryDirectory::open(directory.path().into(), false, u64::MAX).unwrap();
    let mut copier = ArchiveCopier::new(client, files, view);
    copier.copy_missing_times(AS_OF..160).await.unwrap();
    assert_eq!(copier.get_upper(), 0);
    let original = silent.host.create_partition(view, vec![0], AS_OF);
    rewrite_rows(&original, 155, 1);
    original.advance_upper(160);
    copier.copy_missing_times(AS_OF..160).await.unwrap();
    assert_eq!((copier.get_upper(), count_snapshots(directory.path())), (160, 1));
}
