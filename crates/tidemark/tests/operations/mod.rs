//! The procedures of `docs/operations/procedures.md`, against real processes.

mod alerts;
mod backup;
mod command_line;
mod deployment;
mod drains;
mod held_times;
mod local_restarts;
mod log_membership;
mod membership;
mod monitoring;
mod page;
mod readiness;
mod reconciler;
mod security;
mod signals;
mod unix_users;

use std::process::Output;

use crate::common::wait_until;

/// The flags of `tidemark up` for one node of each role.
const SMALL_CLUSTER: [&str; 5] =
    ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];

/// Returns the standard output of a command that must have succeeded.
#[track_caller]
fn expect_success(output: Output) -> String {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Asserts that a command failed with a message that contains `expected`.
#[track_caller]
fn expect_failure(output: Output, expected: &str) {
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
}
