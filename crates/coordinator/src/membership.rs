//! Which coordinators vote, and when one is added: pure functions of what the leader observes.
//!
//! A restarted coordinator cannot tell its disk from an older copy, so it needs the report of every other voter. The leader
//! therefore removes a dead coordinator from the voters. With three, every later cut is then on both remaining disks, and
//! either can restart on the report of the other.
//!
//! # Invariant
//!
//! A removal leaves a majority of the **members**, which are the coordinators that the metadata counts. The oracle needs such
//! a majority anyway, and with three members every cut stays on two disks.
//!
//! An added coordinator votes before it is counted. Otherwise the oracle would need a further register that cannot answer yet,
//! and one failure would stop both it and the promotion. In between, no voter is removed.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_protocol::coordinator::CoordinatorStatus;
use tidemark_repr::NodeId;

/// What a leader that reaches a quorum knows of the coordinators.
pub(crate) struct Observations {
    pub member_count: usize,
    /// The voters, with those that are being added or removed.
    pub voters: BTreeSet<NodeId>,
    /// The coordinators that answer, this one included.
    pub answers: BTreeMap<NodeId, CoordinatorStatus>,
    /// The members that are down and have answered no probe for the node timeout. One that only this leader cannot reach
    /// reports on a detour, and stays a voter for the next leader.
    pub dead_members: BTreeSet<NodeId>,
}

impl Observations {
    /// Returns the next voters. They either lose or gain members, because a readmission needs an answer of every voter.
    pub(crate) fn choose_voters(&self) -> BTreeSet<NodeId> {
        if self.voters.contains(&self.get_candidate()) {
            return self.voters.clone();
        }
        let is_majority = |count: usize| 2 * count > self.member_count;
        let can_vote = |node: &NodeId| self.answers.get(node).is_some_and(|status| status.can_vote);
        let remaining = &self.voters - &self.dead_members;
        if remaining != self.voters && is_majority(remaining.iter().copied().filter(can_vote).count()) {
            return remaining;
        }
        let members = (0..self.member_count as u32).map(NodeId);
        members.filter(can_vote).chain(self.voters.iter().copied()).collect()
    }

    /// Returns the coordinator that is added next.
    pub(crate) fn get_candidate(&self) -> NodeId {
        NodeId(self.member_count as u32)
    }

    /// Returns whether the candidate should become a voter. Its promotion needs an answer of every voter, so all members must
    /// vote and answer.
    pub(crate) fn should_add_member(&self) -> bool {
        let is_prepared = |node| {
            self.answers
                .get(&NodeId(node))
                .is_some_and(|status| status.can_vote && status.listed_count > self.member_count)
        };
        self.voters.len() == self.member_count && (0..=self.member_count as u32).all(is_prepared)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter of `states` is a coordinator that is `u`p, `w`aiting for a peer, `s`ilent or `d`ead. Voters are upper case.
    fn build_observations(member_count: usize, states: &str) -> Observations {
        let list_nodes = |letters: &str| {
            BTreeSet::from_iter(
                (0..).zip(states.chars()).filter(|(_, state)| letters.contains(*state)).map(|(node, _)| NodeId(node)),
            )
        };
        let build_answer = |node| {
            let can_vote = list_nodes("uU").contains(&node);
            (node, CoordinatorStatus { delay: None, is_backing_off: false, listed_count: states.len(), can_vote })
        };
        let answers = list_nodes("uUwW").into_iter().map(build_answer).collect();
        Observations { member_count, voters: list_nodes("UWSD"), answers, dead_members: list_nodes("dD") }
    }

    #[test]
    fn dead_voters_leave_while_a_majority_works_and_live_members_return() {
        let cases = [
            ("UUD", "01"),
            ("UUS", "012"),
            ("UWD", "012"),
            ("UDd", "01"),
            ("UUu", "012"),
            ("UUw", "01"),
            ("UUUDD", "012"),
            ("UUUWD", "0123"),
            ("UUUDu", "012"),
            ("UUDdd", "012"),
        ];
        for (states, expected) in cases {
            let voters = build_observations(states.len(), states).choose_voters();
            assert_eq!(String::from_iter(voters.iter().map(NodeId::to_string)), expected, "{states}");
        }
        assert_eq!(build_observations(3, "UUUuu").choose_voters().len(), 3);
    }

    #[test]
    fn a_member_is_added_only_while_all_vote_and_list_it() {
        for (states, expected) in
            [("UUUus", true), ("UUUsu", false), ("UUuuu", false), ("UUSuu", false), ("UUU", false)]
        {
            assert_eq!(build_observations(3, states).should_add_member(), expected, "{states}");
        }
        let mut observations = build_observations(3, "UUUuu");
        observations.answers.entry(NodeId(1)).and_modify(|status| status.listed_count = 3);
        assert!(!observations.should_add_member());
    }

    #[test]
    fn no_voter_is_removed_before_the_added_one_is_counted() {
        for states in ["UUDUu", "UUUDu"] {
            assert_eq!([3, 4].map(|count| build_observations(count, states).choose_voters().len()), [4, 3], "{states}");
        }
    }
}
