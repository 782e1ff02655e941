//! Writes changes of a table to files as they are produced, for a cut or a checkpoint whose history does not fit the memory.
//!
//! The table must not be registered meanwhile, because the changes in an unfinished file are readable nowhere.

use std::io;
use std::mem::take;
use std::sync::Arc;

use tidemark_protocol::history::Extent;
use tidemark_repr::{PartitionId, Timestamp, UpdateBatch, work};

use super::file::FileWriter;
use super::{FilePurpose, HISTORY_FILE_BYTES};
use crate::PartitionHost;
use crate::host::HostState;

const BLOCK_BYTES: usize = 256 << 10;

/// Consecutive changes of one table partition on their way to files. Its methods block.
pub struct ChangeSpill {
    host: Arc<HostState>,
    partition: PartitionId,
    /// Whether retained history may depend on the changes. Otherwise a lack of space revokes their holds.
    is_retained: bool,
    /// The changes through this time are in files, or no hold needs them.
    since: Timestamp,
    last_timestamp: Timestamp,
    writer: Option<FileWriter>,
    /// The next block of the file.
    pending_batches: Vec<UpdateBatch>,
    pending_bytes: usize,
}

impl PartitionHost {
    /// Starts a spill of the changes after `since` of the table `partition`, whose creation the local metadata covers.
    pub fn start_spill(&self, partition: PartitionId, since: Timestamp) -> ChangeSpill {
        let host = self.state.clone();
        let (compaction, metadata) = (host.cluster.compaction.borrow().clone(), host.cluster.get_metadata());
        let is_retained =
            !self.are_holds_known() || FilePurpose::for_replica(partition, &compaction) != FilePurpose::Spill;
        // No file may cover the times before the creation, at which a restored archive can have rows.
        let since = metadata.catalog.get_stored_item(partition.collection).map_or(Timestamp::MAX, |item| {
            let since = since.max(item.created_at).max(compaction.get_partition_since(partition));
            host.history.get_files(partition).extend_through(since)
        });
        ChangeSpill {
            host,
            partition,
            is_retained,
            since,
            last_timestamp: since,
            writer: None,
            pending_batches: Vec::new(),
            pending_bytes: 0,
        }
    }

    /// Returns whether the disk and the quota have room for another file of changes. It blocks briefly.
    pub fn has_spill_space(&self) -> bool {
        !self.state.history.lacks_space(HISTORY_FILE_BYTES as u64, FilePurpose::RetainedChanges)
    }
}

impl ChangeSpill {
    /// Adds `batch`, which must not precede an earlier one.
    pub fn write_batch(&mut self, batch: UpdateBatch) -> io::Result<()> {
        let is_file_full = self.writer.as_ref().is_some_and(|writer| writer.get_length() >= HISTORY_FILE_BYTES as u64);
        if is_file_full && batch.timestamp > self.last_timestamp {
            self.finish_file(batch.timestamp - 1)?;
        }
        if batch.timestamp <= self.since {
            return Ok(());
        }
        self.last_timestamp = batch.timestamp;
        self.pending_bytes += batch.get_byte_size();
        self.pending_batches.push(batch);
        if self.pending_bytes < BLOCK_BYTES {
            return Ok(());
        }
        self.write_pending_batches(|spill, writer| {
            spill.writer = Some(writer);
            Ok(())
        })
    }

    /// Makes the changes through `last_timestamp` durable and readable. All of them, and no later one, must have been added.
    pub fn finish_file(&mut self, last_timestamp: Timestamp) -> io::Result<()> {
        if last_timestamp <= self.since {
            return Ok(());
        }
        assert!(self.last_timestamp <= last_timestamp, "a file through {last_timestamp} has later changes");
        self.write_pending_batches(|spill, writer| {
            let extent = Extent::new_changes(spill.since + 1..last_timestamp + 1);
            spill.host.history.add_file(writer, spill.partition, extent)?;
            metrics::counter!("tidemark_history_spills_total").increment(1);
            spill.since = last_timestamp;
            Ok(())
        })
    }

    /// Passes the file to `keep_file` afterwards.
    fn write_pending_batches(
        &mut self,
        keep_file: impl FnOnce(&mut Self, FileWriter) -> io::Result<()>,
    ) -> io::Result<()> {
        let result = work::run_blocking(|| {
            let (batches, added_bytes) = (take(&mut self.pending_batches), take(&mut self.pending_bytes) as u64);
            let mut writer = self.writer.take().map_or_else(|| self.host.history.create_writer(), Ok)?;
            // Retained changes have no other place than the memory that they do not fit, so only a full disk refuses them.
            if !self.is_retained {
                self.host.history.check_space(writer.get_length() + added_bytes, added_bytes, FilePurpose::Spill)?;
            }
            writer.write_batches(batches)?;
            keep_file(self, writer)
        });
        let Err(error) = result else { return Ok(()) };
        metrics::counter!("tidemark_history_write_failures_total").increment(1);
        if self.is_retained {
            return Err(error);
        }
        tracing::warn!(partition = ?self.partition, %error, "cannot move history to disk, so its revocable holds end");
        metrics::counter!("tidemark_hold_revocations_total").increment(1);
        self.since = Timestamp::MAX;
        Ok(())
    }
}
