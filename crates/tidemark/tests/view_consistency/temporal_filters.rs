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

#[tokio::test]
async fn now_is_the_timestamp_of_a_view_in_conditions_and_aggregate_filters() {
    let (_cluster, client) = start_with_statements(&[
        "CREATE TABLE parcels (id int PRIMARY KEY, due_at timestamptz)",
        "CREATE VIEW late AS SELECT id FROM parcels WHERE due_at < now()",
        "CREATE MATERIALIZED VIEW counts WITH (RETAIN HISTORY FOR '1h') AS
         SELECT count(*) AS total, count(*) FILTER (WHERE due_at < now()) AS late, min(id) FILTER (WHERE due_at < now()),
             sum(id) FILTER (WHERE due_at > now() - interval '90 days') AS recent,
             sum(id) FILTER (WHERE mz_now() <= due_at) AS pending, (SELECT sum(id) FROM late)
         FROM parcels",
        "INSERT INTO parcels VALUES (4, NULL), (8, '2000-01-01')",
    ])
    .await;
    let due_at = query_integer(&client, "SELECT mz_now()").await + 1500;
    let time = format!("timestamptz 'epoch' + interval '{due_at} ms'");
    query_rows(&client, &format!("INSERT INTO parcels VALUES (1, {time}), (2, {time} - interval '90 days')")).await;
    let written_at = query_integer(&client, "SHOW last_commit_timestamp").await;
    for timestamp in [due_at - 1, due_at, due_at + 1].map(|timestamp| timestamp.max(written_at)) {
        let expected = ["4|2|2|3|1|10", "4|2|2|1|1|10", "4|3|1|1|NULL|11"][(timestamp + 1 - due_at).min(2) as usize];
        assert_eq!(query_rows(&client, &format!("TABLE counts AS OF {timestamp}")).await, [expected]);
    }
}

#[tokio::test]
async fn current_date_changes_at_midnight_in_the_zone_of_the_view() {
    let (_cluster, client) = start_with_statements(&["CREATE TABLE days (day date)"]).await;
    query_rows(&client, "INSERT INTO days SELECT current_date + n FROM generate_series(-2, 2) n").await;
    let midnight = query_integer(&client, "SELECT mz_now()").await / 1000 + 3;
    let offset_seconds = (43_200 - midnight).rem_euclid(86_400) - 43_200;
    query_rows(&client, &format!("SET TIME ZONE INTERVAL '{offset_seconds} seconds'")).await;
    let definition =
        "SELECT day - date '1970-01-01' FROM days WHERE day = current_date AND day >= date_trunc('day', now())";
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW today WITH (RETAIN HISTORY FOR '1h') AS {definition}"))
        .await;
    let created_at = query_integer(&client, "SHOW last_commit_timestamp").await;
    for timestamp in [midnight * 1000 - 1, midnight * 1000].map(|timestamp| timestamp.max(created_at)) {
        let expected = (timestamp / 1000 + offset_seconds) / 86_400;
        assert_eq!(query_integer(&client, &format!("TABLE today AS OF {timestamp}")).await, expected);
    }
    for query in ["SELECT now() - day FROM days", "SELECT day FROM days WHERE day > now() - interval '1 month'"] {
        assert_eq!(query_error(&client, &format!("CREATE MATERIALIZED VIEW refused AS {query}")).await.0, "0A000");
        assert_eq!(query_error(&client, &format!("SUBSCRIBE ({query})")).await.0, "0A000");
    }
}
