//! How long views that cannot keep up delay writers.
//!
//! Each written row states how many rows the slow view generates for it. The writes are open loop, so their delay
//! does not reduce the load.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tidemark_bench::Connection;

use crate::cluster::{CLUSTERS, Cluster};
use crate::{Options, compute_quantile_ms};

const PEER_COUNT: usize = 30;
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
/// Each writer sends every 2 s, which is longer than pacing holds a write.
const WRITER_COUNT: u32 = 100;
/// The writes before the overload, which cost the slow view nothing, last this long.
const BASELINE_DURATION: Duration = Duration::from_secs(2);
/// A write is delayed if it takes this much longer than the baseline's p95. It is the target for a whole write.
const DELAY_THRESHOLD_MS: f64 = 50.0;

#[derive(clap::Args)]
pub struct OverloadOptions {
    /// The views besides the slow one. Each gets a new cluster.
    #[arg(long, value_delimiter = ',', default_value = "alone,among-healthy,with-dependents")]
    layout: Vec<Layout>,
    /// The work of the slow view, as multiples of what it can do. Each gets a new cluster.
    #[arg(long, value_delimiter = ',', default_value = "1.1,5")]
    load: Vec<f64>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Layout {
    /// No other view.
    Alone,
    /// Thirty views that read the same table.
    AmongHealthy,
    /// Thirty views that read the slow one.
    WithDependents,
}

fn list_schema_statements(layout: Layout) -> Vec<String> {
    let mut statements = vec![
        "CREATE TABLE scans (dock int, cost int)".into(),
        "CREATE TABLE docks (dock int PRIMARY KEY, region int)".into(),
        "INSERT INTO docks VALUES (1, 1)".into(),
        format!(
            "CREATE MATERIALIZED VIEW slow IN CLUSTER {} AS SELECT dock, region, sum(cost) AS cost \
             FROM scans JOIN docks USING (dock), generate_series(0, cost) step WHERE step = cost GROUP BY 1, 2",
            CLUSTERS[0]
        ),
    ];
    let (prefix, input) = match layout {
        Layout::Alone => return statements,
        Layout::AmongHealthy => ("healthy", "scans"),
        Layout::WithDependents => ("slow", "slow"),
    };
    statements.extend((0..PEER_COUNT).map(|index| {
        format!(
            "CREATE MATERIALIZED VIEW {prefix}_{index} IN CLUSTER {} AS SELECT dock, sum(cost) FROM {input} GROUP BY 1",
            CLUSTERS[index % CLUSTERS.len()]
        )
    }));
    statements
}

/// Returns the cost of a row for which the slow view needs one [`WRITE_INTERVAL`].
async fn calibrate_cost(connection: &mut Connection) -> anyhow::Result<f64> {
    let mut measure_step = async |row_count: u32, cost: f64| {
        let started_at = Instant::now();
        // Equal rows would be evaluated once.
        let insert = format!("INSERT INTO scans SELECT 1, {cost:.0} + n FROM generate_series(1, {row_count}) n");
        connection.query_rows(&insert).await?;
        connection.query_rows("SELECT count(*) FROM slow").await.map(|_| started_at.elapsed())
    };
    measure_step(1, 0.0).await?;
    let overhead = measure_step(1, 0.0).await?;
    let mut cost = 10_000.0;
    // The last step takes 2 s, so that the variation of the overhead is small against it.
    for row_count in [20, 20, 100] {
        let elapsed = measure_step(row_count, cost).await?.saturating_sub(overhead).max(overhead);
        cost *= (WRITE_INTERVAL * row_count).div_duration_f64(elapsed);
    }
    Ok(cost)
}

/// Sends a write at each of `offsets` after `started_at`, and returns each offset with its latency.
async fn measure_writes(
    mut connection: Connection,
    started_at: Instant,
    offsets: Vec<Duration>,
    cost: f64,
) -> anyhow::Result<Vec<(Duration, Duration)>> {
    let mut samples = Vec::new();
    for offset in offsets {
        tokio::time::sleep_until((started_at + offset).into()).await;
        // Equal rows of one step would be evaluated once.
        let cost = if offset < BASELINE_DURATION { 0.0 } else { cost * rand::random_range(0.99..1.01) };
        connection.query_rows(&format!("INSERT INTO scans VALUES (1, {cost:.0})")).await?;
        samples.push((offset, (started_at + offset).elapsed()));
    }
    Ok(samples)
}

/// Waits until the slow view and all its dependents count as lagging, and returns the time since `overloaded_at`.
async fn wait_until_lagging(connection: &mut Connection, overloaded_at: Instant) -> anyhow::Result<Duration> {
    tokio::time::sleep_until(overloaded_at.into()).await;
    let sql = "SELECT bool_and(is_lagging) FROM tidemark.frontiers WHERE name LIKE '%slow%'";
    while connection.query_rows(sql).await?.concat() != ["t"] {
        tokio::time::sleep(WRITE_INTERVAL).await;
    }
    Ok(overloaded_at.elapsed())
}

async fn measure_overload(cluster: &Cluster, load: f64, duration: Duration) -> anyhow::Result<String> {
    let mut connection = cluster.target.connect(0).await?;
    let cost = load * calibrate_cost(&mut connection).await?;
    let connections = try_join_all((0..WRITER_COUNT as usize).map(|index| cluster.target.connect(index))).await?;
    let (started_at, end) = (Instant::now(), BASELINE_DURATION + duration);
    let writers = (0..).zip(connections).map(|(writer, connection)| {
        let offsets = (0..).map(|round| WRITE_INTERVAL * (round * WRITER_COUNT + writer));
        measure_writes(connection, started_at, offsets.take_while(|offset| *offset < end).collect(), cost)
    });
    let detection = tokio::time::timeout(end, wait_until_lagging(&mut connection, started_at + BASELINE_DURATION));
    let (samples, detection) = tokio::join!(try_join_all(writers), detection);
    let samples = samples?.concat();
    let lagging_s = detection.ok().transpose()?.map_or(f64::INFINITY, |elapsed| elapsed.as_secs_f64());
    let healthy = "SELECT count(*) FROM tidemark.frontiers WHERE is_lagging AND name LIKE '%healthy%'";
    let lagging_peer_count = cluster.target.connect(0).await?.query_rows(healthy).await?.concat().concat();

    let compute_period_ms = |offsets: std::ops::Range<Duration>, quantile| {
        compute_quantile_ms(
            samples.iter().filter(|sample| offsets.contains(&sample.0)).map(|sample| sample.1),
            quantile,
        )
    };
    let baseline_ms = compute_period_ms(Duration::ZERO..BASELINE_DURATION, 0.95);
    let max_ms = compute_period_ms(BASELINE_DURATION..end, 1.0);
    let final_ms = compute_period_ms(end - BASELINE_DURATION..end, 0.95);
    let delayed = samples.iter().filter(|sample| sample.1.as_secs_f64() * 1000.0 > baseline_ms + DELAY_THRESHOLD_MS);
    let delayed_s = WRITE_INTERVAL.as_secs_f64() * delayed.count() as f64;
    Ok(format!("{lagging_s:11.2}{delayed_s:11.2}{baseline_ms:15.0}{max_ms:8.0}{final_ms:14.0}{lagging_peer_count:>15}"))
}

/// Overloads a view of a new cluster for each layout and load, and prints what the writers saw.
pub async fn run_benchmark(options: &Options, overload: &OverloadOptions, round_trip: Duration) -> anyhow::Result<()> {
    println!("layout          load  trip ms  lagging s  delayed s  p95 ms before  max ms  p95 ms after  lagging peers");
    for &layout in &overload.layout {
        for &load in &overload.load {
            let mut cluster = Cluster::start(options, round_trip).await?;
            cluster.install_schema(&list_schema_statements(layout)).await?;
            let trip_ms = compute_quantile_ms(cluster.measure_round_trips(Duration::from_millis(200)).await?, 0.5);
            let columns = measure_overload(&cluster, load, options.duration).await?;
            println!("{:15}{load:5}{trip_ms:9.2}{columns}", format!("{layout:?}"));
        }
    }
    Ok(())
}
