//! The uncommitted writes of a transaction.
//!
//! The buffer is a log in the format that a commit sends. An index by key is built only when the
//! transaction reads a table that it wrote, so a feed's blind writes never pay for one.

use std::collections::HashMap;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidemark_catalog::Item;
use tidemark_client::concatenate_batches;
use tidemark_protocol::peek::Peek;
use tidemark_protocol::write::{DELETE, PartitionWrites};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{
    CollectionId, Key, KeyPacker, Row, RowBatch, RowBatchBuilder, RowPacker, SqlError, SqlResult, SqlState,
};
use tidemark_store::Selection;

/// The largest size of the encoded writes of one transaction.
pub const MAX_TRANSACTION_BYTES: usize = 200 << 20;

/// The latest own version of each written key. `None` is a deleted row.
type TableIndex = HashMap<Key, Option<Row>>;

#[derive(Default)]
struct KeyIndex {
    /// The number of log entries that `rows` reflects.
    length: usize,
    rows: TableIndex,
}

#[derive(Default)]
pub(crate) struct WriteBuffer {
    /// One entry per statement and partition, in statement order.
    log: Vec<PartitionWrites>,
    byte_size: usize,
    memory: MemoryReservation,
    pub(super) written_tables: Vec<CollectionId>,
    index: Mutex<HashMap<CollectionId, KeyIndex>>,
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
    pub(super) fn into_partition_writes(mut self) -> Vec<PartitionWrites> {
        self.log.sort_by_key(|writes| writes.partition);
        let runs = self
            .log
            .chunk_by(|left, right| (left.partition, &left.kept_columns) == (right.partition, &right.kept_columns));
        let merge = |run: &[PartitionWrites]| PartitionWrites {
            changes: concatenate_batches(run.iter().map(|writes| writes.changes.clone())),
            ..run[0].clone()
        };
        runs.map(merge).collect()
    }

    /// Returns the changes to `table` that keep columns whose values the index does not have yet.
    pub(super) fn list_unresolved_changes(&self, table: CollectionId) -> Vec<RowBatch> {
        if !self.has_table(table) {
            return Vec::new();
        }
        let indexed_length = self.index.lock().get(&table).map_or(0, |index| index.length);
        let entries = self.log[indexed_length..].iter();
        let unresolved =
            entries.filter(|writes| writes.partition.collection == table && !writes.kept_columns.is_empty());
        unresolved.map(|writes| writes.changes.clone()).collect()
    }

    /// Indexes the unresolved changes to `item`. `stored` has the committed rows of their upserted keys.
    pub(super) fn resolve_changes(&self, item: &Item, stored: &[RowBatch]) {
        let rows =
            stored.iter().flatten().map(|(row, _)| (Key::from_columns(row, item.get_key_columns()), row.to_row()));
        drop(self.extend_index(item.id, Some(&rows.collect())));
    }

    fn lock_index(&self, table: CollectionId) -> MappedMutexGuard<'_, TableIndex> {
        self.extend_index(table, None)
    }

    fn extend_index(
        &self,
        table: CollectionId,
        stored_rows: Option<&HashMap<Key, Row>>,
    ) -> MappedMutexGuard<'_, TableIndex> {
        MutexGuard::map(self.index.lock(), |indexes| {
            let KeyIndex { length, rows } = indexes.entry(table).or_default();
            for writes in self.log[*length..].iter().filter(|writes| writes.partition.collection == table) {
                index_writes(rows, writes, stored_rows);
            }
            *length = self.log.len();
            rows
        })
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

fn index_writes(index: &mut TableIndex, writes: &PartitionWrites, stored_rows: Option<&HashMap<Key, Row>>) {
    let mut packer = RowPacker::new();
    for (row, diff) in &writes.changes {
        if diff == DELETE {
            index.insert(Key::pack(row), None);
            continue;
        }
        let key = Key::from_columns(row, &writes.key_columns);
        let old_row = match index.get(&key) {
            _ if writes.kept_columns.is_empty() => None,
            Some(own_row) => own_row.as_ref(),
            None => stored_rows.expect("`resolve_kept_columns` precedes each use of own rows").get(&key),
        };
        let new_row = old_row
            .map_or_else(|| row.to_row(), |old_row| packer.merge_upsert(row, old_row, &writes.kept_columns).to_row());
        index.insert(key, Some(new_row));
    }
}
