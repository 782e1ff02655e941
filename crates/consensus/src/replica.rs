//! The shared state of a replica, and its answers to peers.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use openraft::ReadPolicy;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse, VoteRequest};
use openraft::type_config::alias::VoteOf;
use parking_lot::Mutex;
use tidemark_repr::{Exclusion, LogPosition, NodeId, planted};
use tidemark_runtime::fs::{File, create_private_directory, restrict_permissions};
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;

use crate::disk_space::DiskSpace;
use crate::liveness::Liveness;
use crate::offered_reports::OfferedReports;
use crate::raft::{Raft, RaftMetrics, SnapshotData, Types, build_relayed_append, to_position, to_snapshot, to_term};
use crate::rejoin::{Members, Report};
use crate::snapshot::{SnapshotDescriptor, SnapshotStore, StagedSnapshot};
use crate::succession::Advice;
use crate::transport::{Request, Response, Transport};
use crate::unreadable::FailedRead;
use crate::wal::{FileIdentity, MembershipEntry, Wal, WalConfig};
use crate::{Error, GroupConfig, GroupId, GroupOptions, GroupStatus, Result, SnapshotWriter};

pub struct Replica {
    pub id: GroupId,
    pub node_id: NodeId,
    pub options: GroupOptions,
    /// Cleared once the group is known to have committed an entry.
    pub may_initialize: AtomicBool,
    /// The group's first voters, if this replica is a [founder](GroupConfig::is_founder).
    pub founding_members: Option<Vec<NodeId>>,
    pub known_committed: Option<LogPosition>,
    pub wal: Arc<Wal>,
    pub snapshots: SnapshotStore,
    /// Set while the host needs the memory or the disk space that a snapshot would free.
    pub is_snapshot_requested: AtomicBool,
    /// No entry below this index is kept for lagging followers.
    pub first_retained_index: AtomicU64,
    /// The free bytes of a peer that has asked for a snapshot since the user last took this value.
    pub full_peer_free_bytes: Mutex<Option<u64>>,
    pub failed_read: Mutex<Option<FailedRead>>,
    pub members: Mutex<Members>,
    pub voter_choice: Mutex<Option<crate::VoterChoice>>,
    /// Set from the end of the rejoin until the replica is closed.
    pub raft: watch::Sender<Option<Raft>>,
    /// The replica supports no candidate, itself included, whose log is below this position.
    pub floor: Mutex<Option<LogPosition>>,
    pub committed: watch::Sender<Option<LogPosition>>,
    pub status: watch::Sender<GroupStatus>,
    pub exclusion: Mutex<Option<Exclusion>>,
    pub liveness: Mutex<Liveness>,
    /// The leader that the next response to an append asks for the leadership.
    pub leadership_request: Mutex<Option<NodeId>>,
    /// The advice that followers have given since this replica last considered handing over.
    pub advice: Mutex<BTreeMap<NodeId, Advice>>,
    pub offered_reports: Mutex<OfferedReports>,
    /// Set by the operator's override, which applies to one wait.
    pub is_rejoin_forced: AtomicBool,
    /// Set once the replica has adopted the reports of its peers.
    pub has_rejoined: SetOnce<()>,
    /// Set when the replica is told to close.
    pub is_closing: SetOnce<()>,
    /// Set when the replica has released its directory.
    pub is_closed: SetOnce<()>,
    /// Holds an exclusive lock on the directory.
    pub lock_file: File,
    pub transport: Arc<Transport>,
    /// Held while the leader's snapshot is downloaded.
    install_lock: tokio::sync::Mutex<()>,
}

impl Replica {
    /// Locks the directory and recovers its files. Blocks.
    pub fn open(
        config: GroupConfig,
        node_id: NodeId,
        deployment_id: &str,
        transport: Arc<Transport>,
        disk_space: Arc<DiskSpace>,
    ) -> io::Result<Self> {
        let GroupConfig {
            id,
            directory,
            members,
            former_members,
            may_initialize,
            is_founder,
            known_committed,
            options,
        } = config;
        let members =
            Members { target: members, former: former_members, has_variable_voters: options.has_variable_voters };
        create_private_directory(&directory)?;
        let lock_file = File::create(directory.join("lock"))?;
        lock_file.try_lock().map_err(|error| io::Error::other(format!("cannot lock the directory: {error}")))?;
        if let Err(error) = restrict_permissions(&directory) {
            // Only the owner of a file can change its mode, and some file systems have none.
            tracing::warn!(directory = %directory.display(), %error, "cannot hide the files from other users");
        }
        let wal_config = WalConfig {
            directory,
            identity: FileIdentity::new(deployment_id, id),
            options: options.clone(),
            disk_space,
            has_peers: members.has_peers(node_id),
        };
        let snapshots = SnapshotStore::open(&wal_config)?;
        let snapshot = snapshots.get_position();
        Ok(Self {
            id,
            node_id,
            exclusion: Mutex::default(),
            liveness: Mutex::new(Liveness::new(options.election_timeout)),
            options,
            may_initialize: AtomicBool::new(may_initialize),
            founding_members: is_founder.then(|| members.target.clone()),
            known_committed,
            wal: Wal::open(wal_config, snapshot)?,
            snapshots,
            is_snapshot_requested: AtomicBool::new(false),
            first_retained_index: AtomicU64::new(0),
            full_peer_free_bytes: Mutex::default(),
            failed_read: Mutex::default(),
            members: Mutex::new(members),
            voter_choice: Mutex::default(),
            raft: watch::Sender::new(None),
            floor: Mutex::default(),
            committed: watch::Sender::new(snapshot),
            status: watch::Sender::new(GroupStatus { snapshot, ..GroupStatus::default() }),
            leadership_request: Mutex::default(),
            advice: Mutex::default(),
            offered_reports: Mutex::new(OfferedReports::new()),
            is_rejoin_forced: AtomicBool::new(false),
            has_rejoined: SetOnce::new(),
            is_closing: SetOnce::new(),
            is_closed: SetOnce::new(),
            lock_file,
            transport,
            install_lock: tokio::sync::Mutex::default(),
        })
    }

    /// Returns the shortest election timeout in real time.
    pub fn get_election_timeout(&self) -> std::time::Duration {
        crate::clock::to_real_duration(self.options.election_timeout)
    }

    /// Runs `future`, unless the replica closes first.
    pub async fn run_until_closed<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            _ = self.is_closing.wait() => Err(Error::Closed),
        }
    }

    /// Closes the replica because of an error that it cannot recover from without a restart.
    pub fn fail(&self, cause: String) {
        if self.is_closing.set(()).is_ok() {
            tracing::error!(group = %self.id, "the replica stopped: {cause}");
            self.update_status(|status| status.storage_error = Some(cause));
        }
    }

    /// Applies `update` and notifies the watchers if it changed the status.
    pub fn update_status(&self, update: impl FnOnce(&mut GroupStatus)) {
        self.status.send_if_modified(|status| {
            let previous = status.clone();
            update(status);
            let has_changed = *status != previous;
            if has_changed {
                self.record_gauges(status);
            }
            has_changed
        });
    }

    /// Exports the parts of `status` that alerts use.
    pub fn record_gauges(&self, status: &GroupStatus) {
        let labels = [("group", self.id.to_string())];
        metrics::gauge!("tidemark_raft_storage_error", &labels).set(u8::from(status.storage_error.is_some()));
        metrics::gauge!("tidemark_raft_awaited_peers", &labels).set(status.awaited_peers.len() as f64);
    }

    /// Returns the latest membership at or before `index`, which must not be below the snapshot.
    pub fn find_membership(&self, index: u64) -> Option<MembershipEntry> {
        let from_log = self.wal.lock_index().find_membership(index).cloned();
        let from_snapshot = self.snapshots.get_current().map(|snapshot| snapshot.descriptor.membership.clone());
        from_log.into_iter().chain(from_snapshot).max_by_key(|(position, _)| *position)
    }

    pub fn build_report(&self) -> Report {
        // Read first, so that the rest covers everything that was exchanged with earlier processes.
        let incarnations = self.transport.incarnations.watch_current().borrow().clone();
        let index = self.wal.lock_index();
        let (vote, last) = (index.vote, index.get_last().max(self.snapshots.get_position()));
        drop(index);
        // Read after `last`, so that it is at least as recent.
        let membership = self.find_membership(u64::MAX).unwrap_or_default().1;
        // Corruption can remove the vote and leave the snapshot.
        let term = vote.map(|vote| vote.term).max(last.map(crate::Term::from_position));
        Report { term, last, membership, incarnations, unreadable_through: None }
    }

    /// Returns the last entry that is known from outside the group to be committed.
    pub fn get_known_committed(&self) -> Option<LogPosition> {
        self.known_committed.max(self.exclusion.lock().as_ref().and_then(get_excluded_position))
    }

    /// Fails if the leader of `vote` has another entry than this replica at a committed index, among its ascending
    /// `positions`. Raft would replace the committed entry. Only a second group, or one that has lost entries, has such a
    /// leader.
    fn check_committed_prefix(&self, vote: &VoteOf<Types>, positions: impl Iterator<Item = LogPosition>) -> Result<()> {
        // A target member has checked its own log against the cuts. It may have to resend a prefix that a second group has
        // overwritten here under an earlier release.
        let is_member = self.members.lock().target.contains(&vote.leader_id.node_id);
        let (committed, known_committed) =
            (*self.committed.borrow(), self.get_known_committed().filter(|_| !is_member));
        let index = self.wal.lock_index();
        let is_held = |position: &LogPosition| index.get_position(position.index) == Some(*position);
        let Some(committed) = committed.max(known_committed.filter(is_held)) else { return Ok(()) };
        // Raft rejects the request of a deposed leader, which must learn the later term from that.
        if index.vote.is_some_and(|own| own.term > to_term(vote.leader_id)) {
            return Ok(());
        }
        let is_conflict = |position: &LogPosition| {
            *position > committed || index.get_position(position.index).is_some_and(|held| held != *position)
        };
        match positions.take_while(|position| position.index <= committed.index).find(is_conflict) {
            Some(conflict) => Err(Error::Diverged { expected: conflict, committed }),
            None => Ok(()),
        }
    }

    pub fn check_append(&self, request: &AppendEntriesRequest<Types>) -> Result<()> {
        let log_ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
        self.check_committed_prefix(&request.vote, log_ids.map(to_position))
    }

    /// Fails if the candidate's log is below the floor.
    pub fn check_floor(&self, request: &VoteRequest<Types>) -> Result<()> {
        let (last, floor) = (request.last_log_id.map(to_position), *self.floor.lock());
        if last < floor {
            return Err(Error::Unavailable(format!(
                "the candidate's log ends at {last:?}, below the rejoin floor {floor:?}"
            )));
        }
        Ok(())
    }

    /// Returns the Raft instance, waiting briefly for a rejoin that is about to finish.
    pub async fn get_raft(&self) -> Result<Raft> {
        let mut receiver = self.raft.subscribe();
        let started = async { receiver.wait_for(Option::is_some).await.ok()?.clone() };
        let started = tokio::time::timeout(self.options.election_timeout / 3, started);
        let raft = self.run_until_closed(started).await?.ok().flatten();
        raft.ok_or_else(|| Error::Unavailable(format!("the replica of {} is rejoining", self.id)))
    }

    pub async fn call_peer(&self, target: NodeId, request: Request) -> Result<Response> {
        let is_rejoining = !self.has_rejoined.initialized();
        let call = |request| self.run_until_closed(self.transport.call(target, self.id, request, is_rejoining));
        match call(request).await?? {
            Response::Announcement { nonce } => {
                call(Request::OfferReport { nonce, report: self.build_report() }).await??;
                Err(Error::Unavailable(format!("the replica of {} on node {target} is rejoining", self.id)))
            }
            response => Ok(response),
        }
    }

    fn take_advice(&self, leader: NodeId) -> Option<Advice> {
        if planted::is_active("unreachable-leader-stays") {
            return None;
        }
        let requested_from = self.leadership_request.lock().take();
        if requested_from == Some(leader) {
            return Some(Advice::LeadershipRequested);
        }
        let is_unreachable =
            self.transport.reachability.lock().is_leader_unreachable(leader, &self.status.borrow().voters);
        is_unreachable.then_some(Advice::LeaderUnreachable)
    }

    pub async fn handle_request(self: Arc<Self>, sender: NodeId, request: Request) -> anyhow::Result<Response> {
        let is_awaited = !self.has_rejoined.initialized() && self.status.borrow().awaited_peers.contains(&sender);
        Ok(match request {
            Request::Append(_) | Request::AppendNext(_) | Request::Vote { .. } if is_awaited => {
                Response::Announcement { nonce: self.offered_reports.lock().nonce }
            }
            Request::OfferReport { nonce, report } => {
                self.offered_reports.lock().record_report(sender, nonce, report);
                Response::ReportReceived
            }
            Request::Append(request) | Request::AppendNext(request) => {
                self.liveness.lock().record_received_append(to_term(request.vote.leader_id), Instant::now());
                let raft = self.get_raft().await?;
                self.check_append(&request)?;
                let result = raft.append_entries(request).await?;
                Response::Append(result.map_err(Into::into), self.take_advice(sender))
            }
            Request::Vote { request, is_pre_vote } => {
                let raft = self.get_raft().await?;
                self.check_floor(&request)?;
                Response::Vote(if is_pre_vote { raft.pre_vote(request).await? } else { raft.vote(request).await? })
            }
            Request::TransferLeader(request) => {
                Response::TransferLeader(self.get_raft().await?.handle_transfer_leader(request).await?)
            }
            Request::InstallSnapshot { vote, descriptor } => {
                Response::InstallSnapshot(self.install_snapshot(vote, descriptor).await?)
            }
            Request::StartTransfer => {
                let current = self.snapshots.get_current();
                Response::Descriptor(current.map(|snapshot| self.snapshots.transfers.start_transfer(snapshot)))
            }
            Request::ReadChunk { id, offset } => {
                Response::Chunk(run_blocking(move || self.snapshots.transfers.read_chunk(id, offset)).await?)
            }
            Request::Announce | Request::GetReport => {
                self.liveness.lock().record_answer(sender);
                Response::Report(self.build_report())
            }
            Request::ShareIncarnations { term, incarnations } => {
                Response::Report(crate::readmission::adopt_incarnations(&self, term, incarnations)?)
            }
            Request::Ping => Response::Pong,
            Request::PrepareSnapshot { applied, free_bytes } => {
                Response::SnapshotPrepared(self.prepare_snapshot(applied, free_bytes))
            }
            Request::RelayAppend { first_index } => {
                Response::RelayedAppend(build_relayed_append(&self, first_index).await?)
            }
            Request::ConfirmCommitted => Response::Committed(self.confirm_as_leader().await?),
        })
    }

    /// Discards the entries below the snapshot and returns true, if it follows `applied` and fits `free_bytes`. Otherwise it asks
    /// the user for a new snapshot.
    fn prepare_snapshot(&self, applied: Option<LogPosition>, free_bytes: u64) -> bool {
        let current = self.snapshots.get_current().filter(|snapshot| snapshot.descriptor.length <= free_bytes);
        let position =
            current.map(|snapshot| snapshot.descriptor.position).filter(|position| Some(*position) > applied);
        match position {
            Some(position) => _ = self.first_retained_index.fetch_max(position.index + 1, Ordering::Relaxed),
            None => *self.full_peer_free_bytes.lock() = Some(free_bytes),
        }
        position.is_some()
    }

    /// Confirms this replica's leadership with a quorum and returns its committed position.
    pub async fn confirm_as_leader(&self) -> Result<LogPosition> {
        let raft = self.get_raft().await?;
        let confirmation = raft.ensure_linearizable(ReadPolicy::ReadIndex);
        let cause = match tokio::time::timeout(self.get_election_timeout(), confirmation).await {
            Ok(Ok(log_id)) => return Ok(to_position(*log_id.log_id())),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no quorum within {:?}", self.get_election_timeout()),
        };
        Err(Error::Unavailable(format!("cannot confirm the leadership of {}: {cause}", self.id)))
    }

    /// See [`Group::confirm_members`](crate::Group::confirm_members).
    pub async fn confirm_members(&self) -> Result<bool> {
        let is_target = |(_, membership): &MembershipEntry| {
            let target = self.members.lock().target.iter().copied().collect();
            membership.voter_sets == [target] && membership.learners.is_empty()
        };
        let Some((position, _)) = self.find_membership(u64::MAX).filter(is_target) else { return Ok(false) };
        self.confirm_as_leader().await?;
        let is_latest = self.find_membership(u64::MAX).is_some_and(|(latest, _)| latest == position);
        Ok(is_latest && *self.committed.borrow() >= Some(position))
    }

    /// See [`Group::transfer_leadership`](crate::Group::transfer_leadership).
    pub async fn transfer_leadership(&self, target: NodeId) -> Result<()> {
        let status = self.status.borrow().clone();
        if status.leading_term.is_none() {
            return Err(Error::NotLeader { leader: status.leader });
        }
        if !status.voters.contains(&target) {
            return Err(Error::Unavailable(format!("node {target} is not a voter of {}", self.id)));
        }
        let raft = self.get_raft().await?;
        let committed = *self.committed.borrow();
        let has_caught_up = |metrics: &RaftMetrics| {
            let matched = metrics.replication.as_ref().and_then(|replication| *replication.get(&target)?);
            matched.map(to_position) >= committed
        };
        // `openraft` measures this timeout on its own clock, which already runs slower on slow links.
        let wait = raft.wait(Some(self.options.election_timeout));
        wait.metrics(has_caught_up, "the successor holds the committed entries").await.map_err(|_| {
            Error::Unavailable(format!("node {target} has not fsynced the committed entries of {}", self.id))
        })?;
        raft.trigger().transfer_leader(target).await.map_err(|_| Error::Closed)
    }

    async fn install_snapshot(
        self: &Arc<Self>,
        vote: VoteOf<Types>,
        descriptor: SnapshotDescriptor,
    ) -> anyhow::Result<SnapshotResponse<Types>> {
        let raft = self.get_raft().await?;
        let _guard = self.install_lock.try_lock()?;
        self.check_committed_prefix(&vote, std::iter::once(descriptor.position))?;
        let staged = self.download_snapshot(vote.leader_id.node_id, descriptor).await?;
        tracing::info!(group = %self.id, position = ?staged.descriptor.position, "installing a snapshot");
        metrics::counter!("tidemark_raft_snapshot_installs_total").increment(1);
        Ok(raft.install_full_snapshot(vote, to_snapshot(SnapshotData::Incoming(staged))).await?)
    }

    /// Copies the snapshot `descriptor`, whose transfer `peer` has started, and verifies it.
    pub async fn download_snapshot(
        self: &Arc<Self>,
        peer: NodeId,
        descriptor: SnapshotDescriptor,
    ) -> Result<StagedSnapshot> {
        let SnapshotDescriptor { id, position, membership, length, checksum } = descriptor;
        let replica = self.clone();
        let file = run_blocking(move || replica.snapshots.create_temporary_file()).await?;
        let mut file = SnapshotWriter::new(file, self.wal.get_disk_space());
        let mut offset = 0;
        while offset < length {
            let chunk = match self.call_peer(peer, Request::ReadChunk { id, offset }).await? {
                Response::Chunk(chunk) if !chunk.is_empty() => chunk,
                other => return Err(other.into_mismatch_error()),
            };
            offset += chunk.len() as u64;
            file = run_blocking(move || file.write_all(&chunk).map(|()| file)).await?;
        }
        let staged = run_blocking(move || StagedSnapshot::new(file, position, membership)).await?;
        if (staged.descriptor.length, staged.descriptor.checksum) != (length, checksum) {
            return Err(Error::Unavailable(format!("the snapshot of node {peer} has a wrong checksum")));
        }
        Ok(staged)
    }
}

/// Returns the last entry that a cut had named at `exclusion`, if there was one.
pub fn get_excluded_position(exclusion: &Exclusion) -> Option<LogPosition> {
    Some(exclusion.position).filter(|position| *position != LogPosition::default())
}

/// Runs file I/O outside the runtime's worker threads.
pub async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tidemark_runtime::task::spawn_blocking(operation).await?
}
