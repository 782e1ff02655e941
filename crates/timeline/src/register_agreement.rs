//! Which replies of the oracle's registers may count toward one majority.
//!
//! A superseded coordinator keeps serving its register until it learns of its successor, and a majority
//! that includes it need not intersect one that includes the successor. But the successor recovers its
//! register only after every other voter has recorded it. So in a majority of voters that agree on
//! each other's incarnations, the others replied before that recovery, which covers their values.
//!
//! A coordinator that has been removed from the voters records no successor, and may not know of its removal. But a majority
//! of the voters has acknowledged that entry, so each majority with the removed register has one that refuses it.
//!
//! A majority is always one of all coordinators, whose number grows by one at a time. Requests and registers carry the greatest
//! committed number, and the leader publishes each addition before the next. So a round either uses a number whose majorities
//! intersect those of the latest, or learns a greater one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_repr::{Incarnation, NodeId, planted};

use crate::{OracleRounds, OracleValue, RoundAction};

/// What a register says about itself, in its first reply on a connection and after each change. It is read after the
/// reply's value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterDescription {
    /// The register's coordinator, whose identifier is its index.
    pub node: NodeId,
    /// The greatest committed number of coordinators that the register knows.
    pub register_count: usize,
    /// The incarnation of each coordinator as far as the register's process knows.
    pub incarnations: BTreeMap<NodeId, Incarnation>,
    /// The voters in its log that are neither being added nor removed.
    pub voters: BTreeSet<NodeId>,
}

impl RegisterDescription {
    fn has_voter(&self, other: &Self) -> bool {
        self.voters.contains(&other.node) || planted::is_active("unfenced-register")
    }

    /// Returns whether `other` is a voter here, and no other process is known in its place.
    fn accepts_register(&self, other: &Self) -> bool {
        let incarnations = self.incarnations.get(&other.node).zip(other.incarnations.get(&other.node));
        self.has_voter(other) && incarnations.is_none_or(|(known, actual)| known == actual)
    }
}

/// The description that holds for each register's replies in the rounds in flight.
#[derive(Debug, Default)]
pub struct RegisterAgreement(BTreeMap<usize, RegisterDescription>);

impl RegisterAgreement {
    /// Records `description`. A change voids the register's replies in `rounds`.
    pub fn record_description<Caller>(&mut self, description: RegisterDescription, rounds: &mut OracleRounds<Caller>) {
        let index = description.node.0 as usize;
        if index >= rounds.get_register_count() || !planted::is_active("stale-register-count") {
            rounds.raise_register_count(description.register_count);
        }
        if self.0.get(&index) != Some(&description) {
            self.0.insert(index, description);
            rounds.discard_replies(index);
        }
    }

    /// Records in `rounds` that register `index` held `value` in `round`. The reply counts only together with those of
    /// the registers that agree with it.
    pub fn record_reply<Caller>(
        &self,
        (round, index): (u64, usize),
        value: OracleValue,
        rounds: &mut OracleRounds<Caller>,
        now_us: u64,
    ) -> Option<RoundAction<Caller>> {
        let sender =
            self.0.get(&index).filter(|sender| index < rounds.get_register_count() && sender.has_voter(sender))?;
        // A removed register must not void the replies of the voters in every round.
        let has_removed_sender = |other| !self.0[&other].has_voter(sender) && sender.has_voter(&self.0[&other]);
        if rounds.list_responders(round).any(has_removed_sender) {
            return None;
        }
        let is_compatible = |other| self.0[&other].accepts_register(sender) && sender.accepts_register(&self.0[&other]);
        rounds.record_reply((round, index), value, is_compatible, now_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_register(node: u32, register_count: usize, voters: &[u32]) -> RegisterDescription {
        let voters = voters.iter().copied().map(NodeId).collect();
        RegisterDescription { node: NodeId(node), register_count, incarnations: BTreeMap::new(), voters }
    }

    /// Returns whether the last of the replies of `registers` completes a round.
    fn completes_round(registers: impl IntoIterator<Item = RegisterDescription>) -> bool {
        let (mut agreement, mut rounds) = (RegisterAgreement::default(), OracleRounds::new(0));
        rounds.add_caller((), OracleValue::default());
        let mut action = rounds.start_round(0);
        for description in registers {
            let index = description.node.0 as usize;
            agreement.record_description(description, &mut rounds);
            action = agreement.record_reply((1, index), OracleValue::default(), &mut rounds, 0);
        }
        matches!(action, Some(RoundAction::Answer(..)))
    }

    #[test]
    fn a_superseded_register_forms_no_majority_with_one_that_knows_its_successor() {
        // Each reply has a register with the incarnation of coordinator 0 that it knows.
        let is_complete = |replies: &[(u32, Option<u64>)]| {
            completes_round(replies.iter().map(|&(node, number)| RegisterDescription {
                incarnations: number.map(|number| (NodeId(0), Incarnation { number, nonce: 0 })).into_iter().collect(),
                ..describe_register(node, 3, &[0, 1, 2])
            }))
        };
        assert!(is_complete(&[(0, Some(1)), (1, Some(1))]));
        assert!(is_complete(&[(0, Some(1)), (1, None)]));
        assert!(is_complete(&[(1, Some(1)), (2, Some(2))]));
        assert!(!is_complete(&[(0, Some(1)), (1, Some(2))]));
        assert!(!is_complete(&[(1, Some(2)), (0, Some(1))]));
        assert!(is_complete(&[(0, Some(1)), (1, Some(2)), (2, Some(2))]));
    }

    #[test]
    fn a_removed_register_neither_counts_nor_delays_the_voters() {
        let describe = |node: &u32| describe_register(*node, 3, if *node == 0 { &[0, 1, 2] } else { &[1, 2] });
        for (nodes, expected) in [(&[0, 1][..], false), (&[1, 0], false), (&[0, 1, 2], true), (&[1, 0, 2], true)] {
            assert_eq!(completes_round(nodes.iter().map(describe)), expected, "{nodes:?}");
        }
    }

    #[test]
    fn one_reply_with_a_greater_count_raises_the_majority() {
        let is_complete = |counts: &[usize]| {
            completes_round((0..).zip(counts).map(|(node, count)| describe_register(node, *count, &[0, 1, 2])))
        };
        assert_eq!([&[3, 3][..], &[3, 4], &[4, 3], &[4, 3, 3]].map(is_complete), [true, false, false, true]);
    }
}
