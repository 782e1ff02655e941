//! The earlier versions of items, schemas, grants, roles and clusters.
//!
//! # Invariant
//!
//! Each change of an object appends the version that it ends. That version was in effect during `[from, to)`, where `to`
//! is the timestamp of the change, and `from` is the `to` of the object's previous version. Undoing the versions with
//! `to > t`, newest first, therefore gives the catalog at `t`.
//!
//! The oldest versions are evicted when no hold needs them, or when they exceed [`MAX_HISTORY_BYTES`]. They leave
//! [tombstones](tombstones), which decide whether a statement's meaning at an earlier time is still known.
//!
//! No operation's result depends on the history, so replicas may differ in how far back theirs reaches.

mod format_2;
mod tombstones;

use tidemark_repr::{Timestamp, planted};

pub(crate) use self::format_2::ChangeTimes;
pub use self::tombstones::build_unreadable_error;
use self::tombstones::{Tombstone, Tombstones};
use crate::*;

/// Every node has the history in memory, and the first step of a restore carries it in a message of at most 16 MiB.
pub const MAX_HISTORY_BYTES: u64 = 8 << 20;
/// Each compaction is a metadata version for every node, so it waits until it frees this much.
const MIN_COMPACTION_BYTES: u64 = 256 << 10;
/// The charge for a version beside its encoding. It bounds the number of versions to 65,536.
const VERSION_OVERHEAD_BYTES: u64 = 128;

/// The state of one object before a change. `None` means that it did not exist.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ObjectVersion {
    /// It includes the item's name.
    Item(CollectionId, Option<Arc<Item>>),
    /// It has no items.
    Schema(String, Option<Arc<Schema>>),
    /// The privileges of one grantee.
    Grant(GrantTarget, String, BTreeSet<Privilege>),
    /// It has no password.
    Role(String, Option<Arc<Role>>),
    Cluster(ClusterId, Option<Cluster>),
    /// The name of an item with its [`Item::renamed_at`]. As a version of the item, it would repeat the plan.
    Name(CollectionId, QualifiedName, Timestamp),
    Revision(CollectionId, Revision),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct EndedVersion {
    /// The first timestamp at which `object` was no longer in effect.
    to: Timestamp,
    /// The bytes of all earlier versions, evicted ones included.
    byte_offset: u64,
    object: ObjectVersion,
    /// Whether the change is known to have given no item or schema another owner, and no item another schema.
    #[serde(default)]
    keeps_owner_and_schema: bool,
    /// Whether `object` is an item that is known to have kept its name through the change.
    #[serde(default)]
    keeps_name: bool,
}

/// A clone takes constant time, and an append or an eviction logarithmic time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CatalogHistory {
    /// The timestamp of the last change.
    changed_at: Timestamp,
    /// Every change after this time is in `versions`.
    since: Timestamp,
    /// Oldest first.
    versions: imbl::Vector<Arc<EndedVersion>>,
    next_byte_offset: u64,
    tombstones: Tombstones,
    /// Whether the catalog was decoded from a format without a history, and `since` and `tombstones` are not set yet.
    needs_upgrade: bool,
    /// The evicted grants on items. They are frequent, and would displace `tombstones`. `None` if no eviction has recorded them.
    #[serde(default)]
    grant_tombstones: Option<Tombstones>,
}

impl CatalogHistory {
    /// Makes `timestamp` the `to` of the next versions. A catalog that only predicts a commit passes an earlier one.
    pub(crate) fn advance_to(&mut self, timestamp: Timestamp) {
        self.changed_at = self.changed_at.max(timestamp);
    }

    /// Sets the `byte_offset` of `version`, and raises its `to` to the last change.
    fn append_version(&mut self, version: EndedVersion) {
        self.advance_to(version.to);
        let byte_offset = self.next_byte_offset;
        self.next_byte_offset += count_message_bytes(&version.object) as u64 + VERSION_OVERHEAD_BYTES;
        self.versions.push_back(Arc::new(EndedVersion { to: self.changed_at, byte_offset, ..version }));
        while self.count_bytes_before(self.versions.len()) > MAX_HISTORY_BYTES {
            self.evict_versions(self.versions[0].to);
        }
        // The versions of one timestamp are evicted together, also if that timestamp alone exceeds the limit.
        self.evict_versions(self.since);
    }

    /// Replaces the versions that ended at or before `since` with their tombstones.
    pub(crate) fn evict_versions(&mut self, since: Timestamp) {
        while let Some(version) = self.versions.front().filter(|version| version.to <= since).cloned() {
            assert!(self.since <= version.to, "a version ends at {}, before the since {}", version.to, self.since);
            self.versions.pop_front();
            let grant_tombstones =
                self.grant_tombstones.get_or_insert_with(|| Tombstones::new_without_grants(self.since));
            grant_tombstones.record_evicted_grant(&version);
            self.since = version.to;
            self.tombstones.record_eviction(&version);
        }
    }

    /// Returns the number of versions that ended at or before `timestamp`.
    fn count_versions_through(&self, timestamp: Timestamp) -> usize {
        let compare = |version: &Arc<EndedVersion>| version.to.cmp(&timestamp).then(std::cmp::Ordering::Less);
        self.versions.binary_search_by(compare).unwrap_or_else(|index| index)
    }

    fn count_bytes_before(&self, index: usize) -> u64 {
        let get_offset = |index| self.versions.get(index).map_or(self.next_byte_offset, |version| version.byte_offset);
        get_offset(index) - get_offset(0)
    }

    /// Returns this history of a backup for the catalog into which it is restored at `timestamp`. There, the identifiers of
    /// items are higher by `id_difference`, and those of clusters are unrelated.
    pub(crate) fn translate_for_restore(&self, id_difference: u32, timestamp: Timestamp) -> Self {
        let mut translated = Self { versions: imbl::Vector::new(), changed_at: self.since, ..self.clone() };
        translated.grant_tombstones = self.grant_tombstones.as_ref().map(|grants| grants.translate_ids(id_difference));
        for version in &self.versions {
            let mut object = version.object.clone();
            if let ObjectVersion::Item(id, _)
            | ObjectVersion::Name(id, ..)
            | ObjectVersion::Revision(id, _)
            | ObjectVersion::Grant(GrantTarget::Item(id), ..) = &mut object
            {
                id.0 += id_difference;
            }
            if let ObjectVersion::Item(_, Some(item)) = &mut object {
                let id_offset = item.id_offset + id_difference;
                restore::set_id_offset(Arc::make_mut(item), id_offset);
            }
            if !matches!(object, ObjectVersion::Cluster(..)) {
                translated.append_version(EndedVersion { object, ..**version });
            }
        }
        translated.tombstones.insert_tombstone(Tombstone::SystemRelations, timestamp);
        translated
    }
}

impl Catalog {
    /// Returns the timestamp since which this catalog has been in effect.
    pub fn get_change_timestamp(&self) -> Timestamp {
        self.history.changed_at
    }

    /// Returns the time from which the history has every version.
    pub fn get_history_since(&self) -> Timestamp {
        self.history.since
    }

    /// Lists the versions of items that have ended after `timestamp` with their ends, as far as the history has them.
    pub(crate) fn list_ended_items(&self, timestamp: Timestamp) -> impl Iterator<Item = (&Arc<Item>, Timestamp)> {
        let versions = self.history.versions.iter().rev().take_while(move |version| version.to > timestamp);
        versions.filter_map(|version| match &version.object {
            ObjectVersion::Item(_, Some(item)) => Some((item, version.to)),
            _ => None,
        })
    }

    /// Returns the size of the earlier versions, which is at most [`MAX_HISTORY_BYTES`].
    pub fn count_history_bytes(&self) -> u64 {
        self.history.count_bytes_before(self.history.versions.len())
    }

    /// Returns the operation that evicts the versions which no read at or after `since` needs, if it frees enough.
    pub fn plan_history_compaction(&self, since: Timestamp) -> Option<CatalogOp> {
        let index = self.history.count_versions_through(since);
        (self.history.count_bytes_before(index) >= MIN_COMPACTION_BYTES).then_some(CatalogOp::CompactHistory { since })
    }

    /// Returns the earliest timestamp for which [`Self::rewind_to`] is known to have the same result as for `timestamp`.
    pub fn find_equivalent_timestamp(&self, timestamp: Timestamp) -> Timestamp {
        let last_index = self.history.count_versions_through(timestamp).checked_sub(1);
        last_index.map_or(timestamp.min(self.history.since), |index| self.history.versions[index].to)
    }

    /// Returns a copy that keeps no earlier version alive, and cannot be rewound.
    pub fn without_history(&self) -> Self {
        let changed_at = self.history.changed_at;
        Self { history: CatalogHistory { changed_at, since: changed_at, ..CatalogHistory::default() }, ..self.clone() }
    }

    /// Returns the catalog in which a statement reads at `timestamp`. It has the objects and names of that time, and checks
    /// privileges in this one. Before the history's since, it is right only for what [`Self::check_recorded`] accepts.
    pub fn rewind_to(&self, timestamp: Timestamp) -> Self {
        let mut earlier = self.clone();
        if planted::is_active("current-catalog-at-past-timestamp") {
            earlier.history = CatalogHistory::default();
        }
        earlier.undo_versions(timestamp);
        if timestamp < self.history.since {
            earlier.remove_later_columns(self.items.keys().copied(), timestamp);
            earlier.remove_later_view_columns(timestamp);
        }
        earlier.with_privileges_of(self)
    }

    /// Returns the catalog of `timestamp` with only the item `id` and its dependencies, unless that time is evicted. Its
    /// privileges are those of that time too.
    pub fn rewind_definition(&self, id: CollectionId, timestamp: Timestamp) -> Option<Self> {
        let mut earlier = (self.history.since <= timestamp).then(|| self.clone())?;
        earlier.undo_versions(timestamp);
        let kept = BTreeSet::from_iter(earlier.list_transitive_dependencies(id).into_iter().map(|item| item.id));
        for id in Vec::from_iter(earlier.items.keys().copied().filter(|id| !kept.contains(id))) {
            earlier.swap_version(ObjectVersion::Item(id, None));
        }
        Some(earlier)
    }

    /// Returns this catalog with the privileges and the indexes of the later catalog `current`.
    pub fn with_privileges_of(self, current: &Self) -> Self {
        Self { current: Some(Arc::new(current.get_current().without_history())), ..self }
    }

    /// Returns the catalog that decides the privileges: that of [`Self::with_privileges_of`], or else this one.
    pub fn get_current(&self) -> &Self {
        self.current.as_deref().unwrap_or(self)
    }

    /// Lists the catalogs that took effect after `timestamp` and not before the history's since, newest first.
    pub fn list_catalogs_after(&self, timestamp: Timestamp) -> impl Iterator<Item = Self> {
        let is_later = move |changed_at| changed_at > timestamp;
        std::iter::successors(is_later(self.history.changed_at).then(|| self.clone()), move |later| {
            let changed_at = later.history.changed_at;
            let earlier_times = later.list_ended_versions().map(|(to, _)| to).chain([later.history.since]);
            let previous_timestamp =
                earlier_times.into_iter().find(|to| *to < changed_at).filter(|to| is_later(*to))?;
            let mut earlier = later.clone();
            earlier.undo_versions(previous_timestamp);
            Some(earlier)
        })
    }

    /// Lists the earlier versions with the timestamps at which they ended, newest first.
    pub(crate) fn list_ended_versions(&self) -> impl Iterator<Item = (Timestamp, &ObjectVersion)> {
        self.history.versions.iter().rev().map(|version| (version.to, &version.object))
    }

    fn undo_versions(&mut self, timestamp: Timestamp) {
        // The versions from a backup presuppose all its items.
        if self.check_no_restore().is_err() {
            self.history.versions.clear();
        }
        while let Some(version) = self.history.versions.back().filter(|version| version.to > timestamp).cloned() {
            self.history.versions.pop_back();
            self.swap_version(self.with_current_plan(version.object.clone()));
        }
        if self.history.changed_at > timestamp {
            self.history.changed_at = self.history.versions.back().map_or(self.history.since, |version| version.to);
        }
    }

    /// An upgrade replaces the plan of a materialized view for all times, because workers derive its rows from that plan.
    fn with_current_plan(&self, mut object: ObjectVersion) -> ObjectVersion {
        if let ObjectVersion::Item(id, Some(item)) = &mut object
            && let Some(current) = self.get_item(*id)
            && current.revision.definition_number == item.revision.definition_number
            && let Some(current) = current.as_materialized_view()
            && let ItemKind::MaterializedView(view) = &mut Arc::make_mut(item).kind
        {
            view.plan.clone_from(&current.plan);
            view.key_columns.clone_from(&current.key_columns);
            view.is_temporal = current.is_temporal;
        }
        object
    }

    /// Removes the columns that the tables among `ids` have gained after `timestamp`. The result serves only for binding.
    pub fn remove_later_columns(&mut self, ids: impl IntoIterator<Item = CollectionId>, timestamp: Timestamp) {
        for id in ids {
            let Some(item) = self.get_item(id).cloned() else { continue };
            let added_times = item.as_table().map_or(&[][..], |table| &table.column_timestamps);
            let later_count = added_times.iter().filter(|added_at| **added_at > timestamp).count();
            if later_count > 0
                && let Ok(Item { kind: ItemKind::Table(table), .. }) = self.modify_item(item.id)
            {
                table.truncate_columns(table.columns.len() - later_count);
            }
        }
    }

    /// Gives each materialized view whose definition of `timestamp` is evicted the columns of that time, and no doubtful key.
    /// Its plan stays a later one, as its [`Revision`] shows.
    fn remove_later_view_columns(&mut self, timestamp: Timestamp) {
        let replaced = self.list_items().filter(|item| item.revision.defined_at > timestamp);
        for id in Vec::from_iter(replaced.map(|item| item.id)) {
            if let Ok(Item { kind: ItemKind::MaterializedView(view), .. }) = self.modify_item(id) {
                let later_count = view.column_timestamps.extract_if(.., |added_at| *added_at > timestamp).count();
                view.columns.truncate(view.columns.len() - later_count);
                view.key_columns.retain(|_| !view.has_replaced_key);
            }
        }
    }

    /// Makes `object` the current version at `timestamp`, and appends the one that it replaces to the history.
    pub(crate) fn write_version(&mut self, object: ObjectVersion, timestamp: Timestamp) {
        let mut ended = self.swap_version(object);
        if let ObjectVersion::Role(_, Some(role)) = &mut ended {
            Arc::make_mut(role).password_verifier = None;
        }
        let keeps_owner_and_schema = self.has_owner_and_schema_of(&ended);
        let keeps_name = matches!(&ended, ObjectVersion::Item(id, Some(old))
            if self.get_item(*id).is_some_and(|new| new.name == old.name));
        let version = EndedVersion { to: timestamp, byte_offset: 0, object: ended, keeps_owner_and_schema, keeps_name };
        self.history.append_version(version);
    }

    /// Returns false if the object of the `ended` version still exists, and has another owner or schema.
    fn has_owner_and_schema_of(&self, ended: &ObjectVersion) -> bool {
        match ended {
            ObjectVersion::Item(id, Some(old)) => self.get_item(*id).is_none_or(|new| new.owner == old.owner),
            ObjectVersion::Name(id, name, _) => self.get_item(*id).is_none_or(|new| new.name.schema == name.schema),
            ObjectVersion::Schema(name, Some(old)) => self.get_schema(name).is_none_or(|new| new.owner == old.owner),
            _ => true,
        }
    }

    /// Installs `object`, and returns the version that it replaces. Its schema, or the target of its grant, must exist.
    pub(crate) fn swap_version(&mut self, object: ObjectVersion) -> ObjectVersion {
        match object {
            ObjectVersion::Item(id, item) => ObjectVersion::Item(id, self.swap_item(id, item)),
            ObjectVersion::Name(id, name, renamed_at) => {
                let item = Item { name, renamed_at, ..Item::clone(&self.items[&id]) };
                let previous = self.swap_item(id, Some(Arc::new(item))).expect("the item exists");
                ObjectVersion::Name(id, previous.name.clone(), previous.renamed_at)
            }
            ObjectVersion::Revision(id, revision) => {
                let item = self.modify_item(id).expect("the item of a revision exists");
                ObjectVersion::Revision(id, std::mem::replace(&mut item.revision, revision))
            }
            ObjectVersion::Schema(name, mut schema) => {
                if let Some(schema) = schema.as_mut().filter(|_| self.schemas.contains_key(&name)) {
                    Arc::make_mut(schema).items = std::mem::take(&mut self.modify_schema(&name).items);
                }
                let previous = swap_entry(&mut self.schemas, name.clone(), schema);
                assert!(previous.iter().all(|schema| schema.items.is_empty()), "schema {name} still has items");
                ObjectVersion::Schema(name, previous)
            }
            ObjectVersion::Role(name, role) => {
                ObjectVersion::Role(name.clone(), swap_entry(&mut self.roles, name, role))
            }
            ObjectVersion::Cluster(id, cluster) => {
                ObjectVersion::Cluster(id, swap_entry(&mut self.clusters, id, cluster))
            }
            ObjectVersion::Grant(target, grantee, privileges) => {
                let grants = match &target {
                    GrantTarget::Item(id) => &mut self.modify_item(*id).expect("the item of a grant exists").grants,
                    GrantTarget::Schema(name) => &mut self.modify_schema(name).grants,
                };
                let previous = grants.remove(&grantee).unwrap_or_default();
                grants.extend((!privileges.is_empty()).then(|| (grantee.clone(), privileges)));
                ObjectVersion::Grant(target, grantee, previous)
            }
        }
    }

    /// Also maintains the names of the schemas, the dependents and the lists of indexes.
    fn swap_item(&mut self, id: CollectionId, item: Option<Arc<Item>>) -> Option<Arc<Item>> {
        let previous = swap_entry(&mut self.items, id, item.clone());
        self.dependents.replace_edges(previous.as_deref(), item.as_deref());
        if let Some(previous) = &previous {
            self.modify_schema(&previous.name.schema).items.remove(&previous.name.item);
        }
        if let Some(item) = &item {
            let namesake = self.modify_schema(&item.name.schema).items.insert(item.name.item.clone(), id);
            assert_eq!(namesake, None, "two items are called {}", item.name);
        }
        if let Some(index) = item.as_ref().or(previous.as_ref()).and_then(|item| item.as_index()) {
            let mut ids = self.indexes.get(&index.on).map(|ids| ids.to_vec()).unwrap_or_default();
            ids.retain(|other| *other != id);
            ids.extend(item.as_ref().map(|_| id));
            ids.sort_unstable();
            swap_entry(&mut self.indexes, index.on, (!ids.is_empty()).then(|| Arc::new(ids)));
        }
        previous
    }

    fn modify_schema(&mut self, name: &str) -> &mut Schema {
        Arc::make_mut(self.schemas.get_mut(name).expect("the schema of an item or a grant exists"))
    }
}

fn swap_entry<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, key: K, value: Option<V>) -> Option<V> {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    }
}
