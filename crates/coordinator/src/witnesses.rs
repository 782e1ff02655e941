//! Delays the publication of a cut until disks other than the coordinators' prove that it exists. No I/O.
//!
//! A **witness** fsyncs the last cut that it has seen, and follows no leader whose [`Lineage`](tidemark_timeline::Lineage)
//! lacks that cut. A cut is **required** if it changes a table or the catalog, or is the first of its term.
//!
//! # Invariant
//!
//! No leader publishes anything unless its history has every required cut that was ever published.
//!
//! 1. A required cut is published only once a majority of the [`WitnessSet`] has stored it. A leader that lacks it needs
//!    a majority for its own first cut, and the two share a witness, which refuses.
//! 2. During a change of the set, majorities of both sets are needed. The change ends only after both have stored the cut
//!    that began it, so the old set refuses a leader whose history ends before that cut.
//! 3. A witness whose disk cannot check the leader's history stores nothing until that leader has published.
//!
//! No timeout ends the wait. A set without a predecessor, which the first ingest worker and an operator's reset create,
//! is exempt from the last two rules.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidemark_catalog::metadata::{Metadata, MetadataChange, NodeDescriptor, NodeStatus, Role, WitnessSet};
use tidemark_protocol::control::WitnessReport;
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp, planted};
use tidemark_timeline::{Cut, OracleValue};

use crate::witness_placement::choose_witnesses;

/// Further required cuts merge with the last one, and are published together with it.
const MAX_REQUIRED_CUTS: usize = 1024;

#[derive(Default)]
struct WitnessRecord {
    /// The last cut of this term that the node has stored, or zero.
    stored_cut: Timestamp,
    reported_at_ms: Option<u64>,
    /// Since when it has lacked a required cut without making progress.
    awaited_since_ms: Option<u64>,
}

struct RequiredCut {
    timestamp: Timestamp,
    /// The value that may be published without this cut.
    previous: OracleValue,
    committed_at_ms: u64,
}

/// The witnesses' reports to the leader of one term.
#[derive(Default)]
pub(crate) struct Witnesses {
    /// The last committed set.
    set: WitnessSet,
    /// The witnesses, and the ingest workers that can replace them.
    records: BTreeMap<String, WitnessRecord>,
    replacement_timeout_ms: u64,
    /// The last cut that every group's majority has stored, or zero.
    witnessed_cut: Timestamp,
    /// The required cuts after `witnessed_cut`, ascending.
    required_cuts: VecDeque<RequiredCut>,
    last_required_cut: Timestamp,
    committed: OracleValue,
    /// `None` before the first cut, which stands for those of earlier terms.
    catalog_version: Option<u64>,
    /// The latest value that pacing has released.
    paced: OracleValue,
}

impl Witnesses {
    /// A witness that makes no progress for `replacement_timeout_ms` is replaced if possible.
    pub(crate) fn new(replacement_timeout_ms: u64) -> Self {
        Self { replacement_timeout_ms, ..Self::default() }
    }

    /// Notes that `cut` is committed and has led to `metadata`.
    pub(crate) fn record_cut(&mut self, cut: &Cut, metadata: &Metadata, now_ms: u64) {
        let previous = std::mem::replace(&mut self.committed, cut.get_oracle_value());
        assert!(previous < self.committed, "the cut at {} does not follow {previous:?}", cut.timestamp);
        if previous.metadata_version != metadata.version {
            self.track_nodes(metadata, now_ms);
        }
        let catalog_version = metadata.catalog.get_version();
        if self.catalog_version.replace(catalog_version) != Some(catalog_version) || !cut.logs.is_empty() {
            let timestamp = cut.timestamp;
            match self.required_cuts.get_mut(MAX_REQUIRED_CUTS - 1) {
                Some(last) => last.timestamp = timestamp,
                None => self.required_cuts.push_back(RequiredCut { timestamp, previous, committed_at_ms: now_ms }),
            }
            self.last_required_cut = timestamp;
            for record in self.records.values_mut() {
                record.awaited_since_ms.get_or_insert(now_ms);
            }
        }
        let has_timed_out = planted::is_active("witness-timeout") && self.is_stalled(now_ms);
        if self.set.list_groups().next().is_none() || has_timed_out {
            self.raise_witnessed_cut(cut.timestamp);
        }
    }

    fn track_nodes(&mut self, metadata: &Metadata, now_ms: u64) {
        self.set.clone_from(&metadata.witnesses);
        let mut previous = std::mem::take(&mut self.records);
        for node in metadata.nodes.values() {
            let record = previous.remove(&node.name).unwrap_or_default();
            // A former tiebreaker whose disk has failed must not be chosen again.
            let has_failed = node.status == NodeStatus::Up && self.has_expired(record.awaited_since_ms, now_ms);
            if node.role == Role::Ingest || self.set.contains_node(&node.name) || has_failed {
                self.records.insert(node.name.clone(), record);
            }
        }
    }

    /// Records a `report` of this term.
    pub(crate) fn record_report(&mut self, report: &WitnessReport, now_ms: u64) {
        let Some(record) = self.records.get_mut(&report.name) else { return };
        record.reported_at_ms = Some(now_ms);
        if report.stored_cut <= record.stored_cut {
            return;
        }
        record.stored_cut = report.stored_cut;
        record.awaited_since_ms = (report.stored_cut < self.last_required_cut).then_some(now_ms);
        let majority_cuts = self.set.list_groups().map(|group| {
            let mut cuts = Vec::from_iter(group.iter().map(|name| self.get_stored_cut(name)));
            cuts.sort_unstable();
            cuts[(group.len() - 1) / 2]
        });
        let group_count = if planted::is_active("single-witness-quorum") { 1 } else { usize::MAX };
        self.raise_witnessed_cut(majority_cuts.take(group_count).min().unwrap_or(0));
    }

    fn get_stored_cut(&self, name: &str) -> Timestamp {
        self.records.get(name).map_or(0, |record| record.stored_cut)
    }

    fn raise_witnessed_cut(&mut self, timestamp: Timestamp) {
        self.witnessed_cut = self.witnessed_cut.max(timestamp);
        while self.required_cuts.pop_front_if(|cut| cut.timestamp <= timestamp).is_some() {}
    }

    /// Takes the value that pacing has just released, if any, and returns the latest one that may be published.
    pub(crate) fn release_cuts(&mut self, paced: Option<OracleValue>) -> OracleValue {
        self.paced = paced.unwrap_or(self.paced);
        self.required_cuts.front().map_or(self.paced, |cut| self.paced.min(cut.previous))
    }

    fn has_expired(&self, start_ms: Option<u64>, now_ms: u64) -> bool {
        start_ms.is_some_and(|start_ms| now_ms - start_ms >= self.replacement_timeout_ms)
    }

    /// Returns whether a required cut has waited for the replacement timeout.
    pub(crate) fn is_stalled(&self, now_ms: u64) -> bool {
        self.has_expired(self.required_cuts.front().map(|cut| cut.committed_at_ms), now_ms)
    }

    /// Lists the witnesses that lack the first required cut, if that has [stalled](Self::is_stalled).
    pub(crate) fn list_awaited_names(&self, now_ms: u64) -> Vec<String> {
        let Some(cut) = self.required_cuts.front().filter(|_| self.is_stalled(now_ms)) else { return Vec::new() };
        let awaited = self.set.list_groups().flatten().filter(|name| self.get_stored_cut(name) < cut.timestamp);
        BTreeSet::from_iter(awaited).into_iter().cloned().collect()
    }

    /// Returns the change that begins or ends a change of the set. `metadata` is the next version.
    pub(crate) fn review_set(&self, metadata: &Metadata, now_ms: u64) -> Option<MetadataChange> {
        let set = &*metadata.witnesses;
        // A leader on an older copy could otherwise remove the very witnesses that refuse it.
        if self.witnessed_cut == 0 {
            return adopt_format_2_witnesses(metadata);
        }
        if set.previous.is_some() && set.changed_at <= self.witnessed_cut {
            return Some(MetadataChange::SetWitnesses(WitnessSet { previous: None, ..set.clone() }));
        }
        // A pending change gets another target, so that a failed joining member does not block it.
        let previous = set.previous.as_ref().unwrap_or(&set.members);
        let is_healthy = |node: &NodeDescriptor| {
            let record = self.records.get(&node.name);
            // Other roles store cuts only as members, and so does an empty disk in an initial set.
            let must_have_stored = node.role == Role::Ingest && !previous.is_empty() && !set.contains_node(&node.name);
            node.status == NodeStatus::Up
                && !self.has_expired(record.and_then(|record| record.awaited_since_ms), now_ms)
                && (!must_have_stored || self.get_stored_cut(&node.name) > 0)
        };
        // A change that cannot end would only add a second majority to wait for.
        let healthy_count = previous.iter().filter(|name| metadata.find_node(name).is_some_and(is_healthy)).count();
        if !previous.is_empty() && 2 * healthy_count <= previous.len() && !planted::is_active("single-witness-quorum") {
            return None;
        }
        let members = choose_witnesses(metadata, &set.members, is_healthy);
        let is_needed = metadata.list_nodes(Role::Ingest).any(|node| !node.is_draining) || !metadata.logs.is_empty();
        (members != set.members && !(members.is_empty() && is_needed))
            .then(|| begin_change(metadata, members, previous.clone()))
    }

    /// Returns the change that replaces the set with running ingest workers, without a majority of its members.
    pub(crate) fn reset_set(&mut self, metadata: &Metadata, now_ms: u64) -> SqlResult<MetadataChange> {
        let build_error = |reason: &str| {
            SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("cannot reset the witnesses: {reason}"))
        };
        if let Some((name, seen)) = metadata.nodes.values().find_map(|node| Some((&node.name, node.lost_cut?))) {
            return Err(build_error(&format!(
                "\"{name}\" has seen the cut at {seen}, which the coordinators lack; give them their current \
                 directories, or restore a backup"
            )));
        }
        if !self.is_stalled(now_ms) {
            return Err(build_error("no cut waits for them"));
        }
        let members = choose_witnesses(metadata, &[], |node| {
            let reported_at_ms = self.records.get(&node.name).and_then(|record| record.reported_at_ms);
            node.status == NodeStatus::Up && reported_at_ms.is_some() && !self.has_expired(reported_at_ms, now_ms)
        });
        if members.is_empty() {
            return Err(build_error("no ingest worker is running; start one, with an empty directory if need be"));
        }
        for (_, record) in self.records.iter_mut().filter(|(name, _)| members.contains(name)) {
            record.awaited_since_ms = record.awaited_since_ms.and(Some(now_ms));
        }
        tracing::warn!("an operator resets the witnesses, so an earlier loss of cuts can stay undetected");
        Ok(begin_change(metadata, members, Vec::new()))
    }
}

fn begin_change(metadata: &Metadata, members: Vec<String>, previous: Vec<String>) -> MetadataChange {
    tracing::info!(?members, ?previous, "changing the witnesses");
    MetadataChange::SetWitnesses(WitnessSet { members, previous: Some(previous), changed_at: metadata.timestamp })
}

/// Format 2 stores no set: its witnesses are the workers with a log replica. Those of format 1 have stored no cut.
fn adopt_format_2_witnesses(metadata: &Metadata) -> Option<MetadataChange> {
    if metadata.witnesses.changed_at > 0 {
        return None;
    }
    let workers = metadata.logs.values().flat_map(|log| &log.replicas).filter_map(|id| metadata.get_node(*id));
    let names = BTreeSet::from_iter(workers.filter(|node| node.has_stored_identity).map(|node| node.name.clone()));
    let set = WitnessSet { members: Vec::from_iter(names), previous: None, changed_at: metadata.timestamp };
    (!set.members.is_empty()).then_some(MetadataChange::SetWitnesses(set))
}
