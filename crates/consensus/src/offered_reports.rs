//! Lets a replica rejoin although a peer that it waits for accepts no connection. No I/O.
//!
//! Such a peer can still dial, and may even lead. If the third member cannot dial it either, the group has no quorum without
//! it until the replica has rejoined. So the replica announces itself in its response to any request of that peer, which then
//! sends its report as a request. Only the direction of the two messages differs from an ordinary announcement.

use tidemark_repr::{Incarnation, NodeId};

use crate::rejoin::{Report, Reports};

/// The latest report that each peer has sent unasked.
pub struct OfferedReports {
    /// Tells this replica from an earlier one of the same process and group, which may have acknowledged entries since.
    pub nonce: u64,
    reports: Reports,
}

impl OfferedReports {
    pub fn new() -> Self {
        Self { nonce: rand::random(), reports: Reports::new() }
    }

    /// Keeps `report` if it answers the announcement of this replica, which had `nonce`.
    pub fn record_report(&mut self, peer: NodeId, nonce: u64, report: Report) {
        if nonce == self.nonce {
            self.reports.insert(peer, report);
        }
    }

    /// Returns the report of `peer`, if `incarnation` was the current one of `node` there when it was built.
    pub fn find_report(&self, peer: NodeId, node: NodeId, incarnation: Incarnation) -> Option<Report> {
        self.reports.get(&peer).filter(|report| report.incarnations.get(&node) == Some(&incarnation)).cloned()
    }
}
