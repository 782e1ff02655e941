//! Chooses the timestamps at which reads are recomputed.

use std::collections::BTreeMap;

use parking_lot::Mutex;

/// Every timestamp in this span at the start of an interval is sampled.
const SAMPLED_SPAN_MS: u64 = 10;

/// Samples the start of each interval of timestamps, and the first timestamp that is read in it.
/// The latter matters when the tick is longer than the span, which then may contain no timestamp.
pub(super) struct TimestampSampler {
    interval_ms: u64,
    /// The first timestamp that was read, by the index of its interval.
    first_timestamps: Mutex<BTreeMap<u64, u64>>,
}

impl TimestampSampler {
    pub(super) fn new(interval_ms: u64) -> Self {
        Self { interval_ms, first_timestamps: Mutex::default() }
    }

    /// Records a read at `timestamp`, and returns whether it is recomputed. The result for a timestamp never changes.
    pub(super) fn sample_timestamp(&self, timestamp: u64) -> bool {
        let first_timestamp = *self.first_timestamps.lock().entry(timestamp / self.interval_ms).or_insert(timestamp);
        timestamp == first_timestamp || timestamp % self.interval_ms < SAMPLED_SPAN_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_sampled_timestamps(sampler: &TimestampSampler, first_timestamp: u64, tick_ms: usize) -> Vec<u64> {
        (first_timestamp..300).step_by(tick_ms).filter(|timestamp| sampler.sample_timestamp(*timestamp)).collect()
    }

    #[test]
    fn samples_each_interval_when_the_tick_skips_the_span() {
        let sampler = TimestampSampler::new(100);
        assert_eq!(list_sampled_timestamps(&sampler, 15, 20), [15, 115, 215]);
        assert_eq!(list_sampled_timestamps(&sampler, 15, 20), [15, 115, 215], "a later read of the same timestamps");
    }

    #[test]
    fn samples_the_whole_span_when_the_tick_is_short() {
        assert_eq!(list_sampled_timestamps(&TimestampSampler::new(100), 1, 5), [1, 6, 101, 106, 201, 206]);
    }
}
