//! Serving copies: collections that are held again by the serving workers, split by the key that dashboards look up.
//!
//! All copies have the same ranges, so a dashboard whose views share a key waits for one worker of each lane. The
//! identifier of a copy's partition includes its range, so ranges may overlap while they move, and any partition that
//! contains a key gives the same answer for it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, HashRange, NodeId, PartitionId, Stage, Timestamp};
use tidemark_timeline::{FrontierSummary, Lane};

use crate::metadata::Metadata;

/// The serving copy of one collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyDescriptor {
    /// Tells apart the copies that a collection has had.
    pub generation: u32,
    /// The first time at which the copy may be read.
    pub created_at: Timestamp,
    /// The columns whose key determines a row's range.
    pub columns: Vec<usize>,
    /// The number of columns that the copy has of each row.
    pub column_count: usize,
}

/// A range of key hashes that one serving worker holds of every copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServingRange {
    /// The hashes.
    pub range: HashRange,
    /// The worker.
    pub node: NodeId,
    /// The worker's lane.
    pub lane: Lane,
    /// Whether it serves only until the ranges that replace it have caught up.
    pub is_retiring: bool,
}

/// The ranges of all serving workers. Those of a lane that are not retiring are disjoint, and cover all hashes or none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<ServingRange>", into = "Vec<ServingRange>")]
pub struct ServingRanges {
    /// The retiring ranges come first, because they are known to be hydrated.
    ranges: Vec<ServingRange>,
    replicas: BTreeMap<HashRange, Vec<NodeId>>,
}

impl From<Vec<ServingRange>> for ServingRanges {
    fn from(mut ranges: Vec<ServingRange>) -> Self {
        ranges.sort_by_key(|range| (!range.is_retiring, range.lane, range.range, range.node));
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        ranges.iter().for_each(|range| replicas.entry(range.range).or_default().push(range.node));
        Self { ranges, replicas }
    }
}

impl From<ServingRanges> for Vec<ServingRange> {
    fn from(ranges: ServingRanges) -> Self {
        ranges.ranges
    }
}

impl std::ops::Deref for ServingRanges {
    type Target = [ServingRange];

    fn deref(&self) -> &[ServingRange] {
        &self.ranges
    }
}

/// A serving copy, with what decides which of its partitions a reader should use.
#[derive(Clone, Copy)]
pub struct CopyRoutes<'a> {
    collection: CollectionId,
    copy: &'a CopyDescriptor,
    ranges: &'a [ServingRange],
    summary: &'a FrontierSummary,
}

impl<'a> CopyRoutes<'a> {
    /// Returns the columns whose key determines a row's range.
    pub fn get_columns(self) -> &'a [usize] {
        &self.copy.columns
    }

    /// Returns a partition in `lane` that is neither hydrating nor lagging and whose range `is_suitable`, with its worker.
    pub fn find_partition(self, lane: Lane, is_suitable: impl Fn(HashRange) -> bool) -> Option<(NodeId, PartitionId)> {
        let range = self.find_range(lane, is_suitable)?;
        Some((range.node, self.get_partition(range)))
    }

    /// Returns such partitions in `lane` that together have each row once.
    pub fn find_cover(self, lane: Lane) -> Option<Vec<PartitionId>> {
        let (mut partitions, mut next_start) = (Vec::new(), 0);
        while next_start < HashRange::SIZE {
            let range = self.find_range(lane, |range| range.start == next_start)?;
            partitions.push(self.get_partition(range));
            next_start = range.range.end;
        }
        Some(partitions)
    }

    fn find_range(self, lane: Lane, is_suitable: impl Fn(HashRange) -> bool) -> Option<&'a ServingRange> {
        let mut ranges = self.ranges.iter().filter(|range| range.lane == lane && is_suitable(range.range));
        ranges.find(|range| self.summary.get_lagging_upper(self.get_partition(range), range.node).is_none())
    }

    fn get_partition(self, range: &ServingRange) -> PartitionId {
        PartitionId::new_copy(self.collection, self.copy.generation, range.range)
    }
}

impl Metadata {
    /// Returns the copy of `collection`, unless a column has been added since.
    pub fn find_copy(&self, collection: CollectionId) -> Option<&CopyDescriptor> {
        let copy = self.copies.get(&collection)?;
        (self.catalog.get_item(collection)?.get_columns().len() == copy.column_count).then_some(copy)
    }

    /// Returns the routes to the copy of `collection`, if it has one.
    pub fn find_copy_routes<'a>(
        &'a self,
        collection: CollectionId,
        summary: &'a FrontierSummary,
    ) -> Option<CopyRoutes<'a>> {
        Some(CopyRoutes { collection, copy: self.find_copy(collection)?, ranges: &self.serving_ranges, summary })
    }

    /// Lists the partition of each copy for `range`.
    pub fn list_copy_partitions(&self, range: HashRange) -> impl Iterator<Item = PartitionId> {
        let copies = self.copies.keys().filter_map(|collection| Some((*collection, self.find_copy(*collection)?)));
        copies.map(move |(collection, copy)| PartitionId::new_copy(collection, copy.generation, range))
    }

    /// Returns the workers of `partition` if it belongs to a copy; none if that copy or its range is gone.
    pub(crate) fn find_copy_replicas(&self, partition: PartitionId) -> Option<&[NodeId]> {
        let Stage::Copy(range) = partition.stage else { return None };
        let is_current =
            self.find_copy(partition.collection).is_some_and(|copy| copy.generation == partition.generation);
        Some(self.serving_ranges.replicas.get(&range).filter(|_| is_current).map_or(&[], Vec::as_slice))
    }
}
