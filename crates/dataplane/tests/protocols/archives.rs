//! Copies of archives, and streams that reach a compacted time.

use std::path::Path;
use std::sync::Arc;

use tidemark_catalog::{Catalog, CatalogOp, RestoreStep};
use tidemark_client::{HistoryClient, HistorySource, StreamClient, StreamError};
use tidemark_dataplane::{ArchiveCopier, HistoryDirectory, HistoryFile, upload_file};
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::NodeId;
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
