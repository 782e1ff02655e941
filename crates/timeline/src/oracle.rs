//! The timestamp oracle: a max-register replicated on the coordinators.
//!
//! Invariant: once a round has returned `v`, every round that starts later returns at least `v`.
//! A round returns `v` when a majority of registers has replied at least `v`, and a majority at most `v`. The second
//! majority of a later round intersects the first. Two equal replies of three suffice, and so does the median of all
//! three, so a write-back decides a round only while a register is slow.
//!
//! A restarted register forgets its value, so it stays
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

/// A timestamp that a majority of the registers has reached, so that no later strict read is below it.
///
/// The last cut and the workers' uppers are ahead of it. Reading or compacting at one of those would be wrong, so
/// selection and retention accept only this type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PublishedTimestamp(Timestamp);

impl PublishedTimestamp {
    /// Wraps `timestamp`, which a completed oracle round must have returned.
    pub fn from_oracle_answer(timestamp: Timestamp) -> Self {
        Self(timestamp)
    }

    /// Returns the point on the timeline.
    pub fn get_timestamp(self) -> Timestamp {
        self.0
    }
}

/// One coordinator's copy of the oracle. It starts in recovery.
#[derive(Clone, Debug, Default)]
pub struct Register(Option<OracleValue>);

impl Register {
    /// Returns whether the register is still silent.
    pub fn is_recovering(&self) -> bool {
        self.0.is_none()
    }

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
/// assert_eq!(round.record_reply(1, value(15)), QuorumStep::Done(value(15)));
/// ```
#[derive(Clone, Debug)]
pub struct QuorumRound {
    /// The least and the greatest reply of each register.
    replies: Vec<Option<(OracleValue, OracleValue)>>,
    has_written_back: bool,
}

impl QuorumRound {
    /// Starts a round over `register_count` registers.
    pub fn new(register_count: usize) -> Self {
        Self { replies: vec![None; register_count], has_written_back: false }
    }

    /// Records that register `index` held `value`.
    pub fn record_reply(&mut self, index: usize, value: OracleValue) -> QuorumStep {
        let (least, greatest) = self.replies[index].unwrap_or((value, value));
        self.replies[index] = Some((least.min(value), greatest.max(value)));
        let (replies, majority) = (self.replies.iter().flatten(), self.replies.len() / 2 + 1);
        let is_fresh = |value: &OracleValue| replies.clone().filter(|(least, _)| least <= value).count() >= majority;
        let Some(result) = replies.clone().map(|(least, _)| *least).filter(is_fresh).min() else {
            return QuorumStep::Wait;
        };
        if planted::is_active("minimum-of-majority") {
            return QuorumStep::Done(replies.map(|(least, _)| *least).fold(result, Ord::min));
        }
        let holder_count = replies.filter(|(_, greatest)| *greatest >= result).count();
        if holder_count >= majority || planted::is_active("missing-write-back") {
            QuorumStep::Done(result)
        } else if self.has_written_back {
            QuorumStep::Wait
        } else {
            self.has_written_back = true;
            QuorumStep::WriteBack(result)
        }
    }

    /// Lists the registers that have replied.
    pub fn list_responders(&self) -> impl Iterator<Item = usize> {
        (0..self.replies.len()).filter(|index| self.replies[*index].is_some())
    }
}
