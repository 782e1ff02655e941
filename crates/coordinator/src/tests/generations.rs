//! Partitioning and placement from reported loads.

use tidemark_catalog::metadata::Layout;
use tidemark_catalog::{CatalogOp, Item, STAGING_LEASE_MS, StagedView, StagingOp};
use tidemark_protocol::load::PartitionLoad;
use tidemark_repr::{PartitionId, Stage};

use super::reconciler::build_capacity;
use super::*;

impl Harness {
    pub(super) fn get_layout(&self, view: &str) -> &Layout {
        &self.state.metadata.layouts[&self.state.metadata.catalog.find_item("public", view).unwrap().id]
    }

    pub(super) fn add_workers_and_views(&mut self, worker_count: usize, views: &[&str]) -> Vec<NodeId> {
        let workers = (0..worker_count).map(|index| self.register_node(&format!("w{index}"), Role::Compute)).collect();
        self.execute_ddl("CREATE TABLE scans (id int PRIMARY KEY, dock int)");
        for name in views {
            self.execute_ddl(&format!(
                "CREATE MATERIALIZED VIEW {name} AS SELECT dock, count(*) FROM scans GROUP BY 1"
            ));
        }
        workers
    }

    /// Commits and publishes cuts, while each partition reports the load that `measure` returns for it and its view.
    pub(super) fn run_with_loads(
        &mut self,
        duration_ms: u64,
        measure: impl Fn(&str, PartitionId, u32) -> PartitionLoad,
    ) {
        for _ in 0..duration_ms / 100 {
            let metadata = self.state.metadata.clone();
            for node in metadata.nodes.keys() {
                let partitions = metadata.list_view_partitions().filter(|(_, nodes)| nodes.contains(node));
                let loads = partitions.map(|(id, _)| {
                    let name = &metadata.catalog.get_item(id.collection).unwrap().name.item;
                    measure(name, id, metadata.get_generation(id).unwrap().get_range_count())
                });
                let loads: Vec<_> = loads.collect();
                if let Some(max_millicores) = self.worker_millicores {
                    let used_millicores = loads.iter().filter_map(|load| load.millicores).sum();
                    self.capacities
                        .insert(*node, NodeCapacity { max_millicores, ..build_capacity(1, used_millicores) });
                }
                self.send_report(*node, Report::Loads { loads, free_bytes: u64::MAX });
            }
            self.run_for(100);
            self.leader.record_publication(self.state.get_oracle_value(), &self.state, self.now_ms);
        }
    }
}

pub(super) fn build_load(partition: PartitionId, millicores: u32) -> PartitionLoad {
    PartitionLoad {
        partition,
        millicores: Some(millicores),
        hot_keys: Vec::new(),
        exceeds_total_limit: false,
        statistics: Default::default(),
    }
}

pub(super) fn start_with_views(worker_count: usize, views: &[&str]) -> (Harness, Vec<NodeId>) {
    let mut harness = Harness::new();
    let workers = harness.add_workers_and_views(worker_count, views);
    (harness, workers)
}

#[test]
fn a_large_view_is_split_and_its_old_generation_outlives_the_default_history() {
    let (mut harness, workers) = start_with_views(4, &["large", "small"]);
    let measure = |view: &str, id, count| build_load(id, if view == "large" { 2_000 / count } else { 20 });
    let list_counts = |harness: &Harness, view| {
        Vec::from_iter(
            harness.get_layout(view).list_generations().iter().map(|generation| generation.get_range_count()),
        )
    };
    harness.run_with_loads(8_000, measure);
    assert_eq!(list_counts(&harness, "large"), [1, 4]);
    harness.run_with_loads(4_000, measure);
    assert_eq!([list_counts(&harness, "large"), list_counts(&harness, "small")], [[4], [1]]);
    let list_workers =
        |harness: &Harness| BTreeSet::from_iter(harness.get_layout("large").get_current().replicas.concat());
    assert_eq!(list_workers(&harness).len(), 4);

    harness.silent.insert(workers[0]);
    harness.run_for(3_000);
    assert_eq!(list_workers(&harness).len(), 3);
    harness.silent.clear();
    harness.run_with_loads(3_000, measure);
    assert_eq!((list_workers(&harness).len(), list_counts(&harness, "large")), (4, vec![4]));
}

#[test]
fn a_generation_takes_over_only_once_all_its_workers_have_it() {
    let (mut harness, workers) = start_with_views(2, &["docks"]);
    harness.silent.insert(workers[1]);
    harness.execute_ddl("ALTER MATERIALIZED VIEW docks SET (PARTITIONS = 2)");
    harness.run_for(1_500);
    assert_eq!(harness.get_layout("docks").get_current().id, 0);
    harness.silent.clear();
    harness.leader = create_leader(&harness.state, harness.now_ms);
    while harness.get_layout("docks").get_pending().is_some() {
        harness.commit_cut();
        assert!(harness.now_ms < 5_000);
    }
    let (layout, switch_time) = (harness.get_layout("docks"), harness.state.last_cut);
    assert_eq!([switch_time - 1, switch_time].map(|time| layout.find_generation(time).get_range_count()), [1, 2]);
    assert_eq!(State::decode(&harness.state.encode().unwrap()).unwrap(), harness.state);
}

#[test]
fn a_hydrated_generation_is_cancelled_when_its_staging_lease_expires() {
    let (mut harness, _) = start_with_views(2, &["docks"]);
    let catalog = &harness.state.metadata.catalog;
    let mut item = Item::clone(catalog.find_item("public", "docks").unwrap());
    item.revision.definition_number += 1;
    let views = vec![StagedView::new(1, &item.into(), catalog, true)];
    harness.submit_request(ChangeRequest::ExecuteDdl(vec![CatalogOp::Staging(StagingOp::Start { views })]));
    harness.run_with_loads(STAGING_LEASE_MS / 2, |_, id, _| build_load(id, 1));
    assert_eq!(harness.state.metadata.catalog.list_staged_views().next().unwrap().outcome, Some(Ok(())));
    harness.run_with_loads(STAGING_LEASE_MS, |_, id, _| build_load(id, 1));
    let layout = harness.get_layout("docks");
    assert_eq!((layout.get_current().id, layout.list_generations().len()), (0, 1));
}

#[test]
fn an_old_generation_stays_while_an_archive_needs_its_changes() {
    let (mut harness, _) = start_with_views(2, &["docks"]);
    harness.execute_ddl("CREATE MATERIALIZED VIEW retained WITH (RETAIN HISTORY FOR '1 hour') AS TABLE docks");
    harness.execute_ddl("ALTER MATERIALIZED VIEW docks SET (PARTITIONS = 2)");
    harness.run_with_loads(15_000, |_, id, _| build_load(id, 1));
    let layout = harness.get_layout("docks");
    assert_eq!((layout.get_current().id, layout.list_generations().len()), (1, 2));
    harness.execute_ddl("DROP MATERIALIZED VIEW retained");
    harness.run_with_loads(2_000, |_, id, _| build_load(id, 1));
    assert_eq!(harness.get_layout("docks").list_generations().len(), 1);
}

#[test]
fn the_hot_key_of_a_skewed_view_gives_one_new_generation() {
    let (mut harness, _) = start_with_views(2, &["docks"]);
    harness.run_with_loads(30_000, |_, id, count| match (id.index, count) {
        (0, 2) => PartitionLoad { hot_keys: vec![(tidemark_expr::RouteId(1), 7)], ..build_load(id, 900) },
        _ => build_load(id, 400),
    });
    let generation = harness.get_layout("docks").get_current();
    assert_eq!((generation.id, generation.plan.as_ref().unwrap().exchanges.len()), (2, 1));
}

#[test]
fn workers_with_equally_many_views_even_out_their_measured_load_and_keep_chains() {
    const BURST_MS: u64 = 10_000;
    // The utilization is a moving average over 20 s. It reaches 50 % after 14 s at 100 %, and after 42 s at 57 %.
    for (max_millicores, duration_ms) in [(570, 16_000), (1000, 44_000)] {
        let (mut harness, _) = start_with_views(2, &["busy_a", "idle_a", "busy_b", "idle_b", "busy_c", "idle_c"]);
        harness.execute_ddl("CREATE MATERIALIZED VIEW reader AS TABLE busy_c");
        let get_worker = |harness: &Harness, view| harness.get_layout(view).get_current().replicas.concat();
        assert!(
            ["busy_a", "busy_b", "busy_c"]
                .iter()
                .all(|view| get_worker(&harness, view) == get_worker(&harness, "reader"))
        );
        let measure = |view: &str, id, _| build_load(id, if view.starts_with("busy") { 190 } else { 1 });
        harness.worker_millicores = Some(max_millicores);
        let version = harness.state.metadata.version;
        harness.run_with_loads(BURST_MS, measure);
        assert_eq!(harness.state.metadata.version, version);
        harness.run_with_loads(duration_ms - BURST_MS, measure);
        assert_ne!(get_worker(&harness, "busy_a"), get_worker(&harness, "busy_b"));
        assert_eq!(get_worker(&harness, "busy_c"), get_worker(&harness, "reader"));
        let version = harness.state.metadata.version;
        harness.run_with_loads(5_000, measure);
        assert_eq!(harness.state.metadata.version, version);
    }
}

#[test]
fn many_small_views_leave_busy_workers_and_noise_then_moves_none() {
    let names: Vec<_> = (0..110).map(|index| format!("v{index}")).collect();
    let (mut harness, workers) = start_with_views(10, &Vec::from_iter(names.iter().map(String::as_str)));
    // Every tenth view is on the same worker.
    let compute_cost = |id: PartitionId| 10 + 3 * (id.collection.0 % 10) + id.collection.0 % 7;
    harness.worker_millicores = Some(550);
    harness.run_with_loads(38_000, |_, id, _| build_load(id, compute_cost(id)));
    let sum_costs = |node: &NodeId| -> u32 {
        let partitions = harness.state.metadata.list_view_partitions().filter(|(_, nodes)| nodes.contains(node));
        partitions.map(|(id, _)| compute_cost(id)).sum()
    };
    let loads: Vec<_> = workers.iter().map(sum_costs).collect();
    assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() < 550 / 5, "{loads:?}");
    let run_with_noise = |harness: &mut Harness| {
        for round in 0..100 {
            harness.run_with_loads(100, |_, id, _| {
                build_load(id, compute_cost(id) * (80 + (7 * round + id.collection.0) % 41) / 100)
            });
        }
        harness.state.metadata.version
    };
    assert_eq!(run_with_noise(&mut harness), run_with_noise(&mut harness));
}

const RETAIN_DOCKS: &str = "ALTER MATERIALIZED VIEW docks SET (RETAIN HISTORY FOR '1 hour')";

/// Returns the numbers of ranges and of output partitions of each generation of `docks`.
fn list_dock_shapes(harness: &Harness) -> Vec<(u32, u32)> {
    let generations = harness.get_layout("docks").list_generations().iter();
    generations.map(|generation| (generation.get_range_count(), generation.count_partitions(Stage::Output))).collect()
}

fn repartition_docks(harness: &mut Harness, partition_count: u32) {
    harness.execute_ddl(&format!("ALTER MATERIALIZED VIEW docks SET (PARTITIONS = {partition_count})"));
    harness.run_with_loads(1_000, |_, id, _| build_load(id, 1));
}

#[test]
fn retained_history_keeps_the_partitions_of_a_view_without_the_planner() {
    let (mut harness, _) = start_with_views(2, &["docks"]);
    repartition_docks(&mut harness, 6);
    harness.plan_stages = None;
    harness.execute_ddl(RETAIN_DOCKS);
    assert_eq!(list_dock_shapes(&harness), [(1, 1), (6, 6), (6, 1)]);
    let catalog = &harness.state.metadata.catalog;
    let item = catalog.find_item("public", "docks").unwrap();
    let expected_plan = tidemark_sql::optimizer::plan_stages(catalog, item, &Default::default());
    assert_eq!(harness.get_layout("docks").get_pending().unwrap().plan.as_deref(), expected_plan.as_ref());
}

#[test]
fn retained_history_gets_a_fourth_generation_and_no_fifth_follows() {
    let (mut harness, _) = start_with_views(2, &["docks"]);
    repartition_docks(&mut harness, 5);
    repartition_docks(&mut harness, 7);
    harness.execute_ddl(RETAIN_DOCKS);
    let expected_shapes = [(1, 1), (5, 5), (7, 7), (7, 1)];
    assert_eq!(list_dock_shapes(&harness), expected_shapes);
    repartition_docks(&mut harness, 9);
    assert_eq!(list_dock_shapes(&harness), expected_shapes);
    assert!(harness.get_layout("docks").get_pending().is_none());
}

#[test]
fn more_partitions_replace_the_generation_of_an_archive_only_after_a_reset() {
    let (mut harness, _) = start_with_views(2, &["docks"]);
    repartition_docks(&mut harness, 3);
    harness.execute_ddl(RETAIN_DOCKS);
    let created_at = harness.state.last_cut;
    // No worker reports the pending generation as hydrated.
    harness.silent.extend(harness.state.metadata.nodes.keys());
    repartition_docks(&mut harness, 8);
    let run_until = |harness: &mut Harness, timestamp| {
        while harness.state.last_cut < timestamp {
            harness.run_for(100);
            harness.leader.record_publication(harness.state.get_oracle_value(), &harness.state, harness.now_ms);
        }
        harness.get_layout("docks").get_pending().unwrap().get_range_count()
    };
    assert_eq!(run_until(&mut harness, created_at + 65_000), 3);
    harness.execute_ddl("ALTER MATERIALIZED VIEW docks RESET (RETAIN HISTORY)");
    assert_eq!(run_until(&mut harness, created_at + 70_000), 8);
}
