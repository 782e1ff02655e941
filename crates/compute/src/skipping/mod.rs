//! Bounds the wait for a view that is behind, by skipping its backlog for its readers.
//!
//! The view's own dataflow continues with every timestamp, which subscribers, archives, copies and dependent views
//! follow. A [second one](dataflow) computes only the times that peeks and snapshots wait for. Frontends move first
//! statements to multiples of an interval that the [policy] chooses, so that any number of readers share those times.

mod dataflow;
mod policy;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_client::StreamAdvance;
use tidemark_dataplane::{HostedPartition, SkipRequests};
use tidemark_repr::memory::{MemoryClass, MemoryPool};
use tidemark_repr::work::{Interrupt, run_interruptibly};
use tidemark_repr::{PartitionId, Timestamp};
use tidemark_runtime::pool::{self, Priority, TaskControl};
use tidemark_runtime::timing::BACKGROUND_INTERVAL;
use tidemark_store::Partition;
use tokio::time::{Instant, sleep, timeout};

use crate::pipeline::PipelineError;
use crate::view::View;
use dataflow::SkippingDataflow;
pub(crate) use policy::MIN_ESTIMATE_MS;
use policy::{Outcome, Sample, SkipPolicy};

/// The interval between two samples of a view that is behind, and of one that skips.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
const ACTIVE_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// The second dataflow is freed after this long without a reader.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The rate at which a usual dataflow loads its inputs.
const SNAPSHOT_BYTES_PER_MS: u64 = 120_000;
/// The delay with which the hold of a lagging view arrives is less than this.
const HOLD_DELAY_MS: u64 = 2_000;

fn get_elapsed_ms(start: Instant) -> u64 {
    start.elapsed().as_millis() as u64
}

/// What the view's own dataflow shares with the task that skips.
#[derive(Default)]
pub(crate) struct StepMonitor {
    /// The inputs of all definitions that either dataflow has run.
    inputs: Mutex<BTreeSet<PartitionId>>,
    is_behind: AtomicBool,
    is_stepping: AtomicBool,
    has_retraction: AtomicBool,
    is_abandoned: AtomicBool,
}

impl Interrupt for StepMonitor {
    fn is_raised(&self) -> bool {
        self.is_abandoned.load(Ordering::Relaxed)
    }
}

impl StepMonitor {
    pub fn add_inputs(&self, inputs: &[PartitionId]) {
        self.inputs.lock().extend(inputs);
    }

    /// Calls `apply_advance`. It fails in the middle of a step once no hold needs that step and a skip has passed it.
    pub fn run_steps(
        self: &Arc<Self>,
        advance: StreamAdvance,
        apply_advance: impl FnOnce(StreamAdvance) -> Result<(), PipelineError>,
    ) -> Result<(), PipelineError> {
        // An update starts with its retraction, so a current view need not read its batches to the end.
        let row_limit = if self.is_behind.load(Ordering::Relaxed) { usize::MAX } else { 2 };
        if advance.updates.iter().any(|update| update.batch.rows.iter().take(row_limit).any(|(_, diff)| diff < 0)) {
            self.has_retraction.store(true, Ordering::Relaxed);
        } else if row_limit < usize::MAX {
            self.has_retraction.store(false, Ordering::Relaxed);
        }
        self.is_stepping.store(true, Ordering::Relaxed);
        let result = run_interruptibly(self.clone(), || apply_advance(advance));
        self.is_stepping.store(false, Ordering::Relaxed);
        result.unwrap_or(Err(PipelineError::Backlog))
    }
}

/// Answers the reads beyond the upper of one build of a view.
pub(crate) struct Skipper {
    view: Arc<View>,
    /// The output of the view's own dataflow.
    store: Arc<Partition>,
    requests: Arc<SkipRequests>,
    monitor: Arc<StepMonitor>,
    /// The duration of the hydration or of the last recomputation.
    snapshot_ms: u64,
    policy: SkipPolicy,
    dataflow: Option<Box<SkippingDataflow>>,
    /// The latest time that has had a result.
    last_result: Timestamp,
    reported_interval_ms: u64,
    /// The time of the last sample, and the CPU milliseconds of the view until then.
    sampled: (Instant, u64),
}

impl Skipper {
    /// Serves `partition`, whose hydration from `inputs` took `snapshot_ms`, until the returned task is dropped.
    pub fn spawn_task(
        view: &Arc<View>,
        partition: &HostedPartition,
        inputs: Vec<PartitionId>,
        snapshot_ms: u64,
    ) -> (Arc<StepMonitor>, pool::Task<Infallible>) {
        let skipper = Self {
            view: view.clone(),
            store: partition.get_store().clone(),
            requests: partition.get_skip_requests(),
            monitor: Arc::new(StepMonitor {
                inputs: Mutex::new(inputs.into_iter().collect()),
                ..StepMonitor::default()
            }),
            snapshot_ms,
            policy: SkipPolicy::new(snapshot_ms),
            dataflow: None,
            last_result: 0,
            reported_interval_ms: 0,
            sampled: (Instant::now(), 0),
        };
        (
            skipper.monitor.clone(),
            pool::spawn_task(TaskControl::new_batched(Priority::Foreground), skipper.serve_reads()),
        )
    }

    async fn serve_reads(mut self) -> Infallible {
        loop {
            self.view.has_fallen_behind.notified().await;
            self.monitor.is_behind.store(true, Ordering::Relaxed);
            self.sampled = (Instant::now(), self.get_cpu_ms());
            Box::pin(self.serve_until_current()).await;
            self.monitor.is_behind.store(false, Ordering::Relaxed);
            self.policy = SkipPolicy::new(self.snapshot_ms);
            self.report_interval();
        }
    }

    async fn serve_until_current(&mut self) {
        let mut requested_at = Instant::now();
        while self.store.get_upper() <= self.get_published() {
            self.take_sample();
            if self.policy.is_start_due() {
                // The inputs can have grown since the hydration.
                let byte_count =
                    self.view.worker.input_sinces.sum_live_bytes(&self.list_sources(), BACKGROUND_INTERVAL).await;
                self.policy.raise_estimate(byte_count / SNAPSHOT_BYTES_PER_MS);
                self.policy.start_if_due();
            }
            // No view may stop for the memory of a skip.
            if self.dataflow.is_some() && MemoryPool::get_current().get_excess_bytes(MemoryClass::Query) > 0 {
                self.policy.record_outcome(self.last_result, 0, Outcome::ExceededLimit);
            }
            if self.report_interval() == 0 {
                sleep(SAMPLE_INTERVAL).await;
                continue;
            }
            let requested = self.list_requested_times();
            let delay_ms = self.view.worker.control.get_pace().get_stall_timeout_ms();
            match self.policy.choose_time(&requested, self.get_published().saturating_sub(delay_ms)) {
                Some(timestamp) => self.skip_to(timestamp).await,
                None => sleep(ACTIVE_SAMPLE_INTERVAL).await,
            }
            if !requested.is_empty() {
                requested_at = Instant::now();
            } else if requested_at.elapsed() > IDLE_TIMEOUT {
                self.policy.record_idle_period();
                self.free_results();
            }
        }
    }

    fn get_published(&self) -> Timestamp {
        self.view.worker.control.get_published().timestamp
    }

    fn get_cpu_ms(&self) -> u64 {
        self.view.task_control.get_cpu_time().as_millis() as u64
    }

    fn list_sources(&self) -> Vec<PartitionId> {
        let (metadata, published) = (self.view.worker.control.get_metadata(), self.get_published());
        self.monitor.inputs.lock().iter().flat_map(|input| metadata.resolve_partition(*input, published)).collect()
    }

    fn list_requested_times(&self) -> Vec<Timestamp> {
        let (mut times, upper) = (self.requests.list_requested_times(), self.store.get_upper());
        times.retain(|timestamp| *timestamp >= upper);
        times
    }

    fn take_sample(&mut self) {
        let (control, published, upper) = (&self.view.worker.control, self.get_published(), self.store.get_upper());
        let (metadata, summary, cpu_ms) = (control.get_metadata(), control.get_summary(), self.get_cpu_ms());
        let get_interval_ms = |input| summary.get_skip_interval_ms(input, metadata.get_replicas(input), published);
        let input_interval_ms = self.list_sources().into_iter().map(get_interval_ms).max().unwrap_or(0);
        let (sampled_at, sampled_cpu_ms) = std::mem::replace(&mut self.sampled, (Instant::now(), cpu_ms));
        self.policy.record_sample(Sample {
            lag_ms: published.saturating_sub(upper),
            cpu_ms: cpu_ms - sampled_cpu_ms,
            idle_ms: if self.monitor.is_stepping.load(Ordering::Relaxed) { 0 } else { get_elapsed_ms(sampled_at) },
            has_retraction: self.monitor.has_retraction.load(Ordering::Relaxed),
            competitor_count: self.view.worker.competitor_count.load(Ordering::Relaxed),
            input_interval_ms,
        });
        if self.last_result >= upper
            && input_interval_ms == 0
            && self.monitor.is_stepping.load(Ordering::Relaxed)
            && self.view.get_required_since() > upper + HOLD_DELAY_MS.max(self.snapshot_ms)
        {
            self.monitor.is_abandoned.store(true, Ordering::Relaxed);
        }
    }

    /// Tells the frontends of a new interval, and returns the current one.
    fn report_interval(&mut self) -> u64 {
        let interval_ms = self.policy.get_interval_ms();
        if std::mem::replace(&mut self.reported_interval_ms, interval_ms) != interval_ms {
            self.view.update_frontiers(|frontiers, id| frontiers.set_skip_interval(id, interval_ms));
        }
        match interval_ms {
            0 => self.free_results(),
            _ => self.requests.set_enabled(true),
        }
        interval_ms
    }

    fn free_results(&mut self) {
        self.requests.set_enabled(false);
        if let Some(dataflow) = self.dataflow.take() {
            pool::spawn_job(Priority::Background, move || drop(dataflow)).detach();
        }
    }

    /// Computes `timestamp` in the background, for as long as that is of use.
    async fn skip_to(&mut self, timestamp: Timestamp) {
        let (started_at, view, previous) = (Instant::now(), self.view.clone(), self.dataflow.take());
        let is_step =
            self.policy.prefers_step() && previous.as_ref().is_some_and(|previous| previous.timestamp < timestamp);
        let mut task = pool::spawn_task(TaskControl::new(Priority::Background), async move {
            SkippingDataflow::compute_result(view, previous.filter(|_| is_step), timestamp).await
        });
        let outcome = loop {
            match timeout(ACTIVE_SAMPLE_INTERVAL, &mut task).await {
                Ok(Ok((dataflow, result))) => {
                    self.requests.publish_result(result);
                    self.monitor.add_inputs(&dataflow.pipeline.inputs);
                    let has_stepped = dataflow.has_stepped();
                    (self.dataflow, self.last_result) = (Some(dataflow), self.last_result.max(timestamp));
                    break if has_stepped { Outcome::Stepped } else { Outcome::Recomputed };
                }
                // The changes since the last step can be gone although the snapshot is readable.
                Ok(Err(PipelineError::Input(_))) => break if is_step { Outcome::Cancelled } else { Outcome::Refused },
                Ok(Err(_)) => break Outcome::ExceededLimit,
                Err(_) => self.take_sample(),
            }
            let requested = self.list_requested_times();
            if self.store.get_upper() > timestamp {
                break Outcome::Overtaken;
            } else if !requested.contains(&timestamp) || is_step && !self.policy.prefers_step() {
                break Outcome::Cancelled;
            } else if self.policy.record_progress(timestamp, get_elapsed_ms(started_at), &requested) {
                break Outcome::Preempted;
            }
            self.report_interval();
        };
        let elapsed_ms = get_elapsed_ms(started_at);
        tracing::debug!(view = %self.view.item.name, timestamp, elapsed_ms, ?outcome, "a skip has ended");
        self.policy.record_outcome(timestamp, elapsed_ms, outcome);
        self.snapshot_ms = if outcome == Outcome::Recomputed { elapsed_ms } else { self.snapshot_ms };
        let label = match outcome {
            Outcome::Recomputed => "recomputed",
            Outcome::Stepped => "stepped",
            _ => "discarded",
        };
        metrics::counter!("tidemark_view_skips_total", "outcome" => label).increment(1);
    }
}
