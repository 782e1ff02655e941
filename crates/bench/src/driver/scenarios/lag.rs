//! One lagging view among a dashboard's.
//!
//! The lagging view has the same content as one of the workload's, so the verifier checks its answers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;

use super::Scenario;
use crate::driver::readers::{Answer, check_answers};
use crate::driver::{Run, limit_duration};
use crate::freight::reads::{ReadKeys, Statement};
use crate::freight::schema::DIMENSIONS;
use crate::freight::views::ViewQuery;
use crate::record::Measure;
use crate::setup::list_clusters;
use crate::wire::{Connection, ServerError};

const LAGGING_VIEW: &str = "lagging_view";
/// The expensive view generates and discards this many rows for each change.
const ROWS_PER_CHANGE: u32 = 60_000;
/// The number of sessions that read the dashboard, in strict and again in stale mode.
const READER_COUNT: u32 = 20;
const READ_INTERVAL: Duration = Duration::from_millis(200);
/// A stale reader reconnects after this many reads.
const READS_PER_CONNECTION: usize = 20;

/// Returns the largest dashboard with one of its views on a feed.
fn choose_dashboard(run: &Run) -> anyhow::Result<(usize, usize)> {
    let dashboards = run.workload.dashboards.iter().enumerate();
    let (index, dashboard) = dashboards.max_by_key(|(_, dashboard)| dashboard.views.len()).context("no dashboard")?;
    let is_on_feed = |view: &&usize| matches!(run.workload.views[**view].query, ViewQuery::Feed { .. });
    Ok((index, *dashboard.views.iter().find(is_on_feed).context("the dashboard has no view on a feed")?))
}

/// Creates the lagging view: an expensive one in the first cluster, or a cheap one in the last.
async fn create_lagging_view(run: &Run, connection: &mut Connection, is_expensive: bool) -> anyhow::Result<()> {
    let view = &run.workload.views[choose_dashboard(run)?.1];
    let (name, key) = (&view.name, DIMENSIONS[view.key].column);
    let clusters = list_clusters(connection).await?;
    let cluster = if is_expensive { clusters.first() } else { clusters.get(run.workload.profile.view_clusters) };
    let cluster = cluster.context("the scenario needs one cluster more than --view-clusters")?;
    let cost = format!(", generate_series(units, units + {ROWS_PER_CHANGE}) step WHERE step + 0 * units = units");
    connection.query_rows(&format!("DROP MATERIALIZED VIEW IF EXISTS {LAGGING_VIEW}")).await?;
    let definition = format!(
        "CREATE MATERIALIZED VIEW {LAGGING_VIEW} IN CLUSTER {cluster} AS \
         SELECT {key}, sum(units)::bigint AS units, sum(total) AS total FROM {name}{} GROUP BY {key}",
        if is_expensive { &cost } else { "" }
    );
    connection.query_rows(&definition).await?;
    connection.query_rows(&format!("SELECT count(*) FROM {LAGGING_VIEW}")).await.map(drop)
}

pub(super) async fn run_lag(run: Arc<Run>, scenario: Scenario) -> anyhow::Result<()> {
    let mut connection = run.workload.target.connect(0).await?;
    create_lagging_view(&run, &mut connection, scenario == Scenario::LagQuery).await?;
    let (dashboard, view) = choose_dashboard(&run)?;
    let mut tasks = JoinSet::new();
    for index in 0..2 * READER_COUNT {
        let reader = LagReader { run: run.clone(), statement: Statement::Joined(dashboard), view };
        tasks.spawn(async move { reader.run.run_until_end(reader.refresh_dashboard(dashboard, index)).await });
    }
    for index in 0..2 * run.workload.profile.sessions {
        let reader = LagReader { run: run.clone(), statement: Statement::Aggregate(view), view };
        tasks.spawn(async move { reader.run.run_until_end(reader.aggregate_view(index)).await });
    }
    if scenario != Scenario::LagQuery {
        let placement = format!("SELECT node FROM tidemark.placements WHERE name = '{LAGGING_VIEW}'");
        let nodes = connection.query_rows(&placement).await?.concat();
        run.run_until_end(pause_workers(&run, &nodes, scenario)).await?;
    }
    tasks.join_all().await.into_iter().collect::<anyhow::Result<()>>()?;
    connection.query_rows(&format!("DROP MATERIALIZED VIEW {LAGGING_VIEW}")).await.map(drop)
}

async fn pause_workers(run: &Run, nodes: &[String], scenario: Scenario) -> anyhow::Result<()> {
    // All workers of the spare cluster are paused, or the view would move to another.
    let mut connection = run.workload.target.connect(0).await?;
    let members = format!(
        "SELECT b.name FROM tidemark.nodes a JOIN tidemark.nodes b USING (cluster) WHERE a.name = {}",
        postgres_protocol::escape::escape_literal(nodes.first().context("the lagging view is not placed")?)
    );
    let names = connection.query_rows(&members).await?.concat();
    let workers: Vec<_> = run.processes.iter().filter(|process| names.contains(&process.name)).collect();
    anyhow::ensure!(workers.len() == names.len(), "the scenario needs the processes of a local cluster");
    tokio::time::sleep_until(run.measured.start.into()).await;
    loop {
        let guards: Vec<_> = workers.iter().map(|worker| worker.pause()).collect();
        let pause_seconds = if scenario == Scenario::LagFiveSeconds { 5 } else { run.workload.profile.seconds + 1 };
        tokio::time::sleep(Duration::from_secs(pause_seconds)).await;
        drop(guards);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Runs `statement` with the lagging view in place of `view`.
struct LagReader {
    run: Arc<Run>,
    statement: Statement,
    view: usize,
}

impl LagReader {
    async fn connect(&self, frontend: usize, options: &str) -> anyhow::Result<Connection> {
        let workload = &self.run.workload;
        let sql = self.statement.format_sql(&workload.views, &workload.dashboards) + " ";
        let mut connection = workload.target.connect_with_options(frontend, options).await?;
        connection.queue_prepare(
            "read",
            &sql.replace(&format!(" {} ", workload.views[self.view].name), &format!(" {LAGGING_VIEW} ")),
        )?;
        Ok(connection)
    }

    /// Returns the timestamp of the answer, which must be at least `floor`.
    async fn read_answer(&self, connection: &mut Connection, keys: ReadKeys, floor: u64) -> anyhow::Result<u64> {
        let mut answer = Answer::default();
        connection.queue_execute("read", self.statement.list_parameters(keys, &self.run.workload.dashboards))?;
        connection.queue_sync();
        limit_duration(connection.read_response(|_, row| answer.add_row(&row))).await?;
        check_answers(&self.run, &[self.statement], &[answer], keys, floor);
        answer.timestamp.context("the statement returned no row")
    }

    /// Even readers are strict. Odd ones accept stale answers, and carry their floor across reconnects.
    async fn refresh_dashboard(&self, dashboard: usize, index: u32) -> anyhow::Result<()> {
        let (run, is_stale) = (&self.run, index % 2 == 1);
        let measure = if is_stale { Measure::LaggingStale } else { Measure::LaggingKeyed };
        let mut random = SmallRng::seed_from_u64(index.into());
        let mut scheduled_at = Instant::now() + READ_INTERVAL * (index + 4 * READER_COUNT) / (2 * READER_COUNT);
        // A floor at the current time would be ahead of a view that already lags, and force a strict read.
        let mut last_timestamp = 1;
        for frontend in index as usize / 2.. {
            let stale_options = format!("-c transaction_isolation=serializable -c min_timestamp={last_timestamp}");
            let mut connection = self.connect(frontend, if is_stale { &stale_options } else { "" }).await?;
            for _ in 0..if is_stale { READS_PER_CONNECTION } else { usize::MAX } {
                scheduled_at += READ_INTERVAL;
                tokio::time::sleep_until(scheduled_at.into()).await;
                let keys = run.choose_keys(&run.workload.dashboards[dashboard], random.random());
                let (observed, sent_at) = (run.get_observed_timestamp(), Instant::now());
                let result =
                    self.read_answer(&mut connection, keys, if is_stale { last_timestamp } else { observed }).await;
                run.record_latency(measure, scheduled_at, result.is_ok().then(Instant::now));
                let Ok(timestamp) = result.inspect_err(|error| run.record_error(error)) else { break };
                if is_stale {
                    let staleness = Duration::from_millis(observed.saturating_sub(timestamp));
                    run.record_latency(Measure::Staleness, sent_at, Some(sent_at + staleness));
                }
                last_timestamp = timestamp;
            }
        }
        Ok(())
    }

    /// Reads the whole view every 12 s. The read is parked until the view catches up or it times out.
    async fn aggregate_view(&self, index: usize) -> anyhow::Result<()> {
        let run = &self.run;
        let period = Duration::from_secs(12);
        let mut scheduled_at =
            run.measured.start + period.mul_f64(index as f64 / (2 * run.workload.profile.sessions) as f64);
        for frontend in index.. {
            tokio::time::sleep_until(scheduled_at.into()).await;
            let mut connection = self.connect(frontend, "-c statement_timeout=11500").await?;
            match self.read_answer(&mut connection, ReadKeys::default(), run.get_observed_timestamp()).await {
                Ok(_) => run.record_latency(Measure::LaggingScan, scheduled_at, Some(Instant::now())),
                Err(error) => match error.downcast_ref::<ServerError>() {
                    Some(error) if error.state == "57014" && error.message.contains(LAGGING_VIEW) => {
                        run.record_note("a read of the whole lagging view timed out and named it".into());
                    }
                    _ => run.record_error(&error),
                },
            }
            scheduled_at += period;
        }
        Ok(())
    }
}
