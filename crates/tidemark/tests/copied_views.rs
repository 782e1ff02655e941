//! Replicas and hash ranges that copy their state from a current replica.

use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until, wait_until_rows};

const VIEWS: [(&str, &str); 5] = [
    (
        "joined",
        "SELECT s.id, customer, count(*), max(weight) FROM shipments s JOIN scans e ON shipment = s.id GROUP BY 1, 2",
    ),
    ("totals", "SELECT count(DISTINCT weight), avg(weight), min(id::text) FROM scans"),
    ("ranked", "SELECT shipment, id, rank() OVER (PARTITION BY shipment ORDER BY weight) FROM scans"),
    ("unexpired", "SELECT id FROM scans WHERE mz_now() < 9000000000000 + weight"),
    ("rates", "SELECT id, 100 / customer AS rate FROM shipments"),
];

async fn start_cluster(replication_factor: u32) -> (TestCluster, Client) {
    let cluster = TestCluster::start(&[
        "--coordinators=1",
        "--frontends=1",
        "--ingest-workers=1",
        "--clusters=1",
        "--workers-per-cluster=2",
        &format!("--replication-factor={replication_factor}"),
        "--set=compute.stream-chunk-bytes=64",
        "--set=coordinator.default-history=1s",
    ]);
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE shipments (id int PRIMARY KEY, customer int) PARTITION BY HASH (id) PARTITIONS 2",
        "CREATE TABLE scans (id int PRIMARY KEY, shipment int, weight int) PARTITION BY HASH (id) PARTITIONS 2",
        "INSERT INTO shipments SELECT id, 1 + id % 10 FROM generate_series(0, 99) id",
        "INSERT INTO scans SELECT id, id % 100, 1 + id % 7 FROM generate_series(0, 999) id",
    ] {
        query_rows(&client, sql).await;
    }
    for (name, query) in VIEWS {
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW {name} WITH (PARTITIONS = 1) AS {query}")).await;
    }
    check_views(&client).await;
    (cluster, client)
}

async fn check_views(client: &Client) {
    for (name, query) in VIEWS {
        let sql = format!("(TABLE {name} EXCEPT ALL {query}) UNION ALL ({query} EXCEPT ALL TABLE {name})");
        assert_eq!(query_rows(client, &sql).await, [""; 0], "{name}");
    }
}

/// Keeps writing until the compute workers together have counted `expected_count` in `metric`.
async fn write_until_count(cluster: &TestCluster, client: &Client, metric: &str, expected_count: usize) {
    wait_until(async || {
        query_rows(client, "UPDATE scans SET weight = weight + 1 WHERE id % 9 = 0").await;
        let mut count = 0.0;
        for name in ["compute-0", "compute-1"] {
            count += cluster.get_node(name).fetch_metric(metric).await;
        }
        if count >= expected_count as f64 { Ok(()) } else { Err(format!("{metric} is {count}")) }
    })
    .await;
}

#[tokio::test]
async fn a_restarted_worker_copies_rows_operators_errors_and_history() {
    let (cluster, client) = start_cluster(2).await;
    let subscriber = cluster.connect(0).await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE joined; FETCH 1 changes").await;
    wait_until_rows(&client, "SELECT count(*) > 0 FROM tidemark.holds WHERE kind = 'subscription'", &["t"]).await;
    let first_timestamp = query_integer(&client, "SELECT mz_now()").await;
    let old_query = format!("SELECT * FROM joined ORDER BY 1 AS OF {first_timestamp}");
    let old_rows = query_rows(&client, &old_query).await;
    query_rows(&client, "UPDATE scans SET weight = weight + id; UPDATE shipments SET customer = 0 WHERE id < 2").await;
    // The replicas of a newer view are assumed to hydrate together.
    wait_until_rows(&client, &format!("SELECT mz_now() > {first_timestamp} + 5000"), &["t"]).await;
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    write_until_count(&cluster, &client, "tidemark_view_imports_total", VIEWS.len()).await;

    cluster.get_node("compute-1").send_signal(libc::SIGSTOP);
    query_rows(&client, "UPDATE shipments SET customer = 3 WHERE id = 0").await;
    assert_eq!(query_error(&client, "TABLE rates").await.0, "22012");
    query_rows(&client, "UPDATE shipments SET customer = 3 WHERE id = 1; DELETE FROM scans WHERE id % 3 = 0").await;
    check_views(&client).await;
    assert_eq!(query_rows(&client, &old_query).await, old_rows);
    let log = std::fs::read_to_string(cluster.get_directory().join("logs/compute-0.log")).unwrap();
    assert_eq!(log.matches("hydrated the view").count(), VIEWS.len(), "{log}");
    cluster.get_node("compute-1").send_signal(libc::SIGCONT);
}

#[tokio::test]
async fn a_split_copies_the_ranges_of_views_that_have_one_key() {
    let (cluster, client) = start_cluster(1).await;
    let mut expected_count = 0;
    for range_count in [2, 4] {
        for (name, _) in VIEWS {
            query_rows(&client, &format!("ALTER MATERIALIZED VIEW {name} SET (PARTITIONS = {range_count})")).await;
        }
        // Only `totals` combines the rows of several ranges.
        expected_count += (VIEWS.len() - 1) * range_count;
        write_until_count(&cluster, &client, "tidemark_view_range_imports_total", expected_count).await;
        let sql = "SELECT count(*) FROM tidemark.placements WHERE name IN ('joined', 'ranked', 'unexpired', 'rates')";
        wait_until_rows(&client, sql, &[&((VIEWS.len() - 1) * range_count).to_string()]).await;
        query_rows(&client, &format!("DELETE FROM scans WHERE id % 5 = {range_count}")).await;
        check_views(&client).await;
    }
}
