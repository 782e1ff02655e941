//! The history budget: a pure state machine that revokes the oldest holds first.
//!
//! Revocation is a floor. Holds below it are ignored, except those of `RETAIN HISTORY`. It is always
//! safe, because the store checks its own since; the owner of a revoked hold gets error 72000.

use tidemark_repr::Timestamp;
use tidemark_store::Retention;

/// History younger than this is never revoked, so that short transactions and healthy views work.
const PROTECTED_HISTORY_MS: u64 = 2_000;
/// Each step revokes this fraction of the revocable time span, and then memory is measured again.
const STEP_DIVISOR: u64 = 16;
const MIN_STEP_MS: u64 = 100;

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

    /// Revokes the holds at and shortly after `oldest_hold`. Returns the new floor, or `None` if only
    /// protected history is left.
    pub fn revoke_oldest(&mut self, oldest_hold: Timestamp, published: Timestamp) -> Option<Timestamp> {
        let oldest_hold = oldest_hold.max(self.floor);
        let span_ms = published.saturating_sub(PROTECTED_HISTORY_MS).checked_sub(oldest_hold)?;
        self.floor = oldest_hold + (span_ms / STEP_DIVISOR).max(MIN_STEP_MS).min(span_ms);
        (span_ms > 0).then_some(self.floor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_retention() -> Retention {
        Retention { since: 10_000, index_since: 99_000, snapshots: vec![11_000, 90_000] }
    }

    #[test]
    fn the_oldest_holds_are_revoked_first() {
        let mut budget = HistoryBudget::default();
        assert_eq!(budget.revoke_oldest(10_000, 100_000), Some(15_500));
        let mut retention = build_retention();
        budget.apply_revocations(&mut retention, Timestamp::MAX);
        assert_eq!(retention, Retention { since: 15_500, index_since: 99_000, snapshots: vec![90_000] });
    }

    #[test]
    fn contracts_and_recent_history_survive() {
        let mut budget = HistoryBudget::default();
        while budget.revoke_oldest(10_000, 100_000).is_some() {}
        for (contract_since, since) in [(40_000, 40_000), (Timestamp::MAX, 98_000)] {
            let mut retention = build_retention();
            budget.apply_revocations(&mut retention, contract_since);
            assert_eq!(retention, Retention { since, index_since: 99_000, snapshots: Vec::new() });
        }
    }
}
