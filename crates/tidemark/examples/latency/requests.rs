//! The latency of dashboards and of writes, in milliseconds and in round trips.
//!
//! Every view has the number of rows of `scans` per dock, so all results of one dashboard must be equal, and must
//! include every write that was acknowledged before it began.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::try_join_all;
use tidemark_bench::Connection;

use crate::cluster::{CLUSTERS, Cluster};
use crate::{Options, compute_quantile_ms};

const VIEW_COUNT: usize = 20;
/// This many of the views form a chain. The others read the table.
const CHAIN_DEPTH: usize = 4;
/// Each dock starts with one row.
const DOCK_COUNT: u64 = 1000;
/// Long enough for the frontends to measure the round trip and to fill their caches.
const WARMUP: Duration = Duration::from_secs(2);
/// A session pauses for a random time up to this between requests, so that they are not in phase with the cuts.
const MAX_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct RequestOptions {
    /// The number of sessions for each form of dashboard.
    #[arg(long, default_value_t = 8)]
    readers: usize,
    /// The number of sessions that write. They alternate between the forms of write.
    #[arg(long, default_value_t = 16)]
    writers: usize,
    /// Put each view of the chain in another cluster than its input, which adds three one-way trips.
    #[arg(long)]
    split_chain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Joined,
    Pipelined,
    JoinedUnprepared,
    PipelinedUnprepared,
    Interactive,
    Upsert,
    Copy,
}

const DASHBOARD_FORMS: [Form; 5] =
    [Form::Joined, Form::Pipelined, Form::JoinedUnprepared, Form::PipelinedUnprepared, Form::Interactive];
const WRITE_FORMS: [Form; 2] = [Form::Upsert, Form::Copy];

impl Form {
    /// Lists the statements of one request. `$1` is a dock, and `$2` the identifier of a new row.
    fn list_statements(self) -> Vec<String> {
        let views = 0..VIEW_COUNT;
        match self {
            Self::Joined | Self::JoinedUnprepared => {
                let columns: Vec<_> = views.clone().map(|view| format!("v{view}.units")).collect();
                let joins: String =
                    views.skip(1).map(|view| format!(" LEFT JOIN v{view} ON v{view}.dock = v0.dock")).collect();
                vec![format!("SELECT {} FROM v0{joins} WHERE v0.dock = $1", columns.join(", "))]
            }
            Self::Pipelined | Self::PipelinedUnprepared | Self::Interactive => {
                let lookups = views.map(|view| format!("SELECT units FROM v{view} WHERE dock = $1"));
                ["BEGIN READ ONLY".into()].into_iter().chain(lookups).chain(["COMMIT".into()]).collect()
            }
            Self::Upsert => vec![
                "INSERT INTO scans VALUES ($2, $1, 1) \
                 ON CONFLICT (id) DO UPDATE SET dock = excluded.dock, units = excluded.units"
                    .into(),
            ],
            Self::Copy => vec!["COPY scans FROM STDIN".into()],
        }
    }

    fn is_prepared(self) -> bool {
        !matches!(self, Self::JoinedUnprepared | Self::PipelinedUnprepared | Self::Copy)
    }
}

fn list_schema_statements(is_chain_split: bool) -> Vec<String> {
    let views = (0..VIEW_COUNT).map(|view| {
        let input = if (1..CHAIN_DEPTH).contains(&view) { format!("v{}", view - 1) } else { "scans".into() };
        let cluster = if view < CHAIN_DEPTH && !is_chain_split { CLUSTERS[0] } else { CLUSTERS[view % CLUSTERS.len()] };
        format!(
            "CREATE MATERIALIZED VIEW v{view} IN CLUSTER {cluster} AS \
             SELECT dock, sum(units)::bigint AS units FROM {input} GROUP BY dock"
        )
    });
    let table = [
        "CREATE TABLE scans (id bigint PRIMARY KEY, dock bigint, units bigint)".into(),
        format!("INSERT INTO scans SELECT n, n, 1 FROM generate_series(0, {DOCK_COUNT} - 1) n"),
    ];
    table.into_iter().chain(views).collect()
}

struct WriteCounters {
    next_id: AtomicU64,
    /// The number of acknowledged rows of each dock.
    row_counts: Vec<AtomicU64>,
}

struct Session {
    connection: Connection,
    form: Form,
    statements: Vec<String>,
    counters: Arc<WriteCounters>,
}

impl Session {
    /// Sends requests until `duration` after the warmup, and returns the latencies of those after the warmup.
    async fn measure_requests(mut self, duration: Duration) -> anyhow::Result<Vec<(Form, Duration)>> {
        for (index, sql) in self.statements.iter().enumerate().filter(|_| self.form.is_prepared()) {
            self.connection.queue_prepare(&index.to_string(), sql)?;
        }
        self.connection.queue_sync();
        self.read_values().await?;
        let (started_at, mut latencies) = (Instant::now(), Vec::new());
        while started_at.elapsed() < WARMUP + duration {
            tokio::time::sleep(MAX_PAUSE.mul_f64(rand::random())).await;
            let (dock, sent_at) = (rand::random_range(0..DOCK_COUNT), Instant::now());
            match self.form {
                Form::Upsert | Form::Copy => self.write_row(dock).await?,
                _ => self.read_dashboard(dock).await?,
            }
            latencies.extend((sent_at >= started_at + WARMUP).then(|| (self.form, sent_at.elapsed())));
        }
        Ok(latencies)
    }

    async fn write_row(&mut self, dock: u64) -> anyhow::Result<()> {
        let id = self.counters.next_id.fetch_add(1, Ordering::SeqCst);
        if self.form == Form::Copy {
            self.connection.queue_copy(&self.statements[0], format!("{id}\t{dock}\t1\n").as_bytes())?;
        } else {
            self.connection.queue_execute("0", [dock, id])?;
            self.connection.queue_sync();
        }
        self.read_values().await?;
        self.counters.row_counts[dock as usize].fetch_add(1, Ordering::SeqCst);
        Ok(())
    }

    async fn read_dashboard(&mut self, dock: u64) -> anyhow::Result<()> {
        let row_count = self.counters.row_counts[dock as usize].load(Ordering::SeqCst);
        let mut values = Vec::new();
        for index in 0..self.statements.len() {
            if self.form.is_prepared() {
                self.connection
                    .queue_execute(&index.to_string(), self.statements[index].contains("$1").then_some(dock))?;
            } else {
                self.connection.queue_unprepared(&self.statements[index].replace("$1", &dock.to_string()))?;
            }
            if self.form == Form::Interactive || index + 1 == self.statements.len() {
                self.connection.queue_sync();
                values.extend(self.read_values().await?);
            }
        }
        ensure!(
            values.first().is_some_and(|&first| first >= row_count && values == [first; VIEW_COUNT]),
            "dock {dock} has {values:?}, expected {VIEW_COUNT} equal values of at least {row_count}"
        );
        Ok(())
    }

    async fn read_values(&mut self) -> anyhow::Result<Vec<u64>> {
        let mut values = Vec::new();
        let response = self.connection.read_response(|_, row| {
            for value in row.list_values() {
                values.push(std::str::from_utf8(value)?.parse()?);
            }
            Ok(())
        });
        response.await.map(|()| values)
    }
}

/// Starts a cluster, runs all forms of request at once, and prints their latencies.
pub async fn run_benchmark(options: &Options, requests: &RequestOptions, round_trip: Duration) -> anyhow::Result<()> {
    let mut cluster = Cluster::start(options, round_trip).await?;
    cluster.install_schema(&list_schema_statements(requests.split_chain)).await?;
    let row_counts = (0..DOCK_COUNT).map(|_| AtomicU64::new(1)).collect();
    let counters = Arc::new(WriteCounters { next_id: DOCK_COUNT.into(), row_counts });
    let readers = DASHBOARD_FORMS.into_iter().flat_map(|form| (0..requests.readers).map(move |index| (form, index)));
    let writers = (0..).flat_map(|index| WRITE_FORMS.map(|form| (form, index))).take(requests.writers);
    let mut sessions = Vec::new();
    for (form, frontend_index) in readers.chain(writers) {
        let connection = cluster.target.connect(frontend_index).await?;
        let session = Session { connection, form, statements: form.list_statements(), counters: counters.clone() };
        sessions.push(tokio::spawn(session.measure_requests(options.duration)));
    }
    tokio::time::sleep(WARMUP).await;
    let round_trips = cluster.measure_round_trips(options.duration).await?;
    let samples = try_join_all(sessions).await?.into_iter().collect::<anyhow::Result<Vec<_>>>()?.concat();

    let [trip_ms, trip_p95_ms] = [0.5, 0.95].map(|quantile| compute_quantile_ms(round_trips.clone(), quantile));
    println!("Round trip: p50 {trip_ms:.2} ms, p95 {trip_p95_ms:.2} ms");
    println!("{:20}{:>7}{:>9}{:>9}{:>11}{:>11}", "", "count", "p50 ms", "p95 ms", "p50 trips", "p95 trips");
    for form in DASHBOARD_FORMS.into_iter().chain(WRITE_FORMS) {
        let latencies = samples.iter().filter(|sample| sample.0 == form).map(|sample| sample.1);
        let [p50_ms, p95_ms] = [0.5, 0.95].map(|quantile| compute_quantile_ms(latencies.clone(), quantile));
        let (name, count) = (format!("{form:?}"), latencies.count());
        println!("{name:20}{count:7}{p50_ms:9.2}{p95_ms:9.2}{:11.2}{:11.2}", p50_ms / trip_ms, p95_ms / trip_ms);
    }
    Ok(())
}
