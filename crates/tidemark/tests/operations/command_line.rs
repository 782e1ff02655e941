//! Properties of the `tidemark` command itself.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use crate::common::{TestCluster, get_binary_path, query_rows, wait_until};

#[tokio::test]
async fn the_default_cluster_of_a_new_local_deployment_is_cluster_0() {
    for _ in 0..4 {
        let cluster = TestCluster::start(
            &[&crate::operations::SMALL_CLUSTER[..3], &["--clusters=6", "--workers-per-cluster=1"]].concat(),
        );
        let client = cluster.connect(0).await;
        query_rows(&client, "CREATE MATERIALIZED VIEW v AS SELECT 1").await;
        assert_eq!(query_rows(&client, "SELECT cluster FROM tidemark.objects WHERE name = 'v'").await, ["cluster_0"]);
    }
}

#[test]
fn subcommands_finish_when_their_output_is_a_closed_pipe() {
    let cluster = TestCluster::start_small();
    let cases = [
        ("status --data-dir .", 0),
        ("logs --data-dir .", 0),
        ("backup backup --data-dir .", 0),
        ("restore backup --data-dir .", 0),
        ("drain frontend-0 --data-dir .", 0),
        ("certificates certificates", 0),
        ("node --help", 0),
        ("restore missing", 1),
    ];
    for (arguments, expected_code) in cases {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = Command::new(get_binary_path());
        command.args(arguments.split(' ')).current_dir(cluster.get_directory());
        let status = command.stdout(writer.try_clone().unwrap()).stderr(writer).status().unwrap();
        assert_eq!(status.code(), Some(expected_code), "{arguments}");
    }
}

#[tokio::test]
async fn status_escapes_the_control_characters_of_a_name() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let name = "\"a\u{7}\nforged\"";
    let sql =
        format!("CREATE TABLE {name} (id int); COMMIT; BEGIN; DECLARE c CURSOR FOR SUBSCRIBE {name} WITH (PROGRESS)");
    query_rows(&client, &format!("{sql}; FETCH 1 c")).await;
    let output = wait_until(async || {
        let output = crate::operations::expect_success(cluster.run_tool(&["status"]));
        if output.contains("forged") { Ok(output) } else { Err(output) }
    })
    .await;
    assert!(output.contains("a\\u{7}\\nforged"), "{output}");
}

#[test]
fn a_coordinator_refuses_a_minimum_timestamp_in_microseconds() {
    let directory = tempfile::tempdir().unwrap();
    let flags = "node --role=coordinator --name=c --listen=127.0.0.1:0 --coordinators=127.0.0.1:0 --exit-with-stdin";
    let mut command = Command::new(get_binary_path());
    command.args(flags.split(' ')).arg("--min-timestamp=1800000000000000").arg("--data-dir").arg(directory.path());
    crate::operations::expect_failure(command.output().unwrap(), "32503680000000");
}

#[test]
fn a_restart_of_a_local_cluster_fails_if_no_worker_of_a_role_starts() {
    let directory = tempfile::tempdir().unwrap();
    let run_until_serving = |flags: &[&str]| {
        let mut command = Command::new(get_binary_path());
        command
            .args(["up", "--port=0", "--data-dir"])
            .arg(directory.path())
            .args(crate::operations::SMALL_CLUSTER)
            .args(flags);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let is_serving = BufReader::new(child.stdout.as_mut().unwrap()).lines().next().is_some();
        // SAFETY: `kill` has no memory preconditions.
        unsafe { libc::kill(child.id() as i32, libc::SIGTERM) };
        (is_serving, String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap())
    };
    assert!(run_until_serving(&[]).0);
    let (is_serving, errors) = run_until_serving(&["--set=compute.threads=many"]);
    assert!(!is_serving && errors.contains("cannot start") && errors.contains("--threads"), "{errors}");
}
