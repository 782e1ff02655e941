//! Decides when a replica takes a checkpoint, and writes it in the background.
//!
//! A checkpoint is due once the log has grown by the size of the previous one, so checkpoints at most
//! double the bytes written and a restart replays no more than it loads.

use std::io::BufWriter;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tidemark_runtime::ThreadPriority;
use tokio::task::JoinSet;

use super::ReplicaContext;
use super::cut_reader::LoadedCheckpoint;
use crate::checkpoint::{CheckpointHeader, PinnedCheckpoint};
use crate::protocol::LogState;
use crate::tables::Tables;

/// A checkpoint is also due after this many cuts named the log, because the coordinator keeps them
/// until then.
const MAX_ADVANCE_COUNT: u64 = 20_000;
/// The writer pauses this many times as long as it works, which leaves the disk and a core to the logs.
const PAUSE_RATIO: u32 = 3;
/// The pause after a failed checkpoint.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Checkpointer {
    context: Arc<ReplicaContext>,
    /// The log bytes that were applied since the last checkpoint started.
    applied_bytes: u64,
    /// The cuts that named the log since then.
    advance_count: u64,
    last_file_bytes: u64,
    /// Scales the thresholds, so that the replicas of a log do not write at the same time.
    threshold_factor: f64,
    /// Whether the state on disk is missing or too old, whatever the thresholds say.
    is_overdue: bool,
    /// The running checkpoint, if any. It yields the size of the file, or `None` after a failure.
    running: JoinSet<Option<u64>>,
}

impl Checkpointer {
    pub fn new(context: Arc<ReplicaContext>) -> Self {
        Self {
            context,
            applied_bytes: 0,
            advance_count: 0,
            last_file_bytes: 0,
            threshold_factor: draw_threshold_factor(),
            is_overdue: false,
            running: JoinSet::new(),
        }
    }

    /// Counts a cut that covered `byte_size` new bytes of the log.
    pub fn record_advance(&mut self, byte_size: u64) {
        self.applied_bytes += byte_size;
        self.advance_count += 1;
    }

    /// Restarts the counts from `checkpoint`.
    pub fn record_restore(&mut self, checkpoint: &LoadedCheckpoint) {
        (self.applied_bytes, self.advance_count) = (0, 0);
        self.last_file_bytes = checkpoint.file_bytes;
        self.is_overdue = !checkpoint.is_local;
        if checkpoint.is_local {
            self.context.checkpoint_timestamp.send_replace(checkpoint.header.state.get_timestamp());
        }
    }

    /// Starts a checkpoint of `state` and `tables` if one is due and none is running.
    pub fn start_if_due(&mut self, state: &LogState, tables: &Tables) {
        match self.running.try_join_next() {
            Some(Ok(Some(file_bytes))) => self.last_file_bytes = file_bytes,
            Some(_) => self.is_overdue = true,
            None => {}
        }
        if !self.running.is_empty() || !self.is_due() {
            return;
        }
        (self.applied_bytes, self.advance_count, self.is_overdue) = (0, 0, false);
        self.threshold_factor = draw_threshold_factor();
        let context = self.context.clone();
        let metadata_version = context.worker.control.get_metadata().version;
        let checkpoint = PinnedCheckpoint::new(CheckpointHeader { metadata_version, state: state.clone() }, tables);
        self.running.spawn(async move {
            let result = async { save_checkpoint(&context, checkpoint?).await }.await;
            if let Err(error) = &result {
                tracing::warn!(log = %context.log, "cannot write a checkpoint: {error:#}");
                metrics::counter!("tidemark_log_checkpoint_failures_total").increment(1);
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result.ok()
        });
    }

    fn is_due(&self) -> bool {
        let threshold_bytes = self.context.worker.config.checkpoint_bytes.max(self.last_file_bytes);
        let exceeds = |value: u64, threshold: u64| value as f64 >= threshold as f64 * self.threshold_factor;
        self.is_overdue
            || self.context.group.is_snapshot_corrupt()
            || exceeds(self.applied_bytes, threshold_bytes)
            || exceeds(self.advance_count, MAX_ADVANCE_COUNT)
    }
}

fn draw_threshold_factor() -> f64 {
    rand::random_range(1.0..1.5)
}

/// Writes `checkpoint`, makes it the log's snapshot and returns its size.
async fn save_checkpoint(context: &ReplicaContext, checkpoint: PinnedCheckpoint) -> anyhow::Result<u64> {
    let start = Instant::now();
    let timestamp = checkpoint.header.state.get_timestamp();
    let position = checkpoint.header.state.get_position().context("no cut has named the log")?;
    let mut file = context.group.create_snapshot_file()?;
    file.set_pause_ratio(PAUSE_RATIO);
    let write_file = move || {
        checkpoint.write_to(BufWriter::with_capacity(256 << 10, &mut file))?;
        anyhow::Ok(file)
    };
    let file = run_in_background(write_file).await??;
    let file_bytes = file.get_length();
    context.group.register_snapshot(position, file).await?;
    context.checkpoint_timestamp.send_modify(|latest| *latest = timestamp.max(*latest));
    tracing::info!(log = %context.log, timestamp, file_bytes, elapsed = ?start.elapsed(), "wrote a checkpoint");
    metrics::gauge!("tidemark_log_checkpoint_bytes", "log" => context.log.to_string()).set(file_bytes as f64);
    Ok(file_bytes)
}

/// Runs `task` on a new thread that never preempts another. A lower share of the processor would stall
/// the replica whenever the thread is descheduled while it holds a table's read lock.
async fn run_in_background<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> anyhow::Result<T> {
    let (sender, result) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().name("checkpoint".into()).spawn(move || {
        ThreadPriority::Batch(0).apply_to_current_thread();
        sender.send(task()).ok();
    })?;
    Ok(result.await?)
}
