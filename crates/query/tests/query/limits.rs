//! The memory limit, cancellation and the pool.

use std::time::Duration;

use tidemark_query::Transaction;
use tidemark_repr::{Datum, SqlState};

use crate::database::Database;

const ENDLESS_QUERY: &str = "SELECT n FROM generate_series(1, 1000000000000000) AS n WHERE n < 0";

#[tokio::test]
async fn a_large_result_fails_with_the_limit_in_the_message() {
    let mut database = Database::new("CREATE TABLE t (a int); INSERT INTO t SELECT generate_series(1, 1000)").await;
    database.memory_limit_bytes = 1_000_000;
    for sql in [
        "SELECT * FROM t AS x, t AS y",
        "SELECT generate_series(1, 10000000000)",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT max(n) FROM r",
    ] {
        let error = database.execute_statement(&mut Transaction::new(true), sql, &[]).await.unwrap_err();
        assert_eq!(error.state, SqlState::OUT_OF_MEMORY, "{sql}");
        assert!(error.message.contains("1000000"), "{error}");
    }
}

#[tokio::test]
async fn aggregates_and_limits_do_not_materialize_their_input() {
    let mut database = Database::new("CREATE TABLE t (a int); INSERT INTO t SELECT generate_series(1, 1000)").await;
    database.memory_limit_bytes = 1_000_000;
    assert_eq!(database.run_statement("SELECT count(*), sum(x.a - y.a) FROM t AS x, t AS y").await, ["1000000|0"]);
    assert_eq!(database.run_statement("SELECT generate_series(1, 10000000000) LIMIT 2").await, ["1", "2"]);
    assert_eq!(
        database.run_statement("SELECT x.a + y.a FROM t AS x, t AS y ORDER BY 1 DESC LIMIT 2").await,
        ["2000", "1999"]
    );
}

#[tokio::test]
async fn dropped_queries_release_the_pool() {
    let mut database = Database::new("").await;
    let core_count = std::thread::available_parallelism().unwrap().get();
    for _ in 0..2 * core_count + 10 {
        let mut transaction = Transaction::new(true);
        let query = database.execute_statement(&mut transaction, ENDLESS_QUERY, &[]);
        assert!(tokio::time::timeout(Duration::from_millis(5), query).await.is_err());
    }
    assert_eq!(database.run_statement("SELECT count(*) FROM generate_series(1, 100000)").await, ["100000"]);
}

#[tokio::test]
async fn a_negative_limit_or_offset_is_an_error() {
    let database = Database::new("").await;
    for (sql, state) in [("SELECT 1 LIMIT $1", "2201W"), ("SELECT * FROM (SELECT 1 OFFSET $1) AS s", "2201X")] {
        let error = database.execute_statement(&mut Transaction::new(true), sql, &[Datum::Int(-1)]).await.unwrap_err();
        assert_eq!(error.state.to_string(), state);
    }
}

#[tokio::test]
async fn endless_queries_do_not_stop_other_large_ones() {
    let database = Database::new("").await;
    let run_query = async |sql| database.execute_statement(&mut Transaction::new(true), sql, &[]).await;
    let core_count = std::thread::available_parallelism().unwrap().get();
    let endless_queries = futures::future::join_all((0..core_count / 4 + 2).map(|_| run_query(ENDLESS_QUERY)));
    tokio::select! {
        biased;
        _ = endless_queries => panic!("the endless queries ended"),
        rows = run_query("SELECT count(*) FROM generate_series(1, 100000)") => assert_eq!(rows.unwrap(), ["100000"]),
    }
}

#[tokio::test]
async fn a_lookup_of_many_keys_is_split_into_several_peeks() {
    let mut database =
        Database::new("CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 50000)").await;
    let sql = "SELECT count(*), count(a) FROM generate_series(30001, 70000) AS n LEFT JOIN t ON a = n";
    assert_eq!(database.run_statement(sql).await, ["40000|20000"]);
    assert_eq!(*database.rounds.lock(), [(3, 20000)]);
}
