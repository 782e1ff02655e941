//! Subscribers of a deployment that was upgraded from format 1.

use crate::common::{TestCluster, query_error, query_integer, query_rows};
use crate::format_1::{TOPOLOGY, extract_directory};

#[tokio::test]
async fn only_stored_rows_are_resumed_from_before_the_upgrade() {
    let mut cluster = TestCluster::start_in(extract_directory("data"), &TOPOLOGY);
    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    let position = query_integer(&client, "SELECT max(created_at) FROM tidemark.objects").await;
    query_rows(&client, "INSERT INTO billing.invoices VALUES (2)").await;
    let time = query_integer(&client, "SHOW last_commit_timestamp").await;
    let format_resume = |column, position| {
        format!(
            "SUBSCRIBE (SELECT {column} FROM billing.invoices) WITH (SNAPSHOT = false) AS OF {position} UP TO {time} + 1"
        )
    };
    assert_eq!(query_rows(&client, &format_resume("id", position)).await, [format!("{time}|1|2")]);
    assert_eq!(query_error(&client, &format_resume("to_json(id)", position)).await.0, "72000");
    assert_eq!(query_rows(&client, &format_resume("to_json(id)", time - 1)).await, [format!("{time}|1|2")]);
}
