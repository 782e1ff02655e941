//! The choice of cut timestamps, and the translation of durations to the timeline.
//!
//! Timestamps advance at the rate of the monotonic clock and jump forward to the wall clock when it
//! is ahead. They never follow it backward. Each jump is recorded, so that "60 s ago" means 60 s of
//! running time and neither a clock jump nor downtime erases history.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidemark_repr::Timestamp;

/// A smaller lead of the wall clock is drift or a failover, and is not recorded.
const MIN_RECORDED_JUMP_MS: u64 = 1000;
const MAX_RECORDED_JUMPS: usize = 256;

/// The timestamp of a cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutTime {
    /// The cut's timestamp.
    pub timestamp: Timestamp,
    /// The part of the distance from the previous cut that did not elapse on the leader's clock.
    pub skipped_ms: u64,
}

/// Chooses the cut timestamps of one leader.
#[derive(Debug)]
pub struct CutClock {
    /// A timestamp and the monotonic time at which the timeline was there.
    anchor: (Timestamp, u64),
}

impl CutClock {
    /// The distance between cuts is at least this: a cut at `t` also closes `t + 1`.
    pub const MIN_STEP_MS: u64 = 2;

    /// Starts at the timestamp of the last committed cut.
    pub fn new(last_cut: Timestamp, now_ms: u64) -> Self {
        Self { anchor: (last_cut, now_ms) }
    }

    /// Returns the time of the cut that follows `last_cut`.
    pub fn choose_time(&mut self, last_cut: Timestamp, wall_clock_ms: u64, now_ms: u64) -> CutTime {
        let running = self.anchor.0 + now_ms.saturating_sub(self.anchor.1);
        let lead_ms = wall_clock_ms.saturating_sub(running);
        if lead_ms > 0 {
            self.anchor = (wall_clock_ms, now_ms);
        }
        CutTime {
            timestamp: (running + lead_ms).max(last_cut + Self::MIN_STEP_MS),
            skipped_ms: if lead_ms >= MIN_RECORDED_JUMP_MS { lead_ms } else { 0 },
        }
    }
}

/// The recorded jumps of the timeline, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SkippedTime(VecDeque<CutTime>);

impl SkippedTime {
    /// Records the jump of `cut`, if it has one.
    pub fn record_cut(&mut self, cut: CutTime) {
        if cut.skipped_ms > 0 {
            if self.0.len() == MAX_RECORDED_JUMPS {
                self.0.pop_front();
            }
            self.0.push_back(cut);
        }
    }

    /// Returns the timestamp that lies `duration_ms` of running time before `timestamp`.
    pub fn subtract_duration(&self, timestamp: Timestamp, duration_ms: u64) -> Timestamp {
        let jumps = self.0.iter().rev().skip_while(|jump| jump.timestamp > timestamp);
        jumps.fold(timestamp.saturating_sub(duration_ms), |earlier, jump| {
            if earlier < jump.timestamp { earlier.saturating_sub(jump.skipped_ms) } else { earlier }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamps_keep_their_rate_when_the_wall_clock_moves_backward() {
        let mut clock = CutClock::new(50_000, 0);
        assert_eq!(clock.choose_time(50_000, 50_010, 10).timestamp, 50_010);
        assert_eq!(clock.choose_time(50_010, 7, 20).timestamp, 50_020);
        assert_eq!(clock.choose_time(50_020, 8, 20).timestamp, 50_022);
        assert_eq!(clock.choose_time(50_022, 17, 30).timestamp, 50_030);
    }

    #[test]
    fn a_forward_jump_erases_no_history() {
        let mut clock = CutClock::new(50_000, 0);
        let cut = clock.choose_time(50_000, 1_050_010, 10);
        assert_eq!(cut, CutTime { timestamp: 1_050_010, skipped_ms: 1_000_000 });
        let mut skipped = SkippedTime::default();
        skipped.record_cut(cut);
        assert_eq!(skipped.subtract_duration(1_050_110, 50), 1_050_060);
        assert_eq!(skipped.subtract_duration(1_050_110, 1_110), 49_000);
        assert_eq!(skipped.subtract_duration(50_000, 1_000), 49_000);
    }
}
