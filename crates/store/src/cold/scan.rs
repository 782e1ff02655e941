//! Reads a partition that has cold rows. No file is read under the partition's lock.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tidemark_repr::work::run_blocking;
use tidemark_repr::{Diff, Key, KeyPacker, Row, RowRef};

use super::Base;
use super::file_scan::FileScan;
use crate::cursor::{Cursor, ReadStep, STEP_BYTES};
use crate::run::RowFinder;
use crate::selection::extract_key;
use crate::table::Table;
use crate::version::Sequence;
use crate::{Partition, ReadError, ScanOrder, Selection};

/// The most keys that one step looks up.
const STEP_KEY_COUNT: usize = 64;

type Visit<'a> = &'a mut dyn FnMut(&RowRef, Diff);

pub(crate) struct ColdScan {
    base: Arc<Base>,
    access: Access,
}

enum Access {
    /// Each primary key is looked up in memory, and else in the files.
    Lookups {
        key_position: usize,
        finder: RowFinder,
    },
    Merge(Box<Merge>),
}

/// The rows that have changed since the base, and the others.
struct Merge {
    /// `None` once it is exhausted.
    memory: Option<Cursor>,
    files: FileScan,
    /// If the result is ordered, the rows from memory and from the files that wait for the other side.
    queues: Option<[VecDeque<(Key, Row)>; 2]>,
}

/// The parameters of one bounded step.
struct Step<'a> {
    partition: &'a Partition,
    base: &'a Base,
    selection: &'a Selection,
    horizon: Sequence,
    entry_budget: usize,
}

impl ColdScan {
    /// It reads nothing yet. The keys of `selection` must be sorted.
    pub fn new(table: &Table, base: Arc<Base>, selection: &Selection) -> Box<Self> {
        let access = match Cursor::new(table, selection) {
            Cursor::Primary { .. } => Access::Lookups { key_position: 0, finder: RowFinder::new(&base.runs) },
            cursor => {
                let files = FileScan::new(&base.runs, &table.rows.key.columns, selection);
                let is_ordered = selection.get_order() != ScanOrder::Any && !files.is_sequential;
                Access::Merge(Box::new(Merge {
                    memory: Some(cursor),
                    files,
                    queues: is_ordered.then(Default::default),
                }))
            }
        };
        Box::new(Self { base, access })
    }

    pub fn get_base(&self) -> Arc<Base> {
        self.base.clone()
    }

    /// Returns whether it reads all rows of the files. Otherwise it has the order of its selection.
    pub fn is_sequential(&self) -> bool {
        matches!(&self.access, Access::Merge(merge) if merge.files.is_sequential)
    }

    /// Visits the next rows, and returns whether the selection is exhausted. Blocks.
    pub fn visit_rows(
        &mut self,
        partition: &Partition,
        selection: &Selection,
        horizon: Sequence,
        entry_budget: usize,
        visit: Visit<'_>,
    ) -> Result<bool, ReadError> {
        // A failed read has left the cursors anywhere.
        partition.check_failure()?;
        let step = Step { partition, base: &self.base, selection, horizon, entry_budget };
        let result = run_blocking(|| match &mut self.access {
            Access::Lookups { key_position, finder } => step.look_up_keys(key_position, finder, visit),
            Access::Merge(merge) => merge.visit_rows(&step, visit),
        });
        result.map_err(|error| partition.record_failure(&error))
    }
}

impl Step<'_> {
    fn look_up_keys(&self, key_position: &mut usize, finder: &mut RowFinder, visit: Visit<'_>) -> io::Result<bool> {
        let Selection::Keys { keys, .. } = self.selection else { unreachable!("a lookup has keys") };
        let mut visited_bytes = 0;
        for key in keys[*key_position..].iter().take(self.entry_budget.min(STEP_KEY_COUNT)) {
            let mut visit_row = |row: &RowRef| {
                visited_bytes += row.as_bytes().len();
                visit(row, 1);
            };
            let state = self.partition.state.read();
            let table = &state.table;
            if let Some((_, current)) = table.rows.find_by_key(table.rows.key.hash_bytes(key), key) {
                table.find_visible_version(current, self.horizon).inspect(|version| visit_row(version.row));
            } else if !table.is_deleted_since(self.base, key) {
                drop(state);
                finder.find_row(key)?.inspect(|(_, row)| visit_row(row));
            }
            *key_position += 1;
            if visited_bytes >= STEP_BYTES {
                break;
            }
        }
        Ok(*key_position == keys.len())
    }

    fn visit_changed_rows(&self, cursor: &mut Option<Cursor>, visit: Visit<'_>) {
        cursor.take_if(|cursor| {
            let mut step = ReadStep {
                table: &self.partition.state.read().table,
                horizon: self.horizon,
                first_change: self.base.horizon,
                has_deletions: false,
                entry_budget: self.entry_budget,
                byte_budget: STEP_BYTES,
                visit,
            };
            cursor.advance(self.selection, &mut step)
        });
    }

    fn visit_unchanged_rows(&self, files: &mut FileScan, visit: Visit<'_>) -> io::Result<()> {
        files.skip_outdated_prefix(self.horizon);
        let mut has_visible_row = false;
        let rows = files.read_rows(self.selection, self.entry_budget)?;
        let table = &self.partition.state.read().table;
        let mut packer = KeyPacker::new();
        let mut is_changed =
            |row| table.is_changed_since(self.base, packer.pack_columns(row, &table.rows.key.columns), self.horizon);
        for (row, _) in rows.iter() {
            if self.horizon == self.base.horizon || !is_changed(row) {
                has_visible_row = true;
                visit(row, 1);
            }
        }
        files.record_visibility(self.horizon, has_visible_row);
        Ok(())
    }
}

impl Merge {
    fn visit_rows(&mut self, step: &Step<'_>, visit: Visit<'_>) -> io::Result<bool> {
        let Some([changed, unchanged]) = &mut self.queues else {
            match self.memory {
                Some(_) => step.visit_changed_rows(&mut self.memory, visit),
                None => step.visit_unchanged_rows(&mut self.files, visit)?,
            }
            return Ok(self.memory.is_none() && self.files.is_exhausted());
        };
        let copy_row = |row: &RowRef| (extract_key(row, step.selection.get_columns()), row.to_row());
        let is_descending = step.selection.get_order() == ScanOrder::Descending;
        let compare_rows = |left: &(Key, Row), right: &(Key, Row)| {
            if is_descending { right.0.cmp(&left.0) } else { left.0.cmp(&right.0) }
        };
        let needs_sort = self.memory.as_ref().is_some_and(Cursor::is_sequential);
        if needs_sort || changed.is_empty() {
            step.visit_changed_rows(&mut self.memory, &mut |row, _| changed.push_back(copy_row(row)));
        }
        if needs_sort && self.memory.is_some() {
            return Ok(false);
        } else if needs_sort {
            changed.make_contiguous().sort_unstable_by(compare_rows);
        }
        if unchanged.is_empty() {
            step.visit_unchanged_rows(&mut self.files, &mut |row, _| unchanged.push_back(copy_row(row)))?;
        }
        for _ in 0..step.entry_budget {
            let next = match (changed.front(), unchanged.front()) {
                (Some(left), Some(right)) if compare_rows(left, right).is_le() => changed.pop_front(),
                (Some(_), None) if self.files.is_exhausted() => changed.pop_front(),
                (left, Some(_)) if left.is_some() || self.memory.is_none() => unchanged.pop_front(),
                _ => break,
            };
            next.inspect(|(_, row)| visit(row, 1));
        }
        Ok(self.memory.is_none() && self.files.is_exhausted() && changed.is_empty() && unchanged.is_empty())
    }
}
