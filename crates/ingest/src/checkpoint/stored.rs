//! The frames of a checkpoint. [`tidemark_consensus::disk`] has the rules for changing them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_consensus::disk::Stored;
use tidemark_repr::UpdateBatch;

use crate::protocol::{StoredLogState, StoredPartition};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredHeader {
    pub metadata_version: u64,
    pub state: StoredLogState,
}

/// Precedes the rows of a table partition.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TableHeader {
    pub partition: StoredPartition,
    pub key_columns: Vec<usize>,
    pub last_write: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredRows {
    /// The parts of a `RowBatch`.
    pub rows: (usize, Bytes),
}

/// Precedes the changes of a table partition after `since`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryHeader {
    pub since: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredChanges {
    pub timestamp: u64,
    /// The parts of a `RowBatch`.
    pub rows: (usize, Bytes),
}

impl From<UpdateBatch> for StoredChanges {
    fn from(UpdateBatch { timestamp, rows, errors }: UpdateBatch) -> Self {
        assert!(errors.is_empty(), "a table has the errors {errors:?} at timestamp {timestamp}");
        Self { timestamp, rows: rows.into_parts() }
    }
}

// Format 1.

impl Stored for StoredHeader {
    type Format1 = (u64, <StoredLogState as Stored>::Format1);

    fn from_format_1((metadata_version, state): Self::Format1) -> Self {
        Self { metadata_version, state: Stored::from_format_1(state) }
    }
}

impl Stored for TableHeader {
    type Format1 = (StoredPartition, Vec<usize>, u64);

    fn from_format_1((partition, key_columns, last_write): Self::Format1) -> Self {
        Self { partition, key_columns, last_write }
    }
}

impl Stored for StoredRows {
    type Format1 = (usize, Bytes);

    fn from_format_1(rows: Self::Format1) -> Self {
        Self { rows }
    }
}

impl Stored for HistoryHeader {
    type Format1 = u64;

    fn from_format_1(since: Self::Format1) -> Self {
        Self { since }
    }
}

impl Stored for StoredChanges {
    /// The last field is the length of a list of errors, which is empty for a table.
    type Format1 = (u64, (usize, Bytes), usize);

    fn from_format_1((timestamp, rows, _): Self::Format1) -> Self {
        Self { timestamp, rows }
    }
}
