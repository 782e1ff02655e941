//! The log heads and commit decisions that wait for the next cut.

use std::collections::BTreeMap;

use tidemark_protocol::control::CommitDecision;
use tidemark_repr::{CollectionId, LogId, LogPosition, NodeId, Timestamp};
use tidemark_timeline::{LogAdvance, LogHead, TransactionId};

use crate::state::State;

/// Further decisions are ignored, and so expire.
const MAX_PENDING_DECISIONS: usize = 1 << 16;

/// A head only moves forward: all reported positions are committed, so the highest covers the others.
#[derive(Default)]
pub(crate) struct CutBuilder {
    /// Each head with the node that reported it.
    heads: BTreeMap<LogId, (NodeId, LogHead)>,
    decisions: BTreeMap<TransactionId, CommitDecision>,
    /// The position of each log in the last cut that was built.
    positions: BTreeMap<LogId, LogPosition>,
}

impl CutBuilder {
    pub(crate) fn new(state: &State) -> Self {
        let positions = state.logs.iter().filter_map(|(id, log)| Some((*id, log.position?))).collect();
        Self { positions, ..Self::default() }
    }

    fn get_position(&self, log: LogId) -> Option<LogPosition> {
        self.heads.get(&log).map(|(_, head)| head.position).or(self.positions.get(&log).copied())
    }

    /// Returns whether `head` is news.
    pub(crate) fn record_head(&mut self, reporter: NodeId, head: LogHead) -> bool {
        let is_new =
            self.get_position(head.log).is_none_or(|known| head.position != known && head.position.may_extend(known));
        if is_new {
            self.heads.insert(head.log, (reporter, head));
        }
        is_new
    }

    /// Forgets the heads of an earlier process of `reporter`. Its successor checks its log against the cuts up to
    /// its registration, and as a sole replica it may lack a later entry.
    pub(crate) fn discard_heads(&mut self, reporter: NodeId) {
        self.heads.retain(|_, (node, _)| *node != reporter);
    }

    pub(crate) fn record_decision(&mut self, decision: CommitDecision) {
        if self.decisions.len() < MAX_PENDING_DECISIONS {
            self.decisions.insert(decision.id, decision);
        }
    }

    /// Returns the log advances of the cut at `timestamp`, which must directly follow `state`.
    pub(crate) fn build_advances(&mut self, state: &State, timestamp: Timestamp) -> Vec<LogAdvance> {
        let catalog = &state.metadata.catalog;
        let min_catalog_version = catalog.get_last_drop_version();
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
        self.decisions.retain(|id, _| timestamp <= id.deadline && state.find_outcome(*id).is_none());
        self.decisions.retain(|_, decision| decision.dependencies.check_catalog(catalog).is_ok());
        let positions = &self.positions;
        let is_covered =
            |(log, prepare): &(LogId, LogPosition)| positions.get(log).is_some_and(|cut| cut.index >= prepare.index);
        for (id, decision) in self.decisions.extract_if(.., |_, decision| decision.prepares.iter().all(is_covered)) {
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
