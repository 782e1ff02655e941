//! The evaluation errors of a partition under held snapshots.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_repr::{Diff, RowBatch, SqlError, Timestamp, UpdateBatch};
use tidemark_store::{Partition, Retention, Selection};

fn append_error(partition: &Partition, timestamp: Timestamp, error: SqlError, diff: Diff) {
    partition.append(UpdateBatch { timestamp, rows: RowBatch::default(), errors: vec![(error, diff)] });
    partition.advance_upper(timestamp + 1);
}

#[test]
fn a_held_snapshot_keeps_no_error_that_was_raised_and_corrected_later() {
    let partition = Partition::new(vec![0], 0);
    for index in 1..=1000 {
        let error = SqlError::internal(format!("row {index}"));
        append_error(&partition, 2 * index, error.clone(), 1);
        let latest = 2 * index + 1;
        append_error(&partition, latest, error, -1);
        partition.compact(&Retention { since: latest, index_since: latest, snapshots: vec![1] });
    }
    // A lookup needs a scan whenever the partition has errors to sum.
    for timestamp in [1, 2001] {
        assert!(partition.try_lookup(timestamp, &Selection::All, 10).unwrap().is_some(), "at {timestamp}");
    }
}

#[test]
fn every_readable_time_keeps_its_errors() {
    for seed in 0..50 {
        let mut random = StdRng::seed_from_u64(seed);
        let partition = Partition::new(vec![0], 0);
        let (mut current, mut expected, mut snapshots) = (BTreeMap::new(), Vec::new(), Vec::new());
        for timestamp in 0..200 {
            let error = SqlError::internal(format!("row {}", random.random_range(0..3)));
            let diff = if current.contains_key(&error) { -1 } else { 1 };
            *current.entry(error.clone()).or_default() += diff;
            current.retain(|_, count: &mut Diff| *count != 0);
            append_error(&partition, timestamp, error, diff);
            expected.push(Vec::from_iter(current.clone()));

            snapshots.retain(|_| random.random_bool(0.95));
            snapshots.extend(random.random_bool(0.3).then_some(timestamp));
            let since = timestamp.saturating_sub(seed % 4);
            partition.compact(&Retention { since, index_since: since, snapshots: snapshots.clone() });
            for time in snapshots.iter().copied().chain(since..=timestamp) {
                let errors = partition.read(time, &Selection::All, |_, _| ()).unwrap();
                assert_eq!(errors, expected[time as usize], "seed {seed}, time {time}");
                assert_eq!(partition.find_first_error(time).unwrap().as_ref(), errors.first().map(|(error, _)| error));
                assert!(errors.is_empty() || partition.try_lookup(time, &Selection::All, 10).unwrap().is_none());
            }
        }
    }
}
