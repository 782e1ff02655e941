//! `ALTER TABLE ... ADD PRIMARY KEY`.

use crate::common::*;

#[tokio::test]
async fn the_views_of_a_table_keep_their_inputs_rows_and_history() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let query = "SELECT sum(id) FROM (SELECT id FROM orders_2023 UNION ALL SELECT id FROM orders) x";
    for statement in [
        "CREATE SCHEMA archive; CREATE TABLE orders_2023 (id int); CREATE TABLE orders (id int, note text, fax text)",
        "INSERT INTO orders_2023 VALUES (100); INSERT INTO orders VALUES (1, 'a')",
        &format!("CREATE VIEW plain AS {query}; CREATE MATERIALIZED VIEW nested AS TABLE plain"),
        &format!("CREATE MATERIALIZED VIEW stored WITH (RETAIN HISTORY FOR '1d') AS {query}"),
        "ALTER TABLE orders_2023 SET SCHEMA archive; ALTER TABLE archive.orders_2023 RENAME TO orders",
        "ALTER TABLE orders RENAME note TO remark; ALTER TABLE orders ALTER id TYPE bigint, DROP fax, ADD dock int DEFAULT 7",
    ] {
        query_rows(&client, statement).await;
    }
    let timestamp = query_integer(&client, "SELECT mz_now() FROM stored").await;
    let change = "INSERT INTO orders VALUES (2); ALTER TABLE orders ADD PRIMARY KEY (id), ADD CHECK (to_jsonb(orders) ? 'id'); \
                  INSERT INTO orders VALUES (4)";
    query_rows(&client, change).await;
    assert_eq!(query_rows(&client, "TABLE orders ORDER BY 1").await, ["1|a|7", "2|NULL|7", "4|NULL|7"]);
    query_rows(&client, "ALTER TABLE orders DROP dock").await;
    assert_eq!(query_rows(&client, "TABLE plain UNION ALL TABLE nested UNION ALL TABLE stored").await, ["107"; 3]);
    assert_eq!(query_rows(&client, &format!("TABLE stored AS OF {timestamp}")).await, ["101"]);
    assert_eq!(query_error(&client, "INSERT INTO orders VALUES (4)").await.0, "23505");
    assert_eq!(query_rows(&client, "SELECT count(*) FROM pg_class WHERE relname LIKE '%without_key%'").await, ["0"]);
}

#[tokio::test]
async fn an_owner_adds_a_key_under_the_view_of_another_role_and_a_writer_can_retry() {
    let cluster = TestCluster::start_small();
    let (client, writer) = (cluster.connect(0).await, cluster.connect(0).await);
    for statement in [
        "CREATE ROLE dispatch; CREATE ROLE analyst; GRANT CREATE ON SCHEMA public TO dispatch, analyst",
        "SET ROLE dispatch; CREATE TABLE scans (id int, dock int); INSERT INTO scans VALUES (1, 7)",
        "CREATE INDEX by_dock ON scans (dock); COMMENT ON INDEX by_dock IS 'lookup'; GRANT SELECT ON scans TO analyst",
        "SET ROLE analyst; CREATE MATERIALIZED VIEW report AS SELECT count(*) FROM scans; SET ROLE dispatch",
    ] {
        query_rows(&client, statement).await;
    }
    let identifiers =
        "SELECT 'scans'::regclass::oid, 'by_dock'::regclass::oid, obj_description('by_dock'::regclass, 'pg_class')";
    let expected = query_rows(&client, identifiers).await;
    query_rows(&writer, "BEGIN; INSERT INTO scans VALUES (2, 7)").await;
    query_rows(&client, "ALTER TABLE scans ADD PRIMARY KEY (id)").await;
    assert_eq!(query_error(&writer, "COMMIT").await.0, "40001");
    query_rows(&writer, "INSERT INTO scans VALUES (2, 7)").await;
    assert_eq!(query_rows(&client, identifiers).await, expected);
    assert_eq!(query_rows(&client, "SELECT id FROM scans WHERE dock = 7 ORDER BY 1").await, ["1", "2"]);
    assert_eq!(query_rows(&client, "SET ROLE analyst; TABLE report").await, ["2"]);
}

#[tokio::test]
async fn a_key_is_added_while_the_worker_of_a_view_is_down() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, "CREATE TABLE scans (id int); INSERT INTO scans VALUES (1)").await;
    query_rows(&client, "CREATE MATERIALIZED VIEW report AS SELECT count(*) FROM scans").await;
    assert_eq!(query_rows(&client, "TABLE report").await, ["1"]);
    let workers = Vec::from_iter(cluster.list_nodes().into_iter().filter(|node| node.name.starts_with("compute")));
    workers.iter().for_each(|worker| worker.send_signal(libc::SIGSTOP));
    // The workers stay paused until the statement has answered.
    let statement = query_rows(&client, "ALTER TABLE scans ADD PRIMARY KEY (id)");
    let result = tokio::time::timeout(std::time::Duration::from_secs(60), statement).await;
    workers.iter().for_each(|worker| worker.send_signal(libc::SIGCONT));
    result.expect("the statement waits for a paused compute worker");
    assert_eq!(query_rows(&client, "TABLE report").await, ["1"]);
    assert_eq!(query_error(&client, "INSERT INTO scans VALUES (1)").await.0, "23505");
}
