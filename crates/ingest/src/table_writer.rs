//! Applies the writes of one cut to one table in slices of bounded memory, however large the replaced rows are.
//!
//! The first slices change the rows, and the last ones *seal* them: they add the net changes to the changelog. A row that the cut
//! updates many times therefore has one old version, unless a shortage of memory makes the writer seal earlier.

use std::collections::VecDeque;

use tidemark_protocol::write::{DELETE, PartitionWrites, UPSERT};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Key, KeyPacker, RowBatch, Timestamp};
use tidemark_store::{AppliedSlice, Change};

use crate::relative_changes::{ResolvedRows, resolve_changes};
use crate::tables::Table;

/// The memory of the old and the new rows of a slice, apart from its last change.
pub const SLICE_BYTES: usize = 1 << 20;
/// The changes of a slice, a few quotas of work.
pub const SLICE_CHANGE_COUNT: usize = 8192;
/// Applying a change costs about this many operators, because it misses the cache.
const CHANGE_COST_FACTOR: usize = 4;

/// The writes of one cut that one table has yet to apply. It frees them as the table grows.
pub struct TableWriter {
    timestamp: Timestamp,
    writes: VecDeque<PartitionWrites>,
    /// The effect of changes that precede `writes`.
    resolved_rows: ResolvedRows,
    /// Where a `CLEAR` that precedes `writes` continues.
    clear_cursor: Option<u32>,
    /// The changes that the next slice prepares. It follows the size of the rows.
    slice_change_count: usize,
    has_unsealed_changes: bool,
}

impl TableWriter {
    /// `writes` are in serial order.
    pub fn new(timestamp: Timestamp, writes: Vec<PartitionWrites>) -> Self {
        let (writes, resolved_rows) = (writes.into(), ResolvedRows::new());
        Self {
            timestamp,
            writes,
            resolved_rows,
            clear_cursor: None,
            slice_change_count: SLICE_CHANGE_COUNT,
            has_unsealed_changes: false,
        }
    }

    pub fn get_timestamp(&self) -> Timestamp {
        self.timestamp
    }

    pub fn is_complete(&self) -> bool {
        self.has_changed_all_rows() && !self.has_unsealed_changes
    }

    pub fn has_unsealed_changes(&self) -> bool {
        self.has_unsealed_changes
    }

    fn has_changed_all_rows(&self) -> bool {
        self.writes.is_empty() && self.resolved_rows.is_empty() && self.clear_cursor.is_none()
    }

    /// Estimates how many rows the remaining writes can add, from the first change of each.
    pub fn estimate_insertion_count(&self) -> usize {
        let has_rows = |changes: &&RowBatch| changes.iter().next().is_some_and(|(_, kind)| kind != DELETE);
        self.writes.iter().map(|writes| &writes.changes).filter(has_rows).map(RowBatch::len).sum()
    }

    /// Applies the next slice to `table`, and returns about the memory that it has taken.
    /// If it `needs_memory`, it seals the earlier slices first, after which their old versions can be freed.
    pub fn apply_slice(&mut self, table: &mut Table, needs_memory: bool) -> usize {
        if self.has_unsealed_changes && (needs_memory || self.has_changed_all_rows()) {
            self.has_unsealed_changes = table.store.seal_slice(self.timestamp, SLICE_BYTES);
            if self.has_unsealed_changes {
                charge_rows(SLICE_CHANGE_COUNT);
            }
            return usize::from(self.has_unsealed_changes) * SLICE_BYTES;
        }
        (table.last_write, self.has_unsealed_changes) = (self.timestamp, true);
        if self.resolved_rows.is_empty() && self.clear_cursor.is_none() {
            let Some(first) = self.writes.front_mut() else { return 0 };
            if first.may_change_any_row() {
                self.writes.pop_front();
                self.clear_cursor = Some(0);
            } else if let Some(byte_count) = self.apply_absolute_changes(table) {
                return byte_count;
            } else {
                let change_count;
                (self.resolved_rows, change_count) = resolve_changes(
                    &|key| table.store.get_latest_row(key),
                    &self.writes[0],
                    SLICE_CHANGE_COUNT,
                    SLICE_BYTES,
                );
                self.remove_changes(change_count);
            }
        }
        match self.clear_cursor {
            Some(cursor) => self.clear_rows(table, cursor),
            None => self.apply_resolved_rows(table),
        }
    }

    fn clear_rows(&mut self, table: &Table, cursor: u32) -> usize {
        let keys;
        (keys, self.clear_cursor) = table.store.list_latest_keys(cursor, SLICE_CHANGE_COUNT, SLICE_BYTES);
        charge_rows(CHANGE_COST_FACTOR * keys.len());
        table.store.apply_slice(self.timestamp, keys.iter().map(Change::Delete), usize::MAX).byte_count
    }

    fn apply_resolved_rows(&mut self, table: &mut Table) -> usize {
        let changes = self.resolved_rows.iter().map(|(key, row)| match row {
            Some(row) => {
                table.max_column_count = table.max_column_count.max(row.count_columns());
                Change::Upsert(row)
            }
            None => Change::Delete(key),
        });
        let AppliedSlice { change_count, byte_count } = table.store.apply_slice(self.timestamp, changes, SLICE_BYTES);
        charge_rows(CHANGE_COST_FACTOR * change_count);
        (0..change_count).for_each(|_| drop(self.resolved_rows.pop_first()));
        byte_count
    }

    /// Applies a slice of the upserts and deletes at the front of `writes`. Returns `None` if the first change is neither.
    fn apply_absolute_changes(&mut self, table: &mut Table) -> Option<usize> {
        let entries = || {
            let writes = self.writes.iter().take_while(|writes| !writes.may_change_any_row());
            let entries =
                writes.flat_map(|writes| writes.changes.iter().map(|(row, kind)| (row, kind, &writes.kept_columns)));
            entries.take_while(|(_, kind, _)| matches!(*kind, UPSERT | DELETE)).take(self.slice_change_count)
        };
        entries().next()?;
        let (mut min_column_count, mut packer, mut deleted_keys) = (usize::MAX, KeyPacker::new(), Vec::<Key>::new());
        for (row, kind, _) in entries() {
            if kind == DELETE {
                deleted_keys.push(packer.pack(row).into());
            } else {
                let column_count = row.count_columns();
                min_column_count = min_column_count.min(column_count);
                table.max_column_count = table.max_column_count.max(column_count);
            }
        }
        // An upsert that was planned before an `ADD COLUMN` must not reset what others have since written to that column.
        let has_short_rows = min_column_count < table.max_column_count;
        let mut deleted_keys = deleted_keys.iter();
        let changes = entries().filter_map(|(row, kind, kept_columns)| match kind {
            DELETE => deleted_keys.next().map(Change::Delete),
            _ if has_short_rows || !kept_columns.is_empty() => Some(Change::Merge(row, kept_columns)),
            _ => Some(Change::Upsert(row)),
        });
        let AppliedSlice { change_count, byte_count } = table.store.apply_slice(self.timestamp, changes, SLICE_BYTES);
        charge_rows(CHANGE_COST_FACTOR * change_count);
        let grown_count = 2 * if byte_count < SLICE_BYTES { self.slice_change_count } else { change_count };
        self.slice_change_count = grown_count.min(SLICE_CHANGE_COUNT);
        self.remove_changes(change_count);
        Some(byte_count)
    }

    fn remove_changes(&mut self, mut change_count: usize) {
        while change_count > 0 {
            let changes = &mut self.writes[0].changes;
            if change_count < changes.len() {
                return changes.skip_entries(change_count);
            }
            change_count -= changes.len();
            self.writes.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::write::{CLEAR, MOVE};
    use tidemark_repr::{CollectionId, Datum, Diff, PartitionId, Row};

    use super::*;
    use crate::tables::Tables;

    const PARTITION: PartitionId = PartitionId::new(CollectionId(1), 0);
    const DOCUMENT_BYTES: usize = 256 << 10;

    /// Returns the growth of the changelog by each slice.
    fn apply_changes(table: &mut Table, changes: Vec<(Row, Diff)>, kept_columns: Vec<usize>) -> Vec<usize> {
        let changes = changes.into_iter().collect();
        let writes = PartitionWrites { partition: PARTITION, key_columns: vec![0], changes, kept_columns };
        let (mut writer, mut sizes) = (TableWriter::new(table.last_write + 2, vec![writes]), Vec::new());
        while !writer.is_complete() {
            let previous_bytes = table.store.get_stats().changelog_bytes;
            writer.apply_slice(table, false);
            sizes.push(table.store.get_stats().changelog_bytes - previous_bytes);
        }
        sizes
    }

    fn create_documents(row_count: i64) -> Table {
        let (mut table, document) =
            (Tables::default().ensure_table(PARTITION, &[0]).clone(), "d".repeat(DOCUMENT_BYTES));
        let pack_row = |id| (Row::pack([Datum::Int(id), Datum::Int(0), Datum::Text(&document)]), UPSERT);
        apply_changes(&mut table, (0..row_count).map(pack_row).collect(), Vec::new());
        table
    }

    #[test]
    fn small_changes_of_large_rows_are_applied_in_small_slices() {
        let pack_row = |values: &[i64]| values.iter().map(|&value| Datum::Int(value)).collect::<Row>();
        let list_changes = |build: &dyn Fn(i64) -> (Row, Diff)| Vec::from_iter((0..40).map(build));
        for (changes, expected_count) in [
            (vec![(Row::EMPTY, CLEAR)], 0),
            (list_changes(&|id| (pack_row(&[id]), DELETE)), 0),
            (list_changes(&|id| (pack_row(&[id, 1, 0]), UPSERT)), 40),
            (list_changes(&|id| (pack_row(&[id, 100 + id, 1, 0]), MOVE)), 40),
        ] {
            let mut table = create_documents(40);
            let sizes = apply_changes(&mut table, changes, vec![2]);
            assert!(sizes.iter().all(|byte_count| *byte_count < SLICE_BYTES + 3 * DOCUMENT_BYTES), "{sizes:?}");
            assert!(sizes.iter().sum::<usize>() > (40 + expected_count) * DOCUMENT_BYTES, "{sizes:?}");
            assert_eq!(table.store.get_stats().row_count, expected_count);
        }
    }

    #[test]
    fn repeated_updates_of_more_rows_than_a_slice_leave_one_change_each() {
        let build_update =
            |index: i64| (Row::pack([Datum::Int(index % 40), Datum::Int(1 + index), Datum::Null]), UPSERT);
        let sizes = apply_changes(&mut create_documents(40), (0..10_000).map(build_update).collect(), vec![2]);
        // Each row has an old and a new version. The allocator rounds the batches up.
        assert!((2 * 40..3 * 40).contains(&(sizes.iter().sum::<usize>() / DOCUMENT_BYTES)), "{sizes:?}");
    }

    #[test]
    fn the_intermediate_versions_of_a_row_take_no_memory_beside_a_key_update() {
        let build_update = |count| (Row::pack([Datum::Int(0), Datum::Int(count), Datum::Null]), UPSERT);
        let build_move = |id| (Row::pack([Datum::Int(id), Datum::Int(id + 1), Datum::Int(0), Datum::Null]), MOVE);
        let changes = (1..=100).map(build_update).chain((1..100).map(build_move)).chain((101..=200).map(build_update));
        let mut table = create_documents(2);
        let sizes = apply_changes(&mut table, changes.collect(), vec![2]);
        assert!(sizes.iter().sum::<usize>() < 7 * DOCUMENT_BYTES, "{sizes:?}");
        for (id, count) in [(0, 200), (100, 0)] {
            let expected = Row::pack([Datum::Int(id), Datum::Int(count), Datum::Text(&"d".repeat(DOCUMENT_BYTES))]);
            assert!(table.store.get_latest_row(&Key::pack([Datum::Int(id)])) == Some(expected), "row {id}");
        }
        assert_eq!(table.store.get_stats().row_count, 2);
    }
}
