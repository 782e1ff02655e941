//! The earlier versions of the catalog: who may read them, and for how long they are kept.

use std::time::Duration;

use crate::common::{TestCluster, query_error, query_rows};
use crate::view_consistency::changed_meanings::connect_with_search_path;
use crate::view_consistency::{commit_write, evict_catalog_history, run_statements, start_with_statements};

const SCHEMA: &str = "CREATE TABLE rates (lane int, price int) WITH (RETAIN HISTORY FOR '1h');
    INSERT INTO rates VALUES (1, 900); CREATE VIEW quotes AS TABLE rates;
    CREATE ROLE clerk LOGIN; CREATE ROLE guest LOGIN; GRANT SELECT ON quotes TO clerk";
const NARROWER_VIEW: &str = "CREATE OR REPLACE VIEW quotes AS SELECT lane FROM rates";

#[tokio::test]
async fn a_replaced_definition_needs_the_privilege_of_its_time_and_the_current_one() {
    let (cluster, operator) = start_with_statements(&[]).await;
    let before = commit_write(&operator, SCHEMA).await;
    let after = commit_write(&operator, NARROWER_VIEW).await;
    query_rows(&operator, "CREATE ROLE intern LOGIN; GRANT SELECT ON quotes TO guest, intern").await;
    let [read_before, read_after] = [before, after].map(|timestamp| format!("TABLE quotes AS OF {timestamp}"));
    for user in ["guest", "intern"] {
        let client = connect_with_search_path(&cluster, user, "public").await;
        assert_eq!(query_rows(&client, &read_after).await, ["1"]);
        assert_eq!(query_error(&client, &read_before).await.0, "72000");
    }
    let clerk = connect_with_search_path(&cluster, "clerk", "public").await;
    assert_eq!(query_rows(&clerk, &read_before).await, ["1|900"]);
    query_rows(&operator, "REVOKE SELECT ON quotes FROM clerk").await;
    assert_eq!(query_error(&clerk, &read_before).await.0, "42501");
    query_rows(&operator, "DROP VIEW quotes").await;
    assert_eq!(query_error(&clerk, &read_before).await.0, "42P01");
    assert_eq!(query_rows(&operator, &read_before).await, ["1|900"]);
}

#[tokio::test]
async fn earlier_definitions_survive_a_crash_and_a_restore() {
    let (mut source, client) = start_with_statements(&[]).await;
    let query = format!("SELECT * FROM quotes, rates AS OF {}", commit_write(&client, SCHEMA).await);
    run_statements(&client, &[NARROWER_VIEW, "ALTER TABLE rates ADD note text; UPDATE rates SET price = 5"]).await;
    source.crash_and_restart();
    // The dropped table gives the restored items other identifiers.
    let (target, _) = start_with_statements(&["CREATE TABLE draft (id int)", "DROP TABLE draft"]).await;
    let backup_path = source.get_directory().join("backup");
    for (cluster, command) in [(&source, "backup"), (&target, "restore")] {
        let output = cluster.run_tool(&[command, backup_path.to_str().unwrap()]);
        assert!(output.status.success(), "{output:?}");
        assert_eq!(query_rows(&cluster.connect(0).await, &query).await, ["1|900|1|900"], "{command}");
    }
}

#[tokio::test]
async fn eviction_ends_no_subscription_and_leaves_retained_tables_readable() {
    let (cluster, operator) = start_with_statements(&[]).await;
    let before = commit_write(&operator, SCHEMA).await;
    let clerk = connect_with_search_path(&cluster, "clerk", "public").await;
    query_rows(&clerk, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE quotes WITH (SNAPSHOT = false)").await;
    query_rows(&operator, "ALTER TABLE rates ADD note text").await;
    evict_catalog_history(&operator).await;
    let after = commit_write(&operator, "INSERT INTO rates VALUES (2, 700)").await;
    assert_eq!(query_error(&operator, &format!("TABLE pg_class AS OF {before}")).await.0, "72000");
    assert_eq!(query_rows(&operator, &format!("TABLE rates AS OF {before}")).await, ["1|900"]);
    let resume = format!("SUBSCRIBE quotes WITH (SNAPSHOT = false) AS OF {before} UP TO {after} + 1");
    for sql in ["FETCH 1 changes", &resume] {
        assert_eq!(query_rows(&clerk, sql).await, [format!("{after}|1|2|700")]);
    }
}

#[tokio::test]
async fn versions_are_compacted_once_no_hold_needs_them() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let definition = format!("{SCHEMA}; CREATE VIEW large AS SELECT '{}' AS text", "x".repeat(200_000));
    let query = format!("SELECT length(text) FROM large AS OF {}", commit_write(&client, &definition).await);
    let dropped_at = commit_write(&client, "DROP VIEW large; CREATE TABLE unretained (id int)").await;
    let wait_until_refused = async |sql: &str| {
        // Each attempt holds its timestamp for a moment, so the pauses grow.
        for attempt_count in 1..30 {
            if client.simple_query(sql).await.is_err() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(200 * attempt_count)).await;
        }
        panic!("{sql} still succeeds");
    };
    wait_until_refused(&format!("TABLE unretained AS OF {dropped_at} + 1000")).await;
    assert_eq!(query_rows(&client, &query).await, ["200000"]);
    query_rows(&client, "ALTER TABLE rates RESET (RETAIN HISTORY)").await;
    wait_until_refused(&query).await;
    assert_eq!(query_error(&client, &query).await.0, "42P01");
}

#[tokio::test]
async fn a_transaction_with_rolled_back_statements_commits_beside_unrelated_ddl() {
    let (cluster, importer) = start_with_statements(&["CREATE TABLE scans (id int)"]).await;
    let operator = cluster.connect(0).await;
    let run_unrelated_ddl = async {
        loop {
            run_statements(&operator, &["CREATE VIEW draft AS SELECT 1", "DROP VIEW draft"]).await;
        }
    };
    let statements = [
        "INSERT INTO scans VALUES ('n/a')",
        "CREATE TABLE scans (id int)",
        "DROP TABLE missing",
        "CREATE SCHEMA spare",
    ];
    let import_rows = async {
        for statement in statements {
            query_rows(&importer, "BEGIN; INSERT INTO scans SELECT generate_series(1, 20000); SAVEPOINT attempt").await;
            importer.simple_query(statement).await.ok();
            query_rows(&importer, "ROLLBACK TO attempt; COMMIT").await;
        }
    };
    tokio::select! {
        () = run_unrelated_ddl => {}
        () = import_rows => {}
    }
    assert_eq!(query_rows(&importer, "SELECT count(*) FROM scans").await, ["80000"]);
}
