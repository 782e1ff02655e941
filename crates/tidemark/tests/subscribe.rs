//! `SUBSCRIBE` through cursors and `COPY`.

use crate::common::{TestCluster, query_error, query_rows, wait_until_rows};
use futures::TryStreamExt;
use tokio_postgres::{Client, NoTls};

async fn start_with_schema() -> (TestCluster, Client) {
    let cluster =
        TestCluster::start(&["--coordinators=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"]);
    let client = cluster.connect(0).await;
    let sql = "CREATE TABLE docks (id int PRIMARY KEY, site text, pallets int) PARTITION BY HASH (id) PARTITIONS 2;
        CREATE MATERIALIZED VIEW site_load WITH (RETAIN HISTORY FOR '1h') AS
            SELECT site, sum(pallets) AS pallets FROM docks GROUP BY site";
    query_rows(&client, sql).await;
    (cluster, client)
}

/// Runs a write and returns its timestamp.
async fn commit_write(client: &Client, sql: &str) -> u64 {
    query_rows(client, sql).await;
    query_rows(client, "SHOW last_commit_timestamp").await[0].parse().unwrap()
}

async fn fetch_rows(client: &Client, row_count: usize) -> Vec<String> {
    let mut rows = Vec::new();
    while rows.len() < row_count {
        rows.extend(query_rows(client, &format!("FETCH {} changes", row_count - rows.len())).await);
    }
    rows
}

fn sort_rows(mut rows: Vec<String>) -> Vec<String> {
    rows.sort();
    rows
}

#[tokio::test]
async fn delivers_the_snapshot_and_changes_with_progress_and_resumes_on_another_frontend() {
    let (cluster, client) = start_with_schema().await;
    let first = commit_write(&client, "INSERT INTO docks VALUES (1, 'north', 1), (2, 'north', 2)").await;
    let second = commit_write(&client, "DELETE FROM docks WHERE id = 1").await;
    let end = second + 1;
    let sql = format!("COPY (SUBSCRIBE site_load WITH (PROGRESS) AS OF {first} UP TO {end}) TO STDOUT (FORMAT csv)");
    let lines: Vec<_> = client.copy_out(&sql).await.unwrap().try_collect().await.unwrap();
    let lines: Vec<String> = lines.iter().map(|line| String::from_utf8_lossy(line).trim_end().to_owned()).collect();
    assert_eq!(lines[..2], [format!("{first},t,,,"), format!("{first},f,1,north,3")]);
    assert!(lines[2].ends_with(",t,,,"), "{lines:?}");
    assert_eq!(lines.last().unwrap(), &format!("{end},t,,,"));
    assert_eq!(lines.iter().filter(|line| line.starts_with(&format!("{second},f,"))).count(), 2);

    // A client whose last progress row is `second` has not seen the changes at that time.
    let sql = format!("SUBSCRIBE site_load WITH (SNAPSHOT = false) AS OF {second} - 1 UP TO {end}");
    let rows = sort_rows(query_rows(&cluster.connect(1).await, &sql).await);
    assert_eq!(rows, [format!("{second}|-1|north|3"), format!("{second}|1|north|2")]);
}

#[tokio::test]
async fn maintains_a_query_with_parameters_and_an_upsert_envelope() {
    let (cluster, writer) = start_with_schema().await;
    let subscriber = cluster.connect(1).await;
    query_rows(&writer, "INSERT INTO docks VALUES (1, 'north', 1), (2, 'south', 9)").await;
    query_rows(&subscriber, "BEGIN").await;
    let sql =
        "DECLARE changes CURSOR FOR SUBSCRIBE (SELECT max(pallets), site FROM docks WHERE site = $1 GROUP BY site)
        ENVELOPE UPSERT (KEY (site)) WITH (SNAPSHOT = false)";
    subscriber.execute(sql, &[&"north"]).await.unwrap();
    assert!(query_rows(&subscriber, "FETCH ALL changes WITH (timeout = '50ms')").await.is_empty());
    let first = commit_write(&writer, "INSERT INTO docks VALUES (3, 'north', 5), (4, 'south', 10)").await;
    let second = commit_write(&writer, "DELETE FROM docks").await;
    assert_eq!(
        fetch_rows(&subscriber, 2).await,
        [format!("{first}|upsert|north|5"), format!("{second}|delete|north|NULL")]
    );
}

#[tokio::test]
async fn cancelled_fetch_loses_no_row() {
    let (cluster, writer) = start_with_schema().await;
    let subscriber = cluster.connect(1).await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE (SELECT id FROM docks); SAVEPOINT s").await;
    let write = async {
        for id in 0..30 {
            query_rows(&writer, &format!("INSERT INTO docks VALUES ({id}, 'north', 1)")).await;
        }
    };
    let read = async {
        let mut ids = Vec::new();
        while ids.len() < 30 {
            let cancel_token = subscriber.cancel_token();
            match tokio::join!(subscriber.query("FETCH ALL changes", &[]), cancel_token.cancel_query(NoTls)).0 {
                Ok(rows) => ids.extend(rows.iter().map(|row| row.get::<_, i32>("id"))),
                Err(error) => {
                    assert_eq!(error.code().unwrap().code(), "57014");
                    query_rows(&subscriber, "ROLLBACK TO s").await;
                }
            }
        }
        ids
    };
    assert_eq!(tokio::join!(write, read).1, (0..30).collect::<Vec<_>>());
}

#[tokio::test]
async fn ends_with_an_error_after_the_rows_that_precede_it() {
    let (cluster, writer) = start_with_schema().await;
    let subscriber = cluster.connect(1).await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE (SELECT 10 / pallets FROM docks)").await;
    let timestamp = commit_write(&writer, "INSERT INTO docks VALUES (1, 'north', 5)").await;
    query_rows(&writer, "INSERT INTO docks VALUES (2, 'north', 0)").await;
    assert_eq!(query_rows(&subscriber, "FETCH ALL changes").await, [format!("{timestamp}|1|2")]);
    assert_eq!(query_error(&subscriber, "FETCH ALL changes").await.0, "22012");

    query_rows(&subscriber, "ROLLBACK; BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE site_load; FETCH 1 changes").await;
    query_rows(
        &writer,
        "DROP MATERIALIZED VIEW site_load; CREATE MATERIALIZED VIEW site_load AS SELECT site FROM docks",
    )
    .await;
    assert_eq!(query_error(&subscriber, "FETCH ALL changes").await.0, "42P01");
    let sql = format!("ROLLBACK; SUBSCRIBE site_load WITH (SNAPSHOT = false) AS OF {timestamp}");
    assert_eq!(query_error(&subscriber, &sql).await.0, "72000");
}

#[tokio::test]
async fn running_subscription_holds_no_snapshot() {
    let (cluster, operator) = start_with_schema().await;
    let subscriber = cluster.connect(1).await;
    let _stream = subscriber.copy_out("COPY (SUBSCRIBE docks) TO STDOUT").await.unwrap();
    let sql = "SELECT kind FROM tidemark.holds WHERE collection = 'docks' AND kind = 'subscription'";
    wait_until_rows(&operator, sql, &["subscription"]).await;
    let start = query_rows(&operator, "SELECT mz_now()").await.remove(0);
    let sql = format!("SELECT * FROM tidemark.holds WHERE kind IN ('snapshot', 'standing') AND timestamp <= {start}");
    wait_until_rows(&operator, &sql, &[]).await;
}

/// Returns the sorted lines of the `COPY` statement `sql`.
async fn copy_lines(client: &Client, sql: &str) -> Vec<String> {
    let lines: Vec<_> = client.copy_out(sql).await.unwrap().try_collect().await.unwrap();
    sort_rows(lines.iter().map(|line| String::from_utf8_lossy(line).trim_end().to_owned()).collect())
}

#[tokio::test]
async fn subscribers_with_the_same_changes_each_receive_their_own_format() {
    let (_cluster, client) = start_with_schema().await;
    let timestamp = commit_write(&client, "INSERT INTO docks VALUES (1, 'north', 0)").await;
    let bounds = format!("AS OF {timestamp} UP TO {timestamp} + 1");
    let query = "(SELECT site, '2020-01-01 00:00:00+00'::timestamptz AS opened FROM site_load)";
    let cases = [
        ("UTC", "", "csv", ",1,north,2020-01-01 00:00:00+00"),
        ("UTC", "", "csv", ",1,north,2020-01-01 00:00:00+00"),
        ("Asia/Tokyo", "", "csv", ",1,north,2020-01-01 09:00:00+09"),
        ("UTC", "", "csv, DELIMITER '|'", "|1|north|2020-01-01 00:00:00+00"),
        ("UTC", "ENVELOPE UPSERT (KEY (site))", "csv", ",upsert,north,2020-01-01 00:00:00+00"),
    ];
    for (time_zone, envelope, format, expected) in cases {
        query_rows(&client, &format!("SET TimeZone = '{time_zone}'")).await;
        let sql = format!("COPY (SUBSCRIBE {query} {envelope} {bounds}) TO STDOUT (FORMAT {format})");
        assert_eq!(copy_lines(&client, &sql).await, [format!("{timestamp}{expected}")], "{sql}");
    }
}

#[tokio::test]
async fn copy_delivers_large_and_small_changes() {
    let (_cluster, client) = start_with_schema().await;
    let first = commit_write(&client, "INSERT INTO docks VALUES (0, 'north', 1)").await;
    commit_write(&client, "INSERT INTO docks SELECT id, 'site ' || id, 1 FROM generate_series(1, 20000) id").await;
    let last = commit_write(&client, "DELETE FROM docks WHERE id = 0").await;
    let subscribe = format!("SUBSCRIBE site_load AS OF {first} UP TO {last} + 1");
    let expected = sort_rows(query_rows(&client, &subscribe).await);
    assert_eq!(expected.len(), 20_002);
    let sql = format!("COPY ({subscribe}) TO STDOUT (DELIMITER '|')");
    for _ in 0..2 {
        assert_eq!(copy_lines(&client, &sql).await, expected);
    }
    let messages: Vec<_> = client
        .copy_out(&format!("COPY ({subscribe}) TO STDOUT (FORMAT binary)"))
        .await
        .unwrap()
        .try_collect()
        .await
        .unwrap();
    let header_count = messages.iter().filter(|message| message.starts_with(b"PGCOPY")).count();
    assert!(messages[0].starts_with(b"PGCOPY") && header_count == 1 && messages.len() == expected.len() + 1);
}
