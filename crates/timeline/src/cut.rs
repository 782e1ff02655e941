//! Cuts, and the reports and decisions that they are made from.

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, LogId, LogPosition, Timestamp};

use crate::OracleValue;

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
        self.timestamp + 2
    }

    /// Returns the value that publishes this cut.
    pub fn get_oracle_value(&self) -> OracleValue {
        OracleValue { timestamp: self.timestamp + 1, metadata_version: self.metadata_version }
    }

    /// Returns the part of the cut that concerns `log`.
    pub fn find_advance(&self, log: LogId) -> Option<&LogAdvance> {
        self.logs.iter().find(|advance| advance.log == log)
    }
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
