//! Timestamp selection, the oracle, pacing, holds and frontier merging as pure state machines.
//!
//! Nothing here performs I/O or reads a clock. Parameters named `now_ms` are readings of the
//! caller's monotonic clock; a [`tidemark_repr::Timestamp`] is a point on the timeline.

mod budget;
mod clock;
mod cut;
mod frontiers;
mod health;
mod holds;
mod lane;
mod leases;
mod lineage;
mod oracle;
mod pacing;
mod register_description;
mod rounds;
mod selection;
mod staleness;
mod versions;
mod worker_frontiers;

pub use budget::FallbackBudget;
pub use clock::{CutClock, CutTime, SkippedTime};
pub use cut::{Cut, CutHistory, LogAdvance, LogHead, TransactionId};
pub use frontiers::{FrontierException, FrontierMerger, FrontierReport, FrontierSummary, PacedPartition};
pub use health::Pace;
pub use holds::{HoldSummary, LocalHolds, SnapshotHold, SubscriptionHold};
pub use lane::Lane;
pub use leases::{Compaction, LeaseTable, RangeHolds};
pub use lineage::{Lineage, LostCuts};
pub use oracle::{OracleValue, QuorumRound, QuorumStep, Register};
pub use pacing::{CutSchedule, Pacer, compute_cut_interval_ms};
pub use register_description::RegisterDescription;
pub use rounds::{OracleRounds, RoundAction};
pub use selection::{Bound, InputFrontier, Isolation, Selection, SelectionError, SelectionRequest, select_timestamp};
pub use staleness::OracleSamples;
pub use versions::Versions;
pub use worker_frontiers::WorkerFrontiers;
