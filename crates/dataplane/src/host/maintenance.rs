//! The rounds that compact, build indexes, and keep history within its budget.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidemark_catalog::Catalog;
use tidemark_repr::hash::HashMap;
use tidemark_repr::memory::MemoryPool;
use tidemark_repr::{PartitionId, Timestamp, work};
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::timing::{BACKGROUND_INTERVAL, MAINTENANCE_INTERVAL, OPERATION_TIMEOUT};
use tidemark_store::Laziness;
use tidemark_timeline::{Compaction, HoldKind, Retention};
use tokio::time::Instant;

use super::budget::HistoryUsage;
use super::eviction::Eviction;
use super::index_builds::IndexBuilds;
use super::{HostState, Replica};
use crate::history::{FilePurpose, FileRetention};

/// Indexes are checked against the catalog at least this often, which drops those that were in use.
const INDEX_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Slow transactions and checkpoints mostly end within this time, and then pin no version.
const PIN_DELAY_MS: u64 = 5_000;
/// Each round reviews this many of a replica's latest snapshots. It reviews all of them so seldom that this is also their mean
/// per round, so thousands of holds cost no more than a hundred, and the end of an old one takes effect some seconds later.
const REVIEWED_SNAPSHOT_COUNT: usize = 64;
/// A round compacts about this many of the replicas that have no history. That only advances their since.
const QUIET_REPLICA_COUNT: usize = 256;
/// Changes are compressed at this age. Stale reads and streams that are briefly behind need younger ones.
const COMPRESSION_DELAY_MS: u64 = 4_000;
/// A shorter history, such as the default one, would expire soon after its compression.
const MIN_COMPRESSED_HISTORY_MS: u64 = 15_000;
/// A replica is searched for such changes in one of this many rounds.
const COMPRESSION_ROUND_INTERVAL: usize = 4;
/// Besides the checkpoint that it has, a log needs space for a second one, for as much log again, and for segments.
const LOG_RESERVE_FACTOR: u64 = 3;

/// Runs until it is dropped. It belongs on the foreground of the pool, because it takes the locks of lookups.
pub(super) async fn maintain_replicas(host: Arc<HostState>) {
    let mut maintenance = Maintenance::default();
    loop {
        let deadline = Instant::now() + MAINTENANCE_INTERVAL;
        // The holder of a store's lock cannot be suspended, so it takes no slot for which a view would have to wait.
        work::run_blocking(|| maintenance.run_round(&host, deadline));
        tokio::time::sleep_until(deadline).await;
    }
}

/// Runs until it is dropped.
pub(super) async fn maintain_files(host: Arc<HostState>) {
    // An alert on an increase needs a sample before it. Truncations stay 0, but a sum with a missing series never fires.
    for name in [
        "tidemark_archive_truncations_total",
        "tidemark_history_write_failures_total",
        "tidemark_hold_revocations_total",
    ] {
        metrics::counter!(name).increment(0);
    }
    loop {
        host.history.expire_files(|partition| find_file_retention(&host, partition));
        metrics::gauge!("tidemark_history_file_bytes").set(host.history.count_bytes() as f64);
        metrics::gauge!("tidemark_history_quota_bytes").set(host.history.measure_capacity_bytes() as f64);
        host.history_server.expire_cursors();
        host.history.delete_obsolete_files().await;
        tokio::time::sleep(BACKGROUND_INTERVAL).await;
    }
}

fn find_file_retention(host: &HostState, partition: PartitionId) -> FileRetention {
    // The metadata is read last, so it is at least as recent as the holds.
    let compaction = host.cluster.compaction.borrow().clone();
    let metadata = host.cluster.get_metadata();
    if compaction.get_index_since() == 0 || metadata.is_archiver(host.cluster.node_id, partition) {
        let is_known = compaction.find_hold(HoldKind::Retention, partition.collection).is_some();
        let since = if is_known { compaction.get_since(partition.collection) } else { 0 };
        let since = metadata.catalog.round_archive_since(partition.collection, since);
        return FileRetention { since, is_archive: true, is_revocable: false };
    }
    // A restoration writes a snapshot before the changes that make it useful.
    let since = host.replicas.load().get(&partition).map(|replica| {
        let is_restoring = replica.store.is_hydrated() && replica.is_restoring_history.load(Ordering::SeqCst);
        let since = if is_restoring { 0 } else { replica.get_required_since(&compaction) };
        let first_snapshot = replica.snapshot_requests.expire_requests(&compaction);
        first_snapshot.map_or(since, |timestamp| since.min(timestamp.saturating_sub(1)))
    });
    let is_dropped = metadata.catalog.get_stored_item(partition.collection).is_none();
    FileRetention {
        since: if is_dropped { Timestamp::MAX } else { since.unwrap_or(compaction.get_partition_since(partition)) },
        is_archive: false,
        is_revocable: FilePurpose::for_replica(partition, &compaction) == FilePurpose::Spill,
    }
}

/// Returns the size of the changes that retained history depends on, and that no file of this worker has.
fn count_pending_bytes(host: &HostState, replicas: &[Arc<Replica>], compaction: &Compaction) -> u64 {
    let count_bytes = |replica: &Arc<Replica>| {
        let since = compaction.find_hold(HoldKind::Archive, replica.id.collection)?.max(replica.store.get_since());
        Some(replica.store.count_change_bytes_after(host.history.get_files(replica.id).extend_through(since)) as u64)
    };
    replicas.iter().filter_map(count_bytes).sum()
}

#[derive(Default)]
struct Maintenance {
    catalog: Arc<Catalog>,
    indexes_checked_at: Option<Instant>,
    index_builds: IndexBuilds,
    /// The result of the previous round.
    usage: HistoryUsage,
    /// The running spill, if there is one.
    spill: JoinSet<std::io::Result<()>>,
    has_spill_failed: bool,
    backlog_full_since: Option<Instant>,
    /// The changes that replicas had when they were registered, as after a long replay, while those exceed the budget.
    /// They are no sign of a slow disk.
    tolerated_bytes: usize,
    round_count: usize,
    /// The replicas of this round whose changelog is long.
    compressible_replicas: Vec<Arc<Replica>>,
    /// The written timestamp and the size of each replica whose last compaction has left no history.
    quiet_replicas: HashMap<PartitionId, (Timestamp, usize)>,
}

impl Maintenance {
    fn run_round(&mut self, host: &Arc<HostState>, deadline: Instant) {
        let replicas: Vec<_> = host.replicas.load().values().cloned().collect();
        let compaction = host.cluster.compaction.borrow().clone();
        self.update_indexes(host, &replicas);
        // The compaction follows, so that the usage excludes what a finished spill has written.
        self.collect_spill_result();
        self.compact_replicas(host, &replicas, &compaction);
        self.tolerated_bytes += replicas.iter().map(|replica| replica.take_initial_change_bytes()).sum::<usize>();
        self.tolerated_bytes = self.tolerated_bytes.min(self.usage.count_excess_change_bytes());
        let is_backlog_full = self.usage.is_above_budget()
            && self.evict_history(host, Eviction::new(replicas.clone(), compaction.clone()));
        // The size of all changes is an upper bound that needs no scan.
        let is_disk_full = host.history.is_durable()
            && host.history.is_reserve_reached(self.usage.changelog_bytes as u64)
            && host.history.is_reserve_reached(count_pending_bytes(host, &replicas, &compaction));
        host.is_history_full.store(is_disk_full || self.is_backlog_stuck(host, is_backlog_full), Ordering::Relaxed);
        self.index_builds.build_indexes(&replicas, deadline);
        self.compress_changes(&compaction, deadline);
    }

    /// Returns whether a full backlog must stop further retained changes. A view can pause at once. A write would be refused,
    /// so one large timestamp gets time to reach the disk, while the admission of writes bounds the memory.
    fn is_backlog_stuck(&mut self, host: &HostState, is_backlog_full: bool) -> bool {
        self.backlog_full_since = is_backlog_full.then(|| self.backlog_full_since.unwrap_or_else(Instant::now));
        self.backlog_full_since.is_some_and(|time| {
            !host.history.is_durable() || self.has_spill_failed || time.elapsed() >= OPERATION_TIMEOUT
        })
    }

    /// Compresses the old changes of `compressible_replicas`. The replicas take turns until `deadline`.
    fn compress_changes(&mut self, compaction: &Compaction, deadline: Instant) {
        let upper = compaction.get_index_since().saturating_sub(COMPRESSION_DELAY_MS);
        while !self.compressible_replicas.is_empty() {
            self.compressible_replicas
                .retain(|replica| Instant::now() < deadline && replica.store.compress_changes(upper));
            metrics::counter!("tidemark_history_compressed_blocks_total")
                .increment(self.compressible_replicas.len() as u64);
        }
    }

    fn update_indexes(&mut self, host: &HostState, replicas: &[Arc<Replica>]) {
        let catalog = host.cluster.get_metadata().catalog.clone();
        if !Arc::ptr_eq(&catalog, &self.catalog) {
            self.catalog = catalog;
            self.indexes_checked_at = None;
        }
        let is_check_due = self.indexes_checked_at.is_none_or(|time| time.elapsed() >= INDEX_CHECK_INTERVAL);
        if is_check_due {
            self.indexes_checked_at = Some(Instant::now());
        }
        for replica in replicas {
            if is_check_due || replica.is_key_index_missing() {
                replica.update_indexes(&self.catalog);
            }
        }
    }

    fn compact_replicas(&mut self, host: &HostState, replicas: &[Arc<Replica>], compaction: &Compaction) {
        let has_excess_versions = self.usage.count_excess_version_bytes(self.usage.version_bytes) > 0;
        let pin_delay_ms = if has_excess_versions { 0 } else { PIN_DELAY_MS };
        let mut usage = HistoryUsage { budget_bytes: host.config.history_budget_bytes, ..HistoryUsage::default() };
        let (mut live_bytes, mut compression_savings_bytes) = (0, 0);
        let mut target = Retention { snapshots: compaction.list_snapshot_times().collect(), ..Retention::default() };
        let review_interval = 1 + target.snapshots.len() / REVIEWED_SNAPSHOT_COUNT;
        let quiet_interval = 1 + self.quiet_replicas.len() / QUIET_REPLICA_COUNT;
        if self.quiet_replicas.len() > replicas.len() {
            self.quiet_replicas.clear();
        }
        self.round_count += 1;
        for (phase, replica) in (self.round_count..).zip(replicas) {
            let written_timestamp = replica.store.get_written_timestamp();
            if let Some((_, byte_count)) =
                self.quiet_replicas.get(&replica.id).filter(|(time, _)| *time == written_timestamp)
                && !phase.is_multiple_of(quiet_interval)
            {
                live_bytes += byte_count;
                continue;
            }
            replica.remove_cancelled_waiters();
            let intervals = replica.build_interval_retention(compaction);
            (target.since, target.index_since) = (intervals.since, intervals.index_since);
            let reviewed_snapshot_count = (!phase.is_multiple_of(review_interval)).then_some(REVIEWED_SNAPSHOT_COUNT);
            let laziness = Laziness { pin_delay_ms, reviewed_snapshot_count };
            replica.store.compact_lazily(if replica.id.is_copy() { &intervals } else { &target }, laziness);
            let stats = replica.store.get_stats();
            match stats.get_history_bytes() == 0 && written_timestamp < intervals.since {
                true => self.quiet_replicas.insert(replica.id, (written_timestamp, stats.live_bytes)),
                false => self.quiet_replicas.remove(&replica.id),
            };
            if stats.changelog_bytes > 0
                && intervals.since + MIN_COMPRESSED_HISTORY_MS < compaction.get_index_since()
                && phase.is_multiple_of(COMPRESSION_ROUND_INTERVAL)
            {
                self.compressible_replicas.push(replica.clone());
            }
            live_bytes += stats.live_bytes;
            usage.changelog_bytes += stats.changelog_bytes;
            usage.version_bytes += stats.version_bytes;
            compression_savings_bytes += stats.compression_savings_bytes;
        }
        let usage = usage.fit_budget(MemoryPool::get_current(), compression_savings_bytes);
        metrics::gauge!("tidemark_live_bytes").set(live_bytes as f64);
        metrics::gauge!("tidemark_history_budget_bytes").set(usage.budget_bytes as f64);
        metrics::gauge!("tidemark_history_bytes").set((usage.changelog_bytes + usage.version_bytes) as f64);
        if host.history.is_durable() {
            host.history.set_reserve_bytes(LOG_RESERVE_FACTOR * live_bytes as u64);
        }
        self.usage = usage;
    }

    fn collect_spill_result(&mut self) {
        let Some(result) = self.spill.try_join_next() else { return };
        let result = result.unwrap_or_else(|error| Err(error.into()));
        if let Err(error) = &result {
            metrics::counter!("tidemark_history_write_failures_total").increment(1);
            if !self.has_spill_failed {
                tracing::warn!(%error, "cannot move history to disk; if it keeps growing, holds are revoked or writes are refused");
            }
        }
        self.has_spill_failed = result.is_err();
    }

    /// Returns whether the changes that archives lack exceed what may wait for the disk.
    fn evict_history(&mut self, host: &Arc<HostState>, eviction: Eviction) -> bool {
        eviction.revoke_versions(self.usage);
        let excess_bytes = self.usage.count_excess_change_bytes();
        let required_bytes = eviction.drop_archived_changes(excess_bytes);
        let overdue_bytes = self.usage.count_overdue_change_bytes().saturating_sub(excess_bytes - required_bytes);
        if self.spill.is_empty() && required_bytes > 0 {
            self.spill.spawn(eviction.clone().spill_changes(host.clone(), required_bytes));
            if !self.has_spill_failed {
                return false;
            }
        }
        // A restart on a full disk must not admit another backlog.
        let ignored_bytes = if self.has_spill_failed { 0 } else { self.tolerated_bytes };
        overdue_bytes > ignored_bytes && eviction.revoke_changes(overdue_bytes - ignored_bytes)
    }
}
