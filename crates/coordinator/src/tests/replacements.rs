//! The generations and the stages of replaced definitions.

use tidemark_catalog::metadata::MetadataChange;
use tidemark_catalog::{CatalogOp, HotKeys, Item, MaterializedView, Privilege, RestoreStep, StagedView, StagingOp};
use tidemark_protocol::history::ArchiveStatus;
use tidemark_repr::SqlState;
use tidemark_sql::optimizer::plan_stages;
use tidemark_timeline::{Hold, HoldKind};

use super::generations::{build_load, start_with_views};
use super::*;
use crate::stage_planning::{PlanRequest, list_ddl_requests};
use crate::state::RequestStatus;
use crate::upgrade::Upgrade;

impl Harness {
    fn get_view(&self, name: &str) -> std::sync::Arc<Item> {
        self.state.metadata.catalog.find_item("public", name).unwrap().clone()
    }

    /// Commits `sql` without staging, after the planning that precedes a request.
    fn execute_planned_ddl(&mut self, sql: &str) {
        let ChangeRequest::ExecuteDdl(operations) = self.bind_ddl(sql) else { panic!("{sql} is no DDL") };
        let is_partitioned_view = |kind: &_| self.leader.is_partitioned_view(&self.state.metadata, kind);
        for request in list_ddl_requests(&self.state.metadata, &operations, &is_partitioned_view) {
            self.leader.record_plan(request.compute_result(plan_stages), self.now_ms);
        }
        self.submit_request(ChangeRequest::ExecuteDdl(operations));
    }

    fn stage_view(&mut self, name: &str) {
        let mut item = Item::clone(&self.get_view(name));
        item.revision.definition_number += 1;
        let views = vec![StagedView::new(1, &item.into(), &self.state.metadata.catalog, true)];
        self.submit_request(ChangeRequest::ExecuteDdl(vec![CatalogOp::Staging(StagingOp::Start { views })]));
    }

    /// Commits `sql` as an earlier release did, and returns its timestamp.
    fn replay_earlier_ddl(&mut self, sql: &str) -> Timestamp {
        let ChangeRequest::ExecuteDdl(operations) = self.bind_ddl(sql) else { panic!("{sql} is no DDL") };
        let timestamp = self.commit_cut().timestamp;
        let metadata = std::sync::Arc::make_mut(&mut self.state.metadata);
        metadata.apply_change(&MetadataChange::Catalog(operations), timestamp).unwrap();
        timestamp
    }

    fn run_upgrade(&mut self) {
        self.leader = create_leader(&self.state, self.now_ms);
        self.leader.upgrade =
            Upgrade::plan_changes(&self.state, tidemark_sql::list_upgrade_operations, plan_stages).unwrap();
        self.commit_cut();
    }

    fn run_idle(&mut self, duration_ms: u64) {
        self.run_with_loads(duration_ms, |_, id, _| build_load(id, 1));
    }
}

fn replace_docks(query: &str) -> String {
    format!("CREATE OR REPLACE MATERIALIZED VIEW docks AS {query}")
}

#[test]
fn unused_stages_are_not_taken_after_their_input_has_lost_its_key() {
    let (mut harness, _) = start_with_views(2, &["docks"]);
    harness
        .execute_planned_ddl("CREATE MATERIALIZED VIEW names WITH (PARTITIONS = 2) AS SELECT DISTINCT dock FROM docks");
    let (catalog, item) = (harness.state.metadata.catalog.clone(), harness.get_view("names"));
    let unused = PlanRequest { catalog, item, hot_keys: HotKeys::new() }.compute_result(plan_stages);
    let keyed_plan = unused.plan.clone();
    harness.leader.record_plan(unused, harness.now_ms);
    harness.execute_planned_ddl(&replace_docks("SELECT dock, count(*) FROM scans GROUP BY dock, id"));
    harness.run_idle(1_000);
    let expected = plan_stages(&harness.state.metadata.catalog, &harness.get_view("names"), &HotKeys::new());
    assert_ne!(keyed_plan.as_deref(), expected.as_ref());
    assert_eq!(harness.get_layout("names").get_current().plan.as_deref(), expected.as_ref());
}

#[test]
fn a_view_that_could_not_be_split_is_split_after_its_replacement() {
    let (mut harness, _) = start_with_views(2, &[]);
    let options = "WITH (PARTITIONS = 2, RETAIN HISTORY FOR '1h')";
    harness.execute_planned_ddl(&format!(
        "CREATE MATERIALIZED VIEW docks {options} AS SELECT dock, 1::bigint AS count FROM scans"
    ));
    assert_eq!(harness.get_layout("docks").get_current().get_range_count(), 1);
    harness.execute_ddl(&replace_docks("SELECT dock, count(*) FROM scans GROUP BY 1"));
    harness.execute_ddl("ALTER MATERIALIZED VIEW docks SET (PARTITIONS = 4)");
    harness.run_idle(2_000);
    assert_eq!(harness.get_layout("docks").get_current().get_range_count(), 4);
}

#[test]
fn a_large_generation_outlives_the_default_history_of_a_third_replacement() {
    let (mut harness, _) = start_with_views(2, &["docks"]);
    for minimum in [1, 2] {
        harness
            .execute_ddl(&replace_docks(&format!("SELECT dock, count(*) FROM scans WHERE id > {minimum} GROUP BY 1")));
    }
    let run_with_large_views = |harness: &mut Harness, duration_ms| {
        harness.run_with_loads(duration_ms, |_, id, _| {
            let mut load = build_load(id, 1);
            load.statistics.state_bytes = 100 << 20;
            load
        });
        let layout = harness.get_layout("docks");
        (layout.list_generations()[0].id == 0, layout.get_pending().is_some())
    };
    run_with_large_views(&mut harness, 3_000);
    harness.stage_view("docks");
    assert_eq!(run_with_large_views(&mut harness, 6_000), (true, false));
    assert_eq!(run_with_large_views(&mut harness, 2_000), (false, true));
}

#[test]
fn an_upgrade_plans_each_generation_from_its_own_definition() {
    let (mut harness, _) = start_with_views(2, &[]);
    let query = "SELECT dock, count(*) FROM scans GROUP BY 1";
    harness.execute_planned_ddl(&format!("CREATE MATERIALIZED VIEW docks WITH (PARTITIONS = 2) AS {query}"));
    let (former, catalog) = (harness.get_view("docks"), harness.state.metadata.catalog.clone());
    // Another build has given the first definition another plan.
    let view = former.as_materialized_view().unwrap();
    let view = Box::new(MaterializedView { plan: view.plan.clone().project(vec![0, 1]), ..view.clone() });
    harness.submit_request(ChangeRequest::ExecuteDdl(vec![CatalogOp::RebindView { id: former.id, view }]));
    harness.execute_ddl("CREATE TABLE loads (dock int)");
    harness.execute_planned_ddl(&replace_docks("SELECT dock, count(*) FROM loads GROUP BY 1"));
    harness.execute_ddl("DROP TABLE scans");
    harness.stage_view("docks");
    harness.run_idle(200);
    assert_eq!(harness.get_layout("docks").list_generations().len(), 3);

    harness.run_upgrade();
    let upgraded = &harness.state.metadata.catalog;
    let definitions = Vec::from_iter(upgraded.list_former_definitions(former.id).map(|(_, item)| &item.kind));
    assert_eq!(definitions, [&former.kind]);
    let plans =
        harness.get_layout("docks").list_generations().iter().map(|generation| generation.plan.as_deref().cloned());
    let expected = [(&catalog, former), (upgraded, harness.get_view("docks"))]
        .map(|(catalog, item)| plan_stages(catalog, &item, &HotKeys::new()));
    assert_eq!(Vec::from_iter(plans), expected);
}

#[test]
fn an_upgrade_recovers_the_privileges_at_the_drop_of_a_former_input() {
    let (mut harness, _) = start_with_views(1, &[]);
    harness.replay_earlier_ddl("CREATE ROLE analyst");
    harness.replay_earlier_ddl("GRANT CREATE ON SCHEMA public TO analyst");
    for (name, is_revoked) in [("granted", false), ("revoked", true)] {
        let definition = format!("CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT");
        harness.replay_earlier_ddl("CREATE TABLE loads (id int)");
        harness.replay_earlier_ddl("GRANT SELECT ON loads TO analyst");
        harness.replay_earlier_ddl(&format!("{definition} id FROM loads"));
        let timestamp = harness.replay_earlier_ddl(&format!("ALTER MATERIALIZED VIEW {name} OWNER TO analyst"));
        harness.replay_earlier_ddl(&format!("{definition} 1 AS id"));
        if is_revoked {
            harness.replay_earlier_ddl("REVOKE SELECT ON loads FROM analyst");
        }
        harness.replay_earlier_ddl("DROP TABLE loads");
        let may_read = |harness: &Harness| {
            let earlier = harness.state.metadata.catalog.rewind_to(timestamp);
            earlier
                .check_item_privilege("analyst", earlier.find_item("public", name).unwrap(), Privilege::Select)
                .is_ok()
        };
        assert!(!may_read(&harness));
        harness.run_upgrade();
        assert_eq!(may_read(&harness), !is_revoked);
        assert!(harness.state.metadata.catalog.plan_summary_upgrade().is_empty());
    }
}

#[test]
fn an_upgrade_keeps_the_history_before_an_evicted_replacement() {
    let (mut harness, _) = start_with_views(1, &[]);
    harness.replay_earlier_ddl("CREATE MATERIALIZED VIEW docks WITH (RETAIN HISTORY FOR '1d') AS SELECT 1 AS id");
    let replaced_at = harness.replay_earlier_ddl(&replace_docks("SELECT 2 AS id"));
    let padding = "x".repeat(400_000);
    for index in 0..14 {
        harness.replay_earlier_ddl(&format!("CREATE OR REPLACE VIEW padding AS SELECT '{padding}{index}'::text"));
    }
    harness.run_idle(120_000);
    assert!(harness.state.metadata.catalog.get_history_since() > replaced_at);
    harness.run_upgrade();
    assert!(harness.get_view("docks").get_columns_timestamp() < replaced_at);
}

/// Runs `sql` while `docks` is in an endless first hydration. Returns whether its former definition stays for a replay.
fn keeps_unhydrated_definition(mut harness: Harness, sql: &str) -> bool {
    let view = harness.get_view("docks");
    let generation = harness.get_layout("docks").get_current().clone();
    let (partition, nodes) = generation.list_partitions(view.id).next().unwrap();
    let hydration = FrontierException {
        partition,
        upper: view.created_at + 1,
        is_hydrated: false,
        is_stopped: false,
        hydration_lag_ms: 0,
        skip_interval_ms: 0,
        is_first_hydration: true,
    };
    harness.exceptions.insert(nodes[0], vec![hydration]);
    harness.run_idle(1_000);
    harness.execute_ddl(sql);
    harness.run_idle(20_000);
    harness.state.metadata.catalog.list_former_definitions(view.id).next().is_some()
}

#[test]
fn a_first_hydration_is_abandoned_only_for_another_plan_of_a_view_that_is_not_restored() {
    let start_original = || {
        let (mut harness, _) = start_with_views(1, &[]);
        harness.execute_ddl("CREATE CLUSTER other");
        harness.execute_ddl("CREATE MATERIALIZED VIEW docks WITH (RETAIN HISTORY FOR '1d') AS SELECT 1 AS id");
        harness
    };
    let (original, mut restored) = (start_original(), Harness::new());
    restored.register_node("compute", Role::Compute);
    let item = RestoreStep::AddItem(Item::clone(&original.get_view("docks")).into());
    for step in [original.state.metadata.catalog.build_restore_start(), item, RestoreStep::Finish] {
        restored.submit_request(ChangeRequest::ExecuteDdl(vec![CatalogOp::Restore { backup_timestamp: 1, step }]));
    }
    let replacement = replace_docks("SELECT 2 AS id");
    let cases = [
        (original, replacement.as_str()),
        (restored, &replacement),
        (start_original(), "ALTER MATERIALIZED VIEW docks SET CLUSTER other"),
    ];
    assert_eq!(cases.map(|(harness, sql)| keeps_unhydrated_definition(harness, sql)), [false, true, true]);
}

#[test]
fn a_lagging_definition_stays_for_a_transaction_at_an_uncomputed_time_until_it_is_stalled() {
    for (has_transaction, expected) in [(false, [false, false]), (true, [true, false])] {
        let (mut harness, _) = start_with_views(1, &[]);
        let frontend = harness.register_node("frontend", Role::Frontend);
        harness.execute_ddl("CREATE MATERIALIZED VIEW docks AS SELECT 1 AS id");
        harness.run_idle(1_000);
        let (view, upper) = (harness.get_view("docks").id, harness.commit_cut().timestamp);
        let generation = harness.get_layout("docks").get_current().clone();
        let (partition, nodes) = generation.list_partitions(view).next().unwrap();
        let lag = FrontierException {
            partition,
            upper,
            is_hydrated: true,
            is_stopped: false,
            hydration_lag_ms: 0,
            skip_interval_ms: 0,
            is_first_hydration: false,
        };
        harness.exceptions.insert(nodes[0], vec![lag]);
        let hold = Hold::new_global(HoldKind::Transaction, harness.commit_cut().timestamp);
        let holds = Vec::from_iter(has_transaction.then_some(hold));
        harness.execute_ddl(&replace_docks("SELECT 2 AS id"));
        let has_definition = [10, 7].map(|duration_seconds| {
            for _ in 0..duration_seconds {
                harness.send_report(frontend, Report::Holds(holds.clone()));
                harness.run_idle(1_000);
            }
            harness.state.metadata.catalog.list_former_definitions(view).next().is_some()
        });
        assert_eq!(has_definition, expected);
    }
}

#[test]
fn a_replacement_is_refused_before_it_discards_a_definition_that_an_archive_needs() {
    for retained_view in ["docks", "dependent"] {
        let (mut harness, ingest_workers) = start_with_log();
        harness.register_node("compute", Role::Compute);
        harness.execute_ddl("CREATE MATERIALIZED VIEW docks AS SELECT 0 AS id");
        harness.execute_ddl("CREATE MATERIALIZED VIEW dependent AS SELECT id FROM docks");
        harness.execute_ddl(&format!("ALTER MATERIALIZED VIEW {retained_view} SET (RETAIN HISTORY FOR '1d')"));
        harness.run_idle(1_000);
        let (view, first_timestamp) = (harness.get_view("docks").id, harness.state.last_cut);
        let replace_view = |harness: &mut Harness, value: u32| {
            let request_id = harness.create_request_id();
            let request = harness.bind_ddl(&replace_docks(&format!("SELECT {value} AS id")));
            harness.leader.submit_request(request_id, request, harness.now_ms);
            harness.commit_cut();
            request_id
        };
        let get_result = |harness: &Harness, request_id| match harness.state.get_request_status(request_id) {
            RequestStatus::Handled(_, result) => Some(result.clone().map_err(|error| error.state)),
            _ => None,
        };
        let results = Vec::from_iter((1..=260).map(|value| {
            let request_id = replace_view(&mut harness, value);
            get_result(&harness, request_id)
        }));
        let (_, definition) = harness.state.metadata.catalog.find_definition_at(view, first_timestamp).unwrap();
        assert_eq!(definition.revision.definition_number, 0);
        assert_eq!(results[..250], [Some(Ok(())); 250]);
        assert_eq!(results[250..], [Some(Err(SqlState::PROGRAM_LIMIT_EXCEEDED)); 10]);

        // A new leader defers the request until it has the holds, which current archives have advanced.
        harness.leader = create_leader(&harness.state, harness.now_ms);
        let request_id = replace_view(&mut harness, 261);
        assert_eq!(get_result(&harness, request_id), None);
        let archive = harness.state.metadata.catalog.list_archives().next().unwrap();
        let status = ArchiveStatus { upper: harness.state.last_cut, ..Default::default() };
        for node in ingest_workers {
            harness
                .send_report(node, Report::Archives { statuses: [(archive, status)].into(), is_history_full: false });
        }
        harness.run_idle(1_000);
        assert_eq!(get_result(&harness, request_id), Some(Ok(())));
        for value in 262..280 {
            let request_id = replace_view(&mut harness, value);
            assert_eq!(get_result(&harness, request_id), Some(Ok(())));
        }
    }
}
