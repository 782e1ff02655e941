//! `tidemark demo` and `tidemark bench`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use clap::Parser;
use tidemark_bench::{
    MonitoredProcess, Profile, ProfileName, Report, RunOptions, RunRecord, Scenario, Target, WorkloadOptions,
};

use crate::files;
use crate::up::{LocalCluster, Topology, UpOptions};

/// The options of `tidemark demo`.
#[derive(clap::Args)]
pub struct DemoOptions {
    /// Leave the cluster running afterwards, for psql.
    #[arg(long)]
    keep: bool,
    /// The directory in which the cluster's temporary data directory is created.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    temporary_dir: PathBuf,
    /// Pass a flag of `tidemark node` to all nodes of a role, as in `coordinator.tick=5ms`.
    #[arg(long = "set", value_name = "ROLE.FLAG[=VALUE]")]
    node_flags: Vec<String>,
    /// A disturbance to add to the load.
    #[arg(long, value_enum)]
    scenario: Option<Scenario>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten, next_help_heading = "Workload")]
    workload: WorkloadOptions,
    #[command(flatten, next_help_heading = "Cluster")]
    topology: Topology,
}

/// Where the report goes besides standard output.
#[derive(clap::Args)]
pub struct OutputOptions {
    /// Also write the report as JSON, with the latencies of every second.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

/// A running deployment and the workload on it.
#[derive(clap::Args)]
pub struct RemoteOptions {
    /// The SQL addresses of the frontends. PGPASSWORD holds the password of `postgres`.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT", default_value = "127.0.0.1:6875,127.0.0.1:6876")]
    addresses: Vec<String>,
    /// The PEM file of the authority that signed the frontends' certificates. Enables TLS.
    #[arg(long, env = "PGSSLROOTCERT", value_name = "FILE")]
    root_certificate: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Workload")]
    workload: WorkloadOptions,
}

impl RemoteOptions {
    fn resolve(self) -> anyhow::Result<(Target, Profile)> {
        let mut target = Target { addresses: self.addresses, password: std::env::var("PGPASSWORD").ok(), tls: None };
        self.root_certificate.map(|path| target.enable_tls(&path)).transpose()?;
        Ok((target, self.workload.resolve()?))
    }
}

/// The steps of a benchmark against a running deployment.
#[derive(clap::Subcommand)]
pub enum BenchCommand {
    /// Create the freight tables and views, and load the rows.
    Install(RemoteOptions),
    /// Apply the load. A later run continues the same change stream.
    Run {
        /// Save the observations for `tidemark bench report`, instead of reporting them.
        #[arg(long, value_name = "FILE")]
        record: Option<PathBuf>,
        /// The `cluster.json` of a local cluster, to report its CPU time and memory.
        #[arg(long, value_name = "FILE")]
        cluster_json: Option<PathBuf>,
        #[command(flatten)]
        output: OutputOptions,
        #[command(flatten)]
        run: RunOptions,
        #[command(flatten)]
        remote: RemoteOptions,
    },
    /// Merge the records of all driver processes, check the answers and print the figures.
    Report {
        #[arg(required = true)]
        records: Vec<PathBuf>,
        #[command(flatten)]
        output: OutputOptions,
    },
}

/// Runs one step of a benchmark.
pub async fn run_bench(command: BenchCommand) -> anyhow::Result<()> {
    match command {
        BenchCommand::Install(remote) => {
            let (target, profile) = remote.resolve()?;
            install_workload(&target, &profile).await
        }
        BenchCommand::Run { record: path, cluster_json, output, run, remote } => {
            let (target, profile) = remote.resolve()?;
            let processes = cluster_json.map(read_processes).transpose()?.unwrap_or_default();
            let record = tidemark_bench::run_workload(&target, &profile, &run, &processes).await?;
            path.map_or_else(|| print_report(&record, &output), |path| record.save(&path))
        }
        BenchCommand::Report { records, output } => {
            let mut merged = RunRecord::load(&records[0])?;
            records[1..].iter().try_for_each(|path| merged.merge(RunRecord::load(path)?))?;
            print_report(&merged, &output)
        }
    }
}

/// Starts a temporary local cluster and runs a whole benchmark on it.
pub async fn run_demo(options: DemoOptions) -> anyhow::Result<()> {
    let profile = options.workload.resolve()?;
    let directory = tempfile::Builder::new().prefix("tidemark-demo-").tempdir_in(&options.temporary_dir);
    let directory =
        directory.with_context(|| format!("cannot create a directory in {}", options.temporary_dir.display()))?;
    let node_flags = options.node_flags.iter().map(|flag| format!("--set={flag}"));
    let mut up = UpOptions::try_parse_from(["up".into(), "--port=0".into()].into_iter().chain(node_flags))?;
    (up.data_dir, up.topology) = (directory.path().into(), options.topology);
    // The nodes that a scenario pauses come on top of the profile's, and get none of its load.
    let is_worker_paused = matches!(options.scenario, Some(Scenario::LagPause | Scenario::LagFiveSeconds));
    let paused_frontend_count = usize::from(options.scenario == Some(Scenario::Leaks));
    up.topology.clusters.get_or_insert(profile.view_clusters + usize::from(is_worker_paused));
    up.topology.ingest_workers.get_or_insert(if options.workload.profile == ProfileName::Demo { 3 } else { 4 });
    *up.topology.frontends.get_or_insert(2) += paused_frontend_count;
    let fsync_ms = tidemark_bench::measure_fsync_ms(directory.path())?;
    let core_count = std::thread::available_parallelism()?;
    eprintln!("Starting a local cluster in {} ({core_count} cores, fsync {fsync_ms:.2} ms)", up.data_dir.display());
    let mut cluster = LocalCluster::start(&up).await?;
    let target =
        Target { addresses: cluster.sql_addresses[paused_frontend_count..].to_vec(), password: None, tls: None };
    let benchmark = async {
        install_workload(&target, &profile).await?;
        let processes = read_processes(up.data_dir.join("cluster.json"))?;
        let run = RunOptions {
            process_index: 0,
            process_count: 1,
            start_at: None,
            scenario: options.scenario,
            check_oracle: cfg!(target_os = "linux") && options.scenario.is_none(),
        };
        print_report(&tidemark_bench::run_workload(&target, &profile, &run, &processes).await?, &options.output)
    };
    let result = tokio::select! {
        result = benchmark => result,
        () = cluster.wait_for_signal() => Err(anyhow::anyhow!("interrupted")),
    };
    if options.keep && result.is_ok() {
        return cluster.serve_until_signal().await;
    }
    cluster.stop().await;
    result
}

async fn install_workload(target: &Target, profile: &Profile) -> anyhow::Result<()> {
    eprintln!("Loading {} rows and building {} views", profile.rows, profile.views);
    let started_at = Instant::now();
    tidemark_bench::install_workload(target, profile).await?;
    eprintln!("Installed in {:.1} s", started_at.elapsed().as_secs_f64());
    Ok(())
}

fn read_processes(cluster_json: PathBuf) -> anyhow::Result<Vec<MonitoredProcess>> {
    let mut manifest: serde_json::Value = files::read_json(&cluster_json)?;
    Ok(serde_json::from_value(manifest["nodes"].take())?)
}

fn print_report(record: &RunRecord, output: &OutputOptions) -> anyhow::Result<()> {
    let report = Report::build(record)?;
    println!("{report}");
    if let Some(path) = &output.json {
        files::write_json(&std::path::absolute(path)?, &report)?;
    }
    report.check_answers()
}
