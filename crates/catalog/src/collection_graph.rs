//! The metadata as the input of the retention function.

use std::time::Duration;

use tidemark_repr::{CollectionId, NodeId, PartitionId};
use tidemark_timeline::CollectionGraph;

use crate::metadata::Metadata;

impl CollectionGraph for Metadata {
    fn get_catalog_version(&self) -> u64 {
        self.catalog.get_version()
    }

    fn has_collection(&self, collection: CollectionId) -> bool {
        self.catalog.get_item(collection).is_some()
    }

    fn list_retentions(&self) -> impl Iterator<Item = (CollectionId, Duration)> {
        let retaining = self.catalog.list_collections().filter(|item| item.get_retain_history_ms() > 0);
        retaining.map(|item| (item.id, Duration::from_millis(item.get_retain_history_ms())))
    }

    fn list_inputs(&self, collection: CollectionId) -> impl Iterator<Item = CollectionId> {
        self.catalog.get_item(collection).into_iter().flat_map(|item| &item.dependencies).copied()
    }

    fn list_view_replicas(&self) -> impl Iterator<Item = (CollectionId, impl Iterator<Item = (PartitionId, NodeId)>)> {
        self.layouts.iter().map(|(&view, layout)| {
            let partitions = layout.list_partitions(view);
            (view, partitions.flat_map(|(partition, nodes)| nodes.iter().map(move |node| (partition, *node))))
        })
    }

    fn list_table_replicas(&self) -> impl Iterator<Item = (PartitionId, &[NodeId])> {
        let tables = self.catalog.list_collections().filter(|item| item.as_table().is_some());
        tables.flat_map(|item| self.list_partitions(item.id)).map(|partition| (partition, self.get_replicas(partition)))
    }
}
