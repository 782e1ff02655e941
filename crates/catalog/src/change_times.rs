//! When the parts of the catalog changed that have no timestamp of their own: dropped names, schemas, roles, and all of it.

use tidemark_repr::Timestamp;

use crate::*;

/// Bounds a [`SchemaTimes`] when schemas come and go, as with one for each tenant. Beyond it, the oldest
/// change counts for every schema, which only refuses more reads.
const MAX_SCHEMA_TIME_COUNT: usize = 256;

/// Each timestamp is 0 until this release makes such a change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChangeTimes {
    changed_at: Timestamp,
    schemas_changed_at: Timestamp,
    /// By unqualified name. A name that no item has resolves to nothing, so it needs no entry.
    drops: Arc<BTreeMap<String, Arc<SchemaTimes>>>,
    /// The creations, drops and grants of schemas.
    #[serde(default)]
    schemas: Arc<SchemaTimes>,
    /// By role, the changes of its memberships and of its `SUPERUSER` attribute.
    #[serde(default)]
    roles: Arc<SchemaTimes>,
    /// By grantee, the grants and revocations of `USAGE` on any schema.
    #[serde(default)]
    usage_grants: Arc<SchemaTimes>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct SchemaTimes {
    /// The last change in each schema, or of each role.
    timestamps: BTreeMap<String, Timestamp>,
    /// The last change that was evicted from `timestamps`.
    evicted_timestamp: Timestamp,
}

impl SchemaTimes {
    fn record_timestamp(&mut self, schema: &str, timestamp: Timestamp) {
        self.timestamps.insert(schema.to_owned(), timestamp);
        if self.timestamps.len() > MAX_SCHEMA_TIME_COUNT {
            self.evicted_timestamp = self.timestamps.values().copied().fold(timestamp, Ord::min);
            self.timestamps.retain(|_, changed_at| *changed_at > self.evicted_timestamp);
        }
    }

    fn get_timestamp(&self, schema: &str) -> Timestamp {
        self.timestamps.get(schema).copied().unwrap_or(self.evicted_timestamp)
    }
}

impl Catalog {
    /// Records that `operation` has changed the catalog at `timestamp`.
    pub(crate) fn record_change_time(&mut self, operation: &CatalogOp, timestamp: Timestamp) {
        self.change_times.changed_at = timestamp;
        if let CatalogOp::CreateSchema { .. }
        | CatalogOp::DropSchema { .. }
        | CatalogOp::SetPrivileges { target: GrantTarget::Schema(_), .. }
        | CatalogOp::DropRole { .. }
        | CatalogOp::Restore { .. } = operation
        {
            self.change_times.schemas_changed_at = timestamp;
        }
        if let CatalogOp::CreateSchema { name, .. }
        | CatalogOp::DropSchema { name, .. }
        | CatalogOp::SetPrivileges { target: GrantTarget::Schema(name), .. } = operation
        {
            Arc::make_mut(&mut self.change_times.schemas).record_timestamp(name, timestamp);
        }
        match operation {
            CatalogOp::SetMembership { member: name, .. }
            | CatalogOp::AlterRole { name, options: RoleOptions { is_superuser: Some(_), .. } }
            | CatalogOp::DropRole { name } => self.record_role_time(name, timestamp),
            CatalogOp::SetPrivileges { target: GrantTarget::Schema(_), grantee, privileges, .. }
                if privileges.contains(&Privilege::Usage) =>
            {
                Arc::make_mut(&mut self.change_times.usage_grants).record_timestamp(grantee, timestamp);
            }
            _ => {}
        }
    }

    /// Records that `role` can have gained or lost the access to any schema at `timestamp`.
    pub(crate) fn record_role_time(&mut self, role: &str, timestamp: Timestamp) {
        Arc::make_mut(&mut self.change_times.roles).record_timestamp(role, timestamp);
    }

    /// Returns a timestamp after which no grant or revocation has changed whether `user` may search `schema`.
    pub(crate) fn get_search_timestamp(&self, user: &str, schema: &str) -> Timestamp {
        // The first changed membership of a former chain belongs to a role that `user` still inherits from.
        let roles = self.list_inherited_roles(user);
        let find_last = |times: &SchemaTimes| roles.iter().map(|role| times.get_timestamp(role)).fold(0, Ord::max);
        let grants = &self.change_times.usage_grants;
        let granted_at = find_last(grants).max(grants.get_timestamp(PUBLIC_ROLE));
        find_last(&self.change_times.roles).max(granted_at.min(self.get_schema_timestamp(schema)))
    }

    /// Records that the item `name` has been removed at `timestamp`.
    pub(crate) fn record_drop_time(&mut self, name: &QualifiedName, timestamp: Timestamp) {
        if self.schemas.values().all(|schema| !schema.items.contains_key(&name.item)) {
            if self.change_times.drops.contains_key(&name.item) {
                Arc::make_mut(&mut self.change_times.drops).remove(&name.item);
            }
            return;
        }
        let drops = Arc::make_mut(Arc::make_mut(&mut self.change_times.drops).entry(name.item.clone()).or_default());
        drops.record_timestamp(&name.schema, timestamp);
    }

    /// Returns a timestamp after which no item called `name` was dropped, given that another schema has that name.
    pub(crate) fn get_drop_timestamp(&self, name: &QualifiedName) -> Timestamp {
        let Some(drops) = self.change_times.drops.get(&name.item) else { return 0 };
        drops.get_timestamp(&name.schema)
    }

    /// Returns a timestamp after which the schema `name` was not created or dropped, and its grants did not change.
    pub(crate) fn get_schema_timestamp(&self, name: &str) -> Timestamp {
        self.change_times.schemas.get_timestamp(name)
    }

    /// Returns the timestamp of the last known change of any kind.
    pub(crate) fn get_change_timestamp(&self) -> Timestamp {
        self.list_items().next_back().map_or(0, |item| item.created_at).max(self.change_times.changed_at)
    }

    /// Returns the timestamp of the last known change to the set of schemas or to their grants.
    pub(crate) fn get_schema_change_timestamp(&self) -> Timestamp {
        self.change_times.schemas_changed_at
    }
}
