//! Serving copies as views: the identity over one range of a collection.

use std::sync::Arc;

use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{Item, ItemKind, MaterializedView};
use tidemark_expr::{Function, ScalarExpr};
use tidemark_repr::{ClusterId, HashRange, NodeId, PartitionId, planted};

fn find_shard(metadata: &Metadata, node: NodeId) -> Option<HashRange> {
    let shards = metadata.list_shards(metadata.get_lane(node)?);
    shards.into_iter().find(|(owner, _)| *owner == node).map(|(_, shard)| shard)
}

/// Lists the partitions of copies that `node` holds.
pub(crate) fn list_copies(metadata: &Metadata, node: NodeId) -> Vec<PartitionId> {
    let Some(shard) = find_shard(metadata, node) else { return Vec::new() };
    let collections = metadata.copies.keys();
    collections.filter_map(|id| Some(PartitionId::new_copy(*id, metadata.find_copy(*id)?.generation, shard))).collect()
}

/// Returns the definition of `partition`, which [`list_copies`] has returned.
pub(crate) fn define_copy(metadata: &Metadata, node: NodeId, partition: PartitionId) -> Option<Arc<Item>> {
    let (item, copy) = (metadata.catalog.get_item(partition.collection)?, metadata.find_copy(partition.collection)?);
    let key = copy.columns.iter().copied().map(ScalarExpr::Column).collect();
    let mut shard = find_shard(metadata, node)?;
    if planted::is_active("stale-copy-range") {
        shard.end = shard.end.min(shard.start + HashRange::SIZE / 2);
    }
    let view = MaterializedView {
        columns: item.get_columns().to_vec(),
        key_columns: item.get_key_columns().to_vec(),
        plan: item.build_get().filter(vec![ScalarExpr::new_call(Function::IsInRange(shard, None), key)]),
        query_sql: String::new(),
        environment: None,
        is_temporal: false,
        cluster: ClusterId(0),
        retain_history_ms: 0,
        partition_count: None,
    };
    Some(Arc::new(Item { kind: ItemKind::MaterializedView(view), created_at: copy.created_at, ..Item::clone(item) }))
}
