//! One attempt to replay an interval of a view's history into the worker's files.
//!
//! An attempt has a slot, because its dataflow is as large as the view. Its inputs may need a replay themselves, and
//! thus a slot. So it asks for one only once they have answered, and ends if they stop answering. An input can have a
//! snapshot without the changes that follow, as at the end of one of its generations. So after a stall, an attempt
//! also waits for the time after its snapshot before it asks.
//!
//! Views that have reversed their dependency need each other's replays, but always of a later time. So an attempt that
//! waits for an input yields to every later reader, however near.
//!
//! A live dataflow that was rebuilt at a past time needs the earlier times first. It can close a cycle, because an
//! earlier time is read by undoing the later changes. So if an attempt keeps an earlier reader waiting, the restoration
//! starts a *rotation*: the readers take turns, and each attempt stores its snapshot. A time then needs only the inputs
//! at that time, which have no cycle.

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

/// While all slots are taken, an attempt waits for silent inputs at least this long, and twice as long as its start took.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(100);

/// An attempt whose inputs have not answered for this long may be what they wait for.
const BLOCKING_TIMEOUT: Duration = Duration::from_secs(5);

/// How an attempt waits for its inputs.
#[derive(Clone, Copy)]
pub(crate) struct InputWaits {
    /// How long it keeps its slot while they are silent.
    pub stall_timeout: Duration,
    /// Whether an earlier attempt has stalled at the time of the snapshot.
    pub has_stalled_at_start: bool,
    /// During a rotation, how long it waits for their first answer while another reader waits.
    pub rotation_timeout: Option<Duration>,
    /// The time whose turn it is in a rotation. The attempt may start later.
    pub rotation_since: Timestamp,
}

/// Why an attempt has ended before its last time.
#[derive(Debug)]
pub(crate) enum Interruption {
    /// The changes after this later time are more urgent.
    Preempted(Timestamp),
    /// The inputs have not answered, and a reader of an earlier time waits for this attempt.
    Blocking,
    /// The inputs have not answered, so the reader at `since` is next.
    Rotated {
        since: Timestamp,
        starts_round: bool,
    },
    /// The inputs have stopped answering. A reader may wait for the changes after `preferred_since`, a later time.
    Stalled {
        preferred_since: Option<Timestamp>,
    },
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

/// Waits for `future`, and calls `find_interruption` after each [`MIN_ATTEMPT_DURATION`].
async fn wait_unless_interrupted<T>(
    future: impl Future<Output = T>,
    find_interruption: impl Fn() -> Option<Interruption>,
) -> Result<T, Interruption> {
    let mut future = std::pin::pin!(future);
    loop {
        if let Ok(output) = tokio::time::timeout(MIN_ATTEMPT_DURATION, &mut future).await {
            return Ok(output);
        } else if let Some(interruption) = find_interruption() {
            return Err(interruption);
        }
    }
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

    /// Stores what it computes, and records that in the plan. Returns the last computed time and the outcome.
    pub async fn run_attempt(mut self, waits: InputWaits) -> (Timestamp, Result<(), Interruption>) {
        let result = self.compute_changes(waits).await;
        let flush_result = self.flush_changes().await;
        (self.cursor, flush_result.and(result))
    }

    /// Opens the view at `timestamp`, and waits without a slot for the first answer of its inputs.
    async fn open_pipeline(
        &self,
        timestamp: Timestamp,
        waits: InputWaits,
    ) -> Result<(Pipeline, StreamAdvance), Interruption> {
        let mut pipeline = Pipeline::open_replay(self.view, timestamp).map_err(Interruption::SnapshotFailed)?;
        let started_at = Instant::now();
        let find_interruption = || match waits.rotation_timeout {
            Some(timeout) => self.find_next_rotation(waits.rotation_since).filter(|_| started_at.elapsed() >= timeout),
            None => self.find_later_reader(0).map(Interruption::Preempted).or_else(|| {
                let is_blocking = started_at.elapsed() >= BLOCKING_TIMEOUT && self.has_earlier_reader(timestamp);
                is_blocking.then_some(Interruption::Blocking)
            }),
        };
        let advance = wait_unless_interrupted(pipeline.receive_advance(), find_interruption).await?;
        Ok((pipeline, advance.map_err(Interruption::Input)?))
    }

    async fn compute_changes(&mut self, waits: InputWaits) -> Result<(), Interruption> {
        let (view, stall_timeout) = (self.view, waits.stall_timeout);
        if waits.has_stalled_at_start {
            match self.open_pipeline(self.attempt.since + 1, waits).await {
                // The attempt itself attributes an error to its time.
                Ok(_) | Err(Interruption::Input(_) | Interruption::SnapshotFailed(_)) => {}
                Err(interruption) => return Err(interruption),
            }
        }
        let opened_at = Instant::now();
        let (mut pipeline, mut advance) = self.open_pipeline(self.attempt.since, waits).await?;
        let transfer_duration = opened_at.elapsed();
        let find_preemption = || self.find_later_reader(MIN_PREEMPTION_DISTANCE_MS).map(Interruption::Preempted);
        let _slot = wait_unless_interrupted(view.worker.restoration_slots.acquire(), find_preemption).await?;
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
        let full_timeout = stall_timeout.max(min_duration);
        let short_timeout = (2 * (transfer_duration + started_at.elapsed())).clamp(MIN_STALL_TIMEOUT, full_timeout);
        loop {
            self.apply_advance(&mut pipeline, advance, preemptible_at).await?;
            if self.cursor == self.attempt.last {
                return Ok(());
            }
            // The inputs may be queued for this slot. A retry at the same time waits in full, so that slow inputs suffice.
            let is_retry = waits.has_stalled_at_start && self.cursor == self.attempt.since;
            let has_free_slot = view.worker.restoration_slots.available_permits() > 0;
            let timeout = if is_retry || has_free_slot { full_timeout } else { short_timeout };
            let result = tokio::time::timeout(timeout, pipeline.receive_advance()).await;
            let stall = |_| Interruption::Stalled { preferred_since: self.find_later_reader(0) };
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

    /// Lists the required times for which readers have waited, ascending.
    fn list_requested_times(&self) -> impl DoubleEndedIterator<Item = Timestamp> {
        let required_since = self.view.get_required_since();
        let times = self.partition.upgrade().map(|partition| partition.list_requested_times()).unwrap_or_default();
        times.into_iter().filter(move |timestamp| *timestamp >= required_since)
    }

    /// Returns whether a reader before `timestamp` waits for the changes of this attempt.
    fn has_earlier_reader(&self, timestamp: Timestamp) -> bool {
        self.list_requested_times().any(|requested| requested < timestamp && self.plan.needs_later_changes(requested))
    }

    /// Returns the move to the next earlier reader, or from the earliest to the latest, if another one waits.
    fn find_next_rotation(&self, current_since: Timestamp) -> Option<Interruption> {
        let attempts = self.list_requested_times().filter_map(|timestamp| self.plan.find_attempt(timestamp));
        let starts = Vec::from_iter(attempts.map(|attempt| attempt.since).filter(|since| *since != current_since));
        let since = starts.iter().rfind(|since| **since < current_since).or(starts.last())?;
        Some(Interruption::Rotated { since: *since, starts_round: *since > current_since })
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
