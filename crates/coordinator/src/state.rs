//! The replicated state, and the commands that change it.
//!
//! A command states results, not requests: the leader has one command in flight at a time and decides
//! everything against the state that the command will meet. Replaying a log therefore never depends on
//! the placement policy of the version that replays it. [`crate::stored`] has the rules for changing these types.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tidemark_catalog::metadata::{Metadata, MetadataUpdate};
use tidemark_consensus::disk::is_zero;
use tidemark_protocol::control::{CommitOutcome, RequestId};
use tidemark_repr::{CollectionId, LogId, LogPosition, SqlResult, Timestamp};
use tidemark_timeline::{
    ChangeTracker, Cut, CutHistory, CutTime, Lineage, LogAdvance, OracleValue, SkippedTime, TransactionId,
    get_closed_timestamp,
};

/// How long the outcome of a transaction is remembered after its deadline, and the result of a request after its cut.
const DECISION_RETENTION_MS: u64 = 60_000;
/// Bounds the results of requests to a few megabytes. It covers a sender's 20 s of retries at 3,000 requests per second.
/// Beyond it, a retry learns no outcome.
const MAX_REQUEST_RESULTS: usize = 1 << 16;

/// One cut with everything else that is decided at its timestamp.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Command {
    pub(crate) cut: Arc<Cut>,
    /// The leader's epoch in the [`Lineage`]. Commands of format 1 have none.
    #[serde(default)]
    pub(crate) epoch: Option<u64>,
    /// In the first command of an epoch, the leader's [results version](tidemark_runtime::format_results_version).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) results_version: Option<String>,
    /// Replaces [`State::planned_results_version`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) planned_results_version: Option<String>,
    /// Replaces [`State::timeline_lead_ms`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) timeline_lead_ms: Option<u64>,
    /// In the first command of an epoch, the last time that a [lost history](crate::lost_times) can have used.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) last_ambiguous_time: Option<Timestamp>,
    pub(crate) skipped_ms: u64,
    pub(crate) update: Option<Arc<MetadataUpdate>>,
    /// The results of the requests that this command handles.
    pub(crate) results: Vec<(u128, SqlResult<()>)>,
    /// The transactions whose dependencies do not hold at this cut. No later cut commits them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) refusals: Vec<TransactionId>,
    /// Discards each log's cuts up to a timestamp.
    pub(crate) truncations: Vec<(LogId, Timestamp)>,
    /// Replaces the set of subscribed collections.
    pub(crate) subscribed: Option<BTreeSet<CollectionId>>,
    /// Replaces [`State::outage_sinces`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) outage_sinces: Option<BTreeMap<CollectionId, Timestamp>>,
}

/// The cuts of one log that some replica may still need.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogCuts {
    pub(crate) position: Option<LogPosition>,
    pub(crate) advances: VecDeque<(Timestamp, LogAdvance)>,
    pub(crate) compacted_through: Timestamp,
}

/// What has become of a request to change the metadata.
#[derive(Debug, PartialEq)]
pub(crate) enum RequestStatus<'a> {
    /// No cut has handled it, and a later one can.
    Pending,
    /// It has this result, in the cut that this value publishes.
    Handled(OracleValue, &'a SqlResult<()>),
    /// Its deadline passed before a cut handled it.
    Expired,
    /// A cut may have handled it, so no other does.
    Forgotten,
}

/// What the coordinators agree on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) metadata: Arc<Metadata>,
    pub(crate) last_cut: Timestamp,
    #[serde(default)]
    pub(crate) lineage: Lineage,
    /// The results version of all stored plans. Formats 1 and 2 have none.
    #[serde(default)]
    pub(crate) planned_results_version: Option<String>,
    /// How far the last cut is ahead of its leader's wall clock. It never influences a timestamp.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(crate) timeline_lead_ms: u64,
    pub(crate) skipped_time: SkippedTime,
    pub(crate) subscribed: BTreeSet<CollectionId>,
    /// The tables whose log is or recently was down, with the since that their subscribers keep.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) outage_sinces: BTreeMap<CollectionId, Timestamp>,
    /// The last change of each table, as far as the stored cuts have shown it.
    #[serde(default)]
    pub(crate) changes: ChangeTracker,
    /// The highest node identifier ever assigned.
    pub(crate) last_node_id: u32,
    decisions: BTreeMap<TransactionId, Timestamp>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    refusals: BTreeMap<TransactionId, Timestamp>,
    /// The decisions and refusals of transactions with an earlier deadline are forgotten.
    oldest_deadline: Timestamp,
    /// The nonce and the result of each handled request, in the order of their cuts.
    results: VecDeque<(u128, OracleValue, SqlResult<()>)>,
    /// The time that published the last result that has been discarded.
    #[serde(default, skip_serializing_if = "is_zero")]
    forgotten_through: Timestamp,
    /// Stored separately, in a denser encoding.
    #[serde(skip)]
    pub(crate) logs: BTreeMap<LogId, LogCuts>,
}

impl State {
    /// Returns whether `command` took effect. One that was built on an earlier state does not.
    pub(crate) fn apply_command(&mut self, command: &Command) -> anyhow::Result<bool> {
        let cut = &command.cut;
        if cut.previous != self.last_cut {
            return Ok(false);
        }
        self.check_command(command)?;
        if let Some(epoch) = command.epoch {
            if self.lineage.get_epoch() != Some(epoch) {
                self.lineage.record_results_version(command.results_version.clone(), cut.timestamp);
            }
            self.lineage.enter_epoch(epoch);
            if let Some(last_time) = command.last_ambiguous_time {
                self.lineage.record_ambiguous_times(last_time);
            }
            self.lineage.record_cut(cut.previous, cut.timestamp)?;
        }
        if let Some(update) = &command.update {
            self.metadata = Arc::new(self.metadata.apply_update(update)?);
            self.last_node_id = self.metadata.nodes.keys().map(|id| id.0).fold(self.last_node_id, Ord::max);
        }
        self.last_cut = cut.timestamp;
        self.changes.record_cut(cut);
        self.timeline_lead_ms = command.timeline_lead_ms.unwrap_or(self.timeline_lead_ms);
        self.skipped_time.record_cut(CutTime { timestamp: cut.timestamp, skipped_ms: command.skipped_ms });
        for advance in &cut.logs {
            let log = self.logs.entry(advance.log).or_default();
            log.position = Some(advance.position);
            log.advances.push_back((cut.timestamp, advance.clone()));
            self.decisions.extend(advance.commits.iter().map(|id| (*id, cut.timestamp)));
        }
        for (log, through) in &command.truncations {
            let log = self.logs.entry(*log).or_default();
            while let Some((timestamp, _)) = log.advances.pop_front_if(|(timestamp, _)| *timestamp <= *through) {
                log.compacted_through = timestamp;
            }
        }
        if command.planned_results_version.is_some() {
            self.planned_results_version.clone_from(&command.planned_results_version);
        }
        if let Some(subscribed) = &command.subscribed {
            self.subscribed.clone_from(subscribed);
        }
        if let Some(outage_sinces) = &command.outage_sinces {
            self.outage_sinces.clone_from(outage_sinces);
        }
        let results = command.results.iter().map(|(id, result)| (*id, cut.get_oracle_value(), result.clone()));
        self.results.extend(results);
        self.refusals.extend(command.refusals.iter().map(|id| (*id, cut.timestamp)));
        self.forget_old_results();
        Ok(true)
    }

    /// Fails if `command`, which directly follows this state, breaks an invariant of cuts.
    pub(crate) fn check_command(&self, command: &Command) -> anyhow::Result<()> {
        let Cut { timestamp, metadata_version, .. } = &*command.cut;
        let expected_version = self.metadata.version + u64::from(command.update.is_some());
        ensure!(
            *metadata_version == expected_version
                && command.update.iter().all(|update| update.version == expected_version),
            "the cut at {timestamp} does not lead to metadata version {expected_version}"
        );
        let get_position = |log| self.logs.get(&log).and_then(|cuts| cuts.position);
        let is_decided = |id| self.decisions.contains_key(&id) || self.refusals.contains_key(&id);
        Ok(command.cut.check_invariants(get_position, is_decided)?)
    }

    fn forget_old_results(&mut self) {
        let oldest_deadline = self.skipped_time.subtract_duration(self.last_cut, DECISION_RETENTION_MS);
        self.oldest_deadline = self.oldest_deadline.max(oldest_deadline);
        for outcomes in [&mut self.decisions, &mut self.refusals] {
            while let Some(entry) = outcomes.first_entry().filter(|e| e.key().deadline < self.oldest_deadline) {
                entry.remove();
            }
        }
        while let Some(&(_, OracleValue { timestamp, .. }, _)) = self.results.front()
            && (timestamp < self.oldest_deadline || self.results.len() > MAX_REQUEST_RESULTS)
        {
            self.forgotten_through = timestamp;
            self.results.pop_front();
        }
    }

    /// Returns the operation that gives the catalog of an earlier release a history.
    pub(crate) fn plan_history_upgrade(&self) -> Option<tidemark_catalog::CatalogOp> {
        // One release introduced both the results version and the times of DDL.
        self.metadata.catalog.plan_history_upgrade(self.lineage.find_first_versioned_cut(), self.metadata.timestamp)
    }

    /// Returns the value that publishes the last cut.
    pub(crate) fn get_oracle_value(&self) -> OracleValue {
        OracleValue { timestamp: get_closed_timestamp(self.last_cut), metadata_version: self.metadata.version }
    }

    /// Returns the outcome of a transaction, or `None` while a later cut can still commit it.
    pub(crate) fn find_outcome(&self, id: TransactionId) -> Option<CommitOutcome> {
        if let Some(timestamp) = self.refusals.get(&id) {
            return Some(CommitOutcome::Refused(*timestamp));
        }
        match self.decisions.get(&id) {
            Some(timestamp) => Some(CommitOutcome::Committed(*timestamp)),
            None if id.deadline < self.oldest_deadline => Some(CommitOutcome::Unknown),
            None => (id.deadline <= self.last_cut).then_some(CommitOutcome::Expired),
        }
    }

    /// Returns what the cuts so far have done with the request `id`.
    pub(crate) fn get_request_status(&self, id: RequestId) -> RequestStatus<'_> {
        let mut results = self.results.iter().rev().take_while(|(_, value, _)| value.timestamp > id.created_at);
        match results.find(|(nonce, ..)| *nonce == id.nonce) {
            Some((_, value, result)) => RequestStatus::Handled(*value, result),
            None if id.created_at < self.forgotten_through => RequestStatus::Forgotten,
            None if id.deadline <= self.last_cut => RequestStatus::Expired,
            None => RequestStatus::Pending,
        }
    }

    pub(crate) fn get_cut_history(&self, log: LogId, after: Timestamp) -> CutHistory {
        let position = self.logs.get(&log).and_then(|log| log.position);
        let mut advances = Vec::new();
        if let Some(log) = self.logs.get(&log) {
            if after < log.compacted_through {
                return CutHistory::Compacted { through: log.compacted_through };
            }
            let first_index = log.advances.partition_point(|(timestamp, _)| *timestamp <= after);
            advances.extend(log.advances.range(first_index..).cloned());
        }
        CutHistory::Cuts { advances, through: self.last_cut, metadata_version: self.metadata.version, position }
    }
}
