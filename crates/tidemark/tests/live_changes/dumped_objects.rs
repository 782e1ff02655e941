//! The system relations give `pg_dump` unique names and the dependencies that order its output. That adds keys after the rows.

use crate::common::{TestCluster, query_error, query_rows};

#[tokio::test]
async fn primary_keys_have_names_that_are_unique_in_their_schema() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for statement in [
        "CREATE TABLE loads (id int PRIMARY KEY); ALTER TABLE loads RENAME TO first_loads",
        "CREATE TABLE loads (id int); ALTER TABLE loads ADD PRIMARY KEY (id); ALTER TABLE loads RENAME TO second_loads",
        "CREATE TABLE loads (id int PRIMARY KEY)",
        "CREATE SCHEMA site; CREATE TABLE site.loads (id int PRIMARY KEY); ALTER TABLE site.loads RENAME TO moved",
        "ALTER TABLE site.moved SET SCHEMA public; CREATE TABLE docks (id int CONSTRAINT loads PRIMARY KEY)",
    ] {
        query_rows(&client, statement).await;
    }
    let expected = [
        "docks|loads1",
        "first_loads|loads_pkey",
        "loads|loads_pkey2",
        "moved|loads_pkey3",
        "second_loads|loads_pkey1",
    ];
    let constraints = "SELECT relname, conname FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid ORDER BY 1";
    assert_eq!(query_rows(&client, constraints).await, expected);
    assert_eq!(query_rows(&client, "SELECT tablename, indexname FROM pg_indexes ORDER BY 1").await, expected);
    let (_, message) = query_error(&client, "INSERT INTO loads VALUES (1), (1)").await;
    assert!(message.contains("\"loads_pkey2\""), "{message}");
}

#[tokio::test]
async fn a_view_depends_on_its_schema_and_on_the_keys_that_its_grouping_needs() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE carriers (id int PRIMARY KEY, name text);
        CREATE MATERIALIZED VIEW by_key AS SELECT id, name FROM carriers GROUP BY id;
        CREATE VIEW by_columns AS SELECT id, name FROM carriers GROUP BY id, name";
    query_rows(&client, schema).await;
    let keys = "SELECT relname, conname FROM pg_depend JOIN pg_rewrite r ON r.oid = objid
        JOIN pg_class c ON c.oid = ev_class JOIN pg_constraint k ON k.oid = refobjid";
    assert_eq!(query_rows(&client, keys).await, ["by_key|carriers_pkey"]);
    let schemas = "SELECT refobjid = 'public'::regnamespace FROM pg_depend WHERE objid = 'by_key'::regclass";
    assert_eq!(query_rows(&client, schemas).await, ["t"]);
}

#[tokio::test]
async fn a_key_is_added_to_a_table_above_the_memory_of_a_query() {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(&[&topology[..], &["--set=frontend.max-result-bytes=2000000"]].concat());
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE scans (id int, note text)").await;
    for first_id in (0..5000).step_by(500) {
        let rows = format!("SELECT id, repeat('x', 1000) FROM generate_series({first_id}, {first_id} + 499) id");
        query_rows(&client, &format!("INSERT INTO scans {rows}")).await;
    }
    query_rows(&client, "INSERT INTO scans VALUES (0, 'duplicate')").await;
    assert_eq!(query_error(&client, "ALTER TABLE scans ADD PRIMARY KEY (id)").await.0, "23505");
    query_rows(&client, "DELETE FROM scans WHERE note = 'duplicate'").await;
    query_rows(&client, "ALTER TABLE scans ADD weight int DEFAULT 2, ADD PRIMARY KEY (id)").await;
    query_rows(&client, "CREATE TABLE copy AS TABLE scans").await;
    for name in ["scans", "copy"] {
        let sql = format!("SELECT count(*), sum(id), sum(weight), sum(length(note)) FROM {name}");
        assert_eq!(query_rows(&client, &sql).await, ["5000|12497500|10000|5000000"]);
    }
    assert_eq!(query_error(&client, "INSERT INTO scans VALUES (4999)").await.0, "23505");
}

#[tokio::test]
async fn a_default_and_a_check_depend_on_the_relations_that_they_name() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let schema = "CREATE TABLE loads (id int DEFAULT 1 CHECK (id > 0)); CREATE TABLE docks (id int);
        CREATE TABLE audits (id int DEFAULT 2, origin regclass DEFAULT 'loads' CONSTRAINT known CHECK (origin <> 'docks'::regclass))";
    query_rows(&client, schema).await;
    let defaults = "SELECT adnum, refobjid::regclass::text FROM pg_depend JOIN pg_attrdef d ON d.oid = objid
        WHERE classid = 'pg_attrdef'::regclass";
    assert_eq!(query_rows(&client, defaults).await, ["2|loads"]);
    let checks = "SELECT conname, refobjid::regclass::text FROM pg_depend JOIN pg_constraint k ON k.oid = objid
        WHERE classid = 'pg_constraint'::regclass";
    assert_eq!(query_rows(&client, checks).await, ["known|docks"]);
}
