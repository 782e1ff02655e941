//! A row that a temporal filter rejects raises no error.

use crate::common::{query_error, query_integer, query_rows};
use crate::view_consistency::{query_sorted_rows, start_with_statements};

const DEFINITION: &str = "SELECT id FROM parcels WHERE mz_now() < expires_at AND weight::int > 1";

#[tokio::test]
async fn a_row_fails_a_view_only_until_it_expires() {
    let (_cluster, client) = start_with_statements(&[
        "CREATE TABLE parcels (id int PRIMARY KEY, weight text, expires_at bigint)",
        "INSERT INTO parcels VALUES (1, 'n/a', 5), (2, '7', 1e14), (3, '1', 1e14), (4, 'n/a', NULL)",
        &format!("CREATE MATERIALIZED VIEW heavy WITH (RETAIN HISTORY FOR '1h') AS {DEFINITION}"),
    ])
    .await;
    assert_eq!(query_rows(&client, DEFINITION).await, ["2"]);
    assert_eq!(query_rows(&client, "TABLE heavy").await, ["2"]);

    query_rows(&client, "INSERT INTO parcels VALUES (5, 'n/a', 1e14)").await;
    assert_eq!(query_error(&client, DEFINITION).await.0, "22P02");
    assert_eq!(query_error(&client, "TABLE heavy").await.0, "22P02");

    let expires_at = query_integer(&client, "SELECT mz_now()").await + 1000;
    query_rows(&client, &format!("UPDATE parcels SET expires_at = {expires_at} WHERE id = 5")).await;
    assert_eq!(query_rows(&client, &format!("SELECT * FROM heavy AS OF {expires_at}")).await, ["2"]);
}

#[tokio::test]
async fn a_rejected_row_raises_no_error_in_the_bound_of_a_temporal_filter() {
    let definition = "SELECT id FROM slots WHERE mz_now() >= opens_at AND mz_now() < closes_at::bigint AND id % 2 = 1";
    let (_cluster, client) = start_with_statements(&[
        "CREATE TABLE slots (id int PRIMARY KEY, opens_at bigint, closes_at text)",
        "INSERT INTO slots VALUES (1, 0, '100000000000000'), (2, 0, 'n/a'), (3, NULL, 'n/a'), (5, 1e14, 'n/a')",
        &format!("CREATE MATERIALIZED VIEW open_slots AS {definition}"),
    ])
    .await;
    assert_eq!(query_sorted_rows(&client, definition).await, ["1"]);
    assert_eq!(query_sorted_rows(&client, "TABLE open_slots").await, ["1"]);
}

#[tokio::test]
async fn a_view_fails_exactly_while_its_clock_overflows() {
    let (_cluster, client) = start_with_statements(&[
        "CREATE TABLE slots (id int PRIMARY KEY, opens_at bigint, closes_at timestamptz)",
        "INSERT INTO slots VALUES (1, 0, '2100-01-01')",
        // The difference is out of range in 1970.
        "CREATE MATERIALIZED VIEW valid AS SELECT id FROM slots WHERE closes_at > mz_now()::timestamptz - interval '58900000 hours'",
    ])
    .await;
    assert_eq!(query_rows(&client, "TABLE valid").await, ["1"]);

    let last_valid = query_integer(&client, "SELECT mz_now()").await - 1000;
    let definition = format!("SELECT id FROM slots WHERE mz_now() + {} >= opens_at", i64::MAX - last_valid);
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW overflowed AS {definition}")).await;
    assert_eq!(query_error(&client, &definition).await.0, "22003");
    assert_eq!(query_error(&client, "TABLE overflowed").await.0, "22003");
}
