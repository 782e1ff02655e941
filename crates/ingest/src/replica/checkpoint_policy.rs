//! Decides when a replica takes a checkpoint.
//!
//! A checkpoint is due once the log or its cuts have grown by the size of the previous one, so that its cost is
//! proportional to what it frees. It is due earlier only while the coordinators keep too many cuts of all logs.

use tidemark_catalog::metadata::RETAINED_CUT_BUDGET;

/// Fewer cuts never make a checkpoint due. They take the coordinators about 3 MB.
const MIN_CUT_COUNT: u64 = 20_000;
/// A cut counts as this many bytes of log: three coordinators keep it in memory and write it into each of their
/// snapshots, and a restart replays it.
const CUT_COST_BYTES: u64 = 1024;

/// What a replica has applied since its last checkpoint started.
#[derive(Clone, Copy, Default)]
pub(super) struct LogGrowth {
    pub byte_count: u64,
    /// The cuts that named the log.
    pub cut_count: u64,
}

pub(super) struct CheckpointPolicy {
    /// See [`Config::checkpoint_bytes`](crate::Config::checkpoint_bytes).
    pub min_growth_bytes: u64,
    pub last_file_bytes: u64,
    /// Scales the thresholds, so that the replicas of a log do not write at the same time.
    pub threshold_factor: f64,
}

impl CheckpointPolicy {
    /// `estimate_retained_cuts` returns the cuts of all logs that the coordinators keep.
    pub fn is_due(&self, growth: LogGrowth, estimate_retained_cuts: impl FnOnce() -> u64) -> bool {
        let exceeds = |value: u64, threshold: u64| value as f64 >= threshold as f64 * self.threshold_factor;
        if exceeds(growth.byte_count, self.min_growth_bytes.max(self.last_file_bytes)) {
            return true;
        }
        exceeds(growth.cut_count, MIN_CUT_COUNT)
            && (exceeds(growth.cut_count * CUT_COST_BYTES, self.last_file_bytes)
                || exceeds(estimate_retained_cuts(), RETAINED_CUT_BUDGET))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the cuts of 125 bytes between two checkpoints, if `active_log_count` logs grow alike.
    fn count_cuts_until_due(last_file_bytes: u64, active_log_count: u64) -> u64 {
        let policy = CheckpointPolicy { min_growth_bytes: 64 << 20, last_file_bytes, threshold_factor: 1.0 };
        let is_due = |&cut_count: &u64| {
            policy.is_due(LogGrowth { byte_count: 125 * cut_count, cut_count }, || active_log_count * cut_count)
        };
        (0..1_000_000).find(is_due).unwrap()
    }

    #[test]
    fn the_interval_grows_with_the_checkpoint() {
        assert_eq!(count_cuts_until_due(4096, 1), MIN_CUT_COUNT);
        assert_eq!(count_cuts_until_due(200 << 20, 1), 204_800);
    }

    #[test]
    fn the_logs_share_the_budget_of_the_coordinators() {
        assert_eq!(count_cuts_until_due(20 << 30, 1), RETAINED_CUT_BUDGET);
        assert_eq!(count_cuts_until_due(20 << 30, 4), RETAINED_CUT_BUDGET / 4);
        assert_eq!(count_cuts_until_due(20 << 30, 64), MIN_CUT_COUNT);
    }
}
