//! The memory limit, cancellation and the pool.

use std::time::Duration;

use tidemark_query::Transaction;
use tidemark_repr::{Datum, SqlState};

use crate::database::Database;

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
    let endless = "SELECT n FROM generate_series(1, 1000000000000000) AS n WHERE n < 0";
    let core_count = std::thread::available_parallelism().unwrap().get();
    for _ in 0..core_count + 2 {
        let mut transaction = Transaction::new(true);
        let query = database.execute_statement(&mut transaction, endless, &[]);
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
