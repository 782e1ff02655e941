//! The public handle of a replica.

use std::collections::BTreeSet;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::BoxFuture;
use tidemark_repr::{Exclusion, Incarnation, LogPosition, NodeId};
use tidemark_runtime::fs::File;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::proposal::ProposalQueue;
use crate::rejoin::Members;
use crate::replica::{Replica, run_blocking};
use crate::snapshot::StagedSnapshot;
use crate::transport::{Request, Response};
use crate::wal::{Body, LogEntry, READ_BATCH_BYTES};
use crate::{Error, GroupStatus, RaftHost, Result, SnapshotWriter, Term};

/// One entry of a log. The first entry has index 0 and never has a payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The identity of the entry.
    pub position: LogPosition,
    /// `None` for Raft's own entries: membership changes and the first entry of each term.
    pub payload: Option<Bytes>,
}

impl Entry {
    fn from_stored(entry: LogEntry) -> Self {
        let payload = if let Body::Payload(payload) = entry.body { Some(payload) } else { None };
        Self { position: entry.position, payload }
    }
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
/// the append. It fails at most one election timeout after this replica learns of a later term; a
/// leader that is cut off from all peers learns of none.
pub struct PendingAppend(BoxFuture<'static, Result<LogPosition>>);

impl Future for PendingAppend {
    type Output = Result<LogPosition>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.get_mut().0.as_mut().poll(context)
    }
}

/// The local replica of a replicated log. Clones share the replica.
#[derive(Clone)]
pub struct Group {
    host: RaftHost,
    pub(crate) replica: Arc<Replica>,
    proposals: ProposalQueue,
}

impl Group {
    pub(crate) fn new(host: RaftHost, replica: Arc<Replica>) -> Self {
        let proposals = ProposalQueue::start(host.get_runtime(), replica.clone());
        Self { host, replica, proposals }
    }

    /// Appends `payload` if this replica still leads in `term`. It never blocks, and entries enter
    /// the log in call order.
    pub fn append(&self, term: Term, payload: Bytes) -> PendingAppend {
        PendingAppend(Box::pin(self.proposals.enqueue(term, payload)))
    }

    /// Returns consecutive entries from `first_index` up to at most `through`, which the caller
    /// must know to be committed. It waits until the local log holds `through`, but not until this
    /// replica learns of the commit. One call returns about 4 MiB at most, and at least one entry
    /// unless `first_index > through.index`. Cancel safe.
    ///
    /// After [`Error::Compacted`](crate::Error), continue from [`Group::open_snapshot`].
    pub async fn read_entries(&self, first_index: u64, through: LogPosition) -> Result<Vec<Entry>> {
        if first_index > through.index {
            return Ok(Vec::new());
        }
        let wal = &self.replica.wal;
        let mut has_searched_segments = false;
        loop {
            let has_changed = wal.has_changed.notified();
            // Read before the log, which then holds at least this entry, unless a snapshot covers it.
            let committed = self.get_committed();
            let (purged, held) = {
                let index = wal.lock_index();
                (index.purged, index.get_position(through.index))
            };
            if let Some(purged) = purged.filter(|purged| first_index <= purged.index) {
                return Err(Error::Compacted { through: purged });
            }
            if held != Some(through) {
                let divergence = self.check_divergence(through, committed);
                // No leader of the same group puts an entry of a later term at a committed index.
                if (divergence.is_err() || held > Some(through))
                    && !std::mem::replace(&mut has_searched_segments, true)
                    && let Some(entries) = wal.read_truncated_entries(first_index, through).await?
                {
                    tracing::warn!(group = %self.replica.id, ?through, "read committed entries that were overwritten");
                    return Ok(entries.into_iter().map(Entry::from_stored).collect());
                }
                divergence?;
                let mut commits = self.watch_committed();
                let has_progressed = async {
                    tokio::select! {
                        () = has_changed => {}
                        _ = commits.wait_for(|latest| *latest != committed) => {}
                    }
                };
                self.replica.run_until_closed(has_progressed).await?;
                continue;
            }
            let entries = wal.read_entries(first_index..through.index + 1, READ_BATCH_BYTES).await?;
            // Otherwise a purge has intervened, which the next iteration reports.
            if entries.first().is_some_and(|entry| entry.position.index == first_index) {
                return Ok(entries.into_iter().map(Entry::from_stored).collect());
            }
        }
    }

    /// Fails if the log, which lacks `expected`, can never get it because it has `committed` something else.
    fn check_divergence(&self, expected: LogPosition, committed: Option<LogPosition>) -> Result<()> {
        // The log is purged only some time after a snapshot is installed.
        let is_in_snapshot = self.replica.snapshots.get_position().is_some_and(|last| last.index >= expected.index);
        match committed {
            Some(committed) if !is_in_snapshot && (committed > expected || committed.index >= expected.index) => {
                Err(Error::Diverged { expected, committed })
            }
            _ => Ok(()),
        }
    }

    /// Returns the last entry that this replica knows to be committed.
    pub fn get_committed(&self) -> Option<LogPosition> {
        *self.replica.committed.borrow()
    }

    /// Watches [`Group::get_committed`].
    pub fn watch_committed(&self) -> watch::Receiver<Option<LogPosition>> {
        self.replica.committed.subscribe()
    }

    /// Returns the current status.
    pub fn get_status(&self) -> GroupStatus {
        self.replica.status.borrow().clone()
    }

    /// Watches the status.
    pub fn watch_status(&self) -> watch::Receiver<GroupStatus> {
        self.replica.status.subscribe()
    }

    /// Returns a committed position at or after every entry that was committed before the call, as
    /// confirmed by the leader with a quorum. It works on any replica and makes one attempt.
    pub async fn confirm_committed(&self) -> Result<LogPosition> {
        let leader = self.replica.status.borrow().leader.ok_or(Error::NotLeader { leader: None })?;
        let replica = self.replica.clone();
        self.run_on_host(async move {
            if leader == replica.node_id {
                return replica.confirm_as_leader().await;
            }
            match replica.call_peer(leader, Request::ConfirmCommitted).await? {
                Response::Committed(position) => Ok(position),
                other => Err(other.into_mismatch_error()),
            }
        })
        .await
    }

    /// Creates a temporary file for [`Group::register_snapshot`] in the replica's directory.
    pub async fn create_snapshot_file(&self) -> Result<SnapshotWriter> {
        let replica = self.replica.clone();
        let file = run_blocking(move || replica.snapshots.create_temporary_file()).await?;
        Ok(SnapshotWriter::new(file, self.replica.wal.get_disk_space()))
    }

    /// Fsyncs `file`, makes it the snapshot of the log through the committed
    /// `position`, and compacts the log. It replaces a snapshot at the same position and is
    /// ignored if the current one is later.
    pub async fn register_snapshot(&self, position: LogPosition, file: SnapshotWriter) -> Result<()> {
        let replica = self.replica.clone();
        let mut committed = self.watch_committed();
        replica
            .run_until_closed(async { committed.wait_for(|committed| *committed >= Some(position)).await.is_ok() })
            .await?;
        let held = replica.wal.lock_index().get_position(position.index);
        let membership = replica.find_membership(position.index);
        // Read last: while the snapshot is not later, the two values above are valid.
        let current = replica.snapshots.get_position();
        if current > Some(position) {
            return Ok(());
        }
        let Some(membership) = membership.filter(|_| held == Some(position) || current == Some(position)) else {
            return Err(
                io::Error::other(format!("the log does not contain the snapshot's position {position:?}")).into()
            );
        };
        run_blocking(move || replica.snapshots.replace_current(StagedSnapshot::new(file, position, membership)?))
            .await?;
        self.replica.is_snapshot_requested.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the free bytes of the replica's disk beyond the reserve for a snapshot.
    pub async fn measure_spare_bytes(&self) -> u64 {
        self.replica.wal.measure_spare_bytes().await
    }

    /// Frees the disk space of the entries through `position`, which a snapshot must cover. A follower that lacks one of
    /// them gets the snapshot.
    pub async fn discard_entries(&self, position: LogPosition) -> Result<()> {
        self.replica.first_retained_index.fetch_max(position.index + 1, Ordering::Relaxed);
        Ok(self.replica.wal.close_segment().await?)
    }

    /// Asks the other voters to send a snapshot in place of the entries after `applied`, for which this replica has no space. It
    /// may not know the leader, because it cannot store a vote. Returns whether one of them has a snapshot that fits, which this
    /// replica can receive after a restart.
    pub async fn request_peer_snapshots(&self, applied: Option<LogPosition>) -> Result<bool> {
        let (replica, voters) = (self.replica.clone(), self.get_status().voters);
        self.run_on_host(async move {
            let free_bytes = replica.wal.measure_free_bytes().await?;
            let peers = voters.into_iter().filter(|voter| *voter != replica.node_id);
            let calls = peers.map(|peer| replica.call_peer(peer, Request::PrepareSnapshot { applied, free_bytes }));
            let responses = futures::future::join_all(calls).await;
            Ok(responses.iter().any(|response| matches!(response, Ok(Response::SnapshotPrepared(true)))))
        })
        .await
    }

    /// Returns the free bytes of a follower whose [`Group::request_peer_snapshots`] has returned false since the last call. The
    /// user should register a current snapshot, if that would fit.
    pub fn take_peer_snapshot_request(&self) -> Option<u64> {
        self.replica.full_peer_free_bytes.lock().take()
    }

    /// Returns whether the current snapshot was found to be corrupt. Peers that need it wait until the user registers
    /// another one.
    pub fn is_snapshot_corrupt(&self) -> bool {
        self.replica.snapshots.get_corruption().is_some()
    }

    /// Returns whether the host needs the memory or the disk space that a later snapshot would free, or the peers need a
    /// snapshot in place of overwritten or unreadable entries.
    pub fn is_snapshot_requested(&self) -> bool {
        let snapshot = self.replica.snapshots.get_position();
        self.replica.is_snapshot_requested.load(Ordering::Relaxed)
            || self.replica.wal.get_last_truncated_read() > snapshot
            || self.replica.get_failed_read().map(|read| read.first_index) > snapshot.map(|position| position.index)
    }

    /// Returns whether the disk refuses the leader's snapshot, so that the replica takes no part in its group.
    pub fn is_installation_failing(&self) -> bool {
        self.replica.snapshots.is_retrying()
    }

    /// Returns the error of the write that the log is retrying. Unlike the status, it is known before Raft has started.
    pub fn get_write_error(&self) -> Option<String> {
        self.replica.wal.get_error()
    }

    /// Opens the current snapshot.
    pub async fn open_snapshot(&self) -> Result<Option<Snapshot>> {
        let replica = self.replica.clone();
        Ok(run_blocking(move || replica.snapshots.open_current()).await?)
    }

    /// Copies the current snapshot of `peer` to a temporary file. The local replica is unchanged.
    pub async fn download_snapshot(&self, peer: NodeId) -> Result<Option<Snapshot>> {
        let replica = self.replica.clone();
        self.run_on_host(async move {
            let descriptor = match replica.call_peer(peer, Request::StartTransfer).await? {
                Response::Descriptor(Some(descriptor)) => descriptor,
                Response::Descriptor(None) => return Ok(None),
                other => return Err(other.into_mismatch_error()),
            };
            let staged = replica.download_snapshot(peer, descriptor).await?;
            Ok(Some(Snapshot { position: staged.descriptor.position, file: staged.file.reopen()? }))
        })
        .await
    }

    /// Sets the target membership; call it on every replica. The leader adds new members as
    /// learners and switches the voters once they have caught up. A rejoin also asks `former_members`.
    pub fn set_members(&self, members: Vec<NodeId>, former_members: Vec<NodeId>) {
        let has_variable_voters = self.replica.options.has_variable_voters;
        *self.replica.members.lock() = Members { target: members, former: former_members, has_variable_voters };
    }

    /// Sets the target of a group with variable voters.
    pub fn set_voters(&self, choice: crate::VoterChoice) {
        *self.replica.voter_choice.lock() = Some(choice);
    }

    /// Lists the voters that are neither being added nor removed. It reflects every entry that this replica has acknowledged.
    pub fn list_stable_voters(&self) -> BTreeSet<NodeId> {
        crate::readmission::list_stable_voters(&self.replica)
    }

    /// Notes that the group has committed an entry, so that this replica no longer creates it.
    pub fn mark_initialized(&self) {
        self.replica.may_initialize.store(false, Ordering::Relaxed);
    }

    /// Returns whether the target membership is the latest one and is committed, as confirmed by this replica, which must
    /// lead, with a quorum during the call. Only then are the former members dispensable.
    pub async fn confirm_members(&self) -> Result<bool> {
        let replica = self.replica.clone();
        self.run_on_host(async move { replica.confirm_members().await }).await
    }

    /// Returns whether this replica leads, and a majority has answered it within the election timeout. Raft itself keeps a
    /// leader without a quorum until it learns of a later term.
    pub fn is_leading_quorum(&self) -> bool {
        let status = self.get_status();
        status.leading_term.is_some()
            && self.replica.liveness.lock().measure_quorum_overdue(&status.voters, Instant::now()).is_none()
    }

    /// Asks the leader, which must be this replica, to hand leadership to `target`. It fails without
    /// interrupting appends unless `target` accepts connections and soon fsyncs everything that was
    /// committed before the call.
    pub async fn transfer_leadership(&self, target: NodeId) -> Result<()> {
        if !self.replica.transport.reachability.lock().is_reachable(target) {
            return Err(Error::Unavailable(format!("node {target} accepts no connection")));
        }
        self.replica.transfer_leadership(target).await
    }

    /// Asks the last known leader once to hand leadership to this replica. The request travels with the
    /// response to the leader's next heartbeat, so the leader need not accept connections.
    pub fn request_leadership(&self) {
        let leader = self.replica.status.borrow().leader;
        *self.replica.leadership_request.lock() = leader;
    }

    /// Refuses the running process of the excluded member from now on, and lets a rejoin complete without it.
    pub fn set_exclusion(&self, exclusion: Option<Exclusion>) {
        if let Some(Exclusion { node, incarnation, .. }) = exclusion {
            self.replica
                .transport
                .incarnations
                .record_announcement(node, Incarnation { number: incarnation, nonce: 0 });
        }
        *self.replica.exclusion.lock() = exclusion;
    }

    /// Stops waiting for [`GroupStatus::awaited_peers`]. This is an operator override: if the local
    /// disk is not current, committed entries can be lost.
    pub fn force_rejoin(&self) {
        self.replica.is_rejoin_forced.store(true, Ordering::Relaxed);
    }

    /// Stops the replica and releases its directory.
    pub async fn close(&self) {
        self.replica.is_closing.set(()).ok();
        self.wait_until_closed().await;
        // A series cannot be removed, and must not keep alerting for a replica that no longer exists.
        self.replica.record_gauges(&GroupStatus::default());
    }

    /// Waits until the replica has stopped: after [`Group::close`], or after an unrecoverable error,
    /// which [`GroupStatus::storage_error`] then names. Opening the group again recovers it.
    pub async fn wait_until_closed(&self) {
        self.replica.is_closed.wait().await;
    }

    /// Runs an operation that opens connections, which belong to the runtime that creates them.
    async fn run_on_host<T: Send + 'static>(
        &self,
        operation: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.host.get_runtime().spawn(operation).await.map_err(|_| Error::Closed)?
    }
}
