//! Scenarios that once failed. Any change of the server changes what a seed draws, so the first seeds run these instead.

use std::time::Duration;

use tidemark_checker::harness::schedule::FaultKind::{self, *};
use tidemark_checker::harness::schedule::Target::{self, *};
use tidemark_checker::harness::schedule::{Fault, Step};
use tidemark_checker::harness::topology::Topology;

pub struct Regression {
    pub topology: Topology,
    /// The probability and the longest delay in milliseconds of packets, fsyncs and ready tasks.
    pub stalls: [(f64, u64); 3],
    /// The probability of each session, and the factor of its pauses.
    pub load: (f64, u32),
    pub node_flags: &'static [(&'static str, &'static str)],
    /// Whether the workers exceed their history budget, on small disks.
    pub has_history_pressure: bool,
    /// Each fault has its duration in milliseconds.
    steps: &'static [&'static [(FaultKind, Target, u64)]],
}

impl Regression {
    pub fn build_schedule(&self) -> Vec<Step> {
        let build_fault =
            |&(kind, target, duration_ms)| Fault { kind, target, duration: Duration::from_millis(duration_ms) };
        self.steps.iter().map(|step| step.iter().map(build_fault).collect()).collect()
    }
}

/// The seed whose run outlasts the resume history. That takes too long for all of them.
pub const RESUME_HOLD_SEED: u64 = 10;

/// The index is the seed.
pub const REGRESSIONS: &[Regression] = &[
    Regression {
        topology: Topology::DEFAULT,
        stalls: [(0.3, 1), (1.0, 1), (0.002, 5)],
        load: (1.0, 10),
        node_flags: &[],
        has_history_pressure: false,
        steps: &[
            // A node exited when it could not write its identity.
            &[(StartOnFullDisk, CoordinatorFollower, 3000)],
            &[(StartOnFullDisk, Ingest, 3000)],
            // A paused worker was excluded and exited, although only it had the last cut's entries.
            &[(StaleMajority, Ingest, 3000)],
            // A worker exited when it could not create the directory of a log.
            &[(EmptyFullDisk, Ingest, 3000)],
            // That worker is still rejoining, and could not do so without dialing the leader.
            &[(RefusedConnections, Ingest, 3000)],
        ],
    },
    // A coordinator exited when it started on an empty, full disk.
    Regression {
        topology: Topology {
            ingest_count: 5,
            replicated_count: 3,
            unreplicated_count: 3,
            spare_count: 60,
            frontend_count: 3,
            ..Topology::DEFAULT
        },
        stalls: [(0.02, 20), (0.02, 100), (0.0, 0)],
        load: (0.25, 20),
        node_flags: &[
            ("coordinator", "--log-replacement-timeout=2s"),
            ("ingest", "--max-uncut-bytes=4096"),
            ("compute", "--rebuild-lookback=0s"),
            ("compute", "--max-parked-peeks=16"),
            ("frontend", "--session-threads=3"),
            ("coordinator", "--tick=4ms"),
        ],
        has_history_pressure: false,
        steps: &[
            &[(Burst, Frontend, 8073)],
            &[
                (Delay, CoordinatorFollower, 7349),
                (ClockBackward, CoordinatorLeader, 2065),
                (ClockForward, CoordinatorLeader, 2743),
            ],
            &[(Burst, Ingest, 2837)],
            &[(Burst, CoordinatorLeader, 7695)],
        ],
    },
    // The leadership of a log kept returning to a worker that refused connections.
    Regression {
        topology: Topology {
            coordinator_count: 1,
            ingest_count: 3,
            unreplicated_count: 3,
            frontend_count: 3,
            ..Topology::DEFAULT
        },
        stalls: [(0.02, 20), (0.0, 0), (0.001, 30)],
        load: (0.1, 5),
        node_flags: &[
            ("coordinator", "--hold-lease=2s"),
            ("frontend", "--cache-bytes=0"),
            ("coordinator", "--tick=4ms"),
        ],
        has_history_pressure: false,
        steps: &[
            &[(Repartition, Frontend, 0)],
            &[(RefusedConnections, Ingest, 510)],
            &[(PowerLoss, ReplicatedCompute, 781), (EmptyFullDisk, Ingest, 6196), (Repartition, Frontend, 0)],
            &[(RefusedConnections, Ingest, 561)],
            &[(RefusedConnections, Ingest, 833), (Repartition, Frontend, 0)],
        ],
    },
    // A worker registered twice within one cut, and the later process exited.
    Regression {
        topology: Topology {
            ingest_count: 3,
            replicated_count: 3,
            frontend_count: 3,
            serving_count: 2,
            ..Topology::DEFAULT
        },
        stalls: [(0.0, 0), (1.0, 10), (0.001, 30)],
        load: (1.0, 200),
        node_flags: &[
            ("coordinator", "--node-timeout=700ms"),
            ("coordinator", "--hold-lease=2s"),
            ("ingest", "--checkpoint-bytes=512"),
            ("frontend", "--session-threads=3"),
            ("coordinator", "--tick=25ms"),
        ],
        has_history_pressure: false,
        steps: &[
            &[(ConnectionReset, CoordinatorLeader, 1715)],
            &[(CrashLoop, ReplicatedCompute, 240), (TornTail, Ingest, 8647)],
            &[(Burst, Serving, 2565)],
        ],
    },
    // A worker that alone had the entries of the last cut was excluded.
    Regression {
        topology: Topology {
            ingest_count: 3,
            replicated_count: 3,
            unreplicated_count: 1,
            serving_count: 2,
            ..Topology::DEFAULT
        },
        stalls: [(1.0, 3), (0.0, 0), (0.001, 30)],
        load: (0.1, 5),
        node_flags: &[("coordinator", "--node-timeout=700ms"), ("coordinator", "--tick=4ms")],
        has_history_pressure: false,
        steps: &[
            &[(Repartition, Frontend, 0)],
            &[(ConnectionReset, CoordinatorFollower, 2562), (Pause, Frontend, 862), (EmptyDisk, Ingest, 2694)],
            &[(StaleMajority, Ingest, 1394), (Repartition, Frontend, 0)],
        ],
    },
    // A crash loop registered a node twice at a long tick.
    Regression {
        topology: Topology { replicated_count: 3, serving_count: 1, ..Topology::DEFAULT },
        stalls: [(0.02, 20), (1.0, 10), (0.02, 1)],
        load: (0.5, 50),
        node_flags: &[
            ("coordinator", "--log-replacement-timeout=1min"),
            ("ingest", "--max-parked-peeks=16"),
            ("coordinator", "--tick=50ms"),
        ],
        has_history_pressure: false,
        steps: &[
            &[(Repartition, Frontend, 0)],
            &[(CrashLoop, Ingest, 244), (CorruptLog, CoordinatorFollower, 802)],
            &[
                (InboundPartition, CoordinatorLeader, 655),
                (PowerLoss, CoordinatorLeader, 2195),
                (Repartition, Frontend, 0),
            ],
            &[(QuorumLoss, CoordinatorFollower, 2859)],
            &[(CrashLoop, CoordinatorLeader, 8249), (CrashLoop, Frontend, 2884), (Repartition, Frontend, 0)],
            &[(StaleCatalog, CoordinatorLeader, 2939)],
        ],
    },
    // Disks that were replaced in turn lost retained history.
    Regression {
        topology: Topology { frontend_count: 3, ..Topology::DEFAULT },
        stalls: [(0.02, 20), (0.02, 100), (0.001, 30)],
        load: (0.25, 50),
        node_flags: &[
            ("compute", "--rebuild-lookback=200ms"),
            ("compute", "--max-parked-peeks=16"),
            ("coordinator", "--tick=10ms"),
        ],
        has_history_pressure: false,
        steps: &[
            &[(EmptyFullDisk, Ingest, 2138), (PartialPartition, Ingest, 2921)],
            &[(EmptyFullDisk, Ingest, 1482)],
            &[
                (EmptyFullDisk, Ingest, 2412),
                (Overload, CoordinatorLeader, 1583),
                (PartialPartition, UnreplicatedCompute, 2193),
            ],
            &[(Burst, ReplicatedCompute, 2055)],
            &[(EmptyFullDisk, Ingest, 2631), (Overload, Frontend, 7163)],
        ],
    },
    // The hold of a subscription did not reach the inputs of its view.
    Regression {
        topology: Topology { coordinator_count: 1, ingest_count: 1, replicated_count: 2, ..Topology::DEFAULT },
        stalls: [(1.0, 3), (1.0, 1), (0.02, 1)],
        load: (0.1, 5),
        node_flags: &[
            ("coordinator", "--node-timeout=700ms"),
            ("ingest", "--checkpoint-bytes=1000000000"),
            ("ingest", "--max-uncut-bytes=256"),
            ("compute", "--rebuild-lookback=200ms"),
            ("compute", "--max-parked-peeks=16"),
            ("frontend", "--session-threads=3"),
            ("coordinator", "--tick=10ms"),
        ],
        has_history_pressure: false,
        steps: &[
            &[(Burst, Frontend, 8580)],
            &[
                (OutboundPartition, ReplicatedCompute, 1727),
                (ClockBackward, CoordinatorLeader, 2844),
                (Delay, Ingest, 1629),
            ],
            &[(DuplicateOfPausedProcess, UnreplicatedCompute, 2207)],
        ],
    },
    // A concurrent `DROP` failed a backup.
    Regression {
        topology: Topology {
            ingest_count: 3,
            replicated_count: 3,
            unreplicated_count: 3,
            serving_count: 1,
            ..Topology::DEFAULT
        },
        stalls: [(0.02, 20), (1.0, 10), (0.001, 30)],
        load: (1.0, 50),
        node_flags: &[
            ("coordinator", "--hold-lease=2s"),
            ("ingest", "--max-uncut-bytes=256"),
            ("coordinator", "--tick=4ms"),
        ],
        has_history_pressure: false,
        steps: &[
            &[(Restore, CoordinatorLeader, 1592)],
            &[(SlowNetwork, Ingest, 1572)],
            &[(KillOtherServingWorkers, Serving, 2819)],
            &[(KillOtherServingWorkers, Serving, 2531)],
        ],
    },
    // A worker with an empty disk could not copy archives that took more than a quarter of its space.
    Regression {
        topology: Topology { ingest_count: 5, replicated_count: 2, unreplicated_count: 2, ..Topology::DEFAULT },
        stalls: [(1.0, 3), (0.0, 0), (0.001, 30)],
        load: (0.25, 50),
        node_flags: &[
            ("coordinator", "--pace-limit=5ms"),
            ("ingest", "--max-parked-peeks=16"),
            ("frontend", "--session-threads=3"),
            ("coordinator", "--tick=4ms"),
        ],
        has_history_pressure: true,
        steps: &[
            &[(DuplicateOfPausedProcess, ReplicatedCompute, 979)],
            &[(DuplicateOfPausedProcess, Ingest, 628)],
            &[(RefusedConnections, CoordinatorLeader, 1409)],
        ],
    },
    // The holds that replaced plain views take on their inputs must end, also across a failover.
    Regression {
        topology: Topology { ingest_count: 1, replicated_count: 2, unreplicated_count: 1, ..Topology::DEFAULT },
        stalls: [(0.3, 1), (0.0, 0), (0.0, 0)],
        load: (1.0, 200),
        node_flags: &[("coordinator", "--tick=50ms"), ("coordinator", "--check-stored-views")],
        has_history_pressure: false,
        steps: &[&[(NoFault, Frontend, 6000)], &[(InterruptedCursor, Frontend, 0)], &[(Kill, CoordinatorLeader, 1000)]],
    },
];
