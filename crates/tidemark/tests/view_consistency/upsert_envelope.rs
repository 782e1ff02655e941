//! `ENVELOPE UPSERT` describes all rows of a key, not only those that one timestamp changes.

use crate::common::{TestCluster, query_error, query_integer, query_rows};
use crate::view_consistency::{commit_write, start_with_statements};

#[tokio::test]
async fn reports_and_recovers_from_key_violations_across_timestamps_and_resumes() {
    let (_cluster, client) =
        start_with_statements(&["CREATE TABLE pairs (a int, b int) WITH (RETAIN HISTORY FOR '1h')"]).await;
    let steps = [
        ("INSERT INTO pairs VALUES (1, 1)", "upsert|1|1"),
        ("INSERT INTO pairs VALUES (1, 2)", "key_violation|1|NULL"),
        ("UPDATE pairs SET b = 3 WHERE b = 2", "key_violation|1|NULL"),
        ("DELETE FROM pairs WHERE b = 1", "upsert|1|3"),
        ("INSERT INTO pairs VALUES (1, 3)", "key_violation|1|NULL"),
        ("DELETE FROM pairs", "delete|1|NULL"),
    ];
    let (mut timestamps, mut expected) = (Vec::new(), Vec::new());
    for (write, row) in steps {
        let timestamp = commit_write(&client, write).await;
        timestamps.push(timestamp);
        expected.push(format!("{timestamp}|{row}"));
    }
    let up_to = timestamps[steps.len() - 1] + 1;
    for (index, as_of) in timestamps[..steps.len() - 1].iter().enumerate() {
        for (with_snapshot, first_index) in [(true, index), (false, index + 1)] {
            let options = format!("WITH (SNAPSHOT = {with_snapshot}) AS OF {as_of} UP TO {up_to}");
            let sql = format!("SUBSCRIBE pairs ENVELOPE UPSERT (KEY (a)) {options}");
            assert_eq!(query_rows(&client, &sql).await, expected[first_index..], "{sql}");
        }
    }
}

#[tokio::test]
async fn only_a_key_that_may_repeat_needs_memory_for_the_rows() {
    let flags = ["--coordinators=1", "--frontends=1", "--clusters=1", "--set=frontend.max-result-bytes=100000"];
    let cluster = TestCluster::start(&flags);
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE scans (id int PRIMARY KEY, dock int) WITH (RETAIN HISTORY FOR '1h');
        CREATE MATERIALIZED VIEW loads WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*), dock FROM scans GROUP BY dock";
    query_rows(&client, schema).await;
    for start in [0, 1000, 2000] {
        query_rows(&client, &format!("INSERT INTO scans SELECT n, n FROM generate_series({start}, {start} + 999) n"))
            .await;
    }
    let as_of = query_integer(&client, "SELECT mz_now()").await;
    let timestamp = commit_write(&client, "INSERT INTO scans VALUES (-1, 7)").await;
    let format_subscribe = |relation: &str, key: &str| {
        let options = format!("WITH (SNAPSHOT = false) AS OF {as_of} UP TO {timestamp} + 1");
        format!("SUBSCRIBE {relation} ENVELOPE UPSERT (KEY ({key})) {options}")
    };
    for (relation, key, row) in [("scans", "id", "-1|7"), ("scans", "dock, id", "7|-1"), ("loads", "dock", "7|2")] {
        assert_eq!(query_rows(&client, &format_subscribe(relation, key)).await, [format!("{timestamp}|upsert|{row}")]);
    }
    let (state, message) = query_error(&client, &format_subscribe("scans", "dock")).await;
    assert!(state == "53200" && message.contains("the state of the subscription"), "{message}");
}
