//! Compares a partition with a list of all updates under seeded random operations.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_repr::{Datum, Diff, Key, Row, RowBatch, SqlError, Timestamp, UpdateBatch};
use tidemark_store::{Change, KeyRange, Laziness, Partition, ReadError, Retention, Scan, ScanOrder, Selection};

type Values = [i64; 3];
type Contents = BTreeMap<Values, Diff>;

const AS_OF: Timestamp = 100;
const VALUE_LIMITS: Values = [6, 4, 3];

fn pack_row(values: Values) -> Row {
    Row::pack(values.map(Datum::Int))
}

fn pack_key(values: &[i64]) -> Key {
    Key::pack(values.iter().copied().map(Datum::Int))
}

fn unpack_rows(batch: &RowBatch) -> impl Iterator<Item = (Values, Diff)> {
    batch.iter().map(|(row, diff)| {
        let get_value = |index| match row.get_datum(index) {
            Datum::Int(value) => value,
            other => panic!("expected an integer, got {other:?}"),
        };
        (std::array::from_fn(get_value), diff)
    })
}

fn sum_diffs<T: Ord>(updates: impl IntoIterator<Item = (T, Diff)>) -> BTreeMap<T, Diff> {
    let mut counts = BTreeMap::new();
    for (value, diff) in updates {
        *counts.entry(value).or_default() += diff;
    }
    counts.retain(|_, count| *count != 0);
    counts
}

/// A selection over plain integers, evaluated without [`Key`].
#[derive(Debug)]
enum ModelSelection {
    All,
    Keys(Vec<usize>, BTreeSet<Vec<i64>>),
    Range(Vec<usize>, Bound<Vec<i64>>, Bound<Vec<i64>>, ScanOrder),
}

fn project_values(values: &Values, columns: &[usize]) -> Vec<i64> {
    columns.iter().map(|column| values[*column]).collect()
}

impl ModelSelection {
    fn matches_values(&self, values: &Values) -> bool {
        match self {
            Self::All => true,
            Self::Keys(columns, keys) => keys.contains(&project_values(values, columns)),
            Self::Range(columns, lower, upper, _) => {
                let get_prefix = |bound: &Vec<i64>| project_values(values, &columns[..bound.len()]);
                let is_above = match lower {
                    Bound::Unbounded => true,
                    Bound::Included(bound) => get_prefix(bound) >= *bound,
                    Bound::Excluded(bound) => get_prefix(bound) > *bound,
                };
                let is_below = match upper {
                    Bound::Unbounded => true,
                    Bound::Included(bound) => get_prefix(bound) <= *bound,
                    Bound::Excluded(bound) => get_prefix(bound) < *bound,
                };
                is_above && is_below
            }
        }
    }

    fn to_selection(&self) -> Selection {
        match self {
            Self::All => Selection::All,
            Self::Keys(columns, keys) => Selection::Keys {
                columns: columns[..].into(),
                keys: keys.iter().rev().map(|key| pack_key(key)).collect(),
            },
            Self::Range(columns, lower, upper, order) => Selection::Range(Box::new(KeyRange {
                columns: columns[..].into(),
                lower: lower.as_ref().map(|bound| pack_key(bound)),
                upper: upper.as_ref().map(|bound| pack_key(bound)),
                order: *order,
            })),
        }
    }

    fn assert_result(&self, actual: &[(Values, Diff)], expected: &Contents) {
        let mut sorted = actual.to_vec();
        sorted.sort();
        assert_eq!(sorted, Vec::from_iter(expected.clone()), "{self:?}");
        if let Self::Range(columns, _, _, order) = self {
            let keys = actual.iter().map(|(values, _)| project_values(values, columns));
            match order {
                ScanOrder::Any => {}
                ScanOrder::Ascending => assert!(keys.is_sorted(), "{self:?}"),
                ScanOrder::Descending => assert!(keys.rev().is_sorted(), "{self:?}"),
            }
        }
    }
}

struct RunningScan {
    scan: Scan,
    selection: ModelSelection,
    expected: Contents,
    actual: Vec<(Values, Diff)>,
}

struct Simulation {
    random: StdRng,
    partition: Arc<Partition>,
    key_columns: Vec<usize>,
    uses_upserts: bool,
    updates: Vec<(Timestamp, Values, Diff)>,
    errors: Vec<(Timestamp, SqlError, Diff)>,
    readable_times: BTreeSet<Timestamp>,
    since: Timestamp,
    upper: Timestamp,
    scans: Vec<RunningScan>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let key_columns = [vec![0], vec![0, 1], vec![1, 0], vec![]][seed as usize % 4].clone();
        Self {
            random: StdRng::seed_from_u64(seed),
            partition: Arc::new(Partition::new(key_columns.clone(), AS_OF)),
            uses_upserts: !key_columns.is_empty() && seed % 8 < 4,
            key_columns,
            updates: Vec::new(),
            errors: Vec::new(),
            readable_times: BTreeSet::new(),
            since: AS_OF,
            upper: AS_OF,
            scans: Vec::new(),
        }
    }

    fn get_contents(&self, timestamp: Timestamp) -> Contents {
        let visible = self.updates.iter().filter(|update| update.0 <= timestamp);
        sum_diffs(visible.map(|(_, values, diff)| (*values, *diff)))
    }

    fn draw_values(&mut self) -> Values {
        VALUE_LIMITS.map(|limit| self.random.random_range(0..limit))
    }

    fn draw_time(&mut self) -> Timestamp {
        self.upper + 1 - self.random.random_range(0..24)
    }

    fn draw_columns(&mut self) -> Vec<usize> {
        [&[0][..], &[1], &[2], &[0, 1], &[1, 0], &[2, 1]][self.random.random_range(0..6)].to_vec()
    }

    fn draw_bound(&mut self, columns: &[usize]) -> Bound<Vec<i64>> {
        let length = self.random.random_range(1..=columns.len());
        let values = project_values(&self.draw_values(), &columns[..length]);
        match self.random.random_range(0..3) {
            0 => Bound::Unbounded,
            1 => Bound::Included(values),
            _ => Bound::Excluded(values),
        }
    }

    fn draw_selection(&mut self) -> ModelSelection {
        let columns = self.draw_columns();
        match self.random.random_range(0..5) {
            0 => ModelSelection::All,
            1 | 2 => {
                let key_count = self.random.random_range(0..4);
                let keys = (0..key_count).map(|_| project_values(&self.draw_values(), &columns)).collect();
                ModelSelection::Keys(columns, keys)
            }
            _ => {
                let (lower, upper) = (self.draw_bound(&columns), self.draw_bound(&columns));
                let orders = [ScanOrder::Any, ScanOrder::Ascending, ScanOrder::Descending];
                ModelSelection::Range(columns, lower, upper, orders[self.random.random_range(0..3)])
            }
        }
    }

    fn write_upserts(&mut self) {
        let mut writes = Vec::new();
        for _ in 0..self.random.random_range(0..8) {
            let (values, is_delete) = (self.draw_values(), self.random.random_bool(0.3));
            let key = project_values(&values, &self.key_columns);
            let old_rows = self.get_contents(self.upper).into_keys();
            let replaced = old_rows.filter(|old| project_values(old, &self.key_columns) == key);
            self.updates.extend(replaced.map(|old| (self.upper, old, -1)));
            self.updates.extend((!is_delete).then_some((self.upper, values, 1)));
            writes.push((is_delete, pack_key(&key), pack_row(values)));
        }
        let changes = writes.iter().map(
            |(is_delete, key, row)| {
                if *is_delete { Change::Delete(key) } else { Change::Upsert(row) }
            },
        );
        self.partition.apply_upserts(self.upper, changes);
    }

    fn write_diffs(&mut self) {
        let mut rows = Vec::new();
        for _ in 0..self.random.random_range(0..5) {
            let values = self.draw_values();
            let count = self.get_contents(self.upper).get(&values).copied();
            let diff =
                count.filter(|_| self.random.random_bool(0.7)).map_or(self.random.random_range(-1..3), |count| -count);
            self.updates.push((self.upper, values, diff));
            rows.push((pack_row(values), diff));
            // An update of the last column, which keeps every key.
            if diff < 0 && self.random.random_bool(0.5) {
                let updated = [values[0], values[1], self.draw_values()[2]];
                self.updates.push((self.upper, updated, -diff));
                rows.push((pack_row(updated), -diff));
            }
        }
        let mut batch = UpdateBatch::new(self.upper, rows.into_iter().collect());
        if self.random.random_bool(0.02) {
            let diff = if self.errors.len().is_multiple_of(2) { 1 } else { -1 };
            batch.errors.push((SqlError::internal("evaluation error"), diff));
            self.errors.push((self.upper, SqlError::internal("evaluation error"), diff));
        }
        self.partition.append(batch);
    }

    fn write_timestamp(&mut self) {
        if self.uses_upserts {
            self.write_upserts();
        } else {
            self.write_diffs();
            self.write_diffs();
        }
        self.check_read();
        self.compact();
        let upper = self.upper + self.random.random_range(1..3);
        self.readable_times.extend(self.upper..upper);
        self.upper = upper;
        self.partition.advance_upper(upper);
    }

    fn compact(&mut self) {
        let snapshots =
            (self.upper - 24..self.upper).filter(|time| time % 5 == 0 && self.random.random_bool(0.95)).collect();
        let target = Retention { since: self.draw_time() - 6, index_since: self.draw_time(), snapshots };
        let pin_delay_ms = self.random.random_range(0..3) * 4;
        self.partition.compact_lazily(&target, Laziness { pin_delay_ms, ..Laziness::default() });
        let latest = self.upper - 1;
        self.since = self.since.max(target.since.min(latest));
        self.readable_times.retain(|time| *time >= target.index_since.min(latest) || target.snapshots.contains(time));
    }

    fn check_read(&mut self) {
        let (timestamp, selection) = (self.draw_time(), self.draw_selection());
        let lookup = self.partition.try_lookup(timestamp, &selection.to_selection(), self.random.random_range(1..20));
        let scan = self.partition.scan(timestamp, selection.to_selection());
        if timestamp >= self.upper {
            let expected = Some(ReadError::Incomplete { upper: self.upper });
            return assert_eq!((lookup.err(), scan.err()), (expected.clone(), expected));
        }
        if timestamp < self.since && !self.readable_times.contains(&timestamp) {
            assert!(matches!(lookup, Err(ReadError::Compacted { .. })));
            return assert!(matches!(scan, Err(ReadError::Compacted { .. })));
        }
        let mut expected = self.get_contents(timestamp);
        expected.retain(|values, _| selection.matches_values(values));
        let errors = self.errors.iter().filter(|error| error.0 <= timestamp);
        let expected_errors = Vec::from_iter(sum_diffs(errors.map(|(_, error, diff)| (error.clone(), *diff))));
        if let Some(rows) = lookup.unwrap() {
            assert_eq!(expected_errors, []);
            selection.assert_result(&unpack_rows(&rows).collect::<Vec<_>>(), &expected);
        }
        let unchanged_upper = self.partition.find_unchanged_upper(timestamp, &selection.to_selection());
        assert!(timestamp < unchanged_upper && unchanged_upper <= self.upper);
        for later in timestamp + 1..unchanged_upper {
            assert!(
                self.get_contents(later).iter().filter(|(values, _)| selection.matches_values(values)).eq(&expected)
            );
            assert!(self.errors.iter().all(|error| error.0 != later));
        }
        let scan = scan.unwrap();
        assert_eq!(scan.get_errors(), expected_errors);
        self.scans.push(RunningScan { scan, selection, expected, actual: Vec::new() });
    }

    fn advance_scans(&mut self) {
        self.scans.retain_mut(|running| {
            let chunk = running.scan.read_chunk(self.random.random_range(1..4));
            match &chunk {
                Some(chunk) => running.actual.extend(unpack_rows(chunk)),
                None => running.selection.assert_result(&running.actual, &running.expected),
            }
            chunk.is_some()
        });
    }

    fn check_changes(&mut self) {
        let after = self.draw_time();
        let result = self.partition.get_changes(after, self.random.random_range(0..1000));
        if after < self.since {
            return assert_eq!(result.unwrap_err(), ReadError::Compacted { since: self.since });
        }
        let changes = result.unwrap();
        assert!(changes.upper == self.upper || changes.upper > after + 1);
        let actual = changes
            .batches
            .iter()
            .flat_map(|batch| unpack_rows(&batch.rows).map(|(values, diff)| ((batch.timestamp, values), diff)));
        let expected = self.updates.iter().filter(|update| (after + 1..changes.upper).contains(&update.0));
        assert_eq!(sum_diffs(actual), sum_diffs(expected.map(|(time, values, diff)| ((*time, *values), *diff))));
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..20) {
            0..5 => self.write_timestamp(),
            5..10 => self.check_read(),
            10..15 => self.advance_scans(),
            15 => self.compact(),
            16 => self.check_changes(),
            17 if self.random.random_bool(0.2) => {
                let column_lists = [self.draw_columns(), self.draw_columns(), self.draw_columns()];
                self.partition.set_indexes(&column_lists);
            }
            _ => drop(self.partition.build_indexes(1)),
        }
    }
}

#[test]
fn reads_match_the_model_and_compaction_frees_all_history() {
    for seed in 0..200 {
        let mut simulation = Simulation::new(seed);
        if seed % 3 == 0 {
            // The initial contents then enter a complete index.
            simulation.partition.set_indexes(&[vec![1], vec![2, 1]]);
            assert!(simulation.partition.build_indexes(usize::MAX));
        }
        (0..600).for_each(|_| simulation.run_step());
        while !simulation.scans.is_empty() {
            simulation.advance_scans();
        }
        let latest = simulation.upper - 1;
        simulation.partition.set_indexes(&[vec![1], vec![2, 1]]);
        assert!(simulation.partition.build_indexes(usize::MAX));
        simulation.partition.compact(&Retention { since: latest, index_since: latest, snapshots: Vec::new() });
        let stats = simulation.partition.get_stats();
        assert_eq!(stats.get_history_bytes(), 0, "seed {seed}");
        assert_eq!(stats.row_count, simulation.get_contents(latest).len(), "seed {seed}");
        assert_eq!(stats.index_item_count, 3 * stats.row_count, "seed {seed}");
    }
}

#[test]
fn snapshot_hold_pins_one_version_per_key() {
    let partition = Partition::new(vec![0], 0);
    let mut version_bytes = Vec::new();
    for time in 0..100 {
        partition.apply_upserts(time, [Change::Upsert(&pack_row([1, time as i64, 0]))]);
        partition.advance_upper(time + 1);
        partition.compact(&Retention { since: time, index_since: time, snapshots: vec![5] });
        version_bytes.push(partition.get_stats().version_bytes);
    }
    assert!(version_bytes[6] > 0);
    assert_eq!(version_bytes[99], version_bytes[6]);
    let rows = partition.try_lookup(5, &Selection::All, 10).unwrap().unwrap();
    assert_eq!(Vec::from_iter(unpack_rows(&rows)), [([1, 5, 0], 1)]);
}

#[test]
fn restored_history_serves_older_times() {
    let mut simulation = Simulation::new(0);
    for _ in 0..20 {
        simulation.write_upserts();
        simulation.upper += 1;
    }
    simulation.partition.advance_upper(simulation.upper);
    let latest = simulation.upper - 1;
    let restored = Arc::new(Partition::new(vec![0], latest));
    for chunk in simulation.partition.scan(latest, Selection::All).unwrap() {
        restored.append(UpdateBatch::new(latest, chunk));
    }
    restored.advance_upper(latest + 1);
    assert!(matches!(restored.scan(AS_OF, Selection::All), Err(ReadError::Compacted { .. })));
    restored.restore_history(AS_OF, simulation.partition.get_changes(AS_OF, usize::MAX).unwrap().batches);
    for time in AS_OF..=latest {
        let chunks: Vec<_> = restored.scan(time, Selection::All).unwrap().collect();
        assert_eq!(sum_diffs(chunks.iter().flat_map(unpack_rows)), simulation.get_contents(time));
    }
}

/// Every timestamp rewrites all rows with itself, so a torn read shows as a wrong value or count.
#[test]
fn concurrent_scans_see_whole_timestamps() {
    const ROW_COUNT: i64 = 1500;
    let partition = Arc::new(Partition::new(vec![0], 0));
    let write_timestamp = |time: Timestamp| {
        let rows: Vec<_> = (0..ROW_COUNT).map(|key| pack_row([key, time as i64, key % 7])).collect();
        partition.apply_upserts(time, rows.iter().map(|row| Change::Upsert(row)));
        partition.advance_upper(time + 1);
    };
    write_timestamp(0);
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| (1..).take_while(|_| !is_finished.load(Ordering::Relaxed)).for_each(write_timestamp));
        scope.spawn(|| {
            partition.set_indexes(&[vec![1]]);
            while !is_finished.load(Ordering::Relaxed) {
                let latest = partition.get_upper() - 1;
                partition.compact(&Retention { since: latest, index_since: latest, snapshots: Vec::new() });
                partition.build_indexes(200);
            }
        });
        let read_latest = |attempt: usize| {
            let time = partition.get_upper() - 1;
            let by_value = Selection::for_key(&[1], pack_key(&[time as i64]));
            let selection = if attempt.is_multiple_of(2) { by_value } else { Selection::All };
            Some((time, partition.scan(time, selection).ok()?.collect::<Vec<_>>()))
        };
        let results: Vec<_> = (0..).filter_map(read_latest).take(200).collect();
        is_finished.store(true, Ordering::Relaxed);
        for (time, chunks) in results {
            let expected = (0..ROW_COUNT).map(|key| ([key, time as i64, key % 7], 1));
            assert_eq!(sum_diffs(chunks.iter().flat_map(unpack_rows)), sum_diffs(expected));
        }
    });
}
