//! When a leader that still reaches its followers hands over. No I/O.
//!
//! Raft keeps any leader that can dial its followers, even if nobody can dial the leader. So followers
//! give their advice in their responses to appends, on the connections that the leader has opened.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_repr::NodeId;

/// A peer is unreachable after this many failed probes in a row. A restart or a burst of handshakes fails fewer.
const MAX_FAILED_PROBES: u32 = 3;

/// A follower's reason for a change of leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Advice {
    /// The follower's user has asked for the leadership.
    LeadershipRequested,
    /// The follower can open a connection to another voter, but none to the leader.
    LeaderUnreachable,
}

/// The number of consecutive failed attempts to open a connection to each peer.
#[derive(Default)]
pub struct Reachability(BTreeMap<NodeId, u32>);

impl Reachability {
    /// Records whether each peer has accepted its probe, and forgets the other peers.
    pub fn record_probes(&mut self, probes: &[(NodeId, bool)]) {
        let count_failures = |&(peer, is_accepted): &(NodeId, bool)| {
            let earlier_count = self.0.get(&peer).copied().unwrap_or(0);
            (peer, if is_accepted { 0 } else { earlier_count.saturating_add(1) })
        };
        self.0 = probes.iter().map(count_failures).collect();
    }

    pub fn is_reachable(&self, peer: NodeId) -> bool {
        self.0.get(&peer).is_none_or(|failure_count| *failure_count < MAX_FAILED_PROBES)
    }

    /// Returns whether `leader` is to blame for failed probes. It is not if those of all other `voters` fail too.
    pub fn is_leader_unreachable(&self, leader: NodeId, voters: &[NodeId]) -> bool {
        !self.is_reachable(leader) && voters.iter().any(|voter| self.0.get(voter) == Some(&0))
    }
}

/// Returns the voter that should lead instead, given the latest `advice` of the followers that have any.
pub fn choose_successor(voters: &[NodeId], advice: &BTreeMap<NodeId, Advice>) -> Option<NodeId> {
    let list_advisers = |expected| voters.iter().copied().filter(move |voter| advice.get(voter) == Some(&expected));
    // One broken link is no reason: it would disqualify the successor as well.
    let is_unreachable = list_advisers(Advice::LeaderUnreachable).count() * 2 > voters.len();
    let reachable = list_advisers(Advice::LeaderUnreachable).next().filter(|_| is_unreachable);
    list_advisers(Advice::LeadershipRequested).next().or(reachable)
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    #[test]
    fn a_leader_yields_to_a_request_or_to_a_majority_that_cannot_reach_it() {
        let choose = |advice: &[(u32, Advice)]| {
            choose_successor(&VOTERS, &advice.iter().map(|&(node, advice)| (NodeId(node), advice)).collect())
        };
        assert_eq!(choose(&[(2, Advice::LeaderUnreachable), (4, Advice::LeaderUnreachable)]), None);
        assert_eq!(choose(&[(2, Advice::LeaderUnreachable), (3, Advice::LeaderUnreachable)]), Some(NodeId(2)));
        assert_eq!(choose(&[(2, Advice::LeaderUnreachable), (3, Advice::LeadershipRequested)]), Some(NodeId(3)));
        assert_eq!(choose(&[(4, Advice::LeadershipRequested)]), None);
    }

    #[test]
    fn a_follower_that_reaches_nobody_does_not_blame_the_leader() {
        let [leader, other, _] = VOTERS;
        let mut reachability = Reachability::default();
        let mut probe_peers = |is_leader_accepting, is_other_accepting| {
            reachability.record_probes(&[(leader, is_leader_accepting), (other, is_other_accepting)]);
            reachability.is_leader_unreachable(leader, &VOTERS)
        };
        assert_eq!([(); 3].map(|()| probe_peers(false, true)), [false, false, true]);
        assert!(!probe_peers(false, false));
        assert!(!probe_peers(true, true));
        assert!(!probe_peers(false, true));
    }
}
