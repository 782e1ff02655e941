//! The catalog: schemas, clusters, roles and items. [`metadata`] adds the nodes and the placement of data.
//!
//! The catalog is a deterministic state machine. Every node applies the same [`CatalogOp`]s in the same order and
//! reaches the same state. Invariants: an item's dependencies exist and form no cycle, names are unique
//! within a schema, and identifiers are never reused.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod alter;
mod apply;
mod archives;
mod capacity;
mod collection_graph;
mod conditions;
mod copies;
pub mod copy_selection;
mod decode;
mod default_grants;
mod definition_summary;
mod dependencies;
mod dropped_inputs;
mod environment;
mod format;
mod former_names;
mod graph;
mod guards;
mod history;
mod item;
mod layout;
pub mod metadata;
mod migration;
mod node_memory;
mod parts;
mod physical_plan;
mod privileges;
mod read_set;
mod replacement;
mod reservations;
mod restore;
mod row_order;
mod source_operations;
mod sources;
mod stage_limits;
mod terminations;
mod unarchived_definitions;
mod witness_set;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tidemark_repr::{ClusterId, CollectionId, LogId, PartitionId};

pub use apply::{CatalogOp, GrantTarget, RoleOptions};
pub use apply::{SYSTEM_SCHEMAS, build_dependency_error, check_column_count};
pub use archives::RetainedTimes;
pub use capacity::{CatalogCapacity, count_message_bytes};
pub use conditions::{CatalogCondition, RelationScope};
pub use decode::{build_failing_plan, decode_with_definitions, has_load_error, is_failing_plan};
pub use default_grants::{DefaultGrant, DefaultScope};
pub use definition_summary::{DefinitionSummary, changes_query};
pub use dependencies::CatalogDependencies;
pub use environment::{InputItem, ViewEnvironment, ViewInput};
pub use format::{format_create_table, format_name, format_options, format_retention};
pub use guards::build_concurrent_ddl_error;
pub use history::{MAX_HISTORY_BYTES, build_unreadable_error};
pub use item::*;
pub use layout::check_partition_count;
pub use node_memory::CatalogMemory;
pub use parts::find_input_arities;
pub use physical_plan::{HotKeys, PhysicalPlan, StagePlan};
pub use privileges::list_privileged_roles;
pub use privileges::{RoleIdentity, build_dropped_error};
pub use read_set::{CatalogReadSet, SystemReads};
pub use replacement::{Revision, STAGING_LEASE_MS, StagedView, StagingOp};
pub use reservations::IdKind;
pub use restore::RestoreStep;
pub use row_order::{OrderOrigin, RowOrder};
pub use source_operations::{SourceOp, TableRequest, TableSelection, build_source_table};
pub use sources::{Credentials, PostgresConnection, Secret, Source, SourceCatalog, SourceTable, SslMode, Upstream};

/// The schema of a new catalog.
pub const DEFAULT_SCHEMA: &str = "public";
/// The superuser of a new catalog.
pub const DEFAULT_ROLE: &str = "postgres";
/// The object identifier of [`DEFAULT_ROLE`].
pub const DEFAULT_ROLE_OID: u32 = 10;
/// The name of the only database.
pub const DATABASE_NAME: &str = "postgres";
/// The grantee that stands for every role.
pub const PUBLIC_ROLE: &str = "public";
/// The predefined role that may read every relation.
pub const READ_ALL_ROLE: &str = "pg_read_all_data";
/// The predefined role that may write every table.
pub const WRITE_ALL_ROLE: &str = "pg_write_all_data";
/// The largest number of partitions of a table or a view.
pub const MAX_PARTITION_COUNT: u32 = 64;
/// The largest replication factor of a cluster.
pub const MAX_REPLICATION_FACTOR: u32 = 16;
/// The largest number of columns of a relation.
pub const MAX_COLUMN_COUNT: usize = 1600;
/// The name of the key column of a table without a primary key. SQL cannot refer to the column.
pub const HIDDEN_KEY_NAME: &str = "tidemark_row_id";
/// The first object identifier of schemas and roles that users create.
const FIRST_USER_OID: u32 = 10_000;

/// One version of the catalog. Its maps are persistent, so a clone takes constant time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    version: u64,
    #[serde(default)]
    last_invalidation_version: u64,
    next_item_id: u32,
    next_cluster_id: u32,
    next_oid: u32,
    schemas: OrdMap<String, Arc<Schema>>,
    clusters: OrdMap<ClusterId, Cluster>,
    roles: OrdMap<String, Arc<Role>>,
    items: OrdMap<CollectionId, Arc<Item>>,
    /// The indexes of each collection that has any, oldest first.
    indexes: OrdMap<CollectionId, Arc<Vec<CollectionId>>>,
    /// What restores have done to this catalog.
    #[serde(default)]
    restores: restore::RestoreState,
    #[serde(default)]
    reservations: Arc<reservations::Reservations>,
    #[serde(default = "history::CatalogHistory::new_unrecorded")]
    history: history::CatalogHistory,
    /// Present only between the decoding of an earlier format and [`CatalogOp::UpgradeHistory`].
    #[serde(default)]
    change_times: Option<Arc<history::ChangeTimes>>,
    #[serde(default)]
    replacements: replacement::Replacements,
    #[serde(skip)]
    dependents: graph::DependentIndex,
    #[serde(default)]
    sources: Arc<SourceCatalog>,
    /// See [`Self::with_privileges_of`].
    #[serde(skip)]
    current: Option<Arc<Catalog>>,
}

impl Default for Catalog {
    /// Creates a catalog with the schema `public`, the superuser `postgres` and no cluster.
    fn default() -> Self {
        let schema = Schema {
            oid: 2200,
            comment: None,
            owner: DEFAULT_ROLE.to_owned(),
            grants: Grants::from([(PUBLIC_ROLE.to_owned(), BTreeSet::from([Privilege::Usage]))]),
            items: OrdMap::new(),
        };
        let roles =
            [(DEFAULT_ROLE, DEFAULT_ROLE_OID), (READ_ALL_ROLE, 6181), (WRITE_ALL_ROLE, 6182)].map(|(name, oid)| {
                let is_superuser = name == DEFAULT_ROLE;
                let role = Role {
                    oid,
                    can_login: is_superuser,
                    is_superuser,
                    password_verifier: None,
                    is_password_removed: false,
                    is_password_suspended: false,
                    can_create_schemas: false,
                    settings: BTreeMap::new(),
                    default_grants: imbl::OrdSet::new(),
                    member_of: BTreeSet::new(),
                };
                (name.to_owned(), Arc::new(role))
            });
        Self {
            version: 0,
            last_invalidation_version: 0,
            next_item_id: 1,
            next_cluster_id: 1,
            next_oid: FIRST_USER_OID,
            schemas: OrdMap::from_iter([(DEFAULT_SCHEMA.to_owned(), Arc::new(schema))]),
            clusters: OrdMap::new(),
            roles: OrdMap::from_iter(roles),
            items: OrdMap::new(),
            indexes: OrdMap::new(),
            restores: restore::RestoreState::default(),
            reservations: Arc::default(),
            history: history::CatalogHistory::default(),
            change_times: None,
            replacements: replacement::Replacements::default(),
            dependents: graph::DependentIndex::default(),
            sources: Arc::default(),
            current: None,
        }
    }
}

impl Catalog {
    /// Returns the number of operations applied so far.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Returns the version that resulted from the last change that could invalidate the plan of a write.
    pub fn get_last_invalidation_version(&self) -> u64 {
        self.last_invalidation_version
    }

    /// Returns the item with identifier `id`.
    pub fn get_item(&self, id: CollectionId) -> Option<&Arc<Item>> {
        self.items.get(&id)
    }

    /// Returns the item `name` of `schema`.
    pub fn find_item(&self, schema: &str, name: &str) -> Option<&Arc<Item>> {
        self.items.get(self.schemas.get(schema)?.items.get(name)?)
    }

    /// Returns the item `name` of the first of `schemas` that has one and that the role `user` may search.
    ///
    /// If a rewound catalog finds none, the role's current access counts, so a grant also opens the earlier times.
    pub fn search_item(&self, user: &str, schemas: &[String], name: &str) -> Option<&Arc<Item>> {
        let mut items = schemas.iter().filter_map(|schema| self.find_item(schema, name));
        (items.clone().find(|item| self.may_search_schema(user, &item.name.schema)))
            .or_else(|| items.find(|item| self.get_current().may_search_schema(user, &item.name.schema)))
    }

    /// Returns a catalog that has only the items `ids`, and finds them only by [`Self::get_item`].
    pub fn extract_items(&self, ids: impl IntoIterator<Item = CollectionId>) -> Self {
        let items = ids.into_iter().filter_map(|id| Some((id, self.items.get(&id)?.clone()))).collect();
        Self { version: self.version, items, ..Self::default() }
    }

    /// Returns all items by identifier.
    pub fn list_items(&self) -> impl DoubleEndedIterator<Item = &Arc<Item>> {
        self.items.values()
    }

    /// Returns the tables and materialized views by identifier.
    pub fn list_collections(&self) -> impl DoubleEndedIterator<Item = &Arc<Item>> {
        self.list_items().filter(|item| item.is_collection())
    }

    /// Returns the secondary indexes of `collection`, each with its item. They are those of the [current](Self::get_current)
    /// catalog, because workers keep no others.
    pub fn list_indexes(&self, collection: CollectionId) -> impl Iterator<Item = (&Arc<Item>, &Index)> {
        let current = self.get_current();
        let earlier_item = self.current.as_ref().and_then(|_| self.get_item(collection));
        let column_count = earlier_item.map_or(usize::MAX, |item| item.get_columns().len());
        let ids = current.indexes.get(&collection).into_iter().flat_map(|ids| ids.iter());
        let indexes = ids.filter_map(|id| current.items.get(id)).filter_map(|item| Some((item, item.as_index()?)));
        indexes.filter(move |(_, index)| index.columns.iter().all(|column| *column < column_count))
    }

    /// Returns whether an item of this catalog is an index of `collection`.
    pub fn has_index(&self, collection: CollectionId) -> bool {
        self.indexes.get(&collection).is_some_and(|ids| !ids.is_empty())
    }

    /// Lists the columns of the primary key of `collection`, if it has one, and of each of its indexes.
    pub fn list_index_columns(&self, collection: CollectionId) -> impl Iterator<Item = &[usize]> {
        let key_columns = self.get_item(collection).map(|item| item.get_key_columns());
        let indexes = self.list_indexes(collection).map(|(_, index)| index.columns.as_slice());
        key_columns.filter(|columns| !columns.is_empty()).into_iter().chain(indexes)
    }

    /// Returns the tables that `id` reads, transitively. A table is its own base table.
    pub fn list_base_tables(&self, id: CollectionId) -> BTreeSet<CollectionId> {
        let items = self.list_transitive_dependencies(id).into_iter();
        items.filter(|item| item.as_table().is_some()).map(|item| item.id).collect()
    }

    /// Returns whether a temporal filter feeds `id`, so that it can change while its base tables do not.
    pub fn is_temporal(&self, id: CollectionId) -> bool {
        let mut items = self.list_transitive_dependencies(id).into_iter();
        items.any(|item| item.as_materialized_view().is_some_and(|view| view.is_temporal))
    }

    /// Returns the log of a table partition, or `None` if the collection is no table.
    pub fn get_log(&self, partition: PartitionId) -> Option<LogId> {
        self.get_item(partition.collection)?.get_log(partition.index)
    }

    /// Returns the schema `name`.
    pub fn get_schema(&self, name: &str) -> Option<&Schema> {
        self.schemas.get(name).map(Arc::as_ref)
    }

    /// Returns the schemas with their names, without the system schemas.
    pub fn list_schemas(&self) -> impl Iterator<Item = (&str, &Schema)> {
        self.schemas.iter().map(|(name, schema)| (name.as_str(), schema.as_ref()))
    }

    /// Returns the cluster with identifier `id`.
    pub fn get_cluster(&self, id: ClusterId) -> Option<&Cluster> {
        self.clusters.get(&id)
    }

    /// Returns the cluster `name`.
    pub fn find_cluster(&self, name: &str) -> Option<&Cluster> {
        self.clusters.values().find(|cluster| cluster.name == name)
    }

    /// Returns the clusters in creation order.
    pub fn list_clusters(&self) -> impl Iterator<Item = &Cluster> {
        self.clusters.values()
    }

    /// Returns the role `name`.
    pub fn get_role(&self, name: &str) -> Option<&Role> {
        self.roles.get(name).map(Arc::as_ref)
    }

    /// Returns the roles with their names.
    pub fn list_roles(&self) -> impl Iterator<Item = (&str, &Role)> {
        self.roles.iter().map(|(name, role)| (name.as_str(), role.as_ref()))
    }
}
