//! Serving copies as views: the identity over one range of a collection.

use std::sync::Arc;

use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{Item, ItemKind, MaterializedView};
use tidemark_expr::{Function, ScalarExpr};
use tidemark_repr::{ClusterId, NodeId, PartitionId, Stage, planted};

/// Lists the partitions of copies that `node` holds.
pub(crate) fn list_copies(metadata: &Metadata, node: NodeId) -> Vec<PartitionId> {
    let ranges = metadata.serving_ranges.iter().filter(|range| range.node == node);
    ranges.flat_map(|range| metadata.list_copy_partitions(range.range)).collect()
}

/// Returns the definition of `partition`, which [`list_copies`] has returned.
pub(crate) fn define_copy(metadata: &Metadata, node: NodeId, partition: PartitionId) -> Option<Arc<Item>> {
    let (item, copy) = (metadata.catalog.get_item(partition.collection)?, metadata.find_copy(partition.collection)?);
    let key = copy.columns.iter().copied().map(ScalarExpr::Column).collect();
    let Stage::Copy(mut range) = partition.stage else { return None };
    if planted::is_active("stale-copy-range") {
        let earlier = metadata.serving_ranges.iter().find(|other| other.node == node && other.range != range);
        range = earlier.map_or(range, |earlier| earlier.range);
    }
    let view = MaterializedView {
        columns: item.get_columns().to_vec(),
        key_columns: item.get_key_columns().to_vec(),
        plan: item.build_get().filter(vec![ScalarExpr::new_call(Function::IsInRange(range, None), key)]),
        query_sql: String::new(),
        environment: None,
        is_temporal: false,
        cluster: ClusterId(0),
        retain_history_ms: 0,
        partition_count: None,
        column_timestamps: Vec::new(),
        has_replaced_key: false,
    };
    Some(Arc::new(Item { kind: ItemKind::MaterializedView(view), created_at: copy.created_at, ..Item::clone(item) }))
}
