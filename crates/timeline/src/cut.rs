//! Cuts, and the reports that they are made from.
//!
//! A cut at `t` gives its records the time `t`, and also closes `t + 1`, at which nothing changes. It is published as
//! `t + 1`, so a read is strictly later than the writes that it reflects. Only this module knows that distance.

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, LogId, LogPosition, Timestamp};

use crate::OracleValue;

/// The number of empty timestamps that a cut closes after its own.
const CLOSED_TIMESTAMP_COUNT: u64 = 1;
/// The least distance between two cuts.
pub(crate) const MIN_CUT_STEP_MS: u64 = get_cut_upper(0);

/// Returns the last time that the cut at `cut_timestamp` closes. That time publishes the cut.
pub const fn get_closed_timestamp(cut_timestamp: Timestamp) -> Timestamp {
    cut_timestamp + CLOSED_TIMESTAMP_COUNT
}

/// Returns the upper of every table after the cut at `cut_timestamp`, which is the earliest time of the next cut.
pub const fn get_cut_upper(cut_timestamp: Timestamp) -> Timestamp {
    get_closed_timestamp(cut_timestamp) + 1
}

/// Returns the timestamp of the cut that `value` publishes.
pub const fn get_cut_timestamp(value: OracleValue) -> Timestamp {
    value.timestamp - CLOSED_TIMESTAMP_COUNT
}

/// Identifies a transaction that spans logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    /// Only a cut with a timestamp up to this one can commit the transaction, so every later cut
    /// aborts it.
    pub deadline: Timestamp,
    /// A random number.
    pub nonce: u128,
}

/// A committed cut. It gives its records the time `timestamp` and also closes `timestamp + 1`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// The timestamp of the preceding cut. A reader whose last cut is another has missed some.
    pub previous: Timestamp,
    /// The timestamp of the changes.
    pub timestamp: Timestamp,
    /// The metadata version after this cut. A node has that version before it receives the cut.
    pub metadata_version: u64,
    /// The logs that changed, ascending.
    pub logs: Vec<LogAdvance>,
}

impl Cut {
    /// Returns the upper of every table after this cut.
    pub fn get_upper(&self) -> Timestamp {
        get_cut_upper(self.timestamp)
    }

    /// Returns the value that publishes this cut.
    pub fn get_oracle_value(&self) -> OracleValue {
        OracleValue { timestamp: get_closed_timestamp(self.timestamp), metadata_version: self.metadata_version }
    }

    /// Returns the part of the cut that concerns `log`.
    pub fn find_advance(&self, log: LogId) -> Option<&LogAdvance> {
        self.logs.iter().find(|advance| advance.log == log)
    }

    /// Checks this cut against the earlier ones, which have named `get_position(log)` and have committed the
    /// transactions for which `is_committed` holds.
    pub fn check_invariants(
        &self,
        get_position: impl Fn(LogId) -> Option<LogPosition>,
        is_committed: impl Fn(TransactionId) -> bool,
    ) -> Result<(), InvalidCut> {
        let timestamp = self.timestamp;
        if timestamp < get_cut_upper(self.previous) {
            return Err(InvalidCut::ClosedTimestamp { timestamp, previous: self.previous });
        }
        if !self.logs.is_sorted_by(|left, right| left.log < right.log) {
            return Err(InvalidCut::UnorderedLogs { timestamp });
        }
        for &LogAdvance { log, position, ref commits, .. } in &self.logs {
            if let Some(current) = get_position(log).filter(|current| !position.may_extend(*current)) {
                return Err(InvalidCut::RegressingLog { timestamp, log, current, position });
            }
            if let Some(&id) = commits.iter().find(|id| timestamp > id.deadline || is_committed(**id)) {
                return Err(InvalidCut::DecidedTransaction { timestamp, id });
            }
        }
        Ok(())
    }
}

/// Why a cut cannot follow its predecessors.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes its variant and fields")]
pub enum InvalidCut {
    #[error("the cut at {timestamp} is at a time that the cut at {previous} has closed")]
    ClosedTimestamp { timestamp: Timestamp, previous: Timestamp },
    #[error("the logs of the cut at {timestamp} do not ascend")]
    UnorderedLogs { timestamp: Timestamp },
    #[error("the cut at {timestamp} moves log {log} from {current:?} back to {position:?}")]
    RegressingLog { timestamp: Timestamp, log: LogId, current: LogPosition, position: LogPosition },
    #[error("the cut at {timestamp} commits {id:?}, which is already decided")]
    DecidedTransaction { timestamp: Timestamp, id: TransactionId },
}

/// What one cut adds to one log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogAdvance {
    /// The log.
    pub log: LogId,
    /// The last entry of the cut. It equals the previous cut's if only `commits` are new.
    pub position: LogPosition,
    /// A superset of the tables that changed.
    pub tables: Vec<CollectionId>,
    /// The transactions that commit, in order. Their prepares are at or before `position`.
    pub commits: Vec<TransactionId>,
    /// A single-log transaction that checked its dependencies in an older catalog is aborted.
    #[serde(default)]
    pub min_catalog_version: u64,
}

/// The cuts of one log after a given time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CutHistory {
    /// Every cut that named the log, up to the cut at `through`.
    Cuts {
        /// Each cut's timestamp with its advance.
        advances: Vec<(Timestamp, LogAdvance)>,
        /// The timestamp of the latest cut.
        through: Timestamp,
        /// The metadata version after that cut.
        metadata_version: u64,
        /// The last entry of the log that a cut up to `through` has named.
        position: Option<LogPosition>,
    },
    /// The cuts up to `through` are discarded. A majority of the replicas reported a checkpoint at or
    /// after that time.
    Compacted {
        /// The timestamp of the last discarded cut.
        through: Timestamp,
    },
}

/// A log leader's report of its committed entries. Heads may arrive in any order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogHead {
    /// The log.
    pub log: LogId,
    /// A committed entry.
    pub position: LogPosition,
    /// Every table that an entry up to `position` and after any already committed cut writes, with an
    /// upper bound of the index of its last write. An omission makes readers skip that write.
    pub tables: Vec<(CollectionId, u64)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_is_published_after_its_changes_and_before_the_next_cut() {
        let cut = Cut { previous: 10, timestamp: 20, ..Cut::default() };
        assert_eq!((cut.get_oracle_value().timestamp, cut.get_upper()), (21, 22));
        assert_eq!(get_cut_timestamp(cut.get_oracle_value()), 20);
        let check_successor =
            |timestamp| Cut { previous: 20, timestamp, ..Cut::default() }.check_invariants(|_| None, |_| false);
        assert_eq!(check_successor(21), Err(InvalidCut::ClosedTimestamp { timestamp: 21, previous: 20 }));
        assert_eq!(check_successor(22), Ok(()));
    }
}
