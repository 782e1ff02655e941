//! The settings of a coordinator.

use std::time::Duration;

/// The settings of a coordinator. All coordinators of a deployment should use the same.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "coordinator")]
pub struct Config {
    /// Create the coordinator group if no coordinator has data yet. Pass it on the first start only.
    #[arg(long)]
    pub initialize: bool,
    /// Run without waiting for unreachable coordinators. If this disk is not current, data can be lost.
    #[arg(long)]
    pub force_coordinator_rejoin: bool,
    /// The least interval between cuts. It grows with the round trip and the number of compute workers.
    #[arg(long, default_value = "10ms", value_parser = humantime::parse_duration)]
    pub tick: Duration,
    /// The interval between cuts after a second without writes, if it is longer than --tick.
    #[arg(long, default_value = "40ms", value_parser = humantime::parse_duration)]
    pub idle_tick: Duration,
    /// The longest time that a cut waits for healthy views; 0ms publishes at once [default: until they lag].
    #[arg(long, value_parser = humantime::parse_duration)]
    pub pace_limit: Option<Duration>,
    /// The silence after which a node is down and its views move.
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    pub node_timeout: Duration,
    /// The silence after which an ingest worker's log replicas are replaced.
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    pub log_replacement_timeout: Duration,
    /// The silence after which a frontend's holds are released.
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub hold_lease: Duration,
    /// The history that every collection keeps.
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub default_history: Duration,
    /// The history kept for resuming subscribers and for lagging views.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub resume_history: Duration,
    /// The number of replicas of a new log.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub log_replicas: u8,
    /// No cut gets an earlier timestamp, in milliseconds since 1970.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=crate::term::MAX_REQUESTED_TIMESTAMP))]
    pub min_timestamp: u64,
    /// Stands for --coordinators in the detection of copies, if those addresses change at every start.
    #[arg(long, hide = true)]
    pub location: Option<String>,
    /// For fault tests: a file with a signed number of milliseconds to add to the wall clock.
    #[arg(long, hide = true)]
    pub clock_offset_file: Option<std::path::PathBuf>,
    /// For fault tests: bind every view again after each change of the catalog, and exit if it differs from the stored one.
    #[arg(long, hide = true)]
    pub check_stored_views: bool,
}

/// Converts a duration to the unit of the state machines.
pub(crate) fn to_millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
