//! The end of write limits whose views cannot be measured.

use tidemark_protocol::backpressure::{TableUsage, WriteLimit, WriteUsage};

use super::*;

#[test]
fn a_limit_outlasts_a_pause_of_its_views_but_not_the_loss_of_their_worker_or_their_input() {
    for role in [Role::Compute, Role::Ingest] {
        let (mut harness, _) = start_with_log();
        let frontend = harness.register_node("frontend", Role::Frontend);
        harness.register_node("compute", Role::Compute);
        harness.execute_ddl("CREATE TABLE scans (id int PRIMARY KEY)");
        for name in ["first", "second"] {
            harness.execute_ddl(&format!("CREATE MATERIALIZED VIEW {name}_view AS SELECT count(*) FROM scans"));
        }
        let ids = Vec::from_iter(harness.state.metadata.catalog.list_items_in_dependency_order().map(|item| item.id));
        harness.silent = harness.state.metadata.list_nodes(role).map(|node| node.id).collect();
        harness.run_for(1_500);
        // The leader adopts the limit that the frontend reports.
        let limit = WriteLimit { rows_per_second: 100.0, capacity: 100.0, views: ids[1..].to_vec() };
        let tables = [(ids[0], TableUsage { row_count: 8, commit_count: 8, has_waited: true })].into();
        let mut usage = WriteUsage { node: frontend, sequence: 0, tables, limits: [(ids[0], limit)].into() };
        while !harness.leader.record_write_usage(&usage).is_empty() && usage.sequence < 300 {
            usage.sequence += 1;
            harness.run_for(100);
        }
        assert!(
            (100..200).contains(&usage.sequence),
            "without {role}, the limit has lasted {} reports",
            usage.sequence
        );
    }
}
