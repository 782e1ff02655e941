//! What a transaction asks the logs to commit, and how that can fail.

use serde::{Deserialize, Serialize};
use tidemark_catalog::CatalogDependencies;
use tidemark_expr::Mfp;
use tidemark_repr::{Diff, Key, PartitionId, RowBatch, SqlError, SqlState, Timestamp};

use super::{SpilledKeys, SpilledWrites};

/// The diff that marks an entry of [`PartitionWrites::changes`] as an upsert. Its row has all columns.
pub const UPSERT: Diff = 1;

/// The diff that marks an entry of [`PartitionWrites::changes`] as a delete. Its row holds only
/// the key's datums, in key order.
pub const DELETE: Diff = -1;

/// Changes the key of a row. The entry has the datums of the old key, followed by the new row. The kept columns come from the old row.
pub const MOVE: Diff = 2;

/// Inserts a row into a table with a hidden key, even if equal rows exist. The first 12 bytes of its key must be a hash of its values.
/// The log replaces the others with the number of the copy.
pub const ADD_COPY: Diff = 3;

/// Deletes one of the rows that [`ADD_COPY`] has inserted with the same entry.
pub const REMOVE_COPY: Diff = 4;

/// Deletes all rows. The entry has no datums, and is the only one of its [`PartitionWrites`].
pub const CLEAR: Diff = 5;

/// The reads and writes of one transaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CommitRequest {
    /// The published timestamp of every read. Unused when `reads` is empty.
    pub read_timestamp: Timestamp,
    /// The last timestamp at which the transaction's comparisons with `mz_now()` keep their results. It reaches
    /// the logs as part of the transaction's identifier.
    #[serde(skip)]
    pub deadline: Option<Timestamp>,
    /// Whether it may commit only exactly at `deadline`. The coordinator then decides it.
    #[serde(skip)]
    pub is_scheduled: bool,
    /// What must hold in the catalog. It reaches the logs as `catalog_version`.
    #[serde(skip)]
    pub dependencies: CatalogDependencies,
    /// A version of the catalog in which `dependencies` held. The client sets it.
    pub catalog_version: u64,
    /// The reservation that the transaction holds, after earlier attempts have conflicted.
    pub reservation: Option<ReservationId>,
    /// What must be unchanged since `read_timestamp`. Empty for a blind write, which never
    /// conflicts.
    pub reads: Vec<PartitionReads>,
    /// The changes. Elements of the same partition apply in order.
    pub writes: Vec<PartitionWrites>,
    /// Further keys of `reads`, which has an element for each of their partitions. They reach the logs in chunks.
    #[serde(skip)]
    pub spilled_keys: Vec<SpilledKeys>,
    /// The changes that precede `writes`. They reach the logs in chunks.
    #[serde(skip)]
    pub spilled_writes: Vec<SpilledWrites>,
    /// What the request does to a stage. The client sets it.
    pub stage: Option<(StageId, StageStep)>,
}

/// A random number that identifies the chunks of one large transaction.
pub type StageId = u128;

/// One step of a large transaction in one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StageStep {
    /// Validates the read keys, and keeps the writes as the chunk with this index without applying them.
    Append(u32),
    /// Only extends the lease of the stage, as each `Append` does.
    Renew,
    /// Commits the chunks, whose number this is. `reads` has an element for each partition of their keys, and `writes` a
    /// [placeholder](PartitionWrites::may_change_any_row) for each partition of their changes.
    Commit(u32),
}

impl CommitRequest {
    /// Lists the partition and the number of changes of all writes, the spilled ones included.
    pub fn list_change_counts(&self) -> impl Iterator<Item = (PartitionId, usize)> {
        let spilled = self.spilled_writes.iter().map(|writes| (writes.header.partition, writes.change_count));
        let buffered = self.writes.iter().map(|writes| (writes.partition, writes.changes.len()));
        spilled.chain(buffered).filter(|(_, change_count)| *change_count > 0)
    }

    /// Returns whether the request changes any row.
    pub fn has_changes(&self) -> bool {
        self.list_change_counts().next().is_some()
    }

    /// Returns the approximate size of the written rows and the read keys that are in memory.
    pub fn get_byte_size(&self) -> usize {
        let keys = self.reads.iter().flat_map(|reads| &reads.keys);
        let changes = self.writes.iter().map(|writes| &writes.changes);
        keys.map(|key| key.len() + 1).sum::<usize>() + changes.map(RowBatch::get_byte_size).sum::<usize>()
    }
}

/// Identifies the reservations of one statement. The lesser one has priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReservationId {
    /// The published timestamp at the first reservation.
    pub created_at: Timestamp,
    /// A random number.
    pub nonce: u64,
}

/// The part of one table partition that a transaction has read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionReads {
    /// The table partition.
    pub partition: PartitionId,
    /// Primary keys that were looked up, whether or not a row was found.
    pub keys: Vec<Key>,
    /// Predicates over the table's rows, with parameters bound. A change conflicts when its old or
    /// its new row passes one of them, or makes it fail with an error.
    pub filters: Vec<Mfp>,
    /// The columns of the table's indexes, by which the rows of `filters` can be read again.
    pub indexes: Vec<Vec<usize>>,
    /// Whether any change to the partition conflicts.
    pub is_whole: bool,
}

impl PartitionReads {
    /// Creates a read set that covers nothing of `partition`.
    pub fn new(partition: PartitionId) -> Self {
        Self { partition, keys: Vec::new(), filters: Vec::new(), indexes: Vec::new(), is_whole: false }
    }
}

/// The changes of one transaction to one table partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionWrites {
    /// The table partition.
    pub partition: PartitionId,
    /// The columns of the table's primary key, in key order.
    pub key_columns: Vec<usize>,
    /// Entries marked [`UPSERT`] or [`DELETE`], or with one of the kinds that only sources use, applied in order. A key may repeat.
    pub changes: RowBatch,
    /// The columns, ascending, that an upsert of an existing row leaves unchanged. None is part of the key.
    pub kept_columns: Vec<usize>,
}

impl PartitionWrites {
    /// Returns whether this is a [`CLEAR`], or a placeholder: one without changes, which stands for those in a stage.
    pub fn may_change_any_row(&self) -> bool {
        self.changes.iter().next().is_none_or(|(_, kind)| kind == CLEAR)
    }
}

/// Why a commit returned no timestamp.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CommitError {
    /// The read set changed after the read timestamp. Nothing was written.
    #[error("could not serialize access due to a concurrent write")]
    Conflict,
    /// The request's deadline passed before a cut committed it. Nothing was written.
    #[error("could not serialize access because a comparison with mz_now() changed its result after timestamp {0}")]
    DeadlinePassed(Timestamp),
    /// The transaction was applied once or not at all.
    #[error("the outcome of the commit is unknown: {0}")]
    Unknown(String),
    /// Nothing was written, for the given reason.
    #[error(transparent)]
    Refused(SqlError),
}

impl From<CommitError> for SqlError {
    fn from(error: CommitError) -> Self {
        let message = error.to_string();
        match error {
            CommitError::Conflict => {
                SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Retry the transaction.")
            }
            CommitError::DeadlinePassed(_) => SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("Retry the transaction, or compare with now() if the result need not hold at the commit."),
            CommitError::Unknown(cause) => SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, cause),
            CommitError::Refused(error) => error,
        }
    }
}
