//! The changes of one timestamp move in chunks, so no limit on messages bounds them.

use std::sync::Arc;

use tidemark_client::{HistoryClient, HistorySource};
use tidemark_dataplane::{ArchiveCopier, HistoryDirectory, HistoryFile, upload_file};
use tidemark_repr::{Datum, NodeId, Row, Timestamp, UpdateBatch};

use crate::fixture::*;

const MAX_CHUNK_BYTES: usize = 5 << 20;
/// The number of rows of 100 kB at each timestamp.
const ROW_COUNTS: [(Timestamp, i64); 5] = [(110, 1), (120, 200), (121, 90), (130, 2), (140, 50)];

fn list_expected_keys(after: Timestamp) -> Vec<(Timestamp, i64)> {
    let later_counts = ROW_COUNTS.into_iter().filter(|(timestamp, _)| *timestamp > after);
    later_counts.flat_map(|(timestamp, row_count)| (0..row_count).map(move |key| (timestamp, key))).collect()
}

fn list_keys(batches: &[UpdateBatch]) -> impl Iterator<Item = (Timestamp, i64)> {
    let rows = batches.iter().flat_map(|batch| batch.rows.iter().map(|(row, _)| (batch.timestamp, row)));
    rows.map(|(timestamp, row)| (timestamp, row.get_datum(0).as_int().unwrap() % 1000))
}

async fn assert_bounded_chunks(client: &HistoryClient, source: HistorySource) {
    for start in [AS_OF, 119, 120, 121, 139] {
        let (mut keys, mut after, mut cursor) = (Vec::new(), start, None);
        while after < 149 {
            let (chunk, next_cursor) = client.fetch_change_chunk(source, after, cursor).await.unwrap();
            assert!(chunk.batches.iter().map(UpdateBatch::get_byte_size).sum::<usize>() < MAX_CHUNK_BYTES);
            keys.extend(list_keys(&chunk.batches));
            (after, cursor) = (chunk.upper - 1, next_cursor);
        }
        assert_eq!(keys, list_expected_keys(start), "after {start}");
    }
    let changes = client.fetch_changes(source, 119).await.unwrap();
    let expected = list_expected_keys(119).into_iter().filter(|(timestamp, _)| *timestamp < changes.upper);
    assert!(changes.upper > 120 && list_keys(&changes.batches).eq(expected));
}

#[tokio::test]
async fn a_large_timestamp_is_read_copied_and_uploaded_in_chunks() {
    let deployment = Deployment::start().await;
    let (producer, _archiver) = (deployment.start_worker(1).await, deployment.start_worker(2).await);
    let view = deployment.create_view("totals", &[1]);
    deployment.retain_history(view, &[2], AS_OF);
    let (hosted, text) = (producer.host.create_partition(view, vec![0], AS_OF), "x".repeat(100_000));
    for (timestamp, row_count) in ROW_COUNTS {
        let pack_row = |key| Row::pack([Datum::Int(timestamp as i64 * 1000 + key), Datum::Text(&text)]);
        hosted.append(UpdateBatch::new(timestamp, (0..row_count).map(|key| (pack_row(key), 1)).collect()));
    }
    hosted.advance_upper(150);
    let client = HistoryClient::new(deployment.client_view.clone());
    assert_bounded_chunks(&client, HistorySource::new(NodeId(1), view)).await;

    let path = tempfile::tempdir().unwrap();
    let directory = HistoryDirectory::open(path.path().into(), true, u64::MAX).unwrap();
    let mut copier = ArchiveCopier::new(client.clone(), directory, view);
    while copier.get_upper() < 150 {
        run_with_timeout(copier.copy_missing_times(AS_OF..150)).await.unwrap();
    }
    drop(producer);
    let archive = HistorySource::new(NodeId(2), view);
    for path in tidemark_runtime::fs::list_directory(path.path()).unwrap() {
        let file = HistoryFile::load_description(path).unwrap().unwrap();
        upload_file(&client, archive, Arc::new(file)).await.unwrap();
    }
    assert_bounded_chunks(&client, archive).await;
}
