//! Registrations and activations under a cluster version.

use tidemark_runtime::{PROTOCOL_VERSION, VersionRange};

use super::*;

const OLD: u32 = PROTOCOL_VERSION;
const NEW: u32 = PROTOCOL_VERSION + 1;

#[test]
fn a_node_can_roll_back_until_all_have_upgraded_and_the_version_is_activated() {
    let (mut harness, [_, _, c]) = start_with_log();
    let register = |name: &str, min, max| {
        ChangeRequest::Register(Registration {
            versions: VersionRange { min, max },
            ..Registration::new(name, Role::Ingest, name)
        })
    };
    let check_request = |harness: &mut Harness, request, expected_error: Option<&str>| {
        let request_id = harness.create_request_id();
        harness.leader.submit_request(request_id, request, harness.now_ms);
        harness.commit_cut();
        match (harness.state.get_request_status(request_id), expected_error) {
            (RequestStatus::Handled(_, Ok(())), None) => {}
            (RequestStatus::Handled(_, Err(error)), Some(expected)) if error.message.contains(expected) => {}
            (status, _) => panic!("the request is {status:?}, expected the error {expected_error:?}"),
        }
    };
    let activate = ChangeRequest::ActivateVersion;
    check_request(&mut harness, register("a", NEW, NEW + 1), Some("one release at a time"));
    ["a", "b", "c"].into_iter().for_each(|name| check_request(&mut harness, register(name, OLD, NEW), None));
    check_request(&mut harness, register("b", OLD, OLD), None);
    check_request(&mut harness, activate(NEW), Some("node \"b\" speaks at most"));
    check_request(&mut harness, register("b", OLD, NEW), None);
    harness.silent.insert(c);
    harness.run_for(3000);
    check_request(&mut harness, activate(NEW), Some("node \"c\" is down"));
    harness.silent.clear();
    harness.run_for(500);
    assert_eq!(harness.state.metadata.cluster_version, OLD);
    (0..2).for_each(|_| check_request(&mut harness, activate(NEW), None));
    check_request(&mut harness, activate(OLD), Some("cannot decrease"));
    check_request(&mut harness, register("b", OLD, OLD), Some("run the release that was activated"));
    check_request(&mut harness, register("a", NEW, NEW + 1), None);
}
