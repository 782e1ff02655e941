//! Which history a restored deployment serves.

use crate::common::{query_error, query_rows, restore_backup};
use crate::view_consistency::{commit_write, start_with_statements};

#[tokio::test]
async fn a_position_is_accepted_only_by_the_deployment_that_it_comes_from() {
    let (original, original_client) =
        start_with_statements(&["CREATE TABLE docks (id int PRIMARY KEY) WITH (RETAIN HISTORY FOR '1h')"]).await;
    let (restored, restored_client) = start_with_statements(&[]).await;
    restore_backup(&original, &restored);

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

#[tokio::test]
async fn restored_history_is_readable_through_the_plain_views_of_its_time() {
    let (original, client) = start_with_statements(&[
        "CREATE TABLE docks (id int PRIMARY KEY) WITH (RETAIN HISTORY FOR '1h')",
        "CREATE TABLE gates (id int)",
        "CREATE VIEW doubled AS SELECT id * 2 AS id FROM docks",
        "CREATE VIEW nested AS TABLE doubled",
        "CREATE VIEW replaced AS TABLE docks",
        "CREATE VIEW unretained AS TABLE gates",
    ])
    .await;
    let timestamp = commit_write(&client, "INSERT INTO docks VALUES (1)").await;
    query_rows(&client, "CREATE VIEW later AS TABLE docks").await;
    query_rows(&client, "CREATE OR REPLACE VIEW replaced AS SELECT -id AS id FROM docks").await;
    commit_write(&client, "INSERT INTO docks VALUES (2)").await;
    let (restored, client) = start_with_statements(&[]).await;
    restore_backup(&original, &restored);

    for view in ["doubled", "nested"] {
        assert_eq!(query_rows(&client, &format!("SELECT * FROM {view} AS OF {timestamp}")).await, ["2"]);
        let subscribe = format!("SUBSCRIBE {view} AS OF {timestamp} UP TO {}", timestamp + 1);
        assert_eq!(query_rows(&client, &subscribe).await, [format!("{timestamp}|1|2")]);
    }
    assert_eq!(query_rows(&client, &format!("TABLE replaced AS OF {timestamp}")).await, ["1"]);
    for view in ["later", "unretained"] {
        assert_eq!(query_error(&client, &format!("SELECT * FROM {view} AS OF {timestamp}")).await.0, "72000", "{view}");
    }
}

#[tokio::test]
async fn a_position_of_the_target_does_not_continue_on_the_restored_history() {
    let schema = ["CREATE TABLE docks (id int PRIMARY KEY) WITH (RETAIN HISTORY FOR '1h')"];
    let (original, original_client) = start_with_statements(&schema).await;
    let (target, client) = start_with_statements(&schema).await;
    let old_position = commit_write(&client, "INSERT INTO docks VALUES (1)").await;
    query_rows(&original_client, &format!("SELECT * FROM docks AS OF {}", old_position + 1)).await;
    query_rows(&client, "DROP TABLE docks").await;
    restore_backup(&original, &target);

    let identity = query_rows(&client, "SHOW deployment_identity").await.remove(0);
    let format_resume = |as_of, up_to| {
        format!("SUBSCRIBE docks WITH (SNAPSHOT = false, DEPLOYMENT = '{identity}') AS OF {as_of} UP TO {up_to}")
    };
    let (state, message) = query_error(&client, &format_resume(old_position, old_position + 1)).await;
    assert!(state == "72000" && message.contains("precedes a restore"), "{state}: {message}");
    let position = commit_write(&client, "INSERT INTO docks VALUES (2)").await;
    let timestamp = commit_write(&client, "INSERT INTO docks VALUES (3)").await;
    assert_eq!(query_rows(&client, &format_resume(position, timestamp + 1)).await, [format!("{timestamp}|1|3")]);
}
