//! An acknowledged `REVOKE` applies to the next statement of an open transaction.

use crate::access::{connect_as, connect_to};
use crate::common::proxied_frontend::ProxiedFrontend;
use crate::common::{TestCluster, query_error, query_rows};

const SCHEMA: &str = "CREATE ROLE clerk LOGIN; GRANT CREATE ON SCHEMA public TO clerk;
    CREATE TABLE wages (id int PRIMARY KEY, amount text); INSERT INTO wages VALUES (1, '5'), (2, 'secret');
    CREATE VIEW lowest AS SELECT * FROM wages WHERE id IN (SELECT min(id) FROM wages);
    CREATE VIEW replaced AS TABLE wages; CREATE VIEW dropped AS TABLE wages; CREATE VIEW kept AS SELECT 1 AS one;
    GRANT ALL ON wages, lowest, replaced, dropped, kept TO clerk";

#[tokio::test]
async fn no_ddl_hides_a_revocation_from_an_open_transaction() {
    let cluster = TestCluster::start_small();
    let operator = cluster.connect(0).await;
    query_rows(&operator, SCHEMA).await;
    let clerk = connect_as(&cluster, "clerk").await;
    query_rows(&clerk, "BEGIN; CREATE TABLE own (id int); INSERT INTO own VALUES (3); SAVEPOINT s").await;
    let revocation = "REVOKE ALL ON wages, replaced, dropped FROM clerk; DROP VIEW dropped;
        CREATE OR REPLACE VIEW replaced AS SELECT id FROM wages; CREATE OR REPLACE VIEW kept AS SELECT 2 AS one";
    query_rows(&operator, revocation).await;
    for (sql, expected_state) in [
        ("INSERT INTO wages SELECT id FROM own", "42501"),
        ("CREATE MATERIALIZED VIEW copied AS TABLE wages; TABLE copied", "42501"),
        ("TABLE replaced", "42501"),
        ("TABLE dropped", "42P01"),
        ("SELECT * FROM lowest WHERE amount::int > 1", "40001"),
    ] {
        assert_eq!(query_error(&clerk, sql).await.0, expected_state, "{sql}");
        query_rows(&clerk, "ROLLBACK TO s").await;
    }
    assert_eq!(query_rows(&clerk, "SELECT * FROM own, kept; ROLLBACK; TABLE lowest").await, ["3|1", "1|5"]);
}

#[tokio::test]
async fn a_frontend_with_a_late_feed_uses_no_revoked_privilege() {
    let cluster = TestCluster::start_small();
    let (operator, frontend) = (cluster.connect(0).await, ProxiedFrontend::start(&cluster).await);
    query_rows(&operator, SCHEMA).await;
    let clerk = connect_to(&frontend.url.replace("postgres@", "clerk@")).await;
    query_rows(&clerk, "BEGIN; TABLE lowest; SAVEPOINT s; SET LOCAL statement_timeout = '300ms'").await;
    frontend.set_link_blocked(0, true);
    query_rows(&operator, "REVOKE DELETE ON wages FROM clerk").await;
    assert_eq!(query_error(&clerk, "DELETE FROM wages").await.0, "57014");
    frontend.set_link_blocked(0, false);
    assert_eq!(query_error(&clerk, "ROLLBACK TO s; DELETE FROM wages").await.0, "42501");
}

#[tokio::test]
async fn a_subscription_delivers_no_change_from_an_interval_without_its_privilege() {
    let cluster = TestCluster::start_small();
    let operator = cluster.connect(0).await;
    query_rows(&operator, SCHEMA).await;
    query_rows(
        &operator,
        "CREATE ROLE payroll; GRANT SELECT ON wages TO payroll; CREATE ROLE auditor LOGIN IN ROLE payroll",
    )
    .await;
    let (clerk, auditor) = (connect_as(&cluster, "clerk").await, connect_as(&cluster, "auditor").await);
    for client in [&clerk, &auditor] {
        query_rows(client, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE wages WITH (SNAPSHOT = false)").await;
    }
    for sql in ["REVOKE payroll FROM auditor", "INSERT INTO wages VALUES (3)", "GRANT payroll TO auditor"] {
        query_rows(&operator, sql).await;
    }
    assert_eq!(query_error(&auditor, "FETCH 1 changes").await.0, "42501");
    assert_eq!(query_rows(&clerk, "FETCH 1 changes").await.len(), 1);
}

#[tokio::test]
async fn a_subscription_survives_privilege_changes_that_leave_its_access() {
    let cluster = TestCluster::start_small();
    let operator = cluster.connect(0).await;
    query_rows(&operator, SCHEMA).await;
    query_rows(&operator, "CREATE ROLE interns; GRANT interns TO clerk").await;
    let clerk = connect_as(&cluster, "clerk").await;
    query_rows(&clerk, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE wages WITH (SNAPSHOT = false)").await;
    for sql in [
        "REVOKE ALL ON kept FROM clerk",
        "REVOKE ALL ON wages FROM PUBLIC",
        "REVOKE DELETE ON wages FROM clerk",
        "REVOKE interns FROM clerk",
        "GRANT SELECT ON kept TO clerk",
        "INSERT INTO wages VALUES (3)",
    ] {
        query_rows(&operator, sql).await;
    }
    assert_eq!(query_rows(&clerk, "FETCH 1 changes").await.len(), 1);
    for sql in ["REVOKE SELECT ON wages FROM clerk", "INSERT INTO wages VALUES (4)", "GRANT SELECT ON wages TO clerk"] {
        query_rows(&operator, sql).await;
    }
    assert_eq!(query_error(&clerk, "FETCH 1 changes").await.0, "42501");
}

#[tokio::test]
async fn an_open_transaction_is_checked_for_the_definitions_that_it_runs() {
    let cluster = TestCluster::start_small();
    let operator = cluster.connect(0).await;
    query_rows(&operator, SCHEMA).await;
    let define_total =
        |query| format!("CREATE OR REPLACE MATERIALIZED VIEW total AS {query}; GRANT ALL ON total TO guest");
    query_rows(&operator, &format!("CREATE ROLE guest LOGIN; {}", define_total("SELECT max(id) FROM wages"))).await;
    let (clerk, guest) = (connect_as(&cluster, "clerk").await, connect_as(&cluster, "guest").await);
    query_rows(&clerk, "CREATE VIEW ids AS SELECT id FROM wages; GRANT SELECT ON ids TO guest").await;
    query_rows(&guest, "BEGIN; TABLE ids").await;
    query_rows(&operator, &define_total("SELECT max(-id) FROM wages")).await;
    let rows = query_rows(&guest, "DECLARE changes CURSOR FOR SUBSCRIBE total; FETCH 1 changes").await;
    assert!(rows[0].ends_with("|1|-1"), "{rows:?}");

    query_rows(&operator, "REVOKE SELECT ON wages FROM clerk").await;
    query_rows(&clerk, "CREATE OR REPLACE VIEW ids AS SELECT 0 AS id").await;
    assert_eq!(query_error(&guest, "TABLE ids").await.0, "42501");
}
