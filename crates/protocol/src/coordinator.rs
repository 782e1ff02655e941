//! What coordinators tell each other outside Raft.

use serde::{Deserialize, Serialize};

/// How long a coordinator takes to get answers from a majority of the coordinators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QuorumDelay {
    /// A third of its recent probes have taken this long.
    pub frequent_ms: u32,
    /// Several probes of a longer period have taken this long.
    pub repeated_ms: u32,
}

/// A coordinator's answer to a probe.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    /// `None` until it has enough samples.
    pub delay: Option<QuorumDelay>,
    /// Whether it has recently handed over the leadership.
    pub is_backing_off: bool,
    /// The length of its `--coordinators`.
    pub listed_count: usize,
    /// Whether it neither waits for a peer nor has an error of its disk.
    pub can_vote: bool,
}
