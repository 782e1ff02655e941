//! The read set of a transaction: a superset of the table rows that its results depend on.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::{Catalog, Item};
use tidemark_expr::{Mfp, ScalarExpr};
use tidemark_protocol::peek::Peek;
use tidemark_protocol::write::{PartitionReads, SpillFile, SpilledKeys};
use tidemark_repr::hash::HashSet;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{CollectionId, Datum, Key, PartitionId, SqlResult, Timestamp};
use tidemark_store::Selection;

use crate::hidden_rows::ReadScope;

/// Beyond this much memory, a further read counts as one of its whole partition. It is about ten million integer keys.
const MAX_READ_SET_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(super) struct ReadSet {
    /// The oldest timestamp of a read.
    timestamp: Option<Timestamp>,
    tables: BTreeMap<PartitionId, PartitionReads>,
    /// Further keys of the partitions in `tables`.
    pub(super) spilled_keys: Vec<SpilledKeys>,
    /// The filters in `tables`.
    known_filters: HashSet<(PartitionId, Mfp)>,
    byte_size: usize,
    memory: MemoryReservation,
    /// The views read. They count as their base tables, which are resolved only at commit.
    views: BTreeSet<CollectionId>,
    /// The number of keys looked up with [`ReadScope::KeysIfVisible`], less those that a result has proven visible. A table
    /// with such a key counts as read whole, which also covers a query that has failed or was cancelled.
    unproven_key_counts: BTreeMap<CollectionId, usize>,
    /// The relations of the queries. Their definitions were read, even if none of their rows was.
    pub(super) queried_relations: BTreeSet<CollectionId>,
    /// The tables of the statements that write, even if they wrote no row.
    pub(super) target_tables: BTreeSet<CollectionId>,
    /// The tables of which a `RETURNING` clause read every column, as `*` and a whole-row reference do.
    pub(super) returned_tables: BTreeSet<CollectionId>,
}

impl ReadSet {
    /// Records `peeks` of `item`. `build_filter` describes their rows unless `scope` lets their primary keys do so.
    pub(super) fn add_peeks(
        &mut self,
        item: &Item,
        peeks: &[Peek],
        scope: ReadScope,
        timestamp: Timestamp,
        build_filter: impl Fn() -> Option<Mfp>,
    ) {
        self.timestamp = Some(self.timestamp.map_or(timestamp, |oldest| oldest.min(timestamp)));
        let Some(table) = item.as_table() else {
            self.views.insert(item.id);
            return;
        };
        if scope == ReadScope::Table {
            return self.add_table(item);
        }
        let filter = LazyCell::new(build_filter);
        for peek in peeks {
            if let (ReadScope::KeysIfVisible, Selection::Keys { keys, .. }) = (scope, &peek.selection) {
                *self.unproven_key_counts.entry(item.id).or_default() += keys.len();
            }
            let reads = self.tables.entry(peek.partition).or_insert_with(|| PartitionReads::new(peek.partition));
            match &peek.selection {
                _ if reads.is_whole => {}
                Selection::Keys { columns, keys } if scope != ReadScope::Filter && **columns == *table.key_columns => {
                    self.byte_size += measure_keys(keys);
                    reads.keys.extend_from_slice(keys)
                }
                _ => match &*filter {
                    Some(filter) => {
                        let is_new = self.known_filters.insert((peek.partition, filter.clone()));
                        if is_new {
                            self.byte_size += 2 * measure_filter(filter);
                            reads.filters.push(filter.clone());
                        }
                    }
                    None => mark_whole(reads),
                },
            }
            let is_reserved = self.byte_size <= MAX_READ_SET_BYTES && self.memory.grow_to(self.byte_size).is_ok();
            if !is_reserved {
                mark_whole(reads);
            }
        }
    }

    /// Moves the keys that were looked up in `table` to `file`.
    pub(super) fn spill_keys(&mut self, table: CollectionId, file: &mut SpillFile) -> SqlResult<()> {
        let partitions = self.tables.values_mut();
        for reads in partitions.filter(|reads| reads.partition.collection == table && !reads.keys.is_empty()) {
            self.spilled_keys.push(file.append_keys(reads.partition, &reads.keys)?);
            self.byte_size -= measure_keys(&std::mem::take(&mut reads.keys));
        }
        Ok(())
    }

    /// Records that `key_count` of the keys that one query has looked up in `table` have visible rows.
    pub(super) fn add_visible_keys(&mut self, table: CollectionId, key_count: usize) {
        self.unproven_key_counts.entry(table).and_modify(|count| *count = count.saturating_sub(key_count));
    }

    /// Records all rows of the table `item`.
    fn add_table(&mut self, item: &Item) {
        for index in 0..item.get_partition_count() {
            mark_whole(self.get_partition_mut(PartitionId::new(item.id, index)));
        }
    }

    fn get_partition_mut(&mut self, partition: PartitionId) -> &mut PartitionReads {
        self.tables.entry(partition).or_insert_with(|| PartitionReads::new(partition))
    }

    /// Returns the relations that were read directly. A drop of any of their inputs also drops them.
    pub(super) fn list_relations(&self) -> impl Iterator<Item = CollectionId> {
        self.views.iter().chain(&self.target_tables).copied().chain(self.list_tables())
    }

    /// Returns the relations whose columns were read, with repetitions. They include all such tables.
    pub(super) fn list_tables(&self) -> impl Iterator<Item = CollectionId> {
        let definitions = self.returned_tables.iter().chain(&self.queried_relations).copied();
        self.tables.keys().map(|partition| partition.collection).chain(definitions)
    }

    /// Returns a copy of the reads of each table partition of `catalog`. One with spilled keys counts as read whole.
    pub(super) fn list_partition_reads(&self, catalog: &Catalog) -> Vec<PartitionReads> {
        let unproven_key_counts = self.unproven_key_counts.clone();
        let mut tables = self.tables.clone();
        self.spilled_keys.iter().for_each(|keys| tables.get_mut(&keys.partition).into_iter().for_each(mark_whole));
        Self { tables, views: self.views.clone(), unproven_key_counts, ..Self::default() }
            .into_partition_reads(catalog)
            .1
    }

    /// Returns the read timestamp and the reads of each table partition of `catalog`.
    pub(super) fn into_partition_reads(mut self, catalog: &Catalog) -> (Timestamp, Vec<PartitionReads>) {
        self.tables.retain(|partition, _| catalog.get_item(partition.collection).is_some());
        for (table, key_count) in std::mem::take(&mut self.unproven_key_counts) {
            if let Some(item) = catalog.get_item(table).filter(|_| key_count > 0) {
                self.add_table(item);
            }
        }
        let views = std::mem::take(&mut self.views);
        for collection in views.into_iter().flat_map(|view| catalog.list_base_tables(view)) {
            for index in 0..catalog.get_item(collection).map_or(1, |item| item.get_partition_count()) {
                mark_whole(self.get_partition_mut(PartitionId::new(collection, index)));
            }
        }
        for reads in self.tables.values_mut() {
            reads.keys.sort_unstable();
            reads.keys.dedup();
            if let Some(item) = catalog.get_item(reads.partition.collection).filter(|_| !reads.filters.is_empty()) {
                reads.filters.iter_mut().for_each(|filter| inline_added_columns(filter, item.get_columns().len()));
                reads.indexes = catalog.list_indexes(item.id).map(|(_, index)| index.columns.clone()).collect();
                reads.indexes.push(item.get_key_columns().to_vec());
            }
        }
        (self.timestamp.unwrap_or_default(), self.tables.into_values().collect())
    }
}

/// Replaces the columns of `filter` from `column_count` on, which the transaction has added, with their padding.
///
/// The commit requires that the table still has `column_count` columns, so no other transaction has written them. A log
/// would have to assume that a pending write keeps any value there.
fn inline_added_columns(filter: &mut Mfp, column_count: usize) {
    let (added_columns, padding) = (column_count..filter.input_arity, filter.padding.clone());
    let inline_column = &mut |node: &mut ScalarExpr| {
        if let Some(column) = node.as_column().filter(|column| added_columns.contains(column)) {
            let index = (column + padding.count_columns()).checked_sub(added_columns.end);
            *node = ScalarExpr::new_literal(index.map_or(Datum::Null, |index| padding.get_datum(index)));
        }
    };
    filter.list_scalars_mut().for_each(|scalar| scalar.visit_mut(inline_column));
}

fn measure_keys(keys: &[Key]) -> usize {
    keys.iter().map(|key| size_of_val(key) + key.get_heap_size()).sum()
}

fn measure_filter(filter: &Mfp) -> usize {
    let mut byte_size = size_of::<Mfp>();
    for scalar in filter.list_scalars() {
        scalar.visit(&mut |node| {
            byte_size += size_of::<ScalarExpr>();
            if let ScalarExpr::Literal(row) = node {
                byte_size += row.get_heap_size();
            }
        });
    }
    byte_size
}

fn mark_whole(reads: &mut PartitionReads) {
    *reads = PartitionReads { is_whole: true, ..PartitionReads::new(reads.partition) };
}
