//! The subcommands of `tidemark`, which the executable and the simulator run.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

// These replace the standard macros, which panic when the reader of a pipe has exited.
#[macro_use(eprintln, println)]
extern crate anstream;

mod backup;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the simulator does not run it")]
mod bench;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the simulator does not run it")]
mod certificates;
mod deployment;
mod drain;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the simulator does not run it")]
mod executable;
mod files;
mod lag;
mod logs;
mod monitoring;
mod node;
mod passwords;
mod runtime;
mod status;
mod terminal;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the simulator does not run it")]
mod up;
mod versions;
mod witnesses;

use clap::Parser;
pub use executable::build_own_command;
pub use node::{RestartRequired, fetch_identity};
pub use runtime::run_with_large_stack;
pub use terminal::print_message;

/// A distributed streaming SQL database on the PostgreSQL wire protocol.
#[derive(Parser)]
#[command(name = "tidemark", version)]
enum Command {
    /// Start a temporary cluster, run the freight workload, check the answers and print the latencies.
    Demo(Box<bench::DemoOptions>),
    /// Start or restart a local cluster, one process per node, and stay in the foreground.
    Up(up::UpOptions),
    /// Run one node. `tidemark node --role ROLE --help` lists the options of a role.
    #[command(disable_help_flag = true)]
    Node {
        #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
        arguments: Vec<String>,
    },
    /// Show the nodes, the leaders, the lagging views and the oldest holds.
    Status(deployment::TargetOptions),
    /// Move a node's logs and views away, so that it can leave.
    Drain(drain::DrainOptions),
    /// Show the state of every log replica.
    Logs(deployment::TargetOptions),
    /// Let restarted log replicas continue without a lost ingest worker. If their disks are not
    /// current, acknowledged writes can be lost.
    ForceRejoin(logs::ForceRejoinOptions),
    /// Resume after the loss of most witnesses' disks. If the coordinators' directories are not
    /// current, acknowledged changes can be lost.
    ResetWitnesses(deployment::TargetOptions),
    /// End a rolling upgrade. Afterwards no node can return to the earlier release.
    ActivateVersion(versions::ActivationOptions),
    /// Copy the catalog and all tables at one timestamp to a directory.
    Backup(backup::BackupOptions),
    /// Load a backup into a running, empty deployment.
    Restore(backup::RestoreOptions),
    /// Make passwords valid again that an upgrade has suspended, because an earlier release can have removed them.
    ConfirmPasswords(passwords::ConfirmOptions),
    /// Run the freight workload against a running deployment.
    #[command(subcommand)]
    Bench(Box<bench::BenchCommand>),
    /// Create the certificates of a deployment.
    Certificates(certificates::CertificateOptions),
}

fn run_async(task: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    runtime::build_runtime("tidemark", None, tidemark_runtime::ThreadPriority::Interactive)?.block_on(task)
}

/// Runs the command line `arguments`, which start with the name of the program. The thread needs the stack of
/// [`run_with_large_stack`].
pub fn run_command(arguments: impl IntoIterator<Item = std::ffi::OsString>) -> anyhow::Result<()> {
    #[cfg(feature = "planted-bugs")]
    let arguments = arguments
        .into_iter()
        .filter(|argument| (argument == "--next-protocol").then(tidemark_runtime::enable_next_protocol).is_none());
    match Command::parse_from(arguments) {
        Command::Demo(options) => run_async(bench::run_demo(*options)),
        Command::Bench(command) => run_async(bench::run_bench(*command)),
        Command::Up(options) => run_async(up::run_cluster(options)),
        Command::Node { arguments } => node::run_node(arguments),
        Command::Status(target) => run_async(status::print_status(target)),
        Command::Drain(options) => run_async(drain::drain_node(options)),
        Command::Logs(target) => run_async(logs::print_logs(target)),
        Command::ForceRejoin(options) => run_async(logs::force_rejoin(options)),
        Command::ResetWitnesses(target) => run_async(witnesses::reset_witnesses(target)),
        Command::ActivateVersion(options) => run_async(versions::activate_version(options)),
        Command::Backup(options) => run_async(backup::create_backup(options)),
        Command::Restore(options) => run_async(backup::restore_backup(options)),
        Command::ConfirmPasswords(options) => run_async(passwords::confirm_passwords(options)),
        Command::Certificates(options) => certificates::create_certificates(&options),
    }
}
