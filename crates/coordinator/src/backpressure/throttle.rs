//! The write limit of one table: a pure state machine.
//!
//! A limit starts when the table's views stay behind while they make progress. They are then saturated, so their rate is
//! their capacity. The limit is below that rate while they are behind, which drains the backlog, and rises while they are
//! not, which finds a greater capacity and finally ends the limit.
//!
//! That measurement takes two steps of the views, and under a steep overload each step is many times longer than the last.
//! So writers that have just sped up are held at their earlier rate meanwhile, by a **provisional** limit.
//!
//! Writers that wait can add many seconds of work in the moment after a limit ends. So **missing progress never ends a
//! limit**. It stays while the views cannot be measured, and rises while they stall or achieve only a fraction of their
//! healthy rate. It ends once the writers no longer use it, or once the delay has proved independent of the rate. The
//! caller removes it once it has too few causes.

use std::collections::VecDeque;

use tidemark_repr::planted;

use super::causes::get_tolerated_delay_ms;

/// A limit starts above a delay of this many intervals between cuts.
pub(super) const START_INTERVAL_COUNT: u64 = 12;
/// It then keeps the delay below this many, which is within the least lag bound.
const TARGET_INTERVAL_COUNT: u64 = 5;
/// A backlog of so few transactions is no queue: a lower rate would not shorten their steps.
const MAX_UNQUEUED_COMMIT_COUNT: f64 = 2.0;
/// The share of the achieved rate that is admitted while the views are behind.
const DRAIN_SHARE: f64 = 0.8;
/// The same above [`LARGE_BACKLOG_SECONDS`]. Reads wait for a backlog, and [`DRAIN_SHARE`] takes five times its length.
const LARGE_BACKLOG_SHARE: f64 = 0.5;
const LARGE_BACKLOG_SECONDS: f64 = 0.5;
/// The shortest time over which the achieved rate is measured.
const MIN_MEASUREMENT_MS: u64 = 400;
/// The longest one, and the least time after which a constant delay counts as independent of the rate.
const MAX_MEASUREMENT_MS: u64 = 2_000;
/// A drain changes the delay by twice this much in [`MAX_MEASUREMENT_MS`].
const MIN_DELAY_CHANGE_MS: u64 = 200;
/// The relative change of the estimated capacity per second: while the views are behind and no rate is measured yet, while
/// they keep up, and once they have kept up for [`MAX_MEASUREMENT_MS`] or their utilization is below [`IDLE_PERCENT`].
const DECREASE_RATE: f64 = -0.3;
const SLOW_INCREASE_RATE: f64 = 0.06;
const FAST_INCREASE_RATE: f64 = 0.5;
const IDLE_PERCENT: u8 = 75;
/// A view with this utilization has not waited for input.
const BUSY_PERCENT: u8 = 98;
/// A limit ends once the writers use less than this share of it.
const MIN_USED_SHARE: f64 = 0.5;
/// A provisional limit needs a backlog of this many transactions, and a rise of the write rate by this factor.
const MIN_SURGE_COMMIT_COUNT: f64 = 16.0;
const MIN_SURGE_FACTOR: f64 = 1.5;
/// It admits at least this share of the new rate, also if the table was idle.
const MIN_SURGE_SHARE: f64 = 0.05;
/// A limit rises once its views have made no progress for this long, plus the time that their backlog should take.
const STALL_TIMEOUT_MS: u64 = 3_000;
const MAX_EXPECTED_STEP_MS: u64 = 20_000;
/// It also rises while they achieve less than this share of their healthy rate.
const MIN_HEALTHY_SHARE: f64 = 0.25;
/// The healthy rate is the median of this many seconds, which ignores a bulk load.
const HEALTHY_SECOND_COUNT: usize = 9;
const MIN_ROWS_PER_SECOND: f64 = 1.0;
/// A minute of samples. The rate of views that are further behind is unknown, and they are rebuilt instead.
const MAX_SAMPLE_COUNT: usize = 600;

/// The totals of a table's writes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct WriteTotals {
    pub row_count: f64,
    pub commit_count: f64,
}

/// The state of a table and its views at one time.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub now_ms: u64,
    pub written: WriteTotals,
    /// The views have processed what was written until this time.
    pub processed_ms: u64,
    /// The share of the time in which they have input to process.
    pub utilization_percent: u8,
}

impl Sample {
    fn get_delay_ms(&self) -> u64 {
        self.now_ms - self.processed_ms
    }
}

/// The limit of a throttled table.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limit {
    pub rows_per_second: f64,
    pub started_ms: u64,
    /// The estimated rows per second that the views can process.
    pub capacity: f64,
    is_provisional: bool,
}

#[derive(Debug, Default)]
pub(super) struct Throttle {
    samples: VecDeque<Sample>,
    limit: Option<Limit>,
    /// The part of the delay that a limit has failed to remove.
    base_delay_ms: u64,
    last_current_ms: u64,
    last_behind_ms: u64,
    last_wait_ms: u64,
    /// The rows that were written in each of the last seconds in which the views kept up.
    healthy_rates: [f64; HEALTHY_SECOND_COUNT],
    last_healthy_rate_ms: u64,
}

impl Throttle {
    pub(super) fn get_limit(&self) -> Option<Limit> {
        self.limit
    }

    pub(super) fn remove_limit(&mut self) {
        self.limit = None;
    }

    /// Continues the limit of an earlier leader, which has estimated `capacity`.
    pub(super) fn adopt_limit(&mut self, capacity: f64, now_ms: u64) {
        (self.last_current_ms, self.last_behind_ms, self.last_wait_ms) = (now_ms, now_ms, now_ms);
        self.limit = self.build_drain_limit(capacity, now_ms);
    }

    /// Returns the writes that the views have not processed.
    pub(super) fn get_backlog(&self) -> WriteTotals {
        self.samples.back().map_or_else(WriteTotals::default, |last| self.count_writes(last.processed_ms, last.now_ms))
    }

    /// Adds `sample`, and returns the seconds since the previous one.
    fn push_sample(&mut self, sample: Sample) -> f64 {
        let (now_ms, previous) = (sample.now_ms, self.samples.back().copied().unwrap_or(sample));
        assert!(previous.now_ms.max(sample.processed_ms) <= now_ms, "{sample:?} follows {previous:?}");
        assert!(previous.written.row_count <= sample.written.row_count, "{sample:?} follows {previous:?}");
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        (now_ms - previous.now_ms) as f64 / 1e3
    }

    /// Keeps the estimated capacity while the progress of the views is unknown. Its measurement starts again afterwards.
    pub(super) fn record_outage(&mut self, written: WriteTotals, now_ms: u64) {
        let processed_ms = self.samples.back().map_or(now_ms, |last| last.processed_ms);
        let elapsed_seconds = self.push_sample(Sample { now_ms, written, processed_ms, utilization_percent: 100 });
        (self.last_current_ms, self.last_behind_ms) = (now_ms, now_ms);
        self.limit = self.limit.and_then(|limit| match limit.is_provisional {
            true => self.relax_limit(limit, elapsed_seconds, now_ms),
            false => Some(self.build_drain_limit(limit.capacity, limit.started_ms).unwrap_or(limit))
                .filter(|limit| self.is_used(limit, now_ms)),
        });
    }

    /// Updates the limit. `interval_ms` is the interval between cuts.
    pub(super) fn record_sample(&mut self, sample: Sample, interval_ms: u64) {
        let (now_ms, elapsed_seconds) = (sample.now_ms, self.push_sample(sample));
        self.base_delay_ms = self.base_delay_ms.min(sample.get_delay_ms());
        let interval_count = if self.limit.is_some() { TARGET_INTERVAL_COUNT } else { START_INTERVAL_COUNT };
        // Input that arrives in bursts saturates a view for moments at any rate, which must not lower a limit.
        // A burst is processed in less time than it was delayed.
        let is_queueing = self
            .list_recent_samples(sample.get_delay_ms().max(200), now_ms)
            .all(|sample| sample.utilization_percent >= BUSY_PERCENT);
        let utilization_percent = if self.limit.is_some() && !is_queueing {
            self.measure_utilization_percent(now_ms)
        } else {
            sample.utilization_percent
        };
        let latency_ms = self.base_delay_ms.max(get_tolerated_delay_ms(utilization_percent));
        let is_behind = sample.get_delay_ms() > latency_ms + interval_count * interval_ms
            && self.get_backlog().commit_count > MAX_UNQUEUED_COMMIT_COUNT;
        *(if is_behind { &mut self.last_behind_ms } else { &mut self.last_current_ms }) = now_ms;
        if now_ms >= self.last_behind_ms.max(self.last_healthy_rate_ms) + 1000 {
            self.healthy_rates.rotate_right(1);
            (self.healthy_rates[0], self.last_healthy_rate_ms) = (self.measure_write_rate(1000, now_ms), now_ms);
        }
        self.limit = match (self.limit, is_behind) {
            (None, false) => None,
            (None, true) => self.start_limit(sample),
            (Some(limit), false) => self.raise_limit(limit, elapsed_seconds, sample),
            (Some(limit), true) => self.lower_limit(limit, elapsed_seconds, sample),
        };
        if let Some(limit @ Limit { rows_per_second, capacity, .. }) = self.limit {
            assert!(0.0 < rows_per_second && rows_per_second <= capacity && capacity.is_finite(), "invalid {limit:?}");
        }
    }

    fn start_limit(&self, sample: Sample) -> Option<Limit> {
        let now_ms = sample.now_ms;
        if self.get_stall_ms(now_ms) >= STALL_TIMEOUT_MS {
            return None;
        }
        let Some(capacity) = self.measure_achieved_rate(now_ms) else { return self.build_provisional_limit(sample) };
        // Views that catch up after a fault need no help.
        let is_draining = self.measure_write_rate(MIN_MEASUREMENT_MS, now_ms) <= DRAIN_SHARE * capacity;
        self.build_drain_limit(capacity, now_ms).filter(|_| !is_draining)
    }

    fn build_provisional_limit(&self, sample: Sample) -> Option<Limit> {
        let write_rate = self.measure_write_rate(sample.get_delay_ms(), sample.now_ms);
        let earlier_rate = self.get_healthy_rate().max(self.measure_write_rate(1000, sample.processed_ms));
        let capacity = earlier_rate.max(MIN_SURGE_SHARE * write_rate);
        (self.get_backlog().commit_count >= MIN_SURGE_COMMIT_COUNT && write_rate > MIN_SURGE_FACTOR * earlier_rate)
            .then_some(Limit { rows_per_second: capacity, started_ms: sample.now_ms, capacity, is_provisional: true })
    }

    fn lower_limit(&mut self, limit: Limit, elapsed_seconds: f64, sample: Sample) -> Option<Limit> {
        let now_ms = sample.now_ms;
        let next = match self.measure_achieved_rate(now_ms) {
            None if limit.is_provisional && self.get_stall_ms(now_ms) < STALL_TIMEOUT_MS => return Some(limit),
            None if limit.is_provisional => None,
            None => {
                let utilization = f64::from(self.measure_utilization_percent(now_ms).max(1)) / 100.0;
                let decreased_capacity = limit.capacity * (DECREASE_RATE * elapsed_seconds).exp();
                // The utilization of a view says nothing about the capacity of its sources.
                let is_queue_at_view = sample.get_delay_ms() <= get_tolerated_delay_ms(0);
                let capacity = if is_queue_at_view { self.measure_write_rate(1000, now_ms) / utilization } else { 0.0 };
                self.build_drain_limit(capacity.clamp(decreased_capacity, limit.capacity), limit.started_ms)
            }
            Some(capacity) => self.build_drain_limit(capacity, limit.started_ms),
        };
        // The delay shows the effect of a limit only once the views have reached the writes that it has admitted.
        let period_ms = MAX_MEASUREMENT_MS + 2 * sample.get_delay_ms();
        let is_delay_constant = now_ms >= self.last_current_ms.max(limit.started_ms) + period_ms && {
            let delays = || self.list_recent_samples(period_ms, now_ms).map(Sample::get_delay_ms);
            delays().max() < delays().min().map(|delay_ms| delay_ms + MIN_DELAY_CHANGE_MS)
        };
        if is_delay_constant {
            self.base_delay_ms = sample.get_delay_ms();
            return None;
        }
        let has_progress = |next: &Limit| {
            let expected_step_ms = (1e3 * self.get_backlog().row_count / next.capacity) as u64;
            self.get_stall_ms(now_ms) < STALL_TIMEOUT_MS + expected_step_ms.min(MAX_EXPECTED_STEP_MS)
        };
        next.filter(has_progress).or_else(|| self.relax_limit(limit, elapsed_seconds, now_ms))
    }

    /// Raises a `limit` that does not help its views. If they recover meanwhile, it is still near their capacity.
    fn relax_limit(&self, limit: Limit, elapsed_seconds: f64, now_ms: u64) -> Option<Limit> {
        let factor = (FAST_INCREASE_RATE * elapsed_seconds).exp();
        let next =
            Limit { rows_per_second: factor * limit.rows_per_second, capacity: factor * limit.capacity, ..limit };
        self.is_used(&next, now_ms).then_some(next)
    }

    fn is_used(&self, limit: &Limit, now_ms: u64) -> bool {
        now_ms < self.last_wait_ms + MAX_MEASUREMENT_MS
            || self.measure_write_rate(MAX_MEASUREMENT_MS, now_ms) >= MIN_USED_SHARE * limit.rows_per_second
    }

    /// Notes that a writer has waited for the limit, which a large transaction does for longer than rates are measured.
    pub(super) fn record_wait(&mut self, now_ms: u64) {
        self.last_wait_ms = now_ms;
    }

    fn raise_limit(&self, limit: Limit, elapsed_seconds: f64, sample: Sample) -> Option<Limit> {
        let (now_ms, is_idle) = (sample.now_ms, self.measure_utilization_percent(sample.now_ms) < IDLE_PERCENT);
        if planted::is_active("permanent-write-limit") {
            return Some(limit);
        }
        let period_ms = if limit.is_provisional { MIN_MEASUREMENT_MS } else { MAX_MEASUREMENT_MS };
        let is_settled = now_ms >= self.last_behind_ms + period_ms;
        let increase_rate =
            if is_settled || is_idle || limit.is_provisional { FAST_INCREASE_RATE } else { SLOW_INCREASE_RATE };
        // The views have processed all of that, including what preceded the limit.
        let min_capacity = if limit.is_provisional { self.measure_write_rate(MAX_MEASUREMENT_MS, now_ms) } else { 0.0 };
        let capacity = min_capacity.max(limit.capacity * (increase_rate * elapsed_seconds).exp());
        let is_unused = is_settled && self.measure_write_rate(period_ms, now_ms) < MIN_USED_SHARE * capacity;
        (!is_unused).then_some(Limit { rows_per_second: capacity, capacity, ..limit })
    }

    /// Returns the mean utilization in the last second, as far as the limit covers that.
    fn measure_utilization_percent(&self, now_ms: u64) -> u8 {
        let samples =
            || self.list_recent_samples(self.limit.map_or(0, |limit| now_ms - limit.started_ms).min(1000), now_ms);
        (samples().map(|sample| usize::from(sample.utilization_percent)).sum::<usize>() / samples().count()) as u8
    }

    fn get_healthy_rate(&self) -> f64 {
        let mut healthy_rates = self.healthy_rates;
        healthy_rates.sort_by(f64::total_cmp);
        healthy_rates[HEALTHY_SECOND_COUNT / 2]
    }

    /// Returns the limit under which the backlog drains, unless `capacity` is far below the healthy rate.
    fn build_drain_limit(&self, capacity: f64, started_ms: u64) -> Option<Limit> {
        let min_capacity = MIN_ROWS_PER_SECOND.max(MIN_HEALTHY_SHARE * self.get_healthy_rate());
        let is_large = self.get_backlog().row_count > LARGE_BACKLOG_SECONDS * capacity;
        let rows_per_second = capacity * if is_large { LARGE_BACKLOG_SHARE } else { DRAIN_SHARE };
        (capacity >= min_capacity).then_some(Limit { rows_per_second, started_ms, capacity, is_provisional: false })
    }

    fn list_recent_samples(&self, duration_ms: u64, now_ms: u64) -> impl Iterator<Item = &Sample> {
        self.samples.iter().rev().take_while(move |sample| sample.now_ms + duration_ms >= now_ms)
    }

    /// Lists the samples in which the views have advanced since they fell behind, latest first.
    fn list_advances(&self) -> impl Iterator<Item = &Sample> {
        let pairs = self.samples.iter().rev().zip(self.samples.iter().rev().skip(1));
        pairs
            .take_while(|(sample, _)| sample.now_ms > self.last_current_ms)
            .filter_map(|(sample, previous)| (sample.processed_ms > previous.processed_ms).then_some(sample))
    }

    fn get_stall_ms(&self, now_ms: u64) -> u64 {
        now_ms - self.list_advances().next().map_or(self.last_current_ms, |sample| sample.now_ms)
    }

    /// Returns the rows per second that the views have processed while they were behind. It measures from one advance to
    /// another, because a step in progress shows nothing of its work.
    fn measure_achieved_rate(&self, now_ms: u64) -> Option<f64> {
        let last = self.list_advances().next()?;
        let mut earlier = self.list_advances().filter(|sample| sample.now_ms + MIN_MEASUREMENT_MS <= last.now_ms);
        let nearest = earlier.next()?;
        let first = earlier.take_while(|sample| sample.now_ms + MAX_MEASUREMENT_MS >= now_ms).last().unwrap_or(nearest);
        let row_count = self.count_writes(first.processed_ms, last.processed_ms).row_count;
        (row_count > 0.0).then(|| 1e3 * row_count / (last.now_ms - first.now_ms) as f64)
    }

    fn measure_write_rate(&self, duration_ms: u64, end_ms: u64) -> f64 {
        1e3 * self.count_writes(end_ms.saturating_sub(duration_ms), end_ms).row_count / duration_ms as f64
    }

    fn count_writes(&self, start_ms: u64, end_ms: u64) -> WriteTotals {
        let count = |get_total: fn(&Sample) -> f64| {
            self.interpolate_total(end_ms, get_total) - self.interpolate_total(start_ms, get_total)
        };
        WriteTotals {
            row_count: count(|sample| sample.written.row_count),
            commit_count: count(|sample| sample.written.commit_count),
        }
    }

    fn interpolate_total(&self, time_ms: u64, get_total: fn(&Sample) -> f64) -> f64 {
        let index = self.samples.partition_point(|sample| sample.now_ms <= time_ms);
        let before = &self.samples[index.saturating_sub(1)];
        let Some(after) = self.samples.get(index).filter(|_| index > 0) else { return get_total(before) };
        let fraction = (time_ms - before.now_ms) as f64 / (after.now_ms - before.now_ms) as f64;
        get_total(before) + fraction * (get_total(after) - get_total(before))
    }
}
