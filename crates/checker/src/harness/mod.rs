//! Runs the workload on real processes while it injects faults. It requires Linux and util-linux.
//!
//! A seed fixes the schedule and the sessions' choices, but not the timing of the processes.

mod cluster;
mod coverage;
mod disk;
mod http;
mod injector;
pub mod network;
pub mod planted;
pub mod saturation;
pub mod schedule;
mod witness;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::gaps::Gaps;
use crate::history::Promise;
use crate::workload::{RECOVERY_TIMEOUT, Report, Workload};
use cluster::{Cluster, get_node_name};
use coverage::Coverage;
use injector::{Injector, choose_node};
use schedule::{Step, Target};

/// The parameters of one run.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The `tidemark` executable.
    pub binary: PathBuf,
    /// The seed of all random choices.
    pub seed: u64,
    /// The number of input rows of the largest view.
    pub backlog_row_count: u32,
    /// How long the cluster runs without faults after each recovery.
    pub settle_time: Duration,
    /// The bug to activate in a build with the `planted-bugs` feature.
    pub planted_bug: Option<&'static str>,
    /// Leaves the writes of megabytes out of the workload.
    pub omits_bulk_writes: bool,
    /// Gives the ingest workers a history budget that retained history exceeds, so that they throttle writes.
    pub exceeds_history_budget: bool,
    /// Keeps the logs and data of a passing run too.
    pub should_keep_files: bool,
}

impl RunOptions {
    /// Returns the defaults.
    pub fn new(binary: impl Into<PathBuf>, seed: u64) -> Self {
        let settle_time = Duration::from_millis(300);
        Self {
            binary: binary.into(),
            seed,
            backlog_row_count: 10_000,
            settle_time,
            planted_bug: None,
            omits_bulk_writes: false,
            exceeds_history_budget: false,
            should_keep_files: false,
        }
    }
}

/// The result of one run.
#[derive(Debug)]
pub struct RunResult {
    /// The checked history.
    pub report: Report,
    /// The steps from which the cluster recovered, each with its gaps.
    pub steps: Vec<(Step, Gaps)>,
    /// The logs and data, which are kept if there are violations.
    pub kept_directory: Option<PathBuf>,
}

impl RunResult {
    /// Returns the number of faults from which the cluster recovered.
    pub fn count_faults(&self) -> usize {
        self.steps.iter().map(|(step, _)| step.len()).sum()
    }
}

impl std::fmt::Display for RunResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} faults, {}", self.count_faults(), self.report)?;
        self.kept_directory.iter().try_for_each(|path| writeln!(formatter, "  logs and data: {}", path.display()))
    }
}

/// A cluster under load.
struct Run {
    workload: Workload,
    cluster: Cluster,
    directory: tempfile::TempDir,
    random: StdRng,
    coverage: Coverage,
    steps: Vec<(Step, Gaps)>,
}

impl Run {
    async fn start(options: &RunOptions, has_serving_workers: bool) -> anyhow::Result<Self> {
        let mut directory = tempfile::Builder::new().prefix(&format!("tidemark-faults-{}-", options.seed)).tempdir()?;
        let start = async |path: &Path| {
            let cluster = Cluster::start(options, path, has_serving_workers).await?;
            let workload = Workload::start(cluster.get_frontends()?, options.seed, options.backlog_row_count.into());
            anyhow::Ok((workload.await?, cluster))
        };
        let result = start(directory.path()).await;
        directory.disable_cleanup(result.is_err());
        let (workload, cluster) = result.map_err(|error| error.context(format!("see {:?}", directory.path())))?;
        if options.omits_bulk_writes {
            workload.stop_bulk_writes();
        }
        if options.exceeds_history_budget {
            workload.retain_bulk_history().await?;
        }
        let (random, coverage) = (StdRng::seed_from_u64(options.seed), Coverage::default());
        Ok(Self { workload, cluster, directory, random, coverage, steps: Vec::new() })
    }

    /// Appends to `faults.log`, with both the nodes' clock and the history's.
    fn log_event(&self, event: impl std::fmt::Display) -> anyhow::Result<()> {
        let mut log =
            std::fs::File::options().create(true).append(true).open(self.directory.path().join("faults.log"))?;
        let now = humantime::format_rfc3339_millis(SystemTime::now());
        Ok(writeln!(log, "{now} {:.3?} {event}", self.workload.get_elapsed())?)
    }

    async fn run_step(&mut self, step: &Step, settle_time: Duration) -> anyhow::Result<()> {
        let (mut injections, mut previous_node) = (Vec::new(), None);
        for fault in step {
            let node = choose_node(&self.cluster, fault.target, previous_node, &mut self.random).await?;
            previous_node = Some(node);
            self.log_event(format_args!("{fault:?} on {}", get_node_name(node)))?;
            let random = StdRng::from_rng(&mut self.random);
            let injector =
                Injector { cluster: &self.cluster, workload: &self.workload, node, duration: fault.duration, random };
            injections.push(injector.inject_fault(fault.kind));
        }
        let started_at = self.workload.get_elapsed();
        futures::future::try_join_all(injections).await?;
        self.log_event("undone")?;
        self.cluster.wait_until_all_up().await?;
        self.workload.wait_until_recovered().await?;
        tokio::time::sleep(settle_time).await;
        let gaps = self.workload.measure_gaps(started_at);
        self.steps.push((step.clone(), gaps));
        self.coverage.record_step(&self.cluster).await?;
        self.log_event(format_args!("recovered; gaps {:?}", gaps.map(|gap| gap.as_millis())))
    }

    /// Waits until the collections without subscribers are compacted past the present.
    async fn wait_until_compacted(&self) -> anyhow::Result<()> {
        let connection = self.workload.connect(0, RECOVERY_TIMEOUT).await?;
        let (timestamp, started_at) = (connection.query_integer("SELECT mz_now()").await?, Instant::now());
        let sql = "SELECT since FROM tidemark.frontiers WHERE name IN ('counter', 'backlog', 'backlog_rows')";
        loop {
            let rows = connection.query_integers(sql).await?;
            if rows.iter().filter(|[since]| *since > timestamp).count() == 3 {
                return Ok(());
            }
            ensure!(started_at.elapsed() < 2 * RECOVERY_TIMEOUT, "sinces do not pass {timestamp}: {rows:?}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    /// A node that notices the loss of a committed cut exits, so that no client sees a wrong answer. No schedule
    /// destroys enough disks to excuse that loss.
    fn report_lost_cuts(&self) {
        for node in self.cluster.list_nodes() {
            let log = std::fs::read_to_string(self.cluster.get_log_path(node)).unwrap_or_default();
            if let Some(line) = log.lines().find(|line| line.contains("the coordinators have lost cuts")) {
                self.workload.report_violation(Promise::Durability, format!("{}: {line}", get_node_name(node)));
            }
        }
    }

    /// Checks the history. An error in `result` counts as a violation.
    async fn finish_run(self, options: &RunOptions, result: anyhow::Result<()>) -> RunResult {
        if let Err(error) = result {
            self.workload.report_violation(Promise::Availability, format!("{error:#}"));
            self.report_lost_cuts();
        }
        let mut report = self.workload.finish_run().await;
        report.counts.extend(self.coverage.list_counts());
        drop(self.cluster);
        let kept_directory =
            (options.should_keep_files || !report.violations.is_empty()).then(|| self.directory.keep());
        RunResult { report, steps: self.steps, kept_directory }
    }
}

/// Starts a cluster, runs `schedule` under load, and checks the history. The schedule ends at the first
/// step from which the cluster does not recover. The cluster has serving workers if a fault targets one.
pub async fn run_schedule(options: &RunOptions, schedule: &[Step]) -> anyhow::Result<RunResult> {
    let has_serving_workers = schedule.iter().flatten().any(|fault| fault.target == Target::Serving);
    let mut run = Run::start(options, has_serving_workers).await?;
    let result = async {
        for step in schedule {
            run.run_step(step, options.settle_time).await.map_err(|error| error.context(format!("after {step:?}")))?;
        }
        run.wait_until_compacted().await?;
        run.coverage.check_paths(options.exceeds_history_budget, &run.workload.count_features())
    };
    let result = result.await;
    Ok(run.finish_run(options, result).await)
}
