//! The facts of a catalog that decide whether a statement is permitted, and what it does.
//!
//! The binder records them in a [`CatalogReadSet`]. For DDL, [`CatalogOp::Require`] makes the cut that commits the statement
//! check them again. A transaction therefore commits only if each statement would have the same effect at the commit timestamp.

use tidemark_repr::{SqlError, SqlResult, SqlState};

use crate::*;

/// A fact that a statement depends on. Roles are names, because [`CatalogOp::RequireRole`] precedes all conditions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the comment of each variant describes its fields")]
pub enum CatalogCondition {
    /// `name` refers to the item `id`, or to none.
    ItemName { name: QualifiedName, id: Option<CollectionId> },
    /// Whether the schema `name` exists.
    SchemaName { name: String, exists: bool },
    /// Whether the cluster `name` exists.
    ClusterName { name: String, exists: bool },
    /// Whether the role `name` exists.
    RoleName { name: String, exists: bool },
    /// Whether `schema` counts in the search path of `user`.
    SearchableSchema { user: String, schema: String, is_searchable: bool },
    /// `user` is a superuser.
    Superuser { user: String },
    /// The role `user` has `CREATE` on the database.
    SchemaCreator { user: String },
    /// `user` may alter and drop what `owner` owns.
    Ownership { user: String, owner: String },
    /// `user` may alter and drop `schema`.
    SchemaOwnership { user: String, schema: String },
    /// `user` has `privilege` on `schema`.
    SchemaPrivilege { user: String, schema: String, privilege: Privilege },
    /// `user` has `privilege` on the item `id`.
    ItemPrivilege { user: String, id: CollectionId, privilege: Privilege },
    /// `scope` has no other relations than `ids`.
    Relations { scope: RelationScope, ids: BTreeSet<CollectionId> },
    /// This many restores have started. A restore reassigns the identifiers that a transaction has reserved.
    RestoreCount(u32),
    /// The result of [`Catalog::search_item`].
    SearchResult { user: String, schemas: Vec<String>, name: String, id: Option<CollectionId> },
    /// The object identifier of the schema `name`, if it exists.
    SchemaOid { name: String, oid: Option<u32> },
    /// The result of [`Catalog::list_hidden_tables`].
    HiddenTables { user: String, id: CollectionId, tables: Vec<CollectionId> },
    /// This item has not been dropped or replaced.
    ItemExists(CollectionId),
    /// `table` has this many columns.
    ColumnCount { table: CollectionId, column_count: usize },
    /// This condition does not hold.
    Not(Box<CatalogCondition>),
    /// The item `id` has this [`Revision::number`].
    RevisionNumber { id: CollectionId, number: u32 },
    /// The item `id` has no other owner than `owner`.
    ItemOwner { id: CollectionId, owner: String },
    /// `schema` has no other owner than `owner`.
    SchemaOwner { schema: String, owner: String },
    /// The collection `id` has this retention.
    Retention { id: CollectionId, retain_history_ms: u64 },
    /// The materialized view `id` has this `PARTITIONS` option.
    PartitionOption { id: CollectionId, partition_count: Option<u32> },
}

impl CatalogCondition {
    /// Returns the item that the lookup of a relation name has found.
    pub(crate) fn get_found_item(&self) -> Option<CollectionId> {
        match self {
            Self::ItemName { id, .. } | Self::SearchResult { id, .. } => *id,
            _ => None,
        }
    }

    /// Returns the schema of a fact that the binder folds to a constant.
    pub(crate) fn get_schema(&self) -> Option<&str> {
        match self {
            Self::SearchableSchema { schema: name, .. } | Self::SchemaOid { name, .. } => Some(name),
            _ => None,
        }
    }
}

impl Item {
    /// Returns the condition that neither this definition nor that of a view below it changes.
    pub fn build_revision_condition(&self) -> CatalogCondition {
        CatalogCondition::RevisionNumber { id: self.id, number: self.revision.number }
    }

    /// Returns the condition that the item keeps its owner.
    pub fn build_owner_condition(&self) -> CatalogCondition {
        CatalogCondition::ItemOwner { id: self.id, owner: self.owner.clone() }
    }
}

/// A set of relations that a statement affects without naming each.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RelationScope {
    /// Those of a schema.
    Schema(String),
    /// The materialized views of a cluster.
    Cluster(ClusterId),
    /// These items and, transitively, the views that depend on them.
    Dependents(BTreeSet<CollectionId>),
    /// The indexes of a collection.
    Indexes(CollectionId),
}

impl Catalog {
    /// If `condition` is the lookup of a relation name, returns the item that it finds in this catalog.
    pub(crate) fn repeat_lookup(&self, condition: &CatalogCondition) -> Option<&Arc<Item>> {
        match condition {
            CatalogCondition::ItemName { name, .. } => self.find_item(&name.schema, &name.item),
            CatalogCondition::SearchResult { user, schemas, name, .. } => self.search_item(user, schemas, name),
            _ => None,
        }
    }

    /// Returns the condition that `name` keeps its present meaning.
    pub fn build_name_condition(&self, name: QualifiedName) -> CatalogCondition {
        CatalogCondition::ItemName { id: self.find_item(&name.schema, &name.item).map(|item| item.id), name }
    }

    /// Returns the condition that `scope` gains no relation.
    pub fn build_scope_condition(&self, scope: RelationScope) -> CatalogCondition {
        CatalogCondition::Relations { ids: self.list_relations(&scope), scope }
    }

    /// Returns the condition that no further restore starts.
    pub fn build_restore_condition(&self) -> CatalogCondition {
        CatalogCondition::RestoreCount(self.restores.count)
    }

    /// Returns the conditions under which `operation` drops no other relations than it would drop now.
    pub(crate) fn list_cascade_conditions(&self, operation: &CatalogOp) -> Vec<CatalogCondition> {
        let container = match operation {
            CatalogOp::DropItems { ids, cascade: true, .. } => {
                return vec![self.build_scope_condition(RelationScope::Dependents(ids.iter().copied().collect()))];
            }
            CatalogOp::DropSchema { name, cascade: true } => RelationScope::Schema(name.clone()),
            CatalogOp::DropCluster { id, cascade: true } => RelationScope::Cluster(*id),
            _ => return Vec::new(),
        };
        let dependents = RelationScope::Dependents(self.list_relations(&container));
        vec![self.build_scope_condition(container), self.build_scope_condition(dependents)]
    }

    fn list_relations(&self, scope: &RelationScope) -> BTreeSet<CollectionId> {
        let items: Vec<_> = match scope {
            RelationScope::Schema(name) => {
                let ids = self.get_schema(name).into_iter().flat_map(|schema| schema.items.values());
                ids.filter_map(|id| self.get_item(*id)).collect()
            }
            RelationScope::Cluster(id) => self
                .list_items()
                .filter(|item| item.as_materialized_view().is_some_and(|view| view.cluster == *id))
                .collect(),
            RelationScope::Dependents(roots) => self.list_transitive_dependents(roots.iter().copied()),
            RelationScope::Indexes(id) => return self.list_indexes(*id).map(|(index, _)| index.id).collect(),
        };
        items.into_iter().filter(|item| item.as_index().is_none()).map(|item| item.id).collect()
    }

    /// Fails with 42501 if `condition` is a privilege that was lost, and with 40001 if another one does not hold.
    pub fn check_condition(&self, condition: &CatalogCondition) -> SqlResult<()> {
        use CatalogCondition::*;
        match condition {
            ItemName { name, id } => {
                check_unchanged(self.find_item(&name.schema, &name.item).map(|item| item.id) == *id, "relation", name)
            }
            SchemaName { name, exists } => check_unchanged(self.get_schema(name).is_some() == *exists, "schema", name),
            ClusterName { name, exists } => {
                check_unchanged(self.find_cluster(name).is_some() == *exists, "cluster", name)
            }
            RoleName { name, exists } => check_unchanged(self.get_role(name).is_some() == *exists, "role", name),
            SearchableSchema { user, schema, is_searchable } => {
                check_unchanged(self.may_search_schema(user, schema) == *is_searchable, "the access to schema", schema)
            }
            SchemaCreator { user } => self.check_schema_creation(user),
            Superuser { user } => check_still_held(self.is_superuser(user), user, "a superuser"),
            Ownership { user, owner } => {
                check_still_held(self.has_ownership(user, owner), user, format_args!("a member of role \"{owner}\""))
            }
            SchemaOwnership { user, schema } => {
                let is_owner = self.has_ownership(user, &self.require_schema(schema)?.owner);
                check_still_held(is_owner, user, format_args!("an owner of schema {schema}"))
            }
            SchemaPrivilege { user, schema, privilege } => self.check_schema_privilege(user, schema, *privilege),
            ItemPrivilege { user, id, privilege } => {
                self.check_item_privilege(user, self.require_item(*id)?, *privilege)
            }
            Relations { scope, ids } => match self.list_relations(scope).difference(ids).next() {
                Some(id) => check_unchanged(false, "relation", &self.require_item(*id)?.name),
                None => Ok(()),
            },
            SearchResult { name, id, .. } => {
                check_unchanged(self.repeat_lookup(condition).map(|item| item.id) == *id, "relation", name)
            }
            SchemaOid { name, oid } => {
                check_unchanged(self.get_schema(name).map(|schema| schema.oid) == *oid, "schema", name)
            }
            HiddenTables { user, id, tables } => {
                check_unchanged(self.list_hidden_tables(user, *id) == *tables, "a privilege of role", user)
            }
            ItemExists(id) if self.items.contains_key(id) => Ok(()),
            ItemExists(id) if let Some(error) = self.find_superseded_error(*id) => Err(error),
            ItemExists(id) => {
                let message = format!("the relation with id {id} was dropped or replaced during the transaction");
                Err(SqlError::new(SqlState::UNDEFINED_TABLE, message))
            }
            ColumnCount { table, column_count } => self.check_no_added_column(*table, *column_count),
            RevisionNumber { id, number } => {
                let item = self.require_item(*id)?;
                check_unchanged(item.revision.number == *number, "the definition of", &item.name)
            }
            ItemOwner { id, owner } => self
                .get_item(*id)
                .map_or(Ok(()), |item| check_unchanged(item.owner == *owner, "the owner of", &item.name)),
            SchemaOwner { schema, owner } => {
                check_unchanged(self.require_schema(schema)?.owner == *owner, "the owner of schema", schema)
            }
            Retention { id, retain_history_ms } => {
                let item = self.require_item(*id)?;
                check_unchanged(item.get_retain_history_ms() == *retain_history_ms, "the retention of", &item.name)
            }
            PartitionOption { id, partition_count } => {
                let item = self.require_item(*id)?;
                let stored_count = item.as_materialized_view().and_then(|view| view.partition_count);
                check_unchanged(stored_count == *partition_count, "the partition count of", &item.name)
            }
            Not(negated) if self.check_condition(negated).is_err() => Ok(()),
            Not(_) => Err(build_concurrent_ddl_error("a privilege was granted")),
            RestoreCount(count) if *count == self.restores.count => Ok(()),
            RestoreCount(_) => Err(build_concurrent_ddl_error("a backup was restored")),
        }
    }
}

fn check_unchanged(is_unchanged: bool, subject: &str, name: impl std::fmt::Display) -> SqlResult<()> {
    if is_unchanged { Ok(()) } else { Err(build_concurrent_ddl_error(format_args!("{subject} {name} changed"))) }
}

fn check_still_held(is_held: bool, user: &str, status: impl std::fmt::Display) -> SqlResult<()> {
    if is_held {
        return Ok(());
    }
    let message = format!("permission denied: role \"{user}\" is no longer {status}");
    Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
}
