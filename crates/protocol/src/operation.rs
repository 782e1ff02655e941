//! The operations with which the coordinator's reconciler builds replicas, as operators see them.

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, LogId, NodeId};
use tidemark_timeline::Lane;

/// What an operation builds replicas of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// A log with its tables.
    Log(LogId),
    /// A view, and the identifier of one of its generations.
    View(CollectionId, u32),
}

/// Why an operation is needed. Operations with an earlier cause start first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// A view is new or starts to retain history, a worker has restarted, or an earlier leader has placed the replica.
    Hydration,
    /// No replica of a range runs.
    LostLastReplica,
    /// Fewer replicas run than the replication factor requires.
    LostRedundancy,
    /// A view cannot keep up with its partitions.
    Overload,
    /// A range has no replica in one lane.
    MissingLane,
    /// One zone has a majority of a log, or all replicas of a range.
    SharedZone,
    /// A worker drains.
    Drain,
    /// The `PARTITIONS` option has changed.
    PartitionsOption,
    /// Another view of the same worker has stopped at its memory limit.
    MemoryShortage,
    /// A range is so expensive or large that it delays writers or rebuilds.
    HighCost,
    /// Fewer ranges would suffice.
    LowCost,
    /// Workers have too different shares of the views.
    UnevenLoad,
}

impl Cause {
    /// Returns the kind of the operation and its reason, as `tidemark.operations` shows them.
    pub fn get_labels(self) -> (&'static str, &'static str) {
        match self {
            Self::Hydration => ("build", "hydration"),
            Self::LostLastReplica => ("rebuild", "no replica"),
            Self::LostRedundancy => ("rebuild", "lost redundancy"),
            Self::Overload => ("split", "overload"),
            Self::MissingLane => ("replicate", "missing lane"),
            Self::SharedZone => ("move", "shared zone"),
            Self::Drain => ("move", "drain"),
            Self::PartitionsOption => ("repartition", "partitions option"),
            Self::MemoryShortage => ("move", "memory shortage"),
            Self::HighCost => ("split", "high cost"),
            Self::LowCost => ("merge", "low cost"),
            Self::UnevenLoad => ("move", "uneven load"),
        }
    }
}

/// What keeps an operation from starting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitReason {
    /// The replica fits on no worker, also once the running operations have ended.
    Memory,
    /// Running operations have reserved the memory.
    ReservedMemory,
    /// The cores of a source or a target have too little spare time.
    Cpu,
    /// Running operations transfer too many bytes to or from a host.
    Network,
    /// More replicas are late than usual.
    Lag,
    /// Operations run in the other lane.
    Lane,
    /// A more urgent operation waits, or another one changes the same view.
    OtherOperation,
    /// A source or a target has not reported its capacity or its sizes to this leader.
    Measurement,
    /// The stages of the view are being planned.
    Plan,
}

impl WaitReason {
    /// Returns the name that `tidemark.operations` shows.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Memory => "memory",
            Self::ReservedMemory => "reserved memory",
            Self::Cpu => "cpu",
            Self::Network => "network",
            Self::Lag => "lag",
            Self::Lane => "lane",
            Self::OtherOperation => "other operation",
            Self::Measurement => "measurement",
            Self::Plan => "plan",
        }
    }
}

/// A [`WaitReason`], with the node that it applies to if there is one.
pub type Wait = (WaitReason, Option<NodeId>);

/// A running or waiting operation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OperationDescription {
    /// What it builds replicas of.
    pub subject: Subject,
    /// Why it is needed.
    pub cause: Cause,
    /// The workers of the new replicas.
    pub targets: Vec<NodeId>,
    /// The lane that it keeps other operations in, if there is exactly one.
    pub lane: Option<Lane>,
    /// `None` if it runs.
    pub wait: Option<Wait>,
    /// The estimated CPU time of its snapshots on all nodes.
    pub cpu_us: u64,
    /// The estimated size of its snapshots.
    pub transfer_bytes: u64,
    /// The estimated memory of the new replicas.
    pub memory_bytes: u64,
}

impl OperationDescription {
    /// Returns whether no worker has the memory for one of its replicas.
    pub fn is_unplaceable(&self) -> bool {
        matches!(self.wait, Some((WaitReason::Memory, _)))
    }
}
