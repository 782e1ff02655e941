//! Tables that get other partitions or a log of their own.

use std::cell::Cell;

use tokio_postgres::Client;

use super::{Subscriber, commit_sql};
use crate::common::{TestCluster, query_error, query_integer, query_rows, restore_backup, wait_until, wait_until_rows};

async fn repartition_table(client: &Client, partition_count: u32) {
    query_rows(client, &format!("ALTER TABLE parcels SET (PARTITIONS = {partition_count})")).await;
    let sql = "SELECT partition_count FROM tidemark.objects WHERE name = 'parcels'";
    wait_until_rows(client, sql, &[&partition_count.to_string()]).await;
}

async fn create_parcels(client: &Client, options: &str) {
    query_rows(client, &format!("CREATE TABLE parcels (weight int, id int PRIMARY KEY, depot int) {options}")).await;
    query_rows(client, "INSERT INTO parcels SELECT 1, id, id % 10 FROM generate_series(1, 100) id").await;
}

fn start_cluster(settings: &[&str]) -> TestCluster {
    let flags = ["--coordinators=1", "--ingest-workers=1", "--frontends=1", "--clusters=1", "--workers-per-cluster=1"];
    TestCluster::start(&[&flags[..], settings].concat())
}

fn list_logs(cluster: &TestCluster) -> Vec<u32> {
    let output = String::from_utf8(cluster.run_tool(&["logs"]).stdout).unwrap();
    output.lines().filter_map(|line| line.split_whitespace().next()?.parse().ok()).collect()
}

#[tokio::test]
async fn views_indexes_and_writers_continue_while_a_table_is_repartitioned() {
    let cluster = TestCluster::start_small();
    let (client, writer) = (cluster.connect(0).await, cluster.connect(0).await);
    create_parcels(&client, "PARTITION BY HASH (id) PARTITIONS 2").await;
    query_rows(&client, "CREATE INDEX ON parcels (depot)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW total AS SELECT sum(weight) FROM parcels").await;
    let definition = "SELECT id, sum(weight) AS weight FROM parcels GROUP BY id";
    query_rows(&client, &format!("CREATE MATERIALIZED VIEW aligned WITH (PARTITIONS = 2) AS {definition}")).await;
    let is_finished = Cell::new(false);
    let moves = async {
        for partition_count in [4, 3, 1] {
            repartition_table(&client, partition_count).await;
        }
        is_finished.set(true);
    };
    let writes = async {
        for round in (1..).take_while(|_| !is_finished.get()) {
            query_rows(&writer, "UPDATE parcels SET weight = weight + 1 WHERE depot IN (3, 4)").await;
            let sums = "SELECT (TABLE total), (SELECT sum(weight) FROM aligned), (SELECT sum(weight) FROM parcels), \
                (SELECT sum(weight) FROM parcels WHERE depot = 3), (SELECT weight FROM parcels WHERE id = 13)";
            let (total, weight) = (100 + 20 * round, 1 + round);
            assert_eq!(query_rows(&writer, sums).await, [format!("{total}|{total}|{total}|{}|{weight}", 10 * weight)]);
        }
    };
    tokio::join!(moves, writes);
}

#[tokio::test]
async fn open_transactions_and_subscribers_outlive_a_switch() {
    let cluster = start_cluster(&["--set=frontend.write-buffer-bytes=256"]);
    let (client, reader) = (cluster.connect(0).await, cluster.connect(0).await);
    let (blind_writer, updater) = (cluster.connect(0).await, cluster.connect(0).await);
    create_parcels(&client, "PARTITION BY HASH (id) PARTITIONS 3").await;
    query_rows(&client, "ALTER TABLE parcels ADD COLUMN grade int DEFAULT 9").await;
    let all_rows = Subscriber::start(&cluster, "parcels").await;
    let one_row = Subscriber::start(&cluster, "(SELECT * FROM parcels WHERE id = 7)").await;
    query_rows(&reader, "BEGIN; SELECT count(*) FROM parcels").await;
    query_rows(&updater, "BEGIN; UPDATE parcels SET weight = weight + 1 WHERE id = 7").await;
    let upsert = "INSERT INTO parcels SELECT 2, id, 0, 0 FROM generate_series(1, 50) id \
        ON CONFLICT (id) DO UPDATE SET weight = excluded.weight, depot = excluded.depot, grade = excluded.grade";
    query_rows(&blind_writer, &format!("BEGIN; {upsert}")).await;

    repartition_table(&client, 2).await;
    let timestamp = commit_sql(&blind_writer, "COMMIT").await;
    assert_eq!(query_error(&updater, "COMMIT").await.0, "40001");
    assert_eq!(all_rows.fetch_changes(timestamp).await.len(), 100);
    assert_eq!(one_row.fetch_changes(timestamp).await, ["-1|1|7|7|9", "1|2|7|0|0"]);
    let sums = "SELECT count(*), sum(weight), sum(grade) FROM parcels";
    assert_eq!(query_rows(&reader, sums).await, ["100|100|900"]);
    assert_eq!(query_rows(&client, sums).await, ["100|150|450"]);
}

#[tokio::test]
async fn retained_history_spans_generations_also_after_a_restart_and_a_restore() {
    let mut cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    create_parcels(&client, "WITH (RETAIN HISTORY FOR '1h')").await;
    let mut timestamps = vec![query_integer(&client, "SHOW last_commit_timestamp").await];
    for partition_count in [3, 2] {
        repartition_table(&client, partition_count).await;
        timestamps.push(commit_sql(&client, "UPDATE parcels SET weight = weight + 1").await);
    }
    let check_history = async |client: Client| {
        for (weight, timestamp) in (1..).zip(&timestamps) {
            let read_rows = async |query| query_rows(&client, &format!("SELECT {query} AS OF {timestamp}")).await;
            assert_eq!(read_rows("sum(weight), count(DISTINCT depot) FROM parcels").await, [format!("{weight}00|10")]);
            assert_eq!(read_rows("weight FROM parcels WHERE id = 5").await, [format!("{weight}")]);
            assert_eq!(read_rows("id FROM parcels ORDER BY id DESC LIMIT 3").await, ["100", "99", "98"]);
        }
        let (first, last) = (timestamps[0], timestamps[2]);
        let changes = query_rows(&client, &format!("SUBSCRIBE parcels AS OF {first} UP TO {}", last + 1)).await;
        assert_eq!(changes.len(), 500);
        assert_eq!(query_integer(&client, "SELECT sum(weight) FROM parcels").await, 300);
    };
    check_history(client).await;
    cluster.crash_and_restart();
    check_history(cluster.connect(0).await).await;
    let restored = TestCluster::start_small();
    restore_backup(&cluster, &restored);
    check_history(restored.connect(0).await).await;
    repartition_table(&restored.connect(0).await, 4).await;
    check_history(restored.connect(0).await).await;
}

#[tokio::test]
async fn a_former_generation_is_removed_after_its_holds() {
    let cluster = start_cluster(&["--set=coordinator.default-history=500ms"]);
    let client = cluster.connect(0).await;
    create_parcels(&client, "").await;
    let timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
    repartition_table(&client, 2).await;
    let coordinator = cluster.get_node("coordinator-0");
    wait_until(async || {
        let count = coordinator.fetch_metric("tidemark_table_generation_removals_total").await;
        (count == 1.0).then_some(()).ok_or(format!("{count} generations were removed"))
    })
    .await;
    assert_eq!(query_integer(&client, "SELECT count(*) FROM parcels").await, 100);
    assert_eq!(query_error(&client, &format!("SELECT count(*) FROM parcels AS OF {timestamp}")).await.0, "72000");

    query_rows(&client, "CREATE TABLE keyless (id int)").await;
    assert_eq!(query_error(&client, "ALTER TABLE keyless SET (PARTITIONS = 2)").await.0, "42P16");
    assert_eq!(query_error(&client, "ALTER TABLE parcels SET (PARTITIONS = 65)").await.0, "22023");
}

#[tokio::test]
async fn a_hot_table_gets_a_log_of_its_own() {
    let cluster = start_cluster(&["--set=coordinator.hot-table-bytes-per-second=16"]);
    let client = cluster.connect(0).await;
    create_parcels(&client, "").await;
    // Workers report only the tables of at least 64 KiB.
    query_rows(&client, "ALTER TABLE parcels ADD COLUMN note text; UPDATE parcels SET note = repeat('x', 1000)").await;
    query_rows(&client, "CREATE TABLE rounds AS SELECT 1 AS count, repeat('x', 70000) AS note").await;
    let coordinator = cluster.get_node("coordinator-0");
    wait_until(async || {
        query_rows(&client, "UPDATE parcels SET weight = weight + 1").await;
        query_rows(&client, "UPDATE rounds SET count = count + 1").await;
        let has_started = coordinator.fetch_metric("tidemark_operations_started_total{kind=\"move\"}").await > 0.0;
        let operations = query_rows(&client, "SELECT reason, state, waits_for FROM tidemark.operations").await;
        (has_started && operations.is_empty()).then_some(()).ok_or(format!("{operations:?}"))
    })
    .await;
    assert_eq!(list_logs(&cluster), [0, 100]);
    assert_eq!(query_integer(&client, "SELECT count(*) FROM parcels, rounds WHERE weight = rounds.count").await, 100);
}
