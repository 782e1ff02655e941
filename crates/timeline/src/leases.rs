//! The leader's merge of all holds into one compaction command.
//!
//! Holds provide liveness only: a worker checks its own since on every read, so an expired lease
//! costs an error, never a wrong answer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, NodeId, Timestamp};

use crate::HoldSummary;

/// How far workers may compact. No value exceeds the published timestamp. A later command may name
/// lower values; what is already compacted stays so.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    /// Indexes keep every version that is visible at this time or later.
    pub index_since: Timestamp,
    /// Indexes also keep the versions visible at these times, which ascend and are below `index_since`.
    pub snapshots: Vec<Timestamp>,
    /// The since of every collection that `sinces` does not list.
    pub default_since: Timestamp,
    /// The collections whose range holds reach below `default_since`.
    pub sinces: BTreeMap<CollectionId, Timestamp>,
    /// A worker above its history budget may revoke holds below this time.
    pub revocable_before: Timestamp,
    /// The sinces that `RETAIN HISTORY` requires, of a collection or of its consumers. They are never revoked.
    pub retained: BTreeMap<CollectionId, Timestamp>,
}

impl Compaction {
    /// Like [`Compaction::get_since`], but a serving copy keeps only the recent times. Older reads go to its collection.
    pub fn get_partition_since(&self, partition: tidemark_repr::PartitionId) -> Timestamp {
        if partition.is_copy() { self.index_since } else { self.get_since(partition.collection) }
    }

    /// Returns the time after which every change of `collection` must be kept.
    pub fn get_since(&self, collection: CollectionId) -> Timestamp {
        self.sinces.get(&collection).copied().unwrap_or(self.default_since)
    }
}

#[derive(Debug)]
struct Lease {
    /// `None` until the frontend reports to this leader.
    summary: Option<HoldSummary>,
    renewed_ms: u64,
}

/// The frontends' holds, each under a lease.
#[derive(Debug)]
pub struct LeaseTable {
    lease_ms: u64,
    leases: BTreeMap<NodeId, Lease>,
}

impl LeaseTable {
    /// Starts a term. Until each of `frontends` has reported or expired, nothing is compacted.
    pub fn new(lease_ms: u64, frontends: impl IntoIterator<Item = NodeId>, now_ms: u64) -> Self {
        let unknown = |node| (node, Lease { summary: None, renewed_ms: now_ms });
        Self { lease_ms, leases: frontends.into_iter().map(unknown).collect() }
    }

    /// Replaces the holds of `frontend` and renews its lease.
    pub fn renew_lease(&mut self, frontend: NodeId, summary: HoldSummary, now_ms: u64) {
        self.leases.insert(frontend, Lease { summary: Some(summary), renewed_ms: now_ms });
    }

    /// Drops the holds of frontends that have not reported within the lease.
    pub fn expire_leases(&mut self, now_ms: u64) {
        self.leases.retain(|_, lease| now_ms < lease.renewed_ms + self.lease_ms);
    }

    /// Lists the reported holds.
    pub fn list_summaries(&self) -> impl Iterator<Item = (NodeId, &HoldSummary)> {
        self.leases.iter().filter_map(|(node, lease)| Some((*node, lease.summary.as_ref()?)))
    }

    /// Merges the leases with `ranges`. Returns `None` while a frontend's holds are unknown.
    pub fn build_compaction(&self, published: Timestamp, ranges: RangeHolds) -> Option<Compaction> {
        if self.leases.values().any(|lease| lease.summary.is_none()) {
            return None;
        }
        let summaries = || self.list_summaries().map(|(_, summary)| summary);
        let index_since = summaries().map(|summary| summary.since).fold(published, Ord::min);
        let snapshots = summaries().flat_map(|summary| &summary.snapshots).copied();
        let snapshots: BTreeSet<Timestamp> = snapshots.filter(|time| *time < index_since).collect();
        Some(Compaction {
            index_since,
            snapshots: snapshots.into_iter().collect(),
            default_since: ranges.default_since,
            sinces: ranges.sinces,
            revocable_before: ranges.revocable_before,
            retained: ranges.retained,
        })
    }
}

/// Holds on the changes of collections, propagated to their transitive inputs.
#[derive(Debug)]
pub struct RangeHolds {
    default_since: Timestamp,
    revocable_before: Timestamp,
    sinces: BTreeMap<CollectionId, Timestamp>,
    retained: BTreeMap<CollectionId, Timestamp>,
}

impl RangeHolds {
    /// An input keeps this much more than its consumer, so that a view which is rebuilt at its own
    /// since finds the input still readable when its stream opens.
    const INPUT_MARGIN_MS: u64 = 500;

    /// Starts with the history that every collection keeps. The part from `revocable_before` on is never revoked.
    pub fn new(default_since: Timestamp, revocable_before: Timestamp) -> Self {
        Self { default_since, revocable_before, sinces: BTreeMap::new(), retained: BTreeMap::new() }
    }

    /// Keeps the changes of `collection` after `since`, unless a worker needs the memory.
    pub fn hold_range(&mut self, collection: CollectionId, since: Timestamp) {
        if since < self.default_since {
            lower_since(&mut self.sinces, collection, since);
        }
    }

    /// Keeps the changes of `collection` after `since`, whatever that costs.
    pub fn retain_range(&mut self, collection: CollectionId, since: Timestamp) {
        self.hold_range(collection, since);
        lower_since(&mut self.retained, collection, since);
    }

    /// Extends every hold to the transitive inputs. An input's id is below its consumer's.
    pub fn propagate_to_inputs<Inputs: IntoIterator<Item = CollectionId>>(
        &mut self,
        get_inputs: impl Fn(CollectionId) -> Inputs,
    ) {
        for sinces in [&mut self.sinces, &mut self.retained] {
            let mut next = sinces.last_key_value().map(|(id, since)| (*id, *since));
            while let Some((collection, since)) = next {
                for input in get_inputs(collection) {
                    lower_since(sinces, input, since.saturating_sub(Self::INPUT_MARGIN_MS));
                }
                next = sinces.range(..collection).next_back().map(|(id, since)| (*id, *since));
            }
        }
    }
}

/// Makes the entry of `collection` at most `since`.
pub(crate) fn lower_since(sinces: &mut BTreeMap<CollectionId, Timestamp>, collection: CollectionId, since: Timestamp) {
    sinces.entry(collection).and_modify(|held| *held = since.min(*held)).or_insert(since);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_compacts_only_after_every_frontend_reported_or_expired() {
        let mut table = LeaseTable::new(5_000, [NodeId(1), NodeId(2)], 0);
        let summary = HoldSummary { since: 900, snapshots: vec![40], ..HoldSummary::default() };
        table.renew_lease(NodeId(1), summary, 4_000);
        table.expire_leases(4_999);
        assert_eq!(table.build_compaction(1_000, RangeHolds::new(0, 0)), None);
        table.expire_leases(5_000);
        let compaction = table.build_compaction(1_000, RangeHolds::new(0, 0)).unwrap();
        assert_eq!((compaction.index_since, compaction.snapshots), (900, vec![40]));
        table.expire_leases(9_000);
        let compaction = table.build_compaction(1_000, RangeHolds::new(0, 0)).unwrap();
        assert_eq!((compaction.index_since, compaction.snapshots), (1_000, vec![]));
    }

    #[test]
    fn a_range_hold_reaches_transitive_inputs_only() {
        let mut ranges = RangeHolds::new(50_000, 0);
        ranges.hold_range(CollectionId(5), 20_000);
        ranges.retain_range(CollectionId(2), 60_000);
        ranges.propagate_to_inputs(|id| id.0.checked_sub(2).map(CollectionId));
        let expected = [(1, 19_000), (3, 19_500), (5, 20_000)].map(|(id, t)| (CollectionId(id), t));
        assert_eq!(ranges.sinces, BTreeMap::from(expected));
        assert_eq!(ranges.retained, BTreeMap::from([(CollectionId(0), 59_500), (CollectionId(2), 60_000)]));
    }
}
