//! When the leader commits a cut, and when it publishes one.

mod delay_trend;

use std::collections::VecDeque;

use delay_trend::DelayTrend;
use tidemark_repr::Timestamp;

use crate::cut::MIN_CUT_STEP_MS;
use crate::{Lane, OracleValue, Pace};

/// After overlapping writes, cuts keep to the tick for this long.
const BUSY_PERIOD_MS: u64 = 200;
/// After this long without work, cuts keep to the idle tick.
const IDLE_DELAY_MS: u64 = 1000;
/// No view is healthy with a greater delay. That covers a view without peers, and exceeds a lane's delay in a burst.
const MAX_LAG_BOUND_MS: u64 = 1000;
/// The lag bound is this multiple of the median view's delay: a chain of four views, each twice as slow as that one.
const OUTLIER_FACTOR: u64 = 8;
/// The least lag bound in intervals while a table is throttled. Its limit lets the delay vary around a quarter of that,
/// and at the default tick, other writers then still wait for less than 250 ms.
const THROTTLED_INTERVAL_COUNT: u64 = 20;
/// A longer interval would leave a healthy chain of views no room below the greatest lag bound.
const MAX_INTERVAL_MS: u64 = MAX_LAG_BOUND_MS / OUTLIER_FACTOR;
/// A log replica spends about 25 microseconds per cut on each worker that follows it. This keeps that to a tenth.
const INTERVAL_PER_WORKER_US: u64 = 250;

/// Holds committed cuts back until one lane has passed them, or until they are older than the lag bound.
///
/// The bound follows the delay of the median view. If all views are slow, writers therefore wait and readers do not,
/// and a view that is much slower than its peers delays writers once. The bound does not follow a delay that diverges.
#[derive(Debug)]
pub struct Pacer {
    pace_limit_ms: Option<u64>,
    lag_bound_ms: u64,
    trend: DelayTrend,
    has_write_limit: bool,
    /// The cuts within the greatest lag bound and the one before them, each with the time of its commit.
    cuts: VecDeque<(OracleValue, u64)>,
    released: Timestamp,
    interval_ms: u64,
    lane: Lane,
}

impl Pacer {
    /// Creates a pacer that holds no cut for longer than `pace_limit_ms`, if that is given.
    pub fn new(pace_limit_ms: Option<u64>) -> Self {
        let Pace { interval_ms, lane, .. } = Pace::default();
        Self {
            pace_limit_ms,
            lag_bound_ms: MAX_LAG_BOUND_MS,
            trend: DelayTrend::default(),
            has_write_limit: false,
            cuts: VecDeque::new(),
            released: 0,
            interval_ms,
            lane,
        }
    }

    /// Declares whether a table is throttled. The delay of its views is then bounded, so their readers need not wait.
    pub fn set_write_limit(&mut self, has_write_limit: bool) {
        self.has_write_limit = has_write_limit;
    }

    /// Adds a committed cut. `median_upper` is the upper of the median view.
    pub fn record_cut(&mut self, value: OracleValue, median_upper: Timestamp, interval_ms: u64, now_ms: u64) {
        let passed = self.cuts.iter().rfind(|(cut, _)| cut.timestamp < median_upper);
        let delay_ms = passed.map_or(MAX_LAG_BOUND_MS, |(_, committed_ms)| now_ms - committed_ms);
        self.trend.record_delay(delay_ms.min(MAX_LAG_BOUND_MS), interval_ms, now_ms);
        let delay_ms = self.trend.find_delay_before_divergence().unwrap_or(delay_ms);
        let throttled_ms = u64::from(self.has_write_limit) * THROTTLED_INTERVAL_COUNT * interval_ms;
        self.lag_bound_ms =
            MAX_LAG_BOUND_MS.min(throttled_ms.max(OUTLIER_FACTOR * delay_ms)).max(OUTLIER_FACTOR * interval_ms);
        self.interval_ms = interval_ms;
        self.cuts.push_back((value, now_ms));
        let oldest = self.find_cut_of_age(MAX_LAG_BOUND_MS.max(self.lag_bound_ms), now_ms).min(self.released);
        self.cuts.retain(|(cut, _)| cut.timestamp >= oldest);
    }

    /// Returns the time that the latest cut of at least `age_ms` closes, or 0.
    fn find_cut_of_age(&self, age_ms: u64, now_ms: u64) -> Timestamp {
        let count = self.cuts.partition_point(|(_, committed_ms)| committed_ms + age_ms <= now_ms);
        self.cuts.range(..count).next_back().map_or(0, |(cut, _)| cut.timestamp)
    }

    fn get_max_wait_ms(&self) -> u64 {
        self.lag_bound_ms.min(self.pace_limit_ms.unwrap_or(u64::MAX))
    }

    fn list_pending_cuts(&self) -> impl Iterator<Item = (OracleValue, u64)> {
        let released_count = self.cuts.partition_point(|(cut, _)| cut.timestamp <= self.released);
        self.cuts.range(released_count..).map(|(cut, committed_ms)| (*cut, committed_ms + self.get_max_wait_ms()))
    }

    /// Releases the cuts that are overdue or below the `upper` of `lane`, and returns the last of them.
    pub fn release_cuts(&mut self, (upper, lane): (Timestamp, Lane), now_ms: u64) -> Option<OracleValue> {
        let ready =
            self.list_pending_cuts().take_while(|(cut, deadline_ms)| cut.timestamp < upper || *deadline_ms <= now_ms);
        let (value, _) = ready.last()?;
        (self.released, self.lane) = (value.timestamp, lane);
        Some(value)
    }

    /// Returns when the oldest pending cut becomes overdue.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.list_pending_cuts().next().map(|(_, deadline_ms)| deadline_ms)
    }

    /// Returns the pace to broadcast.
    pub fn get_pace(&self, now_ms: u64) -> Pace {
        Pace {
            latest: self.find_cut_of_age(0, now_ms),
            overdue: self.find_cut_of_age(self.lag_bound_ms, now_ms),
            expected: self.find_cut_of_age(self.lag_bound_ms / 2, now_ms),
            interval_ms: self.interval_ms,
            lane: self.lane,
        }
    }
}

/// Cuts once per tick, and earlier for a write that waits on an otherwise idle system.
///
/// Every cut costs work on every worker, so concurrent writes share one tick. They are recognized by
/// arriving before the previous write is published, which a lone sequential client never does. Cuts
/// without work only move time forward, and become less frequent.
///
/// One cut commits at a time, which takes a round trip. If that exceeds the tick, cuts with work follow each other
/// directly, and the others leave a round trip between them in which a write is cut at once.
#[derive(Debug)]
pub struct CutSchedule {
    min_tick_ms: u64,
    /// The least interval between cuts under load.
    tick_ms: u64,
    /// The longest one.
    interval_ms: u64,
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
        Self {
            min_tick_ms: tick_ms,
            tick_ms,
            interval_ms: tick_ms,
            idle_tick_ms,
            last_work_ms: 0,
            last_cut_ms: 0,
            busy_until_ms: 0,
            has_pending_work: true,
            unpublished_write: None,
        }
    }

    /// Returns the longest interval between cuts under load.
    pub fn get_interval_ms(&self) -> u64 {
        self.interval_ms
    }

    /// Adapts the intervals to `worker_count` workers with views, and to the median round trip between the coordinators.
    ///
    /// They do not depend on how long cuts take to complete. A step's time grows with its size, so that would diverge.
    pub fn set_timing(&mut self, worker_count: usize, round_trip_us: u64) {
        let tick_us = worker_count as u64 * INTERVAL_PER_WORKER_US;
        [self.tick_ms, self.interval_ms] = [tick_us, tick_us.max(2 * round_trip_us)]
            .map(|interval_us| (interval_us / 1000).min(MAX_INTERVAL_MS).max(self.min_tick_ms));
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
        if !self.has_pending_work {
            let is_idle = self.last_cut_ms >= self.last_work_ms + IDLE_DELAY_MS;
            return self.last_cut_ms + self.get_interval_ms().max(if is_idle { self.idle_tick_ms } else { 0 });
        }
        (self.last_cut_ms + MIN_CUT_STEP_MS).max(self.busy_until_ms).min(self.last_cut_ms + self.tick_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_value(timestamp: Timestamp) -> OracleValue {
        OracleValue { timestamp, metadata_version: 0 }
    }

    #[test]
    fn a_cut_is_released_when_a_lane_passes_it_or_at_the_limit() {
        let mut pacer = Pacer::new(Some(25));
        pacer.record_cut(build_value(101), 0, 10, 0);
        pacer.record_cut(build_value(111), 0, 10, 10);
        assert_eq!(pacer.release_cuts((101, Lane::First), 12), None);
        assert_eq!(pacer.release_cuts((102, Lane::Second), 13), Some(build_value(101)));
        assert_eq!((pacer.get_deadline_ms(), pacer.get_pace(13).lane), (Some(35), Lane::Second));
        assert_eq!(pacer.release_cuts((102, Lane::Second), 34), None);
        assert_eq!(pacer.release_cuts((102, Lane::Second), 35), Some(build_value(111)));
    }

    /// Cuts every 10 ms for 5 s while one view never advances, and returns how long the last released cut was held.
    fn measure_wait_ms(median_delay_ms: u64, has_write_limit: bool) -> u64 {
        let (mut pacer, mut wait_ms) = (Pacer::new(None), 0);
        pacer.set_write_limit(has_write_limit);
        for now_ms in (10_000..15_000).step_by(10) {
            pacer.record_cut(build_value(now_ms), now_ms - median_delay_ms + 1, 10, now_ms);
            wait_ms = pacer.release_cuts((0, Lane::First), now_ms).map_or(wait_ms, |cut| now_ms - cut.timestamp);
            assert!(pacer.cuts.len() <= 102 && pacer.get_pace(now_ms).overdue == pacer.released);
        }
        wait_ms
    }

    #[test]
    fn the_lag_bound_follows_the_median_view() {
        for (has_write_limit, min_ms) in [(false, 80), (true, 200)] {
            let waits_ms = [0, 10, 50, 300, 4_000].map(|delay_ms| measure_wait_ms(delay_ms, has_write_limit));
            assert_eq!(waits_ms, [min_ms, min_ms, 400, 1_000, 1_000]);
        }
    }

    #[test]
    fn the_interval_grows_with_the_round_trip_and_the_workers() {
        let cases = [(200, 12), (3_000, 80), (30_000, 12), (200, 5_000)];
        let deadlines_ms = cases.map(|(round_trip_us, worker_count)| {
            let mut schedule = CutSchedule::new(10, 40);
            schedule.set_timing(worker_count, round_trip_us);
            schedule.record_cut(1000, 0);
            let without_work_ms = schedule.get_deadline_ms();
            schedule.record_work(1);
            (without_work_ms, schedule.get_deadline_ms())
        });
        assert_eq!(deadlines_ms, [(10, 10), (20, 20), (60, 10), (125, 125)]);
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
