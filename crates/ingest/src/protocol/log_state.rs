//! Cut application: the deterministic part of a replica.
//!
//! # Invariant
//!
//! A transaction commits at most once, and only in a cut whose timestamp is at most its deadline.
//! So every replica, leader or not, knows the final outcome once it has applied a later cut.

use std::collections::BTreeMap;

use tidemark_repr::{LogPosition, PartitionId, Timestamp};
use tidemark_rpc::TransactionId;
use tidemark_rpc::write::PartitionWrites;

use super::record::{Record, RecordKind};

/// How long after its deadline the commit timestamp of a transaction is kept for retries.
const OUTCOME_RETENTION_MS: u64 = 10_000;

/// What the applied cuts say about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It committed at this timestamp.
    Committed(Timestamp),
    /// Its deadline passed without a commit, or its client aborted it.
    Aborted,
    /// Its deadline passed more than the retention period ago.
    Forgotten,
}

/// The result of applying one cut.
#[derive(Debug, Default)]
pub struct CutEffects {
    /// The changes to each partition, in serial order.
    pub writes: BTreeMap<PartitionId, Vec<PartitionWrites>>,
    /// The transactions that the cut committed or aborted.
    pub outcomes: Vec<(TransactionId, Outcome)>,
}

/// Everything but the tables that a replica derives from its log and the cuts.
#[derive(Clone, Debug, Default)]
pub struct LogState {
    /// The last entry that a cut has covered.
    pub(super) position: Option<LogPosition>,
    /// The timestamp of the last cut.
    pub(super) timestamp: Timestamp,
    /// The covered prepares that are undecided, in deadline order.
    pub(super) prepared: BTreeMap<TransactionId, Record>,
    /// The commit timestamps of recent transactions, in deadline order.
    pub(super) committed: BTreeMap<TransactionId, Timestamp>,
}

impl LogState {
    /// Creates the state of a log that is empty at the cut `timestamp`.
    pub fn new(timestamp: Timestamp) -> Self {
        Self { timestamp, ..Self::default() }
    }

    /// Returns the last entry that a cut has covered.
    pub fn get_position(&self) -> Option<LogPosition> {
        self.position
    }

    /// Returns the index of the first entry that no cut has covered.
    pub fn get_next_index(&self) -> u64 {
        self.position.map_or(0, |position| position.index + 1)
    }

    /// Returns the timestamp of the last cut.
    pub fn get_timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// Returns the first time that the applied cuts leave open. A cut closes its own timestamp and
    /// the next one.
    pub fn get_upper(&self) -> Timestamp {
        self.timestamp + 2
    }

    /// Returns the prepares that a cut has covered and none has decided.
    pub fn get_prepared(&self) -> impl Iterator<Item = &Record> {
        self.prepared.values()
    }

    /// Returns the outcome of `id`, or `None` if a future cut can still commit it.
    pub fn get_outcome(&self, id: TransactionId) -> Option<Outcome> {
        if let Some(&timestamp) = self.committed.get(&id) {
            Some(Outcome::Committed(timestamp))
        } else if is_forgotten(id.deadline, self.timestamp) {
            Some(Outcome::Forgotten)
        } else {
            (id.deadline < self.timestamp).then_some(Outcome::Aborted)
        }
    }

    /// Applies the cut at `timestamp`. `head` is this log's new position, if it advanced, and
    /// `records` are those of the entries through it. `decisions` are the cross-log transactions
    /// that the cut commits, including those of other logs.
    pub fn apply_cut(
        &mut self,
        timestamp: Timestamp,
        head: Option<LogPosition>,
        records: Vec<Record>,
        decisions: impl IntoIterator<Item = TransactionId>,
    ) -> CutEffects {
        let mut effects = CutEffects::default();
        self.timestamp = timestamp;
        self.position = head.or(self.position);
        for record in records {
            let is_live = timestamp <= record.id.deadline;
            match record.kind {
                _ if self.committed.contains_key(&record.id) => {}
                RecordKind::Commit if is_live => self.commit_record(record, &mut effects),
                RecordKind::Prepare(_) if is_live => drop(self.prepared.insert(record.id, record)),
                _ => {
                    self.prepared.remove(&record.id);
                    effects.outcomes.push((record.id, Outcome::Aborted));
                }
            }
        }
        for id in decisions {
            if let Some(record) = self.prepared.remove(&id) {
                self.commit_record(record, &mut effects);
            }
        }
        self.expire_transactions(&mut effects);
        effects
    }

    fn commit_record(&mut self, record: Record, effects: &mut CutEffects) {
        let Record { id, writes, .. } = record;
        self.committed.insert(id, self.timestamp);
        effects.outcomes.push((id, Outcome::Committed(self.timestamp)));
        for writes in writes {
            effects.writes.entry(writes.partition).or_default().push(writes);
        }
    }

    fn expire_transactions(&mut self, effects: &mut CutEffects) {
        while let Some(oldest) = self.prepared.first_entry()
            && oldest.key().deadline < self.timestamp
        {
            effects.outcomes.push((oldest.remove().id, Outcome::Aborted));
        }
        while let Some(oldest) = self.committed.first_entry()
            && is_forgotten(oldest.key().deadline, self.timestamp)
        {
            oldest.remove();
        }
    }
}

fn is_forgotten(deadline: Timestamp, timestamp: Timestamp) -> bool {
    deadline.saturating_add(OUTCOME_RETENTION_MS) < timestamp
}
