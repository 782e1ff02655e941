//! The uncommitted writes of a transaction.
//!
//! The buffer is a log in the format that a commit sends. An index by key is built only when the
//! transaction reads a table that it wrote, so a feed's blind writes never pay for one. The log moves to a file whenever it exceeds
//! `--write-buffer-bytes`; an index stays in memory.

use std::collections::{BTreeSet, HashMap};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidemark_catalog::Item;
use tidemark_client::concatenate_batches;
use tidemark_protocol::peek::Peek;
use tidemark_protocol::write::{DELETE, PartitionWrites, SpillFile, SpilledWrites, get_write_buffer_bytes};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{CollectionId, Key, KeyPacker, Row, RowBatch, RowBatchBuilder, RowPacker, SqlResult};
use tidemark_store::Selection;

use super::own_index::OwnIndex;

/// The memory of an indexed row, in addition to its bytes.
const INDEX_ENTRY_BYTES: usize = 96;

/// The latest own version of each written key. `None` is a deleted row.
type TableIndex = HashMap<Key, Option<Row>>;

#[derive(Default)]
struct KeyIndex {
    /// The number of log entries that `rows` reflects.
    length: usize,
    rows: TableIndex,
    /// An index for each list of columns by which the transaction has read the table.
    secondary_indexes: HashMap<Vec<usize>, OwnIndex>,
    /// The estimated size of the rows whose log entries are spilled. The reservation of the log covers the others.
    spilled_bytes: usize,
    memory: MemoryReservation,
}

impl KeyIndex {
    fn reserve_rows(&mut self, writes: &SpilledWrites) -> SqlResult<()> {
        let byte_size = self.spilled_bytes + writes.get_byte_size() + INDEX_ENTRY_BYTES * writes.change_count;
        self.memory.grow_to(byte_size).map(|()| self.spilled_bytes = byte_size)
    }
}

#[derive(Default)]
pub(crate) struct WriteBuffer {
    /// The oldest entries of the log. It has one entry per statement and partition, in statement order.
    spilled: Vec<SpilledWrites>,
    file: SpillFile,
    /// The other entries.
    log: Vec<PartitionWrites>,
    /// The size of `log`.
    byte_size: usize,
    memory: MemoryReservation,
    pub(super) written_tables: Vec<CollectionId>,
    index: Mutex<HashMap<CollectionId, KeyIndex>>,
}

impl WriteBuffer {
    pub(super) fn is_empty(&self) -> bool {
        self.get_length() == 0
    }

    pub(super) fn get_length(&self) -> usize {
        self.spilled.len() + self.log.len()
    }

    pub(crate) fn has_table(&self, table: CollectionId) -> bool {
        self.written_tables.contains(&table)
    }

    /// Appends `writes`, or none of them after an error.
    pub(super) fn append_writes(&mut self, writes: Vec<PartitionWrites>) -> SqlResult<()> {
        if self.byte_size > get_write_buffer_bytes() {
            self.spill_log()?;
        }
        let byte_size = self.byte_size + writes.iter().map(|writes| writes.changes.get_byte_size()).sum::<usize>();
        self.memory.grow_to(byte_size + size_of_val(&self.spilled[..]))?;
        writes.iter().for_each(|writes| self.record_table(writes.partition.collection));
        self.byte_size = byte_size;
        self.log.extend(writes);
        Ok(())
    }

    fn record_table(&mut self, table: CollectionId) {
        if !self.has_table(table) {
            self.written_tables.push(table);
        }
    }

    fn spill_log(&mut self) -> SqlResult<()> {
        let spilled = self.log.iter().map(|writes| self.file.append_writes(writes.clone()));
        let spilled = spilled.collect::<SqlResult<Vec<_>>>()?;
        for (entry_index, writes) in (self.spilled.len()..).zip(&spilled) {
            let index = self.index.get_mut().get_mut(&writes.header.partition.collection);
            index.filter(|index| entry_index < index.length).map_or(Ok(()), |index| index.reserve_rows(writes))?;
        }
        self.spilled.extend(spilled);
        (self.log, self.byte_size) = (Vec::new(), 0);
        Ok(())
    }

    /// Removes the entries after the first `length`, which no read has seen, so that reads do not index them.
    pub(super) fn detach_entries(&mut self, length: usize) -> SqlResult<Vec<SpilledWrites>> {
        self.spill_log().map(|()| self.spilled.split_off(length))
    }

    /// Appends the results of [`Self::detach_entries`], which must be the last change.
    pub(super) fn attach_entries(&mut self, entries: Vec<SpilledWrites>) {
        assert!(self.log.is_empty() || entries.is_empty(), "writes follow the detached entries");
        self.spilled.extend(entries);
    }

    /// Discards all but the first `length` log entries.
    pub(super) fn truncate(&mut self, length: usize) {
        if length >= self.get_length() {
            return;
        }
        self.log.truncate(length.saturating_sub(self.spilled.len()));
        self.spilled.truncate(length);
        self.index.get_mut().clear();
        let entries = self.spilled.iter().map(|writes| &writes.header).chain(&self.log);
        self.written_tables = Vec::from_iter(BTreeSet::from_iter(entries.map(|writes| writes.partition.collection)));
        self.byte_size = self.log.iter().map(|writes| writes.changes.get_byte_size()).sum();
        self.memory.resize(self.byte_size).ok();
    }

    /// Returns the spilled writes and the later ones, both by partition and then in statement order.
    pub(super) fn into_partition_writes(mut self) -> (Vec<SpilledWrites>, Vec<PartitionWrites>) {
        self.spilled.sort_by_key(|writes| writes.header.partition);
        self.log.sort_by_key(|writes| writes.partition);
        let runs = self
            .log
            .chunk_by(|left, right| (left.partition, &left.kept_columns) == (right.partition, &right.kept_columns));
        let merge = |run: &[PartitionWrites]| PartitionWrites {
            changes: concatenate_batches(run.iter().map(|writes| writes.changes.clone())),
            ..run[0].clone()
        };
        (self.spilled, runs.map(merge).collect())
    }

    fn list_spilled_entries(&self, table: CollectionId, start: usize) -> impl Iterator<Item = (usize, &SpilledWrites)> {
        let entries = (start..).zip(self.spilled.get(start..).unwrap_or_default());
        entries.filter(move |(_, writes)| writes.header.partition.collection == table)
    }

    fn list_buffered_entries(&self, table: CollectionId, start: usize) -> impl Iterator<Item = &PartitionWrites> {
        let entries = self.log[start.saturating_sub(self.spilled.len())..].iter();
        entries.filter(move |writes| writes.partition.collection == table)
    }

    /// Returns the changes to `table` that keep columns whose values the index does not have yet.
    pub(super) fn list_unresolved_changes(&self, table: CollectionId) -> SqlResult<Vec<RowBatch>> {
        let indexed_length = self.index.lock().get(&table).map_or(0, |index| index.length);
        let spilled = self.list_spilled_entries(table, indexed_length).map(|(_, writes)| writes);
        let spilled = Vec::from_iter(spilled.filter(|writes| !writes.header.kept_columns.is_empty()));
        let _memory = MemoryReservation::reserve_bytes(spilled.iter().map(|writes| writes.get_byte_size()).sum())?;
        let buffered =
            self.list_buffered_entries(table, indexed_length).filter(|writes| !writes.kept_columns.is_empty());
        let spilled = spilled.into_iter().map(|writes| Ok(writes.read_writes()?.changes));
        spilled.chain(buffered.map(|writes| Ok(writes.changes.clone()))).collect()
    }

    /// Indexes all changes to `item`. `stored` has the committed rows of the keys that the unresolved ones upsert.
    pub(super) fn resolve_changes(&self, item: &Item, stored: &[RowBatch]) -> SqlResult<()> {
        let rows =
            stored.iter().flatten().map(|(row, _)| (Key::from_columns(row, item.get_key_columns()), row.to_row()));
        let stored_rows = rows.collect();
        let mut indexes = self.index.lock();
        let index = indexes.entry(item.id).or_default();
        for (entry_index, spilled) in self.list_spilled_entries(item.id, index.length) {
            index.reserve_rows(spilled).map_err(|error| {
                error.with_hint(
                    "Commit a large write before the next statement that reads its table or inserts into it.",
                )
            })?;
            index_writes(&mut index.rows, &spilled.read_writes()?, Some(&stored_rows), &mut index.secondary_indexes);
            index.length = entry_index + 1;
        }
        drop(indexes);
        drop(self.extend_index(item.id, Some(&stored_rows)));
        Ok(())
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
            let KeyIndex { length, rows, secondary_indexes, .. } = index;
            let has_spilled_entries = self.list_spilled_entries(table, *length).next().is_some();
            assert!(!has_spilled_entries, "`resolve_kept_columns` precedes each use of own rows");
            for writes in self.list_buffered_entries(table, *length) {
                index_writes(rows, writes, stored_rows, secondary_indexes);
            }
            *length = self.get_length();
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
