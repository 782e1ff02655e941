//! A command is bounded in size, and building it plans nothing.

use super::*;
use crate::stage_planning::{PlanRequest, StagePlanner, list_ddl_requests};

impl Harness {
    pub(super) fn list_ddl_requests(&self, operations: &[tidemark_catalog::CatalogOp]) -> Vec<PlanRequest> {
        let metadata = &self.state.metadata;
        list_ddl_requests(metadata, operations, &|kind| self.leader.is_partitioned_view(metadata, kind))
    }
}

const DEFINITION: &str =
    "CREATE MATERIALIZED VIEW docks WITH (PARTITIONS = 2) AS SELECT dock, count(*) FROM scans GROUP BY 1";

fn start_with_table() -> Harness {
    let mut harness = Harness::new();
    harness.register_node("w", Role::Compute);
    harness.execute_ddl("CREATE TABLE scans (id int PRIMARY KEY, dock int, note text)");
    harness
}

fn list_range_counts(harness: &Harness) -> Vec<u32> {
    let generations = harness.state.metadata.layouts.values().flat_map(|layout| layout.list_generations());
    generations.map(|generation| generation.get_range_count()).collect()
}

/// Runs `sql` and returns the SQLSTATE of its refusal.
fn find_refusal(harness: &mut Harness, sql: &str) -> Option<String> {
    let request_id = harness.create_request_id();
    harness.leader.submit_request(request_id, harness.bind_ddl(sql), harness.now_ms);
    harness.commit_cut();
    let RequestStatus::Handled(_, result) = harness.state.get_request_status(request_id) else { panic!("{sql}") };
    result.as_ref().err().map(|error| error.state.to_string())
}

#[test]
fn cuts_commit_while_a_view_is_planned_and_also_after_a_change_of_leader() {
    let mut harness = start_with_table();
    harness.plan_stages = None;
    harness.execute_ddl(DEFINITION);
    harness.leader = create_leader(&harness.state, harness.now_ms);
    harness.run_for(2_000);
    assert_eq!(list_range_counts(&harness), [1]);
    harness.plan_stages = Some(tidemark_sql::optimizer::plan_stages);
    harness.commit_cut();
    assert_eq!(list_range_counts(&harness), [1, 2]);
}

#[test]
fn a_view_that_is_planned_before_its_creation_starts_with_its_partitions() {
    let mut harness = start_with_table();
    let ChangeRequest::ExecuteDdl(operations) = harness.bind_ddl(DEFINITION) else { unreachable!() };
    let request = harness.list_ddl_requests(&operations).remove(0);
    harness.execute_ddl("CREATE TABLE concurrent (n int)");
    harness.leader.record_plan(request.compute_result(tidemark_sql::optimizer::plan_stages), harness.now_ms);
    harness.submit_request(ChangeRequest::ExecuteDdl(operations));
    assert_eq!(list_range_counts(&harness), [2]);
}

#[test]
fn retained_history_gets_its_generation_in_the_cut_of_the_ddl_and_keeps_it() {
    for is_planned_before in [true, false] {
        let mut harness = start_with_table();
        harness.execute_ddl(DEFINITION);
        harness.run_for(1_000);
        let request = harness.bind_ddl("ALTER MATERIALIZED VIEW docks SET (RETAIN HISTORY FOR '1 hour')");
        let ChangeRequest::ExecuteDdl(operations) = &request else { unreachable!() };
        for request in harness.list_ddl_requests(operations).into_iter().filter(|_| is_planned_before) {
            harness.leader.record_plan(request.compute_result(tidemark_sql::optimizer::plan_stages), harness.now_ms);
        }
        harness.submit_request(request);
        let altered_at = harness.state.last_cut;
        harness.run_for(2_000);
        let mut generations = harness.state.metadata.layouts.values().flat_map(|layout| layout.list_generations());
        let generation = generations.find(|generation| generation.created_at == altered_at).unwrap();
        assert_eq!(generation.get_range_count(), 2);
    }
}

#[test]
fn oversized_stages_are_not_proposed() {
    let mut harness = start_with_table();
    let readers = ["TABLE long"; 10].join(" UNION ALL ");
    let query = format!("WITH long AS (SELECT id FROM scans WHERE note <> repeat('y', 1000000)) {readers}");
    harness.execute_ddl(&format!("CREATE MATERIALIZED VIEW wide WITH (PARTITIONS = 4) AS {query}"));
    harness.run_for(1_000);
    assert_eq!(list_range_counts(&harness), [1]);
    assert!(harness.leader.take_plan_request().is_none());
}

#[test]
fn concurrent_ddl_is_spread_over_commands_and_a_full_catalog_can_only_shrink() {
    let mut harness = Harness::new();
    let format_definition = |index| format!("CREATE VIEW v{index} AS SELECT repeat('y', 4100000) AS text");
    for index in 0..32 {
        let request_id = harness.create_request_id();
        harness.leader.submit_request(request_id, harness.bind_ddl(&format_definition(index)), harness.now_ms);
    }
    let mut item_counts = Vec::new();
    for _ in 0..7 {
        harness.commit_cut();
        item_counts.push(harness.state.metadata.catalog.list_items().count());
    }
    assert_eq!(item_counts, [5, 10, 15, 20, 25, 30, 32]);
    assert_eq!(find_refusal(&mut harness, &format_definition(32)).as_deref(), Some("54000"));
    assert_eq!(find_refusal(&mut harness, "DROP VIEW v7"), None);
    assert_eq!(find_refusal(&mut harness, &format_definition(32)), None);
}

#[tokio::test]
async fn a_small_view_is_planned_before_and_beside_a_large_one() {
    static LARGE_VIEW_BARRIER: std::sync::Barrier = std::sync::Barrier::new(2);
    let harness = start_with_table();
    let large =
        DEFINITION.replace("docks", "large").replace("GROUP", &format!("WHERE note = '{}' GROUP", "x".repeat(1 << 16)));
    let operations = [large.as_str(), DEFINITION].map(|sql| match harness.bind_ddl(sql) {
        ChangeRequest::ExecuteDdl(operations) => operations,
        _ => unreachable!(),
    });
    let Ok([small, large]) = <[_; 2]>::try_from(harness.list_ddl_requests(&operations.concat())) else {
        panic!("expected two requests")
    };
    assert_eq!(small.item.name.item, "docks");
    let planner =
        StagePlanner::new(|_, item, _| (item.name.item == "large").then(|| LARGE_VIEW_BARRIER.wait()).and(None));
    let plan_small_view = async {
        planner.plan_view(small).await;
        LARGE_VIEW_BARRIER.wait();
    };
    tokio::join!(biased; planner.plan_view(large), plan_small_view);
}

#[test]
fn large_ddl_must_fit_the_memory_limit_of_every_node() {
    let mut harness = Harness::new();
    let register_worker = |harness: &mut Harness, limit_mib: u64| {
        let registration = Registration::new("small", Role::Ingest, "small:1");
        let registration = Registration { memory_limit_bytes: Some(limit_mib << 20), ..registration };
        harness.submit_request(ChangeRequest::Register(registration));
    };
    let format_definition = |index| format!("CREATE VIEW v{index} AS SELECT repeat('y', 4000000) AS text");
    register_worker(&mut harness, 128);
    let view_count = (0..20).position(|index| find_refusal(&mut harness, &format_definition(index)).is_some()).unwrap();
    assert!(view_count > 0);
    assert_eq!(find_refusal(&mut harness, &format_definition(view_count)).as_deref(), Some("53200"));
    assert_eq!(find_refusal(&mut harness, "CREATE TABLE scans (id int)"), None);
    register_worker(&mut harness, 256);
    assert_eq!(find_refusal(&mut harness, &format_definition(view_count)), None);
}
