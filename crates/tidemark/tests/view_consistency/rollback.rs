//! A subscriber cannot resume after all data directories were replaced with older copies.

use std::process::Command;

use crate::common::{TestCluster, query_error, query_rows};
use crate::view_consistency::{commit_write, start_with_statements};

/// Copies the directory of `cluster` while no node runs, as a snapshot of a virtual machine does.
fn copy_data_directories(cluster: &TestCluster) -> tempfile::TempDir {
    let (copy, nodes) = (tempfile::tempdir().unwrap(), cluster.list_nodes());
    nodes.iter().for_each(|node| node.send_signal(libc::SIGSTOP));
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(cluster.get_directory().join("."))
            .arg(copy.path())
            .status()
            .unwrap()
            .success()
    );
    nodes.iter().for_each(|node| node.send_signal(libc::SIGCONT));
    std::fs::remove_file(copy.path().join("cluster.json")).unwrap();
    copy
}

#[tokio::test]
async fn only_a_position_from_before_the_copies_is_accepted() {
    let (original, client) = start_with_statements(&[
        "CREATE TABLE docks (id int PRIMARY KEY) WITH (RETAIN HISTORY FOR '1h')",
        "CREATE VIEW open_docks AS SELECT id FROM docks WHERE mz_now() > id",
    ])
    .await;
    let copied_position = commit_write(&client, "INSERT INTO docks VALUES (1)").await;
    let copy = copy_data_directories(&original);
    let lost_position = commit_write(&client, "INSERT INTO docks VALUES (3)").await;
    drop(original);

    let rolled_back = TestCluster::start_in(copy, &[]);
    let client = rolled_back.connect(0).await;
    let time = commit_write(&client, "INSERT INTO docks VALUES (4)").await;
    for relation in ["docks", "open_docks"] {
        let format_resume =
            |position| format!("SUBSCRIBE {relation} WITH (SNAPSHOT = false) AS OF {position} UP TO {time} + 1");
        assert_eq!(query_error(&client, &format_resume(lost_position)).await.0, "72000");
        assert_eq!(query_rows(&client, &format_resume(copied_position)).await, [format!("{time}|1|4")]);
    }
}
