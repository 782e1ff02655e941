//! Views that are split over the workers of their cluster.

use std::collections::BTreeMap;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until, wait_until_rows};
use tokio_postgres::Client;

const TOTALS: &str = "SELECT s.customer, count(*) AS scan_count, sum(e.weight) AS weight \
                      FROM shipments s JOIN scans e ON e.shipment = s.id GROUP BY s.customer";

async fn start_cluster(flags: &[&str]) -> (TestCluster, Client) {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=3"];
    let cluster = TestCluster::start(&[&topology, flags].concat());
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE shipments (id int PRIMARY KEY, customer int) PARTITION BY HASH (id) PARTITIONS 2",
        "CREATE TABLE scans (id int PRIMARY KEY, shipment int, weight int) PARTITION BY HASH (id) PARTITIONS 2",
        "INSERT INTO shipments SELECT id, id % 10 FROM generate_series(0, 99) id",
        "INSERT INTO scans SELECT id, id % 100, 1 + id % 7 FROM generate_series(0, 999) id",
    ] {
        query_rows(&client, sql).await;
    }
    (cluster, client)
}

async fn wait_for_partitions(client: &Client, view: &str, expected_count: usize) {
    let sql = format!("SELECT count(*), bool_and(is_hydrated) FROM tidemark.placements WHERE name = '{view}'");
    wait_until_rows(client, &sql, &[&format!("{expected_count}|t")]).await;
}

/// Compares `query` over the view `totals` with the same query over its definition.
async fn check_totals(client: &Client, query: &str) {
    let expected = query_rows(client, &format!("WITH totals AS ({TOTALS}) {query}")).await;
    assert_eq!(query_rows(client, query).await, expected, "{query}");
}

#[tokio::test]
async fn every_kind_of_read_combines_the_partitions() {
    let (_cluster, client) = start_cluster(&[]).await;
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW totals WITH (PARTITIONS = 3) AS {TOTALS}")).await;
    query_rows(&client, "CREATE INDEX ON totals (weight)").await;
    for query in [
        "SELECT * FROM totals ORDER BY 1",
        "SELECT * FROM totals WHERE customer = 4",
        "SELECT * FROM totals WHERE customer IN (1, 2, 3, 4, 77) ORDER BY 1",
        "SELECT * FROM totals WHERE weight = 400 ORDER BY 1",
        "SELECT * FROM totals WHERE customer > 2 ORDER BY customer LIMIT 3",
        "SELECT * FROM totals ORDER BY weight DESC, customer LIMIT 2 OFFSET 1",
        "SELECT count(*), max(weight) FROM totals",
        "SELECT avg(weight), count(DISTINCT scan_count) FROM totals",
        "SELECT scan_count, count(*) FROM totals GROUP BY 1",
        "SELECT sum(weight) FROM shipments JOIN totals USING (customer) WHERE id < 5",
    ] {
        check_totals(&client, query).await;
    }
    let node_count = "SELECT count(DISTINCT node) FROM tidemark.placements WHERE name = 'totals'";
    assert_eq!(query_integer(&client, node_count).await, 3);
    assert!(query_rows(&client, "SHOW CREATE MATERIALIZED VIEW totals").await[0].contains("PARTITIONS = 3"));
    assert_eq!(query_error(&client, "ALTER MATERIALIZED VIEW totals SET (PARTITIONS = 65)").await.0, "22023");
}

#[tokio::test]
async fn an_error_fails_every_key_and_ends_in_a_later_generation() {
    let (_cluster, client) = start_cluster(&[]).await;
    for sql in [
        "CREATE MATERIALIZED VIEW rates WITH (PARTITIONS = 3) AS SELECT id, 100 / weight AS rate FROM scans",
        "CREATE MATERIALIZED VIEW low_rates AS SELECT * FROM rates WHERE id < 10",
        "CREATE MATERIALIZED VIEW rate_count AS SELECT count(*) FROM low_rates",
        "UPDATE scans SET weight = 0 WHERE id IN (500, 501)",
    ] {
        query_rows(&client, sql).await;
    }
    for id in 0..10 {
        assert_eq!(query_error(&client, &format!("SELECT * FROM rates WHERE id = {id}")).await.0, "22012");
    }
    for view in ["rates", "low_rates"] {
        query_rows(&client, &format!("ALTER MATERIALIZED VIEW {view} SET (PARTITIONS = 2)")).await;
        wait_for_partitions(&client, view, 2).await;
    }
    assert_eq!(query_error(&client, "TABLE rate_count").await.0, "22012");
    query_rows(&client, "UPDATE scans SET weight = 1 WHERE weight = 0").await;
    assert_eq!(query_rows(&client, "TABLE rate_count").await, ["10"]);
}

#[tokio::test]
async fn repartitioning_keeps_subscriptions_transactions_and_history() {
    let (cluster, client) = start_cluster(&["--set=coordinator.default-history=1s"]).await;
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW totals AS {TOTALS}")).await;
    query_rows(&client, "CREATE MATERIALIZED VIEW total AS SELECT sum(weight) FROM totals").await;
    let (subscriber, reader) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE totals").await;
    let mut updates = query_rows(&subscriber, "FETCH 1 changes").await;
    wait_until_rows(&client, "SELECT count(*) > 0 FROM tidemark.holds WHERE kind = 'subscription'", &["t"]).await;
    let first_rows = query_rows(&reader, "BEGIN READ ONLY; SELECT * FROM totals ORDER BY 1").await;
    let first_timestamp = query_integer(&reader, "SELECT mz_now()").await;
    for count in [3, 2, 1, 5] {
        query_rows(&client, &format!("ALTER MATERIALIZED VIEW totals SET (PARTITIONS = {count})")).await;
        wait_until(async || {
            query_rows(&client, "UPDATE scans SET weight = weight + 1 WHERE id < 10").await;
            check_totals(&client, "SELECT sum(weight), sum(weight) - (TABLE total) FROM totals").await;
            let actual = query_integer(&client, "SELECT count(*) FROM tidemark.placements WHERE name = 'totals'").await;
            if actual == count { Ok(()) } else { Err(format!("the view has {actual} partitions, expected {count}")) }
        })
        .await;
        if count == 2 {
            assert_eq!(query_rows(&reader, "SELECT * FROM totals ORDER BY 1; COMMIT").await, first_rows);
        }
    }
    let expected: BTreeMap<_, _> = query_rows(&client, "TABLE totals").await.into_iter().map(|row| (row, 1)).collect();
    wait_until(async || {
        updates.extend(query_rows(&subscriber, "FETCH ALL changes WITH (TIMEOUT = '100ms')").await);
        let mut counts = BTreeMap::<String, i64>::new();
        for update in &updates {
            let [_, diff, row] = update.splitn(3, '|').collect::<Vec<_>>()[..] else { panic!("{update}") };
            *counts.entry(row.into()).or_default() += diff.parse::<i64>().unwrap();
        }
        counts.retain(|_, count| *count != 0);
        if counts == expected { Ok(()) } else { Err(format!("the subscriber has {counts:?}")) }
    })
    .await;
    // The first generation is gone, and the subscription holds this time.
    let sql = format!("SELECT * FROM totals ORDER BY 1 AS OF {first_timestamp}");
    assert_eq!(query_rows(&client, &sql).await, first_rows);
}

#[tokio::test]
async fn a_dead_worker_rebuilds_only_its_partitions() {
    let (mut cluster, client) = start_cluster(&[]).await;
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW totals WITH (PARTITIONS = 3) AS {TOTALS}")).await;
    check_totals(&client, "SELECT * FROM totals ORDER BY 1").await;
    let sql = "SELECT node FROM tidemark.placements WHERE name = 'totals' AND partition = 1";
    cluster.get_node(&query_rows(&client, sql).await[0]).send_signal(libc::SIGKILL);
    query_rows(&client, "UPDATE scans SET weight = weight + id").await;
    check_totals(&client, "SELECT * FROM totals ORDER BY 1").await;
    let read_log = |index| std::fs::read_to_string(cluster.get_directory().join(format!("logs/compute-{index}.log")));
    let logs: String = (0..3).map(|index| read_log(index).unwrap()).collect();
    let count_hydrations = |index| {
        logs.lines()
            .filter(|line| line.contains("hydrated the view") && line.contains(&format!("partition={index}")))
            .count()
    };
    // Each range has two stages.
    assert!([0, 2].map(count_hydrations) == [2, 2] && count_hydrations(1) >= 4, "{logs}");

    cluster.crash_and_restart();
    check_totals(&cluster.connect(0).await, "SELECT * FROM totals ORDER BY 1").await;
}

#[tokio::test]
async fn the_coordinator_splits_an_expensive_view_and_shows_its_measurements() {
    let (_cluster, client) = start_cluster(&[]).await;
    for sql in [
        "CREATE MATERIALIZED VIEW cheap AS SELECT 1 / (count(*) - 100) AS rate FROM shipments",
        "CREATE MATERIALIZED VIEW expensive AS SELECT id, sum(n) FROM scans, generate_series(weight, weight + 599) n GROUP BY id",
    ] {
        query_rows(&client, sql).await;
    }
    let wait_until_measured = async |statements: &str, measurements: &str, expected: &str| {
        let sql = format!("SELECT {measurements} FROM tidemark.view_statistics WHERE name = 'expensive'");
        wait_until(async || {
            for statement in statements.split(';') {
                query_rows(&client, statement).await;
            }
            let rows = query_rows(&client, &sql).await;
            let state = query_rows(&client, "TABLE tidemark.view_statistics; TABLE tidemark.operations").await;
            (rows == [expected]).then_some(()).ok_or(format!("the statistics and operations are {state:?}"))
        })
        .await;
    };
    // Each step costs more than the pause between two writes, so the view needs far more than the 0.2 cores of a split.
    let update = "UPDATE scans SET weight = weight + 1";
    let measurements = "partitions > 1, row_count, state_bytes > 0, cpu_seconds > 1, input_changes > 0, error";
    wait_until_measured(update, measurements, "t|1000|t|t|t|NULL").await;
    // No cut waits for a view that lags, and writes without reads can keep it behind.
    wait_until_measured(&format!("{update}; SELECT count(*) FROM expensive"), "paced_ms > 0", "t").await;
    let expected = query_rows(&client, "SELECT sum(600 * weight + 179700) FROM scans").await;
    assert_eq!(query_rows(&client, "SELECT sum(sum) FROM expensive").await, expected);
    let sql = "SELECT partitions, input_changes, error FROM tidemark.view_statistics WHERE name = 'cheap'";
    assert_eq!(query_rows(&client, sql).await, ["1|0|division by zero"]);
}

/// Returns whether a generation of the only view has kept the range count, and therefore has changed the hot keys.
fn has_spread_hot_key(cluster: &TestCluster) -> bool {
    let log = std::fs::read_to_string(cluster.get_directory().join("logs/coordinator-0.log")).unwrap();
    log.lines().filter(|line| line.contains("adding a generation") && line.contains("range_count=2")).count() > 1
}

#[tokio::test]
async fn reads_and_a_subscription_stay_exact_across_an_automatic_split_and_a_spread_hot_key() {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=2"];
    let cluster = TestCluster::start(&[&topology[..], &["--set=coordinator.default-history=1s"]].concat());
    let (client, subscriber) = (cluster.connect(0).await, cluster.connect(0).await);
    // Shipment 0 has three quarters of the scans. Nearly all work of a round is in the view, after its join.
    let schema = "CREATE TABLE shipments (id int PRIMARY KEY, fee int) PARTITION BY HASH (id) PARTITIONS 2;
        CREATE TABLE scans (id int PRIMARY KEY, shipment int, weight int) PARTITION BY HASH (id) PARTITIONS 2;
        INSERT INTO shipments SELECT id, id FROM generate_series(0, 19) id;
        INSERT INTO scans SELECT id, CASE WHEN id < 750 THEN 0 ELSE id % 20 END, id FROM generate_series(0, 999) id;
        CREATE MATERIALIZED VIEW totals AS SELECT s.id, sum(n) FROM shipments s JOIN scans e ON e.shipment = s.id,
            generate_series(weight + fee, weight + fee + 499) n GROUP BY s.id";
    query_rows(&client, schema).await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE totals WITH (PROGRESS)").await;
    let mut row_counts = BTreeMap::<String, i64>::new();
    let mut check_round = async || {
        query_rows(&client, "UPDATE scans SET weight = weight + 1000; UPDATE shipments SET fee = fee + 1").await;
        let timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
        let definition = "SELECT s.id, sum(500 * (weight + fee)::bigint + 124750)
            FROM shipments s JOIN scans e ON e.shipment = s.id GROUP BY s.id ORDER BY s.id";
        let expected = query_rows(&client, definition).await;
        assert_eq!(query_rows(&client, "SELECT * FROM totals ORDER BY id").await, expected);
        assert_eq!(query_rows(&client, "SELECT * FROM totals WHERE id = 0").await, expected[..1]);
        let mut upper = 0;
        while upper <= timestamp {
            for change in query_rows(&subscriber, "FETCH ALL changes").await {
                match change.splitn(4, '|').collect::<Vec<_>>()[..] {
                    [time, "t", ..] => upper = time.parse().unwrap(),
                    [_, "f", diff, row] => *row_counts.entry(row.into()).or_default() += diff.parse::<i64>().unwrap(),
                    _ => panic!("unexpected change {change}"),
                }
            }
        }
        row_counts.retain(|_, count| *count != 0);
        assert_eq!(row_counts, expected.into_iter().map(|row| (row, 1)).collect());
    };
    wait_until(async || {
        check_round().await;
        has_spread_hot_key(&cluster).then_some(()).ok_or("no generation spreads the hot key".into())
    })
    .await;
    // The newest generation serves once a worker has only its two stages.
    wait_until(async || {
        check_round().await;
        let stage_count = cluster.get_node("compute-0").fetch_metric("tidemark_compute_views").await;
        (stage_count == 2.0).then_some(()).ok_or(format!("compute-0 runs {stage_count} stages"))
    })
    .await;
    check_round().await;
    cluster.get_node("compute-1").send_signal(libc::SIGKILL);
    check_round().await;
}

#[tokio::test]
async fn lookups_by_any_index_are_prefetched_with_and_without_serving_copies() {
    for serving_flag in ["--serving-workers=0", "--serving-workers=2"] {
        let (cluster, client) = start_cluster(&["--set=frontend.cache-bytes=0", serving_flag]).await;
        query_rows(&client, "CREATE MATERIALIZED VIEW copied WITH (PARTITIONS = 3) AS TABLE scans").await;
        query_rows(&client, "CREATE INDEX ON copied (shipment)").await;
        let mut counters = vec![(cluster.get_node("frontend-0"), "tidemark_prefetched_reads_total{outcome=\"hit\"}")];
        let serving_worker = cluster.list_nodes().into_iter().find(|node| node.role == "serving");
        counters.extend(serving_worker.map(|node| (node, "tidemark_immediate_lookups_total")));
        for (column, expected_count) in [("shipment", 10), ("id", 1)] {
            let statement = client.prepare(&format!("SELECT * FROM copied WHERE {column} = $1")).await.unwrap();
            for (node, metric) in &counters {
                let first_count = node.fetch_metric(metric).await;
                wait_until(async || {
                    for key in 0..20 {
                        assert_eq!(client.query(&statement, &[&key]).await.unwrap().len(), expected_count);
                    }
                    let added_count = node.fetch_metric(metric).await - first_count;
                    if added_count >= 20.0 {
                        Ok(())
                    } else {
                        Err(format!("{metric} rose by {added_count} for {column}"))
                    }
                })
                .await;
            }
            // A collection has one copy, by the first column.
            counters.truncate(1);
        }
    }
}

#[tokio::test]
async fn retained_history_spans_generations() {
    let (mut cluster, client) = start_cluster(&["--set=coordinator.default-history=1s"]).await;
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW totals WITH (PARTITIONS = 3) AS {TOTALS}")).await;
    query_rows(&client, "CREATE MATERIALIZED VIEW stateless WITH (PARTITIONS = 3) AS TABLE scans").await;
    for view in ["totals", "stateless"] {
        query_rows(&client, &format!("ALTER MATERIALIZED VIEW {view} SET (RETAIN HISTORY FOR '1h')")).await;
        wait_for_partitions(&client, view, 1).await;
    }
    query_rows(&client, "ALTER MATERIALIZED VIEW stateless RESET (RETAIN HISTORY)").await;
    wait_for_partitions(&client, "stateless", 3).await;
    let mut states = Vec::new();
    for count in ["2", "1", "3"] {
        let rows = query_rows(&client, "BEGIN; SELECT * FROM totals ORDER BY 1").await;
        states.push((query_integer(&client, "SELECT mz_now(); COMMIT").await, rows));
        query_rows(&client, "UPDATE scans SET weight = weight + id").await;
        query_rows(&client, &format!("ALTER MATERIALIZED VIEW totals SET (PARTITIONS = {count})")).await;
        wait_until_rows(&client, "SELECT partitions FROM tidemark.view_statistics WHERE name = 'totals'", &[count])
            .await;
    }
    cluster.crash_and_restart();
    let client = cluster.connect(0).await;
    for (timestamp, expected) in states {
        assert_eq!(query_rows(&client, &format!("SELECT * FROM totals ORDER BY 1 AS OF {timestamp}")).await, expected);
    }
}

#[tokio::test]
async fn a_large_and_a_small_view_start_with_their_partitions_behind_views_that_take_long_to_plan() {
    let (cluster, client) = start_cluster(&[]).await;
    let conditions = Vec::from_iter((0..4_900).map(|offset| format!("weight + {offset} <> id"))).join(" AND ");
    query_rows(&client, "TRUNCATE scans").await;
    query_rows(&client, "BEGIN").await;
    for (index, conditions) in std::iter::repeat_n(conditions.as_str(), 8).chain(["true"]).enumerate() {
        let query = format!("SELECT weight, count(*) FROM scans WHERE {conditions} AND id <> {index} GROUP BY weight");
        query_rows(&client, &format!("CREATE MATERIALIZED VIEW loads_{index} WITH (PARTITIONS = 2) AS {query}")).await;
    }
    query_rows(&client, "COMMIT").await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM tidemark.placements WHERE name LIKE 'loads%'").await, 18);
    assert_eq!(cluster.get_node("coordinator-0").fetch_metric("tidemark_view_repartitionings_total").await, 0.0);
}
