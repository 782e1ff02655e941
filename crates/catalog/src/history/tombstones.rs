//! What remains of evicted versions, and the check that a statement depends on none of them.
//!
//! A live item has its creation time, and a table the times of its added columns. So a qualified name of a live relation
//! stays readable at any time, however much DDL has been evicted. What eviction loses is which other relations a search
//! path could find, and a tombstone records the last time at which that changed. Merging tombstones only refuses more reads.

use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};

use super::{EndedVersion, ObjectVersion};
use crate::*;

/// Above this number, the oldest tombstones are merged until half as many remain.
const MAX_TOMBSTONE_COUNT: usize = 4096;

/// A kind of change whose earlier version is unknown.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Tombstone {
    /// An item had this name.
    Name(QualifiedName),
    /// An item had some name in this schema.
    SchemaNames(String),
    /// An item had some name.
    AnyName,
    /// This schema was created or dropped.
    Schema(String),
    /// The privileges on this schema of this grantee changed.
    SchemaGrant(String, String),
    /// The attributes or the memberships of this role changed.
    Role(String),
    /// One of the three above.
    AnyAccess,
    /// Some role can have lost a privilege.
    Revocation,
    /// A restore has changed the rows of the system relations.
    SystemRelations,
    /// A release that stored no times can have changed schemas, grants and roles.
    UndatedAccess,
    /// Such a release can have dropped items.
    UndatedDrops,
    /// Such a release has added columns.
    UndatedColumns,
    /// This grantee can have gained `SELECT` on this item.
    ItemGrant(CollectionId, String),
    /// This item can have got another owner or schema.
    ItemOwner(CollectionId),
    /// This role was created.
    RoleCreation(String),
    /// One of the three above.
    AnyGrant,
}

impl Tombstone {
    /// Returns the more general tombstone into which this one merges.
    fn get_parent(&self) -> Option<Self> {
        match self {
            Self::Name(name) => Some(Self::SchemaNames(name.schema.clone())),
            Self::SchemaNames(_) => Some(Self::AnyName),
            Self::Schema(_) | Self::SchemaGrant(..) | Self::Role(_) => Some(Self::AnyAccess),
            Self::ItemGrant(..) | Self::ItemOwner(_) | Self::RoleCreation(_) => Some(Self::AnyGrant),
            _ => None,
        }
    }
}

/// Each tombstone with the time of its last change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tombstones(OrdMap<Tombstone, Timestamp>);

impl Tombstones {
    /// Records that `version` is evicted.
    pub(super) fn record_eviction(&mut self, version: &EndedVersion) {
        let may_have_moved = !version.keeps_owner_and_schema;
        let (tombstone, may_be_revocation) = match &version.object {
            ObjectVersion::Item(_, item) => {
                let former_name = item.as_ref().filter(|_| !version.keeps_name).map(|item| item.name.clone());
                (former_name.map(Tombstone::Name), item.is_some() && may_have_moved)
            }
            ObjectVersion::Schema(name, schema) => {
                (Some(Tombstone::Schema(name.clone())), schema.is_some() && may_have_moved)
            }
            ObjectVersion::Grant(GrantTarget::Schema(name), grantee, privileges) => {
                (Some(Tombstone::SchemaGrant(name.clone(), grantee.clone())), !privileges.is_empty())
            }
            ObjectVersion::Grant(GrantTarget::Item(_), _, privileges) => (None, !privileges.is_empty()),
            ObjectVersion::Role(name, role) => (Some(Tombstone::Role(name.clone())), role.is_some()),
            ObjectVersion::Name(_, name, _) => (Some(Tombstone::Name(name.clone())), may_have_moved),
            ObjectVersion::Cluster(..) | ObjectVersion::Revision(..) => (None, false),
        };
        for tombstone in tombstone.into_iter().chain(may_be_revocation.then_some(Tombstone::Revocation)) {
            self.insert_tombstone(tombstone, version.to);
        }
    }

    /// Returns the tombstones of grants for a history that has recorded none through `since`.
    pub(super) fn new_without_grants(since: Timestamp) -> Self {
        let mut tombstones = Self::default();
        tombstones.raise_timestamp(Tombstone::AnyGrant, since);
        tombstones
    }

    /// Records which privilege on an item the change that ended the evicted `version` can have given.
    pub(super) fn record_evicted_grant(&mut self, version: &EndedVersion) {
        let tombstone = match &version.object {
            ObjectVersion::Grant(GrantTarget::Item(id), grantee, held) if !held.contains(&Privilege::Select) => {
                Tombstone::ItemGrant(*id, grantee.clone())
            }
            ObjectVersion::Item(id, Some(_)) | ObjectVersion::Name(id, ..) if !version.keeps_owner_and_schema => {
                Tombstone::ItemOwner(*id)
            }
            ObjectVersion::Role(name, None) => Tombstone::RoleCreation(name.clone()),
            _ => return,
        };
        self.insert_tombstone(tombstone, version.to);
    }

    /// Returns these tombstones with each item's identifier raised by `id_difference`.
    pub(super) fn translate_ids(&self, id_difference: u32) -> Self {
        let translate_entry = |(mut tombstone, timestamp): (Tombstone, Timestamp)| {
            if let Tombstone::ItemGrant(id, _) | Tombstone::ItemOwner(id) = &mut tombstone {
                id.0 += id_difference;
            }
            (tombstone, timestamp)
        };
        Self(self.0.clone().into_iter().map(translate_entry).collect())
    }

    pub(super) fn insert_tombstone(&mut self, tombstone: Tombstone, timestamp: Timestamp) {
        self.raise_timestamp(tombstone, timestamp);
        if self.0.len() <= MAX_TOMBSTONE_COUNT {
            return;
        }
        // A name takes two passes to reach `AnyName`.
        for _ in 0..2 {
            let by_age = BTreeSet::from_iter(self.0.iter().map(|(tombstone, time)| (*time, tombstone.clone())));
            for (timestamp, tombstone) in by_age {
                if let Some(parent) = tombstone.get_parent().filter(|_| self.0.len() > MAX_TOMBSTONE_COUNT / 2) {
                    self.0.remove(&tombstone);
                    self.raise_timestamp(parent, timestamp);
                }
            }
        }
    }

    fn raise_timestamp(&mut self, tombstone: Tombstone, timestamp: Timestamp) {
        if self.0.get(&tombstone).copied().unwrap_or(0) < timestamp {
            self.0.insert(tombstone, timestamp);
        }
    }

    fn has_change_after(&self, tombstone: Tombstone, timestamp: Timestamp) -> bool {
        std::iter::successors(Some(tombstone), Tombstone::get_parent).any(|key| self.0.get(&key) > Some(&timestamp))
    }
}

/// What the tombstones of a rewound `catalog` leave unknown at `timestamp`.
struct Uncertainty<'a> {
    catalog: &'a Catalog,
    timestamp: Timestamp,
}

impl Uncertainty<'_> {
    fn has_tombstone(&self, tombstone: Tombstone) -> bool {
        self.catalog.history.tombstones.has_change_after(tombstone, self.timestamp)
    }

    fn has_grant_tombstone(&self, tombstone: Tombstone) -> bool {
        let tombstones = self.catalog.history.grant_tombstones.as_ref();
        tombstones.is_none_or(|tombstones| tombstones.has_change_after(tombstone, self.timestamp))
    }

    /// Returns whether `user` is known to have had the privileges of one of `roles`, whose own privileges are unchanged.
    fn had_any_role<'a>(&self, user: &str, roles: impl Iterator<Item = &'a str>) -> bool {
        if self.has_grant_tombstone(Tombstone::RoleCreation(user.to_owned())) {
            return user == DEFAULT_ROLE;
        }
        let (mut pending, mut known_roles) = (vec![user], BTreeSet::from([PUBLIC_ROLE]));
        while let Some(name) = pending.pop() {
            let is_unchanged = name == DEFAULT_ROLE || !self.has_tombstone(Tombstone::Role(name.to_owned()));
            if let Some(role) = self.catalog.get_role(name).filter(|_| known_roles.insert(name) && is_unchanged) {
                if role.is_superuser && name == user {
                    return true;
                }
                pending.extend(role.member_of.iter().map(String::as_str));
            }
        }
        roles.into_iter().any(|role| known_roles.contains(role))
    }

    /// Returns whether `user` is known to have had `SELECT` on `item`.
    fn had_select(&self, user: &str, item: &Item) -> bool {
        let is_same_owner = !self.has_grant_tombstone(Tombstone::ItemOwner(item.id));
        let is_unchanged = |role: &&str| {
            (is_same_owner || *role != item.owner)
                && !self.has_grant_tombstone(Tombstone::ItemGrant(item.id, (*role).to_owned()))
        };
        self.had_any_role(
            user,
            list_privileged_roles(Privilege::Select, &item.owner, &item.grants).filter(is_unchanged),
        )
    }

    /// Returns whether `user` is known to have had `USAGE` on the schema `name`.
    fn had_usage(&self, user: &str, name: &str) -> bool {
        let Some(schema) = self.catalog.get_schema(name) else { return false };
        let is_same_owner = !self.has_tombstone(Tombstone::Schema(name.to_owned()));
        let is_unchanged = |role: &&str| {
            (is_same_owner || *role != schema.owner)
                && !self.has_tombstone(Tombstone::SchemaGrant(name.to_owned(), (*role).to_owned()))
        };
        let roles = list_privileged_roles(Privilege::Usage, &schema.owner, &schema.grants);
        self.had_any_role(user, roles.filter(is_unchanged))
    }

    /// Returns a view below `root` that has been replaced since the oldest catalog, and whose definition needs a privilege that
    /// can have been granted only after the timestamp. [`Catalog::check_item_privilege`] has found it in the oldest catalog.
    fn find_unproven_definition<'a>(&'a self, user: &str, root: &Item, views: &'a [&Arc<Item>]) -> Option<&'a Item> {
        let current = self.catalog.get_current();
        let is_hidden = |view: &Item| {
            self.catalog.is_replaced(view)
                && !current.has_ownership(user, &self.catalog.find_successor(view).unwrap_or(view).owner)
        };
        let had_root = self.had_select(user, root)
            && self.had_usage(user, &root.name.schema)
            && !(root.renamed_at > self.timestamp && self.has_grant_tombstone(Tombstone::ItemOwner(root.id)));
        let had_input = |view: &Item, input: &Item| {
            !self.has_grant_tombstone(Tombstone::ItemOwner(view.id)) && self.had_select(&view.owner, input)
        };
        let is_unproven = |view: &&Item| {
            let mut inputs = self.catalog.list_read_inputs(view).into_iter();
            (is_hidden(view) && !had_root) || inputs.any(|input| is_hidden(input) && !had_input(view, input))
        };
        views.iter().map(|view| view.as_ref()).find(is_unproven)
    }

    /// Every default search path has `$user`. For undated times, it counts only if that schema existed at the upgrade.
    fn is_unused_user_schema(&self, user: &str, schema: &str) -> bool {
        schema == user && self.catalog.get_schema(schema).is_none()
    }

    fn may_have_had_item(&self, user: &str, schema: &str, item: &str) -> bool {
        let name = QualifiedName { schema: schema.to_owned(), item: item.to_owned() };
        self.has_tombstone(Tombstone::Name(name))
            || (self.has_tombstone(Tombstone::UndatedDrops) && !self.is_unused_user_schema(user, schema))
    }

    fn is_schema_unknown(&self, user: &str, name: &str) -> bool {
        let is_initial = self.catalog.get_schema(name).is_some_and(|schema| schema.oid < FIRST_USER_OID);
        let is_undated = self.has_tombstone(Tombstone::UndatedAccess) && !self.is_unused_user_schema(user, name);
        !is_initial
            && !SYSTEM_SCHEMAS.contains(&name)
            && (is_undated || self.has_tombstone(Tombstone::Schema(name.to_owned())))
    }

    fn is_access_unknown(&self, user: &str, schema: &str) -> bool {
        let is_grant_unknown = |role: &str| {
            self.has_tombstone(Tombstone::UndatedAccess)
                || self.has_tombstone(Tombstone::SchemaGrant(schema.to_owned(), role.to_owned()))
        };
        let Some(Schema { grants, .. }) = self.catalog.get_schema(schema).filter(|_| user != DEFAULT_ROLE) else {
            return false;
        };
        let is_public = grants.get(PUBLIC_ROLE).is_some_and(|privileges| privileges.contains(&Privilege::Usage));
        let is_role_unknown =
            |role: &str| is_grant_unknown(role) || self.has_tombstone(Tombstone::Role(role.to_owned()));
        is_grant_unknown(PUBLIC_ROLE)
            || (!is_public && self.catalog.list_inherited_roles(user).into_iter().chain([user]).any(is_role_unknown))
    }

    /// Returns a schema other than `found_schema` in which the search for `item` can have ended.
    fn find_other_schema<'a>(
        &self,
        user: &str,
        schemas: &'a [String],
        item: &str,
        found_schema: &str,
    ) -> Option<&'a str> {
        let mut is_after_found = false;
        schemas.iter().map(String::as_str).find(|&schema| {
            is_after_found |= schema == found_schema;
            let (exists, may_have_existed) =
                (self.catalog.find_item(schema, item).is_some(), self.may_have_had_item(user, schema, item));
            match is_after_found {
                false => may_have_existed || (exists && self.is_access_unknown(user, schema)),
                true if schema == found_schema || !(exists || may_have_existed) => false,
                true => {
                    self.is_access_unknown(user, found_schema) || !self.catalog.may_search_schema(user, found_schema)
                }
            }
        })
    }

    /// Returns why `condition` is not known to have held.
    fn describe_condition(&self, condition: &CatalogCondition) -> Option<String> {
        match condition {
            CatalogCondition::ItemName { id: Some(id), .. } => self.describe_creation(self.catalog.get_item(*id)?),
            CatalogCondition::SearchResult { user, schemas, name, id: Some(id) } => {
                let item = self.catalog.get_item(*id)?;
                let other_schema = self.find_other_schema(user, schemas, name, &item.name.schema);
                self.describe_creation(item)
                    .or(other_schema.map(|schema| format!("\"{name}\" can then have meant {schema}.{name}")))
            }
            CatalogCondition::SearchableSchema { user, schema, .. } => (self.is_schema_unknown(user, schema)
                || self.is_access_unknown(user, schema))
            .then(|| format!("it is unknown whether schema {schema} was then in the search path")),
            CatalogCondition::ItemPrivilege { user, id, .. } => self.describe_privileges(user, *id),
            CatalogCondition::SchemaOid { name, .. } => {
                self.is_schema_unknown("", name).then(|| format!("it is unknown whether schema {name} existed then"))
            }
            _ => None,
        }
    }

    /// Returns why the role `user` is not known to have access to what the relation `id` showed then.
    fn describe_privileges(&self, user: &str, id: CollectionId) -> Option<String> {
        let current = self.catalog.get_current();
        let mut views = self.catalog.list_transitive_dependencies(id);
        views.retain(|view| view.as_table().is_none());
        if views.is_empty() || current.has_ownership(user, READ_ALL_ROLE) {
            return None;
        }
        let describe_view =
            |view: &Item| format!("the privileges on the earlier definition of {} are not stored", view.name);
        if let Some(view) = self.find_unproven_definition(user, self.catalog.get_item(id)?, &views) {
            return Some(describe_view(view));
        }
        views.retain(|view| view.revision.defined_at > self.timestamp);
        if views.is_empty() {
            return None;
        }
        // Another query needs the grants of its time, unless the role owns the view.
        let needs_grants = |view: &&&Arc<Item>| {
            let owner = &current.get_item(view.id).unwrap_or(view).owner;
            view.get_query_timestamp() > self.timestamp && !current.has_ownership(user, owner)
        };
        if let Some(view) = views.iter().find(needs_grants) {
            return Some(describe_view(view));
        }
        let root = current.get_item(id).filter(|root| current.find_denied_until(root) > self.timestamp)?;
        Some(format!("{} can then have read a relation from which the owner of a view may not select", root.name))
    }

    fn describe_creation(&self, item: &Item) -> Option<String> {
        if item.renamed_at > self.timestamp && self.has_tombstone(Tombstone::Name(item.name.clone())) {
            return Some(format!("{} got its name at {}", item.name, item.renamed_at));
        }
        (self.catalog.get_first_timestamp(item) > self.timestamp)
            .then(|| format!("{} was created at {}", item.name, item.created_at))
    }

    /// Returns why `item` is not known to have had its definition and its first `used_column_count` columns.
    fn describe_definition(&self, item: &Item, used_column_count: usize) -> Option<String> {
        // A materialized view has the rows of its earlier definitions, so only its columns matter.
        let changed_at =
            if item.as_materialized_view().is_some() { item.get_columns_timestamp() } else { item.revision.defined_at };
        if changed_at > self.timestamp {
            return Some(format!("the definition of {} changed at {changed_at}", item.name));
        }
        let Some(table) = item.as_table() else {
            // The since of a collection covers its creation.
            return self.describe_creation(item).filter(|_| !item.is_collection());
        };
        // The table has no later dated column, and an earlier one would follow all undated ones.
        let is_undated = table.column_timestamps.is_empty() && self.has_tombstone(Tombstone::UndatedColumns);
        let column = table.columns.get(table.count_original_columns()..used_column_count)?.last()?;
        is_undated
            .then(|| format!("an earlier release added column \"{}\" of {} at an unknown time", column.name, item.name))
    }

    fn describe_system_reads(&self, system_reads: SystemReads) -> Option<String> {
        let is_unknown = self.timestamp < self.catalog.history.since || self.has_tombstone(Tombstone::SystemRelations);
        (is_unknown && system_reads >= SystemReads::Schemas)
            .then(|| "the query reads system relations, whose rows of that time are not stored".to_owned())
    }
}

impl Catalog {
    /// Fails with 72000 unless `read_set` is known to have been the same at `timestamp` as in this catalog, which is
    /// [rewound](Self::rewind_to) to that time. No relation is readable while a restore was loading the rows.
    pub fn check_recorded(&self, read_set: &CatalogReadSet, timestamp: Timestamp) -> SqlResult<()> {
        if let Some(end) = self.find_restore_end(timestamp).filter(|_| read_set.list_definitions().next().is_some()) {
            return Err(build_unreadable_error(
                timestamp,
                format!("it is between a backup and the end of its restore at {end}"),
            ));
        }
        let uncertainty = Uncertainty { catalog: self, timestamp };
        let mut cause = uncertainty.describe_system_reads(read_set.system_reads);
        if timestamp < self.history.since && read_set.system_reads != SystemReads::Types {
            let describe_definition =
                |(id, column_count)| uncertainty.describe_definition(self.get_item(id)?, column_count);
            cause = cause
                .or_else(|| read_set.list_conditions().find_map(|condition| uncertainty.describe_condition(condition)))
                .or_else(|| read_set.list_definitions().find_map(describe_definition));
        }
        let hint =
            "Qualify the names with their schemas and use only the columns of that time, or use a later timestamp.";
        cause.map_or(Ok(()), |cause| Err(build_unreadable_error(timestamp, cause).with_hint(hint)))
    }

    /// Returns whether some role can have lost a privilege after `timestamp`, in a version that is evicted.
    pub fn has_evicted_revocation(&self, timestamp: Timestamp) -> bool {
        self.history.tombstones.has_change_after(Tombstone::Revocation, timestamp)
    }
}

/// Returns error 72000 for a read at `timestamp`.
pub fn build_unreadable_error(timestamp: Timestamp, cause: impl std::fmt::Display) -> SqlError {
    SqlError::new(SqlState::SNAPSHOT_TOO_OLD, format!("timestamp {timestamp} is not readable: {cause}"))
}
