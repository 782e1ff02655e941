//! What a command has fsynced when it reports success.

use std::process::Command;

use crate::common::{TestCluster, compile_preloaded_library, get_binary_path};

#[test]
fn a_backup_syncs_every_directory_in_which_it_creates_a_name() {
    let cluster = TestCluster::start_small();
    let root = cluster.get_directory().canonicalize().unwrap();
    let backup_directory = root.join("backups/monday");
    let mut command = Command::new(get_binary_path());
    command.env("LD_PRELOAD", compile_preloaded_library("disk_format/trace_fsync.c", &root));
    let output = command.arg("backup").arg(&backup_directory).arg("--data-dir").arg(&root).output().unwrap();
    let trace = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{trace}");
    for directory in backup_directory.ancestors().take(3) {
        let expected = format!("fsync {}", directory.display());
        assert!(trace.lines().any(|line| line == expected), "no {expected} in:\n{trace}");
    }
}
