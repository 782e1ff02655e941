//! Measures latency on a local cluster with default flags and a chosen round trip between its nodes.
//!
//! `cargo build --release --bins --example latency && target/release/examples/latency requests`

mod cluster;
mod overload;
mod requests;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;

#[derive(Parser)]
struct Options {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// The round trips between nodes. Each gets a new cluster.
    #[arg(long, global = true, value_delimiter = ',', default_value = "0.2,2,30", value_parser = parse_milliseconds)]
    round_trip_ms: Vec<Duration>,
    /// How long each load is measured.
    #[arg(long, global = true, default_value = "12s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The `tidemark` executable [default: the one that was built with this example].
    #[arg(long, global = true)]
    binary: Option<PathBuf>,
    /// An additional flag of the frontends, such as `--frontend-flag=--cache-bytes=0`.
    #[arg(long, global = true)]
    frontend_flag: Vec<String>,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Dashboards, and writes through views four deep.
    Requests(requests::RequestOptions),
    /// The delay of writers by views that cannot keep up.
    Overload(overload::OverloadOptions),
}

impl Options {
    fn find_binary(&self) -> anyhow::Result<PathBuf> {
        let built = std::env::current_exe()?.ancestors().nth(2).map(|directory| directory.join("tidemark"));
        let binary = self.binary.clone().or(built).filter(|path| path.is_file());
        binary.context("the tidemark executable does not exist; build it, or pass its path as --binary")
    }
}

fn parse_milliseconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse::<f64>()? / 1000.0)?)
}

/// Returns the `quantile` of `latencies` in milliseconds, or NaN if there are none.
fn compute_quantile_ms(latencies: impl IntoIterator<Item = Duration>, quantile: f64) -> f64 {
    let mut latencies: Vec<_> = latencies.into_iter().collect();
    latencies.sort_unstable();
    let rank = (quantile * latencies.len() as f64).ceil() as usize;
    latencies.get(rank.saturating_sub(1)).map_or(f64::NAN, |latency| latency.as_secs_f64() * 1000.0)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    for &round_trip in &options.round_trip_ms {
        match &options.benchmark {
            Benchmark::Requests(requests) => requests::run_benchmark(&options, requests, round_trip).await?,
            Benchmark::Overload(overload) => overload::run_benchmark(&options, overload, round_trip).await?,
        }
    }
    Ok(())
}
