//! The records of a log.

use tidemark_protocol::write::{PartitionReads, PartitionWrites, StageId, StageStep, Submission, SubmissionKind};
use tidemark_repr::{Key, PartitionId, Timestamp};
use tidemark_timeline::TransactionId;

/// One log's part of a validated transaction.
#[derive(Clone, Debug)]
pub struct Record {
    /// The transaction.
    pub id: TransactionId,
    /// What the record does to it.
    pub kind: RecordKind,
    /// The upserts and deletes.
    pub writes: Vec<PartitionWrites>,
    /// A catalog version in which all relations of the transaction existed.
    pub catalog_version: u64,
    /// The last cut that had named the log when the leader appended the record. Only the first record of a batch has it.
    pub observed_cut: Option<Timestamp>,
    /// What the record does to a stage.
    pub stage: Option<(StageId, StageStep)>,
}

/// The kinds of [`Record`].
#[derive(Clone, Debug)]
pub enum RecordKind {
    /// A single-log transaction.
    Commit,
    /// A part of a cross-log transaction, with the reads that later leaders protect.
    Prepare(Vec<StoredReads>),
    /// Releases a prepare before its deadline, so that a later leader does not protect it again.
    Abort,
}

/// A read set without expressions, which keeps their encoding out of the on-disk format.
#[derive(Clone, Debug)]
pub struct StoredReads {
    /// The table partition.
    pub partition: PartitionId,
    /// `None` stands for the whole partition.
    pub keys: Option<Vec<Key>>,
}

impl StoredReads {
    /// Returns a read set that covers at least the original one.
    pub fn to_reads(&self) -> PartitionReads {
        PartitionReads {
            keys: self.keys.clone().unwrap_or_default(),
            is_whole: self.keys.is_none(),
            ..PartitionReads::new(self.partition)
        }
    }
}

/// Returns whether a request with `stage` only builds up that stage.
pub fn is_staging(stage: Option<(StageId, StageStep)>) -> bool {
    matches!(stage, Some((_, StageStep::Append(_) | StageStep::Renew)))
}

impl Record {
    /// Builds the record that aborts the prepare `id`.
    pub fn new_abort(id: TransactionId) -> Self {
        Self { id, kind: RecordKind::Abort, writes: Vec::new(), catalog_version: 0, observed_cut: None, stage: None }
    }

    /// Builds the record of a submission that passed validation.
    pub fn from_submission(submission: &Submission) -> Self {
        let request = &submission.request;
        let store_reads = |reads: &PartitionReads| StoredReads {
            partition: reads.partition,
            keys: (!reads.is_whole && reads.filters.is_empty() && request.stage.is_none()).then(|| reads.keys.clone()),
        };
        let kind = match submission.kind {
            SubmissionKind::Commit => RecordKind::Commit,
            SubmissionKind::Reserve => unreachable!("a reservation is never appended"),
            SubmissionKind::Prepare { .. } => RecordKind::Prepare(request.reads.iter().map(store_reads).collect()),
        };
        Self {
            id: submission.id,
            kind,
            writes: request.writes.clone(),
            catalog_version: request.catalog_version,
            observed_cut: None,
            stage: request.stage,
        }
    }

    /// Returns the writes that the commit of the record applies, or their placeholders. A chunk has none.
    pub fn get_effective_writes(&self) -> &[PartitionWrites] {
        if is_staging(self.stage) { &[] } else { &self.writes }
    }

    /// Returns the size of the written rows.
    pub fn get_byte_size(&self) -> usize {
        let writes = self.writes.iter();
        writes.map(|writes| writes.changes.get_byte_size()).sum()
    }
}
