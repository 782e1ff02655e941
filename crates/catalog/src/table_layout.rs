//! The generations of a table: how it was split at each time, and in which logs.
//!
//! # Invariant
//!
//! A partition's identifier determines its rows at every timestamp, also at those that its generation does not store.
//! [`Catalog::find_redirect`] finds them in the generation that does. Two successive generations have the same rows at the time
//! before the later one is valid, so a stream continues from one to the other.

use std::ops::Range;

use tidemark_expr::{Function, Mfp, ScalarExpr};
use tidemark_repr::{Stage, Timestamp, planted};

use crate::*;

/// One way in which a table is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableGeneration {
    /// See [`PartitionId::generation`].
    pub id: u32,
    /// The number of partitions.
    pub partition_count: u32,
    /// The [slot](LogId::get_slot) of the log of partition 0. Those of the others follow.
    pub first_slot: u32,
    /// The first time that is read from it, or [`Timestamp::MAX`] while its rows are being copied.
    pub valid_from: Timestamp,
}

impl TableGeneration {
    /// Lists its partitions, given the identifier of its `table`.
    pub fn list_partitions(self, table: CollectionId) -> impl Iterator<Item = PartitionId> {
        (0..self.partition_count)
            .map(move |index| PartitionId { generation: self.id, ..PartitionId::new(table, index) })
    }

    /// Lists the slots of its logs.
    pub fn list_slots(self) -> Range<u32> {
        self.first_slot..self.first_slot + self.partition_count
    }
}

/// What [moves](crate::TableMove) have made of a table. It is empty before the first one is requested.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableLayout {
    /// The former generations that holds still need, and then the current one.
    pub(crate) generations: Vec<TableGeneration>,
    /// The number of partitions in generation 0, once that is not the current one.
    pub(crate) original_partition_count: u32,
    /// The value of `SET (PARTITIONS)`, until the table has that many.
    pub requested_partition_count: Option<u32>,
}

impl Table {
    /// Returns the generation that is written.
    #[inline]
    pub fn get_generation(&self) -> TableGeneration {
        self.layout.generations.last().copied().unwrap_or(TableGeneration {
            id: 0,
            partition_count: self.partition_count.unwrap_or(1),
            first_slot: self.partition_count.is_some().into(),
            valid_from: 0,
        })
    }

    /// Lists the generations that are read, oldest first.
    pub fn list_generations(&self) -> impl DoubleEndedIterator<Item = TableGeneration> + Clone {
        let former = self.layout.generations.split_last().map_or(&[][..], |(_, former)| former);
        former.iter().copied().chain([self.get_generation()])
    }

    /// Returns the columns by which every generation with several partitions is split.
    pub fn get_hashed_columns(&self) -> &[usize] {
        if self.partition_columns.is_empty() { &self.key_columns } else { &self.partition_columns }
    }
}

impl Item {
    /// Returns the partition at `index` among those that readers and writers name.
    #[inline]
    pub fn get_partition(&self, index: u32) -> PartitionId {
        let generation = self.as_table().map_or(0, |table| table.get_generation().id);
        PartitionId { generation, ..PartitionId::new(self.id, index) }
    }

    /// Lists the partitions that readers and writers name.
    pub fn list_partitions(&self) -> impl Iterator<Item = PartitionId> {
        (0..self.get_partition_count()).map(|index| self.get_partition(index))
    }
}

/// Where another generation has the rows of a table partition.
#[derive(Clone, Copy)]
pub struct Redirect<'a> {
    table: &'a Table,
    index: u32,
    /// The number of partitions in the generation of the redirected partition.
    pub source_partition_count: u32,
    /// The generation that has the rows.
    pub target: TableGeneration,
}

impl Redirect<'_> {
    /// Lists the indexes of the partitions of the target that can have some of the rows.
    pub fn list_indexes(self) -> std::iter::StepBy<Range<u32>> {
        let (count, target_count) = (self.source_partition_count, self.target.partition_count);
        let is_common = |divisor: &u32| count.is_multiple_of(*divisor) && target_count.is_multiple_of(*divisor);
        let divisor = (1..=count).rfind(is_common).unwrap_or(1);
        (self.index % divisor..target_count).step_by(divisor as usize)
    }

    /// Returns whether those partitions also have other rows.
    pub fn needs_filter(self) -> bool {
        !self.target.partition_count.is_multiple_of(self.source_partition_count)
            && !planted::is_active("unfiltered-redirect")
    }

    /// Returns `mfp`, or else the identity, preceded by the filter that removes the other rows.
    pub fn add_filter(self, mfp: Option<&Mfp>) -> Mfp {
        let build_identity = || Mfp::new(self.table.columns.len()).with_padding(self.table.padding.clone());
        let mut mfp = mfp.cloned().unwrap_or_else(build_identity);
        let key = self.table.get_hashed_columns().iter().copied().map(ScalarExpr::Column).collect();
        let function = Function::IsInPartition(self.index, self.source_partition_count);
        mfp.predicates.insert(0, ScalarExpr::new_call(function, key));
        mfp
    }
}

impl Catalog {
    fn find_table(&self, partition: PartitionId) -> Option<&Table> {
        self.get_item(partition.collection).filter(|_| partition.stage == Stage::Output)?.as_table()
    }

    /// Lists the generations of the table `item` that have rows in logs: those that are read, and the target of its move.
    pub fn list_stored_generations<'a>(&self, item: &'a Item) -> impl Iterator<Item = TableGeneration> + use<'a> {
        let target = self.get_table_move(item.id).map(|table_move| table_move.target);
        item.as_table().into_iter().flat_map(Table::list_generations).chain(target)
    }

    /// Lists the partitions of those generations of all tables, each with its log.
    pub fn list_stored_partitions(&self) -> impl Iterator<Item = (PartitionId, LogId)> {
        self.list_items().filter(|item| item.as_table().is_some()).flat_map(|item| {
            self.list_stored_generations(item).flat_map(|generation| {
                generation.list_partitions(item.id).zip(generation.list_slots().map(|slot| self.get_slot_log(slot)))
            })
        })
    }

    /// Returns where the rows of `partition` are at `timestamp`, if it belongs to a table that had another generation then.
    /// The oldest generation stands for the removed ones, and refuses their times.
    pub fn find_redirect(&self, partition: PartitionId, timestamp: Timestamp) -> Option<Redirect<'_>> {
        let table = self.find_table(partition)?;
        let generations = &table.layout.generations;
        let target =
            *generations.iter().rfind(|generation| generation.valid_from <= timestamp).or(generations.first())?;
        let source_partition_count =
            partition.find_table_partition_count().unwrap_or(table.layout.original_partition_count);
        (target.id != partition.generation).then_some(Redirect {
            table,
            index: partition.index,
            source_partition_count,
            target,
        })
    }

    /// Returns the times at which the stored rows of `partition` are those of its table. A view's have all times.
    pub fn get_valid_times(&self, partition: PartitionId) -> Range<Timestamp> {
        let Some(table) = self.find_table(partition) else { return 0..Timestamp::MAX };
        let mut generations = table.list_generations().skip_while(|generation| generation.id != partition.generation);
        let start = generations.next().map_or(Timestamp::MAX, |own| own.valid_from.saturating_sub(1));
        start..generations.next().map_or(Timestamp::MAX, |successor| successor.valid_from)
    }

    /// Returns the time from which `collection` is read in its current generation, or 0 if it is no table.
    pub fn get_last_move_timestamp(&self, collection: CollectionId) -> Timestamp {
        self.get_item(collection).and_then(|item| item.as_table()).map_or(0, |table| table.get_generation().valid_from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_redirect_names_exactly_the_partitions_that_share_a_hash() {
        let table = Table::default();
        for (count, target_count) in (1..=12).flat_map(|count| (1..=12).map(move |target| (count, target))) {
            let target = TableGeneration { id: 1, partition_count: target_count, first_slot: 1, valid_from: 0 };
            for index in 0..count {
                let redirect = Redirect { table: &table, index, source_partition_count: count, target };
                let (own, others): (Vec<u32>, Vec<u32>) =
                    (0..count * target_count).partition(|hash| hash % count == index);
                let expected = BTreeSet::from_iter(own.iter().map(|hash| hash % target_count));
                assert!(redirect.list_indexes().eq(expected.iter().copied()));
                assert_eq!(
                    redirect.needs_filter(),
                    others.iter().any(|hash| expected.contains(&(hash % target_count)))
                );
            }
        }
    }
}
