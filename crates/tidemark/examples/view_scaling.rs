//! Measures how the throughput of one view over two whole feeds grows with its number of partitions.
//!
//! Start a cluster with at least as many compute workers as the highest count, then run
//! `cargo run --release --example view_scaling`. Each session writes a batch and then waits for the view, so the load
//! is closed loop. Every round ends by comparing the view with a recomputation from the tables.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::SinkExt;
use rand::RngExt;
use tokio::task::JoinSet;
use tokio_postgres::{Client, NoTls};

const SCANS_PER_SHIPMENT: i64 = 4;
const CUSTOMER_COUNT: i64 = 500;
const LOAD_BATCH_SIZE: i64 = 100_000;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Shape {
    /// One row per shipment, with its latest scan.
    Status,
    /// One row per customer, with the scans of its shipments.
    Rollup,
}

impl Shape {
    fn get_query(self) -> &'static str {
        match self {
            Self::Status => {
                "SELECT s.id, s.value, e.weight FROM shipments s JOIN \
                 (SELECT DISTINCT ON (shipment) shipment, weight FROM scans ORDER BY shipment, time DESC, id) e \
                 ON e.shipment = s.id"
            }
            Self::Rollup => {
                "SELECT s.customer, sum(s.value)::bigint AS value, sum(e.weight)::bigint AS weight \
                 FROM shipments s JOIN scans e ON e.shipment = s.id GROUP BY s.customer"
            }
        }
    }
}

#[derive(Parser)]
struct Options {
    /// The frontends.
    #[arg(long, value_delimiter = ',', default_value = "postgres://postgres@127.0.0.1:6875/postgres")]
    url: Vec<String>,
    /// The view's number of partitions in each round. With 0, the coordinator chooses.
    #[arg(long, value_delimiter = ',', default_value = "1,2,4,8")]
    partitions: Vec<u32>,
    #[arg(long, value_enum, default_value = "status")]
    shape: Shape,
    /// The percentage of all scans that belong to one shipment.
    #[arg(long, default_value_t = 0)]
    hot_percent: i64,
    #[arg(long, default_value_t = 8)]
    table_partitions: u32,
    #[arg(long, default_value_t = 500_000)]
    shipment_count: i64,
    #[arg(long, default_value_t = 64)]
    sessions: usize,
    #[arg(long, default_value_t = 5_000)]
    batch_size: u64,
    /// It covers the detection of a hot key, and the generation that follows.
    #[arg(long, default_value = "25s", value_parser = humantime::parse_duration)]
    warmup: Duration,
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The `cluster.json` of `tidemark up` on this machine. The CPU time of its workers is then reported too.
    #[arg(long)]
    manifest: Option<PathBuf>,
}

#[derive(Clone, Copy)]
enum Feed {
    Shipments,
    Scans,
}

impl Options {
    async fn connect_client(&self, index: usize) -> anyhow::Result<Client> {
        let (client, connection) = tokio_postgres::connect(&self.url[index % self.url.len()], NoTls).await?;
        tokio::spawn(connection);
        client.batch_execute("SET search_path = view_scaling").await?;
        Ok(client)
    }

    fn count_rows(&self, feed: Feed) -> i64 {
        match feed {
            Feed::Shipments => self.shipment_count,
            Feed::Scans => self.shipment_count * SCANS_PER_SHIPMENT,
        }
    }

    /// Gives the rows `ids` of `feed` random values.
    async fn upsert_rows(&self, client: &Client, feed: Feed, ids: impl Iterator<Item = i64>) -> anyhow::Result<()> {
        let mut text = String::new();
        for id in ids {
            let (time, value) = (rand::rng().random::<u32>(), rand::rng().random::<u16>());
            match feed {
                Feed::Shipments => writeln!(text, "U\t{id}\t{}\t{value}", id % CUSTOMER_COUNT)?,
                Feed::Scans if id % 100 < self.hot_percent => writeln!(text, "U\t{id}\t0\t{time}\t{value}")?,
                Feed::Scans => writeln!(text, "U\t{id}\t{}\t{time}\t{value}", id / SCANS_PER_SHIPMENT)?,
            }
        }
        let sql = format!("COPY {} FROM STDIN WITH (CHANGES)", ["shipments", "scans"][feed as usize]);
        let mut sink = pin!(client.copy_in(&sql).await?);
        sink.send(Bytes::from(text)).await?;
        Ok(sink.finish().await.map(drop)?)
    }

    async fn create_tables(&self, client: &Client) -> anyhow::Result<()> {
        client.batch_execute("DROP SCHEMA IF EXISTS view_scaling CASCADE; CREATE SCHEMA view_scaling").await?;
        for (feed, definition) in [
            (Feed::Shipments, "shipments (id bigint PRIMARY KEY, customer bigint, value bigint)"),
            (Feed::Scans, "scans (id bigint PRIMARY KEY, shipment bigint, time bigint, weight bigint)"),
        ] {
            let sql = format!("CREATE TABLE {definition} PARTITION BY HASH (id) PARTITIONS {}", self.table_partitions);
            client.batch_execute(&sql).await?;
            for start in (0..self.count_rows(feed)).step_by(LOAD_BATCH_SIZE as usize) {
                self.upsert_rows(client, feed, start..self.count_rows(feed).min(start + LOAD_BATCH_SIZE)).await?;
            }
        }
        Ok(())
    }

    /// Returns the CPU seconds of each compute worker of the manifest.
    fn read_cpu_seconds(&self) -> anyhow::Result<Vec<f64>> {
        let Some(path) = &self.manifest else { return Ok(Vec::new()) };
        let manifest: serde_json::Value = serde_json::from_slice(&std::fs::read(path)?)?;
        let read_process = |node: &serde_json::Value| {
            let status = std::fs::read_to_string(format!("/proc/{}/stat", node["pid"]))?;
            // `utime` and `stime`, in hundredths of a second.
            Ok(status.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
        };
        let nodes = manifest["nodes"].as_array().context("the manifest has no nodes")?;
        nodes.iter().filter(|node| node["role"] == "compute").map(read_process).collect()
    }
}

/// Shipment 0 never changes, because each such change would join all its scans again.
async fn run_session(
    options: Arc<Options>,
    index: usize,
    end: Instant,
    change_count: Arc<AtomicU64>,
) -> anyhow::Result<()> {
    let (client, feed) = (options.connect_client(index / 2).await?, [Feed::Shipments, Feed::Scans][index % 2]);
    while Instant::now() < end {
        let ids = (0..options.batch_size).map(|_| rand::rng().random_range(1..options.count_rows(feed)));
        options.upsert_rows(&client, feed, ids).await?;
        client.batch_execute("SELECT FROM result LIMIT 1").await?;
        change_count.fetch_add(options.batch_size, Ordering::Relaxed);
    }
    Ok(())
}

async fn fetch_rows<const N: usize>(client: &Client, relation: &str) -> anyhow::Result<Vec<[i64; N]>> {
    let rows = client.query(&format!("TABLE {relation}"), &[]).await?;
    let mut rows: Vec<_> = rows.iter().map(|row| std::array::from_fn(|column| row.get(column))).collect();
    rows.sort_unstable();
    Ok(rows)
}

async fn verify_view(client: &Client, shape: Shape) -> anyhow::Result<()> {
    let (shipments, mut scans) = (fetch_rows::<3>(client, "shipments").await?, fetch_rows(client, "scans").await?);
    scans.sort_unstable_by_key(|[id, _, time, _]| (-time, *id));
    let mut expected = BTreeMap::new();
    for [_, shipment, _, weight] in scans {
        let [_, customer, value] = shipments[shipment as usize];
        match shape {
            Shape::Status => _ = expected.entry(shipment).or_insert([shipment, value, weight]),
            Shape::Rollup => {
                let row = expected.entry(customer).or_default();
                *row = [customer, row[1] + value, row[2] + weight];
            }
        }
    }
    ensure!(expected.into_values().eq(fetch_rows(client, "result").await?), "the view differs from its recomputation");
    Ok(())
}

async fn run_round(options: &Arc<Options>, client: &Client, partition_count: u32) -> anyhow::Result<()> {
    let clause = if partition_count == 0 { String::new() } else { format!("WITH (PARTITIONS = {partition_count})") };
    client.batch_execute(&format!("CREATE MATERIALIZED VIEW result {clause} AS {}", options.shape.get_query())).await?;
    client.batch_execute("SELECT FROM result LIMIT 1").await?;
    let (end, change_count) = (Instant::now() + options.warmup + options.duration, Arc::<AtomicU64>::default());
    let sessions = (0..options.sessions).map(|index| run_session(options.clone(), index, end, change_count.clone()));
    let sessions = JoinSet::from_iter(sessions);
    tokio::time::sleep(options.warmup).await;
    let (first_count, first_cpu_seconds) = (change_count.load(Ordering::Relaxed), options.read_cpu_seconds()?);
    tokio::time::sleep_until(end.into()).await;
    let measured_count = (change_count.load(Ordering::Relaxed) - first_count) as f64;
    let cpu_seconds = options.read_cpu_seconds()?.into_iter().zip(first_cpu_seconds);
    let costs_ns: Vec<_> = cpu_seconds.map(|(last, first)| (last - first) * 1e9 / measured_count).collect();
    sessions.join_all().await.into_iter().collect::<anyhow::Result<()>>()?;

    let sql = "SELECT partitions FROM tidemark.view_statistics WHERE schema = 'view_scaling'";
    let final_count: i32 = client.query_one(sql, &[]).await?.get(0);
    verify_view(client, options.shape).await?;
    println!("{final_count} partitions: {:.0} changes/s", measured_count / options.duration.as_secs_f64());
    if let Some(highest_ns) = costs_ns.iter().copied().reduce(f64::max) {
        println!(
            "  CPU per change: {highest_ns:.0} ns on the busiest worker, {:.0} ns on all",
            costs_ns.iter().sum::<f64>()
        );
    }
    Ok(client.batch_execute("DROP MATERIALIZED VIEW result").await?)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Arc::new(Options::parse());
    let client = options.connect_client(0).await?;
    options.create_tables(&client).await?;
    for partition_count in &options.partitions {
        run_round(&options, &client, *partition_count).await?;
    }
    Ok(client.batch_execute("DROP SCHEMA view_scaling CASCADE").await?)
}
