//! The times at which a view has an error instead of rows, because it exceeds a limit.
//!
//! Whether a view exceeds a limit depends on its worker, so another replica may have computed rows for the same times. An
//! interval therefore states nothing about changes, and a read uses it only if no node has the rows.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tidemark_client::{HistoryClient, HistorySource};
use tidemark_protocol::history::{ErrorInterval, Extent};
use tidemark_repr::{PartitionId, SqlError, Timestamp, UpdateBatch};

use super::{FilePurpose, HistoryDirectory};
use crate::host::HostState;

impl HistoryDirectory {
    /// Stores `interval`. It replaces the intervals that it contains.
    pub(crate) async fn write_error_interval(
        self: &Arc<Self>,
        partition: PartitionId,
        interval: ErrorInterval,
    ) -> io::Result<()> {
        let ErrorInterval { times, error } = interval;
        let batch = UpdateBatch { timestamp: times.start, errors: vec![(error, 1)], ..UpdateBatch::default() };
        let writer = self.write_batches(None, vec![batch], FilePurpose::RetainedChanges).await?;
        self.finish_file(writer, partition, Extent { lower: times.start, upper: times.end, is_error: true }).await
    }

    /// Returns the parts of the stored intervals that are within `times`.
    pub(super) async fn read_error_intervals(
        self: &Arc<Self>,
        partition: PartitionId,
        times: Range<Timestamp>,
    ) -> io::Result<Vec<ErrorInterval>> {
        let mut intervals = Vec::new();
        for file in self.get_files(partition).find_error_files(&times) {
            let Extent { lower, upper, .. } = file.extent;
            let changes = self.create_reader(vec![(file.clone(), lower..upper)]).read_block().await?;
            let errors = changes.into_iter().flat_map(|changes| changes.batches).flat_map(|batch| batch.errors);
            intervals.extend(
                errors.map(|(error, _)| ErrorInterval { times: lower.max(times.start)..upper.min(times.end), error }),
            );
        }
        Ok(intervals)
    }

    /// Adds the intervals that `source` has within `times` to `partition`.
    pub(crate) async fn copy_error_intervals(
        self: &Arc<Self>,
        client: &HistoryClient,
        source: HistorySource,
        partition: PartitionId,
        times: Range<Timestamp>,
    ) -> anyhow::Result<()> {
        let is_missing = |times: &Range<Timestamp>| !self.get_files(partition).has_errors_throughout(times);
        if is_missing(&times) {
            for interval in client.fetch_error_intervals(source, times).await? {
                if is_missing(&interval.times) {
                    self.write_error_interval(partition, interval).await?;
                }
            }
        }
        Ok(())
    }
}

impl HostState {
    /// Returns the error that this worker or the archive has for the view `partition` at `timestamp`.
    pub async fn find_stored_error(&self, partition: PartitionId, timestamp: Timestamp) -> Option<SqlError> {
        let (metadata, times) = (self.cluster.get_metadata(), timestamp..timestamp + 1);
        if let Some(interval) = self.history.read_error_intervals(partition, times.clone()).await.ok()?.pop() {
            return Some(interval.error);
        }
        let archive = metadata.find_archive(partition).filter(|archive| metadata.get_log(*archive).is_none())?;
        for node in Vec::from_iter(metadata.list_archivers(archive)) {
            let reply = self.history_client.fetch_error_intervals(HistorySource::new(node, archive), times.clone());
            if let Some(interval) = reply.await.unwrap_or_default().pop() {
                return Some(interval.error);
            }
        }
        None
    }
}
