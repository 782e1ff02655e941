//! Properties of the `tidemark` command itself.

use std::process::Command;

use crate::common::{TestCluster, get_binary_path, query_rows};

#[tokio::test]
async fn the_default_cluster_of_a_new_local_deployment_is_cluster_0() {
    for _ in 0..4 {
        let cluster =
            TestCluster::start(&[&crate::SMALL_CLUSTER[..3], &["--clusters=6", "--workers-per-cluster=1"]].concat());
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
