//! What a small input makes a frontend build counts toward `--max-memory-bytes`, or is built in parts.

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_rows};
use crate::resource_limits::build_flags;

async fn start_cluster() -> (TestCluster, Client) {
    let flags = ["--ingest-workers=1", "--set=frontend.max-memory-bytes=50000000"];
    let cluster = TestCluster::start(&build_flags(&flags));
    let client = cluster.connect(0).await;
    (cluster, client)
}

#[tokio::test]
async fn copied_rows_are_reserved_while_they_are_built() {
    let (_cluster, client) = start_cluster().await;
    let columns = "id int PRIMARY KEY CHECK (id > 0), amount numeric, body text DEFAULT repeat('y', 100000)";
    query_rows(&client, &format!("CREATE TABLE notes ({columns})")).await;
    // Each input fails in another way at its last line, unless the memory limit stops it earlier.
    for (target, prefix, suffix, last_line) in [
        ("notes (id) FROM STDIN", "", "", "0"),
        ("notes (id) FROM STDIN WITH (CHANGES)", "U\t", "", "U\t0"),
        ("notes (id, amount) FROM STDIN", "", "\t1e100000", "invalid"),
    ] {
        let lines: String = (1..1000).map(|id| format!("{prefix}{id}{suffix}\n")).collect();
        let mut sink = Box::pin(client.copy_in(&format!("COPY {target}")).await.unwrap());
        sink.send(Bytes::from(lines + last_line)).await.unwrap();
        let error = sink.as_mut().finish().await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "53200", "{target}: {error:?}");
    }
}

#[tokio::test]
async fn lookup_keys_and_the_parameters_of_portals_are_reserved() {
    let (_cluster, mut client) = start_cluster().await;
    query_rows(&client, "CREATE TABLE pages (site text, number int, PRIMARY KEY (site, number))").await;
    let build_lookup = |key_count| {
        let numbers = Vec::from_iter((0..key_count).map(|number| format!("{number}"))).join(", ");
        format!("SELECT count(*) FROM pages WHERE site = repeat('s', 500000) AND number IN ({numbers})")
    };
    assert_eq!(query_rows(&client, &build_lookup(10)).await, ["0"]);
    assert_eq!(query_error(&client, &build_lookup(200)).await.0, "53200");

    let transaction = client.transaction().await.unwrap();
    let (statement, text) = (transaction.prepare("SELECT $1::text IS NULL").await.unwrap(), "p".repeat(5_000_000));
    let mut portals = Vec::new();
    let error = loop {
        match transaction.bind(&statement, &[&text]).await {
            Ok(portal) => portals.push(portal),
            Err(error) => break error,
        }
        assert!(portals.len() <= 10);
    };
    assert_eq!(error.code().unwrap().code(), "53200");
}

#[tokio::test]
async fn a_backlog_of_a_subscription_is_computed_in_parts() {
    const PARCEL_COUNT: usize = 500;
    const UPDATE_COUNT: usize = 80;
    let (cluster, writer) = start_cluster().await;
    let schema = format!(
        "CREATE TABLE rates (rate int); INSERT INTO rates VALUES (0); CREATE TABLE parcels (id int, label text);
        INSERT INTO parcels SELECT id, repeat('l', 1000) FROM generate_series(1, {PARCEL_COUNT}) id"
    );
    query_rows(&writer, &schema).await;
    let subscriber = cluster.connect(0).await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE (SELECT rate, id, label FROM rates, parcels)")
        .await;
    query_rows(&subscriber, &format!("FETCH {PARCEL_COUNT} changes")).await;
    for _ in 0..UPDATE_COUNT {
        query_rows(&writer, "UPDATE rates SET rate = rate + 1").await;
    }
    let mut rate_counts = [0; UPDATE_COUNT + 1];
    let mut change_count = 0;
    while change_count < 2 * PARCEL_COUNT * UPDATE_COUNT {
        for row in query_rows(&subscriber, "FETCH 3000 changes").await {
            let values = Vec::from_iter(row.split('|').skip(1).take(2).map(|value| value.parse::<i64>().unwrap()));
            rate_counts[values[1] as usize] += values[0];
            change_count += 1;
        }
    }
    let mut expected_counts = [0; UPDATE_COUNT + 1];
    (expected_counts[0], expected_counts[UPDATE_COUNT]) = (-(PARCEL_COUNT as i64), PARCEL_COUNT as i64);
    assert_eq!(rate_counts, expected_counts);
}

#[tokio::test]
async fn fetch_all_adds_no_timestamp_above_its_row_limit() {
    let (cluster, writer) = start_cluster().await;
    query_rows(&writer, "CREATE TABLE sizes (size int)").await;
    let subscriber = cluster.connect(0).await;
    let query = "SELECT number FROM sizes, generate_series(1, size) number";
    query_rows(&subscriber, &format!("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE ({query})")).await;
    for _ in 0..10 {
        query_rows(&writer, "INSERT INTO sizes VALUES (30000)").await;
    }
    let mut row_count = 0;
    while row_count < 300_000 {
        let fetched_count = query_rows(&subscriber, "FETCH ALL changes").await.len();
        assert!(fetched_count <= 120_000, "{fetched_count} rows");
        row_count += fetched_count;
    }
}

#[tokio::test]
async fn an_upsert_and_a_window_stop_before_they_have_built_all_values() {
    let (_cluster, client) = start_cluster().await;
    query_rows(
        &client,
        "CREATE TABLE drafts (id int PRIMARY KEY, body text); INSERT INTO drafts SELECT generate_series(1, 30)",
    )
    .await;
    // The last row divides by zero, unless a limit stops the statement earlier.
    let upsert = "INSERT INTO drafts SELECT generate_series(1, 30)
        ON CONFLICT (id) DO UPDATE SET body = repeat('d', 10000000 + 0 / (30 - excluded.id))";
    assert_eq!(query_error(&client, upsert).await.0, "53200");
    // These arguments have 300 MB.
    let window = "SELECT count(repeat('w', 3000000 + number)) OVER () FROM generate_series(1, 100) number";
    assert_eq!(query_error(&client, window).await.0, "53200");
}
