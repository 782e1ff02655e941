//! The syntax that PostgreSQL lacks, and the syntax of PostgreSQL that Tidemark refuses.

use tidemark_expr::ScalarExpr;
use tidemark_repr::ScalarType;
use tidemark_sql::plan::{CopyFormat, ExplainPlan, SessionCommand, TransactionModes};
use tidemark_sql::{BoundStatement, Plan, parse};

use crate::Session;

fn list_column_names(statement: &BoundStatement) -> Vec<&str> {
    statement.columns.iter().flatten().map(|column| column.name.as_str()).collect()
}

#[test]
fn subscribe_puts_metadata_and_key_columns_first() {
    let session = Session::new();
    let bound = session.bind_statement(
        "SUBSCRIBE TO carriers ENVELOPE UPSERT (KEY (name)) WITH (SNAPSHOT = false, PROGRESS) AS OF $1 - 1 UP TO $2",
    );
    assert_eq!(list_column_names(&bound), ["mz_timestamp", "mz_progressed", "mz_state", "name", "id"]);
    assert_eq!(bound.parameter_types, [ScalarType::Int8; 2]);
    let Plan::Subscribe(plan) = bound.plan else { panic!("not a subscription") };
    assert_eq!((plan.with_snapshot, plan.with_progress, plan.upsert_key_count), (false, true, Some(1)));
    assert_eq!(plan.up_to, Some(ScalarExpr::Parameter(1)));
    assert_eq!(
        list_column_names(&session.bind_statement("SUBSCRIBE notes")),
        ["mz_timestamp", "mz_diff", "shipment", "note"]
    );
}

#[test]
fn resume_options_imply_progress_and_no_snapshot() {
    let bound = Session::new().bind_statement("SUBSCRIBE notes WITH (RESUME TOKEN, RESUME AFTER = $1)");
    assert_eq!(list_column_names(&bound)[..4], ["mz_timestamp", "mz_progressed", "mz_resume_token", "mz_diff"]);
    assert_eq!(bound.parameter_types, [ScalarType::Text]);
    let Plan::Subscribe(plan) = bound.plan else { panic!("not a subscription") };
    assert_eq!((plan.with_snapshot, plan.with_progress), (false, true));
}

#[test]
fn as_of_is_not_an_alias() {
    let session = Session::new();
    for text in [
        "SELECT 1 AS OF 7",
        "SELECT * FROM carriers AS OF 3 + 4",
        "TABLE notes LIMIT 1 AS OF '1970-01-01 00:00:00.007'::timestamp",
    ] {
        let Plan::Select(plan) = session.bind_statement(text).plan else { panic!("not a query") };
        assert_eq!(plan.as_of, Some(ScalarExpr::new_literal(7i64)), "{text}");
    }
    assert_eq!(list_column_names(&session.bind_statement("SELECT id AS of FROM carriers")), ["of"]);
    let explain = session.bind_statement("EXPLAIN TIMESTAMP FOR SELECT mz_now()").plan;
    assert!(matches!(explain, Plan::Explain(ExplainPlan::Timestamp(_))));
}

#[test]
fn session_commands_are_parsed_without_a_catalog() {
    use SessionCommand::*;
    let build_set = |name: &str, value: Option<&str>| Set {
        name: name.to_owned(),
        value: value.map(str::to_owned),
        is_local: false,
    };
    let build_fetch = |count, timeout_ms| Fetch { name: "c".to_owned(), count, timeout_ms, is_move: false };
    let read_only = TransactionModes { is_read_only: Some(true), is_strict: false };
    for (text, expected) in [
        ("BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY", Begin(read_only)),
        ("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY NOT DEFERRABLE", SetSessionCharacteristics(read_only)),
        ("ROLLBACK WORK TO SAVEPOINT \"S\"", RollbackToSavepoint("S".to_owned())),
        (
            "SET transaction_isolation = 'bounded staleness 5s'",
            build_set("transaction_isolation", Some("bounded staleness 5s")),
        ),
        ("SET SESSION search_path TO \"$user\", Public", build_set("search_path", Some("\"$user\", public"))),
        ("SET TIME ZONE -8", build_set("timezone", Some("-8"))),
        ("RESET \"DateStyle\"", build_set("datestyle", None)),
        ("FETCH ALL c WITH (timeout = '1.5s')", build_fetch(None, Some(1500))),
        ("FETCH FORWARD 10 FROM c", build_fetch(Some(10), None)),
        ("FETCH c", build_fetch(Some(1), None)),
        ("DEALLOCATE PREPARE ALL", Deallocate(None)),
    ] {
        assert_eq!(parse(text).unwrap()[0].as_session_command(), Some(&expected), "{text}");
    }
}

#[test]
fn each_statement_keeps_its_own_text() {
    let statements = parse(";; SELECT ';' -- a;\n; /* ; */ COMMIT").unwrap();
    assert_eq!(statements.iter().map(|statement| statement.get_text()).collect::<Vec<_>>(), ["SELECT ';'", "COMMIT"]);
}

#[test]
fn copy_options_have_the_defaults_of_their_format() {
    let mut session = Session::new();
    let text =
        "COPY carriers (name, id) FROM STDIN WITH (CHANGES, FORMAT csv, HEADER match, QUOTE '|', FORCE_NULL (id))";
    let Plan::CopyFrom(plan) = session.bind_statement(text).plan else { panic!("not COPY FROM") };
    assert_eq!((plan.is_changes, &plan.columns[..], &plan.options.force_null[..]), (true, &[1, 0][..], &[1][..]));
    assert_eq!((plan.options.delimiter, plan.options.escape, plan.options.must_match_header), (b',', b'|', true));
    let Plan::CopyTo(plan) =
        session.bind_statement("COPY notes TO STDOUT CSV HEADER DELIMITER AS ';' FORCE QUOTE *").plan
    else {
        panic!("not COPY TO")
    };
    assert_eq!(
        (plan.options.format, plan.options.delimiter, plan.options.force_quote),
        (CopyFormat::Csv, b';', vec![0, 1])
    );
    let plan = session.bind_statement("COPY notes FROM STDIN (DATESTYLE dmy)").plan;
    assert!(matches!(plan, Plan::CopyFrom(plan) if plan.options.is_day_first == Some(true)));
    session.assert_error("COPY notes FROM STDIN (DATESTYLE 'YMD')", "22023", "DMY or MDY");
    session.assert_error("COPY notes FROM STDIN WITH (CHANGES)", "42P10", "primary key");
    session.assert_error("COPY notes FROM STDIN (FORMAT csv, DELIMITER '\"')", "22023", "must be different");
    session.assert_error("COPY notes FROM STDIN (NULL 'a', NULL 'b')", "42601", "more than once");
}

#[test]
fn table_and_view_options_reach_the_catalog() {
    let mut session = Session::new();
    let text = "CREATE TABLE scans (dock int, id int, PRIMARY KEY (id, dock)) PARTITION BY HASH (dock) PARTITIONS 4;
        ALTER TABLE scans SET (RETAIN HISTORY FOR '24h');
        CREATE MATERIALIZED VIEW recent IN CLUSTER second WITH (RETAIN HISTORY FOR '60s') AS
            SELECT id FROM shipments WHERE mz_now() < sent_at + INTERVAL '15 minutes';
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM recent";
    session.execute(text).unwrap();
    let table = session.get_item("scans").as_table().unwrap();
    assert_eq!((&table.key_columns[..], &table.partition_columns[..]), (&[1, 0][..], &[0][..]));
    assert_eq!((table.partition_count, table.retain_history_ms), (Some(4), 86_400_000));
    let [recent, total] = ["recent", "total"].map(|name| session.get_item(name).as_materialized_view().unwrap());
    let [first, second] = ["first", "second"].map(|name| session.catalog.find_cluster(name).unwrap().id);
    assert_eq!((recent.cluster, recent.retain_history_ms, recent.is_temporal), (second, 60_000, true));
    assert_eq!((total.cluster, total.is_temporal), (first, false));
    assert!(session.catalog.is_temporal(session.get_item("total").id));
    session.assert_error(
        "CREATE TABLE e (a int PRIMARY KEY, b int) PARTITION BY HASH (b) PARTITIONS 2",
        "42P16",
        "\"b\"",
    );
    session.assert_error("CREATE TABLE e (a int PRIMARY KEY) PARTITION BY HASH (a) PARTITIONS 65", "22023", "1 to 64");
    session.assert_error("CREATE VIEW e AS SELECT $1", "42P02", "parameters");
}

#[test]
fn now_in_a_materialized_view_is_refused_with_a_hint() {
    let mut session = Session::new();
    session.execute("CREATE VIEW today AS SELECT id FROM shipments WHERE sent_at > current_date").unwrap();
    for text in
        ["CREATE MATERIALIZED VIEW e AS SELECT now()", "CREATE MATERIALIZED VIEW e AS TABLE today", "SUBSCRIBE today"]
    {
        assert!(session.assert_error(text, "0A000", "now()").hint.as_ref().unwrap().contains("mz_now()"));
    }
}

#[test]
fn arithmetic_treats_mz_now_as_a_bigint() {
    let mut session = Session::new();
    let columns =
        session.bind_statement("SELECT mz_now(), mz_now() - 1000, abs(mz_now()), max(mz_now())").columns.unwrap();
    assert!(columns.iter().all(|column| column.scalar_type == ScalarType::Int8), "{columns:?}");
    let error = session.assert_error("SELECT mz_now() - INTERVAL '1h'", "42883", "bigint - interval");
    assert!(error.hint.as_ref().unwrap().contains("other operand"));
}

#[test]
fn unsupported_sql_names_the_construct() {
    let mut session = Session::new();
    for (text, construct) in [
        ("TRUNCATE notes, carriers", "TRUNCATE of several tables"),
        ("CREATE FUNCTION f()", "CREATE FUNCTION"),
        ("CREATE TEMPORARY TABLE e (a int)", "CREATE TEMPORARY"),
        ("CREATE TABLE e (a int UNIQUE)", "UNIQUE"),
        ("CREATE TABLE e (a int REFERENCES carriers)", "REFERENCES"),
        ("CREATE TABLE e (a int, FOREIGN KEY (a) REFERENCES carriers)", "FOREIGN"),
        ("CREATE TABLE e (a serial)", "serial"),
        ("CREATE TABLE e (a time(3))", "precision 3"),
        ("CREATE TABLE e (a int) PARTITION BY RANGE (a)", "RANGE"),
        ("CREATE TABLE e (a int) WITH (fillfactor = 70)", "FILLFACTOR"),
        ("CREATE UNIQUE INDEX ON notes (note)", "UNIQUE"),
        ("CREATE INDEX ON notes (lower(note))", "expression"),
        ("CREATE INDEX ON notes (note) WHERE shipment > 0", "WHERE"),
        ("CREATE MATERIALIZED VIEW e AS SELECT random()", "random"),
        ("CREATE MATERIALIZED VIEW e AS SELECT relname FROM pg_class", "pg_class"),
        ("ALTER TABLE notes ADD COLUMN a timestamptz DEFAULT now()", "DEFAULT"),
        ("SELECT * FROM notes FOR UPDATE", "FOR UPDATE"),
        ("SELECT * FROM notes TABLESAMPLE SYSTEM (1)", "TABLESAMPLE"),
        ("SELECT * INTO e FROM notes", "INTO"),
        ("WITH RECURSIVE a AS (TABLE notes), notes AS (SELECT) TABLE a", "later WITH query"),
        ("SELECT (WITH r AS (SELECT random() * id) SELECT 1 FROM r a, r b) FROM carriers", "volatile, correlated"),
        ("SELECT * FROM notes ORDER BY 1 FETCH FIRST ROW WITH TIES", "WITH TIES"),
        ("SELECT note COLLATE \"de_DE\" FROM notes", "de_DE"),
        ("SELECT sum(id) OVER (ORDER BY id RANGE 1 PRECEDING) FROM carriers", "RANGE"),
        ("SELECT to_jsonb(c) FROM notes LEFT JOIN carriers c ON false", "whole-row"),
        ("SELECT 1 + pg_cancel_backend(1)::int", "pg_cancel_backend"),
        ("WITH d AS (DELETE FROM notes RETURNING *) TABLE d", "data-modifying"),
        ("COPY notes FROM 'notes.csv'", "file"),
        ("COPY notes FROM STDIN WHERE true", "WHERE"),
        ("EXPLAIN ANALYZE SELECT 1", "ANALYZE"),
        ("DECLARE c SCROLL CURSOR FOR SELECT 1", "SCROLL"),
        ("DECLARE c CURSOR WITH HOLD FOR SELECT 1", "WITH HOLD"),
        ("FETCH BACKWARD 1 FROM c", "BACKWARD"),
        ("COMMIT AND CHAIN", "AND CHAIN"),
        ("SET SESSION AUTHORIZATION postgres", "AUTHORIZATION"),
        ("GRANT SELECT ON notes TO PUBLIC WITH GRANT OPTION", "grant option"),
    ] {
        session.assert_error(text, "0A000", construct);
    }
}
