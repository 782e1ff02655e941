//! The identity and the options of a group.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_repr::{LogId, LogPosition, NodeId};

/// Identifies a group within a deployment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    /// The group of the coordinators.
    Coordinator,
    /// The group of one log's ingest workers.
    Log(LogId),
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Coordinator => write!(formatter, "coordinator"),
            Self::Log(log) => write!(formatter, "log-{log}"),
        }
    }
}

/// The parameters of [`RaftHost::open_group`](crate::RaftHost::open_group).
#[derive(Clone, Debug)]
pub struct GroupConfig {
    /// The group.
    pub id: GroupId,
    /// A directory for this replica alone. It is created if it does not exist.
    pub directory: PathBuf,
    /// The target membership. See [`Group::set_members`](crate::Group::set_members). It must be the same list on
    /// every replica, and must not change, while the group may be created.
    pub members: Vec<NodeId>,
    /// The nodes outside `members` that may still be voters, and may be the only ones with entries.
    pub former_members: Vec<NodeId>,
    /// Whether the group may be created. If so, `members[0]` creates it, and becomes its first
    /// leader, once every member has reported an empty log. One empty disk therefore never starts
    /// a second group. Pass `false` once the group is known to have committed an entry, so that
    /// the loss of all disks stops the group instead of resetting it.
    pub may_initialize: bool,
    /// Whether `members` are the group's first voters, and no earlier process of this node can have had a replica. Such a
    /// replica has forgotten no vote and no entry, so it needs no report, and a majority of them starts the group.
    pub is_founder: bool,
    /// An entry that is known from outside the group to be committed. The replica does not run Raft
    /// while neither it nor any peer has reached it.
    pub known_committed: Option<LogPosition>,
    /// Timeouts and size limits.
    pub options: GroupOptions,
}

/// The timeouts and size limits of a replica.
#[derive(Clone, Debug)]
pub struct GroupOptions {
    /// The shortest time without leader contact after which a follower campaigns. Measured delays
    /// raise it to at most twice that. Heartbeats are sent nine times per shortest timeout.
    pub election_timeout: Duration,
    /// The size at which a write-ahead log segment is closed.
    pub segment_bytes: u64,
    /// The payload bytes kept in memory. Older entries are read from disk.
    pub cache_bytes: u64,
    /// The payload bytes kept below a snapshot, so that a follower with a small lag catches up
    /// from the log.
    pub retained_bytes: u64,
    /// The limit on proposed payload bytes that are not yet committed, and on appended bytes that
    /// are not yet fsynced.
    pub pending_bytes: u64,
    /// Whether the leader chooses the voters among the members with [`Group::set_voters`](crate::Group::set_voters).
    /// Otherwise all members vote.
    pub has_variable_voters: bool,
}

impl Default for GroupOptions {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(450),
            segment_bytes: 32 << 20,
            cache_bytes: 32 << 20,
            retained_bytes: 64 << 20,
            pending_bytes: 128 << 20,
            has_variable_voters: false,
        }
    }
}
