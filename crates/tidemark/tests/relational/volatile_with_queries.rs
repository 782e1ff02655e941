//! Two references to a correlated `WITH` query never see different results of a volatile call.

use crate::common::{TestCluster, query_error, query_rows};

#[tokio::test]
async fn a_second_reference_fails_if_it_depends_on_a_volatile_call() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    let setup = "CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks VALUES (1), (2);
        CREATE VIEW tagged AS SELECT random() AS tag, id FROM docks";
    query_rows(&client, setup).await;
    for (clauses, body) in [
        ("", "SELECT count(*) FROM w a JOIN w b USING (tag)"),
        ("", "SELECT sum(a.tag - b.tag) FROM w a, w b"),
        ("", "SELECT id FROM w WHERE tag = (SELECT max(tag) FROM w)"),
        ("", "SELECT count(*) FROM w WHERE tag IN (SELECT tag FROM w)"),
        ("", "SELECT count(*) FROM w a, w b WHERE a.tag < 2 AND b.tag < 2"),
        ("", "SELECT count(*) FROM (TABLE w UNION TABLE w) u"),
        ("AND tag < 0.5", "SELECT count(*) FROM w a, w b"),
        ("ORDER BY tag", "SELECT ARRAY(SELECT id FROM w) = ARRAY(SELECT id FROM w)"),
        ("UNION ALL TABLE tagged", "SELECT count(*) FROM w a JOIN w b USING (tag)"),
        ("UNION ALL TABLE tagged ORDER BY tag", "SELECT ARRAY(SELECT id FROM w) = ARRAY(SELECT id FROM w)"),
        ("UNION ALL TABLE tagged LIMIT 1", "SELECT a.id - b.id FROM w a, w b"),
        ("UNION TABLE tagged", "SELECT count(*) FROM w a, w b"),
        ("EXCEPT ALL SELECT 0, 1", "SELECT count(*) FROM w a, w b"),
        ("LIMIT 1", "SELECT a.id - b.id FROM w a, w b"),
    ] {
        let sql = format!("SELECT (WITH w AS (SELECT * FROM tagged WHERE id >= d.id {clauses}) {body}) FROM docks d");
        assert_eq!(query_error(&client, &sql).await.0, "0A000", "{sql}");
    }
}

const BERTHS: &str = "CREATE TABLE berths (id int PRIMARY KEY); INSERT INTO berths SELECT generate_series(1, 40);
    CREATE VIEW tagged AS SELECT random() AS tag, id FROM berths";

#[tokio::test]
async fn all_references_share_the_uncorrelated_volatile_parts() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, BERTHS).await;
    let nested = "WITH z AS (TABLE tagged) SELECT * FROM z WHERE id > o.id";
    for tables in [
        format!("w AS ({nested})"),
        format!("v AS ({nested}), w AS (TABLE v)"),
        format!("w AS (WITH v AS ({nested}) TABLE v UNION ALL TABLE v)"),
        format!("RECURSIVE w AS (({nested}) UNION ALL SELECT tag, id + 40 FROM w WHERE id < 50)"),
        "w AS (WITH x AS (TABLE berths), y AS (SELECT id, (SELECT random() + x.id) FROM x), z AS (TABLE y)
            SELECT * FROM z WHERE id > o.id)"
            .into(),
        "w AS (SELECT id, id IN (SELECT id FROM tagged WHERE tag < 0.5) FROM berths WHERE id > o.id)".into(),
        "w AS (SELECT o.id, g FROM generate_series(0, 40) g WHERE g NOT IN (SELECT id FROM tagged WHERE tag < 0.5))"
            .into(),
        "w AS (SELECT o.id, r.* FROM (SELECT sum(tag) FROM tagged GROUP BY ROLLUP (id)) r)".into(),
        "w AS (SELECT id FROM tagged WHERE tag < 0.5 INTERSECT TABLE berths UNION ALL SELECT o.id)".into(),
    ] {
        let body = "SELECT EXISTS (TABLE w) AND NOT EXISTS (TABLE w EXCEPT ALL TABLE w)";
        let sql = format!("SELECT count(*) FROM berths o WHERE id < 4 AND (WITH {tables} {body})");
        assert_eq!(query_rows(&client, &sql).await, ["3"], "{sql}");
        query_rows(&client, &format!("CREATE OR REPLACE VIEW stored AS {sql}")).await;
        assert_eq!(query_rows(&client, "TABLE stored").await, ["3"], "{sql}");
    }
    let equal_definitions = "SELECT (WITH w AS (WITH y AS (TABLE tagged), z AS (TABLE tagged)
            SELECT y.tag AS first, z.tag AS second FROM y JOIN z USING (id) WHERE id > o.id)
        SELECT count(*) FROM w a JOIN w b USING (first, second) WHERE first <> second) FROM berths o WHERE id = 1";
    assert_eq!(query_rows(&client, equal_definitions).await, ["39"]);
}

#[tokio::test]
async fn union_all_reads_a_volatile_column_only_if_its_consumer_does() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, BERTHS).await;
    let union = "SELECT * FROM tagged WHERE id <= o.id % 2 UNION ALL SELECT * FROM tagged WHERE id = 9";
    let unread =
        format!("SELECT (WITH w AS ({union}) SELECT sum(b.id) FROM w a, w b) FROM berths o WHERE id < 3 ORDER BY id");
    assert_eq!(query_rows(&client, &unread).await, ["20", "9"]);
    let read = format!("SELECT count(DISTINCT tag) FROM berths o, LATERAL ({union}) u");
    assert_eq!(query_rows(&client, &read).await, ["60"]);
}
