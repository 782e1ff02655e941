//! The uncommitted writes of a transaction.
//!
//! The buffer is a log in the format that a commit sends. An index by key is built only when the
//! transaction reads a table that it wrote, so a feed's blind writes never pay for one.

use std::collections::{BTreeSet, HashMap};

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

use super::own_index::OwnIndex;

/// The largest size of the encoded writes of one transaction.
pub const MAX_TRANSACTION_BYTES: usize = 200 << 20;

/// Fails if writes of `byte_size` bytes exceed the limit of a transaction.
#[inline]
pub(super) fn check_write_size(byte_size: usize) -> SqlResult<()> {
    if byte_size <= MAX_TRANSACTION_BYTES {
        return Ok(());
    }
    let message = format!("the writes of the transaction exceed the limit of {MAX_TRANSACTION_BYTES} bytes");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint("Split it into several transactions."))
}

/// The latest own version of each written key. `None` is a deleted row.
type TableIndex = HashMap<Key, Option<Row>>;

#[derive(Default)]
struct KeyIndex {
    /// The number of log entries that `rows` reflects.
    length: usize,
    rows: TableIndex,
    /// An index for each list of columns by which the transaction has read the table.
    secondary_indexes: HashMap<Vec<usize>, OwnIndex>,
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
        check_write_size(byte_size)?;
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
        MappedMutexGuard::map(self.extend_index(table, None), |index| &mut index.rows)
    }

    fn extend_index(
        &self,
        table: CollectionId,
        stored_rows: Option<&HashMap<Key, Row>>,
    ) -> MappedMutexGuard<'_, KeyIndex> {
        MutexGuard::map(self.index.lock(), |indexes| {
            let index = indexes.entry(table).or_default();
            let KeyIndex { length, rows, secondary_indexes } = index;
            for writes in self.log[*length..].iter().filter(|writes| writes.partition.collection == table) {
                index_writes(rows, writes, stored_rows, secondary_indexes);
            }
            *length = self.log.len();
            index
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
        let mut index = self.has_table(item.id).then(|| self.extend_index(item.id, None))?;
        let KeyIndex { rows, secondary_indexes, .. } = &mut *index;
        let selections = || peeks.iter().map(|peek| &peek.selection);
        let find_row = |key: &Key| rows.get(key)?.clone();
        // The peeks of one fetch select by the same columns.
        let columns = match selections().next() {
            None => return Some(Vec::new()),
            Some(Selection::All) => return Some(rows.values().flatten().cloned().collect()),
            Some(Selection::Keys { columns, .. }) if **columns == *item.get_key_columns() => {
                let keys = selections().flat_map(|selection| match selection {
                    Selection::Keys { keys, .. } => &keys[..],
                    _ => unreachable!("a fetch mixes lookups with other selections"),
                });
                return Some(keys.filter_map(find_row).collect());
            }
            Some(selection) => selection.get_columns(),
        };
        let secondary = secondary_indexes.entry(columns.to_vec()).or_insert_with(|| {
            let mut secondary = OwnIndex::default();
            for (key, row) in rows.iter() {
                row.iter().for_each(|row| secondary.insert_row(row, columns, key.clone()));
            }
            secondary
        });
        let mut keys = BTreeSet::new();
        selections().for_each(|selection| secondary.collect_primary_keys(selection, &mut keys));
        Some(keys.into_iter().filter_map(find_row).collect())
    }

    /// Returns the `stored` rows whose key was not written, and `own_rows`.
    pub(crate) fn overlay_rows(&self, item: &Item, stored: &RowBatch, mut own_rows: Vec<Row>) -> RowBatch {
        let index = self.lock_index(item.id);
        let (mut rows, mut packer) = (RowBatchBuilder::new(), KeyPacker::new());
        rows.extend(
            stored.iter().filter(|(row, _)| !index.contains_key(packer.pack_columns(row, item.get_key_columns()))),
        );
        // The transaction may have added columns since it wrote a row.
        if let Some(table) = item.as_table().filter(|table| table.padding.count_columns() > 0) {
            own_rows.iter_mut().for_each(|row| *row = Row::pack(table.unpack_padded_row(row)));
        }
        rows.extend(own_rows.iter().map(|row| (&**row, 1)));
        rows.finish()
    }
}

fn index_writes(
    index: &mut TableIndex,
    writes: &PartitionWrites,
    stored_rows: Option<&HashMap<Key, Row>>,
    secondary_indexes: &mut HashMap<Vec<usize>, OwnIndex>,
) {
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
        secondary_indexes
            .iter_mut()
            .for_each(|(columns, secondary)| secondary.insert_row(&new_row, columns, key.clone()));
        index.insert(key, Some(new_row));
    }
}
