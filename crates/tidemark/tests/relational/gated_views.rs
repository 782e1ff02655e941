//! The errors of subqueries in partitioned and temporal views, and after a transaction's own writes.

use tokio_postgres::Client;

use crate::common::{TestCluster, format_rows, query_error, query_rows};

const SETUP: &str = "CREATE TABLE trips (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2;
    CREATE TABLE crates (id int PRIMARY KEY, trip int, pieces int) PARTITION BY HASH (id) PARTITIONS 2;
    INSERT INTO crates VALUES (1, 5, 0), (2, 5, 12)";
/// Each query, and whether it needs the crate without pieces while the other crate exists.
const QUERIES: [(&str, bool); 4] = [
    ("SELECT id FROM trips WHERE id IN (SELECT 60 / pieces FROM crates)", true),
    ("SELECT id FROM trips WHERE id = (SELECT max(60 / pieces) FROM crates)", true),
    ("SELECT id FROM trips WHERE id IN (SELECT trip FROM crates WHERE mz_now() > 60 / pieces)", true),
    ("SELECT id FROM trips t WHERE EXISTS (SELECT FROM crates WHERE trip = t.id AND 60 / pieces > 1)", false),
];

/// Returns the rows or the SQLSTATE of each view.
async fn read_views(client: &Client, is_in_transaction: bool) -> Vec<String> {
    let mut results = Vec::new();
    for index in 0..QUERIES.len() {
        results.push(match client.simple_query(&format!("TABLE gated_{index}")).await {
            Ok(messages) => format_rows(&messages).concat(),
            Err(error) => error.code().unwrap().code().to_owned(),
        });
        if is_in_transaction {
            query_rows(client, "ROLLBACK TO after_write").await;
        }
    }
    results
}

#[tokio::test]
async fn a_subquery_has_the_same_errors_before_and_after_a_commit() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for partition_count in [1, 3] {
        query_rows(&client, SETUP).await;
        for (index, (query, _)) in QUERIES.iter().enumerate() {
            let sql =
                format!("CREATE MATERIALIZED VIEW gated_{index} WITH (PARTITIONS = {partition_count}) AS {query}");
            query_rows(&client, &sql).await;
        }
        for (write, expected) in [
            ("INSERT INTO trips VALUES (5)", QUERIES.map(|(_, is_needed)| if is_needed { "22012" } else { "5" })),
            ("DELETE FROM crates WHERE id = 2", ["22012"; 4]),
            ("DELETE FROM trips", [""; 4]),
            ("INSERT INTO crates VALUES (3, 5, 0)", [""; 4]),
            ("UPDATE crates SET pieces = 12; INSERT INTO trips VALUES (5), (6)", ["5"; 4]),
        ] {
            query_rows(&client, &format!("BEGIN; {write}; SAVEPOINT after_write")).await;
            assert_eq!(read_views(&client, true).await, expected, "before the commit of {write}");
            query_rows(&client, "COMMIT").await;
            assert_eq!(read_views(&client, false).await, expected, "{partition_count} partitions after {write}");
        }
        query_rows(&client, "DROP TABLE trips, crates CASCADE").await;
    }
}

#[tokio::test]
async fn a_written_row_without_a_partner_fails_a_view_before_the_commit_too() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, SETUP).await;
    let views = "DELETE FROM crates WHERE pieces = 0; INSERT INTO trips VALUES (2);
        CREATE MATERIALIZED VIEW pairs AS SELECT t.id, trip FROM trips t LEFT JOIN crates c ON c.id = t.id AND 24 % pieces = 0;
        CREATE MATERIALIZED VIEW pair_count AS SELECT count(*) FROM pairs";
    query_rows(&client, views).await;
    let write = "INSERT INTO crates VALUES (9, 1, 0)";
    for read in ["SELECT * FROM pairs WHERE id = 2", "TABLE pair_count"] {
        assert_eq!(query_error(&client, &format!("BEGIN; {write}; {read}")).await.0, "22012", "{read}");
        query_rows(&client, "ROLLBACK").await;
        let corrected = format!("BEGIN; {write}; UPDATE crates SET pieces = 1; {read}; ROLLBACK");
        assert_eq!(query_rows(&client, &corrected).await.len(), 1, "{read}");
    }
    query_rows(&client, write).await;
    assert_eq!(query_error(&client, "TABLE pair_count").await.0, "22012");
}

#[tokio::test]
async fn keys_and_aggregates_of_an_unjoined_row_have_the_same_errors_before_and_after_a_commit() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, &format!("{SETUP}; DELETE FROM crates WHERE pieces = 0; INSERT INTO trips VALUES (2)")).await;
    for (input, row_count, is_failing) in [
        ("SELECT id, max(24 % pieces) FROM crates GROUP BY id", 1, true),
        ("SELECT id, count(*) FROM crates GROUP BY id, 24 / pieces", 1, true),
        ("SELECT id, count(*) FILTER (WHERE 24 / pieces > 1) FROM crates GROUP BY id", 1, true),
        (
            "WITH c AS (TABLE crates) SELECT id, min(24 / pieces) FROM (TABLE c UNION ALL TABLE c) u GROUP BY id",
            1,
            true,
        ),
        ("SELECT c.id, count(o.id) FROM crates c LEFT JOIN trips o ON o.id = 24 / pieces GROUP BY c.id", 1, true),
        ("SELECT id, trip FROM crates WHERE 24 / pieces > 0", 17_000, true),
        ("SELECT id, max(24 / pieces) FILTER (WHERE pieces > 0) FROM crates GROUP BY id", 1, false),
        ("SELECT id, max(24 / pieces) FROM crates WHERE pieces > 0 GROUP BY id", 1, false),
    ] {
        let query = format!("SELECT * FROM trips LEFT JOIN ({input}) i USING (id)");
        query_rows(&client, &format!("CREATE OR REPLACE MATERIALIZED VIEW totals AS {query}")).await;
        let write = format!("INSERT INTO crates SELECT 9 + n, 1, n - 1 FROM generate_series(1, {row_count}) n");
        for (prefix, cleanup) in [("BEGIN;", "ROLLBACK"), ("", "DELETE FROM crates WHERE id > 9")] {
            query_rows(&client, &format!("{prefix} {write}")).await;
            let error = client.simple_query("TABLE totals").await.err();
            let state = error.as_ref().map(|error| error.code().unwrap().code());
            assert_eq!(state, is_failing.then_some("22012"), "{prefix} {input}");
            query_rows(&client, cleanup).await;
        }
    }
}
