//! Subscribers of one collection share a stream, and each still receives exactly its own changes.

use tokio_postgres::Client;

use crate::common::{Node, TestCluster, query_error, query_integer, query_rows, wait_until};

async fn start_with_schema() -> (TestCluster, Client, Node) {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let sql = "CREATE TABLE loads (id int PRIMARY KEY, customer numeric, weight int, note text) PARTITION BY HASH (id) PARTITIONS 2;
        CREATE MATERIALIZED VIEW rates AS SELECT id, customer, 100 / weight AS rate, note FROM loads";
    query_rows(&client, sql).await;
    let frontend = cluster.get_node("frontend-0");
    (cluster, client, frontend)
}

async fn declare_cursor(client: Client, query: &str) -> Client {
    query_rows(&client, &format!("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE ({query})")).await;
    client
}

/// Fetches from `subscribers`, which have no pending change, until all are members of one shared stream.
async fn wait_until_shared(frontend: &Node, subscribers: &[&Client]) {
    wait_until(async || {
        let member_count = frontend.fetch_metric("tidemark_sql_shared_stream_members").await;
        for subscriber in subscribers {
            assert_eq!(query_rows(subscriber, "FETCH ALL changes WITH (timeout = '50ms')").await, [""; 0]);
        }
        (member_count == subscribers.len() as f64).then_some(()).ok_or(format!("{member_count} members"))
    })
    .await;
    assert_eq!(frontend.fetch_metric("tidemark_sql_shared_streams").await, 1.0);
}

/// Returns the next `row_count` rows without their timestamps, sorted.
async fn fetch_changes(client: &Client, row_count: usize) -> Vec<String> {
    let mut changes = Vec::new();
    while changes.len() < row_count {
        let rows = query_rows(client, "FETCH ALL changes").await;
        changes.extend(rows.iter().map(|row| row.split_once('|').unwrap().1.to_owned()));
    }
    changes.sort();
    changes
}

#[tokio::test]
async fn members_receive_their_own_rows_and_the_errors_of_the_view() {
    let (cluster, writer, frontend) = start_with_schema().await;
    let whole = declare_cursor(cluster.connect(0).await, "SELECT id FROM rates").await;
    let keyed = declare_cursor(cluster.connect(0).await, "SELECT id, customer FROM rates WHERE customer = 1").await;
    let query = "SELECT rate FROM rates WHERE customer IN (2, 3, NULL) AND rate > 10";
    let listed = declare_cursor(cluster.connect(0).await, query).await;
    wait_until_shared(&frontend, &[&whole, &keyed, &listed]).await;

    query_rows(&writer, "INSERT INTO loads VALUES (1, 1.00, 1), (2, 2, 2), (3, 3, 50), (4, NULL, 1), (5, 9, 1)").await;
    query_rows(&writer, "UPDATE loads SET customer = 3 WHERE id = 1").await;
    assert_eq!(fetch_changes(&whole, 5).await, ["1|1", "1|2", "1|3", "1|4", "1|5"]);
    assert_eq!(fetch_changes(&keyed, 2).await, ["-1|1|1.00", "1|1|1.00"]);
    assert_eq!(fetch_changes(&listed, 2).await, ["1|100", "1|50"]);

    query_rows(&writer, "UPDATE loads SET weight = 0 WHERE id = 5").await;
    for subscriber in [whole, keyed, listed] {
        assert_eq!(query_error(&subscriber, "FETCH ALL changes").await.0, "22012");
    }
    wait_until(async || match frontend.fetch_metric("tidemark_sql_shared_streams").await {
        0.0 => Ok(()),
        stream_count => Err(format!("{stream_count} streams have no subscriber")),
    })
    .await;
}

#[tokio::test]
async fn neither_a_slow_member_nor_a_large_timestamp_loses_a_change() {
    let (cluster, writer, frontend) = start_with_schema().await;
    let slow = declare_cursor(cluster.connect(0).await, "SELECT id FROM loads").await;
    let keyed = declare_cursor(cluster.connect(0).await, "SELECT id FROM loads WHERE customer = 1").await;
    wait_until_shared(&frontend, &[&slow, &keyed]).await;
    // The queue of `slow` overflows at the fourth write, and the shared stream refuses the sixth.
    for (id, note_bytes) in (1..).zip([300_000, 300_000, 300_000, 300_000, 10, 3_000_000, 10]) {
        query_rows(&writer, &format!("INSERT INTO loads VALUES ({id}, 1, 1, repeat('x', {note_bytes}))")).await;
        assert_eq!(fetch_changes(&keyed, 1).await, [format!("1|{id}")]);
    }
    assert_eq!(frontend.fetch_metric("tidemark_sql_subscriptions_detached_total").await, 1.0);
    assert_eq!(fetch_changes(&slow, 7).await, Vec::from_iter((1..=7).map(|id| format!("1|{id}"))));
}

#[tokio::test]
async fn a_revocation_ends_only_its_own_member() {
    let (cluster, writer, frontend) = start_with_schema().await;
    let sql = "CREATE ROLE carrier LOGIN; CREATE VIEW own_loads AS SELECT id FROM loads WHERE customer = 1;
        GRANT SELECT ON own_loads TO carrier";
    query_rows(&writer, sql).await;
    let mut config: tokio_postgres::Config = cluster.get_url(0).parse().unwrap();
    let (client, connection) = config.user("carrier").connect(tokio_postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    let restricted = declare_cursor(client, "TABLE own_loads").await;
    let whole = declare_cursor(cluster.connect(0).await, "SELECT id FROM loads").await;
    wait_until_shared(&frontend, &[&restricted, &whole]).await;

    query_rows(&writer, "INSERT INTO loads VALUES (1, 1, 1), (2, 2, 1)").await;
    assert_eq!(fetch_changes(&restricted, 1).await, ["1|1"]);
    query_rows(&writer, "REVOKE SELECT ON own_loads FROM carrier").await;
    query_rows(&writer, "INSERT INTO loads VALUES (3, 1, 1)").await;
    assert_eq!(query_error(&restricted, "FETCH ALL changes").await.0, "42501");
    assert_eq!(fetch_changes(&whole, 3).await, ["1|1", "1|2", "1|3"]);
}

#[tokio::test]
async fn the_progress_interval_delays_only_idle_progress_rows() {
    let (cluster, writer, _) = start_with_schema().await;
    let subscriber = cluster.connect(0).await;
    query_rows(
        &subscriber,
        "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE (SELECT id FROM rates) WITH (PROGRESS INTERVAL = '1h')",
    )
    .await;
    assert_eq!(fetch_changes(&subscriber, 2).await, ["t|NULL|NULL"; 2]);

    let as_of = query_integer(&writer, "SELECT mz_now()").await;
    let sql = format!("SUBSCRIBE rates WITH (PROGRESS, PROGRESS INTERVAL '300ms') AS OF {as_of} UP TO {as_of} + 1000");
    let rows = query_rows(&writer, &sql).await;
    let times: Vec<i64> = rows.iter().map(|row| row.split('|').next().unwrap().parse().unwrap()).collect();
    assert_eq!(times.last(), Some(&(as_of + 1000)));
    assert!(times[1..times.len() - 1].windows(2).all(|pair| pair[1] - pair[0] >= 300), "{times:?}");

    query_rows(&writer, "INSERT INTO loads VALUES (1, 1, 1)").await;
    assert_eq!(fetch_changes(&subscriber, 2).await, ["f|1|1", "t|NULL|NULL"]);
    for (options, state) in
        [("PROGRESS = false, PROGRESS INTERVAL '1s'", "42601"), ("PROGRESS INTERVAL '-1s'", "22023")]
    {
        assert_eq!(query_error(&writer, &format!("SUBSCRIBE rates WITH ({options})")).await.0, state);
    }
}
