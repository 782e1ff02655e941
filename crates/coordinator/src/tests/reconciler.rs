//! The order and the admission of operations, with reported capacities and sizes.

use std::sync::Arc;

use tidemark_protocol::load::PartitionSize;
use tidemark_protocol::operation::{Cause, OperationDescription, WaitReason};
use tidemark_repr::PartitionId;
use tidemark_timeline::Lane;

use super::generations::{build_load, start_with_views};
use super::*;
use crate::loads::Period;

pub(super) fn build_capacity(core_mask: u64, used_millicores: u32) -> NodeCapacity {
    let max_millicores = 1000 * core_mask.count_ones();
    NodeCapacity { core_mask: vec![core_mask], max_millicores, used_millicores, available_bytes: u64::MAX }
}

fn build_exception(partition: PartitionId, is_hydrated: bool) -> FrontierException {
    FrontierException {
        partition,
        upper: 1,
        is_hydrated,
        is_stopped: false,
        hydration_lag_ms: 0,
        skip_interval_ms: 0,
        is_first_hydration: false,
    }
}

impl Harness {
    /// Reports the capacity of `node`. Unless a test has reported otherwise, it has no data and unlimited memory.
    pub(super) fn report_capacity(&mut self, node: NodeId) {
        let capacity = self.capacities.get(&node).cloned().unwrap_or_else(|| build_capacity(0xff, 0));
        self.send_report(node, Report::Capacity(capacity));
        if self.leader.get_loads().memory.find_free_bytes(node).is_none() {
            self.send_report(node, Report::Loads { loads: Vec::new(), free_bytes: u64::MAX });
        }
        if !self.leader.get_loads().nodes.has_sizes(node) {
            self.send_report(node, Report::Sizes(BTreeMap::new()));
        }
    }

    /// Lets every ingest worker report this size and rate for each partition of `scans`.
    fn report_scans(&mut self, live_bytes: u64, change_bytes_per_second: u64) {
        let metadata = self.state.metadata.clone();
        let size = PartitionSize { live_bytes, history_bytes: 0, change_bytes_per_second };
        for node in metadata.list_nodes(Role::Ingest) {
            let partitions = metadata.list_partitions(metadata.catalog.find_item("public", "scans").unwrap().id);
            self.send_report(node.id, Report::Sizes(partitions.map(|partition| (partition, size)).collect()));
        }
    }

    fn list_operations(&self) -> Vec<OperationDescription> {
        self.leader.describe_cluster(&self.state, NodeId(1), 1).operations
    }

    fn list_states(&self) -> Vec<(Cause, Option<WaitReason>)> {
        self.list_operations().iter().map(|operation| (operation.cause, operation.wait.map(|wait| wait.0))).collect()
    }

    fn list_replicas(&self) -> BTreeSet<(PartitionId, NodeId)> {
        let partitions = self.state.metadata.list_view_partitions();
        partitions.flat_map(|(partition, nodes)| nodes.iter().map(move |node| (partition, *node))).collect()
    }

    /// Completes the existing replicas of views, and runs for `duration_ms` in which no further one hydrates.
    fn run_without_hydration(&mut self, duration_ms: u64) {
        let hydrated = self.list_replicas();
        for _ in 0..duration_ms / 10 {
            self.exceptions.clear();
            for (partition, node) in self.list_replicas().difference(&hydrated) {
                self.exceptions.entry(*node).or_default().push(build_exception(*partition, false));
            }
            self.commit_cut();
        }
    }
}

/// Starts four compute workers with two replicas of each of `views`, and three ingest workers with 4 GiB of `scans`.
fn start_with_replicas(views: &[&str]) -> (Harness, Vec<NodeId>, [NodeId; 3]) {
    let (mut harness, ingest_workers) = start_with_log();
    let create =
        tidemark_catalog::CatalogOp::CreateCluster { name: "main".into(), replication_factor: 2, if_not_exists: false };
    harness.submit_request(ChangeRequest::ExecuteDdl(vec![create]));
    let workers = harness.add_workers_and_views(4, views);
    harness.run_for(3_000);
    harness.report_scans(4 << 30, 0);
    (harness, workers, ingest_workers)
}

#[test]
fn nodes_share_the_cores_that_their_masks_have_in_common() {
    let mut harness = Harness::new();
    let quota = NodeCapacity { max_millicores: 1000, ..build_capacity(0xf0, 200) };
    let capacities = [
        build_capacity(0b1, 600),
        build_capacity(0b10, 100),
        build_capacity(0b1111, 800),
        quota,
        build_capacity(0xf0, 3300),
    ];
    let nodes = ["a", "b", "c", "d", "e"].map(|name| harness.register_node(name, Role::Compute));
    harness.capacities.extend(nodes.into_iter().zip(capacities));
    harness.commit_cut();
    let mut metadata = tidemark_catalog::metadata::Metadata::clone(&harness.state.metadata);
    let list_used_millicores = |metadata: &_| {
        let usages = harness.leader.get_loads().nodes.compute_core_usage(metadata, Period::Recent);
        nodes.map(|node| usages[&node].used_millicores)
    };
    assert_eq!(list_used_millicores(&metadata), [600, 100, 800, 200, 3300]);
    for node in std::sync::Arc::make_mut(&mut metadata.nodes).values_mut() {
        std::sync::Arc::make_mut(node).address = format!("host:{}", node.id);
    }
    assert_eq!(list_used_millicores(&metadata), [800, 300, 1500, 500, 3500]);
}

#[test]
fn a_split_waits_until_its_targets_have_cores_for_both_generations() {
    let (mut harness, workers) = start_with_views(2, &["docks"]);
    let measure = |_: &str, id, count| build_load(id, 650 / count);
    harness.capacities.extend(workers.iter().map(|node| (*node, build_capacity(0b1, 650))));
    harness.run_with_loads(20_000, measure);
    assert_eq!(harness.list_states(), [(Cause::HighCost, Some(WaitReason::Cpu))]);
    harness.capacities.extend(workers.iter().map(|node| (*node, build_capacity(0b11, 650))));
    harness.run_with_loads(3_000, measure);
    assert_eq!((harness.get_layout("docks").get_current().get_range_count(), harness.list_states()), (2, vec![]));
}

#[test]
fn only_the_split_of_an_overloaded_view_reads_from_saturated_sources() {
    let (mut harness, _, ingest_workers) = start_with_replicas(&["expensive", "overloaded"]);
    harness.capacities.extend(ingest_workers.map(|node| (node, build_capacity(0b11, 1900))));
    harness
        .run_with_loads(5_000, |view, id, count| build_load(id, if view == "expensive" { 500 } else { 1500 } / count));
    let counts = ["expensive", "overloaded"].map(|view| harness.get_layout(view).get_current().get_range_count());
    assert_eq!((counts, harness.list_states()), ([1, 2], vec![(Cause::HighCost, Some(WaitReason::Cpu))]));
}

#[test]
fn the_split_of_an_overloaded_view_does_not_overload_another_worker() {
    let (mut harness, workers) = start_with_views(2, &["docks"]);
    harness.capacities.extend([(workers[0], build_capacity(0b1, 1000)), (workers[1], build_capacity(0b1, 650))]);
    harness.run_with_loads(5_000, |_, id, count| build_load(id, 3000 / count));
    assert_eq!(harness.list_states(), [(Cause::Overload, Some(WaitReason::Cpu))]);
    harness.capacities.insert(workers[1], build_capacity(0b1, 50));
    harness.run_with_loads(8_000, |_, id, count| build_load(id, 3000 / count));
    assert_eq!(harness.get_layout("docks").get_current().get_range_count(), 2);
}

#[test]
fn a_view_that_is_behind_is_not_split_onto_a_worker_that_is_as_busy_at_any_write_rate() {
    for (view_millicores, used_millicores) in [(460, 460), (650, 300), (950, 950)] {
        let (mut harness, workers) = start_with_views(2, &["docks", "gates"]);
        harness.capacities.extend(workers.iter().map(|node| (*node, build_capacity(0b1, used_millicores))));
        for (partition, node) in harness.list_replicas() {
            harness.exceptions.insert(node, vec![build_exception(partition, true)]);
        }
        harness.run_with_loads(5_000, |_, id, count| build_load(id, view_millicores / count));
        assert_eq!(
            harness.list_states(),
            [(Cause::Overload, Some(WaitReason::Cpu)); 2],
            "{view_millicores} millicores"
        );
    }
}

#[test]
fn a_drain_waits_neither_for_a_view_that_never_hydrates_nor_for_a_pending_generation() {
    for sql in ["CREATE MATERIALIZED VIEW endless AS TABLE scans", "ALTER MATERIALIZED VIEW docks SET (PARTITIONS = 2)"]
    {
        let (mut harness, workers) = start_with_views(2, &["docks"]);
        let hydrated = harness.list_replicas().first().unwrap().0;
        harness.execute_ddl(sql);
        for cut_index in 0..3_000 {
            harness.exceptions.clear();
            for (partition, node) in harness.list_replicas().into_iter().filter(|(id, _)| *id != hydrated) {
                harness.exceptions.entry(node).or_default().push(build_exception(partition, false));
            }
            if cut_index == 200 {
                assert_ne!(harness.count_replicas([workers[1]]), [0], "{sql}");
                harness.submit_request(ChangeRequest::Drain("w1".into()));
            }
            harness.commit_cut();
        }
        assert_eq!(harness.count_replicas([workers[1]]), [0], "{sql}");
    }
}

#[test]
fn a_replica_in_an_endless_step_leaves_once_it_has_no_held_time() {
    let (mut harness, workers) = start_with_views(2, &["docks"]);
    let (partition, node) = *harness.list_replicas().first().unwrap();
    for worker in workers {
        let replica = FrontierException { upper: harness.state.last_cut, ..build_exception(partition, worker == node) };
        harness.exceptions.insert(worker, vec![replica]);
    }
    harness.submit_request(ChangeRequest::Drain(harness.state.metadata.nodes[&node].name.clone()));
    for (duration_ms, expected) in [(55_000, 1), (10_000, 0)] {
        harness.run_with_loads(duration_ms, |_, id, _| build_load(id, 0));
        assert_eq!(harness.count_replicas([node]), [expected]);
    }
}

#[test]
fn workers_that_share_two_cores_split_a_saturated_view_only_if_the_second_core_is_free() {
    for (used_millicores, expected) in [(600, true), (1_800, false)] {
        let (mut harness, workers) = start_with_views(6, &["docks"]);
        let (partition, node) = *harness.list_replicas().first().unwrap();
        let mut metadata = tidemark_catalog::metadata::Metadata::clone(&harness.state.metadata);
        for worker in workers {
            Arc::make_mut(Arc::make_mut(&mut metadata.nodes).get_mut(&worker).unwrap()).address =
                format!("shared:{}", worker.0);
            harness.capacities.insert(worker, build_capacity(0b11, if worker == node { used_millicores } else { 0 }));
        }
        harness.state.metadata = metadata.into();
        harness.send_report(node, Report::Utilizations([(partition, 100)].into()));
        harness.run_with_loads(5_000, |_, id, count| build_load(id, 500 / count));
        assert_eq!(harness.get_layout("docks").get_current().get_range_count() > 1, expected);
    }
}

#[test]
fn the_partitions_option_splits_an_overloaded_view_on_busy_workers() {
    let (mut harness, workers) = start_with_views(2, &["docks"]);
    harness.capacities.extend([(workers[0], build_capacity(0b1, 1000)), (workers[1], build_capacity(0b1, 650))]);
    harness.run_with_loads(5_000, |_, id, count| build_load(id, 1200 / count));
    assert_eq!(harness.list_states(), [(Cause::Overload, Some(WaitReason::Cpu))]);
    harness.execute_ddl("ALTER MATERIALIZED VIEW docks SET (PARTITIONS = 2)");
    harness.run_with_loads(5_000, |_, id, count| build_load(id, 1200 / count));
    assert_eq!((harness.get_layout("docks").get_current().get_range_count(), harness.list_states()), (2, vec![]));
}

#[test]
fn rebuilds_run_in_turn_on_saturated_sources_and_an_endless_one_blocks_no_other() {
    let (mut harness, workers, ingest_workers) = start_with_replicas(&["a", "b", "c", "d", "e", "f"]);
    harness.report_scans(256 << 20, 0);
    harness.capacities.extend(ingest_workers.map(|node| (node, build_capacity(0b1, 1000))));
    harness.silent.insert(workers[0]);
    let [running, waiting] = [None, Some(WaitReason::Cpu)].map(|wait| (Cause::LostRedundancy, wait));
    harness.run_without_hydration(5_000);
    assert_eq!(harness.list_states(), [running, waiting, waiting]);
    // A new leader learns of the running rebuild from the workers.
    harness.leader = create_leader(&harness.state, harness.now_ms);
    harness.report_scans(256 << 20, 0);
    harness.run_for(3_000);
    assert_eq!(harness.list_states(), [(Cause::Hydration, None), waiting, waiting]);
    harness.run_without_hydration(5_000);
    assert_eq!(harness.list_states(), [running, waiting]);
    harness.run_for(60_000);
    assert_eq!((harness.list_states(), harness.count_replicas([workers[0]])), (vec![running], [0]));
}

#[test]
fn a_generation_is_built_in_one_lane_after_the_other() {
    let (mut harness, ..) = start_with_replicas(&["docks"]);
    harness.report_scans(1 << 20, 0);
    harness.execute_ddl("ALTER MATERIALIZED VIEW docks SET (PARTITIONS = 2)");
    harness.run_without_hydration(3_000);
    assert_eq!(harness.list_states(), [(Cause::PartitionsOption, None), (Cause::MissingLane, Some(WaitReason::Lane))]);
    assert_eq!(harness.list_operations()[0].lane, Some(Lane::First));
    harness.run_without_hydration(3_000);
    let lanes = Vec::from_iter(harness.list_operations().iter().map(|operation| (operation.lane, operation.wait)));
    assert_eq!((lanes, harness.get_layout("docks").get_current().id), (vec![(Some(Lane::Second), None)], 0));
    harness.run_without_hydration(1_000);
    assert_eq!((harness.get_layout("docks").get_current().replicas.concat().len(), harness.list_states()), (4, vec![]));
}

#[test]
fn a_drain_pauses_when_lag_rises_and_continues_beside_a_view_that_stays_behind() {
    let (mut harness, workers) = start_with_views(2, &["slow", "drained"]);
    harness.run_for(1_000);
    let (partition, _) = harness.list_replicas().into_iter().find(|(_, node)| *node == workers[0]).unwrap();
    harness.exceptions.insert(workers[0], vec![build_exception(partition, true)]);
    harness.submit_request(ChangeRequest::Drain("w1".into()));
    harness.run_for(19_000);
    assert_eq!(harness.list_states(), [(Cause::Drain, Some(WaitReason::Lag))]);
    harness.run_for(3_000);
    assert_eq!(harness.count_replicas([workers[1]]), [0]);
}

#[test]
fn a_drain_has_half_of_the_time_beside_a_view_that_is_late_intermittently() {
    let names: Vec<_> = (0..20).map(|index| format!("v{index}")).collect();
    let (mut harness, _) = start_with_log();
    let workers = harness.add_workers_and_views(2, &Vec::from_iter(names.iter().map(String::as_str)));
    harness.run_for(3_000);
    // Snapshots of this size run one at a time.
    harness.report_scans(4 << 30, 0);
    let (partition, _) = harness.list_replicas().into_iter().find(|(_, node)| *node == workers[0]).unwrap();
    harness.submit_request(ChangeRequest::Drain("w1".into()));
    for _ in 0..20 {
        harness.exceptions.insert(workers[0], vec![build_exception(partition, true)]);
        harness.run_for(500);
        harness.exceptions.clear();
        harness.run_for(1_000);
    }
    assert_eq!(harness.count_replicas([workers[1]]), [0]);
}

#[test]
fn a_log_is_replaced_only_on_a_worker_with_memory_for_it() {
    let (mut harness, [_, _, lost]) = start_with_log();
    harness.execute_ddl("CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2");
    harness.initialize_logs();
    let small = harness.register_node("small", Role::Ingest);
    harness.report_scans(10 << 20, 0);
    harness.send_report(small, Report::Loads { loads: Vec::new(), free_bytes: 20 << 20 });
    harness.silent.insert(lost);
    harness.run_for(7_000);
    // The empty default log and one of the others fit.
    assert_eq!(harness.count_replicas([small]), [2]);
    assert_eq!(harness.list_states().last(), Some(&(Cause::LostRedundancy, Some(WaitReason::ReservedMemory))));
    harness.send_report(small, Report::Loads { loads: Vec::new(), free_bytes: 8 << 20 });
    harness.run_for(20_000);
    assert_eq!(harness.list_states(), [(Cause::LostRedundancy, Some(WaitReason::Memory))]);
    let large = harness.register_node("large", Role::Ingest);
    harness.run_for(2_000);
    assert_eq!((harness.count_replicas([small, large]), harness.list_states()), ([2, 1], vec![]));
}

#[test]
fn the_history_of_a_log_does_not_keep_it_from_a_worker_with_memory_for_its_rows() {
    let (mut harness, workers @ [_, _, lost]) = start_with_log();
    harness.execute_ddl("CREATE TABLE scans (id int PRIMARY KEY)");
    harness.initialize_logs();
    let spare = harness.register_node("spare", Role::Ingest);
    let metadata = harness.state.metadata.clone();
    let table = metadata.catalog.list_items().find(|item| item.as_table().is_some()).unwrap();
    let size = PartitionSize { live_bytes: 2 << 20, history_bytes: 350 << 20, change_bytes_per_second: 0 };
    for node in workers {
        harness.send_report(node, Report::Sizes(metadata.list_partitions(table.id).map(|id| (id, size)).collect()));
    }
    harness.send_report(spare, Report::Loads { loads: Vec::new(), free_bytes: 200 << 20 });
    harness.silent.insert(lost);
    harness.run_for(7_000);
    assert_eq!(harness.count_replicas([spare]), [1]);
}

#[test]
fn a_second_replica_is_not_placed_on_a_host_without_memory() {
    let (mut harness, workers, _) = start_with_replicas(&["docks"]);
    let capacity = NodeCapacity { available_bytes: 1 << 20, ..build_capacity(0xff, 0) };
    harness.capacities.extend(workers.iter().map(|node| (*node, capacity.clone())));
    harness.run_with_loads(1_000, |_, id, _| {
        let mut load = build_load(id, 1);
        load.statistics.state_bytes = 2 << 20;
        load
    });
    harness.silent.insert(harness.get_layout("docks").get_current().replicas[0][0]);
    harness.run_for(5_000);
    assert_eq!(harness.list_states(), [(Cause::LostRedundancy, Some(WaitReason::Memory))]);
    assert_eq!(harness.list_replicas().len(), 1);
    harness.capacities.clear();
    harness.run_for(2_000);
    assert_eq!((harness.list_replicas().len(), harness.list_states()), (2, vec![]));
}

#[test]
fn uneven_and_drifting_costs_move_nothing_while_no_worker_is_short_of_cores() {
    let names: Vec<_> = (0..40).map(|index| format!("v{index}")).collect();
    let (mut harness, workers) = start_with_views(4, &Vec::from_iter(names.iter().map(String::as_str)));
    harness.capacities.extend(workers.into_iter().zip([3500, 1000, 2000, 3000].map(|used| build_capacity(0xff, used))));
    let version = harness.state.metadata.version;
    for round in 0..8 {
        harness.run_with_loads(3_000, |_, id, _| build_load(id, 20 + 20 * ((id.collection.0 + round) % 4)));
    }
    assert_eq!((harness.state.metadata.version, harness.list_states()), (version, vec![]));
}

#[test]
fn a_new_view_gets_its_partitions_from_the_size_and_the_sustained_rate_of_its_inputs() {
    let (mut harness, _) = start_with_log();
    harness.add_workers_and_views(8, &[]);
    let mut list_counts = |live_bytes, change_bytes_per_second, duration_seconds| {
        for _ in 0..duration_seconds {
            harness.run_for(1_000);
            harness.report_scans(live_bytes, change_bytes_per_second);
        }
        let queries = [
            "id, dock + id AS total FROM scans",
            "dock, count(*) FROM scans GROUP BY 1",
            "id FROM scans WHERE dock = 7",
        ];
        queries.map(|query| {
            let request = harness.bind_ddl(&format!("CREATE MATERIALIZED VIEW docks AS SELECT {query}"));
            let ChangeRequest::ExecuteDdl(operations) = &request else { unreachable!() };
            for request in harness.list_ddl_requests(operations) {
                harness.leader.record_plan(request.compute_result(harness.plan_stages.unwrap()), harness.now_ms);
            }
            harness.submit_request(request);
            let range_count = harness.get_layout("docks").get_current().get_range_count();
            harness.execute_ddl("DROP MATERIALIZED VIEW docks");
            range_count
        })
    };
    assert_eq!(list_counts(2 << 30, 0, 1), [4, 1, 1]);
    assert_eq!(list_counts(1 << 20, 60 << 20, 2), [1, 1, 1]);
    assert_eq!(list_counts(1 << 20, 60 << 20, 60), [4, 4, 1]);
}

#[test]
fn a_cheap_view_that_is_behind_is_not_split_while_lag_rises() {
    let (mut harness, workers) = start_with_views(2, &["docks"]);
    let (partition, _) = harness.list_replicas().pop_first().unwrap();
    harness.exceptions.insert(workers[0], vec![build_exception(partition, true)]);
    harness.run_with_loads(5_000, |_, id, count| build_load(id, 300 / count));
    assert_eq!(harness.list_states(), [(Cause::HighCost, Some(WaitReason::Lag))]);
    harness.run_with_loads(2_000, |_, id, count| build_load(id, 600 / count));
    assert_eq!(harness.get_layout("docks").get_current().get_range_count(), 2);
}
