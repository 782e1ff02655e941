//! A worker's own frontiers, and the marking of its lagging partitions.
//!
//! A healthy partition that misses consecutive publications becomes an exception, which pacing
//! ignores. It becomes healthy again after it has stayed close to the published timestamp.

use std::collections::BTreeMap;

use tidemark_repr::{PartitionId, Timestamp};

use crate::frontiers::{MAX_MISSED_PUBLICATIONS, RECOVERY_LAG_MS};
use crate::{FrontierException, FrontierReport};

/// The number of consecutive publications that an exception must keep up with.
const RECOVERY_PUBLICATIONS: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    Hydrating,
    Lagging { timely_count: u32 },
    Healthy { missed_count: u32 },
}

#[derive(Debug)]
struct PartitionState {
    upper: Timestamp,
    health: Health,
}

/// Tracks the uppers of one worker's partitions and says when a report is due.
#[derive(Debug, Default)]
pub struct WorkerFrontiers {
    partitions: BTreeMap<PartitionId, PartitionState>,
    /// The number of healthy partitions at each upper.
    healthy_counts: BTreeMap<Timestamp, usize>,
    metadata_version: u64,
    published: Timestamp,
    reported_upper: Option<Timestamp>,
    have_exceptions_changed: bool,
}

impl WorkerFrontiers {
    /// Declares that the partitions of this metadata version have been inserted and removed.
    pub fn set_metadata_version(&mut self, version: u64) {
        self.have_exceptions_changed |= self.metadata_version != version;
        self.metadata_version = version;
    }

    /// Adds `partition`, or resets it, as hydrating. Its inputs are held at `upper - 1`.
    pub fn insert_partition(&mut self, partition: PartitionId, upper: Timestamp) {
        self.remove_partition(partition);
        self.partitions.insert(partition, PartitionState { upper, health: Health::Hydrating });
    }

    /// Removes `partition`.
    pub fn remove_partition(&mut self, partition: PartitionId) {
        if let Some(state) = self.partitions.remove(&partition) {
            state.uncount(&mut self.healthy_counts);
        }
        self.have_exceptions_changed = true;
    }

    /// Records a new upper of `partition`. The first call also ends its hydration.
    pub fn advance_partition(&mut self, partition: PartitionId, upper: Timestamp) {
        let Some(state) = self.partitions.get_mut(&partition) else {
            return;
        };
        state.uncount(&mut self.healthy_counts);
        state.upper = upper;
        if state.health == Health::Hydrating {
            state.health = Health::Lagging { timely_count: RECOVERY_PUBLICATIONS - 1 };
            self.have_exceptions_changed = true;
        }
        state.count(&mut self.healthy_counts);
    }

    /// Compares every partition with a newly published `timestamp`.
    pub fn record_publication(&mut self, timestamp: Timestamp) {
        if timestamp <= self.published {
            return;
        }
        self.published = timestamp;
        // When no healthy partition has passed, the worker lags as a whole, which its one upper tells.
        let is_worker_behind = self.healthy_counts.range(timestamp + 1..).next().is_none();
        for state in self.partitions.values_mut() {
            let health =
                if is_worker_behind && state.is_healthy() { state.health } else { state.get_next_health(timestamp) };
            let is_exception = |health| !matches!(health, Health::Healthy { .. });
            self.have_exceptions_changed |= is_exception(health) || is_exception(state.health);
            if health != state.health {
                state.uncount(&mut self.healthy_counts);
                state.health = health;
                state.count(&mut self.healthy_counts);
            }
        }
    }

    /// Returns a report if the healthy upper or the exceptions have changed since the last one.
    pub fn take_report(&mut self) -> Option<FrontierReport> {
        let upper = self.healthy_counts.keys().next().copied().unwrap_or(Timestamp::MAX);
        let has_upper_changed = self.reported_upper.replace(upper) != Some(upper);
        if !std::mem::take(&mut self.have_exceptions_changed) && !has_upper_changed {
            return None;
        }
        let exceptions = self.partitions.iter().filter(|(_, state)| !state.is_healthy());
        let exceptions = exceptions.map(|(&partition, state)| FrontierException {
            partition,
            upper: state.upper,
            is_hydrated: state.health != Health::Hydrating,
        });
        Some(FrontierReport { metadata_version: self.metadata_version, upper, exceptions: exceptions.collect() })
    }
}

impl PartitionState {
    fn is_healthy(&self) -> bool {
        matches!(self.health, Health::Healthy { .. })
    }

    fn count(&self, healthy_counts: &mut BTreeMap<Timestamp, usize>) {
        if self.is_healthy() {
            *healthy_counts.entry(self.upper).or_default() += 1;
        }
    }

    fn uncount(&self, healthy_counts: &mut BTreeMap<Timestamp, usize>) {
        if let Some(count) = healthy_counts.get_mut(&self.upper).filter(|_| self.is_healthy()) {
            *count -= 1;
            if *count == 0 {
                healthy_counts.remove(&self.upper);
            }
        }
    }

    fn get_next_health(&self, published: Timestamp) -> Health {
        let is_close = self.upper.saturating_add(RECOVERY_LAG_MS) > published;
        match self.health {
            Health::Hydrating => Health::Hydrating,
            Health::Healthy { .. } if self.upper > published => Health::Healthy { missed_count: 0 },
            Health::Healthy { missed_count } if missed_count + 1 < MAX_MISSED_PUBLICATIONS => {
                Health::Healthy { missed_count: missed_count + 1 }
            }
            Health::Lagging { timely_count } if is_close => match timely_count + 1 {
                RECOVERY_PUBLICATIONS => Health::Healthy { missed_count: 0 },
                timely_count => Health::Lagging { timely_count },
            },
            Health::Healthy { .. } | Health::Lagging { .. } => Health::Lagging { timely_count: 0 },
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::CollectionId;

    use super::*;

    #[test]
    fn a_stall_of_the_whole_worker_creates_no_exception() {
        let partitions = [1, 2].map(|id| PartitionId { collection: CollectionId(id), index: 0 });
        let mut frontiers = WorkerFrontiers::default();
        for partition in partitions {
            frontiers.insert_partition(partition, 0);
            frontiers.advance_partition(partition, 102);
        }
        (101..1000).step_by(10).for_each(|published| frontiers.record_publication(published));
        assert_eq!(frontiers.take_report().map(|report| (report.upper, report.exceptions)), Some((102, Vec::new())));
    }

    #[test]
    fn a_stalled_partition_becomes_an_exception_and_recovers() {
        let [fast, slow] = [1, 2].map(|id| PartitionId { collection: CollectionId(id), index: 0 });
        let mut frontiers = WorkerFrontiers::default();
        frontiers.insert_partition(fast, 0);
        frontiers.insert_partition(slow, 0);
        assert!(frontiers.take_report().unwrap().exceptions.iter().all(|e| !e.is_hydrated));
        let mut run_cut = |cut: Timestamp, advancing: &[PartitionId]| {
            for &partition in advancing {
                frontiers.advance_partition(partition, cut + 2);
            }
            frontiers.record_publication(cut + 1);
            frontiers.take_report().map(|report| (report.upper, report.exceptions.len()))
        };
        assert_eq!(run_cut(100, &[fast, slow]), Some((102, 0)));
        assert_eq!(run_cut(110, &[fast]), None);
        assert_eq!(run_cut(120, &[fast]), None);
        assert_eq!(run_cut(130, &[fast]), Some((132, 1)));
        for cut in (140..330).step_by(10) {
            assert_eq!(run_cut(cut, &[fast, slow]), Some((cut + 2, 1)));
        }
        assert_eq!(run_cut(330, &[fast, slow]), Some((332, 0)));
    }
}
