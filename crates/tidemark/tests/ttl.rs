//! Tables with a `TTL`.

use crate::common::{TestCluster, query_error, query_integer, query_rows, restore_backup, wait_until_rows};

#[tokio::test]
async fn expired_rows_are_deleted_as_ordinary_changes_and_not_before_their_time() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE docks AS SELECT 1 AS id").await;
    query_rows(&client, "ALTER TABLE docks ADD closes_on date DEFAULT '9999-01-01', SET (TTL = closes_on)").await;
    let sql = "CREATE TABLE scans (id int PRIMARY KEY, seen_at timestamptz) PARTITION BY HASH (id) PARTITIONS 2
            WITH (RETAIN HISTORY FOR '1h', TTL = seen_at + INTERVAL '30 days');
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans";
    query_rows(&client, sql).await;
    let sql = "INSERT INTO scans VALUES (1, NULL), (2, 'infinity'), (3, now() - INTERVAL '29 days'), (4, '-infinity'),
            (5, now() - INTERVAL '30 days' + INTERVAL '3 s');
        INSERT INTO scans SELECT id, '2000-01-01' FROM generate_series(6, 20000) AS id;
        SELECT (extract(epoch FROM seen_at + INTERVAL '30 days') * 1000)::bigint FROM scans WHERE id = 5";
    let expiry_ms = query_integer(&client, sql).await;
    wait_until_rows(&client, "TABLE total; SELECT id FROM scans ORDER BY id LIMIT 9", &["3", "1", "2", "3"]).await;
    assert_eq!(query_rows(&client, "SELECT id FROM docks").await, ["1"]);
    // The commit itself can be later than that time on a slow machine.
    let sql = format!("SELECT count(*) FROM scans WHERE id IN (1, 5) AS OF {}", expiry_ms - 1);
    assert_ne!(query_integer(&client, &sql).await, 1);
}

#[tokio::test]
async fn a_ttl_follows_its_column_through_ddl_a_restart_and_a_restore() {
    let mut cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    // The first two rows do not store the added column, so an index has them under NULL.
    for sql in [
        "CREATE TABLE scans (id int); INSERT INTO scans VALUES (1), (1)",
        "ALTER TABLE scans ADD day date DEFAULT '2000-01-31', ADD note text DEFAULT 'n'",
        "INSERT INTO scans VALUES (2, NULL), (3, current_date), (4, '2001-01-01')",
        "ALTER TABLE scans SET (TTL = day + INTERVAL '1 month')",
    ] {
        query_rows(&client, sql).await;
    }
    wait_until_rows(&client, "SELECT id FROM scans ORDER BY id", &["2", "3"]).await;
    query_rows(&client, "ALTER TABLE scans RENAME day TO \"Day\"; ALTER TABLE scans ADD PRIMARY KEY (id)").await;
    let definition = query_rows(&client, "SHOW CREATE TABLE scans").await.concat();
    assert!(definition.ends_with("WITH (TTL = \"Day\" + INTERVAL '1 mon')"), "{definition}");
    assert_eq!(query_error(&client, "ALTER TABLE scans DROP \"Day\"").await.0, "2BP01");
    query_rows(&client, "CREATE TABLE probes (at timestamp PRIMARY KEY) WITH (TTL = at)").await;
    let restored = TestCluster::start_small();
    restore_backup(&cluster, &restored);
    cluster.crash_and_restart();
    let check_expiry = async |cluster: &TestCluster| {
        let client = cluster.connect(0).await;
        query_rows(&client, "UPDATE scans SET \"Day\" = '2001-01-01' WHERE id = 2").await;
        wait_until_rows(&client, "SELECT id FROM scans", &["3"]).await;
        query_rows(&client, "ALTER TABLE scans RESET (TTL)").await;
        query_rows(
            &client,
            "UPDATE scans SET \"Day\" = '2001-01-01'; INSERT INTO probes VALUES (now() + INTERVAL '1.5 s')",
        )
        .await;
        wait_until_rows(&client, "TABLE probes", &[]).await;
        assert_eq!(query_rows(&client, "SELECT id FROM scans").await, ["3"]);
    };
    tokio::join!(check_expiry(&cluster), check_expiry(&restored));
}

#[tokio::test]
async fn invalid_options_are_refused() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE scans (id int, at timestamptz, lifetime interval); CREATE USER clerk; GRANT ALL ON scans TO clerk").await;
    for (expression, expected) in [
        ("absent", "42703"),
        ("id", "42804"),
        ("at + 1", "42804"),
        ("at + lifetime", "0A000"),
        ("at + NULL", "0A000"),
        ("at + random() * INTERVAL '1 day'", "0A000"),
        ("now()", "0A000"),
        ("at + INTERVAL '1001 years'", "22023"),
        ("at, TTL = at", "22023"),
    ] {
        assert_eq!(
            query_error(&client, &format!("ALTER TABLE scans SET (TTL = {expression})")).await.0,
            expected,
            "{expression}"
        );
    }
    query_rows(&client, "CREATE TABLE copies WITH (TTL = at) AS SELECT now() AS at").await;
    wait_until_rows(&client, "TABLE copies", &[]).await;
    assert_eq!(query_error(&client, "SET ROLE clerk; ALTER TABLE scans SET (TTL = at)").await.0, "42501");
}
