//! `tidemark node`: the process of one node.

mod exclusion;
mod identity;
mod lineage_file;
mod log_fields;
mod lost_cuts;
mod options;
mod standby;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use tidemark_catalog::metadata::{Metadata, NodeStatus, Role};
use tidemark_client::{ControlClient, NodeContext};
use tidemark_coordinator::CoordinatorContext;
use tidemark_protocol::control::Registration;
use tidemark_repr::memory::MemoryPool;
use tidemark_runtime::fs::retry_while_disk_is_full;
use tidemark_runtime::memory_limit::read_default_limit_bytes;
use tidemark_runtime::memory_sampler::start_memory_sampler;
use tidemark_runtime::timing::WARNING_INTERVAL;
use tidemark_runtime::{
    DeploymentIdentity, Network, NetworkConfig, NodeCredentials, Service, StopSignals, Superseded, serve_requests,
};
use tracing_subscriber::EnvFilter;

use crate::deployment::{discover_deployment, get_deployment_path};

pub use exclusion::RestartRequired;
use identity::{CoordinatorOptions, DirectoryIdentity};
pub use identity::{fetch_identity, read_stored_identity};
pub use lost_cuts::share_epochs;
pub use options::{MIN_MEMORY_LIMIT_BYTES, parse_memory_limit, parse_role};
use options::{NodeCommand, NodeOptions};
use standby::SupersededMarker;
use tidemark_protocol::node::Deployment;

use crate::certificates::{SERVER_CERTIFICATE_FILE, SERVER_KEY_FILE};
use crate::files;
use crate::monitoring::{Monitor, MonitorConfig};

/// Runs the node that `arguments` describe until it fails or gets a signal. Every state on disk is a
/// valid state to restart from, so only a frontend's sessions need a shutdown procedure.
pub fn run_node(arguments: Vec<String>) -> anyhow::Result<()> {
    let arguments = options::expand_config_file(arguments)?;
    match options::find_flag_value(&arguments, "--role").and_then(|name| parse_role(name).ok()) {
        Some(Role::Frontend) => run_role(arguments, run_frontend),
        Some(Role::Ingest) => run_role(arguments, async |node, config| {
            node.run_registered(None, |context| tidemark_ingest::run(context, config)).await
        }),
        Some(Role::Compute | Role::Serving) => run_role(arguments, async |node, config| {
            node.run_registered(None, |context| tidemark_compute::run(context, config)).await
        }),
        // Without a valid role, the parser prints the help or the error.
        Some(Role::Coordinator) | None => run_role(arguments, run_coordinator),
    }
}

fn run_role<RoleConfig: clap::Args>(
    arguments: Vec<String>,
    run: impl AsyncFnOnce(BoundNode, RoleConfig) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let NodeCommand { options, role_config } =
        NodeCommand::parse_from([vec!["tidemark node".into()], arguments].concat());
    initialize_process(&options);
    let thread_count = options.threads.or((options.role == Role::Coordinator).then_some(NonZeroUsize::MIN));
    // The network threads of these roles answer reads. Those of the others mostly carry writes.
    let priority = match options.role {
        Role::Coordinator | Role::Compute | Role::Serving => tidemark_runtime::ThreadPriority::Interactive,
        Role::Ingest | Role::Frontend => tidemark_runtime::ThreadPriority::Normal,
    };
    let runtime = crate::runtime::build_runtime(&options.role.to_string(), thread_count, priority)?;
    if options.exit_with_stdin {
        runtime.spawn_blocking(|| {
            std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).ok();
            exit_process()
        });
    }
    // The directory stays locked until the marker is written.
    let mut lock = None;
    let marker = SupersededMarker::new(&options.data_dir);
    let result = runtime.block_on(async {
        lock = Some(retry_while_disk_is_full(|| async { files::lock_directory(&options.data_dir) }).await?);
        start_memory_sampler(options.memory_limit_bytes.or_else(read_default_limit_bytes).unwrap_or(usize::MAX))?;
        let mut signals = StopSignals::install()?;
        let shutdown_timeout = options.shutdown_timeout;
        let node = BoundNode::bind(options).await?;
        let monitor = node.monitor.clone();
        let mut role = std::pin::pin!(run(node, role_config));
        tokio::select! {
            result = &mut role => return result,
            () = signals.wait_for_signal() => tracing::info!("stopping"),
        }
        // A second signal ends the wait.
        tokio::select! {
            () = stop_sessions(&monitor, shutdown_timeout) => {}
            () = signals.wait_for_signal() => {}
        }
        exit_process()
    });
    if result.as_ref().is_err_and(|error| error.is::<Superseded>() || error.is::<RestartRequired>()) {
        marker.create_file();
    }
    // Other threads still use the runtime. Its shutdown would make them panic, and so hide `result`.
    std::mem::forget(runtime);
    result
}

fn initialize_process(options: &NodeOptions) {
    // The simulator has set up the logs and the panics of all its nodes.
    if tracing::dispatcher::has_been_set() {
        return;
    }
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info,openraft=off"));
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).log_internal_errors(false);
    if options.log_json {
        logs.json().init()
    } else {
        logs.with_ansi(false).fmt_fields(log_fields::build_formatter()).init()
    }
    tidemark_repr::panic_scope::abort_on_uncontained_panics();
}

fn exit_process() -> ! {
    // SAFETY: `_exit` has no preconditions. Unlike `exit`, it runs no handlers beside live threads.
    unsafe { libc::_exit(0) }
}

async fn stop_sessions(monitor: &Monitor, timeout: Duration) {
    monitor.mark_stopping();
    if let Some(frontend) = monitor.get_frontend() {
        frontend.stop(timeout).await;
    }
}

/// A node that knows its deployment and listens on its port.
struct BoundNode {
    options: NodeOptions,
    deployment: Deployment,
    directory: DirectoryIdentity,
    network: Network,
    monitor: Arc<Monitor>,
}

impl BoundNode {
    async fn bind(options: NodeOptions) -> anyhow::Result<Self> {
        let credentials = options.certificates_dir.as_deref().map(NodeCredentials::load).transpose()?;
        let listen_address = options.listen;
        ensure!(
            listen_address.ip().is_loopback() || credentials.is_some(),
            "--listen {listen_address} is off loopback and requires --certificates-dir; see `tidemark certificates`"
        );
        ensure!(
            !listen_address.ip().is_unspecified() || options.advertise.is_some(),
            "--listen {listen_address} names no host and requires --advertise"
        );
        let directory = DirectoryIdentity::read(&options.data_dir, options.role, &options.name)?;
        let deployment = find_deployment(&options, credentials.clone()).await?;
        let network = Network::bind(NetworkConfig {
            listen_address,
            advertised_address: options.advertise.clone(),
            name: options.name.clone(),
            deployment_id: deployment.deployment_id.clone(),
            credentials,
            trusted_users: Default::default(),
        })
        .await?;
        let served = deployment.clone();
        tidemark_runtime::spawn(serve_requests(&network, Service::Discovery, move |()| {
            std::future::ready(served.clone())
        }));
        tracing::info!(name = options.name, role = %options.role, address = network.get_address(), "starting");
        let monitor_config = MonitorConfig {
            role: options.role,
            listen_address: options.http_listen,
            data_directory: &options.data_dir,
            certificates_directory: options.certificates_dir.as_deref(),
        };
        let monitor = Monitor::start(monitor_config, &network).await?;
        Ok(Self { options, deployment, directory, network, monitor })
    }

    /// Joins the deployment and runs `run_role`, until it ends or this process may no longer take part.
    async fn run_registered<Running: Future<Output = anyhow::Result<()>>>(
        self,
        coordinator_index: Option<u32>,
        run_role: impl FnOnce(NodeContext) -> Running,
    ) -> anyhow::Result<()> {
        let NodeOptions { role, name, data_dir, .. } = self.options.clone();
        let addresses = self.deployment.coordinator_addresses.clone();
        let identity = self.directory.fetch_and_check_identity(&self.network, &addresses).await?;
        self.network.set_deployment_identity(identity);
        let lineage = lineage_file::read_lineage(&data_dir)?;
        let control = ControlClient::start_unregistered(&self.network, addresses, lineage.clone())?;
        let network = self.network.clone();
        tidemark_runtime::spawn(lost_cuts::share_epochs(network.clone(), role, control.watch_lineage()));
        let is_registered = AtomicBool::new(false);
        let run_until_superseded = async {
            let context = self.register_process(control.clone(), identity, coordinator_index).await?;
            is_registered.store(true, Ordering::Relaxed);
            start_tunnels(role, &context);
            let is_fenced = !tidemark_repr::planted::is_active("unchecked-incarnation");
            let registered = context.control.clone();
            let result = tokio::select! {
                biased;
                superseded = registered.wait_until_superseded(&name), if is_fenced => Err(superseded.into()),
                result = run_role(context) => result,
            };
            if role == Role::Ingest
                && result.as_ref().is_err_and(anyhow::Error::is::<Superseded>)
                && !exclusion::has_running_successor(&registered, &name).await
            {
                return Err(RestartRequired.into());
            }
            result
        };
        let result = tokio::select! {
            biased;
            error = control.wait_for_lost_cuts() => Err(error.into()),
            error = lost_cuts::wait_for_report(&control), if role == Role::Frontend => Err(error),
            result = run_until_superseded => result,
            never = lineage_file::store_changes(&data_dir, lineage, role, &name, &control) => match never {},
        };
        if role == Role::Ingest
            && let Err(error) = &result
        {
            let (is_registered, addresses) =
                (is_registered.into_inner(), control.get_coordinator_addresses().get_current());
            lost_cuts::report_if_lost_cuts(error, &name, is_registered, &network, &addresses).await;
        }
        result
    }

    async fn register_process(
        self,
        mut control: ControlClient,
        deployment_identity: DeploymentIdentity,
        coordinator_index: Option<u32>,
    ) -> anyhow::Result<NodeContext> {
        let Self { options, deployment, mut directory, network, monitor } = self;
        if let Some(index) = coordinator_index {
            wait_until_added(&control, index as usize).await;
        }
        let metadata = control.wait_for_current_metadata().await;
        directory.join_deployment(deployment_identity, &metadata).await?;
        let is_vacant = |metadata: &Arc<Metadata>| {
            metadata.find_node(&options.name).is_none_or(|node| node.status == NodeStatus::Down)
        };
        let vacancy = async { _ = control.watch_metadata().wait_for(is_vacant).await };
        let marker = SupersededMarker::new(&options.data_dir);
        let was_superseded = marker.wait_if_marked("the other process is down", vacancy).await?;
        // An excluded process restarts without an operator, possibly before its feed has delivered the removal.
        ensure!(
            !was_superseded
                || options.role != Role::Ingest
                || control.get_metadata().find_node(&options.name).is_some(),
            "{} was removed from the deployment; to add it again, start it with an empty data directory",
            options.name
        );
        if let Err(error) = files::write_json(&get_deployment_path(&options.data_dir), &deployment) {
            tracing::warn!("{error:#}");
        }
        let has_new_address =
            metadata.find_node(&options.name).is_none_or(|node| node.address != network.get_address());
        if options.role.is_worker() && has_new_address {
            control.wait_until_reachable(&options.name, network.get_address()).await;
        }
        let registration = Registration {
            coordinator_index,
            cluster: (options.role == Role::Compute).then_some((options.cluster, options.replication_factor)),
            zone: options.zone,
            memory_limit_bytes: Some(
                MemoryPool::get_current().get_limit_bytes().max(options.catalog_memory_bytes.unwrap_or(0)) as u64,
            ),
            ..Registration::new(&options.name, options.role, network.get_address())
        };
        control.register_node(registration).await?;
        monitor.set_control(&control);
        tracing::info!(id = %control.get_node_id(), deployment = %deployment_identity, "registered");
        // Until the leader has published, no majority of the witnesses has checked its history.
        control.wait_until_published(1).await;
        Ok(NodeContext {
            name: options.name,
            data_directory: options.data_dir,
            deployment_id: deployment.deployment_id,
            deployment_identity,
            network,
            control,
        })
    }
}

/// Makes a worker or a frontend use and serve tunnels. Rows would delay the cuts of a coordinator.
fn start_tunnels(role: Role, context: &NodeContext) {
    if role == Role::Coordinator {
        return;
    }
    let (metadata, own_id) = (context.control.watch_metadata(), context.control.get_node_id());
    tidemark_runtime::spawn(context.network.serve_tunnels(move || {
        let nodes = metadata.borrow().nodes.clone();
        let peers = nodes.values().filter(|node| node.id != own_id && node.role != Role::Coordinator);
        peers.filter(|node| node.status == NodeStatus::Up).map(|node| node.address.clone()).collect()
    }));
}

/// Waits until the coordinator `index` is a member. Before that it does not register, because it could never be removed.
async fn wait_until_added(control: &ControlClient, index: usize) {
    let mut metadata = control.watch_metadata();
    let is_added = |metadata: &Arc<Metadata>| index < metadata.coordinator_count;
    while tokio::time::timeout(WARNING_INTERVAL, metadata.wait_for(is_added)).await.is_err() {
        if control.get_metadata().coordinator_count > 0 {
            tracing::warn!(
                "this coordinator is added once all that precede it in --coordinators are ready and list it too"
            );
        }
    }
}

/// A node that joined before restarts from its stored copy if the node that it joined is gone.
async fn find_deployment(options: &NodeOptions, credentials: Option<NodeCredentials>) -> anyhow::Result<Deployment> {
    let path = get_deployment_path(&options.data_dir);
    Ok(match &options.join {
        None => Deployment {
            deployment_id: options.deployment_id.clone(),
            coordinator_addresses: options.coordinators.clone(),
        },
        Some(address) => match discover_deployment(address, credentials, Default::default()).await {
            Err(_) if tidemark_runtime::fs::exists(&path) => files::read_json(&path)?,
            result => result.with_context(|| format!("cannot join {address}"))?,
        },
    })
}

async fn run_frontend(node: BoundNode, mut config: tidemark_frontend::Config) -> anyhow::Result<()> {
    if let Some(directory) = &node.options.certificates_dir {
        config.sql_tls_certificate.get_or_insert_with(|| directory.join(SERVER_CERTIFICATE_FILE));
        config.sql_tls_key.get_or_insert_with(|| directory.join(SERVER_KEY_FILE));
    }
    let monitor = node.monitor.clone();
    let serve_sql = async |context: NodeContext| {
        context.control.wait_for_witnesses().await;
        monitor.set_frontend(&tidemark_frontend::start(context, config).await?);
        std::future::pending().await
    };
    node.run_registered(None, serve_sql).await
}

async fn run_coordinator(mut node: BoundNode, config: tidemark_coordinator::Config) -> anyhow::Result<()> {
    let (address, addresses) = (node.network.get_address(), &node.deployment.coordinator_addresses);
    let index = addresses.iter().position(|listed| listed == address).with_context(|| {
        format!("this coordinator's address {address} is not among --coordinators {}", addresses.join(","))
    })?;
    let max_count = tidemark_coordinator::MAX_COORDINATOR_COUNT as usize;
    ensure!(addresses.len() <= max_count, "--coordinators has {} addresses; the limit is {max_count}", addresses.len());
    let options = CoordinatorOptions {
        index,
        may_initialize: config.initialize,
        is_rejoin_forced: config.force_coordinator_rejoin,
    };
    let identity = node.directory.agree_with_coordinators(&node.network, addresses, options).await?;
    node.network.set_deployment_identity(identity);
    let vacancy = node.directory.wait_until_addressed(&node.network, address);
    SupersededMarker::new(&node.options.data_dir).wait_if_marked("its address leads to this process", vacancy).await?;
    let index = index as u32;
    let context = CoordinatorContext {
        list_upgrade_operations: tidemark_sql::list_upgrade_operations,
        plan_stages: tidemark_sql::optimizer::plan_stages,
        index,
        coordinator_addresses: addresses.clone(),
        data_directory: node.options.data_dir.clone(),
        deployment_id: node.deployment.deployment_id.clone(),
        network: node.network.clone(),
    };
    tokio::try_join!(
        tidemark_coordinator::run(context, config),
        node.run_registered(Some(index), |_| std::future::pending())
    )
    .map(drop)
}
