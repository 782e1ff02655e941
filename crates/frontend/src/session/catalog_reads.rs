//! What the statements of a transaction have read from the catalog, for its commit to validate.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_catalog::{Catalog, CatalogCondition, CatalogReadSet};

/// Most transactions never write, so they derive no conditions until they have this many distinct plans.
const MAX_READ_SET_COUNT: usize = 64;

/// The reads at one snapshot.
#[derive(Default)]
pub struct CatalogReads {
    read_sets: Vec<Arc<CatalogReadSet>>,
    /// Those of the statements that are no longer in `read_sets`.
    conditions: BTreeSet<CatalogCondition>,
    /// Whether a stale query has used a definition that DDL has changed since, so that no change can commit.
    pub has_earlier_definitions: bool,
}

impl CatalogReads {
    /// Records the `read_set` of a statement whose snapshot has the `committed` catalog.
    pub fn record_statement(&mut self, read_set: &Arc<CatalogReadSet>, committed: &Catalog) {
        if !self.read_sets.iter().any(|other| Arc::ptr_eq(other, read_set)) {
            self.read_sets.push(read_set.clone());
        }
        if self.read_sets.len() == MAX_READ_SET_COUNT {
            self.conditions = self.take_conditions(committed);
        }
    }

    /// Removes and returns the conditions under which all relation names keep their meaning.
    pub fn take_conditions(&mut self, committed: &Catalog) -> BTreeSet<CatalogCondition> {
        self.conditions.extend(self.read_sets.drain(..).flat_map(|read_set| read_set.list_name_conditions(committed)));
        std::mem::take(&mut self.conditions)
    }
}
