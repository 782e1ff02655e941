//! A replica's tables, kept in step with the catalog and registered with the data plane.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_dataplane::HostedPartition;
use tidemark_protocol::write::PartitionWrites;
use tidemark_repr::{PartitionId, Timestamp};
use tidemark_store::Retention;

use super::ReplicaContext;
use crate::tables::Tables;
use crate::worker::list_tables;

/// The tables of one replica. They are served once the replica has caught up with the cuts, so that
/// peeks go to another replica instead of waiting for a replay.
pub(super) struct ServedTables {
    context: Arc<ReplicaContext>,
    tables: Tables,
    registrations: BTreeMap<PartitionId, HostedPartition>,
    /// The catalog that `registrations` follows; `None` while the tables are not served.
    catalog: Option<Arc<Catalog>>,
}

impl ServedTables {
    pub fn new(context: Arc<ReplicaContext>) -> Self {
        Self { context, tables: Tables::default(), registrations: BTreeMap::new(), catalog: None }
    }

    pub fn get_tables(&self) -> &Tables {
        &self.tables
    }

    pub fn is_served(&self) -> bool {
        self.catalog.is_some()
    }

    /// Switches to the `tables` of a checkpoint.
    pub fn replace_tables(&mut self, tables: Tables) {
        self.registrations.clear();
        self.catalog = None;
        self.tables = tables;
    }

    /// Applies the `writes` of the cut at `timestamp`. The local metadata covers that cut, so a table
    /// that it lacks has been dropped.
    pub fn apply_writes(&mut self, timestamp: Timestamp, writes: &BTreeMap<PartitionId, Vec<PartitionWrites>>) {
        for (&partition, writes) in writes {
            if self.context.worker.control.get_metadata().get_log(partition).is_some() {
                self.tables.apply_writes(partition, timestamp, writes);
            }
        }
    }

    /// Completes the times below `upper`. `is_latest` is false while cuts are replayed.
    pub fn advance_upper(&mut self, upper: Timestamp, is_latest: bool) {
        // Also during a replay: a dropped table, whose writes were skipped, must not advance.
        if is_latest || self.is_served() {
            self.follow_catalog();
        }
        tidemark_runtime::batch_writes(|| {
            // A registered store must advance through its registration, which feeds the streams.
            self.registrations.values().for_each(|registration| registration.advance_upper(upper));
            self.tables.advance_upper(upper);
            if is_latest {
                self.context.worker.frontiers.advance_log(self.context.log, upper);
            }
        });
    }

    fn follow_catalog(&mut self) {
        let worker = &self.context.worker;
        let metadata = worker.control.get_metadata();
        if self.catalog.as_ref().is_some_and(|catalog| Arc::ptr_eq(catalog, &metadata.catalog)) {
            return;
        }
        self.catalog = Some(metadata.catalog.clone());
        self.registrations.retain(|&partition, _| metadata.get_log(partition).is_some());
        self.tables.retain_tables(|partition| metadata.get_log(partition).is_some());
        for (partition, item) in list_tables(&metadata, self.context.log) {
            let store = &self.tables.ensure_table(partition, item.get_key_columns()).store;
            self.registrations.entry(partition).or_insert_with(|| {
                // The history budget would otherwise take the time before the table existed for a hold.
                store.compact(&Retention { since: item.created_at, index_since: item.created_at, snapshots: vec![] });
                worker.host.register_partition(partition, store.clone())
            });
        }
    }
}
