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
    /// By [`format_grant_key`], the grants and revocations of `USAGE` on a schema.
    #[serde(default)]
    usage_grants: Arc<SchemaTimes>,
    /// By [`format_grant_key`], the grants and revocations of a role.
    #[serde(default)]
    memberships: Arc<SchemaTimes>,
    /// By role, the changes of its `SUPERUSER` attribute.
    #[serde(default)]
    superusers: Arc<SchemaTimes>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct SchemaTimes {
    /// The last change of each schema, role or grant.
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

/// Returns the key for the grant of the schema or role `object` to `grantee`. No name contains the separator.
fn format_grant_key(object: &str, grantee: &str) -> String {
    format!("{object}\0{grantee}")
}

fn has_usage_grant(schema: &Schema, grantee: &str) -> bool {
    schema.grants.get(grantee).is_some_and(|privileges| privileges.contains(&Privilege::Usage))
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
    }

    /// Returns whether `operation`, which is not applied yet, changes a membership, `SUPERUSER` or a grant of `USAGE`.
    pub(crate) fn changes_schema_access(&self, operation: &CatalogOp) -> bool {
        match operation {
            CatalogOp::SetMembership { role, member, is_granted } => {
                self.get_role(member).is_some_and(|member| member.member_of.contains(role) != *is_granted)
            }
            CatalogOp::AlterRole { name, options } => options.is_superuser == Some(!self.is_superuser(name)),
            CatalogOp::DropRole { .. } => true,
            CatalogOp::SetPrivileges { target: GrantTarget::Schema(name), grantee, privileges, is_granted } => {
                privileges.contains(&Privilege::Usage)
                    && self.get_schema(name).is_some_and(|schema| has_usage_grant(schema, grantee) != *is_granted)
            }
            _ => false,
        }
    }

    /// Records that `operation`, for which [`Self::changes_schema_access`] held, was applied at `timestamp`.
    pub(crate) fn record_access_time(&mut self, operation: &CatalogOp, timestamp: Timestamp) {
        let record_time =
            |times: &mut Arc<SchemaTimes>, key: &str| Arc::make_mut(times).record_timestamp(key, timestamp);
        match operation {
            CatalogOp::SetMembership { role, member, .. } => {
                record_time(&mut self.change_times.memberships, &format_grant_key(role, member));
                self.record_role_time(member, timestamp);
            }
            CatalogOp::AlterRole { name, .. } | CatalogOp::DropRole { name } => {
                record_time(&mut self.change_times.superusers, name);
                self.record_role_time(name, timestamp);
            }
            CatalogOp::SetPrivileges { target: GrantTarget::Schema(schema), grantee, .. } => {
                record_time(&mut self.change_times.usage_grants, &format_grant_key(schema, grantee));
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
        let role_times = roles.iter().map(|role| self.change_times.roles.get_timestamp(role));
        let grant_times = roles.iter().chain([&PUBLIC_ROLE]).map(|role| self.get_usage_timestamp(schema, role));
        let changed_at = role_times.chain(grant_times).fold(0, Ord::max);
        // While one reason for the access has held, the other changes had no effect.
        self.list_access_times(user, schema).into_iter().fold(changed_at, Ord::min)
    }

    /// Returns a timestamp after which the grant of `USAGE` on `schema` to `grantee` has not changed.
    fn get_usage_timestamp(&self, schema: &str, grantee: &str) -> Timestamp {
        let granted_at = self.change_times.usage_grants.get_timestamp(&format_grant_key(schema, grantee));
        granted_at.min(self.get_schema_timestamp(schema))
    }

    /// Returns for each reason for which `user` may search the schema `name` a timestamp since which it has held.
    fn list_access_times(&self, user: &str, name: &str) -> Vec<Timestamp> {
        let (Some(schema), Some(_)) = (self.get_schema(name), self.get_role(user)) else { return Vec::new() };
        if user == DEFAULT_ROLE {
            // It cannot lose `SUPERUSER`.
            return vec![0];
        }
        let find_grant_time = |role| has_usage_grant(schema, role).then(|| self.get_usage_timestamp(name, role));
        let mut times = Vec::from_iter(find_grant_time(PUBLIC_ROLE));
        times.extend(self.is_superuser(user).then(|| self.change_times.superusers.get_timestamp(user)));
        // Each role is first reached through the chain of memberships that has been complete for the longest time.
        let (mut pending, mut visited) = (BTreeSet::from([(0, user)]), BTreeSet::new());
        while let Some((inherited_at, role)) = pending.pop_first() {
            let Some(definition) = self.get_role(role).filter(|_| visited.insert(role)) else { continue };
            times
                .extend([schema.owner.as_str(), READ_ALL_ROLE, WRITE_ALL_ROLE].contains(&role).then_some(inherited_at));
            times.extend(find_grant_time(role).map(|granted_at| granted_at.max(inherited_at)));
            for parent in &definition.member_of {
                let granted_at = self.change_times.memberships.get_timestamp(&format_grant_key(parent, role));
                pending.insert((granted_at.max(inherited_at), parent));
            }
        }
        times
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
