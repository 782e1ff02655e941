//! Tracks the growth of a log, and writes its checkpoints in the background.

use std::io::BufWriter;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use tidemark_repr::memory::MemoryPool;
use tidemark_repr::{PartitionId, work};
use tidemark_runtime::pool::{self, Priority};
use tidemark_runtime::task::JoinSet;
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tidemark_store::Partition;
use tidemark_timeline::Backoff;
use tokio::time::Instant;

use super::ReplicaContext;
use super::checkpoint_policy::{CheckpointPolicy, LogGrowth};
use super::cut_reader::LoadedCheckpoint;
use crate::checkpoint::{CheckpointHeader, PinnedCheckpoint};
use crate::protocol::LogState;
use crate::table_files::{TableFileFactory, list_file_indexes};
use crate::tables::Tables;

/// A table has its rows in the checkpoint itself while it is smaller than this fraction of `--checkpoint-bytes`. Thousands of small
/// tables then need no file and no fsync each.
const INLINE_TABLE_DIVISOR: u64 = 256;
/// A loaded table of this size gets its files at once.
const MIN_MIGRATED_BYTES: u64 = 4 << 20;
/// Omitting less history would not free the padding of one segment.
const MIN_HISTORY_LIMIT_BYTES: u64 = 256 << 10;
/// The pause after a failed checkpoint.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A merge becomes durable at most this long after the previous checkpoint, however little it frees.
const MERGE_COMMIT_DELAY: Duration = Duration::from_secs(60);
/// A disk that stays full is rewritten rarely enough not to wear it.
const REWRITE_BACKOFF: Backoff = Backoff::new(RETRY_INTERVAL, Duration::from_secs(600));

pub(super) struct Checkpointer {
    context: Arc<ReplicaContext>,
    growth: LogGrowth,
    policy: CheckpointPolicy,
    /// Whether the state on disk is missing or too old, whatever the thresholds say.
    is_overdue: bool,
    /// Whether the last checkpoint followed a drop.
    has_discarded_entries: bool,
    last_started_at: Instant,
    /// On a full disk, a checkpoint of an unchanged log is rewritten after this delay, because its history may have
    /// expired. Each rewrite doubles it.
    rewrite_backoff: Backoff,
    /// The running checkpoint, if any. It yields its size and that of its table files, or `None` after a failure.
    running: JoinSet<Option<(u64, u64)>>,
    /// Dropping it ends the running checkpoint.
    owner: Arc<()>,
    /// The size of the table files that merges have replaced since the last checkpoint started.
    replaced_bytes: u64,
}

impl Checkpointer {
    pub fn new(context: Arc<ReplicaContext>) -> Self {
        let policy = CheckpointPolicy {
            min_growth_bytes: context.worker.config.checkpoint_bytes,
            last_file_bytes: 0,
            table_file_bytes: 0,
            threshold_factor: draw_threshold_factor(),
        };
        Self {
            context,
            growth: LogGrowth::default(),
            policy,
            is_overdue: false,
            has_discarded_entries: false,
            last_started_at: Instant::now(),
            rewrite_backoff: REWRITE_BACKOFF,
            running: JoinSet::new(),
            owner: Arc::default(),
            replaced_bytes: 0,
        }
    }

    /// Counts a cut that covered `byte_size` new bytes of the log.
    pub fn record_advance(&mut self, byte_size: u64) {
        self.growth.byte_count += byte_size;
        self.growth.cut_count += 1;
    }

    /// Counts tables of `byte_count` bytes that were dropped.
    pub fn record_drops(&mut self, byte_count: u64) {
        self.growth.dropped_bytes += byte_count;
    }

    /// Counts `replaced_bytes` of merged files, and makes a checkpoint due if it would let files of `tables` shrink.
    pub fn review_table_files(&mut self, replaced_bytes: u64, tables: &Tables) {
        self.replaced_bytes += replaced_bytes;
        let is_mostly_deleted = |store: &Partition| {
            let (deleted_bytes, stats) = (store.estimate_unflushed_deletion_bytes(), store.get_stats());
            self.policy.is_mostly_deleted(deleted_bytes as u64, stats.get_total_bytes() as u64)
        };
        let elapsed = self.last_started_at.elapsed();
        let min_replaced_bytes = if elapsed >= MERGE_COMMIT_DELAY { 0 } else { self.policy.last_file_bytes / 4 };
        self.is_overdue |= self.running.is_empty()
            && elapsed >= 2 * BACKGROUND_INTERVAL
            && (self.replaced_bytes > min_replaced_bytes
                || tables.iter().any(|(_, table)| is_mostly_deleted(&table.store)));
    }

    /// Restarts the counts from `checkpoint`.
    pub fn record_restore(&mut self, checkpoint: &LoadedCheckpoint) {
        self.growth = LogGrowth::default();
        self.policy.last_file_bytes = checkpoint.file_bytes;
        self.policy.table_file_bytes = checkpoint.table_file_bytes;
        // Only a checkpoint of an earlier format has large tables inline, whose rows could not leave memory.
        let needs_files =
            |store: &Partition| !store.has_files() && store.get_stats().live_bytes as u64 > MIN_MIGRATED_BYTES;
        self.is_overdue = !checkpoint.is_local || checkpoint.tables.iter().any(|(_, table)| needs_files(&table.store));
        if checkpoint.is_local {
            self.context.checkpoint_timestamp.store(checkpoint.header.state.get_timestamp(), Ordering::Relaxed);
        }
    }

    /// Starts a checkpoint of `state` and `tables` if one is due or `is_required`, and none is running.
    pub fn start_if_due(&mut self, state: &LogState, tables: &Tables, is_required: bool) {
        match self.running.try_join_next() {
            Some(Ok(Some(sizes))) => (self.policy.last_file_bytes, self.policy.table_file_bytes) = sizes,
            Some(_) => self.is_overdue = true,
            None => {}
        }
        let is_empty = tables.iter().next().is_none();
        if is_empty {
            // This includes what no table had counted: a bulk write that was still being applied at the drop.
            self.growth.dropped_bytes =
                self.policy.last_file_bytes + self.policy.table_file_bytes + self.growth.byte_count;
        }
        // One later entry, such as a new leader's, keeps a whole segment, and so do the entries that a peer's checkpoint
        // has replaced. Another checkpoint without tables costs nothing.
        let has_late_entries =
            is_empty && (self.is_overdue || (self.has_discarded_entries && self.growth.cut_count > 0));
        let discards_entries = has_late_entries || self.policy.is_mostly_dropped(self.growth);
        if !self.running.is_empty()
            || state.get_position().is_none()
            || !(is_required || discards_entries || self.is_due())
        {
            return;
        }
        self.last_started_at = Instant::now();
        self.has_discarded_entries = discards_entries;
        if self.growth.cut_count > 0 {
            self.rewrite_backoff = REWRITE_BACKOFF;
        } else {
            self.rewrite_backoff.record_failure();
        }
        self.growth = LogGrowth::default();
        (self.is_overdue, self.replaced_bytes) = (false, 0);
        self.policy.threshold_factor = draw_threshold_factor();
        let context = self.context.clone();
        let metadata_version = context.worker.control.get_metadata().version;
        let header = CheckpointHeader { metadata_version, state: state.clone() };
        let max_inline_bytes =
            self.policy.min_growth_bytes.min(MemoryPool::get_current().get_limit_bytes() as u64) / INLINE_TABLE_DIVISOR;
        let checkpoint = PinnedCheckpoint::new(header, tables, max_inline_bytes as usize);
        let factory = context.create_file_factory(&self.owner, "checkpoint");
        context.worker.residency.set_tables(context.log, tables);
        self.running.spawn(async move {
            let result = async { save_checkpoint(&context, checkpoint?, factory, discards_entries).await }.await;
            if let Err(error) = &result {
                tracing::warn!(log = %context.log, "cannot write a checkpoint: {error:#}");
                metrics::counter!("tidemark_log_checkpoint_failures_total").increment(1);
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result.ok()
        });
    }

    fn is_due(&self) -> bool {
        let may_free_space =
            self.growth.cut_count > 0 || self.last_started_at.elapsed() >= self.rewrite_backoff.get_delay();
        self.is_overdue
            || self.context.group.is_snapshot_corrupt()
            || (may_free_space && self.context.group.is_snapshot_requested())
            || self.policy.is_due(self.growth)
            || self.frees_memory()
    }

    fn frees_memory(&self) -> bool {
        let (residency, step_bytes) = (&self.context.worker.residency, MemoryPool::get_current().get_step_bytes());
        let is_urgent = residency.needs_flush() && self.last_started_at.elapsed() >= BACKGROUND_INTERVAL;
        residency.expects_eviction() && self.policy.frees_memory(self.growth, step_bytes as u64, is_urgent)
    }
}

fn draw_threshold_factor() -> f64 {
    rand::random_range(1.0..1.5)
}

/// Writes `checkpoint`, makes it the log's snapshot and returns its size and that of its table files.
async fn save_checkpoint(
    context: &ReplicaContext,
    mut checkpoint: PinnedCheckpoint,
    factory: TableFileFactory,
    discards_entries: bool,
) -> anyhow::Result<(u64, u64)> {
    let start = Instant::now();
    let timestamp = checkpoint.header.state.get_timestamp();
    let position = checkpoint.header.state.get_position().context("no cut has named the log")?;
    let mut file = context.group.create_snapshot_file()?;
    file.set_pause_ratio(factory.pause_ratio);
    let compaction = context.worker.control.get_compaction();
    // The logs' reserve grows with the checkpoint, so history that no file has room for would otherwise stop writes.
    let history_limit_bytes = MIN_HISTORY_LIMIT_BYTES.max(context.group.measure_spare_bytes().await / 2);
    let (metadata, expects_eviction) =
        (context.worker.control.get_metadata(), context.worker.residency.expects_eviction());
    let list_indexes = move |partition: PartitionId, store: &Partition| {
        list_file_indexes(&metadata.catalog, partition.collection, store, expects_eviction)
    };
    let write_file = move || {
        let ids = checkpoint.flush_tables(list_indexes, expects_eviction, &factory)?;
        let find_attachment = |id| factory.group.find_attachment(id).expect("the checkpoint has a handle to each file");
        let attachments = Vec::from_iter(ids.into_iter().map(find_attachment));
        let table_file_bytes: u64 = attachments.iter().map(|file| file.get_length()).sum();
        file.set_attachments(attachments);
        checkpoint.write_to(BufWriter::with_capacity(256 << 10, &mut file), &compaction, history_limit_bytes)?;
        anyhow::Ok((file, table_file_bytes))
    };
    // The writer mostly waits for the disk or pauses. In the background it would stall the replica whenever it is
    // descheduled while it holds a table's read lock.
    let (file, table_file_bytes) = pool::run_job(Priority::Foreground, || work::run_blocking(write_file)).await?;
    let file_bytes = file.get_length();
    context.group.register_snapshot(position, file).await?;
    if discards_entries {
        context.group.discard_entries(position).await?;
    }
    context.checkpoint_timestamp.fetch_max(timestamp, Ordering::Relaxed);
    tracing::info!(log = %context.log, timestamp, file_bytes, table_file_bytes, elapsed = ?start.elapsed(), "wrote a checkpoint");
    metrics::gauge!("tidemark_log_checkpoint_bytes", "log" => context.log.get_slot().to_string())
        .set((file_bytes + table_file_bytes) as f64);
    Ok((file_bytes, table_file_bytes))
}
