//! The holds of one frontend, and the leases under which the leader keeps them.
//!
//! A transaction's hold is a reference count: taking one clones an `Arc` and releasing one drops it, whatever the
//! number of views. The frontend's standing hold covers recent timestamps, so only a transaction that
//! outlives it appears in a report.
//!
//! A snapshot hold makes every worker keep versions of every collection. Reads behind a lagging view come
//! at thousands of timestamps, so they take read holds on their own inputs instead, which merge into one
//! per collection.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use tidemark_repr::{CollectionId, NodeId, Timestamp};

use crate::{Compaction, Hold, HoldKind};

/// The standing hold trails the published timestamp by this much.
const STANDING_HOLD_MS: u64 = 500;
/// A subscription need not wait for the leader if another one was reported this recently. If its frontend then fails
/// before its next report, the hold ends this much earlier.
const MAX_ACKNOWLEDGMENT_AGE_MS: u64 = 1000;
/// Read holds expire in generations of this many reports.
const REPORTS_PER_GENERATION: u64 = 10;
const GENERATION_COUNT: usize = 5;

/// Keeps one timestamp readable in every index until the last clone is dropped.
#[derive(Clone, Debug)]
pub struct SnapshotHold {
    timestamp: Arc<Timestamp>,
    /// The weak references count the clones that are a [`HoldKind::Transaction`].
    transaction: Option<Weak<Timestamp>>,
}

impl SnapshotHold {
    fn new(timestamp: Timestamp) -> Self {
        Self { timestamp: timestamp.into(), transaction: None }
    }

    /// Returns the held time.
    pub fn get_timestamp(&self) -> Timestamp {
        *self.timestamp
    }

    /// Records that the owner of this clone can no longer move to a later time.
    pub fn mark_transaction(&mut self) {
        self.transaction.get_or_insert_with(|| Arc::downgrade(&self.timestamp));
    }

    /// Ends this clone's part in the hold, as dropping it would.
    pub fn release(&mut self) {
        *self = Self::new(*self.timestamp);
    }
}

/// Keeps the history of one collection available for resumes until the last clone is dropped.
#[derive(Clone, Debug)]
pub struct SubscriptionHold(Arc<CollectionId>);

impl SubscriptionHold {
    /// Returns the held collection.
    pub fn get_collection(&self) -> CollectionId {
        *self.0
    }

    /// Returns whether `compaction` shows that the hold, which was taken at `timestamp`, outlives this frontend.
    pub fn is_acknowledged(&self, compaction: &Compaction, timestamp: Timestamp) -> bool {
        let reported_at = compaction.find_hold(HoldKind::Subscriber, *self.0);
        reported_at.is_some_and(|reported_at| timestamp <= reported_at + MAX_ACKNOWLEDGMENT_AGE_MS)
    }
}

/// Gives all inputs of one subscription the history that any of them has during an outage, until it is dropped.
#[derive(Debug)]
pub struct JoinedInputsHold {
    _collections: Arc<[CollectionId]>,
}

/// Keeps the changes that one `AS OF` query must undo, until it is dropped.
#[derive(Debug)]
pub struct HistoricalHold {
    _reference: Arc<()>,
}

/// Hands out holds and reports the live ones.
#[derive(Debug, Default)]
pub struct LocalHolds {
    /// Bounded by the number of sessions. Only a worker knows what a snapshot costs, so only a worker revokes one.
    snapshots: BTreeMap<Timestamp, SnapshotHold>,
    subscriptions: BTreeMap<CollectionId, SubscriptionHold>,
    joined_inputs: Vec<Weak<[CollectionId]>>,
    historical_reads: BTreeMap<(CollectionId, Timestamp), Vec<Weak<()>>>,
    /// The read holds by the generation in which they were last renewed, newest first.
    reads: VecDeque<BTreeMap<CollectionId, Timestamp>>,
    report_count: u64,
    /// The published timestamp at the previous report.
    previous_published: Timestamp,
}

impl LocalHolds {
    /// Holds `timestamp`. A time that is already compacted is not revived.
    pub fn hold_snapshot(&mut self, timestamp: Timestamp) -> SnapshotHold {
        self.snapshots.entry(timestamp).or_insert_with(|| SnapshotHold::new(timestamp)).clone()
    }

    /// Holds the changes of `collections` after `timestamp`. A time that is already compacted is not revived.
    pub fn hold_history(
        &mut self,
        collections: impl IntoIterator<Item = CollectionId>,
        timestamp: Timestamp,
    ) -> HistoricalHold {
        let reference = Arc::new(());
        for collection in collections {
            self.historical_reads.entry((collection, timestamp)).or_default().push(Arc::downgrade(&reference));
        }
        HistoricalHold { _reference: reference }
    }

    /// Marks `collection` as subscribed.
    pub fn hold_subscription(&mut self, collection: CollectionId) -> SubscriptionHold {
        let entry = self.subscriptions.entry(collection);
        entry.or_insert_with(|| SubscriptionHold(collection.into())).clone()
    }

    /// Marks `collections` as the inputs of one subscription, whose position stops if one of them does.
    pub fn hold_joined_inputs(&mut self, collections: Arc<[CollectionId]>) -> JoinedInputsHold {
        self.joined_inputs.push(Arc::downgrade(&collections));
        JoinedInputsHold { _collections: collections }
    }

    /// Returns the holds that the [`JoinedInputsHold`]s add to the subscription holds of `compaction`.
    pub fn build_joined_report(&mut self, compaction: &Compaction) -> Vec<Hold> {
        self.joined_inputs.retain(|collections| collections.strong_count() > 0);
        let (mut sinces, find_since) =
            (BTreeMap::new(), |id: &CollectionId| compaction.find_hold(HoldKind::Subscription, *id));
        for collections in self.joined_inputs.iter().filter_map(Weak::upgrade) {
            let Some(since) = collections.iter().filter_map(find_since).min() else { continue };
            for id in collections.iter().filter(|id| find_since(id) > Some(since)) {
                lower_since(&mut sinces, *id, since);
            }
        }
        sinces.into_iter().map(|(id, since)| Hold::new(HoldKind::Input, id, since)).collect()
    }

    /// Holds `collections` from `since` onwards, for the next 40 to 50 reports.
    pub fn renew_ranges(&mut self, collections: impl IntoIterator<Item = CollectionId>, since: Timestamp) {
        if self.reads.is_empty() {
            self.reads.push_front(BTreeMap::new());
        }
        for collection in collections {
            lower_since(&mut self.reads[0], collection, since);
        }
    }

    /// Returns the live holds and forgets the released ones.
    pub fn build_report(&mut self, published: Timestamp) -> Vec<Hold> {
        // Trailing the previous value covers oracle answers that are in flight when time jumps.
        let previous = std::mem::replace(&mut self.previous_published, published);
        let since = previous.saturating_sub(STANDING_HOLD_MS);
        let mut holds = vec![Hold::new_global(HoldKind::Standing, since)];
        self.snapshots.retain(|_, hold| Arc::strong_count(&hold.timestamp) > 1);
        for (&timestamp, hold) in self.snapshots.range(..since).rev() {
            holds.push(Hold::new_global(HoldKind::Snapshot, timestamp));
            if Arc::weak_count(&hold.timestamp) > 0 {
                holds.push(Hold::new_global(HoldKind::Transaction, timestamp));
            }
        }
        // The leader sets the time. A subscription shorter than the report interval is still reported once.
        holds.extend(self.subscriptions.keys().map(|collection| Hold::new(HoldKind::Subscription, *collection, 0)));
        self.subscriptions.retain(|_, hold| Arc::strong_count(&hold.0) > 1);
        self.historical_reads.retain(|_, references| {
            references.retain(|reference| reference.strong_count() > 0);
            !references.is_empty()
        });
        holds.extend(self.historical_reads.keys().map(|&(id, since)| Hold::new(HoldKind::Historical, id, since)));
        let mut reads = BTreeMap::new();
        for (collection, since) in self.reads.iter().flatten() {
            lower_since(&mut reads, *collection, *since);
        }
        holds.extend(reads.into_iter().map(|(collection, since)| Hold::new(HoldKind::Read, collection, since)));
        self.report_count += 1;
        if self.report_count.is_multiple_of(REPORTS_PER_GENERATION) {
            self.reads.push_front(BTreeMap::new());
            self.reads.truncate(GENERATION_COUNT);
        }
        holds
    }
}

/// Makes the entry of `key` at most `since`.
pub(crate) fn lower_since<Key: Ord>(sinces: &mut BTreeMap<Key, Timestamp>, key: Key, since: Timestamp) {
    sinces.entry(key).and_modify(|held| *held = since.min(*held)).or_insert(since);
}

#[derive(Debug)]
struct Lease {
    /// `None` until the frontend reports to this leader.
    holds: Option<Vec<Hold>>,
    renewed_ms: u64,
}

/// The frontends' holds, each under a lease.
#[derive(Debug)]
pub struct LeaseTable {
    lease_ms: u64,
    leases: BTreeMap<NodeId, Lease>,
}

impl LeaseTable {
    /// Starts a term, in which the holds of `frontends` are unknown at first.
    pub fn new(lease_ms: u64, frontends: impl IntoIterator<Item = NodeId>, now_ms: u64) -> Self {
        let unknown = |node| (node, Lease { holds: None, renewed_ms: now_ms });
        Self { lease_ms, leases: frontends.into_iter().map(unknown).collect() }
    }

    /// Replaces the holds of `frontend` and renews its lease.
    pub fn renew_lease(&mut self, frontend: NodeId, holds: Vec<Hold>, now_ms: u64) {
        self.leases.insert(frontend, Lease { holds: Some(holds), renewed_ms: now_ms });
    }

    /// Drops the holds of frontends that have not reported within the lease.
    pub fn expire_leases(&mut self, now_ms: u64) {
        self.leases.retain(|_, lease| now_ms < lease.renewed_ms + self.lease_ms);
    }

    /// Returns whether every frontend has reported or expired. Until then nothing may be compacted.
    pub fn are_holds_known(&self) -> bool {
        self.leases.values().all(|lease| lease.holds.is_some())
    }

    /// Lists the reported holds, each with its frontend.
    pub fn list_holds(&self) -> impl Iterator<Item = (NodeId, Hold)> {
        self.leases.iter().flat_map(|(node, lease)| lease.holds.iter().flatten().map(|hold| (*node, *hold)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report_times(holds: &mut LocalHolds, published: Timestamp, kind: HoldKind) -> Vec<Timestamp> {
        holds.build_report(published).iter().filter(|hold| hold.kind == kind).map(|hold| hold.timestamp).collect()
    }

    #[test]
    fn only_live_holds_below_the_standing_hold_are_reported() {
        let mut holds = LocalHolds::default();
        let old = holds.hold_snapshot(1_000);
        drop(holds.hold_snapshot(2_000));
        let _recent = holds.hold_snapshot(9_900);
        holds.build_report(10_000);
        let expected = [Hold::new_global(HoldKind::Standing, 9_500), Hold::new_global(HoldKind::Snapshot, 1_000)];
        assert_eq!(holds.build_report(10_100), expected);
        drop(old);
        assert_eq!(report_times(&mut holds, 10_200, HoldKind::Snapshot), []);
    }

    #[test]
    fn the_snapshots_of_the_most_sessions_are_all_reported() {
        let mut holds = LocalHolds::default();
        let snapshots: Vec<_> = (0..20_000).map(|timestamp| holds.hold_snapshot(timestamp)).collect();
        holds.build_report(30_000);
        assert_eq!(report_times(&mut holds, 30_100, HoldKind::Snapshot).len(), snapshots.len());
    }

    #[test]
    fn a_released_clone_no_longer_holds_its_snapshot() {
        let mut holds = LocalHolds::default();
        let [mut first, mut second] = [(); 2].map(|()| holds.hold_snapshot(1_000));
        holds.build_report(10_000);
        first.release();
        assert_eq!(report_times(&mut holds, 10_100, HoldKind::Snapshot), [1_000]);
        second.release();
        assert_eq!(report_times(&mut holds, 10_200, HoldKind::Snapshot), []);
    }

    #[test]
    fn a_read_hold_follows_the_oldest_time_that_is_still_renewed() {
        let (mut holds, view) = (LocalHolds::default(), CollectionId(1));
        holds.renew_ranges([view], 1_000);
        let mut run_round = |renewed: Option<Timestamp>| {
            renewed.into_iter().for_each(|since| holds.renew_ranges([view], since));
            report_times(&mut holds, 10_000, HoldKind::Read)
        };
        assert!((0..50).all(|_| run_round(Some(2_000)) == [1_000]));
        assert!((0..40).all(|_| run_round(None) == [2_000]));
        assert_eq!(run_round(None), []);
    }

    #[test]
    fn a_new_leader_knows_the_holds_only_after_every_frontend_reported_or_expired() {
        let mut table = LeaseTable::new(5_000, [NodeId(1), NodeId(2)], 0);
        let hold = Hold::new_global(HoldKind::Snapshot, 40);
        table.renew_lease(NodeId(1), vec![hold], 4_000);
        table.expire_leases(4_999);
        assert!(!table.are_holds_known());
        table.expire_leases(5_000);
        assert!(table.are_holds_known());
        assert_eq!(Vec::from_iter(table.list_holds()), [(NodeId(1), hold)]);
        table.expire_leases(9_000);
        assert_eq!(table.list_holds().count(), 0);
    }
}
