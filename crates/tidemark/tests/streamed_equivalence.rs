//! A streamed query has the rows, the errors and the conflicts of a whole one.

use std::collections::{BTreeMap, HashMap};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio_postgres::Client;

use crate::common::{TestCluster, format_rows, query_error, query_integer, query_rows, wait_until_rows};

const ROW_COUNT: usize = 3000;
/// The expressions over `orders` fail for every later `id`.
const LAST_VALID_ID: usize = 2000;
const OVERFLOWING_SUM: &str = "o.id + 2147481647";
/// Every result of more than a few rows is streamed.
const SMALL_BUFFER: &str = "--set=frontend.max-buffered-result-bytes=20000";
/// No scan of `orders` can run whole.
const SMALL_LIMIT: &str = "--set=frontend.max-result-bytes=150000";

async fn start_with_orders(flag: &str, partition_count: u32) -> (TestCluster, Client) {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&topology[..], &[flag]].concat());
    let client = cluster.connect(0).await;
    let schema = format!(
        "CREATE TABLE orders (id int PRIMARY KEY, customer int, dock int, label text, note text)
            PARTITION BY HASH (id) PARTITIONS {partition_count};
        CREATE INDEX ON orders (dock, customer);
        CREATE TABLE customers (id int PRIMARY KEY, name text);
        CREATE TABLE exports (customer int, token text);
        CREATE VIEW tokens AS SELECT id, gen_random_uuid()::text AS name FROM customers"
    );
    query_rows(&client, &schema).await;
    query_rows(&client, "INSERT INTO customers SELECT id, 'name' || id FROM generate_series(0, 19) id").await;
    for first_id in (1..ROW_COUNT).step_by(250) {
        let label = format!("CASE WHEN id <= {LAST_VALID_ID} THEN id::text ELSE 'n/a' END");
        let ids = format!("generate_series({first_id}, {first_id} + 249) id");
        query_rows(&client, &format!("INSERT INTO orders SELECT id, id % 20, 1, {label}, repeat('n', 100) FROM {ids}"))
            .await;
    }
    (cluster, client)
}

/// Returns the rows of `sql` or its SQLSTATE. Each UUID is replaced with the number of different ones before its first use.
async fn run_normalized(client: &Client, sql: &str, is_ordered: bool) -> Result<Vec<String>, String> {
    let result = client.simple_query(sql).await.map_err(|error| error.code().unwrap().code().to_owned());
    let (mut rows, mut numbers) = (format_rows(&result?), HashMap::new());
    if !is_ordered {
        rows.sort();
    }
    let mut normalize_value = |value: &str| match value.len() {
        36 => {
            let next_number = numbers.len();
            numbers.entry(value.to_owned()).or_insert(next_number).to_string()
        }
        _ => value.to_owned(),
    };
    Ok(rows.iter().map(|row| Vec::from_iter(row.split('|').map(&mut normalize_value)).join("|")).collect())
}

/// Returns a query, and whether it has an order.
fn generate_query(random: &mut StdRng) -> (String, bool) {
    let is_ordered = random.random_bool(0.7);
    let input = [
        "customers",
        "tokens",
        "(SELECT id, gen_random_uuid()::text AS name FROM customers)",
        "(SELECT id, max(gen_random_uuid()::text) AS name FROM customers GROUP BY id)",
        "(SELECT a.id, b.name FROM customers a JOIN tokens b ON b.id = a.id / 2)",
        "(SELECT id, name FROM customers WHERE random() < 2)",
    ];
    let join = if is_ordered || random.random() { "LEFT JOIN" } else { "JOIN" };
    let join = format!("{join} {} c ON c.id = o.customer", input.choose(random).unwrap());
    let (join, name) = if random.random_bool(0.7) { (join.as_str(), "c.name") } else { ("", "o.dock") };
    let value = ["o.label", "gen_random_uuid()", OVERFLOWING_SUM, OVERFLOWING_SUM].choose(random).unwrap();
    let filter = ["true", "o.customer < 15", "o.label::int > 0", "o.id <= 1900"].choose(random).unwrap();
    let offset = *[0, 0, 7].choose(random).unwrap();
    let end = [LAST_VALID_ID, LAST_VALID_ID, LAST_VALID_ID + 1, random.random_range(1000..ROW_COUNT)];
    let finishing = match (is_ordered, random.random_bool(0.8)) {
        (true, true) => format!("ORDER BY o.id OFFSET {offset} LIMIT {}", end.choose(random).unwrap() - offset),
        (true, false) => "ORDER BY o.id".to_owned(),
        (false, _) => String::new(),
    };
    (format!("SELECT o.id, o.note, {name}, {value} FROM orders o {join} WHERE {filter} {finishing}"), is_ordered)
}

#[tokio::test]
async fn random_queries_have_the_same_outcome_whole_and_streamed() {
    const QUERY_COUNT: u64 = 60;
    let (cluster, client) = start_with_orders(SMALL_BUFFER, 1).await;
    let mut error_count = 0;
    for seed in 0..QUERY_COUNT {
        let (sql, is_ordered) = generate_query(&mut StdRng::seed_from_u64(seed));
        // A query after a write runs whole.
        let whole = run_normalized(&client, &format!("BEGIN; INSERT INTO exports VALUES (0); {sql}"), is_ordered).await;
        query_rows(&client, "ROLLBACK").await;
        let streamed = run_normalized(&client, &sql, is_ordered).await;
        let summaries = [&whole, &streamed].map(|outcome| outcome.as_ref().map(Vec::len));
        assert!(whole == streamed, "seed {seed}: {sql}: {summaries:?}");
        error_count += u64::from(whole.is_err());
    }
    let scan_count = cluster.get_node("frontend-0").fetch_metric("tidemark_paged_scans_total").await as u64;
    assert!(
        scan_count >= QUERY_COUNT / 3 && (1..QUERY_COUNT / 2).contains(&error_count),
        "{scan_count}, {error_count}"
    );
}

#[tokio::test]
async fn a_stream_evaluates_a_volatile_subquery_once() {
    let (_cluster, client) = start_with_orders(SMALL_LIMIT, 3).await;
    let sample = "(SELECT id FROM customers WHERE id = 0 OR (id <> 1 AND random() < 0.5))";
    for filter in
        [format!("WHERE customer IN {sample}"), format!("LEFT JOIN {sample} s ON s.id = customer WHERE s.id IS NULL")]
    {
        let mut row_counts = BTreeMap::<String, usize>::new();
        for row in query_rows(&client, &format!("SELECT customer, note FROM orders {filter}")).await {
            *row_counts.entry(row).or_default() += 1;
        }
        assert!(!row_counts.is_empty() && row_counts.values().all(|count| *count == ROW_COUNT / 20), "{filter}");
    }
    let join = "FROM orders o JOIN tokens t ON t.id = o.customer";
    query_rows(&client, &format!("INSERT INTO exports SELECT customer, t.name || note {join}")).await;
    assert_eq!(query_rows(&client, "SELECT count(*), count(DISTINCT token) FROM exports").await, ["3000|20"]);
}

#[tokio::test]
async fn a_stream_raises_only_the_errors_of_rows_within_its_limit() {
    let (_cluster, client) = start_with_orders(SMALL_BUFFER, 3).await;
    query_rows(&client, "ALTER TABLE orders ADD COLUMN factor int DEFAULT 1").await;
    for (query, state) in [
        (format!("SELECT ({OVERFLOWING_SUM}) * factor, note FROM orders o"), "22003"),
        ("SELECT id, note FROM orders WHERE label::int > 0".to_owned(), "22P02"),
    ] {
        // The whole attempt exceeds its memory before a partition reaches a failing row.
        let sql = format!("{query} ORDER BY id LIMIT {LAST_VALID_ID}");
        assert_eq!(query_rows(&client, &sql).await.len(), LAST_VALID_ID, "{sql}");
        assert_eq!(query_error(&client, &format!("{sql} + 1")).await.0, state, "{sql}");
    }
}

#[tokio::test]
async fn a_scan_is_streamed_whichever_access_path_a_small_result_would_take() {
    let (_cluster, client) = start_with_orders(SMALL_LIMIT, 2).await;
    for (clauses, is_ordered, row_count) in [
        ("WHERE (dock, customer) > (0, 0)", false, ROW_COUNT),
        ("WHERE id <= 1500 OR id >= 1501", false, ROW_COUNT),
        ("WHERE (dock = 1 AND id > 0) OR (dock = 2 AND id < 0)", false, ROW_COUNT),
        ("WHERE dock = 1 ORDER BY dock", false, ROW_COUNT),
        ("WHERE dock = 1 ORDER BY id", true, ROW_COUNT),
        ("WHERE id <= 1500 OR id >= 1501 ORDER BY id LIMIT 2900", true, 2900),
    ] {
        let mut expected = Vec::from_iter((1..=row_count).map(|id| format!("{id}|{}", "n".repeat(100))));
        if !is_ordered {
            expected.sort();
        }
        let outcome = run_normalized(&client, &format!("SELECT id, note FROM orders {clauses}"), is_ordered).await;
        assert!(outcome.as_ref() == Ok(&expected), "{clauses}: {:?}", outcome.map(|rows| rows.len()));
    }
    let sql = format!("SELECT note, label::int FROM orders ORDER BY id OFFSET 5 LIMIT {LAST_VALID_ID} - 5");
    let expected = Vec::from_iter((6..=LAST_VALID_ID).map(|id| format!("{}|{id}", "n".repeat(100))));
    assert!(query_rows(&client, &sql).await == expected);
    assert_eq!(query_error(&client, &format!("{sql} + 1")).await.0, "22P02");
}

#[tokio::test]
async fn a_streamed_temporal_view_gives_its_transaction_a_deadline() {
    let (cluster, client) = start_with_orders(SMALL_LIMIT, 1).await;
    let observer = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE leases (dock int PRIMARY KEY, ends_at bigint)").await;
    let definition = "SELECT id, note FROM orders JOIN leases USING (dock) WHERE mz_now() < ends_at";
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW leased AS {definition}")).await;
    query_rows(&client, "INSERT INTO leases VALUES (1, 9000000000000000)").await;
    let export = "BEGIN; DECLARE c CURSOR FOR TABLE leased; FETCH ALL c";
    assert_eq!(query_rows(&client, export).await.len(), ROW_COUNT);
    query_rows(&client, "INSERT INTO exports VALUES (1); COMMIT").await;

    // On a busy machine the lease can end before the cursor starts.
    for duration_ms in (0..6).map(|attempt| 1000 << attempt) {
        let ends_at = query_integer(&client, "SELECT mz_now()").await + duration_ms;
        query_rows(&client, &format!("UPDATE leases SET ends_at = {ends_at}")).await;
        if query_rows(&client, export).await.len() == ROW_COUNT {
            wait_until_rows(&observer, "SELECT count(*) FROM leased", &["0"]).await;
            return assert_eq!(query_error(&client, "INSERT INTO exports VALUES (2); COMMIT").await.0, "40001");
        }
        query_rows(&client, "ROLLBACK").await;
    }
    panic!("every lease ended before its cursor started");
}

#[tokio::test]
async fn a_streamed_join_conflicts_only_with_the_keys_that_it_has_looked_up() {
    let (cluster, client) = start_with_orders(SMALL_LIMIT, 1).await;
    let writer = cluster.connect(0).await;
    // Only the last chunk looks up the key 30.
    let query = "SELECT o.id, o.note || c.name FROM orders o LEFT JOIN customers c ON c.id = o.id / 100";
    let statements =
        [format!("DECLARE c CURSOR FOR {query} ORDER BY o.id; FETCH ALL c"), format!("INSERT INTO exports {query}")];
    for statement in statements {
        for (key, expected_state) in [(31, None), (30, Some("40001"))] {
            query_rows(&client, &format!("BEGIN; {statement}; INSERT INTO exports VALUES (1)")).await;
            query_rows(&writer, &format!("INSERT INTO customers VALUES ({key}, 'new')")).await;
            let error = client.simple_query("COMMIT").await.err();
            assert_eq!(error.as_ref().map(|error| error.code().unwrap().code()), expected_state, "{statement}");
            query_rows(&writer, &format!("DELETE FROM customers WHERE id = {key}")).await;
        }
    }
}
