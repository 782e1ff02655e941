//! The table partitions of one log replica.
//!
//! # Invariant
//!
//! All partitions have the same upper, and a partition that is absent was either dropped or has been
//! empty at all times. Writes carry their key columns, so applying them needs no catalog.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use tidemark_repr::{Key, KeyPacker, PartitionId, Row, RowBatchBuilder, RowRef, Timestamp, UpdateBatch};
use tidemark_rpc::write::{DELETE, PartitionWrites, UPSERT, merge_upsert};
use tidemark_store::{Change, Partition, Selection};

use crate::protocol::{TableReader, extract_keys};

/// When the changelog no longer reaches a transaction's read timestamp, a partition with at most
/// this many rows is compared with its held snapshot. A larger one reports a conflict.
const MAX_COMPARED_ROW_COUNT: usize = 50_000;

/// One table partition.
#[derive(Clone)]
pub struct Table {
    /// The rows and their history.
    pub store: Arc<Partition>,
    /// The columns of the primary key.
    pub key_columns: Vec<usize>,
    /// The timestamp of the last cut that wrote to the partition.
    pub last_write: Timestamp,
    /// No current row has more columns.
    pub max_column_count: usize,
}

impl Table {
    /// Returns `writes` as one batch of whole rows. An upsert keeps its `kept_columns` from the row that it replaces, and
    /// the trailing columns that it lacks because it was planned before an `ADD COLUMN`.
    fn merge_partial_rows(&self, writes: &[PartitionWrites]) -> PartitionWrites {
        let keys: Vec<Key> = writes.iter().flat_map(extract_keys).collect();
        let mut current_rows = self.read_current_rows(&keys);
        let mut changes = RowBatchBuilder::new();
        let entries = writes.iter().flat_map(|writes| writes.changes.iter().map(|entry| (entry, &writes.kept_columns)));
        for (((row, diff), kept_columns), key) in entries.zip(keys) {
            let current_row = current_rows.entry(key).or_default();
            if diff == DELETE {
                *current_row = Row::EMPTY;
                changes.push(row, DELETE);
            } else {
                *current_row = merge_upsert(row, current_row, kept_columns);
                changes.push(current_row, UPSERT);
            }
        }
        PartitionWrites { changes: changes.finish(), kept_columns: Vec::new(), ..writes[0].clone() }
    }

    fn select_keys(&self, keys: &[Key]) -> Selection {
        let mut keys = keys.to_vec();
        keys.sort_unstable();
        keys.dedup();
        Selection::Keys { columns: self.key_columns.as_slice().into(), keys: keys.into() }
    }

    fn read_current_rows(&self, keys: &[Key]) -> HashMap<Key, Row> {
        let mut rows = HashMap::with_capacity(keys.len());
        let selection = self.select_keys(keys);
        let collect_row = |row: &RowRef, _| drop(rows.insert(Key::from_columns(row, &self.key_columns), row.to_row()));
        // The upper is 0 only before a new table's first cut.
        if let Some(timestamp) = self.store.get_upper().checked_sub(1) {
            self.store.read(timestamp, &selection, collect_row).expect("compaction keeps `upper - 1` readable");
        }
        rows
    }

    fn read_current_row(&self, key: &Key) -> Option<Row> {
        let selection = Selection::for_key(&self.key_columns, key.clone());
        // Compaction always keeps `upper - 1` readable.
        self.read_rows(self.store.get_upper().checked_sub(1)?, &selection)?.pop()
    }

    /// Returns the rows of `selection` at `timestamp`, sorted, or `None` if that time is unreadable.
    fn read_rows(&self, timestamp: Timestamp, selection: &Selection) -> Option<Vec<Row>> {
        let mut rows = Vec::new();
        let result = self.store.read(timestamp, selection, |row, _| rows.push(row.to_row()));
        rows.sort_unstable();
        result.ok().map(|_| rows)
    }

    /// Returns the difference between the rows at the times `from` and `to`.
    fn compare_snapshots(&self, from: Timestamp, to: Timestamp) -> Option<UpdateBatch> {
        let mut rows = RowBatchBuilder::new();
        for (timestamp, sign) in [(from, -1), (to, 1)] {
            let visit = |row: &RowRef, count| rows.push(row, sign * count);
            self.store.read(timestamp, &Selection::All, visit).ok()?;
        }
        Some(UpdateBatch::new(to, rows.finish_consolidated()))
    }
}

/// The table partitions of one log replica.
#[derive(Clone, Default)]
pub struct Tables {
    tables: BTreeMap<PartitionId, Table>,
    upper: Timestamp,
}

impl Tables {
    /// Returns the first incomplete time of every partition.
    #[cfg(test)]
    pub fn get_upper(&self) -> Timestamp {
        self.upper
    }

    /// Iterates over the partitions.
    pub fn iter(&self) -> impl Iterator<Item = (PartitionId, &Table)> {
        self.tables.iter().map(|(&partition, table)| (partition, table))
    }

    /// Adds a partition that was loaded from a checkpoint.
    pub fn insert_table(&mut self, partition: PartitionId, table: Table) {
        self.tables.insert(partition, table);
    }

    /// Returns `partition`, which is created empty if it is absent.
    pub fn ensure_table(&mut self, partition: PartitionId, key_columns: &[usize]) -> &mut Table {
        self.tables.entry(partition).or_insert_with(|| {
            let store = Partition::new(key_columns.to_vec(), 0);
            store.advance_upper(self.upper);
            Table { store: Arc::new(store), key_columns: key_columns.to_vec(), last_write: 0, max_column_count: 0 }
        })
    }

    /// Removes the partitions for which `is_kept` returns false.
    pub fn retain_tables(&mut self, is_kept: impl Fn(PartitionId) -> bool) {
        self.tables.retain(|&partition, _| is_kept(partition));
    }

    /// Applies all `writes` that the cut at `timestamp` has for `partition`, in order.
    pub fn apply_writes(&mut self, partition: PartitionId, timestamp: Timestamp, writes: &[PartitionWrites]) {
        let Some(first) = writes.first() else {
            return;
        };
        let table = self.ensure_table(partition, &first.key_columns);
        let mut min_column_count = usize::MAX;
        for (row, _) in writes.iter().flat_map(|writes| &writes.changes).filter(|(_, diff)| *diff != DELETE) {
            let column_count = row.count_columns();
            min_column_count = min_column_count.min(column_count);
            table.max_column_count = table.max_column_count.max(column_count);
        }
        let is_partial =
            min_column_count < table.max_column_count || writes.iter().any(|writes| !writes.kept_columns.is_empty());
        let merged_writes = is_partial.then(|| [table.merge_partial_rows(writes)]);
        let writes = merged_writes.as_ref().map_or(writes, |merged| merged);
        let entries = || writes.iter().flat_map(|writes| &writes.changes);
        let mut packer = KeyPacker::new();
        let deletes = entries().filter(|(_, diff)| *diff == DELETE);
        let deleted_keys: Vec<Key> = deletes.map(|(row, _)| packer.pack(row).into()).collect();
        let mut deleted_keys = deleted_keys.iter();
        let changes = entries().filter_map(|(row, diff)| match diff {
            DELETE => deleted_keys.next().map(Change::Delete),
            _ => Some(Change::Upsert(row)),
        });
        table.store.apply_upserts(timestamp, changes);
        table.last_write = timestamp;
    }

    /// Declares the times below `upper` complete in every partition.
    pub fn advance_upper(&mut self, upper: Timestamp) {
        self.upper = upper;
        for table in self.tables.values() {
            table.store.advance_upper(upper);
        }
    }
}

impl TableReader for Tables {
    fn get_last_write(&self, partition: PartitionId) -> Timestamp {
        self.tables.get(&partition).map_or(Timestamp::MAX, |table| table.last_write)
    }

    fn get_current_row(&self, partition: PartitionId, key: &Key) -> Option<Row> {
        self.tables.get(&partition)?.read_current_row(key)
    }

    fn are_keys_unchanged(&self, partition: PartitionId, keys: &[Key], timestamp: Timestamp) -> bool {
        let Some(table) = self.tables.get(&partition).filter(|_| !keys.is_empty()) else {
            return keys.is_empty();
        };
        let selection = table.select_keys(keys);
        let old_rows = table.read_rows(timestamp, &selection);
        old_rows.is_some() && old_rows == table.read_rows(self.upper - 1, &selection)
    }

    fn get_changes(&self, partition: PartitionId, timestamp: Timestamp) -> Option<Vec<UpdateBatch>> {
        let table = self.tables.get(&partition)?;
        match table.store.get_changes(timestamp, usize::MAX) {
            Ok(changes) => Some(changes.batches),
            Err(_) if table.store.get_stats().row_count > MAX_COMPARED_ROW_COUNT => None,
            Err(_) => Some(vec![table.compare_snapshots(timestamp, self.upper - 1)?]),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{CollectionId, Datum};

    use super::*;

    const PARTITION: PartitionId = PartitionId { collection: CollectionId(1), index: 0 };

    fn pack_row(values: &[i64]) -> Row {
        values.iter().map(|&value| Datum::Int(value)).collect()
    }

    /// A row of one column is a delete.
    fn apply_rows(tables: &mut Tables, timestamp: Timestamp, rows: &[&[i64]]) {
        let changes = rows.iter().map(|row| (pack_row(row), if row.len() == 1 { DELETE } else { UPSERT })).collect();
        tables.apply_writes(
            PARTITION,
            timestamp,
            &[PartitionWrites { partition: PARTITION, key_columns: vec![0], changes, kept_columns: Vec::new() }],
        );
        tables.advance_upper(timestamp + 2);
    }

    #[test]
    fn an_upsert_from_before_an_added_column_keeps_that_column() {
        let mut tables = Tables::default();
        apply_rows(&mut tables, 10, &[&[1, 10, 100], &[2, 20, 200]]);
        apply_rows(&mut tables, 20, &[&[1, 11], &[2], &[2, 21], &[3, 30, 300], &[3, 31], &[4, 40]]);
        for expected in [&[1, 11, 100][..], &[2, 21], &[3, 31, 300], &[4, 40]] {
            let key = Key::pack([Datum::Int(expected[0])]);
            assert_eq!(tables.get_current_row(PARTITION, &key), Some(pack_row(expected)));
        }
    }

    #[test]
    fn the_changes_of_a_dropped_table_are_unknown() {
        let mut tables = Tables::default();
        apply_rows(&mut tables, 10, &[&[1, 10]]);
        tables.retain_tables(|_| false);
        assert!(tables.get_last_write(PARTITION) > 11 && tables.get_changes(PARTITION, 11).is_none());
        assert!(!tables.are_keys_unchanged(PARTITION, &[Key::pack([Datum::Int(1)])], 11));
    }
}
