//! The multiset of evaluation errors of a partition over time.

use std::collections::{BTreeMap, VecDeque};

use tidemark_repr::{Diff, SqlError, Timestamp};

/// Errors are rare, so a read sums the changes between its time and the compacted time instead of using versions.
/// Held snapshots therefore cost later reads nothing.
#[derive(Default)]
pub(crate) struct ErrorHistory {
    /// The sum of the compacted changes.
    base: BTreeMap<SqlError, Diff>,
    changes: VecDeque<(Timestamp, SqlError, Diff)>,
    /// For a held snapshot, the sum of the compacted changes after it and through the next one. No sum is empty.
    snapshot_diffs: BTreeMap<Timestamp, BTreeMap<SqlError, Diff>>,
}

pub(crate) fn add_error(counts: &mut BTreeMap<SqlError, Diff>, error: &SqlError, diff: Diff) {
    let count = counts.entry(error.clone()).or_default();
    *count += diff;
    if *count == 0 {
        counts.remove(error);
    }
}

impl ErrorHistory {
    pub fn append(&mut self, timestamp: Timestamp, errors: &[(SqlError, Diff)]) {
        self.changes.extend(errors.iter().map(|(error, diff)| (timestamp, error.clone(), *diff)));
    }

    /// Returns whether it is certain that no readable time at or after `timestamp` has an error.
    pub fn is_empty_from(&self, timestamp: Timestamp) -> bool {
        self.base.is_empty()
            && self.changes.is_empty()
            && self.snapshot_diffs.last_key_value().is_none_or(|(snapshot, _)| *snapshot < timestamp)
    }

    /// Returns the errors at `timestamp`, which must be a held snapshot or not below the compacted time.
    pub fn get_errors(&self, timestamp: Timestamp) -> BTreeMap<SqlError, Diff> {
        let mut counts = self.base.clone();
        for (error, diff) in self.snapshot_diffs.range(timestamp..).flat_map(|(_, diffs)| diffs) {
            add_error(&mut counts, error, -diff);
        }
        for (_, error, diff) in self.changes.iter().take_while(|change| change.0 <= timestamp) {
            add_error(&mut counts, error, *diff);
        }
        counts
    }

    /// Keeps only the times from `since` and the ascending `snapshots` below it readable.
    pub fn compact(&mut self, since: Timestamp, snapshots: &[Timestamp]) {
        let is_released = |time: &Timestamp, _: &mut _| snapshots.binary_search(time).is_err();
        let released: Vec<_> = self.snapshot_diffs.extract_if(.., is_released).collect();
        for (timestamp, diffs) in released {
            diffs.iter().for_each(|(error, diff)| self.add_snapshot_diff(snapshots, timestamp, error, *diff));
        }
        while let Some((timestamp, error, diff)) = self.changes.pop_front_if(|change| change.0 <= since) {
            add_error(&mut self.base, &error, diff);
            self.add_snapshot_diff(snapshots, timestamp, &error, diff);
        }
        if self.changes.is_empty() {
            self.changes.shrink_to_fit();
        }
    }

    /// Adds a change to the last of `snapshots` before `timestamp`, if there is one.
    fn add_snapshot_diff(&mut self, snapshots: &[Timestamp], timestamp: Timestamp, error: &SqlError, diff: Diff) {
        let Some(&snapshot) = snapshots[..snapshots.partition_point(|time| *time < timestamp)].last() else { return };
        let diffs = self.snapshot_diffs.entry(snapshot).or_default();
        add_error(diffs, error, diff);
        if diffs.is_empty() {
            self.snapshot_diffs.remove(&snapshot);
        }
    }
}
