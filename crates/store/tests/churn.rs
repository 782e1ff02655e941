//! Compares a partition with copies of its contents while thousands of rows of all sizes come and go. That moves cells,
//! resizes the hash index, splits and merges tree nodes, and reuses slots, all beneath held snapshots and running scans.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tidemark_repr::{Datum, Diff, Key, Row, Timestamp, UpdateBatch};
use tidemark_store::{KeyRange, Laziness, Partition, Retention, Scan, ScanOrder, Selection};

const STEP_COUNT: Timestamp = 120;
/// The partition grows for this many steps, and then shrinks for as many.
const PHASE_STEP_COUNT: Timestamp = 20;
const GROUP_COUNT: i64 = 5;

struct RunningScan {
    scan: Scan,
    missing_rows: BTreeMap<Row, Diff>,
}

struct Simulation {
    random: StdRng,
    key_count: i64,
    partition: Arc<Partition>,
    current_rows: BTreeMap<Row, Diff>,
    /// The contents at each time at which the indexes are readable.
    contents: BTreeMap<Timestamp, BTreeMap<Row, Diff>>,
    scans: Vec<RunningScan>,
}

impl Simulation {
    fn draw_row(&mut self, key: Datum<'_>) -> Row {
        let max_length = if self.random.random_bool(0.01) { 12_000 } else { 40 };
        let text = "x".repeat(self.random.random_range(0..max_length));
        Row::pack([key, Datum::Int(self.random.random_range(0..GROUP_COUNT)), Datum::Text(&text)])
    }

    fn write_changes(&mut self, time: Timestamp) {
        let is_growing = (time / PHASE_STEP_COUNT).is_multiple_of(2);
        let mut updates = Vec::new();
        for (row, count) in self.current_rows.clone() {
            if self.random.random_bool(if is_growing { 0.15 } else { 0.4 }) {
                let replacement = self.draw_row(row.get_datum(0));
                updates.push((row, -count));
                updates.extend(
                    self.random.random_bool(if is_growing { 0.8 } else { 0.3 }).then_some((replacement, count)),
                );
            }
        }
        for _ in 0..if is_growing { 150 } else { 2 } {
            let key = Datum::Int(self.random.random_range(0..self.key_count));
            updates.push((self.draw_row(key), self.random.random_range(1..3)));
        }
        if self.random.random_bool(0.3) {
            updates.shuffle(&mut self.random);
        }
        for (row, diff) in &updates {
            *self.current_rows.entry(row.clone()).or_default() += diff;
        }
        self.current_rows.retain(|_, count| *count != 0);
        self.partition.append(UpdateBatch::new(time, updates.into_iter().collect()));
        self.partition.advance_upper(time + 1);
        self.contents.insert(time, self.current_rows.clone());
    }

    fn compact(&mut self, time: Timestamp) {
        let since = time.saturating_sub(3);
        self.contents
            .retain(|held, _| *held >= since || self.random.random_bool(if held % 3 == 0 { 0.95 } else { 0.5 }));
        let snapshots = self.contents.range(..since).map(|(time, _)| *time).collect();
        let retention = Retention { since, index_since: since, snapshots };
        let (pin_delay_ms, reviewed_snapshot_count) =
            (self.random.random_range(0..4), self.random.random_bool(0.7).then_some(2));
        self.partition.compact_lazily(&retention, Laziness { pin_delay_ms, reviewed_snapshot_count });
    }

    fn start_scan(&mut self) {
        let (column, limit) = [(0, self.key_count), (1, GROUP_COUNT)][self.random.random_range(0..2)];
        let value = Datum::Int(self.random.random_range(0..limit));
        let (time, rows) = self.contents.iter().choose(&mut self.random).unwrap();
        let mut missing_rows = rows.clone();
        let selection = match self.random.random_range(0..3) {
            0 => Selection::All,
            1 => {
                missing_rows.retain(|row, _| row.get_datum(column) == value);
                Selection::for_key(&[column], Key::pack([value]))
            }
            _ => {
                missing_rows.retain(|row, _| row.get_datum(column) > value);
                let order = if self.random.random() { ScanOrder::Ascending } else { ScanOrder::Descending };
                let lower = Bound::Excluded(Key::pack([value]));
                Selection::Range(Box::new(KeyRange {
                    columns: [column][..].into(),
                    lower,
                    upper: Bound::Unbounded,
                    order,
                }))
            }
        };
        self.scans.push(RunningScan { scan: self.partition.scan(*time, selection).unwrap(), missing_rows });
    }

    fn advance_scans(&mut self) {
        self.scans.retain_mut(|RunningScan { scan, missing_rows }| {
            for (row, count) in &scan.read_chunk(self.random.random_range(1..300)).unwrap_or_default() {
                assert_eq!(missing_rows.remove(row), Some(count));
            }
            assert!(!scan.is_exhausted() || missing_rows.is_empty(), "a scan has missed {} rows", missing_rows.len());
            !scan.is_exhausted()
        });
    }
}

#[test]
fn scans_match_copies_of_the_contents_and_nothing_outlives_its_readers() {
    let seed_count = std::env::var("TIDEMARK_SEED_COUNT").map_or(12, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let (key_columns, key_count) =
            [(vec![0], 1 << 40), (vec![0], 1500), (vec![0], 3), (vec![], 1500)][seed as usize % 4].clone();
        let partition = Arc::new(Partition::new(key_columns, 0));
        let mut simulation = Simulation {
            random: StdRng::seed_from_u64(seed),
            key_count,
            partition: partition.clone(),
            current_rows: BTreeMap::new(),
            contents: BTreeMap::new(),
            scans: Vec::new(),
        };
        let mut indexes = [vec![0], vec![1], vec![1, 2]];
        for time in 0..STEP_COUNT {
            simulation.write_changes(time);
            simulation.compact(time);
            (0..3).for_each(|_| simulation.start_scan());
            simulation.advance_scans();
            if time % 25 == seed % 25 {
                indexes.shuffle(&mut simulation.random);
            }
            partition.set_indexes(&indexes[..2]);
            partition.build_indexes(300);
        }
        while !simulation.scans.is_empty() {
            simulation.advance_scans();
        }
        partition.set_indexes(&indexes[..2]);
        assert!(partition.build_indexes(usize::MAX));
        partition.compact(&Retention { since: STEP_COUNT, index_since: STEP_COUNT, snapshots: Vec::new() });
        let (stats, row_count) = (partition.get_stats(), simulation.current_rows.len());
        assert_eq!(
            (stats.get_history_bytes(), stats.row_count, stats.index_item_count),
            (0, row_count, 3 * row_count),
            "seed {seed}"
        );
    }
}

/// Keys change at different rates, so reads start from sampled records near to and far from their snapshots.
#[test]
fn hundreds_of_snapshots_stay_exact_while_others_are_released() {
    let (partition, mut random) = (Partition::new(vec![0], 0), StdRng::seed_from_u64(0));
    let (mut rows, mut contents) = (BTreeMap::new(), BTreeMap::new());
    for time in 0..600 {
        let mut updates = Vec::new();
        for key in 1..60 {
            if random.random_ratio(1, key) {
                updates.extend(rows.remove(&key).map(|row| (row, -1)));
                let row = random.random_bool(0.8).then(|| Row::pack([key.into(), time as i64].map(Datum::Int)));
                updates.extend(row.clone().map(|row| (row, 1)));
                rows.extend(row.map(|row| (key, row)));
            }
        }
        partition.append(UpdateBatch::new(time, updates.into_iter().collect()));
        partition.advance_upper(time + 1);
        contents.retain(|_, _| random.random_bool(0.998));
        contents.insert(time, BTreeMap::from_iter(rows.values().map(|row| (row.clone(), 1))));
        let retention = Retention { since: time, index_since: time, snapshots: contents.keys().copied().collect() };
        let reviewed_snapshot_count = (time % 7 != 0).then_some(5);
        partition.compact_lazily(&retention, Laziness { reviewed_snapshot_count, ..Laziness::default() });
        for (time, expected) in contents.iter().filter(|_| random.random_bool(0.05)) {
            let mut actual = BTreeMap::new();
            partition
                .read(*time, &Selection::All, |row, count| *actual.entry(row.to_row()).or_default() += count)
                .unwrap();
            assert_eq!(actual, *expected, "at {time}");
        }
    }
    partition.compact(&Retention { since: 600, index_since: 600, snapshots: Vec::new() });
    assert_eq!(partition.get_stats().get_history_bytes(), 0);
}
