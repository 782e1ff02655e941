//! The timestamp oracle: a max-register replicated on the coordinators.
//!
//! Invariant: once a round has returned `v`, every round that starts later returns at least `v`.
//! A round returns `v` only when a majority of registers hold at least `v`, and it takes the maximum
//! of a majority, which intersects that one. A restarted register forgets its value, so it stays
//! silent until it is set to the latest committed cut, which is at least anything it acknowledged.

use serde::{Deserialize, Serialize};
use tidemark_repr::{Timestamp, planted};

/// A read timestamp with the version of the metadata, and so of the catalog, at that time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OracleValue {
    /// The time that strict reads use.
    pub timestamp: Timestamp,
    /// The metadata version after the cut that closed `timestamp`.
    pub metadata_version: u64,
}

/// One coordinator's copy of the oracle. It starts in recovery.
#[derive(Clone, Debug, Default)]
pub struct Register(Option<OracleValue>);

impl Register {
    /// Ends recovery. `committed` must name a cut that is at least as late as every cut that was
    /// committed when this register was created.
    pub fn recover(&mut self, committed: OracleValue) {
        self.0 = self.0.max(Some(committed));
    }

    /// Raises the register to at least `value` and returns its content, or `None` in recovery.
    pub fn advance(&mut self, value: OracleValue) -> Option<OracleValue> {
        self.0 = self.0.map(|current| current.max(value));
        self.0
    }
}

/// What the owner of a [`QuorumRound`] does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QuorumStep {
    /// Wait for more replies.
    Wait,
    /// Send this value to the registers and record their replies in the same round.
    WriteBack(OracleValue),
    /// A majority holds this value; it is the round's result.
    Done(OracleValue),
}

/// One read or publication. Only replies to requests that were sent for this round may be recorded.
///
/// ```
/// use tidemark_timeline::{OracleValue, QuorumRound, QuorumStep};
/// let value = |timestamp| OracleValue { timestamp, metadata_version: 0 };
/// let mut round = QuorumRound::new(3);
/// assert_eq!(round.record_reply(0, value(11)), QuorumStep::Wait);
/// assert_eq!(round.record_reply(2, value(21)), QuorumStep::WriteBack(value(21)));
/// assert_eq!(round.record_reply(1, value(21)), QuorumStep::Done(value(21)));
/// ```
#[derive(Clone, Debug)]
pub struct QuorumRound {
    replies: Vec<Option<OracleValue>>,
    target: Option<OracleValue>,
}

impl QuorumRound {
    /// Starts a round over `register_count` registers.
    pub fn new(register_count: usize) -> Self {
        Self { replies: vec![None; register_count], target: None }
    }

    /// Records that register `index` held `value`.
    pub fn record_reply(&mut self, index: usize, value: OracleValue) -> QuorumStep {
        self.replies[index] = self.replies[index].max(Some(value));
        let majority = self.replies.len() / 2 + 1;
        let values = self.replies.iter().flatten().copied();
        if values.clone().count() < majority {
            return QuorumStep::Wait;
        }
        let is_first_majority = self.target.is_none();
        let target = *self.target.get_or_insert(values.clone().fold(value, Ord::max));
        let holder_count = values.filter(|held| *held >= target).count();
        if holder_count >= majority || planted::is_active("missing-write-back") {
            QuorumStep::Done(target)
        } else if is_first_majority {
            QuorumStep::WriteBack(target)
        } else {
            QuorumStep::Wait
        }
    }
}
