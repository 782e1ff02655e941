//! Which replies of the oracle's registers may count toward one majority.
//!
//! A superseded coordinator keeps serving its register until it learns of its successor, and a majority
//! that includes it need not intersect one that includes the successor. But the successor recovers its
//! register only after every other coordinator has recorded it. So in a majority whose members agree on
//! each other's incarnations, the others replied before that recovery, which covers their values.

use serde::{Deserialize, Serialize};
use tidemark_repr::Incarnation;

use crate::{OracleRounds, OracleValue, RoundAction};

/// What a register says about itself, in its first reply on a connection and after each change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterDescription {
    /// The register's index in the list of coordinators.
    pub index: usize,
    /// The incarnation of each coordinator as far as the register's process knows, read after the reply's value.
    pub incarnations: Vec<Option<Incarnation>>,
}

impl RegisterDescription {
    /// Returns whether neither register knows another process in place of the other.
    fn agrees_with(&self, other: &Self) -> bool {
        [self.index, other.index].into_iter().all(|index| {
            self.incarnations[index].zip(other.incarnations[index]).is_none_or(|(left, right)| left == right)
        })
    }
}

/// The description that holds for each register's replies in the rounds in flight.
#[derive(Debug)]
pub struct RegisterAgreement(Vec<RegisterDescription>);

impl RegisterAgreement {
    /// Starts without any knowledge of the `register_count` registers.
    pub fn new(register_count: usize) -> Self {
        let describe_unknown = |index| RegisterDescription { index, incarnations: vec![None; register_count] };
        Self((0..register_count).map(describe_unknown).collect())
    }

    /// Returns whether `description` is one of register `index` in this node's list of coordinators.
    pub fn is_expected(&self, index: usize, description: &RegisterDescription) -> bool {
        (description.index, description.incarnations.len()) == (index, self.0.len())
    }

    /// Records an [expected](Self::is_expected) `description`. A change voids the register's replies in `rounds`.
    pub fn record_description<Caller>(&mut self, description: RegisterDescription, rounds: &mut OracleRounds<Caller>) {
        let index = description.index;
        if description != self.0[index] {
            self.0[index] = description;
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
        rounds.record_reply((round, index), value, |other| self.0[other].agrees_with(&self.0[index]), now_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether `replies` complete a round. Each is a register's index with the incarnation of coordinator 0
    /// that it knows.
    fn completes_round(replies: &[(usize, Option<u64>)]) -> bool {
        let (mut agreement, mut rounds) = (RegisterAgreement::new(3), OracleRounds::new(3));
        rounds.add_caller((), OracleValue::default());
        let mut action = rounds.start_round(0);
        for &(index, number) in replies {
            let incarnations = vec![number.map(|number| Incarnation { number, nonce: 0 }), None, None];
            agreement.record_description(RegisterDescription { index, incarnations }, &mut rounds);
            action = agreement.record_reply((1, index), OracleValue::default(), &mut rounds, 0);
        }
        matches!(action, Some(RoundAction::Answer(..)))
    }

    #[test]
    fn a_superseded_register_forms_no_majority_with_one_that_knows_its_successor() {
        assert!(completes_round(&[(0, Some(1)), (1, Some(1))]));
        assert!(completes_round(&[(0, Some(1)), (1, None)]));
        assert!(completes_round(&[(1, Some(1)), (2, Some(2))]));
        assert!(!completes_round(&[(0, Some(1)), (1, Some(2))]));
        assert!(!completes_round(&[(1, Some(2)), (0, Some(1))]));
        assert!(completes_round(&[(0, Some(1)), (1, Some(2)), (2, Some(2))]));
    }
}
