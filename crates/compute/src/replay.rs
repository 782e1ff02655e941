//! One attempt to replay an interval of a view's history into the worker's files.
//!
//! An attempt has a slot, because its dataflow is as large as the view. Its inputs may need a replay themselves, and
//! thus a slot. So it asks for one only once they have answered, and ends if they stop answering.
//!
//! Views that have reversed their dependency need each other's replays, but always of a later time. So an attempt that
//! waits for an input yields to every later reader, however near.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidemark_client::{StreamAdvance, StreamError};
use tidemark_dataplane::{HISTORY_FILE_BYTES, HostedPartition};
use tidemark_repr::{SqlError, Timestamp, UpdateBatch};
use tidemark_store::{Changes, Partition};
use tokio::time::Instant;

use crate::pipeline::Pipeline;
use crate::replay_plan::{Attempt, ReplayPlan};
use crate::view::View;

/// An attempt runs this long, and as long as its snapshot took, before it yields to a later one. Snapshots then take
/// at most half of the time.
const MIN_ATTEMPT_DURATION: Duration = Duration::from_secs(1);

/// A reader that is less than this ahead of an attempt that has its inputs waits for it.
const MIN_PREEMPTION_DISTANCE_MS: u64 = 1000;

/// Why an attempt has ended before its last time.
#[derive(Debug)]
pub(crate) enum Interruption {
    /// The changes after this later time are more urgent.
    Preempted(Timestamp),
    /// The inputs have stopped answering.
    Stalled,
    Input(StreamError),
    /// The view cannot be planned, or its snapshot exceeds a limit. An attempt reports the latter as `IntervalFailed`.
    SnapshotFailed(SqlError),
    /// The view exceeds a limit at the first time of the attempt, and so at all times before `next_change`.
    IntervalFailed {
        error: SqlError,
        next_change: Timestamp,
    },
    /// The view exceeds a limit at the time after the cursor.
    StepFailed(SqlError),
    WriteFailed(std::io::Error),
}

/// Steps `pipeline` through its snapshot at `timestamp`, which is in `advance`, and writes the result to a file.
pub(crate) async fn store_snapshot(
    view: &View,
    pipeline: &mut Pipeline,
    advance: &mut StreamAdvance,
    timestamp: Timestamp,
) -> Result<(), Interruption> {
    let store = Arc::new(Partition::new(view.list_key_columns(), timestamp));
    pipeline.load_snapshot(advance, Some(&store)).await.map_err(Interruption::SnapshotFailed)?;
    store.advance_upper(timestamp + 1);
    let spill = view.worker.host.spill_snapshot(view.get_partition_id(), &store, timestamp);
    spill.await.map_err(Interruption::WriteFailed)
}

/// The state of one attempt.
pub(crate) struct Replay<'a> {
    view: &'a View,
    partition: &'a Weak<HostedPartition>,
    /// The time of the live dataflow's snapshot.
    as_of: Timestamp,
    plan: &'a mut ReplayPlan,
    attempt: Attempt,
    /// The last time that is computed.
    cursor: Timestamp,
    /// The changes after `flushed_through`, and their size.
    batches: Vec<UpdateBatch>,
    byte_count: usize,
    flushed_through: Timestamp,
}

impl<'a> Replay<'a> {
    pub fn new(
        view: &'a View,
        partition: &'a Weak<HostedPartition>,
        as_of: Timestamp,
        plan: &'a mut ReplayPlan,
        attempt: Attempt,
    ) -> Self {
        let (cursor, flushed_through, batches) = (attempt.since, attempt.since, Vec::new());
        Self { view, partition, as_of, plan, attempt, cursor, batches, byte_count: 0, flushed_through }
    }

    /// Stores what it computes, and records that in the plan. Returns the last computed time and the outcome. Inputs
    /// that are silent for `stall_timeout` have stalled.
    pub async fn run_attempt(mut self, stall_timeout: Duration) -> (Timestamp, Result<(), Interruption>) {
        let result = self.compute_changes(stall_timeout).await;
        let flush_result = self.flush_changes().await;
        (self.cursor, flush_result.and(result))
    }

    async fn compute_changes(&mut self, stall_timeout: Duration) -> Result<(), Interruption> {
        let view = self.view;
        let mut pipeline = Pipeline::open_replay(view, self.attempt.since).map_err(Interruption::SnapshotFailed)?;
        let mut advance =
            self.wait_unless_preempted(pipeline.receive_advance(), 0).await?.map_err(Interruption::Input)?;
        let _slot =
            self.wait_unless_preempted(view.worker.restoration_slots.acquire(), MIN_PREEMPTION_DISTANCE_MS).await?;
        let started_at = Instant::now();
        match self.load_snapshot(&mut pipeline, &mut advance).await {
            Err(Interruption::SnapshotFailed(error)) => {
                let next_change = self.find_next_change(pipeline, advance, stall_timeout).await;
                return Err(Interruption::IntervalFailed { error, next_change });
            }
            result => result?,
        }
        let min_duration = MIN_ATTEMPT_DURATION.max(started_at.elapsed());
        let preemptible_at = Instant::now() + min_duration;
        loop {
            self.apply_advance(&mut pipeline, advance, preemptible_at).await?;
            if self.cursor == self.attempt.last {
                return Ok(());
            }
            let result = tokio::time::timeout(stall_timeout.max(min_duration), pipeline.receive_advance()).await;
            let stall = |_| self.find_later_reader(0).map_or(Interruption::Stalled, Interruption::Preempted);
            advance = result.map_err(stall)?.map_err(Interruption::Input)?;
        }
    }

    async fn load_snapshot(&self, pipeline: &mut Pipeline, advance: &mut StreamAdvance) -> Result<(), Interruption> {
        match self.attempt.needs_snapshot {
            true => store_snapshot(self.view, pipeline, advance, self.attempt.since).await,
            false => pipeline.load_snapshot(advance, None).await.map_err(Interruption::SnapshotFailed),
        }
    }

    /// Returns a time after the snapshot, at most the last of the attempt, before which no input changes and no
    /// temporal filter does. `advance` is what has followed the snapshot.
    async fn find_next_change(
        &self,
        pipeline: Pipeline,
        mut advance: StreamAdvance,
        stall_timeout: Duration,
    ) -> Timestamp {
        let limit = pipeline
            .get_next_wakeup()
            .unwrap_or(Timestamp::MAX)
            .min(self.attempt.last)
            .min(pipeline.get_definition_end());
        let mut stream = pipeline.into_stream();
        while let Some(stream) = stream.as_mut().filter(|_| advance.updates.is_empty() && advance.upper < limit) {
            let Ok(Ok(next)) = tokio::time::timeout(stall_timeout, stream.recv()).await else { break };
            advance = next;
        }
        advance.updates.first().map_or(advance.upper, |update| update.batch.timestamp).min(limit)
    }

    /// Steps through one timestamp at a time, because the output of a whole advance has no bound.
    async fn apply_advance(
        &mut self,
        pipeline: &mut Pipeline,
        advance: StreamAdvance,
        preemptible_at: Instant,
    ) -> Result<(), Interruption> {
        let (upper, mut updates) = (advance.upper.min(self.attempt.last + 1), VecDeque::from(advance.updates));
        loop {
            let next_input = updates.front().map(|update| update.batch.timestamp);
            let timestamp = next_input.into_iter().chain(pipeline.get_next_wakeup()).fold(upper, Ord::min);
            self.cursor = timestamp - 1;
            if timestamp == upper {
                return Ok(());
            } else if self.byte_count >= HISTORY_FILE_BYTES {
                self.flush_changes().await?;
            }
            let step_updates = std::iter::from_fn(|| updates.pop_front_if(|next| next.batch.timestamp == timestamp));
            let step = StreamAdvance { updates: step_updates.collect(), upper: timestamp + 1 };
            let emit = |batch: UpdateBatch| {
                self.byte_count += batch.get_byte_size();
                // The dataflow's own buffer counts toward the memory limit of the view.
                self.batches.push(UpdateBatch { rows: batch.rows.copy_unshared(), ..batch });
            };
            pipeline.apply_advance(step, emit).map_err(Interruption::StepFailed)?;
            self.cursor = timestamp;
            if Instant::now() >= preemptible_at
                && let Some(since) =
                    self.find_later_reader(MIN_PREEMPTION_DISTANCE_MS).or_else(|| self.find_unexpired_start())
            {
                return Err(Interruption::Preempted(since));
            }
        }
    }

    /// Returns the time from which the latest waiting reader needs a replay, if that is more than `distance_ms` ahead.
    fn find_later_reader(&self, distance_ms: u64) -> Option<Timestamp> {
        let requested = self.partition.upgrade()?.list_requested_times();
        let latest = requested.into_iter().rev().find_map(|timestamp| self.plan.find_attempt(timestamp))?;
        Some(latest.since).filter(|since| *since > self.cursor + distance_ms)
    }

    /// Waits for `future`, unless a reader waits that is more than `distance_ms` ahead.
    async fn wait_unless_preempted<T>(
        &self,
        future: impl Future<Output = T>,
        distance_ms: u64,
    ) -> Result<T, Interruption> {
        let mut future = std::pin::pin!(future);
        loop {
            if let Ok(output) = tokio::time::timeout(MIN_ATTEMPT_DURATION, &mut future).await {
                return Ok(output);
            } else if let Some(since) = self.find_later_reader(distance_ms) {
                return Err(Interruption::Preempted(since));
            }
        }
    }

    /// Returns a later start if the holds have overtaken the cursor. From their since it would only be overtaken again.
    fn find_unexpired_start(&self) -> Option<Timestamp> {
        let required_since = self.view.get_required_since();
        (required_since > self.cursor).then(|| required_since.midpoint(self.attempt.last))
    }

    /// Stores the changes through the cursor. Those that cannot be stored stay pending.
    async fn flush_changes(&mut self) -> Result<(), Interruption> {
        let (since, last) = (std::mem::replace(&mut self.flushed_through, self.cursor), self.cursor);
        if since == last {
            return Ok(());
        }
        let batches = std::mem::take(&mut self.batches);
        self.byte_count = 0;
        // A spill of later changes, even one that is still running, frees these from memory without writing them.
        let changes = Changes { batches: batches.clone(), upper: last + 1 };
        let result = self.view.worker.host.spill_changes(self.view.get_partition_id(), since, changes).await;
        if let Some(partition) = self.partition.upgrade().filter(|_| last == self.as_of) {
            partition.get_store().restore_history(since, batches);
        }
        result.map_err(Interruption::WriteFailed)?;
        self.plan.record_changes(self.attempt, since, last);
        Ok(())
    }
}
