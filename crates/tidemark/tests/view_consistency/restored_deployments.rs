//! A subscriber cannot resume in another deployment's history.

use crate::common::{query_error, query_rows};
use crate::{commit_write, start_with_statements};

#[tokio::test]
async fn a_position_is_accepted_only_by_the_deployment_that_it_comes_from() {
    let (original, original_client) =
        start_with_statements(&["CREATE TABLE docks (id int PRIMARY KEY) WITH (RETAIN HISTORY FOR '1h')"]).await;
    let (restored, restored_client) = start_with_statements(&[]).await;
    let directory = tempfile::tempdir().unwrap();
    let backup_path = directory.path().join("backup");
    for (cluster, command) in [(&original, "backup"), (&restored, "restore")] {
        let output = cluster.run_tool(&[command, backup_path.to_str().unwrap()]);
        assert!(output.status.success(), "{output:?}");
    }

    // Both deployments can read at this time, and their rows differ.
    let position = commit_write(&restored_client, "INSERT INTO docks VALUES (1)").await;
    assert!(query_rows(&original_client, &format!("SELECT * FROM docks AS OF {position}")).await.is_empty());
    let original_time = commit_write(&original_client, "INSERT INTO docks VALUES (2)").await;
    let restored_time = commit_write(&restored_client, "INSERT INTO docks VALUES (3)").await;
    let times = format!("AS OF {position} UP TO {}", original_time.max(restored_time) + 1);

    let bare_resume = format!("SUBSCRIBE docks WITH (SNAPSHOT = false) {times}");
    assert_eq!(query_rows(&original_client, &bare_resume).await, [format!("{original_time}|1|2")]);
    assert_eq!(query_error(&restored_client, &bare_resume).await.0, "72000");
    let rows = query_rows(&restored_client, &format!("SUBSCRIBE docks {times}")).await;
    assert_eq!(rows, [format!("{position}|1|1"), format!("{restored_time}|1|3")]);

    let resume = format!("SUBSCRIBE docks WITH (SNAPSHOT = false, DEPLOYMENT = $1) {times}");
    for (client, other_client, id) in [(&original_client, &restored_client, 2), (&restored_client, &original_client, 3)]
    {
        let identity = query_rows(client, "SHOW deployment_identity").await.remove(0);
        assert_eq!(client.query_one(&resume, &[&identity]).await.unwrap().get::<_, i32>("id"), id);
        assert_eq!(other_client.query(&resume, &[&identity]).await.unwrap_err().code().unwrap().code(), "72000");
    }
}
