//! Writes the rows that have changed since the last flush to a new run.

use std::io;
use std::sync::Arc;

use tidemark_repr::{Key, KeyPacker, Timestamp, planted};

use super::Base;
use crate::run::Run;
use crate::sorted_file::{FileFactory, Sorter};
use crate::{Partition, ReadError, Scan, Selection};

/// The deleted keys that are copied under one acquisition of the lock.
const CHUNK_KEY_COUNT: usize = 1024;

/// A pinned state of a table partition that another thread can write. A partition has one flush at a time.
pub struct Flush {
    partition: Arc<Partition>,
    scan: Scan,
    /// The base that the new run extends, or `None` if that gets all rows.
    previous: Option<Arc<Base>>,
}

impl Partition {
    /// Pins the rows at `timestamp` for a flush. The cost does not depend on their number.
    pub fn start_flush(self: &Arc<Self>, timestamp: Timestamp) -> Result<Flush, ReadError> {
        let (mut scan, is_corrupt) = (self.scan(timestamp, Selection::All)?, self.find_corrupt_file().is_some());
        let table = &mut self.state.write().table;
        let row_count = table.rows.get_slots().get_live_count() as u64;
        let files = table.files.get_or_insert_default();
        files.deleted_keys.start_generation();
        // After as many changes as rows, writing all rows costs no more than the changes and their merges would.
        let is_extended = |base: &Arc<Base>| {
            scan.reads_files() || !(is_corrupt || scan.get_horizon() - base.horizon >= row_count.max(1))
        };
        let previous = files.latest.clone().filter(is_extended);
        previous.iter().for_each(|base| scan.restrict_to_changes(base.horizon));
        Ok(Flush { partition: self.clone(), scan, previous })
    }

    /// Estimates the size of the rows that were deleted since the last flush, and that no readable time sees.
    pub fn estimate_unflushed_deletion_bytes(&self) -> usize {
        let state = self.state.read();
        let Some(files) = &state.table.files else { return 0 };
        let Some(base) = &files.latest else { return 0 };
        let entry_count: u64 = base.runs.iter().map(Run::get_entry_count).sum();
        files.deleted_keys.count_keys_since(base.horizon).min(entry_count as usize) * files.mean_row_bytes
    }
}

impl Flush {
    /// Writes the run with its indexes on `column_lists`, unless nothing has changed. Returns the runs that hold the pinned
    /// rows. If `expects_eviction`, the replaced runs stay until the new ones can take cold rows. Blocks.
    pub fn write_run(
        mut self,
        column_lists: &[Vec<usize>],
        expects_eviction: bool,
        factory: &dyn FileFactory,
    ) -> io::Result<Vec<Run>> {
        let (mut sorter, horizon) = (Sorter::new(factory, true), self.scan.get_horizon());
        if self.previous.as_ref().is_none_or(|base| base.horizon < horizon) {
            self.collect_changes(&mut sorter)?;
        }
        drop(self.scan);
        let mut runs = Vec::new();
        if !sorter.is_empty() {
            runs.push(Run { rows: sorter.finish_file()?, indexes: Vec::new() }.build_indexes(column_lists, factory)?);
        }
        let mut state = self.partition.state.write();
        let files = state.table.files.as_mut().expect("the flush has created the state");
        // A merge may have replaced runs of the previous base meanwhile.
        runs.extend(self.previous.and(files.latest.as_ref()).into_iter().flat_map(|base| base.runs.clone()));
        files.latest = Some(files.create_base(horizon, runs.clone()));
        if files.cold_row_count == 0 && !expects_eviction {
            (files.stable, files.candidate) = (None, None);
        }
        Ok(runs)
    }

    fn collect_changes(&mut self, sorter: &mut Sorter<'_>) -> io::Result<()> {
        let mut packer = KeyPacker::new();
        for rows in &mut self.scan {
            for (row, count) in &rows {
                let key = packer.pack_columns(row, self.partition.get_key_columns());
                sorter.push_entry((key, (count > 0).then_some(row.as_bytes())))?;
            }
        }
        // These follow the slots, because a deletion moves from its slot to them, and a later row of its key takes precedence.
        let Some(base) = self.previous.as_ref().filter(|_| !planted::is_active("flush-omits-deletions")) else {
            return Ok(());
        };
        let mut last_key = Key::EMPTY;
        loop {
            let state = self.partition.state.read();
            let deleted_keys = &state.table.files.as_ref().expect("the partition has a base").deleted_keys;
            let mut keys = deleted_keys.list_keys_since(base.horizon, &last_key, CHUNK_KEY_COUNT);
            drop(state);
            keys.iter().try_for_each(|key| sorter.push_entry((key, None)))?;
            let Some(key) = keys.pop() else { return Ok(()) };
            last_key = key;
        }
    }
}
