//! The dependency graph of the items.
//!
//! # Invariant
//!
//! The graph has no cycle. A new item has no dependents, and a replaced definition is refused if it reaches its own item.
//! Identifiers say nothing about the order, because a replaced view can read a newer relation.

use std::sync::OnceLock;

use imbl::OrdSet;
use tidemark_timeline::sort_by_dependencies;

use crate::*;

/// The pairs of an item and a direct dependent. They are derived from the items at the first use, and then maintained.
#[derive(Clone, Debug, Default)]
pub(crate) struct DependentIndex(OnceLock<OrdSet<(CollectionId, CollectionId)>>);

impl PartialEq for DependentIndex {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl DependentIndex {
    pub(crate) fn replace_edges(&mut self, previous: Option<&Item>, next: Option<&Item>) {
        if let Some(edges) = self.0.get_mut() {
            previous.into_iter().flat_map(list_edges).for_each(|edge| _ = edges.remove(&edge));
            edges.extend(next.into_iter().flat_map(list_edges));
        }
    }
}

fn list_edges(item: &Item) -> impl Iterator<Item = (CollectionId, CollectionId)> {
    item.dependencies.iter().map(|dependency| (*dependency, item.id))
}

impl Catalog {
    /// Lists the views and indexes whose definitions name `id`.
    pub fn list_dependents(&self, id: CollectionId) -> impl Iterator<Item = &Arc<Item>> {
        let edges = self.dependents.0.get_or_init(|| self.list_items().flat_map(|item| list_edges(item)).collect());
        let range = (id, CollectionId(0))..=(id, CollectionId(u32::MAX));
        edges.range(range).filter_map(|(_, dependent)| self.get_item(*dependent))
    }

    /// Returns `roots` and every item that depends on them, transitively. Each follows its dependencies.
    pub fn list_transitive_dependents(&self, roots: impl IntoIterator<Item = CollectionId>) -> Vec<&Arc<Item>> {
        let sorted = sort_by_dependencies(roots, |id| self.list_dependents(id).map(|item| item.id));
        sorted.into_iter().rev().filter_map(|id| self.get_item(id)).collect()
    }

    /// Returns all items, each after its dependencies and otherwise by identifier.
    pub fn list_items_in_dependency_order(&self) -> impl Iterator<Item = &Arc<Item>> {
        self.sort_dependencies(self.items.keys().copied(), |_| true).into_iter()
    }

    /// Returns `id` and every item that it depends on, transitively. Each precedes its dependencies.
    pub fn list_transitive_dependencies(&self, id: CollectionId) -> Vec<&Arc<Item>> {
        self.list_reachable_items(id, |_| true)
    }

    /// Like [`Self::list_transitive_dependencies`], with only the dependencies of the items for which `is_expanded` holds.
    pub fn list_reachable_items(&self, id: CollectionId, is_expanded: impl Fn(&Item) -> bool) -> Vec<&Arc<Item>> {
        let mut items = self.sort_dependencies([id], is_expanded);
        items.reverse();
        items
    }

    /// Returns `roots` and, transitively, the dependencies of the items for which `is_expanded` holds. Each follows those.
    pub fn sort_dependencies(
        &self,
        roots: impl IntoIterator<Item = CollectionId>,
        is_expanded: impl Fn(&Item) -> bool,
    ) -> Vec<&Arc<Item>> {
        let sorted = sort_by_dependencies(roots, |id| {
            self.get_item(id).filter(|item| is_expanded(item)).into_iter().flat_map(|item| &item.dependencies).copied()
        });
        sorted.into_iter().filter_map(|id| self.get_item(id)).collect()
    }
}
