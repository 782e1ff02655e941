//! The open-loop driver. Latency counts from the scheduled start, and a failure counts as infinite.

mod oracle_check;
mod readers;
mod sampler;
mod scenarios;
mod subscribers;
mod threads;
mod writers;

use std::io::IsTerminal;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use self::sampler::TimestampSampler;
pub use self::scenarios::Scenario;
use self::threads::{BulkRuntime, SessionRuntimes};
use crate::freight::changes::Generator;
use crate::freight::mix_bits;
use crate::freight::reads::{Dashboard, ReadKeys, list_dashboards};
use crate::freight::views::{View, list_views};
use crate::record::Measure;
use crate::resources::{MonitoredProcess, measure_usage};
use crate::{Mix, Profile, RunRecord, Target};

/// A request without an answer after this long has failed.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// The pause before a failed connection is opened again.
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
const CONCURRENT_CONNECTS: usize = 64;

/// The part that this process plays in a run.
#[derive(Clone, Debug, clap::Args)]
pub struct RunOptions {
    /// This process's index among the driver processes.
    #[arg(long, default_value_t = 0)]
    pub process_index: usize,
    /// The number of driver processes that share the load.
    #[arg(long, default_value_t = 1)]
    pub process_count: usize,
    /// The Unix time in seconds at which all processes start the load [default: once connected].
    #[arg(long)]
    pub start_at: Option<u64>,
    /// A disturbance to add to the load.
    #[arg(long, value_enum)]
    pub scenario: Option<Scenario>,
    /// After the load, pause the coordinators of --cluster-json for 200 ms, and fail if a read is answered meanwhile.
    #[arg(long)]
    pub check_oracle: bool,
}

impl RunOptions {
    /// Lists the indexes below `count` that belong to this process.
    fn list_share(&self, count: usize) -> impl Iterator<Item = usize> + use<> {
        (self.process_index..count).step_by(self.process_count)
    }
}

/// What does not depend on the start time.
struct Workload {
    target: Target,
    profile: Profile,
    generator: Generator,
    views: Vec<View>,
    dashboards: Vec<Dashboard>,
}

/// The state that the tasks of a run share.
struct Run {
    workload: Arc<Workload>,
    options: RunOptions,
    processes: Vec<MonitoredProcess>,
    started_at: Instant,
    /// `started_at` as a Unix time.
    start_ms: u64,
    measured: Range<Instant>,
    record: Mutex<RunRecord>,
    sampler: TimestampSampler,
    /// The highest timestamp that any client has seen. No later strict read may be below it.
    observed_timestamp: AtomicU64,
    /// The number of the batch that a writer sent last.
    current_batch: AtomicU64,
}

impl Run {
    fn record_latency(&self, measure: Measure, scheduled_at: Instant, finished_at: Option<Instant>) {
        if self.measured.contains(&scheduled_at) {
            let second = (scheduled_at - self.measured.start).as_secs();
            self.record.lock().record_latency(measure, second, finished_at.map(|time| time - scheduled_at));
        }
    }

    fn record_error(&self, error: &anyhow::Error) {
        self.record.lock().errors.add_message(error.root_cause().to_string(), 1);
    }

    fn record_violation(&self, message: String) {
        self.record.lock().violations.add_message(message, 1);
    }

    fn record_note(&self, message: String) {
        self.record.lock().notes.add_message(message, 1);
    }

    fn observe_timestamp(&self, timestamp: u64) {
        self.observed_timestamp.fetch_max(timestamp, Ordering::SeqCst);
    }

    fn get_observed_timestamp(&self) -> u64 {
        self.observed_timestamp.load(Ordering::SeqCst)
    }

    /// Draws a row of `dimension` as the current writes do.
    fn choose_key(&self, dimension: usize, random: u64) -> u16 {
        self.workload.generator.choose_read_key(dimension, self.current_batch.load(Ordering::Relaxed), random)
    }

    /// Draws the keys of one refresh of `dashboard` as the current writes do.
    fn choose_keys(&self, dashboard: &Dashboard, random: u64) -> ReadKeys {
        let mut keys = ReadKeys { dimension_id: self.choose_key(dashboard.key, random), shipment_id: 0 };
        if !dashboard.shipment_views.is_empty() {
            let batch = self.current_batch.load(Ordering::Relaxed);
            keys.shipment_id = self.workload.generator.choose_shipment_id(batch, mix_bits(random));
        }
        keys
    }

    fn is_over(&self) -> bool {
        Instant::now() >= self.measured.end
    }
}

async fn limit_duration<T>(request: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::time::timeout(REQUEST_TIMEOUT, request)
        .await
        .map_err(|_| anyhow::anyhow!("no answer within {REQUEST_TIMEOUT:?}"))?
}

/// Runs this process's share of the load against an installed workload.
pub async fn run_workload(
    target: &Target,
    profile: &Profile,
    options: &RunOptions,
    processes: &[MonitoredProcess],
) -> anyhow::Result<RunRecord> {
    anyhow::ensure!(options.process_index < options.process_count, "--process-index must be below --process-count");
    anyhow::ensure!(!options.check_oracle || !processes.is_empty(), "--check-oracle needs --cluster-json");
    let views = list_views(profile);
    let dashboards = list_dashboards(profile, &views);
    let workload = Arc::new(Workload {
        target: target.clone(),
        profile: profile.clone(),
        generator: Generator::new(profile),
        views,
        dashboards,
    });
    let positions = writers::read_positions(&workload).await?;
    let session_runtimes = match options.scenario {
        Some(Scenario::Reconnect) => SessionRuntimes::start_per_core()?,
        _ => SessionRuntimes::share_current(),
    };
    let own_sessions = options.list_share(profile.sessions);
    let sessions = futures::stream::iter(own_sessions.enumerate()).map(|(rank, index)| {
        let workload = workload.clone();
        let session = async move { readers::Session::open(&workload, index, rank).await };
        session_runtimes.get_runtime(rank).spawn(session).map(|result| result?)
    });
    let sessions: Vec<_> = sessions.buffer_unordered(CONCURRENT_CONNECTS).try_collect().await?;

    let start_time = options.start_at.map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
    let delay = start_time.map(|time| time.duration_since(SystemTime::now())).transpose();
    let started_at =
        Instant::now() + delay.context("--start-at passed before the sessions were connected")?.unwrap_or_default();
    let measured_from = started_at + Duration::from_secs(profile.warmup_seconds);
    let initial_batch = match profile.mix {
        Mix::Rollups => 0,
        // Earlier runs have deleted the shipments of batch 0, and a run without writes never advances it.
        Mix::Operations => positions.get(&0).map_or(0, |position| position.next_batch),
    };
    let run = Arc::new(Run {
        workload,
        options: options.clone(),
        processes: processes.to_vec(),
        started_at,
        start_ms: start_time.unwrap_or_else(SystemTime::now).duration_since(SystemTime::UNIX_EPOCH)?.as_millis() as u64,
        measured: measured_from..measured_from + Duration::from_secs(profile.seconds),
        record: Mutex::new(RunRecord::new(profile)),
        sampler: TimestampSampler::new(profile.check_interval_ms),
        observed_timestamp: AtomicU64::new(0),
        current_batch: AtomicU64::new(initial_batch),
    });

    let mut readers = JoinSet::new();
    readers::spawn_readers(&run, options, sessions, &mut readers);
    // Generating batches and parsing streams must not delay the readers' sends and receives.
    let bulk_runtime = BulkRuntime::start()?;
    let bulk_context = bulk_runtime.enter();
    let own_writers = options.list_share(profile.writers as usize).map(|writer| writer as u64);
    let writers: JoinSet<_> = own_writers
        .map(|id| writers::run_writer(run.clone(), id, positions.get(&id).cloned().unwrap_or_default()))
        .collect();
    let own_subscribers = options.list_share(profile.subscribers).enumerate();
    let subscribers: JoinSet<_> =
        own_subscribers.map(|(rank, index)| subscribers::run_subscriber(run.clone(), index, rank)).collect();

    let scenario = tokio::spawn(scenarios::run_scenario(run.clone()));
    drop(bulk_context);
    tokio::spawn(sample_memory(run.clone()));
    let progress = tokio::spawn(print_progress(run.clone()));
    tokio::time::sleep_until(run.measured.start.into()).await;
    let driver =
        MonitoredProcess { name: "driver".into(), role: "driver".into(), sql_address: None, pid: std::process::id() };
    let usage =
        measure_usage(&[processes, &[driver]].concat(), tokio::time::sleep_until(run.measured.end.into())).await;
    progress.await?;
    scenario.await?.context("the scenario failed")?;
    readers.join_all().await;
    let writes: Vec<_> = writers.join_all().await.concat();
    for arrivals in subscribers.join_all().await.iter().flatten() {
        subscribers::record_progress_latencies(&run, arrivals, &writes);
    }
    let mut record = run.record.lock().clone();
    record.usage = usage;
    writers::save_positions(&run.workload, &record).await?;
    if options.check_oracle {
        // A cluster that the load has left unusable still gets its report.
        match oracle_check::find_missing_rounds(&run).await {
            Ok(violations) => violations.into_iter().for_each(|message| record.violations.add_message(message, 1)),
            Err(error) => record.errors.add_message(format!("the oracle rounds were not checked: {error:#}"), 1),
        }
    }
    Ok(record)
}

async fn sample_memory(run: Arc<Run>) {
    while !run.is_over() {
        for process in &run.processes {
            let resident_mib = process.read_resident_mib();
            run.record.lock().memory_mib.entry(process.name.clone()).or_default().extend(resident_mib);
        }
        tokio::time::sleep(Duration::from_secs(10)).await;
    }
}

async fn print_progress(run: Arc<Run>) {
    let is_terminal = std::io::stderr().is_terminal();
    let total_seconds = (run.measured.end - run.started_at).as_secs();
    for second in (1..=total_seconds).filter(|second| is_terminal || second % 5 == 0) {
        tokio::time::sleep_until((run.started_at + Duration::from_secs(second)).into()).await;
        let record = run.record.lock();
        let (read_count, change_count, error_count) =
            (record.read_count, record.change_count, record.errors.get_total());
        drop(record);
        let end = if is_terminal && second < total_seconds { '\r' } else { '\n' };
        anstream::eprint!(
            "{second:>4}/{total_seconds} s: {read_count} reads, {change_count} row changes, {error_count} errors{end}"
        );
    }
}
