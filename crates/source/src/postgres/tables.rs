//! The tables of a PostgreSQL source as of the batches produced so far, which can be ahead of the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_catalog::{Catalog, CatalogOp, Item, Source, SourceOp};
use tidemark_repr::{CollectionId, SqlError, SqlResult};

use super::schema::{Publication, TableDescription};
use super::slots::SystemIdentity;
use super::watched_relations::WatchedRelations;
use crate::batch::Batch;
use crate::error::SourceResult;

/// The content of [`Source::state`], as JSON. A new field needs a default.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredState {
    pub identity: SystemIdentity,
    /// Empty before the first snapshot.
    pub slot: String,
    /// The tables that have a snapshot, by [ordinal](Item::get_ordinal), which a restore keeps.
    tables: BTreeMap<u32, TableDescription>,
    /// By ordinal.
    #[serde(default)]
    watched_relations: BTreeMap<u32, WatchedRelations>,
}

impl StoredState {
    pub fn load_state(source: &Source) -> SqlResult<Self> {
        let state = source.state.as_deref().map_or_else(|| Ok(Self::default()), serde_json::from_str);
        state.map_err(|error| SqlError::internal(format!("the state of source {} is malformed: {error}", source.name)))
    }
}

#[derive(Clone)]
pub struct Tables<'a> {
    source: &'a Source,
    catalog: Catalog,
    pub state: StoredState,
    /// The DDL that no batch has yet. `None` if the state is unchanged too.
    pending_operations: Option<Vec<CatalogOp>>,
    /// The last transaction in the stream that has truncated each upstream table.
    truncations: BTreeMap<u32, u32>,
}

impl<'a> Tables<'a> {
    pub fn new(source: &'a Source, catalog: &Catalog) -> SqlResult<Self> {
        let state = StoredState::load_state(source)?;
        Ok(Self { source, catalog: catalog.clone(), state, pending_operations: None, truncations: BTreeMap::new() })
    }

    /// Returns the table that follows the upstream table `oid`.
    pub fn find_table(&self, oid: u32) -> Option<(&Arc<Item>, &TableDescription)> {
        let mut items = self.source.tables.iter().filter_map(|table| self.catalog.get_item(table.id));
        items
            .find_map(|item| Some((item, self.state.tables.get(&item.get_ordinal()).filter(|table| table.oid == oid)?)))
    }

    /// Lists the upstream's tables and their partitions.
    pub fn list_upstream_oids(&self) -> Vec<u32> {
        self.state.tables.values().flat_map(|table| table.files.keys().copied().chain([table.oid])).collect()
    }

    /// Lists the tables whose description does not explain why a change of the partition `leaf` is sent as one of `root`.
    pub fn list_tables_contradicted_by(&self, root: u32, leaf: u32) -> BTreeSet<CollectionId> {
        let items = self.source.tables.iter().filter_map(|table| self.catalog.get_item(table.id));
        let is_contradicted = |table: &TableDescription| (table.oid == root) != table.files.contains_key(&leaf);
        items
            .filter(|item| self.state.tables.get(&item.get_ordinal()).is_some_and(is_contradicted))
            .map(|item| item.id)
            .collect()
    }

    /// Returns the number of changes to the definitions that no batch has yet.
    pub fn count_pending_operations(&self) -> usize {
        self.pending_operations.as_ref().map_or(0, Vec::len)
    }

    pub fn record_truncation(&mut self, oid: u32, transaction_id: u32) {
        self.truncations.insert(oid, transaction_id);
    }

    /// Lists the tables that need a snapshot to follow `publication`. Fails if one cannot follow it at all.
    pub fn list_stale_tables(&self, publication: &Publication) -> SourceResult<BTreeSet<CollectionId>> {
        let mut stale_tables = BTreeSet::new();
        for table in &self.source.tables {
            let (item, current) =
                (self.catalog.require_item(table.id)?, publication.require_table(&table.upstream_name)?);
            current.plan_alterations(item)?;
            let is_continued = self.state.tables.get(&item.get_ordinal()).is_some_and(|stored| {
                stored.is_continued_by(current, item, self.truncations.get(&stored.oid).copied())
            });
            if !is_continued {
                stale_tables.insert(table.id);
            }
        }
        Ok(stale_tables)
    }

    /// Returns whether the table `id` would not be stale if the stream had a `TRUNCATE` by the last transaction that has changed its file.
    pub fn may_await_truncation(&self, id: CollectionId, publication: &Publication) -> bool {
        self.catalog.get_item(id).is_some_and(|item| {
            self.state.tables.get(&item.get_ordinal()).is_some_and(|stored| {
                let current = publication.require_table(&stored.name);
                current.is_ok_and(|current| stored.is_continued_by(current, item, current.last_transaction_id))
            })
        })
    }

    /// Returns whether the snapshot of the table `id` has one text for each value, although `publication` has changed since.
    pub fn has_type_versions_of(&self, id: CollectionId, publication: &Publication) -> bool {
        let stored = self.catalog.get_item(id).and_then(|item| self.state.tables.get(&item.get_ordinal()));
        stored.is_some_and(|stored| {
            publication.require_table(&stored.name).is_ok_and(|current| stored.has_type_versions_of(current))
        })
    }

    /// Returns whether the upstream must keep its deleted catalog rows until a check has counted them.
    pub fn must_check_before_confirmation(&self) -> bool {
        self.state.tables.values().any(|table| table.filter_traces.must_precede_confirmation())
    }

    /// Gives the tables for which `is_selected` holds their definitions in `publication`, and returns them. The caller must take the
    /// snapshots of all that are stale.
    pub fn adopt_definitions(
        &mut self,
        publication: &Publication,
        is_selected: impl Fn(CollectionId) -> bool,
    ) -> SourceResult<Vec<(Arc<Item>, TableDescription)>> {
        let Source { name, version, tables, .. } = self.source;
        let mut adopted = Vec::new();
        for table in tables.iter().filter(|table| is_selected(table.id)) {
            let (item, current) =
                (self.catalog.require_item(table.id)?, publication.require_table(&table.upstream_name)?);
            let operations = current.plan_alterations(item)?;
            if self.state.tables.insert(item.get_ordinal(), current.clone()).as_ref() != Some(current) {
                self.pending_operations.get_or_insert_default().extend(operations.clone());
                let update =
                    SourceOp::RecordState { name: name.clone(), version: *version, state: String::new(), operations };
                self.catalog.apply(&update.into(), 0)?;
            }
            adopted.push((self.catalog.require_item(table.id)?.clone(), current.clone()));
        }
        Ok(adopted)
    }

    /// Records what the new snapshot of `item` may name.
    pub fn set_watched_relations(&mut self, item: &Item, relations: Option<WatchedRelations>) {
        let (watched, ordinal) = (&mut self.state.watched_relations, item.get_ordinal());
        let previous = watched.remove(&ordinal);
        watched.extend(relations.clone().map(|relations| (ordinal, relations)));
        if previous != relations {
            self.mark_changed();
        }
    }

    pub fn list_watched_relations(&self) -> Vec<(CollectionId, &WatchedRelations)> {
        let items = self.source.tables.iter().filter_map(|table| self.catalog.get_item(table.id));
        items.filter_map(|item| Some((item.id, self.state.watched_relations.get(&item.get_ordinal())?))).collect()
    }

    /// Makes the next batch store the state.
    pub fn mark_changed(&mut self) {
        self.pending_operations.get_or_insert_default();
    }

    /// Moves the changes of the state and of the definitions to `batch`.
    pub fn complete_batch(&mut self, batch: &mut Batch) {
        if let Some(operations) = self.pending_operations.take() {
            batch.operations = operations;
            batch.state = Some(serde_json::to_string(&self.state).expect("the keys of all maps are numbers"));
        }
    }
}
