//! Tells an overload from a burst by how long the delay of the median view keeps rising.
//!
//! In a burst the delay rises and falls again, and the lag bound follows it. A view that gets 10 % more than it can
//! process would take the bound along for many seconds, so the bound stops following a delay that diverges.

/// A delay diverges if it reaches a new peak this long after it was normal. A burst lasts a second, and the views that
/// stay healthy in it have processed it a second later.
const MAX_RISE_MS: u64 = 2000;
/// A rise has ended after this long without a new peak. A view below the greatest lag bound takes two steps in that
/// time, so one that happens to be faster does not end the rise.
const MAX_PEAK_GAP_MS: u64 = 1000;
/// The peak must also have grown by this much since half of [`MAX_RISE_MS`]. An overload doubles it, and a delay that has
/// settled exceeds it only by its noise.
const MIN_GROWTH_PERCENT: u64 = 50;

/// The current rise of the delay.
#[derive(Debug, Default)]
pub(crate) struct DelayTrend {
    /// The delay before the rise.
    normal_ms: u64,
    last_normal_at_ms: u64,
    peak_ms: u64,
    peak_at_ms: u64,
    /// The peak after half of [`MAX_RISE_MS`].
    early_peak_ms: u64,
}

impl DelayTrend {
    /// Adds a measurement, which is exact to `resolution_ms`.
    pub(crate) fn record_delay(&mut self, delay_ms: u64, resolution_ms: u64, now_ms: u64) {
        // One short step must not make an overloaded view healthy again.
        let max_gap_ms = if self.find_delay_before_divergence().is_some() { MAX_RISE_MS } else { MAX_PEAK_GAP_MS };
        if now_ms > self.peak_at_ms + max_gap_ms {
            (self.normal_ms, self.peak_ms, self.peak_at_ms) = (delay_ms, delay_ms, now_ms);
        }
        if delay_ms > self.peak_ms {
            (self.peak_ms, self.peak_at_ms) = (delay_ms, now_ms);
        }
        if delay_ms <= self.normal_ms + resolution_ms {
            self.last_normal_at_ms = now_ms;
        }
        if now_ms <= self.last_normal_at_ms + MAX_RISE_MS / 2 {
            self.early_peak_ms = self.peak_ms;
        }
    }

    /// Returns the last normal delay if the delay diverges.
    pub(crate) fn find_delay_before_divergence(&self) -> Option<u64> {
        let has_grown = 100 * self.peak_ms >= (100 + MIN_GROWTH_PERCENT) * self.early_peak_ms;
        (has_grown && self.peak_at_ms > self.last_normal_at_ms + MAX_RISE_MS).then_some(self.normal_ms)
    }
}
