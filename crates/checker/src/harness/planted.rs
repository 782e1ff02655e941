//! Shows that the checker detects the server's planted bugs.

use std::path::Path;
use std::time::Duration;

use super::local::LocalPlatform;
use super::schedule::FaultKind::{self, *};
use super::schedule::Target::{self, *};
use super::schedule::{Fault, Step};
use super::{RunOptions, run_schedule};
use crate::history::{Promise, Violation};

const FAULT_DURATION: Duration = Duration::from_secs(4);

/// A deliberate bug, with the faults that expose it.
#[derive(Clone, Copy, Debug)]
pub struct PlantedBug {
    /// The value of `TIDEMARK_PLANTED_BUG`.
    pub name: &'static str,
    /// Each is one step.
    pub faults: &'static [(FaultKind, Target)],
}

/// All planted bugs.
pub const PLANTED_BUGS: [PlantedBug; 24] = [
    PlantedBug {
        name: "ack-before-publication",
        faults: &[(OracleSkew, CoordinatorLeader), (Delay, CoordinatorLeader)],
    },
    PlantedBug { name: "cached-oracle-answer", faults: &[(OracleSkew, CoordinatorLeader)] },
    PlantedBug { name: "missing-write-back", faults: &[(OracleSkew, CoordinatorLeader); 3] },
    PlantedBug { name: "minimum-of-majority", faults: &[(StaleRegister, CoordinatorLeader); 3] },
    // With serving workers, one frontend has no cache and so prefetches every lookup.
    PlantedBug { name: "skipped-reply-upper-check", faults: &[(DelayedOracleRequests, Serving); 6] },
    PlantedBug { name: "skipped-since-check", faults: &[(NoFault, Frontend); 3] },
    PlantedBug { name: "skipped-upper-check", faults: &[(Delay, UnreplicatedCompute)] },
    PlantedBug { name: "skipped-damaged-spill", faults: &[(DamagedSpills, ReplicatedCompute)] },
    PlantedBug {
        name: "quota-deletes-archives",
        faults: &[(NoFault, Frontend), (NoFault, Frontend), (FullHistoryDisks, ReplicatedCompute)],
    },
    PlantedBug { name: "resume-off-by-one", faults: &[(Kill, Frontend); 3] },
    PlantedBug { name: "current-catalog-at-past-timestamp", faults: &[(NoFault, Frontend); 2] },
    PlantedBug { name: "skipped-validation", faults: &[(NoFault, Frontend)] },
    PlantedBug { name: "stale-disk-vote", faults: &[(StaleCatalog, CoordinatorLeader); 4] },
    PlantedBug { name: "skipped-clock-deadline", faults: &[(NoFault, Frontend); 3] },
    PlantedBug { name: "stored-view-after-write", faults: &[(NoFault, Frontend)] },
    PlantedBug { name: "progress-in-failed-interval", faults: &[(NoFault, Frontend); 6] },
    // Six steps yield as few as two violations, so a short schedule can miss it.
    PlantedBug { name: "skipped-error-check", faults: &[(DelayedInputs, UnreplicatedCompute); 24] },
    PlantedBug { name: "staleness-from-oracle", faults: &[(QuorumPartition, CoordinatorLeader); 3] },
    PlantedBug {
        name: "partition-local-errors",
        faults: &[(Repartition, Frontend), (NoFault, Frontend), (NoFault, Frontend)],
    },
    PlantedBug { name: "snapshot-after-switch", faults: &[(Repartition, Frontend)] },
    PlantedBug { name: "stale-copy-range", faults: &[(KillOtherServingWorkers, Serving)] },
    PlantedBug { name: "route-change-at-publication", faults: &[(KillAllServingWorkers, Serving)] },
    PlantedBug { name: "skipped-plan-version-check", faults: &[(DelayedFeed, Frontend); 2] },
    PlantedBug { name: "unconfirmed-planning-error", faults: &[(DelayedFeed, Frontend); 2] },
];

impl PlantedBug {
    /// Returns the faults that expose the bug.
    pub fn build_schedule(self) -> Vec<Step> {
        self.faults.iter().map(|&(kind, target)| vec![Fault { kind, target, duration: FAULT_DURATION }]).collect()
    }

    /// Runs the bug's faults with the bug selected, and returns the first wrong answer. A loss of
    /// availability does not count as one.
    pub async fn find_violation(self, binary: &Path) -> anyhow::Result<Option<Violation>> {
        let mut options = RunOptions::for_platform(
            LocalPlatform { binary: binary.into(), next_binary: None, planted_bug: Some(self.name) },
            1,
        );
        options.workload.retains_errors = false;
        let result = run_schedule(&options, &self.build_schedule()).await?;
        let mut violations = result.report.violations.iter();
        let violation = violations.find(|violation| violation.promise != Promise::Availability).cloned();
        match (&violation, &result.kept_directory) {
            (Some(_), Some(directory)) => std::fs::remove_dir_all(directory)?,
            (None, Some(_)) => anyhow::bail!("{}: {result}", self.name),
            (_, None) => {}
        }
        Ok(violation)
    }

    /// Returns whether the executable `binary` contains the bug's name or the variable that selects it.
    pub fn is_compiled_into(self, binary: &[u8]) -> bool {
        let contains_text = |text: &str| binary.windows(text.len()).any(|window| window == text.as_bytes());
        contains_text(self.name) || contains_text("TIDEMARK_PLANTED_BUG")
    }
}
