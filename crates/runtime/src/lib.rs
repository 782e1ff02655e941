//! The server's access to its environment: connections, files, clocks, tasks and threads. Nothing here knows the content
//! of a message.
//!
//! `clippy.toml` forbids the server's other crates to use the operating system directly, so that the simulator can
//! replace it. Without the feature `simulation`, each function is a plain call of the standard library or of Tokio.

/// Returns `$result` from the enclosing function if the caller runs in a simulation.
macro_rules! return_if_simulated {
    ($($result:expr)?) => {
        #[cfg(feature = "simulation")]
        if $crate::simulation::is_active() {
            return $($result)?;
        }
    };
}

/// Evaluates `$call` with `$inner` bound to the content of either variant of the enum `Backend` in scope.
macro_rules! dispatch {
    ($backend:expr, $inner:ident => $call:expr) => {
        match $backend {
            Backend::System($inner) => $call,
            #[cfg(feature = "simulation")]
            Backend::Simulated($inner) => $call,
        }
    };
}

mod dial;
pub mod fs;
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
pub mod huge_pages;
mod identity;
pub mod memory_limit;
pub mod memory_sampler;
pub mod net;
pub mod pool;
pub mod process;
mod signals;
#[cfg(feature = "simulation")]
pub mod simulation;
#[cfg(target_os = "linux")]
mod socket_owner;
pub mod task;
pub mod thread;
mod thread_priority;
pub mod timing;
mod transport;

pub use identity::{DeploymentIdentity, Superseded};
pub use process::ProcessLocal;
pub use signals::{StopSignals, ignore_file_size_signal};
pub use task::spawn;
pub use thread_priority::ThreadPriority;
#[cfg(feature = "next-protocol")]
pub use transport::enable_next_protocol;
pub use transport::{
    AddedIn, Connection, DeferredWrites, Frame, KnownEpochs, Listener, MIN_PROTOCOL_VERSION, Message, Network,
    NetworkConfig, NodeCredentials, PROTOCOL_VERSION, RESULTS_VERSION, Receiver, RpcClient, RpcError, RpcPool, Sender,
    Service, TrustedUsers, VersionRange, batch_writes, create_crypto_provider, format_results_version,
    get_cluster_version, record_cluster_version, serve_requests,
};
