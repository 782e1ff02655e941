//! Cut application: the deterministic part of a replica.
//!
//! # Invariant
//!
//! A transaction commits at most once, and only in a cut whose timestamp is at most its deadline.
//! So every replica, leader or not, knows the final outcome once it has applied a later cut.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use tidemark_protocol::write::{PartitionWrites, StageStep};
use tidemark_repr::{LogPosition, PartitionId, Timestamp, planted};
use tidemark_timeline::{LostCuts, TransactionId, get_cut_upper};

use super::record::{Record, RecordKind, is_staging};
use super::stages::Stages;

/// How long after its deadline the commit timestamp of a transaction is kept for retries.
const OUTCOME_RETENTION_MS: u64 = 10_000;

const MISMATCH_REMEDY: &str =
    "start this worker with an empty data directory, and restore a backup if all replicas fail alike";

/// What the applied cuts say about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It committed at this timestamp.
    Committed(Timestamp),
    /// Its deadline passed without a commit, or its client aborted it.
    Aborted,
    /// It was aborted, because a relation was dropped after its catalog version.
    CatalogChanged,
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
    /// The timestamp of the last cut that named or created the log. A checkpoint of format 1 lacks it.
    pub(super) named_at: Option<Timestamp>,
    /// The covered prepares that are undecided, in deadline order.
    pub(super) prepared: BTreeMap<TransactionId, Record>,
    /// The commit timestamps of recent transactions, in deadline order.
    pub(super) committed: BTreeMap<TransactionId, Timestamp>,
    /// The chunks of large transactions.
    pub stages: Stages,
}

impl LogState {
    /// Creates the state of a log that is empty at the cut `timestamp`.
    pub fn new(timestamp: Timestamp) -> Self {
        Self { timestamp, named_at: Some(timestamp), ..Self::default() }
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
        get_cut_upper(self.timestamp)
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

    /// Applies the cut at `timestamp`. `head` is this log's new position, if the cut names it, and
    /// `records` are those of the entries through it. `decisions` are the cross-log transactions
    /// that the cut commits in this log. It aborts single-log records that are older than `min_catalog_version`.
    /// After an error, the state must be discarded.
    pub fn apply_cut(
        &mut self,
        timestamp: Timestamp,
        head: Option<LogPosition>,
        records: Vec<Record>,
        decisions: impl IntoIterator<Item = TransactionId>,
        min_catalog_version: u64,
    ) -> anyhow::Result<CutEffects> {
        self.check_cut(timestamp, head, &records)?;
        let mut effects = CutEffects::default();
        self.timestamp = timestamp;
        if head.is_some() {
            (self.position, self.named_at) = (head, Some(timestamp));
        }
        // This comes first, because a replay omits the cuts that do not name the log.
        self.stages.expire_stages(timestamp);
        for record in records {
            let is_live = timestamp <= record.id.deadline;
            match record.kind {
                _ if self.committed.contains_key(&record.id) => {}
                RecordKind::Commit if is_live && is_staging(record.stage) => {
                    self.commit_record(record, &mut effects)?
                }
                // `min_catalog_version` never decreases, so later copies of the record are aborted too.
                RecordKind::Commit
                    if is_live
                        && record.catalog_version < min_catalog_version
                        && !planted::is_active("skipped-plan-version-check") =>
                {
                    effects.outcomes.push((record.id, Outcome::CatalogChanged));
                }
                RecordKind::Commit if is_live => self.commit_record(record, &mut effects)?,
                RecordKind::Prepare(_) if is_live => drop(self.prepared.insert(record.id, record)),
                _ => {
                    self.prepared.remove(&record.id);
                    effects.outcomes.push((record.id, Outcome::Aborted));
                }
            }
        }
        for id in decisions {
            let record = self.prepared.remove(&id).with_context(|| {
                format!("the cut at {timestamp} commits {id:?}, which is not prepared in this log; {MISMATCH_REMEDY}")
            })?;
            self.commit_record(record, &mut effects)?;
        }
        self.expire_transactions(&mut effects);
        Ok(effects)
    }

    fn check_cut(&self, timestamp: Timestamp, head: Option<LogPosition>, records: &[Record]) -> anyhow::Result<()> {
        ensure!(
            timestamp > self.timestamp || (timestamp == self.timestamp && head.is_none()),
            "the cut at {timestamp} does not follow the cut at {}; {MISMATCH_REMEDY}",
            self.timestamp
        );
        if let Some((head, position)) = head.zip(self.position) {
            ensure!(
                head.may_extend(position),
                "the cut at {timestamp} moves the log from {position:?} back to {head:?}; {MISMATCH_REMEDY}"
            );
        }
        // Such a record may depend on a transaction that the lost cut committed, and that would now be aborted.
        let observed_cut = records.iter().filter_map(|record| record.observed_cut).max();
        match observed_cut.zip(self.named_at) {
            Some((seen, named_at)) if seen > named_at => Err(LostCuts { seen }.into()),
            _ => Ok(()),
        }
    }

    fn commit_record(&mut self, record: Record, effects: &mut CutEffects) -> anyhow::Result<()> {
        let Record { id, mut writes, stage, .. } = record;
        match stage {
            Some((stage, StageStep::Commit(chunk_count))) => {
                ensure!(
                    self.stages.is_complete(stage, chunk_count, self.timestamp),
                    "the cut at {} commits {id:?} without its {chunk_count} chunks; {MISMATCH_REMEDY}",
                    self.timestamp
                );
                writes = self.stages.take_writes(stage);
            }
            Some((stage, step)) => {
                self.stages.renew_lease(stage, Stages::compute_lease_end(id.deadline));
                if let StageStep::Append(index) = step {
                    // The bug spares a source's first snapshot, without which no run starts.
                    let is_planted = planted::is_active("chunk-applied-early")
                        && self.position.is_some_and(|position| position.index > 100);
                    let applied = if is_planted { writes.clone() } else { Vec::new() };
                    self.stages.insert_chunk(stage, index, std::mem::replace(&mut writes, applied));
                }
            }
            None => {}
        }
        self.committed.insert(id, self.timestamp);
        effects.outcomes.push((id, Outcome::Committed(self.timestamp)));
        for writes in writes {
            effects.writes.entry(writes.partition).or_default().push(writes);
        }
        Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;

    const ID: TransactionId = TransactionId { deadline: 100, nonce: 1 };

    fn build_head(term: u64, index: u64) -> Option<LogPosition> {
        Some(LogPosition { term, index, ..LogPosition::default() })
    }

    #[test]
    fn a_cut_aborts_the_single_log_records_of_older_catalogs() {
        for (catalog_version, expected) in [(6, Outcome::CatalogChanged), (7, Outcome::Committed(20))] {
            let record = Record { kind: RecordKind::Commit, catalog_version, ..Record::new_abort(ID) };
            let effects = LogState::new(10).apply_cut(20, build_head(2, 5), vec![record], [], 7).unwrap();
            assert_eq!(effects.outcomes, [(ID, expected)]);
        }
    }

    #[test]
    fn cuts_that_contradict_the_log_are_refused() {
        let mut state = LogState::new(10);
        state.apply_cut(20, build_head(2, 5), Vec::new(), [], 0).unwrap();
        state.apply_cut(30, None, Vec::new(), [], 0).unwrap();
        let get_error = |timestamp, head, observed_cut, decision: Option<TransactionId>| {
            let records = vec![Record { observed_cut, ..Record::new_abort(ID) }];
            state.clone().apply_cut(timestamp, head, records, decision, 0).err().map(|error| error.to_string())
        };
        assert_eq!(get_error(40, build_head(2, 6), Some(20), None), None);
        assert!(get_error(40, build_head(2, 6), None, Some(ID)).unwrap().contains("not prepared"));
        assert!(get_error(40, build_head(2, 6), Some(25), None).unwrap().contains("lost cuts"));
        assert!(get_error(30, build_head(2, 6), None, None).unwrap().contains("does not follow"));
        for head in [build_head(2, 4), build_head(3, 5), build_head(1, 6)] {
            assert!(get_error(40, head, None, None).unwrap().contains("back to"));
        }
    }
}
