//! The command line of the long conformance runs.

use clap::{Parser, Subcommand};
use tidemark_conformance::{Endpoints, ScratchPostgres, random, scripts, sqllogictest, tpch};
use tokio::signal::unix::{SignalKind, signal};

/// Compares a running Tidemark cluster with a temporary PostgreSQL server.
#[derive(Parser)]
struct Arguments {
    /// The connection string of a Tidemark frontend. The run creates and drops schemas of its own.
    #[arg(long)]
    url: String,
    #[command(subcommand)]
    suite: Suite,
}

#[derive(Subcommand)]
enum Suite {
    /// Seeded random queries, views and changes.
    Random(random::Config),
    /// The 22 TPC-H queries as materialized views under inserts and deletes.
    Tpch(tpch::Config),
    /// SQL scripts, statement by statement.
    Scripts(scripts::Config),
    /// Files in the sqllogictest format, one-shot and as materialized views.
    Sqllogictest(sqllogictest::Config),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let postgres = ScratchPostgres::start()?;
    let endpoints = Endpoints { tidemark: arguments.url, postgres: postgres.get_url() };
    let suite = async {
        match arguments.suite {
            Suite::Random(config) => random::run_suite(&endpoints, &config).await,
            Suite::Scripts(config) => scripts::run_suite(&endpoints, &config).await,
            Suite::Sqllogictest(config) => sqllogictest::run_suite(&endpoints, &config).await,
            Suite::Tpch(config) => tpch::run_suite(&endpoints, &config).await,
        }
    };
    // Returning on a signal stops the PostgreSQL server.
    let mut termination = signal(SignalKind::terminate())?;
    let report = tokio::select! {
        report = suite => report?,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
        _ = termination.recv() => anyhow::bail!("terminated"),
    };
    println!("{report}");
    anyhow::ensure!(report.differences.is_empty(), "the answers differ");
    Ok(())
}
