//! A read uses only definitions that were in effect at its timestamp.

use crate::common::{TestCluster, query_error, query_integer, query_rows, wait_until_rows};
use crate::view_consistency::{commit_write, query_sorted_rows, start_with_statements};

#[tokio::test]
async fn a_stale_read_sees_no_ddl_without_the_rows_of_its_transaction() {
    let schema = "CREATE TABLE parcels (grams int); INSERT INTO parcels VALUES (5000); CREATE TABLE ticks (id int);
        CREATE VIEW kilos AS SELECT grams / 1000 FROM parcels;
        CREATE MATERIALIZED VIEW lagging AS
            SELECT count(*) FROM ticks, generate_series(1, id) g WHERE md5(repeat('x', 100000) || g) < '8'";
    let (cluster, writer) = start_with_statements(&[schema, "TABLE lagging"]).await;
    let mut readers = Vec::new();
    for _ in 0..5 {
        readers.push(cluster.connect(0).await);
        query_rows(&readers[readers.len() - 1], "SET transaction_isolation = serializable; TABLE lagging").await;
    }
    let has_stale_rows = async |reader| query_rows(reader, "SELECT grams FROM parcels, lagging").await == ["5000"];
    // This row takes the view far longer than the test lasts. Its worker stays up, and answers at the earlier times.
    query_rows(&writer, "INSERT INTO ticks VALUES (500000)").await;
    wait_until_rows(&writer, "SELECT count(*) > 0 FROM tidemark.frontiers WHERE is_lagging", &["t"]).await;
    let migration = "UPDATE parcels SET grams = 5; CREATE OR REPLACE VIEW kilos AS SELECT grams FROM parcels;
        ALTER TABLE parcels ADD unit text DEFAULT 'g'; UPDATE parcels SET unit = 'kg'";
    query_rows(&writer, migration).await;

    assert!(has_stale_rows(&readers[0]).await && has_stale_rows(&readers[1]).await);
    assert_eq!(query_rows(&readers[0], "SELECT * FROM kilos, parcels, lagging").await, ["5|5000|0"]);
    let dependent_write = "BEGIN; SELECT * FROM parcels, lagging; INSERT INTO ticks VALUES (0); COMMIT";
    assert_eq!(query_error(&readers[0], dependent_write).await.0, "40001");
    let later_column = "SET statement_timeout = '300ms'; SELECT unit FROM parcels, lagging";
    assert_eq!(query_error(&readers[1], later_column).await.0, "57014");
    for (reader, (sql, expected_state)) in readers[3..].iter().zip([
        ("DELETE FROM parcels WHERE unit = 'kg'", "40001"),
        ("CREATE MATERIALIZED VIEW own AS TABLE kilos; TABLE own", "72000"),
    ]) {
        query_rows(reader, "BEGIN").await;
        assert!(has_stale_rows(reader).await);
        assert_eq!(query_error(reader, sql).await.0, expected_state, "{sql}");
    }
    query_rows(&readers[2], "BEGIN").await;
    assert!(has_stale_rows(&readers[2]).await);
    assert_eq!(
        query_rows(&readers[2], "TABLE kilos; DECLARE rows CURSOR FOR TABLE parcels; FETCH rows").await,
        ["5", "5000"]
    );
    assert_eq!(query_error(&readers[2], "SELECT unit FROM parcels").await.0, "72000");
    assert_eq!(query_rows(&readers[2], "ROLLBACK; TABLE kilos; TABLE parcels").await, ["5", "5|kg"]);
}

#[tokio::test]
async fn as_of_refuses_only_the_queries_that_name_a_later_column() {
    let schema = "CREATE TABLE parcels (id int) WITH (RETAIN HISTORY FOR '1h');
        CREATE TABLE units (unit text) WITH (RETAIN HISTORY FOR '1h'); INSERT INTO units VALUES ('kg');
        CREATE VIEW documents AS SELECT row_to_json(parcels) FROM parcels; CREATE VIEW plain AS TABLE parcels";
    let (_cluster, client) = start_with_statements(&[schema]).await;
    let before = commit_write(&client, "INSERT INTO parcels VALUES (1)").await;
    let after = commit_write(&client, "ALTER TABLE parcels ADD unit text DEFAULT 'g'").await;
    query_rows(&client, "CREATE INDEX ON parcels (unit)").await;
    let named = "SELECT id FROM parcels WHERE unit = 'g'";
    assert_eq!(query_error(&client, &format!("{named} AS OF {before}")).await.0, "72000");
    assert_eq!(query_rows(&client, &format!("{named} AS OF {after}")).await, ["1"]);
    for (sql, expected_before, expected_after) in [
        ("SELECT * FROM parcels", "1", "1|g"),
        ("SELECT count(*) FROM units WHERE EXISTS (SELECT * FROM parcels)", "1", "1"),
        ("SELECT count(*) FROM parcels NATURAL JOIN units", "1", "0"),
        ("SELECT * FROM documents", r#"{"id":1}"#, r#"{"id":1,"unit":"g"}"#),
    ] {
        assert_eq!(query_rows(&client, &format!("{sql} AS OF {before}")).await, [expected_before], "{sql}");
        assert_eq!(query_rows(&client, &format!("{sql} AS OF {after}")).await, [expected_after], "{sql}");
    }
    let snapshot = format!("SUBSCRIBE (SELECT * FROM documents) AS OF {before} UP TO {}", before + 1);
    assert_eq!(query_rows(&client, &snapshot).await, [format!(r#"{before}|1|{{"id":1}}"#)]);
    assert_eq!(
        query_rows(&client, &format!("SELECT parcels.id, plain.* FROM parcels, plain AS OF {before}")).await,
        ["1|1"]
    );
}

#[tokio::test]
async fn an_added_column_ends_the_subscriptions_whose_meaning_it_changes() {
    let (cluster, writer) = start_with_statements(&["CREATE TABLE parcels (id int)"]).await;
    let before = commit_write(&writer, "INSERT INTO parcels VALUES (1)").await;
    let mut subscribers = Vec::new();
    for (query, is_changed) in [
        ("SELECT jsonb_agg(p) FROM parcels p", true),
        ("SELECT count(*) FROM (SELECT DISTINCT * FROM parcels) p", true),
        ("SELECT id FROM parcels", false),
        ("TABLE parcels", false),
        ("SELECT * FROM parcels UNION ALL SELECT 7 WHERE false", false),
        ("SELECT p.* FROM parcels p GROUP BY id", false),
        ("WITH c AS (SELECT * FROM parcels) SELECT id FROM c", false),
        ("SELECT id FROM parcels p WHERE EXISTS (SELECT * FROM parcels q WHERE q.id = p.id)", false),
    ] {
        let client = cluster.connect(0).await;
        query_rows(&client, &format!("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE ({query}); FETCH 1 changes")).await;
        subscribers.push((client, query, is_changed));
    }
    let after = commit_write(&writer, "ALTER TABLE parcels ADD unit text; INSERT INTO parcels VALUES (2)").await;
    for (client, query, is_changed) in subscribers {
        if is_changed {
            assert_eq!(query_error(&client, "FETCH 1 changes").await.0, "72000", "{query}");
            let resume = format!("SUBSCRIBE ({query}) WITH (SNAPSHOT = false) AS OF {before} UP TO {}", after + 1);
            assert_eq!(query_error(&writer, &resume).await.0, "72000", "{query}");
        } else {
            assert_eq!(query_rows(&client, "FETCH 1 changes").await, [format!("{after}|1|2")], "{query}");
        }
    }
}

#[tokio::test]
async fn a_resume_across_an_added_column_delivers_every_change() {
    let (_cluster, client) =
        start_with_statements(&["CREATE TABLE parcels (id int) WITH (RETAIN HISTORY FOR '1h')"]).await;
    let position = commit_write(&client, "INSERT INTO parcels VALUES (1)").await;
    let deleted = commit_write(&client, "UPDATE parcels SET id = 2").await;
    let migration = "ALTER TABLE parcels ADD unit text DEFAULT 'g'; UPDATE parcels SET unit = 'kg'";
    let migrated = commit_write(&client, migration).await;
    let options = format!("WITH (SNAPSHOT = false) AS OF {position} UP TO {}", migrated + 1);
    assert_eq!(
        query_sorted_rows(&client, &format!("SUBSCRIBE parcels {options}")).await,
        [(deleted, "-1|1|g"), (deleted, "1|2|g"), (migrated, "-1|2|g"), (migrated, "1|2|kg")]
            .map(|(time, change)| format!("{time}|{change}"))
    );
    let sql = format!("SUBSCRIBE (SELECT id FROM (SELECT * FROM parcels) p WHERE id > $1) {options}");
    assert_eq!(client.query(&sql, &[&1i32]).await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_described_resume_of_a_table_passes_an_added_column_that_becomes_not_null() {
    let (_cluster, client) =
        start_with_statements(&["CREATE TABLE parcels (id int) WITH (RETAIN HISTORY FOR '1h')"]).await;
    let position = commit_write(&client, "INSERT INTO parcels VALUES (1)").await;
    query_rows(&client, "INSERT INTO parcels VALUES (2)").await;
    query_rows(&client, "ALTER TABLE parcels ADD dock int").await;
    query_rows(&client, "UPDATE parcels SET dock = 7").await;
    let migrated = commit_write(&client, "ALTER TABLE parcels ALTER dock SET NOT NULL").await;
    let sql = format!("SUBSCRIBE parcels WITH (SNAPSHOT = false) AS OF $1 UP TO {migrated} + 1");
    let statement = client.prepare_typed(&sql, &[tokio_postgres::types::Type::INT8]).await.unwrap();
    let rows = client.query(&statement, &[&position]).await.unwrap();
    let mut changes: Vec<(i32, Option<i32>, i64)> =
        rows.iter().map(|row| (row.get("id"), row.get("dock"), row.get("mz_diff"))).collect();
    changes.sort();
    assert_eq!(changes, [(1, None, -1), (1, Some(7), 1), (2, None, -1), (2, None, 1), (2, Some(7), 1)]);
}

#[tokio::test]
async fn no_time_during_a_restore_is_readable_in_that_deployment_or_a_later_one() {
    let schema = "CREATE TABLE parcels (id int) WITH (RETAIN HISTORY FOR '1h'); INSERT INTO parcels VALUES (1), (2)";
    let (mut source, _) = start_with_statements(&[schema]).await;
    let mut load_times = Vec::new();
    for _ in 0..2 {
        let (target, backup_path) = (TestCluster::start_small(), source.get_directory().join("backup"));
        for (cluster, command) in [(&source, "backup"), (&target, "restore")] {
            let output = cluster.run_tool(&[command, backup_path.to_str().unwrap()]);
            assert!(output.status.success(), "{output:?}");
        }
        let client = target.connect(0).await;
        load_times.push(query_integer(&client, "SELECT created_at FROM tidemark.objects").await);
        for time in &load_times {
            for sql in
                [format!("TABLE parcels AS OF {time}"), format!("SUBSCRIBE parcels AS OF {time} UP TO {time} + 1")]
            {
                assert_eq!(query_error(&client, &sql).await.0, "72000", "{sql}");
            }
        }
        assert_eq!(query_sorted_rows(&client, "TABLE parcels").await, ["1", "2"]);
        source = target;
    }
}
