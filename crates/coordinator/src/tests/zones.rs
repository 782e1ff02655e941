//! The placement of logs, views, lanes, witnesses and serving copies in zones.

use tidemark_timeline::Lane;

use super::*;
use crate::witness_placement::choose_witnesses;

impl Harness {
    /// Registers one node of `role` for each letter of `zones`, which is its zone and starts its name.
    fn register_in_zones(&mut self, zones: &str, role: Role) {
        for (index, zone) in zones.chars().enumerate() {
            self.register_in_zone(&format!("{zone}-{role}-{index}"), role, Some(zone));
        }
    }

    fn register_in_zone(&mut self, name: &str, role: Role, zone: Option<char>) {
        let (cluster, zone) = ((role == Role::Compute).then(|| ("main".to_owned(), 2)), zone.map(String::from));
        let registration = Registration { cluster, zone, ..Registration::new(name, role, format!("{name}:1")) };
        self.submit_request(ChangeRequest::Register(registration));
    }

    /// Runs for `duration_s`, while every live member of each log is complete and confirms its membership.
    fn run_with_complete_logs(&mut self, duration_s: u64) {
        for _ in 0..duration_s {
            for (&log, descriptor) in self.state.metadata.logs.clone().iter() {
                for node in Vec::from_iter(descriptor.list_members().filter(|node| !self.silent.contains(node))) {
                    let status = LogStatus {
                        log,
                        recoverable_timestamp: self.state.last_cut,
                        is_leader: true,
                        confirmed_version: Some(descriptor.membership_version),
                        awaited_peers: Vec::new(),
                        has_failed: false,
                    };
                    self.send_report(node, Report::LogStatus(status));
                }
            }
            self.run_for(1000);
        }
    }

    fn silence_zone(&mut self, zone: &str) {
        let nodes = self.state.metadata.nodes.values();
        self.silent = nodes.filter(|node| node.zone.as_deref() == Some(zone)).map(|node| node.id).collect();
    }

    /// Counts the groups whose name starts with `prefix` and that the loss of one zone stops.
    fn count_exposed_groups(&self, prefix: &str) -> usize {
        self.state.metadata.list_indispensable_zones().iter().filter(|(group, _)| group.starts_with(prefix)).count()
    }

    fn create_constant_views(&mut self, view_count: usize) {
        (0..view_count)
            .for_each(|index| self.execute_ddl(&format!("CREATE MATERIALIZED VIEW v{index} AS SELECT 1 AS a")));
    }
}

#[test]
fn logs_span_three_zones_and_return_to_a_zone_after_its_outage() {
    let mut harness = Harness::new();
    // The first log is created before the third zone has registered.
    harness.register_in_zones("aabbcc", Role::Ingest);
    harness.execute_ddl("CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 8");
    assert_eq!(harness.count_exposed_groups("log"), 1);
    harness.initialize_logs();
    harness.run_with_complete_logs(5);
    assert_eq!(harness.count_exposed_groups("log"), 0);
    harness.silence_zone("c");
    harness.run_with_complete_logs(15);
    assert_eq!(harness.count_exposed_groups("log"), 9);
    harness.silent.clear();
    harness.run_with_complete_logs(15);
    assert_eq!(harness.count_exposed_groups("log"), 0);
}

#[test]
fn views_span_two_zones_before_and_after_an_outage_and_then_stay() {
    for zones in ["aabbcc", "abc", "aab", "aaab", "abcabcabc", "aabb"] {
        let mut harness = Harness::new();
        harness.register_in_zones(zones, Role::Compute);
        harness.create_constant_views(24);
        assert_eq!(harness.count_exposed_groups("cluster"), 0, "{zones}");
        harness.silence_zone("b");
        harness.run_for(5000);
        harness.silent.clear();
        harness.run_for(20_000);
        assert_eq!(harness.count_exposed_groups("cluster"), 0, "{zones}");
        let version = harness.state.metadata.version;
        harness.run_for(5000);
        assert_eq!(harness.state.metadata.version, version, "{zones}");
    }
}

#[test]
fn views_move_only_once_every_worker_has_restarted_with_a_zone() {
    let mut harness = Harness::new();
    let workers = [("w0", 'a'), ("w1", 'a'), ("w2", 'b'), ("w3", 'b')];
    workers.iter().for_each(|(name, _)| harness.register_in_zone(name, Role::Compute, None));
    harness.create_constant_views(8);
    let layouts = harness.state.metadata.layouts.clone();
    for (name, zone) in workers {
        assert_eq!(harness.state.metadata.layouts, layouts);
        harness.register_in_zone(name, Role::Compute, Some(zone));
        harness.run_for(5000);
    }
    assert_ne!(harness.state.metadata.layouts, layouts);
    assert_eq!(harness.count_exposed_groups("cluster"), 0);
    assert!(harness.state.metadata.list_view_partitions().all(|(_, replicas)| replicas.len() == 2));
}

#[test]
fn a_zone_fills_one_lane_first() {
    for (zones, expected) in
        [("aabb", "0011"), ("aabbcc", "001101"), ("aaab", "0001"), ("abbb", "0111"), ("aaaa", "0101")]
    {
        let mut harness = Harness::new();
        harness.register_in_zones(zones, Role::Compute);
        harness.create_constant_views(1);
        let lanes = harness.state.metadata.nodes.values().map(|node| (node.lane.unwrap() as u8).to_string());
        assert_eq!(String::from_iter(lanes), expected, "{zones}");
    }
}

#[test]
fn the_two_serving_copies_of_each_hash_are_in_different_zones() {
    for zones in ["aabbcc", "abcabc", "abc", "aabb"] {
        let mut harness = Harness::new();
        harness.register_in_zones(zones, Role::Serving);
        let metadata = &harness.state.metadata;
        let (first, second): (Vec<_>, Vec<_>) =
            metadata.serving_ranges.iter().copied().partition(|range| range.lane == Lane::First);
        assert_eq!(first.len() + second.len(), zones.len());
        for left in first {
            let mut overlapping = second.iter().filter(|right| right.range.overlaps(left.range));
            assert!(overlapping.all(|right| metadata.get_zone(right.node) != metadata.get_zone(left.node)), "{zones}");
        }
    }
}

#[test]
fn no_zone_has_most_witnesses() {
    for (ingest_zones, expected) in [("aabbcc", "aabbc"), ("aaaabc", "abc"), ("aabb", "abc"), ("aaa", "aaa")] {
        let mut harness = Harness::new();
        harness.register_in_zones(ingest_zones, Role::Ingest);
        harness.register_in_zones("abc", Role::Frontend);
        let witnesses = choose_witnesses(&harness.state.metadata, &[], |_| true);
        assert_eq!(String::from_iter(witnesses.iter().map(|name| &name[..1])), expected);
    }
}

#[test]
fn the_zones_of_a_sole_replica_and_of_the_peers_of_a_dead_member_are_indispensable() {
    let mut harness = Harness::new();
    harness.register_in_zones("abc", Role::Ingest);
    harness.register_in_zones("a", Role::Compute);
    harness.create_constant_views(1);
    let list_zones = |harness: &Harness, group: &str| {
        let zones = harness.state.metadata.list_indispensable_zones().into_iter();
        String::from_iter(zones.filter(|(name, _)| name == group).map(|(_, zone)| zone))
    };
    assert_eq!(["cluster-main", "log-0"].map(|group| list_zones(&harness, group)), ["a", ""]);
    harness.silence_zone("b");
    harness.run_for(3000);
    assert_eq!(["log-0", "witnesses"].map(|group| list_zones(&harness, group)), ["ac"; 2]);
}

#[test]
fn a_returned_zone_is_awaited_until_it_has_its_logs() {
    let mut harness = Harness::new();
    harness.register_in_zones("abcab", Role::Ingest);
    harness.initialize_logs();
    let returning = harness.state.metadata.find_node("c-ingest-2").unwrap().id;
    harness.silence_zone("c");
    harness.run_with_complete_logs(15);
    harness.silent.clear();
    // A member that still copies the history delays the move.
    harness.copying.insert(harness.state.metadata.logs[&LogId(0)].replicas[0]);
    harness.run_with_complete_logs(2);
    let list_awaited = |harness: &Harness| {
        let metadata = &harness.state.metadata;
        Vec::from_iter(metadata.nodes.keys().copied().filter(|node| metadata.find_log_awaiting_zone(*node).is_some()))
    };
    assert_eq!(list_awaited(&harness), [returning]);
    harness.copying.clear();
    harness.run_with_complete_logs(5);
    assert_eq!(list_awaited(&harness), []);
}
