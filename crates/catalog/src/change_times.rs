//! When the parts of the catalog changed that have no timestamp of their own: dropped names, schemas, and all of it.

use tidemark_repr::Timestamp;

use crate::*;

/// Bounds the record of one relation name when schemas come and go, as with one for each tenant. Beyond it, the oldest
/// drop counts for every schema, which only refuses more reads.
const MAX_DROPS_PER_NAME: usize = 256;

/// Each timestamp is 0 until this release makes such a change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChangeTimes {
    changed_at: Timestamp,
    schemas_changed_at: Timestamp,
    /// By unqualified name. A name that no item has resolves to nothing, so it needs no entry.
    drops: Arc<BTreeMap<String, Arc<NameDrops>>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct NameDrops {
    /// The last drop in each schema.
    timestamps: BTreeMap<String, Timestamp>,
    /// The last drop that was evicted from `timestamps`.
    evicted_timestamp: Timestamp,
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
        drops.timestamps.insert(name.schema.clone(), timestamp);
        if drops.timestamps.len() > MAX_DROPS_PER_NAME {
            drops.evicted_timestamp = drops.timestamps.values().copied().fold(timestamp, Ord::min);
            drops.timestamps.retain(|_, dropped_at| *dropped_at > drops.evicted_timestamp);
        }
    }

    /// Returns a timestamp after which no item called `name` was dropped, given that another schema has that name.
    pub(crate) fn get_drop_timestamp(&self, name: &QualifiedName) -> Timestamp {
        let Some(drops) = self.change_times.drops.get(&name.item) else { return 0 };
        drops.timestamps.get(&name.schema).copied().unwrap_or(drops.evicted_timestamp)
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
