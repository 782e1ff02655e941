//! Schedules that once failed. Any change of the server changes what a seed does, so these do not depend on one.

use std::time::Duration;

use tidemark_checker::harness::schedule::FaultKind::{self, *};
use tidemark_checker::harness::schedule::Target::{self, *};
use tidemark_checker::harness::schedule::{Fault, Step};

/// The seed that runs [`build_schedule`] on the default cluster.
pub const REGRESSION_SEED: u64 = 0;
/// Longer than the node timeout.
const FAULT_DURATION: Duration = Duration::from_secs(3);

const FAULTS: &[(FaultKind, Target)] = &[
    // A node exited when it could not write its identity.
    (StartOnFullDisk, CoordinatorFollower),
    (StartOnFullDisk, Ingest),
    // A paused worker was excluded and exited, although only it had the last cut's entries.
    (StaleMajority, Ingest),
    // A worker exited when it could not create the directory of a log.
    (EmptyFullDisk, Ingest),
    // That worker is still rejoining, and could not do so without dialing the leader.
    (RefusedConnections, Ingest),
];

pub fn build_schedule() -> Vec<Step> {
    FAULTS.iter().map(|&(kind, target)| vec![Fault { kind, target, duration: FAULT_DURATION }]).collect()
}
