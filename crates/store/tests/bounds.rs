//! The memory of rows and of held snapshots, and the work of scans. Work is counted in chunks, not in time.

use std::ops::{Bound, Range};
use std::sync::Arc;

use tidemark_repr::memory::measure_retained_bytes;
use tidemark_repr::{Datum, Key, Row, Timestamp, UpdateBatch};
use tidemark_store::{Change, KeyRange, Partition, Retention, ScanOrder, Selection};

fn build_row(key: i64, text_length: usize) -> Row {
    Row::pack([Datum::Int(key), Datum::Text(&"x".repeat(text_length))])
}

/// Writes and completes the partition's upper. Returns that time.
fn write_rows(partition: &Partition, rows: &[Row], deleted_keys: impl IntoIterator<Item = i64>) -> Timestamp {
    let keys: Vec<_> = deleted_keys.into_iter().map(|key| Key::pack([Datum::Int(key)])).collect();
    let time = partition.get_upper();
    partition.apply_upserts(time, keys.iter().map(Change::Delete).chain(rows.iter().map(|row| Change::Upsert(row))));
    partition.advance_upper(time + 1);
    time
}

fn build_rows(keys: Range<i64>, text_length: usize) -> Vec<Row> {
    keys.map(|key| build_row(key, text_length)).collect()
}

fn compact_to_upper(partition: &Partition, snapshots: &[Timestamp]) {
    let since = partition.get_upper() - 1;
    partition.compact(&Retention { since, index_since: since, snapshots: snapshots.to_vec() });
}

fn create_indexed_partition() -> Arc<Partition> {
    let partition = Arc::new(Partition::new(vec![0], 0));
    partition.set_indexes(&[vec![0]]);
    assert!(partition.build_indexes(usize::MAX));
    partition
}

fn select_in_order(order: ScanOrder) -> Selection {
    Selection::Range(Box::new(KeyRange {
        columns: [0][..].into(),
        lower: Bound::Unbounded,
        upper: Bound::Unbounded,
        order,
    }))
}

#[test]
fn a_row_of_64_bytes_or_more_takes_at_most_one_and_a_half_times_its_size() {
    // The row counts cover one growth cycle of the primary index.
    let small_rows = (40_000..64_000).step_by(3000).map(|row_count| (row_count, 50));
    for (row_count, min_text_length) in small_rows.chain([(20_000, 250), (3000, 2100), (500, 8200), (100, 70_000)]) {
        let (partition, mut stored_bytes) = (Partition::new(vec![0], 0), 0);
        for round in 0..4 {
            let vary_row = |key: i64| build_row(key, min_text_length + ((key + round) * (round + 1) % 21) as usize);
            let rows: Vec<_> = (0..row_count).map(vary_row).collect();
            let write_and_compact = || {
                write_rows(&partition, &rows, []);
                compact_to_upper(&partition, &[]);
            };
            stored_bytes += measure_retained_bytes(write_and_compact).1;
            let encoded_bytes: usize = rows.iter().map(|row| row.as_bytes().len()).sum();
            let live_bytes = partition.get_stats().live_bytes;
            assert!(
                round > 0 || stored_bytes.abs_diff(live_bytes) < 1000,
                "{live_bytes} of {stored_bytes} bytes are counted"
            );
            assert!(live_bytes <= encoded_bytes * 3 / 2, "{encoded_bytes} bytes take {live_bytes} in round {round}");
        }
    }
}

#[test]
fn memory_and_scans_follow_the_rows_that_remain_after_a_mass_deletion() {
    const ROW_COUNT: i64 = 300_000;
    for kept_interval in [30_000, 100] {
        let partition = create_indexed_partition();
        write_rows(&partition, &build_rows(0..ROW_COUNT, 60), []);
        let full_bytes = partition.get_stats().live_bytes;
        let time = write_rows(&partition, &[], (0..ROW_COUNT).filter(|key| key % kept_interval != 0));
        let kept_count = (ROW_COUNT / kept_interval) as usize;
        // The first round is before compaction, when every deleted row is still readable.
        for _ in 0..2 {
            for selection in [Selection::All, select_in_order(ScanOrder::Descending)] {
                let mut scan = partition.scan(time, selection).unwrap();
                assert_eq!(scan.read_chunk(kept_count + 64).unwrap().len(), kept_count);
                assert!(scan.is_exhausted());
            }
            compact_to_upper(&partition, &[]);
        }
        let stats = partition.get_stats();
        let max_bytes = if kept_count == 10 { full_bytes / 200 } else { full_bytes / 14 };
        assert!(stats.live_bytes + stats.get_history_bytes() < max_bytes, "{stats:?} remain of {full_bytes} bytes");
    }
}

#[test]
fn the_first_row_of_a_queue_is_found_without_visiting_those_of_old_snapshots() {
    const QUEUE_LENGTH: i64 = 2000;
    let (partition, mut snapshots) = (create_indexed_partition(), Vec::new());
    for first_key in (0..50).map(|turnover| turnover * QUEUE_LENGTH) {
        let rows = build_rows(first_key..first_key + QUEUE_LENGTH, 20);
        snapshots.push(write_rows(&partition, &rows, first_key - QUEUE_LENGTH..first_key));
        compact_to_upper(&partition, &snapshots);
    }
    for time in snapshots {
        let chunk = partition.scan(time, select_in_order(ScanOrder::Ascending)).unwrap().read_chunk(1).unwrap();
        assert_eq!(Vec::from_iter(&chunk), [(&*build_row(time as i64 * QUEUE_LENGTH, 20), 1)]);
    }
}

#[test]
fn a_key_with_many_rows_is_read_in_bounded_chunks_at_each_time() {
    const ROW_COUNT: i64 = 200_000;
    let partition = Arc::new(Partition::new(vec![0], 0));
    let append_rows = |time, values: Range<i64>, diff| {
        partition.append(UpdateBatch::new(
            time,
            values.map(|value| (Row::pack([7, value].map(Datum::Int)), diff)).collect(),
        ));
        partition.advance_upper(time + 1);
    };
    append_rows(1, 0..ROW_COUNT, 1);
    append_rows(2, 0..ROW_COUNT - 10, -1);
    let selection = Selection::for_key(&[0], Key::pack([Datum::Int(7)]));
    assert_eq!(partition.try_lookup(1, &selection, 100), Ok(None));
    assert_eq!(partition.try_lookup(2, &selection, 100).unwrap().unwrap().len(), 10);
    let mut scan = partition.scan(1, selection).unwrap();
    compact_to_upper(&partition, &[]);
    let lengths: Vec<_> = std::iter::from_fn(|| scan.read_chunk(100)).map(|chunk| chunk.len()).collect();
    assert_eq!((lengths.iter().max(), lengths.iter().sum()), (Some(&100), ROW_COUNT as usize));
}

#[test]
fn releasing_a_snapshot_frees_the_bytes_that_are_listed_for_it_alone() {
    let partition = Partition::new(vec![0], 0);
    // The first snapshot alone sees 1,000 versions, the second 8,000, and both see another 4,000.
    let first = write_rows(&partition, &build_rows(0..5000, 100), []);
    let second = write_rows(&partition, &build_rows(5000..13_000, 100), 0..1000);
    let third = write_rows(&partition, &[], 1000..13_000);
    partition.advance_upper(third + 2);
    compact_to_upper(&partition, &[first, second, third]);
    let (sizes, version_bytes) = (partition.list_snapshot_bytes(), partition.get_stats().version_bytes);
    let count_thousands = |byte_count: usize| (byte_count as f64 * 13.0 / version_bytes as f64).round();
    let counts =
        sizes.iter().map(|size| (size.timestamp, [size.exclusive_bytes, size.latest_bytes].map(count_thousands)));
    assert_eq!(Vec::from_iter(counts), [(first, [1.0, 1.0]), (second, [8.0, 12.0]), (third, [0.0, 0.0])]);
    compact_to_upper(&partition, &[first, third]);
    assert_eq!(count_thousands(partition.get_stats().version_bytes), 5.0);
    assert_eq!(count_thousands(partition.list_snapshot_bytes()[0].exclusive_bytes), 5.0);
}

#[test]
fn chunks_of_large_rows_are_bounded_in_bytes() {
    let (partition, rows) = (create_indexed_partition(), build_rows(0..100, 100_000));
    let time = write_rows(&partition, &rows, []);
    let all_keys =
        Selection::Keys { columns: [0][..].into(), keys: (0..100).map(|key| Key::pack([Datum::Int(key)])).collect() };
    for selection in [Selection::All, select_in_order(ScanOrder::Ascending), all_keys] {
        assert_eq!(partition.try_lookup(time, &selection, 512), Ok(None));
        let chunks: Vec<_> = partition.scan(time, selection).unwrap().collect();
        assert!(chunks.iter().all(|chunk| chunk.len() <= 3));
        assert!(chunks.iter().flatten().eq(rows.iter().map(|row| (&**row, 1))));
    }
}
