//! A node's HTTP port: `/readyz`, `/metrics` and, on frontends, the web page.
//!
//! The port opens before the node registers, and no handler waits without a timeout, so it answers
//! while the rest of the deployment is down. No request changes any state.

mod access;
mod exporter;
mod gauges;
mod http;
mod label_escapes;
mod overview;
mod readiness;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use tidemark_catalog::metadata::Role;
use tidemark_client::ControlClient;
use tidemark_frontend::FrontendHandle;
use tidemark_protocol::control::ClusterDescription;
use tidemark_protocol::node::NodeHealth;
use tidemark_repr::memory::NodeMemory;
use tidemark_runtime::timing::{MAINTENANCE_INTERVAL, STATUS_TIMEOUT};
use tidemark_runtime::{Network, RpcPool, Service, serve_requests};
use tokio::time::Instant;

use self::access::AccessPolicy;
use self::exporter::Exporter;

/// The default of the standard library.
const LISTEN_BACKLOG: u32 = 128;

/// The parameters of [`Monitor::start`].
pub struct MonitorConfig<'a> {
    /// The node's role.
    pub role: Role,
    /// The address of the HTTP listener.
    pub listen_address: SocketAddr,
    /// The node's data directory, whose free space is reported.
    pub data_directory: &'a Path,
    /// Enables HTTPS and the token of `/metrics`.
    pub certificates_directory: Option<&'a Path>,
}

/// What the HTTP handlers know about their node.
pub struct Monitor {
    role: Role,
    data_directory: PathBuf,
    network: Network,
    access: AccessPolicy,
    exporter: Exporter,
    peers: RpcPool<(), NodeHealth>,
    /// Set once the node has registered.
    control: OnceLock<ControlClient>,
    /// Set once a frontend serves SQL.
    frontend: OnceLock<FrontendHandle>,
    /// When the published timestamp was last seen to advance.
    advanced_at: Mutex<Instant>,
    is_stopping: AtomicBool,
}

impl Monitor {
    /// Installs the process's metrics recorder and starts serving. It must precede the role's start,
    /// because a metric that is registered earlier is never exported.
    pub async fn start(config: MonitorConfig<'_>, network: &Network) -> anyhow::Result<Arc<Self>> {
        let address = config.listen_address;
        let monitor = Arc::new(Self {
            role: config.role,
            data_directory: config.data_directory.into(),
            network: network.clone(),
            access: AccessPolicy::load(address, config.certificates_directory)?,
            exporter: Exporter::install()?,
            peers: RpcPool::new(network, Service::Health),
            control: OnceLock::new(),
            frontend: OnceLock::new(),
            advanced_at: Mutex::new(Instant::now()),
            is_stopping: AtomicBool::new(false),
        });
        if config.role == Role::Ingest {
            // An alert on the increase of a counter misses its first event unless the series starts at 0.
            metrics::counter!("tidemark_log_checkpoint_failures_total").increment(0);
        }
        if config.role == Role::Coordinator {
            metrics::counter!("tidemark_coordinator_terms_led_total").increment(0);
        }
        let listener =
            tidemark_runtime::net::TcpListener::bind(address, LISTEN_BACKLOG, |socket| socket.set_nodelay(true))
                .with_context(|| format!("cannot listen on {address}"))?;
        tracing::info!(address = %listener.local_addr()?, "serving HTTP");
        tidemark_runtime::spawn(http::accept_connections(monitor.clone(), listener));
        let served = monitor.clone();
        tidemark_runtime::spawn(serve_requests(network, Service::Health, move |()| {
            overview::collect_health(served.clone())
        }));
        let memory = NodeMemory::get_current();
        tidemark_runtime::spawn(serve_requests(network, Service::Memory, move |()| {
            std::future::ready(memory.list_usage())
        }));
        #[cfg(all(target_os = "linux", target_pointer_width = "64"))]
        if config.role == Role::Compute {
            tidemark_runtime::huge_pages::start_promotion();
        }
        Ok(monitor)
    }

    /// Notes that the node has registered.
    pub fn set_control(self: &Arc<Self>, control: &ControlClient) {
        if self.control.set(control.clone()).is_ok() {
            tidemark_runtime::spawn(self.clone().track_progress(control.clone()));
        }
    }

    /// Notes that the node serves SQL, which enables the web page.
    pub fn set_frontend(&self, frontend: &FrontendHandle) {
        self.frontend.get_or_init(|| frontend.clone());
    }

    /// Returns the node's frontend, once it serves SQL.
    pub fn get_frontend(&self) -> Option<&FrontendHandle> {
        self.frontend.get()
    }

    /// Makes `/readyz` fail from now on.
    pub fn mark_stopping(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    async fn track_progress(self: Arc<Self>, control: ControlClient) {
        let mut previous = None;
        loop {
            let published = Some(control.get_published().timestamp);
            if std::mem::replace(&mut previous, published) != published {
                *self.advanced_at.lock() = Instant::now();
            }
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    /// Returns the time since the published timestamp advanced here, or since the process started.
    fn get_stall_duration(&self) -> Duration {
        self.advanced_at.lock().elapsed()
    }

    async fn describe_cluster(&self) -> Option<ClusterDescription> {
        tokio::time::timeout(STATUS_TIMEOUT, self.control.get()?.describe_cluster()).await.ok()?.ok()
    }
}
