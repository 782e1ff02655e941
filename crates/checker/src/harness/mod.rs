//! Runs the workload on a cluster while it injects faults.
//!
//! A seed fixes the schedule and the sessions' choices. Only in the simulator does it fix the timing of the processes.

mod ambiguity;
mod cluster;
mod coverage;
mod disk;
mod http;
mod injector;
pub mod local;
pub mod network;
mod operations;
pub mod planted;
pub mod platform;
pub mod saturation;
pub mod schedule;
mod shared_host;
pub mod topology;
mod witness;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::gaps::Gaps;
use crate::history::Promise;
use crate::workload::{Frontends, RECOVERY_TIMEOUT, Report, Workload, WorkloadOptions};
use ambiguity::compute_ambiguous_duration;
use cluster::Cluster;
use coverage::Coverage;
use injector::{Injector, choose_node};
use local::LocalPlatform;
use operations::{wait_until_reconciled, watch_operations};
use platform::Platform;
use schedule::{FaultKind, Step, Target};
use topology::{MIN_REDUNDANT_COUNT, Topology};

/// The resume history of 60 s, and the rest of a scenario that has started with `counter`.
const RESUME_HOLD_TIMEOUT: Duration = Duration::from_secs(75);

/// The parameters of one run.
#[derive(Clone)]
pub struct RunOptions {
    /// What the nodes run on.
    pub platform: Arc<dyn Platform>,
    /// The nodes. The default has serving workers if a fault targets one.
    pub topology: Option<Topology>,
    /// Further flags, each with the role that gets it.
    pub node_flags: Vec<(&'static str, String)>,
    /// The sessions, and the seed of all random choices.
    pub workload: WorkloadOptions,
    /// How long the cluster runs without faults after each recovery.
    pub settle_time: Duration,
    /// Leaves the writes of megabytes out of the workload.
    pub omits_bulk_writes: bool,
    /// Gives the workers a tiny history budget, so that they move history to disk and revoke snapshot holds.
    pub exceeds_history_budget: bool,
    /// Without it, an ingest worker may stay unready because it cannot copy history.
    pub has_space_for_archives: bool,
    /// Keeps the logs and data of a passing run too.
    pub should_keep_files: bool,
    /// Whether the nodes start with the next build, as those of a copy of an upgraded deployment must.
    pub starts_upgraded: bool,
}

impl RunOptions {
    /// Returns the defaults for local processes of the executable `binary`.
    pub fn new(binary: impl Into<PathBuf>, seed: u64) -> Self {
        Self::for_platform(LocalPlatform { binary: binary.into(), next_binary: None, planted_bug: None }, seed)
    }

    /// Returns the defaults for `platform`.
    pub fn for_platform(platform: impl Platform + 'static, seed: u64) -> Self {
        let settle_time = Duration::from_millis(300);
        Self {
            platform: Arc::new(platform),
            topology: None,
            // With this size, the larger bulk writes are sent in chunks.
            node_flags: vec![("ingest", "--stream-chunk-bytes=16384".into())],
            workload: WorkloadOptions::new(seed, 10_000),
            settle_time,
            omits_bulk_writes: false,
            exceeds_history_budget: false,
            has_space_for_archives: true,
            should_keep_files: false,
            starts_upgraded: false,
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

/// A cluster under load. A caller with a further workload runs its steps one at a time.
pub struct Run {
    workload: Workload,
    cluster: Cluster,
    directory: PathBuf,
    random: StdRng,
    coverage: Coverage,
    steps: Vec<(Step, Gaps)>,
}

impl Run {
    /// Starts a cluster that has the nodes for `schedule`, and the workload.
    pub async fn start_for_schedule(options: &RunOptions, schedule: &[Step]) -> anyhow::Result<Self> {
        let has_serving_workers = schedule.iter().flatten().any(|fault| fault.target == Target::Serving);
        let default_topology = if has_serving_workers { Topology::WITH_SERVING } else { Topology::DEFAULT };
        let mut topology = options.topology.unwrap_or(default_topology);
        topology.has_zones |= schedule.iter().flatten().any(|fault| fault.kind == FaultKind::ZoneLoss);
        let mut founder_count = topology.coordinator_count;
        if schedule.iter().flatten().next().is_some_and(|fault| fault.kind == FaultKind::CoordinatorGrowth) {
            (founder_count, topology.coordinator_count) = (MIN_REDUNDANT_COUNT, MIN_REDUNDANT_COUNT + 2);
        }
        Self::start(options, topology, founder_count).await
    }

    async fn start(options: &RunOptions, topology: Topology, founder_count: usize) -> anyhow::Result<Self> {
        let directory = options.platform.create_run_directory(options.workload.seed)?;
        let start = async {
            let cluster = Cluster::start_with_founders(options, &directory, topology, founder_count).await?;
            anyhow::Ok((Workload::start_with_options(cluster.get_frontends()?, options.workload).await?, cluster))
        };
        let (workload, cluster) = start.await.map_err(|error| error.context(format!("see {directory:?}")))?;
        if options.omits_bulk_writes {
            workload.stop_bulk_writes();
        }
        if options.exceeds_history_budget {
            workload.retain_bulk_history().await?;
        }
        let (random, coverage) = (StdRng::seed_from_u64(options.workload.seed), Coverage::default());
        Ok(Self { workload, cluster, directory, random, coverage, steps: Vec::new() })
    }

    /// Returns the frontends of the cluster.
    pub fn get_frontends(&self) -> anyhow::Result<Frontends> {
        self.cluster.get_frontends()
    }

    /// Logs `event` with the time on the history's clock.
    fn log_event(&self, event: impl std::fmt::Display) -> anyhow::Result<()> {
        self.cluster.log_event(&format!("{:.3?} {event}", self.workload.get_elapsed()))
    }

    /// Injects the faults of `step`, undoes them, and waits for the recovery and `settle_time`.
    pub async fn run_step(&mut self, step: &Step, settle_time: Duration) -> anyhow::Result<()> {
        let (mut injections, mut nodes) = (Vec::new(), Vec::new());
        for fault in step {
            let excluded = if fault.kind == FaultKind::Repartition { &[] } else { nodes.as_slice() };
            let node = choose_node(&self.cluster, fault.target, excluded, &mut self.random).await?;
            nodes.push(node);
            if !matches!(fault.kind, FaultKind::NoFault | FaultKind::Repartition | FaultKind::Restore) {
                self.workload.record_fault();
            }
            self.log_event(format_args!("{fault:?} on {}", self.cluster.topology.get_node_name(node)))?;
            let random = StdRng::from_rng(&mut self.random);
            let injector = Injector {
                cluster: &self.cluster,
                workload: &self.workload,
                coverage: &self.coverage,
                topology: self.cluster.topology,
                node,
                duration: fault.duration,
                random,
            };
            injections.push(injector.inject_fault(fault.kind));
        }
        let started_at = self.workload.get_elapsed();
        let recovery = async {
            futures::future::try_join_all(injections).await?;
            self.log_event("undone")?;
            self.cluster.wait_until_all_up().await?;
            self.workload.wait_until_recovered().await
        };
        let coordinators = self.cluster.topology.list_coordinators();
        let faults =
            step.iter().zip(&nodes).filter(|(fault, node)| fault.kind.is_local() && coordinators.contains(node));
        let kinds = Vec::from_iter(faults.map(|(fault, _)| fault.kind));
        let recovery = async {
            match compute_ambiguous_duration(&kinds, coordinators.len()) {
                Some(duration) => self.workload.permit_ambiguous_times(duration, recovery).await,
                None => recovery.await,
            }
        };
        tokio::select! {
            result = recovery => result?,
            never = watch_operations(&self.workload) => match never {},
        }
        tokio::time::sleep(settle_time).await;
        let gaps = self.workload.measure_gaps(started_at);
        self.steps.push((step.clone(), gaps));
        self.coverage.record_step(&self.cluster).await?;
        self.log_event(format_args!("recovered; gaps {:?}", gaps.map(|gap| gap.as_millis())))
    }

    /// Stops replacing plain views of `counter`, and waits until it no longer keeps the resume history.
    async fn wait_until_resume_holds_end(&self) -> anyhow::Result<()> {
        self.workload.release_counter();
        let (connection, started_at) = (self.workload.connect(0, RECOVERY_TIMEOUT).await?, Instant::now());
        // A hold that follows the present at a distance would pass any fixed timestamp.
        let sql = "SELECT count(*) FROM tidemark.holds WHERE collection LIKE '%counter' AND kind IN ('subscription', 'subscriber')";
        ensure!(connection.query_integer(sql).await? > 0, "no replaced view has kept the resume history of counter");
        while connection.query_integer(sql).await? > 0 {
            ensure!(started_at.elapsed() < RESUME_HOLD_TIMEOUT, "counter keeps its resume history");
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Ok(())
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
            let log = self.cluster.read_log(node);
            if let Some(line) = log.lines().find(|line| line.contains("the coordinators have lost cuts")) {
                self.workload.report_violation(
                    Promise::Durability,
                    format!("{}: {line}", self.cluster.topology.get_node_name(node)),
                );
            }
        }
    }

    /// Checks the history. An error in `result` counts as a violation.
    pub async fn finish_run(self, options: &RunOptions, result: anyhow::Result<()>) -> RunResult {
        if let Err(error) = result {
            self.workload.report_violation(Promise::Availability, format!("{error:#}"));
            self.report_lost_cuts();
        }
        let mut report = self.workload.finish_run().await;
        report.counts.extend(self.coverage.list_counts());
        drop(self.cluster);
        let should_keep = options.should_keep_files || !report.violations.is_empty();
        if !should_keep {
            // The result of the run does not depend on its cleanup.
            options.platform.remove_path(&self.directory).ok();
        }
        let kept_directory = should_keep.then_some(self.directory);
        RunResult { report, steps: self.steps, kept_directory }
    }
}

/// Starts a cluster, runs `schedule` under load, and checks the history. The schedule ends at the first
/// step from which the cluster does not recover.
pub async fn run_schedule(options: &RunOptions, schedule: &[Step]) -> anyhow::Result<RunResult> {
    let mut run = Run::start_for_schedule(options, schedule).await?;
    let result = async {
        for step in schedule {
            run.run_step(step, options.settle_time).await.map_err(|error| error.context(format!("after {step:?}")))?;
        }
        if options.workload.checks_resume_holds {
            run.wait_until_resume_holds_end().await?;
        }
        run.wait_until_compacted().await?;
        wait_until_reconciled(&run.workload).await?;
        run.workload.check_retained_times().await?;
        run.coverage.check_paths(options.exceeds_history_budget, &run.workload.count_features())
    };
    let result = result.await;
    Ok(run.finish_run(options, result).await)
}
