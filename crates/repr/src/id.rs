//! Identifiers. The coordinator assigns them and never reuses one.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u32);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id!(
    /// A table or a materialized view. Other catalog items share this number space.
    CollectionId
);
define_id!(
    /// A pool of compute workers.
    ClusterId
);
define_id!(
    /// One process of a deployment. The identifier belongs to the node's name and survives restarts.
    NodeId
);
define_id!(
    /// A replicated log: one Raft group of ingest workers.
    LogId
);

/// The identity of a Raft log entry. Two replicas that hold the same position hold the same prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// The term of the leader that appended the entry.
    pub term: u64,
    /// The leader that appended the entry.
    pub leader: NodeId,
    /// The index of the entry.
    pub index: u64,
}

impl LogPosition {
    /// Returns whether one log can have this entry at or after `earlier`.
    pub fn may_extend(self, earlier: Self) -> bool {
        self == earlier || (self > earlier && self.index > earlier.index)
    }
}

/// One process of a node. Of two processes of the same node, the greater one supersedes the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// The metadata version of the process's registration, or a number that a coordinator's peers have accepted.
    pub number: u64,
    /// Tells apart processes that have chosen the same `number`.
    pub nonce: u64,
}
