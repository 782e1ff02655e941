//! Reads and writes that exceed what a partition copies at a time.

use std::ops::Bound;
use std::sync::Arc;

use tidemark_repr::memory::measure_retained_bytes;
use tidemark_repr::{Datum, Diff, Key, Row, Timestamp, consolidate};
use tidemark_store::{Change, KeyRange, Partition, ReadError, Retention, Scan, ScanOrder, Selection};

const ROW_COUNT: i64 = 20_000;

/// Thousands of rows have the same value in the column 1.
fn build_row(id: i64, version: i64) -> Row {
    Row::pack([Datum::Int(id), Datum::Int((id * 7919 + version) % 5), Datum::Text(&"x".repeat(1000))])
}

fn write_rows(partition: &Partition, timestamp: Timestamp, ids: impl Iterator<Item = i64>, version: i64) {
    let rows = Vec::from_iter(ids.map(|id| build_row(id, version)));
    partition.apply_upserts(timestamp, rows.iter().map(|row| Change::Upsert(row)));
}

fn create_partition() -> Arc<Partition> {
    let partition = Arc::new(Partition::new(vec![0], 1));
    write_rows(&partition, 1, 0..ROW_COUNT, 0);
    partition.advance_upper(2);
    partition
}

fn collect_rows(scan: Scan) -> Vec<(Row, Diff)> {
    scan.flat_map(|chunk| Vec::from_iter(chunk.iter().map(|(row, count)| (row.to_row(), count)))).collect()
}

fn assert_equal_rows(mut actual: Vec<(Row, Diff)>, mut expected: Vec<(Row, Diff)>) {
    consolidate(&mut actual);
    consolidate(&mut expected);
    assert!(actual == expected, "{} rows instead of {}", actual.len(), expected.len());
}

#[test]
fn an_ordered_scan_without_an_index_returns_each_row_once_and_copies_little_for_the_first() {
    let partition = create_partition();
    write_rows(&partition, 2, (0..ROW_COUNT + 500).step_by(100), 1);
    partition.apply_upserts(2, [Change::Delete(&Key::pack([Datum::Int(7)]))]);
    partition.advance_upper(3);
    partition.compact(&Retention { since: 1, index_since: 2, snapshots: Vec::new() });
    for (timestamp, order) in [(1, ScanOrder::Ascending), (1, ScanOrder::Descending), (2, ScanOrder::Descending)] {
        let range = KeyRange { columns: [1][..].into(), lower: Bound::Unbounded, upper: Bound::Unbounded, order };
        let start_scan = || partition.scan(timestamp, Selection::Range(Box::new(range.clone()))).unwrap();
        let mut scan = start_scan();
        let (_, copied_bytes) = measure_retained_bytes(|| scan.find(|chunk| !chunk.is_empty()));
        assert!(copied_bytes < 3 << 20, "{copied_bytes} bytes were copied");
        let rows = collect_rows(start_scan());
        let sign = if order == ScanOrder::Ascending { 1 } else { -1 };
        assert!(rows.is_sorted_by_key(|(row, _)| sign * row.get_datum(1).as_int().unwrap()));
        assert!(rows.iter().all(|(_, count)| *count == 1));
        assert_equal_rows(rows, collect_rows(partition.scan(timestamp, Selection::All).unwrap()));
    }
}

#[test]
fn the_changes_of_an_open_timestamp_leave_memory_while_a_scan_keeps_its_rows() {
    let partition = create_partition();
    partition.set_indexes(&[vec![1]]);
    assert!(partition.build_indexes(usize::MAX));
    let (running_scan, mut updates) = (partition.scan(1, Selection::All).unwrap(), Vec::new());
    for slice_index in 0..20 {
        write_rows(&partition, 5, (slice_index..ROW_COUNT).step_by(15), slice_index);
        let keys = Vec::from_iter((slice_index..ROW_COUNT).step_by(90).map(|id| Key::pack([Datum::Int(id)])));
        // Some of these stay unsealed while the history is freed.
        partition.apply_slice(5, keys.iter().map(Change::Delete), usize::MAX);
        assert_eq!(partition.seal_slice(5, if slice_index < 19 { 50_000 } else { usize::MAX }), slice_index < 19);
        for batch in partition.take_open_changes(5) {
            updates.extend(batch.rows.iter().map(|(row, diff)| (row.to_row(), diff)));
        }
        assert_eq!(partition.get_stats().changelog_bytes, 0);
        assert_eq!(partition.scan(1, Selection::All).err(), Some(ReadError::Compacted { since: 5 }));
        assert_eq!(partition.scan(5, Selection::All).err(), Some(ReadError::Incomplete { upper: 2 }));
    }
    partition.advance_upper(6);
    let old_rows = Vec::from_iter((0..ROW_COUNT).map(|id| (build_row(id, 0), 1)));
    assert_equal_rows(collect_rows(running_scan), old_rows.clone());
    let expected = [old_rows, updates].concat();
    assert_equal_rows(collect_rows(partition.scan(5, Selection::All).unwrap()), expected.clone());
    let range =
        KeyRange { columns: [1][..].into(), lower: Bound::Unbounded, upper: Bound::Unbounded, order: ScanOrder::Any };
    assert_equal_rows(collect_rows(partition.scan(5, Selection::Range(Box::new(range))).unwrap()), expected);
}

#[test]
fn a_compressed_history_is_read_one_block_at_a_time_and_counts_with_its_resident_size() {
    let partition = create_partition();
    for timestamp in 2..202 {
        write_rows(&partition, timestamp, 0..50, timestamp as i64);
    }
    partition.advance_upper(202);
    while partition.compress_changes(202) {}
    let stats = partition.get_stats();
    assert!(stats.compression_savings_bytes > stats.changelog_bytes / 2, "{stats:?}");
    let mut changes = partition.read_changes(10, 190).unwrap();
    let (first, retained_bytes) = measure_retained_bytes(|| changes.next());
    assert!(retained_bytes < 1 << 20, "{retained_bytes} bytes were decompressed");
    let expected = partition.get_changes(10, usize::MAX).unwrap().batches;
    assert!(first.into_iter().chain(changes).eq(expected.into_iter().filter(|batch| batch.timestamp <= 190)));
}
