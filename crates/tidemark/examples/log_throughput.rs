//! Measures the durable changes per second of one log, through a frontend's `COPY ... WITH (CHANGES)`.
//!
//! Start `tidemark up`, then run `cargo run --release --example log_throughput`. With `--rate` the load
//! is open loop, and latency counts from each batch's scheduled start.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use futures::SinkExt;
use rand::RngExt;
use tokio_postgres::{Client, NoTls};

#[derive(Clone, Parser)]
struct Options {
    #[arg(long, default_value = "postgres://postgres@127.0.0.1:6875/postgres")]
    url: String,
    /// Changes per second; 0 sends as fast as the sessions are acknowledged.
    #[arg(long, default_value_t = 500_000)]
    rate: u64,
    #[arg(long, default_value_t = 64)]
    sessions: u64,
    #[arg(long, default_value_t = 1_000)]
    batch_size: u64,
    #[arg(long, default_value_t = 1_000_000)]
    key_count: u64,
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

async fn connect_client(url: &str) -> anyhow::Result<Client> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Returns 80 % upserts of about 70 bytes and 20 % deletes, with approximately Zipf(1.0) keys.
fn generate_batch(options: &Options) -> Bytes {
    let (mut random, mut text) = (rand::rng(), String::new());
    for _ in 0..options.batch_size {
        let key = (options.key_count as f64).powf(random.random()) as u64;
        let (dock, cents, tag) =
            (random.random_range(0..500), random.random_range(0..999_999), random.random::<u128>());
        let result = match random.random_range(0..5) {
            0 => writeln!(text, "D\t{key}\t\\N\t\\N\t\\N"),
            _ => writeln!(
                text,
                "U\t{key}\t{dock}\t{}.{:02}\tscanned at the inbound dock {tag:032x}",
                cents / 100,
                cents % 100
            ),
        };
        result.expect("writing to a string cannot fail");
    }
    text.into()
}

/// Returns the latency and the second of each acknowledged batch, and the number of failed ones.
async fn run_session(
    options: Options,
    start: Instant,
    next_batch: Arc<AtomicU64>,
) -> anyhow::Result<(Vec<(Duration, u64)>, u64)> {
    let client = connect_client(&options.url).await?;
    let statement = client.prepare("COPY log_throughput FROM STDIN WITH (CHANGES)").await?;
    let (mut latencies, mut failure_count) = (Vec::new(), 0);
    while start.elapsed() < options.duration {
        let batch = generate_batch(&options);
        let sent_changes = next_batch.fetch_add(1, Ordering::Relaxed) * options.batch_size;
        let offset_us = (sent_changes * 1_000_000).checked_div(options.rate);
        let scheduled = offset_us.map_or_else(Instant::now, |offset_us| start + Duration::from_micros(offset_us));
        tokio::time::sleep_until(scheduled.into()).await;
        let copy = async {
            let mut sink = pin!(client.copy_in(&statement).await?);
            sink.send(batch).await?;
            sink.finish().await
        };
        match copy.await {
            Ok(_) => latencies.push((scheduled.elapsed(), start.elapsed().as_secs())),
            Err(error) if client.is_closed() => return Err(error.into()),
            Err(_) => failure_count += 1,
        }
    }
    Ok((latencies, failure_count))
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let client = connect_client(&options.url).await?;
    client.batch_execute("DROP TABLE IF EXISTS log_throughput").await?;
    let columns = "id bigint PRIMARY KEY, dock int, charge numeric(12, 2), note text";
    client.batch_execute(&format!("CREATE TABLE log_throughput ({columns})")).await?;
    let (start, next_batch) = (Instant::now() + Duration::from_millis(200), Arc::<AtomicU64>::default());
    let sessions = (0..options.sessions).map(|_| tokio::spawn(run_session(options.clone(), start, next_batch.clone())));
    let (mut latencies, mut failure_count) = (Vec::new(), 0);
    for result in futures::future::try_join_all(sessions).await? {
        let (session_latencies, session_failure_count) = result?;
        latencies.extend(session_latencies);
        failure_count += session_failure_count;
    }
    anyhow::ensure!(!latencies.is_empty(), "all {failure_count} batches failed");
    latencies.sort_unstable();
    let rate = (latencies.len() as u64 * options.batch_size) as f64 / start.elapsed().as_secs_f64();
    let [p50, p99, p999, max] =
        [500, 990, 999, 1000].map(|permille| latencies[(latencies.len() - 1) * permille / 1000].0);
    println!(
        "{rate:.0} changes/s, p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, max {max:.1?}, {failure_count} failed batches"
    );
    let maximums: BTreeMap<u64, u128> =
        latencies.iter().map(|(latency, second)| (*second, latency.as_millis())).collect();
    println!("maximum latency of each second in ms: {:?}", maximums.values());
    Ok(())
}
