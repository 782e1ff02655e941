//! Every progress row but the first is a position from which a subscriber can resume.

use crate::*;

#[tokio::test]
async fn a_resume_needs_no_history_of_an_input_that_the_optimizer_has_removed() {
    let (_cluster, client) = start_cluster(1, &[]).await;
    query_rows(&client, "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE returns (id int PRIMARY KEY)").await;
    let query = "WITH unused AS (SELECT * FROM returns) SELECT id FROM orders";
    let rows = query_rows(&client, &format!("SUBSCRIBE ({query}) WITH (PROGRESS) UP TO mz_now() + 300")).await;
    let position: i64 = rows.last().unwrap().split('|').next().unwrap().parse().unwrap();
    query_rows(&client, "INSERT INTO orders VALUES (8)").await;
    let timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
    wait_until_compacted(&client, "returns", timestamp).await;
    let resume = format!("SUBSCRIBE ({query}) WITH (SNAPSHOT = false) AS OF {position} - 1 UP TO {timestamp} + 1");
    assert_eq!(query_rows(&client, &resume).await, [format!("{timestamp}|1|8")]);
    assert_eq!(query_rows(&client, &format!("{query} AS OF {timestamp}")).await, ["8"]);
}

#[tokio::test]
async fn the_leader_has_the_hold_before_a_subscriber_has_a_position() {
    let (_cluster, client) = start_cluster(1, &[]).await;
    for index in 0..8 {
        query_rows(&client, &format!("CREATE TABLE events_{index} (id int PRIMARY KEY)")).await;
        query_rows(&client, &format!("SUBSCRIBE events_{index} WITH (PROGRESS) UP TO mz_now() + 5")).await;
        let hold_count =
            query_integer(&client, "SELECT count(*) FROM tidemark.holds WHERE kind = 'subscription'").await;
        assert_eq!(hold_count, index + 1);
    }
}
