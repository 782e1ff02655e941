//! Splits the key hashes among the serving workers of one lane, moving few of them when workers join or leave.
//!
//! A range that changes its bounds or its worker is hydrated anew, and each range costs its worker a partition of every
//! copy. So the ranges that need not change stay, and the shares are only about equal.

use tidemark_repr::{HashRange, NodeId};

/// Ranges move until no worker has more or less than these percentages of an equal share.
const MAX_SHARE_PERCENT: u32 = 125;
const MIN_SHARE_PERCENT: u32 = 50;
/// With more ranges per worker, their fixed cost per cut outweighs one rebuild of the lane with equal ranges.
const MAX_RANGES_PER_WORKER: usize = 3;

/// A range with its worker.
pub(crate) type Assignment = (HashRange, NodeId);

/// Returns one equal range for each of `workers`.
pub(crate) fn split_evenly(workers: &[NodeId]) -> Vec<Assignment> {
    (0..).zip(workers).map(|(index, node)| (HashRange::split_evenly(index, workers.len() as u32), *node)).collect()
}

/// Disjoint ranges that cover all hashes.
pub(crate) struct LanePlan<'a> {
    workers: &'a [NodeId],
    /// The assignments that need no hydration.
    existing: &'a [Assignment],
    assignments: Vec<Assignment>,
}

impl<'a> LanePlan<'a> {
    /// Keeps the disjoint `existing` ranges of `workers`, of which there is at least one, and gives each gap between them
    /// to the worker with the least share.
    pub fn cover_hashes(existing: &'a [Assignment], workers: &'a [NodeId]) -> Self {
        let mut plan = Self { workers, existing, assignments: existing.to_vec() };
        plan.assignments.sort_unstable();
        let gap_starts = std::iter::once(0).chain(plan.assignments.iter().map(|(range, _)| range.end));
        let gap_ends = plan.assignments.iter().map(|(range, _)| range.start).chain([HashRange::SIZE]);
        let gaps: Vec<_> = gap_starts.zip(gap_ends).filter(|(start, end)| start < end).collect();
        for (start, end) in gaps {
            let (_, node) = plan.list_shares()[0];
            plan.assignments.push((HashRange { start, end }, node));
        }
        plan
    }

    /// Lists the number of hashes of each worker, in ascending order.
    fn list_shares(&self) -> Vec<(u32, NodeId)> {
        let compute_share = |node: &NodeId| {
            let ranges = self.assignments.iter().filter(|(_, owner)| owner == node);
            (ranges.map(|(range, _)| u32::from(range.get_width())).sum(), *node)
        };
        let mut shares: Vec<_> = self.workers.iter().map(compute_share).collect();
        shares.sort_unstable();
        shares
    }

    /// Moves hashes from the largest share to the least. Each step lowers the sum of the squared shares, so it ends.
    pub fn balance_shares(&mut self) {
        let worker_count = self.workers.len() as u32;
        let compute_percent = |share: u32| share * worker_count * 100 / u32::from(HashRange::SIZE);
        while let [(least, recipient), .., (largest, donor)] = self.list_shares()[..] {
            let is_balanced =
                compute_percent(largest) <= MAX_SHARE_PERCENT && compute_percent(least) >= MIN_SHARE_PERCENT;
            if is_balanced || largest - least < 2 {
                break;
            }
            self.move_hashes(donor, recipient, ((largest - least) / 2) as u16);
        }
        self.merge_new_ranges();
        if self.assignments.len() > MAX_RANGES_PER_WORKER * self.workers.len() {
            self.assignments = split_evenly(self.workers);
        }
    }

    /// Moves a whole range of `donor` if one has at most half as much again as `hash_count`, and otherwise splits one.
    fn move_hashes(&mut self, donor: NodeId, recipient: NodeId, hash_count: u16) {
        let candidates = self.assignments.iter_mut().filter(|(_, owner)| *owner == donor);
        let best = candidates.min_by_key(|assignment| {
            (self.existing.contains(assignment), assignment.0.get_width().abs_diff(hash_count))
        });
        let (range, owner) = best.expect("the largest share is not empty");
        if range.get_width() <= hash_count + hash_count / 2 {
            *owner = recipient;
        } else {
            let moved_range = HashRange { start: range.end - hash_count, end: range.end };
            range.end = moved_range.start;
            self.assignments.push((moved_range, recipient));
        }
    }

    /// Joins adjacent ranges of one worker if both have yet to be hydrated.
    fn merge_new_ranges(&mut self) {
        self.assignments.sort_unstable();
        self.assignments.dedup_by(|next, previous| {
            let is_merged = next.1 == previous.1 && !self.existing.contains(next) && !self.existing.contains(previous);
            if is_merged {
                previous.0.end = next.0.end;
            }
            is_merged
        });
    }

    pub fn into_assignments(self) -> Vec<Assignment> {
        self.assignments
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn plan_lane(previous: &[Assignment], workers: &[NodeId]) -> Vec<Assignment> {
        let existing: Vec<_> = previous.iter().copied().filter(|(_, node)| workers.contains(node)).collect();
        let mut plan = LanePlan::cover_hashes(&existing, workers);
        plan.balance_shares();
        plan.into_assignments()
    }

    /// Returns the percentage of the hashes that is hydrated when `old_count` equal workers become `new_count`.
    fn compute_hydrated_percent(old_count: u32, new_count: u32) -> u32 {
        let [old_workers, new_workers] = [old_count, new_count].map(|count| Vec::from_iter((0..count).map(NodeId)));
        let previous = split_evenly(&old_workers);
        let changed =
            plan_lane(&previous, &new_workers).into_iter().filter(|assignment| !previous.contains(assignment));
        changed.map(|(range, _)| u32::from(range.get_width())).sum::<u32>() * 100 / u32::from(HashRange::SIZE)
    }

    #[test]
    fn a_change_of_workers_hydrates_only_a_part_of_the_lane() {
        let changes = [(2, 1), (3, 2), (4, 3), (8, 7), (4, 5), (8, 9), (16, 17)];
        let percentages = changes.map(|(old_count, new_count)| compute_hydrated_percent(old_count, new_count));
        assert_eq!(percentages, [50, 33, 25, 12, 25, 12, 6]);
    }

    #[test]
    fn any_sequence_of_changes_leaves_few_balanced_and_stable_ranges() {
        for seed in 0..200 {
            let (mut random, mut assignments) = (StdRng::seed_from_u64(seed), Vec::new());
            let mut workers = vec![NodeId(0)];
            for step in 1..60 {
                match random.random_range(0..2 * workers.len()) {
                    index if index < workers.len() && workers.len() > 1 => _ = workers.remove(index),
                    _ => workers.push(NodeId(step)),
                }
                assignments = plan_lane(&assignments, &workers);
                let end = assignments
                    .iter()
                    .try_fold(0, |end, (range, _)| (range.start == end && end < range.end).then_some(range.end));
                assert_eq!(end, Some(HashRange::SIZE), "seed {seed}: {assignments:?}");
                assert!(assignments.len() <= MAX_RANGES_PER_WORKER * workers.len(), "seed {seed}: {assignments:?}");
                for (share, _) in LanePlan::cover_hashes(&assignments, &workers).list_shares() {
                    let percent = share * workers.len() as u32 * 100 / u32::from(HashRange::SIZE);
                    assert!((MIN_SHARE_PERCENT..=MAX_SHARE_PERCENT).contains(&percent), "seed {seed}: {assignments:?}");
                }
                assert_eq!(plan_lane(&assignments, &workers), assignments, "seed {seed}");
            }
        }
    }
}
