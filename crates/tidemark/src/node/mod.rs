//! `tidemark node`: the process of one node.

mod options;

use anyhow::{Context, ensure};
use clap::Parser;
use tidemark_coordinator::CoordinatorContext;
use tidemark_rpc::control::{ControlConfig, Registration};
use tidemark_rpc::{
    ControlClient, Network, NetworkConfig, NodeContext, NodeCredentials, Role, Service, serve_requests,
};
use tracing_subscriber::EnvFilter;

pub use options::parse_role;
use options::{NodeCommand, NodeOptions};

use crate::deployment::Deployment;
use crate::files;

/// Plans are processed recursively; the binder's nesting limit is sized for this stack.
const THREAD_STACK_BYTES: usize = 32 << 20;

/// Runs the node that `arguments` describe until it fails or is killed. Every state on disk is a valid
/// state to restart from, so a node needs no shutdown procedure.
pub fn run_node(arguments: Vec<String>) -> anyhow::Result<()> {
    let arguments = options::expand_config_file(arguments)?;
    match options::find_flag_value(&arguments, "--role").and_then(|name| parse_role(name).ok()) {
        Some(Role::Frontend) => {
            run_role(arguments, async |node, config| tidemark_frontend::run(node.register(None).await?, config).await)
        }
        Some(Role::Ingest) => {
            run_role(arguments, async |node, config| tidemark_ingest::run(node.register(None).await?, config).await)
        }
        Some(Role::Compute) => {
            run_role(arguments, async |node, config| tidemark_compute::run(node.register(None).await?, config).await)
        }
        // Without a valid role, the parser prints the help or the error.
        Some(Role::Coordinator) | None => run_role(arguments, run_coordinator),
    }
}

fn run_role<RoleConfig: clap::Args + Send>(
    arguments: Vec<String>,
    run: impl AsyncFnOnce(BoundNode, RoleConfig) -> anyhow::Result<()> + Send,
) -> anyhow::Result<()> {
    let NodeCommand { options, role_config } =
        NodeCommand::parse_from([vec!["tidemark node".into()], arguments].concat());
    initialize_process(&options);
    let _lock = files::lock_directory(&options.data_dir)?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(thread_count) = options.threads.map(usize::from).or((options.role == Role::Coordinator).then_some(1)) {
        builder.worker_threads(thread_count);
    }
    let runtime =
        builder.enable_all().thread_name(options.role.to_string()).thread_stack_size(THREAD_STACK_BYTES).build()?;
    let result = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("main".into()).stack_size(THREAD_STACK_BYTES);
        let task = || runtime.block_on(async { run(BoundNode::bind(options).await?, role_config).await });
        thread.spawn_scoped(scope, task)?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    });
    runtime.shutdown_background();
    result
}

fn initialize_process(options: &NodeOptions) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info,openraft=off"));
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).log_internal_errors(false);
    if options.log_json {
        logs.json().init()
    } else {
        logs.with_ansi(false).init()
    }
    // A worker or coordinator with a dead task would look alive and stall. A frontend loses one session.
    if options.role != Role::Frontend {
        let report_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            report_panic(information);
            std::process::abort();
        }));
    }
    if options.exit_with_stdin {
        std::thread::spawn(|| {
            std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).ok();
            // SAFETY: `_exit` has no preconditions. Unlike `exit`, it runs no handlers beside live threads.
            unsafe { libc::_exit(0) }
        });
    }
}

/// A node that knows its deployment and listens on its port.
struct BoundNode {
    options: NodeOptions,
    deployment: Deployment,
    network: Network,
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
        let deployment = find_deployment(&options, credentials.clone()).await?;
        let network = Network::bind(NetworkConfig {
            listen_address,
            advertised_address: options.advertise.clone(),
            name: options.name.clone(),
            deployment_id: deployment.deployment_id.clone(),
            credentials,
        })
        .await?;
        let served = deployment.clone();
        tokio::spawn(serve_requests(&network, Service::Discovery, move |()| std::future::ready(served.clone())));
        tracing::info!(name = options.name, role = %options.role, address = network.get_address(), "starting");
        Ok(Self { options, deployment, network })
    }

    async fn register(self, coordinator_index: Option<u32>) -> anyhow::Result<NodeContext> {
        let Self { options, deployment: Deployment { deployment_id, coordinator_addresses }, network } = self;
        let registration = Some(Registration {
            name: options.name.clone(),
            role: options.role,
            address: network.get_address().into(),
            coordinator_index,
            cluster: (options.role == Role::Compute).then_some((options.cluster, options.replication_factor)),
        });
        let control = ControlClient::start(&network, ControlConfig { coordinator_addresses, registration }).await?;
        tracing::info!(id = %control.get_node_id(), "registered");
        Ok(NodeContext { name: options.name, data_directory: options.data_dir, deployment_id, network, control })
    }
}

/// A node that joined before restarts from its stored copy if the node that it joined is gone.
async fn find_deployment(options: &NodeOptions, credentials: Option<NodeCredentials>) -> anyhow::Result<Deployment> {
    let path = Deployment::get_path(&options.data_dir);
    let deployment = match &options.join {
        None => Deployment {
            deployment_id: options.deployment_id.clone(),
            coordinator_addresses: options.coordinators.clone(),
        },
        Some(address) => match Deployment::discover(address, credentials).await {
            Err(_) if path.exists() => files::read_json(&path)?,
            result => result.with_context(|| format!("cannot join {address}"))?,
        },
    };
    if let Err(error) = files::write_json(&path, &deployment) {
        tracing::warn!("{error:#}");
    }
    Ok(deployment)
}

async fn run_coordinator(node: BoundNode, config: tidemark_coordinator::Config) -> anyhow::Result<()> {
    let (address, addresses) = (node.network.get_address(), &node.deployment.coordinator_addresses);
    let index = addresses.iter().position(|listed| listed == address).with_context(|| {
        format!("this coordinator's address {address} is not among --coordinators {}", addresses.join(","))
    })? as u32;
    let context = CoordinatorContext {
        index,
        coordinator_addresses: addresses.clone(),
        data_directory: node.options.data_dir.clone(),
        deployment_id: node.deployment.deployment_id.clone(),
        network: node.network.clone(),
    };
    tokio::try_join!(tidemark_coordinator::run(context, config), node.register(Some(index))).map(drop)
}
