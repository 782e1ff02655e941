//! Runs many seeds, each in a process of its own.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::process::Command;

use crate::faults::list_fault_types;
use crate::run::Outcome;

/// A seed takes seconds. This ends one whose task blocks the thread or loops without yielding.
const SEED_TIMEOUT: Duration = Duration::from_secs(900);
/// The counts of errors that are violations themselves.
const ERROR_COUNT_NAMES: [&str; 2] = ["72000 in autocommit", "72000 in first reads"];

#[derive(clap::Args)]
pub struct SuiteOptions {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 100)]
    seed_count: u64,
    /// Run each multiple of this twice, and compare the traces.
    #[arg(long, default_value = "10")]
    repeat_interval: NonZeroU64,
    /// Fail unless every fault, operation and path has occurred.
    #[arg(long)]
    require_coverage: bool,
}

/// Runs this executable with `arguments`, which select one seed.
pub async fn run_child(arguments: &str) -> anyhow::Result<Outcome> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(arguments.split(' ')).arg("--json").env("RUST_LOG", "off").kill_on_drop(true);
    let mut outcome = Outcome::default();
    match tokio::time::timeout(SEED_TIMEOUT, command.output()).await.ok().transpose()? {
        Some(output) if output.status.success() => {
            // The earlier lines are the output of simulated tools.
            outcome = serde_json::from_str(String::from_utf8(output.stdout)?.lines().last().unwrap_or_default())?;
        }
        Some(output) => outcome.add_failure(format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr))),
        None => outcome.add_failure(format!("the run did not end within {SEED_TIMEOUT:?} of real time")),
    }
    Ok(outcome)
}

async fn check_seed(seed: u64, should_repeat: bool) -> anyhow::Result<Outcome> {
    let arguments = format!("seed {seed}");
    let mut outcome = run_child(&arguments).await?;
    if should_repeat {
        let hashes = [outcome.trace_hash, run_child(&arguments).await?.trace_hash];
        outcome.counts.insert("repeated runs".into(), 1);
        if hashes[0] != hashes[1] {
            outcome.add_failure(format!("two runs have the different traces {hashes:x?}"));
        }
    }
    outcome.print_failure(&arguments);
    Ok(outcome)
}

/// Runs `parallel_count` seeds at a time, prints the failures and the counts, and returns whether all have passed.
pub async fn run_suite(options: SuiteOptions, parallel_count: usize) -> anyhow::Result<bool> {
    let seeds = stream::iter(options.first_seed..options.first_seed + options.seed_count);
    let runs = seeds.map(|seed| check_seed(seed, seed.is_multiple_of(options.repeat_interval.get())));
    let outcomes: Vec<Outcome> = runs.buffer_unordered(parallel_count).try_collect().await?;

    let mut totals: BTreeMap<_, _> = list_fault_types().iter().map(|(kind, _)| (format!("{kind:?}"), (0, 0))).collect();
    for (name, count) in outcomes.iter().flat_map(|outcome| &outcome.counts) {
        let (total, seed_count) = totals.entry(name.clone()).or_default();
        *total += count;
        *seed_count += usize::from(*count > 0);
    }
    println!("| Fault, operation or path | Count | Seeds |\n|---|--:|--:|");
    totals.iter().for_each(|(name, (total, seed_count))| println!("| {name} | {total} | {seed_count} |"));
    totals.retain(|name, (total, _)| *total == 0 && !ERROR_COUNT_NAMES.contains(&name.as_str()));
    let failure_count = outcomes.iter().filter(|outcome| !outcome.violations.is_empty()).count();
    println!("{failure_count} of {} seeds failed; never reached: {:?}", outcomes.len(), totals.keys());
    Ok(failure_count == 0 && (totals.is_empty() || !options.require_coverage))
}
