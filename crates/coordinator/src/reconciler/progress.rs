//! What the workers' frontiers say about operations: which replicas are being built, and whether lag rises.

use std::collections::BTreeSet;

use tidemark_catalog::metadata::{Metadata, NodeStatus};
use tidemark_protocol::operation::Subject;
use tidemark_repr::{NodeId, Timestamp};
use tidemark_timeline::{FrontierException, FrontierMerger, FrontierReport};

use super::operation::Replica;

/// A replica is late if it is this far behind the last cut. That is several times the usual delay of a write on
/// separate machines, so scheduling noise pauses nothing. It includes the time for which pacing delays writers.
const MIN_LATE_MS: u64 = 500;
/// Lag counts as rising until the late replicas have been current for this long.
const RECOVERY_MS: u64 = 3_000;
/// After this time the late replicas count as the normal state, so that no overloaded view stops drains for good.
const MAX_RISE_MS: u64 = 20_000;
/// Requested operations that have paused for this much longer than they could start ignore lag for the same time.
const MAX_PAUSE_MS: u64 = 20_000;

fn list_reports<'a>(
    metadata: &'a Metadata,
    frontiers: &'a FrontierMerger,
) -> impl Iterator<Item = (NodeId, &'a FrontierReport)> {
    let nodes = metadata.nodes.values().filter(|node| node.status == NodeStatus::Up);
    let reports = nodes.filter_map(|node| Some((node.id, frontiers.get_report(node.id)?)));
    reports.filter(|(_, report)| report.metadata_version > 0)
}

/// Returns whether a replica loads its snapshot or catches up afterwards.
fn is_building(replica: &FrontierException) -> bool {
    !replica.is_stopped && (!replica.is_hydrated || replica.hydration_lag_ms > 0)
}

/// Returns whether `metadata` has this replica of `subject`.
pub(super) fn is_placed(metadata: &Metadata, subject: Subject, (index, node): Replica) -> bool {
    let nodes = match subject {
        Subject::Log(log) => metadata.logs.get(&log).map(|log| &log.replicas),
        Subject::View(view, generation) => {
            metadata.layouts.get(&view).and_then(|layout| layout.get_generation(generation)?.replicas.get(index))
        }
    };
    nodes.is_some_and(|nodes| nodes.contains(&node))
}

/// Lists the replicas of logs and views that live workers report as being built.
pub(super) fn list_building_replicas(metadata: &Metadata, frontiers: &FrontierMerger) -> BTreeSet<(Subject, Replica)> {
    let mut replicas = BTreeSet::new();
    for (node, report) in list_reports(metadata, frontiers) {
        let partitions =
            report.exceptions.iter().filter(|replica| is_building(replica)).map(|replica| replica.partition);
        replicas.extend(partitions.filter(|id| !id.is_copy()).map(|id| match metadata.get_log(id) {
            Some(log) => (Subject::Log(log), (0, node)),
            None => (Subject::View(id.collection, id.generation), (id.index as usize, node)),
        }));
    }
    replicas.retain(|(subject, replica)| is_placed(metadata, *subject, *replica));
    replicas
}

/// Notices that more replicas are late than usual.
#[derive(Default)]
pub(super) struct LagTrend {
    usual_late_count: usize,
    /// The times of the first and the last sample of the present rise with more late replicas.
    rise_ms: Option<(u64, u64)>,
}

impl LagTrend {
    /// Counts the late replicas at `now_ms`, and returns whether lag rises.
    pub(super) fn record_sample(
        &mut self,
        metadata: &Metadata,
        frontiers: &FrontierMerger,
        last_cut: Timestamp,
        now_ms: u64,
    ) -> bool {
        let count_late = |(_, report): (_, &FrontierReport)| {
            let serving = report.exceptions.iter().filter(|replica| !replica.is_stopped && !is_building(replica));
            let uppers = serving.map(|replica| replica.upper).chain([report.upper]);
            uppers.filter(|upper| upper.saturating_add(MIN_LATE_MS) < last_cut).count()
        };
        let late_count = list_reports(metadata, frontiers).map(count_late).sum();
        if late_count > self.usual_late_count {
            self.rise_ms.get_or_insert((now_ms, now_ms)).1 = now_ms;
        }
        self.rise_ms.take_if(|(first_ms, last_ms)| now_ms >= u64::min(*first_ms + MAX_RISE_MS, *last_ms + RECOVERY_MS));
        if self.rise_ms.is_none() {
            self.usual_late_count = late_count;
        }
        self.rise_ms.is_some()
    }
}

/// Leaves requested operations half of the time, however often lag rises.
#[derive(Default)]
pub(super) struct PauseBudget {
    /// The time for which they have paused, less the time for which they could start afterwards.
    paused_ms: u64,
    /// Whether the budget is exhausted, which lasts until `paused_ms` is 0 again.
    is_exhausted: bool,
    is_paused: bool,
    sampled_at_ms: u64,
}

impl PauseBudget {
    /// Returns whether requested operations pause at `now_ms`.
    pub(super) fn record_sample(&mut self, is_lag_rising: bool, now_ms: u64) -> bool {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.sampled_at_ms, now_ms);
        self.paused_ms =
            if self.is_paused { self.paused_ms + elapsed_ms } else { self.paused_ms.saturating_sub(elapsed_ms) };
        self.is_exhausted = self.paused_ms >= MAX_PAUSE_MS || self.is_exhausted && self.paused_ms > 0;
        self.is_paused = is_lag_rising && !self.is_exhausted;
        self.is_paused
    }
}
