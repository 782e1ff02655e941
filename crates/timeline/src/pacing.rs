//! When the leader commits a cut, and when it publishes one.

use std::collections::VecDeque;

use tidemark_repr::Timestamp;

use crate::{CutClock, OracleValue};

/// After overlapping writes, cuts keep to the tick for this long.
const BUSY_PERIOD_MS: u64 = 200;
/// After this long without work, cuts keep to the idle tick.
const IDLE_DELAY_MS: u64 = 1000;

/// Holds committed cuts back until the healthy views have passed them, or until the pace limit.
///
/// The queue is bounded because every entry leaves after `pace_limit_ms`.
#[derive(Debug)]
pub struct Pacer {
    pace_limit_ms: u64,
    /// Committed cuts, each with the time by which it is released.
    pending: VecDeque<(OracleValue, u64)>,
}

impl Pacer {
    /// Creates a pacer. A limit of 0 releases every cut at once: the eager oracle.
    pub fn new(pace_limit_ms: u64) -> Self {
        Self { pace_limit_ms, pending: VecDeque::new() }
    }

    /// Adds a committed cut.
    pub fn record_cut(&mut self, value: OracleValue, now_ms: u64) {
        self.pending.push_back((value, now_ms + self.pace_limit_ms));
    }

    /// Removes the cuts that are below `paced_upper` or overdue, and returns the last of them.
    pub fn release_cuts(&mut self, paced_upper: Timestamp, now_ms: u64) -> Option<OracleValue> {
        let ready_count = self
            .pending
            .partition_point(|(value, deadline_ms)| value.timestamp < paced_upper || *deadline_ms <= now_ms);
        self.pending.drain(..ready_count).next_back().map(|(value, _)| value)
    }

    /// Returns when the oldest pending cut becomes overdue.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.pending.front().map(|(_, deadline_ms)| *deadline_ms)
    }
}

/// Cuts once per tick, and earlier for a write that waits on an otherwise idle system.
///
/// Every cut costs work on every worker, so concurrent writes share one tick. They are recognized by
/// arriving before the previous write is published, which a lone sequential client never does. Cuts
/// without work only move time forward, and become less frequent.
#[derive(Debug)]
pub struct CutSchedule {
    tick_ms: u64,
    idle_tick_ms: u64,
    last_work_ms: u64,
    last_cut_ms: u64,
    busy_until_ms: u64,
    has_pending_work: bool,
    unpublished_write: Option<Timestamp>,
}

impl CutSchedule {
    /// Creates a schedule whose first cut is due at once.
    pub fn new(tick_ms: u64, idle_tick_ms: u64) -> Self {
        let idle_tick_ms = idle_tick_ms.max(tick_ms);
        Self {
            tick_ms,
            idle_tick_ms,
            last_work_ms: 0,
            last_cut_ms: 0,
            busy_until_ms: 0,
            has_pending_work: true,
            unpublished_write: None,
        }
    }

    /// Notes that a write or a metadata change waits for the next cut.
    pub fn record_work(&mut self, now_ms: u64) {
        if self.unpublished_write.is_some() {
            self.busy_until_ms = now_ms + BUSY_PERIOD_MS;
        }
        self.has_pending_work = true;
    }

    /// Notes that a cut at `timestamp` was proposed with all pending work.
    pub fn record_cut(&mut self, timestamp: Timestamp, now_ms: u64) {
        // A timer that fires late must not stretch the tick.
        let tick_ms = self.last_cut_ms + self.tick_ms;
        self.last_cut_ms = if (tick_ms..tick_ms + 3).contains(&now_ms) { tick_ms } else { now_ms };
        if std::mem::take(&mut self.has_pending_work) {
            self.unpublished_write = Some(timestamp);
            self.last_work_ms = now_ms;
        }
    }

    /// Notes that `timestamp` was published.
    pub fn record_publication(&mut self, timestamp: Timestamp) {
        self.unpublished_write.take_if(|write| *write <= timestamp);
    }

    /// Returns when the next cut is due.
    pub fn get_deadline_ms(&self) -> u64 {
        let tick_ms = self.last_cut_ms + self.tick_ms;
        if !self.has_pending_work {
            let is_idle = self.last_cut_ms >= self.last_work_ms + IDLE_DELAY_MS;
            return if is_idle { self.last_cut_ms + self.idle_tick_ms } else { tick_ms };
        }
        (self.last_cut_ms + CutClock::MIN_STEP_MS).max(self.busy_until_ms).min(tick_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_value(timestamp: Timestamp) -> OracleValue {
        OracleValue { timestamp, metadata_version: 0 }
    }

    #[test]
    fn a_cut_is_released_when_views_pass_it_or_at_the_limit() {
        let mut pacer = Pacer::new(25);
        pacer.record_cut(build_value(101), 0);
        pacer.record_cut(build_value(111), 10);
        assert_eq!(pacer.release_cuts(101, 12), None);
        assert_eq!(pacer.release_cuts(102, 13), Some(build_value(101)));
        assert_eq!(pacer.get_deadline_ms(), Some(35));
        assert_eq!(pacer.release_cuts(102, 34), None);
        assert_eq!(pacer.release_cuts(102, 35), Some(build_value(111)));
    }

    #[test]
    fn only_a_lone_write_gets_an_early_cut() {
        let mut schedule = CutSchedule::new(10, 40);
        schedule.record_cut(1000, 100);
        schedule.record_publication(1001);
        assert_eq!(schedule.get_deadline_ms(), 110);
        schedule.record_work(101);
        assert_eq!(schedule.get_deadline_ms(), 102);
        schedule.record_cut(1002, 102);
        schedule.record_work(103);
        assert_eq!(schedule.get_deadline_ms(), 112);
    }

    #[test]
    fn an_idle_system_ticks_slowly_and_cuts_at_once_for_a_write() {
        let mut schedule = CutSchedule::new(10, 40);
        schedule.record_cut(1000, 100);
        schedule.record_publication(1001);
        schedule.record_cut(2000, 1100);
        assert_eq!(schedule.get_deadline_ms(), 1140);
        schedule.record_work(1120);
        assert!(schedule.get_deadline_ms() <= 1120);
        schedule.record_cut(2020, 1120);
        assert_eq!(schedule.get_deadline_ms(), 1130);
    }
}
