//! The command line of the history checker and the fault harness.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use futures::StreamExt;
use tidemark_checker::gaps::{Gaps, Probe, format_gap_table};
use tidemark_checker::harness::local::LocalPlatform;
use tidemark_checker::harness::planted::PLANTED_BUGS;
use tidemark_checker::harness::saturation::run_saturated;
use tidemark_checker::harness::schedule::{
    Fault, FaultKind, Step, Target, add_repartitioning, generate_complete_schedule, generate_schedule, list_fault_types,
};
use tidemark_checker::harness::{RunOptions, run_schedule};
use tidemark_checker::history::Promise;
use tidemark_checker::workload::{Frontends, Workload, WorkloadOptions};

/// Checks Tidemark's promises from outside. The exit status is 1 if one is broken.
#[derive(Parser)]
enum Command {
    /// Record and check a history on a running deployment, while something else injects faults.
    Check(CheckOptions),
    /// Run seeded schedules of faults on local clusters.
    Faults(SuiteOptions),
    /// Measure the longest client-visible gap for each role and fault, and compare it with its target.
    Gaps(GapOptions),
    /// Show that each planted bug is detected, and absent from the ordinary build.
    Planted {
        #[command(flatten)]
        server: Server,
        /// A `tidemark` executable that was built with `--features planted-bugs`.
        #[arg(long)]
        planted_binary: PathBuf,
        /// Check only the bug with this name.
        #[arg(long, value_parser = PLANTED_BUGS.map(|bug| bug.name))]
        bug: Option<String>,
        /// The number of clusters that run at once.
        #[arg(long, default_value = "4")]
        parallel: NonZeroUsize,
    },
    /// Check a rolling upgrade to the next protocol version, with a rollback before its activation.
    Upgrade {
        #[command(flatten)]
        server: Server,
        /// A `tidemark` executable that was built with `--features planted-bugs`, which can speak that version.
        #[arg(long)]
        next_binary: PathBuf,
    },
    /// Check that full CPU load causes no election and no re-placement.
    Saturate {
        #[command(flatten)]
        server: Server,
        /// How long the CPU is saturated.
        #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
        duration: Duration,
    },
}

#[derive(clap::Args)]
struct Server {
    /// The `tidemark` executable.
    #[arg(long, default_value = "target/release/tidemark")]
    binary: PathBuf,
    /// Keep the logs and data of passing runs too. They are in the temporary directory.
    #[arg(long)]
    keep_files: bool,
}

impl Server {
    fn build_run_options(&self, seed: u64) -> RunOptions {
        RunOptions { should_keep_files: self.keep_files, ..RunOptions::new(&self.binary, seed) }
    }
}

#[derive(clap::Args)]
struct SuiteOptions {
    #[command(flatten)]
    server: Server,
    /// The first seed.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 20)]
    seed_count: u64,
    /// The number of faults for each seed.
    #[arg(long, default_value_t = 55)]
    fault_count: usize,
    /// Inject every kind of fault once on each kind of node to which it applies.
    #[arg(long, conflicts_with = "fault_count")]
    complete: bool,
    /// The same, but only the steps that begin with one of these faults.
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["fault_count", "complete"])]
    kinds: Vec<FaultKind>,
    /// Give the workers a tiny history budget, so that they move history to disk and revoke snapshot holds.
    #[arg(long)]
    exceed_history_budget: bool,
    /// Partition the views, and change their numbers of partitions during every second step.
    #[arg(long)]
    repartition: bool,
    /// The number of clusters that run at once. Each needs about four cores.
    #[arg(long, default_value = "5")]
    parallel: NonZeroUsize,
}

impl SuiteOptions {
    fn build_schedule(&self, seed: u64) -> Vec<Step> {
        if !self.complete && self.kinds.is_empty() {
            return generate_schedule(seed, self.fault_count);
        }
        let mut steps = generate_complete_schedule(seed);
        steps.retain(|step| self.complete || self.kinds.contains(&step[0].kind));
        steps
    }
}

#[derive(clap::Args)]
struct GapOptions {
    #[command(flatten)]
    server: Server,
    /// The faults to measure.
    #[arg(long, value_delimiter = ',', default_value = "kill,pause,partition,inbound-partition,outbound-partition")]
    kinds: Vec<FaultKind>,
    /// The nodes to measure [default: all but frontends, whose clients reconnect, and the optional serving workers].
    #[arg(long, value_delimiter = ',')]
    targets: Vec<Target>,
    /// Leave out the writes of megabytes, to separate their stalls from those of the faults.
    #[arg(long)]
    no_bulk_writes: bool,
    /// How often each fault is injected.
    #[arg(long, default_value_t = 3)]
    repetitions: usize,
    /// How long each fault lasts.
    #[arg(long, default_value = "7s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The number of input rows of the largest view.
    #[arg(long, default_value_t = 1_000_000)]
    backlog_rows: u32,
}

#[derive(clap::Args)]
struct CheckOptions {
    /// The SQL addresses of the frontends.
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    addresses: Vec<String>,
    /// The password of the role `postgres`.
    #[arg(long, env = "PGPASSWORD", hide_env_values = true)]
    password: Option<String>,
    /// The PEM file of the authority that signed the frontends' certificates. Enables TLS.
    #[arg(long, env = "PGSSLROOTCERT")]
    root_certificate: Option<PathBuf>,
    /// How long to record. All nodes must be back within 60 s after it.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The interval that each row of the table of gaps covers.
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    gap_interval: Duration,
    /// The seed of the sessions' choices.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of input rows of the largest view.
    #[arg(long, default_value_t = 10_000)]
    backlog_rows: u32,
}

async fn check_deployment(options: CheckOptions) -> anyhow::Result<bool> {
    let frontends =
        Frontends::new(&options.addresses, options.password.as_deref(), options.root_certificate.as_deref())?;
    let workload = Workload::start(frontends, options.seed, options.backlog_rows.into()).await?;
    println!("Recording; faults may start now.");
    let (start, mut rows) = (workload.get_elapsed(), Vec::new());
    while let Some(remaining) = (start + options.duration).checked_sub(workload.get_elapsed()) {
        let interval_start = workload.get_elapsed();
        let label = humantime::format_rfc3339_seconds(std::time::SystemTime::now()).to_string();
        tokio::time::sleep(options.gap_interval.min(remaining)).await;
        rows.push((label, workload.measure_gaps(interval_start)));
    }
    if let Err(error) = workload.wait_until_recovered().await {
        workload.report_violation(Promise::Availability, format!("{error:#}"));
    }
    rows.push(("Whole run".into(), workload.measure_gaps(start)));
    let report = workload.finish_run().await;
    print!("{}\n{report}", format_gap_table("Longest gap in ms, from", rows));
    Ok(report.violations.is_empty())
}

/// Formats the longest gaps of each type of fault, leaving out overlapping faults.
fn format_longest_gaps(steps: &[(Step, Gaps)]) -> String {
    let mut maxima = BTreeMap::<_, Gaps>::new();
    for (step, gaps) in steps.iter().filter(|(step, _)| step.len() == 1) {
        let maximum = maxima.entry((step[0].target, step[0].kind)).or_default();
        *maximum = std::array::from_fn(|index| maximum[index].max(gaps[index]));
    }
    let rows = maxima.into_iter().map(|((target, kind), gaps)| match kind {
        FaultKind::NoFault => ("No fault".into(), gaps),
        _ => (format!("{target:?}, {kind:?}"), gaps),
    });
    format_gap_table("Longest gap in ms", rows)
}

async fn run_suite(options: SuiteOptions) -> anyhow::Result<bool> {
    let runs = futures::stream::iter(options.seed..options.seed + options.seed_count).map(|seed| {
        let (exceeds_history_budget, schedule) = (options.exceed_history_budget, options.build_schedule(seed));
        let schedule = if options.repartition { add_repartitioning(schedule) } else { schedule };
        let run_options = RunOptions { exceeds_history_budget, ..options.server.build_run_options(seed) };
        async move { (seed, run_schedule(&run_options, &schedule).await) }
    });
    let mut runs = runs.buffer_unordered(options.parallel.get());
    let (mut fault_count, mut failed_seeds, mut counts) = (0, Vec::new(), BTreeMap::<_, usize>::new());
    let mut steps = Vec::new();
    while let Some((seed, result)) = runs.next().await {
        failed_seeds.extend((!result.as_ref().is_ok_and(|result| result.report.violations.is_empty())).then_some(seed));
        match result {
            Ok(result) => {
                print!("Seed {seed}: {result}");
                fault_count += result.count_faults();
                result.report.counts.iter().for_each(|(name, count)| *counts.entry(*name).or_default() += count);
                steps.extend(result.steps);
            }
            Err(error) => println!("Seed {seed} did not start: {error:#}"),
        }
    }
    println!("\n{}", format_longest_gaps(&steps));
    println!(
        "{fault_count} faults over {} seeds; checked {counts:?}; failed seeds: {failed_seeds:?}",
        options.seed_count
    );
    Ok(failed_seeds.is_empty())
}

async fn measure_gaps(options: GapOptions) -> anyhow::Result<bool> {
    let mut types = list_fault_types();
    types.retain(|(kind, target)| {
        let is_default = options.targets.is_empty() && ![Target::Frontend, Target::Serving].contains(target);
        options.kinds.contains(kind) && (is_default || options.targets.contains(target))
    });
    types.push((FaultKind::NoFault, Target::Frontend));
    let steps = types.iter().map(|&(kind, target)| vec![Fault { kind, target, duration: options.duration }]);
    let schedule: Vec<Step> = steps.cycle().take(types.len() * options.repetitions).collect();
    let run_options = RunOptions {
        workload: WorkloadOptions::new(1, options.backlog_rows.into()),
        omits_bulk_writes: options.no_bulk_writes,
        settle_time: Duration::from_secs(3),
        ..options.server.build_run_options(1)
    };
    let result = run_schedule(&run_options, &schedule).await?;
    print!("{}\n{result}", format_longest_gaps(&result.steps));
    let mut has_passed = result.report.violations.is_empty();
    for (Fault { kind, target, .. }, gaps) in result.steps.iter().map(|(step, gaps)| (step[0], gaps)) {
        for (probe, gap) in Probe::ALL.iter().zip(gaps) {
            if let Some(limit) = target.get_gap_limit(*probe).filter(|limit| gap > limit) {
                println!("MISSED: {target:?}, {kind:?}: {probe:?} stalled for {gap:.0?}, limit {limit:?}");
                has_passed = false;
            }
        }
    }
    Ok(has_passed)
}

async fn detect_planted_bugs(
    server: Server,
    planted_binary: PathBuf,
    name: Option<String>,
    parallel: NonZeroUsize,
) -> anyhow::Result<bool> {
    let executable = std::fs::read(&server.binary).with_context(|| format!("cannot read {:?}", server.binary))?;
    let bugs = PLANTED_BUGS.into_iter().filter(|bug| name.as_ref().is_none_or(|name| name == bug.name));
    let runs = futures::stream::iter(bugs).map(async |bug| {
        let (violation, is_shipped) = (bug.find_violation(&planted_binary).await?, bug.is_compiled_into(&executable));
        let presence = if is_shipped { "PRESENT in" } else { "absent from" };
        let verdict = violation.as_ref().map_or("NOT DETECTED".into(), |violation| format!("{violation:?}"));
        println!("{}: {presence} {}; {verdict:.300}", bug.name, server.binary.display());
        anyhow::Ok(violation.is_some() && !is_shipped)
    });
    let verdicts: Vec<_> = runs.buffer_unordered(parallel.get()).collect().await;
    verdicts.into_iter().try_fold(true, |has_passed, verdict| Ok(verdict? && has_passed))
}

async fn check_upgrade(server: Server, next_binary: PathBuf) -> anyhow::Result<bool> {
    let platform = LocalPlatform { binary: server.binary.clone(), next_binary: Some(next_binary), planted_bug: None };
    let options = RunOptions { platform: std::sync::Arc::new(platform), ..server.build_run_options(1) };
    let fault = Fault { kind: FaultKind::RollingUpgrade, target: Target::Ingest, duration: Duration::ZERO };
    let result = run_schedule(&options, &[vec![fault]]).await?;
    print!("{}\n{result}", format_longest_gaps(&result.steps));
    Ok(result.report.violations.is_empty())
}

#[tokio::main]
async fn main() -> anyhow::Result<ExitCode> {
    let has_passed = match Command::parse() {
        Command::Check(options) => check_deployment(options).await?,
        Command::Faults(options) => run_suite(options).await?,
        Command::Gaps(options) => measure_gaps(options).await?,
        Command::Planted { server, planted_binary, bug, parallel } => {
            detect_planted_bugs(server, planted_binary, bug, parallel).await?
        }
        Command::Upgrade { server, next_binary } => check_upgrade(server, next_binary).await?,
        Command::Saturate { server, duration } => {
            let result = run_saturated(&server.build_run_options(1), duration).await?;
            let rows = result.steps.iter().map(|(_, gaps)| ("Saturated".into(), *gaps));
            print!("{}\n{result}", format_gap_table("Longest gap in ms", rows));
            result.report.violations.is_empty()
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
