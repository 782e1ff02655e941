//! A worker's own frontiers, and the marking of its lagging partitions.
//!
//! A partition that lags by the [health rule](crate::Pace) is an exception, which pacing ignores.

mod shared_uppers;

use std::collections::{BTreeMap, BTreeSet};

use tidemark_repr::{PartitionId, Timestamp};

use crate::health::Health;
use crate::{FrontierException, FrontierReport, Pace};

#[derive(Debug)]
struct PartitionState {
    upper: Timestamp,
    health: Health,
    is_hydrated: bool,
    is_stopped: bool,
    /// Whether it has stopped and its next build has not started.
    is_in_backoff: bool,
    hydration_lag_ms: u64,
    skip_interval_ms: u64,
    is_first_hydration: bool,
}

/// Tracks the uppers of one worker's partitions and says when a report is due.
#[derive(Debug, Default)]
pub struct WorkerFrontiers {
    partitions: BTreeMap<PartitionId, PartitionState>,
    shared: shared_uppers::SharedUppers,
    /// The number of healthy partitions at each upper.
    healthy_counts: BTreeMap<Timestamp, usize>,
    /// The partitions that may start after a held time.
    incomplete: BTreeSet<PartitionId>,
    metadata_version: u64,
    reported_upper: Option<Timestamp>,
    median_upper: Timestamp,
    /// How often `median_upper` has advanced since the last report.
    median_advance_count: u32,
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
        let is_stopped = self.partitions.get(&partition).is_some_and(|state| state.is_stopped);
        let is_first_hydration = self.partitions.get(&partition).is_some_and(|state| state.is_first_hydration);
        self.remove_partition(partition);
        self.partitions.insert(
            partition,
            PartitionState {
                upper,
                health: Health::NEW,
                is_hydrated: false,
                is_stopped,
                is_in_backoff: false,
                hydration_lag_ms: 0,
                skip_interval_ms: 0,
                is_first_hydration,
            },
        );
    }

    /// Sets the [`FrontierException::is_first_hydration`] of the hydrating `partition`, until its hydration ends.
    pub fn mark_first_hydration(&mut self, partition: PartitionId) {
        self.partitions.entry(partition).and_modify(|state| state.is_first_hydration = true);
        self.have_exceptions_changed = true;
    }

    /// Marks the hydrating `partition` as failed, until its hydration ends.
    pub fn mark_stopped(&mut self, partition: PartitionId) {
        self.partitions.entry(partition).and_modify(|state| (state.is_stopped, state.is_in_backoff) = (true, true));
        self.have_exceptions_changed = true;
    }

    /// Records whether `partition` starts after a held time.
    pub fn set_incomplete(&mut self, partition: PartitionId, is_incomplete: bool) {
        self.have_exceptions_changed |=
            if is_incomplete { self.incomplete.insert(partition) } else { self.incomplete.remove(&partition) };
    }

    /// Sets the [`FrontierException::skip_interval_ms`] of `partition`.
    pub fn set_skip_interval(&mut self, partition: PartitionId, interval_ms: u64) {
        self.partitions.entry(partition).and_modify(|state| state.skip_interval_ms = interval_ms);
        self.have_exceptions_changed = true;
    }

    /// Lists the hydrated partitions that have not passed `timestamp`.
    pub fn list_partitions_behind(&self, timestamp: Timestamp) -> impl Iterator<Item = PartitionId> {
        self.partitions
            .iter()
            .filter(move |(_, state)| state.is_hydrated && state.upper <= timestamp)
            .map(|(id, _)| *id)
    }

    /// Removes `partition`.
    pub fn remove_partition(&mut self, partition: PartitionId) {
        self.leave_shared_upper(partition);
        if let Some(state) = self.partitions.remove(&partition) {
            state.uncount(&mut self.healthy_counts);
        }
        self.incomplete.remove(&partition);
        self.have_exceptions_changed = true;
    }

    /// Records a new upper of `partition`. The first call also ends its hydration.
    pub fn advance_partition(&mut self, partition: PartitionId, upper: Timestamp) {
        let Some(state) = self.partitions.get_mut(&partition) else {
            return;
        };
        state.uncount(&mut self.healthy_counts);
        state.upper = upper;
        self.have_exceptions_changed |= !state.is_hydrated;
        (state.is_hydrated, state.is_stopped, state.is_first_hydration) = (true, false, false);
        state.count(&mut self.healthy_counts);
    }

    /// Applies the health rule to every partition.
    pub fn classify_partitions(&mut self, pace: &Pace) {
        self.review_shared_uppers(pace);
        // When no healthy partition keeps up, the worker lags as a whole, which its one upper tells.
        let is_worker_behind = self.healthy_counts.range(pace.expected + 1..).next().is_none();
        for state in self.partitions.values_mut() {
            let is_unchanged =
                !state.is_hydrated || is_worker_behind && state.is_healthy() && state.skip_interval_ms == 0;
            let health = if is_unchanged { state.health } else { state.health.classify(state.upper, pace) };
            self.have_exceptions_changed |= health != Health::Healthy || !state.is_healthy();
            if !state.is_hydrated && !state.is_in_backoff {
                state.hydration_lag_ms = pace.latest.saturating_sub(state.upper);
            } else if state.is_in_backoff || health == Health::Healthy {
                state.hydration_lag_ms = 0;
            }
            if health != state.health {
                state.uncount(&mut self.healthy_counts);
                state.health = health;
                state.count(&mut self.healthy_counts);
            }
        }
    }

    /// Returns a report if the healthy upper or the exceptions have changed since the last one.
    ///
    /// A report is also due when the median has passed two cuts without the slowest partition. The leader would
    /// otherwise take all partitions for slow, and raise the lag bound instead of letting that one lag.
    pub fn take_report(&mut self) -> Option<FrontierReport> {
        let upper = self.healthy_counts.keys().next().copied().unwrap_or(Timestamp::MAX);
        let has_upper_changed = self.reported_upper.replace(upper) != Some(upper);
        let have_exceptions_changed = std::mem::take(&mut self.have_exceptions_changed);
        let median_upper = self.find_median_upper();
        self.median_advance_count += u32::from(median_upper > self.median_upper);
        self.median_upper = median_upper;
        if !have_exceptions_changed && !has_upper_changed && self.median_advance_count < 2 {
            return None;
        }
        self.median_advance_count = 0;
        let exceptions = self.partitions.iter().filter(|(_, state)| !state.is_healthy());
        let exceptions = exceptions.map(|(&partition, state)| FrontierException {
            partition,
            upper: state.upper,
            is_hydrated: state.is_hydrated,
            is_stopped: state.is_stopped,
            hydration_lag_ms: state.hydration_lag_ms,
            skip_interval_ms: state.skip_interval_ms,
            is_first_hydration: state.is_first_hydration,
        });
        let is_hydrated = |partition: &PartitionId| {
            self.shared.is_follower(partition) || self.partitions.get(partition).is_some_and(|state| state.is_hydrated)
        };
        Some(FrontierReport {
            metadata_version: self.metadata_version,
            upper,
            median_upper,
            exceptions: exceptions.collect(),
            incomplete: self.incomplete.iter().copied().filter(is_hydrated).collect(),
        })
    }

    fn find_median_upper(&self) -> Timestamp {
        let healthy_count: usize = self.healthy_counts.values().sum();
        let mut uppers = self.healthy_counts.iter().flat_map(|(upper, count)| std::iter::repeat_n(*upper, *count));
        uppers.nth(healthy_count / 2).unwrap_or(Timestamp::MAX)
    }
}

impl PartitionState {
    fn is_healthy(&self) -> bool {
        self.health == Health::Healthy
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
}

#[cfg(test)]
mod tests {
    use tidemark_repr::CollectionId;

    use super::*;

    #[test]
    fn a_stall_of_the_whole_worker_creates_no_exception() {
        let partitions = [1, 2].map(|id| PartitionId::new(CollectionId(id), 0));
        let mut frontiers = WorkerFrontiers::default();
        for partition in partitions {
            frontiers.insert_partition(partition, 0);
            frontiers.advance_partition(partition, 102);
        }
        (101..1000).step_by(10).for_each(|published| frontiers.classify_partitions(&Pace::new_for_test(published)));
        assert_eq!(frontiers.take_report().map(|report| (report.upper, report.exceptions)), Some((102, Vec::new())));
    }

    #[test]
    fn a_first_hydration_lasts_through_retries_but_not_through_a_result() {
        let (partition, mut frontiers) = (PartitionId::new(CollectionId(1), 0), WorkerFrontiers::default());
        let rebuild_partition = |frontiers: &mut WorkerFrontiers| {
            frontiers.insert_partition(partition, 1);
            frontiers.take_report().unwrap().exceptions[0].is_first_hydration
        };
        assert!(!rebuild_partition(&mut frontiers));
        frontiers.mark_first_hydration(partition);
        assert!(rebuild_partition(&mut frontiers));
        frontiers.advance_partition(partition, 2);
        assert!(!rebuild_partition(&mut frontiers));
    }

    #[test]
    fn a_stalled_partition_becomes_an_exception_and_recovers() {
        let [fast, slow] = [1, 2].map(|id| PartitionId::new(CollectionId(id), 0));
        let mut frontiers = WorkerFrontiers::default();
        frontiers.insert_partition(fast, 0);
        frontiers.insert_partition(slow, 0);
        assert!(frontiers.take_report().unwrap().exceptions.iter().all(|e| !e.is_hydrated));
        let mut run_cut = |cut: Timestamp, advancing: &[PartitionId]| {
            for &partition in advancing {
                frontiers.advance_partition(partition, cut + 2);
            }
            frontiers.classify_partitions(&Pace::new_for_test(cut + 1));
            frontiers.take_report().map(|report| (report.upper, report.exceptions.len()))
        };
        assert_eq!(run_cut(100, &[fast, slow]), Some((102, 0)));
        assert_eq!(run_cut(110, &[fast]), None);
        assert_eq!(run_cut(140, &[fast]), Some((102, 0)), "the median has passed two cuts");
        assert_eq!(run_cut(150, &[fast]), Some((152, 1)));
        for cut in (160..350).step_by(10) {
            assert_eq!(run_cut(cut, &[fast, slow]), Some((cut + 2, 1)));
        }
        assert_eq!(run_cut(350, &[fast, slow]), Some((352, 0)));
    }
}
