//! The choice of a view's number of partitions from the measured cost of its hash ranges: a pure policy.

use crate::loads::Cost;

/// A range that costs more is split. Every write waits for the slowest step of its cut, also in a burst of twice the mean
/// rate, and the state of a range must be rebuilt within seconds after a failure.
const MAX_RANGE_COST: Cost = Cost { millicores: 200, state_bytes: 1 << 30 };
/// A split aims at this fraction of the maximum, so that a growing view is not split again soon.
const SPLIT_UTILIZATION: f64 = 0.7;
/// Ranges are merged only if they then cost at most this fraction of the maximum, so that no load alternates between two counts.
const MERGE_UTILIZATION: f64 = 0.3;
/// The load must stay that low for this long. A merge saves only messages, and a feed that pauses needs its partitions back at once.
const MERGE_DELAY_MS: u64 = 600_000;
/// A range is skewed if it costs this much more than the mean. Hashing alone stays well below that.
const MAX_SKEW: f64 = 1.25;

/// The policy's memory of one generation.
#[derive(Debug, Default)]
pub(crate) struct CountPolicy {
    /// Since when fewer ranges would have sufficed.
    underused_since_ms: Option<u64>,
}

impl CountPolicy {
    /// Returns the number of ranges for a view whose current ones have `costs`. It grows to at most `max_count`.
    ///
    /// A power of two is preferred, because its ranges align with those of tables and of other views.
    pub(crate) fn choose_count(&mut self, costs: &[Cost], max_count: u32, now_ms: u64) -> u32 {
        let (current_count, total) = (costs.len() as u32, costs.iter().copied().sum::<Cost>());
        let compute_count = |utilization: f64| {
            let count = (total.divide_by(MAX_RANGE_COST) / utilization).ceil() as u16;
            u32::from(count).next_power_of_two()
        };
        let merged_count = compute_count(MERGE_UTILIZATION);
        if merged_count < current_count {
            let underused_since_ms = *self.underused_since_ms.get_or_insert(now_ms);
            return if now_ms >= underused_since_ms + MERGE_DELAY_MS { merged_count } else { current_count };
        }
        self.underused_since_ms = None;
        let is_overloaded = costs.iter().any(|cost| cost.divide_by(MAX_RANGE_COST) > 1.0);
        if is_overloaded { compute_count(SPLIT_UTILIZATION).min(max_count).max(current_count) } else { current_count }
    }
}

/// Returns the number of ranges for a new view with the estimated `cost`, which is at most `max_count`.
pub(crate) fn choose_first_count(cost: Cost, max_count: u32) -> u32 {
    CountPolicy::default().choose_count(&[cost], max_count, 0)
}

/// Returns whether one of the ranges with `costs` is so busy and so much busier than the others that it is worth a new
/// generation to spread its hot keys.
pub(crate) fn is_skewed(costs: &[Cost]) -> bool {
    let loads = costs.iter().map(|cost| cost.millicores as f64);
    let (highest, mean) = (loads.clone().fold(0.0, f64::max), loads.sum::<f64>() / costs.len() as f64);
    highest > MAX_SKEW * mean && highest > SPLIT_UTILIZATION * MAX_RANGE_COST.millicores as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_load(millicores: u64, count: u32) -> Vec<Cost> {
        vec![Cost { millicores: millicores / u64::from(count), state_bytes: 0 }; count as usize]
    }

    #[test]
    fn the_count_follows_the_scarcer_resource_up_to_the_number_of_workers() {
        let choose =
            |millicores, state_bytes| CountPolicy::default().choose_count(&[Cost { millicores, state_bytes }], 12, 0);
        assert_eq!([0, 200, 201, 500, 1100, 8000].map(|millicores| choose(millicores, 1 << 20)), [1, 1, 2, 4, 8, 12]);
        assert_eq!([1 << 30, 4 << 30].map(|state_bytes| choose(10, state_bytes)), [1, 8]);
    }

    #[test]
    fn a_constant_load_changes_the_count_at_most_once() {
        for (millicores, first_count) in
            (0..5_000).step_by(10).flat_map(|load| [1, 3, 8, 40].map(|count| (load, count)))
        {
            let (mut policy, mut counts) = (CountPolicy::default(), vec![first_count]);
            for now_ms in (0..4 * MERGE_DELAY_MS).step_by(60_000) {
                counts.push(policy.choose_count(&split_load(millicores, counts[counts.len() - 1]), 40, now_ms));
            }
            counts.dedup();
            assert!(counts.len() <= 2, "{millicores} millicores: {counts:?}");
            assert!(millicores / u64::from(counts[counts.len() - 1]) <= MAX_RANGE_COST.millicores);
        }
    }

    #[test]
    fn ranges_merge_only_after_a_long_and_unbroken_lull() {
        let mut policy = CountPolicy::default();
        let mut choose = |millicores, now_ms| policy.choose_count(&split_load(millicores, 8), 8, now_ms);
        assert_eq!([choose(10, 0), choose(900, MERGE_DELAY_MS - 1), choose(10, MERGE_DELAY_MS)], [8; 3]);
        assert_eq!(choose(10, 2 * MERGE_DELAY_MS), 1);
    }

    #[test]
    fn the_loss_of_workers_merges_nothing() {
        assert_eq!(CountPolicy::default().choose_count(&split_load(4_000, 8), 2, 0), 8);
    }

    #[test]
    fn only_a_busy_range_is_skewed() {
        let check = |loads: [u64; 4]| is_skewed(&loads.map(|millicores| Cost { millicores, state_bytes: 0 }));
        assert!(check([250, 100, 100, 100]) && !check([25, 10, 10, 10]) && !check([250, 240, 230, 220]));
    }
}
