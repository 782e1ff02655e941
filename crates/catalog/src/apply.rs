//! Changes to the catalog.
//!
//! An operation is bound against one version of the catalog and applied to a later one, so `apply` validates it
//! again. An operation that fails leaves the catalog unchanged.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{ClusterId, CollectionId, Column, Row, SqlError, SqlResult, SqlState, Timestamp};

use crate::history::ObjectVersion;
use crate::*;

/// The schemas that hold system relations.
pub const SYSTEM_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "tidemark"];

/// One change to the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CatalogOp {
    /// Creates an item with the next identifier.
    CreateItem {
        /// The name.
        name: QualifiedName,
        /// The owning role.
        owner: String,
        /// The text of the statement.
        create_sql: String,
        /// The items that the definition names directly.
        dependencies: BTreeSet<CollectionId>,
        /// The definition.
        kind: Box<ItemKind>,
        /// Whether an existing item of that name makes the operation a no-op rather than an error.
        if_not_exists: bool,
    },
    /// Replaces a plain view with one that has the next identifier. It keeps the owner, grants and object identifier, and may
    /// have other columns.
    ReplaceView {
        /// The name.
        name: QualifiedName,
        /// The [ordinal](Item::get_ordinal) of the view whose ownership the binder checked.
        ordinal: u32,
        /// The text of the statement.
        create_sql: String,
        /// The items that the definition names directly.
        dependencies: BTreeSet<CollectionId>,
        /// The definition.
        kind: Box<ItemKind>,
    },
    /// Replaces the plan of a materialized view that no worker maintains yet.
    RebindView {
        /// The view.
        id: CollectionId,
        /// The definition, which has the same columns.
        view: Box<MaterializedView>,
    },
    /// Drops items and their indexes.
    DropItems {
        /// The items.
        ids: Vec<CollectionId>,
        /// Whether items that no longer exist are skipped.
        if_exists: bool,
        /// Whether dependent views are dropped too, rather than causing an error.
        cascade: bool,
    },
    /// Appends a column to a table.
    AddColumn {
        /// The table.
        table: CollectionId,
        /// The column.
        column: Column,
        /// The default for new rows.
        default: Option<StoredExpr>,
        /// One datum: the value of the column in existing rows.
        existing_value: Row,
    },
    /// Sets the `RETAIN HISTORY` duration of a collection.
    SetRetainHistory {
        /// The table or materialized view.
        id: CollectionId,
        /// The duration.
        retain_history_ms: u64,
    },
    /// Creates a schema.
    CreateSchema {
        /// The name.
        name: String,
        /// The owning role.
        owner: String,
        /// Whether an existing schema makes the operation a no-op.
        if_not_exists: bool,
    },
    /// Drops a schema.
    DropSchema {
        /// The name.
        name: String,
        /// Whether its items are dropped too, rather than causing an error.
        cascade: bool,
    },
    /// Creates a cluster with the next identifier.
    CreateCluster {
        /// The name.
        name: String,
        /// The number of replicas of each view.
        replication_factor: u32,
        /// Whether an existing cluster makes the operation a no-op.
        if_not_exists: bool,
    },
    /// Sets the replication factor of a cluster.
    AlterCluster {
        /// The cluster.
        id: ClusterId,
        /// The number of replicas of each view.
        replication_factor: u32,
    },
    /// Drops a cluster.
    DropCluster {
        /// The cluster.
        id: ClusterId,
        /// Whether its views are dropped too, rather than causing an error.
        cascade: bool,
    },
    /// Creates a role.
    CreateRole {
        /// The name.
        name: String,
        /// The attributes.
        options: RoleOptions,
    },
    /// Changes the attributes of a role.
    AlterRole {
        /// The name.
        name: String,
        /// The attributes to change.
        options: RoleOptions,
    },
    /// Drops a role that owns nothing, with its privileges and memberships.
    DropRole {
        /// The name.
        name: String,
    },
    /// Grants or revokes privileges.
    SetPrivileges {
        /// The object.
        target: GrantTarget,
        /// The role, or `public`.
        grantee: String,
        /// The privileges.
        privileges: BTreeSet<Privilege>,
        /// Whether they are granted rather than revoked.
        is_granted: bool,
    },
    /// Fails with 40001 unless the catalog has this version.
    RequireVersion(u64),
    /// Grants or revokes membership in a role.
    SetMembership {
        /// The group.
        role: String,
        /// The role that inherits the privileges of the group.
        member: String,
        /// Whether membership is granted rather than revoked.
        is_granted: bool,
    },
    /// Adds or removes a default grant.
    SetDefaultGrant {
        /// The role whose new objects get it.
        owner: String,
        /// The grant.
        grant: DefaultGrant,
        /// Whether it is added.
        is_granted: bool,
    },
    /// Fails with 42501 if this role has been dropped. It guards the operations of a session, which name its role.
    RequireRole(RoleIdentity),
    /// Applies one step of the restore of a backup.
    Restore {
        /// Identifies the backup.
        backup_timestamp: Timestamp,
        /// The step.
        step: RestoreStep,
    },
    /// Takes identifiers for [`CatalogOp::CreateWithId`] out of their sequence.
    ReserveIds {
        /// A random number for [`Catalog::find_reserved_ids`].
        token: u64,
        /// The sequence.
        kind: IdKind,
        /// The number of identifiers.
        count: u32,
    },
    /// Requests the logs of a table that will be created together with its first rows.
    ReserveLogs {
        /// The table's number of partitions.
        partition_count: u32,
    },
    /// Creates an object with a reserved identifier instead of the next one.
    CreateWithId {
        /// The identifier.
        id: u32,
        /// An operation that has an [`IdKind`].
        operation: Box<CatalogOp>,
    },
    /// Fails with 40001 if a column has been added to a table.
    RequireColumnCount {
        /// The table.
        table: CollectionId,
        /// Its expected number of columns.
        column_count: usize,
    },
    /// Fails with 40001 if another materialized view than `views` reads a table.
    RequireReaders {
        /// The table.
        table: CollectionId,
        /// The expected views.
        views: BTreeSet<CollectionId>,
    },
    /// Sets or resets the `PARTITIONS` option of a materialized view.
    SetPartitionCount {
        /// The view.
        id: CollectionId,
        /// The number, or `None` to let the coordinator choose.
        partition_count: Option<u32>,
    },
    /// Fails unless a fact that the binder read still holds.
    Require(CatalogCondition),
    /// Fails with 40001 unless `operations` would have the outcome that a rolled-back statement has seen.
    RequireOutcome {
        /// They are applied only to a copy of the catalog.
        operations: Vec<CatalogOp>,
        /// The index and the error of the first that fails, or `None` if all succeed.
        failure: Option<(usize, SqlState)>,
    },
    /// Evicts the versions that ended at or before `since`. It changes no object and no catalog version.
    CompactHistory {
        /// The oldest hold.
        since: Timestamp,
    },
    /// See [`Catalog::plan_history_upgrade`].
    UpgradeHistory {
        /// Earlier DDL has no stored time.
        dated_from: Timestamp,
        /// No DDL is later.
        stored_at: Timestamp,
    },
    /// Makes every password invalid until it is set again. Releases before a32ec70 acknowledged `PASSWORD NULL` without
    /// storing it, and left no trace of the roles concerned.
    SuspendPasswords,
    /// Gives an item another name or schema. The indexes of a collection move with it.
    RenameItem {
        /// The item.
        id: CollectionId,
        /// The new name.
        name: QualifiedName,
    },
    /// Renames a schema.
    RenameSchema {
        /// The current name.
        name: String,
        /// The new name.
        new_name: String,
    },
    /// Exchanges the names of two schemas.
    SwapSchemas(String, String),
    /// Transfers an item with its indexes, or a schema.
    SetOwner {
        /// The object.
        target: GrantTarget,
        /// The new owner.
        owner: String,
    },
    /// Replaces the columns, defaults and constraints of a table. Its stored rows must be valid under both definitions.
    AlterTable {
        /// The table.
        id: CollectionId,
        /// The definition, which has as many stored columns.
        table: Box<Table>,
    },
    /// Gives a plain or a materialized view another definition from the timestamp of the commit on.
    ReplaceDefinition {
        /// The view.
        id: CollectionId,
        /// The text of the statement.
        create_sql: String,
        /// The items that the definition names directly.
        dependencies: BTreeSet<CollectionId>,
        /// The definition, whose columns start with the previous ones. The retention and the partition count stay.
        kind: Box<ItemKind>,
    },
    /// Changes the staged or the former definitions. It changes no object and no catalog version.
    Staging(StagingOp),
    /// Changes a secret, a connection or a source.
    Source(Box<SourceOp>),
    /// Sets or removes a comment.
    SetComment {
        /// The item or the schema.
        target: GrantTarget,
        /// The stored column of an item, if the comment is on one.
        column: Option<usize>,
        /// The text.
        comment: Option<String>,
    },
    /// Like [`CatalogOp::RebindView`], for a plain view.
    RebindPlainView {
        /// The view.
        id: CollectionId,
        /// The definition, which has the same text.
        view: Box<View>,
    },
    /// Replaces the environment of a view with one in which its text computes the same rows.
    SetViewEnvironment {
        /// The plain or materialized view.
        id: CollectionId,
        /// The environment.
        environment: ViewEnvironment,
    },
    /// Creates a table with the next identifier, which takes the name, the object identifier, the owner, the grants and the
    /// comments of another one. The same transaction must drop that.
    SupersedeTable {
        /// The other table.
        id: CollectionId,
        /// Its name in its schema until it is dropped.
        temporary_name: String,
        /// The definition, whose columns have the same indexes.
        table: Box<Table>,
    },
}

/// The object of a privilege.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GrantTarget {
    /// A table or view.
    Item(CollectionId),
    /// A schema.
    Schema(String),
}

/// Attributes of a role. `None` leaves an attribute unchanged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleOptions {
    /// `LOGIN` or `NOLOGIN`.
    pub can_login: Option<bool>,
    /// `SUPERUSER` or `NOSUPERUSER`.
    pub is_superuser: Option<bool>,
    /// The new SCRAM verifier. The binder stores the `PASSWORD` literal here,
    /// and the frontend replaces it with its verifier before it submits the operation.
    pub password_verifier: Option<String>,
    /// `PASSWORD NULL`. It is no nested `Option`, because MessagePack writes `Some(None)` as `None`.
    #[serde(default)]
    pub removes_password: bool,
    /// `CREATE` on the database.
    #[serde(default)]
    pub can_create_schemas: Option<bool>,
    /// `RESET ALL`.
    #[serde(default)]
    pub resets_settings: bool,
    /// `SET` of a setting, or without a value `RESET`.
    #[serde(default)]
    pub setting: Option<(String, Option<String>)>,
}

impl Catalog {
    /// Applies all of `operations` at `timestamp`, or none of them if one fails.
    pub fn apply_all(&mut self, operations: &[CatalogOp], timestamp: Timestamp) -> SqlResult<()> {
        let mut next = self.clone();
        operations.iter().try_for_each(|operation| next.apply(operation, timestamp))?;
        *self = next;
        Ok(())
    }

    /// Validates and applies `operation` at `timestamp`. On an error the catalog is unchanged.
    pub fn apply(&mut self, operation: &CatalogOp, timestamp: Timestamp) -> SqlResult<()> {
        // The registration of a compute worker can create a cluster at any time.
        if !matches!(
            operation,
            CatalogOp::Restore { .. }
                | CatalogOp::CreateCluster { .. }
                | CatalogOp::RebindView { .. }
                | CatalogOp::RebindPlainView { .. }
                | CatalogOp::SuspendPasswords
                | CatalogOp::RequireRole(_)
                | CatalogOp::Require(_)
                | CatalogOp::CompactHistory { .. }
                | CatalogOp::UpgradeHistory { .. }
        ) {
            self.check_no_restore()?;
        }
        self.check_source_tables(operation)?;
        let may_invalidate_writes = self.may_invalidate_writes(operation);
        let is_skipped = self.is_skipped(operation);
        match operation {
            CatalogOp::Restore { backup_timestamp, step } => {
                self.apply_restore_step(*backup_timestamp, step, timestamp)?;
                self.history.advance_to(timestamp);
            }
            CatalogOp::RequireOutcome { operations, failure } => return self.check_outcome(operations, *failure),
            CatalogOp::CompactHistory { since } => {
                self.history.evict_versions(*since);
                return Ok(());
            }
            CatalogOp::UpgradeHistory { dated_from, stored_at } => {
                self.upgrade_history(*dated_from, *stored_at);
                return Ok(());
            }
            CatalogOp::Staging(operation) => return self.apply_staging(operation, timestamp),
            CatalogOp::RequireRole(user) => return self.check_role_exists(user),
            CatalogOp::Require(condition) => return self.check_condition(condition),
            CatalogOp::RequireColumnCount { table, column_count } => {
                return self.check_no_added_column(*table, *column_count);
            }
            CatalogOp::RequireReaders { table, views } => return self.check_no_added_reader(*table, views),
            CatalogOp::ReserveIds { token, kind, count } => return self.reserve_ids(*token, *kind, *count),
            CatalogOp::ReserveLogs { partition_count } => {
                self.reserve_logs(*partition_count);
                return Ok(());
            }
            CatalogOp::CreateWithId { id, operation } => return self.create_with_id(*id, operation, timestamp),
            CatalogOp::RequireVersion(version) if *version == self.version => return Ok(()),
            CatalogOp::RequireVersion(_) => return Err(build_concurrent_ddl_error("the catalog changed")),
            _ if is_skipped => {}
            CatalogOp::CreateItem { name, owner, create_sql, dependencies, kind, .. } => self.create_item(Item {
                id: CollectionId(self.next_item_id),
                id_offset: self.restores.item_id_offset,
                inherited_ordinal: None,
                name: name.clone(),
                created_at: timestamp,
                retention_start: 0,
                renamed_at: 0,
                comments: BTreeMap::new(),
                revision: Revision::default(),
                definition_summary: None,
                owner: owner.clone(),
                grants: self.collect_item_grants(owner, &name.schema, kind)?,
                create_sql: create_sql.clone(),
                dependencies: dependencies.clone(),
                kind: (**kind).clone(),
            })?,
            CatalogOp::ReplaceView { name, ordinal, create_sql, dependencies, kind } => {
                let old = self.find_item(&name.schema, &name.item).filter(|item| item.get_ordinal() == *ordinal);
                let old =
                    old.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_TABLE, format!("view {name} was dropped")))?;
                let new = Item {
                    id: CollectionId(self.next_item_id),
                    inherited_ordinal: Some(*ordinal),
                    created_at: timestamp,
                    create_sql: create_sql.clone(),
                    dependencies: dependencies.clone(),
                    kind: (**kind).clone(),
                    ..(**old).clone()
                };
                self.replace_item(old.id, new)?;
            }
            CatalogOp::ReplaceDefinition { id, create_sql, dependencies, kind } => {
                let (create_sql, dependencies, kind) = (create_sql.clone(), dependencies.clone(), (**kind).clone());
                let item = Item { create_sql, dependencies, kind, ..Item::clone(self.require_item(*id)?) };
                self.replace_definition(item, timestamp)?;
            }
            CatalogOp::RenameItem { id, name } => self.rename_item(*id, name, timestamp)?,
            CatalogOp::RenameSchema { name, new_name } => self.rename_schema(name, new_name, timestamp)?,
            CatalogOp::SwapSchemas(first, second) => self.swap_schemas(first, second, timestamp)?,
            CatalogOp::SetOwner { target, owner } => self.set_owner(target, owner, timestamp)?,
            CatalogOp::SetComment { target, column, comment } => {
                self.set_comment(target, *column, comment.clone(), timestamp)?
            }
            CatalogOp::AlterTable { id, table } => self.alter_table(*id, table, timestamp)?,
            CatalogOp::RebindView { id, view } => {
                self.modify_item(*id)?.kind = ItemKind::MaterializedView((**view).clone());
            }
            CatalogOp::RebindPlainView { id, view } => self.modify_item(*id)?.kind = ItemKind::View((**view).clone()),
            CatalogOp::SetViewEnvironment { id, environment } => {
                self.set_view_environment(*id, environment, timestamp)?
            }
            CatalogOp::SupersedeTable { id, temporary_name, table } => {
                self.supersede_table(*id, temporary_name, table, timestamp)?;
            }
            CatalogOp::DropItems { ids, if_exists, cascade } => {
                if !if_exists {
                    ids.iter().try_for_each(|id| self.require_item(*id).map(drop))?;
                }
                self.drop_items(ids.iter().copied().collect(), *cascade, timestamp)?;
            }
            CatalogOp::AddColumn { table, column, default, existing_value } => {
                self.alter_item(*table, timestamp, |item| {
                    add_column(item, column, default, existing_value, timestamp)
                })?;
            }
            CatalogOp::SetRetainHistory { id, retain_history_ms } => {
                self.alter_item(*id, timestamp, |item| set_retention(item, *retain_history_ms, timestamp))?;
            }
            CatalogOp::SetPartitionCount { id, partition_count } => {
                self.alter_item(*id, timestamp, |item| set_partition_count(item, *partition_count))?;
            }
            CatalogOp::CreateSchema { name, owner, .. } => self.create_schema(name, owner, timestamp)?,
            CatalogOp::DropSchema { name, cascade } => self.drop_schema(name, *cascade, timestamp)?,
            CatalogOp::CreateCluster { name, replication_factor, .. } => {
                self.create_cluster(name, *replication_factor, timestamp)?;
            }
            CatalogOp::AlterCluster { id, replication_factor } => {
                check_replication_factor(*replication_factor)?;
                let cluster = self.clusters.get(id).ok_or_else(|| build_dropped_cluster_error(*id))?;
                let cluster = Cluster { replication_factor: *replication_factor, ..cluster.clone() };
                self.write_version(ObjectVersion::Cluster(*id, Some(cluster)), timestamp);
            }
            CatalogOp::DropCluster { id, cascade } => self.drop_cluster(*id, *cascade, timestamp)?,
            CatalogOp::CreateRole { name, options } => self.create_role(name, options, timestamp)?,
            CatalogOp::Source(operation) => self.apply_source_operation(operation, timestamp)?,
            CatalogOp::SuspendPasswords => self.suspend_passwords()?,
            CatalogOp::AlterRole { name, options } => self.alter_role(name, options, timestamp)?,
            CatalogOp::DropRole { name } => self.drop_role(name, timestamp)?,
            CatalogOp::SetPrivileges { target, grantee, privileges, is_granted } => {
                self.set_privileges(target, grantee, privileges, *is_granted, timestamp)?;
            }
            CatalogOp::SetDefaultGrant { owner, grant, is_granted } => {
                self.set_default_grant(owner, grant, *is_granted, timestamp)?;
            }
            CatalogOp::SetMembership { role, member, is_granted } => {
                self.set_membership(role, member, *is_granted, timestamp)?
            }
        }
        if matches!(operation, CatalogOp::DropItems { .. } | CatalogOp::DropSchema { .. }) {
            self.forget_dropped_source_tables(timestamp);
        }
        self.version += 1;
        if may_invalidate_writes {
            self.last_invalidation_version = self.version;
        }
        Ok(())
    }

    /// Returns whether `operation` has `IF NOT EXISTS` and its object exists.
    pub fn is_skipped(&self, operation: &CatalogOp) -> bool {
        match operation {
            CatalogOp::CreateItem { name, if_not_exists: true, .. } => {
                self.find_item(&name.schema, &name.item).is_some()
            }
            CatalogOp::CreateSchema { name, if_not_exists: true, .. } => self.schemas.contains_key(name),
            CatalogOp::CreateCluster { name, if_not_exists: true, .. } => self.find_cluster(name).is_some(),
            _ => false,
        }
    }

    /// Returns the item `id`, or the error for an item that was dropped after a statement was bound.
    pub fn require_item(&self, id: CollectionId) -> SqlResult<&Arc<Item>> {
        self.items
            .get(&id)
            .ok_or_else(|| self.find_superseded_error(id).unwrap_or_else(|| build_dropped_item_error(id)))
    }

    /// Returns the schema `name`, or the error that it does not exist.
    pub fn require_schema(&self, name: &str) -> SqlResult<&Schema> {
        self.get_schema(name).ok_or_else(|| {
            if SYSTEM_SCHEMAS.contains(&name) {
                SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("system schema \"{name}\" cannot be modified"))
            } else {
                SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
            }
        })
    }

    /// Returns the role `name`, or the error that it does not exist.
    pub fn require_role(&self, name: &str) -> SqlResult<&Role> {
        self.get_role(name)
            .ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist")))
    }

    pub(crate) fn modify_item(&mut self, id: CollectionId) -> SqlResult<&mut Item> {
        self.items.get_mut(&id).map(Arc::make_mut).ok_or_else(|| build_dropped_item_error(id))
    }

    pub(crate) fn modify_role(&mut self, name: &str) -> SqlResult<&mut Role> {
        self.require_role(name)?;
        Ok(Arc::make_mut(self.roles.get_mut(name).expect("the role exists")))
    }

    fn allocate_oid(&mut self) -> u32 {
        self.next_oid += 1;
        self.next_oid - 1
    }

    pub(crate) fn create_item(&mut self, item: Item) -> SqlResult<()> {
        self.check_new_item(&item)?;
        self.next_item_id = self.next_item_id.max(item.id.0 + 1);
        let timestamp = item.created_at;
        self.write_version(ObjectVersion::Item(item.id, Some(Arc::new(item))), timestamp);
        Ok(())
    }

    /// Gives the item `id` the version that `change` makes of a copy.
    pub(crate) fn alter_item(
        &mut self,
        id: CollectionId,
        timestamp: Timestamp,
        change: impl FnOnce(&mut Item) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let mut item = Item::clone(self.require_item(id)?);
        change(&mut item)?;
        if let Some(table) = item.as_table() {
            item.create_sql = format_create_table(&item, table);
        }
        self.write_version(ObjectVersion::Item(id, Some(Arc::new(item))), timestamp);
        Ok(())
    }

    /// Gives the role `name` the version that `change` makes of a copy, if that differs.
    pub(crate) fn change_role(
        &mut self,
        name: &str,
        timestamp: Timestamp,
        change: impl FnOnce(&mut Role),
    ) -> SqlResult<()> {
        let mut role = self.require_role(name)?.clone();
        change(&mut role);
        if self.get_role(name) != Some(&role) {
            self.write_version(ObjectVersion::Role(name.to_owned(), Some(Arc::new(role))), timestamp);
        }
        Ok(())
    }

    pub(crate) fn check_new_item(&self, item: &Item) -> SqlResult<()> {
        self.check_unused_name(&item.name)?;
        self.require_role(&item.owner)?;
        if self.items.contains_key(&item.id) {
            return Err(SqlError::internal(format!("identifier {} is in use", item.id)));
        }
        self.check_definition(item)
    }

    /// Fails unless the dependencies and the cluster of `item` exist.
    pub(crate) fn check_definition(&self, item: &Item) -> SqlResult<()> {
        item.dependencies.iter().try_for_each(|id| self.require_item(*id).map(drop))?;
        match &item.kind {
            ItemKind::MaterializedView(view) if !self.clusters.contains_key(&view.cluster) => {
                Err(build_dropped_cluster_error(view.cluster))
            }
            _ => Ok(()),
        }
    }

    fn replace_item(&mut self, old_id: CollectionId, new: Item) -> SqlResult<()> {
        let mut next = self.clone();
        next.drop_items(BTreeSet::from([old_id]), false, new.created_at)?;
        next.create_item(new)?;
        *self = next;
        Ok(())
    }

    fn drop_items(&mut self, ids: BTreeSet<CollectionId>, cascade: bool, timestamp: Timestamp) -> SqlResult<()> {
        let dropped = self.list_transitive_dependents(ids.iter().copied());
        for item in dropped.iter().rev() {
            let Some(dependency) = item.dependencies.iter().find(|id| ids.contains(id)) else { continue };
            if !cascade && item.as_index().is_none() && !ids.contains(&item.id) {
                let dependency = self.require_item(*dependency)?;
                let description = format!("{} {}", dependency.kind.get_type(), dependency.name.item);
                return Err(build_dependency_error(&description, item));
            }
        }
        let ids = BTreeSet::from_iter(dropped.iter().map(|item| item.id));
        ids.iter().for_each(|id| self.remove_replacements(*id));
        ids.into_iter().for_each(|id| self.write_version(ObjectVersion::Item(id, None), timestamp));
        Ok(())
    }

    /// Drops `ids`, the contents of the schema or cluster `description`, which requires `cascade`.
    fn drop_contents(
        &mut self,
        description: &str,
        ids: BTreeSet<CollectionId>,
        cascade: bool,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        match ids.first() {
            Some(id) if !cascade => Err(build_dependency_error(description, self.require_item(*id)?)),
            _ => self.drop_items(ids, true, timestamp),
        }
    }

    fn create_schema(&mut self, name: &str, owner: &str, timestamp: Timestamp) -> SqlResult<()> {
        self.check_unused_schema_name(name)?;
        self.require_role(owner)?;
        let grants = self.collect_default_grants(owner, &[DefaultScope::Schemas]);
        let schema =
            Schema { comment: None, oid: self.allocate_oid(), owner: owner.to_owned(), grants, items: OrdMap::new() };
        self.write_version(ObjectVersion::Schema(name.to_owned(), Some(Arc::new(schema))), timestamp);
        Ok(())
    }

    fn drop_schema(&mut self, name: &str, cascade: bool, timestamp: Timestamp) -> SqlResult<()> {
        let ids = self.require_schema(name)?.items.values().copied().collect();
        self.drop_contents(&format!("schema {name}"), ids, cascade, timestamp)?;
        let scope = DefaultScope::RelationsInSchema(self.require_schema(name)?.oid);
        self.remove_default_grants(timestamp, |grant| grant.scope == scope)?;
        self.write_version(ObjectVersion::Schema(name.to_owned(), None), timestamp);
        Ok(())
    }

    fn create_cluster(&mut self, name: &str, replication_factor: u32, timestamp: Timestamp) -> SqlResult<()> {
        if self.find_cluster(name).is_some() {
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, format!("cluster \"{name}\" already exists")));
        }
        check_replication_factor(replication_factor)?;
        let id = ClusterId(self.next_cluster_id);
        self.next_cluster_id += 1;
        let cluster = Cluster { id, name: name.to_owned(), replication_factor };
        self.write_version(ObjectVersion::Cluster(id, Some(cluster)), timestamp);
        Ok(())
    }

    fn drop_cluster(&mut self, id: ClusterId, cascade: bool, timestamp: Timestamp) -> SqlResult<()> {
        let cluster = self.clusters.get(&id).ok_or_else(|| build_dropped_cluster_error(id))?;
        let views = self.list_items().filter(|item| item.as_materialized_view().is_some_and(|view| view.cluster == id));
        self.drop_contents(
            &format!("cluster {}", cluster.name),
            views.map(|item| item.id).collect(),
            cascade,
            timestamp,
        )?;
        self.write_version(ObjectVersion::Cluster(id, None), timestamp);
        Ok(())
    }

    fn create_role(&mut self, name: &str, options: &RoleOptions, timestamp: Timestamp) -> SqlResult<()> {
        if self.roles.contains_key(name) || name == PUBLIC_ROLE {
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, format!("role \"{name}\" already exists")));
        }
        let role = Role {
            oid: self.allocate_oid(),
            can_login: options.can_login.unwrap_or(false),
            is_superuser: options.is_superuser.unwrap_or(false),
            password_verifier: options.password_verifier.clone(),
            is_password_removed: options.removes_password,
            is_password_suspended: false,
            can_create_schemas: false,
            settings: BTreeMap::new(),
            default_grants: imbl::OrdSet::new(),
            member_of: BTreeSet::new(),
        };
        self.write_version(ObjectVersion::Role(name.to_owned(), Some(Arc::new(role))), timestamp);
        Ok(())
    }

    fn alter_role(&mut self, name: &str, options: &RoleOptions, timestamp: Timestamp) -> SqlResult<()> {
        if name != DEFAULT_ROLE || options.is_superuser == Some(false) {
            check_user_defined_role(name)?;
        }
        self.change_role(name, timestamp, |role| {
            role.can_login = options.can_login.unwrap_or(role.can_login);
            role.is_superuser = options.is_superuser.unwrap_or(role.is_superuser);
            role.can_create_schemas = options.can_create_schemas.unwrap_or(role.can_create_schemas);
            if options.resets_settings {
                role.settings.clear();
            }
            if let Some((name, value)) = &options.setting {
                role.settings.remove(name);
                role.settings.extend(value.clone().map(|value| (name.clone(), value)));
            }
            if options.password_verifier.is_some() || options.removes_password {
                role.password_verifier.clone_from(&options.password_verifier);
                role.is_password_removed = options.removes_password;
                role.is_password_suspended = false;
            }
        })
    }

    fn drop_role(&mut self, name: &str, timestamp: Timestamp) -> SqlResult<()> {
        self.require_role(name)?;
        check_user_defined_role(name)?;
        let owned_item = self.list_items().find(|item| item.owner == name).map(|item| item.name.to_string());
        let owned_schema = self.list_schemas().find(|(_, schema)| schema.owner == name);
        if let Some(owned) = owned_item.or(owned_schema.map(|(schema, _)| format!("schema {schema}"))) {
            let message = format!("role \"{name}\" cannot be dropped because some objects depend on it");
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_detail(format!("owner of {owned}")));
        }
        let members = self.roles.iter().filter(|(_, role)| role.member_of.contains(name));
        for member in Vec::from_iter(members.map(|(member, _)| member.clone())) {
            self.set_membership(name, &member, false, timestamp)?;
        }
        let items =
            self.list_items().filter(|item| item.grants.contains_key(name)).map(|item| GrantTarget::Item(item.id));
        let schemas = self.list_schemas().filter(|(_, schema)| schema.grants.contains_key(name));
        for target in Vec::from_iter(items.chain(schemas.map(|(schema, _)| GrantTarget::Schema(schema.to_owned())))) {
            self.write_version(ObjectVersion::Grant(target, name.to_owned(), BTreeSet::new()), timestamp);
        }
        self.remove_default_grants(timestamp, |grant| grant.grantee == name)?;
        self.write_version(ObjectVersion::Role(name.to_owned(), None), timestamp);
        Ok(())
    }

    fn set_privileges(
        &mut self,
        target: &GrantTarget,
        grantee: &str,
        privileges: &BTreeSet<Privilege>,
        is_granted: bool,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        if grantee != PUBLIC_ROLE {
            self.require_role(grantee)?;
        }
        let grants = match target {
            GrantTarget::Item(id) => &self.require_item(*id)?.grants,
            GrantTarget::Schema(name) => &self.require_schema(name)?.grants,
        };
        let current = grants.get(grantee).cloned().unwrap_or_default();
        let next = if is_granted { &current | privileges } else { &current - privileges };
        if next != current {
            self.write_version(ObjectVersion::Grant(target.clone(), grantee.to_owned(), next), timestamp);
        }
        Ok(())
    }

    fn set_membership(&mut self, role: &str, member: &str, is_granted: bool, timestamp: Timestamp) -> SqlResult<()> {
        self.require_role(role)?;
        if is_granted && self.list_inherited_roles(role).contains(member) {
            let message = format!("role \"{role}\" is a member of role \"{member}\"");
            return Err(SqlError::new(SqlState(*b"0LP01"), message));
        }
        self.change_role(member, timestamp, |member| {
            member.member_of.remove(role);
            member.member_of.extend(is_granted.then(|| role.to_owned()));
        })
    }
}

fn add_column(
    item: &mut Item,
    column: &Column,
    default: &Option<StoredExpr>,
    existing_value: &Row,
    timestamp: Timestamp,
) -> SqlResult<()> {
    if item.list_visible_columns().any(|(_, existing)| existing.name == column.name) {
        let message = format!("column \"{}\" of relation \"{}\" already exists", column.name, item.name.item);
        return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
    }
    check_column_count(item.get_columns().len() + 1)?;
    let ItemKind::Table(table) = &mut item.kind else {
        return Err(SqlError::internal(format!("item {} is not a table", item.id)));
    };
    table.columns.push(column.clone());
    table.defaults.push(default.clone());
    table.column_timestamps.push(timestamp);
    table.padding = Row::pack(table.padding.iter().chain(existing_value.iter()));
    Ok(())
}

fn set_retention(item: &mut Item, retain_history_ms: u64, timestamp: Timestamp) -> SqlResult<()> {
    if item.get_retain_history_ms() == 0 {
        item.retention_start = timestamp;
    }
    match &mut item.kind {
        ItemKind::Table(table) => table.retain_history_ms = retain_history_ms,
        ItemKind::MaterializedView(view) => view.retain_history_ms = retain_history_ms,
        _ => return Err(SqlError::internal(format!("item {} is not a collection", item.id))),
    }
    Ok(())
}

fn set_partition_count(item: &mut Item, partition_count: Option<u32>) -> SqlResult<()> {
    let ItemKind::MaterializedView(view) = &mut item.kind else {
        return Err(SqlError::internal(format!("item {} is not a materialized view", item.id)));
    };
    view.partition_count = partition_count;
    Ok(())
}

/// Fails if a relation of `column_count` columns exceeds [`MAX_COLUMN_COUNT`].
pub fn check_column_count(column_count: usize) -> SqlResult<()> {
    if column_count > MAX_COLUMN_COUNT {
        let message = format!("{column_count} columns exceed the limit of {MAX_COLUMN_COUNT} columns per relation");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    Ok(())
}

fn check_user_defined_role(name: &str) -> SqlResult<()> {
    if [DEFAULT_ROLE, READ_ALL_ROLE, WRITE_ALL_ROLE].contains(&name) {
        let message = format!("role \"{name}\" is required by the system");
        return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
    }
    Ok(())
}

fn check_replication_factor(replication_factor: u32) -> SqlResult<()> {
    if !(1..=MAX_REPLICATION_FACTOR).contains(&replication_factor) {
        let message =
            format!("REPLICATION FACTOR {replication_factor} is outside the range 1 to {MAX_REPLICATION_FACTOR}");
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
    }
    Ok(())
}

fn build_dropped_item_error(id: CollectionId) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation with identifier {id} was dropped"))
}

fn build_dropped_cluster_error(id: ClusterId) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_OBJECT, format!("cluster with identifier {id} was dropped"))
}

/// Returns error 2BP01 for dropping the object `description`.
pub fn build_dependency_error(description: &str, dependent: &Item) -> SqlError {
    let message = format!("cannot drop {description} because other objects depend on it");
    SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .with_detail(format!("{} {} depends on {description}", dependent.kind.get_type(), dependent.name.item))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}
