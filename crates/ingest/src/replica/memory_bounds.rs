//! Keeps a cut and the loading of a checkpoint within the worker's memory, whatever their size.
//!
//! When memory is short, a table that a large cut writes is *unregistered*. Each slice then moves its changes to a file and frees
//! its old versions, so the cut needs the memory of the current rows only. If those do not fit either, the replica stops.
//!
//! # Invariant
//!
//! A partly applied cut is never served or checkpointed: the upper passes it only after its last slice, and an error discards
//! the tables. The changes of earlier cuts leave memory only once they are durable, because a running checkpoint then omits them.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_consensus::Error as ConsensusError;
use tidemark_dataplane::{ChangeSpill, HostedPartition};
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tidemark_repr::{PartitionId, RowBatch, SqlResult, Timestamp, UpdateBatch, work};
use tidemark_runtime::timing::{RETRY_INTERVAL, SPILL_TIMEOUT};
use tidemark_store::Partition;
use tokio::time::Instant;

use super::ReplicaContext;
use super::disk_replay::DiskReplay;
use crate::checkpoint::LoadPolicy;
use crate::intermediate_rows::IntermediateRowFilter;
use crate::memory_grants::ROW_OVERHEAD_BYTES;
use crate::table_writer::{SLICE_BYTES, SLICE_CHANGE_COUNT, TableWriter};
use crate::tables::{SliceScheduler, Table};

/// After an election, the leader sends retained entries to its followers again. Their copies take about this much.
const ELECTION_BYTES: usize = 56 << 20;
/// The memory of a worker before it loads anything.
const IDLE_BYTES: u64 = 40 << 20;

/// The tables that the data plane serves.
pub(super) type Registrations = BTreeMap<PartitionId, HostedPartition>;

/// Returns how long a replica waits for memory before it stops. One that serves nothing yet yields its memory first.
pub(super) fn get_memory_timeout(is_served: bool) -> std::time::Duration {
    if is_served { SPILL_TIMEOUT } else { SPILL_TIMEOUT / 2 }
}

/// Blocks until the worker has memory for cuts, or fails with 53200. The next slice can resize an index to `resize_bytes`, which
/// may exceed that threshold by one step.
fn wait_for_memory(is_served: bool, resize_bytes: usize) -> SqlResult<()> {
    wait_for_free_bytes(is_served, resize_bytes.saturating_sub(MemoryPool::get_current().get_step_bytes()))
}

fn wait_for_free_bytes(is_served: bool, byte_count: usize) -> SqlResult<()> {
    let (pool, mut deadline) = (MemoryPool::get_current(), None);
    while let Err(error) = pool.check_allocation(MemoryClass::Cut, byte_count) {
        if Instant::now() >= *deadline.get_or_insert_with(|| Instant::now() + get_memory_timeout(is_served)) {
            return Err(error);
        }
        work::run_blocking(|| tidemark_runtime::thread::sleep(RETRY_INTERVAL / 2));
    }
    Ok(())
}

/// Adds `rows` to the initial contents of `table` once they fit.
pub(super) fn load_rows(table: &mut Table, rows: &RowBatch) -> SqlResult<()> {
    wait_for_memory(false, table.store.estimate_resize_bytes(rows.len())).map(|()| table.insert_initial_rows(rows))
}

/// Returns whether history must bypass the memory. Without disk space, that is the last resort.
fn must_spill(context: &ReplicaContext, class: MemoryClass) -> bool {
    let pool = MemoryPool::get_current();
    pool.get_excess_bytes(class) > 0
        && (pool.get_excess_bytes(MemoryClass::Cut) > 0 || context.worker.host.has_spill_space())
}

/// Applies the writes of one cut to some tables.
pub(super) struct BoundedWriter<'a> {
    context: &'a ReplicaContext,
    /// It removes those of the tables that it spills.
    registrations: &'a mut Registrations,
    is_served: bool,
    applied_bytes: usize,
}

impl<'a> BoundedWriter<'a> {
    pub fn new(context: &'a ReplicaContext, registrations: &'a mut Registrations, is_served: bool) -> Self {
        Self { context, registrations, is_served, applied_bytes: 0 }
    }

    /// Unregisters `partition`, and moves its changes before `timestamp` to files.
    fn start_spill(
        &mut self,
        partition: PartitionId,
        store: &Partition,
        timestamp: Timestamp,
    ) -> anyhow::Result<ChangeSpill> {
        tracing::info!(?partition, timestamp, "the history of a cut does not fit the memory, and goes to disk");
        metrics::counter!("tidemark_log_spilled_writes_total").increment(1);
        self.registrations.remove(&partition);
        let (since, mut changes) = store.read_remaining_changes(0, timestamp - 1);
        let mut spill = self.context.worker.host.start_spill(partition, since);
        changes.try_for_each(|batch| spill.write_batch(batch)).map_err(ConsensusError::Storage)?;
        spill.finish_file(timestamp - 1).map_err(ConsensusError::Storage)?;
        Ok(spill)
    }
}

/// Moves the changes at `timestamp` from `store` to `spill`, and frees all older history.
fn spill_slices(
    store: &Partition,
    timestamp: Timestamp,
    filter: &mut IntermediateRowFilter,
    spill: &mut ChangeSpill,
) -> anyhow::Result<()> {
    let changes = work::run_blocking(|| store.take_open_changes(timestamp));
    let changes = changes.map(|batch| UpdateBatch::new(timestamp, filter.filter_changes(store, batch.rows)));
    let mut changes = changes.filter(|batch| !batch.is_empty());
    Ok(changes.try_for_each(|batch| spill.write_batch(batch)).map_err(ConsensusError::Storage)?)
}

impl SliceScheduler for BoundedWriter<'_> {
    fn complete_write(
        &mut self,
        partition: PartitionId,
        table: &mut Table,
        mut writer: TableWriter,
    ) -> anyhow::Result<()> {
        // An admitted write that fits its estimate stays below the first threshold. A replay leaves the rest to the other logs.
        let class = if self.is_served { MemoryClass::Release } else { MemoryClass::Growth };
        let (timestamp, mut spill, mut claim) = (writer.get_timestamp(), None, None);
        let mut filter = IntermediateRowFilter::default();
        let estimate_resize_bytes = |writer: &TableWriter, table: &Table| {
            table.store.estimate_resize_bytes(writer.estimate_insertion_count().min(SLICE_CHANGE_COUNT))
        };
        while !writer.is_complete() {
            let mut needs_memory = false;
            if self.applied_bytes >= SLICE_BYTES {
                let claim = claim.get_or_insert_with(|| self.context.worker.memory_grants.create_claim());
                claim.set_bytes(writer.estimate_insertion_count() * ROW_OVERHEAD_BYTES);
                needs_memory = must_spill(self.context, class);
                if spill.is_none() && needs_memory {
                    spill = Some(self.start_spill(partition, &table.store, timestamp)?);
                }
                if let Some(spill) = &mut spill {
                    spill_slices(&table.store, timestamp, &mut filter, spill)?;
                    if MemoryPool::get_current().get_excess_bytes(MemoryClass::Cut) > 0 {
                        table.store.clear_indexes(true);
                    }
                    // Sealing frees the old versions of the earlier slices, so it must not wait for their memory.
                    if !writer.has_unsealed_changes() {
                        wait_for_memory(self.is_served, estimate_resize_bytes(&writer, table))?;
                    }
                }
            } else if !self.is_served {
                // No grant has admitted the writes of a replay, so even a small one can start a resize that does not fit.
                let resize_bytes = estimate_resize_bytes(&writer, table);
                if resize_bytes > MemoryPool::get_current().get_step_bytes() {
                    wait_for_memory(false, resize_bytes)?;
                }
            }
            self.applied_bytes += writer.apply_slice(table, needs_memory);
        }
        if let Some(mut spill) = spill {
            spill_slices(&table.store, timestamp, &mut filter, &mut spill)?;
            while let Some(rows) = filter.take_deferred_rows(&table.store) {
                spill.write_batch(UpdateBatch::new(timestamp, rows)).map_err(ConsensusError::Storage)?;
            }
            spill.finish_file(timestamp).map_err(ConsensusError::Storage)?;
        }
        Ok(())
    }
}

/// Returns the memory that the first load of a checkpoint of `file_bytes` leaves free. One that exceeds the memory would
/// otherwise wait at the threshold of cuts, and on a small worker an election does not fit the two steps between that and the cap.
pub(super) fn compute_election_reserve(file_bytes: u64) -> usize {
    let pool = MemoryPool::get_current();
    let exceeds_memory = file_bytes + IDLE_BYTES > pool.get_threshold_bytes(MemoryClass::Cut) as u64;
    if exceeds_memory { ELECTION_BYTES.saturating_sub(2 * pool.get_step_bytes()) } else { 0 }
}

/// Loads the tables of one checkpoint that still exist.
pub(super) struct BoundedLoader {
    pub context: Arc<ReplicaContext>,
    /// The size of the rows and the history that were skipped.
    pub dropped_bytes: u64,
    /// Takes all rows, if it is set.
    pub disk_replay: Option<DiskReplay>,
    /// The rows leave this much free below the threshold of cuts.
    pub reserved_bytes: usize,
}

impl LoadPolicy for BoundedLoader {
    fn admit_rows(&mut self, partition: PartitionId, rows: &RowBatch) -> bool {
        if self.context.worker.control.get_metadata().get_log(partition).is_none() {
            self.dropped_bytes += rows.get_byte_size() as u64;
            return false;
        }
        self.context.input_sizes.record_rows(rows);
        true
    }

    fn store_rows(&mut self, partition: PartitionId, table: &mut Table, rows: &RowBatch) -> anyhow::Result<()> {
        match &mut self.disk_replay {
            Some(replay) => replay.insert_rows(partition, &table.key_columns, rows).map_err(ConsensusError::Storage)?,
            None => wait_for_free_bytes(false, self.reserved_bytes).and_then(|()| load_rows(table, rows))?,
        }
        Ok(())
    }

    fn wait_for_memory(&self) -> SqlResult<()> {
        wait_for_memory(false, 0)
    }

    fn try_start_spill(&mut self, partition: PartitionId, since: Timestamp) -> Option<ChangeSpill> {
        (self.disk_replay.is_some() || must_spill(&self.context, MemoryClass::Spillable))
            .then(|| self.context.worker.host.start_spill(partition, since))
    }
}
