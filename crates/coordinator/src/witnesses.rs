//! Delays the publication of a cut until disks other than the coordinators' prove that it exists. No I/O.
//!
//! The **witnesses** are the ingest workers that have a replica of a log. Each fsyncs the last cut that it has seen, and
//! follows no leader whose [`Lineage`](tidemark_timeline::Lineage) lacks that cut.
//!
//! 1. A cut that changes a table or the catalog is published once a majority of the witnesses has stored it.
//! 2. A leader registers no frontend until half of the witnesses follow it. A running frontend has its own evidence.
//!
//! The two sets share a witness, so coordinators that have lost such a cut are refused. The first rule does not wait for
//! a witness that is down or overdue: a publication is also what registers its replacement.

use std::collections::{BTreeMap, VecDeque};

use tidemark_catalog::metadata::{Metadata, NodeStatus};
use tidemark_protocol::control::WitnessReport;
use tidemark_repr::Timestamp;
use tidemark_timeline::{Cut, OracleValue};

#[derive(Default)]
struct Witness {
    is_up: bool,
    /// `None` until the witness follows this leader.
    stored_cut: Option<Timestamp>,
    /// Since when it has lacked a required cut without making progress.
    awaited_since_ms: Option<u64>,
}

/// What the witnesses have told the leader of one term.
#[derive(Default)]
pub(crate) struct Witnesses {
    by_name: BTreeMap<String, Witness>,
    timeout_ms: u64,
    /// Whether the second rule is met.
    is_confirmed: bool,
    /// The cuts that wait for the first rule, each with the value before it. `timeout_ms` bounds their number.
    required_cuts: VecDeque<(Timestamp, OracleValue)>,
    last_required_cut: Timestamp,
    committed: OracleValue,
    /// `None` before the first cut, which stands for those of earlier terms.
    catalog_version: Option<u64>,
    /// The latest value that pacing has released.
    paced: OracleValue,
}

impl Witnesses {
    /// A witness is overdue after `timeout_ms` without progress.
    pub(crate) fn new(timeout_ms: u64) -> Self {
        Self { timeout_ms, ..Self::default() }
    }

    /// Notes that `cut` is committed and has led to `metadata`.
    pub(crate) fn record_cut(&mut self, cut: &Cut, metadata: &Metadata, now_ms: u64) {
        let previous = std::mem::replace(&mut self.committed, cut.get_oracle_value());
        if previous.metadata_version != metadata.version {
            self.track_witnesses(metadata);
        }
        let catalog_version = metadata.catalog.get_version();
        if self.catalog_version.replace(catalog_version) != Some(catalog_version) || !cut.logs.is_empty() {
            self.required_cuts.push_back((cut.timestamp, previous));
            self.last_required_cut = cut.timestamp;
            for witness in self.by_name.values_mut() {
                witness.awaited_since_ms.get_or_insert(now_ms);
            }
        }
    }

    fn track_witnesses(&mut self, metadata: &Metadata) {
        let mut previous = std::mem::take(&mut self.by_name);
        for node in metadata.logs.values().flat_map(|log| &log.replicas).filter_map(|id| metadata.get_node(*id)) {
            if !self.by_name.contains_key(&node.name) {
                let witness = previous.remove(&node.name).unwrap_or_default();
                self.by_name.insert(node.name.clone(), Witness { is_up: node.status == NodeStatus::Up, ..witness });
            }
        }
    }

    /// Records the `report` of a worker that follows this leader.
    pub(crate) fn record_report(&mut self, report: &WitnessReport, now_ms: u64) {
        if let Some(witness) = self.by_name.get_mut(&report.name)
            && witness.stored_cut < Some(report.stored_cut)
        {
            witness.stored_cut = Some(report.stored_cut);
            witness.awaited_since_ms = (report.stored_cut < self.last_required_cut).then_some(now_ms);
        }
    }

    /// Takes the value that pacing has just released, if any, and returns the latest one that may be published.
    pub(crate) fn release_cuts(&mut self, paced: Option<OracleValue>, now_ms: u64) -> OracleValue {
        self.paced = paced.unwrap_or(self.paced);
        while self.required_cuts.front().is_some_and(|(cut, _)| self.is_witnessed(*cut, now_ms)) {
            self.required_cuts.pop_front();
        }
        self.is_confirmed |= self.catalog_version.is_some() && 2 * self.count_witnesses(0) >= self.by_name.len();
        self.required_cuts.front().map_or(self.paced, |(_, previous)| self.paced.min(*previous))
    }

    /// Returns whether a frontend may register.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    fn count_witnesses(&self, cut: Timestamp) -> usize {
        self.by_name.values().filter(|witness| witness.stored_cut >= Some(cut)).count()
    }

    fn is_witnessed(&self, cut: Timestamp, now_ms: u64) -> bool {
        let is_awaited = |witness: &Witness| {
            witness.is_up
                && witness.stored_cut < Some(cut)
                && witness.awaited_since_ms.is_some_and(|since_ms| now_ms < since_ms + self.timeout_ms)
        };
        2 * self.count_witnesses(cut) > self.by_name.len() || !self.by_name.values().any(is_awaited)
    }

    /// Lists the witnesses that do not follow this leader, for as long as no frontend may register.
    pub(crate) fn list_awaited_names(&self) -> Vec<String> {
        let awaited = self.by_name.iter().filter(|(_, witness)| !self.is_confirmed && witness.stored_cut.is_none());
        awaited.map(|(name, _)| name.clone()).collect()
    }
}
