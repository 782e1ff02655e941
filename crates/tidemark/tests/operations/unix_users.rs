//! Without certificates, no rows reach another Unix user through a node port.
#![cfg(target_os = "linux")]

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;
use tidemark_protocol::node::Deployment;

use crate::common::{TestCluster, get_binary_path, reserve_address, wait_until};
use crate::operations::{expect_failure, expect_success};

const OTHER_USER_ID: u32 = 65534;

/// Returns a directory of the other user with a copy of the binary, or `None` if this process is not root.
fn create_foreign_directory() -> Option<TempDir> {
    let directory = tempfile::tempdir().unwrap();
    if std::os::unix::fs::chown(&directory, Some(OTHER_USER_ID), None).is_err() {
        eprintln!("skipped: only root can run a command as another user");
        return None;
    }
    // The other user may lack access to the directories above the binary. A child of another test must not inherit a
    // descriptor that writes the copy, which could then not be executed.
    assert!(
        Command::new("cp").arg(get_binary_path()).arg(directory.path().join("tidemark")).status().unwrap().success()
    );
    Some(directory)
}

fn build_foreign_command(directory: &TempDir) -> Command {
    let mut command = Command::new(directory.path().join("tidemark"));
    command.uid(OTHER_USER_ID).current_dir(directory);
    command
}

/// Kills the process when it is dropped.
struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn a_node_port_without_certificates_refuses_another_unix_user() {
    let Some(directory) = create_foreign_directory() else { return };
    let cluster = TestCluster::start_small();
    let deployment = std::fs::read(cluster.get_directory().join("deployment.json")).unwrap();
    let deployment: Deployment = serde_json::from_slice(&deployment).unwrap();
    let arguments = ["backup", "backup", "--address", &deployment.coordinator_addresses[0]];
    let output = build_foreign_command(&directory).args(arguments).output().unwrap();
    expect_failure(output, "accepts only its own Unix user and root: the peer has the user id 65534");
}

#[tokio::test]
async fn no_node_backup_or_restore_dials_the_port_of_another_unix_user() {
    let Some(directory) = create_foreign_directory() else { return };
    let own_directory = tempfile::tempdir().unwrap();
    let backup_directory = own_directory.path().join("backup");
    expect_success(TestCluster::start_small().run_tool(&["backup", backup_directory.to_str().unwrap()]));
    let (address, _socket) = reserve_address();
    let mut command = build_foreign_command(&directory);
    command.args([
        "node",
        "--role=coordinator",
        "--name=other",
        "--data-dir=data",
        "--initialize",
        "--exit-with-stdin",
    ]);
    command.args(["--listen", &address, "--coordinators", &address]).stdin(Stdio::piped()).stderr(Stdio::null());
    let _coordinator = ChildGuard(command.spawn().unwrap());
    let run_command = |arguments: &[&str]| {
        Command::new(get_binary_path()).current_dir(&own_directory).args(arguments).output().unwrap()
    };
    // The coordinator can answer before it has written the file that `--data-dir` reads.
    for (flag, target) in
        [("--address", address.as_str()), ("--data-dir", directory.path().join("data").to_str().unwrap())]
    {
        wait_until(async || {
            let output = run_command(&["status", flag, target]);
            output.status.success().then_some(()).ok_or(format!("{output:?}"))
        })
        .await;
    }

    let expected = "the peer has the user id 65534";
    expect_failure(run_command(&["restore", "backup", "--address", &address]), expected);
    expect_failure(run_command(&["backup", "foreign_backup", "--address", &address]), expected);
    expect_failure(
        run_command(&["node", "--role=ingest", "--name=own", "--data-dir=data", "--join", &address]),
        expected,
    );
}
