//! The choice of cut timestamps, and the translation of durations to the timeline.
//!
//! Timestamps advance at the rate of the monotonic clock and jump forward to the wall clock when it
//! is ahead. They never follow it backward.
//!
//! Every duration of history is *running time*: the part of the timeline in which clients could use the
//! deployment. The rest is recorded as skipped, whatever caused it, so no clock jump or outage erases history.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidemark_repr::{Timestamp, planted};

use crate::get_cut_upper;

/// A cut that is late by less than this follows a failover or a busy moment, which costs little history.
const MIN_SKIPPED_DELAY_MS: u64 = 1000;
/// Bounds the replicated state. Beyond it, the closest intervals merge, which keeps more history.
const MAX_SKIPPED_INTERVALS: usize = 256;

/// The timestamp of a cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutTime {
    /// The cut's timestamp.
    pub timestamp: Timestamp,
    /// The length of the interval before `timestamp` that is not running time.
    pub skipped_ms: u64,
}

impl CutTime {
    /// Classifies the time between the cut at `previous` and the one at `timestamp`. The leader had planned
    /// `interval_ms` between them, and `is_serving` says whether clients could write meanwhile.
    pub fn new(previous: Timestamp, timestamp: Timestamp, interval_ms: u64, is_serving: bool) -> Self {
        let gap_ms = timestamp - previous;
        let is_running = is_serving && gap_ms < interval_ms.saturating_add(MIN_SKIPPED_DELAY_MS);
        Self {
            timestamp,
            skipped_ms: if is_running || planted::is_active("outage-as-running-time") { 0 } else { gap_ms },
        }
    }

    fn get_skip_start(self) -> Timestamp {
        self.timestamp - self.skipped_ms
    }
}

/// Chooses the cut timestamps of one leader.
#[derive(Debug)]
pub struct CutClock {
    /// A timestamp and the monotonic time at which the timeline was there.
    anchor: (Timestamp, u64),
}

impl CutClock {
    /// Starts at the `last_cut` that was committed.
    pub fn new(last_cut: Timestamp, now_ms: u64) -> Self {
        Self { anchor: (last_cut, now_ms) }
    }

    /// Returns the timestamp of the cut that follows `last_cut`.
    pub fn choose_timestamp(&mut self, last_cut: Timestamp, wall_clock_ms: u64, now_ms: u64) -> Timestamp {
        let running = self.anchor.0 + now_ms.saturating_sub(self.anchor.1);
        if wall_clock_ms > running {
            self.anchor = (wall_clock_ms, now_ms);
        }
        running.max(wall_clock_ms).max(get_cut_upper(last_cut))
    }
}

/// The disjoint intervals of the timeline that are not running time, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SkippedTime(VecDeque<CutTime>);

impl SkippedTime {
    /// Records the skipped interval of `cut`, if it has one.
    pub fn record_cut(&mut self, cut: CutTime) {
        if cut.skipped_ms == 0 {
            return;
        }
        self.0.push_back(cut);
        let measure_running_ms =
            |index: usize| self.0[index].get_skip_start().saturating_sub(self.0[index - 1].timestamp);
        let closest = (1..self.0.len()).map(|index| (measure_running_ms(index), index)).min();
        if let Some((running_ms, index)) = closest
            && (running_ms == 0 || self.0.len() > MAX_SKIPPED_INTERVALS)
        {
            self.0[index].skipped_ms = self.0[index].timestamp - self.0[index - 1].get_skip_start();
            self.0.remove(index - 1);
        }
    }

    /// Returns the timestamp that lies `duration_ms` of running time before `timestamp`.
    pub fn subtract_duration(&self, timestamp: Timestamp, duration_ms: u64) -> Timestamp {
        let mut earlier = timestamp.saturating_sub(duration_ms);
        for skip in self.0.iter().rev() {
            let end = skip.timestamp.min(timestamp);
            if earlier < end {
                earlier = earlier.saturating_sub(end.saturating_sub(skip.get_skip_start()));
            }
        }
        earlier
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamps_keep_their_rate_when_the_wall_clock_moves_backward() {
        let mut clock = CutClock::new(50_000, 0);
        assert_eq!(clock.choose_timestamp(50_000, 50_010, 10), 50_010);
        assert_eq!(clock.choose_timestamp(50_010, 7, 20), 50_020);
        assert_eq!(clock.choose_timestamp(50_020, 8, 20), 50_022);
        assert_eq!(clock.choose_timestamp(50_022, 17, 30), 50_030);
    }

    #[test]
    fn neither_a_forward_jump_nor_a_stalled_leader_erases_history() {
        for now_ms in [10, 1_000_000] {
            let timestamp = CutClock::new(50_000, 0).choose_timestamp(50_000, 1_050_000, now_ms);
            let mut skipped = SkippedTime::default();
            skipped.record_cut(CutTime::new(50_000, timestamp, 10, true));
            assert_eq!(skipped.subtract_duration(1_050_110, 50), 1_050_060);
            assert_eq!(skipped.subtract_duration(1_050_110, 1_110), 49_000);
            assert_eq!(skipped.subtract_duration(50_000, 1_000), 49_000);
        }
    }

    #[test]
    fn cuts_while_no_client_is_served_form_one_interval() {
        let mut skipped = SkippedTime::default();
        for previous in (50_000..60_000).step_by(10) {
            skipped.record_cut(CutTime::new(previous, previous + 10, 10, false));
            assert_eq!(skipped.subtract_duration(previous, 1_000), 49_000);
        }
        assert_eq!(skipped.0.len(), 1);
    }

    #[test]
    fn any_number_of_outages_erases_no_history() {
        let mut skipped = SkippedTime::default();
        for outage in 1..=1_000 {
            skipped.record_cut(CutTime::new(outage * 10_000, outage * 10_000 + 9_000, 10, true));
        }
        assert_eq!(skipped.0.len(), MAX_SKIPPED_INTERVALS);
        assert!(skipped.subtract_duration(10_010_000, 900_000) <= 1_019_000);
        assert_eq!(skipped.subtract_duration(10_010_000, 1_500), 9_999_500);
    }
}
