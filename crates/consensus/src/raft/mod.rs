//! The adapter to `openraft`: its type parameters and configuration, and conversions from and to
//! this crate's types.

mod cancelled_read;
mod commit_merging;
mod log_store;
mod network;
mod relay;
mod runtime;
mod state_machine;

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use openraft::type_config::alias::{EntryOf, LeaderIdOf, LogIdOf, MembershipOf, VoteOf};
use openraft::{EmptyNode, EntryPayload, SnapshotPolicy};
use serde::{Deserialize, Serialize};
use tidemark_repr::{LogPosition, NodeId};

use self::log_store::LogStore;
use self::network::NetworkFactory;
pub use self::relay::{build_relayed_append, copy_unwritable_log};
use self::state_machine::CommitTracker;
pub use self::state_machine::{SnapshotData, to_snapshot};
use crate::replica::Replica;
use crate::wal::{Body, LogEntry, Membership, Vote};
use crate::{GroupOptions, Term};

openraft::declare_raft_types!(
    pub Types:
        D = Payload,
        R = (),
        NodeId = NodeId,
        Node = EmptyNode,
        Responder<T> = Responder<T>,
        AsyncRuntime = runtime::RaftRuntime,
);

pub type Raft = openraft::Raft<Types, CommitTracker>;
pub type RaftMetrics = openraft::RaftMetrics<Types>;

/// The user's bytes. Formatting prints the length only.
#[derive(Clone, Serialize, Deserialize)]
pub struct Payload(#[serde(deserialize_with = "tidemark_repr::shared_bytes::deserialize_retained")] pub Bytes);

impl fmt::Display for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Receives the outcome of a write.
pub struct Responder<T>(pub Box<dyn FnOnce(T) + Send>);

impl<T: Send + 'static> openraft::raft::responder::Responder<Types, T> for Responder<T> {
    fn on_complete(self, result: T) {
        (self.0)(result);
    }
}

/// Starts Raft on the files of `replica`, with elections disabled.
pub async fn start_raft(replica: &Arc<Replica>) -> anyhow::Result<Raft> {
    let config = build_config(replica.id.to_string(), &replica.options).validate()?;
    let network = NetworkFactory(replica.clone());
    let (log_store, tracker) = (LogStore(replica.clone()), CommitTracker::new(replica.clone()));
    Ok(Raft::new(replica.node_id, Arc::new(config), network, log_store, tracker).await?)
}

fn build_config(cluster_name: String, options: &GroupOptions) -> openraft::Config {
    // A follower waits for the leader's lease, which equals `election_timeout_max`, and then for a
    // random time between the minimum and the maximum. `Liveness` extends that.
    let unit_ms = options.election_timeout.as_millis() as u64 / 3;
    openraft::Config {
        cluster_name,
        election_timeout_min: unit_ms,
        election_timeout_max: 2 * unit_ms,
        heartbeat_interval: unit_ms / 3,
        // A follower that has just acknowledged entries needs no heartbeat.
        heartbeat_min_interval: Some(unit_ms / 3),
        enable_pre_vote: Some(true),
        allow_log_reversion: Some(true),
        // A rolled-back disk must not resume its old leadership.
        enable_leader_restore: Some(false),
        enable_elect: false,
        backoff: Some("10ms 20ms ...200ms".into()),
        // The log store limits requests by bytes.
        max_payload_entries: 1 << 16,
        // The supervisor triggers snapshots and purges.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Default::default()
    }
}

pub fn to_term(leader_id: LeaderIdOf<Types>) -> Term {
    Term { number: leader_id.term, leader: leader_id.node_id }
}

pub fn to_leader_id(term: Term) -> LeaderIdOf<Types> {
    LeaderIdOf::<Types> { term: term.number, node_id: term.leader }
}

pub fn to_position(log_id: LogIdOf<Types>) -> LogPosition {
    let term = to_term(*log_id.committed_leader_id());
    LogPosition { term: term.number, leader: term.leader, index: log_id.index() }
}

fn to_log_id(position: LogPosition) -> LogIdOf<Types> {
    LogIdOf::<Types>::new(to_leader_id(Term::from_position(position)), position.index)
}

fn to_stored_vote(vote: &VoteOf<Types>) -> Vote {
    Vote { term: to_term(vote.leader_id), is_committed: vote.committed }
}

fn to_raft_vote(vote: Vote) -> VoteOf<Types> {
    VoteOf::<Types> { leader_id: to_leader_id(vote.term), committed: vote.is_committed }
}

fn to_raft_membership(membership: Membership) -> MembershipOf<Types> {
    MembershipOf::<Types>::new_with_defaults(membership.voter_sets, membership.learners)
}

fn to_stored_entry(entry: EntryOf<Types>) -> LogEntry {
    let body = match entry.payload {
        EntryPayload::Blank => Body::Blank,
        EntryPayload::Normal(Payload(payload)) => Body::Payload(payload),
        EntryPayload::Membership(membership) => Body::Membership(Membership {
            voter_sets: membership.get_joint_config().clone(),
            learners: membership.non_write_voter_ids().collect(),
        }),
    };
    LogEntry { position: to_position(entry.log_id), body }
}

fn to_raft_entry(entry: LogEntry) -> EntryOf<Types> {
    let payload = match entry.body {
        Body::Blank => EntryPayload::Blank,
        Body::Payload(payload) => EntryPayload::Normal(Payload(payload)),
        Body::Membership(membership) => EntryPayload::Membership(to_raft_membership(membership)),
    };
    EntryOf::<Types> { log_id: to_log_id(entry.position), payload }
}
