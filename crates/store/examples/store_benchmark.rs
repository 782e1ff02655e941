//! Measures the CPU time and the memory of the store, for tables, small views and keys with many rows.
//!
//! `cargo run --release -p tidemark-store --example store_benchmark [table|views|lists|holds|multiset|queue]`

use std::hint::black_box;
use std::ops::{Bound, Range};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_repr::memory::measure_retained_bytes;
use tidemark_repr::{Datum, Key, Row, RowBatch, Timestamp, UpdateBatch};
use tidemark_store::{Change, KeyRange, Laziness, Partition, Retention, ScanOrder, Selection};

const ROW_COUNT: i64 = 1_000_000;
/// The hottest key, and the distance between keys of successive ranks.
const KEY_STRIDE: i64 = 7919;
const BATCH_CHANGE_COUNT: usize = 500;
/// Each timestamp stands for one cut. A worker compacts after about ten, and keeps about sixty.
const COMPACTION_INTERVAL: Timestamp = 10;
const RETAINED_CUT_COUNT: Timestamp = 60;

fn measure_thread_ns(work: impl FnOnce()) -> f64 {
    let read_clock_ns = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    };
    let start_ns = read_clock_ns();
    work();
    read_clock_ns() - start_ns
}

fn print_cost(name: &str, total_ns: f64, operation_count: usize) {
    println!("{name}: {:.0} ns", total_ns / operation_count as f64);
}

/// Draws a number below `limit` with approximately Zipf(1.0) frequency, scattered over that range.
fn draw_zipf(limit: i64, random: &mut StdRng) -> i64 {
    (limit as f64).powf(random.random()) as i64 * KEY_STRIDE % limit
}

fn pack_key(key: i64) -> Key {
    Key::pack([Datum::Int(key)])
}

/// Builds a row of 12 columns and 55 to 80 bytes, like those of the freight feeds.
fn build_feed_row(key: i64, random: &mut StdRng) -> Row {
    let fixed = [key, key * 31 % 1000, key * 3, key % 5000, key % 500, key % 999, key % 2000].map(Datum::Int);
    let status = Datum::Text(["booked", "picked_up", "in_transit", "out_for_delivery"][random.random_range(0..4)]);
    let measures = [1_000_000, 200].map(|limit| Datum::Int(random.random_range(0..limit)));
    let remark = if random.random_bool(0.3) { Datum::Text("no remark") } else { Datum::Null };
    Row::pack(fixed.into_iter().chain(measures).chain([status, Datum::Text("TRK-0123456789-012345"), remark]))
}

/// Completes `time`, and returns the CPU time of the compaction that is due.
fn complete_time(store: &Partition, time: Timestamp, snapshots: &[Timestamp]) -> f64 {
    store.advance_upper(time + 1);
    if !time.is_multiple_of(COMPACTION_INTERVAL) {
        return 0.0;
    }
    let since = time.saturating_sub(RETAINED_CUT_COUNT);
    measure_thread_ns(|| store.compact(&Retention { since, index_since: since, snapshots: snapshots.to_vec() }))
}

/// Inserts, updates and deletes in the ratio 1:3:1. A snapshot is held at each multiple of `snapshot_interval`.
fn change_table(name: &str, store: &Partition, keys: &mut Range<i64>, snapshot_interval: Timestamp) {
    const BATCH_COUNT: usize = 4000;
    let (mut random, mut snapshots) = (StdRng::seed_from_u64(store.get_upper()), Vec::new());
    let (mut write_ns, mut compaction_ns) = (0.0, 0.0);
    for time in (store.get_upper()..).take(BATCH_COUNT) {
        let (mut rows, mut deleted_keys) = (Vec::new(), Vec::new());
        for _ in 0..BATCH_CHANGE_COUNT / 5 {
            deleted_keys.push(pack_key(keys.start));
            rows.push(build_feed_row(keys.end, &mut random));
            *keys = keys.start + 1..keys.end + 1;
            // The hot keys drift in steps.
            let first_key = keys.end - keys.end % 10_000 - ROW_COUNT * 9 / 10;
            rows.extend(
                (0..3).map(|_| build_feed_row(first_key + draw_zipf(ROW_COUNT * 9 / 10, &mut random), &mut random)),
            );
        }
        let changes = rows.iter().map(|row| Change::Upsert(row)).chain(deleted_keys.iter().map(Change::Delete));
        write_ns += measure_thread_ns(|| store.apply_upserts(time, changes));
        snapshots.extend(time.is_multiple_of(snapshot_interval).then_some(time));
        compaction_ns += complete_time(store, time, &snapshots);
    }
    print_cost(&format!("{name}, write"), write_ns, BATCH_COUNT * BATCH_CHANGE_COUNT);
    print_cost(&format!("{name}, compaction"), compaction_ns, BATCH_COUNT * BATCH_CHANGE_COUNT);
}

fn measure_scan_ns(store: &Arc<Partition>, time: Timestamp, selection: Selection) -> f64 {
    measure_thread_ns(|| store.scan(time, selection).unwrap().for_each(|chunk| drop(black_box(chunk))))
}

fn select_ascending_keys() -> Selection {
    let (lower, upper) = (Bound::Unbounded, Bound::Unbounded);
    Selection::Range(Box::new(KeyRange { columns: [0][..].into(), lower, upper, order: ScanOrder::Ascending }))
}

fn run_table_benchmark() {
    let (mut random, mut keys) = (StdRng::seed_from_u64(1), 0..ROW_COUNT);
    let rows: Vec<_> = keys.clone().map(|key| build_feed_row(key, &mut random)).collect();
    let store = Arc::new(Partition::new(vec![0], 0));
    let load_rows = || store.apply_upserts(0, rows.iter().map(|row| Change::Upsert(row)));
    let (load_ns, stored_bytes) = measure_retained_bytes(|| measure_thread_ns(load_rows));
    let encoded_bytes: usize = rows.iter().map(|row| row.as_bytes().len()).sum();
    print_cost("table, load", load_ns, rows.len());
    println!("table, row of {} bytes: {} bytes", encoded_bytes / rows.len(), stored_bytes / rows.len());
    store.advance_upper(1);
    change_table("table", &store, &mut keys, Timestamp::MAX);
    let time = store.get_upper() - 1;
    let selections: Vec<_> =
        rows.iter().map(|_| Selection::for_key(&[0], pack_key(random.random_range(keys.clone())))).collect();
    let look_up = |selection| drop(black_box(store.try_lookup(time - 2, selection, 16)));
    print_cost("table, lookup", measure_thread_ns(|| selections.iter().for_each(look_up)), rows.len());
    print_cost("table, scan", measure_scan_ns(&store, time, Selection::All), rows.len());
    change_table("400 snapshots", &store, &mut keys, 10);
    print_cost("400 snapshots, scan of the oldest", measure_scan_ns(&store, time + 10, Selection::All), rows.len());
    print_cost("400 snapshots, release", complete_time(&store, store.get_upper() + 9, &[]), rows.len());
    store.set_indexes(&[vec![0]]);
    let (build_ns, index_bytes) =
        measure_retained_bytes(|| measure_thread_ns(|| assert!(store.build_indexes(usize::MAX))));
    print_cost("ordered index, build", build_ns, rows.len());
    println!("ordered index, item: {} bytes", index_bytes / rows.len());
    print_cost(
        "ordered index, scan",
        measure_scan_ns(&store, store.get_upper() - 1, select_ascending_keys()),
        rows.len(),
    );
    store.set_indexes(&[vec![3]]);
    assert!(store.build_indexes(usize::MAX));
    change_table("ordered index", &store, &mut keys, Timestamp::MAX);
}

/// Each cut replaces `batch_row_count` rows in each of several views with an ordered index on their second column.
fn run_list_benchmark(name: &str, batch_row_count: i64, build_row: impl Fn(i64, i64) -> Row) {
    const VIEW_COUNT: usize = 20;
    const VIEW_ROW_COUNT: i64 = 200_000;
    const CHANGE_COUNT: i64 = 20_000;
    let list_updates =
        |ids: Range<i64>, diff| Vec::from_iter(ids.map(|id| (build_row(id, id * id % 1_000_003 % 10_000), diff)));
    let stores = [(); VIEW_COUNT].map(|()| Partition::new(vec![0], 0));
    let contents = UpdateBatch::new(0, list_updates(0..VIEW_ROW_COUNT, 1).into_iter().collect());
    let (mut load_ns, mut change_ns) = (0.0, 0.0);
    for store in &stores {
        store.set_indexes(&[vec![1]]);
        assert!(store.build_indexes(usize::MAX));
        load_ns += measure_thread_ns(|| store.append(contents.clone()));
    }
    for (time, first_id) in (1..).zip((0..CHANGE_COUNT).step_by(batch_row_count as usize)) {
        let [old_ids, new_ids] = [first_id, first_id + VIEW_ROW_COUNT].map(|id| id..id + batch_row_count);
        let rows: RowBatch = list_updates(old_ids, -1).into_iter().chain(list_updates(new_ids, 1)).collect();
        change_ns += measure_thread_ns(|| {
            for store in &stores {
                store.append(UpdateBatch::new(time, rows.clone()));
                complete_time(store, time, &[]);
            }
        });
    }
    print_cost(&format!("lists, {name}, load"), load_ns, VIEW_COUNT * VIEW_ROW_COUNT as usize);
    print_cost(&format!("lists, {name}, replacement"), change_ns, VIEW_COUNT * CHANGE_COUNT as usize);
}

fn run_list_benchmarks() {
    let build_narrow_row = |id, key| Row::pack([id, key, 7].map(Datum::Int));
    run_list_benchmark("integer keys", 20, build_narrow_row);
    run_list_benchmark("single rows", 1, build_narrow_row);
    run_list_benchmark("text keys", 20, |id, key| Row::pack([Datum::Int(id), Datum::Text(&format!("customer-{key}"))]));
    run_list_benchmark("wide rows", 20, |id, key| Row::pack([id, key].into_iter().chain(1000..1039).map(Datum::Int)));
}

/// A snapshot is held after every cut of a small aggregate.
fn run_hold_benchmark() {
    const SNAPSHOT_COUNT: Timestamp = 4000;
    const GROUP_COUNT: i64 = 2000;
    let (store, mut random) = (Arc::new(Partition::new(vec![0], 0)), StdRng::seed_from_u64(1));
    let (mut target, mut compaction_ns) = (Retention::default(), [0.0; 2]);
    for time in 0..SNAPSHOT_COUNT {
        let keys = (0..GROUP_COUNT).filter(|_| time == 0 || random.random_bool(0.015));
        let rows = Vec::from_iter(keys.map(|key| Row::pack([key, time as i64].map(Datum::Int))));
        store.apply_upserts(time, rows.iter().map(|row| Change::Upsert(row)));
        store.advance_upper(time + 1);
        (target.since, target.index_since) = (time, time);
        target.snapshots.push(time);
        let laziness = Laziness { reviewed_snapshot_count: (time % 2 == 1).then_some(64), ..Laziness::default() };
        compaction_ns[time as usize % 2] += measure_thread_ns(|| store.compact_lazily(&target, laziness));
    }
    print_cost("holds, compaction that reviews all", compaction_ns[0], SNAPSHOT_COUNT as usize / 2);
    print_cost("holds, compaction that reviews 64", compaction_ns[1], SNAPSHOT_COUNT as usize / 2);
    let scan_ns = (0..SNAPSHOT_COUNT).step_by(400).map(|time| measure_scan_ns(&store, time, Selection::All)).sum();
    print_cost("holds, scan of a snapshot", scan_ns, 10 * GROUP_COUNT as usize);
}

/// Each cut changes a few groups of many small aggregates, so their structures are outside the cache.
fn run_view_benchmark() {
    const VIEW_COUNT: usize = 450;
    const GROUP_COUNT: i64 = 2000;
    const CUT_COUNT: usize = 600;
    const CHANGE_COUNT: usize = 16;
    let mut random = StdRng::seed_from_u64(2);
    let build_row =
        |key: i64, total: i64| Row::pack([key, total / 1000, total, total * 977, total % 90].map(Datum::Int));
    let mut views: Vec<_> =
        (0..VIEW_COUNT).map(|_| (Partition::new(vec![0], 0), vec![30_000; GROUP_COUNT as usize])).collect();
    for (store, totals) in &views {
        store.append(UpdateBatch::new(0, (0..).zip(totals).map(|(key, total)| (build_row(key, *total), 1)).collect()));
    }
    let (mut write_ns, mut compaction_ns, mut lookup_ns, mut old_lookup_ns) = (0.0, 0.0, 0.0, 0.0);
    for time in 1..=CUT_COUNT as Timestamp {
        let mut change_group = |totals: &mut [i64]| {
            let key = draw_zipf(GROUP_COUNT, &mut random);
            let old_total = totals[key as usize];
            totals[key as usize] += random.random_range(1..500);
            [(build_row(key, old_total), -1), (build_row(key, totals[key as usize]), 1)]
        };
        let batches: Vec<RowBatch> = views
            .iter_mut()
            .map(|(_, totals)| (0..CHANGE_COUNT).flat_map(|_| change_group(totals)).collect())
            .collect();
        let writes = views.iter().zip(batches);
        write_ns +=
            measure_thread_ns(|| writes.for_each(|((store, _), rows)| store.append(UpdateBatch::new(time, rows))));
        compaction_ns += views.iter().map(|(store, _)| complete_time(store, time, &[])).sum::<f64>();
        let selection = Selection::for_key(&[0], pack_key(draw_zipf(GROUP_COUNT, &mut random)));
        let look_up = |(store, _): &(Partition, _)| drop(black_box(store.try_lookup(time - 1, &selection, 16)));
        lookup_ns += measure_thread_ns(|| views.iter().for_each(look_up));
        let hot_key = Selection::for_key(&[0], pack_key(KEY_STRIDE % GROUP_COUNT));
        let look_up_versions = |(store, _): &(Partition, _)| {
            (0..4).fold(time.saturating_sub(40), |old_time, _| {
                drop(black_box(store.try_lookup(old_time, &hot_key, 16)));
                store.find_unchanged_upper(old_time, &hot_key).min(time)
            });
        };
        old_lookup_ns += measure_thread_ns(|| views.iter().for_each(look_up_versions));
    }
    print_cost("views, four versions of the hottest key from 40 cuts ago", old_lookup_ns, CUT_COUNT * VIEW_COUNT);
    print_cost("views, write", write_ns, CUT_COUNT * VIEW_COUNT * CHANGE_COUNT);
    print_cost("views, compaction", compaction_ns, CUT_COUNT * VIEW_COUNT * CHANGE_COUNT);
    print_cost("views, lookup", lookup_ns, CUT_COUNT * VIEW_COUNT);
}

/// Inserts into a collection that has `initial_count` rows, under new keys and under a single one.
fn run_multiset_benchmark(initial_count: i64) {
    let mut random = StdRng::seed_from_u64(3);
    for (name, key_factor) in [("multiset, insertion under a unique key", 1), ("multiset, insertion under one key", 0)]
    {
        let store = Partition::new(vec![0], 0);
        let mut build_row =
            |id| Row::pack([Datum::Int(id * key_factor)].into_iter().chain(&*build_feed_row(id, &mut random)));
        let mut total_ns = 0.0;
        for (time, first_id) in (1..).zip((0..2 * initial_count).step_by(BATCH_CHANGE_COUNT)) {
            let rows = (first_id..).take(BATCH_CHANGE_COUNT).map(|id| (build_row(id), 1)).collect();
            let batch_ns =
                measure_thread_ns(|| store.append(UpdateBatch::new(time, rows))) + complete_time(&store, time, &[]);
            total_ns += if first_id >= initial_count { batch_ns } else { 0.0 };
        }
        print_cost(name, total_ns, initial_count as usize);
    }
}

/// Replaces all rows of a queue repeatedly. A snapshot stays held after each turnover.
fn run_queue_benchmark() {
    const QUEUE_LENGTH: i64 = 20_000;
    const READ_COUNT: usize = 20;
    let store = Arc::new(Partition::new(vec![0], 0));
    store.set_indexes(&[vec![0]]);
    assert!(store.build_indexes(usize::MAX));
    let (mut random, mut snapshots) = (StdRng::seed_from_u64(4), Vec::new());
    for (time, first_key) in (100..).step_by(100).zip((0..ROW_COUNT).step_by(QUEUE_LENGTH as usize)) {
        let deleted_keys: Vec<_> = (first_key - QUEUE_LENGTH..first_key).map(pack_key).collect();
        let rows: Vec<_> = (first_key..first_key + QUEUE_LENGTH).map(|key| build_feed_row(key, &mut random)).collect();
        store.apply_upserts(
            time,
            deleted_keys.iter().map(Change::Delete).chain(rows.iter().map(|row| Change::Upsert(row))),
        );
        snapshots.push(time);
        complete_time(&store, time, &snapshots);
    }
    let time = store.get_upper() - 1;
    let read_first_row = |_| {
        let mut scan = store.scan(time, select_ascending_keys()).unwrap();
        while scan.read_chunk(16).unwrap().is_empty() {}
    };
    print_cost("queue, first row", measure_thread_ns(|| (0..READ_COUNT).for_each(read_first_row)), READ_COUNT);
    print_cost("queue, scan", measure_scan_ns(&store, time, Selection::All), QUEUE_LENGTH as usize);
}

fn main() {
    let selected_names: Vec<_> = std::env::args().skip(1).collect();
    let benchmarks: [(&str, fn()); 6] = [
        ("table", run_table_benchmark),
        ("views", run_view_benchmark),
        ("lists", run_list_benchmarks),
        ("holds", run_hold_benchmark),
        ("multiset", || run_multiset_benchmark(ROW_COUNT)),
        ("queue", run_queue_benchmark),
    ];
    for (name, run_benchmark) in benchmarks {
        if selected_names.is_empty() || selected_names.iter().any(|selected| selected == name) {
            run_benchmark();
        }
    }
}
