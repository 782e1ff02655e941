//! Tracks the growth of a log, and writes its checkpoints in the background.

use std::io::BufWriter;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use tidemark_repr::memory::MemoryPool;
use tidemark_repr::work;
use tidemark_runtime::pool::{self, Priority};
use tidemark_runtime::task::JoinSet;
use tidemark_timeline::Backoff;
use tokio::time::Instant;

use super::ReplicaContext;
use super::checkpoint_policy::{CheckpointPolicy, LogGrowth};
use super::cut_reader::LoadedCheckpoint;
use crate::checkpoint::{CheckpointHeader, PinnedCheckpoint};
use crate::protocol::{LogState, TableReader};
use crate::tables::Tables;

/// The writer pauses this many times as long as it works, which leaves the disk and a core to the logs.
const PAUSE_RATIO: u32 = 3;
/// Omitting less history would not free the padding of one segment.
const MIN_HISTORY_LIMIT_BYTES: u64 = 256 << 10;
/// The size of the rows is measured after this much of the log, so that a replay finds its peak.
const MEASUREMENT_INTERVAL_BYTES: u64 = 1 << 20;
/// The pause after a failed checkpoint.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A disk that stays full is rewritten rarely enough not to wear it.
const REWRITE_BACKOFF: Backoff = Backoff::new(RETRY_INTERVAL, Duration::from_secs(600));

pub(super) struct Checkpointer {
    context: Arc<ReplicaContext>,
    growth: LogGrowth,
    policy: CheckpointPolicy,
    /// Whether the state on disk is missing or too old, whatever the thresholds say.
    is_overdue: bool,
    /// The result of [`RowPeaks::is_checkpoint_due`](super::RowPeaks) at the last measurement.
    has_freed_rows: bool,
    /// The log that was applied since then.
    unmeasured_bytes: u64,
    /// Whether the last checkpoint followed a drop.
    has_discarded_entries: bool,
    last_started_at: Instant,
    /// On a full disk, a checkpoint of an unchanged log is rewritten after this delay, because its history may have
    /// expired. Each rewrite doubles it.
    rewrite_backoff: Backoff,
    /// The running checkpoint, if any. It yields the size of the file, or `None` after a failure.
    running: JoinSet<Option<u64>>,
}

impl Checkpointer {
    pub fn new(context: Arc<ReplicaContext>) -> Self {
        let policy = CheckpointPolicy {
            min_growth_bytes: context.worker.config.checkpoint_bytes,
            last_file_bytes: 0,
            threshold_factor: draw_threshold_factor(),
        };
        Self {
            context,
            growth: LogGrowth::default(),
            policy,
            is_overdue: false,
            has_freed_rows: false,
            unmeasured_bytes: 0,
            has_discarded_entries: false,
            last_started_at: Instant::now(),
            rewrite_backoff: REWRITE_BACKOFF,
            running: JoinSet::new(),
        }
    }

    /// Counts a cut that covered `byte_size` new bytes of the log, and has led to `state` and `tables`.
    pub fn record_advance(&mut self, byte_size: u64, state: &LogState, tables: &Tables) {
        self.growth.byte_count += byte_size;
        self.growth.cut_count += 1;
        self.unmeasured_bytes += byte_size;
        if self.unmeasured_bytes >= MEASUREMENT_INTERVAL_BYTES {
            self.measure_rows(state, tables);
        }
    }

    /// Records the memory of the rows and the stages. The writes of a detached partition are in neither.
    pub fn measure_rows(&mut self, state: &LogState, tables: &Tables) {
        if !tables.has_detached_partitions() {
            let (peaks, log) = (&self.context.worker.row_peaks, self.context.log);
            peaks.record_size(log, tables.count_live_bytes() + state.stages.get_byte_size());
            (self.has_freed_rows, self.unmeasured_bytes) = (peaks.is_checkpoint_due(log, MemoryPool::get_current()), 0);
        }
    }

    /// Returns whether no checkpoint runs or has failed, so that a restart would need about the memory of the last measurement.
    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && !self.is_overdue && !self.has_freed_rows
    }

    /// Makes a checkpoint due.
    pub fn request_checkpoint(&mut self) {
        self.is_overdue = true;
    }

    /// Counts tables of `byte_count` bytes that were dropped.
    pub fn record_drops(&mut self, byte_count: u64) {
        self.growth.dropped_bytes += byte_count;
    }

    /// Restarts the counts from `checkpoint`.
    pub fn record_restore(&mut self, checkpoint: &LoadedCheckpoint) {
        self.growth = LogGrowth::default();
        self.context.worker.row_peaks.remove_log(self.context.log);
        self.measure_rows(&checkpoint.header.state, &checkpoint.tables);
        self.policy.last_file_bytes = checkpoint.file_bytes;
        self.is_overdue = !checkpoint.is_local;
        if checkpoint.is_local {
            self.context.checkpoint_timestamp.store(checkpoint.header.state.get_timestamp(), Ordering::Relaxed);
        }
    }

    /// Starts a checkpoint of `state` and `tables` if one is due or `is_required`, and none is running.
    pub fn start_if_due(&mut self, state: &LogState, tables: &Tables, is_required: bool) {
        match self.running.try_join_next() {
            Some(Ok(Some(file_bytes))) => self.policy.last_file_bytes = file_bytes,
            Some(_) => self.is_overdue = true,
            None => {}
        }
        // A stage can hold the rows of the first table, which the same transaction creates.
        let is_empty = tables.iter().next().is_none() && state.stages.get_byte_size() == 0;
        if is_empty {
            // This includes what no table had counted: updates of rows whose history has been discarded.
            self.growth.dropped_bytes = self.policy.last_file_bytes + self.growth.byte_count;
        }
        // One later entry, such as a new leader's, keeps a whole segment, and so do the entries that a peer's checkpoint
        // has replaced. Another checkpoint without tables costs nothing.
        let has_late_entries =
            is_empty && (self.is_overdue || (self.has_discarded_entries && self.growth.cut_count > 0));
        let is_required = self.take_peer_request(state, tables) || is_required;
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
        self.is_overdue = false;
        self.context.worker.row_peaks.remove_log(self.context.log);
        self.measure_rows(state, tables);
        self.policy.threshold_factor = draw_threshold_factor();
        let context = self.context.clone();
        let metadata_version = context.worker.control.get_metadata().version;
        let checkpoint = PinnedCheckpoint::new(CheckpointHeader { metadata_version, state: state.clone() }, tables);
        self.running.spawn(async move {
            let result = async { save_checkpoint(&context, checkpoint?, discards_entries).await }.await;
            if let Err(error) = &result {
                tracing::warn!(log = %context.log, "cannot write a checkpoint: {error:#}");
                metrics::counter!("tidemark_log_checkpoint_failures_total").increment(1);
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result.ok()
        });
    }

    /// Returns whether a peer without space for the entries has asked for a checkpoint, and a new one would fit its disk.
    fn take_peer_request(&self, state: &LogState, tables: &Tables) -> bool {
        self.context.group.take_peer_snapshot_request().is_some_and(|free_bytes| {
            let history_bytes: usize = tables.iter().map(|(partition, _)| tables.get_history_bytes(partition)).sum();
            let memory_bytes = tables.count_live_bytes() + history_bytes + state.stages.get_byte_size();
            memory_bytes as u64 <= free_bytes
                && self.last_started_at.elapsed() >= RETRY_INTERVAL
                && (self.growth.cut_count > 0 || self.policy.last_file_bytes > free_bytes)
        })
    }

    fn is_due(&self) -> bool {
        let may_free_space =
            self.growth.cut_count > 0 || self.last_started_at.elapsed() >= self.rewrite_backoff.get_delay();
        self.is_overdue
            || self.has_freed_rows
            || self.context.group.is_snapshot_corrupt()
            || (may_free_space && self.context.group.is_snapshot_requested())
            || self.policy.is_due(self.growth)
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        self.context.worker.row_peaks.remove_log(self.context.log);
    }
}

fn draw_threshold_factor() -> f64 {
    rand::random_range(1.0..1.5)
}

/// Writes `checkpoint`, makes it the log's snapshot and returns its size.
async fn save_checkpoint(
    context: &ReplicaContext,
    checkpoint: PinnedCheckpoint,
    discards_entries: bool,
) -> anyhow::Result<u64> {
    let start = Instant::now();
    let timestamp = checkpoint.header.state.get_timestamp();
    let position = checkpoint.header.state.get_position().context("no cut has named the log")?;
    let mut file = context.group.create_snapshot_file().await?;
    file.set_pause_ratio(PAUSE_RATIO);
    let compaction = context.worker.control.get_compaction();
    // The logs' reserve grows with the checkpoint, so history that no file has room for would otherwise stop writes.
    let history_limit_bytes = MIN_HISTORY_LIMIT_BYTES.max(context.group.measure_spare_bytes().await / 2);
    let write_file = move || {
        checkpoint.write_to(BufWriter::with_capacity(256 << 10, &mut file), &compaction, history_limit_bytes)?;
        anyhow::Ok(file)
    };
    // The writer mostly waits for the disk or pauses. In the background it would stall the replica whenever it is
    // descheduled while it holds a table's read lock.
    let file = pool::run_job(Priority::Foreground, || work::run_blocking(write_file)).await?;
    let file_bytes = file.get_length();
    context.group.register_snapshot(position, file).await?;
    if discards_entries {
        context.group.discard_entries(position).await?;
    }
    context.checkpoint_timestamp.fetch_max(timestamp, Ordering::Relaxed);
    tracing::info!(log = %context.log, timestamp, file_bytes, elapsed = ?start.elapsed(), "wrote a checkpoint");
    metrics::gauge!("tidemark_log_checkpoint_bytes", "log" => context.log.to_string()).set(file_bytes as f64);
    Ok(file_bytes)
}
