//! The errors of this crate.

use tidemark_repr::{LogPosition, NodeId};

/// The result of a group operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a group operation failed. After a failed append, the entry is certainly absent from the log
/// unless the error is [`Error::OutcomeUnknown`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// This replica is not the leader, not in the given term, or has lost contact with its quorum.
    /// In the last case a later append in the same term can succeed.
    #[error("this replica is not the leader (last known leader: {leader:?})")]
    NotLeader {
        /// The leader that this replica last heard from.
        leader: Option<NodeId>,
    },
    /// Leadership was lost after the entry was appended. A later leader may still commit it.
    #[error("leadership was lost before the entry was committed; its outcome is unknown")]
    OutcomeUnknown,
    /// The uncommitted proposals exceed [`GroupOptions::pending_bytes`](crate::GroupOptions).
    #[error("uncommitted proposals exceed the limit of {limit_bytes} bytes")]
    Overloaded {
        /// The configured limit.
        limit_bytes: u64,
    },
    /// The payload exceeds the maximum entry size.
    #[error("an entry of {size_bytes} bytes exceeds the limit of {limit_bytes} bytes")]
    EntryTooLarge {
        /// The size of the payload.
        size_bytes: u64,
        /// The maximum size.
        limit_bytes: u64,
    },
    /// The requested entries were replaced by a snapshot.
    #[error("the log is compacted through index {}", .through.index)]
    Compacted {
        /// The last removed entry. The current snapshot is at or after it.
        through: LogPosition,
    },
    /// The caller knows an entry to be committed, and the group has committed another history.
    #[error(
        "the log has committed {committed:?} without {expected:?}, which was committed before; its replicas have lost \
         entries or come from another deployment, so put back their current data directories or restore a backup"
    )]
    Diverged {
        /// The caller's entry.
        expected: LogPosition,
        /// The last entry that this replica knows to be committed.
        committed: LogPosition,
    },
    /// A peer or a quorum did not answer.
    #[error("{0}")]
    Unavailable(String),
    /// The replica was closed.
    #[error("the replica is closed")]
    Closed,
    /// A file is unreadable, corrupt or belongs to another deployment.
    #[error(transparent)]
    Storage(#[from] std::io::Error),
}
