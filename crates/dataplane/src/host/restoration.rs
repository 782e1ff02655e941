//! What the restoration of a rebuilt view's history needs besides [`PartitionHost::spill_changes`].

use std::ops::Range;
use std::sync::Arc;

use tidemark_client::HistorySource;
use tidemark_protocol::history::ErrorInterval;
use tidemark_repr::{CollectionId, PartitionId, Timestamp};
use tidemark_store::{Partition, Selection};

use super::{HostedPartition, PartitionHost, SkipRequests, SnapshotRequests};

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
        self.state.history.write_snapshot(id, timestamp, scan, self.state.choose_file_purpose(id)).await
    }

    /// Writes `interval` to a file of the partition `id`.
    pub async fn store_error_interval(&self, id: PartitionId, interval: ErrorInterval) -> std::io::Result<()> {
        self.state.history.write_error_interval(id, interval).await
    }

    /// Gives the partition `id` the errors that the reachable replicas and archives of `input` have stored at `times`.
    /// If `input` is its own view, those are the errors of the earlier stages.
    pub async fn inherit_error_intervals(
        &self,
        id: PartitionId,
        input: CollectionId,
        times: Range<Timestamp>,
    ) -> std::io::Result<()> {
        let (host, metadata) = (&self.state, self.state.cluster.get_metadata());
        let partitions = match metadata.get_generation(id).filter(|_| input == id.collection) {
            Some(generation) => {
                let partitions = generation.list_partitions(input).map(|(partition, _)| partition);
                Vec::from_iter(partitions.take_while(|partition| partition.stage != id.stage))
            }
            None => metadata.list_partitions(input).filter(|input| metadata.get_log(*input).is_none()).collect(),
        };
        let mut sources = Vec::new();
        for partition in partitions {
            sources.extend(metadata.get_replicas(partition).iter().map(|node| HistorySource::new(*node, partition)));
            if let Some(archive) = metadata.find_archive(partition) {
                sources.extend(metadata.list_archivers(archive).map(|node| HistorySource::new(node, archive)));
            }
        }
        for source in sources {
            let result = host.history.copy_error_intervals(&host.history_client, source, id, times.clone()).await;
            result.or_else(|error| error.downcast::<std::io::Error>().map_or(Ok(()), Err))?;
        }
        Ok(())
    }

    /// Waits until a file of the partition `id` is damaged, and calls `replay` with the last time that may be missing.
    /// Until that returns, readers and archives wait for the missing times.
    pub async fn repair_next_damage<Replay: Future>(&self, id: PartitionId, replay: impl FnOnce(Timestamp) -> Replay) {
        self.state.history.repair_next_damage(id, replay).await;
    }
}

impl HostedPartition {
    /// Returns the requests of transactions for times before the start of this partition.
    pub fn get_snapshot_requests(&self) -> Arc<SnapshotRequests> {
        self.replica.snapshot_requests.clone()
    }

    /// Returns the requests for times beyond the upper of this partition.
    pub fn get_skip_requests(&self) -> Arc<SkipRequests> {
        self.replica.skip_requests.clone()
    }

    /// Lists the times for whose restoration readers have waited, ascending.
    pub fn list_requested_times(&self) -> Vec<Timestamp> {
        self.replica.requested_times.lock().iter().copied().collect()
    }
}
