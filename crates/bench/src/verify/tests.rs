//! The verifier against simulated servers with planted faults, and the data of `--mix operations`.

use super::*;
use crate::freight::changes::{Change, HOT_KEY};
use crate::freight::operations::Family;
use crate::freight::reads::{ReadKeys, Statement};
use crate::freight::schedule::Schedule;
use crate::freight::schema::{DIMENSIONS, KEY_DIMENSION_COUNT, SCAN_FEED};
use crate::freight::views::select_views;
use crate::profile::parse_profile;
use crate::record::BatchCommit;

const START_MS: u64 = 1_800_000_000_000;
/// One batch commits each second.
const BATCH_COUNT: u64 = 20;
const READ_TIMESTAMP: u64 = START_MS + (BATCH_COUNT - 1) * 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// The views lack the last batch of each feed.
    MissingBatches,
    /// The views have all batches, but their temporal filters are 5 s behind.
    StaleClock,
}

/// Returns the record of a run with one writer and all views of each family, before any read.
fn build_record() -> RunRecord {
    let flags = "--mix=operations --views=450 --writers=1 --rows=8000 --batch-changes=2000";
    let mut record = RunRecord::new(&parse_profile(flags));
    let commits = (0..BATCH_COUNT).map(|batch| BatchCommit { timestamp: START_MS + batch * 1000, is_repeated: false });
    record.writers.insert(0, WriterHistory { commits: commits.collect(), ..WriterHistory::default() });
    let schedule =
        Schedule { first_batch: 0, start_ms: START_MS, changes_per_second: 2000, overload_start_seconds: None };
    record.operations.schedules.insert(0, vec![schedule]);
    record
}

/// Lists keys whose shipments the last batches change.
fn list_read_keys(generator: &Generator) -> Vec<ReadKeys> {
    let keys = generator.list_changes(0, BATCH_COUNT - 1).zip(0..100).map(|(change, dimension_id)| {
        let (Change::Upsert { sequence, .. } | Change::Delete { sequence }) = change;
        ReadKeys { dimension_id, shipment_id: generator.get_row_id(0, sequence) }
    });
    keys.collect()
}

#[derive(Clone, Copy, Debug)]
enum Client {
    Reader(Statement),
    KeyedSubscriber { view: usize },
}

/// Returns the number of violations in what `client` receives from a server with `fault`.
fn count_violations(client: Client, fault: Fault) -> u64 {
    let mut record = build_record();
    let (generator, views) = (Generator::new(&record.profile), list_views(&record.profile));
    let dashboards = list_dashboards(&record.profile, &views);
    let (table_lag_ms, clock_lag_ms) = match fault {
        Fault::None => (0, 0),
        Fault::MissingBatches => (FEEDS.len() as u64 * 1000, 0),
        Fault::StaleClock => (0, 5000),
    };
    let mut tables = Tables::new(&generator);
    tables.advance_to(READ_TIMESTAMP - table_lag_ms, &[&record.writers[&0]], &record.operations.schedules);
    let server = Snapshot::compute(&tables, &views, READ_TIMESTAMP - clock_lag_ms);
    let build_sample = |statement, keys| {
        let digest = Digest::default().extend(server.compute_result(statement, keys, &dashboards));
        ReadSample { timestamp: READ_TIMESTAMP, statement, keys, digest }
    };
    // Streams are checked only at the timestamps of reads. This read has no rows under any fault.
    record.samples.push(build_sample(Statement::Lookup(0), ReadKeys { dimension_id: u16::MAX, shipment_id: 0 }));
    for keys in list_read_keys(&generator) {
        match client {
            Client::Reader(statement) => record.samples.push(build_sample(statement, keys)),
            Client::KeyedSubscriber { view } => {
                let sums = vec![(READ_TIMESTAMP, server.compute_stream_sum(view, Some(keys.dimension_id)))];
                let stream = StreamHistory { view, sums, upper: READ_TIMESTAMP + 1 };
                record.operations.keyed_streams.push((keys.dimension_id, stream));
            }
        }
    }
    verify_run(&record).unwrap().violations.get_total()
}

fn expect_detection(client: Client, fault: Fault) {
    assert_eq!(count_violations(client, Fault::None), 0, "{client:?} without a fault");
    assert!(count_violations(client, fault) > 0, "{fault:?} is not detected for {client:?}");
}

/// Lists the first eight views of `family`, which include each of its shapes.
fn list_family_views(family: Family) -> impl Iterator<Item = usize> {
    select_views(&list_views(&build_record().profile), |view| view.family == Some(family)).into_iter().take(8)
}

#[test]
fn detects_wrong_shipment_views() {
    for view in list_family_views(Family::Shipment) {
        expect_detection(Client::Reader(Statement::Shipment(view)), Fault::MissingBatches);
        expect_detection(Client::Reader(Statement::Aggregate(view)), Fault::MissingBatches);
    }
}

#[test]
fn detects_wrong_whole_feed_rollups() {
    for view in list_family_views(Family::WholeFeed) {
        expect_detection(Client::Reader(Statement::Lookup(view)), Fault::MissingBatches);
    }
}

#[test]
fn detects_temporal_views_that_ignore_the_clock() {
    for view in list_family_views(Family::Temporal) {
        expect_detection(Client::Reader(Statement::Lookup(view)), Fault::StaleClock);
        expect_detection(Client::KeyedSubscriber { view }, Fault::StaleClock);
    }
}

#[test]
fn detects_wrong_lists() {
    for view in list_family_views(Family::List) {
        expect_detection(Client::Reader(Statement::List(view)), Fault::MissingBatches);
        expect_detection(Client::KeyedSubscriber { view }, Fault::MissingBatches);
    }
}

#[test]
fn detects_a_wrong_temporal_view_in_a_joined_dashboard() {
    expect_detection(Client::Reader(Statement::Joined(1)), Fault::StaleClock);
}

#[test]
fn operations_data_has_a_hot_key_and_short_lists() {
    // Slightly more rows than the customers' lists need to reach their full length.
    let profile = parse_profile("--mix=operations --rows=1400000");
    let (generator, views) = (Generator::new(&profile), list_views(&profile));
    let tables = Tables::new(&generator);
    for key in 0..KEY_DIMENSION_COUNT {
        let hot_row_count = tables.list_rows(SCAN_FEED).filter(|(_, row)| row.references[key] == HOT_KEY).count();
        let hot_share = hot_row_count as f64 / tables.list_rows(SCAN_FEED).count() as f64;
        assert!((0.19..0.21).contains(&hot_share), "dimension {key} has a hot share of {hot_share}");
    }
    let snapshot = Snapshot::compute(&tables, &views, START_MS);
    for view in select_views(&views, |view| view.family == Some(Family::List)) {
        let key_count = DIMENSIONS[views[view].key].row_count;
        for key in (0..key_count).step_by(usize::from(key_count) / 50) {
            let row_count = snapshot.compute_list(view, key).len();
            assert!((10..=200).contains(&row_count), "{} has {row_count} rows for key {key}", views[view].name);
        }
    }
}
