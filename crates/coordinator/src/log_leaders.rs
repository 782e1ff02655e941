//! Estimates the write delay with each replica of a log as its leader, and updates the avoided leaders.
//!
//! The estimate has two parts, and both are known for followers too. The first is how far the replica's
//! reported upper trails the last cut, which covers its processor and its round trip to the coordinator.
//! The second is how much later than the nearest replica it answers the worst placed frontend.

use std::collections::BTreeMap;

use tidemark_catalog::metadata::{LogDescriptor, Metadata, MetadataChange, NodeStatus};
use tidemark_repr::{LogId, NodeId, Timestamp};
use tidemark_timeline::{FrontierMerger, Pace};

use crate::node_monitor::NodeMonitor;
use crate::slow_replicas::SlowReplicas;

/// What the coordinator leader knows at the time of a sample.
pub(crate) struct Observations<'a> {
    pub(crate) metadata: &'a Metadata,
    pub(crate) last_cut: Timestamp,
    pub(crate) frontiers: &'a FrontierMerger,
    pub(crate) monitor: &'a NodeMonitor,
    pub(crate) pace: Pace,
    pub(crate) now_ms: u64,
}

impl Observations<'_> {
    fn is_up(&self, node: NodeId) -> bool {
        self.metadata.get_node(node).is_some_and(|node| node.status == NodeStatus::Up)
    }

    fn compute_lag_ms(&self, log: LogId, node: NodeId) -> u64 {
        let Some(report) = self.frontiers.get_report(node) else {
            return self.monitor.get_silence_ms(node, self.now_ms);
        };
        let exceptions = report.exceptions.iter().filter(|late| self.metadata.get_log(late.partition) == Some(log));
        self.last_cut.saturating_sub(exceptions.map(|exception| exception.upper).min().unwrap_or(report.upper))
    }

    /// `round_trips` has the slow workers of each frontend that has any.
    fn estimate_delay_ms(
        &self,
        (id, log): (LogId, &LogDescriptor),
        node: NodeId,
        round_trips: &[&BTreeMap<NodeId, u32>],
    ) -> u64 {
        let detours_ms = round_trips.iter().map(|round_trips_ms| {
            let get_round_trip_ms = |node: &NodeId| round_trips_ms.get(node).copied().unwrap_or(0);
            let nearest_ms = log.replicas.iter().filter(|node| self.is_up(**node)).map(get_round_trip_ms).min();
            get_round_trip_ms(&node).saturating_sub(nearest_ms.unwrap_or(0))
        });
        self.compute_lag_ms(id, node).saturating_add(detours_ms.max().unwrap_or(0).into())
    }
}

#[derive(Default)]
pub(crate) struct LogLeaders {
    logs: BTreeMap<LogId, SlowReplicas>,
}

impl LogLeaders {
    /// Takes one sample of every log, and returns the resulting changes.
    pub(crate) fn record_sample(&mut self, observations: &Observations<'_>) -> Vec<MetadataChange> {
        let frontends = observations.monitor.nodes.iter().filter(|(_, record)| !record.round_trips_ms.is_empty());
        let frontends = frontends.filter(|(node, _)| observations.is_up(**node));
        let round_trips: Vec<_> = frontends.map(|(_, record)| &record.round_trips_ms).collect();
        let changes = observations.metadata.logs.iter().filter_map(|(&id, log)| {
            let estimate = |node| observations.estimate_delay_ms((id, log), node, &round_trips);
            let delays_ms = log.replicas.iter().map(|&node| (node, observations.is_up(node).then(|| estimate(node))));
            let delays_ms: Vec<_> = delays_ms.collect();
            let avoided_leaders =
                self.logs.entry(id).or_default().record_sample(&delays_ms, &log.avoided_leaders, &observations.pace);
            (avoided_leaders != log.avoided_leaders).then(|| {
                tracing::warn!(log = %id, ?avoided_leaders, ?delays_ms, "the avoided leaders changed");
                MetadataChange::SetLog(id, LogDescriptor { avoided_leaders, ..log.clone() })
            })
        });
        changes.collect()
    }
}
