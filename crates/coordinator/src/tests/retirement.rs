//! A former member of a log stays while a majority of the present ones lacks archived times.

use tidemark_protocol::history::ArchiveStatus;

use super::*;

#[test]
fn a_retiring_replica_stays_while_a_complete_copy_is_far_behind() {
    let (mut harness, [current, cut_off, leaving]) = start_with_log();
    harness.register_node("compute", Role::Compute);
    harness.execute_ddl("CREATE MATERIALIZED VIEW v WITH (RETAIN HISTORY FOR '1h') AS SELECT 1 AS a");
    harness.initialize_logs();
    let (successor, archive) =
        (harness.register_node("d", Role::Ingest), harness.state.metadata.catalog.list_archives().next().unwrap());
    let report_upper = |harness: &mut Harness, node, lag_ms: u64| {
        let status = ArchiveStatus { upper: harness.state.last_cut - lag_ms, is_complete: true, ..Default::default() };
        harness.send_report(node, Report::Archives { statuses: [(archive, status)].into(), is_history_full: false });
    };
    for (node, lag_ms) in [(current, 0), (cut_off, 120_000), (leaving, 0)] {
        report_upper(&mut harness, node, lag_ms);
    }
    harness.silent.insert(leaving);
    harness.run_for(7000);
    let log = harness.state.metadata.logs[&LogId(0)].clone();
    assert!(log.replicas.contains(&successor));
    harness.silent.insert(successor);
    harness.run_for(3000);
    let status = LogStatus {
        awaited_peers: Vec::new(),
        has_failed: false,
        log: LogId(0),
        recoverable_timestamp: 0,
        is_leader: true,
        confirmed_version: Some(log.membership_version),
    };
    harness.send_report(current, Report::LogStatus(status));
    harness.run_for(1000);
    assert_eq!(harness.state.metadata.logs[&LogId(0)].retiring, [leaving]);
    report_upper(&mut harness, cut_off, 30_000);
    harness.run_for(1000);
    assert_eq!(harness.state.metadata.logs[&LogId(0)].retiring, []);
}
