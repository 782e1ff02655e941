//! Added and returned ingest workers take their share of the log replicas.

use super::*;

impl Harness {
    /// Runs for `seconds`, in which each log confirms its members. Returns the number of membership changes so far.
    fn run_with_confirmations(&mut self, seconds: u64) -> u64 {
        for _ in 0..2 * seconds {
            for (&log, descriptor) in self.state.metadata.logs.clone().iter() {
                let status = LogStatus {
                    log,
                    recoverable_timestamp: 0,
                    is_leader: true,
                    confirmed_version: Some(descriptor.membership_version),
                    awaited_peers: Vec::new(),
                    has_failed: false,
                };
                self.send_report(descriptor.replicas[0], Report::LogStatus(status));
            }
            self.run_for(500);
            assert!(self.state.metadata.logs.values().filter(|log| !log.retiring.is_empty()).count() <= 1);
        }
        self.state.metadata.logs.values().map(|log| log.membership_version).sum()
    }
}

fn start_with_eight_logs() -> (Harness, [NodeId; 3]) {
    let (mut harness, workers) = start_with_log();
    harness.execute_ddl("CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 7");
    harness.initialize_logs();
    (harness, workers)
}

#[test]
fn added_workers_get_their_share_with_the_fewest_moves() {
    let (mut harness, founders) = start_with_eight_logs();
    let added = ["d", "e", "f"].map(|name| harness.register_node(name, Role::Ingest));
    assert_eq!(harness.run_with_confirmations(60), 12);
    assert_eq!([founders, added].map(|workers| harness.count_replicas(workers)), [[4; 3]; 2]);
    let metadata = &harness.state.metadata;
    for log in metadata.logs.values() {
        assert_eq!(BTreeSet::from_iter(log.replicas.iter().map(|node| metadata.get_lane(*node))).len(), 2);
    }
}

#[test]
fn a_worker_gets_no_replica_while_it_keeps_failing() {
    let (mut harness, _) = start_with_eight_logs();
    let added = harness.register_node("d", Role::Ingest);
    for _ in 0..3 {
        assert_eq!(harness.run_with_confirmations(15), 0);
        harness.silent.insert(added);
        harness.run_for(4_000);
        harness.silent.clear();
    }
    harness.send_report(added, Report::RemovalFailure(true));
    assert_eq!(harness.run_with_confirmations(25), 0);
    harness.send_report(added, Report::RemovalFailure(false));
    assert_eq!(harness.run_with_confirmations(20), 6);
}

#[test]
fn a_worker_with_a_full_disk_gets_no_new_log() {
    let (mut harness, _) = start_with_log();
    let [full, healthy] = ["d", "e"].map(|name| harness.register_node(name, Role::Ingest));
    harness.send_report(full, Report::FreeDiskBytes(1 << 20));
    harness.execute_ddl("CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 7");
    let [full_count, healthy_count] = harness.count_replicas([full, healthy]);
    assert!(full_count == 0 && healthy_count > 0, "the workers have {full_count} and {healthy_count} replicas");
}

#[test]
fn no_log_moves_to_a_disk_without_space_for_two_checkpoints() {
    let (mut harness, founders) = start_with_log();
    harness.execute_ddl("CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 3");
    harness.execute_ddl("CREATE TABLE docks (id int PRIMARY KEY)");
    harness.initialize_logs();
    let metadata = harness.state.metadata.clone();
    let partitions = metadata.catalog.list_collections().flat_map(|item| metadata.list_partitions(item.id));
    let size = tidemark_protocol::load::PartitionSize { live_bytes: 20 << 20, ..Default::default() };
    let sizes = BTreeMap::from_iter(partitions.map(|partition| (partition, size)));
    founders.into_iter().for_each(|node| harness.send_report(node, Report::Sizes(sizes.clone())));
    let [small, healthy] = ["d", "e"].map(|name| harness.register_node(name, Role::Ingest));
    harness.send_report(small, Report::FreeDiskBytes(40 << 20));
    harness.run_with_confirmations(40);
    assert_eq!(harness.count_replicas([small, healthy]), [0, 2]);
    harness.send_report(small, Report::FreeDiskBytes(400 << 20));
    harness.run_with_confirmations(10);
    assert_eq!(harness.count_replicas([small]), [2]);
}

#[test]
fn moves_to_a_worker_whose_replicas_fail_become_rare() {
    let (mut harness, _) = start_with_eight_logs();
    let (failing, mut move_count) = (harness.register_node("d", Role::Ingest), 0);
    for _ in 0..1_500 {
        harness.run_for(100);
        let logs = harness.state.metadata.logs.clone();
        let Some((&log, _)) = logs.iter().find(|(_, log)| log.replicas.contains(&failing)) else { continue };
        let status = LogStatus {
            log,
            recoverable_timestamp: 0,
            is_leader: false,
            confirmed_version: None,
            awaited_peers: Vec::new(),
            has_failed: true,
        };
        harness.send_report(failing, Report::LogStatus(status));
        harness.run_for(7_000);
        harness.run_with_confirmations(1);
        move_count += 1;
        assert!(move_count <= 2, "move {move_count} has started after {} ms", harness.now_ms);
    }
    assert_eq!(move_count, 2);
}
