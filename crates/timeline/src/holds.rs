//! Holds, and the function that turns them into the readable times of a partition.
//!
//! Every reason to keep history is a [`Hold`]. Frontends report theirs, the leader adds those that follow from the
//! catalog and broadcasts them as one [`Compaction`], and a worker adds those of its streams. [`Retention::from_holds`]
//! then says what a partition keeps.
//!
//! Holds provide liveness only. A replica checks its own since on every read and never lowers it, so a hold that
//! expires or is revoked costs an error, never a wrong answer. To revoke a hold is to compact once without it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, PartitionId, Timestamp};

/// Why a hold exists, which determines what it keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HoldKind {
    /// The running reads of a frontend. It keeps the indexes too.
    Standing,
    /// The history that every collection keeps.
    Default,
    /// Reads behind a lagging view. It keeps the indexes too, so that they need not undo changes.
    Read,
    /// A subscriber may resume.
    Subscription,
    /// The view lags.
    View,
    /// A view that reads the collection has one of the three kinds above, and may have to repeat its changes.
    Input,
    /// An update stream is behind. Only its worker knows the hold.
    Stream,
    /// The archive of the collection, or of a view that depends on it, lacks the later changes.
    Archive,
    /// `RETAIN HISTORY`. The archive keeps these changes, and a replica only while it has the memory.
    Retention,
    /// A running `AS OF` query, whose time the indexes no longer have. It keeps changes as `Retention` does.
    Historical,
    /// A transaction. Unlike all others, it keeps one timestamp and not the changes after it.
    Snapshot,
    /// The last time at which the leader knew a subscriber. It acknowledges that the coordinators have stored the
    /// subscription hold, which is earlier.
    Subscriber,
    /// Marks a `Snapshot` hold whose transaction has results, and so cannot move to a later time. It keeps nothing
    /// itself. A view that starts later computes that time when it is read.
    Transaction,
    /// Marks an `Archive` hold that cannot advance, because the archive has no space. Writes to its tables are refused.
    FullArchive,
}

impl HoldKind {
    /// Returns the kind as `tidemark.holds` shows it.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Standing => "standing",
            Self::Default => "default",
            Self::Read => "read",
            Self::Subscription => "subscription",
            Self::View => "view",
            Self::Input => "input",
            Self::Stream => "stream",
            Self::Archive => "archive",
            Self::Retention => "retention",
            Self::Historical => "historical",
            Self::Snapshot => "snapshot",
            Self::Subscriber => "subscriber",
            Self::Transaction => "transaction",
            Self::FullArchive => "full archive",
        }
    }

    /// Returns whether a replica must have the held changes itself, and so replays them after a rebuild.
    pub fn is_required_of_replicas(self) -> bool {
        !matches!(self, Self::Retention | Self::Historical)
    }
}

/// A claim that keeps a timestamp, or all times from it onwards, readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hold {
    /// `None` stands for every collection.
    pub collection: Option<CollectionId>,
    /// The reason.
    pub kind: HoldKind,
    /// The first held time.
    pub timestamp: Timestamp,
}

impl Hold {
    /// Creates a hold on `collection`.
    pub fn new(kind: HoldKind, collection: CollectionId, timestamp: Timestamp) -> Self {
        Self { collection: Some(collection), kind, timestamp }
    }

    /// Creates a hold on every collection.
    pub fn new_global(kind: HoldKind, timestamp: Timestamp) -> Self {
        Self { collection: None, kind, timestamp }
    }
}

/// The readable times of a partition.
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
    /// The retention function: returns the least that satisfies `holds`, which all apply to one partition.
    pub fn from_holds(holds: impl IntoIterator<Item = Hold>) -> Self {
        let mut retention = Self { since: Timestamp::MAX, index_since: Timestamp::MAX, snapshots: Vec::new() };
        for Hold { kind, timestamp, .. } in holds.into_iter().filter(|hold| hold.kind != HoldKind::Transaction) {
            if kind == HoldKind::Snapshot {
                retention.snapshots.push(timestamp);
                continue;
            }
            retention.since = retention.since.min(timestamp);
            if matches!(kind, HoldKind::Standing | HoldKind::Read) {
                retention.index_since = retention.index_since.min(timestamp);
            }
        }
        retention.snapshots.sort_unstable();
        retention
    }

    /// Returns whether the indexes have every version that is visible at `timestamp`.
    #[inline]
    pub fn is_index_readable(&self, timestamp: Timestamp) -> bool {
        timestamp >= self.index_since || self.snapshots.binary_search(&timestamp).is_ok()
    }

    /// Returns the snapshots at or after `timestamp`.
    pub fn get_snapshots_from(&self, timestamp: Timestamp) -> &[Timestamp] {
        &self.snapshots[self.snapshots.partition_point(|time| *time < timestamp)..]
    }

    /// Moves towards `target`. No time becomes readable again, and `upper - 1` stays readable. The snapshots before
    /// `reviewed_from`, which must not exceed `index_since`, all stay and cost no time.
    pub fn advance(&mut self, target: &Retention, upper: Timestamp, reviewed_from: Timestamp) {
        assert!(reviewed_from <= self.index_since);
        let latest = upper.saturating_sub(1);
        let index_since = self.index_since.max(target.index_since.min(latest));
        let is_kept = |time: &Timestamp| *time < index_since && self.is_index_readable(*time);
        let covered = self.get_snapshots_from(reviewed_from.max(target.index_since));
        let mut reviewed =
            Vec::from_iter(target.get_snapshots_from(reviewed_from).iter().chain(covered).copied().filter(is_kept));
        reviewed.sort_unstable();
        reviewed.dedup();
        self.snapshots.truncate(self.snapshots.len() - self.get_snapshots_from(reviewed_from).len());
        self.snapshots.extend(reviewed);
        self.snapshots.shrink_to(2 * self.snapshots.len());
        self.index_since = index_since;
        self.since = self.since.max(target.since.min(latest));
    }
}

/// The holds of a deployment. None exceeds the published timestamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    /// Ascending. Apart from snapshots and transactions, there is one for each collection and kind.
    holds: Vec<Hold>,
    /// A worker above its history budget may revoke holds below this time.
    pub revocable_before: Timestamp,
}

impl Default for Compaction {
    /// Holds everything, as a node must until it has heard from the leader.
    fn default() -> Self {
        Self::new(vec![Hold::new_global(HoldKind::Standing, 0)], 0)
    }
}

impl Compaction {
    /// Merges `holds`, of which at least one must be a standing hold.
    pub fn new(mut holds: Vec<Hold>, revocable_before: Timestamp) -> Self {
        holds.sort_unstable();
        holds.dedup_by_key(|hold| {
            let is_single_time = matches!(hold.kind, HoldKind::Snapshot | HoldKind::Transaction);
            (hold.collection, hold.kind, is_single_time.then_some(hold.timestamp))
        });
        let first = holds.first().map(|hold| (hold.collection, hold.kind));
        assert_eq!(first, Some((None, HoldKind::Standing)), "a compaction lacks a standing hold");
        Self { holds, revocable_before }
    }

    /// Returns the time from which every index is readable. It is 0 until the leader's holds are known.
    pub fn get_index_since(&self) -> Timestamp {
        self.holds[0].timestamp
    }

    /// Returns the earliest time that is held in any collection.
    pub fn find_oldest_hold(&self) -> Timestamp {
        self.holds.iter().map(|hold| hold.timestamp).fold(Timestamp::MAX, Ord::min)
    }

    /// Returns the earliest time that is held in every collection.
    pub fn find_oldest_global_hold(&self) -> Timestamp {
        self.list_named_holds(None).map(|hold| hold.timestamp).fold(Timestamp::MAX, Ord::min)
    }

    /// Lists the holds that name `collection`, with the snapshots last.
    fn list_named_holds(&self, collection: Option<CollectionId>) -> impl Iterator<Item = Hold> {
        let first_index = self.holds.partition_point(|hold| hold.collection < collection);
        self.holds[first_index..].iter().copied().take_while(move |hold| hold.collection == collection)
    }

    fn list_range_holds(&self, collection: CollectionId) -> impl Iterator<Item = Hold> {
        let global_holds = self.list_named_holds(None).take_while(|hold| hold.kind != HoldKind::Snapshot);
        global_holds.chain(self.list_named_holds(Some(collection)))
    }

    /// Lists the holds that apply to `partition`.
    pub fn list_holds(&self, partition: PartitionId) -> impl Iterator<Item = Hold> {
        let holds = self.list_named_holds(None).chain(self.list_named_holds(Some(partition.collection)));
        holds.filter(move |hold| applies_to_partition(hold.kind, partition))
    }

    /// Like [`Self::list_holds`], without the holds of single times, of which there can be thousands.
    pub fn list_interval_holds(&self, partition: PartitionId) -> impl Iterator<Item = Hold> {
        self.list_range_holds(partition.collection).filter(move |hold| applies_to_partition(hold.kind, partition))
    }

    /// Lists the times of the snapshot holds, ascending. They apply to every partition that is no copy.
    pub fn list_snapshot_times(&self) -> impl Iterator<Item = Timestamp> {
        self.list_named_holds(None).filter(|hold| hold.kind == HoldKind::Snapshot).map(|hold| hold.timestamp)
    }

    /// Returns the time of the hold of `kind` that names `collection`.
    pub fn find_hold(&self, kind: HoldKind, collection: CollectionId) -> Option<Timestamp> {
        self.list_named_holds(Some(collection)).find(|hold| hold.kind == kind).map(|hold| hold.timestamp)
    }

    /// Returns whether a hold on `collection` itself needs a replica to have changes before `timestamp`.
    pub fn is_history_promised(&self, collection: CollectionId, timestamp: Timestamp) -> bool {
        self.list_named_holds(Some(collection))
            .any(|hold| hold.kind.is_required_of_replicas() && hold.timestamp < timestamp)
    }

    /// Returns whether a snapshot hold has a time within `times`.
    pub fn has_snapshot_within(&self, times: Range<Timestamp>) -> bool {
        self.find_first_snapshot(times).is_some()
    }

    /// Lists the times that transactions depend on.
    pub fn list_transaction_times(&self) -> impl Iterator<Item = Timestamp> {
        self.list_named_holds(None).filter(|hold| hold.kind == HoldKind::Transaction).map(|hold| hold.timestamp)
    }

    /// Returns whether a transaction depends on `timestamp`. See [`HoldKind::Transaction`].
    pub fn has_transaction_at(&self, timestamp: Timestamp) -> bool {
        self.holds.binary_search(&Hold::new_global(HoldKind::Transaction, timestamp)).is_ok()
    }

    /// Returns the earliest time of a snapshot hold within `times`.
    pub fn find_first_snapshot(&self, times: Range<Timestamp>) -> Option<Timestamp> {
        let first_index = self.holds.partition_point(|hold| *hold < Hold::new_global(HoldKind::Snapshot, times.start));
        let hold = self.holds.get(first_index)?;
        (*hold < Hold::new_global(HoldKind::Snapshot, times.end)).then_some(hold.timestamp)
    }

    /// Returns the time from which `collection` should be readable.
    pub fn get_since(&self, collection: CollectionId) -> Timestamp {
        Retention::from_holds(self.list_range_holds(collection)).since
    }

    /// Returns the time after which a replica of `partition` must have every change itself, without the archive.
    pub fn get_partition_since(&self, partition: PartitionId) -> Timestamp {
        let is_required =
            |hold: &Hold| hold.kind.is_required_of_replicas() && applies_to_partition(hold.kind, partition);
        Retention::from_holds(self.list_range_holds(partition.collection).filter(is_required)).since
    }
}

/// A serving copy keeps only the recent times. Older reads go to its collection.
fn applies_to_partition(kind: HoldKind, partition: PartitionId) -> bool {
    kind == HoldKind::Standing || !partition.is_copy()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_keeps_what_its_own_and_the_global_holds_need() {
        let [first, second] = [1, 2].map(CollectionId);
        let holds = vec![
            Hold::new(HoldKind::Retention, first, 100),
            Hold::new(HoldKind::Archive, first, 700),
            Hold::new(HoldKind::Read, second, 650),
            Hold::new(HoldKind::Read, second, 600),
            Hold::new_global(HoldKind::Snapshot, 50),
            Hold::new_global(HoldKind::Snapshot, 40),
            Hold::new_global(HoldKind::Default, 800),
            Hold::new_global(HoldKind::Standing, 950),
            Hold::new_global(HoldKind::Standing, 900),
        ];
        let compaction = Compaction::new(holds, 0);
        for (collection, since, replica_since, index_since) in [(first, 100, 700, 900), (second, 600, 600, 600)] {
            let partition = PartitionId::new(collection, 0);
            let expected = Retention { since, index_since, snapshots: vec![40, 50] };
            assert_eq!(Retention::from_holds(compaction.list_holds(partition)), expected);
            assert_eq!(compaction.get_since(collection), since);
            assert_eq!(compaction.get_partition_since(partition), replica_since);
        }
        assert_eq!((compaction.get_index_since(), compaction.get_since(CollectionId(3))), (900, 800));
    }
}
