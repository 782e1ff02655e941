//! `CREATE OR REPLACE [MATERIALIZED] VIEW` under dependents, indexes, grants, history and subscribers.

use tokio_postgres::Client;

use super::{Subscriber, commit_sql};
use crate::common::*;

const SCHEMA: &str = "
    CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int);
    INSERT INTO scans VALUES (1, 1, 10), (2, 1, 20), (3, 2, 5);
    CREATE MATERIALIZED VIEW loads WITH (RETAIN HISTORY FOR '1h') AS SELECT dock, sum(weight) AS load FROM scans GROUP BY dock;
    CREATE INDEX loads_by_load ON loads (load);
    CREATE MATERIALIZED VIEW distinct_loads AS SELECT DISTINCT * FROM loads;
    CREATE VIEW heavy AS SELECT dock, load FROM loads WHERE load > 10;
    CREATE MATERIALIZED VIEW heavy_count AS SELECT count(*) FROM heavy";
const REPLACE_LOADS: &str = "CREATE OR REPLACE MATERIALIZED VIEW loads AS";

async fn start_with_schema() -> (TestCluster, Client) {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, SCHEMA).await;
    (cluster, client)
}

#[tokio::test]
async fn dependents_grants_history_and_subscribers_stay_through_a_restart_and_a_restore() {
    let (mut cluster, client) = start_with_schema().await;
    query_rows(&client, "CREATE USER viewer; GRANT SELECT ON loads TO viewer").await;
    query_rows(&client, "CREATE TABLE limits (weight int); INSERT INTO limits VALUES (20)").await;
    let subscribers = [Subscriber::start(&cluster, "loads").await, Subscriber::start(&cluster, "distinct_loads").await];
    let query =
        "SELECT dock, sum(weight) AS load, count(*) FROM scans WHERE weight NOT IN (TABLE limits) GROUP BY dock";
    let timestamp = commit_sql(&client, &format!("{REPLACE_LOADS} {query}")).await;
    for subscriber in &subscribers {
        assert_eq!(subscriber.fetch_changes(timestamp).await, ["-1|1|30", "1|1|10"]);
    }
    let written_at =
        commit_sql(&client, "CREATE INDEX ON loads (count); INSERT INTO scans VALUES (4, 3, 1), (5, 2, 0)").await;
    for subscriber in &subscribers {
        assert_eq!(subscriber.fetch_changes(written_at).await, ["1|3|1"]);
    }
    let check_state = async |client: Client| {
        assert_eq!(query_rows(&client, "SELECT * FROM loads WHERE load = 10").await, ["1|10|1"]);
        assert_eq!(query_rows(&client, "SELECT * FROM loads WHERE count = 2").await, ["2|5|2"]);
        assert_eq!(query_rows(&client, "TABLE distinct_loads ORDER BY 1").await, ["1|10", "2|5", "3|1"]);
        assert_eq!(query_rows(&client, "TABLE heavy_count").await, ["0"]);
        assert_eq!(
            query_rows(&client, &format!("TABLE loads ORDER BY 1 AS OF {}", timestamp - 1)).await,
            ["1|30", "2|5"]
        );
        assert_eq!(
            query_rows(&client, &format!("TABLE loads ORDER BY 1 AS OF {timestamp}")).await,
            ["1|10|1", "2|5|1"]
        );
        assert!(
            query_rows(&client, "SELECT relacl FROM pg_class WHERE relname = 'loads'").await[0].contains("viewer=r")
        );
    };
    check_state(client).await;
    cluster.crash_and_restart();
    check_state(cluster.connect(0).await).await;
    let restored = TestCluster::start_small();
    restore_backup(&cluster, &restored);
    check_state(restored.connect(0).await).await;
}

#[tokio::test]
async fn readers_and_subscribers_stop_relying_on_a_key_that_is_gone() {
    let (cluster, client) = start_with_schema().await;
    let subscriber = Subscriber::start(&cluster, "(SELECT DISTINCT dock FROM loads)").await;
    let timestamp =
        commit_sql(&client, &format!("{REPLACE_LOADS} SELECT dock, 7::bigint AS load, id FROM scans")).await;
    assert!(subscriber.fetch_changes(timestamp).await.is_empty());
    assert_eq!(query_rows(&client, "TABLE distinct_loads ORDER BY 1").await, ["1|7", "2|7"]);
    assert_eq!(query_rows(&client, "SELECT * FROM loads WHERE id = 2").await, ["1|7|2"]);
    assert_eq!(
        query_rows(&client, &format!("SELECT * FROM loads WHERE dock = 1 AS OF {}", timestamp - 1)).await,
        ["1|30"]
    );
    let timestamp = commit_sql(&client, "DELETE FROM scans WHERE id IN (1, 3)").await;
    assert_eq!(subscriber.fetch_changes(timestamp).await, ["-1|2"]);
}

#[tokio::test]
async fn the_views_of_one_transaction_switch_together() {
    let (cluster, client) = start_with_schema().await;
    let upserts = Subscriber::start(&cluster, "heavy ENVELOPE UPSERT (KEY (dock))").await;
    let counts = Subscriber::start(&cluster, "heavy_count").await;
    let replacements = format!(
        "BEGIN; {REPLACE_LOADS} SELECT dock, sum(weight) AS load, min(weight) FROM scans GROUP BY dock; \
         CREATE OR REPLACE VIEW heavy AS SELECT dock, load, min FROM loads WHERE min >= 5"
    );
    query_rows(&client, &replacements).await;
    assert_eq!(query_rows(&client, "TABLE heavy_count").await, ["2"]);
    assert_eq!(query_rows(&cluster.connect(0).await, "TABLE heavy_count").await, ["1"]);
    let timestamp = commit_sql(&client, "COMMIT").await;
    assert_eq!(upserts.fetch_changes(timestamp).await, ["upsert|2|5"]);
    assert_eq!(counts.fetch_changes(timestamp).await, ["-1|1", "1|2"]);
}

#[tokio::test]
async fn a_failed_or_cancelled_replacement_leaves_the_old_view_serving() {
    let (cluster, client) = start_with_schema().await;
    let workers = Vec::from_iter(cluster.list_nodes().into_iter().filter(|node| node.name.starts_with("compute")));
    workers.iter().for_each(|node| node.send_signal(libc::SIGSTOP));
    let cancelled =
        format!("SET LOCAL statement_timeout = '500ms'; {REPLACE_LOADS} SELECT 0 AS dock, 0::bigint AS load");
    assert_eq!(query_error(&client, &cancelled).await.0, "57014");
    workers.iter().for_each(|node| node.send_signal(libc::SIGCONT));
    query_rows(&client, "CREATE CLUSTER single (REPLICATION FACTOR 1); CREATE CLUSTER other").await;
    query_rows(&client, "ALTER MATERIALIZED VIEW loads SET CLUSTER single").await;
    assert_eq!(query_rows(&client, "SELECT cluster FROM tidemark.objects WHERE name = 'loads'").await, ["single"]);
    for (sql, expected_code) in [
        (format!("{REPLACE_LOADS} SELECT dock, sum(weight / (id - 1)) AS load FROM scans GROUP BY dock"), "22012"),
        (format!("{REPLACE_LOADS} SELECT dock FROM scans"), "42P16"),
        (format!("{REPLACE_LOADS} SELECT * FROM heavy"), "42P17"),
        ("ALTER MATERIALIZED VIEW loads SET CLUSTER other; DROP CLUSTER single".to_owned(), "2BP01"),
        ("CREATE OR REPLACE VIEW heavy AS SELECT * FROM loads WHERE random() < 0.5".to_owned(), "0A000"),
    ] {
        assert_eq!(query_error(&client, &sql).await.0, expected_code, "{sql}");
        assert_eq!(query_rows(&client, "TABLE loads ORDER BY 1").await, ["1|30", "2|5"]);
    }
    for value in [11, 12] {
        query_rows(&client, &format!("{REPLACE_LOADS} SELECT 1 AS dock, {value}::bigint AS load")).await;
        assert_eq!(
            query_rows(&client, "REFRESH MATERIALIZED VIEW loads; TABLE distinct_loads").await,
            [format!("1|{value}")]
        );
    }
    assert_eq!(query_rows(&client, "DROP TABLE scans; TABLE heavy_count").await, ["1"]);
}

#[tokio::test]
async fn a_replacement_conflicts_with_a_writer_that_has_read_a_dependent() {
    let (cluster, client) = start_with_schema().await;
    let writer = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE reports (count bigint)").await;
    query_rows(&writer, "BEGIN; INSERT INTO reports TABLE heavy_count").await;
    query_rows(&client, &format!("{REPLACE_LOADS} SELECT dock, count(*) AS load FROM scans GROUP BY dock")).await;
    assert_eq!(query_error(&writer, "COMMIT").await.0, "40001");
}

#[tokio::test]
async fn views_follow_the_types_and_constraints_of_their_tables() {
    let (cluster, client) = start_with_schema().await;
    let writer = cluster.connect(0).await;
    query_rows(&writer, "BEGIN; INSERT INTO scans VALUES (4, NULL, 1)").await;
    query_rows(&client, "ALTER TABLE scans ALTER dock SET NOT NULL").await;
    assert_eq!(query_error(&writer, "COMMIT").await.0, "40001");
    query_rows(&client, "BEGIN; ALTER TABLE scans ADD CHECK (weight > 0)").await;
    query_rows(&writer, "INSERT INTO scans VALUES (4, 2, 0)").await;
    assert_eq!(query_error(&client, "COMMIT").await.0, "40001");

    query_rows(&client, "ALTER TABLE scans ALTER dock TYPE bigint").await;
    query_rows(&client, "INSERT INTO scans VALUES (5, 5000000000, 50)").await;
    assert_eq!(
        query_rows(&client, "SELECT dock + 1, pg_typeof(dock) FROM distinct_loads WHERE load = 50").await,
        ["5000000001|bigint"]
    );

    query_rows(&client, "CREATE TABLE notes (body text NOT NULL)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW counts AS SELECT count(body), count(*) FILTER (WHERE body IS NULL) AS nulls FROM notes").await;
    let subscriber = Subscriber::start(&cluster, "(SELECT count(body) FROM notes)").await;
    let timestamp =
        commit_sql(&client, "ALTER TABLE notes ALTER body DROP NOT NULL; INSERT INTO notes VALUES (NULL)").await;
    assert_eq!(query_rows(&client, "TABLE counts").await, ["0|1"]);
    assert!(subscriber.fetch_changes(timestamp).await.is_empty());
}
