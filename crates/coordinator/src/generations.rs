//! The life of the generations of views.

use tidemark_catalog::metadata::{LayoutChange, Metadata, MetadataChange};

/// Returns the changes that give each new view its first generation, and remove the layouts of dropped views.
pub(crate) fn update_layouts(metadata: &Metadata) -> Vec<MetadataChange> {
    let dropped = metadata.layouts.keys().filter(|view| metadata.catalog.get_item(**view).is_none());
    let mut changes: Vec<_> = dropped.map(|view| MetadataChange::ChangeLayout(*view, LayoutChange::Drop)).collect();
    let views = metadata.catalog.list_items().filter(|item| item.as_materialized_view().is_some());
    for item in views.filter(|item| !metadata.layouts.contains_key(&item.id)) {
        let change = LayoutChange::Add { generation: 0, range_count: 1, plan: None };
        changes.push(MetadataChange::ChangeLayout(item.id, change));
    }
    changes
}
