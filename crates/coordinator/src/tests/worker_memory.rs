//! Placement on workers that have a total memory limit for views.

use super::generations::{build_load, start_with_views};
use super::*;

impl Harness {
    /// Runs for 5 s with the memory limit of each worker and the size of each view. A worker stops the later views that
    /// do not fit. Returns the number of stopped replicas.
    fn run_with_limits(&mut self, limits: &[(NodeId, u64)], sizes: &[u64]) -> usize {
        for _ in 0..500 {
            let metadata = self.state.metadata.clone();
            for &(node, mut free_bytes) in limits {
                let (mut loads, mut exceptions) = (Vec::new(), Vec::new());
                let views = metadata.list_view_partitions().zip(sizes);
                for ((partition, _), &size) in views.filter(|((_, nodes), _)| nodes.contains(&node)) {
                    let mut load = build_load(partition, 1);
                    (load.statistics.state_bytes, load.exceeds_total_limit) = (size, size > free_bytes);
                    match load.exceeds_total_limit {
                        true => exceptions.push(FrontierException {
                            partition,
                            upper: 1,
                            is_hydrated: false,
                            is_stopped: true,
                            hydration_lag_ms: 0,
                            skip_interval_ms: 0,
                            is_first_hydration: false,
                        }),
                        false => free_bytes -= size,
                    }
                    loads.push(load);
                }
                self.exceptions.insert(node, exceptions);
                self.send_report(node, Report::Loads { loads, free_bytes });
            }
            self.commit_cut();
            self.leader.record_publication(self.state.get_oracle_value(), &self.state, self.now_ms);
        }
        limits.iter().map(|(node, _)| self.exceptions[node].len()).sum()
    }

    /// Like [`Harness::run_with_limits`], and asserts that nothing moves afterwards.
    fn settle_placement(&mut self, limits: &[(NodeId, u64)], sizes: &[u64]) -> usize {
        let stopped_count = self.run_with_limits(limits, sizes);
        let version = self.state.metadata.version;
        assert_eq!((self.run_with_limits(limits, sizes), self.state.metadata.version), (stopped_count, version));
        stopped_count
    }
}

#[test]
fn a_stopped_view_returns_to_its_worker_and_leaves_no_replica_behind() {
    for unit_bytes in [1 << 10, 1 << 26] {
        let (mut harness, workers) = start_with_views(2, &["first", "second"]);
        let (limits, sizes) = ([0, 1].map(|index| (workers[index], 10 * unit_bytes)), [7 * unit_bytes; 2]);
        assert_eq!(harness.settle_placement(&limits, &sizes), 0);
        harness.silent.insert(workers[0]);
        assert_eq!(harness.settle_placement(&limits[1..], &sizes), 1);
        harness.silent.clear();
        assert_eq!(harness.settle_placement(&limits, &sizes), 0);
        assert_eq!(harness.count_replicas([workers[0], workers[1]]), [1, 1]);
    }
}

#[test]
fn a_view_that_fits_nowhere_stays_where_most_memory_is_free() {
    let (mut harness, workers) = start_with_views(3, &["huge"]);
    let limits = [(workers[0], 500), (workers[1], 1000), (workers[2], 990)];
    assert_eq!(harness.settle_placement(&limits, &[2000]), 1);
    assert_eq!(harness.get_layout("huge").get_current().replicas, [[workers[1]]]);
}

#[test]
fn rebalancing_moves_no_view_to_a_worker_without_memory_for_it() {
    let (mut harness, workers) = start_with_views(1, &["a", "b", "c", "d"]);
    let small_worker = harness.register_node("small", Role::Compute);
    assert_eq!(harness.settle_placement(&[(workers[0], 8 << 28), (small_worker, 1 << 27)], &[1 << 28; 4]), 0);
    assert_eq!(harness.count_replicas([workers[0], small_worker]), [4, 0]);
}

#[test]
fn a_worker_without_memory_does_not_block_the_moves_to_another() {
    let (mut harness, workers) = start_with_views(1, &["a", "b", "c", "d"]);
    let [small_worker, large_worker] = ["small", "large"].map(|name| harness.register_node(name, Role::Compute));
    let limits = [(workers[0], 8 << 28), (small_worker, 1 << 27), (large_worker, 8 << 28)];
    assert_eq!(harness.settle_placement(&limits, &[1 << 28; 4]), 0);
    assert!(matches!(harness.count_replicas([small_worker, large_worker]), [0, 1..=2]));
}

#[test]
fn a_running_view_moves_to_make_room_for_a_stopped_one() {
    let (mut harness, workers) = start_with_views(2, &["first", "second", "large"]);
    let limits = [(workers[0], 1000), (workers[1], 1000)];
    assert_eq!(harness.settle_placement(&limits, &[400, 400, 800]), 0);
    let [first, second] = ["first", "second"].map(|view| &harness.get_layout(view).get_current().replicas);
    assert_eq!(first, second);
}
