//! Pacing and the health rule, on a model of views whose steps take time in proportion to their input.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_repr::{CollectionId, NodeId, PartitionId};
use tidemark_timeline::{FrontierMerger, Lane, OracleValue, Pacer, WorkerFrontiers};

const INTERVAL_MS: u64 = 10;
/// The time of a step without input, including its messages.
const STEP_OVERHEAD_MS: u64 = 3;
const WORKER_COUNT: usize = 4;
/// The load changes at this time. Times are also the timestamps of their cuts.
const CHANGE_MS: u64 = 5_000;
const END_MS: u64 = 20_000;

/// The views besides view 0, which bears the load.
#[derive(Clone, Copy, Debug)]
struct Layout {
    dependent_count: usize,
    healthy_count: usize,
}

const ALONE: Layout = Layout { dependent_count: 0, healthy_count: 0 };
const AMONG_HEALTHY: Layout = Layout { dependent_count: 0, healthy_count: 30 };
const WITH_DEPENDENTS: Layout = Layout { dependent_count: 30, healthy_count: 0 };

/// The state after a cut.
struct Sample {
    now_ms: u64,
    /// The age of the latest published cut.
    wait_ms: u64,
    lagging_count: usize,
}

fn get_replica(view: usize) -> (PartitionId, NodeId) {
    (PartitionId::new(CollectionId(view as u32), 0), NodeId((view % WORKER_COUNT) as u32))
}

/// Returns the samples from [`CHANGE_MS`] on. `get_load` gives the work of a cut as a fraction of the interval.
fn simulate_views(layout: Layout, mut get_load: impl FnMut(u64) -> f64) -> Vec<Sample> {
    let replicas: Vec<_> = (0..=layout.dependent_count + layout.healthy_count).map(get_replica).collect();
    let (mut pacer, mut merger) = (Pacer::new(None), FrontierMerger::default());
    let mut workers: [WorkerFrontiers; WORKER_COUNT] = Default::default();
    merger.set_partitions(replicas.iter().map(|&(partition, node)| vec![(partition, node, Lane::First)]).collect());
    for &(partition, node) in &replicas {
        merger.add_worker(node);
        workers[node.0 as usize].insert_partition(partition, 0);
    }
    let (mut backlog_ms, mut step_end_ms, mut step_upper, mut published) = (0.0, 0, 0, 0);
    let mut samples = Vec::new();
    for now_ms in 0..END_MS {
        let last_cut = now_ms - now_ms % INTERVAL_MS;
        if now_ms == last_cut {
            let value = OracleValue { timestamp: now_ms, metadata_version: 0 };
            pacer.record_cut(value, merger.get_median_upper(), INTERVAL_MS, now_ms);
            backlog_ms += get_load(now_ms) * INTERVAL_MS as f64;
        }
        let mut advance_views = |views: Range<usize>, upper| {
            for &(partition, node) in &replicas[views] {
                workers[node.0 as usize].advance_partition(partition, upper);
            }
        };
        if now_ms == last_cut + STEP_OVERHEAD_MS {
            advance_views(layout.dependent_count + 1..replicas.len(), last_cut + 1);
        }
        if now_ms == step_end_ms {
            advance_views(0..layout.dependent_count + 1, step_upper);
        }
        if now_ms >= step_end_ms && step_upper <= last_cut {
            (step_end_ms, step_upper) = (now_ms + STEP_OVERHEAD_MS + backlog_ms as u64, last_cut + 1);
            backlog_ms %= 1.0;
        }
        let pace = pacer.get_pace(now_ms);
        for (node, worker) in (0..).map(NodeId).zip(&mut workers) {
            worker.classify_partitions(&pace);
            worker.take_report().into_iter().for_each(|report| merger.record_report(node, report));
        }
        merger.classify_workers(&pace, published);
        published = pacer.release_cuts(merger.get_paced_upper(), now_ms).map_or(published, |value| value.timestamp);
        if now_ms == last_cut && now_ms >= CHANGE_MS {
            let summary = merger.build_summary();
            let lagging = replicas.iter().filter_map(|&(partition, node)| summary.get_lagging_upper(partition, node));
            samples.push(Sample { now_ms, wait_ms: now_ms - published, lagging_count: lagging.count() });
        }
    }
    samples
}

#[test]
fn overloaded_views_delay_writers_for_at_most_three_seconds() {
    for layout in [ALONE, AMONG_HEALTHY, WITH_DEPENDENTS] {
        for load in [1.01, 1.05, 1.1, 1.3, 2.0, 5.0, 1000.0] {
            let samples = simulate_views(layout, |now_ms| if now_ms < CHANGE_MS { 0.2 } else { load });
            for Sample { now_ms, wait_ms, lagging_count } in samples {
                let is_isolated = lagging_count == layout.dependent_count + 1 && wait_ms <= INTERVAL_MS;
                assert!(
                    is_isolated || now_ms < CHANGE_MS + 3_000,
                    "{layout:?}, load {load}, {now_ms} ms: {lagging_count} views lag and writers wait {wait_ms} ms"
                );
            }
        }
    }
}

#[test]
fn a_slight_overload_is_detected_although_the_load_varies() {
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let factors: Vec<f64> = (0..END_MS / 200).map(|_| random.random_range(0.85..1.15)).collect();
        let get_load = |now_ms| factors[now_ms as usize / 200] * if now_ms < CHANGE_MS { 0.2 } else { 1.1 };
        let paced_count = simulate_views(ALONE, get_load).iter().filter(|sample| sample.lagging_count == 0).count();
        assert!(paced_count as u64 * INTERVAL_MS <= 3_000, "seed {seed}: {paced_count} cuts waited for the view");
    }
}

/// Checks that no view lags if the load is `burst_load` for `burst_ms`, and otherwise `base_load`, with noise of ±50 %.
fn check_burst(base_load: f64, burst_load: f64, burst_ms: u64, min_wait_ms: u64) {
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let start_ms = CHANGE_MS + random.random_range(0..1_000);
        let samples = simulate_views([ALONE, WITH_DEPENDENTS][seed as usize % 2], |now_ms| {
            let load = if (start_ms..start_ms + burst_ms).contains(&now_ms) { burst_load } else { base_load };
            load * random.random_range(0.5..1.5)
        });
        let lagging_at_ms = samples.iter().find(|sample| sample.lagging_count > 0).map(|sample| sample.now_ms);
        assert_eq!(lagging_at_ms, None, "load {burst_load}, seed {seed}");
        assert!(samples.iter().any(|sample| sample.wait_ms >= min_wait_ms), "load {burst_load}, seed {seed}");
    }
}

#[test]
fn no_view_lags_when_all_are_slow_in_a_burst() {
    check_burst(0.6, 1.2, 1_000, 300);
    check_burst(0.7, 1.4, 1_000, 500);
    check_burst(0.2, 3.0, 150, 300);
}

#[test]
fn no_view_lags_when_all_settle_at_a_greater_delay() {
    check_burst(0.2, 0.9, END_MS, 60);
}
