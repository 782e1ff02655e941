//! The table partitions of one log replica.
//!
//! # Invariant
//!
//! All partitions that are not [detached](Tables::detach_partitions) have the same upper, and
//! a partition that is absent was either dropped or has been
//! empty at all times. Writes carry their key columns, so applying them needs no catalog.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::write::{PartitionReads, PartitionWrites};
use tidemark_repr::hash::HashSet;
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tidemark_repr::{Key, PartitionId, Row, RowBatch, RowBatchBuilder, Timestamp, UpdateBatch};
use tidemark_store::{Change, Columns, Partition, Selection};

use crate::protocol::TableReader;
use crate::table_writer::TableWriter;

/// When the changelog no longer reaches a transaction's read timestamp, a partition with at most
/// this many rows is compared with its held snapshot. A larger one needs an index for every filter.
const MAX_COMPARED_ROW_COUNT: usize = 50_000;
/// More read keys than this are first reduced to those in the changelog, if it has at most
/// [`CHANGELOG_BYTES_PER_KEY`] for each. That many bytes cost less than the two lookups of a key.
const MAX_LOOKUP_KEY_COUNT: usize = 1024;
const CHANGELOG_BYTES_PER_KEY: usize = 64;

/// A comparison of two snapshots asks the pool once it has copied this much.
const UNCHECKED_COPY_BYTES: usize = 1 << 20;

/// The writes of one cut, by partition and in serial order.
pub type CutWrites = BTreeMap<PartitionId, Vec<PartitionWrites>>;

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
    /// Returns the bytes of the rows and of their history.
    pub fn get_byte_size(&self) -> u64 {
        let stats = self.store.get_stats();
        (stats.live_bytes + stats.changelog_bytes) as u64
    }

    /// Creates an empty table whose initial contents are at `as_of`.
    pub fn new(key_columns: Vec<usize>, as_of: Timestamp, last_write: Timestamp) -> Self {
        let store = Arc::new(Partition::new(key_columns.clone(), as_of));
        Self { store, key_columns, last_write, max_column_count: 0 }
    }

    /// Adds `rows` to the initial contents.
    pub fn insert_initial_rows(&mut self, rows: &RowBatch) {
        self.max_column_count = rows.iter().map(|(row, _)| row.count_columns()).fold(self.max_column_count, Ord::max);
        self.store.apply_upserts(self.store.get_as_of(), rows.iter().map(|(row, _)| Change::Upsert(row)));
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

    /// Returns those of `keys` that may have changed after `timestamp`.
    fn list_changed_keys(&self, keys: &[Key], timestamp: Timestamp) -> Vec<Key> {
        let is_short = keys.len() > MAX_LOOKUP_KEY_COUNT
            && self.store.count_change_bytes_after(timestamp) <= keys.len() * CHANGELOG_BYTES_PER_KEY;
        let Some(Ok(changes)) = is_short.then(|| self.store.read_changes(timestamp, self.store.get_upper() - 1)) else {
            return keys.to_vec();
        };
        let mut changed_keys = HashSet::default();
        for batch in changes {
            changed_keys.extend(batch.rows.iter().map(|(row, _)| Key::from_columns(row, &self.key_columns)));
        }
        keys.iter().filter(|key| changed_keys.contains(*key)).cloned().collect()
    }

    /// Returns whether the rows of `selection`, which names primary keys, are known to be equal at the times `from` and `to`.
    fn are_rows_equal(&self, selection: Selection, from: Timestamp, to: Timestamp) -> bool {
        let (Ok(old_rows), Ok(new_rows)) = (self.store.scan(from, selection.clone()), self.store.scan(to, selection))
        else {
            return false;
        };
        // Both scans return the rows in nearly the same order, so few of them wait for their match.
        let (mut scans, mut unmatched_rows, mut byte_counts) = ([old_rows, new_rows], HashSet::default(), [0; 2]);
        let mut unmatched_bytes = 0;
        while let Some(index) =
            (0..2).filter(|index| !scans[*index].is_exhausted()).min_by_key(|index| byte_counts[*index])
        {
            let chunk = scans[index].next().unwrap_or_default();
            byte_counts[index] += chunk.get_byte_size();
            for (row, _) in &chunk {
                if unmatched_rows.remove(row) {
                    unmatched_bytes -= row.as_bytes().len();
                } else {
                    unmatched_bytes += row.as_bytes().len();
                    unmatched_rows.insert(row.to_row());
                }
            }
            if !has_memory_for_copy(unmatched_bytes + scans[0].estimate_copied_bytes()) {
                return false;
            }
        }
        unmatched_rows.is_empty()
    }

    /// Returns the difference between the rows of `selection` at the times `from` and `to`, if both fit the memory.
    fn compare_snapshots(&self, selection: &Selection, from: Timestamp, to: Timestamp) -> Option<UpdateBatch> {
        let mut rows = RowBatchBuilder::new();
        for (timestamp, sign) in [(from, -1), (to, 1)] {
            for chunk in self.store.scan(timestamp, selection.clone()).ok()? {
                chunk.iter().for_each(|(row, count)| rows.push(row, sign * count));
                has_memory_for_copy(rows.get_byte_size()).then_some(())?;
            }
        }
        Some(UpdateBatch::new(to, rows.finish_consolidated()))
    }
}

/// Returns whether a validation may double its copies of `byte_count` bytes. Otherwise it reports a conflict.
fn has_memory_for_copy(byte_count: usize) -> bool {
    byte_count <= UNCHECKED_COPY_BYTES
        || MemoryPool::get_current().check_allocation(MemoryClass::Release, byte_count).is_ok()
}

fn select_keys(columns: &[usize], mut keys: Vec<Key>) -> Selection {
    keys.sort_unstable();
    keys.dedup();
    Selection::Keys { columns: columns.into(), keys: keys.into() }
}

/// Returns index lookups that select every row that passes a filter of `reads`, if each filter has one.
fn list_filter_lookups(reads: &PartitionReads) -> Option<Vec<Selection>> {
    let mut lookups = BTreeMap::<&[usize], Vec<Key>>::new();
    for filter in &reads.filters {
        let candidates = reads.indexes.iter().filter_map(|columns| filter.find_required_keys(columns));
        let (columns, keys) = candidates.max_by_key(|(columns, _)| columns.len())?;
        lookups.entry(columns).or_default().extend(keys);
    }
    Some(lookups.into_iter().map(|(columns, keys)| select_keys(columns, keys)).collect())
}

/// The table partitions of one log replica.
#[derive(Clone, Default)]
pub struct Tables {
    tables: BTreeMap<PartitionId, Table>,
    upper: Timestamp,
    /// The detached partitions, each with the writes of the cuts after its [`BulkWrite`].
    deferred_writes: BTreeMap<PartitionId, Vec<(Timestamp, Vec<PartitionWrites>)>>,
    /// A partition of the bulk write that started while none was detached. Others may start only until that one ends, so
    /// overlapping bulk writes cannot prevent checkpoints forever.
    first_detached: Option<PartitionId>,
}

/// Writes of one cut that another thread applies, while later cuts advance the other partitions.
pub struct BulkWrite {
    tables: Tables,
    timestamp: Timestamp,
    writes: CutWrites,
}

/// The partitions of a [`BulkWrite`] that is complete.
pub struct AppliedBulkWrite(Tables);

/// Runs the slices of each write, and decides what happens between them.
pub trait SliceScheduler {
    /// Completes `writer`. After an error, `table` has a part of the cut and must be discarded.
    fn complete_write(&mut self, partition: PartitionId, table: &mut Table, writer: TableWriter) -> anyhow::Result<()>;
}

/// Ignores the memory.
#[cfg(test)]
pub struct UnboundedWriter;

#[cfg(test)]
impl SliceScheduler for UnboundedWriter {
    fn complete_write(&mut self, _: PartitionId, table: &mut Table, mut writer: TableWriter) -> anyhow::Result<()> {
        while !writer.is_complete() {
            writer.apply_slice(table, false);
        }
        Ok(())
    }
}

impl BulkWrite {
    /// Applies the writes. They become readable after [`Tables::attach_partitions`], when the upper next advances.
    pub fn apply_writes(mut self, scheduler: &mut impl SliceScheduler) -> anyhow::Result<AppliedBulkWrite> {
        for (partition, writes) in self.writes {
            self.tables.apply_writes(partition, self.timestamp, writes, scheduler)?;
        }
        Ok(AppliedBulkWrite(self.tables))
    }
}

impl Tables {
    /// Returns the first incomplete time of every partition that is not detached.
    pub fn get_upper(&self) -> Timestamp {
        self.upper
    }

    /// Iterates over the partitions.
    pub fn iter(&self) -> impl Iterator<Item = (PartitionId, &Table)> {
        self.tables.iter().map(|(&partition, table)| (partition, table))
    }

    /// Returns the memory of the changes and the old versions of `partition`.
    pub fn get_history_bytes(&self, partition: PartitionId) -> usize {
        self.tables.get(&partition).map_or(0, |table| table.store.get_stats().get_history_bytes())
    }

    /// Returns the memory of `row_count` average rows of `partition`, and at most that of all its rows.
    pub fn estimate_row_bytes(&self, partition: PartitionId, row_count: usize) -> usize {
        let stats = self.tables.get(&partition).map(|table| table.store.get_stats());
        stats.map_or(0, |stats| stats.live_bytes / stats.row_count.max(1) * row_count.min(stats.row_count))
    }

    /// Lists the columns of the ordered indexes of `partition`.
    pub fn list_indexes(&self, partition: PartitionId) -> Vec<Columns> {
        self.tables.get(&partition).map_or_else(Vec::new, |table| table.store.list_indexes())
    }

    /// Returns the memory of all current rows and their indexes.
    pub fn count_live_bytes(&self) -> usize {
        self.tables.values().map(|table| table.store.get_stats().live_bytes).sum()
    }

    /// Adds a partition that was loaded from a checkpoint.
    pub fn insert_table(&mut self, partition: PartitionId, table: Table) {
        self.tables.insert(partition, table);
    }

    /// Removes and returns `partition`.
    pub fn remove_table(&mut self, partition: PartitionId) -> Option<Table> {
        self.tables.remove(&partition)
    }

    /// Returns `partition`, which is created empty if it is absent.
    pub fn ensure_table(&mut self, partition: PartitionId, key_columns: &[usize]) -> &mut Table {
        self.tables.entry(partition).or_insert_with(|| {
            let table = Table::new(key_columns.to_vec(), 0, 0);
            table.store.advance_upper(self.upper);
            table
        })
    }

    /// Removes the partitions for which `is_kept` returns false.
    pub fn retain_tables(&mut self, is_kept: impl Fn(PartitionId) -> bool) {
        self.tables.retain(|&partition, _| is_kept(partition));
    }

    /// Leaves `writes`, which belong to the cut at `timestamp`, to the result. Until it is attached, their partitions
    /// keep their upper and defer later writes, and no checkpoint may be taken.
    pub fn detach_partitions(&mut self, timestamp: Timestamp, writes: CutWrites) -> BulkWrite {
        assert!(!writes.keys().any(|partition| self.is_detached(*partition)), "a partition is detached already");
        if !self.has_detached_partitions() {
            self.first_detached = writes.keys().next().copied();
        }
        let tables = writes.keys().map(|partition| (*partition, self.tables[partition].clone())).collect();
        self.deferred_writes.extend(writes.keys().map(|partition| (*partition, Vec::new())));
        BulkWrite { tables: Self { tables, ..Self::default() }, timestamp, writes }
    }

    /// Ends the detachment, and applies the deferred writes. Returns the bytes of the partitions that were dropped
    /// meanwhile, with their deferred writes.
    pub fn attach_partitions(
        &mut self,
        AppliedBulkWrite(applied): AppliedBulkWrite,
        scheduler: &mut impl SliceScheduler,
    ) -> anyhow::Result<u64> {
        let mut dropped_bytes = 0;
        for (partition, applied_table) in applied.tables {
            let deferred_writes = self.deferred_writes.remove(&partition).expect("the partition is detached");
            let Some(table) = self.tables.get_mut(&partition) else {
                let writes = deferred_writes.iter().flat_map(|(_, writes)| writes);
                dropped_bytes += writes.map(|writes| writes.changes.get_byte_size() as u64).sum::<u64>();
                dropped_bytes += applied_table.get_byte_size();
                continue;
            };
            *table = applied_table;
            for (timestamp, writes) in deferred_writes {
                self.apply_writes(partition, timestamp, writes, scheduler)?;
            }
        }
        Ok(dropped_bytes)
    }

    /// Lists the writes that wait for [`Tables::attach_partitions`].
    pub fn list_deferred_writes(&self) -> impl Iterator<Item = &PartitionWrites> {
        self.deferred_writes.values().flatten().flat_map(|(_, writes)| writes)
    }

    /// Applies all `writes` that the cut at `timestamp` has for `partition`, in order. After an error, the tables must be discarded.
    pub fn apply_writes(
        &mut self,
        partition: PartitionId,
        timestamp: Timestamp,
        writes: Vec<PartitionWrites>,
        scheduler: &mut impl SliceScheduler,
    ) -> anyhow::Result<()> {
        let Some(first) = writes.first() else {
            return Ok(());
        };
        if let Some(deferred_writes) = self.deferred_writes.get_mut(&partition) {
            deferred_writes.push((timestamp, writes));
            return Ok(());
        }
        let table = self.ensure_table(partition, &first.key_columns);
        scheduler.complete_write(partition, table, TableWriter::new(timestamp, writes))
    }

    /// Declares the times below `upper` complete in every partition that is not detached.
    pub fn advance_upper(&mut self, upper: Timestamp) {
        self.upper = upper;
        for (_, table) in self.iter().filter(|(partition, _)| !self.is_detached(*partition)) {
            table.store.advance_upper(upper);
        }
    }
}

impl TableReader for Tables {
    fn has_detached_partitions(&self) -> bool {
        !self.deferred_writes.is_empty()
    }

    fn is_draining(&self) -> bool {
        self.has_detached_partitions() && !self.first_detached.is_some_and(|partition| self.is_detached(partition))
    }

    fn is_detached(&self, partition: PartitionId) -> bool {
        self.deferred_writes.contains_key(&partition)
    }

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
        let selection = select_keys(&table.key_columns, table.list_changed_keys(keys, timestamp));
        table.are_rows_equal(selection, timestamp, self.upper - 1)
    }

    fn get_changes(&self, reads: &PartitionReads, timestamp: Timestamp) -> Option<impl Iterator<Item = UpdateBatch>> {
        let table = self.tables.get(&reads.partition)?;
        let (changes, mut differences) = (table.store.read_changes(timestamp, self.upper - 1).ok(), Vec::new());
        if changes.is_none() {
            let is_small = table.store.get_stats().row_count <= MAX_COMPARED_ROW_COUNT;
            for selection in list_filter_lookups(reads).or_else(|| is_small.then(|| vec![Selection::All]))? {
                differences.push(table.compare_snapshots(&selection, timestamp, self.upper - 1)?);
            }
        }
        Some(changes.into_iter().flatten().chain(differences))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_expr::{Mfp, ScalarExpr};
    use tidemark_protocol::write::{DELETE, UPSERT};
    use tidemark_repr::{CollectionId, Datum};

    use super::*;

    const PARTITION: PartitionId = PartitionId::new(CollectionId(1), 0);

    fn pack_row(values: &[i64]) -> Row {
        values.iter().map(|&value| Datum::Int(value)).collect()
    }

    /// A row of one column is a delete.
    fn build_writes(rows: &[&[i64]]) -> Vec<PartitionWrites> {
        let changes = rows.iter().map(|row| (pack_row(row), if row.len() == 1 { DELETE } else { UPSERT })).collect();
        vec![PartitionWrites { partition: PARTITION, key_columns: vec![0], changes, kept_columns: Vec::new() }]
    }

    fn apply_rows(tables: &mut Tables, timestamp: Timestamp, rows: &[&[i64]]) {
        tables.apply_writes(PARTITION, timestamp, build_writes(rows), &mut UnboundedWriter).unwrap();
        tables.advance_upper(timestamp + 2);
    }

    #[test]
    fn a_table_that_is_dropped_during_a_bulk_write_reports_its_bytes() {
        let rows = Vec::from_iter((0..1000).map(|id| [id, id]));
        let rows = Vec::from_iter(rows.iter().map(|row| &row[..]));
        let written_bytes = build_writes(&rows)[0].changes.get_byte_size() as u64;
        let [kept_bytes, dropped_bytes, deferred_bytes] =
            [(true, false), (false, false), (false, true)].map(|(is_kept, has_deferred_write)| {
                let mut tables = Tables::default();
                tables.ensure_table(PARTITION, &[0]);
                let bulk_write = tables.detach_partitions(10, [(PARTITION, build_writes(&rows))].into());
                if has_deferred_write {
                    apply_rows(&mut tables, 20, &rows);
                }
                tables.retain_tables(|_| is_kept);
                let applied = bulk_write.apply_writes(&mut UnboundedWriter).unwrap();
                tables.attach_partitions(applied, &mut UnboundedWriter).unwrap()
            });
        assert_eq!(kept_bytes, 0);
        assert!(dropped_bytes >= written_bytes / 2, "{dropped_bytes} of {written_bytes} bytes are counted");
        assert_eq!(deferred_bytes, dropped_bytes + written_bytes);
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
    fn a_snapshot_below_the_since_of_a_large_table_is_compared_by_an_index() {
        let mut tables = Tables::default();
        let rows = Vec::from_iter((0..=MAX_COMPARED_ROW_COUNT as i64).map(|id| [id, id]));
        apply_rows(&mut tables, 10, &Vec::from_iter(rows.iter().map(|row| &row[..])));
        apply_rows(&mut tables, 20, &[&[5, 6]]);
        tables.tables[&PARTITION].store.compact(&tidemark_store::Retention {
            since: 21,
            index_since: 21,
            snapshots: vec![11],
        });
        let count_changes = |value: i64, indexes| {
            let predicate = ScalarExpr::new_equality(ScalarExpr::Column(1), ScalarExpr::new_literal(value));
            let reads = PartitionReads {
                filters: vec![Mfp::new(2).filter([predicate])],
                indexes,
                ..PartitionReads::new(PARTITION)
            };
            Some(tables.get_changes(&reads, 11)?.map(|batch| batch.rows.len()).sum::<usize>())
        };
        assert_eq!([4, 5, 6].map(|value| count_changes(value, vec![vec![1]])), [Some(0), Some(1), Some(1)]);
        assert_eq!(count_changes(4, Vec::new()), None);
    }

    #[test]
    fn the_changes_of_a_dropped_table_are_unknown() {
        let mut tables = Tables::default();
        apply_rows(&mut tables, 10, &[&[1, 10]]);
        tables.retain_tables(|_| false);
        assert!(
            tables.get_last_write(PARTITION) > 11 && tables.get_changes(&PartitionReads::new(PARTITION), 11).is_none()
        );
        assert!(!tables.are_keys_unchanged(PARTITION, &[Key::pack([Datum::Int(1)])], 11));
    }
}
