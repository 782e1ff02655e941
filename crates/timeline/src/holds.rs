//! The holds of one frontend.
//!
//! A hold is a reference count: taking one clones an `Arc` and releasing one drops it, whatever the
//! number of views. The frontend's standing hold covers recent timestamps, so only a transaction that
//! outlives it appears in a report, as one snapshot timestamp.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, Timestamp};

/// The standing hold trails the published timestamp by this much.
const STANDING_HOLD_MS: u64 = 500;
/// A report lists at most this many snapshots; older ones are revoked.
const MAX_SNAPSHOTS: usize = 8192;

/// Keeps one timestamp readable in every index until the last clone is dropped.
#[derive(Clone, Debug)]
pub struct SnapshotHold(Arc<Timestamp>);

impl SnapshotHold {
    /// Returns the held time.
    pub fn get_timestamp(&self) -> Timestamp {
        *self.0
    }
}

/// Keeps the history of one collection available for resumes until the last clone is dropped.
#[derive(Clone, Debug)]
pub struct SubscriptionHold(Arc<CollectionId>);

/// Everything that one frontend holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldSummary {
    /// Every time from this one onwards is held.
    pub since: Timestamp,
    /// The held times below `since`, ascending.
    pub snapshots: Vec<Timestamp>,
    /// The collections that have a subscriber.
    pub subscribed: Vec<CollectionId>,
}

/// Hands out holds and summarizes the live ones.
#[derive(Debug, Default)]
pub struct LocalHolds {
    snapshots: BTreeMap<Timestamp, SnapshotHold>,
    subscriptions: BTreeMap<CollectionId, SubscriptionHold>,
    /// The published timestamp at the previous summary.
    previous_published: Timestamp,
}

impl LocalHolds {
    /// Holds `timestamp`. A time that is already compacted is not revived.
    pub fn hold_snapshot(&mut self, timestamp: Timestamp) -> SnapshotHold {
        self.snapshots.entry(timestamp).or_insert_with(|| SnapshotHold(timestamp.into())).clone()
    }

    /// Marks `collection` as subscribed.
    pub fn hold_subscription(&mut self, collection: CollectionId) -> SubscriptionHold {
        let entry = self.subscriptions.entry(collection);
        entry.or_insert_with(|| SubscriptionHold(collection.into())).clone()
    }

    /// Summarizes the holds and forgets the released ones.
    pub fn build_summary(&mut self, published: Timestamp) -> HoldSummary {
        // A subscription shorter than the report interval is still reported once, for its resume.
        let subscribed = self.subscriptions.keys().copied().collect();
        self.subscriptions.retain(|_, hold| Arc::strong_count(&hold.0) > 1);
        self.snapshots.retain(|_, hold| Arc::strong_count(&hold.0) > 1);
        // Trailing the previous value covers oracle answers that are in flight when time jumps.
        let previous = std::mem::replace(&mut self.previous_published, published);
        let since = previous.saturating_sub(STANDING_HOLD_MS);
        let newest = self.snapshots.range(..since).rev().take(MAX_SNAPSHOTS);
        let mut snapshots: Vec<Timestamp> = newest.map(|(timestamp, _)| *timestamp).collect();
        snapshots.reverse();
        HoldSummary { since, snapshots, subscribed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_live_holds_below_the_standing_hold_are_reported() {
        let mut holds = LocalHolds::default();
        let old = holds.hold_snapshot(1_000);
        drop(holds.hold_snapshot(2_000));
        let _recent = holds.hold_snapshot(9_900);
        holds.build_summary(10_000);
        let summary = holds.build_summary(10_100);
        assert_eq!((summary.since, summary.snapshots), (9_500, vec![1_000]));
        drop(old);
        assert_eq!(holds.build_summary(10_200).snapshots, []);
    }
}
