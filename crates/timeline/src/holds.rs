//! The holds of one frontend.
//!
//! A hold is a reference count: taking one clones an `Arc` and releasing one drops it, whatever the
//! number of views. The frontend's standing hold covers recent timestamps, so only a transaction that
//! outlives it appears in a report, as one snapshot timestamp.
//!
//! A snapshot hold makes every worker keep versions of every collection. Reads behind a lagging view come
//! at thousands of timestamps, so they take range holds on their own inputs instead, which merge into one
//! since per collection.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, Timestamp};

use crate::leases::lower_since;

/// The standing hold trails the published timestamp by this much.
const STANDING_HOLD_MS: u64 = 500;
/// A report lists at most this many snapshots; older ones are revoked.
const MAX_SNAPSHOTS: usize = 8192;
/// Range holds expire in generations of this many summaries.
const SUMMARIES_PER_GENERATION: u64 = 10;
const GENERATION_COUNT: usize = 5;

/// Keeps one timestamp readable in every index until the last clone is dropped.
#[derive(Clone, Debug)]
pub struct SnapshotHold(Arc<Timestamp>);

impl SnapshotHold {
    /// Returns the held time.
    pub fn get_timestamp(&self) -> Timestamp {
        *self.0
    }

    /// Ends this clone's part in the hold, as dropping it would.
    pub fn release(&mut self) {
        self.0 = Arc::new(*self.0);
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
    /// The collections that reads behind a lagging view need, each with the oldest time of those reads.
    pub ranges: BTreeMap<CollectionId, Timestamp>,
    /// The collections that have a subscriber.
    pub subscribed: Vec<CollectionId>,
}

/// Hands out holds and summarizes the live ones.
#[derive(Debug, Default)]
pub struct LocalHolds {
    snapshots: BTreeMap<Timestamp, SnapshotHold>,
    subscriptions: BTreeMap<CollectionId, SubscriptionHold>,
    /// The range holds by the generation in which they were last renewed, newest first.
    ranges: VecDeque<BTreeMap<CollectionId, Timestamp>>,
    summary_count: u64,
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

    /// Holds the changes of `collections` after `since`, for the next 40 to 50 summaries.
    pub fn renew_ranges(&mut self, collections: impl IntoIterator<Item = CollectionId>, since: Timestamp) {
        if self.ranges.is_empty() {
            self.ranges.push_front(BTreeMap::new());
        }
        merge_ranges(&mut self.ranges[0], collections.into_iter().map(|collection| (collection, since)));
    }

    fn summarize_ranges(&mut self) -> BTreeMap<CollectionId, Timestamp> {
        let mut merged = BTreeMap::new();
        merge_ranges(&mut merged, self.ranges.iter().flatten().map(|(collection, since)| (*collection, *since)));
        self.summary_count += 1;
        if self.summary_count.is_multiple_of(SUMMARIES_PER_GENERATION) {
            self.ranges.push_front(BTreeMap::new());
            self.ranges.truncate(GENERATION_COUNT);
        }
        merged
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
        HoldSummary { since, snapshots, ranges: self.summarize_ranges(), subscribed }
    }
}

fn merge_ranges(
    ranges: &mut BTreeMap<CollectionId, Timestamp>,
    added: impl Iterator<Item = (CollectionId, Timestamp)>,
) {
    for (collection, since) in added {
        lower_since(ranges, collection, since);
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

    #[test]
    fn a_released_clone_no_longer_holds_its_snapshot() {
        let mut holds = LocalHolds::default();
        let [mut first, mut second] = [(); 2].map(|()| holds.hold_snapshot(1_000));
        holds.build_summary(10_000);
        first.release();
        assert_eq!(holds.build_summary(10_100).snapshots, [1_000]);
        second.release();
        assert_eq!(holds.build_summary(10_200).snapshots, []);
    }

    #[test]
    fn a_range_follows_the_oldest_hold_that_is_still_renewed() {
        let (mut holds, view) = (LocalHolds::default(), CollectionId(1));
        holds.renew_ranges([view], 1_000);
        let mut run_round = |renewed: Option<Timestamp>| {
            renewed.into_iter().for_each(|since| holds.renew_ranges([view], since));
            holds.build_summary(10_000).ranges.get(&view).copied()
        };
        assert!((0..50).all(|_| run_round(Some(2_000)) == Some(1_000)));
        assert!((0..40).all(|_| run_round(None) == Some(2_000)));
        assert_eq!(run_round(None), None);
    }
}
