//! The stored types of a log's records and state. [`tidemark_consensus::disk`] has the rules for changing them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_consensus::disk::{Stored, StoredPosition, is_zero};
use tidemark_protocol::write::{PartitionWrites, StageStep};
use tidemark_repr::shared_bytes::deserialize_shared;
use tidemark_repr::{CollectionId, Key, PartitionId, RowBatch};
use tidemark_timeline::TransactionId;

use super::LogState;
use super::record::{Record, RecordKind, StoredReads};
use super::stages::Stages;

/// The deadline and the nonce of a [`TransactionId`], in both formats.
#[derive(Serialize, Deserialize)]
pub struct StoredTransactionId(u64, u128);

/// The collection and the index of a [`PartitionId`], in both formats.
#[derive(Serialize, Deserialize)]
pub struct StoredPartition(u32, u32);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredRecord {
    #[serde(rename = "i")]
    id: StoredTransactionId,
    #[serde(rename = "k")]
    kind: StoredKind,
    #[serde(rename = "w")]
    writes: Vec<StoredWrites>,
    #[serde(rename = "o", default, skip_serializing_if = "Option::is_none")]
    observed_cut: Option<u64>,
    #[serde(rename = "v", default, skip_serializing_if = "is_zero")]
    catalog_version: u64,
    #[serde(rename = "s", default, skip_serializing_if = "Option::is_none")]
    stage: Option<(u128, StoredStageStep)>,
}

#[derive(Serialize, Deserialize)]
enum StoredStageStep {
    #[serde(rename = "a")]
    Append(u32),
    #[serde(rename = "r")]
    Renew,
    #[serde(rename = "c")]
    Commit(u32),
}

/// One chunk of a stage. A checkpoint has each in a frame of its own.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredChunk {
    stage: u128,
    index: u32,
    writes: Vec<StoredWrites>,
}

impl StoredChunk {
    /// Lists the chunks of `state`, which [`StoredLogState`] omits.
    pub fn list_chunks(state: &LogState) -> impl Iterator<Item = Self> {
        state.stages.list_stages().flat_map(|(id, stage)| {
            stage.chunks.iter().map(move |(&index, writes)| Self {
                stage: id,
                index,
                writes: writes.iter().cloned().map(Into::into).collect(),
            })
        })
    }

    /// Adds the chunk to `state`.
    pub fn restore_chunk(self, state: &mut LogState) {
        state.stages.insert_chunk(self.stage, self.index, self.writes.into_iter().map(Into::into).collect());
    }
}

#[derive(Serialize, Deserialize)]
enum StoredKind {
    #[serde(rename = "c")]
    Commit,
    #[serde(rename = "p")]
    Prepare(Vec<StoredReadSet>),
    #[serde(rename = "a")]
    Abort,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredReadSet {
    #[serde(rename = "p")]
    partition: StoredPartition,
    /// `None` stands for the whole partition.
    #[serde(rename = "k")]
    keys: Option<Vec<Key>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredWrites {
    #[serde(rename = "p")]
    partition: StoredPartition,
    #[serde(rename = "k")]
    key_columns: Vec<usize>,
    #[serde(rename = "c")]
    changes: StoredChanges,
    #[serde(rename = "o", default, skip_serializing_if = "Vec::is_empty")]
    kept_columns: Vec<usize>,
}

/// The parts of a [`RowBatch`], in both formats.
#[derive(Serialize, Deserialize)]
pub struct StoredChanges(usize, #[serde(deserialize_with = "deserialize_shared")] Bytes);

impl From<RowBatch> for StoredChanges {
    fn from(batch: RowBatch) -> Self {
        let (entry_count, bytes) = batch.into_parts();
        Self(entry_count, bytes)
    }
}

/// A [`LogState`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredLogState {
    position: Option<StoredPosition>,
    timestamp: u64,
    prepared: Vec<StoredRecord>,
    committed: Vec<(StoredTransactionId, u64)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    named_at: Option<u64>,
    /// The identifier and the end of the lease of each stage.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    stages: Vec<(u128, u64)>,
}

impl From<PartitionWrites> for StoredWrites {
    fn from(PartitionWrites { partition, key_columns, changes, kept_columns }: PartitionWrites) -> Self {
        Self { partition: partition.into(), key_columns, changes: changes.into(), kept_columns }
    }
}

impl From<StoredWrites> for PartitionWrites {
    fn from(StoredWrites { partition, key_columns, changes, kept_columns }: StoredWrites) -> Self {
        let changes = RowBatch::from_parts((changes.0, changes.1));
        Self { partition: partition.into(), key_columns, changes, kept_columns }
    }
}

impl From<TransactionId> for StoredTransactionId {
    fn from(TransactionId { deadline, nonce }: TransactionId) -> Self {
        Self(deadline, nonce)
    }
}

impl From<StoredTransactionId> for TransactionId {
    fn from(StoredTransactionId(deadline, nonce): StoredTransactionId) -> Self {
        Self { deadline, nonce }
    }
}

impl From<PartitionId> for StoredPartition {
    fn from(PartitionId { collection, index, .. }: PartitionId) -> Self {
        Self(collection.0, index)
    }
}

impl From<StoredPartition> for PartitionId {
    fn from(StoredPartition(collection, index): StoredPartition) -> Self {
        Self::new(CollectionId(collection), index)
    }
}

impl From<&Record> for StoredRecord {
    fn from(Record { id, kind, writes, catalog_version, observed_cut, stage }: &Record) -> Self {
        let store_reads = |StoredReads { partition, keys }| StoredReadSet { partition: partition.into(), keys };
        let store_step = |step| match step {
            StageStep::Append(index) => StoredStageStep::Append(index),
            StageStep::Renew => StoredStageStep::Renew,
            StageStep::Commit(chunk_count) => StoredStageStep::Commit(chunk_count),
        };
        let kind = match kind {
            RecordKind::Commit => StoredKind::Commit,
            RecordKind::Prepare(reads) => StoredKind::Prepare(reads.iter().cloned().map(store_reads).collect()),
            RecordKind::Abort => StoredKind::Abort,
        };
        Self {
            id: (*id).into(),
            kind,
            writes: writes.iter().cloned().map(Into::into).collect(),
            observed_cut: *observed_cut,
            catalog_version: *catalog_version,
            stage: stage.map(|(id, step)| (id, store_step(step))),
        }
    }
}

impl From<StoredRecord> for Record {
    fn from(StoredRecord { id, kind, writes, catalog_version, observed_cut, stage }: StoredRecord) -> Self {
        let load_reads = |StoredReadSet { partition, keys }| StoredReads { partition: partition.into(), keys };
        let load_step = |step| match step {
            StoredStageStep::Append(index) => StageStep::Append(index),
            StoredStageStep::Renew => StageStep::Renew,
            StoredStageStep::Commit(chunk_count) => StageStep::Commit(chunk_count),
        };
        let kind = match kind {
            StoredKind::Commit => RecordKind::Commit,
            StoredKind::Prepare(reads) => RecordKind::Prepare(reads.into_iter().map(load_reads).collect()),
            StoredKind::Abort => RecordKind::Abort,
        };
        Self {
            id: id.into(),
            kind,
            writes: writes.into_iter().map(Into::into).collect(),
            catalog_version,
            observed_cut,
            stage: stage.map(|(id, step)| (id, load_step(step))),
        }
    }
}

impl From<&LogState> for StoredLogState {
    fn from(LogState { position, timestamp, prepared, committed, named_at, stages }: &LogState) -> Self {
        Self {
            stages: stages.list_stages().map(|(id, stage)| (id, stage.lease_end)).collect(),
            named_at: *named_at,
            position: position.map(Into::into),
            timestamp: *timestamp,
            prepared: prepared.values().map(Into::into).collect(),
            committed: committed.iter().map(|(&id, &timestamp)| (id.into(), timestamp)).collect(),
        }
    }
}

impl From<StoredLogState> for LogState {
    fn from(
        StoredLogState { position, timestamp, prepared, committed, named_at, stages: leases }: StoredLogState,
    ) -> Self {
        let mut stages = Stages::default();
        leases.into_iter().for_each(|(id, lease_end)| stages.renew_lease(id, lease_end));
        Self {
            stages,
            named_at,
            position: position.map(Into::into),
            timestamp,
            prepared: prepared.into_iter().map(Record::from).map(|record| (record.id, record)).collect(),
            committed: committed.into_iter().map(|(id, timestamp)| (id.into(), timestamp)).collect(),
        }
    }
}

// Format 1.

#[derive(Deserialize)]
pub enum Format1Kind {
    Commit,
    Prepare(Vec<(StoredPartition, Option<Vec<Key>>)>),
    Abort,
}

impl Stored for StoredRecord {
    type Format1 = (StoredTransactionId, Format1Kind, Vec<(StoredPartition, Vec<usize>, StoredChanges)>);

    fn from_format_1((id, kind, writes): Self::Format1) -> Self {
        let kind = match kind {
            Format1Kind::Commit => StoredKind::Commit,
            Format1Kind::Prepare(reads) => StoredKind::Prepare(
                reads.into_iter().map(|(partition, keys)| StoredReadSet { partition, keys }).collect(),
            ),
            Format1Kind::Abort => StoredKind::Abort,
        };
        let convert_writes = |(partition, key_columns, changes)| StoredWrites {
            partition,
            key_columns,
            changes,
            kept_columns: Vec::new(),
        };
        Self {
            id,
            kind,
            writes: writes.into_iter().map(convert_writes).collect(),
            observed_cut: None,
            catalog_version: 0,
            stage: None,
        }
    }
}

impl Stored for StoredLogState {
    type Format1 = (
        Option<StoredPosition>,
        u64,
        Vec<(StoredTransactionId, <StoredRecord as Stored>::Format1)>,
        Vec<(StoredTransactionId, u64)>,
    );

    fn from_format_1((position, timestamp, prepared, committed): Self::Format1) -> Self {
        let prepared = prepared.into_iter().map(|(_, record)| Stored::from_format_1(record)).collect();
        Self { position, timestamp, prepared, committed, named_at: None, stages: Vec::new() }
    }
}

/// Format 1 has no stages.
impl Stored for StoredChunk {
    type Format1 = Self;

    fn from_format_1(chunk: Self) -> Self {
        chunk
    }
}
