//! Decides when a replica takes a checkpoint.
//!
//! A checkpoint is due once the log has grown by the size of the previous one, or once half of what is on disk belongs
//! to dropped tables. Its cost is therefore proportional to what it frees.

/// Smaller drops never make a checkpoint due, so that temporary tables cost none.
const MIN_DROPPED_BYTES: u64 = 1 << 20;

/// What a replica has applied since its last checkpoint started.
#[derive(Clone, Copy, Default)]
pub(super) struct LogGrowth {
    pub byte_count: u64,
    /// The cuts that named the log.
    pub cut_count: u64,
    /// The rows and the history of the tables that were dropped.
    pub dropped_bytes: u64,
}

pub(super) struct CheckpointPolicy {
    /// See [`Config::checkpoint_bytes`](crate::Config::checkpoint_bytes).
    pub min_growth_bytes: u64,
    pub last_file_bytes: u64,
    /// Scales the threshold of growth, so that the replicas of a log do not write at the same time.
    pub threshold_factor: f64,
}

impl CheckpointPolicy {
    pub fn is_due(&self, growth: LogGrowth) -> bool {
        let threshold_bytes = self.min_growth_bytes.max(self.last_file_bytes) as f64 * self.threshold_factor;
        growth.byte_count as f64 >= threshold_bytes || self.is_mostly_dropped(growth)
    }

    /// Returns whether dropped tables take at least half of the checkpoint and the log after it.
    pub fn is_mostly_dropped(&self, growth: LogGrowth) -> bool {
        growth.dropped_bytes >= MIN_DROPPED_BYTES.max((self.last_file_bytes + growth.byte_count) / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_is_due_only_when_it_frees_about_its_size() {
        let policy = CheckpointPolicy { min_growth_bytes: 64 << 20, last_file_bytes: 200 << 20, threshold_factor: 1.0 };
        for (growth_mib, dropped_mib, expected) in [(199, 0, false), (200, 0, true), (20, 109, false), (20, 110, true)]
        {
            let growth =
                LogGrowth { byte_count: growth_mib << 20, cut_count: 1 << 20, dropped_bytes: dropped_mib << 20 };
            assert_eq!(policy.is_due(growth), expected, "{growth_mib} MiB written and {dropped_mib} MiB dropped");
        }
    }
}
