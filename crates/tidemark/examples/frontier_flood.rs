//! Measures the coordinator leader under the frontier reports of many workers.
//!
//! The three coordinators are real processes. The workers are synthetic: they run the real control
//! client and frontier tracker in this process, and advance all their partitions on every cut.
//! Prints one line of JSON. Run `cargo build --release` first, for the `tidemark` binary.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tidemark_catalog::metadata::Role;
use tidemark_client::{ControlClient, ControlConfig, ReadCoordinator};
use tidemark_protocol::control::{Registration, Report};
use tidemark_repr::{CollectionId, PartitionId, Timestamp};
use tidemark_runtime::{Network, NetworkConfig, Service};
use tidemark_timeline::{FrontierException, FrontierReport, WorkerFrontiers};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Mode {
    /// One upper per worker, through relays above 64 nodes: what Tidemark does.
    Relayed,
    /// One upper per worker, sent directly.
    Direct,
    /// The upper of every partition, in one message per worker and cut, sent directly.
    PerView,
}

#[derive(Clone, Copy, Parser)]
struct Options {
    #[arg(long, default_value_t = 80)]
    workers: usize,
    /// The number of views in the catalog.
    #[arg(long, default_value_t = 450)]
    views: u32,
    /// The number of view partitions on each worker.
    #[arg(long, default_value_t = 450)]
    partitions: u32,
    #[arg(long, value_enum, default_value = "relayed")]
    mode: Mode,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// The first of six loopback ports for the coordinators.
    #[arg(long, default_value_t = 9300)]
    port: u16,
}

/// When the last worker passed each timestamp.
type Advances = Arc<Mutex<BTreeMap<Timestamp, Instant>>>;

fn list_addresses(first_port: u16) -> Vec<String> {
    (0..3).map(|index| format!("127.0.0.1:{}", first_port + index)).collect()
}

fn spawn_coordinator(options: Options, directory: &Path, index: usize) -> anyhow::Result<Child> {
    let executable = std::env::current_exe()?;
    let binary = executable.ancestors().map(|parent| parent.join("tidemark")).find(|path| path.is_file());
    let addresses = list_addresses(options.port);
    let mut command = Command::new(binary.context("no tidemark binary; run cargo build --release")?);
    command.args(["node", "--role=coordinator", "--initialize", "--idle-tick=0ms", "--exit-with-stdin"]);
    command.args(["--name", &format!("coordinator-{index}"), "--coordinators", &addresses.join(",")]);
    command.args(["--listen", &addresses[index], "--http-listen", &list_addresses(options.port + 3)[index]]);
    command.arg("--data-dir").arg(directory.join(index.to_string())).env("RUST_LOG", "error");
    Ok(command.stdin(Stdio::piped()).kill_on_drop(true).spawn()?)
}

async fn register_node(options: Options, name: String, role: Role) -> anyhow::Result<(Network, ControlClient)> {
    let network = Network::bind(NetworkConfig::for_loopback(&name, "tidemark")).await?;
    let cluster = (role == Role::Compute).then(|| ("default".into(), 1));
    let address = network.get_address().to_owned();
    let registration = Some(Registration { cluster, ..Registration::new(name, role, address) });
    let config = ControlConfig { coordinator_addresses: list_addresses(options.port), registration };
    network.set_deployment_identity(tidemark::fetch_identity(&network, &config.coordinator_addresses).await?);
    let control = ControlClient::start(&network, config).await?;
    if options.mode != Mode::Relayed {
        drop(network.listen::<(), ()>(Service::Feed));
    }
    Ok((network, control))
}

async fn run_worker(options: Options, control: ControlClient, advances: Advances) {
    let partitions = (1..=options.partitions).map(|id| PartitionId::new(CollectionId(id), 0));
    let mut frontiers = WorkerFrontiers::default();
    partitions.clone().for_each(|partition| frontiers.insert_partition(partition, 0));
    let mut cuts = control.subscribe_cuts();
    loop {
        let Ok(cut) = cuts.recv().await else { continue };
        let (upper, metadata_version) = (cut.get_upper(), cut.metadata_version);
        frontiers.set_metadata_version(metadata_version);
        partitions.clone().for_each(|partition| frontiers.advance_partition(partition, upper));
        frontiers.classify_partitions(&control.get_pace());
        let report = frontiers.take_report().map(|report| match options.mode {
            Mode::PerView => {
                let uppers = partitions.clone().map(|partition| FrontierException {
                    partition,
                    upper,
                    is_hydrated: true,
                    is_stopped: false,
                    hydration_lag_ms: 0,
                    skip_interval_ms: 0,
                    is_first_hydration: false,
                });
                FrontierReport { exceptions: uppers.collect(), ..report }
            }
            Mode::Relayed | Mode::Direct => report,
        });
        advances.lock().insert(upper - 1, Instant::now());
        match (report, options.mode) {
            // `report_frontiers` would abbreviate the list.
            (Some(report), Mode::PerView) => control.send_report(Report::Frontiers(report)),
            (Some(report), _) => control.report_frontiers(report),
            (None, _) => {}
        }
    }
}

async fn create_views(control: &ControlClient, view_count: u32) -> anyhow::Result<()> {
    let catalog = control.get_metadata().catalog.clone();
    let mut operations = Vec::new();
    for index in 0..view_count {
        let statement = tidemark_sql::parse(&format!("CREATE MATERIALIZED VIEW v{index} AS SELECT 1 AS a"))?.remove(0);
        if let tidemark_sql::Plan::Ddl(plan) = tidemark_sql::bind(&catalog, &Default::default(), &statement, &[])?.plan
        {
            operations.extend(plan.operations);
        }
    }
    Ok(control.execute_ddl(operations).await.map(drop)?)
}

/// Returns the leader's CPU seconds, cuts, feed messages and feed bytes so far.
async fn read_counters(pid: u32, http_address: &str) -> anyhow::Result<[f64; 4]> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let cpu_ticks: f64 = stat.split(' ').skip(13).take(2).filter_map(|field| field.parse::<f64>().ok()).sum();
    let (mut stream, mut metrics) = (tokio::net::TcpStream::connect(http_address).await?, String::new());
    stream.write_all(format!("GET /metrics HTTP/1.0\r\nHost: {http_address}\r\n\r\n").as_bytes()).await?;
    stream.read_to_string(&mut metrics).await?;
    let sum_series = |prefix: &str, label: &str| {
        let series = metrics.lines().filter(|line| line.starts_with(prefix) && line.to_lowercase().contains(label));
        series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum()
    };
    let (cut_count, message_count) = (sum_series("tidemark_cuts_total", ""), sum_series("tidemark_feed_messages", ""));
    Ok([cpu_ticks / 100.0, cut_count, message_count, sum_series("tidemark_rpc_", "\"feed\"")])
}

/// Lists the timestamps that the frontend learns during `duration`, each with its arrival.
async fn watch_publications(frontend: &ControlClient, duration: Duration) -> Vec<(Timestamp, Instant)> {
    let (mut published, end) = (frontend.watch_published(), Instant::now() + duration);
    let mut arrivals = vec![(published.borrow_and_update().timestamp, Instant::now())];
    while tokio::time::timeout_at(end.into(), published.changed()).await.is_ok() {
        arrivals.push((published.borrow_and_update().timestamp, Instant::now()));
    }
    arrivals
}

async fn measure_leader(options: Options, mut coordinators: Vec<Child>, advances: Advances) -> anyhow::Result<()> {
    let (network, frontend) = register_node(options, "frontend".into(), Role::Frontend).await?;
    let _holds = ReadCoordinator::start(&network, &frontend);
    create_views(&frontend, options.views).await?;
    tokio::time::sleep(Duration::from_secs(4)).await;
    let leader = frontend.describe_cluster().await?.leader.0 as usize;
    let (pid, http_address) = (coordinators[leader].id().unwrap_or(0), &list_addresses(options.port + 3)[leader]);
    let initial = read_counters(pid, http_address).await?;
    let arrivals = watch_publications(&frontend, Duration::from_secs(options.seconds)).await;
    let last = read_counters(pid, http_address).await?;
    let [cores, cuts, messages, bytes] = std::array::from_fn(|i| (last[i] - initial[i]) / options.seconds as f64);

    coordinators[leader].kill().await?;
    let after_kill = watch_publications(&frontend, Duration::from_secs(4)).await;
    let failover = after_kill.windows(2).map(|pair| pair[1].1 - pair[0].1).max().context("no leader took over")?;

    // From the last worker's advance to the first publication that covers it.
    let mut delays_us = hdrhistogram::Histogram::<u64>::new(3)?;
    for (timestamp, advanced_at) in advances.lock().range(arrivals[0].0 + 1..=arrivals[arrivals.len() - 1].0) {
        let arrived_at = arrivals[arrivals.partition_point(|(published, _)| published < timestamp)].1;
        delays_us.record(arrived_at.saturating_duration_since(*advanced_at).as_micros() as u64)?;
    }
    let report = serde_json::json!({
        "mode": format!("{:?}", options.mode), "workers": options.workers, "views": options.views,
        "partitions": options.partitions, "leader_cores": cores, "cuts_per_s": cuts, "messages_per_s": messages,
        "bytes_per_s": bytes, "delay_p50_ms": delays_us.value_at_quantile(0.5) as f64 / 1e3,
        "delay_p99_ms": delays_us.value_at_quantile(0.99) as f64 / 1e3, "failover_ms": failover.as_millis(),
    });
    println!("{report}");
    Ok(())
}

fn main() -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let (options, directory, advances) = (Options::parse(), tempfile::tempdir()?, Advances::default());
    let workers = tokio::runtime::Runtime::new()?;
    let coordinators = workers.block_on(async {
        let coordinators = (0..3).map(|index| spawn_coordinator(options, directory.path(), index));
        let coordinators = coordinators.collect::<anyhow::Result<Vec<Child>>>()?;
        let names = futures::stream::iter(0..options.workers).map(|index| format!("worker-{index}"));
        let mut nodes = names.map(|name| register_node(options, name, Role::Compute)).buffer_unordered(64);
        while let Some((_, control)) = nodes.try_next().await? {
            tokio::spawn(run_worker(options, control, advances.clone()));
        }
        anyhow::Ok(coordinators)
    })?;
    // The frontend has a thread of its own, so that the workers' load does not delay its timing.
    let frontend = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = frontend.block_on(measure_leader(options, coordinators, advances));
    workers.shutdown_background();
    result
}
