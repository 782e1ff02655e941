//! What a cluster runs on: the local machine, or a simulator.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::BoxFuture;

use super::network::{Condition, Link};
use crate::workload::Dialer;

/// The argument that selects the next build, which speaks one more protocol version.
pub const NEXT_BUILD_FLAG: &str = "--next-protocol";

/// One run of the `tidemark` command.
pub struct ProcessSpec {
    /// The name of the node or the tool.
    pub name: String,
    /// The address of its machine.
    pub ip: IpAddr,
    /// The subcommand and its flags.
    pub arguments: Vec<String>,
    /// The file to which its errors are appended.
    pub log_path: PathBuf,
}

/// Processes, networks and files.
pub trait Platform: Dialer {
    /// Starts a process, which is killed when the result is dropped.
    fn spawn_process(&self, spec: ProcessSpec) -> anyhow::Result<Arc<dyn Process>>;

    /// Connects `node_count` new machines.
    fn start_network(&self, node_count: usize) -> BoxFuture<'_, anyhow::Result<Box<dyn Network>>>;

    /// Creates a directory for the files of the run with `seed`.
    fn create_run_directory(&self, seed: u64) -> io::Result<PathBuf>;

    /// Adds `event` to the log of the faults of the run in `directory`.
    fn log_event(&self, directory: &Path, event: &str) -> io::Result<()>;

    /// Returns the files under `directory`, sorted by path. A missing directory has none.
    fn list_files(&self, directory: &Path) -> io::Result<Vec<PathBuf>>;

    /// Returns the content of a file.
    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>>;

    /// Creates or replaces a file, and creates its directories.
    fn write_file(&self, path: &Path, content: &[u8]) -> io::Result<()>;

    /// Moves a file or a directory.
    fn rename_path(&self, source: &Path, target: &Path) -> io::Result<()>;

    /// Removes a file, or a directory with its content.
    fn remove_path(&self, path: &Path) -> io::Result<()>;

    /// Discards some of the writes under `directory` that no fsync has covered, if the platform can.
    fn lose_unsynced_writes(&self, directory: &Path);
}

/// A running or finished process.
pub trait Process: Send + Sync {
    /// Returns a number that no other process of the run has.
    fn get_id(&self) -> u32;

    /// Waits for the exit status, which is `None` after a signal.
    fn wait_for_exit(&self) -> BoxFuture<'_, Option<i32>>;

    /// Sends SIGKILL and waits for the exit.
    fn kill(&self) -> BoxFuture<'_, anyhow::Result<()>>;

    /// Sends SIGSTOP and waits until all threads have stopped.
    fn pause(&self) -> BoxFuture<'_, anyhow::Result<()>>;

    /// Sends SIGCONT.
    fn resume(&self) -> anyhow::Result<()>;

    /// Makes writes to files fail, or ends that.
    fn set_disk_full(&self, is_full: bool) -> anyhow::Result<()>;

    /// Delays each task independently of the others, or ends that.
    fn set_overloaded(&self, is_overloaded: bool) -> anyhow::Result<()>;
}

/// The links between the machines of one cluster.
pub trait Network: Send + Sync {
    /// Returns `port` on the IP address of `node`.
    fn get_address(&self, node: usize, port: u16) -> SocketAddr;

    /// Sets the condition of `links`, or removes it.
    fn set_condition(&self, links: &[Link], condition: Option<Condition>);

    /// Leads new connections to the process of `node` that has `port_offset`, as a change of its DNS name would.
    fn redirect_address(&self, node: usize, port_offset: u16);

    /// Leads the connections to `address` to the proxy of `node`.
    fn add_alias(&mut self, address: SocketAddr, node: usize) -> anyhow::Result<()>;
}
