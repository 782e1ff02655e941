//! Disturbances that run beside the main load.

mod lag;
mod leaks;

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Run;
use crate::record::Measure;

/// The time between two reconnect storms.
const STORM_INTERVAL: Duration = Duration::from_secs(10);
/// The measured seconds before an overload, which give the latency that the system must return to.
const SECONDS_BEFORE_OVERLOAD: u64 = 10;

/// A disturbance that runs beside the main load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// An expensive view on a shared worker falls behind without bound.
    LagQuery,
    /// A view's worker is paused for 5 s out of every 6.
    LagFiveSeconds,
    /// A view's worker is paused for the whole measurement.
    LagPause,
    /// Twice as many sessions as read leak transactions, cursors and subscriptions, and a frontend is stopped.
    Leaks,
    /// All sessions and subscribers reconnect at once, every 10 s.
    Reconnect,
    /// A view that joins two whole feeds is built and dropped in a loop.
    Hydrate,
    /// An analyst aggregates a whole feed table in a loop.
    Scan,
    /// Reads and row changes arrive at three times their rates from the 10th to the 20th measured second.
    Overload,
}

impl Run {
    /// Returns the seconds from the start of the run until its overload, if it has one.
    pub(super) fn get_overload_start_seconds(&self) -> Option<u64> {
        let start_seconds = self.workload.profile.warmup_seconds + SECONDS_BEFORE_OVERLOAD;
        (self.options.scenario == Some(Scenario::Overload)).then_some(start_seconds)
    }

    /// Returns when all clients next drop their connections.
    pub(super) fn find_next_storm(&self) -> Option<Instant> {
        self.options.scenario.filter(|scenario| *scenario == Scenario::Reconnect)?;
        let storms = (0..).map(|index| self.measured.start + STORM_INTERVAL / 2 + STORM_INTERVAL * index);
        storms.take_while(|time| *time < self.measured.end).find(|time| *time > Instant::now())
    }

    /// Runs `task` until the measurement ends, and returns its error if it fails earlier.
    async fn run_until_end(&self, task: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
        tokio::time::timeout_at(self.measured.end.into(), task).await.unwrap_or(Ok(()))
    }
}

pub(super) async fn run_scenario(run: Arc<Run>) -> anyhow::Result<()> {
    tokio::time::sleep_until(run.started_at.into()).await;
    match run.options.scenario {
        None | Some(Scenario::Reconnect | Scenario::Overload) => Ok(()),
        Some(scenario @ (Scenario::LagQuery | Scenario::LagFiveSeconds | Scenario::LagPause)) => {
            lag::run_lag(run, scenario).await
        }
        Some(Scenario::Leaks) => leaks::run_leaks(run).await,
        Some(Scenario::Hydrate) => {
            let create = "CREATE MATERIALIZED VIEW large_view AS SELECT s.id, count(*), max(e.weight_kg) \
                          FROM scan_events e JOIN shipments s ON s.id = e.shipment_id GROUP BY s.id";
            repeat_statements(
                &run,
                &[create, "SELECT * FROM large_view WHERE id = 0", "DROP MATERIALIZED VIEW large_view"],
            )
            .await
        }
        Some(Scenario::Scan) => {
            repeat_statements(&run, &["SELECT status, count(*), sum(weight_kg) FROM scan_events GROUP BY status"]).await
        }
    }
}

async fn repeat_statements(run: &Run, statements: &[&str]) -> anyhow::Result<()> {
    let mut connection = run.workload.target.connect(0).await?;
    while !run.is_over() {
        let started_at = Instant::now();
        for sql in statements {
            connection.query_rows(sql).await?;
        }
        run.record_latency(Measure::Disturbance, started_at, Some(Instant::now()));
    }
    Ok(())
}
