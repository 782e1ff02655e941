//! The public handle of a replica.
#![allow(unused_variables)]

use std::fs::File;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use tempfile::NamedTempFile;
use tidemark_repr::{LogPosition, NodeId};
use tokio::sync::watch;

use crate::{GroupStatus, Result, Term};

/// One entry of a log. The first entry has index 0 and never has a payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The identity of the entry.
    pub position: LogPosition,
    /// `None` for Raft's own entries: membership changes and the first entry of each term.
    pub payload: Option<Bytes>,
}

/// A snapshot whose checksum has been verified. It stays readable after it is replaced.
#[derive(Debug)]
pub struct Snapshot {
    /// The last entry that the snapshot covers.
    pub position: LogPosition,
    /// The contents as they were registered, with the cursor at offset 0.
    pub file: File,
}

/// Resolves to the position of an appended entry once it is committed. Dropping it does not cancel
/// the append.
pub struct PendingAppend {}

impl Future for PendingAppend {
    type Output = Result<LogPosition>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        todo!()
    }
}

/// The local replica of a replicated log. Clones share the replica.
#[derive(Clone)]
pub struct Group {}

impl Group {
    /// Appends `payload` if this replica still leads in `term`. It never blocks, and entries enter
    /// the log in call order.
    pub fn append(&self, term: Term, payload: Bytes) -> PendingAppend {
        todo!()
    }

    /// Returns consecutive entries from `first_index` up to at most `through`, which the caller
    /// must know to be committed. It waits until the local log holds `through`, but not until this
    /// replica learns of the commit. One call returns about 4 MiB at most, and at least one entry
    /// unless `first_index > through.index`. Cancel safe.
    ///
    /// After [`Error::Compacted`](crate::Error), continue from [`Group::open_snapshot`].
    pub async fn read_entries(&self, first_index: u64, through: LogPosition) -> Result<Vec<Entry>> {
        todo!()
    }

    /// Returns the last entry that this replica knows to be committed.
    pub fn get_committed(&self) -> Option<LogPosition> {
        todo!()
    }

    /// Watches [`Group::get_committed`].
    pub fn watch_committed(&self) -> watch::Receiver<Option<LogPosition>> {
        todo!()
    }

    /// Returns the current status.
    pub fn get_status(&self) -> GroupStatus {
        todo!()
    }

    /// Watches the status.
    pub fn watch_status(&self) -> watch::Receiver<GroupStatus> {
        todo!()
    }

    /// Returns a committed position at or after every entry that was committed before the call, as
    /// confirmed by the leader with a quorum. It works on any replica and makes one attempt.
    pub async fn confirm_committed(&self) -> Result<LogPosition> {
        todo!()
    }

    /// Creates a temporary file for [`Group::register_snapshot`] in the replica's directory.
    pub fn create_snapshot_file(&self) -> Result<NamedTempFile> {
        todo!()
    }

    /// Checksums and fsyncs `file`, makes it the snapshot of the log through the committed
    /// `position`, and compacts the log. It replaces a snapshot at the same position and is
    /// ignored if the current one is later.
    pub async fn register_snapshot(
        &self,
        position: LogPosition,
        file: NamedTempFile,
    ) -> Result<()> {
        todo!()
    }

    /// Opens the current snapshot.
    pub async fn open_snapshot(&self) -> Result<Option<Snapshot>> {
        todo!()
    }

    /// Copies the current snapshot of `peer` to a temporary file. The local replica is unchanged.
    pub async fn download_snapshot(&self, peer: NodeId) -> Result<Option<Snapshot>> {
        todo!()
    }

    /// Sets the target membership; call it on every replica. The leader adds new members as
    /// learners and switches the voters once they have caught up.
    pub fn set_members(&self, members: Vec<NodeId>) {
        todo!()
    }

    /// Asks the leader, which must be this replica, to hand leadership to `target`.
    pub async fn transfer_leadership(&self, target: NodeId) -> Result<()> {
        todo!()
    }

    /// Stops waiting for [`GroupStatus::awaited_peers`]. This is an operator override: if the local
    /// disk is not current, committed entries can be lost.
    pub fn force_rejoin(&self) {
        todo!()
    }

    /// Stops the replica and releases its directory.
    pub async fn close(&self) {
        todo!()
    }
}
