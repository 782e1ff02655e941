//! A subscriber passes DDL, connected or in a resume, exactly if its statement keeps its rows.

use tokio_postgres::{Client, NoTls};

use crate::common::{TestCluster, format_rows, query_rows};
use crate::view_consistency::{commit_write, start_with_statements};

const RETAINED: &str = "WITH (RETAIN HISTORY FOR '1h')";

/// Returns the rows of `sql`, or `None` if it gives 72000.
async fn query_unless_refused(client: &Client, sql: &str) -> Option<Vec<String>> {
    let result = client.simple_query(sql).await.map(|messages| format_rows(&messages));
    result.inspect_err(|error| assert_eq!(error.code().unwrap().code(), "72000", "{sql}: {error:?}")).ok()
}

pub async fn connect_with_search_path(cluster: &TestCluster, user: &str, search_path: &str) -> Client {
    let url = cluster.get_url(0).replace("postgres@", &format!("{user}@"));
    let (client, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
    tokio::spawn(connection);
    query_rows(&client, &format!("SET statement_timeout = '100s'; SET search_path = {search_path}")).await;
    client
}

fn format_cursor(query: &str) -> String {
    format!("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE ({query}) WITH (SNAPSHOT = false)")
}

fn format_resume(query: &str, position: i64, last_timestamp: i64) -> String {
    format!("SUBSCRIBE ({query}) WITH (SNAPSHOT = false) AS OF {position} UP TO {}", last_timestamp + 1)
}

#[tokio::test]
async fn added_columns_end_only_the_subscriptions_whose_rows_they_can_change() {
    let schema = format!(
        "CREATE TABLE crates (id int PRIMARY KEY, bay int, weight int) {RETAINED};
        CREATE TABLE bays (bay int, zone int) {RETAINED}; CREATE TABLE lanes (lane int, width int) {RETAINED};
        CREATE VIEW heavy AS SELECT * FROM crates WHERE weight > 5"
    );
    let (cluster, migrator) = start_with_statements(&[&schema]).await;
    let unchanged = [
        "TABLE crates",
        "SELECT weight / id, * FROM crates WHERE bay IN (1, 2) AND 10 / weight < 5",
        "SELECT * FROM crates WHERE mz_now() > weight",
        "SELECT * FROM crates JOIN bays USING (bay)",
        "SELECT * FROM crates a, crates b, lanes WHERE a.id = b.id AND lane = a.bay AND lane = 2",
        "SELECT * FROM crates LEFT JOIN bays ON zone < weight",
        "SELECT * FROM bays FULL JOIN crates USING (bay)",
        "SELECT * FROM heavy JOIN bays USING (bay)",
        "SELECT * FROM crates c WHERE EXISTS (SELECT * FROM bays WHERE bay = c.bay)",
        "SELECT * FROM crates WHERE weight NOT IN (SELECT zone FROM bays)",
        "SELECT *, (SELECT count(*) FROM crates WHERE bay = b.bay) FROM bays b",
        "SELECT *, (SELECT zone FROM bays WHERE bay = c.bay) FROM crates c",
        "SELECT * FROM bays b, LATERAL (SELECT id FROM crates WHERE bay = b.bay ORDER BY weight LIMIT 1) c",
        "WITH light AS (SELECT * FROM crates WHERE weight < 50) SELECT * FROM light a JOIN light b USING (id)",
        "SELECT * FROM crates WHERE bay = 1 UNION ALL SELECT * FROM crates WHERE bay = 2",
        "SELECT * FROM crates ORDER BY weight DESC LIMIT 3",
        "SELECT DISTINCT ON (bay) * FROM crates ORDER BY bay, weight",
        "SELECT *, rank() OVER (ORDER BY weight) FROM crates",
        "SELECT * FROM crates, lanes ORDER BY weight LIMIT 1",
        "SELECT * FROM crates, generate_series(1, id)",
        "SELECT zone, sum(weight) FROM (SELECT * FROM crates) c JOIN bays USING (bay) GROUP BY zone",
    ];
    let changed = [
        "SELECT * FROM crates NATURAL JOIN bays",
        "SELECT row_to_json(c), * FROM crates c",
        "SELECT * FROM crates WHERE EXISTS (SELECT FROM bays WHERE zone < id + 5)",
        "SELECT DISTINCT bays.* FROM bays, crates",
        "SELECT bays.* FROM bays, crates INTERSECT TABLE bays",
        "SELECT e FROM (SELECT * FROM crates, lanes) joined (a, b, c, d, e)",
        "SELECT e FROM (crates CROSS JOIN lanes) joined (a, b, c, d, e)",
        "SELECT id FROM (SELECT * FROM crates, lanes ORDER BY 5 LIMIT 1) widest",
        "SELECT * FROM bays, crates ORDER BY weight LIMIT 1",
    ];
    let before = commit_write(&migrator, "INSERT INTO bays VALUES (2, 3); INSERT INTO lanes VALUES (2, 4)").await;
    let mut subscribers = Vec::new();
    for query in unchanged.into_iter().chain(changed) {
        let client = connect_with_search_path(&cluster, "postgres", "public").await;
        query_rows(&client, &format_cursor(query)).await;
        subscribers.push((client, query));
    }
    let migration = "ALTER TABLE crates ADD note text DEFAULT 'new'; CREATE INDEX ON crates (bay);
        ALTER TABLE bays ADD note text; ALTER TABLE bays ADD id int; INSERT INTO crates VALUES (1, 2, 9)";
    let after = commit_write(&migrator, migration).await;
    let (mut ended, mut refused) = (Vec::new(), Vec::new());
    for (client, query) in subscribers {
        ended.extend(query_unless_refused(&client, "FETCH 1 changes").await.is_none().then_some(query));
        let resumed_rows = query_unless_refused(&migrator, &format_resume(query, before, after)).await;
        assert_ne!(resumed_rows, Some(Vec::new()), "{query}");
        refused.extend(resumed_rows.is_none().then_some(query));
    }
    assert_eq!([ended, refused], [changed, changed]);
    let earlier_times = format!("SUBSCRIBE (SELECT DISTINCT * FROM bays) AS OF {before} UP TO {after}");
    assert_eq!(query_rows(&migrator, &earlier_times).await, [format!("{before}|1|2|3")]);
}

#[tokio::test]
async fn only_ddl_that_changes_a_name_ends_a_subscription_and_its_resume() {
    const TABLE: &str = "TABLE crates";
    const SCHEMA: &str = "SELECT id, current_schema() FROM common#.crates";
    const GRANT: &str = "GRANT USAGE ON SCHEMA site# TO clerk#";
    const GRANT_ROLE: &str = "GRANT staff# TO team#";
    const UNRELATED: &str = "CREATE SCHEMA other#; GRANT USAGE ON SCHEMA other# TO guest#; GRANT staff# TO guest#;
        CREATE TABLE other#.crates (id int); CREATE TABLE site#.bays (id int); GRANT SELECT ON site#.bays TO clerk#";
    let (cluster, migrator) = start_with_statements(&[]).await;
    // Each case has its own objects, whose names end with its index in the place of `#`.
    let cases = [
        (TABLE, "", GRANT, true),
        (TABLE, "", "GRANT USAGE ON SCHEMA site# TO PUBLIC", true),
        (TABLE, GRANT, "REVOKE USAGE ON SCHEMA site# FROM clerk#", true),
        (TABLE, "", GRANT_ROLE, true),
        (TABLE, GRANT_ROLE, "REVOKE team# FROM clerk#", true),
        (TABLE, GRANT_ROLE, "DROP ROLE staff#", true),
        (TABLE, "", "ALTER ROLE clerk# SUPERUSER", true),
        (TABLE, "GRANT staff# TO team#; DROP TABLE site#.crates", "CREATE TABLE site#.crates (id int)", true),
        (SCHEMA, "", "CREATE SCHEMA first#; GRANT USAGE ON SCHEMA first# TO team#", true),
        (SCHEMA, "", GRANT_ROLE, true),
        (SCHEMA, GRANT, "DROP SCHEMA site# CASCADE", true),
        (TABLE, "", UNRELATED, false),
        (TABLE, GRANT, UNRELATED, false),
        (TABLE, GRANT, "GRANT USAGE ON SCHEMA site# TO guest#; DROP ROLE staff#", false),
        (TABLE, "DROP TABLE site#.crates", GRANT, false),
        (TABLE, "DROP TABLE site#.crates", "CREATE TABLE site#.crates (id int)", false),
        (SCHEMA, "", UNRELATED, false),
    ];
    let schema = format!(
        "CREATE ROLE staff#; CREATE ROLE team#; CREATE ROLE clerk# LOGIN IN ROLE team#; CREATE ROLE guest#;
        CREATE SCHEMA site#; CREATE TABLE site#.crates (id int) {RETAINED}; GRANT USAGE ON SCHEMA site# TO staff#;
        CREATE SCHEMA common#; CREATE TABLE common#.crates (id int) {RETAINED}; GRANT USAGE ON SCHEMA common# TO clerk#;
        GRANT SELECT ON site#.crates, common#.crates TO clerk#"
    );
    for (index, (query, setup, ddl, is_changed)) in cases.into_iter().enumerate() {
        let format_sql = |sql: &str| sql.replace('#', &index.to_string());
        let before = commit_write(&migrator, &format_sql(&format!("{schema}; {setup}"))).await;
        let search_path = format_sql("first#, site#, common#");
        let client = connect_with_search_path(&cluster, &format_sql("clerk#"), &search_path).await;
        query_rows(&client, &format_sql(&format_cursor(query))).await;
        let read_schema = if query == TABLE && [GRANT, GRANT_ROLE].contains(&setup) { "site#" } else { "common#" };
        let migration = format!("{ddl}; INSERT INTO {read_schema}.crates VALUES (1)");
        let after = commit_write(&migrator, &format_sql(&migration)).await;
        let error = client.simple_query("FETCH 1 changes").await.err();
        let expected_state = is_changed.then_some(if read_schema == "site#" { "42501" } else { "72000" });
        assert_eq!(error.as_ref().map(|error| error.code().unwrap().code()), expected_state, "{query}: {ddl}");
        if is_changed && query == TABLE {
            query_rows(&migrator, &format_sql("GRANT SELECT ON site#.crates TO clerk#")).await;
        }
        query_rows(&client, "ROLLBACK").await;
        let rows = query_unless_refused(&client, &format_sql(&format_resume(query, before, after))).await;
        assert_eq!(rows.map(|rows| rows.len()), (!is_changed).then_some(1), "{query}: {ddl}");
    }
}

#[tokio::test]
async fn a_subscription_ends_when_a_constant_of_its_plan_would_change() {
    let schema = "CREATE TABLE crates (id int); CREATE TABLE bays (id int); CREATE SCHEMA staging";
    let (cluster, migrator) = start_with_statements(&[schema]).await;
    let client = connect_with_search_path(&cluster, "postgres", "public, spare").await;
    for (constant, ddl, is_changed) in [
        ("current_schema()", "CREATE SCHEMA spare", false),
        ("current_schemas(false)", "DROP SCHEMA spare", true),
        ("'staging'::regnamespace::oid", "CREATE SCHEMA other", false),
        ("'staging'::regnamespace::oid", "DROP SCHEMA staging; CREATE SCHEMA staging", true),
        ("'bays'::regclass::oid", "DROP TABLE bays; CREATE TABLE bays (id int)", true),
    ] {
        query_rows(&client, &format_cursor(&format!("SELECT *, {constant} FROM crates"))).await;
        query_rows(&migrator, &format!("{ddl}; INSERT INTO crates VALUES (1)")).await;
        assert_eq!(query_unless_refused(&client, "FETCH 1 changes").await.is_none(), is_changed, "{ddl}");
        query_rows(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn an_added_column_that_splits_no_group_and_breaks_no_tie_ends_no_subscription() {
    let schema = format!(
        "CREATE TABLE bays (bay int PRIMARY KEY, zone int) {RETAINED}; CREATE TABLE lanes (bay int, width int) {RETAINED};
        CREATE TABLE crates (id int PRIMARY KEY, bay int, weight int) {RETAINED};
        INSERT INTO bays VALUES (2, 3); INSERT INTO lanes VALUES (2, 4), (2, 4)"
    );
    let (cluster, migrator) = start_with_statements(&[]).await;
    let before = commit_write(&migrator, &schema).await;
    let unchanged = [
        "SELECT b.*, count(id) FROM bays b LEFT JOIN crates USING (bay) GROUP BY b.bay",
        "SELECT sum(weight), b.*, array_agg(id) FROM crates JOIN bays b USING (bay) GROUP BY b.bay HAVING count(*) > 0",
        "SELECT b.*, avg(weight) mean FROM bays b JOIN crates USING (bay) GROUP BY b.bay ORDER BY mean LIMIT 5",
        "SELECT b.*, c.*, count(*) FROM bays b, crates c, lanes GROUP BY b.bay, c.id",
        "SELECT b.*, rank() OVER (ORDER BY count(*)) FROM bays b JOIN crates USING (bay) GROUP BY b.bay",
        "SELECT * FROM bays b, LATERAL (SELECT * FROM crates WHERE bay = b.bay ORDER BY weight LIMIT 2) c",
        "SELECT * FROM crates c LEFT JOIN LATERAL (SELECT * FROM lanes WHERE bay = c.bay ORDER BY width LIMIT 1) l ON true",
        "SELECT * FROM crates WHERE weight = (SELECT max(weight) FROM crates) ORDER BY bay LIMIT 2",
        "SELECT *, (SELECT zone FROM bays WHERE bay = c.bay) FROM crates c ORDER BY weight LIMIT 2",
        "SELECT *, (SELECT count(*) FROM lanes WHERE bay = c.bay) FROM crates c ORDER BY id LIMIT 2",
        "SELECT * FROM bays JOIN crates USING (bay) ORDER BY weight LIMIT 3",
        "SELECT * FROM bays JOIN crates USING (bay) ORDER BY id DESC LIMIT 2",
        "SELECT * FROM crates LEFT JOIN bays USING (bay) ORDER BY weight LIMIT 2",
        "SELECT DISTINCT ON (bay) * FROM bays JOIN crates USING (bay) ORDER BY bay, weight",
        "SELECT *, sum(weight) OVER (PARTITION BY bay), rank() OVER (ORDER BY width) FROM lanes JOIN crates USING (bay)",
        "SELECT *, lead(weight) OVER () FROM crates ORDER BY bay LIMIT 1",
        "SELECT * FROM (SELECT *, row_number() OVER (ORDER BY width) n FROM lanes ORDER BY n LIMIT 1) l, crates",
        "SELECT *, row_number() OVER (PARTITION BY zone ORDER BY id) FROM bays JOIN crates USING (bay)",
    ];
    let changed = [
        "SELECT * FROM lanes JOIN crates USING (bay) ORDER BY width LIMIT 2",
        "SELECT * FROM lanes LEFT JOIN crates USING (bay) ORDER BY weight LIMIT 2",
        "SELECT * FROM lanes, crates, generate_series(1, 2) ORDER BY id LIMIT 2",
        "WITH l AS (TABLE lanes) SELECT * FROM crates, l a, l b ORDER BY id LIMIT 2",
        "SELECT *, 1 FROM crates UNION ALL SELECT *, 2 FROM crates ORDER BY id LIMIT 1",
        "SELECT *, row_number() OVER (ORDER BY width) FROM lanes JOIN crates USING (bay)",
        "SELECT *, sum(weight) OVER (ORDER BY width ROWS 1 PRECEDING) FROM lanes JOIN crates USING (bay)",
        "SELECT *, array_agg(weight) OVER (PARTITION BY bay) FROM lanes JOIN crates USING (bay)",
        "SELECT count(*) FROM (SELECT * FROM lanes, crates) joined (a, b, c) GROUP BY a, c",
        "SELECT * FROM (SELECT *, lead(width) OVER () FROM lanes ORDER BY bay LIMIT 1) l, crates",
        "SELECT * FROM (SELECT *, row_number() OVER (ORDER BY bay) FROM
            (SELECT *, lead(bay) OVER (ORDER BY width) FROM lanes) l) numbered, crates",
        "SELECT b.*, to_jsonb(b), count(*) FROM bays b JOIN crates USING (bay) GROUP BY b.bay",
    ];
    let mut subscribers = Vec::new();
    for query in unchanged.into_iter().chain(changed) {
        let client = connect_with_search_path(&cluster, "postgres", "public").await;
        query_rows(&client, &format_cursor(query)).await;
        subscribers.push((client, query));
    }
    let migration =
        ["bays", "lanes", "crates"].map(|table| format!("ALTER TABLE {table} ADD note text DEFAULT 'new';"));
    let after = commit_write(&migrator, &(migration.concat() + "INSERT INTO crates VALUES (1, 2, 9)")).await;
    let (mut ended, mut refused) = (Vec::new(), Vec::new());
    for (client, query) in subscribers {
        let fetched_rows = query_unless_refused(&client, "FETCH 1 changes").await;
        let resumed_rows = query_unless_refused(&migrator, &format_resume(query, before, after)).await;
        ended.extend(fetched_rows.is_none().then_some(query));
        refused.extend(resumed_rows.is_none().then_some(query));
        if let Some((fetched_rows, resumed_rows)) = fetched_rows.zip(resumed_rows) {
            assert!(resumed_rows.iter().any(|row| row.replace("|new", "") == fetched_rows[0]), "{query}");
        }
    }
    assert_eq!([ended, refused], [changed, changed]);
}

#[tokio::test]
async fn grants_refuse_a_resume_only_if_they_change_the_access_to_the_schema() {
    const GRANT: &str = "GRANT USAGE ON SCHEMA site# TO clerk#";
    const GRANT_ROLE: &str = "GRANT staff# TO clerk#";
    const SUPERUSER: &str = "ALTER ROLE clerk# SUPERUSER";
    const UNRELATED: &str = "GRANT USAGE ON SCHEMA site# TO guest#; GRANT USAGE ON SCHEMA other# TO PUBLIC, clerk#";
    let (cluster, migrator) = start_with_statements(&[]).await;
    let cases = [
        ("", UNRELATED, false),
        ("", "GRANT guest# TO clerk#", false),
        (GRANT, UNRELATED, false),
        (GRANT, GRANT, false),
        (GRANT_ROLE, GRANT_ROLE, false),
        (
            "",
            "ALTER ROLE clerk# NOSUPERUSER; REVOKE staff# FROM clerk#; REVOKE USAGE ON SCHEMA site# FROM clerk#",
            false,
        ),
        (SUPERUSER, "GRANT staff# TO clerk#; GRANT USAGE ON SCHEMA site# TO PUBLIC", false),
        (GRANT_ROLE, "GRANT pg_read_all_data TO clerk#; ALTER ROLE clerk# SUPERUSER", false),
        ("GRANT guest# TO clerk#", "GRANT staff# TO guest#", true),
        ("GRANT guest# TO clerk#", UNRELATED, true),
        ("", "GRANT pg_read_all_data TO clerk#", true),
        ("", "DROP ROLE clerk#; CREATE ROLE clerk# LOGIN SUPERUSER", true),
        (SUPERUSER, "ALTER ROLE clerk# NOSUPERUSER", true),
    ];
    let schema = format!(
        "CREATE ROLE staff#; CREATE ROLE clerk# LOGIN; CREATE ROLE guest#; CREATE SCHEMA other#;
        CREATE SCHEMA site#; CREATE TABLE site#.crates# (id int) {RETAINED}; GRANT USAGE ON SCHEMA site# TO staff#;
        CREATE TABLE crates# (id int) {RETAINED}; GRANT SELECT ON site#.crates#, crates# TO clerk#"
    );
    for (index, (setup, ddl, is_changed)) in cases.into_iter().enumerate() {
        let format_sql = |sql: &str| sql.replace('#', &index.to_string());
        let before = commit_write(&migrator, &format_sql(&format!("{schema}; {setup}"))).await;
        let after = commit_write(&migrator, &format_sql(&format!("{ddl}; INSERT INTO crates# VALUES (1)"))).await;
        let client = connect_with_search_path(&cluster, &format_sql("clerk#"), &format_sql("site#, public")).await;
        let resume = format_sql(&format_resume("TABLE crates#", before, after));
        assert_eq!(query_unless_refused(&client, &resume).await.is_none(), is_changed, "{setup}; {ddl}");
        let rows = query_unless_refused(&client, &format_sql(&format!("TABLE crates# AS OF {before}"))).await;
        assert_eq!(rows.is_none(), is_changed && setup == SUPERUSER, "{setup}; {ddl}");
    }
}

#[tokio::test]
async fn a_privilege_that_removes_the_barrier_of_a_view_ends_no_subscription() {
    let schema = "CREATE ROLE clerk LOGIN; CREATE TABLE crates (id int, bay int); CREATE TABLE bays (bay int);
        INSERT INTO bays VALUES (1); CREATE VIEW stored AS SELECT * FROM crates JOIN bays USING (bay);
        GRANT SELECT ON stored TO clerk";
    let (cluster, migrator) = start_with_statements(&[schema]).await;
    let client = connect_with_search_path(&cluster, "clerk", "first, public, spare").await;
    query_rows(&client, &format_cursor("SELECT id, current_schema() FROM stored WHERE 8 / id > 1")).await;
    for (ddl, is_changed) in [
        ("GRANT pg_read_all_data TO clerk", false),
        ("CREATE SCHEMA spare", false),
        ("ALTER TABLE crates ADD note text; DROP SCHEMA spare", false),
        ("CREATE SCHEMA first", true),
    ] {
        query_rows(&migrator, &format!("{ddl}; INSERT INTO crates VALUES (2, 1)")).await;
        assert_eq!(query_unless_refused(&client, "FETCH 1 changes").await.is_none(), is_changed, "{ddl}");
    }
}
