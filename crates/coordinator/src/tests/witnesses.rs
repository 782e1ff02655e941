//! Which cuts wait for which witnesses, and how the set changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_catalog::metadata::{LogDescriptor, Metadata, NodeDescriptor, Role};
use tidemark_protocol::control::WitnessReport;
use tidemark_repr::LogId;

use super::{Harness, create_leader};
use crate::metadata_draft::ChangeRequest;
use crate::state::RequestStatus;
use crate::witness_placement::choose_witnesses;

/// Longer than the node timeout and a change of the set.
const REPLACEMENT_MS: u64 = 2_500;

/// Nodes that store each cut at once, unless they are silent or `unwritable`.
struct Deployment {
    harness: Harness,
    unwritable: BTreeSet<&'static str>,
}

impl Deployment {
    fn start(ingest_workers: &str) -> Self {
        let mut deployment = Self { harness: Harness::new(), unwritable: BTreeSet::new() };
        deployment.add_nodes(ingest_workers, Role::Ingest);
        deployment
    }

    /// The host of a node is the part of its name before any dot.
    fn add_nodes(&mut self, names: &str, role: Role) {
        for name in names.split_whitespace() {
            let id = self.harness.register_node(name, role);
            let nodes = Arc::make_mut(&mut Arc::make_mut(&mut self.harness.state.metadata).nodes);
            let address = format!("{}:1", name.split('.').next().unwrap());
            nodes.insert(id, Arc::new(NodeDescriptor { address, ..NodeDescriptor::clone(&nodes[&id]) }));
            self.run_for(300);
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 10 {
            let timestamp = self.harness.commit_cut().timestamp;
            let Harness { state, leader, silent, .. } = &mut self.harness;
            for node in state.metadata.nodes.values().filter(|node| !silent.contains(&node.id)) {
                let stored_cut = if self.unwritable.contains(node.name.as_str()) { 0 } else { timestamp };
                leader.record_witness_report(&WitnessReport { name: node.name.clone(), epoch: 0, stored_cut });
            }
        }
    }

    fn set_silent_nodes(&mut self, names: &str) {
        let metadata = &self.harness.state.metadata;
        self.harness.silent = names.split_whitespace().map(|name| metadata.find_node(name).unwrap().id).collect();
    }

    fn elect_leader(&mut self) {
        self.harness.leader = create_leader(&self.harness.state, self.harness.now_ms);
    }

    /// Returns whether a change of the catalog is released within `duration_ms`, which must cover pacing.
    fn releases_ddl_within(&mut self, duration_ms: u64) -> bool {
        self.harness.execute_ddl(&format!("CREATE SCHEMA s{}", self.harness.now_ms));
        let value = self.harness.state.get_oracle_value();
        self.run_for(duration_ms);
        self.harness.leader.release_cuts(self.harness.now_ms) >= value
    }

    /// Returns the members, which must not be changing.
    fn get_members(&self) -> String {
        assert_eq!(self.harness.state.metadata.witnesses.previous, None);
        self.harness.state.metadata.witnesses.members.join(" ")
    }

    fn reset_witnesses(&mut self) -> Result<(), String> {
        let request_id = self.harness.create_request_id();
        self.harness.leader.submit_request(request_id, ChangeRequest::ResetWitnesses, self.harness.now_ms);
        self.harness.commit_cut();
        match self.harness.state.get_request_status(request_id) {
            RequestStatus::Handled(_, result) => result.clone().map_err(|error| error.message.to_string()),
            status => panic!("the reset is {status:?}"),
        }
    }
}

#[test]
fn no_timeout_ends_the_wait_for_a_majority() {
    let mut deployment = Deployment::start("a b c d");
    deployment.set_silent_nodes("a b");
    assert!(!deployment.releases_ddl_within(4 * REPLACEMENT_MS));
    assert_eq!(deployment.harness.leader.list_awaited_witnesses(), ["a", "b"]);
    assert_eq!(deployment.get_members(), "a b c");
    let state = &deployment.harness.state;
    assert!(state.skipped_time.subtract_duration(state.last_cut, 1) < state.last_cut - 3 * REPLACEMENT_MS);
    deployment.set_silent_nodes("a");
    assert!(deployment.releases_ddl_within(100));
}

#[test]
fn the_set_keeps_a_majority_without_any_one_host() {
    let many_workers = Vec::from_iter((0..40).map(|index| format!("{}.{}", index / 4, index % 4))).join(" ");
    let cases = [
        ("a", "a"),
        ("a b", "a b x"),
        ("a b c", "a b c"),
        ("a.1 a.2 a.3", "a.1 a.2 a.3"),
        ("a.1 a.2 a.3 b.1 b.2 b.3", "a.1 b.1 x"),
        ("a.1 a.2 a.3 b c", "a.1 b c"),
        ("a.1 a.2 a.3 b.1 b.2 c", "a.1 a.2 b.1 b.2 c"),
        (&many_workers, "0.0 1.0 2.0 3.0 4.0"),
    ];
    for (ingest_workers, expected) in cases {
        let mut deployment = Deployment::start(ingest_workers);
        deployment.add_nodes("a.9 x", Role::Compute);
        assert_eq!(deployment.get_members(), expected);
    }
}

#[test]
fn hosts_without_a_coordinator_are_preferred() {
    let mut deployment = Deployment::start("a b c d");
    deployment.add_nodes("a.1", Role::Coordinator);
    assert_eq!(deployment.get_members(), "b c d");
}

#[test]
fn on_two_hosts_the_majority_is_where_the_logs_or_most_coordinators_are() {
    let mut deployment = Deployment::start("a b");
    deployment.add_nodes("b.1 a.1", Role::Compute);
    let worker = deployment.harness.state.metadata.find_node("a").unwrap().id;
    let mut metadata = Metadata::clone(&deployment.harness.state.metadata);
    metadata.logs = Arc::new([(LogId(0), LogDescriptor { replicas: vec![worker], ..LogDescriptor::default() })].into());
    assert_eq!(choose_witnesses(&metadata, &metadata.witnesses.members, |_| true), ["a", "a.1", "b"]);

    let mut deployment = Deployment::start("a b");
    deployment.add_nodes("b.1 a.1", Role::Compute);
    deployment.add_nodes("a.2 a.3 b.2", Role::Coordinator);
    deployment.set_silent_nodes("b b.1 b.2");
    assert!(deployment.releases_ddl_within(100));
}

#[test]
fn a_dead_worker_does_not_displace_the_tiebreaker() {
    let mut deployment = Deployment::start("a b");
    deployment.add_nodes("x", Role::Compute);
    deployment.set_silent_nodes("a");
    deployment.run_for(REPLACEMENT_MS);
    deployment.add_nodes("c", Role::Ingest);
    assert_eq!(deployment.get_members(), "b c x");
    deployment.set_silent_nodes("a b");
    assert!(deployment.releases_ddl_within(REPLACEMENT_MS));
    assert!(deployment.releases_ddl_within(100));
}

#[test]
fn cuts_are_released_while_all_workers_are_replaced_in_turn() {
    let mut deployment = Deployment::start("a b c");
    for (lost, added) in [("a", "d"), ("a b", "e"), ("a b c", "f")] {
        deployment.set_silent_nodes(lost);
        assert!(deployment.releases_ddl_within(100));
        deployment.add_nodes(added, Role::Ingest);
        deployment.run_for(REPLACEMENT_MS);
        deployment.elect_leader();
    }
    assert_eq!(deployment.get_members(), "d e f");
}

#[test]
fn a_witness_that_cannot_write_or_drains_is_replaced_once() {
    let mut deployment = Deployment::start("a b");
    deployment.add_nodes("x y z", Role::Compute);
    deployment.unwritable.insert("x");
    assert!(deployment.releases_ddl_within(REPLACEMENT_MS));
    assert_eq!(deployment.get_members(), "a b y");
    deployment.harness.submit_request(ChangeRequest::Drain("y".into()));
    deployment.run_for(300);
    assert_eq!(deployment.get_members(), "a b z");
}

#[test]
fn a_leader_that_inherits_a_change_needs_majorities_of_both_sets() {
    for (silent, expected) in [("a b", false), ("b d", false), ("a d", true), ("b", true)] {
        let mut deployment = Deployment::start("a b c d");
        deployment.set_silent_nodes("a");
        while deployment.harness.state.metadata.witnesses.previous.is_none() {
            deployment.run_for(10);
        }
        deployment.set_silent_nodes(silent);
        deployment.elect_leader();
        assert_eq!(deployment.releases_ddl_within(2 * REPLACEMENT_MS), expected, "without {silent}");
    }
}

#[test]
fn the_first_cut_after_an_upgrade_waits_for_the_workers_with_logs() {
    let mut deployment = Deployment::start("a b c d");
    Arc::make_mut(&mut deployment.harness.state.metadata).witnesses = Arc::default();
    deployment.set_silent_nodes("a b");
    deployment.elect_leader();
    deployment.run_for(REPLACEMENT_MS);
    assert_eq!(deployment.harness.leader.release_cuts(deployment.harness.now_ms).timestamp, 0);
    assert_eq!(deployment.get_members(), "a b c");
}

#[test]
fn a_reset_needs_a_stall_a_running_worker_and_no_evidence_of_lost_cuts() {
    let mut deployment = Deployment::start("a b c");
    assert!(deployment.reset_witnesses().unwrap_err().contains("no cut waits"));
    deployment.set_silent_nodes("a b c");
    assert!(!deployment.releases_ddl_within(REPLACEMENT_MS));
    assert!(deployment.reset_witnesses().unwrap_err().contains("no ingest worker is running"));
    deployment.add_nodes("d", Role::Ingest);
    deployment.harness.submit_request(ChangeRequest::RecordLostCut { name: "d".into(), seen: 7 });
    assert!(deployment.reset_witnesses().unwrap_err().contains("has seen the cut at 7"));
    deployment.add_nodes("d", Role::Ingest);
    deployment.reset_witnesses().unwrap();
    assert!(deployment.releases_ddl_within(300));
    assert_eq!(deployment.get_members(), "d");
}
