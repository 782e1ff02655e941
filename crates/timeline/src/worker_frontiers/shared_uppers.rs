//! The uppers that idle partitions share. While one keeps up, a cut visits none of its healthy followers.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_repr::{PartitionId, Timestamp};

use super::{PartitionState, WorkerFrontiers};
use crate::Pace;

#[derive(Debug, Default)]
struct SharedUpper {
    upper: Timestamp,
    /// Healthy followers that have left [`WorkerFrontiers::partitions`]. They are counted at `upper`, not at their own.
    detached: BTreeMap<PartitionId, PartitionState>,
    /// The other followers, which advance one by one.
    attached: BTreeSet<PartitionId>,
}

#[derive(Debug, Default)]
pub(super) struct SharedUppers {
    by_id: BTreeMap<u64, SharedUpper>,
    followed_ids: BTreeMap<PartitionId, u64>,
}

impl SharedUppers {
    pub fn is_follower(&self, partition: &PartitionId) -> bool {
        self.followed_ids.contains_key(partition)
    }
}

impl WorkerFrontiers {
    /// Makes the hydrated `partition` follow the shared upper `id`, which is at `upper`.
    pub fn follow_shared_upper(&mut self, partition: PartitionId, id: u64, upper: Timestamp) {
        self.advance_partition(partition, upper);
        self.shared.followed_ids.insert(partition, id);
        let shared = self.shared.by_id.entry(id).or_insert_with(|| SharedUpper { upper, ..SharedUpper::default() });
        assert_eq!(shared.upper, upper);
        shared.attached.insert(partition);
    }

    /// Leaves `partition` at the shared upper that it follows, if there is one.
    pub fn leave_shared_upper(&mut self, partition: PartitionId) {
        let Some(id) = self.shared.followed_ids.remove(&partition) else { return };
        let shared = self.shared.by_id.get_mut(&id).expect("a shared upper outlives its followers");
        shared.attached.remove(&partition);
        if let Some(state) = shared.detached.remove(&partition) {
            self.partitions.insert(partition, PartitionState { upper: shared.upper, ..state });
        }
        if shared.attached.is_empty() && shared.detached.is_empty() {
            self.shared.by_id.remove(&id);
        }
    }

    /// Records a new upper of all followers of `id`.
    pub fn advance_shared_upper(&mut self, id: u64, upper: Timestamp) {
        let Some(shared) = self.shared.by_id.get_mut(&id) else { return };
        let (lower, detached_count) = (std::mem::replace(&mut shared.upper, upper), shared.detached.len());
        if detached_count > 0 {
            let other_count = self.healthy_counts.remove(&lower).expect("the followers are counted") - detached_count;
            self.healthy_counts.extend((other_count > 0).then_some((lower, other_count)));
            *self.healthy_counts.entry(upper).or_default() += detached_count;
        }
        shared.attached.clone().into_iter().for_each(|partition| self.advance_partition(partition, upper));
    }

    /// Returns the followers of overdue uppers to the health rule, and detaches the healthy ones of those that keep up.
    pub(super) fn review_shared_uppers(&mut self, pace: &Pace) {
        for SharedUpper { upper, detached, attached } in self.shared.by_id.values_mut() {
            if *upper <= pace.overdue {
                for (partition, state) in std::mem::take(detached) {
                    attached.insert(partition);
                    self.partitions.insert(partition, PartitionState { upper: *upper, ..state });
                }
            } else if *upper > pace.expected {
                attached.retain(|partition| {
                    let is_healthy = self
                        .partitions
                        .get(partition)
                        .is_some_and(|state| state.is_healthy() && state.skip_interval_ms == 0);
                    detached.extend(is_healthy.then(|| self.partitions.remove_entry(partition)).flatten());
                    !is_healthy
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::CollectionId;

    use super::*;

    #[test]
    fn reports_equal_those_of_partitions_that_advance_one_by_one() {
        let mut random = StdRng::seed_from_u64(0);
        let partitions = [1, 2, 3, 4, 5].map(|id| PartitionId::new(CollectionId(id), 0));
        let [mut actual, mut expected] = [(); 2].map(|()| WorkerFrontiers::default());
        for frontiers in [&mut actual, &mut expected] {
            partitions.iter().for_each(|partition| frontiers.insert_partition(*partition, 0));
            frontiers.set_incomplete(partitions[0], true);
        }
        let (mut followers, mut detached_count, mut exception_count) = (BTreeSet::new(), 0, 0);
        for cut in (100..50_000).step_by(10) {
            let (upper, is_stalled) = (cut + 2, cut % 1000 > 900);
            for partition in partitions.into_iter().filter(|partition| !followers.contains(partition)) {
                actual.advance_partition(partition, upper);
                expected.advance_partition(partition, upper);
            }
            if !is_stalled {
                actual.advance_shared_upper(7, upper);
                followers.iter().for_each(|partition| expected.advance_partition(*partition, upper));
            }
            let partition = partitions[random.random_range(0..partitions.len())];
            if followers.remove(&partition) {
                actual.leave_shared_upper(partition);
            } else if !is_stalled {
                followers.insert(partition);
                actual.follow_shared_upper(partition, 7, upper);
            }
            let [actual_report, expected_report] = [&mut actual, &mut expected].map(|frontiers| {
                frontiers.classify_partitions(&Pace::new_for_test(cut + 1));
                frontiers.take_report()
            });
            assert_eq!(actual_report, expected_report, "cut {cut}");
            exception_count += actual_report.map_or(0, |report| report.exceptions.len());
            detached_count += partitions.len() - actual.partitions.len();
        }
        assert!(detached_count > 0 && exception_count > 0);
    }
}
