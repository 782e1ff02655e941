//! The bound of `bounded staleness`, measured in elapsed time.
//!
//! The distance between two timestamps says nothing about their age while the timeline is stopped. An oracle
//! round does: if it started at `s` and returned `v`, every write after `v` was acknowledged after `s`. A read at
//! `v` or later therefore misses only writes that are younger than that round.

use tidemark_repr::{Timestamp, planted};

/// Neighbouring samples are at most this fraction of their age apart, which makes a bound that much stricter.
/// The number of samples then grows with the logarithm of the uptime: under 1,200 after a year.
const RESOLUTION_DIVISOR: u64 = 32;

#[derive(Clone, Copy, Debug)]
struct Sample {
    started_ms: u64,
    timestamp: Timestamp,
}

/// The results of one frontend's past oracle rounds, oldest first.
#[derive(Debug, Default)]
pub struct OracleSamples(Vec<Sample>);

impl OracleSamples {
    /// Records that a round which started at `started_ms` returned `timestamp`. The rounds must not overlap.
    pub fn record_round(&mut self, started_ms: u64, timestamp: Timestamp) {
        self.0.push(Sample { started_ms, timestamp });
        let is_dense = |samples: &[Sample]| {
            samples[2].started_ms - samples[0].started_ms <= (started_ms - samples[2].started_ms) / RESOLUTION_DIVISOR
        };
        if let Some(index) = self.0.windows(3).position(is_dense) {
            self.0.remove(index + 1);
        }
    }

    /// Returns a timestamp that reflects every write which was acknowledged more than `age_ms` ago, if one is known.
    pub fn find_timestamp(&self, age_ms: u64, now_ms: u64) -> Option<Timestamp> {
        let index = self.0.partition_point(|sample| sample.started_ms.saturating_add(age_ms) <= now_ms);
        self.0.get(index).map(|sample| if planted::is_active("staleness-from-oracle") { 0 } else { sample.timestamp })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_timeline_leaves_no_room_for_staleness() {
        let mut samples = OracleSamples::default();
        (0..=20_000).step_by(100).for_each(|now_ms| samples.record_round(now_ms, 1_000 + now_ms.min(5_000)));
        assert_eq!(samples.find_timestamp(2_000, 20_000), Some(6_000));
        assert!(samples.find_timestamp(17_000, 20_000).is_some_and(|timestamp| (4_000..4_700).contains(&timestamp)));
        assert_eq!(samples.find_timestamp(2_000, 23_000), None);
    }

    #[test]
    fn samples_stay_few_and_never_understate_an_age() {
        const END_MS: u64 = 10_000_000;
        let mut samples = OracleSamples::default();
        (0..=END_MS).step_by(100).for_each(|now_ms| samples.record_round(now_ms, now_ms));
        assert!(samples.0.len() < 600, "{} samples", samples.0.len());
        for age_ms in [150, 2_000, 60_000, 3_600_000] {
            let sample_age_ms = END_MS - samples.find_timestamp(age_ms, END_MS).unwrap();
            assert!(sample_age_ms < age_ms && sample_age_ms + 100 + age_ms / RESOLUTION_DIVISOR >= age_ms);
        }
    }
}
