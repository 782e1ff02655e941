//! The uncommitted writes of a transaction.
//!
//! The buffer is a log in the format that a commit sends. An index by key is built only when the
//! transaction reads a table that it wrote, so a feed's blind writes never pay for one.

use std::collections::{BTreeMap, HashMap};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidemark_dataplane::Peek;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{
    CollectionId, Key, KeyPacker, PartitionId, Row, RowBatch, RowBatchBuilder, SqlError, SqlResult, SqlState,
};
use tidemark_rpc::write::{DELETE, PartitionWrites};
use tidemark_sql::Item;
use tidemark_store::Selection;

use crate::executor::concatenate_batches;

/// The largest size of the encoded writes of one transaction.
pub const MAX_TRANSACTION_BYTES: usize = 200 << 20;

/// The latest own version of each written key. `None` is a deleted row.
type TableIndex = HashMap<Key, Option<Row>>;

#[derive(Default)]
struct KeyIndex {
    /// The number of log entries that `tables` reflects.
    length: usize,
    tables: HashMap<CollectionId, TableIndex>,
}

#[derive(Default)]
pub(crate) struct WriteBuffer {
    /// One entry per statement and partition, in statement order.
    log: Vec<PartitionWrites>,
    byte_size: usize,
    memory: MemoryReservation,
    written_tables: Vec<CollectionId>,
    index: Mutex<KeyIndex>,
}

impl WriteBuffer {
    pub(super) fn is_empty(&self) -> bool {
        self.log.is_empty()
    }

    pub(super) fn get_length(&self) -> usize {
        self.log.len()
    }

    pub(crate) fn has_table(&self, table: CollectionId) -> bool {
        self.written_tables.contains(&table)
    }

    /// Appends the writes of one statement, or none of them if they exceed the size limit.
    pub(super) fn append_writes(&mut self, writes: Vec<PartitionWrites>) -> SqlResult<()> {
        let byte_size = self.byte_size + writes.iter().map(|writes| writes.changes.get_byte_size()).sum::<usize>();
        if byte_size > MAX_TRANSACTION_BYTES {
            let message = format!("the writes of the transaction exceed the limit of {MAX_TRANSACTION_BYTES} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Split it into several transactions."));
        }
        self.memory.grow_to(byte_size)?;
        writes.into_iter().for_each(|writes| self.push_entry(writes));
        Ok(())
    }

    fn push_entry(&mut self, writes: PartitionWrites) {
        if !self.has_table(writes.partition.collection) {
            self.written_tables.push(writes.partition.collection);
        }
        self.byte_size += writes.changes.get_byte_size();
        self.log.push(writes);
    }

    /// Discards all but the first `length` log entries.
    pub(super) fn truncate(&mut self, length: usize) {
        if length < self.log.len() {
            let Self { log, memory, .. } = std::mem::take(self);
            log.into_iter().take(length).for_each(|writes| self.push_entry(writes));
            memory.resize(self.byte_size).ok();
            self.memory = memory;
        }
    }

    /// Returns the writes of each partition, in statement order.
    pub(super) fn into_partition_writes(self) -> Vec<PartitionWrites> {
        let mut partitions = BTreeMap::<PartitionId, (Vec<usize>, Vec<RowBatch>)>::new();
        for PartitionWrites { partition, key_columns, changes } in self.log {
            partitions.entry(partition).or_insert((key_columns, Vec::new())).1.push(changes);
        }
        let merge = |(partition, (key_columns, batches)): (PartitionId, (Vec<usize>, Vec<RowBatch>))| PartitionWrites {
            partition,
            key_columns,
            changes: concatenate_batches(batches.into_iter()),
        };
        partitions.into_iter().map(merge).collect()
    }

    fn lock_index(&self, table: CollectionId) -> MappedMutexGuard<'_, TableIndex> {
        let mut index = self.index.lock();
        for writes in &self.log[index.length..] {
            let rows = index.tables.entry(writes.partition.collection).or_default();
            for (row, diff) in &writes.changes {
                match diff {
                    DELETE => rows.insert(Key::pack(row), None),
                    _ => rows.insert(Key::from_columns(row, &writes.key_columns), Some(row.to_row())),
                };
            }
        }
        index.length = self.log.len();
        MutexGuard::map(index, |index| index.tables.entry(table).or_default())
    }

    /// Returns each written key of `table` with its row, if there are at most `max_key_count`. A deleted key has none.
    pub(crate) fn list_own_versions(
        &self,
        table: CollectionId,
        max_key_count: usize,
    ) -> Option<Vec<(Key, Option<Row>)>> {
        let index = self.lock_index(table);
        (index.len() <= max_key_count).then(|| index.iter().map(|(key, row)| (key.clone(), row.clone())).collect())
    }

    /// Returns a superset of the own rows that `peeks` select, or `None` if `item` was not written.
    pub(crate) fn list_own_rows(&self, item: &Item, peeks: &[Peek]) -> Option<Vec<Row>> {
        let index = self.has_table(item.id).then(|| self.lock_index(item.id))?;
        let mut rows = Vec::new();
        for peek in peeks {
            match &peek.selection {
                Selection::Keys { columns, keys } if **columns == *item.get_key_columns() => {
                    rows.extend(keys.iter().filter_map(|key| index.get(key)?.clone()));
                }
                _ => return Some(index.values().flatten().cloned().collect()),
            }
        }
        Some(rows)
    }

    /// Returns the `stored` rows whose key was not written, and `own_rows`.
    pub(crate) fn overlay_rows(&self, item: &Item, stored: &RowBatch, own_rows: Vec<Row>) -> RowBatch {
        let index = self.lock_index(item.id);
        let (mut rows, mut packer) = (RowBatchBuilder::new(), KeyPacker::new());
        rows.extend(
            stored.iter().filter(|(row, _)| !index.contains_key(packer.pack_columns(row, item.get_key_columns()))),
        );
        rows.extend(own_rows.iter().map(|row| (&**row, 1)));
        rows.finish()
    }
}
