//! Compares a table partition with a model while its rows move between memory and files.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Bound;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidemark_repr::{Datum, Key, Row, Timestamp};
use tidemark_store::{
    Change, FileFactory, Flush, KeyRange, Laziness, NewFile, Partition, ReadError, Retention, RowLoader, Run, Scan,
    ScanOrder, Selection, SortedFile, StoredFile,
};

/// Creates files in memory, and counts their reads.
#[derive(Default)]
struct Factory(Arc<AtomicUsize>);

#[derive(Default)]
struct MemoryFile {
    bytes: Vec<u8>,
    read_count: Arc<AtomicUsize>,
    corruption: OnceLock<String>,
}

impl FileFactory for Factory {
    fn create_file(&self) -> io::Result<Box<dyn NewFile>> {
        Ok(Box::new(MemoryFile { read_count: self.0.clone(), ..MemoryFile::default() }))
    }

    fn get_sort_buffer_bytes(&self) -> usize {
        10_000
    }
}

impl Write for MemoryFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl NewFile for MemoryFile {
    fn finish_file(self: Box<Self>) -> io::Result<Arc<dyn StoredFile>> {
        Ok(Arc::new(*self))
    }
}

impl StoredFile for MemoryFile {
    fn get_id(&self) -> u64 {
        0
    }

    fn get_length(&self) -> u64 {
        self.bytes.len() as u64
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        io::Read::read_exact(&mut &self.bytes[offset as usize..], buffer)
    }

    fn record_corruption(&self, error: io::Error) -> io::Error {
        self.corruption.get_or_init(|| error.to_string());
        error
    }

    fn get_corruption(&self) -> Option<&str> {
        self.corruption.get().map(String::as_str)
    }
}

const KEY_COLUMNS: [usize; 2] = [1, 0];
const VALUE_COUNT: i64 = 9;

fn pack_key(values: &[i64]) -> Key {
    Key::pack(values.iter().map(|value| Datum::Int(*value)))
}

struct RunningScan {
    scan: Scan,
    selection: Selection,
    expected: Vec<Row>,
    actual: Vec<Row>,
}

struct Model {
    random: StdRng,
    factory: Factory,
    partition: Arc<Partition>,
    states: BTreeMap<Timestamp, BTreeMap<Key, Row>>,
    retention: Retention,
    indexes: Vec<Vec<usize>>,
    scans: Vec<RunningScan>,
    flush: Option<(Timestamp, Flush)>,
    merge: Option<(Vec<Run>, Run)>,
    loader: Option<RowLoader>,
    cold_scan_count: usize,
}

impl Model {
    fn get_timestamp(&self) -> Timestamp {
        self.partition.get_upper() - 1
    }

    fn draw_key(&mut self, length: usize) -> Key {
        pack_key(&Vec::from_iter((0..length).map(|_| self.random.random_range(0..VALUE_COUNT))))
    }

    fn write_rows(&mut self) {
        let timestamp = self.get_timestamp() + 1;
        let (old_rows, mut rows) = (&self.states[&(timestamp - 1)], self.states[&(timestamp - 1)].clone());
        for _ in 0..self.random.random_range(0..8) {
            let values = [(); 4].map(|()| Datum::Int(self.random.random_range(0..VALUE_COUNT)));
            let padding = "p".repeat(*[0, 0, 300, 5000].choose(&mut self.random).unwrap());
            let row = Row::pack(values.into_iter().chain([Datum::Text(&padding)]));
            let key = Key::from_columns(&row, &KEY_COLUMNS);
            assert_eq!(self.partition.get_latest_row(&key).as_ref(), rows.get(&key));
            if self.random.random_ratio(1, 3) {
                self.partition.apply_upserts(timestamp, [Change::Delete(&key)]);
                rows.remove(&key);
            } else {
                self.partition.apply_upserts(timestamp, [Change::Upsert(&row)]);
                rows.insert(key, row);
            }
        }
        if self.random.random_ratio(1, 200) {
            self.partition.delete_all_rows(timestamp);
            rows.clear();
        }
        self.partition.advance_upper(timestamp + 1);
        let batches = self.partition.get_changes(timestamp - 1, usize::MAX).unwrap().batches;
        let mut sum = Vec::from_iter(batches.iter().flat_map(|batch| &batch.rows));
        sum.extend(old_rows.values().map(|row| (&**row, 1)).chain(rows.values().map(|row| (&**row, -1))));
        tidemark_repr::consolidate(&mut sum);
        assert_eq!((sum.len(), self.partition.get_stats().row_count), (0, rows.len()));
        self.states.insert(timestamp, rows);
    }

    fn compact_history(&mut self) {
        let (timestamp, Self { retention, random, .. }) = (self.get_timestamp(), &mut *self);
        retention.snapshots.retain(|_| random.random_ratio(4, 5));
        if random.random_ratio(1, 5) && !retention.snapshots.contains(&timestamp) {
            retention.snapshots.push(timestamp);
        }
        retention.index_since = retention.index_since.max(timestamp.saturating_sub(random.random_range(0..3)));
        retention.since = retention.since.max(retention.index_since.saturating_sub(random.random_range(0..9)));
        let laziness = Laziness { pin_delay_ms: random.random_range(0..3), reviewed_snapshot_count: None };
        self.partition.compact_lazily(&self.retention, laziness);
    }

    fn draw_selection(&mut self) -> Selection {
        let columns = *[&KEY_COLUMNS[..], &[1], &[2], &[2, 3], &[3], &[]].choose(&mut self.random).unwrap();
        if columns.is_empty() {
            return Selection::All;
        } else if self.random.random() {
            let mut keys = Vec::from_iter((0..self.random.random_range(0..5)).map(|_| self.draw_key(columns.len())));
            keys.sort();
            keys.dedup();
            return Selection::Keys { columns: columns.into(), keys: keys.into() };
        }
        let [lower, upper] = [(); 2].map(|()| {
            let length = self.random.random_range(1..=columns.len());
            let bounds =
                [Bound::Included(self.draw_key(length)), Bound::Excluded(self.draw_key(length)), Bound::Unbounded];
            bounds.choose(&mut self.random).unwrap().clone()
        });
        let order = *[ScanOrder::Any, ScanOrder::Ascending, ScanOrder::Descending].choose(&mut self.random).unwrap();
        Selection::Range(Box::new(KeyRange { columns: columns.into(), lower, upper, order }))
    }

    fn start_scan(&mut self) {
        let mut times = Vec::from_iter(self.retention.since..=self.get_timestamp());
        times.extend(&self.retention.snapshots);
        let (timestamp, selection) = (*times.choose(&mut self.random).unwrap(), self.draw_selection());
        let rows = self.states[&timestamp].values();
        let mut expected = Vec::from_iter(rows.filter(|row| selection.matches_row(row)).cloned());
        expected.sort();
        let read_count = self.factory.0.load(Ordering::Relaxed);
        if let Some(rows) = self.partition.try_lookup(timestamp, &selection, 100).unwrap() {
            assert!(rows.consolidate().iter().eq(expected.iter().map(|row| (&**row, 1))));
        }
        let scan = self.partition.scan(timestamp, selection.clone()).unwrap().duplicate_unread();
        assert_eq!(self.factory.0.load(Ordering::Relaxed), read_count, "a network thread would have read a file");
        self.cold_scan_count += usize::from(scan.reads_files());
        self.scans.push(RunningScan { scan, selection, expected, actual: Vec::new() });
    }

    fn continue_scans(&mut self) {
        self.scans.retain_mut(|RunningScan { scan, selection, expected, actual }| {
            for _ in 0..self.random.random_range(0..8) {
                let rows = scan.try_read_chunk(self.random.random_range(1..40)).unwrap().unwrap_or_default();
                assert!(rows.iter().all(|(_, count)| count == 1));
                actual.extend(rows.iter().map(|(row, _)| row.to_row()));
            }
            if !scan.is_exhausted() {
                return true;
            }
            if let Selection::Range(range) = selection {
                let keys = actual.iter().map(|row| Key::from_columns(row, &range.columns));
                assert!(range.order != ScanOrder::Ascending || keys.clone().is_sorted());
                assert!(range.order != ScanOrder::Descending || keys.rev().is_sorted());
            }
            actual.sort();
            assert!(actual == expected, "{selection:?} has {} rows, expected {}", actual.len(), expected.len());
            false
        });
    }

    fn continue_flush(&mut self) {
        let Some((timestamp, flush)) = self.flush.take() else {
            self.flush = Some((self.get_timestamp(), self.partition.start_flush(self.get_timestamp()).unwrap()));
            return;
        };
        let runs = flush.write_run(&self.indexes, self.random.random(), &self.factory).unwrap();
        let restored = restore_partition(&KEY_COLUMNS, timestamp, runs, self.states[&timestamp].len());
        let mut rows = Vec::new();
        restored.read(timestamp, &Selection::All, |row, _| rows.push(row.to_row())).unwrap();
        assert!(rows.iter().eq(self.states[&timestamp].values()));
        if self.random.random_ratio(1, 10) {
            self.retention = Retention { since: timestamp, index_since: timestamp, snapshots: Vec::new() };
            (self.partition, self.loader) = (restored, None);
        }
    }

    fn continue_merge(&mut self) {
        let runs = self.partition.list_runs();
        if let Some((inputs, output)) = self.merge.take() {
            self.partition.replace_runs(&inputs, &output);
        } else if !runs.is_empty() {
            let start = self.random.random_range(0..runs.len());
            let end = self.random.random_range(start..runs.len()) + 1;
            let output = Run::merge_runs(&runs[start..end], end == runs.len(), &self.factory).unwrap();
            self.merge = Some((runs[start..end].to_vec(), output.build_indexes(&self.indexes, &self.factory).unwrap()));
        }
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..100) {
            0..20 => self.write_rows(),
            20..35 => self.compact_history(),
            35..45 => self.start_scan(),
            45..70 => self.continue_scans(),
            70..80 => self.continue_flush(),
            80..83 => self.continue_merge(),
            83..89 => _ = self.partition.evict_rows(self.random.random_range(1..10_000)),
            89..92 => match self.loader.take() {
                Some(mut loader) => _ = loader.load_rows(&self.partition).unwrap(),
                None => self.loader = self.partition.create_row_loader(),
            },
            92 => self.indexes = [vec![2, 3], vec![3]].into_iter().filter(|_| self.random.random()).collect(),
            _ => {
                let key_index = self.random.random_ratio(4, 5).then(|| KEY_COLUMNS.to_vec());
                self.partition.set_indexes(&Vec::from_iter(self.indexes.iter().cloned().chain(key_index)));
                self.partition.build_indexes(self.random.random_range(1..300));
            }
        }
    }
}

fn restore_partition(key_columns: &[usize], timestamp: Timestamp, runs: Vec<Run>, row_count: usize) -> Arc<Partition> {
    let partition = Partition::new(key_columns.to_vec(), timestamp);
    partition.attach_runs(runs, row_count);
    partition.advance_upper(timestamp + 1);
    Arc::new(partition)
}

#[test]
fn every_read_matches_the_model() {
    let seed_count = std::env::var("TIDEMARK_SEED_COUNT").map_or(15, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut model = Model {
            random: StdRng::seed_from_u64(seed),
            factory: Factory::default(),
            partition: Arc::new(Partition::new(KEY_COLUMNS.to_vec(), 0)),
            states: BTreeMap::from([(0, BTreeMap::new())]),
            retention: Retention::default(),
            indexes: vec![vec![2, 3]],
            scans: Vec::new(),
            flush: None,
            merge: None,
            loader: None,
            cold_scan_count: 0,
        };
        model.partition.advance_upper(1);
        (0..3000).for_each(|_| model.run_step());
        assert!(model.cold_scan_count > 20);
    }
}

const LARGE_ROW_COUNT: i64 = 30_000;

fn pack_large_row(id: i64, value: i64) -> Row {
    Row::pack([Datum::Int(id), Datum::Int(value)])
}

/// Returns a flushed partition whose files have several segments, and were sorted in two levels.
fn create_large_partition(factory: &Factory) -> Arc<Partition> {
    let partition = Arc::new(Partition::new(vec![0], 1));
    let rows = Vec::from_iter((0..LARGE_ROW_COUNT).map(|index| pack_large_row(index * 7919 % LARGE_ROW_COUNT, index)));
    partition.apply_upserts(1, rows.iter().map(|row| Change::Upsert(row)));
    partition.advance_upper(2);
    partition.start_flush(1).unwrap().write_run(&[vec![1]], true, factory).unwrap();
    partition
}

#[test]
fn a_flush_writes_only_changes_and_a_cold_read_only_its_blocks() {
    let factory = Factory::default();
    let partition = create_large_partition(&factory);
    partition.apply_upserts(2, [Change::Upsert(&pack_large_row(0, -1))]);
    partition.advance_upper(3);
    let runs = partition.start_flush(2).unwrap().write_run(&[vec![1]], true, &factory).unwrap();
    assert_eq!(Vec::from_iter(runs.iter().map(Run::get_entry_count)), [1, LARGE_ROW_COUNT as u64]);
    partition.compact(&Retention { since: 2, index_since: 2, snapshots: Vec::new() });
    partition.evict_rows(usize::MAX);
    let stats = partition.get_stats();
    assert!(stats.cold_row_count == LARGE_ROW_COUNT as usize && stats.live_bytes < stats.row_count, "{stats:?}");

    for (column, order, upper) in [(0, ScanOrder::Descending, 20_000), (1, ScanOrder::Ascending, 20)] {
        let (lower, upper_bound) = (Bound::Included(pack_key(&[10])), Bound::Excluded(pack_key(&[upper])));
        let range = KeyRange { columns: [column][..].into(), lower, upper: upper_bound, order };
        let (mut keys, read_count) = (Vec::new(), factory.0.load(Ordering::Relaxed));
        partition
            .read(2, &Selection::Range(range.into()), |row, _| keys.push(Key::from_columns(row, &[column])))
            .unwrap();
        if order == ScanOrder::Descending {
            keys.reverse();
        }
        assert!(keys.into_iter().eq((10..upper).map(|value| pack_key(&[value]))));
        assert!(factory.0.load(Ordering::Relaxed) - read_count < 40 + upper as usize / 200);
    }
}

#[test]
fn a_queue_does_not_read_its_deleted_rows_again() {
    let factory = Factory::default();
    let partition = create_large_partition(&factory);
    partition.evict_rows(usize::MAX);
    let (lower, upper, order) = (Bound::Unbounded, Bound::Unbounded, ScanOrder::Ascending);
    let selection = Selection::Range(KeyRange { columns: [1][..].into(), lower, upper, order }.into());
    for timestamp in 2..60 {
        let read_count = factory.0.load(Ordering::Relaxed);
        let rows = partition.scan(timestamp - 1, selection.clone()).unwrap().find(|rows| !rows.is_empty()).unwrap();
        assert!(factory.0.load(Ordering::Relaxed) - read_count < 600, "timestamp {timestamp}");
        let deleted_count = LARGE_ROW_COUNT - partition.get_stats().row_count as i64;
        assert_eq!(rows.iter().next().unwrap().0.get_datum(1), Datum::Int(deleted_count));
        partition.delete_in_bulk(timestamp, &Vec::from_iter(rows.iter().map(|(row, _)| Key::from_columns(row, &[0]))));
        partition.advance_upper(timestamp + 1);
    }
    let old_row_count: usize = partition.scan(1, selection).unwrap().map(|rows| rows.len()).sum();
    assert_eq!(old_row_count, LARGE_ROW_COUNT as usize);
}

#[test]
fn a_damaged_byte_fails_reads_and_never_changes_an_answer() {
    let original = create_large_partition(&Factory::default()).list_runs().remove(0).rows;
    let mut original_bytes = vec![0; original.get_file().get_length() as usize];
    original.get_file().read_exact_at(&mut original_bytes, 0).unwrap();
    let keys = (0..LARGE_ROW_COUNT).step_by(50).chain([LARGE_ROW_COUNT - 1]).map(|id| pack_key(&[id]));
    let keys = Vec::from_iter(keys);
    for offset in (0..original_bytes.len()).step_by(2999).chain(original_bytes.len() - 50..original_bytes.len()) {
        let mut bytes = original_bytes.clone();
        bytes[offset] ^= 4;
        let file = Arc::new(MemoryFile { bytes, ..MemoryFile::default() });
        if let Ok(rows) = SortedFile::open(file.clone()) {
            let runs = vec![Run { rows, indexes: Vec::new() }];
            let [read, written] = [(); 2].map(|()| restore_partition(&[0], 1, runs.clone(), LARGE_ROW_COUNT as usize));
            let selection = Selection::Keys { columns: [0][..].into(), keys: keys.clone().into() };
            assert_eq!(read.read(1, &selection, |_, _| {}), Err(ReadError::Corrupt), "offset {offset}");
            written.apply_upserts(2, keys.iter().map(Change::Delete));
            assert!(read.get_failure().is_some() && written.get_failure().is_some());
        }
        assert!(file.get_corruption().is_some(), "offset {offset}");
    }
}
