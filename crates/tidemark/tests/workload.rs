//! The load driver with `--mix operations`, against real processes.

use std::process::Command;

use crate::common::{TestCluster, get_binary_path};

/// A load that a debug build carries on two cores. It outlasts the shortest window of a temporal view.
const SMALL_LOAD: [&str; 5] =
    ["--seconds=4", "--warmup-seconds=0", "--rows=20000", "--changes-per-second=2000", "--reads-per-second=100"];

/// Returns the standard output of `tidemark`, or all its output if it fails.
fn run_tidemark(argument_groups: &[&[&str]]) -> Result<String, String> {
    let output = Command::new(get_binary_path()).args(argument_groups.concat()).output().unwrap();
    if output.status.success() { Ok(String::from_utf8(output.stdout).unwrap()) } else { Err(format!("{output:?}")) }
}

#[track_caller]
fn expect_correct_answers(report: &str) {
    assert!(report.contains(": 0 wrong") && !report.contains(" 0 stream states"), "{report}");
    // SQLSTATE classes 0A and 42 mean that the server rejects a statement, whose answers then go unchecked.
    assert!(!report.contains("x): 0A") && !report.contains("x): 42"), "{report}");
}

#[test]
fn the_demo_checks_the_operations_mix() {
    expect_correct_answers(&run_tidemark(&[&["demo", "--mix=operations"], &SMALL_LOAD]).unwrap());
}

#[test]
fn the_demo_checks_subscribers_with_a_progress_interval() {
    let flags = ["demo", "--subscribers=60", "--keyed-subscriber-percent=100", "--frontends=1"];
    expect_correct_answers(&run_tidemark(&[&flags, &SMALL_LOAD]).unwrap());
}

#[test]
fn a_later_run_derives_the_event_times_of_earlier_runs() {
    let cluster = TestCluster::start_small();
    let addresses = format!("--addresses={}", cluster.get_node("frontend-0").sql_address.unwrap());
    let record_path = cluster.get_directory().join("record");
    let record_path = record_path.to_str().unwrap();
    run_tidemark(&[&["bench", "install", "--mix=operations", &addresses], &SMALL_LOAD]).unwrap();
    for _ in 0..2 {
        run_tidemark(&[&["bench", "run", "--mix=operations", &addresses, "--record", record_path], &SMALL_LOAD])
            .unwrap();
        expect_correct_answers(&run_tidemark(&[&["bench", "report", record_path]]).unwrap());
    }
    let error = run_tidemark(&[&["bench", "run", &addresses], &SMALL_LOAD]).unwrap_err();
    assert!(error.contains("the installed workload needs --mix operations"), "{error}");
}
