//! The contents of the write-ahead log, independent of `openraft` and of the on-disk format.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_repr::{LogPosition, NodeId};

use crate::{GroupId, Term};

/// The group to which a file belongs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileIdentity {
    pub deployment_id: String,
    pub group: GroupId,
}

impl FileIdentity {
    pub fn new(deployment_id: &str, group: GroupId) -> Self {
        Self { deployment_id: deployment_id.to_owned(), group }
    }

    /// Fails unless `actual`, the identity in a file's header, is this one.
    pub fn check_identity(&self, actual: &Self) -> io::Result<()> {
        if actual != self {
            return Err(io::Error::other(format!(
                "the files belong to group {} of deployment {:?}, not to group {} of deployment {:?}",
                actual.group, actual.deployment_id, self.group, self.deployment_id
            )));
        }
        Ok(())
    }
}

/// The highest term that a replica has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vote {
    pub term: Term,
    /// Whether the term's candidate is known to have won.
    pub is_committed: bool,
}

/// The members of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// One set, or two during a change. A quorum is a majority of each.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    pub learners: BTreeSet<NodeId>,
}

impl Membership {
    pub fn get_voters(&self) -> BTreeSet<NodeId> {
        self.voter_sets.iter().flatten().copied().collect()
    }
}

/// A membership and the position of its entry.
pub type MembershipEntry = (LogPosition, Membership);

/// The contents of an entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    Blank,
    Payload(Bytes),
    Membership(Membership),
}

/// An entry of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    pub position: LogPosition,
    pub body: Body,
}

impl LogEntry {
    /// Returns the payload size plus a fixed overhead, so that byte limits also bound entry counts.
    pub fn get_byte_count(&self) -> u64 {
        match &self.body {
            Body::Payload(payload) => ENTRY_OVERHEAD_BYTES + payload.len() as u64,
            _ => ENTRY_OVERHEAD_BYTES,
        }
    }
}

/// The memory that is charged for an entry besides its payload.
pub const ENTRY_OVERHEAD_BYTES: u64 = 128;

/// A frame after the segment header. Replaying the records in order yields the vote and the log.
pub enum Record {
    Vote(Vote),
    Entry(LogEntry),
    /// Removes the entries at and after `first_index`.
    Truncate {
        first_index: u64,
    },
}
