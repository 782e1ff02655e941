//! `COPY ... WITH (CHANGES)` with a column list.

use std::pin::pin;

use crate::common::{TestCluster, query_rows};
use futures::SinkExt;
use tokio_postgres::Client;

/// Applies `changes`, which are CSV rows separated by spaces, to `target`. The error is an SQLSTATE.
async fn copy_changes(client: &Client, target: &str, changes: &str) -> Result<(), String> {
    let mut sink = pin!(client.copy_in(&format!("COPY {target} FROM STDIN WITH (CHANGES, FORMAT csv)")).await.unwrap());
    sink.send(bytes::Bytes::from(changes.replace(' ', "\n"))).await.unwrap();
    sink.finish().await.map(drop).map_err(|error| error.code().unwrap().code().into())
}

async fn start_with_table(columns: &str) -> (TestCluster, Client) {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, &format!("CREATE TABLE t (id int PRIMARY KEY, {columns}) PARTITION BY HASH (id) PARTITIONS 2"))
        .await;
    query_rows(&client, "INSERT INTO t VALUES (1, 1, 10), (2, 2, 20), (3, 3, 30)").await;
    (cluster, client)
}

#[tokio::test]
async fn omitted_columns_keep_their_values_and_new_rows_get_defaults() {
    let (mut cluster, client) = start_with_table("a int, b int DEFAULT 99").await;
    query_rows(&client, "ALTER TABLE t ADD COLUMN c int DEFAULT 7").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW sums AS SELECT sum(a) a, sum(b) b, sum(c) c FROM t").await;
    copy_changes(&client, "t (c, id)", "U,8,3").await.unwrap();
    copy_changes(&client, "t (id, a)", "U,1,5 D,2 U,2,6 U,3,0 U,3, U,4,4").await.unwrap();
    let expected_rows = ["1|5|10|7", "2|6|99|7", "3|NULL|30|8", "4|4|99|7"];
    assert_eq!(query_rows(&client, "TABLE t ORDER BY id").await, expected_rows);
    assert_eq!(query_rows(&client, "TABLE sums").await, ["15|238|29"]);
    cluster.crash_and_restart();
    assert_eq!(query_rows(&cluster.connect(0).await, "TABLE t ORDER BY id").await, expected_rows);
}

#[tokio::test]
async fn constraints_hold_for_the_resulting_row() {
    let (cluster, client) = start_with_table("a int, b int NOT NULL, CHECK (a < b)").await;
    copy_changes(&client, "t (id, a)", "U,1,9").await.unwrap();
    assert_eq!(copy_changes(&client, "t (id, a)", "U,2,5 U,1,10").await.unwrap_err(), "23514");
    assert_eq!(copy_changes(&client, "t (id, b)", "U,1,9").await.unwrap_err(), "23514");
    copy_changes(&client, "t (id)", "U,2").await.unwrap();
    assert_eq!(copy_changes(&client, "t (id)", "U,4").await.unwrap_err(), "23502");
    assert_eq!(copy_changes(&client, "t (id)", "D,2 U,2").await.unwrap_err(), "23502");

    // Each of these two changes is valid alone.
    query_rows(&client, "BEGIN").await;
    copy_changes(&client, "t (id, a)", "U,3,25").await.unwrap();
    copy_changes(&cluster.connect(0).await, "t (id, b)", "U,3,15").await.unwrap();
    assert_eq!(crate::common::query_error(&client, "COMMIT").await.0, "40001");
    assert_eq!(query_rows(&client, "TABLE t ORDER BY id").await, ["1|9|10", "2|2|20", "3|3|15"]);
}

#[tokio::test]
async fn feeds_of_different_columns_do_not_conflict() {
    let (cluster, client) = start_with_table("a int CHECK (a > 0), b int NOT NULL DEFAULT 1 CHECK (b > 0)").await;
    query_rows(&client, "BEGIN").await;
    copy_changes(&client, "t (id, a)", "U,1,5 U,4,5").await.unwrap();
    copy_changes(&cluster.connect(0).await, "t (id, b)", "U,1,50 U,4,50").await.unwrap();
    query_rows(&client, "COMMIT").await;
    assert_eq!(query_rows(&client, "SELECT * FROM t WHERE id IN (1, 4) ORDER BY id").await, ["1|5|50", "4|5|50"]);
}

#[tokio::test]
async fn a_transaction_reads_its_own_partial_upserts() {
    let (_cluster, client) = start_with_table("a int, b int").await;
    query_rows(&client, "CREATE INDEX ON t (a)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW sums AS SELECT a, sum(b) FROM t GROUP BY a").await;
    let cases = [
        ("SELECT b FROM t WHERE id = 1", "10"),
        ("SELECT sum(b) FROM t WHERE a = 5", "31"),
        ("SELECT sum FROM sums WHERE a = 5", "31"),
        ("SELECT sum(sum) FROM sums", "61"),
        ("UPDATE t SET b = b + a WHERE id = 2 RETURNING b", "26"),
        ("INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET a = t.a + t.b RETURNING a", "15"),
        ("SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; SELECT sum(a + b) FROM t", "74"),
        ("COMMIT; SELECT sum(a + b) FROM t", "74"),
    ];
    for (sql, expected) in cases {
        query_rows(&client, "BEGIN").await;
        copy_changes(&client, "t (id, a)", "U,1,5 U,2,5 U,4,5").await.unwrap();
        copy_changes(&client, "t (id, b)", "U,2,21").await.unwrap();
        assert_eq!(query_rows(&client, sql).await, [expected], "{sql}");
        query_rows(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn upserts_of_different_columns_do_not_exceed_the_row_limit() {
    let (_cluster, client) = start_with_table("a text, b text").await;
    let value = "x".repeat(9 << 20);
    copy_changes(&client, "t (id, a)", &format!("U,1,{value}")).await.unwrap();
    assert_eq!(copy_changes(&client, "t (id, b)", &format!("U,1,{value}")).await.unwrap_err(), "54000");
    copy_changes(&client, "t (id, b)", "U,1,small").await.unwrap();
    assert_eq!(
        query_rows(&client, "SELECT length(a), b FROM t WHERE id = 1").await,
        [format!("{}|small", value.len())]
    );
}

#[tokio::test]
async fn an_omitted_added_column_keeps_its_value_whatever_the_default_is_in_the_session() {
    let (_cluster, client) = start_with_table("a int, b int").await;
    query_rows(&client, "SET TimeZone = 'UTC'; ALTER TABLE t ADD c timestamptz DEFAULT TIMESTAMP '2020-05-01 12:00'")
        .await;
    query_rows(&client, "SET TimeZone = 'Asia/Tokyo'").await;
    copy_changes(&client, "t (id, b)", "U,1,0 D,2 U,2,0 U,4,0").await.unwrap();
    let hours = query_rows(&client, "SELECT id, extract(hour FROM c) FROM t ORDER BY id").await;
    assert_eq!(hours, ["1|21", "2|12", "3|21", "4|12"]);
}

#[tokio::test]
async fn values_of_any_size_count_toward_the_row_limit() {
    let (_cluster, client) = start_with_table("a text, b text, c text").await;
    copy_changes(&client, "t (id, a)", &format!("U,1,{}", "x".repeat(13 << 20))).await.unwrap();
    let change = format!("U,1,{}", "x".repeat(2 << 20));
    copy_changes(&client, "t (id, b)", &change).await.unwrap();
    assert_eq!(copy_changes(&client, "t (id, c)", &change).await.unwrap_err(), "54000");
    assert_eq!(crate::common::query_error(&client, "UPDATE t SET c = b").await.0, "54000");
}

#[tokio::test]
async fn a_default_that_fails_is_an_error_only_for_a_new_row() {
    for (default, state) in [("current_setting('depot.dock')::int", "42704"), ("0 CHECK (90 / b > 0)", "22012")] {
        let (_cluster, client) = start_with_table(&format!("a int, b int DEFAULT {default}")).await;
        copy_changes(&client, "t (id, a)", "U,1,5 D,2 U,1,6 D,9").await.unwrap();
        for changes in ["U,4,4", "D,3 U,3,4"] {
            assert_eq!(copy_changes(&client, "t (id, a)", changes).await, Err(state.into()));
        }
        assert_eq!(query_rows(&client, "TABLE t ORDER BY id").await, ["1|6|10", "3|3|30"]);
    }
}

#[tokio::test]
async fn the_null_options_of_a_key_column_apply_to_a_delete_that_lists_only_the_key() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE sites (note text, code text PRIMARY KEY)").await;
    for (option, changes) in [("FORCE_NOT_NULL (code)", "D,"), ("FORCE_NULL (note)", r#"D,"""#)] {
        query_rows(&client, "INSERT INTO sites VALUES ('unnamed', '')").await;
        let sql = format!("COPY sites FROM STDIN WITH (CHANGES, FORMAT csv, {option})");
        let mut sink = pin!(client.copy_in(&sql).await.unwrap());
        sink.send(bytes::Bytes::from(changes)).await.unwrap();
        sink.finish().await.unwrap();
        assert_eq!(query_rows(&client, "SELECT count(*) FROM sites").await, ["0"]);
    }
}
