//! Compares the sampled reads and streams of a run with a full recomputation.

mod shipments;
mod snapshot;
mod tables;
#[cfg(test)]
mod tests;
mod views;

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use serde::Serialize;

use self::snapshot::Snapshot;
use self::tables::Tables;
use crate::RunRecord;
use crate::freight::changes::Generator;
use crate::freight::reads::{format_subscription_source, list_dashboards};
use crate::freight::schema::{DEPOT_COUNT, FEEDS};
use crate::freight::views::{View, list_views};
use crate::record::{Digest, MessageCounts, ReadSample, StreamHistory, WriterHistory};

/// The result of the recomputation.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Verification {
    pub(crate) timestamp_count: u64,
    pub(crate) statement_count: u64,
    pub(crate) stream_state_count: u64,
    /// Sampled timestamps at which a write with an unknown outcome leaves the tables undetermined.
    pub(crate) skipped_timestamp_count: u64,
    /// The mean number of views whose filter a change passes.
    pub(crate) fan_out: f64,
    pub(crate) violations: MessageCounts,
}

pub(crate) fn verify_run(record: &RunRecord) -> anyhow::Result<Verification> {
    let profile = &record.profile;
    let histories: Vec<&WriterHistory> = record.writers.values().collect();
    anyhow::ensure!(
        histories.len() as u64 == profile.writers,
        "the records cover {} of {} writers; pass the record of every driver process",
        histories.len(),
        profile.writers
    );
    let (generator, definitions) = (Generator::new(profile), list_views(profile));
    let dashboards = list_dashboards(profile, &definitions);
    let undetermined: Vec<Range<u64>> = histories.iter().flat_map(|history| list_undetermined_times(history)).collect();
    let mut samples = BTreeMap::<u64, Vec<&ReadSample>>::new();
    record.samples.iter().for_each(|sample| samples.entry(sample.timestamp).or_default().push(sample));

    let mut result = Verification { violations: record.violations.clone(), ..Verification::default() };
    let mut tables = Tables::new(&generator);
    for (timestamp, samples) in samples {
        if undetermined.iter().any(|times| times.contains(&timestamp)) {
            result.skipped_timestamp_count += 1;
            continue;
        }
        tables.advance_to(timestamp, &histories, &record.operations.schedules);
        let snapshot = Snapshot::compute(&tables, &definitions, timestamp);
        result.timestamp_count += 1;
        result.statement_count += samples.len() as u64;
        let mismatches = samples.par_iter().filter_map(|ReadSample { statement, keys, digest, .. }| {
            let expected = snapshot.compute_result(*statement, *keys, &dashboards);
            (Digest::default().extend(&expected) != *digest).then(|| {
                let (sql, expected) = (statement.format_sql(&definitions, &dashboards), expected.join(" "));
                format!("{sql:.150} for {keys:?} at {timestamp}: expected {expected:.100}")
            })
        });
        for message in mismatches.collect::<Vec<_>>() {
            result.violations.add_message(message, 1);
        }
        let keyed_streams = record.operations.keyed_streams.iter().map(|(key, stream)| (Some(*key), stream));
        for (key, stream) in record.streams.iter().map(|stream| (None, stream)).chain(keyed_streams) {
            let Some(sum) = find_stream_sum(stream, timestamp) else { continue };
            result.stream_state_count += 1;
            if snapshot.compute_stream_sum(stream.view, key) != sum {
                let source = format_subscription_source(&definitions[stream.view], key);
                result.violations.add_message(format!("the stream of {source} differs from its view"), 1);
            }
        }
    }
    result.fan_out = compute_fan_out(&tables, &definitions);
    Ok(result)
}

fn list_undetermined_times(history: &WriterHistory) -> Vec<Range<u64>> {
    let mut previous = 0;
    let mut ranges = Vec::new();
    for commit in &history.commits {
        ranges.extend(commit.is_repeated.then_some(previous + 1..commit.timestamp));
        previous = commit.timestamp;
    }
    ranges.extend(history.is_incomplete.then_some(previous + 1..u64::MAX));
    ranges
}

fn find_stream_sum(stream: &StreamHistory, timestamp: u64) -> Option<u64> {
    let index = stream.sums.partition_point(|(time, _)| *time <= timestamp).checked_sub(1)?;
    (timestamp < stream.upper).then_some(stream.sums[index].1)
}

fn compute_fan_out(tables: &Tables, views: &[View]) -> f64 {
    let inputs = views.iter().flat_map(View::list_feed_inputs);
    let reached_count: u64 = inputs.map(|(feed, depots)| tables.count_changes(feed, depots)).sum();
    let change_count: u64 = (0..FEEDS.len()).map(|feed| tables.count_changes(feed, 0..DEPOT_COUNT)).sum();
    reached_count as f64 / change_count.max(1) as f64
}
