//! Lookups in serving copies: which workers hold a key, and which lookups need a copy.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::peek::Peek;
use tidemark_repr::{CollectionId, HashRange, NodeId, PartitionId, hash_key};
use tidemark_store::Selection;
use tidemark_timeline::Lane;

use crate::cluster::Routing;

/// The serving workers of each lane that has any, in the order of their ranges.
pub(super) struct ShardMap(Vec<Vec<(NodeId, HashRange)>>);

impl ShardMap {
    pub fn new(metadata: &Metadata) -> Self {
        Self(Lane::ALL.into_iter().map(|lane| metadata.list_shards(lane)).filter(|shards| !shards.is_empty()).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns, for each lane, the healthy partition of a copy that has all keys of `peek`.
    pub fn find_copies(&self, routing: &Routing, peek: &Peek) -> SmallVec<[(NodeId, PartitionId); 2]> {
        let (Selection::Keys { columns, keys }, collection) = (&peek.selection, peek.partition.collection) else {
            return SmallVec::new();
        };
        let copy = routing.metadata.find_copy(collection).filter(|copy| *copy.columns == **columns);
        let find_copy = |shards: &Vec<(NodeId, HashRange)>| {
            let generation = copy?.generation;
            let mut ranges = keys.iter().map(|key| HashRange::compute_index(hash_key(key), shards.len() as u32));
            let shard = ranges.next()?;
            let is_in_one_range = ranges.all(|other| other == shard);
            let (node, range) = shards[shard as usize];
            let partition = PartitionId::new_copy(collection, generation, range);
            (is_in_one_range && routing.summary.get_lagging_upper(partition, node).is_none())
                .then_some((node, partition))
        };
        self.0.iter().filter_map(find_copy).collect()
    }
}

/// The columns by which each collection is mostly looked up, with their lead over all other columns.
#[derive(Default)]
pub(super) struct LookupCounts(Mutex<tidemark_repr::hash::HashMap<CollectionId, (Vec<usize>, u32)>>);

impl LookupCounts {
    pub fn record_peeks(&self, peeks: &[Peek]) {
        let mut counts = self.0.lock();
        for peek in peeks {
            let Selection::Keys { columns, .. } = &peek.selection else { continue };
            let (leader, lead) = counts.entry(peek.partition.collection).or_default();
            if *lead == 0 {
                *leader = columns.to_vec();
            }
            *lead = if **leader == **columns { *lead + 1 } else { *lead - 1 };
        }
    }

    pub fn take_counts(&self) -> BTreeMap<CollectionId, (Vec<usize>, u32)> {
        let counts = std::mem::take(&mut *self.0.lock());
        counts.into_iter().collect()
    }
}
