//! Restores the history that the holds on a view need, after a rebuild or the loss of a file.
//!
//! A second, temporary dataflow [replays](crate::replay) the inputs from the view's since to the snapshot of the
//! live one. Dataflows are deterministic, so its updates are exactly those that the lost replica
//! emitted, and they lead to the live dataflow's snapshot. Until they are stored, requests for
//! older times wait instead of failing, and the times that they wait for go first. `RETAIN HISTORY` needs only the
//! changes that its archive lacks.
//!
//! # Invariant
//!
//! A restoration ends only when each held time has its rows or a stored error, or an input has refused it as compacted.
//! Every other failure is retried for as long as the time is held.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidemark_client::StreamError;
use tidemark_dataplane::HostedPartition;
use tidemark_protocol::history::ErrorInterval;
use tidemark_repr::memory::MemoryPool;
use tidemark_repr::{SqlError, SqlState, Timestamp};
use tidemark_timeline::{Backoff, Compaction};

use crate::replay::{InputWaits, Interruption, Replay};
use crate::replay_plan::{Attempt, ReplayPlan};
use crate::view::{COMPACTED_RETRY_DELAY, View};

/// How long a restoration waits for the other views of the worker to hydrate.
const HYDRATION_WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// A new hold reaches the workers of the inputs within this time. Until then they refuse what they will restore.
const HOLD_PROPAGATION_DELAY: Duration = Duration::from_millis(500);

/// A since that has overtaken this many consecutive attempts is moving.
const MAX_EXACT_RETRY_COUNT: u64 = 2;

/// Each further attempt then starts this much later. The times in between stay pending.
const RETRY_MARGIN_MS: u64 = 200;

/// How long an attempt keeps its slot without input. It grows while attempts compute nothing, so slow inputs suffice.
const STALL_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(32));

/// How long each reader's attempt waits for input during a rotation. It grows with each round, so slow inputs suffice.
const ROTATION_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(3600));

/// A stall at a further time takes a slot again.
const MAX_STALLED_TIME_COUNT: usize = 256;

/// The delays after an input or the disk has failed.
const FAILURE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(8));

/// Extends `partition`, whose snapshot is at `as_of`, back to the view's since as far as the inputs
/// allow. It does not keep the partition registered.
pub(crate) async fn restore_history(view: &View, partition: &Weak<HostedPartition>, as_of: Timestamp) {
    let mut compaction_watch = view.worker.control.watch_compaction();
    // Before the first command every time is 0, and the holds are unknown.
    let _ = compaction_watch.wait_for(|compaction| compaction.get_index_since() > 0).await;
    let set_restoring =
        |is_restoring| partition.upgrade().inspect(|partition| partition.set_restoring_history(is_restoring));
    let is_required = |compaction: &Compaction| is_history_required(view, compaction, as_of);
    let has_expired = |compaction: &Compaction| compaction.get_partition_since(view.get_partition_id()) >= as_of;
    let mut restoration = Restoration::new(view, partition, as_of);
    loop {
        if !is_required(&view.worker.control.get_compaction()) {
            set_restoring(false);
            // A hold may appear while a replica or a generation that is about to leave still serves earlier times.
            let change = compaction_watch.wait_for(|compaction| is_required(compaction) || has_expired(compaction));
            if !change.await.is_ok_and(|compaction| is_required(&compaction)) {
                return;
            }
            set_restoring(true);
            tokio::time::sleep(HOLD_PROPAGATION_DELAY).await;
        }
        tokio::select! {
            biased;
            true = async { compaction_watch.wait_for(|compaction| !is_required(compaction)).await.is_ok() } => {}
            () = restoration.replay_pending_changes() => break,
        }
    }
    tracing::info!(view = %view.item.name, as_of, "restored the history of the view");
    if let Some(partition) = partition.upgrade() {
        partition.finish_history_replay(restoration.plan.get_pending_end());
    }
}

/// Replays the held times of `partition` whenever one of its files is damaged. Runs until it is dropped.
pub(crate) async fn repair_damaged_files(view: &View, partition: &Weak<HostedPartition>) {
    let replay_through = |last_timestamp: Timestamp| {
        tracing::warn!(view = %view.item.name, last_timestamp, "replaying the history of the view after the loss of a file");
        let memory_since = partition.upgrade().map_or(0, |partition| partition.get_store().get_since());
        let mut restoration = Restoration::new(view, partition, last_timestamp.max(memory_since));
        Box::pin(async move { restoration.replay_pending_changes().await })
    };
    loop {
        view.worker.host.repair_next_damage(view.get_partition_id(), replay_through).await;
    }
}

/// The history that every collection keeps by default is promised to nobody, and is not replayed.
fn is_history_required(view: &View, compaction: &Compaction, as_of: Timestamp) -> bool {
    !view.get_partition_id().is_copy()
        && view.item.created_at < as_of
        && compaction.is_history_promised(view.item.id, as_of)
}

/// The attempts to replay the history before one snapshot.
struct Restoration<'a> {
    view: &'a View,
    partition: &'a Weak<HostedPartition>,
    as_of: Timestamp,
    plan: ReplayPlan,
    retries: Retries,
    /// The times of the last stored error, which the next failure may extend.
    error_times: Range<Timestamp>,
    /// Whether a step has failed right after its snapshot, whose rows no earlier change may lead to.
    stores_all_snapshots: bool,
    /// The times after which the inputs of an attempt were silent.
    stalled_times: BTreeSet<Timestamp>,
    /// Whether the readers [take turns](crate::replay).
    is_rotating: bool,
}

/// What has failed since an attempt last stored changes.
struct Retries {
    compacted_count: u64,
    stall_timeout: Backoff,
    rotation_timeout: Backoff,
    failure_backoff: Backoff,
}

impl Retries {
    const NONE: Self = Self {
        compacted_count: 0,
        stall_timeout: STALL_TIMEOUT,
        rotation_timeout: ROTATION_TIMEOUT,
        failure_backoff: FAILURE_BACKOFF,
    };
}

impl<'a> Restoration<'a> {
    fn new(view: &'a View, partition: &'a Weak<HostedPartition>, as_of: Timestamp) -> Self {
        Self {
            view,
            partition,
            as_of,
            plan: ReplayPlan::new(as_of),
            retries: Retries::NONE,
            error_times: 0..0,
            stores_all_snapshots: false,
            stalled_times: BTreeSet::new(),
            is_rotating: false,
        }
    }

    /// Returns once every required change is restored or lost. Cancel safe.
    async fn replay_pending_changes(&mut self) {
        let view = self.view;
        let _ = tokio::time::timeout(HYDRATION_WAIT_TIMEOUT, view.worker.hydrating_views.closed()).await;
        let (mut compaction_watch, mut preferred_since) = (view.worker.control.watch_compaction(), None);
        while let Some((rotation_since, attempt)) = self.choose_attempt(preferred_since.take()) {
            let has_expired =
                |compaction: &Arc<Compaction>| compaction.get_partition_since(view.get_partition_id()) >= attempt.last;
            let waits = InputWaits {
                stall_timeout: self.retries.stall_timeout.get_delay(),
                has_stalled_at_start: self.stalled_times.contains(&attempt.since),
                rotation_timeout: self.is_rotating.then(|| self.retries.rotation_timeout.get_delay()),
                rotation_since,
            };
            let replay = Replay::new(view, self.partition, self.as_of, &mut self.plan, attempt);
            let (cursor, result) = tokio::select! {
                biased;
                outcome = replay.run_attempt(waits) => outcome,
                true = async { compaction_watch.wait_for(has_expired).await.is_ok() } => continue,
            };
            if cursor > attempt.since && !matches!(result, Err(Interruption::WriteFailed(_))) {
                self.retries = Retries::NONE;
            }
            if let Err(interruption) = result {
                match self.handle_interruption(attempt, cursor, interruption).await {
                    Ok(since) => preferred_since = since,
                    Err(error) => {
                        tracing::warn!(view = %view.item.name, %error, "cannot restore the history of the view; retrying");
                        tokio::time::sleep(self.retries.failure_backoff.record_failure()).await;
                    }
                }
            }
        }
    }

    /// Starts at `preferred_since`, or else at the earliest waiting reader, or else at the earliest required time.
    ///
    /// An attempt computes one definition and the switch to the next, and the later definitions go first. Their inputs are then
    /// restored when a switch needs them, so no attempt waits for those with its slot, and no two views wait for each other.
    /// During a rotation, it computes the definition at its start instead.
    ///
    /// Returns the first pending time from that start, and the attempt.
    fn choose_attempt(&self, preferred_since: Option<Timestamp>) -> Option<(Timestamp, Attempt)> {
        let required_since = self.view.get_required_since();
        let requested_times = self.partition.upgrade()?.list_requested_times();
        let starts = preferred_since.into_iter().chain(requested_times).chain([required_since]);
        let mut starts = starts.filter(|since| *since >= required_since);
        let mut attempt = starts.find_map(|since| self.plan.find_attempt(since))?;
        let metadata = self.view.worker.control.get_metadata();
        if self.is_rotating
            && let Some((Some(end), _)) = metadata.catalog.find_definition_at(self.view.item.id, attempt.since)
        {
            attempt.last = attempt.last.min(end);
        }
        let definition = metadata.catalog.find_definition_at(self.view.item.id, attempt.last - 1);
        let defined_at = definition.map(|(_, item)| item.revision.defined_at).filter(|start| *start < attempt.last);
        let since = attempt.since.max(defined_at.unwrap_or(0));
        let margin_ms = RETRY_MARGIN_MS * self.retries.compacted_count.saturating_sub(MAX_EXACT_RETRY_COUNT);
        let needs_snapshot = attempt.needs_snapshot || self.stores_all_snapshots || self.is_rotating;
        Some((attempt.since, Attempt { since: (since + margin_ms).min(attempt.last - 1), needs_snapshot, ..attempt }))
    }

    /// Handles the end of `attempt` after the time `cursor`. Returns where the next one should start.
    async fn handle_interruption(
        &mut self,
        attempt: Attempt,
        cursor: Timestamp,
        interruption: Interruption,
    ) -> anyhow::Result<Option<Timestamp>> {
        match interruption {
            Interruption::Preempted(since) => return Ok(Some(since)),
            Interruption::Stalled { preferred_since } => {
                if !self.stalled_times.insert(cursor) && preferred_since.is_none() {
                    self.retries.stall_timeout.record_failure();
                }
                if self.stalled_times.len() > MAX_STALLED_TIME_COUNT {
                    self.stalled_times.pop_last();
                }
                return Ok(preferred_since);
            }
            Interruption::Blocking => {
                self.plan.require_snapshots(self.plan.get_pending_end());
                // The snapshot of such a time is worth a slot now.
                self.stalled_times.clear();
                self.is_rotating = true;
            }
            Interruption::Rotated { since, starts_round } => {
                if starts_round {
                    self.retries.rotation_timeout.record_failure();
                }
                return Ok(Some(since));
            }
            Interruption::Input(StreamError::Compacted { collection, timestamp, since })
                if timestamp.max(cursor) < since.min(attempt.last) =>
            {
                // A stream waits for workers that are down only while its own time is held. They may have the later ones.
                if timestamp >= self.view.get_required_since() {
                    let (host, times) = (&self.view.worker.host, timestamp.max(cursor)..since.min(attempt.last));
                    if self.is_abandoned(times.end - 1) {
                        let message = "its definition was replaced before it had computed that time";
                        self.store_error(times, SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)).await?;
                        return Ok(None);
                    }
                    host.inherit_error_intervals(self.view.get_partition_id(), collection, times.clone()).await?;
                    self.plan.record_loss(times.start, times.end);
                }
                self.retries.compacted_count += 1;
                tokio::time::sleep(COMPACTED_RETRY_DELAY).await;
            }
            // The attempt has computed its definition and stored the snapshot. Only the switch to the next one is lost.
            Interruption::Input(StreamError::Compacted { timestamp, .. })
                if timestamp == attempt.last
                    && timestamp == cursor + 1
                    && attempt.needs_snapshot
                    && self.is_switch_to_missing_input(timestamp) =>
            {
                tracing::warn!(view = %self.view.item.name, timestamp, "cannot replay the switch to a definition whose input is dropped");
                self.plan.record_loss(cursor, timestamp);
            }
            Interruption::Input(error) => return Err(error.into()),
            Interruption::WriteFailed(error) => return Err(error.into()),
            // A shortage of the whole worker says nothing about the view at these times.
            Interruption::SnapshotFailed(error)
            | Interruption::IntervalFailed { error, .. }
            | Interruption::StepFailed(error)
                if MemoryPool::is_exhaustion_error(&error) =>
            {
                return Err(error.into());
            }
            Interruption::SnapshotFailed(error) => self.store_error(attempt.since..attempt.last, error).await?,
            Interruption::IntervalFailed { error, next_change } => {
                self.store_error(attempt.since..next_change, error).await?
            }
            // A dataflow that starts just before the step may need less memory.
            Interruption::StepFailed(_) if cursor > attempt.since => return Ok(Some(cursor)),
            Interruption::StepFailed(_) if !attempt.needs_snapshot => self.stores_all_snapshots = true,
            Interruption::StepFailed(error) => {
                tracing::warn!(view = %self.view.item.name, timestamp = cursor + 1, %error, "cannot replay a change of the view");
                self.plan.record_loss(cursor, cursor + 1);
            }
        }
        Ok(None)
    }

    /// Returns whether the catalog no longer has the view's definition of `timestamp`.
    fn is_abandoned(&self, timestamp: Timestamp) -> bool {
        let metadata = self.view.worker.control.get_metadata();
        let definition = metadata.catalog.find_definition_at(self.view.item.id, timestamp);
        definition.is_some_and(|(_, item)| timestamp < item.revision.defined_at)
    }

    /// Returns whether a former definition starts at `timestamp` and reads a collection that is not stored.
    fn is_switch_to_missing_input(&self, timestamp: Timestamp) -> bool {
        let catalog = &self.view.worker.control.get_metadata().catalog;
        let Some((Some(_), item)) = catalog.find_definition_at(self.view.item.id, timestamp) else { return false };
        item.revision.defined_at == timestamp && catalog.has_missing_input(item)
    }

    /// Records that the view fails with `cause` at `times`.
    async fn store_error(&mut self, times: Range<Timestamp>, cause: SqlError) -> std::io::Result<()> {
        let name = &self.view.item.name;
        let is_continuation = self.error_times.end == times.start;
        if !is_continuation {
            tracing::warn!(view = %name, timestamp = times.start, error = %cause, "the history of the view has an error");
        }
        let message = format!("materialized view \"{}\" has no result at this timestamp: {}", name.item, cause.message);
        let error = SqlError::new(cause.state, message).with_hint("Read the view AS OF an earlier or a later time.");
        let error_times = if is_continuation { self.error_times.start..times.end } else { times.clone() };
        let interval = ErrorInterval { times: error_times.clone(), error };
        self.view.worker.host.store_error_interval(self.view.get_partition_id(), interval).await?;
        (self.error_times, self.retries) = (error_times, Retries::NONE);
        self.plan.record_loss(times.start, times.end);
        Ok(())
    }
}
