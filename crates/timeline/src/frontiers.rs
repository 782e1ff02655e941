//! Frontier reports, and their merge into one summary.
//!
//! A report has one upper for all healthy partitions of a worker, plus its exceptions, so its size
//! and the work to merge it do not grow with healthy views. A report is the worker's whole state:
//! losing one is repaired by the next. A silent worker is never assumed to have advanced.
//!
//! A lane has passed a cut when one healthy replica of every view has: its own, or else another. So an unreplicated
//! view is part of both lanes, and publication continues when each lane has a dead worker.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_repr::{NodeId, PartitionId, Timestamp};

use crate::health::Health;
use crate::{Lane, Pace};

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
    /// Whether it has failed, and no rebuild has succeeded since.
    pub is_stopped: bool,
    /// The age of its snapshot, now or at the end of its hydration. It is 0 once the partition has caught up.
    pub hydration_lag_ms: u64,
    /// Unless it is 0, the partition skips ahead to the multiples of this power of two that readers wait for.
    pub skip_interval_ms: u64,
    /// Whether this process has had the partition since its first placement, and has never hydrated it.
    pub is_first_hydration: bool,
}

/// The frontiers of all partitions of one worker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierReport {
    /// The report covers the placements of this metadata version.
    pub metadata_version: u64,
    /// The least upper of the partitions that are no exception; `Timestamp::MAX` if there is none.
    pub upper: Timestamp,
    /// The median of those uppers.
    pub median_upper: Timestamp,
    /// The hydrating and lagging partitions, in ascending order.
    pub exceptions: Vec<FrontierException>,
    /// The hydrated partitions that start after a held time, which another replica may have. In ascending order.
    pub incomplete: Vec<PartitionId>,
}

/// What every node knows about the uppers of all partitions. It only guides choices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontierSummary {
    /// The workers that are silent or behind as a whole, with their last reported upper.
    pub lagging_nodes: BTreeMap<NodeId, Timestamp>,
    /// The hydrating and lagging replicas.
    pub exceptions: BTreeMap<(PartitionId, NodeId), FrontierException>,
    /// The length of [`FrontierReport::incomplete`] for each worker where it is not 0.
    pub incomplete_counts: BTreeMap<NodeId, usize>,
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

    /// Returns the [`FrontierException::hydration_lag_ms`] of the replica of `partition` on `node`.
    pub(crate) fn get_hydration_lag_ms(&self, partition: PartitionId, node: NodeId) -> u64 {
        self.exceptions.get(&(partition, node)).map_or(0, |exception| exception.hydration_lag_ms)
    }

    /// Returns the greatest [`FrontierException::skip_interval_ms`] among the `replicas` of `partition`, or 0 if one of
    /// them is expected to have passed `timestamp`.
    pub fn get_skip_interval_ms(&self, partition: PartitionId, replicas: &[NodeId], timestamp: Timestamp) -> u64 {
        let is_behind =
            |node: &NodeId| self.get_lagging_upper(partition, *node).is_some_and(|upper| upper <= timestamp);
        let exceptions = replicas.iter().filter_map(|node| self.exceptions.get(&(partition, *node)));
        exceptions
            .map(|exception| exception.skip_interval_ms)
            .max()
            .filter(|_| replicas.iter().all(is_behind))
            .unwrap_or(0)
    }

    /// Returns whether the replica of `partition` on `node` is known to be loading its snapshot.
    pub fn is_hydrating(&self, partition: PartitionId, node: NodeId) -> bool {
        self.exceptions.get(&(partition, node)).is_some_and(|exception| !exception.is_hydrated)
    }
}

#[derive(Debug)]
struct WorkerState {
    report: FrontierReport,
    health: Health,
}

impl WorkerState {
    fn is_lagging(&self) -> bool {
        self.health != Health::Healthy
    }

    fn has_healthy_replica(&self, partition: PartitionId) -> bool {
        let exception = self.report.exceptions.binary_search_by_key(&partition, |exception| exception.partition);
        !self.is_lagging() && exception.is_err()
    }
}

/// The replicas of which pacing waits for one, each with its worker and lane.
pub type PacedPartition = Vec<(PartitionId, NodeId, Lane)>;

/// The leader's view of all workers' frontiers.
#[derive(Debug, Default)]
pub struct FrontierMerger {
    workers: BTreeMap<NodeId, WorkerState>,
    partitions: Vec<PacedPartition>,
    /// The workers of `partitions`.
    paced_workers: BTreeSet<NodeId>,
    /// The workers that each lane waits for.
    lane_workers: [BTreeSet<NodeId>; 2],
    /// Whether a placement or the health of a replica has changed since `lane_workers` was built.
    are_lanes_outdated: bool,
    published: Timestamp,
}

impl FrontierMerger {
    /// Adds a worker that has not reported yet, as lagging.
    pub fn add_worker(&mut self, node: NodeId) {
        self.workers.insert(node, WorkerState { report: FrontierReport::default(), health: Health::NEW });
        self.are_lanes_outdated = true;
    }

    /// Forgets a worker.
    pub fn remove_worker(&mut self, node: NodeId) {
        self.workers.remove(&node);
        self.are_lanes_outdated = true;
    }

    /// Replaces the partitions that pacing waits for.
    pub fn set_partitions(&mut self, partitions: Vec<PacedPartition>) {
        self.paced_workers = partitions.iter().flatten().map(|(_, node, _)| *node).collect();
        self.partitions = partitions;
        self.are_lanes_outdated = true;
    }

    /// Returns the number of workers that have such a partition.
    pub fn get_paced_worker_count(&self) -> usize {
        self.paced_workers.len()
    }

    /// Replaces the frontiers of `node`.
    pub fn record_report(&mut self, node: NodeId, report: FrontierReport) {
        if let Some(worker) = self.workers.get_mut(&node) {
            let get_partition = |exception: &FrontierException| exception.partition;
            let previous = worker.report.exceptions.iter().map(get_partition);
            self.are_lanes_outdated |= previous.ne(report.exceptions.iter().map(get_partition));
            worker.report = report;
        }
    }

    /// Replaces the upper of the healthy partitions of `node`, and keeps its exceptions.
    pub fn record_upper(&mut self, node: NodeId, upper: Timestamp) {
        if let Some(WorkerState { report, .. }) = self.workers.get_mut(&node) {
            (report.upper, report.median_upper) = (upper, upper.max(report.median_upper));
        }
    }

    /// Applies the health rule to every worker, and determines the workers that each lane waits for.
    pub fn classify_workers(&mut self, pace: &Pace, published: Timestamp) {
        self.published = published;
        for worker in self.workers.values_mut() {
            let health = worker.health.classify(worker.report.upper, pace);
            self.are_lanes_outdated |= worker.is_lagging() == (health == Health::Healthy);
            worker.health = health;
        }
        if self.are_lanes_outdated {
            self.lane_workers = Lane::ALL.map(|lane| self.list_lane_workers(lane));
            self.are_lanes_outdated = false;
        }
    }

    fn list_lane_workers(&self, lane: Lane) -> BTreeSet<NodeId> {
        let choose_replica = |replicas: &PacedPartition| {
            // The lanes start at different replicas, in case that both are in one lane.
            let candidates = replicas.iter().cycle().skip(lane as usize).take(replicas.len());
            let healthy = candidates.filter(|(partition, node, _)| {
                self.workers.get(node).is_some_and(|worker| worker.has_healthy_replica(*partition))
            });
            healthy.min_by_key(|(.., own_lane)| *own_lane != lane).map(|(_, node, _)| *node)
        };
        self.partitions.iter().filter_map(choose_replica).collect()
    }

    /// Returns the upper of the lane that is further ahead, and that lane.
    pub fn get_paced_upper(&self) -> (Timestamp, Lane) {
        let [first, second] = Lane::ALL.map(|lane| {
            let reports = self.lane_workers[lane as usize].iter().filter_map(|node| self.get_report(*node));
            (reports.map(|report| report.upper).min().unwrap_or(Timestamp::MAX), lane)
        });
        first.max(second)
    }

    /// Returns the median of the workers' median uppers. Of two middle values it is the greater.
    pub fn get_median_upper(&self) -> Timestamp {
        let reports = self.paced_workers.iter().filter_map(|node| self.get_report(*node));
        let mut uppers: Vec<_> =
            reports.map(|report| report.median_upper).filter(|upper| *upper < Timestamp::MAX).collect();
        uppers.sort_unstable();
        uppers.get(uppers.len() / 2).copied().unwrap_or(Timestamp::MAX)
    }

    /// Returns the last report of `node`.
    pub fn get_report(&self, node: NodeId) -> Option<&FrontierReport> {
        self.workers.get(&node).map(|worker| &worker.report)
    }

    /// Returns the replica of `partition` on `node` if that has reported it as hydrating or lagging.
    pub fn find_exception(&self, partition: PartitionId, node: NodeId) -> Option<&FrontierException> {
        let exceptions = &self.get_report(node)?.exceptions;
        exceptions.get(exceptions.binary_search_by_key(&partition, |exception| exception.partition).ok()?)
    }

    /// Lists everything that is not healthy. If that is too much, each worker with exceptions is listed
    /// as a whole, at its least upper.
    pub fn build_summary(&self) -> FrontierSummary {
        let mut summary = FrontierSummary::default();
        let exception_count: usize = self.workers.values().map(|worker| worker.report.exceptions.len()).sum();
        for (&node, worker) in &self.workers {
            if !worker.report.incomplete.is_empty() {
                summary.incomplete_counts.insert(node, worker.report.incomplete.len());
            }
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
    use tidemark_repr::CollectionId;

    use super::*;

    const VIEW: PartitionId = PartitionId::new(CollectionId(0), 0);

    /// Places one view on each list of workers. Even workers are in the first lane.
    fn build_merger(placements: &[&[u32]]) -> FrontierMerger {
        let mut merger = FrontierMerger::default();
        let build_partition = |(id, nodes): (u32, &&[u32])| {
            let partition = PartitionId::new(CollectionId(id), 0);
            nodes.iter().map(|node| (partition, NodeId(*node), Lane::ALL[*node as usize % 2])).collect()
        };
        merger.set_partitions((0..).zip(placements).map(build_partition).collect());
        (0..4).for_each(|node| merger.add_worker(NodeId(node)));
        report_uppers(&mut merger, 101, [102; 4]);
        merger
    }

    fn report_uppers(merger: &mut FrontierMerger, latest: Timestamp, uppers: [Timestamp; 4]) -> (Timestamp, Lane) {
        (0..).zip(uppers).for_each(|(node, upper)| merger.record_upper(NodeId(node), upper));
        merger.classify_workers(&Pace::new_for_test(latest), latest);
        merger.get_paced_upper()
    }

    #[test]
    fn the_faster_lane_sets_the_pace_before_anything_lags() {
        let mut merger = build_merger(&[&[0, 1], &[3, 2]]);
        assert_eq!(report_uppers(&mut merger, 121, [122, 102, 122, 122]), (122, Lane::First));
        assert_eq!(report_uppers(&mut merger, 141, [142, 132, 122, 142]), (132, Lane::Second));
        assert!(merger.build_summary().is_empty());
    }

    #[test]
    fn an_unreplicated_view_is_in_both_lanes() {
        let mut merger = build_merger(&[&[0, 1], &[2]]);
        assert_eq!(report_uppers(&mut merger, 121, [122, 122, 112, 122]).0, 112);
    }

    #[test]
    fn lanes_cross_around_silent_workers_which_keep_their_last_uppers() {
        let mut merger = build_merger(&[&[0, 1], &[2, 3]]);
        assert_eq!(report_uppers(&mut merger, 141, [102, 142, 132, 102]).0, 102);
        assert_eq!(report_uppers(&mut merger, 151, [102, 152, 142, 102]).0, 142);
        assert_eq!(merger.build_summary().lagging_nodes, BTreeMap::from([(NodeId(0), 102), (NodeId(3), 102)]));
        report_uppers(&mut merger, 341, [342; 4]);
        assert_eq!(merger.build_summary().lagging_nodes.len(), 2);
        report_uppers(&mut merger, 351, [352; 4]);
        assert!(merger.build_summary().is_empty());
    }

    #[test]
    fn a_lane_waits_for_the_other_replica_of_its_exception() {
        let mut merger = build_merger(&[&[0, 1]]);
        let exceptions = vec![FrontierException {
            partition: VIEW,
            upper: 0,
            is_hydrated: false,
            is_stopped: false,
            hydration_lag_ms: 0,
            skip_interval_ms: 0,
            is_first_hydration: false,
        }];
        merger.record_report(
            NodeId(0),
            FrontierReport { metadata_version: 1, upper: 102, median_upper: 102, exceptions, incomplete: Vec::new() },
        );
        assert_eq!(report_uppers(&mut merger, 121, [122, 112, 122, 122]).0, 112);
    }
}
