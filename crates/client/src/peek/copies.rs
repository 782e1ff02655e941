//! Lookups in serving copies: which workers hold the keys of a peek.

use smallvec::SmallVec;
use tidemark_catalog::Catalog;
use tidemark_protocol::peek::Peek;
use tidemark_repr::{NodeId, PartitionId, hash_key};
use tidemark_store::Selection;
use tidemark_timeline::Lane;

use crate::cluster::Routing;

/// At most one partition of a copy for each lane, with its worker.
pub(super) type CopyTargets = SmallVec<[(NodeId, PartitionId); 2]>;

/// Returns the healthy partitions of a copy that have all keys of `peek`. They answer for the whole collection.
pub(super) fn find_copies(routing: &Routing, peek: &Peek) -> CopyTargets {
    let find_targets = || {
        let routes = routing.metadata.find_copy_routes(peek.partition.collection, &routing.summary)?;
        let (_, keys) = peek.find_lookup().filter(|(columns, _)| *columns == routes.get_columns())?;
        let hashes: SmallVec<[u16; 8]> = keys.iter().map(|key| hash_key(key)).collect();
        let find_target = |lane| routes.find_partition(lane, |range| hashes.iter().all(|hash| range.contains(*hash)));
        Some(Lane::ALL.into_iter().filter_map(find_target).collect())
    };
    find_targets().unwrap_or_default()
}

/// Returns the number of leading `peeks` that together read their keys in the whole collection, if any do.
///
/// A query sends a key only to its partition if the key determines one, and otherwise to every partition in order.
pub(super) fn count_spanning_peeks(catalog: &Catalog, peeks: &[Peek]) -> Option<usize> {
    let first = peeks.first()?;
    let item = catalog.get_item(first.partition.collection)?;
    let partition_count = item.get_partition_count() as usize;
    if partition_count == 1 {
        return Some(1);
    }
    let is_repetition = |(index, peek): (u32, &Peek)| {
        peek.partition == PartitionId::new(item.id, index)
            && peek.selection == first.selection
            && peek.plan == first.plan
    };
    if peeks.get(..partition_count).is_some_and(|peeks| (0..).zip(peeks).all(is_repetition)) {
        return Some(partition_count);
    }
    let is_routed_by_key = match &first.selection {
        Selection::Keys { columns, .. } => {
            item.as_table()?.partition_columns.iter().all(|column| columns.contains(column))
        }
        _ => item.find_fixed_partition(&first.plan.as_ref()?.mfp) == Some(first.partition.index),
    };
    is_routed_by_key.then_some(1)
}
