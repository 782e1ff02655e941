//! `openraft`'s state machine, which only publishes the committed position and stores snapshots.
//! Users read the entries from the log themselves.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};

use super::{Types, to_log_id, to_position, to_raft_membership};
use crate::replica::Replica;
use crate::snapshot::{StagedSnapshot, StoredSnapshot};
use crate::wal::MembershipEntry;

/// A snapshot as it passes through `openraft`.
pub enum SnapshotData {
    /// A local snapshot, to be sent to a follower.
    Outgoing(Arc<StoredSnapshot>),
    /// The leader's snapshot, to be installed.
    Incoming(StagedSnapshot),
}

pub fn to_snapshot(data: SnapshotData) -> SnapshotOf<Types, SnapshotData> {
    let descriptor = match &data {
        SnapshotData::Outgoing(snapshot) => &snapshot.descriptor,
        SnapshotData::Incoming(snapshot) => &snapshot.descriptor,
    };
    let meta = SnapshotMetaOf::<Types> {
        last_log_id: Some(to_log_id(descriptor.position)),
        last_membership: to_stored_membership(descriptor.membership.clone()),
    };
    SnapshotOf::<Types, _> { meta, snapshot: data }
}

fn to_stored_membership((position, membership): MembershipEntry) -> StoredMembershipOf<Types> {
    StoredMembershipOf::<Types>::new(Some(to_log_id(position)), to_raft_membership(membership))
}

#[derive(Clone)]
pub struct CommitTracker {
    replica: Arc<Replica>,
}

impl CommitTracker {
    pub fn new(replica: Arc<Replica>) -> Self {
        Self { replica }
    }
}

impl RaftStateMachine<Types> for CommitTracker {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        let committed = *self.replica.committed.borrow();
        let membership = committed.and_then(|committed| self.replica.find_membership(committed.index));
        Ok((committed.map(to_log_id), membership.map(to_stored_membership).unwrap_or_default()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut last = None;
        let mut responders = Vec::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            last = Some(to_position(entry.log_id));
            responders.extend(responder);
        }
        // Published first, so that a proposer finds its own entry below the committed position.
        if last.is_some() {
            self.replica.committed.send_replace(last);
        }
        responders.into_iter().for_each(|responder| responder.send(()));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, data: SnapshotData) -> io::Result<()> {
        if let SnapshotData::Incoming(staged) = data {
            let replica = self.replica.clone();
            let install = move || replica.snapshots.replace_with_retries(staged, || !replica.is_closing.initialized());
            let result = tidemark_runtime::task::spawn_blocking(install).await?;
            // The Raft core is waiting in `purge` for this snapshot and cannot see the error.
            result.inspect_err(|error| self.replica.fail(format!("cannot install a snapshot: {error}")))?;
        }
        self.replica.committed.send_replace(meta.last_log_id.map(to_position));
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, SnapshotData>>> {
        Ok(self.replica.snapshots.get_current().map(SnapshotData::Outgoing).map(to_snapshot))
    }
}

impl RaftSnapshotBuilder<Types> for CommitTracker {
    type SnapshotData = SnapshotData;

    /// Returns the snapshot that the user has registered.
    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, SnapshotData>> {
        self.get_current_snapshot().await?.ok_or_else(|| io::Error::other("no snapshot is registered"))
    }
}
