//! Raft groups with a write-ahead log and safe rejoin.
//!
//! A node runs one [`RaftHost`], which multiplexes any number of groups over shared connections.
//! A [`Group`] is a replicated log of opaque entries that its user reads at its own pace. A
//! [`ReplicatedMachine`] applies the committed entries of a group to a [`StateMachine`].
//!
//! # Invariant
//!
//! A committed entry is fsynced on a majority and is never replaced, even if one member at a time
//! restarts from an empty, rolled-back or corrupt disk, or while its earlier process still runs. The
//! `rejoin`, `incarnation` and `readmission` modules have the argument.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod budget;
mod clock;
mod closed_reports;
mod compaction;
mod config;
pub mod disk;
mod disk_space;
mod error;
mod group;
mod host;
mod incarnation;
mod liveness;
mod machine;
mod offered_reports;
mod proposal;
mod raft;
mod readmission;
mod rejoin;
mod replica;
mod snapshot;
mod snapshot_manifest;
mod snapshot_transfer;
mod snapshot_writer;
mod startup;
mod status;
mod succession;
mod supervisor;
mod transport;
mod unreadable;
mod wal;

pub use config::{GroupConfig, GroupId, GroupOptions};
pub use error::{Error, Result};
pub use group::{Entry, Group, PendingAppend, Snapshot};
pub use host::{AddressResolver, HostConfig, RaftHost};
pub use incarnation::{IncarnationSource, Incarnations};
pub use machine::{Leadership, ReplicatedMachine, StateMachine};
pub use proposal::MAX_ENTRY_BYTES;
pub use readmission::VoterChoice;
pub use snapshot_writer::SnapshotWriter;
pub use status::{GroupStatus, Term};
