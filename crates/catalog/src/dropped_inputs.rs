//! Dropped collections that former definitions still read.
//!
//! # Invariant
//!
//! Every collection in the plan of a former definition is stored. A `DROP` removes the item and its name at once, and workers
//! keep its rows as a *dropped input* until no former definition of an existing view reaches it. The definition of a dropped
//! view ends at the drop, as if it were replaced, so its own inputs stay too.
//!
//! SQL never sees a dropped input. Only the code that places, hosts and streams collections uses [`Catalog::get_stored_item`].

use tidemark_repr::Timestamp;

use crate::*;

impl Catalog {
    /// Returns the item `id`, or its last version if it is a dropped input.
    pub fn get_stored_item(&self, id: CollectionId) -> Option<&Arc<Item>> {
        self.get_item(id).or_else(|| self.replacements.dropped_inputs.get(&id))
    }

    /// Lists all items, and then the dropped inputs.
    pub fn list_stored_items(&self) -> impl Iterator<Item = &Arc<Item>> {
        self.list_items().chain(self.list_dropped_inputs())
    }

    /// Lists the dropped collections whose rows workers keep.
    pub fn list_dropped_inputs(&self) -> impl Iterator<Item = &Arc<Item>> {
        self.replacements.dropped_inputs.values()
    }

    /// Returns whether the definition `view` reads a collection that is not stored. That holds only for a former definition
    /// whose input was dropped under disk format 3, which kept no dropped inputs.
    pub fn has_missing_input(&self, view: &Item) -> bool {
        view.list_plan_inputs().into_iter().any(|id| self.get_stored_item(id).is_none())
    }

    /// Returns the catalog in which a dataflow for the definition `view` is planned. It has only the stored inputs.
    pub fn extract_inputs(&self, view: &Item) -> Self {
        let items = view.list_plan_inputs().into_iter().filter_map(|id| Some((id, self.get_stored_item(id)?.clone())));
        Self { version: self.version, items: items.collect(), ..Self::default() }
    }

    /// Restores the invariant after the operations that led from `previous` to this catalog at `timestamp`.
    pub(crate) fn update_dropped_inputs(&mut self, previous: &Self, timestamp: Timestamp) {
        let readers = self.replacements.ended.iter().filter(|((id, _), _)| self.items.contains_key(id));
        let mut pending = Vec::from_iter(readers.flat_map(|(_, definition)| definition.list_plan_inputs()));
        let mut dropped_inputs = OrdMap::new();
        while let Some(id) = pending.pop() {
            let is_new = self.get_item(id).is_none() && !dropped_inputs.contains_key(&id);
            let Some(item) = previous.get_stored_item(id).filter(|_| is_new) else { continue };
            if previous.get_item(id).is_some() && item.as_materialized_view().is_some() {
                let definitions = previous.list_former_definitions(id).map(|(end, former)| ((id, end), former.clone()));
                self.replacements.ended.extend(definitions);
                self.keep_former_definition(item.clone(), timestamp);
            }
            pending.extend(self.list_former_definitions(id).flat_map(|(_, former)| former.list_plan_inputs()));
            dropped_inputs.insert(id, item.clone());
        }
        for item in previous.list_dropped_inputs().filter(|item| !dropped_inputs.contains_key(&item.id)) {
            self.remove_replacements(item.id);
        }
        self.replacements.dropped_inputs = dropped_inputs;
    }
}

impl Item {
    /// Lists the collections that the plan of a materialized view reads. Other items have none.
    pub fn list_plan_inputs(&self) -> BTreeSet<CollectionId> {
        self.as_materialized_view().map(|view| view.plan.list_collections()).unwrap_or_default()
    }
}
