//! The choice of serving copies, from the lookups that the frontends report.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::{CopyDescriptor, Metadata, MetadataChange, NodeStatus};
use tidemark_repr::{CollectionId, NodeId, PartitionId};
use tidemark_timeline::{Lane, PacedPartition};

/// A collection gets a copy at this many lookups per second, which a person at a prompt does not reach.
const MIN_LOOKUP_RATE: u32 = 5;
/// A copy is dropped after this long below that rate. Dashboards that pause for less keep theirs.
const IDLE_TIMEOUT_MS: u64 = 600_000;

type Lookups = BTreeMap<CollectionId, (Vec<usize>, u32)>;

#[derive(Default)]
pub(crate) struct CopyPolicy {
    reports: BTreeMap<NodeId, Lookups>,
    /// When each copy last had the minimum rate.
    used_at_ms: BTreeMap<CollectionId, u64>,
}

impl CopyPolicy {
    pub(crate) fn record_lookups(&mut self, frontend: NodeId, lookups: Lookups) {
        self.reports.insert(frontend, lookups);
    }

    /// Returns the changes that create copies for frequent lookups, and drop those that are idle or outdated.
    pub(crate) fn review_copies(&mut self, metadata: &Metadata, now_ms: u64) -> Vec<MetadataChange> {
        self.reports.retain(|node, _| metadata.get_node(*node).is_some_and(|node| node.status == NodeStatus::Up));
        self.used_at_ms.retain(|collection, _| metadata.copies.contains_key(collection));
        let mut rates = BTreeMap::<(CollectionId, &[usize]), u32>::new();
        for (collection, (columns, count)) in self.reports.values().flatten() {
            *rates.entry((*collection, columns)).or_default() += count;
        }
        let mut frequent: Vec<_> = rates.into_iter().filter(|(_, rate)| *rate >= MIN_LOOKUP_RATE).collect();
        // Of two keys of one collection, the more frequent one comes last and wins.
        frequent.sort_by_key(|(_, rate)| *rate);
        let mut changes = BTreeMap::new();
        for ((collection, columns), _) in frequent {
            // A partitioned table is split by key already, and its lookups name a partition.
            let item = metadata.catalog.get_item(collection).filter(|item| item.get_partition_count() == 1);
            match (metadata.find_copy(collection), item) {
                (Some(copy), _) if copy.columns == columns => {
                    self.used_at_ms.insert(collection, now_ms);
                }
                (None, Some(item)) => {
                    let copy = CopyDescriptor {
                        generation: metadata.last_generation + 1,
                        created_at: metadata.timestamp,
                        columns: columns.to_vec(),
                        column_count: item.get_columns().len(),
                    };
                    changes.insert(collection, Some(copy));
                }
                _ => {}
            }
        }
        for &collection in metadata.copies.keys() {
            let used_at_ms = *self.used_at_ms.entry(collection).or_insert(now_ms);
            if metadata.find_copy(collection).is_none() || now_ms >= used_at_ms + IDLE_TIMEOUT_MS {
                changes.entry(collection).or_insert(None);
            }
        }
        changes.into_iter().map(|(collection, copy)| MetadataChange::SetCopy(collection, copy)).collect()
    }
}

/// Lists the partitions of all copies. Each range of one lane is paired with one of the other as its replica.
pub(crate) fn list_paced_copies(metadata: &Metadata) -> Vec<PacedPartition> {
    let lanes = Lane::ALL.map(|lane| (lane, metadata.list_shards(lane)));
    let range_count = lanes.iter().map(|(_, shards)| shards.len()).max().unwrap_or(0);
    let mut partitions = Vec::new();
    for (&collection, copy) in metadata.copies.iter() {
        for index in 0..range_count {
            let replicas = lanes.iter().filter_map(|(lane, shards)| {
                let (node, shard) = shards.get(index * shards.len() / range_count)?;
                Some((PartitionId::new_copy(collection, copy.generation, *shard), *node, *lane))
            });
            partitions.push(replicas.collect());
        }
    }
    partitions
}
