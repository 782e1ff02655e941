//! Timestamp selection, the oracle, pacing, holds and frontier merging as pure state machines.
//!
//! Nothing here performs I/O or reads a clock. Parameters named `now_ms` are readings of the
//! caller's monotonic clock; a [`tidemark_repr::Timestamp`] is a point on the timeline.

mod clock;
mod frontiers;
mod holds;
mod leases;
mod oracle;
mod pacing;
mod selection;
mod staleness;
mod worker_frontiers;

pub use clock::{CutClock, CutTime, SkippedTime};
pub use frontiers::{FrontierException, FrontierMerger, FrontierReport, FrontierSummary};
pub use holds::{HoldSummary, LocalHolds, SnapshotHold, SubscriptionHold};
pub use leases::{Compaction, LeaseTable, RangeHolds};
pub use oracle::{OracleValue, QuorumRound, QuorumStep, Register};
pub use pacing::{CutSchedule, Pacer};
pub use selection::{Bound, InputFrontier, Isolation, Selection, SelectionError, SelectionRequest, select_timestamp};
pub use staleness::OracleSamples;
pub use worker_frontiers::WorkerFrontiers;
