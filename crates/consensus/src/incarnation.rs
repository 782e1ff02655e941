//! Which process speaks for each node. No I/O.
//!
//! A node's earlier process may still run, paused or cut off, when a later one starts. If both took part
//! in quorums, two quorums would no longer intersect in a process. So every message names its sender's
//! incarnation, and a node **announces** its incarnation when it asks a peer for a rejoin report.
//!
//! # Invariant
//!
//! A host builds that report after it has recorded the announcement, and from then on it neither sends a
//! response to the earlier process nor accepts one from it. Every quorum that includes the earlier
//! process and this host was therefore complete here before the report, which covers its term and entries.
//!
//! The table is in memory. A restarted host relearns it from the reports of its own rejoin, which must
//! agree with each other (see [`crate::rejoin`]). If all hosts have restarted, a negotiated number can be
//! lower than that of a surviving process, so a greater incarnation counts only once it is announced.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{Incarnation, NodeId, planted};
use tokio::sync::{SetOnce, watch};

/// The current incarnation of each node that a host has heard from, its own included.
pub type Incarnations = BTreeMap<NodeId, Incarnation>;

/// How the processes of a host's node and of its peers are ordered.
#[derive(Clone)]
pub enum IncarnationSource {
    /// A starting process chooses a number above those that its peers know.
    Negotiated,
    /// An authority outside the groups numbers the processes.
    Assigned {
        /// The number of this process.
        own_number: u64,
        /// Returns the latest number of a node that is known here. It covers all numbers that were
        /// assigned before `own_number`.
        find_number: Arc<dyn Fn(NodeId) -> Option<u64> + Send + Sync>,
    },
}

/// Why a message is not accepted from its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum IncarnationError {
    #[error("the process is superseded by {0:?}")]
    Superseded(Incarnation),
    #[error("the process has not announced itself")]
    Unannounced,
}

pub struct IncarnationTable {
    node_id: NodeId,
    source: IncarnationSource,
    current: watch::Sender<Incarnations>,
    /// Set once a peer knows a later process of this node.
    pub is_superseded: SetOnce<()>,
}

impl IncarnationTable {
    pub fn new(node_id: NodeId, source: IncarnationSource) -> Self {
        let own = match source {
            // The planted bug skips the announcement, so all processes must pass for the same.
            IncarnationSource::Negotiated if planted::is_active("stale-disk-vote") => {
                Incarnation { number: 0, nonce: 0 }
            }
            IncarnationSource::Negotiated => Incarnation { number: 0, nonce: rand::random() },
            IncarnationSource::Assigned { own_number, .. } => Incarnation { number: own_number, nonce: 0 },
        };
        Self { node_id, source, current: watch::Sender::new([(node_id, own)].into()), is_superseded: SetOnce::new() }
    }

    pub fn get_own(&self) -> Incarnation {
        self.current.borrow()[&self.node_id]
    }

    pub fn watch_current(&self) -> watch::Receiver<Incarnations> {
        self.current.subscribe()
    }

    /// Makes `incarnation` the current one of `peer`, unless a greater one is known.
    pub fn record_announcement(&self, peer: NodeId, incarnation: Incarnation) {
        self.update_peer(peer, |known| known.max(Some(incarnation)));
    }

    /// Fails unless `incarnation` is the current one of `peer`. The first one that is seen becomes current.
    pub fn admit_peer(&self, peer: NodeId, incarnation: Incarnation) -> Result<(), IncarnationError> {
        if self.current.borrow().get(&peer) == Some(&incarnation) || planted::is_active("unchecked-incarnation") {
            return Ok(());
        }
        let assigned = match &self.source {
            IncarnationSource::Negotiated => None,
            IncarnationSource::Assigned { find_number, .. } => find_number(peer),
        };
        let assigned = assigned.map(|number| Incarnation { number, nonce: 0 });
        self.update_peer(peer, |known| known.or(Some(incarnation)).max(assigned));
        let current = self.current.borrow()[&peer];
        match incarnation.cmp(&current) {
            std::cmp::Ordering::Less => Err(IncarnationError::Superseded(current)),
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(IncarnationError::Unannounced),
        }
    }

    fn update_peer(&self, peer: NodeId, update: impl FnOnce(Option<Incarnation>) -> Option<Incarnation>) {
        self.current.send_if_modified(|current| {
            let known = current.get(&peer).copied();
            let changed = update(known).filter(|updated| Some(*updated) != known && peer != self.node_id);
            current.extend(changed.map(|incarnation| (peer, incarnation)));
            changed.is_some()
        });
    }

    /// Raises the number of this rejoining process above those of all that rejoined before the log had `entry_count` entries.
    /// A removed member may be the only one that remembers them.
    pub fn raise_own_number(&self, entry_count: u64) {
        // The low bits count the restarts without a new entry.
        let own = self.get_own();
        let raised = Incarnation { number: own.number.max(entry_count << 16), ..own };
        self.current.send_modify(|current| _ = current.insert(self.node_id, raised));
    }

    /// Handles a peer's answer that `successor` is this node's current incarnation. A process that
    /// `is_rejoining` has been part of no quorum, so it may still choose a greater number.
    pub fn record_successor(&self, successor: Incarnation, is_rejoining: bool) {
        let own = self.get_own();
        if successor <= own {
            return;
        }
        if is_rejoining && matches!(self.source, IncarnationSource::Negotiated) {
            let raised = Incarnation { number: successor.number + 1, ..own };
            self.current.send_modify(|current| _ = current.insert(self.node_id, raised));
        } else {
            self.is_superseded.set(()).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(2);

    fn build_incarnation(number: u64) -> Incarnation {
        Incarnation { number, nonce: 0 }
    }

    #[test]
    fn a_negotiated_incarnation_is_replaced_only_by_a_greater_announcement() {
        let table = IncarnationTable::new(NodeId(1), IncarnationSource::Negotiated);
        assert_eq!(table.admit_peer(PEER, build_incarnation(3)), Ok(()));
        assert_eq!(table.admit_peer(PEER, build_incarnation(5)), Err(IncarnationError::Unannounced));
        table.record_announcement(PEER, build_incarnation(5));
        table.record_announcement(PEER, build_incarnation(3));
        assert_eq!(table.admit_peer(PEER, build_incarnation(5)), Ok(()));
        let expected = Err(IncarnationError::Superseded(build_incarnation(5)));
        assert_eq!(table.admit_peer(PEER, build_incarnation(3)), expected);
    }

    #[test]
    fn a_restarted_host_knows_the_assigned_incarnations() {
        let source = IncarnationSource::Assigned { own_number: 9, find_number: Arc::new(|_| Some(7)) };
        let table = IncarnationTable::new(NodeId(1), source);
        let expected = Err(IncarnationError::Superseded(build_incarnation(7)));
        assert_eq!(table.admit_peer(PEER, build_incarnation(4)), expected);
        table.record_successor(build_incarnation(10), true);
        assert!(table.is_superseded.initialized());
    }

    #[test]
    fn a_negotiated_incarnation_is_raised_only_during_the_rejoin() {
        let table = IncarnationTable::new(NodeId(1), IncarnationSource::Negotiated);
        table.record_successor(build_incarnation(4), true);
        // A second peer's answer to the first announcement can arrive late.
        table.record_successor(build_incarnation(4), false);
        assert_eq!((table.get_own().number, table.is_superseded.initialized()), (5, false));
        table.record_successor(build_incarnation(6), false);
        assert_eq!((table.get_own().number, table.is_superseded.initialized()), (5, true));
    }
}
