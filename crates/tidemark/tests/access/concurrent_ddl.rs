//! The commit of DDL checks what its statements read of the catalog, however the client sends them.

use tokio_postgres::Client;

use crate::access::{connect_as, fetch_result};
use crate::common::{TestCluster, query_error, query_rows, wait_until_rows};

const GATE_SCHEMA: &str = "CREATE TABLE ticks (id int); CREATE MATERIALIZED VIEW gate AS TABLE ticks;
    GRANT SELECT ON gate TO PUBLIC";

/// Runs each `(client, statements)` and its commit as one string, which waits for a paused worker until `concurrent_ddl`
/// has committed. Returns the SQLSTATE of each string.
async fn run_strings_around(cluster: &TestCluster, strings: &[(Client, &str)], concurrent_ddl: &str) -> Vec<String> {
    let (operator, worker) = (cluster.connect(0).await, cluster.get_node("compute-0"));
    query_rows(&operator, GATE_SCHEMA).await;
    query_rows(&operator, "TABLE gate").await;
    worker.send_signal(libc::SIGSTOP);
    query_rows(&operator, "INSERT INTO ticks VALUES (1)").await;
    let results = futures::future::join_all(strings.iter().map(async |(client, statements)| {
        let script = format!("BEGIN; {statements}; SELECT count(*) FROM gate; COMMIT");
        fetch_result(client, &script).await.err().unwrap_or_else(|| "00000".into())
    }));
    let commit_ddl = async {
        let sql = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%FROM gate' AND state = 'active'";
        wait_until_rows(&operator, sql, &[&strings.len().to_string()]).await;
        query_rows(&operator, concurrent_ddl).await;
        worker.send_signal(libc::SIGCONT);
    };
    tokio::join!(results, commit_ddl).0
}

#[tokio::test]
async fn a_string_does_not_commit_ddl_with_a_revoked_privilege() {
    let cluster = TestCluster::start_small();
    let setup = "CREATE ROLE chief LOGIN SUPERUSER; CREATE ROLE team LOGIN; CREATE ROLE member LOGIN IN ROLE team;
        CREATE ROLE guest LOGIN; CREATE SCHEMA lab; GRANT ALL ON SCHEMA lab TO team, guest";
    query_rows(&cluster.connect(0).await, setup).await;
    query_rows(&connect_as(&cluster, "team").await, "CREATE TABLE lab.samples (id int)").await;
    let strings = [
        (connect_as(&cluster, "chief").await, "CREATE ROLE backdoor LOGIN SUPERUSER"),
        (connect_as(&cluster, "member").await, "ALTER TABLE lab.samples ADD note text"),
        (connect_as(&cluster, "guest").await, "CREATE VIEW lab.one AS SELECT 1"),
    ];
    let revocations = "ALTER ROLE chief NOSUPERUSER; REVOKE team FROM member; REVOKE CREATE ON SCHEMA lab FROM guest";
    assert_eq!(run_strings_around(&cluster, &strings, revocations).await, ["42501"; 3]);
}

#[tokio::test]
async fn a_string_fails_if_concurrent_ddl_changes_its_effect() {
    let cluster = TestCluster::start_small();
    let setup = "CREATE TABLE audit (id int); CREATE SCHEMA lab; CREATE SCHEMA shared; CREATE ROLE reader";
    query_rows(&cluster.connect(0).await, setup).await;
    let mut strings = Vec::new();
    for statements in [
        "DROP ROLE IF EXISTS intern; INSERT INTO audit VALUES (1)",
        "CREATE SCHEMA IF NOT EXISTS lab; INSERT INTO audit VALUES (2)",
        "GRANT SELECT ON ALL TABLES IN SCHEMA shared TO reader",
        "CREATE TABLE unrelated (id int); INSERT INTO audit VALUES (3)",
    ] {
        strings.push((cluster.connect(0).await, statements));
    }
    let concurrent_ddl = "CREATE ROLE intern; DROP SCHEMA lab; CREATE TABLE shared.later (id int)";
    assert_eq!(run_strings_around(&cluster, &strings, concurrent_ddl).await, ["40001", "40001", "40001", "00000"]);
    assert_eq!(query_rows(&strings[3].0, "TABLE audit").await, ["3"]);
}

#[tokio::test]
async fn cascade_drops_no_relation_that_was_created_after_the_statement() {
    let cluster = TestCluster::start_small();
    let (client, operator) = (cluster.connect(0).await, cluster.connect(0).await);
    let setup = "CREATE SCHEMA lab; CREATE TABLE lab.samples (id int); CREATE VIEW recent AS TABLE lab.samples;
        CREATE CLUSTER spare";
    query_rows(&operator, setup).await;
    for (statement, concurrent_ddl) in [
        ("DROP TABLE lab.samples CASCADE", "CREATE VIEW first AS TABLE recent"),
        ("DROP SCHEMA lab CASCADE", "CREATE VIEW second AS TABLE first"),
        ("DROP SCHEMA lab CASCADE", "CREATE TABLE lab.results (id int)"),
        ("DROP CLUSTER spare CASCADE", "CREATE MATERIALIZED VIEW third IN CLUSTER spare AS SELECT 1"),
    ] {
        query_rows(&client, &format!("BEGIN; {statement}")).await;
        query_rows(&operator, concurrent_ddl).await;
        assert_eq!(query_error(&client, "COMMIT").await.0, "40001", "{statement}");
    }
    query_rows(&client, "BEGIN; DROP SCHEMA lab CASCADE").await;
    query_rows(&operator, "DROP VIEW second; CREATE INDEX ON lab.samples (id); CREATE TABLE other (id int)").await;
    assert_eq!(query_rows(&client, "COMMIT; SHOW TABLES").await, ["other"]);
}

#[tokio::test]
async fn ddl_that_is_open_across_a_restore_does_not_commit() {
    let (source, target) = (TestCluster::start_small(), TestCluster::start_small());
    query_rows(&source.connect(0).await, "CREATE SCHEMA restored").await;
    let client = target.connect(0).await;
    query_rows(&client, "BEGIN; CREATE SCHEMA pending").await;
    let backup_path = source.get_directory().join("backup");
    for (cluster, command) in [(&source, "backup"), (&target, "restore")] {
        let output = cluster.run_tool(&[command, backup_path.to_str().unwrap()]);
        assert!(output.status.success(), "{output:?}");
    }
    assert_eq!(query_error(&client, "COMMIT").await.0, "40001");
}

#[tokio::test]
async fn a_write_does_not_commit_once_a_name_that_its_transaction_used_means_another_relation() {
    let cluster = TestCluster::start_small();
    let operator = cluster.connect(0).await;
    query_rows(&operator, "CREATE ROLE clerk LOGIN; CREATE TABLE notes (id bigint); GRANT ALL ON notes TO clerk").await;
    let clerk = connect_as(&cluster, "clerk").await;
    query_rows(&clerk, "SET search_path = closed, depot, public").await;
    for options in ["", "PARTITION BY HASH (id) PARTITIONS 2"] {
        for (statements, ddl, is_conflict) in [
            ("INSERT INTO docks SELECT generate_series(2, 9)", "CREATE TABLE depot.docks (id int)", true),
            ("DELETE FROM docks", "GRANT USAGE ON SCHEMA closed TO clerk", true),
            ("SELECT * FROM docks; INSERT INTO notes VALUES (1)", "CREATE VIEW depot.docks AS SELECT 1", true),
            ("DELETE FROM public.docks", "CREATE TABLE depot.docks (id int)", false),
            ("DELETE FROM docks", "CREATE TABLE depot.notes (id int)", false),
            ("DELETE FROM docks; CREATE TABLE depot.docks (id int)", "CREATE TABLE depot.notes (id int)", false),
        ] {
            let schema = format!(
                "DROP SCHEMA IF EXISTS depot CASCADE; DROP SCHEMA IF EXISTS closed CASCADE; DROP TABLE IF EXISTS docks;
                 CREATE SCHEMA depot; GRANT ALL ON SCHEMA depot TO clerk; CREATE SCHEMA closed;
                 CREATE TABLE closed.docks (id int); CREATE TABLE docks (id int PRIMARY KEY) {options};
                 GRANT ALL ON docks TO clerk; INSERT INTO docks VALUES (1)"
            );
            query_rows(&operator, &schema).await;
            query_rows(&clerk, &format!("BEGIN; {statements}")).await;
            query_rows(&operator, ddl).await;
            let state = fetch_result(&clerk, "COMMIT").await.err();
            assert_eq!(state.as_deref(), is_conflict.then_some("40001"), "{statements} beside {ddl}");
        }
    }
}

#[tokio::test]
async fn a_blind_write_depends_on_the_definition_that_it_used() {
    let cluster = TestCluster::start_small();
    let (client, operator) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&operator, "CREATE TABLE audit (id int)").await;
    let (add_column, drop_table) = ("ALTER TABLE events ADD note text", "DROP TABLE events");
    for (statement, concurrent_ddl, expected) in [
        ("INSERT INTO events VALUES (1, 2) RETURNING *", add_column, Some("40001")),
        ("INSERT INTO events VALUES (1, 2) RETURNING to_jsonb(events)", add_column, Some("40001")),
        ("INSERT INTO events VALUES (1, 2) RETURNING id", add_column, None),
        ("INSERT INTO events VALUES (1, 2)", add_column, None),
        ("INSERT INTO events SELECT 1, 2 LIMIT 0", drop_table, Some("42P01")),
        ("SAVEPOINT s; INSERT INTO events VALUES (1, 2); ROLLBACK TO s", drop_table, Some("42P01")),
    ] {
        query_rows(&operator, "DROP TABLE IF EXISTS events; CREATE TABLE events (id int, kind int)").await;
        query_rows(&client, &format!("BEGIN; {statement}; INSERT INTO audit VALUES (1)")).await;
        query_rows(&operator, concurrent_ddl).await;
        assert_eq!(fetch_result(&client, "COMMIT").await.err().as_deref(), expected, "{statement}");
    }
}

#[tokio::test]
async fn a_statement_without_rows_depends_on_the_definition_that_it_used() {
    let cluster = TestCluster::start_small();
    let (client, operator) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&operator, "CREATE TABLE audit (id int); CREATE TABLE kinds (kind int PRIMARY KEY, id int)").await;
    let (add_column, drop_table) = ("ALTER TABLE events ADD note text", "DROP TABLE events");
    let (insert, create) = ("INSERT INTO audit VALUES (1)", "CREATE TABLE reports (id int)");
    let empty_insert = "INSERT INTO events SELECT 1 WHERE false";
    for (statement, change, concurrent_ddl, expected) in [
        (empty_insert, create, drop_table, Some("42P01")),
        ("DELETE FROM events WHERE id = 5", "CREATE ROLE clerk", drop_table, Some("42P01")),
        ("SAVEPOINT s; INSERT INTO events VALUES (1); ROLLBACK TO s", create, drop_table, Some("42P01")),
        (empty_insert, create, add_column, None),
        (empty_insert, "CREATE TABLE IF NOT EXISTS audit (id int)", drop_table, None),
        ("SELECT * FROM events WHERE 1 = 0", insert, add_column, Some("40001")),
        ("SELECT * FROM events WHERE id = ANY ('{}')", insert, add_column, Some("40001")),
        ("SELECT * FROM kinds JOIN events USING (id) WHERE kind = 7", insert, add_column, Some("40001")),
        ("SELECT * FROM kinds JOIN events USING (id) WHERE kind = 7", insert, drop_table, Some("42P01")),
        ("SELECT * FROM kinds WHERE 1 = 0", insert, add_column, None),
    ] {
        query_rows(&operator, "DROP TABLE IF EXISTS events, reports; CREATE TABLE events (id int PRIMARY KEY)").await;
        query_rows(&client, &format!("BEGIN; {statement}; {change}")).await;
        query_rows(&operator, concurrent_ddl).await;
        assert_eq!(fetch_result(&client, "COMMIT").await.err().as_deref(), expected, "{statement}; {change}");
    }
}

#[tokio::test]
async fn a_statement_that_failed_in_a_savepoint_must_have_its_error_at_the_commit() {
    let cluster = TestCluster::start_small();
    let (client, operator) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&operator, "CREATE TABLE audit (id int)").await;
    let (add_column, drop_table) = ("ALTER TABLE events ADD note text", "DROP TABLE events");
    let (insert, create) = ("INSERT INTO audit VALUES (1)", "CREATE TABLE reports (id int)");
    let (read_column, create_drafts) = ("SELECT note FROM events WHERE id = 1", "CREATE TABLE drafts (id int)");
    let fill_table = "CREATE TABLE reports (id int); INSERT INTO reports VALUES (1)";
    let mut insert_count = 0;
    for (earlier, statement, later, concurrent_ddl, has_conflict) in [
        ("", read_column, insert, add_column, true),
        (insert, read_column, "", drop_table, true),
        ("", read_column, create, add_column, true),
        (fill_table, "SELECT note FROM events, reports", "", add_column, true),
        ("", "INSERT INTO drafts VALUES (1)", insert, create_drafts, true),
        ("", "CREATE TABLE events (id int)", insert, drop_table, true),
        ("", read_column, insert, "SELECT 1", false),
        ("", read_column, insert, create_drafts, false),
        ("", read_column, create, "ALTER TABLE events ADD weight int", false),
        (fill_table, "SELECT note FROM reports", "", add_column, false),
        ("", "CREATE TABLE events (id int)", insert, add_column, false),
        ("", read_column, "TABLE audit", add_column, false),
    ] {
        let schema = "DROP TABLE IF EXISTS events, reports, drafts; CREATE TABLE events (id int PRIMARY KEY)";
        query_rows(&operator, schema).await;
        query_rows(&client, &format!("BEGIN; {earlier}; SAVEPOINT attempt")).await;
        assert!(fetch_result(&client, statement).await.is_err_and(|state| state.starts_with("42")), "{statement}");
        query_rows(&client, &format!("ROLLBACK TO attempt; {later}")).await;
        query_rows(&operator, concurrent_ddl).await;
        let state = fetch_result(&client, "COMMIT").await.err();
        assert_eq!(state.as_deref(), has_conflict.then_some("40001"), "{statement}; {later}; {concurrent_ddl}");
        insert_count += usize::from(later == insert && !has_conflict);
        assert_eq!(query_rows(&operator, "TABLE audit").await.len(), insert_count);
    }
}

#[tokio::test]
async fn ddl_that_was_rolled_back_to_a_savepoint_must_still_succeed_at_the_commit() {
    let cluster = TestCluster::start_small();
    let (client, operator) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&operator, "CREATE TABLE audit (id int)").await;
    for (created_table, expected) in [("reports", None), ("drafts", Some("40001"))] {
        query_rows(&client, "BEGIN; SAVEPOINT attempt; CREATE TABLE drafts (id int); ROLLBACK TO attempt").await;
        query_rows(&client, "INSERT INTO audit VALUES (1)").await;
        query_rows(&operator, &format!("CREATE TABLE {created_table} (id int)")).await;
        assert_eq!(fetch_result(&client, "COMMIT").await.err().as_deref(), expected);
    }
}
