//! Compares [`PartitionCopy`] with a list of all updates.

use std::ops::Bound;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tidemark_repr::{CollectionId, Datum, Diff, Key, Row, RowBatch, RowBatchBuilder, Timestamp, UpdateBatch};
use tidemark_store::{CopyIndex, CopyMiss, KeyRange, PartitionCopy, RangeCursor, ScanOrder, Selection};

const ROW_LIMIT: usize = 1 << 20;

fn create_copy(columns: &[usize]) -> PartitionCopy {
    let indexes = columns.iter().map(|column| CopyIndex { columns: [*column][..].into(), is_ordered: true });
    PartitionCopy::new(CollectionId(1), &Vec::from_iter(indexes), 0)
}

fn build_row(key: i64, value: i64, padding_bytes: usize) -> Row {
    Row::pack([Datum::Int(key), Datum::Int(value), Datum::Text(&"x".repeat(padding_bytes))])
}

fn select_key(column: usize, value: i64) -> Selection {
    Selection::for_key(&[column], Key::pack([Datum::Int(value)]))
}

fn write_timestamp(copy: &PartitionCopy, timestamp: Timestamp, updates: impl IntoIterator<Item = (Row, Diff)>) {
    copy.append(&UpdateBatch::new(timestamp, updates.into_iter().collect()));
    copy.advance_upper(timestamp + 1);
}

fn read_rows(copy: &PartitionCopy, timestamp: Timestamp, selection: &Selection) -> Result<RowBatch, CopyMiss> {
    let mut rows = RowBatchBuilder::new();
    match selection {
        Selection::All => copy.read_all(timestamp, ROW_LIMIT, &mut rows)?,
        Selection::Keys { columns, keys } => {
            copy.start_lookup(timestamp, (columns, keys), true)?.read_rows(ROW_LIMIT, &mut rows)?
        }
        Selection::Range(range) => {
            let mut cursor = RangeCursor::new(range);
            while !cursor.is_exhausted() {
                copy.read_range(timestamp, &mut cursor, 3, &mut rows)?;
            }
            let keys = rows.iter().map(|(row, _)| Key::from_columns(row, &range.columns));
            assert!(keys.is_sorted_by(|a, b| a == b || (a > b) == (range.order == ScanOrder::Descending)));
        }
    }
    assert!(rows.iter().all(|(_, count)| count > 0), "{:?}", rows.to_batch());
    Ok(rows.finish_consolidated())
}

fn draw_selection(random: &mut StdRng, key_count: i64) -> Selection {
    let column = random.random_range(0..2);
    let [lower, upper] = [(); 2].map(|()| {
        let key = Key::pack([Datum::Int(random.random_range(0..key_count))]);
        [Bound::Unbounded, Bound::Included(key.clone()), Bound::Excluded(key)].choose(random).unwrap().clone()
    });
    let order = *[ScanOrder::Ascending, ScanOrder::Descending].choose(random).unwrap();
    match random.random_range(0..5) {
        0 => Selection::All,
        1 => Selection::Range(Box::new(KeyRange { columns: [column][..].into(), lower, upper, order })),
        _ => select_key(column, random.random_range(0..key_count)),
    }
}

/// Odd seeds also have rows and counts that do not fit, so only their reads may miss.
#[test]
fn reads_equal_the_sum_of_the_updates_while_the_copy_grows_and_shrinks() {
    for seed in 0..40 {
        let (mut random, has_large_rows) = (StdRng::seed_from_u64(seed), seed % 2 == 1);
        let (copy, key_count) = (create_copy(&[0, 1]), [3, 40, 400][seed as usize % 3]);
        let (mut rows, mut states, mut since) = (Vec::<(Row, Diff)>::new(), Vec::<RowBatch>::new(), 0);
        let mut answer_count = 0;
        for timestamp in 0..80 {
            let (mut updates, is_growing) = (Vec::new(), timestamp % 40 < 20);
            for _ in 0..random.random_range(0..50) {
                let (mut key, mut count) = (random.random_range(0..key_count), random.random_range(1..3));
                if !rows.is_empty() && (!is_growing || random.random_bool(0.4)) {
                    let (row, old_count) = rows.swap_remove(random.random_range(0..rows.len()));
                    (key, count) = (row.get_datum(0).as_int().unwrap(), old_count);
                    updates.push((row, -count));
                }
                if is_growing || random.random_bool(0.3) {
                    let (padding_bytes, count) = match random.random_range(0..400) {
                        0 if has_large_rows => (70_000, count),
                        1 if has_large_rows => (0, 128),
                        _ => (random.random_range(0..3), count),
                    };
                    rows.push((build_row(key, random.random_range(0..key_count), padding_bytes), count));
                    updates.extend(rows.last().cloned());
                }
            }
            match random.random_range(0..4) {
                0 => updates.shuffle(&mut random),
                1 => tidemark_repr::consolidate(&mut updates),
                _ => {}
            }
            let later_updates = updates.split_off(updates.len() / 2);
            copy.append(&UpdateBatch::new(timestamp, updates.into_iter().collect()));
            assert_eq!(read_rows(&copy, timestamp, &Selection::All), Err(CopyMiss::Incomplete));
            for read_time in since..timestamp {
                let selection = draw_selection(&mut random, key_count);
                let state = states[read_time as usize].iter();
                let expected: RowBatch = state.filter(|(row, _)| selection.matches_row(row)).collect();
                let result = read_rows(&copy, read_time, &selection);
                if !has_large_rows || result.is_ok() {
                    assert_eq!(result, Ok(expected), "seed {seed}, {selection:?} at {read_time} of {timestamp}");
                    answer_count += 1;
                }
            }
            write_timestamp(&copy, timestamp, later_updates);
            states.push(RowBatch::from_iter(rows.iter().cloned()).consolidate());
            since = since.max(timestamp.saturating_sub(random.random_range(0..12)));
            copy.compact_to(since);
        }
        assert!(answer_count > 0, "seed {seed} has no answer");
        assert_eq!(read_rows(&copy, since - 1, &Selection::All), Err(CopyMiss::Unavailable));
    }
}

#[test]
fn a_key_with_too_many_rows_is_unavailable_until_it_has_been_empty() {
    let copy = create_copy(&[0]);
    let list_updates = |diff| (0..1000).map(move |value| (build_row(1, value, 100), diff));
    let count_rows = |timestamp, key| read_rows(&copy, timestamp, &select_key(0, key)).map(|rows| rows.len());
    write_timestamp(&copy, 0, list_updates(1).chain([(build_row(2, 0, 0), 1)]));
    assert_eq!([count_rows(0, 1), count_rows(0, 2)], [Err(CopyMiss::Unavailable), Ok(1)]);
    assert!(copy.get_stats().live_bytes < 10_000);
    write_timestamp(&copy, 1, list_updates(-1));
    write_timestamp(&copy, 2, []);
    copy.compact_to(2);
    write_timestamp(&copy, 3, list_updates(1).take(5));
    assert_eq!([count_rows(2, 1), count_rows(3, 1)], [Ok(0), Ok(5)]);
}

#[test]
fn deleted_rows_and_expired_diffs_free_their_memory() {
    let copy = create_copy(&[0]);
    let list_updates = |diff| (0..100_000).map(move |key| (build_row(key, key, 10), diff));
    write_timestamp(&copy, 0, list_updates(1));
    assert_eq!(copy.get_stats().history_bytes, 0);
    write_timestamp(&copy, 1, list_updates(-1).skip(10));
    assert_eq!(read_rows(&copy, 0, &select_key(0, 99_999)).unwrap().len(), 1);
    write_timestamp(&copy, 2, []);
    copy.compact_to(2);
    let stats = copy.get_stats();
    assert!(stats.live_bytes < 10_000 && stats.history_bytes == 0, "{stats:?}");
    assert_eq!(read_rows(&copy, 2, &Selection::All).unwrap().len(), 10);
}

#[test]
fn a_read_by_other_columns_reports_the_missing_index() {
    let copy = PartitionCopy::new(CollectionId(1), &[CopyIndex { columns: [0][..].into(), is_ordered: false }], 0);
    write_timestamp(&copy, 0, [(build_row(1, 1, 0), 1)]);
    let (lower, upper) = (Bound::Unbounded, Bound::Unbounded);
    let range = KeyRange { columns: [0][..].into(), lower, upper, order: ScanOrder::Ascending };
    for selection in [select_key(1, 1), Selection::Range(Box::new(range))] {
        assert_eq!(read_rows(&copy, 0, &selection), Err(CopyMiss::Unindexed));
    }
}
