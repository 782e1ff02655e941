//! The choice of serving copies, and the moves of their ranges.

use tidemark_catalog::copy_selection::CopyDemand;
use tidemark_repr::HashRange;
use tidemark_timeline::{FrontierException, Lane};

use super::*;

const CAPACITY_BYTES: usize = 1000;

struct Fixture {
    harness: Harness,
    frontend: NodeId,
    tables: [CollectionId; 2],
}

impl Fixture {
    fn new() -> Self {
        let mut harness = Harness::new();
        let frontend = harness.register_node("frontend", Role::Frontend);
        let tables = ["first", "second"].map(|name| {
            harness.execute_ddl(&format!("CREATE TABLE {name}_loads (id int PRIMARY KEY, dock int)"));
            harness.state.metadata.catalog.find_item("public", &format!("{name}_loads")).unwrap().id
        });
        Self { harness, frontend, tables }
    }

    /// Adds one serving worker to each lane, and returns that of the first.
    fn add_workers(&mut self, name: &str) -> NodeId {
        let workers = [0, 1].map(|index| self.harness.register_node(&format!("{name}{index}"), Role::Serving));
        workers.iter().for_each(|worker| self.harness.send_report(*worker, Report::CopyCapacity(CAPACITY_BYTES)));
        workers[0]
    }

    /// Reports a column, a lookup rate and a size for each table, and returns the column of each table's copy.
    fn report_demands(&mut self, demands: [(usize, f32, usize); 2]) -> [Option<usize>; 2] {
        let demands = demands.map(|(column, lookups_per_second, live_bytes)| CopyDemand {
            columns: vec![column],
            lookups_per_second,
            live_bytes,
            change_bytes_per_second: 0,
        });
        self.harness.send_report(self.frontend, Report::Lookups(self.tables.into_iter().zip(demands).collect()));
        self.harness.run_for(1500);
        self.tables.map(|table| self.harness.state.metadata.find_copy(table).map(|copy| copy.columns[0]))
    }

    /// Lists the worker of each range of the first lane, its percentage of the hashes, and whether it is retiring.
    fn list_ranges(&self) -> Vec<(NodeId, u32, bool)> {
        let ranges = self.harness.state.metadata.serving_ranges.iter().filter(|range| range.lane == Lane::First);
        let compute_percent = |range: HashRange| u32::from(range.get_width()) * 100 / u32::from(HashRange::SIZE);
        ranges.map(|range| (range.node, compute_percent(range.range), range.is_retiring)).collect()
    }
}

#[test]
fn a_range_retires_only_after_its_successors_have_hydrated() {
    let mut fixture = Fixture::new();
    let old_worker = fixture.add_workers("old");
    assert_eq!(fixture.report_demands([(0, 100.0, 1); 2]), [Some(0); 2]);
    let new_worker = fixture.harness.register_node("new", Role::Serving);
    let moving_ranges = [(old_worker, 100, true), (old_worker, 50, false), (new_worker, 50, false)];
    fixture.harness.silent.insert(new_worker);
    for has_leader_changed in [false, false, true, false] {
        let metadata = fixture.harness.state.metadata.clone();
        if has_leader_changed {
            fixture.harness.leader = create_leader(&fixture.harness.state, fixture.harness.now_ms);
        }
        fixture.harness.run_for(1000);
        assert_eq!(fixture.list_ranges(), moving_ranges);
        let range = metadata.serving_ranges.iter().find(|range| range.node == new_worker).unwrap().range;
        let partition = metadata.list_copy_partitions(range).last().unwrap();
        let exceptions = vec![FrontierException {
            partition,
            upper: 0,
            is_hydrated: false,
            is_stopped: false,
            hydration_lag_ms: 0,
            skip_interval_ms: 0,
            is_first_hydration: false,
        }];
        let (metadata_version, upper) = (metadata.version, Timestamp::MAX);
        let report =
            FrontierReport { metadata_version, upper, median_upper: upper, exceptions, incomplete: Vec::new() };
        fixture.harness.send_report(new_worker, Report::Frontiers(report));
    }
    fixture.harness.silent.clear();
    fixture.harness.run_for(1000);
    assert_eq!(fixture.list_ranges(), moving_ranges[1..]);

    // The survivor keeps its own range, and later gives up one of the two whole.
    fixture.harness.silent.insert(new_worker);
    fixture.harness.run_for(3000);
    assert_eq!(fixture.list_ranges(), [(old_worker, 50, false); 2]);
    fixture.harness.silent.clear();
    fixture.harness.run_for(2000);
    assert_eq!(BTreeSet::from_iter(&fixture.list_ranges()), BTreeSet::from_iter(&moving_ranges[1..]));
}

#[test]
fn copies_fit_the_memory_of_the_workers_and_follow_the_columns_of_most_lookups() {
    let mut fixture = Fixture::new();
    fixture.add_workers("old");
    assert_eq!(fixture.report_demands([(0, 100.0, 600), (0, 200.0, 600)]), [None, Some(0)]);
    fixture.add_workers("new");
    assert_eq!(fixture.report_demands([(0, 100.0, 600), (0, 200.0, 600)]), [Some(0), Some(0)]);
    assert_eq!(fixture.report_demands([(1, 100.0, 600), (0, 200.0, 2001)]), [Some(0), None]);
    fixture.harness.run_for(60_000);
    assert_eq!(fixture.report_demands([(1, 100.0, 600), (0, 200.0, 2001)]), [Some(1), None]);
}
