//! The ingest role: replicated logs, and the tables that cuts derive from them.
//!
//! A worker runs one replica of each log that the metadata assigns to it. The leader of a log
//! validates and appends transactions, and reports the committed position to the coordinator. Every
//! replica applies the coordinator's cuts to its tables, which the data plane serves.
//!
//! # Invariant
//!
//! A replica's tables at time `t` are a function of the cuts up to `t` and of the log entries that
//! those cuts name. A cut names an entry by term and index, so any replica that holds the entry holds
//! the right prefix, whatever it knows about leadership and however old its disk was at its start.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod checkpoint;
mod closed_replicas;
mod disk_table;
mod frontiers;
mod intermediate_rows;
mod load;
mod memory_grants;
mod protocol;
mod relative_changes;
mod replica;
mod row_file;
mod sequential_recovery;
mod table_writer;
mod tables;
mod worker;

use tidemark_client::NodeContext;
use tidemark_runtime::ThreadPriority;
use tidemark_runtime::pool::{self, PoolConfig};

/// The settings of an ingest worker.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "ingest")]
pub struct Config {
    /// A log is checkpointed once this many bytes, and at least the size of its last checkpoint,
    /// have been written to it.
    #[arg(long, env = "TIDEMARK_CHECKPOINT_BYTES", default_value_t = 64 << 20)]
    pub checkpoint_bytes: u64,
    /// Writers wait while this many bytes of a log are appended but not yet applied.
    #[arg(long, env = "TIDEMARK_MAX_UNCUT_BYTES", default_value_t = 8 << 20)]
    pub max_uncut_bytes: usize,
    /// Writes are refused while this many bytes wait for one log.
    #[arg(long, env = "TIDEMARK_MAX_QUEUED_WRITE_BYTES", default_value_t = 128 << 20)]
    pub max_queued_write_bytes: usize,
    /// Writes other than deletions wait, and are then refused, if they would take the worker's memory beyond this
    /// [default: --memory-limit-bytes less an eighth, or less 512 MiB if that is more].
    #[arg(long)]
    pub write_memory_limit_bytes: Option<usize>,
    /// The priority of the threads that validate writes and apply cuts: normal, batch, batch+N or idle.
    // `batch` lets readers preempt these threads. It is off because they are on the path of every
    // acknowledgment; try it when reads wait for cores (journal/decisions/log-throughput.md).
    #[arg(long, default_value = "normal")]
    pub log_thread_priority: ThreadPriority,
    /// The settings of the tables' indexes and history.
    #[command(flatten)]
    pub host: tidemark_dataplane::HostConfig,
}

/// Runs an ingest worker. It returns only on an error that a restart or an operator must resolve.
pub async fn run(context: NodeContext, config: Config) -> anyhow::Result<()> {
    pool::start(PoolConfig { foreground_priority: config.log_thread_priority, ..PoolConfig::default() });
    worker::run_worker(context, config).await
}
