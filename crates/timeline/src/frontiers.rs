//! Frontier reports, and their merge into one summary.
//!
//! A report has one upper for all healthy partitions of a worker, plus its exceptions, so its size
//! and the work to merge it do not grow with healthy views. A report is the worker's whole state:
//! losing one is repaired by the next. A silent worker is never assumed to have advanced.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_repr::{NodeId, PartitionId, Timestamp};

/// A worker is excluded from pacing after missing this many consecutive publications.
pub(crate) const MAX_MISSED_PUBLICATIONS: u32 = 3;

/// A partition that is at most this far behind the published timestamp has caught up.
pub(crate) const RECOVERY_LAG_MS: u64 = 20;
/// The most exceptions that a summary lists one by one.
const MAX_SUMMARY_EXCEPTIONS: usize = 8192;

/// A partition that is hydrating or lagging on one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierException {
    /// The partition.
    pub partition: PartitionId,
    /// Its first incomplete time.
    pub upper: Timestamp,
    /// Whether it has finished loading its snapshot.
    pub is_hydrated: bool,
}

/// The frontiers of all partitions of one worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierReport {
    /// The report covers the placements of this metadata version.
    pub metadata_version: u64,
    /// The least upper of the partitions that are no exception; `Timestamp::MAX` if there is none.
    pub upper: Timestamp,
    /// The hydrating and lagging partitions.
    pub exceptions: Vec<FrontierException>,
}

/// What every node knows about the uppers of all partitions. It only guides choices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierSummary {
    /// The workers that are silent or behind as a whole, with their last reported upper.
    pub lagging_nodes: BTreeMap<NodeId, Timestamp>,
    /// The hydrating and lagging replicas.
    pub exceptions: BTreeMap<(PartitionId, NodeId), FrontierException>,
}

impl FrontierSummary {
    /// Returns whether no replica is hydrating or lagging.
    pub fn is_empty(&self) -> bool {
        self.lagging_nodes.is_empty() && self.exceptions.is_empty()
    }

    /// Returns the upper of the replica of `partition` on `node` if it is hydrating or lagging, and
    /// `None` if it is expected to have passed the published timestamp.
    pub fn get_lagging_upper(&self, partition: PartitionId, node: NodeId) -> Option<Timestamp> {
        match self.exceptions.get(&(partition, node)) {
            Some(exception) => Some(exception.upper),
            None => self.lagging_nodes.get(&node).copied(),
        }
    }

    /// Returns whether the replica of `partition` on `node` is known to be loading its snapshot.
    pub fn is_hydrating(&self, partition: PartitionId, node: NodeId) -> bool {
        self.exceptions.get(&(partition, node)).is_some_and(|exception| !exception.is_hydrated)
    }
}

#[derive(Debug)]
struct WorkerState {
    report: FrontierReport,
    is_paced: bool,
    missed_count: u32,
}

impl WorkerState {
    fn is_lagging(&self) -> bool {
        self.missed_count >= MAX_MISSED_PUBLICATIONS
    }
}

/// The leader's view of all workers' frontiers.
#[derive(Debug)]
pub struct FrontierMerger {
    /// A lagging worker within this distance of the published timestamp could keep the pace again.
    recovery_lag_ms: u64,
    workers: BTreeMap<NodeId, WorkerState>,
    published: Timestamp,
}

impl FrontierMerger {
    /// Creates a merger for a leader that waits at most `pace_limit_ms` for healthy workers.
    pub fn new(pace_limit_ms: u64) -> Self {
        Self { recovery_lag_ms: RECOVERY_LAG_MS.max(pace_limit_ms * 4 / 5), workers: BTreeMap::new(), published: 0 }
    }

    /// Adds a worker that has not reported yet, as lagging. Only paced workers delay publication.
    pub fn add_worker(&mut self, node: NodeId, is_paced: bool) {
        let report = FrontierReport { metadata_version: 0, upper: 0, exceptions: Vec::new() };
        self.workers.insert(node, WorkerState { report, is_paced, missed_count: MAX_MISSED_PUBLICATIONS });
    }

    /// Forgets a worker.
    pub fn remove_worker(&mut self, node: NodeId) {
        self.workers.remove(&node);
    }

    /// Replaces the frontiers of `node`.
    pub fn record_report(&mut self, node: NodeId, report: FrontierReport) {
        self.record_upper(node, report.upper);
        if let Some(worker) = self.workers.get_mut(&node) {
            worker.report = report;
        }
    }

    /// Replaces the upper of the healthy partitions of `node`, and keeps its exceptions.
    pub fn record_upper(&mut self, node: NodeId, upper: Timestamp) {
        if let Some(worker) = self.workers.get_mut(&node) {
            if upper.saturating_add(self.recovery_lag_ms) > self.published {
                worker.missed_count = 0;
            }
            worker.report.upper = upper;
        }
    }

    /// Counts a miss for each worker that has not passed the newly published `timestamp`.
    pub fn record_publication(&mut self, timestamp: Timestamp) {
        self.published = timestamp;
        for worker in self.workers.values_mut().filter(|worker| worker.report.upper <= timestamp) {
            worker.missed_count = worker.missed_count.saturating_add(1);
        }
    }

    /// Returns the least upper of the partitions that pacing waits for.
    pub fn get_paced_upper(&self) -> Timestamp {
        let paced = self.workers.values().filter(|worker| worker.is_paced && !worker.is_lagging());
        paced.map(|worker| worker.report.upper).min().unwrap_or(Timestamp::MAX)
    }

    /// Returns the last report of `node`.
    pub fn get_report(&self, node: NodeId) -> Option<&FrontierReport> {
        self.workers.get(&node).map(|worker| &worker.report)
    }

    /// Lists everything that is not healthy. If that is too much, each worker with exceptions is listed
    /// as a whole, at its least upper.
    pub fn build_summary(&self) -> FrontierSummary {
        let mut summary = FrontierSummary::default();
        let exception_count: usize = self.workers.values().map(|worker| worker.report.exceptions.len()).sum();
        for (&node, worker) in &self.workers {
            let least_upper = || worker.report.exceptions.iter().map(|exception| exception.upper).min();
            if let Some(upper) = (exception_count > MAX_SUMMARY_EXCEPTIONS).then(least_upper).flatten() {
                summary.lagging_nodes.insert(node, upper.min(worker.report.upper));
                continue;
            }
            if worker.is_lagging() {
                summary.lagging_nodes.insert(node, worker.report.upper.min(self.published));
            }
            let exceptions = worker.report.exceptions.iter();
            summary.exceptions.extend(exceptions.map(|entry| ((entry.partition, node), *entry)));
        }
        summary
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_report(upper: Timestamp) -> FrontierReport {
        FrontierReport { metadata_version: 1, upper, exceptions: Vec::new() }
    }

    #[test]
    fn a_silent_worker_stops_pacing_and_keeps_its_last_upper() {
        let mut merger = FrontierMerger::new(25);
        for node in [NodeId(1), NodeId(2)] {
            merger.add_worker(node, true);
            merger.record_report(node, build_report(102));
        }
        for cut in [110, 120, 130] {
            merger.record_report(NodeId(1), build_report(cut + 2));
            assert_eq!(merger.get_paced_upper(), 102);
            merger.record_publication(cut + 1);
        }
        assert_eq!(merger.get_paced_upper(), 132);
        assert_eq!(merger.build_summary().lagging_nodes, BTreeMap::from([(NodeId(2), 102)]));
        merger.record_report(NodeId(2), build_report(122));
        assert_eq!(merger.get_paced_upper(), 122);
        assert!(merger.build_summary().is_empty());
    }
}
