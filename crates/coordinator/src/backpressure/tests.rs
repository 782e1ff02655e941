//! The throttle in a closed loop with a model of writers and views, and the choice of causes and shares.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_protocol::backpressure::TableUsage;

use super::*;

const INTERVAL_MS: u64 = 10;
const OVERLOAD_MS: Range<u64> = 10_000..70_000;
const PAUSE_START_MS: u64 = 30_000;
const END_MS: u64 = 80_000;
/// The rows per second that the views process at a speed of 1.
const CAPACITY: f64 = 10_000.0;

/// Views that take one step over everything that has arrived. Loads and speeds are multiples of [`CAPACITY`].
#[derive(Clone, Copy, Debug)]
struct Model {
    normal_load: f64,
    /// The load, the speed of the views and the latency of their input during [`OVERLOAD_MS`].
    load: f64,
    speed: f64,
    latency_ms: u64,
    /// The greatest random addition to the latency, which changes every 100 ms.
    jitter_ms: u64,
    commit_row_count: f64,
    seed: u64,
    /// The views make no progress for this long from [`PAUSE_START_MS`].
    pause_ms: u64,
    /// Whether their worker sends heartbeats meanwhile.
    has_heartbeats: bool,
}

const HEALTHY: Model = Model {
    normal_load: 0.6,
    load: 0.6,
    speed: 1.0,
    latency_ms: 0,
    jitter_ms: 0,
    commit_row_count: 50.0,
    seed: 0,
    pause_ms: 0,
    has_heartbeats: false,
};

/// The samples of a run, each with whether the table was throttled.
struct Trace(Vec<(Sample, bool)>);

impl Model {
    fn simulate_writes(self) -> Trace {
        let (mut random, mut throttle, mut trace) = (StdRng::seed_from_u64(self.seed), Throttle::default(), Vec::new());
        let (mut written, mut row_counts, mut balance, mut noise) = (WriteTotals::default(), Vec::new(), 0.0, 1.0);
        let (mut processed_ms, mut step_upper_ms, mut step_row_count) = (0, 0, 0.0);
        let (mut busy_ms, mut added_latency_ms) = (0, 0);
        for now_ms in 0..END_MS {
            let Self { load, speed, latency_ms, jitter_ms, .. } =
                if OVERLOAD_MS.contains(&now_ms) { self } else { Self { load: self.normal_load, ..HEALTHY } };
            balance += throttle.get_limit().map_or(f64::MAX, |limit| limit.rows_per_second).min(load * CAPACITY) / 1e3;
            written.commit_count += (balance / self.commit_row_count).floor();
            written.row_count = written.commit_count * self.commit_row_count;
            balance %= self.commit_row_count;
            row_counts.push(written.row_count);
            let paused_ms = now_ms.checked_sub(PAUSE_START_MS).filter(|paused_ms| *paused_ms < self.pause_ms);
            busy_ms += u8::from(step_row_count > 0.0);
            step_row_count -= if paused_ms.is_some() { 0.0 } else { speed * noise * CAPACITY / 1e3 };
            if step_row_count < 0.0 {
                processed_ms = step_upper_ms;
                step_upper_ms = processed_ms.max((now_ms - latency_ms - added_latency_ms) / INTERVAL_MS * INTERVAL_MS);
                step_row_count = row_counts[step_upper_ms as usize] - row_counts[processed_ms as usize];
            }
            if now_ms % 100 == 0 {
                noise = random.random_range(0.8..1.2);
                added_latency_ms = if jitter_ms > 0 { random.random_range(0..jitter_ms) } else { 0 };
                let utilization_percent = std::mem::take(&mut busy_ms);
                let sample = Sample { now_ms, written, processed_ms, utilization_percent };
                match paused_ms >= Some(1_200) && !self.has_heartbeats {
                    true => throttle.record_outage(written, now_ms),
                    false => throttle.record_sample(sample, INTERVAL_MS),
                }
                trace.push((sample, throttle.get_limit().is_some()));
            }
        }
        Trace(trace)
    }
}

impl Trace {
    fn list_samples(&self, period_ms: Range<u64>) -> &[(Sample, bool)] {
        &self.0[period_ms.start as usize / 100..period_ms.end as usize / 100]
    }

    fn count_throttled_samples(&self, period_ms: Range<u64>) -> usize {
        self.list_samples(period_ms).iter().filter(|(_, is_throttled)| *is_throttled).count()
    }

    fn find_max_delay_ms(&self, period_ms: Range<u64>) -> u64 {
        self.list_samples(period_ms).iter().map(|(sample, _)| sample.now_ms - sample.processed_ms).max().unwrap()
    }

    fn measure_load(&self, period_ms: Range<u64>) -> f64 {
        let [(first, _), .., (last, _)] = self.list_samples(period_ms) else { panic!("period_ms is too short") };
        1e3 * (last.written.row_count - first.written.row_count) / (last.now_ms - first.now_ms) as f64 / CAPACITY
    }
}

#[test]
fn an_overload_settles_near_the_capacity_and_its_limit_ends() {
    let overloads = [(1.1, 1.0), (1.5, 1.0), (3.0, 1.0), (10.0, 1.0), (0.6, 0.4)];
    for (seed, (load, speed)) in (0..60).zip(overloads.into_iter().cycle()) {
        let (normal_load, commit_row_count) = ([0.0, 0.6][seed as usize % 2], [1.0, 20.0, 100.0][seed as usize % 3]);
        let model = Model { normal_load, load, speed, commit_row_count, seed, ..HEALTHY };
        let trace = model.simulate_writes();
        let admitted_share = trace.measure_load(OVERLOAD_MS) / speed;
        let [peak_ms, settled_ms] = [0, 20_000].map(|start_ms| trace.find_max_delay_ms(start_ms..END_MS));
        let figures = format!("{model:?}: admitted {admitted_share:.2}, delays {peak_ms} and {settled_ms} ms");
        assert!(admitted_share >= 0.8 && peak_ms <= 4_000 && settled_ms <= 300, "{figures}");
        assert_eq!(trace.count_throttled_samples(OVERLOAD_MS.end + 5_000..END_MS), 0, "{figures}");
    }
}

#[test]
fn a_pause_of_the_views_neither_ends_a_limit_nor_adds_more_than_twice_its_duration() {
    for (pause_ms, has_heartbeats) in [(1_000, false), (2_200, false), (10_000, false), (2_200, true), (6_000, true)] {
        let model = Model { load: 10.0, pause_ms, has_heartbeats, ..HEALTHY };
        let (trace, period_ms) = (model.simulate_writes(), PAUSE_START_MS..OVERLOAD_MS.end);
        assert!(trace.list_samples(period_ms.clone()).iter().all(|(_, is_throttled)| *is_throttled), "{model:?}");
        let [peak_ms, final_ms] = [period_ms, 60_000..END_MS].map(|period_ms| trace.find_max_delay_ms(period_ms));
        assert!(peak_ms <= 2 * pause_ms + 300 && final_ms <= 300, "{model:?}: delays {peak_ms} and {final_ms} ms");
    }
}

#[test]
fn a_varying_latency_does_not_keep_the_limit_below_the_capacity() {
    for (seed, (latency_ms, jitter_ms)) in (0..12).zip([(60, 100), (30, 250), (150, 250)].into_iter().cycle()) {
        let model = Model { load: 1.5, latency_ms, jitter_ms, seed, ..HEALTHY };
        let trace = model.simulate_writes();
        let (admitted_share, delay_ms) = (trace.measure_load(OVERLOAD_MS), trace.find_max_delay_ms(20_000..END_MS));
        assert!(
            admitted_share >= 0.8 && delay_ms <= 1_000 + latency_ms,
            "{model:?}: admitted {admitted_share:.2}, delay {delay_ms} ms"
        );
    }
}

#[test]
fn a_new_leader_adopts_a_limit_once() {
    let (mut backpressure, views) = (Backpressure::default(), vec![CollectionId(1), CollectionId(2)]);
    let limit = WriteLimit { rows_per_second: 800.0, capacity: 1000.0, views };
    let (tables, limits) = ([(BUSY_TABLE, TableUsage::default())].into(), [(BUSY_TABLE, limit)].into());
    let usage = WriteUsage { node: NodeId(1), sequence: 7, tables, limits };
    assert_eq!(backpressure.record_usage(&usage, 0), usage.limits);
    backpressure.tables.get_mut(&BUSY_TABLE).unwrap().throttle.remove_limit();
    assert_eq!(backpressure.record_usage(&WriteUsage { sequence: 8, ..usage }, 100), WriteLimits::new());
}

#[test]
fn healthy_and_stalled_views_never_throttle() {
    for model in [HEALTHY, Model { load: 0.9, ..HEALTHY }, Model { speed: 0.0, ..HEALTHY }] {
        assert_eq!(model.simulate_writes().count_throttled_samples(0..END_MS), 0, "{model:?}");
    }
}

#[test]
fn large_transactions_within_the_capacity_are_not_throttled() {
    assert_eq!(Model { commit_row_count: CAPACITY, ..HEALTHY }.simulate_writes().count_throttled_samples(0..END_MS), 0);
}

#[test]
fn views_that_achieve_a_fraction_of_their_healthy_rate_lag() {
    assert_eq!(Model { speed: 0.05, ..HEALTHY }.simulate_writes().count_throttled_samples(OVERLOAD_MS), 0);
}

#[test]
fn a_limit_ends_if_the_delay_does_not_depend_on_it() {
    for latency_ms in [150, 300, 1_000] {
        let trace = Model { latency_ms, ..HEALTHY }.simulate_writes();
        // The limit starts after one latency and a measurement, and ends 2 s plus two latencies later.
        let end_ms = OVERLOAD_MS.start + 3_000 + 3 * latency_ms;
        assert_eq!(trace.count_throttled_samples(end_ms..END_MS), 0, "latency_ms {latency_ms}");
    }
}

const BUSY_TABLE: CollectionId = CollectionId(100);
const QUIET_TABLE: CollectionId = CollectionId(101);

/// Returns the number of causes of each table, for views on one worker that join both tables. Each element of `groups`
/// has a number of views, their delay, that of their inputs, and whether they have regressed.
fn count_causes(groups: &[(usize, u64, u64, bool)]) -> Vec<(CollectionId, usize)> {
    let tables = &[BUSY_TABLE, QUIET_TABLE].into();
    let views = groups.iter().flat_map(|&(view_count, delay_ms, input_backlog_ms, has_regressed)| {
        let (worker, cost_us) = (NodeId(1), 1.0);
        let build_view = move |_| ViewProgress {
            tables,
            worker,
            delay_ms,
            utilization_percent: 100,
            input_backlog_ms,
            silence_ms: 50,
            cost_us,
            has_regressed,
        };
        (0..view_count).map(build_view)
    });
    let get_write_rate = |table| if table == BUSY_TABLE { 1000.0 } else { 10.0 };
    let causes = find_causes(&(0..).map(CollectionId).zip(views).collect(), get_write_rate, 100);
    causes.into_iter().map(|(table, views)| (table, views.len())).collect()
}

#[test]
fn only_views_that_are_behind_together_throttle_and_only_their_busy_table() {
    assert_eq!(count_causes(&[(2, 500, 0, false), (6, 0, 0, false)]), [(BUSY_TABLE, 2)]);
    assert_eq!(count_causes(&[(2, 500, 0, false), (7, 0, 0, false)]), []);
    assert_eq!(count_causes(&[(4, 500, 0, false), (400, 0, 0, false)]), [(BUSY_TABLE, 4)]);
    assert_eq!(count_causes(&[(1, 500, 0, false), (30, 500, 500, false)]), []);
    assert_eq!(count_causes(&[(1, 500, 0, false), (30, 500, 0, true)]), []);
    assert_eq!(count_causes(&[(8, 140, 0, false)]), [], "their worker has been silent since they fell behind");
}

#[test]
fn a_view_regresses_by_its_cost_per_change_and_not_by_its_load() {
    for (change_count, expected) in [(10_000, false), (2_000, false), (500, true), (0, true)] {
        let mut cost = ChangeCost::default();
        (1..=5).for_each(|second| cost.record_totals(second * 10_000, second * 100, false));
        cost.record_totals(1_050_000, 500 + change_count, true);
        assert_eq!(cost.has_regressed(), expected, "change_count {change_count}");
    }
}

#[test]
fn waiting_nodes_share_what_the_others_leave_and_a_repeated_report_counts_once() {
    let mut backpressure = Backpressure::default();
    for (node, has_waited) in [(1, true), (2, true), (3, false), (3, false)] {
        let tables = [(BUSY_TABLE, TableUsage { row_count: 50, commit_count: 1, has_waited })].into();
        backpressure.record_usage(&WriteUsage { node: NodeId(node), sequence: 0, tables, limits: [].into() }, 0);
    }
    let table = &backpressure.tables[&BUSY_TABLE];
    assert_eq!(table.written.row_count, 150.0);
    assert_eq!([1, 2, 3].map(|node| table.divide_limit(900.0, NodeId(node), 0)), [400.0, 400.0, 300.0]);
    assert!(table.divide_limit(900.0, NodeId(1), WAIT_REPORT_TIMEOUT_MS) > 890.0);
}
