//! The bound on fallbacks: hedges, stream switches and recomputations.
//!
//! A fallback answers slowness with more work. If the cause is overload, unbounded fallbacks sustain it.

/// A fallback costs about 100 microseconds on two nodes, so this rate takes a few percent of a core.
const FALLBACK_INTERVAL_US: u64 = 2_000;
/// The budget of this long can be spent at once, which covers all requests that a failed peer leaves unanswered.
const BURST_US: u64 = 2_000_000;

/// A token bucket.
///
/// ```
/// let mut budget = tidemark_timeline::FallbackBudget::default();
/// assert_eq!((0..5_000).filter(|_| budget.try_spend(0)).count(), 1_000);
/// assert_eq!((0..5_000).filter(|_| budget.try_spend(100_000)).count(), 50);
/// ```
#[derive(Debug, Default)]
pub struct FallbackBudget {
    /// When the bucket is full again.
    full_at_us: u64,
}

impl FallbackBudget {
    /// Takes one token, and returns whether there was one.
    pub fn try_spend(&mut self, now_us: u64) -> bool {
        let full_at_us = self.full_at_us.max(now_us) + FALLBACK_INTERVAL_US;
        let is_allowed = full_at_us <= now_us + BURST_US;
        if is_allowed {
            self.full_at_us = full_at_us;
        }
        is_allowed
    }
}
