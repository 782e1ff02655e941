//! The tables at any time of a run, rebuilt from the seed and the commit timestamps.

use std::collections::BTreeMap;

use rayon::prelude::*;

use crate::freight::changes::{Change, DimensionRow, FeedRow, Generator};
use crate::freight::schedule::{INITIAL_EVENT_MS, Schedule};
use crate::freight::schema::{DEPOT_COUNT, DIMENSIONS, FEEDS};
use crate::record::WriterHistory;

/// The window of one writer in one feed. A row is at its sequence modulo the window's length.
type Window = Vec<Option<FeedRow>>;

struct WriterState {
    windows: [Window; FEEDS.len()],
    next_batch: u64,
    /// The number of replayed changes in each feed and depot.
    change_counts: Vec<[u64; FEEDS.len()]>,
}

impl WriterState {
    fn apply_changes(
        &mut self,
        generator: &Generator,
        writer: u64,
        feed: usize,
        event_ms: u64,
        changes: impl Iterator<Item = Change>,
    ) {
        for change in changes {
            let (Change::Upsert { sequence, .. } | Change::Delete { sequence }) = change;
            let slot = &mut self.windows[feed][(sequence % generator.window_rows) as usize];
            let row = match change {
                Change::Upsert { version, .. } => {
                    Some(*slot.insert(generator.build_row(writer, feed, sequence, version, event_ms)))
                }
                Change::Delete { .. } => slot.take(),
            };
            row.inspect(|row| self.change_counts[usize::from(row.depot)][feed] += 1);
        }
    }
}

pub(super) struct Tables<'a> {
    pub(super) generator: &'a Generator,
    writers: Vec<WriterState>,
    pub(super) dimensions: Vec<Vec<DimensionRow>>,
}

/// The live rows of each feed by depot, each with its writer.
pub(super) type RowsByDepot = Vec<Vec<Vec<(u32, FeedRow)>>>;

impl<'a> Tables<'a> {
    pub(super) fn new(generator: &'a Generator) -> Self {
        let writers = (0..generator.profile.writers).into_par_iter().map(|writer| {
            let windows = std::array::from_fn(|_| vec![None; generator.window_rows as usize]);
            let mut state =
                WriterState { windows, next_batch: 0, change_counts: vec![Default::default(); DEPOT_COUNT] };
            (0..FEEDS.len()).for_each(|feed| {
                state.apply_changes(
                    generator,
                    writer,
                    feed,
                    INITIAL_EVENT_MS,
                    generator.list_initial_rows(writer, feed),
                )
            });
            state.change_counts.fill(Default::default());
            state
        });
        let dimensions = DIMENSIONS.iter().enumerate();
        let dimensions = dimensions
            .map(|(index, table)| (0..table.row_count).map(|id| generator.build_dimension_row(index, id, 0)).collect());
        Self { generator, writers: writers.collect(), dimensions: dimensions.collect() }
    }

    /// Applies every batch that committed at or before `timestamp`. `schedules` is empty if rows have no `event_ms`.
    pub(super) fn advance_to(
        &mut self,
        timestamp: u64,
        histories: &[&WriterHistory],
        schedules: &BTreeMap<u64, Vec<Schedule>>,
    ) {
        let generator = self.generator;
        let writers = self.writers.par_iter_mut().zip(histories).enumerate();
        let dimension_rows: Vec<DimensionRow> = writers
            .flat_map_iter(|(writer, (state, history))| {
                let writer = writer as u64;
                let end = history.first_batch
                    + history.commits.partition_point(|commit| commit.timestamp <= timestamp) as u64;
                let batches = std::mem::replace(&mut state.next_batch, end)..end;
                for batch in batches.clone() {
                    let schedule = schedules
                        .get(&writer)
                        .and_then(|all| all.iter().rfind(|schedule| schedule.first_batch <= batch));
                    let event_ms = schedule.map(|schedule| schedule.get_event_ms(&generator.profile, writer, batch));
                    state.apply_changes(
                        generator,
                        writer,
                        generator.get_feed(writer, batch),
                        event_ms.unwrap_or(INITIAL_EVENT_MS),
                        generator.list_changes(writer, batch),
                    );
                }
                batches.filter_map(move |batch| generator.find_dimension_change(writer, batch))
            })
            .collect();
        for row in dimension_rows {
            self.dimensions[row.dimension][usize::from(row.id)] = row;
        }
    }

    pub(super) fn group_by_depot(&self) -> RowsByDepot {
        let feeds = (0..FEEDS.len()).into_par_iter().map(|feed| {
            let mut depots = vec![Vec::new(); DEPOT_COUNT];
            self.list_rows(feed).for_each(|(writer, row)| depots[usize::from(row.depot)].push((writer, *row)));
            depots
        });
        feeds.collect()
    }

    /// Lists the live rows of `feed`, each with its writer.
    pub(super) fn list_rows(&self, feed: usize) -> impl Iterator<Item = (u32, &FeedRow)> {
        let writers = self.writers.iter().zip(0..);
        writers.flat_map(move |(state, writer)| state.windows[feed].iter().flatten().map(move |row| (writer, row)))
    }

    pub(super) fn find_row(&self, feed: usize, writer: u32, sequence: u64) -> Option<FeedRow> {
        let window = &self.writers[writer as usize].windows[feed];
        window[sequence as usize % window.len()].filter(|row| row.sequence == sequence)
    }

    /// Lists the live rows of `feed` that belong to the shipment `sequence` of `writer`.
    pub(super) fn list_events(&self, feed: usize, writer: u32, sequence: u64) -> impl Iterator<Item = FeedRow> {
        let candidates = [sequence, sequence + 1].map(|candidate| self.find_row(feed, writer, candidate));
        candidates.into_iter().flatten().filter(move |event| event.get_parent_sequence() == sequence)
    }

    /// Returns the number of replayed changes of `feed` in `depots`.
    pub(super) fn count_changes(&self, feed: usize, depots: std::ops::Range<usize>) -> u64 {
        self.writers.iter().flat_map(|state| &state.change_counts[depots.clone()]).map(|counts| counts[feed]).sum()
    }
}
