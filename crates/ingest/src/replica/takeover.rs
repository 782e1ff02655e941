//! When a follower asks for the leadership of its log. A pure state machine.
//!
//! Raft keeps any leader that reaches its followers, even if it is slow, or if no cut covers its entries
//! because the coordinator cannot hear it. The leader may not know that, so a follower takes the initiative.

use tidemark_catalog::metadata::LogDescriptor;
use tidemark_repr::NodeId;

/// Each successor waits this many checks longer than the one before it, which may not reach the leader.
const CHECKS_PER_RANK: usize = 4;

/// Lists the replicas that should replace `leader`, best first. `is_up` tells whether the coordinator hears a node.
pub(super) fn list_successors(log: &LogDescriptor, leader: NodeId, is_up: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    let live = log.replicas.iter().copied().filter(|node| is_up(*node));
    let (avoided, others): (Vec<_>, Vec<_>) = live.partition(|node| log.avoided_leaders.contains(node));
    match (is_up(leader), avoided.contains(&leader)) {
        (false, _) => [others, avoided].concat(),
        (true, true) => others,
        (true, false) => Vec::new(),
    }
}

#[derive(Default)]
pub(super) struct Takeover {
    check_count: usize,
}

impl Takeover {
    /// Takes this replica's index among the successors, and returns whether it asks now.
    pub fn record_check(&mut self, rank: Option<usize>) -> bool {
        self.check_count = rank.map_or(0, |_| self.check_count.saturating_add(1));
        rank.is_some_and(|rank| self.check_count > rank * CHECKS_PER_RANK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_successors(avoided: &[u32], down: &[u32], expected: &[u32]) {
        let to_nodes = |ids: &[u32]| ids.iter().copied().map(NodeId).collect::<Vec<_>>();
        let log =
            LogDescriptor { replicas: to_nodes(&[1, 2, 3]), avoided_leaders: to_nodes(avoided), ..Default::default() };
        assert_eq!(list_successors(&log, NodeId(1), |node| !down.contains(&node.0)), to_nodes(expected));
    }

    #[test]
    fn a_leader_is_replaced_only_by_a_better_replica() {
        check_successors(&[], &[], &[]);
        check_successors(&[2], &[3], &[]);
        check_successors(&[1], &[], &[2, 3]);
        check_successors(&[1, 2], &[], &[3]);
        check_successors(&[1, 2], &[3], &[]);
        check_successors(&[2], &[1], &[3, 2]);
    }

    #[test]
    fn the_second_successor_asks_only_if_the_first_does_not_take_over() {
        let mut takeover = Takeover::default();
        assert!(takeover.record_check(Some(0)));
        assert!(!takeover.record_check(None));
        assert!((0..CHECKS_PER_RANK).all(|_| !takeover.record_check(Some(1))));
        assert!(takeover.record_check(Some(1)));
    }
}
