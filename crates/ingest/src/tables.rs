//! The table partitions of one log replica.
//!
//! # Invariant
//!
//! All partitions have the same upper, and a partition that is absent was either dropped or has been
//! empty at all times. Writes carry their key columns, so applying them needs no catalog.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_repr::{Key, KeyPacker, PartitionId, Row, RowBatchBuilder, RowRef, Timestamp, UpdateBatch};
use tidemark_rpc::write::{DELETE, PartitionWrites};
use tidemark_store::{Change, Partition, Selection};

use crate::protocol::TableReader;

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
}

impl Table {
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
            Table { store: Arc::new(store), key_columns: key_columns.to_vec(), last_write: 0 }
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
        self.tables.get(&partition).map_or(0, |table| table.last_write)
    }

    fn get_current_row(&self, partition: PartitionId, key: &Key) -> Option<Row> {
        let table = self.tables.get(&partition)?;
        let selection = Selection::for_key(&table.key_columns, key.clone());
        // Compaction always keeps `upper - 1` readable.
        table.read_rows(self.upper.checked_sub(1)?, &selection)?.pop()
    }

    fn are_keys_unchanged(&self, partition: PartitionId, keys: &[Key], timestamp: Timestamp) -> bool {
        let Some(table) = self.tables.get(&partition).filter(|_| !keys.is_empty()) else {
            return true;
        };
        let mut keys = keys.to_vec();
        keys.sort_unstable();
        keys.dedup();
        let selection = Selection::Keys { columns: table.key_columns.as_slice().into(), keys: keys.into() };
        let old_rows = table.read_rows(timestamp, &selection);
        old_rows.is_some() && old_rows == table.read_rows(self.upper - 1, &selection)
    }

    fn get_changes(&self, partition: PartitionId, timestamp: Timestamp) -> Option<Vec<Arc<UpdateBatch>>> {
        let Some(table) = self.tables.get(&partition) else {
            return Some(Vec::new());
        };
        match table.store.get_changes(timestamp, usize::MAX) {
            Ok(changes) => Some(changes.batches),
            Err(_) if table.store.get_stats().row_count > MAX_COMPARED_ROW_COUNT => None,
            Err(_) => Some(vec![Arc::new(table.compare_snapshots(timestamp, self.upper - 1)?)]),
        }
    }
}
