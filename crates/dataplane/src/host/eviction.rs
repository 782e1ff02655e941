//! Removes history from memory above the [budget](super::budget): by moving it to disk, or by revoking its holds.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_repr::Timestamp;
use tidemark_store::{Changes, SnapshotBytes};
use tidemark_timeline::{Compaction, HoldKind};

use super::budget::{HistoryUsage, choose_snapshots};
use super::{HostState, Replica};
use crate::history::{FilePurpose, HISTORY_FILE_BYTES, count_batch_bytes};

/// The replicas of a worker, with the largest changelog first, and their holds.
#[derive(Clone)]
pub(super) struct Eviction {
    replicas: Vec<Arc<Replica>>,
    compaction: Arc<Compaction>,
}

impl Eviction {
    pub fn new(mut replicas: Vec<Arc<Replica>>, compaction: Arc<Compaction>) -> Self {
        replicas.sort_by_cached_key(|replica| (Reverse(replica.store.get_stats().changelog_bytes), replica.id));
        Self { replicas, compaction }
    }

    /// Returns the since of `replica`, and about `limit_bytes` of its oldest changes through `last_timestamp`.
    fn read_oldest_changes(
        &self,
        replica: &Replica,
        last_timestamp: Timestamp,
        limit_bytes: usize,
    ) -> Option<(Timestamp, Changes)> {
        let since = replica.store.get_since().max(replica.get_evicted_since());
        let last_timestamp = last_timestamp.min(self.compaction.revocable_before);
        // The since of a dropped table is `Timestamp::MAX`.
        if last_timestamp <= since {
            return None;
        }
        let upper = last_timestamp + 1;
        let mut changes = replica.store.get_changes(since, limit_bytes).ok()?;
        changes.batches.retain(|batch| batch.timestamp < upper);
        changes.upper = changes.upper.min(upper);
        (!changes.batches.is_empty()).then_some((since, changes))
    }

    /// Drops about `required_bytes` of changes, each replica's through `find_limit`. Returns the bytes that are still
    /// required, and the number of replicas that have lost changes.
    fn drop_changes(&self, mut required_bytes: usize, find_limit: impl Fn(&Replica) -> Timestamp) -> (usize, u64) {
        let mut replica_count = 0;
        for replica in &self.replicas {
            if required_bytes > 0
                && let Some((_, changes)) = self.read_oldest_changes(replica, find_limit(replica), required_bytes)
            {
                replica.evict_changes(changes.upper - 1);
                required_bytes = required_bytes.saturating_sub(count_batch_bytes(&changes.batches) as usize);
                replica_count += 1;
            }
        }
        (required_bytes, replica_count)
    }

    /// Drops changes that an archive has and no other hold needs. Returns the bytes that are still required.
    pub fn drop_archived_changes(&self, required_bytes: usize) -> usize {
        self.drop_changes(required_bytes, |replica| replica.get_required_since(&self.compaction)).0
    }

    /// Moves the oldest changes of the largest changelogs to files.
    pub async fn spill_changes(self, host: Arc<HostState>, mut required_bytes: usize) -> std::io::Result<()> {
        for replica in &self.replicas {
            while required_bytes > 0
                && let Some((since, changes)) =
                    self.read_oldest_changes(replica, Timestamp::MAX, required_bytes.min(HISTORY_FILE_BYTES))
            {
                required_bytes = required_bytes.saturating_sub(count_batch_bytes(&changes.batches) as usize);
                let last_timestamp = changes.upper - 1;
                let purpose = FilePurpose::for_replica(replica.id, &self.compaction);
                host.history.write_changes(replica.id, since, changes, purpose).await?;
                replica.evict_changes(last_timestamp);
                metrics::counter!("tidemark_history_spills_total").increment(1);
            }
        }
        Ok(())
    }

    /// Revokes the holds on the oldest changes of the largest changelogs. Those of archives stay.
    /// Returns whether that has freed less than `required_bytes`.
    pub fn revoke_changes(&self, required_bytes: usize) -> bool {
        let find_archive_hold = |replica: &Replica| {
            self.compaction.find_hold(HoldKind::Archive, replica.id.collection).unwrap_or(Timestamp::MAX)
        };
        let (required_bytes, replica_count) = self.drop_changes(required_bytes, find_archive_hold);
        record_revocations(replica_count);
        required_bytes > 0
    }

    /// Revokes the snapshot holds, or else the hold on one index, that free the most versions.
    pub fn revoke_versions(&self, usage: HistoryUsage) {
        if usage.count_excess_version_bytes(usage.version_bytes) == 0 {
            return;
        }
        let revocable_before = self.compaction.revocable_before;
        let (mut snapshots, mut held_indexes) = (BTreeMap::new(), Vec::new());
        for replica in &self.replicas {
            let retention = replica.build_retention(&self.compaction);
            let mut unpinned_bytes = replica.store.get_stats().version_bytes;
            for pinned in replica.store.list_snapshot_bytes() {
                unpinned_bytes = unpinned_bytes.saturating_sub(pinned.latest_bytes);
                // The pin of a running scan is no hold.
                if pinned.timestamp < revocable_before && retention.snapshots.binary_search(&pinned.timestamp).is_ok() {
                    let empty = SnapshotBytes { exclusive_bytes: 0, latest_bytes: 0, ..pinned };
                    let total = snapshots.entry(pinned.timestamp).or_insert(empty);
                    total.exclusive_bytes += pinned.exclusive_bytes;
                    total.latest_bytes += pinned.latest_bytes;
                }
            }
            held_indexes.extend((retention.index_since < revocable_before).then_some((unpinned_bytes, replica)));
        }
        let snapshots = Vec::from_iter(snapshots.into_values());
        let pinned_bytes: usize = snapshots.iter().map(|snapshot| snapshot.latest_bytes).sum();
        let index_bytes: usize = held_indexes.iter().map(|(byte_count, _)| byte_count).sum();
        let required_bytes = usage.count_excess_version_bytes(pinned_bytes + index_bytes);
        if required_bytes == 0 {
            return;
        }
        let (mut revoked, bytes_per_hold) = choose_snapshots(&snapshots, required_bytes);
        let largest_index = held_indexes.into_iter().max_by_key(|(byte_count, _)| *byte_count);
        if let Some((_, replica)) = largest_index.filter(|(byte_count, _)| *byte_count > bytes_per_hold) {
            let mut retention = replica.build_retention(&self.compaction);
            retention.index_since = revocable_before;
            replica.store.compact(&retention);
            return record_revocations(1);
        }
        revoked.sort_unstable();
        for replica in &self.replicas {
            let mut retention = replica.build_retention(&self.compaction);
            retention.snapshots.retain(|timestamp| revoked.binary_search(timestamp).is_err());
            replica.store.compact(&retention);
        }
        record_revocations(revoked.len() as u64);
    }
}

fn record_revocations(hold_count: u64) {
    metrics::counter!("tidemark_hold_revocations_total").increment(hold_count);
    tracing::debug!(hold_count, "revoked holds above --history-budget-bytes");
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{CollectionId, Datum, PartitionId, Row, UpdateBatch};
    use tidemark_store::Partition;
    use tidemark_timeline::Hold;

    use super::*;

    #[test]
    fn changes_under_an_archive_hold_are_never_revoked() {
        let (collection, store) = (CollectionId(1), Arc::new(Partition::new(vec![0], 1)));
        for timestamp in 2..20 {
            store.append(UpdateBatch::new(
                timestamp,
                [(Row::pack([Datum::Int(timestamp as i64)]), 1)].into_iter().collect(),
            ));
        }
        store.advance_upper(20);
        let replica = Arc::new(Replica::new(PartitionId::new(collection, 0), store));
        let holds = vec![Hold::new_global(HoldKind::Standing, 19), Hold::new(HoldKind::Archive, collection, 7)];
        let eviction = Eviction::new(vec![replica.clone()], Arc::new(Compaction::new(holds, 19)));
        assert!(eviction.revoke_changes(usize::MAX));
        assert_eq!(replica.get_evicted_since(), 7);
    }

    #[test]
    fn a_dropped_table_has_no_changes_to_evict() {
        let replica = Replica::new(PartitionId::new(CollectionId(1), 0), Arc::new(Partition::new(vec![0], 1)));
        replica.evict_changes(Timestamp::MAX);
        let compaction = Compaction::new(vec![Hold::new_global(HoldKind::Standing, 19)], 19);
        assert_eq!(Eviction::new(vec![Arc::new(replica)], Arc::new(compaction)).drop_archived_changes(100), 100);
    }
}
