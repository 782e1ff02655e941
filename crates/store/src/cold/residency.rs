//! Moves rows out of memory and back. Neither changes what any time sees.

use std::io;
use std::sync::Arc;

use parking_lot::{MutexGuard, RwLockWriteGuard};
use tidemark_repr::work::run_blocking;
use tidemark_repr::{Key, KeyPacker, RowBatchBuilder, RowRef, Timestamp, planted};

use super::file_scan::FileScan;
use super::{Base, ROW_OVERHEAD_BYTES};
use crate::partition::apply_in_chunks;
use crate::run::RowFinder;
use crate::selection::extract_key;
use crate::table::Table;
use crate::{Change, Partition, ReadError, Selection};

/// The slots that an eviction examines under one acquisition of the lock.
const EVICTION_CHUNK_SLOT_COUNT: usize = 256;
/// Each sweep of the slots adds at least this fraction of them to those that may leave, so old changes leave before recent ones.
const SWEEP_DIVISOR: u64 = 8;
const INDEX_ITEM_BYTES: usize = 24;
/// The entries of the files that one step of a [`RowLoader`] reads.
const LOADED_ENTRY_COUNT: usize = 2048;

/// Reads all cold rows of a partition into memory, in steps.
pub struct RowLoader {
    base: Arc<Base>,
    files: FileScan,
}

impl RowLoader {
    /// Loads the next rows of `partition`, and returns whether there may be more. Blocks.
    pub fn load_rows(&mut self, partition: &Partition) -> Result<bool, ReadError> {
        let rows = self.read_rows(partition)?;
        rows.iter().for_each(|rows| partition.insert_cold_rows(&self.base, rows));
        let table = &mut partition.state.write().table;
        // These rows precede the last sweep.
        table.files.iter_mut().for_each(|files| (files.eviction_horizon, files.eviction_slot) = (0, None));
        Ok(rows.is_some() && table.get_cold_base().is_some())
    }

    /// Returns the next rows of the files, of which some may have changed since. Blocks.
    pub(crate) fn read_rows(&mut self, partition: &Partition) -> Result<Option<RowBatchBuilder>, ReadError> {
        let rows = (!self.files.is_exhausted()).then(|| self.files.read_rows(&Selection::All, LOADED_ENTRY_COUNT));
        rows.transpose().map_err(|error| partition.record_failure(&error))
    }
}

impl Partition {
    /// Returns a loader of the cold rows, if there are any. Until it is dropped, no row that changes later is evicted.
    pub fn create_row_loader(&self) -> Option<RowLoader> {
        let base = self.state.read().table.get_cold_base()?.clone();
        Some(RowLoader { files: FileScan::new(&base.runs, self.get_key_columns(), &Selection::All), base })
    }

    /// Gives a slot to each of `rows`, which come from `base`, that is cold.
    fn insert_cold_rows(&self, base: &Base, rows: &RowBatchBuilder) {
        let mut state = self.state.write();
        let _scope = self.row_memory.enter();
        let mut packer = KeyPacker::new();
        let insert_row = |table: &mut Table, hash, row: &RowRef| {
            if table.needs_file_lookup(base, packer.pack_columns(row, self.get_key_columns())) {
                table.insert_initial_row(hash, false, row, 1);
                let files = table.files.as_mut().expect("the partition has a base");
                files.cold_row_count = files.cold_row_count.checked_sub(1).expect("the files have an uncounted row");
            }
        };
        let hash_key = |table: &Table, row| table.rows.key.hash_row_key(row);
        apply_in_chunks(&mut state, rows.iter().map(|(row, _)| row), hash_key, insert_row);
    }

    fn load_changed_rows(&self, changes: &[Change<'_>]) -> io::Result<()> {
        let Some(base) = self.state.read().table.get_cold_base().cloned() else { return Ok(()) };
        let mut keys = Vec::from_iter(changes.iter().map(|change| match change {
            Change::Upsert(row) | Change::Merge(row, _) => extract_key(row, self.get_key_columns()),
            Change::Delete(key) => Key::clone(key),
        }));
        let state = self.state.read();
        keys.retain(|key| state.table.needs_file_lookup(&base, key));
        drop(state);
        keys.sort_unstable();
        keys.dedup();
        let (mut finder, mut rows) = (RowFinder::new(&base.runs), RowBatchBuilder::new());
        for key in &keys {
            finder.find_row(key)?.inspect(|(_, row)| rows.push(row, 1));
        }
        self.insert_cold_rows(&base, &rows);
        Ok(())
    }

    /// If no row is cold, keeps all in memory until the result is dropped.
    pub(crate) fn prepare_resident_write(&self) -> Option<MutexGuard<'_, u64>> {
        let guard = self.evicted_count.lock();
        (self.state.read().table.get_cold_base().is_none() || planted::is_active("write-ignores-cold-row"))
            .then_some(guard)
    }

    /// Loads the cold rows that `changes` replace. They stay in memory until the result is dropped. Blocks.
    pub(crate) fn prepare_cold_write(&self, changes: &[Change<'_>]) -> Result<MutexGuard<'_, u64>, ReadError> {
        self.check_failure()?;
        let record_failure = |error| self.record_failure(&error);
        let evicted_count = *self.evicted_count.lock();
        run_blocking(|| self.load_changed_rows(changes)).map_err(record_failure)?;
        let guard = self.evicted_count.lock();
        // The holder of a lock keeps its core, but now the page cache has nearly all blocks.
        if *guard != evicted_count {
            self.load_changed_rows(changes).map_err(record_failure)?;
        }
        Ok(guard)
    }

    /// Removes about `byte_count` bytes of rows that the files have from memory, those with the oldest changes first.
    /// Returns their size, which is less if no more can leave before a flush or the end of a snapshot.
    pub fn evict_rows(&self, byte_count: usize) -> usize {
        self.advance_stable_base();
        let _scope = self.row_memory.enter();
        let mut evicted_bytes = 0;
        // A writer can have the lock for a whole slice, so one acquisition evicts as much as that adds.
        let mut evicted_count = self.evicted_count.lock();
        let mut state = self.state.write();
        while evicted_bytes < byte_count
            && Arc::strong_count(&self.residency) == 1
            && let Some((row_count, row_bytes)) = state.table.evict_chunk()
        {
            *evicted_count += row_count as u64;
            evicted_bytes +=
                row_bytes + row_count * (ROW_OVERHEAD_BYTES + state.table.indexes.len() * INDEX_ITEM_BYTES);
            match row_count {
                0 => RwLockWriteGuard::unlocked_fair(&mut state, || MutexGuard::bump(&mut evicted_count)),
                _ => RwLockWriteGuard::bump(&mut state),
            }
        }
        drop(evicted_count);
        while evicted_bytes > 0 && state.table.rows.shrink_memory() {
            RwLockWriteGuard::bump(&mut state);
        }
        evicted_bytes
    }

    fn advance_stable_base(&self) {
        let _exclusive = self.compaction_lock.lock();
        let freed = self.state.write().table.advance_stable_base();
        drop(freed);
    }

    /// Ends the held snapshots before `revocable_before` that keep flushed rows in memory, and returns their number.
    pub fn revoke_blocking_snapshots(&self, revocable_before: Timestamp) -> usize {
        let state = self.state.read();
        let Some(base) = state.table.files.as_ref().and_then(|files| files.latest.as_ref()) else { return 0 };
        let mut retention = state.retention.clone();
        let is_blocking = |time: &mut Timestamp| {
            *time < revocable_before.min(retention.index_since) && state.table.find_horizon(*time) < base.horizon
        };
        let revoked_count = retention.snapshots.extract_if(.., is_blocking).count();
        drop(state);
        if revoked_count > 0 {
            self.compact(&retention);
        }
        revoked_count
    }
}

impl Table {
    /// Continues the sweep of the slots. Returns the number and the size of the evicted rows, or `None` if no more can leave.
    fn evict_chunk(&mut self) -> Option<(usize, usize)> {
        let (rows, files) = (&self.rows, self.files.as_mut().filter(|files| files.stable.is_some())?);
        if files.eviction_slot.is_none() {
            let distance = files.oldest_horizon.checked_sub(files.eviction_horizon).filter(|distance| *distance > 0)?;
            let min_distance = rows.get_slot_count() as u64 / SWEEP_DIVISOR + 1;
            files.eviction_horizon += (distance / 4).max(min_distance).min(distance);
        }
        let (mut addresses, mut slot_budget) = (Vec::new(), EVICTION_CHUNK_SLOT_COUNT);
        files.eviction_slot =
            rows.get_slots().visit_slots(files.eviction_slot.unwrap_or(0), u64::MAX, &mut slot_budget, |address| {
                rows.prefetch_cell(address);
                addresses.push(address);
            });
        addresses.retain(|address| rows.get_version(*address).begin < files.eviction_horizon);
        files.cold_row_count += addresses.len();
        let versions = addresses.iter().map(|address| rows.get_version(*address));
        self.indexes.iter_mut().for_each(|index| index.remove_items(versions.clone()));
        versions.clone().for_each(|version| rows.prefetch_group(rows.key.hash_version(&version)));
        let row_bytes = versions.map(|version| version.row.as_bytes().len()).sum();
        addresses.iter().for_each(|address| self.rows.remove_live_row(*address));
        Some((addresses.len(), row_bytes))
    }
}
