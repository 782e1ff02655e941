//! What the restoration of a rebuilt view's history needs besides [`PartitionHost::spill_changes`].

use std::sync::Arc;

use tidemark_repr::{PartitionId, Timestamp};
use tidemark_store::{Partition, Selection};

use super::{HostedPartition, PartitionHost, SnapshotRequests};

impl PartitionHost {
    /// Writes the contents of `store` at `timestamp` to a file of the partition `id`. The spilled changes that follow
    /// are then readable even if later ones are missing.
    pub async fn spill_snapshot(
        &self,
        id: PartitionId,
        store: &Arc<Partition>,
        timestamp: Timestamp,
    ) -> std::io::Result<()> {
        let scan = store.scan(timestamp, Selection::All).expect("the store is readable at `timestamp`");
        self.state.history.write_snapshot(id, timestamp, scan).await
    }
}

impl HostedPartition {
    /// Returns the requests of transactions for times before the start of this partition.
    pub fn get_snapshot_requests(&self) -> Arc<SnapshotRequests> {
        self.replica.snapshot_requests.clone()
    }

    /// Lists the times for whose restoration readers have waited, ascending.
    pub fn list_requested_times(&self) -> Vec<Timestamp> {
        self.replica.requested_times.lock().iter().copied().collect()
    }
}
