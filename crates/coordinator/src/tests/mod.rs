//! The leader against the replicated state, with simulated workers and time.

mod command_limits;
mod copies;

mod generations;
mod log_balance;
mod log_membership;
mod reconciler;
mod replacements;
mod requests;
mod retirement;
mod running_time;
mod throttles;
mod versions;
mod witnesses;
mod worker_memory;
mod zones;

use std::collections::{BTreeMap, BTreeSet};

use clap::Parser;
use tidemark_catalog::metadata::{NodeStatus, Role};
use tidemark_protocol::control::{
    CommitDecision, CommitOutcome, LogStatus, NodeReport, Registration, Report, RequestId,
};
use tidemark_protocol::load::NodeCapacity;
use tidemark_repr::{CollectionId, LogId, LogPosition, NodeId, Timestamp};
use tidemark_timeline::{Cut, CutHistory, FrontierException, FrontierReport, LogHead, TransactionId};

use crate::leader::Leader;
use crate::metadata_draft::ChangeRequest;
use crate::state::{Command, RequestStatus, State};
use crate::stored::{decode_command, encode_command};

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    config: crate::Config,
}

struct Harness {
    state: State,
    leader: Leader,
    now_ms: u64,
    silent: BTreeSet<NodeId>,
    /// The workers that still copy the history of their logs.
    copying: BTreeSet<NodeId>,
    /// What each worker reports beside its frontier.
    exceptions: BTreeMap<NodeId, Vec<FrontierException>>,
    /// The nodes that report another capacity than eight idle cores.
    capacities: BTreeMap<NodeId, NodeCapacity>,
    /// If set, each worker has this capacity, and uses what its views cost.
    worker_millicores: Option<u32>,
    next_request_id: u128,
    /// Runs between two cuts. `None` stands for a planner that does not finish.
    plan_stages: Option<crate::PlanStages>,
}

fn create_leader(state: &State, now_ms: u64) -> Leader {
    Leader::new(&Options::parse_from(["test"]).config, state, now_ms)
}

impl Harness {
    fn new() -> Self {
        let state = State::default();
        Self {
            leader: create_leader(&state, 0),
            state,
            now_ms: 0,
            silent: BTreeSet::new(),
            copying: BTreeSet::new(),
            exceptions: BTreeMap::new(),
            capacities: BTreeMap::new(),
            worker_millicores: None,
            next_request_id: 0,
            plan_stages: Some(tidemark_sql::optimizer::plan_stages),
        }
    }

    /// Lets every live node report as caught up, and commits one cut through its encoding.
    fn commit_cut(&mut self) -> std::sync::Arc<Cut> {
        self.now_ms += 10;
        let metadata = self.state.metadata.clone();
        let frontiers = FrontierReport {
            metadata_version: metadata.version,
            upper: Timestamp::MAX,
            median_upper: Timestamp::MAX,
            ..FrontierReport::default()
        };
        for node in metadata.nodes.keys().filter(|node| !self.silent.contains(node)).copied().collect::<Vec<_>>() {
            let exceptions = self.exceptions.get(&node).cloned().unwrap_or_default();
            self.send_report(node, Report::Frontiers(FrontierReport { exceptions, ..frontiers.clone() }));
            let logs = metadata.logs.keys().copied().filter(|_| !self.copying.contains(&node));
            self.send_report(node, Report::CompleteHistories(logs.collect()));
            self.report_capacity(node);
        }
        while let Some(plan_stages) = self.plan_stages
            && let Some(request) = self.leader.take_plan_request()
        {
            self.leader.record_plan(request.compute_result(plan_stages), self.now_ms);
        }
        let command = self.leader.build_command(&self.state, 1_000_000 + self.now_ms, self.now_ms);
        let decoded: Command = decode_command(&encode_command(&command).unwrap()).unwrap();
        assert!(self.state.apply_command(&decoded).unwrap());
        self.leader.record_commit(command, &self.state, self.now_ms);
        decoded.cut
    }

    fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / 10).for_each(|_| drop(self.commit_cut()));
    }

    fn send_report(&mut self, node: NodeId, report: Report) {
        self.next_request_id += 1;
        let sequence = (self.state.metadata.nodes[&node].incarnation, self.next_request_id as u64);
        self.leader.record_report(NodeReport { node, sequence, report }, self.now_ms);
    }

    /// Returns an identifier that starts at the time of the wall clock.
    fn build_request_id(&self, nonce: u128) -> RequestId {
        RequestId::new(nonce, 1_000_001 + self.now_ms)
    }

    fn create_request_id(&mut self) -> RequestId {
        self.next_request_id += 1;
        self.build_request_id(self.next_request_id)
    }

    fn submit_request(&mut self, request: ChangeRequest) {
        let request_id = self.create_request_id();
        self.leader.submit_request(request_id, request, self.now_ms);
        self.commit_cut();
    }

    fn register_node(&mut self, name: &str, role: Role) -> NodeId {
        let cluster = (role == Role::Compute).then(|| ("main".to_owned(), 1));
        let registration = Registration { cluster, ..Registration::new(name, role, format!("{name}:1")) };
        self.submit_request(ChangeRequest::Register(registration));
        self.state.metadata.find_node(name).unwrap().id
    }

    fn bind_ddl(&self, sql: &str) -> ChangeRequest {
        let statement = tidemark_sql::parse(sql).unwrap().remove(0);
        let bound = tidemark_sql::bind(&self.state.metadata.catalog, &Default::default(), &statement, &[]).unwrap();
        let tidemark_sql::Plan::Ddl(plan) = bound.plan else { panic!("{sql} is no DDL") };
        ChangeRequest::ExecuteDdl(plan.operations)
    }

    fn execute_ddl(&mut self, sql: &str) {
        self.submit_request(self.bind_ddl(sql));
    }

    fn count_replicas<const N: usize>(&self, nodes: [NodeId; N]) -> [usize; N] {
        nodes.map(|node| self.state.metadata.count_replicas(node))
    }

    fn report_head(&mut self, node: NodeId, index: u64, tables: &[(u32, u64)]) {
        let tables = tables.iter().map(|(table, index)| (CollectionId(*table), *index)).collect();
        self.send_report(node, Report::LogHead(LogHead { log: LogId(0), position: build_position(index), tables }));
    }
}

fn build_position(index: u64) -> LogPosition {
    LogPosition { index, ..LogPosition::default() }
}

fn start_with_log() -> (Harness, [NodeId; 3]) {
    let mut harness = Harness::new();
    let workers = ["a", "b", "c"].map(|name| harness.register_node(name, Role::Ingest));
    (harness, workers)
}

#[test]
fn an_item_from_before_the_first_epoch_shows_an_upgrade_from_format_1() {
    let mut harness = Harness::new();
    harness.execute_ddl("CREATE VIEW v AS SELECT 1");
    let created_at = harness.state.metadata.catalog.list_items().next().unwrap().created_at;
    for (first_cut, is_suspect) in [(created_at, false), (created_at + 2, true)] {
        let mut state = harness.state.clone();
        state.lineage = Default::default();
        state.lineage.record_results_version(Some("3/".into()), first_cut);
        state.lineage.enter_epoch(1);
        state.lineage.record_cut(0, first_cut).unwrap();
        assert_eq!(crate::upgrade::may_have_lost_password_removals(&state), is_suspect);
    }
}

#[test]
fn views_leave_a_dead_worker_and_return_to_it() {
    let mut harness = Harness::new();
    let workers = ["a", "b"].map(|name| harness.register_node(name, Role::Compute));
    (0..12).for_each(|index| harness.execute_ddl(&format!("CREATE MATERIALIZED VIEW v{index} AS SELECT 1 AS a")));
    assert_eq!(harness.count_replicas(workers), [6, 6]);
    harness.silent.insert(workers[0]);
    harness.run_for(1900);
    assert_eq!(harness.count_replicas(workers), [6, 6]);
    harness.run_for(300);
    assert_eq!(harness.count_replicas(workers), [0, 12]);
    harness.silent.clear();
    harness.run_for(5000);
    assert_eq!(harness.count_replicas(workers), [6, 6]);
}

#[test]
fn the_later_of_two_registrations_within_one_cut_succeeds() {
    // Requests are handled in the order of their random identifiers.
    for nonces in [[1000, 2000], [2000, 1000]] {
        let (mut harness, _) = start_with_log();
        let [earlier_id, later_id] = nonces.map(|nonce| harness.build_request_id(nonce));
        for (request_id, address) in [(earlier_id, "earlier:1"), (later_id, "later:1")] {
            let registration = Registration::new("a", Role::Ingest, address);
            harness.leader.submit_request(request_id, ChangeRequest::Register(registration), harness.now_ms);
        }
        harness.commit_cut();
        assert!(matches!(harness.state.get_request_status(later_id), RequestStatus::Handled(_, Ok(()))));
        assert_eq!(harness.state.get_request_status(earlier_id), RequestStatus::Pending);
        assert_eq!(harness.state.metadata.find_node("a").unwrap().address, "later:1");
    }
}

#[test]
fn a_pause_of_the_leader_marks_no_node_as_down() {
    let (mut harness, workers) = start_with_log();
    harness.silent.extend(workers);
    harness.now_ms += 60_000;
    harness.run_for(500);
    assert!(harness.state.metadata.nodes.values().all(|node| node.status == NodeStatus::Up));
}

#[test]
fn a_lost_log_replica_retires_once_the_new_voters_are_reported() {
    let (mut harness, [a, b, c]) = start_with_log();
    harness.report_head(a, 1, &[]);
    let spare = harness.register_node("d", Role::Ingest);
    harness.silent.insert(b);
    harness.run_for(7000);
    let log = harness.state.metadata.logs[&LogId(0)].clone();
    assert_eq!((log.replicas, log.retiring), (vec![a, c, spare], vec![b]));
    let status = LogStatus {
        awaited_peers: Vec::new(),
        has_failed: false,
        log: LogId(0),
        recoverable_timestamp: 0,
        is_leader: true,
        confirmed_version: Some(log.membership_version),
    };
    harness.send_report(a, Report::LogStatus(status));
    harness.run_for(600);
    assert_eq!(harness.count_replicas([b]), [0]);
}

#[test]
fn a_log_avoids_a_leader_that_a_frontend_cannot_reach_if_it_reaches_another() {
    let (mut harness, [a, b, c]) = start_with_log();
    let frontends = ["f", "g"].map(|name| harness.register_node(name, Role::Frontend));
    let mut run_with_unreachable = |workers: [&[NodeId]; 2], duration_ms| {
        for (frontend, workers) in frontends.iter().zip(workers) {
            harness.send_report(*frontend, Report::RoundTrips(workers.iter().map(|node| (*node, u32::MAX)).collect()));
        }
        harness.run_for(duration_ms);
        harness.state.metadata.logs[&LogId(0)].avoided_leaders.clone()
    };
    assert_eq!(run_with_unreachable([&[a, b, c], &[]], 5000), []);
    assert_eq!(run_with_unreachable([&[a, b], &[c]], 5000), []);
    assert_eq!(run_with_unreachable([&[a, b, c], &[a]], 2000), [a]);
    assert_eq!(run_with_unreachable([&[b], &[a]], 2000), [a, b]);
    assert_eq!(run_with_unreachable([&[], &[]], 6000), []);
}

#[test]
fn a_retiring_replica_stays_until_its_successor_has_the_history() {
    let (mut harness, [a, _, lost]) = start_with_log();
    harness.initialize_logs();
    let spare = harness.register_node("d", Role::Ingest);
    harness.copying.insert(spare);
    harness.silent.insert(lost);
    harness.run_for(7000);
    let status = LogStatus {
        awaited_peers: Vec::new(),
        has_failed: false,
        log: LogId(0),
        recoverable_timestamp: 0,
        is_leader: true,
        confirmed_version: Some(harness.state.metadata.logs[&LogId(0)].membership_version),
    };
    harness.send_report(a, Report::LogStatus(status));
    harness.run_for(2000);
    assert_eq!(harness.state.metadata.logs[&LogId(0)].retiring, [lost]);
    harness.copying.clear();
    harness.run_for(2000);
    assert_eq!(harness.state.metadata.logs[&LogId(0)].retiring, []);
}

#[test]
fn preferred_leaders_spread_again_after_replacements() {
    let (mut harness, [a, b, _]) = start_with_log();
    harness.register_node("d", Role::Ingest);
    harness.execute_ddl("CREATE TABLE t (a int PRIMARY KEY) PARTITION BY HASH (a) PARTITIONS 3");
    harness.initialize_logs();
    for lost in [a, b] {
        harness.silent.insert(lost);
        harness.run_for(7000);
        harness.silent.clear();
        for (log, descriptor) in harness.state.metadata.logs.clone().iter() {
            let (log, leader) = (*log, descriptor.replicas[0]);
            let status = LogStatus {
                awaited_peers: Vec::new(),
                has_failed: false,
                log,
                recoverable_timestamp: 0,
                is_leader: true,
                confirmed_version: Some(descriptor.membership_version),
            };
            harness.send_report(leader, Report::LogStatus(status));
        }
        harness.run_for(2000);
    }
    let leaders: BTreeSet<NodeId> = harness.state.metadata.logs.values().map(|log| log.replicas[0]).collect();
    assert_eq!(leaders.len(), 3);
}

#[test]
fn a_cut_lists_changed_tables_and_ignores_an_older_head() {
    let (mut harness, [a, b, _]) = start_with_log();
    harness.report_head(a, 5, &[(1, 5)]);
    harness.commit_cut();
    harness.report_head(a, 9, &[(1, 5), (2, 8)]);
    harness.report_head(b, 7, &[]);
    let advance = harness.commit_cut().logs[0].clone();
    assert_eq!((advance.position.index, advance.tables), (9, vec![CollectionId(2)]));
    harness.leader = create_leader(&harness.state, harness.now_ms);
    harness.report_head(b, 7, &[]);
    assert_eq!(harness.commit_cut().logs, []);
}

#[test]
fn a_decision_waits_for_its_prepares_commits_once_and_expires_at_its_deadline() {
    let (mut harness, [a, ..]) = start_with_log();
    let deadline = harness.state.last_cut + 100;
    let [covered, uncovered] = [4, 50].map(|index| CommitDecision {
        is_scheduled: false,
        dependencies: Default::default(),
        id: TransactionId { deadline, nonce: index.into() },
        prepares: vec![(LogId(0), build_position(index))],
        tables: Vec::new(),
    });
    harness.leader.submit_decision(covered.clone(), harness.now_ms);
    harness.leader.submit_decision(uncovered.clone(), harness.now_ms);
    assert_eq!(harness.commit_cut().logs, []);
    harness.report_head(a, 4, &[]);
    let cut = harness.commit_cut();
    assert_eq!(cut.logs[0].commits, [covered.id]);

    harness.leader = create_leader(&harness.state, harness.now_ms);
    harness.leader.submit_decision(covered.clone(), harness.now_ms);
    harness.leader.submit_decision(uncovered.clone(), harness.now_ms);
    assert_eq!(harness.commit_cut().logs, []);
    assert_eq!(harness.state.find_outcome(uncovered.id), None);
    harness.run_for(100);
    harness.report_head(a, 50, &[]);
    assert_eq!(harness.commit_cut().logs[0].commits, []);
    assert_eq!(harness.state.find_outcome(covered.id), Some(CommitOutcome::Committed(cut.timestamp)));
    assert_eq!(harness.state.find_outcome(uncovered.id), Some(CommitOutcome::Expired));
    for name in ["a", "b", "c"] {
        let report = tidemark_protocol::control::WitnessReport {
            name: name.into(),
            epoch: 0,
            stored_cut: harness.state.last_cut,
        };
        harness.leader.record_witness_report(&report);
    }
    harness.run_for(61_000);
    assert_eq!(harness.state.find_outcome(covered.id), Some(CommitOutcome::Unknown));
}

#[test]
fn cuts_are_discarded_only_once_every_live_replica_has_stored_them() {
    let (mut harness, workers) = start_with_log();
    harness.report_head(workers[0], 5, &[]);
    let through = harness.commit_cut().timestamp;
    for node in workers {
        assert!(
            matches!(harness.state.get_cut_history(LogId(0), 0), CutHistory::Cuts { advances, .. } if advances.len() == 1)
        );
        harness.send_report(
            node,
            Report::LogStatus(LogStatus {
                awaited_peers: Vec::new(),
                has_failed: false,
                log: LogId(0),
                recoverable_timestamp: through,
                is_leader: false,
                confirmed_version: None,
            }),
        );
        harness.run_for(200);
    }
    assert_eq!(harness.state.get_cut_history(LogId(0), 0), CutHistory::Compacted { through });
}

#[test]
fn a_retried_request_applies_once_and_the_state_survives_a_snapshot() {
    let (mut harness, [a, ..]) = start_with_log();
    let request = harness
        .bind_ddl("CREATE TABLE t (a int PRIMARY KEY, b numeric DEFAULT 1.5) PARTITION BY HASH (a) PARTITIONS 2");
    let [first_id, second_id] = [(); 2].map(|()| harness.create_request_id());
    for request_id in [first_id, first_id, second_id] {
        harness.leader.submit_request(request_id, request.clone(), harness.now_ms);
        harness.report_head(a, harness.now_ms, &[]);
        harness.commit_cut();
    }
    assert!(matches!(harness.state.get_request_status(first_id), RequestStatus::Handled(_, Ok(()))));
    assert!(matches!(harness.state.get_request_status(second_id), RequestStatus::Handled(_, Err(_))));
    assert_eq!(harness.state.metadata.logs.len(), 3);
    assert_eq!(State::decode(&harness.state.encode().unwrap()).unwrap(), harness.state);
}

#[test]
fn the_last_changes_of_tables_survive_a_snapshot() {
    let (mut harness, [node, ..]) = start_with_log();
    harness.report_head(node, 5, &[(1, 5)]);
    let changed_at = harness.commit_cut().timestamp;
    harness.run_for(100);
    harness.state = State::decode(&harness.state.encode().unwrap()).unwrap();
    let timestamp = harness.commit_cut().timestamp;
    assert_eq!(harness.state.changes.find_unchanged_since(&[CollectionId(1)], timestamp), Some(changed_at));
}

#[test]
fn no_cut_after_a_registration_names_a_head_of_the_earlier_process() {
    let (mut harness, [node, ..]) = start_with_log();
    let head = Report::LogHead(LogHead { log: LogId(0), position: build_position(7), tables: Vec::new() });
    let report =
        NodeReport { node, sequence: (harness.state.metadata.nodes[&node].incarnation, 1 << 20), report: head };
    let registration = Registration::new("a", Role::Ingest, "a:2");
    harness.leader.submit_request(
        harness.build_request_id(u128::MAX),
        ChangeRequest::Register(registration),
        harness.now_ms,
    );
    let command = harness.leader.build_command(&harness.state, 0, harness.now_ms);
    harness.leader.record_report(report.clone(), harness.now_ms);
    assert!(harness.state.apply_command(&command).unwrap());
    harness.leader.record_commit(command, &harness.state, harness.now_ms);
    harness.leader.record_report(report, harness.now_ms);
    assert_eq!(harness.commit_cut().logs, []);
}

#[test]
fn a_command_that_breaks_an_invariant_of_cuts_is_refused() {
    let (mut harness, [node, ..]) = start_with_log();
    harness.report_head(node, 7, &[]);
    let last = harness.commit_cut();
    let get_error = |change_cut: fn(&mut Cut)| {
        let mut cut = Cut { previous: last.timestamp, timestamp: last.timestamp + 2, ..Cut::clone(&last) };
        change_cut(&mut cut);
        let result = harness.state.clone().apply_command(&Command { cut: cut.into(), ..Command::default() });
        result.err().map(|error| error.to_string())
    };
    assert_eq!(get_error(|_| {}), None);
    assert!(get_error(|cut| cut.timestamp -= 1).unwrap().contains("has closed"));
    assert!(get_error(|cut| cut.metadata_version += 1).unwrap().contains("metadata version"));
    assert!(get_error(|cut| cut.logs[0].position.index -= 1).unwrap().contains("back to"));
    let commit_expired = |cut: &mut Cut| cut.logs[0].commits.push(TransactionId { deadline: cut.previous, nonce: 1 });
    assert!(get_error(commit_expired).unwrap().contains("already decided"));
}

#[test]
fn each_lane_has_its_own_machines_and_one_replica_of_every_view() {
    let mut harness = Harness::new();
    for (host, port) in [("a", 1), ("a", 2), ("b", 1), ("b", 2)] {
        let (name, cluster) = (format!("{host}:{port}"), Some(("main".to_owned(), 2)));
        let registration = Registration { cluster, ..Registration::new(&name, Role::Compute, &name) };
        harness.submit_request(ChangeRequest::Register(registration));
    }
    harness.execute_ddl("CREATE MATERIALIZED VIEW base AS SELECT 1 AS a");
    harness.execute_ddl("CREATE MATERIALIZED VIEW derived AS SELECT a FROM base");
    harness.execute_ddl("CREATE MATERIALIZED VIEW unrelated AS SELECT 1 AS a");
    let list_placements = |harness: &Harness| -> Vec<String> {
        let metadata = &harness.state.metadata;
        let list_names =
            |nodes: &[NodeId]| BTreeSet::from_iter(nodes.iter().map(|node| metadata.nodes[node].name.as_str()));
        metadata.list_view_partitions().map(|(_, nodes)| Vec::from_iter(list_names(nodes)).join(" ")).collect()
    };
    assert_eq!(list_placements(&harness), ["a:1 b:1", "a:1 b:1", "a:2 b:2"]);

    harness.silent.extend(["b:1", "b:2"].map(|name| harness.state.metadata.find_node(name).unwrap().id));
    harness.run_for(3000);
    assert_eq!(list_placements(&harness), ["a:1 a:2"; 3]);
    harness.silent.clear();
    harness.run_for(3000);
    assert!(
        list_placements(&harness).iter().all(|names| names.len() == 7 && names.starts_with('a') && names.contains('b'))
    );
}

#[test]
fn log_leaders_spread_over_hosts_with_different_numbers_of_workers() {
    let mut harness = Harness::new();
    for name in ["a:1", "a:2", "a:3", "a:4", "b:1", "c:1"].map(str::to_owned) {
        let registration = Registration::new(&name, Role::Ingest, &name);
        harness.submit_request(ChangeRequest::Register(registration));
    }
    harness.execute_ddl("CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 5");
    for (log, descriptor) in harness.state.metadata.clone().logs.iter() {
        harness.send_report(
            descriptor.replicas[0],
            Report::LogHead(LogHead { log: *log, position: build_position(1), tables: Vec::new() }),
        );
    }
    harness.run_for(5000);
    let metadata = &harness.state.metadata;
    let mut hosts: Vec<_> = metadata.logs.values().map(|log| metadata.nodes[&log.replicas[0]].get_host()).collect();
    hosts.sort_unstable();
    assert_eq!(hosts, ["a", "a", "b", "b", "c", "c"]);
}
