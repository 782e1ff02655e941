//! The compute role: maintenance of materialized views.
//!
//! A worker follows the placements in the metadata. For each of its views it follows the inputs'
//! update streams, steps a dataflow, and appends the output to a partition that peeks and
//! downstream streams read. It persists nothing and never sees a cut: progress arrives on streams.
//!
//! **Invariant:** a view's upper passes `t` only after its exact changes at `t` are in its
//! partition. A failure that is not a function of the inputs, such as a memory limit, therefore
//! never becomes an update. The replica refuses requests with that error until it is rebuilt.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod backlog;
mod copies;
mod definition_gate;
mod error_set;
mod frontiers;
mod history;
mod hydration;
mod idle;
mod input_sinces;
mod load;
mod pipeline;
mod replay;
mod replay_plan;
mod skipping;
mod stage;
mod transaction_snapshots;
mod transition;
mod view;
mod view_memory;
mod worker;

use std::time::Duration;

use tidemark_client::NodeContext;
use tidemark_dataplane::HostConfig;
use tidemark_runtime::ThreadPriority;
use tidemark_runtime::pool::{self, PoolConfig};

/// The settings of a compute worker.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// The largest operator state of one view. A view that exceeds it stops and is retried later.
    #[arg(long, default_value_t = 8 << 30)]
    pub view_memory_limit_bytes: usize,
    /// The rows and operator state of all views of this worker. Past it the largest view stops and is retried later.
    /// By default, only --memory-limit-bytes limits them.
    #[arg(long)]
    pub total_view_memory_limit_bytes: Option<usize>,
    /// The bytes of rows and indexes that a serving worker holds. While its ranges move, it can need three times as much.
    #[arg(long, default_value_t = 4 << 30)]
    pub copy_bytes: usize,
    /// How far before the present a rebuilt view starts. Older history is restored separately.
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub rebuild_lookback: Duration,
    /// How long after its snapshot a new replica delays a move and /readyz, while earlier times are held.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub hold_wait_timeout: Duration,
    /// The threads on which each join or aggregation of a view computes a large snapshot. With 0, it uses
    /// the thread of the view.
    #[arg(long, default_value_t = select_snapshot_thread_count())]
    pub snapshot_threads: usize,
    /// The settings of the threads that step views.
    #[command(flatten)]
    pub scheduler: SchedulerConfig,
    /// The settings of the services that read views.
    #[command(flatten)]
    pub host: HostConfig,
}

/// The settings of a compute worker's CPU pool.
#[derive(Clone, Debug, clap::Args)]
pub struct SchedulerConfig {
    /// How long a view may wait behind other views before another thread wakes.
    #[arg(long, default_value_t = PoolConfig::default().batch_delay.into())]
    pub view_stall_threshold: humantime::Duration,
    /// The priority of the threads that step current views: normal, batch, batch+NICE or idle.
    #[arg(long, default_value = "batch")]
    pub view_priority: ThreadPriority,
    /// The estimated processor time after which a step continues in the background.
    #[arg(long, default_value_t = Duration::from_nanos(PoolConfig::default().max_foreground_work).into())]
    pub expensive_step_threshold: humantime::Duration,
    /// The priority of the threads for expensive steps, hydration and long scans. `idle` isolates the
    /// other views best (journal/decisions/view-scheduling.md), but starves these on a saturated machine; use
    /// it where a core is always free.
    #[arg(long, default_value = "batch+10")]
    pub expensive_view_priority: ThreadPriority,
}

impl SchedulerConfig {
    /// Returns the settings of the pool.
    pub fn build_pool_config(&self) -> PoolConfig {
        PoolConfig {
            foreground_priority: self.view_priority,
            background_priority: self.expensive_view_priority,
            max_foreground_work: self.expensive_step_threshold.as_nanos().try_into().unwrap_or(u64::MAX),
            batch_delay: self.view_stall_threshold.into(),
            ..PoolConfig::default()
        }
    }
}

/// Leaves a core each to the view's thread and to the writer of its output. One shard gains nothing.
fn select_snapshot_thread_count() -> usize {
    match tidemark_runtime::thread::get_core_count() {
        ..4 => 0,
        core_count => (core_count - 2).min(4),
    }
}

/// Runs a compute worker until its connection to the coordinators is closed for good.
pub async fn run(context: NodeContext, config: Config) -> anyhow::Result<()> {
    pool::start(config.scheduler.build_pool_config());
    tidemark_runtime::spawn(worker::run_worker(context, config)).await?
}
