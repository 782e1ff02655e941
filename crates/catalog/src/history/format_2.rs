//! The migration of a catalog of disk format 1 or 2, which has no history.
//!
//! Release a32ec70 stored the last times of some changes, which become tombstones. The releases before it stored none,
//! so everything that they can have changed gets a tombstone at the time of their upgrade.

use tidemark_repr::Timestamp;

use super::{CatalogHistory, Tombstone};
use crate::*;

/// The field `change_times` of a32ec70's catalog. This type is frozen. It omits the fields that others subsume.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct ChangeTimes {
    changed_at: Timestamp,
    /// By unqualified name, and then by schema.
    drops: BTreeMap<String, KeyTimes>,
    schemas: KeyTimes,
    roles: KeyTimes,
    /// A key is a schema and a grantee, separated by NUL.
    usage_grants: KeyTimes,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct KeyTimes {
    timestamps: BTreeMap<String, Timestamp>,
    /// The last change of the keys that `timestamps` lacks.
    evicted_timestamp: Timestamp,
}

impl KeyTimes {
    fn list_tombstones(
        &self,
        convert_key: impl Fn(&str) -> Tombstone,
        general: Tombstone,
    ) -> Vec<(Tombstone, Timestamp)> {
        let specific = self.timestamps.iter().map(|(key, timestamp)| (convert_key(key), *timestamp));
        specific.chain([(general, self.evicted_timestamp)]).collect()
    }
}

impl ChangeTimes {
    fn list_tombstones(&self) -> Vec<(Tombstone, Timestamp)> {
        let convert_grant = |key: &str| match key.split_once('\0') {
            Some((schema, grantee)) => Tombstone::SchemaGrant(schema.to_owned(), grantee.to_owned()),
            None => Tombstone::AnyAccess,
        };
        let drops = self.drops.iter().flat_map(|(item, times)| {
            let convert_schema =
                |schema: &str| Tombstone::Name(QualifiedName { schema: schema.into(), item: item.clone() });
            times.list_tombstones(convert_schema, Tombstone::AnyName)
        });
        drops
            .chain(self.schemas.list_tombstones(|name| Tombstone::Schema(name.into()), Tombstone::AnyAccess))
            .chain(self.roles.list_tombstones(|name| Tombstone::Role(name.into()), Tombstone::AnyAccess))
            .chain(self.usage_grants.list_tombstones(convert_grant, Tombstone::AnyAccess))
            .collect()
    }
}

impl CatalogHistory {
    /// Returns the history of a stored catalog that has none.
    pub(crate) fn new_unrecorded() -> Self {
        Self { needs_upgrade: true, ..Self::default() }
    }
}

impl Catalog {
    /// Returns the operation that must precede all reads of a catalog that an earlier release has stored.
    ///
    /// Only releases that store the times of their DDL have run since `dated_from`, and no DDL follows `stored_at`.
    pub fn plan_history_upgrade(&self, dated_from: Timestamp, stored_at: Timestamp) -> Option<CatalogOp> {
        self.history.needs_upgrade.then_some(CatalogOp::UpgradeHistory { dated_from, stored_at })
    }

    pub(crate) fn upgrade_history(&mut self, dated_from: Timestamp, stored_at: Timestamp) {
        if !std::mem::take(&mut self.history.needs_upgrade) {
            return;
        }
        // The log entries after the snapshot have been replayed, and have recorded their versions.
        let stored_at =
            self.history.versions.front().map_or(stored_at, |first| stored_at.min(first.to.saturating_sub(1)));
        let dated_from = dated_from.min(stored_at);
        let change_times = self.change_times.take().unwrap_or_default();
        let mut tombstones = change_times.list_tombstones();
        tombstones.push((Tombstone::UndatedAccess, dated_from));
        let assigned_id_count = (self.next_item_id - self.restores.item_id_offset - 1) as usize;
        tombstones.extend((self.items.len() < assigned_id_count).then_some((Tombstone::UndatedDrops, dated_from)));
        for item in self.list_items() {
            if item.as_table().is_some_and(|table| table.padding.count_columns() > table.column_timestamps.len()) {
                // A table that is newer than `dated_from` has brought its undated columns from a backup.
                let added_before = if item.created_at < dated_from { dated_from } else { stored_at };
                let restored_at = (item.id.0 < self.restores.first_new_item_id).then_some(item.created_at);
                tombstones
                    .push((Tombstone::UndatedColumns, restored_at.map_or(added_before, |time| time.max(dated_from))));
            }
        }
        self.record_undated_restore(if dated_from > 0 { dated_from } else { stored_at });
        let creation_times = self.list_items().map(|item| item.created_at).filter(|time| *time <= stored_at);
        let times = creation_times.chain(tombstones.iter().map(|(_, timestamp)| *timestamp));
        let restore_end = self.restores.undated_intervals.last().map(|interval| interval.end);
        let since = times.chain(restore_end).fold(change_times.changed_at, Ord::max).min(stored_at);
        self.history.since = self.history.since.max(since);
        self.history.advance_to(since);
        if let Some(grant_tombstones) = &mut self.history.grant_tombstones {
            grant_tombstones.insert_tombstone(Tombstone::AnyGrant, since);
        }
        for (tombstone, timestamp) in tombstones {
            self.history.tombstones.insert_tombstone(tombstone, timestamp);
        }
    }
}
