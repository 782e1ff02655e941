//! Partial copies of a catalog: for planning a stored view again, and for sending the catalog in several messages.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_expr::RelationExpr;
use tidemark_repr::{CollectionId, Row};

use crate::{Catalog, Item, ItemKind, Table};

/// Returns the number of columns that each input of `plan` had when the plan was bound.
pub fn find_input_arities(plan: &RelationExpr) -> BTreeMap<CollectionId, usize> {
    let mut arities = BTreeMap::new();
    plan.visit(&mut |operator| {
        if let RelationExpr::Get { collection, arity, .. } = operator {
            // Format 1 inlined the stored plan of a plain view, which can be older than an added column.
            let max_arity = arities.entry(*collection).or_insert(0);
            *max_arity = (*arity).max(*max_arity);
        }
    });
    arities
}

impl Table {
    /// Removes the added columns after the first `column_count`.
    pub(crate) fn truncate_columns(&mut self, column_count: usize) {
        let removed_count = self.columns.len() - column_count;
        self.columns.truncate(column_count);
        self.defaults.truncate(column_count);
        self.column_timestamps.truncate(self.column_timestamps.len().saturating_sub(removed_count));
        self.padding = Row::pack(self.padding.iter().take(self.padding.count_columns() - removed_count));
    }
}

impl Catalog {
    /// Returns a copy in which the inputs of `plan` have only the columns that they had when it was bound.
    pub fn restrict_columns(&self, plan: &RelationExpr) -> Self {
        let mut restricted = self.clone();
        for (id, arity) in find_input_arities(plan) {
            let Some(item) = restricted.items.get_mut(&id).filter(|item| item.get_columns().len() > arity) else {
                continue;
            };
            match &mut Arc::make_mut(item).kind {
                ItemKind::Table(table) => table.truncate_columns(arity),
                ItemKind::MaterializedView(view) => {
                    view.columns.truncate(arity);
                    if view.key_columns.iter().any(|index| *index >= arity) {
                        view.key_columns.clear();
                    }
                }
                ItemKind::View(_) | ItemKind::Index(_) => {}
            }
            restricted.indexes.remove(&id);
        }
        restricted
    }

    /// Removes the definitions of all items. The catalog is unusable until [`Self::insert_items`] has returned them.
    pub fn remove_items(&mut self) {
        self.items.clear();
    }

    /// Inserts the `items` that [`Self::remove_items`] has removed.
    pub fn insert_items(&mut self, items: Vec<Arc<Item>>) {
        self.dependents = Default::default();
        self.items.extend(items.into_iter().map(|item| (item.id, item)));
    }
}
