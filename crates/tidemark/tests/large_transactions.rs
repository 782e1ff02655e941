//! A large transaction conflicts only with writes of the rows that it has read, and a large statement commits despite them.

use std::cell::Cell;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until};

const SCHEMA: &str = "CREATE TABLE parcels (id int PRIMARY KEY, code int, weight int); CREATE INDEX ON parcels (code);
    INSERT INTO parcels SELECT n, n, 0 FROM generate_series(1, 60000) AS n";

fn format_updates(count: usize) -> String {
    (1..=count).map(|code| format!("UPDATE parcels SET weight = weight + 1 WHERE code = {code};")).collect()
}

/// Runs `statements` twice: beside an insert of other keys it commits, and beside `conflicting_write` it fails. With
/// `outlives_since`, the since passes the snapshot before the commit.
async fn check_conflicts(statements: &str, conflicting_write: &str, outlives_since: bool) {
    let mut flags =
        vec!["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    flags.extend(outlives_since.then_some("--set=coordinator.default-history=1s"));
    let cluster = TestCluster::start(&flags);
    let (client, other) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&client, SCHEMA).await;
    for (write, expected) in [(conflicting_write, Some("40001")), ("INSERT INTO parcels VALUES (-1, -1, 0)", None)] {
        query_rows(&client, &format!("BEGIN; {statements}")).await;
        let read_time = query_integer(&other, "SELECT mz_now() FROM parcels WHERE id = 1").await;
        query_rows(&other, write).await;
        if outlives_since {
            let old_read = format!("SELECT FROM parcels WHERE id = 1 AS OF {read_time}");
            wait_until(async || other.simple_query(&old_read).await.err().ok_or("the since has not advanced".into()))
                .await;
            assert_eq!(query_error(&other, &old_read).await.0, "72000");
        }
        let error = client.simple_query("COMMIT").await.err();
        assert_eq!(error.as_ref().map(|error| error.code().unwrap().code()), expected, "beside {write}");
    }
}

#[tokio::test]
async fn a_large_insert_commits_beside_other_keys() {
    let insert = "INSERT INTO parcels SELECT generate_series(100001, 220000)";
    check_conflicts(
        &format!("DELETE FROM parcels WHERE id = 200000; {insert}"),
        "INSERT INTO parcels VALUES (200000)",
        false,
    )
    .await;
}

#[tokio::test]
async fn many_updates_by_an_index_commit_beside_other_keys() {
    check_conflicts(&format_updates(200), "INSERT INTO parcels VALUES (0, 150, 0)", false).await;
}

#[tokio::test]
async fn a_join_by_an_index_commits_beside_other_keys() {
    let update =
        "UPDATE parcels SET weight = 1 FROM (VALUES (5), (6)) AS scanned (code) WHERE parcels.code = scanned.code";
    check_conflicts(update, "INSERT INTO parcels VALUES (0, 6, 0)", false).await;
}

#[tokio::test]
async fn an_update_by_an_index_commits_after_the_since_has_passed_its_snapshot() {
    check_conflicts(&format_updates(2), "INSERT INTO parcels VALUES (0, 2, 0)", true).await;
}

#[tokio::test]
async fn an_update_of_all_rows_commits_beside_updates_of_single_rows() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for (table, options) in [("loads", ""), ("stops", "PARTITION BY HASH (id) PARTITIONS 2")] {
        let schema = format!("CREATE TABLE {table} (id int PRIMARY KEY, weight int) {options}");
        query_rows(&client, &schema).await;
        query_rows(&client, &format!("INSERT INTO {table} SELECT generate_series(1, 100000), 0")).await;
        let (is_finished, increment_count) = (Cell::new(false), Cell::new(0));
        let update_rows = async |first_id: i64| {
            let other = cluster.connect(0).await;
            let ids = Vec::from_iter((first_id..first_id + 4).map(|id| id.to_string())).join(", ");
            while !is_finished.get() {
                query_rows(&other, &format!("UPDATE {table} SET weight = weight + 1 WHERE id IN ({ids})")).await;
                increment_count.set(increment_count.get() + 4);
            }
        };
        let update_table = async {
            wait_until(async || (increment_count.get() > 20).then_some(()).ok_or("too few updates".into())).await;
            query_rows(&client, &format!("UPDATE {table} SET weight = weight + 1")).await;
            is_finished.set(true);
        };
        tokio::join!(update_table, update_rows(1), update_rows(11), update_rows(21));
        let sum = query_integer(&client, &format!("SELECT sum(weight) FROM {table}")).await;
        assert_eq!(sum, 100_000 + increment_count.get());
    }
}
