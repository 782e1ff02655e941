//! Faults as data, and seeded schedules of them.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::gaps::Probe;

/// What a fault does to its node. Each is undone after its duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum FaultKind {
    /// Nothing, as a baseline.
    NoFault,
    /// SIGKILL and a restart.
    Kill,
    /// SIGSTOP and SIGCONT.
    Pause,
    /// The node neither sends to nor receives from other nodes.
    Partition,
    /// The node sends but does not receive.
    InboundPartition,
    /// The node receives but does not send.
    OutboundPartition,
    /// A random half of the node's links is blocked.
    PartialPartition,
    /// Each of the node's links gets a random delay of up to 200 ms.
    Delay,
    /// The node's connections are closed ten times.
    ConnectionReset,
    /// The node is killed five times, each time shortly after it starts.
    CrashLoop,
    /// The node's links lose packets.
    PacketLoss,
    /// The node's tasks wait for a core, each for a random time. Only the simulator has this fault and the next.
    #[value(skip)]
    Overload,
    /// A restart of the node's machine, without some of the writes that no fsync has covered.
    #[value(skip)]
    PowerLoss,
    /// A restart with an empty data directory.
    EmptyDisk,
    /// The same, and the disk is full from the registration on. Only the simulator has this fault.
    #[value(skip)]
    EmptyFullDisk,
    /// The same, and the disk is full from the start. Only the simulator has this fault.
    #[value(skip)]
    StartOnFullDisk,
    /// A restart with an earlier copy of the data directory.
    RolledBackDisk,
    /// A restart without the end of each log.
    TornTail,
    /// A restart with a wrong byte near the end of each log.
    CorruptTail,
    /// A restart with a zeroed sector or a wrong bit in the middle of each log.
    CorruptLog,
    /// The same in each checkpoint.
    CorruptCheckpoint,
    /// Every write to a file fails.
    FullDisk,
    /// The clock jumps an hour ahead, and those of the other coordinators follow later.
    ClockForward,
    /// The clock jumps an hour back, and returns.
    ClockBackward,
    /// Leaders are paused in turn, until the first one leads again.
    RegainedLeadership,
    /// Delays under which one frontend hears a new read timestamp long before a majority does.
    OracleSkew,
    /// Delays under which the quorum of one frontend includes a register that lacks the latest read timestamp.
    StaleRegister,
    /// One frontend's requests reach the coordinators 100 ms late, so that timestamps are later than the uppers of
    /// prefetched replies. DDL is suspended, because it discards those replies. No seeded schedule has this fault.
    DelayedOracleRequests,
    /// The coordinators' messages to the frontend are held back while another one runs DDL, again and again. A write that
    /// skips the oracle then starts from the outdated catalog.
    DelayedFeed,
    /// Entries commit without one follower. Then the leader is cut off and the other follower's disk is
    /// rolled back, so that a majority lacks them.
    StaleMajority,
    /// The same on the coordinators, with DDL as the last of those entries. A frontend restarts meanwhile,
    /// and its first answer must reflect that DDL.
    StaleCatalog,
    /// The link between the node and the coordinator leader is blocked in one direction or both, until every session has
    /// succeeded and the node is listed as up after the node timeout.
    CoordinatorPartition,
    /// The coordinator leader and the ingest workers cannot reach each other. This fault and the next five last at least
    /// until the node leads nothing and every session has succeeded.
    IngestPartition,
    /// A log leader and one frontend cannot reach each other.
    FrontendPartition,
    /// The links of a log leader have a delay of 100 ms, except those to its followers, which thus keep it. A
    /// coordinator has that delay on all links that it sends on.
    SlowNetwork,
    /// A leader runs for a tenth of the time, in pauses that are too short for an election.
    SlowProcessor,
    /// The leader of a log or of the coordinators dials other nodes, but closes the connections that they dial.
    RefusedConnections,
    /// The same, but new connections hang.
    UnacceptedConnections,
    /// The node is killed, and so is the worker that takes over its views.
    KillDuringHydration,
    /// The node and a worker of the other lane are killed, so that streams must cross lanes.
    KillInEachLane,
    /// All compute workers restart without a history budget, and every file that they write gets a wrong byte.
    DamagedSpills,
    /// All ingest and compute workers restart without space for any history file, and again with it.
    FullHistoryDisks,
    /// The node is killed and restarted while nothing is written, so that cuts are less frequent.
    KillWhileIdle,
    /// Every node is killed at once.
    ClusterRestart,
    /// A second process starts under the node's name with an empty disk. The first must exit.
    DuplicateProcess,
    /// The same while the first is paused. It resumes when the other members of its Raft groups cannot reach each
    /// other, so that it could form a majority without the last commits.
    DuplicateOfPausedProcess,
    /// A restart with the data directory of another deployment, which the node must refuse.
    ForeignDirectory,
    /// The changes of tables reach the unreplicated cluster 200 ms late, so that all its views lag.
    DelayedInputs,
    /// A further table is written faster than its two views can process it, until backpressure has drained their backlog.
    OverloadedViews,
    /// One view gets a backlog of minutes, and must answer reads by skipping it.
    LaggingView,
    /// Views start to lag, and then the coordinators reach every node but each other.
    QuorumPartition,
    /// The other two coordinators are killed or paused for longer than a table retains its history.
    QuorumLoss,
    /// The node is cut off, and another ingest worker restarts. Writes must resume before the node returns.
    RestartWithoutPeer,
    /// The same with an older disk, after the two have committed entries that no cut names.
    RollbackWithoutPeer,
    /// A coordinator is cut off from the others until it no longer votes. Another one restarts, half of the time with a disk
    /// from before that, and service must resume.
    RestartWithoutVoter,
    /// The same with a second process on such a disk in place of the restart. The first process then resumes, and reaches
    /// only a frontend and the coordinator that has missed its successor, which half of the time votes again.
    DuplicateWithoutVoter,
    /// Three coordinators become five, unseen by one frontend. Service must continue while two of the first are cut off with
    /// that frontend. It must be the first fault of its schedule, and no seeded one has it.
    CoordinatorGrowth,
    /// Half of the nodes restart in turn with the next protocol version, and return to the old one. Then all do the first, and
    /// the version is activated. No read on another frontend may fail. It needs a second build, so no seeded schedule has it.
    #[value(skip)]
    RollingUpgrade,
    /// Once no zone is indispensable, all nodes in the node's zone are killed or cut off. Every log must accept writes, and
    /// a replicated view must answer, before they return.
    ZoneLoss,
    /// Each ingest worker in turn is down for longer than the node timeout, and returns with an empty disk.
    WitnessReplacement,
    /// In a second deployment, DDL runs while most witnesses are down. If it is acknowledged, they return with coordinators
    /// on copies from before it, which must serve nothing.
    RollbackWithoutWitnesses,
    /// The same with a minority, which returns together with a witness on an empty disk.
    RollbackWithEmptyWitness,
    /// The same without any witness, but with a frontend that has been paused since the copies.
    RollbackWithPausedFrontend,
    /// The other serving workers are killed, and restarted once the node has all key ranges.
    KillOtherServingWorkers,
    /// All serving workers are killed, and restarted once every session has succeeded without them.
    KillAllServingWorkers,
    /// Every view gets another number of partitions. It acts on no node, and only [`add_repartitioning`] schedules it.
    #[value(skip)]
    Repartition,
    /// Every machine loses power at once. Only the simulator has this fault and those below.
    #[value(skip)]
    ClusterPowerLoss,
    /// Many short faults on the nodes of the node's role and on a few others, which also hit their recoveries.
    #[value(skip)]
    Burst,
    /// The node is drained, leaves the deployment, and joins it again.
    #[value(skip)]
    Replacement,
    /// A backup is taken and restored into another deployment.
    #[value(skip)]
    Restore,
    /// A copy of all data directories starts as another deployment.
    #[value(skip)]
    Fork,
    /// The coordinators cannot reach each other for longer than the lifetime of a write, from a moment at which cuts are
    /// replicated but unpublished.
    #[value(skip)]
    StalledPublication,
    /// A frontend is paused before it reads a `COMMIT`, for longer than the check of that commit on another one takes.
    #[value(skip)]
    PausedCommit,
    /// In a second deployment, a table, an index and a view fill the memory of a follower and of a compute worker.
    #[value(skip)]
    ScarceMemory,
    /// A frontend loses its connections to the ingest workers between the fetches of a cursor.
    #[value(skip)]
    InterruptedCursor,
}

impl FaultKind {
    /// Returns whether the node loses data that it has acknowledged.
    pub fn loses_data(self) -> bool {
        (Self::EmptyDisk..=Self::CorruptCheckpoint).contains(&self)
    }

    /// Returns whether the fault acts on no other node than its own.
    pub fn is_local(self) -> bool {
        self <= Self::ClockBackward
    }
}

/// Selects a node when its fault starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Target {
    /// The leader of the coordinators.
    CoordinatorLeader,
    /// Another coordinator.
    CoordinatorFollower,
    /// An ingest worker that leads a log.
    Ingest,
    /// A compute worker of the cluster with replication factor 2.
    ReplicatedCompute,
    /// The compute worker with the largest view of the cluster with replication factor 1.
    UnreplicatedCompute,
    /// A frontend.
    Frontend,
    /// A serving worker.
    Serving,
}

impl Target {
    /// All targets.
    pub const ALL: [Self; 7] = [
        Self::CoordinatorLeader,
        Self::CoordinatorFollower,
        Self::Ingest,
        Self::ReplicatedCompute,
        Self::UnreplicatedCompute,
        Self::Frontend,
        Self::Serving,
    ];

    /// Returns the longest acceptable gap of `probe` when this node is killed, paused or partitioned.
    /// Probes that should not notice the fault get 250 ms. A frontend's clients choose their own timeouts.
    pub fn get_gap_limit(self, probe: Probe) -> Option<Duration> {
        use Probe::*;
        let limit_ms = match (self, probe) {
            (Self::Frontend, _) => return None,
            (
                Self::CoordinatorLeader | Self::CoordinatorFollower,
                TableRead | ReplicatedViewRead | UnreplicatedViewRead,
            ) => 50,
            (Self::CoordinatorLeader | Self::CoordinatorFollower, _) => 1000,
            (Self::Ingest, Write | LeastAffectedWrite) => 1000,
            (Self::UnreplicatedCompute, UnreplicatedViewRead | UnreplicatedViewProgress) => 5000,
            _ => 250,
        };
        Some(Duration::from_millis(limit_ms))
    }
}

/// One fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// To which node.
    pub target: Target,
    /// For how long.
    pub duration: Duration,
}

/// Faults that overlap. The cluster must recover after each step.
pub type Step = Vec<Fault>;

/// Lists every kind of fault with each target to which it applies.
pub fn list_fault_types() -> Vec<(FaultKind, Target)> {
    use FaultKind::*;
    let mut types = Vec::new();
    let mut add_types = |kinds: &[FaultKind], targets: &[Target]| {
        types.extend(targets.iter().flat_map(|target| kinds.iter().map(|kind| (*kind, *target))));
    };
    add_types(&[Kill, Pause, Partition, InboundPartition, OutboundPartition], &Target::ALL);
    add_types(&[PartialPartition, Delay, ConnectionReset, CrashLoop], &Target::ALL);
    add_types(&[EmptyDisk, RolledBackDisk, TornTail, CorruptTail, CorruptLog, FullDisk], &Target::ALL[..3]);
    add_types(&[CorruptCheckpoint], &[Target::Ingest]);
    add_types(&[ClockForward, ClockBackward, RegainedLeadership], &[Target::CoordinatorLeader]);
    add_types(&[OracleSkew, StaleRegister, StaleMajority, ClusterRestart], &[Target::CoordinatorLeader]);
    add_types(&[StaleMajority], &[Target::Ingest]);
    add_types(&[StaleCatalog], &[Target::CoordinatorLeader]);
    add_types(&[CoordinatorPartition, FrontendPartition, SlowNetwork, SlowProcessor], &[Target::Ingest]);
    add_types(&[CoordinatorPartition], &[Target::Frontend, Target::UnreplicatedCompute]);
    add_types(&[IngestPartition, SlowNetwork, SlowProcessor], &[Target::CoordinatorLeader]);
    add_types(&[KillDuringHydration, DelayedInputs, OverloadedViews, LaggingView], &[Target::UnreplicatedCompute]);
    add_types(&[KillWhileIdle], &[Target::CoordinatorLeader, Target::Ingest, Target::UnreplicatedCompute]);
    add_types(&[RefusedConnections, UnacceptedConnections], &[Target::CoordinatorLeader, Target::Ingest]);
    add_types(&[DuplicateProcess, DuplicateOfPausedProcess], &Target::ALL);
    add_types(&[KillInEachLane, DamagedSpills, FullHistoryDisks], &[Target::ReplicatedCompute]);
    add_types(&[ForeignDirectory], &Target::ALL[..3]);
    add_types(&[QuorumPartition, QuorumLoss], &[Target::CoordinatorLeader]);
    add_types(&[RestartWithoutVoter, DuplicateWithoutVoter], &Target::ALL[..2]);
    add_types(&[QuorumLoss], &[Target::CoordinatorFollower]);
    add_types(&[RestartWithoutPeer, RollbackWithoutPeer], &[Target::Ingest]);
    add_types(&[WitnessReplacement, ZoneLoss], &[Target::Ingest]);
    add_types(
        &[RollbackWithoutWitnesses, RollbackWithEmptyWitness, RollbackWithPausedFrontend],
        &[Target::CoordinatorLeader],
    );
    add_types(&[DelayedFeed], &[Target::Frontend]);
    add_types(&[KillOtherServingWorkers, KillAllServingWorkers], &[Target::Serving]);
    types
}

/// Returns at least `fault_count` faults, without repeating a type before all have occurred.
///
/// A quarter of the steps overlap two faults. No step destroys data on two members of one group. An even `seed`
/// targets no serving worker, so that it runs the default deployment, in which compute workers answer the lookups.
pub fn generate_schedule(seed: u64, fault_count: usize) -> Vec<Step> {
    let mut types = list_fault_types();
    types.retain(|(_, target)| *target != Target::Serving || !seed.is_multiple_of(2));
    generate_steps(&types, seed, fault_count)
}

fn generate_steps(types: &[(FaultKind, Target)], seed: u64, fault_count: usize) -> Vec<Step> {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut steps, mut pending) = (Vec::<Step>::new(), Vec::new());
    let mut overlapping = types.to_vec();
    overlapping.retain(|(kind, _)| kind.is_local() && !kind.loses_data());
    while steps.iter().map(Vec::len).sum::<usize>() < fault_count {
        let Some(first) = pending.pop() else {
            pending = types.to_vec();
            pending.shuffle(&mut random);
            continue;
        };
        let second = overlapping.choose(&mut random).filter(|_| first.0.is_local() && random.random_bool(0.25));
        let step = std::iter::once(first).chain(second.copied()).map(|(kind, target)| {
            // Long faults outlast hold leases and the timeout for replacing a log replica.
            let range_ms = if random.random_bool(0.12) { 6000..9000 } else { 50..3000 };
            Fault { kind, target, duration: Duration::from_millis(random.random_range(range_ms)) }
        });
        steps.push(step.collect());
    }
    steps
}

/// Returns the first steps of the schedule of `seed`, in which every type of fault occurs.
pub fn generate_complete_schedule(seed: u64) -> Vec<Step> {
    let types = list_fault_types();
    let mut steps = generate_steps(&types, seed, 2 * types.len());
    steps.truncate(types.len());
    steps
}

/// Returns `steps` after a step that partitions the views, with a repartitioning during every second one.
pub fn add_repartitioning(mut steps: Vec<Step>) -> Vec<Step> {
    let fault = Fault { kind: FaultKind::Repartition, target: Target::Frontend, duration: Duration::ZERO };
    steps.insert(0, Vec::new());
    steps.iter_mut().step_by(2).for_each(|step| step.push(fault));
    steps
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_schedule_is_reproducible_and_has_every_fault_type() {
        let schedule = generate_complete_schedule(7);
        assert_eq!(schedule, generate_complete_schedule(7));
        for fault_type in list_fault_types() {
            assert!(schedule.iter().any(|step| (step[0].kind, step[0].target) == fault_type), "{fault_type:?}");
        }
        assert!(schedule.iter().all(|step| step.iter().filter(|fault| fault.kind.loses_data()).count() <= 1));
    }
}
