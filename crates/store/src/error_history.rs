//! The multiset of evaluation errors of a partition over time.

use std::collections::{BTreeMap, VecDeque};

use tidemark_repr::{Diff, SqlError, Timestamp};

use crate::partition::{Partition, ReadError};

/// Errors are rare, so a read subtracts the changes after its time instead of using versions. Held snapshots therefore
/// cost later reads nothing.
#[derive(Default)]
pub(crate) struct ErrorHistory {
    /// The sum of all changes, compacted or not.
    latest: BTreeMap<SqlError, Diff>,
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
        errors.iter().for_each(|(error, diff)| add_error(&mut self.latest, error, *diff));
        self.changes.extend(errors.iter().map(|(error, diff)| (timestamp, error.clone(), *diff)));
    }

    /// Returns whether it is certain that no readable time at or after `timestamp` has an error.
    pub fn is_empty_from(&self, timestamp: Timestamp) -> bool {
        self.latest.is_empty()
            && self.changes.is_empty()
            && self.snapshot_diffs.last_key_value().is_none_or(|(snapshot, _)| *snapshot < timestamp)
    }

    /// Returns the errors at `timestamp`, which must be a held snapshot or not below the compacted time.
    pub fn get_errors(&self, timestamp: Timestamp) -> BTreeMap<SqlError, Diff> {
        let mut counts = self.latest.clone();
        self.list_later_changes(timestamp).for_each(|(error, diff)| add_error(&mut counts, error, -diff));
        counts
    }

    /// Returns the least of [`Self::get_errors`] less `undone_changes`. Its cost does not grow with the errors that are
    /// unchanged since then.
    pub fn find_first_error<'a>(
        &'a self,
        timestamp: Timestamp,
        undone_changes: impl Iterator<Item = (&'a SqlError, Diff)>,
    ) -> Option<&'a SqlError> {
        let mut later_counts = BTreeMap::<&SqlError, Diff>::new();
        for (error, diff) in self.list_later_changes(timestamp).chain(undone_changes) {
            *later_counts.entry(error).or_default() += diff;
        }
        let is_present = |error: &&SqlError| {
            self.latest.get(*error).copied().unwrap_or(0) != later_counts.get(error).copied().unwrap_or(0)
        };
        self.latest.keys().find(is_present).into_iter().chain(later_counts.keys().copied().find(is_present)).min()
    }

    fn list_later_changes(&self, timestamp: Timestamp) -> impl Iterator<Item = (&SqlError, Diff)> {
        let compacted = self.snapshot_diffs.range(timestamp..).flat_map(|(_, diffs)| diffs);
        let recent = self.changes.iter().rev().take_while(move |change| change.0 > timestamp);
        compacted.map(|(error, diff)| (error, *diff)).chain(recent.map(|(_, error, diff)| (error, *diff)))
    }

    /// Keeps only the times from `since` and the ascending `snapshots` below it readable.
    pub fn compact(&mut self, since: Timestamp, snapshots: &[Timestamp]) {
        let is_released = |time: &Timestamp, _: &mut _| snapshots.binary_search(time).is_err();
        let released: Vec<_> = self.snapshot_diffs.extract_if(.., is_released).collect();
        for (timestamp, diffs) in released {
            diffs.iter().for_each(|(error, diff)| self.add_snapshot_diff(snapshots, timestamp, error, *diff));
        }
        while let Some((timestamp, error, diff)) = self.changes.pop_front_if(|change| change.0 <= since) {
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

impl Partition {
    /// Returns the error with which a read at `timestamp` fails. Unlike a scan, it copies no other error.
    pub fn find_first_error(&self, timestamp: Timestamp) -> Result<Option<SqlError>, ReadError> {
        let state = self.state.read();
        let index_timestamp = self.check_readable(&state, timestamp)?;
        if index_timestamp == timestamp && state.errors.is_empty_from(timestamp) {
            return Ok(None);
        }
        let undo_blocks = state.changelog.iter_between(timestamp, index_timestamp + 1);
        let undone_changes = undo_blocks.flat_map(|block| block.get_errors()).map(|(error, diff)| (error, *diff));
        Ok(state.errors.find_first_error(index_timestamp, undone_changes).cloned())
    }
}
