//! Raw protocol messages: random pipelines against PostgreSQL's responses, and corrupt input.

use std::io::{BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::net::UnixStream;

use crate::common::{TIMEOUT, TestCluster, query_rows, wait_until, wait_until_rows};
use rand::prelude::*;
use tidemark_conformance::ScratchPostgres;

/// `$1` is replaced with a small integer in simple queries, and in some `Parse` messages.
const STATEMENTS: &[&str] = &[
    "SELECT id, pallets FROM docks WHERE id <= $1 ORDER BY id",
    "SELECT count(*) FROM docks WHERE id >= $1",
    "SELECT 6 / pallets FROM docks WHERE id = $1",
    "SELECT 1",
    "SELECT missing FROM docks",
    "INSERT INTO docks VALUES ($1, 0)",
    "UPDATE docks SET pallets = pallets + 1 WHERE id = $1 RETURNING pallets",
    "DELETE FROM docks WHERE id = $1",
    "BEGIN",
    "BEGIN",
    "COMMIT",
    "ROLLBACK",
    "SAVEPOINT s",
    "ROLLBACK TO s",
    "SET application_name = 'a'",
    "SET application_name = 'b'",
    "SHOW application_name",
    "DECLARE c CURSOR FOR SELECT id FROM docks ORDER BY id",
    "FETCH 2 c",
    "",
];

fn encode_message(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&[tag], &(body.len() as u32 + 4).to_be_bytes()[..], &body].concat()
}

fn encode_query(sql: &str) -> Vec<u8> {
    encode_message(b'Q', &[sql.as_bytes(), b"\0"])
}

/// Returns messages that end with exactly one `Sync` or simple query.
fn generate_pipeline(random: &mut StdRng) -> Vec<u8> {
    let statements =
        (0..random.random_range(1..5)).map(|_| (*STATEMENTS.choose(random).unwrap(), random.random_range(0..4)));
    let statements: Vec<(&str, u8)> = statements.collect();
    if random.random_bool(0.4) {
        let texts = statements.iter().map(|(sql, id)| sql.replace("$1", &id.to_string()));
        return encode_query(&texts.collect::<Vec<_>>().join(";"));
    }
    let mut messages = Vec::new();
    for (sql, id) in statements {
        let sql = if random.random_bool(0.3) { sql.replace("$1", &id.to_string()) } else { sql.to_owned() };
        let name: &[u8] = if random.random_bool(0.2) { b"named\0" } else { b"\0" };
        if name.len() > 1 && random.random_bool(0.8) {
            messages.push(encode_message(b'C', &[b"S", name]));
        }
        messages.push(encode_message(b'P', &[name, sql.as_bytes(), b"\0\0\0"]));
        if random.random_bool(0.2) {
            messages.push(encode_message(b'D', &[b"S", name]));
        }
        let parameters = if sql.contains("$1") { vec![0, 1, 0, 0, 0, 1, b'0' + id] } else { vec![0, 0] };
        let result_formats: &[u8] = if random.random() { &[0, 0] } else { &[0, 1, 0, 1] };
        messages.push(encode_message(b'B', &[b"\0", name, &[0, 0], &parameters, result_formats]));
        if random.random() {
            messages.push(encode_message(b'D', &[b"P\0"]));
        }
        let returns_rows = ["SELECT", "UPDATE", "SHOW", "FETCH"].iter().any(|keyword| sql.starts_with(keyword));
        let is_limited = returns_rows && random.random_bool(0.3);
        for _ in 0..=usize::from(is_limited) {
            messages.push(encode_message(b'E', &[b"\0", &u32::from(is_limited).to_be_bytes()]));
        }
        if random.random_bool(0.1) {
            messages.push(encode_message(b'H', &[]));
        }
    }
    [messages.concat(), encode_message(b'S', &[])].concat()
}

struct RawClient<S>(BufReader<S>);

impl<S: Read + Write> RawClient<S> {
    fn start(stream: S) -> Self {
        let mut client = Self(BufReader::new(stream));
        client.exchange_messages(&encode_message(0, &[&[0, 3, 0, 0], b"user\0postgres\0\0"])[1..]);
        client
    }

    /// Sends `request` and describes each response through `ReadyForQuery`.
    fn exchange_messages(&mut self, request: &[u8]) -> Vec<String> {
        self.0.get_mut().write_all(request).unwrap();
        let mut responses = Vec::new();
        loop {
            let mut header = [0; 5];
            self.0.read_exact(&mut header).unwrap();
            let [tag, length @ ..] = header;
            let mut body = vec![0; u32::from_be_bytes(length) as usize - 4];
            self.0.read_exact(&mut body).unwrap();
            let content = match tag {
                b'E' | b'N' => body.split(|&byte| byte == 0).find(|field| field.starts_with(b"C")).unwrap(),
                // The column count; PostgreSQL also reports each column's table.
                b'T' => &body[..2],
                _ => &body,
            };
            responses.push(format!("{} {}", char::from(tag), content.escape_ascii()));
            if tag == b'Z' {
                return responses;
            }
        }
    }
}

fn connect_raw(cluster: &TestCluster) -> RawClient<TcpStream> {
    let stream = TcpStream::connect(cluster.get_node("frontend-0").sql_address.unwrap()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    RawClient::start(stream)
}

#[test]
#[ignore = "needs tests/clients/run"]
fn random_pipelines_get_the_responses_of_postgresql() {
    let (cluster, postgres) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
    let config: tokio_postgres::Config = postgres.get_url().parse().unwrap();
    let tokio_postgres::config::Host::Unix(socket_directory) = &config.get_hosts()[0] else {
        panic!("expected a socket")
    };
    let mut expected_client = RawClient::start(UnixStream::connect(socket_directory.join(".s.PGSQL.5432")).unwrap());
    let mut client = connect_raw(&cluster);
    let pipeline_count = std::env::var("PIPELINE_COUNT").map_or(1500, |count| count.parse().unwrap());
    let mut random = StdRng::seed_from_u64(1);
    let mut request = encode_query("CREATE TABLE docks (id int PRIMARY KEY, pallets int)");
    let mut previous_request = Vec::new();
    for index in 0..pipeline_count {
        let (responses, expected) = (client.exchange_messages(&request), expected_client.exchange_messages(&request));
        assert_eq!(
            responses,
            expected,
            "pipeline {index}: {} after {}",
            request.escape_ascii(),
            previous_request.escape_ascii()
        );
        let is_reset = expected.last().unwrap() == "Z E" && random.random();
        let next_request = if is_reset { encode_query("ROLLBACK") } else { generate_pipeline(&mut random) };
        previous_request = std::mem::replace(&mut request, next_request);
    }
}

#[test]
fn the_last_write_of_a_pipeline_reports_the_conflict_of_its_commit() {
    let cluster = TestCluster::start_small();
    let (mut client, mut other) = (connect_raw(&cluster), connect_raw(&cluster));
    other.exchange_messages(&encode_query("CREATE TABLE docks (id int PRIMARY KEY, pallets int)"));
    other.exchange_messages(&encode_query("INSERT INTO docks VALUES (1, 1)"));
    let sql = "UPDATE docks SET pallets = pallets * 2 WHERE id = 1";
    let (parse, sync) = (encode_message(b'P', &[b"\0", sql.as_bytes(), b"\0\0\0"]), encode_message(b'S', &[]));
    let update = [encode_message(b'B', &[&[0; 8]]), encode_message(b'E', &[&[0; 5]])].concat();
    client.0.get_mut().write_all(&[&parse[..], &update, &encode_message(b'H', &[])].concat()).unwrap();
    let expected =
        [encode_message(b'1', &[]), encode_message(b'2', &[]), encode_message(b'C', &[b"UPDATE 1\0"])].concat();
    let mut response = vec![0; expected.len()];
    client.0.read_exact(&mut response).unwrap();
    assert_eq!(response, expected);

    other.exchange_messages(&encode_query(sql));
    assert_eq!(client.exchange_messages(&[&update[..], &sync].concat()), ["2 ", "E C40001", "Z I"]);
    let responses = client.exchange_messages(&[&update[..], &update, &sync].concat());
    assert_eq!(responses, ["2 ", "C UPDATE 1\\x00", "2 ", "C UPDATE 1\\x00", "Z I"]);
    assert_eq!(other.exchange_messages(&encode_query("DELETE FROM docks WHERE pallets = 8"))[0], "C DELETE 1\\x00");
}

#[test]
fn the_last_query_of_a_pipeline_reports_the_conflict_of_its_commit() {
    let cluster = TestCluster::start_small();
    let (mut client, mut other) = (connect_raw(&cluster), connect_raw(&cluster));
    other.exchange_messages(&encode_query("CREATE TABLE docks (pallets int); INSERT INTO docks VALUES (1)"));
    let encode_statement = |sql: &str| {
        let parse = encode_message(b'P', &[b"\0", sql.as_bytes(), b"\0\0\0"]);
        [parse, encode_message(b'B', &[&[0; 8]]), encode_message(b'E', &[&[0; 5]])].concat()
    };
    let update_sql = "UPDATE docks SET pallets = pallets * 2";
    for (last_sql, completion) in [("SELECT FROM docks WHERE pallets < 0", "C SELECT 0\\x00"), ("-- empty", "I ")] {
        client.0.get_mut().write_all(&[encode_statement(update_sql), encode_message(b'H', &[])].concat()).unwrap();
        let expected =
            [encode_message(b'1', &[]), encode_message(b'2', &[]), encode_message(b'C', &[b"UPDATE 1\0"])].concat();
        let mut response = vec![0; expected.len()];
        client.0.read_exact(&mut response).unwrap();
        assert_eq!(response, expected);

        other.exchange_messages(&encode_query(update_sql));
        let query = encode_statement(last_sql);
        let pipeline = [&query[..], &query, &encode_message(b'S', &[])].concat();
        let first_responses = ["1 ", "2 ", completion, "1 ", "2 "];
        assert_eq!(client.exchange_messages(&pipeline), [&first_responses[..], &["E C40001", "Z I"]].concat());
        assert_eq!(client.exchange_messages(&pipeline), [&first_responses[..], &[completion, "Z I"]].concat());
    }
}

#[test]
fn a_pause_before_sync_does_not_count_against_statement_timeout() {
    let cluster = TestCluster::start_small();
    let mut client = connect_raw(&cluster);
    for sql in ["CREATE TABLE docks (id int)", "INSERT INTO docks VALUES (1)", "SET statement_timeout = '8s'"] {
        client.exchange_messages(&encode_query(sql));
    }
    let parse = encode_message(b'P', &[b"\0UPDATE docks SET id = id + 1\0\0\0"]);
    let update = [encode_message(b'B', &[&[0; 8]]), encode_message(b'E', &[&[0; 5]])].concat();
    client.0.get_mut().write_all(&[&parse[..], &update, &update].concat()).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(9));
    let responses = client.exchange_messages(&encode_message(b'S', &[]));
    assert_eq!(responses, ["1 ", "2 ", "C UPDATE 1\\x00", "2 ", "C UPDATE 1\\x00", "Z I"]);
}

#[test]
fn corrupt_messages_cause_no_panic() {
    let cluster = TestCluster::start_small();
    let mut observer = connect_raw(&cluster);
    observer.exchange_messages(&encode_query("CREATE TABLE docks (id int PRIMARY KEY, pallets int)"));
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..500 {
        let mut request = [generate_pipeline(&mut random), generate_pipeline(&mut random)].concat();
        for _ in 0..random.random_range(1..4) {
            *request.choose_mut(&mut random).unwrap() = *b"\0\x01\x7f\xffQPBDECSHdcf'$;".choose(&mut random).unwrap();
        }
        let mut stream = connect_raw(&cluster).0.into_inner();
        stream.write_all(&request).unwrap();
        // The server may reset a connection whose input it stops reading.
        let mut response = Vec::new();
        stream.shutdown(Shutdown::Write).and_then(|()| stream.read_to_end(&mut response)).ok();
        assert!(!response.windows(6).any(|field| field == b"CXX000"), "{}", request.escape_ascii());
    }
    assert_eq!(observer.exchange_messages(&encode_query("SELECT 1")).len(), 4);
    let log = std::fs::read_to_string(cluster.get_directory().join("logs/frontend-0.log")).unwrap();
    assert!(!log.contains("panic"), "{log}");
}

#[test]
fn a_finished_fetch_portal_can_be_executed_again() {
    let cluster = TestCluster::start_small();
    let mut client = connect_raw(&cluster);
    client.exchange_messages(&encode_query("BEGIN; DECLARE c CURSOR FOR VALUES (1), (2)"));
    let execute = encode_message(b'E', &[&[0; 5]]);
    let (parse, bind) = (encode_message(b'P', &[b"\0FETCH 1 c\0\0\0"]), encode_message(b'B', &[&[0; 8]]));
    let responses =
        client.exchange_messages(&[parse, bind, execute.clone(), execute, encode_message(b'S', &[])].concat());
    assert_eq!(responses[3..], [r"C FETCH 1\x00", r"C FETCH 0\x00", "Z T"]);
}

#[test]
fn fetching_the_current_row_again_is_refused() {
    let cluster = TestCluster::start_small();
    let mut client = connect_raw(&cluster);
    let responses =
        client.exchange_messages(&encode_query("BEGIN; DECLARE c CURSOR FOR VALUES (1); FETCH 0 c; FETCH 1 c"));
    assert_eq!(responses.last().unwrap(), "Z T");
    assert_eq!(client.exchange_messages(&encode_query("MOVE 0 c")), ["E C0A000", "Z E"]);
}

#[test]
fn an_autocommit_write_is_retried_if_close_and_flush_precede_its_sync() {
    let cluster = TestCluster::start_small();
    let mut observer = connect_raw(&cluster);
    observer.exchange_messages(&encode_query("CREATE TABLE docks (pallets int); INSERT INTO docks VALUES (0)"));
    let request = [
        encode_message(b'P', &[b"\0UPDATE docks SET pallets = pallets + 1\0\0\0"]),
        encode_message(b'B', &[&[0; 8]]),
        encode_message(b'E', &[&[0; 5]]),
        encode_message(b'C', &[b"S\0"]),
        encode_message(b'H', &[]),
        encode_message(b'S', &[]),
    ]
    .concat();
    std::thread::scope(|scope| {
        for mut client in [(); 3].map(|()| connect_raw(&cluster)) {
            let (request, expected) = (&request, ["1 ", "2 ", r"C UPDATE 1\x00", "3 ", "Z I"]);
            scope.spawn(move || (0..10).for_each(|_| assert_eq!(client.exchange_messages(request), expected)));
        }
    });
    let responses = observer.exchange_messages(&encode_query("SELECT FROM docks WHERE pallets = 30"));
    assert_eq!(responses[2], r"C SELECT 1\x00");
}

#[tokio::test]
async fn the_error_of_a_changed_result_type_names_the_routine_that_drivers_expect() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    crate::common::query_rows(&client, "CREATE TABLE gates (id int)").await;
    let statement = client.prepare("INSERT INTO gates VALUES (1) RETURNING *").await.unwrap();
    crate::common::query_rows(&client, "ALTER TABLE gates ADD COLUMN width int").await;
    let error = client.query(&statement, &[]).await.unwrap_err();
    assert_eq!(error.as_db_error().unwrap().routine(), Some("RevalidateCachedQuery"));
}

#[tokio::test]
async fn an_interrupted_commit_shows_no_unpublished_timestamp() {
    let cluster = TestCluster::start_small();
    let (writer, reader) = (cluster.connect(0).await, cluster.connect(0).await);
    crate::common::query_rows(&writer, "CREATE TABLE gates (id int); CREATE MATERIALIZED VIEW open AS TABLE gates")
        .await;
    let worker = cluster.get_node("compute-0");
    for _ in 0..4 {
        // Once the worker has kept up for a while, the publication of a cut waits about 100 ms for it.
        crate::common::query_rows(&writer, "TABLE open").await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        crate::common::query_rows(&writer, "BEGIN; INSERT INTO gates VALUES (1); SET LOCAL statement_timeout = 50")
            .await;
        worker.send_signal(libc::SIGSTOP);
        if let Err(error) = writer.simple_query("COMMIT").await {
            assert!(matches!(error.code().unwrap().code(), "40003" | "57014"), "{error:?}");
        }
        let commit_timestamp = crate::common::query_integer(&writer, "SHOW last_commit_timestamp").await;
        assert!(commit_timestamp <= crate::common::query_integer(&reader, "SELECT mz_now()").await);
        worker.send_signal(libc::SIGCONT);
    }
}

fn encode_parse(name: &str, sql: &str) -> Vec<u8> {
    encode_message(b'P', &[name.as_bytes(), b"\0", sql.as_bytes(), &[0; 3]])
}

fn encode_bind(portal: &str, statement: &str) -> Vec<u8> {
    encode_message(b'B', &[portal.as_bytes(), b"\0", statement.as_bytes(), &[0; 7]])
}

fn encode_execute(portal: &str) -> Vec<u8> {
    encode_message(b'E', &[portal.as_bytes(), &[0; 5]])
}

impl<S: Read + Write> RawClient<S> {
    /// Sends `messages` and `Sync`. Returns the last byte of each row, and the SQLSTATE of an error.
    fn list_results(&mut self, messages: &[Vec<u8>]) -> Vec<String> {
        let responses = self.exchange_messages(&[messages.concat(), encode_message(b'S', &[])].concat());
        let to_result = |response: &String| match response.as_bytes()[0] {
            b'D' => Some(response[response.len() - 1..].to_owned()),
            b'E' => Some(response[3..].to_owned()),
            _ => None,
        };
        responses.iter().filter_map(to_result).collect()
    }
}

#[test]
fn a_portal_returns_the_rows_at_its_bind() {
    let cluster = TestCluster::start_small();
    let (mut client, mut writer) = (connect_raw(&cluster), connect_raw(&cluster));
    client.exchange_messages(&encode_query("CREATE TABLE tasks (n int); INSERT INTO tasks VALUES (1), (2)"));
    client.list_results(&[
        encode_parse("sum", "SELECT sum(n) FROM tasks"),
        encode_parse("failing", "SELECT 1 / (n - 2) FROM tasks"),
        encode_parse("delete", "DELETE FROM tasks"),
    ]);
    client.exchange_messages(&encode_query("BEGIN"));
    assert!(client.list_results(&[encode_bind("first", "sum")]).is_empty());
    writer.exchange_messages(&encode_query("INSERT INTO tasks VALUES (4)"));
    assert_eq!(client.list_results(&[encode_execute("first")]), ["3"]);

    client.exchange_messages(&encode_query("COMMIT"));
    let binds = [encode_bind("second", "sum"), encode_bind("third", "failing"), encode_bind("", "delete")];
    let executes = ["", "second", "third"].map(encode_execute);
    assert_eq!(client.list_results(&[binds, executes].concat()), ["7", "22012"]);
}

#[test]
fn a_portal_with_a_side_effect_has_the_rows_at_its_bind_and_the_effect_at_its_execute() {
    let cluster = TestCluster::start_small();
    let mut client = connect_raw(&cluster);
    client.exchange_messages(&encode_query("CREATE TABLE tasks (n int); INSERT INTO tasks VALUES (1), (2)"));
    client.list_results(&[
        encode_parse("set", "SELECT set_config('application_name', (SELECT sum(n)::text FROM tasks), true)"),
        encode_parse("get", "SELECT coalesce(nullif(current_setting('application_name'), ''), '0')"),
    ]);
    client.exchange_messages(&encode_query("BEGIN; SET LOCAL application_name = ''"));
    assert!(client.list_results(&[encode_bind("early", "set")]).is_empty());
    client.exchange_messages(&encode_query("DELETE FROM tasks"));
    let get_setting = [encode_bind("", "get"), encode_execute("")].concat();
    assert_eq!(client.list_results(&[get_setting.clone(), encode_execute("early"), get_setting]), ["0", "3", "3"]);
}

#[test]
fn a_portal_has_the_rows_at_its_bind_and_the_settings_at_its_execute() {
    let cluster = TestCluster::start_small();
    let (mut client, mut writer) = (connect_raw(&cluster), connect_raw(&cluster));
    client.exchange_messages(&encode_query("CREATE TABLE tasks (n int); INSERT INTO tasks VALUES (1), (2)"));
    client.list_results(&[encode_parse("sum", "SELECT sum(n) * current_setting('depot.factor')::int FROM tasks")]);
    client.exchange_messages(&encode_query("BEGIN; SET depot.factor = 1"));
    assert!(client.list_results(&[encode_bind("early", "sum")]).is_empty());
    writer.exchange_messages(&encode_query("INSERT INTO tasks VALUES (4)"));
    client.exchange_messages(&encode_query("SET depot.factor = 2"));
    assert_eq!(client.list_results(&[encode_execute("early")]), ["6"]);
}

#[test]
fn a_missing_name_is_no_proof_at_a_time_that_cannot_be_awaited() {
    let cluster = TestCluster::start_small();
    let mut client = connect_raw(&cluster);
    assert_eq!(client.list_results(&[encode_parse("", "TABLE missing AS OF $1")]), ["55000"]);
    for (time, expected) in [("mz_now() + 1000", "55000"), ("mz_now()", "42P01")] {
        client.exchange_messages(&encode_query("ROLLBACK; BEGIN; SELECT mz_now()"));
        assert_eq!(client.list_results(&[encode_parse("", &format!("TABLE missing AS OF {time}"))]), [expected]);
    }
}

#[test]
fn the_messages_after_a_failing_query_of_a_pipeline_have_no_effect() {
    let cluster = TestCluster::start_small();
    let mut client = connect_raw(&cluster);
    client.exchange_messages(&encode_query("CREATE TABLE tasks (n int); INSERT INTO tasks VALUES (0)"));
    client.list_results(&[encode_parse("failing", "SELECT 1 / n FROM tasks")]);
    let run = |statement| [encode_bind("", statement), encode_execute("")].concat();
    let parse = |number| encode_parse("", &format!("SELECT n + {number} FROM tasks"));
    assert_eq!(client.list_results(&[parse(1), run(""), parse(2), run("failing"), parse(3), run("")]), ["1", "22012"]);
    assert_eq!(client.list_results(&[run("")]), ["2"]);

    client.exchange_messages(&encode_query("BEGIN; DECLARE pending CURSOR FOR VALUES (5); SAVEPOINT s"));
    assert_eq!(client.list_results(&[run("failing"), encode_message(b'C', &[b"Ppending\0"])]), ["22012"]);
    client.exchange_messages(&encode_query("ROLLBACK TO s"));
    assert_eq!(client.list_results(&[encode_execute("pending")]), ["5"]);
}

/// Returns the messages that replace the statement `name` with `sql`, and execute it.
fn encode_named_statement(name: &str, sql: &str) -> Vec<u8> {
    let name = &[name.as_bytes(), b"\0"].concat();
    let (close, parse) = (encode_message(b'C', &[b"S", name]), encode_message(b'P', &[name, sql.as_bytes(), &[0; 3]]));
    [close, parse, encode_message(b'B', &[b"\0", name, &[0; 6]]), encode_message(b'E', &[&[0; 5]])].concat()
}

#[tokio::test]
async fn named_statements_do_not_split_the_queries_of_a_pipeline() {
    let cluster =
        TestCluster::start(&["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--workers-per-cluster=1"]);
    let writer = cluster.connect(0).await;
    let schema = "CREATE TABLE scans (id int);
        CREATE MATERIALIZED VIEW copied IN CLUSTER cluster_0 AS SELECT id FROM scans;
        CREATE MATERIALIZED VIEW total IN CLUSTER cluster_1 AS SELECT count(*) FROM copied";
    query_rows(&writer, schema).await;
    query_rows(&writer, "INSERT INTO scans VALUES (1); COMMIT; TABLE total").await;
    // The reader's floor follows the insert, and precedes the upper at which the view stops.
    let mut reader = connect_raw(&cluster);
    query_rows(&writer, "SELECT * FROM total AS OF mz_now()::bigint + 500").await;
    let worker = query_rows(&writer, "SELECT node FROM tidemark.placements WHERE name = 'copied'").await;
    cluster.get_node(&worker[0]).send_signal(libc::SIGSTOP);
    reader
        .exchange_messages(&encode_query("SET transaction_isolation = 'serializable'; SET statement_timeout = '20s'"));
    query_rows(&writer, "INSERT INTO scans VALUES (2)").await;
    wait_until_rows(&writer, "SELECT lag_ms > 1000 FROM tidemark.frontiers WHERE name = 'total'", &["t"]).await;
    wait_until(async || {
        let explanation = query_rows(&writer, "EXPLAIN TIMESTAMP FOR SELECT * FROM total").await.concat();
        if explanation.contains("lagging") { Ok(()) } else { Err(explanation) }
    })
    .await;
    let mut run_pipeline = |statements: &[(&str, &str)]| {
        let messages = statements.iter().flat_map(|(name, sql)| encode_named_statement(name, sql));
        let responses = reader.exchange_messages(&Vec::from_iter(messages.chain(encode_message(b'S', &[]))));
        let results = responses.iter().filter(|response| response.starts_with(['D', 'E']));
        Vec::from_iter(results.map(|response| response.rsplit("\\x01").next().unwrap().to_owned()))
    };
    assert_eq!(run_pipeline(&[("first", "SELECT count(*) FROM scans"), ("second", "TABLE total")]), ["1", "1"]);

    // The messages after an error have no effect.
    let failing = [("first", "SELECT 1 / (count - 1) FROM total"), ("second", "SELECT 7"), ("third", "SELECT 8")];
    assert_eq!(run_pipeline(&failing), ["E C22012"]);
    assert_eq!(run_pipeline(&[("first", "EXECUTE second"), ("first", "EXECUTE third")]), ["1", "E C26000"]);
}

#[tokio::test]
async fn an_execution_without_a_description_never_has_other_columns_than_the_last_one() {
    let cluster = TestCluster::start_small();
    let (mut client, writer) = (connect_raw(&cluster), cluster.connect(0).await);
    let schema = "CREATE TABLE docks (id int) WITH (RETAIN HISTORY FOR '1h'); INSERT INTO docks VALUES (3)";
    let mut binds = Vec::new();
    for sql in [schema, "ALTER TABLE docks ADD pallets int DEFAULT 8"] {
        query_rows(&writer, sql).await;
        let timestamp = query_rows(&writer, "SELECT mz_now() FROM docks").await.remove(0);
        binds.push(move |result_formats: &[u8]| {
            let length = (timestamp.len() as u32).to_be_bytes();
            encode_message(b'B', &[b"\0past\0", &[0, 0, 0, 1], &length, timestamp.as_bytes(), result_formats])
        });
    }
    let [bind_earlier, bind_later] = &binds[..] else { unreachable!() };
    let mut execute = |bind: Vec<u8>, is_described: bool| {
        let describe = if is_described { encode_message(b'D', &[b"P\0"]) } else { Vec::new() };
        client.list_results(&[bind, describe, encode_execute("")])
    };
    let parse = encode_parse("past", "SELECT 1, * FROM docks AS OF $1");
    assert_eq!(execute([parse, bind_later(&[0, 0])].concat(), false), ["8"]);
    // The client can have the current columns from another statement with the same text, or from another session.
    assert_eq!(execute(bind_earlier(&[0, 0]), false), ["72000"]);
    assert_eq!(execute(bind_earlier(&[0, 0]), true), ["3"]);
    assert_eq!(execute(bind_later(&[0, 0]), false), ["0A000"]);
    assert_eq!(execute(bind_earlier(&[0, 2, 0, 1, 0, 1]), false), ["0A000"]);
    assert_eq!(execute(bind_later(&[0, 0]), true), ["8"]);
}

#[tokio::test]
async fn a_binary_copy_has_the_columns_of_a_separate_description_of_its_query() {
    let cluster = TestCluster::start_small();
    let (mut client, writer) = (connect_raw(&cluster), cluster.connect(0).await);
    query_rows(&writer, "CREATE TABLE docks (id int, cost int) WITH (RETAIN HISTORY FOR '1h')").await;
    query_rows(&writer, "INSERT INTO docks VALUES (1, 900)").await;
    let timestamp = query_rows(&writer, "SELECT mz_now() FROM docks").await.remove(0);
    query_rows(&writer, "ALTER TABLE docks DROP cost, ADD pallets int").await;
    let mut list_errors = |columns: &str, format: &str| {
        let query = format!("SELECT {columns} FROM docks AS OF {timestamp}");
        let parse = encode_parse("", &format!("COPY ({query}) TO STDOUT (FORMAT {format})"));
        client.list_results(&[parse, encode_message(b'B', &[&[0; 8]]), encode_execute("")])
    };
    assert_eq!(list_errors("*", "binary"), ["72000"]);
    assert_eq!(list_errors("id, cost", "binary"), [""; 0]);
    assert_eq!(list_errors("*", "csv, HEADER"), [""; 0]);
}

#[tokio::test]
async fn a_current_description_serves_the_rows_from_before_a_wider_type_modifier() {
    let cluster = TestCluster::start_small();
    let (mut client, writer) = (connect_raw(&cluster), cluster.connect(0).await);
    let columns = "id int, note varchar(10), code varchar(3), cost numeric(5, 2)";
    query_rows(&writer, &format!("CREATE TABLE docks ({columns}) WITH (RETAIN HISTORY FOR '1h')")).await;
    query_rows(&writer, "INSERT INTO docks VALUES (1, 'a', 'b', 2.25)").await;
    let timestamp = query_rows(&writer, "SELECT mz_now() FROM docks").await.remove(0);
    let changes =
        "ALTER id TYPE bigint, ALTER note TYPE varchar(20), ALTER code TYPE text, ALTER cost TYPE numeric(9, 2)";
    query_rows(&writer, &format!("ALTER TABLE docks {changes}")).await;
    let execute = |client: &mut RawClient<_>, sql: &str| {
        client.list_results(&[encode_parse("", sql), encode_bind("", ""), encode_execute("")])
    };
    for (column, expected) in [("note", "a"), ("code", "b"), ("cost", "5"), ("id", "72000")] {
        let query = format!("SELECT {column} FROM docks AS OF {timestamp}");
        assert_eq!(execute(&mut client, &query), [expected]);
        let errors = execute(&mut client, &format!("COPY ({query}) TO STDOUT (FORMAT binary)"));
        assert_eq!(errors, Vec::from_iter((column == "id").then_some(expected)));
    }
    // As in PostgreSQL, a statement fails if a column's current type is narrower than the described one.
    client.list_results(&[encode_parse("current", "SELECT note FROM docks")]);
    query_rows(&writer, "DROP TABLE docks; CREATE TABLE docks (note varchar(10))").await;
    assert_eq!(client.list_results(&[encode_bind("", "current"), encode_execute("")]), ["0A000"]);
}
