//! Recognizes the load of a restore that the catalog does not record, from the archive of a table.
//!
//! A restore leaves a gap after its backup, and then only inserts rows until it ends. A time is therefore outside of the
//! load if no gap precedes it, or if a row was retracted between the last gap and that time. Only the times below
//! [`get_unmarked_history_upper`](tidemark_catalog::Catalog::get_unmarked_history_upper) need this check.

use tidemark_catalog::build_unreadable_error;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::{PartitionId, Timestamp};

use crate::host::HostState;

impl HostState {
    /// Fails with 72000 if such a restore can have been loading `partition` at `timestamp`.
    pub(super) async fn check_restore_ended(
        &self,
        partition: PartitionId,
        timestamp: Timestamp,
    ) -> Result<(), Refusal> {
        if timestamp >= self.cluster.get_metadata().catalog.get_unmarked_history_upper(partition.collection) {
            return Ok(());
        }
        let files = self.history.get_files(partition);
        let intervals = files.list_intervals();
        let Some(interval) = intervals.iter().skip(1).find(|interval| interval.contains(&timestamp)) else {
            return Ok(());
        };
        let parts = files.find_changes(interval.start + 1..timestamp + 1).ok_or(Refusal::Unavailable)?;
        let mut reader = self.history.create_reader(parts);
        while let Some(changes) = reader.read_block().await.map_err(|_| Refusal::Unavailable)? {
            if changes.batches.iter().any(|batch| batch.rows.iter().any(|(_, diff)| diff < 0)) {
                return Ok(());
            }
        }
        let cause = format!("a restore by an earlier release can have been loading rows since {}", interval.start);
        Err(Refusal::Failed(build_unreadable_error(timestamp, cause)))
    }
}
