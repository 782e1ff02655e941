//! The history budget, as pure logic: the oldest holds are revoked, and retained history is throttled.
//!
//! Revocation is a floor. Holds below it are ignored, except those of `RETAIN HISTORY`. It is always
//! safe, because the store checks its own since; the owner of a revoked hold gets error 72000.
//!
//! Retained history stops growing instead. Above the budget, every partition with more than an equal
//! share of a quarter of the budget is restricted. The others together hold at most that quarter, so
//! the total stays within 1.25 times the budget, plus what is written before a restriction takes effect.

use tidemark_repr::Timestamp;
use tidemark_store::Retention;

/// Each step revokes this fraction of the revocable time span, and then memory is measured again.
const STEP_DIVISOR: u64 = 16;
const MIN_STEP_MS: u64 = 100;

/// Partitions that are not restricted hold at most this fraction of the budget.
const UNRESTRICTED_DIVISOR: usize = 4;
/// At this multiple of the budget, throttling has failed to stop the growth.
const PAUSE_FACTOR: usize = 2;

/// How the growth of one partition's retained history is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Restriction {
    None,
    /// Writes to its base tables wait.
    Throttle,
    /// In addition, it stops advancing if it can change without a write.
    Pause,
}

/// The history of a worker that `RETAIN HISTORY` requires.
pub(super) struct RetainedHistory {
    budget_bytes: usize,
    total_bytes: usize,
    share_bytes: usize,
}

impl RetainedHistory {
    /// Sums the retained bytes of each partition.
    pub fn new(budget_bytes: usize, partition_bytes: &[usize]) -> Self {
        let retaining_count = partition_bytes.iter().filter(|byte_count| **byte_count > 0).count();
        let share_bytes = budget_bytes / UNRESTRICTED_DIVISOR / retaining_count.max(1);
        Self { budget_bytes, total_bytes: partition_bytes.iter().sum(), share_bytes }
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    /// Returns the restriction of a partition that retains `byte_count` bytes.
    pub fn get_restriction(&self, byte_count: usize) -> Restriction {
        if self.total_bytes <= self.budget_bytes || byte_count <= self.share_bytes {
            Restriction::None
        } else if self.total_bytes <= self.budget_bytes.saturating_mul(PAUSE_FACTOR) {
            Restriction::Throttle
        } else {
            Restriction::Pause
        }
    }
}

/// Returns the room below 1.5 times the budget. That holds what throttling admits, and pauses no view.
pub(super) fn compute_restorable_bytes(budget_bytes: usize, retained_bytes: usize) -> usize {
    budget_bytes.saturating_add(budget_bytes / 2).saturating_sub(retained_bytes)
}

#[derive(Debug, Default)]
pub(super) struct HistoryBudget {
    floor: Timestamp,
}

impl HistoryBudget {
    /// Removes the revoked holds from `retention`. History after `contract_since` is kept.
    pub fn apply_revocations(&self, retention: &mut Retention, contract_since: Timestamp) {
        retention.since = retention.since.max(self.floor.min(contract_since));
        retention.index_since = retention.index_since.max(self.floor);
        retention.snapshots.retain(|snapshot| *snapshot >= self.floor);
    }

    /// Revokes the holds at and shortly after `oldest_hold`. Returns the new floor, or `None` if no
    /// hold is below `revocable_before`.
    pub fn revoke_oldest(&mut self, oldest_hold: Timestamp, revocable_before: Timestamp) -> Option<Timestamp> {
        let oldest_hold = oldest_hold.max(self.floor);
        let span_ms = revocable_before.checked_sub(oldest_hold)?;
        self.floor = oldest_hold + (span_ms / STEP_DIVISOR).max(MIN_STEP_MS).min(span_ms);
        (span_ms > 0).then_some(self.floor)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn restrictions_bound_the_total_and_spare_small_partitions() {
        const BUDGET_BYTES: usize = 100_000;
        const MAX_GROWTH_BYTES: usize = 500;
        for seed in 0..50 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut sizes = vec![1; random.random_range(2..20)];
            // The partitions below this index grow without writes. The last one never grows.
            let temporal_count = random.random_range(0..2) * random.random_range(0..sizes.len());
            for step in 0..20_000 {
                let history = RetainedHistory::new(BUDGET_BYTES, &sizes);
                let limit_bytes = BUDGET_BYTES * if temporal_count == 0 { 5 } else { 9 } / 4;
                assert!(history.get_total_bytes() <= limit_bytes + sizes.len() * MAX_GROWTH_BYTES, "seed {seed}");
                assert_eq!(history.get_restriction(sizes[sizes.len() - 1]), Restriction::None);
                let index = random.random_range(0..(step / 500 + 1).min(sizes.len() - 1));
                match history.get_restriction(sizes[index]) {
                    Restriction::Throttle if index >= temporal_count => {}
                    Restriction::Pause => {}
                    _ => sizes[index] += random.random_range(0..MAX_GROWTH_BYTES),
                }
            }
            assert!(sizes.iter().sum::<usize>() > BUDGET_BYTES, "seed {seed} is restricted below the budget");
        }
    }

    fn build_retention() -> Retention {
        Retention { since: 10_000, index_since: 99_000, snapshots: vec![11_000, 90_000] }
    }

    #[test]
    fn the_oldest_holds_are_revoked_first() {
        let mut budget = HistoryBudget::default();
        assert_eq!(budget.revoke_oldest(10_000, 98_000), Some(15_500));
        let mut retention = build_retention();
        budget.apply_revocations(&mut retention, Timestamp::MAX);
        assert_eq!(retention, Retention { since: 15_500, index_since: 99_000, snapshots: vec![90_000] });
    }

    #[test]
    fn contracts_and_recent_history_survive() {
        let mut budget = HistoryBudget::default();
        while budget.revoke_oldest(10_000, 98_000).is_some() {}
        for (contract_since, since) in [(40_000, 40_000), (Timestamp::MAX, 98_000)] {
            let mut retention = build_retention();
            budget.apply_revocations(&mut retention, contract_since);
            assert_eq!(retention, Retention { since, index_since: 99_000, snapshots: Vec::new() });
        }
    }
}
