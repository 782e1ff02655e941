//! When each table last changed, according to the cuts that this node has received.
//!
//! Invariant: every cut in `(known_since, latest_cut]` was seen. A gap moves `known_since` forward, so
//! a missed cut can only make a table look more recently changed than it is. The coordinators, which miss no cut,
//! store a tracker too, from which a frontend fills its gaps.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, Timestamp};

use crate::Cut;

/// Bounds the memory that dropped tables occupy. Reaching it is treated like a gap.
const MAX_TABLE_COUNT: usize = 100_000;

/// The last change of each table. A lagging view whose tables have not changed may answer from an earlier time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeTracker {
    known_since: Timestamp,
    latest_cut: Option<Timestamp>,
    /// The first time that the received cuts do not cover.
    upper: Timestamp,
    last_changes: BTreeMap<CollectionId, Timestamp>,
}

impl ChangeTracker {
    /// Records `cut`. Cuts may be repeated or omitted.
    pub fn record_cut(&mut self, cut: &Cut) {
        if self.latest_cut.is_some_and(|latest| cut.timestamp <= latest) {
            return;
        }
        if self.latest_cut != Some(cut.previous) || self.last_changes.len() > MAX_TABLE_COUNT {
            self.known_since = cut.previous;
            self.last_changes.clear();
        }
        let tables = cut.logs.iter().flat_map(|advance| &advance.tables);
        self.last_changes.extend(tables.map(|table| (*table, cut.timestamp)));
        (self.latest_cut, self.upper) = (Some(cut.timestamp), cut.get_upper());
    }

    /// Returns the time after which no cut was missed.
    pub fn get_known_since(&self) -> Timestamp {
        self.known_since
    }

    /// Adds what `other` knows about the cuts before the known ones. Returns false if it has not reached those yet.
    pub fn merge_earlier_changes(&mut self, other: &Self) -> bool {
        let is_adjacent = other.latest_cut.is_some_and(|latest| latest >= self.known_since);
        if is_adjacent && other.known_since < self.known_since {
            self.known_since = other.known_since;
            for (table, timestamp) in &other.last_changes {
                let last_change = self.last_changes.entry(*table).or_default();
                *last_change = (*last_change).max(*timestamp);
            }
        }
        is_adjacent
    }

    /// Returns a time from which `tables` have the same contents through `timestamp`, if one is known.
    pub fn find_unchanged_since(&self, tables: &[CollectionId], timestamp: Timestamp) -> Option<Timestamp> {
        let changes = tables.iter().filter_map(|table| self.last_changes.get(table).copied());
        let since = changes.fold(self.known_since, Timestamp::max);
        (since <= timestamp && timestamp < self.upper).then_some(since)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{LogId, LogPosition};

    use super::*;
    use crate::LogAdvance;

    const FIRST: CollectionId = CollectionId(1);
    const SECOND: CollectionId = CollectionId(2);

    fn build_cut(previous: Timestamp, timestamp: Timestamp, tables: &[CollectionId]) -> Cut {
        let advance = LogAdvance {
            min_catalog_version: 0,
            log: LogId(0),
            position: LogPosition::default(),
            tables: tables.to_vec(),
            commits: Vec::new(),
        };
        Cut { previous, timestamp, metadata_version: 1, logs: vec![advance] }
    }

    #[test]
    fn reports_the_last_change_of_any_table() {
        let mut tracker = ChangeTracker::default();
        assert_eq!(tracker.find_unchanged_since(&[FIRST], 11), None);
        tracker.record_cut(&build_cut(10, 20, &[FIRST]));
        tracker.record_cut(&build_cut(20, 30, &[]));
        assert_eq!(tracker.find_unchanged_since(&[SECOND], 31), Some(10));
        assert_eq!(tracker.find_unchanged_since(&[FIRST, SECOND], 31), Some(20));
        assert_eq!(tracker.find_unchanged_since(&[FIRST], 19), None);
    }

    #[test]
    fn reports_nothing_beyond_the_latest_cut() {
        let mut tracker = ChangeTracker::default();
        tracker.record_cut(&build_cut(10, 20, &[]));
        assert_eq!(tracker.find_unchanged_since(&[FIRST], 21), Some(10));
        assert_eq!(tracker.find_unchanged_since(&[FIRST], 22), None);
    }

    #[test]
    fn only_a_tracker_that_has_seen_the_missed_cuts_fills_a_gap() {
        let (mut tracker, mut other) = (ChangeTracker::default(), ChangeTracker::default());
        tracker.record_cut(&build_cut(30, 40, &[SECOND]));
        other.record_cut(&build_cut(10, 20, &[FIRST, SECOND]));
        assert!(!tracker.merge_earlier_changes(&other));
        assert_eq!(tracker.find_unchanged_since(&[FIRST], 41), Some(30));
        other.record_cut(&build_cut(20, 30, &[]));
        assert!(tracker.merge_earlier_changes(&other));
        assert_eq!([FIRST, SECOND].map(|table| tracker.find_unchanged_since(&[table], 41)), [Some(20), Some(40)]);
    }

    #[test]
    fn a_missed_cut_counts_as_a_change_of_every_table() {
        let mut tracker = ChangeTracker::default();
        tracker.record_cut(&build_cut(10, 20, &[]));
        tracker.record_cut(&build_cut(30, 40, &[]));
        tracker.record_cut(&build_cut(10, 20, &[]));
        assert_eq!(tracker.find_unchanged_since(&[FIRST], 41), Some(30));
        assert_eq!(tracker.find_unchanged_since(&[FIRST], 21), None);
    }
}
