//! History expires only while a client can use the deployment.

use super::*;

#[test]
fn a_backup_does_not_end_an_outage_of_all_frontends() {
    let (mut harness, _) = start_with_log();
    let frontend = harness.register_node("frontend", Role::Frontend);
    let backup = Registration { is_draining: true, ..Registration::new("backup", Role::Frontend, "backup:1") };
    harness.submit_request(ChangeRequest::Register(backup));
    harness.silent.insert(frontend);
    harness.run_for(5000);
    assert_eq!(harness.state.metadata.find_node("backup").unwrap().status, NodeStatus::Up);
    let is_skipped = |harness: &mut Harness| {
        let start = harness.state.last_cut;
        harness.run_for(5000);
        harness.state.skipped_time.subtract_duration(harness.state.last_cut, 1000) < start
    };
    assert!(is_skipped(&mut harness));
    harness.silent.clear();
    assert!(!is_skipped(&mut harness));
}
