//! Requests and decisions that arrive late or repeatedly.

use tidemark_catalog::CatalogDependencies;

use super::*;

impl Harness {
    fn send_copy(&mut self, request_id: RequestId, sql: &str) {
        self.leader.submit_request(request_id, self.bind_ddl(sql), self.now_ms);
        self.commit_cut();
    }

    fn has_schema(&self, name: &str) -> bool {
        self.state.metadata.catalog.get_schema(name).is_some()
    }

    /// Handles `count` requests that change nothing.
    fn handle_other_requests(&mut self, count: usize) {
        for index in 0..count {
            let request_id = self.create_request_id();
            self.leader.submit_request(request_id, ChangeRequest::Drain(String::new()), self.now_ms);
            if index % 2000 == 0 {
                self.commit_cut();
            }
        }
        self.commit_cut();
    }
}

#[test]
fn no_cut_after_its_deadline_applies_a_request() {
    let (mut harness, _) = start_with_log();
    let [timely, late] = [1 << 20, 1 << 21].map(|nonce| RequestId::new(nonce, harness.state.last_cut));
    harness.run_for(RequestId::LIFETIME_MS - 10);
    assert_eq!(harness.state.get_request_status(late), RequestStatus::Pending);
    harness.send_copy(timely, "CREATE SCHEMA timely");
    assert_eq!(harness.state.last_cut, timely.deadline);
    assert_eq!(harness.state.get_request_status(late), RequestStatus::Expired);
    harness.send_copy(late, "CREATE SCHEMA late");
    assert_eq!(["timely", "late"].map(|name| harness.has_schema(name)), [true, false]);

    // This deadline falls between two cuts.
    let skipped = RequestId { deadline: harness.state.last_cut + 5, ..harness.create_request_id() };
    harness.send_copy(skipped, "CREATE SCHEMA late");
    assert_eq!(harness.state.get_request_status(skipped), RequestStatus::Expired);
}

#[test]
fn a_request_applies_once_after_any_number_of_others() {
    let (mut harness, _) = start_with_log();
    let request_id = harness.create_request_id();
    harness.send_copy(request_id, "CREATE SCHEMA staging");
    harness.execute_ddl("DROP SCHEMA staging");
    harness.handle_other_requests(5000);
    harness.send_copy(request_id, "CREATE SCHEMA staging");
    assert!(matches!(harness.state.get_request_status(request_id), RequestStatus::Handled(_, Ok(()))));

    // The limit on the number of results applies before the deadline.
    let results = (0..1 << 16).map(|nonce| (u128::MAX - nonce, Ok(()))).collect();
    let command = Command { results, ..harness.leader.build_command(&harness.state, 0, harness.now_ms) };
    assert!(harness.state.apply_command(&command).unwrap());
    harness.state = State::decode(&harness.state.encode().unwrap()).unwrap();
    harness.send_copy(request_id, "CREATE SCHEMA staging");
    assert!(harness.state.last_cut < request_id.deadline);
    assert_eq!(harness.state.get_request_status(request_id), RequestStatus::Forgotten);
    assert!(!harness.has_schema("staging"));
}

#[test]
fn a_refused_transaction_is_decided_at_once_and_never_commits() {
    let (mut harness, [node, ..]) = start_with_log();
    let ChangeRequest::ExecuteDdl(operations) = harness.bind_ddl("CREATE SCHEMA staging") else { unreachable!() };
    harness.execute_ddl("CREATE SCHEMA staging");
    let decision = CommitDecision {
        is_scheduled: false,
        id: TransactionId { deadline: harness.state.last_cut + 2000, nonce: 1 },
        prepares: vec![(LogId(0), build_position(1))],
        tables: Vec::new(),
        dependencies: CatalogDependencies { operations, ..CatalogDependencies::default() },
    };
    harness.report_head(node, 1, &[]);
    harness.leader.submit_decision(decision.clone(), harness.now_ms);
    let expected = Some(CommitOutcome::Refused(harness.commit_cut().timestamp));
    assert_eq!(harness.state.find_outcome(decision.id), expected);

    harness.execute_ddl("DROP SCHEMA staging");
    harness.state = State::decode(&harness.state.encode().unwrap()).unwrap();
    harness.leader = create_leader(&harness.state, harness.now_ms);
    harness.leader.submit_decision(decision.clone(), harness.now_ms);
    assert_eq!(harness.commit_cut().logs, []);
    assert_eq!(harness.state.find_outcome(decision.id), expected);
}
