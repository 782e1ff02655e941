//! Tidemark's timestamp protocol, as pure state machines.
//!
//! Nothing here performs I/O or reads a clock. A state machine takes an event and the time, and returns what its
//! driver must do. Parameters named `now_ms` and `now_us` are readings of the driver's monotonic clock; a
//! [`Timestamp`](tidemark_repr::Timestamp) is a point on the timeline. Each source file starts with its own argument.
//!
//! # Model
//!
//! Writes are durable in replicated **logs**, but have no time there. The coordinator leader commits a sequence of
//! **cuts**, each of which gives one timestamp to the new entries of all logs. A **collection** (a table or a view) is a
//! deterministic function of the cuts. A **replica** of one of its partitions is readable at `t` if
//! `since <= t < upper`. The **oracle** is a max-register on the coordinators, and a time that a majority of its
//! registers has reached is [**published**](PublishedTimestamp).
//!
//! # A write
//!
//! | Step | Node | State machine | Rule |
//! |---|---|---|---|
//! | Collect | Leader | [`CutBuilder`] | A cut names committed entries only, and all logs of a transaction or none |
//! | Schedule | Leader | [`CutSchedule`], [`CutClock`] | Timestamps increase, whatever the wall clock does |
//! | Commit | Coordinators | [`Cut`] | A cut at `t` also closes `t + 1`, and no log moves backward |
//! | Broadcast | Every node | [`FeedCursor`], [`Lineage`] | A node follows one history, and has a cut's metadata before the cut |
//! | Report | Workers | [`WorkerFrontiers`], [`Pace`] | One upper covers all partitions that do not lag |
//! | Pace | Leader | [`FrontierMerger`], [`Pacer`] | A cut is released once either [`Lane`] has passed it, lagging views excepted |
//! | Publish | Leader | [`OracleRounds`], [`Register`] | A majority of the registers rises to `t + 1` |
//!
//! Only then is the write acknowledged, and only then does a subscriber receive it.
//!
//! # A read
//!
//! | Step | Node | State machine | Rule |
//! |---|---|---|---|
//! | Ask | Frontend | [`OracleRounds`], [`QuorumRound`] | A round answers only the callers that arrived before it started |
//! | Count | Frontend | [`RegisterAgreement`] | A majority never mixes a process with one that knows its successor |
//! | Bound | Frontend | [`SessionFloor`], [`OracleSamples`] | The floor covers what the client has observed |
//! | Select | Frontend | [`select_timestamp`] | The time is published. Without `AS OF` it is at least the floor |
//! | Hold | Frontend | [`LocalHolds`] | The time is reported as held until the transaction ends |
//! | Prefetch | Frontend | [`Versions`] | A reply is used only if its one interval contains the time |
//! | Relax | Frontend | [`ChangeTracker`] | A lagging replica may answer from an earlier time if no table of it has changed since |
//!
//! # History
//!
//! [`RetentionPolicy`] merges the frontends' holds under their [leases](LeaseTable), `RETAIN HISTORY`, subscriptions
//! and lagging views into one [`Compaction`], which never passes the published timestamp. Its durations exclude
//! [`SkippedTime`]. [`Retention::from_holds`] turns the [holds](Hold) of a partition into its readable times.
//!
//! # Why the promises hold
//!
//! - **P1: a strict read reflects every acknowledged write.** The write was acknowledged after a majority had reached
//!   `t + 1`. The read's round started later, so its majority intersects that one. A restarted register is silent until
//!   it has the last committed cut, and a node stops rather than follow coordinators that lack a cut it has seen.
//! - **P2: a transaction's results equal a recomputation at one time.** It selects once. No cut changes a closed time,
//!   so all replicas that can read that time agree.
//! - **P3: a client's timestamps never decrease.** Within a session the floor ensures that. A client observes only
//!   published times, so the read timestamp at its next connection covers them all.
//! - **P4: a subscription delivers each change once, in order.** The changes below an upper are final and equal on all
//!   replicas, so a stream resumes at its frontier on any of them.
//! - **P5: a read waits or fails rather than be wrong.** Pacing, health, leases, summaries and the [`FallbackBudget`]
//!   only decide who waits and what is kept. They may be stale, and they may depend on clocks.
//!
//! # What the drivers must provide
//!
//! - Consensus makes log entries and cuts durable and totally ordered.
//! - A replica checks `since <= t < upper` itself on every read, and advances its upper only over applied cuts.
//! - Neither an acknowledgment nor a subscription's update leaves a frontend before its time is published.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod backoff;
mod budget;
mod changes;
mod clock;
mod cut;
mod cut_builder;
mod dependency_order;
mod feed;
mod frontiers;
mod health;
mod holds;
mod lane;
mod leases;
mod lineage;
mod oracle;
mod outages;
mod pacing;
mod register_agreement;
mod retention;
mod rounds;
mod selection;
mod session;
mod staleness;
mod versions;
mod worker_frontiers;

pub use backoff::Backoff;
pub use budget::FallbackBudget;
pub use changes::ChangeTracker;
pub use clock::{CutClock, CutTime, SkippedTime};
pub use cut::{
    Cut, CutHistory, InvalidCut, LogAdvance, LogHead, TransactionId, get_closed_timestamp, get_cut_timestamp,
    get_cut_upper,
};
pub use cut_builder::{CommitDecision, CutBuilder};
pub use dependency_order::sort_by_dependencies;
pub use feed::{FeedAction, FeedCursor, FeedItem, FeedOrigin};
pub use frontiers::{FrontierException, FrontierMerger, FrontierReport, FrontierSummary, PacedPartition};
pub use health::Pace;
pub use holds::{Compaction, Hold, HoldKind, Retention};
pub use lane::Lane;
pub use leases::{HistoricalHold, JoinedInputsHold, LeaseTable, LocalHolds, SnapshotHold, SubscriptionHold};
pub use lineage::{Lineage, LostCuts};
pub use oracle::{OracleValue, PublishedTimestamp, QuorumRound, QuorumStep, Register};
pub use pacing::{CutSchedule, Pacer};
pub use register_agreement::{RegisterAgreement, RegisterDescription};
pub use retention::{CollectionGraph, RetentionConfig, RetentionInputs, RetentionPolicy};
pub use rounds::{OracleRounds, RoundAction};
pub use selection::{Bound, InputFrontier, Isolation, Selection, SelectionError, SelectionRequest, select_timestamp};
pub use session::SessionFloor;
pub use staleness::OracleSamples;
pub use versions::Versions;
pub use worker_frontiers::WorkerFrontiers;
