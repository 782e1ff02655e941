//! Applies the holds and the history budget to the tables of a log that is being replayed.
//!
//! A replay repeats minutes of changes in seconds, so periodic [maintenance](super::maintenance) could not keep up with
//! it. The replay calls [`PartitionHost::compact_unregistered`] instead, and waits for the disk.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tidemark_repr::memory::MemoryPool;
use tidemark_repr::{PartitionId, Timestamp, work};
use tidemark_store::Partition;

use super::budget::HistoryUsage;
use super::eviction::Eviction;
use super::{HostState, PartitionHost, Replica};

/// The history that replays may build before the leader's holds are known, unless the budget is less. Most restarts of
/// a whole deployment need less, and so do not wait for the lease of a frontend that is gone.
const MAX_UNCOMPACTED_BYTES: usize = 64 << 20;

/// The stores that were compacted without a registration, and still have none.
pub(super) type UnregisteredStores = BTreeMap<PartitionId, Weak<Partition>>;

impl PartitionHost {
    /// Returns whether the leader's holds are known. Until then nothing can be compacted.
    pub fn are_holds_known(&self) -> bool {
        self.state.cluster.compaction.borrow().get_index_since() > 0
    }

    /// Frees the history of `stores` that no hold needs, and moves their changes above the budget to disk. They must be
    /// tables that nobody writes meanwhile. Returns false if the caller must wait until [`Self::are_holds_known`].
    pub async fn compact_unregistered(&self, stores: Vec<(PartitionId, Arc<Partition>)>) -> bool {
        let host = &self.state;
        host.unregistered_stores.lock().extend(stores.iter().map(|(id, store)| (*id, Arc::downgrade(store))));
        let compaction = host.cluster.compaction.borrow().clone();
        if compaction.get_index_since() == 0 {
            let usage = measure_usage(host);
            return usage.changelog_bytes + usage.version_bytes <= MAX_UNCOMPACTED_BYTES.min(usage.budget_bytes);
        }
        let replicas = Vec::from_iter(stores.into_iter().map(|(id, store)| Arc::new(Replica::new(id, store))));
        let compact_replicas = || {
            work::run_blocking(|| {
                replicas.iter().for_each(|replica| replica.store.compact(&replica.build_retention(&compaction)));
            });
            measure_usage(host)
        };
        let catalog = host.cluster.get_metadata().catalog.clone();
        for replica in &replicas {
            // No file may cover the times before the creation, at which a restored archive can have rows.
            let item = catalog.get_stored_item(replica.id.collection);
            replica.evict_changes(item.map_or(Timestamp::MAX, |item| item.created_at));
        }
        if !compact_replicas().is_above_budget() {
            return true;
        }
        // An earlier process has spilled these changes. A second copy could fill the disk.
        for replica in &replicas {
            replica.evict_changes(host.history.get_files(replica.id).extend_through(replica.store.get_since()));
        }
        let (usage, eviction) = (compact_replicas(), Eviction::new(replicas.clone(), compaction.clone()));
        work::run_blocking(|| eviction.revoke_versions(usage));
        let required_bytes = eviction.drop_archived_changes(usage.count_excess_change_bytes());
        let result = eviction.clone().spill_changes(host.clone(), required_bytes).await;
        let overdue_bytes = compact_replicas().count_overdue_change_bytes();
        if let Err(error) = result {
            metrics::counter!("tidemark_history_write_failures_total").increment(1);
            if overdue_bytes > 0 {
                tracing::warn!(%error, overdue_bytes, "cannot move replayed history to disk, so its revocable holds end");
                eviction.revoke_changes(overdue_bytes);
                compact_replicas();
            }
        }
        true
    }
}

/// Measures the history of all stores of the worker, registered or not.
fn measure_usage(host: &HostState) -> HistoryUsage {
    let mut stores = Vec::from_iter(host.replicas.load().values().map(|replica| replica.store.clone()));
    host.unregistered_stores.lock().retain(|_, store| store.upgrade().map(|store| stores.push(store)).is_some());
    let mut usage = HistoryUsage { budget_bytes: host.config.history_budget_bytes, ..HistoryUsage::default() };
    let mut compression_savings_bytes = 0;
    for stats in stores.iter().map(|store| store.get_stats()) {
        usage.changelog_bytes += stats.changelog_bytes;
        usage.version_bytes += stats.version_bytes;
        compression_savings_bytes += stats.compression_savings_bytes;
    }
    usage.fit_budget(MemoryPool::get_current(), compression_savings_bytes)
}
