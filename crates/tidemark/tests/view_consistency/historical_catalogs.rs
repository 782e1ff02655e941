//! No read mixes the rows of its timestamp with a later catalog.

use crate::common::{query_error, query_rows, wait_until_rows};
use crate::view_consistency::{commit_write, evict_catalog_history, start_with_statements};

#[tokio::test]
async fn a_wildcard_has_the_columns_of_its_timestamp() {
    let schema = "CREATE TABLE crates (id int) WITH (RETAIN HISTORY FOR '1h');
        CREATE TABLE bays (bay text) WITH (RETAIN HISTORY FOR '1h'); INSERT INTO bays VALUES ('north')";
    let (_cluster, client) = start_with_statements(&[schema]).await;
    let before = commit_write(&client, "INSERT INTO crates VALUES (4)").await;
    let migration = "ALTER TABLE crates ADD bay text DEFAULT 'south'; ALTER TABLE crates ADD weight int;
        INSERT INTO crates VALUES (5)";
    let after = commit_write(&client, migration).await;
    let join = "SELECT * FROM crates NATURAL JOIN bays";
    let query = format!("{join} AS OF {before}");
    for sql in [
        query.clone(),
        format!("BEGIN; DECLARE rows CURSOR FOR {query}; FETCH ALL rows; COMMIT"),
        format!("PREPARE earlier AS {query}; EXECUTE earlier"),
    ] {
        assert_eq!(query_rows(&client, &sql).await, ["4|north"], "{sql}");
    }
    // This driver describes a statement before it runs.
    assert_eq!(client.query(&query, &[]).await.unwrap_err().code().unwrap().code(), "72000");

    let times = format!("AS OF {before} UP TO {}", after + 1);
    let earlier_times = format!("SUBSCRIBE ({join}) AS OF {before} UP TO {after}");
    assert_eq!(query_rows(&client, &earlier_times).await, [format!("{before}|1|4|north")]);
    // The join has no row at `after`, so the earlier plan must not pass that time.
    for options in ["", "WITH (SNAPSHOT = false)"] {
        assert_eq!(query_error(&client, &format!("SUBSCRIBE ({join}) {options} {times}")).await.0, "72000");
    }
    let widened = format!("SUBSCRIBE (SELECT * FROM crates, bays) WITH (SNAPSHOT = false) {times}");
    assert_eq!(query_rows(&client, &widened).await, [format!("{after}|1|5|south|NULL|north")]);
}

#[tokio::test]
async fn as_of_has_the_names_and_system_rows_of_its_timestamp() {
    let schema = "CREATE SCHEMA staging; SET search_path = staging, public;
        CREATE TABLE public.crates (id int) WITH (RETAIN HISTORY FOR '1h'); CREATE VIEW staging.crates AS SELECT 9 AS id;
        CREATE VIEW public.role_names AS SELECT rolname FROM pg_roles; CREATE VIEW public.listed AS TABLE public.crates";
    let (_cluster, client) = start_with_statements(&[schema]).await;
    let before = commit_write(&client, "INSERT INTO public.crates VALUES (4)").await;
    let changed = [
        "TABLE crates",
        "TABLE staging.crates",
        "SELECT current_schema()",
        "SELECT count(*) FROM pg_namespace",
        "SELECT count(*) FROM information_schema.tables, public.crates",
        "SELECT count(*) FROM role_names",
    ];
    let mut earlier_rows = Vec::new();
    for sql in changed {
        earlier_rows.push(query_rows(&client, sql).await);
    }
    let after = commit_write(&client, "DROP SCHEMA staging CASCADE; CREATE ROLE packer").await;
    for (sql, expected) in changed.into_iter().zip(earlier_rows) {
        assert_eq!(query_rows(&client, &format!("{sql} AS OF {before}")).await, expected, "{sql}");
        if !sql.contains("staging") {
            assert_eq!(query_rows(&client, &format!("{sql} AS OF {after}")).await, query_rows(&client, sql).await);
            assert_ne!(query_rows(&client, sql).await, expected, "{sql}");
        }
    }
    for sql in ["TABLE public.crates", "TABLE listed", "SELECT typlen FROM pg_type WHERE oid = 23"] {
        assert_eq!(query_rows(&client, &format!("{sql} AS OF {before}")).await, ["4"], "{sql}");
    }

    evict_catalog_history(&client).await;
    assert_eq!(query_error(&client, &format!("TABLE crates AS OF {before}")).await.0, "72000");
    assert_eq!(
        query_rows(&client, &format!("SET search_path = public, staging; TABLE crates AS OF {before}")).await,
        ["4"]
    );
}

#[tokio::test]
async fn a_stale_read_sees_no_later_drop_system_row_or_view() {
    let schema = "CREATE SCHEMA staging; CREATE TABLE staging.crates (id int); CREATE TABLE crates (id int);
        CREATE TABLE ticks (id int); CREATE MATERIALIZED VIEW lagging AS
            SELECT count(*) FROM ticks, generate_series(1, id) g WHERE md5(repeat('x', 100000) || g) < '8'";
    let (cluster, writer) = start_with_statements(&[schema, "TABLE lagging"]).await;
    let mut readers = Vec::new();
    for case in [
        ("SELECT * FROM crates, lagging", "57014"),
        ("BEGIN; SELECT relname FROM pg_class; TABLE lagging", "57014"),
        ("BEGIN; TABLE lagging; INSERT INTO public.crates VALUES (1); TABLE totals", "72000"),
    ] {
        let reader = cluster.connect(0).await;
        query_rows(&reader, "SET search_path = staging, public; SET transaction_isolation = serializable").await;
        readers.push((reader, case));
    }
    // This row takes the view far longer than the test lasts.
    query_rows(&writer, "INSERT INTO ticks VALUES (500000)").await;
    wait_until_rows(&writer, "SELECT count(*) > 0 FROM tidemark.frontiers WHERE is_lagging", &["t"]).await;
    let migration = "DROP TABLE staging.crates; INSERT INTO crates VALUES (7);
        CREATE MATERIALIZED VIEW totals AS SELECT sum(id) FROM crates";
    query_rows(&writer, migration).await;
    for (reader, (sql, expected_state)) in readers {
        assert_eq!(query_rows(&reader, "TABLE lagging").await, ["0"]);
        let listing = "SELECT relname FROM pg_class, lagging WHERE relname IN ('crates', 'totals')";
        assert_eq!(query_rows(&reader, listing).await, ["crates"; 2]);
        let later_listing = "BEGIN; TABLE lagging; SELECT count(*) FROM pg_class WHERE relname = 'crates'; COMMIT";
        assert_eq!(query_rows(&reader, later_listing).await, ["0", "2"]);
        if expected_state == "57014" {
            query_rows(&reader, "SET statement_timeout = '300ms'").await;
        }
        assert_eq!(query_error(&reader, sql).await.0, expected_state, "{sql}");
    }
}

#[tokio::test]
async fn no_resume_starts_at_a_time_when_its_query_was_invalid() {
    let schema = "CREATE TABLE sent (id int) WITH (RETAIN HISTORY FOR '1h'); INSERT INTO sent VALUES (4);
        CREATE TABLE received (id int) WITH (RETAIN HISTORY FOR '1h'); INSERT INTO received VALUES (4)";
    let (_cluster, client) = start_with_statements(&[schema]).await;
    let between = commit_write(&client, "ALTER TABLE sent ADD bay text DEFAULT 'north'").await;
    let after = commit_write(&client, "ALTER TABLE received ADD bay text; UPDATE received SET bay = 'north'").await;
    let query = "SELECT count(*) FROM (TABLE sent INTERSECT TABLE received) delivered";
    let resume = |position| format!("SUBSCRIBE ({query}) WITH (SNAPSHOT = false) AS OF {position} UP TO {}", after + 1);
    assert_eq!(query_error(&client, &resume(between)).await.0, "72000");
    assert!(query_rows(&client, &resume(after)).await.is_empty());
}

#[tokio::test]
async fn a_new_key_of_a_natural_join_ends_its_subscription() {
    let schema = "CREATE TABLE crates (id int); CREATE TABLE bays (bay text); INSERT INTO bays VALUES ('north')";
    let (cluster, client) = start_with_statements(&[schema]).await;
    query_rows(&client, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE (SELECT * FROM crates NATURAL JOIN bays)").await;
    // The result keeps its columns in another order, so a subscriber could not tell that a resume has other rows.
    query_rows(&cluster.connect(0).await, "ALTER TABLE crates ADD bay text; INSERT INTO crates VALUES (4)").await;
    assert_eq!(query_error(&client, "FETCH 1 changes").await.0, "72000");
}

#[tokio::test]
async fn a_type_lookup_in_a_stale_transaction_observes_no_ddl() {
    let schema = "CREATE TABLE ticks (id int); CREATE MATERIALIZED VIEW lagging AS
        SELECT count(*) FROM ticks, generate_series(1, id) g WHERE md5(repeat('x', 100000) || g) < '8'";
    let (cluster, writer) = start_with_statements(&[schema, "TABLE lagging"]).await;
    let reader = cluster.connect(0).await;
    query_rows(&reader, "SET transaction_isolation = serializable; SET statement_timeout = '10s'").await;
    // This row takes the view far longer than the test lasts.
    query_rows(&writer, "INSERT INTO ticks VALUES (500000)").await;
    wait_until_rows(&writer, "SELECT count(*) > 0 FROM tidemark.frontiers WHERE is_lagging", &["t"]).await;
    query_rows(&writer, "CREATE SCHEMA staging").await;
    for lookup in [
        "SELECT typlen FROM pg_type t JOIN pg_namespace n ON typnamespace = n.oid
            WHERE t.oid = 23 AND nspname = ANY (current_schemas(true))",
        "SELECT typlen FROM pg_type t LEFT JOIN pg_range ON rngtypid = t.oid LEFT JOIN pg_class c ON reltype = t.oid
            LEFT JOIN pg_attribute ON attrelid = c.oid WHERE t.oid = 23",
    ] {
        assert_eq!(query_rows(&reader, &format!("BEGIN; TABLE lagging; {lookup}; COMMIT")).await, ["0", "4"]);
        assert_eq!(query_rows(&reader, lookup).await, ["4"]);
        assert_eq!(query_rows(&reader, "TABLE lagging").await, ["0"]);
    }
    let list_schemas = "BEGIN; TABLE lagging; SELECT count(*) FROM pg_namespace WHERE nspname = 'staging'";
    assert_eq!(query_rows(&reader, list_schemas).await, ["0", "0"]);
}

#[tokio::test]
async fn a_subscription_ends_when_its_resume_would_follow_other_rows() {
    let schema = "CREATE SCHEMA staging; CREATE TABLE crates (id int); CREATE TABLE bays (id int);
        INSERT INTO bays VALUES (4)";
    let (cluster, client) = start_with_statements(&[schema, "SET search_path = staging, public"]).await;
    let migrator = cluster.connect(0).await;
    for (query, harmless_ddl, ending_ddl) in [
        ("SELECT * FROM crates NATURAL JOIN bays", "ALTER TABLE bays ADD zone int", "ALTER TABLE crates ADD zone int"),
        ("SELECT id FROM crates", "CREATE TABLE staging.bays (id int)", "CREATE VIEW staging.crates AS SELECT 9 AS id"),
    ] {
        let subscribe = format!("SUBSCRIBE ({query}) WITH (SNAPSHOT = false)");
        query_rows(&client, &format!("BEGIN; DECLARE changes CURSOR FOR {subscribe}")).await;
        query_rows(&migrator, &format!("{harmless_ddl}; INSERT INTO crates VALUES (4)")).await;
        assert!(query_rows(&client, "FETCH 1 changes").await[0].ends_with("|1|4"), "{query}");
        query_rows(&migrator, &format!("{ending_ddl}; INSERT INTO crates VALUES (4)")).await;
        assert_eq!(query_error(&client, "FETCH 1 changes").await.0, "72000", "{query}");
        query_rows(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn only_the_schemas_of_its_search_path_end_a_resume_with_current_schema() {
    let schema = "SET search_path = staging, public; CREATE TABLE crates (owner text) WITH (RETAIN HISTORY FOR '1h')";
    let (_cluster, client) = start_with_statements(&[schema]).await;
    let before = commit_write(&client, "INSERT INTO crates VALUES ('staging')").await;
    let unrelated = "CREATE SCHEMA other; CREATE ROLE packer; GRANT USAGE ON SCHEMA other TO packer; DROP SCHEMA other";
    query_rows(&client, unrelated).await;
    query_rows(&client, "DROP ROLE packer").await;
    let after = commit_write(&client, "INSERT INTO crates VALUES ('public')").await;
    let query = "SELECT * FROM crates WHERE owner = current_schema()";
    let resume = format!("SUBSCRIBE ({query}) WITH (SNAPSHOT = false) AS OF {before} UP TO {}", after + 1);
    assert_eq!(query_rows(&client, &resume).await, [format!("{after}|1|public")]);
    let changed_at = commit_write(&client, "CREATE SCHEMA staging").await;
    assert_eq!(query_rows(&client, &resume).await, [format!("{after}|1|public")]);
    let resume = format!("SUBSCRIBE ({query}) WITH (SNAPSHOT = false) AS OF {before} UP TO {}", changed_at + 1);
    assert_eq!(query_error(&client, &resume).await.0, "72000");
}
