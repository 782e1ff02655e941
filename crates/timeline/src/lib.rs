//! Timestamp selection, the oracle, pacing, holds and frontier merging as pure state machines.
//!
//! Nothing here performs I/O or reads a clock. Parameters named `now_ms` are readings of the
//! caller's monotonic clock; a [`tidemark_repr::Timestamp`] is a point on the timeline.

mod budget;
mod clock;
mod frontiers;
mod health;
mod holds;
mod lane;
mod leases;
mod oracle;
mod pacing;
mod rounds;
mod selection;
mod staleness;
mod versions;
mod worker_frontiers;

pub use budget::FallbackBudget;
pub use clock::{CutClock, CutTime, SkippedTime};
pub use frontiers::{FrontierException, FrontierMerger, FrontierReport, FrontierSummary, PacedPartition};
pub use health::Pace;
pub use holds::{HoldSummary, LocalHolds, SnapshotHold, SubscriptionHold};
pub use lane::Lane;
pub use leases::{Compaction, LeaseTable, RangeHolds};
pub use oracle::{OracleValue, QuorumRound, QuorumStep, Register};
pub use pacing::{CutSchedule, Pacer, compute_cut_interval_ms};
pub use rounds::{OracleRounds, RoundAction};
pub use selection::{Bound, InputFrontier, Isolation, Selection, SelectionError, SelectionRequest, select_timestamp};
pub use staleness::OracleSamples;
pub use versions::Versions;
pub use worker_frontiers::WorkerFrontiers;
