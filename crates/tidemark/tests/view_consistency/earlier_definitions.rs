//! Who may read a materialized view's earlier rows after a former input is dropped, or the definition is evicted.

use crate::common::{query_error, query_rows};
use crate::view_consistency::changed_meanings::connect_with_search_path;
use crate::view_consistency::{commit_write, evict_catalog_history, run_statements, start_with_statements};

const SCHEMA: &str = "CREATE ROLE analyst LOGIN; GRANT CREATE ON SCHEMA public TO analyst;
    CREATE TABLE scans (id int, rate real); INSERT INTO scans VALUES (1, 0.1);
    CREATE TABLE loads (id int, rate real); GRANT SELECT ON scans, loads TO analyst";

fn define_view(name: &str, input: &str) -> String {
    format!("CREATE OR REPLACE MATERIALIZED VIEW {name} WITH (RETAIN HISTORY FOR '1h') AS SELECT id, rate FROM {input}")
}

#[tokio::test]
async fn the_privileges_at_the_drop_of_a_former_input_decide() {
    let (cluster, operator) = start_with_statements(&[SCHEMA]).await;
    query_rows(&operator, "CREATE TABLE payroll AS TABLE scans; GRANT SELECT ON payroll TO analyst").await;
    let analyst = connect_with_search_path(&cluster, "analyst", "public").await;
    query_rows(&analyst, "CREATE VIEW plain_scans AS TABLE scans; CREATE VIEW plain_payroll AS TABLE payroll").await;
    let views = [("granted", "scans"), ("nested", "plain_scans"), ("revoked", "payroll"), ("hidden", "plain_payroll")];
    let define_views = |input: Option<&str>| views.map(|view| define_view(view.0, input.unwrap_or(view.1))).join(";");
    let timestamp = commit_write(&analyst, &define_views(None)).await;
    run_statements(&analyst, &[&define_views(Some("loads")), "DROP VIEW plain_scans, plain_payroll"]).await;
    run_statements(&operator, &["REVOKE SELECT ON payroll FROM analyst", "DROP TABLE scans, payroll"]).await;
    for is_evicted in [false, true] {
        if is_evicted {
            evict_catalog_history(&operator).await;
        }
        for name in ["granted", "nested"] {
            assert_eq!(query_rows(&analyst, &format!("TABLE {name} AS OF {timestamp}")).await, ["1|0.1"]);
        }
        for name in ["revoked", "hidden"] {
            assert_eq!(query_error(&analyst, &format!("TABLE {name} AS OF {timestamp}")).await.0, "72000", "{name}");
        }
    }
}

#[tokio::test]
async fn a_grant_covers_a_former_input_view_that_was_dropped_during_a_revocation() {
    let (cluster, operator) = start_with_statements(&[SCHEMA]).await;
    let analyst = connect_with_search_path(&cluster, "analyst", "public").await;
    query_rows(&analyst, "CREATE VIEW plain_scans AS TABLE scans").await;
    let query = format!("TABLE report AS OF {}", commit_write(&analyst, &define_view("report", "plain_scans")).await);
    query_rows(&analyst, &define_view("report", "loads")).await;
    query_rows(&operator, "REVOKE SELECT ON scans FROM analyst").await;
    query_rows(&analyst, "DROP VIEW plain_scans").await;
    for is_evicted in [false, true] {
        if is_evicted {
            evict_catalog_history(&operator).await;
        }
        assert_eq!(query_error(&analyst, &query).await.0, "72000");
        query_rows(&operator, "GRANT SELECT ON scans TO analyst").await;
        assert_eq!(query_rows(&analyst, &query).await, ["1|0.1"]);
        query_rows(&operator, "REVOKE SELECT ON scans FROM analyst").await;
    }
}

#[tokio::test]
async fn a_revocation_covers_a_renamed_table_before_its_primary_key() {
    let (cluster, operator) = start_with_statements(&[SCHEMA]).await;
    let analyst = connect_with_search_path(&cluster, "analyst", "public").await;
    let query = format!("TABLE report AS OF {}", commit_write(&analyst, &define_view("report", "scans")).await);
    run_statements(&operator, &["ALTER TABLE scans ADD PRIMARY KEY (id)", "ALTER TABLE scans RENAME TO keyed"]).await;
    assert_eq!(query_rows(&analyst, &query).await, ["1|0.1"]);
    query_rows(&operator, "REVOKE SELECT ON keyed FROM analyst").await;
    assert_eq!(query_error(&analyst, &query).await.0, "42501");
}

#[tokio::test]
async fn a_revocation_covers_an_evicted_definition_until_the_next_grant() {
    let (cluster, operator) = start_with_statements(&[SCHEMA]).await;
    let analyst = connect_with_search_path(&cluster, "analyst", "public").await;
    query_rows(&analyst, &define_view("report", "scans")).await;
    query_rows(&operator, "REVOKE SELECT ON scans FROM analyst").await;
    let query =
        format!("SELECT max(id) FROM report AS OF {}", commit_write(&operator, "UPDATE scans SET id = 2").await);
    query_rows(&analyst, &define_view("report", "loads")).await;
    evict_catalog_history(&operator).await;
    assert_eq!(query_error(&analyst, &query).await.0, "72000");
    query_rows(&operator, "GRANT SELECT ON scans TO analyst").await;
    assert_eq!(query_rows(&analyst, &query).await, ["2"]);
}

#[tokio::test]
async fn a_grant_covers_earlier_times_unless_the_query_has_changed() {
    let (cluster, operator) = start_with_statements(&[SCHEMA, "CREATE CLUSTER other"]).await;
    let query =
        format!("SELECT id FROM report AS OF {}", commit_write(&operator, &define_view("report", "scans")).await);
    query_rows(&operator, "GRANT SELECT ON report TO analyst").await;
    let analyst = connect_with_search_path(&cluster, "analyst", "public").await;
    for change in [
        "ALTER MATERIALIZED VIEW report SET CLUSTER other",
        "ALTER MATERIALIZED VIEW report RENAME rate TO price",
        "ALTER TABLE scans ALTER id TYPE bigint",
    ] {
        query_rows(&operator, change).await;
        assert_eq!(query_rows(&analyst, &query).await, ["1"], "{change}");
    }
    let replacement = "CREATE OR REPLACE MATERIALIZED VIEW report AS SELECT id, rate AS price FROM scans WHERE id > 1";
    query_rows(&operator, replacement).await;
    assert_eq!(query_error(&analyst, &query).await.0, "72000");
}

#[tokio::test]
async fn an_evicted_definition_with_other_columns_is_refused() {
    let (_cluster, operator) = start_with_statements(&[SCHEMA, "INSERT INTO loads TABLE scans"]).await;
    let views = [define_view("renamed", "scans"), define_view("widened", "loads"), define_view("replaced", "scans")];
    let timestamp = commit_write(&operator, &views.join(";")).await;
    let changes = [
        "ALTER MATERIALIZED VIEW renamed RENAME id TO number; ALTER MATERIALIZED VIEW renamed RENAME rate TO id",
        "ALTER TABLE loads ALTER rate TYPE double precision",
        &define_view("replaced", "scans WHERE id > 1"),
    ];
    run_statements(&operator, &changes).await;
    evict_catalog_history(&operator).await;
    for query in ["SELECT id FROM renamed", "SELECT rate FROM widened"] {
        assert_eq!(query_error(&operator, &format!("{query} AS OF {timestamp}")).await.0, "72000", "{query}");
    }
    assert_eq!(query_rows(&operator, &format!("TABLE replaced AS OF {timestamp}")).await, ["1|0.1"]);
}

#[tokio::test]
async fn an_evicted_change_of_an_owner_or_a_schema_ends_an_idle_subscription() {
    let schemas = "CREATE SCHEMA private; CREATE SCHEMA own AUTHORIZATION analyst";
    let (cluster, operator) = start_with_statements(&[SCHEMA, schemas]).await;
    let analyst = connect_with_search_path(&cluster, "analyst", "public").await;
    query_rows(&analyst, "CREATE TABLE own.payroll (id int)").await;
    for (revocation, grant) in [
        ("ALTER TABLE own.payroll OWNER TO postgres", "ALTER TABLE own.payroll OWNER TO analyst"),
        ("ALTER SCHEMA own OWNER TO postgres", "ALTER SCHEMA own OWNER TO analyst"),
        ("ALTER TABLE own.payroll SET SCHEMA private", "ALTER TABLE private.payroll SET SCHEMA own"),
    ] {
        query_rows(&analyst, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE own.payroll WITH (SNAPSHOT = false)").await;
        run_statements(&operator, &[revocation, grant, "INSERT INTO own.payroll VALUES (1)"]).await;
        evict_catalog_history(&operator).await;
        assert_eq!(query_error(&analyst, "FETCH 1 changes").await.0, "42501", "{revocation}");
        query_rows(&analyst, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_grant_after_an_added_primary_key_outlasts_the_drop_of_its_table() {
    let (cluster, operator) = start_with_statements(&[SCHEMA]).await;
    query_rows(&operator, "CREATE TABLE payroll AS TABLE scans; GRANT SELECT ON payroll TO analyst").await;
    let analyst = connect_with_search_path(&cluster, "analyst", "public").await;
    let views = [("revoked", "scans"), ("granted", "payroll")];
    let timestamp = commit_write(&analyst, &views.map(|(name, input)| define_view(name, input)).join(";")).await;
    run_statements(&analyst, &[&define_view("revoked", "loads"), &define_view("granted", "loads")]).await;
    let statements = [
        "REVOKE SELECT ON scans, payroll FROM analyst",
        "ALTER TABLE scans ADD PRIMARY KEY (id)",
        "ALTER TABLE payroll ADD PRIMARY KEY (id)",
        "GRANT SELECT ON payroll TO analyst",
    ];
    run_statements(&operator, &statements).await;
    for step_index in 0..3 {
        match step_index {
            1 => drop(query_rows(&operator, "DROP TABLE scans, payroll").await),
            2 => evict_catalog_history(&operator).await,
            _ => {}
        }
        let (state, message) = query_error(&analyst, &format!("TABLE revoked AS OF {timestamp}")).await;
        assert!(["42501", "72000"].contains(&&*state), "step {step_index}: {state} {message}");
        assert_eq!(query_rows(&analyst, &format!("TABLE granted AS OF {timestamp}")).await, ["1|0.1"]);
    }
}

#[tokio::test]
async fn a_revocation_outlasts_the_drop_of_a_table_that_has_got_a_primary_key() {
    let (cluster, operator) = start_with_statements(&[SCHEMA]).await;
    let tables = "CREATE TABLE payroll AS TABLE scans; GRANT SELECT ON payroll TO analyst";
    query_rows(&operator, tables).await;
    let analyst = connect_with_search_path(&cluster, "analyst", "public").await;
    let views = [("early", "scans"), ("late", "scans"), ("granted", "payroll")];
    let timestamp = commit_write(&analyst, &views.map(|(name, input)| define_view(name, input)).join(";")).await;
    query_rows(&analyst, &define_view("early", "loads")).await;
    run_statements(&operator, &["ALTER TABLE scans ADD PRIMARY KEY (id)", "ALTER TABLE payroll ADD PRIMARY KEY (id)"])
        .await;
    run_statements(&analyst, &[&define_view("late", "loads"), &define_view("granted", "loads")]).await;
    run_statements(&operator, &["REVOKE SELECT ON scans FROM analyst", "DROP TABLE scans, payroll"]).await;
    for is_evicted in [false, true] {
        if is_evicted {
            evict_catalog_history(&operator).await;
        }
        for name in ["early", "late"] {
            assert_eq!(query_error(&analyst, &format!("TABLE {name} AS OF {timestamp}")).await.0, "72000", "{name}");
        }
        assert_eq!(query_rows(&analyst, &format!("TABLE granted AS OF {timestamp}")).await, ["1|0.1"]);
    }
}
