//! The creation of logs, the replacement of their members, and the refusal of drains.

use tidemark_catalog::metadata::LogDescriptor;

use super::*;

const LOG: LogId = LogId(0);
/// Longer than `--log-replacement-timeout` and the interval between reviews of the placement.
const REPLACEMENT_DURATION_MS: u64 = 7000;

impl Harness {
    /// Makes a cut name each log.
    pub(super) fn initialize_logs(&mut self) {
        for (&log, descriptor) in self.state.metadata.logs.clone().iter() {
            let head = LogHead { log, position: build_position(1), tables: Vec::new() };
            self.send_report(descriptor.replicas[0], Report::LogHead(head));
        }
        self.commit_cut();
    }

    fn get_log(&self) -> LogDescriptor {
        self.state.metadata.logs[&LOG].clone()
    }

    fn lose_node(&mut self, node: NodeId) {
        self.silent.insert(node);
        self.run_for(REPLACEMENT_DURATION_MS);
    }

    fn report_status(&mut self, node: NodeId, recoverable_timestamp: Timestamp, confirmed_version: Option<u64>) {
        let status = LogStatus {
            log: LOG,
            recoverable_timestamp,
            is_leader: true,
            confirmed_version,
            awaited_peers: Vec::new(),
            has_failed: false,
        };
        self.send_report(node, Report::LogStatus(status));
        self.run_for(600);
    }

    /// Returns the message of the refusal, if there is one.
    fn try_drain(&mut self, name: &str) -> Option<String> {
        let request_id = self.create_request_id();
        self.leader.submit_request(request_id, ChangeRequest::Drain(name.into()), self.now_ms);
        self.commit_cut();
        let is_draining = self.state.metadata.find_node(name).unwrap().is_draining;
        let RequestStatus::Handled(_, result) = self.state.get_request_status(request_id) else {
            panic!("the cut has not handled the drain of {name}")
        };
        let refusal = result.clone().err();
        assert_eq!(is_draining, refusal.is_none());
        refusal.map(|error| error.message.to_string())
    }
}

#[test]
fn only_the_joining_member_is_replaced_while_a_replacement_is_pending() {
    let (mut harness, [a, b, c]) = start_with_log();
    harness.initialize_logs();
    let [d, e, _] = ["d", "e", "f"].map(|name| harness.register_node(name, Role::Ingest));
    harness.lose_node(c);
    harness.lose_node(d);
    let pending = harness.get_log();
    assert_eq!((&pending.replicas, &pending.retiring), (&vec![a, b, e], &vec![c, d]));
    harness.lose_node(b);
    harness.lose_node(a);
    assert_eq!((harness.get_log().replicas, harness.get_log().retiring), (pending.replicas, pending.retiring));
}

#[test]
fn a_log_keeps_its_first_members_until_a_cut_names_it() {
    let (mut harness, [a, b, c]) = start_with_log();
    let spare = harness.register_node("d", Role::Ingest);
    harness.lose_node(a);
    assert_eq!(harness.get_log().replicas, [a, b, c]);
    harness.report_head(b, 2, &[]);
    harness.run_for(600);
    assert_eq!(harness.get_log().replicas, [b, c, spare]);
}

#[test]
fn the_confirmation_of_an_earlier_equal_target_ends_no_replacement() {
    let (mut harness, [a, b, c]) = start_with_log();
    harness.initialize_logs();
    let spare = harness.register_node("d", Role::Ingest);
    for (lost, expected) in [(c, spare), (spare, c), (c, spare)] {
        harness.silent.clear();
        harness.lose_node(lost);
        let log = harness.get_log();
        assert_eq!((log.replicas, log.retiring), (vec![a, b, expected], vec![lost]));
        harness.report_status(b, 0, Some(1).filter(|version| *version != log.membership_version));
        assert_eq!(harness.get_log().retiring, [lost]);
        harness.report_status(a, 0, Some(log.membership_version));
        assert_eq!(harness.get_log().retiring, []);
    }
}

#[test]
fn cuts_are_kept_for_the_previous_voters_until_the_replacement_is_committed() {
    let (mut harness, [a, b, c]) = start_with_log();
    harness.initialize_logs();
    let through = harness.state.last_cut;
    let spare = harness.register_node("d", Role::Ingest);
    assert_eq!(harness.try_drain("c"), None);
    [a, b, spare].into_iter().for_each(|node| harness.report_status(node, through, None));
    assert!(matches!(harness.state.get_cut_history(LOG, 0), CutHistory::Cuts { .. }));
    harness.report_status(c, through, None);
    assert_eq!(harness.state.get_cut_history(LOG, 0), CutHistory::Compacted { through });
}

#[test]
fn a_member_retires_only_after_its_successor_has_stored_the_discarded_cuts() {
    let (mut harness, [a, b, c]) = start_with_log();
    harness.initialize_logs();
    let through = harness.state.last_cut;
    [a, b, c].into_iter().for_each(|node| harness.report_status(node, through, None));
    let spare = harness.register_node("d", Role::Ingest);
    assert_eq!(harness.try_drain("c"), None);
    harness.report_status(a, through, Some(harness.get_log().membership_version));
    harness.report_status(spare, through - 1, None);
    assert_eq!(harness.get_log().retiring, [c]);
    harness.report_status(spare, through, None);
    assert_eq!(harness.get_log().retiring, []);
}

/// Returns a log whose cuts through the returned timestamp were discarded while its last member was down.
fn start_with_unrecoverable_member() -> (Harness, [NodeId; 3], Timestamp) {
    let (mut harness, [a, b, c]) = start_with_log();
    harness.initialize_logs();
    let through = harness.state.last_cut;
    harness.lose_node(c);
    [a, b].into_iter().for_each(|node| harness.report_status(node, through, None));
    assert_eq!(harness.state.get_cut_history(LOG, 0), CutHistory::Compacted { through });
    harness.silent.clear();
    harness.report_status(c, 0, None);
    (harness, [a, b, c], through)
}

#[test]
fn an_unrecoverable_member_does_not_block_the_drain_of_another() {
    let (mut harness, [a, b, _], through) = start_with_unrecoverable_member();
    let spare = harness.register_node("d", Role::Ingest);
    assert_eq!(harness.try_drain("a"), None);
    harness.report_status(spare, through, None);
    for (timestamp, expected) in [(through - 1, vec![a]), (through, vec![])] {
        harness.report_status(b, timestamp, Some(harness.get_log().membership_version));
        assert_eq!(harness.get_log().retiring, expected);
    }
}

#[test]
fn a_member_without_history_does_not_block_the_drain_of_another() {
    let (mut harness, [_, b, c], through) = start_with_unrecoverable_member();
    let spare = harness.register_node("d", Role::Ingest);
    harness.copying.extend([c]);
    harness.run_for(600);
    assert_eq!(harness.try_drain("a"), None);
    harness.report_status(spare, through, None);
    harness.report_status(b, through, Some(harness.get_log().membership_version));
    assert_eq!(harness.get_log().retiring, []);
}

#[test]
fn only_the_member_that_blocks_a_retirement_is_drained_during_it() {
    for lacks_history in [false, true] {
        let (mut harness, [a, b, c], through) = start_with_unrecoverable_member();
        let [d, e, _] = ["d", "e", "f"].map(|name| harness.register_node(name, Role::Ingest));
        harness.copying.extend(lacks_history.then_some(d));
        assert_eq!(harness.try_drain("c"), None);
        harness.report_status(d, if lacks_history { through } else { 0 }, None);
        harness.report_status(a, through, Some(harness.get_log().membership_version));
        for (name, expected) in [("b", (vec![a, b, d], vec![c])), ("d", (vec![a, b, e], vec![d, c]))] {
            assert_eq!(harness.try_drain(name), None);
            harness.run_for(600);
            assert_eq!((harness.get_log().replicas, harness.get_log().retiring), expected);
        }
    }
}

#[test]
fn a_new_log_includes_a_worker_that_is_down_only_beside_a_live_majority() {
    let (mut harness, [a, b, c]) = start_with_log();
    harness.lose_node(a);
    harness.lose_node(b);
    harness.execute_ddl("CREATE TABLE t (a int PRIMARY KEY) PARTITION BY HASH (a) PARTITIONS 3");
    assert_eq!(harness.state.metadata.logs.len(), 1);
    harness.silent.remove(&b);
    harness.run_for(600);
    for log in (1..=3).map(|id| &harness.state.metadata.logs[&LogId(id)]) {
        assert_eq!(BTreeSet::from_iter(log.replicas.clone()), [a, b, c].into());
        assert_ne!(log.replicas[0], a);
    }
}

#[test]
fn a_drain_that_no_worker_can_take_is_refused() {
    let (mut harness, _) = start_with_log();
    assert!(harness.try_drain("b").unwrap().contains("no other ingest worker can take log 0"));
    harness.register_node("d", Role::Ingest);
    assert_eq!(harness.try_drain("b"), None);
    assert_eq!(harness.try_drain("b"), None);
    assert!(["a", "d"].iter().all(|name| harness.try_drain(name).is_some()));

    harness.register_node("x", Role::Compute);
    harness.execute_ddl("CREATE MATERIALIZED VIEW v AS SELECT 1 AS a");
    assert!(harness.try_drain("x").unwrap().contains("the views of cluster \"main\""));
    harness.register_node("y", Role::Compute);
    assert_eq!(harness.try_drain("x"), None);
}

#[test]
fn a_retired_worker_gets_a_replica_again_if_the_log_cannot_start_without_it() {
    let (mut harness, [a, b, c]) = start_with_log();
    harness.initialize_logs();
    let retired = harness.register_node("d", Role::Ingest);
    for (member, awaited_peers, expected) in
        [(a, vec![retired], vec![]), (b, vec![], vec![]), (c, vec![], vec![retired])]
    {
        let status = LogStatus {
            log: LOG,
            recoverable_timestamp: 0,
            is_leader: false,
            confirmed_version: Some(0),
            awaited_peers,
            has_failed: false,
        };
        harness.send_report(member, Report::LogStatus(status));
        harness.run_for(1000);
        assert_eq!(harness.get_log().retiring, expected);
    }
}
