//! One frontier report for all log replicas of a worker.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tidemark_client::ControlClient;
use tidemark_dataplane::PartitionHost;
use tidemark_repr::{LogId, PartitionId, Timestamp};
use tidemark_timeline::WorkerFrontiers;

#[derive(Default)]
struct LogFrontier {
    partitions: BTreeSet<PartitionId>,
    /// `None` until the replica has caught up with the cuts.
    upper: Option<Timestamp>,
}

#[derive(Default)]
struct ReporterState {
    frontiers: WorkerFrontiers,
    logs: BTreeMap<LogId, LogFrontier>,
}

/// Sends a report whenever the frontiers of the worker as a whole have changed.
pub struct FrontierReporter {
    control: ControlClient,
    host: PartitionHost,
    state: Mutex<ReporterState>,
}

impl FrontierReporter {
    /// Creates a reporter without logs.
    pub fn new(control: ControlClient, host: PartitionHost) -> Self {
        Self { control, host, state: Mutex::default() }
    }

    /// Sets the local logs and their partitions as of `metadata_version`.
    pub fn set_partitions(&self, metadata_version: u64, mut assigned: BTreeMap<LogId, BTreeSet<PartitionId>>) {
        self.update_state(|ReporterState { frontiers, logs }| {
            for &log in assigned.keys() {
                logs.entry(log).or_default();
            }
            logs.retain(|log, frontier| {
                let partitions = assigned.remove(log);
                let is_assigned = partitions.is_some();
                frontier.replace_partitions(partitions.unwrap_or_default(), frontiers);
                is_assigned
            });
            frontiers.set_metadata_version(metadata_version);
        });
    }

    /// Records that the partitions of `log` are served below `upper`, except for those that `is_behind` selects.
    pub fn advance_log(&self, log: LogId, upper: Timestamp, is_behind: impl Fn(PartitionId) -> bool) {
        self.update_state(|ReporterState { frontiers, logs }| {
            if let Some(frontier) = logs.get_mut(&log) {
                frontier.upper = Some(upper);
                let advanced = frontier.partitions.iter().filter(|partition| !is_behind(**partition));
                advanced.for_each(|&partition| frontiers.advance_partition(partition, upper));
            }
        });
    }

    /// Returns whether every local replica has caught up with the cuts since it was opened.
    pub fn have_logs_caught_up(&self) -> bool {
        self.state.lock().logs.values().all(|frontier| frontier.upper.is_some())
    }

    /// Applies the health rule after each publication. It runs as long as the node does.
    pub async fn follow_publications(&self) {
        let mut published = self.control.watch_published();
        while published.changed().await.is_ok() {
            let pace = self.control.get_pace();
            self.update_state(|state| state.frontiers.classify_partitions(&pace));
        }
    }

    fn update_state(&self, update: impl FnOnce(&mut ReporterState)) {
        let mut state = self.state.lock();
        update(&mut state);
        // Sending under the lock keeps the reports in order.
        if let Some(report) = state.frontiers.take_report() {
            self.host.flush_streams();
            self.control.report_frontiers(report);
        }
    }
}

impl LogFrontier {
    fn replace_partitions(&mut self, partitions: BTreeSet<PartitionId>, frontiers: &mut WorkerFrontiers) {
        for &removed in self.partitions.difference(&partitions) {
            frontiers.remove_partition(removed);
        }
        for &added in partitions.difference(&self.partitions) {
            frontiers.insert_partition(added, self.upper.unwrap_or(0));
            if let Some(upper) = self.upper {
                frontiers.advance_partition(added, upper);
            }
        }
        self.partitions = partitions;
    }
}
