//! The log heads and commit decisions that wait for the next cut.
//!
//! Every reported head is committed in its log, so the highest covers the others, and a cut waits for no log. A
//! transaction that spans logs commits in the first cut that covers all its prepares, in all its logs at once, and
//! never after its deadline. Nothing here is durable: a new leader receives the heads and the decisions again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, Exclusion, LogId, LogPosition, NodeId, Timestamp};

use crate::{LogAdvance, LogHead, TransactionId, get_closed_timestamp};

/// Further decisions are ignored, and so expire.
const MAX_PENDING_DECISIONS: usize = 1 << 16;

/// The request to commit a transaction that is prepared in all its logs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitDecision<Dependencies> {
    /// The transaction.
    pub id: TransactionId,
    /// Whether only a cut exactly at the deadline of `id` may commit it.
    pub is_scheduled: bool,
    /// The committed prepare of each log. The decision waits until [`LogHead`]s cover them.
    pub prepares: Vec<(LogId, LogPosition)>,
    /// The tables that it writes.
    pub tables: Vec<CollectionId>,
    /// No cut commits the transaction unless these hold.
    pub dependencies: Dependencies,
}

/// Collects the content of one leader's next cut.
#[derive(Debug)]
pub struct CutBuilder<Dependencies> {
    /// Each head with the node that reported it.
    heads: BTreeMap<LogId, (NodeId, LogHead)>,
    decisions: BTreeMap<TransactionId, CommitDecision<Dependencies>>,
    /// The position of each log in the last cut that was built.
    positions: BTreeMap<LogId, LogPosition>,
}

impl<Dependencies> CutBuilder<Dependencies> {
    /// Starts from the `positions` that the committed cuts have named.
    pub fn new(positions: impl IntoIterator<Item = (LogId, LogPosition)>) -> Self {
        Self { heads: BTreeMap::new(), decisions: BTreeMap::new(), positions: positions.into_iter().collect() }
    }

    fn get_position(&self, log: LogId) -> Option<LogPosition> {
        self.heads.get(&log).map(|(_, head)| head.position).or(self.positions.get(&log).copied())
    }

    /// Returns the position of `log` in the last cut that was built.
    pub fn get_cut_position(&self, log: LogId) -> Option<LogPosition> {
        self.positions.get(&log).copied()
    }

    /// Returns whether `head` is news.
    pub fn record_head(&mut self, reporter: NodeId, head: LogHead) -> bool {
        let is_new =
            self.get_position(head.log).is_none_or(|known| head.position != known && head.position.may_extend(known));
        if is_new {
            self.heads.insert(head.log, (reporter, head));
        }
        is_new
    }

    /// Forgets the heads of an earlier process of `reporter`. Its successor checks its log against the cuts up to
    /// its registration, and as a sole replica it may lack a later entry.
    pub fn discard_heads(&mut self, reporter: NodeId) {
        self.heads.retain(|_, (node, _)| *node != reporter);
    }

    /// Queues `decision` until a cut commits it or it expires.
    pub fn record_decision(&mut self, decision: CommitDecision<Dependencies>) {
        if self.decisions.len() < MAX_PENDING_DECISIONS {
            self.decisions.insert(decision.id, decision);
        }
    }

    /// Returns the timestamp of the next cut. That is `proposed`, unless that cut would close a scheduled time that is at
    /// least `min_timestamp`, the earliest choice.
    pub fn align_timestamp(&self, min_timestamp: Timestamp, proposed: Timestamp) -> Timestamp {
        let closed =
            self.decisions.values().take_while(|decision| decision.id.deadline <= get_closed_timestamp(proposed));
        let mut scheduled = closed.filter(|decision| decision.is_scheduled).map(|decision| decision.id.deadline);
        match scheduled.find(|timestamp| *timestamp >= min_timestamp) {
            // An earlier cut leaves that time open, and does not run ahead of the clock.
            Some(timestamp) if timestamp > proposed && proposed > min_timestamp => proposed - 1,
            timestamp => timestamp.unwrap_or(proposed),
        }
    }

    /// Returns the log advances of the cut at `timestamp`, which must commit before the next is built.
    /// The cut commits exactly the decisions that `try_commit` accepts, in the order of the calls. It must refuse one
    /// that already has an outcome, or whose dependencies do not hold.
    pub fn build_advances(
        &mut self,
        timestamp: Timestamp,
        min_catalog_version: u64,
        mut try_commit: impl FnMut(&CommitDecision<Dependencies>) -> bool,
    ) -> Vec<LogAdvance> {
        let mut advances = BTreeMap::new();
        for (log, (_, head)) in std::mem::take(&mut self.heads) {
            let previous = self.positions.insert(log, head.position);
            let changed = head.tables.iter().filter(|(_, index)| previous.is_none_or(|cut| *index > cut.index));
            let tables: Vec<CollectionId> = changed.map(|(table, _)| *table).collect();
            advances.insert(
                log,
                LogAdvance { log, position: head.position, tables, commits: Vec::new(), min_catalog_version },
            );
        }
        self.decisions.retain(|id, _| timestamp <= id.deadline);
        let positions = &self.positions;
        let is_covered = |(log, prepare): &(LogId, LogPosition)| {
            positions
                .get(log)
                .is_some_and(|cut| cut.index >= prepare.index && !Exclusion::separates_entries(*prepare, *cut))
        };
        let ready_decisions = self.decisions.extract_if(.., |id, decision| {
            (!decision.is_scheduled || timestamp == id.deadline) && decision.prepares.iter().all(is_covered)
        });
        for (id, decision) in ready_decisions {
            let is_committed = try_commit(&decision);
            if !is_committed {
                continue;
            }
            for (log, _) in decision.prepares {
                let unchanged = LogAdvance {
                    log,
                    position: positions[&log],
                    tables: Vec::new(),
                    commits: Vec::new(),
                    min_catalog_version,
                };
                let advance = advances.entry(log).or_insert(unchanged);
                advance.commits.push(id);
                advance.tables.extend(&decision.tables);
                advance.tables.sort_unstable();
                advance.tables.dedup();
            }
        }
        advances.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scheduled_decision_commits_only_at_its_deadline() {
        for (proposals, expected) in [
            ([(82, 90), (92, 107), (102, 110)], [(90, false), (100, true), (110, false)]),
            ([(82, 99), (100, 100), (102, 110)], [(98, false), (100, true), (110, false)]),
            ([(82, 97), (99, 99), (102, 110)], [(97, false), (100, true), (110, false)]),
            ([(82, 90), (700, 900), (902, 910)], [(90, false), (900, false), (910, false)]),
        ] {
            let (mut builder, id) = (CutBuilder::new([]), TransactionId { deadline: 100, nonce: 0 });
            let (prepares, tables) = Default::default();
            builder.record_decision(CommitDecision { id, is_scheduled: true, prepares, tables, dependencies: () });
            let cuts = proposals.map(|(min_timestamp, proposed)| {
                let (timestamp, mut is_committed) = (builder.align_timestamp(min_timestamp, proposed), false);
                builder.build_advances(timestamp, 0, |_| !std::mem::replace(&mut is_committed, true));
                (timestamp, is_committed)
            });
            assert_eq!(cuts, expected);
        }
    }

    const REPORTER: NodeId = NodeId(7);

    fn build_position(index: u64) -> LogPosition {
        LogPosition { term: 1, leader: REPORTER, index }
    }

    /// Entry `n` of the log writes table `n`.
    fn build_head(log: u32, index: u64) -> LogHead {
        let tables = (1..=index).map(|entry| (CollectionId(entry as u32), entry)).collect();
        LogHead { log: LogId(log), position: build_position(index), tables }
    }

    #[test]
    fn a_cut_names_the_highest_head_and_the_tables_written_since_the_previous_cut() {
        let mut builder = CutBuilder::<()>::new([(LogId(0), build_position(2))]);
        let are_new = [2, 4, 3].map(|index| builder.record_head(REPORTER, build_head(0, index)));
        assert_eq!(are_new, [false, true, false]);
        let [advance] = builder.build_advances(10, 0, |_| true).try_into().unwrap();
        assert_eq!((advance.position.index, advance.tables), (4, vec![CollectionId(3), CollectionId(4)]));
        builder.record_head(REPORTER, build_head(0, 5));
        builder.discard_heads(REPORTER);
        assert_eq!(builder.build_advances(20, 0, |_| true), []);
    }

    #[test]
    fn a_prepare_from_before_an_exclusion_is_not_covered_by_later_entries() {
        for (term, expected_count) in [(2, 1), (1 + Exclusion::TERM_GAP, 0)] {
            let (mut builder, id) = (CutBuilder::new([]), TransactionId { deadline: 20, nonce: 1 });
            let prepares = vec![(LogId(0), build_position(1))];
            builder.record_decision(CommitDecision {
                id,
                is_scheduled: false,
                prepares,
                tables: Vec::new(),
                dependencies: (),
            });
            let position = LogPosition { term, ..build_position(2) };
            builder.record_head(REPORTER, LogHead { position, ..build_head(0, 2) });
            assert_eq!(builder.build_advances(10, 0, |_| true)[0].commits.len(), expected_count);
        }
    }

    #[test]
    fn a_decision_commits_once_in_all_its_logs_or_in_none() {
        for (deadline, is_allowed, is_committed) in [(20, true, true), (19, true, false), (20, false, false)] {
            let (mut builder, id) = (CutBuilder::new([]), TransactionId { deadline, nonce: 1 });
            let prepares = vec![(LogId(0), build_position(1)), (LogId(1), build_position(1))];
            builder.record_decision(CommitDecision {
                id,
                is_scheduled: false,
                prepares,
                tables: Vec::new(),
                dependencies: is_allowed,
            });
            let mut commits = Vec::new();
            for (timestamp, log) in [(10, 0), (20, 1), (30, 2)] {
                builder.record_head(REPORTER, build_head(log, 1));
                for advance in builder.build_advances(timestamp, 0, |decision| decision.dependencies) {
                    commits.extend(advance.commits.iter().map(|id| (timestamp, advance.log.0, *id)));
                }
            }
            let expected = if is_committed { vec![(20, 0, id), (20, 1, id)] } else { Vec::new() };
            assert_eq!(commits, expected, "deadline {deadline}, is_allowed {is_allowed}");
        }
    }
}
