//! Random schedules of the faults that a topology must survive.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use tidemark_checker::harness::schedule::FaultKind::{self, *};
use tidemark_checker::harness::schedule::Target::{self, *};
use tidemark_checker::harness::schedule::{self, Fault, Step};
use tidemark_checker::harness::topology::{LANE_COUNT, MIN_REDUNDANT_COUNT, Topology};

const STEP_COUNTS: RangeInclusive<usize> = 2..=5;
/// The kinds of faults in one schedule. With few of them, a kind repeats and overlaps itself.
const KIND_COUNTS: RangeInclusive<usize> = 1..=6;
const MAX_OVERLAPPING_FAULTS: usize = 3;
/// Longer than the default history and the statement timeout of a run.
const FAULT_FREE_DURATION: Duration = Duration::from_secs(6);

/// Lists every kind of fault with each target to which it applies, in some topology.
pub fn list_fault_types() -> Vec<(FaultKind, Target)> {
    let mut types = schedule::list_fault_types();
    types.extend(
        Target::ALL.into_iter().flat_map(|target| [PacketLoss, Overload, PowerLoss].map(|kind| (kind, target))),
    );
    types.extend([Ingest, ReplicatedCompute, UnreplicatedCompute, Serving].map(|target| (Replacement, target)));
    types.extend([ClusterPowerLoss, Restore, Fork, DelayedOracleRequests].map(|kind| (kind, CoordinatorLeader)));
    types.extend([CoordinatorLeader, Ingest, ReplicatedCompute, Frontend, Serving].map(|target| (Burst, target)));
    types.extend([(EmptyFullDisk, Ingest), (ScarceMemory, Ingest)]);
    types.extend([CoordinatorLeader, Ingest, Frontend].map(|target| (RollingUpgrade, target)));
    types.extend([(StalledPublication, CoordinatorLeader), (PausedCommit, Frontend), (InterruptedCursor, Frontend)]);
    types.extend([CoordinatorFollower, Ingest].map(|target| (StartOnFullDisk, target)));
    types
}

fn count_nodes(topology: Topology, target: Target) -> usize {
    match target {
        CoordinatorLeader | CoordinatorFollower => topology.coordinator_count,
        Ingest => topology.ingest_count,
        ReplicatedCompute => topology.replicated_count,
        UnreplicatedCompute => topology.unreplicated_count,
        Frontend => topology.frontend_count,
        Serving => topology.serving_count,
    }
}

/// Returns how many nodes of the role of `target` a fault of `kind` needs.
fn count_required_nodes(kind: FaultKind, target: Target) -> usize {
    match (kind, target) {
        (Replacement, Ingest) => MIN_REDUNDANT_COUNT + 1,
        (Replacement, ReplicatedCompute) => 2 * LANE_COUNT,
        (Replacement, UnreplicatedCompute) => 2,
        (_, CoordinatorFollower) => MIN_REDUNDANT_COUNT,
        (ClusterRestart | ClusterPowerLoss | Restore | Fork | KillWhileIdle | DelayedOracleRequests, _) => 1,
        (_, CoordinatorLeader | Ingest) if kind.loses_data() || !kind.is_local() => MIN_REDUNDANT_COUNT,
        _ => 1,
    }
}

fn generate_fault(types: &[(FaultKind, Target)], kind: FaultKind) -> Fault {
    let targets = types.iter().filter(|(listed, _)| *listed == kind).map(|(_, target)| *target);
    // Long faults outlast hold leases and the timeout for replacing a log replica.
    let range_ms = if rand::random_bool(0.15) { 6000..9000 } else { 20..3000 };
    let duration = Duration::from_millis(rand::random_range(range_ms));
    Fault { kind, target: targets.choose(&mut rand::rng()).expect("the kind is listed"), duration }
}

/// Returns whether `fault` can join `step`: it needs a node of its own, and only one node may lose its data.
fn can_overlap(topology: Topology, step: &Step, fault: Fault) -> bool {
    let is_coordinator = |target| matches!(target, CoordinatorLeader | CoordinatorFollower);
    let has_same_role =
        |other: &&Fault| other.target == fault.target || (is_coordinator(other.target) && is_coordinator(fault.target));
    step.iter().all(|other| other.kind.is_local() && !(other.kind.loses_data() && fault.kind.loses_data()))
        && step.iter().filter(has_same_role).count() < count_nodes(topology, fault.target)
}

/// Draws a schedule from the thread's generator.
pub fn generate_schedule(topology: Topology) -> Vec<Step> {
    let (mut random, mut types) = (rand::rng(), list_fault_types());
    types.retain(|&(kind, target)| count_required_nodes(kind, target) <= count_nodes(topology, target));
    let needs_followers = |kind, target| kind == ZoneLoss || (kind == CoordinatorPartition && target != Ingest);
    types.retain(|&(kind, target)| !needs_followers(kind, target) || topology.coordinator_count >= MIN_REDUNDANT_COUNT);
    let is_redundant = topology.coordinator_count.min(topology.ingest_count) >= MIN_REDUNDANT_COUNT;
    // With spare workers, it would take over a hundred restarts.
    types.retain(|(kind, _)| *kind != RollingUpgrade || (is_redundant && topology.spare_count == 0));
    let kinds: BTreeSet<FaultKind> = types.iter().map(|(kind, _)| *kind).collect();
    let mut first_kinds = kinds.iter().copied().sample(&mut random, rand::random_range(KIND_COUNTS));
    // A burst tries the most interleavings per CPU second.
    first_kinds.extend(rand::random_bool(0.5).then_some(Burst));
    let local_kinds = kinds.into_iter().filter(|kind| kind.is_local());
    let overlapping_kinds = local_kinds.sample(&mut random, rand::random_range(KIND_COUNTS));
    let mut choose_fault =
        |kinds: &[FaultKind]| generate_fault(&types, *kinds.choose(&mut random).expect("there is a kind"));
    let generate_step = |_| {
        let mut step = vec![choose_fault(&first_kinds)];
        for _ in 0..rand::random_range(0..MAX_OVERLAPPING_FAULTS) {
            let fault = choose_fault(&overlapping_kinds);
            if can_overlap(topology, &step, fault) {
                step.push(fault);
            }
        }
        step
    };
    // Until the first fault, no error is excused.
    let first_step = vec![Fault { kind: NoFault, target: Frontend, duration: FAULT_FREE_DURATION }];
    let steps = (0..rand::random_range(STEP_COUNTS)).map(generate_step);
    rand::random_bool(0.2).then_some(first_step).into_iter().chain(steps).collect()
}
