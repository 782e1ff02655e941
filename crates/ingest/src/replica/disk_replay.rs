//! Replays a log with its rows on disk, so that a replica needs the memory of its last state only.
//!
//! A replay passes through every state since the checkpoint. If one of them has not fitted the memory, the next start keeps all
//! rows in a [`RowFile`] and writes all changes to history files. At the latest cut, the tables are loaded as from a checkpoint
//! whose history is on disk.
//!
//! # Invariant
//!
//! While a [`DiskReplay`] exists, the replica's [`Tables`] have no row, and are neither served nor checkpointed.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use tidemark_consensus::Error as ConsensusError;
use tidemark_dataplane::ChangeSpill;
use tidemark_protocol::write::PartitionWrites;
use tidemark_repr::{Key, PartitionId, RowBatch, Timestamp, UpdateBatch, work};

use super::ReplicaContext;
use super::memory_bounds::load_rows;
use crate::disk_table;
use crate::row_file::{RowFile, RowIndex};
use crate::table_writer::SLICE_BYTES;
use crate::tables::{Table, Tables};

/// The growth of the file between two checks of the free space.
const SPACE_CHECK_BYTES: u64 = 8 << 20;

/// The rows of one replica.
pub(super) struct DiskReplay {
    context: Arc<ReplicaContext>,
    file: RowFile,
    indexes: BTreeMap<PartitionId, RowIndex>,
    /// The changes after the since of each written table's store.
    spills: BTreeMap<PartitionId, ChangeSpill>,
    unchecked_bytes: u64,
}

/// Fails if `added_bytes` more have been written and the disk is nearly full. The other logs need the rest of it.
fn check_space(context: &ReplicaContext, unchecked_bytes: &mut u64, added_bytes: usize) -> io::Result<()> {
    *unchecked_bytes += added_bytes as u64;
    if *unchecked_bytes >= SPACE_CHECK_BYTES {
        *unchecked_bytes = 0;
        if !context.worker.host.has_spill_space() {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "the disk has no space for the rows of a replay"));
        }
    }
    Ok(())
}

impl DiskReplay {
    /// Returns an empty replay, if the replica must replay on disk and has not done so yet.
    pub fn start_if_required(context: &Arc<ReplicaContext>) -> anyhow::Result<Option<Self>> {
        let directory = context.replay_directory.lock().clone();
        Ok(directory.map(|directory| Self::new(context, &directory)).transpose().map_err(ConsensusError::Storage)?)
    }

    fn new(context: &Arc<ReplicaContext>, directory: &Path) -> io::Result<Self> {
        let (file, indexes, spills) = (RowFile::create(directory)?, BTreeMap::new(), BTreeMap::new());
        Ok(Self { context: context.clone(), file, indexes, spills, unchecked_bytes: 0 })
    }

    /// Adds `rows` of a checkpoint. It blocks.
    pub fn insert_rows(&mut self, partition: PartitionId, key_columns: &[usize], rows: &RowBatch) -> io::Result<()> {
        let index = self.indexes.entry(partition).or_insert_with(|| RowIndex::new(key_columns));
        for (row, _) in rows {
            self.file.replace_row(index, &Key::from_columns(row, key_columns), Some(row))?;
        }
        check_space(&self.context, &mut self.unchecked_bytes, rows.get_byte_size())
    }

    /// Applies all `writes` that the cut at `timestamp` has for `partition`, in order.
    pub fn apply_writes(
        &mut self,
        tables: &mut Tables,
        partition: PartitionId,
        timestamp: Timestamp,
        writes: Vec<PartitionWrites>,
    ) -> anyhow::Result<()> {
        let Self { context, file, indexes, spills, unchecked_bytes } = self;
        for writes in writes {
            let table = tables.ensure_table(partition, &writes.key_columns);
            table.last_write = timestamp;
            let index = indexes.entry(partition).or_insert_with(|| RowIndex::new(&table.key_columns));
            let spill = spills.entry(partition).or_insert_with(|| start_spill(context, partition, table));
            let write_changes = |rows: RowBatch| {
                context.input_sizes.record_progress();
                check_space(context, unchecked_bytes, rows.get_byte_size())?;
                spill.write_batch(UpdateBatch::new(timestamp, rows))
            };
            let apply = || disk_table::apply_writes(file, index, writes, write_changes);
            work::run_blocking(apply).map_err(ConsensusError::Storage)?;
        }
        Ok(())
    }

    /// Moves the rows into `tables`, whose last applied time is `as_of`. After an error, the tables must be discarded.
    pub fn load_tables(mut self, tables: &mut Tables, as_of: Timestamp) -> anyhow::Result<()> {
        let metadata = self.context.worker.control.get_metadata();
        for (partition, mut index) in self.indexes {
            let placeholder = tables.remove_table(partition).expect("each index has a table");
            if metadata.get_log(partition).is_none() {
                continue;
            }
            let spill = self.spills.remove(&partition);
            let mut spill = spill.unwrap_or_else(|| start_spill(&self.context, partition, &placeholder));
            spill.finish_file(as_of).map_err(ConsensusError::Storage)?;
            let mut table = Table::new(placeholder.key_columns, as_of, placeholder.last_write);
            while let Some(rows) =
                work::run_blocking(|| self.file.take_rows(&mut index, SLICE_BYTES)).map_err(ConsensusError::Storage)?
            {
                self.context.input_sizes.record_progress();
                load_rows(&mut table, &rows)?;
            }
            tables.insert_table(partition, table);
        }
        *self.context.replay_directory.lock() = None;
        tracing::info!(log = %self.context.log, file_bytes = self.file.get_length(), "replayed a log on disk");
        Ok(())
    }
}

/// The store of `table` has no change, because those of a checkpoint are in files.
fn start_spill(context: &ReplicaContext, partition: PartitionId, table: &Table) -> ChangeSpill {
    context.worker.host.start_spill(partition, table.store.get_since())
}
