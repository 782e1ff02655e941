//! What lets a log's replica rejoin without a dead member.

use serde::{Deserialize, Serialize};

use crate::{LogPosition, NodeId};

/// The coordinators' statement that no cut will name an entry that a log has committed with `node` beyond `position`.
///
/// They have superseded the node's process, so they ignore its reports. Nothing is acknowledged before a cut names it,
/// so such entries may be lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusion {
    /// The member that is down.
    pub node: NodeId,
    /// The incarnation that they have given it. No process has this one.
    pub incarnation: u64,
    /// All other nodes that may be members.
    pub remaining: Vec<NodeId>,
    /// The last entry that a cut had named by then.
    pub position: LogPosition,
    /// The term at which the others continue, so that whatever `node` brings back is older than their entries.
    pub min_term: u64,
}

impl Exclusion {
    /// `min_term` exceeds every term that the coordinators know by this much. A log would need half as many elections
    /// in a row without a cut to come near it, and a term's 32 bits allow 4,095 exclusions.
    pub const TERM_GAP: u64 = 1 << 20;

    /// Returns whether an exclusion lies between the terms of two entries. Then the log of the `later` may lack the
    /// `earlier`, although both were committed.
    pub fn separates_entries(earlier: LogPosition, later: LogPosition) -> bool {
        later.term.abs_diff(earlier.term) >= Self::TERM_GAP / 2
    }
}
