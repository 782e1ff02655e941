//! Constraints, read-own-writes, savepoints and read sets.

use tidemark_expr::MfpEvaluator;
use tidemark_query::Transaction;
use tidemark_repr::{Datum, Row, SqlState};

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0)) PARTITION BY HASH (id) PARTITIONS 2;
    CREATE TABLE notes (body text);
    CREATE MATERIALIZED VIEW total AS SELECT sum(balance) FROM accounts;
    INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30)";
const LIST_ACCOUNTS: &str = "SELECT * FROM accounts ORDER BY id";

async fn run_statements(database: &Database, transaction: &mut Transaction, script: &str) -> Vec<String> {
    let mut rows = Vec::new();
    for sql in script.split(';') {
        rows = database.execute_statement(transaction, sql, &[]).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
    rows
}

#[tokio::test]
async fn a_transaction_reads_its_own_writes() {
    let mut database = Database::new(SCHEMA).await;
    let mut transaction = Transaction::new(false);
    let script = "INSERT INTO accounts VALUES (4, 40); UPDATE accounts SET balance = 5 WHERE id = 3;
                  DELETE FROM accounts WHERE id = 1; SELECT count(*), sum(balance) FROM accounts WHERE balance > 6";
    assert_eq!(run_statements(&database, &mut transaction, script).await, ["2|60"]);
    let smallest = "SELECT id FROM accounts ORDER BY balance LIMIT 1";
    assert_eq!(run_statements(&database, &mut transaction, smallest).await, ["3"]);
    assert_eq!(database.run_statement(LIST_ACCOUNTS).await, ["1|10", "2|20", "3|30"]);
    database.apply_commit(transaction.into_commit_request(&database.catalog, &database.catalog).unwrap());
    assert_eq!(database.run_statement(LIST_ACCOUNTS).await, ["2|20", "3|5", "4|40"]);
}

#[tokio::test]
async fn a_failed_statement_writes_nothing() {
    let database = Database::new(SCHEMA).await;
    for (sql, state) in [
        ("INSERT INTO accounts VALUES (4, 1), (1, 1)", SqlState::UNIQUE_VIOLATION),
        ("INSERT INTO accounts VALUES (4, 1), (4, 2)", SqlState::UNIQUE_VIOLATION),
        ("INSERT INTO accounts VALUES (4, 1), (5, NULL)", SqlState::NOT_NULL_VIOLATION),
        ("INSERT INTO accounts VALUES (NULL, 1)", SqlState::NOT_NULL_VIOLATION),
        ("INSERT INTO accounts VALUES (1, -1) ON CONFLICT DO NOTHING", SqlState::CHECK_VIOLATION),
        ("UPDATE accounts SET balance = balance - 15", SqlState::CHECK_VIOLATION),
        ("UPDATE accounts SET id = 3 WHERE id = 1", SqlState::UNIQUE_VIOLATION),
        ("UPDATE accounts SET id = 9", SqlState::UNIQUE_VIOLATION),
        ("INSERT INTO accounts VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET id = 2", SqlState::UNIQUE_VIOLATION),
        (
            "INSERT INTO accounts VALUES (1, 1), (1, 2) ON CONFLICT (id) DO UPDATE SET balance = 0",
            SqlState::CARDINALITY_VIOLATION,
        ),
        ("DELETE FROM accounts RETURNING 1 / (id - 2)", SqlState::DIVISION_BY_ZERO),
    ] {
        let mut transaction = Transaction::new(false);
        assert_eq!(database.execute_statement(&mut transaction, sql, &[]).await.unwrap_err().state, state, "{sql}");
        assert!(!transaction.has_writes(), "{sql}");
    }
}

#[tokio::test]
async fn keys_can_change() {
    let mut database = Database::new(SCHEMA).await;
    database.run_statement("UPDATE accounts SET id = id + 1").await;
    database.run_statement("INSERT INTO accounts VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET id = 7").await;
    assert_eq!(database.run_statement(LIST_ACCOUNTS).await, ["3|20", "4|30", "7|10"]);
}

#[tokio::test]
async fn a_table_without_a_key_keeps_duplicates() {
    let mut database = Database::new(SCHEMA).await;
    database.run_statement("INSERT INTO notes VALUES ('a'), ('a'), ('b')").await;
    assert_eq!(database.run_statement("UPDATE notes SET body = 'c' WHERE body = 'a' RETURNING *").await, ["c", "c"]);
    assert_eq!(database.run_statement("SELECT * FROM notes ORDER BY 1").await, ["b", "c", "c"]);
}

#[tokio::test]
async fn savepoints_nest_and_can_be_reused() {
    let database = Database::new(SCHEMA).await;
    let mut transaction = Transaction::new(false);
    run_statements(&database, &mut transaction, "DELETE FROM accounts WHERE id = 1").await;
    transaction.create_savepoint("outer").unwrap();
    for _ in 0..2 {
        run_statements(&database, &mut transaction, "INSERT INTO accounts VALUES (1, 1)").await;
        transaction.create_savepoint("inner").unwrap();
        run_statements(&database, &mut transaction, "DELETE FROM accounts").await;
        transaction.rollback_to_savepoint("outer").unwrap();
        assert_eq!(run_statements(&database, &mut transaction, LIST_ACCOUNTS).await, ["2|20", "3|30"]);
    }
    assert_eq!(transaction.release_savepoint("inner").unwrap_err().state, SqlState::INVALID_SAVEPOINT_SPECIFICATION);
    transaction.release_savepoint("outer").unwrap();
    assert!(transaction.has_writes() && transaction.rollback_to_savepoint("outer").is_err());
}

#[tokio::test]
async fn the_read_set_covers_what_was_read() {
    let database = Database::new(SCHEMA).await;
    // The keys, filters and wholly read partitions of each statement.
    for (sql, expected) in [
        ("INSERT INTO accounts VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance", (0, 0, 0)),
        ("INSERT INTO accounts VALUES (8, 1), (9, 1)", (2, 0, 0)),
        ("SELECT * FROM accounts WHERE id = 99", (1, 0, 0)),
        ("DELETE FROM accounts WHERE balance > 100", (0, 2, 0)),
        ("SELECT max(balance) FROM accounts", (0, 0, 2)),
        ("SELECT * FROM accounts JOIN (VALUES (1), (2)) AS amounts (balance) USING (balance)", (0, 2, 0)),
        ("SELECT * FROM total", (0, 0, 2)),
    ] {
        let mut transaction = Transaction::new(false);
        run_statements(&database, &mut transaction, &format!("{sql}; INSERT INTO notes VALUES ('x')")).await;
        let reads = transaction.into_commit_request(&database.catalog, &database.catalog).unwrap().reads;
        let key_count: usize = reads.iter().map(|reads| reads.keys.len()).sum();
        let filter_count: usize = reads.iter().map(|reads| reads.filters.len()).sum();
        assert_eq!((key_count, filter_count, reads.iter().filter(|reads| reads.is_whole).count()), expected, "{sql}");
    }
}

#[tokio::test]
async fn a_read_only_transaction_that_has_read_cannot_write() {
    let database = Database::new(SCHEMA).await;
    let mut transaction = Transaction::new(true);
    let error = database.execute_statement(&mut transaction, "DELETE FROM accounts", &[]).await.unwrap_err();
    assert_eq!(error.state, SqlState::READ_ONLY_SQL_TRANSACTION);
    run_statements(&database, &mut transaction, LIST_ACCOUNTS).await;
    assert_eq!(transaction.set_read_only(false).unwrap_err().state, SqlState::ACTIVE_SQL_TRANSACTION);
}

#[tokio::test]
async fn a_filter_on_a_column_that_its_transaction_has_added_reads_only_committed_columns() {
    let mut database = Database::new(SCHEMA).await;
    let committed_catalog = database.catalog.clone();
    database.run_statement("ALTER TABLE accounts ADD COLUMN tier int").await;
    database.run_statement("ALTER TABLE accounts ADD COLUMN fee int DEFAULT 15").await;
    // The last value is whether the filter accepts a concurrent write of the balance 20.
    for (condition, expected) in
        [("tier <= 0", false), ("tier IS NULL", true), ("fee < balance", true), ("fee > balance", false)]
    {
        let mut transaction = Transaction::new(false);
        let script = format!("SELECT FROM accounts WHERE {condition}; INSERT INTO notes VALUES ('x')");
        run_statements(&database, &mut transaction, &script).await;
        let request = transaction.into_commit_request(&committed_catalog, &database.catalog).unwrap();
        let filter = request.reads[0].filters[0].clone();
        assert!(filter.list_input_columns().iter().all(|column| *column < 2), "{condition}: {filter:?}");
        let row = Row::pack([7, 20].map(Datum::Int));
        assert_eq!(MfpEvaluator::new(filter).evaluate(&row).unwrap().is_some(), expected, "{condition}");
    }
}
