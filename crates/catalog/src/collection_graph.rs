//! The metadata as a graph of collections and their replicas, which is the input of the retention function.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_repr::{CollectionId, NodeId, PartitionId, Timestamp};
use tidemark_timeline::{CollectionGraph, FrontierSummary};

use crate::metadata::{Metadata, NodeStatus};
use crate::{Catalog, Item};

/// An input that is less than this behind the snapshot of a view, as after its own rebuild, is about to reach it.
const MIN_INPUT_LAG_MS: u64 = 5000;

impl Metadata {
    /// Returns whether a worker that is up has a hydrated replica of `partition`.
    pub fn has_hydrated_replica(&self, summary: &FrontierSummary, partition: PartitionId) -> bool {
        let is_up = |node: NodeId| self.get_node(node).is_some_and(|node| node.status == NodeStatus::Up);
        self.get_replicas(partition).iter().any(|node| is_up(*node) && !summary.is_hydrating(partition, *node))
    }

    /// Returns whether the replica of `partition` on `node` cannot hydrate, because a transitive input is down or far behind.
    pub fn is_hydration_blocked(&self, summary: &FrontierSummary, partition: PartitionId, node: NodeId) -> bool {
        let Some(replica) = summary.exceptions.get(&(partition, node)).filter(|replica| !replica.is_hydrated) else {
            return false;
        };
        let is_unavailable = |input: PartitionId, node: NodeId| {
            // A worker that has not reported yet has the upper 0.
            let upper =
                summary.get_lagging_upper(input, node).filter(|upper| *upper > 0 && !summary.is_hydrating(input, node));
            self.get_node(node).is_none_or(|node| node.status != NodeStatus::Up)
                || upper.is_some_and(|upper| upper.saturating_add(MIN_INPUT_LAG_MS) < replica.upper)
        };
        let inputs = self.catalog.list_transitive_dependencies(partition.collection).into_iter();
        let inputs = inputs.filter(|item| item.id != partition.collection);
        inputs.flat_map(|item| self.list_partitions(item.id)).any(|input| {
            let nodes = self.get_replicas(input);
            !nodes.is_empty() && nodes.iter().all(|node| is_unavailable(input, *node))
        })
    }
}

impl Catalog {
    /// See [`CollectionGraph::list_new_inputs`].
    pub fn list_new_inputs(&self, after: Timestamp) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        // A statement can have moved to a definition that has ended before the leader has seen that move.
        let ended_views = self.list_ended_items(after).filter(move |(item, _)| {
            let is_new = item.renamed_at.max(item.revision.defined_at) > after;
            item.is_plain_view()
                && self.get_item(item.id).map_or(is_new, |current| current.dependencies != item.dependencies)
        });
        let ended_inputs =
            ended_views.flat_map(|(item, ended_at)| item.dependencies.iter().map(move |id| (*id, ended_at)));
        let changes = self.list_items().filter_map(move |item| {
            let changed_at = item.renamed_at.max(if item.is_plain_view() { item.revision.defined_at } else { 0 });
            (changed_at > after).then_some((item.id, changed_at))
        });
        changes.chain(ended_inputs).flat_map(|(id, changed_at)| {
            let inputs = self.list_reachable_items(id, Item::is_plain_view).into_iter();
            inputs.filter(|input| input.is_collection()).map(move |input| (input.id, changed_at))
        })
    }
}

impl CollectionGraph for Metadata {
    fn get_catalog_version(&self) -> u64 {
        self.catalog.get_version()
    }

    fn has_collection(&self, collection: CollectionId) -> bool {
        self.catalog.get_stored_item(collection).is_some()
    }

    fn list_retentions(&self) -> impl Iterator<Item = (CollectionId, Duration)> {
        let retaining = self.catalog.list_collections().filter(|item| item.get_retain_history_ms() > 0);
        retaining.map(|item| (item.id, Duration::from_millis(item.get_retain_history_ms())))
    }

    fn find_restore_timestamp(&self, collection: CollectionId) -> Option<Timestamp> {
        let item = self.catalog.get_item(collection)?;
        (self.catalog.get_first_timestamp(item) < item.created_at)
            .then(|| self.catalog.get_last_restore_end().max(item.created_at))
    }

    fn list_inputs(&self, collection: CollectionId) -> impl Iterator<Item = CollectionId> {
        let current = self.catalog.get_item(collection);
        let staged = self.catalog.get_staged_view(collection).map(|view| &view.item);
        let others = self.catalog.list_former_definitions(collection).map(|(_, item)| item).chain(staged);
        let is_additional =
            |id: &CollectionId| self.has_collection(*id) && current.is_none_or(|item| !item.dependencies.contains(id));
        // The plain views that those definitions name can have other inputs by now.
        let other_inputs = BTreeSet::from_iter(others.flat_map(|item| item.list_plan_inputs()).filter(is_additional));
        current.into_iter().flat_map(|item| &item.dependencies).copied().chain(other_inputs)
    }

    fn list_new_inputs(&self, after: Timestamp) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        self.catalog.list_new_inputs(after)
    }

    fn list_view_replicas(&self) -> impl Iterator<Item = (CollectionId, impl Iterator<Item = (PartitionId, NodeId)>)> {
        self.layouts.iter().map(|(&view, layout)| {
            let partitions = layout.list_partitions(view);
            (view, partitions.flat_map(|(partition, nodes)| nodes.iter().map(move |node| (partition, *node))))
        })
    }

    fn list_live_replicas(
        &self,
        view: CollectionId,
    ) -> impl Iterator<Item = (PartitionId, impl Iterator<Item = NodeId>)> {
        let generations = self.layouts.get(&view).into_iter().flat_map(|layout| layout.list_generations());
        let readable = generations.filter(|generation| generation.valid_from.is_some());
        let is_up = |node: &NodeId| self.nodes.get(node).is_some_and(|node| node.status == NodeStatus::Up);
        let partitions = readable.flat_map(move |generation| generation.list_partitions(view));
        partitions.map(move |(partition, nodes)| (partition, nodes.iter().copied().filter(is_up)))
    }

    fn list_table_replicas(&self) -> impl Iterator<Item = (PartitionId, &[NodeId])> {
        let tables = self.catalog.list_stored_items().filter(|item| item.as_table().is_some());
        tables.flat_map(|item| self.list_partitions(item.id)).map(|partition| (partition, self.get_replicas(partition)))
    }
}
