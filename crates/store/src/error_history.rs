//! The multiset of evaluation errors of a partition over time.

use std::collections::{BTreeMap, VecDeque};

use tidemark_repr::{Diff, SqlError, Timestamp};

/// Errors are rare, so a read sums the recent changes instead of using versions.
#[derive(Default)]
pub(crate) struct ErrorHistory {
    /// The sum of the compacted changes.
    base: BTreeMap<SqlError, Diff>,
    changes: VecDeque<(Timestamp, SqlError, Diff)>,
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

    pub fn is_empty(&self) -> bool {
        self.base.is_empty() && self.changes.is_empty()
    }

    /// Returns the errors at `timestamp`, which must not be below the compacted time.
    pub fn get_errors(&self, timestamp: Timestamp) -> BTreeMap<SqlError, Diff> {
        let mut counts = self.base.clone();
        for (_, error, diff) in self.changes.iter().take_while(|change| change.0 <= timestamp) {
            add_error(&mut counts, error, *diff);
        }
        counts
    }

    pub fn compact(&mut self, since: Timestamp) {
        while let Some((_, error, diff)) = self.changes.pop_front_if(|change| change.0 <= since) {
            add_error(&mut self.base, &error, diff);
        }
    }
}
