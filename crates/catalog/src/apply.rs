//! Changes to the catalog.
//!
//! An operation is bound against one version of the catalog and applied to a later one, so `apply` validates it
//! again. An operation that fails leaves the catalog unchanged.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{ClusterId, CollectionId, Column, Row, SqlError, SqlResult, SqlState, Timestamp};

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
    /// Replaces a plain view with one that has the next identifier. It keeps the owner, grants and object identifier.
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
    /// Fails with 40001 unless the catalog has this version. Only logs of format 1 contain it.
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
}

impl Catalog {
    /// Applies all of `operations` at `timestamp`, or none of them if one fails.
    pub fn apply_all(&mut self, operations: &[CatalogOp], timestamp: Timestamp) -> SqlResult<()> {
        // A guard changes nothing, so one operation behind guards is atomic without a copy of the catalog.
        if operations.iter().rev().skip(1).all(CatalogOp::is_guard) {
            return operations.iter().try_for_each(|operation| self.apply(operation, timestamp));
        }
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
                | CatalogOp::RequireRole(_)
                | CatalogOp::Require(_)
        ) {
            self.check_no_restore()?;
        }
        let may_invalidate_writes = self.may_invalidate_writes(operation);
        let is_skipped = self.is_skipped(operation);
        let changes_schema_access = self.changes_schema_access(operation);
        match operation {
            CatalogOp::Restore { backup_timestamp, step } => {
                self.apply_restore_step(*backup_timestamp, step, timestamp)?
            }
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
                owner: owner.clone(),
                grants: Grants::new(),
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
            CatalogOp::RebindView { id, view } => {
                self.modify_item(*id)?.kind = ItemKind::MaterializedView((**view).clone());
            }
            CatalogOp::DropItems { ids, if_exists, cascade } => {
                if !if_exists {
                    ids.iter().try_for_each(|id| self.require_item(*id).map(drop))?;
                }
                self.drop_items(ids.iter().copied().collect(), *cascade, timestamp)?;
            }
            CatalogOp::AddColumn { table, column, default, existing_value } => {
                self.add_column(*table, column, default, existing_value, timestamp)?;
            }
            CatalogOp::SetRetainHistory { id, retain_history_ms } => {
                let item = self.modify_item(*id)?;
                let was_retained = item.get_retain_history_ms() > 0;
                match &mut item.kind {
                    ItemKind::Table(table) => table.retain_history_ms = *retain_history_ms,
                    ItemKind::MaterializedView(view) => view.retain_history_ms = *retain_history_ms,
                    _ => return Err(SqlError::internal(format!("item {id} is not a collection"))),
                }
                if !was_retained {
                    item.retention_start = timestamp;
                }
            }
            CatalogOp::SetPartitionCount { id, partition_count } => match &mut self.modify_item(*id)?.kind {
                ItemKind::MaterializedView(view) => view.partition_count = *partition_count,
                _ => return Err(SqlError::internal(format!("item {id} is not a materialized view"))),
            },
            CatalogOp::CreateSchema { name, owner, .. } => self.create_schema(name, owner)?,
            CatalogOp::DropSchema { name, cascade } => self.drop_schema(name, *cascade, timestamp)?,
            CatalogOp::CreateCluster { name, replication_factor, .. } => {
                self.create_cluster(name, *replication_factor)?;
            }
            CatalogOp::AlterCluster { id, replication_factor } => {
                check_replication_factor(*replication_factor)?;
                let cluster = self.clusters.get_mut(id).ok_or_else(|| build_dropped_cluster_error(*id))?;
                cluster.replication_factor = *replication_factor;
            }
            CatalogOp::DropCluster { id, cascade } => self.drop_cluster(*id, *cascade, timestamp)?,
            CatalogOp::CreateRole { name, options } => self.create_role(name, options)?,
            CatalogOp::AlterRole { name, options } => self.alter_role(name, options)?,
            CatalogOp::DropRole { name } => self.drop_role(name, timestamp)?,
            CatalogOp::SetPrivileges { target, grantee, privileges, is_granted } => {
                self.set_privileges(target, grantee, privileges, *is_granted)?;
            }
            CatalogOp::SetMembership { role, member, is_granted } => self.set_membership(role, member, *is_granted)?,
        }
        if let CatalogOp::AddColumn { table: id, .. } | CatalogOp::SetRetainHistory { id, .. } = operation {
            let item = self.require_item(*id)?;
            if let Some(table) = item.as_table() {
                self.modify_item(*id)?.create_sql = format::format_create_table(item, table);
            }
        }
        self.version += 1;
        self.record_privilege_change(operation);
        if !is_skipped {
            self.record_change_time(operation, timestamp);
        }
        if changes_schema_access {
            self.record_access_time(operation, timestamp);
        }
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
        self.items.get(&id).ok_or_else(|| build_dropped_item_error(id))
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

    fn modify_schema(&mut self, name: &str) -> SqlResult<&mut Schema> {
        self.require_schema(name)?;
        Ok(Arc::make_mut(self.schemas.get_mut(name).expect("the schema exists")))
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
        if self.require_schema(&item.name.schema)?.items.contains_key(&item.name.item) {
            let message = format!("relation \"{}\" already exists", item.name.item);
            return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message));
        }
        self.require_role(&item.owner)?;
        item.dependencies.iter().try_for_each(|id| self.require_item(*id).map(drop))?;
        if self.items.contains_key(&item.id) || item.dependencies.last() >= Some(&item.id) {
            return Err(SqlError::internal(format!("identifier {} is in use or precedes a dependency", item.id)));
        }
        match &item.kind {
            ItemKind::MaterializedView(view) if !self.clusters.contains_key(&view.cluster) => {
                return Err(build_dropped_cluster_error(view.cluster));
            }
            ItemKind::Index(index) => Arc::make_mut(self.indexes.entry(index.on).or_default()).push(item.id),
            _ => {}
        }
        self.modify_schema(&item.name.schema)?.items.insert(item.name.item.clone(), item.id);
        self.next_item_id = self.next_item_id.max(item.id.0 + 1);
        self.items.insert(item.id, Arc::new(item));
        Ok(())
    }

    fn replace_item(&mut self, old_id: CollectionId, new: Item) -> SqlResult<()> {
        let mut next = self.clone();
        next.drop_items(BTreeSet::from([old_id]), false, new.created_at)?;
        next.create_item(new)?;
        *self = next;
        Ok(())
    }

    fn drop_items(&mut self, mut ids: BTreeSet<CollectionId>, cascade: bool, timestamp: Timestamp) -> SqlResult<()> {
        // Dependencies have smaller identifiers, so one ascending pass finds all transitive dependents.
        for item in self.items.values() {
            let Some(dependency) = item.dependencies.iter().find(|id| ids.contains(id)) else { continue };
            if !cascade && item.as_index().is_none() && !ids.contains(&item.id) {
                let dependency = self.require_item(*dependency)?;
                let description = format!("{} {}", dependency.kind.get_type(), dependency.name.item);
                return Err(build_dependency_error(&description, item));
            }
            ids.insert(item.id);
        }
        for id in ids {
            let Some(item) = self.items.remove(&id) else { continue };
            self.modify_schema(&item.name.schema)?.items.remove(&item.name.item);
            self.record_drop_time(&item.name, timestamp);
            self.indexes.remove(&id);
            if let Some(indexes) = item.as_index().and_then(|index| self.indexes.get_mut(&index.on)) {
                Arc::make_mut(indexes).retain(|index| *index != id);
            }
        }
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

    fn add_column(
        &mut self,
        id: CollectionId,
        column: &Column,
        default: &Option<StoredExpr>,
        existing_value: &Row,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        let item = self.modify_item(id)?;
        if item.list_visible_columns().any(|(_, existing)| existing.name == column.name) {
            let message = format!("column \"{}\" of relation \"{}\" already exists", column.name, item.name.item);
            return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
        }
        check_column_count(item.get_columns().len() + 1)?;
        let ItemKind::Table(table) = &mut item.kind else {
            return Err(SqlError::internal(format!("item {id} is not a table")));
        };
        table.columns.push(column.clone());
        table.defaults.push(default.clone());
        table.column_timestamps.push(timestamp);
        table.padding = Row::pack(table.padding.iter().chain(existing_value.iter()));
        Ok(())
    }

    fn create_schema(&mut self, name: &str, owner: &str) -> SqlResult<()> {
        if self.schemas.contains_key(name) || SYSTEM_SCHEMAS.contains(&name) {
            return Err(SqlError::new(SqlState::DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists")));
        }
        self.require_role(owner)?;
        let schema =
            Schema { oid: self.allocate_oid(), owner: owner.to_owned(), grants: Grants::new(), items: BTreeMap::new() };
        self.schemas.insert(name.to_owned(), Arc::new(schema));
        Ok(())
    }

    fn drop_schema(&mut self, name: &str, cascade: bool, timestamp: Timestamp) -> SqlResult<()> {
        let ids = self.require_schema(name)?.items.values().copied().collect();
        self.drop_contents(&format!("schema {name}"), ids, cascade, timestamp)?;
        self.schemas.remove(name);
        Ok(())
    }

    pub(crate) fn create_cluster(&mut self, name: &str, replication_factor: u32) -> SqlResult<()> {
        if self.find_cluster(name).is_some() {
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, format!("cluster \"{name}\" already exists")));
        }
        check_replication_factor(replication_factor)?;
        let id = ClusterId(self.next_cluster_id);
        self.next_cluster_id += 1;
        self.clusters.insert(id, Cluster { id, name: name.to_owned(), replication_factor });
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
        self.clusters.remove(&id);
        Ok(())
    }

    fn create_role(&mut self, name: &str, options: &RoleOptions) -> SqlResult<()> {
        if self.roles.contains_key(name) || name == PUBLIC_ROLE {
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, format!("role \"{name}\" already exists")));
        }
        let role = Role {
            oid: self.allocate_oid(),
            can_login: options.can_login.unwrap_or(false),
            is_superuser: options.is_superuser.unwrap_or(false),
            password_verifier: options.password_verifier.clone(),
            is_password_removed: options.removes_password,
            member_of: BTreeSet::new(),
        };
        self.roles.insert(name.to_owned(), Arc::new(role));
        Ok(())
    }

    fn alter_role(&mut self, name: &str, options: &RoleOptions) -> SqlResult<()> {
        if name != DEFAULT_ROLE || options.is_superuser == Some(false) {
            check_user_defined_role(name)?;
        }
        let role = self.modify_role(name)?;
        role.can_login = options.can_login.unwrap_or(role.can_login);
        role.is_superuser = options.is_superuser.unwrap_or(role.is_superuser);
        if options.password_verifier.is_some() || options.removes_password {
            role.password_verifier.clone_from(&options.password_verifier);
            role.is_password_removed = options.removes_password;
        }
        Ok(())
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
        self.roles.remove(name);
        let members = self.roles.iter().filter(|(_, role)| role.member_of.contains(name));
        for member in Vec::from_iter(members.map(|(member, _)| member.clone())) {
            self.modify_role(&member)?.member_of.remove(name);
            self.record_role_time(&member, timestamp);
        }
        for item in self.items.values_mut().filter(|item| item.grants.contains_key(name)) {
            Arc::make_mut(item).grants.remove(name);
        }
        for schema in self.schemas.values_mut().filter(|schema| schema.grants.contains_key(name)) {
            Arc::make_mut(schema).grants.remove(name);
        }
        Ok(())
    }

    fn set_privileges(
        &mut self,
        target: &GrantTarget,
        grantee: &str,
        privileges: &BTreeSet<Privilege>,
        is_granted: bool,
    ) -> SqlResult<()> {
        if grantee != PUBLIC_ROLE {
            self.require_role(grantee)?;
        }
        let grants = match target {
            GrantTarget::Item(id) => &mut self.modify_item(*id)?.grants,
            GrantTarget::Schema(name) => &mut self.modify_schema(name)?.grants,
        };
        let current = grants.remove(grantee).unwrap_or_default();
        let next = if is_granted { &current | privileges } else { &current - privileges };
        if !next.is_empty() {
            grants.insert(grantee.to_owned(), next);
        }
        Ok(())
    }

    fn set_membership(&mut self, role: &str, member: &str, is_granted: bool) -> SqlResult<()> {
        self.require_role(role)?;
        if !is_granted {
            self.modify_role(member)?.member_of.remove(role);
        } else if self.list_inherited_roles(role).contains(member) {
            let message = format!("role \"{role}\" is a member of role \"{member}\"");
            return Err(SqlError::new(SqlState(*b"0LP01"), message));
        } else {
            self.modify_role(member)?.member_of.insert(role.to_owned());
        }
        Ok(())
    }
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

fn build_dependency_error(description: &str, dependent: &Item) -> SqlError {
    let message = format!("cannot drop {description} because other objects depend on it");
    SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .with_detail(format!("{} {} depends on {description}", dependent.kind.get_type(), dependent.name.item))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}
