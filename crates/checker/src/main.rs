//! The command line of the history checker and the fault harness.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use tidemark_checker::gaps::format_gap_table;
use tidemark_checker::history::Promise;
use tidemark_checker::workload::{Frontends, Workload};

/// Checks Tidemark's promises from outside. The exit status is 1 if one is broken.
#[derive(Parser)]
enum Command {
    /// Record and check a history on a running deployment, while something else injects faults.
    Check(CheckOptions),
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

#[tokio::main]
async fn main() -> anyhow::Result<ExitCode> {
    let has_passed = match Command::parse() {
        Command::Check(options) => check_deployment(options).await?,
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
