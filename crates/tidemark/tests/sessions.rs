//! Transactions, pipelines, settings, cursors, timeouts and limits, through a real cluster.

use std::time::Duration;

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until_rows};
use futures::{SinkExt, TryStreamExt};
use tokio_postgres::{Client, NoTls};

const SCHEMA: &str = "CREATE TABLE docks (id int PRIMARY KEY, site text NOT NULL, pallets int);
    CREATE MATERIALIZED VIEW site_load AS SELECT site, sum(pallets) AS pallets FROM docks GROUP BY site";

async fn start_with_schema(flags: &[&str]) -> (TestCluster, Client) {
    let topology = ["--coordinators=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&topology, flags].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, SCHEMA).await;
    (cluster, client)
}

async fn connect_with_options(cluster: &TestCluster, options: &str) -> Client {
    let mut config: tokio_postgres::Config = cluster.get_url(1).parse().unwrap();
    let (client, connection) = config.options(options).connect(NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

async fn copy_text(client: &Client, sql: &str, text: &str) -> Result<u64, tokio_postgres::Error> {
    let mut sink = std::pin::pin!(client.copy_in(sql).await?);
    sink.send(bytes::Bytes::copy_from_slice(text.as_bytes())).await?;
    sink.finish().await
}

#[tokio::test]
async fn write_is_visible_through_a_view_on_another_frontend() {
    let (cluster, writer) = start_with_schema(&[]).await;
    let reader = cluster.connect(1).await;
    let lookup = reader.prepare("SELECT pallets, mz_now() FROM site_load WHERE site = $1").await.unwrap();
    for id in 1..=20 {
        assert_eq!(writer.execute("INSERT INTO docks VALUES ($1, 'north', 1)", &[&id]).await.unwrap(), 1);
        let row = reader.query_one(&lookup, &[&"north"]).await.unwrap();
        assert_eq!(row.get::<_, i64>(0), i64::from(id));
        assert!(row.get::<_, i64>(1) >= query_integer(&writer, "SHOW last_commit_timestamp").await);
    }
}

#[tokio::test]
async fn transaction_reads_one_snapshot_and_conflicts_on_a_lost_update() {
    let (cluster, first) = start_with_schema(&[]).await;
    let second = cluster.connect(1).await;
    query_rows(&first, "INSERT INTO docks VALUES (1, 'north', 1)").await;
    let timestamp = query_integer(&first, "BEGIN; SELECT mz_now()").await;
    query_rows(&second, "UPDATE docks SET pallets = 5").await;
    assert_eq!(query_rows(&first, "SELECT pallets, mz_now() FROM site_load").await, [format!("1|{timestamp}")]);
    let hold_sql = "SELECT timestamp, state FROM tidemark.holds JOIN pg_stat_activity USING (pid)
        WHERE pid <> pg_backend_pid()";
    assert_eq!(query_rows(&second, hold_sql).await, [format!("{timestamp}|idle in transaction")]);
    assert_eq!(query_rows(&first, "UPDATE docks SET pallets = pallets + 1 RETURNING pallets").await, ["2"]);
    assert_eq!(query_error(&first, "COMMIT").await.0, "40001");
    assert_eq!(query_rows(&first, "SELECT pallets FROM docks").await, ["5"]);
    assert!(query_rows(&second, hold_sql).await.is_empty());
}

#[tokio::test]
async fn autocommit_increments_retry_until_all_succeed() {
    let (cluster, client) = start_with_schema(&[]).await;
    query_rows(&client, "INSERT INTO docks VALUES (1, 'north', 0)").await;
    let writers = (0..4).map(async |index| {
        let writer = cluster.connect(index % 2).await;
        for _ in 0..5 {
            assert_eq!(writer.execute("UPDATE docks SET pallets = pallets + 1", &[]).await.unwrap(), 1);
        }
    });
    futures::future::join_all(writers).await;
    assert_eq!(query_rows(&client, "SELECT pallets FROM site_load").await, ["20"]);
}

#[tokio::test]
async fn failed_transaction_recovers_at_a_savepoint() {
    let (_cluster, client) = start_with_schema(&[]).await;
    query_rows(&client, "BEGIN; INSERT INTO docks VALUES (1, 'north', 1); SAVEPOINT s; SET application_name = x").await;
    assert_eq!(query_error(&client, "INSERT INTO docks VALUES (2, 'south', 1), (1, 'north', 1)").await.0, "23505");
    assert_eq!(query_error(&client, "SELECT 1").await.0, "25P02");
    assert_eq!(query_rows(&client, "ROLLBACK TO s; SHOW application_name; COMMIT").await, [""]);
    assert_eq!(query_error(&client, "INSERT INTO docks VALUES (3, 'east', 1); SELECT 1 / 0").await.0, "22012");
    assert_eq!(query_rows(&client, "SELECT id FROM docks").await, ["1"]);
    assert_eq!(query_error(&client, "BEGIN READ ONLY; DELETE FROM docks").await.0, "25006");
    let sql = "ROLLBACK; BEGIN; SET transaction_read_only = on; DELETE FROM docks";
    assert_eq!(query_error(&client, sql).await.0, "25006");
}

#[tokio::test]
async fn concurrent_reads_answer_as_serial_execution_does() {
    let (_cluster, client) = start_with_schema(&[]).await;
    query_rows(&client, "INSERT INTO docks SELECT id, 'north', id FROM generate_series(0, 199) AS id").await;
    let lookups: Vec<String> = (0..200).map(|id| format!("SELECT pallets FROM docks WHERE id = {id}")).collect();
    let expected: Vec<String> = (0..200).map(|id| id.to_string()).collect();
    assert_eq!(query_rows(&client, &lookups.join(";")).await, expected);

    let sql = "SELECT 7; SELECT 1 / pallets FROM docks WHERE id = 0; SELECT 8; SELECT * FROM missing";
    let mut messages = std::pin::pin!(client.simple_query_raw(sql).await.unwrap());
    let mut values = Vec::new();
    let error = loop {
        match messages.try_next().await {
            Ok(Some(tokio_postgres::SimpleQueryMessage::Row(row))) => values.push(row.get(0).unwrap().to_owned()),
            Ok(message) => assert!(message.is_some(), "the query succeeded"),
            Err(error) => break error,
        }
    };
    assert_eq!((values, error.code().unwrap().code()), (vec!["7".to_owned()], "22012"));
}

#[tokio::test]
async fn literal_queries_that_share_a_plan_keep_their_meaning() {
    let (_cluster, client) = start_with_schema(&[]).await;
    let sql = "CREATE TABLE rates (code varchar(3), rate numeric(4, 1), day date);
        INSERT INTO rates VALUES ('abc', 1.2, '2024-01-02')";
    query_rows(&client, sql).await;
    let cases = [
        ("code = 'abc'", "1"),
        ("code = 'abcd'", "0"),
        ("rate = '1.2'", "1"),
        ("rate = '1.24'", "0"),
        ("rate < 5000000000 AND day >= '2024-01-02'", "1"),
        ("'rates'::regclass = 'rates' GROUP BY rate > 1 HAVING rate > 1", "1"),
    ];
    for (predicate, expected) in cases {
        let rows = query_rows(&client, &format!("SELECT count(*) FROM rates WHERE {predicate}")).await;
        assert_eq!(rows, [expected], "{predicate}");
    }
    assert_eq!(query_error(&client, "SELECT * FROM rates WHERE day = 'soon'").await.0, "22007");
    assert_eq!(query_error(&client, "SELECT * FROM rates WHERE code = 1").await.0, "42883");
}

#[tokio::test]
async fn prepared_statement_follows_schema_changes() {
    let (cluster, client) = start_with_schema(&[]).await;
    let other = cluster.connect(1).await;
    query_rows(&other, "CREATE VIEW answer AS SELECT 1 AS value").await;
    let statement = client.prepare("SELECT * FROM answer").await.unwrap();
    query_rows(&other, "DROP VIEW answer; CREATE VIEW answer AS SELECT 2 AS value").await;
    assert_eq!(client.query_one(&statement, &[]).await.unwrap().get::<_, i32>(0), 2);
    query_rows(&other, "DROP VIEW answer; CREATE VIEW answer AS SELECT 'text' AS value").await;
    assert_eq!(client.query(&statement, &[]).await.unwrap_err().code().unwrap().code(), "0A000");
    let sql = "PREPARE add (int) AS SELECT $1 + 1; EXECUTE add (41); DEALLOCATE add";
    assert_eq!(query_rows(&client, sql).await, ["42"]);
}

#[tokio::test]
async fn search_path_keeps_the_case_of_quoted_schemas() {
    let (_cluster, client) = start_with_schema(&[]).await;
    query_rows(&client, r#"CREATE SCHEMA "Yard, East"; CREATE VIEW "Yard, East".docks AS SELECT 7"#).await;
    let sql = r#"SET search_path = "Yard, East", public; SHOW search_path; SELECT * FROM docks"#;
    assert_eq!(query_rows(&client, sql).await, [r#""Yard, East", public"#, "7"]);
}

#[tokio::test]
async fn ddl_in_a_transaction_block_is_atomic() {
    let (cluster, client) = start_with_schema(&[]).await;
    let other = cluster.connect(1).await;
    let ddl = "BEGIN; CREATE TABLE lanes (id int PRIMARY KEY, site text); CREATE INDEX ON lanes (site)";
    query_rows(&client, ddl).await;
    assert_eq!(query_error(&other, "SELECT * FROM lanes").await.0, "42P01");
    query_rows(&client, &format!("ROLLBACK; {ddl}; INSERT INTO lanes VALUES (1, 'north')")).await;
    query_rows(&other, "CREATE TABLE yards (id int PRIMARY KEY, site text)").await;
    query_rows(&client, "COMMIT").await;
    assert_eq!(query_rows(&other, "TABLE lanes").await, ["1|north"]);
}

#[tokio::test]
async fn as_of_reads_retained_history_only() {
    let (_cluster, client) = start_with_schema(&[]).await;
    query_rows(&client, "ALTER MATERIALIZED VIEW site_load SET (RETAIN HISTORY FOR '1h')").await;
    query_rows(&client, "INSERT INTO docks VALUES (1, 'north', 1)").await;
    let timestamp = query_integer(&client, "SHOW last_commit_timestamp").await;
    query_rows(&client, "UPDATE docks SET pallets = 2").await;
    let rows = client.query("SELECT pallets FROM site_load AS OF $1", &[&timestamp]).await.unwrap();
    assert_eq!(rows[0].get::<_, i64>(0), 1);
    let (state, message) = query_error(&client, "SELECT * FROM site_load AS OF 1").await;
    assert!(state == "72000" && message.contains("site_load"), "{message}");
    let explanation = query_rows(&client, "EXPLAIN TIMESTAMP FOR SELECT * FROM site_load").await;
    assert!(explanation.contains(&"binding bound: read timestamp".to_owned()), "{explanation:?}");
}

#[tokio::test]
async fn stale_modes_read_a_lagging_view_without_going_below_the_floor() {
    const READ_SQL: &str = "SELECT total_load.pallets, docks.pallets FROM total_load, docks";
    const SCAN_SQL: &str = "SELECT pallets FROM total_load";
    let cluster = TestCluster::start(&["--coordinators=1", "--ingest-workers=1", "--workers-per-cluster=1"]);
    let (writer, reader) = (cluster.connect(0).await, cluster.connect(1).await);
    // This view lags on a live worker while the worker of its input is paused.
    let view =
        "CREATE MATERIALIZED VIEW total_load IN CLUSTER cluster_1 AS SELECT sum(pallets) AS pallets FROM site_load";
    query_rows(
        &writer,
        &format!("SET cluster = cluster_0; {SCHEMA}; {view}; INSERT INTO docks VALUES (1, 'north', 1)"),
    )
    .await;
    let floor = query_integer(&reader, "SELECT mz_now() FROM total_load").await;
    let upper_sql = format!("SELECT upper > {floor} FROM tidemark.frontiers WHERE name = 'total_load'");
    wait_until_rows(&reader, &upper_sql, &["t"]).await;
    cluster.get_node("compute-0").send_signal(libc::SIGSTOP);
    query_rows(&writer, "UPDATE docks SET pallets = 2").await;
    wait_until_rows(
        &reader,
        "SELECT is_lagging AND lag_ms > 3000 FROM tidemark.frontiers WHERE name = 'total_load'",
        &["t"],
    )
    .await;

    query_rows(&reader, "SET transaction_isolation = 'serializable'; SET statement_timeout = '1s'").await;
    let stale_reader = connect_with_options(
        &cluster,
        &format!("-c transaction_isolation=serializable -c min_timestamp={floor} -c statement_timeout=1min"),
    )
    .await;
    assert_eq!(query_rows(&stale_reader, READ_SQL).await, ["1|1"]);
    // The previous transaction predicts that this one reads the view after the table.
    assert_eq!(query_rows(&stale_reader, "BEGIN; SELECT pallets FROM docks").await, ["1"]);
    assert_eq!(query_rows(&stale_reader, &format!("{SCAN_SQL}; COMMIT")).await, ["1"]);
    query_rows(&stale_reader, "SET transaction_isolation = 'bounded staleness 1s'").await;
    let (state, message) = query_error(&stale_reader, SCAN_SQL).await;
    assert!(state == "40001" && message.contains("total_load"), "{message}");

    // A session that has observed the update, or is new, must wait for the view.
    assert_eq!(query_rows(&reader, "SELECT pallets FROM docks").await, ["2"]);
    let new_reader =
        connect_with_options(&cluster, "-c transaction_isolation=serializable -c statement_timeout=1s").await;
    for client in [&reader, &new_reader] {
        let (state, message) = query_error(client, SCAN_SQL).await;
        assert!(state == "57014" && message.contains("total_load") && message.contains("compute-1"), "{message}");
    }
    cluster.get_node("compute-0").send_signal(libc::SIGCONT);
    query_rows(&reader, "SET statement_timeout = 0").await;
    assert_eq!(query_rows(&reader, READ_SQL).await, ["2|2"]);
}

#[tokio::test]
async fn min_timestamp_delays_reads_until_it_is_published() {
    let (_cluster, client) = start_with_schema(&[]).await;
    let min_timestamp = query_integer(&client, "SELECT mz_now()").await + 300;
    assert!(
        query_integer(&client, &format!("SET min_timestamp = {min_timestamp}; SELECT mz_now()")).await >= min_timestamp
    );
    query_rows(&client, &format!("SET min_timestamp = {}; SET statement_timeout = 50", i64::MAX)).await;
    assert_eq!(query_error(&client, "SELECT mz_now()").await.0, "57014");
    assert!(query_integer(&client, "RESET ALL; BEGIN; SELECT mz_now()").await >= min_timestamp);
    assert_eq!(query_error(&client, &format!("SET min_timestamp = {}", i64::MAX)).await.0, "25001");
}

#[tokio::test]
async fn signals_reach_a_session_on_another_frontend() {
    let (cluster, client) = start_with_schema(&[]).await;
    let operator = cluster.connect(1).await;
    let process_id = query_integer(&client, "SELECT pg_backend_pid()").await;
    let state_sql = format!("SELECT state FROM pg_stat_activity WHERE pid = {process_id}");
    let blocked_sql = format!("SELECT * FROM docks AS OF {}", i64::MAX);

    let (error, ()) = tokio::join!(query_error(&client, &blocked_sql), async {
        wait_until_rows(&operator, &state_sql, &["active"]).await;
        let address = cluster.get_node("frontend-1").sql_address.unwrap();
        let stream = tokio::net::TcpStream::connect(address).await.unwrap();
        client.cancel_token().cancel_query_raw(stream, NoTls).await.unwrap();
    });
    assert_eq!(error.0, "57014");

    let (error, ()) = tokio::join!(query_error(&client, &blocked_sql), async {
        wait_until_rows(&operator, &state_sql, &["active"]).await;
        assert_eq!(query_rows(&operator, &format!("SELECT pg_terminate_backend({process_id})")).await, ["t"]);
    });
    assert_eq!(error.0, "57P01");
    wait_until_rows(&operator, &state_sql, &[]).await;
}

#[tokio::test]
async fn idle_and_vanished_clients_release_their_holds() {
    let (cluster, operator) = start_with_schema(&[]).await;
    let idle = cluster.connect(1).await;
    query_rows(&idle, "SET idle_in_transaction_session_timeout = '100ms'; BEGIN; SELECT * FROM docks").await;
    let (vanished, connection) = tokio_postgres::connect(&cluster.get_url(1), NoTls).await.unwrap();
    let connection = tokio::spawn(connection);
    let blocked_sql = format!("BEGIN; SELECT * FROM docks; SELECT * FROM docks AS OF {}", i64::MAX);
    assert!(tokio::time::timeout(Duration::from_millis(200), vanished.simple_query(&blocked_sql)).await.is_err());
    connection.abort();
    wait_until_rows(&operator, "SELECT count(*) FROM pg_stat_activity", &["1"]).await;
    wait_until_rows(
        &operator,
        "SELECT * FROM tidemark.holds WHERE kind = 'snapshot' AND age_ms > 0 AND pid IS NULL",
        &[],
    )
    .await;
    assert!(idle.simple_query("SELECT 1").await.is_err());
}

#[tokio::test]
async fn copy_loads_all_rows_or_none() {
    let (_cluster, client) = start_with_schema(&[]).await;
    let error =
        copy_text(&client, "COPY docks FROM STDIN (FORMAT csv)", "1,north,1\n2,south,many\n").await.unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("line 2, column \"pallets\""), "{error:?}");
    assert_eq!(copy_text(&client, "COPY docks FROM STDIN (FORMAT csv)", "1,north,1\n2,south,\n").await.unwrap(), 2);
    let changes = "U\t3\teast\t3\nD\t1\nU\t2\tsouth\t2\nD\t3\t\\N\t\\N\n";
    assert_eq!(copy_text(&client, "COPY docks FROM STDIN WITH (CHANGES)", changes).await.unwrap(), 4);
    let chunks = client.copy_out("COPY site_load TO STDOUT (FORMAT csv, HEADER)").await.unwrap();
    assert_eq!(chunks.try_collect::<Vec<_>>().await.unwrap().concat(), b"site,pallets\nsouth,2\n");
}

#[tokio::test]
async fn limits_are_refused_with_their_sqlstate() {
    let limits = ["max-connections=1", "max-statement-bytes=1000", "max-copy-bytes=2000", "max-result-bytes=100000"];
    let flags = limits.map(|limit| format!("--set=frontend.{limit}"));
    let (cluster, client) = start_with_schema(&flags.each_ref().map(String::as_str)).await;
    let (state, message) = query_error(&client, &format!("SELECT '{}'", "x".repeat(1000))).await;
    assert!(state == "54000" && message.contains("max_statement_bytes (1000)"), "{message}");
    assert_eq!(query_error(&client, &format!("SELECT {}1{}", "(".repeat(450), ")".repeat(450))).await.0, "54001");
    assert_eq!(query_error(&client, "SELECT * FROM generate_series(1, 1000000)").await.0, "53200");

    let mut sink = std::pin::pin!(client.copy_in("COPY docks FROM STDIN").await.unwrap());
    for id in 0..300 {
        sink.send(bytes::Bytes::from(format!("{id}\tnorth\t1\n"))).await.unwrap();
    }
    assert_eq!(sink.finish().await.unwrap_err().code().unwrap().code(), "54000");
    assert_eq!(query_rows(&client, "CREATE ROLE analyst LOGIN; SELECT count(*) FROM docks").await, ["0"]);
    let refusal = tokio_postgres::connect(&cluster.get_url(0).replace("postgres@", "analyst@"), NoTls).await;
    assert_eq!(refusal.err().unwrap().code().unwrap().code(), "53300");
}

#[tokio::test]
async fn unfinished_handshakes_delay_no_other_connection() {
    let (cluster, _client) = start_with_schema(&["--set=frontend.threads=1"]).await;
    let address = cluster.get_node("frontend-0").sql_address.unwrap();
    let _silent_sockets: Vec<_> = (0..200).map(|_| std::net::TcpStream::connect(&address).unwrap()).collect();
    let queries = (0..200).map(async |_| {
        let client = cluster.connect(0).await;
        // The first request runs on the handshake runtime, and the second on the session thread.
        query_integer(&client, "SELECT count(*) + 1 FROM site_load").await + query_integer(&client, "SELECT 1").await
    });
    // The silent sockets time out only after 30 s.
    let results = tokio::time::timeout(Duration::from_secs(20), futures::future::join_all(queries)).await;
    assert_eq!(results.unwrap(), [2; 200]);
}
