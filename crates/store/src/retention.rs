//! The times that a partition keeps readable.

use tidemark_repr::Timestamp;

/// How far a partition may compact.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// The changelog keeps every update after this time.
    pub since: Timestamp,
    /// The indexes keep every version that is visible at this time or later.
    pub index_since: Timestamp,
    /// Held times at which the indexes also stay readable, in ascending order.
    pub snapshots: Vec<Timestamp>,
}

impl Retention {
    pub(crate) fn is_index_readable(&self, timestamp: Timestamp) -> bool {
        timestamp >= self.index_since || self.snapshots.binary_search(&timestamp).is_ok()
    }

    /// Moves towards `target`. No time becomes readable again, and `upper - 1` stays readable.
    pub(crate) fn advance(&mut self, target: &Retention, upper: Timestamp) {
        let latest = upper.saturating_sub(1);
        let index_since = self.index_since.max(target.index_since.min(latest));
        let is_kept = |time: &Timestamp| *time < index_since && self.is_index_readable(*time);
        let covered = self.snapshots.iter().filter(|time| **time >= target.index_since);
        self.snapshots = target.snapshots.iter().chain(covered).copied().filter(is_kept).collect();
        self.snapshots.sort_unstable();
        self.snapshots.dedup();
        self.index_since = index_since;
        self.since = self.since.max(target.since.min(latest));
    }
}
