//! Results, cursors, exports and snapshots that are larger than the memory limit of a query.

use std::time::{Duration, Instant};

use futures::TryStreamExt;
use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until_rows};

const ROW_COUNT: usize = 20_000;

/// No whole scan of `loads` or `heavy_loads` fits the memory limit.
async fn start_with_rows(flags: &[&str]) -> (TestCluster, Client) {
    let common_flags = ["--coordinators=1", "--frontends=1", "--clusters=1", "--set=frontend.max-result-bytes=300000"];
    let cluster = TestCluster::start(&[&common_flags, flags].concat());
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE loads (id int PRIMARY KEY, dock int, due int, note text) PARTITION BY HASH (id) PARTITIONS 3",
        "CREATE INDEX ON loads (due); CREATE TABLE docks (id int PRIMARY KEY, site text)",
        "CREATE MATERIALIZED VIEW heavy_loads WITH (PARTITIONS = 2) AS SELECT id, max(note) AS note FROM loads GROUP BY id",
        "INSERT INTO docks SELECT id, 'site' || id FROM generate_series(0, 8) id",
    ] {
        query_rows(&client, sql).await;
    }
    for first_id in (0..ROW_COUNT).step_by(1000) {
        let ids = format!("generate_series({first_id}, {first_id} + 999) id");
        query_rows(
            &client,
            &format!("INSERT INTO loads SELECT id, id % 10, nullif(id % 997, 0), repeat('n', 40) FROM {ids}"),
        )
        .await;
    }
    (cluster, client)
}

async fn start_small() -> (TestCluster, Client) {
    start_with_rows(&["--ingest-workers=1", "--workers-per-cluster=2"]).await
}

fn sort_rows(rows: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut rows = Vec::from_iter(rows);
    rows.sort();
    rows
}

fn list_rows(format_row: impl Fn(usize) -> Option<String>) -> Vec<String> {
    sort_rows((0..ROW_COUNT).filter_map(format_row))
}

#[tokio::test]
async fn scans_and_their_joins_return_every_row_once() {
    let (_cluster, client) = start_small().await;
    let cases = [
        ("SELECT id FROM loads", list_rows(|id| Some(id.to_string()))),
        ("SELECT id FROM heavy_loads", list_rows(|id| Some(id.to_string()))),
        ("SELECT dock FROM loads WHERE id > 5", list_rows(|id| (id > 5).then(|| (id % 10).to_string()))),
        (
            "SELECT l.id, d.site FROM loads l JOIN docks d ON d.id = l.dock",
            list_rows(|id| (id % 10 < 9).then(|| format!("{id}|site{}", id % 10))),
        ),
        (
            "SELECT l.id, h.id FROM loads l LEFT JOIN heavy_loads h ON h.id = l.id - 1",
            list_rows(|id| Some(if id == 0 { "0|NULL".into() } else { format!("{id}|{}", id - 1) })),
        ),
        ("SELECT id, (SELECT count(*) FROM loads) FROM loads", list_rows(|id| Some(format!("{id}|{ROW_COUNT}")))),
    ];
    for (sql, expected) in cases {
        assert!(sort_rows(query_rows(&client, sql).await) == expected, "{sql}");
    }
    let mut rows = query_rows(&client, "SELECT note, (SELECT random()) FROM loads").await;
    rows.dedup();
    assert_eq!(rows.len(), 1, "an uncorrelated subquery runs once");
    assert_eq!(query_rows(&client, "SELECT id FROM loads OFFSET 3001 LIMIT 15000").await.len(), 15_000);
    assert_eq!(query_rows(&client, "SELECT 1; SELECT id FROM loads; TABLE docks").await.len(), ROW_COUNT + 10);
    let lines: Vec<_> = client.copy_out("COPY loads TO STDOUT").await.unwrap().try_collect().await.unwrap();
    assert_eq!(lines.len(), ROW_COUNT);

    // Each of these needs all rows at once, and chunks would give it other ones.
    for sql in [
        "SELECT DISTINCT id + 1, note FROM loads",
        "SELECT id, count(*) OVER () FROM loads",
        "SELECT id FROM loads ORDER BY dock, id",
        "SELECT l.id, l.note FROM loads l FULL JOIN docks d ON d.id = l.due",
        "WITH l AS MATERIALIZED (SELECT id, note, random() FROM loads) SELECT * FROM l a JOIN l b ON b.id = a.id + 1",
    ] {
        assert_eq!(query_error(&client, sql).await.0, "53200", "{sql}");
    }
}

#[tokio::test]
async fn a_limit_ends_the_scan_of_a_join() {
    let (cluster, client) = start_small().await;
    let sql = "SELECT 'site' || l.dock = d.site FROM loads l JOIN docks d ON d.id = l.dock WHERE l.id < 15000 LIMIT 3";
    assert_eq!(query_rows(&client, sql).await, ["t"; 3]);
    assert_eq!(cluster.get_node("frontend-0").fetch_metric("tidemark_paged_scans_total").await, 1.0);
}

#[tokio::test]
async fn an_index_gives_a_streamed_result_its_order() {
    let (_cluster, client) = start_small().await;
    let mut ids = Vec::from_iter(0..ROW_COUNT);
    let format_ids = |ids: &[usize]| Vec::from_iter(ids.iter().map(usize::to_string));
    assert!(query_rows(&client, "SELECT id FROM loads ORDER BY id").await == format_ids(&ids));
    assert!(query_rows(&client, "SELECT id FROM heavy_loads ORDER BY id").await == format_ids(&ids));
    ids.sort_by_key(|id| (id + 996) % 997);
    assert!(query_rows(&client, "SELECT id FROM loads ORDER BY due, id").await == format_ids(&ids));
    ids.reverse();
    let sql = "SELECT id FROM loads ORDER BY due DESC, id DESC OFFSET 7 LIMIT 18000";
    assert!(query_rows(&client, sql).await == format_ids(&ids[7..18_007]));
}

#[tokio::test]
async fn a_cursor_keeps_its_rows_and_its_reads_are_validated() {
    let (cluster, client) = start_small().await;
    let sql = "BEGIN; DECLARE c CURSOR FOR SELECT l.id, d.site FROM loads l LEFT JOIN docks d ON d.id = l.id - 19990 ORDER BY l.id";
    query_rows(&client, sql).await;
    assert_eq!(query_rows(&client, "FETCH 2 c").await, ["0|NULL", "1|NULL"]);
    query_rows(&cluster.connect(0).await, "DELETE FROM docks WHERE id = 8").await;
    query_rows(&client, "DELETE FROM loads WHERE id = 19999; MOVE 4000 c").await;
    let rows = query_rows(&client, "FETCH ALL c").await;
    assert_eq!(
        (rows.len(), &rows[rows.len() - 2..]),
        (ROW_COUNT - 4002, &["19998|site8".into(), "19999|NULL".into()][..])
    );
    assert_eq!(query_rows(&client, "FETCH 1 c; FETCH ALL c").await, [""; 0]);
    assert_eq!(query_error(&client, "COMMIT").await.0, "40001");

    query_rows(&client, "BEGIN; DECLARE c CURSOR FOR TABLE loads; FETCH 5 c").await;
    assert_eq!(client.execute("MOVE ALL c", &[]).await.unwrap(), ROW_COUNT as u64 - 5);
}

#[tokio::test]
async fn a_late_failure_is_never_the_end_of_a_cursor() {
    let (_cluster, client) = start_small().await;
    // The attempt to run it whole exceeds its limit before it reaches the failing row.
    let query = "SELECT id, note, 1 / (id - 17000) FROM loads ORDER BY id DESC";
    for (fetch, later_state) in [("FETCH 4000 c", "22012"), ("FETCH ALL c", "55000")] {
        query_rows(&client, "BEGIN").await;
        query_rows(&client, &format!("DECLARE c CURSOR FOR {query}; SAVEPOINT s")).await;
        assert_eq!(query_error(&client, fetch).await.0, "22012");
        assert_eq!(query_error(&client, &format!("ROLLBACK TO s; {fetch}")).await.0, later_state);
        query_rows(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_cursor_continues_on_another_replica() {
    let (cluster, client) = start_with_rows(&["--ingest-workers=3"]).await;
    let observer = cluster.connect(0).await;
    query_rows(&observer, "ALTER TABLE loads SET (RETAIN HISTORY FOR '1h')").await;
    let mut rows = query_rows(&client, "BEGIN; DECLARE c CURSOR FOR SELECT id / 2, note FROM loads; FETCH 100 c").await;
    // The partitions of a table can be read from any replica.
    for index in 0..3 {
        let node = cluster.get_node(&format!("ingest-{index}"));
        node.send_signal(libc::SIGSTOP);
        rows.extend(query_rows(&client, "FETCH 2000 c").await);
        node.send_signal(libc::SIGCONT);
        wait_until_rows(&observer, "SELECT count(*) FROM docks", &["9"]).await;
    }
    rows.extend(query_rows(&client, "FETCH ALL c").await);
    assert!(sort_rows(rows) == list_rows(|id| Some(format!("{}|{}", id / 2, "n".repeat(40)))));
    assert!(cluster.get_node("frontend-0").fetch_metric("tidemark_paged_scan_restarts_total").await >= 1.0);
}

#[tokio::test]
async fn a_large_snapshot_precedes_the_changes_during_its_delivery() {
    let (cluster, writer) = start_small().await;
    let (subscriber, as_of) = (cluster.connect(0).await, query_integer(&writer, "SELECT mz_now()").await);
    let sql = format!("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE heavy_loads WITH (PROGRESS INTERVAL '1h') AS OF {as_of}");
    query_rows(&subscriber, &sql).await;
    assert_eq!(query_rows(&subscriber, "FETCH 1 c").await, [format!("{as_of}|t|NULL|NULL|NULL")]);
    query_rows(&writer, "DELETE FROM loads WHERE id = 19999").await;
    let (mut rows, note) = (Vec::new(), "n".repeat(40));
    while rows.len() < ROW_COUNT + 3 {
        rows.extend(query_rows(&subscriber, "FETCH ALL c").await);
    }
    let later_rows = rows.split_off(ROW_COUNT);
    let later_rows = Vec::from_iter(later_rows.iter().map(|row| row.split_once('|').unwrap().1));
    assert_eq!(later_rows, ["t|NULL|NULL|NULL", &format!("f|-1|19999|{note}"), "t|NULL|NULL|NULL"]);
    assert!(sort_rows(rows) == list_rows(|id| Some(format!("{as_of}|f|1|{id}|{note}"))));

    let sql = "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE (SELECT note, id, 1 / (id - 19000) FROM loads); FETCH 1 c";
    assert_eq!(query_error(&writer, sql).await.0, "22012");
}

#[tokio::test]
async fn idle_cursors_share_a_limit_on_the_rows_that_a_worker_copies() {
    // 13 cursors then reach the limit. With more than 32, the worker would end the oldest for their pins, if they are slow.
    let limit_flag = "--set=ingest.memory-limit-bytes=1073741824";
    let cluster =
        TestCluster::start(&["--coordinators=1", "--frontends=1", "--clusters=1", "--ingest-workers=1", limit_flag]);
    let client = cluster.connect(0).await;
    for sql in [
        "CREATE TABLE notes (id int PRIMARY KEY, due int, note text) PARTITION BY HASH (id) PARTITIONS 1",
        "CREATE INDEX ON notes (due); ALTER TABLE notes SET (RETAIN HISTORY FOR '1 hour')",
        "INSERT INTO notes SELECT id, id, repeat('n', 10000) FROM generate_series(1, 2000) id",
    ] {
        query_rows(&client, sql).await;
    }
    let timestamp = query_integer(&client, "SELECT mz_now()").await;
    query_rows(&client, "UPDATE notes SET due = 0 WHERE id <= 1000").await;
    // Once the index is compacted past `timestamp`, each scan keeps a copy of the 20 MB of changes that it undoes.
    let query = format!("SELECT * FROM notes ORDER BY due AS OF {timestamp}");
    let declarations: String = (0..80).map(|index| format!("DECLARE c{index} CURSOR FOR {query};")).collect();
    let start = Instant::now();
    let error = loop {
        tokio::time::sleep(Duration::from_secs(3)).await;
        if let Err(error) = client.batch_execute(&declarations).await {
            break error;
        }
        assert!(start.elapsed() < Duration::from_secs(60), "80 copies were accepted");
    };
    assert_eq!(error.code().map(|code| code.code()), Some("53200"), "{error:?}");
    assert!(format!("{error:?}").contains("the streamed scans of this frontend"), "{error:?}");
    assert_eq!(query_rows(&client, &query).await.len(), 2000);
}
