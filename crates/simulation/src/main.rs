//! The simulator: the production code of a whole cluster in one process, under the history checker, from one seed.
//! docs/internals/simulator.md describes its use.

mod entropy;
mod faults;
mod logs;
mod planted;
mod platform;
mod regressions;
mod run;
mod scenario;
mod suite;

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_checker::harness::planted::PlantedBug;

/// Runs simulated clusters. The exit status is 1 if a promise is broken.
#[derive(Parser)]
struct Options {
    #[command(subcommand)]
    command: Command,
    /// The number of seeds that run at once [default: the number of cores].
    #[arg(long, global = true)]
    parallel: Option<NonZeroUsize>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run one seed, and print the logs of its nodes. RUST_LOG selects the levels.
    Seed(SeedOptions),
    /// Run a range of seeds.
    Suite(suite::SuiteOptions),
    /// Show that each planted bug is detected.
    Planted {
        /// Check only these bugs.
        #[arg(value_parser = planted::parse_bug)]
        bugs: Vec<PlantedBug>,
    },
}

#[derive(clap::Args)]
struct SeedOptions {
    /// The seed of all choices.
    seed: u64,
    /// Activate this bug, and run the faults that expose it.
    #[arg(long, value_parser = planted::parse_bug)]
    planted_bug: Option<PlantedBug>,
    /// Run those faults without the bug.
    #[arg(long, requires = "planted_bug")]
    inactive: bool,
    /// Print the outcome as JSON, and succeed whatever it is.
    #[arg(long, hide = true)]
    json: bool,
}

fn run_single_seed(SeedOptions { seed, planted_bug, inactive, json }: SeedOptions) -> anyhow::Result<bool> {
    if let Some(bug) = planted_bug.filter(|_| !inactive) {
        // SAFETY: the process has no other thread yet.
        unsafe { std::env::set_var("TIDEMARK_PLANTED_BUG", bug.name) };
    }
    let outcome = run::run_seed(seed, planted_bug)?;
    if json {
        println!("{}", serde_json::to_string(&outcome)?);
        return Ok(true);
    }
    println!("Trace {:016x}", outcome.trace_hash);
    outcome.print_failure(&Vec::from_iter(std::env::args().skip(1)).join(" "));
    Ok(outcome.violations.is_empty())
}

async fn detect_bugs(bugs: Vec<PlantedBug>, parallel_count: usize) -> anyhow::Result<bool> {
    let bugs = if bugs.is_empty() { planted::list_bugs().collect() } else { bugs };
    let runs = stream::iter(bugs).map(planted::detect_bug).buffer_unordered(parallel_count);
    Ok(!runs.try_collect::<Vec<bool>>().await?.contains(&false))
}

fn main() -> anyhow::Result<ExitCode> {
    let Options { command, parallel } = Options::parse();
    let parallel_count = parallel.map_or_else(tidemark_runtime::thread::get_core_count, NonZeroUsize::get);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let has_passed = match command {
        Command::Seed(options) => run_single_seed(options)?,
        Command::Suite(options) => runtime.block_on(suite::run_suite(options, parallel_count))?,
        Command::Planted { bugs } => runtime.block_on(detect_bugs(bugs, parallel_count))?,
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
