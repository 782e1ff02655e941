//! Temporary tables and views.

use crate::common::*;

const SCHEMA_QUERY: &str = "SELECT nspname FROM pg_namespace WHERE nspname LIKE 'pg\\_temp%'";

#[tokio::test]
async fn a_temporary_table_hides_a_permanent_one_only_in_its_session() {
    let cluster = TestCluster::start_small();
    let (client, other) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&client, "CREATE TABLE loads AS SELECT 1 AS id; CREATE ROLE clerk; GRANT SELECT ON loads TO clerk")
        .await;
    query_rows(&client, "SET ROLE clerk").await;
    query_rows(&client, "PREPARE list_loads AS TABLE loads").await;
    query_rows(&client, "BEGIN; SET LOCAL search_path = ''; CREATE TEMP TABLE loads (id int); ROLLBACK").await;
    assert_eq!(query_rows(&client, "EXECUTE list_loads").await, ["1"]);
    query_rows(&client, "CREATE TEMPORARY TABLE loads AS SELECT id + 1 AS id FROM loads").await;
    query_rows(&client, "CREATE INDEX ON loads (id); CREATE VIEW doubled AS SELECT 2 * id FROM loads; RESET ALL").await;
    assert_eq!(
        query_rows(&client, "EXECUTE list_loads; TABLE pg_temp.doubled; TABLE public.loads").await,
        ["2", "4", "1"]
    );
    let description = "SELECT relpersistence, relnamespace = pg_my_temp_schema(), oid::regclass, current_schema \
                       FROM pg_class WHERE oid = 'loads'::regclass";
    assert_eq!(query_rows(&client, description).await, ["t|t|loads|public"]);
    assert_eq!(query_rows(&client, "SET LOCAL search_path = public, pg_temp; TABLE loads").await, ["1"]);

    let schema = query_rows(&other, SCHEMA_QUERY).await.remove(0);
    assert_eq!(query_rows(&other, &format!("SET search_path = {schema}, public; TABLE loads")).await, ["1"]);
    assert_eq!(query_error(&other, &format!("TABLE {schema}.loads")).await.0, "42P01");
    assert_eq!(query_error(&other, &format!("CREATE TABLE {schema}.docks ()")).await.0, "0A000");

    query_rows(&client, "RESET ROLE").await;
    for (sql, expected_code) in [
        ("CREATE MATERIALIZED VIEW stored AS TABLE loads", "0A000"),
        ("CREATE VIEW public.stored AS TABLE loads", "0A000"),
        ("ALTER TABLE loads SET SCHEMA public", "0A000"),
        ("ALTER TABLE loads SET (RETAIN HISTORY FOR '1h')", "0A000"),
        (&format!("ALTER SCHEMA {schema} RENAME TO kept"), "0A000"),
        ("CREATE SCHEMA pg_temp_1_1_0123456789abcdef", "0A000"),
        ("CREATE TEMP TABLE public.docks ()", "42P16"),
        ("CREATE TABLE docks () ON COMMIT DROP", "42P16"),
    ] {
        assert_eq!(query_error(&client, sql).await.0, expected_code, "{sql}");
    }
    query_rows(&client, "ALTER TABLE loads ADD PRIMARY KEY (id); ALTER TABLE loads RENAME TO trips").await;
    assert_eq!(query_rows(&client, "TABLE trips; TABLE doubled; TABLE loads").await, ["2", "4", "1"]);
    query_rows(&client, "DISCARD ALL").await;
    assert_eq!(query_error(&client, "TABLE trips").await.0, "42P01");
}

#[tokio::test]
async fn on_commit_drop_ends_a_table_with_its_transaction() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE loads (id int)").await;
    for creation in ["(id int) ON COMMIT DROP; INSERT INTO staged VALUES (1)", "ON COMMIT DROP AS SELECT 2"] {
        query_rows(&client, &format!("BEGIN; CREATE TEMP TABLE staged {creation}")).await;
        query_rows(&client, "INSERT INTO loads TABLE staged; COMMIT").await;
    }
    query_rows(&client, "CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT 3").await;
    assert_eq!(query_error(&client, "TABLE staged").await.0, "42P01");
    assert_eq!(query_rows(&client, "TABLE loads ORDER BY 1").await, ["1", "2"]);
}

#[tokio::test]
async fn temporary_tables_end_with_their_session_and_are_in_no_backup() {
    let mut cluster = TestCluster::start_small();
    let (closed, open) = (cluster.connect(0).await, cluster.connect(0).await);
    for client in [&closed, &open] {
        query_rows(client, "CREATE TEMP TABLE staged AS SELECT pg_backend_pid() AS pid").await;
    }
    drop(closed);
    wait_until_rows(&open, &format!("SELECT count(*) FROM ({SCHEMA_QUERY}) s"), &["1"]).await;
    assert_eq!(query_rows(&open, "SELECT pid = pg_backend_pid() FROM staged").await, ["t"]);

    query_rows(&open, "CREATE TABLE loads AS SELECT count(*) FROM staged").await;
    let restored = TestCluster::start_small();
    restore_backup(&cluster, &restored);
    assert_eq!(query_rows(&restored.connect(0).await, &format!("{SCHEMA_QUERY}; TABLE loads")).await, ["1"]);

    cluster.crash_and_restart();
    wait_until_rows(&cluster.connect(0).await, SCHEMA_QUERY, &[]).await;
}
