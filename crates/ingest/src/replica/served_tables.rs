//! A replica's tables, kept in step with the catalog and registered with the data plane.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidemark_catalog::Catalog;
use tidemark_repr::{PartitionId, Timestamp};
use tidemark_runtime::pool::{self, Priority, Task};
use tidemark_store::Retention;

use super::ReplicaContext;
use super::disk_replay::DiskReplay;
use super::memory_bounds::{BoundedWriter, Registrations};
use crate::protocol::{TableReader, is_bulk_write};
use crate::tables::{AppliedBulkWrite, CutWrites, Tables};
use crate::worker::list_tables;

/// A replay compacts after adding this much history. All logs of a worker can exceed the budget by it at once.
const REPLAY_COMPACTION_BYTES: usize = 4 << 20;

/// The partitions of a bulk write, with those of their registrations that remain.
pub(super) type BulkResult = anyhow::Result<(AppliedBulkWrite, Registrations)>;

/// The tables of one replica. They are served once the replica has caught up with the cuts, so that
/// peeks go to another replica instead of waiting for a replay.
pub(super) struct ServedTables {
    context: Arc<ReplicaContext>,
    tables: Tables,
    /// It has the rows of `tables`, if it is set.
    disk_replay: Option<DiskReplay>,
    /// The jobs that have the detached partitions of `tables`, and their registrations.
    bulk_writes: FuturesUnordered<Task<BulkResult>>,
    registrations: Registrations,
    /// The catalog that `registrations` follows; `None` while the tables are not served.
    catalog: Option<Arc<Catalog>>,
    /// Whether `catalog` has tables that are created after the last applied cut.
    has_future_tables: bool,
    /// Whether a write has unregistered a table since `catalog` was followed.
    has_unregistered_tables: bool,
    dropped_bytes: u64,
    /// The history that was added since the last compaction, while the tables are not served.
    replayed_bytes: usize,
    /// Whether the replay has built all the history that it may before the holds are known.
    needs_holds: bool,
}

impl ServedTables {
    pub fn new(context: Arc<ReplicaContext>) -> Self {
        Self {
            context,
            tables: Tables::default(),
            disk_replay: None,
            bulk_writes: FuturesUnordered::new(),
            registrations: Registrations::new(),
            catalog: None,
            has_future_tables: false,
            has_unregistered_tables: false,
            dropped_bytes: 0,
            replayed_bytes: 0,
            needs_holds: false,
        }
    }

    pub fn get_tables(&self) -> &Tables {
        &self.tables
    }

    pub fn is_served(&self) -> bool {
        self.catalog.is_some()
    }

    /// Returns whether the tables are served, and all have the last applied cut.
    pub fn can_checkpoint(&self) -> bool {
        self.is_served() && !self.tables.has_detached_partitions()
    }

    /// Returns the size of the tables that were dropped since the last call.
    pub fn take_dropped_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.dropped_bytes)
    }

    /// Switches to the `tables` of a checkpoint, whose dropped tables had `dropped_bytes`.
    pub fn replace_tables(&mut self, tables: Tables, disk_replay: Option<DiskReplay>, dropped_bytes: u64) {
        self.disk_replay = disk_replay;
        self.dropped_bytes += dropped_bytes;
        self.registrations.clear();
        self.catalog = None;
        self.bulk_writes.clear();
        self.replayed_bytes = tables.iter().map(|(partition, _)| tables.get_history_bytes(partition)).sum();
        self.tables = tables;
    }

    /// Ends a replay on disk at the applied time `as_of`. Returns whether there was one.
    pub fn finish_disk_replay(&mut self, as_of: Timestamp) -> anyhow::Result<bool> {
        let Some(replay) = self.disk_replay.take() else { return Ok(false) };
        replay.load_tables(&mut self.tables, as_of).map(|()| true)
    }

    /// Returns whether the next cut may be applied.
    pub fn can_apply_cut(&self) -> bool {
        !self.needs_holds || self.context.worker.host.are_holds_known()
    }

    /// Keeps the history of a replay within the holds and the budget. The host does that for served tables.
    pub async fn compact_if_due(&mut self) {
        if !self.is_served() && self.replayed_bytes >= REPLAY_COMPACTION_BYTES {
            let stores = self.tables.iter().map(|(partition, table)| (partition, table.store.clone())).collect();
            self.needs_holds = !self.context.worker.host.compact_unregistered(stores).await;
            self.replayed_bytes = 0;
        }
    }

    /// Applies the `writes` of the cut at `timestamp`. The local metadata covers that cut, so a table
    /// that it lacks has been dropped.
    ///
    /// A bulk write only starts here. A follower that cannot start one, or has deferred as much, is slower than its
    /// leader. It then applies everything before the next cut, which bounds its memory and lets it take checkpoints.
    pub async fn apply_writes(&mut self, timestamp: Timestamp, mut writes: CutWrites) -> anyhow::Result<()> {
        if writes.is_empty() {
            return Ok(());
        }
        let (metadata, uncut_bytes) =
            (self.context.worker.control.get_metadata(), self.context.worker.config.max_uncut_bytes);
        let skipped =
            writes.extract_if(.., |partition, _| metadata.get_log(*partition).is_none()).flat_map(|(_, writes)| writes);
        self.dropped_bytes += skipped.map(|writes| writes.changes.get_byte_size() as u64).sum::<u64>();
        if let Some(replay) = &mut self.disk_replay {
            let apply = |(partition, writes)| replay.apply_writes(&mut self.tables, partition, timestamp, writes);
            return writes.into_iter().try_for_each(apply);
        }
        let is_blocked = |(partition, writes): (&PartitionId, &Vec<_>)| {
            (self.tables.is_draining() || self.tables.is_detached(*partition)) && is_bulk_write(writes, uncut_bytes)
        };
        if writes.iter().any(is_blocked) || is_bulk_write(self.tables.list_deferred_writes(), uncut_bytes) {
            while let Some(applied) = self.bulk_writes.next().await {
                self.attach_partitions(applied)?;
            }
        }
        // A table that this cut creates is registered only once it is attached again, because registering advances it.
        let is_bulk = |_: &_, writes: &mut Vec<_>| self.is_served() && is_bulk_write(&*writes, uncut_bytes);
        let bulk_writes: CutWrites = writes.extract_if(.., is_bulk).collect();
        for (&partition, writes) in &bulk_writes {
            self.tables.ensure_table(partition, &writes[0].key_columns);
        }
        if !bulk_writes.is_empty() {
            metrics::counter!("tidemark_log_bulk_writes_total").increment(1);
            let mut registrations = self.registrations.extract_if(.., |id, _| bulk_writes.contains_key(id)).collect();
            let (bulk_write, context) = (self.tables.detach_partitions(timestamp, bulk_writes), self.context.clone());
            self.bulk_writes.push(pool::spawn_job(Priority::Foreground, move || {
                let applied = bulk_write.apply_writes(&mut BoundedWriter::new(&context, &mut registrations, true))?;
                Ok((applied, registrations))
            }));
        }
        let (is_served, registration_count) = (self.is_served(), self.registrations.len());
        let mut writer = BoundedWriter::new(&self.context, &mut self.registrations, is_served);
        for (partition, writes) in writes {
            let previous_bytes = (!is_served).then(|| self.tables.get_history_bytes(partition));
            self.tables.apply_writes(partition, timestamp, writes, &mut writer)?;
            if let Some(previous_bytes) = previous_bytes {
                self.replayed_bytes += self.tables.get_history_bytes(partition).saturating_sub(previous_bytes);
            }
        }
        self.has_unregistered_tables |= self.registrations.len() < registration_count;
        Ok(())
    }

    /// Waits until a bulk write is complete. Cancel safe.
    pub async fn wait_for_bulk_write(&mut self) -> BulkResult {
        match self.bulk_writes.next().await {
            Some(result) => result,
            None => std::future::pending().await,
        }
    }

    /// Brings the partitions of `result` to the upper of the others.
    pub fn finish_bulk_write(&mut self, result: BulkResult) -> anyhow::Result<()> {
        self.attach_partitions(result)?;
        self.advance_upper(self.tables.get_upper(), true);
        Ok(())
    }

    fn attach_partitions(&mut self, result: BulkResult) -> anyhow::Result<()> {
        let (applied, registrations) = result?;
        self.registrations.extend(registrations);
        // This also removes the registration of a table that was dropped meanwhile.
        self.has_unregistered_tables = true;
        let mut writer = BoundedWriter::new(&self.context, &mut self.registrations, true);
        self.dropped_bytes += self.tables.attach_partitions(applied, &mut writer)?;
        Ok(())
    }

    /// Completes the times below `upper`. `is_latest` is false while cuts are replayed.
    pub fn advance_upper(&mut self, upper: Timestamp, is_latest: bool) {
        assert!(self.disk_replay.is_none() || !is_latest, "the tables would be served without their rows");
        // Also during a replay: a dropped table, whose writes were skipped, must not advance.
        if is_latest || self.is_served() {
            self.follow_catalog(upper);
        }
        tidemark_runtime::batch_writes(|| {
            // A registered store must advance through its registration, which feeds the streams.
            self.registrations.values().for_each(|registration| registration.advance_upper(upper));
            self.tables.advance_upper(upper);
            if is_latest {
                self.context
                    .worker
                    .frontiers
                    .advance_log(self.context.log, upper, |partition| self.tables.is_detached(partition));
            }
        });
    }

    fn follow_catalog(&mut self, upper: Timestamp) {
        let worker = &self.context.worker;
        let metadata = worker.control.get_metadata();
        if !self.has_future_tables
            && !std::mem::take(&mut self.has_unregistered_tables)
            && self.catalog.as_ref().is_some_and(|catalog| Arc::ptr_eq(catalog, &metadata.catalog))
        {
            return;
        }
        (self.catalog, self.has_future_tables) = (Some(metadata.catalog.clone()), false);
        self.registrations.retain(|&partition, _| metadata.get_log(partition).is_some());
        let dropped = self.tables.iter().filter(|(partition, _)| metadata.get_log(*partition).is_none());
        // A detached partition is counted when its bulk write ends.
        let dropped = dropped.filter(|(partition, _)| !self.tables.is_detached(*partition));
        self.dropped_bytes += dropped.map(|(_, table)| table.get_byte_size()).sum::<u64>();
        self.tables.retain_tables(|partition| metadata.get_log(partition).is_some());
        for (partition, item) in list_tables(&metadata, self.context.log) {
            if self.tables.is_detached(partition) {
                continue;
            }
            let store = &self.tables.ensure_table(partition, item.get_key_columns()).store;
            if item.created_at >= upper {
                self.has_future_tables = true;
                continue;
            }
            self.registrations.entry(partition).or_insert_with(|| {
                // The store must not answer for earlier times, at which a restored archive can have rows.
                store.advance_upper(upper);
                store.compact(&Retention { since: item.created_at, index_since: item.created_at, snapshots: vec![] });
                worker.host.register_partition(partition, store.clone())
            });
        }
    }
}
