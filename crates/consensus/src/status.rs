//! The observable state of a replica.

use serde::{Deserialize, Serialize};
use tidemark_repr::{LogPosition, NodeId};

/// One period of leadership. A later leadership compares greater, also that of the same node.
/// Two leaders can share a `number`, so fence with the whole value or with [`Term::to_u64`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term {
    /// The Raft term number.
    pub number: u64,
    /// The leader.
    pub leader: NodeId,
}

impl Term {
    /// Returns an integer that is unique to this term and has the same order.
    pub fn to_u64(self) -> u64 {
        (self.number << 32) | u64::from(self.leader.0)
    }

    /// Returns the term in which the entry at `position` was appended.
    pub fn from_position(position: LogPosition) -> Self {
        Self { number: position.term, leader: position.leader }
    }
}

/// The slowly changing state of a replica.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupStatus {
    /// The last known leader.
    pub leader: Option<NodeId>,
    /// Set while this replica leads and has committed an entry of its own term. From then on,
    /// [`Group::get_committed`](crate::Group::get_committed) covers all entries of earlier terms.
    pub leading_term: Option<Term>,
    /// The voters of the latest membership in the local log, sorted.
    pub voters: Vec<NodeId>,
    /// The peers whose answer the replica still needs before it runs Raft, or before it can support a leader again.
    pub awaited_peers: Vec<NodeId>,
    /// Whether the local log has reached everything that the peers held when this replica started.
    pub is_caught_up: bool,
    /// The position of the current snapshot, whether registered here or installed by the leader.
    pub snapshot: Option<LogPosition>,
    /// The storage error that currently blocks the replica, such as a full disk.
    pub storage_error: Option<String>,
}
