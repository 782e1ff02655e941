//! A compressed changelog gives the same answers as a plain one, in less memory.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_repr::memory::measure_retained_bytes;
use tidemark_repr::{Datum, Diff, Key, Row, SqlError, Timestamp, UpdateBatch};
use tidemark_store::{Partition, Retention, Selection};

const UPPER: Timestamp = 300;
const KEY_COUNT: i64 = 400;

/// Timestamps have zero to three batches. A few batches have an error, or fill a block alone.
fn build_partition(is_compressed: bool) -> Partition {
    let (partition, mut random, mut rows) = (Partition::new(vec![0], 0), StdRng::seed_from_u64(0), BTreeMap::new());
    for time in 1..UPPER {
        for _ in 0..random.random_range(0..4) {
            let mut updates = Vec::new();
            let first_key = random.random_range(0..KEY_COUNT);
            for key in first_key..first_key + if random.random_bool(0.02) { 200 } else { 10 } {
                let text = format!("{:>200}", random.random::<u64>());
                let row = Row::pack([Datum::Int(key), Datum::Text(&text)]);
                updates.extend(rows.insert(key, row.clone()).map(|old_row| (old_row, -1)));
                updates.push((row, 1));
            }
            let errors = Vec::from_iter(random.random_bool(0.01).then(|| (SqlError::internal("failed"), 1)));
            partition.append(UpdateBatch { timestamp: time, rows: updates.into_iter().collect(), errors });
        }
        partition.advance_upper(time + 1);
        partition.compact(&Retention { since: time / 10, index_since: time, snapshots: Vec::new() });
        while is_compressed && partition.compress_changes(Timestamp::MAX) {}
    }
    partition
}

fn read_contents(partition: &Partition, time: Timestamp, selection: &Selection) -> (Vec<(Row, Diff)>, usize) {
    let mut rows = Vec::new();
    let errors = partition.read(time, selection, |row, count| rows.push((row.to_row(), count))).unwrap();
    rows.sort();
    (rows, errors.iter().map(|(_, count)| *count as usize).sum())
}

#[test]
fn reads_and_changes_are_equal_at_every_time() {
    let [(plain, plain_bytes), (compressed, compressed_bytes)] =
        [false, true].map(|is_compressed| measure_retained_bytes(|| build_partition(is_compressed)));
    assert!(2 * compressed_bytes < plain_bytes, "{compressed_bytes} of {plain_bytes} bytes");
    for time in plain.get_since()..UPPER {
        for limit_bytes in [0, 10_000, 200_000] {
            let [expected, actual] = [&plain, &compressed].map(|store| store.get_changes(time, limit_bytes).unwrap());
            assert_eq!(actual.upper, expected.upper, "after {time}, {limit_bytes} bytes");
            assert!(actual.batches == expected.batches, "after {time}, {limit_bytes} bytes");
        }
        let lookup = Selection::for_key(&[0], Key::pack([Datum::Int(time as i64)]));
        for selection in [lookup].into_iter().chain((time % 10 == 0).then_some(Selection::All)) {
            assert!(
                read_contents(&compressed, time, &selection) == read_contents(&plain, time, &selection),
                "at {time}"
            );
            let unchanged_times = time + 1..=plain.find_unchanged_upper(time, &selection);
            assert!(unchanged_times.contains(&compressed.find_unchanged_upper(time, &selection)));
        }
    }
}
