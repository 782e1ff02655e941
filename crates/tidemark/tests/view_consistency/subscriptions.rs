//! Subscriptions and resumes agree with `SELECT` on the times at which a query fails.

use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_integer, query_rows};
use crate::view_consistency::{commit_write, query_sorted_rows, start_with_statements};

/// Their errors arise in a view, upstream of a view, on the worker of a table, and in the frontend.
const SUBJECTS: [&str; 7] = [
    "fast_count",
    "stacked_count",
    "(SELECT count FROM fast_count WHERE count > 0)",
    "(SELECT max(count) FROM fast_count)",
    "(SELECT id, 100 / weight FROM scans)",
    "(SELECT id, 100 / n FROM scans, unnest(ARRAY[weight]) n)",
    "(SELECT id, n FROM scans, generate_series(1, 6, weight) n)",
];

async fn start_cluster() -> (TestCluster, Client) {
    start_with_statements(&[
        "CREATE TABLE scans (id int PRIMARY KEY, weight int) WITH (RETAIN HISTORY FOR '1h')",
        "CREATE MATERIALIZED VIEW fast_count WITH (RETAIN HISTORY FOR '1h') AS
            SELECT count(*) FROM scans WHERE 100 / weight > 1",
        "CREATE MATERIALIZED VIEW stacked_count WITH (RETAIN HISTORY FOR '1h') AS SELECT count FROM fast_count",
        "INSERT INTO scans VALUES (1, 5)",
    ])
    .await
}

#[tokio::test]
async fn a_subscription_without_a_snapshot_fails_if_its_query_fails_at_the_start() {
    let (_cluster, client) = start_cluster().await;
    let failed_at = commit_write(&client, "INSERT INTO scans VALUES (2, 0)").await;
    let changed_at = commit_write(&client, "INSERT INTO scans VALUES (3, 5)").await;
    query_rows(&client, "DELETE FROM scans WHERE id = 2").await;
    for subject in SUBJECTS {
        let expected = query_error(&client, &format!("SELECT * FROM {subject} s AS OF {failed_at}")).await;
        let sql = format!("SUBSCRIBE {subject} WITH (SNAPSHOT = false) AS OF {failed_at} UP TO {changed_at} + 1");
        assert_eq!(query_error(&client, &sql).await, expected, "{sql}");
    }
}

/// Returns the rows that a subscriber of `subject` must receive at `new_time` if it has the result at `old_time`.
async fn query_difference(client: &Client, subject: &str, old_time: i64, new_time: i64) -> Vec<String> {
    let old_rows = query_rows(client, &format!("SELECT * FROM {subject} s AS OF {old_time}")).await;
    let new_rows = query_rows(client, &format!("SELECT * FROM {subject} s AS OF {new_time}")).await;
    let retractions = old_rows.iter().filter(|row| !new_rows.contains(row)).map(|row| format!("{new_time}|-1|{row}"));
    let insertions = new_rows.iter().filter(|row| !old_rows.contains(row)).map(|row| format!("{new_time}|1|{row}"));
    retractions.chain(insertions).collect()
}

#[tokio::test]
async fn a_resume_delivers_the_net_change_of_a_failed_interval_and_all_later_changes() {
    let (_cluster, client) = start_cluster().await;
    let start = query_integer(&client, "SELECT mz_now()").await;
    let failed_at = commit_write(&client, "INSERT INTO scans VALUES (2, 0), (3, 4), (4, 4)").await;
    query_rows(&client, "DELETE FROM scans WHERE id IN (1, 4)").await;
    let recovered_at = commit_write(&client, "UPDATE scans SET weight = 2 WHERE id = 2").await;
    let changed_at = commit_write(&client, "INSERT INTO scans VALUES (5, 1)").await;
    for subject in SUBJECTS {
        let mut expected = query_difference(&client, subject, start, recovered_at).await;
        expected.extend(query_difference(&client, subject, recovered_at, changed_at).await);
        expected.sort();
        let resume = format!("SUBSCRIBE {subject} WITH (SNAPSHOT = false) AS OF {start} UP TO");
        assert_eq!(query_sorted_rows(&client, &format!("{resume} {changed_at} + 1")).await, expected, "{subject}");
        assert!(query_rows(&client, &format!("{resume} {failed_at}")).await.is_empty());
        assert!(query_error(&client, &format!("{resume} {recovered_at}")).await.0.starts_with("22"));
    }
}

/// Fetches from a subscription with `options` until it fails with 22012, and returns its last progress time.
async fn follow_until_failure(client: &Client, options: &str) -> i64 {
    query_rows(client, &format!("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE stacked_count {options}")).await;
    let mut progress = None;
    loop {
        match client.query("FETCH ALL changes", &[]).await {
            Ok(rows) => progress = rows.iter().rfind(|row| row.get("mz_progressed")).map(|row| row.get(0)).or(progress),
            Err(error) => {
                assert_eq!(error.code().unwrap().code(), "22012");
                query_rows(client, "ROLLBACK").await;
                return progress.unwrap();
            }
        }
    }
}

#[tokio::test]
async fn a_subscriber_resumes_from_its_last_progress_row_once_the_row_is_corrected() {
    let (_cluster, client) = start_cluster().await;
    let start = query_integer(&client, "SELECT mz_now()").await;
    let failed_at = commit_write(&client, "INSERT INTO scans VALUES (2, 0)").await;
    let progress = follow_until_failure(&client, &format!("WITH (PROGRESS) AS OF {start}")).await;
    assert_eq!(progress, failed_at);
    let options = format!("WITH (SNAPSHOT = false, PROGRESS) AS OF {progress} - 1");
    assert_eq!(follow_until_failure(&client, &options).await, failed_at);

    let recovered_at = commit_write(&client, "UPDATE scans SET weight = 2 WHERE id = 2").await;
    let rows = query_sorted_rows(&client, &format!("SUBSCRIBE stacked_count {options} UP TO {recovered_at} + 1")).await;
    let expected = [
        format!("{failed_at}|t|NULL|NULL"),
        format!("{recovered_at}|f|-1|1"),
        format!("{recovered_at}|f|1|2"),
        format!("{}|t|NULL|NULL", recovered_at + 1),
    ];
    assert_eq!(rows, expected);
}

#[tokio::test]
async fn a_running_subscription_reports_a_failure_that_was_corrected_before_its_fetch() {
    let (cluster, writer) = start_cluster().await;
    let subscriber = cluster.connect(0).await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE fast_count; FETCH 1 changes").await;
    query_rows(&writer, "INSERT INTO scans VALUES (2, 0)").await;
    query_rows(&writer, "UPDATE scans SET weight = 2").await;
    assert_eq!(query_error(&subscriber, "FETCH ALL changes").await.0, "22012");
}
