//! Changes to materialized views that fail, stall or are near a memory limit.

use tokio_postgres::Client;

use super::{Subscriber, commit_sql};
use crate::common::*;

/// With 30,000 rows in `scans`, it needs 900 million evaluations.
const SLOW_QUERY: &str = "SELECT count(*) FROM scans a JOIN scans b ON md5(md5(a.id::text || b.id)) < '0001'";
const REPLACE_MATCHES: &str = "CREATE OR REPLACE MATERIALIZED VIEW matches AS SELECT count(*) FROM scans";
const TWO_CLUSTERS: [&str; 5] =
    ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=2", "--workers-per-cluster=1"];

async fn start_with_flags(flags: &[&str]) -> (TestCluster, Client) {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&topology, flags].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "SET statement_timeout = '100s'").await;
    (cluster, client)
}

#[tokio::test]
async fn a_failing_row_blocks_only_another_query() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let schema =
        "CREATE CLUSTER other; CREATE TABLE loads (id int PRIMARY KEY, pallets int); INSERT INTO loads VALUES (1, 0);
        CREATE VIEW counts AS SELECT pallets FROM loads;
        CREATE MATERIALIZED VIEW shares AS SELECT 100 / pallets AS share FROM counts";
    query_rows(&client, schema).await;
    let replacement = "CREATE OR REPLACE VIEW counts AS SELECT pallets * 2 AS pallets FROM loads";
    assert_eq!(query_error(&client, replacement).await.0, "22012");
    query_rows(&client, "ALTER MATERIALIZED VIEW shares SET CLUSTER other").await;
    query_rows(&client, "ALTER MATERIALIZED VIEW shares RENAME share TO percent").await;
    query_rows(&client, "ALTER TABLE loads ALTER pallets TYPE bigint").await;
    query_rows(&client, "UPDATE loads SET pallets = 4").await;
    assert_eq!(query_rows(&client, "SELECT percent FROM shares").await, ["25"]);
}

#[tokio::test]
async fn a_view_that_is_stuck_in_a_step_is_replaced_only_by_a_query_that_works() {
    let (_cluster, client) = start_with_flags(&[]).await;
    let schema = format!(
        "CREATE TABLE scans (id int PRIMARY KEY); CREATE MATERIALIZED VIEW matches AS {SLOW_QUERY};
        CREATE MATERIALIZED VIEW doubled AS SELECT 2 * count AS count FROM matches"
    );
    query_rows(&client, &schema).await;
    assert_eq!(query_rows(&client, "TABLE doubled").await, ["0"]);
    query_rows(&client, "INSERT INTO scans SELECT generate_series(1, 30000)").await;
    assert_eq!(query_error(&client, &format!("{REPLACE_MATCHES} WHERE 1 / (id - 7) = 0")).await.0, "22012");
    query_rows(&client, REPLACE_MATCHES).await;
    assert_eq!(query_rows(&client, "SELECT * FROM matches, doubled").await, ["30000|60000"]);
}

#[tokio::test]
async fn a_split_view_that_has_reached_its_replacement_keeps_its_default_history() {
    let (_cluster, client) = start_with_flags(&["--set=coordinator.default-history=300s"]).await;
    let define_view = |addend: i32| {
        let query = format!("SELECT depot, count(*) + {addend} AS count FROM scans GROUP BY depot");
        format!("CREATE OR REPLACE MATERIALIZED VIEW counts WITH (PARTITIONS = 3) AS {query}")
    };
    query_rows(&client, "CREATE TABLE scans AS SELECT 7 AS depot").await;
    query_rows(&client, &define_view(0)).await;
    assert_eq!(query_rows(&client, "TABLE counts").await, ["7|1"]);
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    let replaced_at = commit_sql(&client, &define_view(1)).await;
    // A generation that no hold needs is stalled at a lag of 2 s.
    wait_until_rows(&client, &format!("SELECT mz_now() > {}", replaced_at + 4000), &["t"]).await;
    assert_eq!(query_rows(&client, &format!("TABLE counts AS OF {timestamp}")).await, ["7|1"]);
    assert_eq!(query_rows(&client, "TABLE counts").await, ["7|2"]);
}

#[tokio::test]
async fn a_retained_view_that_has_never_hydrated_archives_an_error_and_then_its_replacement() {
    let (_cluster, client) = start_with_flags(&[]).await;
    query_rows(&client, "CREATE TABLE scans AS SELECT generate_series(1, 30000) AS id").await;
    let definition = format!("CREATE MATERIALIZED VIEW matches WITH (RETAIN HISTORY FOR '1h') AS {SLOW_QUERY}");
    let created_at = commit_sql(&client, &definition).await;
    let replaced_at = commit_sql(&client, REPLACE_MATCHES).await;
    let archived = format!("SELECT gap_count FROM tidemark.archives WHERE upper > {replaced_at}");
    wait_until_rows(&client, &archived, &["0"]).await;
    assert_eq!(query_rows(&client, &format!("TABLE matches AS OF {replaced_at}")).await, ["30000"]);
    let (code, message) = query_error(&client, &format!("TABLE matches AS OF {}", created_at + 1)).await;
    assert!(code == "72000" && message.contains("was replaced before"), "{code}: {message}");
}

#[tokio::test]
async fn a_retained_view_that_is_rebuilt_from_its_creation_keeps_its_history_through_a_replacement() {
    let cluster = TestCluster::start(&[&TWO_CLUSTERS[..], &["--set=compute.rebuild-lookback=10m"]].concat());
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE scans (id int); CREATE MATERIALIZED VIEW copies IN CLUSTER cluster_1 AS TABLE scans;
        CREATE MATERIALIZED VIEW matches IN CLUSTER cluster_0 WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM copies";
    query_rows(&client, schema).await;
    assert_eq!(query_rows(&client, "TABLE matches").await, ["0"]);
    cluster.get_node("compute-1").send_signal(libc::SIGSTOP);
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    let inserted_at = commit_sql(&client, "INSERT INTO scans VALUES (1)").await;
    let change = "CREATE TABLE loads AS SELECT generate_series(1, 2) AS id;
        CREATE OR REPLACE MATERIALIZED VIEW matches AS SELECT count(*) FROM loads";
    let replaced_at = commit_sql(&client, change).await;
    // The leader abandons a first hydration at a lag of 15 s.
    wait_until_rows(&client, &format!("SELECT mz_now() > {} FROM loads LIMIT 1", replaced_at + 17_000), &["t"]).await;
    cluster.get_node("compute-1").send_signal(libc::SIGCONT);
    assert_eq!(query_rows(&client, &format!("TABLE matches AS OF {inserted_at}")).await, ["1"]);
}

#[tokio::test]
async fn the_replacement_of_a_stopped_view_serves_at_once() {
    let (_cluster, client) = start_with_flags(&["--set=compute.view-memory-limit-bytes=1000000"]).await;
    let schema = "CREATE TABLE scans AS SELECT generate_series(1, 30000) AS id";
    query_rows(&client, schema).await;
    query_rows(
        &client,
        "CREATE MATERIALIZED VIEW matches AS SELECT count(DISTINCT repeat(md5(id::text), 4)) FROM scans",
    )
    .await;
    assert_eq!(query_error(&client, "TABLE matches").await.0, "53200");
    query_rows(&client, REPLACE_MATCHES).await;
    assert_eq!(query_rows(&client, "TABLE matches").await, ["30000"]);
}

#[tokio::test]
async fn an_unstaged_replacement_keeps_the_partitions_that_a_view_needs() {
    let (cluster, client) = start_with_flags(&["--set=compute.view-memory-limit-bytes=3000000"]).await;
    let define_view = |table: &str| {
        format!(
            "CREATE TABLE {table} (dock int, label text);
            INSERT INTO {table} SELECT n % 512, repeat(md5(n::text), 4) FROM generate_series(1, 30000) n;
            CREATE OR REPLACE MATERIALIZED VIEW labels WITH (PARTITIONS = 16)
            AS SELECT dock, count(DISTINCT label) FROM {table} GROUP BY dock"
        )
    };
    query_rows(&client, &define_view("scans")).await;
    let subscriber = Subscriber::start(&cluster, "labels").await;
    let change = format!("{}; INSERT INTO loads VALUES (-1, ''); DROP TABLE scans", define_view("loads"));
    let timestamp = commit_sql(&client, &change).await;
    assert_eq!(query_rows(&client, "SELECT sum(count) FROM labels").await, ["30001"]);
    assert_eq!(subscriber.fetch_changes(timestamp).await, ["1|-1|1"]);
}

#[tokio::test]
async fn repeated_replacements_keep_the_default_history() {
    let (_cluster, client) = start_with_flags(&["--set=coordinator.default-history=10m"]).await;
    let timestamp = commit_sql(&client, &format!("CREATE TABLE scans AS SELECT 1 AS id; {REPLACE_MATCHES}")).await;
    for minimum in 1..=4 {
        query_rows(&client, &format!("{REPLACE_MATCHES} WHERE id > {minimum}")).await;
    }
    assert_eq!(query_rows(&client, &format!("TABLE matches AS OF {timestamp}")).await, ["1"]);
}

#[tokio::test]
async fn a_replacement_without_memory_for_the_old_rows_leaves_the_view_serving() {
    let (_cluster, client) = start_with_flags(&["--set=compute.total-view-memory-limit-bytes=30000000"]).await;
    let define_view = |addend: i32| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW labels AS SELECT id, repeat(md5((id + {addend})::text), 8) FROM scans"
        )
    };
    query_rows(&client, "CREATE TABLE scans AS SELECT generate_series(1, 50000) AS id").await;
    query_rows(&client, &define_view(0)).await;
    let lookup = "SELECT length(repeat) FROM labels WHERE id = 5";
    assert_eq!(query_rows(&client, lookup).await, ["256"]);
    assert_eq!(query_error(&client, &define_view(1)).await.0, "53200");
    assert_eq!(query_rows(&client, lookup).await, ["256"]);
}
