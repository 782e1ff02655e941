//! Shows that the simulator detects every planted bug.

use tidemark_checker::harness::planted::{PLANTED_BUGS, PlantedBug};
use tidemark_checker::harness::schedule::FaultKind::*;
use tidemark_checker::harness::schedule::Target::*;

use crate::suite::run_child;

/// Any change of the server changes what a seed does, so a bug that most seeds expose gets several.
const MAX_SEED: u64 = 8;
/// The longer schedules repeat one step for the sake of real processes. Here a further seed is cheaper.
const MAX_STEP_COUNT: usize = 3;
/// The bugs that cost only availability, or that a fault detects by itself.
/// For all others, only a wrong answer counts as a detection.
const OUTAGE_BUGS: &[&str] = &[
    "token-of-start-epoch",
    "unreachable-leader-stays",
    "log-stays-in-shared-zone",
    "missing-detour",
    "early-activation",
    "frame-of-inactive-version",
    "impaired-coordinator-leads",
    "both-lanes-disturbed",
    "permanent-write-limit",
    "leader-only-admission",
];

/// Each of these disables or weakens the fix of a fault that a release had.
const DISABLED_FIXES: &[PlantedBug] = &[
    PlantedBug { name: "both-lanes-disturbed", faults: &[(Repartition, Frontend); 3] },
    PlantedBug { name: "log-stays-in-shared-zone", faults: &[(ZoneLoss, Ingest); 3] },
    PlantedBug { name: "early-activation", faults: &[(RollingUpgrade, CoordinatorLeader)] },
    PlantedBug { name: "frame-of-inactive-version", faults: &[(RollingUpgrade, Ingest)] },
    PlantedBug { name: "missing-detour", faults: &[(CoordinatorPartition, Frontend)] },
    PlantedBug { name: "impaired-coordinator-leads", faults: &[(SlowNetwork, CoordinatorLeader)] },
    PlantedBug { name: "unchecked-incarnation", faults: &[(DuplicateOfPausedProcess, Ingest)] },
    PlantedBug { name: "token-without-epoch", faults: &[(Fork, CoordinatorLeader)] },
    PlantedBug { name: "token-past-end-of-epoch", faults: &[(Fork, CoordinatorLeader)] },
    PlantedBug { name: "token-of-start-epoch", faults: &[(Kill, CoordinatorLeader); 2] },
    PlantedBug { name: "deadline-by-elapsed-time", faults: &[(StalledPublication, CoordinatorLeader)] },
    PlantedBug { name: "unconfirmed-termination", faults: &[(PausedCommit, Frontend)] },
    PlantedBug { name: "permanent-write-limit", faults: &[(OverloadedViews, UnreplicatedCompute)] },
    PlantedBug { name: "read-inside-skip", faults: &[(LaggingView, UnreplicatedCompute)] },
    PlantedBug { name: "skip-loses-change", faults: &[(LaggingView, UnreplicatedCompute)] },
    PlantedBug { name: "later-statement-moves", faults: &[(LaggingView, UnreplicatedCompute)] },
    PlantedBug { name: "leader-only-admission", faults: &[(ScarceMemory, Ingest)] },
    PlantedBug { name: "missed-existing-error", faults: &[(NoFault, Frontend); 3] },
    PlantedBug { name: "outage-as-running-time", faults: &[(QuorumLoss, CoordinatorLeader)] },
    PlantedBug { name: "unreachable-leader-stays", faults: &[(UnacceptedConnections, Ingest)] },
];

/// Each of these removes one rule of replacing a view.
const REPLACEMENT_BUGS: [PlantedBug; 6] = [
    PlantedBug { name: "old-plan-after-switch", faults: &[(NoFault, Frontend); 3] },
    PlantedBug { name: "idle-path-ungated", faults: &[(NoFault, Frontend); 3] },
    PlantedBug { name: "no-retraction-at-switch", faults: &[(NoFault, Frontend); 2] },
    PlantedBug { name: "replay-latest-plan", faults: &[(KillInEachLane, ReplicatedCompute); 3] },
    PlantedBug { name: "stale-inlined-view", faults: &[(NoFault, Frontend); 3] },
    PlantedBug { name: "subscriber-keeps-plan", faults: &[(NoFault, Frontend); 3] },
];

/// Bugs of flow control. The first two need the small chunks of a simulated cluster.
const STREAM_BUGS: [PlantedBug; 4] = [
    PlantedBug { name: "lost-last-part", faults: &[(Kill, Ingest)] },
    PlantedBug { name: "lost-first-chunk", faults: &[(Kill, Ingest)] },
    PlantedBug { name: "idle-stream-never-wakes", faults: &[(NoFault, Frontend); 3] },
    PlantedBug { name: "start-before-snapshot", faults: &[(Kill, ReplicatedCompute); 3] },
];

/// Bugs of streamed results, and of the streams that subscribers share.
const FRONTEND_BUGS: [PlantedBug; 3] = [
    PlantedBug { name: "repeated-scan-rows", faults: &[(InterruptedCursor, Frontend)] },
    PlantedBug { name: "join-before-frontier", faults: &[(NoFault, Frontend); 3] },
    PlantedBug { name: "unrouted-errors", faults: &[(NoFault, Frontend); 3] },
];

/// Each of these removes one rule of the witnesses.
const WITNESS_BUGS: [PlantedBug; 4] = [
    PlantedBug { name: "witness-timeout", faults: &[(RollbackWithoutWitnesses, CoordinatorLeader)] },
    PlantedBug { name: "single-witness-quorum", faults: &[(RollbackWithoutWitnesses, CoordinatorLeader)] },
    PlantedBug { name: "empty-witness-votes", faults: &[(RollbackWithEmptyWitness, CoordinatorLeader)] },
    PlantedBug { name: "frontend-recovers-register", faults: &[(RollbackWithPausedFrontend, CoordinatorLeader); 3] },
];

/// Bugs of large transactions. They need a small write buffer.
pub const STAGING_BUGS: [PlantedBug; 2] = [
    PlantedBug { name: "chunk-applied-early", faults: &[(Kill, Ingest)] },
    PlantedBug { name: "unwatched-staged-keys", faults: &[(NoFault, Frontend); 3] },
];

/// Each of these removes one rule of the coordinators' membership.
const MEMBERSHIP_BUGS: [PlantedBug; 3] = [
    PlantedBug { name: "unfenced-register", faults: &[(DuplicateWithoutVoter, CoordinatorFollower); 2] },
    PlantedBug { name: "unshared-incarnations", faults: &[(DuplicateWithoutVoter, CoordinatorFollower); 2] },
    PlantedBug { name: "stale-register-count", faults: &[(CoordinatorGrowth, CoordinatorLeader)] },
];

/// Bugs of the offset protocol of sources.
const SOURCE_BUGS: [PlantedBug; 2] = [
    PlantedBug { name: "source-offset-unchecked", faults: &[(Pause, Frontend); 3] },
    PlantedBug { name: "source-offset-after-rows", faults: &[(Kill, Frontend)] },
];

pub fn list_bugs() -> impl Iterator<Item = PlantedBug> {
    let shorten_schedule =
        |bug: PlantedBug| PlantedBug { faults: bug.faults.get(..MAX_STEP_COUNT).unwrap_or(bug.faults), ..bug };
    PLANTED_BUGS
        .into_iter()
        .chain(DISABLED_FIXES.iter().copied())
        .chain(STREAM_BUGS)
        .chain(REPLACEMENT_BUGS)
        .chain(FRONTEND_BUGS)
        .chain(WITNESS_BUGS)
        .chain(STAGING_BUGS)
        .chain(MEMBERSHIP_BUGS)
        .chain(SOURCE_BUGS)
        .map(shorten_schedule)
}

pub fn parse_bug(name: &str) -> Result<PlantedBug, String> {
    let bug = list_bugs().find(|bug| bug.name == name);
    bug.ok_or_else(|| format!("expected one of {:?}", Vec::from_iter(list_bugs().map(|bug| bug.name))))
}

/// Prints the first seed whose run fails with `bug`. Returns whether there is one, and it passes without the bug.
pub async fn detect_bug(bug: PlantedBug) -> anyhow::Result<bool> {
    for seed in 1..=MAX_SEED {
        let arguments = format!("seed {seed} --planted-bug {}", bug.name);
        let violations = run_child(&arguments).await?.violations;
        let mut evidence =
            violations.iter().filter(|violation| violation.is_wrong_answer || OUTAGE_BUGS.contains(&bug.name));
        let Some(violation) = evidence.next() else { continue };
        println!("{}: seed {seed}: {:.200}", bug.name, violation.description);
        let control_arguments = format!("{arguments} --inactive");
        let control = run_child(&control_arguments).await?;
        control.print_failure(&control_arguments);
        return Ok(control.violations.is_empty());
    }
    println!("{}: NOT DETECTED by the seeds 1 to {MAX_SEED}", bug.name);
    Ok(false)
}
