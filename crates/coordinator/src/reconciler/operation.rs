//! An operation builds replicas. Policies propose it, and the reconciler decides when it starts.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::metadata::MetadataChange;
use tidemark_protocol::operation::{Cause, OperationDescription, Subject, Wait};
use tidemark_repr::NodeId;
use tidemark_timeline::Lane;

use crate::generations::Repartition;

/// What an operation may use, and what it waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Reads or retained history wait for it, so it starts at once. The workers queue its snapshots.
    Immediate,
    /// It has a reserved share of the cores, also if the load leaves none spare.
    Reserved,
    /// It has that share too, but pauses when lag rises and stays in one lane.
    Requested,
    /// It also needs spare cores, and lets all others go first.
    Optional,
}

/// What an operation needs of one node, or of several.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Demand {
    /// The CPU time of reading and loading snapshots.
    pub snapshot_cpu_us: u64,
    /// The bytes of snapshots that are sent or received.
    pub transfer_bytes: u64,
    /// The size of the new replicas.
    pub memory_bytes: u64,
    /// What the new replicas need to keep up.
    pub steady_millicores: u64,
    /// What the replicas use that the new ones replace.
    pub replaced_millicores: u64,
}

impl std::ops::AddAssign for Demand {
    fn add_assign(&mut self, other: Self) {
        self.snapshot_cpu_us += other.snapshot_cpu_us;
        self.transfer_bytes += other.transfer_bytes;
        self.memory_bytes = self.memory_bytes.saturating_add(other.memory_bytes);
        self.steady_millicores += other.steady_millicores;
        self.replaced_millicores += other.replaced_millicores;
    }
}

/// The demand on each source and target.
pub(crate) type Demands = BTreeMap<NodeId, Demand>;

/// The index of a hash range, which is 0 for a log, and the worker of one of its replicas.
pub(crate) type Replica = (usize, NodeId);

#[derive(Clone, Debug)]
pub(crate) struct Operation {
    pub subject: Subject,
    pub cause: Cause,
    /// The utilization of the busiest thread of a view that limits its readers or writers, if the operation is an
    /// automatic split of that view.
    pub bottleneck_percent: Option<u64>,
    /// The replicas that it builds.
    pub targets: Vec<Replica>,
    /// The replica that is to leave afterwards, if the placement does not determine that.
    pub replaced: Option<Replica>,
    /// The lanes of `targets`, if the view has a replica in each lane.
    pub lanes: BTreeSet<Lane>,
    pub demands: Demands,
}

impl Operation {
    pub(crate) fn get_priority(&self) -> Priority {
        match self.cause {
            Cause::Hydration | Cause::LostLastReplica => Priority::Immediate,
            Cause::LostRedundancy | Cause::Overload => Priority::Reserved,
            Cause::MissingLane | Cause::SharedZone | Cause::Drain | Cause::PartitionsOption | Cause::MemoryShortage => {
                Priority::Requested
            }
            Cause::HighCost | Cause::LowCost | Cause::UnevenLoad => Priority::Optional,
        }
    }

    pub(super) fn build_description(&self, wait: Option<Wait>) -> OperationDescription {
        let mut total = Demand::default();
        self.demands.values().for_each(|demand| total += *demand);
        OperationDescription {
            subject: self.subject,
            cause: self.cause,
            targets: BTreeSet::from_iter(self.targets.iter().map(|(_, node)| *node)).into_iter().collect(),
            lane: self.lanes.first().copied().filter(|_| self.lanes.len() == 1),
            wait,
            cpu_us: total.snapshot_cpu_us,
            // Each byte counts on its source and on its target.
            transfer_bytes: total.transfer_bytes / 2,
            memory_bytes: total.memory_bytes,
        }
    }
}

/// How an operation starts.
pub(crate) enum Action {
    Change(Vec<MetadataChange>),
    /// Adds a generation whose replicas are the operation's targets, once its stages are planned.
    AddGeneration(Repartition),
    /// The policy knows that it cannot start.
    Wait(Wait),
}

/// What the policies ask for in one review.
#[derive(Default)]
pub(crate) struct Proposals {
    /// The changes that copy no data, such as the removal of a replica. They need no admission.
    pub changes: Vec<MetadataChange>,
    /// Each one is valid whichever of the others start, because no two change the same replicas.
    pub operations: Vec<(Operation, Action)>,
}

impl Proposals {
    /// Proposes `operation`, as a part of the previous one if that has the same subject, cause and lanes. Their replicas
    /// then start together, and share the scans of their sources.
    pub(crate) fn merge_operation(&mut self, operation: Operation, change: MetadataChange) {
        match self.operations.last_mut() {
            Some((last, Action::Change(changes)))
                if (last.subject, last.cause, &last.lanes)
                    == (operation.subject, operation.cause, &operation.lanes) =>
            {
                last.targets.extend(operation.targets);
                operation
                    .demands
                    .into_iter()
                    .for_each(|(node, demand)| *last.demands.entry(node).or_default() += demand);
                changes.push(change);
            }
            _ => self.operations.push((operation, Action::Change(vec![change]))),
        }
    }
}
